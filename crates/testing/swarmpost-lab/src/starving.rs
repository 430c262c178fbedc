//! Holds processes to a share of a core, as a small or busy machine would.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::{lock, process};

const LOOK_GAP: Duration = Duration::from_millis(3);
/// Starved processes may save up their share of this long.
const SAVED_SECONDS_MAX: f64 = 0.1;

/// Stops its processes whenever they have together used more than their share, until it is dropped.
pub struct Ration(Arc<Mutex<Eaters>>);

/// Each process with its CPU time at the last look, by a number that the owner gives it.
type Eaters = BTreeMap<usize, (Pid, f64)>;

impl Ration {
    /// It watches from `cores`, if those are given. On crowded ones it would be late, and the share too large.
    pub fn new(share: f64, cores: Option<Vec<usize>>) -> Self {
        let eaters = Arc::<Mutex<Eaters>>::default();
        let watched = Arc::downgrade(&eaters);
        thread::spawn(move || {
            cores.iter().for_each(|cores| process::pin_thread(cores).expect("the lab may use these cores"));
            let (mut left, mut looked_at) = (0.0, Instant::now());
            while let Some(eaters) = watched.upgrade() {
                let mut eaters = lock(&eaters);
                let earned =
                    std::mem::replace(&mut looked_at, Instant::now()).elapsed().as_secs_f64() * share;
                left += earned;
                for (pid, before) in eaters.values_mut() {
                    let used = process::exact_cpu_seconds(*pid).max(*before);
                    left -= used - std::mem::replace(before, used);
                }
                left = f64::min(left, SAVED_SECONDS_MAX * share);
                let signal = if left < 0.0 { Signal::STOP } else { Signal::CONT };
                eaters.values().for_each(|&(pid, _)| _ = kill_process(pid, signal));
                drop(eaters);
                thread::sleep(LOOK_GAP);
            }
        });
        Self(eaters)
    }

    /// Starves `pid`, which must be released as soon as it is reaped.
    pub fn hold(&self, number: usize, pid: Pid) {
        lock(&self.0).entry(number).or_insert_with(|| (pid, process::exact_cpu_seconds(pid)));
    }

    /// Sends that process no more signals. It may be stopped.
    pub fn release(&self, number: usize) {
        lock(&self.0).remove(&number);
    }
}

impl Drop for Ration {
    fn drop(&mut self) {
        let eaters = std::mem::take(&mut *lock(&self.0));
        eaters.into_values().for_each(|(pid, _)| _ = kill_process(pid, Signal::CONT));
    }
}
