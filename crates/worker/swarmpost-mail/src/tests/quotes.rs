//! Replies, and how long their quotes last.

use super::revisions::{author, reader, reader_key};
use super::*;
use crate::social::Quote;

impl Device {
    fn reply(&self, row: Row, text: &str) -> Row {
        self.write(Message {
            about: Some(self.with(|tx| tx.reply_to(&self.other(), row))),
            ..Message::text(text)
        })
    }

    fn quote(&self) -> Quote {
        self.lines().into_iter().find_map(|line| line.reply_to).unwrap()
    }
}

#[test]
fn a_quote_appears_with_its_message_in_either_order_and_comes_through_a_backup() {
    for is_reply_first in [false, true] {
        let (author, reader) = (author(), reader());
        author.reply(author.write(Message::text("é".repeat(300))), "see above");
        let mut heads = author.heads_sent();
        heads.rotate_left(is_reply_first.into());
        reader.get(&heads[..1]);
        assert!(!is_reply_first || reader.quote().row.is_none());
        reader.get(&heads[1..]);
        let restored = Device::new();
        restored.take_backup_of(&reader);
        assert_eq!([reader.quote().text, restored.quote().text], [(); 2].map(|()| "é".repeat(100)));
    }
}

#[test]
fn a_quote_outlives_neither_a_timer_nor_a_change() {
    for case in 0..3 {
        let (author, reader) = (author(), reader());
        author.with(|tx| tx.set_timer(&reader_key(), 60));
        let row = author.write(Message { text: "north".into(), ..photo() });
        author.with(|tx| tx.set_timer(&reader_key(), 0));
        reader.get(&author.heads_sent());
        let received = reader.lines()[0].row;
        reader.with(|tx| tx.delete_file(received).and_then(|()| tx.mark_one_read(received)));
        reader.reply(received, "on my way");
        author.get(&reader.heads_sent());
        assert_eq!([author.quote().text, reader.quote().text], ["north"; 2]);
        match case {
            0 => [&author, &reader].iter().for_each(|it| it.wall.set(WallTime(61_000))),
            1 => _ = author.with(|tx| tx.correct(row, "south")),
            _ => _ = author.with(|tx| tx.withdraw(row)),
        }
        reader.get(&author.heads_sent());
        for device in [author, reader] {
            device.with(|tx| tx.erase_expired());
            let Quote { row, text, file, superseded, withdrawn, .. } = device.quote();
            assert_eq!((&*text, row.is_some(), superseded), ("", case > 0, case > 0));
            assert_eq!((file.is_some(), withdrawn), (case == 1, case == 2));
        }
    }
}

#[test]
fn a_reply_quotes_nothing_of_another_conversation() {
    let (author, reader) = (author(), reader());
    let note = reader.with(|tx| tx.post(&reader_key(), Message::text("private"), None));
    let refusal = reader.refusal(|tx| tx.reply_to(&reader.other(), note));
    assert!(matches!(refusal, Error::Input(InputError::NotInConversation(_))));
    author.write(Message { about: Some(reader.with(|tx| tx.entry(note)).reference()), ..Message::text("?") });
    reader.get(&author.heads_sent());
    assert_eq!((reader.quote().row, reader.quote().text), (None, String::new()));
}
