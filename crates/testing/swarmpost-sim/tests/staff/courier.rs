//! Mail by courier, through an internet shutdown.

mod changes;
mod costs;
mod damage;
mod late;
mod leaving;
mod members;
mod posts;
mod room;
mod twins;
mod untold;
mod weeks;

use bytes::Bytes;
use rand::RngExt;
use swarmpost_client::requests::{self as ask, Opened};
use swarmpost_client::social::{Answer, InputError, Safety};
use swarmpost_mail::courier::CourierError;
use swarmpost_sim::Trip;

use super::*;

const WEEK: Duration = Duration::from_hours(7 * 24);
const ALL_STAFF: &str = "all-staff";
const CARRY_TIME_MAX: Duration = Duration::from_hours(3);

impl Org {
    fn pack(&mut self, worker: Worker, mebibytes: u32) -> Bytes {
        self.world.request(worker, ask::CourierPack { mebibytes: Some(mebibytes) }).unwrap().file
    }

    fn carry(&mut self, driver: Worker, packed: &[Bytes]) -> Vec<Vec<u8>> {
        let mut trip = Trip::begin(&mut self.world, driver, packed, Vec::new());
        assert!(trip.run(&mut self.world, CARRY_TIME_MAX), "the trip never ended");
        trip.end(&mut self.world)
    }

    fn try_open(&mut self, worker: Worker, file: &[u8]) -> Result<Opened, Error> {
        let opened = self.world.request(worker, ask::CourierOpen { file: Bytes::copy_from_slice(file) });
        // The world checks the events.
        self.world.run(Duration::from_millis(1));
        opened
    }

    fn open(&mut self, worker: Worker, file: &[u8]) -> Opened {
        self.try_open(worker, file).unwrap()
    }

    /// One worker's whole trip, with files of the least size.
    fn round_trip(&mut self, worker: Worker, driver: Worker) -> Opened {
        let packed = self.pack(worker, 2);
        let carried = self.carry(driver, &[packed]);
        self.open(worker, &carried[0])
    }

    fn jot(&mut self, from: Worker, to: &str, message: Message) -> Row {
        self.world.command(from, |tx| tx.post(&tx.look_up(to)?, message, None)).unwrap()
    }

    /// What others have written in a conversation, as it is shown.
    fn heard(&self, worker: Worker, conversation: &str) -> Vec<String> {
        let all = self.world.look(worker, |tx| tx.history(&tx.look_up(conversation)?, None, 10_000));
        all.into_iter().filter(|entry| !entry.outgoing).map(|entry| entry.message.text).collect()
    }

    /// Lets time pass in steps, so that the nodes run between them and their keys age.
    pub fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_secs() / (12 * 3600) {
            self.world.leap(Duration::from_hours(12));
            self.world.run(Duration::from_secs(3));
        }
        self.world.run(Duration::from_secs(20));
    }

    /// Two changes to the all-staff list, each with a new key.
    fn churn(&mut self, id: usize) {
        self.order(|tx| tx.revoke_staff(&id.to_string()));
        self.order(|tx| tx.reinstate_staff(&id.to_string()));
    }
}

fn file_of(world: &mut World, bytes: usize) -> Message {
    let data = Vec::from_iter((0..bytes).map(|_| world.random().random::<u8>()));
    Message { file_name: Some("scan.bin".into()), data: data.into(), ..Message::text("a scan") }
}

