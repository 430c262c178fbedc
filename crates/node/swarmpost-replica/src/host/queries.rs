//! What the owner can ask about its groups.

use std::{collections::BTreeMap, time::Duration};

use swarmpost_base::{Moment, NodeId, Now};
use swarmpost_log::{Entry, Log, Snapshot};
use swarmpost_wire::machine::DISK_STALL;
use swarmpost_wire::report::{CopyHealth, Reached, ShardReport, Wait};

use super::lifecycle::{Parked, State};
use super::set_aside::SET_ASIDE;
use super::{Replicas, SetAside};
use crate::group::ShardCopy;
use crate::node::Node;
use crate::{Freshness, GroupId, History, Lead, Plan, ReadError, ReadIndex, Topics};

impl Replicas {
    fn working(&self, group: GroupId) -> Option<&ShardCopy> {
        self.groups.get(&group).filter(|group| group.end.is_none())
    }

    /// Who can take a proposal.
    pub fn lead(&self, now: Now, group: GroupId) -> Lead {
        self.working(group).map_or(Lead::Absent, |group| group.lead(&self.node, now.moment))
    }

    /// Whether this node's copy is current, and its leader's entries are being committed.
    pub fn is_in_service(&self, now: Now, group: GroupId) -> bool {
        self.working(group).is_some_and(|group| group.is_in_service(&self.node, now.moment))
    }

    /// The last index that is committed and fsynced here, or `None` without a working copy.
    ///
    /// Just after a start it may be lower than before, since no fsync is spent on it alone.
    pub fn committed(&self, group: GroupId) -> Option<u64> {
        self.working(group).filter(|group| !group.is_on_trial()).map(ShardCopy::committed)
    }

    /// The last index, committed or not.
    pub fn last_index(&self, group: GroupId) -> Option<u64> {
        self.working(group).map(ShardCopy::last_index)
    }

    /// The term of the entry or snapshot at `index`.
    pub fn term(&self, group: GroupId, index: u64) -> Option<u64> {
        self.working(group)?.term_at(index)
    }

    /// Entries from `first` to `last`, committed or not: at least one, and then up to `bytes_max`.
    pub fn entries(
        &mut self,
        group: GroupId,
        first: u64,
        last: u64,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        self.working(group).ok_or(ReadError::Absent)?.entries(first, last, bytes_max)
    }

    /// Whether the entry at `index` is damaged, and every peer has been asked for it in vain.
    pub fn is_past_mending(&self, now: Now, group: GroupId, index: u64) -> bool {
        self.working(group)
            .is_some_and(|group| group.log().is_damaged(index) && group.is_past_mending(now.moment))
    }

    /// The same for any entry.
    pub fn has_lasting_damage(&self, now: Now, group: GroupId) -> bool {
        self.working(group).is_some_and(|group| group.is_past_mending(now.moment))
    }

    /// Whether [`Replicas::entries`] would find the entry at `index` without the disk.
    pub fn is_in_memory(&self, group: GroupId, index: u64) -> bool {
        self.working(group).is_some_and(|group| group.is_in_memory(index))
    }

