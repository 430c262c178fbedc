//! A backup carries each group's record, since its swarm and every other device may have lost that.
//!
//! The record may be old, so a restored device keeps it in reserve, and takes it only if the swarm has none.

use swarmpost_base::PublicKey;
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;

use super::{Groups, setting};
use crate::Result;

const RESERVE: Setting<Held> = Setting::new("backed-up record of");

impl Groups<'_> {
    /// The record of each group that the worker is in.
    pub(crate) fn records_to_back_up(self) -> Result<Vec<(PublicKey, Held)>> {
        let mut records = Vec::new();
        for kept in self.all()?.into_iter().filter(|kept| kept.tracker.is_in()) {
            let held = match kept.tracker.view {
                Some(_) => self.find_archive(&kept.key())?.map(|archive| archive.into_record()),
                None => self.0.setting(setting(RESERVE, &kept.key()))?,
            };
            records.extend(held.map(|held| (kept.key(), held)));
        }
        Ok(records)
    }

    /// Of several backups' records, the latest stays.
    pub(crate) fn take_backed_up_record(self, key: &PublicKey, held: &Held) -> Result<()> {
        if self.0.setting(setting(RESERVE, key))?.is_none_or(|known| known.id().number < held.id().number) {
            self.0.set_setting(setting(RESERVE, key), held)?;
        }
        self.review_backed_up_record(key)
    }

    /// Uses the reserve, or forgets it, once the swarm has answered.
    pub(super) fn review_backed_up_record(self, key: &PublicKey) -> Result<()> {
        let Some(held) = self.0.setting(setting(RESERVE, key))? else { return Ok(()) };
        match self.get(key)?.filter(|kept| kept.tracker.is_in() && kept.tracker.view.is_none()) {
            Some(kept) if !kept.tracker.finds_no_record() => return Ok(()),
            Some(_) => self.step_in(key, |tracker, cx| tracker.fall_back_on(cx, &held))?,
            None => {}
        }
        Ok(self.0.db.remove_setting(setting(RESERVE, key))?)
    }
}
