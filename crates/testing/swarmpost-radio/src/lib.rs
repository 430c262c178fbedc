//! A model of a worker's bad link, beneath the real transport, so that real handshakes and loss recovery are what is
//! measured.
//!
//! A [`Link`] stands before any source of sockets: the system's in the lab, and a [`MemoryNetwork`] on a paused clock in
//! the simulator and in tests. The shipped program does not depend on this crate.

mod limits;
mod memory;
mod portal;
mod proxy;
mod shaper;
mod span;
mod spec;
mod tcp;
mod udp;

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use quinn::AsyncUdpSocket;
use swarmpost_base::Random;
use swarmpost_link::{ByteStream, Connecting, Sockets, lock};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use limits::Flow;
pub use memory::{Host, MemoryNetwork, Power};
use portal::Portal;
pub use shaper::Direction;
use shaper::Shaper;
pub use span::{Span, ends};
pub use spec::{LinkSpec, LossBursts, Outages, Profile, RateChanges, TcpModel};

/// One worker's link, shared by all its connections. Clones are the same link.
#[derive(Clone, Debug)]
pub struct Link(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    shaper: Shaper,
    plugged: bool,
    /// Up, and down.
    passes_udp: [bool; 2],
    cuts_udp_flows: bool,
    loses_full_segments: bool,
    packet_bytes_max: usize,
    /// What a box on the way says to each connection, before it hangs up.
    portal: Option<&'static [u8]>,
    proxy_rates: Option<[f64; 2]>,
    /// Where it was made, and when, for the trace of its packets.
    span: tracing::Span,
    made: Instant,
}

impl State {
    fn offer(&mut self, flow: &Flow, direction: Direction, bytes: usize, now: Instant) -> Option<Instant> {
        self.shaper.offer_in(flow, direction, bytes, now).filter(|_| bytes <= self.packet_bytes_max)
    }
}

impl Link {
    /// It starts unplugged.
    pub fn new(spec: LinkSpec, passes_udp: bool, random: Random) -> Self {
        let shaper = Shaper::new(spec, random, Instant::now());
        Self(Arc::new(Mutex::new(State {
            shaper,
            plugged: false,
            passes_udp: [passes_udp; 2],
            cuts_udp_flows: false,
            loses_full_segments: false,
            packet_bytes_max: usize::MAX,
            portal: None,
            proxy_rates: None,
            span: tracing::Span::current(),
            made: Instant::now(),
        })))
    }

    /// Sockets whose packets cross this link on their way to and from those of `far`.
    pub fn before(&self, far: impl Sockets + 'static) -> Arc<dyn Sockets> {
        Arc::new(Shaped { link: self.clone(), far: Arc::new(far) })
    }

    /// While it is unplugged no packet is carried, and TCP fails at once.
    pub fn set_plugged(&self, plugged: bool) {
        self.state().plugged = plugged;
    }

    /// Changes the link's nature.
    pub fn set_spec(&self, spec: LinkSpec) {
        self.state().shaper.set_spec(spec, Instant::now());
    }

    /// Lifts every limit.
    pub fn become_lan(&self) {
        self.set_spec(LinkSpec::default());
    }

    /// Loses every packet that goes one way, or stops doing so. Neither end is told.
    pub fn set_dark(&self, direction: Direction, is_dark: bool) {
        self.state().shaper.set_dark(direction, is_dark);
    }

    /// The same for UDP alone, as a firewall would.
    pub fn block_udp(&self, direction: Direction, is_blocked: bool) {
        self.state().passes_udp[direction as usize] = !is_blocked;
    }

    /// From now on lets the start of each QUIC handshake through, and loses all else that its socket sends.
    pub fn cut_udp_flows(&self) {
        self.state().cuts_udp_flows = true;
    }

    /// From now on loses each TCP segment of full size, under [`TcpModel::Linux`]. Neither end is told.
    pub fn lose_full_segments(&self) {
        self.state().loses_full_segments = true;
    }

    /// Loses each packet that is longer than this, as a weak signal does.
    pub fn lose_packets_over(&self, bytes: usize) {
        self.state().packet_bytes_max = bytes;
    }

    /// Has a box take each new TCP connection, answer its first bytes with these, and hang up. `None` takes the box away.
    pub fn set_portal(&self, answer: Option<&'static [u8]>) {
        self.state().portal = answer;
    }

