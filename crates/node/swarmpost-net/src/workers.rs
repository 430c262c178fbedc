//! The guard's end of workers' links. A worker's address is known only to the socket and to quinn.
//! The relay is told only which links come from the same place.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quinn::AsyncUdpSocket;
use swarmpost_base::limits::PAYLOAD_BYTES_MAX;
use swarmpost_base::{Random, SigningKey};
use swarmpost_link::frame::Deframer;
use swarmpost_link::transport::{
    CONTROL_STREAM, Chains, Class, End, MuxEvent, Wire,
    quic::{Arrears, Port},
};
use swarmpost_link::{Door, GuardTls};
use swarmpost_map::Duty;
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{
    Down, Greeting, Hello, LinkId, MapStart, Notice, Onion, StreamId, TWICE_BYTES_MAX,
};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_rustls::{StartHandshake, server::TlsStream};

use crate::held::{self, Held};
use crate::lag::{self, Lag};
use crate::stalls::Stalls;
use crate::udp::{self, GuardSocket};
use crate::{lanes, lock, tls, violation};

const HELLO_BYTES_MAX: usize = 256;
const ONION_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + 4096;
/// Bytes of onions that may overtake a lost hello.
const EARLY_BYTES_MAX: usize = 64 * 1024;
/// Bytes of incomplete onions on one link. A worker sends one at a time in each class, so it stays far below this.
const PARTIAL_BYTES_MAX: usize = 2 << 20;
/// The same, over all links. Past it each may hold only [`PARTIAL_BYTES_ASSURED`], which is enough for any text.
const ALL_PARTIAL_BYTES_MAX: usize = 256 << 20;
const PARTIAL_BYTES_ASSURED: usize = 16 * 1024;
/// So many links may then hold this much, which is enough for a file. Each is from another source, so one device takes one place.
const RESERVE_PLACES: usize = 256;
const RESERVE_PLACE_BYTES: usize = 256 * 1024;
/// Replies and notices that one link has not taken. Credit keeps a worker that reads at all below this.
const UNSENT_BYTES_MAX: usize = 128 << 20;
/// How long a closing link may take to read its last notices.
const LINGER: Duration = Duration::from_secs(10);
/// Links that were never let in, and are given that time. Any more are closed at once.
const LINGERING_STRANGERS_MAX: usize = 1024;
/// When this many events wait, links stop reading.
const EVENTS_QUEUED_MAX: usize = 4096;
const EVENTS_A_TURN: usize = 256;

/// A relay's links to workers.
#[derive(Clone)]
pub struct WorkerLinks {
    /// The links' own queue, which leads into the node's.
    events: mpsc::Sender<Event>,
    node_events: mpsc::WeakSender<Event>,
    closing: Arc<Notify>,
    table: Arc<Mutex<Table>>,
    /// Each link over TCP takes a file handle.
    tcp_handles: Arc<Semaphore>,
    chains: Chains,
    tls: GuardTls,
    lingering_strangers: Arc<Semaphore>,
    partials: Arc<Partials>,
    stalls: Arc<Stalls>,
    /// That of the thread on which this copy's links run.
    lag: Arc<Lag>,
    arrears: Arrears,
    door: Door,
}

#[derive(Default)]
struct Table {
    last: u64,
    /// Keeps a link's number from showing its address.
    salt: u128,
    links: HashMap<LinkId, mpsc::UnboundedSender<LinkAction>>,
}

impl WorkerLinks {
    /// Binds the UDP socket for [`WorkerLinks::new`].
    pub fn bind(address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(Arc::new(GuardSocket::bind(address)?))
    }

    /// The buffer that the kernel gives such a socket, and the one that it asks for, if that is larger.
    pub fn capped_buffer_bytes(address: SocketAddr) -> io::Result<Option<(u64, u64)>> {
        let socket = udp::unbound(address)?;
        // Linux doubles what it grants, for its own bookkeeping.
        let overhead = if cfg!(target_os = "linux") { 2 } else { 1 };
        let granted = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / overhead;
        Ok((granted < udp::BUFFER_BYTES).then_some((granted as u64, udp::BUFFER_BYTES as u64)))
    }

    /// Whether links over TCP must do without BBR, and so take random loss for congestion.
    pub fn lack_bbr() -> bool {
        swarmpost_link::lacks_bbr()
    }

