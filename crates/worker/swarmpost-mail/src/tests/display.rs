//! The order in which messages and conversations are displayed.

use super::*;

const MINUTE: u64 = 60_000;
const DAY: u64 = 24 * 60 * MINUTE;
const MONDAY: u64 = 20_000 * DAY;

impl Device {
    fn written(&self, by: &Identity, sequence: u64, at: u64, message: Message) -> Item {
        let (to, id) =
            (Destination::Person(self.store.identity().address()), self.with(|tx| Ok(tx.random_id())));
        let stamp = Stamp { device: 1, sequence, written_at: WallTime(at), has_checked_address: false };
        swarmpost_envelope::seal(by, &to, id, stamp, &message).unwrap().pop().unwrap()
    }

    fn said(&self, text: &str, at: u64) -> Item {
        self.written(&peer(), 1, at, Message::text(text))
    }

    /// The next page, whose first item has waited `age`.
    fn fetch(&self, now: u64, age: u64, items: Vec<Item>) {
        self.wall.set(WallTime(now));
        let [age_seconds, expires_in_seconds] = [age, 14 * DAY - age].map(|time| (time / 1000) as u32);
        self.fill(Page { after: self.cursor(), items, age_seconds, expires_in_seconds, ..Page::default() });
    }

    fn say(&self, text: &str, at: u64) {
        self.wall.set(WallTime(at));
        self.with(|tx| tx.post(&peer().address().0, Message::text(text), None));
    }
}

#[test]
fn what_was_written_offline_stands_among_the_backlog_by_its_time() {
    let device = Device::new();
    device.say("offline", MONDAY + DAY);
    device.wall.set(WallTime(MONDAY + 3 * DAY));
    device.save_all();
    let [old, recent, later] = [("old", 0), ("just before", DAY - MINUTE), ("later", 2 * DAY)]
        .map(|(text, at)| device.said(text, MONDAY + at));
    device.keep(2, vec![later]);
    device.fetch(MONDAY + 3 * DAY, 3 * DAY, vec![old, recent]);
    assert_eq!(device.thread_texts(), ["old", "just before", "offline", "later"]);
}

#[test]
fn an_answer_follows_its_question_whatever_either_clock_says() {
    for stamp in [0, MONDAY - DAY, MONDAY - 5 * MINUTE, MONDAY + 900 * DAY] {
        for now in [0, MONDAY + MINUTE, MONDAY + 900 * DAY] {
            let device = Device::new();
            device.say("question", MONDAY);
            device.save_all();
            device.fetch(now, 0, vec![device.said("answer", stamp)]);
            device.say("thanks", MONDAY + 2 * MINUTE);
            assert_eq!(device.thread_texts(), ["question", "answer", "thanks"], "{stamp} at {now}");
        }
    }
}

#[test]
fn a_sender_who_went_back_to_a_backup_is_not_buried() {
    for message in [Message::text("photo"), photo()] {
        let device = Device::new();
        let old = (1..=60).map(|sequence| device.written(&peer(), sequence, MONDAY, Message::text("old")));
        device.fetch(MONDAY, 0, old.collect());
        device.fetch(MONDAY + DAY, 0, vec![device.written(&peer(), 2, MONDAY + DAY, message)]);
        assert_eq!(device.thread_texts()[60], "photo");
    }
}

#[test]
fn conversations_are_listed_by_their_last_message_and_not_as_fetched() {
    let (device, other) = (Device::new(), Identity::from_seed([3; 32]));
    device.say("offline", MONDAY + DAY);
    device.fetch(MONDAY + 2 * DAY, 2 * DAY, vec![device.written(&other, 1, MONDAY, Message::text("old"))]);
    let listed = device.with(|tx| tx.conversations()).into_iter().map(|one| one.last.unwrap().text);
    assert_eq!(Vec::from_iter(listed), ["offline", "old"]);
}

#[test]
fn an_answer_by_a_slow_clock_follows_its_question_in_a_backlog() {
    let (asker, mut other) = (Device::new(), Device::new());
    let invite = TestNetwork::new(4, 1, 5, 1).invite;
    other.store = Store::in_memory(peer(), &invite, &mut Random::seed_from_u64(2)).unwrap();
    asker.say("question", MONDAY + DAY);
    let question = asker.ready().remove(0).item;
    asker.save_all();

    other.fetch(MONDAY + DAY / 2, 0, vec![question]);
    other.with(|tx| tx.post(&asker.mailbox().0, Message::text("answer"), None));
    let answer = other.with(|tx| tx.outgoing().head_parcel(&asker.mailbox(), 1)).unwrap().item;

    asker.fetch(MONDAY + 2 * DAY, 2 * DAY, vec![asker.said("old", MONDAY), answer]);
    assert_eq!(asker.thread_texts(), ["old", "question", "answer"]);
}
