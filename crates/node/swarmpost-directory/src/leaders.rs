//! Which member leads each shard.
//!
//! A quiet swarm has one leader, so that its other members are woken less. A busy one has its leaders spread evenly.
//! See journal/decisions/storage/quiet-swarms.md.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{HostId, NodeId, ShardId};
use swarmpost_map::{Map, NodeState, Roster, SiteId};
use swarmpost_wire::report::CopyHealth;

use crate::fleet::{Fleet, ShardView};
use crate::state::Draft;

/// Above this many requests a second, a swarm's leaders are spread.
const BUSY_LOAD: f64 = 150.0;
/// Below this many, they are gathered again.
const QUIET_LOAD: f64 = 75.0;
/// A member that is short of CPU may be swamped by less. Its swarm then stays spread for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_mins(10);
/// With fewer swarms, one leader's pause would make most onions late. Guards take that for a slow network, and have workers wait.
const SWARMS_MIN: usize = 3;
/// When a leader is lost, each of its shards needs two fsyncs on every member. More than so many would queue at the disks.
const GATHERED_SHARDS_MAX: usize = 32;
/// Copies are read and paced by leaders, so those are spread if one would need more seconds than this.
const COPY_SECONDS_MAX: u64 = 10;

/// How many shards are led from each host, and from each site.
#[derive(Default)]
pub(crate) struct Burdens {
    hosts: BTreeMap<Option<HostId>, i64>,
    sites: BTreeMap<Option<SiteId>, i64>,
}

impl Burdens {
    pub fn new(map: &Map, roster: &Roster) -> Self {
        let mut burdens = Self::default();
        map.shards.iter().for_each(|placement| burdens.add(roster, placement.leader, 1));
        burdens
    }

    fn add(&mut self, roster: &Roster, leader: NodeId, shards: i64) {
        *self.hosts.entry(roster.nodes.get(&leader).map(|record| record.host)).or_default() += shards;
        *self.sites.entry(roster.site(leader)).or_default() += shards;
    }

    fn of(&self, roster: &Roster, node: NodeId) -> (i64, i64) {
        let host = self.hosts.get(&roster.nodes.get(&node).map(|record| record.host));
        (host.copied().unwrap_or(0), self.sites.get(&roster.site(node)).copied().unwrap_or(0))
    }
}

impl Draft {
    /// Chooses the leaders of one swarm's shards, each among its servers.
    pub fn lead_swarm(
        &mut self,
        fleet: &Fleet,
        views: &[ShardView<'_>],
        (shards, servers): (&[usize], &[Vec<NodeId>]),
        listed: &[NodeId],
        is_settled: bool,
        burdens: &mut Burdens,
    ) {
        let (is_gathered, ids) =
            (self.chief(shards, listed).is_some(), shards.iter().map(|&shard| ShardId(shard as u32)));
        let is_quiet = match is_gathered {
            true => ids.clone().map(|shard| fleet.load(shard)).sum::<f64>() < BUSY_LOAD,
            false => ids
                .clone()
                .map(|shard| fleet.known_load(shard))
                .sum::<Option<f64>>()
                .is_some_and(|load| load < QUIET_LOAD),
        };
        let was_overloaded =
            |member| fleet.overloaded_at.get(member).is_some_and(|&at| fleet.now() - at < OVERLOAD_MEMORY);
        let gathers = is_quiet
            && !listed.iter().any(was_overloaded)
            && self.ledger.layout.swarms.len() >= SWARMS_MIN
            && shards.len() <= GATHERED_SHARDS_MAX
            && ids
                .map(|shard| self.bytes_to_copy(fleet, shard, &views[shard.0 as usize]))
                .fold(0, u64::saturating_add)
                <= self.roster.policy.copy_bytes_per_second.saturating_mul(COPY_SECONDS_MAX);
        self.choose_leaders(shards, servers, listed, !gathers && (is_settled || is_gathered));
        if gathers && is_settled && listed.iter().all(|&member| fleet.is_up(member)) {
            self.gather_leaders(shards, listed, burdens);
        }
    }

    /// The member that leads most of `shards`.
    fn chief(&self, shards: &[usize], listed: &[NodeId]) -> Option<NodeId> {
        let led = |member| shards.iter().filter(|&&shard| self.map.shards[shard].leader == member).count();
        listed.iter().copied().find(|&member| led(member) * 2 > shards.len())
    }

    fn bytes_to_copy(&self, fleet: &Fleet, shard: ShardId, view: &ShardView<'_>) -> u64 {
        let members =
            self.roster.shards[shard.0 as usize].target.iter().filter(|&&member| fleet.is_up(member));
        let lacked = members.map(|&member| match fleet.last_copy(member, shard) {
            Some(copy) if copy.health == CopyHealth::Current => 0,
            copy => view.bytes.saturating_sub(copy.map_or(0, |copy| copy.bytes)),
        });
        lacked.fold(0, u64::saturating_add)
    }

    /// Gives all `shards` to the member whose host, and then site, leads the fewest others. One that has most of them keeps
    /// them, unless a change would even hosts or sites out by much.
    fn gather_leaders(&mut self, shards: &[usize], listed: &[NodeId], burdens: &mut Burdens) {
        shards.iter().for_each(|&shard| burdens.add(&self.roster, self.map.shards[shard].leader, -1));
        let rank = |member| (self.unfitness(shards[0], member), burdens.of(&self.roster, member));
        let (best, much) =
            (listed.iter().copied().min_by_key(|&member| rank(member)), shards.len() as i64 / 2);
        let keeps = |&chief: &NodeId| {
            let [(_, (host, site)), (_, (least_host, its_site))] = [chief, best.unwrap_or(chief)].map(rank);
            shards.len() == 1 || host <= least_host + much && site <= its_site + much
        };
        let leader = self.chief(shards, listed).filter(keeps).or(best);
        for &shard in shards {
            let placement = &mut self.map.shards[shard];
            placement.leader = leader.unwrap_or(placement.leader);
            burdens.add(&self.roster, placement.leader, 1);
        }
    }

    fn unfitness(&self, shard: usize, node: NodeId) -> (bool, bool, bool) {
        let staying = self.roster.nodes.get(&node).is_some_and(|record| record.state == NodeState::Active);
        let is_slow = self.roster.site(node).is_some_and(|site| self.roster.is_slow(site));
        (!staying, !self.roster.shards[shard].target.contains(&node), is_slow)
    }

    /// Replaces leaders that are leaving or in a slow site, and evens them out if asked to.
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
                let unfitness = |node: &NodeId| self.unfitness(shard, *node);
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
