//! `network monitor`: gives Prometheus its targets from the roster, and the status as metrics and as a page.
//!
//! A dead swarm has nobody left to report it, so the alert for one has to come from outside.

use std::collections::BTreeMap;
use std::fs::ReadDir;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::{Json, Router, response::Html, routing::get};
use jiff::Timestamp;
use serde_json::{Value, json};
use swarmpost_base::{NodeId, SigningKey, system_random};
use swarmpost_directory::admin::Status;
use swarmpost_facts::Setting;
use swarmpost_local::Operator;
use swarmpost_map::{NodeRole, NodeState};
use swarmpost_node::files::{self, NETWORK_FILE};
use swarmpost_node::metrics::{self, Page};
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::findings::{Findings, Verdict};
use super::session::{MONITOR_KEY_FILE, Session};
use super::{dashboard, going_back, health, overview, remedies::Kind, swarms};
use crate::{exit::Exit, output::Output};

/// The last list of targets. Prometheus keeps its own only in memory, and with none would miss that every node is down.
const TARGETS_FILE: &str = "targets-seen";
/// The pages are never older than this and the gap together.
const LOOK_WAIT: Duration = Duration::from_secs(20);
const LOOK_GAP: Duration = Duration::from_secs(5);
const PAGE_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Pages {
    metrics: String,
    dashboard: String,
    /// For when the directory does not answer.
    blind_page: String,
    /// Who can ask the directory whether it is still there.
    operator: Option<Operator>,
    /// `None` until the directory has first answered this folder.
    targets: Option<Value>,
}

/// It is safe to repeat: a key that is in `folder` already is used again.
pub async fn make_key(mut session: Session, folder: &Path, output: Output) -> anyhow::Result<()> {
    let (key_file, network_file) = (folder.join(MONITOR_KEY_FILE), folder.join(NETWORK_FILE));
    if !files::is_written(&key_file) {
        let holds_more =
            |entries: ReadDir| entries.flatten().any(|entry| !files::is_draft(&entry.file_name()));
        if !key_file.exists() && folder.read_dir().is_ok_and(holds_more) {
            return Err(Exit::BadInput.because(format!("{} is not empty", folder.display())));
        }
        files::write_key(&key_file, &SigningKey::generate(&mut system_random()))?;
    }
    let is_ours =
        files::read_network(&network_file).is_ok_and(|held| held.salt == session.operator.genesis.salt);
    if is_ours {
        files::rewrite_text(&network_file, &session.operator.genesis.to_toml())?;
    } else if !files::is_written(&network_file) {
        files::write_text(&network_file, &session.operator.genesis.to_toml())?;
    }
    session.merge(Exit::Unreachable).await?;
    let setting = Setting::Monitor(Some(files::read_key(&key_file)?.public()));
    session.decide([session.facts.rulings().set(setting)]).await?;
    going_back::give_map(folder, &session.remember().await?)?;
    let text = format!("{} may now see the status, and can change nothing.", folder.display());
    output.result("monitor_key", &json!({ "folder": folder.to_string_lossy() }), text)
}

