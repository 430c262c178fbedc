//! A worker process: its share of a scenario's workers, each a real client behind its own link.

mod backlog;
mod courier;
mod crowding;
mod device;
mod echoes;
mod groups;
mod mime;
mod staff;
mod threads;
mod witness;
mod worker;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, Read},
    net::{IpAddr, Ipv4Addr},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, SigningKey, codec};
use swarmpost_history::{Record, Spread, record::Lateness};
use swarmpost_map::{Invite, WorkerMap};
use tokio::{task::spawn_local, time::sleep};

use crate::{
    checker::{Fact, Feed, Stage},
    corpus::Corpus,
    first_map::first_map,
    plan::{Correspondence, Mailbox},
    run::{Brief, Context},
};
pub use courier::{Courier, Depot};
use groups::Groups;
use staff::Staff;
use threads::Threads;
use witness::Witness;
use worker::Worker;

/// An acknowledged message must be visible this long after.
const VISIBLE_SECONDS: f64 = 5.0;
const DRAINS_AT_ONCE: usize = 64;
/// More than so many in a process would mostly wait for each other's pictures to be unpacked, as no real device does.
const OWN_PICTURES_WORKERS_MAX: usize = 50;

/// What a worker process reads on its standard input. It is not JSON, which may change a float's last bit.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub brief: Brief,
    pub process: usize,
    pub workers: Vec<usize>,
    /// The cores that it moves to once its clients are open.
    pub cores: Option<Vec<usize>>,
}

/// What the clients of one process have in common.
struct Site {
    context: Context,
    process: usize,
    corpus: Arc<Corpus>,
    groups: Groups,
    /// For mimes: the read keys of groups that have since put somebody out.
    next_keys: RefCell<BTreeMap<usize, SigningKey>>,
    staff: Option<Staff>,
    correspondence: Correspondence,
    threads: Threads,
    feed: Feed,
    invite: Invite,
    /// The map that every client has cached at the start.
    map: RefCell<WorkerMap>,
    map_memo: swarmpost_client::MapMemo,
    /// How late each step of the schedule was taken.
    lateness: RefCell<Vec<f64>>,
}

/// Each worker's own source address, when the network is on this machine.
pub fn loopback_address(worker: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + worker as u32)
}

