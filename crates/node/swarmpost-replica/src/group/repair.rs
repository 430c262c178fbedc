//! Finding damaged entries, and fetching them again from peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::seq::IndexedRandom;
use swarmpost_base::{Moment, NodeId};
use swarmpost_log::{Entry, Scrubbed, Snapshot};
use swarmpost_wire::peer::Channel;

use super::ShardCopy;
use crate::node::Node;
use crate::wire::{Body, Position, SnapshotPart};
use crate::{KIND_EMPTY, ReadError};

/// The most entries that one group asks for at each tick.
const FETCHES_MAX: usize = 64;
const SNAPSHOT_FETCH_RETRY: Duration = Duration::from_secs(3);
/// By now every peer has been asked many times, and has had the time to open what it has set aside.
const REPAIR_TIME_MAX: Duration = Duration::from_secs(10);
/// What a copy that damage has stopped reads at each tick, so that all of its damage can be given up at once.
const SEARCH_STEP_BYTES: u64 = 4 << 20;
/// Damage to new entries, so many times within so long, is no accident.
const RELAPSES_MAX: u32 = 3;
const RELAPSE_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Repair {
    /// When a peer may next be asked for a snapshot to stand in for damaged entries.
    snapshot_due: Moment,
    /// The damaged entries that have been asked for since the last tick.
    fetching: BTreeSet<u64>,
    /// Nodes that held an earlier history. They set that log aside, and it may hold what is damaged here.
    pub former_holders: BTreeSet<NodeId>,
    /// Since when no damaged entry has been repaired, and how many passes of the scrub have ended since.
    stalled: Option<(Moment, u32)>,
    last_damage: Option<Damage>,
    /// An entry that this log lacks and the leader keeps asking for, with the first and the last time that it did.
    leader_lacks: Option<(u64, Moment, Moment)>,
    /// Of the entries that are damaged here, those that each peer's present process has asked for too.
    lacked: BTreeMap<NodeId, BTreeSet<u64>>,
}

impl Repair {
    /// It may come back on another disk.
    pub fn forget(&mut self, peer: NodeId) {
        self.lacked.remove(&peer);
    }

    fn note_scrubbed(&mut self, scrubbed: &Scrubbed) {
        if let Some((_, passes)) = &mut self.stalled {
            *passes = passes.saturating_add(scrubbed.finished.into());
        }
    }
}

#[derive(Clone, Copy)]
struct Damage {
    found_at: Moment,
    /// Where the log ended then.
    last_index: u64,
    /// How many times running it was in entries that were written after the damage before it.
    relapses: u32,
}

impl ShardCopy {
    pub fn begin_scrub(&mut self, bytes_max: u64) -> impl FnOnce() + Send + use<> {
        self.raft.mut_store().log.begin_scrub(bytes_max)
    }

    pub fn end_scrub(&mut self) -> Option<Scrubbed> {
        self.raft.mut_store().log.end_scrub().inspect(|scrubbed| self.repair.note_scrubbed(scrubbed))
    }

    pub fn check_files(&mut self) {
        let result = self.raft.mut_store().log.spot_check();
        self.survive(result);
    }

    /// Whether the log may lack entries that the others have. Damage that none of them can mend leaves it no worse than theirs.
    pub(super) fn is_being_mended(&self, now: Moment) -> bool {
        self.log().suspects_damage() || !(self.is_past_mending(now) || self.log().damaged().is_empty())
    }

    /// Whether it has damage, and every peer has been asked in vain.
    pub fn is_past_mending(&self, now: Moment) -> bool {
        self.repair.stalled.is_some_and(|(since, _)| now - since >= REPAIR_TIME_MAX)
    }

    /// Whether `peer` may have a sound copy of an entry that is damaged here.
    pub(super) fn may_be_mended_by(&self, peer: NodeId) -> bool {
        let lacks = |index| self.repair.lacked.get(&peer).is_some_and(|lacked| lacked.contains(&index));
        peer != self.me && !self.log().damaged().into_iter().all(lacks)
    }

    /// Whether damage keeps a new history from its members. Without them it takes no entry, so the damage never expires.
    pub(super) fn is_held_up_by_damage(&self, node: &Node) -> bool {
        !self.has_enough_voters(node) && self.repair.stalled.is_some()
    }

    /// Whether no peer has helped with that. One that has only just come back is given as long as the others had.
    pub(super) fn is_stopped_by_damage(&self, node: &Node, now: Moment) -> bool {
        let returns = || self.possible_holders().into_iter().filter_map(|id| node.peers.live_since(now, id));
        self.is_held_up_by_damage(node)
            && self
                .repair
                .stalled
                .is_some_and(|(since, _)| now - returns().fold(since, Moment::max) >= REPAIR_TIME_MAX)
    }

