//! The feed of news, and the answers to commands.

use super::Step;
use crate::{Result, Transaction};

pub(crate) const STEP: Step = Step { schema: include_str!("feed.sql"), tallied: &[], convert };

/// The feed begins with the mail that no program has had yet.
fn convert(tx: &Transaction) -> Result<()> {
    Ok(tx.sql().execute_batch(
        "INSERT INTO feed SELECT NULL, random() & 0xffffffff, 0, row, delivery FROM messages
             WHERE new AND delivery NOT NULL ORDER BY row;
         INSERT OR REPLACE INTO readers SELECT '', coalesce(max(delivery), 0) FROM messages",
    )?)
}
