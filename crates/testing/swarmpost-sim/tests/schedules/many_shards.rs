//! Hundreds of shards on five disks that each do one fsync at a time, at the least rate that the sizing guide allows.

use swarmpost_directory::admin::Request as Order;
use swarmpost_map::{NodeRole, Policy};
use swarmpost_wire::report::Wait;

use crate::*;

const SHARDS: u32 = 200;
const FSYNCS_PER_SECOND: u32 = 30;
const SEND_WAIT_MAX: Duration = Duration::from_secs(5);

struct Swarm {
    world: World,
    shards: u32,
    members: Vec<NodeId>,
    /// From all along the range of shards, each with one text.
    mailboxes: Vec<Mailbox>,
}

impl Swarm {
    fn new(storage: usize, shards: u32, policy: Policy) -> Self {
        let layout = Layout { storage, shards, policy, segment_bytes: 1 << 20, ..Layout::default() };
        let mut world = World::new(1, layout);
        world.trust_disks();
        let some = (0..shards).step_by(29).map(ShardId);
        let mailboxes = Vec::from_iter(some.map(|shard| world.mailbox_in(shard)));
        mailboxes.iter().for_each(|mailbox| _ = world.save_many(mailbox, 1));
        world.run(seconds(5));
        Self { members: world.nodes(NodeRole::Storage), world, shards, mailboxes }
    }

    fn on_slow_disks(mut self) -> Self {
        each(&mut self.world, &self.members, |world, node| world.limit_fsyncs(node, FSYNCS_PER_SECOND));
        self
    }

    fn cut_power(&mut self) {
        each(&mut self.world, &self.members, World::power_cut);
        each(&mut self.world, &self.members, World::start);
    }

    fn is_whole(&self) -> bool {
        self.members.iter().filter(|node| self.world.is_running(**node)).all(|node| {
            let report = self.world.report(*node);
            report.ready && report.shards.len() == self.shards as usize
        })
    }

    /// No member may call its disk failing, or advise giving mail up.
    fn assert_no_false_alarm(&self) {
        for copy in self.members.iter().flat_map(|node| self.world.report(*node).shards) {
            let is_alarm =
                matches!(copy.health, CopyHealth::Failing(_) | CopyHealth::Waiting(Wait::Stranded));
            assert!(!is_alarm, "{} is said to be {:?} at {:?}", copy.shard, copy.health, self.world.time());
        }
    }

    /// Allows twice the time that so many fsyncs for each shard take.
    fn await_recovery(&mut self, fsyncs_per_shard: u32) {
        let deadline = self.world.time() + seconds(2) * self.shards * fsyncs_per_shard / FSYNCS_PER_SECOND;
        self.world.run(seconds(2));
        while !self.is_whole() {
            assert!(self.world.time() < deadline, "the swarm has not recovered");
            self.assert_no_false_alarm();
            self.world.run(seconds(1));
        }
    }

    /// Sends to each mailbox in turn, for `time`.
    fn keep_sending(&mut self, time: Duration) {
        let end = self.world.time() + time;
        for mailbox in self.mailboxes.iter().rev().cycle() {
            let began = self.world.time();
            if began >= end {
                return;
            }
            self.world.save_many(mailbox, 1);
            let waited = self.world.time() - began;
            assert!(waited <= SEND_WAIT_MAX, "a send waited {waited:?}, with {:?} to go", end - began);
            self.assert_no_false_alarm();
            self.world.run(seconds(1));
        }
    }
}

fn slow_swarm() -> Swarm {
    Swarm::new(5, SHARDS, Policy::default()).on_slow_disks()
}

#[test]
fn every_shard_elects_a_leader_after_a_power_cut() {
    let mut swarm = slow_swarm();
    swarm.cut_power();
    swarm.await_recovery(8);
    swarm.world.audit();
}

#[test]
fn a_shard_that_a_reader_waits_for_is_among_the_first() {
    let mut swarm = slow_swarm();
    let Swarm { world, members, mailboxes, .. } = &mut swarm;
    each(world, members, World::power_cut);
    for (index, member) in members.iter().enumerate() {
        world.start(*member);
        world.partition(&[*member], &members[..index]);
    }
    world.run(seconds(35));
    world.heal_network();
    world.wait_for("the last shard to be read", seconds(12), |world| {
        world.run(seconds(1));
        world.fetch(members[0], mailboxes.last().unwrap(), Cursor::default(), None).end
    });
}

#[test]
fn every_shard_elects_a_leader_if_only_one_disk_is_slow() {
    let mut swarm = Swarm::new(5, SHARDS, Policy::default());
    swarm.world.limit_fsyncs(swarm.members[2], FSYNCS_PER_SECOND);
    swarm.cut_power();
    swarm.await_recovery(8);
    swarm.world.audit();
}

