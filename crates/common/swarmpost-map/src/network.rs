//! One signed version of the whole network, and the updates that lead to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, PublicKey, SigningKey, WallTime};

use crate::changes::{AnnexChanges, Changes, MapPatch, RosterPatch};
use crate::trust::{MAP_PURPOSE, Trust, digest, statement, with_tail};
use crate::worker::{WorkerTail, WorkerUpdate};
use crate::{
    Endorsement, FORMAT, Handover, History, Invite, Map, NodeRole, Pass, Roster, Signers, UpdateError,
    decode_with_tail, encode_with_tail, released,
};

/// One version of the network, as nodes hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Network {
    /// Rises with every change. The map's own version follows only when workers have something to learn.
    pub version: u64,
    /// The part that workers get.
    pub map: Map,
    /// The rest.
    pub roster: Roster,
    changes: Changes,
    annex_changes: AnnexChanges,
    first_signers: Signers,
    /// Each change of the directory's keys, with the version that brought it.
    chain: Vec<(u64, Handover)>,
    /// The update of format 1 that this was read from. Its signatures hold for no other encoding.
    released: Option<Bytes>,
    /// Hashes of the map and of all the rest. Neither covers the map's annex.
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

impl Network {
    /// Version 0, which knows only whom to trust: the keys of [`crate::Genesis::signers`].
    pub fn blank(first_signers: Signers) -> Self {
        Self {
            version: 0,
            map: Map::default(),
            roster: Roster::default(),
            changes: Changes::default(),
            annex_changes: AnnexChanges::default(),
            first_signers,
            chain: Vec::new(),
            released: None,
            digests: Default::default(),
            endorsements: Vec::new(),
        }
    }

    /// Whether a guard lets in the holder of `pass`.
    pub fn accepts(&self, pass: &Pass) -> bool {
        let digest = pass.digest();
        self.roster.passes.iter().any(|record| record.digest == digest)
    }

