//! Which files are fetched unasked. The rest wait in the swarm, so that the disk always has room for text.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_envelope::Manifest;
use swarmpost_store::{Body, Listed, Setting};

use crate::letters::stored;
use crate::{Disk, Error, Result, Row, Tx};

const BUDGET: Setting<(u64, u64)> = Setting::new("disk budget");
/// The files that were held because they had been withdrawn, so that counting the others need open no message.
const WITHHELD: Setting<BTreeSet<Row>> = Setting::new("withdrawn files");
const LOW_DATA: Setting<bool> = Setting::new("low data");

/// What files leave free on the disk: room for some 20,000 texts, and for the store's log.
pub const FREE_BYTES_MIN: u64 = 32 << 20;

/// The most that received files may take on the device, unless a person asks for them. Their copies in the home count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskBudget {
    /// All of them together.
    pub bytes: u64,
    /// Those in conversations that a stranger started, and the worker has not taken up.
    pub stranger_bytes: u64,
}

impl Default for DiskBudget {
    fn default() -> Self {
        Self { bytes: 4_000_000_000, stranger_bytes: 250_000_000 }
    }
}

/// A packed file counts as what it unpacks to, since that is what gets written out.
fn cost(manifest: Manifest) -> u64 {
    (manifest.sealed_bytes() as u64).max(manifest.unpacked_bytes().into())
}

