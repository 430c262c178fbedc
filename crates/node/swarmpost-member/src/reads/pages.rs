//! The pages of one fetch.

use std::{collections::VecDeque, ops::Range, time::Duration};

use swarmpost_base::Extras;
use swarmpost_replica::Freshness;
use swarmpost_wire::mail::{
    self, Cursor, Fetch, Lane, MARKED, Marked, Page, ROUTINE, Refusal, Reply, SKIP_THROUGH, Span, Tag,
};

use super::fork::Fork;
use super::jobs::Want;
use super::marking::{Branch, Marking};
use super::source::{Source, Stored};
use super::task::{Failure, Next};
use crate::ledger::Slot;
use crate::ledger::keys::Generation;

/// A reader keeps only whole pages, so a cut link repeats less than this.
const PAGE_BYTES: u32 = 8 * 1024;
/// What an item takes of a page at least, since a released log may hold empty ones.
const ITEM_BYTES_MIN: u32 = 64;
/// What fits a stream's first frame, with the framing of its pages.
const FIRST_FRAME_BYTES: u32 = 1792;
const FIRST_FRAME_ITEMS: u64 = 8;
/// How much of what lies behind the newest goes before the rest of it.
const NEAREST_BYTES: u32 = 1280;
/// So that one job finds their slots, with those of the newest.
const BEHIND_ITEMS_MAX: u64 = 192;
/// Younger mail has come while its follower was connecting, or changing guard, and is owed as soon as a push is.
const LIVE_AGE_MAX: Duration = Duration::from_secs(10);

pub struct Pages {
    /// Its cursor moves with each page.
    fetch: Fetch,
    /// `None` until the reader's cursors are found to be of this history. Another ledger may have another.
    generation: Option<Generation>,
    /// The newest items and then those behind them, as the numbers just before each. They go before any later mail.
    runs: VecDeque<Range<u64>>,
    marked: Option<(Marked, Fork)>,
    /// Until the marks have gone.
    marking: Option<Box<Marking>>,
    /// What they stand for, until its stream is made.
    pub branch: Option<Box<Branch>>,
    page_bytes: u32,
    /// Whether its pages are only measured.
    is_trial: bool,
    skip_through: u64,
    /// Whether this copy has been shown to hold all that was committed when the reader asked.
    is_proven: bool,
    /// The same but for the last mail, which full disks can leave in doubt. The rest is sent, and no page claims the end.
    is_start_proven: bool,
    /// Whether a proof of two seconds ago will do, as it does for a subscription. Until one has been looked for.
    is_routine: bool,
    /// How many more items are wanted.
    left: u32,
    /// Whether the last reply was a page that claimed the end.
    pub at_end: bool,
    /// Whether any page has, so that what follows is pushed.
    pub subscribed: bool,
}

impl Pages {
    pub fn new(fetch: Fetch, extras: &Extras) -> Self {
        let left = fetch.limit.unwrap_or(u32::MAX);
        Self {
            fetch,
            generation: None,
            runs: VecDeque::new(),
            marked: extras.get(MARKED).map(|marked| (marked, Fork::new(extras))),
            marking: None,
            branch: None,
            page_bytes: PAGE_BYTES,
            is_trial: false,
            skip_through: extras.get(SKIP_THROUGH).unwrap_or(0),
            is_proven: false,
            is_start_proven: false,
            is_routine: extras.get(ROUTINE).is_some(),
            left,
            at_end: false,
            subscribed: false,
        }
    }

    /// The items after these numbers, for a stream whose trunk has checked the history and had its proof.
    pub fn of_branch(items: Range<u64>, page_bytes: u32, generation: Generation) -> Self {
        let span = Span::Before(mail::Range { after: items.end, through: Cursor::untagged(items.end + 1) });
        let fetch = Fetch { cursor: Cursor::untagged(items.start), span, ..Fetch::default() };
        let (page_bytes, pages) = (page_bytes.min(PAGE_BYTES), Self::new(fetch, &Extras::default()));
        Self { generation: Some(generation), page_bytes, is_proven: true, ..pages }
    }

