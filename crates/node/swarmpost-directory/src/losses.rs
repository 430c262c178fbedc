//! Accepting a loss: giving a shard's history up, and having one node begin the next.

use swarmpost_base::limits::SWARM_MEMBERS_MIN;
use swarmpost_base::{NodeId, ShardId, WallTime};
use swarmpost_map::{Founder, History, Network, NodeRole, NodeState, Roster, ShardPlan};
use swarmpost_wire::report::{CopyHealth, HANDING_OVER, Order, ShardReport};

use crate::{fleet::Fleet, state::Draft};

/// A tenth of what the signers allow.
const VERSIONS_SKIPPED: u64 = 100_000;

impl Draft {
    /// A device ignores versions below its own, which a restore may have lost. It must still hear of an accepted loss.
    pub(crate) fn outrun_lost_maps(&mut self, last: &Network) {
        let is_loss =
            self.roster.shards.iter().zip(&last.roster.shards).any(|(new, old)| new.history > old.history);
        if is_loss && self.map.about.history == last.map.about.history {
            self.version += VERSIONS_SKIPPED;
            self.map.note_skip(last.version, self.version);
        }
    }

    /// Comes when the directory may have been restored from `last`. A member that is away then may have later mail.
    pub(crate) fn doubt_absentees(&mut self, last: &Network, fleet: &Fleet) {
        for (node, was) in last.roster.with_role(NodeRole::Storage) {
            let Some(record) = self.roster.nodes.get(&node) else { continue };
            let is_leaving = self.roster.owes_mail(node).is_some();
            if was.state != NodeState::Lost
                && (record.state != NodeState::Lost || is_leaving)
                && last.map.onion_keys.contains_key(&node)
                && fleet.fresh_report(node).is_none()
            {
                self.roster.set_handing_over(node, true);
                if is_leaving {
                    self.roster.set_owes_mail(node, true);
                }
            }
        }
    }

    /// A lost node that returns may have been off ever since a restore.
    pub(crate) fn doubt_returner(&mut self, node: NodeId) {
        if self.map.about.last_restore() > 0 {
            self.roster.set_handing_over(node, true);
        }
    }

    /// It changes nothing while the last founder can still do its work, since a later history would supersede that one.
    ///
    /// A shard that damage has blocked is only stopped. It may still be saving mail, so its best log is not known until then.
    pub fn accept_loss(&mut self, shard: ShardId, fleet: &Fleet) -> Result<(), String> {
        let plan =
            self.roster.shards.get_mut(shard.0 as usize).ok_or_else(|| format!("there is no {shard}"))?;
        let log = |node| fleet.log(node, shard);
        let is_under_way = match plan.founder {
            Some(Founder::FromCopy(node)) => log(node).is_some() && !is_outdone(fleet, shard, node),
            Some(Founder::Empty(node)) => fleet.is_up(node),
            None => false,
        };
        if is_under_way {
            return Ok(());
        }
        let reported =
            plan.members().filter_map(|node| fleet.last_copy(node, shard)).map(|copy| copy.history);
        // Every log's terms are at least as late as the start of the map's history.
        let last = plan.history.max(History::log_number(self.map.about.last_restore()));
        let next_history = log_history_after(reported.fold(last, u64::max), self.now);
        let copies = Vec::from_iter(plan.members().filter_map(|node| fleet.copy(node, shard)));
        let is_at_work = |copy: &&ShardReport| {
            copy.leads_in_term.is_some()
                && copy.voters.len() >= SWARM_MEMBERS_MIN
                && !copy.health.is_stranded()
        };
        let is_blocked =
            fleet.unmended().contains(&shard) || copies.iter().any(|copy| copy.health.is_blocked_by_damage());
        if let Some(leader) = copies.iter().copied().find(is_at_work) {
            if !is_blocked {
                return Err(format!("{shard} has a leader, so there is no loss to accept"));
            }
            if leader.history >= plan.history {
                (plan.history, plan.config_index, plan.founder) = (next_history, 0, None);
            }
            return Ok(());
        }
        if is_blocked && !copies.iter().any(|copy| copy.health.is_stranded()) {
            return Err(format!("{shard} is electing a leader; ask again soon"));
        }
        // It may be the best, or a founder's in the instant after it has begun.
        let is_opening =
            |copy: &ShardReport| copy.last_usable.is_none() && copy.health == CopyHealth::CatchingUp;
        // A member that the shard has left may be running on a backup, so every node is looked at.
        if fleet.up().filter_map(|node| fleet.copy(node, shard)).any(is_opening) {
            return Err(format!("a copy of {shard} is being opened; ask again soon"));
        }
        let is_member = |node| plan.members().any(|member| member == node);
        let best = fleet.up().filter_map(|node| Some((log(node)?, is_member(node), node))).max();
        let has_no_copy = fleet.up().all(|node| fleet.readable_copy(node, shard).is_none());
        // Its move may not have begun, since only so many run at once.
        let wanted = &self.ledger.layout.swarms[&self.ledger.layout.shards[shard.0 as usize]];
        let empty =
            wanted.iter().copied().chain(plan.members()).find(|&node| has_no_copy && fleet.is_up(node));
        let founder = best.map(|(.., node)| Founder::FromCopy(node)).or(empty.map(Founder::Empty));
        let founder =
            founder.ok_or_else(|| format!("no copy of {shard} has passed its check yet; ask again soon"))?;
        // Its peers heed only a member, and the target may change at any time.
        if let Err(place) = plan.holders.binary_search(&founder.node()) {
            plan.holders.insert(place, founder.node());
        }
        plan.founder = Some(founder);
        let founders = fleet.last_copy(founder.node(), shard).map_or(0, |copy| copy.history);
        plan.history = next_history.max(log_history_after(founders, self.now));
        // What is left may end before the recorded configuration, and would then never campaign or be believed.
        plan.config_index = 0;
        for holder in plan.holders.clone() {
            if self.roster.owes_mail(holder).is_some() {
                self.roster.set_owes_mail(holder, true);
            }
            let is_expected = self.roster.nodes.get(&holder).is_some_and(|it| it.state != NodeState::Lost);
            if is_expected && !fleet.is_up(holder) {
                self.roster.set_handing_over(holder, true);
            }
        }
        Ok(())
    }
}

