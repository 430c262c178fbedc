//! Which of the directory's nodes vote and sign. The rest are reserves, which only keep a copy of its log.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;
use swarmpost_map::{DIRECTORY_NODES_MIN, Departure, NodeRole, NodeState, Roster, Signers};

use crate::fleet::Fleet;
use crate::state::{Draft, Ledger, State};

/// A directory node joins the group before it becomes a signer, and stops being one before it leaves, so that the
/// signers can always read what they are to sign.
pub(crate) fn reseat(draft: &mut Draft, fleet: &Fleet, signers: &Signers, voters: &[NodeId]) {
    let Draft { roster, ledger, handover, .. } = draft;
    let signers = handover.as_ref().map_or(signers, |handover| &handover.next);
    let key = |node: &NodeId| roster.nodes[node].contact.key;
    let signs = |node: &NodeId| signers.keys.contains(&key(node));
    let is_member = |node: &NodeId| {
        signs(node)
            || !ledger.leaving.contains(node) && (fleet.is_up(*node) || ledger.directory.contains(node))
    };
    ledger.directory =
        roster.with_role(NodeRole::Directory).map(|(node, _)| node).filter(is_member).collect();

    let chosen = choose(roster, ledger, signers);
    let has_deposits = |node| fleet.report(node).is_some_and(|report| report.ready);
    let is_at_work =
        |node: &NodeId| voters.contains(node) && fleet.is_up(*node) && (signs(node) || has_deposits(*node));
    // A signer gives way only once all who are to sign can.
    let is_complete = chosen.iter().all(is_at_work);
    // An evicted key goes at once, without waiting for a replacement. So a signer that is leaving may have to stay.
    let has_evicted = signers.keys.iter().any(|&key| roster.departure(key) == Some(Departure::Evicted));
    let next = |keeps_leavers: bool| {
        let next = ledger.directory.iter().filter(|node| match chosen.contains(node) {
            true => signs(node) || is_at_work(node),
            false if ledger.leaving.contains(node) => signs(node) && keeps_leavers,
            false => signs(node) && !is_complete,
        });
        Vec::from_iter(next.map(key))
    };
    let keys = next(has_evicted && next(false).len() < DIRECTORY_NODES_MIN - 1);
    let differs = keys != signers.keys && keys.len() >= DIRECTORY_NODES_MIN - usize::from(has_evicted);
    ledger.next_signers = differs.then_some(Signers { epoch: signers.epoch + 1, keys });
}

/// The members that neither sign nor are chosen to.
pub(crate) fn reserves(State { network, ledger, .. }: &State) -> Vec<NodeId> {
    let mut seated = choose(&network.roster, ledger, network.signers());
    seated.extend(network.signing_nodes());
    ledger.directory.iter().copied().filter(|node| !seated.contains(node)).collect()
}

/// The most of the staying members that have a living majority outside every site. If none do, all of them.
fn choose(roster: &Roster, ledger: &Ledger, signers: &Signers) -> BTreeSet<NodeId> {
    let is_staying = |node: &NodeId| roster.nodes.contains_key(node) && !ledger.leaving.contains(node);
    let all: BTreeSet<_> = ledger.directory.iter().copied().filter(is_staying).collect();
    let mut living = all.clone();
    living.retain(|node| roster.nodes[node].state != NodeState::Lost);
    if living.iter().any(|&node| roster.site(node).is_none()) {
        return all;
    }
    let mut seats = all.len();
    while living.len() >= DIRECTORY_NODES_MIN {
        let spareness = |&node: &NodeId| {
            let in_its_site = living.iter().filter(|&&other| roster.site(other) == roster.site(node)).count();
            (in_its_site, !signers.keys.contains(&roster.nodes[&node].contact.key), node)
        };
        let (in_fullest_site, _, sparest) = living.iter().map(spareness).max().expect("there are several");
        if living.len() - in_fullest_site > seats / 2 {
            return if seats == all.len() { all } else { living };
        }
        // The lost give up their seats first.
        if seats == living.len() {
            living.remove(&sparest);
        }
        seats = living.len();
    }
    all
}