    /// Whether `shown` is [`Pass::for_relay`] of a good pass, for this relay.
    pub fn accepts_for_relay(&self, shown: &Pass, relay: NodeId) -> bool {
        let Some(key) = self.roster.nodes.get(&relay).map(|record| record.contact.key) else { return false };
        self.roster.passes.iter().any(|record| Pass::of_digest(&record.digest, key) == *shown)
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

    /// The key that administers the network, unless this version is of format 1 and that is still the first key.
    ///
    /// It is signed with the rest, so that a directory restored from a backup does not go back to an old key.
    pub fn operator(&self) -> Option<PublicKey> {
        self.map.about.operator
    }

    /// The number of the node with this identity.
    pub fn node_with(&self, key: PublicKey) -> Option<NodeId> {
        self.roster.nodes.iter().find(|(_, record)| record.contact.key == key).map(|(&node, _)| node)
    }

    /// Whether this version is of format 1. Workers can be given only the next, which the directory makes at once.
    pub fn is_released(&self) -> bool {
        self.released.is_some()
    }

    /// Whether it came with signatures. The directory's own drafts have none.
    pub fn has_signatures(&self) -> bool {
        !self.endorsements.is_empty()
    }

    /// The nodes that were admitted once, and have left for good.
    pub fn departed(&self) -> impl Iterator<Item = NodeId> {
        (1..=self.roster.nodes_admitted).map(NodeId).filter(|node| !self.roster.nodes.contains_key(node))
    }

    /// The epoch for a new pass. A pass derives from its epoch, and a lost history may have revoked the next few, so
    /// each later history numbers its passes from its own start.
    pub fn next_pass_epoch(&self) -> u32 {
        let seconds = self.map.about.history_start() / History::start_at(WallTime(1000));
        self.roster.newest_pass_epoch().saturating_add(1).max(seconds.try_into().unwrap_or(0))
    }

    /// An invite with today's keys and relays.
    pub fn invite(&self, pass: Pass) -> Invite {
        Invite::new(self.signers().clone(), &self.map, pass)
    }

    /// One signed update for [`crate::WorkerMap::apply`], from any older map version, or from 0 for none.
    ///
    /// It takes a pass over every stamp, so a guard keeps the result for the next worker with the same version.
    pub fn update_for_worker(&self, from_version: u64) -> Bytes {
        let from_version = self.changes.starting_point(from_version);
        let update = WorkerUpdate {
            from: from_version,
            map: self.changes.map_patch(&self.map, from_version),
            handovers: self.chain_since(from_version).map(|(_, handover)| handover.clone()).collect(),
            rest_digest: self.digests.1,
            endorsements: self.endorsements.clone(),
        };
        let whole_digest =
            Some(with_tail(self.digests.1, &self.map.annex)).filter(|whole| *whole != self.digests.1);
        let tail = WorkerTail { annex: self.annex_changes.for_worker(&self.map, from_version), whole_digest };
        encode_with_tail(FORMAT, &update, &tail).into()
    }

    /// One signed update for [`Network::updated`]. The one from 0 is also how a network is stored.
    pub fn update_for_node(&self, from_version: u64) -> Bytes {
        if let Some(whole) = &self.released {
            return whole.clone();
        }
        let from_version = self.changes.starting_point(from_version);
        let update = NodeUpdate {
            from: from_version,
            version: self.version,
            map: self.changes.map_patch(&self.map, from_version),
            roster: self.changes.roster_patch(&self.roster, from_version),
            changes: self.changes.since(from_version),
            chain: self.chain_since(from_version).cloned().collect(),
            endorsements: self.endorsements.clone(),
        };
        let tail = self.annex_changes.for_node(&self.map, &self.roster, from_version);
        encode_with_tail(FORMAT, &update, &tail).into()
    }

    /// The verified network that `update` leads to, or `None` if that is no newer than this one.
    pub fn updated(&self, update: &[u8]) -> Result<Option<Self>, UpdateError> {
        if update.first() == Some(&released::FORMAT) {
            let next = released::Network::verified(update, self.signers(), self.version)?;
            let may_follow = self.version == 0 || self.is_released() || self.endorsements.is_empty();
            return Ok(next.filter(|_| may_follow).map(|next| self.with_released(&next, update)));
        }
        let Some(next) = self.patched(update)? else { return Ok(None) };
        let handovers: Vec<_> = next.chain_since(0).map(|(_, link)| link.clone()).collect();
        Trust::of(self.signers(), &self.map).verify(
            &next.map,
            &handovers,
            &next.statement(),
            &next.endorsements,
        )?;
        Ok(Some(next))
    }

    /// The version that `old` holds, unverified, with this one's first keys. `whole` is the update that nodes are given.
    pub fn with_released(&self, old: &released::Network, whole: &[u8]) -> Self {
        let (map, roster) = old.upgraded();
        let (version, chain, released) =
            (old.version, old.chain.clone(), Some(Bytes::copy_from_slice(whole)));
        Self { version, map, roster, chain, released, ..Self::blank(self.first_signers.clone()) }
    }

    /// As [`Network::updated`], but unverified. For the directory's own log, whose entries are signed afterwards.
    pub fn patched(&self, update: &[u8]) -> Result<Option<Self>, UpdateError> {
        let (update, tail): (NodeUpdate, _) = decode_with_tail(FORMAT, update)?;
        if update.version <= self.version {
            return Ok(None);
        }
        if update.from > self.version {
            return Err(UpdateError::Gap);
        }
        let mut next = if update.from == 0 { Self::blank(self.first_signers.clone()) } else { self.clone() };
        let known = next.version;
        next.version = update.version;
        update.map.apply(&mut next.map);
        update.roster.apply(&mut next.roster);
        next.changes.merge(update.changes, &next.map, &next.roster);
        next.annex_changes.apply(tail, &mut next.map, &mut next.roster, update.from);
        next.chain.extend(update.chain.into_iter().filter(|(version, _)| *version > known));
        (next.released, next.endorsements) = (None, update.endorsements);
        Ok(Some(next.hashed()))
    }

    /// Whether this has a later number in the same history, or the same, and yet cannot have come from `earlier`.
    pub fn has_forked_from(&self, earlier: &Self) -> bool {
        let is_comparable = self.version >= earlier.version
            && self.map.about.history_start() == earlier.map.about.history_start()
            && earlier.roster.founded
            && !earlier.is_released();
        let follows = || match earlier.patched(&self.update_for_node(earlier.version)) {
            Ok(patched) => patched.as_ref().unwrap_or(earlier).statement() == self.statement(),
            Err(_) => false,
        };
        is_comparable
            && (self.changes.starting_point(earlier.version) == 0
                || !self.roster.shuts_out_as_much_as(&earlier.roster)
                || !follows())
    }

    /// The next version, not yet signed. `map.version` is ignored, and set here.
    pub fn next(&self, map: Map, roster: Roster, handover: Option<Handover>) -> Self {
        self.next_at(self.version + 1, map, roster, handover)
    }

    /// As [`Network::next`], with a later number. Whoever holds a number that is skipped gets the whole network.
    pub fn next_at(&self, version: u64, mut map: Map, roster: Roster, handover: Option<Handover>) -> Self {
        let blank = Self::blank(self.first_signers.clone());
        // Nothing can be patched onto format 1.
        let base = if self.is_released() { &blank } else { self };
        let mut changes = base.changes.clone();
        let skips = version > base.version + 1;
        if skips {
            changes.skip(base.version, version);
        }
        map.version = self.map.version;
        if map != self.map || handover.is_some() || skips {
            map.version = version;
        }
        changes.record((&base.map, &base.roster), (&map, &roster), version);
        let mut annex_changes = base.annex_changes.clone();
        annex_changes.record((&base.map, &base.roster), (&map, &roster), version);
        let chain = self.chain.iter().cloned().chain(handover.map(|handover| (version, handover))).collect();
        Self { version, map, roster, changes, annex_changes, chain, ..blank }.hashed()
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
        statement(self.digests.0, with_tail(self.digests.1, &self.map.annex))
    }

    fn hashed(mut self) -> Self {
        let rest = digest(&(self.version, &self.roster, &self.changes, &self.chain));
        let tail = (self.roster.annex.clone(), self.annex_changes.clone());
        self.digests = (digest(&self.map), with_tail(rest, &tail));
        self
    }
}
