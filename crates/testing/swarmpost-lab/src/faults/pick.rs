//! Turns a fault's target into nodes.
//!
//! Every machine picks for itself, and all must agree. So a pick depends only on the plan, the signed network and the
//! earlier picks, and each is a seeded ranking from which the first few are taken.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use swarmpost_base::{
    NodeId, PublicKey, Random, ShardId,
    limits::{CRASHES_TOLERATED, RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN},
};
use swarmpost_map::{DIRECTORY_NODES_MIN, Duty, Network, NodeRole};

use crate::{
    checker::timeline::{is_moving, shards, swarms},
    plan::{Plan, Strike},
    scenario::{FaultAction, Target},
};

/// Places in the plan.
type Nodes = Vec<usize>;

/// How the fleet stands at the moment of a pick.
pub struct View<'a> {
    pub network: &'a Network,
    /// Busiest first.
    pub guards: &'a [NodeId],
    /// The node that says it leads a shard, where that can be seen.
    pub leader_of: &'a dyn Fn(ShardId) -> Option<usize>,
    /// Whether a node that lost data is known to hold these shards in full again.
    pub is_repaired: &'a dyn Fn(usize, &[ShardId]) -> bool,
    /// The members of the previous fault's swarm.
    pub previous_swarm: Option<&'a [usize]>,
}

#[derive(Clone, Debug, Default)]
pub struct Pick {
    pub nodes: Vec<usize>,
    /// The nodes that were spared, and why.
    pub skips: Vec<(usize, &'static str)>,
    /// The members of the swarm that it hit, if it hit one.
    pub swarm: Option<Vec<usize>>,
}

/// What earlier faults have done to each planned node, by the schedule.
pub struct Ledger {
    entries: Vec<Entry>,
    places: HashMap<PublicKey, usize>,
}

struct Entry {
    /// It has been started, and has not been stopped for good or told to leave.
    present: bool,
    /// It has been told to leave, and runs for as long as a swarm needs it.
    leaving: bool,
    /// When faults hold it. A rollback's begins well after its pick.
    holds: Vec<Range<f64>>,
    /// When its data was, or will be, destroyed and the node started again. It counts as a bad disk until repaired.
    damaged_at: Option<f64>,
}

impl Entry {
    fn is_held(&self, at: f64) -> bool {
        self.holds.iter().any(|hold| hold.contains(&at))
    }

    fn held_until(&self) -> f64 {
        self.holds.iter().map(|hold| hold.end).fold(f64::MIN, f64::max)
    }
}

impl Ledger {
    pub fn new(plan: &Plan) -> Self {
        let nodes = &plan.fleet.nodes;
        let entry = |node| Entry {
            present: node < plan.fleet.founders,
            leaving: false,
            holds: Vec::new(),
            damaged_at: None,
        };
        Self {
            entries: (0..nodes.len()).map(entry).collect(),
            places: nodes.iter().map(|node| node.key.public()).zip(0..).collect(),
        }
    }

    /// Picks the nodes for strike `number`, which takes effect `at`, and notes what it does to them.
    pub fn pick(&mut self, plan: &Plan, number: usize, at: f64, view: &View<'_>) -> Result<Pick> {
        let strike = &plan.strikes[number];
        if strike.action == FaultAction::Join {
            strike.joiners.clone().for_each(|node| self.entries[node].present = true);
            return Ok(Pick { nodes: strike.joiners.clone().collect(), ..Pick::default() });
        }
        let random = &mut plan.seed.random("targets", number);
        let (ranked, swarm) = self.rank(plan, strike, at, view, random)?;
        let mut pick = Pick { swarm, ..Pick::default() };
        let count = if strike.sites.is_empty() { strike.count.of(ranked.len()) } else { ranked.len() };
        for node in ranked.iter().take(count).flatten().copied() {
            match self.reason_to_spare(plan, strike, node, view) {
                Some(reason) => pick.skips.push((node, reason)),
                None => {
                    self.note(strike, node, at);
                    pick.nodes.push(node);
                }
            }
        }
        pick.swarm = pick.swarm.or_else(|| {
            let mut swarms =
                view.network.map.swarms.values().map(|members| self.planned(view.network, members));
            swarms.find(|members| pick.nodes.first().is_some_and(|node| members.contains(node)))
        });
        Ok(pick)
    }

