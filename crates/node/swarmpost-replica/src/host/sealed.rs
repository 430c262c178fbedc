//! Logs that made way for a new history, until that is open and has taken their mail.
//!
//! The new history's founder may be lost before it has handed its log on. So where nothing here reaches as far, such a log is
//! reported as this node's copy, and the operator's next acceptance can go on from it.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, time::Duration};

use swarmpost_base::Moment;
use swarmpost_log::Error;
use swarmpost_service::{JobId, Running};
use swarmpost_wire::report::{ShardReport, Wait};

use super::lifecycle::{Parked, State};
use super::{Replicas, SetAside};
use crate::group::{End, ShardCopy};
use crate::peers::SILENCE;
use crate::{GroupId, Io, Lead};

/// The pause before a disk that failed is tried again.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SealedLogs {
    known: BTreeMap<GroupId, Vec<Sealed>>,
    /// The groups whose logs have yet to be looked at.
    pub unknown: BTreeSet<GroupId>,
    looking: Option<(JobId, BTreeSet<GroupId>, Running<Findings>)>,
    rests_until: Moment,
    /// When a leader last asked after each such group's copy. It will send one when that group's turn has come.
    led_at: BTreeMap<GroupId, Moment>,
}

/// `None` for a group whose logs the disk would not open just now.
type Findings = Vec<(GroupId, Option<Vec<Sealed>>)>;

struct Sealed {
    name: String,
    history: u64,
    /// The term and index of its last entry.
    end: (u64, u64),
}

impl SealedLogs {
    pub fn owns(&self, job: JobId) -> bool {
        self.looking.as_ref().is_some_and(|(own, ..)| *own == job)
    }

    pub fn note_leader(&mut self, now: Moment, id: GroupId) {
        if self.known.contains_key(&id) {
            self.led_at.insert(id, now);
        }
    }

    pub fn end_job(&mut self, now: Moment) {
        for (id, logs) in self.looking.take().and_then(|(.., mut job)| job.take()).unwrap_or_default() {
            match logs {
                Some(logs) => _ = self.known.insert(id, logs),
                None => {
                    self.unknown.insert(id);
                    self.rests_until = now + REST;
                }
            }
        }
    }

    fn undecided(&self) -> impl Iterator<Item = &GroupId> {
        self.unknown.iter().chain(self.looking.iter().flat_map(|(_, groups, _)| groups))
    }
}

impl Replicas {
    pub(super) fn look_at_sealed_logs(&mut self, io: &mut Io<'_>) {
        if self.sealed.looking.is_some()
            || self.sealed.unknown.is_empty()
            || io.now.moment < self.sealed.rests_until
        {
            return;
        }
        let (groups, folder) = (self.sealed.unknown.clone(), self.set_aside.clone());
        let job = Running::start(io.last_job, io.out, move || {
            groups.into_iter().map(|id| (id, look_at(&folder, id))).collect()
        });
        self.sealed.looking = Some((*io.last_job, mem::take(&mut self.sealed.unknown), job));
    }

    /// The log of a history before the plan's that reaches furthest, if the running copy does not reach as far.
    fn better_sealed_log(&self, id: GroupId) -> Option<&Sealed> {
        let (history, reach) = (self.plans.get(&id)?.history, self.groups.get(&id).map(ShardCopy::reach));
        let logs = self.sealed.known.get(&id)?.iter();
        logs.filter(|log| {
            log.history < history && Some(log.end) > reach && self.set_aside.is_unmarked(&log.name)
        })
        .max_by_key(|log| log.end)
    }

    /// Puts each such log in the place of a copy that is missing, or half filled and without a leader.
    pub(super) fn report_sealed_logs(&self, now: Moment, reports: &mut BTreeMap<GroupId, ShardReport>) {
        let is_unfilled = |id: &&GroupId| {
            self.plans.get(id).is_some_and(|plan| plan.history > 0)
                && !self.parked.contains_key(id)
                && self.groups.get(id).is_none_or(|copy| {
                    !matches!(copy.lead(&self.node, now), Lead::At(_))
                        && copy.reach().0 < copy.history().first_term()
                })
        };
        for &id in self.sealed.known.keys().filter(is_unfilled) {
            if let Some(&Sealed { history, end, .. }) = self.better_sealed_log(id) {
                let is_next = self.sealed.led_at.get(&id).is_some_and(|at| now - *at < SILENCE);
                let unfilled = ShardCopy::report_unopened(id, (!is_next).then_some(Wait::Stranded));
                reports.insert(id, ShardReport { history, last_usable: Some(end), ..unfilled });
            }
        }
        let undecided = self.sealed.undecided().filter(is_unfilled);
        reports.extend(undecided.map(|&id| (id, ShardCopy::report_unopened(id, None))));
    }

    /// Has a better log take the running copy's place, and says whether there is or may be one.
    pub(super) fn unseal(&mut self, id: GroupId) -> bool {
        if self.parked.contains_key(&id) || self.sealed.undecided().any(|other| *other == id) {
            return true;
        }
        let Some(name) = self.better_sealed_log(id).map(|log| log.name.clone()) else { return false };
        tracing::warn!(group = %id, name, "a log that was set aside is taken back");
        self.groups.entry(id).and_modify(|group| group.end = Some(End::Reopen));
        self.park(id);
        self.sealed.known.entry(id).or_default().retain(|log| log.name != name);
        self.parked.insert(id, Parked::new(State::TakingBack(name)));
        true
    }
}

/// Blocks.
fn look_at(folder: &SetAside, id: GroupId) -> Option<Vec<Sealed>> {
    let mut logs = Vec::new();
    for (_, name) in
        folder.unmarked().into_iter().filter(|(group, name)| *group == id && !SetAside::is_end(name))
    {
        match folder.open(id, &name) {
            Ok(Some((log, history))) => {
                let end = (log.term(log.last_index()).unwrap_or(0), log.last_index());
                logs.push(Sealed { name, history: history.number, end });
            }
            Err(Error::Io(_) | Error::Full) => return None,
            Ok(None) | Err(_) => {}
        }
    }
    Some(logs)
}
