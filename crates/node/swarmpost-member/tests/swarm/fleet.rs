//! Storage nodes on a virtual clock and network. The test itself plays the guard, the middle and the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use rand::SeedableRng;
use swarmpost_base::{Moment, NodeId, Now, Random, ShardId, SwarmId, WallTime};
use swarmpost_disk::MemoryDisk;
use swarmpost_map::testing::{TestNetwork, node_record};
use swarmpost_map::{Map, NodeRole, Placement, Roster};
use swarmpost_member::{Member, MemoryIndex};
use swarmpost_onion::Keyring;
use swarmpost_replica::Settings;
use swarmpost_service::{Action, Context, Disks, Event, Exit, Job, JobId, Role};
use swarmpost_wire::deposits::{Change, Slip, Stock};
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::report::{CopyHealth, Order, RoleReport, ShardReport};

use crate::worker::Streams;

pub const MIDDLE: NodeId = NodeId(1000);
const DIRECTORY: [NodeId; 3] = [NodeId(2000), NodeId(2001), NodeId(2002)];
pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_hours(24);
const LATENCY: Duration = Duration::from_millis(1);
const SEGMENT_BYTES: u32 = 64 * 1024;

/// Nodes 1 to 5 start with the network's shards, and node 1 leads them. Any others start with nothing.
pub struct Fleet {
    pub now: Moment,
    pub nodes: BTreeMap<NodeId, Node>,
    pub random: Random,
    pub streams: Streams,
    pub signed: TestNetwork,
    /// How far [`Fleet::age`] has moved the running clocks past the timers.
    aged: Duration,
    /// Nodes whose frames to and from other nodes vanish.
    pub isolated: BTreeSet<NodeId>,
    /// Senders and receivers between which frames vanish.
    pub cut: BTreeSet<(NodeId, NodeId)>,
    /// Nodes that are not told of new maps.
    pub uninformed: BTreeSet<NodeId>,
    queue: BTreeMap<(Moment, u64), (NodeId, u64, Work)>,
    queued: u64,
    /// The locks that each directory node keeps for each shard.
    stocks: BTreeMap<(NodeId, ShardId), Stock>,
}

enum Work {
    Event(Event),
    Job(JobId, Job),
    /// It has had its turn on the node's uplink.
    Leave(Action),
}

pub struct Node {
    pub data: MemoryDisk,
    pub index: Arc<MemoryIndex>,
    pub keyring: Keyring,
    pub wall_at_start: WallTime,
    /// Takes effect at a start.
    pub reserve_file_bytes_max: u64,
    pub exit: Option<Exit>,
    /// Reads of the logs that were made on the node's thread, not in jobs.
    pub inline_reads: u64,
    /// After this many more jobs, one is held until [`Fleet::release_job`].
    pub holds_job_after: Option<u32>,
    pub held_job: Option<(JobId, Job)>,
    /// How long a turn takes if it leaves work undone, and a job too, as on a machine that is short of CPU.
    pub full_turn: Duration,
    /// Bytes a second, for all its frames in one queue. The node is not told how long that is.
    pub uplink: Option<u64>,
    uplink_free_at: Moment,
    network: Arc<swarmpost_map::Network>,
    runtime: MemoryDisk,
    member: Option<Member>,
    boots: u64,
    last_job: JobId,
    wake_at: Moment,
    paused_until: Moment,
    turn_ends: Moment,
}

pub fn nodes<const N: usize>(numbers: [u32; N]) -> [NodeId; N] {
    numbers.map(NodeId)
}

impl Fleet {
    pub fn new(node_count: u32) -> Self {
        Self::with_shards(node_count, 1)
    }

