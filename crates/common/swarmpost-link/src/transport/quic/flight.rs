//! What is in flight on one connection, and when more may follow.
//!
//! While quinn holds data that its own window blocks, it sends no acknowledgments either, and a link that is busy both
//! ways falls into taking turns. So quinn is told of no limit, and only reports what arrives and what is lost.
//!
//! Only packets that have left, and that must be acknowledged, are counted. So a full window always has an
//! acknowledgment or a loss coming to open it.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::beat::Pressure;
use super::controller::RateController;
use super::now;
use super::round_trip::RoundTrip;
use super::settings::FIRST_PACKET_BYTES;
use super::slack::Slack;
use super::stall::Stall;
use crate::lock;

/// What may leave in one burst, after a pause: this many packets, or more on a link too fast for a timer to keep up with.
const BURST_PACKETS: f64 = 2.0;
const BURST_TIME: Duration = Duration::from_millis(4);
/// On a beat, a burst is what the pace allows in so many. The pace follows the link's rate, so a thin link gets single packets.
const BURST_BEATS: u32 = 3;
/// A system call costs several times what a packet does, so bulk leaves in steps. One is at most this part of the window,
/// and takes at most this long at the pace, so a thin link still gets single packets.
const STEPS_A_WINDOW: u64 = 8;
const STEP_TIME: Duration = Duration::from_millis(12);
const STEP_PACKETS_MAX: u64 = 16;

const LARGE_WINDOW_BYTES: u64 = 32 * 1024;
const ASKS_MAX: u8 = 12;
const ASK_GAP_MIN: Duration = Duration::from_millis(200);

/// Shared with quinn, which takes it for a congestion controller.
#[derive(Clone)]
pub struct Flight(Arc<Mutex<State>>);

pub struct State {
    pub controller: RateController,
    pub stall: Stall,
    pub round_trip: RoundTrip,
    /// quinn knows a packet by the date that this gives it.
    pub slack: Slack,
    pub pressure: Pressure,
    /// The gap until the link's next pass, if it is served on a beat.
    pub beat: Duration,
    bytes: u64,
    /// Whether quinn may hold lost data, which goes before any new.
    pub owes_resends: bool,
    /// When the newest packet that has been acknowledged left.
    pub acknowledged_through: Option<Instant>,
    /// How often the other end has been asked since it last acknowledged anything, and when a packet last left.
    asked: (u8, Instant),
    /// When all that has been sent would have left, at the controller's pace.
    paced_until: Instant,
}

impl Flight {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(State::new(now(), FIRST_PACKET_BYTES))))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0)
    }
}

impl State {
    fn new(now: Instant, packet_bytes: u16) -> Self {
        let controller = RateController::new(now, packet_bytes.into());
        Self {
            controller,
            stall: Stall::default(),
            round_trip: RoundTrip::default(),
            slack: Slack::default(),
            pressure: Pressure::default(),
            beat: Duration::ZERO,
            bytes: 0,
            owes_resends: false,
            acknowledged_through: None,
            asked: (0, now),
            paced_until: now,
        }
    }

    /// Returns the beat, which holds until the next pass.
    pub fn begin_pass(&mut self, rtt: Duration) -> Duration {
        self.beat = self.pressure.beat(rtt);
        self.beat
    }

    /// Room in the window, if it is widened by `extra_packets`. Without those, less than a step counts as none.
    pub fn free_packets(&self, extra_packets: u64) -> u64 {
        let packet_bytes = self.controller.packet_bytes;
        let free = (self.controller.window_bytes() + extra_packets * packet_bytes).saturating_sub(self.bytes)
            / packet_bytes;
        if extra_packets == 0 && free < self.step_packets() { 0 } else { free }
    }

    fn step_packets(&self) -> u64 {
        // A beat gathers them already.
        if !self.beat.is_zero() {
            return 1;
        }
        let bytes = (self.controller.pace().unwrap_or(0.0) * STEP_TIME.as_secs_f64()) as u64;
        let bytes = bytes.min(self.controller.window_bytes() / STEPS_A_WINDOW);
        (bytes / self.controller.packet_bytes).clamp(1, STEP_PACKETS_MAX)
    }

    /// When to ask for an acknowledgment, if a large window has had none. One burst of loss can take all of its few, and
    /// QUIC alone would wait twice as long after each try.
    pub fn ask_at(&self, rtt: Duration) -> Option<Instant> {
        let (count, sent_at) = self.asked;
        (self.bytes >= LARGE_WINDOW_BYTES && count < ASKS_MAX).then(|| sent_at + (2 * rtt).max(ASK_GAP_MIN))
    }

