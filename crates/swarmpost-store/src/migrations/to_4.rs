//! From version 3, which release 0.2.0 wrote.
//!
//! A repair comes this way too, so any row may be missing.

use crate::{Result, Transaction};

pub(super) fn convert(tx: &Transaction) -> Result<()> {
    // Version 3 counted an archive again each time that it was replaced.
    tx.run(
        "UPDATE tally SET count = (SELECT count(*) FROM group_archives) WHERE name = 'group_archives'",
        [],
    )?;
    rows_ahead(tx)
}

/// Version 3 kept the rows set aside with their pages, and displayed each message as if its row were its time.
fn rows_ahead(tx: &Transaction) -> Result<()> {
    tx.sql().execute_batch(
        "INSERT INTO reserved SELECT mailbox, through, rows, last_row, 0 FROM old_pages_ahead;
         UPDATE messages SET display = display + row * 256 WHERE row >= (SELECT min(row) FROM early)",
    )?;
    tx.display().catch_up()
}
