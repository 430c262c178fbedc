//! Deleting the segments that a large expiry has left behind.

use std::collections::BTreeMap;

use swarmpost_base::Moment;
use swarmpost_disk::Pace;

use super::Step;
use crate::{GroupId, group::ShardCopy, node::Node};

pub struct Sweeper {
    pace: Pace,
    rests_until: Moment,
    step: Option<Step>,
}

impl Default for Sweeper {
    fn default() -> Self {
        Self { pace: Pace::DELETING, rests_until: Moment::default(), step: None }
    }
}

impl Sweeper {
    /// Notes the end of the running step, if that has come.
    pub fn note_syncs(&mut self, now: Moment, groups: &BTreeMap<GroupId, ShardCopy>) {
        if let Some(step) = self.step.take_if(|step| step.is_over(groups)) {
            self.rests_until = now + self.pace.note_step(step.bytes, now - step.began);
        }
    }

    /// Begins a step, if one is due, and returns the group that must be flushed for it.
    pub fn tick(&mut self, node: &Node, groups: &mut BTreeMap<GroupId, ShardCopy>) -> Option<GroupId> {
        // On a full disk it is the room that mail is waiting for.
        let is_full = node.peers.disk_full;
        if self.step.is_some() || (node.now < self.rests_until && !is_full) {
            return None;
        }
        let group = groups.values_mut().find(|group| group.end.is_none() && group.log().has_discarded())?;
        let bytes = group.delete_discarded(if is_full { u64::MAX } else { self.pace.step_bytes() });
        self.step = Some(Step { began: node.now, bytes, awaited: vec![(group.id, group.log().issued())] });
        Some(group.id)
    }
}
