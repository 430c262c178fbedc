//! A machine, the process on it, and the driver that carries out what its service asks.

mod disk_queue;

use std::collections::BTreeMap;
use std::{io, mem, net::SocketAddr, rc::Rc, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng};
use swarmpost_agent::Agent;
use swarmpost_base::{Moment, NodeId, Now, Random, SigningKey, WallTime};
use swarmpost_directory::Directory;
use swarmpost_disk::MemoryDisk;
use swarmpost_map::{Contact, Network, NodeCard, NodeRole};
use swarmpost_member::{Member, MemoryIndex};
use swarmpost_relay::Relay;
use swarmpost_replica::Settings;
use swarmpost_service::{Action, Context, Disks, Event, Exit, Job, JobId, Peers, Service, Stopwatch};
use swarmpost_wire::peer::{Back, PeerFrame};
use swarmpost_wire::report::RoleReport;

use self::disk_queue::DiskQueue;
use crate::{World, clones::Clones, copies::Image, copies::Witness, network::Connection};

/// How long a process takes to get round to an event, which is what makes batches.
const STEP_DELAY: Duration = Duration::from_micros(30);
/// A service that asks to be woken at once this often in a row, with nothing to handle, is spinning.
const IDLE_STEPS_MAX: u32 = 2_000;
/// How soon a supervisor starts a process that gave up.
const RESTART_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Node {
    /// Whose key it runs under. Only a clone's machine has another number.
    pub id: NodeId,
    /// What its folders may still say.
    pub former_numbers: Vec<NodeId>,
    pub key: SigningKey,
    pub card: NodeCard,
    pub keys: MemoryDisk,
    pub data: MemoryDisk,
    pub runtime: MemoryDisk,
    /// The runtime folder that it would have if it were started the other way: by hand, or as a unit.
    pub other_runtime: MemoryDisk,
    pub index: Arc<MemoryIndex>,
    /// A copy of `data`, kept until something may have been synced.
    pub image: Option<Rc<Image>>,
    /// What `data` held before each fault that lost synced bytes. A copy that a fault took away had still been made.
    pub spoiled_images: Vec<Rc<Image>>,
    /// The synced bytes in which a bit has been flipped.
    pub flips: Vec<(String, u64)>,
    /// The process, by its number of `starts`, under which files have changed. What it fsyncs may go nowhere.
    pub undermined: Option<u64>,
    pub process: Option<Process>,
    pub starts: u64,
    pub powered: bool,
    /// Retired or destroyed.
    pub gone: bool,
    /// Whether the disk has been made to fail, which excuses an exit.
    pub disk_may_fail: bool,
    pub extra_disk_delay: Duration,
    pub holds_jobs: bool,
    /// Set if its disk does one thing at a time.
    pub fsync_time: Option<Duration>,
    /// How long a turn takes if it leaves work undone, and when the last such ends.
    pub full_turn: Duration,
    pub busy_until: Duration,
    /// Whether a write may have seemed to hang.
    pub has_stalled: bool,
    pub clock_error_ms: i64,
    /// What the monotonic clock would have read when the world began.
    pub moment_origin: Moment,
    /// How long its hardware clock has wrongly said that it was suspended.
    pub supposed_sleep: Duration,
    /// Read at each of a storage node's steps.
    stopwatch: Stopwatch,
}

pub(crate) struct Process {
    logic: Logic,
    inbox: Vec<(Event, Option<Witness>)>,
    next_step: Option<Duration>,
    idle_steps: u32,
    /// The last that has been checked.
    network_version: u64,
    pub paused: bool,
    pub gives_all_clear: bool,
    pub keeps_line: bool,
    /// Whether it is started again as soon as it has stopped.
    pub restarts: bool,
    pub jobs: BTreeMap<JobId, Job>,
    pub disk_queue: DiskQueue,
    pub peers: Option<Arc<Peers>>,
    pub connections: BTreeMap<NodeId, Connection>,
}

enum Logic {
    Relay(Box<Agent<Relay>>),
    Storage(Box<Agent<Member>>),
    Directory(Box<Directory>),
}

impl Logic {
    fn service(&mut self) -> &mut dyn Service {
        match self {
            Self::Relay(agent) => &mut **agent,
            Self::Storage(agent) => &mut **agent,
            Self::Directory(directory) => &mut **directory,
        }
    }

    fn report(&self, now: Now) -> RoleReport {
        match self {
            Self::Relay(agent) => agent.report(now),
            Self::Storage(agent) => agent.report(now),
            Self::Directory(directory) => directory.report(now),
        }
    }

