//! Corrections and withdrawals, between two stores.

use super::*;
use crate::social::{CORRECTION_BYTES_MAX, Line};

/// The peer, who writes to [`Device::new`].
pub(super) fn author() -> Device {
    Device::of(peer())
}

pub(super) fn reader_key() -> swarmpost_base::PublicKey {
    Identity::from_seed([1; 32]).address().0
}

impl Device {
    /// Has all that waits for the other one saved, and returns its heads.
    pub(super) fn heads_sent(&self) -> Vec<Item> {
        self.with(|tx| {
            let (outgoing, mut heads) = (tx.outgoing(), Vec::new());
            for mailbox in outgoing.mailboxes()? {
                for part in outgoing.unsaved_parts(&mailbox, 99)? {
                    outgoing.mark_saved(&outgoing.part_parcel(part.place, part.index)?.unwrap())?;
                }
                for place in outgoing.ready_heads(&mailbox, 9999)? {
                    let parcel = outgoing.head_parcel(&mailbox, place)?.unwrap();
                    outgoing.mark_saved(&parcel)?;
                    tx.date_sent(parcel.row, tx.wall(), false)?;
                    heads.push(parcel.item);
                }
            }
            Ok(heads)
        })
    }

    pub(super) fn get(&self, heads: &[Item]) {
        let (after, items) = (self.cursor(), heads.to_vec());
        let page = Page { after, items, end: true, expires_in_seconds: 14 * 86_400, ..Page::default() };
        self.with(|tx| tx.incoming().take_page(&self.mailbox(), &page)).unwrap();
    }

    pub(super) fn other(&self) -> swarmpost_base::PublicKey {
        if self.mailbox().0 == reader_key() { peer().address().0 } else { reader_key() }
    }

    pub(super) fn write(&self, message: Message) -> Row {
        self.with(|tx| tx.post(&self.other(), message, None))
    }

    pub(super) fn lines(&self) -> Vec<Line> {
        self.with(|tx| tx.history(&self.other(), None, 99)?.into_iter().map(|it| tx.line(it)).collect())
    }

    /// Every text that any view offers as current.
    fn current(&self) -> Vec<String> {
        let (lines, last) = (self.lines(), self.with(|tx| tx.conversations()).pop().and_then(|it| it.last));
        let hits = self.with(|tx| tx.search("go", None, 99)).hits.into_iter().map(|hit| hit.line);
        let needs = self.with(|tx| tx.needs()).into_iter().map(|need| need.text);
        let mut texts =
            Vec::from_iter(lines.into_iter().chain(last).chain(hits).map(|it| it.text).chain(needs));
        texts.sort();
        texts.dedup();
        texts.into_iter().filter(|text| !text.is_empty()).collect()
    }

    fn input_error<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> InputError {
        let Error::Input(error) = self.refusal(work) else { panic!() };
        error
    }
}

pub(super) fn reader() -> Device {
    let device = Device::new();
    device.with(|tx| tx.add_contact("Peer", &peer().address()));
    device
}

pub(super) fn urgent(text: &str) -> Message {
    Message { urgent: true, ..Message::text(text) }
}

const WORDS: [&str; 3] = ["go north", "go south", "go east"];

/// The heads of an urgent message, two corrections and a withdrawal.
fn versions() -> Vec<Item> {
    let author = author();
    let row = author.write(urgent(WORDS[0]));
    let second = author.with(|tx| tx.correct(row, WORDS[1]));
    author.with(|tx| tx.correct(second, WORDS[2]));
    let heads = author.heads_sent();
    author.with(|tx| tx.withdraw(row));
    [heads, author.heads_sent()].concat()
}

#[test]
fn only_the_latest_words_stand_in_any_order_of_arrival_even_if_each_is_deleted() {
    let heads = versions();
    let orders = (0..256).map(|n: usize| [n & 3, n >> 2 & 3, n >> 4 & 3, n >> 6]);
    for order in orders.filter(|order| (0..4).all(|it| order.contains(&it))) {
        for deletes in [false, true] {
            let reader = reader();
            for (step, version) in order.into_iter().enumerate() {
                reader.get(&heads[version..=version]);
                let latest = *order[..=step].iter().max().unwrap();
                let is_here = !deletes || latest == version;
                assert_eq!(
                    reader.current(),
                    WORDS.get(latest).filter(|_| is_here).copied().as_slice(),
                    "{order:?}"
                );
                let standing = reader.lines().into_iter().find(|line| !line.superseded);
                assert_eq!(standing.as_ref().map(|line| line.urgent), is_here.then_some(true));
                standing.filter(|_| deletes).inspect(|line| reader.with(|tx| tx.delete(line.row)));
            }
        }
    }
}

