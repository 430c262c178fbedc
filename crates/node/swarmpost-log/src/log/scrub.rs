//! Finding damage before a reader does, and repairing it from a peer's bytes.

use std::ops::Range;

use super::Log;
use crate::base::{BASE_NAME, Base};
use crate::folder::SCRUB_NAME;
use crate::record::{self, HEADER_BYTES};
use crate::{Entry, Error, Result, Ticket, segment};

/// What a damaged entry counts for in a step of the scrub, so that a lost segment does not make the step long.
const DAMAGED_ENTRY_BYTES: u64 = 4096;
/// Damage comes in stretches, so the search for more ends only after this much has none.
const LOOK_AHEAD_BYTES: u64 = 1024 * 1024;

/// One step of the scrub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    /// About how much it read.
    pub bytes: u64,
    /// Whether it reached where the log ended when the pass began. The next step starts again from the beginning.
    pub finished: bool,
}

impl Log {
    /// The entries known to be damaged, in order.
    pub fn damaged(&self) -> Vec<u64> {
        self.damaged.borrow().iter().copied().collect()
    }

    /// Whether an entry is known to be damaged.
    pub fn is_damaged(&self, index: u64) -> bool {
        self.damaged.borrow().contains(&index)
    }

    /// The first damaged entry after `index` that is `wanted`.
    pub fn next_damaged(&self, index: u64, wanted: impl Fn(u64) -> bool) -> Option<u64> {
        self.damaged.borrow().range(index + 1..).copied().find(|index| wanted(*index))
    }

    /// Takes one step in the search for more damage after the last that was found. A reader would meet it entry by entry.
    pub fn look_past_damage(&mut self) {
        self.read_overwritten(LOOK_AHEAD_BYTES);
        if let Some(from) = self.damage_ahead.take() {
            let known = self.is_damaged(from) || self.patched.contains(&from);
            let (next, _) = self.check(from..u64::MAX, LOOK_AHEAD_BYTES);
            let goes_on = self.damage_ahead.get().is_some() || known;
            self.damage_ahead.set(Some(next).filter(|next| goes_on && *next <= self.last_index));
        }
    }

    /// Stores a peer's copy of a damaged entry. It goes in a file of its own, so that a torn write harms nothing else.
    pub fn repair(&mut self, entry: &Entry) -> Result<Ticket> {
        self.syncs.check()?;
        if entry.index < self.first_index() || self.term(entry.index)? != entry.term {
            return Err(Error::Invalid("the log has no entry with that index and term"));
        }
        if self.damaged.get_mut().contains(&entry.index) {
            let mut bytes = Vec::new();
            record::write_entry(self.patch_seal(), entry, &mut bytes);
            self.syncs.add_new_file(self.folder.create(&segment::patch_name(entry.index), &bytes)?);
            self.patched.insert(entry.index);
            self.damaged.get_mut().remove(&entry.index);
        }
        Ok(self.ticket())
    }

    /// Checks the next `max_bytes` or so. Findings appear in [`Log::damaged`], but a damaged base is written again.
    ///
    /// A pass goes on where it was after the log is opened again.
    pub fn scrub(&mut self, max_bytes: u64) -> Scrubbed {
        let rest =
            self.unscrubbed.take().unwrap_or_else(|| self.saved_scrub().unwrap_or(0)..self.last_index + 1);
        let (next, bytes) = self.check(rest.clone(), max_bytes);
        let finished = next >= rest.end.min(self.last_index + 1);
        // Losing the place costs only time, so it is not synced, and errors are passed over.
        if finished {
            if rest.start > 0 {
                self.folder.remove(SCRUB_NAME).ok();
            }
            self.scrub_base();
        } else {
            self.unscrubbed = Some(next..rest.end);
            let file = self.folder.open(SCRUB_NAME).or_else(|_| self.folder.create(SCRUB_NAME, &[]));
            file.and_then(|file| file.write_at(&record::with_checksum(next.to_le_bytes().into()), 0)).ok();
        }
        Scrubbed { bytes, finished }
    }

    fn saved_scrub(&self) -> Option<u64> {
        let bytes = self.folder.read(SCRUB_NAME).ok()??;
        Some(u64::from_le_bytes(record::without_checksum(&bytes)?.try_into().ok()?))
    }

    /// Reads about `max_bytes` of `indexes`. Returns the next index to read, and how much was read.
    pub(super) fn check(&self, indexes: Range<u64>, max_bytes: u64) -> (u64, u64) {
        let (mut next, end) = (indexes.start.max(self.first_index()), indexes.end.min(self.last_index + 1));
        let mut bytes = 0;
        while next < end && bytes < max_bytes.max(1) {
            match self.entries(next..end, max_bytes.saturating_sub(bytes)) {
                Ok(entries) => {
                    next += entries.len() as u64;
                    bytes +=
                        entries.iter().map(|entry| (HEADER_BYTES + entry.data.len()) as u64).sum::<u64>();
                }
                Err(Error::Damaged(_)) => (next, bytes) = (next + 1, bytes + DAMAGED_ENTRY_BYTES),
                // The disk is failing as a whole, so the same entry is tried at the next step.
                Err(_) => bytes = max_bytes.max(1),
            }
        }
        (next, bytes)
    }

    fn scrub_base(&mut self) {
        let is_whole = self.folder.read(BASE_NAME).ok().flatten().is_some_and(|bytes| Base::is_whole(&bytes));
        if !is_whole {
            self.rewrite_base();
        }
    }

    /// If the disk is too full for a new one, whoever finds it wrong again tries again.
    pub(super) fn rewrite_base(&mut self) {
        if self.replace_base(self.base.clone()).is_ok() {
            self.ticket();
        }
    }
}
