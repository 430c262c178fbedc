//! The arithmetic of a link: when each packet arrives, if it does.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use tokio::time::Instant;

use crate::limits::{BURST_PACKETS, Flow, Policer, Throttle};
use crate::{LinkSpec, Span, TcpModel};

/// One way over a link.
#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// Toward the guard.
    Up,
    /// Toward the worker.
    Down,
}

impl Direction {
    pub(crate) fn reversed(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
        }
    }
}

/// Both directions of one worker's link.
#[derive(Debug)]
pub struct Shaper {
    spec: LinkSpec,
    rtt: f64,
    /// In seconds.
    queue: f64,
    lanes: [Lane; 2],
    random: Random,
    bursts: Option<Spells>,
    outages: Option<Spells>,
    /// What the rates are multiplied by, and until when.
    rate_factor: (f64, Instant),
    /// The longest that a packet may wait for its turn, if the queue is that shallow.
    pub wait_max: Option<Duration>,
}

#[derive(Debug)]
struct Lane {
    /// The packets that have not wholly left, each with the time at which it will have.
    queue: VecDeque<(Instant, usize)>,
    queued_bytes: usize,
    last_arrival: Instant,
    carried_bytes: u64,
    carried_packets: u64,
    is_dark: bool,
    /// What is left of a run of losses.
    losing: u32,
    policer: Policer,
    udp_policer: Policer,
    udp_throttle: Throttle,
    last_udp_arrival: Instant,
}

impl Lane {
    fn count(&mut self, bytes: usize) {
        self.carried_bytes += bytes as u64;
        self.carried_packets += 1;
    }
}

/// Something that comes and goes.
#[derive(Debug)]
struct Spells {
    calm: Span,
    length: Span,
    is_on: bool,
    until: Instant,
    /// Its own, so that the schedule does not depend on the traffic.
    random: Random,
}

impl Spells {
    fn new(calm: Span, length: Span, random: &mut Random, now: Instant) -> Self {
        // The first calm is cut short at random, or a whole class would fade in the same instant.
        let until = after(now, calm.draw(random) * random.random::<f64>());
        Self { calm, length, is_on: false, until, random: random.fork() }
    }

    fn is_on(&mut self, now: Instant) -> bool {
        while self.until <= now {
            let next = if self.is_on { self.calm } else { self.length };
            (self.is_on, self.until) = (!self.is_on, after(self.until, next.draw(&mut self.random)));
        }
        self.is_on
    }
}

impl Shaper {
    pub fn new(spec: LinkSpec, mut random: Random, now: Instant) -> Self {
        let lane = || Lane {
            queue: VecDeque::new(),
            queued_bytes: 0,
            last_arrival: now,
            carried_bytes: 0,
            carried_packets: 0,
            is_dark: false,
            losing: 0,
            policer: Policer::default(),
            udp_policer: Policer::default(),
            udp_throttle: Throttle::default(),
            last_udp_arrival: now,
        };
        let rtt = spec.rtt.draw(&mut random);
        let bursts =
            spec.loss_bursts.map(|bursts| Spells::new(bursts.every, bursts.length, &mut random, now));
        let outages =
            spec.outages.map(|outages| Spells::new(outages.every, outages.length, &mut random, now));
        Self {
            spec,
            rtt,
            queue: spec.queue.map_or(rtt, |queue| queue.draw(&mut random)),
            lanes: [lane(), lane()],
            random,
            bursts,
            outages,
            rate_factor: (1.0, now),
            wait_max: None,
        }
    }

    pub fn rtt(&self) -> f64 {
        self.rtt
    }

    pub fn mtu(&self) -> usize {
        self.spec.mtu()
    }

    pub fn tcp(&self) -> TcpModel {
        self.spec.tcp
    }

    /// Packets already on their way keep their times, and later ones do not pass them.
    pub fn set_spec(&mut self, spec: LinkSpec, now: Instant) {
        let changed = Self::new(spec, self.random.fork(), now);
        self.lanes = std::mem::replace(self, changed).lanes;
    }

    pub fn set_dark(&mut self, direction: Direction, is_dark: bool) {
        self.lanes[direction as usize].is_dark = is_dark;
    }

    /// The bytes that have used the link, up and down, lost ones included.
    pub fn carried_bytes(&self) -> [u64; 2] {
        [self.lanes[0].carried_bytes, self.lanes[1].carried_bytes]
    }

    /// The same in packets.
    pub fn carried_packets(&self) -> [u64; 2] {
        [self.lanes[0].carried_packets, self.lanes[1].carried_packets]
    }

    /// Offers a packet of `bytes`, headers included. Returns its arrival, or `None` if it is dropped or lost.
    pub fn offer_in(
        &mut self,
        flow: &Flow,
        direction: Direction,
        bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let mut arrival = match flow.is_udp && self.spec.udp_kbit > 0.0 {
            true => self.offer_throttled(direction, bytes, now),
            false => self.offer(direction, bytes, now),
        }?;
        if self.spec.reorder.high > 0.0 {
            arrival = after(arrival, self.spec.reorder.draw(&mut self.random) * self.random.random::<f64>());
        }
        let bytes_max = if flow.is_udp { self.spec.udp_flow_bytes } else { self.spec.tcp_flow_bytes };
        flow.passes(bytes, bytes_max).then_some(arrival)
    }

