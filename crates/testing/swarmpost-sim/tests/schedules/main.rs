//! Schedules that break the obvious versions of the protocol. Random seeds meet some of them only rarely.

mod clocks;
mod copies;
mod custody;
mod evictions;
mod floods;
mod hand_overs;
mod last_copies;
mod late_losses;
mod losses;
mod many_shards;
mod moves;
mod reads;
mod restores;
mod seized;
mod suspects;
mod watermarks;

use std::time::Duration;

use swarmpost_base::{NodeId, ShardId};
use swarmpost_sim::{Layout, Mailbox, Sent, World};
use swarmpost_wire::{mail::Cursor, report::CopyHealth};

const SHARD: ShardId = ShardId(0);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// One swarm of `N` with one message saved everywhere, and its members with the leader first.
fn swarm<const N: usize>() -> (World, Mailbox, [NodeId; N]) {
    swarm_in(Layout::default())
}

fn swarm_in<const N: usize>(layout: Layout) -> (World, Mailbox, [NodeId; N]) {
    let mut world = World::new(1, Layout { storage: N, ..layout });
    let mailbox = world.mailbox_in(SHARD);
    world.save_many(&mailbox, 1);
    world.run(seconds(2));
    let (leader, mut members) = (world.leader(SHARD), world.members(&mailbox));
    members.sort_by_key(|member| Some(*member) != leader);
    (world, mailbox, members.try_into().expect("one swarm"))
}

fn each(world: &mut World, nodes: &[NodeId], act: impl Fn(&mut World, NodeId)) {
    nodes.iter().for_each(|node| act(world, *node));
}

fn is_current(world: &World, node: NodeId) -> bool {
    world.copy(node, SHARD).is_some_and(|copy| copy.health == CopyHealth::Current)
}

/// For several election rounds, none of `nodes` acknowledges a send or says where the mailbox ends.
#[track_caller]
fn assert_waits(world: &mut World, mailbox: &Mailbox, nodes: &[NodeId]) {
    for _ in 0..3 {
        world.run(seconds(3));
        for &node in nodes {
            let item = world.item(100);
            assert_ne!(world.send(node, mailbox, &[item]), Sent::Saved, "{node} acknowledged a send");
            let fetched = world.fetch(node, mailbox, Cursor::default(), None);
            assert!(!fetched.end, "{node} ended the mailbox after {}", fetched.next);
        }
    }
}
