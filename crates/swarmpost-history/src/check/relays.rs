//! What faults on relays may cost a reader: a moment to go round them, or all their length if there is no way round.

use std::collections::{HashMap, HashSet};

use super::download::Stretch;
use crate::history::History;
use crate::record::Fault;

/// How long a reader may take to go round a relay.
const DETOUR_SECONDS: f64 = 5.0;
/// As `docs/retries.md` gives it. A worker's guards are also at most half of the relays.
const GUARDS_MAX: usize = 3;

pub struct RelayFaults<'a> {
    history: &'a History,
    /// The first moments of each fault that ends.
    pub detours: Vec<Stretch>,
    /// Each stretch in which such a fault has a relay down, with the relays that are up throughout.
    outages: Vec<(Stretch, Vec<&'a String>)>,
    /// For each client, the relays that it has used as a middle and never as a guard.
    middles: HashMap<&'a str, HashSet<&'a String>>,
}

impl<'a> RelayFaults<'a> {
    pub fn of(history: &'a History) -> Self {
        let on_relay = |fault: &&Fault| fault.nodes.iter().any(|node| history.relays.contains(node));
        // With a wrong clock or a slow disk, a relay still relays.
        let hinders = |fault: &&Fault| !["clock", "slow-disk"].contains(&fault.action.as_str());
        let faults: Vec<_> = history.faults.iter().filter(on_relay).filter(hinders).collect();
        let detour = |fault: &&Fault| Some((fault.start, fault.end?.min(fault.start + DETOUR_SECONDS)));

        let mut changes: Vec<f64> =
            faults.iter().flat_map(|fault| [Some(fault.start), fault.end]).flatten().collect();
        changes.sort_by(f64::total_cmp);
        changes.dedup();
        let outage = |&[from, to]: &[f64; 2]| {
            let holding = || faults.iter().filter(|fault| has_nodes_down(fault, from));
            let up =
                history.relays.iter().filter(|relay| !holding().any(|fault| fault.nodes.contains(relay)));
            holding().any(|fault| fault.end.is_some()).then(|| ((from, to), up.collect()))
        };

        let mut middles = HashMap::<_, HashSet<_>>::new();
        for path in &history.paths {
            middles.entry(path.client.as_str()).or_default().extend(path.hops.get(1));
        }
        for path in &history.paths {
            if let Some((used, guard)) = middles.get_mut(path.client.as_str()).zip(path.hops.first()) {
                used.remove(guard);
            }
        }
        Self {
            history,
            detours: faults.iter().filter_map(detour).collect(),
            outages: changes.array_windows().filter_map(outage).collect(),
            middles,
        }
    }

    /// When `client` had no two relays to go through. It can take any relay for a guard, but no guard for a middle.
    pub fn without_path(&self, client: &str) -> Vec<Stretch> {
        let guards = (self.history.relays.len() / 2).min(GUARDS_MAX);
        let is_middle = |relay| self.middles.get(client).is_some_and(|used| used.contains(relay));
        let mut stretches = Vec::new();
        for (stretch, up) in &self.outages {
            let hosts: HashSet<_> = up.iter().map(|&relay| &self.history.hosts[relay]).collect();
            let has_middle = up.len() > guards || up.iter().any(is_middle);
            stretches.extend((hosts.len() < 2 || !has_middle).then_some(stretch));
        }
        stretches
    }
}

fn has_nodes_down(fault: &Fault, at: f64) -> bool {
    let lasts = match (fault.action.as_str(), fault.end) {
        // These three boot it again at once if they have no end.
        ("wipe" | "rollback" | "corrupt", None) => false,
        (_, end) => end.is_none_or(|end| at < end),
    };
    fault.start <= at && lasts
}
