//! One QUIC connection: its packets in, its timers, and its packets out.

mod probes;

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn::{AsyncUdpSocket, UdpPoller};
use quinn_proto::{Connection, ConnectionError, Event, FrameStats, Side, StreamEvent, Transmit, VarInt};
use swarmpost_base::codec;
use swarmpost_wire::link::{BROWSER_PULSE_GAP, KEEP_ALIVE_GAP, Obstacle, PULSE_GAP};
use tokio::sync::mpsc;

use self::probes::Probes;
use super::copier::Copier;
use super::handshake::{Handshake, LastPacket};
use super::parity::{self, Parity};
use super::port::{self, Source};
use super::round_trip::DOUBTFUL;
use super::streams::{Streams, Written};
use super::{Flight, Timer, now, settings, web_transport};
use crate::gauge::Gauge;
use crate::lock;
use crate::transport::{End, Mux, MuxEvent, Outbox, Strain};

/// A datagram beside QUIC, which says only that its sender is still there. Nothing acknowledges it, so it costs a quarter
/// of a keep-alive. It is the start of a long header, so that no QUIC stack takes it for a packet of the connection.
const PULSE: &[u8] = &[0xc0];
/// Just short of six of the guard's pulses, so that its acknowledgment takes the place of the last.
const PING_GAP: Duration = Duration::from_millis(23_750);
/// The code with which an end hangs up on a path that loses all full packets.
const STALLED: VarInt = VarInt::from_u32(1);
/// What a short text or push may add to a full window.
const URGENT_EXTRA_PACKETS: u64 = 1;
/// A little more than the headers and tag of one packet, so that what is meant for a packet does not spill into a second.
const PACKET_OVERHEAD_BYTES: u64 = 40;
/// On a link that holds less, parity delays the newest mail by as much as it saves.
const PARITY_WINDOW_BYTES_MIN: u64 = 20 * 1024;
/// On a shorter round trip, a backlog's last packets are sent again soon enough.
const END_PARITY_RTT_MIN: Duration = Duration::from_millis(350);

