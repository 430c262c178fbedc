//! A node's real service, wrapped in the lab's network, clock and counters.

use std::{sync::mpsc::SyncSender, time::Duration};

use swarmpost_base::{Moment, Now, WallTime, codec::encoded_len};
use swarmpost_service::{Action, Event, Service};
use swarmpost_wire::{
    peer::Channel,
    report::{CopyHealth, RoleReport},
};
use tokio::sync::watch;

use super::{
    control::{Conditions, SentBytes, Setting, Sighting},
    hops::Hops,
    wan::Wan,
};

const SIGHTING_PERIOD: Duration = Duration::from_millis(500);

pub struct LabService {
    inner: Box<dyn Service>,
    conditions: watch::Receiver<Conditions>,
    clock_offset_ms: i64,
    wan: Wan,
    hops: Hops,
    /// What the inner service has just emitted.
    emitted: Vec<Action>,
    /// When the inner service wants its next flush. A frame that is only being delayed must not cost it one.
    flush_at: Moment,
    sent: SentBytes,
    sightings: SyncSender<Sighting>,
    next_sighting: Moment,
}

impl LabService {
    pub fn new(
        inner: Box<dyn Service>,
        setting: &Setting,
        mut conditions: watch::Receiver<Conditions>,
        sightings: SyncSender<Sighting>,
    ) -> Self {
        conditions.mark_changed();
        Self {
            inner,
            conditions,
            clock_offset_ms: 0,
            wan: Wan::new(setting),
            hops: Hops::new(setting.seed.random("hops", setting.me)),
            emitted: Vec::new(),
            flush_at: Moment(0),
            sent: SentBytes::default(),
            sightings,
            next_sighting: Moment(0),
        }
    }

    fn follow_conditions(&mut self, now: Now, out: &mut Vec<Action>) {
        if self.conditions.has_changed().unwrap_or(false) {
            let conditions = self.conditions.borrow_and_update().clone();
            self.clock_offset_ms = conditions.clock_offset_ms;
            self.hops.failure = conditions.hop_failure;
            self.wan.partitions = conditions.partitions;
            self.wan.degradations = conditions.degradations;
            self.settle(now, out);
        }
    }

    fn settle(&mut self, now: Now, out: &mut Vec<Action>) {
        for event in self.wan.settle(now.moment, out) {
            self.deliver(now, event, out);
        }
    }

    fn deliver(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        if self.hops.admits(&event) {
            self.inner.handle(self.skewed(now), event, &mut self.emitted);
            self.flush_at = now.moment;
            self.pass_on(now, out);
        }
    }

    fn pass_on(&mut self, now: Now, out: &mut Vec<Action>) {
        for action in self.emitted.drain(..).filter(|action| self.hops.releases(action)) {
            match &action {
                Action::Send(_, Channel::Live, frame) => self.sent.live += encoded_len(frame) as u64,
                Action::Send(_, Channel::Copy, frame) => self.sent.copy += encoded_len(frame) as u64,
                _ => {}
            }
            self.wan.send(now.moment, action, out);
        }
    }

    fn skewed(&self, now: Now) -> Now {
        Now { wall: WallTime(now.wall.0.saturating_add_signed(self.clock_offset_ms)), ..now }
    }

    fn sighting(&self, now: Now) -> Sighting {
        let RoleReport { ready, shards, .. } = self.report(now);
        let current =
            shards.iter().filter(|shard| shard.health == CopyHealth::Current).map(|shard| shard.shard);
        let leads = shards.iter().filter_map(|shard| Some((shard.shard, shard.leads_in_term?)));
        Sighting { ready, current: current.collect(), leads: leads.collect(), sent: self.sent }
    }
}

impl Service for LabService {
    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        self.follow_conditions(now, out);
        if let Some(event) = self.wan.receive(now.moment, event) {
            self.deliver(now, event, out);
        }
    }

    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment {
        self.follow_conditions(now, out);
        self.settle(now, out);
        while let Some(event) = self.wan.arrived(now.moment) {
            self.deliver(now, event, out);
        }
        if self.flush_at <= now.moment {
            self.flush_at = self.inner.flush(self.skewed(now), &mut self.emitted);
            self.pass_on(now, out);
        }
        if self.next_sighting <= now.moment {
            self.next_sighting = now.moment + SIGHTING_PERIOD;
            // A lab that is not reading must not stall the node.
            let _ = self.sightings.try_send(self.sighting(now));
        }
        self.wan.next_wake(now.moment).into_iter().fold(self.flush_at.min(self.next_sighting), Moment::min)
    }

    fn report(&self, now: Now) -> RoleReport {
        self.inner.report(self.skewed(now))
    }
}
