//! When a node's groups count heads. They do so together, so that their questions and answers share frames.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::Moment;

use super::Replicas;
use crate::GroupId;

/// Headcounts are half their round trip apart, or this much at most. All readers who come meanwhile share the next.
const GAP_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Headcounts {
    /// The groups whose readers wait for the next.
    pub wanted: BTreeSet<GroupId>,
    next_at: Moment,
    /// The groups that may await answers.
    open: BTreeSet<GroupId>,
}

impl Replicas {
    /// Starts the headcounts that are due, and has groups with overdue ones flushed. Returns when to call it again.
    pub(super) fn run_headcounts(&mut self) -> Moment {
        let (now, Headcounts { wanted, next_at, open }) = (self.node.now, &mut self.headcounts);
        if now >= *next_at {
            for id in std::mem::take(wanted) {
                if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none()) {
                    *next_at = (*next_at).max(now + GAP_MAX.min(group.start_headcount(&mut self.node) / 2));
                    open.insert(id);
                    self.dirty.insert(id);
                }
            }
        }
        let mut due = if wanted.is_empty() { Moment(u64::MAX) } else { *next_at };
        open.retain(|id| match self.groups.get(id).and_then(|group| group.headcount_overdue_at()) {
            Some(overdue_at) if now < overdue_at => {
                due = due.min(overdue_at);
                true
            }
            overdue => {
                self.dirty.extend(overdue.and(Some(*id)));
                overdue.is_some()
            }
        });
        due
    }
}
