//! Sites, numbered from 0.

use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::NodeRole;

use crate::{World, node::Node};

pub(crate) fn name(site: usize) -> String {
    format!("site{site}")
}

/// See [`crate::Layout::sites`].
pub(crate) fn deal(nodes: &mut [Node], sites: usize) {
    for alike in nodes.chunk_by_mut(|one, other| one.card.role == other.card.role) {
        let mut dealt: Vec<_> = (0..sites).cycle().take(alike.len()).collect();
        if alike[0].card.role != NodeRole::Directory {
            dealt.sort_unstable();
        }
        alike.iter_mut().zip(dealt).for_each(|(node, site)| node.card.site = Some(name(site)));
    }
}

impl World {
    /// The nodes in `site` that have not been destroyed, of every role.
    pub fn site(&self, site: usize) -> Vec<NodeId> {
        self.all_nodes().into_iter().filter(|&node| self.node(node).card.site == Some(name(site))).collect()
    }

    /// The most voters that a shard has in one site, by its leader. Joint configurations are passed over.
    pub fn most_voters_in_one_site(&self) -> usize {
        let led =
            (0..self.layout.shards).map(ShardId).filter_map(|shard| self.copy(self.leader(shard)?, shard));
        let fullest = led.filter(|copy| !copy.joint).filter_map(|copy| {
            let mut sites: Vec<_> = copy.voters.iter().map(|&voter| &self.node(voter).card.site).collect();
            sites.sort_unstable();
            sites.chunk_by(PartialEq::eq).map(<[_]>::len).max()
        });
        fullest.max().unwrap_or(0)
    }
}
