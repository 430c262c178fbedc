//! Traffic among simulated workers, with what each node saw and what really happened.

use std::{fmt, ops::Range, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::{Moment, NodeId, SwarmId};
use swarmpost_client::{Event, Message, Receive};
use swarmpost_map::NodeRole;
use swarmpost_sim::{Layout, Profile, Sighting, Worker, World};

const WORKERS: usize = 60;
pub const POLL_GAP: Duration = Duration::from_secs(30);
pub const MARK_BYTES: usize = 5000;
/// One message in this many is a mark.
const MARK_EVERY: usize = 25;
const OUTAGE: Duration = Duration::from_secs(40);

#[derive(Clone, Copy)]
pub struct Conditions {
    pub is_heavy: bool,
    pub polls: bool,
    /// Relays die, half the workers first connect during the trial, and at the end a swarm is down.
    pub has_faults: bool,
}

impl Conditions {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..8).map(|bits| Self { has_faults: bits & 1 > 0, polls: bits & 2 > 0, is_heavy: bits & 4 > 0 })
    }
}

impl fmt::Display for Conditions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let traffic = if self.is_heavy { "heavy" } else { "light" };
        let receive = if self.polls { "polls" } else { "push" };
        write!(f, "{traffic}, {receive}{}", if self.has_faults { ", faults" } else { "" })
    }
}

/// One message.
pub struct Letter {
    pub at: Duration,
    pub from: Worker,
    pub to: Worker,
    pub is_mark: bool,
}

/// A request as its member sees it, but timed as it left the worker.
pub struct Request {
    pub at: Duration,
    pub member: NodeId,
    pub from: Worker,
    /// Whether it is a read, signed by its mailbox's owner.
    pub is_signed: bool,
}

pub struct Trial {
    pub conditions: Conditions,
    pub relays: Vec<NodeId>,
    /// Each with the swarm that holds their mailbox.
    pub workers: Vec<(Worker, SwarmId)>,
    pub members: Vec<(NodeId, SwarmId)>,
    pub letters: Vec<Letter>,
    pub sightings: Vec<Sighting>,
    pub requests: Vec<Request>,
    pub outage: Option<(SwarmId, Range<Duration>)>,
}

impl Trial {
    pub fn run(conditions: Conditions, messages: usize, seed: u64) -> Self {
        let mut world = World::new(seed, layout());
        world.watch_relays();
        let workers = Vec::from_iter((0..WORKERS).map(|number| add_worker(&mut world, conditions, number)));
        let letters = exchange_mail(&mut world, conditions, &workers, messages);

        let map = world.network().map.clone();
        let swarm_of = |worker| map.placement(map.shard_of(&world.address(worker).mailbox())).swarm;
        let workers = Vec::from_iter(workers.into_iter().map(|worker| (worker, swarm_of(worker))));
        let members =
            map.swarms.iter().flat_map(|(&swarm, members)| members.iter().map(move |&node| (node, swarm)));
        let members = Vec::from_iter(members);
        let requests = requests(&world, &workers);
        let outage = conditions.has_faults.then(|| {
            let (swarm, start) = (workers[0].1, world.time());
            members.iter().filter(|member| member.1 == swarm).for_each(|member| world.kill(member.0));
            world.run(OUTAGE);
            (swarm, start..world.time())
        });
        let (relays, sightings) = (world.nodes(NodeRole::Relay), world.sightings().to_vec());
        Self { conditions, relays, workers, members, letters, sightings, requests, outage }
    }
}

pub fn layout() -> Layout {
    let node_delay = Duration::from_millis(10)..Duration::from_millis(80);
    Layout { relays: 9, storage: 15, shards: 6, node_delay, segment_bytes: 1 << 20, ..Layout::default() }
}

fn add_worker(world: &mut World, conditions: Conditions, number: usize) -> Worker {
    let worker = world.add_worker();
    world.set_profile(worker, Profile::MOBILE);
    world.set_receive(worker, if conditions.polls { Receive::Poll(POLL_GAP) } else { Receive::Push });
    world.set_online(worker, !conditions.has_faults || number.is_multiple_of(2));
    // Pollers must not keep step.
    world.run(POLL_GAP / WORKERS as u32);
    worker
}

/// Writers and recipients are drawn independently. A quarter of the writers wake with their message, as `sync` does.
fn exchange_mail(
    world: &mut World,
    conditions: Conditions,
    workers: &[Worker],
    messages: usize,
) -> Vec<Letter> {
    let mean_gap = Duration::from_millis(if conditions.is_heavy { 100 } else { 2000 });
    let mut letters = Vec::new();
    for number in 0..messages {
        let [&from, &to] =
            workers.iter().collect::<Vec<_>>().sample_array(world.random()).expect("there are workers");
        if world.random().random_bool(0.25) {
            world.set_online(from, false);
            world.run(Duration::from_millis(10));
        }
        let is_mark = number.is_multiple_of(MARK_EVERY);
        let mut data = vec![0; if is_mark { MARK_BYTES } else { world.random().random_range(40..3000) }];
        world.random().fill(&mut data[..]);
        world.queue(from, world.address(to), Message::file("a", data));
        world.set_online(from, true);
        letters.push(Letter { at: world.time(), from, to, is_mark });
        if conditions.has_faults && number.is_multiple_of(messages.div_ceil(10)) {
            let relay = *world.nodes(NodeRole::Relay).choose(world.random()).expect("there are relays");
            world.kill(relay);
            world.after(Duration::from_secs(8), move |world| world.start(relay));
        }
        let gap = mean_gap.mul_f64(-(1.0 - world.random().random::<f64>()).ln());
        world.run(gap);
    }
    workers.iter().for_each(|&worker| world.set_online(worker, true));
    world.run(2 * POLL_GAP);
    letters
}

fn requests(world: &World, workers: &[(Worker, SwarmId)]) -> Vec<Request> {
    let mut requests = Vec::new();
    for &(from, _) in workers {
        for event in world.events(from) {
            if let Event::Path { mailbox, hops: [.., member], started, .. } = *event {
                let is_signed = mailbox == world.address(from).mailbox();
                requests.push(Request { at: started - Moment(0), member, from, is_signed });
            }
        }
    }
    requests.sort_by_key(|request| request.at);
    requests
}
