//! What links and guards tell the network.

use swarmpost_base::Moment;
use swarmpost_map::Duty;
use swarmpost_wire::link::{Breakage, Down, LinkId, Notice, Obstacle, Rates, StreamId};

use super::Network;
use crate::Input;
use crate::budget::SMALL_BYTES;
use crate::context::relay_of;
use crate::requests::Answered;
use crate::slots::{GuardSlots, place};
use crate::timing::{HOLD, REST, SLACK};
use swarmpost_mail::Event;

impl Network {
    pub(crate) fn handle(&mut self, now: Moment, id: LinkId, input: Input) {
        let duty = Duty::GUARDS.into_iter().find(|&duty| self.carriers[place(duty)] == Some(id));
        if matches!(input, Input::Up { .. } | Input::Notice(Notice::Welcome { .. }))
            && let Some(link) = self.slots.find(id)
        {
            self.steps.note_dial(now, link);
        }
        match (input, duty) {
            (Input::Up { rtt, is_all_clear, pulse_gap }, _) => {
                self.with_slots(now, |slots, cx| slots.on_up(cx, id, rtt, is_all_clear));
                self.slots.find(id).into_iter().for_each(|link| link.pulse_gap = pulse_gap);
            }
            (Input::Closed(obstacle), _) => {
                self.with_slots(now, |slots, cx| slots.on_closed(cx, id, obstacle))
            }
            (Input::Echo, _) => self.slots.on_echo(now, id),
            (Input::MapStart(start), _) => {
                let gained = self.map_cache.keep_start(start);
                if gained > 0 {
                    self.earn(gained);
                    self.with_slots(now, |slots, cx| slots.on_map_progress(cx, id));
                }
            }
            (Input::Notice(notice), _) => {
                self.revision += 1;
                self.with_slots(now, |slots, cx| slots.on_notice(cx, id, &notice));
                match (notice, duty) {
                    (Notice::Map(update), _) => self.update_map(now, id, &update),
                    (Notice::InLine { wait_ms: 0 }, Some(Duty::Read)) => {
                        self.discretion.note_held_reads_leave(now, &mut self.random)
                    }
                    (Notice::Hampered(false), Some(duty)) => self.obstacles.renew(now, duty),
                    _ => {}
                }
            }
            (Input::Status { rtt, silent_for, received_bytes, tcp, rates }, _) => {
                self.rates = Rates { up: rates.up.or(self.rates.up), down: rates.down.or(self.rates.down) };
                let Some(link) = self.slots.find(id) else { return };
                (link.rtt, link.tcp) = (rtt.unwrap_or(link.rtt), tcp);
                link.least_rtt = link.least_rtt.min(link.rtt);
                let heard_at = link.heard_at;
                link.note_status(now, silent_for, received_bytes, rates);
                // The last handshake has then sat through a hang, and must not set the next search's pace.
                if link.spoke && link.heard_at + REST > now && self.memory.rtt > link.rtt + REST {
                    self.memory.rtt = link.rtt;
                }
                // A guard sends a send link nothing unasked, so what is heard of it now is acknowledgments.
                let is_uploading = duty == Some(Duty::Send)
                    && self.requests[place(Duty::Send)].unsent_requests().any(|it| it.bytes > SMALL_BYTES);
                if is_uploading && link.heard_at > heard_at + SLACK {
                    self.steps.note_upload();
                }
                if let Some(duty) = duty {
                    self.requests[place(duty)].note_traffic(link);
                }
            }
            (Input::Delivered(stream), Some(duty)) => self.on_delivered(now, duty, stream),
            (Input::Down(stream, down), Some(duty)) => self.on_down(now, duty, stream, down),
            (Input::Delivered(_) | Input::Down(..), None) => {}
        }
    }

    fn on_delivered(&mut self, now: Moment, duty: Duty, stream: StreamId) {
        let Some(link) = self.slots.link_mut(duty) else { return };
        if self.requests[place(duty)].on_delivered(now, stream) {
            link.note_delivery(now);
            self.is_upload_cut &= !(duty == Duty::Send && now > link.dialled_at + HOLD);
        }
    }

    fn on_down(&mut self, now: Moment, duty: Duty, stream: StreamId, down: Down) {
        let Some(link) = self.slots.link_mut(duty) else { return };
        link.note_word(now);
        match &down {
            Down::Reply { sealed, last, .. } => tracing::trace!(?stream, bytes = sealed.len(), last, "heard"),
            word => tracing::trace!(?stream, ?word, "heard"),
        }
        // A read that is told to wait is in a line, whose guard is answering.
        let is_put_off = matches!(down, Down::Delayed | Down::Broken(Breakage::Busy { .. }));
        self.steps.count += u64::from(is_put_off && duty == Duty::Read);
        if self.watch.has(stream) {
            if self.watch.hear(stream, &down) {
                self.obstacles.renew(now, duty);
            }
            return;
        }
        let (requests, key) = (&mut self.requests[place(duty)], link.key);
        let answered = requests.on_down(now, link, stream, down, &mut self.out);
        let version = std::mem::take(&mut requests.map_version_heard);
        self.hear_of_map(now, version);
        let Some(Answered { mailbox, hops: [middle, member], started }) = answered else { return };
        if let Some((guard, _)) = relay_of(&self.map_cache, key) {
            self.emit(Event::Path { mailbox, duty, hops: [guard, middle, member], started });
        }
        self.paths.pardon(middle);
        self.slots.note_answer(now, duty);
    }

    /// A node beyond the guard has this version. A guard that keeps failing to pass it on is left.
    fn hear_of_map(&mut self, now: Moment, version: u64) {
        let duty = if self.slots.link(Duty::Read).is_some() { Duty::Read } else { Duty::Send };
        let Some(source) = self.slots.link_mut(duty) else { return };
        let Some(is_lasting_link) = self.map_cache.note_lag(now, source.id, version) else { return };
        tracing::warn!("a guard is not passing new maps on, so another will be used");
        source.leaving |= is_lasting_link;
        relay_of(&self.map_cache, source.key)
            .into_iter()
            .for_each(|(node, _)| self.memory.guards.demote(node));
    }

    fn update_map(&mut self, now: Moment, id: LinkId, update: &[u8]) {
        let asked_from = self.map_cache.version_to_ask_from();
        match self.map_cache.apply(update) {
            Ok(true) => {
                self.earn(update.len());
                Duty::GUARDS.into_iter().for_each(|duty| self.obstacles.renew(now, duty));
                self.with_slots(now, GuardSlots::on_new_map);
            }
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "a relay sent a map that cannot be used");
                // Only a new link can ask for the whole map.
                if self.map_cache.map().is_none() || self.map_cache.version_to_ask_from() < asked_from {
                    self.with_slots(now, |slots, cx| slots.on_closed(cx, id, Obstacle::HungUp));
                }
            }
        }
    }
}
