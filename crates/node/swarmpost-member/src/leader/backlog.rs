//! When a leader has too much waiting for its commit to take more.

use std::time::Duration;

use swarmpost_base::{Moment, codec};
use swarmpost_wire::mail::{Refusal, Request};

use super::Leader;

/// Items that one shard may have waiting, and likewise requests.
const COUNT_MAX: usize = 4096;
/// The bodies that one shard may have waiting. Its log takes 2 MiB more, which leaves room for bystanders.
const SHARD_BYTES_MAX: u64 = 6 << 20;
/// The bodies that a node may have waiting, over all the shards that it leads. Each is also in a queue to every follower.
const NODE_BYTES_MAX: u64 = 16 << 20;
/// A shard is behind if this many wait, and its commits take this long besides two fsyncs. Otherwise they are slow because
/// a disk or a link is, and turning requests away would speed nothing up.
const BEHIND_WAIT: Duration = Duration::from_millis(500);
const BEHIND_COUNT: usize = 64;
/// With no commit for this long, new requests are turned away rather than left in doubt.
const STALL_MAX: Duration = Duration::from_secs(3);
const RETRY_AFTER_MS_MIN: u32 = 100;
/// A backlog that is for fewer mailboxes than this is their own doing, and holds up no small request for another.
const CULPRITS_MAX: usize = 64;
const BYSTANDER_BYTES_MAX: usize = 16 * 1024;

/// Whether a request is taken although the shard has too much waiting. At most [`CULPRITS_MAX`] are at a time.
pub fn is_bystander(leader: &Leader, request: &Request) -> bool {
    leader.held_by_mailbox.len() < CULPRITS_MAX
        && !leader.held_by_mailbox.contains_key(&request.mailbox)
        && codec::encoded_len(request) <= BYSTANDER_BYTES_MAX
}

/// What waits in all the shards that a node leads.
#[derive(Clone, Copy, Default)]
pub struct NodeBacklog {
    bytes: u64,
    shards: u64,
}

impl NodeBacklog {
    pub fn of<'a>(leaders: impl Iterator<Item = &'a Leader>) -> Self {
        leaders.fold(Self::default(), |sum, leader| Self {
            bytes: sum.bytes + leader.draft.bytes(),
            shards: sum.shards + 1,
        })
    }
}

/// What waits in one shard.
pub struct Backlog {
    count: usize,
    bytes: u64,
    longest_wait: Duration,
}

impl Backlog {
    pub fn of(leader: &Leader, now: Moment) -> Self {
        Self {
            count: leader.draft.len().max(leader.held.len()),
            bytes: leader.draft.bytes(),
            longest_wait: leader.held.front().map_or(Duration::ZERO, |held| now - held.since),
        }
    }

    /// Whether the shard takes another request.
    pub fn admit(&self, node: NodeBacklog, sync_time: Duration) -> Result<(), Refusal> {
        // Only shards that have their share give way, so stuck ones hold up no others. The total may thus reach double.
        let is_crowding = node.bytes >= NODE_BYTES_MAX && self.bytes * node.shards >= NODE_BYTES_MAX;
        let is_behind = self.count >= BEHIND_COUNT && self.longest_wait > BEHIND_WAIT + 2 * sync_time;
        if self.longest_wait > STALL_MAX {
            Err(Refusal::NoQuorum)
        } else if self.count >= COUNT_MAX || self.bytes >= SHARD_BYTES_MAX || is_crowding || is_behind {
            Err(self.busy())
        } else {
            Ok(())
        }
    }

    /// Push-back for about as long as the queue takes to drain.
    pub fn busy(&self) -> Refusal {
        Refusal::Busy { retry_after_ms: (self.longest_wait.as_millis() as u32).max(RETRY_AFTER_MS_MIN) }
    }
}
