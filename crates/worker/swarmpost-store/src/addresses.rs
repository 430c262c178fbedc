//! Which addresses the device shows plainly, without a check of their network.

use swarmpost_base::PublicKey;

use crate::{Result, Transaction};

/// Whether the person `?1` has neither written nor been named or written to.
const IS_NEW: &str = "NOT EXISTS (SELECT 1 FROM conversations WHERE key = ?1)
                      AND NOT EXISTS (SELECT 1 FROM senders WHERE key = blind(?1))";

/// See [`Transaction::plain_addresses`].
pub struct PlainAddresses<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The addresses that are shown without a check of their network.
    pub fn plain_addresses(&self) -> PlainAddresses<'_> {
        PlainAddresses(self)
    }
}

impl PlainAddresses<'_> {
    /// Whether a person's is. One that is new follows the worker's `own`.
    pub fn contains(&self, person: &PublicKey, own: &PublicKey) -> Result<bool> {
        let sql = format!(
            "SELECT EXISTS (SELECT 1 FROM plain_addresses WHERE key IN (blind(iif({IS_NEW}, ?2, ?1)), blind(?1)))"
        );
        self.0.value(&sql, [person.0, own.0])
    }

    /// Adds a person, unless the device has met them before.
    pub fn add_if_new(&self, person: &PublicKey) -> Result<()> {
        self.0.run(
            &format!("INSERT OR IGNORE INTO plain_addresses SELECT blind(?1) WHERE {IS_NEW}"),
            [person.0],
        )
    }

    /// Adds the worker, and everybody whom the device has met.
    pub fn add_all_known(&self, own: &PublicKey) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO plain_addresses SELECT blind(?1) UNION SELECT blind(key) FROM conversations
                   UNION SELECT key FROM senders UNION SELECT blind(address) FROM members";
        self.0.run(sql, [own.0])
    }
}
