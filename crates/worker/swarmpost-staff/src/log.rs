//! The book's **log**: a note for each recent write, from which a reader who has the book makes the changed slots.
//!
//! A note is a fraction of their size. What comes of it counts only if it has the hashes that the registrar signed.
//! Opening one takes the **link** that the book had before it. So a newcomer learns nothing from old notes that has since
//! been written over. See journal/decisions/groups/book-log.md.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use swarmpost_base::codec;
use swarmpost_group::Draft;
use swarmpost_wire::held::{Held, Slots};
use swarmpost_wire::record::{SLOT_BYTES_MAX, SLOT_OVERHEAD_BYTES, Shelves, Slot};

use crate::book::{FIRST_SHELF, SLOTS_ON_SHELF};
use crate::slot::{Change, padded};
use crate::{BookKey, revoked};

/// It stands behind that shelf's rows: the link, and then the notes in any order.
const SHELF: u8 = FIRST_SHELF;
const LINK: u32 = SLOTS_ON_SHELF as u32;
/// The notes take at most this share of the book, within the limits. Every new device fetches them for nothing.
const SHARE: usize = 16;
const BYTES_MIN: usize = 4 * 1024;
const BYTES_MAX: usize = 256 * 1024;
/// So many are emptied by one write, which must fit one piece.
const EMPTIED_MAX: usize = 128;

/// What a reader asks for who means to [`replay`].
pub const SHELVES: Shelves = Shelves(Shelves::OWN.0 | 1 << SHELF);

/// Whether a slot of the book is the log's.
pub(crate) fn has(slot: &Slot) -> bool {
    slot.shelf == SHELF && slot.index >= LINK
}

/// Adds the note of the record that follows `held`. A book's `first_link` must be known only to its registrar.
pub(crate) fn write(draft: &mut Draft, held: &Held, key: &BookKey, changes: &[Change], first_link: [u8; 16]) {
    let Some(link) = held.slots().get(SHELF, LINK) else {
        return draft.put(SHELF, LINK, first_link.to_vec());
    };
    let padding = padded(codec::encoded_len(changes), Vec::new());
    let note = [codec::encode(&key.epoch), key.key.seal(&("note", link), &(changes, padding))].concat();
    let mut room = (held.slots().bytes() / SHARE).clamp(BYTES_MIN, BYTES_MAX);
    if changes.is_empty() || note.len() > room.min(SLOT_BYTES_MAX) {
        return;
    }
    room -= note.len();
    let mut slots = Vec::from_iter(held.slots().on(SHELF).filter(|slot| slot.index > LINK));
    slots.sort_by_key(|slot| std::cmp::Reverse(slot.written));
    let mut newer_bytes = 0;
    let is_free = |slot: &&Slot| {
        newer_bytes += if slot.data.is_empty() { 0 } else { slot.data.len() + SLOT_OVERHEAD_BYTES };
        slot.data.is_empty() || newer_bytes > room
    };
    let free = Vec::from_iter(slots.iter().filter(is_free));
    let dropped = free.iter().rev().filter(|slot| !slot.data.is_empty()).take(EMPTIED_MAX);
    dropped.for_each(|slot| draft.put(SHELF, slot.index, Bytes::new()));
    draft.put(SHELF, free.last().map_or(LINK + 1 + slots.len() as u32, |slot| slot.index), note);
    draft.put(SHELF, LINK, next_link(link));
}

/// The slots that the notes among `fetched` write after `held`. `key` is that of the last record.
///
/// They are not all if a note has been dropped, or was too long to write. The book then lacks shelves.
pub fn replay(held: &Held, key: &BookKey, fetched: &[Slot]) -> Vec<Slot> {
    let notes = open_notes(held, key, fetched);
    let places =
        BTreeSet::from_iter(notes.iter().flat_map(|(.., changes)| changes).map(|change| change.place));
    let mut open = key.open_at(held.slots(), places.into_iter());
    let mut slots = held.slots().clone();
    for (written, key, changes) in notes {
        let mut listed = revoked::Changes::default();
        let put = |slots: &mut Slots, shelf, index, data: Vec<u8>| {
            slots.put(Slot { shelf, index, written, data: data.into() });
        };
        for of_slot in changes.chunk_by(|one, next| one.place == next.place) {
            let (place, contents) = (of_slot[0].place, open.entry(of_slot[0].place).or_default());
            of_slot.iter().for_each(|change| contents.apply(change));
            contents.entries().for_each(|entry| _ = listed.follow(&slots, entry));
            put(&mut slots, place.0, place.1, contents.seal(&key, place));
        }
        listed.slots().for_each(|(index, data)| put(&mut slots, revoked::SHELF, index, data));
    }
    slots.since(held.id().number, Shelves::ALL).collect()
}

/// In order, as far as the links lead: each with its record's number, and the key of that record's epoch.
fn open_notes(held: &Held, key: &BookKey, fetched: &[Slot]) -> Vec<(u32, BookKey, Vec<Change>)> {
    let notes =
        fetched.iter().filter(|slot| has(slot) && slot.index > LINK && slot.written > held.id().number);
    let mut sealed = BTreeMap::new();
    for (key, slot, data) in key.with_keys(notes.cloned()) {
        sealed.insert(slot.written, (key, data));
    }
    let mut link = held.slots().get(SHELF, LINK).cloned().unwrap_or_default();
    let open = |(written, (key, data)): (u32, (BookKey, Bytes))| {
        let (changes, _padding): (_, Vec<u8>) = key.key.open(&("note", &link), &data)?;
        link = next_link(&link);
        Some((written, key, changes))
    };
    sealed.into_iter().map_while(open).collect()
}

fn next_link(link: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&blake3::derive_key("swarmpost 8 book link", link)[..16])
}
