//! Judges a figure that depends on chance by its spread over many seeds. The limits come from journal/decisions/link/limits-and-luck.md.

use std::ops::Range;
use std::thread;

/// Each holds a whole world.
const THREADS: usize = 8;

/// The results are in the order of the seeds.
pub fn on_seeds<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (seeds, run) = (Vec::from_iter(seeds), &run);
    thread::scope(|scope| {
        let threads: Vec<_> = seeds
            .chunks(seeds.len().div_ceil(THREADS))
            .map(|share| scope.spawn(move || Vec::from_iter(share.iter().copied().map(run))))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Each of `tail` is a limit, and how many runs may be over it.
#[track_caller]
pub fn assert_spread(runs: impl IntoIterator<Item = f64>, mean_max: f64, tail: &[(f64, usize)]) {
    let runs = Vec::from_iter(runs);
    let mean = runs.iter().sum::<f64>() / runs.len() as f64;
    println!("a mean of {mean} in {runs:?}");
    assert!(mean <= mean_max, "the mean of {mean} is over {mean_max}");
    for &(limit, allowed) in tail {
        let over = runs.iter().filter(|run| **run > limit).count();
        assert!(over <= allowed, "{over} runs are over {limit}, and {allowed} may be");
    }
}
