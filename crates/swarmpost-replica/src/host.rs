//! All the groups of one node.
#![allow(unused_variables)]

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, Now, Random, WallTime};
use swarmpost_disk::Disk;
use swarmpost_log::{Entry, Log, Snapshot};
use swarmpost_service::Event;
use swarmpost_wire::report::ShardReport;

use crate::{Freshness, GroupId, Io, Lead, Plan, ProposeError, ReadError, ReadIndex, Settings};

/// All the groups of one node.
pub struct Replicas {}

impl Replicas {
    /// Finds the copies in the `groups` folder of `data`. They open in jobs, and each then counts as changed.
    pub fn open(
        settings: Settings,
        data: Arc<dyn Disk>,
        runtime: Arc<dyn Disk>,
        random: Random,
    ) -> io::Result<Self> {
        todo!()
    }
    /// Takes replica frames and its own jobs' ends. Any other event is handed back, after `PeerUp`, `PeerDown` and `Stop` are noted.
    pub fn handle(&mut self, now: Now, event: Event) -> Option<Event> {
        todo!()
    }
    /// Runs timers, writes, starts fsyncs and sends. Returns when to call it again, which is now if a group has changed.
    pub fn flush(&mut self, io: &mut Io<'_>) -> Moment {
        todo!()
    }
    /// The groups whose commit index, lead, read index, snapshot, members or presence may have changed since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<GroupId> {
        todo!()
    }

    /// Creates a group whose log begins with `snapshot` at index 1, unless this node has a copy or a tombstone.
    pub fn found(&mut self, group: GroupId, voters: &[NodeId], snapshot: Bytes) {
        todo!()
    }
    /// Says where a group should be. It may come before the copy does.
    pub fn set_plan(&mut self, group: GroupId, plan: Plan) {
        todo!()
    }
    /// Names the nodes that have been declared lost.
    pub fn set_lost(&mut self, lost: BTreeSet<NodeId>) {
        todo!()
    }
    /// Sets the pace of all copies to new members, together.
    pub fn set_copy_pace(&mut self, bytes_per_second: u64) {
        todo!()
    }
    /// The operator's override: for the next election, the best log among the live voters is good enough.
    pub fn accept_loss(&mut self, group: GroupId) {
        todo!()
    }
    /// While `decline` is set, this node leads the group only if no other will.
    pub fn decline_lead(&mut self, group: GroupId, decline: bool) {
        todo!()
    }
    /// After [`Event::Stop`]: whether every leadership has been handed over, or the attempt given up.
    pub fn is_stopped(&self) -> bool {
        todo!()
    }

    /// Who can take a proposal.
    pub fn lead(&self, now: Now, group: GroupId) -> Lead {
        todo!()
    }
    /// Appends an entry, and returns its index.
    pub fn propose(&mut self, now: Now, group: GroupId, data: Bytes) -> Result<u64, ProposeError> {
        todo!()
    }
    /// The last index that is committed and fsynced here, or `None` without a working copy.
    pub fn committed(&self, group: GroupId) -> Option<u64> {
        todo!()
    }
    /// The last index, committed or not.
    pub fn last_index(&self, group: GroupId) -> Option<u64> {
        todo!()
    }
    /// The term of the entry or snapshot at `index`.
    pub fn term(&self, group: GroupId, index: u64) -> Option<u64> {
        todo!()
    }
    /// Entries from `first` to `last`, committed or not: at least one, and then up to `bytes_max`.
    pub fn entries(
        &mut self,
        group: GroupId,
        first: u64,
        last: u64,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        todo!()
    }
    /// What stands for the log up to its index. An owner that has applied less starts again from it.
    pub fn snapshot(&self, group: GroupId) -> Option<&Snapshot> {
        todo!()
    }
    /// Replaces the log up to the committed `index` with `snapshot`, which is fsynced before any file goes.
    pub fn compact(&mut self, group: GroupId, index: u64, snapshot: Bytes) {
        todo!()
    }
    /// The log itself, for reading parts of entries. Damage found through it is repaired too.
    pub fn log(&self, group: GroupId) -> Option<&Log> {
        todo!()
    }

    /// Whether an owner that has applied up to `applied` may say "that is the end". It asks for a read index when one is due.
    pub fn freshness(&mut self, now: Now, group: GroupId, applied: u64) -> Freshness {
        todo!()
    }
    /// As [`Replicas::freshness`], but only a read index asked for at or after `since` will do.
    pub fn freshness_since(&mut self, now: Now, group: GroupId, applied: u64, since: Moment) -> Freshness {
        todo!()
    }
    /// The newest read index.
    pub fn read_index(&self, group: GroupId) -> Option<ReadIndex> {
        todo!()
    }

    /// The voters, of both halves while the configuration is joint.
    pub fn voters(&self, group: GroupId) -> Vec<NodeId> {
        todo!()
    }
    /// What a live peer's wall clock, or this node's, reads about now.
    pub fn clock(&self, now: Now, node: NodeId) -> Option<WallTime> {
        todo!()
    }
    /// Whether enough live voters have disk space to commit new entries.
    pub fn has_room(&self, now: Now, group: GroupId) -> bool {
        todo!()
    }
    /// Whether this node's copy counts in full.
    pub fn is_current(&self, group: GroupId) -> bool {
        todo!()
    }
    /// Whether a copy that was found on disk has yet to open.
    pub fn is_opening(&self) -> bool {
        todo!()
    }
    /// Every copy, tombstones aside. `requests_total` is left at zero.
    pub fn reports(&self, now: Now) -> Vec<ShardReport> {
        todo!()
    }
    /// Running totals and levels, by name.
    pub fn metrics(&self) -> Vec<(String, u64)> {
        todo!()
    }
}
