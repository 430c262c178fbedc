//! The nodes of a run, those that join later included.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use swarmpost_base::SigningKey;
use swarmpost_map::{Genesis, NodeRole};

use super::Seed;
use crate::scenario::{FleetSpec, Span};

/// The directory's nodes, then the service nodes, then each join's.
pub struct Fleet {
    pub nodes: Vec<PlannedNode>,
    /// How many of them run from the start.
    pub founders: usize,
    pub shards: u32,
    pub retention: Option<Duration>,
    pub replace_after: Option<Duration>,
    seed: Seed,
    hosts: usize,
    nodes_per_host: usize,
}

pub struct PlannedNode {
    /// Names its folder and its lines in the history.
    pub name: String,
    pub role: NodeRole,
    pub host: usize,
    pub site: Option<usize>,
    pub key: SigningKey,
}

impl Fleet {
    pub(super) fn new(spec: &FleetSpec, seed: Seed) -> Self {
        let mut random = seed.random("policy", 0);
        let mut draw = |span: Option<Span>| span.map(|span| Duration::from_secs_f64(span.draw(&mut random)));
        let mut fleet = Self {
            nodes: Vec::new(),
            founders: 0,
            shards: 0,
            retention: draw(spec.retention),
            replace_after: draw(spec.replace_after),
            seed,
            hosts: spec.hosts() + spec.directory_nodes,
            nodes_per_host: spec.nodes.div_ceil(spec.hosts()),
        };
        for place in 0..spec.directory_nodes {
            fleet.add(NodeRole::Directory, spec.hosts() + place);
        }
        for place in 0..spec.nodes {
            let host = place % spec.hosts();
            fleet.add(if host < spec.relay_hosts() { NodeRole::Relay } else { NodeRole::Storage }, host);
        }
        for place in 0..spec.added_relay_hosts() * fleet.nodes_per_host {
            fleet.add(NodeRole::Relay, fleet.hosts + place % spec.added_relay_hosts());
        }
        (fleet.hosts, fleet.founders) = (fleet.hosts + spec.added_relay_hosts(), fleet.nodes.len());
        spec.sites.into_iter().for_each(|sites| fleet.deal_sites(sites));
        fleet.shards = spec.shards.unwrap_or(Genesis::shards_for(fleet.with_role(NodeRole::Storage).count()));
        fleet
    }

    /// Directory hosts go to the sites in turn, and the others in blocks, of which the first are the longer.
    fn deal_sites(&mut self, sites: usize) {
        for role in [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage] {
            let hosts: BTreeSet<_> = self.with_role(role).map(|node| self.nodes[node].host).collect();
            let mut dealt: Vec<_> = (0..sites).cycle().take(hosts.len()).collect();
            if role != NodeRole::Directory {
                dealt.sort_unstable();
            }
            let dealt: BTreeMap<_, _> = hosts.into_iter().zip(dealt).collect();
            for node in self.nodes.iter_mut().filter(|node| node.role == role) {
                node.site = Some(dealt[&node.host]);
            }
        }
    }

    /// Plans `count` more storage nodes, on new hosts that hold as many as the others.
    pub(super) fn grow(&mut self, count: usize, site: Option<usize>) -> Range<usize> {
        let (first, new_hosts) = (self.nodes.len(), count.div_ceil(self.nodes_per_host));
        for place in 0..count {
            self.add(NodeRole::Storage, self.hosts + place % new_hosts);
        }
        self.nodes[first..].iter_mut().for_each(|node| node.site = site);
        self.hosts += new_hosts;
        first..self.nodes.len()
    }

    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(move |&node| self.nodes[node].role == role)
    }

    fn add(&mut self, role: NodeRole, host: usize) {
        let node = self.nodes.len();
        self.nodes.push(PlannedNode {
            name: format!("n{}", node + 1),
            role,
            host,
            site: None,
            key: self.seed.key("node", node),
        });
    }
}