    pub fn for_trial(self) -> Self {
        Self { is_trial: true, ..self }
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        // Refusals and records still wait for a proof that is newer than the request.
        if std::mem::take(&mut self.is_routine) {
            self.is_proven = source.has_recent_proof();
        }
        // Asked first, so that the disk is read meanwhile.
        if !self.is_proven {
            match source.is_certain() {
                Ok(is_certain) => self.is_proven = is_certain,
                Err(_) if self.is_start_proven || source.lacks_at_most_mail() => self.is_start_proven = true,
                Err(failure) => return Err(failure),
            }
        }
        let mailbox = source.ledger.mailbox(source.mailbox);
        let sequence = mailbox.as_ref().map(|mailbox| &mailbox.lanes.main);
        let (dropped, gone, last) = sequence.map_or((0, 0, 0), |lane| (lane.dropped, lane.gone, lane.last));
        match self.generation {
            Some(generation) if generation == source.ledger.generation() => {}
            Some(_) => return Err(Failure::Refused(Refusal::Damaged)),
            None if self.is_of_this_history(source)? => {
                self.skip_backlog(source, gone, last)?;
                self.generation = Some(source.ledger.generation());
            }
            // The cursor may come from a member that was ahead of this one.
            None => return source.once_certain(Next::Last(Reply::Declined(Refusal::Diverged))),
        }
        if let Some(marking) = self.marking.as_mut().filter(|_| self.runs.len() <= 1) {
            let (marks, branch) = marking.gather(source)?;
            if !self.is_proven && !self.is_start_proven {
                return Ok(Next::AwaitFreshness);
            }
            (self.marking, self.branch) = (None, branch.map(Box::new));
            return Ok(if self.runs.is_empty() { Next::Last } else { Next::More }(Reply::Marks(marks)));
        }
        let (cursor, is_in_run) = (self.fetch.cursor, !self.runs.is_empty());
        let (after, through) = match (self.runs.front(), self.fetch.span) {
            (Some(run), _) => (run.start, run.end),
            (None, Span::Before(held)) => (cursor.number, held.after),
            (None, _) => (cursor.number, last),
        };
        if after == last && self.at_end {
            return Ok(Next::AwaitMail);
        }
        // A page has dropped items and then expired ones, so it ends with any that expired before a drop.
        // A reader who asks for no items gets one page, which must reach the first that is held.
        let lapses = mailbox.iter().flat_map(|mailbox| &mailbox.lapses);
        let lapse = lapses.filter(|_| self.left > 0).find(|lapse| lapse.end > after).cloned();
        let (dropped, gone_end) = lapse.map_or((dropped, gone), |lapse| (lapse.start, lapse.end));
        let gone_through = gone_end.clamp(after, through);
        let wanted = if gone_end < gone { 0 } else { self.left };
        let wanted_through = through.min(gone_through + u64::from(wanted));
        // The first page lets the reader ask for the backlog. Nobody waits for the oldest run.
        let is_awaited =
            after > cursor.number || is_in_run && (after == cursor.number || self.runs.len() > 1);
        let page_bytes = if is_awaited { FIRST_FRAME_BYTES } else { self.page_bytes };
        let slots = slots(source, gone_through..wanted_through, page_bytes)?;
        let stored =
            Vec::from_iter(slots.iter().map(|&(number, slot)| Stored::in_slot(Lane::Main, number, slot)));
        let items = stored
            .iter()
            .map(|item| source.item(item)?.ok_or(Failure::Cold(Want::Heads(item.number, wanted_through))));
        let items = items.collect::<Result<_, _>>()?;
        let next = gone_through + slots.len() as u64;
        // A copy that is behind may lack mail that has been saved, and hold mail that is gone.
        if !self.is_proven && !self.is_start_proven {
            return Ok(Next::AwaitFreshness);
        } else if !self.is_proven && (next == after || self.left == 0) {
            return Err(Failure::Refused(Refusal::NoQuorum));
        }

        let mut end = false;
        if next == last && !is_in_run && self.is_proven {
            let freshness = source.freshness();
            end = freshness == Freshness::Fresh;
            // A poll's last page waits to claim the end. Mail is not held back from a subscriber, or for long.
            let worth_sending = next > after && (self.subscribed || source.is_hopeless(freshness));
            if !end && !worth_sending {
                return source.await_freshness(freshness);
            }
        }

        // A reader who asks for no items is told of the one that would have come first.
        let is_look = self.fetch.limit == Some(0) && gone_through < through;
        let unsent =
            is_look.then(|| source.slot(Lane::Main, gone_through + 1, gone_through + 1)).transpose()?;
        let first = slots.first().map(|(_, slot)| *slot).or(unsent);
        let (age, life) = first.map(|slot| source.age_and_life(&slot)).unwrap_or_default();
        let seconds = |time: Duration| time.as_secs().try_into().unwrap_or(u32::MAX);
        let passed = if next == cursor.number { cursor.tag } else { Tag::default() };
        let dropped_through = dropped.clamp(after, gone_through);
        stored.iter().filter(|_| !self.is_trial).for_each(|item| source.note_sent(item));
        let page = Page {
            after,
            dropped: dropped_through - after,
            expired: gone_through - dropped_through,
            items,
            tag: slots.last().map_or(passed, |(_, slot)| slot.tag),
            remaining: through - next + self.runs.iter().skip(1).map(|run| run.end - run.start).sum::<u64>(),
            end,
            loss: source.loss(),
            age_seconds: seconds(age),
            expires_in_seconds: seconds(life.saturating_sub(age)),
            room: source.room(),
            saved_at: slots.iter().map(|(_, slot)| source.saved_at(slot)).collect(),
            handed_over: slots
                .iter()
                .filter(|(_, slot)| source.is_handed_over(slot))
                .map(|it| it.0)
                .collect(),
        };
        if next >= cursor.number {
            self.fetch.cursor = page.cursor();
        }
        if let Some(run) = self.runs.front_mut() {
            run.start = next;
            self.runs.pop_front_if(|run| run.is_empty());
        }
        self.left -= slots.len() as u32;
        self.at_end = end;
        self.subscribed |= end;
        let is_joined = matches!(self.fetch.span, Span::Before(_)) && next == through;
        let is_last = self.left == 0 || (end && !self.fetch.follow) || is_joined;
        // A guard knows live mail by its short frame, so that shares none with older mail.
        let borders_on_live = match self.runs.is_empty() {
            true => self.fetch.follow && self.fetch.cursor.number < last,
            false => slots.first().is_some_and(|(_, oldest)| self.is_live(source, oldest)),
        };
        let reply = Reply::Page(page);
        Ok(match () {
            () if is_last => Next::Last(reply),
            () if is_in_run && next == through && borders_on_live => Next::EndOfFrame(reply),
            () => Next::More(reply),
        })
    }

