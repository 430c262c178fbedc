//! A swarm burns. Its send guard then guesses that each message which a worker repeats had gone to that swarm.
//!
//! The guard has it easy: each of a worker's messages has a size of its own, and nothing else is on the link.

use std::fmt;
use std::time::Duration;

use rand::seq::SliceRandom;
use swarmpost_base::{ShardId, limits::SWARM_MEMBERS_MAX};
use swarmpost_client::{Identity, Message, Receive};
use swarmpost_map::Duty;
use swarmpost_sim::{Layout, Sighted, Worker, World};

/// Enough that the decoys are only some of them.
const SWARMS: usize = 16;
const MESSAGES_EACH: usize = 8;
/// A message's size is a multiple of this, and a little more. Any other request is smaller.
const SIZE_STEP: usize = 768;
/// The share of guesses that decoys leave right.
const BOUND: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub struct Guesses {
    all: usize,
    right: usize,
}

#[derive(Default)]
pub struct Resends {
    /// The guard names every message that is repeated.
    pub every: Guesses,
    /// It names only the first that each worker repeats, or only the last.
    pub first: Guesses,
    pub last: Guesses,
    /// The swarm burns again, and it names those that are repeated both times.
    pub recurring: Guesses,
    /// How many messages the swarm had. A guard that recognises each repeat names them all.
    pub lost: usize,
}

impl Resends {
    pub fn run(messages: usize, seed: u64) -> Self {
        let layout = Layout {
            storage: SWARM_MEMBERS_MAX * SWARMS,
            shards: SWARMS as u32,
            segment_bytes: 1 << 20,
            ..Layout::default()
        };
        let (mut world, mut found) = (World::new(seed, layout), Self::default());
        let writers = Vec::from_iter((0..messages / MESSAGES_EACH).map(|_| write(&mut world)));
        let [once, twice] = [(); 2].map(|()| {
            world.burn_swarm(ShardId(0));
            world.run(Duration::from_secs(5));
            Vec::from_iter(writers.iter().map(|(worker, _)| repeats(&mut world, *worker)))
        });
        for (((_, is_lost), once), twice) in writers.iter().zip(once).zip(twice) {
            once.iter().for_each(|named| found.every.add(is_lost[*named]));
            once.first().into_iter().for_each(|named| found.first.add(is_lost[*named]));
            once.last().into_iter().for_each(|named| found.last.add(is_lost[*named]));
            once.iter()
                .filter(|named| twice.contains(named))
                .for_each(|named| found.recurring.add(is_lost[*named]));
            found.lost += is_lost.iter().filter(|is_lost| **is_lost).count();
        }
        found
    }

    /// Whether the guard saw every resend, and learned no more from them than the decoys allow.
    pub fn are_covered(&self) -> bool {
        self.every.right >= self.lost
            && ![self.every, self.first, self.last, self.recurring].iter().any(Guesses::beat_bound)
    }
}

/// A worker who has written to strangers. By size: whether each message is in the swarm that will burn.
fn write(world: &mut World) -> (Worker, [bool; MESSAGES_EACH]) {
    let (worker, map) = (world.add_worker(), world.network().map.clone());
    world.set_receive(worker, Receive::Manual);
    let people = [(); MESSAGES_EACH].map(|()| Identity::generate(world.random()).address());
    let mut letters = Vec::from_iter((1..).zip(people));
    letters.shuffle(world.random());
    for (steps, to) in letters {
        world.queue(worker, to, Message::text("x".repeat(steps * SIZE_STEP)));
    }
    visit(world, worker);
    (worker, people.map(|to| map.members(map.shard_of(&to.mailbox())) == map.members(ShardId(0))))
}

/// Which of their messages a worker's send guard sees again at their next visit, in order.
fn repeats(world: &mut World, worker: Worker) -> Vec<usize> {
    world.watch_relays();
    visit(world, worker);
    let relays = &world.network().map.relays;
    let seen = world.sightings().iter().filter(|seen| seen.what == Sighted::RequestFrom(worker));
    let sends = seen.filter(|seen| relays[&seen.relay].duty == Duty::Send && seen.bytes > SIZE_STEP);
    sends.map(|seen| (seen.bytes - 1) / SIZE_STEP - 1).collect()
}

fn visit(world: &mut World, worker: Worker) {
    world.sync(&[worker]);
    world.set_online(worker, false);
}

impl Guesses {
    fn add(&mut self, is_right: bool) {
        (self.all, self.right) = (self.all + 1, self.right + usize::from(is_right));
    }

    /// By three standard deviations.
    fn beat_bound(&self) -> bool {
        let mean = self.all as f64 * BOUND;
        self.right as f64 > mean + 3.0 * (mean * (1.0 - BOUND)).sqrt()
    }
}

impl fmt::Display for Guesses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.beat_bound() { "  above one in ten" } else { "" };
        write!(f, "{:>4} of {:<4}{verdict}", self.right, self.all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_guard_that_knows_every_repeat_is_right_one_time_in_ten() {
        let found = Resends::run(400, 1);
        println!("{}; {}; {}; {}", found.every, found.first, found.last, found.recurring);
        assert!(found.are_covered() && found.lost > 10);
        assert_eq!(found.recurring.all, found.every.all);
        assert!(found.every.all < 300, "{} are more than ten swarms' messages", found.every.all);
    }
}
