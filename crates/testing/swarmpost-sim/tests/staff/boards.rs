//! A board is the same on each of the caller's devices, in whatever order they hear of answers, sign-outs and revocations.

use std::collections::BTreeSet;

use rand::RngExt;
use swarmpost_client::social::testing::{backup_of, take_backup};
use swarmpost_client::social::{Answer, AnswerState, Safety};

use super::devices::link;
use super::*;

/// An answer that its device called saved. Its note is its place among its person's.
struct Saved {
    needs_help: bool,
    knows: BTreeSet<usize>,
    is_signed_out: bool,
    /// Whether it came during the revocation that is in force.
    is_revoked: bool,
}

struct Person {
    /// Each has signed out those before it.
    devices: Vec<Worker>,
    is_revoked: bool,
    saved: Vec<Saved>,
}

impl Person {
    /// What the guide says that a board shows: the answer's place, and whether it is marked as signed out.
    fn expected(&self) -> Option<(Vec<usize>, bool)> {
        let is_sound = |it: &Saved| !it.is_signed_out && !it.is_revoked;
        let standing = |is_one: &dyn Fn(&Saved) -> bool, ends: &dyn Fn(&Saved) -> bool| {
            let is_ended =
                |place| self.saved.iter().any(|it| (is_one(it) || ends(it)) && it.knows.contains(&place));
            Vec::from_iter(
                (0..self.saved.len()).filter(|place| is_one(&self.saved[*place]) && !is_ended(*place)),
            )
        };
        [
            (standing(&|it| it.needs_help && is_sound(it), &is_sound), false),
            (standing(&|it| it.needs_help && !it.is_signed_out, &is_sound), false),
            (standing(&|it| it.needs_help && is_sound(it) && self.is_revoked, &|_| false), false),
            (standing(&|it| it.needs_help && it.is_signed_out, &is_sound), true),
            (standing(&is_sound, &is_sound), false),
        ]
        .into_iter()
        .find(|(places, _)| !places.is_empty())
    }
}

impl Org {
    /// Up to two days out.
    fn upset_clock(&mut self, device: Worker) {
        let day = self.world.random().random_range(0..5) * 86_400_000;
        self.world.set_device_clock(device, WallTime(clock(&self.world).0 + day - 2 * 86_400_000));
    }

    /// A device that knows that it is shut out gives none.
    fn try_to_answer(&mut self, person: &mut Person, device: Worker, needs_help: bool) {
        let Some(call) = self.calls(device).pop() else { return };
        let last = call.answer.map(|it| it.said.note.parse::<usize>().unwrap());
        let knows = last.iter().flat_map(|last| &person.saved[*last].knows).copied().chain(last).collect();
        let answer = Answer { needs_help, note: person.saved.len().to_string(), position: None };
        self.upset_clock(device);
        if self.world.command(device, |tx| tx.safety_calls().answer(1, &answer)).is_ok() {
            self.world.command(device, |tx| tx.safety_calls().send_now()).unwrap();
            self.visit(device);
            assert_eq!(self.calls(device)[0].answer.as_ref().unwrap().state, AnswerState::Saved);
            let is_signed_out = person.devices.last() != Some(&device);
            person.saved.push(Saved { needs_help, knows, is_signed_out, is_revoked: person.is_revoked });
        }
    }
}

