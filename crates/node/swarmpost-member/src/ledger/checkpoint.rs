//! What a ledger has learned since its last batch, less the heads. With it, a restart need not read that log again.

use serde::{Deserialize, Serialize};
use swarmpost_wire::mail::ItemId;

use super::keys::Generation;
use super::mailbox::Lapses;
use super::saving::tally;
use super::{Dropped, Header, Ledger, Mailbox, Place, Saved, Slot};
use crate::command::{LANES, Lanes};

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    /// The batch that it follows.
    base: (Generation, Saved),
    header: Header,
    /// In the order of their places, each with the slots that the index lacks.
    mailboxes: Vec<(Mailbox, Lapses, Lanes<Vec<Slot>>)>,
    ids: Vec<((u32, ItemId), Place)>,
    /// Of each of those mailboxes. It is stored after all of the file's checkpoints.
    #[serde(skip)]
    pub dropped: Vec<Dropped>,
}

impl Ledger {
    /// `None` if it has had no batch, or none since lost mail came back. The last one must have been written.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let changed =
            Vec::from_iter(self.mailboxes.awake().map(|(_, it)| it).filter(|it| it.changed)).into_iter();
        let with_slots = |mailbox: &Mailbox| {
            (
                mailbox.counters(),
                mailbox.lapses.clone(),
                Lanes::from_fn(|lane| mailbox.lanes[lane].recent.clone()),
            )
        };
        Some(Checkpoint {
            base: (self.generation, self.saved.filter(|_| !self.has_unsaved_returns())?),
            header: Header { tally: tally(&self.mailboxes), ..self.header.clone() },
            dropped: changed.clone().map(|mailbox| mailbox.dropped.clone()).collect(),
            mailboxes: changed.map(with_slots).collect(),
            ids: self.recent_ids.iter().map(|(&id, &place)| (id, place)).collect(),
        })
    }

    pub fn is_base_of(&self, checkpoint: &Checkpoint) -> bool {
        Some(checkpoint.base) == self.saved.map(|saved| (self.generation, saved))
    }

    /// Moves a ledger that has just been loaded on to `checkpoint`. Says whether the two add up.
    pub fn resume(&mut self, checkpoint: Checkpoint) -> bool {
        let mut dropped = checkpoint.dropped.into_iter();
        for (mut mailbox, lapses, mut slots) in checkpoint.mailboxes {
            let dropped = dropped.next().unwrap_or_default();
            for lane in LANES {
                mailbox.lanes[lane].recent = std::mem::take(&mut slots[lane]);
            }
            let place = self.mailboxes.wake(mailbox.id);
            self.mailboxes[place] = Mailbox { changed: true, lapses, dropped, ..mailbox };
        }
        (self.header, self.recent_ids) = (checkpoint.header, checkpoint.ids.into_iter().collect());
        tally(&self.mailboxes) == self.header.tally
    }

    /// How many items the index lacks, once its last batch is written.
    pub fn unsaved_items(&self) -> usize {
        self.recent_ids.len()
    }
}