#[test]
fn a_correction_that_comes_ahead_is_shown_at_once_and_programs_get_the_first_words_as_superseded() {
    let (heads, reader) = (versions(), reader());
    let page = Page { after: 1, items: heads[1..2].to_vec(), end: true, ..Page::default() };
    reader.with(|tx| tx.incoming().keep_ahead(&reader.mailbox(), &page, Vec::new()));
    assert_eq!(reader.current(), [WORDS[1]]);
    reader.get(&heads[..2]);
    let handed =
        reader.with(|tx| tx.new_messages(9)?.into_iter().map(|it| tx.line(it)).collect::<Result<Vec<_>>>());
    let [first, second] = &handed[..] else { panic!() };
    assert_eq!(
        (&*first.text, first.former_text.as_deref(), first.revised_by),
        ("", Some(WORDS[0]), Some(second.row))
    );
    let revised = second.revises.clone().unwrap();
    assert_eq!((second.kind, revised.id, revised.row), (Kind::Correction, first.id.clone(), Some(first.row)));
}

#[test]
fn a_backup_and_a_new_device_know_of_a_correction_that_has_been_deleted() {
    let (heads, reader) = (versions(), reader());
    reader.get(&heads[..2]);
    reader.with(|tx| tx.delete(Row(2)));
    let [restored, linked] = [Device::new(), Device::new()];
    restored.take_backup_of(&reader);
    linked.with(|tx| reader.with(|from| Ok(from.devices().hand_history(tx.devices()))));
    for device in [restored, linked] {
        assert_eq!((device.lines().len(), device.current()), (1, vec![]));
    }
}

#[test]
fn only_its_author_changes_a_message() {
    let (author, reader) = (author(), reader());
    let own = reader.write(Message::text("go west"));
    author.get(&reader.heads_sent());
    assert!(matches!(author.input_error(|tx| tx.withdraw(Row(1))), InputError::NotYours(_)));
    let (about, data) = (Some(reader.with(|tx| tx.entry(own)).reference()), vec![9, 0].into());
    author.write(Message { kind: Kind::Correction, about, data, ..Message::text("go home") });
    reader.get(&author.heads_sent());
    assert_eq!(reader.current(), ["go home", "go west"]);
    assert!(reader.lines().iter().all(|line| line.kind == Kind::Message && line.revises.is_none()));
}

#[test]
fn a_correction_keeps_a_file_and_a_withdrawal_takes_it() {
    let (author, reader) = (author(), reader());
    let row = author.write(photo());
    author.with(|tx| tx.correct(row, "a pump"));
    reader.get(&author.heads_sent());
    let has_file = || reader.lines()[0].file.is_some();
    assert!(has_file() && reader.current() == ["a pump"]);
    author.with(|tx| tx.withdraw(row));
    reader.get(&author.heads_sent());
    assert!(!has_file() && reader.lines().iter().all(|it| it.former_text.is_none()));
    assert!(matches!(author.input_error(|tx| tx.correct(row, "again")), InputError::Withdrawn));
}

#[test]
fn what_has_not_left_is_only_cancelled_and_a_cancelled_correction_changes_nothing() {
    let author = author();
    let row = author.write(Message::text(WORDS[0]));
    author.with(|tx| tx.correct(row, WORDS[1]));
    assert_eq!((author.with(|tx| tx.withdraw(row)), author.heads_sent()), (row, vec![]));

    let author = self::author();
    let row = author.write(Message::text(WORDS[0]));
    author.heads_sent();
    let correction = author.with(|tx| tx.correct(row, WORDS[1]));
    author.with(|tx| tx.cancel(correction));
    assert!(!author.lines()[0].superseded);
    author.with(|tx| tx.delete(correction));
    assert_eq!(author.current(), [WORDS[0]]);
}

#[test]
fn a_feed_revises_by_its_label_however_often_it_repeats_and_whatever_it_has_deleted() {
    // Python's labels look like printed IDs.
    for (label, deletes) in
        [("alert", false), ("alert", true), (&"ab".repeat(16), false), (&"x".repeat(200), true)]
    {
        let (author, reader) = (author(), reader());
        for version in [0, 0, 1, 1, 0, 1, 1] {
            let packed = swarmpost_envelope::Packed::new(&Message::text(WORDS[version])).unwrap();
            let row = author.with(|tx| tx.post_or_correct(&reader_key(), packed, label));
            reader.get(&author.heads_sent());
            assert_eq!(reader.current(), [WORDS[version]]);
            deletes.then(|| author.with(|tx| tx.delete(row)));
        }
        let again = |tx: &Tx| tx.post(&reader_key(), Message::text(WORDS[0]), Some(label));
        assert!(matches!(author.input_error(again), InputError::Superseded));
        author.with(|tx| tx.withdraw_labelled(&reader_key(), label));
        reader.get(&author.heads_sent());
        let lines = reader.lines();
        assert_eq!((lines.len(), reader.current()), (5, vec![]));
        assert!(lines[1..].iter().all(|line| line.revises.as_ref().unwrap().id == lines[0].id));
    }
}