pub async fn run(mut session: Session, listen: SocketAddr, output: Output) -> anyhow::Result<()> {
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let address = listener.local_addr()?;
    let (mut addresses, last_targets) = going_back::read(&session, TARGETS_FILE).unwrap_or_default();
    let listed = session.operator.genesis.directory().into_iter().map(|contact| contact.address.to_string());
    let blind_page = dashboard::blind_page(listed);
    let (pages, for_metrics) = watch::channel(Pages {
        metrics: metrics(None),
        dashboard: blind_page.clone(),
        blind_page,
        operator: None,
        targets: last_targets,
    });
    let (for_targets, for_dashboard) = (for_metrics.clone(), for_metrics.clone());
    let router = Router::new()
        .route("/", get(async move || Html(present_page(&for_dashboard).await)))
        .route(
            "/metrics",
            get(async move || {
                ([(CONTENT_TYPE, metrics::CONTENT_TYPE)], for_metrics.borrow().metrics.clone())
            }),
        )
        .route(
            "/targets",
            get(async move || {
                for_targets.borrow().targets.clone().map(Json).ok_or(StatusCode::SERVICE_UNAVAILABLE)
            }),
        );
    tokio::spawn(axum::serve(listener, router).into_future());
    let text = format!("Serving a page, /metrics and /targets on http://{address}");
    output.result("monitoring", &json!({ "address": address }), text)?;

    session.timeout = session.timeout.min(LOOK_WAIT);
    let mut is_blind = false;
    loop {
        session.try_to_merge().await;
        match look(&mut session).await {
            Ok(None) => {}
            Ok(Some((status, findings))) => {
                is_blind = false;
                let targets = Some(targets(&status, &mut addresses));
                if let Some(_lock) = going_back::lock(&session) {
                    going_back::write(&session, TARGETS_FILE, &(&addresses, &targets));
                }
                let seen = Some((&status, &findings));
                pages.send_replace(Pages {
                    metrics: metrics(seen),
                    dashboard: dashboard::page(&status, &findings, Timestamp::now()),
                    blind_page: dashboard::blind_page(directory_in(&status)),
                    operator: Some(session.operator.clone()),
                    targets,
                });
            }
            Err(error) => {
                pages.send_modify(|pages| {
                    (pages.metrics, pages.dashboard) = (metrics(None), pages.blind_page.clone())
                });
                if !std::mem::replace(&mut is_blind, true) {
                    output.note(format!("{error:#}"));
                }
            }
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

/// `None` while the leader is new, since running nodes then look silent.
async fn look(session: &mut Session) -> anyhow::Result<Option<(Status, Findings)>> {
    let status = overview::glance(session).await?;
    if status.listening {
        return Ok(None);
    }
    let findings = health::all_findings(session, &status).await?;
    Ok(Some((status, findings)))
}

fn directory_in(status: &Status) -> impl Iterator<Item = String> {
    let directory = status.nodes.iter().filter(|node| node.role == NodeRole::Directory);
    directory.map(|node| format!("{} on {} ({})", node.node, node.host, node.address))
}

/// A look that gets no answer takes long to fail, and the last verdict must not stand meanwhile.
async fn present_page(pages: &watch::Receiver<Pages>) -> String {
    let operator = pages.borrow().operator.clone();
    let is_answered = async { operator?.reaches_directory().await.then_some(()) };
    match tokio::time::timeout(PAGE_WAIT, is_answered).await {
        Ok(Some(())) => pages.borrow().dashboard.clone(),
        _ => pages.borrow().blind_page.clone(),
    }
}

/// In Prometheus's format for discovery over HTTP. `addresses` remembers nodes that a new leader has never heard.
fn targets(status: &Status, addresses: &mut BTreeMap<NodeId, SocketAddr>) -> Value {
    addresses.retain(|node, _| status.node(*node).is_some());
    addresses.extend(status.nodes.iter().filter_map(|node| Some((node.node, node.metrics_address?))));
    let expected = status.nodes.iter().filter(|node| node.state != NodeState::Lost);
    let targets = expected.filter_map(|node| {
        let labels = json!({
            "instance": node.node.to_string(),
            "host": node.host,
            "site": status.site_of(node.node).unwrap_or_default(),
            "swarm": node.swarm.map(|swarm| swarm.to_string()).unwrap_or_default(),
            "duty": node.duty.map(|duty| duty.to_string()).unwrap_or_default(),
        });
        Some(json!({ "targets": [addresses.get(&node.node)?], "labels": labels }))
    });
    targets.collect()
}

fn metrics(status: Option<(&Status, &Findings)>) -> String {
    let mut page = Page::default();
    let mut gauge = |name: &str, series: Vec<(metrics::Labels, usize)>| {
        page.add(name, series.into_iter().map(|(labels, value)| (labels, value as u64)))
    };
    gauge("network_status_known", vec![(Vec::new(), status.is_some().into())]);
    let Some((status, findings)) = status else { return page.into_text() };
    let kinds =
        findings.kinds(Verdict::Degraded).into_iter().map(|kind| (vec![("kind", kind.to_owned())], 1));
    gauge("network_degraded", [(Vec::new(), 0)].into_iter().chain(kinds).collect());
    let failing = findings.kinds(Verdict::Failing);
    let relays_fail = [Kind::Relays, Kind::GuardsUnreached].iter().any(|kind| failing.contains(kind.name()));
    let swarms = swarms::all(status).into_iter().map(|(id, swarm)| {
        let all_are_out = relays_fail || swarm.is_undiallable(status);
        (
            vec![("swarm", id.to_string())],
            if all_are_out { swarm.shards.len() } else { swarm.waiting().count() },
        )
    });
    gauge("swarm_shards_out", swarms.collect());
    let nodes = status.nodes.iter().filter(|node| node.state != NodeState::Lost);
    gauge("node_up", nodes.map(|node| (vec![("node", node.node.to_string())], node.up.into())).collect());
    page.into_text()
}
