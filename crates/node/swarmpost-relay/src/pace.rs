//! How much a guard may have on its way to one middle. See journal/decisions/relays/overload.md.
//!
//! A middle answers a ping only after the onions before it. So a late pong measures the queue between the two, whichever of
//! them is short of CPU, and says nothing of any member. There is no limit until one is late.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_base::Moment;

/// The queue that is aimed at. It keeps a middle busy through the pauses of a crowded machine.
pub const QUEUE_TIME: Duration = Duration::from_millis(150);
/// In [`work`], as the next is. Replies also show what a middle has passed, so a calm guard sends no pings.
const WORK_PER_PING: u64 = 32;
const WINDOW_MIN: u64 = 2 * WORK_PER_PING;
/// A window that no pong has confirmed for this long is lifted.
const WINDOW_LIFE: Duration = Duration::from_secs(2);
/// So many bytes cost a middle as much as opening a header does.
const BYTES_PER_WORK: usize = 16 * 1024;

/// What an onion costs a middle, in small onions.
pub fn work(payload_bytes: usize) -> u64 {
    (1 + payload_bytes / BYTES_PER_WORK) as u64
}

#[derive(Default)]
pub struct Pace {
    /// All work sent, and how much of it the middle is known to have passed.
    sent: u64,
    passed: u64,
    pings: VecDeque<Ping>,
    /// The round trip with no queue.
    base: Option<Duration>,
    /// With when it was set.
    window: Option<(u64, Moment)>,
}

struct Ping {
    at: Moment,
    sent: u64,
    /// How much of that was on its way.
    ahead: u64,
}

impl Pace {
    /// Returns what to give [`Pace::note_reply`].
    pub fn note_onion(&mut self, work: u64) -> u64 {
        self.sent += work;
        self.sent
    }

    /// Until some window is in force, no answer could hold back less than the smallest.
    pub fn wants_ping(&self, now: Moment) -> bool {
        let unasked = self.sent - self.pings.back().map_or(0, |ping| ping.sent).max(self.passed);
        unasked >= WORK_PER_PING && (self.sent - self.passed >= WINDOW_MIN || self.window(now).is_some())
    }

    pub fn note_ping(&mut self, now: Moment) {
        self.pings.push_back(Ping { at: now, sent: self.sent, ahead: self.sent - self.passed });
    }

    /// Pings from before that onion have been answered, or never will be.
    pub fn note_reply(&mut self, sent: u64) {
        self.passed = self.passed.max(sent.min(self.sent));
        while self.pings.pop_front_if(|ping| ping.sent < self.passed).is_some() {}
    }

    /// Returns the ping's round trip.
    pub fn note_pong(&mut self, now: Moment) -> Option<Duration> {
        let ping = self.pings.pop_front()?;
        let took = now - ping.at;
        self.passed = self.passed.max(ping.sent);
        let base = self.base.map_or(took, |base| base.min(took));
        // What is late behind so little has met a path that has grown longer.
        let is_alone = ping.ahead <= 2 * WINDOW_MIN;
        self.base = Some(if is_alone { base + (took - base).min(self.aim()) / 2 } else { base });
        let fitting = (ping.ahead as f64 * self.aim().div_duration_f64(took)) as u64;
        if took > self.aim() {
            self.window = Some((fitting.max(WINDOW_MIN), now));
        } else if let Some(window) = self.window(now).filter(|window| 2 * ping.ahead >= *window) {
            // With hardly any queue, the proportion would only creep up on a long path.
            let is_clear = took - base < (self.aim() - base) / 4;
            let grown = if is_clear { 2 * ping.ahead } else { fitting.min(2 * ping.ahead) };
            self.window = Some((grown.max(window), now));
        }
        Some(took)
    }

    pub fn has_room(&self, now: Moment) -> bool {
        self.limit(now).is_none_or(|limit| self.sent - self.passed < limit)
    }

    /// About how long it will be until so much more work has left.
    pub fn wait_for(&self, now: Moment, work: u64) -> Duration {
        let excess = |window| (self.sent - self.passed + work).saturating_sub(window) as f64;
        let paced = self.window(now).map(|window| self.aim().mul_f64(excess(window) / window as f64));
        paced.unwrap_or_default().max(self.lateness(now))
    }

    fn limit(&self, now: Moment) -> Option<u64> {
        self.window(now).or((!self.lateness(now).is_zero()).then_some(WINDOW_MIN))
    }

    fn window(&self, now: Moment) -> Option<u64> {
        self.window.filter(|&(_, at)| now < at + WINDOW_LIFE).map(|(window, _)| window)
    }

    fn lateness(&self, now: Moment) -> Duration {
        self.pings.front().map_or(Duration::ZERO, |ping| (now - ping.at).saturating_sub(self.aim()))
    }

    /// The round trip that is aimed at. Its margin lets a window grow briskly on a long path too.
    fn aim(&self) -> Duration {
        self.base.unwrap_or_default() * 5 / 4 + QUEUE_TIME
    }
}
