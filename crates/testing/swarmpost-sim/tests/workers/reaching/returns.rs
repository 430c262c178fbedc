//! Workers who were away while their relays were replaced.

use swarmpost_facts::Setting;

use super::*;

/// Retires `leaving`, once a few new relays of each duty have joined.
fn replace(world: &mut World, leaving: &[NodeId]) {
    (0..6).for_each(|_| _ = world.join(NodeRole::Relay));
    world.run(20 * SECOND);
    leaving.iter().for_each(|&node| world.retire(node));
    wait(world, "them to leave", 20 * MINUTE, |world| leaving.iter().all(|&node| !world.is_running(node)));
    leaving.iter().for_each(|&node| world.destroy(node));
}

/// A follower who has a map, and has gone away with a text waiting.
fn away(world: &mut World) -> (Worker, Worker, MessageId) {
    let (alice, bob) = (world.add_worker(), writer(world));
    wait(world, "a first link", MINUTE, |world| has_caught_up(world, alice));
    world.set_online(alice, false);
    let id = text(world, bob, alice);
    await_outbox(world, bob, MINUTE);
    world.set_online(bob, false);
    (alice, bob, id)
}

fn return_by_name(count: usize) {
    let mut world = world_of(860, Layout { relays: count, ..Layout::default() });
    world.insist(world.setting(Setting::DnsName(Some("mail.example:443".to_owned()))));
    world.run(5 * SECOND);
    let ((alice, _, id), old) = (away(&mut world), world.nodes(NodeRole::Relay));
    replace(&mut world, &old);
    world.point_name_at(relays(&world, Duty::Send)[0]);
    world.set_online(alice, true);
    wait(&mut world, "the text", 20 * SECOND, |world| delivered(world, alice) == [id]);
}

fn return_by_send_guard(count: usize, has_outbox: bool) {
    let mut world = world_of(861, Layout { relays: count, ..Layout::default() });
    let ((alice, bob, id), old) = (away(&mut world), relays(&world, Duty::Read));
    let before = guards_for(&world, alice, Duty::Send);
    replace(&mut world, &old);
    has_outbox.then(|| text(&mut world, alice, bob));
    world.set_online(alice, true);
    wait(&mut world, "the text", 20 * SECOND, |world| delivered(world, alice) == [id]);
    assert_eq!(guards_for(&world, alice, Duty::Send), before);
}

#[test]
fn the_name_is_called_within_seconds_once_every_relay_has_gone() {
    return_by_name(18);
}

#[test]
fn the_name_is_called_as_soon_when_hundreds_have_gone() {
    return_by_name(240);
}

#[test]
fn a_follower_whose_read_relays_have_all_gone_gets_the_map_from_its_send_guard() {
    [true, false].into_iter().for_each(|has_outbox| return_by_send_guard(9, has_outbox));
}

#[test]
fn a_send_guard_is_asked_for_the_map_as_soon_among_hundreds() {
    return_by_send_guard(240, true);
}

#[test]
fn a_map_that_takes_longer_than_any_link_lasts_comes_all_the_same() {
    for is_restarted in [false, true] {
        let mut world = world_of(862, Layout { relays: 150, ..Layout::default() });
        let alice = world.add_worker();
        world.set_profile(alice, Profile { rtt: SECOND, up_kbit: 200, down_kbit: 24, loss: 0.0 });
        let has_map = (0..20).any(|_| {
            world.run(6 * SECOND);
            if is_restarted {
                world.crash_worker(alice)
            } else {
                world.cut_links(alice)
            }
            world.engine(alice).map().version() > 0
        });
        assert!(has_map);
    }
}

#[test]
fn commands_that_last_five_seconds_each_get_to_the_name() {
    let mut world = world_of(863, Layout { relays: 9, ..Layout::default() });
    world.insist(world.setting(Setting::DnsName(Some("mail.example:443".to_owned()))));
    world.run(5 * SECOND);
    let ((alice, _, id), old) = (away(&mut world), world.nodes(NodeRole::Relay));
    replace(&mut world, &old);
    world.point_name_at(relays(&world, Duty::Send)[0]);
    world.set_receive(alice, Receive::Manual);
    for _ in 0..2 {
        world.crash_worker(alice);
        world.set_online(alice, true);
        world.with_engine(alice, |engine, now| engine.fetch(now.moment));
        world.run(5 * SECOND);
    }
    assert_eq!(delivered(&world, alice), [id]);
}
