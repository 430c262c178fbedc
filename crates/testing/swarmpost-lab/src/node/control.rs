//! What the lab and one of its node processes tell each other: JSON lines on the node's standard input and output.

use std::{path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, ShardId};

use super::Degradation;
use crate::{
    plan::Seed,
    run::Context,
    scenario::{DiskSpec, FaultAction},
};

/// The first line that a node reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    pub seed: Seed,
    /// This node's place in `nodes`.
    pub me: usize,
    /// Every planned node's key and host.
    pub nodes: Vec<(PublicKey, usize)>,
    /// Their sites, if the fleet has any.
    pub sites: Vec<usize>,
    /// The least and the most round trip between two sites, or else hosts, in seconds.
    pub rtt: (f64, f64),
    /// Whether to keep what a power loss would need undone.
    pub may_lose_power: bool,
    pub has_cheap_disk: bool,
    /// The file that holds the queue of that disk, if the host's nodes share it.
    pub disk_queue: Option<PathBuf>,
    /// The cores that it keeps to, if not the lab's own.
    pub cores: Option<Vec<usize>>,
    pub conditions: Conditions,
}

impl Setting {
    pub fn new(context: &Context, me: usize, conditions: Conditions) -> Self {
        let (plan, stores) = (&context.plan, context.stores(me));
        let rtt = plan.scenario.fleet.rtt;
        Self {
            seed: plan.seed,
            me,
            nodes: plan.fleet.nodes.iter().map(|node| (node.key.public(), node.host)).collect(),
            sites: plan.fleet.nodes.iter().filter_map(|node| node.site).collect(),
            rtt: (rtt.low, rtt.high),
            may_lose_power: plan.strikes.iter().any(|strike| strike.action == FaultAction::PowerLoss),
            has_cheap_disk: stores && plan.scenario.fleet.disk_limits().is_some(),
            disk_queue: plan
                .scenario
                .fleet
                .host_disk
                .map(|_| context.brief.out.join(format!("nodes/host-{}.queue", plan.fleet.nodes[me].host))),
            cores: if stores { &context.storage_cores } else { &context.relay_cores }.clone(),
            conditions,
        }
    }
}

/// Every later line. Each replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub hop_failure: f64,
    pub partitions: Vec<Partition>,
    pub degradations: Vec<Degradation>,
    pub disk_full: bool,
    pub sync_delay: Duration,
    pub disk: Option<DiskSpec>,
    pub clock_offset_ms: i64,
}

/// A partition that this node is inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    /// The nodes that it still reaches.
    pub side: Vec<usize>,
    /// Whether it still hears the others.
    pub one_way: bool,
}

/// The line that a node writes once each change of conditions is in force.
pub const HEARD: &str = "heard";

/// What a node writes twice a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    pub ready: bool,
    /// The shards of which it has a current copy.
    pub current: Vec<ShardId>,
    /// The shards that it leads, each with its term.
    pub leads: Vec<(ShardId, u64)>,
    pub sent: SentBytes,
}

/// Bytes sent to other nodes since the process started, before TLS.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SentBytes {
    pub live: u64,
    pub copy: u64,
}
