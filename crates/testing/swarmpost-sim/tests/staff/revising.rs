//! A correction or withdrawal reaches the message that its reader has, and is shown as done only if it can have.

use swarmpost_client::social::Receipt;
use swarmpost_client::social::testing::{backup_of, take_backup};
use swarmpost_client::{Draft, Packed};

use super::devices::link;
use super::*;

/// An author with two devices, and a colleague to whom they write, alone or in their team.
pub(super) struct Pair {
    pub org: Org,
    pub laptop: Worker,
    pub phone: Worker,
    pub reader: Worker,
    /// The conversation, as the author and the reader know it.
    pub hers: PublicKey,
    pub his: PublicKey,
}

impl Pair {
    pub fn new(seed: u64, is_post: bool) -> Self {
        Self::with_retention(seed, is_post, World::layout_for_groups().policy.retention)
    }

    pub fn with_retention(seed: u64, is_post: bool, retention: Duration) -> Self {
        let policy = swarmpost_map::Policy { retention, ..World::layout_for_groups().policy };
        let (mut org, [laptop, reader]) = Org::with_policy(seed, 1, policy);
        let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, reader], is_post));
        let mut pair = Self { org, laptop, phone, reader, hers, his };
        pair.settle();
        pair
    }

    pub fn settle(&mut self) {
        let Self { laptop, phone, reader, .. } = *self;
        [laptop, phone, laptop, phone, reader].into_iter().for_each(|it| self.org.try_sync(it));
    }

    /// Runs a command, and does not connect.
    pub fn on<T>(&mut self, device: Worker, act: impl FnOnce(&Tx, &PublicKey) -> Result<T, Error>) -> T {
        let key = if device == self.reader { self.his } else { self.hers };
        self.org.world.command(device, |tx| act(tx, &key)).unwrap()
    }

    fn send<T>(&mut self, device: Worker, act: impl FnOnce(&Tx, &PublicKey) -> Result<T, Error>) -> T {
        let done = self.on(device, act);
        self.org.try_sync(device);
        done
    }

    pub fn lines(&self, device: Worker) -> Vec<Line> {
        self.org.lines(device, if device == self.reader { self.his } else { self.hers })
    }

    fn read(&mut self) -> Vec<String> {
        self.org.try_sync(self.reader);
        // Files follow.
        self.org.world.set_online(self.reader, true);
        self.org.world.run(Duration::from_secs(5));
        self.org.world.set_online(self.reader, false);
        self.org.standing(self.reader, self.his)
    }

    fn block(&mut self, is_blocked: bool) {
        self.org.try_sync(self.reader);
        self.send(self.reader, |tx, author| tx.set_blocked(&Address(*author), is_blocked));
    }
}

/// What `send --id road --revise` does.
fn road(words: &str) -> impl FnOnce(&Tx, &PublicKey) -> Result<Row, Error> {
    move |tx, to| tx.post_or_correct(to, Packed::new(&Message::text(words))?, "road")
}

fn withdraw_road(tx: &Tx, to: &PublicKey) -> Result<Row, Error> {
    tx.withdraw_labelled(to, "road")
}

fn urgent(text: &str) -> Message {
    Message { urgent: true, ..Message::text(text) }
}

fn report() -> Message {
    Message {
        urgent: true,
        text: "12 people".into(),
        ..Message::file("evacuees.bin", swarmpost_base::testing::noise(7, 70_000))
    }
}

const RETENTION: Duration = Duration::from_mins(12);
const NOTHING: [&str; 0] = [];

#[test]
fn a_device_that_cancelled_its_own_copy_withdraws_the_one_that_was_saved() {
    for (is_post, words) in [(false, "south"), (true, "south"), (true, "north")] {
        let mut pair = Pair::new(6064, is_post);
        pair.on(pair.phone, road(words));
        pair.on(pair.phone, withdraw_road);
        pair.send(pair.laptop, road("north"));
        pair.settle();
        pair.send(pair.phone, withdraw_road);
        assert_eq!(pair.read(), NOTHING, "{is_post} {words}");
    }
}

#[test]
fn a_correction_of_a_taken_id_corrects_the_message_that_has_it() {
    for is_post in [false, true] {
        let mut pair = Pair::new(6065, is_post);
        for words in ["south", "east"] {
            pair.on(pair.phone, road(words));
        }
        pair.send(pair.laptop, road("north"));
        pair.settle();
        assert_eq!(pair.read(), ["east"]);
        pair.send(pair.phone, withdraw_road);
        assert_eq!(pair.read(), NOTHING);
    }
}

