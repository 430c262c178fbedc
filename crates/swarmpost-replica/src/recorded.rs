//! What a copy stores beside Raft's term, vote and commit index.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};

use crate::identity::Identity;
use crate::membership::Membership;
use crate::seats::Seats;

const VERSION: u8 = 2;
/// Release 0.1.0 recorded no identity and no seats.
const UNNAMED_VERSION: u8 = 1;

/// What a copy stores beside Raft's term, vote and commit index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recorded {
    pub identity: Identity,
    /// The newest configuration that is known to be committed.
    pub membership: Membership,
    /// The seats that are known to be committed.
    pub seats: Seats,
    /// Whether the copy began empty, and has not been current since.
    pub refilling: bool,
}

impl Recorded {
    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// Reads a record of any release. One that has no identity is given `unnamed`.
    pub fn decode(bytes: &[u8], unnamed: Identity) -> Result<Self, DecodeError> {
        let recorded = if Self::is_unnamed(bytes) {
            let (membership, refilling) = codec::decode_versioned(UNNAMED_VERSION, bytes)?;
            Self { identity: unnamed, membership, seats: Seats::default(), refilling }
        } else {
            codec::decode_versioned(VERSION, bytes)?
        };
        recorded.membership.is_valid().then_some(recorded).ok_or(DecodeError::Malformed)
    }

    pub fn is_unnamed(bytes: &[u8]) -> bool {
        bytes.first() == Some(&UNNAMED_VERSION)
    }

    /// Takes a peer's configuration and seats, where they are newer.
    pub fn catch_up(&mut self, membership: &Membership, seats: &Seats) {
        if membership.index > self.membership.index {
            self.membership = membership.clone();
        }
        if seats.through > self.seats.through {
            self.seats = seats.clone();
        }
    }
}