#[test]
fn a_roll_call_crosses_a_blackout_with_mail_and_files_both_ways() {
    let (mut org, [amina, bosco, driver]) = Org::of(4660, 2);
    let (scan, photo) = (file_of(&mut org.world, 200_000), file_of(&mut org.world, 150_000));
    let sent =
        [org.jot(amina, "Bosco", scan.clone()), org.jot(amina, "Bosco", Message::text("we are cut off"))];
    let post = org.jot(amina, TEAM, Message::text("the well is dry"));
    org.jot(bosco, "Amina", photo.clone());
    org.try_sync(bosco);
    org.call_roll();
    let packed = org.pack(amina, 8);
    assert_eq!(org.state(amina, post), State::Unknown);
    org.pass(WEEK);

    let carried = org.carry(driver, &[packed]).remove(0);
    let read_by = org.world.wall();
    org.pass(WEEK / 7);
    let opened = org.open(amina, &carried);
    assert_eq!((opened.saved, opened.received, opened.unanswered, opened.is_damaged), (3, 2, 0, false));
    assert!(
        read_by - opened.delay.complete_to.unwrap() < PATIENCE && opened.delay.complete_to <= Some(read_by)
    );
    assert_eq!([sent[0], sent[1], post].map(|row| org.state(amina, row)), [const { State::Saved }; 3]);
    let file_from = |org: &Org, worker, name: &str| {
        org.world.look(worker, |tx| {
            let all = tx.history(&tx.look_up(name)?, None, 9)?;
            tx.content(all.iter().find(|entry| !entry.outgoing).unwrap().row)
        })
    };
    assert_eq!(file_from(&org, amina, "Bosco").data, photo.data);
    assert!(org.open(amina, &carried).is_repeat);

    let help = Answer { needs_help: true, ..Answer::default() };
    org.world.command(amina, |tx| tx.safety_calls().answer(1, &help)).unwrap();
    assert_eq!(org.round_trip(amina, driver).answers_saved, 1);
    let board = org.board_on(org.registrar);
    assert_eq!((board.people[0].name.as_deref(), board.people[0].state), (Some("Amina"), Safety::NeedsHelp));
    org.world.sync(&[bosco]);
    assert_eq!(file_from(&org, bosco, "Amina").data, scan.data);
    assert_eq!(org.heard(bosco, "Amina"), ["a scan", "we are cut off"]);
}

#[test]
fn a_hundred_changes_to_all_staff_hold_no_order_back() {
    let (mut org, [amina, driver, _]) = Org::of(4661, 1);
    let (packed, mut orders) = (org.pack(amina, 8), Vec::new());
    for change in 0..100 {
        orders.push(format!("order {change}"));
        org.jot(org.registrar, ALL_STAFF, Message::text(&orders[change]));
        org.settle(&[]);
        org.order(|tx| if change % 2 == 0 { tx.revoke_staff("2") } else { tx.reinstate_staff("2") });
    }
    let carried = org.carry(driver, &[packed]);
    assert!(!org.open(amina, &carried[0]).has_more);
    assert_eq!(org.heard(amina, ALL_STAFF), orders);
    assert!(!org.world.look(amina, |tx| tx.is_checking_senders()));
}

#[test]
fn a_file_that_was_packed_before_the_last_came_back_still_brings_its_orders() {
    let (mut org, [amina, driver, _]) = Org::of(4662, 1);
    let packed = [org.pack(amina, 2), org.pack(amina, 2)];
    for (place, packed) in packed.into_iter().enumerate() {
        org.churn(2);
        org.jot(org.registrar, ALL_STAFF, Message::text(format!("order {place}")));
        org.settle(&[]);
        let carried = org.carry(driver, &[packed]);
        assert_eq!(org.open(amina, &carried[0]).received, 1);
    }
}

#[test]
fn a_device_that_is_revoked_or_signed_out_after_it_has_packed_gets_nothing() {
    let (mut org, [amina, bosco, chantal, driver]) = Org::of(4663, 2);
    let thief = org.seize(bosco);
    for to in ["Amina", "Bosco", TEAM, ALL_STAFF] {
        org.jot(org.registrar, to, Message::text("before"));
    }
    org.settle(&[]);
    let packed = [amina, thief, chantal].map(|worker| org.pack(worker, 2));
    org.order(|tx| tx.revoke_staff("0"));
    assert!(org.sign_out(bosco, true));
    org.settle(&[]);
    for to in ["Bosco", TEAM, ALL_STAFF] {
        org.jot(org.registrar, to, Message::text("after"));
    }
    org.settle(&[]);
    let carried = org.carry(driver, &packed);
    assert_eq!(org.open(amina, &carried[0]).received, 0);
    assert_eq!(org.open(thief, &carried[1]).received, 0);
    assert_eq!([amina, thief].map(|worker| org.access(worker)), [Access::Revoked, Access::SignedOut]);
    assert_eq!(org.open(chantal, &carried[2]).received, 4);
    // Nor does the driver see who is out.
    let size = |file: &Vec<u8>| file.len();
    assert_eq!(Vec::from_iter(carried.iter().map(size)), [size(&carried[0]); 3]);
}

