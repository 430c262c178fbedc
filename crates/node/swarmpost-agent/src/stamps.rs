//! Puts this node's clock before what it answers to relays, so that they see when its frames fall behind.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_service::Action;
use swarmpost_wire::peer::{Channel, PeerFrame, STAMP_GAP};

/// A turn that begins this late shows a stall.
const STALL_MIN: Duration = Duration::from_millis(600);
/// A member answers a ping in its first turn after a stall, and takes many to push the mail that it missed. It gives no
/// stamp meanwhile, so that the middles count one stall and the next together.
const RECOVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Stamps {
    sent_at: BTreeMap<NodeId, Moment>,
    /// When a member's next turn is due.
    pub turn_due: Option<Moment>,
    recovered_at: Moment,
}

impl Stamps {
    /// Adds those that are due among the actions from `start` on. None travels alone, so none wakes a peer.
    pub fn add(&mut self, now: Moment, out: &mut Vec<Action>, start: usize) {
        if self.turn_due.take_if(|due| now - *due >= STALL_MIN).is_some() {
            self.recovered_at = now + RECOVERY;
        }
        if now < self.recovered_at {
            return;
        }
        let mut place = start;
        while let Some(action) = out.get(place) {
            if let Action::Send(peer, _, ref frame) = *action
                && frame.is_stamped()
                && self.sent_at.get(&peer).is_none_or(|&at| now - at >= STAMP_GAP)
            {
                self.sent_at.insert(peer, now);
                out.insert(place, Action::Send(peer, Channel::Live, PeerFrame::Stamp(now.0)));
            }
            place += 1;
        }
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.sent_at.remove(&peer);
    }
}
