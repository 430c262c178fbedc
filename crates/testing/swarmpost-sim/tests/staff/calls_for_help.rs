//! Every saved call for help is shown to its caller, with its note and position, until its author ends it.

use swarmpost_client::social::{Answer, BoardEntry, NeedKind, Position, Safety};
use swarmpost_map::Policy;

use super::devices::link;
use super::*;

const BRIDGE: Option<Position> = Some(Position { latitude: -1.68, longitude: 29.23 });

pub(super) fn help(note: &str) -> Answer {
    Answer { needs_help: true, note: note.into(), position: None }
}

impl Org {
    /// An organisation whose mail expires within [`Org::expire_mail`].
    pub(super) fn forgetful<const N: usize>(seed: u64) -> (Self, [Worker; N]) {
        let policy = Policy { retention: Duration::from_mins(5), ..World::layout_for_groups().policy };
        Self::with_policy(seed, 1, policy)
    }

    pub(super) fn expire_mail(&mut self) {
        self.world.run(Duration::from_mins(8));
    }

    /// Answers a call, and has that saved.
    pub(super) fn say(&mut self, worker: Worker, number: u32, answer: &Answer) {
        self.world.command(worker, |tx| tx.safety_calls().answer(number, answer)).unwrap();
        self.visit(worker);
    }

    /// Makes somebody a poster, who then calls the team's roll.
    pub(super) fn call_as_poster(&mut self, poster: Worker, order: &str) {
        let address = self.world.address(poster);
        self.order(|tx| tx.add_posters(&tx.look_up(TEAM)?, &[address]));
        self.visit(poster);
        self.world.command(poster, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, order)).unwrap();
        self.visit(poster);
    }

    /// Imports the sheet with one person in another team.
    pub(super) fn move_away(&mut self, place: usize) {
        let row = |team| format!("{},Goma,{team}", NAMES[place]);
        self.sheet = self.sheet.replace(&row(TEAM), &row("logistics"));
        self.import();
        self.settle(&[]);
    }

    /// The notes of those who need help, on the boards that a device's needs lead to.
    pub(super) fn notes_in_need(&mut self, device: Worker) -> Vec<String> {
        self.try_sync(device);
        self.world.look(device, |tx| {
            let mut notes = Vec::new();
            for need in tx.needs()?.into_iter().filter(|need| need.kind == NeedKind::Help) {
                let people = tx.safety_calls().board(need.roll_call.unwrap(), "", 100)?.people;
                notes.extend(people.into_iter().filter(|it| it.state == Safety::NeedsHelp).map(|it| it.note));
            }
            Ok(notes)
        })
    }

    fn first_on_board(&mut self) -> BoardEntry {
        self.board_on(self.registrar).people.remove(0)
    }
}

#[test]
fn a_call_for_help_is_shown_on_a_device_that_was_restored_after_the_order_expired() {
    let (mut org, [amina]) = Org::forgetful(6039);
    org.call_roll();
    org.answer(amina, false);
    org.expire_mail();
    let laptop = org.restore(org.registrar);
    org.say(amina, 1, &help("Two hurt"));
    assert_eq!(org.notes_in_need(laptop), ["Two hurt"]);
    assert!(org.board_on(laptop).incomplete);

    // Only a copy tells this device.
    org.world.set_online(laptop, true);
    org.world.with_engine(laptop, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(laptop).is_dropped().unwrap());
    let phone = link(&mut org, laptop).unwrap();
    [laptop, phone].into_iter().for_each(|device| org.visit(device));
    assert_eq!(org.notes_in_need(phone), ["Two hurt"]);

    org.answer(amina, false);
    assert!(org.notes_in_need(laptop).is_empty());
    assert_eq!(org.board_on(laptop).counts.safe, 1);
}

#[test]
fn a_call_for_help_is_shown_on_the_phone_of_a_caller_who_was_moved_before_it_read_the_order() {
    let (mut org, [laptop, bosco]) = Org::of(6040, 1);
    let phone = link(&mut org, laptop).unwrap();
    org.call_as_poster(laptop, "Check in");
    org.visit(bosco);
    org.move_away(0);
    org.say(bosco, 1, &help("Two hurt"));
    assert_eq!(org.notes_in_need(phone), ["Two hurt"]);
}

#[test]
fn a_call_for_help_that_overtakes_its_order_hides_none_of_the_silent() {
    let (mut org, [amina, _]) = Org::of(6041, 1);
    org.call_roll();
    org.answer(amina, true);
    // It reads its own mailbox before it has heard of the group.
    let restored = org.restore(org.registrar);
    let board = org.board_on(restored);
    assert_eq!((board.counts.needs_help, board.counts.silent, board.partial), (1, 1, false));
    assert_eq!((board.call.group.as_deref(), board.incomplete), (Some(TEAM), false));
}

