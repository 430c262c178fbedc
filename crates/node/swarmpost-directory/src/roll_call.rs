//! Fresh reports, for the requests that must not be answered from old ones.

use std::{collections::BTreeSet, time::Duration};

use swarmpost_base::{Moment, NodeId};
use swarmpost_service::Context;
use swarmpost_wire::report::Control;

use crate::office::Asked;

/// Longer than members take to miss a stalled peer, so those who answer have also said what its silence means.
pub(crate) const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// One request, held until every node that seemed to be up has reported again or has proved silent.
pub(crate) struct RollCall {
    pub asked: Asked,
    pub deadline: Moment,
    awaited: BTreeSet<NodeId>,
    /// Those who have begun a write for it, and not finished.
    pub writing: BTreeSet<NodeId>,
    /// Those whom some directory node does not hear, since an eviction has begun.
    pub shunned: BTreeSet<NodeId>,
}

impl RollCall {
    pub fn start(cx: &mut Context<'_>, asked: Asked, nodes: impl Iterator<Item = NodeId>) -> Self {
        let awaited: BTreeSet<_> = nodes.collect();
        awaited.iter().for_each(|&node| cx.send(node, Control::Leading.frame()));
        Self {
            asked,
            deadline: cx.now.moment + ANSWER_WAIT,
            awaited,
            writing: BTreeSet::new(),
            shunned: BTreeSet::new(),
        }
    }

    /// `node` has reported, or hung up.
    pub fn tick_off(&mut self, node: NodeId) {
        self.awaited.remove(&node);
    }

    pub fn is_over(&self, now: Moment) -> bool {
        self.awaited.is_empty() && self.writing.is_empty() || now >= self.deadline
    }

    /// Those who never answered, and whose last reports therefore count no longer.
    pub fn absentees(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.iter().copied()
    }
}
