//! The real transport, QUIC and TCP, under workers that are put on a bad link.
//!
//! It runs on a tokio runtime whose clock is paused and follows the world's, to the millisecond. A world in which no
//! worker has a profile never starts one, and pays nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::{NodeId, Random};
use swarmpost_client::GuardLinks;
use swarmpost_client::engine::{Input, Output};
use swarmpost_link::transport::quic::Port;
use swarmpost_link::{Dialer, Door, GuardEvent, Turn};
use swarmpost_map::NodeRole;
use swarmpost_net::WorkerLinks;
use swarmpost_radio::{Direction, Host, Link, LinkSpec, MemoryNetwork, Power};
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{Down, LinkId, Obstacle, Onion};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{Instant, advance, timeout_at};
use tokio_rustls::LazyConfigAcceptor;

use crate::copies::Witness;
use crate::{Worker, World};

/// A guard's numbers for these links start here, clear of the plain links'.
const FIRST_LINK: u64 = 1 << 40;
const EVENTS_MAX: usize = 32;
const TCP_LINKS_MAX: usize = 1024;
const CROWD_LAG: Duration = Duration::from_secs(1);

/// What a worker has put on its link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Connection attempts.
    pub attempts: u32,
    /// Onions.
    pub onions: u32,
    /// Bytes toward the guard, with headers and lost packets.
    pub up_bytes: u64,
    /// Bytes toward the worker, likewise.
    pub down_bytes: u64,
}

type OnionFilter = Box<dyn FnMut(NodeId, &Onion) -> bool>;

/// A worker's end.
pub(crate) struct Radio {
    link: Link,
    /// The present process's sockets and links.
    host: Host,
    links: GuardLinks,
    traffic: Traffic,
    keeps_onion: Option<OnionFilter>,
    /// Whether the transport says what it has received, as a browser's does not.
    has_statistics: bool,
}

/// All that the radios share.
pub(crate) struct Airwaves {
    runtime: Runtime,
    /// The runtime's time when the world's was `began_at`.
    origin: Instant,
    began_at: Duration,
    /// The world's time that the runtime has reached.
    reached: Duration,
    network: MemoryNetwork,
    guards: BTreeMap<NodeId, Guard>,
    news: mpsc::UnboundedReceiver<News>,
    newsdesk: mpsc::UnboundedSender<News>,
    /// A guard never learns who a worker is, so the world knows each onion by its first header.
    senders: BTreeMap<Bytes, Worker>,
    /// Those of the replies that are on their way.
    witnesses: BTreeMap<Bytes, Witness>,
}

struct Guard {
    /// The process, by its node's number of starts.
    starts: u64,
    host: Host,
    links: WorkerLinks,
    workers: BTreeMap<LinkId, Worker>,
}

/// Each with the process that it is for, by its number of crashes or starts.
enum News {
    Worker(Worker, u64, LinkId, GuardEvent),
    Guard(NodeId, u64, Event),
}

impl Airwaves {
    fn new(now: Duration) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs nothing of the system");
        let (origin, (newsdesk, news)) =
            (runtime.block_on(async { Instant::now() }), mpsc::unbounded_channel());
        let (network, guards, senders, witnesses) = Default::default();
        Self {
            runtime,
            origin,
            began_at: now,
            reached: now,
            network,
            guards,
            news,
            newsdesk,
            senders,
            witnesses,
        }
    }

    /// A channel whose events come to the world as news.
    fn channel<T: Send + 'static>(&self, wrap: impl Fn(T) -> News + Send + 'static) -> mpsc::Sender<T> {
        let ((sender, mut events), newsdesk) = (mpsc::channel(EVENTS_MAX), self.newsdesk.clone());
        self.runtime.spawn(async move {
            while let Some(event) = events.recv().await {
                newsdesk.send(wrap(event)).ok();
            }
        });
        sender
    }

    /// Runs until there is news, or else until the last whole millisecond before `until`.
    fn next_news(&mut self, until: Duration) -> Option<News> {
        let since = Duration::from_millis((until - self.began_at).as_millis() as u64);
        if self.began_at + since <= self.reached {
            return self.news.try_recv().ok();
        }
        let (news, now) = self
            .runtime
            .block_on(async { (timeout_at(self.origin + since, self.news.recv()).await, Instant::now()) });
        self.reached = self.began_at + (now - self.origin);
        news.ok()?
    }

    /// Moves the runtime's clock on at once.
    pub(crate) fn leap(&mut self, duration: Duration) {
        let duration = Duration::from_millis(duration.as_millis() as u64);
        self.runtime.block_on(advance(duration));
        self.origin += duration;
    }
}

