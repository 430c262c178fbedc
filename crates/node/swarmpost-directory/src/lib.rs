//! The directory's logic: admission, placement and map signing.
//!
//! It is never on a message's path, and knows no mailbox and no worker. Its nodes share one Raft log. The leader hears the
//! fleet's reports, drafts each new version of the network and commits it. Then a majority signs it and it goes out.

pub mod admin;
mod admission;
mod changes;
mod comparison;
mod decisions;
mod departures;
mod disks;
mod epochs;
mod expiry;
mod fleet;
mod founding;
mod hindrances;
mod leaders;
mod listing;
mod lookout;
mod losses;
mod moves;
mod office;
mod outlook;
pub mod planner;
mod reach;
mod recall;
mod released;
mod requests;
mod roll_call;
mod seat;
mod seating;
mod signatures;
mod silences;
mod site_status;
mod slow_sites;
mod state;
mod status;
mod steward;
mod survey;
mod testimonies;
#[cfg(test)]
mod tests;
mod updates;
mod vault;
mod vigil;
mod warrant;
mod witness;

use std::{io, sync::Arc};

use swarmpost_agent::{Agent, expect_role};
use swarmpost_base::{Moment, Now, Random, SigningKey};
use swarmpost_map::{Genesis, Network, NodeRole};
use swarmpost_service::{Action, Disks, Event, Service};
use swarmpost_wire::report::RoleReport;

pub use admission::check_cards;
pub use founding::shortages;

use crate::{seat::Seat, state::State};

/// One directory node. Like any node it has an agent, which enrols it, caches its map and reports on it.
pub struct Directory(Agent<Seat>);

impl Directory {
    /// Opens the node's state. It blocks on the disk.
    pub fn open(
        key: SigningKey,
        genesis: &Genesis,
        disks: Disks,
        random: Random,
        _now: Now,
    ) -> io::Result<Self> {
        let state = State::genesis(genesis);
        let (public, operator, first) = (key.public(), genesis.operator, state.network.clone());
        let mut agent = Agent::open(key.clone(), genesis, disks.clone(), random, move |cx| {
            expect_role(cx, NodeRole::Directory)?;
            Seat::open(cx, key, operator, state, disks)
        })?;
        if genesis.signers().keys.contains(&public) {
            agent.start_from(first);
        }
        Ok(Self(agent))
    }

    /// The newest signed network that this node holds.
    pub fn network(&self) -> &Arc<Network> {
        self.0.network()
    }

    /// Delivers what this node has sent to itself since `start`, as its agent and its role talk like any two nodes.
    fn loop_back(&mut self, now: Now, start: usize, out: &mut Vec<Action>) -> bool {
        let Some(me) = self.0.me() else { return false };
        let (mut index, mut delivered) = (start, false);
        while index < out.len() {
            if !matches!(out[index], Action::Send(to, ..) if to == me) {
                index += 1;
            } else if let Action::Send(_, _, frame) = out.remove(index) {
                self.0.handle(now, Event::Peer(me, frame), out);
                delivered = true;
            }
        }
        delivered
    }
}

impl Service for Directory {
    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        let start = out.len();
        self.0.handle(now, event, out);
        self.loop_back(now, start, out);
    }

    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment {
        let start = out.len();
        let wake = self.0.flush(now, out);
        if self.loop_back(now, start, out) { now.moment } else { wake }
    }

    fn report(&self, now: Now) -> RoleReport {
        self.0.report(now)
    }
}
