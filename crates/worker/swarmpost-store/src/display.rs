//! The order of display: by a time, and then by row. Times are of the store's own clock, which never goes back.

use std::ops::{Add, Range, Sub};
use std::time::Duration;

use serde::de::DeserializeOwned;
use swarmpost_base::{PublicKey, WallTime};

use crate::messages::IS_SHOWN;
use crate::relations::HAS_LINE;
use crate::{Result, Row, Transaction};

/// What a millisecond adds to `display`.
const MILLISECOND: i64 = 1 << 16;
/// What a row adds, which leaves room before it for the messages that it overtook.
const ROW: i64 = 1 << 8;
/// The clock takes a longer jump for this one, so that a device's wrong dates cannot use it up.
const JUMP_MAX: Duration = Duration::from_hours(400 * 24);

/// Milliseconds on the store's clock. Only differences mean anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub(crate) i64);

impl Time {
    pub(crate) fn of(row: Row, display: i64) -> Self {
        Self(display.saturating_sub(row.0.saturating_mul(ROW)).div_euclid(MILLISECOND))
    }

    pub(crate) fn display(self, row: Row) -> i64 {
        self.0.saturating_mul(MILLISECOND).saturating_add(row.0.saturating_mul(ROW))
    }
}

impl Add<Duration> for Time {
    type Output = Self;
    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later.as_millis() as i64))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;
    fn sub(self, earlier: Duration) -> Self {
        Self(self.0.saturating_sub(earlier.as_millis() as i64))
    }
}

/// See [`Transaction::display`].
pub struct Display<'a>(pub(crate) &'a Transaction<'a>);

