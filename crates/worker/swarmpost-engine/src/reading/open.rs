//! One try of a read: what may answer it, and what is left of it.

use std::ops;

use swarmpost_base::{MailboxId, Moment, WallTime};
use swarmpost_mail::{Digests, Followed, PageSeen, Result, Source, Tx};
use swarmpost_map::EpochName;
use swarmpost_wire::mail::{Cursor, Fetch, Marks, Page, Span};
use swarmpost_wire::record::RecordPage;

use super::slices::{self, Slice};
use crate::exchange::Heard;
use crate::requests::Branch;

pub(super) struct Open {
    pub started: Moment,
    /// The same by the clock that a sleep does not stop.
    pub asked_at: WallTime,
    /// What is left of the request. The next page must answer it.
    pub fetch: Fetch,
    /// The store's cursor, as far as this stream knows.
    pub cursor: Cursor,
    /// What the stream has yet to bring from behind the newest, at most, as the numbers just before each item.
    pub behind: Option<ops::Range<u64>>,
    /// When the last page came, once the stream has reached the end.
    pub resting_since: Option<Moment>,
    /// Whether it took the place of a subscription at rest, so that all it brings would have been pushed.
    pub is_live: bool,
    /// The pages so far of a record that has changed.
    pub pages: Vec<RecordPage>,
    /// The shard's epochs by the device's map, until the member names others.
    pub epochs: Vec<EpochName>,
    /// How many it has brought.
    pub items: usize,
    /// The number that it was asked to start after.
    pub first: u64,
    pub has_marks: bool,
    /// For a group, how many frames of its backlog are picked together.
    pub block_frames: Option<usize>,
    /// Once its marks have come. It is taken over when a page has too, which vouches for its history.
    pub slice: Option<Box<Slice>>,
}

impl Open {
    pub(super) fn new(now: Moment, fetch: Fetch, stored: &Followed, epochs: Vec<EpochName>) -> Self {
        Self {
            started: now,
            asked_at: stored.at,
            fetch,
            cursor: stored.cursor,
            behind: None,
            resting_since: None,
            is_live: false,
            pages: Vec::new(),
            epochs,
            items: 0,
            first: fetch.cursor.number,
            has_marks: false,
            block_frames: None,
            slice: None,
        }
    }

    pub(super) fn source(&self) -> Source {
        match self.fetch.span {
            Span::Before(_) => Source::Backlog,
            _ if self.is_live || self.resting_since.is_some() => Source::Live,
            _ => Source::Waiting,
        }
    }

    /// Whether the request depends on the mailbox's history. The start is in every one.
    pub(super) fn names_an_item(&self) -> bool {
        self.fetch.cursor.number > 0 || matches!(self.fetch.span, Span::Before(_))
    }

    pub(super) fn is_answered_by(&self, page: &Page) -> bool {
        let position = self.fetch.cursor.number;
        match self.fetch.span {
            Span::All => page.after == position || self.is_behind(page),
            Span::Newest(_) | Span::Latest { .. } => page.after >= position,
            Span::Before(held) => page.after == position && page.next() <= held.after && !page.end,
        }
    }

    pub(super) fn is_behind(&self, page: &Page) -> bool {
        self.behind.as_ref().is_some_and(|run| run.start <= page.after && page.next() <= run.end && !page.end)
    }

    /// Moves the cursor past a page, and then past those that were kept ahead and join on to it.
    pub(super) fn take_page(
        &mut self,
        tx: &Tx,
        mailbox: MailboxId,
        page: &Page,
        passed: &mut Vec<PageSeen>,
    ) -> Result<bool> {
        let source = if self.is_behind(page) { Source::Backlog } else { self.source() };
        let Some(digests) = tx.incoming().by(source).take_page(&mailbox, page)? else {
            return Ok(false);
        };
        if page.end {
            tx.incoming().note_end(&mailbox, self.asked_at)?;
        }
        passed.push(self.pass(mailbox, page, digests));
        while source == Source::Backlog
            && let Some((page, digests)) = tx.incoming().pass_ahead(&mailbox, self.cursor.number)?
        {
            passed.push(self.pass(mailbox, &page, digests));
        }
        Ok(true)
    }

    pub(super) fn pass(&mut self, mailbox: MailboxId, page: &Page, digests: Digests) -> PageSeen {
        self.cursor = page.cursor();
        PageSeen {
            mailbox,
            cursor: page.after,
            next: page.next(),
            expired: page.gone(),
            end: page.end,
            pushed: self.resting_since.is_some(),
            started: self.started,
            messages: page.items.iter().map(|item| item.id).zip(digests).collect(),
        }
    }

    pub(super) fn continue_after(&mut self, page: &Page) -> Heard {
        self.items += page.items.len();
        if let Span::Latest { count, .. } = self.fetch.span
            && page.after > self.fetch.cursor.number
        {
            let behind = page.remaining.saturating_add(page.next() - page.after).saturating_sub(count.into());
            self.behind = Some(page.after.saturating_sub(behind).max(self.fetch.cursor.number)..page.after);
        }
        if !self.is_behind(page) {
            self.fetch.cursor = page.cursor();
        }
        self.behind.take_if(|_| page.remaining == 0);
        let is_last = if let Span::Before(held) = self.fetch.span {
            page.next() == held.after
        } else {
            self.fetch.span = Span::All;
            page.end && !self.fetch.follow
        };
        if is_last { Heard::Last } else { Heard::More }
    }

    pub(super) fn take_marks(
        &mut self,
        tx: &Tx,
        mailbox: &MailboxId,
        marks: Marks,
        branch: Option<Box<Branch>>,
    ) -> Result<Heard> {
        let (within, heard) = match (self.fetch.span, &self.behind) {
            (Span::Before(held), _) => (self.fetch.cursor.number..held.after, Heard::Last),
            (Span::Latest { .. }, _) => (self.fetch.cursor.number..u64::MAX, Heard::More),
            (_, Some(behind)) => (self.first..behind.start, Heard::More),
            _ => return Ok(Heard::Wrong),
        };
        let is_sound = !self.has_marks && slices::are_within(&marks, within);
        let Some(branch) = branch.filter(|_| is_sound) else { return Ok(Heard::Wrong) };
        (self.has_marks, self.slice) = (true, Slice::new(tx, mailbox, marks, branch, self)?.map(Box::new));
        Ok(heard)
    }

    pub(super) fn take_record(&mut self, tx: &Tx, mailbox: &MailboxId, page: RecordPage) -> Result<Heard> {
        let (Some(known), end) = (self.fetch.record, page.end) else { return Ok(Heard::Wrong) };
        if !tx.groups().afford_for(mailbox, &page)? {
            return Ok(Heard::Last);
        }
        self.pages.push(page);
        if !end {
            return Ok(Heard::More);
        }
        let next = tx.groups().take_record_for(mailbox, known, std::mem::take(&mut self.pages))?;
        self.fetch.record = next.or(self.fetch.record);
        Ok(if next.is_some() { Heard::More } else { Heard::Last })
    }
}
