//! A knock asks whether a relay is there, for a hundredth of the bytes of a handshake.
//!
//! Its answer proves nothing about who gave it. It only says which dial is worth making.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use swarmpost_wire::link::Target;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::gauge::Gauge;
use crate::meter::{Meter, Metered};
use crate::{Sockets, lock};

/// The least packet that QUIC answers with a stateless reset of full size.
pub const KNOCK_BYTES: usize = 43;
/// A host that loses power cannot end a ring's connection, and is not back sooner than this.
const RING_WAIT: Duration = Duration::from_secs(20);
/// An empty hello of TLS. A relay answers it with an alert, where a portal sends a page.
const RING: [u8; 9] = [0x16, 3, 1, 0, 4, 1, 0, 0, 0];
const ALERT: u8 = 0x15;
/// A portal answers for every relay, and each answer costs a whole connection. So one ring in this long looks for its end.
const INTERCEPTED_GAP: Duration = Duration::from_secs(3);

/// Knocks by TCP that only a relay's own process can answer.
///
/// A frozen relay's host still accepts connections. The first bytes then wait there, and are answered when it wakes. So
/// a connection stays open, and further rings at that address share it.
#[derive(Clone, Default)]
pub struct Rings {
    open: Arc<Mutex<BTreeMap<SocketAddr, Ring>>>,
    /// The last ring, while something other than a relay has been answering.
    intercepted: Arc<Mutex<Option<(Instant, SocketAddr)>>>,
}

#[derive(Clone)]
struct Ring {
    again: Arc<Notify>,
    is_answered: watch::Receiver<bool>,
}

impl Rings {
    /// Whether the process at any of `addresses` answers.
    pub async fn ring(
        self,
        sockets: Arc<dyn Sockets>,
        device: Arc<Mutex<Gauge>>,
        addresses: Vec<SocketAddr>,
    ) -> bool {
        let mut tries = JoinSet::new();
        for address in addresses {
            tries.spawn(self.clone().ring_at(sockets.clone(), device.clone(), address));
        }
        any(tries).await
    }

    async fn ring_at(
        self,
        sockets: Arc<dyn Sockets>,
        device: Arc<Mutex<Gauge>>,
        address: SocketAddr,
    ) -> io::Result<()> {
        let open = {
            let mut all = lock(&self.open);
            all.retain(|_, ring| ring.is_answered.has_changed().is_ok());
            all.get(&address).cloned()
        };
        if let Some(Ring { again, mut is_answered }) = open {
            again.notify_one();
            return is_answered.wait_for(|&it| it).await.map(drop).map_err(io::Error::other);
        }
        let start = Instant::now();
        if let Some((at, last)) = &mut *lock(&self.intercepted) {
            if start < *at + if *last == address { RING_WAIT } else { INTERCEPTED_GAP } {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            (*at, *last) = (start, address);
        }
        let outcome = self.connect_and_ring(sockets, device, address).await;
        let is_intercepted = outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData);
        *lock(&self.intercepted) = is_intercepted.then_some((start, address));
        outcome
    }

    async fn connect_and_ring(
        &self,
        sockets: Arc<dyn Sockets>,
        device: Arc<Mutex<Gauge>>,
        address: SocketAddr,
    ) -> io::Result<()> {
        let start = Instant::now();
        let wait = lock(&device).knock_wait(start, true);
        let mut stream = tokio::time::timeout(wait, sockets.connect(address)).await??;
        lock(&device).patience.note_answer(start.elapsed());
        let wait = lock(&device).patience.stretch(RING_WAIT, 2);
        let ((answer, is_answered), again) = (watch::channel(false), Arc::new(Notify::new()));
        lock(&self.open).insert(address, Ring { again: again.clone(), is_answered });
        // Any end is worth a dial. Writing again makes a host that has restarted end it, and a proxy that passes real
        // links may hang up on a ring.
        let end = async {
            while stream.write_all(&RING).await.is_ok() {
                tokio::select! {
                    biased;
                    first = stream.read_u8() => return first.ok().is_none_or(|byte| byte == ALERT),
                    () = again.notified() => {}
                }
            }
            true
        };
        if !tokio::time::timeout(wait, end).await? {
            return Err(io::ErrorKind::InvalidData.into());
        }
        answer.send_replace(true);
        Ok(())
    }
}

/// Whether any of the target's addresses answers: by UDP to `packet`, which is random, or else by TCP.
pub async fn knock(
    sockets: Arc<dyn Sockets>,
    meter: Arc<Meter>,
    target: Target,
    packet: Option<[u8; KNOCK_BYTES]>,
) -> bool {
    let target = sockets.route_to(target).await;
    let mut tries = JoinSet::new();
    let mut connections = Vec::new();
    let start = Instant::now();
    if !lock(&meter.device).patience.admits_knock(start) {
        return false;
    }
    let wait = lock(&meter.device).knock_wait(start, packet.is_none());
    match (target, packet) {
        (Target::Name(name), _) => connections.push(sockets.connect_by_name(&name)),
        (Target::Relay { addresses, .. }, None) => {
            connections.extend(addresses.into_iter().map(|at| sockets.connect(at)))
        }
        (Target::Relay { addresses, .. }, Some(packet)) => {
            for address in addresses {
                let Ok(socket) = sockets.packet_socket(address) else { continue };
                tries.spawn(by_udp(Arc::new(Metered(socket, meter.clone())), address, packet));
            }
        }
    }
    for connection in connections {
        tries.spawn(async { connection.await.map(drop) });
    }
    let is_answered = tokio::time::timeout(wait, any(tries)).await.unwrap_or(false);
    if is_answered {
        lock(&meter.device).patience.note_answer(start.elapsed());
    }
    is_answered
}

async fn any(mut tries: JoinSet<io::Result<()>>) -> bool {
    while let Some(outcome) = tries.join_next().await {
        if matches!(outcome, Ok(Ok(()))) {
            return true;
        }
    }
    false
}

async fn by_udp(
    socket: Arc<dyn AsyncUdpSocket>,
    destination: SocketAddr,
    mut packet: [u8; KNOCK_BYTES],
) -> io::Result<()> {
    // A short header, as of a connection that the relay has forgotten.
    packet[0] = packet[0] & 0x3f | 0x40;
    let mut poller = socket.clone().create_io_poller();
    poll_fn(|cx| poller.as_mut().poll_writable(cx)).await?;
    socket.try_send(&Transmit {
        destination,
        ecn: None,
        contents: &packet,
        segment_size: None,
        src_ip: None,
    })?;
    let mut meta = [RecvMeta::default()];
    // The answer is smaller than the knock.
    while meta[0].len == 0 || meta[0].addr.port() != destination.port() {
        poll_fn(|cx| socket.poll_recv(cx, &mut [IoSliceMut::new(&mut packet)], &mut meta)).await?;
    }
    Ok(())
}