    /// Starts to accept QUIC on `socket`. Links over TCP come by way of a [`crate::Listener`].
    pub fn new(
        key: &SigningKey,
        socket: Arc<dyn AsyncUdpSocket>,
        tcp_links_max: usize,
        events: mpsc::Sender<Event>,
    ) -> io::Result<Self> {
        let port = Port::with_lanes(key, socket, rand::make_rng::<Random>(), lanes::count())?;
        let links = Self::on_port(port, tcp_links_max, events);
        lock(&links.table).salt = rand::random();
        Ok(links)
    }

    /// The same on a port that has been set up already.
    pub fn on_port(port: Port, tcp_links_max: usize, node_events: mpsc::Sender<Event>) -> Self {
        let (events, queued) = mpsc::channel(EVENTS_QUEUED_MAX);
        let links = Self {
            events,
            node_events: node_events.downgrade(),
            closing: Arc::default(),
            table: Arc::default(),
            tcp_handles: Arc::new(Semaphore::new(tcp_links_max)),
            chains: port.chains(),
            tls: port.tls(),
            lingering_strangers: Arc::new(Semaphore::new(LINGERING_STRANGERS_MAX)),
            partials: Arc::default(),
            stalls: Arc::new(Stalls::watch()),
            lag: Arc::default(),
            arrears: port.arrears(),
            door: port.door(),
        };
        tokio::spawn(pass_on(queued, node_events, port.arrears()));
        tokio::spawn(links.clone().serve_quic(port));
        links
    }

    /// A link that has lived through a stall this long passes no more onions on, and is closed at the next.
    pub fn set_stall_limit(&self, limit: Duration) {
        self.stalls.set_limit(limit);
    }

    /// The settings of workers' handshakes.
    pub fn tls(&self) -> &GuardTls {
        &self.tls
    }

    /// Where new links wait at a crowded read guard.
    pub fn door(&self) -> &Door {
        &self.door
    }

