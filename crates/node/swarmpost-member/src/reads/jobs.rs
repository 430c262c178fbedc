//! The jobs that read for a stream what memory lacks.
//!
//! A job only fills the cache, with facts that cannot change under their key. The stream then starts its reply afresh, so
//! a drop, an expiry or a new record during the read is judged as at any other time.

use std::collections::BTreeMap;

use bytes::Bytes;
use swarmpost_base::{MailboxId, Moment, ShardId};
use swarmpost_wire::mail::{Item, ItemId, Lane};

use super::cache::{Body, Cache, IdKey, Key};
use super::source::{Source, Stored};
use crate::command::{Command, Lanes};
use crate::ledger::keys::Generation;
use crate::ledger::{Fault, Place, Slot, stand_in};
use crate::shards::Shards;

/// What one job reads ahead. With their framing, these heads make one operation of a disk, and these parts two.
const JOB_BYTES: Lanes<u32> = Lanes { main: 120 * 1024, bulk: 192 * 1024 };
const JOB_SLOTS_MAX: u64 = 256;
/// Each may take a read of its own.
const JOB_ENTRIES_MAX: usize = 32;

/// What a stream cannot go on without, followed by what it will need next.
pub enum Want {
    /// The slots with these numbers.
    Slots(Lane, u64, u64),
    /// The heads with these numbers, of which the first's slot is known.
    Heads(u64, u64),
    /// Where these parts are.
    Places(Vec<ItemId>),
    /// These parts.
    Parts(Vec<Stored>),
}

impl Want {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Slots(lane, ..) => *lane,
            Self::Heads(..) => Lane::Main,
            Self::Places(_) | Self::Parts(_) => Lane::Bulk,
        }
    }
}

pub type Read = Box<dyn FnOnce() -> Found + Send>;

pub enum Found {
    Slots(Vec<(Key, Slot)>),
    Places(Vec<(IdKey, Option<Place>)>),
    Bodies(Vec<(Key, Body)>),
    /// The index failed, perhaps only because this item has gone since.
    Fault(Generation, Fault, Option<(MailboxId, Lane, u64)>),
}

impl Found {
    /// Says whether the shard's ledger can still be trusted.
    pub fn keep(self, now: Moment, shard: ShardId, shards: &mut Shards, cache: &mut Cache) -> bool {
        match self {
            Self::Slots(slots) => cache.slots.extend(slots),
            Self::Places(places) => places.into_iter().for_each(|(key, at)| cache.places.insert(key, at, 1)),
            Self::Bodies(bodies) => cache.bodies.extend(bodies),
            Self::Fault(generation, fault, item) => {
                let ledger = shards.held.get(&shard).and_then(|shard| shard.ledger.as_ref());
                let Some(ledger) = ledger.filter(|ledger| ledger.generation() == generation) else {
                    return false;
                };
                if item.is_none_or(|(mailbox, lane, number)| number > ledger.gone(&mailbox, lane)) {
                    shards.recover(now, shard, &fault);
                    return false;
                }
            }
        }
        true
    }
}

