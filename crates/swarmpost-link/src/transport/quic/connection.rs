//! One QUIC connection: its packets in, its timers, and its packets out.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn::{AsyncUdpSocket, UdpPoller};
use quinn_proto::{Connection, ConnectionError, Event, Side, StreamEvent, Transmit, VarInt};
use swarmpost_wire::link::{KEEP_ALIVE_GAP, PULSE_GAP, Rates};
use tokio::time::{Sleep, sleep};

use super::first_rates::FirstRates;
use super::port::{self, Source};
use super::streams::{Streams, Written};
use super::{Copier, Flight, now, settings};
use crate::transport::{Class, End, Mux, MuxEvent, Outbox, Wire};

const PROBE: Bytes = Bytes::from_static(&[0]);
/// A datagram beside QUIC, which says only that its sender is still there. Nothing acknowledges it, so it costs a quarter
/// of a keep-alive. It is the start of a long header, so that no QUIC stack takes it for a packet of the connection.
const PULSE: &[u8] = &[0xc0];
/// What small messages may add to a full window, where they could otherwise wait most of a round trip.
const SMALL_EXTRA_PACKETS: u64 = 4;
/// A little more than the headers and tag of one packet, so that what is meant for a packet does not spill into a second.
const PACKET_OVERHEAD_BYTES: u64 = 40;
/// The most packets that go to the kernel at once.
const SEGMENTS_MAX: usize = 32;
/// A worker's answer to half of the guard's handshake is padded to a whole packet, so it waits this long for the rest.
const HANDSHAKE_HOLD: Duration = Duration::from_millis(400);

pub struct QuicMux {
    connection: Connection,
    end: End,
    socket: Arc<dyn AsyncUdpSocket>,
    source: Source,
    flight: Flight,
    copier: Copier,
    streams: Streams,
    blocked: Option<Blocked>,
    timer: Pin<Box<Sleep>>,
    /// `None` while no onion is open.
    pulse_at: Option<Instant>,
    /// When the first packet came.
    heard_at: Option<Instant>,
    first_rates: Rates,
    failure: Option<ConnectionError>,
    /// What happened together with the handshake's end.
    early: Vec<MuxEvent>,
}

/// Packets that the socket had no room for.
struct Blocked {
    transmit: Transmit,
    bytes: Vec<u8>,
    poller: Pin<Box<dyn UdpPoller>>,
}

impl QuicMux {
    pub(super) fn new(
        connection: Connection,
        socket: Arc<dyn AsyncUdpSocket>,
        source: Source,
        flight: Flight,
        copier: Copier,
    ) -> Self {
        let end = if connection.side() == Side::Client { End::Worker } else { End::Guard };
        Self {
            connection,
            end,
            socket,
            source,
            flight,
            copier,
            streams: Streams::new(end),
            blocked: None,
            timer: Box::pin(sleep(PULSE_GAP)),
            pulse_at: None,
            heard_at: None,
            first_rates: Rates::default(),
            failure: None,
            early: Vec::new(),
        }
    }

    /// The worker's last packet of the handshake has yet to leave, so that its hello can share it.
    pub(super) async fn shake_hands(mut self) -> io::Result<Wire> {
        let (mut outbox, mut events) = (Outbox::default(), Vec::new());
        let (mut first_rates, mut received) = (FirstRates::default(), 0);
        poll_fn(|cx| {
            let now = now();
            self.take_in(cx, now, &mut events)?;
            let before = std::mem::replace(&mut received, self.connection.stats().udp_rx.bytes);
            first_rates.note(now, received - before);
            if let Some(failure) = self.failure.take() {
                return Poll::Ready(Err(io::Error::from(failure)));
            }
            if !self.connection.is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            let held_until = self.heard_at.filter(|_| self.end == End::Worker).map(|at| at + HANDSHAKE_HOLD);
            let next = match held_until.filter(|until| now < *until) {
                None => self.send(cx, now, &mut outbox, &mut events)?,
                held_until => held_until,
            };
            self.wake_at(cx, next);
            Poll::Pending
        })
        .await?;
        (self.early, self.first_rates) = (events, first_rates.rates());
        Ok(Wire::new(self))
    }

