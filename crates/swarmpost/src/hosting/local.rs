//! `local up` and `local down`.

use std::path::{Path, PathBuf};

use anyhow::bail;
use clap::Subcommand;
use serde_json::json;
use swarmpost_local::{LocalNetwork, Operator, Plan};
use swarmpost_map::NodeRole;
use tokio::signal::unix::{SignalKind, signal};

use crate::{exit::Exit, output::Output};

/// Two swarms.
const DEFAULT_NODES: usize = 14;
/// Three of each duty survive any two failures.
const RELAYS_MIN: usize = 9;

#[derive(Subcommand)]
pub enum Command {
    /// Start a network, or resume one with its mail, and return once it serves
    Up {
        /// The network's folder
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
        /// Relays and storage nodes in a new network, from 9. Three directory nodes come on top, and relays until there are nine [default: 14]
        #[arg(long, value_name = "COUNT")]
        nodes: Option<usize>,
    },
    /// Stop the network, and keep its mail
    Down {
        /// The network's folder
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
    },
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    match command {
        Command::Up { dir, nodes } => crate::block_on(up(&dir, &program, nodes, output)),
        Command::Down { dir } => {
            let stopped =
                LocalNetwork::open(&dir, &program).map_err(|error| Exit::BadInput.because(error))?.down()?;
            output.result("local_down", &json!({ "stopped": stopped }), format!("Stopped {stopped} nodes."))
        }
    }
}

async fn up(folder: &Path, program: &Path, nodes: Option<usize>, output: Output) -> anyhow::Result<()> {
    let interrupted = interruption()?;
    let plan = Plan { relays_min: RELAYS_MIN, ..Plan::new(nodes.unwrap_or(DEFAULT_NODES)) };
    let network = match Operator::exists(folder) {
        true => LocalNetwork::open(folder, program),
        false => LocalNetwork::create(folder, program, &plan),
    };
    let mut network = network.map_err(|error| Exit::BadInput.because(error))?;
    let (relays, storage) =
        (network.nodes_with(NodeRole::Relay).len(), network.nodes_with(NodeRole::Storage).len());
    if nodes.is_some() && plan.storage_nodes() != storage {
        output.note(format!("This network already has {} nodes, so --nodes is ignored.", relays + storage));
    }
    let starting = async {
        if let added @ 1.. = network.add_missing_middles().await? {
            output.note(format!("This network had no middle relays, so {added} have been added."));
        }
        let status = network.up().await?;
        network.refresh_invite_file().await.map(|()| status)
    };
    let status = tokio::select! {
        status = starting => status?,
        () = interrupted => bail!("interrupted; the network is stopped"),
    };
    let relays = network.nodes_with(NodeRole::Relay).len();
    let (swarms, invite) = (status.swarms.len(), network.invite_file());
    network.leave_running();
    let state = match status.awaits_operator() {
        true => {
            "The nodes run, but on copied files, so they serve no mail yet. After a restore, run `swarmpost network new-history`; \
                 after only a move, `swarmpost network resume`."
        }
        false => "The network serves.",
    };
    output.result(
        "local_up",
        &json!({ "relays": relays, "storage": storage, "swarms": swarms, "invite": invite.to_string_lossy() }),
        format!(
            "{state} Relays: {relays}. Storage nodes: {storage}. Swarms: {swarms}.\n\
             Join it with: swarmpost init --invite {}",
            invite.display()
        ),
    )
}

/// Catches, from now on, the signals that would end this process and strand the nodes that it started.
pub fn interruption() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}
