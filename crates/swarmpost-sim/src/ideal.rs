//! An idealised slow and lossy link, for the few tests whose limits the real transport does not meet yet.
//!
//! All of a worker's connections share it, in the real transport's order of streams. A lost packet takes its time on
//! the link again, and delays its frame by a round trip. There is no congestion control.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::NodeId;
use swarmpost_map::Duty;
use swarmpost_wire::link::{LinkId, Onion, PULSE_GAP, StreamId};

use crate::{Profile, Traffic, Worker, World};

const PACKET_BYTES: usize = 1360;
const HEADER_BYTES: usize = 60;
/// Frames up to this size go before all others.
const SMALL_BYTES: usize = 2048;
const KEEP_ALIVE_GAP: Duration = Duration::from_secs(90);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const SEND_IDLE_TIMEOUT: Duration = Duration::from_hours(2);
/// When a handshake's first packet is sent, in seconds. It is given up at the last.
const HANDSHAKE_TRIES: [u64; 5] = [0, 1, 3, 7, 12];
const HANDSHAKE_PACKETS: i32 = 4;
const PROBE_BYTES: u64 = 54;
const KNOCK_BYTES: u64 = 71;

type Arrive = Box<dyn FnOnce(&mut World)>;
type OnionFilter = Box<dyn FnMut(NodeId, &Onion) -> bool>;

pub(crate) struct Ideal {
    pub profile: Profile,
    pub traffic: Traffic,
    pub bulk: BTreeSet<(LinkId, StreamId)>,
    /// Streams that have not ended, for which the guard sends pulses.
    pub open: BTreeSet<(LinkId, StreamId)>,
    pub keeps_onion: Option<OnionFilter>,
    /// Whether the transport says what it has received, as a browser's does not.
    pub has_statistics: bool,
    pub is_dark: bool,
    /// Down, then up.
    directions: [Direction; 2],
    /// When each link last brought a packet, and how many bytes it has brought.
    heard: BTreeMap<LinkId, (Duration, u64)>,
}

#[derive(Default)]
struct Direction {
    frames: Vec<Frame>,
    is_sending: bool,
    /// When each stream's last frame arrives.
    arrivals: BTreeMap<(LinkId, Option<StreamId>), Duration>,
}

struct Frame {
    link: LinkId,
    stream: Option<StreamId>,
    class: u8,
    bytes_left: usize,
    not_before: Duration,
    arrive: Arrive,
}

impl World {
    /// Has [`World::set_profile`] use this model, and not the real transport.
    pub fn idealise_links(&mut self) {
        self.links.are_ideal = true;
    }

    pub(crate) fn set_ideal_profile(&mut self, worker: Worker, profile: Profile) {
        let new = || Ideal {
            profile,
            traffic: Traffic::default(),
            bulk: BTreeSet::new(),
            open: BTreeSet::new(),
            keeps_onion: None,
            has_statistics: true,
            is_dark: false,
            directions: Default::default(),
            heard: BTreeMap::new(),
        };
        self.devices[worker.0].ideal.get_or_insert_with(new).profile = profile;
    }

    pub(crate) fn ideal(&mut self, worker: Worker) -> &mut Ideal {
        self.devices[worker.0].ideal.as_mut().expect("the worker has been given a profile")
    }

    /// Runs a handshake, and tells `done` whether it succeeded.
    pub(crate) fn radio_dial(
        &mut self,
        worker: Worker,
        guard: NodeId,
        done: impl FnOnce(&mut Self, bool) + 'static,
    ) {
        self.ideal(worker).traffic.attempts += 1;
        self.try_handshake(worker, guard, 0, Box::new(done));
    }

    #[expect(clippy::type_complexity, reason = "it is one callback")]
    fn try_handshake(
        &mut self,
        worker: Worker,
        guard: NodeId,
        number: usize,
        done: Box<dyn FnOnce(&mut Self, bool)>,
    ) {
        let Some(next) = HANDSHAKE_TRIES.get(number + 1) else { return done(self, false) };
        let Profile { rtt, loss, .. } = self.ideal(worker).profile;
        if !self.ideal(worker).is_dark
            && self.is_awake(guard)
            && self.random.random_bool((1.0 - loss).powi(HANDSHAKE_PACKETS))
        {
            return self.after(rtt, move |world| done(world, true));
        }
        let wait = Duration::from_secs(next - HANDSHAKE_TRIES[number]);
        self.after(wait, move |world| world.try_handshake(worker, guard, number + 1, done));
    }

    /// Whether a knock and its answer get through.
    pub(crate) fn radio_knock(&mut self, worker: Worker) -> bool {
        let radio = self.ideal(worker);
        radio.traffic.up_bytes += KNOCK_BYTES;
        let (is_dark, loss) = (radio.is_dark, radio.profile.loss);
        !is_dark && self.random.random_bool((1.0 - loss).powi(2))
    }

    /// Runs `echo` when a probe has been there and back, unless it is lost.
    pub(crate) fn radio_probe(
        &mut self,
        worker: Worker,
        link: LinkId,
        echo: impl FnOnce(&mut Self) + 'static,
    ) {
        let radio = self.ideal(worker);
        radio.traffic.up_bytes += PROBE_BYTES;
        let Profile { rtt, loss, .. } = radio.profile;
        if self.is_clear(worker, link) && self.random.random_bool((1.0 - loss).powi(2)) {
            self.after(rtt, move |world| {
                if !world.ideal(worker).is_dark {
                    world.ideal(worker).traffic.down_bytes += PROBE_BYTES;
                    world.hear(worker, link, 0);
                    echo(world);
                }
            });
        }
    }

