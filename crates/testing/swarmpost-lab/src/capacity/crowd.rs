//! `crowd`: everybody reads one mailbox from one member. The lab plays the fleet's middles, so that the member is the limit.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use rand::RngExt;
use swarmpost_base::{MailboxId, MessageId, NodeId, SigningKey, codec, system_random};
use swarmpost_disk::MemoryDisk;
use swarmpost_history::Spread;
use swarmpost_local::Plan;
use swarmpost_map::{Contact, NodeRole};
use swarmpost_net::PeerLinks;
use swarmpost_onion::{Hop, Keyring, MiddleCircuit, Path, PeelError, ReplyReader};
use swarmpost_service::{Event, Peers, STALL_MAX};
use swarmpost_wire::{
    held::{Held, Slots},
    mail::{Fetch, Item, Op, Reply, Request},
    peer::{Back, Channel, CircuitId, Forward, PeerFrame},
    record::{HISTORY, Known, Record, SUMS, ShelfSum, Shelves, SignedRecord, Slot},
};
use tokio::{sync::mpsc, time::timeout_at};

use super::{bench::Bench, load::Work, rig};
use crate::process;

const SHELF: u8 = 3;
const FALSE_ALARMS_MAX: u32 = 10;
const SILENCE_MAX: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many reads are made
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000), default_value_t = 13_000)]
    reads: u32,
    /// How many each second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), default_value_t = 20_000)]
    rate: u32,
    /// Through how many middles
    #[arg(long, value_parser = clap::value_parser!(u32).range(6..=200), default_value_t = 64)]
    middles: u32,
    /// How many posts of 1,100 bytes each reader gets
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=100), default_value_t = 20)]
    posts: u32,
    /// In place of posts, each reader has an old key, and gets a record with this many slots of 300 bytes
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=400), conflicts_with = "posts")]
    slots: Option<u32>,
    #[command(flatten)]
    rig: rig::Arguments,
    #[command(flatten)]
    bench: Bench,
}

/// The far ends of all circuits to one member.
struct Middles {
    links: Vec<PeerLinks>,
    events: stream::SelectAll<stream::BoxStream<'static, Event>>,
    keyring: Keyring,
    member: Hop,
    mailbox: MailboxId,
    circuits_total: u64,
}

struct Exchange {
    circuit: CircuitId,
    opening: Forward,
    middle: MiddleCircuit,
    reader: ReplyReader,
    has_word: bool,
    replies: Vec<Reply>,
}

/// Seconds from when each request was due.
#[derive(Default)]
struct Waits {
    word: Vec<f64>,
    end: Vec<f64>,
}

