//! How copies are founded, opened, opened again after a failure, set aside and deleted.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::{io, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::codec::DecodeError;
use swarmpost_base::{Moment, NodeId};
use swarmpost_disk::Disk;
use swarmpost_log::{Error, HardState, Log, Snapshot};
use swarmpost_service::Job;

use super::Replicas;
use super::set_aside::{MARK, PART_MARK, SET_ASIDE, UNCHECKED};
use crate::group::{End, ShardCopy};
use crate::identity::{History, Identity};
use crate::incarnations::Incarnations;
use crate::membership::Membership;
use crate::node::Node;
use crate::recorded::Recorded;
use crate::tombstone::Tombstone;
use crate::{GROUPS_MAX, GroupId, Io, Plan, Settings, tombstone};

const FOLDER: &str = "groups";
/// The pause before a disk that failed is tried again.
const REST: Duration = Duration::from_secs(1);
/// For its file, and for the folder if it is the first.
const TOMBSTONE_ROOM_BYTES: u64 = 8 * 1024;

type Opened = Arc<Mutex<Option<swarmpost_log::Result<Found>>>>;

/// What is in a group's folder.
pub enum Found {
    Nothing,
    /// A log that is not this node's for this group, and why.
    Foreign(String),
    Copy {
        log: Box<Log>,
        recorded: Box<Recorded>,
        is_unnamed: bool,
    },
}

/// A group that has yet to be created here.
pub struct Founding {
    history: History,
    voters: Vec<NodeId>,
    snapshot: Bytes,
}

/// What becomes of a log that is of no use.
#[derive(Clone, Copy)]
pub enum Fate {
    Delete,
    SetAside,
    /// It is set aside until the owner has read it.
    Check,
}

/// A copy that is on the disk but not running.
pub struct Parked {
    pub state: State,
    due: Moment,
    /// What went wrong, if anything did.
    pub reason: Option<String>,
}

pub enum State {
    Unopened,
    /// The log with this name in the set-aside folder is to take its place.
    TakingBack(String),
    Opening(Opened),
    Unwanted(Fate),
    Removing(Fate),
    /// It counts as no copy at all, but is deleted only when a leader offers a new one, or the group has moved.
    Unreadable,
    /// Another release wrote it. It is left as it is until the node restarts.
    Halted,
}

impl Parked {
    pub fn new(state: State) -> Self {
        Self { state, due: Moment::default(), reason: None }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.state, State::Unopened | State::TakingBack(_) | State::Opening(_))
            && self.reason.is_none()
    }
}

impl Replicas {
    /// What the disk can take before it counts as full, if it says.
    pub fn room_bytes(&self) -> Option<u64> {
        Some(self.data.free_bytes().ok()?.saturating_sub(self.node.settings.reserve_bytes))
    }

    /// Whether the logs take more than the disk has left.
    pub fn is_half_full(&self) -> bool {
        let logged = self.groups.values().map(|group| group.log().size_bytes()).sum::<u64>();
        self.room_bytes().is_none_or(|room| room < logged)
    }

    /// Creates a group whose log begins with `snapshot` at index 1, unless this node has a copy or a tombstone.
    ///
    /// The copy starts as a suspect, so an order that is repeated after a wipe does no harm.
    pub fn found(&mut self, group: GroupId, voters: &[NodeId], snapshot: Bytes) {
        if group.0 < GROUPS_MAX
            && voters.contains(&self.node.settings.me)
            && Membership::founding(voters).is_valid()
        {
            let founding = Founding { history: History::default(), voters: voters.to_vec(), snapshot };
            self.foundings.insert(group, founding);
        }
    }

    /// The operator accepts that no copy is left: the group begins again from `snapshot`, as the history with this number.
    ///
    /// One node should be told. It is the only voter until the plan's target has copies. If it has a copy after all, this is
    /// [`Replicas::accept_loss`].
    pub fn found_anew(&mut self, group: GroupId, history: u64, snapshot: Bytes) {
        self.accept_loss(group, history);
        if group.0 < GROUPS_MAX && (1..History::NUMBER_LIMIT).contains(&history) {
            if let Some(parked) =
                self.parked.get_mut(&group).filter(|parked| matches!(parked.state, State::Unreadable))
            {
                *parked = Parked::new(State::Unwanted(Fate::SetAside));
            }
            let history = History { number: history, mark: self.node.random.random() };
            self.foundings.insert(group, Founding { history, voters: vec![self.node.settings.me], snapshot });
        }
    }

