//! A returning member's hand-over waits for nothing but the shard's own leader, and its own disk.

use swarmpost_base::MessageId;
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::NodeRole;
use swarmpost_wire::peer::PeerFrame;

use crate::*;

const SHARDS: usize = 12;

/// A swarm has burnt, but for one member that is off with a text for each shard. The new swarm has no place for it.
fn with_a_last_copy() -> (World, NodeId, Vec<(Mailbox, MessageId)>) {
    let (mut world, _, members @ [.., late]) =
        swarm_in::<5>(Layout { shards: SHARDS as u32, ..Layout::default() });
    let save = |shard| {
        let mailbox = world.mailbox_in(ShardId(shard));
        let text = world.save_many(&mailbox, 1)[0];
        (mailbox, text)
    };
    let texts = Vec::from_iter((0..SHARDS as u32).map(save));
    world.run(seconds(2));
    world.kill(late);
    each(&mut world, &members[..4], World::destroy);
    (0..7).for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(Order::DeclareLost(members.to_vec()));
    let stranded = world.await_stranded(SHARD);
    world.give_up(&stranded, &[]);
    world.insist(Order::AcceptLoss(stranded));
    world.wait_for_status("a new swarm", seconds(60), |status| status.serving && status.settled);
    (world, late, texts)
}

fn marked(world: &World, node: NodeId) -> usize {
    world.disk(node).files().iter().filter(|(path, _)| path.ends_with("/handed-over")).count()
}

fn await_marks(world: &mut World, node: NodeId, count: usize) {
    world.wait_for("the hand-over", seconds(15), |world| marked(world, node) >= count);
}

fn assert_all_came(world: &mut World, texts: &[(Mailbox, MessageId)]) {
    for (mailbox, text) in texts {
        let leader = world.leader(world.network().map.shard_of(&mailbox.id)).unwrap();
        assert_eq!(world.read(leader, mailbox).ids, [*text]);
    }
}

#[test]
fn a_member_of_the_new_swarm_that_is_down_holds_up_no_log() {
    let (mut world, late, texts) = with_a_last_copy();
    world.power_cut(world.network().roster.shards[0].holders[0]);
    world.run(seconds(5));
    world.start(late);
    await_marks(&mut world, late, SHARDS);
    assert_all_came(&mut world, &texts);
}

#[test]
fn a_leader_that_does_not_answer_holds_up_only_its_own_logs() {
    let (mut world, late, texts) = with_a_last_copy();
    let deaf = world.leader(SHARD);
    let others = (0..SHARDS as u32).filter(|shard| world.leader(ShardId(*shard)) != deaf).count();
    world.filter_frames(move |from, to, frame| {
        !(from == late && Some(to) == deaf && matches!(frame, PeerFrame::Member(_)))
    });
    world.start(late);
    await_marks(&mut world, late, others);
    world.heal_network();
    await_marks(&mut world, late, SHARDS);
    assert_all_came(&mut world, &texts);
}

#[test]
fn a_disk_that_fails_for_a_moment_delays_a_log_for_seconds() {
    let (mut world, late, texts) = with_a_last_copy();
    world.start(late);
    await_marks(&mut world, late, 1);
    // The next log's first read is waiting when the disk fails.
    world.hold_jobs(late, true);
    world.run(seconds(1));
    world.fail_disk(late, true);
    world.hold_jobs(late, false);
    world.run(seconds(1));
    world.fail_disk(late, false);
    await_marks(&mut world, late, SHARDS);
    assert_all_came(&mut world, &texts);
}
