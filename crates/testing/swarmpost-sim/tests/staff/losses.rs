//! No loss of swarms lets a device back in that was shut out, though nobody who knows its lock connects.

use swarmpost_base::{NodeId, ShardId};
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::NodeRole;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::record::Known;

use super::*;

impl Org {
    fn shard_of(&self, worker: Worker) -> ShardId {
        self.world.network().map.shard_of(&self.world.address(worker).mailbox())
    }

    /// Empties the disks of `nodes`, and accepts the loss while those that are `away` stand still.
    fn lose(&mut self, nodes: &[NodeId], away: &[NodeId]) {
        let map = &self.world.network().map;
        let shards = (0..map.shards.len() as u32).map(ShardId);
        let shards = Vec::from_iter(shards.filter(|shard| nodes.contains(&map.members(*shard)[0])));
        nodes.iter().for_each(|node| self.world.wipe(*node));
        nodes.iter().for_each(|node| self.world.start(*node));
        away.iter().for_each(|node| self.world.set_paused(*node, true));
        self.world.give_up(&shards, &[]);
        self.world.insist(Order::AcceptLoss(shards));
        self.world.run(Duration::from_secs(30));
    }
}

#[test]
fn the_loss_of_every_swarm_undoes_no_sign_out_or_revocation_however_often() {
    for swarms in [1, 2] {
        let (mut org, [leaver, owner]) = Org::of(70, swarms);
        let thief = org.seize(owner);
        assert!(org.sign_out(owner, true));
        org.order(|tx| tx.revoke_staff("0"));
        for _ in 0..2 {
            let map = &org.world.network().map;
            let all = (0..map.shards.len() as u32).flat_map(|shard| map.members(ShardId(shard)).to_vec());
            org.lose(&Vec::from_iter(std::collections::BTreeSet::from_iter(all)), &[]);
            assert!(!org.can_fetch(thief) && !org.can_fetch(leaver) && org.can_fetch(owner));
        }
        assert!(!org.swarm_lets(thief, Op::Drop { through: 0, cursor: Default::default() }));
        let by_phrase = org.restore(owner);
        assert!(org.can_fetch(by_phrase) && !org.can_fetch(thief));
    }
}

#[test]
fn while_its_mirror_is_out_of_reach_a_lost_mailbox_takes_mail_and_opens_to_nobody() {
    let (mut org, [owner, colleague]) = Org::of(71, 2);
    let (thief, mailbox) = (org.seize(owner), org.world.address(owner).mailbox());
    assert!(org.sign_out(owner, false));
    let burnt = org.world.network().map.members(org.shard_of(owner)).to_vec();
    let away =
        Vec::from_iter(org.world.nodes(NodeRole::Storage).into_iter().filter(|node| !burnt.contains(node)));
    org.lose(&burnt, &away);

    let key = org.world.look(thief, |tx| tx.keys()).signing_key().clone();
    let send = Op::Send(vec![org.world.item(100)]);
    let mut ask = |op| {
        let leader = org.world.leader(org.shard_of(owner)).unwrap();
        let exchange = org.world.ask(leader, Request { mailbox, op }, Some(&key));
        org.world.finish(exchange).pop().unwrap()
    };
    assert_eq!(ask(send), Reply::Sent { saved: 1, rest: None });
    for op in [
        Op::Fetch(Fetch::default()),
        Op::Drop { through: 0, cursor: Default::default() },
        Op::Lock(Lock::pinned(&key, key.public()).into()),
        Op::GetRecord(Known::default()),
    ] {
        assert_eq!(ask(op), Reply::Declined(Refusal::AwaitsLocks));
    }
    away.iter().for_each(|node| org.world.set_paused(*node, false));
    assert!(!org.can_fetch(thief) && org.can_fetch(owner) && org.can_fetch(colleague));
}

#[test]
fn with_one_swarm_a_first_sign_out_is_not_done_until_the_directory_has_it() {
    let (mut org, [_]) = Org::of(72, 1);
    let (owner, directory) = (device(&mut org.world), org.world.nodes(NodeRole::Directory));
    org.try_sync(owner);
    let thief = org.seize(owner);
    directory.iter().for_each(|node| org.world.kill(*node));
    org.world.command(owner, |tx| tx.sign_out_others(None)).unwrap();
    org.world.set_online(owner, true);
    org.world.run(Duration::from_secs(20));
    assert!(!org.can_fetch(thief) && org.world.look(owner, |tx| tx.is_lock_open()));
    directory.iter().for_each(|node| org.world.start(*node));
    org.world.wait_for("the sign-out", PATIENCE, |world| !world.look(owner, |tx| tx.is_lock_open()));
}

#[test]
fn a_sign_out_outlives_its_swarm_though_the_mirror_had_no_room_for_it() {
    let (mut org, [_]) = Org::of(73, 2);
    let owner = device(&mut org.world);
    org.try_sync(owner);
    let (thief, burnt) = (org.seize(owner), org.world.network().map.members(org.shard_of(owner)).to_vec());
    let full =
        Vec::from_iter(org.world.nodes(NodeRole::Storage).into_iter().filter(|node| !burnt.contains(node)));
    full.iter().for_each(|node| org.world.set_free_space(*node, Some(40 << 10)));
    org.world.run(Duration::from_secs(20));
    assert!(org.sign_out(owner, false));
    org.lose(&burnt, &[]);
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
#[should_panic(expected = "the thief reads")]
fn open_n1804_a_restore_of_every_node_undoes_no_sign_out_though_nobody_acts() {
    let (mut org, [owner]) = Org::of(74, 2);
    let (backups, thief) = (org.world.back_up_swarms(), org.seize(owner));
    assert!(org.sign_out(owner, false));
    org.world.restore_swarms(&backups);
    assert!(!org.can_fetch(thief), "the thief reads");
}