thread_local! {
    /// Where packets are put together. quinn makes room for all that may leave, however little does.
    static OUTGOING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct QuicMux {
    connection: Connection,
    end: End,
    socket: Arc<dyn AsyncUdpSocket>,
    source: Source,
    flight: Flight,
    copier: Copier,
    parity: Parity,
    /// A worker's, with how much it had downloaded at the last look.
    gauge: Option<(Arc<Mutex<Gauge>>, u64)>,
    strains: Option<mpsc::Sender<Strain>>,
    streams: Streams,
    blocked: Option<Blocked>,
    /// Packets of data that a beat has had to make one by one. They go to the kernel together.
    gathered: Vec<Vec<u8>>,
    timer: Timer,
    probes: Probes,
    last_of_handshake: Option<LastPacket>,
    data_sent_at: Option<Instant>,
    /// Until a new address has answered, each acknowledgment is a full packet and draws another. So they are gathered.
    gathers_until: Option<Instant>,
    /// The link has no pass before this.
    next_beat: Option<Instant>,
    /// Whether the last pass left its packets for the next.
    was_put_off: bool,
    /// `None` while no onion is open.
    pulse_at: Option<Instant>,
    /// Whether a browser has sent data since anything last went that it can see.
    is_upload_moving: bool,
    /// When a packet of a browser's download last carried a pulse.
    download_pulsed_at: Option<Instant>,
    failure: Option<ConnectionError>,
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
    ) -> Self {
        let end = if connection.side() == Side::Client { End::Worker } else { End::Guard };
        Self {
            connection,
            end,
            socket,
            source,
            flight,
            copier: Copier::default(),
            parity: Parity::default(),
            streams: Streams::new(end),
            gauge: None,
            strains: None,
            probes: Probes::default(),
            last_of_handshake: None,
            data_sent_at: None,
            gathers_until: None,
            next_beat: None,
            was_put_off: false,
            blocked: None,
            gathered: Vec::new(),
            timer: Timer::new(),
            pulse_at: None,
            is_upload_moving: false,
            download_pulsed_at: None,
            failure: None,
        }
    }

    pub(super) fn handshake(&mut self) -> Handshake<'_> {
        let Self { connection, socket, source, timer, .. } = self;
        Handshake { connection, socket: &**socket, source, timer }
    }

    fn take_in(&mut self, cx: &mut Context<'_>, now: Instant, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        let address = self.connection.remote_address();
        self.source.feed(cx, &*self.socket, &mut self.connection)?;
        if self.connection.remote_address() != address {
            self.test_new_path(now);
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

    /// Sends the challenges to a worker's old address and its new one. quinn keeps the old path's timer for loss, and
    /// asserts that something is in flight on the new path when that falls.
    fn test_new_path(&mut self, now: Instant) {
        for _ in 0..2 {
            let (mut bytes, date) = (Vec::new(), self.flight.state().slack.date(now));
            let Some(transmit) = self.connection.poll_transmit(date, 1, &mut bytes) else { return };
            self.flight.state().note_sent(now, transmit.size, false);
            port::send(&*self.socket, &transmit, &bytes).ok();
        }
    }

    /// Sends all that may leave now, and returns when more may.
    fn send(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
        bytes: &mut Vec<u8>,
    ) -> io::Result<Option<Instant>> {
        if let Some(sent) = self.flight.state().acknowledged_through {
            self.copier.settle_tail(sent);
        }
        if std::mem::take(&mut outbox.wants_parity)
            && !self.streams.is_browser()
            && self.flight.state().controller.window_bytes() >= PARITY_WINDOW_BYTES_MIN
        {
            self.parity.begin();
        }
        while self.unblock(cx)? {
            while let Some(copy) = self.copier.take_due(now) {
                port::send_beside(&*self.socket, &self.connection, &copy);
            }
            self.cover_end(now, outbox);
            if self.gathers_until > Some(now) {
                return Ok(self.gathers_until);
            }
            let (paced, may_skip_pace, owes_resends, repeat) = {
                let flight = self.flight.state();
                (
                    flight.paced_packets(now),
                    !flight.controller.has_ceiling() && self.end == End::Worker,
                    flight.owes_resends,
                    self.probes.repeat(flight.acknowledged_through),
                )
            };
            let is_probe_due = std::mem::take(&mut self.probes.is_unsent) && may_skip_pace;
            let is_one_by_one = self.parity.is_on() || repeat.is_some();
            let packets = match paced {
                // Probes that waited for the pace would share a packet and its fate, while each knock has its own.
                Err(_) if is_probe_due => 1,
                // quinn would fill all but the last of several, and leave parity no room for its header.
                Ok(_) if is_one_by_one => 1,
                Ok(packets) => {
                    packets.min(self.socket.max_transmit_segments().min(port::SEGMENTS_MAX) as u64)
                }
                Err(until) => return Ok(Some(until)),
            };
            let held_until =
                self.gauge.as_ref().and_then(|(gauge, _)| lock(gauge).holds_data_until(now.into()));
            let room = if paced.is_err() {
                [0, 0]
            } else {
                [packets, if held_until.is_some() { 0 } else { packets }]
            };
            let written = if owes_resends { Written::default() } else { self.write(room, outbox, events) };
            if let Some(probe) = repeat.clone().filter(|_| written.has_data || owes_resends) {
                self.connection.datagrams().send(probe, true).ok();
            } else if self.streams.is_browser()
                && written.has_data
                && written.is_full
                && self.download_pulsed_at.is_none_or(|at| now >= at + web_transport::DOWNLOAD_PULSE_GAP)
            {
                self.download_pulsed_at = Some(now);
                self.connection.datagrams().send(web_transport::PULSE, true).ok();
            }
            let before = self.connection.stats().frame_tx;
            bytes.clear();
            let date = self.flight.state().slack.date(now);
            let Some(transmit) = self.connection.poll_transmit(date, packets as usize, bytes) else {
                if std::mem::take(&mut self.flight.state().owes_resends) {
                    continue;
                }
                self.flight.state().controller.has_more = written.is_full;
                return Ok(held_until.filter(|_| written.is_full).map(Into::into));
            };
            let after = self.connection.stats().frame_tx;
            let has_data = after.stream > before.stream;
            if repeat.is_some() && !has_data {
                self.flight.state().owes_resends = false;
            }
            if self.is_only_probing(now) && is_ping(&before, &after) {
                continue;
            }
            if !has_data && after.path_challenge > before.path_challenge {
                self.gathers_until = Some(now + self.rtt() / 3);
            }
            self.data_sent_at = self.data_sent_at.max(has_data.then_some(now));
            let mut flight = self.flight.state();
            flight.controller.has_more |= written.is_full;
            flight.note_sent(now, transmit.size, has_data);
            let packet_bytes = transmit.segment_size.unwrap_or(transmit.size);
            if self.end == End::Worker && after.crypto > before.crypto {
                self.last_of_handshake = Some(LastPacket::new(now, &bytes[..packet_bytes]));
            }
            if has_data && !flight.stall.note_sent(now, packet_bytes, transmit.size.div_ceil(packet_bytes)) {
                continue;
            }
            let mut parity = None;
            for packet in bytes[..transmit.size].chunks(packet_bytes) {
                if has_data {
                    parity = self.parity.cover(packet, flight.controller.packet_bytes as usize);
                }
                self.copier.note_sent(now, packet, written.twice);
                // Behind a policer a copy would take the place of a packet whose arrival counts.
                if has_data && !written.is_full && !flight.controller.is_losing_heavily() {
                    self.copier.keep_tail(now, packet, flight.rtt(self.connection.rtt()));
                } else if has_data {
                    self.copier.settle_tail(now);
                }
            }
            if !self.streams.is_browser() || has_data || after.datagram > before.datagram {
                (self.pulse_at, self.is_upload_moving) = (None, false);
            }
            if is_one_by_one && has_data && self.next_beat.is_some() {
                parity.iter().for_each(|parity| flight.note_sent(now, parity.len(), false));
                self.gathered.extend([bytes[..transmit.size].to_vec()].into_iter().chain(parity));
                continue;
            }
            port::send_all_beside(&*self.socket, &self.connection, &std::mem::take(&mut self.gathered));
            // Any other failure is like a loss.
            if port::send(&*self.socket, &transmit, bytes).is_err_and(would_block) {
                let poller = self.socket.clone().create_io_poller();
                self.blocked = Some(Blocked { transmit, bytes: bytes.clone(), poller });
            } else if let Some(parity) = parity {
                flight.note_sent(now, parity.len(), false);
                port::send_beside(&*self.socket, &self.connection, &parity);
            }
        }
        Ok(None)
    }

    /// Covers a backlog's last window with parity, since a packet that is lost there would come again after all the rest.
    fn cover_end(&mut self, now: Instant, outbox: &Outbox) {
        let mut flight = self.flight.state();
        let window_bytes = flight.controller.window_bytes();
        let is_near_end = self.end == End::Guard
            && window_bytes >= PARITY_WINDOW_BYTES_MIN
            && flight.round_trip.smoothed >= END_PARITY_RTT_MIN
            && !self.streams.is_browser()
            && !flight.controller.has_ceiling()
            && outbox.is_near_end(window_bytes as usize);
        if let Some(parity) = self.parity.set_near_end(is_near_end) {
            flight.note_sent(now, parity.len(), false);
            port::send_all_beside(&*self.socket, &self.connection, &std::mem::take(&mut self.gathered));
            port::send_beside(&*self.socket, &self.connection, &parity);
        }
    }

    /// Hands over as much as the window takes, and at most `packets`: of what is urgent, and of the rest.
    fn write(&mut self, packets: [u64; 2], outbox: &mut Outbox, events: &mut Vec<MuxEvent>) -> Written {
        let [urgent, others] = {
            let flight = self.flight.state();
            let spared = if self.parity.is_on() { parity::HEADER_BYTES as u64 } else { 0 };
            let data_bytes = flight.controller.packet_bytes - PACKET_OVERHEAD_BYTES - spared;
            [(URGENT_EXTRA_PACKETS, packets[0]), (0, packets[1])]
                .map(|(extra, packets)| (flight.free_packets(extra).min(packets) * data_bytes) as usize)
        };
        let room = |is_urgent| if is_urgent { urgent } else { others };
        self.streams.write(&mut self.connection, outbox, events, room)
    }

    /// When to ask for an acknowledgment, to learn whether small packets pass, or how long they take.
    fn ping_at(&self, now: Instant) -> Option<Instant> {
        let (rtt, flight) = (self.rtt(), self.flight.state());
        if flight.round_trip.is_disputed { Some(now) } else { flight.stall.ping_at(rtt) }
    }

    fn ping_if_due(&mut self, now: Instant) {
        if self.ping_at(now).is_some_and(|at| at <= now) {
            let mut flight = self.flight.state();
            flight.stall.note_pinged();
            flight.round_trip.is_disputed = false;
            self.connection.ping();
        }
    }

    /// The worker may then try TCP, which a browser cannot.
    fn tell_of_strain(&mut self) {
        let Some(strain) = self.flight.state().controller.straining.news.take() else { return };
        if let Some(strains) = &self.strains {
            strains.try_send(Strain { is_upload: true, ..strain }).ok();
        } else if !self.streams.is_browser() {
            self.connection.datagrams().send(codec::encode(&strain).into(), true).ok();
        }
    }

    /// Whether all that has gone unanswered is probes. Their owner sends the next, so QUIC need not ask after them.
    fn is_only_probing(&self, now: Instant) -> bool {
        let acknowledged = self.flight.state().acknowledged_through;
        // An owner who has heard a pulse meanwhile sends no more, and then the keep-alives must go.
        let probed_at = self.probes.sent_at.filter(|&at| now < at + KEEP_ALIVE_GAP);
        probed_at > acknowledged && self.data_sent_at <= acknowledged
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

    /// A worker's pulses hold its NAT open for the guard's. A link with no onion open needs neither.
    fn pulse(&mut self, cx: &mut Context<'_>, now: Instant) -> Option<Instant> {
        // A follower's timers rest on the round trip, and no pulse measures it. A ping does, and holds the NAT open too.
        let is_doubtful = self.end == End::Worker && self.rtt() > DOUBTFUL;
        let is_heard =
            self.pulse_at.is_some_and(|at| at <= now) && std::mem::take(&mut self.is_upload_moving);
        // Pulses must not reassure a worker whose acknowledgments no longer arrive.
        if self.pulse_at.take_if(|at| *at <= now).is_some()
            && (is_heard || self.flight.state().is_all_acknowledged())
        {
            match is_doubtful {
                true => self.flight.state().round_trip.is_disputed = true,
                false if self.streams.is_browser() => {
                    self.connection.datagrams().send(web_transport::PULSE, true).ok();
                    cx.waker().wake_by_ref();
                }
                false => port::send_beside(&*self.socket, &self.connection, PULSE),
            }
        }
        let gap = match self.end {
            End::Guard if self.streams.is_browser() => BROWSER_PULSE_GAP,
            End::Guard => PULSE_GAP,
            End::Worker if is_doubtful => PING_GAP,
            End::Worker => KEEP_ALIVE_GAP,
        };
        self.pulse_at = self.streams.has_onions().then(|| self.pulse_at.unwrap_or(now + gap));
        self.pulse_at
    }
}

/// Whether a packet asks for an acknowledgment, and holds nothing that the other end is waiting for.
fn is_ping(before: &FrameStats, after: &FrameStats) -> bool {
    let asking = |frames: &FrameStats| frames.ping + frames.immediate_ack;
    let telling = |frames: &FrameStats| {
        frames.stream
            + frames.datagram
            + frames.path_challenge
            + frames.path_response
            + frames.reset_stream
            + frames.stop_sending
            + frames.max_data
            + frames.max_stream_data
            + frames.max_streams_bidi
    };
    asking(after) > asking(before) && telling(after) == telling(before)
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
        if self.next_beat > Some(now) {
            self.timer.wake_at(cx, [self.next_beat]);
            return Ok(());
        }
        self.take_in(cx, now, events)?;
        if may_read {
            while let Some(datagram) = self.connection.datagrams().recv() {
                match datagram[..].try_into().map(u32::from_le_bytes) {
                    Ok(rate) => {
                        self.flight.state().controller.start_at(Some(rate.into()), self.connection.rtt())
                    }
                    Err(_) => match self.strains.as_ref().zip(codec::decode(&datagram).ok()) {
                        Some((strains, strain)) => drop(strains.try_send(strain)),
                        None => events.extend(self.probes.hear(&datagram).then_some(MuxEvent::Probe)),
                    },
                }
            }
            if self.streams.is_browser() && self.streams.has_unread() {
                self.is_upload_moving = true;
                let soon = now + web_transport::UPLOAD_PULSE_GAP;
                self.pulse_at = Some(self.pulse_at.map_or(soon, |at| at.min(soon)));
            }
            self.streams.read(&mut self.connection, events);
        }
        if let Some((gauge, seen)) = &mut self.gauge {
            let (mut gauge, controller) = (lock(gauge), &mut self.flight.state().controller);
            controller
                .note_download(gauge.downloaded_bytes - std::mem::replace(seen, gauge.downloaded_bytes));
            gauge.filler_until.into_iter().for_each(|until| controller.ceiling.disregard_until(until.into()));
            controller.measured_rate.take().into_iter().for_each(|rate| gauge.note_upload(rate));
        }
        let rtt = self.flight.state().rtt(self.connection.rtt());
        if self.flight.state().ask_at(rtt).is_some_and(|at| at <= now) {
            self.flight.state().note_asked(now);
            self.connection.ping();
        }
        if self.flight.state().stall.is_certain(now) {
            return Err(io::Error::other(Obstacle::Stalled));
        }
        self.ping_if_due(now);
        self.tell_of_strain();
        let beat = self.flight.state().begin_pass(rtt);
        // A probe's answer comes in the next call, and takes all else along.
        if !beat.is_zero() && may_read && events.iter().any(|event| matches!(event, MuxEvent::Probe)) {
            return Ok(());
        }
        // A request's receipt comes in a moment too, and can share the acknowledgment's packet.
        let is_asked = events.iter().any(|event| matches!(event, MuxEvent::Data(..)));
        if !beat.is_zero() && is_asked && outbox.bytes() == 0 && !self.was_put_off {
            (self.next_beat, self.was_put_off) = (Some(now + beat / 2), true);
            self.timer.wake_at(cx, [self.next_beat]);
            return Ok(());
        }
        self.was_put_off = false;
        self.next_beat = (!beat.is_zero()).then(|| now + beat);
        let sent_before = self.connection.stats().udp_tx.datagrams;
        let next = OUTGOING.with_borrow_mut(|bytes| self.send(cx, now, outbox, events, bytes))?;
        port::send_all_beside(&*self.socket, &self.connection, &std::mem::take(&mut self.gathered));
        // A guard that keeps up saves only packets, so a pass that sent none need not hold back the next.
        if self.connection.stats().udp_tx.datagrams == sent_before
            && !self.flight.state().pressure.is_behind()
        {
            self.next_beat = None;
        }
        let pulse_at = self.pulse(cx, now);
        let ping_at = self.ping_at(now);
        let ask_at = self.flight.state().ask_at(rtt);
        let copy_at = self.copier.next_at().filter(|at| *at > now);
        let times = [next, pulse_at, copy_at, ask_at, ping_at, self.connection.poll_timeout()];
        self.timer.wake_at(cx, times.map(|at| at.and(at.max(self.next_beat))));
        // What arrived before the connection ended can still be read.
        match self.failure.take_if(|_| !self.streams.has_unread()) {
            Some(ConnectionError::ApplicationClosed(close)) if close.error_code == STALLED => {
                Err(io::Error::other(Obstacle::Stalled))
            }
            failure => failure.map_or(Ok(()), |failure| Err(failure.into())),
        }
    }

    fn cancel(&mut self, stream: u64) {
        self.streams.cancel(&mut self.connection, stream);
    }

    fn probe(&mut self) {
        if let Some(packet) = self.last_of_handshake.as_mut().and_then(|it| it.take_due(&self.connection)) {
            port::send_beside(&*self.socket, &self.connection, packet);
        }
        let probe = self.probes.next(now(), self.end, self.streams.is_browser());
        self.flight.state().make_way_for_probe(now());
        self.connection.datagrams().send(probe, true).ok();
    }

    fn rtt(&self) -> Duration {
        let flight = self.flight.state();
        flight.round_trip.believed(flight.rtt(self.connection.rtt()))
    }

    fn share(&mut self, gauge: Arc<Mutex<Gauge>>, strains: mpsc::Sender<Strain>) {
        self.strains = Some(strains);
        let device = lock(&gauge);
        let rates = device.rates();
        self.gauge = Some((gauge.clone(), device.downloaded_bytes));
        let rtt = device.rtt_before_download(now()).unwrap_or(Duration::MAX).min(self.connection.rtt());
        self.flight.state().controller.start_at(rates.up, rtt);
        if let Some(rate) = rates.down.and_then(|rate| u32::try_from(rate).ok()) {
            self.connection.datagrams().send(Bytes::copy_from_slice(&rate.to_le_bytes()), true).ok();
        }
    }

    fn welcome(&mut self) {
        settings::welcome(&mut self.connection);
    }
}

/// Hangs up, unless the other end has never answered.
impl Drop for QuicMux {
    fn drop(&mut self) {
        if self.end == End::Guard || self.connection.stats().udp_rx.datagrams > 0 {
            let mut bytes = Vec::new();
            let code =
                if self.flight.state().stall.is_certain(now()) { STALLED } else { VarInt::from_u32(0) };
            self.connection.close(now(), code, Bytes::new());
            if let Some(transmit) = self.connection.poll_transmit(now(), 1, &mut bytes) {
                port::send(&*self.socket, &transmit, &bytes).ok();
            }
        }
    }
}
