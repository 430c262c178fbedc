//! What nodes tell the directory, and what it tells them.

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, ShardId};

/// What a node's role knows of itself. It names no mailbox and no worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleReport {
    /// Whether it can serve requests.
    pub ready: bool,
    /// Every shard of which it holds a copy, tombstones aside.
    pub shards: Vec<ShardReport>,
    /// Running totals and levels for the metrics page, by name. Totals end in `_total`.
    pub metrics: Vec<(String, u64)>,
}

/// One member's view of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The shard.
    pub shard: ShardId,
    /// The Raft term in which this member leads, if it does.
    pub leads_in_term: Option<u64>,
    /// The log index of the applied configuration.
    pub config_index: u64,
    /// The voters, of both halves while the configuration is joint.
    pub voters: Vec<NodeId>,
    /// Members that are catching up or away.
    pub learners: Vec<NodeId>,
    /// Whether a change of voters is under way.
    pub joint: bool,
    /// How this copy stands.
    pub health: CopyHealth,
    /// The size of this copy.
    pub bytes: u64,
    /// Requests served since the node started.
    pub requests_total: u64,
}

/// How one copy of a shard stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyHealth {
    /// Counts in full.
    Current,
    /// Being filled, or back from a reboot and not yet known to be current.
    CatchingUp,
    /// Unable to go on, for the reason given.
    Waiting(String),
}

/// Something that the directory tells one node to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Creates empty shards. Given only while the network is being created.
    Found {
        /// The shards.
        shards: Vec<ShardId>,
        /// Their first voters.
        voters: Vec<NodeId>,
    },
    /// The operator accepts that mail may be lost, so that a shard past two bad disks serves again.
    AcceptLoss {
        /// The shard.
        shard: ShardId,
    },
}
