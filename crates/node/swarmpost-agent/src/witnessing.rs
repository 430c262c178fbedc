//! The shards for which a directory node's record of progress is evidence.
//!
//! A record that was copied into place may be from a backup, like the swarms that ask about it, and an empty one knows
//! nothing. Such a node becomes a witness for a shard only on evidence from outside its files.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::Network;
use swarmpost_wire::report::Witnessed;

#[derive(Default)]
pub(crate) struct Witnessing {
    /// These are stored with the record, and count at the next start if its file is the original.
    pub shards: BTreeSet<ShardId>,
    /// Those of them that were seen to serve, or that the operator let go on, while some directory process has been running.
    live: BTreeSet<ShardId>,
    /// What each directory node last said of itself.
    told: BTreeMap<NodeId, Witnessed>,
    /// The version of the network by which all that was last weighed.
    reviewed: Option<u64>,
    has_grown: bool,
}

impl Witnessing {
    pub fn of(shards: BTreeSet<ShardId>) -> Self {
        Self { shards, ..Self::default() }
    }

    /// No shard has a leader in a restored state, so one that has a leader needs no other witness.
    pub fn see(&mut self, shard: ShardId) {
        self.has_grown |= self.live.insert(shard);
        self.shards.insert(shard);
    }

    pub fn hear(&mut self, from: NodeId, witnessed: Witnessed) {
        let known = self.told.entry(from).or_default();
        known.version = known.version.max(witnessed.version);
        known.live.extend(witnessed.live);
        known.stored.extend(witnessed.stored);
        self.reviewed = None;
    }

    /// Takes the word of one node that has been running, or of most signers' files. One original alone may have been off for long.
    pub fn review(&mut self, network: &Network) {
        if self.reviewed.replace(network.version) == Some(network.version) {
            return;
        }
        // No mail is saved before the founding.
        if !network.roster.founded {
            all_shards(network).for_each(|shard| self.see(shard));
        }
        // The operator's word holds only with the history that it began.
        let heard = self.told.values_mut().filter(|told| told.version <= network.version);
        Vec::from_iter(heard.flat_map(|told| std::mem::take(&mut told.live)))
            .into_iter()
            .for_each(|shard| self.see(shard));
        let signers = Vec::from_iter(network.signing_nodes().filter_map(|signer| self.told.get(&signer)));
        for shard in all_shards(network) {
            if signers.iter().filter(|told| told.stored.contains(&shard)).count()
                >= network.signers().majority()
            {
                self.has_grown |= self.shards.insert(shard);
            }
        }
    }

    /// Whether there is more to store and to tell since the last call.
    pub fn take_growth(&mut self) -> bool {
        std::mem::take(&mut self.has_grown)
    }

    pub fn told(&self, network: &Network) -> Witnessed {
        Witnessed { version: network.version, live: self.live.clone(), stored: &self.shards - &self.live }
    }
}

pub(crate) fn all_shards(network: &Network) -> impl Iterator<Item = ShardId> + use<> {
    (0..network.map.shards.len() as u32).map(ShardId)
}

#[cfg(test)]
mod tests {
    use swarmpost_map::NodeRole;
    use swarmpost_map::testing::{TestNetwork, node_record};

    use super::*;

    const SHARD: ShardId = ShardId(0);
    const SIGNERS: [NodeId; 3] = [NodeId(100), NodeId(101), NodeId(102)];

    fn network() -> TestNetwork {
        let mut test = TestNetwork::new(3, 1, 5, 1);
        let keys = test.network.signers().keys.clone();
        test.change(|_, roster| {
            for (node, key) in SIGNERS.into_iter().zip(keys) {
                let mut record = node_record(node, NodeRole::Directory);
                record.contact.key = key;
                roster.nodes.insert(node, record);
            }
        });
        test
    }

    #[test]
    fn it_takes_the_files_of_most_signers() {
        let (network, mut own) = (network().network, Witnessing::default());
        for (from, is_enough) in [(SIGNERS[1], false), (NodeId(200), false), (SIGNERS[2], true)] {
            own.hear(from, Witnessing::of([SHARD].into()).told(&network));
            own.review(&network);
            assert_eq!(own.shards.contains(&SHARD), is_enough);
        }
    }

    #[test]
    fn the_word_of_a_running_node_waits_for_the_map_that_it_had() {
        let (mut test, mut own, mut other) = (network(), Witnessing::default(), Witnessing::default());
        let before = test.network.clone();
        other.see(SHARD);
        own.hear(SIGNERS[1], other.told(&test.change(|_, _| {})));
        own.review(&before);
        assert!(own.shards.is_empty());
        own.review(&test.network);
        assert!(own.shards.contains(&SHARD));
    }
}
