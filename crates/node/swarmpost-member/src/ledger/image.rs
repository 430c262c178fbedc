//! A whole ledger apart from its index, for a member that cannot build its own from the log.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_wire::mail::Item;

use super::keys::Generation;
use super::mailbox::Lapses;
use super::{Dropped, Fault, Header, Ids, Ledger, Mailbox, Returned, Slot};
use crate::command::{LANES, Lanes};
use crate::index::Index;

/// Heads whose entries are damaged, by log index. Only files of heads have them.
pub type Rescued = BTreeMap<u64, Item>;

/// A stand-in has the log index of the head that follows it, and no body.
pub fn rescued_head<'a>(rescued: &'a Rescued, slot: &Slot) -> Option<&'a Item> {
    rescued.get(&slot.index).filter(|head| head.body.len() == slot.bytes as usize)
}

#[derive(Serialize, Deserialize)]
pub struct Image {
    header: Header,
    /// In the order of their places, each with all its slots.
    mailboxes: Vec<(Mailbox, Lapses, Dropped, Lanes<Vec<Slot>>)>,
    ids: Ids,
    rescued: Rescued,
    returned: Returned,
}

impl Image {
    /// The log index and term that it has reached.
    pub fn position(&self) -> (u64, u64) {
        (self.header.applied, self.header.applied_term)
    }

    /// Takes the heads that another peer's image has rescued.
    pub fn add_heads(&mut self, other: Self) {
        self.rescued.extend(other.rescued);
    }

    /// Whether it has the head in each of the `damaged` entries, which are sorted.
    pub fn has_heads_of(&self, damaged: &[u64]) -> bool {
        let slots = self.mailboxes.iter().flat_map(|(.., slots)| &slots.main);
        slots
            .filter(|slot| damaged.binary_search(&slot.index).is_ok())
            .all(|slot| self.rescued.contains_key(&slot.index))
    }
}

impl Ledger {
    /// A job that makes an image of the ledger as it is now, with any heads of the `damaged` entries, which are sorted.
    pub fn image(&self, damaged: Vec<u64>) -> impl FnOnce() -> Result<Image, Fault> + Send + use<> {
        let placed = self.mailboxes.all().filter_map(|mailbox| self.mailboxes.get(&mailbox.id));
        let all = BTreeMap::from_iter(
            placed.map(|(place, mailbox)| (place, (self.filed_at(place, &mailbox), mailbox.into_owned()))),
        );
        let mut ids = Ids::clone(&self.saving_ids);
        ids.extend(&self.recent_ids);
        let (header, rescued, returned) =
            (self.header.clone(), self.rescued.clone(), Returned::clone(&self.returned));
        let mut image = Image { header, mailboxes: Vec::new(), ids, rescued, returned };
        let has_rows = self.was_ever_saved();
        move || {
            for (place, (filed, mailbox)) in all {
                let mut slots = Lanes::<Vec<Slot>>::default();
                for lane in LANES {
                    filed.walk(lane, mailbox.lanes[lane].gone, |_, slot| {
                        slots[lane].push(slot);
                        true
                    })?;
                    slots[lane].extend(&mailbox.lanes[lane].recent);
                }
                for (item, at) in if has_rows { filed.ids()? } else { Vec::new() } {
                    // A later batch may have been written meanwhile.
                    if at.index <= image.header.applied {
                        image.ids.entry((place, item)).or_insert(at);
                    }
                }
                let mut in_memory = mailbox.lanes.main.heads.iter().rev();
                for (number, &slot) in (1..=mailbox.lanes.main.last).rev().zip(slots.main.iter().rev()) {
                    let head = in_memory.next();
                    if damaged.binary_search(&slot.index).is_ok() {
                        let head =
                            head.cloned().or_else(|| filed.heads(&mailbox.id, &[(number, slot)]).pop()?);
                        image.rescued.extend(head.map(|head| (slot.index, head)));
                    }
                }
                image.mailboxes.push((mailbox.counters(), mailbox.lapses, mailbox.dropped, slots));
            }
            Ok(image)
        }
    }

    /// All of it is in memory until its first batch. The caller must check it against the log.
    pub fn from_image(index: Arc<dyn Index>, generation: Generation, image: Image) -> Result<Self, Fault> {
        let mut mailboxes = Vec::new();
        for (mut mailbox, lapses, dropped, mut slots) in image.mailboxes {
            for lane in LANES {
                let sequence = &mut mailbox.lanes[lane];
                let before = sequence.last.checked_sub(slots[lane].len() as u64).ok_or(Fault::Mismatch)?;
                if !(before..=sequence.last).contains(&sequence.gone) {
                    return Err(Fault::Mismatch);
                }
                sequence.recent = std::mem::take(&mut slots[lane]);
            }
            mailboxes.push(Mailbox { changed: true, lapses, dropped, ..mailbox });
        }
        let (recent_ids, rescued, returned) = (image.ids, image.rescued, Arc::new(image.returned));
        Ok(Self { recent_ids, rescued, returned, ..Self::new(index, generation, image.header, mailboxes) })
    }
}
