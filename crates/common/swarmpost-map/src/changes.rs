//! When each entry last changed, which is enough to cut an update from any older version without keeping history.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId, PublicKey, ShardId, SwarmId, codec};

use crate::annex::Cell;
use crate::pages::{Key, NetworkPages, Pages, Rows, TablePages};
use crate::{
    About, Annex, Departure, Host, Map, News, NodeRecord, OnionKey, Placement, Relay, Roster, ShardPlan,
};

/// Removals remembered for each table. Whoever is further behind gets the whole table.
const REMOVALS_MAX: usize = 4096;

/// A keyed collection that can be patched.
pub(crate) trait Table: Default {
    type Key: Copy + Ord;
    type Value: Clone + PartialEq;
    const IS_LIST: bool = false;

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
    const IS_LIST: bool = true;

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

impl<K: Copy, V> Patch<K, V> {
    fn keys(&self) -> impl Iterator<Item = K> {
        self.entries.iter().map(|(key, _)| *key)
    }

    fn is_empty(&self) -> bool {
        !self.whole && self.entries.is_empty()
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
}

impl<K: Key> Stamps<K> {
    fn pages(&self, table: &impl Rows<K>) -> TablePages<K> {
        TablePages { rows: Pages::of(table), horizon: self.horizon, stamps: Pages::of(&self.changed) }
    }

