//! Each end's half of the handshake, which is two full packets, and what is done when one of them is lost.
//!
//! QUIC alone waits a second or more, and acknowledges in packets that it pads to full size. Here the worker sends no such
//! acknowledgment. If it is still waiting after a moment it repeats its packets, and the guard then repeats its own. On a
//! quick link that happens only after a loss. On a long one it always does, but in time that would otherwise be idle.
//!
//! A modem that queues less than a packet drops the second of every pair. So after a loss the two take turns to go first.

use std::future::poll_fn;
use std::io;
use std::sync::Mutex;
use std::task::Poll;
use std::time::{Duration, Instant};

use quinn::AsyncUdpSocket;
use quinn_proto::{Connection, Event};
use swarmpost_wire::link::Rates;

use super::either::is_browser;
use super::first_rates::FirstRates;
use super::port::{self, Source};
use super::settings::FIRST_PACKET_BYTES;
use super::{Timer, now, web_transport};
use crate::door::waiting::Crowded;
use crate::door::words::{Caller, Word};
use crate::gauge::Gauge;
use crate::lock;

/// Longer than a handshake on a good cellular link.
const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// The same at a guard that has a line. It answers late, and is short of the time that a repeat takes.
const CALLED_REPEAT_AFTER: Duration = Duration::from_millis(600);
/// The two packets of one repeat come within this long, even on the slowest link.
const REPEAT_SPAN: Duration = Duration::from_millis(800);
/// A repeat that comes sooner after the guard's answer may be a copy, and no sign of a loss.
const COPY_SPAN: Duration = Duration::from_millis(1600);
const REPEATS_MAX: u32 = 5;
/// How many times what it has received QUIC lets a guard send to an unproven address.
const AMPLIFICATION_MAX: u64 = 3;
const FULL_BYTES: u64 = FIRST_PACKET_BYTES as u64;
/// A long header, with the type bits of an Initial packet.
const TYPE_MASK: u8 = 0xb0;
const INITIAL: u8 = 0x80;

pub struct Handshake<'a> {
    pub connection: &'a mut Connection,
    pub socket: &'a dyn AsyncUdpSocket,
    pub source: &'a mut Source,
    pub timer: &'a mut Timer,
}

