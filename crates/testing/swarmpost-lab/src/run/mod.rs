//! `run`: one machine's share of a scenario, from starting its nodes to the verdict.

mod context;
mod folder;
mod machine;
mod node;
mod operator;
mod privacy;
mod stocking;

use std::{fs, path::PathBuf, rc::Rc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use swarmpost_node::files::read_text;

use crate::{
    corpus::Corpus,
    files::remove_tree,
    plan::{Machines, Plan},
    scenario::Scenario,
};
pub use context::{Brief, Clock, Context};
pub use folder::NodeFolder;
pub use node::{Hold, Node};
pub use operator::Operator;

/// Marks a folder as a run's, and says which.
const MARK_FILE: &str = "run.id";
/// What a run writes into its folder, and so may delete there.
const OWN_FILES: [&str; 6] = ["nodes", "workers", "history.jsonl", "report.json", "network.toml", MARK_FILE];

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario
    file: PathBuf,
    /// The folder for the history, the report and the nodes. An earlier run there is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Keep the nodes' data after a pass
    #[arg(long)]
    keep: bool,
    /// Use this seed instead of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Take real bodies from this folder instead of the file's `corpus`
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    /// Have node nN serve its metrics on loopback, at this port plus N
    #[arg(long, value_name = "PORT")]
    metrics: Option<u16>,
    #[command(flatten)]
    spread: Spread,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On several machines")]
struct Spread {
    /// One line for each machine: its name or address, then any of check, directory, relays, nodes and workers
    #[arg(long, value_name = "FILE", requires_all = ["index", "start"])]
    machines: Option<PathBuf>,
    /// This machine's line in that file, from 0
    #[arg(long, requires = "machines")]
    index: Option<usize>,
    /// When all machines begin, in seconds since 1970. The same command again resumes a machine's nodes
    #[arg(long, value_name = "SECONDS", requires = "machines")]
    start: Option<u32>,
    /// The warm-up begins this long after the start, or once the backlogs are loaded if that is later
    #[arg(long, value_parser = swarmpost_base::durations::parse, default_value = "0s", value_name = "DURATION")]
    lead_in: Duration,
    /// The checker listens here, and nodes on the ports above
    #[arg(long, default_value_t = 9000)]
    port: u16,
    /// How long a silent machine is waited for
    #[arg(long, value_parser = swarmpost_base::durations::parse, default_value = "90s", value_name = "DURATION")]
    patience: Duration,
}

/// Returns whether the run passed.
pub async fn main(arguments: Arguments) -> Result<bool> {
    let mut context = Context::new(arguments.brief()?)?;
    context.share_cores()?;
    let context = Rc::new(context);
    let resumed = claim_folder(&context)?;
    let _runtime = RemovedOnDrop(context.runtime_folder());
    machine::run(context, resumed, arguments.keep).await
}

impl Arguments {
    fn brief(&self) -> Result<Brief> {
        let (text, spread) = (read_text(&self.file)?, &self.spread);
        let mut scenario =
            Scenario::parse(&text).with_context(|| format!("{} is not usable", self.file.display()))?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        let named = scenario.traffic.corpus.as_ref().map(|folder| self.file.with_file_name("").join(folder));
        let corpus = self.corpus.clone().or(named);
        Corpus::load(corpus.as_deref(), &scenario)?;
        let (seed, index) = (scenario.seed, spread.index.unwrap_or(0));
        let machines = match &spread.machines {
            Some(path) => Machines::parse(&read_text(path)?, spread.port)
                .with_context(|| format!("{} is not usable", path.display()))?,
            None => Machines::local(Plan::new(scenario).fleet.nodes.len())?,
        };
        ensure!(index < machines.count(), "--index must be below {}", machines.count());
        ensure!((1..=3600).contains(&spread.patience.as_secs()), "--patience must be from 1s to 1h");
        Ok(Brief {
            scenario: text,
            seed,
            corpus,
            machines,
            index,
            start: spread.start.map_or_else(context::unix_seconds, f64::from),
            lead_in: spread.lead_in.as_secs_f64(),
            patience: spread.patience,
            metrics_port: self.metrics,
            out: std::path::absolute(&self.out)?,
        })
    }
}

/// Readies the run's folder. Returns whether this machine had begun the same run before.
fn claim_folder(context: &Context) -> Result<bool> {
    let out = &context.brief.out;
    let mark =
        format!("{} {}\n", data_encoding::HEXLOWER.encode(&context.fingerprint()), context.brief.index);
    match fs::read_to_string(out.join(MARK_FILE)) {
        Ok(found) if found == mark => {
            ensure!(
                !context.is_checker(),
                "the checking machine cannot resume a run; give all machines a new --start"
            );
            return Ok(true);
        }
        Ok(_) => OWN_FILES.iter().try_for_each(|name| remove_tree(&out.join(name)))?,
        Err(_) => {
            let taken = OWN_FILES.iter().find(|name| out.join(name).exists());
            ensure!(
                taken.is_none(),
                "{} holds a {} that no run wrote; choose another folder",
                out.display(),
                taken.unwrap_or(&"")
            );
        }
    }
    swarmpost_node::files::write_text(&out.join(MARK_FILE), &mark)?;
    Ok(false)
}

struct RemovedOnDrop(PathBuf);

impl Drop for RemovedOnDrop {
    fn drop(&mut self) {
        let _ = remove_tree(&self.0);
    }
}
