//! Scenarios, faults and benchmarks.

fn main() {}
