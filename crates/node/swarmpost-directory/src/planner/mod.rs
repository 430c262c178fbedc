//! Placement as a pure function: which nodes form each swarm, and which swarm holds each shard.
//!
//! It plans the end state at once, so nothing is copied twice, and leaves pacing to its caller. Only swarms that are
//! crowded into a site mend a few at a time. A layout that is good enough comes back unchanged.

mod capacity;
mod shards;
mod spares;
mod spreading;
mod swarms;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId, SwarmId};
use swarmpost_map::{Network, SiteId};

pub(crate) use shards::hot_load;

/// Where everything should be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each swarm's five to seven members, in order of number.
    pub swarms: BTreeMap<SwarmId, Vec<NodeId>>,
    /// Each shard's swarm. Empty until there is one.
    pub shards: Vec<SwarmId>,
    /// Swarm numbers are never reused.
    pub swarms_formed: u32,
}

impl Layout {
    /// A layout for a network whose own has been lost: each swarm is the target of its first shard that is staying.
    ///
    /// In mid-move a node may be in two of them, which [`plan`] then puts right.
    pub(crate) fn nearest(network: &Network, swarms_formed: u32) -> Self {
        let mut layout = Self { swarms_formed, ..Self::default() };
        let mut targets = BTreeMap::<SwarmId, Vec<&[NodeId]>>::new();
        for (placement, plan) in network.map.shards.iter().zip(&network.roster.shards) {
            targets.entry(placement.swarm).or_default().push(&plan.target);
            layout.shards.push(placement.swarm);
            layout.swarms_formed = layout.swarms_formed.max(placement.swarm.0);
        }
        layout.swarms =
            targets.iter().map(|(&swarm, targets)| (swarm, first_to_stay(targets).to_vec())).collect();
        layout
    }
}

/// A swarm gives away few shards at a time, and the lowest first, so the others' targets have mostly the same members.
fn first_to_stay<'a>(targets: &[&'a [NodeId]]) -> &'a [NodeId] {
    let mut counts = BTreeMap::<&[NodeId], usize>::new();
    targets.iter().for_each(|&target| *counts.entry(target).or_default() += 1);
    let commonest = *targets.iter().max_by_key(|target| counts[**target]).expect("a swarm has a shard");
    let is_alike = |target: &&[NodeId]| {
        target.iter().filter(|member| commonest.contains(member)).count() * 2 > target.len()
    };
    targets.iter().copied().find(is_alike).unwrap_or(commonest)
}

/// A storage node that is staying.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Its failure domain.
    pub host: HostId,
    /// The host's, if the operator has said.
    pub site: Option<SiteId>,
    /// What it holds, and has room for. Nodes that share a disk have equal parts of it.
    pub disk_bytes: u64,
    /// One that is away keeps its place, but is given no new one.
    pub up: bool,
}

/// What one shard costs its swarm.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weight {
    /// The size of one copy.
    pub bytes: u64,
    /// Over all members.
    pub requests_per_second: f64,
    /// The part of that which is only minutes old.
    pub surge_per_second: f64,
    /// Whether it has yet to reach its planned swarm, so that sending it elsewhere wastes little.
    pub in_transit: bool,
    /// Whether its members are not yet the planned ones.
    pub is_moving: bool,
}

/// The layout that should follow `old`. `weights` has an entry for every shard.
///
/// If `nodes` cannot make even one swarm, nothing changes.
pub fn plan(old: &Layout, nodes: &BTreeMap<NodeId, Candidate>, weights: &[Weight]) -> Layout {
    let Some((swarms, swarms_formed)) = swarms::regroup(old, nodes, weights) else { return old.clone() };
    let shards = shards::deal(&old.shards, swarms.keys().copied(), weights);
    Layout { swarms, shards, swarms_formed }
}
