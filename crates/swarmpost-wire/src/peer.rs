//! What nodes say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How long a member keeps a read waiting after [`Back::Queued`], before it refuses it.
pub const QUEUE_WAIT_MAX: Duration = Duration::from_secs(20);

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
    /// What a middle passes on in place of `Open` if the onion came by a send guard, so that it waits behind no reads.
    OpenSend {
        /// Sealed to the member.
        header: Bytes,
        /// The request, under the member's layer.
        payload: Bytes,
    },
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
    /// From a member: the onion is waiting its turn. The middle seals that for the worker.
    Queued,
    /// From a member: it has dropped the onion unopened, for want of room or time.
    Busy,
}
