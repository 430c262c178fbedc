//! One worker and one guard, joined in memory by a link with a rate, a queue of one round trip, delay and loss.

use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::{Connecting, Dialer, Sockets};
use swarmpost_map::{Contact, Duty};
use swarmpost_net::WorkerLinks;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::guard::{self, PASS, Worker};
use crate::key;

const GUARD_PORT: u16 = 1;

#[derive(Clone, Copy, Debug)]
pub struct Profile {
    pub rtt_ms: u64,
    pub up_kbit: u64,
    pub down_kbit: u64,
    pub loss: f64,
    /// A random extra of up to this much each way, which keeps packets in order.
    pub jitter_ms: u64,
    /// Packets lost in a row.
    pub burst: u32,
}

pub const MOBILE: Profile =
    Profile { rtt_ms: 120, up_kbit: 1000, down_kbit: 4000, loss: 0.005, jitter_ms: 0, burst: 1 };
pub const GEO: Profile = Profile { rtt_ms: 650, up_kbit: 256, down_kbit: 512, loss: 0.01, ..MOBILE };
pub const EDGE: Profile = Profile { rtt_ms: 500, up_kbit: 60, down_kbit: 120, loss: 0.03, ..MOBILE };
pub const AWFUL: Profile = Profile { rtt_ms: 1500, up_kbit: 20, down_kbit: 40, loss: 0.1, ..MOBILE };

type Packet = (u16, Vec<u8>);

pub struct Link {
    pub profile: Profile,
    /// Whether everything towards the guard is dropped.
    pub is_one_way: bool,
    /// Larger IP packets vanish.
    pub mtu: usize,
    random: Random,
    /// Down, then up.
    ways: [Way; 2],
    ports: HashMap<u16, mpsc::UnboundedSender<Packet>>,
}

struct Way {
    /// When each queued packet will have been sent, and its size.
    queue: VecDeque<(Instant, u64)>,
    losing: u32,
    wire: mpsc::UnboundedSender<(Instant, mpsc::UnboundedSender<Packet>, Packet)>,
}

#[derive(Clone)]
pub struct BadLink(pub Arc<Mutex<Link>>);

impl BadLink {
    pub fn start(profile: Profile, seed: u64) -> (Self, Worker) {
        Self::start_for(Duty::Read, false, profile, seed)
    }

    pub fn start_for(duty: Duty, twice: bool, profile: Profile, seed: u64) -> (Self, Worker) {
        let ways = [(); 2].map(|()| {
            let (wire, mut packets) = mpsc::unbounded_channel();
            let way = Way { queue: VecDeque::new(), losing: 0, wire };
            tokio::spawn(async move {
                while let Some((arrival, port, packet)) = packets.recv().await {
                    sleep_until(arrival).await;
                    port.send(packet).ok();
                }
            });
            way
        });
        let random = Random::seed_from_u64(seed);
        let link = Self(Arc::new(Mutex::new(Link {
            profile,
            is_one_way: false,
            mtu: 1500,
            random,
            ways,
            ports: HashMap::new(),
        })));
        let (sender, events) = mpsc::channel(64);
        guard::serve(WorkerLinks::new(&key(1), link.socket(), 0, sender).unwrap(), events);
        let guard = Contact { key: key(1).public(), address: address(GUARD_PORT) };
        let worker = Worker::dial_for(duty, twice, &Dialer::new(Arc::new(link.clone())), guard, PASS);
        (link, worker)
    }

    fn socket(&self) -> Arc<dyn AsyncUdpSocket> {
        let mut link = self.0.lock().unwrap();
        let (port, (sender, inbox)) = (GUARD_PORT + link.ports.len() as u16, mpsc::unbounded_channel());
        link.ports.insert(port, sender);
        Arc::new(Socket { link: self.clone(), port, inbox: Mutex::new(inbox) })
    }
}

impl Link {
    fn carry(&mut self, from: u16, to: u16, bytes: &[u8]) {
        if self.is_one_way && to == GUARD_PORT || bytes.len() + 28 > self.mtu {
            return;
        }
        let (profile, now, size) = (self.profile, Instant::now(), bytes.len() as u64 + 28);
        let kbit = if to == GUARD_PORT { profile.up_kbit } else { profile.down_kbit };
        let way = &mut self.ways[usize::from(to == GUARD_PORT)];
        way.queue.retain(|(sent, _)| *sent > now);
        let queued: u64 = way.queue.iter().map(|(_, size)| size).sum();
        if way.queue.len() >= 8 && queued + size > kbit * profile.rtt_ms / 8 {
            return;
        }
        let sent =
            way.queue.back().map_or(now, |(last, _)| *last) + Duration::from_micros(size * 8000 / kbit);
        way.queue.push_back((sent, size));
        if way.losing == 0 && self.random.random_bool(profile.loss / f64::from(profile.burst)) {
            way.losing = profile.burst;
        }
        if way.losing > 0 {
            way.losing -= 1;
            return;
        }
        let delay =
            Duration::from_millis(profile.rtt_ms / 2 + self.random.random_range(0..=profile.jitter_ms));
        way.wire.send((sent + delay, self.ports[&to].clone(), (from, bytes.to_vec()))).ok();
    }
}

impl Sockets for BadLink {
    fn packet_socket(&self, _: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(self.socket())
    }

    fn connect(&self, _: SocketAddr) -> Connecting {
        Box::pin(std::future::pending())
    }
}

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

struct Socket {
    link: BadLink,
    port: u16,
    inbox: Mutex<mpsc::UnboundedReceiver<Packet>>,
}

impl fmt::Debug for Socket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Socket({})", self.port)
    }
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        assert_eq!(transmit.ecn, None, "a mark would promise to slow down");
        self.link.0.lock().unwrap().carry(self.port, transmit.destination.port(), transmit.contents);
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (from, bytes) = ready!(self.inbox.lock().unwrap().poll_recv(cx)).unwrap();
        buffers[0][..bytes.len()].copy_from_slice(&bytes);
        meta[0] =
            RecvMeta { addr: address(from), len: bytes.len(), stride: bytes.len(), ..RecvMeta::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(address(self.port))
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
