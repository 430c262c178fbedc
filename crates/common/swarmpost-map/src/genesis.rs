//! The facts that a network starts from, and the network file that holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt::Write, time::Duration};

use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use serde::Deserialize;
use swarmpost_base::{HostId, NetworkId, NodeId, PublicKey, SigningKey};

use crate::{
    About, Contact, DIRECTORY_NODES_MAX, DIRECTORY_NODES_MIN, Duty, FORMAT, Host, Invite, Map, NODES_MAX,
    Network, NodeCard, NodeRecord, NodeRole, Pass, PassRecord, Policy, Roster, SHARDS_MAX, Signers,
    UpdateError, released,
};

const SHARDS_PER_SWARM: usize = 12;
/// With fewer, one shard more or less is a large part of a swarm's load.
const SHARDS_PER_SWARM_MIN: usize = 3;
const NODES_PER_SWARM: usize = 6;

/// A network's first state. Every node and the operator hold the same one. It is not secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// The only key that may administer the network, until [`crate::Network::operator`] names another.
    pub operator: PublicKey,
    /// See [`crate::Map::salt`].
    pub salt: [u8; 32],
    /// Fixed for good.
    pub shard_count: u32,
    /// The first pass.
    pub pass: PassRecord,
    /// The first settings.
    pub policy: Policy,
    /// The first directory, and any other nodes admitted from the start. They are numbered from 1 in this order.
    pub nodes: Vec<NodeCard>,
    /// Directory nodes that joined later, as more places to enrol. Their maps must still trace back to the first keys.
    pub later_directory: Vec<Contact>,
    /// Whether it began under format 1, when every relay met workers and host names differed by letter case.
    released: bool,
}

/// Why a genesis or a network file is unusable.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct GenesisError(String);

impl Genesis {
    /// A genesis with the default policy.
    pub fn new(
        operator: &SigningKey,
        salt: [u8; 32],
        shard_count: u32,
        nodes: Vec<NodeCard>,
    ) -> Result<Self, GenesisError> {
        let genesis = Self {
            operator: operator.public(),
            salt,
            shard_count,
            pass: PassRecord::derive(operator, 1),
            policy: Policy::default(),
            nodes,
            later_directory: Vec::new(),
            released: false,
        };
        for (node, card) in genesis.numbered_nodes() {
            card.check().map_err(|reason| GenesisError(format!("node {node}: {reason}")))?;
        }
        genesis.checked()
    }

    /// A good shard count for a fleet that expects this many storage nodes.
    pub fn shards_for(storage_nodes: usize) -> u32 {
        let swarms = (storage_nodes.saturating_add(NODES_PER_SWARM / 2) / NODES_PER_SWARM).max(1);
        swarms.saturating_mul(SHARDS_PER_SWARM).min(SHARDS_MAX as usize) as u32
    }

    /// The most swarms that this many shards load evenly.
    pub fn swarms_max(shards: usize) -> usize {
        shards / SHARDS_PER_SWARM_MIN
    }

    /// About how many storage nodes those swarms have.
    pub fn storage_nodes_max(shards: usize) -> usize {
        Self::swarms_max(shards) * NODES_PER_SWARM
    }

    /// The network's name.
    pub fn network_id(&self) -> NetworkId {
        crate::map::network_id(&self.salt)
    }

    /// As [`Network::updated`], but only to a map of this network. Another may have been founded on the same cards.
    pub fn updated(&self, held: &Network, update: &[u8]) -> Result<Option<Network>, UpdateError> {
        match held.updated(update)? {
            Some(network) if network.map.salt != self.salt => Err(UpdateError::Unsigned),
            next => Ok(next),
        }
    }

    /// Version 0, which trusts the first signers, and any that the first operator's key names in a history.
    pub fn blank(&self) -> Network {
        let mut blank = Network::blank(self.signers());
        blank.map.about.operator = Some(self.operator);
        blank
    }

    /// As [`Network::advance`], but only to a map of this network.
    pub fn advance(
        &self,
        held: &mut std::sync::Arc<Network>,
        update: &[u8],
        is_welcome: impl FnOnce(&Network) -> bool,
    ) -> Result<bool, UpdateError> {
        let mut is_foreign = false;
        let is_newer = Network::advance(held, update, |next| {
            is_foreign = next.map.salt != self.salt;
            !is_foreign && is_welcome(next)
        })?;
        if is_foreign { Err(UpdateError::Unsigned) } else { Ok(is_newer) }
    }