#[test]
fn asking_for_help_again_keeps_the_note_and_position() {
    let (mut org, [laptop]) = Org::of(6042, 1);
    let phone = link(&mut org, laptop).unwrap();
    org.call_roll();
    [phone, laptop].into_iter().for_each(|device| org.visit(device));
    let first = Answer { position: BRIDGE, ..help("Two hurt") };
    org.say(laptop, 1, &first);
    org.order(|tx| tx.safety_calls().correct(1, "Stay where you are"));
    org.answer(laptop, true);
    let entry = org.first_on_board();
    assert_eq!((entry.note.as_str(), entry.position, entry.answered_version), ("Two hurt", BRIDGE, Some(2)));
    assert!(entry.earlier.is_empty());

    // The phone has heard nothing of that.
    org.world.run(Duration::from_secs(5));
    org.world.set_device_clock(phone, clock(&org.world));
    org.say(phone, 1, &help(""));
    let entry = org.first_on_board();
    assert!(entry.position == BRIDGE || entry.earlier == [first.clone()], "{entry:?}");

    org.visit(laptop);
    org.say(laptop, 1, &help("One has died"));
    let entry = org.first_on_board();
    assert_eq!((entry.note.as_str(), &entry.earlier[..]), ("One has died", &[first][..]));

    // A new call for help is not made from where the last one was.
    org.answer(laptop, false);
    org.answer(laptop, true);
    let entry = org.first_on_board();
    assert_eq!((entry.state, entry.position, entry.earlier.len()), (Safety::NeedsHelp, None, 0));
}

#[test]
fn a_bare_answer_to_a_callers_next_call_leaves_them_the_note_on_the_first() {
    let (mut org, [amina]) = Org::of(6043, 1);
    (0..2).for_each(|_| org.call_roll());
    org.visit(amina);
    org.say(amina, 1, &help("Two hurt"));
    org.say(amina, 2, &help(""));
    assert_eq!(org.notes_in_need(org.registrar), ["Two hurt"; 2]);
}

#[test]
fn a_call_for_help_goes_to_a_call_that_was_answered_long_ago_and_is_open_again() {
    let (mut org, [amina, bosco]) = Org::of(6044, 1);
    org.call_roll();
    org.answer(amina, false);
    org.order(|tx| tx.safety_calls().correct(1, "Evacuate now"));
    org.call_as_poster(bosco, "Check in");
    org.world.set_device_clock(amina, clock(&org.world) + Duration::from_hours(8 * 24));
    org.visit(amina);
    org.say(amina, 2, &help("Two hurt"));
    assert_eq!(org.notes_in_need(org.registrar), [""]);
    assert_eq!(org.notes_in_need(bosco), ["Two hurt"]);
}

#[test]
fn safe_ends_a_call_for_help_that_was_updated_many_times_without_a_link() {
    let (mut org, [amina]) = Org::of(6049, 1);
    org.call_roll();
    org.visit(amina);
    org.say(amina, 1, &help("stuck at the bridge"));
    for step in 0..100 {
        let answer = Answer { needs_help: step % 7 > 0, ..help(&step.to_string()) };
        org.world.command(amina, |tx| tx.safety_calls().answer(1, &answer)).unwrap();
    }
    org.answer(amina, false);
    let entry = org.first_on_board();
    assert_eq!((entry.state, entry.disputed), (Safety::Safe, false));
}

#[test]
fn safe_ends_a_call_for_help_whose_many_updates_were_all_saved() {
    for has_two_devices in [false, true] {
        let (mut org, [laptop]) = Org::of(6050, 1);
        let phone = if has_two_devices { link(&mut org, laptop).unwrap() } else { laptop };
        org.call_roll();
        for step in 0..110 {
            let device = [laptop, phone][step % 2];
            org.try_sync(device);
            org.say(device, 1, &help(&step.to_string()));
        }
        assert_eq!(org.first_on_board().note, "109");
        org.answer(laptop, false);
        assert_eq!(org.first_on_board().state, Safety::Safe, "two devices: {has_two_devices}");
    }
}

#[test]
fn the_receipt_for_a_correction_follows_an_answer_that_was_waiting() {
    let (mut org, [amina]) = Org::of(6060, 1);
    org.call_roll();
    org.visit(amina);
    org.world.command(amina, |tx| tx.safety_calls().answer(1, &Answer::default())).unwrap();
    org.order(|tx| tx.safety_calls().correct(1, "south"));
    org.visit(amina);
    assert_eq!(org.first_on_board().version, Some(2));
}

#[test]
fn a_board_is_dated_no_later_than_its_fetch_was_asked_for_or_its_last_answer_was_saved() {
    let (mut org, [amina]) = Org::of(6300, 1);
    let caller = org.registrar;
    org.call_roll();
    org.visit(amina);
    org.world.set_receive(caller, Receive::Push);
    org.world.set_online(caller, true);
    org.world.run(Duration::from_mins(1));
    let before = clock(&org.world);
    org.world.command(amina, |tx| tx.safety_calls().answer(1, &help("Two hurt"))).unwrap();
    org.world.set_online(amina, true);
    // The push waits for the device to wake, and says nothing of what was saved meanwhile.
    org.world.stall_worker(caller, Duration::from_secs(20));
    let call = org.world.command(caller, |tx| tx.safety_calls().show(1)).unwrap();
    assert_eq!(call.in_need, 1);
    assert!(
        (before..before + Duration::from_secs(10)).contains(&call.as_of.unwrap()),
        "{:?} after {before:?}",
        call.as_of
    );
}

#[test]
#[should_panic(expected = "N6368")]
fn open_n6368_a_position_that_safe_has_ended_is_not_that_of_the_next_call_for_help() {
    let (mut org, [phone]) = Org::of(6368, 1);
    let laptop = link(&mut org, phone).unwrap();
    org.call_roll();
    org.visit(phone);
    org.say(phone, 1, &Answer { position: BRIDGE, ..help("Flat tyre") });
    [phone, laptop].into_iter().for_each(|device| org.visit(device));
    org.answer(phone, false);
    org.say(laptop, 1, &help(""));
    assert_eq!(org.first_on_board().position, None, "N6368");
}
