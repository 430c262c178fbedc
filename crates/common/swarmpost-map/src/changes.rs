//! When each entry last changed, which is enough to cut an update from any older version without keeping history.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId, PublicKey, SwarmId};

use crate::annex::Cell;
use crate::{About, Annex, Departure, Host, Map, NodeRecord, OnionKey, Placement, Relay, Roster, ShardPlan};

/// Removals remembered for each table. Whoever is further behind gets the whole table.
const REMOVALS_MAX: usize = 4096;

/// A keyed collection that can be patched.
pub(crate) trait Table: Default {
    type Key: Copy + Ord;
    type Value: Clone + PartialEq;

    fn keys(&self) -> impl Iterator<Item = Self::Key>;
    fn entry(&self, key: Self::Key) -> Option<&Self::Value>;
    /// An impossible change is skipped, and then fails the signature check.
    fn set(&mut self, key: Self::Key, value: Option<Self::Value>);
}

impl<K: Copy + Ord, V: Clone + PartialEq> Table for BTreeMap<K, V> {
    type Key = K;
    type Value = V;

    fn keys(&self) -> impl Iterator<Item = K> {
        BTreeMap::keys(self).copied()
    }

    fn entry(&self, key: K) -> Option<&V> {
        self.get(&key)
    }

    fn set(&mut self, key: K, value: Option<V>) {
        match value {
            Some(value) => self.insert(key, value),
            None => self.remove(&key),
        };
    }
}

impl<V: Clone + PartialEq> Table for Vec<V> {
    type Key = u32;
    type Value = V;

    fn keys(&self) -> impl Iterator<Item = u32> {
        0..self.len() as u32
    }

    fn entry(&self, key: u32) -> Option<&V> {
        self.get(key as usize)
    }

    fn set(&mut self, key: u32, value: Option<V>) {
        match (value, key as usize) {
            (None, index) => self.truncate(index),
            (Some(value), index) if index < self.len() => self[index] = value,
            (Some(value), index) if index == self.len() => self.push(value),
            (Some(_), _) => {}
        }
    }
}

/// The entries of one table that changed after some version.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Patch<K, V> {
    /// Whether the table is emptied first.
    whole: bool,
    entries: Vec<(K, Option<V>)>,
}

impl<K: Copy + Ord, V> Patch<K, V> {
    pub fn apply(self, table: &mut impl Table<Key = K, Value = V>) {
        if self.whole {
            *table = Default::default();
        }
        for (key, value) in self.entries {
            table.set(key, value);
        }
    }
}

/// The version at which each key of one table last changed or was removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamps<K: Ord> {
    /// Removals up to this version are forgotten.
    horizon: u64,
    changed: BTreeMap<K, u64>,
}

impl<K: Ord> Default for Stamps<K> {
    fn default() -> Self {
        Self { horizon: 0, changed: BTreeMap::new() }
    }
}

impl<K: Copy + Ord> Stamps<K> {
    pub fn last_key(&self) -> Option<K> {
        self.changed.last_key_value().map(|(&key, _)| key)
    }

    fn record<T: Table<Key = K>>(&mut self, old: &T, new: &T, version: u64) {
        for key in old.keys().chain(new.keys()).filter(|&key| old.entry(key) != new.entry(key)) {
            self.changed.insert(key, version);
        }
        let removed = self.changed.iter().filter(|(key, _)| new.entry(**key).is_none());
        let mut removals: Vec<u64> = removed.map(|(_, &stamp)| stamp).collect();
        if removals.len() > REMOVALS_MAX {
            self.horizon = *removals.select_nth_unstable(REMOVALS_MAX / 2).1;
            self.changed.retain(|&key, stamp| *stamp > self.horizon || new.entry(key).is_some());
        }
    }

    fn whole_for(&self, from: u64) -> bool {
        from == 0 || from < self.horizon
    }

    fn patch<T: Table<Key = K>>(&self, table: &T, from: u64) -> Patch<K, T::Value> {
        let whole = self.whole_for(from);
        let entry = |key| (key, table.entry(key).cloned());
        let entries = if whole {
            table.keys().map(entry).collect()
        } else {
            self.changed.iter().filter(|(_, stamp)| **stamp > from).map(|(&key, _)| entry(key)).collect()
        };
        Patch { whole, entries }
    }

