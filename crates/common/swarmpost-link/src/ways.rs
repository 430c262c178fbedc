//! One dial: one handshake by each way that leads to a relay, of which the first to finish is kept.
//!
//! A way is an address and a transport. The next starts only while nothing has been heard. When to dial again, and whom,
//! is the engine's business.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quinn::AsyncUdpSocket;
use rand::{RngExt, SeedableRng};
use swarmpost_base::{PublicKey, Random};
use swarmpost_map::{Contact, Duty};
use swarmpost_wire::link::{Obstacle, Target};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::client::TlsStream;

use crate::door::waiting::{Crowded, Waiting};
use crate::door::words::{Caller, Name};
use crate::hopping::Hopping;
use crate::meter::{Meter, Metered};
use crate::tls;
use crate::transport::chain::{Chain, Connection, Spares};
use crate::transport::{End, TcpMux, Wire, quic};
use crate::udp_record::{Tcp, UdpRecord};
use crate::{ByteStream, Connecting, Sockets, lock};

/// The head start of one address over the next.
const ADDRESS_GAP: Duration = Duration::from_secs(1);
/// How long UDP may be wholly silent before TCP is tried. The slowest link has answered by then, and a command
/// that tries for four seconds still has time to send.
const TCP_AFTER: Duration = Duration::from_millis(2500);
/// Some paths pass the first packets and drop the rest, so the next way gets its turn in the end.
const STALLED_AFTER: Duration = Duration::from_secs(8);
/// Each repeat of a handshake's first flight costs 2.5 kB, so one that meets silence is soon given up.
const SILENCE_MAX: Duration = Duration::from_secs(12);
const DIAL_WAIT: Duration = Duration::from_secs(40);
/// On a link so slow that these are longer, the first two waits are so many round trips, and the last twice as many.
const ROUND_TRIPS: u32 = 4;
/// SOCKS with a password takes four round trips to reach a relay.
const PROXY_WAIT: Duration = Duration::from_secs(120);

/// A finished handshake.
pub struct Connected {
    pub wire: Wire,
    /// The key that answered.
    pub key: PublicKey,
    /// Where it answered, unless that was by TCP.
    pub by_quic: Option<Contact>,
    pub is_all_clear: bool,
}

/// How far a dial has come.
pub enum Reached {
    Link(Connected),
    /// The guard is crowded.
    Line(Waiting),
}

enum Way {
    Quic(Contact),
    Tcp(Contact),
    Name(String),
}

/// What a way by TCP is told of its dial.
struct Terms {
    /// Whether it stands back if QUIC is answered after all.
    yields: bool,
    has_given_up: watch::Receiver<bool>,
}

#[derive(Clone)]
pub struct Dial {
    pub sockets: Arc<dyn Sockets>,
    pub meter: Arc<Meter>,
    pub duty: Duty,
    pub twice: bool,
    pub is_returning: bool,
    /// The name under which a guard has called this dial.
    pub called: Option<Name>,
    pub random: Arc<Mutex<Random>>,
    pub udp: Arc<Mutex<UdpRecord>>,
}

