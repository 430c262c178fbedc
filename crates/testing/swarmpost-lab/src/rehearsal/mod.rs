//! One class of a scenario's returning workers, on the real transport and a simulated clock.
//!
//! No figure depends on how busy the machine is, and a seed replays. The fleet is small, CPU takes no time, and nobody
//! else is there, so a gain must still be confirmed by a run.

mod limits;
mod progress;
mod stage;
mod watch;

use std::{num::NonZero, ops::Range, path::PathBuf, sync::Mutex};

use anyhow::{Context, Result};
use swarmpost_node::files::read_text;

use crate::{corpus::Corpus, lock, plan::Plan, scenario::Scenario};
use stage::Stage;
use watch::Figures;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario
    file: PathBuf,
    /// The classes to rehearse. Without any, each that has a `wake_at`
    classes: Vec<String>,
    /// Take real bodies from this folder instead of the file's `corpus`
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    /// One network for each seed from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = crate::seed_range, default_value = "0..4")]
    seeds: Range<u64>,
    /// How many wake in each network. They are copies of one home, each with guards and a link of its own
    #[arg(long, default_value_t = 25)]
    workers: usize,
    /// Stop this many seconds after they wake
    #[arg(long, default_value_t = 900.0)]
    seconds: f64,
    /// Load at most this much of the backlog
    #[arg(long)]
    backlog: Option<usize>,
    /// Leave out the scenario's faults and hop failures
    #[arg(long)]
    calm: bool,
    /// Each worker wakes with a text in its outbox
    #[arg(long)]
    outbox: bool,
    /// Once it has caught up, each worker sends this many texts, 8 s apart
    #[arg(long, default_value_t = 0)]
    lone_sends: u32,
    /// Each worker has a second device, and wakes by a `fetch`, which waits for its list
    #[arg(long)]
    sibling: bool,
    /// Also print what share of the waiting mail has come, for each half second of the first minute
    #[arg(long)]
    progress: bool,
    /// How many networks run at once
    #[arg(long, default_value = "4")]
    jobs: NonZero<usize>,
}

pub fn main(arguments: Arguments) -> Result<bool> {
    let scenario = Scenario::parse(&read_text(&arguments.file)?)?;
    let folder =
        scenario.traffic.corpus.as_ref().map(|folder| arguments.file.with_file_name("").join(folder));
    let corpus =
        Corpus::load(arguments.corpus.as_deref().or(folder.as_deref()), &scenario)?.prepare(&scenario)?;
    // CPU takes no time here, so this changes no figure.
    swarmpost_pack::testing::remember_pictures();
    let waking =
        scenario.workers.iter().filter(|class| class.wake_at.is_some()).map(|class| class.name.clone());
    for name in if arguments.classes.is_empty() { waking.collect() } else { arguments.classes.clone() } {
        let class = scenario.workers.iter().position(|class| class.name == name);
        let class = class.with_context(|| format!("the scenario has no class {name:?}"))?;
        let (seeds, all) = (Mutex::new(arguments.seeds.clone()), Mutex::new(Figures::default()));
        let next_seed = || lock(&seeds).next();
        std::thread::scope(|scope| {
            let rehearse = || {
                while let Some(seed) = next_seed() {
                    let plan = Plan::new(Scenario { seed, ..scenario.clone() });
                    let figures = Stage::set(&plan, &corpus, class, &arguments)?.play()?;
                    lock(&all).add(figures);
                }
                anyhow::Ok(())
            };
            let jobs = Vec::from_iter((0..arguments.jobs.get()).map(|_| scope.spawn(rehearse)));
            jobs.into_iter().try_for_each(|job| job.join().expect("a panic aborts"))
        })?;
        println!("{}, {name}\n{}", scenario.name, lock(&all));
        if arguments.progress {
            println!("{}", lock(&all).progress);
        }
    }
    Ok(true)
}
