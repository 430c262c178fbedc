//! How each site stands, and what its loss would do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, ShardId, SwarmId};
use swarmpost_map::{Duty, Network, NodeRole, NodeState, SiteId, members_per_site_max};

use crate::{fleet::Fleet, status::Status};

/// One site that has nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The operator's name for it.
    pub name: String,
    /// In order of number.
    pub nodes: Vec<NodeId>,
    /// Whether leaders and paths avoid it.
    pub slow: bool,
    /// From the other sites, if relays in two of them hear it.
    pub round_trip: Option<Duration>,
    /// The swarms with more voters here than this many sites call for.
    pub crowds: BTreeSet<SwarmId>,
    /// The swarms with no majority elsewhere, which its loss would stop.
    pub stops: BTreeSet<SwarmId>,
    /// Those of them with a majority here, whose saved mail may be nowhere else.
    pub loses: BTreeSet<SwarmId>,
    /// The duties that no relay elsewhere has.
    pub sole_duties: Vec<Duty>,
    /// Whether the directory has no majority elsewhere.
    pub stops_directory: bool,
    /// The fields above count a node that is only away, so that a restart changes none of them. This does not.
    pub as_things_stand: Stoppage,
}

/// What could not go on without a site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stoppage {
    /// The swarms with no majority elsewhere.
    pub stops: BTreeSet<SwarmId>,
    /// The duties that no relay elsewhere has.
    pub sole_duties: Vec<Duty>,
    /// Whether the directory has no majority elsewhere.
    pub stops_directory: bool,
}

impl Status {
    /// The name of `node`'s site, if it has one.
    pub fn site_of(&self, node: NodeId) -> Option<&str> {
        self.sites.iter().find(|site| site.nodes.binary_search(&node).is_ok()).map(|site| site.name.as_str())
    }
}

/// A relay that has never started does not count.
pub(crate) fn all(status: &Status, Network { map, roster, .. }: &Network, fleet: &Fleet) -> Vec<SiteStatus> {
    let mut sites = BTreeMap::<SiteId, SiteStatus>::new();
    let mut living = BTreeMap::new();
    for (&node, record) in &roster.nodes {
        let site = roster.site(node);
        site.into_iter().for_each(|site| sites.entry(site).or_default().nodes.push(node));
        living.extend((record.state != NodeState::Lost).then_some((node, site)));
    }
    let count = |nodes: &[NodeId], site, is_inside: bool| {
        nodes
            .iter()
            .filter_map(|node| living.get(node))
            .filter(|home| (**home == Some(site)) == is_inside)
            .count()
    };
    let works = |node: &NodeId| {
        status
            .node(*node)
            .is_some_and(|node| node.up && (node.duty.is_none() || node.ready && !node.undiallable))
    };
    let working = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(works));
    let storing: BTreeSet<_> =
        roster.with_role(NodeRole::Storage).filter_map(|(node, _)| *living.get(&node)?).collect();
    let is_joint = |shard: ShardId| {
        fleet.view(shard, &roster.shards[shard.0 as usize]).config.is_some_and(|config| config.joint)
    };
    for shard in status.shards.iter().filter(|_| !storing.is_empty()) {
        // A report does not say which voter is in which half.
        let voters =
            if is_joint(shard.shard) { &roster.shards[shard.shard.0 as usize].target } else { &shard.voters };
        let voters_up = working(voters);
        for (&id, site) in &mut sites {
            let (inside, outside) = (count(voters, id, true), count(voters, id, false));
            site.crowds.extend((inside > members_per_site_max(storing.len())).then_some(shard.swarm));
            site.stops.extend((inside > 0 && outside <= voters.len() / 2).then_some(shard.swarm));
            let is_needed = inside > 0 && count(&voters_up, id, false) <= voters.len() / 2;
            site.as_things_stand.stops.extend(is_needed.then_some(shard.swarm));
            site.loses
                .extend((inside > 0 && outside + voters.len() / 2 < voters.len()).then_some(shard.swarm));
        }
    }
    let round_trips = fleet.round_trips(roster);
    for (&id, site) in &mut sites {
        let leaves_at_most =
            |nodes: &[NodeId], most| count(nodes, id, true) > 0 && count(nodes, id, false) <= most;
        let relays = |duty| {
            Vec::from_iter(
                living
                    .keys()
                    .copied()
                    .filter(|&node| map.relays.get(&node).is_some_and(|relay| relay.duty == duty)),
            )
        };
        site.sole_duties = Duty::ALL.into_iter().filter(|&duty| leaves_at_most(&relays(duty), 0)).collect();
        site.stops_directory = leaves_at_most(&status.signers, status.signers.len() / 2);
        let leaves_working =
            |nodes: &[NodeId], most| count(nodes, id, true) > 0 && count(&working(nodes), id, false) <= most;
        let now = &mut site.as_things_stand;
        now.sole_duties = Duty::ALL.into_iter().filter(|&duty| leaves_working(&relays(duty), 0)).collect();
        now.stops_directory = leaves_working(&status.signers, status.signers.len() / 2);
        (site.name, site.slow) = (roster.site_name(id), roster.is_slow(id));
        site.round_trip = round_trips.get(&id).copied().filter(|round_trip| *round_trip < Duration::MAX);
    }
    sites.into_values().collect()
}
