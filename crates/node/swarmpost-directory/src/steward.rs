//! The leader's routine decisions: who is lost, when to plan, what to publish, and who may leave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::limits::{CRASHES_TOLERATED, RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_base::{Moment, NodeId, ShardId};
use swarmpost_map::{
    Departure, Network, NodeRecord, NodeRole, NodeState, Roster, ShardPlan, Signers, SiteId,
};
use swarmpost_wire::report::report_interval;

use crate::disks::{Disks, Use};
use crate::fleet::Fleet;
use crate::founding::{self, DUTY_HOSTS_MIN};
use crate::moves::Pace;
use crate::planner::{self, Candidate, Weight};
use crate::slow_sites::SlowSites;
use crate::state::Draft;
use crate::{losses, reach, seating};

/// Joins and departures come in batches. Planning for half a batch would copy shards that the other half moves again.
const QUIET: Duration = Duration::from_millis(1500);
/// The same, while some admitted node has yet to start.
const QUIET_AWAITING_NODES: Duration = Duration::from_secs(10);
/// A fleet that never falls quiet is planned this often all the same.
const UNPLANNED_MAX: Duration = Duration::from_secs(30);
/// How long founding waits after the last arrival for nodes that have not started.
const FOUNDING_GRACE: Duration = Duration::from_secs(30);
/// How long a node stays after the map stops naming it, for requests that were made on the map before.
const DRAIN: Duration = Duration::from_secs(3);

/// The timers behind the decisions. A new leader starts them again.
#[derive(Default)]
pub(crate) struct Steward {
    /// The nodes that a plan could use, and how many more are awaited.
    stock: (Vec<(NodeId, Option<SiteId>)>, usize),
    stock_changed: Moment,
    unplanned_since: Option<Moment>,
    unneeded_since: BTreeMap<NodeId, Moment>,
    pace: Pace,
    slow_sites: SlowSites,
}

impl Steward {
    /// Edits `draft` to follow what the fleet reports. `voters` are those of the directory's own group.
    pub fn tend(&mut self, draft: &mut Draft, fleet: &Fleet, signers: &Signers, voters: &[NodeId]) {
        if draft.map.shards.is_empty() {
            self.form_first_swarms(draft, fleet);
        } else if !draft.roster.founded {
            draft.roster.founded = founding::founders_missing(&draft.roster, fleet).is_empty();
        }
        draft.confirm_holders(fleet);
        self.slow_sites.mark(&mut draft.roster, fleet);
        if fleet.has_listened(&draft.roster) {
            self.judge_absences(draft, fleet);
            if draft.roster.founded {
                self.plan(draft, fleet);
                draft.start_moves(fleet, &mut self.pace);
                draft.publish_placements(fleet);
            }
        }
        publish_nodes(draft, fleet);
        seating::reseat(draft, fleet, signers, voters);
        losses::note_owed_mail(draft, fleet);
        self.release_retired(draft, fleet, voters);
        draft.roster.keep_leavers(&draft.ledger.leaving);
    }

    /// Whether a change in the fleet is waiting to be planned for.
    pub fn is_waiting_to_plan(&self) -> bool {
        self.unplanned_since.is_some()
    }

    /// Whether a storage node has become usable since the last round.
    pub fn has_yet_to_see(&self, Network { map, roster, .. }: &Network, fleet: &Fleet) -> bool {
        let unreached = crate::reach::unreached_spares(map, roster, fleet);
        roster.with_role(NodeRole::Storage).any(|(node, record)| {
            record.state == NodeState::Active
                && fleet.is_up(node)
                && !unreached.contains(&node)
                && self.stock.0.binary_search_by_key(&node, |(seen, _)| *seen).is_err()
        })
    }

    /// Notes the storage nodes that are staying, and how many nodes are awaited. Returns the former.
    fn take_stock(&mut self, draft: &Draft, fleet: &Fleet) -> BTreeMap<NodeId, Candidate> {
        let candidates = draft.candidates(fleet);
        let is_awaited = |(node, record): &(&NodeId, &NodeRecord)| {
            record.state == NodeState::Active
                && record.role != NodeRole::Directory
                && !(fleet.is_up(**node)
                    || candidates.contains_key(node)
                    || draft.map.onion_keys.contains_key(node))
        };
        let usable = candidates.iter().map(|(&node, candidate)| (node, candidate.site));
        let stock = (usable.collect(), draft.roster.nodes.iter().filter(is_awaited).count());
        if stock != self.stock {
            (self.stock, self.stock_changed) = (stock, fleet.now());
            self.unplanned_since.get_or_insert(fleet.now());
        }
        candidates
    }

