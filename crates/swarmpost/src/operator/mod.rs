//! Looking after a network.

mod admission;
mod books;
mod cards;
mod check;
mod dashboard;
mod deposits;
mod eviction;
mod fact_file;
mod facts;
mod findings;
mod fleet;
mod going_back;
mod guards;
mod health;
mod key;
mod log;
mod loss;
mod monitor;
mod nodes;
mod orphans;
mod overview;
mod passes;
mod recovery;
mod released;
mod remedies;
mod reseating;
mod restart;
mod retention;
mod seeking;
mod session;
mod setup;
mod sites;
mod swarms;
mod words;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::Subcommand;
use swarmpost_base::{NodeId, SwarmId};

use self::{nodes::Selection, session::Folder};
use crate::{block_on, output::Output};

/// Top-level commands.
#[derive(Subcommand)]
pub enum Command {
    /// Set up, change, upgrade and back up a whole fleet from one file, as its operator
    Fleet {
        #[command(flatten)]
        folder: Folder,
        #[command(subcommand)]
        command: fleet::Command,
    },
    /// Print the level of the protocol that this program speaks. `fleet` asks hosts' programs this
    #[command(hide = true)]
    Level,
    /// Create and look after a network, as its operator
    Network {
        #[command(flatten)]
        folder: Folder,
        #[command(subcommand)]
        command: NetworkCommand,
    },
    /// Look at swarms, as the operator
    Swarm {
        #[command(flatten)]
        folder: Folder,
        #[command(subcommand)]
        command: SwarmCommand,
    },
    /// Send a canary through real onions to every swarm and read it back, as the operator
    Check(Folder),
}

#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Make the operator's key and the network file, from the cards of the first nodes
    Init(setup::Init),
    /// Admit nodes, or record their new addresses
    Admit {
        #[command(flatten)]
        cards: cards::Cards,
        /// read, send or middle: the duty of new relay hosts, as when one is to replace another [default: the one most needed]
        #[arg(long, value_parser = words::duty)]
        duty: Option<swarmpost_map::Duty>,
    },
    /// Give the nodes each other's new addresses, after so many have changed that they cannot reach the directory
    Renumber(cards::Cards),
    /// Find the directory from any one node, and write network.toml again. It needs only operator.key
    Find {
        /// A running node's IP:PORT, or any node's folder
        node: String,
    },
    /// List every change that the operator has made, with its time
    Log,
    /// List the organisations' staff lists that every poster checks for revocations, or add or bar one
    Books {
        #[command(subcommand)]
        command: Option<books::BooksCommand>,
    },
    /// After restoring every node from a backup, have workers follow the restored map
    NewHistory {
        /// Go ahead
        #[arg(long)]
        yes: bool,
    },
    /// After copying every node's files to another place, with nothing lost, let the swarms go on
    Resume {
        /// Go ahead
        #[arg(long)]
        yes: bool,
    },
    /// After every node has lost its data, begin again with the same nodes and invites, and no mail
    StartOver {
        /// Go ahead
        #[arg(long)]
        yes: bool,
    },
    /// Print an invite for workers
    Invite,
    /// List, rotate and revoke the pass in invites
    #[command(subcommand)]
    Pass(passes::Command),
    /// Replace operator.key with a new key, and print an invite with a new pass
    ReplaceKey,
    /// Show the network's settings, after changing any that are given
    Set {
        #[command(flatten)]
        settings: setup::Settings,
        /// A name and port that leads to guards, for workers who know no address that still works; or none
        #[arg(long, value_name = "NAME:PORT", value_parser = setup::dns_name)]
        dns_name: Option<String>,
        /// The pace of all copies to new members from one site to another [at first: 50000000]
        #[arg(long, value_name = "BYTES")]
        site_copy_bytes_per_second: Option<std::num::NonZeroU64>,
        /// Go ahead with a shorter retention, which deletes older mail that is still waiting, or a longer one for which the disks have no room
        #[arg(long)]
        yes: bool,
    },
    /// Give a verdict, and then only the exceptions
    Status {
        /// Wait this long for every node to be ready and every move to end, such as 2m
        #[arg(long, value_name = "TIME", value_parser = swarmpost_base::durations::parse)]
        wait: Option<Duration>,
    },
    /// One line for each site, with what its loss would do
    Sites,
    /// Make a folder whose key can only look, for monitoring. The key of any earlier one stops working
    MonitorKey {
        /// The folder to make
        #[arg(value_name = "NEW_FOLDER")]
        target: PathBuf,
    },
    /// Serve the status as a page and as metrics, and Prometheus's targets, until stopped
    Monitor {
        /// A private address
        #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7402")]
        listen: SocketAddr,
    },
    /// Let a swarm, or the directory, with too many bad disks go on, at the risk of losing what it saved
    AcceptLoss {
        /// A swarm, such as swarm3; all, for every stranded swarm; or directory
        #[arg(value_parser = loss::group)]
        group: loss::Group,
        /// Go ahead. Without this, it only says what may be lost
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Subcommand)]
pub enum SwarmCommand {
    /// One line for each swarm
    List,
    /// A swarm's members and shards
    Show {
        #[arg(value_parser = words::swarm)]
        swarm: SwarmId,
    },
}

