//! How a head comes by its parts.
//!
//! An upload may take many visits, and the owner may drop the bulk lane meanwhile. Neither undoes a part, since it stays
//! in the log until it expires. The leader appends such parts again from there. If a head claimed them where they lie, all
//! later mail would stay on the disk for as long as that head.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{MailboxId, MessageId, Moment, limits::PART_GRACE};
use swarmpost_wire::mail::{Item, ItemId, Refusal};

use super::Desk;
use super::judge::Stop;
use crate::command::{Command, Parts};
use crate::ledger::{Fault, Place};

/// One request renews no more than 4 MiB, since they are read on the node's thread. Its retry goes on from there.
const RENEWALS_MAX: usize = 128;
const RETRY_AFTER_MS: u32 = 100;
/// For this long a drop spares the parts that wait for such a retry.
const RETRY_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Renewals {
    /// Until when each mailbox has a head whose parts are half renewed.
    unfinished: BTreeMap<MailboxId, Moment>,
    /// The log indexes of parts that could not be read, which their sender must be asked for.
    unreadable: BTreeSet<u64>,
}

impl Renewals {
    pub fn is_under_way(&self, now: Moment, mailbox: &MailboxId) -> bool {
        self.unfinished.get(mailbox).is_some_and(|&until| now < until)
    }
}

impl Desk<'_> {
    /// Where a part is, if it need not be sent again.
    pub(super) fn kept_part(&self, mailbox: &MailboxId, part: ItemId) -> Result<Option<Place>, Fault> {
        let expired = self.ledger.expired().bulk.max(self.leader.draft.expired.bulk);
        let is_readable = |place: &Place| !self.leader.renewals.unreadable.contains(&place.index);
        Ok(self.find(mailbox, part)?.filter(|place| place.index > expired && is_readable(place)))
    }

    /// Whether a head may claim a part where it lies: it has not been dropped, and is less than a day old.
    pub(super) fn is_claimable(&self, mailbox: &MailboxId, place: &Place) -> bool {
        let gone = self.ledger.mailbox(mailbox).map_or(0, |mailbox| mailbox.lanes.bulk.gone);
        let dropping = self.leader.draft.tail(mailbox).map_or(0, |tail| tail.dropped_parts);
        let stored_by = self.ledger.calendar().stored_by(place.index);
        place.number > gone.max(dropping) && stored_by.is_none_or(|at| self.time() - at <= PART_GRACE)
    }

    /// Finds all `count` parts of a head.
    pub(super) fn find_parts(
        &self,
        mailbox: &MailboxId,
        id: MessageId,
        count: u16,
    ) -> Result<Vec<Place>, Stop> {
        let find = |index| {
            Ok(self.kept_part(mailbox, ItemId { id, part: Some(index) })?.ok_or(Refusal::PartsMissing)?)
        };
        (0..count).map(find).collect()
    }

    /// Renews those of a head's parts that it may not claim where they lie, and says where all of them then are.
    pub(super) fn claim_parts(
        &mut self,
        mailbox: &MailboxId,
        id: MessageId,
        mut places: Vec<Place>,
    ) -> Result<Option<Parts>, Stop> {
        let mut renewed = 0;
        for (place, index) in places.iter_mut().zip(0..) {
            if self.is_claimable(mailbox, place) {
                continue;
            }
            if renewed == RENEWALS_MAX {
                let (now, unfinished) = (self.now.moment, &mut self.leader.renewals.unfinished);
                unfinished.retain(|_, until| now < *until);
                unfinished.insert(*mailbox, now + RETRY_WAIT);
                return Err(Refusal::Busy { retry_after_ms: RETRY_AFTER_MS }.into());
            }
            let Some(part) = self.read_item(mailbox, ItemId { id, part: Some(index) }, place) else {
                self.leader.renewals.unreadable.insert(place.index);
                return Err(Refusal::PartsMissing.into());
            };
            *place = self.store(mailbox, &part)?;
            renewed += 1;
        }
        let parts = places.iter().map(|&Place { index, number, bytes }| Parts {
            first_index: index,
            first_number: number,
            last_number: number,
            bytes,
        });
        Ok(parts.reduce(|all, next| Parts {
            first_index: all.first_index.min(next.first_index),
            first_number: all.first_number.min(next.first_number),
            last_number: all.last_number.max(next.last_number),
            bytes: all.bytes.saturating_add(next.bytes),
        }))
    }

    pub(super) fn read_item(&mut self, mailbox: &MailboxId, item: ItemId, place: &Place) -> Option<Item> {
        let entry = self.replicas.entries(self.shard, place.index, place.index, 0).ok()?.pop()?;
        let Command::Mail(mail) = Command::decode(&entry.data).ok()? else { return None };
        (mail.mailbox == *mailbox && mail.item_id() == item).then(|| mail.item(&entry.data))
    }
}
