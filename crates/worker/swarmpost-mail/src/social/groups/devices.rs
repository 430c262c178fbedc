//! Whether this is the only device that the worker has had. Any other may know of changes that this one never saw.

use std::collections::BTreeSet;

use swarmpost_group::{Cause, IntentId, Reserved};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::RecordId;

use super::Groups;
use crate::Result;

/// Releases up to 0.3.0 kept no such note, so a home of theirs cannot tell that it is the only one.
const MADE_HERE: &str = "records of the list that were made here";
/// A swarm that goes further back than this seems to hold another device's.
const MADE_HERE_MAX: usize = 256;
const INHERITED: &str = "intents from before the copy";
const BIRTH: &str = "birth of the file";

impl Groups<'_> {
    /// Hears that this device was made from the recovery phrase.
    pub fn note_restored(self) -> Result<()> {
        self.note_other_device().and_then(|()| self.find_groups())
    }

    /// Looks whether the store is still in the file in which it last dealt with a group.
    pub(super) fn notice_copy(self) -> Result<()> {
        let (known, birth) = (self.0.setting::<u128>(BIRTH)?, self.0.disk().and_then(|disk| disk.birth()));
        let Some(birth) = birth.filter(|birth| known != Some(*birth)) else { return Ok(()) };
        if known.is_some() {
            self.note_copied()?;
        }
        self.0.set_setting(BIRTH, &birth)
    }

    /// Hears that this store is a copy, which may be an old one.
    pub fn note_copied(self) -> Result<()> {
        let mut waiting = BTreeSet::new();
        for kept in self.all()?.iter().filter(|kept| kept.tracker.is_changing() && !kept.must_move) {
            waiting.extend(self.archive(&kept.key())?.intent_ids());
        }
        self.0.set_setting(INHERITED, &waiting)?;
        // The original may have given such a stepping down up, so an admin's word no longer frees it.
        for (key, mut decisions) in self.all_decisions()? {
            let waiting = decisions.questions.iter_mut().filter(|one| one.cause == Cause::OwnWord);
            waiting.for_each(|question| question.cause = Cause::Inherited);
            self.put_decisions(&key, decisions)?;
        }
        self.note_other_device()
    }

    pub(super) fn inherited(self) -> Result<BTreeSet<IntentId>> {
        Ok(self.0.setting(INHERITED)?.unwrap_or_default())
    }

    pub(super) fn has_other_devices(self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM reserved_names WHERE name = ?)";
        self.0.value(sql, [Reserved::SEVERAL_DEVICES.name])
    }

    /// Hears of a record of the worker's list before it is sent, since the answer may be lost.
    pub(super) fn note_made_here(self, list: &Held) -> Result<()> {
        let mut made = self.made_here()?;
        if made.contains(&list.id()) {
            return Ok(());
        }
        made.push(list.id());
        self.0.set_setting(MADE_HERE, &made[made.len().saturating_sub(MADE_HERE_MAX)..])
    }

    /// Hears of one that has been in force.
    pub(super) fn note_maker_of(self, list: &Held) -> Result<()> {
        let is_anothers = list.record().is_some() && !self.made_here()?.contains(&list.id());
        if is_anothers { self.note_other_device() } else { Ok(()) }
    }

    fn note_other_device(self) -> Result<()> {
        self.0.adopt_reserved(&Reserved::SEVERAL_DEVICES)
    }

    fn made_here(self) -> Result<Vec<RecordId>> {
        Ok(self.0.setting(MADE_HERE)?.unwrap_or_default())
    }
}
