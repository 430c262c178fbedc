//! What nodes sign, so that the directory's leader cannot make it up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, NodeId, PublicKey, ShardId, Signature, SigningKey, codec};
use swarmpost_map::OnionKey;

use crate::report::{NodeReport, ShardReport};

/// Among a report's extras.
pub const SIGNATURE: Extra<Signature> = Extra::new(0);
const PURPOSE: &str = "swarmpost node's testimony 1";
const SILENCE_PURPOSE: &str = "swarmpost signer's silence 1";

/// What a map repeats of a node's report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// See [`NodeReport::onion_key`].
    pub onion_key: Option<OnionKey>,
    /// Of its copies that are not changing voters.
    pub holdings: Vec<Holding>,
}

/// One configuration of a shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The shard.
    pub shard: ShardId,
    /// See [`ShardReport::history`].
    pub history: u64,
    /// See [`ShardReport::config_index`].
    pub config_index: u64,
    /// Its voters and learners, in order of number.
    pub holders: Vec<NodeId>,
}

impl Holding {
    /// That which `copy` has applied, unless it is joint.
    pub fn of(copy: &ShardReport) -> Option<Self> {
        let mut holders = [&copy.voters[..], &copy.learners].concat();
        holders.sort_unstable();
        holders.dedup();
        let ShardReport { shard, history, config_index, joint, .. } = *copy;
        (!joint).then_some(Self { shard, history, config_index, holders })
    }
}

impl Testimony {
    /// That part of `report`.
    pub fn of(report: &NodeReport) -> Self {
        Self { onion_key: report.onion_key, holdings: report.shards.iter().filter_map(Holding::of).collect() }
    }

    /// Signs it, for the network with this salt.
    pub fn sign(&self, key: &SigningKey, salt: &[u8; 32]) -> Signature {
        key.sign(PURPOSE, &codec::encode(&(salt, self)))
    }

    /// Whether `signature` is what [`Testimony::sign`] makes with `key`.
    pub fn is_by(&self, key: PublicKey, salt: &[u8; 32], signature: &Signature) -> bool {
        key.verify(PURPOSE, &codec::encode(&(salt, self)), signature).is_ok()
    }
}

/// A directory node's signed word that it has asked some nodes for a report, in vain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// The version of the network that it held.
    pub version: u64,
    /// Those nodes.
    pub nodes: BTreeSet<NodeId>,
    signature: Signature,
}

impl Silence {
    /// Signs one, for the network with this salt.
    pub fn sign(version: u64, nodes: BTreeSet<NodeId>, key: &SigningKey, salt: &[u8; 32]) -> Self {
        Self {
            signature: key.sign(SILENCE_PURPOSE, &codec::encode(&(salt, version, &nodes))),
            version,
            nodes,
        }
    }

    /// Whether `key` has signed it.
    pub fn is_by(&self, key: PublicKey, salt: &[u8; 32]) -> bool {
        key.verify(SILENCE_PURPOSE, &codec::encode(&(salt, self.version, &self.nodes)), &self.signature)
            .is_ok()
    }
}