impl Dial {
    pub async fn run(self, target: Target) -> Result<Reached, Obstacle> {
        let target = self.sockets.route_to(target).await;
        let is_udp_heard = lock(&self.meter.device).udp_heard_at.is_some_and(|at| at.elapsed() < SILENCE_MAX);
        // A guard that has called by UDP would put TCP at the end of its line.
        let has_call = self.called.is_some() && !lock(&self.udp).is_tcp_only;
        let tcp = if has_call { Tcp::Last } else { lock(&self.udp).next_tcp(is_udp_heard) };
        let mut ways = ways(target, tcp).into_iter().peekable();
        let (mut running, mut obstacle) = (JoinSet::new(), None);
        let (began, mut started) = (Instant::now(), Instant::now());
        let has_given_up = watch::Sender::new(false);
        // A proxy says nothing for several round trips, and waiting for it repeats no packets of a handshake.
        let is_proxy_untimed = self.sockets.uses_proxy() && lock(&self.meter.device).patience.is_untimed();
        loop {
            let readings = *lock(&self.meter.link);
            let [stalled_after, silence_max, dial_wait] =
                [(STALLED_AFTER, 1), (SILENCE_MAX, 1), (DIAL_WAIT, 2)].map(|(usual, times)| {
                    lock(&self.meter.device).patience.stretch(usual, times * ROUND_TRIPS)
                });
            let handshake_wait = (2 * lock(&self.meter.device).patience.handshake_time).min(dial_wait);
            let wait = match ways.peek() {
                None if running.is_empty() => return Err(obstacle.unwrap_or(Obstacle::NoRoute)),
                Some(_) if running.is_empty() => Duration::ZERO,
                Some(_) if readings.received > 0 => stalled_after,
                // QUIC's handshake is a round trip shorter, and must not overtake the one that was put first.
                Some((gap, Way::Quic(_))) if tcp == Tcp::First => {
                    lock(&self.meter.device).patience.stretch(*gap, 2)
                }
                Some((gap, _)) => *gap,
                None if is_proxy_untimed => PROXY_WAIT + DIAL_WAIT,
                None if readings.received > 0 => dial_wait,
                None => silence_max.saturating_sub(started - began).max(stalled_after).max(handshake_wait),
            };
            // While UDP is heard it is not blocked, and TCP would only win a place in a full queue and keep it full.
            let wait = match (ways.peek(), lock(&self.meter.device).udp_heard_at) {
                (Some((_, Way::Tcp(_))), Some(heard)) if tcp == Tcp::Last && !running.is_empty() => {
                    if began.elapsed() >= if readings.received > 0 { dial_wait } else { silence_max } {
                        return Err(Obstacle::Silence);
                    }
                    // An idle link is heard only at its pulses, and a sender has time to sit out lost packets.
                    let is_patient = self.duty == Duty::Send && began < heard + SILENCE_MAX;
                    if is_patient { stalled_after } else { wait }.max(heard + TCP_AFTER - started)
                }
                _ => wait,
            };
            if started.elapsed() >= wait {
                let Some((_, way)) = ways.next() else {
                    has_given_up.send_replace(true);
                    return Err(Obstacle::Silence);
                };
                let is_for_silence = tcp == Tcp::Last && readings.received == 0 && !running.is_empty();
                let yields = is_for_silence && self.duty == Duty::Send;
                running.spawn(
                    self.clone().connect(way, Terms { yields, has_given_up: has_given_up.subscribe() }),
                );
                started = Instant::now();
                continue;
            }
            tokio::select! {
                Some(Ok(outcome)) = running.join_next() => match outcome {
                    Ok(reached) => {
                        lock(&self.udp).has_host_answered = false;
                        return Ok(reached);
                    }
                    Err(other) => obstacle = obstacle.max(Some(other)),
                },
                () = sleep_until(started + wait) => {}
            }
        }
    }

    /// The same, for what is not to count as this link's own traffic.
    pub fn aside(&self) -> Self {
        Self { meter: Arc::new(Meter::new(self.meter.device.clone())), ..self.clone() }
    }

    async fn connect(self, way: Way, terms: Terms) -> Result<Reached, Obstacle> {
        match way {
            Way::Quic(guard) => {
                let socket = Hopping::new(self.sockets.clone(), guard.address, self.meter.clone());
                let socket: Arc<dyn AsyncUdpSocket> = Arc::new(socket.map_err(|_| Obstacle::NoRoute)?);
                let socket = Arc::new(Metered(socket, self.meter.clone()));
                let (random, began) = (lock(&self.random).fork(), Instant::now());
                let name = self.called.unwrap_or_else(rand::random);
                let caller =
                    (self.duty == Duty::Read).then_some(Caller { name, is_called: self.called.is_some() });
                let device = &self.meter.device;
                let handshake =
                    quic::connect(socket.clone(), guard, self.duty, caller, self.twice, device, random);
                let (wire, rates, is_all_clear) = match handshake.await.map_err(std::io::Error::downcast) {
                    Ok(done) => done,
                    Err(Ok(Crowded(cookie))) => {
                        return Ok(Reached::Line(Waiting {
                            socket,
                            guard,
                            name,
                            cookie,
                            rtt: began.elapsed(),
                        }));
                    }
                    Err(Err(error)) => return Err(obstacle(error)),
                };
                lock(&self.meter.device).note_handshake(rates, wire.mux.rtt());
                Ok(Reached::Link(Connected { wire, key: guard.key, by_quic: Some(guard), is_all_clear }))
            }
            Way::Tcp(guard) => {
                self.chain(Some(guard.key), terms, move |sockets| sockets.connect(guard.address)).await
            }
            Way::Name(name) => self.chain(None, terms, move |sockets| sockets.connect_by_name(&name)).await,
        }
    }

