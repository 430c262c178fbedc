//! Each person and group that the device knows, and the names that are kept from strangers.

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::PublicKey;

use crate::{Result, Row, Transaction};

/// A keyed hash of a name.
type Name = [u8; 32];

/// Which conversations to list.
#[derive(Clone, Copy)]
pub enum Among {
    /// Every one.
    All,
    /// Contacts and groups.
    Named,
    /// Groups that have a record.
    Groups,
}

/// See [`Transaction::conversations`].
pub struct Conversations<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// People and groups, and their names.
    pub fn conversations(&self) -> Conversations<'_> {
        Conversations(self)
    }
}

impl Conversations<'_> {
    /// What is known of one.
    pub fn get<T: DeserializeOwned>(&self, key: &PublicKey) -> Result<Option<T>> {
        self.0.unseal_first("SELECT sealed FROM conversations WHERE key = ?", [key.0])
    }

    /// The same for many.
    pub fn list<T: DeserializeOwned>(&self, among: Among) -> Result<Vec<(PublicKey, T)>> {
        let filter = match among {
            Among::All => "1",
            Among::Named => "name NOT NULL",
            Among::Groups => "key IN (SELECT conversation FROM groups)",
        };
        let sql = format!("SELECT key, sealed FROM conversations WHERE {filter}");
        self.0.rows(&sql, [], |found| Ok((PublicKey(found.get(0)?), self.0.unseal(found.get(1)?)?)))
    }

    /// Stores one.
    pub fn put(&self, key: &PublicKey, name: Option<Name>, about: &impl Serialize) -> Result<()> {
        let sql = "INSERT INTO conversations (key, name, sealed) VALUES (?1, ?2, ?3)
                   ON CONFLICT (key) DO UPDATE SET name = ?2, sealed = ?3";
        self.0.run(sql, (key.0, name, self.0.seal(about)))
    }

    /// Forgets one.
    pub fn remove(&self, key: &PublicKey) -> Result<()> {
        self.0.run("DELETE FROM conversations WHERE key = ?", [key.0])
    }

    /// The one that has a name.
    pub fn named(&self, name: Name) -> Result<Option<PublicKey>> {
        Ok(self.0.column("SELECT key FROM conversations WHERE name = ?", [name])?.pop().map(PublicKey))
    }

    /// Has no name lead to any, until each is stored again.
    pub fn clear_names(&self) -> Result<()> {
        self.0.run("UPDATE conversations SET name = NULL", [])
    }

    /// For each that has messages and is not stored: its last message, and whether the worker wrote any.
    pub fn unlisted(&self) -> Result<Vec<(Row, bool)>> {
        let sql = "SELECT max(row), max(outgoing) FROM messages
                   WHERE conversation NOT IN (SELECT key FROM conversations) GROUP BY conversation";
        self.0.rows(sql, [], |found| Ok(found.try_into()?))
    }

    /// Whether a name is kept from strangers.
    pub fn is_reserved(&self, name: Name) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM reserved_names WHERE name = ?)", [name])
    }

    /// Keeps it from them.
    pub fn reserve(&self, name: Name, owner: Option<&PublicKey>) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO reserved_names VALUES (?, ?)", (name, owner.map(|owner| owner.0)))
    }

    /// Frees it.
    pub fn release(&self, name: Name) -> Result<()> {
        self.0.run("DELETE FROM reserved_names WHERE name = ?", [name])
    }

    /// Frees the names that have an owner, and returns them.
    pub fn take_owned_names(&self) -> Result<Vec<(Name, PublicKey)>> {
        let sql = "DELETE FROM reserved_names WHERE key NOT NULL RETURNING name, key";
        self.0.rows(sql, [], |found| Ok((found.get(0)?, PublicKey(found.get(1)?))))
    }
}
