//! Pages that come before the cursor reaches them. Their messages are shown at once, and delivered when it does.
//!
//! Rows are set aside for the items in between, so a message has the row that it would have had in the swarm's order.
//! If the swarm then loses what was shown, that is delivered where the new history is first seen to differ.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_map::EpochName;
use swarmpost_store::{Body, KeptPage, Keys, Mailbox, Phase, Record, Setting};
use swarmpost_wire::mail::{Cursor, Item, ItemId, Page, Range};

use crate::letters::display::Timing;
use crate::letters::incoming::{Source, open_with_any};
use crate::letters::stored;
use crate::letters::take::Arrival;
use crate::{Digests, Error, Incoming, Result, Row, Tx};

const AFTER_ALL: Row = Row(i64::MAX);

/// For each mailbox that has rows set aside.
const FORK: Setting<Fork> = Setting::new("fork");

/// What tells the history that rows were set aside in from a later one.
#[derive(PartialEq, Serialize, Deserialize)]
struct Fork {
    /// The shard's, when the last page was kept.
    epochs: Vec<EpochName>,
    /// By the swarm's word, mail from this number on was stored after those.
    first_new: Option<u64>,
}

fn fork_of(mailbox: &MailboxId) -> Setting<Fork> {
    FORK.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()))
}

fn expiry_of(tx: &Tx, page: &Page) -> WallTime {
    tx.wall() + Duration::from_secs(page.expires_in_seconds.into())
}

/// What a device holds of a mailbox beyond its cursor.
#[derive(Clone, Copy)]
pub struct Ahead {
    /// The first page.
    pub first: Range,
    /// The end of the last.
    pub last: Cursor,
}

/// What waits for a mailbox's cursor, as far as one page needs to know.
#[derive(Default)]
pub(crate) struct Awaited {
    /// Whether anything does.
    pub any: bool,
    /// See [`Tx::is_crowded`].
    pub is_crowded: bool,
    /// For each sender's device, the texts shown, if the mailbox is known to have gone back since.
    shown: BTreeMap<(PublicKey, u32), Shown>,
    /// If the swarm has certainly lost all that was shown: its last row, and when the device had all of it.
    lost: Option<(Row, WallTime)>,
    /// See [`Fork::first_new`].
    first_new: Option<u64>,
    /// Set if the page shows a loss that nothing else will.
    pub has_lost: Cell<bool>,
}

/// The last row, the highest sequence number and the latest time among some of one device's texts.
#[derive(Clone, Copy)]
struct Shown(Row, u64, WallTime);

impl Shown {
    /// Whether a message that would take `row` was written after all of them, and yet would stand before one.
    fn is_followed_by(self, row: Row, record: &Record) -> bool {
        let Self(last_row, sequence, written_at) = self;
        row < last_row && record.sequence > sequence && record.written_at >= written_at
    }
}

impl Awaited {
    /// For a page that takes no place in the mailbox's order.
    pub(crate) fn unordered(is_crowded: bool) -> Self {
        Self { is_crowded, ..Self::default() }
    }

    /// Whether a message that would take `row` is later than something that was shown in a higher one.
    fn comes_too_early(&self, row: Row, number: u64, record: &Record) -> bool {
        let is_new = self.first_new.is_some_and(|first| number >= first);
        match self.shown.get(&(record.from, record.device)) {
            // What its sender wrote earlier has been lost, and sent again.
            Some(shown) => shown.is_followed_by(row, record) || is_new && record.sequence > shown.1,
            None if is_new => true,
            // Two clocks prove nothing, but either order is right for the mail that the swarm still has.
            None => self.lost.is_some_and(|(last_row, at)| row < last_row && record.written_at >= at),
        }
    }
}

