//! How copies are founded, opened, opened again after a failure, and deleted.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::{io, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::{Moment, NodeId};
use swarmpost_disk::Disk;
use swarmpost_log::{Error, HardState, Log, Snapshot};
use swarmpost_service::Job;

use super::Replicas;
use crate::group::{End, Group, Recorded};
use crate::membership::Membership;
use crate::{GROUPS_MAX, GroupId, Io, Plan, tombstone};

const FOLDER: &str = "groups";
/// The pause before a disk that failed is tried again.
const REST: Duration = Duration::from_secs(1);

type Opened = Arc<Mutex<Option<swarmpost_log::Result<Option<Log>>>>>;

/// A copy that is on the disk but not running.
pub struct Parked {
    pub state: State,
    due: Moment,
    /// What went wrong, if anything did.
    pub reason: Option<String>,
}

pub enum State {
    Unopened,
    Opening(Opened),
    Undeleted,
    Deleting,
    /// It counts as no copy at all, but is deleted only when a leader offers a new one, or the group has moved.
    Unreadable,
    /// It is left as it is until the node restarts.
    Halted,
}

impl Parked {
    pub fn new(state: State) -> Self {
        Self { state, due: Moment::default(), reason: None }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.state, State::Unopened | State::Opening(_)) && self.reason.is_none()
    }
}

impl Replicas {
    /// Creates a group whose log begins with `snapshot` at index 1, unless this node has a copy or a tombstone.
    ///
    /// The copy starts as a suspect, so an order that is repeated after a wipe does no harm.
    pub fn found(&mut self, group: GroupId, voters: &[NodeId], snapshot: Bytes) {
        if group.0 < GROUPS_MAX
            && voters.contains(&self.node.settings.me)
            && Membership::founding(voters).is_valid()
        {
            self.foundings.insert(group, (voters.to_vec(), snapshot));
        }
    }

    pub(super) fn found_groups(&mut self) {
        for (id, (voters, data)) in std::mem::take(&mut self.foundings) {
            let is_undecided = self.parked.get(&id).is_some_and(|parked| parked.reason.is_none());
            let is_vacant = !self.groups.contains_key(&id)
                && !self.parked.contains_key(&id)
                && !self.tombstones.contains_key(&id);
            let recorded = Recorded { membership: Membership::founding(&voters), refilling: false };
            if is_undecided
                || (is_vacant
                    && !self.create(id, 1, Snapshot { index: 1, term: 1, data: data.clone() }, recorded))
            {
                self.foundings.insert(id, (voters, data));
            }
        }
    }

    /// Starts a new copy, and says whether the disk took it.
    pub(super) fn create(&mut self, id: GroupId, term: u64, snapshot: Snapshot, recorded: Recorded) -> bool {
        let state = HardState { term, vote: 0, commit: snapshot.index, extra: recorded.encode() };
        let log = Log::create(
            self.data.clone(),
            &folder(id),
            self.log_config(),
            self.node.random.random(),
            snapshot,
            state,
        );
        match log.and_then(|log| Ok(self.node.watermarks.erase(id).map(|()| log)?)) {
            Ok(log) => {
                let group = self.assemble(id, log, recorded).created(&mut self.node);
                self.groups.insert(id, group);
                true
            }
            Err(error) => {
                tracing::debug!(group = %id, %error, "could not create a copy");
                false
            }
        }
    }

    fn assemble(&mut self, id: GroupId, log: Log, recorded: Recorded) -> Group {
        let plan = self.plans.get(&id).cloned().unwrap_or_default();
        let mut group = Group::new(&mut self.node, id, log, recorded, plan);
        group.decline_lead(&mut self.node, self.declined.contains(&id));
        self.touch(id);
        group
    }

    fn log_config(&self) -> swarmpost_log::Config {
        swarmpost_log::Config { segment_bytes: self.node.settings.segment_bytes }
    }

    /// Stops a copy that has come to an end.
    pub(super) fn park(&mut self, id: GroupId) {
        let Some(mut group) = self.groups.remove(&id) else { return };
        self.changed.insert(id);
        if group.is_leader() {
            group.announce_resignation(&mut self.node);
        }
        self.withdraw_watermark(id);
        match group.end.take() {
            Some(End::Failed(reason)) => self.fail(id, State::Unopened, reason),
            Some(End::Halted(reason)) => self.fail(id, State::Halted, reason),
            Some(End::Left(tombstone)) => {
                tracing::debug!(group = %id, "deleting a copy that has moved away");
                self.tombstones.insert(id, tombstone);
                self.parked.insert(id, Parked::new(State::Undeleted));
            }
            None => {}
        }
    }

    /// Whatever is opened here next has to prove itself by a barrier.
    fn withdraw_watermark(&mut self, id: GroupId) {
        if let Err(error) = self.node.watermarks.erase(id) {
            tracing::warn!(group = %id, %error, "could not erase a watermark");
        }
    }

    fn fail(&mut self, id: GroupId, state: State, reason: String) {
        self.node.totals.disk_failures += 1;
        if self.parked.get(&id).is_none_or(|parked| parked.reason.as_ref() != Some(&reason)) {
            tracing::warn!(group = %id, reason, "a copy has stopped");
        }
        self.parked.insert(id, Parked { state, due: self.node.now + REST, reason: Some(reason) });
    }