    fn since(&self, from: u64) -> Self {
        let wanted = self.changed.iter().filter(|(_, stamp)| self.whole_for(from) || **stamp > from);
        Self { horizon: self.horizon, changed: wanted.map(|(&key, &stamp)| (key, stamp)).collect() }
    }

    fn merge(&mut self, newer: Self, table: &impl Table<Key = K>) {
        self.horizon = newer.horizon;
        self.changed.extend(newer.changed);
        self.changed.retain(|&key, stamp| *stamp > self.horizon || table.entry(key).is_some());
    }
}

/// The stamps of every table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Changes {
    placements: Stamps<u32>,
    swarms: Stamps<SwarmId>,
    relays: Stamps<NodeId>,
    onion_keys: Stamps<NodeId>,
    nodes: Stamps<NodeId>,
    plans: Stamps<u32>,
    hosts: Stamps<HostId>,
    departed: Stamps<[u8; 8]>,
    /// The version at which [`Map::about`] last changed.
    about: u64,
    /// No version strictly between the two of a pair leads to this one. Whoever holds one has a map that was lost.
    gaps: Vec<(u64, u64)>,
}

impl Changes {
    pub fn record(&mut self, old: (&Map, &Roster), new: (&Map, &Roster), version: u64) {
        self.placements.record(&old.0.shards, &new.0.shards, version);
        self.swarms.record(&old.0.swarms, &new.0.swarms, version);
        self.relays.record(&old.0.relays, &new.0.relays, version);
        self.onion_keys.record(&old.0.onion_keys, &new.0.onion_keys, version);
        self.nodes.record(&old.1.nodes, &new.1.nodes, version);
        self.plans.record(&old.1.shards, &new.1.shards, version);
        self.hosts.record(&old.1.hosts, &new.1.hosts, version);
        self.departed.record(&old.1.departed, &new.1.departed, version);
        if old.0.about != new.0.about {
            self.about = version;
        }
    }

    pub fn skip(&mut self, after: u64, to: u64) {
        self.gaps.push((after, to));
    }

    /// The version to cut an update from, for the holder of `held`.
    pub fn starting_point(&self, held: u64) -> u64 {
        if self.gaps.iter().any(|&(after, to)| after < held && held < to) { 0 } else { held }
    }

    pub fn since(&self, from: u64) -> Self {
        Self {
            placements: self.placements.since(from),
            swarms: self.swarms.since(from),
            relays: self.relays.since(from),
            onion_keys: self.onion_keys.since(from),
            nodes: self.nodes.since(from),
            plans: self.plans.since(from),
            hosts: self.hosts.since(from),
            departed: self.departed.since(from),
            about: self.about,
            gaps: self.gaps.iter().copied().filter(|&(_, end)| end > from).collect(),
        }
    }

    /// Takes in what [`Changes::since`] cut, once `map` and `roster` are patched.
    pub fn merge(&mut self, newer: Self, map: &Map, roster: &Roster) {
        self.placements.merge(newer.placements, &map.shards);
        self.swarms.merge(newer.swarms, &map.swarms);
        self.relays.merge(newer.relays, &map.relays);
        self.onion_keys.merge(newer.onion_keys, &map.onion_keys);
        self.nodes.merge(newer.nodes, &roster.nodes);
        self.plans.merge(newer.plans, &roster.shards);
        self.hosts.merge(newer.hosts, &roster.hosts);
        self.departed.merge(newer.departed, &roster.departed);
        self.about = newer.about;
        let known = self.gaps.last().map_or(0, |&(_, end)| end);
        self.gaps.extend(newer.gaps.into_iter().filter(|&(_, end)| end > known));
    }

    pub fn map_patch(&self, map: &Map, from: u64) -> MapPatch {
        MapPatch {
            version: map.version,
            salt: (from == 0).then_some(map.salt),
            about: (from == 0 || self.about > from).then(|| map.about.clone()),
            placements: self.placements.patch(&map.shards, from),
            swarms: self.swarms.patch(&map.swarms, from),
            relays: self.relays.patch(&map.relays, from),
            onion_keys: self.onion_keys.patch(&map.onion_keys, from),
        }
    }

