//! Finding damage before a reader does, and repairing it from a peer's bytes.

use std::{ops::Range, sync::mpsc};

use super::Log;
use crate::base::{BASE_NAME, Base};
use crate::folder::{Folder, SCRUB_NAME};
use crate::record::{self, HEADER_BYTES};
use crate::{Entry, Error, Result, Ticket, segment};

/// What a damaged entry counts for in a step of the scrub, so that a lost segment does not make the step long.
const DAMAGED_ENTRY_BYTES: u64 = 4096;
/// Damage comes in stretches, so the search for more ends only after this much has none.
const LOOK_AHEAD_BYTES: u64 = 1024 * 1024;

/// The most entries that one job checks.
const JOB_ENTRIES_MAX: usize = 4096;

/// What one of the scrub's jobs has found. A job cannot tell damage from a change that overtook it, so it says only what is sound.
pub struct Findings {
    /// The entries that are intact, from the first that was asked for.
    sound: Range<u64>,
    bytes: u64,
    max_bytes: u64,
    /// It is read only at the end of a pass.
    is_base_whole: bool,
}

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
        let rest = self.unscrubbed();
        let (next, bytes) = self.check(rest, max_bytes);
        self.scrub_reached(next, bytes, false)
    }

    /// As [`Log::scrub`], off the node's thread. Run the work, which blocks, and then call [`Log::end_scrub`].
    pub fn begin_scrub(&mut self, max_bytes: u64) -> impl FnOnce() + Send + use<> {
        let (rest, folder) = (self.unscrubbed(), self.folder.clone());
        let reading = self.reading(rest.clone().take(JOB_ENTRIES_MAX));
        let (sender, findings) = mpsc::sync_channel(1);
        self.scrubbing = Some(findings);
        move || {
            let mut entries = reading.run_within(max_bytes);
            let count = entries.iter().zip(rest.clone()).take_while(|(entry, index)| entry.index == *index);
            entries.truncate(count.count());
            let (sound, bytes) = (rest.start..rest.start + entries.len() as u64, record_bytes(&entries));
            let is_base_whole = sound.end >= rest.end && is_base_whole(&folder);
            sender.send(Findings { sound, bytes, max_bytes, is_base_whole }).ok();
        }
    }

    /// Takes in what that work found, if it has been run. An entry that it could not read is judged here.
    pub fn end_scrub(&mut self) -> Option<Scrubbed> {
        let Findings { sound, bytes, max_bytes, is_base_whole } = self.scrubbing.take()?.try_recv().ok()?;
        let rest = self.unscrubbed();
        Some(if rest.start != sound.start {
            Scrubbed { bytes, finished: false }
        } else if sound.is_empty() && !rest.is_empty() {
            self.scrub(max_bytes)
        } else {
            self.scrub_reached(sound.end, bytes, is_base_whole)
        })
    }

    /// What is left of the present pass, which begins now if none is under way.
    fn unscrubbed(&mut self) -> Range<u64> {
        let (first, end) = (self.first_index(), self.last_index + 1);
        let rest = self.unscrubbed.get_or_insert(self.saved_scrub.unwrap_or(0)..end);
        rest.start.max(first)..rest.end.min(end)
    }

    fn scrub_reached(&mut self, next: u64, bytes: u64, is_base_known_whole: bool) -> Scrubbed {
        let end = self.unscrubbed().end;
        let finished = next >= end;
        // Losing the place costs only time, so it is not synced, and errors are passed over.
        if finished {
            self.saved_scrub = None;
            if self.unscrubbed.take().is_some_and(|rest| rest.start > 0) {
                self.folder.remove(SCRUB_NAME).ok();
            }
            if !is_base_known_whole && !is_base_whole(&self.folder) {
                self.rewrite_base();
            }
        } else {
            self.unscrubbed = Some(next..end);
            let file = self.folder.open(SCRUB_NAME).or_else(|_| self.folder.create(SCRUB_NAME, &[]));
            file.and_then(|file| file.write_at(&record::with_checksum(next.to_le_bytes().into()), 0)).ok();
        }
        Scrubbed { bytes, finished }
    }

    /// Reads about `max_bytes` of `indexes`. Returns the next index to read, and how much was read.
    pub(super) fn check(&self, indexes: Range<u64>, max_bytes: u64) -> (u64, u64) {
        let (mut next, end) = (indexes.start.max(self.first_index()), indexes.end.min(self.last_index + 1));
        let mut bytes = 0;
        while next < end && bytes < max_bytes.max(1) {
            match self.entries(next..end, max_bytes.saturating_sub(bytes)) {
                Ok(entries) => {
                    next += entries.len() as u64;
                    bytes += record_bytes(&entries);
                }
                Err(Error::Damaged(_)) => (next, bytes) = (next + 1, bytes + DAMAGED_ENTRY_BYTES),
                // The disk is failing as a whole, so the same entry is tried at the next step.
                Err(_) => bytes = max_bytes.max(1),
            }
        }
        (next, bytes)
    }

    /// If the disk is too full for a new one, whoever finds it wrong again tries again.
    pub(super) fn rewrite_base(&mut self) {
        if self.replace_base(self.base.clone()).is_ok() {
            self.ticket();
        }
    }
}

/// Where the last pass had got to, if it was cut short.
pub fn read_place(folder: &Folder) -> Option<u64> {
    let bytes = folder.read(SCRUB_NAME).ok()??;
    Some(u64::from_le_bytes(record::without_checksum(&bytes)?.try_into().ok()?))
}

fn is_base_whole(folder: &Folder) -> bool {
    folder.read(BASE_NAME).ok().flatten().is_some_and(|bytes| Base::is_whole(&bytes))
}

fn record_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| (HEADER_BYTES + entry.data.len()) as u64).sum()
}
