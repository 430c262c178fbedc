//! Word that somebody has signed a device out. Only their lock says which mail is the thief's, and a courier brings that
//! a trip later. Until then, none of their new mail bears their name.

use std::collections::BTreeMap;

use swarmpost_base::WallTime;
use swarmpost_envelope::Address;
use swarmpost_store::Setting;

use super::{Courier, STATE};
use crate::Result;

/// Each of them, and up to when the worker's mailbox had been read before their word came.
const CLAIMED: Setting<BTreeMap<Address, WallTime>> = Setting::new("sign-outs to check by courier");

impl Courier<'_> {
    /// Hears such word. A device that has never used a courier reads the lock before it prints their mail.
    pub(crate) fn hear_sign_out(self, person: Address) -> Result<()> {
        let tx = self.0;
        if tx.setting(STATE)?.is_none() {
            return Ok(());
        }
        let mut claimed = tx.setting(CLAIMED)?.unwrap_or_default();
        let since = tx.incoming().complete_to(&tx.identity().mailbox())?.unwrap_or_default();
        claimed.entry(person).or_insert(since);
        tx.set_setting(CLAIMED, &claimed)
    }

    /// Whose word has come, and whose lock has not.
    pub(super) fn claimed_sign_outs(self) -> Result<Vec<Address>> {
        Ok(self.0.setting(CLAIMED)?.unwrap_or_default().into_keys().collect())
    }

    /// Word in a file that a later read has overtaken is older than that read, so any of that person's mail may be the
    /// thief's. The word of those that were `known` before the file keeps its date.
    pub(super) fn undate_sign_outs(self, known: &[Address]) -> Result<()> {
        let Some(mut claimed) = self.0.setting(CLAIMED)? else { return Ok(()) };
        for (_, since) in claimed.iter_mut().filter(|(person, _)| !known.contains(person)) {
            *since = WallTime::default();
        }
        self.0.set_setting(CLAIMED, &claimed)
    }

    /// Hears that a person's lock has been read.
    pub(crate) fn hear_lock(self, person: &Address) -> Result<()> {
        let mut claimed = self.0.setting(CLAIMED)?.unwrap_or_default();
        claimed.remove(person).map_or(Ok(()), |_| self.0.set_setting(CLAIMED, &claimed))
    }

    /// Whether that is awaited for a letter that was `saved` then.
    pub(crate) fn awaits_lock(self, person: &Address, saved: WallTime) -> Result<bool> {
        Ok(self.0.setting(CLAIMED)?.is_some_and(|all| all.get(person).is_some_and(|since| *since <= saved)))
    }
}
