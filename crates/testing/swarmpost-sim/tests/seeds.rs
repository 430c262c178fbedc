//! A fixed, quick set of random runs. `swarmpost-lab sim` runs any others.

use swarmpost_sim::{run_seed, run_seeds};

#[test]
fn the_first_seeds_keep_every_promise_and_heal() {
    let summary = run_seeds(0..200, |_| {});
    assert!(summary.failures.is_empty(), "{summary}\n{}", summary.failures[0]);
    assert!(summary.totals.faults > 1_000 && summary.totals.acknowledgments > 1_000, "{summary}");
}

#[test]
fn so_do_the_first_in_which_shards_wait_for_slots() {
    let summary = run_seeds(1 << 40..(1 << 40) + 30, |_| {});
    assert!(summary.failures.is_empty(), "{summary}\n{}", summary.failures[0]);
}

#[test]
fn a_seed_replays_exactly() {
    let outcomes: Vec<_> = (0..12).map(run_seed).collect();
    run_seeds(0..12, |outcome| assert_eq!(*outcome, outcomes[outcome.seed as usize]));
    assert_ne!(outcomes[0].trace_digest, outcomes[1].trace_digest);
}

#[test]
fn a_loss_is_accepted_after_the_founder_is_wiped() {
    assert_eq!(swarmpost_sim::run_seed(81_343).failure, None);
}
