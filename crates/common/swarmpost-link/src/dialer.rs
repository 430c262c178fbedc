//! The worker's end.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::Random;
use swarmpost_streams::{Command, GuardEvent, Session};
use swarmpost_wire::link::{Hello, LinkId, Obstacle, Onion, Rates, StreamId, Target};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::gauge::Gauge;
use crate::knock::{Rings, knock};
use crate::meter::{Meter, Readings};
use crate::proxy::ProxySockets;
use crate::transport::Wire;
use crate::udp_record::UdpRecord;
use crate::ways::{Connected, Dial, obstacle};
use crate::{Sockets, SystemSockets, lock};

/// A dial or a link that is given up sooner than this, beside two round trips, has not had its chance.
const CHANCE: Duration = Duration::from_millis(500);

/// Opens one worker's links. Clones share their byte counts.
#[derive(Clone)]
pub struct Dialer {
    sockets: Arc<dyn Sockets>,
    device: Arc<Mutex<Gauge>>,
    udp: Arc<Mutex<UdpRecord>>,
    random: Arc<Mutex<Random>>,
    rings: Rings,
    map_start: Bytes,
}

/// A link to a guard, from the start of its dial. Dropping it hangs up, without a [`GuardEvent::Closed`].
pub struct GuardLink {
    commands: mpsc::UnboundedSender<Command>,
    meter: Arc<Meter>,
    task: AbortHandle,
}

/// How a link stands.
#[derive(Clone, Copy, Debug)]
pub struct LinkStatus {
    /// The smoothed round trip, once the link is up.
    pub rtt: Option<Duration>,
    /// The time since any packet arrived, or since the dial began.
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
        }
    }

    /// The same dialler, whose links ask only for the rest of the update that begins with `map_start`.
    pub fn resuming(&self, map_start: Bytes) -> Self {
        Self { map_start, ..self.clone() }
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
        mut hello: Hello,
        twice: bool,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        let (commands, inbox) = mpsc::unbounded_channel();
        let meter = Arc::new(Meter::new(self.device.clone()));
        let dial = Dial {
            sockets: self.sockets.clone(),
            meter: meter.clone(),
            duty: hello.duty,
            twice,
            random: self.random.clone(),
            udp: self.udp.clone(),
        };
        let (udp, map_start) = (self.udp.clone(), self.map_start.clone());
        let task = tokio::spawn(async move {
            let (meter, is_stranger) = (dial.meter.clone(), matches!(target, Target::Name(_)));
            let mut trial =
                Trial { udp: udp.clone(), meter: meter.clone(), since: Some(Instant::now()), asked_at: None };
            let obstacle = match Box::pin(dial.run(target)).await {
                Ok(Connected { wire, key, is_tcp }) => {
                    if is_stranger {
                        hello.pass = hello.pass.for_relay(key);
                    } else {
                        lock(&udp).expects_tcp = is_tcp;
                    }
                    (lock(&meter.link).is_tcp, trial.since) = (is_tcp, (!is_tcp).then(Instant::now));
                    let obstacle = obstacle(
                        run_link(Session::new(wire, hello, map_start), inbox, &mut trial, id, &events).await,
                    );
                    if obstacle == Obstacle::Stalled {
                        lock(&udp).shun();
                    }
                    obstacle
                }
                Err(obstacle) => obstacle,
            };
            events.send((id, GuardEvent::Closed(obstacle))).await.ok();
        });
        GuardLink { commands, meter, task: task.abort_handle() }
    }

    /// Asks whether a relay is there, by one small packet of UDP or by opening a TCP connection and closing it again.
    /// An answer is a [`GuardEvent::Echo`] tagged with `id`, and silence is no event.
    pub fn knock(&self, id: LinkId, target: Target, tcp: bool, events: mpsc::Sender<(LinkId, GuardEvent)>) {
        let packet = (!tcp).then(|| lock(&self.random).random());
        let answer = knock(self.sockets.clone(), Arc::new(Meter::new(self.device.clone())), target, packet);
        echo(id, answer, events);
    }

    /// A knock by TCP that a frozen relay's host cannot answer for it. It takes one more round trip.
    pub fn ring(&self, id: LinkId, target: Target, events: mpsc::Sender<(LinkId, GuardEvent)>) {
        match target {
            Target::Relay { addresses, .. } => {
                echo(id, self.rings.clone().ring(self.sockets.clone(), addresses), events)
            }
            Target::Name(_) => self.knock(id, target, true, events),
        }
    }

    /// Says that UDP was blocked last time, so that the next dial does not wait for it before it tries TCP too.
    pub fn expect_tcp(&self) {
        lock(&self.udp).expects_tcp = true;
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
            silent_for: readings.heard.elapsed(),
            bytes_sent: readings.sent,
            bytes_received: readings.received,
            is_tcp: readings.is_tcp,
            rates: lock(&self.meter.device).rates(),
        }
    }
}

