//! Random runs. A seed chooses a network, the kinds of fault that it suffers, and when.

mod disasters;
mod storm;
mod traffic;

use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{cell::Cell, fmt, ops::Range, sync::Mutex, sync::Once, thread};

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_map::{NodeRole, Policy};

use crate::{Layout, World};
use {storm::Storm, traffic::Traffic};

/// In seeds from here on, members have more shards than slots, and half of the seeds give each a disk that does one thing at a time.
const PACED_SEEDS: u64 = 1 << 40;

const HOUR: Duration = Duration::from_hours(1);
/// How long after its time mail may still be served.
const EXPIRY_TIME_MAX: Duration = Duration::from_secs(30);
const DELETION_TIME_MAX: Duration = Duration::from_secs(120);

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// How one seed went.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// The first broken promise, panic or failure to heal.
    pub failure: Option<String>,
    /// What it did.
    pub totals: Totals,
    /// See [`World::trace_digest`].
    pub trace_digest: u64,
}

/// What one or more seeds did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Time simulated, without leaps.
    pub simulated: Duration,
    /// Faults injected.
    pub faults: u64,
    /// Acknowledgments checked.
    pub acknowledgments: u64,
    /// Pages checked.
    pub pages: u64,
}

/// How many seeds went.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many ran.
    pub seeds: u64,
    /// Those that failed, in order.
    pub failures: Vec<Outcome>,
    /// What they all did.
    pub totals: Totals,
    /// How long that really took.
    pub took: Duration,
}

/// Runs `seeds` on every core, and shows each outcome to `on_outcome` as it comes.
pub fn run_seeds(seeds: Range<u64>, on_outcome: impl Fn(&Outcome) + Sync) -> Summary {
    run_all(simulate, seeds, on_outcome)
}

/// The same for stories of groups.
pub fn run_group_seeds(seeds: Range<u64>, on_outcome: impl Fn(&Outcome) + Sync) -> Summary {
    run_all(crate::groups::simulate, seeds, on_outcome)
}

fn run_all(story: fn(u64) -> Outcome, seeds: Range<u64>, on_outcome: impl Fn(&Outcome) + Sync) -> Summary {
    let (started, taken, summary) = (Instant::now(), AtomicU64::new(0), Mutex::new(Summary::default()));
    let next =
        || seeds.start.checked_add(taken.fetch_add(1, Ordering::Relaxed)).filter(|seed| *seed < seeds.end);
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(outcome) = next().map(|seed| run_one(story, seed)) {
                    on_outcome(&outcome);
                    summary.lock().expect("adding never panics").add(outcome);
                }
            });
        }
    });
    let mut summary = summary.into_inner().expect("adding never panics");
    summary.failures.sort_by_key(|outcome| outcome.seed);
    Summary { took: started.elapsed(), ..summary }
}

/// Runs one seed. The same build always gives the same outcome.
pub fn run_seed(seed: u64) -> Outcome {
    run_one(simulate, seed)
}

fn run_one(story: fn(u64) -> Outcome, seed: u64) -> Outcome {
    name_seeds_in_panics();
    RUNNING_SEED.set(Some(seed));
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| story(seed)));
    RUNNING_SEED.set(None);
    outcome.unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Outcome {
            seed,
            failure: Some(format!("panic: {}", message.unwrap_or_default())),
            ..Outcome::default()
        }
    })
}

/// A release build aborts on a panic, so the seed has to be named before that.
fn name_seeds_in_panics() {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if let Some(seed) = RUNNING_SEED.get() {
                eprintln!("seed {seed} panicked");
            }
            report(panic);
        }));
    });
}

fn simulate(seed: u64) -> Outcome {
    let random = &mut Random::seed_from_u64(!seed);
    let mut layout = choose_layout(random);
    if seed >= PACED_SEEDS {
        (layout.is_always_paced, layout.shards) = (true, random.random_range(6..=24));
    }
    let mut world = World::found(seed, layout, true);
    if seed >= PACED_SEEDS && random.random_bool(0.5) {
        for node in world.nodes(NodeRole::Storage) {
            world.limit_fsyncs(node, random.random_range(100..1000));
        }
    }
    let mut faults = 0;
    if world.failure.is_none() {
        world.note(format_args!("{:?}", world.layout));
        let (mut storm, mut traffic) = (Storm::new(&mut world), Traffic::new(&mut world));
        let ages = world.layout.policy.retention > HOUR && world.random.random_bool(0.1);
        let policy = &world.layout.policy;
        let is_patient = policy.retention > HOUR && policy.replace_after == Policy::default().replace_after;
        faults += u64::from(is_patient && disasters::perhaps_strike(&mut world, &mut traffic, &mut storm));
        for _ in 0..if world.random.random_bool(0.2) { 2 } else { 1 } {
            storm.rage(&mut world, &mut traffic);
            traffic.hang_up(&mut world);
            storm.clear_up(&mut world);
            world.heal();
        }
        if ages {
            outlive_retention(&mut world, &mut traffic, storm.damages_indexes());
        }
        faults += storm.faults;
    }
    let (acknowledgments, pages) = (world.ledger.acknowledgments, world.ledger.pages);
    let totals = Totals { simulated: world.elapsed, faults, acknowledgments, pages };
    Outcome { seed, totals, trace_digest: world.trace_digest(), failure: world.failure }
}