/// Returns whether every reader got exactly what the mailbox held.
pub async fn main(arguments: Arguments) -> Result<bool> {
    let plan = Plan { relays_min: arguments.middles as usize, ..Plan::new(*Plan::NODES.start()) };
    let mut rig = arguments.rig.start(&arguments.bench, &plan).await?;
    process::pin_thread(&arguments.bench.cores()?.1)?;
    let (map, owner) = (rig.map().await?, SigningKey::generate(&mut system_random()));
    let mailbox = MailboxId(owner.public());
    let shard = map.shard_of(&mailbox);
    let member = map.members(shard).iter().find(|&&it| it != map.placement(shard).leader);
    let member = member.and_then(|&it| Hop::from_map(&map, it)).context("the map has no key for a member")?;
    let mut middles = Middles::replace_relays(&mut rig, member, mailbox)?;

    let post = Work::sends_of(1100)?.items().last().context("no head")?.clone();
    let (setting_up, fetch, key, wanted) = match arguments.slots {
        Some(slots) => {
            let puts = first_record(&owner, slots).upload(0, Shelves::default());
            let record = Some(Known { id: Default::default(), shelves: Shelves::ALL });
            let puts = Vec::from_iter(puts.into_iter().map(|put| Op::PutRecord(put.into())));
            (puts, Fetch { record, ..Fetch::default() }, &SigningKey::generate(&mut system_random()), slots)
        }
        None => {
            let send = |_| Op::Send(vec![Item { id: MessageId(system_random().random()), ..post.clone() }]);
            (Vec::from_iter((0..arguments.posts).map(send)), Fetch::default(), &owner, arguments.posts)
        }
    };
    for op in setting_up {
        let is_done = |it: &[Reply]| matches!(it, [Reply::RecordPut | Reply::Sent { rest: None, .. }]);
        let exchange = middles.seal(op, &owner)?;
        middles.run(vec![exchange], 1, is_done).await?;
    }
    let count = |reply: &Reply| match reply {
        Reply::Page(page) => page.items.iter().filter(|item| item.body == post.body).count(),
        Reply::Record(page) => page.slots.iter().filter(|slot| slot.shelf == SHELF).count(),
        _ => 0,
    };
    let is_whole = |replies: &[Reply]| replies.iter().map(count).sum::<usize>() == wanted as usize;
    let reads = (0..arguments.reads).map(|_| middles.seal(Op::Fetch(fetch), key)).collect::<Result<_>>()?;

    let pid = rig.process(member.node)?;
    let cpu = || -> Result<_> {
        let thread = procfs::process::Process::new(pid.as_raw_pid())?.schedstat()?.sum_exec_runtime;
        Ok([process::exact_cpu_seconds(pid), thread as f64 / 1e9])
    };
    eprintln!("reading from process {pid}");
    let before = cpu()?;
    let Waits { word, end } = middles.run(reads, arguments.rate, is_whole).await?;
    let after = cpu()?;
    let [all, thread] = [0, 1].map(|at| (after[at] - before[at]) * 1e6 / f64::from(arguments.reads));
    for (name, waits) in [("word", word), ("end", end)] {
        let waits = Spread::of(waits).context("there are readers")?;
        print!("{name}_p50_s={:.2} {name}_p99_s={:.2} ", waits.p50, waits.p99);
    }
    let memory = process::peak_memory_bytes(pid) / 1_000_000;
    println!("member_us={all:.1} its_thread_us={thread:.1} member_mb={memory}");
    Ok(true)
}

fn first_record(owner: &SigningKey, slots: u32) -> Held {
    let slot = |shelf, index, data: Vec<u8>| Slot { shelf, index, written: 1, data: data.into() };
    let mut all = Slots::default();
    (0..slots).for_each(|index| all.put(slot(SHELF, index, vec![1; 300])));
    all.put(slot(HISTORY, 0, Held::default().id().tag.to_vec()));
    for shelf in [HISTORY, SHELF] {
        all.put(slot(SUMS, shelf.into(), codec::encode(&ShelfSum { first: 0, hash: all.hash(shelf) })));
    }
    let (reader, sums) = (owner.public(), all.hash(SUMS));
    let record = Record { number: 1, reader, poster: Some(reader), sums, body: Bytes::new(), extras: vec![] };
    let record = SignedRecord::new(&MailboxId(reader), record, owner);
    Held::default().followed_by(record, Vec::from_iter(all.since(0, Shelves::ALL)))
}

impl Middles {
    /// Ends the rig's relays, and takes their keys.
    fn replace_relays(rig: &mut rig::Rig, member: Hop, mailbox: MailboxId) -> Result<Self> {
        let config = rig.network.node(member.node).config();
        let contact = Contact { key: config.key()?.public(), address: config.address };
        let (mut links, mut events) = (Vec::new(), stream::SelectAll::new());
        for me in rig.network.nodes_with(NodeRole::Relay) {
            let relay = rig.network.node(me);
            relay.kill()?;
            let (sender, mut heard) = mpsc::channel(64);
            let link = PeerLinks::new(&relay.config().key()?, relay.config().address, sender);
            let (admitted, warm) = ([(member.node, contact)].into(), vec![member.node]);
            link.set_peers(Arc::new(Peers {
                me,
                admitted,
                warm,
                watched: Vec::new(),
                stall_limit: STALL_MAX,
            }));
            links.push(link);
            events.push(stream::poll_fn(move |cx| heard.poll_recv(cx)).boxed());
        }
        let keyring = Keyring::open(MemoryDisk::new().shared(), &mut system_random())?;
        Ok(Self { links, events, keyring, member, mailbox, circuits_total: 0 })
    }

