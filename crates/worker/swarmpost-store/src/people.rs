//! What the device knows of its organisation's staff, and of people's locks. Callers choose the keys, and read them by prefix.

use serde::{Serialize, de::DeserializeOwned};

use crate::{Result, Transaction};

/// The longest key.
const KEY_BYTES_MAX: usize = 64;

/// See [`Transaction::people`].
pub struct People<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// Staff and locks.
    pub fn people(&self) -> People<'_> {
        People(self)
    }
}

impl People<'_> {
    /// One value.
    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.0.unseal_first("SELECT sealed FROM people WHERE key = ?", [key])
    }

    /// Replaces it.
    pub fn put(&self, key: &[u8], value: &impl Serialize) -> Result<()> {
        let sql = "INSERT INTO people VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2";
        self.0.run(sql, (key, self.0.seal(value)))
    }

    /// Removes it.
    pub fn remove(&self, key: &[u8]) -> Result<()> {
        self.0.run("DELETE FROM people WHERE key = ?", [key])
    }

    /// The first `limit` values whose keys start with `prefix`.
    pub fn under<T: DeserializeOwned>(&self, prefix: &[u8], limit: u32) -> Result<Vec<T>> {
        let sql = "SELECT sealed FROM people WHERE key BETWEEN ? AND ? LIMIT ?";
        let sealed = self.0.column(sql, (prefix, last_under(prefix), limit))?;
        sealed.into_iter().map(|sealed| self.0.unseal(sealed)).collect()
    }

    /// The first `limit` keys that start with `prefix` and come after `key`.
    pub fn keys_after(&self, prefix: &[u8], key: &[u8], limit: u32) -> Result<Vec<Vec<u8>>> {
        let sql = "SELECT key FROM people WHERE key > ? AND key <= ? ORDER BY key LIMIT ?";
        self.0.column(sql, (key.max(prefix), last_under(prefix), limit))
    }

    /// Removes all values whose keys start with `prefix`.
    pub fn remove_under(&self, prefix: &[u8]) -> Result<()> {
        self.0.run("DELETE FROM people WHERE key BETWEEN ? AND ?", (prefix, last_under(prefix)))
    }

    /// How many there are.
    pub fn count_under(&self, prefix: &[u8]) -> Result<u64> {
        let sql = "SELECT count(*) FROM people WHERE key BETWEEN ? AND ?";
        Ok(self.0.value::<i64>(sql, (prefix, last_under(prefix)))? as u64)
    }
}

fn last_under(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[u8::MAX; KEY_BYTES_MAX]].concat()
}
