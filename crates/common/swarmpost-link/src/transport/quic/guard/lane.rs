//! One thread's share of a guard's links, and its queue of handshakes.

mod crowding;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn::AsyncUdpSocket;
use quinn::udp::RecvMeta;
use quinn_proto::{DatagramEvent, Endpoint, Incoming, ServerConfig};
use tokio::sync::mpsc;

use self::crowding::Crowding;
use super::super::port::{self, Source};
use super::super::{Flight, QuicMux, Timer, now, settings};
use super::Switch;
use crate::door::LOOK_GAP;
use crate::transport::{Chains, End, Wire};
use crate::{Door, Turn, lock};

/// Packets that a lane has not looked at. More are dropped, as a socket drops them.
const PACKETS_QUEUED_MAX: usize = 16_384;
/// So many at once have waited for the lane, and not for the network.
const BACKLOG_PACKETS: usize = 256;
/// A worker who has waited this long may have gone elsewhere. One who has not sends its first packets again.
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(2);
/// A browser that has had no answer for longer has given up.
const TURN_WAIT_MAX: Duration = Duration::from_secs(5);

/// Some of a port's links. It and they must run on one thread.
pub struct Lane {
    socket: Arc<dyn AsyncUdpSocket>,
    server: ServerConfig,
    switch: Arc<Mutex<Switch>>,
    packets: mpsc::Receiver<(RecvMeta, BytesMut)>,
    arrived: Vec<(RecvMeta, BytesMut)>,
    /// Handshakes that have not begun, with when each came.
    waiting: VecDeque<(Instant, Incoming)>,
    /// Those that wait for their turn first.
    in_line: VecDeque<(Instant, Incoming, Turn)>,
    door: Door,
    /// When it is next to look at its lag. The timer is made on the lane's own thread.
    look: Option<(Instant, Timer)>,
    gauges: Arc<Gauges>,
    chains: Chains,
    crowding: Crowding,
}

/// The port's end of a lane.
pub(super) struct Inlet {
    packets: mpsc::Sender<(RecvMeta, BytesMut)>,
    gauges: Arc<Gauges>,
}

/// As the lane last saw them, and with the newcomers that it has been dealt since.
#[derive(Default)]
struct Gauges {
    links: AtomicUsize,
    waiting: AtomicUsize,
}

pub(super) struct Load {
    pub links: usize,
    pub waiting: usize,
}

impl Inlet {
    pub fn offer(&self, meta: RecvMeta, packet: BytesMut) {
        self.packets.try_send((meta, packet)).ok();
    }

    pub fn expect_newcomer(&self) {
        self.gauges.waiting.fetch_add(1, Relaxed);
    }

    pub fn load(&self) -> Load {
        Load { links: self.gauges.links.load(Relaxed), waiting: self.gauges.waiting.load(Relaxed) }
    }
}

impl Lane {
    pub(super) fn new(
        socket: Arc<dyn AsyncUdpSocket>,
        endpoint: Endpoint,
        server: ServerConfig,
        chains: Chains,
        door: Door,
    ) -> (Self, Inlet) {
        let ((sender, packets), gauges) = (mpsc::channel(PACKETS_QUEUED_MAX), Arc::<Gauges>::default());
        let inlet = Inlet { packets: sender, gauges: gauges.clone() };
        let switch = Arc::new(Mutex::new(Switch::new(endpoint)));
        (
            Self {
                socket,
                server,
                switch,
                packets,
                arrived: Vec::new(),
                waiting: VecDeque::new(),
                in_line: VecDeque::new(),
                door,
                look: None,
                gauges,
                chains,
                crowding: Crowding::new(now()),
            },
            inlet,
        )
    }

    /// Passes packets to their connections for ever. `None` once the port has closed. Cancel safe.
    pub async fn serve_links(&mut self) -> Option<()> {
        poll_fn(|cx| if self.take_in(cx) { Poll::Pending } else { Poll::Ready(None) }).await
    }

