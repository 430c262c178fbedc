//! Where each shard was throughout a run, and the lines of the history that follow from that.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use swarmpost_base::{NodeId, PublicKey, ShardId, limits::ACK_COPIES_MIN};
use swarmpost_map::{Network, NodeState};

use super::protocol::Outage;

/// Every version of the network that was seen, with when.
pub struct Timeline {
    versions: Vec<(f64, Arc<Network>)>,
    /// Each node's place in the plan.
    planned: HashMap<NodeId, usize>,
}

/// Shards, and from when to when.
pub type Windows = Vec<(Vec<ShardId>, f64, f64)>;

impl Timeline {
    /// `keys` are the planned nodes', in order. Versions from before the shards were created are left out.
    pub fn new(
        mut versions: Vec<(f64, Arc<Network>)>,
        keys: impl Iterator<Item = PublicKey>,
    ) -> Option<Self> {
        versions.retain(|(_, network)| network.roster.founded);
        let places: HashMap<_, _> = keys.zip(0..).collect();
        let records = versions.iter().flat_map(|(_, network)| &network.roster.nodes);
        let planned =
            records.filter_map(|(&id, record)| Some((id, *places.get(&record.contact.key)?))).collect();
        (!versions.is_empty()).then_some(Self { versions, planned })
    }

    pub fn at(&self, time: f64) -> &Network {
        &self.versions[self.versions.partition_point(|(seen, _)| *seen <= time).saturating_sub(1)].1
    }

    pub fn planned(&self, node: NodeId) -> Option<usize> {
        self.planned.get(&node).copied()
    }

    /// Every node that had held `shard` by `time`, or was being given it.
    pub fn holders(&self, shard: ShardId, time: f64) -> BTreeSet<NodeId> {
        let seen = self.versions.partition_point(|(seen, _)| *seen <= time).max(1);
        self.versions[..seen]
            .iter()
            .flat_map(|(_, network)| swarms(network, shard))
            .flatten()
            .copied()
            .collect()
    }

    /// When each shard was changing members.
    pub fn moving(&self, end: f64) -> Windows {
        self.windows(Vec::new(), end, |network, _| {
            shards(network).filter(|&shard| is_moving(network, shard)).collect()
        })
    }

    /// When too few of a shard's members could work together. A moving shard counts only if that is so at both ends.
    pub fn unreachable(&self, outages: &[Outage], end: f64) -> Windows {
        let edges = outages.iter().flat_map(|outage| [outage.start, outage.end]).collect();
        self.windows(edges, end, |network, time| {
            let mut troubles = HashMap::<usize, BTreeSet<Option<usize>>>::new();
            for outage in outages.iter().filter(|outage| (outage.start..outage.end).contains(&time)) {
                troubles.entry(outage.node).or_default().insert(outage.partition);
            }
            let has_quorum = |members: &[NodeId]| {
                let troubles =
                    members.iter().map(|&member| self.planned(member).and_then(|node| troubles.get(&node)));
                // Two working members reach each other if the same partitions hold both.
                let mut sides: Vec<_> =
                    troubles.filter(|troubles| !troubles.is_some_and(|set| set.contains(&None))).collect();
                sides.sort();
                sides.chunk_by(PartialEq::eq).any(|side| side.len() >= ACK_COPIES_MIN)
            };
            shards(network).filter(|&shard| !swarms(network, shard).into_iter().any(has_quorum)).collect()
        })
    }

    /// How retirements went, and how the swarms stood at the end.
    pub fn remarks(&self) -> Vec<String> {
        let (mut retiring, mut waits) = (BTreeMap::new(), Vec::new());
        for (seen, network) in &self.versions {
            let nodes = &network.roster.nodes;
            for (&node, _) in nodes.iter().filter(|(_, record)| record.state == NodeState::Retiring) {
                retiring.entry(node).or_insert(seen);
            }
            waits.extend(
                retiring.extract_if(.., |node, _| !nodes.contains_key(node)).map(|(_, since)| seen - since),
            );
        }
        let last = self.at(f64::INFINITY);
        let mut shares = BTreeMap::new();
        last.map.shards.iter().for_each(|placement| *shares.entry(placement.swarm).or_insert(0) += 1);
        let sizes: BTreeSet<_> = shards(last).map(|shard| last.map.members(shard).len()).collect();
        let mut remarks = vec![format!(
            "at the end, {} swarms of {sizes:?} members; the largest share of shards is {:.2} times the mean; {} shards were moving",
            shares.len(),
            shares
                .values()
                .max()
                .map_or(0.0, |most| (most * shares.len()) as f64 / last.map.shards.len() as f64),
            shards(last).filter(|&shard| is_moving(last, shard)).count(),
        )];
        if !(waits.is_empty() && retiring.is_empty()) {
            let slowest = waits.iter().copied().fold(0.0, f64::max);
            remarks.push(format!("retirements took up to {slowest:.1} s; {} had not ended", retiring.len()));
        }
        remarks
    }

