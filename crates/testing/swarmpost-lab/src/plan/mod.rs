//! Everything that follows from a scenario and its seed: nodes, workers, their messages and the faults' times.
//!
//! Every process of a run works the same plan out for itself, so none of it is ever sent. Times are seconds from the
//! start of the measured part, and are negative during the warm-up.

mod correspondence;
mod faults;
mod fleet;
mod machines;
mod population;
mod processes;
mod seed;
mod traffic;

pub use correspondence::Correspondence;
pub use faults::Strike;
pub use fleet::{Fleet, PlannedNode};
pub use machines::Machines;
pub use population::{Bystander, Mailbox, Population};
pub use processes::Process;
pub use seed::Seed;
pub use traffic::{PlannedSend, zipf_weight};

use crate::scenario::Scenario;

pub struct Plan {
    pub scenario: Scenario,
    pub seed: Seed,
    pub warmup: f64,
    pub duration: f64,
    pub fleet: Fleet,
    pub population: Population,
    /// In the order in which their targets are picked.
    pub strikes: Vec<Strike>,
}

impl Plan {
    pub fn new(scenario: Scenario) -> Self {
        let seed = Seed(scenario.seed);
        let mut random = seed.random("times", 0);
        let (warmup, duration) = (scenario.warmup.draw(&mut random), scenario.duration.draw(&mut random));
        let mut fleet = Fleet::new(&scenario.fleet, seed);
        let strikes = faults::strikes(&scenario, seed, warmup, duration, &mut fleet);
        let population = Population::new(&scenario, seed, warmup, duration);
        Self { scenario, seed, warmup, duration, fleet, population, strikes }
    }
}

#[cfg(test)]
mod tests;
