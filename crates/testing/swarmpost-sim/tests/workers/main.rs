//! Faults that field workers meet, with the real client engine. Damage to its files is tested in the client's crate.

mod all_clear;
mod catch_up;
mod cut_members;
mod dates;
mod full_links;
mod healing;
mod liars;
mod live;
mod many_losses;
mod newest;
mod outbox;
mod photos;
mod quiet_swarm;
mod reaching;
mod refills;
mod rough_links;
mod site_fire;
mod spread;
mod storms;
mod urgent;

use std::fmt::Debug;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::MessageId;
use swarmpost_client::{Event, Message, Receive, State};
use swarmpost_map::Duty;
use swarmpost_sim::{Layout, Profile, Worker, World};

use spread::{assert_spread, on_seeds};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// A network whose nodes are 20 to 160 ms apart, with segments large enough for attachments.
fn world(seed: u64, relays: usize, storage: usize) -> World {
    let node_delay = Duration::from_millis(10)..Duration::from_millis(80);
    world_of(
        seed,
        Layout { relays, storage, shards: 4, node_delay, segment_bytes: 1 << 20, ..Layout::default() },
    )
}

fn world_of(seed: u64, layout: Layout) -> World {
    World::new(swarmpost_sim::shifted(seed), layout)
}

/// A worker on a link of that nature, which has its map and both its links, and is online with push.
fn worker_on(world: &mut World, profile: Profile) -> Worker {
    let worker = world.add_worker();
    world.set_profile(worker, profile);
    world.wait_for("a first link", 3 * MINUTE, |world| {
        has_caught_up(world, worker) && world.engine(worker).link_for(Duty::Send).is_some()
    });
    worker
}

/// A worker on a quick link that only sends.
fn writer(world: &mut World) -> Worker {
    let worker = world.add_worker();
    world.set_receive(worker, Receive::Manual);
    worker
}

fn has_caught_up(world: &World, worker: Worker) -> bool {
    world.events(worker).iter().any(|event| matches!(event, Event::Page(page) if page.end))
}

fn delivered(world: &World, worker: Worker) -> Vec<MessageId> {
    let id = |event: &Event| if let Event::Delivered { id, .. } = event { Some(*id) } else { None };
    world.events(worker).iter().filter_map(id).collect()
}

/// The outcomes reported for one message, without repeats.
fn outcomes(world: &World, worker: Worker, message: MessageId) -> Vec<State> {
    let state = |event: &Event| match event {
        Event::Outcome { id, state, .. } if *id == message => Some(state.clone()),
        _ => None,
    };
    let mut states: Vec<_> = world.events(worker).iter().filter_map(state).collect();
    states.dedup();
    states
}

fn is_saved(world: &World, worker: Worker, id: MessageId) -> bool {
    outcomes(world, worker, id).contains(&State::Saved)
}

fn text(world: &mut World, from: Worker, to: Worker) -> MessageId {
    let to = world.address(to);
    world.queue(from, to, Message::text("x".repeat(200)))
}

fn file(world: &mut World, from: Worker, to: Worker, bytes: usize) -> (MessageId, Message) {
    let mut data = vec![0; bytes];
    world.random().fill(&mut data[..]);
    let (to, message) = (world.address(to), Message::file("photo.jpg", data));
    (world.queue(from, to, message.clone()), message)
}

fn await_outbox(world: &mut World, worker: Worker, limit: Duration) {
    let is_empty = |world: &World| {
        world.engine(worker).store().read(world.wall(), |tx| tx.outbox(1)).unwrap().is_empty()
    };
    wait(world, "the outbox to empty", limit, is_empty);
}

/// For a figure that depends on where random losses fall: the median of several runs must meet `limit`, and each `worst`.
#[track_caller]
fn assert_usually_within<T: PartialOrd + Debug>(runs: impl Iterator<Item = T>, limit: T, worst: T) {
    let mut runs: Vec<_> = runs.collect();
    runs.sort_by(|one, other| one.partial_cmp(other).unwrap());
    println!("{runs:?}");
    assert!(runs[runs.len() / 2] <= limit && runs[runs.len() - 1] <= worst, "{runs:?} misses its limits");
}

/// For a target that every run is to meet.
#[track_caller]
fn assert_always_within<T: PartialOrd + Debug>(runs: impl Iterator<Item = T>, target: T) {
    runs.for_each(|run| assert!(run <= target, "{run:?} misses the target of {target:?}"));
}

/// Waits for something that is costly to check, and returns how long it took, to 50 ms.
fn wait(world: &mut World, what: &str, limit: Duration, done: impl Fn(&World) -> bool) -> Duration {
    let start = world.time();
    while !done(world) {
        assert!(world.time() - start < limit, "waited {limit:?} for {what}");
        world.run(Duration::from_millis(50));
    }
    world.time() - start
}
