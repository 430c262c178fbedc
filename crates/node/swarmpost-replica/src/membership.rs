//! A group's configuration. Each change is logged whole, so none is ever replayed over another.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, ProgressTracker};
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, codec};

const VERSION: u8 = 1;
/// The most nodes in one configuration: far more than two swarms.
const MEMBERS_MAX: usize = 64;

/// Who votes, and who only follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that made it.
    pub index: u64,
    /// The newest version of the plans that a change has followed.
    pub plan_version: u64,
    /// The voters, or the incoming half of a joint configuration.
    pub voters: BTreeSet<NodeId>,
    /// The other half. Empty unless the configuration is joint.
    pub outgoing: BTreeSet<NodeId>,
    /// Members without a vote. One that is also outgoing votes until the joint configuration ends.
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn founding(voters: &[NodeId]) -> Self {
        let voters = voters.iter().copied().collect();
        Self { index: 1, plan_version: 0, voters, outgoing: BTreeSet::new(), learners: BTreeSet::new() }
    }

    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// The configuration in the entry at `index`, if that is what `data` is.
    pub fn decode(index: u64, data: &[u8]) -> Option<Self> {
        codec::decode_versioned(VERSION, data)
            .ok()
            .filter(|found: &Self| found.index == index && found.is_valid())
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && !self.contains(NodeId(0))
            && self.members().count() <= MEMBERS_MAX
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn halves(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|half| !half.is_empty())
    }

    pub fn votes(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.votes(node) || self.learners.contains(&node)
    }

    /// The voters of both halves.
    pub fn all_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.union(&self.outgoing).copied()
    }

    /// The members that vote in neither half.
    pub fn only_learners(&self) -> impl Iterator<Item = NodeId> {
        self.learners.difference(&self.outgoing).copied()
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.all_voters().chain(self.only_learners())
    }

    /// The library's form of a valid configuration, with fresh progress that starts at `next_index`.
    pub fn tracker(&self, appends_in_flight_max: usize, next_index: u64) -> ProgressTracker {
        fn changes<'a>(
            nodes: impl IntoIterator<Item = &'a NodeId>,
            change_type: ConfChangeType,
        ) -> impl Iterator<Item = ConfChangeSingle> {
            nodes.into_iter().map(move |node| ConfChangeSingle {
                change_type,
                node_id: node.0.into(),
                ..Default::default()
            })
        }
        let mut tracker = ProgressTracker::new(appends_in_flight_max);
        let wanted = changes(&self.voters, ConfChangeType::AddNode)
            .chain(changes(&self.learners, ConfChangeType::AddLearnerNode));
        let (one_by_one, together): (Vec<_>, Vec<_>) = if self.is_joint() {
            let entering = changes(&self.outgoing, ConfChangeType::RemoveNode).chain(wanted);
            (changes(&self.outgoing, ConfChangeType::AddNode).collect(), entering.collect())
        } else {
            (wanted.collect(), Vec::new())
        };
        for change in one_by_one {
            let (configuration, added) =
                Changer::new(&tracker).simple(&[change]).expect("a valid configuration");
            tracker.apply_conf(configuration, added, next_index);
        }
        if self.is_joint() {
            let (configuration, added) =
                Changer::new(&tracker).enter_joint(false, &together).expect("a valid configuration");
            tracker.apply_conf(configuration, added, next_index);
        }
        tracker
    }
}
