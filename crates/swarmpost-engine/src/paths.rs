//! The choice of middles and members, and the memory of which ones failed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use swarmpost_base::{MailboxId, Moment, NodeId, Random};
use swarmpost_map::Map;
use swarmpost_onion::{Hop, Path};

use crate::retry::Retry;

/// How long a node that failed is passed over. Most are back from a restart by then.
const SHUN_FOR: Duration = Duration::from_secs(20);

/// Which member a request goes to first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Aim {
    /// The shard's preferred leader, which orders sends and so has them first.
    Leader,
    /// Any member, which spreads a group's readers over the swarm.
    Any,
}

#[derive(Default)]
pub(crate) struct Paths {
    shunned: BTreeMap<NodeId, Moment>,
}

/// What a choice of paths depends on.
pub(crate) struct Trip<'a> {
    pub map: &'a Map,
    pub guard: Option<NodeId>,
    pub guards: &'a [NodeId],
    pub former_guards: &'a [NodeId],
    pub lost_middles: &'a BTreeSet<NodeId>,
    pub mailbox: &'a MailboxId,
    pub aim: Aim,
    pub routes: usize,
}

impl Paths {
    pub(crate) fn shun(&mut self, now: Moment, node: NodeId) {
        self.shunned.retain(|_, until| *until > now);
        self.shunned.insert(node, now + SHUN_FOR);
    }

    pub(crate) fn pardon(&mut self, node: NodeId) {
        self.shunned.remove(&node);
    }

    /// Empty if the map offers no middle, or no member.
    pub(crate) fn choose(
        &self,
        now: Moment,
        trip: &Trip,
        retry: &mut Retry,
        random: &mut Random,
    ) -> Vec<Path> {
        let (mut middles, members) =
            (self.middles(now, trip, random), self.members(now, trip, retry, random));
        middles
            .sort_by_key(|hop| (self.is_failing(now, trip, hop.node), Some(hop.node) == retry.last_middle()));
        if middles.is_empty() || members.is_empty() {
            return Vec::new();
        }
        // A first try's loss is most likely chance, and any other member would only forward a send to the leader.
        let spread = retry.failures() > 0 || trip.aim == Aim::Any;
        let member = |route: usize| members[if spread { route % members.len() } else { 0 }];
        (0..trip.routes)
            .map(|route| Path { middle: middles[route % middles.len()], member: member(route) })
            .collect()
    }

    /// Chosen without regard to the destination: never a guard, and never on the host of the guard in use.
    /// A former guard serves only if every other middle has failed, which only a very small network comes to.
    fn middles(&self, now: Moment, trip: &Trip, random: &mut Random) -> Vec<Hop> {
        let guard_host = trip.guard.and_then(|guard| trip.map.relays.get(&guard)).map(|relay| relay.host);
        let allowed = trip
            .map
            .relays
            .iter()
            .filter(|(node, relay)| !trip.guards.contains(node) && Some(relay.host) != guard_host);
        let (mut sound, mut shunned): (Vec<_>, Vec<_>) = allowed
            .filter_map(|(&node, _)| Hop::from_map(trip.map, node))
            .partition(|hop| !self.is_failing(now, trip, hop.node));
        let is_stranger = |hop: &Hop| !trip.former_guards.contains(&hop.node);
        if sound.iter().any(is_stranger) {
            sound.retain(is_stranger);
            shunned.retain(is_stranger);
        }
        let mut middles: Vec<Hop> = sound.sample(random, trip.routes).copied().collect();
        middles.extend(shunned.sample(random, trip.routes - middles.len()));
        middles
    }

    /// Best first.
    fn members(&self, now: Moment, trip: &Trip, retry: &mut Retry, random: &mut Random) -> Vec<Hop> {
        let shard = trip.map.shard_of(trip.mailbox);
        let leader = trip.map.placement(shard).leader;
        let known = retry
            .hints()
            .iter()
            .chain(trip.map.members(shard).iter().filter(|node| !retry.hints().contains(node)));
        let mut members: Vec<Hop> = known.filter_map(|&node| Hop::from_map(trip.map, node)).collect();
        members.shuffle(random);
        if members.iter().all(|hop| retry.has_tried(hop.node)) {
            retry.start_round();
        }
        members.sort_by_key(|hop| {
            let unhinted = !retry.hints().contains(&hop.node);
            let follower = trip.aim == Aim::Leader && hop.node != leader;
            (retry.has_tried(hop.node), self.is_shunned(now, hop.node), unhinted, follower)
        });
        members
    }

    fn is_failing(&self, now: Moment, trip: &Trip, middle: NodeId) -> bool {
        self.is_shunned(now, middle) || trip.lost_middles.contains(&middle)
    }

    fn is_shunned(&self, now: Moment, node: NodeId) -> bool {
        self.shunned.get(&node).is_some_and(|&until| until > now)
    }
}