    /// A wrong clock changes only the order in which mail comes.
    fn is_live(&self, source: &Source<'_>, slot: &Slot) -> bool {
        let (now, saved_at) = (source.now.wall, source.saved_at(slot));
        self.fetch.follow && (now - saved_at).max(saved_at - now) < LIVE_AGE_MAX
    }

    fn is_of_this_history(&self, source: &Source<'_>) -> Result<bool, Failure> {
        let accepts = |cursor| source.accepts(Lane::Main, cursor);
        let held = if let Span::Before(held) = self.fetch.span { accepts(held.through)? } else { true };
        Ok(held && accepts(self.fetch.cursor)?)
    }

    fn skip_backlog(&mut self, source: &Source<'_>, gone: u64, last: u64) -> Result<(), Failure> {
        let (count, behind_bytes) = match self.fetch.span {
            Span::Newest(count) => (count, None),
            Span::Latest { count, behind_bytes } => (count.into(), Some(behind_bytes)),
            Span::All => return Ok(()),
            Span::Before(held) => {
                if (self.fetch.cursor.number + 1..held.after).contains(&self.skip_through) {
                    self.fetch.cursor = Cursor::untagged(self.skip_through);
                }
                let backlog = gone.max(self.fetch.cursor.number)..held.after;
                let marked = self.marked.take().filter(|_| !backlog.is_empty());
                self.marking = marked.map(|(marked, fork)| Marking::new(backlog, marked, fork).into());
                return Ok(());
            }
        };
        // A page with no item would have no tag.
        let (older, bottom) = (last.saturating_sub(count.max(1).into()), gone.max(self.fetch.cursor.number));
        if older <= bottom {
            return Ok(());
        }
        let Some(behind_bytes) = behind_bytes else {
            self.fetch.cursor = Cursor::untagged(older);
            return Ok(());
        };
        let lowest =
            bottom.max(older.saturating_sub(BEHIND_ITEMS_MAX.min((behind_bytes / ITEM_BYTES_MIN).into())));
        let slot = |number| {
            let slot = source.known_slot(Lane::Main, number);
            slot.ok_or(Failure::Cold(Want::Slots(Lane::Main, lowest + 1, last)))
        };
        let size = |number| slot(number).map(|slot| slot.bytes);
        let is_short = lowest == bottom && last - bottom <= FIRST_FRAME_ITEMS;
        if is_short && (bottom + 1..=last).map(size).sum::<Result<u32, _>>()? <= FIRST_FRAME_BYTES {
            return Ok(());
        }
        let (mut live, mut live_bytes) = (older, 0);
        while live > lowest && self.is_live(source, &slot(live)?) && live_bytes + size(live)? <= behind_bytes
        {
            (live, live_bytes) = (live - 1, live_bytes + size(live)?);
        }
        let reach = |behind_bytes| {
            let (mut nearest, mut floor, mut bytes) = (live, live, live_bytes);
            while floor > lowest {
                bytes += size(floor)?;
                if bytes > behind_bytes {
                    break;
                }
                floor -= 1;
                nearest =
                    if bytes <= NEAREST_BYTES && live == older || nearest == older { floor } else { nearest };
            }
            Ok::<_, Failure>((nearest, floor))
        };
        let (mut nearest, mut floor) = reach(behind_bytes)?;
        if let Some((marked, fork)) = self.marked.clone().filter(|_| floor > bottom) {
            (nearest, floor) = reach(marked.behind_bytes.min(behind_bytes))?;
            // Marks go before the last run, which must not be that of many newest.
            if count > 1 && floor == older {
                (nearest, floor) = (older - 1, older - 1);
            }
            self.marking = (floor > bottom).then(|| Marking::new(bottom..floor, marked, fork).into());
        }
        // What is gone is not worth a request of its own.
        let [nearest, floor] =
            [nearest, floor].map(|after| if after == bottom { self.fetch.cursor.number } else { after });
        self.runs =
            [older..last, nearest..older, floor..nearest].into_iter().filter(|run| !run.is_empty()).collect();
        Ok(())
    }
}

/// As many of the items after these numbers as fit in a page.
fn slots(source: &Source<'_>, after: Range<u64>, page_bytes: u32) -> Result<Vec<(u64, Slot)>, Failure> {
    let (mut slots, mut bytes) = (Vec::new(), 0);
    for number in after.start + 1..=after.end {
        let slot = source.slot(Lane::Main, number, after.end)?;
        bytes += slot.bytes.max(ITEM_BYTES_MIN);
        if bytes > page_bytes && !slots.is_empty() {
            break;
        }
        slots.push((number, slot));
    }
    Ok(slots)
}