    fn form_first_swarms(&mut self, draft: &mut Draft, fleet: &Fleet) {
        let candidates = self.take_stock(draft, fleet);
        let all_here = founding::absentees(&draft.roster, fleet).next().is_none();
        if founding::shortage(&draft.roster, fleet).is_none()
            && (all_here || fleet.now() - self.stock_changed >= FOUNDING_GRACE)
        {
            let weights = vec![Weight::default(); draft.ledger.shard_count as usize];
            draft.ledger.layout = planner::plan(&draft.ledger.layout, &candidates, &weights);
            draft.place_first_shards();
            self.unplanned_since = None;
        }
    }

    fn plan(&mut self, draft: &mut Draft, fleet: &Fleet) {
        let candidates = self.take_stock(draft, fleet);
        let quiet = if self.stock.1 > 0 { QUIET_AWAITING_NODES } else { QUIET };
        let settling = self.unplanned_since.is_some_and(|since| {
            (fleet.now() - self.stock_changed < quiet || is_losing_a_site(&draft.roster, fleet, &candidates))
                && fleet.now() - since < UNPLANNED_MAX
        });
        if settling || fleet.suspects_itself() {
            return;
        }
        draft.ledger.layout = planner::plan(&draft.ledger.layout, &candidates, &draft.weights(fleet));
        self.unplanned_since = None;
    }

    /// Declares lost whoever has been away for `replace_after`, and takes back whoever has returned.
    fn judge_absences(&self, draft: &mut Draft, fleet: &Fleet) {
        for node in draft.roster.nodes.keys().copied().collect::<Vec<_>>() {
            let roster = &draft.roster;
            let lost = roster.nodes[&node].state == NodeState::Lost;
            let state = if lost && fleet.has_returned(node) {
                draft.doubt_returner(node);
                if draft.ledger.leaving.contains(&node) { NodeState::Retiring } else { NodeState::Active }
            } else if !lost
                && fleet.absence(node) >= roster.policy.replace_after
                && !would_be_third_bad_disk(roster, fleet, node)
                && draft.call_lost(node, fleet)
            {
                NodeState::Lost
            } else {
                continue;
            };
            tracing::info!(%node, ?state, "a node's state has changed");
            draft.roster.nodes.entry(node).and_modify(|record| record.state = state);
        }
    }

    fn release_retired(&mut self, draft: &mut Draft, fleet: &Fleet, voters: &[NodeId]) {
        let Draft { map, roster, ledger, .. } = draft;
        let mut unneeded = ledger.leaving.clone();
        let members = roster.shards.iter().flat_map(|plan| plan.target.iter().chain(&plan.holders));
        let swarms = map.swarms.values().chain(ledger.layout.swarms.values()).flatten();
        for needed in members.chain(swarms).chain(map.relays.keys()).chain(&ledger.directory).chain(voters) {
            unneeded.remove(needed);
        }
        // While a new history hangs on its founder, a running node may have set the only other whole log aside.
        for (shard, plan) in (0..).map(ShardId).zip(&roster.shards).filter(|(_, plan)| plan.history > 0) {
            if fleet.view(shard, plan).config.is_none_or(|config| config.voters.len() < SWARM_MEMBERS_MIN) {
                unneeded.retain(|&node| {
                    !fleet.is_up(node)
                        || roster.nodes.get(&node).is_none_or(|record| record.role != NodeRole::Storage)
                });
            }
        }
        unneeded.retain(|&node| roster.owes_mail(node) != Some(true));
        self.unneeded_since.retain(|node, _| unneeded.contains(node));
        for node in unneeded {
            if fleet.now() - *self.unneeded_since.entry(node).or_insert(fleet.now()) >= DRAIN {
                tracing::info!(%node, "a retired node has left");
                draft.remove(node, Departure::Retired);
            }
        }
    }
}

impl Draft {
    /// The storage nodes that a plan may use: those that are staying, and have a place or could serve one.
    pub fn candidates(&self, fleet: &Fleet) -> BTreeMap<NodeId, Candidate> {
        let placed: BTreeSet<_> = self.ledger.layout.swarms.values().flatten().collect();
        let staying =
            self.roster.with_role(NodeRole::Storage).filter(|(_, record)| record.state == NodeState::Active);
        let disks = Disks::of(&self.roster, fleet);
        let all = staying.map(|(node, &NodeRecord { host, .. })| {
            let Use { nodes, stored_bytes } = disks.use_of(node);
            let disk_bytes =
                fleet.report(node).map_or(0, |report| report.free_bytes.saturating_add(stored_bytes) / nodes);
            (
                node,
                Candidate { host, site: self.roster.site_of_host(host), disk_bytes, up: fleet.is_up(node) },
            )
        });
        let mut all: BTreeMap<_, _> = all.collect();
        all.retain(|node, it| placed.contains(node) || it.up);
        let (unreached, mut reached) = (reach::unreached_spares(&self.map, &self.roster, fleet), all.clone());
        reached.retain(|node, _| placed.contains(node) || !unreached.contains(node));
        // A copy that readers cannot reach is better than none.
        let is_gone =
            |node: &&NodeId| self.roster.nodes.get(node).is_none_or(|it| it.state == NodeState::Lost);
        let mut hosts = BTreeSet::from_iter(reached.values().map(|candidate| candidate.host));
        let is_short = placed.iter().any(is_gone);
        for (node, candidate) in all {
            if is_short && hosts.len() < SWARM_MEMBERS_MIN && hosts.insert(candidate.host) {
                reached.insert(node, candidate);
            }
        }
        reached
    }

