//! `storm`: a crowd of readers with real links and onions but no store, so that the shipped nodes are the limit.

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use rand::{RngExt, seq::IndexedRandom};
use rustix::process::Pid;
use swarmpost_base::{MailboxId, MessageId, SigningKey, system_random};
use swarmpost_history::Spread;
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_local::Plan;
use swarmpost_map::{Duty, Map, NodeRole, Pass};
use swarmpost_onion::{Hop, Path, ReplyReader};
use swarmpost_radio::{Link, LinkSpec};
use swarmpost_wire::{
    link::{Down, Hello, LinkId, Onion, StreamId},
    mail::{Fetch, Item, Op, Reply, Request},
};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, sleep_until, timeout},
};

use super::{
    bench::{Bench, Counts},
    load::Work,
    rig,
};
use crate::{link::RealSockets, lock, process};

const FILLING_LINKS: usize = 8;
const SEND_BYTES_MAX: usize = 100_000;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const LOOK_GAP: Duration = Duration::from_millis(10);
/// Time for the last acknowledgments, which are part of the cost.
const SETTLING: Duration = Duration::from_millis(300);
/// A waking reader that has heard nothing for this long dials again.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const PHASE_MAX: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many readers wake, all through one guard
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=40_000), default_value_t = 2400)]
    readers: u32,
    /// How many wake each second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), default_value_t = 2400)]
    rate: u32,
    /// Their link profile
    #[arg(long, value_parser = |name: &str| LinkSpec::profile(name).ok_or("no such profile"), default_value = "mobile")]
    link: LinkSpec,
    /// How many mailboxes hold mail
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000), default_value_t = 600)]
    mailboxes: u32,
    /// How many of them each reader reads
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=500), default_value_t = 6)]
    reads: u32,
    /// How many messages wait in each
    #[arg(long, default_value_t = 4)]
    backlog: u32,
    /// The size of a message
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=7000), default_value_t = 400)]
    bytes: u32,
    /// The readers stay, and each mailbox then gets this many more messages, one at a time
    #[arg(long, default_value_t = 0)]
    pushes: u32,
    #[command(flatten)]
    rig: rig::Arguments,
    #[command(flatten)]
    bench: Bench,
}

struct Storm {
    arguments: Arguments,
    map: Arc<Map>,
    pass: Pass,
    mailboxes: Vec<SigningKey>,
    message: Item,
    /// Readers whose onions are sealed.
    ready: AtomicU64,
    start: OnceLock<Instant>,
    pushed_at: Mutex<Instant>,
    /// One for each reader that has caught up, or has had the last push.
    waits: Mutex<Vec<f64>>,
    asked_again: AtomicU64,
    failure: OnceLock<String>,
    is_over: watch::Sender<bool>,
}

/// A link to a guard, and the requests that are open on it.
struct Line {
    link: GuardLink,
    events: mpsc::Receiver<(LinkId, GuardEvent)>,
    streams_total: u64,
    open: BTreeMap<StreamId, (usize, ReplyReader)>,
}

/// Returns whether every reader got exactly what its mailboxes held.
pub async fn main(arguments: Arguments) -> Result<bool> {
    ensure!(arguments.reads <= arguments.mailboxes, "a reader cannot read more mailboxes than there are");
    let mut rig = arguments.rig.start(&arguments.bench, &Plan::new(*Plan::NODES.start())).await?;
    let map = rig.map().await?;
    let mut relays = |duty, most| -> Result<Vec<Pid>> {
        map.relays_with(duty).take(most).map(|(relay, _)| rig.process(relay)).collect()
    };
    let (guard, middles) = (relays(Duty::Read, 1)?, relays(Duty::Middle, usize::MAX)?);
    let roles = [("guard", guard), ("middle", middles), ("member", rig.processes(NodeRole::Storage)?)];
    let storm = Arc::new(Storm {
        mailboxes: (0..arguments.mailboxes).map(|_| SigningKey::generate(&mut system_random())).collect(),
        message: Work::sends_of(arguments.bytes as usize)?.items().last().context("no head")?.clone(),
        pass: rig.network.invite().pass,
        arguments,
        map,
        ready: 0.into(),
        start: OnceLock::new(),
        pushed_at: Mutex::new(Instant::now()),
        waits: Mutex::default(),
        asked_again: 0.into(),
        failure: OnceLock::new(),
        is_over: watch::Sender::new(false),
    });
    let Arguments { readers, backlog, pushes, .. } = storm.arguments;
    storm.fill(backlog).await?;
    let shared = storm.clone();
    let running =
        storm.arguments.bench.spawn(readers as usize, move |number| shared.clone().reader(number))?;
    while storm.ready.load(Relaxed) < readers.into() && storm.failure.get().is_none() {
        sleep(LOOK_GAP).await;
    }
    sleep_until((*storm.start.get_or_init(|| Instant::now() + SETTLING)).into()).await;
    storm.measure("wake", &roles, 1, async || Ok(())).await?;
    if pushes > 0 {
        let push = async || {
            *lock(&storm.pushed_at) = Instant::now();
            storm.fill(1).await
        };
        storm.measure("push", &roles, pushes, push).await?;
    }
    storm.is_over.send_replace(true);
    running.counts().await.map(|_| true)
}

