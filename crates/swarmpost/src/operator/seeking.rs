//! Finding a directory whose nodes were all replaced while this folder did not look.

use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmpost_base::system_random;
use swarmpost_local::Operator;
use swarmpost_map::{Genesis, Network, NodeRole};
use tokio::{task::JoinSet, time::timeout};

use super::{going_back, session::Session};

/// Each answers with a whole map.
const NODES_ASKED: usize = 6;
const ANSWER_WAIT: Duration = Duration::from_secs(2);

impl Session {
    /// Asks some other nodes for their maps, and follows the newest if it has a new directory node that answers.
    pub async fn seek_directory(&mut self) {
        let Some(network) = self.map_of_the_fleet().await else { return };
        let (known, mut trial) = (self.operator.genesis.directory(), self.operator.clone());
        let directory = network.roster.with_role(NodeRole::Directory).map(|(_, record)| record.contact);
        trial.keep_to(directory.filter(|contact| !known.contains(contact)).collect());
        if trial.reaches_directory().await {
            self.try_to_follow_directory(&network);
        }
    }

    async fn map_of_the_fleet(&self) -> Option<Network> {
        let Operator { key, genesis, .. } = &self.operator;
        let seen = going_back::known_maps(self).unwrap_or_default().pop();
        let roster = seen.map_or_else(|| genesis.first_version().1, |network| network.roster);
        let fleet = roster.nodes.into_values().filter(|record| record.role != NodeRole::Directory);
        let calls =
            fleet.sample(&mut system_random(), NODES_ASKED).into_iter().map(|record| {
                let key = key.clone();
                async move {
                    timeout(ANSWER_WAIT, Operator::describe(&key, record.contact.address)).await.ok()?.ok()
                }
            });
        // Each map has been verified by that node's own network file.
        let roots = |genesis: &Genesis| (genesis.salt, genesis.operator, genesis.signers());
        let described = JoinSet::from_iter(calls).join_all().await.into_iter().flatten();
        let maps = described.filter_map(|(theirs, map)| map.filter(|_| roots(&theirs) == roots(genesis)));
        maps.max_by_key(|map| map.version)
    }
}