    /// The smoothed round trip, given quinn's, which counts the slack's lead too.
    pub fn rtt(&self, quinns: Duration) -> Duration {
        if self.slack.is_used() { self.round_trip.smoothed } else { quinns }
    }

    pub fn note_asked(&mut self, now: Instant) {
        self.asked = (self.asked.0 + 1, now);
    }

    pub fn is_all_acknowledged(&self) -> bool {
        self.bytes == 0
    }

    /// How many packets the pace allows now, or else when it allows the next.
    pub fn paced_packets(&self, now: Instant) -> Result<u64, Instant> {
        let Some(packet_time) = self.time_for(self.controller.packet_bytes) else { return Ok(u64::MAX) };
        let step = self.step_packets();
        let burst = packet_time * (step as u32 - 1)
            + packet_time.mul_f64(BURST_PACKETS).max(BURST_TIME)
            + self.beat * BURST_BEATS;
        let spare = burst.saturating_sub(self.paced_until.saturating_duration_since(now));
        match spare.div_duration_f64(packet_time) as u64 {
            packets if packets < step => Err(self.paced_until + packet_time * step as u32 - burst),
            packets => Ok(packets),
        }
    }

    /// Under a low ceiling the pace would hold a probe back for longer than its owner waits.
    pub fn make_way_for_probe(&mut self, now: Instant) {
        if self.controller.has_ceiling() {
            self.paced_until =
                self.paced_until.min(now + self.time_for(self.controller.packet_bytes).unwrap_or_default());
        }
    }

    /// Counts packets that have left. Those with stream data take room in the window.
    pub fn note_sent(&mut self, now: Instant, bytes: usize, has_data: bool) {
        self.asked.1 = now;
        self.bytes += if has_data { bytes as u64 } else { 0 };
        self.paced_until = self.paced_until.max(now) + self.time_for(bytes as u64).unwrap_or_default();
    }

    fn time_for(&self, bytes: u64) -> Option<Duration> {
        self.controller.pace().map(|pace| Duration::from_secs_f64(bytes as f64 / pace))
    }
}

/// quinn calls this again when the worker moves to another network, of which nothing is known.
impl ControllerFactory for Flight {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        let mut state = self.state();
        let (slack, pressure) = (state.slack.clone(), state.pressure.clone());
        *state = State { slack, pressure, ..State::new(now, packet_bytes) };
        self.clone_box()
    }
}

impl Controller for Flight {
    fn on_sent(&mut self, date: Instant, _bytes: u64, _packet_number: u64) {
        let mut state = self.state();
        let now = state.slack.sent_at(date);
        state.controller.note_sent(now);
    }

    fn on_ack(&mut self, now: Instant, date: Instant, bytes: u64, _app_limited: bool, rtt: &RttEstimator) {
        let mut state = self.state();
        let sent = state.slack.sent_at(date);
        state.stall.note_acknowledged(sent, bytes as usize);
        state.slack.arrived_bytes += bytes;
        if state.acknowledged_through < Some(sent) {
            let smoothed = (!state.slack.is_used()).then(|| rtt.get());
            state.round_trip.note_sample(now - sent, smoothed);
        } else if state.acknowledged_through > Some(sent) {
            let rtt = state.round_trip.latest.unwrap_or_default();
            state.slack.note_late(now, now - sent, rtt);
            state.controller.lateness = state.slack.lateness;
        }
        state.acknowledged_through = state.acknowledged_through.max(Some(sent));
        state.controller.note_acknowledged(sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _app_limited: bool, _largest: Option<u64>) {
        let mut state = self.state();
        (state.bytes, state.asked.0) = (in_flight, 0);
        if let Some(sent) = state.acknowledged_through {
            state.slack.note_round_trip(now - sent);
        }
        state.controller.end_acknowledgments(now, in_flight);
    }

    fn on_congestion_event(&mut self, now: Instant, date: Instant, persistent: bool, lost_bytes: u64) {
        let mut state = self.state();
        let sent = state.slack.sent_at(date);
        (state.bytes, state.owes_resends) = (state.bytes.saturating_sub(lost_bytes), true);
        let rtt = state.round_trip.latest.unwrap_or_default();
        state.slack.note_lost(now, lost_bytes, rtt);
        state.controller.note_lost(now, sent, lost_bytes, persistent);
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        let mut state = self.state();
        (state.controller.packet_bytes, state.stall) = (packet_bytes.into(), Stall::default());
    }

    fn window(&self) -> u64 {
        u64::from(u32::MAX) + 1
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
