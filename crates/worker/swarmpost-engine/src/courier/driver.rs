//! The courier's side: sending other workers' onions by its own guards, and writing down the replies unopened.
//!
//! Each route works once. So they are offered one at a time, until a reply has the size that the file names.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use swarmpost_base::Moment;
use swarmpost_base::limits::REPLY_FRAME_BYTES_MAX;
use swarmpost_mail::Tx;
use swarmpost_mail::courier::Stage;
use swarmpost_map::Duty;
use swarmpost_wire::courier::{CARRIED_ROUTES_MAX, SETTLED_BYTES};
use swarmpost_wire::link::{Onion, Priority, StreamId};

use super::files::{CarriedFile, PackedFile, PackedOnion, Piece};
use crate::network::Network;
use crate::requests::{News, Report};
use crate::retry::Failure;

/// A cut link spends a route of each onion that is open. So no more are than keep the link full: this many bytes, and
/// what it carries in a few round trips.
const OPEN_BYTES_MIN: u64 = 256 * 1024;
const ROUND_TRIPS_OPEN: f64 = 4.0;
const OPEN_MAX: usize = 64;
/// Nothing more is asked while so much waits to be written.
const UNWRITTEN_BYTES_MAX: usize = 32 << 20;
/// The seconds before each route. The first go at once, since another courier may have spent them. The later wait for
/// a swarm to mend.
const ROUTE_WAITS: [u64; CARRIED_ROUTES_MAX] = [0, 0, 0, 1, 2, 4, 8, 12, 0, 0, 2, 8, 0, 0, 2, 8];
/// A try gives an onion up before these routes, so that an outage leaves some for when it is over.
const RESERVES: [u8; 2] = [8, 12];

/// Bytes to append to one of a trip's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    /// Which, in the order in which they were loaded.
    pub file: u32,
    /// The bytes.
    pub bytes: Bytes,
}

/// How far a trip has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carrying {
    /// What has come since the last call.
    pub pieces: Vec<Written>,
    /// The bytes that have gone and come, with those of earlier tries and of onions that were given up.
    pub done_bytes: u64,
    /// What that will come to.
    pub total_bytes: u64,
    /// Rises with any progress, even a route that fails.
    pub steps: u64,
    /// For each file, how many onions have been given up.
    pub unanswered: Vec<u32>,
    /// Whether that was all.
    pub is_done: bool,
}

#[derive(Default)]
pub(crate) struct Driver {
    trip: Option<u32>,
    /// Whether all files are loaded, and it has been asked to carry them.
    is_started: bool,
    /// The files that have no map yet.
    unmapped: Vec<u32>,
    /// By stage.
    waiting: BTreeMap<Stage, VecDeque<Job>>,
    /// Those that have failed, and are to go again.
    resting: Vec<(Moment, Job)>,
    open: BTreeMap<StreamId, Job>,
    pieces: Vec<Written>,
    unanswered: Vec<u32>,
    done_bytes: u64,
    total_bytes: u64,
    pub steps: u64,
}

struct Job {
    file: u32,
    place: u32,
    onion: PackedOnion,
    route: u8,
    frames: Vec<Bytes>,
    /// The route and frames of its longest reply that was cut. Mail comes first in those, so they are of use.
    longest: (u8, Vec<Bytes>),
    is_late: bool,
}

impl Job {
    fn bytes(&self) -> u64 {
        self.onion.payload.len() as u64 + u64::from(self.onion.reply_bytes)
    }

    fn received(&self) -> u64 {
        bytes_of(&self.frames)
    }

    fn has_route(&self) -> bool {
        usize::from(self.route) < self.onion.routes.len()
    }
}

impl Driver {
    pub(crate) fn trip(&self) -> Option<u32> {
        self.trip
    }