impl Handshake<'_> {
    /// Returns what it showed of the link. The worker's last packet has yet to leave, so that its hello can share it.
    pub async fn run_as_worker(
        self,
        caller: Option<Caller>,
        repeats: bool,
        gauge: &Mutex<Gauge>,
    ) -> io::Result<Rates> {
        let Self { connection, socket, source, timer } = self;
        let (mut first_rates, mut flight) = (FirstRates::default(), Vec::new());
        let repeat_after =
            if caller.is_some_and(|it| it.is_called) { CALLED_REPEAT_AFTER } else { REPEAT_AFTER };
        // How many repeats there have been, and when packets last left.
        let (mut asked, mut has_begun, mut is_timed) = ((0, now()), false, false);
        poll_fn(|cx| {
            let word = source.feed_by_packet(cx, socket, connection, |connection, arrival| {
                first_rates.note(now(), arrival.datagram_bytes);
                // Until the handshake is done, all that it has to say is a padded acknowledgment.
                if arrival.first_byte & TYPE_MASK == INITIAL && connection.is_handshaking() {
                    take_packets(connection);
                }
            })?;
            if let Some((_, Word::Prove(cookie))) =
                word.filter(|(to, _)| caller.is_some_and(|it| it.name == *to))
            {
                return Poll::Ready(Err(io::Error::other(Crowded(cookie))));
            }
            if connection.stats().frame_rx.acks > 0 && !std::mem::replace(&mut is_timed, true) {
                lock(gauge).patience.note_answer(connection.rtt());
            }
            if is_done(connection)? {
                return Poll::Ready(Ok(first_rates.rates()));
            }
            let mut packets = take_packets(connection);
            if packets.len() > 1 && connection.stats().frame_rx.acks == 0 {
                flight.clone_from(&packets);
            }
            // A guard that has answered is there, and is asked again without waiting ever longer.
            let due = match asked {
                (0, at) if repeats => Some(at + repeat_after),
                (..REPEATS_MAX, at) if connection.stats().frame_rx.acks > 0 => {
                    Some(at + (2 * connection.rtt()).max(REPEAT_SPAN))
                }
                _ => None,
            };
            // Packets that are still in the device's own queue are not lost, and more would only push others out.
            let busy_until = lock(gauge).busy_until(now().into()).filter(|_| has_begun).map(Into::into);
            let due = due.map(|at| busy_until.map_or(at, |until: Instant| at.max(until)));
            if busy_until.is_some() && connection.stats().frame_rx.acks > 0 {
                packets.clear();
            }
            let slow_until =
                lock(gauge).patience.slowness().filter(|_| has_begun).map(|time| asked.1 + 3 * time);
            let due = due.map(|at| slow_until.map_or(at, |until| at.max(until)));
            if slow_until.is_some_and(|until| now() < until) {
                packets.clear();
            }
            has_begun = true;
            if !packets.is_empty() {
                asked.1 = now();
            } else if due.is_some_and(|at| at <= now()) {
                // The guard has one of the two.
                let heard = connection.stats().frame_rx;
                if heard.acks > 0 && heard.crypto == 0 {
                    flight.reverse();
                }
                (packets, asked) = (flight.clone(), (asked.0 + 1, now()));
            }
            let repeat_at = if packets.is_empty() { due } else { Some(now()) };
            for packet in &packets {
                first_rates.note_sent();
                port::send_beside(socket, connection, packet);
            }
            timer.wake_at(cx, [repeat_at, connection.poll_timeout()]);
            Poll::Pending
        })
        .await
    }

    pub async fn run_as_guard(self) -> io::Result<()> {
        let Self { connection, socket, source, timer } = self;
        let (mut flight, mut sent, mut received, mut repeated_at) = (Vec::new(), 0, 0, None::<Instant>);
        let (mut has_greeted, mut answered_at, mut second_leads) = (false, now(), false);
        poll_fn(|cx| {
            source.feed(cx, socket, connection)?;
            has_greeted = has_greeted || is_browser(connection) && web_transport::greet(connection);
            if is_done(connection)? {
                return Poll::Ready(Ok(()));
            }
            // quinn does not count the first packet.
            let before = std::mem::replace(&mut received, FULL_BYTES + connection.stats().udp_rx.bytes);
            let is_asked_again = received >= before + FULL_BYTES
                && !flight.is_empty()
                && repeated_at.is_none_or(|at| at + REPEAT_SPAN <= now());
            let mut packets = take_packets(connection);
            if flight.is_empty() && packets.iter().any(|packet| packet.len() as u64 >= FULL_BYTES) {
                flight.clone_from(&packets);
                answered_at = now();
            } else if is_asked_again {
                // It comes last too, since only a worker who has the first can read it.
                second_leads = !second_leads && now() >= answered_at + COPY_SPAN;
                packets.extend(flight.get(1).filter(|_| second_leads).cloned());
                packets.extend_from_slice(&flight);
                repeated_at = Some(now());
            }
            packets.retain(|packet| {
                let fits = sent + packet.len() as u64 <= AMPLIFICATION_MAX * received;
                sent += if fits { packet.len() as u64 } else { 0 };
                fits
            });
            port::send_all_beside(socket, connection, &packets);
            timer.wake_at(cx, [connection.poll_timeout()]);
            Poll::Pending
        })
        .await
    }
}

/// The worker's last, without which its guard reads nothing. A handshake that needed repeats makes QUIC take the round
/// trip for far longer than it is, and wait three times that to send this again. So it goes with probes too.
pub struct LastPacket {
    bytes: Vec<u8>,
    sent_at: Instant,
    repeats: u32,
}

impl LastPacket {
    const GAP: Duration = Duration::from_secs(3);

    pub fn new(sent_at: Instant, bytes: &[u8]) -> Self {
        Self { bytes: bytes.to_vec(), sent_at, repeats: 0 }
    }

    pub fn take_due(&mut self, connection: &Connection) -> Option<&[u8]> {
        let is_lacked = connection.stats().frame_rx.handshake_done == 0 && connection.rtt() > Self::GAP;
        (is_lacked && self.repeats < REPEATS_MAX && now() >= self.sent_at + Self::GAP).then(|| {
            (self.sent_at, self.repeats) = (now(), self.repeats + 1);
            &self.bytes[..]
        })
    }
}

/// Runs the timers. What a finished handshake has brought with it is left for the link.
fn is_done(connection: &mut Connection) -> io::Result<bool> {
    connection.handle_timeout(now());
    while connection.is_closed()
        && let Some(event) = connection.poll()
    {
        if let Event::ConnectionLost { reason } = event {
            return Err(reason.into());
        }
    }
    Ok(!connection.is_handshaking())
}

fn take_packets(connection: &mut Connection) -> Vec<Vec<u8>> {
    let take = || {
        let mut packet = Vec::new();
        connection.poll_transmit(now(), 1, &mut packet).map(|_| packet)
    };
    std::iter::from_fn(take).collect()
}