    /// Makes a worker's handshake by TLS, at its turn.
    pub async fn accept_tls<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut start: StartHandshake<S>,
    ) -> io::Result<TlsStream<S>> {
        let is_returning = tls::is_returning(&start.client_hello());
        // A worker has nothing more to say before it is answered, except that it is leaving.
        self.wait_for_handshake(is_returning, &mut start.io, 0).await?;
        start.into_stream(self.tls.config()).await
    }

    /// Returns once a connection by TCP may have its handshake, with what it has sent meanwhile. One that closes, or sends
    /// more than `early_bytes_max`, gives its place up.
    pub(crate) async fn wait_for_handshake(
        &self,
        is_returning: bool,
        socket: &mut (impl AsyncRead + Unpin),
        early_bytes_max: usize,
    ) -> io::Result<Vec<u8>> {
        let Some(turn) = self.door.turn_for_handshake(is_returning) else { return Ok(Vec::new()) };
        let (mut early, mut socket) = (Vec::new(), socket.take(early_bytes_max as u64 + 1));
        tokio::select! {
            biased;
            _ = socket.read_to_end(&mut early) => return Err(io::ErrorKind::ConnectionAborted.into()),
            () = turn => {}
        }
        Ok(early)
    }

    /// Acts on a link, if it is still open.
    pub fn act(&self, link: LinkId, action: LinkAction) {
        if let Some(actions) = lock(&self.table).links.get(&link) {
            actions.send(action).ok();
        }
    }

    /// Links that are open.
    pub fn connected(&self) -> u64 {
        lock(&self.table).links.len() as u64
    }

    /// Tells every worker on QUIC that its link has ended, and takes no more.
    pub fn close_all(&self) {
        self.closing.notify_one();
    }

    /// A copy for the links of another thread.
    pub(crate) fn for_another_thread(&self) -> Self {
        Self { lag: Arc::default(), ..self.clone() }
    }

    /// Whether events wait for the relay's thread.
    pub(crate) fn is_relay_behind(&self) -> bool {
        self.node_events.upgrade().is_some_and(|events| events.capacity() == 0)
    }

    async fn serve_quic(self, port: Port) {
        tokio::select! {
            biased;
            () = self.closing.notified() => {}
            Err(error) = lanes::run(&self, port) => {
                tracing::error!(kind = %error.kind(), "the workers' UDP socket has failed");
            }
        }
    }

    /// Takes a link over TCP, whose TLS handshake is done. It returns once the worker has said hello.
    pub async fn greet_tcp(
        &self,
        from: IpAddr,
        stream: impl AsyncBufRead + AsyncWrite + Send + Unpin + 'static,
    ) -> io::Result<()> {
        match self.chains.receive(stream, &self.tcp_handles).await? {
            Some(wire) => self.greet(from, wire, false, Some(&self.tcp_handles)).await,
            None => Ok(()),
        }
    }

    pub(crate) async fn greet(
        &self,
        from: IpAddr,
        mut wire: Wire,
        has_had_turn: bool,
        handles: Option<&Arc<Semaphore>>,
    ) -> io::Result<()> {
        let stalls = self.stalls.count();
        let (greeting, early) = read_hello(&mut wire).await?;
        let handle = handles.map(|handles| handles.clone().try_acquire_owned());
        let handle = handle.transpose().map_err(io::Error::other)?;
        let hello = match greeting {
            Ok(hello) => hello,
            Err(refusal) => {
                let place = self.lingering_strangers.clone().try_acquire_owned().map_err(io::Error::other)?;
                wire.outbox.push(CONTROL_STREAM, Class::Notice, &refusal, 0);
                tokio::spawn(async move {
                    linger(wire).await;
                    drop((place, handle));
                });
                return Ok(());
            }
        };
        let (sender, actions) = mpsc::unbounded_channel();
        let id = {
            let mut table = lock(&self.table);
            table.last += 1;
            let id = LinkId::from_source(source(table.salt, from), table.last);
            table.links.insert(id, sender);
            id
        };
        let mut session = Session::new(wire, Partial::new(id, self.partials.clone()), handle);
        if hello.0.duty == Duty::Read && !has_had_turn {
            session.held = self.door.turn_for_onions(hello.0.is_returning).map(Held::new);
        }
        tokio::spawn(self.clone().serve(id, session, actions, hello, early, stalls));
        Ok(())
    }

    async fn serve(
        self,
        id: LinkId,
        mut session: Session,
        mut actions: mpsc::UnboundedReceiver<LinkAction>,
        (hello, map_start): (Hello, MapStart),
        mut happened: Vec<MuxEvent>,
        stalls: u64,
    ) {
        let mut map_start = Some(map_start);
        let mut news = vec![LinkEvent::Opened(hello)];
        let mut is_welcome = false;
        let close_gently = loop {
            let handled = happened.into_iter().try_for_each(|event| session.handle(event, &mut news));
            let has_onions = news.iter().any(|event| matches!(event, LinkEvent::Onion(..)));
            let is_stale = has_onions && self.stalls.count() != stalls;
            news.retain(|event| !(is_stale && matches!(event, LinkEvent::Onion(..))));
            if has_onions
                && is_welcome
                && let Some(lag) = self.lag.look().max(lag::of_socket(self.arrears.age()))
            {
                news.insert(0, LinkEvent::Lagging(lag));
            }
            for event in std::mem::take(&mut news) {
                session.wire.meanwhile(self.events.send(Event::Link(id, event))).await.ok();
            }
            if is_stale || handled.is_err() || session.wire.outbox.bytes() > UNSENT_BYTES_MAX {
                break false;
            }
            happened = tokio::select! {
                biased;
                action = actions.recv() => match action {
                    Some(LinkAction::Notice(notice)) => {
                        if matches!(notice, Notice::Welcome { .. }) {
                            is_welcome = true;
                            session.wire.mux.welcome();
                        }
                        let notice = match map_start.take_if(|_| matches!(notice, Notice::Map(_))) {
                            Some(start) => start.shorten(notice),
                            None => notice,
                        };
                        session.wire.outbox.push(CONTROL_STREAM, Class::Notice, &notice, 0);
                        Vec::new()
                    }
                    Some(LinkAction::Down(stream, down)) => {
                        session.send_down(stream.0, &down);
                        Vec::new()
                    }
                    Some(LinkAction::Close) | None => break true,
                },
                notice = next_notice(&mut session.held) => {
                    session.tell_of_line(&notice, &mut news);
                    Vec::new()
                }
                happened = session.wire.next_events() => match happened {
                    Ok(happened) => happened,
                    Err(_) => break false,
                },
            };
        };
        self.events.send(Event::Link(id, LinkEvent::Closed)).await.ok();
        let place = (!is_welcome).then(|| self.lingering_strangers.try_acquire()).transpose();
        if close_gently && place.is_ok() {
            // The relay has stopped counting these replies, and may have closed the link to be rid of them.
            session.streams.drain().for_each(|(stream, _)| session.wire.outbox.forget(stream));
            linger(session.wire).await;
        }
        lock(&self.table).links.remove(&id);
    }
}

