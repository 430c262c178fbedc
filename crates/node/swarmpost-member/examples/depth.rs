//! Fills one member on a real disk, and measures it at that depth. Linux only.
//!
//! ```text
//! cargo run --release -p swarmpost-member --example depth -- FOLDER MESSAGES MEAN_BYTES
//! ```
//!
//! Each run opens the member in `FOLDER`, times how soon it serves, adds `MESSAGES`, times single requests, and exits
//! without a clean stop. Run it again with 0 messages to time a restart. The member is its shards' only voter, so the
//! figures leave out replication.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, error::Error, fs, path::Path, thread};

use rand::RngExt;
use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{MailboxId, MessageId, Moment, NodeId, Now, Random, ShardId, SigningKey, WallTime};
use swarmpost_base::{padding::padded_len, system_random};
use swarmpost_disk::{MemoryDisk, RealDisk};
use swarmpost_map::{Network, OnionKey, testing::TestNetwork};
use swarmpost_member::{FjallIndex, Member};
use swarmpost_onion::{Hop, Keyring, MiddleCircuit, Path as OnionPath, ReplyReader};
use swarmpost_replica::Settings;
use swarmpost_service::{Action, Context, Disks, Event, JobId, Role};
use swarmpost_wire::mail::{Fetch, Item, ItemKind, Op, Reply, Request};
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};
use swarmpost_wire::report::Order;

const ME: NodeId = NodeId(1);
const MIDDLE: NodeId = NodeId(2);
const SHARDS: u32 = 12;
const MAILBOXES: u8 = 200;
const SEALING_THREADS: u64 = 6;
const SENDS_IN_FLIGHT: usize = 256;
const SAMPLES: usize = 2000;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, messages, mean_bytes] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: depth FOLDER MESSAGES MEAN_BYTES".into());
    };
    let (messages, mean_bytes): (u64, usize) = (messages.parse()?, mean_bytes.parse()?);
    let mut node = Node::open(Path::new(folder))?;
    let mut worker = Worker::new(node.keyring.newest());
    while !node.is_serving() {
        node.turn();
    }
    println!("serving after {:.2?}, with {}", node.started.elapsed(), memory()?);
    println!("that took {} reads of {} bytes", reads()?.0, reads()?.1);

    let (sealed, onions) = mpsc::sync_channel(SENDS_IN_FLIGHT);
    for _ in 0..SEALING_THREADS {
        let (sealed, mut worker) = (sealed.clone(), Worker::new(node.keyring.newest()));
        thread::spawn(move || {
            (0..messages / SEALING_THREADS).all(|_| sealed.send(worker.send(mean_bytes)).is_ok())
        });
    }
    drop(sealed);
    let start = Instant::now();
    for onion in onions {
        node.start(onion);
        node.drain_to(SENDS_IN_FLIGHT);
    }
    node.drain_to(0);
    println!("added {messages} messages in {:.1?}, with {}", start.elapsed(), memory()?);

    for (owners, count) in [(0..20, 50), (20..40, 2500)] {
        let before = reads()?;
        for owner in owners.clone() {
            node.start(worker.catch_up(owner, count));
            node.drain_to(0);
        }
        let (after, each) = (reads()?, owners.len() as u64);
        println!(
            "the oldest {count} heads: {} reads of {} bytes",
            (after.0 - before.0) / each,
            (after.1 - before.1) / each
        );
    }
    time("send", &mut node, || worker.send(0));
    time("fetch of ten", &mut node, || worker.fetch());
    println!("at the end, {}", memory()?);
    std::process::exit(0)
}

fn time(what: &str, node: &mut Node, mut onion: impl FnMut() -> Sealed) {
    let mut sample = || {
        let (onion, start) = (onion(), Instant::now());
        node.start(onion);
        node.drain_to(0);
        start.elapsed()
    };
    let mut waits: Vec<_> = (0..SAMPLES).map(|_| sample()).collect();
    waits.sort_unstable();
    println!("{what}: p50 {:.0?}, p99 {:.0?}", waits[SAMPLES / 2], waits[SAMPLES * 99 / 100]);
}

