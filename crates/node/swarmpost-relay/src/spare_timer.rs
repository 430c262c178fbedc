//! Learns how long a first reply takes beyond the middle, so that a spare route leaves as soon as it is likely needed.

use std::time::Duration;

const SAMPLES: usize = 256;
const RELEARN_EVERY: usize = 16;

const MARGIN: Duration = Duration::from_millis(15);
/// Short enough that the spare leaves before the worker gives up and sends again.
const UNTRAINED: Duration = Duration::from_millis(300);

/// Size is all that a guard knows of a request. It tells reads, which skip a round of replication, from sends and parts.
const CLASS_BYTES_MAX: [usize; 2] = [256, 9 * 1024];

#[derive(Default)]
pub struct SpareTimer([Class; CLASS_BYTES_MAX.len() + 1]);

#[derive(Default)]
struct Class {
    recent: Vec<Duration>,
    seen: usize,
    learned: Option<Duration>,
}

impl SpareTimer {
    pub fn wait(&self, payload_bytes: usize) -> Duration {
        self.0[class_of(payload_bytes)].learned.unwrap_or(UNTRAINED)
    }

    pub fn observe(&mut self, payload_bytes: usize, took: Duration) {
        let class = &mut self.0[class_of(payload_bytes)];
        match class.recent.get_mut(class.seen % SAMPLES) {
            Some(oldest) => *oldest = took,
            None => class.recent.push(took),
        }
        class.seen += 1;
        if class.seen.is_multiple_of(RELEARN_EVERY) {
            let mut sorted = class.recent.clone();
            sorted.sort_unstable();
            // About the 99th percentile of ordinary waits, but a few replies held up by an election cannot move it.
            let (median, high) = (sorted[sorted.len() / 2], sorted[sorted.len() * 9 / 10]);
            class.learned = Some(high + (high - median) + MARGIN);
        }
    }
}

fn class_of(payload_bytes: usize) -> usize {
    CLASS_BYTES_MAX.partition_point(|&max| max < payload_bytes)
}