    fn network(&self) -> Option<&Arc<Network>> {
        match self {
            Self::Relay(agent) => Some(agent.network()),
            Self::Storage(agent) => Some(agent.network()),
            Self::Directory(_) => None,
        }
    }
}

impl Node {
    pub fn new(id: NodeId, role: NodeRole, random: &mut Random) -> Self {
        let key = SigningKey::generate(random);
        // Only a label: nothing is ever dialled.
        let contact = Contact { key: key.public(), address: SocketAddr::from(([127, 0, 0, 1], id.0 as u16)) };
        Self::with_key(id, key, NodeCard::new(role, format!("host-{id}"), contact))
    }

    pub fn with_key(id: NodeId, key: SigningKey, card: NodeCard) -> Self {
        Self {
            id,
            former_numbers: Vec::new(),
            card,
            key,
            keys: MemoryDisk::new(),
            data: MemoryDisk::new(),
            runtime: MemoryDisk::new(),
            other_runtime: MemoryDisk::new(),
            index: Arc::default(),
            image: None,
            spoiled_images: Vec::new(),
            flips: Vec::new(),
            undermined: None,
            process: None,
            starts: 0,
            powered: false,
            gone: false,
            disk_may_fail: false,
            extra_disk_delay: Duration::ZERO,
            holds_jobs: false,
            fsync_time: None,
            full_turn: Duration::ZERO,
            busy_until: Duration::ZERO,
            has_stalled: false,
            clock_error_ms: 0,
            moment_origin: Moment(0),
            supposed_sleep: Duration::ZERO,
            stopwatch: Stopwatch::default(),
        }
    }
}

impl World {
    /// Every node that has not been retired or destroyed.
    pub fn all_nodes(&self) -> Vec<NodeId> {
        (1..).map(NodeId).zip(&self.nodes).filter(|(_, node)| !node.gone).map(|(id, _)| id).collect()
    }

    /// Those of [`World::all_nodes`] that have `role`.
    pub fn nodes(&self, role: NodeRole) -> Vec<NodeId> {
        self.all_nodes().into_iter().filter(|id| self.node(*id).card.role == role).collect()
    }

