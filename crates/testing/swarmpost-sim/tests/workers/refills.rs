//! What readers meet while a member of their swarm is being filled.

use swarmpost_base::{NodeId, ShardId, limits::HEAD_BYTES_MAX};
use swarmpost_map::Policy;
use swarmpost_wire::report::CopyHealth;

use super::*;

const SHARDS: u32 = 10;

/// One swarm of five with 26 MB, of which a copy takes minutes, and 40 workers who are away.
fn deep_swarm() -> (World, Vec<Worker>) {
    let policy = Policy { copy_bytes_per_second: 32 << 10, ..Policy::default() };
    let layout = Layout { storage: 5, shards: SHARDS, segment_bytes: 1 << 20, policy, ..Layout::default() };
    let mut world = world_of(1, layout);
    for shard in 0..SHARDS {
        let mailbox = world.mailbox_in(ShardId(shard));
        for _ in 0..20 {
            let items = Vec::from_iter((0..15).map(|_| world.item(HEAD_BYTES_MAX)));
            assert_eq!(world.send(world.members(&mailbox)[0], &mailbox, &items), swarmpost_sim::Sent::Saved);
        }
    }
    let workers = Vec::from_iter((0..40).map(|_| world.add_worker()));
    world.run(10 * SECOND);
    workers.iter().for_each(|&worker| world.set_online(worker, false));
    (world, workers)
}

fn whole_copies(world: &World, member: NodeId) -> u32 {
    world.report(member).shards.iter().filter(|copy| copy.health == CopyHealth::Current).count() as u32
}

fn refusals(world: &World, member: NodeId) -> u64 {
    let metrics = world.report(member).metrics.into_iter();
    metrics.filter(|(name, _)| name.starts_with("member_refused_")).map(|(_, count)| count).sum()
}

#[test]
fn a_member_that_is_being_refilled_refuses_nobody_who_has_the_map() {
    let (mut world, workers) = deep_swarm();
    let is_listed = |world: &World, member| world.network().map.members(ShardId(0)).contains(&member);
    let member = world.network().map.members(ShardId(0))[0];
    world.wipe(member);
    world.start(member);
    world.run(10 * SECOND);
    let wake = |world: &mut World| {
        workers.iter().for_each(|&worker| world.set_online(worker, true));
        world.run(10 * SECOND);
        workers.iter().for_each(|&worker| world.set_online(worker, false));
    };
    // A worker's first request goes by the map that it slept with.
    wake(&mut world);
    let (with_old_maps, mut rounds) = (refusals(&world, member), 0);
    while whole_copies(&world, member) < SHARDS {
        assert!(world.time() < 20 * MINUTE, "the refill does not end");
        wake(&mut world);
        rounds += 1;
    }
    let refused = refusals(&world, member) - with_old_maps;
    println!("{with_old_maps} refused with old maps, and {refused} in {rounds} rounds since");
    assert!(rounds >= 5 && refused == 0);
    world.wait_for("the member to be listed again", 10 * SECOND, |world| is_listed(world, member));
}