impl Storm {
    /// Does `cause` so many times, waits for every reader after each, and prints the cost for each reader and time.
    async fn measure(
        &self,
        phase: &str,
        roles: &[(&str, Vec<Pid>); 3],
        times: u32,
        cause: impl AsyncFn() -> Result<()>,
    ) -> Result<()> {
        let cpu =
            || roles.each_ref().map(|(_, pids)| pids.iter().copied().map(process::cpu_seconds).sum::<f64>());
        let (before, readers) = (cpu(), self.arguments.readers as usize);
        for time in 1..=times as usize {
            let began = Instant::now();
            cause().await?;
            while lock(&self.waits).len() < time * readers {
                self.failure.get().map_or(Ok(()), |why| bail!("a reader failed: {why}"))?;
                ensure!(
                    began.elapsed() < PHASE_MAX,
                    "only {} readers were done in time",
                    lock(&self.waits).len()
                );
                sleep(LOOK_GAP).await;
            }
            sleep(SETTLING).await;
        }
        let waits = std::mem::take(&mut *lock(&self.waits));
        let (count, waits) = (waits.len() as f64, Spread::of(waits).context("there are readers")?);
        let asked_again = self.asked_again.swap(0, Relaxed);
        print!(
            "{phase}: p50_s={:.2} p99_s={:.2} max_s={:.2} asked_again={asked_again}",
            waits.p50, waits.p99, waits.max
        );
        for (((name, pids), after), before) in roles.iter().zip(cpu()).zip(before) {
            let memory: u64 = pids.iter().copied().map(process::peak_memory_bytes).sum();
            print!(" {name}_us={:.1} {name}_mb={}", (after - before) * 1e6 / count, memory / 1_000_000);
        }
        println!();
        Ok(())
    }

    /// Adds `count` messages to every mailbox.
    async fn fill(&self, count: u32) -> Result<()> {
        let batch_max = (SEND_BYTES_MAX / self.message.body.len()).clamp(1, 16);
        let share = async |first| {
            let mut line = self.dial(&Dialer::default(), Duty::Send)?;
            for mailbox in (first..self.mailboxes.len()).step_by(FILLING_LINKS) {
                for batch in Vec::from_iter(0..count).chunks(batch_max) {
                    let item = |_| Item { id: MessageId(system_random().random()), ..self.message.clone() };
                    let send = Op::Send(batch.iter().map(item).collect());
                    line.ask(mailbox, self.seal(mailbox, send.clone())?);
                    while !matches!(
                        line.replies().await?.1.as_deref(),
                        Some([Reply::Sent { rest: None, .. }])
                    ) {
                        sleep(SETTLING).await;
                        line.ask(mailbox, self.seal(mailbox, send.clone())?);
                    }
                }
            }
            anyhow::Ok(())
        };
        let filled = try_join_all((0..FILLING_LINKS.min(self.mailboxes.len())).map(share));
        timeout(PHASE_MAX, filled).await.context("the mailboxes could not be filled")?.map(drop)
    }

    async fn reader(self: Arc<Self>, number: usize) -> Result<Counts> {
        let mut is_over = self.is_over.subscribe();
        tokio::select! {
            Err(error) = self.read(number) => drop(self.failure.set(format!("{error:#}"))),
            _ = is_over.wait_for(|is_over| *is_over) => {}
        }
        Ok(Counts::default())
    }

