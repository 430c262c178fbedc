//! A link's task, from its dial to its end, and what the device learns from it.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use swarmpost_map::Contact;
use swarmpost_streams::{Command, GuardEvent, Session};
use swarmpost_wire::link::{Hello, LinkId, Notice, Obstacle, Target};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::caps::LIKENESS;
use crate::knock::knock;
use crate::lock;
use crate::meter::{Meter, Readings};
use crate::race::{Outcome, race};
use crate::transport::{Strain, Wire};
use crate::udp_record::UdpRecord;
use crate::ways::{Connected, Dial, Reached, obstacle};

/// A dial or a link that is given up sooner than this, beside two round trips, has not had its chance.
const CHANCE: Duration = Duration::from_millis(500);
/// A mute link is kept until another is up. Beyond this round trip, no command can wait to judge it only then.
const VERY_LONG_TRIP: Duration = Duration::from_millis(2500);
/// One unanswered probe may only have been lost.
const PROBES_BEFORE_KNOCK: u32 = 2;
/// How long a link has to be heard again after a late answer to that knock.
const LATE_KNOCK_GRACE: Duration = Duration::from_millis(250);
/// If the handshake was slow only for a lost packet, the rest of its repeat has come by then.
const SETTLING: Duration = Duration::from_millis(600);
/// One before the line and one after it, and one more if the guard has restarted meanwhile.
const HANDSHAKES_MAX: u32 = 3;

type Errand<T> = Option<Pin<Box<dyn Future<Output = T> + Send>>>;

/// What a link's task starts with.
pub struct Running {
    pub dial: Dial,
    pub inbox: mpsc::UnboundedReceiver<Command>,
    pub id: LinkId,
    pub events: mpsc::Sender<(LinkId, GuardEvent)>,
}

impl Running {
    pub async fn run(mut self, target: Target, mut hello: Hello, map_start: Bytes) {
        let (udp, meter, is_stranger) =
            (self.dial.udp.clone(), self.dial.meter.clone(), matches!(target, Target::Name(_)));
        let mut trial = Trial {
            udp: udp.clone(),
            meter: meter.clone(),
            since: Some(Instant::now()),
            asked_at: None,
            is_counted: false,
        };
        let was_capped = lock(&meter.device).caps.udp_bytes(Instant::now()).is_some();
        let leaving = lock(&udp).leaving.subscribe();
        let obstacle = match Box::pin(self.connect(target, &mut trial)).await {
            Ok(Connected { wire, key, by_quic, is_all_clear }) => {
                let is_tcp = by_quic.is_none();
                if is_stranger {
                    hello.pass = hello.pass.for_relay(key);
                } else {
                    lock(&udp).expects_tcp = is_tcp;
                }
                if !is_tcp && was_capped {
                    lock(&udp).note_mute_tcp();
                }
                lock(&meter.link).note_up(is_tcp);
                trial.since = (!is_tcp).then(Instant::now);
                let up = GuardEvent::Up { rtt: wire.mux.rtt(), is_all_clear };
                let obstacle = obstacle(
                    self.carry(Session::new(wire, hello, map_start), up, by_quic, leaving, &mut trial).await,
                );
                if obstacle == Obstacle::Stalled {
                    lock(&udp).shun();
                }
                lock(&meter.link).failed_at = Some(Instant::now());
                obstacle
            }
            Err(obstacle) => obstacle,
        };
        self.events.send((self.id, GuardEvent::Closed(obstacle))).await.ok();
    }

    /// Dials, and waits in line for as long as the guard says.
    async fn connect(&mut self, mut target: Target, trial: &mut Trial) -> Result<Connected, Obstacle> {
        for _ in 0..HANDSHAKES_MAX {
            let mut waiting = match self.dial.clone().run(target).await? {
                Reached::Link(connected) => return Ok(connected),
                Reached::Line(waiting) => waiting,
            };
            // The wait says nothing against QUIC.
            trial.since = None;
            waiting.until_called(self.dial.is_returning, self.id, &self.events).await?;
            self.events.send((self.id, GuardEvent::Notice(Notice::TURN))).await.ok();
            (target, self.dial.called, trial.since) =
                (waiting.guard.into(), Some(waiting.name), Some(Instant::now()));
        }
        Err(Obstacle::HungUp)
    }

