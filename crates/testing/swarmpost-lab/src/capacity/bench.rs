//! What every benchmark shares: the split of cores, the measured window, and the figures.

use std::{
    fmt,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rustix::process::Pid;
use swarmpost_history::Spread;
use tempfile::TempDir;
use tokio::{task::spawn_blocking, time::sleep_until};

use crate::{plan::zipf_weight, process};

pub const MAILBOXES: usize = 10_000;
const SERVER_CORES: usize = 8;
const LOAD_CORES_MAX: usize = 16;
/// Time for connections to open and queues to fill, before anything counts.
pub const WARMUP: Duration = Duration::from_secs(3);
/// How long after the window answers are still waited for.
pub const LAST_ANSWER_WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Bench {
    /// How long to measure
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=3600), default_value_t = 8)]
    pub seconds: u32,
    /// Where the servers keep their data while they run. It must be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
}

/// The measured time.
#[derive(Clone, Copy)]
pub struct Window {
    pub from: Instant,
    pub to: Instant,
}

/// What one connection, or all of them, saw.
#[derive(Default)]
pub struct Counts {
    /// Requests made in the window.
    pub offered: u64,
    /// Requests that fell due in it while their connection had no room for more.
    pub unsent: u64,
    /// The wait, in seconds, of each request that succeeded in it.
    pub waits: Vec<f64>,
    pub pushed_back: u64,
    /// Requests, at any time, that a node reset. [`super::resets`] judges them.
    pub lost: u64,
    /// Requests, at any time, that got a wrong answer or none.
    pub failed: u64,
    pub first_failure: Option<String>,
}

/// The load's threads.
pub struct Running(Vec<thread::JoinHandle<Result<Vec<Counts>>>>);

pub struct Figures {
    pub per_second: f64,
    seconds: f64,
    pub counts: Counts,
    /// For each group of servers.
    cpu_seconds: Vec<(String, f64)>,
    peak_memory_bytes: u64,
    load_cpu_seconds: f64,
}

impl Bench {
    /// The servers' cores and the load's. A small machine is split in half.
    pub fn cores(&self) -> Result<(Vec<usize>, Vec<usize>)> {
        let mut servers = process::allowed_cores()?;
        ensure!(servers.len() >= 2, "a benchmark needs two cores at least");
        let mut load = servers.split_off(SERVER_CORES.min(servers.len() / 2));
        load.truncate(LOAD_CORES_MAX);
        Ok((servers, load))
    }

    pub fn scratch(&self) -> Result<TempDir> {
        let folder = std::path::absolute(&self.dir)?;
        TempDir::with_prefix_in("swarmpost-bench-", &folder)
            .with_context(|| format!("cannot write in {}", folder.display()))
    }

    /// Starts `connections` copies of `load`, spread over the load's cores.
    pub fn spawn<Load: Future<Output = Result<Counts>>>(
        &self,
        connections: usize,
        load: impl Fn(usize) -> Load + Clone + Send + 'static,
    ) -> Result<Running> {
        let (_, cores) = self.cores()?;
        let spawn = |first: usize| {
            let (cores, load) = (cores.clone(), load.clone());
            thread::spawn(move || {
                process::pin_thread(&cores)?;
                let loads = (first..connections).step_by(cores.len()).map(load);
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(futures_util::future::try_join_all(loads))
            })
        };
        Ok(Running((0..cores.len()).map(spawn).collect()))
    }

