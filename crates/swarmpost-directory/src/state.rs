//! What the directory's log holds: the network, and the records that only the directory needs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId, PublicKey, codec};
use swarmpost_map::{Genesis, Handover, Map, Network, NodeRole, NodeState, Roster, Signers, UpdateError};

use crate::planner::Layout;

const VERSION: u8 = 1;

/// The version that every directory node works out from the network file. It is never signed.
pub(crate) const GENESIS_VERSION: u64 = 1;

/// The directory's state as of some entry.
#[derive(Clone)]
pub(crate) struct State {
    /// Committed, but without signatures.
    pub network: Network,
    pub ledger: Ledger,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub shard_count: u32,
    pub nodes_admitted: u32,
    /// Never forgotten, so that a relay's host can never come back as a storage host.
    pub hosts: BTreeMap<String, Host>,
    pub public_addresses: BTreeMap<NodeId, SocketAddr>,
    /// Retiring, whether or not they are also lost.
    pub leaving: BTreeSet<NodeId>,
    pub departed: BTreeSet<PublicKey>,
    pub last_pass_epoch: u32,
    pub layout: Layout,
    /// The members that the directory's own group works towards.
    pub directory: Vec<NodeId>,
    /// The keys that today's signers are asked to hand over to.
    pub next_signers: Option<Signers>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Host {
    pub id: HostId,
    /// `None` while it has had only directory nodes, which may share a host with either kind.
    pub role: Option<NodeRole>,
}

/// The next state, while the leader edits it.
#[derive(Clone)]
pub(crate) struct Draft {
    pub map: Map,
    pub roster: Roster,
    pub ledger: Ledger,
    pub handover: Option<Handover>,
    pub operator: Option<PublicKey>,
}

/// An entry or a snapshot. The leader has decided everything, so applying one decides nothing.
#[derive(Serialize, Deserialize)]
struct Record {
    network: Bytes,
    /// `None` if it is unchanged.
    ledger: Option<Ledger>,
}

impl State {
    pub fn genesis(genesis: &Genesis) -> Result<Self, String> {
        let blank = Self { network: Network::blank(genesis.signers()), ledger: Ledger::default() };
        let mut draft = blank.draft();
        draft.map.salt = genesis.salt;
        draft.roster.policy = genesis.policy.clone();
        draft.roster.passes.push(genesis.pass);
        draft.ledger.last_pass_epoch = genesis.pass.epoch;
        draft.ledger.shard_count = genesis.shard_count;
        draft.admit(&genesis.nodes)?;
        draft.ledger.directory = draft.roster.with_role(NodeRole::Directory).map(|(node, _)| node).collect();
        Ok(Self { network: blank.network.next(draft.map, draft.roster, None), ledger: draft.ledger })
    }

    pub fn draft(&self) -> Draft {
        let Network { map, roster, .. } = &self.network;
        let (ledger, operator) = (self.ledger.clone(), self.network.operator());
        Draft { map: map.clone(), roster: roster.clone(), ledger, handover: None, operator }
    }

    /// The entry that turns this state into `draft`, unless there is nothing to record.
    pub fn entry_for(&self, draft: Draft) -> Option<Bytes> {
        let Draft { map, roster, ledger, handover, operator } = draft;
        let ledger = (ledger != self.ledger).then_some(ledger);
        let same = ledger.is_none()
            && handover.is_none()
            && operator == self.network.operator()
            && map == self.network.map
            && roster == self.network.roster;
        // Nodes can enrol only from a signed version, so the first leader always makes one.
        (!same || self.network.version == GENESIS_VERSION).then(|| {
            let next = self.network.next(map, roster, handover).with_operator(operator);
            let network = next.update_for_node(self.network.version);
            codec::encode_versioned(VERSION, &Record { network, ledger }).into()
        })
    }

    /// The entry that takes over `signed`, if that is newer than the whole log, as it can be after too many bad disks.
    ///
    /// The fleet already holds that version, so the next one must follow from it. What only the ledger held is made up.
    pub fn entry_to_catch_up(&self, signed: &Network) -> Option<Bytes> {
        if signed.version <= self.network.version {
            return None;
        }
        let (Network { map, roster, .. }, mut ledger) = (signed, self.ledger.clone());
        let gone = self.network.roster.nodes.iter().filter(|(node, _)| !roster.nodes.contains_key(node));
        ledger.departed.extend(gone.map(|(_, record)| record.contact.key));
        ledger
            .leaving
            .retain(|node| roster.nodes.get(node).is_some_and(|record| record.state != NodeState::Active));
        let known_hosts: BTreeSet<_> = ledger.hosts.values().map(|host| host.id).collect();
        for (&node, record) in &roster.nodes {
            if !known_hosts.contains(&record.host) {
                let host = ledger
                    .hosts
                    .entry(format!("recovered:{}", record.host))
                    .or_insert(Host { id: record.host, role: None });
                host.role = host.role.or(Some(record.role).filter(|role| *role != NodeRole::Directory));
            }
            ledger.leaving.extend((record.state == NodeState::Retiring).then_some(node));
        }
        ledger.nodes_admitted = ledger.nodes_admitted.max(signed.last_node().0);
        ledger.public_addresses.extend(map.relays.iter().map(|(&node, relay)| (node, relay.contact.address)));
        ledger.last_pass_epoch =
            roster.passes.iter().map(|pass| pass.epoch).fold(ledger.last_pass_epoch, u32::max);
        ledger.layout = Layout::nearest(signed, ledger.layout.swarms_formed);
        ledger.next_signers = None;
        let record = Record { network: signed.update_for_node(self.network.version), ledger: Some(ledger) };
        Some(codec::encode_versioned(VERSION, &record).into())
    }

    pub fn snapshot(&self) -> Bytes {
        let record = Record { network: self.network.update_for_node(0), ledger: Some(self.ledger.clone()) };
        codec::encode_versioned(VERSION, &record).into()
    }

    /// Applies an entry or a snapshot. One that is no newer changes nothing.
    pub fn apply(&mut self, record: &[u8]) -> Result<(), UpdateError> {
        let Record { network, ledger } = codec::decode_versioned(VERSION, record)?;
        if let Some(network) = self.network.patched(&network)? {
            self.network = network;
            if let Some(ledger) = ledger {
                self.ledger = ledger;
            }
        }
        Ok(())
    }
}
