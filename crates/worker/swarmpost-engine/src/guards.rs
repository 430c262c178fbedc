//! The few relays that a worker dials for each duty. They are drawn at random and kept, so that few ever see its address.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use swarmpost_base::{NodeId, Random};
use swarmpost_map::{Duty, Map, Relay};

const GUARDS_PER_DUTY: usize = 3;

/// Those of both duties, each duty's in the order in which to dial them.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Guards(pub Vec<NodeId>);

impl Guards {
    pub(crate) fn of(&self, duty: Duty, map: &Map) -> impl Iterator<Item = NodeId> {
        let has_duty = move |node: &NodeId| map.relays.get(node).is_some_and(|relay| relay.duty == duty);
        self.0.iter().copied().filter(has_duty)
    }

    /// Replaces guards that have left the network, or share a site needlessly. New ones are in sites, or else on hosts, of their own.
    pub(crate) fn refresh(&mut self, map: &Map, random: &mut Random) {
        let is_in_new_site = |guards: &[NodeId], relay: &Relay| {
            relay.site().is_some() && guards.iter().all(|guard| !map.relays[guard].shares_site(relay))
        };
        let of_duty = |duty| {
            let mut guards: Vec<_> = self.of(duty, map).take(GUARDS_PER_DUTY).collect();
            let unused = map.relays_with(duty).filter(|(_, relay)| is_in_new_site(&guards, relay));
            for _ in BTreeSet::from_iter(unused.map(|(_, relay)| relay.site())) {
                let is_repeat = |&place: &usize| {
                    guards[..place]
                        .iter()
                        .any(|earlier| map.relays[earlier].shares_site(&map.relays[&guards[place]]))
                };
                if let Some(place) = (0..guards.len()).rfind(is_repeat) {
                    guards.remove(place);
                }
            }
            if guards.len() < GUARDS_PER_DUTY {
                let mut others: Vec<_> =
                    map.relays_with(duty).filter(|(node, _)| !guards.contains(node)).collect();
                others.shuffle(random);
                while guards.len() < GUARDS_PER_DUTY && !others.is_empty() {
                    let is_apart = |host| guards.iter().all(|guard| map.relays[guard].host != host);
                    let place = (others.iter().position(|(_, relay)| is_in_new_site(&guards, relay)))
                        .or_else(|| others.iter().position(|(_, relay)| is_apart(relay.host)));
                    guards.push(others.swap_remove(place.unwrap_or(0)).0);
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_map::{SiteId, testing::TestNetwork};

    use super::*;

    #[test]
    fn guards_spread_over_sites_once_those_are_named_and_the_first_stays() {
        for (seed, sites) in (0..40).zip([1, 2, 3, 5].into_iter().cycle()) {
            let (mut random, mut guards) = (Random::seed_from_u64(seed), Guards::default());
            let mut map = TestNetwork::new(60, 1, 5, 1).network.map.clone();
            guards.refresh(&map, &mut random);
            let first = guards.0[0];
            for (node, relay) in &mut map.relays {
                *relay = relay.clone().in_site(Some(SiteId(node.0 / 3 % sites)));
            }
            for mut guards in [guards, Guards(vec![first])] {
                guards.refresh(&map, &mut random);
                for duty in Duty::GUARDS {
                    let used =
                        BTreeSet::from_iter(guards.of(duty, &map).map(|guard| map.relays[&guard].site()));
                    assert_eq!((guards.of(duty, &map).count(), used.len()), (3, sites.min(3) as usize));
                }
                let settled = guards.0.clone();
                guards.refresh(&map, &mut random);
                assert_eq!((guards.0[0], guards.0), (first, settled));
            }
        }
    }
}
