//! Whom a node talks to, and about what.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;
use swarmpost_map::{Network, NodeRole, ShardPlan};
use swarmpost_service::{Peers, stall_limit};
use swarmpost_wire::peer::PeerFrame;

use crate::addresses::Addresses;

/// A relay keeps a link to every node that workers can name. A storage node keeps one to all who share a shard with it.
pub(crate) fn table(network: &Network, addresses: &Addresses, me: NodeId) -> Peers {
    let roster = &network.roster;
    let wanted: BTreeSet<NodeId> = match roster.nodes[&me].role {
        NodeRole::Relay => network.map.onion_keys.keys().copied().collect(),
        NodeRole::Directory => roster.with_role(NodeRole::Directory).map(|(node, _)| node).collect(),
        NodeRole::Storage => {
            let members = roster.shards.iter().map(ShardPlan::members);
            members.filter(|members| members.clone().any(|member| member == me)).flatten().collect()
        }
    };
    Peers {
        me,
        admitted: roster.nodes.iter().map(|(&node, record)| (node, addresses.contact(record))).collect(),
        warm: wanted.into_iter().filter(|node| *node != me && roster.nodes.contains_key(node)).collect(),
        stall_limit: stall_limit(roster.policy.retention),
    }
}

/// Whether a node in role `from` has any business sending `frame` to one in role `to`.
///
/// Admission alone is not enough: a seized relay that could speak Raft could fetch a shard's log, or replace it.
pub(crate) fn may_send(from: NodeRole, to: NodeRole, frame: &PeerFrame) -> bool {
    use NodeRole::{Directory, Relay, Storage};
    match frame {
        PeerFrame::Ping | PeerFrame::Pong | PeerFrame::Control(_) => true,
        PeerFrame::Forward(..) => matches!((from, to), (Relay, Relay | Storage)),
        PeerFrame::Back(..) => matches!((from, to), (Relay | Storage, Relay)),
        PeerFrame::Replica(_) => matches!((from, to), (Storage, Storage) | (Directory, Directory)),
        PeerFrame::Reach(_) => matches!((from, to), (Relay, Relay)),
        PeerFrame::Member(_) => matches!((from, to), (Storage, Storage | Relay)),
    }
}
