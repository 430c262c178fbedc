//! Replaying the entries of format 1, which kept in the ledger much that the roster now holds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use serde::Deserialize;
use swarmpost_base::{HostId, NodeId, PublicKey, codec};
use swarmpost_map::{Departure, Host, Network, NodeRole, Roster, Signers, UpdateError, released};

use crate::planner::Layout;

pub(crate) const VERSION: u8 = 1;

#[derive(Clone, Default)]
pub(crate) struct State {
    network: released::Network,
    ledger: Ledger,
}

#[derive(Clone, Default, Deserialize)]
struct Ledger {
    shard_count: u32,
    nodes_admitted: u32,
    hosts: BTreeMap<String, (HostId, Option<NodeRole>)>,
    public_addresses: BTreeMap<NodeId, SocketAddr>,
    leaving: BTreeSet<NodeId>,
    departed: BTreeSet<PublicKey>,
    _last_pass_epoch: u32,
    layout: Layout,
    directory: Vec<NodeId>,
    next_signers: Option<Signers>,
}

impl State {
    /// Applies an entry or a snapshot, and returns the ledger in today's form.
    pub fn apply(&mut self, record: &[u8]) -> Result<crate::state::Ledger, UpdateError> {
        let (network, ledger): (Bytes, Option<Ledger>) = codec::decode_versioned(VERSION, record)?;
        if let (true, Some(ledger)) = (self.network.patch(&network)?, ledger) {
            self.ledger = ledger;
        }
        let Ledger { shard_count, leaving, layout, directory, next_signers, .. } = self.ledger.clone();
        Ok(crate::state::Ledger { shard_count, leaving, layout, directory, next_signers })
    }

    /// Takes a map that the fleet holds. Returns whether it is newer than the log.
    pub fn catch_up(&mut self, whole: &[u8]) -> Result<bool, UpdateError> {
        self.network.patch(whole)
    }

    /// The network in today's form, to take the place of `before`.
    pub fn upgraded(&self, before: &Network) -> Network {
        let mut network = before.with_released(&self.network, &[]);
        network.map.about.operator = network.operator().or(before.operator());
        let (roster, ledger) = (&mut network.roster, &self.ledger);
        roster.nodes_admitted = roster.nodes_admitted.max(ledger.nodes_admitted);
        ledger.departed.iter().for_each(|&key| roster.bar(key, Departure::Retired));
        for (name, &(id, role)) in &ledger.hosts {
            let host = roster.hosts.entry(id).or_insert_with(|| Host::named(name));
            (host.name, host.role) = (name.clone(), host.role.or(role));
            // Its relays have all left, but they met workers.
            host.duty = host.duty.or((role == Some(NodeRole::Relay)).then_some(swarmpost_map::Duty::Read));
        }
        for (node, record) in &mut roster.nodes {
            record.public_address = record.public_address.or(ledger.public_addresses.get(node).copied());
            let host = roster.hosts.get_mut(&record.host).expect("each node's host is listed");
            host.take(&record.card(""), || swarmpost_map::Duty::Read);
        }
        fold_host_names(roster);
        network
    }
}

/// Storage hosts whose names differ only by letter case become one, so that no swarm counts them twice.
fn fold_host_names(roster: &mut Roster) {
    let mut first = BTreeMap::new();
    for record in roster.nodes.values_mut().filter(|record| record.role == NodeRole::Storage) {
        record.host =
            *first.entry(roster.hosts[&record.host].name.to_ascii_lowercase()).or_insert(record.host);
    }
}
