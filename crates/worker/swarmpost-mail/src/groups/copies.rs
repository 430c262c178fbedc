//! A home that was restored or copied. The original may know of changes that it never saw.

use std::collections::BTreeSet;

use rand::RngExt;
use swarmpost_group::account::Fact;
use swarmpost_group::{Cause, IntentId};
use swarmpost_store::Setting;

use super::Groups;
use crate::Result;

const INHERITED: Setting<BTreeSet<IntentId>> = Setting::new("intents from before the copy");
const BIRTH: Setting<u128> = Setting::new("birth of the file");

impl Groups<'_> {
    /// Hears that this device was made from the recovery phrase.
    pub fn note_restored(self) -> Result<()> {
        self.0.note_phrase_typed().and_then(|()| self.note_new_device(None))
    }

    /// A device that was linked has its `id` already.
    pub(crate) fn note_new_device(self, id: Option<[u8; 8]>) -> Result<()> {
        self.change_list(|state| state.untold = [true; 2])?;
        self.0.devices().note_added(id)?;
        self.note_other_device().and_then(|()| self.search_for_list())
    }

    /// Looks whether the store is still in the file in which it last dealt with a group.
    pub(super) fn notice_copy(self) -> Result<()> {
        let (known, birth) = (self.0.setting(BIRTH)?, self.0.disk().and_then(|disk| disk.birth()));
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

    fn note_other_device(self) -> Result<()> {
        self.0.share([Fact::Device(self.0.random(|random| random.random()))])
    }
}
