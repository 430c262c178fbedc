//! Which members are known to be up.
//!
//! Only a middle can say that a member is down, and it could keep the onion and deliver it later. So a head that it has
//! had can never be called refused on its word. That is no loss while the relays give the all-clear, since the head will be
//! saved. Otherwise a new head goes only to a member that has just answered. If there is none, a probe goes first, and meets
//! the outage in its place.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, Moment, NodeId};
use swarmpost_map::Map;

use crate::timing::REST;

/// When each member last answered a send or a probe. Reads do not count, or a send guard would learn what the worker reads.
#[derive(Default)]
pub(crate) struct Alive(BTreeMap<NodeId, Moment>);

impl Alive {
    pub(crate) fn note(&mut self, now: Moment, member: NodeId) {
        self.0.retain(|_, at| now < *at + REST);
        self.0.insert(member, now);
    }

    /// Forgets the swarm of `mailbox`, which has failed.
    pub(crate) fn forget(&mut self, map: &Map, mailbox: &MailboxId) {
        let members = map.members(map.shard_of(mailbox));
        self.0.retain(|node, _| !members.contains(node));
    }

    /// A member for `mailbox` that has just answered: its leader if that has, or else the latest.
    pub(crate) fn member(&self, now: Moment, map: &Map, mailbox: &MailboxId) -> Option<NodeId> {
        let shard = map.shard_of(mailbox);
        let heard = map.members(shard).iter().filter_map(|node| Some((*node, *self.0.get(node)?)));
        let fresh = heard.filter(|(_, at)| now < *at + REST);
        fresh.max_by_key(|&(node, at)| (node == map.placement(shard).leader, at)).map(|(node, _)| node)
    }
}