impl Drop for GuardLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Tells the dialler's record what became of a dial, also when its owner hangs up.
struct Trial {
    udp: Arc<Mutex<UdpRecord>>,
    meter: Arc<Meter>,
    /// When the dial began, or the link came up, until the guard speaks or the link proves to be TCP.
    since: Option<Instant>,
    /// When the hello or the first probe left, of those that the guard has not spoken since.
    asked_at: Option<Instant>,
}

impl Drop for Trial {
    fn drop(&mut self) {
        let Readings { rtt, is_tcp, .. } = *lock(&self.meter.link);
        let heard_at = lock(&self.meter.device).udp_heard_at;
        let had_chance = |since: &Instant| since.elapsed() > CHANCE + 2 * rtt.unwrap_or(CHANCE);
        if is_tcp && self.asked_at.zip(rtt).is_some_and(|(at, rtt)| at.elapsed() > rtt) {
            lock(&self.udp).note_mute_tcp();
        }
        // In an outage nothing else is heard either.
        if self.since.filter(had_chance).is_some_and(|since| heard_at > Some(since + CHANCE / 2)) {
            let mut udp = lock(&self.udp);
            if rtt.is_some() { udp.note_mute_link() } else { udp.note_vain_handshake() }
        }
    }
}

async fn run_link(
    mut session: Session<Wire>,
    mut inbox: mpsc::UnboundedReceiver<Command>,
    trial: &mut Trial,
    id: LinkId,
    events: &mpsc::Sender<(LinkId, GuardEvent)>,
) -> io::Error {
    let mut news = vec![GuardEvent::Up { rtt: session.wire.mux.rtt() }];
    let mut outcome = Ok(());
    let meter = trial.meter.clone();
    trial.asked_at = Some(Instant::now());
    session.wire.mux.share(meter.device.clone());
    loop {
        lock(&meter.link).rtt = Some(session.wire.mux.rtt());
        let has_spoken =
            news.iter().any(|event| matches!(event, GuardEvent::Notice(_) | GuardEvent::Down(..)));
        if trial.since.take_if(|_| has_spoken).is_some() {
            lock(&trial.udp).note_word_over_quic();
        }
        if has_spoken || news.iter().any(|event| matches!(event, GuardEvent::Echo)) {
            trial.asked_at = None;
        }
        for event in std::mem::take(&mut news) {
            session.wire.meanwhile(events.send((id, event))).await.ok();
        }
        if let Err(error) = outcome {
            return error;
        }
        outcome = tokio::select! {
            biased;
            Some(command) = inbox.recv() => {
                if matches!(command, Command::Probe) {
                    trial.asked_at.get_or_insert_with(Instant::now);
                }
                session.obey(command);
                Ok(())
            }
            happened = session.wire.next_events() => {
                happened.and_then(|all| all.into_iter().try_for_each(|event| session.handle(event, &mut news)))
            }
        };
    }
}