    pub(super) fn found_groups(&mut self) {
        let groups_max = self.groups.len().saturating_add(self.room_for_logs(self.jobs.len()));
        for (id, founding) in std::mem::take(&mut self.foundings) {
            if self.groups.len() >= groups_max {
                self.foundings.insert(id, founding);
                continue;
            }
            let Founding { history, ref voters, ref snapshot } = founding;
            let is_undecided = self.parked.get(&id).is_some_and(|parked| parked.reason.is_none());
            let has_left =
                self.tombstones.get(&id).is_some_and(|left| left.identity.history.number >= history.number);
            let is_vacant = !self.groups.contains_key(&id)
                && !self.parked.contains_key(&id)
                && !has_left
                && !self.is_superseded(id, history);
            let identity = Identity::new(&self.node.settings, id, history);
            let recorded =
                Recorded::new(identity, Membership::founding(voters), Incarnations::default(), false);
            let snapshot = Snapshot { index: 1, term: history.first_term(), data: snapshot.clone() };
            if is_undecided || (is_vacant && !self.create(snapshot.term, snapshot, recorded)) {
                self.foundings.insert(id, founding);
            }
        }
    }

    /// Starts a new copy, and says whether the disk took it.
    pub(super) fn create(&mut self, term: u64, snapshot: Snapshot, recorded: Recorded) -> bool {
        let id = recorded.identity.group;
        let state = HardState { term, vote: 0, commit: snapshot.index, extra: recorded.encode() };
        let log = Log::create(
            self.data.clone(),
            &folder(id),
            log_config(&self.node.settings),
            self.node.random.random(),
            snapshot,
            state,
        );
        match log.and_then(|log| Ok(self.node.watermarks.erase(id).map(|()| log)?)) {
            Ok(log) => {
                // Nothing may rely on the new log before it is fsynced.
                self.run(log, recorded, ShardCopy::rewrite);
                true
            }
            // A log has been put there since the node started.
            Err(Error::Invalid(_)) => {
                self.parked.insert(id, Parked::new(State::Unopened));
                false
            }
            Err(error) => {
                tracing::debug!(group = %id, %error, "could not create a copy");
                false
            }
        }
    }

