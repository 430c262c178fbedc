//! Groups, what has happened in them, and the notices that wait to be sent. What is sealed here is the caller's.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::codec::DecodeError;
use swarmpost_base::{MailboxId, PublicKey, WallTime};

use crate::{Result, Time, Transaction};

/// Anyone's group can make events, so each keeps only its latest.
const EVENTS_MAX: u32 = 1000;

/// The settings that are pages of the record of mailbox `?1`.
const PAGES: &str = "name BETWEEN 'page of ' || hex(?1) AND 'page of ' || hex(?1) || '~'";

/// With a notice's place, the setting that says why it was last refused.
const REFUSAL: &str = "refusal of notice ";

/// See [`Transaction::groups`].
pub struct Groups<'a>(pub(crate) &'a Transaction<'a>);

impl Groups<'_> {
    /// One group.
    pub fn get<T>(
        &self,
        key: &PublicKey,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        self.first("SELECT sealed FROM groups WHERE conversation = ?", key, decode)
    }

    /// Whether there is such a group.
    pub fn contains(&self, key: &PublicKey) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM groups WHERE conversation = ?)", [key.0])
    }

    /// Every group.
    pub fn all<T>(&self, decode: impl Fn(&[u8]) -> Result<T, DecodeError>) -> Result<Vec<T>> {
        self.0.rows("SELECT sealed FROM groups", [], |found| self.0.unseal_with(found.get(0)?, &decode))
    }

    /// Stores a group.
    pub fn put(&self, key: &PublicKey, group: &impl Serialize) -> Result<()> {
        self.0.run(
            "INSERT INTO groups VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2",
            (key.0, self.0.seal(group)),
        )
    }

    /// Forgets a group and its archive.
    pub fn remove(&self, key: &PublicKey) -> Result<()> {
        self.0.run("DELETE FROM groups WHERE conversation = ?", [key.0])?;
        self.0.run("DELETE FROM group_archives WHERE conversation = ?", [key.0])
    }

    /// The large part of a group.
    pub fn archive<T>(
        &self,
        key: &PublicKey,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        self.first("SELECT sealed FROM group_archives WHERE conversation = ?", key, decode)
    }

    fn first<T>(
        &self,
        sql: &str,
        key: &PublicKey,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        self.0.column(sql, [key.0])?.pop().map(|sealed| self.0.unseal_with(sealed, decode)).transpose()
    }

    /// Stores it.
    pub fn put_archive(&self, key: &PublicKey, archive: &impl Serialize) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO group_archives VALUES (?, ?)", (key.0, self.0.seal(archive)))
    }

    /// The key of each group.
    pub fn keys(&self) -> Result<Vec<PublicKey>> {
        Ok(self.0.column("SELECT conversation FROM groups", [])?.into_iter().map(PublicKey).collect())
    }

    /// The pages that have come of a mailbox's record, in order.
    pub fn pages<T: DeserializeOwned>(&self, mailbox: &MailboxId) -> Result<Vec<T>> {
        let sql = format!("SELECT sealed FROM settings WHERE {PAGES} ORDER BY name");
        self.0.rows(&sql, [mailbox.as_bytes()], |found| self.0.unseal(found.get(0)?))
    }

    /// Adds one, if just `place` are there. Otherwise another process has added its own, or taken them all.
    pub fn add_page(&self, mailbox: &MailboxId, place: usize, page: &impl Serialize) -> Result<()> {
        let sql = format!(
            "INSERT OR REPLACE INTO settings SELECT format('page of %s %08d', hex(?1), ?2), ?3
             WHERE (SELECT count(*) FROM settings WHERE {PAGES}) = ?2"
        );
        self.0.run(&sql, (mailbox.as_bytes(), place as u32, self.0.seal(page)))
    }

    /// Forgets them.
    pub fn forget_pages(&self, mailbox: &MailboxId) -> Result<()> {
        self.0.run(&format!("DELETE FROM settings WHERE {PAGES}"), [mailbox.as_bytes()])
    }

    /// Adds to what has happened in a group, after all that its conversation has `now`. See [`crate::Display::sort_events`].
    pub fn add_event(
        &self,
        key: &PublicKey,
        is_new: bool,
        record: Option<u32>,
        now: Time,
        event: &impl Serialize,
    ) -> Result<()> {
        let display = now.display(self.0.messages().next_row()?) - 1;
        let values = (key.0, is_new, self.0.seal(event), record, display);
        self.0.run("INSERT INTO group_events VALUES (NULL, ?, ?, ?, ?, ?)", values)?;
        let sql = "DELETE FROM group_events WHERE place IN (
                       SELECT place FROM group_events WHERE conversation = ? ORDER BY place DESC LIMIT -1 OFFSET ?
                   )";
        self.0.run(sql, (key.0, EVENTS_MAX))
    }

    /// Forgets an event.
    pub fn remove_event(&self, place: i64) -> Result<()> {
        self.0.run("DELETE FROM group_events WHERE place = ?", [place])
    }

    /// A group's last `limit` events, oldest first, each with its place and group.
    pub fn events<T: DeserializeOwned>(
        &self,
        key: &PublicKey,
        limit: u32,
    ) -> Result<Vec<(i64, PublicKey, T)>> {
        let sql = "SELECT place, conversation, sealed FROM group_events WHERE conversation = ? ORDER BY place DESC LIMIT ?";
        self.read_events(sql, (key.0, limit))
    }

    /// The events that this has not returned before.
    pub fn take_new_events<T: DeserializeOwned>(&self) -> Result<Vec<(i64, PublicKey, T)>> {
        self.read_events(
            "UPDATE group_events SET new = 0 WHERE new RETURNING place, conversation, sealed",
            [],
        )
    }

    /// Adds a notice that is to be sent after those of a lower `rank`. Each refusal adds one to that, in the column `refused`.
    pub fn add_notice(&self, key: &PublicKey, notice: &impl Serialize, rank: u8) -> Result<()> {
        self.0.run("INSERT INTO notices VALUES (NULL, ?, NULL, ?, ?)", (key.0, rank, self.0.seal(notice)))
    }

    /// Keeps a notice that counts as sent `at` that time.
    pub fn add_sent_notice(&self, key: &PublicKey, notice: &impl Serialize, at: WallTime) -> Result<()> {
        self.0.run("INSERT INTO notices VALUES (NULL, ?, ?, 0, ?)", (key.0, at.0 as i64, self.0.seal(notice)))
    }

    /// One notice, with its group.
    pub fn notice<T: DeserializeOwned>(&self, place: i64) -> Result<Option<(PublicKey, T)>> {
        let read = |found: &rusqlite::Row| Ok((PublicKey(found.get(0)?), self.0.unseal(found.get(1)?)?));
        Ok(self.0.rows("SELECT conversation, sealed FROM notices WHERE place = ?", [place], read)?.pop())
    }

    /// The places of the first `limit` notices that are to be sent, by rank and then by age.
    pub fn notices_to_send(&self, limit: usize) -> Result<Vec<i64>> {
        self.0.column(
            "SELECT place FROM notices WHERE sent_at IS NULL ORDER BY refused, place LIMIT ?",
            [limit as u32],
        )
    }

    /// The places of all of one group's notices that are to be sent.
    pub fn unsent_notices_of(&self, key: &PublicKey) -> Result<Vec<i64>> {
        self.0.column(
            "SELECT place FROM notices WHERE sent_at IS NULL AND conversation = ? ORDER BY place",
            [key.0],
        )
    }

    /// The places of `limit` notices that were sent at least `gap` from `now`, either way.
    pub fn notices_sent_ago(&self, now: WallTime, gap: Duration, limit: usize) -> Result<Vec<i64>> {
        let sql = "SELECT place FROM notices WHERE sent_at <= ?1 - ?2 OR sent_at >= ?1 + ?2 LIMIT ?3";
        self.0.column(sql, (now.0 as i64, gap.as_millis() as i64, limit as u32))
    }

    /// How many notices are to be sent, for one group or all.
    pub fn unsent_notices(&self, key: Option<&PublicKey>) -> Result<u64> {
        let sql =
            "SELECT count(*) FROM notices WHERE sent_at IS NULL AND conversation = coalesce(?, conversation)";
        self.0.value::<u32>(sql, [key.map(|key| key.0)]).map(u64::from)
    }

    /// Whether a group has more than so many. Counting them all would take long.
    pub fn has_more_unsent_notices(&self, key: &PublicKey, count: usize) -> Result<bool> {
        let sql = "SELECT place FROM notices WHERE sent_at IS NULL AND conversation = ? LIMIT 1 OFFSET ?";
        Ok(!self.0.column::<i64>(sql, (key.0, count as u32))?.is_empty())
    }

    /// Why each of a group's notices was last refused, by its place.
    pub fn refusals<T: DeserializeOwned>(&self, key: &PublicKey) -> Result<BTreeMap<i64, T>> {
        let sql = "SELECT place, settings.sealed FROM notices JOIN settings ON name = ? || place
                   WHERE sent_at IS NULL AND refused > 0 AND conversation = ?";
        let read = |found: &rusqlite::Row| Ok((found.get(0)?, self.0.unseal(found.get(1)?)?));
        Ok(BTreeMap::from_iter(self.0.rows(sql, (REFUSAL, key.0), read)?))
    }

    /// Keeps a notice that has been saved, in case it must be sent again.
    pub fn notice_sent(&self, place: i64, at: WallTime) -> Result<()> {
        self.0.run("UPDATE notices SET sent_at = ? WHERE place = ?", (at.0 as i64, place))
    }

    /// Counts a refusal, and keeps its reason.
    pub fn refuse_notice(&self, place: i64, why: &impl Serialize) -> Result<()> {
        self.0
            .run("INSERT OR REPLACE INTO settings VALUES (? || ?, ?)", (REFUSAL, place, self.0.seal(why)))?;
        self.0.run("UPDATE notices SET refused = refused + 1 WHERE place = ?", [place])
    }

    /// Forgets a notice.
    pub fn remove_notice(&self, place: i64) -> Result<()> {
        self.0.run("DELETE FROM settings WHERE name = ?", [format!("{REFUSAL}{place}")])?;
        self.0.run("DELETE FROM notices WHERE place = ?", [place])
    }

    fn read_events<T: DeserializeOwned>(
        &self,
        sql: &str,
        params: impl rusqlite::Params,
    ) -> Result<Vec<(i64, PublicKey, T)>> {
        let read = |found: &rusqlite::Row| {
            Ok((found.get(0)?, PublicKey(found.get(1)?), self.0.unseal(found.get(2)?)?))
        };
        let mut events = self.0.rows(sql, params, read)?;
        events.sort_by_key(|(place, ..)| *place);
        Ok(events)
    }
}
