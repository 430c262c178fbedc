//! The next record of a mailbox, while its slots are being written.

use bytes::Bytes;
use swarmpost_base::{MailboxId, PublicKey, SigningKey, codec};
use swarmpost_wire::held::{Held, Slots};
use swarmpost_wire::record::{
    HISTORY, Record, RecordId, SHELVES, SUMS, ShelfSum, Shelves, SignedRecord, Slot,
};

/// A record lists at least this many ancestors, so it can be put back over any of them.
pub(crate) const ANCESTORS_MIN: u32 = 64;

/// Written slot by slot, and then signed.
pub struct Draft<'a> {
    parent: &'a Held,
    pub(crate) number: u32,
    pub(crate) slots: Slots,
    /// See [`Record::extras`].
    pub extras: Vec<(u8, Bytes)>,
    written: Shelves,
}

impl<'a> Draft<'a> {
    /// Begins the record that follows `parent`.
    pub fn after(parent: &'a Held) -> Self {
        let number = parent.id().number.saturating_add(1);
        Self {
            parent,
            number,
            slots: parent.slots().clone(),
            extras: Vec::new(),
            written: Shelves::default(),
        }
    }

    /// Writes a slot.
    pub fn put(&mut self, shelf: u8, index: u32, data: impl Into<Bytes>) {
        self.written = self.written.with(shelf);
        self.slots.put(Slot { shelf, index, written: self.number, data: data.into() });
    }

    /// The hash of a shelf as it stands.
    pub fn hash(&self, shelf: u8) -> [u8; 32] {
        self.slots.hash(shelf)
    }

    /// Has the record say what a shelf holds, though nothing is written there.
    pub fn restate(&mut self, shelf: u8) {
        self.written = self.written.with(shelf);
    }

    /// Lists the parent with a `note`, and forgets the ancestors before `oldest` that need not be kept.
    pub fn put_history(&mut self, note: &[u8], oldest: u32) {
        self.put_ancestor(self.parent.id(), note);
        self.slots.trim(HISTORY, oldest.min(self.number.saturating_sub(ANCESTORS_MIN)));
    }

    pub(crate) fn put_ancestor(&mut self, id: RecordId, note: &[u8]) {
        self.put(HISTORY, id.number, [&id.tag, note].concat());
    }

    /// Ends it.
    pub fn sign(
        mut self,
        mailbox: &MailboxId,
        admin: &SigningKey,
        reader: PublicKey,
        poster: PublicKey,
        body: Vec<u8>,
    ) -> Held {
        let written = self.written;
        for shelf in (SUMS + 1..SHELVES).filter(|&shelf| written.contains(shelf)) {
            let first = match self.slots.on(shelf).next() {
                Some(slot) if shelf == HISTORY => slot.index,
                Some(_) => 0,
                None => u32::MAX,
            };
            self.put(SUMS, shelf.into(), codec::encode(&ShelfSum { first, hash: self.slots.hash(shelf) }));
        }
        let (number, sums) = (self.number, self.slots.hash(SUMS));
        let extras = self.extras;
        let record = Record { number, reader, poster: Some(poster), sums, body: body.into(), extras };
        let changed = self.slots.since(number - 1, Shelves::ALL);
        self.parent.clone().followed_by(SignedRecord::new(mailbox, record, admin), changed)
    }
}
