//! Whose a data folder is. A node runs only on its own, and leaves any other as it found it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, bail};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_disk::{Disk, is_unreadable};
use swarmpost_map::{Genesis, Network, NodeRole, released};

use crate::{Config, checked};

const OWNER_FILE: &str = "owner";
const MAP_FILE: &str = "map";
const LOGS_FOLDER: &str = "groups";
pub const INDEX_FOLDER: &str = "index";
const ANOTHER_NETWORK: &str = "another network";

#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    /// The network's salt, which no two share, even if they were founded from the same cards.
    network: [u8; 32],
    node: PublicKey,
}

/// Fails if the data folder is not this node's. Otherwise it says whether the folder names its owner yet.
pub fn check(config: &Config, genesis: &Genesis, key: PublicKey) -> anyhow::Result<bool> {
    let folder = config.data_folder();
    let named = read(&folder.join(OWNER_FILE))?.and_then(|bytes| checked::decode::<Owner>(&bytes));
    let named = named.transpose().with_context(|| format!("a later release wrote {}", folder.display()))?;
    // A node that was started with the wrong network file never enrolled, and so stored nothing.
    let is_unused =
        [MAP_FILE, LOGS_FOLDER].iter().all(|name| matches!(folder.join(name).try_exists(), Ok(false)));
    let stranger = match named {
        Some(owner) if owner.network != genesis.salt && owner.node == key && is_unused => return Ok(false),
        Some(owner) if owner.network != genesis.salt => ANOTHER_NETWORK.to_owned(),
        Some(owner) if owner.node != key => describe(&folder, genesis, owner.node)?,
        Some(_) => return Ok(true),
        None => match stranger_by_contents(&folder, genesis, key, config.role)? {
            Some(stranger) => stranger,
            None => return Ok(false),
        },
    };
    bail!(
        "{} belongs to {stranger}, and has been left as it is. Keep it: it may be a good copy of waiting mail. \
         If node.key and the network file are the right ones, put this node's own data folder there, \
         or move this one aside and the node starts empty",
        folder.display()
    )
}

/// Checks the folder, and names this node in it.
pub fn claim(
    config: &Config,
    genesis: &Genesis,
    key: PublicKey,
    data: &(dyn Disk + 'static),
) -> anyhow::Result<()> {
    let owner = checked::encode(&Owner { network: genesis.salt, node: key });
    // A full disk must still serve what it holds.
    if !check(config, genesis, key)?
        && let Err(error) = data.replace(OWNER_FILE, &owner)
    {
        tracing::warn!(%error, "could not name this node in its data folder; the next start tries again");
    }
    Ok(())
}

/// Judges a folder that names nobody, because it is new, damaged or from release 0.1.0, by its cached map and its logs.
fn stranger_by_contents(
    folder: &Path,
    genesis: &Genesis,
    key: PublicKey,
    role: NodeRole,
) -> anyhow::Result<Option<String>> {
    let (blank, map) = (genesis.blank(), read(&folder.join(MAP_FILE))?.unwrap_or_default());
    // Another network's map cannot be verified. But damage changes a few bytes of a salt, not most of them.
    let differs = |salt: [u8; 32]| salt.iter().zip(genesis.salt).filter(|(a, b)| **a != *b).count() > 24;
    if unverified(&blank, &map).is_some_and(|network| differs(network.map.salt)) {
        return Ok(Some(ANOTHER_NETWORK.to_owned()));
    }
    let Ok(Some(network)) = blank.updated(&map) else { return Ok(None) };
    let has_log = |shard: &usize| folder.join(format!("{LOGS_FOLDER}/{shard}/base")).exists();
    let logs: Vec<_> = (0..network.roster.shards.len()).filter(has_log).collect();
    // A directory node has one log, numbered 0, and no index.
    let is_a_directorys = logs == [0] && !folder.join(INDEX_FOLDER).exists();
    let is_own = |&shard: &usize| match role {
        NodeRole::Storage => {
            let mut members = network.roster.shards[shard].members();
            !is_a_directorys && members.any(|member| Some(member) == network.node_with(key))
        }
        NodeRole::Directory => is_a_directorys,
        NodeRole::Relay => false,
    };
    let is_foreign = !logs.is_empty() && !logs.iter().any(is_own);
    Ok(is_foreign.then(|| "another node, since none of the logs in it is this node's".to_owned()))
}

fn unverified(blank: &Network, map: &[u8]) -> Option<Network> {
    let mut old = released::Network::default();
    match old.patch(map) {
        Ok(_) => Some(blank.with_released(&old, map)),
        Err(_) => blank.patched(map).ok()?,
    }
}

fn describe(folder: &Path, genesis: &Genesis, owner: PublicKey) -> anyhow::Result<String> {
    let map = read(&folder.join(MAP_FILE))?.unwrap_or_default();
    let network = genesis.blank().updated(&map).ok().flatten();
    Ok(match network.and_then(|network| network.node_with(owner)) {
        Some(node) => format!("another node, {node}"),
        None => format!("another node, with the key {}", HEXLOWER.encode(&owner.0)),
    })
}

/// A file that a bad sector has taken says as little as a missing one.
fn read(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    let is_gone = |error: &io::Error| error.kind() == ErrorKind::NotFound || is_unreadable(error);
    match fs::read(path) {
        Err(error) if is_gone(&error) => Ok(None),
        bytes => bytes.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
