//! `node evict`.

use std::collections::BTreeSet;

use data_encoding::HEXLOWER;
use serde_json::json;
use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MIN};
use swarmpost_base::{NodeId, PublicKey};
use swarmpost_directory::admin::{Request, ShardStatus, Status};
use swarmpost_local::Operator;
use swarmpost_map::{Contact, Departure, Exclusion, NodeRole, NodeState, Signers};
use tokio::task::JoinSet;

use super::{nodes::Selection, recovery, session::Session, words};
use crate::{exit::Exit, output::Output};

/// In the operator's folder: the nodes and hosts that were evicted. A map shows one that had left already only as retired.
pub const EVICTED_FILE: &str = "evicted";

pub async fn evict(selection: &Selection, confirmed: bool, output: Output) -> anyhow::Result<()> {
    let (mut session, nodes) = selection.open_to_remove().await?;
    let forgotten = forgotten_keys(&mut session, selection).await?;
    if nodes.is_empty() && !forgotten.is_empty() && !confirmed {
        return Err(Exit::Refused.because(
            "A node there joined after the backup. Barring its key cannot be undone.\nTo go ahead, add --yes.",
        ));
    }
    if nodes.is_empty() {
        bar(&mut session, &forgotten, output).await?;
        if confirmed {
            note_evicted(&mut session, selection).await?;
        }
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
    take_off_roster(&mut session, &nodes).await?;
    bar(&mut session, &forgotten, output).await?;
    session.remember().await?;
    note_evicted(&mut session, selection).await?;
    let text = format!(
        "Evicted {}. No running node talks to it any more, any other learns that when it starts, and its key is never admitted again.",
        words::some(&nodes)
    );
    output.result("evicted", &json!({ "nodes": nodes, "costs": costs }), text)
}

/// A directory node that is to go may lie. So the others stop hearing it and are asked in its place, and only a signed map
/// shows that it is done.
async fn take_off_roster(session: &mut Session, nodes: &[NodeId]) -> anyhow::Result<()> {
    let network = session.network().await?;
    let (leaving, staying): (Vec<_>, Vec<_>) =
        network.roster.with_role(NodeRole::Directory).partition(|(node, _)| nodes.contains(node));
    if !leaving.is_empty() {
        session.operator.learn_directory(staying.iter().map(|(_, record)| record.contact));
        let staying = staying.iter().map(|(_, record)| record.contact).collect();
        shun(&mut session.operator, network.signers(), staying, nodes).await;
    }
    session.ask(Request::Evict(nodes.to_vec())).await?;
    if session.network().await?.roster.nodes.keys().any(|node| nodes.contains(node)) {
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

pub fn node_name(node: NodeId) -> String {
    format!("node {node}")
}

pub fn host_name(host: &str) -> String {
    format!("host {}", host.to_ascii_lowercase())
}

/// Whether the `noted` evictions include this node of a restored roster, which a later map shows as retired.
pub fn is_noted(noted: &str, node: NodeId, key: PublicKey, host: &str) -> bool {
    let (names, key) = ([node_name(node), host_name(host)], HEXLOWER.encode(&key.0));
    noted.lines().any(|line| {
        let (name, retired) = line.split_once('\t').unwrap_or((line, ""));
        names.iter().any(|own| own == name) && retired.split(' ').any(|start| key.starts_with(start))
    })
}

/// A restore gives numbers out again, and a host gets new nodes, so a name means only a key that has retired by now.
async fn note_evicted(session: &mut Session, selection: &Selection) -> anyhow::Result<()> {
    let departed = session.network().await?.roster.departed;
    let retired = departed.iter().filter(|(_, how)| **how == Departure::Retired);
    let keys: Vec<_> = retired.map(|(key, _)| HEXLOWER.encode(key)).collect();
    if keys.is_empty() {
        return Ok(());
    }
    session.note(EVICTED_FILE, selection.given().map(|name| format!("{name}\t{}", keys.join(" "))))
}

/// The keys that the folder's maps list on the selected hosts, and that a restore has made the roster forget.
async fn forgotten_keys(session: &mut Session, selection: &Selection) -> anyhow::Result<Vec<Exclusion>> {
    let (roster, mut keys) = (session.network().await?.roster, Vec::new());
    for lost in session.remembered()? {
        let forgotten = roster.forgotten_from(&lost.roster);
        let selected = forgotten.filter(|record| selection.names(&lost.roster.hosts[&record.host].name));
        keys.extend(selected.map(|record| Exclusion::departed(record.contact.key, Departure::Evicted)));
    }
    Ok(keys)
}

async fn bar(session: &mut Session, keys: &[Exclusion], output: Output) -> anyhow::Result<()> {
    if !keys.is_empty() {
        recovery::exclude(session, keys).await?;
        output.note("Barred the keys of the nodes that joined there after the backup.");
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_lists_no_keys_still_names_its_node() {
        let key = PublicKey([7; 32]);
        assert!(is_noted("node n15\n", NodeId(15), key, "h15"));
        assert!(is_noted("host h15\r\n", NodeId(15), key, "H15"));
        assert!(!is_noted("node n1\nhost h1\n", NodeId(15), key, "h15"));
        assert!(!is_noted("host h15\t0808080808080808\n", NodeId(15), key, "h15"));
    }
}
