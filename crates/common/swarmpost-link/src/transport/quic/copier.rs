//! Sends chosen packets twice. On a long link a lost packet costs a second or more, and a copy only its bytes.
//!
//! QUIC discards a packet that it has seen, so nothing above it knows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// So that one burst of loss seldom takes both, and a copy does not hold up the rest of its flight.
const COPY_DELAY: Duration = Duration::from_millis(20);
/// The last packets before a pause that are kept, in case nothing acknowledges them.
const TAIL_PACKETS: usize = 2;
/// What their acknowledgment may take beyond a round trip and a quarter.
const TAIL_SLACK: Duration = Duration::from_millis(60);
const LONG_HEADER: u8 = 0x80;

#[derive(Default)]
pub struct Copier {
    due: VecDeque<(Instant, Vec<u8>)>,
    /// The last packets of data, each with when it left.
    tail: VecDeque<(Instant, Vec<u8>)>,
    tail_due: Option<Instant>,
}

impl Copier {
    /// Looks at a packet that has left. `is_chosen` if it holds data that is worth a copy.
    pub fn note_sent(&mut self, now: Instant, packet: &[u8], is_chosen: bool) {
        // This is the handshake's last packet. quinn drops any request that overtakes it, so its copy follows at once.
        if packet.first().is_some_and(|byte| byte & LONG_HEADER != 0) {
            self.due.push_front((now, packet.to_vec()));
        } else if is_chosen {
            self.due.push_back((now + COPY_DELAY, packet.to_vec()));
        }
    }

    /// Keeps a packet of data after which there was none to send. No later packet can show that it was lost, and QUIC would
    /// wait about three round trips only to ask.
    pub fn keep_tail(&mut self, now: Instant, packet: &[u8], rtt: Duration) {
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_PACKETS - 1));
        self.tail.push_back((now, packet.to_vec()));
        self.tail_due = Some(now + rtt.mul_f64(1.25) + TAIL_SLACK);
    }

    /// Forgets those that left by `sent`, of whose fate QUIC will know.
    pub fn settle_tail(&mut self, sent: Instant) {
        self.tail.retain(|(at, _)| *at > sent);
        self.tail_due = self.tail_due.filter(|_| !self.tail.is_empty());
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.due.front().map(|(at, _)| *at).into_iter().chain(self.tail_due).min()
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Vec<u8>> {
        if self.tail_due.take_if(|at| *at <= now).is_some() {
            self.tail.drain(..).rev().for_each(|packet| self.due.push_front(packet));
        }
        self.due.pop_front_if(|(at, _)| *at <= now).map(|(_, packet)| packet)
    }
}