#[test]
fn mail_goes_on_while_a_member_is_killed_and_then_refilled() {
    let mut swarm = slow_swarm();
    let member = swarm.members[0];
    swarm.world.power_cut(member);
    swarm.keep_sending(seconds(20));
    swarm.world.wipe(member);
    swarm.world.start(member);
    swarm.keep_sending(seconds(120));
    swarm.await_recovery(8);
    swarm.world.audit();
}

#[test]
fn mail_goes_on_while_a_sixth_member_stops_loses_its_votes_and_returns() {
    let mut swarm = Swarm::new(6, SHARDS, Policy::default()).on_slow_disks();
    let member = swarm.members[0];
    swarm.world.stop(member);
    swarm.keep_sending(seconds(100));
    swarm.world.power_cut(member);
    swarm.world.start(member);
    swarm.keep_sending(seconds(90));
    swarm.world.heal();
}

#[test]
fn a_member_that_catches_up_on_every_shard_is_not_called_failing() {
    let mut swarm = Swarm::new(5, SHARDS, Policy::default());
    let member = swarm.members[0];
    swarm.world.kill(member);
    for shard in (0..SHARDS).map(ShardId) {
        let mailbox = swarm.world.mailbox_in(shard);
        swarm.world.save_many(&mailbox, 1);
    }
    swarm.world.partition(&[member], &swarm.members[1..]);
    swarm.world.start(member);
    swarm.world.run(seconds(2));
    swarm.world.heal_network();
    swarm.on_slow_disks().keep_sending(seconds(20));
}

/// Sends to a fifth of the shards at once, just after `harm` has struck the member that leads them.
fn assert_a_leader_hands_over_at_once(harm: fn(&mut World, NodeId)) {
    let Swarm { mut world, members, .. } = Swarm::new(5, SHARDS, Policy::default());
    let led =
        Vec::from_iter((0..SHARDS).map(ShardId).filter(|shard| world.leader(*shard) == Some(members[0])));
    harm(&mut world, members[0]);
    for shard in &led {
        let (mailbox, item) = (world.mailbox_in(*shard), world.item(100));
        world.begin_send(members[1], &mailbox, &[item]);
    }
    world.run(seconds(4));
    let kept = led.iter().filter(|shard| world.leader(**shard).is_none_or(|leader| leader == members[0]));
    assert_eq!(kept.count(), 0, "of {} shards", led.len());
}

#[test]
fn a_member_whose_disk_hangs_hands_over_every_shard_that_has_mail() {
    assert_a_leader_hands_over_at_once(|world, member| world.hold_jobs(member, true));
}

#[test]
fn so_does_one_whose_disk_is_full() {
    assert_a_leader_hands_over_at_once(|world, member| world.set_free_space(member, Some(0)));
}

#[test]
fn mail_goes_ahead_of_the_stamps_of_every_shard() {
    let mut swarm = Swarm::new(5, SHARDS, Policy { retention: seconds(3600), ..Policy::default() });
    for shard in (0..SHARDS).map(ShardId) {
        let mailbox = swarm.world.mailbox_in(shard);
        swarm.world.save_many(&mailbox, 1);
    }
    swarm.on_slow_disks().keep_sending(seconds(30));
}

#[test]
fn stamps_do_not_pile_up_at_the_one_slow_disk_that_no_quorum_needs() {
    let mut swarm = Swarm::new(5, SHARDS, Policy { retention: seconds(3600), ..Policy::default() });
    for shard in (0..SHARDS).map(ShardId) {
        let mailbox = swarm.world.mailbox_in(shard);
        swarm.world.save_many(&mailbox, 1);
    }
    swarm.world.limit_fsyncs(swarm.members[0], FSYNCS_PER_SECOND);
    swarm.world.run(seconds(10));
    for _ in 0..10 {
        swarm.world.run(seconds(1));
        let queued = swarm.world.queued_jobs(swarm.members[0]);
        assert!(queued < 2 * FSYNCS_PER_SECOND as usize, "{queued} jobs are waiting");
    }
}

#[test]
fn a_new_history_raises_no_false_alarm() {
    let mut swarm = slow_swarm();
    swarm.world.start_new_history();
    swarm.await_recovery(4);
    swarm.world.audit();
}

#[test]
fn an_accepted_loss_takes_time_in_proportion_to_the_shards() {
    let mut swarm = Swarm::new(5, 60, Policy::default()).on_slow_disks();
    let burnt = swarm.members[1..].to_vec();
    each(&mut swarm.world, &burnt, World::power_cut);
    each(&mut swarm.world, &burnt, World::wipe);
    each(&mut swarm.world, &burnt, World::start);
    swarm.world.run(seconds(20));
    let stranded = swarm.world.await_stranded(SHARD);
    swarm.world.give_up(&stranded, &swarm.members[..1]);
    swarm.world.insist(Order::AcceptLoss(stranded));
    swarm.world.run(seconds(5));
    let limit = seconds(2) * swarm.shards * 24 / FSYNCS_PER_SECOND;
    swarm.world.wait_for_status("every shard", limit, |status| status.serving);
    swarm.world.audit();
}
