//! Passing a node's [slots](crate::slots) from group to group, and bounding its own work on whole logs.

use swarmpost_base::Now;

use super::Replicas;
use super::lifecycle::Parked;
use crate::GroupId;
use crate::slots::{Ending, Rank, Work};

impl Replicas {
    /// Says that a request is waiting for the group to have a leader, so that its election goes before others.
    pub fn await_leader(&mut self, now: Now, group: GroupId) {
        self.node.now = now.moment;
        if let Some(group) = self.groups.get_mut(&group).filter(|group| group.end.is_none())
            && group.hurry_campaign(&mut self.node)
        {
            self.dirty.insert(group.id);
        }
    }

    /// Whether the owner may propose, before the next flush, what no request is waiting for. If not, the group counts as changed
    /// once it may.
    pub fn may_do_chores(&mut self, now: Now, group: GroupId) -> bool {
        self.node.now = now.moment;
        self.groups.get(&group).is_some_and(|group| group.take_slot(&mut self.node, Work::Upkeep, Rank::Last))
    }

    pub(super) fn pass_slots_on(&mut self) {
        let groups = self.groups.len() + self.parked.len() + self.foundings.len();
        self.node.slots.is_on = groups > self.node.settings.unpaced_groups_max;
        let finished = self.node.slots.held().filter_map(|(work, id, slot)| {
            let ending = match self.groups.get(&id) {
                Some(group) => group.ending(&self.node, work, slot)?,
                None => Ending::Unused,
            };
            Some(((work, id), ending))
        });
        let finished = finished.collect();
        self.node.slots.release(self.node.now, &finished);
        while let Some((work, id)) = self.node.slots.next_called() {
            if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none())
                && group.resume(&mut self.node, work)
            {
                self.node.slots.hold(self.node.now, work, id, group.last_index());
                self.touch(id);
            }
        }
        self.node.peers.is_backed_up = self.node.slots.is_on
            && (self.node.slots.has_waiting_elections()
                || !self.foundings.is_empty()
                || self.parked.values().any(Parked::is_opening));
    }

    /// How many more logs may be created, opened or removed now, given how many jobs count against that.
    pub(super) fn room_for_logs(&self, running: usize) -> usize {
        match self.node.slots.is_on {
            true => (4 * self.node.settings.slots_min).saturating_sub(running),
            false => usize::MAX,
        }
    }
}