    /// Patches `table`, takes in the stamps that [`Stamps::since`] cut, and keeps `pages` true to both.
    fn apply<T: Table<Key = K> + Rows<K>>(
        &mut self,
        patch: Patch<K, T::Value>,
        newer: Self,
        table: &mut T,
        pages: &mut TablePages<K>,
    ) {
        let keys: Vec<K> = patch.keys().chain(newer.changed.keys().copied()).collect();
        // One removal from a list takes all later rows with it.
        let cuts_list = T::IS_LIST && patch.entries.iter().any(|(_, value)| value.is_none());
        let is_sweeping = patch.whole || cuts_list || self.horizon != newer.horizon;
        patch.apply(table);
        self.horizon = newer.horizon;
        self.changed.extend(newer.changed);
        if is_sweeping {
            self.changed.retain(|&key, stamp| *stamp > self.horizon || table.entry(key).is_some());
            *pages = self.pages(table);
        } else {
            pages.rows.renew(table, keys.iter().copied());
            pages.stamps.renew(&self.changed, keys.into_iter());
        }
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

    pub fn page(&self, map: &Map, roster: &Roster, pages: &mut NetworkPages) {
        pages.placements = self.placements.pages(&map.shards);
        pages.swarms = self.swarms.pages(&map.swarms);
        pages.relays = self.relays.pages(&map.relays);
        pages.onion_keys = self.onion_keys.pages(&map.onion_keys);
        pages.nodes = self.nodes.pages(&roster.nodes);
        pages.plans = self.plans.pages(&roster.shards);
        pages.hosts = self.hosts.pages(&roster.hosts);
        pages.departed = self.departed.pages(&roster.departed);
    }

    /// Appends this one's encoding, whose stamps are taken from `pages`.
    pub fn write(&self, pages: &NetworkPages, bytes: &mut Vec<u8>) {
        pages.placements.write_stamps(bytes);
        pages.swarms.write_stamps(bytes);
        pages.relays.write_stamps(bytes);
        pages.onion_keys.write_stamps(bytes);
        pages.nodes.write_stamps(bytes);
        pages.plans.write_stamps(bytes);
        pages.hosts.write_stamps(bytes);
        pages.departed.write_stamps(bytes);
        codec::encode_onto(&(self.about, &self.gaps), bytes);
    }

    pub fn without_stamps(&self) -> Self {
        Self { about: self.about, gaps: self.gaps.clone(), ..Self::default() }
    }

    /// Patches `map` and `roster`, and takes in what [`Changes::since`] cut.
    pub fn apply(
        &mut self,
        (of_map, of_roster, newer): (MapPatch, RosterPatch, Self),
        (map, roster, pages): (&mut Map, &mut Roster, &mut NetworkPages),
    ) {
        (map.version, map.salt) = (of_map.version, of_map.salt.unwrap_or(map.salt));
        if let Some(about) = of_map.about {
            map.about = about;
        }
        self.placements.apply(of_map.placements, newer.placements, &mut map.shards, &mut pages.placements);
        self.swarms.apply(of_map.swarms, newer.swarms, &mut map.swarms, &mut pages.swarms);
        self.relays.apply(of_map.relays, newer.relays, &mut map.relays, &mut pages.relays);
        self.onion_keys.apply(
            of_map.onion_keys,
            newer.onion_keys,
            &mut map.onion_keys,
            &mut pages.onion_keys,
        );
        self.nodes.apply(of_roster.nodes, newer.nodes, &mut roster.nodes, &mut pages.nodes);
        self.plans.apply(of_roster.plans, newer.plans, &mut roster.shards, &mut pages.plans);
        self.hosts.apply(of_roster.hosts, newer.hosts, &mut roster.hosts, &mut pages.hosts);
        self.departed.apply(of_roster.departed, newer.departed, &mut roster.departed, &mut pages.departed);
        (roster.nodes_admitted, roster.monitor) = (of_roster.nodes_admitted, of_roster.monitor);
        (roster.policy, roster.passes, roster.founded) =
            (of_roster.policy, of_roster.passes, of_roster.founded);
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

    pub fn page(&self, map: &Map, roster: &Roster, pages: &mut NetworkPages) {
        pages.map_annex = self.map.pages(&map.annex.0);
        pages.roster_annex = self.roster.pages(&roster.annex.0);
    }

    pub fn apply(
        &mut self,
        update: AnnexUpdate,
        (map, roster, pages): (&mut Map, &mut Roster, &mut NetworkPages),
        from: u64,
    ) {
        let AnnexUpdate { map: of_map, roster: of_roster, changes } = update;
        self.map.apply(of_map.or_implied(from), changes.map, &mut map.annex.0, &mut pages.map_annex);
        self.roster.apply(
            of_roster.or_implied(from),
            changes.roster,
            &mut roster.annex.0,
            &mut pages.roster_annex,
        );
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
        self.or_implied(from).apply(&mut annex.0);
    }

    fn or_implied(self, from: u64) -> Patch<Cell, Bytes> {
        self.0.unwrap_or(Self::implied(from))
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

/// What these patches would touch in `map` and `roster`, unless they replace a table of places or change the number of shards.
///
/// Only what changes by itself is left out of `is_lasting`, and every field is named, so that a new one is not forgotten.
pub(crate) fn news(
    (of_map, of_roster, of_annexes): (&MapPatch, &RosterPatch, &AnnexUpdate),
    (map, roster): (&Map, &Roster),
) -> Option<News> {
    let MapPatch { version: _, salt, about, placements, swarms: _, relays, onion_keys } = of_map;
    let RosterPatch { nodes, plans, hosts, departed, nodes_admitted, monitor, policy, passes, founded } =
        of_roster;
    if placements.whole || plans.whole || onion_keys.whole {
        return None;
    }
    let are_tables_kept = relays.is_empty() && nodes.is_empty() && hosts.is_empty() && departed.is_empty();
    let is_rest_kept = (salt.is_none() && about.is_none())
        && (of_annexes.map.0.is_none() && of_annexes.roster.0.is_none())
        && (nodes_admitted, monitor, founded) == (&roster.nodes_admitted, &roster.monitor, &roster.founded)
        && (policy, passes) == (&roster.policy, &roster.passes);
    let comes_or_goes =
        |(node, keys): &(NodeId, Option<_>)| keys.is_some() != map.onion_keys.contains_key(node);
    let mut news = News {
        has_other_hops: onion_keys.entries.iter().any(comes_or_goes),
        is_lasting: !(are_tables_kept && is_rest_kept),
        ..News::default()
    };
    for (shard, placement) in &placements.entries {
        placement.and(map.shards.entry(*shard))?;
        news.shards.insert(ShardId(*shard));
        news.members.extend(roster.shards.entry(*shard)?.members());
    }
    for (shard, plan) in &plans.entries {
        let (old, new) = (roster.shards.entry(*shard)?, plan.as_ref()?);
        let ShardPlan { target: _, holders: _, config_index: _, history, founder } = new;
        news.is_lasting |= (history, founder) != (&old.history, &old.founder);
        news.shards.insert(ShardId(*shard));
        news.members.extend(old.members().chain(new.members()));
    }
    Some(news)
}
