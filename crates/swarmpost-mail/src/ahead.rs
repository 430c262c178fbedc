//! Pages that come before the cursor reaches them. Their messages are shown at once, and delivered when it does.
//!
//! Rows are set aside for the items in between, so a message has the row that it would have had in the swarm's order.

use std::time::Duration;

use swarmpost_base::{MailboxId, WallTime};
use swarmpost_store::Phase;
use swarmpost_wire::mail::{Cursor, Page, Range};

use crate::incoming::open_with_any;
use crate::take::Arrival;
use crate::{Digests, Incoming, Result, Row, Tx};

/// More than a mailbox can hold. A longer gap begins with items that are gone.
const ROWS_RESERVED_MAX: u32 = 1 << 22;

/// A page, and when its first item expires by the device's clock.
type Kept = (Page, WallTime);

/// What a device holds of a mailbox beyond its cursor.
#[derive(Clone, Copy)]
pub struct Ahead {
    /// The first page.
    pub first: Range,
    /// The end of the last.
    pub last: Cursor,
}

impl Incoming<'_> {
    /// What is held beyond a mailbox's cursor. Pages that another process has read into are forgotten.
    pub fn ahead(&self, name: &MailboxId) -> Result<Option<Ahead>> {
        let ahead = self.0.db.ahead();
        while let Some((first, _)) = ahead.first::<Kept>(name)? {
            if first.after > self.0.db.mailboxes().get(name)?.cursor.number {
                let last = ahead.last::<Kept>(name)?.map_or(first.cursor(), |(last, _)| last.cursor());
                return Ok(Some(Ahead { first: first.range(), last }));
            }
            ahead.discard(name, first.next())?;
        }
        Ok(None)
    }

    /// Keeps a page and shows its messages. Returns `false`, and does neither, unless it is past all that is held.
    ///
    /// Only one process may do this, and only with a stream that began at the last item held. That keeps all that is
    /// ahead to one history.
    pub fn keep_ahead(&self, name: &MailboxId, page: &Page) -> Result<bool> {
        let (tx, mut mailbox) = (self.0, self.0.db.mailboxes().get(name)?);
        let cursor = mailbox.cursor.number;
        let held = tx.db.ahead().last::<Kept>(name)?.map_or(cursor, |(last, _)| last.next().max(cursor));
        if page.after <= cursor || page.after < held || i64::try_from(page.next()).is_err() {
            return Ok(false);
        } else if page.next() == page.after {
            return Ok(page.after == held);
        }
        let expires_at = tx.wall() + Duration::from_secs(page.expires_in_seconds.into());
        let rows = (page.next() - held).min(ROWS_RESERVED_MAX.into()) as u32;
        tx.db.ahead().keep(name, page.next(), rows, &(page, expires_at))?;
        mailbox.waiting = mailbox.waiting.saturating_add(page.after - held);
        tx.db.mailboxes().put(&mailbox)?;
        let keys = self.opening_keys(&mailbox.keys)?;
        for (number, item) in (page.after + page.gone() + 1..).zip(&page.items) {
            let Ok(opened) = open_with_any(&keys, item) else { continue };
            let arrival =
                Arrival { mailbox: *name, id: item.id, number, expires_at, passed: false, repeated: false };
            tx.show_head(&arrival, opened)?;
        }
        Ok(true)
    }

    /// Moves the cursor past the page that was kept ahead and starts just `after` a number, if there is one.
    pub fn pass_ahead(&self, name: &MailboxId, after: u64) -> Result<Option<(Page, Digests)>> {
        let ahead = self.0.db.ahead();
        let Some((page, expires_at)) = ahead.first::<Kept>(name)?.filter(|(page, _)| page.after == after)
        else {
            return Ok(None);
        };
        let life = expires_at.0.saturating_sub(self.0.wall().0) / 1000;
        // What it said of the end and of losses is old news.
        let page =
            Page { end: false, loss: None, expires_in_seconds: life.try_into().unwrap_or(u32::MAX), ..page };
        let digests = self.take_page(name, &page)?;
        ahead.discard(name, page.next())?;
        Ok(digests.map(|digests| (page, digests)))
    }

    /// Delivers what was shown from mailboxes that are no longer read, since no cursor will pass it.
    pub fn deliver_stranded(&self) -> Result<()> {
        for name in self.0.db.ahead().stranded()? {
            self.0.db.ahead().discard(&name, u64::MAX)?;
            self.deliver_unmet(&name)?;
        }
        Ok(())
    }

    /// At a mailbox's end, delivers what was shown and never met again: the swarm has lost it, or it has expired.
    pub(crate) fn deliver_unmet(&self, name: &MailboxId) -> Result<()> {
        let rows = self.0.db.ahead().early(name)?;
        if !rows.is_empty() && self.ahead(name)?.is_none() {
            rows.into_iter().try_for_each(|row| self.0.pass_early(row, None))?;
        }
        Ok(())
    }
}

impl Tx<'_> {
    /// Does for a message that was shown early all that had to wait for the cursor.
    pub(crate) fn pass_early(&self, shown_as: Row, arrival: Option<&Arrival>) -> Result<()> {
        let Some(digest) = self.db.ahead().unmark(shown_as)? else { return Ok(()) };
        let reserved =
            arrival.map(|at| self.db.ahead().row_for(&at.mailbox, at.number)).transpose()?.flatten();
        // It moves only if its page was discarded, and with it the rows for those before it.
        let row = self.db.messages().move_to(shown_as, reserved)?;
        self.changes.borrow_mut().downloads |= row != shown_as;
        let listed = self.listed(row)?;
        if !arrival.is_some_and(|arrival| arrival.repeated) && self.count_sequence(&listed.record)? {
            self.show_where_written(row, &listed.conversation, &listed.record)?;
        }
        if listed.phase == Phase::UnderWay && self.db.files().download(row)?.is_none() {
            self.deliver(row, &listed.record, digest)
        } else {
            arrival.map_or(Ok(()), |arrival| self.await_lost_parts(arrival, digest))
        }
    }
}