    /// What the target names, best first, each a node or a host's nodes. Also the swarm, if the target is one.
    fn rank(
        &self,
        plan: &Plan,
        strike: &Strike,
        at: f64,
        view: &View<'_>,
        random: &mut Random,
    ) -> Result<(Vec<Nodes>, Option<Nodes>)> {
        let (fleet, network, target) =
            (&plan.fleet, view.network, strike.target.context("it has no target")?);
        let service = (0..fleet.nodes.len()).filter(|&node| fleet.nodes[node].role != NodeRole::Directory);
        let alone = |node| vec![node];
        let (mut first, mut swarm) = (Vec::new(), None);
        let mut ranked: Vec<Vec<usize>> = match target {
            Target::AnyNode => service.map(alone).collect(),
            Target::NextNode => {
                let present = (0..fleet.nodes.len()).filter(|&node| self.entries[node].present);
                let held_until = |&node: &usize| self.entries[node].held_until();
                Vec::from_iter(present.min_by(|a, b| held_until(a).total_cmp(&held_until(b))).map(alone))
            }
            Target::AnyHost => {
                let mut hosts = BTreeMap::<usize, Vec<usize>>::new();
                service.for_each(|node| hosts.entry(fleet.nodes[node].host).or_default().push(node));
                hosts.into_values().collect()
            }
            Target::AnySite => {
                let nodes_in = |&site| {
                    (0..fleet.nodes.len()).filter(|&node| fleet.nodes[node].site == Some(site)).collect()
                };
                strike.sites.iter().map(nodes_in).collect()
            }
            Target::Everything => (0..fleet.nodes.len()).map(alone).collect(),
            Target::Directory => fleet.with_role(NodeRole::Directory).map(alone).collect(),
            Target::Middles => self.relays_with(network, Duty::Middle).into_iter().map(alone).collect(),
            Target::Guards | Target::SendGuards => {
                first = self.planned(network, view.guards);
                self.relays_with(network, if target == Target::Guards { Duty::Read } else { Duty::Send })
                    .into_iter()
                    .map(alone)
                    .collect()
            }
            Target::SameSwarm => {
                let members =
                    swarm.insert(view.previous_swarm.context("no earlier fault hit a swarm")?.to_vec());
                members.iter().copied().filter(|&node| !self.entries[node].is_held(at)).map(alone).collect()
            }
            Target::MovingSwarm => {
                let moving = shards(network).filter(|&shard| is_moving(network, shard));
                let ends: BTreeSet<_> =
                    moving.flat_map(|shard| swarms(network, shard).into_iter().take(2)).collect();
                let members = *Vec::from_iter(ends)
                    .choose(random)
                    .context("no swarm was moving mailboxes within 30 s")?;
                swarm.insert(self.planned(network, members)).iter().copied().map(alone).collect()
            }
            Target::AnySwarm | Target::HottestSwarm | Target::Leader | Target::HottestLeader => {
                let shard = busiest_shard(
                    plan,
                    network,
                    matches!(target, Target::HottestSwarm | Target::HottestLeader),
                    random,
                )?;
                if matches!(target, Target::Leader | Target::HottestLeader) {
                    first = (view.leader_of)(shard)
                        .map_or_else(|| self.planned(network, &[network.map.placement(shard).leader]), alone);
                }
                swarm
                    .insert(self.planned(network, network.map.members(shard)))
                    .iter()
                    .copied()
                    .map(alone)
                    .collect()
            }
        };
        ranked.shuffle(random);
        // A member that is leaving still holds mail, so a fault on its swarm reaches it.
        let reaches_leavers = swarm.is_some() && strike.action != FaultAction::Leave;
        let is_there = |entry: &Entry| entry.present || (entry.leaving && reaches_leavers);
        ranked.iter_mut().for_each(|nodes| nodes.retain(|&node| is_there(&self.entries[node])));
        ranked.retain(|nodes| !nodes.is_empty());
        // A fault does more to a node that no other is holding, or is about to.
        let is_held =
            |nodes: &[usize]| nodes.iter().any(|&node| self.entries[node].held_until() > strike.pick_at);
        ranked.sort_by_key(|nodes| {
            (first.iter().position(|node| nodes.contains(node)).unwrap_or(usize::MAX), is_held(nodes))
        });
        ensure!(!ranked.is_empty(), "its target names no node");
        Ok((ranked, swarm))
    }