impl World {
    /// Puts a worker on a link of this nature, with the real transport, or changes the nature of the one it is on.
    pub fn set_profile(&mut self, worker: Worker, spec: impl Into<LinkSpec>) {
        let (now, spec) = (self.elapsed, spec.into());
        let runtime = self.airwaves.get_or_insert_with(|| Airwaves::new(now)).runtime.handle().clone();
        let _in_runtime = runtime.enter();
        if let Some(radio) = &self.devices[worker.0].radio {
            return radio.link.set_spec(spec);
        }
        self.cut_links(worker);
        let _span = tracing::info_span!("link", worker = worker.0).entered();
        let link = Link::new(spec, true, self.random.fork());
        link.set_plugged(true);
        let (host, links) = self.new_links(worker, &link);
        self.devices[worker.0].radio = Some(Radio {
            link,
            host,
            links,
            traffic: Traffic::default(),
            keeps_onion: None,
            has_statistics: true,
        });
    }

    /// Drops all of a worker's packets, or stops doing so. Neither end is told.
    pub fn set_dark(&mut self, worker: Worker, is_dark: bool) {
        self.note(format_args!("{worker:?} dark: {is_dark}"));
        [Direction::Up, Direction::Down]
            .into_iter()
            .for_each(|way| self.link_of(worker).set_dark(way, is_dark));
    }

    /// A worker's link, for any other trouble: one way dark, or UDP blocked.
    pub fn link_of(&mut self, worker: Worker) -> &Link {
        &self.radio(worker).link
    }

    /// Keeps from the worker's engine all that its transport knows of packets.
    pub fn hide_link_statistics(&mut self, worker: Worker) {
        self.radio(worker).has_statistics = false;
    }

    /// Breaks a worker's connections, and tells both ends.
    pub fn cut_links(&mut self, worker: Worker) {
        let Some(radio) = &mut self.devices[worker.0].radio else {
            let links: Vec<_> = self.devices[worker.0].links.values().flatten().copied().collect();
            return links.into_iter().for_each(|link| self.break_link(link));
        };
        for link in radio.links.close_all() {
            self.tell_worker(worker, link, Input::Closed(Obstacle::HungUp), None);
        }
    }

    /// Has guards take, and then ignore, each of this worker's onions for which `keeps` is false.
    pub fn filter_onions(&mut self, worker: Worker, keeps: impl FnMut(NodeId, &Onion) -> bool + 'static) {
        self.radio(worker).keeps_onion = Some(Box::new(keeps));
    }

    /// What a worker has put on its link since [`World::set_profile`].
    pub fn traffic(&mut self, worker: Worker) -> Traffic {
        let [up_bytes, down_bytes] = self.link_of(worker).carried_bytes();
        Traffic { up_bytes, down_bytes, ..self.radio(worker).traffic }
    }

    fn radio(&mut self, worker: Worker) -> &mut Radio {
        self.devices[worker.0].radio.as_mut().expect("the worker has been given a profile")
    }

    fn airwaves(&mut self) -> &mut Airwaves {
        self.airwaves.as_mut().expect("the first profile has started them")
    }

    fn new_links(&mut self, worker: Worker, link: &Link) -> (Host, GuardLinks) {
        let (crashes, random) = (self.devices[worker.0].crashes, self.random.fork());
        let events = self.airwaves().channel(move |(id, event)| News::Worker(worker, crashes, id, event));
        let host = self.airwaves().network.host();
        (host.clone(), GuardLinks::new(Dialer::with_random(link.before(host), random), events))
    }

    /// The worker's process has died, without a word on any link.
    pub(crate) fn restart_radio(&mut self, worker: Worker) {
        let Some(radio) = self.devices[worker.0].radio.take() else { return };
        radio.host.set_power(Power::Ended);
        let (host, links) = self.new_links(worker, &radio.link);
        self.devices[worker.0].radio = Some(Radio { host, links, ..radio });
    }

