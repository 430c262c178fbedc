//! The signed map: nodes, swarms and where each mailbox lives.
//!
//! Workers hold the [`Map`], in a [`WorkerMap`]. Nodes hold the [`Roster`] as well, in a [`Network`]. A [`Genesis`]
//! starts a network and an [`Invite`] lets a worker in. This crate makes, reads and checks them, and never fetches one.

mod annex;
mod books;
mod card;
mod changes;
mod copy_budget;
mod date;
mod epochs;
mod exclusions;
mod expiry;
mod fate;
mod genesis;
mod history;
mod invite;
mod leavers;
mod lives;
mod map;
mod network;
mod news;
mod pages;
pub mod released;
mod renumbering;
mod roster;
mod sites;
pub mod testing;
mod text;
mod trust;
mod web_key;
mod worker;

pub use annex::{Annex, Column, decode_with_tail, encode_with_tail};
pub use books::{BookChoices, book_print};
pub use card::{NodeCard, check_host_name};
pub use date::Date;
pub use epochs::{Epoch, EpochName, Epochs, Kept, LossKind, SavedAt, Start};
pub use expiry::{Expiry, time_step};
pub use fate::Fate;
pub use genesis::{Genesis, GenesisError};
pub use history::History;
pub use invite::{Invite, InvitedRelay, Pass, PassRecord};
pub use lives::Lives;
pub use map::{About, Contact, Duty, Map, OnionKey, Placement, Relay};
pub use network::Network;
pub use news::News;
pub use renumbering::Renumbering;
pub use roster::{Departure, Founder, Host, NodeRecord, NodeRole, NodeState, Policy, Roster, ShardPlan};
pub use sites::{SiteId, check_site_name, members_per_site_max};
pub use swarmpost_base::Extras;
pub use text::TextError;
pub use trust::{Endorsement, Handover, Signers, UpdateError};
pub use web_key::WebKey;
pub use worker::WorkerMap;

/// The version of updates, stored maps, invites, cards and the network file. See [`encode_with_tail`] for the next.
pub const FORMAT: u8 = 2;
/// The most shards in a network.
pub const SHARDS_MAX: u32 = 65_536;
/// The most nodes in a network.
pub const NODES_MAX: usize = 25_000;
/// The most directory nodes.
pub const DIRECTORY_NODES_MAX: usize = 7;
/// The fewest directory nodes.
pub const DIRECTORY_NODES_MIN: usize = 3;