impl Display<'_> {
    /// Moves the clock on by as much as the device's has since the last call, and reads it.
    pub fn now(&self, wall: WallTime) -> Result<Time> {
        let (last, step) = (self.get("clock")?, wall.0.saturating_sub(self.0.tally("clock wall")?));
        let now = last + Duration::from_millis(step).min(JUMP_MAX);
        self.set("clock wall", Time(wall.0 as i64))?;
        self.set("clock", now).map(|()| now)
    }

    /// A message's time.
    pub fn time(&self, row: Row) -> Result<Option<Time>> {
        Ok(self.position(row)?.map(|display| Time::of(row, display)))
    }

    /// Shows a message `places` before `other`, and after whatever stood before that one.
    pub fn put_before(&self, row: Row, other: Row, places: u8) -> Result<()> {
        let sql =
            "UPDATE messages SET display = (SELECT display FROM messages WHERE row = ?) - ? WHERE row = ?";
        self.0.run(sql, (other, places, row))
    }

    /// Moves a group's events that came with records up to a post's before it, and those of later records after it.
    /// A post that names no record has 0, and is only known to follow the first.
    pub fn sort_events(&self, group: &PublicKey, record: u32, post: Row, time: Time) -> Result<()> {
        let values = (group.0, record, time.display(post));
        self.0.run(
            "UPDATE group_events INDEXED BY group_events_by_display SET display = ?3 - 1
             WHERE conversation = ?1 AND display >= ?3 AND record <= max(?2, 1)",
            values,
        )?;
        self.0.run(
            "UPDATE group_events INDEXED BY group_events_by_record SET display = ?3 + 1
             WHERE conversation = ?1 AND ?2 > 0 AND record > ?2 AND display <= ?3",
            values,
        )
    }

    /// Leaves a group's events where they are for good, since its records' numbers will be used again.
    pub fn pin_events(&self, group: &PublicKey) -> Result<()> {
        self.0.run("UPDATE group_events SET record = NULL WHERE conversation = ?", [group.0])
    }

    /// The message that a group's event follows. An event of version 3 names the one that it `was_after`.
    pub fn before_event(&self, group: &PublicKey, place: i64, was_after: Option<Row>) -> Result<Option<Row>> {
        let stored: Option<i64> =
            self.0.value("SELECT display FROM group_events WHERE place = ?", [place])?;
        let named = || was_after.map(|row| self.position_in(group, row)).transpose();
        let display = stored.map_or_else(named, |display| Ok(Some(display)))?;
        let sql = format!(
            "SELECT row FROM messages WHERE conversation = ? AND display <= ? AND {HAS_LINE} ORDER BY display DESC LIMIT 1"
        );
        Ok(self.0.column(&sql, (group.0, display))?.pop())
    }

    /// Notes that an outgoing message has been saved. Those that are saved less than `gap` apart make one run.
    pub fn note_saved(&self, row: Row, now: Time, gap: Duration) -> Result<()> {
        let written = self.time(row)?.unwrap_or(now);
        self.set("run from", self.run_from(now)?.map_or(written, |from| from.min(written)))?;
        self.set("run until", now + gap)
    }

    /// The time of the first message written of the run that is under way.
    pub fn run_from(&self, now: Time) -> Result<Option<Time>> {
        (now < self.get("run until")?).then(|| self.get("run from")).transpose()
    }

    /// The latest time within `times` of a message that this device has sent to a conversation, `before` a row.
    pub fn last_sent(
        &self,
        conversation: &PublicKey,
        times: Range<Time>,
        before: Row,
    ) -> Result<Option<Time>> {
        let sql = "SELECT row, display FROM messages INDEXED BY messages_sent
                   WHERE conversation = ?1 AND outgoing AND phase = 1 AND display > ?2 AND display < ?3 + ?4
                       AND display - row * ?5 < ?3 AND row * ?5 < ?4
                   ORDER BY display DESC LIMIT 1";
        let (end, rows) = (times.end.display(Row(0)), Time(0).display(before));
        let values = (conversation.0, times.start.display(before), end, rows, ROW);
        Ok(self.0.rows(sql, values, |found| Ok(Time::of(found.get(0)?, found.get(1)?)))?.pop())
    }

    /// Every conversation with a name, and the `unnamed` others whose last message is latest.
    pub fn conversations<T: DeserializeOwned>(&self, unnamed: u32) -> Result<Vec<(PublicKey, T)>> {
        let sql = format!("SELECT key, sealed FROM conversations WHERE name NOT NULL
                   UNION ALL SELECT * FROM (
                       SELECT key, sealed FROM conversations WHERE name IS NULL
                       ORDER BY (SELECT max(display) FROM messages WHERE conversation = key AND {HAS_LINE}) DESC LIMIT ?
                   )");
        self.0.rows(&sql, [unnamed], |found| Ok((PublicKey(found.get(0)?), self.0.unseal(found.get(1)?)?)))
    }

    /// Every conversation with no name that has an unread message. The one whose unread message is latest comes first.
    pub fn unread_unnamed<T: DeserializeOwned>(&self) -> Result<Vec<(PublicKey, T)>> {
        let sql = "SELECT key, sealed FROM conversations JOIN (
                       SELECT conversation, max(display) AS latest FROM messages INDEXED BY messages_unread
                       WHERE unread GROUP BY conversation
                   ) ON key = conversation WHERE name IS NULL ORDER BY latest DESC";
        self.0.rows(sql, [], |found| Ok((PublicKey(found.get(0)?), self.0.unseal(found.get(1)?)?)))
    }

    /// Where a conversation's last message stands, to be compared with another's.
    pub fn last(&self, conversation: &PublicKey) -> Result<Option<i64>> {
        self.0.value(
            &format!("SELECT max(display) FROM messages WHERE conversation = ? AND {HAS_LINE}"),
            [conversation.0],
        )
    }

    /// A row, and those of its conversation that are shown after it. In the worker's `own` a note is listed once.
    pub fn rows_from(
        &self,
        conversation: &PublicKey,
        own: &PublicKey,
        from: Row,
        limit: u32,
    ) -> Result<Vec<Row>> {
        let sql = format!(
            "SELECT row FROM messages WHERE {IS_SHOWN} AND {HAS_LINE} AND conversation = ? AND (display, row) >= (?, ?)
             ORDER BY display, row LIMIT ?"
        );
        self.0.column(&sql, (own.0, conversation.0, self.position_in(conversation, from)?, from, limit))
    }

    /// The same, for the unread ones. Without a row it starts at the first.
    pub fn unread_from(&self, conversation: &PublicKey, from: Option<Row>, limit: u32) -> Result<Vec<Row>> {
        let display = from.map_or(Ok(i64::MIN), |row| self.position_in(conversation, row))?;
        let sql = "SELECT row FROM messages INDEXED BY messages_unread
                   WHERE conversation = ? AND unread AND display >= ? ORDER BY display LIMIT ?";
        self.0.column(sql, (conversation.0, display, limit))
    }

    /// Where a row stands. One that has been deleted still names a place: just after all that was stored before it.
    pub(crate) fn position_in(&self, conversation: &PublicKey, row: Row) -> Result<i64> {
        let sql = "SELECT coalesce(max(display) + 1, 0) FROM messages WHERE conversation = ? AND row < ?";
        self.position(row)?.map_or_else(|| self.0.value(sql, (conversation.0, row)), Ok)
    }

    /// After a migration or a repair, sets the clock past all that is stored.
    pub(crate) fn catch_up(&self) -> Result<()> {
        let sql = "SELECT max((SELECT coalesce(max(display), 0) / ? FROM messages), coalesce(max(time), 0)) FROM mailboxes";
        self.set("clock", Time(self.0.value(sql, [MILLISECOND])?))
    }

    pub(crate) fn clock(&self) -> Result<Time> {
        self.get("clock")
    }

    fn position(&self, row: Row) -> Result<Option<i64>> {
        Ok(self.0.column("SELECT display FROM messages WHERE row = ?", [row])?.pop())
    }

    fn get(&self, name: &str) -> Result<Time> {
        Ok(Time(self.0.tally(name)? as i64))
    }

    fn set(&self, name: &str, time: Time) -> Result<()> {
        self.0.run("UPDATE tally SET count = ?1 WHERE name = ?2 AND count != ?1", (time.0, name))
    }
}
