//! Reading the list of groups that releases 0.2.0 to 0.4.0 kept in the same record, on shelves of their own.

use std::collections::BTreeMap;

use serde::Deserialize;
use swarmpost_base::PublicKey;
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Shelves, Slot};

use super::{AccountRecord, Claim, Fact, NOBODY, NameHash, Use};
use crate::{Entry, Secret};

const ENTRIES: u8 = 3;
const CHOICES: u8 = 4;
/// Only 0.4.0 wrote this one.
const RESERVED: u8 = 5;
/// Stand-ins among the reserved names.
const SEVERAL_DEVICES: NameHash = [0; 32];
const NO_NAMES: NameHash = [1; 32];

/// What the worker called the group in the same slot of [`ENTRIES`], and what its admins did.
#[derive(Deserialize)]
struct Choice {
    name: String,
    named_after: String,
}

impl Fact {
    /// What it means that such a release had reserved a name.
    pub fn of_reserved(name: NameHash, owner: PublicKey) -> Option<Self> {
        match name {
            SEVERAL_DEVICES => Some(Self::RELEASED_DEVICES),
            NO_NAMES => None,
            _ => Some(Self::Name(Claim { name, owner, version: 0, used: Use::Ended })),
        }
    }
}

impl AccountRecord {
    /// The second copy of the entries, which 0.4.0 kept in another mailbox.
    pub fn spare_of(me: &DeviceKeys) -> Self {
        Self::from_secret(Secret(me.derive_secret("swarmpost 4 spare list of groups", &[])))
    }

    /// Whether such a release has written to `held` after record `number`.
    pub fn has_released_news(held: &Held, number: u32) -> bool {
        held.slots().since(number, Shelves(1 << ENTRIES | 1 << CHOICES | 1 << RESERVED)).next().is_some()
    }

    /// What those releases wrote in `held`.
    ///
    /// 0.3.0 left a group's name there when a contact or another group took it. So a name counts only if the worker is
    /// known to have chosen it for that group, or if one device of 0.4.0 wrote the whole list.
    pub fn released_facts(&self, held: &Held, hash: impl Fn(&str) -> NameHash) -> Vec<Fact> {
        let open = |slot: Slot| self.secret.open::<Vec<_>>(&(RESERVED, slot.index), &slot.data);
        let reserved: BTreeMap<NameHash, Option<PublicKey>> =
            held.slots().on(RESERVED).filter_map(open).flatten().collect();
        let is_sound = !reserved.is_empty() && !reserved.contains_key(&SEVERAL_DEVICES);
        let mut facts = Vec::new();
        for Slot { index, data, .. } in held.slots().on(ENTRIES) {
            let Some(mut entry) = self.secret.open::<Entry>(&index, &data) else { continue };
            let choice =
                held.slots().get(CHOICES, index).and_then(|data| self.secret.open(&(CHOICES, index), data));
            if let Some(Choice { name: text, named_after }) = choice {
                let (name, owner) = (hash(&text), entry.charter.conversation());
                let used = match reserved.get(&name) {
                    Some(group) if is_sound || *group == Some(owner) => Use::Chosen(text),
                    None if is_sound => Use::Given(text),
                    _ => Use::Ended,
                };
                facts.push(Fact::Name(Claim { name, owner, version: 0, used }));
                entry.name = named_after;
            }
            facts.push(Fact::Group { entry, named_in: 0 });
        }
        facts.extend(
            reserved.into_iter().filter_map(|(name, group)| Fact::of_reserved(name, group.unwrap_or(NOBODY))),
        );
        facts
    }
}
