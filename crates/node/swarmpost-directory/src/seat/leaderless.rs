//! What a directory node does to get a leader again, when elections alone cannot.

use std::collections::BTreeSet;

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::{Endorsement, History, NodeRole, NodeState};
use swarmpost_service::{Context, Role};
use swarmpost_wire::report::Control;

use super::{GROUP, Seat};
use crate::admin::{Answer, Response};
use crate::{losses::log_history_after, status::some, vigil::Vigil};

impl Seat {
    pub(super) fn reseat(
        &self,
        cx: &mut Context<'_>,
        base: u64,
        history: &History,
        mut endorsements: Vec<Endorsement>,
    ) -> Answer {
        if base != cx.network.version || history.start <= base || self.leader(cx.now, cx.me).is_some() {
            return Answer::Elsewhere(None);
        }
        let next = cx.network.reseated(history);
        // A node is taken for lost only once most of the fleet has shown that it holds no newer map.
        let is_awaited = |node: &NodeId| {
            cx.network.roster.nodes[node] != next.roster.nodes[node] && !self.told_lost().contains(node)
        };
        let awaited = Vec::from_iter(cx.network.signing_nodes().filter(is_awaited));
        if !awaited.is_empty() {
            return Answer::NotYet(format!(
                "it waits for {}. Start them, or run `swarmpost node declare-lost`",
                some(awaited)
            ));
        }
        let Some(own) = next.endorse(&self.key) else { return Answer::Elsewhere(None) };
        endorsements.push(own);
        if let Some(signed) = next.signed(endorsements) {
            let update = Control::Update(signed.update_for_node(0)).frame();
            signed.signing_nodes().for_each(|node| cx.send(node, update.clone()));
        }
        Answer::Good(Response::Endorsed(own))
    }

    pub(super) fn name_the_lost(&mut self, cx: &Context<'_>) {
        let lost = cx
            .network
            .roster
            .with_role(NodeRole::Directory)
            .filter(|(_, record)| record.state == NodeState::Lost);
        // A log may name voters that have since been lost or evicted. But if it has missed a new signer, the group has gone on
        // without them, and to count them as its bad disks would let this log fork from that one.
        let voters = self.replicas.voters(GROUP);
        let is_behind = cx.network.signing_nodes().any(|node| !voters.contains(&node));
        let gone = lost.map(|(node, _)| node).chain(cx.network.departed()).chain(self.told_lost());
        self.replicas.set_lost(gone.filter(|_| !is_behind || self.accepts_loss).collect());
    }

    pub(super) fn keep_vigil(&mut self, cx: &mut Context<'_>) -> Option<Moment> {
        if self.leader(cx.now, cx.me).is_some() || !cx.network.roster.founded {
            self.vigil = None;
            return None;
        }
        let vigil = self.vigil.get_or_insert_with(|| Vigil::begin(cx.now.moment));
        let (silent, due) = (vigil.flush(cx), vigil.due);
        if silent.as_ref().is_some_and(BTreeSet::is_empty) && self.has_given_up_log(cx) {
            self.accept_loss(cx);
        }
        for node in silent.unwrap_or_default() {
            if self.presumed_lost.insert(node) {
                tracing::warn!(%node, "going on without a silent directory node");
                // It may have signed a map with one that has since been restored, so the whole fleet must be heard first.
                self.sure_from = None;
            }
        }
        Some(due)
    }

    /// Goes on from the best log that is left.
    pub(super) fn accept_loss(&mut self, cx: &Context<'_>) {
        self.accepts_loss = true;
        self.name_the_lost(cx);
        // Not while it is only electing, or waits for a node that may have the best log.
        if self.replicas.reports(cx.now).iter().any(|copy| copy.health.is_stranded()) {
            let last = self.replicas.history(GROUP).unwrap_or_default().number.max(reseated_at(cx));
            self.replicas.accept_loss(GROUP, log_history_after(last, cx.now.wall));
        }
    }

    /// Whether a backup has brought back a log whose loss the operator has accepted, and whose voters are gone.
    fn has_given_up_log(&self, cx: &Context<'_>) -> bool {
        self.history.is_some_and(|number| number < reseated_at(cx))
    }
}

/// Every log that was begun since the operator last named the signers has a higher number than this.
fn reseated_at(cx: &Context<'_>) -> u64 {
    cx.network.reseated_in().map_or(0, History::log_number)
}
