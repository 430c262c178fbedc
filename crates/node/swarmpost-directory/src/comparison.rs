//! Asking the members for entries that the operator has seen committed. Only they can tell, since a restored log soon grows
//! past any index.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{Moment, NodeId, ShardId};
use swarmpost_service::{CallId, Context};
use swarmpost_wire::report::{Control, Reached};

use crate::admin::{Answer, Response};
use crate::{fleet::Fleet, office::answer, roll_call::ANSWER_WAIT};

const COMPARISONS_MAX: usize = 16;

type Entries = BTreeMap<ShardId, Reached>;

#[derive(Default)]
pub(crate) struct Comparisons(Vec<Comparison>);

struct Comparison {
    call: CallId,
    question: u64,
    deadline: Moment,
    awaited: BTreeSet<NodeId>,
    /// The shards in which each node lacks the entry, and how far those that it leads have got.
    answers: BTreeMap<NodeId, (Vec<ShardId>, Entries)>,
}

impl Comparisons {
    pub fn start(&mut self, cx: &mut Context<'_>, call: CallId, entries: &Entries, fleet: &Fleet) {
        if self.0.len() >= COMPARISONS_MAX {
            return answer(cx, call, &Answer::Elsewhere(None));
        }
        let (question, mut awaited) = (rand::Rng::next_u64(cx.random), BTreeSet::new());
        let reports = fleet.up().filter_map(|node| Some((node, fleet.report(node)?)));
        for (node, report) in reports.filter(|(_, report)| !report.shards.is_empty()) {
            let own = report.shards.iter().filter_map(|copy| Some((copy.shard, *entries.get(&copy.shard)?)));
            cx.send(node, Control::Compare(question, own.collect()).frame());
            awaited.insert(node);
        }
        let deadline = cx.now.moment + ANSWER_WAIT;
        self.0.push(Comparison { call, question, deadline, awaited, answers: BTreeMap::new() });
    }

    pub fn hear(&mut self, node: NodeId, question: u64, lacking: Vec<ShardId>, led: Entries) {
        if let Some(comparison) = self.0.iter_mut().find(|comparison| comparison.question == question) {
            comparison.awaited.remove(&node);
            comparison.answers.insert(node, (lacking, led));
        }
    }

    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        self.0.iter().map(|comparison| comparison.call)
    }

    /// Answers those that are over, and returns when the next one must end.
    pub fn flush(&mut self, cx: &mut Context<'_>, fleet: &Fleet) -> Option<Moment> {
        let now = cx.now.moment;
        let is_over = |comparison: &mut Comparison| {
            now >= comparison.deadline || !comparison.awaited.iter().any(|&node| fleet.is_up(node))
        };
        for Comparison { call, answers, .. } in self.0.extract_if(.., is_over) {
            let (mut lacking, mut reached) = (Vec::new(), Entries::new());
            for (shard, plan) in (0..).map(ShardId).zip(&cx.network.roster.shards) {
                let lacks =
                    |node: &NodeId| answers.get(node).is_some_and(|(shards, _)| shards.contains(&shard));
                let leaders =
                    plan.members().filter_map(|node| Some((*answers.get(&node)?.1.get(&shard)?, node)));
                let Some((entry, leader)) = leaders.filter(|(entry, _)| entry.history >= plan.history).max()
                else {
                    continue;
                };
                // A leader may have been deposed without knowing it, but a majority holds every committed entry.
                let voters = fleet.view(shard, plan).config.map_or(&plan.holders, |config| &config.voters);
                if !lacks(&leader) {
                    reached.insert(shard, entry);
                } else if voters.iter().filter(|voter| lacks(voter)).count() > voters.len() / 2 {
                    lacking.push(shard);
                }
            }
            answer(cx, call, &Answer::Good(Response::Compared { lacking, reached }));
        }
        self.0.first().map(|comparison| comparison.deadline)
    }
}
