//! Which of a machine's workers share a process.

use std::collections::BTreeMap;

use super::Population;

/// A worker may hold a database's three files and several sockets, and a process may open 20,000.
const WORKERS_PER_PROCESS_MAX: usize = 1500;
/// Each process has one thread, so more are started while there are cores for them.
const WORKERS_PER_PROCESS_MIN: usize = 50;

impl Population {
    /// Each process's share of `workers`, in their order. Only small classes share a process, because a class that keeps
    /// its thread busy would otherwise add to the waits of another, as no real device does.
    pub fn processes(&self, workers: &[usize], cores: usize) -> Vec<Vec<usize>> {
        let mut pools = BTreeMap::<_, Vec<usize>>::new();
        for &worker in workers {
            let class = self.class(worker);
            pools
                .entry((class.count >= WORKERS_PER_PROCESS_MIN).then_some(&class.name))
                .or_default()
                .push(worker);
        }
        let deal = |pool: &Vec<usize>| {
            let spread = pool.len().div_ceil(WORKERS_PER_PROCESS_MIN).min((cores * 3).div_ceil(4));
            let count = spread.max(pool.len().div_ceil(WORKERS_PER_PROCESS_MAX));
            Vec::from_iter((0..count).map(|first| pool.iter().copied().skip(first).step_by(count).collect()))
        };
        pools.values().flat_map(deal).collect()
    }
}