/// The orders for `node`, as the founder of histories that nobody has been seen in yet.
pub(crate) fn orders(roster: &Roster, fleet: &Fleet, node: NodeId) -> Vec<Order> {
    let is_due = |(shard, plan): &(ShardId, &ShardPlan)| {
        plan.founder.map(Founder::node) == Some(node)
            && plan
                .members()
                .filter_map(|node| fleet.last_copy(node, *shard))
                .all(|copy| copy.history < plan.history)
            && !is_outdone(fleet, *shard, node)
            && fleet.has_listened(roster)
    };
    (0..)
        .map(ShardId)
        .zip(&roster.shards)
        .filter(is_due)
        .map(|(shard, _)| Order::AcceptLoss { shard })
        .collect()
}

/// Notes in the roster which nodes may have mail from before a loss, so that every later leader knows.
pub(crate) fn note_owed_mail(Draft { roster, ledger, .. }: &mut Draft, fleet: &Fleet) {
    for (node, seen) in fleet.up().filter_map(|node| Some((node, fleet.last_sighting(node)?))) {
        // One that has just returned sets nothing aside until it has met the other members.
        let is_untried = |copy: &ShardReport| {
            roster.shards.get(copy.shard.0 as usize).is_some_and(|plan| {
                !copy.health.is_unreadable()
                    && (copy.health != CopyHealth::Current || !plan.holders.contains(&node))
            })
        };
        let may_begin = roster.is_handing_over(node) && seen.report.shards.iter().any(is_untried);
        roster.set_handing_over(node, may_begin || seen.extras.get(HANDING_OVER).is_some());
    }
    for &node in &ledger.leaving {
        let Some(record) = roster.nodes.get(&node).filter(|it| it.role == NodeRole::Storage) else {
            continue;
        };
        // To retire a node that is lost is to give it up, unless it is known to have gone with mail to offer.
        let is_given_up = record.state == NodeState::Lost && !roster.is_handing_over(node);
        if fleet.is_up(node) || roster.owes_mail(node).is_none() && !is_given_up {
            roster.set_owes_mail(node, may_be_handing_over(node, roster, fleet));
        }
    }
}

/// Whether `node` has yet to say that it has no log from before a loss, with mail to offer.
fn may_be_handing_over(node: NodeId, roster: &Roster, fleet: &Fleet) -> bool {
    let is_former = |copy: &ShardReport| {
        roster.shards.get(copy.shard.0 as usize).is_some_and(|plan| copy.history < plan.history)
            && !copy.health.is_unreadable()
    };
    match fleet.last_sighting(node) {
        _ if roster.is_handing_over(node) => true,
        Some(last) => last.extras.get(HANDING_OVER).is_some() || last.report.shards.iter().any(is_former),
        None => false,
    }
}

/// Whether damage has cut the founder's log since it was chosen, so that another node's is better.
fn is_outdone(fleet: &Fleet, shard: ShardId, founder: NodeId) -> bool {
    fleet.has_shrunk(founder, shard)
        && fleet.up().any(|node| fleet.log(node, shard) > fleet.log(founder, shard))
}

/// The number of a log's next history. The clock keeps it above any that a restore has made everyone forget.
pub(crate) fn log_history_after(last: u64, now: WallTime) -> u64 {
    last.saturating_add(1).max(History::log_number(History::start_at(now)))
}
