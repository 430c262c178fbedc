//! `capacity` and `versus-nats`: how much one swarm of the shipped binary can do, and at what cost.

pub mod bench;
pub mod crowd;
pub mod gauges;
pub mod load;
mod nats;
mod overdue;
mod resets;
pub mod rig;
pub mod storm;
pub mod surge;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use swarmpost_local::Plan;
use swarmpost_map::NodeRole;

use bench::{Bench, Figures};
use load::{LINKS_MAX, Pace, STREAMS_MAX, Work};

/// Each size's name, and how many NATS is given in flight: its best of a sweep from 64 to 8,192.
const VERSUS: [(&str, usize, usize); 2] = [("2k", 2048, 2048), ("11k", 11 * 1024, 512)];

#[derive(clap::Args)]
pub struct Arguments {
    /// Send messages of this many bytes
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=128 * 1024), required_unless_present = "polls")]
    bytes: Option<u32>,
    /// Poll empty mailboxes instead
    #[arg(long, conflicts_with = "bytes")]
    polls: bool,
    /// Offer this many a second, instead of as many as are taken
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: Option<u32>,
    /// After saturating, offer this many times that rate
    #[arg(long, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..=10), conflicts_with = "rate")]
    overload: Option<u32>,
    #[command(flatten)]
    swarm: SwarmArguments,
}

#[derive(clap::Args)]
pub struct VersusArguments {
    /// A `nats-server`, 2.12 or later
    nats_server: PathBuf,
    #[command(flatten)]
    swarm: SwarmArguments,
}

#[derive(clap::Args)]
struct SwarmArguments {
    /// How many requests are kept in flight to saturate the swarm
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=(LINKS_MAX * STREAMS_MAX) as i64), default_value_t = 2048)]
    in_flight: u32,
    #[command(flatten)]
    rig: rig::Arguments,
    #[command(flatten)]
    bench: Bench,
}

/// Returns whether every request was answered as it should be.
pub async fn main(arguments: Arguments) -> Result<bool> {
    let (bytes, swarm) = (arguments.bytes.map(|bytes| bytes as usize), &arguments.swarm);
    let figures = swarm.measure(bytes, arguments.rate.map(f64::from)).await?;
    let passed = show("", &figures);
    let Some(times) = arguments.overload else { return Ok(passed) };
    let overloaded = swarm.measure(bytes, Some(figures.per_second.max(1.0) * f64::from(times))).await?;
    // Past its limit a swarm may answer `unknown`, so only the audit judges this part.
    show("overloaded: ", &overloaded);
    println!("share_of_peak={:.2}", overloaded.per_second / figures.per_second);
    Ok(passed)
}

pub async fn versus_nats(arguments: VersusArguments) -> Result<bool> {
    let (mut ratios, mut passed, program) = (Vec::new(), true, std::path::absolute(&arguments.nats_server)?);
    ensure!(program.is_file(), "{} is not a program", program.display());
    for (name, bytes, in_flight) in VERSUS {
        let theirs = nats::measure(&arguments.swarm.bench, &program, bytes, in_flight).await?;
        passed &= show(&format!("nats {name}: "), &theirs);
        let ours = arguments.swarm.measure(Some(bytes), None).await?;
        passed &= show(&format!("swarmpost {name}: "), &ours);
        ratios.push(format!("ratio_{name}={:.2}", ours.per_second / theirs.per_second));
    }
    println!("{}", ratios.join(" "));
    Ok(passed)
}

/// Returns whether nothing failed.
fn show(label: &str, figures: &Figures) -> bool {
    figures.counts.first_failure.iter().for_each(|why| eprintln!("{label}the first failure: {why}"));
    figures.to_string().lines().for_each(|line| println!("{label}{line}"));
    figures.counts.is_clean()
}

impl SwarmArguments {
    /// Loads a fresh network with sends of `bytes`, or with empty polls.
    async fn measure(&self, bytes: Option<usize>, rate: Option<f64>) -> Result<Figures> {
        let mut rig = self.rig.start(&self.bench, &Plan::new(*Plan::NODES.start())).await?;
        let mut servers = Vec::new();
        for role in [NodeRole::Relay, NodeRole::Storage, NodeRole::Directory] {
            servers.push((role.to_string(), rig.processes(role)?));
        }
        let target = rig.target(bytes.map_or(Ok(Work::EmptyPolls), Work::sends_of)?).await?;
        let (links, pace) =
            rate.map_or(Pace::InFlight(self.in_flight as usize), Pace::PerSecond).over_links();
        let loaded = target.clone();
        let mut figures = self
            .bench
            .measure(&servers, links, move |link, window| loaded.clone().load(link, pace, window))
            .await?;
        if let Err(error) = rig.explain_resets(&target) {
            figures.counts.fail(|| format!("{error:#}"));
        }
        rig.audit(&target).await?;
        Ok(figures)
    }
}