/// How many reads the process has made, and of how many bytes.
fn reads() -> Result<(u64, u64), Box<dyn Error>> {
    let counts = fs::read_to_string("/proc/self/io")?;
    let count =
        |name| counts.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).ok_or("no such count");
    Ok((count("syscr: ")?, count("rchar: ")?))
}

fn memory() -> Result<String, Box<dyn Error>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let lines = status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    Ok(lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "))
}

/// An onion as it leaves the middle, and what reads its replies.
type Sealed = (Forward, MiddleCircuit, ReplyReader);

/// A worker and its middle.
struct Worker {
    member: Hop,
    middle: Keyring,
    owners: Vec<SigningKey>,
    random: Random,
}

impl Worker {
    fn new(key: OnionKey) -> Self {
        let mut random = system_random();
        let middle = new_middle(&mut random);
        let owners = (0..MAILBOXES).map(|seed| SigningKey::from_seed([seed; 32])).collect();
        Self { member: Hop { node: ME, key }, middle, owners, random }
    }

    /// Most messages are short. Enough of them are three parts and a head to make up `mean_bytes`.
    fn send(&mut self, mean_bytes: usize) -> Sealed {
        let id = MessageId(self.random.random());
        let item = |kind, bytes| Item { id, kind, body: vec![7; padded_len(bytes)].into() };
        let parts = if self.random.random_range(0..3 * PART_BYTES_MAX) + 512 < mean_bytes { 3 } else { 0 };
        let items = (0..parts).map(|index| item(ItemKind::Part { index }, PART_BYTES_MAX));
        let items = items.chain([item(ItemKind::Head { parts }, 512)]).collect();
        let owner = self.random.random_range(0..self.owners.len());
        self.seal(owner, Op::Send(items))
    }

    /// Reads the oldest mail, which is never in memory once the store is deep.
    fn fetch(&mut self) -> Sealed {
        let owner = self.random.random_range(0..self.owners.len());
        self.catch_up(owner, 10)
    }

    fn catch_up(&mut self, owner: usize, count: u32) -> Sealed {
        self.seal(owner, Op::Fetch(Fetch { limit: Some(count), ..Fetch::default() }))
    }

    fn seal(&mut self, owner: usize, op: Op) -> Sealed {
        let owner = &self.owners[owner];
        let mailbox = MailboxId(owner.public());
        let request = Request { mailbox, op };
        // A middle that has seen few onions mistakes none for a replay.
        if self.random.random_ratio(1, 1000) {
            self.middle = new_middle(&mut self.random);
        }
        let path = OnionPath { middle: Hop { node: MIDDLE, key: self.middle.newest() }, member: self.member };
        let owner = request.op.is_owner_only().then_some(owner);
        let (onion, reader) =
            swarmpost_onion::seal(&request, owner, &[path], false, &mut self.random).expect("it fits");
        let peeled = self
            .middle
            .peel_middle(&onion.routes[0].header, onion.payload, &mut self.random)
            .expect("it is ours");
        (
            Forward::Open { header: peeled.header, payload: peeled.payload, is_hedge: false },
            peeled.circuit,
            reader,
        )
    }
}

fn new_middle(random: &mut Random) -> Keyring {
    Keyring::open(MemoryDisk::new().shared(), random).expect("memory takes any write")
}

/// The least driver that a member needs.
struct Node {
    member: Member,
    keyring: Keyring,
    network: Arc<Network>,
    random: Random,
    started: Instant,
    wake_at: Moment,
    last_job: JobId,
    jobs_done: (mpsc::Sender<Event>, mpsc::Receiver<Event>),
    circuits: BTreeMap<CircuitId, (MiddleCircuit, ReplyReader)>,
    last_circuit: u64,
}

