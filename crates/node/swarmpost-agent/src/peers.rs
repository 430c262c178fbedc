//! Whom a node talks to, and about what.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::NodeId;
use swarmpost_map::{Duty, Network, NodeRole, ShardPlan};
use swarmpost_service::{Peers, stall_limit};
use swarmpost_wire::peer::PeerFrame;

use crate::addresses::Addresses;

/// A relay keeps links to this many more nodes in each site, for its soundings and to pass maps on.
const SAMPLE_PER_SITE: usize = 12;

/// A relay keeps a link to every node that it exchanges onions with. A storage node keeps one to all who share a shard with it.
pub(crate) fn table(network: &Network, addresses: &Addresses, me: NodeId) -> Peers {
    let roster = &network.roster;
    let wanted: BTreeSet<NodeId> = match roster.nodes[&me].role {
        NodeRole::Relay => of_relay(network, me),
        NodeRole::Directory => roster.with_role(NodeRole::Directory).map(|(node, _)| node).collect(),
        NodeRole::Storage => {
            let members = roster.shards.iter().map(ShardPlan::members);
            members.filter(|members| members.clone().any(|member| member == me)).flatten().collect()
        }
    };
    let is_guard = |node: &NodeId| roster.duty(*node).is_some_and(|duty| duty != Duty::Middle);
    let is_directory = roster.nodes[&me].role == NodeRole::Directory;
    Peers {
        me,
        admitted: roster.nodes.iter().map(|(&node, record)| (node, addresses.contact(record))).collect(),
        warm: wanted.into_iter().filter(|node| *node != me && roster.nodes.contains_key(node)).collect(),
        watched: roster.nodes.keys().copied().filter(|node| is_directory && is_guard(node)).collect(),
        stall_limit: stall_limit(roster.policy.retention),
    }
}

fn of_relay(Network { map, roster, .. }: &Network, me: NodeId) -> BTreeSet<NodeId> {
    let is_middle = |node| roster.duty(node) == Some(Duty::Middle);
    let (mut wanted, mut others) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    for &node in map.onion_keys.keys().filter(|node| **node != me) {
        match is_middle(me) != is_middle(node) {
            true => _ = wanted.insert(node),
            false => others.entry(roster.site(node)).or_default().push(node),
        }
    }
    // By the keys, so that the sample is spread over hosts, differs between relays, and outlasts a change of the map.
    let number =
        |node| roster.nodes.get(&node).and_then(|record| record.contact.key.0.first_chunk().copied());
    let number = |node| number(node).map_or(0, u64::from_le_bytes);
    for mut nodes in others.into_values() {
        nodes.sort_by_cached_key(|&node| number(node) ^ number(me));
        wanted.extend(nodes.into_iter().take(SAMPLE_PER_SITE));
    }
    wanted
}

/// Whether a node in role `from` has any business sending `frame` to one in role `to`.
///
/// Admission alone is not enough: a seized relay that could speak Raft could fetch a shard's log, or replace it.
pub(crate) fn may_send(from: NodeRole, to: NodeRole, frame: &PeerFrame) -> bool {
    use NodeRole::{Directory, Relay, Storage};
    match frame {
        PeerFrame::Ping | PeerFrame::Pong | PeerFrame::Control(_) => true,
        PeerFrame::Stamp(_) => to == Relay,
        PeerFrame::Forward(..) => matches!((from, to), (Relay, Relay | Storage)),
        PeerFrame::Back(..) => matches!((from, to), (Relay | Storage, Relay)),
        PeerFrame::Replica(_) => matches!((from, to), (Storage, Storage) | (Directory, Directory)),
        PeerFrame::Reach(_) => matches!((from, to), (Relay, Relay)),
        PeerFrame::Member(_) => matches!((from, to), (Storage, Storage | Relay)),
        PeerFrame::Deposits(_) => {
            matches!((from, to), (Storage, Directory) | (Directory, Storage | Directory))
        }
    }
}
