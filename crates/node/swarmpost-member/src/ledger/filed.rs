//! What the index holds of one mailbox. Every call here may wait for the disk, and may be made from a job.

use std::{ops::RangeInclusive, sync::Arc};

use swarmpost_base::{MailboxId, MessageId, codec};
use swarmpost_wire::mail::{Item, ItemId, Lane};

use super::keys::{self, Generation};
use super::{Fault, Place, Slot, heads, saving};
use crate::command::Lanes;
use crate::index::Index;

pub struct Filed {
    pub(super) index: Arc<dyn Index>,
    pub(super) generation: Generation,
    /// The mailbox's place in the ledger's table.
    pub(super) place: u32,
    /// The number of each lane's last slot in the index.
    pub(super) last: Lanes<u64>,
}

impl Filed {
    pub fn find(&self, item: ItemId) -> Result<Option<Place>, Fault> {
        let row = self.index.get(&self.generation.id_key(self.place, item))?;
        Ok(row.map(|value| codec::decode(&value)).transpose()?)
    }

    /// Where every item is.
    pub fn ids(&self) -> Result<Vec<(ItemId, Place)>, Fault> {
        let [from, through] = [(0, None), (u8::MAX, Some(u16::MAX))].map(|(byte, part)| {
            self.generation.id_key(self.place, ItemId { id: MessageId([byte; 16]), part })
        });
        let mut rows = Vec::new();
        self.index.scan(&from[..]..=&through[..], &mut |key, value| {
            rows.push(keys::item_id(key).zip(codec::decode(value).ok()));
            true
        })?;
        rows.into_iter().collect::<Option<_>>().ok_or(Fault::Mismatch)
    }

    /// The heads whose IDs are among these.
    pub fn heads_among(&self, ids: &RangeInclusive<MessageId>) -> Result<Vec<(MessageId, Place)>, Fault> {
        let [from, through] =
            [ids.start(), ids.end()].map(|&id| self.generation.id_key(self.place, ItemId { id, part: None }));
        let mut rows = Vec::new();
        self.index.scan(&from[..]..=&through[..], &mut |key, value| {
            // A part's key is longer.
            let id = key.last_chunk().filter(|_| key.len() == from.len());
            rows.extend(id.map(|id| codec::decode(value).map(|place| (MessageId(*id), place))));
            true
        })?;
        Ok(rows.into_iter().collect::<Result<_, _>>()?)
    }

    /// The heads in `slots`, with their numbers, whose copies must lie side by side. They take one read.
    pub fn heads(&self, mailbox: &MailboxId, slots: &[(u64, Slot)]) -> Vec<Option<Item>> {
        let read = || {
            let ((_, first), (_, last)) = (slots.first()?, slots.last()?);
            let (start, end) = (first.copy?, last.copy?.after(last));
            let name = heads::file_name(self.generation, start.file);
            Some((start.offset, self.index.read_file(&name, start.offset..end.offset).ok()?.into()))
        };
        let (start, bytes) = read().unwrap_or_default();
        let head = |(number, slot): &(u64, Slot)| {
            heads::decode(mailbox, *number, slot, &bytes, (slot.copy?.offset - start) as usize)
        };
        slots.iter().map(head).collect()
    }

    /// Shows `visit` the slots after number `after`, until it returns `false`. Says whether it wants more.
    ///
    /// Rows go once their items have expired, so a fault says nothing if the first item has gone since.
    pub fn walk(
        &self,
        lane: Lane,
        after: u64,
        mut visit: impl FnMut(u64, Slot) -> bool,
    ) -> Result<bool, Fault> {
        let (last, mut passed, mut wanted) = (self.last[lane], after, true);
        if passed >= last {
            return Ok(true);
        }
        let [from, through] =
            [passed + 1, u64::MAX].map(|end| self.generation.slots_key(self.place, lane, end));
        self.index.scan(&from[..]..=&through[..], &mut |key, value| {
            let Some(run) = saving::slots_after(key, value, passed) else { return false };
            for slot in run {
                passed += 1;
                wanted = visit(passed, slot);
                if !wanted || passed == last {
                    return false;
                }
            }
            true
        })?;
        // A row that is missing must never look like mail that is not there.
        if wanted && passed < last { Err(Fault::Mismatch) } else { Ok(wanted) }
    }
}