impl Node {
    fn open(folder: &Path) -> Result<Self, Box<dyn Error>> {
        let (started, mut random) = (Instant::now(), system_random());
        let disks = Disks {
            keys: Arc::new(RealDisk::new(folder.join("keys"))?),
            data: Arc::new(RealDisk::new(folder.join("data"))?),
            runtime: Arc::new(RealDisk::new(folder.join("runtime"))?),
        };
        let index = Arc::new(FjallIndex::open(&folder.join("data/index"))?);
        let settings = Settings { voters_min: 1, ..Settings::new(ME, Default::default()) };
        let now = Now::new(Moment(0), WallTime(0));
        let mut node = Self {
            member: Member::with_settings(settings, now, &mut random, &disks, index)?,
            keyring: Keyring::open(disks.keys, &mut random)?,
            network: TestNetwork::new(4, 1, 1, SHARDS).network,
            random,
            started,
            wake_at: Moment(0),
            last_job: JobId(0),
            jobs_done: mpsc::channel(),
            circuits: BTreeMap::new(),
            last_circuit: 0,
        };
        node.call(Member::network_changed);
        let order = Order::Found { shards: (0..SHARDS).map(ShardId).collect(), voters: vec![ME] };
        node.call(|member, cx| member.obey(cx, order));
        Ok(node)
    }

    fn now(&self) -> Now {
        Now::new(Moment(0) + self.started.elapsed(), WallTime(0) + self.started.elapsed())
    }

    fn is_serving(&self) -> bool {
        let report = self.member.report(self.now());
        report.ready
            && report.shards.iter().filter(|shard| shard.leads_in_term.is_some()).count() == SHARDS as usize
    }

    fn start(&mut self, (open, middle, reader): Sealed) {
        self.last_circuit += 1;
        let circuit = CircuitId(self.last_circuit);
        self.circuits.insert(circuit, (middle, reader));
        self.call(|member, cx| member.handle(cx, Event::Peer(MIDDLE, PeerFrame::Forward(circuit, open))));
    }

    fn drain_to(&mut self, circuits: usize) {
        while self.circuits.len() > circuits {
            self.turn();
        }
    }

    /// Waits for a job or a timer, and flushes.
    fn turn(&mut self) {
        let mut wait = self.wake_at - self.now().moment;
        while let Ok(event) = self.jobs_done.1.recv_timeout(wait) {
            self.call(|member, cx| member.handle(cx, event));
            wait = Duration::ZERO;
        }
        self.wake_at = self.call(Member::flush);
    }

    fn call<T>(&mut self, work: impl FnOnce(&mut Member, &mut Context<'_>) -> T) -> T {
        let (now, mut out) = (self.now(), Vec::new());
        self.wake_at = now.moment;
        let Self { member, network, keyring, random, last_job, .. } = self;
        let result =
            work(member, &mut Context { now, me: ME, network, keyring, random, last_job, out: &mut out });
        keyring.maintain(now.moment, None, random);
        for action in out {
            match action {
                Action::Job(id, job) => {
                    let done = self.jobs_done.0.clone();
                    thread::spawn(move || done.send(Event::JobDone(id, job())));
                }
                Action::Send(MIDDLE, _, PeerFrame::Back(circuit, Back::Reply { sealed, last })) => {
                    let (middle, reader) = self.circuits.get_mut(&circuit).expect("the circuit is open");
                    let frame = middle.wrap(&sealed);
                    let credit = PeerFrame::Forward(circuit, Forward::Credit(frame.len() as u32));
                    if !last {
                        self.jobs_done.0.send(Event::Peer(MIDDLE, credit)).expect("the node holds both ends");
                    }
                    for reply in reader.read(0, &frame).expect("the reply is sound") {
                        assert!(
                            matches!(reply, Reply::Sent { rest: None, .. } | Reply::Page(_)),
                            "{reply:?}"
                        );
                    }
                    if last {
                        self.circuits.remove(&circuit);
                    }
                }
                Action::Send(MIDDLE, _, PeerFrame::Back(_, Back::Queued)) => {}
                // A rare onion is turned away or mistaken for a replay, and a worker would send it again.
                Action::Send(MIDDLE, _, PeerFrame::Back(circuit, Back::Reset | Back::Busy)) => {
                    drop(self.circuits.remove(&circuit))
                }
                _ => panic!("a member on its own only runs jobs and answers"),
            }
        }
        result
    }
}
