//! A worker's verified copy of the map.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmpost_base::NetworkId;
use swarmpost_base::codec::DecodeError;

use crate::changes::{AnnexPatch, MapPatch};
use crate::trust::{Trust, digest, statement, with_tail};
use crate::{
    Endorsement, FORMAT, Handover, Invite, Map, Signers, UpdateError, decode_with_tail, encode_with_tail,
    released,
};

/// The newest map that a worker has verified, and the keys that it trusts for the next. Clones share the map.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorkerMap {
    trust: Trust,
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

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WorkerTail {
    pub annex: AnnexPatch,
    /// Stands for the roster and the annex, if that has rows.
    pub whole_digest: Option<[u8; 32]>,
}

impl WorkerMap {
    /// No map yet, and trust in these keys alone.
    pub fn new(signers: Signers) -> Self {
        Self { trust: Trust::of(&signers, &Map::default()), map: None }
    }

    /// No map yet, and trust in what `invite` says.
    pub fn invited(invite: &Invite) -> Self {
        let Invite { signers, network, operator, history_start, .. } = invite.clone();
        Self { trust: Trust { signers, network, operator, history_start }, map: None }
    }

    /// Whether `invite` is from a later history, which this map has no part in.
    pub fn is_superseded_by(&self, invite: &Invite) -> bool {
        invite.history_start > self.trust.history_start
    }

    /// The map, once there is one. It always has shards.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    /// The network that it is trusted for, unless that is from an invite of format 1 and there is no map yet.
    pub fn network_id(&self) -> Option<NetworkId> {
        self.trust.network
    }

    /// The version to tell a guard: 0 without a map.
    pub fn version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Verifies and applies what [`crate::Network::update_for_worker`] made. Returns whether the map is now newer.
    pub fn apply(&mut self, update: &[u8]) -> Result<bool, UpdateError> {
        let (update, tail): (WorkerUpdate, WorkerTail) = decode_with_tail(FORMAT, update)?;
        if update.map.version <= self.version() {
            return Ok(false);
        }
        if update.from > self.version() {
            return Err(UpdateError::Gap);
        }
        let mut map = self.map.as_deref().cloned().unwrap_or_default();
        update.map.apply(&mut map);
        tail.annex.apply(&mut map.annex, update.from);
        let statement = statement(digest(&map), with_tail(update.rest_digest, &map.annex));
        let signers = self.trust.verify(&map, &update.handovers, &statement, &update.endorsements)?;
        if map.shards.is_empty() {
            return Ok(false);
        }
        *self = Self { trust: Trust::of(&signers, &map), map: Some(Arc::new(map)) };
        Ok(true)
    }

    /// The bytes to store.
    pub fn to_bytes(&self) -> Vec<u8> {
        let annex = self.map.as_ref().map(|map| map.annex.clone()).unwrap_or_default();
        let mut bytes = encode_with_tail(FORMAT, &(&self.trust, &self.map), &annex);
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Reads what [`WorkerMap::to_bytes`] wrote. After an error, start again from the invite.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_last_chunk() {
            Some((stored, hash)) if blake3::hash(stored).as_bytes() == hash => {
                if stored.first() != Some(&released::FORMAT) {
                    let ((trust, map), annex): ((_, Option<Map>), _) = decode_with_tail(FORMAT, stored)?;
                    return Ok(Self { trust, map: map.map(|map| Arc::new(Map { annex, ..map })) });
                }
                let (signers, map) = released::worker_map(stored)?;
                let trust = Trust::of(&signers, map.as_ref().unwrap_or(&Map::default()));
                Ok(Self { trust, map: map.map(Arc::new) })
            }
            _ => Err(DecodeError::Malformed),
        }
    }
}