#[test]
fn a_post_to_a_private_group_waits_one_trip_for_news_of_revocations() {
    let (mut org, [amina, bosco, driver, _]) = Org::of(4664, 1);
    let member = org.world.address(bosco);
    org.world.command(amina, |tx| tx.add_members(&tx.create_group("friends")?, &[member])).unwrap();
    org.settle(&[amina, bosco]);
    org.settle(&[amina, bosco]);
    let post = org.jot(amina, "friends", Message::text("hello"));
    org.churn(3);
    org.round_trip(amina, driver);
    assert_eq!(org.state(amina, post), State::Queued);
    let later = org.jot(amina, "friends", Message::text("later"));
    org.churn(3);
    org.round_trip(amina, driver);
    assert_eq!([post, later].map(|row| org.state(amina, row)), [State::Saved, State::Queued]);
}

#[test]
fn a_map_that_is_too_old_costs_one_trip_and_the_worker_is_told() {
    let (mut org, [amina, _, driver]) = Org::of(4665, 1);
    let row = org.jot(amina, "Bosco", Message::text("still here"));
    org.pass(5 * WEEK);
    let packed = org.world.request(amina, ask::CourierPack { mebibytes: Some(2) }).unwrap();
    assert!(packed.is_map_old);
    let carried = org.carry(driver, &[packed.file]);
    let opened = org.open(amina, &carried[0]);
    assert_eq!((opened.unanswered, opened.is_map_new, org.state(amina, row)), (25, true, State::Unknown));
    assert!(opened.delay.unconfirmed_since.is_some());
    assert!(org.world.wall() - opened.delay.complete_to.unwrap() > 5 * WEEK);
    let opened = org.round_trip(amina, driver);
    assert_eq!((opened.unanswered, opened.saved, opened.delay.unconfirmed_since), (0, 1, None));
}

#[test]
fn a_wrong_file_is_named_as_such_and_changes_nothing() {
    let (mut org, [amina, bosco, driver]) = Org::of(4666, 1);
    let packed = org.pack(amina, 2);
    let carried = org.carry(driver, std::slice::from_ref(&packed)).remove(0);
    let why =
        |error| if let Error::Input(InputError::Courier(why)) = error { why } else { panic!("{error}") };
    let mut later = carried.clone();
    later[b"swarmpost carried\n".len()] += 1;
    for (worker, file, expected) in [
        (bosco, &carried[..], CourierError::NotOurs),
        (amina, &packed, CourierError::NotCarried),
        (amina, b"id,name", CourierError::NotAFile),
        (amina, &carried[..30], CourierError::Damaged),
        (amina, &[], CourierError::Damaged),
        (amina, &later, CourierError::OtherRelease),
    ] {
        assert_eq!(why(org.try_open(worker, file).unwrap_err()), expected);
    }
    let (mut elsewhere, [stranger]) = Org::of(4667, 1);
    let foreign = elsewhere.pack(stranger, 2);
    for (file, expected) in [
        (Bytes::from(carried.clone()), CourierError::Carried),
        (packed.slice(..packed.len() - 1), CourierError::Damaged),
        (foreign, CourierError::OtherNetwork),
    ] {
        let load = ask::CourierLoad { trip: 1, file, carried: Bytes::new() };
        assert_eq!(why(org.world.request(driver, load).unwrap_err()), expected);
    }
    let half = org.open(amina, &carried[..carried.len() / 2]);
    assert!(half.is_damaged && half.unanswered > 0);
    let whole = org.open(amina, &carried);
    assert!(!whole.is_damaged && !whole.is_repeat && whole.unanswered == 0);
}
