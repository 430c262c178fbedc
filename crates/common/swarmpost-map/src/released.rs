//! Reading what format 1 stored or handed out. Nothing here is ever written.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{HostId, NodeId, PublicKey, SwarmId};

use crate::changes::{Patch, Stamps};
use crate::trust::{digest, statement};
use crate::{
    About, Contact, Duty, Endorsement, Handover, Host, NodeCard, NodeRole, NodeState, OnionKey, PassRecord,
    Placement, Policy, Signers, UpdateError,
};

pub(crate) const FORMAT: u8 = 1;
const MAP_PURPOSE: &str = "swarmpost map 1";

#[derive(Deserialize)]
pub(crate) struct Card(NodeRole, String, Contact, Option<SocketAddr>);

impl Card {
    pub fn upgraded(self) -> NodeCard {
        let Self(role, host, contact, public_address) = self;
        NodeCard { public_address, ..NodeCard::new(role, host, contact) }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Map {
    version: u64,
    salt: [u8; 32],
    shards: Vec<Placement>,
    swarms: BTreeMap<SwarmId, Vec<NodeId>>,
    relays: BTreeMap<NodeId, Relay>,
    onion_keys: BTreeMap<NodeId, Vec<OnionKey>>,
}

type Relay = (HostId, Contact);
type NodeRecord = (Contact, HostId, NodeRole, NodeState);
/// The target, the holders and the configuration's index.
type ShardPlan = (Vec<NodeId>, Vec<NodeId>, u64);
/// The policy, the passes, and whether the network is founded.
type Settings = (Policy, Vec<PassRecord>, bool);
/// Of shards, swarms, relays, onion keys, nodes and plans.
type Changes = (Stamps<u32>, Stamps<SwarmId>, Stamps<NodeId>, Stamps<NodeId>, Stamps<NodeId>, Stamps<u32>);

#[derive(Deserialize)]
struct Update {
    from: u64,
    version: u64,
    map_version: u64,
    salt: Option<[u8; 32]>,
    shards: Patch<u32, Placement>,
    swarms: Patch<SwarmId, Vec<NodeId>>,
    relays: Patch<NodeId, Relay>,
    onion_keys: Patch<NodeId, Vec<OnionKey>>,
    nodes: Patch<NodeId, NodeRecord>,
    plans: Patch<u32, ShardPlan>,
    settings: Settings,
    changes: Changes,
    chain: Vec<(u64, Handover)>,
    endorsements: Vec<Endorsement>,
}

/// A network of format 1, which [`crate::Network::with_released`] converts.
#[derive(Clone, Default)]
pub struct Network {
    pub(crate) version: u64,
    pub(crate) chain: Vec<(u64, Handover)>,
    map: Map,
    nodes: BTreeMap<NodeId, NodeRecord>,
    plans: Vec<ShardPlan>,
    settings: Settings,
    operator: Option<PublicKey>,
    /// As the last update had them, which for a whole one is all.
    changes: Changes,
    endorsements: Vec<Endorsement>,
}

impl Network {
    /// Applies an update without verifying it. Returns whether it was newer.
    pub fn patch(&mut self, bytes: &[u8]) -> Result<bool, UpdateError> {
        let ((format, update), rest): ((u8, Update), _) = codec::decode_prefix(bytes)?;
        if format != FORMAT {
            return Err(DecodeError::Version { found: format, supported: FORMAT }.into());
        }
        let known = self.version;
        if update.version <= known {
            return Ok(false);
        }
        if update.from > known {
            return Err(UpdateError::Gap);
        }
        // A replaced operator's key follows the update.
        self.operator = (!rest.is_empty()).then(|| codec::decode(rest).map(PublicKey)).transpose()?;
        (self.version, self.map.version) = (update.version, update.map_version);
        self.map.salt = update.salt.unwrap_or(self.map.salt);
        update.shards.apply(&mut self.map.shards);
        update.swarms.apply(&mut self.map.swarms);
        update.relays.apply(&mut self.map.relays);
        update.onion_keys.apply(&mut self.map.onion_keys);
        update.nodes.apply(&mut self.nodes);
        update.plans.apply(&mut self.plans);
        self.chain.extend(update.chain.into_iter().filter(|(version, _)| *version > known));
        (self.settings, self.changes, self.endorsements) =
            (update.settings, update.changes, update.endorsements);
        Ok(true)
    }

    /// The network in a whole update, if it is newer than `held`.
    pub(crate) fn verified(whole: &[u8], trusted: &Signers, held: u64) -> Result<Option<Self>, UpdateError> {
        let mut network = Self::default();
        if !network.patch(whole)? || network.version <= held {
            return Ok(None);
        }
        let Self { version, chain, map, nodes, plans, settings, operator, changes, endorsements } = &network;
        let mut rest = codec::encode(&(version, nodes, plans, settings, changes, chain));
        rest.extend(operator.iter().flat_map(|key| key.0));
        let statement = statement(digest(map), blake3::hash(&rest).into());
        let handovers: Vec<_> = chain.iter().map(|(_, link)| link.clone()).collect();
        match trusted.follow(&handovers)?.majority_signed(MAP_PURPOSE, &statement, endorsements) {
            true => Ok(Some(network)),
            false => Err(UpdateError::Unsigned),
        }
    }

    /// Only the directory's log knew hosts' names and departed keys, so it adds those.
    pub(crate) fn upgraded(&self) -> (crate::Map, crate::Roster) {
        let relays = self.nodes.values().filter(|(_, _, role, _)| *role == NodeRole::Relay);
        let duties = guard_duties(relays.map(|(_, host, ..)| *host));
        let (policy, passes, founded) = self.settings.clone();
        let nodes_admitted = self.changes.4.last_key().map_or(0, |node| node.0);
        let mut roster = crate::Roster { policy, passes, founded, nodes_admitted, ..Default::default() };
        for (&node, &(contact, id, role, state)) in &self.nodes {
            let host =
                roster.hosts.entry(id).or_insert_with(|| Host::named(format!("{}{id}", Host::NAMELESS)));
            host.role = host.role.or((role != NodeRole::Directory).then_some(role));
            host.duty = duties.get(&id).copied();
            let public = self.map.relays.get(&node).map(|(_, public)| public.address);
            let public_address = public.filter(|address| *address != contact.address);
            let card = NodeCard { public_address, ..NodeCard::new(role, "", contact) };
            roster.nodes.insert(node, crate::NodeRecord { state, ..crate::NodeRecord::new(&card, id) });
        }
        let plan = |(target, holders, config_index)| crate::ShardPlan {
            target,
            holders,
            config_index,
            ..Default::default()
        };
        roster.shards = self.plans.iter().cloned().map(plan).collect();
        (self.map.clone().upgraded(&duties, self.operator), roster)
    }
}

impl Map {
    fn upgraded(self, duties: &BTreeMap<HostId, Duty>, operator: Option<PublicKey>) -> crate::Map {
        let Self { version, salt, shards, swarms, relays, onion_keys } = self;
        let relay =
            |(node, (host, contact))| Some((node, crate::Relay::new(host, *duties.get(&host)?, contact)));
        let (about, relays) =
            (About { operator, ..About::default() }, relays.into_iter().filter_map(relay).collect());
        crate::Map { version, salt, about, shards, swarms, relays, onion_keys, annex: Default::default() }
    }
}

/// A worker's stored keys and map.
pub(crate) fn worker_map(stored: &[u8]) -> Result<(Signers, Option<crate::Map>), DecodeError> {
    let (signers, map): (_, Option<Map>) = codec::decode_versioned(FORMAT, stored)?;
    let upgraded = |map: Map| {
        let duties = guard_duties(map.relays.values().map(|(host, _)| *host));
        map.upgraded(&duties, None)
    };
    Ok((signers, map.map(upgraded)))
}

/// Every relay of format 1 has met workers, so none can be a middle.
fn guard_duties(hosts: impl Iterator<Item = HostId>) -> BTreeMap<HostId, Duty> {
    hosts.collect::<BTreeSet<_>>().into_iter().zip(Duty::GUARDS.into_iter().cycle()).collect()
}
