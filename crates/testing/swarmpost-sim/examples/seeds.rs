//! `seeds [groups] FIRST END` runs those seeds. Unlike `swarmpost-lab sim`, it builds without the lab.

use std::process::ExitCode;

use swarmpost_sim::{Outcome, run_group_seeds, run_seeds};

fn main() -> ExitCode {
    let bounds: Vec<u64> = std::env::args().skip(1).filter_map(|bound| bound.parse().ok()).collect();
    let [first, end] = bounds[..] else {
        eprintln!("usage: seeds [groups] FIRST END");
        return ExitCode::from(2);
    };
    let show = |outcome: &Outcome| {
        if outcome.failure.is_some() {
            println!("{outcome}");
        }
    };
    let is_of_groups = std::env::args().nth(1).is_some_and(|word| word == "groups");
    let summary = if is_of_groups { run_group_seeds(first..end, show) } else { run_seeds(first..end, show) };
    println!("{summary}");
    ExitCode::from(u8::from(!summary.failures.is_empty()))
}