/// Commands under `node`.
#[derive(Subcommand)]
pub enum NodeCommand {
    /// One line for each node of a network
    List(Folder),
    /// What the directory knows of one node
    Show {
        #[command(flatten)]
        folder: Folder,
        #[arg(value_parser = words::node)]
        node: NodeId,
    },
    /// Say which site the hosts of these nodes stand in
    SetSite {
        /// The site's name
        #[arg(value_name = "SITE", value_parser = sites::name)]
        name: String,
        #[command(flatten)]
        selection: Selection,
    },
    /// Hand nodes' work to others, and say when they may be switched off
    Retire {
        #[command(flatten)]
        selection: Selection,
        /// Return as soon as it has begun
        #[arg(long)]
        no_wait: bool,
        /// Keep the nodes after all
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
    },
    /// Shut seized nodes out at once, running or not, whatever they hold
    Evict {
        #[command(flatten)]
        selection: Selection,
        /// Go ahead. Without this, it only says what that costs
        #[arg(long)]
        yes: bool,
    },
    /// Say whether these nodes can all be stopped now without interrupting service
    OkToStop(restart::Question),
    /// Say whether these nodes are running, and have caught up
    Ready(restart::Question),
    /// Replace silent nodes now, without waiting for replace_after
    DeclareLost(Selection),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    block_on(async {
        match command {
            Command::Fleet { folder, command } => fleet::run(folder, command, output).await,
            Command::Level => crate::output::print_line(&swarmpost_wire::LEVEL.to_string()),
            Command::Network { folder, command } => run_network(&folder, command, output).await,
            Command::Swarm { folder, command: SwarmCommand::List } => {
                swarms::list(folder.open_to_look(output).await?, output).await
            }
            Command::Swarm { folder, command: SwarmCommand::Show { swarm } } => {
                swarms::show(folder.open_to_look(output).await?, swarm, output).await
            }
            Command::Check(folder) => check::run(folder.open(output).await?, output).await,
        }
    })
}

async fn run_network(folder: &Folder, command: NetworkCommand, output: Output) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Init(init) => setup::init(&folder.dir, init, output),
        NetworkCommand::Admit { cards, duty } => {
            admission::admit(folder.open_unmerged(output).await?, &cards, duty, output).await
        }
        NetworkCommand::Renumber(cards) => {
            admission::renumber(folder.open_unmerged(output).await?, &cards, output).await
        }
        NetworkCommand::Find { node } => recovery::find(folder, &node, output).await,
        NetworkCommand::Books { command } => books::books(folder.open(output).await?, command, output).await,
        NetworkCommand::Log => log::list(folder.open(output).await?, output).await,
        NetworkCommand::NewHistory { yes } => {
            recovery::new_history(folder.open_unmerged(output).await?, yes, output).await
        }
        NetworkCommand::Resume { yes } => {
            recovery::resume(folder.open_unmerged(output).await?, yes, output).await
        }
        NetworkCommand::StartOver { yes } => {
            recovery::start_over(folder.open_unmerged(output).await?, yes, output).await
        }
        NetworkCommand::Invite => passes::invite(folder.open(output).await?, output).await,
        NetworkCommand::Pass(command) => passes::run(folder.open(output).await?, command, output).await,
        NetworkCommand::ReplaceKey => key::replace(folder.open_unmerged(output).await?, output).await,
        NetworkCommand::Set { settings, dns_name, site_copy_bytes_per_second, yes } => {
            setup::set(
                folder.open_unmerged(output).await?,
                settings,
                dns_name,
                site_copy_bytes_per_second,
                yes,
                output,
            )
            .await
        }
        NetworkCommand::Status { wait } => {
            health::status(folder.open_to_look(output).await?, wait, output).await
        }
        NetworkCommand::Sites => sites::list(folder.open_to_look(output).await?, output).await,
        NetworkCommand::MonitorKey { target } => {
            monitor::make_key(folder.open_unmerged(output).await?, &target, output).await
        }
        NetworkCommand::Monitor { listen } => {
            monitor::run(folder.open_to_look(output).await?, listen, output).await
        }
        NetworkCommand::AcceptLoss { group, yes } => {
            loss::accept(folder.open(output).await?, group, yes, output).await
        }
    }
}

pub fn run_node(command: NodeCommand, output: Output) -> anyhow::Result<()> {
    block_on(async {
        match command {
            NodeCommand::List(folder) => nodes::list(folder.open_to_look(output).await?, output).await,
            NodeCommand::Show { folder, node } => {
                nodes::show(folder.open_to_look(output).await?, node, output).await
            }
            NodeCommand::Retire { selection, cancel: true, .. } => {
                nodes::cancel_retire(&selection, output).await
            }
            NodeCommand::Retire { selection, no_wait, .. } => {
                nodes::retire(&selection, !no_wait, output).await
            }
            NodeCommand::SetSite { name, selection } => sites::set(name, &selection, output).await,
            NodeCommand::Evict { selection, yes } => eviction::evict(&selection, yes, output).await,
            NodeCommand::OkToStop(question) => restart::ok_to_stop(&question, output).await,
            NodeCommand::Ready(question) => restart::ready(&question, output).await,
            NodeCommand::DeclareLost(selection) => nodes::declare_lost(&selection, output).await,
        }
    })
}
