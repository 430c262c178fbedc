//! What a roster rules out for good: keys that have left, passes, and other uses of its hosts.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::HostId;

use crate::roster::first_bytes;
use crate::{Departure, Host, Roster};

impl Roster {
    /// Whether this roster shuts out all that `other` does. It may list nodes that have only retired from that.
    pub fn shuts_out_as_much_as(&self, other: &Self) -> bool {
        let (listed, named) = (self.listed_keys(), self.hosts_by_name());
        let bars = |(key, how): (&[u8; 8], &Departure)| {
            self.departed.contains_key(key) || *how == Departure::Retired && listed.contains(key)
        };
        let binds = |theirs: &Host| {
            named.get(&theirs.name.to_ascii_lowercase()).map(|id| &self.hosts[id]).is_some_and(|own| {
                (own.role.is_some() || theirs.role.is_none())
                    && (own.duty.is_some() || theirs.duty.is_none() || own.role != theirs.role)
                    && own.relayed_at.is_superset(&theirs.relayed_at)
            })
        };
        other.departed.iter().all(bars)
            && other.hosts.values().all(binds)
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
