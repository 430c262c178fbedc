//! Hands quinn only what the congestion window lets it send at once.
//!
//! While quinn holds data that its window blocks, it sends no acknowledgments either, and a link that is busy both ways
//! falls into taking turns. So quinn is told of a wider window, and the real one is kept here. Data then waits in the
//! outbox, where anything more urgent can still overtake it.

use std::sync::Mutex;
use std::task::Waker;

use super::End;
use crate::lock;

/// What small messages may add to a full window, where they could otherwise wait most of a round trip.
pub const SMALL_EXTRA_PACKETS: u64 = 4;
/// A little more than the headers and tag of one packet, so that what is meant for a packet does not spill into a second.
const PACKET_OVERHEAD_BYTES: u64 = 48;

/// One link's window, shared by its controller and its streams.
pub struct Window {
    pub end: End,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bytes: u64,
    packet_bytes: u64,
    in_flight: u64,
    /// The part of `in_flight` that has since been declared lost.
    lost: u64,
    /// Handed over, but held back by quinn's pacing.
    unsent: u64,
    /// Set while the outbox holds data for which there is no room.
    waiter: Option<Waker>,
    received_bytes: u64,
    is_probing: bool,
}

impl Window {
    pub fn new(end: End) -> Self {
        Self { end, state: Mutex::default() }
    }

    /// How much stream data may be handed over now, in whole packets, if the window is widened by `extra_packets`.
    pub fn room(&self, extra_packets: u64) -> usize {
        let state = lock(&self.state);
        (state.free_packets(extra_packets) * (state.packet_bytes - PACKET_OVERHEAD_BYTES)) as usize
    }

    pub fn note_handed_over(&self, bytes: usize) {
        let mut state = lock(&self.state);
        let packets = (bytes as u64).div_ceil(state.packet_bytes - PACKET_OVERHEAD_BYTES);
        state.unsent += bytes as u64 + packets * PACKET_OVERHEAD_BYTES;
    }

    /// Says who, if anyone, has data left and is to be woken when there is room.
    pub fn set_waiter(&self, waiter: Option<&Waker>) {
        let mut state = lock(&self.state);
        state.waiter = waiter.cloned();
        state.wake_if_room();
    }

    pub fn is_full(&self) -> bool {
        lock(&self.state).waiter.is_some()
    }

    pub fn is_all_acknowledged(&self) -> bool {
        lock(&self.state).in_flight == 0
    }

    pub fn note_probe(&self) {
        lock(&self.state).is_probing = true;
    }

    /// Whether a probe has been handed over since the last acknowledgment.
    pub fn is_probing(&self) -> bool {
        lock(&self.state).is_probing
    }

    pub fn note_received(&self, bytes: usize) {
        lock(&self.state).received_bytes += bytes as u64;
    }

    pub fn take_received_bytes(&self) -> u64 {
        std::mem::take(&mut lock(&self.state).received_bytes)
    }

    pub fn note_sent(&self, bytes: u64) {
        let mut state = lock(&self.state);
        let sent = bytes.min(state.unsent);
        state.unsent -= sent;
        state.in_flight += sent;
    }

    /// Replaces the running estimates with what quinn knows.
    pub fn correct(&self, in_flight: u64, all_sent: bool) {
        let mut state = lock(&self.state);
        (state.in_flight, state.lost, state.is_probing) = (in_flight, 0, false);
        if all_sent {
            state.unsent = 0;
        }
    }

    /// What is sent again takes the lost bytes' place. If they were all, no acknowledgment may come to correct the count.
    pub fn note_lost(&self, bytes: u64) {
        let mut state = lock(&self.state);
        state.lost += bytes;
        if state.lost >= state.in_flight {
            (state.in_flight, state.lost) = (0, 0);
        }
    }

    pub fn resize(&self, bytes: u64, packet_bytes: u64) {
        let mut state = lock(&self.state);
        (state.bytes, state.packet_bytes) = (bytes, packet_bytes);
        state.wake_if_room();
    }
}

impl State {
    fn free_packets(&self, extra_packets: u64) -> u64 {
        let bytes = self.bytes + extra_packets * self.packet_bytes;
        bytes.saturating_sub(self.in_flight + self.unsent) / self.packet_bytes
    }

    fn wake_if_room(&self) {
        if let Some(waiter) = &self.waiter
            && self.free_packets(0) > 0
        {
            waiter.wake_by_ref();
        }
    }
}