#[test]
fn a_message_and_its_repeat_under_its_printed_id_are_withdrawn_together() {
    for is_by_repeater in [true, false] {
        let mut pair = Pair::new(6066, false);
        let first = pair.on(pair.laptop, |tx, to| tx.post(to, Message::text("north"), None));
        let printed = pair.lines(pair.laptop).remove(0).id;
        let again = pair.on(pair.phone, |tx, to| tx.post(to, Message::text("north"), Some(&printed)));
        let both = [(pair.laptop, first), (pair.phone, again)];
        let [(early, _), (late, row)] = if is_by_repeater { both } else { [both[1], both[0]] };
        [early, late].into_iter().for_each(|it| pair.org.try_sync(it));
        pair.send(late, |tx, _| tx.withdraw(row));
        assert_eq!(pair.read(), NOTHING);
    }
}

#[test]
fn the_id_of_a_deleted_correction_withdraws_its_message() {
    let mut pair = Pair::new(6067, false);
    pair.send(pair.laptop, road("north"));
    let correction = pair.send(pair.laptop, road("south"));
    let printed = pair.lines(pair.laptop).remove(1).id;
    pair.on(pair.laptop, |tx, _| tx.delete(correction));
    pair.send(pair.laptop, |tx, to| tx.withdraw_labelled(to, &printed));
    assert_eq!(pair.read(), NOTHING);
    assert_eq!(pair.lines(pair.reader).pop().unwrap().revises.unwrap().id, "road");
}

#[test]
fn other_words_under_a_forgotten_label_are_not_hidden_by_its_old_withdrawal() {
    let mut pair = Pair::with_retention(6068, false, RETENTION);
    pair.send(pair.laptop, road("north"));
    pair.send(pair.laptop, withdraw_road);
    assert_eq!(pair.read(), NOTHING);
    pair.org.world.run(RETENTION * 2);
    let new = pair.org.restore(pair.laptop);
    for words in ["south", "east"] {
        pair.send(new, road(words));
        assert_eq!(pair.read(), [words]);
    }
}

#[test]
fn a_later_use_of_a_forgotten_label_leaves_the_earlier_message_alone() {
    let mut pair = Pair::with_retention(6363, false, RETENTION);
    pair.send(pair.laptop, road("north"));
    pair.read();
    pair.org.world.run(RETENTION * 2);
    let new = pair.org.restore(pair.laptop);
    for words in ["south", "east"] {
        pair.send(new, road(words));
        assert_eq!(pair.read(), ["north", words]);
    }
    pair.send(new, withdraw_road);
    assert_eq!(pair.read(), ["north"]);
}

#[test]
fn a_repeat_keeps_its_row_and_brings_its_receipts_after_an_expiry() {
    let mut pair = Pair::with_retention(6364, false, RETENTION);
    let alert = |tx: &Tx, to: &PublicKey| tx.post_or_correct(to, Packed::new(&urgent("leave"))?, "road");
    let row = pair.send(pair.laptop, alert);
    pair.org.world.run(RETENTION * 3 / 2);
    assert_eq!([(); 2].map(|()| pair.send(pair.laptop, alert)), [row; 2]);
    assert_eq!(pair.read(), ["leave"]);
    let shown = pair.lines(pair.reader).into_iter().find(|it| !it.superseded).unwrap().row;
    pair.send(pair.reader, |tx, _| tx.acknowledge(shown));
    pair.org.try_sync(pair.laptop);
    assert_eq!(
        Vec::from_iter(pair.lines(pair.laptop).iter().map(|it| it.receipt)),
        [Some(Receipt::Acknowledged)]
    );
}

#[test]
fn a_correction_outranks_a_repeat_that_was_queued_with_it() {
    let mut pair = Pair::new(6086, false);
    pair.send(pair.laptop, road("open"));
    pair.send(pair.laptop, |tx, to| road("open")(tx, to).and_then(|_| road("closed")(tx, to)));
    assert_eq!([pair.read(), pair.org.standing(pair.laptop, pair.hers)], [["closed"]; 2]);
}

