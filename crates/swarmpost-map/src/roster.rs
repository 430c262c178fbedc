//! What only nodes know of the network.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId};

use crate::{Contact, PassRecord};

/// Who is admitted, and where each shard should be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Every admitted node, the directory's included.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The plan for each shard, by shard number.
    pub shards: Vec<ShardPlan>,
    /// The operator's settings.
    pub policy: Policy,
    /// The passes that guards accept, oldest first.
    pub passes: Vec<PassRecord>,
    /// Whether every shard has been created. Workers get in only afterwards, and no shard is ever created again.
    pub founded: bool,
}

impl Roster {
    /// The epoch of the pass in new invites.
    pub fn newest_pass_epoch(&self) -> u32 {
        self.passes.last().map_or(0, |pass| pass.epoch)
    }

    /// The nodes with `role`, in order of number.
    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.nodes.iter().filter(move |(_, record)| record.role == role).map(|(&node, record)| (node, record))
    }
}

/// One admitted node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Where other nodes dial it.
    pub contact: Contact,
    /// Its failure domain.
    pub host: HostId,
    /// Fixed for the node and its whole host.
    pub role: NodeRole,
    /// Whether it is staying.
    pub state: NodeState,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// Guard and middle. Never holds mail.
    Relay,
    /// Swarm member. Never meets a worker.
    Storage,
    /// Admits nodes and signs maps. Never on a message's path.
    Directory,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Relay => "relay",
            Self::Storage => "storage",
            Self::Directory => "directory",
        })
    }
}

/// Whether a node is staying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// In service, or away for less than `replace_after`.
    Active,
    /// Handing its shards over.
    Retiring,
    /// Declared lost: it counts as a bad disk, not as a silent voter.
    Lost,
}

/// Where one shard should be, and where it was last seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan {
    /// The members that the shard's leader works towards.
    pub target: Vec<NodeId>,
    /// The members of its last reported configuration.
    pub holders: Vec<NodeId>,
    /// That configuration's log index. A copy with an older one never campaigns.
    pub config_index: u64,
}

impl ShardPlan {
    /// Every node that may have a copy: the holders, and then the rest of the target.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.holders.iter().chain(self.target.iter().filter(|node| !self.holders.contains(node))).copied()
    }
}

/// Settings that hold for the whole network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// How long mail waits.
    pub retention: Duration,
    /// The most bytes in one mailbox.
    pub mailbox_bytes_max: u64,
    /// How long a member may be away before it is replaced.
    pub replace_after: Duration,
    /// The pace at which one node sends copies to new members.
    pub copy_bytes_per_second: u64,
    /// The highest feature level that every node has.
    pub feature_level: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            retention: Duration::from_hours(14 * 24),
            mailbox_bytes_max: 4_000_000_000,
            replace_after: Duration::from_mins(30),
            copy_bytes_per_second: 100_000_000,
            feature_level: 1,
        }
    }
}

impl Policy {
    /// This policy with the settings that are given, if a network could work with that.
    pub fn with(
        &self,
        retention: Option<Duration>,
        replace_after: Option<Duration>,
        mailbox_bytes_max: Option<u64>,
        copy_bytes_per_second: Option<u64>,
    ) -> Result<Self, &'static str> {
        let policy = Self {
            retention: retention.unwrap_or(self.retention),
            replace_after: replace_after.unwrap_or(self.replace_after),
            mailbox_bytes_max: mailbox_bytes_max.unwrap_or(self.mailbox_bytes_max),
            copy_bytes_per_second: copy_bytes_per_second.unwrap_or(self.copy_bytes_per_second),
            feature_level: self.feature_level,
        };
        policy.check().map(|()| policy)
    }

    /// Says which setting, if any, no network could work with.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.retention < Duration::from_secs(1) {
            Err("retention must be at least one second")
        } else if self.replace_after < Duration::from_secs(1) {
            Err("replace_after must be at least one second")
        } else if self.mailbox_bytes_max == 0 || self.copy_bytes_per_second == 0 {
            Err("mailbox_bytes_max and copy_bytes_per_second must be above zero")
        } else {
            Ok(())
        }
    }
}