    /// The first map and roster. Hosts with relays take each duty in turn, site by site, and no relay is in the map until it starts.
    pub fn first_version(&self) -> (Map, Roster) {
        let about = About { operator: Some(self.operator), ..About::default() };
        let mut roster = Roster { policy: self.policy.clone(), passes: vec![self.pass], ..Roster::default() };
        let mut duties = if self.released { &Duty::GUARDS[..] } else { &Duty::ALL }.iter().copied().cycle();
        let mut ids = BTreeMap::new();
        for (node, card) in self.numbered_nodes() {
            let next = HostId(ids.len() as u32 + 1);
            let id = *ids.entry(self.host_key(card)).or_insert(next);
            roster.hosts.entry(id).or_insert_with(|| Host::named(&card.host));
            card.site.iter().for_each(|site| roster.set_site(id, site));
            roster.nodes.insert(node, NodeRecord::new(card, id));
            roster.nodes_admitted = node.0;
        }
        let mut by_site: Vec<_> = self.nodes.iter().map(|card| (ids[&self.host_key(card)], card)).collect();
        by_site.sort_by_key(|(id, _)| roster.site_of_host(*id));
        for (id, card) in by_site {
            let host = roster.hosts.get_mut(&id).expect("each host is listed");
            host.take(card, || duties.next().expect("a cycle never ends"));
        }
        (Map { salt: self.salt, about, ..Map::default() }, roster)
    }

    fn host_key(&self, card: &NodeCard) -> String {
        if self.released { card.host.clone() } else { card.host.to_ascii_lowercase() }
    }