#[test]
fn a_clock_that_stays_slow_still_sees_mail_expire() {
    let mut pair = Pair::with_retention(6366, false, RETENTION);
    pair.org.world.set_device_clock(pair.laptop, WallTime(clock(&pair.org.world).0 - 3_600_000));
    let row = pair.send(pair.laptop, |tx, to| tx.post(to, urgent("leave"), None));
    pair.org.world.run(RETENTION * 7 / 6);
    assert!(pair.on(pair.laptop, |tx, _| tx.line(tx.entry(row)?)).may_resend);
}

#[test]
fn a_library_cannot_queue_a_withdrawn_report_again() {
    let mut pair = Pair::new(6069, false);
    let queue = |tx: &Tx, to: &PublicKey| {
        let id = tx.labelled_id(to, "road", &report())?;
        tx.queue(&Draft::to(Address(*to), report()).with_id(id))
    };
    pair.on(pair.laptop, queue);
    pair.on(pair.laptop, withdraw_road);
    assert!(pair.org.world.command(pair.laptop, |tx| queue(tx, &pair.hers)).is_err());
}

#[test]
fn earlier_words_stand_again_from_a_device_that_is_behind_and_a_repeat_shows_nothing() {
    for is_post in [false, true] {
        let mut pair = Pair::new(6063, is_post);
        pair.send(pair.laptop, road("open"));
        pair.settle();
        pair.send(pair.laptop, road("closed"));
        pair.org.world.run(Duration::from_secs(2));
        for _ in 0..3 {
            pair.send(pair.phone, road("open"));
            assert_eq!(pair.read(), ["open"]);
        }
        pair.settle();
        for device in [pair.laptop, pair.phone, pair.reader] {
            let lines = pair.lines(device);
            let standing = Vec::from_iter(lines.iter().filter(|it| !it.superseded).map(|it| &it.text));
            assert!(standing == ["open"] && lines.len() <= 3, "{lines:#?}");
        }
    }
}

#[test]
fn a_repeated_change_passes_a_block_that_has_ended_and_is_shown_once() {
    for words in [None, Some("south")] {
        let mut pair = Pair::new(6070, false);
        let row = pair.send(pair.laptop, road("north"));
        let change =
            |tx: &Tx, _: &PublicKey| words.map_or_else(|| tx.withdraw(row), |it| tx.correct(row, it));
        pair.block(true);
        pair.send(pair.laptop, change);
        pair.block(false);
        for _ in 0..2 {
            pair.send(pair.laptop, change);
            assert_eq!(pair.read(), words.as_slice());
        }
        assert_eq!([pair.laptop, pair.reader].map(|it| pair.lines(it).len()), [2, 2]);
    }
}

#[test]
fn a_change_that_may_never_have_left_is_not_shown_as_done_and_can_be_made_again() {
    for is_deleted in [false, true] {
        let mut pair = Pair::new(6071, false);
        let row = pair.send(pair.laptop, road("north"));
        let withdrawal = pair.on(pair.laptop, withdraw_road);
        pair.on(pair.laptop, |tx, _| tx.outgoing().doubt(withdrawal).and_then(|()| tx.cancel(withdrawal)));
        if is_deleted {
            pair.on(pair.laptop, |tx, _| tx.delete(withdrawal));
        }
        let line = pair.lines(pair.laptop).remove(0);
        assert!(!line.withdrawn && line.may_revise);
        assert!(pair.org.world.command(pair.laptop, |tx| road("north")(tx, &pair.hers)).is_err());
        pair.send(pair.laptop, |tx, _| tx.withdraw(row));
        assert!(pair.read().is_empty() && pair.lines(pair.laptop)[0].withdrawn);
    }
}

#[test]
fn withdrawing_a_post_that_another_device_has_withdrawn_is_saved() {
    let mut pair = Pair::new(6079, true);
    pair.send(pair.laptop, road("north"));
    pair.send(pair.laptop, withdraw_road);
    pair.settle();
    let row = pair.send(pair.phone, withdraw_road);
    assert_eq!(pair.org.state(pair.phone, row), State::Saved);
    assert!(pair.read().is_empty() && pair.lines(pair.reader).len() == 2);
}

#[test]
fn a_withdrawal_stays_with_its_post_when_others_are_moved() {
    let mut pair = Pair::new(6080, true);
    pair.send(pair.laptop, road("north"));
    pair.on(pair.laptop, withdraw_road);
    pair.send(pair.laptop, |tx, team| tx.move_posts(team, &tx.create_group("other")?));
    assert_eq!(pair.read(), NOTHING);
}

