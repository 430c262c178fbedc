//! From version 6, which release 0.4.0 wrote. Each subject has its own step, in its own file.
//!
//! A store counts the steps that it has taken, so a new step goes last, and one that is here keeps its tables.

mod account;
mod deliveries;
mod feed;
mod new_count;
mod packing;
mod people;
mod search;
mod stubs;

use crate::{Result, Transaction};

/// In the order in which they are taken.
pub(crate) const STEPS: &[Step] = &[
    // One on each line.
    deliveries::STEP,
    feed::STEP,
    account::STEP,
    packing::STEP,
    new_count::STEP,
    stubs::STEP,
    people::STEP,
    search::STEP,
];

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
