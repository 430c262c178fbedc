//! What a restored roster has forgotten, and must take back: keys that have left, and what each host is for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, PublicKey};

use crate::roster::first_bytes;
use crate::{Departure, Host, NodeRecord, Roster};

/// One thing that a roster rules out for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exclusion {
    /// A key, by its first bytes.
    Key([u8; 8], Departure),
    /// Any other role or duty for this host.
    Host(Host),
}

impl Exclusion {
    /// Bars `key`, as leaving in that way does.
    pub fn departed(key: PublicKey, how: Departure) -> Self {
        Self::Key(first_bytes(key), how)
    }
}

impl Roster {
    /// The nodes of `lost` that this roster neither lists nor bars.
    pub fn forgotten_from<'a>(&'a self, lost: &'a Self) -> impl Iterator<Item = &'a NodeRecord> {
        let listed = self.listed_keys();
        lost.nodes.values().filter(move |record| {
            !listed.contains(&first_bytes(record.contact.key)) && self.departure(record.contact.key).is_none()
        })
    }

    /// What `lost` rules out and this roster does not. Its own nodes are left alone: only an eviction takes one off.
    pub fn exclusions_missing_from(&self, lost: &Self) -> Vec<Exclusion> {
        let (listed, named) = (self.listed_keys(), self.hosts_by_name());
        let keys = lost
            .departed
            .iter()
            .filter(|(key, _)| !self.departed.contains_key(*key) && !listed.contains(*key));
        let hosts = lost.hosts.values().filter(|host| {
            let known = named.get(&host.name.to_ascii_lowercase()).map(|id| &self.hosts[id]);
            known.is_none_or(|known| merged(known, host) != *known)
        });
        keys.map(|(&key, &how)| Exclusion::Key(key, how)).chain(hosts.cloned().map(Exclusion::Host)).collect()
    }

    /// Takes back what [`Roster::exclusions_missing_from`] found.
    pub fn exclude(&mut self, exclusions: &[Exclusion]) {
        let (listed, mut named) = (self.listed_keys(), self.hosts_by_name());
        for exclusion in exclusions {
            match exclusion {
                Exclusion::Key(key, _) if listed.contains(key) => {}
                Exclusion::Key(key, how) => _ = self.departed.entry(*key).or_insert(*how),
                Exclusion::Host(host) => {
                    let id = *named.entry(host.name.to_ascii_lowercase()).or_insert(self.next_host_id());
                    let host = self.hosts.get(&id).map_or_else(|| host.clone(), |known| merged(known, host));
                    self.hosts.insert(id, host);
                }
            }
        }
    }

    /// Whether this roster shuts out all that `other` does: keys, hosts and passes.
    pub fn shuts_out_as_much_as(&self, other: &Self) -> bool {
        let is_evicted = |key| other.departure(key) == Some(Departure::Evicted);
        self.exclusions_missing_from(other).is_empty()
            && !self.nodes.values().any(|record| is_evicted(record.contact.key))
            && self.newest_pass_epoch() >= other.newest_pass_epoch()
            && !self.passes.iter().any(|pass| other.has_revoked(pass))
    }

    /// Hosts by their names in lower case. If two share one, the first.
    pub fn hosts_by_name(&self) -> BTreeMap<String, HostId> {
        self.hosts.iter().rev().map(|(&id, host)| (host.name.to_ascii_lowercase(), id)).collect()
    }

    /// The number for a new host.
    pub fn next_host_id(&self) -> HostId {
        HostId(self.hosts.last_key_value().map_or(0, |(id, _)| id.0) + 1)
    }

    fn listed_keys(&self) -> BTreeSet<[u8; 8]> {
        self.nodes.values().map(|record| first_bytes(record.contact.key)).collect()
    }
}

/// A role or duty that is fixed already stays, since nodes may be running in it.
fn merged(known: &Host, lost: &Host) -> Host {
    let role = known.role.or(lost.role);
    Host {
        name: known.name.clone(),
        role,
        duty: known.duty.or(lost.duty.filter(|_| role == lost.role)),
        relayed_at: &known.relayed_at | &lost.relayed_at,
    }
}
