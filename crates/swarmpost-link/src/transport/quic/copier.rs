//! Sends chosen packets twice. On a long link a lost packet costs a second or more, and a copy only its bytes.
//!
//! QUIC discards a packet that it has seen, so nothing above it knows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::settings::FIRST_PACKET_BYTES;
use crate::transport::End;

/// So that one burst of loss seldom takes both, and a copy does not hold up the rest of its flight.
const COPY_DELAY: Duration = Duration::from_millis(20);
const WORKER_HANDSHAKE_BYTES: usize = 3 * FIRST_PACKET_BYTES as usize;
/// With its copy, this stays within three times what the worker has sent, as QUIC requires for an unproven address.
const GUARD_HANDSHAKE_BYTES: usize = 3 * FIRST_PACKET_BYTES as usize;
const LONG_HEADER: u8 = 0x80;

pub struct Copier {
    /// How much more of the handshake is to be copied.
    handshake_bytes: usize,
    due: VecDeque<(Instant, Vec<u8>)>,
}

impl Copier {
    pub fn new(end: End, copies_handshake: bool) -> Self {
        let handshake_bytes = match end {
            _ if !copies_handshake => 0,
            End::Worker => WORKER_HANDSHAKE_BYTES,
            End::Guard => GUARD_HANDSHAKE_BYTES,
        };
        Self { handshake_bytes, due: VecDeque::new() }
    }

    /// Looks at a packet that has left. `is_chosen` if it holds data that is worth a copy.
    pub fn note_sent(&mut self, now: Instant, packet: &[u8], is_chosen: bool, is_handshaking: bool) {
        let is_handshake = packet.first().is_some_and(|byte| byte & LONG_HEADER != 0);
        if is_handshake && packet.len() <= self.handshake_bytes {
            self.handshake_bytes -= packet.len();
            // quinn drops a request that overtakes the handshake's last packet, so that one's copy follows at once.
            if !is_handshaking {
                return self.due.push_front((now, packet.to_vec()));
            }
        } else if !is_chosen {
            return;
        }
        self.due.push_back((now + COPY_DELAY, packet.to_vec()));
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.due.front().map(|(at, _)| *at)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.due.pop_front_if(|(at, _)| *at <= now).map(|(_, packet)| packet)
    }
}
