//! What a courier needs of the network: to send onions that others have sealed, and to pass maps on.

use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{MailboxId, Moment, Random};
use swarmpost_map::Duty;
use swarmpost_wire::link::{Onion, OnionName, StreamId};

use super::{Network, Sealed};
use crate::requests::{Owner, Request};
use crate::slots::{GuardSlots, place};

impl Network {
    /// Sends an onion of one route, whose frames are reported unopened. It gives `None` if there is no link.
    pub(crate) fn pass_on(
        &mut self,
        now: Moment,
        duty: Duty,
        onion: Onion,
        own: MailboxId,
    ) -> Option<StreamId> {
        let is_read = duty == Duty::Read;
        self.is_send_waiting |= !is_read && self.send_link().is_none();
        if is_read { self.link() } else { self.send_link().filter(|_| self.takes_uploads()) }?;
        let request = Request {
            owner: Owner::Courier,
            mailbox: own,
            checked: None,
            is_read,
            opens_short: false,
            is_routine: false,
            is_claim: false,
            name: OnionName::of(&onion.payload),
            priority: onion.priority,
            bytes: onion.payload.len(),
            // Only the middle can say which member is next.
            routes: onion.routes.iter().map(|route| [route.middle; 2]).collect(),
            reader: Default::default(),
            wait: self.requests[place(duty)].wait(is_read, onion.payload.len(), 0),
            started: now,
        };
        self.open(now, Sealed { duty, onion, request }, false)
    }

    /// So many bytes have come for other workers. They show that the link works and pay for dials, as the worker's own mail
    /// does.
    pub(crate) fn note_carried(&mut self, now: Moment, duty: Duty, bytes: usize) {
        self.slots.note_answer(now, duty);
        self.moved_bytes += bytes;
    }

    pub(crate) fn least_rtt(&self, duty: Duty) -> Duration {
        self.slots.link(duty).map_or(self.memory.rtt, |link| link.least_rtt)
    }

    pub(crate) fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    /// A device keeps no signatures of its map, and only a new link can ask for them.
    pub(crate) fn ask_for_whole_map(&mut self, now: Moment) {
        self.map_cache.passing_on = Some(None);
        self.with_slots(now, GuardSlots::start_over);
    }

    /// That map, once it has come.
    pub(crate) fn whole_map(&mut self) -> Option<Bytes> {
        self.map_cache.passing_on.take_if(|map| map.is_some()).flatten()
    }

    /// Takes a map that a courier has brought. Returns whether it is a true one.
    pub(crate) fn take_map(&mut self, now: Moment, update: &[u8]) -> bool {
        let is_newer = self.map_cache.apply(update);
        if is_newer == Ok(true) {
            self.with_slots(now, GuardSlots::on_new_map);
            self.revision += 1;
        }
        is_newer.is_ok()
    }
}