    /// Runs `connections` copies of `load`, and reads the servers' CPU around the window.
    pub async fn measure<Load: Future<Output = Result<Counts>>>(
        &self,
        servers: &[(String, Vec<Pid>)],
        connections: usize,
        load: impl Fn(usize, Window) -> Load + Clone + Send + 'static,
    ) -> Result<Figures> {
        let from = Instant::now() + WARMUP;
        let window = Window { from, to: from + Duration::from_secs(self.seconds.into()) };
        let running = self.spawn(connections, move |connection| load(connection, window))?;

        let read_cpu = || {
            let groups = servers.iter().map(|(_, pids)| pids.iter().copied().map(process::cpu_seconds).sum());
            (groups.collect::<Vec<f64>>(), process::cpu_seconds(rustix::process::getpid()))
        };
        sleep_until(window.from.into()).await;
        let before = read_cpu();
        sleep_until(window.to.into()).await;
        let after = read_cpu();

        let counts = running.counts().await?;
        let seconds = f64::from(self.seconds);
        Ok(Figures {
            per_second: counts.waits.len() as f64 / seconds,
            seconds,
            counts,
            cpu_seconds: servers
                .iter()
                .zip(after.0.iter().zip(before.0))
                .map(|((name, _), (after, before))| (name.clone(), after - before))
                .collect(),
            peak_memory_bytes: servers
                .iter()
                .flat_map(|(_, pids)| pids)
                .copied()
                .map(process::peak_memory_bytes)
                .sum(),
            load_cpu_seconds: after.1 - before.1,
        })
    }
}

/// Picks mailboxes with a Zipf skew of 1.
pub fn recipients() -> WeightedIndex<f64> {
    WeightedIndex::new((0..MAILBOXES).map(|rank| zipf_weight(rank, 1.0))).expect("the weights are positive")
}

impl Window {
    pub fn is_open(&self) -> bool {
        (self.from..self.to).contains(&Instant::now())
    }

    pub fn is_over(&self) -> bool {
        Instant::now() >= self.to
    }

    pub fn deadline(&self) -> tokio::time::Instant {
        (self.to + LAST_ANSWER_WAIT).into()
    }
}

impl Running {
    /// Waits for the load to end.
    pub async fn counts(self) -> Result<Counts> {
        let mut counts = Counts::default();
        for thread in self.0 {
            let joined = spawn_blocking(|| thread.join().expect("the load does not panic"));
            joined.await??.into_iter().for_each(|more| counts.add(more));
        }
        Ok(counts)
    }
}

impl Counts {
    /// Whether requests succeeded, and none got a wrong answer.
    pub fn is_clean(&self) -> bool {
        self.failed == 0 && !self.waits.is_empty()
    }

    pub fn fail(&mut self, why: impl FnOnce() -> String) {
        self.failed += 1;
        self.first_failure.get_or_insert_with(why);
    }

    fn add(&mut self, other: Self) {
        self.offered += other.offered;
        self.unsent += other.unsent;
        self.waits.extend(other.waits);
        self.pushed_back += other.pushed_back;
        self.lost += other.lost;
        self.failed += other.failed;
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }
}

impl fmt::Display for Figures {
    /// Two lines of `name=value`, the main figures last.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { offered, unsent, pushed_back, lost, failed, .. } = self.counts;
        let micros_each = |seconds: f64| seconds * 1e6 / self.counts.waits.len() as f64;
        let total: f64 = self.cpu_seconds.iter().map(|(_, seconds)| seconds).sum();
        write!(
            f,
            "offered_per_second={:.0} unsent={unsent} pushed_back={pushed_back} lost={lost} failed={failed}",
            offered as f64 / self.seconds
        )?;
        self.cpu_seconds
            .iter()
            .try_for_each(|(name, seconds)| write!(f, " {name}_us={:.0}", micros_each(*seconds)))?;
        writeln!(
            f,
            " server_cores={:.1} load_cores={:.1}",
            total / self.seconds,
            self.load_cpu_seconds / self.seconds
        )?;
        let (p50, p99) = Spread::of(self.counts.waits.iter().copied())
            .map_or((f64::NAN, f64::NAN), |waits| (waits.p50, waits.p99));
        write!(
            f,
            "per_second={:.0} cpu_us={:.0} p50_ms={:.1} p99_ms={:.1} peak_memory_mb={}",
            self.per_second,
            micros_each(total),
            p50 * 1e3,
            p99 * 1e3,
            self.peak_memory_bytes / 1_000_000
        )
    }
}
