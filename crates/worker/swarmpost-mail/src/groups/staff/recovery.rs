//! What is done when a loss has taken the book with its mirrors. The registrar's device that writes it back may be behind,
//! so backups, locks and the staff themselves make up for what it lacks.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::WallTime;
use swarmpost_envelope::Address;
use swarmpost_staff::Entry;
use swarmpost_staff::sheet::fold;
use swarmpost_store::Setting;

use super::{PEOPLE, Staff};
use crate::Result;
use crate::table::{Kind, Table};

/// A backup's rows, by folded ID. They may be old, so nothing follows from them until the book has answered.
const BACKED_UP: Table<Entry> = Table::new(Kind::BackedUpRow);
/// For a worker: the colleagues whom an earlier book had as enrolled, and of whom this one says nothing.
const UNLISTED: Setting<BTreeSet<Address>> = Setting::new("colleagues whom the book has lost");
/// When this device last wrote back a book that another of the registrar's devices may have changed.
const WRITTEN_BACK_AT: Setting<WallTime> = Setting::new("book was written back at");
/// Present on the device that made the organisation, until its first book is whole.
pub(super) const IS_NEW: Setting<()> = Setting::new("organisation is new");
/// For so long after that, somebody whom the book has lost may yet ask to enrol again.
const UNSURE_FOR: Duration = Duration::from_hours(30 * 24);

impl Staff<'_> {
    /// What a registrar's backup keeps of the staff.
    pub(crate) fn rows_to_back_up(self) -> Result<Vec<Entry>> {
        let people = if self.is_registrar()? { PEOPLE.all(self.0)? } else { Vec::new() };
        Ok(people.into_iter().map(|person| person.entry).chain(BACKED_UP.all(self.0)?).collect())
    }

    pub(crate) fn take_backed_up(self, entries: Vec<Entry>) -> Result<()> {
        for entry in entries {
            let subject = fold(&entry.id);
            let known = BACKED_UP.get(self.0, subject.as_bytes())?;
            BACKED_UP.put(
                self.0,
                subject.as_bytes(),
                &known.map_or(entry.clone(), |it| it.merged(&entry)),
            )?;
        }
        self.read_book_again()
    }

    /// Adds what a backup has and the book lacks, now that the book has answered.
    pub(super) fn merge_backed_up(self) -> Result<()> {
        let (tx, mut changed) = (self.0, Vec::new());
        if !self.is_registrar()? || BACKED_UP.is_empty(tx)? {
            return Ok(());
        }
        for entry in BACKED_UP.all(tx)? {
            let old = self.person(&entry.id)?;
            let merged = old.as_ref().map_or(entry.clone(), |old| old.entry.merged(&entry));
            if old.as_ref().is_none_or(|old| old.entry != merged) {
                // They may have been revoked since, and no team takes them back before that is known.
                merged.active().map_or(Ok(()), |address| tx.locks().sweep(address))?;
                self.decide(old.as_ref(), &self.with_entry(old.clone().unwrap_or_default(), merged.clone()))?;
                changed.push((old.map(|old| old.entry), merged));
            }
        }
        BACKED_UP.clear(tx)?;
        self.follow(&changed)
    }

    /// Whether this is a registrar that has yet to make its book whole.
    pub(crate) fn is_recovering(self) -> Result<bool> {
        Ok(self.awaits_vouching()?
            || self.may_book_lack()?
                && self.is_registrar()?
                && self.may_be_behind()?
                && !PEOPLE.is_empty(self.0)?)
    }

    /// Whether another of the registrar's devices may have written a book that this one has not seen.
    fn may_be_behind(self) -> Result<bool> {
        Ok(self.0.has_other_devices()? && self.0.setting(IS_NEW)?.is_none())
    }

    /// Whether a lock may have a ruling that the book lacks.
    pub(crate) fn may_lack_rulings(self) -> Result<bool> {
        let Some(by) = self.organisation()? else { return Ok(false) };
        Ok(self.is_recovering()? || self.0.groups().rebuilt_books()?.contains_key(&by.book))
    }

    /// Whether the registrar's word for a team must wait, since a lock may yet show that a member is revoked.
    pub(crate) fn is_checking_members(self) -> Result<bool> {
        Ok(self.is_recovering()?
            || self.is_registrar()? && self.may_lack_rulings()? && self.0.locks().is_looking()?)
    }

    /// Has the locks read of those in the all-staff list whom no row names. Another device may have enrolled and revoked them.
    pub(super) fn look_at_unnamed(self) -> Result<()> {
        for member in self.0.members_to_be(&self.own_list())? {
            if member != self.0.identity().address() && self.person_at(&member)?.is_none() {
                self.0.locks().sweep(member)?;
            }
        }
        Ok(())
    }

    pub(super) fn note_writing_back(self) -> Result<()> {
        if self.may_be_behind()? { self.0.set_setting(WRITTEN_BACK_AT, &self.0.wall()) } else { Ok(()) }
    }

    /// Whether somebody may have enrolled with an invite that this registrar takes for unused.
    pub(super) fn may_lack_holders(self) -> Result<bool> {
        Ok(self.is_recovering()? && self.may_be_behind()?
            || self.0.setting(WRITTEN_BACK_AT)?.is_some_and(|at| self.0.wall() - at < UNSURE_FOR))
    }

    pub(crate) fn unlisted(self) -> Result<BTreeSet<Address>> {
        Ok(self.0.setting(UNLISTED)?.unwrap_or_default())
    }

    /// Hears of a worker's new `entries`, which are all of the book's if it `is_whole`.
    pub(super) fn review_unlisted(self, entries: &[Entry], is_whole: bool) -> Result<()> {
        let (old, me) = (self.unlisted()?, self.0.identity().address());
        let mut new = match is_whole {
            true => PEOPLE.all(self.0)?.into_iter().filter_map(|person| person.entry.active()).collect(),
            false => old.clone(),
        };
        entries.iter().flat_map(Entry::addresses).for_each(|address| _ = new.remove(&address));
        if new.contains(&me) && !old.contains(&me) {
            self.hurry_request()?;
        }
        if new == old { Ok(()) } else { self.0.set_setting(UNLISTED, &new) }
    }
}