    async fn carry(
        &mut self,
        mut session: Session<Wire>,
        up: GuardEvent,
        by_quic: Option<Contact>,
        mut leaving: watch::Receiver<()>,
        trial: &mut Trial,
    ) -> io::Error {
        let mut news = vec![up];
        let mut outcome = Ok(());
        let (meter, (strained, mut strains)) = (trial.meter.clone(), mpsc::channel(1));
        let (mut knocking, mut racing): (Errand<bool>, Errand<(Strain, Outcome)>) = (None, None);
        trial.asked_at = Some(Instant::now());
        session.wire.mux.share(meter.device.clone(), strained.clone());
        let first_rtt = session.wire.mux.rtt();
        let mut settling: Errand<()> = Some(Box::pin(tokio::time::sleep(SETTLING)));
        loop {
            lock(&meter.link).rtt = Some(session.wire.mux.rtt());
            let has_spoken =
                news.iter().any(|event| matches!(event, GuardEvent::Notice(_) | GuardEvent::Down(..)));
            if trial.since.take_if(|_| has_spoken).is_some() {
                lock(&trial.udp).note_word_over_quic();
            }
            lock(&meter.link).has_spoken |= has_spoken;
            if has_spoken || news.iter().any(|event| matches!(event, GuardEvent::Echo)) {
                trial.asked_at = None;
            }
            for event in std::mem::take(&mut news) {
                session.wire.meanwhile(self.events.send((self.id, event))).await.ok();
            }
            if let Err(error) = outcome {
                return error;
            }
            outcome = Ok(());
            tokio::select! {
                biased;
                Ok(()) = leaving.changed(), if by_quic.is_some() => return io::Error::other(Obstacle::LeftForTcp),
                Some(command) = self.inbox.recv() => {
                    if matches!(command, Command::Probe) {
                        trial.asked_at.get_or_insert_with(Instant::now);
                        if first_rtt > VERY_LONG_TRIP {
                            trial.judge_quic();
                        }
                        knocking = self.note_probe(by_quic).or(knocking);
                    }
                    session.obey(command);
                }
                is_there = finish(&mut knocking) => lock(&meter.link).note_knock(is_there),
                () = finish(&mut settling) => {
                    lock(&meter.device).crawl.strain(first_rtt).and_then(|strain| strained.try_send(strain).ok());
                }
                Some(strain) = strains.recv() => {
                    if let Some((guard, strain)) = by_quic.zip(lock(&trial.udp).note_strain(strain)) {
                        let racing_tcp = race(self.dial.clone(), guard, strain);
                        racing = Some(Box::pin(async move { (strain, racing_tcp.await) }));
                    }
                }
                (strain, raced) = finish(&mut racing) => lock(&trial.udp).end_race(strain, raced),
                happened = session.wire.next_events() => {
                    outcome = happened.and_then(|all| all.into_iter().try_for_each(|event| session.handle(event, &mut news)));
                }
            }
        }
    }

    /// If a transfer over QUIC has stopped dead, knocks at its guard from another port: the flow alone may have been cut.
    fn note_probe(&self, by_quic: Option<Contact>) -> Errand<bool> {
        let mut link = lock(&self.dial.meter.link);
        link.unanswered_probes += 1;
        let guard = by_quic.filter(|_| {
            link.unanswered_probes == PROBES_BEFORE_KNOCK && link.has_spoken && link.was_in_transfer()
        })?;
        let (Dial { sockets, meter, .. }, packet) = (self.dial.aside(), lock(&self.dial.random).random());
        let late_at = Instant::now() + 2 * link.rtt?;
        Some(Box::pin(async move {
            let is_there = knock(sockets, meter, guard.into(), Some(packet)).await;
            // A guard that has stood still answers the knock and the link together, in either order.
            if Instant::now() > late_at {
                tokio::time::sleep(LATE_KNOCK_GRACE).await;
            }
            is_there
        }))
    }
}

/// Waits for ever if there is none.
async fn finish<T>(errand: &mut Errand<T>) -> T {
    let Some(future) = errand else { return std::future::pending().await };
    let outcome = future.await;
    *errand = None;
    outcome
}

/// Learns from a link that is being given up whether the network cuts flows, in time for the next link's first request.
pub fn note_end(meter: &Meter, udp: &Mutex<UdpRecord>) {
    let (mut link, now) = (lock(&meter.link), Instant::now());
    let (mut udp, caps) = (lock(udp), &mut lock(&meter.device).caps);
    // TCP hands over nothing behind a lost packet, so a cut connection may seem to have carried none.
    let is_suspect = link.is_tcp && link.unanswered_probes > 1 && caps.tcp_bytes(now).is_none();
    let udps = caps.udp_bytes(now).filter(|cap| is_suspect && link.received < LIKENESS * cap);
    let Some(bytes) = link.bytes_before_death().or(udps) else {
        return;
    };
    tracing::debug!(bytes, tcp = link.is_tcp, "a link has died in mid-transfer");
    // A cap that cannot be lowered any more explains nothing.
    link.was_cut = !caps.is_tcp_at_least(now);
    if link.is_tcp {
        caps.note_tcp_death(now, bytes);
        udp.seen.tcp_flow_bytes = caps.tcp_bytes(now);
    } else {
        // If the device comes back to QUIC, TCP was no use, and it stays.
        if caps.udp_bytes(now).is_none() {
            udp.leave();
        }
        caps.note_udp_cut(now, bytes);
        udp.seen.udp_flow_bytes = caps.udp_bytes(now);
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
    is_counted: bool,
}

impl Trial {
    /// Counts this dial against QUIC, once, if it has had its chance and the guard has not spoken.
    fn judge_quic(&mut self) {
        let rtt = lock(&self.meter.link).rtt;
        let heard_at = lock(&self.meter.device).udp_heard_at;
        let had_chance = |since: &Instant| since.elapsed() > CHANCE + 2 * rtt.unwrap_or(CHANCE);
        // In an outage nothing else is heard either.
        if self.since.filter(had_chance).is_some_and(|since| heard_at > Some(since + CHANCE / 2))
            && !std::mem::replace(&mut self.is_counted, true)
        {
            let mut udp = lock(&self.udp);
            if rtt.is_some() { udp.note_mute_link() } else { udp.note_vain_handshake() }
        }
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        let Readings { rtt, is_tcp, was_cut, .. } = *lock(&self.meter.link);
        let is_mute = self.asked_at.zip(rtt).is_some_and(|(at, rtt)| at.elapsed() > rtt);
        if is_tcp && is_mute && !was_cut {
            lock(&self.udp).note_mute_tcp();
        }
        self.judge_quic();
    }
}
