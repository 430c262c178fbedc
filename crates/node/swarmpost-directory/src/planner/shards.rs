//! Which swarm holds each shard.
//!
//! While swarms hold little, they get equal counts of shards, since all will grow alike. After that only bytes matter.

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
    if table.goes_by_bytes {
        table.feed_starved()
    } else {
        table.level_counts()
    }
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
    /// The emptiest first. The count of shards is 0 if only bytes matter.
    by_fill: BTreeSet<(usize, u64, SwarmId)>,
    goes_by_bytes: bool,
    mean_bytes: u64,
    /// A swarm with more has too many.
    bytes_max: u64,
    mean_shard_bytes: u64,
    count_min: usize,
    count_max: usize,
    hot_load: f64,
}

impl<'a> Table<'a> {
    fn new(swarms: impl Iterator<Item = SwarmId>, weights: &'a [Weight]) -> Self {
        let shares: BTreeMap<_, _> = swarms.map(|swarm| (swarm, Share::default())).collect();
        let mean = weights.len() as f64 / shares.len() as f64;
        let bytes = weights.iter().fold(0, |sum: u64, weight| sum.saturating_add(weight.bytes));
        let mean_bytes = bytes / shares.len() as u64;
        let tolerated_bytes = (mean_bytes as f64 * TOLERANCE) as u64;
        Self {
            weights,
            homes: vec![SwarmId(0); weights.len()],
            by_fill: shares.keys().map(|&swarm| (0, 0, swarm)).collect(),
            goes_by_bytes: tolerated_bytes >= EXCESS_BYTES_MIN,
            mean_bytes,
            bytes_max: mean_bytes.saturating_add(tolerated_bytes.max(EXCESS_BYTES_MIN)),
            mean_shard_bytes: bytes / weights.len().max(1) as u64,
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
        let fill =
            |share: &Share| (if self.goes_by_bytes { 0 } else { share.shards.len() }, share.bytes, swarm);
        self.by_fill.remove(&fill(share));
        change(share);
        self.by_fill.insert(fill(share));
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

    /// The swarms that have room and no warm shard, the emptiest first.
    fn cool_receivers(&self) -> impl Iterator<Item = SwarmId> {
        let with_room = self.by_fill.iter().take_while(|&&(count, bytes, _)| match self.goes_by_bytes {
            true => bytes <= self.mean_bytes.max(self.bytes_max.saturating_sub(self.mean_shard_bytes)),
            false => count < self.count_max,
        });
        with_room.map(|&(.., swarm)| swarm).filter(|swarm| self.shares[swarm].warm_shards == 0)
    }

    fn cool_receiver(&self) -> Option<SwarmId> {
        self.cool_receivers().next()
    }

    /// A swarm's shards that are not warm, with their sizes, the cheapest to give away first.
    fn movable(&self, swarm: SwarmId) -> impl Iterator<Item = (u64, usize)> + Clone {
        let cool =
            self.shares[&swarm].shards.iter().filter(|(attachment, _)| *attachment != Attachment::Warm);
        cool.map(|&(_, shard)| (self.weights[shard].bytes, shard))
    }

    fn receiver(&self) -> SwarmId {
        self.cool_receiver().unwrap_or_else(|| self.by_fill.first().expect("there is a swarm").2)
    }

    fn fullest(&self) -> SwarmId {
        self.by_fill.last().expect("there is a swarm").2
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

    /// Brings new swarms up to the mean at once. A swarm that has not reported its bytes has shards, and gets none.
    fn feed_starved(&mut self) {
        let bytes_min = (self.mean_bytes as f64 * (1.0 - TOLERANCE)) as u64;
        let is_starved = |&swarm: &SwarmId| {
            self.count(swarm) < self.count_min.max(1) && self.shares[&swarm].bytes < bytes_min
        };
        let margin = self.mean_shard_bytes / 2;
        for to in Vec::from_iter(self.cool_receivers().filter(is_starved)) {
            while let held = self.shares[&to].bytes + margin
                && held < self.mean_bytes
                && let Some((_, shard)) =
                    self.by_fill.iter().rev().take_while(|(_, bytes, _)| *bytes > held).find_map(
                        |&(_, bytes, from)| {
                            self.movable(from).find(|(size, _)| (1..bytes - held).contains(size))
                        },
                    )
            {
                self.transfer(shard, to);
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

    /// Relieves at most one swarm that has too many bytes, the heaviest that it can.
    fn level_bytes(&mut self) {
        let may_give = |swarm| self.goes_by_bytes || self.count(swarm) > self.count_min;
        let heavy =
            self.shares.iter().filter(|(swarm, share)| share.bytes > self.bytes_max && may_give(**swarm));
        let mut heavy = Vec::from_iter(heavy.map(|(&swarm, share)| (Reverse(share.bytes), swarm)));
        let mut light = Vec::from_iter(self.cool_receivers().map(|swarm| (self.shares[&swarm].bytes, swarm)));
        heavy.sort_unstable();
        light.sort_unstable();
        let relief = heavy.into_iter().find_map(|(_, from)| {
            let trade = |is_swap| {
                light.iter().find_map(|&(_, to)| self.trade(from, to, is_swap).map(|trade| (from, to, trade)))
            };
            trade(false).or_else(|| trade(true))
        });
        if let Some((from, to, (given, returned))) = relief {
            self.transfer(given, to);
            returned.into_iter().for_each(|shard| self.transfer(shard, from));
        }
    }

    /// The shard to give, and in a swap the one to take back, that leave two swarms most even and `to` within bounds.
    fn trade(&self, from: SwarmId, to: SwarmId, is_swap: bool) -> Option<(usize, Option<usize>)> {
        let (heavy, light) = (self.shares[&from].bytes, self.shares[&to].bytes);
        let returns = match is_swap {
            true => Vec::from_iter(self.movable(to).map(|(bytes, shard)| (bytes, Some(shard)))),
            false => vec![(0, None)],
        };
        // Less is not worth the copies.
        let worthwhile = (self.mean_shard_bytes / 8).max(1)..=self.bytes_max.saturating_sub(light);
        let trades = self.movable(from).flat_map(|(given_bytes, given)| {
            returns
                .iter()
                .map(move |&(bytes, returned)| (given_bytes.saturating_sub(bytes), (given, returned)))
        });
        let fitting = trades.filter(|(bytes, _)| worthwhile.contains(bytes));
        fitting.min_by_key(|(bytes, _)| (heavy - bytes).max(light + bytes)).map(|(_, trade)| trade)
    }
}
