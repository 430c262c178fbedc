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
    Ok(())
}
