//! `node evict`.

use std::collections::BTreeSet;

use serde_json::json;
use swarmpost_base::NodeId;
use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::{Request, ShardStatus, Status};
use swarmpost_map::{NodeRole, NodeState};

use super::{nodes::Selection, words};
use crate::{exit::Exit, output::Output};

pub async fn evict(selection: &Selection, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let (mut session, nodes) = selection.open_to_remove().await?;
    if nodes.is_empty() {
        // An earlier run may have ended before every node had the map, or before it was noted.
        session.ask(Request::Evict(Vec::new())).await?;
        session.remember().await?;
        return output.result(
            "evicted",
            &json!({ "nodes": nodes, "costs": [] }),
            "Every node there has left already.",
        );
    }
    let costs = costs(&session.glance().await?, &nodes);
    let lines: String = costs.iter().map(|cost| format!("\n- {cost}")).collect();
    let warning = format!("Evicting {} cannot be undone.{lines}", words::some(&nodes));
    if !confirmed {
        return Err(Exit::Refused.because(format!("{warning}\nTo go ahead, add --yes.")));
    }
    output.note(warning);
    session.ask(Request::Evict(nodes.clone())).await?;
    session.remember().await?;
    let text = format!(
        "Evicted {}. No running node talks to it any more, any other learns that when it starts, and its key is never admitted again.",
        words::some(&nodes)
    );
    output.result("evicted", &json!({ "nodes": nodes, "costs": costs }), text)
}

fn costs(status: &Status, nodes: &[NodeId]) -> Vec<String> {
    let takes = |role| nodes.iter().any(|&node| status.node(node).is_some_and(|node| node.role == role));
    let staying = |role| {
        status.nodes.iter().filter(move |node| node.role == role && node.up && !nodes.contains(&node.node))
    };
    let mut costs = Vec::new();
    if takes(NodeRole::Storage) {
        let held: Vec<_> = status
            .shards
            .iter()
            .filter(|shard| shard.voters.iter().any(|voter| nodes.contains(voter)))
            .collect();
        let bytes = held.iter().map(|shard| shard.bytes).sum();
        costs.push(format!(
            "Copies of {} ({}) must be made again.",
            words::count(held.len(), "shard"),
            words::bytes(bytes)
        ));
        let is_bad = |voter: &&NodeId| {
            nodes.contains(voter) || status.node(**voter).is_none_or(|node| node.state == NodeState::Lost)
        };
        let past_repair =
            |shard: &&&ShardStatus| shard.voters.iter().filter(is_bad).count() > CRASHES_TOLERATED;
        let swarms: BTreeSet<_> = held.iter().filter(past_repair).map(|shard| shard.swarm).collect();
        if !swarms.is_empty() {
            costs.push(format!(
                "Saved mail in {} may be lost, and new mail waits for `network accept-loss`.",
                words::some(swarms)
            ));
        }
        let hosts: BTreeSet<_> = staying(NodeRole::Storage).map(|node| &node.host).collect();
        if hosts.len() < SWARM_MEMBERS_MIN {
            costs.push(format!(
                "Only {} would store mail, so nothing is copied until you admit more.",
                words::count(hosts.len(), "host")
            ));
        }
    }
    if takes(NodeRole::Relay) {
        costs.push(
            "Workers move to other relays. A guard has seen their passes, so rotate the pass.".to_owned(),
        );
    }
    if takes(NodeRole::Directory) {
        let left = staying(NodeRole::Directory).count();
        costs.push(format!(
            "The directory would have {} running, and stop signing with the evicted key.",
            words::count(left, "node")
        ));
    }
    costs.extend(status.why_not_stop(nodes).map(|why| format!("Service is at risk: {why}.")));
    costs
}