impl Source<'_> {
    /// `None` if the copy has gone.
    pub fn job(&self, want: Want) -> Option<Read> {
        match want {
            Want::Slots(lane, from, through) => self.read_slots(lane, from, through),
            Want::Places(parts) => self.read_places(parts),
            Want::Parts(parts) => self.read_entries(&self.worth_reading(parts.into_iter())),
            Want::Heads(from, through) => {
                let lane = Lane::Main;
                let slots =
                    (from..=through).map_while(|number| Some((number, self.known_slot(lane, number)?)));
                let items =
                    self.worth_reading(slots.map(|(number, slot)| Stored::in_slot(lane, number, slot)));
                let copied = self.side_by_side(&items);
                if !copied.is_empty() {
                    return self.read_heads(copied);
                }
                // A later one may be sound only in its file.
                let uncopied = items.chunks(1).take_while(|item| self.side_by_side(item).is_empty()).count();
                self.read_entries(&items[..uncopied])
            }
        }
    }

    /// The first of `items`, and those that follow it while they are not in memory and fit in a job.
    fn worth_reading(&self, items: impl Iterator<Item = Stored>) -> Vec<Stored> {
        let mut bytes = 0;
        let fits = |(place, item): &(usize, Stored)| {
            bytes += item.bytes;
            *place == 0
                || (bytes <= JOB_BYTES[item.lane] && *place < JOB_SLOTS_MAX as usize && !self.has_read(item))
        };
        items.enumerate().take_while(fits).map(|(_, item)| item).collect()
    }

    fn read_slots(&self, lane: Lane, from: u64, through: u64) -> Option<Read> {
        let (filed, generation, mailbox) =
            (self.ledger.filed(self.mailbox)?, self.ledger.generation(), *self.mailbox);
        let through = through.min(from + JOB_SLOTS_MAX - 1);
        Some(Box::new(move || {
            let mut slots = Vec::new();
            let walked = filed.walk(lane, from - 1, |number, slot| {
                slots.push((Key::new(generation, &mailbox, lane, number), slot));
                number < through
            });
            match walked {
                Err(fault) if slots.is_empty() => {
                    Found::Fault(generation, fault, Some((mailbox, lane, from)))
                }
                _ => Found::Slots(slots),
            }
        }))
    }

    fn read_places(&self, parts: Vec<ItemId>) -> Option<Read> {
        let (filed, generation, mailbox) =
            (self.ledger.filed(self.mailbox)?, self.ledger.generation(), *self.mailbox);
        let saved = self.ledger.saved()?;
        Some(Box::new(move || {
            let find = |part| Ok(((generation, saved, mailbox, part), filed.find(part)?));
            match parts.into_iter().map(find).collect() {
                Ok(places) => Found::Places(places),
                Err(fault) => Found::Fault(generation, fault, None),
            }
        }))
    }

    /// The first of `items` that one read of a file of heads would yield.
    fn side_by_side(&self, items: &[Stored]) -> Vec<(u64, Slot)> {
        let mut next = None;
        let follows = |item: &Stored| {
            let slot = self.known_slot(item.lane, item.number)?;
            let copy = slot.copy.filter(|_| self.cache.bodies.get(&self.key(item)).is_none())?;
            next.replace(copy.after(&slot)).is_none_or(|next| next == copy).then_some((item.number, slot))
        };
        items.iter().map_while(follows).collect()
    }

    fn read_heads(&self, slots: Vec<(u64, Slot)>) -> Option<Read> {
        let (filed, generation, mailbox) =
            (self.ledger.filed(self.mailbox)?, self.ledger.generation(), *self.mailbox);
        Some(Box::new(move || {
            let keys = slots.iter().map(|&(number, _)| Key::new(generation, &mailbox, Lane::Main, number));
            let heads = filed
                .heads(&mailbox, &slots)
                .into_iter()
                .map(|head| head.map_or(Body::OnlyInLog, Body::Read));
            Found::Bodies(keys.zip(heads).collect())
        }))
    }

    fn read_entries(&self, items: &[Stored]) -> Option<Read> {
        let items = items.iter().take(JOB_ENTRIES_MAX);
        let items = BTreeMap::from_iter(items.map(|item| ((item.index, self.key(item)), *item)));
        let reading = self.replicas.log(self.shard)?.reading(items.keys().map(|(index, _)| *index));
        let mailbox = *self.mailbox;
        Some(Box::new(move || {
            let entries =
                BTreeMap::from_iter(reading.run().into_iter().map(|entry| (entry.index, entry.data)));
            let body = |((index, key), stored)| {
                let item = entries.get(&index).and_then(|entry| item_in(entry, &mailbox, &stored));
                // A copy, since the body is a slice that keeps a larger buffer alive.
                let item = item.map(|item| Item { body: Bytes::copy_from_slice(&item.body), ..item });
                (key, item.map_or(Body::InDoubt, Body::Read))
            };
            Found::Bodies(items.into_iter().map(body).collect())
        }))
    }
}

/// The item in a log's entry, if it is the one that the index said it is.
pub fn item_in(entry: &Bytes, mailbox: &MailboxId, stored: &Stored) -> Option<Item> {
    let Ok(Command::Mail(mail)) = Command::decode(entry) else { return None };
    if (&mail.mailbox, mail.kind.lane()) != (mailbox, stored.lane) {
        None
    } else if mail.number == stored.number {
        Some(mail.item(entry))
    } else {
        (stored.bytes == 0 && stored.number < mail.number).then(|| stand_in(stored.number, &mail))
    }
}