#[test]
fn a_restored_feed_goes_on_revising_what_it_had_deleted() {
    let restore = |device: &Device| {
        let restored = author();
        restored.take_backup_of(device);
        restored
    };
    for label in ["alert", &"ab".repeat(16), &"x".repeat(200)] {
        let (mut author, reader) = (author(), reader());
        let alert = |tx: &Tx, words| {
            tx.post_or_correct(&reader_key(), swarmpost_envelope::Packed::new(&Message::text(words))?, label)
        };
        for version in [0, 0, 1, 1, 0, 2] {
            let row = author.with(|tx| alert(tx, WORDS[version]));
            reader.get(&author.heads_sent());
            assert_eq!(reader.current(), [WORDS[version]]);
            author.with(|tx| tx.delete(row));
            author = restore(&author);
        }
        let row = author.with(|tx| tx.withdraw_labelled(&reader_key(), label));
        reader.get(&author.heads_sent());
        assert_eq!((reader.lines().len(), reader.current()), (5, vec![]));
        author.with(|tx| tx.delete(row));
        assert!(matches!(restore(&author).input_error(|tx| alert(tx, WORDS[0])), InputError::Withdrawn));
    }
}

#[test]
fn a_correction_that_was_cancelled_does_not_stand_on_a_restored_device() {
    let (author, restored) = (author(), author());
    let row = author.with(|tx| tx.post(&reader_key(), Message::text(WORDS[0]), Some("alert")));
    author.heads_sent();
    author.with(|tx| tx.cancel(tx.correct(row, WORDS[1])?));
    restored.take_backup_of(&author);
    assert_eq!(restored.current(), [WORDS[0]]);
}

#[test]
fn a_correction_lasts_no_longer_than_its_message_and_has_a_limit() {
    let (author, reader) = (author(), reader());
    author.with(|tx| tx.set_timer(&reader_key(), 60));
    let row = author.with(|tx| tx.post(&reader_key(), Message::text(WORDS[0]), Some(&"x".repeat(128))));
    author.with(|tx| tx.set_timer(&reader_key(), 0));
    let longest = "x".repeat(CORRECTION_BYTES_MAX);
    for text in [" ", &format!("{longest}x")] {
        assert!(matches!(author.input_error(|tx| tx.correct(row, text)), InputError::CorrectionSize(_)));
    }
    author.with(|tx| tx.correct(row, &longest));
    reader.get(&author.heads_sent());
    let correction = reader.lines().remove(1);
    assert!(correction.text == longest && correction.disappears_after == Some(60));
}

#[test]
fn an_alert_that_is_withdrawn_before_it_leaves_does_not_go_when_its_feed_repeats_it() {
    let author = author();
    let alert = |tx: &Tx| {
        tx.post_or_correct(&reader_key(), swarmpost_envelope::Packed::new(&Message::text("go"))?, "x")
    };
    let row = author.with(alert);
    assert_eq!([(); 2].map(|()| author.with(|tx| tx.withdraw(row))), [row; 2]);
    assert!(matches!(author.input_error(alert), InputError::Withdrawn) && author.heads_sent().is_empty());
}

#[test]
fn a_withdrawal_that_came_unsent_from_a_backup_goes_when_it_is_asked_for_again() {
    let (author, restored, reader) = (author(), author(), reader());
    let row = author.write(Message::text(WORDS[0]));
    reader.get(&author.heads_sent());
    author.with(|tx| tx.withdraw(row));
    restored.take_backup_of(&author);
    restored.with(|tx| tx.withdraw(tx.rows_of(&reader_key())?[0]));
    reader.get(&restored.heads_sent());
    assert!(reader.lines()[0].withdrawn);
}

#[test]
fn a_revision_keeps_the_timer_and_urgency_of_versions_that_have_been_deleted() {
    for (first_is_strict, from_backup) in [(true, false), (false, false), (false, true)] {
        let (mut author, reader) = (author(), reader());
        let alert = |author: &Device, message: Message| {
            let packed = swarmpost_envelope::Packed::new(&message).unwrap();
            author.with(|tx| tx.post_or_correct(&reader_key(), packed, "alert"))
        };
        if !first_is_strict {
            alert(&author, Message::text(WORDS[0]));
        }
        author.with(|tx| tx.set_timer(&reader_key(), 60));
        let strict = alert(&author, urgent(WORDS[1]));
        author.with(|tx| tx.set_timer(&reader_key(), 0));
        reader.get(&author.heads_sent());
        author.with(|tx| tx.delete(strict));
        if from_backup {
            let restored = self::author();
            restored.take_backup_of(&author);
            author = restored;
        }
        // The feed first repeats itself, which reaches a reader who has missed the alert.
        for words in [WORDS[1], WORDS[2]] {
            let row = alert(&author, Message::text(words));
            let line = author.with(|tx| tx.line(tx.entry(row)?));
            assert_eq!((line.urgent, line.disappears_after), (true, Some(60)), "{words}");
            reader.get(&author.heads_sent());
            author.with(|tx| tx.delete(row));
        }
        let last = reader.lines().into_iter().find(|line| !line.superseded).unwrap();
        assert_eq!((&*last.text, last.urgent, last.disappears_after), (WORDS[2], true, Some(60)));
    }
}

#[test]
fn a_correction_is_urgent_though_its_messages_file_has_been_deleted() {
    let author = author();
    let row = author.write(Message { urgent: true, ..photo() });
    author.heads_sent();
    author.with(|tx| tx.delete_file(row));
    assert!(author.with(|tx| tx.entry(tx.correct(row, "a pump")?)).message.urgent);
}
