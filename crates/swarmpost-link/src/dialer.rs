//! The worker's end.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swarmpost_base::limits::{PEER_FRAME_BYTES_MAX, REPLY_FRAME_BYTES_MAX};
use swarmpost_map::Contact;
use swarmpost_wire::link::{Breakage, Down, Hello, LinkId, Notice, Onion, StreamId, probe_after};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use crate::frame::Deframer;
use crate::meter::Meter;
use crate::race::{Effort, Experience, Race};
use crate::transport::{CONTROL_STREAM, Class, MuxEvent, Wire};
use crate::{Sockets, SystemSockets, lock};

const NOTICE_BYTES_MAX: usize = PEER_FRAME_BYTES_MAX;
const DOWN_BYTES_MAX: usize = REPLY_FRAME_BYTES_MAX + 64;

/// Opens one worker's links. Clones share their byte counts.
#[derive(Clone)]
pub struct Dialer {
    sockets: Arc<dyn Sockets>,
    totals: Arc<Mutex<(u64, u64)>>,
    experience: Arc<Experience>,
}

/// A link to a guard, from the start of its dial. Dropping it hangs up, without a [`GuardEvent::Closed`].
pub struct GuardLink {
    commands: mpsc::UnboundedSender<Command>,
    meter: Arc<Meter>,
    task: AbortHandle,
}

/// Something that happened on a [`GuardLink`].
#[derive(Debug)]
pub enum GuardEvent {
    /// The handshake is done, and queued onions are leaving.
    Up {
        /// The first estimate of the round trip.
        rtt: Duration,
    },
    /// The guard said something unasked.
    Notice(Notice),
    /// The guard has acknowledged the whole onion.
    Delivered(StreamId),
    /// A frame on an onion's stream.
    Down(StreamId, Down),
    /// The link has ended, or the dial failed. Always the last.
    Closed(io::Error),
}

/// How a link stands.
#[derive(Clone, Copy, Debug)]
pub struct LinkStatus {
    /// The smoothed round trip, once the link is up.
    pub rtt: Option<Duration>,
    /// The time since any packet arrived, or since the dial began. A live guard ends any silence soon after [`probe_after`].
    pub silent_for: Duration,
    /// Bytes sent, with IP and UDP headers. TCP's headers and retransmissions cannot be seen, and are left out.
    pub bytes_sent: u64,
    /// Bytes received, likewise.
    pub bytes_received: u64,
    /// Whether the link came up over TCP.
    pub is_tcp: bool,
}

pub(crate) enum Command {
    Open(StreamId, Onion),
    Cancel(StreamId),
}

impl Default for Dialer {
    fn default() -> Self {
        Self::new(Arc::new(SystemSockets::default()))
    }
}

impl Dialer {
    /// A dialler that takes its sockets from `sockets`.
    pub fn new(sockets: Arc<dyn Sockets>) -> Self {
        Self { sockets, totals: Arc::default(), experience: Arc::default() }
    }

    /// Starts to dial `guard`, by QUIC and then by TCP too if UDP is silent, for up to 30 s. Events are tagged with `id`.
    /// While `events` is full the link is not read. It must be called inside a tokio runtime.
    pub fn dial(
        &self,
        id: LinkId,
        guard: Contact,
        hello: Hello,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        self.start(Effort::Race, id, guard, hello, events)
    }

    /// Like [`Dialer::dial`], but with one handshake, for a long outage. It uses the transport that worked last, and
    /// the other on every fourth call.
    pub fn dial_once(
        &self,
        id: LinkId,
        guard: Contact,
        hello: Hello,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        self.start(Effort::Single, id, guard, hello, events)
    }

    fn start(
        &self,
        effort: Effort,
        id: LinkId,
        guard: Contact,
        hello: Hello,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        let (commands, inbox) = mpsc::unbounded_channel();
        let meter = Arc::new(Meter::new(self.totals.clone()));
        let (dialer, task_meter) = (self.clone(), meter.clone());
        let task = tokio::spawn(async move {
            let meter = &task_meter;
            let race = Race { sockets: &*dialer.sockets, guard, meter, experience: &dialer.experience };
            let error = match Box::pin(race.run(effort)).await {
                Ok(wire) => Session::new(wire).run(hello, inbox, meter, id, &events).await,
                Err(error) => error,
            };
            events.send((id, GuardEvent::Closed(error))).await.ok();
        });
        GuardLink { commands, meter, task: task.abort_handle() }
    }

    /// Says that UDP was blocked last time, so that the next dial does not wait for it before it tries TCP too.
    pub fn expect_tcp(&self) {
        self.experience.tcp_won.store(true, Ordering::Relaxed);
    }

    /// Bytes sent and received on all of this dialler's links, counted as in [`LinkStatus`].
    pub fn bytes(&self) -> (u64, u64) {
        *lock(&self.totals)
    }
}

impl GuardLink {
    /// Queues an onion. Within a class the lowest `stream` goes first. Numbers must not be reused on one link.
    pub fn open(&self, stream: StreamId, onion: Onion) {
        self.commands.send(Command::Open(stream, onion)).ok();
    }

