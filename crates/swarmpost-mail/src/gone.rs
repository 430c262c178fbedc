//! Mail that leaves the swarm: how much a drop may take, and what becomes of files that were left there.

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_store::{Keys, Loss, Phase};
use swarmpost_wire::mail::{Cursor, Page};

use crate::incoming::cursor_of;
use crate::{Incoming, Result, Row, Tx};

const LAST_DROP: &str = "last drop";

/// How much of a mailbox can be dropped with nothing lost.
#[derive(Clone, Copy)]
pub struct DropPoint {
    /// The number of the last item that can go.
    pub through: u64,
    /// The cursor that vouches for it.
    pub cursor: Cursor,
    /// How many heads are only in the swarm, because this release could neither open nor keep them.
    pub left: u64,
    /// What stays if the drop is made.
    pub outcome: Dropped,
}

/// What a drop left in the worker's own mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    /// How many of the items that this device had fetched are still there.
    pub kept: u64,
    /// The message at which it stopped, if that was because its file is not on this device.
    pub stopped_at: Option<Row>,
}

impl Incoming<'_> {
    /// Where a drop must stop, if the swarm has said that the items up to number `gone` are gone.
    pub fn drop_point(&self, name: &MailboxId, gone: u64) -> Result<DropPoint> {
        let mailboxes = self.0.db.mailboxes();
        let mut mailbox = mailboxes.get(name)?;
        if mailbox.left.take_if(|left| left.last <= gone).is_some() {
            mailboxes.put(&mailbox)?;
        }
        let (cursor, file) = (cursor_of(&mailbox), mailboxes.first_without_parts(name, gone)?);
        let needed = file.into_iter().chain(mailbox.left.map(|left| left.first));
        let through = needed.map(|number| number.saturating_sub(1)).fold(cursor.number, u64::min);
        let stop = file.filter(|number| through < cursor.number && number.saturating_sub(1) == through);
        let outcome = Dropped {
            kept: cursor.number.saturating_sub(through.max(gone)) + self.0.shown_ahead(name)?,
            stopped_at: stop.map_or(Ok(None), |number| mailboxes.download_at(name, number))?,
        };
        Ok(DropPoint { through, cursor, left: mailbox.left.map_or(0, |left| left.count), outcome })
    }

    /// Hears that the swarm has made a drop.
    pub fn dropped(&self, point: &DropPoint) -> Result<()> {
        self.0.set_setting(LAST_DROP, &point.outcome)
    }

    /// The mailboxes where a file that is held back may be gone by now: because its time is up, or, unless
    /// `only_overdue`, because another device can drop it or the worker has left its group.
    pub fn doubtful_files(&self, only_overdue: bool) -> Result<Vec<MailboxId>> {
        let (mailboxes, mut doubtful) = (self.0.db.mailboxes(), Vec::new());
        for (name, expires_at) in mailboxes.holding()? {
            let is_open =
                matches!(mailboxes.get(&name)?.keys, Keys::Group(_)) && mailboxes.is_reading(&name)?;
            doubtful.extend((expires_at <= self.0.wall() || !(is_open || only_overdue)).then_some(name));
        }
        Ok(doubtful)
    }

    /// Gives up the held files whose heads a page says are gone.
    pub fn lose_gone_files(&self, name: &MailboxId, page: &Page) -> Result<()> {
        let [first, dropped, gone] =
            [1, page.dropped, page.gone()].map(|count| page.after.saturating_add(count));
        for (last, loss) in [(dropped, Loss::Dropped), (gone, Loss::Expired)] {
            self.lose_held(name, first, last.min(i64::MAX as u64 - 1), loss)?;
        }
        Ok(())
    }

    /// At a mailbox's end, gives up those that were in an earlier history of it and have not been met again.
    pub(crate) fn lose_unmet_files(&self, name: &MailboxId) -> Result<()> {
        self.lose_held(name, u64::MAX, u64::MAX, Loss::GivenUp)
    }

    /// Hears that a mailbox cannot be read with the key in hand. If no other will come, gives up its held files.
    pub fn bar_files(&self, name: &MailboxId) -> Result<()> {
        if self.key_refused(name)? { Ok(()) } else { self.lose_held(name, 1, u64::MAX, Loss::Barred) }
    }

    /// Takes up again the files that the worker had lost the right to.
    pub(crate) fn unbar_files(&self, name: &MailboxId) -> Result<()> {
        let tx = self.0;
        // Release 0.2.0 held them instead.
        tx.db
            .mailboxes()
            .held_within(name, 1..=u64::MAX)?
            .into_iter()
            .try_for_each(|row| tx.want_if_it_fits(row))?;
        for (row, number, expires_at) in tx.db.messages().barred(name)? {
            let Some(record) = tx.intact(row)? else { continue };
            tx.db.messages().set_phase(row, Phase::UnderWay)?;
            tx.await_parts(row, &record, number, expires_at)?;
        }
        Ok(())
    }

    fn lose_held(&self, name: &MailboxId, first: u64, last: u64, loss: Loss) -> Result<()> {
        let held = self.0.db.mailboxes().held_within(name, first..=last)?;
        held.into_iter().try_for_each(|row| self.0.lose(row, loss))
    }
}

impl Tx<'_> {
    /// What the last drop by this device left.
    pub fn last_drop(&self) -> Result<Dropped> {
        Ok(self.setting(LAST_DROP)?.unwrap_or_default())
    }
}
