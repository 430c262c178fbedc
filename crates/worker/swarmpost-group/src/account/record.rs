//! The account's state as its swarm keeps it: the record of a mailbox that nobody else can link to the worker.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, SigningKey, codec};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{PUT_BYTES_MAX, SHELVES, SLOT_OVERHEAD_BYTES, SUCCESSIONS, Shelves};

use super::{AccountState, Fact};
use crate::Secret;
use crate::draft::Draft;

/// The shelf that has a sealed slot for each fact.
const FACTS: u8 = 6;
/// Facts are padded to a multiple of this, so that a slot's size shows neither its kind nor a name's length.
const PADDING_BYTES: usize = 128;
/// With the record's own slots, so much fits one piece of an upload.
const WRITTEN_BYTES_MAX: usize = PUT_BYTES_MAX - 2048;

/// The keys to one worker's record.
pub struct AccountRecord {
    pub(super) secret: Secret,
    key: SigningKey,
}

impl AccountRecord {
    /// That of `me`.
    pub fn of(me: &DeviceKeys) -> Self {
        Self::from_secret(Secret(me.derive_secret("swarmpost 2 list of groups", &[])))
    }

    pub(super) fn from_secret(secret: Secret) -> Self {
        Self { key: secret.signing_key("swarmpost 2 list of groups key", &()), secret }
    }

    /// The mailbox whose record it is.
    pub fn mailbox(&self) -> MailboxId {
        MailboxId(self.key.public())
    }

    /// The key that signs its uploads.
    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    /// What `held` says. See also [`AccountRecord::released_facts`].
    pub fn state(&self, held: &Held) -> AccountState {
        self.slots(held).map(|(_, fact)| fact).collect()
    }

    /// The record after `held` that has `state` merged in, or as much as fits one piece, unless that changes nothing.
    /// It empties any shelf that the swarm has lost, so that every device can write what it knows again.
    pub fn with(&self, held: &Held, state: &AccountState) -> Option<Held> {
        let stored =
            BTreeMap::from_iter(self.slots(held).map(|(index, fact)| (fact.subject(), (index, fact))));
        let mut free = held.slots().on(FACTS).next_back().map_or(0, |slot| slot.index + 1)..;
        let (mut draft, mut bytes) = (Draft::after(held), 0);
        // Groups go last, so that no device finds one without its name.
        for fact in state.facts().rev() {
            let (index, fact) = match stored.get(&fact.subject()) {
                _ if bytes > WRITTEN_BYTES_MAX => break,
                Some((_, old)) if old.merged(fact) == *old => continue,
                Some((index, old)) => (*index, old.merged(fact)),
                None => (free.next()?, fact.clone()),
            };
            let padding = vec![0_u8; PADDING_BYTES - 1 - codec::encoded_len(&fact) % PADDING_BYTES];
            let sealed = self.secret.seal(&(FACTS, index), &(fact, padding));
            bytes += sealed.len() + SLOT_OVERHEAD_BYTES;
            draft.put(FACTS, index, sealed);
        }
        if bytes == 0 && held.lacking() == Shelves::default() {
            return None;
        }
        (SUCCESSIONS + 1..SHELVES)
            .filter(|&shelf| {
                held.lacking().contains(shelf) || held.lacking().meets(Shelves::OWN) && shelf <= FACTS
            })
            .for_each(|shelf| draft.restate(shelf));
        draft.put_history(&[], u32::MAX);
        Some(draft.sign(&self.mailbox(), &self.key, self.key.public(), self.key.public(), Vec::new()))
    }

    fn slots(&self, held: &Held) -> impl Iterator<Item = (u32, Fact)> {
        held.slots().on(FACTS).filter_map(|slot| {
            let (fact, _padding): (Fact, Vec<u8>) = self.secret.open(&(FACTS, slot.index), &slot.data)?;
            Some((slot.index, fact))
        })
    }
}
