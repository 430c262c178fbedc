//! Identifiers, keys, limits, time and padding: the words that every other crate shares.
//!
//! Nothing here touches a socket, a disk or a clock.

pub mod codec;
pub mod crypto;
pub mod durations;
mod extras;
pub mod hpke;
mod ids;
mod keys;
pub mod limits;
pub mod padding;
pub mod panics;
pub mod testing;
mod time;

pub use extras::{Extra, Extras};
pub use ids::{HostId, MailboxId, MessageId, NetworkId, NodeId, ShardId, SwarmId};
pub use keys::{BadSignature, PublicKey, Signature, SigningKey};
pub use time::{Moment, Now, WallTime};

/// The generator that protocol logic is handed: seeded by the system in a node, by a number in a simulation.
pub type Random = rand::rngs::StdRng;

/// A generator seeded by the operating system.
pub fn system_random() -> Random {
    rand::make_rng()
}
