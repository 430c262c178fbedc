//! What is built on letters, people and groups: several devices, roll calls and timers.

pub(crate) mod devices;
pub(crate) mod receipts;
pub(crate) mod revisions;
pub(crate) mod safety_calls;
pub(crate) mod timers;
mod witness;
