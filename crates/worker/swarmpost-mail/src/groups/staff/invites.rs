//! An invite's own lock. The directory keeps locks, so a ruling on an invite outlives the book, as one on a person does.

use std::collections::BTreeSet;

use swarmpost_base::{SigningKey, codec};
use swarmpost_envelope::Address;
use swarmpost_staff::{Code, Entry};
use swarmpost_store::Setting;
use swarmpost_wire::lock::{Lock, Ruling};

use super::Staff;
use crate::Result;

/// The applicants for whom that lock has been asked for.
const ASKED_FOR: Setting<BTreeSet<Address>> = Setting::new("applicants whose invites are read");

impl Staff<'_> {
    /// Has the lock of a row's `old` invite say what the `new` row does.
    pub(super) fn rule_on_invite(self, old: &Entry, new: &Entry) -> Result<()> {
        let Some(by) = self.organisation()? else { return Ok(()) };
        let ruling = match new.generation > old.generation {
            true => Ruling { serial: Ruling::FOR_GOOD | new.ruling.serial, is_revoked: true },
            false => new.ruling,
        };
        let key = self.invite_key(&old.id, old.generation);
        let address = Address(key.public());
        let lock = Lock::pinned(&key, key.public()).employed(&address.mailbox(), &key, by);
        self.0.locks().offer(address, lock.ruled(&address.mailbox(), self.0.identity().signing_key(), ruling))
    }

    /// Whether an applicant waits for their invite's lock. It is read only if the book may lack its ruling.
    pub(super) fn awaits_invite(self, applicant: Address, code: &Code) -> Result<bool> {
        if !self.may_lack_rulings()? {
            return Ok(false);
        }
        let mut asked_for = self.0.setting(ASKED_FOR)?.unwrap_or_default();
        if asked_for.insert(applicant) {
            self.0.set_setting(ASKED_FOR, &asked_for)?;
            self.0.locks().look(self.invite_address(code))?;
        }
        self.0.locks().is_open(&self.invite_address(code))
    }

    /// Hears that no applicant waits.
    pub(super) fn forget_read_invites(self) -> Result<()> {
        if self.0.setting(ASKED_FOR)?.is_some() { Ok(self.0.db.remove_setting(ASKED_FOR)?) } else { Ok(()) }
    }

    /// Where an invite's lock is. Only the registrar can tell.
    pub(super) fn invite_address(self, code: &Code) -> Address {
        Address(self.invite_key(&code.id, code.generation).public())
    }

    fn invite_key(self, id: &str, generation: u32) -> SigningKey {
        let subject = codec::encode(&(id, generation));
        SigningKey::from_seed(self.0.identity().derive_secret("swarmpost 8 invite's lock", &subject))
    }
}
