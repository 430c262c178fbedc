//! The leader's decisions on sends, probes and drops.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{
    MailboxId, MessageId,
    limits::{MESSAGE_BYTES_MAX, PART_BYTES_MAX},
};
use swarmpost_wire::held::RecordError;
use swarmpost_wire::mail::{
    Cursor, Found, Item, ItemId, ItemKind, Lane, NotSaved, Refusal, Reply, Room, Sought, Tag,
};

use super::{Desk, Origin, Verdict};
use crate::command::{Command, Lanes, Mail};
use crate::ledger::{Fault, Place};

/// A drop that leaves more heads than this behind frees no parts, rather than look at them all.
const DROP_SURVEY_MAX: u64 = 100_000;
/// Looking at more heads than this costs more than the request does. A shard does it at this pace, after a burst of two of the
/// longest, and a drop that comes sooner leaves its parts to a later one.
const FREE_SURVEY_MAX: u64 = 256;
const SURVEY_TIME_PER_HEAD: Duration = Duration::from_micros(100);
const SURVEY_DEBT_MAX: Duration = Duration::from_secs(10);
/// The unclaimed parts that a mailbox takes in a day, however small its quota.
const UNCLAIMED_BYTES_MIN: u64 = 10 * MESSAGE_BYTES_MAX as u64;

/// When mail that is handed over was first saved.
#[derive(Clone, Copy)]
pub(super) enum FirstSaved {
    BeforeLoss(swarmpost_base::WallTime),
    /// After the shard had gone on without its swarm, which knew of no removal since. So readers judge it as new mail.
    WhileCutOff(swarmpost_base::WallTime),
}

/// Why an item was not stored.
pub(super) enum Stop {
    Refused(Refusal),
    Fault(Fault),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// An item without what only a request says of it.
fn as_stored(item: &Item) -> Item {
    match item.kind {
        ItemKind::LabelledHead { parts } => Item { kind: ItemKind::Head { parts }, ..item.clone() },
        ItemKind::Head { .. } | ItemKind::Part { .. } => item.clone(),
    }
}

impl Desk<'_> {
    /// `right` is whether the mailbox's record lets the sender store anything. A resend needs none.
    pub(super) fn judge_send(
        &mut self,
        mailbox: &MailboxId,
        items: &[Item],
        right: Result<(), RecordError>,
        is_answer: bool,
    ) -> Result<Verdict, Fault> {
        let (mut saved, mut rest) = (0, None);
        for item in items {
            let stored = match right {
                _ if self.holds(mailbox, item.item_id())? => Ok(()),
                _ if matches!(item.kind, ItemKind::LabelledHead { .. })
                    && let Some((other, _)) = self.first_under_label(mailbox, item.id)? =>
                {
                    Err(Refusal::IdTaken(other).into())
                }
                Ok(()) => match self.store(mailbox, &as_stored(item)) {
                    Err(Stop::Refused(Refusal::MailboxFull)) if is_answer => self.store_answer(mailbox, item),
                    stored => stored,
                }
                .map(drop),
                Err(error) => Err(Stop::Refused(error.into())),
            };
            match stored {
                Ok(()) => saved += 1,
                Err(Stop::Fault(fault)) => return Err(fault),
                Err(Stop::Refused(refusal)) => {
                    rest = Some(NotSaved::Refused(refusal));
                    break;
                }
            }
        }
        // That the other is saved may stand in for an acknowledgment.
        let is_taken = matches!(rest, Some(NotSaved::Refused(Refusal::IdTaken(_))));
        let reply = Reply::Sent { saved, rest };
        // A word about the record must be true of the one in force.
        Ok(if saved == 0 && right.is_ok() && !is_taken {
            Verdict::Now(reply)
        } else {
            Verdict::OnCommit(reply)
        })
    }

