//! What every node does whatever its role: enrol, keep and pass on the map, publish keys, report.
//!
//! An [`Agent`] is the [`Service`] around one [`Role`]. It knows nothing of mail or onions' contents, and it never makes
//! its role wait for the directory once it has a map.

mod addresses;
mod adoption;
mod cache;
mod calls;
mod clock;
mod confirmations;
mod gossip;
mod introductions;
mod liaison;
mod overload;
mod peers;
mod progress;
mod proofs;
mod reporting;
mod soundings;
mod stamps;
mod witnessing;

use std::collections::{BTreeMap, BTreeSet};
use std::{io, rc::Rc, sync::Arc};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, Now, PublicKey, Random, SigningKey, codec};
use swarmpost_disk::Disk;
use swarmpost_map::{Genesis, Network, NodeRole, UpdateError, WebKey};
use swarmpost_onion::Keyring;
use swarmpost_service::{
    Action, CallId, Context, Disks, Event, Exit, JobId, LinkAction, LinkEvent, Peers, Role, Service,
};
use swarmpost_wire::link::Notice;
use swarmpost_wire::machine::Machine;
use swarmpost_wire::peer::{Channel, Forward, PeerFrame};
use swarmpost_wire::report::{
    Control, Enrolment, Order, Progress, RoleReport, ShardReport, decode_call, disk_failure, encode_call,
};

pub use crate::cache::{FILE as MAP_FILE, read as cached_network};
use crate::{
    addresses::Addresses, cache::Cache, confirmations::Confirmations, gossip::Gossip,
    introductions::Introductions, liaison::Liaison, overload::Overload, progress::ProgressRecord,
};

/// How soon a worker may come back to a relay that is still starting.
const STARTING_RETRY_MS: u32 = 250;

