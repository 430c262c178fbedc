//! The bytes that storage nodes send each other when members come and go, against the least that would do.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use swarmpost_base::{NodeId, limits::SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::{Request, Status};
use swarmpost_local::Plan;
use swarmpost_map::NodeRole;
use tokio::time::sleep;

use super::trial::{Setup, Trial, is_calm, join, votes};
use crate::capacity::{
    gauges::{disk_bytes, megabytes, metric},
    rig::Rig,
};

/// Two swarms of five.
const NODES: usize = 14;
/// Longer than a node takes to report its sizes, and a leader to move.
const SETTLE: Duration = Duration::from_secs(6);
const RATE_WHILE_AWAY: u32 = 500;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many messages to store first
    #[arg(long, default_value_t = 100_000)]
    messages: u64,
    /// The size of each
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=128 * 1024), default_value_t = 11 * 1024)]
    bytes: u32,
    #[command(flatten)]
    setup: Setup,
}

/// Each storage node's count of all that it has sent to other nodes, when first and last seen.
struct Meter(BTreeMap<NodeId, (u64, u64)>);

pub async fn main(Arguments { messages, bytes, setup }: Arguments) -> Result<()> {
    let mut trial = setup.trial(&Plan::new(NODES), bytes).await?;
    trial.fill(messages).await?;
    restart(&mut trial, false).await?;
    restart(&mut trial, true).await?;
    // One joins a swarm, and six form one. Then one leaves a swarm that cannot spare it, and a whole swarm leaves.
    for count in [1, 6] {
        let (before, meter) = start_count(&mut trial).await?;
        let new = join(&mut trial.rig, NodeRole::Storage, count).await?;
        let is_done = |status: &Status| new.iter().all(|&node| votes(status, node));
        end_count(&mut trial, &format!("{count} joined"), &before, meter, is_done).await?;
    }
    for count in [1, SWARM_MEMBERS_MIN] {
        let (before, meter) = start_count(&mut trial).await?;
        let smallest = before.swarms.iter().min_by_key(|swarm| swarm.members.len());
        let leaving = &smallest.context("there is no swarm")?.members[..count];
        trial.rig.network.operator.ask(&Request::Retire(leaving.to_vec())).await?;
        let is_done = |status: &Status| leaving.iter().all(|&node| status.node(node).is_none());
        end_count(&mut trial, &format!("{count} retired"), &before, meter, is_done).await?;
    }
    trial.probe("fetch afterwards", trial.reads(), RATE_WHILE_AWAY).await?;
    trial.audit().await
}

/// Stops a member while mail arrives. After a reboot it has no watermark, and must be shown to be current.
async fn restart(trial: &mut Trial, is_reboot: bool) -> Result<()> {
    let status = trial.watch(is_calm, |_| {}).await?;
    let &[member, witness] = status.swarms[0].members.first_chunk().context("a swarm has no members")?;
    let disk = |trial: &mut Trial, node| disk_bytes(trial.rig.network.node(node));
    let node = trial.rig.network.node(member);
    if is_reboot {
        node.switch_off()?
    } else {
        node.stop()?
    };
    sleep(SETTLE).await;
    let before = disk(trial, witness)?;
    trial.probe_without(member, RATE_WHILE_AWAY).await?;
    let missed = disk(trial, witness)?.saturating_sub(before);

    let mut meter = Meter::start(&mut trial.rig);
    trial.rig.start(member)?;
    sleep(SETTLE).await;
    trial.watch(is_calm, |rig| meter.read(rig)).await?;
    println!(
        "{}: held_mb={:.0} missed_mb={:.1} sent_mb={:.1} times={:.3}",
        if is_reboot { "reboot" } else { "restart" },
        megabytes(before),
        megabytes(missed),
        megabytes(meter.bytes()),
        meter.bytes() as f64 / missed as f64
    );
    Ok(())
}

async fn start_count(trial: &mut Trial) -> Result<(Status, (Meter, Instant))> {
    sleep(SETTLE).await;
    Ok((trial.watch(is_calm, |_| {}).await?, (Meter::start(&mut trial.rig), Instant::now())))
}

/// The least is one copy of each shard for each voter that it has gained.
async fn end_count(
    trial: &mut Trial,
    label: &str,
    before: &Status,
    (mut meter, began): (Meter, Instant),
    is_done: impl Fn(&Status) -> bool,
) -> Result<()> {
    let after = trial.watch(|status| is_done(status) && is_calm(status), |rig| meter.read(rig)).await?;
    let gains = before.shards.iter().zip(&after.shards).map(|(before, after)| {
        (after.voters.iter().filter(|voter| !before.voters.contains(voter)).count() as u64, before.bytes)
    });
    let (copies, least) =
        gains.fold((0, 0), |(copies, least), (new, bytes)| (copies + new, least + new * bytes));
    println!(
        "{label}: swarms={:?} seconds={:.1} shard_copies={copies} least_mb={:.0} sent_mb={:.1} times={:.3}",
        Vec::from_iter(after.swarms.iter().map(|swarm| swarm.members.len())),
        began.elapsed().as_secs_f64(),
        megabytes(least),
        megabytes(meter.bytes()),
        meter.bytes() as f64 / least as f64
    );
    Ok(())
}

impl Meter {
    fn start(rig: &mut Rig) -> Self {
        let mut meter = Self(BTreeMap::new());
        meter.read(rig);
        meter.0.values_mut().for_each(|(first, last)| *first = *last);
        meter
    }

    /// A retired node keeps its last count. It stays for three seconds after its last copy has gone.
    fn read(&mut self, rig: &mut Rig) {
        for node in rig.network.nodes_with(NodeRole::Storage) {
            if let Ok(sent) = metric(rig.network.node(node), "peer_sent_bytes_total") {
                self.0.entry(node).or_default().1 = sent;
            }
        }
    }

    fn bytes(&self) -> u64 {
        self.0.values().map(|(first, last)| last - first).sum()
    }
}
