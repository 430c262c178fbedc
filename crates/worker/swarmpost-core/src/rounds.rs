//! Fetches that overlap. The engine answers only for its latest, so they take turns, and all that wait share the next.

use serde::{Deserialize, Serialize};
use swarmpost_base::Moment;
use swarmpost_engine::Engine;
use swarmpost_mail::Result;

/// Names work on the network that is under way. A core that did not give it out starts that work anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    core: u32,
    round: u64,
}

pub(crate) struct Rounds {
    core: u32,
    begun: u64,
    /// The last round to have reached every mailbox's end.
    done: u64,
    is_under_way: bool,
}

impl Rounds {
    pub(crate) fn new(core: u32) -> Self {
        Self { core, begun: 0, done: 0, is_under_way: false }
    }

    /// For work that begins from now on.
    pub(crate) fn ticket(&self) -> Ticket {
        Ticket { core: self.core, round: self.begun + 1 }
    }

    pub(crate) fn own(&self, ticket: Option<Ticket>) -> Option<Ticket> {
        ticket.filter(|ticket| ticket.core == self.core)
    }

    pub(crate) fn give_up(&mut self) {
        self.is_under_way = false;
    }

    /// Returns the ticket to come back with, until a round has ended that began after the first call.
    pub(crate) fn fetch(
        &mut self,
        engine: &mut Engine,
        now: Moment,
        ticket: Option<Ticket>,
    ) -> Result<Option<Ticket>> {
        let known = self.own(ticket);
        let ticket = known.unwrap_or(self.ticket());
        if self.is_under_way && ticket.round > self.done {
            let is_fetched = engine.is_fetched();
            self.is_under_way = matches!(is_fetched, Ok(false));
            match is_fetched {
                Ok(true) => self.done = self.begun,
                Ok(false) if known.is_none() => engine.hurry(),
                Err(error) if ticket.round <= self.begun => return Err(error),
                _ => {}
            }
        }
        if ticket.round <= self.done {
            return Ok(None);
        }
        if !self.is_under_way {
            engine.fetch(now);
            engine.check_health()?;
            (self.begun, self.is_under_way) = (self.begun + 1, true);
        }
        Ok(Some(ticket))
    }
}
