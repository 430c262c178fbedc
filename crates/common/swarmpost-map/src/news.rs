//! What one update touched, so that a node redoes only what depends on that.

use std::collections::BTreeSet;

use swarmpost_base::{NodeId, ShardId};

/// All that may differ from the version before. It can name what has not changed, but leaves out nothing that has.
#[derive(Clone, Debug, Default)]
pub struct News {
    pub(crate) since: u64,
    /// The shards with a new plan or placement.
    pub shards: BTreeSet<ShardId>,
    /// Their members, before and after.
    pub members: BTreeSet<NodeId>,
    /// Whether a node has published its first onion key, or lost its last.
    pub has_other_hops: bool,
    /// Whether anything differs but where shards are, the swarms and the onion keys, all of which change by themselves.
    pub is_lasting: bool,
}

/// How a version was reached, which is no part of what it is.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastNews(pub Option<News>);

impl PartialEq for LastNews {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LastNews {}
