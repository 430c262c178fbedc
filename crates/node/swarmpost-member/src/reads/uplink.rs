//! A bound on the replies that may be standing in the node's uplink.
//!
//! All connections share that queue, and no socket shows how long it is. Receipts wait in it too, so its readers would ask
//! other members, and be served twice. A proof of freshness crosses it, and so shows that what was written before has left.
//! See journal/decisions/storage/hot-swarms.md.

use std::time::Duration;

use swarmpost_base::{Moment, ShardId};

const LOAD_BYTES: usize = 1 << 20;
/// Enough for 80 MB a second, if a proof takes 0.1 s.
const LOADS_MAX: usize = 8;
/// Below this no proof is asked for, so a quiet member spends nothing.
const LOADS_WATCHED_MIN: usize = LOADS_MAX / 2;
/// A proof that is later still is not the replies' doing.
const LOAD_AGE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Uplink {
    /// When each full load was written, and a shard that was being read then.
    loads: Vec<(Moment, ShardId)>,
    bytes: usize,
}

impl Uplink {
    pub fn note_written(&mut self, now: Moment, shard: ShardId, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= LOAD_BYTES {
            self.bytes -= LOAD_BYTES;
            self.loads.push((now, shard));
        }
    }

    /// Forgets what has left. `is_awaited` says whether a proof of that moment or later is yet to come, and asks for it.
    pub fn review(&mut self, now: Moment, mut is_awaited: impl FnMut(Moment, ShardId) -> bool) {
        self.loads.retain(|&(written, _)| now - written < LOAD_AGE_MAX);
        if self.loads.len() >= LOADS_WATCHED_MIN {
            self.loads.retain(|&(written, shard)| is_awaited(written, shard));
        }
    }

    pub fn is_full(&self) -> bool {
        self.loads.len() >= LOADS_MAX
    }
}
