//! The real protocol logic on a simulated network, disk and clock. `docs/testing/simulator.md` says what it covers.
//!
//! A [`World`] holds relays, storage nodes, a directory and workers, and replays exactly from its seed. Every reply that
//! reaches a worker is checked against the promises, and the first broken one panics. Nothing here touches a socket, a
//! file or a real clock. Set `RUST_LOG=info`, `debug` or `trace` to watch.
//!
//! ```
//! use swarmpost_sim::{Layout, World};
//!
//! let mut world = World::new(1, Layout::default());
//! let (mailbox, letter) = (world.mailbox(), world.item(200));
//! let members = world.members(&mailbox);
//! world.power_cut(members[0]);
//! world.save(&mailbox, &letter);
//! assert_eq!(world.read(members[1], &mailbox).ids, [letter.id]);
//! world.heal();
//! ```

mod calls;
mod clones;
mod copies;
mod faults;
mod fires;
mod groups;
mod healing;
mod keys_folder;
mod ledger;
mod liars;
mod links;
mod losses;
mod mail;
mod maps;
mod network;
mod node;
mod operator;
mod probe;
mod radio;
mod renumbering;
mod seeds;
mod sightings;
mod sites;
mod stubs;
mod trips;
mod uplinks;
mod worker;
mod worker_link;
mod world;

pub use faults::Backup;
pub use groups::HomeBackup;
pub use liars::Lie;
pub use losses::NetworkBackup;
pub use mail::{Fetched, Mailbox, Sent};
pub use probe::Exchange;
pub use radio::Traffic;
pub use seeds::{Outcome, Summary, Totals, run_group_seeds, run_seed, run_seeds};
pub use sightings::{Sighted, Sighting};
pub use swarmpost_radio::{Direction, LinkSpec, Profile};
pub use trips::Trip;
pub use worker::Worker;
pub use world::{Layout, World};

/// The seed that a test uses for `seed`. Every test must hold on any, and `SWARMPOST_SEED_SHIFT=N` tries others.
pub fn shifted(seed: u64) -> u64 {
    let shift = std::env::var("SWARMPOST_SEED_SHIFT").map_or(Ok(0), |shift| shift.parse::<u64>());
    seed + 1000 * shift.expect("SWARMPOST_SEED_SHIFT is a number")
}

/// The seeds that an environment variable names as `FIRST..END`, or else the `usual` ones.
pub fn seeds_from(variable: &str, usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var(variable) else { return usual };
    let range = seeds.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("FIRST..END")
}
