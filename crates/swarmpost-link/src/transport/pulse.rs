//! One-byte datagrams beside QUIC, which say only that their sender is still there.
//!
//! Nothing acknowledges them, so each costs a quarter of a QUIC keep-alive. quinn drops them as too short to be packets.

use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, Connection};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

/// The start of a long header, so that no QUIC stack takes it for a packet of the connection.
const PULSE: &[u8] = &[0xc0];

pub struct Pulse {
    socket: Arc<dyn AsyncUdpSocket>,
    timer: Interval,
}

impl Pulse {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, gap: Duration) -> Self {
        let mut timer = interval_at(Instant::now() + gap, gap);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { socket, timer }
    }

    /// Sends the pulse that is due, if it is `wanted`, and arranges to be woken for the next.
    pub fn poll(&mut self, cx: &mut Context<'_>, connection: &Connection, wanted: impl Fn() -> bool) {
        while self.timer.poll_tick(cx).is_ready() {
            if wanted() {
                let transmit = Transmit {
                    destination: connection.remote_address(),
                    ecn: None,
                    contents: PULSE,
                    segment_size: None,
                    src_ip: connection.local_ip(),
                };
                // One that does not leave is like one that is lost.
                self.socket.try_send(&transmit).ok();
            }
        }
    }
}
