//! The signers' signed words that they cannot hear a node. No node is called lost without those of a majority.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::NodeId;
use swarmpost_map::{Network, NodeState, Roster};
use swarmpost_wire::testimony::Silence;

use crate::warrant::SIGNERS_SILENCES;

/// Versions may follow each other faster than the signers can answer.
const VERSIONS_BEHIND_MAX: u64 = 4;

/// Each with its signer. Those from the log are unchecked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Silences(Vec<(NodeId, Silence)>);

/// Whose word counts for a change to one version.
#[derive(Clone)]
pub(crate) struct Jury {
    pub signers: Vec<NodeId>,
    majority: usize,
    version: u64,
}

impl Jury {
    /// A map from before that rule has none.
    pub fn of(network: &Network) -> Option<Self> {
        (network.roster.policy.feature_level >= SIGNERS_SILENCES).then(|| Self {
            signers: network.signing_nodes().collect(),
            majority: network.signers().majority(),
            version: network.version,
        })
    }
}

impl Silences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a signer's latest word, if it is signed.
    pub fn hear(&mut self, from: NodeId, silence: Silence, network: &Network) {
        self.0.retain(|(signer, _)| *signer != from);
        self.extend(Self(vec![(from, silence)]).genuine(network));
    }

    pub fn genuine(&self, network: &Network) -> Self {
        let holds = |(signer, silence): &&(NodeId, Silence)| {
            network
                .roster
                .nodes
                .get(signer)
                .is_some_and(|it| silence.is_by(it.contact.key, &network.map.salt))
        };
        Self(self.0.iter().filter(holds).cloned().collect())
    }

    /// Those that name `node`, if they are enough.
    pub fn proof(&self, node: NodeId, jury: &Jury) -> Option<Self> {
        let counts = |(signer, silence): &&(NodeId, Silence)| {
            jury.signers.contains(signer)
                && silence.version >= jury.version.saturating_sub(VERSIONS_BEHIND_MAX)
                && silence.nodes.contains(&node)
        };
        let proof = self.0.iter().filter(counts);
        let signers = BTreeSet::from_iter(proof.clone().map(|(signer, _)| signer));
        (signers.len() >= jury.majority).then(|| Self(proof.cloned().collect()))
    }

    pub fn extend(&mut self, mut more: Self) {
        more.0.retain(|one| !self.0.contains(one));
        self.0.extend(more.0);
    }

    /// The rest are kept, since a signer may have stored its map some versions before its log ended.
    pub fn forget_spent(&mut self, roster: &Roster) {
        let is_lost = |node| roster.nodes.get(&node).is_some_and(|record| record.state == NodeState::Lost);
        self.0.retain(|(_, silence)| silence.nodes.iter().copied().any(is_lost));
    }
}