    async fn chain(
        self,
        key: Option<PublicKey>,
        Terms { yields, mut has_given_up }: Terms,
        connect: impl Fn(&dyn Sockets) -> Connecting + Send + 'static,
    ) -> Result<Reached, Obstacle> {
        let (dialled_at, dial, is_proxied) = (Instant::now(), self.clone(), self.sockets.uses_proxy());
        let mut connecting = connect(&*self.sockets);
        if !is_proxied {
            // Knocks time this. A proxy's own handshake can outlast them all.
            connecting = Box::pin(std::future::ready(Ok(connecting.await.map_err(obstacle)?)));
        }
        let handshake = async move {
            let stream = timeout(PROXY_WAIT, connecting).await??;
            lock(&dial.udp).has_host_answered = true;
            lock(&dial.meter.device).patience.note_answer(dialled_at.elapsed());
            if yields && lock(&dial.meter.link).received > 0 {
                // UDP was only late, so the link is thin or lossy, and there an upload by TCP stands still for long.
                sleep(2 * STALLED_AFTER).await;
            }
            let start = Instant::now();
            let stream = timeout(DIAL_WAIT, dial.secure(stream, key)).await??;
            let since = if is_proxied { dialled_at } else { start };
            lock(&dial.meter.device).patience.handshake_time = since.elapsed();
            Ok((stream, start.elapsed()))
        };
        // It outlives only a dial that meets silence, where a late answer can show that the next must wait longer.
        let handshake = tokio::spawn(async move {
            tokio::select! {
                biased;
                true = async { has_given_up.wait_for(|&it| it).await.is_err() } => Err(std::io::ErrorKind::Interrupted.into()),
                outcome = handshake => outcome,
            }
        });
        let (stream, rtt) = handshake.await.map_err(|_| Obstacle::HungUp)?.map_err(obstacle)?;
        let key = tls::proven_key(stream.get_ref().1).map_err(obstacle)?;
        let is_all_clear = tls::is_all_clear(stream.get_ref().1.alpn_protocol());
        let (token, duty, device) = (lock(&self.random).random(), self.duty, self.meter.device.clone());
        let redial = move || -> Pin<Box<dyn Future<Output = _> + Send>> {
            // A link that is up must not wait behind a crowd for its next connection.
            let (dial, connecting) = (Self { is_returning: true, ..self.clone() }, connect(&*self.sockets));
            Box::pin(async move {
                Ok(Box::new(dial.secure(connecting.await?, Some(key)).await?) as Box<dyn Connection>)
            })
        };
        let chain =
            Chain::at_worker(Box::new(stream), rtt, Spares::new(token, duty, device, Box::new(redial)));
        let wire = Wire::new(TcpMux::new(chain, End::Worker, rtt));
        Ok(Reached::Link(Connected { wire, key, by_quic: None, is_all_clear }))
    }

    /// Makes TLS's handshake.
    pub async fn secure(
        &self,
        stream: Box<dyn ByteStream>,
        key: Option<PublicKey>,
    ) -> std::io::Result<TlsStream<Metered<Box<dyn ByteStream>>>> {
        tls::connect(tls::worker_config(key, self.is_returning), Metered(stream, self.meter.clone())).await
    }
}

/// Each with its wait after the one before.
fn ways(target: Target, tcp: Tcp) -> Vec<(Duration, Way)> {
    let (key, addresses) = match target {
        Target::Relay { key, addresses } => (key, addresses),
        Target::Name(name) => return vec![(Duration::ZERO, Way::Name(name))],
    };
    let contact = |address: &SocketAddr| Contact { key, address: *address };
    let mut ways: Vec<_> =
        addresses.iter().map(|address| (ADDRESS_GAP, Way::Quic(contact(address)))).collect();
    ways.extend(addresses.iter().map(|address| (ADDRESS_GAP, Way::Tcp(contact(address)))));
    if tcp == Tcp::Alone {
        return ways.split_off(addresses.len());
    }
    if tcp == Tcp::First {
        ways.rotate_left(addresses.len());
    }
    if let Some((gap, _)) = ways.get_mut(addresses.len()) {
        *gap = if tcp == Tcp::Level { Duration::ZERO } else { TCP_AFTER };
    }
    ways
}

/// Whether the answer was not TLS at all, or was that of a server with a certificate. A relay would have a raw key.
fn is_web_server(error: &rustls::Error) -> bool {
    use rustls::{AlertDescription::*, Error::*};
    matches!(
        error,
        InvalidMessage(_) | PeerIncompatible(_) | AlertReceived(HandshakeFailure | ProtocolVersion)
    )
}

/// What an error says of the way to a relay.
pub fn obstacle(error: std::io::Error) -> Obstacle {
    use std::io::ErrorKind::*;
    match error.downcast() {
        Ok(obstacle) => obstacle,
        // quinn keeps only the text of TLS's errors.
        Err(error) if error.to_string().contains(tls::ANOTHER_KEY) => Obstacle::AnotherKey,
        Err(error) if error.get_ref().and_then(|it| it.downcast_ref()).is_some_and(is_web_server) => {
            Obstacle::Portal
        }
        Err(error) => match error.kind() {
            NetworkUnreachable | NetworkDown | AddrNotAvailable => Obstacle::NoRoute,
            TimedOut | HostUnreachable => Obstacle::Silence,
            _ => Obstacle::HungUp,
        },
    }
}
