//! Restarting a fleet that is carrying mail, and waiting for it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use swarmpost_base::NodeId;
use swarmpost_directory::admin::Status;

use super::host_plan::{HostPlan, Need, Node};
use super::{Fleet, Pace, apply, plan::Plan};
use crate::exit::Exit;
use crate::operator::findings::{Findings, Verdict};
use crate::operator::{health, session::Session};

const LOOK_GAP: Duration = Duration::from_millis(500);
const NOTE_GAP: Duration = Duration::from_secs(10);

/// Restarts the nodes whose program or settings are old, a site at a time, and within it as many hosts as may stop together.
///
/// It goes on only while the status is healthy. Comparing with the status at the start would not do, since a second run
/// would take the first one's damage for normal.
pub async fn restart_in_turn(
    fleet: &Fleet,
    session: &mut Session,
    plan: &mut Plan<'_>,
    pace: &Pace,
) -> anyhow::Result<()> {
    // One host goes first, so that a program which does not work costs no more than that.
    let (mut hosts_max, mut last_turn) = (1, BTreeSet::new());
    while plan.needing(Need::Restart).next().is_some() {
        let next = async |session: &mut Session, status: &Status| {
            let is_urgent = |host: &&HostPlan<'_>| needs_restart_to_mend(host, status, plan.status.as_ref());
            if let Ok(batch) = batch(status, plan.needing(Need::Restart).filter(is_urgent), hosts_max) {
                return Ok(Ok(batch));
            }
            if let Some(host) = lost_at_its_address(plan, status, &last_turn) {
                return Ok(Ok(BTreeSet::from([host.host.line])));
            }
            let objection = objection(session, status, plan, pace).await?;
            Ok(objection.map_or_else(|| batch(status, plan.needing(Need::Restart), hosts_max), Err))
        };
        let left = plan.needing(Need::Restart).count();
        let lead = format!("stopped with {left} of the hosts still to restart");
        let lines = wait(session, pace, &lead, next).await?;
        let is_due = |host: &HostPlan<'_>| lines.contains(&host.host.line);
        fleet.announce("Restarting", plan.hosts.iter().filter(|host| is_due(host)));
        let restart = async |host: &mut HostPlan<'_>| {
            apply::start(fleet, host, Need::Restart, "restart", "").await?;
            host.nodes.iter_mut().for_each(|node| node.need = Need::Nothing);
            Ok(())
        };
        fleet.ssh.each(plan.hosts.iter_mut().filter(|host| is_due(host)), restart).await?;
        apply::admit(fleet, session, plan.hosts.iter().filter(|host| is_due(host))).await?;
        (hosts_max, last_turn) = (usize::MAX, lines);
        if plan.needing(Need::Restart).next().is_none() {
            let is_well = async |session: &mut Session, status: &Status| {
                Ok(objection(session, status, plan, pace).await?.map_or(Ok(()), Err))
            };
            wait(session, pace, "every host has been restarted", is_well).await?;
        }
    }
    Ok(())
}

/// Whether the status cannot become healthy until this host has been restarted.
///
/// That is so if it has left its address, or runs the program at which an earlier run stopped. A host that has failed
/// since the `first` status is no such case, or a bad program could spread through its victims.
fn needs_restart_to_mend(host: &HostPlan<'_>, now: &Status, first: Option<&Status>) -> bool {
    let due = host.needing(Need::Restart);
    let is_all_out = |status| ids(status, due.clone()).iter().all(|&node| is_out(status, node));
    has_left_its_address(host, now) || is_all_out(now) && first.is_some_and(is_all_out)
}

fn has_left_its_address(host: &HostPlan<'_>, status: &Status) -> bool {
    let has_moved = |node: &&Node| {
        node.record.as_ref().is_some_and(|(_, record)| record.contact.address != node.config.address)
    };
    ids(status, host.needing(Need::Restart).filter(has_moved)).iter().any(|&node| is_out(status, node))
}

/// A host that nobody can dial until it restarts. If too many are so, the directory never gives any of them leave to stop.
///
/// They go one at a time, each once the hosts of the last turn can be dialled.
fn lost_at_its_address<'a>(
    plan: &'a Plan<'a>,
    status: &Status,
    last_turn: &BTreeSet<usize>,
) -> Option<&'a HostPlan<'a>> {
    let last =
        plan.hosts.iter().filter(|host| last_turn.contains(&host.host.line)).flat_map(|host| &host.nodes);
    let is_back = |&node: &NodeId| status.node(node).is_some_and(|node| node.up && !node.undiallable);
    let may_go = ids(status, last.filter(|node| !node.is_leaving)).iter().all(is_back);
    plan.needing(Need::Restart).find(|host| may_go && has_left_its_address(host, status))
}

