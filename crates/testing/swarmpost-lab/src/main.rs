//! Scenarios, faults and benchmarks: everything that produces a history.
//!
//! The lab starts real node processes and drives them through the real client. Its faults are wrappers at the node's
//! seams, so the shipped binary has none. It judges nothing itself: `swarmpost-history` does that, from the records alone.

mod capacity;
mod checker;
mod corpus;
mod cost;
mod curious;
mod faults;
mod files;
mod first_map;
mod link;
mod node;
mod plan;
mod process;
mod rehearsal;
mod run;
mod scenario;
mod starving;
mod stock;
mod unreachable;
mod workers;

use std::{
    ffi::OsString,
    ops::Range,
    path::PathBuf,
    process::ExitCode,
    sync::{Mutex, MutexGuard},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

/// The shipped binary's, so that the lab's nodes cost what real ones do.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs Swarmpost under faults and load, and checks its promises.
///
/// Exits with 0 if every check passed, 1 if one did not, and 2 if it could not get that far.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario on real processes, and check its history
    Run(run::Arguments),
    /// Check a history again, and print its report
    Check {
        /// A `history.jsonl`
        history: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Measure the most that one swarm of the shipped binary can do, and its CPU for each request
    Capacity(capacity::Arguments),
    /// Wake a crowd of readers through one guard of the shipped binary, and measure each role's CPU for a reader
    Storm(capacity::storm::Arguments),
    /// Have a crowd read one mailbox from one member, and print what each read costs it
    Crowd(capacity::crowd::Arguments),
    /// Starve one tier of the shipped binary, offer it more than it can take, and see who is told to wait
    Surge(capacity::surge::Arguments),
    /// Measure one swarm and a NATS JetStream cluster in turn, on the same cores
    VersusNats(capacity::VersusArguments),
    /// Measure what deep stores, idle nodes, copies and old maps cost the shipped binary
    #[command(subcommand)]
    Cost(cost::Command),
    /// Run the real protocol logic on a simulated network, disk and clock, once for each seed
    Sim {
        /// From A up to, but not including, B
        #[arg(long, value_name = "A..B", value_parser = seed_range)]
        seeds: Range<u64>,
        /// Run the stories of groups instead
        #[arg(long)]
        groups: bool,
    },
    /// Time a scenario's returning workers on the real transport and a simulated clock
    Rehearse(rehearsal::Arguments),
    /// See how well each node alone can pair senders with recipients, and addresses with swarms
    Curious(curious::Arguments),
    #[command(hide = true)]
    Pinned {
        #[arg(long)]
        core: Vec<usize>,
        command: Vec<OsString>,
    },
    #[command(hide = true)]
    Node { folder: PathBuf },
    #[command(hide = true)]
    Workers,
}

fn main() -> ExitCode {
    swarmpost_client::abort_on_other_panics();
    let passed = match Command::parse() {
        Command::Node { folder } => return node::main(&folder),
        Command::Workers => block_on(async { workers::main().await.map(|()| true) }),
        Command::Run(arguments) => block_on(run::main(arguments)),
        Command::Capacity(arguments) => block_on(capacity::main(arguments)),
        Command::Storm(arguments) => block_on(capacity::storm::main(arguments)),
        Command::Crowd(arguments) => block_on(capacity::crowd::main(arguments)),
        Command::Surge(arguments) => block_on(capacity::surge::main(arguments)),
        Command::VersusNats(arguments) => block_on(capacity::versus_nats(arguments)),
        Command::Cost(command) => block_on(cost::main(command)),
        Command::Sim { seeds, groups } => Ok(simulate(seeds, groups)),
        Command::Rehearse(arguments) => rehearsal::main(arguments),
        Command::Curious(arguments) => Ok(curious::main(arguments)),
        Command::Pinned { core, command } => process::become_pinned(&core, &command),
        Command::Check { history, json } => check(&history, json),
    };
    match passed {
        Ok(passed) => u8::from(!passed).into(),
        Err(error) => {
            eprintln!("error: {error:#}");
            2.into()
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

fn check(history: &std::path::Path, json: bool) -> Result<bool> {
    let report = swarmpost_history::check(history)?;
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(report.passed)
}

fn seed_range(text: &str) -> Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write it as A..B")?;
    let seeds = first.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "B must be above A");
    Ok(seeds)
}

fn simulate(seeds: Range<u64>, groups: bool) -> bool {
    let alone = seeds.end - seeds.start == 1;
    let run = if groups { swarmpost_sim::run_group_seeds } else { swarmpost_sim::run_seeds };
    let summary = run(seeds, |outcome: &swarmpost_sim::Outcome| {
        if alone || outcome.failure.is_some() {
            eprintln!("{outcome}");
        }
    });
    println!("{summary}");
    summary.failures.is_empty()
}

/// Runs `work` on the main thread. An interruption drops it, which ends its processes and removes its scratch files.
fn block_on(work: impl Future<Output = Result<bool>>) -> Result<bool> {
    process::raise_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = tokio::task::LocalSet::new().block_on(&runtime, async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            ended = work => ended,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });
    runtime.shutdown_background();
    ended
}