    fn reason_to_spare(
        &mut self,
        plan: &Plan,
        strike: &Strike,
        node: usize,
        view: &View<'_>,
    ) -> Option<&'static str> {
        let (nodes, role) = (&plan.fleet.nodes, plan.fleet.nodes[node].role);
        if strike.action == FaultAction::Destroy {
            return None;
        }
        if strike.removes_node() || (strike.damages_disk() && !plan.scenario.fleet.damage_smallest) {
            let mut duties = Duty::ALL.map(|duty| self.relays_with(view.network, duty)).into_iter();
            let alike = duties
                .find(|relays| relays.contains(&node))
                .unwrap_or_else(|| plan.fleet.with_role(role).collect());
            let others = alike.into_iter().filter(|&other| other != node && self.entries[other].present);
            let least = match role {
                NodeRole::Relay => RELAY_HOSTS_MIN.div_ceil(Duty::ALL.len()),
                NodeRole::Storage => SWARM_MEMBERS_MIN,
                NodeRole::Directory => DIRECTORY_NODES_MIN,
            };
            if others.map(|other| nodes[other].host).collect::<BTreeSet<_>>().len() < least {
                return Some("the smallest network could not spare it");
            }
        }
        if !strike.destroys_data() {
            return None;
        }
        let directory = (role == NodeRole::Directory).then(|| plan.fleet.with_role(role).collect());
        let mut shares = HashMap::<usize, Vec<ShardId>>::new();
        let mut groups: Vec<Vec<usize>> = Vec::from_iter(directory);
        for shard in shards(view.network) {
            let members =
                BTreeSet::from_iter(self.planned(view.network, &swarms(view.network, shard)[..2].concat()));
            members.iter().for_each(|&member| shares.entry(member).or_default().push(shard));
            groups.extend(members.contains(&node).then(|| Vec::from_iter(members)));
        }
        for (other, entry) in self.entries.iter_mut().enumerate() {
            let share = shares.get(&other).map_or(&[][..], Vec::as_slice);
            entry.damaged_at.take_if(|&mut at| at < strike.pick_at && (view.is_repaired)(other, share));
        }
        let damaged = |group: &Vec<usize>| {
            group.iter().filter(|&&other| other != node && self.entries[other].damaged_at.is_some()).count()
        };
        groups
            .iter()
            .any(|group| damaged(group) >= CRASHES_TOLERATED)
            .then_some("its swarm already has two members unrepaired")
    }

    fn note(&mut self, strike: &Strike, node: usize, at: f64) {
        let entry = &mut self.entries[node];
        let until = at + strike.holds_for();
        // A node that starts again at once is still held for a strike of the same moment.
        entry.holds.push(at..until.max(at.next_up()));
        entry.present &= !strike.removes_node();
        entry.leaving = (entry.leaving || strike.action == FaultAction::Leave) && !strike.stops_for_good();
        if strike.destroys_data() {
            entry.damaged_at = Some(entry.damaged_at.map_or(until, |earlier| earlier.max(until)));
        }
    }

