//! The facts that a worker's devices share, by topic.

use serde::{Serialize, de::DeserializeOwned};

use crate::{Result, Transaction};

/// See [`Transaction::account`].
pub struct Account<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The account's facts.
    pub fn account(&self) -> Account<'_> {
        Account(self)
    }
}

impl Account<'_> {
    /// The fact about one subject.
    pub fn get<T: DeserializeOwned>(&self, topic: &[u8; 32], subject: &[u8; 16]) -> Result<Option<T>> {
        self.0.unseal_first("SELECT sealed FROM account WHERE key = ?", [key(topic, subject)])
    }

    /// Replaces it.
    pub fn put(&self, topic: &[u8; 32], subject: &[u8; 16], fact: &impl Serialize) -> Result<()> {
        let sql = "INSERT INTO account VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2";
        self.0.run(sql, (key(topic, subject), self.0.seal(fact)))
    }

    /// Those of one topic.
    pub fn on<T: DeserializeOwned>(&self, topic: &[u8; 32]) -> Result<Vec<T>> {
        self.between(topic, topic)
    }

    /// All of them.
    pub fn all<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        self.between(&[0; 32], &[u8::MAX; 32])
    }

    fn between<T: DeserializeOwned>(&self, first: &[u8; 32], last: &[u8; 32]) -> Result<Vec<T>> {
        let sql = "SELECT sealed FROM account WHERE key BETWEEN ? AND ?";
        let sealed = self.0.column(sql, [key(first, &[0; 16]), key(last, &[u8::MAX; 16])])?;
        sealed.into_iter().map(|sealed| self.0.unseal(sealed)).collect()
    }
}

fn key(topic: &[u8; 32], subject: &[u8; 16]) -> Vec<u8> {
    [&topic[..], subject].concat()
}
