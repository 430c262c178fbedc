//! Which swarm holds each shard.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::SwarmId;

use super::Weight;

/// How far a swarm's count of shards, or its bytes, may stray from the mean before anything moves.
const TOLERANCE: f64 = 0.25;
/// Below this a shard troubles no swarm, however uneven the load.
const HOT_REQUESTS_PER_SECOND_MIN: f64 = 500.0;
/// A smaller excess is not worth a move.
const EXCESS_BYTES_MIN: u64 = 1_000_000_000;

/// The load above which one shard is hot: it alone draws more than a swarm's fair share.
pub(crate) fn hot_load(total_requests_per_second: f64, swarms: usize) -> f64 {
    (total_requests_per_second / swarms.max(1) as f64).max(HOT_REQUESTS_PER_SECOND_MIN)
}

/// Each shard's swarm. `swarms` is not empty.
pub(super) fn deal(
    old: &[SwarmId],
    swarms: impl Iterator<Item = SwarmId>,
    weights: &[Weight],
) -> Vec<SwarmId> {
    let mut table = Table::new(swarms, weights);
    let mut orphans = Vec::new();
    for shard in 0..weights.len() {
        match old.get(shard).filter(|swarm| table.shares.contains_key(swarm)) {
            Some(&swarm) => table.give(swarm, shard),
            None => orphans.push(shard),
        }
    }
    orphans.sort_by_key(|&shard| Reverse(weights[shard].bytes));
    for shard in orphans {
        table.give(table.receiver(), shard);
    }
    table.level_counts();
    table.clear_around_hot_shards();
    if table.homes == old && !weights.iter().any(|weight| weight.in_transit) {
        table.level_bytes();
    }
    table.homes
}

#[derive(Default)]
struct Share {
    /// Ordered by how cheap each is to give away.
    shards: BTreeSet<(Attachment, usize)>,
    bytes: u64,
    /// How many of the shards are hot or nearly so. The margin stops neighbours from going back and forth.
    warm_shards: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Attachment {
    InTransit,
    Settled,
    Warm,
}

struct Table<'a> {
    weights: &'a [Weight],
    homes: Vec<SwarmId>,
    shares: BTreeMap<SwarmId, Share>,
    by_count: BTreeSet<(usize, u64, SwarmId)>,
    count_min: usize,
    count_max: usize,
    hot_load: f64,
}

impl<'a> Table<'a> {
    fn new(swarms: impl Iterator<Item = SwarmId>, weights: &'a [Weight]) -> Self {
        let shares: BTreeMap<_, _> = swarms.map(|swarm| (swarm, Share::default())).collect();
        let mean = weights.len() as f64 / shares.len() as f64;
        Self {
            weights,
            homes: vec![SwarmId(0); weights.len()],
            by_count: shares.keys().map(|&swarm| (0, 0, swarm)).collect(),
            count_min: (mean * (1.0 - TOLERANCE)).ceil().min(mean.floor()) as usize,
            count_max: (mean * (1.0 + TOLERANCE)).floor().max(mean.ceil()) as usize,
            hot_load: hot_load(weights.iter().map(|weight| weight.requests_per_second).sum(), shares.len()),
            shares,
        }
    }

    fn attachment(&self, shard: usize) -> Attachment {
        match self.weights[shard] {
            weight if weight.requests_per_second > self.hot_load / 2.0 => Attachment::Warm,
            Weight { in_transit: true, .. } => Attachment::InTransit,
            _ => Attachment::Settled,
        }
    }

    fn edit(&mut self, swarm: SwarmId, change: impl FnOnce(&mut Share)) {
        let share = self.shares.entry(swarm).or_default();
        self.by_count.remove(&(share.shards.len(), share.bytes, swarm));
        change(share);
        self.by_count.insert((share.shards.len(), share.bytes, swarm));
    }

    fn give(&mut self, swarm: SwarmId, shard: usize) {
        let (attachment, bytes) = (self.attachment(shard), self.weights[shard].bytes);
        self.homes[shard] = swarm;
        self.edit(swarm, |share| {
            share.shards.insert((attachment, shard));
            share.bytes += bytes;
            share.warm_shards += usize::from(attachment == Attachment::Warm);
        });
    }

