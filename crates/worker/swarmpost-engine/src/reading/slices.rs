//! Brings urgent mail first without telling the swarm where it lies.
//!
//! A member cuts a backlog into slices, and sends the marks of each. The reader asks for all of them at once, in order,
//! and tells only its guard which go first. So the member gets the same requests wherever the urgent mail is, if any.

use std::ops::RangeInclusive;

use swarmpost_base::{Extras, MailboxId, Moment};
use swarmpost_mail::{Followed, Result, Tx};
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{Cursor, Fetch, MARKED, Marked, Marks, Range, Reply, SKIP_THROUGH, Span};

use super::Stream;
use crate::network::Network;
use crate::requests::{News, Report};

/// A slice takes a second of the link, within these. Smaller ones cost more in requests and padding than they gain.
const SLICE_KIBIBYTES: RangeInclusive<u64> = 28..=64;
/// A group's live mail may wait for its marks.
const MARKED_POSTS_MAX: u16 = 512;

/// A stretch of the backlog that has a stream of its own.
pub(super) struct Slice {
    /// The number just before what is left of it, and that of its last item.
    pub after: u64,
    pub through: u64,
    /// Those of all its items, which its pages leave out.
    marks: Vec<[u8; 6]>,
    goes_first: bool,
    pub stream: Stream,
}

/// The extras that ask for a backlog's marks. A worker who knows nobody has no use for their own.
pub(super) fn asking_for_marks(tx: &Tx, network: &Network, stored: &Followed) -> Result<Extras> {
    if !stored.shared && !tx.knows_anybody()? {
        return Ok(Extras::default());
    }
    let second = network.rates().down.unwrap_or(0) / 4096 * 4;
    let slice_kibibytes = second.clamp(*SLICE_KIBIBYTES.start(), *SLICE_KIBIBYTES.end()) as u8;
    // A group's long backlog stays out of its subscription, so that urgent mail can pass it.
    let (count, behind_bytes) =
        if stored.shared { (MARKED_POSTS_MAX, 0) } else { (Marks::ITEMS_MAX, u32::MAX) };
    Ok(Extras::default().with(MARKED, &Marked { count, behind_bytes, slice_kibibytes }))
}

/// `None` unless the marks lie within these numbers, and keep to the limits.
pub(super) fn cut(
    tx: &Tx,
    mailbox: &MailboxId,
    marks: &Marks,
    within: std::ops::Range<u64>,
) -> Result<Option<Vec<Slice>>> {
    let count: usize = marks.slices.iter().map(Vec::len).sum();
    if marks.slices.len() > Marks::SLICES_MAX
        || marks.slices.iter().any(Vec::is_empty)
        || count > Marks::ITEMS_MAX.into()
        || marks.after < within.start
        || marks.after.saturating_add(count as u64) > within.end
    {
        return Ok(None);
    }
    let (keys, mut through) = (tx.incoming().mark_keys(mailbox)?, marks.after);
    let mut slices = Vec::from_iter(marks.slices.iter().map(|marks| {
        let after = through;
        through += marks.len() as u64;
        let goes_first = marks.iter().any(|mark| keys.is_urgent(mark));
        Slice { after, through, marks: marks.clone(), goes_first, stream: Stream::default() }
    }));
    // So that the guard cannot tell whether the worker has any. The first is next anyway.
    if *mailbox == tx.identity().mailbox() && !slices.iter().any(|slice| slice.goes_first) {
        slices.iter_mut().take(1).for_each(|slice| slice.goes_first = true);
    }
    Ok(Some(slices))
}

impl Slice {
    /// Makes a whole page of one that came without its marks, unless it lies outside the slice.
    pub(super) fn complete(&self, report: &mut Report) {
        let mark_of = |number| {
            let behind_last = usize::try_from(self.through.checked_sub(number)?).ok()?;
            self.marks.iter().nth_back(behind_last).copied()
        };
        if let News::Reply { reply, .. } = &mut report.news
            && let Reply::Unmarked(unmarked) = reply
            && let Some(page) = unmarked.with_marks(mark_of)
        {
            *reply = Reply::Page(page);
        }
    }

    /// `held` is the end of the pages ahead, which keeps the answer to their history.
    pub(super) fn ask(&mut self, network: &mut Network, now: Moment, stored: &Followed, held: Cursor) {
        let span = Span::Before(Range { after: self.through, through: held });
        let fetch = Fetch { cursor: stored.cursor, span, record: stored.record, ..Fetch::default() };
        self.stream.exchange.extras = Extras::default().with(SKIP_THROUGH, &self.after);
        let priority = if self.goes_first { Priority::Group } else { Priority::Backlog };
        self.stream.ask(network, now, stored, fetch, priority, true);
        if let Some(open) = self.stream.open.as_mut().filter(|_| self.after > stored.cursor.number) {
            open.fetch.cursor = Cursor::untagged(self.after);
        }
    }
}
