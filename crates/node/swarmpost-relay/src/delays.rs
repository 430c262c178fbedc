//! How late the last few peers have answered their pings. One late peer is in trouble. When many are, the fleet is crowded.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

const PEERS: usize = 16;
const LIFE: Duration = Duration::from_secs(2);
/// Fewer may have met one fault.
const LATE_PEERS_MIN: usize = 3;
/// Waits for a silent peer allow for this much.
const ORDINARY: Duration = Duration::from_millis(100);
/// Full machines also drop packets, and TCP takes several round trips over each.
const SLACK_PER_DELAY: u32 = 6;
const SLACK_MAX: Duration = Duration::from_secs(3);

/// The newest first, and one for each peer.
#[derive(Default)]
pub struct Delays(VecDeque<(NodeId, Moment, Duration)>);

impl Delays {
    pub fn note(&mut self, node: NodeId, now: Moment, delay: Duration) {
        self.0.retain(|&(other, ..)| other != node);
        self.0.push_front((node, now, delay));
        self.0.truncate(PEERS);
    }

    /// The newest, or what the slowest quarter have reached if that is more.
    pub fn high(&self, now: Moment) -> Duration {
        let delays = self.longest_first(now);
        let high = delays.get((delays.len() / 4).max(LATE_PEERS_MIN - 1));
        high.max(self.0.front().map(|(.., delay)| delay)).copied().unwrap_or_default()
    }

    /// How much longer a silence must last to mean anything. It is zero unless half of [`PEERS`] are late.
    pub fn slack(&self, now: Moment) -> Duration {
        let median = self.longest_first(now).get(PEERS / 2).copied().unwrap_or_default();
        (median.saturating_sub(ORDINARY) * SLACK_PER_DELAY).min(SLACK_MAX)
    }

    fn longest_first(&self, now: Moment) -> Vec<Duration> {
        let fresh = self.0.iter().filter(|&&(_, at, _)| now - at < LIFE);
        let mut delays = Vec::from_iter(fresh.map(|&(.., delay)| delay));
        delays.sort_unstable_by(|one, other| other.cmp(one));
        delays
    }
}