#[test]
fn got_it_goes_again_from_a_backup_that_had_it_unsent() {
    let mut pair = Pair::new(6081, false);
    pair.send(pair.reader, |tx, to| tx.post(to, urgent("leave"), None));
    pair.org.try_sync(pair.laptop);
    let got_it = |tx: &Tx, to: &PublicKey| tx.acknowledge(tx.rows_of(to)?[0]);
    pair.on(pair.laptop, got_it);
    let (backup, new) =
        (pair.on(pair.laptop, |tx, _| backup_of(tx)), pair.org.world.restore_from_phrase(pair.laptop));
    pair.send(new, |tx, _| take_backup(tx, &backup));
    assert!(pair.lines(new)[0].may_acknowledge);
    pair.send(new, got_it);
    pair.read();
    assert_eq!(pair.lines(pair.reader)[0].receipt, Some(Receipt::Acknowledged));
}

#[test]
fn receipts_outlive_a_cancelled_answer() {
    for is_cancelled_last in [false, true] {
        let mut pair = Pair::new(6075, false);
        pair.send(pair.laptop, |tx, to| tx.post(to, urgent("leave"), None));
        pair.read();
        pair.on(pair.reader, |tx, to| {
            let slip = tx.post(to, Message::text("leavign"), None)?;
            if !is_cancelled_last {
                tx.cancel(slip)?;
            }
            tx.post(to, Message::text("leaving"), None)?;
            tx.delete(slip)
        });
        [pair.reader, pair.laptop].into_iter().for_each(|it| pair.org.try_sync(it));
        assert_eq!(pair.lines(pair.laptop)[0].receipt, Some(Receipt::Delivered));
    }
}

#[test]
fn a_later_correction_stands_over_one_from_a_fast_clock() {
    for is_post in [false, true] {
        let mut pair = Pair::new(6074, is_post);
        pair.send(pair.laptop, road("north"));
        pair.settle();
        pair.org.world.set_device_clock(pair.laptop, clock(&pair.org.world) + Duration::from_hours(1));
        pair.send(pair.laptop, road("south"));
        pair.org.world.run(Duration::from_secs(70));
        pair.send(pair.phone, road("east"));
        pair.settle();
        assert_eq!(pair.read(), ["east"]);
        assert_eq!([pair.laptop, pair.phone].map(|it| pair.org.standing(it, pair.hers)), [["east"]; 2]);
    }
}

#[test]
fn of_two_equally_fast_clocks_the_later_correction_stands() {
    let mut pair = Pair::new(6362, false);
    pair.send(pair.laptop, road("north"));
    pair.settle();
    for (device, words) in [(pair.laptop, "south"), (pair.phone, "east")] {
        pair.org.world.set_device_clock(device, clock(&pair.org.world) + Duration::from_hours(1));
        pair.on(device, road(words));
        pair.org.world.run(Duration::from_secs(2));
    }
    pair.org.try_sync(pair.phone);
    pair.org.world.run(Duration::from_secs(70));
    pair.org.try_sync(pair.laptop);
    assert_eq!(pair.read(), ["east"]);
}

#[test]
fn a_withdrawal_covers_a_later_correction_of_a_taken_id() {
    let mut pair = Pair::new(6085, false);
    for words in ["south", "east"] {
        pair.on(pair.phone, road(words));
    }
    pair.send(pair.laptop, road("north"));
    pair.send(pair.laptop, withdraw_road);
    pair.org.world.run(Duration::from_secs(2));
    // Its reader may get it before this device has heard anything.
    pair.org.world.set_online(pair.phone, true);
    pair.org.world.run(Duration::from_secs(10));
    assert_eq!(pair.read(), NOTHING);
}