    /// Ends only by failing. A read that is refused or broken is asked again from its start.
    async fn read(&self, number: usize) -> Result<()> {
        let Arguments { rate, link, reads, backlog, pushes, .. } = self.arguments;
        let fetch = |mailbox| self.seal(mailbox, Op::Fetch(Fetch { follow: pushes > 0, ..Fetch::default() }));
        let chosen = rand::seq::index::sample(&mut system_random(), self.mailboxes.len(), reads as usize);
        let onions: Vec<_> = chosen.iter().map(fetch).collect::<Result<_>>()?;
        self.ready.fetch_add(1, Relaxed);
        while self.start.get().is_none() {
            sleep(SETTLING / 2).await;
        }
        let due = *self.start.wait() + Duration::from_secs(number as u64) / rate;
        sleep_until(due.into()).await;
        let link = Link::new(link, true, system_random());
        link.set_plugged(true);
        let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + number as u32);
        let dialer = Dialer::new(link.before(RealSockets(address.into())));
        let mut line = self.dial(&dialer, Duty::Read)?;
        chosen.iter().zip(onions).for_each(|(mailbox, onion)| line.ask(mailbox, onion));
        // How many messages have come from each mailbox, and how many when it last showed its end.
        let (mut got, mut ends) = (BTreeMap::<usize, u32>::new(), BTreeMap::new());
        let mut wanted = backlog;
        loop {
            let patience = if wanted == backlog { SILENCE_MAX } else { Duration::MAX };
            let (mailbox, pages) =
                match timeout(patience, line.replies()).await.unwrap_or_else(|late| bail!(late)) {
                    Ok((mailbox, Some(replies))) if replies.iter().all(|it| matches!(it, Reply::Page(_))) => {
                        (mailbox, replies)
                    }
                    failed => {
                        sleep(SETTLING).await;
                        let lost =
                            failed.as_ref().map_or_else(|_| chosen.clone().into_vec(), |it| vec![it.0]);
                        if failed.is_err() {
                            line = self.dial(&dialer, Duty::Read)?;
                        }
                        for mailbox in lost {
                            got.remove(&mailbox);
                            self.asked_again.fetch_add(1, Relaxed);
                            line.ask(mailbox, fetch(mailbox)?);
                        }
                        continue;
                    }
                };
            let got = got.entry(mailbox).or_default();
            for page in pages {
                let Reply::Page(page) = page else { continue };
                ensure!(page.after == u64::from(*got), "a page begins in the wrong place");
                ensure!(
                    page.items.iter().all(|item| item.body == self.message.body),
                    "a message has changed"
                );
                *got += page.items.len() as u32;
                ends.extend((page.end || wanted > backlog).then_some((mailbox, *got)));
            }
            if ends.len() == reads as usize && ends.values().all(|&got| got == wanted) {
                let since = if wanted == backlog { due } else { *lock(&self.pushed_at) };
                lock(&self.waits).push(since.elapsed().as_secs_f64());
                wanted += 1;
            }
        }
    }

    fn dial(&self, dialer: &Dialer, duty: Duty) -> Result<Line> {
        let (_, guard) =
            self.map.relays_with(duty).next().with_context(|| format!("the map has no {duty}"))?;
        let (heard, events) = mpsc::channel(64);
        let hello = Hello { pass: self.pass, duty, map_version: None, is_returning: false };
        let link = dialer.dial(LinkId(0), guard.contact, hello, heard);
        Ok(Line { link, events, streams_total: 0, open: BTreeMap::new() })
    }

    /// As a client does: sends aim at the leader and reads at any member, by either of two middles.
    fn seal(&self, mailbox: usize, op: Op) -> Result<(Onion, ReplyReader)> {
        let (map, key, random) = (&self.map, &self.mailboxes[mailbox], &mut system_random());
        let mailbox = MailboxId(key.public());
        let shard = map.shard_of(&mailbox);
        let member = match op {
            Op::Send(_) => Some(map.placement(shard).leader),
            _ => map.members(shard).choose(random).copied(),
        };
        let member =
            member.and_then(|it| Hop::from_map(map, it)).context("the map has no key for a member")?;
        let middles =
            Vec::from_iter(map.relays_with(Duty::Middle).filter_map(|(it, _)| Hop::from_map(map, it)));
        let paths = Vec::from_iter(middles.sample(random, 2).map(|&middle| Path { middle, member }));
        let owner = op.is_owner_only().then_some(key);
        Ok(swarmpost_onion::seal(&Request { mailbox, op }, owner, &paths, false, random)?)
    }
}

impl Line {
    fn ask(&mut self, mailbox: usize, (onion, reader): (Onion, ReplyReader)) {
        self.streams_total += 1;
        self.link.open(StreamId(self.streams_total), onion);
        self.open.insert(StreamId(self.streams_total), (mailbox, reader));
    }

    /// The next replies for one mailbox, or `None` if its request has failed on the way.
    async fn replies(&mut self) -> Result<(usize, Option<Vec<Reply>>)> {
        loop {
            let (stream, down) = match self.events.recv().await.context("a link has ended")?.1 {
                GuardEvent::Down(stream, down) => (stream, down),
                GuardEvent::Closed(error) => return Err(error).context("a link has ended"),
                _ => continue,
            };
            let (mailbox, reader) = self.open.get_mut(&stream).context("a reply came unasked")?;
            let replies = match down {
                Down::Spare | Down::Taken { .. } | Down::Delayed => continue,
                Down::Broken(_) => None,
                Down::Reply { route, sealed, .. } => reader.read(route, &sealed).ok(),
            };
            if replies.as_ref().is_none_or(|replies| !replies.is_empty()) {
                return Ok((*mailbox, replies));
            }
        }
    }
}
