//! Appending, compacting and resetting.

use std::cell::RefCell;

use super::{Log, Tail};
use crate::base::Base;
use crate::record::{self, Follows, HEADER_BYTES, State};
use crate::segment::{self, Segment, Span};
use crate::terms::{Run, Terms};
use crate::{APPEND_BYTES_MAX, Entry, Error, HardState, Result, Snapshot, Ticket};

/// Every batch repeats its segment's terms, so a segment with this many is closed.
const SEGMENT_TERMS_MAX: usize = 16;

/// A new segment has the hard state's `extra` in its opening alone.
const REPEATED_EXTRA_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
pub(super) enum Written {
    Whole,
    /// The record is intact, so it is no torn write. It names no term, so every release reads it as damaged.
    AsHoles,
}

impl Log {
    /// Stores consecutive `entries`, which may be none, together with `hard_state`, in one write.
    ///
    /// If the log already has the first one's index, it is cut there first. After an error the cut may have been made,
    /// but nothing else has changed.
    pub fn append(&mut self, entries: &[Entry], hard_state: HardState) -> Result<Ticket> {
        self.append_as(entries, Written::Whole, hard_state)
    }

    /// As [`Log::append`], for an entry of which only the position is known. It is damaged until it is repaired.
    pub fn append_hole(&mut self, index: u64, term: u64, hard_state: HardState) -> Result<Ticket> {
        let hole = Entry { index, term, kind: 0, data: Default::default() };
        let ticket = self.append_as(&[hole], Written::AsHoles, hard_state)?;
        self.damaged.get_mut().insert(index);
        Ok(ticket)
    }

    fn append_as(&mut self, entries: &[Entry], written: Written, hard_state: HardState) -> Result<Ticket> {
        self.syncs.check()?;
        let first_index = entries.first().map_or(self.last_index + 1, |entry| entry.index);
        if first_index > self.last_index + 1
            || entries.iter().zip(first_index..).any(|(e, index)| e.index != index)
        {
            return Err(Error::Invalid("entries must be consecutive"));
        }
        if first_index <= self.hard_state.commit {
            return Err(Error::Invalid("a committed entry cannot be replaced"));
        }
        if entries.iter().map(|entry| HEADER_BYTES + entry.data.len()).sum::<usize>() > APPEND_BYTES_MAX {
            return Err(Error::Invalid("the batch is too large"));
        }
        if self.tail.as_ref().is_some_and(|tail| tail.file.borrow().is_none()) {
            self.check_tail()?;
        }
        if first_index <= self.last_index || self.tail_is_full() {
            self.start_segment(first_index)?;
        }
        self.write_batch(entries, written, hard_state)?;
        self.sync_tail_later()?;
        Ok(self.ticket())
    }

    /// Raises the commit index in memory. It is stored by the next append, or by [`Log::settle`].
    pub fn set_commit(&mut self, commit: u64) {
        if commit.min(self.last_index) > self.hard_state.commit {
            self.hard_state.commit = commit.min(self.last_index);
            self.syncs.unrecorded = true;
        }
    }

    /// Replaces the entries up to a committed one with `snapshot`. Whole segments are deleted once it is durable.
    pub fn compact(&mut self, snapshot: Snapshot) -> Result<Ticket> {
        self.syncs.check()?;
        if snapshot.index > self.hard_state.commit || self.term(snapshot.index)? != snapshot.term {
            return Err(Error::Invalid("a snapshot must be of a committed entry"));
        }
        // A quiet log's only segment would otherwise keep expired mail until it filled.
        if self.tail.is_none() || self.starts.last().is_some_and(|start| *start <= snapshot.index) {
            self.start_segment(self.last_index + 1)?;
        }
        let first_index = snapshot.index + 1;
        let expired = self.starts.partition_point(|start| *start <= first_index).saturating_sub(1);
        let first_segment = self.segments[expired].number;
        let hard_state = self.hard_state.clone();
        self.replace_base(Base { first_segment, synced: self.end(), hard_state, snapshot, ..self.base })?;
        self.discard(expired, first_index);
        Ok(self.ticket())
    }