    fn take_in(&mut self, cx: &mut Context<'_>, now: Instant, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        self.source.feed(cx, &*self.socket, &mut self.connection)?;
        if self.heard_at.is_none() && self.connection.stats().udp_rx.datagrams > 0 {
            self.heard_at = Some(now);
        }
        self.connection.handle_timeout(now);
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Stream(event) => {
                    let is_new = matches!(event, StreamEvent::Opened { .. });
                    self.streams.handle(&mut self.connection, event, events);
                    if is_new {
                        settings::allow_streams(&mut self.connection);
                    }
                }
                Event::ConnectionLost { reason } => self.failure = Some(reason),
                _ => {}
            }
        }
        Ok(())
    }

    /// Sends all that may leave now, and returns when more may.
    fn send(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
    ) -> io::Result<Option<Instant>> {
        let mut bytes = Vec::new();
        while self.unblock(cx)? {
            while let Some(copy) = self.copier.take_due(now) {
                self.send_beside(&copy);
            }
            let (paced, owes_resends) = {
                let flight = self.flight.state();
                (flight.paced_packets(now), flight.owes_resends)
            };
            let packets = match paced {
                Ok(packets) => packets.min(self.socket.max_transmit_segments().min(SEGMENTS_MAX) as u64),
                Err(until) => return Ok(Some(until)),
            };
            let written = if owes_resends { Written::default() } else { self.write(packets, outbox, events) };
            let frames_before = self.connection.stats().frame_tx.stream;
            bytes.clear();
            let Some(transmit) = self.connection.poll_transmit(now, packets as usize, &mut bytes) else {
                if std::mem::take(&mut self.flight.state().owes_resends) {
                    continue;
                }
                self.flight.state().controller.has_more = written.is_full;
                break;
            };
            let has_data = self.connection.stats().frame_tx.stream > frames_before;
            let mut flight = self.flight.state();
            flight.controller.has_more |= written.is_full;
            flight.note_sent(now, transmit.size, has_data);
            for packet in bytes[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size)) {
                self.copier.note_sent(now, packet, written.twice, self.connection.is_handshaking());
            }
            self.pulse_at = None;
            // Any other failure is like a loss.
            if port::send(&*self.socket, &transmit, &bytes).is_err_and(would_block) {
                let poller = self.socket.clone().create_io_poller();
                self.blocked = Some(Blocked { transmit, bytes: std::mem::take(&mut bytes), poller });
            }
        }
        Ok(None)
    }

    /// Hands over as much as the window takes, and at most `packets`.
    fn write(&mut self, packets: u64, outbox: &mut Outbox, events: &mut Vec<MuxEvent>) -> Written {
        let [small, others] = {
            let flight = self.flight.state();
            let data_bytes = flight.controller.packet_bytes - PACKET_OVERHEAD_BYTES;
            [SMALL_EXTRA_PACKETS, 0]
                .map(|extra| (flight.free_packets(extra).min(packets) * data_bytes) as usize)
        };
        let room = |class| if class == Class::Small { small } else { others };
        self.streams.write(&mut self.connection, outbox, events, room)
    }

    /// Returns whether the socket has taken all that it was given. If not, it arranges to be woken.
    fn unblock(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        while let Some(Blocked { transmit, bytes, poller }) = &mut self.blocked {
            if poller.as_mut().poll_writable(cx)?.is_pending() {
                return Ok(false);
            }
            if !port::send(&*self.socket, transmit, bytes).is_err_and(would_block) {
                self.blocked = None;
            }
        }
        Ok(true)
    }

    /// Sends a copy or a pulse. One that does not leave is like one that is lost.
    fn send_beside(&self, packet: &[u8]) {
        let (destination, src_ip) = (self.connection.remote_address(), self.connection.local_ip());
        let transmit = Transmit { destination, ecn: None, size: packet.len(), segment_size: None, src_ip };
        port::send(&*self.socket, &transmit, packet).ok();
    }

    /// A worker's pulses hold its NAT open for the guard's. A link with no onion open needs neither.
    fn pulse(&mut self, now: Instant) -> Option<Instant> {
        // Pulses must not reassure a worker whose acknowledgments no longer arrive.
        if self.pulse_at.take_if(|at| *at <= now).is_some() && self.flight.state().is_all_acknowledged() {
            self.send_beside(PULSE);
        }
        let gap = if self.end == End::Guard { PULSE_GAP } else { KEEP_ALIVE_GAP };
        self.pulse_at = self.streams.has_onions().then(|| self.pulse_at.unwrap_or(now + gap));
        self.pulse_at
    }

    fn wake_at(&mut self, cx: &mut Context<'_>, at: Option<Instant>) {
        let copy_at = self.copier.next_at().filter(|at| *at > now());
        let Some(at) = [at, self.connection.poll_timeout(), copy_at].into_iter().flatten().min() else {
            return;
        };
        if self.timer.deadline() != at.into() {
            self.timer.as_mut().reset(at.into());
        }
        if self.timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

fn would_block(error: io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}

impl Mux for QuicMux {
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
        may_read: bool,
    ) -> io::Result<()> {
        let now = now();
        events.append(&mut self.early);
        self.take_in(cx, now, events)?;
        if may_read {
            while self.connection.datagrams().recv().is_some() {
                events.push(MuxEvent::Probe);
            }
            let bytes = self.streams.read(&mut self.connection, events);
            self.flight.state().controller.note_received(bytes);
        }
        let next = self.send(cx, now, outbox, events)?;
        let pulse_at = self.pulse(now);
        self.wake_at(cx, next.into_iter().chain(pulse_at).min());
        // What arrived before the connection ended can still be read.
        self.failure.take_if(|_| !self.streams.has_unread()).map_or(Ok(()), |failure| Err(failure.into()))
    }

    fn cancel(&mut self, stream: u64) {
        self.streams.cancel(&mut self.connection, stream);
    }

    fn probe(&mut self) {
        self.connection.datagrams().send(PROBE, true).ok();
    }

    fn rtt(&self) -> Duration {
        self.connection.rtt()
    }

    fn first_rates(&self) -> Rates {
        self.first_rates
    }

    fn sending_rate(&self) -> Option<u64> {
        self.flight.state().controller.measured_rate.take()
    }

    fn welcome(&mut self) {
        settings::welcome(&mut self.connection);
    }
}

/// Hangs up, unless the other end has never answered.
impl Drop for QuicMux {
    fn drop(&mut self) {
        if self.end == End::Guard || self.heard_at.is_some() {
            let mut bytes = Vec::new();
            self.connection.close(now(), VarInt::from_u32(0), Bytes::new());
            if let Some(transmit) = self.connection.poll_transmit(now(), 1, &mut bytes) {
                port::send(&*self.socket, &transmit, &bytes).ok();
            }
        }
    }
}
