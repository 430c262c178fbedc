//! One signed version of the whole network, and the updates that lead to it.

mod sealing;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, PublicKey, SigningKey, WallTime};

use self::sealing::Digests;
use crate::changes::{self, AnnexChanges, AnnexUpdate, Changes, MapPatch, RosterPatch};
use crate::news::LastNews;
use crate::pages::NetworkPages;
use crate::trust::{MAP_PURPOSE, Trust, statement};
use crate::worker::{WorkerTail, WorkerUpdate};
use crate::{
    Endorsement, FORMAT, Handover, History, Invite, Map, News, NodeRole, NodeState, Pass, Roster, Signers,
    UpdateError, decode_with_tail, encode_with_tail, released,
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
    pages: NetworkPages,
    digests: Digests,
    endorsements: Vec<Endorsement>,
    news: LastNews,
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
            pages: NetworkPages::default(),
            digests: Digests::default(),
            endorsements: Vec::new(),
            news: LastNews::default(),
        }
    }

    /// Version 0 of this network.
    pub fn emptied(&self) -> Self {
        Self::blank(self.first_signers.clone())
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
            rest_digest: self.digests.rest,
            endorsements: self.endorsements.clone(),
        };
        let whole_digest = Some(self.digests.whole).filter(|whole| *whole != self.digests.rest);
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
        next.verify(&Trust::of(self.signers(), &self.map))?;
        Ok(Some(next))
    }

    /// As [`Network::updated`], but in place unless `held` is shared, so that the cost follows the change.
    ///
    /// It says whether `held` is now newer. That stays as it was after an error, and if `is_welcome` refuses the verified network.
    pub fn advance(
        held: &mut Arc<Self>,
        update: &[u8],
        is_welcome: impl FnOnce(&Self) -> bool,
    ) -> Result<bool, UpdateError> {
        // Only a network that has been hashed has pages to go back to.
        let is_paged = held.version > 0 && !held.is_released() && update.first() != Some(&released::FORMAT);
        let Some(network) = Arc::get_mut(held).filter(|_| is_paged) else {
            let next = held.updated(update)?.filter(is_welcome);
            return Ok(next.map(|next| *held = Arc::new(next)).is_some());
        };
        let Some(update) = network.decode_update(update)? else { return Ok(false) };
        let (trust, before) = (Trust::of(network.signers(), &network.map), network.without_tables());
        network.patch(update);
        let outcome = network.verify(&trust).map(|()| is_welcome(network));
        if outcome != Ok(true) {
            *network = before.with_tables();
        }
        outcome
    }

    /// What differs from `version`, if that is the one that this was patched from, and the difference is known.
    pub fn news_since(&self, version: u64) -> Option<&News> {
        self.news.0.as_ref().filter(|news| news.since == version)
    }

    fn verify(&self, trust: &Trust) -> Result<(), UpdateError> {
        let handovers: Vec<_> = self.chain_since(0).map(|(_, link)| link.clone()).collect();
        trust.verify(&self.map, &handovers, &self.statement(), &self.endorsements).map(drop)
    }

    /// The version that `old` holds, unverified, with this one's first keys. `whole` is the update that nodes are given.
    pub fn with_released(&self, old: &released::Network, whole: &[u8]) -> Self {
        let (map, roster) = old.upgraded();
        let (version, chain, released) =
            (old.version, old.chain.clone(), Some(Bytes::copy_from_slice(whole)));
        Self { version, map, roster, chain, released, ..self.emptied() }
    }

    /// As [`Network::updated`], but unverified. For the directory's own log, whose entries are signed afterwards.
    pub fn patched(&self, update: &[u8]) -> Result<Option<Self>, UpdateError> {
        Ok(self.decode_update(update)?.map(|update| {
            let mut next = if update.0.from == 0 { self.emptied() } else { self.clone() };
            next.patch(update);
            next
        }))
    }

    fn decode_update(&self, update: &[u8]) -> Result<Option<(NodeUpdate, AnnexUpdate)>, UpdateError> {
        let (update, tail): (NodeUpdate, _) = decode_with_tail(FORMAT, update)?;
        if update.version <= self.version {
            return Ok(None);
        }
        if update.from > self.version {
            return Err(UpdateError::Gap);
        }
        Ok(Some((update, tail)))
    }

    fn patch(&mut self, (update, tail): (NodeUpdate, AnnexUpdate)) {
        if update.from == 0 {
            *self = self.emptied();
        }
        let (known, links, was_released) = (self.version, self.chain.len(), self.is_released());
        let news = changes::news((&update.map, &update.roster, &tail), (&self.map, &self.roster));
        let Self { map, roster, pages, .. } = self;
        self.changes.apply((update.map, update.roster, update.changes), (map, roster, pages));
        self.annex_changes.apply(tail, (map, roster, pages), update.from);
        self.chain.extend(update.chain.into_iter().filter(|(version, _)| *version > known));
        (self.version, self.released, self.endorsements) = (update.version, None, update.endorsements);
        self.news.0 = news.filter(|_| known > 0 && !was_released).map(|news| News {
            since: known,
            is_lasting: news.is_lasting || self.chain.len() != links,
            ..news
        });
        if was_released {
            self.page();
        }
        self.hash();
    }

    /// Whether this has a later number in the same history, or the same, and yet cannot have come from `earlier`.
    pub fn has_forked_from(&self, earlier: &Self) -> bool {
        let is_comparable = self.version >= earlier.version
            && self.map.about.last_restore() == earlier.map.about.last_restore()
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
        let blank = self.emptied();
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
        let mut next = Self { version, map, roster, changes, annex_changes, chain, ..blank };
        next.page();
        next.hash();
        next
    }

    /// The first version of `history`, whose signers take over on the operator's word alone, since too few of today's are left
    /// to hand over. Those are lost in it.
    pub fn reseated(&self, history: &History) -> Self {
        let (mut map, mut roster) = (self.map.clone(), self.roster.clone());
        map.about.reseat(history);
        let is_dropped = |key| self.signers().keys.contains(&key) && !history.signers.keys.contains(&key);
        for record in roster.nodes.values_mut().filter(|record| is_dropped(record.contact.key)) {
            record.state = NodeState::Lost;
        }
        let handover = Handover { next: history.signers.clone(), endorsements: Vec::new() };
        self.next_at(history.start, map, roster, Some(handover))
    }

    /// The last version that [`Network::reseated`] made. If there is one, only a history leads here from the first keys.
    pub fn reseated_in(&self) -> Option<u64> {
        self.chain.iter().rfind(|(_, handover)| handover.endorsements.is_empty()).map(|(version, _)| *version)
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
        statement(self.digests.map, self.digests.whole)
    }
}
