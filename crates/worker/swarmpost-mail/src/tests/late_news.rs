//! A device that sends lost words again before it hears that another has withdrawn them.

use super::revisions::{author, reader, reader_key};
use super::*;

#[test]
fn a_withdrawal_that_is_heard_of_late_stops_lost_words_or_follows_them() {
    for (have_gone, is_by_list) in [(false, false), (true, false), (false, true), (true, true)] {
        let (laptop, phone, reader) = (author(), author(), reader());
        let row = laptop.write(Message::text("go north"));
        laptop.heads_sent();
        let tell = |from: &Device, to: &Device| {
            to.with(|tx| from.with(|from| Ok(from.devices().hand_history(tx.devices()))))
        };
        tell(&laptop, &phone);
        phone.wall.set(WallTime(60_000));
        phone.with(|tx| tx.withdraw(tx.rows_of(&reader_key())?[0]));
        phone.heads_sent();

        laptop.wall.set(WallTime(120_000));
        laptop.lose(&[row]);
        if have_gone {
            reader.get(&laptop.heads_sent());
            laptop.with(|tx| tx.date_sent(row, tx.wall(), true));
        }
        if is_by_list {
            laptop.hear_from(&phone)
        } else {
            tell(&phone, &laptop)
        };
        reader.get(&laptop.heads_sent());
        let lines = reader.lines();
        assert!(
            lines.len() == 1 + usize::from(have_gone) && lines.iter().all(|it| it.text.is_empty()),
            "{lines:#?}"
        );
    }
}
