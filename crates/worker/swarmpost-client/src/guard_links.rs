//! Joins an engine to real links. The simulator does it with the same code.

use std::collections::BTreeMap;

use swarmpost_link::{Dialer, GuardEvent, GuardLink, LinkStatus};
use swarmpost_wire::link::LinkId;
use tokio::sync::mpsc;

use crate::Event;
use crate::engine::{Input, Output};

/// One engine's links. It must be used inside a tokio runtime.
pub struct GuardLinks {
    dialer: Dialer,
    open: BTreeMap<LinkId, GuardLink>,
    events: mpsc::Sender<(LinkId, GuardEvent)>,
}

impl GuardLinks {
    /// What happens on the links goes to `events`, for [`GuardLinks::input`].
    pub fn new(dialer: Dialer, events: mpsc::Sender<(LinkId, GuardEvent)>) -> Self {
        Self { dialer, open: BTreeMap::new(), events }
    }

    /// Bytes sent and received so far.
    pub fn bytes(&self) -> (u64, u64) {
        self.dialer.bytes()
    }

    pub(crate) fn dialer(&self) -> &Dialer {
        &self.dialer
    }

    /// Carries out one of the engine's outputs, or gives it back if it is an event.
    pub fn act(&mut self, output: Output) -> Option<Event> {
        match output {
            Output::Dial { link, target, hello, twice, tcp, map_start } => {
                if tcp {
                    self.dialer.expect_tcp();
                }
                let dialled = self.dialer.resuming(map_start).dial_with(
                    link,
                    target,
                    hello,
                    twice,
                    self.events.clone(),
                );
                self.open.insert(link, dialled);
            }
            Output::Knock { link, target, tcp } => self.dialer.knock(link, target, tcp, self.events.clone()),
            Output::Ring { link, target } => self.dialer.ring(link, target, self.events.clone()),
            Output::Probe { link } => self.open.get(&link)?.probe(),
            Output::Open { link, stream, onion } => self.open.get(&link)?.open(stream, onion),
            Output::Cancel { link, stream } => self.open.get(&link)?.cancel(stream),
            Output::Close { link } => drop(self.open.remove(&link)),
            Output::Event(event) => return Some(event),
        }
        None
    }

    /// Hangs up on every link, and returns which there were.
    pub fn close_all(&mut self) -> Vec<LinkId> {
        std::mem::take(&mut self.open).into_keys().collect()
    }

    /// What the engine is to be told of each link before a flush.
    pub fn statuses(&self) -> impl Iterator<Item = (LinkId, Input)> {
        self.open.iter().map(|(&id, link)| {
            let LinkStatus { rtt, silent_for, bytes_received: received_bytes, is_tcp: tcp, rates, .. } =
                link.status();
            (id, Input::Status { rtt, silent_for, received_bytes, tcp, rates })
        })
    }

    /// A link's event, as the engine takes it.
    pub fn input(event: GuardEvent) -> Input {
        match event {
            GuardEvent::Up { rtt, is_all_clear } => {
                Input::Up { rtt, is_all_clear, pulse_gap: swarmpost_wire::link::PULSE_GAP }
            }
            GuardEvent::Notice(notice) => Input::Notice(notice),
            GuardEvent::Delivered(stream) => Input::Delivered(stream),
            GuardEvent::Down(stream, down) => Input::Down(stream, down),
            GuardEvent::MapStart(start) => Input::MapStart(start),
            GuardEvent::Echo => Input::Echo,
            GuardEvent::Closed(obstacle) => {
                tracing::debug!(%obstacle, "a link to a guard ended");
                Input::Closed(obstacle)
            }
        }
    }
}
