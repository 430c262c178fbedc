//! The book's one shelf that anybody can read: the addresses that are revoked, with no names. It tells a reader from
//! outside the organisation whose lock to look at. Only the lock counts, since a registrar can list any address here.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use swarmpost_base::codec;
use swarmpost_envelope::Address;
use swarmpost_wire::held::{Held, Slots};
use swarmpost_wire::record::{SHELVES, SLOT_OVERHEAD_BYTES};

use crate::Entry;

/// No entry is on it.
pub const SHELF: u8 = SHELVES - 1;
/// The first so many slots have the hashes that 0.6.0 listed, and the next so many have addresses.
const SLOTS: u32 = 1024;

type Hash = [u8; 8];

/// Whether `book` says that `address` is revoked.
pub fn names(book: &Held, address: &Address) -> bool {
    listing(book.slots(), address) != [false; 2]
}

/// The addresses that it lists. A large group's roll can be tested only for those, and not for a hash.
pub fn all(book: &Held) -> impl Iterator<Item = Address> {
    let slots = book.slots().on(SHELF).filter(|slot| slot.index >= SLOTS);
    slots.flat_map(|slot| codec::decode::<Vec<Address>>(&slot.data).unwrap_or_default())
}

/// Whether it says of each of an entry's addresses what the entry does.
pub fn agree(book: &Held, entry: &Entry) -> bool {
    entry.addresses().all(|address| listing(book.slots(), &address) == wanted(entry, &address))
}

/// The slots that the next record writes.
#[derive(Default)]
pub(crate) struct Changes {
    hashes: BTreeMap<u32, BTreeSet<Hash>>,
    addresses: BTreeMap<u32, BTreeSet<Address>>,
}

impl Changes {
    /// Has `book` agree with `entry`. Returns the most bytes that this adds to the upload.
    pub(crate) fn follow(&mut self, book: &Slots, entry: &Entry) -> usize {
        let mut bytes = 0;
        for address in entry.addresses() {
            let ((index, hash), [has_hash, is_listed]) = (place(&address), listing(book, &address));
            if has_hash {
                let hashes = self.hashes.entry(index).or_insert_with(|| slot(book, index));
                hashes.remove(&hash);
                bytes += codec::encoded_len(hashes) + SLOT_OVERHEAD_BYTES;
            }
            if [false, is_listed] != wanted(entry, &address) {
                let all = self.addresses.entry(SLOTS + index).or_insert_with(|| slot(book, SLOTS + index));
                if is_listed {
                    all.remove(&address)
                } else {
                    all.insert(address)
                };
                bytes += codec::encoded_len(all) + SLOT_OVERHEAD_BYTES;
            }
        }
        bytes
    }

    /// Each with its index.
    pub(crate) fn slots(&self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        let hashes = self.hashes.iter().map(|(index, all)| (*index, codec::encode(all)));
        hashes.chain(self.addresses.iter().map(|(index, all)| (*index, codec::encode(all))))
    }
}

/// Whether the book has the hash of an address, and whether it has the address.
fn listing(book: &Slots, address: &Address) -> [bool; 2] {
    let (index, hash) = place(address);
    [slot::<Hash>(book, index).contains(&hash), slot::<Address>(book, SLOTS + index).contains(address)]
}

fn wanted(entry: &Entry, address: &Address) -> [bool; 2] {
    [false, entry.active() != Some(*address)]
}

fn slot<T: DeserializeOwned + Ord>(book: &Slots, index: u32) -> BTreeSet<T> {
    book.get(SHELF, index).and_then(|data| codec::decode(data).ok()).unwrap_or_default()
}

fn place(address: &Address) -> (u32, Hash) {
    let hash = blake3::derive_key("swarmpost 6 revoked address", address.as_bytes());
    let index = u32::from(u16::from_le_bytes([hash[8], hash[9]])) % SLOTS;
    (index, *hash.first_chunk().expect("a hash has 32 bytes"))
}
