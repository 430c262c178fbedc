//! Running a fleet from one file, through OpenSSH and systemd.
//!
//! The [`inventory`] says what is wanted, and a [`survey`] of each host and the roster say what is. A [`plan`] is the
//! difference, which [`apply`] carries out. Nothing stays on a host but the program, its unit and the nodes' folders.

mod apply;
mod backup;
mod host_plan;
mod inventory;
mod plan;
mod preview;
mod program;
mod ssh;
mod survey;
#[cfg(test)]
mod tests;
mod upgrade;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};

use self::inventory::{Host, Inventory};
use self::{plan::Plan, ssh::Ssh};
use super::{session::Folder, words};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Show what `apply` would change, and change nothing
    Plan(Hosts),
    /// Install, configure, admit, start, upgrade and retire, until the fleet is as the file has it. It is safe to repeat
    Apply {
        #[command(flatten)]
        hosts: Hosts,
        /// Go ahead with retiring nodes, merging sites, a new level of the protocol, or an earlier release
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        pace: Pace,
    },
    /// Collect the operator's files and the directory's keys in a new folder, and verify them
    Backup {
        #[command(flatten)]
        hosts: Hosts,
        /// The folder to make
        #[arg(value_name = "BACKUP")]
        target: PathBuf,
        /// Only verify that an earlier backup is whole, and still up to date
        #[arg(long)]
        check: bool,
    },
}

#[derive(Args)]
pub struct Hosts {
    /// The inventory of sites, hosts and duties
    file: PathBuf,
    /// Leave this host as it is, as when it is down
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    skip: Vec<String>,
    /// How many hosts to be logged in to at a time
    #[arg(long, value_name = "COUNT", default_value = "32")]
    at_once: NonZeroUsize,
}

#[derive(Args)]
pub struct Pace {
    /// How long to wait for the nodes after each step
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = swarmpost_base::durations::parse)]
    wait: Duration,
    /// Restart hosts although the status is Degraded by this kind of fault, such as clock
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    despite: Vec<String>,
}

/// What every step needs.
struct Fleet {
    inventory: Inventory,
    skipped: Vec<String>,
    folder: Folder,
    ssh: Ssh,
    output: Output,
}

pub async fn run(folder: Folder, command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Plan(hosts) => {
            let fleet = Fleet::new(hosts, folder, output)?;
            let plan = Plan::make(&fleet, false).await?;
            plan.show(output)?;
            plan.warnings()
                .iter()
                .for_each(|warning| output.note(format!("{warning} So `apply` needs --yes.")));
            Ok(())
        }
        Command::Apply { hosts, yes, pace } => {
            apply::run(&Fleet::new(hosts, folder, output)?, yes, &pace).await
        }
        Command::Backup { hosts, target, check } => {
            backup::run(&Fleet::new(hosts, folder, output)?, &target, check).await
        }
    }
}

impl Fleet {
    fn new(hosts: Hosts, folder: Folder, output: Output) -> anyhow::Result<Self> {
        let inventory = Inventory::read(&hosts.file)?;
        if let Some(name) = hosts.skip.iter().find(|name| inventory.host(name).is_none()) {
            return Err(
                Exit::BadInput.because(format!("{} has no host {name} to skip", hosts.file.display()))
            );
        }
        let ssh = Ssh { timeout: folder.timeout, at_once: hosts.at_once.get(), output };
        Ok(Self { inventory, skipped: hosts.skip, folder, ssh, output })
    }

    fn skips(&self, host: &Host) -> bool {
        self.skipped.iter().any(|name| swarmpost_map::Host::same_name(name, &host.name))
    }

    /// Those that are not skipped.
    fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.inventory.hosts.iter().filter(|host| !self.skips(host))
    }

    /// Says what is about to happen, if it is to any host.
    fn announce(&self, lead: &str, hosts: impl Iterator<Item = impl AsRef<Host>>) {
        let hosts = Vec::from_iter(hosts.map(|host| host.as_ref().name.clone()));
        if !hosts.is_empty() {
            let text = format!("{lead} {}.", words::some(&hosts));
            self.output.notice("step", &serde_json::json!({ "hosts": hosts, "message": text }), &text);
        }
    }
}