    fn run(&mut self, log: Log, recorded: Recorded, prepare: fn(&mut ShardCopy, &mut Node)) {
        let id = recorded.identity.group;
        let plan = self.plans.get(&id).cloned().unwrap_or_default();
        let mut group = ShardCopy::new(&mut self.node, log, recorded, plan);
        group.decline_lead(&mut self.node, self.declined.contains(&id));
        prepare(&mut group, &mut self.node);
        self.groups.insert(id, group);
        self.touch(id);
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
            Some(End::SetAside(reason)) => self.set_aside(id, &reason),
            Some(End::Reopen) => drop(self.parked.insert(id, Parked::new(State::Unopened))),
            Some(End::Left(tombstone)) => {
                tracing::debug!(group = %id, "deleting a copy that has moved away");
                self.discard(id, Some(tombstone), Fate::Delete);
            }
            Some(End::Unchecked(tombstone)) => self.discard(id, tombstone, Fate::Check),
            None => {}
        }
    }

    fn discard(&mut self, id: GroupId, tombstone: Option<Tombstone>, fate: Fate) {
        if self.node.peers.disk_full {
            self.node.reserve_file.give_up(TOMBSTONE_ROOM_BYTES).ok();
        }
        self.tombstones.extend(tombstone.map(|tombstone| (id, tombstone)));
        self.parked.insert(id, Parked::new(State::Unwanted(fate)));
    }

    /// Whatever is opened here next has to prove itself by a barrier.
    fn withdraw_watermark(&mut self, id: GroupId) {
        if let Err(error) = self.node.watermarks.erase(id) {
            tracing::warn!(group = %id, %error, "could not erase a watermark");
        }
    }

    fn set_aside(&mut self, id: GroupId, reason: &str) {
        tracing::warn!(group = %id, reason, "a copy is moved to `{SET_ASIDE}`, and the member will be refilled");
        self.parked.insert(id, Parked::new(State::Unwanted(Fate::SetAside)));
    }

    fn fail(&mut self, id: GroupId, state: State, reason: String) {
        self.node.totals.disk_failures += 1;
        if self.parked.get(&id).is_none_or(|parked| parked.reason.as_ref() != Some(&reason)) {
            tracing::warn!(group = %id, reason, "a copy has stopped");
        }
        // An unreadable log is refilled like a missing one. The rest keep the copy out of service.
        if matches!(state, State::Unreadable) {
            self.failures.remove(&id);
        } else {
            self.failures.insert(id, reason.clone());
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
                *parked = Parked::new(State::Unwanted(Fate::Delete));
            }
        }
    }

    pub(super) fn start_parked_jobs(&mut self, io: &mut Io<'_>) {
        if self.parked.is_empty() {
            return;
        }
        let is_due = |id: &GroupId, parked: &Parked| {
            matches!(parked.state, State::Unopened | State::TakingBack(_) | State::Unwanted(_))
                && self.node.now >= parked.due
                && !self.jobs.values().any(|(busy, _)| busy == id)
        };
        let running = self.jobs.values().filter(|(id, _)| self.parked.contains_key(id)).count();
        let room = self.room_for_logs(running);
        let mut due =
            Vec::from_iter(self.parked.iter().filter(|(id, parked)| room > 0 && is_due(id, parked)));
        if due.len() > room {
            // Copies that keep failing go last.
            due.sort_by_key(|(_, parked)| parked.due);
        }
        for id in Vec::from_iter(due.into_iter().take(room).map(|(id, _)| *id)) {
            let (state, job) = match self.parked[&id].state {
                State::Unwanted(fate @ Fate::Delete) => (State::Removing(fate), self.delete_job(id)),
                State::Unwanted(fate @ Fate::SetAside) => (State::Removing(fate), self.set_aside_job(id, "")),
                State::Unwanted(fate @ Fate::Check) => (State::Removing(fate), self.check_job(id)),
                State::TakingBack(ref name) => self.take_back_job(id, name.clone()),
                _ => self.open_job(id),
            };
            self.parked.entry(id).and_modify(|parked| parked.state = state);
            self.start_job(io, id, job);
        }
    }

    fn open_job(&self, id: GroupId) -> (State, Job) {
        let (opened, disk) = (Opened::default(), self.data.clone());
        let (state, settings) = (State::Opening(opened.clone()), self.node.settings.clone());
        let job = move || {
            let found = look_in_folder(&settings, disk, id, &folder(id));
            *opened.lock().expect("only this job has held the lock") = Some(found);
            Ok(Bytes::new())
        };
        (state, Box::new(job))
    }

    fn take_back_job(&self, id: GroupId, name: String) -> (State, Job) {
        let (disk, make_way, (state, open)) =
            (self.data.clone(), self.set_aside_job(id, ""), self.open_job(id));
        let job = move || {
            make_way()?;
            disk.rename(&format!("{SET_ASIDE}/{name}"), &folder(id))?;
            disk.sync_folder(FOLDER)?;
            disk.sync_folder(SET_ASIDE)?;
            open()
        };
        (state, Box::new(job))
    }

    /// The tombstone is durable before the log goes, but for old segments that keep it from being written.
    fn delete_job(&self, id: GroupId) -> Job {
        let (disk, tombstone) = (self.data.clone(), self.tombstones.get(&id).cloned());
        Box::new(move || {
            if let Some(tombstone) = tombstone {
                Log::make_way(disk.clone(), &folder(id), || tombstone.write(&disk))
                    .map_err(io::Error::other)?;
            }
            Log::destroy(disk, &folder(id))()
        })
    }

    /// The log moves first, since a restart would delete one that lay beside its tombstone.
    fn check_job(&self, id: GroupId) -> Job {
        let (set_aside, bury) = (self.set_aside_job(id, UNCHECKED), self.delete_job(id));
        Box::new(move || set_aside().and_then(|_| bury()))
    }

    fn set_aside_job(&self, id: GroupId, suffix: &'static str) -> Job {
        let disk = self.data.clone();
        Box::new(move || {
            if !disk.list(&folder(id))?.is_empty() {
                // An operator may have put it back from there.
                for mark in [MARK, PART_MARK] {
                    disk.remove(&format!("{}/{mark}", folder(id))).ok();
                }
                let taken = disk.list(SET_ASIDE)?;
                let name =
                    (1..).map(|count| format!("{}-{count}{suffix}", id.0)).find(|name| !taken.contains(name));
                disk.rename(&folder(id), &format!("{SET_ASIDE}/{}", name.unwrap_or_default()))?;
                disk.sync_folder(SET_ASIDE)?;
                disk.sync_folder(FOLDER)?;
            }
            Ok(Bytes::new())
        })
    }

    pub(super) fn job_done(&mut self, id: GroupId, result: io::Result<Bytes>) {
        if let Some(group) = self.groups.get_mut(&id) {
            if group.end.is_none() {
                group.end_sync(&mut self.node, result);
                self.failures.remove(&id);
            }
            return self.touch(id);
        }
        match (self.parked.get(&id).map(|parked| &parked.state), result) {
            (Some(State::Opening(opened)), result) => {
                let found = opened.lock().ok().and_then(|mut opened| opened.take());
                self.opened(id, result.map_err(Error::Io).and(found.unwrap_or(Err(Error::Failed))));
            }
            (Some(State::Removing(fate)), Ok(_)) => {
                self.node.totals.copies_deleted += u64::from(matches!(fate, Fate::Delete));
                self.sealed.unknown.extend((!matches!(fate, Fate::Delete)).then_some(id));
                self.parked.remove(&id);
                self.failures.remove(&id);
            }
            (Some(State::Removing(fate)), Err(error)) => {
                self.fail(id, State::Unwanted(*fate), format!("the copy could not be removed: {error}"))
            }
            // The last fsync of a copy that has stopped since.
            _ => {}
        }
    }

    fn opened(&mut self, id: GroupId, found: swarmpost_log::Result<Found>) {
        self.changed.insert(id);
        let has_left = |recorded: &Recorded| {
            self.tombstones
                .get(&id)
                .filter(|left| left.buries(recorded.identity.history, recorded.membership.index))
                .map(|left| left.identity)
                // A survivor may have left a new history that had only its founder.
                .filter(|left| *left == recorded.identity || !self.is_superseded(id, left.history))
        };
        match found {
            Ok(Found::Copy { log, recorded, is_unnamed }) => match has_left(&recorded) {
                None => {
                    self.parked.remove(&id);
                    // Only an fsync shows that a disk which failed works again.
                    let prepare = match (is_unnamed, self.failures.contains_key(&id)) {
                        (true, _) => ShardCopy::begin_trial,
                        (false, true) => ShardCopy::rewrite,
                        (false, false) => |_: &mut ShardCopy, _: &mut Node| (),
                    };
                    self.run(*log, *recorded, prepare);
                    // A full disk could never show it, and is reported as what it is.
                    if self.node.peers.disk_full {
                        self.failures.remove(&id);
                    }
                    return;
                }
                // A deletion was cut short.
                Some(left) if left == recorded.identity => {
                    drop(self.parked.insert(id, Parked::new(State::Unwanted(Fate::Delete))))
                }
                Some(_) => self.set_aside(id, "it is from before an accepted loss"),
            },
            // A deletion or a creation was cut short.
            Ok(Found::Nothing) => drop(self.parked.insert(id, Parked::new(State::Unwanted(Fate::Delete)))),
            Ok(Found::Foreign(reason)) => self.set_aside(id, &reason),
            Err(error @ Error::Unreadable(_)) => self.fail(id, State::Unreadable, error.to_string()),
            Err(error @ Error::Version(_)) => self.fail(id, State::Halted, error.to_string()),
            Err(error @ Error::Full) => {
                self.fail(id, State::Unopened, error.to_string());
                return drop(self.failures.remove(&id));
            }
            // The watermark can still vouch for what opens once the error has passed.
            Err(error) => return self.fail(id, State::Unopened, error.to_string()),
        }
        self.withdraw_watermark(id);
    }
}

