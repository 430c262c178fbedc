//! After a restore, a thief may have been first to offer a lock. The postmarks that this device kept can overrule that.

use serde::{Deserialize, Serialize};
use swarmpost_base::Extras;
use swarmpost_envelope::Address;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::postmarks::{POSTMARKS, Postmarks};
use swarmpost_wire::record::{RecordId, SignedRecord};

use super::{Locks, MOVES};
use crate::social::table::{Kind, Table};
use crate::{Result, Tx};

const KEPT: Table<Kept> = Table::new(Kind::LockPostmarks);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Kept {
    /// From the last record that lacked nothing.
    postmarks: Postmarks,
    /// A later rival's record, and whether the swarm has since been shown the postmarks.
    rival: Option<(RecordId, bool)>,
}

impl Tx<'_> {
    /// What goes with an offer of a person's lock.
    #[doc(hidden)]
    pub fn extras_for_lock(&self, person: &Address) -> Result<Extras> {
        let kept = KEPT.get(self, person.as_bytes())?.filter(|kept| !kept.postmarks.is_empty());
        Ok(kept.map(|kept| Extras::default().with(POSTMARKS, &kept.postmarks)).unwrap_or_default())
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
        let (tx, postmarks) = (self.0, Postmarks::of(record));
        let kept = KEPT.get(tx, person.as_bytes())?.unwrap_or_default();
        // A shard that has lost its key heeds no postmark, so they are shown only once.
        if kept.postmarks.overrule(ours, (theirs, &postmarks)) && kept.rival != Some((record.id(), true)) {
            KEPT.put(tx, person.as_bytes(), &Kept { rival: Some((record.id(), false)), ..kept })?;
            return Ok(ours.merged(theirs));
        }
        if postmarks.overrule(theirs, (ours, &kept.postmarks)) {
            MOVES.remove(tx, person.as_bytes())?;
        }
        let (lock, new) = (theirs.merged(ours), Kept { postmarks, rival: None });
        if lock == *theirs && new != kept {
            KEPT.put(tx, person.as_bytes(), &new)?;
        }
        Ok(lock)
    }

    /// Hears that the swarm has taken an offer.
    pub(super) fn note_postmarks_shown(self, person: &Address) -> Result<()> {
        match KEPT.get(self.0, person.as_bytes())? {
            Some(Kept { postmarks, rival: Some((rival, false)) }) => {
                KEPT.put(self.0, person.as_bytes(), &Kept { postmarks, rival: Some((rival, true)) })
            }
            _ => Ok(()),
        }
    }
}
