//! `capacity` and `versus-nats`: how much one swarm of the shipped binary can do, and at what cost.

mod bench;
mod load;
mod nats;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use swarmpost_base::{MessageId, system_random};
use swarmpost_envelope::{Destination, Identity, Message, Stamp};
use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::Item;
use tokio::time::timeout;

use crate::{first_map::first_map, process};
use bench::{Bench, Figures};
use load::{Pace, STREAMS_MAX, Target};

/// A guard takes 1,000 onions a second from one link, so the load needs many.
const LINKS_MAX: usize = 128;
const OPEN_LOOP_RATE_PER_LINK: f64 = 100.0;
/// More lost requests than this fail a benchmark.
const LOST_ONE_IN: u64 = 1000;
const AUDIT_LINKS: usize = 32;
const AUDIT_LIMIT: Duration = Duration::from_secs(60);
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
    /// The `swarmpost` binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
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
    figures.counts.failed == 0
        && figures.counts.lost * LOST_ONE_IN <= figures.counts.offered
        && figures.per_second > 0.0
}

impl SwarmArguments {
    /// Loads a fresh network with sends of `bytes`, or with empty polls.
    async fn measure(&self, bytes: Option<usize>, rate: Option<f64>) -> Result<Figures> {
        let program = self
            .program
            .clone()
            .map_or_else(|| std::env::current_exe().map(|lab| lab.with_file_name("swarmpost")), Ok)?;
        ensure!(program.is_file(), "{} is missing; build it with `cargo build --release`", program.display());
        let (folder, (cores, _), program) =
            (self.bench.scratch()?, self.bench.cores()?, std::path::absolute(program)?);
        let mut network = LocalNetwork::create(folder.path(), &program, &Plan::new(*Plan::NODES.start()))?;
        let mut servers = Vec::new();
        for role in [NodeRole::Relay, NodeRole::Storage, NodeRole::Directory] {
            let nodes = network.nodes_with(role);
            let start = |node| {
                let node = network.node(node);
                node.start_by(process::pinned(&program, &cores))?;
                node.process()?.context("a node ended at once")
            };
            servers.push((role.to_string(), nodes.into_iter().map(start).collect::<Result<_>>()?));
        }
        network.wait_until(|status| status.ready).await?;

        let invite = network.invite();
        let map = first_map(&invite).await?.map().context("the map is empty")?.clone();
        let target = Target::new(map, invite.pass, bytes.map_or(Ok(Vec::new()), sealed_items)?);
        let in_flight = self.in_flight as usize;
        let links =
            rate.map_or(in_flight.min(LINKS_MAX), |rate| (rate / OPEN_LOOP_RATE_PER_LINK).ceil() as usize);
        let pace = rate
            .map_or(Pace::InFlight(in_flight.div_ceil(links)), |rate| Pace::PerSecond(rate / links as f64));
        let loaded = target.clone();
        let figures = self
            .bench
            .measure(&servers, links, move |link, window| loaded.clone().load(link, pace, window))
            .await?;
        let audit = try_join_all((0..AUDIT_LINKS).map(|link| target.clone().audit(link, AUDIT_LINKS)));
        timeout(AUDIT_LIMIT, audit).await.context("the mailboxes could not be read back in time")??;
        Ok(figures)
    }
}

/// What a real client would send for a message of `bytes`.
fn sealed_items(bytes: usize) -> Result<Vec<Item>> {
    let sender = Identity::generate(&mut system_random());
    let message = Message { data: vec![0; bytes].into(), ..Message::default() };
    let to = Destination::Person(sender.address());
    Ok(swarmpost_envelope::seal(&sender, &to, MessageId([0; 16]), Stamp::default(), &message)?.1)
}