    fn transfer(&mut self, shard: usize, to: SwarmId) {
        let (attachment, bytes) = (self.attachment(shard), self.weights[shard].bytes);
        self.edit(self.homes[shard], |share| {
            share.shards.remove(&(attachment, shard));
            share.bytes -= bytes;
            share.warm_shards -= usize::from(attachment == Attachment::Warm);
        });
        self.give(to, shard);
    }

    fn count(&self, swarm: SwarmId) -> usize {
        self.shares[&swarm].shards.len()
    }

    /// The emptiest swarm that has room and no warm shard.
    fn cool_receiver(&self) -> Option<SwarmId> {
        let with_room = self.by_count.iter().take_while(|(count, ..)| *count < self.count_max);
        with_room.map(|&(.., swarm)| swarm).find(|swarm| self.shares[swarm].warm_shards == 0)
    }

    fn receiver(&self) -> SwarmId {
        self.cool_receiver().unwrap_or_else(|| self.by_count.first().expect("there is a swarm").2)
    }

    fn fullest(&self) -> SwarmId {
        self.by_count.last().expect("there is a swarm").2
    }

    /// Once any swarm is out of bounds, levels fully, so that the next small change moves nothing.
    fn level_counts(&mut self) {
        let starved = self.cool_receiver().is_some_and(|swarm| self.count(swarm) < self.count_min);
        if !starved && self.count(self.fullest()) <= self.count_max {
            return;
        }
        loop {
            let from = self.fullest();
            let to =
                if self.count(from) > self.count_max { Some(self.receiver()) } else { self.cool_receiver() };
            match (to, self.shares[&from].shards.first()) {
                (Some(to), Some(&(_, shard))) if self.count(from) > self.count(to) + 1 => {
                    self.transfer(shard, to)
                }
                _ => return,
            }
        }
    }

    /// A hot shard stays where it is, since copying it would add to the load. Its neighbours leave, but not
    /// for a storm, which would be over by the time that their copying had made it worse.
    fn clear_around_hot_shards(&mut self) {
        let load = |shard: usize| self.weights[shard].requests_per_second;
        let is_hot = |&shard: &usize| load(shard) - self.weights[shard].surge_per_second > self.hot_load;
        let mut hot: Vec<_> = (0..self.weights.len()).filter(is_hot).collect();
        hot.sort_by(|&a, &b| load(b).total_cmp(&load(a)));
        for shard in hot {
            let swarm = self.homes[shard];
            let neighbours = self.shares[&swarm].shards.iter().map(|&(_, neighbour)| neighbour);
            let mut neighbours: Vec<_> = neighbours.filter(|&neighbour| neighbour != shard).collect();
            neighbours.sort_by(|&a, &b| load(a).total_cmp(&load(b)));
            while let (Some(neighbour), Some(to)) = (neighbours.pop(), self.cool_receiver()) {
                self.transfer(neighbour, to);
            }
        }
    }

    /// Moves at most one shard, from the heaviest swarm to the lightest, and only one that narrows the gap.
    fn level_bytes(&mut self) {
        let mean = self.shares.values().map(|share| share.bytes).sum::<u64>() / self.shares.len() as u64;
        let bound = mean + ((mean as f64 * TOLERANCE) as u64).max(EXCESS_BYTES_MIN);
        let heavy =
            self.shares.values().filter(|share| share.bytes > bound && share.shards.len() > self.count_min);
        let light = self
            .shares
            .iter()
            .filter(|(_, share)| share.warm_shards == 0 && share.shards.len() < self.count_max);
        let Some((from, (&to, light))) =
            heavy.max_by_key(|share| share.bytes).zip(light.min_by_key(|(_, share)| share.bytes))
        else {
            return;
        };
        let fitting = 1..=from.bytes.saturating_sub(light.bytes) / 2;
        let movable = from.shards.iter().filter(|(attachment, _)| *attachment != Attachment::Warm);
        let sizes = movable.map(|&(_, shard)| (self.weights[shard].bytes, shard));
        if let Some((_, shard)) = sizes.filter(|(bytes, _)| fitting.contains(bytes)).max() {
            self.transfer(shard, to);
        }
    }
}
