//! What one reader is told next.

use std::{collections::VecDeque, time::Duration};

use swarmpost_base::{MailboxId, Moment, Now, ShardId};
use swarmpost_replica::{Freshness, ReadError, Replicas};
use swarmpost_wire::mail::{
    CatchUp, Cursor, Fetch, Item, ItemId, Lane, LossMark, Op, Page, PartRange, Refusal, Reply, Tag,
};

use super::cache::Cache;
use crate::checked::CheckedRequest;
use crate::clock::ShardTime;
use crate::command::Command;
use crate::ledger::keys::Generation;
use crate::ledger::{Fault, Ledger, Slot};

/// A reader keeps only whole pages, so a cut link repeats less than this.
const PAGE_BYTES: u32 = 8 * 1024;
/// What an item takes of a page at least, since a released log may hold empty ones.
const ITEM_BYTES_MIN: u32 = 64;

pub enum Task {
    Pages(Pages),
    Parts(VecDeque<PartRange>),
}

pub struct Pages {
    lane: Lane,
    cursor: Cursor,
    /// The ledger that accepted the cursor. Another may have a different history.
    accepted_by: Option<Generation>,
    /// How many more items are wanted.
    left: u32,
    follow: bool,
    /// Whether the last page claimed the end.
    at_end: bool,
    /// Whether any page has, so that what follows is pushed.
    subscribed: bool,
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
            Op::Fetch(fetch) | Op::CatchUp(CatchUp { fetch, .. }) => {
                let Fetch { lane, cursor, limit, follow } = *fetch;
                let left = limit.unwrap_or(u32::MAX);
                Ok(Self::Pages(Pages {
                    lane,
                    cursor,
                    accepted_by: None,
                    left,
                    follow,
                    at_end: false,
                    subscribed: false,
                }))
            }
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

impl Pages {
    fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        let sequence = source.ledger.mailbox(source.mailbox).map(|mailbox| &mailbox.lanes[self.lane]);
        let (dropped, gone, last) = sequence.map_or((0, 0, 0), |lane| (lane.dropped, lane.gone, lane.last));
        match self.accepted_by {
            Some(generation) if generation == source.ledger.generation() => {}
            Some(_) => return Err(Failure::Refused(Refusal::Damaged)),
            None if source.ledger.accepts(source.mailbox, self.lane, self.cursor)? => {
                self.accepted_by = Some(source.ledger.generation());
            }
            // The cursor may come from a member that was ahead of this one.
            None => return source.once_certain(Next::Last(Reply::Declined(Refusal::Diverged))),
        }
        let after = self.cursor.number;
        if after == last && self.at_end {
            return Ok(Next::AwaitMail);
        }
        let (mut slots, mut bytes) = (Vec::new(), 0);
        source.ledger.walk(source.mailbox, self.lane, after, |number, slot| {
            bytes += slot.bytes.max(ITEM_BYTES_MIN);
            let fits = slots.len() < self.left as usize && (slots.is_empty() || bytes <= PAGE_BYTES);
            slots.extend(fits.then_some((number, slot)));
            fits
        })?;
        let next = after.max(gone) + slots.len() as u64;
        let left = self.left - slots.len() as u32;

        let mut end = false;
        if next == last {
            let freshness = source.freshness();
            end = freshness == Freshness::Fresh;
            // A poll's last page waits to claim the end. Mail is not held back from a subscriber, or for long.
            let worth_sending = next > after && (self.subscribed || source.is_hopeless(freshness));
            if !end && !worth_sending {
                return source.await_freshness(freshness);
            }
        }

        let (age, life) =
            slots.first().map(|(_, slot)| source.age_and_life(self.lane, slot)).unwrap_or_default();
        let seconds = |time: Duration| time.as_secs().try_into().unwrap_or(u32::MAX);
        let passed = if next == after { self.cursor.tag } else { Tag::default() };
        let tag = slots.last().map_or(passed, |(_, slot)| slot.tag);
        let items = slots.into_iter().map(|(number, slot)| source.slot_item(self.lane, number, slot));
        let page = Reply::Page(Page {
            after,
            dropped: dropped.saturating_sub(after),
            expired: gone.saturating_sub(after.max(dropped)),
            items: items.collect::<Result<_, _>>()?,
            tag,
            remaining: last - next,
            end,
            loss: source.loss(),
            age_seconds: seconds(age),
            expires_in_seconds: seconds(life - age.min(life)),
        });
        (self.cursor, self.left, self.at_end) = (Cursor { number: next, tag }, left, end);
        self.subscribed |= end;
        Ok(if left == 0 || (end && !self.follow) { Next::Last(page) } else { Next::More(page) })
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
    fn freshness(&mut self) -> Freshness {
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

    fn loss(&self) -> Option<LossMark> {
        let history = self.replicas.history(self.shard).filter(|history| history.number > 0)?;
        Some(LossMark(history.mark.to_le_bytes()))
    }

    fn is_hopeless(&self, freshness: Freshness) -> bool {
        self.overdue || freshness == Freshness::Unavailable
    }

    fn await_freshness(&self, freshness: Freshness) -> Result<Next, Failure> {
        if self.is_hopeless(freshness) {
            Err(Failure::Refused(Refusal::NoQuorum))
        } else {
            Ok(Next::AwaitFreshness)
        }
    }

    /// How long an item has waited at least, and how long its lane keeps one.
    fn age_and_life(&self, lane: Lane, slot: &Slot) -> (Duration, Duration) {
        let age = self.ledger.calendar().stored_by(slot.index).map(|stored| self.time - stored);
        (age.unwrap_or_default(), self.ledger.rules().map(|rules| rules.lifetime(lane)).unwrap_or_default())
    }

    /// Heads come from memory if another reader has just had them.
    fn slot_item(&mut self, lane: Lane, number: u64, slot: Slot) -> Result<Item, Failure> {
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