type Build<R> = Rc<dyn Fn(&mut Context<'_>) -> io::Result<R>>;

/// One node. A directory node's role also gets calls, and the control frames that other roles never see.
pub struct Agent<R> {
    key: SigningKey,
    web_key: Option<WebKey>,
    genesis: Genesis,
    disks: Disks,
    random: Random,
    keyring: Keyring,
    last_job: JobId,
    network: Arc<Network>,
    /// Whether the driver and the role have yet to hear of `network`.
    network_is_new: bool,
    /// The version that `peers` and the like were made from, or 0 to make them afresh.
    adopted: u64,
    me: Option<NodeId>,
    /// Kept here, because a retired node winds down after it has left the roster.
    my_role: Option<NodeRole>,
    peers: Option<Arc<Peers>>,
    build: Build<R>,
    role: Option<R>,
    /// The jobs that a role has started, and that have not ended.
    role_jobs: BTreeSet<JobId>,
    /// The version in which this node's number changed. It has no role until that is stored.
    renumbered_in: u64,
    /// Set once the node is on its way out.
    leaving: Option<Exit>,
    cache: Cache,
    gossip: Gossip,
    liaison: Liaison,
    overload: Overload,
    introductions: Introductions,
    confirmations: Confirmations,
    /// Whether a directory node has shown that it has `network`.
    directory_has_map: bool,
    /// A directory node's.
    progress: ProgressRecord,
    /// What a storage node last told the directory of its shards.
    progress_told: Progress,
    addresses: Addresses,
    /// Each job that stores them, and the call that waits for it.
    storing_addresses: BTreeMap<JobId, Option<CallId>>,
    machine: Machine,
    clock: clock::FleetClock,
    proofs: proofs::Proofs,
    soundings: soundings::Soundings,
    stamps: stamps::Stamps,
}

impl<R: Role> Agent<R> {
    /// Loads the onion keys and the cached map of the node whose identity is `key`. It blocks on the disk.
    ///
    /// `build` makes the role once there is work for it, and again if the node's number changes. If it fails, the node exits.
    pub fn open(
        key: SigningKey,
        genesis: &Genesis,
        disks: Disks,
        mut random: Random,
        build: impl FnOnce(&mut Context<'_>) -> io::Result<R> + Clone + 'static,
    ) -> io::Result<Self> {
        let (cache, network) = Cache::load(&disks, genesis);
        let operator = network.operator().unwrap_or(genesis.operator);
        Ok(Self {
            web_key: None,
            genesis: genesis.clone(),
            addresses: Addresses::load(&disks, |list| list.is_by(operator, &genesis.salt)),
            storing_addresses: BTreeMap::new(),
            introductions: Introductions::default(),
            confirmations: Confirmations::default(),
            directory_has_map: false,
            progress: ProgressRecord::load(&disks, &network),
            progress_told: Progress::default(),
            keyring: Keyring::open(disks.keys.clone(), &mut random)?,
            overload: Overload::default(),
            clock: clock::FleetClock::default(),
            liaison: Liaison::new(key.public(), genesis.directory(), &mut random),
            key,
            disks,
            random,
            last_job: JobId(0),
            network_is_new: network.version > 0,
            adopted: 0,
            network: Arc::new(network),
            me: None,
            my_role: None,
            peers: None,
            build: Rc::new(move |cx| build.clone()(cx)),
            role: None,
            role_jobs: BTreeSet::new(),
            renumbered_in: 0,
            leaving: None,
            cache,
            gossip: Gossip::default(),
            machine: Machine::default(),
            proofs: proofs::Proofs::default(),
            soundings: soundings::Soundings::default(),
            stamps: stamps::Stamps::default(),
        })
    }

    /// Takes `network` on trust if nothing is cached. The first directory nodes start so, before anything is signed.
    pub fn start_from(&mut self, network: Network) {
        if self.network.version == 0 {
            self.network = Arc::new(network);
            self.network_is_new = true;
        }
    }

    /// This node's number, once it has enrolled.
    pub fn me(&self) -> Option<NodeId> {
        self.me
    }

    /// The role, once it is built.
    pub fn role(&self) -> Option<&R> {
        self.role.as_ref()
    }

    /// The newest verified network. Its version is 0 until the node has enrolled.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    fn with_role<T>(
        &mut self,
        now: Now,
        out: &mut Vec<Action>,
        act: impl FnOnce(&mut Option<R>, &mut Context<'_>) -> T,
    ) -> Option<T> {
        let before = out.len();
        let now = if self.my_role == Some(NodeRole::Storage) { self.clock.correct(now) } else { now };
        let Self { network, keyring, random, last_job, .. } = self;
        let result =
            act(&mut self.role, &mut Context { now, me: self.me?, network, keyring, random, last_job, out });
        for action in &mut out[before..] {
            match action {
                Action::Exit(exit @ Exit::Stopped) if self.leaving == Some(Exit::Retired) => {
                    *exit = Exit::Retired
                }
                Action::Job(job, _) => _ = self.role_jobs.insert(*job),
                _ => {}
            }
        }
        self.stamps.add(now.moment, out, before);
        Some(result)
    }

    fn pass_to_role(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        if self.role.is_some() {
            self.with_role(now, out, |role, cx| role.as_mut().map(|role| role.handle(cx, event)));
        } else if let Event::Link(link, LinkEvent::Opened(_)) = event {
            let notice = Notice::GoAway { retry_after_ms: STARTING_RETRY_MS };
            out.extend(
                [LinkAction::Notice(notice), LinkAction::Close].map(|action| Action::Link(link, action)),
            );
        }
    }

    fn leave(&mut self, now: Now, exit: Exit, out: &mut Vec<Action>) {
        if self.leaving.is_some() {
            return;
        }
        self.leaving = Some(exit.clone());
        self.tell_progress(false, out);
        match self.role {
            Some(_) => self.pass_to_role(now, Event::Stop, out),
            None => out.push(Action::Exit(exit)),
        }
    }

    fn role_of(&self, node: NodeId) -> Option<NodeRole> {
        self.network.roster.nodes.get(&node).map(|record| record.role)
    }

    fn is_directory(&self, node: NodeId) -> bool {
        self.role_of(node) == Some(NodeRole::Directory)
    }

    fn is_in_place(&self, from: NodeId, frame: &PeerFrame) -> bool {
        self.role_of(from).zip(self.my_role).is_some_and(|(from, to)| peers::may_send(from, to, frame))
    }

    fn control(&mut self, now: Now, from: NodeId, control: Control, out: &mut Vec<Action>) {
        let from_directory = self.is_directory(from);
        match control {
            Control::Have(version) => {
                if from_directory && version == self.network.version {
                    self.set_directory_has_map(true);
                }
                self.gossip.heard_of(now.moment, from, version, &self.network, out)
            }
            Control::Want(version) => self.gossip.give(from, version, &self.network, out),
            Control::Update(update) => match self.update(now, &update, from_directory, out) {
                Ok(()) if from_directory => send(out, from, &Control::Have(self.network.version)),
                Ok(()) => {}
                Err(UpdateError::Gap) => send(out, from, &Control::Want(self.network.version)),
                Err(error) => {
                    tracing::warn!(%from, %error, "ignoring a map update");
                    self.gossip.ask_for_whole(now.moment, from, out);
                }
            },
            Control::Time { reported, fleet } if from_directory => self.clock.hear(reported, fleet, now.wall),
            Control::Noted(orders) if from_directory => {
                self.clock.noted();
                self.liaison.noted(now.moment, from);
                self.obey(now, orders, out);
            }
            Control::NotLeader(leader) if from_directory => {
                self.liaison.turn_from(now.moment, from, leader, &mut self.random);
            }
            Control::Addresses(list) if from_directory => _ = self.renumber(now, list, None, out),
            Control::Progress(progress) if self.my_role == Some(NodeRole::Directory) => {
                self.progress.hear(now.wall, &self.network, from, progress, &BTreeMap::new())
            }
            Control::Record(progress, times) if self.my_role == Some(NodeRole::Directory) => {
                self.progress.hear(now.wall, &self.network, from, progress, &times)
            }
            Control::Witnessed(witnessed) if from_directory => self.progress.witnessing.hear(from, witnessed),
            Control::ReachedIn(names) if self.my_role == Some(NodeRole::Directory) => {
                self.progress.hear_epochs(&self.network, from, names)
            }
            Control::Compare(question, entries) if from_directory => {
                let answer = self.role.as_ref().map(|role| (role.lacking(&entries), role.progress()));
                let (lacking, led) = answer.unwrap_or_default();
                send(out, from, &Control::Compared { question, lacking, led });
            }
            Control::ProveDisk if from_directory => {
                self.role.iter_mut().for_each(R::check_files);
                self.proofs.prove_disk(from, &self.disks, &mut self.last_job, out)
            }
            Control::Sound(number) => send(out, from, &Control::Echo(number)),
            Control::Echo(number) => {
                self.soundings.hear(now.moment, self.network.roster.site(from), Moment(number))
            }
            Control::Leading if from_directory => self.liaison.follow(now.moment, from),
            _ => {}
        }
    }

    fn obey(&mut self, now: Now, orders: Vec<Order>, out: &mut Vec<Action>) {
        let is_about_loss = |order: &Order| matches!(order, Order::AcceptLoss { .. });
        // There may be an order for every shard, so they share one report.
        let copies = if orders.iter().any(is_about_loss) { self.role_report(now).shards } else { Vec::new() };
        for order in orders {
            if self.still_applies(now, &order, &copies) {
                self.with_role(now, out, |role, cx| role.as_mut().map(|role| role.obey(cx, order)));
                self.liaison.stir(now.moment);
            } else if is_about_loss(&order) {
                self.liaison.ask_again(now.moment);
            }
        }
    }

    /// An order may be late, or from a deposed leader.
    fn still_applies(&self, now: Now, order: &Order, copies: &[ShardReport]) -> bool {
        match order {
            // After a wipe it would bring a shard back empty.
            Order::Found { .. } => !self.network.roster.founded,
            // The signed plan has already given the old history up. But damage may have cut the log that was chosen.
            Order::AcceptLoss { shard }
                if self
                    .network
                    .roster
                    .shards
                    .get(shard.0 as usize)
                    .is_some_and(|plan| plan.founder.is_some()) =>
            {
                copies
                    .iter()
                    .filter(|copy| copy.shard == *shard)
                    .all(|copy| self.liaison.is_known(now.moment, copy))
            }
            // It would let a shard that can still heal itself elect a leader that lacks saved mail.
            Order::AcceptLoss { shard } => {
                copies.iter().any(|copy| copy.shard == *shard && copy.health.is_stranded())
            }
            Order::Vouch(_) => true,
        }
    }

    fn role_report(&self, now: Now) -> RoleReport {
        let mut report = self.role.as_ref().map(|role| role.report(now)).unwrap_or_default();
        // A node that has lost its keys gets no onion that it can open, until the directory has published its new one.
        let published = self.me.and_then(|me| self.network.map.onion_key(me));
        report.ready &= published.is_none_or(|key| self.keyring.holds(key));
        report.ready &= !self.machine.displaced && disk_failure(&self.machine, &report.shards).is_none();
        report
    }

    /// Only the directory dials everyone, so only it passes the operator's addresses on.
    fn pass_addresses_on(&self, peer: NodeId, out: &mut Vec<Action>) {
        for list in self.addresses.lists().iter().filter(|_| self.my_role == Some(NodeRole::Directory)) {
            send(out, peer, &Control::Addresses(list.clone()));
        }
    }

    fn answered(&mut self, now: Now, call: CallId, answer: io::Result<Bytes>, out: &mut Vec<Action>) {
        // A directory node that has no map at all answers with nothing.
        let is_blank = !Introductions::owns(call) && answer.as_ref().is_ok_and(Bytes::is_empty);
        let enrolment = match Introductions::owns(call) {
            true => answer
                .ok()
                .and_then(|answer| decode_call(&answer).ok())
                .filter(|answer| matches!(answer, Enrolment::Update(_))),
            false => self.liaison.answered(now.moment, answer, &mut self.random),
        };
        match enrolment {
            Some(Enrolment::Update(update)) => {
                if let Err(error) = self.update(now, &update, !Introductions::owns(call), out) {
                    tracing::warn!(%error, "ignoring the directory's map; is the network file this network's?");
                }
            }
            Some(Enrolment::Retired) => self.leave(now, Exit::Retired, out),
            // This node's map says otherwise, so the directory has been restored from before it.
            Some(Enrolment::NotAdmitted) => self.offer_map(out),
            None if is_blank => self.offer_map(out),
            Some(Enrolment::NothingNew) | None => {}
        }
    }

    /// Tells the directory node that was last called where it can get this node's map.
    fn offer_map(&mut self, out: &mut Vec<Action>) {
        if let Some((contact, have)) = self.liaison.last_called.zip(self.have()) {
            self.introductions.call(contact, &have, out);
        }
    }
}

impl<R: Role> Service for Agent<R> {
    fn foresee(&self, events: &[Event]) {
        // A member opens the headers of reads only when their turn comes.
        let is_relay = self.my_role == Some(NodeRole::Relay);
        self.keyring.prepare(events.iter().filter_map(|event| match event {
            Event::Peer(_, PeerFrame::Forward(_, Forward::OpenSend { header, .. })) => Some(header),
            Event::Peer(_, PeerFrame::Forward(_, Forward::Open { header, .. })) if is_relay => Some(header),
            _ => None,
        }));
    }

    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        self.progress.forget_wrong_times(now.wall);
        self.adopt_network(now, out);
        match event {
            // An evicted node's frames may have been on their way.
            Event::Peer(from, _) if self.role_of(from).is_none() => {}
            Event::Peer(from, PeerFrame::Ping) => {
                out.push(Action::Send(from, Channel::Live, PeerFrame::Pong));
                self.stamps.add(now.moment, out, out.len() - 1);
            }
            Event::Peer(from, PeerFrame::Control(ref bytes)) => {
                match codec::decode(bytes) {
                    Ok(control) => self.control(now, from, control, out),
                    Err(error) => tracing::debug!(%from, %error, "ignoring a control frame"),
                }
                if self.me.is_some_and(|me| self.is_directory(me)) {
                    self.pass_to_role(now, event, out);
                }
            }
            Event::Peer(from, ref frame) if !self.is_in_place(from, frame) => {
                tracing::debug!(%from, "ignoring a frame that its sender's role may not send");
            }
            Event::PeerUp(peer) => {
                self.gossip.greet(peer, &self.network, out);
                self.pass_addresses_on(peer, out);
                if self.is_link_awaited(peer) {
                    self.liaison.report_now(now.moment);
                }
                if self.is_directory(peer) && self.my_role == Some(NodeRole::Directory) {
                    self.progress.all(&self.network).iter().for_each(|frame| send(out, peer, frame));
                }
                self.pass_to_role(now, event, out);
            }
            Event::PeerDown(peer) => {
                self.gossip.part(peer);
                self.stamps.forget(peer);
                self.liaison.stir(now.moment);
                self.liaison.turn_from(now.moment, peer, None, &mut self.random);
                self.pass_to_role(now, event, out);
            }
            Event::JobDone(job, _) if self.proofs.owns(job) => self.proofs.written(out),
            Event::JobDone(job, result) if self.cache.owns(job) => {
                self.cache.written(now.moment, result);
                if self.storing_addresses.is_empty() && self.addresses.take_spent(self.cache.stored) {
                    self.store_addresses(None, out);
                }
            }
            Event::JobDone(job, result) if self.progress.owns(job) => self.progress.written(result),
            Event::JobDone(job, result) if self.storing_addresses.contains_key(&job) => {
                let answer = encode_call(&result.map(drop).map_err(|error| error.to_string()));
                out.extend(
                    self.storing_addresses.remove(&job).flatten().map(|call| Action::Answer(call, answer)),
                );
            }
            Event::JobDone(job, _) => {
                self.role_jobs.remove(&job);
                self.pass_to_role(now, event, out);
            }
            Event::Called { call, caller, request } => self.called(now, call, caller, request, out),
            Event::Answered(call, answer) if self.confirmations.owns(call) => {
                self.take_confirmation(now, call, answer, out)
            }
            Event::Answered(call, answer) => self.answered(now, call, answer, out),
            Event::Machine(machine) => {
                self.machine = *machine;
                self.liaison.report_now(now.moment);
            }
            Event::Stop => self.leave(now, Exit::Stopped, out),
            event => self.pass_to_role(now, event, out),
        }
    }

    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment {
        self.adopt_network(now, out);
        self.start_role_if_due(now, out);
        let role_wake =
            self.with_role(now, out, |role, cx| role.as_mut().map(|role| role.flush(cx))).flatten();
        let is_member = self.my_role == Some(NodeRole::Storage);
        self.stamps.turn_due = role_wake.filter(|_| is_member).map(|wake| wake.max(now.moment));
        if now.moment >= self.soundings.next_round() {
            self.soundings.sound(now.moment, |peer| self.gossip.is_connected(peer), &mut self.random, out);
            if self.soundings.has_news() {
                self.liaison.report_now(now.moment);
            }
        }
        self.report_if_due(now, out);
        let published = self.me.and_then(|me| self.network.map.onion_key(me));
        [
            now.moment + (self.keyring.maintain(now.running, published, &mut self.random) - now.running),
            self.liaison.flush(now.moment, self.network.version, out),
            self.soundings.next_round(),
            self.look_for_strays(now.moment, out),
            self.seek_confirmation(now.moment, out),
            self.progress.flush(now.moment, (self.me, &self.network), &self.disks, &mut self.last_job, out),
            self.gossip.flush(now.moment, &self.network, &mut self.random, out),
            self.cache.flush(now.moment, &self.network, &self.disks, &mut self.last_job, out),
        ]
        .into_iter()
        .fold(role_wake.unwrap_or(NEVER), Moment::min)
    }

    fn report(&self, now: Now) -> RoleReport {
        let mut report = self.role_report(now);
        report.metrics.extend([
            ("map_version".to_owned(), self.network.version),
            ("directory_silent_seconds".to_owned(), self.liaison.silence(now.moment).as_secs()),
        ]);
        report
    }
}

/// Fails unless the node was admitted in `role`. Its settings may have been edited since.
pub fn expect_role(cx: &Context<'_>, role: NodeRole) -> io::Result<()> {
    expect_role_in(cx.network, cx.me, role)
}

/// As [`expect_role`], before the node starts, by the map that is cached on `disk`. It passes if there is none.
pub fn expect_cached_role(
    disk: &(dyn Disk + 'static),
    genesis: &Genesis,
    key: PublicKey,
    role: NodeRole,
) -> io::Result<()> {
    let Some(network) = cache::read(disk, genesis) else { return Ok(()) };
    network.node_with(key).map_or(Ok(()), |node| expect_role_in(&network, node, role))
}

fn expect_role_in(network: &Network, node: NodeId, role: NodeRole) -> io::Result<()> {
    match network.roster.nodes[&node].role {
        admitted if admitted == role => Ok(()),
        admitted => Err(io::Error::new(
            io::ErrorKind::InvalidInput,
            format!("{node} is a {admitted} node for good, but its settings say {role}"),
        )),
    }
}

const NEVER: Moment = Moment(u64::MAX);

fn send(out: &mut Vec<Action>, to: NodeId, control: &Control) {
    out.push(Action::Send(to, Channel::Live, control.frame()));
}
