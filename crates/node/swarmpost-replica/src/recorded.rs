//! What a copy stores beside Raft's term, vote and commit index.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::NodeId;
use swarmpost_base::codec::{self, DecodeError};

use crate::gaps::{Gaps, Marks};
use crate::identity::Identity;
use crate::incarnations::Incarnations;
use crate::membership::Membership;

const VERSION: u8 = 5;
/// Release 0.4.0 recorded no marks.
const MARKLESS_VERSION: u8 = 4;
/// Builds between 0.3.0 and 0.4.0 recorded no gaps.
const GAPLESS_VERSION: u8 = 3;
/// Releases 0.2.0 and 0.3.0 recorded no former holders, and went on under their old number if the node was given another.
const MISNUMBERED_VERSION: u8 = 2;
/// Release 0.1.0 recorded no identity and no incarnations.
const UNNAMED_VERSION: u8 = 1;

/// What a copy stores beside Raft's term, vote and commit index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recorded {
    pub identity: Identity,
    /// The newest configuration that is known to be committed.
    pub membership: Membership,
    /// The incarnations that are known to be committed.
    pub incarnations: Incarnations,
    /// Whether the copy began empty, and has not been current since.
    pub refilling: bool,
    /// In the copy that began this history: who held those before it. They may have what is damaged here.
    pub former_holders: BTreeSet<NodeId>,
    pub gaps: Gaps,
    pub marks: Marks,
}

impl Recorded {
    pub fn new(
        identity: Identity,
        membership: Membership,
        incarnations: Incarnations,
        refilling: bool,
    ) -> Self {
        Self {
            identity,
            membership,
            incarnations,
            refilling,
            former_holders: BTreeSet::new(),
            gaps: Gaps::default(),
            marks: Marks::default(),
        }
    }

    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// Reads a record of any release. One that has no identity is given `unnamed`.
    pub fn decode(bytes: &[u8], unnamed: Identity) -> Result<Self, DecodeError> {
        let recorded = match bytes.first() {
            Some(&UNNAMED_VERSION) => {
                let (membership, refilling) = codec::decode_versioned(UNNAMED_VERSION, bytes)?;
                Self::new(unnamed, membership, Incarnations::default(), refilling)
            }
            Some(&MISNUMBERED_VERSION) => {
                let (identity, membership, incarnations, refilling) =
                    codec::decode_versioned(MISNUMBERED_VERSION, bytes)?;
                Self::new(identity, membership, incarnations, refilling)
            }
            Some(&GAPLESS_VERSION) => {
                let (identity, membership, incarnations, refilling, former_holders) =
                    codec::decode_versioned(GAPLESS_VERSION, bytes)?;
                Self { former_holders, ..Self::new(identity, membership, incarnations, refilling) }
            }
            Some(&MARKLESS_VERSION) => {
                let (identity, membership, incarnations, refilling, former_holders, gaps) =
                    codec::decode_versioned(MARKLESS_VERSION, bytes)?;
                Self { former_holders, gaps, ..Self::new(identity, membership, incarnations, refilling) }
            }
            _ => codec::decode_versioned(VERSION, bytes)?,
        };
        recorded.membership.is_valid().then_some(recorded).ok_or(DecodeError::Malformed)
    }

    pub fn is_unnamed(bytes: &[u8]) -> bool {
        bytes.first() == Some(&UNNAMED_VERSION)
    }

    /// Whether the holder that `bytes` name may be only a former number of the node that wrote them.
    pub fn may_be_misnumbered(bytes: &[u8]) -> bool {
        bytes.first() == Some(&MISNUMBERED_VERSION)
    }

    /// Takes a peer's configuration and incarnations, where they are newer.
    pub fn catch_up(&mut self, membership: &Membership, incarnations: &Incarnations) {
        if membership.index > self.membership.index {
            self.membership = membership.clone();
        }
        if incarnations.through > self.incarnations.through {
            self.incarnations = incarnations.clone();
        }
    }
}
