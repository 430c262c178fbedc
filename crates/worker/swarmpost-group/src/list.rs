//! A worker's list of their groups, which their recovery phrase finds and opens.
//!
//! It is the record of a mailbox that nobody else can link to the worker. Entries only grow, so devices merge them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, SigningKey};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Slot;

use crate::draft::Draft;
use crate::{Charter, MembershipId, Secret};

const ENTRIES: u8 = 3;
const CHOICES: u8 = 4;
const RESERVED: u8 = 5;
/// So many fit one slot.
const RESERVED_AT_ONCE: usize = 100;
/// An entry keeps the newest of a worker's memberships in one group.
const MEMBERSHIPS_MAX: usize = 8;
/// So many fit one piece of an upload.
const WRITTEN_AT_ONCE: usize = 64;

/// All that it takes to find one group again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The group.
    pub charter: Charter,
    /// What it was called when the entry was first written.
    pub name: String,
    /// Memberships that the worker has held.
    pub memberships: BTreeSet<MembershipId>,
    /// Those that they have given up.
    pub left: BTreeSet<MembershipId>,
}

impl Entry {
    /// Adds what another device knows of the same group.
    pub fn merge(&mut self, other: &Self) {
        for (own, others) in [(&mut self.memberships, &other.memberships), (&mut self.left, &other.left)] {
            *own = own
                .union(others)
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .rev()
                .take(MEMBERSHIPS_MAX)
                .collect();
        }
    }
}

/// Says that the worker has taken a group up, so that their other devices do not take it for a stranger's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// What they called it then.
    pub name: String,
    /// What its admins did.
    pub named_after: String,
}

/// A name that the worker has used, which their other devices must give to no other group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reserved {
    /// Its hash, under a key that all of those devices have.
    pub name: [u8; 32],
    /// The group that it was for, unless it was for a person.
    pub group: Option<PublicKey>,
}

impl Reserved {
    /// No name has this hash. It says that the worker has had more than one device.
    pub const SEVERAL_DEVICES: Self = Self { name: [0; 32], group: None };
    /// Nor this. It says that there was no name to reserve, which a list by 0.3.0 does not.
    pub const NO_NAMES: Self = Self { name: [1; 32], group: None };
}

/// The keys to one worker's list.
pub struct List {
    secret: Secret,
    key: SigningKey,
}

impl List {
    /// The list of `me`.
    pub fn of(me: &DeviceKeys) -> Self {
        Self::from_secret(Secret(me.derive_secret("swarmpost 2 list of groups", &[])))
    }

    /// The second copy of its entries.
    pub fn spare_of(me: &DeviceKeys) -> Self {
        Self::from_secret(Secret(me.derive_secret("swarmpost 4 spare list of groups", &[])))
    }

    fn from_secret(secret: Secret) -> Self {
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

    /// The entries in `held`, each with its slot.
    pub fn entries(&self, held: &Held) -> Vec<(u32, Entry)> {
        let slots = held.slots().on(ENTRIES);
        slots.filter_map(|slot| Some((slot.index, self.secret.open(&slot.index, &slot.data)?))).collect()
    }

    /// The choices in `held`, by conversation.
    pub fn choices(&self, held: &Held) -> BTreeMap<PublicKey, Choice> {
        let open = |(index, entry): (u32, Entry)| {
            let choice = self.secret.open(&(CHOICES, index), held.slots().get(CHOICES, index)?)?;
            Some((entry.charter.conversation(), choice))
        };
        self.entries(held).into_iter().filter_map(open).collect()
    }

    /// The names that `held` reserves.
    pub fn reserved(&self, held: &Held) -> Vec<Reserved> {
        let open = |slot: Slot| self.secret.open::<Vec<_>>(&(RESERVED, slot.index), &slot.data);
        held.slots().on(RESERVED).filter_map(open).flatten().collect()
    }

    /// The record after `held` that has `entries` merged in, or as many as fit one piece, unless that changes nothing.
    pub fn with(&self, held: &Held, entries: &[Entry]) -> Option<Held> {
        self.with_names(held, entries, &BTreeMap::new(), &[])
    }

    /// The same, with new choices for some of those groups, and with reserved names. A name is reserved only once.
    pub fn with_names(
        &self,
        held: &Held,
        entries: &[Entry],
        choices: &BTreeMap<PublicKey, Choice>,
        reserved: &[Reserved],
    ) -> Option<Held> {
        let (stored, mut draft, mut written) = (self.entries(held), Draft::after(held), 0);
        let chosen = self.choices(held);
        for entry in entries {
            let old =
                stored.iter().find(|(_, old)| old.charter.conversation() == entry.charter.conversation());
            let mut new = old.map_or(entry, |(_, old)| old).clone();
            new.merge(entry);
            let index = old.map_or_else(|| draft.slots.on(ENTRIES).count() as u32, |(index, _)| *index);
            if written < WRITTEN_AT_ONCE && old.is_none_or(|(_, old)| *old != new) {
                draft.put(ENTRIES, index, self.secret.seal(&index, &new));
                written += 1;
            }
            let key = entry.charter.conversation();
            let choice = choices.get(&key).filter(|choice| chosen.get(&key) != Some(choice));
            if let Some(choice) = choice.filter(|_| written < WRITTEN_AT_ONCE) {
                draft.put(CHOICES, index, self.secret.seal(&(CHOICES, index), choice));
                written += 1;
            }
        }
        let known = BTreeSet::from_iter(self.reserved(held).into_iter().map(|one| one.name));
        let new =
            Vec::from_iter(reserved.iter().filter(|one| !known.contains(&one.name)).take(RESERVED_AT_ONCE));
        // A worker with no groups has no list.
        if !new.is_empty() && !entries.is_empty() && written <= WRITTEN_AT_ONCE / 2 {
            let index = held.slots().on(RESERVED).count() as u32;
            draft.put(RESERVED, index, self.secret.seal(&(RESERVED, index), &new));
            written += 1;
        }
        (written > 0).then(|| self.sign(draft))
    }

    /// The record after `held`, which has only the shelves that its swarm could send. It empties the others, so that the
    /// list is whole, and every device can write what it knows again.
    pub fn mended(&self, held: &Held) -> Held {
        let mut draft = Draft::after(held);
        if draft.slots.on(ENTRIES).next().is_none() {
            // A choice names its group by an entry's slot.
            draft.slots.trim(CHOICES, u32::MAX);
        }
        [ENTRIES, CHOICES, RESERVED].into_iter().for_each(|shelf| draft.restate(shelf));
        self.sign(draft)
    }

    fn sign(&self, mut draft: Draft) -> Held {
        draft.put_history(&[], u32::MAX);
        draft.sign(&self.mailbox(), &self.key, self.key.public(), self.key.public(), Vec::new())
    }
}
