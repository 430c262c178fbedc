//! The steps of version 7 and later.
//!
//! A store counts the steps that it has taken, so a new step goes last, and one that is here keeps its tables.

use super::{to_7, to_10};
use crate::{Result, Transaction};

/// In the order in which they are taken.
pub(crate) const STEPS: &[Step] = &[
    to_7::deliveries::STEP,
    to_7::feed::STEP,
    to_7::account::STEP,
    to_7::packing::STEP,
    to_7::new_count::STEP,
    to_7::stubs::STEP,
    to_7::people::STEP,
    to_7::search::STEP,
    // Version 8 begins with the same tables, but they may hold values that a program of version 7 would misread.
    Step { schema: "", tallied: &[], convert: |_| Ok(()) },
    // So does version 9.
    Step { schema: "", tallied: &[], convert: |_| Ok(()) },
    // And version 10.
    Step { schema: "", tallied: &[], convert: |_| Ok(()) },
    to_10::letters::STEP,
    // Version 11 begins with the same tables too.
    Step { schema: "", tallied: &[], convert: |_| Ok(()) },
];

/// That of a store which has taken so many steps.
pub(crate) const fn version_after(steps: usize) -> u32 {
    match steps {
        ..=8 => 7,
        9 => 8,
        10 => 9,
        11 | 12 => 10,
        _ => 11,
    }
}

/// One change to the tables, or to what they hold.
pub(crate) struct Step {
    /// Turns the empty tables of the step before into this step's. To change a table, drop it and create it again with
    /// its indexes. This runs on a model, never on a store that has rows.
    pub schema: &'static str,
    /// The new tables whose rows are counted, so that a repair can say how many are lost.
    pub tallied: &'static [&'static str],
    /// Moves the rows, with SQL and types of its own. A changed or dropped table is there as `old_NAME`.
    ///
    /// A repair comes this way too, so any row may be missing, or converted already.
    pub convert: fn(&Transaction) -> Result<()>,
}
