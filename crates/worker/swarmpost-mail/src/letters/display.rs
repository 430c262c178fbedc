//! The order of display. It has one rule: a message stands at the time when it was written, as far as that can be believed.
//!
//! A sender's clock may say anything, so a received message is kept close to when its swarm got it, in its mailbox's
//! order, and after anything that it may be the answer to. A file stands before the texts that overtook it.
//! A group's event stands between the posts of the records before and after it.

use std::time::Duration;

use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_envelope::Opened;
use swarmpost_store::{Record, Time};
use swarmpost_wire::mail::Page;

use crate::letters::incoming::Source;
use crate::letters::stored;
use crate::letters::take::Arrival;
use crate::{Result, Row, Tx};

/// How far back in its conversation an overtaken file may be shown.
const OVERTAKERS_MAX: u8 = u8::MAX;
/// A stamp travels in whole seconds, rounded down.
const STAMP_ROUNDING: Duration = Duration::from_millis(999);
/// A page's age can be short by this, and by a share of the retention, since a shard notes the time only so often.
const AGE_ERROR_MIN: Duration = Duration::from_secs(30);
const AGE_ERRORS_IN_RETENTION: u32 = 512;
/// Mail that was waiting is not taken for the answer to a message that has only just been saved.
const ANSWER_TIME_MIN: Duration = Duration::from_secs(10);
/// How far back in its conversation a message looks for what it may answer. Those that follow it keep their order.
const ANSWERED_WITHIN: u32 = 8;

/// What a head says that its author had seen.
#[derive(Clone, Copy)]
pub(crate) struct Follows {
    /// See [`Opened::record`].
    pub record: u32,
    /// Its stamp, or that of the last message that they had received, if that is later.
    pub time: WallTime,
}

impl Follows {
    pub(crate) fn of(opened: &Opened) -> Self {
        let time = opened.stamp.written_at.0.saturating_add(u64::from(opened.lag_seconds) * 1000);
        Self { record: opened.record, time: WallTime(time) }
    }
}

/// What a page says of when its items reached the swarm.
pub(crate) struct Timing {
    now: Time,
    /// The number of its first item, and how long that has waited at least.
    first: u64,
    age: Duration,
    /// How much longer it may have waited.
    error: Duration,
    source: Source,
    /// No message of this device's from then on can have been answered yet.
    unanswered_from: Option<Time>,
}

impl Timing {
    pub(crate) fn of(tx: &Tx, page: &Page, source: Source) -> Result<Self> {
        let [age, life] =
            [page.age_seconds, page.expires_in_seconds].map(|time| Duration::from_secs(time.into()));
        let now = tx.db.display().now(tx.wall())?;
        Ok(Self {
            now,
            first: page.after.saturating_add(page.gone()).saturating_add(1),
            age,
            error: AGE_ERROR_MIN + (age + life) / AGE_ERRORS_IN_RETENTION,
            source,
            unanswered_from: tx.db.display().run_from(now)?,
        })
    }
}

impl Tx<'_> {
    /// Stores a message of this device's, after all that its conversation has.
    pub(crate) fn add_now(&self, conversation: &PublicKey, record: &Record) -> Result<Row> {
        let (row, now) = (self.db.messages().next_row()?, self.db.display().now(self.wall())?);
        self.add_letter(row, now, conversation, record).map(|()| row)
    }

    /// Notes that one of them has been saved, and so may soon be answered.
    pub(crate) fn may_be_answered(&self, row: Row) -> Result<()> {
        Ok(self.db.display().note_saved(row, self.db.display().now(self.wall())?, ANSWER_TIME_MIN)?)
    }

    /// One of this device's messages' [`Opened::lag_seconds`]. It is 0 unless some clock is wrong.
    pub(crate) fn lag_seconds(&self, row: Row, record: &Record) -> Result<u32> {
        let last = self.db.messages().received_before(row, ANSWERED_WITHIN)?;
        let last = last.map_or(Ok(None), |last| self.intact(last))?;
        let lag = last.map(|last| last.written_at - record.written_at).unwrap_or_default();
        Ok(lag.as_secs().try_into().unwrap_or(u32::MAX))
    }

    /// When a received message is to stand.
    pub(crate) fn time_for(
        &self,
        arrival: &Arrival,
        row: Row,
        conversation: &PublicKey,
        written_at: WallTime,
    ) -> Result<Time> {
        let Timing { now, first, age, error, source, unanswered_from } = *arrival.timing;
        let ago = match (self.wall() - written_at).saturating_sub(STAMP_ROUNDING) {
            _ if source == Source::Live => Duration::ZERO,
            claimed if claimed > age + error => age,
            claimed if arrival.number == first => claimed.max(age),
            claimed => claimed,
        };
        let written = now - ago;
        let answerable = written..unanswered_from.map_or(written + error, |from| from.min(written + error));
        let time = self.db.display().last_sent(conversation, answerable, row)?.unwrap_or(written);
        if source == Source::Carried && arrival.passed {
            // Its mailbox's later mail has come first, and an old order must not stand behind the one that replaced it.
            return Ok(time);
        }
        self.within_order(&arrival.mailbox, arrival.awaited.any, row, time)
    }

    fn within_order(&self, mailbox: &MailboxId, is_awaited: bool, row: Row, time: Time) -> Result<Time> {
        let [before, after] =
            if is_awaited { self.db.ahead().times_around(mailbox, row)? } else { [None; 2] };
        let time = time.max(before.unwrap_or_default()).max(self.db.mailboxes().time(mailbox)?);
        Ok(after.map_or(time, |after| time.min(after)))
    }

    /// Shows a file before the first of the messages that overtook it.
    pub(crate) fn show_where_written(
        &self,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
    ) -> Result<()> {
        if stored::parts(record) == 0 {
            return Ok(());
        }
        let source = |record: &Record| (record.from, record.mailbox, record.device);
        let mut recent = match self.db.messages().before(conversation, None, Some(row), OVERTAKERS_MAX.into())
        {
            // A damaged neighbour must not stop the mailbox.
            Err(swarmpost_store::Error::Damaged(_)) => return Ok(()),
            recent => recent?,
        };
        // A device that has gone back to a backup uses its numbers again, but not its times.
        recent.retain(|other| {
            source(&other.record) == source(record)
                && other.record.sequence > record.sequence
                && other.record.written_at >= record.written_at
        });
        let Some(first) = recent.last() else { return Ok(()) };
        let places = u8::try_from(first.record.sequence - record.sequence).unwrap_or(OVERTAKERS_MAX);
        Ok(self.db.display().put_before(row, first.row, places)?)
    }
}
