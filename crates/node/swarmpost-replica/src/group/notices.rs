//! Who is told of a commit at once, and who with the next frame.
//!
//! Only a reader can be waiting for it. So each member tells the leader which topics its readers follow.

use std::collections::VecDeque;

use swarmpost_base::NodeId;

use super::ShardCopy;
use crate::node::Node;
use crate::wire::Body;
use crate::{KIND_DATA, READ_FRESHNESS, Topics};

/// A longer stretch of entries is not searched for a topic.
const SEARCHED_ENTRIES_MAX: u64 = 64;

/// What this member's readers follow.
#[derive(Default)]
pub struct Following {
    /// Since the last renewal.
    wanted: Topics,
    told: Topics,
}

impl Following {
    pub fn is_any(&self) -> bool {
        self.told != Topics::NONE
    }
}

/// The topics of a leader's entries, until they are committed.
#[derive(Default)]
pub struct Notices {
    proposed: VecDeque<(u64, Topics)>,
    /// The commit index when they were last taken.
    committed: u64,
    /// The last commit that concerned every member. Each is asked until it confirms that one.
    pub for_all: u64,
}

impl Notices {
    pub fn note_proposed(&mut self, index: u64, topic: Option<Topics>) {
        self.proposed.extend(topic.map(|topic| (index, topic)));
    }

    pub fn are_taken_through(&self, committed: u64) -> bool {
        self.committed == committed
    }

    /// The topics of what has been committed since the last call, unless that is nothing, or concerns every member.
    pub fn take(&mut self, committed: u64) -> Option<Topics> {
        let (mut topics, mut count) = (Topics::NONE, 0);
        while let Some((_, topic)) = self.proposed.pop_front_if(|(index, _)| *index <= committed) {
            (topics, count) = (topics | topic, count + 1);
        }
        if std::mem::replace(&mut self.committed, committed) + count < committed {
            self.for_all = committed;
            return None;
        }
        (count > 0).then_some(topics)
    }
}

impl ShardCopy {
    pub fn follow(&mut self, node: &mut Node, topics: Topics) {
        let Following { wanted, told } = self.following;
        self.following = Following { wanted: wanted | topics, told: told | topics };
        if let Some(leader) = self.leader().filter(|leader| *leader != self.me && self.following.told != told)
        {
            self.send(node, leader, Body::Follow(self.following.told));
        }
    }

    /// Tells the leader again, and forgets the topics that nobody has followed since the last time.
    pub(super) fn renew_following(&mut self, node: &mut Node) -> Topics {
        let (wanted, was_any) = (self.following.wanted, self.following.is_any());
        self.following = Following { wanted: Topics::NONE, told: wanted };
        if let Some(leader) = self.leader().filter(|leader| *leader != self.me && was_any) {
            self.send_later(node, leader, Body::Follow(wanted));
        }
        wanted
    }

    pub(super) fn on_follow(&mut self, node: &mut Node, from: NodeId, topics: Topics) {
        let Some(member) = self.member_mut(from) else { return };
        let before = std::mem::replace(&mut member.followed, topics);
        if before | topics != before {
            node.peers.hurry(from);
        }
    }

    /// A member that holds a read index says "that is the end" without a look at what awaits a commit.
    pub(super) fn notify_promptly(&mut self, node: &mut Node, id: NodeId) {
        if let Some(member) = self.member_mut(id) {
            member.prompt_until = node.now + READ_FRESHNESS;
            node.peers.hurry(id);
        }
    }

    /// Whether a reader at `id` may be waiting for the commit of entries with these topics.
    pub(super) fn awaits_notice(&self, node: &Node, id: NodeId, topics: Option<Topics>) -> bool {
        let Some((member, topics)) = self.member(id).zip(topics) else { return true };
        node.peers.stopping || node.now < member.prompt_until || member.followed & topics != Topics::NONE
    }

    /// The next leader may then be unable to commit, and mail whose notice died with this one would be unreadable.
    pub fn has_full_voter(&self, node: &Node) -> bool {
        let is_full = |voter| node.is_live(node.now, voter) && !node.has_room(node.now, voter);
        self.membership.all_voters().any(is_full)
    }

    /// Whether the leader may know, and not have said, that an entry past `applied` for which `is_wanted` holds is committed.
    pub fn may_lack_notice(
        &self,
        node: &Node,
        applied: u64,
        topic: Topics,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let last = self.last_index();
        let is_followed = topic & self.peer_checks.long_followed() & self.following.told == topic;
        // No leader holds a notice back from a swarm with a full disk, and this one may never give a read index.
        let may_be_stuck = !self.raft.commit_to_current_term() && self.has_full_voter(node);
        if last <= applied || is_followed || may_be_stuck {
            return false;
        }
        let may_be_wanted = |index| match self.entries(index, index, 0).as_deref() {
            Ok([entry]) => entry.kind == KIND_DATA && is_wanted(&entry.data),
            _ => true,
        };
        last - applied > SEARCHED_ENTRIES_MAX
            || !self.is_in_memory(applied + 1)
            || (applied + 1..=last).any(may_be_wanted)
    }
}
