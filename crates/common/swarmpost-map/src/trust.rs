//! Who may sign a map, and how that right passes on.

use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{NetworkId, PublicKey, Signature, SigningKey};

use crate::Map;

pub(crate) const MAP_PURPOSE: &str = "swarmpost map 2";
const HANDOVER_PURPOSE: &str = "swarmpost directory keys 1";

/// The directory's keys during one epoch. A majority of them speaks for the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signers {
    /// Counts changes of keys, from 0.
    pub epoch: u32,
    /// The keys.
    pub keys: Vec<PublicKey>,
}

/// One directory node's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// Its place in [`Signers::keys`].
    pub signer: u8,
    /// The signature.
    pub signature: Signature,
}

/// One link in the chain of keys: a majority of one epoch names the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The new keys.
    pub next: Signers,
    /// By the keys before them.
    pub endorsements: Vec<Endorsement>,
}

/// Why an update was not applied. The map in hand is unchanged.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// It could not be read.
    #[error("the map update is unreadable: {0}")]
    Unreadable(#[from] DecodeError),
    /// It starts from a later version than the one in hand.
    #[error("the map update starts from a version that is not held")]
    Gap,
    /// The result is not what a majority of the trusted directory signed.
    #[error("the map is not signed by this network's directory")]
    Unsigned,
}

/// Whom the holder of a map or an invite believes about the next map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trust {
    pub signers: Signers,
    /// Another network may have been founded with the same keys.
    pub network: Option<NetworkId>,
    pub operator: Option<PublicKey>,
    pub history_start: u64,
}

impl Trust {
    pub fn of(signers: &Signers, map: &Map) -> Self {
        Self {
            signers: signers.clone(),
            network: (map.version > 0).then(|| map.network_id()),
            operator: map.about.operator,
            history_start: map.about.history_start(),
        }
    }

    /// The keys that sign `map`, if `endorsements` of `statement` show that it may follow.
    ///
    /// A later history may go back to the keys of a backup, if the operator says so. Nothing leads to an earlier one.
    pub fn verify(
        &self,
        map: &Map,
        chain: &[Handover],
        statement: &[u8; 64],
        endorsements: &[Endorsement],
    ) -> Result<Signers, UpdateError> {
        let renewed = map.about.history.as_ref().filter(|history| {
            history.start > self.history_start
                && self.operator.is_some_and(|key| history.is_by(key, &map.salt))
        });
        let signers = renewed.map_or(&self.signers, |history| &history.signers).follow(chain)?;
        let holds = map.about.history_start() >= self.history_start
            && self.network.is_none_or(|network| network == map.network_id())
            && signers.majority_signed(MAP_PURPOSE, statement, endorsements);
        holds.then(|| signers.clone()).ok_or(UpdateError::Unsigned)
    }
}

impl Signers {
    /// How many signatures it takes.
    pub fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    /// `key`'s signature on handing over to `next`, if `key` is one of these.
    pub fn endorse_handover(&self, key: &SigningKey, next: &Signers) -> Option<Endorsement> {
        self.endorse(key, HANDOVER_PURPOSE, &codec::encode(next))
    }

    /// Whether `handover` leads on from these keys.
    pub fn hands_over_by(&self, handover: &Handover) -> bool {
        self.epoch.checked_add(1) == Some(handover.next.epoch)
            && self.majority_signed(HANDOVER_PURPOSE, &codec::encode(&handover.next), &handover.endorsements)
    }

    /// The keys at the end of `chain`. Links up to this epoch are already trusted, and skipped.
    pub(crate) fn follow<'a>(&'a self, chain: &'a [Handover]) -> Result<&'a Self, UpdateError> {
        chain.iter().filter(|link| link.next.epoch > self.epoch).try_fold(self, |signers, link| {
            signers.hands_over_by(link).then_some(&link.next).ok_or(UpdateError::Unsigned)
        })
    }

    pub(crate) fn endorse(
        &self,
        key: &SigningKey,
        purpose: &'static str,
        message: &[u8],
    ) -> Option<Endorsement> {
        let signer = self.keys.iter().position(|signer| *signer == key.public())?.try_into().ok()?;
        Some(Endorsement { signer, signature: key.sign(purpose, message) })
    }

    /// Endorsements must be in rising order of signer, so none counts twice and the work is bounded.
    pub(crate) fn majority_signed(&self, purpose: &'static str, message: &[u8], all: &[Endorsement]) -> bool {
        let holds = |Endorsement { signer, signature }: &&Endorsement| {
            self.keys
                .get(usize::from(*signer))
                .is_some_and(|key| key.verify(purpose, message, signature).is_ok())
        };
        all.is_sorted_by(|a, b| a.signer < b.signer)
            && all.iter().filter(holds).take(self.majority()).count() == self.majority()
    }
}

/// What the directory signs for one version. It covers the result, so any node can cut an update from any version.
pub(crate) fn statement(map_digest: [u8; 32], rest_digest: [u8; 32]) -> [u8; 64] {
    *[map_digest, rest_digest].as_flattened().first_chunk().expect("two hashes have 64 bytes")
}

/// The digest `body` with `tail` hashed in, if that holds anything.
pub(crate) fn with_tail<T: Serialize + Default + PartialEq>(body: [u8; 32], tail: &T) -> [u8; 32] {
    match *tail == T::default() {
        true => body,
        false => blake3::keyed_hash(&body, &codec::encode(tail)).into(),
    }
}

pub(crate) fn digest(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&codec::encode(value)).into()
}
