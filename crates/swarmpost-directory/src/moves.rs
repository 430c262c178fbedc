//! Carrying a layout out: starting moves a few at a time, seeing them end, and telling workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::limits::ACK_COPIES_MIN;
use swarmpost_base::{Moment, NodeId, ShardId, SwarmId};
use swarmpost_map::{NodeState, Placement, ShardPlan};

use crate::fleet::{Fleet, ShardView};
use crate::state::Draft;

/// Shards that one swarm gives or takes at once. Each is copied to a whole swarm.
const TRANSFERS_PER_SWARM_MAX: usize = 4;
/// Shards that change members within one swarm at once. Each is usually copied to one node.
const CHANGES_PER_SWARM_MAX: usize = 16;
/// The time over which a swarm starts to move all its shards, however small they are.
const ROLLOUT: Duration = Duration::from_secs(10);
/// The longest gap between two starts. Moves may also start this far ahead of their pace, since rounds are not continuous.
const STEP: Duration = Duration::from_secs(1);

/// Spaces out each swarm's moves, so that a fault meets few of its shards between two sets of voters.
#[derive(Default)]
pub(crate) struct Pace {
    busy_until: BTreeMap<SwarmId, Moment>,
}

impl Pace {
    fn admits(&mut self, swarm: SwarmId, now: Moment, gap: Duration) -> bool {
        let busy_until = self.busy_until.entry(swarm).or_default();
        let admitted = *busy_until - now < STEP;
        if admitted {
            *busy_until = now.max(*busy_until) + gap;
        }
        admitted
    }
}

/// Whether the shard's members are its target, and all of them that are up have a vote.
pub(crate) fn has_arrived(plan: &ShardPlan, view: &ShardView<'_>, fleet: &Fleet) -> bool {
    plan.holders == plan.target
        && view.config.is_none_or(|config| config.learners.iter().all(|&learner| !fleet.is_up(learner)))
}

impl Draft {
    /// Gives every shard its first members. Nothing calls this twice, since the shards are never empty again.
    pub fn place_first_shards(&mut self) {
        let layout = &self.ledger.layout;
        self.map.swarms = layout.swarms.clone();
        for &swarm in &layout.shards {
            let members = &layout.swarms[&swarm];
            self.map.shards.push(Placement { swarm, leader: members[0] });
            self.roster.shards.push(ShardPlan {
                target: members.clone(),
                holders: members.clone(),
                config_index: 0,
            });
        }
        for (swarm, shards) in self.shards_by_swarm() {
            let members = &self.map.swarms[&swarm];
            for (shard, &leader) in shards.into_iter().zip(members.iter().cycle()) {
                self.map.shards[shard].leader = leader;
            }
        }
    }

    /// Records each configuration that a majority of its own voters have applied, and so fsynced.
    ///
    /// Only then may the members that it leaves out be switched off.
    pub fn confirm_holders(&mut self, fleet: &Fleet) {
        for (shard, plan) in (0..).map(ShardId).zip(&mut self.roster.shards) {
            let Some(config) = fleet.view(shard, plan).config.filter(|config| !config.joint) else {
                continue;
            };
            let applied = |voter: &&NodeId| {
                fleet.last_copy(**voter, shard).is_some_and(|copy| copy.config_index >= config.config_index)
            };
            if config.voters.iter().filter(applied).count() > config.voters.len() / 2 {
                plan.holders = config.voters.iter().chain(&config.learners).copied().collect();
                plan.holders.sort_unstable();
                plan.holders.dedup();
                plan.config_index = config.config_index;
            }
        }
    }

    /// Points shards at their planned members, as far as the limits allow, most endangered first.
    pub fn start_moves(&mut self, fleet: &Fleet, pace: &mut Pace) {
        let layout = &self.ledger.layout;
        let mut running = BTreeMap::<(SwarmId, bool), usize>::new();
        let mut queued = Vec::new();
        let lanes = |shard: usize| match (self.map.shards[shard].swarm, layout.shards[shard]) {
            (from, to) if from == to => (vec![(from, false)], CHANGES_PER_SWARM_MAX),
            (from, to) => (vec![(from, true), (to, true)], TRANSFERS_PER_SWARM_MAX),
        };
        for (shard, plan) in self.roster.shards.iter_mut().enumerate() {
            let wanted = &layout.swarms[&layout.shards[shard]];
            if !has_arrived(plan, &fleet.view(ShardId(shard as u32), plan), fleet) {
                // A move under way follows the plan at once, rather than finish a copy that nobody wants.
                plan.target.clone_from(wanted);
                lanes(shard).0.into_iter().for_each(|lane| *running.entry(lane).or_default() += 1);
            } else if plan.target != *wanted
                && wanted.iter().all(|&member| plan.holders.contains(&member) || fleet.is_up(member))
            {
                queued.push((plan.holders.iter().filter(|&&holder| fleet.is_up(holder)).count(), shard));
            }
        }
        queued.sort_unstable();
        let gap = STEP.min(ROLLOUT * self.map.swarms.len() as u32 / self.map.shards.len() as u32);
        for (copies_up, shard) in queued {
            let (lanes, limit) = lanes(shard);
            // A shard that is short of a copy does not wait its turn.
            let is_repair = copies_up < self.roster.shards[shard].holders.len();
            if lanes.iter().all(|lane| running.get(lane).is_none_or(|&count| count < limit))
                && (is_repair || pace.admits(self.map.shards[shard].swarm, fleet.now(), gap))
            {
                lanes.into_iter().for_each(|lane| *running.entry(lane).or_default() += 1);
                self.roster.shards[shard].target.clone_from(&layout.swarms[&layout.shards[shard]]);
            }
        }
    }