#[test]
fn a_corrected_file_is_found_by_its_name_and_goes_again_after_its_expiry() {
    let mut pair = Pair::with_retention(6082, false, RETENTION);
    let row = pair.send(pair.laptop, |tx, to| tx.post(to, report(), None));
    pair.send(pair.laptop, |tx, _| tx.correct(row, "13 people"));
    let hits =
        ["evacuees", "12"].map(|word| pair.on(pair.laptop, |tx, _| tx.search(word, None, 9)).hits.len());
    assert_eq!(hits, [1, 0]);
    pair.org.world.run(RETENTION * 3 / 2);
    assert!(pair.read().is_empty() && pair.on(pair.laptop, |tx, _| tx.line(tx.entry(row)?)).may_resend);
    pair.send(pair.laptop, |tx, _| tx.resend_lost(row));
    assert_eq!(pair.read(), ["13 people"]);
    let row = pair.lines(pair.reader).into_iter().find(|it| it.file.is_some()).unwrap().row;
    assert_eq!(pair.on(pair.reader, |tx, _| tx.content(row)).data, report().data);
}

#[test]
fn a_withdrawn_file_is_not_fetched_and_holds_up_no_drop() {
    for is_low_data in [false, true] {
        let mut pair = Pair::new(6073, false);
        pair.on(pair.reader, |tx, _| tx.set_low_data(is_low_data));
        let row = pair.send(pair.laptop, |tx, to| tx.post(to, report(), None));
        pair.send(pair.laptop, |tx, _| tx.withdraw(row));
        pair.read();
        pair.send(pair.reader, |tx, _| tx.set_low_data(false));
        let row = pair.lines(pair.reader)[0].row;
        pair.on(pair.reader, |tx, _| {
            assert_eq!((tx.entry(row)?.parts_done, tx.progress()?.files_waiting), (0, 0));
            assert_eq!(tx.incoming().drop_point(&tx.identity().mailbox(), 0)?.outcome.kept, 0);
            Ok(())
        });
    }
}

#[test]
fn a_file_that_a_thief_has_withdrawn_is_fetched_once_that_is_known() {
    for is_revoked in [false, true] {
        let mut pair = Pair::new(6369, false);
        let row = pair.send(pair.phone, |tx, to| tx.post(to, report(), None));
        pair.org.world.run(Duration::from_mins(2));
        if is_revoked {
            pair.org.order(|tx| tx.revoke_staff("0"));
        } else {
            assert!(pair.org.sign_out(pair.laptop, false));
        }
        pair.org.world.run(Duration::from_mins(2));
        pair.send(pair.phone, |tx, _| tx.withdraw(row));
        pair.read();
        pair.org.settle(&[pair.reader]);
        assert_eq!(pair.read(), ["12 people"]);
        assert_eq!(pair.on(pair.reader, |tx, author| tx.content(tx.rows_of(author)?[0])).data, report().data);
    }
}

#[test]
fn a_file_that_was_given_up_is_not_delivered_by_a_restore() {
    let mut pair = Pair::new(6083, false);
    pair.on(pair.laptop, |tx, _| tx.set_low_data(true));
    pair.send(pair.reader, |tx, to| tx.post(to, report(), None));
    pair.org.try_sync(pair.laptop);
    let backup =
        pair.on(pair.laptop, |tx, to| tx.delete_file(tx.rows_of(to)?[0]).and_then(|()| backup_of(tx)));
    let new = pair.org.world.restore_from_phrase(pair.laptop);
    pair.on(new, |tx, _| take_backup(tx, &backup));
    pair.send(new, |tx, to| tx.post(to, Message::text("hello"), None));
    assert_eq!(pair.read().len(), 2);
    assert_eq!(pair.lines(pair.reader)[0].receipt, None);
}

#[test]
fn withdrawing_a_lost_message_does_not_deliver_it() {
    for is_post in [false, true] {
        let mut pair = Pair::new(6033, is_post);
        let swarms = pair.org.world.back_up_swarms();
        pair.send(pair.laptop, road("north"));
        let row = pair.send(pair.laptop, |tx, to| tx.post(to, Message::text("at none"), None));
        pair.send(pair.laptop, |tx, _| tx.correct(row, "at noon"));
        pair.org.lose_all_since(|world| world.restore_swarms(&swarms));
        pair.send(pair.laptop, withdraw_road);
        pair.org.try_sync(pair.laptop);
        assert_eq!(pair.read(), ["at noon"]);
        assert!(["north", "at none"].iter().all(|it| pair.org.line(pair.reader, pair.his, it).is_none()));
    }
}