    /// Replaces everything with `snapshot` and `hard_state`.
    pub fn reset(&mut self, snapshot: Snapshot, mut hard_state: HardState) -> Result<Ticket> {
        self.syncs.check()?;
        hard_state.commit = snapshot.index;
        let number = self.last_segment_number + 1;
        let mut segment = Segment { epoch: number, number, first_index: snapshot.index + 1, size_bytes: 0 };
        let terms = Terms::new(snapshot.index, snapshot.term);
        let opening = self.opening(&mut segment, &hard_state, terms.runs_from(0).to_vec());
        let file = self.folder.create(&segment.name(), &opening)?;
        self.last_segment_number = number;
        let (salt, synced) = (self.base.salt, segment.end());
        self.replace_base(Base { salt, epoch: number, first_segment: number, synced, hard_state, snapshot })
            .or_else(|error| self.folder.remove(&segment.name()).map_err(Error::from).and(Err(error)))?;

        self.discard(self.segments.len(), u64::MAX);
        self.hard_state = self.base.hard_state.clone();
        self.terms = terms;
        self.begin_tail(segment, file);
        Ok(self.ticket())
    }

    /// As [`Log::reset`], but while the disk is full the oldest segments go first. If that is not enough, or the power
    /// fails, their entries are damaged.
    pub fn reset_making_way(&mut self, snapshot: &Snapshot, hard_state: &HardState) -> Result<Ticket> {
        // A deleted file keeps its space while it is open.
        self.readers.get_mut().clear();
        self.folder.clone().shed_until(|| self.reset(snapshot.clone(), hard_state.clone()))
    }

    /// Writes entries and the state that closes them at the end of the tail.
    pub(super) fn write_batch(
        &mut self,
        entries: &[Entry],
        written: Written,
        mut hard_state: HardState,
    ) -> Result<()> {
        let (Some(tail), Some(segment)) = (&self.tail, self.segments.last()) else {
            return Err(Error::Failed);
        };
        let start = self.seal(segment.end());
        let data_bytes: usize = entries.iter().map(|entry| HEADER_BYTES + entry.data.len()).sum();
        let mut bytes = Vec::with_capacity(data_bytes + 256);
        let mut spans = Vec::with_capacity(entries.len());
        let mut terms = self.terms.runs_from(segment.first_index - 1).to_vec();
        let mut batch_sum = 0u32;
        for entry in entries {
            let offset = start.after(bytes.len()).at.offset;
            spans.push(Span { offset, bytes: (HEADER_BYTES + entry.data.len()) as u32 });
            let record = match written {
                Written::Whole => entry,
                Written::AsHoles => &Entry { term: 0, ..entry.clone() },
            };
            batch_sum = batch_sum.wrapping_add(record::write_entry(start, record, &mut bytes));
            if terms.last().is_none_or(|run| run.term != entry.term) {
                terms.push(Run { first_index: entry.index, term: entry.term });
            }
        }
        let last_index = self.last_index + entries.len() as u64;
        hard_state.commit = hard_state.commit.clamp(self.hard_state.commit, last_index);
        let carries_extra = tail.carries_extra || hard_state.extra != self.hard_state.extra;
        let mut state = self.state(&hard_state, last_index, terms, Follows::Batch(batch_sum));
        state.extra.take_if(|_| !carries_extra);
        record::write_state(start, &state, &mut bytes);

        let file = self.tail_file(tail)?;
        let (place, tail_length) = (self.segments.len() - 1, self.last_index + 1 - segment.first_index);
        let offset = start.at.offset.into();
        let write = || file.write_at(&bytes, offset).map_err(|error| (error, file.truncate(offset)));
        if let Err((error, undone)) = self.write_tail(&*file, write) {
            undone.map_err(|_| self.syncs.fail())?;
            return Err(error.into());
        }
        self.segments[place].size_bytes += bytes.len() as u32;
        if let Some(tail) = &mut self.tail {
            tail.spans.resize(tail_length as usize, Span::default());
            tail.spans.extend(spans);
            tail.carries_extra = carries_extra;
            tail.extra_bytes += if carries_extra { hard_state.extra.len() } else { 0 };
        }
        self.terms.overwrite(&state.terms);
        (self.last_index, self.hard_state) = (last_index, hard_state);
        Ok(())
    }

