//! How the network stands, as the directory's leader sees it.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, ShardId, SwarmId};
use swarmpost_map::{NodeRole, NodeState, Policy};
use swarmpost_wire::report::CopyHealth;

/// Everything that the directory knows. It names no mailbox and no worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The newest signed version.
    pub version: u64,
    /// The directory node that answered.
    pub leader: NodeId,
    /// Whether the shards have been created.
    pub founded: bool,
    /// What founding is waiting for, until then.
    pub founding_waits_for: Option<String>,
    /// Every shard has a leader, and relays on at least two hosts take workers.
    pub serving: bool,
    /// It is serving, and every active node is up, ready, and holds the workers' newest map.
    pub ready: bool,
    /// No shard is moving or waiting to, no node is retiring, and no change is waiting to be planned.
    pub settled: bool,
    /// So much of the fleet is silent that the directory suspects itself, and replaces nobody.
    pub suspects_itself: bool,
    /// The settings in force.
    pub policy: Policy,
    /// The epochs of the passes that guards accept.
    pub pass_epochs: Vec<u32>,
    /// Every node in the roster, by number. A retired node is no longer here.
    pub nodes: Vec<NodeStatus>,
    /// Every swarm, by number.
    pub swarms: Vec<SwarmStatus>,
    /// Every shard, by number.
    pub shards: Vec<ShardStatus>,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its number.
    pub node: NodeId,
    /// What it does.
    pub role: NodeRole,
    /// Whether it is staying.
    pub state: NodeState,
    /// Its host's name.
    pub host: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// The swarm that it is planned into.
    pub swarm: Option<SwarmId>,
    /// Whether it is reporting.
    pub up: bool,
    /// Whether it is up and can serve.
    pub ready: bool,
    /// Time since its last report, or since this leader began to listen.
    pub silent_for: Duration,
    /// Its software's version, once it has reported to this leader.
    pub release: Option<String>,
    /// How far its clock is ahead of the fleet's median.
    pub clock_error_ms: i64,
    /// Space left for its data, as last reported.
    pub free_bytes: Option<u64>,
    /// The size of its copies.
    pub stored_bytes: u64,
    /// Shards whose last confirmed configuration includes it.
    pub shards_held: u32,
    /// Why stopping it now would interrupt service. `None` if it would not.
    pub must_not_stop: Option<String>,
}

/// One swarm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SwarmStatus {
    /// Its number.
    pub swarm: SwarmId,
    /// Its planned members. Empty while it is being dissolved.
    pub members: Vec<NodeId>,
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Its number.
    pub shard: ShardId,
    /// The swarm that workers use.
    pub swarm: SwarmId,
    /// The member that says it leads.
    pub leader: Option<NodeId>,
    /// The voters of its newest reported configuration.
    pub voters: Vec<NodeId>,
    /// Each member of that configuration, learners included.
    pub copies: Vec<CopyStatus>,
    /// How many more voters can stop before it does. Negative if it has too few now.
    pub spare_voters: i32,
    /// The change of members that is under way or queued.
    pub moving: Option<Move>,
    /// The size of its largest copy.
    pub bytes: u64,
    /// Over all members, averaged over about a minute.
    pub requests_per_second: f64,
    /// Whether it alone draws more requests than a swarm's fair share.
    pub hot: bool,
}

/// One member's copy of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The member.
    pub node: NodeId,
    /// `None` if the member is silent or reports no copy.
    pub health: Option<CopyHealth>,
}

/// A change of one shard's members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// The swarm that will serve it, which may be the same one.
    pub to: SwarmId,
    /// Whether it has begun. Moves queue so that few run at once.
    pub started: bool,
    /// What the new members still have to copy, in all.
    pub bytes_left: u64,
}

impl Status {
    /// The node with this number, unless it has left or never joined.
    pub fn node(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.binary_search_by_key(&node, |status| status.node).ok().map(|index| &self.nodes[index])
    }
}
