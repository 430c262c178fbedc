//! Signed networks for tests, made without a directory. Every key here can be worked out by anyone.

use std::{net::SocketAddr, sync::Arc};

use swarmpost_base::{HostId, NodeId, SigningKey, SwarmId, WallTime, hpke::OpeningKey};

use crate::{
    Contact, Duty, Handover, History, Host, Invite, Map, Network, NodeCard, NodeRecord, NodeRole, OnionKey,
    Pass, PassRecord, Placement, Roster, ShardPlan, Signers,
};

/// A network and the keys that sign it.
#[derive(Clone)]
pub struct TestNetwork {
    /// The newest version.
    pub network: Arc<Network>,
    /// Lets a worker in, with the keys and relays of the first version.
    pub invite: Invite,
    /// The signers' secret keys.
    pub directory: Vec<SigningKey>,
}

impl TestNetwork {
    /// Storage nodes are numbered from 1, swarm by swarm, and relays follow. Each node has a host of its own.
    ///
    /// Relays take each of [`Duty::ALL`] in turn.
    /// Shard `i` is in swarm `i % swarms`. Identities are [`node_key`] and onion keys are [`onion_key`].
    pub fn new(relays: u32, swarms: u32, swarm_size: u32, shards: u32) -> Self {
        let operator = key("operator", 0);
        let mut map = Map { salt: [7; 32], ..Map::default() };
        map.about.operator = Some(operator.public());
        let passes = vec![PassRecord::derive(&operator, 1)];
        let mut roster = Roster { passes, founded: true, ..Roster::default() };
        let storage = swarms * swarm_size;
        for node in (1..=storage + relays).map(NodeId) {
            let role = if node.0 <= storage { NodeRole::Storage } else { NodeRole::Relay };
            let record = node_record(node, role);
            let host = roster.hosts.entry(record.host).or_insert(Host::named(record.host.to_string()));
            host.take(&record.card(""), || Duty::ALL[map.relays.len() % Duty::ALL.len()]);
            roster.nodes_admitted = node.0;
            if let Some(duty) = host.duty {
                map.relays.insert(node, record.relay(duty));
            } else {
                map.swarms.entry(SwarmId((node.0 - 1) / swarm_size)).or_default().push(node);
            }
            map.onion_keys.insert(node, vec![OnionKey { serial: 0, key: onion_key(node).public() }]);
            roster.nodes.insert(node, record);
        }
        for shard in 0..shards {
            let swarm = SwarmId(shard % swarms);
            let members = &map.swarms[&swarm];
            map.shards.push(Placement { swarm, leader: members[(shard / swarms % swarm_size) as usize] });
            roster.shards.push(ShardPlan {
                target: members.clone(),
                holders: members.clone(),
                ..ShardPlan::default()
            });
        }
        let directory: Vec<_> = (0..3).map(|number| key("directory", number)).collect();
        let signers = Signers { epoch: 0, keys: directory.iter().map(SigningKey::public).collect() };
        let network = sign(&Network::blank(signers).next(map, roster, None), &directory);
        Self { invite: network.invite(Pass::derive(&operator, 1)), network, directory }
    }

    /// Signs a new version with whatever `edit` changes.
    pub fn change(&mut self, edit: impl FnOnce(&mut Map, &mut Roster)) -> Arc<Network> {
        let (mut map, mut roster) = (self.network.map.clone(), self.network.roster.clone());
        edit(&mut map, &mut roster);
        self.network = sign(&self.network.next(map, roster, None), &self.directory);
        self.network.clone()
    }

    /// Signs the first version of a new history, as the operator would after restoring this network at `now`.
    pub fn renew(&mut self, now: WallTime) -> Arc<Network> {
        let history = History::new(&self.network, now, [&key("operator", 0)]);
        let (mut map, roster, start) = (self.network.map.clone(), self.network.roster.clone(), history.start);
        map.about.history = Some(history);
        self.network = sign(&self.network.next_at(start, map, roster, None), &self.directory);
        self.network.clone()
    }

    /// Signs a new version in which every directory key is new.
    pub fn replace_directory(&mut self) -> Arc<Network> {
        let old = self.network.signers();
        let epoch = old.epoch + 1;
        let directory: Vec<_> = (0..3).map(|number| key("directory", epoch * 3 + number)).collect();
        let next = Signers { epoch, keys: directory.iter().map(SigningKey::public).collect() };
        let endorsements = self.directory.iter().filter_map(|key| old.endorse_handover(key, &next)).collect();
        let (map, roster) = (self.network.map.clone(), self.network.roster.clone());
        self.network =
            sign(&self.network.next(map, roster, Some(Handover { next, endorsements })), &directory);
        self.directory = directory;
        self.network.clone()
    }
}

/// A test node's identity.
pub fn node_key(node: NodeId) -> SigningKey {
    key("node", node.0)
}

/// A test node's onion key, of serial 0.
pub fn onion_key(node: NodeId) -> OpeningKey {
    OpeningKey::from_secret(*key("onion", node.0).seed())
}

/// An active node on a host of its own, with a loopback address at which nothing listens.
pub fn node_record(node: NodeId, role: NodeRole) -> NodeRecord {
    let [_, _, high, low] = node.0.to_be_bytes();
    let contact =
        Contact { key: node_key(node).public(), address: SocketAddr::from(([127, 9, high, low], 9)) };
    NodeRecord::new(&NodeCard::new(role, "", contact), HostId(node.0))
}

fn key(kind: &str, number: u32) -> SigningKey {
    SigningKey::from_seed(blake3::hash(format!("{kind} {number}").as_bytes()).into())
}

fn sign(network: &Network, directory: &[SigningKey]) -> Arc<Network> {
    let endorsements = directory.iter().skip(1).filter_map(|key| network.endorse(key)).collect();
    Arc::new(network.signed(endorsements).expect("two of three keys are a majority"))
}
