//! The member's end of one onion's path.

use swarmpost_base::{Extras, Moment, NodeId};
use swarmpost_onion::ReplyWriter;
use swarmpost_service::Context;
use swarmpost_wire::courier::is_passing;
use swarmpost_wire::mail::Reply;
use swarmpost_wire::peer::{Back, CircuitId, PeerFrame};

/// A circuit's middle, and the middle's number for it.
pub type CircuitKey = (NodeId, CircuitId);

pub struct Circuit {
    pub key: CircuitKey,
    pub writer: ReplyWriter,
    /// When its onion came. Any read index that is asked for later will do, so a reader that has queued seldom waits for one.
    pub arrived: Moment,
    /// For [`Circuit::answer`].
    pub extras: Extras,
}

impl Circuit {
    /// Sends as much of what was written as there is credit for.
    pub fn transmit(&mut self, cx: &mut Context<'_>) {
        self.writer.map_version = cx.network.map.version;
        while let Some(frame) = self.writer.next_frame() {
            cx.send(self.key.0, PeerFrame::Back(self.key.1, frame));
        }
    }

    /// Ends a circuit on which nothing has been sent, and which therefore has credit.
    pub fn answer(mut self, cx: &mut Context<'_>, reply: &Reply) {
        if is_passing(reply) {
            self.writer.least_bytes = 0;
        }
        self.writer.write_with(reply, &self.extras);
        self.writer.finish();
        self.transmit(cx);
    }
}

/// Has the middle tell a reader to wait. The middle passes on only the first, and none after a reply.
pub fn queued(cx: &mut Context<'_>, (middle, circuit): CircuitKey) {
    cx.send(middle, PeerFrame::Back(circuit, Back::Queued));
}

/// Tells the middle that this member has no such circuit.
pub fn reset(cx: &mut Context<'_>, (middle, circuit): CircuitKey) {
    cx.send(middle, PeerFrame::Back(circuit, Back::Reset));
}
