//! One signed version of the whole network, and the updates that lead to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{NodeId, PublicKey, SigningKey};

use crate::changes::{Changes, MapPatch, RosterPatch};
use crate::trust::{MAP_PURPOSE, digest, statement};
use crate::worker::WorkerUpdate;
use crate::{Endorsement, FORMAT, Handover, Invite, Map, NodeRole, Pass, Roster, Signers, UpdateError};

/// One version of the network, as nodes hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// Rises with every change. The map's own version follows only when workers have something to learn.
    pub version: u64,
    /// The part that workers get.
    pub map: Map,
    /// The rest.
    pub roster: Roster,
    changes: Changes,
    first_signers: Signers,
    /// Each change of the directory's keys, with the version that brought it.
    chain: Vec<(u64, Handover)>,
    /// See [`Network::operator`].
    operator: Option<PublicKey>,
    /// Hashes of the map and of all the rest.
    digests: ([u8; 32], [u8; 32]),
    endorsements: Vec<Endorsement>,
}

#[derive(Serialize, Deserialize)]
struct NodeUpdate {
    from: u64,
    version: u64,
    map: MapPatch,
    roster: RosterPatch,
    changes: Changes,
    chain: Vec<(u64, Handover)>,
    endorsements: Vec<Endorsement>,
}

impl NodeUpdate {
    /// The update, and the operator's key if one follows it.
    fn decode(bytes: &[u8]) -> Result<(Self, Option<PublicKey>), DecodeError> {
        let (version, rest) = bytes.split_at_checked(1).ok_or(DecodeError::Malformed)?;
        codec::decode_versioned::<()>(FORMAT, version)?;
        match codec::decode_prefix(rest)? {
            (update, []) => Ok((update, None)),
            (update, key) => Ok((update, Some(PublicKey(codec::decode(key)?)))),
        }
    }
}

impl Network {
    /// Version 0, which knows only whom to trust: the keys of [`crate::Genesis::signers`].
    pub fn blank(first_signers: Signers) -> Self {
        Self {
            version: 0,
            map: Map::default(),
            roster: Roster::default(),
            changes: Changes::default(),
            first_signers,
            chain: Vec::new(),
            operator: None,
            digests: Default::default(),
            endorsements: Vec::new(),
        }
    }

    /// Whether a guard lets in the holder of `pass`.
    pub fn accepts(&self, pass: &Pass) -> bool {
        let digest = pass.digest();
        self.roster.passes.iter().any(|record| record.digest == digest)
    }

    /// The keys that sign this version.
    pub fn signers(&self) -> &Signers {
        self.chain.last().map_or(&self.first_signers, |(_, handover)| &handover.next)
    }

    /// The directory nodes that hold those keys.
    pub fn signing_nodes(&self) -> impl Iterator<Item = NodeId> {
        let directory = self.roster.with_role(NodeRole::Directory);
        directory
            .filter(|(_, record)| self.signers().keys.contains(&record.contact.key))
            .map(|(node, _)| node)
    }

    /// The key that administers the network, if it is no longer [`crate::Genesis::operator`].
    ///
    /// It is signed with the rest, so that a directory restored from a backup does not go back to an old key.
    pub fn operator(&self) -> Option<PublicKey> {
        self.operator
    }

    /// The number of the node with this identity.
    pub fn node_with(&self, key: PublicKey) -> Option<NodeId> {
        self.roster.nodes.iter().find(|(_, record)| record.contact.key == key).map(|(&node, _)| node)
    }

    /// The highest number that a node has been given, as far as removals are remembered.
    pub fn last_node(&self) -> NodeId {
        self.changes.last_node()
    }

    /// The nodes that were admitted once, and have left for good.
    pub fn departed(&self) -> impl Iterator<Item = NodeId> {
        (1..=self.last_node().0).map(NodeId).filter(|node| !self.roster.nodes.contains_key(node))
    }

    /// An invite with today's keys and relays.
    pub fn invite(&self, pass: Pass) -> Invite {
        let relays = self.map.relays.values().map(|relay| (relay.host, relay.contact));
        Invite::new(self.signers().clone(), relays, pass)
    }

    /// One signed update for [`crate::WorkerMap::apply`], from any older map version, or from 0 for none.
    ///
    /// It takes a pass over every stamp, so a guard keeps the result for the next worker with the same version.
    pub fn update_for_worker(&self, from_version: u64) -> Bytes {
        let update = WorkerUpdate {
            from: from_version,
            map: self.changes.map_patch(&self.map, from_version),
            handovers: self.chain_since(from_version).map(|(_, handover)| handover.clone()).collect(),
            rest_digest: self.digests.1,
            endorsements: self.endorsements.clone(),
        };
        codec::encode_versioned(FORMAT, &update).into()
    }

