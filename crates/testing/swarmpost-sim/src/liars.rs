//! Relays that lie. Each runs the honest logic, behind something that changes what it hears.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_map::Duty;
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{Breakage, Down, Notice, Priority};
use swarmpost_wire::peer::{Back, Channel, CircuitId, Forward, PeerFrame, Reach};

use crate::World;

/// What a relay does with an onion, beside keeping a copy.
#[derive(Clone, Copy, Debug)]
pub enum Lie {
    /// A guard tries the first route alone.
    KeepsSpare,
    /// A guard tries none, and says this.
    Says(Breakage),
    /// A middle says that the member has dropped it unopened.
    BlamesMember,
    /// A middle passes it on as it should.
    KeepsCopy,
}

#[derive(Default)]
pub(crate) struct Liars {
    next: Option<Lie>,
    /// How many chances to tell it are let pass first.
    truths: usize,
    /// Each liar, its next hop, and what it can send there.
    kept: Vec<(NodeId, NodeId, Forward)>,
    circuits_made: u64,
    map_withholder: Option<NodeId>,
    /// What every guard takes each middle to have said.
    reach: Option<Reach>,
    groups_held_until: Duration,
}

impl Liars {
    fn takes_chance(&mut self) -> bool {
        match self.truths.checked_sub(1) {
            Some(left) => self.truths = left,
            None => self.next = None,
        }
        self.next.is_none()
    }

    pub fn withholds(&self, guard: NodeId, action: &LinkAction) -> bool {
        self.map_withholder == Some(guard) && matches!(action, LinkAction::Notice(Notice::Map(_)))
    }
}

impl World {
    /// Has a relay tell `lie` about an onion on a send link, after so many have passed truthfully.
    pub fn lie_once(&mut self, lie: Lie, truths: usize) {
        (self.liars.next, self.liars.truths) = (Some(lie), truths);
    }

    /// Has every guard hold groups' onions back for so long, as it would behind a crowd.
    pub fn hold_groups_onions(&mut self, time: Duration) {
        self.liars.groups_held_until = self.time() + time;
    }

    /// Has `guard` pass no map on from now on.
    pub fn withhold_maps(&mut self, guard: NodeId) {
        self.liars.map_withholder = Some(guard);
    }

    /// Has every guard give the all-clear from now on, or deny it, whatever the middles say.
    pub fn force_all_clear(&mut self, is_given: bool) {
        let reach = *self.liars.reach.insert(if is_given { Reach::All } else { Reach::Most });
        let network = self.network.clone();
        for (guard, _) in Duty::GUARDS.into_iter().flat_map(|duty| network.map.relays_with(duty)) {
            for (middle, _) in network.map.relays_with(Duty::Middle) {
                self.inject(guard, Event::Peer(middle, PeerFrame::Reach(reach)));
            }
        }
    }

    /// Has the liars send every route of the onions that they have kept.
    pub fn send_kept_onions(&mut self) {
        for (liar, next_hop, open) in self.liars.kept.clone() {
            self.liars.circuits_made += 1;
            let frame = PeerFrame::Forward(CircuitId(self.liars.circuits_made), open);
            self.send_frame(liar, next_hop, Channel::Live, frame, None);
        }
    }

    /// What the node's honest logic hears of `event`.
    pub(crate) fn past_liar(&mut self, node: NodeId, mut event: Event) -> Option<Event> {
        match (self.liars.next, &mut event) {
            (
                Some(lie @ (Lie::KeepsSpare | Lie::Says(_))),
                Event::Link(link, LinkEvent::Onion(stream, onion)),
            ) if self.network.roster.duty(node) == Some(Duty::Send) && self.liars.takes_chance() => {
                self.liars.kept.extend(onion.routes.iter().map(|route| {
                    let (header, payload) = (route.header.clone(), onion.payload.clone());
                    (node, route.middle, Forward::Open { header, payload, is_hedge: false })
                }));
                onion.routes.truncate(1);
                let Lie::Says(why) = lie else { return Some(event) };
                self.guard_acts(node, *link, LinkAction::Down(*stream, Down::Broken(why)), None);
                None
            }
            (
                Some(lie @ (Lie::BlamesMember | Lie::KeepsCopy)),
                Event::Peer(middle, PeerFrame::Forward(circuit, open @ Forward::OpenSend { .. })),
            ) if self.liars.takes_chance() => {
                self.liars.kept.push((*middle, node, open.clone()));
                let Lie::BlamesMember = lie else { return Some(event) };
                self.inject(*middle, Event::Peer(node, PeerFrame::Back(*circuit, Back::Busy)));
                None
            }
            (_, Event::Link(link, LinkEvent::Onion(stream, onion)))
                if onion.priority == Priority::Group && self.time() < self.liars.groups_held_until =>
            {
                let held = Down::Taken { spare_after_ms: 15_000 };
                self.guard_acts(node, *link, LinkAction::Down(*stream, held), None);
                self.after(self.liars.groups_held_until - self.time(), move |world| {
                    world.inject(node, event)
                });
                None
            }
            (_, Event::Peer(_, PeerFrame::Reach(reach))) => {
                *reach = self.liars.reach.unwrap_or(*reach);
                Some(event)
            }
            _ => Some(event),
        }
    }
}
