//! Which files in a home's `downloads` the program wrote, and for which messages. A `name` covers a file's contents too.

use crate::{Result, Row, Transaction};

/// See [`Transaction::copies`].
pub struct Copies<'a>(pub(crate) &'a Transaction<'a>);

impl Copies<'_> {
    /// Notes that a file has just been made for a message. Any earlier one of that name has gone.
    pub fn add(&self, row: Row, name: &[u8]) -> Result<()> {
        self.0.run("DELETE FROM copies WHERE name = blind(?)", [name])?;
        self.0.run("INSERT INTO copies VALUES (?, blind(?))", (row, name))
    }

    /// Notes that a file serves one more message, unless it is not the program's own.
    pub fn share(&self, row: Row, name: &[u8]) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO copies SELECT ?, name FROM copies WHERE name = blind(?)";
        self.0.run(sql, (row, name))
    }

    /// The messages that a file was written for.
    pub fn rows_of(&self, name: &[u8]) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM copies WHERE name = blind(?)", [name])
    }

    /// Whether a message is from before this list was kept.
    pub fn is_unlisted(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM copies WHERE name = x'' AND row >= ?)", [row])
    }

    /// Forgets a message's files.
    pub fn forget(&self, row: Row) -> Result<()> {
        self.0.run("DELETE FROM copies WHERE row = ? AND name != x''", [row])
    }
}