    /// A `true` stands in for an acknowledgment, so it waits as one does.
    pub(super) fn judge_probe(&self, mailbox: &MailboxId, items: &[ItemId]) -> Result<Verdict, Fault> {
        let is_held = |&item: &ItemId| {
            Ok(item.part.is_some() && self.kept_part(mailbox, item)?.is_some()
                || self.holds(mailbox, item)?)
        };
        let held = items.iter().map(is_held).collect::<Result<Vec<_>, Fault>>()?;
        // A full mailbox can then be watched without sending it a part each time.
        let lacks_part = items.iter().zip(&held).any(|(item, held)| item.part.is_some() && !held);
        if let Some(before) = items.iter().filter_map(|item| item.part).max().filter(|_| lacks_part) {
            if !self.replicas.has_room(self.now, self.shard) {
                return Ok(Verdict::Now(Reply::Declined(Refusal::DiskFull)));
            }
            if u64::from(before) * PART_BYTES_MAX as u64 > self.free_bytes(mailbox) {
                return Ok(Verdict::Now(Reply::Declined(Refusal::MailboxFull)));
            }
        }
        let verdict = if held.contains(&true) { Verdict::OnCommit } else { Verdict::Now };
        Ok(verdict(Reply::Probed(held)))
    }

    /// A sender calls saved what is found, so that waits for a commit too.
    pub(super) fn judge_find(&self, mailbox: &MailboxId, heads: &[Sought]) -> Result<Verdict, Fault> {
        let dropped = self.ledger.mailbox(mailbox).map_or(0, |mailbox| mailbox.lanes.main.dropped);
        let find = |&Sought { id, is_labelled }| {
            let head = match self.unexpired_head(mailbox, id)? {
                None if is_labelled => self.first_under_label(mailbox, id)?,
                own => own.map(|place| (id, place)),
            };
            Ok(head.map(|(id, place)| Found { id, is_dropped: place.number <= dropped }))
        };
        let found = heads.iter().map(find).collect::<Result<Vec<_>, Fault>>()?;
        let verdict = if found.iter().any(Option::is_some) { Verdict::OnCommit } else { Verdict::Now };
        Ok(verdict(Reply::Found(found)))
    }

    pub(super) fn judge_drop(
        &mut self,
        mailbox: &MailboxId,
        number: u64,
        cursor: Cursor,
    ) -> Result<Verdict, Fault> {
        if !self.ledger.accepts(mailbox, Lane::Main, cursor)? && !self.leader.draft.has_head(mailbox, cursor)
        {
            return Ok(Verdict::OnCommit(Reply::Declined(Refusal::Diverged)));
        }
        if number > 0 || self.ledger.mailbox(mailbox).is_some() {
            let through = Lanes { main: number, bulk: self.last_unneeded_part(mailbox, number)? };
            if let Err(refusal) = self.propose(&Command::Drop { mailbox: *mailbox, through }) {
                return Ok(Verdict::Now(Reply::Declined(refusal)));
            }
        }
        Ok(Verdict::OnCommit(Reply::Dropped))
    }

    /// The first head that has the label of `id`, and has not expired.
    pub(super) fn first_under_label(
        &self,
        mailbox: &MailboxId,
        id: MessageId,
    ) -> Result<Option<(MessageId, Place)>, Fault> {
        let (ids, expired) =
            (id.under_same_label(), self.ledger.expired().main.max(self.leader.draft.expired.main));
        let heads = self
            .ledger
            .heads_among(mailbox, &ids)?
            .into_iter()
            .chain(self.leader.draft.heads_among(mailbox, &ids));
        Ok(heads.filter(|(_, place)| place.index > expired).min_by_key(|(_, place)| place.index))
    }

    /// The ID check: whether sending this item again should change nothing.
    pub(super) fn holds(&self, mailbox: &MailboxId, item: ItemId) -> Result<bool, Fault> {
        if item.part.is_some()
            && self.kept_part(mailbox, item)?.is_some_and(|place| self.is_claimable(mailbox, &place))
        {
            return Ok(true);
        }
        Ok(self.unexpired_head(mailbox, item.id)?.is_some())
    }

    /// Once a head has expired, "saved" can be made true only by storing it again.
    fn unexpired_head(&self, mailbox: &MailboxId, id: MessageId) -> Result<Option<Place>, Fault> {
        let expired = self.ledger.expired().main.max(self.leader.draft.expired.main);
        Ok(self.find(mailbox, ItemId { id, part: None })?.filter(|head| head.index > expired))
    }

    pub(super) fn store(&mut self, mailbox: &MailboxId, item: &Item) -> Result<Place, Stop> {
        let places = self.parts_of(mailbox, item)?;
        if !self.has_quota_for(mailbox, item, &places) {
            return Err(Refusal::MailboxFull.into());
        }
        self.append(mailbox, item, places, None)
    }

