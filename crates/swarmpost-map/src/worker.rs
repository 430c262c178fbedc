//! A worker's verified copy of the map.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};

use crate::changes::MapPatch;
use crate::trust::{MAP_PURPOSE, digest, statement};
use crate::{Endorsement, FORMAT, Handover, Map, Signers, UpdateError};

/// The newest map that a worker has verified, and the keys that it trusts for the next. Clones share the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerMap {
    signers: Signers,
    map: Option<Arc<Map>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WorkerUpdate {
    pub from: u64,
    pub map: MapPatch,
    pub handovers: Vec<Handover>,
    /// Stands for the roster, which workers never see.
    pub rest_digest: [u8; 32],
    pub endorsements: Vec<Endorsement>,
}

impl WorkerMap {
    /// No map yet, and trust in an invite's keys.
    pub fn new(signers: Signers) -> Self {
        Self { signers, map: None }
    }

    /// The map, once there is one. It always has shards.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    /// The version to tell a guard: 0 without a map.
    pub fn version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Verifies and applies what [`crate::Network::update_for_worker`] made. Returns whether the map is now newer.
    pub fn apply(&mut self, update: &[u8]) -> Result<bool, UpdateError> {
        let update: WorkerUpdate = codec::decode_versioned(FORMAT, update)?;
        if update.map.version <= self.version() {
            return Ok(false);
        }
        if update.from > self.version() {
            return Err(UpdateError::Gap);
        }
        let signers = self.signers.follow(&update.handovers)?.clone();
        let mut map = self.map.as_deref().cloned().unwrap_or_default();
        update.map.apply(&mut map);
        let statement = statement(digest(&map), update.rest_digest);
        if !signers.majority_signed(MAP_PURPOSE, &statement, &update.endorsements) {
            return Err(UpdateError::Unsigned);
        }
        if map.shards.is_empty() {
            return Ok(false);
        }
        *self = Self { signers, map: Some(Arc::new(map)) };
        Ok(true)
    }

    /// The bytes to store.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = codec::encode_versioned(FORMAT, self);
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Reads what [`WorkerMap::to_bytes`] wrote. After an error, start again from the invite.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_last_chunk() {
            Some((stored, hash)) if blake3::hash(stored).as_bytes() == hash => {
                codec::decode_versioned(FORMAT, stored)
            }
            _ => Err(DecodeError::Malformed),
        }
    }
}
