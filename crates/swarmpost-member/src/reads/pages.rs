//! The pages of one fetch. The newest mail goes first, and live mail after it; the backlog fills in behind, upwards.

use std::time::Duration;

use swarmpost_replica::Freshness;
use swarmpost_wire::holdings::Holdings;
use swarmpost_wire::mail::{CatchUp, Fetch, Page, Refusal, Reply, Tag};

use super::task::{Failure, Next, Source};
use crate::ledger::keys::Generation;
use crate::ledger::{Fault, Slot};

/// A reader keeps only whole pages, so a cut link repeats less than this.
const PAGE_BYTES: u32 = 8 * 1024;
/// What an item takes of a page at least, since a released log may hold empty ones.
const ITEM_BYTES_MIN: u32 = 64;

pub struct Pages {
    fetch: Fetch,
    newest: u32,
    /// What the reader had, and all that it has been sent since.
    holdings: Holdings,
    /// `None` until the reader's cursor and ranges are found to be of this history.
    start: Option<Start>,
    /// How many more items are wanted.
    left: u32,
    /// Whether the last page claimed the end.
    at_end: bool,
    /// Whether any page has, so that what follows is pushed.
    pub subscribed: bool,
}

#[derive(Clone, Copy)]
struct Start {
    /// Another ledger may have another history.
    generation: Generation,
    /// Items up to this number wait for all later ones.
    backlog_through: u64,
}

impl Pages {
    pub fn new(&CatchUp { fetch, newest, ref have, .. }: &CatchUp) -> Self {
        let (holdings, left) = (Holdings::new(fetch.cursor, have), fetch.limit.unwrap_or(u32::MAX));
        Self { fetch, newest, holdings, start: None, left, at_end: false, subscribed: false }
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        let lane = self.fetch.lane;
        let sequence = source.ledger.mailbox(source.mailbox).map(|mailbox| &mailbox.lanes[lane]);
        let (dropped, gone, last) = sequence.map_or((0, 0, 0), |lane| (lane.dropped, lane.gone, lane.last));
        let start = match self.start {
            Some(start) if start.generation == source.ledger.generation() => start,
            Some(_) => return Err(Failure::Refused(Refusal::Damaged)),
            None if self.is_of_this_history(source)? => {
                let older = last.saturating_sub(self.newest.into());
                let backlog_through = if self.newest > 0 && older > gone { older } else { 0 };
                *self.start.insert(Start { generation: source.ledger.generation(), backlog_through })
            }
            // The cursor may come from a member that was ahead of this one.
            None => return source.once_certain(Next::Last(Reply::Declined(Refusal::Diverged))),
        };
        let Some((after, through)) = self.next_gap(start, last).or((!self.at_end).then_some((last, last)))
        else {
            return Ok(Next::AwaitMail);
        };
        let slots = self.slots(source, after, through)?;
        let gone_through = gone.clamp(after, through);
        let next = gone_through + slots.len() as u64;

        let mut end = false;
        if self.holdings.gaps(last).all(|gap| gap == (after, next)) {
            let freshness = source.freshness();
            end = freshness == Freshness::Fresh;
            // A poll's last page waits to claim the end. Mail is not held back from a subscriber, or for long.
            let worth_sending = next > after && (self.subscribed || source.is_hopeless(freshness));
            if !end && !worth_sending {
                return source.await_freshness(freshness);
            }
        }

        let (age, life) = slots.first().map(|(_, slot)| source.age_and_life(lane, slot)).unwrap_or_default();
        let seconds = |time: Duration| time.as_secs().try_into().unwrap_or(u32::MAX);
        let cursor = self.holdings.cursor();
        let passed = if next == cursor.number { cursor.tag } else { Tag::default() };
        let dropped_through = dropped.clamp(after, gone_through);
        let items = slots.iter().map(|&(number, slot)| source.slot_item(lane, number, slot));
        let mut page = Page {
            after,
            dropped: dropped_through - after,
            expired: gone_through - dropped_through,
            items: items.collect::<Result<_, _>>()?,
            tag: slots.last().map_or(passed, |(_, slot)| slot.tag),
            remaining: 0,
            end,
            loss: source.loss(),
            age_seconds: seconds(age),
            expires_in_seconds: seconds(life.saturating_sub(age)),
        };
        self.holdings.add(page.range());
        page.remaining =
            self.holdings.gaps(last).map(|(after, through)| through.saturating_sub(after.max(gone))).sum();
        self.left -= slots.len() as u32;
        self.at_end = end;
        self.subscribed |= end;
        let next = if self.left == 0 || (end && !self.fetch.follow) { Next::Last } else { Next::More };
        Ok(next(Reply::Page(page)))
    }

    fn is_of_this_history(&self, source: &Source<'_>) -> Result<bool, Fault> {
        let mut cursors =
            self.holdings.ranges().iter().map(|range| range.through).chain([self.holdings.cursor()]);
        cursors.try_fold(true, |all, cursor| {
            Ok(all && source.ledger.accepts(source.mailbox, self.fetch.lane, cursor)?)
        })
    }

    /// The lowest gap above the backlog, or else the lowest in it.
    fn next_gap(&self, Start { backlog_through, .. }: Start, last: u64) -> Option<(u64, u64)> {
        let newer = self.holdings.gaps(last).find(|&(_, through)| through > backlog_through);
        newer
            .map(|(after, through)| (after.max(backlog_through), through))
            .or_else(|| self.holdings.gaps(last).next())
    }

    /// As many of a gap's first items as fit in a page.
    fn slots(&self, source: &Source<'_>, after: u64, through: u64) -> Result<Vec<(u64, Slot)>, Fault> {
        let (mut slots, mut bytes) = (Vec::new(), 0);
        source.ledger.walk(source.mailbox, self.fetch.lane, after, |number, slot| {
            bytes += slot.bytes.max(ITEM_BYTES_MIN);
            let fits = number <= through
                && slots.len() < self.left as usize
                && (slots.is_empty() || bytes <= PAGE_BYTES);
            slots.extend(fits.then_some((number, slot)));
            fits
        })?;
        Ok(slots)
    }
}
