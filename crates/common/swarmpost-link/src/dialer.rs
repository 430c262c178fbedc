//! The worker's end.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::Random;
use swarmpost_map::Duty;
use swarmpost_streams::{Command, GuardEvent};
use swarmpost_wire::link::{Hello, Interference, LinkId, Onion, Rates, StreamId, Target};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use crate::gauge::Gauge;
use crate::knock::{Rings, knock};
use crate::meter::Meter;
use crate::proxy::ProxySockets;
use crate::running::{Running, note_end};
use crate::udp_record::UdpRecord;
use crate::ways::Dial;
use crate::{Sockets, SystemSockets, lock};

/// Opens one worker's links. Clones share their byte counts.
#[derive(Clone)]
pub struct Dialer {
    sockets: Arc<dyn Sockets>,
    device: Arc<Mutex<Gauge>>,
    udp: Arc<Mutex<UdpRecord>>,
    random: Arc<Mutex<Random>>,
    rings: Rings,
    map_start: Bytes,
    lender: Option<mpsc::UnboundedSender<Borrower>>,
}

/// The far side of a read link that was never dialled. See [`Dialer::borrowing`].
pub struct Borrower {
    /// What its events must be tagged with.
    pub id: LinkId,
    /// Where they go.
    pub events: mpsc::Sender<(LinkId, GuardEvent)>,
    /// What its owner wants. It closes when they hang up.
    pub commands: mpsc::UnboundedReceiver<Command>,
}

/// A link to a guard, from the start of its dial. Dropping it hangs up, without a [`GuardEvent::Closed`].
pub struct GuardLink {
    commands: mpsc::UnboundedSender<Command>,
    meter: Arc<Meter>,
    udp: Arc<Mutex<UdpRecord>>,
    task: Option<AbortHandle>,
}

/// How a link stands.
#[derive(Clone, Copy, Debug)]
pub struct LinkStatus {
    /// The smoothed round trip, once the link is up.
    pub rtt: Option<Duration>,
    /// The time since any packet arrived, or since the dial began. The device's own trial of TCP may excuse some.
    pub silent_for: Duration,
    /// Bytes sent, with IP and UDP headers. TCP's headers and retransmissions cannot be seen, and are left out.
    pub bytes_sent: u64,
    /// Bytes received, likewise.
    pub bytes_received: u64,
    /// Whether the link came up over TCP.
    pub is_tcp: bool,
    /// One estimate for all of the dialler's links, which share the device's.
    pub rates: Rates,
}

/// The system's sockets, or those of the proxy that the environment names.
impl Default for Dialer {
    fn default() -> Self {
        match ProxySockets::from_environment() {
            Some(proxy) => Self::new(Arc::new(proxy)),
            None => Self::new(Arc::new(SystemSockets::default())),
        }
    }
}

impl Dialer {
    /// A dialler that takes its sockets from `sockets`.
    pub fn new(sockets: Arc<dyn Sockets>) -> Self {
        Self::with_random(sockets, rand::make_rng())
    }

    /// See [`Sockets::uses_proxy`].
    pub fn uses_proxy(&self) -> bool {
        self.sockets.uses_proxy()
    }

    /// [`Dialer::new`], so that a simulation replays. Keys do not come from `random`.
    pub fn with_random(sockets: Arc<dyn Sockets>, random: Random) -> Self {
        Self {
            sockets,
            device: Arc::default(),
            udp: Arc::default(),
            random: Arc::new(random.into()),
            rings: Rings::default(),
            map_start: Bytes::new(),
            lender: None,
        }
    }

    /// The same dialler, whose links ask only for the rest of the update that begins with `map_start`.
    pub fn resuming(&self, map_start: Bytes) -> Self {
        Self { map_start, ..self.clone() }
    }

    /// The same dialler, whose read links go to the receiver, so that a second reader on one device can share the first's.
    pub fn borrowing(&self) -> (Self, mpsc::UnboundedReceiver<Borrower>) {
        let (lender, borrowers) = mpsc::unbounded_channel();
        (Self { lender: Some(lender), ..self.clone() }, borrowers)
    }

    /// Starts to dial, by QUIC and then by TCP too if UDP is silent. Events are tagged with `id`.
    /// While `events` is full the link is not read. It must be called inside a tokio runtime.
    pub fn dial(
        &self,
        id: LinkId,
        target: impl Into<Target>,
        hello: Hello,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        self.dial_with(id, target.into(), hello, false, events)
    }