    pub(crate) fn radio_acts(&mut self, worker: Worker, output: Output) {
        let (Some(airwaves), Some(radio)) = (&mut self.airwaves, &mut self.devices[worker.0].radio) else {
            return;
        };
        match &output {
            Output::Dial { .. } => radio.traffic.attempts += 1,
            Output::Open { onion, .. } => {
                radio.traffic.onions += u32::from(onion.claim().is_none());
                airwaves.senders.extend(onion.routes.first().map(|route| (route.header.clone(), worker)));
            }
            _ => {}
        }
        let _in_runtime = airwaves.runtime.enter();
        radio.links.act(output);
    }

    /// `None` if the worker has no radio.
    pub(crate) fn radio_statuses(&self, worker: Worker) -> Option<Vec<(LinkId, Input)>> {
        let (radio, _in_runtime) =
            (self.devices[worker.0].radio.as_ref()?, self.airwaves.as_ref()?.runtime.enter());
        Some(radio.links.statuses().filter(|_| radio.has_statistics).collect())
    }

    /// Lets the transport run towards `until`, and stops at the first thing that it has to tell. Returns whether it had any.
    pub(crate) fn run_airwaves(&mut self, until: Duration) -> bool {
        if self.airwaves.is_none() {
            return false;
        }
        self.follow_guards();
        let Some(news) = self.airwaves().next_news(until) else { return false };
        self.elapsed = self.elapsed.max(self.airwaves().reached);
        match news {
            News::Worker(worker, crashes, link, event) if self.devices[worker.0].crashes == crashes => {
                let witness = self.take_witness(&event);
                self.tell_worker(worker, link, GuardLinks::input(event), witness);
            }
            News::Guard(guard, starts, Event::Link(link, event)) if self.node(guard).starts == starts => {
                self.reach_guard(guard, link, event);
            }
            _ => {}
        }
        true
    }

    fn take_witness(&mut self, event: &GuardEvent) -> Option<Witness> {
        let GuardEvent::Down(_, Down::Reply { sealed, .. }) = event else { return None };
        self.airwaves().witnesses.remove(sealed)
    }

    fn reach_guard(&mut self, guard: NodeId, link: LinkId, event: LinkEvent) {
        let id = LinkId(FIRST_LINK + link.0);
        if let LinkEvent::Onion(_, onion) = &event
            && let Some(worker) =
                onion.routes.first().and_then(|route| self.airwaves().senders.remove(&route.header))
        {
            self.airwaves().guards.entry(guard).and_modify(|guard| _ = guard.workers.insert(link, worker));
            if self.radio(worker).keeps_onion.as_mut().is_some_and(|keeps| !keeps(guard, onion)) {
                return;
            }
            self.watch_request(worker, guard, &event);
        }
        // A guard can lose a claim as it can any request.
        if let LinkEvent::Onion(_, onion) = &event
            && onion.claim().is_some()
            && let Some(&worker) = self.airwaves().guards.get(&guard).and_then(|it| it.workers.get(&link))
            && self.radio(worker).keeps_onion.as_mut().is_some_and(|keeps| !keeps(guard, onion))
        {
            return;
        }
        self.deliver(guard, Event::Link(id, event), None);
    }

    /// Gives the action back unless it is for one of the real transport's links.
    pub(crate) fn radio_guard_acts(
        &mut self,
        node: NodeId,
        link: LinkId,
        action: LinkAction,
        witness: Option<Witness>,
    ) -> Option<(LinkAction, Option<Witness>)> {
        let Some(link) = link.0.checked_sub(FIRST_LINK).map(LinkId) else { return Some((action, witness)) };
        if let Some(&worker) = self.airwaves().guards[&node].workers.get(&link) {
            self.watch_reply(worker, node, &action);
        }
        if let (LinkAction::Down(_, Down::Reply { sealed, .. }), Some(witness)) = (&action, witness) {
            self.airwaves().witnesses.insert(sealed.clone(), witness);
        }
        self.airwaves().guards[&node].links.act(link, action);
        None
    }

    /// Whether a guard's handshakes give the all-clear.
    pub fn gives_all_clear(&self, guard: NodeId) -> bool {
        self.node(guard).process.as_ref().is_some_and(|process| process.gives_all_clear)
    }

