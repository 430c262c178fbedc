//! The parts of large messages, their downloads, and the room that they take.

use bytes::Bytes;
use swarmpost_base::{MailboxId, WallTime};

use crate::mailboxes::mailbox_id;
use crate::{Error, Result, Row, Transaction};

/// A message whose head is here and whose parts are not.
pub struct Download {
    /// Its head's number in its mailbox.
    pub number: u64,
    /// Whether its parts are being fetched, and not held back.
    pub wanted: bool,
    /// What is left of them.
    pub bytes_left: u64,
    /// When the swarm drops them, by the device's clock.
    pub expires_at: WallTime,
}

/// See [`Transaction::files`].
pub struct Files<'a>(pub(crate) &'a Transaction<'a>);

impl Files<'_> {
    /// One part, as it travels.
    pub fn part(&self, row: Row, index: u16) -> Result<Bytes> {
        let body = self
            .0
            .column::<Vec<u8>>("SELECT body FROM parts WHERE row = ? AND part = ?", (row, index))?
            .pop();
        body.map(Bytes::from).ok_or_else(|| Error::Damaged("a part is missing".into()))
    }

    /// How many of a message's parts are here.
    pub fn parts_held(&self, row: Row) -> Result<u16> {
        self.0.value("SELECT count(*) FROM parts WHERE row = ?", [row])
    }

    /// Which they are, in order.
    pub fn indexes_held(&self, row: Row) -> Result<Vec<u16>> {
        self.0.column("SELECT part FROM parts WHERE row = ? ORDER BY part", [row])
    }

    /// Stores a part, unless it is here.
    pub fn add_part(&self, row: Row, index: u16, body: &[u8]) -> Result<()> {
        if self.0.execute("INSERT OR IGNORE INTO parts VALUES (?, ?, ?)", (row, index, body))? > 0 {
            self.0.run(
                "UPDATE downloads SET bytes_left = bytes_left - ? WHERE row = ?",
                (body.len() as i64, row),
            )?;
        }
        Ok(())
    }

    /// Removes one part.
    pub fn remove_part(&self, row: Row, index: u16) -> Result<()> {
        self.0.run("DELETE FROM parts WHERE row = ? AND part = ?", (row, index))
    }

    /// Removes a message's parts, whole or begun, and gives their room back. Its download stays.
    pub fn remove_parts(&self, row: Row) -> Result<()> {
        let sql = "UPDATE downloads SET bytes_left = bytes_left + (SELECT total(length(body)) FROM parts WHERE row = ?1)
                   WHERE row = ?1";
        self.0.run(sql, [row])?;
        if self.parts_held(row)? > 0 {
            // The first takes the file's words out of the search index, which must be zeroed.
            self.0.run("DELETE FROM parts WHERE rowid = (SELECT rowid FROM parts WHERE row = ?)", [row])?;
            // They are ciphertext, whose key is in the message's record.
            self.0.without_zeroing(|| self.0.run("DELETE FROM parts WHERE row = ?", [row]))?;
        }
        ["scraps", "budget"]
            .iter()
            .try_for_each(|table| self.0.run(&format!("DELETE FROM {table} WHERE row = ?"), [row]))
    }

    /// What has arrived of a part that is not yet whole.
    pub fn partial(&self, row: Row, index: u16) -> Result<Vec<u8>> {
        let sql = "SELECT body FROM scraps WHERE row = ? AND part = ?";
        Ok(self.0.column(sql, (row, index))?.pop().unwrap_or_default())
    }

    /// Replaces it, if the part is still wanted.
    pub fn put_partial(&self, row: Row, index: u16, body: &[u8]) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO scraps SELECT row, ?, ? FROM downloads WHERE row = ? AND wanted";
        self.0.run(sql, (index, body, row))
    }

    /// Forgets it.
    pub fn remove_partial(&self, row: Row, index: u16) -> Result<()> {
        self.0.run("DELETE FROM scraps WHERE row = ? AND part = ?", (row, index))
    }

    /// Lists a download of `bytes` in all, held back. If it is listed already, this only renews its number and expiry.
    pub fn add_download(
        &self,
        row: Row,
        mailbox: &MailboxId,
        number: u64,
        bytes: u64,
        expires_at: WallTime,
    ) -> Result<()> {
        // A file that was lost and is there again is news, and so is what becomes of it.
        let sql = "DELETE FROM noted WHERE row = ?1 AND NOT EXISTS (SELECT 1 FROM downloads WHERE row = ?1)";
        self.0.run(sql, [row])?;
        self.0.run(
            "INSERT INTO downloads VALUES (?1, ?2, ?3, 0, ?4 - (SELECT total(length(body)) FROM parts WHERE row = ?1), ?5)
             ON CONFLICT DO UPDATE SET number = ?3, bytes_left = excluded.bytes_left, expires_at = ?5",
            (row, mailbox.as_bytes(), number as i64, bytes as i64, expires_at.0 as i64),
        )
    }

    /// Whether a person has been told that a message's file is held or lost.
    pub fn is_noted(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM noted WHERE row = ?)", [row])
    }

    /// Ends a download. Returns whether there was one.
    pub fn remove_download(&self, row: Row) -> Result<bool> {
        Ok(self.0.execute("DELETE FROM downloads WHERE row = ?", [row])? > 0)
    }

    /// A message's download.
    pub fn download(&self, row: Row) -> Result<Option<Download>> {
        let mut found = self.0.rows(
            "SELECT number, wanted, bytes_left, expires_at FROM downloads WHERE row = ?",
            [row],
            |found| {
                let (number, wanted, bytes_left, expires_at) = <(i64, _, i64, i64)>::try_from(found)?;
                Ok(Download {
                    number: number as u64,
                    wanted,
                    bytes_left: bytes_left.max(0) as u64,
                    expires_at: WallTime(expires_at as u64),
                })
            },
        )?;
        Ok(found.pop())
    }

    /// The first `limit` downloads, wanted or held.
    pub fn downloads(&self, limit: u32) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM downloads ORDER BY row LIMIT +?", [limit])
    }

    /// The wanted downloads, oldest first, each with its mailbox and the bytes that are left.
    pub fn wanted(&self) -> Result<Vec<(Row, MailboxId, u64)>> {
        self.0.rows("SELECT row, mailbox, bytes_left FROM downloads WHERE wanted ORDER BY row", [], |found| {
            let (row, mailbox, bytes_left) = <(Row, _, i64)>::try_from(found)?;
            Ok((row, mailbox_id(mailbox), bytes_left.max(0) as u64))
        })
    }

    /// Wants a download, and counts its `bytes` in the budget.
    pub fn want(&self, row: Row, bytes: u64, stranger: bool) -> Result<()> {
        self.0.run("UPDATE downloads SET wanted = 1 WHERE row = ?", [row])?;
        self.0.run("INSERT OR IGNORE INTO budget VALUES (?, ?, ?)", (row, bytes as i64, stranger))
    }

    /// Holds a download back, and takes it out of the budget.
    pub fn hold(&self, row: Row) -> Result<()> {
        self.0.run("UPDATE downloads SET wanted = 0 WHERE row = ?", [row])?;
        self.0.run("DELETE FROM budget WHERE row = ?", [row])
    }

    /// The bytes that count in the budget, and how many of them are strangers'.
    pub fn budget_used(&self) -> Result<(u64, u64)> {
        Ok((self.0.tally("file bytes")?, self.0.tally("stranger bytes")?))
    }

    /// How many of those bytes have yet to be handed to a program.
    pub fn budget_unshown(&self) -> Result<u64> {
        let sql = "SELECT total(bytes) FROM budget CROSS JOIN messages USING (row) WHERE new OR phase = 0";
        Ok(self.0.value::<f64>(sql, [])? as u64)
    }

    /// How many downloads are wanted, and what is left of them.
    pub fn wanted_totals(&self) -> Result<(u64, u64)> {
        let bytes: f64 = self.0.value("SELECT total(bytes_left) FROM downloads WHERE wanted", [])?;
        Ok((self.0.count("downloads WHERE wanted")?, bytes as u64))
    }

    /// Whether any download is wanted.
    pub fn is_any_wanted(&self) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM downloads WHERE wanted)", [])
    }

    /// The downloads that are held back, each with when it expires.
    pub fn held(&self) -> Result<Vec<(Row, WallTime)>> {
        self.0.rows("SELECT row, expires_at FROM downloads WHERE NOT wanted", [], |found| {
            Ok((found.get(0)?, WallTime(found.get::<_, i64>(1)? as u64)))
        })
    }
}
