//! A guard's QUIC port: one socket, whose packets are dealt to lanes that may each have a thread.
//!
//! A link stays in one lane for life, and lanes share nothing but the socket.

mod arrears;
mod lane;
mod steering;
mod switch;

use std::collections::HashSet;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use bytes::BytesMut;
use quinn::AsyncUdpSocket;
use quinn::udp::RecvMeta;
use swarmpost_base::{Random, SigningKey};
use tokio::task::JoinSet;

use super::port;
use super::settings::{self, FIRST_PACKET_BYTES};
use crate::transport::Chains;
use crate::{Door, GuardTls};
pub use arrears::Arrears;
use lane::Inlet;
pub use lane::Lane;
use steering::{Addressee, Newcomers, Steering};
pub(super) use switch::Switch;

/// A lane is filled before the next is used, since packets that come together cost less. This many links are about a
/// tenth of a second of work for a post to them all.
const FILL_LINKS: usize = 512;
/// A lane with this many handshakes waiting counts as full. The door lets in fewer at once, unless the guard is fast enough
/// to gain by a thread. One that is short of CPU only loses by it.
const FILL_HANDSHAKES: usize = 128;
/// No worker sends a longer one.
const PACKET_BYTES_MAX: usize = 1500;

/// A guard's QUIC port. Dropping it closes every connection.
pub struct Port {
    key: SigningKey,
    tls: GuardTls,
    socket: Arc<dyn AsyncUdpSocket>,
    random: Random,
    steering: Steering,
    newcomers: Newcomers,
    /// The newcomers that the door has turned away in this pass. A first flight is two packets, and needs one answer.
    turned_away: HashSet<u64>,
    /// The lanes that have been opened.
    inlets: Vec<Inlet>,
    chains: Chains,
    arrears: Arrears,
    door: Door,
}

impl Port {
    /// A port with one lane. It answers nothing until [`Port::deal`] is awaited.
    pub fn new(key: &SigningKey, socket: Arc<dyn AsyncUdpSocket>, random: Random) -> io::Result<Self> {
        Self::with_lanes(key, socket, random, 1)
    }

    /// The same with up to `lanes`.
    pub fn with_lanes(
        key: &SigningKey,
        socket: Arc<dyn AsyncUdpSocket>,
        mut random: Random,
        lanes: usize,
    ) -> io::Result<Self> {
        let (steering, tls) = (Steering::new(lanes), GuardTls::new(key));
        // A fault in the settings shows now, and not when a lane is needed.
        settings::guard_endpoint(key, &tls, &*socket, steering.generator(0), &mut random)?;
        Ok(Self {
            door: Door::new(key.public(), socket.clone()),
            key: key.clone(),
            tls,
            socket,
            random,
            steering,
            newcomers: Newcomers::default(),
            turned_away: HashSet::new(),
            inlets: Vec::new(),
            chains: Chains::default(),
            arrears: Arrears::default(),
        })
    }

    /// What takes the same guard's connections by TCP.
    pub fn chains(&self) -> Chains {
        self.chains.clone()
    }

    /// How far it is behind with its socket.
    pub fn arrears(&self) -> Arrears {
        self.arrears.clone()
    }

    /// Where its newcomers wait, and those by TCP.
    pub fn door(&self) -> Door {
        self.door.clone()
    }

    /// The settings of its handshakes, which those by TCP share.
    pub fn tls(&self) -> GuardTls {
        self.tls.clone()
    }

    /// Deals packets until the socket fails. Each lane goes to `run` with its number when it is first needed. Lane 0 is
    /// meant for this thread, so it gets no more links than fill it.
    pub async fn deal(mut self, mut run: impl FnMut(usize, Lane) -> io::Result<()>) -> io::Result<()> {
        self.open_lane(&mut run)?;
        let (socket, calling) = (self.socket.clone(), self.door().call_in_turn(self.arrears()));
        // It ends with the port.
        let mut tasks = JoinSet::new();
        tasks.spawn(calling);
        poll_fn(|cx| {
            let is_emptied = port::receive(cx, &*socket, self.arrears.batches(), |meta, packet| {
                self.deal_one(meta, packet, &mut run)
            })?;
            self.arrears.note_pass(is_emptied);
            self.turned_away.clear();
            Poll::Pending
        })
        .await
    }

    fn deal_one(
        &mut self,
        meta: &RecvMeta,
        packet: BytesMut,
        run: &mut impl FnMut(usize, Lane) -> io::Result<()>,
    ) {
        if self.door.hears(meta, &packet) {
            return;
        }
        let lane = match self.steering.addressee(&packet).filter(|_| packet.len() <= PACKET_BYTES_MAX) {
            None => return,
            Some(Addressee::Lane(lane)) => lane,
            Some(Addressee::Newcomer(name, id)) => match self.newcomers.lane_of(name) {
                Some(lane) => lane,
                // QUIC begins nothing on a shorter one.
                None if packet.len() < FIRST_PACKET_BYTES.into() => return,
                None if self.turned_away.contains(&name) => return,
                None if !self.door.admits(meta, id) => {
                    self.turned_away.insert(name);
                    return;
                }
                None => {
                    let lane = self.choose_lane(run);
                    self.inlets[lane].expect_newcomer();
                    self.newcomers.insert(name, lane);
                    lane
                }
            },
        };
        // Any lane can tell a worker that its link is unknown.
        self.inlets.get(lane).unwrap_or(&self.inlets[0]).offer(*meta, packet);
    }

    fn choose_lane(&mut self, run: &mut impl FnMut(usize, Lane) -> io::Result<()>) -> usize {
        let loads = || self.inlets.iter().map(Inlet::load);
        let with_room =
            loads().position(|load| load.links + load.waiting < FILL_LINKS && load.waiting < FILL_HANDSHAKES);
        let emptiest = loads().map(|load| load.links + load.waiting).zip(0..).skip(1).min();
        match with_room {
            Some(lane) => lane,
            // Without another thread the guard is only slower.
            None if self.inlets.len() < self.steering.lanes() && self.open_lane(run).is_ok() => {
                self.inlets.len() - 1
            }
            None => emptiest.map_or(0, |(_, lane)| lane),
        }
    }

    fn open_lane(&mut self, run: &mut impl FnMut(usize, Lane) -> io::Result<()>) -> io::Result<()> {
        let number = self.inlets.len();
        let (endpoint, server) = settings::guard_endpoint(
            &self.key,
            &self.tls,
            &*self.socket,
            self.steering.generator(number),
            &mut self.random,
        )?;
        let (lane, inlet) = Lane::new(self.socket.clone(), endpoint, server, self.chains(), self.door());
        run(number, lane)?;
        self.inlets.push(inlet);
        Ok(())
    }
}
