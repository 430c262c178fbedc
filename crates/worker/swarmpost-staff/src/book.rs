//! The **book**: a record in which the registrar lists the staff, and which the members of the all-staff list can open.
//!
//! A reader fetches only the slots that have changed, or makes them from the [`log`]. Each is sealed with the key of its **epoch**, and that key is the hash of
//! the next. So the latest opens the whole book, and somebody who has left the list opens nothing that is written later.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, SigningKey, codec};
use swarmpost_envelope::DeviceKeys;
use swarmpost_group::{Draft, Secret};
use swarmpost_wire::held::{Held, Slots};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::lock::Organisation;
use swarmpost_wire::record::{
    IS_BOOK, PUT_BYTES_MAX, SHELVES, SLOT_OVERHEAD_BYTES, SUCCESSIONS, Shelves, Slot,
};

use crate::slot::{Contents, Place, Row};
use crate::{Entry, log, revoked};

/// The first has no [`Teams`], and lists the revoked by hashes.
const VERSION: u8 = 2;
/// After so many changes of the list's key, the book's stays the same.
const LAST_EPOCH: u32 = 1 << 18;
pub(crate) const FIRST_SHELF: u8 = SUCCESSIONS + 1;
/// A keyed hash of each ID picks one of 64 shelves, and one of its slots.
pub(crate) const SLOTS_ON_SHELF: u16 = 1024;
/// With the record's own slots, so much fits one piece of an upload.
const WRITTEN_BYTES_MAX: usize = PUT_BYTES_MAX - 12 * 1024;
/// With one more slot's changes, a note of so much still fits its own slot.
const NOTE_BYTES_MAX: usize = 6 * 1024;
/// So many rows at once are an import, which notes would slow down and soon outgrow the log.
pub const BULK_ROWS: usize = 256;

/// Says that one person is on one team's list. Only the team's members know its mailbox, so only they can tell which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TeamMark([u8; 4]);