    /// The same until a new connection comes, and returns where from, whether it has had its turn, and the rest
    /// of its handshake.
    /// While `is_crowded`, a forged address must not cost a handshake, so each is first asked to prove itself.
    pub async fn accept(
        &mut self,
        is_crowded: &(dyn Fn() -> bool + Sync),
    ) -> Option<(std::net::IpAddr, bool, impl Future<Output = io::Result<Wire>> + use<>)> {
        loop {
            let incoming = poll_fn(|cx| match self.take_in(cx) {
                true => self.waiting.pop_front().map_or(Poll::Pending, |(_, first)| Poll::Ready(Some(first))),
                false => Poll::Ready(None),
            })
            .await?;
            let (from, has_had_turn) =
                (incoming.remote_address().ip(), self.door.knows(incoming.orig_dst_cid()));
            let mux = if is_crowded() && !incoming.remote_address_validated() {
                self.ask_for_proof(&mut lock(&self.switch), incoming);
                None
            } else {
                self.answer(incoming)
            };
            self.show_load(&lock(&self.switch));
            if let Some(mut mux) = mux {
                return Some((from, has_had_turn, async {
                    mux.handshake().run_as_guard().await.map(|()| Wire::new(mux))
                }));
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Sorts all that has come, and arranges to be woken for more. Returns whether the port is open.
    fn take_in(&mut self, cx: &mut Context<'_>) -> bool {
        let shared = self.switch.clone();
        let (mut switch, now) = (lock(&shared), now());
        let mut is_pressed = false;
        while let Poll::Ready(count) = self.packets.poll_recv_many(cx, &mut self.arrived, PACKETS_QUEUED_MAX)
        {
            if count == 0 {
                return false;
            }
            if count >= BACKLOG_PACKETS {
                self.chains.note_backlog();
            }
            is_pressed |= self.crowding.note(now, count, switch.endpoint.open_connections());
            let mut arrived = std::mem::take(&mut self.arrived);
            for (meta, packet) in arrived.drain(..) {
                match port::route(&mut switch.endpoint, &*self.socket, &meta, packet) {
                    Some(DatagramEvent::ConnectionEvent(handle, event)) => switch.deliver(handle, event),
                    Some(DatagramEvent::NewConnection(incoming)) => self.receive(&mut switch, now, incoming),
                    _ => {}
                }
            }
            self.arrived = arrived;
        }
        while let Some((_, stale, _)) = self.in_line.pop_front_if(|(came, ..)| now - *came > TURN_WAIT_MAX) {
            switch.endpoint.ignore(stale);
        }
        while let Some((_, next, _)) =
            self.in_line.pop_front_if(|(.., turn)| Pin::new(turn).poll(cx).is_ready())
        {
            self.waiting.push_back((now, next));
        }
        self.look_at_lag(cx, now, is_pressed);
        while let Some((_, stale)) = self.waiting.pop_front_if(|(came, _)| now - *came > HANDSHAKE_WAIT_MAX) {
            switch.endpoint.ignore(stale);
        }
        self.show_load(&switch);
        true
    }

    /// The door has seen to readers who understand it. Others can be asked only for QUIC's own proof, and wait in silence.
    fn receive(&mut self, switch: &mut Switch, now: Instant, incoming: Incoming) {
        let turn = match incoming.remote_address_validated() {
            _ if self.door.knows(incoming.orig_dst_cid()) => None,
            true => self.door.turn_for_handshake(false),
            false if self.door.admits_mute_stranger() => None,
            false => return self.ask_for_proof(switch, incoming),
        };
        match turn {
            Some(turn) => self.in_line.push_back((now, incoming, turn)),
            None => self.waiting.push_back((now, incoming)),
        }
    }

    /// While the door is busy or the lane `is_pressed`, measures how late this thread's timers and handshakes are.
    fn look_at_lag(&mut self, cx: &mut Context<'_>, now: Instant, is_pressed: bool) {
        if let Some((due, _)) = self.look.take_if(|(due, _)| *due <= now) {
            self.door.note_lag(now - self.waiting.front().map_or(due, |&(came, _)| due.min(came)));
            self.crowding.note_look(now, now - due, self.door.has_line());
        }
        if self.look.is_none() && (is_pressed || self.door.is_busy() || self.crowding.is_behind()) {
            let (due, timer) = self.look.insert((now + LOOK_GAP, Timer::new()));
            timer.wake_at(cx, [Some(*due)]);
        }
    }

    fn show_load(&self, switch: &Switch) {
        self.gauges.links.store(switch.endpoint.open_connections(), Relaxed);
        self.gauges.waiting.store(self.waiting.len(), Relaxed);
    }

    fn ask_for_proof(&self, switch: &mut Switch, incoming: Incoming) {
        let mut packet = Vec::new();
        match switch.endpoint.retry(incoming, &mut packet) {
            Ok(retry) => drop(port::send(&*self.socket, &retry, &packet)),
            Err(refusal) => switch.endpoint.ignore(refusal.into_incoming()),
        }
    }

    fn answer(&self, incoming: Incoming) -> Option<QuicMux> {
        let (flight, mut server, mut packet) = (Flight::new(), self.server.clone(), Vec::new());
        flight.state().pressure = self.crowding.pressure.clone();
        server.transport_config(Arc::new(settings::transport(&flight, End::Guard)));
        let mut switch = lock(&self.switch);
        match switch.endpoint.accept(incoming, now(), &mut packet, Some(Arc::new(server))) {
            Ok((handle, connection)) => {
                switch.add(handle);
                let source = Source::Port(self.switch.clone(), handle);
                Some(QuicMux::new(connection, self.socket.clone(), source, flight))
            }
            Err(refusal) => {
                refusal.response.map(|response| port::send(&*self.socket, &response, &packet));
                None
            }
        }
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        let mut switch = lock(&self.switch);
        self.waiting.drain(..).for_each(|(_, incoming)| switch.endpoint.ignore(incoming));
        self.in_line.drain(..).for_each(|(_, incoming, _)| switch.endpoint.ignore(incoming));
        switch.close();
    }
}
