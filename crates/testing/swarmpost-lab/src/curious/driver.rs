//! A courier carries workers' files, and guesses for whom mail was waiting.
//!
//! It has it easy: half of them have a backlog and the others nothing, and it carries one file at a time on a quiet network.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use swarmpost_client::requests as ask;
use swarmpost_client::{Message, Receive};
use swarmpost_sim::{Trip, World};

use super::score::Score;

const BACKLOG: usize = 100;
const TEXT: &str = "meet at the clinic";
const LOOK_GAP: Duration = Duration::from_millis(1);

pub struct Driver {
    /// By the better of the sizes of a worker's two files.
    pub sizes: Score,
    /// By how long a file takes to carry.
    pub times: Score,
    /// By what the file brings, which only the worker's device knows.
    pub device: Score,
    /// How many files show a mailbox or a text.
    pub exposed: usize,
}

impl Driver {
    pub fn run(workers: usize, seed: u64) -> Self {
        let mut world = World::for_groups(seed);
        let [writer, driver] = [(); 2].map(|()| world.add_worker());
        let mut truth = Vec::from_iter((0..workers).map(|place| place % 2 == 0));
        truth.shuffle(world.random());
        let (mut signs, mut exposed) = ([const { Vec::new() }; 4], 0);
        for &has_mail in &truth {
            let worker = world.add_worker();
            world.set_receive(worker, Receive::Manual);
            world.sync(&[worker]);
            world.set_online(worker, false);
            let [own, other] = [worker, writer].map(|one| world.address(one).0);
            let write = |world: &mut World, from, to| {
                world
                    .command(from, |tx| tx.post(&to, Message::text(TEXT), None))
                    .expect("the outbox takes it");
            };
            write(&mut world, worker, other);
            let packed =
                world.request(worker, ask::CourierPack { mebibytes: Some(2) }).expect("it packs").file;
            (0..if has_mail { BACKLOG } else { 0 }).for_each(|_| write(&mut world, writer, own));
            world.sync(&[writer]);
            world.run(Duration::from_secs(20));

            let (began, mut trip) =
                (world.time(), Trip::begin(&mut world, driver, std::slice::from_ref(&packed), Vec::new()));
            while !trip.run(&mut world, Duration::ZERO) {
                world.run(LOOK_GAP);
            }
            let (took, file) = (world.time() - began, Bytes::from(trip.end(&mut world).remove(0)));
            let shows = |file: &[u8]| {
                [&own.0[..], &other.0, TEXT.as_bytes()]
                    .iter()
                    .any(|it| file.windows(it.len()).any(|run| run == *it))
            };
            exposed += usize::from(shows(&packed)) + usize::from(shows(&file));
            let (bytes, opened) =
                (file.len(), world.request(worker, ask::CourierOpen { file }).expect("it opens"));
            let seen = [packed.len() as u64, bytes as u64, took.as_micros() as u64, opened.received];
            signs.iter_mut().zip(seen).for_each(|(sign, seen)| sign.push(seen));
        }
        let [packed, carried, times, device] = signs.map(|sign| by_median(&sign, &truth));
        Self { sizes: Score::best([packed, carried]), times, device, exposed }
    }
}

/// Takes the upper half for those with mail, or the lower if that does better.
fn by_median(sign: &[u64], truth: &[bool]) -> Score {
    let mut places = Vec::from_iter(0..sign.len());
    places.sort_by_key(|place| sign[*place]);
    Score::best([true, false].map(|upper| {
        let guesses =
            places.iter().enumerate().map(|(rank, place)| (*place, (rank >= sign.len() / 2) == upper));
        Score::of(&Vec::from_iter(guesses), truth)
    }))
}

#[test]
fn a_couriers_files_show_no_mailbox_or_text_and_their_sizes_not_who_has_mail() {
    let Driver { sizes, device, exposed, .. } = Driver::run(24, 1);
    assert!(device.beats_chance(), "{device}");
    assert!(!sizes.beats_chance(), "{sizes}");
    assert_eq!(exposed, 0);
}
