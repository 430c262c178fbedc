//! The bytes that a version's signatures cover, and going back to a version from them.

use swarmpost_base::codec::{self, encode_onto};

use super::Network;
use crate::changes::{AnnexChanges, Changes};
use crate::{Annex, Map, Roster};

impl Network {
    /// Brings the digests into line with the pages.
    pub(super) fn hash(&mut self) {
        let mut bytes = Vec::new();
        let mut hash = |key: Option<[u8; 32]>, write: fn(&Self, &mut Vec<u8>)| -> [u8; 32] {
            bytes.clear();
            write(self, &mut bytes);
            key.map_or_else(|| blake3::hash(&bytes), |key| blake3::keyed_hash(&key, &bytes)).into()
        };
        let mut rest = hash(None, Self::write_rest);
        if self.roster.annex != Annex::default() || self.annex_changes != AnnexChanges::default() {
            rest = hash(Some(rest), Self::write_rest_tail);
        }
        let whole = match self.map.annex == Annex::default() {
            true => rest,
            false => hash(Some(rest), |network, bytes| network.pages.map_annex.rows.write(bytes)),
        };
        self.digests = Digests { map: hash(None, Self::write_map), rest, whole };
    }

    fn write_map(&self, bytes: &mut Vec<u8>) {
        let Map { version, salt, about, shards: _, swarms: _, relays: _, onion_keys: _, annex: _ } =
            &self.map;
        encode_onto(&(version, salt, about), bytes);
        self.pages.placements.rows.write(bytes);
        self.pages.swarms.rows.write(bytes);
        self.pages.relays.rows.write(bytes);
        self.pages.onion_keys.rows.write(bytes);
    }

    fn write_rest(&self, bytes: &mut Vec<u8>) {
        let Roster {
            nodes: _,
            hosts: _,
            departed: _,
            nodes_admitted,
            monitor,
            shards: _,
            policy,
            passes,
            founded,
            annex: _,
        } = &self.roster;
        encode_onto(&self.version, bytes);
        self.pages.nodes.rows.write(bytes);
        self.pages.hosts.rows.write(bytes);
        self.pages.departed.rows.write(bytes);
        encode_onto(&(nodes_admitted, monitor), bytes);
        self.pages.plans.rows.write(bytes);
        encode_onto(&(policy, passes, founded), bytes);
        self.changes.write(&self.pages, bytes);
        encode_onto(&self.chain, bytes);
    }

    fn write_rest_tail(&self, bytes: &mut Vec<u8>) {
        self.pages.roster_annex.rows.write(bytes);
        self.pages.map_annex.write_stamps(bytes);
        self.pages.roster_annex.write_stamps(bytes);
    }

    /// All of it but the tables, for which its pages stand.
    pub(super) fn without_tables(&self) -> Self {
        let (Map { version, salt, about, .. }, roster) = (&self.map, &self.roster);
        Self {
            version: self.version,
            map: Map { version: *version, salt: *salt, about: about.clone(), ..Map::default() },
            roster: Roster {
                nodes_admitted: roster.nodes_admitted,
                monitor: roster.monitor,
                policy: roster.policy.clone(),
                passes: roster.passes.clone(),
                founded: roster.founded,
                ..Roster::default()
            },
            changes: self.changes.without_stamps(),
            annex_changes: AnnexChanges::default(),
            first_signers: self.first_signers.clone(),
            chain: self.chain.clone(),
            released: self.released.clone(),
            pages: self.pages.clone(),
            digests: self.digests,
            endorsements: self.endorsements.clone(),
            news: self.news.clone(),
        }
    }

    /// Undoes [`Network::without_tables`].
    pub(super) fn with_tables(mut self) -> Self {
        fn read<T: serde::de::DeserializeOwned>(write: impl FnOnce(&mut Vec<u8>)) -> T {
            let mut bytes = Vec::new();
            write(&mut bytes);
            codec::decode(&bytes).expect("pages hold what the codec wrote")
        }
        self.map = read(|bytes| self.write_map(bytes));
        (self.version, self.roster, self.changes, self.chain) =
            read::<(_, _, Changes, _)>(|bytes| self.write_rest(bytes));
        self.map.annex = read(|bytes| self.pages.map_annex.rows.write(bytes));
        (self.roster.annex, self.annex_changes) = read(|bytes| self.write_rest_tail(bytes));
        self
    }

    /// Encodes every page afresh.
    pub(super) fn page(&mut self) {
        self.changes.page(&self.map, &self.roster, &mut self.pages);
        self.annex_changes.page(&self.map, &self.roster, &mut self.pages);
    }
}

/// Hashes of the map, of all the rest but the map's annex, and of that with the annex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Digests {
    pub map: [u8; 32],
    pub rest: [u8; 32],
    pub whole: [u8; 32],
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{HostId, NodeId};

    use super::*;
    use crate::testing::{TestNetwork, node_key};
    use crate::trust::with_tail;

    #[test]
    fn the_pages_hash_as_release_0_4_0_hashes_the_whole() {
        let mut test = TestNetwork::new(100, 30, 5, 300);
        let plain = test.network.clone();
        test.replace_directory();
        let annexed = test.change(|map, roster| {
            map.annex.set(crate::Column::new(200), 70, &1u8);
            roster.set_site(HostId(130), "north");
            roster.nodes.retain(|node, _| node.0 > 70);
            (1..70).for_each(|node| roster.bar(node_key(NodeId(node)).public(), crate::Departure::Retired));
        });
        for network in [plain, annexed] {
            let Network { version, map, roster, changes, annex_changes, chain, .. } = &*network;
            let rest = crate::trust::digest(&(version, roster, changes, chain));
            let rest = with_tail(rest, &(roster.annex.clone(), annex_changes.clone()));
            let whole = with_tail(rest, &map.annex);
            assert_eq!(network.digests, Digests { map: crate::trust::digest(map), rest, whole });
            assert_eq!(network.without_tables().with_tables(), *network);
        }
    }
}
