//! Answering for damaged entries from logs that an accepted loss has set aside. They may hold the last sound copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_log::Entry;
use swarmpost_service::{Action, JobId};

use super::Replicas;
use crate::wire::{Body, Position};
use crate::{GroupId, History, Io};

/// The most entries of one group that a job looks for. The rest are asked for again.
const WANTED_MAX: usize = 64;
/// The pause after a job that found nothing, since each opens the logs again.
const REST: Duration = Duration::from_secs(1);

/// The index and term of each entry, by who asked, of which group, and in which history.
type Wanted = BTreeMap<Asker, BTreeSet<(u64, u64)>>;
type Asker = (NodeId, GroupId, History);

#[derive(Default)]
pub struct Salvage {
    wanted: Wanted,
    job: Option<(JobId, mpsc::Receiver<(Asker, Entry)>)>,
    rests_until: Moment,
}

impl Salvage {
    pub fn owns(&self, job: JobId) -> bool {
        self.job.as_ref().is_some_and(|(own, _)| *own == job)
    }
}

impl Replicas {
    /// Notes a member's request for an entry of an earlier history, unless the running copy will answer it.
    pub(super) fn note_fetch(
        &mut self,
        asker @ (from, id, history): Asker,
        Position { index, term }: Position,
    ) {
        let is_member = self.plans.get(&id).is_some_and(|plan| plan.has_member(from));
        let is_here = self.log(id).is_some_and(|log| index <= log.last_index() && !log.is_damaged(index));
        if is_member && !is_here && term < history.first_term() && !self.is_superseded(id, history) {
            let wanted = self.salvage.wanted.entry(asker).or_default();
            wanted.extend((wanted.len() < WANTED_MAX).then_some((index, term)));
        }
    }

    pub(super) fn start_salvage(&mut self, io: &mut Io<'_>) {
        let salvage = &mut self.salvage;
        if salvage.wanted.is_empty() || salvage.job.is_some() || self.node.now < salvage.rests_until {
            return;
        }
        let (wanted, folder) = (std::mem::take(&mut salvage.wanted), self.set_aside.clone());
        let (sender, found) = mpsc::channel();
        io.last_job.0 += 1;
        salvage.job = Some((*io.last_job, found));
        let job = move || {
            for (asker @ (_, id, history), mut entries) in wanted {
                let names = folder.all().filter(|(group, _)| *group == id);
                let logs = names.filter_map(|(_, name)| folder.open(id, &name).ok()?);
                for (log, _) in logs.filter(|(_, own)| own.number < history.number) {
                    entries.retain(|&(index, term)| {
                        let entry = log.entry(index).ok().filter(|entry| entry.term == term);
                        entry.map(|entry| sender.send((asker, entry))).is_none()
                    });
                }
            }
            Ok(Bytes::new())
        };
        io.out.push(Action::Job(*io.last_job, Box::new(job)));
    }

    pub(super) fn end_salvage(&mut self) {
        let found = Vec::from_iter(self.salvage.job.take().iter().flat_map(|(_, found)| found.try_iter()));
        if found.is_empty() {
            self.salvage.rests_until = self.node.now + REST;
        }
        for ((to, id, history), entry) in found {
            let body = Body::Fetched { index: entry.index, entry: entry.into() };
            match self.groups.get(&id) {
                Some(group) => group.send(&mut self.node, to, body),
                None => self.send_without_copy(to, (id, history), body),
            }
        }
    }
}