/// The lines of those of `hosts` that may stop together, in the site of the first.
fn batch<'a>(
    status: &Status,
    hosts: impl Iterator<Item = &'a HostPlan<'a>>,
    hosts_max: usize,
) -> Result<BTreeSet<usize>, String> {
    let (mut lines, mut stopping, mut site, mut refusal) = (BTreeSet::new(), Vec::new(), None, String::new());
    for planned in hosts {
        let host = planned.host;
        if *site.get_or_insert(&host.site) != &host.site || lines.len() == hosts_max {
            continue;
        }
        let with_it = [stopping.clone(), ids(status, planned.needing(Need::Restart))].concat();
        match status.why_not_stop(&with_it) {
            Some(why) => refusal = format!("{} may not stop, since {why}", host.name),
            None => {
                lines.insert(host.line);
                stopping = with_it;
            }
        }
    }
    if lines.is_empty() { Err(refusal) } else { Ok(lines) }
}

/// What speaks against restarting any more.
async fn objection(
    session: &mut Session,
    status: &Status,
    plan: &Plan<'_>,
    pace: &Pace,
) -> anyhow::Result<Option<String>> {
    for planned in &plan.hosts {
        let done = planned.nodes.iter().filter(|node| node.need != Need::Restart && !node.is_leaving);
        if let Some(why) = status.why_not_ready(&ids(status, done)) {
            return Ok(Some(format!("on {}, {why}", planned.host.name)));
        }
    }
    let mut findings = health::findings(session, status).await?;
    crate::operator::deposits::add_findings(session, &mut findings).await;
    let Findings(findings) = findings;
    let mut faults = findings.iter().filter(|finding| finding.verdict != Verdict::Healthy);
    Ok(faults
        .find(|fault| {
            fault.verdict == Verdict::Failing || !pace.despite.iter().any(|kind| kind == fault.kind.name())
        })
        .map(|fault| match fault.verdict {
            Verdict::Failing => format!("the status is Failing: {}", fault.message),
            _ => format!(
                "the status is Degraded: {}. To go on all the same, add --despite {}",
                fault.message,
                fault.kind.name()
            ),
        }))
}

pub async fn await_directory(session: &mut Session, pace: &Pace) -> anyhow::Result<()> {
    wait(session, pace, "the nodes have been started", async |_, _| Ok(Ok(()))).await
}

/// Until the network is founded, and every node serves. New copies may take hours more.
pub async fn await_service(session: &mut Session, plan: &Plan<'_>, pace: &Pace) -> anyhow::Result<()> {
    let serves = async |_: &mut Session, status: &Status| {
        if let Some(awaited) = &status.founding_waits_for {
            return Ok(Err(format!("the network is waiting for {awaited}")));
        }
        for planned in &plan.hosts {
            let running = planned.nodes.iter().filter(|node| !node.is_leaving);
            let mut nodes = ids(status, running);
            nodes.retain(|&node| is_out(status, node));
            if let Some(why) = status.why_not_ready(&nodes) {
                return Ok(Err(format!("on {}, {why}", planned.host.name)));
            }
        }
        Ok(Ok(()))
    };
    wait(session, pace, "the nodes have been started", serves).await
}

/// Shows `judge` fresh statuses until it has no objection, or the time is up.
async fn wait<T>(
    session: &mut Session,
    pace: &Pace,
    lead: &str,
    judge: impl AsyncFn(&mut Session, &Status) -> anyhow::Result<Result<T, String>>,
) -> anyhow::Result<T> {
    let (start, mut told) = (Instant::now(), None);
    loop {
        let look = async {
            let status = session.status().await?;
            judge(session, &status).await
        };
        let (exit, why) = match look.await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(why)) => (Exit::Unhealthy, why),
            Err(error) if Exit::of(&error) == Exit::Unreachable => (Exit::Unreachable, format!("{error:#}")),
            Err(error) => return Err(error),
        };
        if start.elapsed() >= pace.wait {
            return Err(exit.because(format!(
                "{lead}, but {why}\nSee `swarmpost network status`, and then run this again."
            )));
        }
        if told.unwrap_or(start).elapsed() >= NOTE_GAP {
            session.output.note(format!("Waiting, since {why}"));
            told = Some(Instant::now());
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

fn is_out(status: &Status, node: NodeId) -> bool {
    status.node(node).is_some_and(|node| !node.ready || node.undiallable)
}

fn ids<'a>(status: &Status, nodes: impl Iterator<Item = &'a Node>) -> Vec<NodeId> {
    let keys = BTreeSet::from_iter(nodes.filter_map(Node::key));
    status.nodes.iter().filter(|node| keys.contains(&node.key)).map(|node| node.node).collect()
}
