//! The answers to the latest commands.

use crate::{Result, Transaction};

const KEPT: i64 = 4096;

/// See [`Transaction::answers`].
pub struct Answers<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The answers to the latest commands.
    pub fn answers(&self) -> Answers<'_> {
        Answers(self)
    }

    /// Runs `work`. If that fails, it undoes only what `work` did.
    pub fn attempt<T, E>(&self, work: impl FnOnce() -> Result<T, E>) -> Result<Result<T, E>> {
        self.run("SAVEPOINT attempt", [])?;
        let result = work();
        // A full disk has undone the whole transaction already.
        if self.sql().is_autocommit() {
            return Ok(result);
        }
        if result.is_err() {
            self.run("ROLLBACK TO attempt", [])?;
        }
        self.run("RELEASE attempt", []).map(|()| result)
    }

    /// See [`crate::Database::own_version`].
    pub fn own_version(&self) -> u64 {
        self.database.own_version()
    }
}

impl Answers<'_> {
    /// The one that was given under a key.
    pub fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>> {
        self.0.unseal_first("SELECT sealed FROM answers WHERE key = ?", [key])
    }

    /// Keeps one, and forgets the oldest.
    pub fn add(&self, key: [u8; 16], answer: &[u8]) -> Result<()> {
        self.0.run("INSERT INTO answers VALUES (NULL, ?, ?)", (key, self.0.seal(answer)))?;
        self.0.run("DELETE FROM answers WHERE place <= (SELECT max(place) FROM answers) - ?", [KEPT])
    }
}