    fn offer_throttled(&mut self, direction: Direction, bytes: usize, now: Instant) -> Option<Instant> {
        let (lane, rate) = (&mut self.lanes[direction as usize], self.spec.udp_kbit * 125.0);
        let departure = match self.spec.udp_policed {
            true => lane.udp_policer.passes(bytes, rate, self.spec.mtu(), now).then_some(now),
            false => lane.udp_throttle.departure(bytes, rate, now),
        };
        let Some(departure) = departure else {
            lane.count(bytes);
            return None;
        };
        let arrival = self.offer(direction, bytes, now)? + (departure - now);
        let lane = &mut self.lanes[direction as usize];
        lane.last_udp_arrival = lane.last_udp_arrival.max(arrival);
        Some(lane.last_udp_arrival)
    }

    fn offer(&mut self, direction: Direction, bytes: usize, now: Instant) -> Option<Instant> {
        if !self.has_room(direction, bytes, now) {
            return None;
        }
        let arrival = self.carry(direction, bytes, now)?;
        let is_on = |spells: &mut Option<Spells>| spells.as_mut().is_some_and(|spells| spells.is_on(now));
        let lane = &mut self.lanes[direction as usize];
        let run = self.spec.loss_run.max(1);
        let loss = match self.spec.loss_bursts {
            _ if lane.is_dark || bytes > self.spec.mtu() || is_on(&mut self.outages) => 1.0,
            Some(bursts) if is_on(&mut self.bursts) => bursts.loss,
            _ => self.spec.loss / f64::from(run),
        };
        if lane.losing == 0 && self.random.random_bool(loss) {
            lane.losing = run;
        }
        let is_lost = lane.losing > 0;
        lane.losing -= u32::from(is_lost);
        (!is_lost).then_some(arrival)
    }

    /// Whether the queue, which holds one round trip's worth unless it is told otherwise, can take `bytes` more.
    pub fn has_room(&mut self, direction: Direction, bytes: usize, now: Instant) -> bool {
        let rate = self.bytes_per_second(direction);
        let lane = &mut self.lanes[direction as usize];
        while let Some((_, sent)) = lane.queue.pop_front_if(|(departure, _)| *departure <= now) {
            lane.queued_bytes -= sent;
        }
        if let Some((wait, (departure, _))) = self.wait_max.zip(lane.queue.back()) {
            return *departure <= now + wait;
        }
        rate == 0.0
            || lane.queue.len() < BURST_PACKETS
            || (lane.queued_bytes + bytes) as f64 <= rate * self.queue
    }

    /// When the packet at the front of the queue will have left.
    pub fn next_departure(&self, direction: Direction) -> Option<Instant> {
        self.lanes[direction as usize].queue.front().map(|&(departure, _)| departure)
    }

    /// Queues a packet, and returns when it would arrive. What a policer drops has still been paid for.
    fn carry(&mut self, direction: Direction, bytes: usize, now: Instant) -> Option<Instant> {
        self.change_rate(now);
        let rate = self.bytes_per_second(direction) * self.rate_factor.0;
        let lane = &mut self.lanes[direction as usize];
        lane.count(bytes);
        let mut departure = now;
        if rate > 0.0 && self.spec.queue.is_some_and(|queue| queue.high == 0.0) {
            lane.policer.passes(bytes, rate, self.spec.mtu(), now).then_some(())?;
        } else if rate > 0.0 {
            departure = after(lane.queue.back().map_or(now, |&(last, _)| last.max(now)), bytes as f64 / rate);
            lane.queue.push_back((departure, bytes));
            lane.queued_bytes += bytes;
        }
        let jitter = self.spec.jitter.draw(&mut self.random) * self.random.random::<f64>();
        lane.last_arrival = lane.last_arrival.max(after(departure, self.rtt / 2.0 + jitter));
        Some(lane.last_arrival)
    }

    fn bytes_per_second(&self, direction: Direction) -> f64 {
        [self.spec.up_kbit, self.spec.down_kbit][direction as usize] * 125.0
    }

    fn change_rate(&mut self, now: Instant) {
        if let Some(changes) = self.spec.rate_changes
            && self.rate_factor.1 <= now
        {
            let factor = self.random.random_range(changes.low..=changes.high);
            self.rate_factor = (factor, after(now, changes.every.draw(&mut self.random)));
        }
    }
}