    /// Whether the whole log has been read since. The first pass may have begun in the middle.
    pub(super) fn knows_all_damage(&self) -> bool {
        self.repair.stalled.is_some_and(|(_, passes)| passes >= 2)
    }

    /// Puts an empty entry in place of each that no peer could repair. Only a new history may hand those on.
    pub(super) fn blank_lasting_damage(&mut self, node: &Node) -> swarmpost_log::Result<()> {
        for index in self
            .log()
            .damaged()
            .into_iter()
            .filter(|_| self.is_stopped_by_damage(node, node.now))
            .collect::<Vec<_>>()
        {
            tracing::warn!(group = %self.id, index, "a damaged entry is given up");
            let blank =
                Entry { index, term: self.log().term(index)?, kind: KIND_EMPTY, data: Default::default() };
            self.raft.mut_store().log.repair(&blank)?;
        }
        Ok(())
    }

    /// The plan may have no place for those who held the last history, and they then say nothing unasked.
    pub(super) fn note_survivors(&mut self, node: &Node) {
        if !self.has_enough_voters(node) {
            self.repair.former_holders.extend(self.others());
            self.repair.former_holders.extend(&self.disk.recorded.former_holders);
        }
    }

    /// Every other node that may have an entry of this log, if only in what it has set aside.
    pub(super) fn possible_holders(&self) -> BTreeSet<NodeId> {
        &self.repair_sources() | &self.repair.former_holders
    }

    /// Those whose pulses this copy needs.
    pub fn watched(&self, node: &Node) -> impl Iterator<Item = NodeId> {
        let sought = (self.is_held_up_by_damage(node) || self.is_on_trial()).then(|| self.possible_holders());
        self.membership.members().chain(sought.into_iter().flatten())
    }

    /// Those that should have this log. The damage may hide the very entries that name the present members.
    fn repair_sources(&self) -> BTreeSet<NodeId> {
        let known = self.membership.members().chain(self.plan.holders.iter().copied()).chain(self.leader());
        known.filter(|id| *id != self.me).collect()
    }

    /// Whether the disk takes new entries and does not give them back.
    pub(super) fn is_ailing(&self, now: Moment) -> bool {
        self.repair
            .last_damage
            .is_some_and(|last| last.relapses >= RELAPSES_MAX && now - last.found_at < RELAPSE_MEMORY)
    }

    /// After damage, reads the newest entry back at each tick.
    fn watch_for_relapse(&mut self, now: Moment) {
        self.repair.last_damage.take_if(|last| now - last.found_at >= RELAPSE_MEMORY);
        let (log, last) = (self.log(), self.repair.last_damage);
        if last.is_some_and(|last| log.last_index() > last.last_index) {
            log.entry(log.last_index()).ok();
        }
        if log.damaged().last().is_some_and(|index| last.is_none_or(|last| *index > last.last_index)) {
            let relapses = last.map_or(0, |last| last.relapses.saturating_add(1));
            self.repair.last_damage = Some(Damage { found_at: now, last_index: log.last_index(), relapses });
        }
    }

    /// The entry that this copy was never sent, because no member has it sound.
    pub(super) fn blocking_damage(&self, node: &Node, now: Moment) -> Option<u64> {
        let (index, first, last) = self.repair.leader_lacks?;
        ((index == self.last_index() + 1 || (self.log().is_damaged(index) && !node.settings.passes_holes))
            && last - first >= REPAIR_TIME_MAX
            && now - last < RELAPSE_MEMORY)
            .then_some(index)
    }