/// Opens a group's log. Opening tidies the folder, so the base is asked first whose it is. Blocks.
pub fn look_in_folder(
    settings: &Settings,
    disk: Arc<dyn Disk>,
    id: GroupId,
    folder: &str,
) -> swarmpost_log::Result<Found> {
    let unnamed = Identity::new(settings, id, History::default());
    let read = |extra: &[u8], is_latest: bool| match Recorded::decode(extra, unnamed) {
        Ok(mut recorded) => {
            // No watermark or note has the new identity, so the copy is a suspect. If it is a fellow member's after all,
            // it is then no worse than an old disk.
            if Recorded::may_be_misnumbered(extra)
                && (!is_latest || recorded.membership.contains(settings.me))
            {
                recorded.identity.holder = settings.me;
            }
            Ok(recorded.identity.why_foreign(settings, id).map_or(Ok(recorded), Err))
        }
        Err(DecodeError::Malformed) => Ok(Err("it is not a replica's log".into())),
        Err(error) => Err(Error::Version(error)),
    };
    let Some(label) = Log::peek(disk.clone(), folder)? else { return Ok(Found::Nothing) };
    if let Err(reason) = read(&label, false)? {
        return Ok(Found::Foreign(reason));
    }
    let Some(log) = Log::open(disk, folder, log_config(settings))? else { return Ok(Found::Nothing) };
    Ok(match read(&log.hard_state().extra, true)? {
        Ok(recorded) => Found::Copy {
            log: Box::new(log),
            recorded: Box::new(recorded),
            is_unnamed: Recorded::is_unnamed(&label),
        },
        Err(reason) => Found::Foreign(reason),
    })
}

/// The copies on a disk. One that was deleted may have left its folder, and one that cannot be listed may yet open.
pub fn find_copies(disk: &Arc<dyn Disk>) -> io::Result<BTreeMap<GroupId, Parked>> {
    let mut copies = BTreeMap::new();
    for group in tombstone::numbered(disk, FOLDER)? {
        if Log::has_files(disk.clone(), &folder(group)).unwrap_or(true) {
            copies.insert(group, Parked::new(State::Unopened));
        }
    }
    Ok(copies)
}

fn folder(group: GroupId) -> String {
    format!("{FOLDER}/{}", group.0)
}

pub fn log_config(settings: &Settings) -> swarmpost_log::Config {
    swarmpost_log::Config { segment_bytes: settings.segment_bytes }
}
