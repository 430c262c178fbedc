//! The layout of the index.
//!
//! Every key starts with the generation of the ledger that wrote it. A ledger that is rebuilt takes a new generation, so
//! nothing has to be deleted first. The value of a slots row or an ID row starts with the newest log index that it concerns.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, codec};
use swarmpost_wire::mail::{ItemId, Lane};

use crate::index::Obsolete;

/// One build of one shard's ledger, numbered from 1 within an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// The row that says which generation each shard has.
pub const CATALOG: [u8; 4] = [0; 4];

const HEADER: u8 = 0;
const MAILBOX: u8 = 1;
const SLOTS: u8 = 2;
const ID: u8 = 3;
const RETURNED: u8 = 4;
/// A generation, a kind and a mailbox.
const PREFIX_BYTES: usize = 4 + 1 + 4;

/// Mailboxes are named by their place in the ledger's table, which is shorter than their key.
impl Generation {
    pub fn header_key(self) -> Vec<u8> {
        [&self.0.to_be_bytes()[..], &[HEADER]].concat()
    }

    /// Of a row that nobody reads, between the header and the mailboxes.
    pub fn spacer_key(self) -> Vec<u8> {
        self.key(HEADER, 0, &[], &[])
    }

    pub fn mailbox_key(self, mailbox: u32) -> Vec<u8> {
        self.key(MAILBOX, mailbox, &[], &[])
    }

    /// A run of slots is filed under its last number, so that a scan from any number starts at the run that holds it.
    pub fn slots_key(self, mailbox: u32, lane: Lane, last_number: u64) -> Vec<u8> {
        self.key(SLOTS, mailbox, &[lane as u8], &last_number.to_be_bytes())
    }

    pub fn id_key(self, mailbox: u32, item: ItemId) -> Vec<u8> {
        match item.part {
            None => self.key(ID, mailbox, &item.id.0, &[]),
            Some(part) => self.key(ID, mailbox, &item.id.0, &part.to_be_bytes()),
        }
    }

    pub fn returned_key(self) -> Vec<u8> {
        self.key(RETURNED, 0, &[], &[])
    }

    fn key(self, kind: u8, mailbox: u32, first: &[u8], second: &[u8]) -> Vec<u8> {
        [&self.0.to_be_bytes()[..], &[kind], &mailbox.to_be_bytes(), first, second].concat()
    }
}

/// The number in a key made by [`Generation::slots_key`].
pub fn last_number(slots_key: &[u8]) -> Option<u64> {
    slots_key.last_chunk().copied().map(u64::from_be_bytes)
}

/// The item in a key made by [`Generation::id_key`].
pub fn item_id(id_key: &[u8]) -> Option<ItemId> {
    let (id, part) = id_key.get(PREFIX_BYTES..)?.split_first_chunk()?;
    Some(ItemId { id: MessageId(*id), part: part.first_chunk().copied().map(u16::from_be_bytes) })
}

/// Rows are obsolete if their generation is before `next` and not `live`, or if they concern only entries up to the log
/// index that `live` gives for it.
pub fn obsolete(live: BTreeMap<Generation, u64>, next: Generation) -> Obsolete {
    Arc::new(move |key, value| {
        let Some((generation, [kind, ..])) = key.split_first_chunk() else { return false };
        let generation = Generation(u32::from_be_bytes(*generation));
        match live.get(&generation) {
            None => generation < next,
            Some(&expired) => {
                matches!(*kind, SLOTS | ID)
                    && codec::decode_prefix::<u64>(value).is_ok_and(|(index, _)| index <= expired)
            }
        }
    })
}
