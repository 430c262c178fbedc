//! Nodes with nothing to do.

use std::time::Duration;

use anyhow::Result;
use swarmpost_local::Plan;
use swarmpost_map::NodeRole;
use tokio::time::sleep;

use super::trial::Setup;
use crate::{
    capacity::{
        gauges::{load_average, megabytes},
        rig::Rig,
    },
    process,
};

/// Time for the last elections and reports to pass.
const SETTLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many shards each of the five storage nodes holds
    #[arg(long, default_value_t = 12)]
    shards: u32,
    #[command(flatten)]
    setup: Setup,
}

pub async fn main(Arguments { shards, setup }: Arguments) -> Result<()> {
    let mut rig = setup.rig(&Plan { shards: Some(shards), ..Plan::new(*Plan::NODES.start()) }).await?;
    measure(&mut rig, setup.bench.seconds).await
}

/// Prints the most that any node of each role used. CPU time comes in ticks of 10 ms, so it takes a long measure.
pub async fn measure(rig: &mut Rig, seconds: u32) -> Result<()> {
    sleep(SETTLE).await;
    let mut roles = Vec::new();
    for role in [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage] {
        let before = rig.processes(role)?.into_iter().map(|pid| (pid, process::cpu_seconds(pid)));
        roles.push((role, Vec::from_iter(before)));
    }
    sleep(Duration::from_secs(seconds.into())).await;
    for (role, before) in roles {
        let cpu = before.iter().map(|&(pid, before)| process::cpu_seconds(pid) - before).fold(0.0, f64::max);
        let memory = rig.processes(role)?.into_iter().map(process::memory_bytes).max().unwrap_or_default();
        println!(
            "idle {role}: memory_mb={:.1} cpu_percent={:.2} load_average={}",
            megabytes(memory),
            100.0 * cpu / f64::from(seconds),
            load_average()
        );
    }
    Ok(())
}
