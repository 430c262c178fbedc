//! Raft groups that survive old, empty and damaged disks.
//!
//! [`Replicas`] hosts every group of one node: it elects, replicates, confirms reads, changes members, copies and repairs.
//! It knows nothing of mail, maps or what an entry means, and it reads no clock and opens no socket.
//!
//! Its owner offers it each event with [`Replicas::handle`]. At the end of a batch the owner looks at the groups in
//! [`Replicas::take_changed`], reads their [`Replicas::entries`] up to [`Replicas::committed`], proposes what it likes, and
//! calls [`Replicas::flush`].

mod api;
mod gaps;
mod group;
mod host;
mod identity;
mod incarnations;
mod membership;
mod node;
mod peers;
mod recorded;
mod reserve_file;
mod rule;
mod slots;
mod store;
mod stutter;
#[cfg(test)]
mod tests;
mod tombstone;
mod watermark;
mod wire;

pub use api::*;
pub use host::{Replicas, SetAside};
pub use identity::History;
pub use peers::next_tick;
pub use swarmpost_log::{Entry, Snapshot};

/// The [`Entry::kind`] of what the owner proposed. It skips entries of any other kind.
pub const KIND_DATA: u8 = 0;
/// An empty entry: a leader's first, or one that an accepted loss has blanked.
pub const KIND_EMPTY: u8 = 1;
/// A whole new configuration.
const KIND_MEMBERSHIP: u8 = 2;
/// A barrier for a member that is not current. It names the process.
const KIND_INCARNATION: u8 = 3;
