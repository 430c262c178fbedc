//! Which of a machine's workers share a process, and which cores they get.

use std::collections::BTreeMap;

use super::Population;
use crate::scenario::Class;

/// A worker may hold a database's three files and several sockets, and a process may open 20,000.
const WORKERS_PER_PROCESS_MAX: usize = 1500;
/// Each process has one thread, so more are started while there are cores for them.
const WORKERS_PER_PROCESS_MIN: usize = 50;
/// So many who wake at once take every core that they can get.
const CROWD_WORKERS_MIN: usize = 500;
/// A backlog of so many messages keeps its link full for a while, and one thread takes in so much with time to spare.
const LONG_BACKLOG_MIN: usize = 100;
const THREAD_KBIT: f64 = 20_000.0;

/// One process's workers, in their order.
#[derive(Debug)]
pub struct Process {
    pub workers: Vec<usize>,
    /// Whether it runs on the cores that are kept from a crowd.
    pub is_sheltered: bool,
}

impl Population {
    /// How many of `cores` to keep from a waking crowd among `workers`, and from the machine's nodes, for the others.
    pub fn sheltered_cores(&self, workers: &[usize], cores: usize, has_nodes: bool) -> usize {
        let others = workers.iter().filter(|&&worker| !self.is_in_crowd(worker)).count();
        let most = cores / if has_nodes { 4 } else { 2 };
        if others == workers.len() { 0 } else { (cores * others).div_ceil(workers.len()).min(most) }
    }

    /// Only small classes share a process, because a class that keeps its thread busy would otherwise add to the waits
    /// of another, as no real device does. `sheltered` of the `cores` are kept from a crowd.
    pub fn processes(&self, workers: &[usize], cores: usize, sheltered: usize) -> Vec<Process> {
        let mut pools = BTreeMap::<_, Vec<usize>>::new();
        for &worker in workers {
            let class = self.pooled_class(worker);
            // One worker on a fast link can keep a thread busy.
            let is_small = class.count < WORKERS_PER_PROCESS_MIN && class.backlog == 0;
            pools.entry((!is_small).then_some(&class.name)).or_default().push(worker);
        }
        let deal = |pool: &Vec<usize>| {
            let is_sheltered = sheltered > 0 && !self.is_in_crowd(pool[0]);
            let threads = match sheltered {
                0 => (cores * 3).div_ceil(4),
                _ if is_sheltered => sheltered,
                _ => cores - sheltered,
            };
            let count = pool.len().div_ceil(self.workers_per_thread(pool[0])).min(threads);
            let count = count.max(pool.len().div_ceil(WORKERS_PER_PROCESS_MAX));
            let share = |first| pool.iter().copied().skip(first).step_by(count).collect();
            Vec::from_iter((0..count).map(|first| Process { workers: share(first), is_sheltered }))
        };
        pools.values().flat_map(deal).collect()
    }

    fn is_in_crowd(&self, worker: usize) -> bool {
        self.pooled_class(worker).wake_at.is_some() && self.pooled_class(worker).count >= CROWD_WORKERS_MIN
    }

    /// Whole workers are dealt out among the thin ones that stand in for them, so that no process has many.
    fn pooled_class(&self, worker: usize) -> &Class {
        let own = self.class(worker);
        self.classes.iter().find(|class| class.thin_of.as_ref() == Some(&own.name)).unwrap_or(own)
    }

    /// How many like `worker` can download at once without waiting much for each other.
    fn workers_per_thread(&self, worker: usize) -> usize {
        let class = self.class(worker);
        let kbit = if class.backlog >= LONG_BACKLOG_MIN { class.link.down_kbit } else { 0.0 };
        ((THREAD_KBIT / kbit) as usize).clamp(1, WORKERS_PER_PROCESS_MIN)
    }
}