pub async fn main() -> Result<()> {
    crate::process::die_with_parent()?;
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let share: Share = codec::decode(&input)?;
    let context = Context::new(share.brief)?;
    if context.plan.strikes.iter().any(crate::plan::Strike::hides_from_workers) {
        crate::unreachable::watch(context.brief.out.clone());
    }
    let (feed, invite) = (Feed::start(&context, share.process), context.genesis.invite(&context.operator));
    let owns = |worker: usize| share.workers.binary_search(&worker).is_ok();
    if share.workers.len() > OWN_PICTURES_WORKERS_MAX {
        swarmpost_pack::testing::remember_pictures();
    }
    let corpus = Corpus::load(context.brief.corpus.as_deref(), &context.plan.scenario)?
        .prepare(&context.plan.scenario)?;
    let mut correspondence = Correspondence::new(&context.plan, owns);
    let mut sends = std::mem::take(&mut correspondence.sends);
    feed.pass(Stage::Serving).await?;
    let map = first_map(&invite).await?;
    let depot = Depot::open(map.map().context("a relay gave an empty map")?.clone(), invite.pass)?;
    let people = &context.plan.population;
    let own_groups = (0..people.groups.len()).filter(|group| owns(group % people.workers.len()));
    let own_groups = Vec::from_iter(own_groups);
    groups::found(&depot, people, own_groups.iter().copied()).await?;
    feed.pass(Stage::Founded).await?;
    let read = share.workers.iter().flat_map(|&worker| &people.workers[worker].groups);
    let groups = Groups::fetch(&depot, people, read.chain(&own_groups).copied().collect()).await?;
    let staff = Staff::enrol(&depot, people, &share.workers).await?;
    let threads = Threads::new(people, &share.workers, share.cores.clone())?;
    let site = Rc::new(Site {
        context,
        process: share.process,
        corpus: corpus.into(),
        groups,
        next_keys: RefCell::default(),
        staff,
        correspondence,
        threads,
        feed,
        invite,
        map: map.into(),
        map_memo: Default::default(),
        lateness: RefCell::default(),
    });
    let (context, feed, population) = (&site.context, &site.feed, &site.context.plan.population);

    let mailboxes = share.workers.iter().copied().map(Mailbox::Worker);
    let mailboxes = Vec::from_iter(mailboxes.chain(own_groups.iter().copied().map(Mailbox::Group)));
    let member = |&worker: &usize| (population.identity(worker), &population.workers[worker].groups[..]);
    site.groups.put_lists(&depot, share.workers.iter().map(member)).await?;
    backlog::load(&site, &depot, &mailboxes).await?;
    feed.pass(Stage::Stored).await?;
    // Every process has fetched the first records by now, and those are what its workers are handed.
    site.groups.change(&depot, population, &own_groups, site.staff.as_ref().map(Staff::book)).await?;
    drop(depot);
    for (writer, post) in (0..population.groups.len()).flat_map(|group| context.plan.posts(group)) {
        sends.entry(writer).or_default().push(post);
    }
    // What the lab's own restarts did to the map is no part of any scenario.
    feed.pass(Stage::Settled).await?;
    site.map.replace(first_map(&site.invite).await?);
    let mimes = Vec::from_iter(share.workers.iter().filter(|&&worker| population.class(worker).mimes));
    if !mimes.is_empty() {
        let map = site.map.borrow().map().context("a relay gave an empty map")?.clone();
        let read = mimes.into_iter().flat_map(|&worker| &population.workers[worker].groups).copied();
        let depot = Depot::open(map, site.invite.pass)?;
        site.next_keys.replace(site.groups.next_keys(&depot, population, read.collect()).await?);
    }
    let mut open =
        |&worker: &usize| Worker::open(site.clone(), worker, sends.remove(&worker).unwrap_or_default());
    let mut workers = Vec::new();
    for worker in &share.workers {
        workers.push(open(worker)?);
        // The checker gives up on a process that it does not hear from.
        tokio::task::yield_now().await;
    }
    share.cores.iter().try_for_each(|cores| crate::process::pin_thread(cores))?;

    let zero = context.measure_from(feed.pass(Stage::Loaded).await?);
    spawn_local(tell_guards(feed.clone(), workers.iter().map(Worker::witness).collect()));
    let turn_waits = site.threads.turn_waits(context.clock, zero, zero + context.plan.duration);
    let (caught_up, flushed) = (Countdown::new(workers.len()), Countdown::new(workers.len()));
    let lives =
        workers.into_iter().map(|worker| spawn_local(worker.live(zero, caught_up.clone(), flushed.clone())));
    let lives = async { try_join_all(lives.map(|life| async { life.await? })).await };
    let stages = async {
        caught_up.reached().await;
        feed.pass(Stage::CaughtUp).await?;
        caught_up.release();
        flushed.reached().await;
        context
            .clock
            .wait_until(feed.pass(Stage::Flushed).await? + VISIBLE_SECONDS + context.clock_error() * 2.0)
            .await;
        flushed.release();
        anyhow::Ok(())
    };
    let (workers, ()) = tokio::try_join!(lives, stages)?;

    stream::iter(workers).map(Worker::drain).buffer_unordered(DRAINS_AT_ONCE).try_collect::<()>().await?;
    let afresh = stream::iter(mailboxes).map(|mailbox| device::read_afresh(&site, mailbox));
    afresh.buffer_unordered(DRAINS_AT_ONCE).try_collect::<()>().await?;
    let (p50, p99, max) =
        Spread::of(site.lateness.take()).map_or((0.0, 0.0, 0.0), |late| (late.p50, late.p99, late.max));
    feed.record(&Record::Lateness(Lateness { p50, p99, max, turn_waits: turn_waits.await? }));
    feed.pass(Stage::Finished).await.map(drop)
}

impl Site {
    fn source_address(&self, worker: usize) -> IpAddr {
        let here = self.context.brief.machines.address(self.context.brief.index);
        if here.is_loopback() { loopback_address(worker).into() } else { Ipv4Addr::UNSPECIFIED.into() }
    }
}

async fn tell_guards(feed: Feed, witnesses: Vec<Arc<Witness>>) {
    loop {
        let mut users = BTreeMap::<NodeId, u32>::new();
        witnesses
            .iter()
            .flat_map(|witness| witness.guards())
            .for_each(|guard| *users.entry(guard).or_default() += 1);
        feed.tell(Fact::Guards(users.into_iter().collect()));
        sleep(Duration::from_secs(1)).await;
    }
}

/// Lets a process wait for all its workers, and then for the other processes, before they go on.
#[derive(Clone)]
struct Countdown {
    missing: tokio::sync::watch::Sender<usize>,
    released: tokio::sync::watch::Sender<bool>,
}

impl Countdown {
    fn new(count: usize) -> Self {
        Self { missing: tokio::sync::watch::Sender::new(count), released: Default::default() }
    }

    async fn arrive_and_wait(&self) {
        self.missing.send_modify(|missing| *missing -= 1);
        let _ = self.released.subscribe().wait_for(|released| *released).await;
    }

    async fn reached(&self) {
        let _ = self.missing.subscribe().wait_for(|missing| *missing == 0).await;
    }

    fn release(&self) {
        self.released.send_replace(true);
    }
}
