//! A follower leaves a node that seems alive, but cannot show new mail within five seconds.

use std::ops::Range;

use super::*;

const TENTH: Duration = Duration::from_millis(100);

/// The longest that a saved text waits to be shown. `fault` is called each tenth of a second, with the guard, middle and
/// member that held the subscription at first. That member leads the shard in even phases.
fn longest_wait(phase: u32, fault: impl Fn(&mut World, [NodeId; 3], u32)) -> Duration {
    let mut world = world_of(4342 + u64::from(phase), Layout { storage: 6, shards: 4, ..Layout::default() });
    let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
    if phase % 2 == 1 {
        world.partition(&[last_path(&world, alice)[2]], &relays(&world, Duty::Middle));
        world.run(6 * SECOND);
        world.heal_network();
    }
    text(&mut world, bob, alice);
    world.run(3 * SECOND + phase * TENTH);
    let path = last_path(&world, alice);
    let (mut unshown, mut saved_at, mut longest) = (Vec::new(), BTreeMap::new(), Duration::ZERO);
    for step in 0..170 {
        fault(&mut world, path, step);
        if step % 5 == 0 && step < 100 {
            unshown.push(text(&mut world, bob, alice));
        }
        world.run(TENTH);
        let shown = delivered(&world, alice);
        unshown.retain(|id| !shown.contains(id));
        for &id in unshown.iter().filter(|&&id| is_saved(&world, bob, id)) {
            longest = longest.max(world.time() - *saved_at.entry(id).or_insert(world.time()));
        }
    }
    assert!(unshown.iter().all(|id| saved_at.contains_key(id)), "a text was never saved");
    longest
}

#[track_caller]
fn assert_shown_in_time(phases: Range<u32>, fault: impl Fn(&mut World, [NodeId; 3], u32)) {
    let waits = Vec::from_iter(phases.map(|phase| longest_wait(phase, &fault)));
    assert!(waits.iter().all(|wait| *wait <= 5 * SECOND), "over five seconds: {waits:?}");
}

/// It has one turn after each stall, which is enough to answer the middles and too little to save an entry.
fn stalls(world: &mut World, member: NodeId, step: u32, tenths: u32) {
    if step.is_multiple_of(tenths) {
        world.set_paused(member, false);
        world.run(Duration::from_micros(200));
        world.set_paused(member, true);
    }
}

#[test]
fn a_member_that_stalls_again_and_again_is_left() {
    assert_shown_in_time(10..14, |world, [.., member], step| stalls(world, member, step, 30));
}

#[test]
fn a_member_whose_disk_is_slow_is_left() {
    assert_shown_in_time(0..2, |world, [.., member], _| world.slow_disk(member, 8 * SECOND));
}

#[test]
fn a_member_that_hears_its_swarm_late_is_left() {
    assert_shown_in_time(0..2, |world, [.., member], _| {
        let others = world.nodes(NodeRole::Storage).into_iter().filter(|other| *other != member);
        others.for_each(|other| world.delay(other, member, 4 * SECOND));
    });
}

/// Its frames take ever longer to reach the middles, and never stop.
#[test]
fn a_member_whose_replies_fall_ever_further_behind_is_left() {
    for growth in [TENTH * 6 / 10, TENTH, 3 * TENTH] {
        assert_shown_in_time(0..4, |world, [.., member], step| {
            relays(world, Duty::Middle).into_iter().for_each(|it| world.delay(member, it, step * growth));
        });
    }
}

#[test]
fn a_middle_whose_replies_fall_ever_further_behind_is_left() {
    for growth in [TENTH * 6 / 10, TENTH, 3 * TENTH] {
        assert_shown_in_time(0..4, |world, [guard, middle, _], step| {
            world.delay(middle, guard, step * growth)
        });
    }
}

#[test]
fn a_middle_that_hears_every_member_ever_later_is_left() {
    assert_shown_in_time(0..4, |world, [_, middle, _], step| {
        world.nodes(NodeRole::Storage).into_iter().for_each(|it| world.delay(it, middle, step * TENTH));
    });
}

#[test]
fn a_guard_that_hears_every_middle_ever_later_is_left() {
    assert_shown_in_time(0..4, |world, [guard, ..], step| {
        relays(world, Duty::Middle).into_iter().for_each(|it| world.delay(it, guard, step * TENTH));
    });
}

#[test]
fn a_leader_that_hears_its_swarm_ever_later_gives_up_the_lead() {
    for growth in [TENTH * 3 / 10, TENTH * 15 / 10] {
        assert_shown_in_time(0..4, |world, [.., member], step| {
            let others = world.nodes(NodeRole::Storage).into_iter().filter(|other| *other != member);
            others.for_each(|other| world.delay(other, member, step * growth));
        });
    }
}

#[test]
fn a_member_whose_stalls_are_uneven_is_left() {
    for turns in [&[0, 20][..], &[0, 12, 20], &[0, 9, 18]] {
        assert_shown_in_time(0..8, |world, [.., member], step| {
            if turns.contains(&(step % 53)) {
                stalls(world, member, 0, 1);
            }
        });
    }
}