impl Incoming<'_> {
    /// What is held beyond a mailbox's cursor. Pages that another process has read into are forgotten.
    pub fn ahead(&self, name: &MailboxId) -> Result<Option<Ahead>> {
        let ahead = self.0.db.ahead();
        while let Some(KeptPage { page: first, .. }) = ahead.next(name, 0)? {
            if first.after > self.0.db.mailboxes().get(name)?.cursor.number {
                let last = ahead.last(name)?.map_or(first.cursor(), |last| last.page.cursor());
                return Ok(Some(Ahead { first: first.range(), last }));
            }
            ahead.discard(name, first.next())?;
        }
        Ok(None)
    }

    /// Keeps a page and shows its messages. Pages may come in any order. Returns `false`, and does neither, unless it
    /// lies past the cursor and clear of the others.
    ///
    /// Only one process may do this, and only with a request that named an item held, if there is one. That keeps all
    /// that is ahead to one history. `epochs` are those of the page's shard.
    pub fn keep_ahead(&self, name: &MailboxId, page: &Page, epochs: Vec<EpochName>) -> Result<bool> {
        let (tx, ahead, mut mailbox) = (self.0, self.0.db.ahead(), self.0.db.mailboxes().get(name)?);
        let (cursor, next) = (mailbox.cursor.number, page.next());
        let overlaps = ahead.next(name, page.after)?.is_some_and(|other| other.page.after < next);
        if page.after <= cursor || overlaps || i64::try_from(next).is_err() {
            return Ok(false);
        } else if next == page.after {
            return Ok(ahead.last(name)?.is_some_and(|last| last.page.next() == next));
        }
        let (expires_at, saved_at) = (expiry_of(tx, page), page.saved_at.clone());
        ahead.keep(name, &KeptPage { page: page.clone(), expires_at, saved_at })?;
        tx.set_setting(fork_of(name), &Fork { epochs, first_new: None })?;
        tx.tell(|feature| feature.page_came(tx, &mailbox, page))?;
        let known = ahead.reserve(name, cursor, next)?;
        let (passed_over, filled) =
            (page.after.saturating_sub(known), known.clamp(page.after, next) - page.after);
        // What an earlier read in order said was left is among those passed over.
        let waiting = if known > cursor { mailbox.waiting } else { 0 };
        mailbox.waiting = waiting.saturating_add(passed_over).saturating_sub(filled);
        tx.db.mailboxes().put(&mailbox)?;
        self.show(&mailbox, page).map(|()| true)
    }

    /// Shows the messages of a page that lies between the cursor and the pages that are kept, and is of their history.
    /// The page itself must come again, so no later request leaves it out and thereby shows that it was wanted.
    pub fn show_ahead(&self, name: &MailboxId, page: &Page) -> Result<()> {
        let (tx, mailbox) = (self.0, self.0.db.mailboxes().get(name)?);
        let is_vouched = self.ahead(name)?.is_some_and(|ahead| page.next() < ahead.last.number);
        if is_vouched && page.after > mailbox.cursor.number {
            tx.tell(|feature| feature.page_came(tx, &mailbox, page))?;
            self.show(&mailbox, page)?;
        }
        Ok(())
    }

    fn show(&self, mailbox: &Mailbox, page: &Page) -> Result<()> {
        let (tx, ahead, name) = (self.0, self.0.db.ahead(), &mailbox.name);
        let expires_at = expiry_of(tx, page);
        let (keys, timing) = (self.opening_keys(&mailbox.keys)?, Timing::of(tx, page, self.1)?);
        let awaited = &Awaited { any: true, is_crowded: tx.is_crowded()?, ..Awaited::default() };
        for (number, (place, item)) in (page.after + page.gone() + 1..).zip(page.items.iter().enumerate()) {
            let Some(row) = ahead.row_for(name, number)? else { continue };
            let Ok(opened) = open_with_any(&keys, item) else { continue };
            if awaited.is_crowded && tx.is_crowding(mailbox, &opened)? {
                continue;
            }
            let (mailbox, id, timing, reserved) = (*name, item.id, &timing, Some(row));
            let (passed, repeated, saved_at) = (false, false, page.saved_at.get(place).copied());
            let arrival = Arrival {
                mailbox,
                id,
                number,
                saved_at,
                expires_at,
                passed,
                repeated,
                reserved,
                timing,
                awaited,
            };
            if !tx.gate().holds_back(&arrival, &opened)? {
                tx.show_head(&arrival, row, opened)?;
            }
        }
        Ok(())
    }

    /// How many items are still to come once the cursor has passed a page. One of a backlog knows only of its own slice.
    pub(crate) fn waiting_after(&self, mailbox: &Mailbox, page: &Page) -> Result<u64> {
        let cursor = mailbox.cursor.number;
        Ok(match self.0.db.ahead().next(&mailbox.name, cursor)? {
            Some(KeptPage { page: held, .. }) if self.1 == Source::Backlog => {
                let fetched = page.next().min(held.after).saturating_sub(cursor);
                mailbox.waiting.saturating_sub(fetched).max(held.after.saturating_sub(page.next()))
            }
            _ => page.remaining,
        })
    }

    /// The epochs in which rows were set aside, if no page vouches for those any more.
    pub fn shown_in(&self, name: &MailboxId) -> Result<Option<Vec<EpochName>>> {
        Ok(self.unvouched_fork(name)?.map(|fork| fork.epochs))
    }

    /// Hears, before a page is taken, whether its stream has come to mail that was stored after those epochs.
    pub fn note_fork(&self, name: &MailboxId, first_new: Option<u64>) -> Result<()> {
        match self.unvouched_fork(name)?.filter(|fork| fork.first_new != first_new) {
            Some(fork) => self.0.set_setting(fork_of(name), &Fork { first_new, ..fork }),
            None => Ok(()),
        }
    }

    fn unvouched_fork(&self, name: &MailboxId) -> Result<Option<Fork>> {
        if self.is_unvouched(name)? { self.0.setting(fork_of(name)) } else { Ok(None) }
    }

    /// Moves the cursor past the page that was kept ahead and starts just `after` a number, if there is one.
    pub fn pass_ahead(&self, name: &MailboxId, after: u64) -> Result<Option<(Page, Digests)>> {
        let ahead = self.0.db.ahead();
        let Some(KeptPage { page, expires_at, saved_at }) =
            ahead.next(name, 0)?.filter(|kept| kept.page.after == after)
        else {
            return Ok(None);
        };
        let life = (expires_at.0.saturating_sub(self.0.wall().0) / 1000).try_into().unwrap_or(u32::MAX);
        let age_seconds = page.age_seconds.saturating_add(page.expires_in_seconds.saturating_sub(life));
        // What it said of the end and of losses is old news.
        let page = Page { end: false, loss: None, age_seconds, expires_in_seconds: life, saved_at, ..page };
        let digests = self.by(Source::Backlog).take_page(name, &page)?;
        ahead.discard(name, page.next())?;
        Ok(digests.map(|digests| (page, digests)))
    }

    /// Delivers what was shown from mailboxes that are no longer read, since no cursor will pass it.
    pub fn deliver_stranded(&self) -> Result<()> {
        for name in self.0.db.ahead().stranded()? {
            // A group is also not read while its record is fetched again.
            if self.is_in_group(&name)? != Some(true) && self.awaited_expiry(&name)?.is_none() {
                self.0.stop_awaiting(&name)?;
            }
        }
        Ok(())
    }

    /// Whoever is out of a group may be added again, and then gets what lies before its pages, until that has expired.
    /// This is the first item of those pages: once the swarm no longer has it, it has none before it either.
    pub fn awaited_expiry(&self, name: &MailboxId) -> Result<Option<ItemId>> {
        let mut after = 0;
        while self.is_in_group(name)? == Some(false)
            && !self.0.db.mailboxes().is_reading(name)?
            && let Some(KeptPage { page, .. }) = self.0.db.ahead().next(name, after)?
        {
            if let Some(first) = page.items.first() {
                return Ok(Some(first.item_id()));
            }
            after = page.next();
        }
        Ok(None)
    }

    /// Hears that the swarm no longer has that item.
    pub fn take_expiry(&self, name: &MailboxId) -> Result<()> {
        self.awaited_expiry(name)?.map_or(Ok(()), |_| self.0.stop_awaiting(name))
    }

    /// Each such group's mailbox, and when its first page should expire by the device's clock.
    pub(crate) fn awaited_expiries(&self) -> Result<Vec<(MailboxId, WallTime)>> {
        let mut awaited = Vec::new();
        for name in self.0.db.ahead().stranded()? {
            if self.awaited_expiry(&name)?.is_some() {
                awaited.extend(self.0.db.ahead().next(&name, 0)?.map(|kept| (name, kept.expires_at)));
            }
        }
        Ok(awaited)
    }

    /// `None` unless the mailbox is a group's.
    fn is_in_group(&self, name: &MailboxId) -> Result<Option<bool>> {
        let Some(Keys::Group(key)) = self.0.db.mailboxes().find(name)?.map(|mailbox| mailbox.keys) else {
            return Ok(None);
        };
        self.0.gate().is_in_group(&key).map(Some)
    }

    /// Whether rows are set aside that no page vouches for. Only reading in order shows whether they still fit.
    pub(crate) fn is_unvouched(&self, name: &MailboxId) -> Result<bool> {
        Ok(self.0.db.ahead().is_awaited(name)? && !self.0.db.ahead().has_pages(name)?)
    }

    /// Hears of a new mark of loss. What is held ahead is in doubt, unless it came under that mark.
    pub(crate) fn doubt_ahead(&self, name: &MailboxId, page: &Page) -> Result<()> {
        let ahead = self.0.db.ahead();
        let is_of_it = ahead.next(name, 0)?.is_some_and(|first| first.page.loss == page.loss);
        if self.1 == Source::Backlog || is_of_it { Ok(()) } else { Ok(ahead.doubt(name)?) }
    }

    pub(crate) fn awaited(&self, name: &MailboxId, page: Option<&Page>) -> Result<Awaited> {
        let (any, is_crowded) = (self.0.db.ahead().is_awaited(name)?, self.0.is_crowded()?);
        let mut awaited = Awaited { any, is_crowded, ..Awaited::default() };
        // A resend keeps its number, so numbers are never proof of another history. They only help to place what is lost.
        if !awaited.any || self.1 == Source::Backlog {
            return Ok(awaited);
        }
        awaited.first_new = self.unvouched_fork(name)?.and_then(|fork| fork.first_new);
        if awaited.first_new.is_none() && !self.0.db.ahead().is_doubted(name)? {
            return Ok(awaited);
        }
        let early = self.0.db.ahead().early(name, AFTER_ALL)?;
        let is_lost =
            page.zip(early.first()).map_or(Ok(false), |(page, row)| self.lacks(name, page, *row))?;
        for row in early {
            let Some(record) = self.0.intact(row)? else { continue };
            let had_at = awaited.lost.map_or(record.stored_at, |(_, at)| at.max(record.stored_at));
            awaited.lost = is_lost.then_some((row, had_at));
            // A file may have been overtaken, so its number proves nothing.
            if stored::parts(&record) == 0 {
                let Record { from, device, sequence, written_at, .. } = record;
                let shown = awaited.shown.entry((from, device)).or_insert(Shown(row, sequence, written_at));
                *shown = Shown(row, shown.1.max(sequence), shown.2.max(written_at));
            }
        }
        Ok(awaited)
    }

    /// Whether a page shows that its history ends before the place of a message that was shown, or has another there.
    fn lacks(&self, name: &MailboxId, page: &Page, shown: Row) -> Result<bool> {
        let (ahead, id) = (self.0.db.ahead(), self.0.db.messages().id(shown)?);
        for (number, item) in (page.after.saturating_add(page.gone())..u64::MAX).zip(&page.items) {
            if ahead.row_for(name, number + 1)? == Some(shown) {
                return Ok(id.is_some_and(|id| id != item.id));
            }
        }
        let past_end = page.next().saturating_add(page.remaining).saturating_add(1);
        let is_last_known = page.end || page.remaining > 0;
        Ok(is_last_known && ahead.row_for(name, past_end)?.is_some_and(|row| row <= shown))
    }

    /// Once the cursor has moved, gives up the rows behind it, and delivers what was shown there and not met again.
    /// At the mailbox's end that is all: the swarm has lost the rest.
    pub(crate) fn leave_behind(&self, mailbox: &Mailbox, awaited: &Awaited, is_end: bool) -> Result<()> {
        let (tx, name) = (self.0, &mailbox.name);
        let first = tx.db.ahead().release(name, mailbox.cursor.number)?;
        tx.pass_unmet(name, first.unwrap_or(AFTER_ALL))?;
        let is_held = || tx.db.ahead().next(name, mailbox.cursor.number).map(|page| page.is_some());
        if is_end && !is_held()? { tx.history_differs(name, awaited) } else { Ok(()) }
    }
}