    pub fn weights(&self, fleet: &Fleet) -> Vec<Weight> {
        let weigh = |(shard, plan): (ShardId, &ShardPlan)| Weight {
            bytes: fleet.view(shard, plan).bytes,
            requests_per_second: fleet.load(shard),
            surge_per_second: fleet.surge(shard),
            in_transit: self.map.placement(shard).swarm != self.ledger.layout.shards[shard.0 as usize],
            is_moving: plan.holders
                != self.ledger.layout.swarms[&self.ledger.layout.shards[shard.0 as usize]],
        };
        (0..).map(ShardId).zip(&self.roster.shards).map(weigh).collect()
    }
}

/// Whether more of a site's nodes are about to be declared lost. They last reported at different times.
fn is_losing_a_site(roster: &Roster, fleet: &Fleet, candidates: &BTreeMap<NodeId, Candidate>) -> bool {
    let is_due = |node| {
        let left = roster.policy.replace_after.checked_sub(fleet.absence(node));
        left.is_some_and(|left| left <= 2 * report_interval(&roster.policy))
    };
    candidates.iter().any(|(&node, candidate)| candidate.site.is_some() && !candidate.up && is_due(node))
}

/// A lost voter counts as one of the two bad disks that an election survives. Past two, only the operator may say so.
fn would_be_third_bad_disk(roster: &Roster, fleet: &Fleet, node: NodeId) -> bool {
    let is_lost =
        |holder: &&NodeId| roster.nodes.get(holder).is_none_or(|record| record.state == NodeState::Lost);
    (0..).map(ShardId).zip(&roster.shards).any(|(shard, plan)| {
        plan.holders.contains(&node)
            && plan.holders.iter().filter(is_lost).count() >= CRASHES_TOLERATED
            && fleet.view(shard, plan).leader.is_none()
    })
}

/// Publishes onion keys and relays. Being away changes neither; only being lost or retired does.
fn publish_nodes(draft: &mut Draft, fleet: &Fleet) {
    let Draft { map, roster, testimonies, .. } = draft;
    let listed: BTreeSet<_> = map.swarms.values().flatten().copied().collect();
    for (&node, record) in roster.nodes.iter().filter(|(_, record)| record.role != NodeRole::Directory) {
        if let Some(key) = fleet.report(node).and_then(|report| report.onion_key)
            && map.onion_key(node) != Some(key)
            && testimonies.call(node, fleet, roster, &map.salt)
        {
            map.onion_keys.insert(node, vec![key]);
        }
        let active = record.state == NodeState::Active;
        if let Some(relay) = roster.relay(node).filter(|_| active && map.onion_keys.contains_key(&node)) {
            let web_key = fleet.web_keys.get(&node).copied().or_else(|| map.relays.get(&node)?.web_key());
            map.relays.insert(node, relay.with_web_key(web_key));
        }
        if let Some(duty) = map.relays.get(&node).filter(|_| !active).map(|relay| relay.duty) {
            let others = map.relays.iter().filter(|(other, _)| **other != node);
            let hosts: BTreeMap<_, _> = others.map(|(_, relay)| (relay.host, relay.duty)).collect();
            let is_listed_enough = hosts.len() >= RELAY_HOSTS_MIN
                && hosts.values().filter(|other| **other == duty).count() >= DUTY_HOSTS_MIN;
            // Its replacements may have died since its retirement was granted, or have been too new to have been dialled.
            let cut_off = reach::cut_off(map, roster, fleet);
            let works = |other| fleet.up_for(other) >= reach::DIALLED_BY && !cut_off.contains(&other);
            if is_listed_enough
                && (!fleet.is_up(node) || founding::hosts_with(roster, duty, works) >= DUTY_HOSTS_MIN)
            {
                map.relays.remove(&node);
            }
        }
        if record.state == NodeState::Lost && !listed.contains(&node) && !map.relays.contains_key(&node) {
            map.onion_keys.remove(&node);
        }
    }
}
