//! After a restore, a thief may have been first to offer a lock. The postmark that this device kept can overrule that.

use serde::{Deserialize, Serialize};
use swarmpost_base::Extras;
use swarmpost_envelope::Address;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::postmarks::{POSTMARK, Postmark, overrules};
use swarmpost_wire::record::{RecordId, SignedRecord};

use super::{Locks, MOVES};
use crate::table::{Kind, Table};
use crate::{Result, Tx};

const KEPT: Table<Kept> = Table::new(Kind::LockPostmarks);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Kept {
    /// That of this device's lock.
    postmark: Option<Postmark>,
    /// A later rival's record, and whether the swarm has since been shown the postmark.
    rival: Option<(RecordId, bool)>,
}

impl Tx<'_> {
    /// What goes with an offer of a person's lock.
    #[doc(hidden)]
    pub fn extras_for_lock(&self, person: &Address) -> Result<Extras> {
        let kept = KEPT.get(self, person.as_bytes())?.and_then(|kept| kept.postmark);
        Ok(kept.map(|postmark| Extras::default().with(POSTMARK, &postmark)).unwrap_or_default())
    }
}

impl Locks<'_> {
    /// What should be in force, given the swarm's lock and this device's.
    pub(super) fn reconciled(
        self,
        person: &Address,
        (theirs, record): (&Lock, &SignedRecord),
        ours: &Lock,
    ) -> Result<Lock> {
        let (tx, postmark) = (self.0, Postmark::of(record));
        let kept = KEPT.get(tx, person.as_bytes())?.unwrap_or_default();
        // A shard that has lost its key heeds no postmark, so it is shown only once.
        if overrules((ours, kept.postmark), (theirs, postmark)) && kept.rival != Some((record.id(), true)) {
            KEPT.put(tx, person.as_bytes(), &Kept { rival: Some((record.id(), false)), ..kept })?;
            return Ok(ours.merged(theirs));
        }
        if overrules((theirs, postmark), (ours, kept.postmark)) {
            MOVES.remove(tx, person.as_bytes())?;
        }
        let (lock, new) = (theirs.merged(ours), Kept { postmark, rival: None });
        if new != kept {
            KEPT.put(tx, person.as_bytes(), &new)?;
        }
        Ok(lock)
    }

    /// Hears that the swarm has taken an offer.
    pub(super) fn note_postmark_shown(self, person: &Address) -> Result<()> {
        match KEPT.get(self.0, person.as_bytes())? {
            Some(Kept { postmark, rival: Some((rival, false)) }) => {
                KEPT.put(self.0, person.as_bytes(), &Kept { postmark, rival: Some((rival, true)) })
            }
            _ => Ok(()),
        }
    }
}
