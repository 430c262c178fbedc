//! Making sure that the fleet holds no map newer than the directory's, before anything is signed.
//!
//! A directory cannot tell a restart from a restore. If it signed on from a restored log it would fork the map, and undo
//! whatever had been revoked since. So once all its processes have started anew, it first hears from every node.

use std::{collections::BTreeSet, time::Duration};

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::{Network, NodeRole, NodeState};
use swarmpost_service::Context;
use swarmpost_wire::report::Control;

use crate::fleet::Fleet;

/// How long a node that claims a newer map has to send it. A seized one could claim that for ever.
const CLAIM_WAIT: Duration = Duration::from_secs(5);
const SUMMONS_GAP: Duration = Duration::from_secs(1);
/// Numbers left out after going on without some node, which may hold a few versions that no other does.
const VERSIONS_SKIPPED: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Recall {
    /// The node that was asked for its newer map, and when its time is up.
    asking: Option<(NodeId, Moment)>,
    disbelieved: BTreeSet<NodeId>,
    next_summons: Moment,
}

impl Recall {
    /// Whether a node that is reporting has a newer map. It is asked for it.
    pub fn fleet_is_ahead(&mut self, cx: &mut Context<'_>, fleet: &Fleet) -> bool {
        let held = cx.network.version;
        let claim =
            |node| fleet.fresh_report(node).map(|report| report.version).filter(|version| *version > held);
        match self.asking.take().filter(|(node, _)| claim(*node).is_some()) {
            Some((node, until)) if cx.now.moment >= until => _ = self.disbelieved.insert(node),
            asking => self.asking = asking,
        }
        let believed = cx.network.roster.nodes.keys().filter(|node| !self.disbelieved.contains(node));
        if self.asking.is_none()
            && let Some((_, node)) = believed.filter_map(|&node| Some((claim(node)?, node))).max()
        {
            cx.send(node, Control::Want(held).frame());
            self.asking = Some((node, cx.now.moment + CLAIM_WAIT));
        }
        self.asking.is_some()
    }

    /// Asks `nodes` for a report, now and then.
    pub fn summon(&mut self, cx: &mut Context<'_>, nodes: &[NodeId]) {
        if cx.now.moment >= self.next_summons {
            self.next_summons = cx.now.moment + SUMMONS_GAP;
            nodes.iter().for_each(|&node| cx.send(node, Control::Leading.frame()));
        }
    }
}

/// The nodes that must report first: all but the lost, and those that the operator has just given up.
pub(crate) fn awaited(network: &Network, fleet: &Fleet, given_up: &BTreeSet<NodeId>) -> Vec<NodeId> {
    // With no witness at all, nobody can be done without.
    let has_witness = holders(network).any(|node| fleet.last_sighting(node).is_some());
    let is_excused = |node: &NodeId| {
        network.roster.nodes[node].state == NodeState::Lost
            || has_witness
                && (given_up.contains(node) || fleet.absence(*node) >= network.roster.policy.replace_after)
    };
    unheard(network, fleet).filter(|node| !is_excused(node)).collect()
}

/// Those who have not shown that `network` is the newest, unless most have. The lost, and `given_up`, are not asked.
pub(crate) fn witnesses_missing(
    network: &Network,
    fleet: &Fleet,
    given_up: &[NodeId],
) -> Option<Vec<NodeId>> {
    let asked = holders(network)
        .filter(|node| network.roster.nodes[node].state != NodeState::Lost && !given_up.contains(node));
    let (agreeing, missing): (Vec<_>, Vec<_>) = asked.partition(|&node| {
        fleet.last_sighting(node).is_some_and(|seen| seen.report.version <= network.version)
    });
    (!missing.is_empty() && missing.len() >= agreeing.len()).then_some(missing)
}

/// How many numbers the first version must leave out.
pub(crate) fn versions_to_skip(network: &Network, fleet: &Fleet) -> u64 {
    if unheard(network, fleet).next().is_some() { VERSIONS_SKIPPED } else { 0 }
}

fn unheard<'a>(network: &'a Network, fleet: &'a Fleet) -> impl Iterator<Item = NodeId> + 'a {
    holders(network).filter(|&node| fleet.last_sighting(node).is_none())
}

/// The nodes outside the directory that have ever started. The map drops the onion keys of the lost.
fn holders(Network { map, roster, .. }: &Network) -> impl Iterator<Item = NodeId> {
    let fleet = roster.nodes.iter().filter(|(_, record)| record.role != NodeRole::Directory);
    fleet
        .filter(|(node, record)| map.onion_keys.contains_key(node) || record.state == NodeState::Lost)
        .map(|(&node, _)| node)
}
