//! What one reader is told next.

use std::{collections::VecDeque, time::Duration};

use swarmpost_base::{MailboxId, Moment, Now, ShardId};
use swarmpost_replica::{Freshness, ReadError, Replicas};
use swarmpost_wire::mail::{Item, ItemId, Lane, LossMark, Op, PartRange, Refusal, Reply};

use super::cache::Cache;
use super::pages::Pages;
use crate::checked::CheckedRequest;
use crate::clock::ShardTime;
use crate::command::Command;
use crate::ledger::{Fault, Ledger, Slot};

pub enum Task {
    Pages(Pages),
    Parts(VecDeque<PartRange>),
}

pub enum Next {
    More(Reply),
    Last(Reply),
    /// Until a read index comes, or the log is applied up to one.
    AwaitFreshness,
    /// Until there is mail.
    AwaitMail,
}

pub enum Failure {
    Refused(Refusal),
    Fault(Fault),
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// One mailbox, at a member that is current.
pub struct Source<'a> {
    pub now: Now,
    pub time: ShardTime,
    /// When the request came.
    pub asked_at: Moment,
    /// Whether the reader has waited as long as it should for a read index.
    pub overdue: bool,
    pub shard: ShardId,
    pub mailbox: &'a MailboxId,
    pub ledger: &'a Ledger,
    pub replicas: &'a mut Replicas,
    pub cache: &'a mut Cache,
}

impl Task {
    pub fn new(request: CheckedRequest<'_>) -> Result<Self, Refusal> {
        match &request.op {
            Op::Fetch(fetch) => Ok(Self::Pages(Pages::new(*fetch))),
            Op::Parts(ranges) => Ok(Self::Parts(ranges.iter().copied().collect())),
            _ => Err(Refusal::Malformed),
        }
    }

    pub fn is_subscribed(&self) -> bool {
        matches!(self, Self::Pages(pages) if pages.subscribed)
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        match self {
            Self::Pages(pages) => pages.next(source),
            Self::Parts(ranges) => next_part(ranges, source),
        }
    }
}

fn next_part(ranges: &mut VecDeque<PartRange>, source: &mut Source<'_>) -> Result<Next, Failure> {
    let range = ranges.front_mut().expect("a request names a part, and its stream ends with the last");
    let (id, index) = (range.id, range.first);
    let gone = source.ledger.mailbox(source.mailbox).map_or(0, |mailbox| mailbox.lanes.bulk.gone);
    let wanted = ItemId { id, part: Some(index) };
    let body = match source.ledger.find(source.mailbox, wanted)?.filter(|place| place.number > gone) {
        Some(place) => {
            let item = source.item(Lane::Bulk, place.number, place.index)?;
            if item.item_id() != wanted {
                return Err(Fault::Mismatch.into());
            }
            Some(item.body.slice(item.body.len().min(range.skip_bytes.into())..))
        }
        None if source.is_certain()? => None,
        None => return Ok(Next::AwaitFreshness),
    };
    *range = PartRange { id, first: index + 1, count: range.count - 1, skip_bytes: 0 };
    ranges.pop_front_if(|range| range.count == 0);
    let part = Reply::Part { id, index, body };
    Ok(if ranges.is_empty() { Next::Last(part) } else { Next::More(part) })
}

impl Source<'_> {
    /// The freshness rule: only `Fresh` lets a page say "that is the end".
    pub fn freshness(&mut self) -> Freshness {
        self.replicas.freshness(self.now, self.shard, self.ledger.applied())
    }

    /// Whether this copy holds all that had been saved when the reader asked. If not yet, the reader should wait.
    pub fn is_certain(&mut self) -> Result<bool, Failure> {
        match self.replicas.freshness_since(self.now, self.shard, self.ledger.applied(), self.asked_at) {
            Freshness::Fresh => Ok(true),
            freshness => self.await_freshness(freshness).map(|_| false),
        }
    }

    pub fn once_certain(&mut self, next: Next) -> Result<Next, Failure> {
        Ok(if self.is_certain()? { next } else { Next::AwaitFreshness })
    }

    pub fn loss(&self) -> Option<LossMark> {
        let history = self.replicas.history(self.shard).filter(|history| history.number > 0)?;
        Some(LossMark(history.mark.to_le_bytes()))
    }

    pub fn is_hopeless(&self, freshness: Freshness) -> bool {
        self.overdue || freshness == Freshness::Unavailable
    }

    pub fn await_freshness(&self, freshness: Freshness) -> Result<Next, Failure> {
        if self.is_hopeless(freshness) {
            Err(Failure::Refused(Refusal::NoQuorum))
        } else {
            Ok(Next::AwaitFreshness)
        }
    }

    /// How long an item has waited at least, and how long its lane keeps one.
    pub fn age_and_life(&self, lane: Lane, slot: &Slot) -> (Duration, Duration) {
        let age = self.ledger.calendar().stored_by(slot.index).map(|stored| self.time - stored);
        (age.unwrap_or_default(), self.ledger.rules().map(|rules| rules.lifetime(lane)).unwrap_or_default())
    }

    /// Heads come from memory if another reader has just had them.
    pub fn slot_item(&mut self, lane: Lane, number: u64, slot: Slot) -> Result<Item, Failure> {
        let key = (self.ledger.generation(), slot.index);
        if let Some(item) = self.cache.get(key) {
            return Ok(item);
        }
        let item = self.item(lane, number, slot.index)?;
        if lane == Lane::Main {
            self.cache.insert(key, &item);
        }
        Ok(item)
    }

    /// Reads the entry at log index `index`, which must be the item that the index said it is.
    fn item(&mut self, lane: Lane, number: u64, index: u64) -> Result<Item, Failure> {
        let entries = self.replicas.entries(self.shard, index, index, 0).map_err(|error| match error {
            ReadError::Damaged => Failure::Refused(Refusal::Damaged),
            // The ledger has yet to replay the expiry, or the copy has just gone.
            ReadError::Compacted | ReadError::Absent => Failure::Refused(Refusal::NoQuorum),
        })?;
        let entry = &entries.first().ok_or(Fault::Mismatch)?.data;
        match Command::decode(entry) {
            Ok(Command::Mail(mail))
                if (&mail.mailbox, mail.kind.lane(), mail.number) == (self.mailbox, lane, number) =>
            {
                Ok(mail.item(entry))
            }
            _ => Err(Fault::Mismatch.into()),
        }
    }
}