/// Mostly one small swarm, because that is where the hard schedules are and it is cheap.
fn choose_layout(random: &mut Random) -> Layout {
    let (storage, shards) = match random.random_range(0..20) {
        0..10 => (5, 1),
        10..12 => (5, 3),
        12..15 => (6, 1),
        15..18 => (7, random.random_range(1..=2)),
        _ => (random.random_range(9..=11), random.random_range(2..=4)),
    };
    let mut policy = Policy::default();
    if random.random_bool(0.2) {
        policy.retention = Duration::from_secs(random.random_range(2..8));
    }
    if random.random_bool(0.1) {
        policy.replace_after = Duration::from_secs(random.random_range(2..6));
    }
    if random.random_bool(0.3) {
        policy.copy_bytes_per_second = 20_000;
    }
    let mut up_to = |choices: [u64; 3]| {
        Duration::from_micros(100)..Duration::from_millis(choices[random.random_range(0..3)])
    };
    let (node_delay, link_delay, disk_delay) = (up_to([1, 3, 25]), up_to([2, 20, 150]), up_to([1, 5, 40]));
    let directory = if random.random_bool(0.1) { 5 } else { 3 };
    Layout { directory, storage, shards, policy, node_delay, link_delay, disk_delay, ..Layout::default() }
}

/// Lets fourteen days pass in leaps. The ledger objects if anything expires early, and in the end it all must.
fn outlive_retention(world: &mut World, traffic: &mut Traffic, has_damaged_indexes: bool) {
    let retention = world.layout.policy.retention;
    let counts: Vec<_> =
        traffic.mailboxes.iter().map(|mailbox| world.ledger.account(mailbox.id).highest_number).collect();
    // A leader that rebuilds its index forgets the time since its last stamp, which here can be a whole leap.
    let forgotten = has_damaged_indexes.then_some(retention);
    for leap in [HOUR, retention / 2, retention / 2 - 2 * HOUR, 4 * HOUR].into_iter().chain(forgotten) {
        world.leap(leap);
        for _ in 0..4 {
            traffic.act(world);
            world.run(Duration::from_millis(500));
        }
        world.settle();
    }
    traffic.hang_up(world);
    for (mailbox, count) in traffic.mailboxes.iter().zip(counts) {
        world.wait_for("old mail to expire", EXPIRY_TIME_MAX, |world| {
            world.run(Duration::from_millis(500));
            world.read_everywhere(mailbox).iter().all(|fetched| fetched.expired >= count)
        });
    }
    world.heal();
    // With no more mail, nothing fills the last segment, and it must go all the same.
    let letters: Vec<_> = traffic.mailboxes.iter().flat_map(|mailbox| world.save_many(mailbox, 1)).collect();
    world.wait_for("an idle shard to delete its expired mail", DELETION_TIME_MAX, |world| {
        world.run(Duration::from_secs(5));
        world.leap(retention / 4);
        letters.iter().all(|id| world.holders(*id).is_empty())
    });
}

impl Summary {
    fn add(&mut self, outcome: Outcome) {
        self.seeds += 1;
        self.totals.simulated += outcome.totals.simulated;
        self.totals.faults += outcome.totals.faults;
        self.totals.acknowledgments += outcome.totals.acknowledgments;
        self.totals.pages += outcome.totals.pages;
        self.failures.extend(outcome.failure.is_some().then_some(outcome));
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { simulated, faults, acknowledgments, pages } = self;
        write!(
            f,
            "{} simulated seconds, {faults} faults, {acknowledgments} acknowledgments, {pages} pages",
            simulated.as_secs()
        )
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.failure {
            Some(failure) => write!(f, "seed {} failed {failure}", self.seed),
            None => write!(f, "seed {} passed: {}", self.seed, self.totals),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let passed = self.seeds - self.failures.len() as u64;
        write!(f, "{passed} of {} seeds passed in {:.1?}: {}", self.seeds, self.took, self.totals)
    }
}
