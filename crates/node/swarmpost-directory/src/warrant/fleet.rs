//! The warrants for changes to relays, storage nodes and shards.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{NodeId, ShardId};
use swarmpost_facts::Rulings;
use swarmpost_map::{Host, Map, Network, NodeRecord, NodeRole, NodeState, Relay, Roster, ShardPlan};

use crate::silences::{Jury, Silences};
use crate::testimonies::Testimonies;

/// What `map` and `roster` change in `signed` on the leader's word alone, if anything. Several versions may lie between.
pub(super) fn lacking(
    signed: &Network,
    map: &Map,
    roster: &Roster,
    rulings: &Rulings,
    testimonies: &Testimonies,
) -> Option<&'static str> {
    if !super::covers_the_fleet(signed) {
        None
    } else if !keeps_hosts(&signed.roster, roster) {
        Some("the hosts")
    } else if !lists_only_the_admitted(&signed.roster, roster, rulings)
        || !keeps_nodes(signed, roster, rulings)
        || !roster.unsigned_leavers().is_subset(&signed.roster.unsigned_leavers())
    {
        Some("the nodes")
    } else if !shows_true_relays(&signed.map, map, roster) {
        Some("the relays")
    } else if !shows_true_keys(&signed.map, map, roster, testimonies) {
        Some("the onion keys")
    } else if !keeps_shards(signed, map, roster, rulings, testimonies) {
        Some("the shards")
    } else {
        None
    }
}

/// As [`lacking`], for the nodes that `roster` calls lost. Elections count those as bad disks, and do not wait for them.
pub(super) fn unwitnessed(signed: &Network, roster: &Roster, silences: &Silences) -> Option<&'static str> {
    let (jury, silences) = (Jury::of(signed)?, LazyCell::new(|| silences.genuine(signed)));
    let is_lost =
        |roster: &Roster, node| roster.nodes.get(node).is_some_and(|it| it.state == NodeState::Lost);
    let mut lost =
        roster.nodes.keys().filter(|node| is_lost(roster, *node) && !is_lost(&signed.roster, *node));
    lost.any(|&node| silences.proof(node, &jury).is_none()).then_some("the nodes that are lost")
}

pub(crate) fn may_retire(node: NodeId, signed: &Network, rulings: &Rulings) -> bool {
    let record = signed.roster.nodes.get(&node);
    !super::covers_the_fleet(signed)
        || signed.roster.unsigned_leavers().contains(&node)
        || record.is_none_or(|it| it.state == NodeState::Retiring || rulings.retires(it.contact.key))
}

pub(super) fn is_admitted(record: &NodeRecord, roster: &Roster, rulings: &Rulings) -> bool {
    roster.hosts.get(&record.host).is_some_and(|host| {
        rulings.admits(&record.card(&host.name))
            && (record.role == NodeRole::Directory || host.role == Some(record.role))
    })
}

/// A host with another role or duty, or under two numbers, could see both ends of a message.
fn keeps_hosts(old: &Roster, new: &Roster) -> bool {
    let is_kept = |old: &Host, new: &Host| {
        (&old.name, old.role.or(new.role), old.duty.or(new.duty)) == (&new.name, new.role, new.duty)
            && old.relayed_at.is_subset(&new.relayed_at)
    };
    let doubles = |roster: &Roster| roster.hosts.len() - roster.hosts_by_name().len();
    old.hosts.iter().all(|(id, old)| new.hosts.get(id).is_some_and(|new| is_kept(old, new)))
        && (old.hosts.len() == new.hosts.len() || doubles(new) == doubles(old))
}

fn lists_only_the_admitted(old: &Roster, new: &Roster, rulings: &Rulings) -> bool {
    let is_warranted = |(&node, record): (&NodeId, &NodeRecord)| match old.nodes.get(&node) {
        Some(was) if *was == NodeRecord { state: was.state, ..record.clone() } => true,
        Some(was) => {
            (was.contact.key, was.role, old.duty(node)) == (record.contact.key, record.role, new.duty(node))
                && was.serial < record.serial
                && is_admitted(record, new, rulings)
        }
        None => {
            (old.nodes_admitted < node.0 && node.0 <= new.nodes_admitted)
                && old.departure(record.contact.key).is_none()
                && is_admitted(record, new, rulings)
        }
    };
    old.nodes_admitted <= new.nodes_admitted
        && new.nodes.iter().all(is_warranted)
        && BTreeSet::from_iter(new.nodes.values().map(|record| record.contact.key)).len() == new.nodes.len()
}

