//! An order's later version is never replaced by an earlier one, and a board says truly who has which.

use rand::RngExt;
use swarmpost_client::social::testing::{backup_of, take_backup};
use swarmpost_client::social::{Answer, Safety};

use super::devices::link;
use super::*;

const FIRST: &str = "Leave by the north road";

impl Org {
    /// The turn at which the words that a device has in force were written.
    fn turn_on(&self, device: Worker) -> Option<usize> {
        let text = self.calls(device).pop()?.text?;
        Some(if text == FIRST { 0 } else { text.parse().unwrap() })
    }

    fn on_top(&self, worker: Worker) -> Vec<String> {
        self.calls(worker).into_iter().filter(|it| it.open).map(|it| it.text.unwrap()).collect()
    }

    fn start_another(&mut self, order: &str) {
        self.order(|tx| tx.safety_calls().start(&tx.look_up(TEAM)?, order));
    }
}

/// `VERSION_SEEDS=0..500` runs more.
#[test]
fn in_any_order_of_arrival_the_latest_words_stand_and_the_board_says_who_has_them() {
    let seeds = std::env::var("VERSION_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(play);
}

/// Devices write while they are offline and connect in any order, so posts are saved in any order too.
fn play(seed: u64) {
    let (mut org, members @ [amina, bosco, _]) = Org::of(1200 + seed, 1);
    org.call_roll();
    let registrar = org.registrar;
    let (phone, tablet) = (link(&mut org, registrar).unwrap(), link(&mut org, amina).unwrap());
    [registrar, phone, amina, tablet].into_iter().for_each(|device| org.visit(device));
    let (mut callers, readers) = (vec![registrar, phone], [(0, amina), (0, tablet), (1, bosco)]);
    let backups_of = |org: &mut Org, device| org.world.command(device, backup_of).unwrap();
    let mut backups =
        vec![(registrar, backups_of(&mut org, registrar)), (amina, backups_of(&mut org, amina))];
    let (mut turns, mut answered, mut highest) = (vec![0], [None; 3], std::collections::HashMap::new());

    let mut told = format!("seed {seed}");
    for turn in 1..=30 {
        let [kind, pick] = [10, 60].map(|end| org.world.random().random_range(0..end));
        let (caller, (who, reader)) = (callers[pick % callers.len()], readers[pick % 3]);
        told += &format!("; {kind} by {pick}");
        org.world.run(Duration::from_secs(2));
        match kind {
            0 | 1 => {
                org.world.command(caller, |tx| tx.safety_calls().correct(1, &turn.to_string())).unwrap();
                turns.push(turn);
            }
            2 | 3 => _ = org.world.command(caller, |tx| tx.safety_calls().remind(1)),
            4 | 5 => org.visit(caller),
            6 => org.visit(reader),
            7 if let Some(shown) = org.turn_on(reader) => {
                org.world.command(reader, |tx| tx.safety_calls().answer(1, &Answer::default())).unwrap();
                answered[who] = answered[who].max(Some(shown));
            }
            8 => {
                let (of, backup) = &backups[pick % backups.len()];
                let is_new = *of != amina && callers.len() == 2;
                if is_new {
                    callers.push(org.world.restore_from_phrase(registrar));
                    org.world.set_device_clock(callers[2], clock(&org.world));
                }
                let device = if *of == amina || !is_new && pick < 30 { *of } else { callers[2] };
                org.world.command(device, |tx| take_backup(tx, backup)).unwrap();
                if is_new {
                    org.visit(device);
                }
            }
            _ => {
                let of = [registrar, amina][pick / 30];
                backups.push((of, backups_of(&mut org, of)));
            }
        }
        for (place, &device) in [amina, tablet, bosco].iter().chain(&callers).enumerate() {
            let Some(now) = org.turn_on(device) else { continue };
            let before = highest.insert(place, now).unwrap_or(0);
            assert!(now >= before, "device {place} went from {before} to {now}: {told}");
        }
    }

    let (everybody, last) = ([&callers[..], &[amina, tablet, bosco]].concat(), turns[turns.len() - 1]);
    everybody.iter().cycle().take(3 * everybody.len()).for_each(|&device| org.visit(device));
    for (place, &device) in everybody.iter().enumerate() {
        assert_eq!(org.turn_on(device), Some(last), "device {place}: {told}");
    }
    for (who, reader) in readers {
        assert_eq!(org.calls(reader)[0].open, answered[who] != Some(last), "member {who}: {told}");
    }
    let number = |turn: usize| turns.iter().position(|it| *it == turn).unwrap() as u32 + 1;
    for (place, &caller) in callers.iter().enumerate() {
        let board = org.board_on(caller);
        assert_eq!(board.versions.len(), turns.len(), "caller {place}: {told}");
        for (who, name) in NAMES.iter().enumerate().take(members.len()) {
            let it = board.people.iter().find(|it| it.name.as_deref() == Some(*name)).unwrap();
            let (state, has) = match answered[who] {
                _ if who == 2 => (Safety::Silent, None),
                Some(turn) if turn == last => (Safety::Safe, Some(number(last))),
                _ => (Safety::HasIt, Some(number(last))),
            };
            let expected = (state, has, answered[who].map(number));
            assert_eq!((it.state, it.version, it.answered_version), expected, "{name} on {place}: {told}");
        }
    }
}

#[test]
fn a_correction_is_shown_to_those_who_answered_and_keeps_their_calls_for_help() {
    let (mut org, [amina, bosco]) = Org::of(120, 1);
    org.call_roll();
    org.answer(amina, false);
    org.answer(bosco, true);
    let shown = org.calls(amina).remove(0).version;
    org.world.command(amina, |tx| tx.safety_calls().delete(1)).unwrap();
    org.order(|tx| tx.safety_calls().correct(1, "south"));
    let board = |org: &mut Org| {
        let people = org.board_on(org.registrar).people;
        Vec::from_iter(people.into_iter().map(|it| (it.state, it.version.unwrap(), it.behind)))
    };
    assert_eq!(board(&mut org), [(Safety::NeedsHelp, 1, true), (Safety::Silent, 1, true)]);
    for worker in [amina, bosco] {
        org.visit(worker);
        assert_eq!(org.on_top(worker), ["south"]);
    }
    assert!(org.line(bosco, org.key(bosco, TEAM), &format!("Roll call: {FIRST}")).unwrap().superseded);
    // She taps what her screen showed before the correction came.
    org.world.command(amina, |tx| tx.safety_calls().answer_version(1, &shown, &Answer::default())).unwrap();
    org.visit(amina);
    assert_eq!(board(&mut org), [(Safety::NeedsHelp, 2, false), (Safety::HasIt, 2, false)]);
    org.answer(amina, false);
    assert_eq!(board(&mut org)[1], (Safety::Safe, 2, false));
}

#[test]
fn a_correction_that_is_deleted_or_has_disappeared_does_not_bring_the_earlier_words_back() {
    let (mut org, [amina]) = Org::of(121, 1);
    org.call_roll();
    org.order(|tx| tx.safety_calls().correct(1, "south"));
    for device in [amina, org.registrar] {
        org.visit(device);
        let row = org.calls(device)[0].row.unwrap();
        org.world.command(device, |tx| tx.delete(row)).unwrap();
        assert_eq!(org.calls(device)[0].text, None);
    }
    assert!(org.world.command(org.registrar, |tx| tx.safety_calls().remind(1)).is_err());
}

#[test]
fn a_later_call_or_a_closing_takes_an_order_off_and_no_reminder_puts_it_back() {
    let (mut org, [amina, bosco]) = Org::of(122, 1);
    org.call_roll();
    let registrar = org.registrar;
    let phone = link(&mut org, registrar).unwrap();
    [phone, amina].into_iter().for_each(|device| org.visit(device));
    org.order(|tx| tx.safety_calls().delete(1));
    org.start_another("south");
    org.world.command(phone, |tx| tx.safety_calls().remind(1)).unwrap();
    for device in [phone, amina, bosco] {
        org.visit(device);
    }
    assert_eq!([org.on_top(amina), org.on_top(bosco)], [["south"], ["south"]]);
    org.world.command(amina, |tx| tx.safety_calls().delete(2)).unwrap();
    assert!(org.on_top(amina).is_empty());

    org.order(|tx| tx.safety_calls().close(2));
    org.world.command(phone, |tx| tx.safety_calls().remind(2)).unwrap();
    [phone, bosco].into_iter().for_each(|device| org.visit(device));
    assert!(org.on_top(bosco).is_empty());
    let help = Answer { needs_help: true, ..Answer::default() };
    assert_eq!(org.world.command(bosco, |tx| tx.safety_calls().answer_current(&help)).unwrap().len(), 1);
    [bosco, registrar].into_iter().for_each(|device| org.visit(device));
    assert_eq!(org.calls(registrar)[0].in_need, 1);
}

#[test]
fn a_board_says_when_its_device_last_had_every_answer() {
    let (mut org, [amina]) = Org::of(123, 1);
    org.call_roll();
    let before = org.board_on(org.registrar).call.as_of.unwrap();
    org.world.run(Duration::from_hours(1));
    org.answer(amina, true);
    assert_eq!(org.calls(org.registrar)[0].as_of, Some(before));
    assert!(org.board_on(org.registrar).call.as_of.unwrap() >= before + Duration::from_hours(1));
}

#[test]
fn a_callers_last_words_stand_although_they_leave_or_are_revoked_before_a_member_has_them() {
    for case in 0..6 {
        let (mut org, [amina, deputy]) = Org::of(124 + case, 1);
        let (team, theirs) = (org.key(deputy, TEAM), org.world.address(deputy));
        org.order(|tx| tx.add_admins(&team, &[theirs]));
        org.visit(deputy);
        org.world.command(deputy, |tx| tx.safety_calls().start(&team, FIRST)).unwrap();
        [deputy, amina].into_iter().for_each(|worker| org.visit(worker));
        assert_eq!(org.on_top(amina), [FIRST]);
        let change = |tx: &Tx| match case / 2 {
            0 => tx.safety_calls().close(1),
            1 => tx.safety_calls().correct(1, "south"),
            _ => tx.safety_calls().start(&team, "south").map(drop),
        };
        org.world.command(deputy, change).unwrap();
        org.visit(deputy);
        org.world.run(Duration::from_secs(5));
        if case % 2 == 0 {
            org.order(|tx| tx.revoke_staff("1"));
        } else {
            org.world.command(deputy, |tx| tx.leave_group(&team)).unwrap();
            org.visit(deputy);
            org.settle(&[]);
        }
        (0..2).for_each(|_| org.visit(amina));
        assert_eq!(org.on_top(amina), Vec::from_iter((case > 1).then_some("south")), "case {case}");
    }
}

#[test]
fn a_loss_brings_no_order_back_without_the_words_that_replaced_it() {
    for case in 0..3 {
        let (mut org, [amina]) = Org::of(140 + case, 1);
        let registrar = org.registrar;
        let phone = link(&mut org, registrar).unwrap();
        [phone, registrar].into_iter().for_each(|device| org.visit(device));
        let swarms = org.world.back_up_swarms();
        org.call_roll();
        org.visit(phone);
        let change = |tx: &Tx| match case {
            0 => tx.safety_calls().start(&tx.look_up(TEAM)?, "south").map(drop),
            _ => tx.safety_calls().correct(1, "south"),
        };
        org.world.command(phone, change).unwrap();
        [phone, registrar].into_iter().for_each(|device| org.visit(device));
        if case == 2 {
            let row = org.calls(registrar)[0].row.unwrap();
            org.world.command(registrar, |tx| tx.delete(row)).unwrap();
        }
        org.world.restore_swarms(&swarms);
        org.world.run(Duration::from_mins(1));
        org.world.start_new_history();
        org.vouch();
        [registrar, amina].into_iter().for_each(|device| org.visit(device));
        assert_eq!(org.on_top(amina), Vec::from_iter((case < 2).then_some("south")), "case {case}");
    }
}

#[test]
fn a_correction_that_is_saved_after_its_callers_demotion_does_not_count() {
    for leaves in [false, true] {
        let (mut org, [amina, deputy]) = Org::of(145, 1);
        let (team, theirs) = (org.key(deputy, TEAM), org.world.address(deputy));
        org.order(|tx| tx.add_admins(&team, &[theirs]));
        org.visit(deputy);
        org.world.command(deputy, |tx| tx.safety_calls().start(&team, FIRST)).unwrap();
        [deputy, amina].into_iter().for_each(|worker| org.visit(worker));
        org.order(|tx| tx.remove_posters(&team, &[theirs]));
        org.world.command(deputy, |tx| tx.safety_calls().correct(1, "south")).unwrap();
        org.visit(deputy);
        if leaves {
            org.world.command(deputy, |tx| tx.leave_group(&team)).unwrap();
            org.visit(deputy);
            org.settle(&[]);
        }
        (0..2).for_each(|_| org.visit(amina));
        assert!(org.line(amina, team, "Roll call, corrected: south").is_some());
        assert_eq!(org.on_top(amina), [FIRST], "leaves: {leaves}");
    }
}

#[test]
fn an_order_that_no_longer_stands_is_not_listed_as_urgent_mail() {
    let (mut org, [amina]) = Org::of(1290, 1);
    let listed = |org: &mut Org| {
        org.visit(amina);
        let needs = org.world.look(amina, |tx| tx.needs());
        Vec::from_iter(needs.into_iter().map(|need| (need.count, need.text)))
    };
    let only = |text: &str| vec![(1, text.to_owned())];

    org.call_roll();
    org.order(|tx| tx.safety_calls().correct(1, "Leave by the south road"));
    assert_eq!(listed(&mut org), only("Leave by the south road"));
    org.start_another("Stay indoors");
    assert_eq!(listed(&mut org), only("Stay indoors"));
    org.order(|tx| tx.safety_calls().close(2));
    assert_eq!(listed(&mut org), only("Roll call closed: This order no longer stands, and needs no answer."));
}
