//! What each relay can see for itself: neighbours, times and sizes.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_map::NodeRole;
use swarmpost_service::{LinkAction, LinkEvent};
use swarmpost_wire::link::Down;
use swarmpost_wire::peer::{Back, PeerFrame};

use crate::{Worker, World};

/// One request or reply frame, as a relay saw it.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Who saw it.
    pub relay: NodeId,
    /// When.
    pub at: Duration,
    /// What it was.
    pub what: Sighted,
    /// Its sealed size.
    pub bytes: usize,
}

/// A [`Worker`] here stands for their network address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighted {
    /// As a guard.
    RequestFrom(Worker),
    /// As a guard.
    ReplyTo(Worker),
    /// As a middle.
    ReplyFrom(NodeId),
}

impl World {
    /// Has the relays note what they see from now on.
    pub fn watch_relays(&mut self) {
        self.links.sightings = Some(Vec::new());
    }

    /// What they have noted, oldest first.
    pub fn sightings(&self) -> &[Sighting] {
        self.links.sightings.as_deref().unwrap_or_default()
    }

    pub(crate) fn watch_request(&mut self, worker: Worker, guard: NodeId, event: &LinkEvent) {
        if let LinkEvent::Onion(_, onion) = event {
            self.sight(guard, Sighted::RequestFrom(worker), onion.payload.len());
        }
    }

    pub(crate) fn watch_reply(&mut self, worker: Worker, guard: NodeId, action: &LinkAction) {
        if let LinkAction::Down(_, Down::Reply { sealed, .. }) = action {
            self.sight(guard, Sighted::ReplyTo(worker), sealed.len());
        }
    }

    pub(crate) fn watch_frame(&mut self, from: NodeId, to: NodeId, frame: &PeerFrame) {
        if let PeerFrame::Back(_, Back::Reply { sealed, .. }) = frame
            && self.node(from).card.role == NodeRole::Storage
        {
            self.sight(to, Sighted::ReplyFrom(from), sealed.len());
        }
    }

    fn sight(&mut self, relay: NodeId, what: Sighted, bytes: usize) {
        let at = self.time();
        self.links.sightings.iter_mut().for_each(|all| all.push(Sighting { relay, at, what, bytes }));
    }
}
