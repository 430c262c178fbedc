//! Finding out whether the directory's leader has missed an upgrade. It could read no report, and so would do nothing.

use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_service::Context;
use swarmpost_wire::{report::Control, testimony::TESTIMONY_LEVEL};

/// Less than any leader listens to the fleet before it changes anything.
const QUESTION_GAP: Duration = Duration::from_millis(500);

/// A follower's.
#[derive(Default)]
pub(crate) struct Challenge {
    /// The leader, and when to ask for its own report. There is no need once it has read this node's.
    leader: Option<(NodeId, Option<Moment>)>,
}

impl Challenge {
    pub fn was_read_by(&mut self, leader: NodeId) {
        self.leader = Some((leader, None));
    }

    /// Returns when there may be more to do.
    pub fn flush(&mut self, cx: &mut Context<'_>, leader: Option<NodeId>) -> Option<Moment> {
        let next = cx.now.moment + QUESTION_GAP;
        self.leader.take_if(|(former, _)| Some(*former) != leader);
        let matters = cx.network.roster.policy.feature_level >= TESTIMONY_LEVEL;
        let (leader, due) =
            self.leader.get_or_insert((leader.filter(|&it| it != cx.me && matters)?, Some(next)));
        if cx.now.moment >= (*due)? {
            cx.send(*leader, Control::Leading.frame());
            *due = Some(next);
        }
        *due
    }
}
