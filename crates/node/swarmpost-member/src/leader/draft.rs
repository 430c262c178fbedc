//! What a leader has proposed and not yet applied. With the ledger, it is the leader's whole log.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};
use std::ops::RangeInclusive;

use swarmpost_base::{MailboxId, MessageId, codec};
use swarmpost_wire::mail::{Cursor, ItemId, Lane};

use crate::command::{Command, Lanes, Parts, Rules};
use crate::custody::Custody;
use crate::ledger::{self, Lease, Place};

#[derive(Default)]
pub struct Draft {
    /// The log index of the newest proposal.
    pub last_index: u64,
    /// The newest rules proposed in this term.
    pub rules: Option<Rules>,
    /// Likewise.
    pub custody: Option<Custody>,
    /// When a sender last showed a stub of lost mail that is older than the shard's key.
    pub loss_claimed_at: Option<swarmpost_base::Moment>,
    /// The log index of the newest mail proposed in this term.
    pub last_mail: u64,
    /// The furthest expiry proposed in this term.
    pub expired: Lanes<u64>,
    /// The log index of the last stamp or expiry.
    pub last_chore: u64,
    proposed: VecDeque<Proposed>,
    bytes: u64,
    ids: BTreeMap<(MailboxId, ItemId), Place>,
    tails: BTreeMap<MailboxId, Tail>,
    /// What the last entry about each record makes of it, and that entry's log index.
    leases: BTreeMap<MailboxId, (u64, Lease)>,
}

/// An entry that concerns one mailbox.
struct Proposed {
    index: u64,
    mailbox: MailboxId,
    /// The item, and the cursor just after it. `None` for anything but mail.
    item: Option<(ItemId, Cursor)>,
    bytes: u64,
    parts: Option<Parts>,
}

impl Proposed {
    fn is_head(&self) -> bool {
        self.item.is_some_and(|(id, _)| id.part.is_none())
    }

    fn charge(&self) -> u64 {
        if self.is_head() { self.bytes + self.parts.map_or(0, |parts| parts.bytes.into()) } else { 0 }
    }

    fn part_bytes(&self) -> u64 {
        if self.item.is_some() && !self.is_head() { self.bytes } else { 0 }
    }
}

/// What the proposed entries add to one mailbox. Numbers are 0 where they add nothing.
#[derive(Clone, Copy, Default)]
pub struct Tail {
    pub last: Lanes<u64>,
    /// What the heads add to the quota.
    pub charge: u64,
    pub part_bytes: u64,
    pub dropped_parts: u64,
    last_index: u64,
}

impl Draft {
    pub fn note_proposed(&mut self, index: u64, command: &Command<'_>) {
        self.last_index = index;
        match *command {
            Command::Mail(ref mail) => {
                self.last_mail = index;
                let (mailbox, id, bytes) = (mail.mailbox, mail.item_id(), mail.body.len() as u32);
                self.ids.insert((mailbox, id), Place { index, number: mail.number, bytes });
                let item = Some((id, Cursor { number: mail.number, tag: mail.tag }));
                self.push(Proposed { index, mailbox, item, bytes: bytes.into(), parts: mail.parts }).last
                    [mail.kind.lane()] = mail.number;
            }
            Command::Drop { mailbox, through } => {
                let tail = self.push(Proposed { index, mailbox, item: None, bytes: 0, parts: None });
                tail.dropped_parts = tail.dropped_parts.max(through[Lane::Bulk]);
            }
            Command::Put { mailbox, ref put, .. } | Command::Copy { mailbox, ref put, .. } => {
                self.push(Proposed {
                    index,
                    mailbox,
                    item: None,
                    bytes: codec::encoded_len(put) as u64,
                    parts: None,
                });
            }
            Command::Confirm
            | Command::Lapse(_)
            | Command::Note { .. }
            | Command::Served(_)
            | Command::Returned(_)
            | Command::Deposits(_)
            | Command::LocksSettled(_) => {}
            Command::Stamp { .. } => self.last_chore = index,
            Command::Expire(through) => (self.expired, self.last_chore) = (through, index),
            Command::Rules(rules) => self.rules = Some(rules),
            Command::Custody(ref custody) => self.custody = Some(Custody::clone(custody)),
        }
    }

    pub fn note_lease(&mut self, index: u64, mailbox: MailboxId, lease: Lease) {
        self.leases.insert(mailbox, (index, lease));
    }

    pub fn lease(&self, mailbox: &MailboxId) -> Option<&Lease> {
        self.leases.get(mailbox).map(|(_, lease)| lease)
    }

    pub fn leases(&self) -> impl Iterator<Item = (&MailboxId, &Lease)> {
        self.leases.iter().map(|(mailbox, (_, lease))| (mailbox, lease))
    }

    fn push(&mut self, proposed: Proposed) -> &mut Tail {
        let tail = self.tails.entry(proposed.mailbox).or_default();
        tail.charge += proposed.charge();
        tail.part_bytes += proposed.part_bytes();
        self.bytes += proposed.bytes;
        tail.last_index = proposed.index;
        self.proposed.push_back(proposed);
        tail
    }

    /// Forgets what the ledger now holds.
    pub fn note_applied(&mut self, applied: u64) {
        self.leases.retain(|_, (index, _)| *index > applied);
        while let Some(done) = self.proposed.pop_front_if(|proposed| proposed.index <= applied) {
            self.bytes -= done.bytes;
            if let Some((item, _)) = done.item
                && let Entry::Occupied(place) = self.ids.entry((done.mailbox, item))
                && place.get().index == done.index
            {
                place.remove();
            }
            if let Entry::Occupied(mut tail) = self.tails.entry(done.mailbox) {
                tail.get_mut().charge -= done.charge();
                tail.get_mut().part_bytes -= done.part_bytes();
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

    pub fn heads_among(
        &self,
        mailbox: &MailboxId,
        ids: &RangeInclusive<MessageId>,
    ) -> Vec<(MessageId, Place)> {
        ledger::heads_among(&self.ids, *mailbox, ids).collect()
    }

    /// Whether `cursor` is that of a proposed head. A follower may apply one before its leader does.
    pub fn has_head(&self, mailbox: &MailboxId, cursor: Cursor) -> bool {
        let mut heads =
            self.proposed.iter().filter(|proposed| proposed.mailbox == *mailbox && proposed.is_head());
        heads.any(|head| head.item.is_some_and(|(_, after)| after == cursor))
    }

    pub fn tail(&self, mailbox: &MailboxId) -> Option<Tail> {
        self.tails.get(mailbox).copied()
    }

    /// The parts that proposed heads need.
    pub fn claimed_parts(&self) -> impl Iterator<Item = (MailboxId, Parts)> {
        self.proposed.iter().filter_map(|proposed| Some((proposed.mailbox, proposed.parts?)))
    }
}