/// Waits for ever if the link is not in line.
async fn next_notice(held: &mut Option<Held>) -> Notice {
    let Some(held) = held else { return std::future::pending().await };
    held.next_notice().await
}

/// One device can have any number of IPv6 addresses, in a block of up to a /48.
fn source(salt: u128, address: IpAddr) -> u64 {
    let block = match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() & !(u128::MAX >> 48)).into()),
        address => address,
    };
    BuildHasherDefault::<DefaultHasher>::new().hash_one((salt, block))
}

/// All links together take one place among those who wait for the node. If each had its own, a crowd would keep the
/// middles' replies from being read.
async fn pass_on(mut queued: mpsc::Receiver<Event>, node: mpsc::Sender<Event>, arrears: Arrears) {
    let mut turn = Vec::new();
    while queued.recv_many(&mut turn, EVENTS_A_TURN.min(node.max_capacity())).await > 0
        && let Ok(places) = node.reserve_many(turn.len()).await
    {
        places.zip(turn.drain(..)).for_each(|(place, event)| place.send(event));
        arrears.set_relay_behind(!queued.is_empty());
    }
}

/// The worker hangs up when it has read the notices. Closing first could destroy them on the way.
async fn linger(mut wire: Wire) {
    wire.outbox.finish(CONTROL_STREAM);
    let hung_up = async { while wire.next_events().await.is_ok() {} };
    tokio::time::timeout(LINGER, hung_up).await.ok();
}

/// A way in for fuzzers: what a guard hears of `bytes` over TCP, until they end or break a rule.
pub async fn read_as_guard(bytes: &[u8]) -> Vec<LinkEvent> {
    let mut wire = swarmpost_link::testing::wire(bytes, End::Guard);
    let Ok((Ok((hello, _)), mut happened)) = read_hello(&mut wire).await else { return Vec::new() };
    let (mut session, mut news) =
        (Session::new(wire, Partial::new(LinkId(0), Arc::default()), None), vec![LinkEvent::Opened(hello)]);
    while happened.into_iter().try_for_each(|event| session.handle(event, &mut news)).is_ok()
        && let Ok(more) = session.wire.next_events().await
    {
        happened = more;
    }
    news
}

/// Returns the hello or its refusal, and whatever overtook it.
async fn read_hello(wire: &mut Wire) -> io::Result<(Result<(Hello, MapStart), Notice>, Vec<MuxEvent>)> {
    let (mut deframer, mut hello) = (Deframer::default(), None);
    let (mut early, mut early_bytes) = (Vec::new(), 0);
    loop {
        for event in wire.next_events().await? {
            match event {
                MuxEvent::Data(CONTROL_STREAM, bytes) => {
                    deframer.cut(&bytes, HELLO_BYTES_MAX, |first| {
                        hello = Some(Greeting::read(&first));
                        Ok(())
                    })?;
                }
                other => {
                    early_bytes += size_of::<MuxEvent>();
                    early_bytes += if let MuxEvent::Data(_, bytes) = &other { bytes.len() } else { 0 };
                    early.push(other);
                }
            }
        }
        match hello {
            Some(hello) => return Ok((hello, early)),
            None if early_bytes > EARLY_BYTES_MAX => return Err(violation("no hello")),
            None => {}
        }
    }
}

/// What all links hold in incomplete onions.
#[derive(Default)]
struct Partials {
    bytes: AtomicUsize,
    /// The sources that have a place in the reserve.
    reserve: Mutex<HashSet<LinkId>>,
}

/// One link's share of that.
struct Partial {
    bytes: usize,
    source: LinkId,
    has_place: bool,
    all: Arc<Partials>,
}

impl Partial {
    fn new(link: LinkId, all: Arc<Partials>) -> Self {
        Self { bytes: 0, source: link.source(), has_place: false, all }
    }

