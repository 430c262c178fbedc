//! Slow and lossy links between nodes, as TCP shows them: nothing is lost, and everything waits behind what is sent again.

use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::Random;

const SEGMENT_BYTES: usize = 1448;
/// Linux adds this to the round trip for its timer.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// Later segments and a tail probe reveal this many losses of one segment. After that, the timer doubles.
const QUICK_RETRIES: u32 = 2;
const RETRIES_MAX: u32 = 8;

/// The links between some nodes, this one among them, and the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Degradation {
    /// The nodes that it still reaches as before.
    pub side: Vec<usize>,
    /// Added to the round trip.
    pub delay: Duration,
    /// The share of packets that are lost, each way.
    pub loss: f64,
}

impl Degradation {
    /// How much later a frame arrives, on a link whose sound round trip is `rtt`.
    pub fn wait(&self, bytes: usize, rtt: Duration, random: &mut Random) -> Duration {
        let rtt = rtt + self.delay;
        let losses = |_| (0..RETRIES_MAX).take_while(|_| random.random_bool(self.loss)).count() as u32;
        let retries = (0..bytes.div_ceil(SEGMENT_BYTES).max(1)).map(losses).max().unwrap_or(0);
        let wait = |retry: u32| match retry.checked_sub(QUICK_RETRIES) {
            None => rtt + rtt / 4,
            Some(doublings) => (rtt + TIMEOUT_MARGIN) * (1 << doublings),
        };
        self.delay / 2 + (0..retries).map(wait).sum::<Duration>()
    }
}