    /// Whether the node has a process, paused or not.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.node(node).process.is_some()
    }

    /// What the node would report, or nothing if it is not running.
    pub fn report(&self, node: NodeId) -> RoleReport {
        self.node(node)
            .process
            .as_ref()
            .map(|process| process.logic.report(self.now(node)))
            .unwrap_or_default()
    }

    /// The network as one running relay or storage node knows it.
    pub fn network_at(&self, node: NodeId) -> Option<&Arc<Network>> {
        self.node(node).process.as_ref()?.logic.network()
    }

    /// The map that a directory node would give the operator.
    pub(crate) fn network_in_directory(&self, node: NodeId) -> Option<&Arc<Network>> {
        match &self.node(node).process.as_ref()?.logic {
            Logic::Directory(directory) => Some(directory.network()),
            _ => None,
        }
    }

    /// The disk that holds the node's logs, to look at. Use the world's own faults to break it.
    pub fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.node(node).data
    }

    /// Powers the machine and starts its process, unless that is running or the node is gone.
    pub fn start(&mut self, id: NodeId) {
        if self.is_running(id) || self.node(id).gone {
            return;
        }
        self.note(format_args!("start {id}"));
        if !mem::replace(&mut self.node_mut(id).powered, true) {
            self.node_mut(id).moment_origin = Moment(self.random.random_range(0..1 << 40));
        }
        self.node_mut(id).starts += 1;
        self.node_mut(id).stopwatch = Stopwatch::default();
        self.node_mut(id).image = None;
        match self.open_logic(id) {
            Ok(logic) => {
                self.node_mut(id).process = Some(Process {
                    logic,
                    inbox: Vec::new(),
                    next_step: None,
                    idle_steps: 0,
                    network_version: 0,
                    paused: false,
                    gives_all_clear: false,
                    keeps_line: false,
                    restarts: false,
                    jobs: BTreeMap::new(),
                    disk_queue: DiskQueue::new(),
                    peers: None,
                    connections: BTreeMap::new(),
                });
                self.schedule_step(id, Duration::ZERO);
            }
            Err(error) => self.exit(id, Exit::Failed(error.to_string())),
        }
    }

    fn open_logic(&mut self, id: NodeId) -> io::Result<Logic> {
        let random = Random::from_rng(&mut self.random);
        let (node, genesis) = (self.node(id), &self.genesis);
        let disks =
            Disks { keys: node.keys.shared(), data: node.data.shared(), runtime: node.runtime.shared() };
        let key = node.key.clone();
        Ok(match node.card.role {
            NodeRole::Relay => {
                Logic::Relay(Agent::open(key, genesis, disks, random, |cx| Ok(Relay::new(cx.random)))?.into())
            }
            NodeRole::Directory => Logic::Directory(
                Directory::open(node.key.clone(), genesis, disks, random, self.now(id))?.into(),
            ),
            NodeRole::Storage => {
                let crate::Layout { segment_bytes, reserve_bytes, jumps_kept, is_always_paced, .. } =
                    self.layout;
                let (own_disks, index) = (disks.clone(), node.index.clone());
                let build = move |cx: &mut Context<'_>| {
                    let real = Settings::new(cx.me, cx.network.map.network_id());
                    let settings = Settings {
                        jumps_kept: jumps_kept.unwrap_or(real.jumps_kept),
                        segment_bytes,
                        reserve_bytes,
                        ballast_bytes_max: reserve_bytes / 8,
                        unpaced_groups_max: if is_always_paced { 0 } else { real.unpaced_groups_max },
                        slots_min: if is_always_paced { 1 } else { real.slots_min },
                        ..real
                    };
                    Member::with_settings(settings, cx.now, cx.random, &own_disks, index)
                };
                Logic::Storage(Agent::open(key, genesis, disks, random, build)?.into())
            }
        })
    }

    pub(crate) fn node(&self, id: NodeId) -> &Node {
        match Clones::place_of(id) {
            Some(place) => &self.clones.machines[place],
            None => &self.nodes[id.0 as usize - 1],
        }
    }

    pub(crate) fn node_mut(&mut self, id: NodeId) -> &mut Node {
        match Clones::place_of(id) {
            Some(place) => &mut self.clones.machines[place],
            None => &mut self.nodes[id.0 as usize - 1],
        }
    }

    pub(crate) fn node_at(&self, contact: Contact) -> NodeId {
        NodeId(contact.address.port().into())
    }

    pub(crate) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.node_mut(id).process.as_mut()
    }

    /// Whether the node can take part in a handshake.
    pub(crate) fn is_awake(&self, id: NodeId) -> bool {
        self.node(id).process.as_ref().is_some_and(|process| !process.paused)
    }

    /// Has `happening` run after `delay`, unless the node's process has ended by then.
    pub(crate) fn after_in(
        &mut self,
        id: NodeId,
        delay: Duration,
        happening: impl FnOnce(&mut Self) + 'static,
    ) {
        let starts = self.node(id).starts;
        self.after(delay, move |world| {
            if world.node(id).starts == starts && world.is_running(id) {
                happening(world);
            }
        });
    }

    pub(crate) fn deliver(&mut self, id: NodeId, event: Event, witness: Option<Witness>) {
        self.note_held_frame(id, &event, witness.as_ref());
        let Some(mut event) = self.past_liar(id, event) else { return };
        if let Event::Peer(peer, _) | Event::PeerUp(peer) | Event::PeerDown(peer) = &mut event {
            let Some(name) = self.name_for(id, *peer) else { return };
            *peer = name;
        }
        if let Some(process) = self.process(id) {
            process.inbox.push((event, witness));
            self.schedule_step(id, STEP_DELAY);
        }
    }

    pub(crate) fn schedule_step(&mut self, id: NodeId, delay: Duration) {
        let at = self.node(id).busy_until.max(self.elapsed + delay);
        let delay = at - self.elapsed;
        if let Some(process) =
            self.process(id).filter(|process| process.next_step.is_none_or(|next| next > at))
        {
            process.next_step = Some(at);
            self.after(delay, move |world| world.step(id));
        }
    }

    fn now(&self, id: NodeId) -> Now {
        let node = self.node(id);
        let wall = WallTime(self.wall().0.saturating_add_signed(node.clock_error_ms));
        // A leap stands for time in which every process ran.
        let running =
            { node.stopwatch }.read(node.moment_origin + self.elapsed) + (self.time() - self.elapsed);
        Now { moment: node.moment_origin + self.time() + node.supposed_sleep, running, wall }
    }

    fn step(&mut self, id: NodeId) {
        let (elapsed, now) = (self.elapsed, self.now(id));
        let Some(process) = self.process(id) else { return };
        if process.next_step.take_if(|at| *at == elapsed).is_none() || process.paused {
            return;
        }
        let node = self.node_mut(id);
        if node.card.role == NodeRole::Storage {
            node.stopwatch.read(node.moment_origin + elapsed);
        }
        let Some(process) = &mut node.process else { return };
        let _span = tracing::info_span!("at", s = elapsed.as_secs_f64(), node = %id).entered();
        let (mut actions, mut witnesses) = (Vec::new(), Vec::new());
        let was_idle = process.inbox.is_empty();
        for (event, witness) in process.inbox.drain(..) {
            tracing::trace!(?event);
            process.logic.service().handle(now, event, &mut actions);
            witnesses.resize(actions.len(), witness);
        }
        let wait = process.logic.service().flush(now, &mut actions) - now.moment;
        witnesses.resize(actions.len(), None);
        process.idle_steps = if was_idle && wait.is_zero() { process.idle_steps + 1 } else { 0 };
        let spins = process.idle_steps > IDLE_STEPS_MAX;
        if let Some(network) = process.logic.network().cloned()
            && mem::replace(&mut process.network_version, network.version) != network.version
        {
            let verdict = self.maps.check(&network);
            self.check(verdict);
            if network.version > self.network.version {
                self.network = network;
            }
        }
        if spins {
            self.fail(format!("{id} spins: it keeps asking to be woken at once"));
        }
        if wait.is_zero() {
            self.node_mut(id).busy_until = elapsed + self.node(id).full_turn;
        }
        self.schedule_step(id, wait.clamp(STEP_DELAY, Duration::from_hours(1)));

        let mut exit = None;
        for (action, witness) in actions.into_iter().zip(witnesses) {
            match action {
                Action::Exit(reason) => exit = Some(reason),
                action => self.carry_out(id, action, witness),
            }
        }
        if let Some(exit) = exit {
            self.exit(id, exit);
        }
    }

    fn carry_out(&mut self, id: NodeId, action: Action, mut witness: Option<Witness>) {
        match action {
            Action::Send(to, channel, frame) => {
                let is_reply = matches!(frame, PeerFrame::Back(_, Back::Reply { .. }));
                if is_reply && self.node(id).card.role == NodeRole::Storage {
                    witness = Some(self.witness(id));
                }
                self.send_frame(id, self.machine_for(id, to), channel, frame, witness);
            }
            Action::Peers(peers) => self.set_peers(id, peers),
            Action::Link(link, action) => self.guard_acts(id, link, action, witness),
            Action::AllClear(is_given) => self.set_all_clear(id, is_given),
            Action::KeepLine => self.keep_line(id),
            Action::Job(job, work) => {
                self.process(id).map(|process| process.jobs.insert(job, work));
                self.schedule_job(id, job);
            }
            Action::Call(call, to, request) => self.node_calls(id, call, to, request),
            Action::Answer(call, answer) => self.answer_call(call, answer),
            Action::Exit(exit) => self.exit(id, exit),
        }
    }

    pub(crate) fn schedule_job(&mut self, id: NodeId, job: JobId) {
        if self.node(id).fsync_time.is_some() {
            return self.queue_job(id, job);
        }
        let slowness = self.draw(Duration::ZERO..self.node(id).extra_disk_delay);
        let delay = self.draw(self.layout.disk_delay.clone()) + slowness;
        self.after_in(id, delay, move |world| {
            if let Some(result) = world.run_job(id, job) {
                world.deliver(id, Event::JobDone(job, result), None);
            }
        });
    }

    /// Unless it is held back, or has run already.
    pub(crate) fn run_job(&mut self, id: NodeId, job: JobId) -> Option<io::Result<bytes::Bytes>> {
        let node = self.node_mut(id);
        let work = node.process.as_mut().filter(|_| !node.holds_jobs)?.jobs.remove(&job)?;
        node.image = None;
        Some(work())
    }

    fn exit(&mut self, id: NodeId, exit: Exit) {
        self.note(format_args!("{id} exits: {exit:?}"));
        let restarts = self.process(id).is_some_and(|process| process.restarts);
        self.end_process(id, true);
        match exit {
            Exit::Stopped if restarts => self.start(id),
            Exit::Stopped => {}
            Exit::Retired => self.node_mut(id).gone = true,
            Exit::Failed(_) if self.node(id).disk_may_fail => self.after(RESTART_DELAY, move |world| {
                if world.node(id).powered {
                    world.start(id);
                }
            }),
            Exit::Failed(why) => self.fail(format!("{id} gave up with a sound disk: {why}")),
        }
    }

    /// Ends the process, perhaps in the middle of a job. `closes` says whether a kernel is left to close its sockets.
    pub(crate) fn end_process(&mut self, id: NodeId, closes: bool) {
        let Some(process) = self.node_mut(id).process.take() else { return };
        for work in process.jobs.into_values() {
            if !self.node(id).holds_jobs && self.random.random_bool(0.5) {
                let steps = self.random.random_range(0..5);
                self.node(id).data.stop_after(Some(steps));
                drop(work());
                self.node(id).data.stop_after(None);
            }
        }
        self.node_mut(id).image = None;
        self.lose_connections(id, process.connections, closes);
        self.lose_links(id, closes);
        if closes {
            self.reset_calls(id);
        }
    }
}