fn keeps_nodes(signed: &Network, new: &Roster, rulings: &Rulings) -> bool {
    signed.roster.nodes.iter().all(|(&node, was)| match new.nodes.get(&node) {
        Some(record) => record.state != NodeState::Retiring || may_retire(node, signed, rulings),
        None => {
            rulings.evicts(was.contact.key, node, &signed.roster.hosts[&was.host].name)
                || may_retire(node, signed, rulings)
                    && new.shards.iter().all(|plan| !plan.holders.contains(&node))
        }
    })
}

/// By hiding the others, a leader could send every worker through relays of its choice.
fn shows_true_relays(old: &Map, new: &Map, roster: &Roster) -> bool {
    let may_go = |node| roster.nodes.get(node).is_none_or(|it| it.state != NodeState::Active);
    old.relays.keys().all(|node| new.relays.contains_key(node) || may_go(node))
        && new.relays.iter().all(|(node, relay)| {
            old.relays.get(node) == Some(relay)
                || roster
                    .relay(*node)
                    .is_some_and(|it| *relay == Relay { extras: relay.extras.clone(), ..it })
        })
}

fn shows_true_keys(old: &Map, new: &Map, roster: &Roster, testimonies: &Testimonies) -> bool {
    let mut unproven = BTreeMap::from_iter(
        new.onion_keys.iter().filter(|(node, keys)| old.onion_keys.get(node) != Some(keys)),
    );
    for sworn in testimonies.newest_first() {
        if unproven.get(&sworn.node).is_some_and(|keys| *keys == sworn.testimony.onion_key.as_slice())
            && sworn.holds(roster, &old.salt)
        {
            unproven.remove(&sworn.node);
        }
    }
    let may_go = |node| roster.nodes.get(node).is_none_or(|it| it.state == NodeState::Lost);
    unproven.is_empty() && old.onion_keys.keys().all(|node| new.onion_keys.contains_key(node) || may_go(node))
}

/// The leader may aim a shard anywhere, since its members let go only once the new ones have it. It may not say where it is.
fn keeps_shards(
    signed: &Network,
    map: &Map,
    new: &Roster,
    rulings: &Rulings,
    testimonies: &Testimonies,
) -> bool {
    let old = &signed.roster;
    let mut unproven = BTreeMap::new();
    for (shard, (was, plan)) in (0..).map(ShardId).zip(old.shards.iter().zip(&new.shards)) {
        let place = |plan: &ShardPlan| (plan.history, plan.config_index);
        if (place(plan), &plan.holders, plan.founder) == (place(was), &was.holders, was.founder)
            || plan.history > was.history && rulings.gives_up(shard, signed)
        {
            continue;
        }
        if place(plan) < place(was) || plan.founder.is_some() {
            return false;
        }
        unproven.insert(shard, (place(plan), &plan.holders));
    }
    for sworn in testimonies.newest_first() {
        let shown = sworn
            .testimony
            .holdings
            .iter()
            .filter(|it| unproven.get(&it.shard) == Some(&((it.history, it.config_index), &it.holders)));
        let shown = Vec::from_iter(shown.map(|it| it.shard));
        // It may have joined or left in between.
        let is_by_storage = |roster: &&Roster| {
            roster.nodes.get(&sworn.node).is_some_and(|record| record.role == NodeRole::Storage)
                && sworn.holds(roster, &signed.map.salt)
        };
        if !shown.is_empty() && [old, new].iter().any(is_by_storage) {
            shown.iter().for_each(|shard| _ = unproven.remove(shard));
        }
    }
    unproven.is_empty()
        && new.founded >= old.founded
        && map.shards.len() == new.shards.len()
        && (old.shards.is_empty() || old.shards.len() == new.shards.len())
}
