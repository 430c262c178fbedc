//! Mailboxes' records. They are held in memory, and outlive the log in its snapshot.

use std::{borrow::Cow, sync::LazyLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::IS_BOOK;

use super::Ledger;
use crate::clock::ShardTime;
use crate::locks::with_deposits;

/// A mailbox's record, and its terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lease {
    pub held: Held,
    /// Its share of the shard's room for records.
    pub reserved: u64,
    pub renewed: ShardTime,
}

impl Ledger {
    pub fn lease(&self, mailbox: &MailboxId) -> Option<&Lease> {
        self.awake(mailbox)?.lease.as_deref()
    }

    pub fn leases(&self) -> impl Iterator<Item = (MailboxId, &Lease)> {
        self.mailboxes.awake().filter_map(|(_, mailbox)| Some((mailbox.id, mailbox.lease.as_deref()?)))
    }

    /// The mailboxes whose records are organisations' books.
    pub fn books(&self) -> impl Iterator<Item = MailboxId> {
        let is_book = |lease: &Lease| lease.held.record().is_some_and(|record| record.has_extra(IS_BOOK));
        self.leases().filter(move |(_, lease)| is_book(lease)).map(|(mailbox, _)| mailbox)
    }

    /// A mailbox's record, which is blank if it has none.
    pub fn held(&self, mailbox: &MailboxId) -> &Held {
        static NONE: LazyLock<Held> = LazyLock::new(Held::default);
        self.lease(mailbox).map_or(&NONE, |lease| &lease.held)
    }

    /// The room that all records have reserved.
    pub fn reserved(&self) -> u64 {
        self.header.reserved
    }

    /// Hears of an entry that changes a record. Returns whether the snapshot lacks it.
    pub(super) fn note_record_entry(&mut self, index: u64, term: u64, at: Option<ShardTime>) -> bool {
        at.into_iter().for_each(|at| self.header.calendar.note_time(at));
        // So that the entry leaves the log in its turn, as mail does.
        self.header.calendar.note_item(index, None);
        (term, index) > self.header.records_through
    }

    pub(super) fn set_note(&mut self, mailbox: MailboxId, note: Bytes) {
        let place = self.mailboxes.wake(mailbox);
        let mailbox = &mut self.mailboxes[place];
        // An accepted loss may have blanked the record's own entry.
        if let Some(lease) = &mut mailbox.lease {
            lease.held.set_note(note);
            mailbox.changed = true;
        }
    }

    pub(super) fn put(&mut self, mailbox: MailboxId, reserved: u64, change: impl FnOnce(&mut Held)) {
        let place = self.mailboxes.wake(mailbox);
        let mailbox = &mut self.mailboxes[place];
        let lease = mailbox.lease.get_or_insert_default();
        let old_poster = poster(&lease.held);
        change(&mut lease.held);
        let (deposits, custody) = (&mut self.header.recovery.deposits, self.header.custody.as_ref());
        if deposits.of(&mailbox.id).next().is_some()
            && matches!(
                with_deposits(&mailbox.id, &lease.held, deposits.of(&mailbox.id), custody),
                Cow::Borrowed(_)
            )
        {
            deposits.forget(&mailbox.id);
        }
        self.header.reserved = self.header.reserved + reserved - lease.reserved;
        (lease.reserved, lease.renewed) = (reserved, self.header.calendar.time());
        // Whoever filled the mailbox may just have been shut out, and the others must be able to go on.
        if poster(&lease.held) != old_poster {
            mailbox.forgive();
        }
        mailbox.changed = true;
    }

    pub(super) fn lapse(&mut self, mailbox: MailboxId) {
        let place = self.mailboxes.wake(mailbox);
        let mailbox = &mut self.mailboxes[place];
        self.header.reserved -= mailbox.lease.take().map_or(0, |lease| lease.reserved);
        mailbox.changed = true;
    }
}

fn poster(held: &Held) -> Option<PublicKey> {
    held.record()?.record.poster
}
