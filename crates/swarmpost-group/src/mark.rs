//! What a record says of the last loss in its swarm.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_wire::mail::Era;

use crate::Group;

/// Its type among a record's extras.
const MARK: u8 = 1;

/// A record without one is vouched for only until its network's first loss. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// Every admin has put back all that they knew from before this era.
    Vouched(Era),
    /// An admin was put out in this era who had not done so.
    Disputed(Era),
}

impl Mark {
    pub(crate) fn as_extra(&self) -> (u8, Bytes) {
        (MARK, codec::encode(self).into())
    }
}

impl Group {
    /// The mark on its record.
    pub fn mark(&self) -> Option<Mark> {
        let (_, mark) = self.held.record()?.record.extras.iter().find(|(kind, _)| *kind == MARK)?;
        codec::decode(mark).ok()
    }
}
