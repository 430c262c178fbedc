//! Taking nodes off the roster: in good order, or at once.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::NodeId;
use swarmpost_base::limits::{RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_map::{DIRECTORY_NODES_MIN, Departure, Duty, NodeRole, NodeState, Roster, Signers};

use crate::admin::NOT_WORKING_YET;
use crate::disks::Disks;
use crate::founding::DUTY_HOSTS_MIN;
use crate::status::some;
use crate::{fleet::Fleet, moves, planner, reach, state::Draft};

impl Draft {
    pub fn retire(&mut self, nodes: &[NodeId], fleet: &Fleet) -> Result<(), String> {
        let nodes = self.still_here(nodes)?;
        for &node in &nodes {
            let record = self.record(node)?;
            if record.state == NodeState::Active {
                record.state = NodeState::Retiring;
            }
            self.ledger.leaving.insert(node);
        }
        let roster = &self.roster;
        let has_role = |role| move |node: NodeId| roster.nodes[&node].role == role;
        let directory = roster
            .with_role(NodeRole::Directory)
            .filter(|(_, record)| record.state == NodeState::Active)
            .count();
        if nodes.iter().copied().any(has_role(NodeRole::Directory)) && directory < DIRECTORY_NODES_MIN {
            return Err(too_few(directory, "directory nodes", DIRECTORY_NODES_MIN));
        }
        if !roster.founded {
            return Ok(());
        }
        let runs = |node: &NodeId| has_role(NodeRole::Directory)(*node) && fleet.is_up(*node);
        let running =
            roster.nodes.keys().filter(|node| runs(node) && !self.ledger.leaving.contains(node)).count();
        if nodes.iter().any(runs) && running < DIRECTORY_NODES_MIN {
            let refusal = too_few(running, "directory nodes running", DIRECTORY_NODES_MIN);
            let absent = roster.with_role(NodeRole::Directory).map(|(node, _)| node);
            let absent = absent.filter(|node| !runs(node) && !self.ledger.leaving.contains(node));
            return Err(naming_starters(refusal, absent.collect()));
        }
        check_hosts(self, fleet, &nodes, has_role(NodeRole::Relay), RELAY_HOSTS_MIN, "relays")?;
        for duty in Duty::ALL {
            let has_duty = |node| roster.duty(node) == Some(duty);
            check_hosts(self, fleet, &nodes, has_duty, DUTY_HOSTS_MIN, &format!("{duty}s"))?;
        }
        check_hosts(self, fleet, &nodes, has_role(NodeRole::Storage), SWARM_MEMBERS_MIN, "storage nodes")?;
        match nodes.iter().any(|&node| has_role(NodeRole::Storage)(node) && fleet.is_up(node)) {
            true => self.check_room(fleet),
            false => Ok(()),
        }
    }

    /// Whether the nodes that stay can hold what the next plan would give them.
    fn check_room(&self, fleet: &Fleet) -> Result<(), String> {
        let weights = self.weights(fleet);
        let layout = planner::plan(&self.ledger.layout, &self.candidates(fleet), &weights);
        let disks = Disks::of(&self.roster, fleet);
        let (mut incoming, mut by_disk) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::<NodeId, u64>::new());
        for ((plan, swarm), weight) in self.roster.shards.iter().zip(&layout.shards).zip(&weights) {
            for &member in layout.swarms[swarm].iter().filter(|member| !plan.holders.contains(member)) {
                *incoming.entry(member).or_default() += weight.bytes;
                *by_disk.entry(disks.name(member)).or_default() += weight.bytes;
            }
        }
        incoming.retain(|&node, _| {
            fleet.is_up(node) && !moves::has_room(fleet, node, by_disk[&disks.name(node)])
        });
        match incoming.values().max() {
            None => Ok(()),
            Some(bytes) => Err(format!(
                "there is no room on {} for the mail that would move there, up to {} MB each; add space or nodes first",
                some(incoming.keys()),
                bytes.div_ceil(1_000_000)
            )),
        }
    }

    pub fn cancel_retire(&mut self, node: NodeId) -> Result<(), String> {
        let record = self.record(node)?;
        if record.state == NodeState::Retiring {
            record.state = NodeState::Active;
        }
        self.ledger.leaving.remove(&node);
        self.roster.forget_leaver(node);
        Ok(())
    }

    /// Its copies count as bad disks from now on, and are made again as a lost node's are.
    pub fn evict(&mut self, nodes: &[NodeId], signers: &Signers, fleet: &Fleet) -> Result<(), String> {
        let signing = |roster: &Roster| {
            let signing =
                roster.nodes.iter().filter(|(_, record)| signers.keys.contains(&record.contact.key));
            signing.map(|(&node, _)| node).partition::<Vec<_>, _>(|&node| fleet.is_up(node))
        };
        let (running_before, _) = signing(&self.roster);
        for node in self.still_here(nodes)? {
            self.remove(node, Departure::Evicted);
        }
        // One that is away may never return, and then the directory could not even replace it.
        let (running, away) = signing(&self.roster);
        let remedy = if running.len() + away.len() < signers.majority() {
            "admit replacements first".to_owned()
        } else if running.len() < signers.majority().min(running_before.len()) {
            format!("start {}, or admit replacements first", some(away))
        } else {
            return Ok(());
        };
        Err(format!("too few directory nodes would be left to sign any map; {remedy}"))
    }

    pub fn remove(&mut self, node: NodeId, departure: Departure) {
        if let Some(record) = self.roster.nodes.remove(&node) {
            self.roster.bar(record.contact.key, departure);
        }
        self.ledger.leaving.remove(&node);
        self.roster.set_handing_over(node, false);
        self.map.relays.remove(&node);
        self.map.onion_keys.remove(&node);
    }

    /// Passes over those that have left already.
    fn still_here(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>, String> {
        match nodes.iter().find(|node| !(1..=self.roster.nodes_admitted).contains(&node.0)) {
            Some(node) => Err(format!("there is no node {node}")),
            None => Ok(nodes.iter().copied().filter(|node| self.roster.nodes.contains_key(node)).collect()),
        }
    }
}

/// Refuses to leave fewer than `least` hosts of one kind. A node that runs may give way only to nodes that run, and that onions can pass.
fn check_hosts(
    Draft { map, roster, .. }: &Draft,
    fleet: &Fleet,
    leavers: &[NodeId],
    is_of_kind: impl Fn(NodeId) -> bool,
    least: usize,
    kind: &str,
) -> Result<(), String> {
    let leavers: Vec<_> = leavers.iter().copied().filter(|&node| is_of_kind(node)).collect();
    let must_run = leavers.iter().any(|&node| fleet.is_up(node));
    let staying =
        roster.nodes.iter().filter(|(node, record)| record.state == NodeState::Active && is_of_kind(**node));
    let cut_off = &reach::cut_off(map, roster, fleet) | &reach::unreached_spares(map, roster, fleet);
    let works = |node| fleet.is_up(node) && !cut_off.contains(&node);
    let hosts: BTreeSet<_> = staying
        .clone()
        .filter(|(node, _)| !must_run || works(**node))
        .map(|(_, record)| record.host)
        .collect();
    if leavers.is_empty() || hosts.len() >= least {
        return Ok(());
    }
    let what = format!("hosts with {kind}{}", if must_run { " running" } else { "" });
    let starters = staying
        .filter(|(node, record)| !hosts.contains(&record.host) && fleet.up_for(**node) < reach::LINKED_BY);
    Err(naming_starters(too_few(hosts.len(), &what, least), starters.map(|(&node, _)| node).collect()))
}

/// A node that is off looks like one that is starting, so whoever asked decides how long to wait for it.
fn naming_starters(refusal: String, starters: Vec<NodeId>) -> String {
    if starters.is_empty() { refusal } else { format!("{refusal}. {NOT_WORKING_YET}: {}", some(starters)) }
}

fn too_few(left: usize, what: &str, least: usize) -> String {
    format!(
        "that would leave {left} {what}, and a network needs {least}; admit a replacement first, and start it"
    )
}
