//! What the map says of where shards are.

use swarmpost_base::{NodeId, ShardId, limits::SWARM_MEMBERS_MAX};
use swarmpost_map::{History, NodeRole, NodeState};
use swarmpost_replica::{Plan, Replicas};
use swarmpost_service::Context;
use swarmpost_wire::mail::Refusal;

/// Tells the replicas where each shard should be. Whoever was lost only by hearsay no longer is.
pub fn announce(cx: &Context<'_>, replicas: &mut Replicas, was_told_lost: bool) {
    let (map, roster) = (&cx.network.map, &cx.network.roster);
    let news = cx.network.news_since(replicas.plan_version());
    replicas.set_plan_version(cx.network.version);
    if news.is_none_or(|news| news.is_lasting) {
        replicas.set_hosts(roster.with_role(NodeRole::Storage).map(|(id, node)| (id, node.host.0)).collect());
        replicas.set_sites(roster.nodes.keys().filter_map(|&id| Some((id, roster.site(id)?.0))).collect());
    }
    if was_told_lost || news.is_none_or(|news| news.is_lasting) {
        name_the_lost(cx, replicas, &[]);
    }
    if news.is_none_or(|news| news.is_lasting || news.members.contains(&cx.me)) || replicas.has_moving_group()
    {
        replicas.set_copy_pace(cx.network.copy_pace(cx.me));
    }
    let shards = news.map_or_else(
        || (0..roster.shards.len() as u32).map(ShardId).collect(),
        |news| Vec::from_iter(news.shards.iter().copied()),
    );
    for shard in shards {
        let place = shard.0 as usize;
        let Some((plan, placement)) = roster.shards.get(place).zip(map.shards.get(place)) else { continue };
        let plan = Plan {
            reserves: Vec::new(),
            target: plan.target.clone(),
            preferred: Some(placement.leader),
            holders: plan.holders.clone(),
            config_index: plan.config_index,
            history: plan.history,
        };
        replicas.set_plan(shard, plan);
    }
    replicas.set_plans_start(map.about.last_restore(), History::log_number(map.about.last_restore()));
}

/// Tells them who is not waited for: those whom the map calls lost, and `others`.
pub fn name_the_lost(cx: &Context<'_>, replicas: &mut Replicas, others: &[NodeId]) {
    let lost = cx.network.roster.nodes.iter().filter(|(_, node)| node.state == NodeState::Lost);
    replicas.set_lost(lost.map(|(id, _)| id).chain(others).copied().chain(cx.network.departed()).collect());
}

/// The other nodes that may serve a shard which this one does not, likeliest first.
pub fn others(cx: &Context<'_>, shard: ShardId) -> Vec<NodeId> {
    let (map, plan) = (&cx.network.map, &cx.network.roster.shards[shard.0 as usize]);
    // A holder that has no copy has given it up, so the move is further on than the map says.
    let (first, second) = match plan.holders.contains(&cx.me) {
        true => (&plan.target[..], &plan.holders[..]),
        false => (&plan.holders[..], &plan.target[..]),
    };
    let leader = Some(map.placement(shard).leader).filter(|leader| first.contains(leader));
    let mut others = Vec::new();
    for &node in leader.iter().chain(first).chain(second) {
        if node != cx.me && !others.contains(&node) && others.len() < SWARM_MEMBERS_MAX {
            others.push(node);
        }
    }
    others
}

pub fn elsewhere(cx: &Context<'_>, shard: ShardId) -> Refusal {
    Refusal::Elsewhere(others(cx, shard))
}

/// The other nodes that hold `shard`, or are to.
pub fn fellows(cx: &Context<'_>, shard: ShardId) -> Vec<NodeId> {
    let plan = cx.network.roster.shards.get(shard.0 as usize);
    plan.into_iter().flat_map(|plan| plan.members()).filter(|member| *member != cx.me).collect()
}
