//! What nodes say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How long a reader waits after [`Back::Queued`]. A member then refuses the read.
pub const QUEUE_WAIT_MAX: Duration = Duration::from_secs(20);
/// A [stamped](FrameOf::is_stamped) frame counts as written this long after the last [`FrameOf::Stamp`], at the latest.
pub const STAMP_GAP: Duration = Duration::from_millis(250);

/// Which of two connections to a peer carries a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Everything that someone is waiting for.
    Live,
    /// Copies for new members. It is opened on demand, and its frames may be lost without notice.
    Copy,
}

/// One frame between two admitted nodes.
pub type PeerFrame = FrameOf<Bytes>;
/// Towards the member.
pub type Forward = ForwardOf<Bytes>;
/// Towards the worker.
pub type Back = BackOf<Bytes>;

/// A [`PeerFrame`] whose payload is held as a `P`, so that a link can read and write it in place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameOf<P> {
    /// From a guard to a middle, or a middle to a member.
    Forward(CircuitId, ForwardOf<P>),
    /// The other way.
    Back(CircuitId, BackOf<P>),
    /// Asks for a [`PeerFrame::Pong`], to learn that a quiet peer is alive.
    Ping,
    /// See [`PeerFrame::Ping`].
    Pong,
    /// Raft traffic, in the replica crate's encoding.
    Replica(P),
    /// Forwarded sends and the like, in the member crate's encoding. To a middle, it holds an [`Isolated`].
    Member(P),
    /// Maps, reports and orders, in the encoding of [`crate::report`].
    Control(P),
    /// From a middle to a guard. From a guard, it asks for one.
    Reach(Reach),
    /// A [`crate::deposits::Slip`] between a shard's leader and a directory node.
    Deposits(P),
    /// To a relay: the sender's monotonic clock, in microseconds. It shows whether the frames after it come late.
    Stamp(u64),
}

impl<P> FrameOf<P> {
    /// The same frame, with its payload converted if it has one.
    pub fn map<Q>(self, convert: impl FnOnce(P) -> Q) -> FrameOf<Q> {
        match self {
            Self::Forward(circuit, frame) => FrameOf::Forward(
                circuit,
                match frame {
                    ForwardOf::Open { header, payload, is_hedge } => {
                        ForwardOf::Open { header, payload: convert(payload), is_hedge }
                    }
                    ForwardOf::Credit(bytes) => ForwardOf::Credit(bytes),
                    ForwardOf::Close => ForwardOf::Close,
                    ForwardOf::OpenSend { header, payload } => {
                        ForwardOf::OpenSend { header, payload: convert(payload) }
                    }
                },
            ),
            Self::Back(circuit, frame) => FrameOf::Back(
                circuit,
                match frame {
                    BackOf::Reply { sealed, last } => BackOf::Reply { sealed: convert(sealed), last },
                    BackOf::Reset => BackOf::Reset,
                    BackOf::Queued => BackOf::Queued,
                    BackOf::Busy => BackOf::Busy,
                    BackOf::Branch => BackOf::Branch,
                },
            ),
            Self::Ping => FrameOf::Ping,
            Self::Pong => FrameOf::Pong,
            Self::Stamp(clock) => FrameOf::Stamp(clock),
            Self::Deposits(payload) => FrameOf::Deposits(convert(payload)),
            Self::Reach(reach) => FrameOf::Reach(reach),
            Self::Replica(payload) => FrameOf::Replica(convert(payload)),
            Self::Member(payload) => FrameOf::Member(convert(payload)),
            Self::Control(payload) => FrameOf::Control(convert(payload)),
        }
    }

    /// Whether it follows a recent [`FrameOf::Stamp`].
    pub fn is_stamped(&self) -> bool {
        matches!(self, Self::Back(..) | Self::Pong)
    }

    /// How much of its encoding follows the payload: a flag, or nothing.
    pub fn bytes_after_payload(&self) -> usize {
        matches!(self, Self::Forward(_, ForwardOf::Open { .. }) | Self::Back(_, BackOf::Reply { .. })).into()
    }
}

/// From a member to a middle: whether none of its shards has a quorum. It holds until the connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Isolated(pub bool);

/// How much of the storage a middle reaches. It holds until the connection ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// No member at all.
    Nothing,
    /// Some member, but no majority in most swarms.
    Little,
    /// A majority of the members, in half of the swarms or more.
    #[default]
    Most,
    /// In every swarm, a majority that have not said that they lack a quorum.
    All,
}

/// One onion's passage over one link, numbered by the node nearer the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CircuitId(pub u64);

impl CircuitId {
    const BRANCH_BIT: u64 = 1 << 55;

    /// That of this circuit's [branch](BackOf::Branch).
    pub fn branch(self) -> Self {
        Self(self.0 | Self::BRANCH_BIT)
    }

    /// That of the circuit which this one branches from, or else its own.
    pub fn trunk(self) -> Self {
        Self(self.0 & !Self::BRANCH_BIT)
    }
}

/// A [`Forward`] within a [`FrameOf`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardOf<P> {
    /// Starts a circuit, with [`swarmpost_base::limits::CIRCUIT_WINDOW_BYTES`] of credit.
    Open {
        /// Sealed to the receiver.
        header: Bytes,
        /// The request, under the layers that remain.
        payload: P,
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
        payload: P,
    },
}

/// A [`Back`] within a [`FrameOf`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackOf<P> {
    /// One sealed frame.
    Reply {
        /// The frame.
        sealed: P,
        /// Whether the circuit ends here.
        last: bool,
    },
    /// The sender could not open the onion, has seen it before, or has dropped the circuit.
    Reset,
    /// From a member: the onion is waiting its turn. The middle seals that for the worker.
    /// From a middle: the circuit's next frame waits for room on this link. The guard passes that on.
    Queued,
    /// From a member: it has dropped the onion unopened, for want of room or time.
    Busy,
    /// Starts this circuit as the one [branch](CircuitId::branch) of another, with a window of its own. It brings a
    /// backlog, which the guard holds until the worker [claims](crate::link::Claim) it. Either may outlast the other.
    Branch,
}