    fn add(&mut self, bytes: usize) -> io::Result<()> {
        self.bytes += bytes;
        let is_crowded = self.all.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > ALL_PARTIAL_BYTES_MAX;
        let is_allowed = match is_crowded {
            true => {
                self.bytes <= PARTIAL_BYTES_ASSURED || self.bytes <= RESERVE_PLACE_BYTES && self.take_place()
            }
            false => self.bytes <= PARTIAL_BYTES_MAX,
        };
        if is_allowed { Ok(()) } else { Err(violation("too many incomplete onions")) }
    }

    fn take_place(&mut self) -> bool {
        let mut reserve = lock(&self.all.reserve);
        self.has_place |= reserve.len() < RESERVE_PLACES && reserve.insert(self.source);
        self.has_place
    }

    fn remove(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.all.bytes.fetch_sub(bytes, Ordering::Relaxed);
        if self.has_place && self.bytes <= PARTIAL_BYTES_ASSURED {
            self.has_place = false;
            lock(&self.all.reserve).remove(&self.source);
        }
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        self.remove(self.bytes);
    }
}

struct Session {
    wire: Wire,
    streams: HashMap<u64, Stream>,
    partial: Partial,
    held: Option<Held>,
    _handle: Option<OwnedSemaphorePermit>,
}

enum Stream {
    Arriving(Deframer),
    /// `twice` holds until the first reply.
    Answering {
        class: Class,
        twice: bool,
    },
    /// The last frame is queued.
    Ending,
}

impl Session {
    fn new(wire: Wire, partial: Partial, handle: Option<OwnedSemaphorePermit>) -> Self {
        Self { wire, streams: HashMap::new(), partial, held: None, _handle: handle }
    }

    fn handle(&mut self, event: MuxEvent, news: &mut Vec<LinkEvent>) -> io::Result<()> {
        match event {
            MuxEvent::Probe => self.wire.mux.probe(),
            MuxEvent::Data(CONTROL_STREAM, _)
            | MuxEvent::End(CONTROL_STREAM)
            | MuxEvent::Cancelled(CONTROL_STREAM) => {
                return Err(violation("nothing may follow the hello"));
            }
            MuxEvent::Data(id, bytes) if !bytes.is_empty() => {
                let stream = self.streams.entry(id).or_insert_with(|| Stream::Arriving(Deframer::default()));
                let Stream::Arriving(deframer) = stream else {
                    return Err(violation("nothing may follow an onion"));
                };
                let mut whole = None::<Onion>;
                self.partial.remove(deframer.held_bytes());
                deframer.feed(&bytes, ONION_BYTES_MAX, |onion| whole = Some(onion))?;
                match whole {
                    Some(onion) => {
                        *stream = Stream::Answering { class: onion.priority.into(), twice: onion.twice };
                        self.take(StreamId(id), onion, news)?;
                    }
                    None => self.partial.add(deframer.held_bytes())?,
                }
            }
            MuxEvent::End(id) if matches!(self.streams.get(&id), Some(Stream::Arriving(_))) => {
                return Err(violation("an onion was cut short"));
            }
            MuxEvent::Cancelled(id) => {
                self.wire.outbox.forget(id);
                match self.streams.remove(&id) {
                    Some(Stream::Arriving(deframer)) => self.partial.remove(deframer.held_bytes()),
                    Some(_) => self.cancel(StreamId(id), news),
                    None => {}
                }
            }
            MuxEvent::Taken(id, bytes) => news.push(LinkEvent::Drained(StreamId(id), bytes)),
            MuxEvent::Delivered(id) if matches!(self.streams.get(&id), Some(Stream::Ending)) => {
                self.streams.remove(&id);
            }
            MuxEvent::Data(..) | MuxEvent::End(_) | MuxEvent::Delivered(_) => {}
        }
        Ok(())
    }

    fn take(&mut self, stream: StreamId, onion: Onion, news: &mut Vec<LinkEvent>) -> io::Result<()> {
        let Some(held) = &mut self.held else {
            news.push(LinkEvent::Onion(stream, onion));
            return Ok(());
        };
        self.partial.add(held::bytes(&onion))?;
        held.onions.push((stream, onion));
        let receipt = held.receipt();
        self.send_down(stream.0, &receipt);
        Ok(())
    }

