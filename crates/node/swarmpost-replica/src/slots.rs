//! Pacing what happens to all of a node's groups at once.
//!
//! Each election, incarnation or chore costs every member a few fsyncs. If hundreds began together, votes would expire in the
//! disks' queues, and mail would wait behind them. So a group first takes a slot, and keeps it until the other members have done
//! their part. There are more slots while they come back in time. See journal/decisions/storage/slots.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

use crate::{GroupId, Settings};

/// Work that takes longer than this, and four round trips, has waited in some disk's queue.
const ON_TIME: Duration = Duration::from_millis(500);
/// Work that takes this long goes on without its slot, so that a few long copies or stuck groups hold up no others.
const HELD_MAX: Duration = Duration::from_secs(10);
const SLOTS_MAX: usize = 256;

/// Each has slots of its own, so that one slow member delays only its own return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// A campaign or a handover, until the new leader's first entry is committed.
    Election,
    /// A member's incarnation, with any copy that it needs, until it is current.
    Return(NodeId),
    /// A change of members, or an entry that the owner writes unasked, until it is committed.
    Upkeep,
}

/// The order in which waiting groups are called. Equals go in the order in which they came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A request is waiting for it, so it may exceed the slots by a few.
    Awaited,
    /// So many other members would rather do it.
    Behind(u32),
    /// Nothing suffers while it waits.
    Last,
}

/// A slot that a group holds.
#[derive(Clone, Copy)]
pub struct Slot {
    pub since: Moment,
    /// The group's last index when it was taken.
    pub last_index: u64,
}

/// How work ended.
#[derive(Clone, Copy)]
pub enum Ending {
    /// No entry came of it, so its being quick says nothing of the disks.
    Unused,
    /// It is over, among members that are this far apart.
    Done { round_trip: Duration },
}

pub struct Slots {
    /// Whether the node has so many groups that they take slots at all.
    pub is_on: bool,
    least: usize,
    lines: BTreeMap<Work, Line>,
}

struct Line {
    count: usize,
    count_min: usize,
    held: BTreeMap<GroupId, Slot>,
    waiting: BTreeSet<(Rank, u64, GroupId)>,
    places: BTreeMap<GroupId, (Rank, u64)>,
    arrivals: u64,
}

impl Slots {
    pub fn new(settings: &Settings) -> Self {
        Self { is_on: false, least: settings.slots_min, lines: BTreeMap::new() }
    }

    /// Says whether `group` may go ahead. If not, it waits for [`Slots::next_called`] to name it.
    pub fn take(&mut self, now: Moment, work: Work, rank: Rank, group: GroupId, last_index: u64) -> bool {
        if !self.is_on || self.is_held(work, group) {
            return true;
        }
        let line = self.lines.entry(work).or_insert_with(|| Line::new(work, self.least));
        line.join(group, rank);
        let is_next = line.next() == Some(group);
        if is_next {
            self.hold(now, work, group, last_index);
        }
        is_next
    }

    pub fn is_held(&self, work: Work, group: GroupId) -> bool {
        self.lines.get(&work).is_some_and(|line| line.held.contains_key(&group))
    }

    /// Whether any group is waiting to elect a leader that it needs.
    pub fn has_waiting_elections(&self) -> bool {
        let first = self.lines.get(&Work::Election).and_then(|line| line.waiting.first());
        first.is_some_and(|(rank, ..)| *rank < Rank::Last)
    }

    pub fn held(&self) -> impl Iterator<Item = (Work, GroupId, Slot)> {
        self.lines
            .iter()
            .flat_map(|(work, line)| line.held.iter().map(|(group, slot)| (*work, *group, *slot)))
    }

    /// Frees the slots of `finished` work.
    pub fn release(&mut self, now: Moment, finished: &BTreeMap<(Work, GroupId), Ending>) {
        for (work, line) in &mut self.lines {
            line.held.retain(|group, slot| {
                let took = now - slot.since;
                let round_trip = match finished.get(&(*work, *group)) {
                    None if took < HELD_MAX => return true,
                    Some(Ending::Unused) if took <= ON_TIME => return false,
                    None | Some(Ending::Unused) => Duration::ZERO,
                    Some(Ending::Done { round_trip }) => *round_trip,
                };
                if took > ON_TIME + 4 * round_trip {
                    line.count = (line.count - 1).max(line.count_min);
                } else if !line.waiting.is_empty() {
                    line.count = (line.count + 1).min(SLOTS_MAX);
                }
                false
            });
        }
        // The disks may be much busier the next time.
        self.lines.retain(|_, line| !line.held.is_empty() || !line.waiting.is_empty());
    }

    /// A waiting group for which a slot is free. It leaves its line, and must be given [`Slots::hold`] if it still has the work.
    pub fn next_called(&mut self) -> Option<(Work, GroupId)> {
        self.lines.iter_mut().find_map(|(work, line)| {
            let group = line.next()?;
            line.leave(group);
            Some((*work, group))
        })
    }

    pub fn hold(&mut self, now: Moment, work: Work, group: GroupId, last_index: u64) {
        if let Some(line) = self.lines.get_mut(&work) {
            line.leave(group);
            line.held.insert(group, Slot { since: now, last_index });
        }
    }
}

impl Line {
    fn new(work: Work, count_min: usize) -> Self {
        let (held, waiting, places) = Default::default();
        // Sends wait for elections, so those begin more boldly.
        let count = count_min * if work == Work::Election { 4 } else { 2 };
        Self { count, count_min, held, waiting, places, arrivals: 0 }
    }

    fn join(&mut self, group: GroupId, rank: Rank) {
        if self.places.get(&group).is_none_or(|(known, _)| rank < *known) {
            self.leave(group);
            self.arrivals += 1;
            self.places.insert(group, (rank, self.arrivals));
            self.waiting.insert((rank, self.arrivals, group));
        }
    }

    fn leave(&mut self, group: GroupId) {
        if let Some((rank, arrival)) = self.places.remove(&group) {
            self.waiting.remove(&(rank, arrival, group));
        }
    }

    fn next(&self) -> Option<GroupId> {
        let &(rank, _, group) = self.waiting.first()?;
        let extra = if rank == Rank::Awaited { 2 * self.count_min } else { 0 };
        (self.held.len() < self.count + extra).then_some(group)
    }
}
