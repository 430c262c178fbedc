//! What faults on relays may cost a reader: a moment to go round them, or all their length if there is no way round.

use super::download::Stretch;
use crate::history::History;
use crate::record::{Duty, Fault};

/// How long a reader may take to go round a relay.
const DETOUR_SECONDS: f64 = 5.0;

pub struct RelayFaults {
    /// The first moments of each fault that ends.
    pub detours: Vec<Stretch>,
    /// When no read guard or no middle was up, because of such a fault.
    pub without_path: Vec<Stretch>,
}

impl RelayFaults {
    pub fn of(history: &History) -> Self {
        let on_relay = |fault: &&Fault| fault.nodes.iter().any(|node| history.relays.contains_key(node));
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
            let is_up = |relay| !holding().any(|fault| fault.nodes.contains(relay));
            let is_served = |wanted| {
                history
                    .relays
                    .iter()
                    .any(|(relay, duty)| duty.is_none_or(|duty| duty == wanted) && is_up(relay))
            };
            let has_path = is_served(Duty::Read) && is_served(Duty::Middle);
            (!has_path && holding().any(|fault| fault.end.is_some())).then_some((from, to))
        };
        Self {
            detours: faults.iter().filter_map(detour).collect(),
            without_path: changes.array_windows().filter_map(outage).collect(),
        }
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
