//! How fast work that can wait may use a disk, judged only by how long the disk takes.
//!
//! Nodes that share a disk know nothing of each other, but they all wait in its queue. So a step that takes long shows that
//! somebody's fsync is waiting too. The work then takes smaller steps and, if the smallest is still late, rests between them.
//! The figures are compared in `journal/decisions/storage/shared-disks.md`.

use std::time::Duration;

/// The size of the next step of one kind of work, and the rest before it.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    rule: Rule,
    step_bytes: u64,
    rest: Duration,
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
}

const BULK: Rule = Rule {
    bytes_min: 256 << 10,
    bytes_max: 32 << 20,
    allowed: Duration::from_millis(50),
    rest_factor: 4,
    rest_max: Duration::from_secs(1),
};

impl Pace {
    /// For copies and the index's tables. An fsync waits about 50 ms behind them.
    pub const BULK: Self = Self::new(BULK);
    /// For deleting expired mail, where a byte costs far less.
    pub const DELETING: Self = Self::new(Rule { bytes_min: 16 << 20, bytes_max: 1 << 30, ..BULK });
    /// For the scrub, which gives way to all else. Ten of them take about a fifth of a cheap disk.
    pub const SCRUB: Self = Self::new(Rule {
        bytes_min: 128 << 10,
        bytes_max: 256 << 10,
        allowed: Duration::from_millis(5),
        rest_factor: 32,
        rest_max: Duration::from_secs(4),
    });

    const fn new(rule: Rule) -> Self {
        Self { rule, step_bytes: rule.bytes_min, rest: Duration::ZERO }
    }

    /// How much the work may have the disk do at one time.
    pub fn step_bytes(&self) -> u64 {
        self.step_bytes
    }

    /// About how much the work gets through in `time`.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.step_bytes as f64 * time.div_duration_f64(self.rule.allowed + self.rest)) as u64
    }

    /// Notes that a step of `bytes` has ended, and returns how long to rest. `took` includes its wait in the disk's queue.
    pub fn note_step(&mut self, bytes: u64, took: Duration) -> Duration {
        let Rule { bytes_min, bytes_max, allowed, rest_factor, rest_max } = self.rule;
        let fitting = (bytes as f64 * allowed.div_duration_f64(took)) as u64;
        let (least, most) =
            if took <= allowed { (self.step_bytes, 2 * self.step_bytes) } else { (0, self.step_bytes) };
        self.step_bytes = fitting.clamp(least, most).clamp(bytes_min, bytes_max);
        let smallest_step = took.mul_f64(bytes_min as f64 / bytes.max(bytes_min) as f64);
        self.rest = (smallest_step.saturating_sub(allowed) * rest_factor).min(rest_max);
        self.rest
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
