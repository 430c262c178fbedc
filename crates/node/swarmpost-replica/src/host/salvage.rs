//! Answering for damaged entries from logs that an accepted loss has set aside. They may hold the last sound copy.

mod fallback;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_disk::Disk;
use swarmpost_log::{Entry, Log};
use swarmpost_service::{Action, JobId};

use super::Replicas;
use super::lifecycle::{Found, SET_ASIDE, look_in_folder};
use crate::wire::{Body, Position};
use crate::{GroupId, History, Io, Settings};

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
    pub fallback: fallback::Fallback,
}

impl Salvage {
    pub fn owns(&self, job: JobId) -> bool {
        self.job.as_ref().is_some_and(|(own, _)| *own == job) || self.fallback.owns(job)
    }
}

impl Replicas {
    /// Notes a member's request for an entry of an earlier history, unless the running copy will answer it.
    pub(super) fn note_fetch(
        &mut self,
        asker @ (from, id, history): Asker,
        Position { index, term }: Position,
    ) {
        let is_member = self
            .plans
            .get(&id)
            .is_some_and(|plan| plan.holders.contains(&from) || plan.target.contains(&from));
        let is_here = self.log(id).is_some_and(|log| index <= log.last_index() && !log.is_damaged(index));
        if is_member && !is_here && term < history.first_term() && !self.is_superseded(id, history) {
            let wanted = self.salvage.wanted.entry(asker).or_default();
            wanted.extend((wanted.len() < WANTED_MAX).then_some((index, term)));
        }
    }

    pub(super) fn start_salvage(&mut self, io: &mut Io<'_>) {
        // One job at a time opens the set-aside logs.
        if self.salvage.job.is_none() {
            self.start_fallback(io);
        }
        let salvage = &mut self.salvage;
        if salvage.wanted.is_empty()
            || salvage.job.is_some()
            || salvage.fallback.is_looking()
            || self.node.now < salvage.rests_until
        {
            return;
        }
        let (wanted, disk, settings) =
            (std::mem::take(&mut salvage.wanted), self.data.clone(), self.node.settings.clone());
        let (sender, found) = mpsc::channel();
        io.last_job.0 += 1;
        salvage.job = Some((*io.last_job, found));
        let job = move || {
            for (asker @ (_, id, history), mut entries) in wanted {
                for (_, log) in earlier_logs(&settings, &disk, id, history.number) {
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
        if self.salvage.fallback.is_looking() {
            return self.end_fallback();
        }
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

/// This node's logs of `id` from before the history with this number, with their names. Blocks.
fn earlier_logs<'a>(
    settings: &'a Settings,
    disk: &'a Arc<dyn Disk>,
    id: GroupId,
    history: u64,
) -> impl Iterator<Item = (String, Box<Log>)> + 'a {
    names_set_aside(disk, id).filter_map(move |name| {
        match look_in_folder(settings, disk.clone(), id, &format!("{SET_ASIDE}/{name}")) {
            Ok(Found::Copy { log, recorded, .. }) if recorded.identity.history.number < history => {
                Some((name, log))
            }
            _ => None,
        }
    })
}

fn names_set_aside(disk: &Arc<dyn Disk>, id: GroupId) -> impl Iterator<Item = String> + use<> {
    let names = disk.list(SET_ASIDE).unwrap_or_default();
    names.into_iter().filter(move |name| name.starts_with(&format!("{}-", id.0)))
}