fn after(instant: Instant, seconds: f64) -> Instant {
    instant + Duration::from_secs_f64(seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shaper(table: &str) -> (Shaper, Instant) {
        let now = Instant::now();
        (Shaper::new(toml::from_str(table).unwrap(), Random::seed_from_u64(1), now), now)
    }

    #[test]
    fn a_packet_arrives_after_its_time_on_the_wire_and_half_a_round_trip() {
        let (mut link, now) = shaper("rtt = '500ms'\nup_kbit = 8\ndown_kbit = 80");
        assert_eq!(link.offer(Direction::Up, 1000, now), Some(after(now, 1.25)));
        assert_eq!(link.offer(Direction::Up, 1000, now), Some(after(now, 2.25)));
        assert_eq!(link.offer(Direction::Down, 1000, now), Some(after(now, 0.35)));
    }

    #[test]
    fn the_queue_holds_a_round_trip_of_bytes_or_eight_packets() {
        for (table, held) in [("rtt = '1s'\nup_kbit = 160", 20), ("rtt = '1s'\nup_kbit = 8", 8)] {
            let (mut link, now) = shaper(table);
            assert_eq!((0..100).filter_map(|_| link.offer(Direction::Up, 1000, now)).count(), held);
            assert_eq!(link.carried_bytes(), [held as u64 * 1000, 0]);
        }
    }

    #[test]
    fn a_queue_has_its_stated_length_and_one_without_any_is_a_policer() {
        let (mut link, now) = shaper("rtt = '1s'\nup_kbit = 160\nqueue = '10s'");
        assert_eq!((0..900).filter_map(|_| link.offer(Direction::Up, 1000, now)).count(), 200);
        let (mut link, now) = shaper("rtt = '1s'\nup_kbit = 120\nqueue = '0s'");
        let mut burst =
            |at| Vec::from_iter((0..50).filter_map(|_| link.offer(Direction::Up, 1500, after(now, at))));
        assert_eq!(burst(0.0), [after(now, 0.5); 8]);
        assert_eq!([burst(0.3).len(), burst(60.0).len()], [3, 8]);
        assert_eq!(link.carried_bytes(), [150 * 1500, 0]);
    }

    #[test]
    fn udp_alone_is_throttled_by_a_queue_of_eight_packets() {
        let (mut link, now) = shaper("udp_kbit = 32");
        let mut burst = |flow: Flow| {
            Vec::from_iter((0..50).filter_map(|_| link.offer_in(&flow, Direction::Down, 1000, now)))
        };
        assert_eq!(burst(Flow::new(true)), Vec::from_iter((1..=8).map(|n| after(now, f64::from(n) / 4.0))));
        assert_eq!(burst(Flow::new(false)), [now; 50]);
    }

    #[test]
    fn each_flow_goes_silent_after_its_bytes_both_ways_together() {
        let (mut link, now) = shaper("udp_flow_bytes = 10000\ntcp_flow_bytes = 4000");
        for (is_udp, packets) in [(true, 10), (false, 4), (true, 10)] {
            let (flow, ways) = (Flow::new(is_udp), [Direction::Up, Direction::Down].repeat(20));
            assert_eq!(
                ways.into_iter().filter_map(|way| link.offer_in(&flow, way, 1000, now)).count(),
                packets
            );
        }
    }

    #[test]
    fn reordered_packets_pass_each_other_within_the_stated_time() {
        let ((mut link, now), flow) = (shaper("reorder = '100ms'"), Flow::new(false));
        let arrivals = Vec::from_iter((0..99).filter_map(|_| link.offer_in(&flow, Direction::Up, 99, now)));
        assert!(
            arrivals.len() == 99 && !arrivals.is_sorted() && arrivals.iter().all(|at| *at < after(now, 0.1))
        );
    }

    #[test]
    fn a_lost_packet_still_uses_the_link() {
        let (mut link, now) = shaper("up_kbit = 8\nloss = 1.0");
        assert_eq!(link.offer(Direction::Up, 1000, now), None);
        assert_eq!(link.carry(Direction::Up, 1000, now), Some(after(now, 2.0)));
    }

    #[test]
    fn an_outage_drops_every_packet_and_counts_its_bytes() {
        let (mut link, now) = shaper("outages = { every = '8s', for = '2s' }");
        let fates =
            (0..10_000).map(|tick| link.offer(Direction::Down, 100, after(now, f64::from(tick) / 100.0)));
        assert!((1990..=2010).contains(&fates.filter(Option::is_none).count()));
        assert_eq!(link.carried_bytes(), [0, 1_000_000]);
    }

    #[test]
    fn a_packet_past_the_mtu_vanishes() {
        for (table, mtu) in [("mtu = 1280", 1280), ("", 1500)] {
            let (mut link, now) = shaper(table);
            assert_eq!([mtu, mtu + 1].map(|bytes| link.offer(Direction::Up, bytes, now)), [Some(now), None]);
        }
    }

    #[test]
    fn bursts_lose_packets_in_runs_and_jitter_keeps_their_order() {
        let (mut link, now) =
            shaper("jitter = '50ms'\nloss_bursts = { every = '9s', for = '1s', loss = 1.0 }");
        let fates: Vec<_> = (0..10_000)
            .map(|tick| link.offer(Direction::Up, 100, after(now, f64::from(tick) / 100.0)))
            .collect();
        assert!((990..=1010).contains(&fates.iter().filter(|fate| fate.is_none()).count()));
        assert!(fates.chunk_by(|a, b| a.is_none() == b.is_none()).count() <= 21);
        assert!(fates.iter().flatten().is_sorted());
    }
}
