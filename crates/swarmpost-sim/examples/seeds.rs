//! `seeds FIRST END` runs those seeds. Unlike `swarmpost-lab sim`, it builds without the lab.

use std::process::ExitCode;

fn main() -> ExitCode {
    let bounds: Vec<u64> = std::env::args().skip(1).filter_map(|bound| bound.parse().ok()).collect();
    let [first, end] = bounds[..] else {
        eprintln!("usage: seeds FIRST END");
        return ExitCode::from(2);
    };
    let summary = swarmpost_sim::run_seeds(first..end, |outcome| {
        if outcome.failure.is_some() {
            println!("{outcome}");
        }
    });
    println!("{summary}");
    ExitCode::from(u8::from(!summary.failures.is_empty()))
}