    /// The stretches for which `select` names each shard. Its answer may change only at `edges` and new versions.
    fn windows(
        &self,
        mut edges: Vec<f64>,
        end: f64,
        select: impl Fn(&Network, f64) -> BTreeSet<ShardId>,
    ) -> Windows {
        edges.extend(self.versions.iter().map(|(seen, _)| *seen));
        edges.retain(|&edge| edge < end);
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let (mut open, mut windows) = (BTreeMap::<ShardId, f64>::new(), Windows::new());
        let selections = edges.iter().map(|&edge| (edge, select(self.at(edge), edge)));
        for (edge, selected) in selections.chain([(end, BTreeSet::new())]) {
            for (shard, start) in open.extract_if(.., |shard, _| !selected.contains(shard)) {
                match windows.last_mut() {
                    Some((shards, from, to)) if (*from, *to) == (start, edge) => shards.push(shard),
                    _ => windows.push((vec![shard], start, edge)),
                }
            }
            selected.into_iter().for_each(|shard| _ = open.entry(shard).or_insert(edge));
        }
        windows
    }
}

pub fn shards(network: &Network) -> impl Iterator<Item = ShardId> + use<> {
    (0..network.roster.shards.len() as u32).map(ShardId)
}

pub fn is_moving(network: &Network, shard: ShardId) -> bool {
    let plan = &network.roster.shards[shard.0 as usize];
    plan.target.len() != plan.holders.len() || plan.target.iter().any(|node| !plan.holders.contains(node))
}

/// Where `shard` is, where it is going, and where workers look for it. They differ only during a move.
pub fn swarms(network: &Network, shard: ShardId) -> [&[NodeId]; 3] {
    let plan = &network.roster.shards[shard.0 as usize];
    [&plan.holders, &plan.target, network.map.members(shard)]
}

#[cfg(test)]
mod tests {
    use swarmpost_map::testing::TestNetwork;

    use super::*;

    /// One swarm of five with two shards, and its members' places in the plan.
    fn timeline() -> (Timeline, Vec<usize>) {
        let network = Arc::new(Network::clone(&TestNetwork::new(4, 1, 5, 2).network));
        let keys: Vec<_> = network.roster.nodes.values().map(|record| record.contact.key).collect();
        let timeline = Timeline::new(vec![(0.0, network.clone())], keys.into_iter()).unwrap();
        let members =
            network.map.members(ShardId(0)).iter().map(|&member| timeline.planned(member).unwrap()).collect();
        (timeline, members)
    }

    #[test]
    fn a_swarm_is_unreachable_only_while_three_of_five_are_out_together() {
        let (timeline, members) = timeline();
        let out = |member: usize, start, end| Outage { node: members[member], start, end, partition: None };
        let outages = [out(0, 1.0, 9.0), out(1, 2.0, f64::INFINITY), out(2, 4.0, 6.0), out(3, 5.0, 7.0)];
        assert_eq!(timeline.unreachable(&outages, 20.0), [(vec![ShardId(0), ShardId(1)], 4.0, 7.0)]);
    }

    #[test]
    fn three_members_inside_one_partition_are_still_a_quorum() {
        let (timeline, members) = timeline();
        let inside =
            |member: usize| Outage { node: members[member], start: 1.0, end: 9.0, partition: Some(0) };
        let mut outages = vec![inside(0), inside(1), inside(2)];
        assert_eq!(timeline.unreachable(&outages, 20.0), []);
        outages.push(Outage { node: members[0], start: 3.0, end: 4.0, partition: None });
        assert_eq!(timeline.unreachable(&outages, 20.0), [(vec![ShardId(0), ShardId(1)], 3.0, 4.0)]);
    }
}
