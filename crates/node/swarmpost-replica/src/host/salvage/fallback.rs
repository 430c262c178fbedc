//! Taking back a log that was set aside for a new history, whose founder has gone before handing all of it on.
//!
//! The log comes back as it was: superseded, and so unable to vote or serve. The operator's next acceptance can go on from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_service::{Action, JobId};

use super::{earlier_logs, names_set_aside};
use crate::group::End;
use crate::host::Replicas;
use crate::host::lifecycle::{Parked, State};
use crate::peers::TICK;
use crate::rule::Standing;
use crate::wire::Note;
use crate::{GroupId, Io, Plan};

/// A leader speaks to a member that has no copy far more often than this.
const LEADER_WAIT: Duration = Duration::from_secs(5);

/// A group, and the name of its best log in the set-aside folder, if that reaches further than the running copy.
type Finding = (GroupId, Option<String>);

#[derive(Default)]
pub struct Fallback {
    vacancies: BTreeMap<GroupId, Vacancy>,
    job: Option<(JobId, mpsc::Receiver<Finding>)>,
    /// The groups whose logs have been taken back, until those are open.
    pub taken_back: BTreeSet<GroupId>,
    /// For each group, the last history that has been seen to have enough voters. It needs no log from before.
    grown: BTreeMap<GroupId, u64>,
    next_look: Moment,
    /// How many nodes were lost at the last look.
    lost: usize,
}

/// A group in a later history, of which this node has no copy.
struct Vacancy {
    leader: Option<NodeId>,
    /// When the leader last spoke, or the vacancy was noticed. `None` once the set-aside logs have been looked at.
    heard_at: Option<Moment>,
}

impl Fallback {
    pub fn owns(&self, job: JobId) -> bool {
        self.job.as_ref().is_some_and(|(own, _)| *own == job)
    }

    pub fn is_looking(&self) -> bool {
        self.job.is_some()
    }

    pub fn hear_leader(&mut self, id: GroupId, leader: NodeId, now: Moment) {
        self.vacancies.insert(id, Vacancy { leader: Some(leader), heard_at: Some(now) });
    }

    /// A copy runs, if only for a moment, so the next vacancy is a new one. Says whether its log was taken back.
    pub fn end_vacancy(&mut self, id: GroupId) -> bool {
        self.vacancies.remove(&id);
        self.taken_back.remove(&id)
    }

    /// Learns from a note of another history than the running copy's.
    pub fn hear_other_history(&mut self, note: &Note) {
        if !note.lacks_voters && !matches!(note.standing, Standing::Refilling(_)) {
            let grown = self.grown.entry(note.group).or_default();
            *grown = note.history.number.max(*grown);
        }
    }
}

impl Replicas {
    pub(super) fn start_fallback(&mut self, io: &mut Io<'_>) {
        let now = self.node.now;
        if self.salvage.fallback.is_looking() || now < self.salvage.fallback.next_look {
            return;
        }
        self.salvage.fallback.next_look = now + TICK;
        let orphans = self.orphans();
        if orphans.is_empty() {
            return;
        }
        let (disk, settings, (sender, found)) =
            (self.data.clone(), self.node.settings.clone(), mpsc::channel());
        io.last_job.0 += 1;
        self.salvage.fallback.job = Some((*io.last_job, found));
        let job = move || {
            for (id, history, reach) in orphans {
                let ends = earlier_logs(&settings, &disk, id, history).filter_map(|(name, log)| {
                    Some(((log.term(log.last_index()).ok()?, log.last_index()), name))
                });
                sender.send((id, ends.max().filter(|(end, _)| *end > reach).map(|(_, name)| name))).ok();
            }
            Ok(Bytes::new())
        };
        io.out.push(Action::Job(*io.last_job, Box::new(job)));
    }

    /// Whether this node has no copy of `id`, and would take back one of an earlier history if nobody were filling it.
    fn is_vacant(&self, id: GroupId, plan: &Plan) -> bool {
        let has_grown = self.salvage.fallback.grown.get(&id) >= Some(&plan.history)
            || self.tombstones.get(&id).is_some_and(|left| {
                left.identity.history.number >= plan.history
                    && left.membership.voters.len() >= self.node.settings.voters_min
            });
        plan.history > 0
            && !self.groups.contains_key(&id)
            && !self.parked.contains_key(&id)
            && (plan.has_member(self.node.settings.me) || !has_grown)
    }

    /// The groups whose logs may be about to come back. The directory must not take this node for one without a copy.
    pub(in crate::host) fn awaited_from_set_aside(&self, now: Moment) -> Vec<GroupId> {
        let fallback = &self.salvage.fallback;
        let is_undecided = |id| match fallback.vacancies.get(&id) {
            Some(Vacancy { heard_at: None, .. }) => fallback.is_looking(),
            Some(Vacancy { leader: Some(_), heard_at: Some(heard_at) }) => now - *heard_at >= 2 * TICK,
            _ => true,
        };
        let vacant = self.plans.iter().filter(|(id, plan)| self.is_vacant(**id, plan) && is_undecided(**id));
        vacant.map(|(id, _)| *id).filter(|id| names_set_aside(&self.data, *id).next().is_some()).collect()
    }

    /// The groups that nobody is filling here any more, each with the number of its history and the end of its log.
    fn orphans(&mut self) -> Vec<(GroupId, u64, (u64, u64))> {
        let (node, mut orphans) = (&self.node, Vec::new());
        let has_lost_more =
            std::mem::replace(&mut self.salvage.fallback.lost, node.lost.len()) < node.lost.len();
        for (&id, plan) in self.plans.iter().filter(|(_, plan)| plan.history > 0) {
            let is_vacant = self.is_vacant(id, plan);
            let vacancies = &mut self.salvage.fallback.vacancies;
            if let Some(group) = self.groups.get(&id) {
                vacancies.remove(&id);
                if group.may_have_a_better_log(node, node.now) {
                    let last = group.last_index();
                    orphans.push((id, plan.history, (group.term_at(last).unwrap_or(0), last)));
                }
            } else if is_vacant {
                let vacancy =
                    vacancies.entry(id).or_insert(Vacancy { leader: None, heard_at: Some(node.now) });
                // No leader will come to a node that the plan has left out since it set its log aside.
                let is_gone =
                    vacancy.leader.map_or(has_lost_more || !plan.has_member(node.settings.me), |leader| {
                        !node.is_live(node.now, leader)
                    });
                if vacancy
                    .heard_at
                    .take_if(|heard_at| is_gone || node.now - *heard_at >= LEADER_WAIT)
                    .is_some()
                {
                    orphans.push((id, plan.history, (0, 0)));
                }
            }
        }
        orphans
    }

    pub(super) fn end_fallback(&mut self) {
        let Some((_, found)) = self.salvage.fallback.job.take() else { return };
        for (id, name) in found.try_iter() {
            // The founder may have come back meanwhile.
            let is_orphan = match self.groups.get_mut(&id) {
                Some(group) => {
                    let is_orphan = group.may_have_a_better_log(&self.node, self.node.now);
                    group.has_best_log = name.is_none();
                    is_orphan
                }
                None => !self.parked.contains_key(&id),
            };
            if let Some(name) = name.filter(|_| is_orphan) {
                tracing::warn!(group = %id, name, "nobody is filling this copy, so a log that was set aside is taken back");
                self.groups.entry(id).and_modify(|group| group.end = Some(End::Reopen));
                self.park(id);
                self.salvage.fallback.taken_back.insert(id);
                self.parked.insert(id, Parked::new(State::TakingBack(name)));
            }
        }
    }
}
