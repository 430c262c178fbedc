//! The world, its clock and its queue of things to come.

use std::collections::BTreeMap;
use std::{ops::Range, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng};
use swarmpost_base::{NodeId, Random, ShardId, SigningKey, WallTime};
use swarmpost_map::{Genesis, Network, NodeRole, Policy};
use tracing_subscriber::EnvFilter;

use crate::{
    calls::Calls, clones::Clones, ledger::Ledger, liars::Liars, links::Links, maps::Maps, network::Wires,
    node::Node, operator::Operator, probe::Probe, radio::Airwaves, worker::Device,
};

/// The true date when a world begins.
const BEGINNING: WallTime = WallTime(1_800_000_000_000);
const FOUNDING_TIME_MAX: Duration = Duration::from_secs(60);
/// How often [`World::run_until`] looks.
const LOOK_GAP: Duration = Duration::from_millis(1);
/// The longest between two looks, where the real transport may have something to say.
const RADIO_LOOK_GAP: Duration = Duration::from_millis(10);

/// What a world starts with. Nodes are numbered from 1: the directory, then relays, then storage, each on its own host.
#[derive(Clone, Debug)]
pub struct Layout {
    /// Directory nodes.
    pub directory: usize,
    /// Relays.
    pub relays: usize,
    /// Storage nodes.
    pub storage: usize,
    /// Sites, or 0 for none. Directory nodes are dealt to them in turn, and the others in blocks.
    pub sites: usize,
    /// Shards.
    pub shards: u32,
    /// The network's settings.
    pub policy: Policy,
    /// Small, so that a little mail fills several segments.
    pub segment_bytes: u32,
    /// How many jumps of its term a member's log remembers, if not as many as a real one.
    pub jumps_kept: Option<usize>,
    /// The free space below which a member calls its disk full.
    pub reserve_bytes: u64,
    /// One way between nodes.
    pub node_delay: Range<Duration>,
    /// One way between a worker and its guard.
    pub link_delay: Range<Duration>,
    /// For each job on a disk.
    pub disk_delay: Range<Duration>,
    /// Whether members pace their shards' elections, returns and chores, as if they had hundreds and the slowest disks.
    pub is_always_paced: bool,
}

impl Default for Layout {
    /// The smallest network, with one shard.
    fn default() -> Self {
        Self {
            directory: 3,
            relays: 6,
            storage: 5,
            sites: 0,
            shards: 1,
            policy: Policy::default(),
            segment_bytes: 4096,
            jumps_kept: None,
            reserve_bytes: 64 * 1024,
            node_delay: Duration::from_micros(100)..Duration::from_millis(2),
            link_delay: Duration::from_millis(5)..Duration::from_millis(20),
            disk_delay: Duration::from_micros(200)..Duration::from_millis(3),
            is_always_paced: false,
        }
    }
}

type Happening = Box<dyn FnOnce(&mut World)>;

/// A whole network and everyone who uses it.
pub struct World {
    pub(crate) layout: Layout,
    pub(crate) random: Random,
    pub(crate) genesis: Genesis,
    /// The newest that any node has verified.
    pub(crate) network: Arc<Network>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) clones: Clones,
    pub(crate) wires: Wires,
    pub(crate) calls: Calls,
    pub(crate) links: Links,
    pub(crate) liars: Liars,
    pub(crate) airwaves: Option<Airwaves>,
    pub(crate) operator: Operator,
    pub(crate) probes: Vec<Probe>,
    pub(crate) devices: Vec<Device>,
    pub(crate) ledger: Ledger,
    pub(crate) trusts_disks: bool,
    pub(crate) maps: Maps,
    /// The shards whose first history the operator has given up.
    pub(crate) accepted_losses: Vec<ShardId>,
    /// Time that has been simulated.
    pub(crate) elapsed: Duration,
    /// Time that has been leapt over.
    leapt: Duration,
    queue: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
    trace_digest: u64,
    seed: u64,
    /// Whether a failure is kept for the caller instead of panicking.
    keeps_failure: bool,
    pub(crate) failure: Option<String>,
}

impl World {
    /// Founds a network and runs it until it is ready.
    pub fn new(seed: u64, layout: Layout) -> Self {
        Self::found(seed, layout, false)
    }

    pub(crate) fn found(seed: u64, layout: Layout, keeps_failure: bool) -> Self {
        let mut world = Self::unstarted(seed, layout);
        world.keeps_failure = keeps_failure;
        world.all_nodes().into_iter().for_each(|node| world.start(node));
        world.wait_for_status("the network to be founded", FOUNDING_TIME_MAX, |status| status.ready);
        world
    }

