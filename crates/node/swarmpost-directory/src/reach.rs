//! Which running nodes are of no use to workers, because of their addresses or their links.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_map::{Duty, Map, Network, NodeRole, Roster};
use swarmpost_wire::report::UNREACHED;

use crate::fleet::Fleet;

/// A new node's address has been tried by now, even if a firewall drops the attempt.
pub(crate) const DIALLED_BY: Duration = Duration::from_secs(5);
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
    let has_middles = running(Duty::Middle).next().is_some();
    let spares = unreached_spares(map, roster, fleet)
        .into_iter()
        .filter(|&node| has_middles && fleet.up_for(node) >= LINKED_BY);
    undiallable(roster, fleet)
        .into_iter()
        .chain(dead_ends)
        .chain(guards)
        .chain(unreached)
        .chain(spares)
        .collect()
}

/// The running storage nodes in no swarm to which no middle has a link yet.
pub(crate) fn unreached_spares(map: &Map, roster: &Roster, fleet: &Fleet) -> BTreeSet<NodeId> {
    let middles = map.relays_with(Duty::Middle).filter(|(node, _)| fleet.is_up(*node));
    let said = middles.map(|(node, _)| fleet.last_sighting(node)?.extras.get(UNREACHED));
    let storage = roster.with_role(NodeRole::Storage).map(|(node, _)| node);
    let mut spares = BTreeSet::from_iter(storage.filter(|&node| fleet.is_up(node) && roster.founded));
    map.swarms.values().flatten().for_each(|member| _ = spares.remove(member));
    for word in said {
        spares.retain(|node| {
            word.as_ref()
                .is_some_and(|(last, unreached)| node.0 > *last || unreached.binary_search(node).is_ok())
        });
    }
    spares
}

/// Whether one of those has been up for less than `wait`.
pub(crate) fn expects_a_link(Network { map, roster, .. }: &Network, fleet: &Fleet, wait: Duration) -> bool {
    unreached_spares(map, roster, fleet).iter().any(|&node| fleet.up_for(node) < wait)
}
