//! The keys of a file that comes late. By then the device may have a later record of a group, which has dropped the keys
//! of expired posts, or the worker may be out of it. So each group's record is kept as it was when the file was packed.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, SigningKey, codec};
use swarmpost_envelope::MailboxKeys;
use swarmpost_store::{Keys, Setting};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{RecordId, RecordPage};

use super::{Courier, Errand, State, TRIPS};
use crate::Result;

/// By [`name_of`]. The files that named one record share it.
const RECORD: Setting<Held> = Setting::new("record as packed");

impl Courier<'_> {
    /// The key that a read's answer is sealed to, and the keys of its posts, going by the `pages` of its record.
    pub(super) fn former_keys(
        self,
        errand: &Errand,
        keys: &Keys,
        pages: &[RecordPage],
    ) -> Result<Option<(SigningKey, Vec<MailboxKeys>)>> {
        let held = match (errand, keys) {
            (Errand::Mailbox { mailbox, known: Some(known), .. }, Keys::Group(_)) => {
                self.0.setting(RECORD.of(name_of(mailbox, known.id)))?
            }
            (Errand::Mailbox { key, .. }, _) => {
                return Ok(key.map(|seed| (SigningKey::from_seed(seed), Vec::new())));
            }
            // A new group's read brings all of its record.
            _ => Some(Held::default()),
        };
        match (keys, held) {
            (Keys::Group(group), Some(held)) => self.0.groups().keys_as_of(group, held, pages),
            _ => Ok(None),
        }
    }

    /// Keeps the records that unanswered reads have named, and forgets the others.
    pub(super) fn tend_records(self, state: &mut State) -> Result<()> {
        let (tx, mut wanted) = (self.0, BTreeSet::new());
        for trip in &state.trips {
            for asked in TRIPS.get(tx, trip)?.into_iter().flat_map(|trip| trip.errands).flatten() {
                let Errand::Mailbox { mailbox, known: Some(known), .. } = asked.errand else { continue };
                let name = name_of(&mailbox, known.id);
                if asked.is_answered || wanted.contains(&name) {
                    continue;
                } else if state.records.contains(&name) {
                    wanted.insert(name);
                } else if let Some(Keys::Group(group)) = tx.db.mailboxes().find(&mailbox)?.map(|it| it.keys)
                    && let held = tx.groups().held_record(&group)?
                    && held.id() == known.id
                {
                    tx.set_setting(RECORD.of(&name), &held)?;
                    wanted.insert(name);
                }
            }
        }
        state.records.difference(&wanted).try_for_each(|name| tx.db.remove_setting(RECORD.of(name)))?;
        state.records = wanted;
        Ok(())
    }
}

fn name_of(mailbox: &MailboxId, record: RecordId) -> String {
    data_encoding::HEXLOWER.encode(&codec::encode(&(mailbox, record)))
}
