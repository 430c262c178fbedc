//! Going on without directory nodes that did not come back, while there is no leader to declare them lost.
//!
//! After a power cut an election needs every node. One that is silent may have gone on with others that this node has
//! never heard of, so most of the fleet must first show that it holds no newer map.

use std::{collections::BTreeSet, time::Duration};

use swarmpost_base::{Moment, NodeId, Now};
use swarmpost_service::Context;
use swarmpost_wire::report::{Control, NodeReport};

use crate::{fleet::Fleet, recall, roll_call::ANSWER_WAIT};

/// An election that can succeed has by now.
const FIRST_SURVEY_AFTER: Duration = Duration::from_secs(3);
const SURVEY_GAP_MAX: Duration = Duration::from_secs(10);

/// One spell without a leader.
pub(crate) struct Vigil {
    since: Moment,
    /// When the survey that is under way ends, or else when the next begins.
    pub due: Moment,
    survey: Option<Fleet>,
}

impl Vigil {
    pub fn begin(now: Moment) -> Self {
        Self { since: now, due: now + FIRST_SURVEY_AFTER, survey: None }
    }

    pub fn hear(&mut self, now: Now, node: NodeId, report: &NodeReport) {
        self.survey.iter_mut().for_each(|fleet| _ = fleet.hear(now, node, report.clone()));
    }

    /// When a survey shows that the directory may go on, returns the signers that may be presumed lost.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> Option<BTreeSet<NodeId>> {
        let (now, network) = (cx.now.moment, cx.network);
        if now < self.due {
            return None;
        }
        let Some(fleet) = self.survey.take() else {
            network.roster.nodes.keys().for_each(|&node| cx.send(node, Control::Leading.frame()));
            (self.survey, self.due) = (Some(Fleet::new(now, &network.roster, 0)), now + ANSWER_WAIT);
            return None;
        };
        let overdue_at = self.since + network.roster.policy.replace_after;
        self.due = now + ((now - self.since) / 4).min(SURVEY_GAP_MAX);
        if now < overdue_at {
            self.due = self.due.min(overdue_at);
        }
        let (heard, silent): (BTreeSet<_>, BTreeSet<_>) =
            network.signing_nodes().partition(|&node| node == cx.me || fleet.last_sighting(node).is_some());
        let is_ahead = |node: &NodeId| {
            fleet.last_sighting(*node).is_some_and(|seen| seen.report.version > network.version)
        };
        let is_newest = recall::witnesses_missing(network, &fleet, &[]).is_none()
            && !network.roster.nodes.keys().any(is_ahead);
        // A silent majority may be all that remembers what a restored fleet has lost, so it gets as long as any node.
        let may_go_on = heard.len() >= network.signers().majority() || now >= overdue_at;
        (is_newest && may_go_on).then_some(silent)
    }
}