/// `BOARD_SEEDS=0..500` runs more.
#[test]
fn random_answers_and_seizures_give_each_device_the_board_that_the_guide_describes() {
    let seeds = std::env::var("BOARD_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(play);
}

fn play(seed: u64) {
    let (mut org, [amina, bosco, chantal]) = Org::of(900 + seed, 2);
    let (caller, her) = ([org.registrar, chantal][seed as usize % 2], org.world.address(chantal));
    org.order(|tx| tx.add_admins(&tx.look_up(TEAM)?, &[her]));
    org.visit(caller);
    org.world.command(caller, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, "Are you safe?")).unwrap();
    let [eager, away] = [(); 2].map(|()| link(&mut org, caller).unwrap());
    [caller, eager, away, amina, bosco].into_iter().for_each(|device| org.visit(device));
    let mut people = [amina, bosco].map(|it| Person { devices: vec![it], is_revoked: false, saved: vec![] });

    let mut told = format!("seed {seed}");
    for _ in 0..16 {
        let [who, kind, other] = [2, 9, 60].map(|end| org.world.random().random_range(0..end));
        told += &format!("; {kind} to {who}");
        let (person, id) = (&mut people[who], who.to_string());
        let newest = *person.devices.last().unwrap();
        match kind {
            0..4 => org.try_to_answer(person, newest, kind % 2 == 0),
            4 | 5 => org.try_to_answer(person, person.devices[other % person.devices.len()], kind == 4),
            6 | 7 if person.is_revoked => {
                org.order(|tx| tx.reinstate_staff(&id));
                person.is_revoked = false;
                person.saved.iter_mut().for_each(|it| it.is_revoked = false);
                (0..2).for_each(|_| org.visit(newest));
            }
            6 => {
                org.upset_clock(org.registrar);
                org.order(|tx| tx.revoke_staff(&id));
                person.is_revoked = true;
            }
            _ => {
                let restored = org.restore(person.devices[0]);
                org.sign_out(restored, true);
                org.visit(restored);
                person.devices.push(restored);
                person.saved.iter_mut().for_each(|it| it.is_signed_out |= it.is_revoked);
            }
        }
        org.world.run(Duration::from_secs(5));
        for device in [eager].into_iter().chain((other < 20).then_some(caller)) {
            org.upset_clock(device);
            org.try_sync(device);
        }
    }

    let backup = org.world.command(caller, backup_of).unwrap();
    let restored = org.world.restore_from_phrase(caller);
    org.world.command(restored, |tx| take_backup(tx, &backup)).unwrap();
    org.settle(&[]);
    for (which, device) in [away, caller, eager, restored].into_iter().enumerate() {
        org.try_sync(device);
        let board = org.board_on(device);
        for (name, person) in NAMES.iter().zip(&people) {
            let entry = board.people.iter().find(|entry| entry.name.as_deref() == Some(*name));
            let shown = entry.and_then(|it| Some((it.note.parse::<usize>().ok()?, it.signed_out, it.state)));
            let is_right = match (shown, person.expected()) {
                (Some((place, is_marked, state)), Some((places, is_signed_out))) => {
                    places.contains(&place)
                        && (is_marked, state == Safety::NeedsHelp)
                            == (is_signed_out, person.saved[place].needs_help)
                }
                (shown, expected) => shown.is_none() && expected.is_none(),
            };
            assert!(is_right, "device {which} has {name} as {shown:?}, not {:?}: {told}", person.expected());
        }
        assert_eq!(
            (board.call.in_need, board.incomplete),
            (board.counts.needs_help, false),
            "{which}: {told}"
        );
        // The last column says when that device fetched.
        let [one, other] = [away, device].map(|it| {
            let sheet = org.world.look(it, |tx| tx.safety_calls().export(1));
            Vec::from_iter(sheet.lines().map(|line| line.rsplit_once(',').unwrap().0.to_owned()))
        });
        assert_eq!(one, other, "device {which}: {told}");
    }
}

#[test]
fn a_long_run_of_answers_leaves_the_last_in_force_and_a_thiefs_does_not_bury_it() {
    let (mut org, [phone]) = Org::of(899, 1);
    org.call_roll();
    org.try_sync(phone);
    let mut say = |needs_help, note: String| {
        let answer = Answer { needs_help, note, position: None };
        org.world.command(phone, |tx| tx.safety_calls().answer(1, &answer)).unwrap();
        org.visit(phone);
        assert_eq!(org.board_on(org.registrar).people[0].note, answer.note);
    };
    (0..160).for_each(|turn| say(turn < 80, turn.to_string()));
    org.order(|tx| tx.revoke_staff("0"));
    let entry = org.board_on(org.registrar).people.remove(0);
    assert_eq!((entry.note.as_str(), entry.disputed, entry.earlier[0].note.as_str()), ("79", true, "0"));
}

#[test]
fn a_call_for_help_that_is_sent_again_after_a_sign_out_and_a_loss_stays_ended() {
    let (mut org, [amina]) = Org::of(898, 1);
    org.call_roll();
    org.visit(amina);
    let swarms = org.world.back_up_swarms();
    org.answer(amina, true);
    assert!(org.sign_out(amina, false));
    org.answer(amina, false);
    assert_eq!(org.board_on(org.registrar).counts.safe, 1);
    org.world.restore_swarms(&swarms);
    org.world.run(Duration::from_mins(1));
    org.world.start_new_history();
    for device in [amina, org.registrar] {
        org.world.set_receive(device, Receive::Push);
        org.world.set_online(device, true);
    }
    for step in 0..600 {
        org.world.run(Duration::from_millis(100));
        assert_eq!(org.calls(org.registrar)[0].in_need, 0, "at step {step}");
    }
}