    /// One signed update for [`Network::updated`]. The one from 0 is also how a network is stored.
    pub fn update_for_node(&self, from_version: u64) -> Bytes {
        let update = NodeUpdate {
            from: from_version,
            version: self.version,
            map: self.changes.map_patch(&self.map, from_version),
            roster: self.changes.roster_patch(&self.roster, from_version),
            changes: self.changes.since(from_version),
            chain: self.chain_since(from_version).cloned().collect(),
            endorsements: self.endorsements.clone(),
        };
        self.then_operator(codec::encode_versioned(FORMAT, &update)).into()
    }

    /// The verified network that `update` leads to, or `None` if that is no newer than this one.
    pub fn updated(&self, update: &[u8]) -> Result<Option<Self>, UpdateError> {
        let Some(next) = self.patched(update)? else { return Ok(None) };
        let handovers: Vec<_> = next.chain_since(self.version).map(|(_, link)| link.clone()).collect();
        let signers = self.signers().follow(&handovers)?;
        if signers.majority_signed(MAP_PURPOSE, &next.statement(), &next.endorsements) {
            Ok(Some(next))
        } else {
            Err(UpdateError::Unsigned)
        }
    }

    /// As [`Network::updated`], but unverified. For the directory's own log, whose entries are signed afterwards.
    pub fn patched(&self, update: &[u8]) -> Result<Option<Self>, UpdateError> {
        let (update, operator) = NodeUpdate::decode(update)?;
        if update.version <= self.version {
            return Ok(None);
        }
        if update.from > self.version {
            return Err(UpdateError::Gap);
        }
        let mut next = self.clone();
        next.version = update.version;
        update.map.apply(&mut next.map);
        update.roster.apply(&mut next.roster);
        next.changes.merge(update.changes, &next.map, &next.roster);
        next.chain.extend(update.chain.into_iter().filter(|(version, _)| *version > self.version));
        (next.operator, next.endorsements) = (operator, update.endorsements);
        Ok(Some(next.hashed()))
    }

    /// The next version, not yet signed. `map.version` is ignored, and set here.
    pub fn next(&self, mut map: Map, roster: Roster, handover: Option<Handover>) -> Self {
        let version = self.version + 1;
        map.version = self.map.version;
        if map != self.map || handover.is_some() {
            map.version = version;
        }
        let mut changes = self.changes.clone();
        changes.record((&self.map, &self.roster), (&map, &roster), version);
        let chain = self.chain.iter().cloned().chain(handover.map(|handover| (version, handover))).collect();
        let blank = Self::blank(self.first_signers.clone());
        Self { version, map, roster, changes, chain, operator: self.operator, ..blank }.hashed()
    }

    /// What [`Network::next`] made, with this [`Network::operator`].
    pub fn with_operator(self, operator: Option<PublicKey>) -> Self {
        if operator == self.operator { self } else { Self { operator, ..self }.hashed() }
    }

    /// `key`'s signature on this version, if it is one of the signers.
    pub fn endorse(&self, key: &SigningKey) -> Option<Endorsement> {
        self.signers().endorse(key, MAP_PURPOSE, &self.statement())
    }

    /// This version with its signatures, if a majority of them hold.
    pub fn signed(&self, mut endorsements: Vec<Endorsement>) -> Option<Self> {
        endorsements.sort_by_key(|endorsement| endorsement.signer);
        let holds = self.signers().majority_signed(MAP_PURPOSE, &self.statement(), &endorsements);
        holds.then(|| Self { endorsements, ..self.clone() })
    }

    fn chain_since(&self, from_version: u64) -> impl Iterator<Item = &(u64, Handover)> {
        self.chain.iter().filter(move |(version, _)| *version > from_version)
    }

    fn statement(&self) -> [u8; 64] {
        statement(self.digests.0, self.digests.1)
    }

    fn hashed(mut self) -> Self {
        let rest =
            self.then_operator(codec::encode(&(self.version, &self.roster, &self.changes, &self.chain)));
        self.digests = (digest(&self.map), blake3::hash(&rest).into());
        self
    }

    /// A replaced operator's key ends an encoding, which is otherwise the same as without one.
    fn then_operator(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        bytes.extend(self.operator.iter().flat_map(|key| key.0));
        bytes
    }
}