    /// Whether an fsync, or other work on a copy's files, is under way.
    pub fn is_syncing(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// How long an fsync of this copy takes at present.
    pub fn sync_time(&self, now: Now, group: GroupId) -> Duration {
        self.working(group).map_or(Duration::ZERO, |group| group.sync_time(now.moment))
    }

    /// What stands for the log up to its index. An owner that has applied less starts again from it.
    pub fn snapshot(&self, group: GroupId) -> Option<&Snapshot> {
        self.committed(group).and(self.log(group)).map(Log::snapshot)
    }

    /// The log itself, for reading parts of entries. Damage found through it is repaired too.
    pub fn log(&self, group: GroupId) -> Option<&Log> {
        self.working(group).map(ShardCopy::log)
    }

    /// As [`Replicas::freshness_since`] at any time, for a reader of `topic`. It also waits to hear how a wanted entry has fared.
    pub fn freshness_about(
        &mut self,
        now: Now,
        group: GroupId,
        applied: u64,
        topic: Topics,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Freshness {
        self.node.now = now.moment;
        let lacks_notice = self
            .working(group)
            .is_some_and(|group| group.may_lack_notice(&self.node, applied, topic, &is_wanted));
        self.judge_freshness(now, group, applied, Moment::default(), lacks_notice, is_wanted)
    }

    /// Whether [`Replicas::freshness_about`] has its proof in hand. None is asked for, but more such readers are expected.
    pub fn has_proof_about(
        &mut self,
        now: Now,
        group: GroupId,
        applied: u64,
        topic: Topics,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> bool {
        self.node.now = now.moment;
        self.groups.get_mut(&group).filter(|copy| copy.end.is_none()).is_some_and(|copy| {
            let lacks_notice = copy.may_lack_notice(&self.node, applied, topic, &is_wanted);
            copy.has_proof(&self.node, applied, lacks_notice, is_wanted)
        })
    }

    /// Whether an owner that has applied up to `applied` may say "that is the end", by a proof that was asked for at or after
    /// `since`. It asks for one when that is due. `is_wanted` says whether an entry could change the reader's answer.
    pub fn freshness_since(
        &mut self,
        now: Now,
        group: GroupId,
        applied: u64,
        since: Moment,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Freshness {
        self.judge_freshness(now, group, applied, since, false, is_wanted)
    }

    fn judge_freshness(
        &mut self,
        now: Now,
        group: GroupId,
        applied: u64,
        since: Moment,
        lacks_notice: bool,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Freshness {
        self.node.now = now.moment;
        let Some(copy) = self.groups.get_mut(&group).filter(|copy| copy.end.is_none()) else {
            return Freshness::Unavailable;
        };
        let freshness = copy.freshness(&self.node, applied, since, lacks_notice, is_wanted);
        self.headcounts.wanted.extend(copy.wants_headcount().then_some(group));
        if copy.must_ask_read() {
            self.dirty.insert(group);
        }
        freshness
    }

    /// What the newest headcount has proved.
    pub fn headcount_proof(&self, group: GroupId) -> Option<ReadIndex> {
        self.working(group)?.headcount_proof()
    }

    /// The newest read index.
    pub fn read_index(&self, group: GroupId) -> Option<ReadIndex> {
        self.working(group)?.read_index()
    }

    /// The voters, of both halves while the configuration is joint.
    pub fn voters(&self, group: GroupId) -> Vec<NodeId> {
        self.working(group).map(|group| group.membership.all_voters().collect()).unwrap_or_default()
    }

    /// Whether enough live voters have disk space to commit new entries.
    pub fn has_room(&self, now: Now, group: GroupId) -> bool {
        self.working(group).is_some_and(|group| group.has_room(&self.node, now.moment))
    }

    /// Whether the plan of some copy here names a member that is yet to hold it.
    pub fn has_moving_group(&self) -> bool {
        let is_moving = |plan: &Plan| plan.target.iter().any(|member| !plan.holders.contains(member));
        self.groups.keys().chain(self.parked.keys()).filter_map(|id| self.plans.get(id)).any(is_moving)
    }

    /// The history that this node's copy is in.
    pub fn history(&self, group: GroupId) -> Option<History> {
        self.working(group).map(ShardCopy::history)
    }

    /// Whether some voter that runs has a full disk.
    pub fn has_full_voter(&self, group: GroupId) -> bool {
        self.working(group).is_some_and(|group| group.has_full_voter(&self.node))
    }

    /// Whether some voter that runs has a full disk, and needs what is left of its reserve for elections.
    pub fn is_reserve_low(&self, group: GroupId) -> bool {
        let Node { peers, now, .. } = &self.node;
        let is_low = |voter| peers.live(*now, voter).is_some_and(|header| header.is_reserve_low);
        peers.is_reserve_low
            || self.working(group).is_some_and(|group| group.membership.all_voters().any(is_low))
    }

    /// Whether this node's copy counts in full.
    pub fn is_current(&self, group: GroupId) -> bool {
        self.working(group).is_some_and(ShardCopy::is_current)
    }

    /// How far the groups that this node leads have got.
    pub fn progress(&self) -> BTreeMap<GroupId, Reached> {
        self.groups.iter().filter_map(|(id, group)| Some((*id, group.progress_made()?))).collect()
    }

    /// Whether this node's copy counts in full, and lacks an entry that was committed in its history.
    pub fn lacks(&self, group: GroupId, entry: Reached) -> bool {
        self.working(group).is_some_and(|group| group.is_current() && group.falls_short_of(entry))
    }

    /// The set-aside folder.
    pub fn set_aside_logs(&self) -> SetAside {
        self.set_aside.clone()
    }

    /// Whether a copy that was found on disk has yet to open.
    pub fn is_opening(&self) -> bool {
        self.parked.values().any(Parked::is_opening) || self.groups.values().any(ShardCopy::is_on_trial)
    }

    /// Every copy, tombstones aside. `requests_total` is left at zero.
    pub fn reports(&self, now: Now) -> Vec<ShardReport> {
        let stopped = self.parked.iter().map(|(id, parked)| {
            let wait =
                if matches!(parked.state, State::Unreadable) { Wait::Unreadable } else { Wait::Stopped };
            ShardCopy::report_unopened(*id, parked.reason.clone().map(wait))
        });
        let all = self.groups.values().map(|group| group.report(&self.node, now.moment)).chain(stopped);
        let mut reports = all.map(|report| (report.shard, report)).collect();
        self.report_sealed_logs(now.moment, &mut reports);
        for report in reports.values_mut() {
            if let Some(failure) = self.disk_failure(now.moment, report.shard) {
                report.health = CopyHealth::Failing(failure);
            }
        }
        reports.into_values().collect()
    }

    fn disk_failure(&self, now: Moment, id: GroupId) -> Option<String> {
        let is_stalled = self
            .jobs
            .values()
            .any(|(group, began)| *group == id && now - self.queue_moved_at.max(*began) >= DISK_STALL);
        let stall = || is_stalled.then(|| format!("the disk has not finished a write in {DISK_STALL:?}"));
        self.failures.get(&id).cloned().or_else(stall)
    }

    /// Running totals and levels, by name.
    pub fn metrics(&self) -> Vec<(String, u64)> {
        let totals = &self.node.totals;
        let count =
            |test: fn(&ShardCopy) -> bool| self.groups.values().filter(|group| test(group)).count() as u64;
        let metrics = [
            ("groups", self.groups.len() as u64),
            ("groups_led", count(ShardCopy::is_leader)),
            ("groups_suspect", count(|group| !group.is_current())),
            ("groups_copying", count(ShardCopy::is_copying)),
            ("groups_stopped", self.parked.len() as u64),
            ("copies_set_aside", self.data.list(SET_ASIDE).map_or(0, |names| names.len() as u64)),
            ("damaged_entries", self.groups.values().map(|group| group.log().damaged().len() as u64).sum()),
            ("disk_full", self.node.peers.disk_full.into()),
            ("campaigns_total", totals.campaigns),
            ("elections_won_total", totals.elections_won),
            ("handovers_total", totals.handovers),
            ("syncs_total", totals.syncs),
            ("frames_sent_total", totals.frames_sent),
            ("copied_bytes_total", totals.copied_bytes),
            ("snapshots_installed_total", totals.snapshots_installed),
            ("entries_repaired_total", totals.entries_repaired),
            ("scrubbed_bytes_total", totals.scrubbed_bytes),
            ("disk_failures_total", totals.disk_failures),
            ("copies_deleted_total", totals.copies_deleted),
        ];
        let scrub_age =
            self.scrub.whole_since.map(|since| ("scrub_age_seconds", (self.node.now - since).as_secs()));
        metrics.into_iter().chain(scrub_age).map(|(name, value)| (format!("replica_{name}"), value)).collect()
    }
}