    /// A network whose nodes have yet to be started, for tests of the founding itself.
    pub fn unstarted(seed: u64, layout: Layout) -> Self {
        if let Ok(filter) = EnvFilter::try_from_default_env() {
            let printer = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false);
            // Only a process's first world can install it.
            printer.with_test_writer().try_init().ok();
        }
        let mut random = Random::seed_from_u64(seed);
        let counts = [
            (NodeRole::Directory, layout.directory),
            (NodeRole::Relay, layout.relays),
            (NodeRole::Storage, layout.storage),
        ];
        let roles = counts.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        let mut nodes: Vec<_> =
            roles.zip(1..).map(|(role, number)| Node::new(NodeId(number), role, &mut random)).collect();
        crate::sites::deal(&mut nodes, layout.sites);
        let operator = SigningKey::generate(&mut random);
        let cards = nodes.iter().map(|node| node.card.clone()).collect();
        let mut genesis =
            Genesis::new(&operator, random.random(), layout.shards, cards).expect("a valid layout");
        genesis.policy = layout.policy.clone();
        Self {
            network: Arc::new(genesis.blank()),
            operator: Operator::new(operator),
            ledger: Ledger::new(layout.policy.retention),
            clones: Clones::default(),
            trusts_disks: false,
            maps: Maps::default(),
            accepted_losses: Vec::new(),
            wires: Wires::default(),
            calls: Calls::default(),
            links: Links::default(),
            liars: Liars::default(),
            airwaves: None,
            probes: Vec::new(),
            devices: Vec::new(),
            elapsed: Duration::ZERO,
            leapt: Duration::ZERO,
            queue: BTreeMap::new(),
            scheduled: 0,
            trace_digest: 0,
            keeps_failure: false,
            failure: None,
            layout,
            random,
            genesis,
            nodes,
            seed,
        }
    }

    /// The true time since the world began.
    pub fn time(&self) -> Duration {
        self.elapsed + self.leapt
    }

    /// The true date.
    pub fn wall(&self) -> WallTime {
        BEGINNING + self.time()
    }

    /// The newest network that any relay or storage node has verified.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Sums up when each thing happened. Two runs of one seed give the same number.
    pub fn trace_digest(&self) -> u64 {
        self.trace_digest
    }

    /// Lets `duration` pass.
    pub fn run(&mut self, duration: Duration) {
        let end = self.elapsed + duration;
        while self.failure.is_none() {
            if self.run_airwaves(self.next_due(end)) {
                continue;
            }
            let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) else { break };
            let ((at, number), happening) = next.remove_entry();
            self.elapsed = at;
            self.trace_digest =
                (self.trace_digest.rotate_left(5) ^ number).wrapping_add(at.as_nanos() as u64);
            happening(self);
        }
        self.elapsed = end;
    }

    /// Runs until `done`, for at most `limit`, and says whether it came true.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.elapsed + limit;
        while !done(self) {
            if self.elapsed >= end || self.failure.is_some() {
                return false;
            }
            let next = self.next_due(if self.airwaves.is_some() {
                end.min(self.elapsed + RADIO_LOOK_GAP)
            } else {
                end
            });
            self.run(next.saturating_sub(self.elapsed).max(LOOK_GAP));
        }
        true
    }

    fn next_due(&self, at_latest: Duration) -> Duration {
        self.queue.first_key_value().map_or(at_latest, |((at, _), _)| at_latest.min(*at))
    }

    /// As [`World::run_until`], but running out of time is a failure.
    pub fn wait_for(&mut self, what: &str, limit: Duration, done: impl FnMut(&mut Self) -> bool) {
        if !self.run_until(limit, done) {
            self.fail(format!("waited {limit:?} for {what}\n{}", self.describe()));
        }
    }

    /// Moves every clock on at once, as if all machines had stalled for `duration`. It is how days pass.
    pub fn leap(&mut self, duration: Duration) {
        self.note(format_args!("leap {duration:?}"));
        self.leapt += duration;
        self.airwaves.iter_mut().for_each(|airwaves| airwaves.leap(duration));
        self.nodes.iter_mut().for_each(|node| node.has_stalled = true);
        self.machines().into_iter().for_each(|node| self.schedule_step(node, Duration::ZERO));
        self.workers().for_each(|worker| self.schedule_worker(worker, Duration::ZERO));
    }

    /// Has `happening` run after `delay`.
    pub fn after(&mut self, delay: Duration, happening: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        self.queue.insert((self.elapsed + delay, self.scheduled), Box::new(happening));
    }

    /// The world's generator, for choices that should replay with it.
    pub fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    pub(crate) fn draw(&mut self, range: Range<Duration>) -> Duration {
        if range.is_empty() { range.start } else { self.random.random_range(range) }
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.get(self.random.random_range(0..choices.len().max(1))).cloned()
    }

    pub(crate) fn note(&self, what: std::fmt::Arguments<'_>) {
        if self.failure.is_none() {
            tracing::info!("{:.6} {what}", self.elapsed.as_secs_f64());
        }
    }

    /// Records a broken promise, which stops the world.
    pub(crate) fn fail(&mut self, what: String) {
        let failure = format!("at {:.6} s: {what}", self.elapsed.as_secs_f64());
        assert!(self.keeps_failure, "seed {} {failure}", self.seed);
        self.failure.get_or_insert(failure);
    }

    pub(crate) fn check(&mut self, verdict: Result<(), String>) {
        if let Err(what) = verdict {
            self.fail(what);
        }
    }
}
