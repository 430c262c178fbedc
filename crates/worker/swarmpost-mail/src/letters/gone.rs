//! Mail that leaves the swarm: how much a drop may take, and what becomes of files that were left there.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, WallTime};
use swarmpost_store::{Keys, Loss, Phase, Setting};
use swarmpost_wire::mail::{Cursor, Page, Span};

use crate::letters::incoming::cursor_of;
use crate::{Incoming, Result, Row, Tx, UNOPENED_HEADS_MAX};

const LAST_DROP: Setting<Dropped> = Setting::new("last drop");
/// When all held files were last asked after, by the device's clock.
const LAST_LOOK: Setting<WallTime> = Setting::new("last look at held files");
const LOOK_GAP_MAX: Duration = Duration::from_hours(6);

/// How much of a mailbox can be dropped with nothing lost.
#[derive(Clone, Copy)]
pub struct DropPoint {
    /// The number of the last item that can go.
    pub through: u64,
    /// The cursor that vouches for it.
    pub cursor: Cursor,
    /// How many messages from a later release are known to be in the way, because they or their parts are only in the swarm.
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
        let (cursor, mut file) = (cursor_of(&mailbox), mailboxes.first_without_parts(name, gone)?);
        // Nobody can save a file that has been withdrawn.
        while let Some(number @ 1..) = file
            && let Some(row) = mailboxes.download_at(name, number)?
            && self.0.gate().is_withdrawn(row)?
        {
            file = mailboxes.first_without_parts(name, number)?;
        }
        let needed = file
            .into_iter()
            .chain(mailbox.left.map(|left| left.first))
            .chain(self.0.first_crowded_out(name)?)
            .chain(self.0.gate().first_passed_over(name)?);
        let through = needed.map(|number| number.saturating_sub(1)).fold(cursor.number, u64::min);
        let stop = file.filter(|number| through < cursor.number && number.saturating_sub(1) == through);
        let outcome = Dropped {
            kept: cursor.number.saturating_sub(through.max(gone)) + self.0.shown_ahead(name)?,
            stopped_at: stop.map_or(Ok(None), |number| mailboxes.download_at(name, number))?,
        };
        let is_at_unopened_file = stop.is_some() && outcome.stopped_at.is_none();
        let left = mailbox.left.map_or(0, |left| left.count) + u64::from(is_at_unopened_file);
        Ok(DropPoint { through, cursor, left, outcome })
    }

    /// Hears that the swarm has made a drop.
    pub fn dropped(&self, point: &DropPoint) -> Result<()> {
        // The next page says if too little has gone.
        if point.outcome.kept == 0 {
            self.0.note_room(Default::default())?;
        }
        self.0.set_setting(LAST_DROP, &point.outcome)
    }

    /// The mailboxes where a file that is held back may be gone by now: because its time is up, or, unless
    /// `only_overdue`, because another device can drop it or the worker has left its group. Those with an
    /// [`Incoming::awaited_expiry`] count too.
    ///
    /// Every few hours it is all of them, since the retention may have been shortened, or the device's clock set right.
    pub fn doubtful_files(&self, only_overdue: bool) -> Result<Vec<MailboxId>> {
        let (mailboxes, mut doubtful, wall) = (self.0.db.mailboxes(), Vec::new(), self.0.wall());
        let (holding, last) =
            ([mailboxes.holding()?, self.awaited_expiries()?].concat(), self.0.setting(LAST_LOOK)?);
        if !holding.is_empty() && last.is_none_or(|last| !(last..last + LOOK_GAP_MAX).contains(&wall)) {
            self.0.set_setting(LAST_LOOK, &wall)?;
            return Ok(holding.into_iter().map(|(name, _)| name).collect());
        }
        for (name, expires_at) in holding {
            let is_open =
                matches!(mailboxes.get(&name)?.keys, Keys::Group(_)) && mailboxes.is_reading(&name)?;
            doubtful.extend((expires_at <= wall || !(is_open || only_overdue)).then_some(name));
        }
        Ok(doubtful)
    }

    /// Whether a mailbox has files that are held back.
    pub fn holds_files(&self, name: &MailboxId) -> Result<bool> {
        Ok(self.0.db.mailboxes().first_held(name)?.is_some())
    }

    /// What a fetch of no items is to span, so that it starts at a mailbox's first held file unless that is gone.
    pub fn span_of_held(&self, name: &MailboxId) -> Result<Span> {
        let mailboxes = self.0.db.mailboxes();
        // Only the cursor of a mailbox that is being read is near its end.
        let first = if mailboxes.is_reading(name)? { mailboxes.first_held(name)? } else { None };
        let last = mailboxes.get(name)?.cursor.number;
        let count = first.and_then(|first| u32::try_from(last.checked_sub(first)? + 1).ok());
        Ok(count.map_or(Span::All, Span::Newest))
    }

    /// Takes the answer: which held files are gone, and how long the others have.
    pub fn take_look(&self, name: &MailboxId, page: &Page) -> Result<()> {
        self.lose_gone_files(name, page)?;
        let [age, life] =
            [page.age_seconds, page.expires_in_seconds].map(|time| Duration::from_secs(time.into()));
        let (number, at) = (page.after.saturating_add(page.gone()).saturating_add(1), self.0.wall() + life);
        Ok(self.0.db.mailboxes().correct_expiry(name, number, at, at + age)?)
    }

    /// Gives up the held files whose heads are gone, by the answer to a fetch of no items.
    pub fn lose_gone_files(&self, name: &MailboxId, page: &Page) -> Result<()> {
        // This one page calls dropped all that lies before the last drop, even if it had expired by then.
        let dropped = page.after.saturating_add(1)..=page.after.saturating_add(page.dropped);
        for row in self.0.db.mailboxes().held_within(name, dropped)? {
            if self.0.db.files().download(row)?.is_some_and(|held| held.expires_at <= self.0.wall()) {
                self.0.lose(row, Loss::Gone)?;
            }
        }
        self.lose_passed_files(name, page)
    }

    /// Gives up those whose heads a page says are gone, for the reason that it gives.
    pub(crate) fn lose_passed_files(&self, name: &MailboxId, page: &Page) -> Result<()> {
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
    /// Lets the next drop take the mail in the worker's own mailbox that seems to be from a later release, and is not whole
    /// on this device. Anyone can send such heads, and this release cannot tell them from real mail.
    pub fn give_up_unopened(&self) -> Result<()> {
        let mailboxes = self.db.mailboxes();
        let mut mailbox = mailboxes.get(&self.identity().mailbox())?;
        mailbox.unreadable += mailbox.left.take().map_or(0, |left| left.count);
        for head in mailboxes.take_kept(&mailbox.name)? {
            let is_kept = head.parts == 0 && mailboxes.keep(&head, UNOPENED_HEADS_MAX)?;
            mailbox.unreadable += u64::from(!is_kept);
        }
        Ok(mailboxes.put(&mailbox)?)
    }

    /// What the last drop by this device left.
    pub fn last_drop(&self) -> Result<Dropped> {
        Ok(self.setting(LAST_DROP)?.unwrap_or_default())
    }
}
