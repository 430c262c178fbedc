//! A signer's own look at the nodes that its leader would call lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, SigningKey};
use swarmpost_service::Context;
use swarmpost_wire::report::{Control, NodeReport};
use swarmpost_wire::testimony::Silence;

use crate::roll_call::ANSWER_WAIT;

/// The leader repeats its doubts this often, and each time the nodes are asked again.
pub(crate) const DOUBT_GAP: Duration = Duration::from_secs(1);
/// Silence counts only while the nodes are being asked.
const DOUBT_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Witness {
    /// Who last had doubts, and when.
    asked: Option<(NodeId, Moment)>,
    /// From when each node that has yet to answer counts as silent.
    awaited: BTreeMap<NodeId, Moment>,
    /// What has been said since the last doubts, and of which version.
    told: (u64, BTreeSet<NodeId>),
}

impl Witness {
    pub fn look_for(&mut self, cx: &mut Context<'_>, leader: NodeId, mut nodes: BTreeSet<NodeId>) {
        self.forget_if_stale(cx.now.moment);
        nodes.retain(|node| cx.network.roster.nodes.contains_key(node));
        self.awaited.retain(|node, _| nodes.contains(node));
        for node in nodes {
            self.awaited.entry(node).or_insert(cx.now.moment + ANSWER_WAIT);
            cx.send(node, Control::Leading.frame());
        }
        (self.asked, self.told) = (Some((leader, cx.now.moment)), Default::default());
    }

    /// A node whose disk has failed is as good as silent.
    pub fn hear(&mut self, node: NodeId, report: &NodeReport) {
        match report.disk_failure() {
            Some(_) => self.give_up(node),
            None => _ = self.awaited.remove(&node),
        }
    }

    pub fn give_up(&mut self, node: NodeId) {
        self.awaited.entry(node).and_modify(|from| *from = Moment::default());
    }

    /// Returns when there may be more to say.
    pub fn flush(&mut self, cx: &mut Context<'_>, key: &SigningKey) -> Option<Moment> {
        let (now, version) = (cx.now.moment, cx.network.version);
        self.forget_if_stale(now);
        let (leader, _) = self.asked?;
        let silent = self.awaited.iter().filter(|(_, from)| **from <= now).map(|(node, _)| *node);
        let news = (version, BTreeSet::from_iter(silent));
        if news != self.told {
            let silence = Silence::sign(version, news.1.clone(), key, &cx.network.map.salt);
            cx.send(leader, Control::Silent(silence).frame());
            self.told = news;
        }
        self.awaited.values().copied().filter(|from| *from > now).min()
    }

    fn forget_if_stale(&mut self, now: Moment) {
        if self.asked.is_some_and(|(_, at)| now - at >= DOUBT_LIFE) {
            *self = Self::default();
        }
    }
}
