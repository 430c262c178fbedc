//! What a record says besides its members: who may post without being an admin, and the timer of posts.
//!
//! These share one sealed slot with the [moves](crate::moves) that the record has followed, since the body has no room.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_envelope::{Address, Timer};
use swarmpost_wire::held::Slots;
use swarmpost_wire::record::SUMS;

use crate::draft::Draft;
use crate::moves::Followed;
use crate::{Admin, Secret};

/// On the shelf [`SUMS`]. It opens only under the number of the record that wrote it, so a record may leave it out.
const SLOT: u32 = 0;
const PURPOSE: &str = "followed moves";

/// The books of organisations that can revoke a group's members.
pub type Books = BTreeSet<MailboxId>;

/// What every member knows of a group besides its [`crate::State`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The members who may post announcements and call rolls, and can change nothing.
    pub posters: Vec<Admin>,
    /// The last that an admin has set.
    pub timer: Option<Timer>,
    /// Whether it keeps a roll though it is for announcements, so that its posters can tell who is in it.
    pub has_roll: bool,
    /// Those that a record of 0.6.0 named. They are kept, since the map names none until its registrar has upgraded.
    pub books: Books,
}

impl Terms {
    /// Whether `person` is one of the posters.
    pub fn has_poster(&self, person: &Address) -> bool {
        self.posters.iter().any(|poster| poster.address == *person)
    }
}

/// All that the slot holds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TermsSlot {
    /// Absent if the record does not say.
    pub followed: Option<Followed>,
    pub terms: Terms,
    /// In an announcement group: the posting key, sealed with the leaf's key of each poster in turn.
    pub post_keys: Vec<Vec<u8>>,
}

impl TermsSlot {
    /// What record `number` wrote, in this `version` of the format.
    pub fn open(slots: &Slots, version: u8, key: &Secret, number: u32) -> Self {
        let place = (PURPOSE, number);
        let open = |sealed: &[u8]| {
            if version > 1 {
                return key.open(&place, sealed);
            }
            let (followed, books) =
                key.open(&place, sealed).or_else(|| Some((key.open(&place, sealed)?, Books::new())))?;
            Some(Self {
                followed: Some(followed),
                terms: Terms { books, ..Terms::default() },
                ..Self::default()
            })
        };
        slots.get(SUMS, SLOT).and_then(|sealed| open(sealed)).unwrap_or_default()
    }

    pub fn write(&self, draft: &mut Draft, key: &Secret) {
        if self.followed.is_some() || self.terms != Terms::default() {
            draft.put(SUMS, SLOT, key.seal(&(PURPOSE, draft.number), self));
        }
    }
}

/// Where a poster's copy of the posting key of record `number` is sealed for.
pub(crate) fn post_key_place(number: u32) -> (&'static str, u32) {
    ("post key", number)
}