    /// Stores the answer to a roll call in a mailbox that is full.
    fn store_answer(&mut self, mailbox: &MailboxId, item: &Item) -> Result<Place, Stop> {
        let bytes = item.body.len() as u64;
        let is_short = item.kind == ItemKind::Head { parts: 0 } && bytes <= Room::ANSWER_BYTES_MAX;
        if !is_short || !self.leader.overflow.take(self.now.moment, mailbox, bytes) {
            return Err(Refusal::MailboxFull.into());
        }
        self.append(mailbox, item, Vec::new(), None)
    }

    /// Where an item's parts are, if the disks have room for it.
    pub(super) fn parts_of(&self, mailbox: &MailboxId, item: &Item) -> Result<Vec<Place>, Stop> {
        if !self.replicas.has_room(self.now, self.shard) {
            return Err(Refusal::DiskFull.into());
        }
        Ok(match item.kind {
            ItemKind::Head { parts } | ItemKind::LabelledHead { parts } => {
                self.find_parts(mailbox, item.id, parts)?
            }
            ItemKind::Part { .. } => Vec::new(),
        })
    }

    /// Mail that is handed over keeps the time at which it was `first_saved`.
    pub(super) fn append(
        &mut self,
        mailbox: &MailboxId,
        item: &Item,
        places: Vec<Place>,
        first_saved: Option<FirstSaved>,
    ) -> Result<Place, Stop> {
        let parts = self.claim_parts(mailbox, item.id, places)?;
        self.pay_if_new(mailbox)?;
        let number = self.last_number(mailbox, item.kind.lane()) + 1;
        let random = self.leader.random.random();
        let tag = match (item.kind.lane(), first_saved) {
            (Lane::Main, Some(FirstSaved::BeforeLoss(at))) => {
                Tag::handed_over(at, u64::from_le_bytes(random))
            }
            (Lane::Main, Some(FirstSaved::WhileCutOff(at))) => Tag::dated(at, u64::from_le_bytes(random)),
            (Lane::Main, None) => Tag::dated(self.now.wall, u64::from_le_bytes(random)),
            (Lane::Bulk, _) => Tag(random),
        };
        // Mail to a person is sealed for no record.
        let record =
            Some(self.held(mailbox)).filter(|held| !held.is_lock()).map_or(0, |held| held.id().number);
        let mail = Mail {
            mailbox: *mailbox,
            number,
            tag,
            record,
            id: item.id,
            kind: item.kind,
            parts,
            body: &item.body,
        };
        let index = self.propose(&Command::Mail(mail))?;
        Ok(Place { index, number, bytes: item.body.len() as u32 })
    }

    /// A message is charged when its head is stored, so uploads that never finish keep out neither mail nor each other.
    fn has_quota_for(&self, mailbox: &MailboxId, item: &Item, parts: &[Place]) -> bool {
        let (applied, proposed) =
            (self.ledger.mailbox(mailbox), self.leader.draft.tail(mailbox).unwrap_or_default());
        let (quota, bytes) = (self.rules().mailbox_bytes_max, item.body.len() as u64);
        let free = self.free_bytes(mailbox);
        match item.kind {
            ItemKind::Head { .. } | ItemKind::LabelledHead { .. } => {
                let is_short = parts.is_empty() && bytes <= Room::SHORT_BYTES_MAX;
                let free =
                    if is_short { self.free_bytes_with(mailbox, Some(Room::reserve(quota))) } else { free };
                bytes + parts.iter().map(|part| u64::from(part.bytes)).sum::<u64>() <= free
            }
            ItemKind::Part { index } => {
                let unclaimed =
                    applied.map_or(0, |mailbox| mailbox.unclaimed.bytes_at(self.ledger.calendar().time()));
                // A probe cannot say how short a last part is, so the head answers for that one, and is cheap to repeat.
                let passes_probe =
                    item.body.len() < PART_BYTES_MAX && u64::from(index) * PART_BYTES_MAX as u64 <= free;
                // No earlier part is smaller, so an upload stops as soon as its message cannot fit.
                (bytes * (u64::from(index) + 1) <= free || passes_probe)
                    && unclaimed + proposed.part_bytes + bytes <= quota.max(UNCLAIMED_BYTES_MIN)
            }
        }
    }

