//! What a leader has proposed and not yet applied. With the ledger, it is the leader's whole log.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use swarmpost_base::MailboxId;
use swarmpost_wire::mail::{ItemId, Lane};

use crate::ledger::Place;
use crate::record::{Lanes, Parts, Record, Rules};

#[derive(Default)]
pub struct Draft {
    /// The log index of the newest proposal.
    pub last_index: u64,
    /// The newest rules proposed in this term.
    pub rules: Option<Rules>,
    /// The furthest expiry proposed in this term.
    pub expired: Lanes<u64>,
    /// The log index of the last stamp or expiry.
    pub last_chore: u64,
    proposed: VecDeque<Proposed>,
    bytes: u64,
    ids: BTreeMap<(MailboxId, ItemId), Place>,
    tails: BTreeMap<MailboxId, Tail>,
}

/// An entry that concerns one mailbox.
struct Proposed {
    index: u64,
    mailbox: MailboxId,
    /// `None` for a drop.
    item: Option<ItemId>,
    bytes: u64,
    parts: Option<Parts>,
}

/// What the proposed entries add to one mailbox. Numbers are 0 where they add nothing.
#[derive(Clone, Copy, Default)]
pub struct Tail {
    pub last: Lanes<u64>,
    pub bytes: u64,
    pub dropped_parts: u64,
    last_index: u64,
}

impl Draft {
    pub fn note_proposed(&mut self, index: u64, record: &Record<'_>) {
        self.last_index = index;
        match *record {
            Record::Mail(ref mail) => {
                let (mailbox, item, bytes) = (mail.mailbox, mail.item_id(), mail.body.len() as u64);
                self.ids.insert((mailbox, item), Place { index, number: mail.number });
                self.push(Proposed { index, mailbox, item: Some(item), bytes, parts: mail.parts }).last
                    [mail.kind.lane()] = mail.number;
            }
            Record::Drop { mailbox, through } => {
                let tail = self.push(Proposed { index, mailbox, item: None, bytes: 0, parts: None });
                tail.dropped_parts = tail.dropped_parts.max(through[Lane::Bulk]);
            }
            Record::Confirm => {}
            Record::Stamp { .. } => self.last_chore = index,
            Record::Expire(through) => (self.expired, self.last_chore) = (through, index),
            Record::Rules(rules) => self.rules = Some(rules),
        }
    }

    fn push(&mut self, proposed: Proposed) -> &mut Tail {
        let tail = self.tails.entry(proposed.mailbox).or_default();
        tail.bytes += proposed.bytes;
        self.bytes += proposed.bytes;
        tail.last_index = proposed.index;
        self.proposed.push_back(proposed);
        tail
    }

    /// Forgets what the ledger now holds.
    pub fn note_applied(&mut self, applied: u64) {
        while let Some(done) = self.proposed.pop_front_if(|proposed| proposed.index <= applied) {
            self.bytes -= done.bytes;
            if let Some(item) = done.item
                && let Entry::Occupied(place) = self.ids.entry((done.mailbox, item))
                && place.get().index == done.index
            {
                place.remove();
            }
            if let Entry::Occupied(mut tail) = self.tails.entry(done.mailbox) {
                tail.get_mut().bytes -= done.bytes;
                if tail.get().last_index == done.index {
                    tail.remove();
                }
            }
        }
    }

    pub fn len(&self) -> usize {
        self.proposed.len()
    }

    /// The size of the bodies proposed.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn find(&self, mailbox: &MailboxId, item: ItemId) -> Option<Place> {
        self.ids.get(&(*mailbox, item)).copied()
    }

    pub fn tail(&self, mailbox: &MailboxId) -> Option<Tail> {
        self.tails.get(mailbox).copied()
    }

    /// The parts that proposed heads need.
    pub fn claimed_parts(&self) -> impl Iterator<Item = (MailboxId, Parts)> {
        self.proposed.iter().filter_map(|proposed| Some((proposed.mailbox, proposed.parts?)))
    }
}
