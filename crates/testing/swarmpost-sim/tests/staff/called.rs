//! A board lists everybody who was called, once, or says that it is incomplete.

use std::collections::BTreeSet;

use rand::RngExt;
use swarmpost_client::social::{Answer, Board, Safety};

use super::calls_for_help::help;
use super::devices::link;
use super::*;

fn states_of(board: &Board, name: &str) -> Vec<Safety> {
    board.people.iter().filter(|it| it.name.as_deref() == Some(name)).map(|it| it.state).collect()
}

impl Org {
    /// Gives somebody's row to a new address, which enrols.
    fn replace(&mut self, place: usize) -> Worker {
        self.order(|tx| tx.replace_staff(&place.to_string()));
        let new = self.join(place);
        self.world.sync(&[new]);
        self.settle(&[new]);
        self.visit(new);
        new
    }

    /// Adds so many guests to the team. Nobody reads their invitations.
    fn add_guests(&mut self, count: usize) {
        let guests =
            Vec::from_iter((0..count).map(|_| Identity::of_new_account(self.world.random()).address()));
        self.order(|tx| tx.add_members(&tx.look_up(TEAM)?, &guests));
    }
}

/// `CALLED_SEEDS=0..500` runs more.
#[test]
fn through_moves_revocations_and_replacements_each_whole_board_lists_each_of_the_called_once() {
    let seeds = std::env::var("CALLED_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(play);
}

fn play(seed: u64) {
    let (mut org, [amina, bosco, chantal, poster]) = Org::forgetful(6100 + seed);
    let caller = [org.registrar, poster][seed as usize % 2];
    let late = link(&mut org, caller).unwrap();
    if caller == poster {
        org.call_as_poster(poster, "Are you safe?");
    } else {
        org.call_roll();
    }
    let mut devices = [amina, bosco, chantal];
    // Those whose last saved answer asks for help, and those whose replaced address did, which nobody can end.
    let (mut in_need, mut stranded, mut revoked) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut told = format!("seed {seed}");
    for _ in 0..10 {
        let [who, kind] = [3, 9].map(|end| org.world.random().random_range(0..end));
        told += &format!("; {kind} to {who}");
        match kind {
            _ if revoked.contains(&who) => {}
            0..4 => {
                org.visit(devices[who]);
                if !org.calls(devices[who]).is_empty() {
                    org.say(devices[who], 1, &Answer { needs_help: kind < 2, ..Answer::default() });
                    _ = if kind < 2 { in_need.insert(who) } else { in_need.remove(&who) };
                }
            }
            4 => org.move_away(who),
            5 => {
                org.order(|tx| tx.revoke_staff(&who.to_string()));
                revoked.insert(who);
            }
            6 => {
                devices[who] = org.replace(who);
                stranded.extend(in_need.take(&who));
            }
            7 if who == 0 => org.expire_mail(),
            _ => org.visit(late),
        }
        org.world.run(Duration::from_secs(5));
        org.visit(caller);
    }

    let restored = org.restore(caller);
    for (which, device) in [caller, late, restored].into_iter().enumerate() {
        [caller, device, device].into_iter().for_each(|device| org.visit(device));
        if org.calls(device).is_empty() {
            assert!(in_need.is_empty() && stranded.is_empty(), "device {which} has no board: {told}");
            continue;
        }
        let board = org.board_on(device);
        assert_eq!(board.call.in_need, board.counts.needs_help, "device {which}: {told}");
        assert!(device != caller || !board.incomplete, "{told}");
        for who in 0..3 {
            let rows = board.people.iter().filter(|it| it.staff_id == Some(who.to_string()));
            let states = Vec::from_iter(rows.map(|it| it.state));
            let is_right = match states[..] {
                _ if in_need.contains(&who) || stranded.contains(&who) => states == [Safety::NeedsHelp],
                [] => board.incomplete,
                _ => states.len() == 1,
            };
            assert!(is_right, "device {which} has {who} as {states:?}: {told}");
        }
    }
}

#[test]
fn a_device_that_reads_the_order_late_lists_those_who_were_revoked_or_moved_meanwhile() {
    let (mut org, [laptop, _, _, _]) = Org::of(6043, 1);
    let phone = link(&mut org, laptop).unwrap();
    org.order(|tx| tx.revoke_staff("3"));
    org.call_as_poster(laptop, "Check in");
    org.order(|tx| tx.revoke_staff("1"));
    org.move_away(2);
    for device in [phone, laptop] {
        org.visit(device);
        let board = org.board_on(device);
        let states = ["Bosco", "Chantal", "Dede"].map(|name| states_of(&board, name));
        assert_eq!(states, [vec![Safety::Unreachable], vec![Safety::Unreachable], vec![]]);
        assert!(!board.incomplete);
    }
}

#[test]
fn a_board_lacks_whoever_had_gone_before_the_order_although_its_caller_had_not_heard() {
    let (mut org, [poster, _, _]) = Org::of(6365, 1);
    let (team, theirs) = (org.key(poster, TEAM), org.world.address(poster));
    org.order(|tx| tx.add_posters(&team, &[theirs]));
    org.visit(poster);
    org.move_away(1);
    org.world.command(poster, |tx| tx.safety_calls().start(&team, "Check in")).unwrap();
    org.visit(poster);
    org.move_away(2);
    let board = org.board_on(poster);
    assert_eq!(["Bosco", "Chantal"].map(|name| states_of(&board, name)), [vec![], vec![Safety::Unreachable]]);
}

#[test]
fn somebody_who_enrols_after_the_order_and_is_then_revoked_stays_on_the_board() {
    let (mut org, [_]) = Org::of(6044, 1);
    org.call_roll();
    org.sheet += &format!("1,Bosco,Goma,{TEAM}\n");
    org.import();
    let bosco = org.join(1);
    org.world.sync(&[bosco]);
    org.settle(&[bosco]);
    org.order(|tx| tx.revoke_staff("1"));
    assert_eq!(states_of(&org.board_on(org.registrar), "Bosco"), [Safety::Unreachable]);
}

#[test]
fn a_late_board_is_incomplete_if_more_have_gone_than_the_record_names() {
    let (mut org, [amina]) = Org::of(6045, 1);
    let (laptop, her) = (org.registrar, org.world.address(amina));
    let phone = link(&mut org, laptop).unwrap();
    org.add_guests(210);
    org.call_roll();
    let mut guests = org.members(TEAM);
    guests.retain(|one| *one != her);
    org.order(|tx| tx.remove_members(&tx.look_up(TEAM)?, &guests));
    let board = org.board_on(laptop);
    assert_eq!((board.counts.unreachable, board.incomplete), (210, false));
    org.visit(phone);
    assert!(org.board_on(phone).incomplete);
}

#[test]
fn the_board_of_a_caller_who_was_moved_is_incomplete_while_anybody_is_silent() {
    let (mut org, [amina, _]) = Org::of(6046, 1);
    org.call_as_poster(amina, "Check in");
    assert!(!org.board_on(amina).incomplete);
    org.move_away(0);
    org.visit(amina);
    assert!(org.board_on(amina).incomplete);
}

#[test]
fn a_posters_board_of_a_large_team_lists_its_guests_or_is_incomplete() {
    let (mut org, [poster, bosco]) = Org::of(6047, 1);
    let guest = device(&mut org.world);
    let (team, theirs) = (org.key(bosco, TEAM), org.world.address(guest));
    org.order(|tx| tx.add_members(&team, &[theirs]));
    org.add_guests(230);
    org.world.command(bosco, |tx| tx.leave_group(&team)).unwrap();
    org.visit(bosco);
    org.settle(&[]);
    org.call_as_poster(poster, "Check in");
    [guest, guest, org.registrar].into_iter().for_each(|worker| org.visit(worker));
    org.say(guest, 1, &Answer::default());

    org.try_sync(poster);
    let board = org.world.look(poster, |tx| tx.safety_calls().board(1, "", 1000));
    let members = board.people.iter().filter(|it| it.member).count();
    assert_eq!(board.incomplete, members < 232, "it lists {members} members");
    assert_eq!((board.counts.safe, board.counts.has_it), (1, 1), "the guest and the registrar");
    assert_eq!(states_of(&board, "Bosco"), [Safety::Unreachable]);
}

#[test]
fn somebody_whose_invite_is_replaced_is_listed_once_and_keeps_their_call_for_help() {
    let (mut org, [amina, bosco]) = Org::of(6052, 1);
    org.call_roll();
    org.answer(amina, false);
    org.visit(bosco);
    org.say(bosco, 1, &help("at the bridge"));
    org.world.run(Duration::from_secs(5));
    let shown = |org: &mut Org| {
        let board = org.board_on(org.registrar);
        assert_eq!(board.call.in_need, board.counts.needs_help);
        ["Amina", "Bosco"].map(|name| states_of(&board, name))
    };
    ["0", "1"].into_iter().for_each(|id| org.order(|tx| tx.replace_staff(id)));
    assert_eq!(shown(&mut org), [[Safety::Unreachable], [Safety::NeedsHelp]]);

    let [amina, bosco] = [0, 1].map(|place| org.replace(place));
    org.order(|tx| tx.safety_calls().remind(1));
    org.answer(amina, false);
    org.answer(bosco, false);
    assert_eq!(shown(&mut org), [[Safety::Safe], [Safety::NeedsHelp]]);
    org.say(bosco, 1, &help("at the school"));
    assert_eq!(shown(&mut org), [[Safety::Safe], [Safety::NeedsHelp]]);
    let entry = org.board_on(org.registrar).people.remove(0);
    assert_eq!((entry.note.as_str(), &entry.earlier[..]), ("at the school", &[help("at the bridge")][..]));
}
