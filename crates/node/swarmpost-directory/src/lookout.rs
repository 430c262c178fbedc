//! Hearing the fleet at a directory node that does not lead: for a status, which the operator needs most when no leader can
//! be elected, and before it takes another directory node for lost.

use swarmpost_base::{Moment, NodeId, Now};
use swarmpost_service::Context;
use swarmpost_wire::report::NodeReport;

use crate::admin::{Answer, Request};
use crate::office::{Asked, answer};
use crate::planner::Layout;
use crate::{fleet::Fleet, recall, roll_call::RollCall, state::Ledger, status::some, survey};

const SURVEYS_MAX: usize = 8;

/// The surveys that are under way. Each hears the fleet afresh, and changes nothing.
#[derive(Default)]
pub(crate) struct Lookout(Vec<(RollCall, Fleet)>);

impl Lookout {
    /// The map has none of its `shard_count` shards until the founding, which may come before the survey ends.
    pub fn start(&mut self, cx: &mut Context<'_>, asked: Asked, shard_count: u32) {
        if self.0.len() >= SURVEYS_MAX {
            return answer(cx, asked.call, &Answer::Elsewhere(None));
        }
        let roster = &cx.network.roster;
        let fleet = Fleet::new(cx.now.moment, roster, shard_count);
        self.0.push((RollCall::start(cx, asked, roster.nodes.keys().copied()), fleet));
    }

    pub fn hear(&mut self, now: Now, node: NodeId, report: &NodeReport) {
        for (roll_call, fleet) in &mut self.0 {
            roll_call.tick_off(node);
            fleet.hear(now, node, report.clone());
        }
    }

    pub fn disconnect(&mut self, node: NodeId) {
        self.0.iter_mut().for_each(|(roll_call, _)| roll_call.tick_off(node));
    }

    /// Answers the surveys that are over, and returns the nodes that may now be taken for lost.
    pub fn flush(&mut self, cx: &mut Context<'_>, leader: Option<NodeId>) -> Vec<NodeId> {
        let (now, mut lost) = (cx.now.moment, Vec::new());
        for (roll_call, fleet) in self.0.extract_if(.., |(roll_call, _)| roll_call.is_over(now)) {
            if let Request::DeclareLost(nodes) = &roll_call.asked.request {
                let reply = match recall::witnesses_missing(cx.network, &fleet, nodes) {
                    None => {
                        lost.extend(nodes);
                        Answer::Elsewhere(None)
                    }
                    Some(silent) => Answer::NotYet(format!(
                        "it has no leader, and hears too few other nodes to know that it has not been replaced. \
                         Start {}, or name them in the same command",
                        some(silent)
                    )),
                };
                answer(cx, roll_call.asked.call, &reply);
                continue;
            }
            // Without a leader the log may be behind the signed map, so only the map is used.
            let ledger = Ledger { layout: Layout::nearest(cx.network, 0), ..Ledger::default() };
            let mut status = survey::status(cx.me, cx.network, &ledger, &fleet, true);
            (status.leaderless, status.listening, status.ready) = (true, false, false);
            status.unreached_leader = leader.filter(|&leader| leader != cx.me);
            answer(cx, roll_call.asked.call, &status.into());
        }
        lost
    }

    /// When the next survey must end.
    pub fn deadline(&self) -> Option<Moment> {
        self.0.first().map(|(roll_call, _)| roll_call.deadline)
    }
}
