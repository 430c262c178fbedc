//! A worker's link, emulated below the transport, so that real handshakes and loss recovery are what is measured.

mod shaper;
mod tcp;
mod udp;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard},
};

use quinn::AsyncUdpSocket;
use swarmpost_base::Random;
use swarmpost_link::{ByteStream, Connecting, Sockets};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{lock, scenario::LinkSpec};
use shaper::{Direction, Shaper};

/// One worker's link, shared by all its connections. It starts unplugged.
#[derive(Clone, Debug)]
pub struct Link {
    /// The source address of everything that it sends.
    address: IpAddr,
    passes_udp: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    shaper: Shaper,
    plugged: bool,
}

impl Link {
    pub fn new(address: IpAddr, spec: LinkSpec, passes_udp: bool, random: Random) -> Self {
        let state = State { shaper: Shaper::new(spec, random, Instant::now()), plugged: false };
        Self { address, passes_udp, state: Arc::new(Mutex::new(state)) }
    }

    pub fn set_plugged(&self, plugged: bool) {
        self.state().plugged = plugged;
    }

    pub fn become_lan(&self) {
        self.state().shaper.become_lan();
    }

    pub fn rtt(&self) -> f64 {
        self.state().shaper.rtt()
    }

    /// Every byte so far, up and down, with IP and transport headers.
    pub fn carried_bytes(&self) -> [u64; 2] {
        self.state().shaper.carried_bytes()
    }

    /// The packet's arrival, unless it is dropped or lost.
    fn offer(&self, direction: Direction, bytes: usize) -> io::Result<Option<Instant>> {
        let mut state = self.state();
        if !state.plugged {
            return Err(io::ErrorKind::NetworkDown.into());
        }
        Ok(state.shaper.offer(direction, bytes, Instant::now()))
    }

    fn offer_datagram(&self, direction: Direction, bytes: usize) -> Option<Instant> {
        self.offer(direction, bytes).ok()?.filter(|_| self.passes_udp)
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
                    return Ok(state.shaper.offer(direction, bytes, now));
                }
                state.shaper.next_departure(direction)
            };
            sleep_until(departure.unwrap_or(now)).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl Sockets for Link {
    fn packet_socket(&self, _guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(udp::ShapedSocket::bind(self.clone())?)
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        let connecting = tcp::connect(self.clone(), guard);
        Box::pin(async { Ok(Box::new(connecting.await?) as Box<dyn ByteStream>) })
    }
}

/// Yields each item at its time. The times never go back.
struct DelayLine<T>(mpsc::UnboundedReceiver<(Instant, T)>);

impl<T> DelayLine<T> {
    async fn next(&mut self) -> Option<T> {
        let (arrival, item) = self.0.recv().await?;
        // Timers round up to a millisecond, which a `lan` link must not pay.
        if arrival > Instant::now() {
            sleep_until(arrival).await;
        }
        Some(item)
    }
}