    /// For all but short messages.
    fn free_bytes(&self, mailbox: &MailboxId) -> u64 {
        let uncounted = self.rules().mailbox_bytes_max.saturating_mul(if self.is_healing() { 2 } else { 1 });
        let dropped = self.ledger.mailbox(mailbox).map(|it| it.dropped.excess(uncounted, self.replicas));
        let dropped = dropped.unwrap_or(0);
        self.free_bytes_with(mailbox, None).saturating_sub(dropped)
    }

    /// Lost mail that goes again may be some that its reader had dropped. It must not keep new mail out.
    fn is_healing(&self) -> bool {
        self.custody().is_some_and(|it| it.epochs.is_healing(self.network.roster.time()))
    }

    /// Only a short message has a `reserve`. A lost one has the room of new mail too, since its sender's waits behind it.
    fn free_bytes_with(&self, mailbox: &MailboxId, reserve: Option<u64>) -> u64 {
        let proposed = self.leader.draft.tail(mailbox).map_or(0, |tail| tail.charge);
        let quotas =
            if self.is_healing() && (self.origin == Origin::New || reserve.is_some()) { 2 } else { 1 };
        self.rules()
            .mailbox_bytes_max
            .saturating_mul(quotas)
            .saturating_add(reserve.unwrap_or(0))
            .saturating_sub(self.ledger.mailbox(mailbox).map_or(0, |mailbox| mailbox.bytes()) + proposed)
    }

    pub(super) fn pay_if_new(&mut self, mailbox: &MailboxId) -> Result<(), Refusal> {
        let is_new = self.ledger.mailbox(mailbox).is_none() && self.leader.draft.tail(mailbox).is_none();
        if is_new && !self.leader.allowance.spend(self.now.moment, self.ledger.mailbox_count()) {
            return Err(Refusal::TooManyMailboxes);
        }
        Ok(())
    }

    /// How far the bulk lane can be dropped with the heads up to `head_number`. Parts go in order, so one that a
    /// remaining head needs holds back those after it, until that head goes too.
    fn last_unneeded_part(&mut self, mailbox: &MailboxId, head_number: u64) -> Result<u64, Fault> {
        let Some(applied) = self.ledger.mailbox(mailbox) else { return Ok(0) };
        let heads_left = applied.lanes.main.last.saturating_sub(head_number.max(applied.lanes.main.gone));
        if applied.last_claimed_part <= applied.lanes.bulk.gone
            || self.leader.renewals.is_under_way(self.now.moment, mailbox)
            || !self.pay_for_survey(heads_left)
        {
            return Ok(0);
        }
        let proposed = self.leader.draft.claimed_parts().filter(|(of, _)| of == mailbox);
        let mut last =
            proposed.map(|(_, parts)| parts.first_number - 1).fold(applied.last_claimed_part, u64::min);
        self.ledger.walk(mailbox, Lane::Main, head_number, |_, slot| {
            last = slot.first_part.checked_sub(1).map_or(last, |before| last.min(before));
            true
        })?;
        Ok(last)
    }

    fn pay_for_survey(&mut self, heads: u64) -> bool {
        let (now, paid_at) = (self.now.moment, &mut self.leader.surveys_paid_at);
        let is_affordable = heads <= DROP_SURVEY_MAX && *paid_at - now <= SURVEY_DEBT_MAX;
        if heads > FREE_SURVEY_MAX && is_affordable {
            *paid_at = (*paid_at).max(now) + SURVEY_TIME_PER_HEAD * heads as u32;
        }
        heads <= FREE_SURVEY_MAX || is_affordable
    }

    pub(super) fn find(&self, mailbox: &MailboxId, item: ItemId) -> Result<Option<Place>, Fault> {
        self.leader
            .draft
            .find(mailbox, item)
            .map_or_else(|| self.ledger.find(mailbox, item), |place| Ok(Some(place)))
    }

    fn last_number(&self, mailbox: &MailboxId, lane: Lane) -> u64 {
        let applied = self.ledger.mailbox(mailbox).map_or(0, |mailbox| mailbox.lanes[lane].last);
        applied.max(self.leader.draft.tail(mailbox).map_or(0, |tail| tail.last[lane]))
    }
}
