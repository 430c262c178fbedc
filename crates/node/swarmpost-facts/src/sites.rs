//! Where each host stands, by the facts.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{HostId, WallTime};
use swarmpost_map::{Column, Roster};

use crate::Decision;

/// By host, the time of the fact that put it in its site. A directory that lacks the fact then lets no older one undo it.
const SET_AT: Column<WallTime> = Column::new(33);

/// Sites, by the name of the host in lower case.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sites {
    /// The latest decision, and its time.
    pub decided: BTreeMap<String, (WallTime, String)>,
    /// What only a card named.
    pub seen: BTreeMap<String, String>,
}

impl Sites {
    pub fn apply(&self, roster: &mut Roster) {
        for (name, host) in roster.hosts_by_name() {
            let set_at = site_decided_at(roster, host);
            if let Some((at, site)) = self.decided.get(&name).filter(|(at, _)| Some(*at) >= set_at) {
                roster.set_site(host, site);
                roster.annex.set(SET_AT, host.0.into(), at);
            } else if let Some(site) = self.seen.get(&name).filter(|_| roster.site_of_host(host).is_none()) {
                roster.set_site(host, site);
            }
        }
    }

    /// The sites of `roster` that a restore to `first` would lose.
    pub fn witness(&self, first: &Roster, roster: &Roster) -> Vec<Decision> {
        let news = roster.hosts_by_name().into_iter().filter_map(|(host, id)| {
            let site = roster.site_name(roster.site_of_host(id)?);
            let is_known = first.site_of_host(id).is_some()
                || self.decided.contains_key(&host)
                || self.seen.get(&host) == Some(&site);
            (!is_known).then_some(Decision::SawSite { site, host })
        });
        news.collect()
    }
}

/// Lets a new decision move `hosts`, even if a fact that is lost had a later time.
pub fn reopen_sites(hosts: &BTreeSet<String>, roster: &mut Roster) {
    let named = roster.hosts_by_name();
    for host in hosts.iter().filter_map(|host| named.get(&host.to_ascii_lowercase())) {
        roster.annex.remove(SET_AT, host.0.into());
    }
}

/// When a decision put `host` in its site, unless only a card did.
pub fn site_decided_at(roster: &Roster, host: HostId) -> Option<WallTime> {
    roster.annex.get(SET_AT, host.0.into())
}