impl Tx<'_> {
    /// See [`Tx::set_disk_budget`].
    pub fn disk_budget(&self) -> Result<DiskBudget> {
        let stored = self.db.setting(BUDGET)?;
        Ok(stored
            .map_or_else(DiskBudget::default, |(bytes, stranger_bytes)| DiskBudget { bytes, stranger_bytes }))
    }

    /// Past its budget, a file is held until it is asked for. Held files that now fit are fetched, and none is deleted.
    pub fn set_disk_budget(&self, budget: DiskBudget) -> Result<()> {
        self.db.set_setting(BUDGET, &(budget.bytes, budget.stranger_bytes))?;
        self.db.files().downloads(u32::MAX)?.into_iter().try_for_each(|row| self.want_if_it_fits(row))
    }

    /// See [`Tx::set_low_data`].
    pub fn low_data(&self) -> Result<bool> {
        Ok(self.db.setting(LOW_DATA)?.unwrap_or(false))
    }

    /// In low-data mode, attachments are fetched only on request, but for urgent voice notes. The change covers those now waiting too.
    pub fn set_low_data(&self, low_data: bool) -> Result<()> {
        if low_data == self.low_data()? {
            return Ok(());
        }
        self.db.set_setting(LOW_DATA, &low_data)?;
        self.changes.borrow_mut().downloads = true;
        for row in self.db.files().downloads(u32::MAX)? {
            if !low_data {
                self.want_if_it_fits(row)?;
            } else if self.intact(row)?.is_none() || !self.is_urgent_speech(&self.listed(row)?)? {
                self.db.files().hold(row)?;
            }
        }
        Ok(())
    }

    /// Fetches an attachment before any backlog or other file, and whatever the budget. It fails if the disk has no room for it.
    pub fn request_attachment(&self, row: Row) -> Result<()> {
        let listed = self.listed(row)?;
        let (Some(download), Some(manifest)) =
            (self.db.files().download(row)?, stored::manifest(&listed.record))
        else {
            return Ok(());
        };
        self.check_room(download.bytes_left)?;
        self.downloading().hurry(row)?;
        self.want(row, &listed.conversation, cost(manifest))
    }

    /// Fails with [`Error::NoRoom`] if the disk cannot take the rest of a message's file.
    pub fn check_room_for(&self, row: Row) -> Result<()> {
        self.db.files().download(row)?.map_or(Ok(()), |download| self.check_room(download.bytes_left))
    }

    pub(crate) fn want_if_it_fits(&self, row: Row) -> Result<()> {
        let listed = self.listed(row)?;
        let bytes = stored::manifest(&listed.record).map_or(0, cost);
        let is_welcome = (!self.low_data()? || self.is_urgent_speech(&listed)?)
            && !self.gate().is_blocked(&listed.record.from)?
            && !self.gate().is_withdrawn(row)?;
        if is_welcome && self.fits(&listed.conversation, bytes)? && self.check_room(bytes).is_ok() {
            self.want(row, &listed.conversation, bytes)?;
        }
        Ok(())
    }

    /// For somebody who cannot read, that is the text, which low-data mode never holds back. A stranger's still waits.
    fn is_urgent_speech(&self, listed: &Listed) -> Result<bool> {
        let is_urgent = matches!(listed.record.body, Body::Chat { urgent: true, .. });
        Ok(is_urgent && stored::is_voice(&listed.record) && !self.gate().is_request(&listed.conversation)?)
    }

    /// Holds the files of somebody who has just been blocked, or wants again those of somebody who no longer is.
    pub(crate) fn review_files_from(&self, sender: &PublicKey) -> Result<()> {
        let is_blocked = self.gate().is_blocked(sender)?;
        self.changes.borrow_mut().downloads = true;
        for row in self.db.files().downloads(u32::MAX)? {
            if self.intact(row)?.is_some_and(|record| record.from == *sender) {
                if is_blocked { self.db.files().hold(row)? } else { self.want_if_it_fits(row)? }
            }
        }
        Ok(())
    }

    /// Leaves a file in its swarm, if it is still to come and has been withdrawn.
    pub(crate) fn hold_if_withdrawn(&self, row: Row) -> Result<()> {
        if self.db.files().download(row)?.is_none() || !self.gate().is_withdrawn(row)? {
            return Ok(());
        }
        let mut all = self.setting(WITHHELD)?.unwrap_or_default();
        all.insert(row);
        self.set_setting(WITHHELD, &all)?;
        self.downloading().hold(row)
    }

    /// Wants again those whose withdrawal has proved to be a thief's.
    pub(crate) fn review_withheld(&self) -> Result<()> {
        let Some(before) = self.setting(WITHHELD)? else { return Ok(()) };
        let still = self.withheld()?;
        for &row in before.difference(&still) {
            if self.db.files().download(row)?.is_some() && self.intact(row)?.is_some() {
                self.want_if_it_fits(row)?;
            }
        }
        if still == before { Ok(()) } else { self.set_setting(WITHHELD, &still) }
    }

    /// The files that are still held for that reason.
    fn withheld(&self) -> Result<BTreeSet<Row>> {
        let mut all = BTreeSet::new();
        for row in self.setting(WITHHELD)?.unwrap_or_default() {
            let is_held = self.db.files().download(row)?.is_some_and(|it| !it.wanted);
            all.extend((is_held && self.gate().is_withdrawn(row)?).then_some(row));
        }
        Ok(all)
    }

    /// The first `limit` messages whose parts are downloading or held, and have not been withdrawn.
    pub fn awaited_files(&self, limit: u32) -> Result<Vec<Row>> {
        let awaited = |row| self.gate().is_withdrawn(row).map(|is_withdrawn| (!is_withdrawn).then_some(row));
        let rows = self.db.files().downloads(u32::MAX)?.into_iter();
        rows.map(awaited).filter_map(Result::transpose).take(limit as usize).collect()
    }

    /// How many of those are held, and when the first expires.
    pub(crate) fn held_totals(&self) -> Result<(u64, Option<WallTime>)> {
        let (mut held, withheld) = (self.db.files().held()?, self.withheld()?);
        held.retain(|(row, _)| !withheld.contains(row));
        Ok((held.len() as u64, held.into_iter().map(|(_, expires_at)| expires_at).min()))
    }

    /// Wants the held files that fit, now that somebody is no longer a stranger.
    pub(crate) fn review_held_files(&self) -> Result<()> {
        for row in self.db.files().downloads(u32::MAX)? {
            if self.intact(row)?.is_some() {
                self.want_if_it_fits(row)?;
            }
        }
        Ok(())
    }

    /// What received files take now: in the store, and as copies in the home.
    pub fn disk_budget_used(&self) -> Result<u64> {
        Ok(self.db.files().budget_used()?.0 + self.disk().map_or(0, Disk::copied_bytes))
    }

    /// A file is let in only if there is room for its copy too, and for those that have yet to be written.
    fn fits(&self, conversation: &PublicKey, bytes: u64) -> Result<bool> {
        let (budget, (stored, by_strangers)) = (self.disk_budget()?, self.db.files().budget_used()?);
        let strangers_fit = |times: u64| {
            Ok::<_, Error>(
                times * (by_strangers + bytes) <= budget.stranger_bytes
                    || !self.gate().is_request(conversation)?,
            )
        };
        // Far from the budget, a catch-up need not look at the disk.
        if 2 * (stored + bytes) <= budget.bytes && strangers_fit(2)? {
            return Ok(true);
        }
        let keeps_copies = self.disk().is_some_and(Disk::keeps_copies);
        let to_copy = if keeps_copies { self.db.files().budget_unshown()? + bytes } else { 0 };
        Ok(strangers_fit(1 + u64::from(keeps_copies))?
            && self.disk_budget_used()? + bytes + to_copy <= budget.bytes)
    }

    fn want(&self, row: Row, conversation: &PublicKey, bytes: u64) -> Result<()> {
        self.changes.borrow_mut().downloads = true;
        Ok(self.db.files().want(row, bytes, self.gate().is_request(conversation)?)?)
    }

    /// Fails unless the disk can take `bytes` of a file.
    pub(crate) fn check_room(&self, bytes: u64) -> Result<()> {
        let needed = bytes + FREE_BYTES_MIN;
        match needed.saturating_sub(self.proven_free_bytes(needed)) {
            0 => Ok(()),
            short_bytes => Err(Error::NoRoom { short_bytes }),
        }
    }
}