    /// Brings the workers' view of shards and swarms into line with where the copies are.
    pub fn publish_placements(&mut self, fleet: &Fleet) {
        let plans = (0..).map(ShardId).zip(&self.roster.shards);
        let views: Vec<_> = plans.map(|(shard, plan)| fleet.view(shard, plan)).collect();
        let layout = &self.ledger.layout;
        let mut settled = Vec::new();
        for (shard, plan) in self.roster.shards.iter().enumerate() {
            let swarm = layout.shards[shard];
            settled.push(plan.target == layout.swarms[&swarm] && has_arrived(plan, &views[shard], fleet));
            if settled[shard] {
                let placement = &mut self.map.shards[shard];
                placement.swarm = swarm;
                // Whoever inherited the lead in a move keeps it, which spares the shard a second handover.
                if !plan.target.contains(&placement.leader) {
                    placement.leader = views[shard].leader.unwrap_or(placement.leader);
                }
            }
        }
        let listed_before = std::mem::take(&mut self.map.swarms);
        for (swarm, shards) in self.shards_by_swarm() {
            let before = listed_before.get(&swarm).map_or(&[][..], Vec::as_slice);
            let servers: Vec<_> = shards
                .iter()
                .map(|&shard| self.servers(shard, &views[shard], settled[shard], before))
                .collect();
            let listed = members_to_list(&servers);
            self.choose_leaders(&shards, &servers, &listed, shards.iter().all(|&shard| settled[shard]));
            self.map.swarms.insert(swarm, listed);
        }
    }

    fn shards_by_swarm(&self) -> BTreeMap<SwarmId, Vec<usize>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for (shard, placement) in self.map.shards.iter().enumerate() {
            shards.entry(placement.swarm).or_default().push(shard);
        }
        shards
    }

    /// The holders that can serve a shard. One that is merely away stays, so that a restart changes no worker's map.
    fn servers(&self, shard: usize, view: &ShardView<'_>, settled: bool, listed: &[NodeId]) -> Vec<NodeId> {
        let plan = &self.roster.shards[shard];
        let serves = |node: &NodeId| {
            self.roster.nodes.get(node).is_some_and(|record| record.state != NodeState::Lost)
                && (settled || listed.contains(node) || view.votes(*node))
        };
        let servers: Vec<_> = plan.holders.iter().copied().filter(serves).collect();
        if servers.is_empty() { plan.holders.clone() } else { servers }
    }

    /// Replaces leaders that are leaving, and once nothing is moving, evens them out.
    fn choose_leaders(
        &mut self,
        shards: &[usize],
        servers: &[Vec<NodeId>],
        listed: &[NodeId],
        even_out: bool,
    ) {
        let mut led: BTreeMap<NodeId, usize> = listed.iter().map(|&member| (member, 0)).collect();
        for &shard in shards {
            led.entry(self.map.shards[shard].leader).and_modify(|count| *count += 1);
        }
        loop {
            let mut changed = false;
            for (&shard, servers) in shards.iter().zip(servers) {
                let leader = self.map.shards[shard].leader;
                let unfitness = |node: &NodeId| {
                    let staying =
                        self.roster.nodes.get(node).is_some_and(|record| record.state == NodeState::Active);
                    (!staying, !self.roster.shards[shard].target.contains(node))
                };
                let options = servers.iter().copied().filter(|node| led.contains_key(node));
                let Some(best) = options.clone().min_by_key(|node| (unfitness(node), led[node])) else {
                    continue;
                };
                let keeps = options.clone().any(|node| node == leader)
                    && unfitness(&leader) == unfitness(&best)
                    && (!even_out || led[&leader] <= led[&best] + 1);
                if !keeps {
                    led.entry(leader).and_modify(|count| *count -= 1);
                    led.entry(best).and_modify(|count| *count += 1);
                    self.map.shards[shard].leader = best;
                    changed = true;
                }
            }
            if !changed {
                return;
            }
        }
    }
}

/// Workers know one list for all of a swarm's shards, which differ while members change. A node is listed if it serves
/// at least half of them, or if some shard would otherwise have too few servers on the list.
fn members_to_list(servers: &[Vec<NodeId>]) -> Vec<NodeId> {
    let mut served = BTreeMap::<NodeId, usize>::new();
    servers.iter().flatten().for_each(|&node| *served.entry(node).or_default() += 1);
    let mut listed: BTreeSet<_> =
        served.keys().copied().filter(|node| served[node] * 2 >= servers.len()).collect();
    for servers in servers {
        if servers.iter().filter(|node| listed.contains(node)).count() < ACK_COPIES_MIN {
            listed.extend(servers);
        }
    }
    listed.into_iter().collect()
}
