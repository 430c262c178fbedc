//! A line that is up, as what carries a session.

use std::io;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_streams::{Carrier, End, MuxEvent, Outbox, Slices, Turn};
use swarmpost_wire::link::KEEP_ALIVE_GAP;

use crate::line::{LineId, News, Order, Orders, Way};

/// The round trips before a line is up.
const WEB_TRANSPORT_TRIPS: u32 = 2;
const WEB_RTC_TRIPS: u32 = 6;

pub(crate) struct Wire {
    pub line: LineId,
    outbox: Outbox,
    kind: Kind,
}

enum Kind {
    Session(WebSession),
    Channel { slices: Slices, has_room: bool, keep_alive_at: Moment },
}

struct WebSession {
    signals: Vec<Order>,
    /// When the last probe left, if it is unanswered, and whether it is the only one that is.
    probed: Option<(Moment, bool)>,
    /// The lesser of the last two samples, so that an outage does not count as a round trip.
    rtt: Duration,
    last_sample: Duration,
    least_rtt: Duration,
}

impl Wire {
    pub fn new(now: Moment, line: LineId, way: Way, handshake: Duration) -> Self {
        let kind = match way {
            Way::WebTransport => {
                let rtt = handshake / WEB_TRANSPORT_TRIPS;
                // A handshake may have waited for a lost packet, or for the browser, so a probe measures again.
                Kind::Session(WebSession {
                    signals: vec![Order::Probe],
                    probed: None,
                    rtt,
                    last_sample: rtt,
                    least_rtt: rtt,
                })
            }
            Way::WebRtc => {
                let mut slices = Slices::new(now, End::Worker, handshake / WEB_RTC_TRIPS);
                slices.ping(now);
                Kind::Channel { slices, has_room: true, keep_alive_at: now + KEEP_ALIVE_GAP }
            }
        };
        Self { line, outbox: Outbox::default(), kind }
    }

    pub fn is_tcp(&self) -> bool {
        matches!(self.kind, Kind::Channel { .. })
    }

    pub fn rtt(&self) -> Duration {
        match &self.kind {
            Kind::Session(session) => session.rtt,
            Kind::Channel { slices, .. } => slices.rtt(),
        }
    }

    /// `None` by WebRTC, where the guard sets no pace.
    pub fn least_rtt(&self) -> Option<Duration> {
        if let Kind::Session(session) = &self.kind { Some(session.least_rtt) } else { None }
    }

    /// Adds what `news` means to `events`. An error ends the link.
    pub fn take(&mut self, now: Moment, news: News, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        match (&mut self.kind, news) {
            (_, News::Closed) => return Err(io::ErrorKind::ConnectionAborted.into()),
            (Kind::Channel { slices, .. }, News::Data(_, bytes)) => slices.read(now, &bytes, events)?,
            (Kind::Channel { has_room, .. }, News::Room) => *has_room = true,
            (Kind::Session(_), News::Data(stream, bytes)) => events.push(MuxEvent::Data(stream, bytes)),
            (Kind::Session(_), News::End(stream)) => events.push(MuxEvent::End(stream)),
            (Kind::Session(_), News::Delivered(stream)) => events.push(MuxEvent::Delivered(stream)),
            (Kind::Session(session), News::Echo) => {
                if let Some((at, true)) = session.probed.take() {
                    (session.rtt, session.last_sample) = (session.last_sample.min(now - at), now - at);
                    session.least_rtt = session.least_rtt.min(session.rtt);
                }
                events.push(MuxEvent::Probe);
            }
            _ => {}
        }
        Ok(())
    }

    /// Hands over all that may leave, and returns when to be called again. An error ends the link.
    pub fn send(&mut self, now: Moment, orders: &mut Orders) -> io::Result<Option<Moment>> {
        // A worker's outbox reports nothing.
        let events = &mut Vec::new();
        match &mut self.kind {
            Kind::Session(session) => {
                for signal in session.signals.drain(..) {
                    if signal == Order::Probe {
                        session.probed = Some((now, session.probed.is_none()));
                    }
                    orders.give(self.line, signal);
                }
                let mut turns = self.outbox.turns();
                // The guard takes the first stream that is opened for the hello's.
                turns.sort_by_key(|turn| turn.stream != swarmpost_streams::CONTROL_STREAM);
                for Turn { class, stream, .. } in turns {
                    let mut bytes = Vec::new();
                    let last =
                        self.outbox.drain(stream, events, |piece, _| bytes.extend(std::mem::take(piece)));
                    orders.give(
                        self.line,
                        Order::Write { stream, bytes: bytes.into(), last, rank: class as u8 },
                    );
                }
                Ok(None)
            }
            Kind::Channel { slices, has_room, keep_alive_at } => {
                if now >= *keep_alive_at {
                    *keep_alive_at = now + KEEP_ALIVE_GAP;
                    slices.keep_alive(now)?;
                }
                let batch =
                    if *has_room { slices.next_batch(now, &mut self.outbox, events) } else { Vec::new() };
                if !batch.is_empty() {
                    *has_room = false;
                    orders.give(
                        self.line,
                        Order::Write { stream: 0, bytes: batch.into(), last: false, rank: 0 },
                    );
                }
                Ok(Some(*keep_alive_at))
            }
        }
    }
}

impl Carrier for Wire {
    fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    fn cancel(&mut self, stream: u64) {
        self.outbox.forget(stream);
        match &mut self.kind {
            Kind::Session(session) => session.signals.push(Order::Cancel(stream)),
            Kind::Channel { slices, .. } => slices.cancel(stream),
        }
    }

    fn probe(&mut self) {
        match &mut self.kind {
            Kind::Session(session) => session.signals.push(Order::Probe),
            Kind::Channel { slices, .. } => slices.probe(),
        }
    }
}