    /// Sends a link's pulses and keep-alives, and times it out.
    pub(crate) fn keep_alive(&mut self, worker: Worker, link: LinkId, duty: Duty) {
        let (now, is_clear) = (self.elapsed, self.is_clear(worker, link));
        let radio = self.ideal(worker);
        let (heard_at, _) = *radio.heard.entry(link).or_insert((now, 0));
        let (loss, is_open) = (radio.profile.loss, radio.open.iter().any(|open| open.0 == link));
        let is_due = is_open || duty == Duty::Read && now - heard_at >= KEEP_ALIVE_GAP;
        if is_clear && is_due && !self.random.random_bool(loss) {
            self.hear(worker, link, 0);
        }
        if now - heard_at >= if duty == Duty::Read { IDLE_TIMEOUT } else { SEND_IDLE_TIMEOUT } {
            self.break_link(link);
        } else if self.guard_of(link).is_some() {
            self.after(PULSE_GAP, move |world| world.keep_alive(worker, link, duty));
        }
    }

    fn hear(&mut self, worker: Worker, link: LinkId, bytes: u64) {
        let now = self.elapsed;
        self.ideal(worker).heard.entry(link).and_modify(|heard| *heard = (now, heard.1 + bytes));
    }

    /// How long a link has been silent, and how many bytes it has brought.
    pub(crate) fn radio_health(&self, worker: Worker, link: LinkId) -> Option<(Duration, u64)> {
        let (heard_at, bytes) = self.devices[worker.0].ideal.as_ref()?.heard.get(&link)?;
        Some((self.elapsed - *heard_at, *bytes))
    }

    /// Queues a frame, and runs `arrive` when all of it has crossed.
    pub(crate) fn radio_send(
        &mut self,
        worker: Worker,
        link: LinkId,
        (up, stream): (bool, Option<StreamId>),
        bytes: usize,
        arrive: Arrive,
    ) {
        let radio = self.ideal(worker);
        let class = match stream {
            _ if bytes <= SMALL_BYTES => 0,
            Some(stream) if radio.bulk.contains(&(link, stream)) => 3,
            Some(_) => 1,
            None => 2,
        };
        let direction = &mut radio.directions[usize::from(up)];
        let ahead = direction.frames.iter().filter(|frame| (frame.link, frame.stream) == (link, stream));
        let class = ahead.map(|frame| frame.class).fold(class, u8::max);
        direction.frames.push(Frame {
            link,
            stream,
            class,
            bytes_left: bytes,
            not_before: Duration::ZERO,
            arrive,
        });
        if !std::mem::replace(&mut direction.is_sending, true) {
            self.send_packet(worker, up);
        }
    }

    /// Drops what is queued in one direction for a stream that has been given up.
    pub(crate) fn withdraw(&mut self, worker: Worker, link: LinkId, up: bool, stream: StreamId) {
        self.ideal(worker).open.remove(&(link, stream));
        let frames = &mut self.ideal(worker).directions[usize::from(up)].frames;
        frames.retain(|frame| (frame.link, frame.stream) != (link, Some(stream)));
    }

    fn is_clear(&self, worker: Worker, link: LinkId) -> bool {
        let is_dark = self.devices[worker.0].ideal.as_ref().is_some_and(|radio| radio.is_dark);
        !is_dark && self.guard_of(link).is_some_and(|guard| self.is_awake(guard))
    }

    fn send_packet(&mut self, worker: Worker, up: bool) {
        let mut direction = std::mem::take(&mut self.ideal(worker).directions[usize::from(up)]);
        let (now, Profile { rtt, up_kbit, down_kbit, loss }) = (self.elapsed, self.ideal(worker).profile);
        direction.frames.retain(|frame| self.guard_of(frame.link).is_some());
        let clear =
            direction.frames.iter().enumerate().filter(|(_, frame)| self.is_clear(worker, frame.link));
        let next = clear.min_by_key(|(_, frame)| (frame.class, frame.stream)).map(|(place, _)| place);
        let mut busy_for = rtt;
        if let Some(place) = next {
            let frame = &mut direction.frames[place];
            let (link, payload) = (frame.link, frame.bytes_left.min(PACKET_BYTES));
            let bytes = (payload + HEADER_BYTES) as u64;
            busy_for = Duration::from_micros(bytes * 8000 / u64::from(if up { up_kbit } else { down_kbit }));
            let traffic = &mut self.ideal(worker).traffic;
            *(if up { &mut traffic.up_bytes } else { &mut traffic.down_bytes }) += bytes;
            if self.random.random_bool(loss) {
                frame.not_before = now + busy_for + rtt.mul_f64(1.65);
            } else {
                // A packet going up is heard of by its acknowledgment.
                let (delay, brought) = if up { (rtt, 0) } else { (rtt / 2, bytes) };
                self.after(busy_for + delay, move |world| world.hear(worker, link, brought));
                frame.bytes_left -= payload;
                if frame.bytes_left == 0 {
                    let Frame { stream, not_before, arrive, .. } = direction.frames.remove(place);
                    direction.arrivals.retain(|_, at| *at >= now);
                    // Nothing overtakes the hello, or an earlier frame of its own stream.
                    let before =
                        [(link, stream), (link, None)].map(|lane| direction.arrivals.get(&lane).copied());
                    let at = before
                        .into_iter()
                        .flatten()
                        .fold(not_before.max(now + busy_for + rtt / 2), Duration::max);
                    direction.arrivals.insert((link, stream), at);
                    self.after(at - now, arrive);
                }
            }
        }
        direction.is_sending = next.is_some() || !direction.frames.is_empty();
        if direction.is_sending {
            self.after(busy_for, move |world| world.send_packet(worker, up));
        }
        self.ideal(worker).directions[usize::from(up)] = direction;
    }
}