    /// Asks at random, so that neither a peer nor an entry that cannot help holds up the rest.
    pub(super) fn fetch_damaged(&mut self, node: &mut Node) {
        self.raft.mut_store().log.look_past_damage();
        self.watch_for_relapse(node.now);
        let damaged = self.log().damaged();
        self.repair.fetching.clear();
        if damaged.is_empty() {
            self.repair.stalled = None;
            self.repair.lacked.clear();
            return;
        }
        self.repair.stalled.get_or_insert((node.now, 0));
        if self.is_stopped_by_damage(node, node.now) && !self.knows_all_damage() {
            let scrubbed = self.raft.mut_store().log.scrub(SEARCH_STEP_BYTES);
            self.repair.note_scrubbed(&scrubbed);
            node.totals.scrubbed_bytes += scrubbed.bytes;
        }
        if let Some(index) = damaged
            .iter()
            .find(|index| (self.raft.raft_log.committed + 1..=self.disk.scanned).contains(index))
        {
            // It may be the only copy of that entry, so it could never bring the others up to date.
            self.disk.unscan(*index);
            if self.leader().is_none_or(|leader| leader == self.me) {
                self.stand_down(node);
            }
        }
        let live = self.repair_sources().into_iter().filter(|id| node.is_live(node.now, *id));
        let mut peers = Vec::from_iter(&BTreeSet::from_iter(live) | &self.repair.former_holders);
        // What a new history cannot repair in time is given up, so chance must not pass over the one peer that has it.
        if !self.is_held_up_by_damage(node) {
            let drawn = peers.choose(&mut node.random).copied();
            // The leader must know of a hole, and after a restart it knows only what it is asked for.
            let leader = self.leader().filter(|id| *id != self.me && Some(*id) != drawn);
            peers = Vec::from_iter(drawn);
            leader.into_iter().for_each(|leader| self.fetch(node, leader, damaged[0]));
        }
        for peer in peers {
            for index in damaged.sample(&mut node.random, FETCHES_MAX).copied().collect::<Vec<_>>() {
                self.fetch(node, peer, index);
            }
        }
    }

    fn fetch(&mut self, node: &mut Node, peer: NodeId, index: u64) {
        self.repair.fetching.insert(index);
        self.send(node, peer, Body::Fetch(self.position(index)));
    }

    /// Any copy may answer, even a suspect: an index and a term name one entry everywhere. Only members are answered.
    pub(super) fn on_fetch(&mut self, node: &mut Node, from: NodeId, Position { index, term }: Position) {
        if node.settings.passes_holes && self.log().is_damaged(index) && self.term_at(index) == Some(term) {
            self.repair.lacked.entry(from).or_default().insert(index);
        }
        if !self.knows(from) {
            return;
        }
        let known = self.repair.leader_lacks.filter(|(known, ..)| *known == index);
        if self.leader() == Some(from) && (index == self.last_index() + 1 || known.is_some()) {
            self.repair.leader_lacks = Some((index, known.map_or(node.now, |(_, first, _)| first), node.now));
        }
        match self.entries(index, index, 0).map(|mut entries| entries.pop()) {
            Ok(Some(entry)) if entry.term == term => {
                self.send(node, from, Body::Fetched { index, entry: entry.into() })
            }
            Err(ReadError::Compacted) => self.send(node, from, Body::Compacted),
            _ => {}
        }
    }

    pub(super) fn on_compacted(&mut self, node: &mut Node, from: NodeId) {
        if node.now >= self.repair.snapshot_due && !self.log().damaged().is_empty() {
            self.fetch_snapshot(node, from, 0);
        }
    }

    pub fn fetch_snapshot(&mut self, node: &mut Node, from: NodeId, offset: u64) {
        self.repair.snapshot_due = node.now + SNAPSHOT_FETCH_RETRY;
        self.send(node, from, Body::FetchSnapshot { offset });
    }

    pub(super) fn on_fetch_snapshot(&mut self, node: &mut Node, from: NodeId, offset: u64) {
        if self.knows(from) {
            self.send_on(node, from, Channel::Copy, Body::FetchedSnapshot(self.snapshot_part(offset)));
        }
    }

    /// Compacts the log as far as a peer has, since a damaged entry that all peers have compacted can never be fetched.
    pub fn on_fetched_snapshot(&mut self, node: &mut Node, snapshot: Snapshot, part: &SnapshotPart) {
        self.learn_commit(Position { index: snapshot.index, term: snapshot.term });
        let covers_damage = self.log().damaged().first().is_some_and(|index| *index <= snapshot.index);
        if covers_damage
            && snapshot.index <= self.committed()
            && self.term_at(snapshot.index) == Some(snapshot.term)
        {
            self.skip_unscanned(node, part);
            self.compact(node, snapshot.index, snapshot.data);
        }
    }

    pub(super) fn on_fetched(&mut self, node: &mut Node, from: NodeId, entry: Entry) {
        if !self.log().is_damaged(entry.index) {
            return;
        }
        let result = self.raft.mut_store().log.repair(&entry);
        if self.survive(result) {
            tracing::debug!(group = %self.id, index = entry.index, "repaired a damaged entry");
            node.totals.entries_repaired += 1;
            self.repair.stalled = None;
            // Each answer brings on another request, so that repair runs at the peer's pace and not the tick's.
            if let Some(next) =
                self.log().next_damaged(entry.index, |index| !self.repair.fetching.contains(&index))
            {
                self.fetch(node, from, next);
            }
        }
    }
}