    /// The same. With `twice`, both ends send a QUIC handshake's packets twice, which costs 6 kB.
    pub fn dial_with(
        &self,
        id: LinkId,
        target: Target,
        hello: Hello,
        twice: bool,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        let (commands, inbox) = mpsc::unbounded_channel();
        let meter = Arc::new(Meter::new(self.device.clone()));
        if let Some(lender) = self.lender.as_ref().filter(|it| hello.duty == Duty::Read && !it.is_closed()) {
            lender.send(Borrower { id, events, commands: inbox }).ok();
            return GuardLink { commands, meter, udp: self.udp.clone(), task: None };
        }
        let dial = Dial {
            sockets: self.sockets.clone(),
            meter: meter.clone(),
            duty: hello.duty,
            twice,
            is_returning: hello.is_returning,
            called: None,
            random: self.random.clone(),
            udp: self.udp.clone(),
        };
        let task =
            tokio::spawn(Running { dial, inbox, id, events }.run(target, hello, self.map_start.clone()));
        GuardLink { commands, meter, udp: self.udp.clone(), task: Some(task.abort_handle()) }
    }

    /// Asks whether a relay is there, by one small packet of UDP or by opening a TCP connection and closing it again.
    /// An answer is a [`GuardEvent::Echo`] tagged with `id`, and silence is no event.
    pub fn knock(&self, id: LinkId, target: Target, tcp: bool, events: mpsc::Sender<(LinkId, GuardEvent)>) {
        if !tcp && lock(&self.udp).is_tcp_only {
            return;
        }
        let packet = (!tcp).then(|| lock(&self.random).random());
        let answer = knock(self.sockets.clone(), Arc::new(Meter::new(self.device.clone())), target, packet);
        echo(id, answer, events);
    }

    /// A knock by TCP that a frozen relay's host cannot answer for it. It takes one more round trip.
    pub fn ring(&self, id: LinkId, target: Target, events: mpsc::Sender<(LinkId, GuardEvent)>) {
        match target {
            Target::Relay { addresses, .. } => echo(
                id,
                self.rings.clone().ring(self.sockets.clone(), self.device.clone(), addresses),
                events,
            ),
            Target::Name(_) => self.knock(id, target, true, events),
        }
    }

    /// Says that UDP was blocked last time, so that the next dial does not wait for it before it tries TCP too.
    pub fn expect_tcp(&self) {
        lock(&self.udp).expects_tcp = true;
    }

    /// Has no UDP sent from now on, or lets it be again.
    pub fn set_tcp_only(&self, is_tcp_only: bool) {
        let mut udp = lock(&self.udp);
        if !std::mem::replace(&mut udp.is_tcp_only, is_tcp_only) && is_tcp_only {
            udp.leaving.send_replace(());
        }
    }

    /// What the network has been found to do since this was last called.
    pub fn take_interference(&self) -> Interference {
        std::mem::take(&mut lock(&self.udp).seen)
    }

    /// Bytes sent and received on all of this dialler's links, counted as in [`LinkStatus`].
    pub fn bytes(&self) -> (u64, u64) {
        let device = lock(&self.device);
        (device.sent_bytes, device.received_bytes)
    }
}

fn echo(
    id: LinkId,
    answer: impl Future<Output = bool> + Send + 'static,
    events: mpsc::Sender<(LinkId, GuardEvent)>,
) {
    tokio::spawn(async move {
        if answer.await {
            events.send((id, GuardEvent::Echo)).await.ok();
        }
    });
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

    /// Asks for a [`GuardEvent::Echo`]. Over QUIC it overtakes all data, and a lost one is not sent again.
    pub fn probe(&self) {
        self.commands.send(Command::Probe).ok();
    }

    /// How the link stands now.
    pub fn status(&self) -> LinkStatus {
        let readings = *lock(&self.meter.link);
        LinkStatus {
            rtt: readings.rtt,
            silent_for: readings.excused_until.into_iter().fold(readings.heard, Ord::max).elapsed(),
            bytes_sent: readings.sent,
            bytes_received: readings.received,
            is_tcp: readings.is_tcp,
            rates: lock(&self.meter.device).rates(),
        }
    }
}

impl Drop for GuardLink {
    fn drop(&mut self) {
        note_end(&self.meter, &self.udp);
        self.task.iter().for_each(AbortHandle::abort);
    }
}
