//! The log as the Raft library sees it.
//!
//! The library panics when a read fails, so it is shown only the entries that are still in memory. Whoever needs older
//! ones is sent a copy.

use std::collections::VecDeque;

use raft::eraftpb::{self, EntryType};
use raft::{GetEntriesContext, RaftState, StorageError};
use swarmpost_log::{Entry, HardState, Log, Snapshot, Ticket};

use crate::{KIND_DATA, KIND_EMPTY, KIND_INCARNATION, KIND_MEMBERSHIP};

/// The most entry data that one group keeps in memory once it is written.
const RECENT_BYTES_MAX: usize = 16 * 1024 * 1024;

/// A log, and its last few entries.
pub struct Store {
    pub log: Log,
    recent: VecDeque<Entry>,
    recent_bytes: usize,
}

impl Store {
    pub fn new(log: Log) -> Self {
        Self { log, recent: VecDeque::new(), recent_bytes: 0 }
    }

    /// The first index that is in memory, or that will be.
    pub fn first_recent(&self) -> u64 {
        self.recent.front().map_or(self.log.last_index() + 1, |entry| entry.index).max(self.log.first_index())
    }

    pub fn append(&mut self, entries: Vec<Entry>, state: HardState) -> swarmpost_log::Result<Ticket> {
        let first = entries.first().map_or(u64::MAX, |entry| entry.index);
        let result = self.log.append(&entries, state);
        // A failed append may have cut the log all the same.
        let replaced_from = if result.is_ok() { first } else { self.log.last_index() + 1 };
        while let Some(replaced) = self.recent.pop_back_if(|entry| entry.index >= replaced_from) {
            self.recent_bytes -= replaced.data.len();
        }
        let ticket = result?;
        self.recent_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.recent.extend(entries);
        self.trim(RECENT_BYTES_MAX, u64::MAX);
        Ok(ticket)
    }

    /// The library is shown nothing up to a hole.
    pub fn append_hole(&mut self, index: u64, term: u64, state: HardState) -> swarmpost_log::Result<Ticket> {
        self.forget_before(u64::MAX);
        self.log.append_hole(index, term, state)
    }

    pub fn reset(&mut self, snapshot: Snapshot, state: HardState) -> swarmpost_log::Result<Ticket> {
        let ticket = self.log.reset_making_way(&snapshot, &state)?;
        self.forget_before(u64::MAX);
        Ok(ticket)
    }

    /// Drops the entries before `index` from memory.
    pub fn forget_before(&mut self, index: u64) {
        while let Some(old) = self.recent.pop_front_if(|entry| entry.index < index) {
            self.recent_bytes -= old.data.len();
        }
        if self.recent.is_empty() {
            self.recent.shrink_to_fit();
        }
    }

    /// Drops the oldest entries from memory until no more than `bytes_max` is kept, or `index` is reached.
    pub fn trim(&mut self, bytes_max: usize, index: u64) {
        while self.recent_bytes > bytes_max && self.recent[0].index < index {
            self.forget_before(self.recent[0].index + 1);
        }
    }

    /// Entries from `first` to `last`: at least one, and then up to `bytes_max`.
    pub fn read(&self, first: u64, last: u64, bytes_max: usize) -> swarmpost_log::Result<Vec<Entry>> {
        if first >= self.first_recent() && first <= self.log.last_index() {
            return Ok(self.recent(first, last, bytes_max as u64).cloned().collect());
        }
        self.log.entries(first..last.min(self.log.last_index()).max(first) + 1, bytes_max as u64)
    }

    fn recent(&self, first: u64, last: u64, bytes_max: u64) -> impl Iterator<Item = &Entry> {
        let skipped = self.recent.partition_point(|entry| entry.index < first);
        let mut bytes = 0;
        self.recent.range(skipped..).take_while(move |entry| {
            bytes += entry.data.len() as u64;
            entry.index == first || (entry.index <= last && bytes <= bytes_max)
        })
    }
}

impl raft::Storage for Store {
    /// The configuration is set afterwards, in the same way as every later one.
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit, .. } = *self.log.hard_state();
        let commit = commit.clamp(self.log.snapshot().index, self.log.last_index());
        Ok(RaftState::new(
            eraftpb::HardState { term, vote, commit, ..Default::default() },
            Default::default(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.first_recent() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(self.recent(low, high - 1, max_size.into().unwrap_or(u64::MAX)).cloned().map(to_library).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.term(index).map_err(|_| StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.first_index())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

pub fn to_library(entry: Entry) -> eraftpb::Entry {
    // The library only carries these two types, since it is never asked to apply anything.
    let entry_type = match entry.kind {
        KIND_MEMBERSHIP => EntryType::EntryConfChangeV2,
        KIND_INCARNATION => EntryType::EntryConfChange,
        _ => EntryType::EntryNormal,
    };
    eraftpb::Entry {
        entry_type,
        term: entry.term,
        index: entry.index,
        data: entry.data,
        ..Default::default()
    }
}

pub fn from_library(entry: eraftpb::Entry) -> Entry {
    let kind = match entry.entry_type {
        EntryType::EntryNormal if entry.data.is_empty() => KIND_EMPTY,
        EntryType::EntryNormal => KIND_DATA,
        EntryType::EntryConfChange => KIND_INCARNATION,
        EntryType::EntryConfChangeV2 => KIND_MEMBERSHIP,
    };
    Entry { index: entry.index, term: entry.term, kind, data: entry.data }
}
