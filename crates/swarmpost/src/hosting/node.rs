//! `node init`, `node run` and `config check`.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use std::{process, thread};

use anyhow::bail;
use clap::{Args, ValueEnum};
use serde_json::json;
use swarmpost_base::{SigningKey, system_random};
use swarmpost_map::{NodeCard, NodeRole};
use swarmpost_node::{Config, Seams, files};
use swarmpost_service::Exit as Ending;

use crate::{exit::Exit, output::Output};

const LAST_WORDS_WAIT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Folder {
    /// The node's folder
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
}

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    folder: Folder,
    /// What the node does, for good [required, unless the folder has a node.toml]
    #[arg(long)]
    role: Option<Role>,
    /// Where other nodes dial it [required, unless the folder has a node.toml]
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// The machine or rack that it fails with [default: the IP of --address]
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// The data centre that the host stands in. With three or more, any one can be lost
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// Where workers dial a relay [default: --address]
    #[arg(long, value_name = "IP:PORT")]
    public_address: Option<SocketAddr>,
    /// What to bind [default: --address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// A private address for /metrics, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The network file to copy in, if the network exists already
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    /// Passes onions on, and never holds mail
    Relay,
    /// Holds mail, and never meets a worker
    Storage,
    /// Admits nodes and signs the map
    Directory,
}

impl Init {
    /// The folder's settings or else the defaults, under the options that were given.
    fn config(&self) -> anyhow::Result<Config> {
        let role = self.role.map(|role| match role {
            Role::Relay => NodeRole::Relay,
            Role::Storage => NodeRole::Storage,
            Role::Directory => NodeRole::Directory,
        });
        let folder = &self.folder.dir;
        let mut config = match role.zip(self.address) {
            _ if Config::exists(folder) => Config::load(folder)?,
            Some((role, address)) => Config::new(folder.clone(), role, address.ip().to_string(), address),
            None => bail!("--role and --address are required, since {} has no node.toml", folder.display()),
        };
        config.role = role.unwrap_or(config.role);
        config.address = self.address.unwrap_or(config.address);
        config.host = self.host.clone().unwrap_or(config.host);
        config.site = self.site.clone().or(config.site);
        config.public_address = self.public_address.or(config.public_address);
        config.listen = self.listen.or(config.listen);
        config.metrics = self.metrics.or(config.metrics);
        Ok(config)
    }
}

pub fn init(init: Init, output: Output) -> anyhow::Result<()> {
    let config = init.config().map_err(bad_input)?;
    let genesis = init.network.as_deref().map(files::read_network).transpose().map_err(bad_input)?;
    let network_file = config.network_file();
    if let Some(given) = &genesis
        && files::is_written(&network_file)
        && config.genesis().map_err(bad_input)?.salt != given.salt
    {
        return Err(Exit::BadInput.because(format!("{} is for another network", network_file.display())));
    }
    let card = config.create(&SigningKey::generate(&mut system_random())).map_err(bad_input)?;
    match genesis {
        _ if files::is_written(&network_file) => {}
        Some(genesis) => files::write_text(&network_file, &genesis.to_toml())?,
        None => output.note(format!(
            "Give this card to the operator, and copy the operator's network file to {} before `node run`.",
            network_file.display()
        )),
    }
    print_card(&card, output)
}

pub fn check(folder: &Folder, output: Output) -> anyhow::Result<()> {
    let (config, card) = load(folder)?;
    output
        .note(format!("The settings are good: {} on host {}, at {}.", card.role, card.host, config.address));
    print_card(&card, output)
}

pub fn run(folder: &Folder) -> anyhow::Result<()> {
    // A dump would hold the node's keys, and on a guard its workers' addresses.
    swarmpost_client::forbid_core_dumps()?;
    let ending = swarmpost_node::run(&load(folder)?.0, Seams::default());
    // Printing the error blocks if nobody reads the log, and a node that never exits is never restarted.
    thread::spawn(|| {
        thread::sleep(LAST_WORDS_WAIT);
        process::exit(1)
    });
    match ending? {
        Ending::Stopped | Ending::Retired => Ok(()),
        Ending::Failed(reason) => bail!(reason),
    }
}

fn load(folder: &Folder) -> anyhow::Result<(Config, NodeCard)> {
    let config = Config::load(&folder.dir).map_err(bad_input)?;
    let card = config.check().map_err(bad_input)?;
    Ok((config, card))
}

fn print_card(card: &NodeCard, output: Output) -> anyhow::Result<()> {
    let NodeCard { role, host, site, contact, .. } = card;
    let fields = json!({ "card": card.to_string(), "role": role, "host": host, "site": site, "address": contact.address });
    output.result("card", &fields, card)
}

/// Wrong settings keep a node down for good, so a disk that fails or a limit that is reached must not pass for them.
fn bad_input(error: anyhow::Error) -> anyhow::Error {
    use ErrorKind::{
        InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotFound, PermissionDenied,
    };
    let may_pass = |error: &io::Error| {
        !matches!(
            error.kind(),
            NotFound
                | PermissionDenied
                | NotADirectory
                | IsADirectory
                | InvalidFilename
                | InvalidInput
                | InvalidData
        )
    };
    match error.chain().filter_map(|cause| cause.downcast_ref()).any(may_pass) {
        true => error,
        false => Exit::BadInput.because(error),
    }
}