    fn tail_is_full(&self) -> bool {
        let open = self.tail.as_ref().filter(|tail| tail.extra_bytes < REPEATED_EXTRA_BYTES_MAX);
        self.segments.last().filter(|_| open.is_some()).is_none_or(|tail| {
            tail.size_bytes >= self.config.segment_bytes.min(APPEND_BYTES_MAX as u32)
                || self.terms.runs_from(tail.first_index - 1).len() > SEGMENT_TERMS_MAX
        })
    }

    /// Closes the tail and starts a segment that overrides the log from `first_index` on.
    fn start_segment(&mut self, first_index: u64) -> Result<()> {
        self.check_tail()?;
        self.sync_tail_later()?;
        let number = self.last_segment_number + 1;
        let mut segment = Segment { epoch: self.base.epoch, number, first_index, size_bytes: 0 };
        let mut terms = self.terms.runs_from(0).to_vec();
        terms.retain(|run| run.first_index < first_index);
        let opening = self.opening(&mut segment, &self.hard_state, terms.clone());
        let file = self.folder.create(&segment.name(), &opening)?;

        if let (Some(tail), Some(closed)) = (&self.tail, self.segments.last()) {
            // A missing table is rebuilt by a scan, so it need be neither written nor synced.
            self.folder.create(&closed.table_name(), &segment::encode_table(closed, &tail.spans)).ok();
        }
        self.last_segment_number = number;
        self.terms.overwrite(&terms);
        self.damaged.get_mut().split_off(&first_index);
        self.begin_tail(segment, file);
        self.ticket();
        Ok(())
    }

    fn begin_tail(&mut self, segment: Segment, file: std::sync::Arc<dyn swarmpost_disk::File>) {
        self.syncs.add_new_file(file.clone());
        self.tail = Some(Tail {
            file: RefCell::new(Some(file)),
            spans: Vec::new(),
            carries_extra: false,
            extra_bytes: 0,
        });
        self.last_index = segment.first_index - 1;
        self.push_segment(segment);
        self.restamp(self.segments.len() - 1);
    }

    /// The first record of `segment`, whose size is set to match.
    fn opening(&self, segment: &mut Segment, hard_state: &HardState, terms: Vec<Run>) -> Vec<u8> {
        let state = self.state(hard_state, segment.first_index - 1, terms, Follows::Segment(self.end()));
        let mut bytes = Vec::new();
        record::write_state(self.seal(segment.at(0)), &state, &mut bytes);
        segment.size_bytes = bytes.len() as u32;
        bytes
    }

    fn state(&self, hard_state: &HardState, last_index: u64, terms: Vec<Run>, follows: Follows) -> State {
        let HardState { term, vote, commit, extra } = hard_state.clone();
        State {
            term,
            vote,
            commit,
            extra: Some(extra),
            last_index,
            terms,
            synced: self.syncs.position(),
            follows,
        }
    }

    /// Forgets the first `segments` and the patches before `first_index`. The next sync begins to delete them.
    fn discard(&mut self, segments: usize, first_index: u64) {
        self.starts.drain(..segments);
        for segment in self.segments.drain(..segments) {
            self.overwrites.forget(&segment);
            self.syncs.discard(segment);
        }
        self.syncs.delete_later(self.patched.extract_if(..first_index, |_| true).map(segment::patch_name));
        self.damaged.get_mut().retain(|index| *index >= first_index);
        self.readers.get_mut().clear();
    }
}
