//! `node evict`.

use std::collections::BTreeSet;

use serde_json::json;
use swarmpost_base::NodeId;
use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::{Request, ShardStatus, Status};
use swarmpost_facts::Decision;
use swarmpost_local::Operator;
use swarmpost_map::{Contact, Network, NodeRole, NodeState, Signers};
use swarmpost_wire::report::CopyHealth;
use tokio::task::JoinSet;

use super::{nodes::Selection, session::Session, words};
use crate::{exit::Exit, output::Output};

pub async fn evict(selection: &Selection, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let (mut session, nodes) = selection.open_with_former_hosts(output).await?;
    let (network, rulings) = (session.network().await?, session.facts.rulings());
    let ruled = session.ruled_roster().await?;
    let (given, hosts) = (selection.given(&ruled), selection.hosts(&ruled));
    let (_, first) = session.operator.genesis.first_version();
    let mut missed = rulings.gone_back_from(&hosts, &first, &network.roster);
    missed.retain(|node| !nodes.contains(node));
    if !missed.is_empty() {
        return Err(Exit::Refused.because(format!(
            "{} had that host's name, and has an earlier one again, as after a restore. \
             Give the numbers of the nodes to evict; see `swarmpost node list`",
            words::some(&missed)
        )));
    }
    let mut decisions: Vec<_> =
        hosts.iter().flat_map(|host| rulings.evict_forgotten(host, &network.roster)).collect();
    if nodes.is_empty() && !decisions.is_empty() && !confirmed {
        return Err(Exit::Refused.because(
            "A node there joined after the backup. Barring its key cannot be undone.\nTo go ahead, add --yes.",
        ));
    }
    if confirmed {
        if !decisions.is_empty() {
            output.note("Barring the keys of the nodes that joined there after the backup.");
        }
        decisions.extend(given.iter().filter_map(|name| rulings.evict_retired(name, &network)));
    }
    if nodes.is_empty() {
        // Even with nothing to decide: an earlier run may have ended before every node had the map.
        session.decide(decisions).await?;
        session.remember().await?;
        return output.result(
            "evicted",
            &json!({ "nodes": nodes, "costs": [] }),
            "Every node there has left already.",
        );
    }
    let costs = costs(&session.glance().await?, &network, &nodes);
    let lines: String = costs.iter().map(|cost| format!("\n- {cost}")).collect();
    let warning = format!("Evicting {} cannot be undone.{lines}", words::some(&nodes));
    if !confirmed {
        return Err(Exit::Refused.because(format!("{warning}\nTo go ahead, add --yes.")));
    }
    output.note(warning);
    take_off_roster(&mut session, &network, &nodes, decisions).await?;
    let text = format!(
        "Evicted {}. No running node talks to it any more, any other learns that when it starts, and its key is never admitted again.",
        words::some(&nodes)
    );
    output.result("evicted", &json!({ "nodes": nodes, "costs": costs }), text)
}

/// A directory node that is to go may lie. So the others stop hearing it and are asked in its place, and only a signed map
/// shows that it is done.
async fn take_off_roster(
    session: &mut Session,
    network: &Network,
    nodes: &[NodeId],
    mut decisions: Vec<Decision>,
) -> anyhow::Result<()> {
    if let Some(node) = nodes.iter().find(|node| !(1..=network.roster.nodes_admitted).contains(&node.0)) {
        return Err(Exit::Refused.because(format!("there is no node {node}")));
    }
    let listed = nodes.iter().filter_map(|node| network.roster.nodes.get(node));
    decisions.extend(listed.map(|record| Decision::Evict(record.contact.key.into())));
    let (leaving, staying): (Vec<_>, Vec<_>) =
        network.roster.with_role(NodeRole::Directory).partition(|(node, _)| nodes.contains(node));
    if !leaving.is_empty() {
        session.operator.learn_directory(staying.iter().map(|(_, record)| record.contact));
        let staying = staying.iter().map(|(_, record)| record.contact).collect();
        shun(&mut session.operator, network.signers(), staying, nodes).await;
    }
    session.decide(decisions).await?;
    if session.remember().await?.roster.nodes.keys().any(|node| nodes.contains(node)) {
        return Err(Exit::Unknown.because(
            "a directory node has called the eviction done, but the signed map does not show it. \
             If that node is seized, block its address here and at the other directory nodes. Then run this again",
        ));
    }
    Ok(())
}

/// Has the directory nodes that stay go on without `nodes`, if enough of them run. If not, the leader will say who is missing.
async fn shun(operator: &mut Operator, signers: &Signers, staying: Vec<Contact>, nodes: &[NodeId]) {
    let ask_all = async |contacts: &[Contact], request: Request| {
        let calls = JoinSet::from_iter(contacts.iter().map(|&contact| {
            let (operator, request) = (operator.clone(), request.clone());
            async move { operator.ask_at(contact, &request).await.ok().map(|_| contact) }
        }));
        let answered = Vec::from_iter(calls.join_all().await.into_iter().flatten());
        let signing = answered.iter().filter(|contact| signers.keys.contains(&contact.key));
        (signing.count() >= signers.majority()).then_some(answered)
    };
    if let Some(running) = ask_all(&staying, Request::HasLog).await
        && ask_all(&running, Request::Shun(nodes.to_vec())).await.is_some()
    {
        operator.keep_to(staying);
    }
}

fn costs(status: &Status, network: &Network, nodes: &[NodeId]) -> Vec<String> {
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
                words::some(&swarms)
            ));
        }
        // A majority has saved each message. After a loss that may be one node.
        let may_lack_copy = |shard: &&&ShardStatus| {
            let sound = shard.copies.iter().filter(|copy| copy.health == Some(CopyHealth::Current));
            let left = sound.filter(|copy| shard.voters.contains(&copy.node) && !nodes.contains(&copy.node));
            !swarms.contains(&shard.swarm) && 2 * left.count() < shard.voters.len()
        };
        let unsure: BTreeSet<_> = held.iter().filter(may_lack_copy).map(|shard| shard.swarm).collect();
        if !unsure.is_empty() {
            costs.push(format!(
                "Saved mail in {} may be lost: too few other members are known to have it all.",
                words::some(unsure)
            ));
        }
        if network.roster.names_a_loss() || network.map.about.last_restore() > 0 {
            costs.push("Any mail from before a loss that it has yet to hand over is given up.".to_owned());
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
