//! What an accepted loss does to a log: it cuts off the end, and may blank entries that no copy could read.

use std::sync::Arc;

use bytes::Bytes;
use swarmpost_base::MessageId;
use swarmpost_wire::mail::{Item, ItemId, ItemKind, Lane, Tag};

use super::{Fault, Ledger, Returned, Slot};
use crate::command::{LANES, Mail};
use crate::custody::Custody;
use crate::locks::Recovery;

impl Ledger {
    pub fn custody(&self) -> Option<&Custody> {
        self.header.custody.as_ref()
    }

    pub(super) fn take_custody(&mut self, index: u64, custody: Custody) {
        // No log may hand over what an epoch lost that is no longer listed.
        let since = custody.epochs.listed().iter().map(|epoch| epoch.kept.index()).min().unwrap_or(u64::MAX);
        Arc::make_mut(&mut self.returned).retain(index, |back| back > since);
        self.header.custody = Some(custody);
    }

    pub fn returned(&self) -> &Returned {
        &self.returned
    }

    pub fn recovery(&self) -> &Recovery {
        &self.header.recovery
    }

    /// No mail that this log has ever held is at a later index.
    pub fn last_mail(&self) -> u64 {
        self.header.witness.map_or(0, |(index, _)| index).max(self.header.expired.main)
    }

    pub fn first_blank(&self) -> Option<u64> {
        self.header.first_blank
    }

    pub fn note_blank(&mut self, index: u64) {
        self.header.first_blank.get_or_insert(index);
    }

    /// Says where the log's history begins, to a ledger that has applied nothing yet.
    pub fn begin_in_history(&mut self, first_term: u64) {
        self.first_term = first_term;
    }

    /// Whether it was built before the history began, so that it may know of entries which are now blank.
    pub fn predates_history(&self, first_term: u64) -> bool {
        self.first_term != first_term && self.applied_term() < first_term
    }

    /// A snapshot is ahead of the log that follows it. If that log goes another way, the rest says nothing of new mail.
    pub(super) fn forget_any_lost_future(&mut self, index: u64, term: u64) {
        let (future_term, future_index) = self.header.records_through;
        if term <= future_term || index > future_index {
            return;
        }
        self.header.records_through = (future_term, index - 1);
        Arc::make_mut(&mut self.returned).retain(index, |back| back < index);
        for lane in LANES {
            self.header.expired[lane] = self.header.expired[lane].min(index - 1);
        }
        for (_, mailbox) in self.mailboxes.awake_mut() {
            let main = &mut mailbox.lanes.main;
            (main.forgiven, mailbox.changed) = (main.forgiven.min(main.last), true);
        }
    }

    /// Gives each number that is missing before `mail` to a [`stand_in`], which lives as long as `mail` does.
    pub(super) fn fill_gap_before(&mut self, index: u64, mail: &Mail<'_>) {
        let place = self.mailboxes.wake(mail.mailbox);
        let sequence = &mut self.mailboxes[place].lanes[mail.kind.lane()];
        for number in sequence.last + 1..mail.number {
            let tag = Tag((u64::from_le_bytes(mail.tag.0) ^ number).to_le_bytes());
            sequence.push(Slot {
                index,
                bytes: 0,
                first_part: 0,
                part_bytes: 0,
                tag,
                record: mail.record,
                copy: None,
            });
            sequence.keep_heads(0);
        }
    }

    /// Whether `mail` is a head of which a part was blanked.
    pub(super) fn lacks_part(&self, mail: &Mail<'_>) -> Result<bool, Fault> {
        let (ItemKind::Head { parts: count }, Some(parts)) = (mail.kind, mail.parts) else {
            return Ok(false);
        };
        for part in 0..count {
            let place = self.find(&mail.mailbox, ItemId { id: mail.id, part: Some(part) })?;
            // One from before those is a copy that the head did not claim.
            if place.is_none_or(|place| place.number < parts.first_number) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// What is served for the item with this number, which was given up before `next`. No reader can open it.
pub fn stand_in(number: u64, next: &Mail<'_>) -> Item {
    let id = MessageId((u128::from_le_bytes(next.id.0) ^ u128::from(number)).to_le_bytes());
    let kind = match next.kind.lane() {
        Lane::Main => ItemKind::Head { parts: 0 },
        Lane::Bulk => ItemKind::Part { index: 0 },
    };
    Item { id, kind, body: Bytes::new() }
}
