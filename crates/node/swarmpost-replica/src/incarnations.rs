//! Which process speaks for each member. Two processes can have one key, but only one has the last incarnation in a log.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, codec};

use crate::rule::Standing;
use crate::wire::Position;

/// More than two swarms. Past this the oldest incarnation goes, and a member that still needs it is recorded again.
const INCARNATIONS_MAX: usize = 24;

/// The entry that recorded a process, and that process's nonce.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub position: Position,
    pub nonce: u64,
}

/// The data of an entry that incarnations a process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Process {
    pub node: NodeId,
    pub nonce: u64,
}

impl Process {
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    pub fn decode(data: &[u8]) -> Option<Self> {
        codec::decode(data).ok()
    }
}

/// Each member's last incarnation in a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations {
    /// The last entry that has been taken into account.
    pub through: u64,
    /// With each incarnation, where the one before it is.
    held: BTreeMap<NodeId, (Incarnation, Position)>,
}

impl Incarnations {
    /// No incarnations, whatever the log holds up to `through`.
    pub fn cleared(through: u64) -> Self {
        Self { through, held: BTreeMap::new() }
    }

    pub fn is_valid(&self) -> bool {
        self.held.len() <= INCARNATIONS_MAX
    }

    pub fn of(&self, node: NodeId) -> Option<Incarnation> {
        self.held.get(&node).map(|(incarnation, _)| *incarnation)
    }

    /// Takes in the entry at `position`. A process that is recorded twice running keeps its first incarnation.
    pub fn add(&mut self, position: Position, Process { node, nonce }: Process) {
        self.through = position.index;
        let last = self.of(node);
        if last.is_none_or(|last| last.nonce != nonce) {
            self.held.insert(node, (Incarnation { position, nonce }, last.unwrap_or_default().position));
        }
        let oldest = self
            .held
            .iter()
            .min_by_key(|(_, (incarnation, _))| incarnation.position.index)
            .map(|(id, _)| *id);
        if let Some(oldest) = oldest.filter(|_| self.held.len() > INCARNATIONS_MAX) {
            self.held.remove(&oldest);
        }
    }

    /// What a member's word on its standing is worth. It is a suspect if another process has been recorded since.
    pub fn judge(&self, node: NodeId, claim: Standing) -> Standing {
        let (last, before) = self.held.get(&node).copied().unwrap_or_default();
        let holds = match claim {
            Standing::Current(incarnation) => incarnation == last,
            Standing::Resumed { nonce, incarnation } | Standing::Clean { nonce, incarnation } => {
                incarnation == if last.nonce == nonce { before } else { last.position }
            }
            Standing::Suspect(_) | Standing::Refilling(_) => true,
        };
        if holds { claim } else { Standing::Suspect(claim.nonce()) }
    }
}