    pub fn roster_patch(&self, roster: &Roster, from: u64) -> RosterPatch {
        RosterPatch {
            nodes: self.nodes.patch(&roster.nodes, from),
            plans: self.plans.patch(&roster.shards, from),
            hosts: self.hosts.patch(&roster.hosts, from),
            departed: self.departed.patch(&roster.departed, from),
            nodes_admitted: roster.nodes_admitted,
            monitor: roster.monitor,
            policy: roster.policy.clone(),
            passes: roster.passes.clone(),
            founded: roster.founded,
        }
    }
}

/// The stamps of the map's annex and of the roster's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AnnexChanges {
    map: Stamps<Cell>,
    roster: Stamps<Cell>,
}

impl AnnexChanges {
    pub fn record(&mut self, old: (&Map, &Roster), new: (&Map, &Roster), version: u64) {
        self.map.record(&old.0.annex.0, &new.0.annex.0, version);
        self.roster.record(&old.1.annex.0, &new.1.annex.0, version);
    }

    pub fn for_worker(&self, map: &Map, from: u64) -> AnnexPatch {
        AnnexPatch::new(&self.map, &map.annex, from)
    }

    pub fn for_node(&self, map: &Map, roster: &Roster, from: u64) -> AnnexUpdate {
        AnnexUpdate {
            map: self.for_worker(map, from),
            roster: AnnexPatch::new(&self.roster, &roster.annex, from),
            changes: Self { map: self.map.since(from), roster: self.roster.since(from) },
        }
    }

    pub fn apply(&mut self, update: AnnexUpdate, map: &mut Map, roster: &mut Roster, from: u64) {
        update.map.apply(&mut map.annex, from);
        update.roster.apply(&mut roster.annex, from);
        self.map.merge(update.changes.map, &map.annex.0);
        self.roster.merge(update.changes.roster, &roster.annex.0);
    }
}

/// The tail of a node's update.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AnnexUpdate {
    map: AnnexPatch,
    roster: AnnexPatch,
    changes: AnnexChanges,
}

/// The tail of a worker's update. `None` is no change, or from version 0 an empty annex.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AnnexPatch(Option<Patch<Cell, Bytes>>);

impl AnnexPatch {
    fn new(stamps: &Stamps<Cell>, annex: &Annex, from: u64) -> Self {
        Self(Some(stamps.patch(&annex.0, from)).filter(|patch| *patch != Self::implied(from)))
    }

    pub fn apply(self, annex: &mut Annex, from: u64) {
        self.0.unwrap_or(Self::implied(from)).apply(&mut annex.0);
    }

    fn implied(from: u64) -> Patch<Cell, Bytes> {
        Patch { whole: from == 0, entries: Vec::new() }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MapPatch {
    pub version: u64,
    salt: Option<[u8; 32]>,
    about: Option<About>,
    placements: Patch<u32, Placement>,
    swarms: Patch<SwarmId, Vec<NodeId>>,
    relays: Patch<NodeId, Relay>,
    onion_keys: Patch<NodeId, Vec<OnionKey>>,
}

impl MapPatch {
    pub fn apply(self, map: &mut Map) {
        map.version = self.version;
        map.salt = self.salt.unwrap_or(map.salt);
        if let Some(about) = self.about {
            map.about = about;
        }
        self.placements.apply(&mut map.shards);
        self.swarms.apply(&mut map.swarms);
        self.relays.apply(&mut map.relays);
        self.onion_keys.apply(&mut map.onion_keys);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RosterPatch {
    nodes: Patch<NodeId, NodeRecord>,
    plans: Patch<u32, ShardPlan>,
    hosts: Patch<HostId, Host>,
    departed: Patch<[u8; 8], Departure>,
    nodes_admitted: u32,
    monitor: Option<PublicKey>,
    policy: crate::Policy,
    passes: Vec<crate::PassRecord>,
    founded: bool,
}

impl RosterPatch {
    pub fn apply(self, roster: &mut Roster) {
        self.nodes.apply(&mut roster.nodes);
        self.plans.apply(&mut roster.shards);
        self.hosts.apply(&mut roster.hosts);
        self.departed.apply(&mut roster.departed);
        (roster.nodes_admitted, roster.monitor) = (self.nodes_admitted, self.monitor);
        (roster.policy, roster.passes, roster.founded) = (self.policy, self.passes, self.founded);
    }
}