    /// The first nodes, with their numbers.
    pub fn numbered_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeCard)> {
        (1..).map(NodeId).zip(&self.nodes)
    }

    /// The first directory's keys.
    pub fn signers(&self) -> Signers {
        Signers { epoch: 0, keys: self.cards(NodeRole::Directory).map(|card| card.contact.key).collect() }
    }

    /// Every directory node that this file knows of, later ones first.
    pub fn directory(&self) -> Vec<Contact> {
        let first = self.cards(NodeRole::Directory).map(|card| card.contact);
        self.later_directory.iter().copied().chain(first).collect()
    }

    /// An invite with the first pass and some of the first relays.
    pub fn invite(&self, operator: &SigningKey) -> Invite {
        let (mut map, roster) = self.first_version();
        map.relays = roster.nodes.keys().filter_map(|&node| Some((node, roster.relay(node)?))).collect();
        Invite::new(self.signers(), &map, Pass::derive(operator, self.pass.epoch))
    }

    /// The text of the network file.
    pub fn to_toml(&self) -> String {
        let duration = swarmpost_base::durations::format;
        let mut nodes = String::new();
        for (node, card) in self.numbered_nodes() {
            let NodeCard { role, host, contact, .. } = card;
            let _ = writeln!(nodes, "    \"{card}\", # {node}: {role} on {host}, {}", contact.address);
        }
        let mut text = format!(
            "# How this Swarmpost network began. Every node needs a copy. It is not secret.\n\
             # Do not edit it: `swarmpost network` commands change a running network.\n\
             format = {FORMAT}\noperator = \"{}\"\nsalt = \"{}\"\nshards = {}\npass_digest = \"{}\"\n\
             retention = \"{}\"\nreplace_after = \"{}\"\nmailbox_bytes_max = {}\ncopy_bytes_per_second = {}\n\
             nodes = [\n{nodes}]\n",
            HEXLOWER.encode(&self.operator.0),
            HEXLOWER.encode(&self.salt),
            self.shard_count,
            HEXLOWER.encode(&self.pass.digest),
            duration(self.policy.retention),
            duration(self.policy.replace_after),
            self.policy.mailbox_bytes_max,
            self.policy.copy_bytes_per_second,
        );
        if self.released {
            text += "began_in_format = 1\n";
        }
        for Contact { key, address } in &self.later_directory {
            let key = HEXLOWER.encode(&key.0);
            let _ = write!(text, "\n[[later_directory]]\nkey = \"{key}\"\naddress = \"{address}\"\n");
        }
        text
    }

    /// Reads a network file.
    pub fn from_toml(text: &str) -> Result<Self, GenesisError> {
        let file: NetworkFile = toml::from_str(text).map_err(|error| GenesisError(error.to_string()))?;
        if !(released::FORMAT..=FORMAT).contains(&file.format) {
            return Err(GenesisError(format!(
                "format {} is not supported; this release reads up to {FORMAT}",
                file.format
            )));
        }
        let card = |(card, number): (&String, u32)| {
            card.parse().map_err(|error| GenesisError(format!("node {}: {error}", NodeId(number))))
        };
        let contact = |later: &LaterNode| {
            Ok(Contact { key: PublicKey(unhex("key", &later.key)?), address: later.address })
        };
        Self {
            operator: PublicKey(unhex("operator", &file.operator)?),
            salt: unhex("salt", &file.salt)?,
            shard_count: file.shards,
            pass: PassRecord { epoch: 1, digest: unhex("pass_digest", &file.pass_digest)? },
            policy: Policy {
                retention: file.retention,
                replace_after: file.replace_after,
                mailbox_bytes_max: file.mailbox_bytes_max,
                copy_bytes_per_second: file.copy_bytes_per_second,
                ..Policy::default()
            },
            nodes: file.nodes.iter().zip(1..).map(card).collect::<Result<_, _>>()?,
            later_directory: file.later_directory.iter().map(contact).collect::<Result<_, _>>()?,
            released: file.began_in_format.unwrap_or(file.format) == released::FORMAT,
        }
        .checked()
    }

    fn cards(&self, role: NodeRole) -> impl Iterator<Item = &NodeCard> {
        self.nodes.iter().filter(move |card| card.role == role)
    }

    fn checked(self) -> Result<Self, GenesisError> {
        let refuse = |reason: String| Err(GenesisError(reason));
        let directory = self.cards(NodeRole::Directory).count();
        if !(DIRECTORY_NODES_MIN..=DIRECTORY_NODES_MAX).contains(&directory) {
            return refuse(format!(
                "a network needs {DIRECTORY_NODES_MIN} to {DIRECTORY_NODES_MAX} directory nodes, not {directory}"
            ));
        }
        if !(1..=SHARDS_MAX).contains(&self.shard_count) {
            return refuse(format!("a network has 1 to {SHARDS_MAX} shards, not {}", self.shard_count));
        }
        if self.nodes.len() > NODES_MAX {
            return refuse(format!("a network has at most {NODES_MAX} nodes"));
        }
        self.policy.check().map_err(|reason| GenesisError(reason.into()))?;
        let (mut keys, mut host_roles, mut sites) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        for (node, card) in self.numbered_nodes() {
            if !keys.insert(card.contact.key) {
                return refuse(format!("node {node} has the same key as an earlier one"));
            }
            if let Some(site) = &card.site
                && let first = sites.entry(self.host_key(card)).or_insert(site)
                && !first.eq_ignore_ascii_case(site)
            {
                return refuse(format!("host {:?} is in two sites, {first} and {site}", card.host));
            }
            if card.role != NodeRole::Directory
                && *host_roles.entry(self.host_key(card)).or_insert(card.role) != card.role
            {
                return refuse(format!("host {:?} has both relays and storage nodes", card.host));
            }
        }
        Ok(self)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    format: u8,
    began_in_format: Option<u8>,
    operator: String,
    salt: String,
    shards: u32,
    pass_digest: String,
    #[serde(with = "swarmpost_base::durations")]
    retention: Duration,
    #[serde(with = "swarmpost_base::durations")]
    replace_after: Duration,
    mailbox_bytes_max: u64,
    copy_bytes_per_second: u64,
    nodes: Vec<String>,
    #[serde(default)]
    later_directory: Vec<LaterNode>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LaterNode {
    key: String,
    address: std::net::SocketAddr,
}

fn unhex(name: &str, digits: &str) -> Result<[u8; 32], GenesisError> {
    let bytes = HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.ok_or_else(|| GenesisError(format!("`{name}` must be 64 hexadecimal digits")))
}
