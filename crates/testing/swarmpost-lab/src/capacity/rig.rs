//! A network of the shipped binary on the servers' cores, in a folder that goes when it does.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use swarmpost_base::NodeId;
use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::{Map, NodeRole};
use tempfile::TempDir;

use super::{
    bench::Bench,
    load::{Target, Work},
    resets::Accounts,
};
use crate::{first_map::first_map, process};

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// The `swarmpost` binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub struct Rig {
    pub network: LocalNetwork,
    program: PathBuf,
    cores: Vec<usize>,
    accounts: Accounts,
    /// Dropped after the network, whose nodes write in it.
    _folder: TempDir,
}

impl Arguments {
    /// Returns once every node is ready.
    pub async fn start(&self, bench: &Bench, plan: &Plan) -> Result<Rig> {
        let program = self
            .program
            .clone()
            .map_or_else(|| std::env::current_exe().map(|lab| lab.with_file_name("swarmpost")), Ok)?;
        ensure!(program.is_file(), "{} is missing; build it with `cargo build --release`", program.display());
        let (folder, (cores, _), program) = (bench.scratch()?, bench.cores()?, std::path::absolute(program)?);
        let network = LocalNetwork::create(folder.path(), &program, plan)?;
        let mut rig = Rig { network, program, cores, accounts: Accounts::default(), _folder: folder };
        for role in [NodeRole::Relay, NodeRole::Storage, NodeRole::Directory] {
            rig.network.nodes_with(role).into_iter().try_for_each(|node| rig.start(node))?;
        }
        rig.network.wait_until(|status| status.ready).await?;
        Ok(rig)
    }
}

impl Rig {
    pub fn start(&mut self, node: NodeId) -> Result<()> {
        self.network.node(node).start_by(process::pinned(&self.program, &self.cores))
    }

    pub fn processes(&mut self, role: NodeRole) -> Result<Vec<Pid>> {
        self.network.nodes_with(role).into_iter().map(|node| self.process(node)).collect()
    }

    pub fn process(&mut self, node: NodeId) -> Result<Pid> {
        self.network.node(node).process()?.with_context(|| format!("{node} has ended"))
    }

    /// The workers' map as it is now.
    pub async fn map(&self) -> Result<Arc<Map>> {
        first_map(&self.network.invite()).await?.map().cloned().context("the map is empty")
    }

    /// A load on new mailboxes.
    pub async fn target(&self, work: Work) -> Result<Arc<Target>> {
        Ok(Target::new(self.map().await?, self.network.invite().pass, work))
    }

    /// Fails unless false alarms explain every reset that `target` has met since the last call.
    pub fn explain_resets(&mut self, target: &Target) -> Result<()> {
        self.accounts.settle(&target.tally, &mut self.network)
    }

    /// Checks that each mailbox holds as many messages as were acknowledged for it, and that no middle was busy without cause.
    pub async fn audit(&mut self, target: &Arc<Target>) -> Result<()> {
        target.read_back().await?;
        target.overdue.judge()?;
        self.explain_resets(target).context("while reading back")
    }
}
