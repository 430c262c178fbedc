//! Which running nodes are of no use to workers, because of their addresses or their links.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_map::{Duty, Map, NodeRole, Roster};

use crate::fleet::Fleet;

/// A relay tries a node that has long been away only every fifteen seconds, and then has to report.
pub(crate) const LINKED_BY: Duration = Duration::from_secs(20);

/// The running nodes that do not answer at their addresses.
///
/// The directory dials back all who report, so only its word counts. One node that cannot dial out would blame all its peers.
pub(crate) fn undiallable(roster: &Roster, fleet: &Fleet) -> BTreeSet<NodeId> {
    let reports = roster.with_role(NodeRole::Directory).filter_map(|(node, _)| fleet.fresh_report(node));
    reports
        .flat_map(|report| &report.machine.undiallable)
        .copied()
        .filter(|&node| fleet.is_up(node))
        .collect()
}

/// Those, and the running nodes that no onion can pass: relays with no link to any next hop, and members with none to any middle.
pub(crate) fn cut_off(map: &Map, roster: &Roster, fleet: &Fleet) -> BTreeSet<NodeId> {
    let running = |duty| map.relays_with(duty).map(|(node, _)| node).filter(|&node| fleet.is_up(node));
    let members: Vec<_> = map.swarms.values().flatten().copied().filter(|&node| fleet.is_up(node)).collect();
    let is_parted = |relay, hop| fleet.up_for(hop) >= LINKED_BY && fleet.lacks_link(relay, hop);
    let reaches_none =
        |relay, hops: &[NodeId]| !hops.is_empty() && hops.iter().all(|&hop| is_parted(relay, hop));
    let (dead_ends, middles): (Vec<_>, Vec<_>) =
        running(Duty::Middle).partition(|&middle| reaches_none(middle, &members));
    let guards =
        running(Duty::Read).chain(running(Duty::Send)).filter(|&guard| reaches_none(guard, &middles));
    let unreached = (members.iter().copied())
        .filter(|&member| !middles.is_empty() && middles.iter().all(|&middle| is_parted(middle, member)));
    undiallable(roster, fleet).into_iter().chain(dead_ends).chain(guards).chain(unreached).collect()
}
