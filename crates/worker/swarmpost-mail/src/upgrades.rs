//! Upgrades that need the identity, or this crate's types. They follow the migration of the store's tables.

use swarmpost_base::WallTime;
use swarmpost_store::Setting;

use crate::{Result, Store, Tx};

/// A store counts those that it has had, so a new one goes last.
///
/// A repair can lose the count, so each must leave alone what is converted already, and any row may be missing.
const UPGRADES: &[fn(&Tx) -> Result<()>] =
    &[|tx| tx.timers().keep_all_ends(), |tx| tx.staff().adopt_endorsers(), |tx| tx.unsettle_names()];

const DONE: Setting<usize> = Setting::new("upgrades");

impl Store {
    /// Runs those that it has not had, in one transaction.
    pub(crate) fn upgrade(&self) -> Result<()> {
        let due = |tx: &Tx| {
            let done = tx.setting(DONE)?.unwrap_or(0);
            UPGRADES
                .get(done..)
                .ok_or_else(|| crate::Error::from(swarmpost_store::Error::Version(Self::VERSION)))
        };
        if !self.read(WallTime(0), due)?.is_empty() {
            self.write(WallTime(0), |tx| {
                due(tx)?.iter().try_for_each(|upgrade| upgrade(tx))?;
                tx.note_upgraded()
            })?;
        }
        Ok(())
    }
}

impl Tx<'_> {
    pub(crate) fn note_upgraded(&self) -> Result<()> {
        self.set_setting(DONE, &UPGRADES.len())
    }
}
