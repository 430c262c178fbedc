//! What a worker knows of the network.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, MailboxId, NodeId, PublicKey, ShardId, SwarmId, hpke::SealingKey};

/// Enough to build an onion to any mailbox. It holds no storage node's address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The network's version when this part of it last changed.
    pub version: u64,
    /// Mixed into the choice of shard. Fixed when the network is created.
    pub salt: [u8; 32],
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
}

impl Map {
    /// The network's name on disks. The salt is random, and no network ever changes it.
    pub fn network_id(&self) -> swarmpost_base::NetworkId {
        swarmpost_base::NetworkId(*self.salt.first_chunk().expect("a salt has 32 bytes"))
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

/// Where workers reach one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The swarm that serves it.
    pub swarm: SwarmId,
    /// The member that sends aim at, and that takes the lead whenever it is current.
    pub leader: NodeId,
}

/// A relay, as workers see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// A guard and a middle are never on one host.
    pub host: HostId,
    /// Where workers dial it, by UDP or TCP.
    pub contact: Contact,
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
