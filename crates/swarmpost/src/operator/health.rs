//! `network status`: a verdict, and then only the exceptions, so that any fleet fits one screen.

use std::mem;
use std::time::{Duration, Instant};

use serde_json::json;
use swarmpost_directory::admin::Status;
use swarmpost_local::Operator;
use swarmpost_map::{Network, NodeRole, NodeState};

use super::findings::{Findings, Verdict};
use super::session::Session;
use super::{deposits, going_back, guards, overview, words};
use crate::{exit::Exit, output::Output};

const LOOK_GAP: Duration = Duration::from_millis(250);
/// A node counts as undiallable until its new address has been tried, and that has been reported.
const REDIAL_WAIT: Duration = Duration::from_secs(10);

pub async fn status(mut session: Session, wait: Option<Duration>, output: Output) -> anyhow::Result<()> {
    let (start, timeout) = (Instant::now(), session.timeout);
    // The directory's own nodes may be the ones that are waited for, at any point.
    let look = async |session: &mut Session, is_fresh| {
        session.timeout = timeout.max(wait.unwrap_or_default().saturating_sub(start.elapsed()));
        let status = if is_fresh { overview::status(session).await } else { overview::glance(session).await };
        session.timeout = timeout;
        status
    };
    let mut status = look(&mut session, true).await?;
    let waits = |status: &Status| {
        let may_have_moved =
            start.elapsed() < REDIAL_WAIT && status.nodes.iter().any(|node| node.undiallable);
        (!(status.ready && status.settled) || may_have_moved)
            && wait.is_some_and(|wait| start.elapsed() < wait)
    };
    let mut has_merged = false;
    loop {
        // The directory may have been unable to merge until now, and what it is given may move shards.
        if !waits(&status) && (mem::replace(&mut has_merged, true) || !session.try_to_merge().await) {
            break;
        }
        while waits(&look(&mut session, false).await?) {
            tokio::time::sleep(LOOK_GAP).await;
        }
        status = look(&mut session, true).await?;
    }
    let mut findings = all_findings(&mut session, &status).await?;
    let unfinished = deposits::add_findings(&mut session, &mut findings).await;
    let Findings(findings) = findings;
    let verdict = findings.first().map_or(Verdict::Healthy, |worst| worst.verdict);
    let with = |role| status.nodes.iter().filter(|node| node.role == role).count();
    let (relays, storage, directory) =
        (with(NodeRole::Relay), with(NodeRole::Storage), with(NodeRole::Directory));
    let bytes: u64 = status.shards.iter().map(|shard| shard.bytes).sum();
    let mut lines = vec![format!(
        "{verdict:?}: {}, {} in {}, {}. {} in {}.",
        words::count(relays, "relay"),
        words::count(storage, "storage node"),
        words::count(status.swarms.len(), "swarm"),
        words::count(directory, "directory node"),
        words::bytes(bytes),
        words::count(status.shards.len(), "shard"),
    )];
    lines.extend(findings.iter().map(|finding| {
        format!("{} {}", if finding.verdict == Verdict::Healthy { '-' } else { '!' }, finding.message)
    }));
    let fields = json!({
        "verdict": verdict,
        "ready": status.ready,
        "settled": status.settled,
        "version": status.version,
        "relays": relays,
        "storage_nodes": storage,
        "directory_nodes": directory,
        "swarms": status.swarms.len(),
        "shards": status.shards.len(),
        "bytes": bytes,
        "findings": Vec::from_iter(findings.iter().map(|finding| finding.fields(&status))),
    });
    output.result("network_status", &fields, lines.join("\n"))?;
    if let Some(mut merge) = unfinished.filter(|_| status.founded) {
        output.note(
            "Saving workers' sign-outs in this folder. If you stop this, the next status goes on with it.",
        );
        let merged = merge.run(&mut session).await;
        merge.note_unkept(&session);
        merged.map_err(|error| Exit::Unhealthy.because(format!("not all sign-outs are saved: {error:#}")))?;
    }
    if verdict != Verdict::Healthy {
        Err(Exit::Unhealthy.because("the network needs attention"))
    } else if wait.is_some() && !(status.ready && status.settled) {
        Err(Exit::Unhealthy.because(format!("the network did not settle in time: {}", awaited(&status))))
    } else {
        Ok(())
    }
}

/// All that `status` and the operator's folder show, apart from the sign-outs.
pub async fn findings(session: &mut Session, status: &Status) -> anyhow::Result<Findings> {
    let network = going_back::informed_network(session, status).await?;
    findings_by(session, status, network.as_ref()).await
}

/// Those, and whether workers can get in. A restart must not wait for that, since it may be what mends an address.
pub async fn all_findings(session: &mut Session, status: &Status) -> anyhow::Result<Findings> {
    let network = going_back::informed_network(session, status).await?;
    let mut findings = findings_by(session, status, network.as_ref()).await?;
    if let Some(network) = network {
        guards::add_findings(status, &network.map, &mut findings).await;
    }
    Ok(findings)
}

async fn findings_by(
    session: &mut Session,
    status: &Status,
    network: Option<&Network>,
) -> anyhow::Result<Findings> {
    let overloaded = overview::overloaded(session, status).await?;
    let mut findings = Findings::of(status).with_overloaded(&overloaded);
    if Operator::read_key(&session.folder).is_ok_and(|key| key.public() != session.operator.key.public())
        && !session.is_monitor()
    {
        findings.add_earlier_key();
    }
    let rulings = session.facts.rulings();
    let evicted = status.nodes.iter().filter(|node| rulings.evicts(node.key, node.node, &node.host));
    findings.add_evicted(evicted.map(|node| node.node).collect());
    if let Some(network) = network {
        going_back::add_findings(session, status, network, &mut findings).await?;
    }
    Ok(findings)
}

/// What keeps a healthy network from being ready and settled.
fn awaited(status: &Status) -> String {
    let unready = status.nodes.iter().filter(|node| node.state == NodeState::Active && !node.ready);
    let retiring = status.nodes.iter().filter(|node| node.state == NodeState::Retiring);
    let moving = status.shards.iter().filter(|shard| shard.moving.is_some());
    let lists = [
        ("away or not ready", words::some(unready.map(|node| node.node))),
        ("retiring", words::some(retiring.map(|node| node.node))),
        ("moving", words::some(moving.map(|shard| shard.shard))),
    ];
    let named = lists.iter().filter(|(_, names)| !names.is_empty());
    let named: Vec<_> = named.map(|(state, names)| format!("{names} {state}")).collect();
    match (named.is_empty(), status.settled) {
        (false, _) => named.join("; "),
        (true, true) => "some node has yet to report the newest map".to_owned(),
        (true, false) => "the directory has yet to plan or sign a change".to_owned(),
    }
}