impl TeamMark {
    /// For the team that lives in `mailbox`, and the person with `id`.
    pub fn new(mailbox: &MailboxId, id: &str) -> Self {
        let hash = blake3::derive_key("swarmpost 7 team mark", &codec::encode(&(mailbox, id)));
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// By ID: a version of the person's [`crate::Details`], and the teams that they had then.
pub type Teams = BTreeMap<String, (u64, Vec<TeamMark>)>;

/// What some slots hold.
#[derive(Default)]
pub struct Rows {
    /// One for each person.
    pub entries: Vec<Entry>,
    /// An ID, and a name that it had while somebody held it.
    pub former_names: Vec<(String, String)>,
    /// Those of the entries that have them.
    pub teams: Teams,
}

/// The key of one epoch.
#[derive(Clone)]
pub struct BookKey {
    /// Counts from 1.
    pub epoch: u32,
    pub(crate) key: Secret,
}

impl BookKey {
    /// The one in `held`, if that is sealed for this key of the all-staff list.
    pub fn of(held: &Held, list_key: &Secret) -> Option<Self> {
        let (epoch, sealed) = body(held)?;
        Some(Self { epoch, key: list_key.open(&("book", epoch), &sealed)? })
    }

    /// What is in the slots that were written after record `number`.
    pub fn rows(&self, held: &Held, number: u32) -> Rows {
        let slots =
            held.slots().since(number, Shelves(Shelves::ALL.0 & !Shelves::OWN.with(revoked::SHELF).0));
        let mut all = Rows::default();
        for (_, Contents { rows, former_names }) in self.open(slots.filter(|slot| !log::has(slot))) {
            all.former_names.extend(former_names);
            for (id, Row { entry, marks }) in rows {
                if let Some(marks) = marks {
                    all.teams.insert(id, (entry.details.version, marks));
                }
                all.entries.push(entry);
            }
        }
        all
    }

    /// Those of the `places` that are written.
    pub(crate) fn open_at(
        &self,
        slots: &Slots,
        places: impl Iterator<Item = Place>,
    ) -> BTreeMap<Place, Contents> {
        let stored =
            |(shelf, index)| Some(Slot { shelf, index, written: 0, data: slots.get(shelf, index)?.clone() });
        let mut open = BTreeMap::new();
        open.extend(self.open(places.filter_map(stored)));
        open
    }

    fn open(&self, slots: impl Iterator<Item = Slot>) -> impl Iterator<Item = (Place, Contents)> {
        self.with_keys(slots).into_iter().filter_map(|(key, Slot { shelf, index, .. }, sealed)| {
            Some(((shelf, index), Contents::open(&key, (shelf, index), &sealed)?))
        })
    }

    /// Each slot that is of this epoch or an earlier one, with that one's key and what it has sealed.
    pub(crate) fn with_keys(&self, slots: impl Iterator<Item = Slot>) -> Vec<(Self, Slot, Bytes)> {
        let split = |slot: Slot| {
            let (epoch, sealed) = codec::decode_prefix::<u32>(&slot.data).ok()?;
            Some((epoch, slot.data.slice_ref(sealed), slot))
        };
        let mut slots = Vec::from_iter(slots.filter_map(split).filter(|(epoch, ..)| *epoch <= self.epoch));
        slots.sort_unstable_by_key(|(epoch, ..)| std::cmp::Reverse(*epoch));
        let mut key = self.clone();
        let with_key = |(epoch, sealed, slot)| {
            key = key.back_to(epoch);
            (key.clone(), slot, sealed)
        };
        slots.into_iter().map(with_key).collect()
    }

    fn back_to(&self, epoch: u32) -> Self {
        let step = |key: [u8; 32], _| *blake3::keyed_hash(&key, b"swarmpost 5 book epoch").as_bytes();
        Self { epoch, key: Secret((epoch..self.epoch).fold(self.key.0, step)) }
    }
}

/// The registrar's keys to its book.
pub struct Registry {
    organisation: Organisation,
    admin: SigningKey,
    places: [u8; 32],
    last: BookKey,
}

impl Registry {
    /// Those of `registrar`.
    pub fn of(registrar: &DeviceKeys) -> Self {
        let secret = |subject: &str| registrar.derive_secret("swarmpost 5 book", subject.as_bytes());
        let admin = SigningKey::from_seed(secret("admin"));
        let organisation = Organisation { registrar: registrar.address().0, book: MailboxId(admin.public()) };
        let last = BookKey { epoch: LAST_EPOCH, key: Secret(secret("last epoch")) };
        Self { organisation, admin, places: secret("places"), last }
    }

    /// What its staff's locks name.
    pub fn organisation(&self) -> Organisation {
        self.organisation
    }

    /// The key that signs the book's uploads.
    pub fn admin(&self) -> &SigningKey {
        &self.admin
    }

    /// The key that opens all of `held`.
    pub fn key(&self, held: &Held) -> BookKey {
        self.last.back_to(body(held).map_or(0, |(epoch, _)| epoch))
    }

    /// The record after `held`, for those who have `list_key`, with as many of `entries` merged in as fit one piece.
    ///
    /// A new epoch comes after `used`, which is the highest that the registrar has known, since a swarm may have lost some.
    pub fn with(&self, held: &Held, list_key: &Secret, used: u32, entries: &[Entry], teams: &Teams) -> Held {
        self.write(held, (list_key, used), entries, teams, None)
    }

    /// The record after `held` that tells a swarm in this `age` that the book lacks no revocation.
    pub fn vouching(&self, held: &Held, list_key: &Secret, used: u32, age: Option<Age>) -> Held {
        self.write(held, (list_key, used), &[], &Teams::new(), age)
    }

    fn write(
        &self,
        held: &Held,
        (list_key, used): (&Secret, u32),
        entries: &[Entry],
        teams: &Teams,
        whole_in: Option<Age>,
    ) -> Held {
        let key = BookKey::of(held, list_key).filter(|key| key.epoch >= used).unwrap_or_else(|| {
            let epoch = used.max(body(held).map_or(0, |(epoch, _)| epoch)).saturating_add(1);
            self.last.back_to(epoch.min(LAST_EPOCH))
        });
        let mut slots = BTreeMap::<_, Vec<_>>::new();
        entries.iter().for_each(|entry| slots.entry(self.place(&entry.id)).or_default().push(entry));
        let mut open = key.open_at(held.slots(), slots.keys().copied());
        let (mut draft, mut listed, mut bytes) = (Draft::after(held), revoked::Changes::default(), 0);
        let (mut changes, mut note_bytes, is_noted) = (Vec::new(), 0, entries.len() < BULK_ROWS);
        for (place, entries) in slots {
            if bytes + note_bytes > WRITTEN_BYTES_MAX || note_bytes > NOTE_BYTES_MAX {
                break;
            }
            let mut contents = open.remove(&place).unwrap_or_default();
            for entry in entries {
                let change = contents.change_for(place, entry, teams);
                contents.apply(&change);
                if is_noted {
                    note_bytes += codec::encoded_len(&change);
                    changes.push(change);
                }
            }
            let listed_bytes: usize =
                contents.entries().map(|entry| listed.follow(held.slots(), entry)).sum();
            let data = contents.seal(&key, place);
            bytes += data.len() + SLOT_OVERHEAD_BYTES + listed_bytes;
            draft.put(place.0, place.1, data);
        }
        let first_link =
            blake3::derive_key("swarmpost 8 first book link", &codec::encode(&(self.places, held.id())));
        log::write(&mut draft, held, &key, &changes, *first_link.first_chunk().expect("a hash has 32 bytes"));
        listed.slots().for_each(|(index, data)| draft.put(revoked::SHELF, index, data));
        // It stays, so that readers know that the book has been written back.
        let whole_in = whole_in.or_else(|| held.record()?.book_whole_in());
        draft.extras.push((IS_BOOK, whole_in.as_ref().map(codec::encode).unwrap_or_default().into()));
        // Nobody posts here. But a swarm says when a mirror has a new posting key, and a revocation must wait for that.
        let seed = codec::encode(&(self.places, draft.hash(revoked::SHELF)));
        let poster = SigningKey::from_seed(blake3::derive_key("swarmpost 7 book posting key", &seed));
        // Shelves that the swarm has lost are emptied, and then written again.
        (FIRST_SHELF..SHELVES)
            .filter(|&shelf| held.lacking().contains(shelf))
            .for_each(|shelf| draft.restate(shelf));
        draft.put_history(&[], u32::MAX);
        let body =
            codec::encode_versioned(VERSION, &(key.epoch, list_key.seal(&("book", key.epoch), &key.key)));
        draft.sign(&self.organisation.book, &self.admin, self.admin.public(), poster.public(), body)
    }

    /// The shelf and the slot of a row.
    pub fn place(&self, id: &str) -> (u8, u32) {
        let hash = blake3::keyed_hash(&self.places, id.as_bytes());
        let number = u16::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        (FIRST_SHELF + (number / SLOTS_ON_SHELF) as u8, (number % SLOTS_ON_SHELF).into())
    }
}

/// The epoch, and its key as it is sealed for the list.
fn body(held: &Held) -> Option<(u32, Vec<u8>)> {
    let (version, epoch, sealed): (u8, _, _) = codec::decode(&held.record()?.record.body).ok()?;
    ((1..=VERSION).contains(&version) && epoch <= LAST_EPOCH).then_some((epoch, sealed))
}