    /// Gives a stream up. Events that were already queued for it still arrive.
    pub fn cancel(&self, stream: StreamId) {
        self.commands.send(Command::Cancel(stream)).ok();
    }

    /// How the link stands now.
    pub fn status(&self) -> LinkStatus {
        let readings = *lock(&self.meter.link);
        LinkStatus {
            rtt: readings.rtt,
            silent_for: readings.heard.elapsed(),
            bytes_sent: readings.sent,
            bytes_received: readings.received,
            is_tcp: readings.is_tcp,
        }
    }
}

impl Drop for GuardLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(crate) struct Session {
    pub wire: Wire,
    notices: Deframer,
    /// Until then it may still be reading the hello, and takes no probe.
    has_guard_spoken: bool,
    /// The start of the silence that was last probed. The transport repeats a probe until it is answered.
    probed: Option<Instant>,
    /// Streams that have yet to end, by their number on the wire.
    streams: HashMap<u64, Deframer>,
}

impl Session {
    pub fn new(wire: Wire) -> Self {
        Self {
            wire,
            streams: HashMap::new(),
            notices: Deframer::default(),
            has_guard_spoken: false,
            probed: None,
        }
    }

    async fn run(
        mut self,
        hello: Hello,
        mut inbox: mpsc::UnboundedReceiver<Command>,
        meter: &Meter,
        id: LinkId,
        events: &mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> io::Error {
        self.wire.outbox.push(CONTROL_STREAM, Class::Small, &hello, 0);
        let mut news = vec![GuardEvent::Up { rtt: self.wire.mux.rtt() }];
        let mut outcome = Ok(());
        loop {
            lock(&meter.link).rtt = Some(self.wire.mux.rtt());
            for event in std::mem::take(&mut news) {
                events.send((id, event)).await.ok();
            }
            if let Err(error) = outcome {
                return error;
            }
            let heard = lock(&meter.link).heard;
            let look_at = self.probe_if_silent(heard);
            outcome = tokio::select! {
                biased;
                Some(command) = inbox.recv() => {
                    self.obey(command);
                    Ok(())
                }
                happened = self.wire.next_events() => {
                    happened.and_then(|all| all.into_iter().try_for_each(|event| self.handle(event, &mut news)))
                }
                () = sleep_until(look_at) => Ok(()),
            };
        }
    }

    /// Returns when to call again, since neither a pulse nor a probe's answer wakes the session.
    fn probe_if_silent(&mut self, heard: Instant) -> Instant {
        let quiet_max = probe_after(self.wire.mux.rtt(), !self.streams.is_empty());
        if heard.elapsed() < quiet_max {
            return heard + quiet_max;
        }
        if self.has_guard_spoken && self.probed.replace(heard) != Some(heard) {
            self.wire.mux.probe(&mut self.wire.outbox);
        }
        Instant::now() + quiet_max
    }

    pub fn obey(&mut self, command: Command) {
        match command {
            Command::Open(StreamId(number), onion) => {
                let class = if onion.bulk { Class::Bulk } else { Class::Ordinary };
                self.streams.insert(number + 1, Deframer::default());
                self.wire.outbox.push(number + 1, class, &onion, 0);
                self.wire.outbox.finish(number + 1);
            }
            Command::Cancel(StreamId(number)) => {
                if self.streams.remove(&(number + 1)).is_some() {
                    self.wire.cancel(number + 1);
                }
            }
        }
    }

    pub fn handle(&mut self, event: MuxEvent, news: &mut Vec<GuardEvent>) -> io::Result<()> {
        match event {
            MuxEvent::Data(CONTROL_STREAM, bytes) => {
                self.has_guard_spoken = true;
                self.notices
                    .feed(&bytes, NOTICE_BYTES_MAX, |notice| news.push(GuardEvent::Notice(notice)))?;
            }
            MuxEvent::End(CONTROL_STREAM) | MuxEvent::Cancelled(CONTROL_STREAM) => {
                return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the guard closed the link"));
            }
            MuxEvent::Data(stream, bytes) => {
                let Some(deframer) = self.streams.get_mut(&stream) else { return Ok(()) };
                let mut ended = false;
                deframer.feed(&bytes, DOWN_BYTES_MAX, |down: Down| {
                    if !ended {
                        ended = down.ends_stream();
                        news.push(GuardEvent::Down(StreamId(stream - 1), down));
                    }
                })?;
                if ended {
                    self.streams.remove(&stream);
                }
            }
            MuxEvent::End(stream) | MuxEvent::Cancelled(stream) => {
                if self.streams.remove(&stream).is_some() {
                    self.wire.cancel(stream);
                    news.push(GuardEvent::Down(StreamId(stream - 1), Down::Broken(Breakage::Lost)));
                }
            }
            MuxEvent::Delivered(stream) if self.streams.contains_key(&stream) => {
                news.push(GuardEvent::Delivered(StreamId(stream - 1)));
            }
            MuxEvent::Delivered(_) | MuxEvent::Taken(..) => {}
        }
        Ok(())
    }
}
