//! The pages of one fetch.

use std::time::Duration;

use swarmpost_replica::Freshness;
use swarmpost_wire::mail::{Cursor, Fetch, Lane, Page, Refusal, Reply, Span, Tag};

use super::jobs::Want;
use super::source::{Source, Stored};
use super::task::{Failure, Next};
use crate::ledger::Slot;
use crate::ledger::keys::Generation;

/// A reader keeps only whole pages, so a cut link repeats less than this.
const PAGE_BYTES: u32 = 8 * 1024;
/// What an item takes of a page at least, since a released log may hold empty ones.
const ITEM_BYTES_MIN: u32 = 64;

pub struct Pages {
    /// Its cursor moves with each page.
    fetch: Fetch,
    /// `None` until the reader's cursors are found to be of this history. Another ledger may have another.
    generation: Option<Generation>,
    /// How many more items are wanted.
    left: u32,
    /// Whether the last page claimed the end.
    at_end: bool,
    /// Whether any page has, so that what follows is pushed.
    pub subscribed: bool,
}

impl Pages {
    pub fn new(fetch: Fetch) -> Self {
        let left = fetch.limit.unwrap_or(u32::MAX);
        Self { fetch, generation: None, left, at_end: false, subscribed: false }
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        let sequence = source.ledger.mailbox(source.mailbox).map(|mailbox| &mailbox.lanes.main);
        let (dropped, gone, last) = sequence.map_or((0, 0, 0), |lane| (lane.dropped, lane.gone, lane.last));
        match self.generation {
            Some(generation) if generation == source.ledger.generation() => {}
            Some(_) => return Err(Failure::Refused(Refusal::Damaged)),
            None if self.is_of_this_history(source)? => {
                self.generation = Some(source.ledger.generation());
                self.skip_backlog(gone, last);
            }
            // The cursor may come from a member that was ahead of this one.
            None => return source.once_certain(Next::Last(Reply::Declined(Refusal::Diverged))),
        }
        let (cursor, after) = (self.fetch.cursor, self.fetch.cursor.number);
        let through = if let Span::Before(held) = self.fetch.span { held.after } else { last };
        if after == last && self.at_end {
            return Ok(Next::AwaitMail);
        }
        let gone_through = gone.clamp(after, through);
        let wanted_through = through.min(gone_through + u64::from(self.left));
        let slots = self.slots(source, gone_through, wanted_through)?;
        let stored =
            Vec::from_iter(slots.iter().map(|&(number, slot)| Stored::in_slot(Lane::Main, number, slot)));
        let items = stored
            .iter()
            .map(|item| source.item(item)?.ok_or(Failure::Cold(Want::Heads(item.number, wanted_through))));
        let items = items.collect::<Result<_, _>>()?;
        let next = gone_through + slots.len() as u64;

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

        let (age, life) = slots.first().map(|(_, slot)| source.age_and_life(slot)).unwrap_or_default();
        let seconds = |time: Duration| time.as_secs().try_into().unwrap_or(u32::MAX);
        let passed = if next == cursor.number { cursor.tag } else { Tag::default() };
        let dropped_through = dropped.clamp(after, gone_through);
        stored.iter().for_each(|item| source.note_sent(item));
        let page = Page {
            after,
            dropped: dropped_through - after,
            expired: gone_through - dropped_through,
            items,
            tag: slots.last().map_or(passed, |(_, slot)| slot.tag),
            remaining: through - next,
            end,
            loss: source.loss(),
            age_seconds: seconds(age),
            expires_in_seconds: seconds(life.saturating_sub(age)),
        };
        self.fetch.cursor = page.cursor();
        self.left -= slots.len() as u32;
        self.at_end = end;
        self.subscribed |= end;
        let is_last = self.left == 0 || (end && !self.fetch.follow) || (next == through && through < last);
        Ok(if is_last { Next::Last } else { Next::More }(Reply::Page(page)))
    }

    fn is_of_this_history(&self, source: &Source<'_>) -> Result<bool, Failure> {
        let accepts = |cursor| source.accepts(Lane::Main, cursor);
        let held = if let Span::Before(held) = self.fetch.span { accepts(held.through)? } else { true };
        Ok(held && accepts(self.fetch.cursor)?)
    }

    fn skip_backlog(&mut self, gone: u64, last: u64) {
        let Span::Newest(count) = self.fetch.span else { return };
        // A page with no item would have no tag.
        let older = last.saturating_sub(count.max(1).into());
        if older > gone.max(self.fetch.cursor.number) {
            self.fetch.cursor = Cursor::untagged(older);
        }
    }

    /// As many of the next items as fit in a page.
    fn slots(&self, source: &Source<'_>, after: u64, through: u64) -> Result<Vec<(u64, Slot)>, Failure> {
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for number in after + 1..=through {
            let slot = source.slot(Lane::Main, number, through)?;
            bytes += slot.bytes.max(ITEM_BYTES_MIN);
            if bytes > PAGE_BYTES && !slots.is_empty() {
                break;
            }
            slots.push((number, slot));
        }
        Ok(slots)
    }
}
