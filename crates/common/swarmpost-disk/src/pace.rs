//! How fast work that can wait may use a disk, judged only by how long the disk takes.
//!
//! Nodes that share a disk know nothing of each other, but they all wait in its queue. So a step that takes long shows that
//! somebody's fsync is waiting too. The work then takes smaller steps and, if the smallest is still late, rests between them.
//! A disk that is late every time, though all such work rests, is slow and not busy. Steps may then take longer.
//! The figures are compared in `journal/decisions/storage/shared-disks.md`.

use std::time::Duration;

/// A disk is slow once this many of the smallest steps in a row are late. With their rests, they outlast a storm of readers.
const LATE_STEPS_MAX: u32 = 32;
/// On a slow disk the steps start from the smallest again after this many, in case it has become quicker.
const UNCHECKED_STEPS_MAX: u32 = 32;

/// The size of the next step of one kind of work, and the rest before it.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    rule: Rule,
    step_bytes: u64,
    rest: Duration,
    /// What the smallest step takes at best, on a disk that has proved slow. Otherwise zero.
    latency: Duration,
    /// How many of the smallest steps in a row were late, and the least that one took.
    late_steps: Option<(u32, Duration)>,
    /// The steps since one was of about the smallest size.
    unchecked_steps: u32,
}

#[derive(Clone, Copy, Debug)]
struct Rule {
    bytes_min: u64,
    bytes_max: u64,
    /// A step that takes longer is late.
    allowed: Duration,
    /// The rest is this many times the lateness.
    rest_factor: u32,
    /// However slow the disk, the work goes on.
    rest_max: Duration,
    /// The most latency that it allows for.
    latency_max: Duration,
}

const BULK: Rule = Rule {
    bytes_min: 256 << 10,
    bytes_max: 32 << 20,
    allowed: Duration::from_millis(50),
    rest_factor: 4,
    rest_max: Duration::from_secs(1),
    latency_max: Duration::from_millis(500),
};

impl Pace {
    /// For writing copies and the index's tables. An fsync waits about 50 ms behind them.
    pub const BULK: Self = Self::new(BULK);
    /// For reading a copy. A step is several reads that each wait in the queue, so it overstates what an fsync waits.
    /// With longer rests, the senders on one disk leave it idle together.
    pub const SENDING: Self = Self::new(Rule { rest_factor: 2, ..BULK });
    /// For deleting expired mail, where a byte costs far less.
    pub const DELETING: Self = Self::new(Rule { bytes_min: 16 << 20, bytes_max: 1 << 30, ..BULK });
    /// For the scrub, which gives way to all else. Ten of them take about a fifth of a cheap disk.
    pub const SCRUB: Self = Self::new(Rule {
        // A step ends with the record that passes this, and must still be one read of 128 KiB.
        bytes_min: 94 << 10,
        bytes_max: 256 << 10,
        allowed: Duration::from_millis(5),
        rest_factor: 32,
        rest_max: Duration::from_secs(4),
        latency_max: Duration::ZERO,
    });

    const fn new(rule: Rule) -> Self {
        let (rest, latency) = (Duration::ZERO, Duration::ZERO);
        Self { rule, step_bytes: rule.bytes_min, rest, latency, late_steps: None, unchecked_steps: 0 }
    }

    /// A step that takes longer is late. On a slow disk, an fsync may wait about as long again as it must.
    fn allowed(&self) -> Duration {
        self.rule.allowed.max(self.latency * 9 / 4)
    }

    /// How much the work may have the disk do at one time.
    pub fn step_bytes(&self) -> u64 {
        self.step_bytes
    }

