//! Noticing that another program has written to a segment, long before the scrub would come to it.

use std::collections::{BTreeMap, VecDeque};
use std::{io, ops::Range};

use swarmpost_disk::File;

use super::Log;
use crate::{Error, Result, segment::Segment};

#[derive(Default)]
pub struct Overwrites {
    /// By its number, each segment's stamp as this log left it.
    stamps: BTreeMap<u64, u64>,
    /// The entries that may have been overwritten, and have not been read since.
    unread: VecDeque<Range<u64>>,
}

impl Overwrites {
    pub fn forget(&mut self, segment: &Segment) {
        self.stamps.remove(&segment.number);
    }

    /// Says whether the stamp has changed.
    fn note(&mut self, segment: &Segment, stamp: io::Result<u64>) -> bool {
        stamp.is_ok_and(|stamp| self.stamps.insert(segment.number, stamp).is_some_and(|old| old != stamp))
    }
}

impl Log {
    /// Finds the segments that another program has written to. [`Log::look_past_damage`] then reads them.
    pub(super) fn look_for_overwrites(&mut self) {
        (0..self.segments.len()).for_each(|place| self.look_for_overwrite(place));
    }

    /// Each segment but the last, with its stamp as this log left it.
    pub(super) fn closed_stamps(&self) -> Vec<(Segment, Option<u64>)> {
        let closed = self.segments.iter().rev().skip(1);
        closed.map(|segment| (*segment, self.overwrites.stamps.get(&segment.number).copied())).collect()
    }

    /// The same for the time when the log was not open. A segment's table is written after its last entry.
    pub(super) fn look_for_earlier_overwrites(&mut self) {
        for place in 0..self.segments.len().saturating_sub(1) {
            let (segment, next) = (self.segments[place], self.segments[place + 1]);
            let closed_at = self.folder.disk.change_stamp(&self.folder.path(&segment.table_name())).ok();
            if self.overwrites.stamps.get(&segment.number).copied() > closed_at
                || next.number != segment.number + 1
            {
                self.doubt(place);
            }
        }
    }

    /// Whether there are entries to read that are likely to be damaged.
    pub fn suspects_damage(&self) -> bool {
        !self.overwrites.unread.is_empty() || self.damage_ahead.get().is_some()
    }

    /// As [`Log::check_files`], and also reads the oldest entry and the newest. If one has gone bad, the rest of its segment may have.
    pub fn spot_check(&mut self) -> Result<()> {
        self.check_files()?;
        self.look_for_overwrites();
        for index in [self.last_index, self.first_index()] {
            if !self.is_damaged(index) && matches!(self.entry(index), Err(Error::Damaged(_))) {
                self.doubt(self.starts.partition_point(|start| *start <= index).saturating_sub(1));
            }
        }
        Ok(())
    }

    pub(super) fn look_for_overwrite(&mut self, place: usize) {
        if self.restamp(place) {
            self.doubt(place);
        }
    }

    fn doubt(&mut self, place: usize) {
        let Some(&start) = self.starts.get(place) else { return };
        let entries = start..self.starts.get(place + 1).copied().unwrap_or(self.last_index + 1);
        self.overwrites.unread.retain(|known| known.start < entries.start || known.end > entries.end);
        self.overwrites.unread.push_back(entries);
        self.readers.get_mut().clear();
    }

    /// Notes a segment's stamp, and says whether it has changed. Its deletion is a change too.
    pub(super) fn restamp(&mut self, place: usize) -> bool {
        let segment = self.segments[place];
        let stamp = self.folder.disk.change_stamp(&self.folder.path(&segment.name()));
        let stamp = stamp
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(u64::MAX) } else { Err(error) });
        self.overwrites.note(&segment, stamp)
    }

    /// Runs this log's own `write` to its last segment, which would otherwise hide another program's.
    pub(super) fn write_tail<T>(&mut self, file: &dyn File, write: impl FnOnce() -> T) -> T {
        let place = self.segments.len() - 1;
        if self.overwrites.note(&self.segments[place], file.change_stamp()) {
            self.doubt(place);
        }
        let result = write();
        self.overwrites.note(&self.segments[place], file.change_stamp());
        result
    }

    pub(super) fn read_overwritten(&mut self, max_bytes: u64) {
        if let Some(entries) = self.overwrites.unread.pop_front() {
            let (next, _) = self.check(entries.clone(), max_bytes);
            if next < entries.end.min(self.last_index + 1) {
                self.overwrites.unread.push_front(next..entries.end);
            } else if let Some(place) = self.starts.iter().skip(1).position(|start| *start == entries.end) {
                // If this fails, the next start only reads the segment again.
                self.note_clean_reading(place).ok();
            }
        }
    }

    /// Makes a closed segment's table the later file again, if nothing is wrong. Copying a folder leaves them in any order.
    fn note_clean_reading(&mut self, place: usize) -> io::Result<()> {
        let entries = self.starts[place]..self.starts[place + 1];
        if self.restamp(place) {
            self.doubt(place);
        } else if self.damaged.get_mut().range(entries).next().is_none() {
            let (table, mut byte) = (self.folder.path(&self.segments[place].table_name()), [0]);
            let table = self.folder.disk.open(&table)?;
            table.read_at(&mut byte, 0)?;
            table.write_at(&byte, 0)?;
        }
        Ok(())
    }
}
