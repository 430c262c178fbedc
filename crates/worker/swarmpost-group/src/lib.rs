//! A group's members and keys, as a function of the record that its swarm keeps.
//!
//! [`Group::open`] reads a record as one member, and [`Group::change`] makes the next one as an admin. The swarm takes
//! only one next record, so every device finds the same group. Nothing here touches a socket, a disk or a clock.
//! `docs/protocol/groups.md` has the formats.

pub mod account;
mod bridge;
mod change;
mod charter;
mod claim;
mod draft;
mod entry;
mod exposure;
mod group;
mod history;
mod intent;
mod mark;
mod merge;
mod moves;
mod notes;
mod overrule;
mod review;
mod roll;
mod secret;
mod signed;
mod terms;
pub mod tracker;
mod tree;

pub use change::Changed;
pub use charter::{Charter, MembershipId};
pub use draft::Draft;
pub use entry::Entry;
pub use exposure::{Exposure, PostedNote, PostedNotes, Revoked};
pub use group::{Admin, Group, Shut, State, shelves_for};
pub use history::{Event, EventKind, Step};
pub use intent::{Intent, IntentId, Outcome, Rejection, Wish};
pub use merge::{Lost, Merge};
pub use moves::LatestKeys;
pub use review::{Cause, Question};
pub use roll::Authors;
pub use secret::Secret;
pub use swarmpost_wire::held::Mark;
pub use terms::{Books, Terms};

/// The most members of one group.
pub const MEMBERS_MAX: usize = 65_536;
/// The most admins of one group. Every reader fetches their list with each change.
pub const ADMINS_MAX: usize = 16;
/// The most posters of one group. Every reader fetches a key for each of them with each change.
pub const POSTERS_MAX: usize = 32;
/// The largest group whose members can all list one another, and the most people that one change names.
pub const LISTED_MAX: usize = 200;
/// The longest name, in bytes.
pub const NAME_BYTES_MAX: usize = 192;