    /// About how much the work gets through in `time`, or in the time of two steps if that is longer.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.step_bytes as f64 * time.max(2 * self.allowed()).div_duration_f64(self.allowed() + self.rest))
            as u64
    }

    /// Notes that a step of `bytes` has ended, and returns how long to rest. `took` includes its wait in the disk's queue.
    pub fn note_step(&mut self, bytes: u64, took: Duration) -> Duration {
        let Rule { bytes_min, bytes_max, rest_factor, rest_max, .. } = self.rule;
        let smallest_step = took.mul_f64(bytes_min as f64 / bytes.max(bytes_min) as f64);
        self.learn_latency(took, smallest_step);
        let allowed = self.allowed();
        let fitting = (bytes as f64 * allowed.div_duration_f64(took)) as u64;
        let (least, most) =
            if took <= allowed { (self.step_bytes, 2 * self.step_bytes) } else { (0, self.step_bytes) };
        self.step_bytes = fitting.clamp(least, most).clamp(bytes_min, bytes_max);
        self.unchecked_steps = if bytes < 2 * bytes_min { 0 } else { self.unchecked_steps.saturating_add(1) };
        if allowed > self.rule.allowed && self.unchecked_steps >= UNCHECKED_STEPS_MAX {
            self.step_bytes = bytes_min;
        }
        self.rest = (smallest_step.saturating_sub(allowed) * rest_factor).min(rest_max);
        self.rest
    }

    /// Only steps that are followed by rests can raise it. Otherwise neighbours would take each other's steps for latency.
    fn learn_latency(&mut self, took: Duration, smallest_step: Duration) {
        self.latency = self.latency.min(took);
        let (count, least) = self.late_steps.unwrap_or((0, took));
        self.late_steps = (smallest_step > self.allowed()).then_some((count + 1, least.min(took)));
        if let Some((_, least)) = self.late_steps.take_if(|(count, _)| *count >= LATE_STEPS_MAX) {
            self.latency = least.min(self.rule.latency_max);
        }
    }
}

#[test]
fn steps_grow_on_a_fast_disk_and_shrink_on_a_slow_one_before_any_rest() {
    let (mut pace, ms) = (Pace::BULK, Duration::from_millis);
    let mut step = |took| {
        let rest = pace.note_step(pace.step_bytes(), took);
        (pace.step_bytes() >> 10, rest.as_millis())
    };
    let steps = [0, 5, 5, 100, 100, 100, 75, 60_000, 1].map(|took| step(ms(took)));
    assert_eq!(steps[..3], [(512, 0), (1024, 0), (2048, 0)]);
    assert_eq!(steps[3..], [(1024, 0), (512, 0), (256, 0), (256, 100), (256, 1000), (512, 0)]);
}

/// Takes `count` steps on a disk of 12 MB a second. Returns their rate in MB a second, and the last one's milliseconds.
#[cfg(test)]
fn run(pace: &mut Pace, count: u64, latency_ms: impl Fn(u64) -> u64) -> (f64, u128) {
    let (mut bytes, mut time, mut took) = (0, Duration::ZERO, Duration::ZERO);
    for step in 0..count {
        took = Duration::from_micros(1000 * latency_ms(step) + pace.step_bytes() / 12);
        bytes += pace.step_bytes();
        time += took + pace.note_step(pace.step_bytes(), took);
    }
    (bytes as f64 / 1e6 / time.as_secs_f64(), took.as_millis())
}

#[test]
fn a_slow_disk_gives_half_its_rate_and_its_steps_are_short_again_once_it_is_quick() {
    for latency in [30, 60, 200, 450] {
        let mut pace = Pace::BULK;
        let (rate, _) = run(&mut pace, 2000, |_| latency);
        assert!(rate >= 5.9, "{rate} MB/s at {latency} ms");
        assert!(run(&mut pace, 36, |_| 3).1 <= 56);
    }
}

#[test]
fn a_busy_disk_is_not_taken_for_a_slow_one() {
    let mut pace = Pace::BULK;
    let (rate, _) = run(&mut pace, 2000, |step| if step % 30 == 0 { 3 } else { 200 });
    assert!(rate < 0.4, "{rate} MB/s");
}