impl Tx<'_> {
    /// The row that is set aside for the item that the cursor has come to. All that was shown before it is delivered.
    pub(crate) fn reach(&self, mailbox: &MailboxId, number: u64) -> Result<Option<Row>> {
        let reserved = self.db.ahead().row_for(mailbox, number)?;
        reserved.map_or(Ok(()), |row| self.pass_unmet(mailbox, row)).map(|()| reserved)
    }

    /// Takes a message that is being deleted out of the pages that are kept ahead. Its item stays, with no body.
    pub(crate) fn blank_ahead(&self, conversation: &PublicKey, record: &Record) -> Result<()> {
        let ahead = self.db.ahead();
        for name in ahead.mailboxes()? {
            let keys = self.db.mailboxes().get(&name)?.keys;
            if name != record.mailbox && !matches!(keys, Keys::Group(group) if group == *conversation) {
                continue;
            }
            let (keys, mut after) = (self.incoming().opening_keys(&keys)?, 0);
            // Anybody can use any ID.
            let is_it = |item: &&mut Item| {
                item.id.says_same(record.id)
                    && open_with_any(&keys, item).is_ok_and(|opened| {
                        (opened.from.0, opened.message.unwrap_or(item.id)) == (record.from, record.id)
                    })
            };
            while let Some(mut kept) = ahead.next(&name, after)? {
                after = kept.page.next();
                if kept.page.items.iter_mut().filter(is_it).map(|item| item.body = Bytes::new()).count() > 0 {
                    ahead.replace(&name, &kept)?;
                    self.db.sent().echoed(conversation, record.id, None)?;
                }
            }
        }
        Ok(())
    }

    /// The number of the last item that the device has come to, by its cursor or ahead of it.
    pub(crate) fn last_reached(&self, mailbox: &Mailbox) -> Result<u64> {
        let ahead = self.db.ahead().last(&mailbox.name)?.map_or(0, |last| last.page.next());
        Ok(mailbox.cursor.number.max(ahead))
    }

    /// How many of a mailbox's messages have been shown, and wait for its cursor.
    pub(crate) fn shown_ahead(&self, mailbox: &MailboxId) -> Result<u64> {
        Ok(self.db.ahead().early(mailbox, AFTER_ALL)?.len() as u64)
    }

    /// How many of a mailbox's items have yet to be seen. Some that are still to come may have been shown out of turn.
    pub(crate) fn unseen(&self, mailbox: &Mailbox) -> Result<u64> {
        let (ahead, name) = (self.db.ahead(), &mailbox.name);
        let first = if mailbox.waiting > 0 { ahead.next(name, 0)? } else { None };
        let row = first.map_or(Ok(None), |kept| ahead.row_for(name, kept.page.after.saturating_add(1)))?;
        let shown = row.map_or(Ok(0), |row| ahead.early(name, row).map(|rows| rows.len()))?;
        Ok(mailbox.waiting.saturating_sub(shown as u64))
    }

    /// Passes an item that was shown in this very place, without opening it again. Returns its digest if it was.
    pub(crate) fn pass_if_shown(&self, arrival: &Arrival) -> Result<Option<[u8; 32]>> {
        match arrival.reserved {
            Some(row) if self.db.messages().id(row)? == Some(arrival.id) => {
                self.pass_early(row, Some(arrival))
            }
            _ => Ok(None),
        }
    }

    /// Passes an item that was shown in another place, since the swarm lost it and has it again. Returns whether it was.
    pub(crate) fn pass_if_resent(&self, arrival: &Arrival) -> Result<bool> {
        let Some(row) = self.db.ahead().find_early(&arrival.mailbox, arrival.id)? else { return Ok(false) };
        // One history can hold a file twice, if it was sent again after a part was given up. Then it keeps its place.
        let is_file = self.intact(row)?.is_none_or(|record| {
            stored::parts(&record) > 0 || matches!(record.body, Body::FileDeleted { .. })
        });
        if is_file && arrival.awaited.lost.is_none() {
            return Ok(true);
        }
        self.pass_unmet(&arrival.mailbox, row)?;
        self.pass_early(row, Some(arrival))?;
        self.history_differs(&arrival.mailbox, arrival.awaited).map(|()| true)
    }

    /// The row for a new message at the cursor: the one set aside, unless the message follows what was shown.
    pub(crate) fn row_for(&self, arrival: &Arrival, record: &Record) -> Result<Row> {
        match arrival.reserved {
            Some(row)
                if self.db.ahead().is_free(row)?
                    && !arrival.awaited.comes_too_early(row, arrival.number, record) =>
            {
                return Ok(row);
            }
            // What is read again, or opened late, has no place in the order.
            _ if !arrival.awaited.any || arrival.passed || arrival.repeated => {}
            Some(_) => self.history_differs(&arrival.mailbox, arrival.awaited)?,
            None => self.stop_awaiting(&arrival.mailbox)?,
        }
        Ok(self.db.messages().next_row()?)
    }

    fn history_differs(&self, mailbox: &MailboxId, awaited: &Awaited) -> Result<()> {
        awaited.has_lost.set(awaited.has_lost.get() || self.db.ahead().is_trusted(mailbox)?);
        self.stop_awaiting(mailbox)
    }

    fn stop_awaiting(&self, mailbox: &MailboxId) -> Result<()> {
        self.db.ahead().discard(mailbox, u64::MAX)?;
        self.db.ahead().release(mailbox, u64::MAX)?;
        self.db.remove_setting(fork_of(mailbox))?;
        self.pass_unmet(mailbox, AFTER_ALL)
    }

    fn pass_unmet(&self, mailbox: &MailboxId, before: Row) -> Result<()> {
        self.db
            .ahead()
            .early(mailbox, before)?
            .into_iter()
            .try_for_each(|row| self.pass_early(row, None).map(drop))
    }

    /// Does for a message that was shown early all that had to wait for the cursor. Returns its digest if it was.
    fn pass_early(&self, row: Row, arrival: Option<&Arrival>) -> Result<Option<[u8; 32]>> {
        let Some(digest) = self.db.ahead().unmark(row)? else { return Ok(None) };
        let Some(listed) = self.db.messages().get(row)? else { return Ok(Some(digest)) };
        if let Some(time) = self.db.display().time(row)? {
            self.db.mailboxes().pass_time(&listed.record.mailbox, time)?;
        }
        if !arrival.is_some_and(|arrival| arrival.repeated) && self.count_sequence(&listed.record)? {
            self.show_where_written(row, &listed.conversation, &listed.record)?;
        }
        if listed.phase == Phase::UnderWay && self.db.files().download(row)?.is_none() {
            self.deliver(row, &listed.record, digest)?;
        } else if let Some(arrival) = arrival {
            self.await_lost_parts(row, arrival)?;
        }
        Ok(Some(digest))
    }

    /// A message's record, unless it is deleted or damaged.
    pub(crate) fn intact(&self, row: Row) -> Result<Option<Record>> {
        match self.listed(row) {
            Err(Error::Damaged(_) | Error::NoMessage) => Ok(None),
            listed => listed.map(|listed| Some(listed.record)),
        }
    }
}
