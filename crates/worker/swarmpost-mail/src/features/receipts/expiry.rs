//! Whether a sent message has expired. Its age counts from when its swarm stored it, by the swarm's date.

use std::time::Duration;

use swarmpost_base::WallTime;
use swarmpost_envelope::Kind;
use swarmpost_store::{Record, Setting};
use swarmpost_wire::mail::Page;

use crate::letters::stored;
use crate::{Entry, Result, State, Tx};

/// How many seconds mail waits, as the last page with any mail has shown.
const RETENTION: Setting<u64> = Setting::new("retention seen");
const RETENTION_DEFAULT: Duration = Duration::from_hours(14 * 24);
/// The date that a swarm gave the last mail that came or went. It tells the time to a device whose clock is slow.
/// With it is what that clock said then.
const LATEST_DATE: Setting<(WallTime, WallTime)> = Setting::new("latest date and clock");
/// A clock that seems to be behind by less is believed.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);

impl Tx<'_> {
    /// Whether a message to a person has waited in its swarm for as long as mail does.
    pub(crate) fn has_expired(&self, entry: &Entry) -> Result<bool> {
        let is_waiting = entry.outgoing && entry.state == State::Saved && entry.loss.is_none();
        let Some(saved_at) = entry.saved_at.filter(|_| is_waiting) else { return Ok(false) };
        // A fast clock cannot make a message older than the time since that clock saw it written.
        let by_clock = self.wall() - saved_at.max(entry.stored_at);
        let (date, seen_at) = self.setting(LATEST_DATE)?.unwrap_or_default();
        // A clock that is still behind that date has not been put right since, so it shows how much time has passed.
        let now = if date - self.wall() > CLOCK_ERROR_MAX { date + (self.wall() - seen_at) } else { date };
        let age = by_clock.max(now - saved_at);
        Ok(age > self.retention()? && self.outbox_state(entry.row)?.is_none())
    }

    /// When a sent letter was stored, if that matters, now that its swarm has answered with the date `at`.
    ///
    /// That is the date of the newest letter in the request. A repeat beside it has not been stored anew, unless it had gone.
    pub(crate) fn stored_since(
        &self,
        record: &Record,
        at: WallTime,
        was_lost: bool,
    ) -> Result<Option<WallTime>> {
        self.note_date(at)?;
        let is_revision = matches!(stored::blank(record.purpose).kind, Kind::Correction | Kind::Withdrawal);
        Ok(match record.saved_at {
            Some(first) if !was_lost && at - first < self.retention()? => Some(first.min(at)),
            _ => (is_revision || self.is_to_another(record)).then_some(at),
        })
    }

    pub(super) fn note_times_in(&self, page: &Page) -> Result<()> {
        page.saved_at.last().map_or(Ok(()), |at| self.note_date(*at))?;
        let seconds = u64::from(page.age_seconds) + u64::from(page.expires_in_seconds);
        // Each of the two is rounded.
        let is_news = page.expires_in_seconds > 0
            && self.setting(RETENTION)?.is_none_or(|known| known.abs_diff(seconds) > 1);
        if is_news { self.set_setting(RETENTION, &seconds) } else { Ok(()) }
    }

    /// The last date counts, and not the highest, so that a swarm's wrong one does not last.
    fn note_date(&self, at: WallTime) -> Result<()> {
        let is_known = self.setting(LATEST_DATE)?.is_some_and(|(date, _)| date == at);
        if is_known { Ok(()) } else { self.set_setting(LATEST_DATE, &(at, self.wall())) }
    }

    pub(crate) fn retention(&self) -> Result<Duration> {
        Ok(self.setting(RETENTION)?.map_or(RETENTION_DEFAULT, Duration::from_secs))
    }
}
