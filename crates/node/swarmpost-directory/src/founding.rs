//! Creating a network's shards, which happens once.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::{CRASHES_TOLERATED, RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::{Duty, NodeRole, NodeState, Roster};
use swarmpost_wire::report::Order;

use crate::{fleet::Fleet, status::some};

/// The fewest hosts with each duty.
pub(crate) const DUTY_HOSTS_MIN: usize = RELAY_HOSTS_MIN / Duty::ALL.len();

/// The orders that create `node`'s shards. There are none once the network is founded, whatever the node lacks.
pub(crate) fn orders(roster: &Roster, fleet: &Fleet, node: NodeId) -> Vec<Order> {
    if roster.founded {
        return Vec::new();
    }
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for (shard, plan) in (0..).map(ShardId).zip(&roster.shards) {
        if plan.target.contains(&node) && fleet.copy(node, shard).is_none() {
            lacking.entry(&plan.target).or_default().push(shard);
        }
    }
    lacking.into_iter().map(|(voters, shards)| Order::Found { shards, voters: voters.clone() }).collect()
}

/// What founding is waiting for, in words for the operator.
pub(crate) fn waits_for(roster: &Roster, fleet: &Fleet) -> Option<String> {
    if roster.founded {
        None
    } else if roster.shards.is_empty() {
        shortage(roster, fleet).or_else(|| Some(format!("{} to start", some(absentees(roster, fleet)))))
    } else {
        Some(format!("{} to create their shards", some(founders_missing(roster, fleet))))
    }
}

pub(crate) fn absentees<'a>(roster: &'a Roster, fleet: &'a Fleet) -> impl Iterator<Item = NodeId> + 'a {
    let expected = roster
        .nodes
        .iter()
        .filter(|(_, record)| record.state == NodeState::Active && record.role != NodeRole::Directory);
    expected.map(|(&node, _)| node).filter(|&node| !fleet.is_up(node))
}

/// What the smallest network needs and this one lacks.
pub(crate) fn shortage(roster: &Roster, fleet: &Fleet) -> Option<String> {
    let running_hosts = |role| {
        let running = roster
            .with_role(role)
            .filter(|(node, record)| record.state == NodeState::Active && fleet.is_up(*node));
        running.map(|(_, record)| record.host).collect::<BTreeSet<_>>().len()
    };
    shortages(running_hosts).next().or_else(|| {
        Duty::ALL.into_iter().find_map(|duty| {
            let hosts = hosts_with(roster, duty, |node| fleet.is_up(node));
            (hosts < DUTY_HOSTS_MIN).then(|| format!("{duty}s on {DUTY_HOSTS_MIN} hosts; {hosts} so far"))
        })
    })
}

/// How many hosts have a relay with `duty` that is staying, and `works`.
pub(crate) fn hosts_with(roster: &Roster, duty: Duty, works: impl Fn(NodeId) -> bool) -> usize {
    let running = roster.with_role(NodeRole::Relay).filter(|(node, record)| {
        record.state == NodeState::Active && works(*node) && roster.duty(*node) == Some(duty)
    });
    running.map(|(_, record)| record.host).collect::<BTreeSet<_>>().len()
}

/// Each thing that the smallest network needs and a network lacks, given how many hosts it has in each role.
pub fn shortages(hosts_with: impl Fn(NodeRole) -> usize) -> impl Iterator<Item = String> {
    [(NodeRole::Storage, SWARM_MEMBERS_MIN), (NodeRole::Relay, RELAY_HOSTS_MIN)].into_iter().filter_map(
        move |(role, least)| {
            let hosts = hosts_with(role);
            (hosts < least).then(|| format!("{role} nodes on {least} hosts; {hosts} so far"))
        },
    )
}

/// Founders that have yet to report a copy. A minority of lost ones is not waited for.
pub(crate) fn founders_missing(roster: &Roster, fleet: &Fleet) -> BTreeSet<NodeId> {
    let mut missing = BTreeSet::new();
    for (shard, plan) in (0..).map(ShardId).zip(&roster.shards) {
        let lacking = plan.target.iter().copied().filter(|&node| fleet.copy(node, shard).is_none());
        let excusable = lacking.clone().count() <= CRASHES_TOLERATED;
        missing.extend(lacking.filter(|node| {
            !excusable || roster.nodes.get(node).is_some_and(|record| record.state != NodeState::Lost)
        }));
    }
    missing
}