#[test]
fn expiry_counts_from_when_the_swarm_stored_it() {
    let mut pair = Pair::with_retention(6072, false, RETENTION);
    let alert = |tx: &Tx, to: &PublicKey| tx.post(to, urgent("leave"), Some("road"));
    pair.org.world.set_device_clock(pair.laptop, WallTime(clock(&pair.org.world).0 - 30 * 86_400_000));
    let row = pair.send(pair.laptop, alert);
    pair.org.world.set_device_clock(pair.laptop, clock(&pair.org.world));
    let receipt = |pair: &mut Pair| pair.on(pair.laptop, |tx, _| tx.line(tx.entry(row)?)).receipt;
    pair.org.world.run(RETENTION * 5 / 6);
    assert_eq!(receipt(&mut pair), None);
    pair.on(pair.laptop, alert);
    pair.send(pair.laptop, |tx, to| tx.post(to, Message::text("in the same request"), None));
    pair.org.world.run(RETENTION / 2);
    assert_eq!(receipt(&mut pair), Some(Receipt::Expired));
    pair.on(pair.laptop, |tx, _| tx.resend_lost(row).and_then(|()| tx.cancel(row)));
    assert_eq!(receipt(&mut pair), Some(Receipt::Expired));
    pair.send(pair.laptop, |tx, _| tx.resend_lost(row));
    assert_eq!(receipt(&mut pair), None);
}

#[test]
fn lost_mail_has_a_new_retention() {
    let mut pair = Pair::with_retention(6036, false, RETENTION);
    let swarms = pair.org.world.back_up_swarms();
    let row = pair.send(pair.laptop, |tx, to| tx.post(to, urgent("leave"), None));
    pair.org.lose_all_since(|world| world.restore_swarms(&swarms));
    pair.org.world.run(RETENTION * 7 / 6);
    [pair.laptop; 2].into_iter().for_each(|it| pair.org.try_sync(it));
    assert_eq!(pair.on(pair.laptop, |tx, _| tx.line(tx.entry(row)?)).receipt, None);
    assert_eq!(pair.read(), ["leave"]);
}

#[test]
fn lost_words_go_again_if_their_correction_is_cancelled() {
    let mut pair = Pair::new(6441, false);
    let swarms = pair.org.world.back_up_swarms();
    pair.send(pair.laptop, road("north"));
    pair.org.lose_all_since(|world| world.restore_swarms(&swarms));
    let (correction, map) = (pair.on(pair.laptop, road("south")), pair.org.world.network().map.clone());
    pair.on(pair.laptop, |tx, _| tx.custody(&map).follow_map().and_then(|()| tx.cancel_unsent(correction)));
    [pair.laptop; 2].into_iter().for_each(|it| pair.org.try_sync(it));
    assert_eq!(pair.read(), ["north"]);
}

#[test]
fn a_thiefs_many_corrections_do_not_bury_its_owners_last() {
    let mut pair = Pair::new(6078, false);
    for level in 0..60 {
        pair.on(pair.laptop, road(&format!("level {level}")));
    }
    pair.settle();
    for level in 0..30 {
        pair.on(pair.phone, road(&format!("forged {level}")));
    }
    assert!(pair.org.sign_out(pair.laptop, false));
    pair.org.world.run(Duration::from_mins(2));
    pair.org.try_sync(pair.phone);
    assert_eq!(pair.read(), ["level 59"]);
}

#[test]
fn a_withdrawal_cancels_every_correction_that_waits() {
    let mut pair = Pair::new(6084, false);
    for level in 0..100 {
        pair.on(pair.laptop, road(&format!("level {level}")));
    }
    pair.on(pair.laptop, withdraw_road);
    assert_eq!(pair.on(pair.laptop, |tx, _| tx.outbox_rows()), []);
}

#[test]
fn a_former_member_is_offered_no_change() {
    let mut pair = Pair::new(6302, true);
    pair.send(pair.laptop, road("north"));
    assert!(pair.lines(pair.laptop)[0].may_revise);
    pair.send(pair.laptop, swarmpost_client::social::testing::leave_regardless);
    assert!(!pair.lines(pair.laptop)[0].may_revise);
}

#[test]
#[should_panic(expected = "N6440")]
fn open_n6440_the_first_words_stand_again_from_a_device_that_has_never_heard_of_the_id() {
    let mut pair = Pair::new(6440, false);
    for words in ["open", "closed"] {
        pair.send(pair.laptop, road(words));
    }
    pair.send(pair.phone, road("open"));
    assert_eq!(pair.read(), ["open"], "N6440");
}
