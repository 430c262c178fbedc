//! The outbox: which messages wait, in what order, and what is known of their attempts.

use std::collections::BTreeSet;

use rusqlite::Params;
use swarmpost_base::{MailboxId, PublicKey};

use crate::deliveries::IS_ASKING;
use crate::layout;
use crate::mailboxes::mailbox_id;
use crate::{Error, Record, Result, Row, Transaction};

/// A row's [`Stage`]. Every state and count of the outbox comes from this.
const STAGE: &str =
    "CASE WHEN doubted THEN 3 WHEN attempts_open > 0 THEN 1 WHEN refusal NOT NULL THEN 2 ELSE 0 END";

/// Whether a row is an urgent file that has been turned down, and so lets the files that it overtook have their try.
const YIELDS: &str =
    "(outbox.urgent AND outbox.place > 0 AND outbox.parts > 0 AND outbox.refusal NOT NULL AND outbox.settled AND EXISTS (
    SELECT 1 FROM outbox AS earlier
    WHERE earlier.mailbox = outbox.mailbox AND (earlier.parts > 0) = 1 AND NOT earlier.urgent
        AND earlier.place < outbox.place AND (earlier.refusal IS NULL OR NOT earlier.settled)
))";

/// Whether a row is a lost file, or a dummy for one. A lost text with parts is hurried, and so is not.
const IS_LOST_FILE: &str = "(+place < 0 AND parts > 0 AND NOT urgent)";

/// Whether new files wait for a row's mailbox. Its lost files give way to them.
const HAS_NEW_FILES: &str = "EXISTS (
    SELECT 1 FROM outbox AS new WHERE new.mailbox = outbox.mailbox AND (new.parts > 0) = 1 AND new.place > 0
)";

/// A mailbox's lost files go one at a time. This selects from the first for the mailbox of row `own`.
fn of_first_lost_file(value: &str) -> String {
    format!(
        "(SELECT {value} FROM outbox WHERE mailbox = own.mailbox AND (parts > 0) = 1 AND {IS_LOST_FILE}
          ORDER BY +place LIMIT 1)"
    )
}

/// Whether row `own` is a lost file that waits for a larger allowance than `?1`.
fn awaits_allowance() -> String {
    format!("({IS_LOST_FILE} AND {})", of_first_lost_file(&format!("parts > ?1 AND {IS_ASKING}")))
}

/// How a message stands while it is in the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Not stored, and not turned down.
    Queued = 0,
    /// An onion with its head has yet to be answered.
    Sending = 1,
    /// Turned down, and certainly not stored.
    Refused = 2,
    /// Its head may have been stored.
    Unknown = 3,
}

/// A message's stay in the outbox.
pub struct Queued {
    /// The order of sending. Queueing the message again gives a new place.
    pub place: i64,
    /// The message.
    pub row: Row,
    /// Where it goes.
    pub mailbox: MailboxId,
    /// How it stands.
    pub stage: Stage,
    /// Why it was last turned down.
    pub refusal: Option<Vec<u8>>,
    /// The most routes that its head, or any one part, has had.
    pub routes: u32,
}

/// A part that waits to be sent.
pub struct Upload {
    /// Its message's place.
    pub place: i64,
    /// Which part.
    pub index: u16,

    /// Whether its message was turned down at the last try.
    pub refused: bool,
}

/// See [`Transaction::outbox`].
pub struct Outbox<'a>(pub(crate) &'a Transaction<'a>);

