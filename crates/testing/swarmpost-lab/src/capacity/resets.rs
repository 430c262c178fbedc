//! The one excuse for a request that a node resets: a false alarm of its replay record.
//!
//! The load never repeats an onion, so every replay that a node counts is a false alarm.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Result, ensure};
use rustix::process::Pid;
use swarmpost_local::LocalNetwork;
use swarmpost_map::NodeRole;

use super::gauges::metric;

/// As `docs/protocol/onion.md` gives them. They are not imported, so that a worse filter fails the benchmark.
const FALSE_ALARMS_PER_FILTER: f64 = 1e-5;
const FIRST_FILTER_ONIONS: u64 = 8192;
/// How often bad luck alone may fail a check.
const BAD_LUCK: f64 = 1e-6;

/// The nodes that peel an onion.
#[derive(Clone, Copy, Debug)]
pub enum Layer {
    Middle,
    Member,
}

/// What loads have done since the last check.
#[derive(Default)]
pub struct Tally {
    onions: AtomicU64,
    resets: [AtomicU64; 2],
}

/// What one network's earlier checks have accounted for.
#[derive(Default)]
pub struct Accounts {
    onions: u64,
    /// By process, since a restart clears a node's counters.
    replays: HashMap<Pid, u64>,
}

impl Tally {
    pub fn count_onion(&self) {
        self.onions.fetch_add(1, Relaxed);
    }

    pub fn count_reset(&self, layer: Layer) {
        self.resets[layer as usize].fetch_add(1, Relaxed);
    }
}

impl Accounts {
    /// Empties `tally`, and fails unless false alarms explain all its resets.
    pub fn settle(&mut self, tally: &Tally, network: &mut LocalNetwork) -> Result<()> {
        let onions = tally.onions.swap(0, Relaxed);
        self.onions += onions;
        let most = false_alarms_max(onions, self.onions);
        let layers = [
            (Layer::Middle, NodeRole::Relay, "middle_onions_replayed_total"),
            (Layer::Member, NodeRole::Storage, "member_onions_replayed_total"),
        ];
        let verdicts = layers.map(|(layer, role, counter)| {
            let (resets, mut replays) = (tally.resets[layer as usize].swap(0, Relaxed), 0);
            for node in network.nodes_with(role) {
                let Some(process) = network.node(node).process()? else { continue };
                let total = metric(network.node(node), counter)?;
                replays += total.saturating_sub(self.replays.insert(process, total).unwrap_or(0));
            }
            judge(layer, resets, replays, most)
        });
        verdicts.into_iter().collect()
    }
}

fn judge(layer: Layer, resets: u64, replays: u64, most: u64) -> Result<()> {
    ensure!(resets <= replays, "{layer:?} nodes reset {resets} requests, but counted only {replays} replays");
    ensure!(replays <= most, "{layer:?} nodes took {replays} new onions for replays; chance explains {most}");
    Ok(())
}

/// The most false alarms that `onions` may raise at one layer, where no record holds more than `held`.
fn false_alarms_max(onions: u64, held: u64) -> u64 {
    let filters = 1 + held.div_ceil(FIRST_FILTER_ONIONS).next_power_of_two().ilog2();
    let mean = onions as f64 * f64::from(filters) * FALSE_ALARMS_PER_FILTER;
    // The Chernoff bound on the chance of that many or more.
    let chance = |alarms: f64| (alarms * (1.0 + (mean / alarms).ln()) - mean).exp();
    (mean as u64..).find(|&most| chance(most as f64 + 1.0) < BAD_LUCK).expect("the chance falls to nothing")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_reset_more_than_the_nodes_counted_as_replays_fails() {
        let most = false_alarms_max(200_000, 200_000);
        assert!(judge(Layer::Member, 3, 3, most).is_ok());
        assert!(judge(Layer::Member, 4, 3, most).is_err());
        assert!(judge(Layer::Middle, 1, 0, most).is_err());
    }

    #[test]
    fn a_filter_that_is_worse_than_documented_fails_although_it_counts_its_alarms() {
        // Six filters make a mean of 12.
        let most = false_alarms_max(200_000, 200_000);
        assert!(judge(Layer::Middle, 20, 20, most).is_ok());
        assert!(judge(Layer::Middle, 35, 35, most).is_err());
        assert_eq!(false_alarms_max(0, 200_000), 0);
    }
}
