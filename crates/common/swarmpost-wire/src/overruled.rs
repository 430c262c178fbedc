//! A record that takes the place of a disputed one carries it, since posts may have been saved under its keys.
//!
//! Each shelf is carried on the same shelf, so a reader fetches no more of the disputed tree than of the real one.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use swarmpost_base::codec;

use crate::held::{Held, Slots};
use crate::record::{SHELVES, SLOT_BYTES_MAX, SUCCESSIONS, SUMS, Shelves, SignedRecord, Slot};

/// The slots from this index on hold carried records.
pub const CARRIED: u32 = 1 << 31;
/// Every member has these shelves, and all of their slots have a meaning. They are carried on [`SUMS`].
const COMMON: Shelves = Shelves(0b1111);

type Part = (SignedRecord, Vec<Slot>);

/// One dispute that has been decided.
#[derive(Clone, Debug)]
pub struct Overruled {
    /// The record that was in force before the loss, with enough to show its admin keys.
    pub real: Held,
    /// The record that a former admin made.
    pub disputed: Held,
}

impl Overruled {
    /// The shelf, index and data of the slots that carry this, beside `slots`. Of the disputed tree they have only the shelves
    /// that the real one has too.
    pub fn slots_beside(&self, slots: &Slots) -> Option<Vec<(u8, u32, Bytes)>> {
        let on = |held: &Held, shelves| Vec::from_iter(held.slots().since(0, shelves));
        let part = |held: &Held, shelves| Some((held.record()?.clone(), on(held, shelves)));
        let keys = Shelves::default().with(SUMS).with(SUCCESSIONS);
        let common: [Part; 2] = [part(&self.real, keys)?, part(&self.disputed, COMMON)?];
        let tree = tree_shelves(slots)
            .map(|shelf| (shelf, codec::encode(&on(&self.disputed, Shelves::default().with(shelf)))));
        let mut all = Vec::new();
        for (shelf, data) in tree.chain([(SUMS, codec::encode(&common))]) {
            let first = slots.carried(shelf).last().map_or(CARRIED, |last| last.index.saturating_add(1));
            let chunks = data.chunks(SLOT_BYTES_MAX).map(Bytes::copy_from_slice);
            all.extend((first..=u32::MAX).zip(chunks).map(|(index, chunk)| (shelf, index, chunk)));
        }
        Some(all)
    }

    /// All that `held` carries, oldest first, each with the number of the record that overruled it.
    pub fn all_in(held: &Held) -> Vec<(u32, Self)> {
        let slots = held.slots();
        let of = |number| {
            let [(real, keys), (disputed, mut rest)]: [Part; 2] = join(slots, SUMS, number)?;
            rest.extend(
                tree_shelves(slots).filter_map(|shelf| join::<Vec<Slot>>(slots, shelf, number)).flatten(),
            );
            let whole = |record, slots| Held::default().followed_by(record, slots);
            Some((number, Self { real: whole(real, keys), disputed: whole(disputed, rest) }))
        };
        BTreeSet::from_iter(slots.carried(SUMS).map(|slot| slot.written)).into_iter().filter_map(of).collect()
    }

    /// Whether this has all of `disputed` that the members of `rival` need.
    pub fn keeps(&self, disputed: &Held, rival: &Held) -> bool {
        let needed = tree_shelves(rival.slots()).fold(COMMON, Shelves::with);
        self.disputed.id() == disputed.id()
            && !self.disputed.lacking().meets(Shelves(needed.0 & !disputed.lacking().0))
    }
}

fn tree_shelves(slots: &Slots) -> impl Iterator<Item = u8> {
    (0..SHELVES).filter(|&shelf| !COMMON.contains(shelf) && slots.sum(shelf).is_some())
}

fn join<T: DeserializeOwned>(slots: &Slots, shelf: u8, number: u32) -> Option<T> {
    let chunks = slots.carried(shelf).filter(|slot| slot.written == number);
    codec::decode(&Vec::from_iter(chunks.flat_map(|slot| slot.data))).ok()
}
