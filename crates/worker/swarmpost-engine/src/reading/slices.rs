//! Brings urgent mail first without telling the swarm where it lies.
//!
//! A member sends the marks of a backlog, and hands the backlog itself to the guard, frame by frame. The reader tells only
//! its guard which frames go first. So the member hears the same wherever the urgent mail is, if there is any.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use rand::seq::IndexedRandom;
use swarmpost_base::limits::BRANCH_FRAMES_MAX;
use swarmpost_base::{Extras, MailboxId, Moment};
use swarmpost_mail::{Followed, Result, Tx};
use swarmpost_map::EpochName;
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{self, Cursor, Fetch, MARKED, Marked, Marks, Page, Reply, SKIP_THROUGH, Span};

use super::claims::Claims;
use super::{Open, Stream};
use crate::network::Network;
use crate::requests::{Branch, News, Report};
use crate::timing::COPIES_FROM;

/// A frame takes about this share of a second of the link. A shorter one costs more in tags than a pick gains by it.
const FRAMES_A_SECOND: u64 = 12;
const FRAME_KIBIBYTES: RangeInclusive<u64> = 2..=16;
/// Groups are most of a thin link's bytes, and their urgent posts wait longer for the request than for a frame.
const GROUP_FRAME_KIBIBYTES_MIN: u64 = 4;
/// For a distant link that has not been timed.
const RATE_GUESS: u64 = 50_000;
/// A group's live mail may wait for its marks.
const MARKED_POSTS_MAX: u16 = 512;
/// Decoys make the picks a multiple of this, so that the guard knows of none that it is true.
const PICKS_STEP: usize = 2;

/// More picks than this go with the groups' mail, and not before it.
const LEADING_FRAMES_MAX: usize = 32;
/// A guard may belong to a group and know where its urgent posts lie. So a group's frames are picked in fixed blocks of
/// this many, which is at least 64 KiB. That is more than most backlogs have.
const BLOCK_FRAMES: usize = 16;
/// Below this many bytes a second, a block is half as long.
const SHORT_BLOCKS_RATE: u64 = 32 * 1024;

/// A stretch of the backlog whose marks have come.
pub(super) struct Slice {
    /// The number just before what is left of it, and that of its last item.
    pub after: u64,
    pub through: u64,
    /// Those of all its items, which its pages leave out.
    marks: Vec<[u8; 6]>,
    /// While it comes from the guard. If that fails, a member is asked for what is left.
    pub claims: Option<Claims>,
    /// Those that the claims' pages are of.
    epochs: Vec<EpochName>,
    /// That of a request for what is left.
    priority: Priority,
    pub stream: Stream,
}

/// The extras that ask for a backlog's marks. A worker who knows nobody has no use for their own.
pub(super) fn asking_for_marks(tx: &Tx, network: &Network, stored: &Followed) -> Result<Extras> {
    if !stored.shared && !tx.knows_anybody()? {
        return Ok(Extras::default());
    }
    let is_distant = network.read_link().is_some_and(|link| link.least_rtt >= COPIES_FROM);
    let rate = network.rates().down.unwrap_or(if is_distant { RATE_GUESS } else { u64::MAX });
    let kibibytes = (rate / FRAMES_A_SECOND / 1024).clamp(*FRAME_KIBIBYTES.start(), *FRAME_KIBIBYTES.end());
    let kibibytes = if stored.shared { kibibytes.max(GROUP_FRAME_KIBIBYTES_MIN) } else { kibibytes };
    // A group's long backlog stays out of its subscription, so that urgent mail can pass it.
    let (count, behind_bytes) =
        if stored.shared { (MARKED_POSTS_MAX, 0) } else { (Marks::ITEMS_MAX, u32::MAX) };
    let marked = Marked { count, behind_bytes, frame_kibibytes: 1 << kibibytes.ilog2() };
    Ok(Extras::default().with(MARKED, &marked))
}

/// Whether the marks lie within these numbers, and keep to the limits.
pub(super) fn are_within(marks: &Marks, within: Range<u64>) -> bool {
    let count: usize = marks.frames.iter().map(Vec::len).sum();
    marks.frames.len() <= BRANCH_FRAMES_MAX
        && count <= Marks::ITEMS_MAX.into()
        && marks.after >= within.start
        && marks.after.saturating_add(count as u64) <= within.end
}

/// How many of a group's frames are picked together.
pub(super) fn block_frames(network: &Network) -> usize {
    if network.rates().down.unwrap_or(0) < SHORT_BLOCKS_RATE { BLOCK_FRAMES / 2 } else { BLOCK_FRAMES }
}

