//! What no directory node signs on its leader's word alone.
//!
//! Only the leader sees who made a request, and it may be seized. So each signer compares what it is to sign with the last
//! signed version. It wants the operator's own signature on the operator's decisions, and a node's on what that has reported.

mod fleet;

use std::collections::BTreeSet;

use swarmpost_base::PublicKey;
use swarmpost_facts::{Rulings, Setting};
use swarmpost_map::{DIRECTORY_NODES_MIN, Departure, Map, Network, NodeRole, Roster, Signers};

pub(crate) use self::fleet::may_retire;
use crate::state::{Draft, State};

/// The levels from which maps came with each kind of proof. A stored log may end with a change that an earlier release
/// committed without one, so the first version after an older map is judged by that map's rules.
const OPERATORS_WARRANTS: u32 = 5;
const FLEETS_WARRANTS: u32 = 6;
pub(crate) const SIGNERS_SILENCES: u32 = 7;
/// Far more than a directory skips. Near the last number, no version could follow.
const VERSIONS_AHEAD_MAX: u64 = 1_000_000;

/// The key whose signature a change to `signed` needs.
pub(crate) fn issuer(signed: &Network) -> Option<PublicKey> {
    signed.operator().filter(|_| signed.roster.policy.feature_level >= OPERATORS_WARRANTS)
}

/// Whether a change to the nodes and shards of `signed` needs a warrant.
pub(crate) fn covers_the_fleet(signed: &Network) -> bool {
    signed.roster.policy.feature_level >= FLEETS_WARRANTS
}

/// What `state` changes in `signed` without the operator's word, if anything.
pub(crate) fn lacking_in(state: &State, signed: &Network) -> Option<&'static str> {
    issuer(signed)?;
    let State { network, ledger, decided, .. } = state;
    let start = signed.version.max(network.map.about.history_start());
    let mut signers = [network.signers()].into_iter().chain(&ledger.next_signers);
    if network.version > start.saturating_add(VERSIONS_AHEAD_MAX) {
        Some("the version")
    } else if !signers.all(|next| may_sign(next, signed, &network.roster, &decided.rulings)) {
        Some("the keys that sign maps")
    } else {
        let Network { map, roster, .. } = network;
        lacking(signed, map, roster, &decided.rulings)
            .or_else(|| fleet::lacking(signed, map, roster, &decided.rulings, &state.testimonies))
            .or_else(|| fleet::unwitnessed(signed, roster, &state.silences))
    }
}

/// As [`lacking_in`], for the map and roster of a draft.
pub(crate) fn lacking_in_draft(draft: &Draft, signed: &Network) -> Option<&'static str> {
    let Draft { map, roster, decided, testimonies, .. } = draft;
    lacking(signed, map, roster, &decided.rulings)
        .or_else(|| fleet::lacking(signed, map, roster, &decided.rulings, testimonies))
        .or_else(|| fleet::unwitnessed(signed, roster, &draft.silences))
}

/// What decides who controls the network.
fn lacking(signed: &Network, map: &Map, roster: &Roster, rulings: &Rulings) -> Option<&'static str> {
    let (operator, about, old) = (issuer(signed)?, &map.about, &signed.roster);
    let keeps_operator = rulings.line_from(operator).any(|key| Some(key) == about.operator);
    let keeps_history = (&about.history, &about.extras)
        == (&signed.map.about.history, &signed.map.about.extras)
        || about.history.as_ref().is_some_and(|history| {
            history.start > signed.version
                && about.extras == signed.map.about.extras
                && rulings.line_from(operator).any(|key| history.is_by(key, &map.salt))
        });
    let keeps_directory = roster.with_role(NodeRole::Directory).all(|(node, record)| {
        old.nodes.get(&node).is_some_and(|old| (old.role, old.contact) == (record.role, record.contact))
            || (rulings.seats(record.contact) || fleet::is_admitted(record, roster, rulings))
                && old.departure(record.contact.key).is_none()
    });
    let settings = Setting::all(&signed.map.about, old);
    let passes = rulings.passes_after(&old.passes);
    let keeps_passes = roster.passes.iter().all(|pass| old.passes.contains(pass) || passes.contains(pass))
        && old.passes.iter().all(|pass| roster.passes.contains(pass) || !passes.contains(pass));
    let checks = [
        (keeps_operator, "the operator's key"),
        (keeps_history && map.salt == signed.map.salt, "the history of maps"),
        (keeps_directory, "the directory's nodes"),
        (old.departed.keys().all(|key| roster.departed.contains_key(key)), "the keys that are barred"),
        (
            Setting::all(about, roster).iter().all(|it| settings.contains(it) || rulings.chooses(it)),
            "a setting",
        ),
        (keeps_passes, "the passes"),
        (roster.policy.feature_level >= old.policy.feature_level, "the level"),
    ];
    checks.into_iter().find_map(|(holds, what)| (!holds).then_some(what))
}

/// Whether `next` are enough of the directory's nodes that no one of them is a majority.
fn may_sign(next: &Signers, signed: &Network, roster: &Roster, rulings: &Rulings) -> bool {
    let lists =
        |roster: &Roster, key| roster.with_role(NodeRole::Directory).any(|(_, it)| it.contact.key == key);
    let is_evicted = |key: PublicKey| match signed.node_with(key) {
        Some(node) => rulings.evicts(key, node, &signed.roster.hosts[&signed.roster.nodes[&node].host].name),
        None => signed.roster.departure(key) == Some(Departure::Evicted),
    };
    let present = &signed.signers().keys;
    let had_left = |key| present.contains(&key) && !lists(&signed.roster, key);
    let least = DIRECTORY_NODES_MIN - usize::from(present.iter().any(|&key| is_evicted(key)));
    let distinct = BTreeSet::from_iter(&next.keys).len();
    (next.keys == *present || distinct == next.keys.len() && distinct >= least)
        && next.keys.iter().all(|&key| lists(roster, key) || is_evicted(key) || had_left(key))
}
