//! The stock: a retention's worth of old mail that a run finds on its disks. No worker of the run reads it.
//!
//! Each machine writes it straight into its stopped nodes' logs, which takes no network and lets the mail be old.

mod logs;
mod mail;
pub mod sample;
mod tally;

pub use logs::{Audited, Start, audit, fill};
pub use mail::Stock;
pub use tally::Copies;