    fn seal(&mut self, op: Op, key: &SigningKey) -> Result<Exchange> {
        let path = Path { middle: Hop { node: NodeId(0), key: self.keyring.newest() }, member: self.member };
        let (request, random) = (Request { mailbox: self.mailbox, op }, &mut system_random());
        let (onion, reader) = swarmpost_onion::seal(&request, Some(key), &[path], false, random)?;
        let peeled = match self.keyring.peel_middle(&onion.routes[0].header, onion.payload, random) {
            // The filter's false alarm.
            Err(PeelError::Replayed) => return self.seal(request.op, key),
            peeled => peeled?,
        };
        let (header, payload) = (peeled.header, peeled.payload);
        let opening = match request.op.is_read() {
            true => Forward::Open { header, payload, is_hedge: false },
            false => Forward::OpenSend { header, payload },
        };
        // It chooses the middle too.
        self.circuits_total += random.random_range(1..=self.links.len() as u64);
        let (circuit, middle) = (CircuitId(self.circuits_total), peeled.circuit);
        Ok(Exchange { circuit, opening, middle, reader, has_word: false, replies: Vec::new() })
    }

    fn send(&self, circuit: CircuitId, frame: Forward) {
        let link = &self.links[circuit.0 as usize % self.links.len()];
        link.send(self.member.node, Channel::Live, &PeerFrame::Forward(circuit, frame));
    }

    /// Makes `rate` of the requests each second, and waits for all their answers.
    async fn run(
        &mut self,
        exchanges: Vec<Exchange>,
        rate: u32,
        is_right: impl Fn(&[Reply]) -> bool,
    ) -> Result<Waits> {
        let (began, mut waits, mut open) = (Instant::now(), Waits::default(), HashMap::new());
        let mut unsent =
            (0..).map(|place| began + Duration::from_secs(place) / rate).zip(exchanges).peekable();
        let mut resets = 0;
        loop {
            while let Some((due, exchange)) = unsent.next_if(|(due, _)| *due <= Instant::now()) {
                self.send(exchange.circuit, exchange.opening.clone());
                open.insert(exchange.circuit, (due, exchange));
            }
            let until = match unsent.peek() {
                Some((due, _)) => *due,
                None if open.is_empty() => return Ok(waits),
                None => Instant::now() + SILENCE_MAX,
            };
            let Ok(mut event) = timeout_at(until.into(), self.events.next()).await else {
                ensure!(unsent.peek().is_some(), "{} requests were never answered", open.len());
                continue;
            };
            while let Some(heard) = std::mem::replace(&mut event, self.events.next().now_or_never().flatten())
            {
                ensure!(!matches!(heard, Event::PeerDown(_)), "a link to the member has ended");
                let Event::Peer(_, PeerFrame::Back(circuit, back)) = heard else { continue };
                let (due, exchange) = open.get_mut(&circuit).context("a reply came unasked")?;
                let took = due.elapsed().as_secs_f64();
                waits.word.extend((!std::mem::replace(&mut exchange.has_word, true)).then_some(took));
                match back {
                    Back::Queued => {}
                    Back::Reply { sealed, last } => {
                        let frame = exchange.middle.wrap(&sealed);
                        exchange.replies.extend(exchange.reader.read(0, &frame)?);
                        if last {
                            ensure!(
                                is_right(&exchange.replies),
                                "a wrong answer: {:?}",
                                exchange.replies.last()
                            );
                            waits.end.push(took);
                            open.remove(&circuit);
                        }
                    }
                    // The member's filter has false alarms too.
                    Back::Reset if resets < FALSE_ALARMS_MAX => {
                        resets += 1;
                        open.remove(&circuit);
                    }
                    other => bail!("a request ended with {other:?}"),
                }
            }
        }
    }
}
