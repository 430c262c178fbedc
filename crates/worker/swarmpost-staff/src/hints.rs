//! The book's one shelf that anybody can read: a hash of each revoked address. It tells a reader from outside the
//! organisation whose lock to look at. Only the lock counts, since a registrar can list any address here.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::codec;
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{SHELVES, SLOT_OVERHEAD_BYTES};

use crate::Entry;

/// No entry is on it.
pub const SHELF: u8 = SHELVES - 1;
const SLOTS: u32 = 1024;

type Hint = [u8; 8];

/// Whether `book` says that `address` is revoked.
pub fn names(book: &Held, address: &Address) -> bool {
    let (index, hint) = place(address);
    slot(book, index).contains(&hint)
}

/// Whether it says of each of an entry's addresses what the entry does.
pub fn agree(book: &Held, entry: &Entry) -> bool {
    entry.addresses().all(|address| names(book, &address) == (entry.active() != Some(address)))
}

/// The slots that the next record writes.
#[derive(Default)]
pub(crate) struct Changes(pub BTreeMap<u32, BTreeSet<Hint>>);

impl Changes {
    /// Has `book` agree with `entry`. Returns the most bytes that this adds to the upload.
    pub(crate) fn follow(&mut self, book: &Held, entry: &Entry) -> usize {
        let mut bytes = 0;
        for address in entry.addresses().filter(|one| names(book, one) == (entry.active() == Some(*one))) {
            let (index, hint) = place(&address);
            let hints = self.0.entry(index).or_insert_with(|| slot(book, index));
            if entry.active() == Some(address) {
                hints.remove(&hint)
            } else {
                hints.insert(hint)
            };
            bytes += codec::encoded_len(hints) + SLOT_OVERHEAD_BYTES;
        }
        bytes
    }
}

fn slot(book: &Held, index: u32) -> BTreeSet<Hint> {
    book.slots().get(SHELF, index).and_then(|data| codec::decode(data).ok()).unwrap_or_default()
}

fn place(address: &Address) -> (u32, Hint) {
    let hash = blake3::derive_key("swarmpost 6 revoked address", address.as_bytes());
    let index = u32::from(u16::from_le_bytes([hash[8], hash[9]])) % SLOTS;
    (index, *hash.first_chunk().expect("a hash has 32 bytes"))
}
