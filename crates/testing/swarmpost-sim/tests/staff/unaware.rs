//! A device writes before it has heard that it is back in, or that its group has a timer.

use swarmpost_client::social::{Answer, Safety};

use super::*;

#[test]
fn a_reinstated_workers_call_for_help_is_kept_and_reaches_its_caller() {
    let (mut org, [amina]) = Org::of(6045, 1);
    org.call_roll();
    org.try_sync(amina);
    org.order(|tx| tx.revoke_staff("0"));
    org.try_sync(amina);
    org.order(|tx| tx.reinstate_staff("0"));
    assert_eq!(org.access(amina), Access::Revoked);
    let help = Answer { needs_help: true, ..Answer::default() };
    org.world.command(amina, |tx| tx.safety_calls().answer(1, &help)).unwrap();
    org.flush(amina);
    assert_eq!(org.board_on(org.registrar).people[0].state, Safety::NeedsHelp);
}

#[test]
fn a_post_is_not_held_for_a_removal_that_was_over_before_the_device_heard_of_it() {
    let (mut org, [amina, bosco, _]) = Org::of(6053, 1);
    let rows = |first, last| {
        format!("id,name,office,teams\n0,Amina,Goma,{first}\n1,Bosco,Goma,water\n2,Chantal,Goma,{last}\n")
    };
    // Chantal takes Amina's leaf.
    for (first, last) in [(TEAM, ""), ("", ""), ("", TEAM), (TEAM, TEAM)] {
        org.sheet = rows(first, last);
        org.import();
        org.settle(&[]);
    }
    let team = org.key(amina, TEAM);
    org.post(amina, team, "shots at the gate");
    org.try_sync(amina);
    assert!(org.reads(bosco, team, "shots at the gate"));
}

#[test]
#[should_panic(expected = "N6054")]
fn open_n6054_a_post_by_a_slow_clock_gets_its_groups_new_timer() {
    let (mut org, [amina, bosco]) = Org::of(6054, 1);
    let team = org.key(amina, TEAM);
    org.order(|tx| tx.set_timer(&team, 60));
    org.world.set_device_clock(amina, WallTime(clock(&org.world).0 - 3_600_000));
    assert_eq!(org.post(amina, team, "the convoy leaves at five"), State::Saved);
    org.try_sync(bosco);
    assert!(org.line(bosco, team, "the convoy leaves at five").unwrap().disappears_after.is_some(), "N6054");
}