    fn relays_with(&self, network: &Network, duty: Duty) -> Vec<usize> {
        let relays =
            network.roster.nodes.keys().copied().filter(|&node| network.roster.duty(node) == Some(duty));
        self.planned(network, &relays.collect::<Vec<_>>())
    }

    fn planned(&self, network: &Network, nodes: &[NodeId]) -> Vec<usize> {
        nodes
            .iter()
            .filter_map(|node| self.places.get(&network.roster.nodes.get(node)?.contact.key).copied())
            .collect()
    }
}

/// The shard of the busiest mailbox in one swarm: the swarm with most planned traffic, or else a drawn one.
fn busiest_shard(plan: &Plan, network: &Network, hottest: bool, random: &mut Random) -> Result<ShardId> {
    let (map, population) = (&network.map, &plan.population);
    // For each swarm: its traffic, its busiest mailbox's, and that mailbox's shard.
    let mut heat: BTreeMap<_, _> =
        shards(network).map(|shard| (map.placement(shard).swarm, (0.0, 0.0, shard))).collect();
    ensure!(!heat.is_empty(), "the directory has not given a map");
    for &(mailbox, id) in population.mailbox_ids() {
        let (shard, traffic) = (map.shard_of(&id), population.heat(mailbox));
        heat.entry(map.placement(shard).swarm).and_modify(|(total, most, busiest)| {
            *total += traffic;
            if traffic > *most {
                (*most, *busiest) = (traffic, shard);
            }
        });
    }
    let heat = Vec::from_iter(heat.into_values());
    let chosen = if hottest { heat.iter().max_by(|a, b| a.0.total_cmp(&b.0)) } else { heat.choose(random) };
    Ok(chosen.expect("there is a swarm").2)
}

#[cfg(test)]
mod tests {
    use swarmpost_map::testing::TestNetwork;

    use super::*;
    use crate::scenario::Scenario;

    /// The picks for `faults`, a second apart, on six relays and two swarms of six.
    fn picks(faults: &[&str], repaired: bool) -> Vec<Pick> {
        picks_on("", faults, repaired)
    }

    fn picks_on(fleet: &str, faults: &[&str], repaired: bool) -> Vec<Pick> {
        let mut text = format!(
            "name = 'a'\nwarmup = '20s'\nduration = '60s'\nfleet = {{ {fleet} nodes = 16, directory_nodes = 3 }}\n\
             workers = [{{ name = 'a', count = 9, sends_per_second = 1 }}]\n"
        );
        text.extend(
            faults
                .iter()
                .enumerate()
                .map(|(at, fault)| format!("[[faults]]\nat = '{at}s'\n{}\n", fault.replace(", ", "\n"))),
        );
        let plan = Plan::new(Scenario::parse(&text).unwrap());
        let mut network = Network::clone(&TestNetwork::new(6, 2, 6, 8).network);
        for role in [NodeRole::Relay, NodeRole::Storage] {
            let records = network.roster.nodes.values_mut().filter(|record| record.role == role);
            records
                .zip(plan.fleet.with_role(role))
                .for_each(|(record, node)| record.contact.key = plan.fleet.nodes[node].key.public());
        }
        let (mut ledger, mut picks) = (Ledger::new(&plan), Vec::<Pick>::new());
        for (number, strike) in plan.strikes.iter().enumerate() {
            let previous_swarm = picks.last().and_then(|pick| pick.swarm.as_deref());
            let view = View {
                network: &network,
                guards: &[],
                leader_of: &|_| None,
                is_repaired: &|_, _| repaired,
                previous_swarm,
            };
            picks.push(ledger.pick(&plan, number, strike.at, &view).unwrap());
        }
        picks
    }

    fn sizes(picks: &[Pick]) -> Vec<(usize, usize)> {
        picks.iter().map(|pick| (pick.nodes.len(), pick.skips.len())).collect()
    }

