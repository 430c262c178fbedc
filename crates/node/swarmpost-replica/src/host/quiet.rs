//! Judging, for all of a node's groups together, whether their swarm is [quiet](crate::quiet).

use swarmpost_base::NodeId;

use super::Replicas;
use crate::node::Node;

impl Replicas {
    /// At each tick.
    pub(super) fn review_quiet(&mut self) {
        let leader = self.sole_leader();
        let Node { quiet, peers, now, settings, .. } = &mut self.node;
        let before = std::mem::replace(&mut quiet.leader, leader);
        match self.groups.values().next().filter(|_| leader == Some(settings.me)) {
            Some(group) => quiet.choose_trailers(*now, peers, settings.me, &group.membership.voters),
            None => quiet.call_on_trailers(peers),
        }
        let heard_at = before.and_then(|leader| peers.heard_at(leader));
        peers.rest_under(*now, leader.filter(|leader| *leader != settings.me), heard_at.unwrap_or(*now));
    }

    fn sole_leader(&self) -> Option<NodeId> {
        let (node, first) = (&self.node, self.groups.values().next()?);
        let leader = first.untroubled_leader(node)?;
        let is_alike = |group: &crate::group::ShardCopy| {
            group.untroubled_leader(node) == Some(leader)
                && group.membership.voters == first.membership.voters
        };
        let is_quiet = self.parked.is_empty()
            && node.peers.are_all_well(node.now, leader)
            && self.groups.values().skip(1).all(is_alike);
        is_quiet.then_some(leader)
    }

    /// Calls on the trailers if a commit is late.
    pub(super) fn watch_commits(&mut self) {
        let Node { quiet, peers, now, .. } = &mut self.node;
        let lacks = |id, index| self.groups.get(&id).and_then(|group| group.voters_awaited(index));
        if let Some((id, index)) = quiet.take_late(*now, |id, index| lacks(id, index).is_none()) {
            quiet.note_late(*now, lacks(id, index).into_iter().flatten());
            quiet.call_on_trailers(peers);
        }
    }
}
