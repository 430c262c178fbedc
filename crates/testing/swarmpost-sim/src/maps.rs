//! Checks on every version of the network that a node comes to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swarmpost_base::PublicKey;
use swarmpost_map::Network;

use crate::ledger::{Verdict, ensure};

#[derive(Default)]
pub(crate) struct Maps {
    /// Earlier versions are from before a new history, and may have forked.
    pub first_version: u64,
    seen: BTreeMap<u64, Arc<Network>>,
    revoked_passes: BTreeSet<u32>,
    departed: BTreeSet<PublicKey>,
}

impl Maps {
    /// No version means two things, and no later one undoes a revocation or a departure.
    pub fn check(&mut self, network: &Arc<Network>) -> Verdict {
        let Network { version, map, roster, .. } = &**network;
        if *version < self.first_version {
            return Ok(());
        }
        if let Some(known) = self.seen.get(version) {
            let is_same = (&known.map, &known.roster) == (map, roster);
            return ensure(is_same, || format!("maps: version {version} has been signed twice, differently"));
        }
        let before = self.seen.values().next_back().filter(|newest| newest.version < *version).cloned();
        self.seen.insert(*version, network.clone());
        let Some(before) = before else { return Ok(()) };

        let epochs = |network: &Network| network.roster.passes.iter().map(|pass| pass.epoch).collect();
        let keys = |network: &Network| network.roster.nodes.values().map(|node| node.contact.key).collect();
        ensure(stay_gone(&mut self.revoked_passes, &epochs(&before), &epochs(network)), || {
            format!("maps: version {version} brings back a revoked pass")
        })?;
        ensure(stay_gone(&mut self.departed, &keys(&before), &keys(network)), || {
            format!("maps: version {version} brings back a node that had left")
        })
    }
}

/// Adds to `gone` what has just gone, and says whether all of it is still away.
fn stay_gone<T: Ord + Copy>(gone: &mut BTreeSet<T>, before: &BTreeSet<T>, after: &BTreeSet<T>) -> bool {
    gone.extend(before.difference(after));
    gone.is_disjoint(after)
}
