//! Whose read goes to the disk next.
//!
//! A job has one operation in the disk's queue at a time, so a cap on jobs is a cap on what an fsync waits behind.

use std::collections::{BTreeMap, VecDeque};

use swarmpost_base::{MailboxId, ShardId};
use swarmpost_service::{Context, Running};
use swarmpost_wire::mail::Lane;

use super::jobs::{Found, Read};
use crate::circuit::CircuitKey;
use crate::command::Lanes;

const JOBS_MAX: usize = 4;
/// Readers are never shut out altogether, since a busy member always has an fsync running.
const JOBS_BESIDE_FSYNC_MAX: usize = 2;
/// Parts get one turn in this many while heads are wanted too.
const TURNS_PER_PART: u64 = 8;

#[derive(Default)]
pub struct DiskQueue {
    waiting: Lanes<Rota>,
    running: Vec<(CircuitKey, ShardId, Running<Found>)>,
    turns: u64,
}

/// Mailboxes take turns, and so do the streams of each. It may name streams that have since ended.
#[derive(Default)]
struct Rota {
    order: VecDeque<MailboxId>,
    streams: BTreeMap<MailboxId, VecDeque<CircuitKey>>,
}

impl Rota {
    fn push(&mut self, mailbox: MailboxId, key: CircuitKey) {
        let streams = self.streams.entry(mailbox).or_default();
        self.order.extend(streams.is_empty().then_some(mailbox));
        streams.push_back(key);
    }

    fn pop(&mut self) -> Option<CircuitKey> {
        let mailbox = self.order.pop_front()?;
        let mut streams = self.streams.remove(&mailbox)?;
        let key = streams.pop_front();
        if !streams.is_empty() {
            self.order.push_back(mailbox);
            self.streams.insert(mailbox, streams);
        }
        key
    }
}

impl DiskQueue {
    pub fn wait(&mut self, lane: Lane, mailbox: MailboxId, key: CircuitKey) {
        self.waiting[lane].push(mailbox, key);
    }

    /// Whether some reader is waiting for its turn.
    pub fn is_wanted(&self) -> bool {
        !self.waiting.main.order.is_empty() || !self.waiting.bulk.order.is_empty()
    }

    pub fn has_room(&self, is_syncing: bool) -> bool {
        self.running.len() < if is_syncing { JOBS_BESIDE_FSYNC_MAX } else { JOBS_MAX }
    }

    /// The stream that may start a job now.
    pub fn next(&mut self, is_syncing: bool) -> Option<CircuitKey> {
        if !self.has_room(is_syncing) || !self.is_wanted() {
            return None;
        }
        self.turns += 1;
        let Lanes { main, bulk } = &mut self.waiting;
        let (first, second) =
            if self.turns.is_multiple_of(TURNS_PER_PART) { (bulk, main) } else { (main, bulk) };
        first.pop().or_else(|| second.pop())
    }

    pub fn start(&mut self, cx: &mut Context<'_>, key: CircuitKey, shard: ShardId, read: Read) {
        self.running.push((key, shard, cx.start_job(read)));
    }

    /// The jobs that have ended: who asked, of which shard, and what was found.
    pub fn take_finished(&mut self) -> Vec<(CircuitKey, ShardId, Found)> {
        let mut finished = Vec::new();
        self.running.retain_mut(|(key, shard, job)| {
            job.take().map(|found| finished.push((*key, *shard, found))).is_none()
        });
        finished
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{NodeId, PublicKey};
    use swarmpost_wire::peer::CircuitId;

    use super::*;

    #[test]
    fn heads_go_first_and_mailboxes_share_evenly_but_parts_are_not_starved() {
        let [group, ada] = [1, 2].map(|byte| MailboxId(PublicKey([byte; 32])));
        let (mut queue, key) = (DiskQueue::default(), |number| (NodeId(1), CircuitId(number)));
        queue.wait(Lane::Bulk, ada, key(100));
        (1..=8).for_each(|number| queue.wait(Lane::Main, group, key(number)));
        queue.wait(Lane::Main, ada, key(50));
        let order = Vec::from_iter(std::iter::from_fn(|| queue.next(false)));
        assert_eq!(order, [1, 50, 2, 3, 4, 5, 6, 100, 7, 8].map(key));
    }
}