    fn cancel(&mut self, stream: StreamId, news: &mut Vec<LinkEvent>) {
        let Some(held) = &mut self.held else { return news.push(LinkEvent::Cancelled(stream)) };
        for (_, onion) in held.onions.extract_if(.., |(other, _)| *other == stream) {
            self.partial.remove(held::bytes(&onion));
        }
    }

    /// At the link's turn its onions go on to the relay. Until then their receipts are renewed.
    fn tell_of_line(&mut self, notice: &Notice, news: &mut Vec<LinkEvent>) {
        self.wire.outbox.push(CONTROL_STREAM, Class::Notice, notice, 0);
        let Some(held) = self.held.take() else { return };
        if *notice == Notice::TURN {
            self.partial.remove(held.onions.iter().map(|(_, onion)| held::bytes(onion)).sum());
            news.extend(held.onions.into_iter().map(|(stream, onion)| LinkEvent::Onion(stream, onion)));
        } else {
            held.onions.iter().for_each(|(stream, _)| self.send_down(stream.0, &held.receipt()));
            self.held = Some(held);
        }
    }

    fn send_down(&mut self, id: u64, down: &Down) {
        let Some(&mut Stream::Answering { class, ref mut twice }) = self.streams.get_mut(&id) else { return };
        let credit = if let Down::Reply { sealed, .. } = down { sealed.len() as u32 } else { 0 };
        match down {
            Down::Reply { .. } => self.wire.outbox.push(id, class, down, credit),
            _ => self.wire.outbox.push_receipt(id, class, down),
        }
        if credit > 0 && std::mem::take(twice) {
            match credit as usize {
                ..=TWICE_BYTES_MAX => self.wire.outbox.copy_last(id),
                _ => self.wire.outbox.wants_parity = true,
            }
        }
        if down.ends_stream() {
            self.wire.outbox.finish(id);
            self.streams.insert(id, Stream::Ending);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_is_one_ipv4_address_or_one_block_of_ipv6() {
        let of = |address: &str| LinkId::from_source(source(1, address.parse().unwrap()), 5).source();
        assert_eq!(of("192.0.2.1"), of("::ffff:192.0.2.1"));
        assert_ne!(of("::ffff:192.0.2.1"), of("::ffff:192.0.2.2"));
        assert_eq!(of("2001:db8:1:2::1"), of("2001:db8:1:3::9"));
        assert_ne!(of("2001:db8:1::1"), of("2001:db8:2::1"));
    }

    #[test]
    fn one_address_that_leaves_onions_unfinished_stops_no_other_workers_file() {
        let all = Arc::<Partials>::default();
        let hold = |source, bytes| {
            let mut partial = Partial::new(LinkId::from_source(source, 1), all.clone());
            partial.add(bytes).ok().map(|()| partial)
        };
        let sizes = [PARTIAL_BYTES_MAX, RESERVE_PLACE_BYTES, PARTIAL_BYTES_ASSURED];
        let _hoard: Vec<_> = sizes.iter().flat_map(|&bytes| (0..1000).map(move |_| hold(1, bytes))).collect();
        let uploads: Vec<_> = (2..1000).filter_map(|source| hold(source, ONION_BYTES_MAX)).collect();
        assert_eq!(uploads.len(), RESERVE_PLACES - 1);
        drop(uploads);
        assert!(hold(1000, ONION_BYTES_MAX).is_some());
    }

    #[test]
    fn many_links_together_hold_no_more_than_the_limit_and_a_text_still_fits() {
        let all = Arc::<Partials>::default();
        let hold = |bytes| {
            let mut partial = Partial::new(LinkId(0), all.clone());
            partial.add(bytes).ok().map(|()| partial)
        };
        assert!(hold(PARTIAL_BYTES_MAX + 1).is_none());
        let hoarders: Vec<_> = (0..1000).filter_map(|_| hold(PARTIAL_BYTES_MAX)).collect();
        assert_eq!(hoarders.len() * PARTIAL_BYTES_MAX, ALL_PARTIAL_BYTES_MAX);
        assert!(hold(PARTIAL_BYTES_ASSURED).is_some());
        drop(hoarders);
        assert_eq!(all.bytes.load(Ordering::Relaxed), 0);
    }
}
