//! A message is apart from its deliveries.

use super::Step;
use crate::{Result, Transaction};

pub(crate) const STEP: Step = Step { schema: include_str!("deliveries.sql"), tallied: &[], convert };

/// Any file that waits may be one that its reader has dropped, and has asked for again.
fn convert(tx: &Transaction) -> Result<()> {
    tx.run("INSERT OR IGNORE INTO deliveries SELECT row, NULL, 1, 0 FROM outbox WHERE parts > 0", [])
}
