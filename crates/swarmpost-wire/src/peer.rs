//! What nodes say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Which of two connections to a peer carries a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Everything that someone is waiting for.
    Live,
    /// Copies for new members. It is opened on demand, and its frames may be lost without notice.
    Copy,
}

/// One frame between two admitted nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerFrame {
    /// From a guard to a middle, or a middle to a member.
    Forward(CircuitId, Forward),
    /// The other way.
    Back(CircuitId, Back),
    /// Asks for a [`PeerFrame::Pong`], to learn that a quiet peer is alive.
    Ping,
    /// See [`PeerFrame::Ping`].
    Pong,
    /// Raft traffic, in the replica crate's encoding.
    Replica(Bytes),
    /// Forwarded sends and the like, in the member crate's encoding.
    Member(Bytes),
    /// Maps, reports and orders, in the encoding of [`crate::report`].
    Control(Bytes),
}

/// One onion's passage over one link, numbered by the node nearer the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CircuitId(pub u64);

/// Towards the member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forward {
    /// Starts a circuit, with [`swarmpost_base::limits::CIRCUIT_WINDOW_BYTES`] of credit.
    Open {
        /// Sealed to the receiver.
        header: Bytes,
        /// The request, under the layers that remain.
        payload: Bytes,
        /// Whether the guard is still waiting for another route of the same onion. A middle passes on `false`.
        is_hedge: bool,
    },
    /// The worker's link has taken this many more bytes. A member sends a frame only while it has credit left.
    Credit(u32),
    /// The worker is no longer listening.
    Close,
}

/// Towards the worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Back {
    /// One sealed frame.
    Reply {
        /// The frame.
        sealed: Bytes,
        /// Whether the circuit ends here.
        last: bool,
    },
    /// The sender could not open the onion, has seen it before, or has dropped the circuit.
    Reset,
}
