//! A board accounts for everybody on its team's list, and a full mailbox hides nobody.

use rand::RngExt;
use swarmpost_client::social::{NeedKind, Room, Safety};
use swarmpost_map::Policy;

use super::*;

#[test]
fn a_board_lists_those_who_have_not_enrolled_have_left_or_are_revoked_during_the_call() {
    let (mut org, [amina, bosco, chantal, _]) = Org::of(130, 1);
    org.sheet += &format!("4,Esther,Goma,{TEAM}\n5,Faraji,Goma,\n");
    org.import();
    let her = org.world.address(chantal);
    org.order(|tx| tx.add_admins(&tx.look_up(TEAM)?, &[her]));
    org.world.command(bosco, |tx| tx.leave_group(&tx.look_up(TEAM)?)).unwrap();
    org.visit(bosco);
    org.settle(&[amina, chantal]);
    org.call_roll();
    org.order(|tx| tx.revoke_staff("3"));
    [amina, chantal].into_iter().for_each(|worker| org.answer(worker, false));
    let unreachable = |board: swarmpost_client::social::Board| {
        let people = board.people.into_iter().filter(|it| it.state == Safety::Unreachable);
        let names =
            Vec::from_iter(people.map(|it| format!("{}: {}", it.name.clone().unwrap(), it.remarks())));
        assert_eq!(names.len() as u32, board.counts.unreachable);
        names
    };
    let [left, revoked, new] =
        ["Bosco: not in the group", "Dede: not in the group, and revoked", "Esther: has not enrolled"];
    assert_eq!(unreachable(org.board_on(org.registrar)), [left, revoked, new]);
    assert!(
        org.world
            .look(org.registrar, |tx| tx.safety_calls().export(1))
            .contains("\"unreachable\",\"Esther\"")
    );

    // A deputy has the list too.
    org.world.command(chantal, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, "again")).unwrap();
    org.visit(chantal);
    assert_eq!(unreachable(org.world.look(chantal, |tx| tx.safety_calls().board(2, "", 9))), [left, new]);

    org.order(|tx| tx.safety_calls().start(&tx.look_up("all-staff")?, "everybody"));
    let number = org.calls(org.registrar)[0].number;
    let board = org.world.look(org.registrar, |tx| tx.safety_calls().board(number, "", 9));
    assert_eq!(unreachable(board), [new, "Faraji: has not enrolled"]);
}

#[test]
fn a_mailbox_takes_a_call_for_help_however_full_it_is_and_its_board_and_its_owner_say_how_full() {
    let policy = Policy { mailbox_bytes_max: 400_000, ..World::layout_for_groups().policy };
    let (mut org, [amina, bosco, chantal]) = Org::with_policy(131, 1, policy);
    org.call_roll();
    let (registrar, to) = (org.registrar, org.world.address(org.registrar).0);
    let fill = |org: &mut Org, sizes: &[usize]| {
        for &bytes in sizes {
            loop {
                let data = Vec::from_iter((0..bytes).map(|_| org.world.random().random::<u8>()));
                let row =
                    org.world.command(amina, |tx| tx.post(&to, Message::file("a", data), None)).unwrap();
                org.try_sync(amina);
                if org.state(amina, row) != State::Saved {
                    break org.world.command(amina, |tx| tx.delete(row)).unwrap();
                }
            }
        }
        org.try_sync(registrar);
        org.world.look(registrar, |tx| tx.room())
    };
    assert_eq!(fill(&mut org, &[30_000]), Room::Little);
    assert_eq!(fill(&mut org, &[5000, 2500]), Room::OnlyShort);
    assert_eq!(org.world.look(registrar, |tx| tx.needs())[0].kind, NeedKind::MailboxFull);
    org.answer(bosco, true);
    let board = org.board_on(registrar);
    assert_eq!((board.counts.needs_help, board.incomplete), (1, false));

    assert_eq!(fill(&mut org, &[10]), Room::Exhausted);
    org.answer(chantal, true);
    assert_eq!(org.board_on(registrar).counts.needs_help, 2);
    let row = org.write(chantal, to, "no answer");
    assert_ne!(org.state(chantal, row), State::Saved);
    org.world.set_online(registrar, true);
    // A drop stops at a file that has not come.
    org.world.wait_for("the files", PATIENCE, |world| world.look(registrar, |tx| tx.downloading().is_done()));
    org.world.with_engine(registrar, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(registrar).is_dropped().unwrap());
    let board = org.board_on(registrar);
    assert_eq!((board.counts.needs_help, board.incomplete, board.mailbox_was_full), (2, true, true));
    assert_eq!(org.world.look(registrar, |tx| tx.room()), Room::Enough);
}