    #[test]
    fn same_swarm_takes_the_members_that_the_last_fault_left() {
        let first = "action = 'pause', target = 'hottest-leader', count = -4, for = '9s'";
        let picks =
            picks(&[first, "action = 'kill', target = 'same-swarm', count = 'all', for = '1s'"], false);
        assert_eq!(sizes(&picks), [(2, 0), (4, 0)]);
        let taken: BTreeSet<_> = picks.iter().flat_map(|pick| &pick.nodes).collect();
        assert_eq!(taken, picks[0].swarm.iter().flatten().collect());
    }

    #[test]
    fn a_third_disk_is_destroyed_only_once_the_first_two_are_repaired() {
        let faults = [
            "action = 'wipe', target = 'hottest-swarm', count = 3",
            "action = 'kill', target = 'hottest-swarm', count = 'all'",
        ];
        assert_eq!(sizes(&picks(&faults[..1], false)), [(2, 1)]);
        let [wiped, killed] = <[Pick; 2]>::try_from(picks(&faults, false)).unwrap();
        assert!(killed.nodes.iter().all(|node| wiped.nodes.contains(node)));
        assert_eq!(sizes(&picks(&faults, true)), [(2, 1), (2, 4)]);
    }

    #[test]
    fn a_site_is_destroyed_whole_and_never_drawn_again() {
        let faults = [
            "action = 'destroy', target = 'any-site'",
            "action = 'degrade', target = 'any-site', for = '9s'",
            "action = 'unreachable', target = 'any-site', count = 'all'",
            "action = 'power-loss', target = 'everything', count = 'all', for = '1s'",
        ];
        let picks = picks_on("sites = 3,", &faults, false);
        assert_eq!(sizes(&picks), [(8, 0), (8, 0), (8, 0), (16, 0)]);
        assert_eq!(
            BTreeSet::from_iter(picks[1..3].iter().flat_map(|pick| &pick.nodes)),
            BTreeSet::from_iter(&picks[3].nodes)
        );
    }

    #[test]
    fn the_smallest_network_is_never_made_smaller() {
        let faults =
            ["action = 'leave', target = 'any-node', count = 'all'", "action = 'kill', target = 'directory'"];
        assert_eq!(sizes(&picks(&faults, false)), [(7, 11), (0, 1)]);
    }

    #[test]
    fn a_disk_that_the_smallest_network_needs_is_damaged_only_if_the_scenario_asks() {
        for action in ["wipe", "rollback", "corrupt"] {
            for target in ["guards", "directory"] {
                let fault = format!("action = '{action}', target = '{target}'");
                assert_eq!(sizes(&picks(&[&fault], false)), [(0, 1)]);
                assert_eq!(sizes(&picks_on("damage_smallest = true,", &[&fault], false)), [(1, 0)]);
            }
        }
        let faults = [
            "action = 'leave', target = 'any-node', count = 'all'",
            "action = 'wipe', target = 'any-node', count = 'all'",
        ];
        assert_eq!(sizes(&picks(&faults, false)), [(7, 11), (0, 11)]);
    }

    #[test]
    fn a_fault_on_a_whole_swarm_reaches_members_that_are_leaving() {
        let faults = [
            "action = 'leave', target = 'hottest-swarm', count = 'all'",
            "action = 'power-loss', target = 'hottest-swarm', count = 'all', for = '1s'",
        ];
        assert_eq!(sizes(&picks(&faults, false)), [(6, 0), (6, 0)]);
    }

    #[test]
    fn a_rollback_finds_the_swarm_of_a_fault_that_strikes_after_its_copy() {
        let faults = [
            "action = 'pause', target = 'leader', count = -1, for = '9s'",
            "action = 'rollback', target = 'same-swarm', count = 'all'",
        ];
        let [paused, rolled_back] = <[Pick; 2]>::try_from(picks(&faults, false)).unwrap();
        assert_eq!((paused.swarm, rolled_back.nodes.len()), (rolled_back.swarm, 1));
        assert!(!paused.nodes.contains(&rolled_back.nodes[0]));
    }
}
