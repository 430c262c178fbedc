//! Asking the signers whether they can hear the nodes that the leader is about to call lost.

use swarmpost_base::NodeId;
use swarmpost_map::NodeState;
use swarmpost_service::Context;
use swarmpost_wire::{report::Control, testimony::Silence};

use super::Office;
use crate::{admin::Request, roll_call::ANSWER_WAIT, silences::Jury, witness::DOUBT_GAP};

impl Office {
    /// It asks early enough to have the answers when a node's time is up.
    pub(super) fn voice_doubts(&mut self, cx: &mut Context<'_>) {
        let Some(jury) = Jury::of(cx.network) else { return };
        let (roster, mut nodes) = (&cx.network.roster, self.given_up.clone());
        let waiting = self.requests.iter().map(|it| &it.asked);
        for asked in waiting.chain(self.roll_calls.iter().map(|it| &it.asked)) {
            if let Request::DeclareLost(named) = &asked.request {
                nodes.extend(named);
            }
        }
        let soon = roster.policy.replace_after.saturating_sub(ANSWER_WAIT + DOUBT_GAP);
        nodes.extend(roster.nodes.keys().filter(|&&node| self.fleet.absence(node) > soon));
        nodes.retain(|node| roster.nodes.get(node).is_some_and(|record| record.state != NodeState::Lost));
        let (before, asked_at) = &self.doubted;
        if nodes != *before || !nodes.is_empty() && cx.now.moment - *asked_at >= DOUBT_GAP {
            let doubts = Control::Doubts(nodes.clone()).frame();
            jury.signers.into_iter().for_each(|signer| cx.send(signer, doubts.clone()));
            self.doubted = (nodes, cx.now.moment);
        }
    }

    pub fn hear_silence(&mut self, cx: &Context<'_>, from: NodeId, silence: Silence) {
        if cx.network.signing_nodes().any(|signer| signer == from) {
            self.fleet.silences.hear(from, silence, cx.network);
            self.has_news = true;
        }
    }
}
