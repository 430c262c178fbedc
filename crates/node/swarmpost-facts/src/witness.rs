//! Putting into facts what only a signed map says: the duties that the directory chose, the retirements that it ended, and
//! whatever was decided before there were facts, or in facts that are lost.

use swarmpost_base::NodeId;
use swarmpost_map::{Departure, Genesis, Host, Network, NodeState, Roster};

use crate::{Decision, HostUse, KeyStart, Listing, Rulings, Setting};

impl Rulings {
    /// All that `network` has, and that a restore to `genesis` would lose in spite of these rulings.
    ///
    /// It must be the newest map, with these rulings in force.
    pub fn witness(&self, genesis: &Genesis, network: &Network) -> Vec<Decision> {
        let (map, roster) = genesis.first_version();
        let first = Setting::all(&map.about, &roster);
        let changed = self.unexplained_settings(network).filter(|setting| !first.contains(setting));
        let settings = changed.map(|setting| Decision::SawSetting(network.version, setting));
        self.witness_bars(&roster, &network.roster).into_iter().chain(settings).collect()
    }

    pub(crate) fn unexplained_settings(&self, network: &Network) -> impl Iterator<Item = Setting> {
        let all = Setting::all(&network.map.about, &network.roster);
        all.into_iter().filter(|setting| self.claims_about(setting).next().is_none())
    }

    /// The part that holds for good, so that a roster of any age will do.
    pub(crate) fn witness_bars(&self, first: &Roster, roster: &Roster) -> Vec<Decision> {
        let nodes = roster.nodes.keys().filter_map(|&node| self.news_of(node, first, roster));
        let departures = roster.departed.iter().filter_map(|(&key, how)| match (KeyStart(key), how) {
            (key, Departure::Evicted) => (!self.evicted.contains(&key)).then_some(Decision::Evict(key)),
            (key, Departure::Retired) => (!self.retired.contains(&key)).then_some(Decision::SawRetired(key)),
        });
        let hosts = roster.hosts.iter().filter_map(|(id, host)| {
            let used = HostUse::of(host);
            let is_known = first.hosts.get(id).is_some_and(|first| HostUse::of(first) == used)
                || self.hosts.get(&host.name.to_ascii_lowercase()).is_some_and(|uses| uses.contains(&used));
            (!is_known && !host.name.starts_with(Host::NAMELESS)).then_some(Decision::SawHost(used))
        });
        let sites = self.sites.witness(first, roster);
        let passes = &roster.passes;
        let expected = self.passes_after(&first.passes);
        let is_unexplained = expected.iter().any(|pass| roster.has_revoked(pass))
            || passes.iter().any(|pass| !expected.contains(pass) && !self.revokes(pass));
        let passes = is_unexplained.then(|| Decision::SawPasses(passes.clone()));
        nodes.map(Decision::SawNode).chain(departures).chain(hosts).chain(sites).chain(passes).collect()
    }

    fn news_of(&self, node: NodeId, first: &Roster, roster: &Roster) -> Option<Listing> {
        let mut now = listing(node, roster)?;
        let last =
            self.listings.get(&now.key).and_then(|all| all.last().cloned()).or_else(|| listing(node, first));
        // A roster does not show whether a lost node is retiring.
        if roster.nodes[&node].state == NodeState::Lost {
            now.is_retiring = last.as_ref().is_some_and(|last| last.is_retiring);
        }
        Some(now).filter(|now| Some(now) != last.as_ref())
    }
}

fn listing(node: NodeId, roster: &Roster) -> Option<Listing> {
    let record = roster.nodes.get(&node)?;
    let (key, host) = (record.contact.key.into(), roster.hosts[&record.host].name.clone());
    Some(Listing { key, node, host, is_retiring: record.state == NodeState::Retiring })
}