    pub(super) fn load(&mut self, trip: u32, packed: PackedFile, carried: Option<CarriedFile>) -> u64 {
        let file = self.unanswered.len() as u32;
        (self.trip, self.is_started) = (Some(trip), false);
        self.unanswered.push(0);
        let done = carried.as_ref().map_or(&[][..], |carried| &carried.pieces[..carried.intact_pieces]);
        if carried.is_none() {
            self.write(file, &Piece::Name(packed.name));
        }
        self.unmapped.extend((!done.iter().any(|piece| matches!(piece, Piece::Map(_)))).then_some(file));
        for (place, onion) in (0..).zip(packed.onions) {
            let (route, is_answered) = earlier_tries(done, place, &onion);
            let job = Job {
                file,
                place,
                onion,
                route,
                frames: Vec::new(),
                longest: (0, Vec::new()),
                is_late: false,
            };
            self.total_bytes += job.bytes();
            if is_answered || !job.has_route() {
                self.done_bytes += job.bytes();
                self.unanswered[file as usize] += u32::from(!is_answered);
            } else {
                self.waiting.entry(job.onion.stage).or_default().push_back(job);
            }
        }
        carried.map_or(0, |carried| carried.intact_bytes as u64)
    }

    /// Whether a report would let it go on.
    pub(super) fn has_news(&self) -> bool {
        !self.is_started || !self.pieces.is_empty()
    }

    pub(super) fn report(&mut self, network: &mut Network, now: Moment) -> Carrying {
        if !std::mem::replace(&mut self.is_started, true) {
            // A member that sees one worker's reads together could guess whose groups those are.
            self.waiting.values_mut().for_each(|jobs| jobs.make_contiguous().shuffle(network.random()));
            network.hurry();
            if !self.unmapped.is_empty() {
                network.ask_for_whole_map(now);
            }
        }
        Carrying {
            pieces: std::mem::take(&mut self.pieces),
            done_bytes: self.done_bytes
                + self.open.values().map(|job| job.received().min(job.bytes())).sum::<u64>(),
            total_bytes: self.total_bytes,
            steps: self.steps,
            unanswered: self.unanswered.clone(),
            is_done: self.unmapped.is_empty() && self.stage().is_none(),
        }
    }

    pub(super) fn close(self, network: &mut Network) {
        self.open.into_keys().for_each(|stream| network.close(stream));
    }

    /// Forgets requests that the network has given up already.
    pub(crate) fn forget(&mut self, now: Moment) {
        let open = std::mem::take(&mut self.open).into_values();
        open.for_each(|job| self.fail(now, job, &Failure::LinkLost));
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.resting.iter().map(|(at, _)| *at)
    }

    /// The earliest that has work left.
    fn stage(&self) -> Option<Stage> {
        let waiting = self.waiting.iter().find(|(_, jobs)| !jobs.is_empty()).map(|(stage, _)| *stage);
        let begun = self.open.values().chain(self.resting.iter().map(|(_, job)| job));
        begun.map(|job| job.onion.stage).chain(waiting).min()
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) {
        if !self.is_started {
            return;
        }
        if let Some(map) = network.whole_map().filter(|_| !self.unmapped.is_empty()) {
            std::mem::take(&mut self.unmapped)
                .into_iter()
                .for_each(|file| self.write(file, &Piece::Map(map.clone())));
        }
        for (_, job) in self.resting.extract_if(.., |(at, _)| *at <= now) {
            self.waiting.entry(job.onion.stage).or_default().push_front(job);
        }
        let Some(stage) = self.stage() else { return };
        let (duty, rate) = if stage == Stage::Reads {
            (Duty::Read, network.rates().down)
        } else {
            (Duty::Send, network.rates().up)
        };
        let in_round_trip = rate.unwrap_or(0) as f64 * network.least_rtt(duty).as_secs_f64();
        let room = OPEN_BYTES_MIN + (ROUND_TRIPS_OPEN * in_round_trip) as u64;
        let is_written =
            self.pieces.iter().map(|piece| piece.bytes.len()).sum::<usize>() < UNWRITTEN_BYTES_MAX;
        while is_written
            && self.has_room(room)
            && let Some(jobs) = self.waiting.get_mut(&stage)
            && let Some(Job { onion, route, .. }) = jobs.front()
        {
            // All of one priority, so that the guard ends the oldest first and a cut wastes little.
            let routes = vec![onion.routes[usize::from(*route)].clone()];
            let onion =
                Onion { priority: Priority::Part, twice: false, routes, payload: onion.payload.clone() };
            let Some(stream) = network.pass_on(now, duty, onion, tx.identity().mailbox()) else { return };
            self.open.extend(jobs.pop_front().map(|job| (stream, job)));
        }
    }