/// The frames that hold the pages with urgent mail, and those of the pages that hide them: decoys, or else all that begin
/// in the same `block`.
fn picks(
    tx: &Tx,
    mailbox: &MailboxId,
    frames: &[Vec<[u8; 6]>],
    block: Option<usize>,
) -> Result<BTreeSet<u16>> {
    let keys = tx.incoming().mark_keys(mailbox)?;
    let starts = Vec::from_iter((0..frames.len()).filter(|&frame| !frames[frame].is_empty()));
    let (mut picked, others): (Vec<_>, Vec<_>) =
        (0..starts.len()).partition(|&place| frames[starts[place]].iter().any(|mark| keys.is_urgent(mark)));
    if let Some(block) = block {
        let blocks = BTreeSet::from_iter(picked.iter().map(|&place| starts[place] / block));
        picked.extend(others.into_iter().filter(|&place| blocks.contains(&(starts[place] / block))));
    } else {
        // So that the guard cannot tell whether the worker has any.
        let least = usize::from(*mailbox == tx.identity().mailbox());
        let decoys = picked.len().max(least).next_multiple_of(PICKS_STEP) - picked.len();
        tx.random(|random| picked.extend(others.sample(random, decoys)));
    }
    // A page ends where the next begins.
    let run = |place: usize| starts[place]..=starts.get(place + 1).copied().unwrap_or(frames.len() - 1);
    Ok(picked.into_iter().flat_map(run).map(|frame| frame as u16).collect())
}

impl Slice {
    /// `None` if the marks are of no items. `trunk` is the read that has brought them.
    pub(super) fn new(
        tx: &Tx,
        mailbox: &MailboxId,
        Marks { after, frames }: Marks,
        branch: Box<Branch>,
        trunk: &Open,
    ) -> Result<Option<Self>> {
        let (marks, epochs) = (frames.concat(), trunk.epochs.clone());
        let picks = picks(tx, mailbox, &frames, trunk.block_frames)?;
        // A group's blocks would hold up the worker's own urgent mail, and so many picks the groups' live posts.
        let leads = trunk.block_frames.is_none() && picks.len() <= LEADING_FRAMES_MAX;
        let first = if leads { Priority::Newest } else { Priority::Group };
        let claims = Claims::new(*mailbox, branch, frames.len() as u16, &picks, first);
        let (through, stream) = (after + marks.len() as u64, Stream::default());
        let (claims, priority) = (Some(claims), Priority::Backlog);
        Ok((through > after).then_some(Self { after, through, marks, claims, epochs, priority, stream }))
    }

    /// The whole page, if this is one that came without its marks and lies in the slice.
    pub(super) fn page_of(&self, reply: &Reply) -> Option<Page> {
        let mark_of = |number| {
            let behind_last = usize::try_from(self.through.checked_sub(number)?).ok()?;
            self.marks.iter().nth_back(behind_last).copied()
        };
        if let Reply::Unmarked(unmarked) = reply { unmarked.with_marks(mark_of) } else { None }
    }

    pub(super) fn complete(&self, report: &mut Report) {
        if let News::Reply { reply, .. } = &mut report.news
            && let Some(page) = self.page_of(reply)
        {
            *reply = Reply::Page(page);
        }
    }

    /// `held` is the end of the pages ahead, which keeps the answer to their history.
    pub(super) fn ask(&mut self, network: &mut Network, now: Moment, stored: &Followed, held: Cursor) {
        let span = Span::Before(mail::Range { after: self.through, through: held });
        let fetch = Fetch { cursor: stored.cursor, span, record: stored.record, ..Fetch::default() };
        match self.claims.as_mut().and_then(|claims| claims.make(network, now)) {
            Some(stream) => {
                self.stream.exchange.resume(network, stream);
                self.stream.open = Some(Open::new(now, fetch, stored, self.epochs.clone()));
            }
            None => {
                self.end_claims(network);
                self.stream.exchange.extras = Extras::default().with(SKIP_THROUGH, &self.after);
                self.stream.ask(network, now, stored, fetch, self.priority, true);
            }
        }
        if let Some(open) = self.stream.open.as_mut().filter(|_| self.after > stored.cursor.number) {
            open.fetch.cursor = Cursor::untagged(self.after);
        }
    }

    pub(super) fn end_claims(&mut self, network: &mut Network) {
        let Some(mut claims) = self.claims.take() else { return };
        if claims.lacks_picks() {
            self.priority = Priority::Group;
        }
        claims.close(network);
    }

    pub(super) fn close(mut self, network: &mut Network) {
        self.end_claims(network);
        self.stream.close(network);
    }
}
