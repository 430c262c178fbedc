//! The operator's decisions, as signed facts that merge.
//!
//! The operator's folder and the directory each hold a set of [`Facts`], which only grows. Merging is a union, so a restore
//! undoes nothing while one copy survives. What a set comes to is its [`Rulings`], which do not depend on the order in which
//! the facts arrived. This crate does no I/O, and reads no clock.

mod fact;
pub mod released;
mod rulings;
mod set;
mod settings;
mod sites;
mod witness;

pub use fact::{CardId, Decision, Fact, FactId, HostUse, KeyStart, Listing, Name};
pub use rulings::Rulings;
pub use set::Facts;
pub use settings::{Setting, published_in};
pub use sites::{reopen_sites, site_decided_at};
