//! A guard that lies cannot deliver what its worker was told is not stored.

use swarmpost_map::{NodeRole, Policy};
use swarmpost_sim::Lie;
use swarmpost_wire::link::Breakage;
use swarmpost_wire::mail::Refusal;

use super::*;

/// Has a relay tell `lie` about a text that cannot be saved until `mend`. Its sender cancels it, and the relay then sends
/// all that it has kept. Returns what the sender was told, and whether the text is stored.
fn cancel_after(
    world: &mut World,
    (alice, bob): (Worker, Worker),
    lie: Lie,
    mend: impl FnOnce(&mut World),
) -> (Vec<State>, bool) {
    world.lie_once(lie);
    let id = text(world, alice, bob);
    world.run(20 * SECOND);
    let told = outcomes(world, alice, id);
    world.command(alice, |tx| tx.cancel(tx.outbox(1)?[0].row)).unwrap();
    mend(world);
    world.run(20 * SECOND);
    world.send_kept_onions();
    world.run(10 * SECOND);
    (told, !world.holders(id).is_empty())
}

fn without_a_quorum(lie: Lie) -> (Vec<State>, bool) {
    let mut world = world_of(40, Layout::default());
    let people = (writer(&mut world), writer(&mut world));
    let down = world.nodes(NodeRole::Storage)[..3].to_vec();
    down.iter().for_each(|&node| world.kill(node));
    world.run(10 * SECOND);
    cancel_after(&mut world, people, lie, |world| down.iter().for_each(|&node| world.start(node)))
}

fn to_a_full_mailbox(lie: Lie) -> (Vec<State>, bool) {
    let policy = Policy { mailbox_bytes_max: 8000, ..Policy::default() };
    let mut world = world_of(41, Layout { policy, ..Layout::default() });
    let [alice, bob, carol] = [(); 3].map(|()| writer(&mut world));
    (0..40).for_each(|_| _ = text(&mut world, carol, bob));
    world.run(5 * SECOND);
    world.set_online(carol, false);
    cancel_after(&mut world, (alice, bob), lie, |world| {
        world.with_engine(bob, |engine, now| engine.fetch(now.moment));
        world.run(3 * SECOND);
        world.with_engine(bob, |engine, _| engine.drop_fetched());
    })
}

#[test]
fn a_spare_route_that_a_guard_has_kept_stores_nothing_after_a_refusal() {
    assert_eq!(without_a_quorum(Lie::KeepsSpare), (vec![State::Refused(Refusal::NoQuorum)], false));
    assert_eq!(to_a_full_mailbox(Lie::KeepsSpare), (vec![State::Refused(Refusal::MailboxFull)], false));
}

#[test]
fn an_onion_that_a_guard_says_it_has_not_sent_is_never_called_refused() {
    for why in [Breakage::NoRoute, Breakage::Busy { retry_after_ms: 250 }] {
        assert_eq!(without_a_quorum(Lie::Says(why)), (vec![State::Unknown], true));
        assert_eq!(to_a_full_mailbox(Lie::Says(why)), (vec![State::Unknown], true));
    }
}

#[test]
#[should_panic(expected = "a middle has delivered what was refused")]
fn open_n540_a_middle_that_blames_the_member_cannot_deliver_what_was_refused() {
    let refused_and_stored = (vec![State::Refused(Refusal::MailboxFull)], true);
    assert_ne!(
        to_a_full_mailbox(Lie::BlamesMember),
        refused_and_stored,
        "a middle has delivered what was refused"
    );
}