    /// Deletes unreadable copies of groups that the plan has moved away, since no leader will come to replace them.
    pub(super) fn discard_unwanted_wrecks(&mut self) {
        let me = self.node.settings.me;
        let is_elsewhere = |plan: &Plan| {
            !plan.holders.is_empty() && !plan.holders.contains(&me) && !plan.target.contains(&me)
        };
        for (id, parked) in &mut self.parked {
            if matches!(parked.state, State::Unreadable) && self.plans.get(id).is_some_and(is_elsewhere) {
                *parked = Parked::new(State::Undeleted);
            }
        }
    }

    pub(super) fn start_parked_jobs(&mut self, io: &mut Io<'_>) {
        let is_due = |id: &GroupId, parked: &Parked| {
            matches!(parked.state, State::Unopened | State::Undeleted)
                && self.node.now >= parked.due
                && !self.jobs.values().any(|busy| busy == id)
        };
        let due: Vec<_> =
            self.parked.iter().filter(|(id, parked)| is_due(id, parked)).map(|(id, _)| *id).collect();
        for id in due {
            let (open, delete) = (self.open_job(id), self.delete_job(id));
            let Some(parked) = self.parked.get_mut(&id) else { continue };
            let job;
            (parked.state, job) = if matches!(parked.state, State::Unopened) { open } else { delete };
            self.start_job(io, id, job);
        }
    }

    fn open_job(&self, id: GroupId) -> (State, Job) {
        let (opened, disk, config) = (Opened::default(), self.data.clone(), self.log_config());
        let state = State::Opening(opened.clone());
        let job = move || {
            let log = Log::open(disk, &folder(id), config);
            *opened.lock().expect("only this job has held the lock") = Some(log);
            Ok(Bytes::new())
        };
        (state, Box::new(job))
    }

    /// The tombstone is durable before the log goes, but for old segments that keep it from being written.
    fn delete_job(&self, id: GroupId) -> (State, Job) {
        let (disk, tombstone) = (self.data.clone(), self.tombstones.get(&id).cloned());
        let job = move || {
            if let Some(tombstone) = tombstone {
                Log::make_way(disk.clone(), &folder(id), || tombstone.write(&disk, id))
                    .map_err(io::Error::other)?;
            }
            Log::destroy(disk, &folder(id))()
        };
        (State::Deleting, Box::new(job))
    }

    pub(super) fn job_done(&mut self, id: GroupId, result: io::Result<Bytes>) {
        if let Some(group) = self.groups.get_mut(&id) {
            if group.end.is_none() {
                group.end_sync(&mut self.node, result);
            }
            return self.touch(id);
        }
        match (self.parked.get(&id).map(|parked| &parked.state), result) {
            (Some(State::Opening(opened)), result) => {
                let log = opened.lock().ok().and_then(|mut opened| opened.take());
                self.opened(id, result.map_err(Error::Io).and(log.unwrap_or(Err(Error::Failed))));
            }
            (Some(State::Deleting), Ok(_)) => {
                self.node.totals.copies_deleted += 1;
                self.parked.remove(&id);
            }
            (Some(State::Deleting), Err(error)) => {
                self.fail(id, State::Undeleted, format!("the copy could not be deleted: {error}"))
            }
            // The last fsync of a copy that has stopped since.
            _ => {}
        }
    }

    fn opened(&mut self, id: GroupId, log: swarmpost_log::Result<Option<Log>>) {
        self.changed.insert(id);
        let left_at = self.tombstones.get(&id).map(|tombstone| tombstone.membership.index);
        let log = log.and_then(|log| {
            log.map(|log| Ok((Recorded::of(&log).map_err(Error::Version)?, log))).transpose()
        });
        match log {
            Ok(Some((recorded, log))) if left_at.is_none_or(|index| recorded.membership.index > index) => {
                self.parked.remove(&id);
                let group = self.assemble(id, log, recorded);
                self.groups.insert(id, group);
                return;
            }
            // A deletion or a creation was cut short.
            Ok(_) => drop(self.parked.insert(id, Parked::new(State::Undeleted))),
            Err(error @ Error::Unreadable(_)) => self.fail(id, State::Unreadable, error.to_string()),
            Err(error @ Error::Version(_)) => self.fail(id, State::Halted, error.to_string()),
            Err(error) => self.fail(id, State::Unopened, error.to_string()),
        }
        self.withdraw_watermark(id);
    }
}

/// The copies on a disk. One that was deleted may have left its empty folder.
pub fn find_copies(disk: &Arc<dyn Disk>) -> io::Result<BTreeMap<GroupId, Parked>> {
    let mut copies = BTreeMap::new();
    for group in tombstone::numbered(disk, FOLDER)? {
        if !disk.list(&folder(group))?.is_empty() {
            copies.insert(group, Parked::new(State::Unopened));
        }
    }
    Ok(copies)
}

fn folder(group: GroupId) -> String {
    format!("{FOLDER}/{}", group.0)
}
