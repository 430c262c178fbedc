//! What a worker knows of the network.

use std::{collections::BTreeMap, iter, net::SocketAddr};

use serde::{Deserialize, Serialize};
use swarmpost_base::{
    Extra, Extras, HostId, MailboxId, NetworkId, NodeId, PublicKey, ShardId, SwarmId, hpke::SealingKey,
};

use crate::{Annex, History};

/// In [`About`]: the start of a history that only changed the signers, and the last restore before it.
const RESEATED: Extra<(u64, u64)> = Extra::new(0);

/// Enough to build an onion to any mailbox. It holds no storage node's address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The network's version when this part of it last changed.
    pub version: u64,
    /// Mixed into the choice of shard. Fixed when the network is created.
    pub salt: [u8; 32],
    /// What seldom changes.
    pub about: About,
    /// Where each shard is served, by [`ShardId`]. It changes when a move has finished, and is empty until the
    /// network's first swarms are formed.
    pub shards: Vec<Placement>,
    /// Each swarm's members.
    pub swarms: BTreeMap<SwarmId, Vec<NodeId>>,
    /// Every relay in service.
    pub relays: BTreeMap<NodeId, Relay>,
    /// For each relay and storage node, its published onion keys, oldest first. Workers seal to the last, so the
    /// directory publishes no other.
    pub onion_keys: BTreeMap<NodeId, Vec<OnionKey>>,
    /// What format 3 adds. It is encoded and hashed apart, so that older signatures hold.
    #[serde(skip)]
    pub annex: Annex,
}

impl Map {
    /// The network that this is a map of.
    pub fn network_id(&self) -> NetworkId {
        network_id(&self.salt)
    }

    /// The relays with `duty`, in order of number.
    pub fn relays_with(&self, duty: Duty) -> impl Iterator<Item = (NodeId, &Relay)> + Clone {
        self.relays.iter().filter(move |(_, relay)| relay.duty == duty).map(|(&node, relay)| (node, relay))
    }

    /// The shard that holds `mailbox`.
    pub fn shard_of(&self, mailbox: &MailboxId) -> ShardId {
        let hash = blake3::keyed_hash(&self.salt, mailbox.as_bytes());
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        ShardId((number % self.shards.len() as u64) as u32)
    }

    /// Where `shard` is served.
    pub fn placement(&self, shard: ShardId) -> Placement {
        self.shards[shard.0 as usize]
    }

    /// The members of the swarm that serves `shard`.
    pub fn members(&self, shard: ShardId) -> &[NodeId] {
        self.swarms.get(&self.placement(shard).swarm).map_or(&[], Vec::as_slice)
    }

    /// The key to seal to for `node`: its newest, which lasts longest.
    pub fn onion_key(&self, node: NodeId) -> Option<OnionKey> {
        self.onion_keys.get(&node)?.last().copied()
    }
}

pub(crate) fn network_id(salt: &[u8; 32]) -> NetworkId {
    NetworkId(*salt.first_chunk().expect("a salt has 32 bytes"))
}

/// The facts of a map that belong to no node or shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct About {
    /// The key that administers the network. A map of format 1 may not say.
    pub operator: Option<PublicKey>,
    /// The history of maps that this one belongs to, unless that is the first.
    pub history: Option<History>,
    /// A name and port, such as `relays.example.org:443`, that leads to guards when no known address does.
    pub dns_name: Option<String>,
    /// See [`Extras`].
    pub extras: Extras,
}

impl About {
    /// The first version of this map's history, or 0 for the first history.
    pub fn history_start(&self) -> u64 {
        self.history.as_ref().map_or(0, |history| history.start)
    }

    /// The start of the last history that followed a restore, or 0. One that only changed the signers lost no mail.
    pub fn last_restore(&self) -> u64 {
        match self.extras.get(RESEATED) {
            Some((start, last_restore)) if start == self.history_start() => last_restore,
            _ => self.history_start(),
        }
    }

    /// Goes on in `history`, which follows no restore.
    pub(crate) fn reseat(&mut self, history: &History) {
        self.extras.set(RESEATED, &(history.start, self.last_restore()));
        self.history = Some(history.clone());
    }
}

/// The one thing that a host's relays do, so that none sees both ends of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// A guard for fetches and drops.
    Read,
    /// A guard for whatever causes a push.
    Send,
    /// Between guards and members. It never meets a worker.
    Middle,
}

impl Duty {
    /// In the order that a network's first hosts get them.
    pub const ALL: [Self; 3] = [Self::Read, Self::Send, Self::Middle];
    /// Those that meet workers.
    pub const GUARDS: [Self; 2] = [Self::Read, Self::Send];
}

impl std::fmt::Display for Duty {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Read => "read guard",
            Self::Send => "send guard",
            Self::Middle => "middle",
        })
    }
}

/// Where workers reach one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The swarm that serves it.
    pub swarm: SwarmId,
    /// The member that sends aim at, and that takes the lead whenever it is current.
    pub leader: NodeId,
}

/// A relay, as workers see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// Its failure domain.
    pub host: HostId,
    /// Its host's, for good.
    pub duty: Duty,
    /// Where workers dial it, by UDP or TCP.
    pub contact: Contact,
    /// Where else they may, such as by the other IP version.
    pub more_addresses: Vec<SocketAddr>,
    /// See [`Extras`].
    pub extras: Extras,
}

impl Relay {
    /// Whether it has an address of an IP version that all the `others` lack.
    pub fn adds_ip_version<'a>(&self, others: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let has = |relay: &Self, is_v4| {
            relay.more_addresses.iter().chain([&relay.contact.address]).any(|it| it.is_ipv4() == is_v4)
        };
        [true, false]
            .into_iter()
            .any(|is_v4| has(self, is_v4) && !others.clone().any(|other| has(other, is_v4)))
    }

    /// A relay with one address.
    pub fn new(host: HostId, duty: Duty, contact: Contact) -> Self {
        Self { host, duty, contact, more_addresses: Vec::new(), extras: Extras::default() }
    }

    /// Every address at which workers may dial it.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        iter::once(self.contact.address).chain(self.more_addresses.iter().copied())
    }
}

/// An address, and the key that must answer there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The node's identity.
    pub key: PublicKey,
    /// Where it listens.
    pub address: SocketAddr,
}

/// The public half of one onion key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnionKey {
    /// Tells the node which of its keys an onion was sealed to.
    pub serial: u8,
    /// The key.
    pub key: SealingKey,
}