    /// From now on blocks UDP, and has new connections go through a proxy that buffers. It passes each on at these rates,
    /// in bytes a second up and down.
    pub fn use_slow_proxy(&self, rates: [f64; 2]) {
        let mut state = self.state();
        (state.passes_udp, state.proxy_rates) = ([false; 2], Some(rates));
    }

    /// Drops each packet that would wait longer than this for its turn, until the link's nature is changed.
    pub fn shorten_queues(&self, wait: Duration) {
        self.state().shaper.wait_max = Some(wait);
    }

    /// In seconds.
    pub fn rtt(&self) -> f64 {
        self.state().shaper.rtt()
    }

    /// Every byte so far, up and down, with IP and transport headers.
    pub fn carried_bytes(&self) -> [u64; 2] {
        self.state().shaper.carried_bytes()
    }

    /// Every packet so far, up and down.
    pub fn carried_packets(&self) -> [u64; 2] {
        self.state().shaper.carried_packets()
    }

    fn new_flow(&self, is_udp: bool) -> Path {
        Path { link: self.clone(), flow: Arc::new(Flow::new(is_udp)) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0)
    }
}

/// One flow's way over a link.
#[derive(Clone, Debug)]
struct Path {
    link: Link,
    flow: Arc<Flow>,
}

impl Path {
    /// The packet's arrival, unless it is dropped or lost.
    fn offer(&self, direction: Direction, bytes: usize) -> io::Result<Option<Instant>> {
        let mut state = self.state();
        if !state.plugged {
            return Err(io::ErrorKind::NetworkDown.into());
        }
        let (now, _in_span) = (Instant::now(), state.span.clone().entered());
        let arrival = state.offer(&self.flow, direction, bytes, now);
        tracing::trace!(
            "{:.3?} {direction:?} {bytes}, arrives {:.3?}",
            now - state.made,
            arrival.map(|at| at - state.made)
        );
        Ok(arrival)
    }

    fn offer_datagram(&self, direction: Direction, bytes: usize) -> Option<Instant> {
        self.offer(direction, bytes).ok()?.filter(|_| self.state().passes_udp[direction as usize])
    }

    /// Waits for room in the queue, and returns the segment's arrival, unless it is lost.
    async fn offer_segment(&self, direction: Direction, bytes: usize) -> io::Result<Option<Instant>> {
        loop {
            let now = Instant::now();
            let departure = {
                let mut state = self.state();
                if !state.plugged {
                    return Err(io::ErrorKind::NetworkDown.into());
                }
                if state.shaper.has_room(direction, bytes, now) {
                    return Ok(state.offer(&self.flow, direction, bytes, now));
                }
                state.shaper.next_departure(direction)
            };
            sleep_until(departure.unwrap_or(now)).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.link.state()
    }
}

struct Shaped {
    link: Link,
    far: Arc<dyn Sockets>,
}

impl Sockets for Shaped {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(udp::ShapedSocket::new(self.link.new_flow(true), self.far.packet_socket(guard)?)?)
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        let portal = self.link.state().portal;
        let far = portal.map_or_else(|| self.far.clone(), |answer| Arc::new(Portal(answer)));
        let connecting = tcp::connect(self.link.new_flow(false), far, guard);
        let proxy_rates = self.link.state().proxy_rates;
        Box::pin(async move {
            let stream: Box<dyn ByteStream> = Box::new(connecting.await?);
            Ok(if let Some(rates) = proxy_rates { proxy::before(stream, rates) } else { stream })
        })
    }
}

/// Yields each item at its time, and in order among those of one time.
struct DelayLine<T> {
    inlet: mpsc::UnboundedReceiver<(Instant, T)>,
    held: VecDeque<(Instant, T)>,
}

impl<T> DelayLine<T> {
    fn new(inlet: mpsc::UnboundedReceiver<(Instant, T)>) -> Self {
        Self { inlet, held: VecDeque::new() }
    }

    async fn next(&mut self) -> Option<T> {
        loop {
            let item = match self.held.front() {
                None => self.inlet.recv().await?,
                // Timers round up to a millisecond, which a `lan` link must not pay.
                Some((arrival, _)) if *arrival <= Instant::now() => return Some(self.held.pop_front()?.1),
                Some((arrival, _)) => tokio::select! {
                    biased;
                    Some(item) = self.inlet.recv() => item,
                    () = sleep_until(*arrival) => continue,
                },
            };
            insert_by_time(&mut self.held, item);
        }
    }
}

fn insert_by_time<T>(line: &mut VecDeque<(Instant, T)>, item: (Instant, T)) {
    line.insert(line.partition_point(|(at, _)| *at <= item.0), item);
}
