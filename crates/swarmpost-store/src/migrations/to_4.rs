//! From version 3, which release 0.2.0 wrote.
//!
//! A repair comes this way too, so any row may be missing.

use crate::{Result, Transaction};

pub(super) fn convert(_: &Transaction) -> Result<()> {
    Ok(())
}
