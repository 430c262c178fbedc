//! The few relays that a worker dials for each duty. They are drawn at random and kept, so that few ever see its address.

use rand::seq::SliceRandom;
use swarmpost_base::{NodeId, Random};
use swarmpost_map::{Duty, Map};

const GUARDS_PER_DUTY: usize = 3;

/// Those of both duties, each duty's in the order in which to dial them.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Guards(pub Vec<NodeId>);

impl Guards {
    pub(crate) fn of(&self, duty: Duty, map: &Map) -> impl Iterator<Item = NodeId> {
        let has_duty = move |node: &NodeId| map.relays.get(node).is_some_and(|relay| relay.duty == duty);
        self.0.iter().copied().filter(has_duty)
    }

    /// Replaces guards that have left the network. New ones are on hosts of their own, where there are enough.
    pub(crate) fn refresh(&mut self, map: &Map, random: &mut Random) {
        let of_duty = |duty| {
            let mut guards: Vec<_> = self.of(duty, map).take(GUARDS_PER_DUTY).collect();
            if guards.len() < GUARDS_PER_DUTY {
                let mut others: Vec<_> =
                    map.relays_with(duty).filter(|(node, _)| !guards.contains(node)).collect();
                others.shuffle(random);
                while guards.len() < GUARDS_PER_DUTY && !others.is_empty() {
                    let is_apart = |host| guards.iter().all(|guard| map.relays[guard].host != host);
                    let place = others.iter().position(|(_, relay)| is_apart(relay.host)).unwrap_or(0);
                    guards.push(others.swap_remove(place).0);
                }
            }
            guards
        };
        self.0 = Duty::GUARDS.into_iter().flat_map(of_duty).collect();
    }

    /// Puts a relay that works first. A new one takes the place of its duty's last.
    pub(crate) fn promote(&mut self, node: NodeId, map: &Map, random: &mut Random) {
        self.0.retain(|&other| other != node);
        self.0.insert(0, node);
        self.refresh(map, random);
    }

    pub(crate) fn demote(&mut self, node: NodeId) {
        self.0.sort_by_key(|&other| other == node);
    }
}
