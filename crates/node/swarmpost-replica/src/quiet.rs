//! What a node spares itself while all its groups have one leader, and nothing is amiss.
//!
//! Followers then pulse each other seldom, and the leader commits with its nearest voters. Neither changes what makes a
//! quorum: a voter that **trails** is only a slow follower. See journal/decisions/storage/quiet-swarms.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

use crate::GroupId;
use crate::peers::Peers;

/// A commit is late once it has taken this much longer than the round trip to the voters that do not trail.
const PATIENCE: Duration = Duration::from_millis(40);
/// For so long after a late commit, nobody trails.
const WARY_FOR: Duration = Duration::from_secs(2);
/// For so long, the voter that held it up is the first to trail.
const LAG_MEMORY: Duration = Duration::from_secs(60);
/// Voters whose round trips differ by less than about this are equally near.
const NEARNESS_STEP_MS: u128 = 8;

#[derive(Default)]
pub struct Quiet {
    /// The one leader, as of the last tick.
    pub leader: Option<NodeId>,
    /// The voters that get this node's entries with the next pulse.
    trailers: Vec<NodeId>,
    /// How long a commit without them may take.
    allowance: Duration,
    /// The entries that they have been left out of, and when each is late. Oldest first.
    awaited: VecDeque<(Moment, GroupId, u64)>,
    wary_until: Moment,
    lagged_at: BTreeMap<NodeId, Moment>,
}

impl Quiet {
    /// Leaves out all but the nearest of `voters` that make a majority with `me`.
    pub fn choose_trailers(&mut self, now: Moment, peers: &Peers, me: NodeId, voters: &BTreeSet<NodeId>) {
        self.lagged_at.retain(|_, at| now - *at < LAG_MEMORY);
        if now < self.wary_until {
            return;
        }
        let mut near = Vec::from_iter(voters.iter().copied().filter(|voter| *voter != me));
        near.sort_by_cached_key(|&voter| {
            (self.lagged_at.get(&voter), peers.round_trip([voter].into_iter()).as_millis() / NEARNESS_STEP_MS)
        });
        self.trailers = near.split_off(voters.len() / 2);
        self.allowance = peers.round_trip(near.into_iter()) + PATIENCE;
    }

    pub fn trails(&self, voter: NodeId) -> bool {
        self.trailers.contains(&voter)
    }

    /// The trailers' copy of this entry waits for a pulse.
    pub fn note_withheld(&mut self, now: Moment, group: GroupId, index: u64) {
        if self.awaited.back().is_none_or(|last| (last.1, last.2) != (group, index)) {
            self.awaited.push_back((now + self.allowance, group, index));
        }
    }

    /// The entry whose commit is late, if any is.
    pub fn take_late(
        &mut self,
        now: Moment,
        is_committed: impl Fn(GroupId, u64) -> bool,
    ) -> Option<(GroupId, u64)> {
        while self.awaited.pop_front_if(|(_, group, index)| is_committed(*group, *index)).is_some() {}
        self.awaited.pop_front_if(|(late_at, ..)| now >= *late_at).map(|(_, group, index)| (group, index))
    }

    /// `lacking` are the voters that do not have the entry that is late.
    pub fn note_late(&mut self, now: Moment, lacking: impl Iterator<Item = NodeId>) {
        self.lagged_at
            .extend(lacking.filter(|voter| !self.trailers.contains(voter)).map(|voter| (voter, now)));
        self.wary_until = now + WARY_FOR;
    }

    /// Sends the trailers what waits for them. Nobody trails until the next tick.
    pub fn call_on_trailers(&mut self, peers: &mut Peers) {
        self.trailers.drain(..).for_each(|voter| peers.hurry(voter));
        self.awaited.clear();
    }

    pub fn due(&self) -> Moment {
        self.awaited.front().map_or(Moment(u64::MAX), |(late_at, ..)| *late_at)
    }
}
