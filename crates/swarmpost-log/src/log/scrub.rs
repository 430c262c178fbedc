//! Finding damage before a reader does, and repairing it from a peer's bytes.

use super::Log;
use crate::base::{BASE_NAME, Base};
use crate::record::{self, HEADER_BYTES};
use crate::{Entry, Error, Result, Ticket, segment};

/// What a damaged entry counts for in a step of the scrub, so that a lost segment does not make the step long.
const DAMAGED_ENTRY_BYTES: u64 = 4096;

/// One step of the scrub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    /// About how much it read.
    pub bytes: u64,
    /// Whether it reached the end of the log. The next step starts again from the beginning.
    pub finished: bool,
}

impl Log {
    /// The entries known to be damaged, in order.
    pub fn damaged(&self) -> Vec<u64> {
        self.damaged.borrow().iter().copied().collect()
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
    pub fn scrub(&mut self, max_bytes: u64) -> Scrubbed {
        let mut bytes = 0;
        let mut next = self.next_scrubbed_index.max(self.first_index());
        while next <= self.last_index && bytes < max_bytes.max(1) {
            match self.entries(next..self.last_index + 1, max_bytes.saturating_sub(bytes)) {
                Ok(entries) => {
                    next += entries.len() as u64;
                    bytes +=
                        entries.iter().map(|entry| (HEADER_BYTES + entry.data.len()) as u64).sum::<u64>();
                }
                Err(_) => (next, bytes) = (next + 1, bytes + DAMAGED_ENTRY_BYTES),
            }
        }
        let finished = next > self.last_index;
        self.next_scrubbed_index = if finished { 0 } else { next };
        if finished {
            self.scrub_base();
        }
        Scrubbed { bytes, finished }
    }

    fn scrub_base(&mut self) {
        let is_whole = self.folder.read(BASE_NAME).ok().flatten().is_some_and(|bytes| Base::is_whole(&bytes));
        // If the disk is too full for a new one, the next pass tries again.
        if !is_whole && self.replace_base(self.base.clone()).is_ok() {
            self.ticket();
        }
    }
}
