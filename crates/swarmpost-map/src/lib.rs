//! The signed map: nodes, swarms and where each mailbox lives.
//!
//! Workers hold the [`Map`]. Nodes hold the [`Roster`] as well. This crate reads and checks them, and never fetches one.

mod map;
mod roster;

pub use map::{Contact, Map, OnionKey, Pass, Placement, Relay};
pub use roster::{Network, NodeRecord, NodeRole, NodeState, Policy, Roster, ShardPlan};
