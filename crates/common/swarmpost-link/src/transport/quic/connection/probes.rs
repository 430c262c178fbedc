//! Probes and their answers, which are datagrams of one byte.
//!
//! A sender that overflows a queue or a policer loses its own probes there too, while some of its data and others' knocks
//! pass. So every packet of data repeats the last probe until one has arrived, and a number tells repeats apart.

use std::time::Instant;

use bytes::Bytes;

use crate::transport::End;
use crate::transport::quic::web_transport;

/// A worker who does not number its probes would take each repeat for another answer.
const UNNUMBERED: u8 = 0;

#[derive(Default)]
pub struct Probes {
    pub sent_at: Option<Instant>,
    /// Whether the last has yet to be offered to the connection.
    pub is_unsent: bool,
    sent: u8,
    heard: u8,
    datagram: Bytes,
}

impl Probes {
    /// Returns whether it is new.
    pub fn hear(&mut self, datagram: &[u8]) -> bool {
        let number = if let [number] = *datagram.strip_prefix(web_transport::PROBE).unwrap_or(datagram) {
            number
        } else {
            UNNUMBERED
        };
        std::mem::replace(&mut self.heard, number) != number || number == UNNUMBERED
    }

    pub fn next(&mut self, now: Instant, end: End, is_browser: bool) -> Bytes {
        let is_numbered = end == End::Worker || self.heard != UNNUMBERED;
        self.sent = if is_numbered { self.sent % u8::MAX + 1 } else { UNNUMBERED };
        (self.sent_at, self.is_unsent) = (Some(now), true);
        self.datagram = [if is_browser { web_transport::PROBE } else { &[] }, &[self.sent]].concat().into();
        self.datagram.clone()
    }

    /// The last one again, unless a packet that left after it has been acknowledged.
    pub fn repeat(&self, acknowledged_through: Option<Instant>) -> Option<Bytes> {
        (self.sent != UNNUMBERED && self.sent_at > acknowledged_through).then(|| self.datagram.clone())
    }
}