impl Outbox<'_> {
    /// Puts a message at the back, with all of its parts.
    pub fn add(&self, row: Row, conversation: &PublicKey, record: &Record, doubted: bool) -> Result<()> {
        self.0.run(
            "INSERT INTO outbox (row, mailbox, parts, doubted, conversation, sealed, urgent)
             VALUES (?1, ?2, (SELECT count(*) FROM parts WHERE row = ?1), ?3, ?4, ?5, ?6)",
            (
                row,
                record.mailbox.as_bytes(),
                doubted,
                conversation.0,
                self.0.seal(record),
                record.is_urgent(),
            ),
        )?;
        // If it has failed before, another failure is news again.
        self.0.run("DELETE FROM noted WHERE row = ?", [row])?;
        self.upload_all(row, false)
    }

    /// Puts what goes again at the place that its stub gives it, unless it is there. It is no longer urgent.
    pub fn add_again(
        &self,
        place: i64,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
        parts: u16,
    ) -> Result<()> {
        let sql =
            "INSERT OR IGNORE INTO outbox (place, row, mailbox, parts, doubted, conversation, sealed, urgent)
                   VALUES (?, ?, ?, ?, 1, ?, ?, 0)";
        self.0
            .run(sql, (place, row, record.mailbox.as_bytes(), parts, conversation.0, self.0.seal(record)))?;
        self.0.run("DELETE FROM noted WHERE row = ?", [row])?;
        (0..parts)
            .try_for_each(|part| self.0.run("INSERT OR IGNORE INTO uploads VALUES (?, ?, 0)", (row, part)))
    }

    /// The place of the lost file whose turn it is to ask what its swarm holds, if `allowance` covers its parts.
    pub fn next_lost_file(&self, mailbox: &MailboxId, allowance: u32) -> Result<Option<i64>> {
        let place = format!("iif(parts <= ?1 AND {IS_ASKING} AND NOT {HAS_NEW_FILES}, place, NULL)");
        let sql = format!("SELECT {} FROM (SELECT ?2 AS mailbox) AS own", of_first_lost_file(&place));
        self.0.value(&sql, (allowance, mailbox.as_bytes()))
    }

    /// Whether a message is a lost file that waits for a larger `allowance`.
    pub fn awaits_allowance(&self, row: Row, allowance: u32) -> Result<bool> {
        let sql =
            format!("SELECT EXISTS (SELECT 1 FROM outbox AS own WHERE row = ?2 AND {})", awaits_allowance());
        self.0.value(&sql, (allowance, row))
    }

    /// Whether a lost file, or a dummy for one, is at a place.
    pub fn is_lost_file(&self, place: i64) -> Result<bool> {
        self.0.value(
            &format!("SELECT EXISTS (SELECT 1 FROM outbox WHERE place = ? AND {IS_LOST_FILE})"),
            [place],
        )
    }

    /// Whether it holds any lost mail, or dummies.
    pub fn has_repeats(&self) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM outbox WHERE place < 0)", [])
    }

    /// Replaces a message's record, if it is here. It keeps its place.
    pub fn put(&self, row: Row, record: &Record) -> Result<()> {
        let sql = "UPDATE outbox SET sealed = ?, urgent = ? WHERE row = ?";
        self.0.run(sql, (self.0.seal(record), record.is_urgent(), row))
    }

    /// Takes a message out, and returns what was known of it.
    pub fn remove(&self, row: Row) -> Result<Option<Queued>> {
        let queued = self.get(row)?;
        self.0.run("DELETE FROM outbox WHERE row = ?", [row])?;
        self.0.run("DELETE FROM deliveries WHERE row = ? AND row < 0", [row])?;
        self.0.run("DELETE FROM uploads WHERE row = ?", [row]).map(|()| queued)
    }

    /// A message's stay, if it is here.
    pub fn get(&self, row: Row) -> Result<Option<Queued>> {
        // A damaged index may lead to another message's stay.
        let Some(place) = self.0.column("SELECT place FROM outbox WHERE row = ?", [row])?.pop() else {
            return Ok(None);
        };
        let queued = self.at(place)?.filter(|queued| queued.row == row);
        queued.map(Some).ok_or_else(|| Error::Damaged("an index of its outbox is wrong".into()))
    }

    /// The stay at a place, unless it has ended.
    pub fn at(&self, place: i64) -> Result<Option<Queued>> {
        Ok(self.list("place = ?", [place])?.pop())
    }

    /// Those with an attempt under way.
    pub fn attempting(&self) -> Result<Vec<Queued>> {
        self.list("attempts_open > 0", [])
    }

    /// The outbox's own copy of a message.
    pub fn record(&self, row: Row) -> Result<Option<Record>> {
        let place = self.get(row)?.map(|queued| queued.place);
        self.0.unseal_first("SELECT sealed FROM outbox WHERE place = ?", [place])
    }

    /// The first `limit` messages.
    pub fn rows(&self, limit: u32) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM outbox WHERE +row > 0 ORDER BY place LIMIT +?", [limit])
    }

    /// The messages for one mailbox, in order.
    pub fn rows_for(&self, mailbox: &MailboxId) -> Result<Vec<Row>> {
        self.0.column(
            "SELECT row FROM outbox WHERE mailbox = ? AND +row > 0 ORDER BY place",
            [mailbox.as_bytes()],
        )
    }

    /// Those of them that have never been saved. The others are only being delivered again.
    pub fn never_saved_for(&self, mailbox: &MailboxId) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM outbox LEFT JOIN deliveries USING (row)
                   WHERE mailbox = ? AND +row > 0 AND was_saved IS NOT 1 ORDER BY place";
        self.0.column(sql, [mailbox.as_bytes()])
    }

    /// How many messages the worker has put here, which leaves lost mail out.
    pub fn count_new(&self) -> Result<u64> {
        Ok(self.0.tally("outbox")?.saturating_sub(self.0.count("outbox WHERE place < 0")?))
    }

    /// How many messages it holds.
    pub fn count(&self) -> Result<u64> {
        Ok(self.0.tally("outbox")?.saturating_sub(self.0.count("outbox WHERE row < 0")?))
    }

    /// How many of them are refused, how many are doubted, and how many parts wait.
    pub fn counts(&self) -> Result<[u64; 3]> {
        let count =
            |stage: Stage| self.0.count(&format!("outbox WHERE +row > 0 AND {STAGE} = {}", stage as u8));
        Ok([count(Stage::Refused)?, count(Stage::Unknown)?, self.0.count("uploads WHERE row > 0")?])
    }

    /// The first two of those, for a mailbox's messages that are only being delivered again.
    pub fn resent_counts_for(&self, mailbox: &MailboxId) -> Result<[u64; 2]> {
        let sql = format!(
            "SELECT {STAGE} FROM outbox WHERE mailbox = ? AND +row > 0
                 AND EXISTS (SELECT 1 FROM deliveries WHERE deliveries.row = outbox.row AND was_saved)"
        );
        let stages: Vec<u8> = self.0.column(&sql, [mailbox.as_bytes()])?;
        Ok([Stage::Refused, Stage::Unknown]
            .map(|stage| stages.iter().filter(|one| **one == stage as u8).count() as u64))
    }

    /// Every mailbox with mail here, longest waiting first.
    pub fn mailboxes(&self) -> Result<Vec<MailboxId>> {
        let keys = self.0.column("SELECT mailbox FROM outbox GROUP BY mailbox ORDER BY min(place)", [])?;
        Ok(keys.into_iter().map(mailbox_id).collect())
    }

    /// The mailbox of each urgent message that has not been turned down, and whether its parts wait. The latest is first.
    ///
    /// A lost text with parts counts only if urgent mail waits for it.
    pub fn urgent(&self) -> Result<Vec<(MailboxId, bool)>> {
        let sql = "SELECT mailbox, EXISTS (SELECT 1 FROM uploads WHERE row = outbox.row) FROM outbox
                   WHERE urgent AND refusal IS NULL
                       AND (place > 0 OR parts = 0 OR mailbox IN (SELECT mailbox FROM outbox WHERE urgent AND place > 0))
                   ORDER BY place DESC LIMIT 256";
        self.0.rows(sql, [], |found| Ok((mailbox_id(found.get(0)?), found.get(1)?)))
    }

    /// A mailbox's first messages with parts, or without: each one's place, and whether parts wait. Urgent files go
    /// before other files.
    ///
    /// With a bare `LIMIT ?`, SQLite would compile the query anew for each call.
    pub fn heads(&self, mailbox: &MailboxId, with_parts: bool, limit: usize) -> Result<Vec<(i64, bool)>> {
        let sql = format!(
            "SELECT place, {IS_ASKING} OR EXISTS (SELECT 1 FROM uploads WHERE row = outbox.row) FROM outbox
             WHERE mailbox = ? AND (parts > 0) = ? AND NOT {YIELDS} AND NOT ({IS_LOST_FILE} AND {HAS_NEW_FILES})
             ORDER BY parts > 0 AND NOT urgent, place LIMIT +?"
        );
        self.0.rows(&sql, (mailbox.as_bytes(), with_parts, limit as u32), |found| Ok(found.try_into()?))
    }

    /// The place and row of each of a mailbox's messages with parts that is urgent, or is not, in order.
    pub fn with_parts(&self, mailbox: &MailboxId, urgent: bool) -> Result<Vec<(i64, Row)>> {
        let sql = "SELECT place, row FROM outbox
                   WHERE mailbox = ? AND (parts > 0) = 1 AND (parts > 0 AND NOT urgent) = ? ORDER BY place";
        self.0.rows(sql, (mailbox.as_bytes(), !urgent), |found| Ok(found.try_into()?))
    }

    /// For the first `limit` conversations that have refused messages: the first of those, and how many there are.
    pub fn refused_by_conversation(&self, limit: u32) -> Result<Vec<(PublicKey, Row, u32)>> {
        let sql = format!(
            "SELECT conversation, min(row), count(*) FROM outbox WHERE +row > 0 AND {STAGE} = ?
                 AND row NOT IN (SELECT row FROM relations WHERE is_hidden)
             GROUP BY conversation ORDER BY 2 LIMIT ?"
        );
        self.0.rows(&sql, (Stage::Refused as u8, limit), |found| {
            let (key, row, count) = found.try_into()?;
            Ok((PublicKey(key), row, count))
        })
    }

    /// Each refusal that stands on one of a mailbox's messages with parts.
    pub fn refusals_with_parts(&self, mailbox: &MailboxId) -> Result<Vec<Vec<u8>>> {
        let sql =
            "SELECT DISTINCT refusal FROM outbox WHERE mailbox = ? AND (parts > 0) = 1 AND refusal NOT NULL";
        self.0.column(sql, [mailbox.as_bytes()])
    }

    /// Has a message leave as if it were urgent. It is not marked so on arrival.
    pub fn hurry(&self, row: Row) -> Result<()> {
        self.0.run("UPDATE outbox SET urgent = 1 WHERE row = ?", [row])
    }

    /// A mailbox's first parts that are not yet saved, in order.
    pub fn uploads(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<Upload>> {
        let sql = format!(
            "SELECT place, part, refusal NOT NULL FROM outbox JOIN uploads USING (row)
             WHERE mailbox = ? AND (parts > 0) = 1 AND NOT {YIELDS} AND NOT ({IS_LOST_FILE} AND {HAS_NEW_FILES})
                 AND NOT {IS_ASKING}
             ORDER BY parts > 0 AND NOT urgent, place, part LIMIT +?"
        );
        self.0.rows(&sql, (mailbox.as_bytes(), limit as u32), |found| {
            let (place, index, refused) = found.try_into()?;
            Ok(Upload { place, index, refused })
        })
    }

    /// A mailbox's urgent files that have been turned down, and that now wait for the files which they overtook.
    pub fn yielding(&self, mailbox: &MailboxId) -> Result<Vec<Row>> {
        let sql = format!(
            "SELECT row FROM outbox INDEXED BY outbox_urgent WHERE urgent AND mailbox = ? AND {YIELDS}"
        );
        self.0.column(&sql, [mailbox.as_bytes()])
    }

    /// How many of a message's parts are not yet saved.
    pub fn uploads_left(&self, row: Row) -> Result<u16> {
        self.0.value("SELECT count(*) FROM uploads WHERE row = ?", [row])
    }

    /// Whether a part has been sent before, or `None` if it does not wait.
    pub fn is_part_tried(&self, row: Row, index: u16) -> Result<Option<bool>> {
        Ok(self.0.column("SELECT tried FROM uploads WHERE row = ? AND part = ?", (row, index))?.pop())
    }

    /// Has every part of a message wait to be sent. Those that were `tried` are asked after first.
    pub fn upload_all(&self, row: Row, tried: bool) -> Result<()> {
        self.0.run("INSERT OR IGNORE INTO uploads SELECT row, part, ? FROM parts WHERE row = ?", (tried, row))
    }

    /// Has none of them wait, until the swarm says that it lacks some.
    pub fn upload_none(&self, row: Row) -> Result<()> {
        self.0.run("DELETE FROM uploads WHERE row = ?", [row])
    }

    /// Notes that a part is being sent.
    pub fn try_part(&self, row: Row, index: u16) -> Result<()> {
        self.0.run("UPDATE uploads SET tried = 1 WHERE row = ? AND part = ?", (row, index))
    }

    /// Notes that a part is saved.
    pub fn part_saved(&self, row: Row, index: u16) -> Result<()> {
        self.0.run("DELETE FROM uploads WHERE row = ? AND part = ?", (row, index))?;
        // A short last part may fit where the others did not.
        let sql = "UPDATE outbox SET refusal = NULL WHERE row = ? AND refusal NOT NULL
                   AND NOT EXISTS (SELECT 1 FROM uploads WHERE row = outbox.row AND tried)";
        self.0.run(sql, [row])
    }

    /// Changes the count of onions with a head that have not been answered. It stops at 0.
    pub fn add_attempts(&self, place: i64, change: i32) -> Result<()> {
        self.0.run(
            "UPDATE outbox SET attempts_open = max(attempts_open + ?, 0) WHERE place = ?",
            (change, place),
        )
    }

    /// Notes for good that a head may have been stored. Returns whether that is news.
    pub fn doubt(&self, row: Row) -> Result<bool> {
        Ok(self.0.execute("UPDATE outbox SET doubted = 1 WHERE row = ? AND NOT doubted", [row])? > 0)
    }

    /// Counts one more route for a head.
    pub fn count_head_route(&self, place: i64) -> Result<()> {
        self.0.run("UPDATE outbox SET head_routes = head_routes + 1 WHERE place = ?", [place])
    }

    /// Notes how many routes one of a message's parts has had.
    pub fn count_part_routes(&self, place: i64, routes: u32) -> Result<()> {
        self.0.run("UPDATE outbox SET part_routes = max(part_routes, ?) WHERE place = ?", (routes, place))
    }

    /// Puts a refusal on a mailbox's messages from `place` on, and on its lost files: those with parts, or `all`.
    /// Returns those that changed.
    pub fn refuse(&self, mailbox: &MailboxId, place: i64, all: bool, refusal: &[u8]) -> Result<Vec<Row>> {
        let sql = format!(
            "UPDATE outbox SET refusal = ?1, settled = 1
             WHERE mailbox = ?2 AND (parts > 0 OR ?3) AND (place >= ?4 OR {IS_LOST_FILE})
                 AND (refusal IS NOT ?1 OR NOT settled) RETURNING row"
        );
        self.0.column(&sql, (refusal, mailbox.as_bytes(), all, place))
    }

    /// Each message's row, and the mailbox that it is for.
    pub fn addressed(&self) -> Result<BTreeSet<(Row, MailboxId)>> {
        let read = |found: &rusqlite::Row| Ok((found.get(0)?, mailbox_id(found.get(1)?)));
        Ok(self.0.rows("SELECT row, mailbox FROM outbox WHERE +row > 0", [], read)?.into_iter().collect())
    }

    /// Asks for another try of all refused mail. Returns whether there is any.
    pub fn unsettle(&self) -> Result<bool> {
        Ok(self.0.execute("UPDATE outbox SET settled = 0 WHERE settled", [])? > 0)
    }

    /// Whether some of a mailbox's refused mail has not been tried since [`Outbox::unsettle`].
    pub fn is_retry_wanted(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql =
            "SELECT EXISTS (SELECT 1 FROM outbox WHERE mailbox = ? AND refusal NOT NULL AND NOT settled)";
        self.0.value(sql, [mailbox.as_bytes()])
    }

    /// Whether any of a mailbox's mail has not been turned down since then.
    pub fn awaits_verdict(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql =
            "SELECT EXISTS (SELECT 1 FROM outbox WHERE mailbox = ? AND (refusal IS NULL OR NOT settled))";
        self.0.value(sql, [mailbox.as_bytes()])
    }

    /// The place of a mailbox's last new message, or its last `urgent` one.
    pub fn last_place(&self, mailbox: &MailboxId, urgent: bool) -> Result<Option<i64>> {
        let sql = "SELECT max(+place) FROM outbox WHERE mailbox = ? AND +place > 0 AND urgent >= ?";
        self.0.value(sql, (mailbox.as_bytes(), urgent))
    }

    /// Whether all that is left has been turned down since [`Outbox::unsettle`], or waits for a larger `allowance`.
    pub fn is_settled(&self, allowance: u32) -> Result<bool> {
        let sql = format!(
            "SELECT NOT EXISTS (SELECT 1 FROM outbox AS own WHERE (refusal IS NULL OR NOT settled) AND NOT {})",
            awaits_allowance()
        );
        self.0.value(&sql, [allowance])
    }

    fn list(&self, filter: &str, params: impl Params) -> Result<Vec<Queued>> {
        let sql = format!(
            "SELECT place, row, mailbox, {STAGE}, refusal, max(head_routes, part_routes), * FROM outbox WHERE {filter}"
        );
        self.0.rows(&sql, params, |found| {
            let (place, row, mailbox, stage, refusal, routes) = <(_, _, _, u8, _, _)>::try_from(found)?;
            // Nothing is certain of a damaged row.
            let is_certain = |known: &Stage| *known as u8 == stage && layout::is_intact("outbox", found, 6);
            let stages = [Stage::Queued, Stage::Sending, Stage::Refused];
            let stage = stages.into_iter().find(is_certain).unwrap_or(Stage::Unknown);
            Ok(Queued { place, row, mailbox: mailbox_id(mailbox), stage, refusal, routes })
        })
    }
}
