//! What a relay that lies can and cannot do to a worker.

use swarmpost_map::{NodeRole, Policy};
use swarmpost_sim::Lie;
use swarmpost_wire::link::Breakage;
use swarmpost_wire::mail::Refusal;

use super::*;

/// Whether the guards give the all-clear, truthfully or not, and how many onions then go before a lone text's head.
const WAYS: [(bool, usize); 2] = [(false, 1), (true, 0)];
const EXCUSES: [Lie; 3] =
    [Lie::Says(Breakage::NoRoute), Lie::Says(Breakage::Busy { retry_after_ms: 250 }), Lie::BlamesMember];

/// Has a relay tell `lie` about a text that cannot be saved until `mend`. Its sender cancels it, and the relay then sends
/// all that it has kept. Returns what the sender was told, and whether the text is stored.
fn cancel_after(
    world: &mut World,
    (alice, bob): (Worker, Worker),
    (lie, truths): (Lie, usize),
    mend: impl FnOnce(&mut World),
) -> (Vec<State>, bool) {
    world.lie_once(lie, truths);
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

fn without_a_quorum(lie: (Lie, usize)) -> (Vec<State>, bool) {
    without_a_quorum_after(lie, |_| {})
}

fn without_a_quorum_after(lie: (Lie, usize), set_up: impl FnOnce(&mut World)) -> (Vec<State>, bool) {
    let mut world = world_of(40, Layout::default());
    set_up(&mut world);
    let people = (writer(&mut world), writer(&mut world));
    let down = world.nodes(NodeRole::Storage)[..3].to_vec();
    down.iter().for_each(|&node| world.kill(node));
    world.run(10 * SECOND);
    cancel_after(&mut world, people, lie, |world| down.iter().for_each(|&node| world.start(node)))
}

fn to_a_full_mailbox(is_clear: bool, lie: (Lie, usize)) -> (Vec<State>, bool) {
    to_a_full_mailbox_then(is_clear, lie, |_| {})
}

fn to_a_full_mailbox_then(
    is_clear: bool,
    lie: (Lie, usize),
    fault: impl FnOnce(&mut World),
) -> (Vec<State>, bool) {
    let policy = Policy { mailbox_bytes_max: 8000, ..Policy::default() };
    let mut world = world_of(41, Layout { policy, ..Layout::default() });
    world.force_all_clear(is_clear);
    let [alice, bob, carol] = [(); 3].map(|()| writer(&mut world));
    (0..40).for_each(|_| _ = text(&mut world, carol, bob));
    world.run(5 * SECOND);
    world.set_online(carol, false);
    cancel_after(&mut world, (alice, bob), lie, |world| {
        world.with_engine(bob, |engine, now| engine.fetch(now.moment));
        world.run(3 * SECOND);
        world.with_engine(bob, |engine, _| engine.drop_fetched());
        world.run(3 * SECOND);
        fault(world);
    })
}

#[test]
fn a_spare_route_that_a_guard_has_kept_stores_nothing_after_a_refusal() {
    assert_eq!(without_a_quorum((Lie::KeepsSpare, 0)), (vec![State::Refused(Refusal::NoQuorum)], false));
    for (is_clear, head) in WAYS {
        assert_eq!(
            to_a_full_mailbox(is_clear, (Lie::KeepsSpare, head)),
            (vec![State::Refused(Refusal::MailboxFull)], false)
        );
    }
}

#[test]
fn the_saved_start_of_a_batch_is_not_refused_when_its_spare_route_is() {
    let mut was_saved = false;
    for delay in (0..1200).step_by(100).map(Duration::from_millis) {
        let policy = Policy { mailbox_bytes_max: 3000, ..Policy::default() };
        let mut world = world_of(42, Layout { policy, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
        world.set_online(alice, false);
        let first = text(&mut world, alice, bob);
        file(&mut world, alice, bob, 4000);
        world.set_online(alice, true);
        wait(&mut world, "three copies", MINUTE, |world| world.holders(first).len() >= 3);
        world.run(delay);
        world.nodes(NodeRole::Storage)[..3].iter().for_each(|&node| world.kill(node));
        world.run(20 * SECOND);
        let told = outcomes(&world, alice, first);
        assert!(!told.iter().any(|state| matches!(state, State::Refused(_))), "{told:?} after {delay:?}");
        was_saved |= told.contains(&State::Saved);
    }
    assert!(was_saved);
}

#[test]
fn a_head_that_a_relay_says_it_has_not_passed_on_is_never_called_refused() {
    for lie in [Lie::Says(Breakage::NoRoute), Lie::BlamesMember] {
        for (is_clear, head) in WAYS {
            assert_eq!(to_a_full_mailbox(is_clear, (lie, head)), (vec![State::Unknown], true), "{lie:?}");
        }
    }
}

#[test]
fn a_head_that_a_guard_pushes_back_is_offered_again_so_that_a_kept_copy_stores_nothing() {
    let lie = Lie::Says(Breakage::Busy { retry_after_ms: 250 });
    for (is_clear, head) in WAYS {
        assert_eq!(
            to_a_full_mailbox(is_clear, (lie, head)),
            (vec![State::Refused(Refusal::MailboxFull)], false)
        );
    }
}

#[test]
fn no_lie_about_any_onion_lets_a_relay_deliver_what_was_refused() {
    for lie in EXCUSES.into_iter().chain([Lie::KeepsSpare]).flat_map(|lie| (0..4).map(move |at| (lie, at))) {
        let misled = without_a_quorum_after(lie, |world| world.force_all_clear(true));
        for (told, is_stored) in [to_a_full_mailbox(false, lie), to_a_full_mailbox(true, lie), misled] {
            assert!(
                !is_stored || told.last() == Some(&State::Unknown),
                "{lie:?} delivered what was {told:?}"
            );
        }
        assert_eq!(without_a_quorum(lie), (vec![State::Refused(Refusal::NoQuorum)], false), "{lie:?}");
    }
}

#[test]
fn a_send_to_a_swarm_without_a_quorum_is_refused_though_a_middle_is_dead() {
    for seed in 0..4 {
        let mut world = world_of(seed, Layout::default());
        let (alice, bob) = (writer(&mut world), writer(&mut world));
        let relays = world.nodes(NodeRole::Relay);
        let middle = relays.into_iter().find(|&it| world.network().roster.duty(it) == Some(Duty::Middle));
        world.nodes(NodeRole::Storage)[..3].iter().chain(&middle).for_each(|&node| world.kill(node));
        world.run(10 * SECOND);
        let id = text(&mut world, alice, bob);
        world.run(20 * SECOND);
        assert_eq!(outcomes(&world, alice, id), [State::Refused(Refusal::NoQuorum)]);
    }
}

#[test]
fn a_lost_probe_leaves_a_refusal_certain() {
    let policy = Policy { mailbox_bytes_max: 8000, ..Policy::default() };
    let mut world = world_of(41, Layout { policy, ..Layout::default() });
    world.force_all_clear(false);
    let [bob, carol] = [(); 2].map(|()| writer(&mut world));
    (0..40).for_each(|_| _ = text(&mut world, carol, bob));
    let alice = worker_on(&mut world, Profile { loss: 0.0, ..Profile::MOBILE });
    world.run(5 * SECOND);
    let mut is_first = true;
    world.filter_onions(alice, move |_, _| !std::mem::take(&mut is_first));
    let id = text(&mut world, alice, bob);
    world.run(20 * SECOND);
    assert_eq!(outcomes(&world, alice, id).last(), Some(&State::Refused(Refusal::MailboxFull)));
}

/// A follower whose read guard passes no more maps on.
fn kept_in_the_dark() -> (World, Worker) {
    let mut world = world_of(42, Layout::default());
    let bob = world.add_worker();
    world.run(5 * SECOND);
    let guard = world.engine(bob).link_for(Duty::Read).unwrap().guard;
    world.withhold_maps(guard);
    world.join(NodeRole::Relay);
    world.run(20 * SECOND);
    assert!(!has_newest_map(&world, bob));
    (world, bob)
}

fn has_newest_map(world: &World, worker: Worker) -> bool {
    world.engine(worker).map().version() == world.network().map.version
}

#[test]
fn a_follower_leaves_a_guard_that_withholds_maps() {
    let (mut world, bob) = kept_in_the_dark();
    let alice = writer(&mut world);
    for _ in 0..7 {
        text(&mut world, alice, bob);
        world.run(MINUTE);
    }
    assert!(has_newest_map(&world, bob));
    assert_eq!(delivered(&world, bob).len(), 7);
}

#[test]
fn short_commands_leave_a_guard_that_withholds_maps() {
    let (mut world, bob) = kept_in_the_dark();
    for _ in 0..4 {
        world.crash_worker(bob);
        world.run(2 * SECOND);
    }
    assert!(has_newest_map(&world, bob));
}

#[test]
fn a_withheld_map_is_noticed_when_every_member_in_the_old_one_has_gone() {
    let (mut world, bob) = kept_in_the_dark();
    let old = world.nodes(NodeRole::Storage);
    world.set_online(bob, false);
    old.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    old.iter().for_each(|&node| world.retire(node));
    world.wait_for("the move", 10 * MINUTE, |world| old.iter().all(|&node| !world.is_running(node)));
    let alice = writer(&mut world);
    let id = text(&mut world, alice, bob);
    world.set_online(bob, true);
    wait(&mut world, "the text", 6 * MINUTE, |world| delivered(world, bob) == [id]);
}

#[test]
fn a_guard_that_passes_maps_on_is_kept_however_often_they_change() {
    let mut world = world_of(43, Layout::default());
    let (alice, bob) = (writer(&mut world), world.add_worker());
    world.run(5 * SECOND);
    let guard = |world: &World| world.engine(bob).link_for(Duty::Read).unwrap().guard;
    let first = guard(&world);
    for _ in 0..6 {
        for _ in 0..2 {
            world.join(NodeRole::Storage);
            text(&mut world, alice, bob);
        }
        world.run(MINUTE);
        assert_eq!(guard(&world), first);
    }
}

#[test]
fn a_replay_stays_refused_after_the_middles_lose_power() {
    let mut world = world_of(44, Layout::default());
    let (alice, bob) = (writer(&mut world), writer(&mut world));
    let down = world.nodes(NodeRole::Storage);
    down.iter().for_each(|&node| world.kill(node));
    world.run(10 * SECOND);
    world.lie_once(Lie::KeepsSpare, 0);
    let id = text(&mut world, alice, bob);
    world.run_until(MINUTE, |world| !outcomes(world, alice, id).is_empty());
    assert_eq!(outcomes(&world, alice, id), [State::Refused(Refusal::NoQuorum)]);
    world.command(alice, |tx| tx.cancel(tx.outbox(1)?[0].row)).unwrap();
    world.nodes(NodeRole::Relay).into_iter().for_each(|node| world.power_cut(node));
    world.all_nodes().into_iter().for_each(|node| world.start(node));
    world.run(20 * SECOND);
    world.send_kept_onions();
    world.run(10 * SECOND);
    assert_eq!(world.holders(id), []);
}

#[test]
fn a_middle_whose_disk_hangs_still_says_that_a_member_is_down() {
    let mut world = world_of(45, Layout::default());
    let (alice, bob) = (writer(&mut world), writer(&mut world));
    world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.kill(node));
    world.run(10 * SECOND);
    world.nodes(NodeRole::Relay).into_iter().for_each(|node| world.hold_jobs(node, true));
    let id = text(&mut world, alice, bob);
    world.run(MINUTE);
    assert_eq!(outcomes(&world, alice, id), [State::Refused(Refusal::NoQuorum)]);
}

#[test]
fn a_member_refuses_a_replay_that_the_middles_have_forgotten() {
    let cut_power = |world: &mut World| {
        for node in world.nodes(NodeRole::Relay) {
            world.power_cut(node);
            world.start(node);
        }
    };
    for (is_clear, head) in WAYS {
        assert_eq!(
            to_a_full_mailbox_then(is_clear, (Lie::KeepsSpare, head), cut_power),
            (vec![State::Refused(Refusal::MailboxFull)], false)
        );
    }
}

#[test]
fn a_replay_of_a_refused_send_stores_nothing_after_every_node_has_lost_power() {
    let policy = Policy { mailbox_bytes_max: 8000, ..Policy::default() };
    for (lie, (is_clear, head)) in
        [Lie::KeepsSpare, Lie::KeepsCopy].into_iter().flat_map(|lie| WAYS.map(|way| (lie, way)))
    {
        let mut world = world_of(46, Layout { policy: policy.clone(), ..Layout::default() });
        world.force_all_clear(is_clear);
        let [alice, bob, carol] = [(); 3].map(|()| writer(&mut world));
        (0..40).for_each(|_| _ = text(&mut world, carol, bob));
        world.run(5 * SECOND);
        world.set_online(carol, false);
        world.lie_once(lie, head);
        let id = text(&mut world, alice, bob);
        world.run_until(MINUTE, |world| !outcomes(world, alice, id).is_empty());
        assert_eq!(outcomes(&world, alice, id), [State::Refused(Refusal::MailboxFull)]);
        world.command(alice, |tx| tx.cancel(tx.outbox(1)?[0].row)).unwrap();
        world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
        world.all_nodes().into_iter().for_each(|node| world.start(node));
        world.run(30 * SECOND);
        world.with_engine(bob, |engine, now| engine.fetch(now.moment));
        world.run(20 * SECOND);
        world.with_engine(bob, |engine, _| engine.drop_fetched());
        world.run(10 * SECOND);
        world.send_kept_onions();
        world.run(10 * SECOND);
        assert_eq!(world.holders(id), [], "{lie:?}");
        let later = text(&mut world, alice, bob);
        wait(&mut world, "room in the mailbox", MINUTE, |world| is_saved(world, alice, later));
    }
}
