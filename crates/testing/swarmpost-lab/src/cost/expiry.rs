//! The disk in use while mail expires as fast as it arrives.

use std::time::Duration;

use anyhow::Result;
use swarmpost_local::Plan;
use swarmpost_map::Policy;
use tokio::time::{Instant, sleep_until};

use super::trial::Setup;
use crate::{
    capacity::{
        gauges::{disk_bytes, megabytes},
        load::Pace,
    },
    process,
};

const SAMPLES_PER_RETENTION: u32 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long mail waits
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=60), default_value_t = 30)]
    retention: u32,
    /// How many retentions to run for
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=50), default_value_t = 8)]
    rounds: u32,
    /// The size of each message
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=128 * 1024), default_value_t = 11 * 1024)]
    bytes: u32,
    /// Sends a second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000), default_value_t = 1000)]
    rate: u32,
    #[command(flatten)]
    setup: Setup,
}

/// Prints one member's figures for each retention that passes.
pub async fn main(Arguments { retention, rounds, bytes, rate, setup }: Arguments) -> Result<()> {
    let retention = Duration::from_secs(retention.into());
    let plan = Plan { policy: Policy { retention, ..Policy::default() }, ..Plan::new(*Plan::NODES.start()) };
    let mut trial = setup.trial(&plan, bytes).await?;
    let load = trial.begin(trial.sends.clone(), Pace::PerSecond(rate.into())).await?;
    let (member, mut due) = (trial.members()[0], Instant::now());
    for round in 1..=rounds {
        let (before, mut least, mut most) = (trial.messages(), u64::MAX, 0);
        // Memory rises until each batch of the index is written, so one sample says little.
        let (mut least_memory, mut most_memory) = (u64::MAX, 0);
        for _ in 0..SAMPLES_PER_RETENTION {
            due += retention / SAMPLES_PER_RETENTION;
            sleep_until(due).await;
            let disk = disk_bytes(trial.rig.network.node(member))?;
            (least, most) = (least.min(disk), most.max(disk));
            let memory = process::memory_bytes(trial.rig.process(member)?);
            (least_memory, most_memory) = (least_memory.min(memory), most_memory.max(memory));
        }
        println!(
            "retention {round}: arrived_mb={:.0} least_disk_mb={:.0} most_disk_mb={:.0} least_memory_mb={:.0} most_memory_mb={:.0}",
            megabytes((trial.messages() - before) * trial.sealed_bytes()),
            megabytes(least),
            megabytes(most),
            megabytes(least_memory),
            megabytes(most_memory)
        );
    }
    trial.finish(load, "send").await?;
    trial.audit().await
}
