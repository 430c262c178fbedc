//! Nodes on a simulated network, clock and disks, with the safety checks that every test gets.

use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, rc::Rc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use swarmpost_base::{Moment, NetworkId, NodeId, Now, Random, ShardId, WallTime, codec};
use swarmpost_disk::MemoryDisk;
use swarmpost_service::{Action, Event, Job, JobId};
use swarmpost_wire::peer::{Channel, PeerFrame};
use swarmpost_wire::report::{CopyHealth, ShardReport};

use super::cheap_disk::Meter;
use crate::rule::Standing;
use crate::wire::{self, Body, Header, Note};
use crate::{Entry, Freshness, GroupId, Io, KIND_DATA, Lead, Plan, ProposeError, Replicas, Settings, Topics};

/// The group of tests that have only one.
pub const GROUP: GroupId = ShardId(0);

/// A machine whose number is this much more than another's has the same key.
pub const TWIN: u32 = 100;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn ids(numbers: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

/// A note from a current member.
pub fn note(body: Body) -> Note {
    let standing = Standing::Current(Default::default());
    Note {
        group: GROUP,
        history: Default::default(),
        standing,
        declines_lead: false,
        lacks_voters: false,
        body,
    }
}

/// Says whether a note from one node to another is lost.
type Filter = Box<dyn FnMut(u32, u32, &Note) -> bool>;

pub struct Cluster {
    pub now: Moment,
    pub random: Random,
    pub network: NetworkId,
    pub machines: BTreeMap<u32, Machine>,
    pub one_way: Duration,
    /// Pairs, from and to, whose frames take longer by this much.
    pub detours: BTreeMap<(u32, u32), Duration>,
    /// The chance that a frame is lost, that it is repeated, and that it is held back for up to three seconds.
    pub mishap_chance: f64,
    /// Pairs, from and to, between which nothing passes.
    pub cut: BTreeSet<(u32, u32)>,
    /// Pairs, of a node and a peer, where the peer keeps the twin if it can reach both. A peer keeps one process a node.
    pub keeps_twin: BTreeSet<(u32, u32)>,
    pub plans: BTreeMap<GroupId, Plan>,
    pub lost: BTreeSet<NodeId>,
    /// Every entry that any node has been told is committed.
    pub ledger: BTreeMap<(GroupId, u64), Entry>,
    /// When each proposal was acknowledged.
    pub acknowledged: Vec<(Moment, GroupId, u64)>,
    /// Whether each acknowledgment is checked against the disks. It cannot be once a disk has been tampered with.
    pub counts_copies: bool,
    /// Whether committed entries are read and checked at all.
    pub applies: bool,
    /// Whether each proposal has a topic, which is its size.
    pub has_topics: bool,
    pub sent_bytes: BTreeMap<Channel, u64>,
    pub sent_notes: u64,
    /// Copies of [`GROUP`] in earlier histories than this are not checked against the ledger.
    history: u64,
    /// Whether every jump of the term is by the same amount, in nodes that start from now on.
    pub jumps_alike: bool,
    /// Of nodes that start from now on.
    pub segment_bytes: u32,
    /// When the queue of the cheap disk, which machines with a meter share, will be empty.
    cheap_disk_free_at: Moment,
    voters_min: usize,
    ballast_bytes_max: u64,
    filter: Option<Filter>,
    leaders: BTreeMap<(GroupId, u64), u32>,
    queue: BTreeMap<(Moment, u64), (u32, u64, Pending)>,
    serial: u64,
}

#[derive(Default)]
pub struct Machine {
    pub data: MemoryDisk,
    pub runtime: MemoryDisk,
    pub replicas: Option<Replicas>,
    pub sync_time: Duration,
    /// While this is on, the machine waits for the cheap disk, and not for `sync_time`.
    pub meter: Meter,
    /// Its thread is waiting for that disk until then.
    blocked_until: Moment,
    pub applied: BTreeMap<GroupId, u64>,
    /// Whether the process notes its stop, once it has handed over.
    pub stops_cleanly: bool,
    /// What has come while the process is suspended.
    paused: Option<Vec<Pending>>,
    /// The term of each proposal that awaits its commit.
    proposed: BTreeMap<(GroupId, u64), u64>,
    /// Counts processes, so that nothing meant for one reaches the next.
    life: u64,
    header: Header,
    wake: Moment,
    last_job: u64,
}

enum Pending {
    Event(Event),
    Job(JobId, Job),
    /// A job that has these operations left to wait for, the last first.
    Waiting(Vec<Duration>, Event),
}

impl Cluster {
    /// `nodes` running machines with nothing on them, numbered from 1.
    pub fn empty(seed: u64, nodes: u32, voters_min: usize) -> Self {
        let mut cluster = Self {
            now: Moment(1_000_000_000),
            random: Random::seed_from_u64(seed),
            network: NetworkId::default(),
            machines: (1..=nodes)
                .map(|id| (id, Machine { sync_time: ms(1), ..Machine::default() }))
                .collect(),
            one_way: Duration::from_micros(500),
            detours: BTreeMap::new(),
            mishap_chance: 0.0,
            cut: BTreeSet::new(),
            keeps_twin: BTreeSet::new(),
            plans: BTreeMap::new(),
            lost: BTreeSet::new(),
            ledger: BTreeMap::new(),
            acknowledged: Vec::new(),
            counts_copies: voters_min >= 5,
            applies: true,
            has_topics: false,
            sent_bytes: BTreeMap::new(),
            sent_notes: 0,
            segment_bytes: 64 * 1024,
            cheap_disk_free_at: Moment::default(),
            voters_min,
            jumps_alike: false,
            ballast_bytes_max: 0,
            filter: None,
            history: 0,
            leaders: BTreeMap::new(),
            queue: BTreeMap::new(),
            serial: 0,
        };
        cluster.start(1..=nodes);
        cluster
    }

    /// One settled group on the first `voters` of `nodes` machines, led by node 1.
    pub fn new(voters: u32, nodes: u32) -> Self {
        let mut cluster = Self::empty(1, nodes, voters.min(5) as usize);
        cluster.found(GROUP, 1..=voters);
        cluster.plan(GROUP, 1..=voters, Some(1));
        cluster.run(secs(2));
        assert_eq!(cluster.leader(GROUP), Some(1));
        cluster
    }

    /// Five voters that keep room for a full disk.
    pub fn with_reserve_file() -> Self {
        let mut cluster = Self::new(5, 5);
        cluster.ballast_bytes_max = 4 << 20;
        cluster.kill(1..=5);
        cluster.start(1..=5);
        cluster.run(secs(2));
        cluster
    }

    pub fn found(&mut self, group: GroupId, voters: impl IntoIterator<Item = u32>) {
        let voters = ids(voters);
        for voter in &voters {
            self.act(voter.0, |replicas, _| replicas.found(group, &voters, Bytes::new()));
        }
    }

    pub fn plan(&mut self, group: GroupId, target: impl IntoIterator<Item = u32>, preferred: Option<u32>) {
        let plan = self.plans.entry(group).or_default();
        (plan.target, plan.preferred) = (ids(target), preferred.map(NodeId));
        self.publish();
    }

    pub fn declare_lost(&mut self, nodes: impl IntoIterator<Item = u32>) {
        self.lost.extend(ids(nodes));
        self.publish();
    }

    /// Gives every running node the plans and the lost nodes.
    pub fn publish(&mut self) {
        let (plans, lost) = (self.plans.clone(), self.lost.clone());
        for id in self.running() {
            self.act(id, |replicas, _| {
                plans.iter().for_each(|(group, plan)| replicas.set_plan(*group, plan.clone()));
                replicas.set_lost(lost.clone());
            });
        }
    }

    pub fn machine(&mut self, id: u32) -> &mut Machine {
        self.machines.get_mut(&id).unwrap()
    }

    pub fn node(&self, id: u32) -> &Replicas {
        self.machines[&id].replicas.as_ref().unwrap()
    }

    pub fn running(&self) -> Vec<u32> {
        self.machines
            .iter()
            .filter(|(_, machine)| machine.replicas.is_some() && machine.paused.is_none())
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn time(&self) -> Now {
        Now::new(self.now, WallTime(self.now.0 / 1000))
    }

    /// Calls a running node, which then flushes before time moves on.
    pub fn act<T>(&mut self, id: u32, call: impl FnOnce(&mut Replicas, Now) -> T) -> T {
        let now = self.time();
        self.machine(id).wake = now.moment;
        call(self.machine(id).replicas.as_mut().unwrap(), now)
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for id in nodes {
            let mut settings = Settings {
                voters_min: self.voters_min,
                reserve_bytes: 4096,
                ballast_bytes_max: self.ballast_bytes_max,
                segment_bytes: self.segment_bytes,
                ..Settings::new(NodeId(id % TWIN), self.network)
            };
            if self.jumps_alike {
                settings.term_jumps = 9000..9001;
            }
            let random = Random::seed_from_u64(self.random.random());
            let machine = self.machine(id);
            assert!(machine.replicas.is_none());
            machine.life += 1;
            machine.replicas = Some(
                Replicas::open(
                    settings,
                    machine.meter.wrap(machine.data.shared()),
                    machine.runtime.shared(),
                    random,
                )
                .unwrap(),
            );
            self.tell_others(id, Event::PeerUp);
        }
        self.publish();
    }

    /// Ends processes. Their page caches and watermarks live on.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for id in nodes {
            let machine = self.machine(id);
            (machine.replicas, machine.paused, machine.stops_cleanly) = (None, None, false);
            machine.applied.clear();
            machine.proposed.clear();
            self.tell_others(id, Event::PeerDown);
        }
    }

    pub fn power_off(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for id in nodes {
            self.kill([id]);
            self.machines[&id].data.torn_power_cut(&mut self.random);
            self.machines[&id].runtime.wipe();
        }
    }

    /// Asks a process to stop, as a service manager does.
    pub fn ask_to_stop(&mut self, id: u32) {
        self.machine(id).stops_cleanly = true;
        self.act(id, |replicas, now| replicas.handle(now, Event::Stop));
    }

    /// Stops processes cleanly, one after another.
    pub fn stop(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for id in nodes {
            self.ask_to_stop(id);
            self.until("a clean stop", secs(7), |cluster| cluster.node(id).is_closed());
            self.kill([id]);
        }
    }

    pub fn reboot_cleanly(&mut self, nodes: impl IntoIterator<Item = u32> + Clone) {
        self.stop(nodes.clone());
        self.power_off(nodes.clone());
        self.start(nodes);
    }

    /// Adds a stopped machine with `id`'s key and this disk.
    pub fn clone_node(&mut self, id: u32, disk: &MemoryDisk) {
        self.counts_copies = false;
        let life = self.machines.get(&(id + TWIN)).map_or(0, |machine| machine.life);
        self.machines.insert(id + TWIN, Machine { sync_time: ms(1), life, ..Machine::default() });
        self.machine(id + TWIN).data.restore(disk);
    }

    pub fn destroy(&mut self, id: u32) {
        self.power_off([id]);
        self.machine(id).data.wipe();
    }

    /// Restores every machine, and forgets the entries after `kept`, with the leaders that made them.
    pub fn restore_all(&mut self, backups: &[MemoryDisk], kept: u64) {
        self.power_off(self.running());
        for (id, backup) in (1..).zip(backups) {
            self.roll_back(id, backup);
        }
        self.give_up_after(0, kept);
        self.leaders.clear();
    }

    /// Has the map give up earlier histories than this one, and with them the entries after `kept`.
    pub fn give_up_after(&mut self, history: u64, kept: u64) {
        let plan = self.plans.entry(GROUP).or_default();
        (plan.history, plan.config_index) = (history, 0);
        self.publish();
        self.ledger.retain(|(group, index), _| *group != GROUP || *index <= kept);
        self.acknowledged.retain(|(_, group, index)| *group != GROUP || *index <= kept);
        self.history = history;
    }

    /// Does what `accept-loss` does. The entries up to `kept` must survive it.
    pub fn accept_loss(&mut self, history: u64, kept: u64) {
        self.give_up_after(history, kept);
        for id in self.running() {
            self.act(id, |replicas, _| replicas.accept_loss(GROUP, history));
        }
    }

    #[track_caller]
    pub fn assert_waits(&mut self) {
        self.assert_elects_nobody(&self.running());
    }

    #[track_caller]
    pub fn assert_elects_nobody(&mut self, nodes: &[u32]) {
        let won =
            |cluster: &Self| nodes.iter().map(|id| cluster.metric(*id, "elections_won_total")).sum::<u64>();
        let before = won(self);
        self.run(secs(20));
        assert_eq!(won(self), before);
        assert!(!nodes.iter().any(|id| matches!(self.lead(*id), Lead::Here { .. })));
    }

    #[track_caller]
    pub fn assert_heals(&mut self) {
        self.save();
        self.until("every copy", secs(5), |cluster| {
            let is_whole = |id| cluster.has_everything(id, GROUP) && cluster.node(id).is_current(GROUP);
            cluster.running().into_iter().all(is_whole)
        });
    }

    pub fn backup(&self, id: u32) -> MemoryDisk {
        self.machines[&id].data.copy()
    }

    /// Ends a process and puts an older disk under it. The watermark is left, as when only a folder is restored.
    pub fn roll_back(&mut self, id: u32, backup: &MemoryDisk) {
        self.kill([id]);
        self.counts_copies = false;
        self.machine(id).data.restore(backup);
    }

    pub fn wipe(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|id| self.roll_back(id, &MemoryDisk::new()));
    }

    pub fn pause(&mut self, id: u32) {
        self.machine(id).paused.get_or_insert_default();
    }

    pub fn resume(&mut self, id: u32) {
        let life = self.machines[&id].life;
        for pending in self.machine(id).paused.take().unwrap_or_default() {
            self.enqueue(Duration::ZERO, id, life, pending);
        }
    }

    /// Cuts `nodes` off from all others, both ways.
    pub fn isolate(&mut self, nodes: &[u32]) {
        for outside in self.machines.keys().filter(|id| !nodes.contains(id)) {
            self.cut.extend(nodes.iter().flat_map(|inside| [(*inside, *outside), (*outside, *inside)]));
        }
    }

    /// Loses the notes that `filter` picks, until the next call or [`Cluster::heal`].
    pub fn lose(&mut self, filter: impl FnMut(u32, u32, &Note) -> bool + 'static) {
        self.filter = Some(Box::new(filter));
    }

    pub fn heal(&mut self) {
        (self.filter, self.mishap_chance) = (None, 0.0);
        self.cut.clear();
    }

    pub fn deliver(&mut self, from: u32, to: u32, frame: Bytes) {
        self.enqueue(
            Duration::ZERO,
            to,
            self.machines[&to].life,
            Pending::Event(Event::Peer(NodeId(from % TWIN), PeerFrame::Replica(frame))),
        );
    }

    /// Loses the notes that `picks`, and keeps them with their senders and receivers.
    pub fn hold(&mut self, picks: fn(&Note) -> bool) -> Rc<RefCell<Vec<(u32, u32, Note)>>> {
        let held = Rc::new(RefCell::new(Vec::new()));
        let list = held.clone();
        self.lose(move |from, to, note| {
            list.borrow_mut().extend(picks(note).then(|| (from, to, note.clone())));
            picks(note)
        });
        held
    }

    /// Kills node 1 of five, and keeps the three votes for its successor.
    pub fn kill_leader_and_hold_votes(&mut self) -> Vec<(u32, u32, Note)> {
        let held = self.hold(|note| matches!(note.body, Body::Ballot(ballot) if !ballot.trial));
        self.kill([1]);
        self.run(ms(100));
        let votes = held.take();
        assert_eq!(votes.len(), 3);
        votes
    }

    /// Delivers a note as if the sender's latest process had sent it now.
    pub fn deliver_note(&mut self, from: u32, to: u32, note: &Note) {
        let mut frame = Vec::new();
        self.machines[&from].header.encode_onto(&mut frame);
        codec::encode_onto(note, &mut frame);
        self.deliver(from, to, frame.into());
    }

    /// Does what the directory does with a leader's report.
    pub fn report_to_map(&mut self, group: GroupId) {
        let Some(report) = self.leader(group).and_then(|leader| self.report(leader, group)) else { return };
        let plan = self.plans.entry(group).or_default();
        if report.history == plan.history && report.config_index > plan.config_index {
            (plan.config_index, plan.holders) =
                (report.config_index, [report.voters, report.learners].concat());
            self.publish();
        }
    }

    /// Whether `voters` are the only members, each current and whole, and no other running node has a copy.
    pub fn is_settled(&self, group: GroupId, voters: &[NodeId]) -> bool {
        let is_in_place = |id: u32| match self.report(id, group) {
            Some(report) => {
                (report.voters == voters && report.learners.is_empty() && !report.joint)
                    && (report.health == CopyHealth::Current && self.has_everything(id, group))
                    && voters.contains(&NodeId(id))
            }
            None => !voters.contains(&NodeId(id)),
        };
        self.leader(group).is_some() && self.running().into_iter().all(is_in_place)
    }

    /// A metric, summed over the running nodes.
    pub fn total(&self, metric: &str) -> u64 {
        self.running().into_iter().map(|id| self.metric(id, metric)).sum()
    }

    pub fn lead(&self, id: u32) -> Lead {
        self.node(id).lead(self.time(), GROUP)
    }

    /// The running node that would take a proposal, of the latest term if there are two.
    pub fn leader(&self, group: GroupId) -> Option<u32> {
        let term_of = |id: u32| match self.node(id).lead(self.time(), group) {
            Lead::Here { term, .. } => Some((term, id)),
            _ => None,
        };
        self.running().into_iter().filter_map(term_of).max().map(|(_, id)| id)
    }

    pub fn report(&self, id: u32, group: GroupId) -> Option<ShardReport> {
        self.node(id).reports(self.time()).into_iter().find(|report| report.shard == group)
    }

    pub fn metric(&self, id: u32, name: &str) -> u64 {
        self.node(id).metrics().into_iter().find(|(found, _)| *found == format!("replica_{name}")).unwrap().1
    }

    /// Proposes an entry of about `bytes` that no other test entry equals.
    pub fn propose_at(&mut self, id: u32, group: GroupId, bytes: usize) -> Result<u64, ProposeError> {
        self.serial += 1;
        let mut data = format!("<entry {}>", self.serial).into_bytes();
        data.resize(bytes.max(data.len()), b'.');
        let topic = self.has_topics.then(|| Topics::of(bytes as u8));
        let index = self.act(id, |replicas, now| replicas.propose_about(now, group, data.into(), topic))?;
        let term = self.node(id).term(group, index).unwrap();
        self.machine(id).proposed.insert((group, index), term);
        Ok(index)
    }

    /// Has `count` entries of `bytes` each acknowledged, and returns the last one's index.
    pub fn save_many(&mut self, group: GroupId, count: usize, bytes: usize) -> u64 {
        self.until("a leader", secs(10), |cluster| cluster.leader(group).is_some());
        let leader = self.leader(group).unwrap();
        let index = (0..count).map(|_| self.propose_at(leader, group, bytes).unwrap()).last().unwrap();
        self.until("an acknowledgment", secs(10), |cluster| cluster.is_acknowledged(group, index));
        index
    }

    pub fn save(&mut self) -> u64 {
        self.save_many(GROUP, 1, 0)
    }

    pub fn is_acknowledged(&self, group: GroupId, index: u64) -> bool {
        self.acknowledged.iter().rev().any(|(_, saved_in, saved_at)| (*saved_in, *saved_at) == (group, index))
    }

    /// Whether `id` has applied everything that was ever committed in `group`.
    pub fn has_everything(&self, id: u32, group: GroupId) -> bool {
        let last =
            self.ledger.range((group, 0)..(group, u64::MAX)).next_back().map_or(0, |((_, index), _)| *index);
        self.machines[&id].applied.get(&group).is_some_and(|applied| *applied >= last)
    }

    /// Asks as a reader would, and checks that a fresh answer misses nothing acknowledged over two seconds ago.
    pub fn read(&mut self, id: u32, group: GroupId) -> Freshness {
        let applied = self.machines[&id].applied.get(&group).copied().unwrap_or(0);
        let freshness = self.act(id, |replicas, now| {
            replicas.freshness_since(now, group, applied, Default::default(), |_| true)
        });
        let mut old = self
            .acknowledged
            .iter()
            .filter(|(at, saved_in, _)| *saved_in == group && self.now - *at > secs(2));
        assert!(
            freshness != Freshness::Fresh || old.all(|(_, _, index)| *index <= applied),
            "node {id} gave a stale read"
        );
        freshness
    }

    /// Runs until `is_done`, and returns how long that took.
    #[track_caller]
    pub fn until(
        &mut self,
        awaited: &str,
        limit: Duration,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !is_done(self) {
            if self.now - start > limit {
                panic!("waited {limit:?} for {awaited}\n{}", self.describe());
            }
            self.run(ms(1).max((self.now - start) / 50));
        }
        self.now - start
    }

    fn describe(&self) -> String {
        let mut lines = Vec::new();
        for (id, node) in self.running().into_iter().map(|id| (id, self.node(id))) {
            for ShardReport { shard, config_index, voters, learners, joint, health, .. } in
                node.reports(self.time())
            {
                let indexes = [
                    self.machines[&id].applied.get(&shard).copied(),
                    node.committed(shard),
                    node.last_index(shard),
                ];
                let (indexes, lead) = (indexes.map(Option::unwrap_or_default), node.lead(self.time(), shard));
                let damaged = node.log(shard).map(|log| log.damaged()).unwrap_or_default();
                lines.push(format!("{shard} {id}: {lead:?} {indexes:?} damaged {damaged:?} {config_index} {voters:?} {learners:?} joint {joint} {health:?}"));
            }
        }
        lines.sort();
        lines.join("\n")
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            let awake = self
                .machines
                .iter()
                .filter(|(_, machine)| machine.replicas.is_some() && machine.paused.is_none());
            let (wake, id) = awake
                .map(|(id, machine)| (machine.wake.max(machine.blocked_until), *id))
                .min()
                .unwrap_or((Moment(u64::MAX), 0));
            let next_event = self.queue.first_key_value().map_or(Moment(u64::MAX), |((at, _), _)| *at);
            self.now = self.now.max(wake.min(next_event).min(end));
            if next_event <= self.now {
                let (id, life, pending) = self.queue.pop_first().unwrap().1;
                self.dispatch(id, life, pending);
            } else if wake <= self.now {
                self.flush(id);
            } else {
                return;
            }
        }
    }

    fn dispatch(&mut self, id: u32, life: u64, pending: Pending) {
        let machine = self.machine(id);
        if machine.life != life || machine.replicas.is_none() {
            return;
        }
        let blocked_until = machine.blocked_until;
        if blocked_until > self.now && matches!(pending, Pending::Event(_)) {
            return self.enqueue(blocked_until - self.now, id, life, pending);
        }
        let event = match (&mut self.machine(id).paused, pending) {
            (Some(backlog), pending) => return backlog.push(pending),
            (None, Pending::Event(event)) => event,
            (None, Pending::Job(job, work)) => Event::JobDone(job, work()),
            (None, Pending::Waiting(mut costs, event)) => {
                return match costs.pop().map(|cost| self.use_cheap_disk(cost)) {
                    Some(done_at) => {
                        self.enqueue(done_at - self.now, id, life, Pending::Waiting(costs, event))
                    }
                    None => self.enqueue(Duration::ZERO, id, life, Pending::Event(event)),
                };
            }
        };
        self.act(id, |replicas, now| replicas.handle(now, event));
    }

    /// Joins its queue, and returns when the operation will be over.
    fn use_cheap_disk(&mut self, cost: Duration) -> Moment {
        self.cheap_disk_free_at = self.cheap_disk_free_at.max(self.now) + cost;
        self.cheap_disk_free_at
    }

    fn flush(&mut self, id: u32) {
        for group in self.machine(id).replicas.as_mut().unwrap().take_changed() {
            if self.applies {
                self.apply(id, group);
            }
        }
        let (now, mut out) = (self.time(), Vec::new());
        let machine = self.machine(id);
        let mut last_job = JobId(machine.last_job);
        let (replicas, mut io) =
            (machine.replicas.as_mut().unwrap(), Io { now, last_job: &mut last_job, out: &mut out });
        machine.wake = replicas.flush(&mut io);
        if machine.stops_cleanly && replicas.is_stopped() {
            replicas.close(&mut io);
        }
        machine.last_job = last_job.0;
        let (life, sync_time, meter) = (machine.life, machine.sync_time, machine.meter.clone());
        for cost in meter.take_costs() {
            self.machine(id).blocked_until = self.use_cheap_disk(cost);
        }
        for action in out {
            match action {
                Action::Job(job, work) if meter.is_on() => {
                    let (event, mut costs) = (Event::JobDone(job, work()), meter.take_costs());
                    costs.reverse();
                    self.enqueue(Duration::ZERO, id, life, Pending::Waiting(costs, event));
                }
                Action::Job(job, work) => self.enqueue(sync_time, id, life, Pending::Job(job, work)),
                Action::Send(to, channel, PeerFrame::Replica(frame)) => {
                    for to in [to.0, to.0.saturating_add(TWIN)] {
                        if self.machines.contains_key(&to) {
                            self.transmit(id, to, channel, &frame);
                        }
                    }
                }
                _ => unreachable!("replicas only send frames and start jobs"),
            }
        }
    }

    /// Does what an owner does with a group that has changed, checking all that it is told.
    fn apply(&mut self, id: u32, group: GroupId) {
        if let Lead::Here { term, .. } = self.node(id).lead(self.time(), group) {
            assert_eq!(*self.leaders.entry((group, term)).or_insert(id), id, "two leaders in term {term}");
        }
        let is_given_up =
            group == GROUP && self.node(id).history(group).is_some_and(|own| own.number < self.history);
        let Some(committed) = self.node(id).committed(group).filter(|_| !is_given_up) else {
            self.machine(id).applied.remove(&group);
            return;
        };
        let snapshot = self.node(id).snapshot(group).unwrap().index;
        let mut applied =
            self.machines[&id].applied.get(&group).map_or(snapshot, |applied| snapshot.max(*applied));
        while let Ok(entries) =
            self.machine(id).replicas.as_mut().unwrap().entries(group, applied + 1, committed, 1 << 20)
        {
            for entry in entries {
                applied += 1;
                let known = self.ledger.entry((group, applied)).or_insert_with(|| entry.clone());
                assert_eq!(*known, entry, "node {id} replaced a committed entry of {group}");
                if self.machine(id).proposed.remove(&(group, applied)) == Some(entry.term) {
                    self.acknowledge(group, &entry);
                }
            }
        }
        self.machine(id).applied.insert(group, applied);
    }

    fn acknowledge(&mut self, group: GroupId, entry: &Entry) {
        assert_eq!(entry.kind, KIND_DATA);
        self.acknowledged.push((self.now, group, entry.index));
        if self.counts_copies && entry.data.len() < 32 {
            let holds =
                |bytes: &[u8]| bytes.windows(entry.data.len()).rev().any(|window| window == entry.data);
            let copies = self
                .machines
                .values()
                .filter(|machine| machine.data.any_durable(|_, bytes| holds(bytes)))
                .count();
            assert!(copies >= 3, "an entry was acknowledged with {copies} fsynced copies");
        }
    }

    fn transmit(&mut self, from: u32, to: u32, channel: Channel, frame: &Bytes) {
        let Ok((header, notes)) = wire::decode(frame) else {
            return assert!(!self.applies, "a node sent a bad frame");
        };
        self.machine(from).header = Header { is_copy: false, echo: 0, ..header };
        *self.sent_bytes.entry(channel).or_default() += frame.len() as u64;
        self.sent_notes += notes.len() as u64;
        if self.cut.contains(&(from, to))
            || self.is_turned_away(from, to)
            || self.is_turned_away(to, from)
            || self.random.random_bool(self.mishap_chance)
        {
            return;
        }
        let mut passed = Vec::new();
        header.encode_onto(&mut passed);
        for note in
            notes.iter().filter(|note| !self.filter.as_mut().is_some_and(|filter| filter(from, to, note)))
        {
            codec::encode_onto(note, &mut passed);
        }
        let passed = Bytes::from(passed);
        for _ in 0..=u8::from(self.random.random_bool(self.mishap_chance)) {
            let held = if self.random.random_bool(self.mishap_chance) {
                ms(self.random.random_range(0..3000))
            } else {
                ms(0)
            };
            let event = Event::Peer(NodeId(from % TWIN), PeerFrame::Replica(passed.clone()));
            let detour = self.detours.get(&(from, to)).copied().unwrap_or_default();
            self.enqueue(self.one_way + detour + held, to, self.machines[&to].life, Pending::Event(event));
        }
    }

    fn is_turned_away(&self, id: u32, peer: u32) -> bool {
        let other = if id > TWIN { id - TWIN } else { id + TWIN };
        self.machines.get(&other).is_some_and(|machine| machine.replicas.is_some())
            && !self.cut.contains(&(other, peer))
            && self.keeps_twin.contains(&(id % TWIN, peer)) == (other > TWIN)
    }

    fn tell_others(&mut self, id: u32, event: fn(NodeId) -> Event) {
        let others =
            self.machines.iter().filter(|(other, _)| **other != id && !self.cut.contains(&(id, **other)));
        for (other, life) in others.map(|(other, machine)| (*other, machine.life)).collect::<Vec<_>>() {
            let detour = self.detours.get(&(id, other)).copied().unwrap_or_default();
            self.enqueue(self.one_way + detour, other, life, Pending::Event(event(NodeId(id % TWIN))));
        }
    }

    fn enqueue(&mut self, after: Duration, id: u32, life: u64, pending: Pending) {
        self.serial += 1;
        self.queue.insert((self.now + after, self.serial), (id, life, pending));
    }
}