    pub(crate) fn set_all_clear(&mut self, guard: NodeId, is_given: bool) {
        self.process(guard).into_iter().for_each(|process| process.gives_all_clear = is_given);
        let port = self.airwaves.as_ref().and_then(|airwaves| airwaves.guards.get(&guard));
        port.into_iter().for_each(|port| port.links.tls().set_all_clear(is_given));
    }

    pub(crate) fn keep_line(&mut self, guard: NodeId) {
        self.process(guard).into_iter().for_each(|process| process.keeps_line = true);
        if self.airwaves.is_some() {
            self.follow_guards();
            let airwaves = self.airwaves();
            let _in_runtime = airwaves.runtime.enter();
            airwaves.guards[&guard].links.door().keep_line();
        }
    }

    /// Puts so many workers in a read guard's line, for those with a profile to meet. The guard lags badly until all
    /// have had their turn, and so lets in only a few each second.
    pub fn crowd(&mut self, guard: NodeId, workers: usize) {
        self.fill_line(guard, workers, Door::turn_for_onions);
    }

    /// The same for a crowd of browsers, which wait for their handshakes.
    pub fn crowd_of_browsers(&mut self, guard: NodeId, workers: usize) {
        self.fill_line(guard, workers, Door::turn_for_handshake);
    }

    fn fill_line(&mut self, guard: NodeId, workers: usize, join: fn(&Door, bool) -> Option<Turn>) {
        self.follow_guards();
        let airwaves = self.airwaves();
        let (door, _in_runtime) = (airwaves.guards[&guard].links.door().clone(), airwaves.runtime.enter());
        let turns = Vec::from_iter((0..workers).filter_map(|_| join(&door, false)));
        tokio::spawn(async move {
            for mut turn in turns {
                door.note_lag(CROWD_LAG);
                while tokio::time::timeout(CROWD_LAG / 20, &mut turn).await.is_err() {
                    door.note_lag(CROWD_LAG);
                }
            }
        });
    }

    /// Gives each relay's process a port, which stops when the process does.
    fn follow_guards(&mut self) {
        for place in 0..self.nodes.len() {
            let node = &self.nodes[place];
            let (id, starts) = (node.id, node.starts);
            let power = match &node.process {
                _ if node.card.role != NodeRole::Relay => continue,
                Some(process) if process.paused => Power::Paused,
                Some(_) => Power::Running,
                None if node.powered => Power::Ended,
                None => Power::Off,
            };
            match self.airwaves().guards.get(&id).filter(|guard| guard.starts == starts) {
                Some(guard) if guard.host.power() == power => {}
                Some(guard) => guard.host.set_power(power),
                None => self.open_port(id, power),
            }
        }
    }

    fn open_port(&mut self, id: NodeId, power: Power) {
        let (random, node) = (Random::from_rng(&mut self.random), self.node(id));
        let (key, address, starts) = (node.key.clone(), node.card.contact.address, node.starts);
        let is_all_clear = self.gives_all_clear(id);
        let keeps_line = self.node(id).process.as_ref().is_some_and(|process| process.keeps_line);
        let airwaves = self.airwaves();
        let (host, _in_runtime) = (airwaves.network.host(), airwaves.runtime.enter());
        host.set_power(power);
        let (socket, mut connections) = host.listen(address);
        let port = Port::new(&key, socket, random).expect("the settings are sound");
        let events = airwaves.channel(move |event| News::Guard(id, starts, event));
        let links = WorkerLinks::on_port(port, TCP_LINKS_MAX, events);
        links.tls().set_all_clear(is_all_clear);
        if keeps_line {
            links.door().keep_line();
        }
        let greeter = links.clone();
        tokio::spawn(async move {
            while let Some(stream) = connections.recv().await {
                let (start, links) = (LazyConfigAcceptor::new(Default::default(), stream), greeter.clone());
                tokio::spawn(async move {
                    links.greet_tcp(address.ip(), links.accept_tls(start.await?).await?).await
                });
            }
        });
        if let Some(old) = airwaves.guards.insert(id, Guard { starts, host, links, workers: BTreeMap::new() })
        {
            old.host.set_power(Power::Ended);
            old.links.close_all();
        }
    }
}
