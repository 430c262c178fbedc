//! One swarm of five with a deep store, against the same swarm when it was empty.

use std::time::Instant;

use anyhow::{Result, ensure};
use swarmpost_base::NodeId;
use swarmpost_history::Spread;
use swarmpost_local::Plan;
use swarmpost_map::{NodeRole, Policy};
use tokio::time::{Duration, sleep};

use super::{
    idle,
    trial::{STEP_LIMIT, Setup, Trial, is_calm, join, votes},
};
use crate::{
    capacity::{
        gauges::{disk_bytes, evict, load_average, megabytes, metric},
        load::Pace,
    },
    process,
};

/// Long enough for leaders to go back to where the map wants them.
const SETTLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many messages to store. Six copies of them must fit under `--dir`
    #[arg(long, default_value_t = 2_300_000)]
    messages: u64,
    /// The size of each
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=128 * 1024), default_value_t = 1500)]
    bytes: u32,
    /// The requests a second whose waits are measured
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000), default_value_t = 500)]
    rate: u32,
    /// The bytes a second at which each member sends copies
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..), default_value_t = Policy::default().copy_bytes_per_second)]
    pace: u64,
    #[command(flatten)]
    setup: Setup,
}

pub async fn main(Arguments { messages, bytes, rate, pace, setup }: Arguments) -> Result<()> {
    let seconds = setup.bench.seconds;
    let policy = Policy { copy_bytes_per_second: pace, ..Policy::default() };
    let mut trial = setup.trial(&Plan { policy, ..Plan::new(*Plan::NODES.start()) }, bytes).await?;
    let empty_send = trial.probe("empty send", trial.sends.clone(), rate).await?;
    let empty_fetch = trial.probe("empty fetch", trial.reads(), rate).await?;

    trial.fill(messages).await?;
    trial.audit().await?;
    let deep_send = trial.probe("deep send", trial.sends.clone(), rate).await?;
    compare("deep send to empty", deep_send, empty_send);
    compare("deep fetch to empty", trial.probe("deep fetch", trial.reads(), rate).await?, empty_fetch);
    trial.members().into_iter().try_for_each(|member| evict(trial.rig.network.node(member)))?;
    compare("evicted fetch to empty", trial.probe("evicted fetch", trial.reads(), rate).await?, empty_fetch);
    show_store(&mut trial)?;
    idle::measure(&mut trial.rig, seconds).await?;

    for member in trial.members() {
        restart(&mut trial, member).await?;
    }
    let before = trial.probe("send before the join", trial.sends.clone(), rate).await?;
    compare("send during the join to before", fill_new_member(&mut trial, rate).await?, before);
    trial.probe("fetch from all six", trial.reads(), rate).await?;
    trial.audit().await
}

fn compare(label: &str, waits: Spread, base: Spread) {
    println!("{label}: p50_times={:.2} p99_times={:.2}", waits.p50 / base.p50, waits.p99 / base.p99);
}

/// Prints the worst member's figures.
fn show_store(trial: &mut Trial) -> Result<()> {
    let (mut disk, mut peak, stored) = (0, 0, trial.messages() * trial.sealed_bytes());
    for member in trial.members() {
        disk = disk.max(disk_bytes(trial.rig.network.node(member))?);
        peak = peak.max(process::peak_memory_bytes(trial.rig.process(member)?));
    }
    println!(
        "store: messages={} sealed_bytes={} stored_mb={:.0} disk_per_byte={:.3} peak_memory_mb={:.0}",
        trial.messages(),
        trial.sealed_bytes(),
        megabytes(stored),
        disk as f64 / stored as f64,
        megabytes(peak)
    );
    Ok(())
}

/// Kills a member, and times it from its start, with nothing in the page cache, until all its copies are current.
async fn restart(trial: &mut Trial, member: NodeId) -> Result<()> {
    let node = trial.rig.network.node(member);
    let shards = metric(node, "replica_groups")?;
    node.kill()?;
    evict(node)?;
    let began = Instant::now();
    trial.rig.start(member)?;
    let node = trial.rig.network.node(member);
    let wanted = [("ready", 1), ("replica_groups", shards), ("replica_groups_suspect", 0)];
    while !wanted.iter().all(|&(name, value)| metric(node, name).is_ok_and(|found| found == value)) {
        ensure!(node.process()?.is_some() && began.elapsed() < STEP_LIMIT, "{member} did not come back");
        sleep(Duration::from_millis(5)).await;
    }
    println!(
        "restart of {member}: ready_seconds={:.2} load_average={}",
        began.elapsed().as_secs_f64(),
        load_average()
    );
    sleep(SETTLE).await;
    Ok(())
}

/// Returns the waits of sends from the node's start until it votes in every shard.
async fn fill_new_member(trial: &mut Trial, rate: u32) -> Result<Spread> {
    let load = trial.begin(trial.sends.clone(), Pace::PerSecond(rate.into())).await?;
    let began = Instant::now();
    let new = join(&mut trial.rig, NodeRole::Storage, 1).await?[0];
    trial.watch(|status| votes(status, new) && is_calm(status), |_| {}).await?;
    let (seconds, waits) = (began.elapsed().as_secs_f64(), trial.finish(load, "send during the join").await?);
    let disk = megabytes(disk_bytes(trial.rig.network.node(new))?);
    let peak = megabytes(process::peak_memory_bytes(trial.rig.process(new)?));
    println!("new member: seconds={seconds:.1} mb_per_second={:.0} peak_memory_mb={peak:.0}", disk / seconds);
    Ok(waits)
}
