//! How much of the network a relay reaches. A middle tells the guards, and a guard tells its workers.
//!
//! It comes from the state of links alone and is the same for all who hear it, so it names no destination.

use std::collections::BTreeSet;

use swarmpost_base::{NodeId, SwarmId, limits::ACK_COPIES_MIN};
use swarmpost_map::Duty;
use swarmpost_service::Context;
use swarmpost_wire::peer::{PeerFrame, Reach};

use crate::peers::Peers;

/// Those to whom this relay passes onions.
pub fn next_hops(cx: &Context<'_>) -> Vec<NodeId> {
    let map = &cx.network.map;
    match cx.network.roster.duty(cx.me) {
        Some(Duty::Middle) => map.swarms.values().flatten().copied().collect(),
        _ => map.relays_with(Duty::Middle).map(|(node, _)| node).collect(),
    }
}

/// Whether a middle hears no member of a swarm that has a quorum.
pub fn is_out(peers: &Peers, members: &[NodeId]) -> bool {
    members.iter().all(|&member| !peers.usable(member) || peers.is_isolated(member))
}

pub fn swarms_out(cx: &Context<'_>, peers: &Peers) -> BTreeSet<SwarmId> {
    let swarms = cx.network.map.swarms.iter();
    swarms.filter(|(_, members)| is_out(peers, members)).map(|(&swarm, _)| swarm).collect()
}

pub fn of_middle(cx: &Context<'_>, peers: &Peers) -> Reach {
    let swarms = &cx.network.map.swarms;
    let heard = |members: &[NodeId]| members.iter().filter(|&&member| peers.usable(member)).count();
    let out = swarms.values().filter(|members| 2 * heard(members) <= members.len()).count();
    let is_whole = |members: &[NodeId]| {
        let serving = members.iter().filter(|&&member| peers.is_heard(member) && !peers.is_isolated(member));
        serving.count() >= (members.len() / 2 + 1).max(ACK_COPIES_MIN)
    };
    if !swarms.is_empty() && swarms.values().all(|members| is_whole(members)) {
        Reach::All
    } else if 2 * out <= swarms.len() {
        Reach::Most
    } else if swarms.values().any(|members| heard(members) > 0) {
        Reach::Little
    } else {
        Reach::Nothing
    }
}

/// Does nothing unless `node` is a guard.
pub fn tell(cx: &mut Context<'_>, node: NodeId, reach: Reach) {
    if cx.network.roster.duty(node).is_some_and(|duty| duty != Duty::Middle) {
        cx.send(node, PeerFrame::Reach(reach));
    }
}

/// The reach of a guard's best middle.
pub fn of_guard(cx: &Context<'_>, peers: &Peers) -> Reach {
    let middles = next_hops(cx).into_iter().filter(|&middle| peers.usable(middle));
    middles.map(|middle| peers.reach(middle)).max().unwrap_or(Reach::Nothing)
}

/// Whether another guard may do better. None can if this one hears every middle, however little those reach.
pub fn is_hampered(cx: &Context<'_>, peers: &Peers) -> bool {
    let map = &cx.network.map;
    let is_slower = (map.relays.get(&cx.me))
        .is_some_and(|me| me.is_slow() && map.relays_with(me.duty).any(|(_, other)| !other.is_slow()));
    is_slower || of_guard(cx, peers) < Reach::Most && next_hops(cx).into_iter().any(|it| !peers.usable(it))
}

/// Whether most of the middles that a guard hears reach every swarm. One that is starting, cut off or lying is outvoted.
pub fn is_all_clear(cx: &Context<'_>, peers: &Peers) -> bool {
    let heard = Vec::from_iter(next_hops(cx).into_iter().filter(|&middle| peers.is_heard(middle)));
    2 * heard.iter().filter(|&&middle| peers.reach(middle) == Reach::All).count() > heard.len()
}