    /// The oldest does not count, so that the next is always ready to follow it.
    fn has_room(&self, room: u64) -> bool {
        let timely = self.open.values().filter(|job| !job.is_late);
        let left = Vec::from_iter(timely.map(|job| job.bytes().saturating_sub(job.received())));
        self.open.len() < OPEN_MAX && (left.len() < 2 || left.iter().sum::<u64>() < room)
    }

    pub(crate) fn hear(&mut self, network: &mut Network, now: Moment, report: Report) {
        let Some(job) = self.open.get_mut(&report.stream) else { return };
        self.steps += 1;
        let failure = match report.news {
            // A middle's receipt, or word that this route has failed.
            News::Frame(frame) if frame.len() < least_frame_bytes(job) => return,
            News::Frame(frame) => {
                network.note_carried(now, if report.is_read { Duty::Read } else { Duty::Send }, frame.len());
                job.is_late = false;
                job.frames.push(frame);
                if job.received() < job.onion.reply_bytes.into() {
                    return;
                }
                None
            }
            News::Late => return job.is_late = true,
            News::Ended { failure } => Some(failure),
            _ => return,
        };
        network.close(report.stream);
        let Some(mut job) = self.open.remove(&report.stream) else { return };
        match failure {
            Some(failure) => {
                // A link that comes and goes is no progress.
                self.steps -= u64::from(failure == Failure::LinkLost);
                self.fail(now, job, &failure)
            }
            None => {
                job.longest = (job.route, std::mem::take(&mut job.frames));
                self.end(job);
            }
        }
    }

    fn fail(&mut self, now: Moment, mut job: Job, failure: &Failure) {
        let frames = std::mem::take(&mut job.frames);
        let unspent_after = match failure {
            Failure::GuardBusy(wait) => Some(*wait),
            Failure::LinkLost if frames.is_empty() => Some(Duration::ZERO),
            _ => None,
        };
        if frames.len() > job.longest.1.len() {
            job.longest = (job.route, frames);
        }
        (job.route, job.is_late) = (job.route + u8::from(unspent_after.is_none()), false);
        if !job.has_route() || unspent_after.is_none() && RESERVES.contains(&job.route) {
            self.unanswered[job.file as usize] += 1;
            self.write(job.file, &Piece::Spent { onion: job.place, routes: job.route });
            return self.end(job);
        }
        let wait = match failure {
            Failure::LinkLost => Duration::ZERO,
            _ => unspent_after.unwrap_or(Duration::from_secs(ROUTE_WAITS[usize::from(job.route)])),
        };
        self.resting.push((now + wait, job));
    }

    fn end(&mut self, job: Job) {
        self.done_bytes += job.bytes();
        let (route, frames) = job.longest;
        if !frames.is_empty() {
            self.write(job.file, &Piece::Answer { onion: job.place, route, frames });
        }
    }

    fn write(&mut self, file: u32, piece: &Piece) {
        self.steps += 1;
        self.pieces.push(Written { file, bytes: piece.to_bytes().into() });
    }
}

/// How many routes of the onion at a `place` a carried file has given up, and whether it has a whole answer.
fn earlier_tries(pieces: &[Piece], place: u32, packed: &PackedOnion) -> (u8, bool) {
    let (mut spent, mut is_answered) = (0, false);
    for piece in pieces {
        match piece {
            Piece::Spent { onion, routes } if *onion == place => spent = *routes,
            Piece::Answer { onion, frames, .. } if *onion == place => {
                is_answered |= bytes_of(frames) >= packed.reply_bytes.into()
            }
            _ => {}
        }
    }
    (spent, is_answered)
}

fn bytes_of(frames: &[Bytes]) -> u64 {
    frames.iter().map(|frame| frame.len() as u64).sum()
}

fn least_frame_bytes(job: &Job) -> usize {
    if job.onion.stage == Stage::Reads { REPLY_FRAME_BYTES_MAX } else { SETTLED_BYTES }
}