    pub fn with_shards(node_count: u32, shard_count: u32) -> Self {
        let mut random = Random::seed_from_u64(1);
        let mut signed = TestNetwork::new(4, node_count / 5, 5, shard_count);
        let signers = signed.network.signers().keys.clone();
        signed.change(|map, roster| {
            map.shards.iter_mut().for_each(|shard| shard.leader = NodeId(1));
            for (node, key) in DIRECTORY.into_iter().zip(signers) {
                let mut record = node_record(node, NodeRole::Directory);
                record.contact.key = key;
                roster.nodes.insert(node, record);
            }
        });
        let mut keyring = || Keyring::open(MemoryDisk::new().shared(), &mut random).unwrap();
        let streams = Streams::new(keyring());
        let node = |id| {
            let node = Node {
                data: MemoryDisk::new(),
                index: Arc::default(),
                keyring: keyring(),
                wall_at_start: WallTime(1_800_000_000_000),
                reserve_file_bytes_max: 0,
                exit: None,
                inline_reads: 0,
                holds_job_after: None,
                held_job: None,
                full_turn: Duration::ZERO,
                uplink: None,
                uplink_free_at: Moment(0),
                network: signed.network.clone(),
                runtime: MemoryDisk::new(),
                member: None,
                boots: 0,
                last_job: JobId(0),
                wake_at: Moment(0),
                paused_until: Moment(0),
                turn_ends: Moment(0),
            };
            (NodeId(id), node)
        };
        let all = (1..=node_count).map(node).collect();
        let (isolated, cut, uninformed, queue) = Default::default();
        let mut fleet = Self {
            now: Moment(1),
            nodes: all,
            random,
            streams,
            signed,
            isolated,
            cut,
            uninformed,
            queue,
            queued: 0,
            stocks: BTreeMap::new(),
            aged: Duration::ZERO,
        };
        (1..=node_count).for_each(|id| fleet.start(NodeId(id)));
        let voters = nodes([1, 2, 3, 4, 5]);
        for id in voters {
            let order =
                Order::Found { shards: (0..shard_count).map(ShardId).collect(), voters: voters.to_vec() };
            fleet.call(id, |member, cx| member.obey(cx, order));
        }
        fleet.settle(&voters);
        fleet
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    fn running(&self) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| node.member.is_some()).map(|(&id, _)| id).collect()
    }

    fn now_at(&self, id: NodeId) -> Now {
        let running = self.now + self.aged;
        Now { moment: self.now, running, wall: self.nodes[&id].wall_at_start + (running - Moment(0)) }
    }

    pub fn start(&mut self, id: NodeId) {
        let (now, peers) = (self.now_at(id), self.running());
        let node = self.nodes.get_mut(&id).unwrap();
        let disks = Disks {
            keys: MemoryDisk::new().shared(),
            data: node.data.shared(),
            runtime: node.runtime.shared(),
        };
        let settings = Settings {
            segment_bytes: SEGMENT_BYTES,
            ballast_bytes_max: node.reserve_file_bytes_max,
            ..Settings::new(id, Default::default())
        };
        node.member =
            Some(Member::with_settings(settings, now, &mut self.random, &disks, node.index.clone()).unwrap());
        node.exit = None;
        self.call(id, Member::network_changed);
        for peer in peers {
            self.post(id, Event::PeerUp(peer));
            self.post(peer, Event::PeerUp(id));
        }
    }

    pub fn kill(&mut self, id: NodeId) {
        let node = self.node(id);
        node.member = None;
        node.boots += 1;
        self.streams.member_lost(id);
        self.running().into_iter().for_each(|peer| self.post(peer, Event::PeerDown(id)));
    }

    /// Freezes a node. What is sent to it meanwhile arrives afterwards.
    pub fn pause(&mut self, id: NodeId, duration: Duration) {
        self.run_until("the node has taken all that is on its way", |fleet| fleet.queue.is_empty());
        let until = self.now + duration;
        (self.node(id).paused_until, self.node(id).wake_at) = (until, until);
    }

    /// Kills a node, and forgets what proves that its disk is not behind.
    pub fn power_off(&mut self, id: NodeId) {
        self.kill(id);
        self.node(id).data.power_cut();
        self.node(id).runtime.wipe();
    }

    pub fn change(&mut self, edit: impl FnOnce(&mut Map, &mut Roster)) {
        self.signed.change(edit);
        self.inform();
    }

    pub fn inform(&mut self) {
        for id in self.nodes.keys().copied().filter(|id| !self.uninformed.contains(id)).collect::<Vec<_>>() {
            self.node(id).network = self.signed.network.clone();
            self.call(id, Member::network_changed);
        }
    }

    pub fn begin_move(&mut self, target: &[NodeId]) {
        self.change(|_, roster| roster.shards[0].target = target.to_vec());
    }

    /// Does the directory's part: waits for the new voters to report, and then publishes that.
    pub fn finish_move(&mut self, target: &[NodeId]) {
        self.run_until("the move ends", |fleet| target.iter().all(|&id| fleet.is_voter_among(id, target)));
        let config_index = self.copy(target[0]).unwrap().config_index;
        self.change(|map, roster| {
            map.swarms.insert(SwarmId(0), target.to_vec());
            map.shards[0] = Placement { swarm: SwarmId(0), leader: target[0] };
            (roster.shards[0].holders, roster.shards[0].config_index) = (target.to_vec(), config_index);
        });
        self.settle(target);
    }

    pub fn move_to(&mut self, target: &[NodeId]) {
        self.begin_move(target);
        self.finish_move(target);
    }

    /// Does the directory's part in giving up what `members` lack of shard 0.
    pub fn accept_loss(&mut self, members: &[NodeId]) {
        let history = self.signed.network.version + 1;
        let best = members.iter().filter_map(|&id| Some((self.copy(id)?.last_usable?, id))).max();
        let founder = best.map(|(_, id)| swarmpost_map::Founder::FromCopy(id));
        self.change(|_, roster| {
            let plan = &mut roster.shards[0];
            (plan.history, plan.config_index, plan.founder) = (history, 0, founder);
        });
        for &id in members {
            self.call(id, |member, cx| member.obey(cx, Order::AcceptLoss { shard: ShardId(0) }));
        }
    }

    pub fn is_voter_among(&self, id: NodeId, voters: &[NodeId]) -> bool {
        self.copy(id).is_some_and(|copy| {
            copy.health == CopyHealth::Current
                && !copy.joint
                && BTreeSet::from_iter(&copy.voters) == BTreeSet::from_iter(voters)
        })
    }

    /// Waits until `members` are current, and the first of them leads.
    pub fn settle(&mut self, members: &[NodeId]) {
        self.run_until("the swarm settles", |fleet| {
            members.iter().all(|&id| fleet.copy(id).is_some_and(|copy| copy.health == CopyHealth::Current))
                && fleet.copy(members[0]).is_some_and(|copy| copy.leads_in_term.is_some())
        });
        self.run_for(SECOND / 5);
    }

    pub fn report(&self, id: NodeId) -> Option<RoleReport> {
        Some(self.nodes[&id].member.as_ref()?.report(self.now_at(id)))
    }

    pub fn copy(&self, id: NodeId) -> Option<ShardReport> {
        self.report(id)?.shards.pop()
    }

    pub fn metric(&self, id: NodeId, name: &str) -> u64 {
        self.report(id).unwrap().metrics.into_iter().find(|(metric, _)| metric == name).unwrap().1
    }

    /// Moves every clock but the timers' on, as if that much time had passed quietly, and lets the leader notice.
    pub fn age(&mut self, by: Duration) {
        self.run_for(61 * SECOND);
        self.aged += by;
        self.run_for(122 * SECOND);
    }

    pub fn release_job(&mut self, id: NodeId) {
        let (job, work) = self.node(id).held_job.take().unwrap();
        self.enqueue(id, Work::Job(job, work));
    }

    pub fn post(&mut self, to: NodeId, event: Event) {
        self.enqueue(to, Work::Event(event));
    }

    fn enqueue(&mut self, to: NodeId, work: Work) {
        self.queued += 1;
        let run_time = if matches!(work, Work::Job(..)) { self.nodes[&to].full_turn } else { Duration::ZERO };
        let at = self.now.max(self.nodes[&to].paused_until) + LATENCY + run_time;
        self.queue.insert((at, self.queued), (to, self.nodes[&to].boots, work));
    }

    fn call(&mut self, id: NodeId, work: impl FnOnce(&mut Member, &mut Context<'_>)) {
        let (now, mut out) = (self.now_at(id), Vec::new());
        let node = self.nodes.get_mut(&id).unwrap();
        let Some(member) = &mut node.member else { return };
        node.wake_at = self.now.max(node.turn_ends);
        let reads = node.data.read_count();
        let (network, keyring, last_job) = (&node.network, &mut node.keyring, &mut node.last_job);
        work(
            member,
            &mut Context { now, me: id, network, keyring, random: &mut self.random, last_job, out: &mut out },
        );
        node.inline_reads += node.data.read_count() - reads;
        out.into_iter().for_each(|action| self.emit(id, action));
    }

    fn emit(&mut self, from: NodeId, action: Action) {
        let node = self.nodes.get_mut(&from).unwrap();
        let (Some(rate), Action::Send(_, _, frame)) = (node.uplink, &action) else {
            return self.act(from, action);
        };
        let bytes = swarmpost_base::codec::encoded_len(frame) as u64;
        node.uplink_free_at =
            node.uplink_free_at.max(self.now) + Duration::from_micros(bytes * 1_000_000 / rate);
        self.queued += 1;
        self.queue.insert((node.uplink_free_at, self.queued), (from, node.boots, Work::Leave(action)));
    }

    fn act(&mut self, from: NodeId, action: Action) {
        match action {
            Action::Send(MIDDLE, _, PeerFrame::Back(circuit, back)) => {
                if let Some(credit) = self.streams.receive(circuit, back) {
                    self.post(from, Event::Peer(MIDDLE, PeerFrame::Forward(circuit, credit)));
                }
            }
            Action::Send(to, _, PeerFrame::Deposits(slip)) => {
                let Slip { shard, ticket, body: Change { add, remove } } = Slip::decode(&slip).unwrap();
                let stock = self.stocks.entry((to, shard)).or_default();
                stock.deposits.0.retain(|deposit| !remove.contains(deposit));
                stock.deposits.0.extend(add);
                let answer = Slip { shard, ticket, body: stock.clone() };
                self.post(from, Event::Peer(to, answer.frame()));
            }
            // What the map's middles are told, which have no part here.
            Action::Send(to, _, PeerFrame::Member(_)) if !self.nodes.contains_key(&to) => {}
            Action::Send(to, ..) if self.isolated.contains(&from) != self.isolated.contains(&to) => {}
            Action::Send(to, ..) if self.cut.contains(&(from, to)) => {}
            Action::Send(to, ..) if self.nodes[&to].member.is_none() => self.post(from, Event::PeerDown(to)),
            Action::Send(to, _, frame) => self.post(to, Event::Peer(from, frame)),
            Action::Job(id, job) => match self.node(from).holds_job_after.take() {
                Some(0) => self.node(from).held_job = Some((id, job)),
                after => {
                    self.node(from).holds_job_after = after.map(|jobs| jobs - 1);
                    self.enqueue(from, Work::Job(id, job));
                }
            },
            Action::Exit(exit) => {
                self.kill(from);
                self.node(from).exit = Some(exit);
            }
            _ => panic!("a member does nothing else"),
        }
    }

    /// Runs everything that is due at the next moment, unless that is after `limit`.
    fn step(&mut self, limit: Moment) {
        let timers = self.nodes.values().filter(|node| node.member.is_some()).map(|node| node.wake_at);
        let next = timers.chain(self.queue.keys().next().map(|&(at, _)| at)).fold(limit, Moment::min);
        self.now = next.max(Moment(self.now.0 + 1));
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (to, boots, work) = entry.remove();
            if self.nodes[&to].boots == boots {
                let event = match work {
                    Work::Event(event) => event,
                    Work::Job(id, job) => Event::JobDone(id, job()),
                    Work::Leave(action) => {
                        self.act(to, action);
                        continue;
                    }
                };
                self.call(to, |member, cx| member.handle(cx, event));
            }
        }
        for id in self.running() {
            if self.nodes[&id].wake_at <= self.now {
                let mut wake_at = self.now;
                self.call(id, |member, cx| wake_at = member.flush(cx));
                if wake_at <= self.now {
                    wake_at = self.now + self.nodes[&id].full_turn;
                    self.node(id).turn_ends = wake_at;
                }
                self.node(id).wake_at = wake_at;
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.now < until {
            self.step(until);
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let until = self.now + 120 * SECOND;
        while !done(self) {
            let copies = || self.nodes.keys().map(|&id| (id, self.copy(id))).collect::<Vec<_>>();
            assert!(self.now < until, "gave up waiting until {what}: {:?}", copies());
            self.step(until);
        }
    }
}
