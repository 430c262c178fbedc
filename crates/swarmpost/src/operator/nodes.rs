//! The operator's commands for single nodes and hosts.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use clap::Args;
use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use swarmpost_base::NodeId;
use swarmpost_directory::admin::{NOT_WORKING_YET, NodeStatus, Request, Response, Status};
use swarmpost_facts::Name;
use swarmpost_map::{DIRECTORY_NODES_MIN, Host, NodeRole, NodeState, Roster};

use super::session::{Folder, Session};
use super::{orphans, overview, sites, words};
use crate::{exit::Exit, output::Output};

const LOOK_GAP: Duration = Duration::from_secs(1);
/// How long a retirement may make no progress before the operator is told why.
const STALL: Duration = Duration::from_secs(20);

#[derive(Args)]
pub struct Selection {
    #[command(flatten)]
    folder: Folder,
    /// Nodes, such as n12
    #[arg(value_parser = words::node, required_unless_present_any = ["host", "site"])]
    nodes: Vec<NodeId>,
    /// Every node on this host
    #[arg(long, value_name = "NAME")]
    host: Vec<String>,
    /// Every node in this site
    #[arg(long, value_name = "NAME", value_parser = sites::name)]
    site: Vec<String>,
}

impl Selection {
    pub fn of(folder: &Folder, nodes: Vec<NodeId>, hosts: Vec<String>) -> Self {
        Self { folder: folder.clone(), nodes, host: hosts, site: Vec::new() }
    }

    pub async fn open(&self, output: Output) -> anyhow::Result<(Session, Vec<NodeId>)> {
        self.select(false, output).await
    }

    /// For a command to which a host that has no node left is no mistake, as when it has removed them already.
    pub async fn open_with_former_hosts(&self, output: Output) -> anyhow::Result<(Session, Vec<NodeId>)> {
        self.select(true, output).await
    }

    /// Each host that was given. A site stands for all its hosts, even those that have no node now.
    pub fn hosts(&self, roster: &Roster) -> BTreeSet<String> {
        let sites = Vec::from_iter(self.site.iter().filter_map(|name| roster.site_named(name)));
        let is_there = |host| roster.site_of_host(host).is_some_and(|site| sites.contains(&site));
        let given = roster.hosts.iter().filter(|(id, host)| is_there(**id) || self.names(&host.name));
        given.map(|(_, host)| host.name.clone()).collect()
    }

    /// Each node that was given, and [`Selection::hosts`].
    pub fn given(&self, roster: &Roster) -> Vec<Name> {
        self.nodes
            .iter()
            .copied()
            .map(Name::Node)
            .chain(self.hosts(roster).into_iter().map(Name::Host))
            .collect()
    }

    /// Whether `host` was given by name.
    pub fn names(&self, host: &str) -> bool {
        self.host.iter().any(|named| Host::same_name(named, host))
    }

    async fn select(&self, may_have_left: bool, output: Output) -> anyhow::Result<(Session, Vec<NodeId>)> {
        let (mut session, mut nodes) = (self.folder.open(output).await?, self.nodes.clone());
        if !self.host.is_empty() || !self.site.is_empty() {
            let status = overview::glance(&mut session).await?;
            let mut empty: Vec<_> = self
                .host
                .iter()
                .filter(|host| status.nodes.iter().all(|node| !Host::same_name(&node.host, host)))
                .collect();
            if may_have_left && !empty.is_empty() {
                let known = session.ruled_roster().await?.hosts_by_name();
                empty.retain(|host| !known.contains_key(&host.to_ascii_lowercase()));
            }
            if let Some(host) = empty.first() {
                return Err(
                    Exit::BadInput.because(format!("there is no host {host}; see `swarmpost node list`"))
                );
            }
            if !self.site.is_empty() {
                let roster = session.ruled_roster().await?;
                for name in &self.site {
                    let there = |site| {
                        Vec::from_iter(roster.nodes.keys().filter(|node| roster.site(**node) == Some(site)))
                    };
                    let found =
                        roster.site_named(name).map(there).filter(|found| may_have_left || !found.is_empty());
                    nodes.extend(found.ok_or_else(|| {
                        Exit::BadInput
                            .because(format!("there is no site {name}; see `swarmpost network sites`"))
                    })?);
                }
            }
            nodes.extend(status.nodes.iter().filter(|node| self.names(&node.host)).map(|node| node.node));
        }
        nodes.sort_unstable();
        nodes.dedup();
        Ok((session, nodes))
    }
}

/// How long a node has not been up. Only a leader has been listening.
pub fn silence(status: &Status, node: &NodeStatus) -> Option<String> {
    (!status.leaderless).then(|| words::time(node.silent_for))
}

/// A few words on how a node stands.
pub fn condition(status: &Status, node: &NodeStatus) -> String {
    let lasting = silence(status, node).map(|time| format!(" for {time}")).unwrap_or_default();
    let presence = match (node.up, node.ready) {
        (true, true) => "ready".to_owned(),
        (true, false) => "not ready".to_owned(),
        _ if node.disk_failure.is_some() => format!("disk failing{lasting}"),
        (false, _) => format!("silent{lasting}"),
    };
    match node.state {
        NodeState::Active => presence,
        NodeState::Retiring => format!("retiring, {presence}"),
        NodeState::Lost => "lost".to_owned(),
    }
}

/// Those of `nodes` that are silent or cut off. If none is, those that ail, and failing that all.
/// A node that runs may ail only because it waits for the silent ones.
pub fn worst<'a>(
    nodes: impl Iterator<Item = &'a NodeStatus> + Clone,
    ails: impl Fn(&NodeStatus) -> bool,
) -> Vec<NodeId> {
    let rank = |node: &NodeStatus| if !node.up || node.undiallable { 2 } else { u8::from(ails(node)) };
    let highest = nodes.clone().map(rank).max();
    nodes.filter(|node| Some(rank(node)) == highest).map(|node| node.node).collect()
}

pub fn line(status: &Status, node: &NodeStatus) -> String {
    let swarm = node.swarm.map(|swarm| swarm.to_string()).unwrap_or_default();
    let address = node.address.to_string();
    format!(
        "{:<6} {:<9} {:<16} {address:<21} {swarm:<9} {}",
        node.node,
        node.role,
        node.host,
        condition(status, node)
    )
}

pub fn fields(status: &Status, node: &NodeStatus) -> Value {
    json!({
        "node": node.node,
        "role": node.role,
        "duty": node.duty,
        "key": HEXLOWER.encode(&node.key.0),
        "state": node.state,
        "host": node.host,
        "site": status.site_of(node.node),
        "address": node.address,
        "swarm": node.swarm,
        "up": node.up,
        "ready": node.ready,
        "disk_failure": node.disk_failure,
        "silent_seconds": node.silent_for.as_secs(),
        "release": node.release,
        "clock_error_ms": node.clock_error_ms,
        "free_bytes": node.free_bytes,
        "stored_bytes": node.stored_bytes,
        "shards": node.shards_held,
    })
}

pub fn find(status: &Status, node: NodeId) -> anyhow::Result<&NodeStatus> {
    status
        .node(node)
        .ok_or_else(|| Exit::BadInput.because(format!("there is no node {node}; see `swarmpost node list`")))
}

pub async fn list(mut session: Session, output: Output) -> anyhow::Result<()> {
    let status = overview::status(&mut session).await?;
    status
        .nodes
        .iter()
        .try_for_each(|node| output.result("node", &fields(&status, node), line(&status, node)))
}

pub async fn show(mut session: Session, node: NodeId, output: Output) -> anyhow::Result<()> {
    let status = overview::status(&mut session).await?;
    let shown = find(&status, node)?;
    let mut rows = vec![
        ("node", format!("{node}, {} on {}", shown.role, shown.host)),
        ("address", shown.address.to_string()),
        ("condition", condition(&status, shown)),
    ];
    rows.extend(status.site_of(node).map(|site| ("site", site.to_owned())));
    rows.extend(shown.release.clone().map(|release| ("release", release)));
    rows.extend(shown.free_bytes.map(|free| {
        ("disk", format!("{} stored, {} free", words::bytes(shown.stored_bytes), words::bytes(free)))
    }));
    rows.extend(
        shown.up.then(|| ("clock", format!("{:+} ms from the fleet's median", shown.clock_error_ms))),
    );
    if shown.role == NodeRole::Storage {
        let led = status.shards.iter().filter(|shard| shard.leader == Some(node)).count();
        rows.push(("swarm", shown.swarm.map_or("none".to_owned(), |swarm| swarm.to_string())));
        rows.push(("shards", format!("holds {}, leads {led}", shown.shards_held)));
    }
    if shown.role == NodeRole::Directory {
        let signs = if status.signers.contains(&node) { "signs maps" } else { "does not sign maps" };
        rows.push((
            "directory",
            format!(
                "{}, {signs}",
                if status.leader == node && !status.leaderless { "leads" } else { "follows" }
            ),
        ));
    }
    rows.push((
        "ok to stop",
        status.why_not_stop(&[node]).map_or("yes".to_owned(), |why| format!("no: {why}")),
    ));
    let lines: Vec<_> = rows.iter().map(|(name, value)| format!("{name:<11} {value}")).collect();
    output.result("node", &fields(&status, shown), lines.join("\n"))
}

pub async fn retire(selection: &Selection, wait: bool, output: Output) -> anyhow::Result<()> {
    let (mut session, mut nodes) = selection.open_with_former_hosts(output).await?;
    if nodes.is_empty() {
        output.note("Every node there has left already.");
    }
    let began = Instant::now();
    while let Err(error) = session.ask(Request::Retire(nodes.clone())).await {
        if !error.to_string().contains(NOT_WORKING_YET) || began.elapsed() >= session.timeout {
            return Err(error);
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
    session.try_to_merge().await;
    session.try_to_remember().await?;
    if !wait && !nodes.is_empty() {
        let text = format!("Retiring {}. Run this without --no-wait to follow it.", words::some(&nodes));
        return output.result("retiring", &json!({ "nodes": nodes }), text);
    }
    let (mut shown, mut since, mut explained) = (None, Instant::now(), false);
    loop {
        let status = session.glance().await?;
        for node in nodes.extract_if(.., |node| status.node(*node).is_none()) {
            output.result(
                "retired",
                &json!({ "node": node }),
                format!("{node} is retired and may be switched off."),
            )?;
        }
        if nodes.is_empty() {
            session.try_to_merge().await;
            session.try_to_remember().await?;
            return Ok(());
        }
        if let Some(kept) =
            nodes.iter().find(|node| status.node(**node).is_some_and(|node| node.state == NodeState::Active))
        {
            return Err(Exit::Refused.because(format!("the retirement of {kept} was cancelled")));
        }
        let is_gone =
            |node: &NodeId| status.node(*node).is_some_and(|it| it.state == NodeState::Lost && !it.up);
        if nodes.iter().all(is_gone)
            && let roster = session.network().await?.roster
            && nodes.iter().all(|&node| roster.owes_mail(node) == Some(true))
        {
            return Err(Exit::Refused.because(format!(
                "{} may have the last copy of mail from before a loss. Start each, and it hands that over and retires. \
                 To give that mail up, run `swarmpost node evict`",
                words::some(&nodes)
            )));
        }
        let held =
            status.shards.iter().filter(|shard| shard.copies.iter().any(|copy| nodes.contains(&copy.node)));
        let bytes_left: u64 = held.clone().filter_map(|shard| Some(shard.moving.as_ref()?.bytes_left)).sum();
        let progress = (held.clone().count(), bytes_left);
        if shown.replace(progress) != Some(progress) {
            (since, explained) = (Instant::now(), false);
            let text = match progress {
                (0, _) => "Retiring: no shards to hand over; waiting for the map to change, or for mail from before a loss.".to_owned(),
                (shards, _) => format!(
                    "Retiring: {} to hand over, {} to copy.",
                    words::count(shards, "shard"),
                    words::bytes(bytes_left)
                ),
            };
            output.notice("progress", &json!({ "shards_left": progress.0, "bytes_left": bytes_left }), text);
        } else if since.elapsed() > STALL && !std::mem::replace(&mut explained, true) {
            let leaderless: Vec<_> =
                held.filter(|shard| shard.leader.is_none()).map(|shard| shard.shard).collect();
            let silent = status.nodes.iter().filter(|node| !node.up && node.state != NodeState::Lost);
            let silent: Vec<_> = silent.map(|node| node.node).collect();
            output.note(match (leaderless.is_empty(), silent.is_empty()) {
                (true, true) if progress.0 == 0 => {
                    "Stalled: its replacement may not be working, or it holds posts from before a loss, \
                    which wait for their groups' members to connect."
                        .to_owned()
                }
                (false, _) => format!("Stalled: {} without a leader.", words::some(leaderless)),
                (_, false) => format!("Stalled, perhaps on silent nodes: {}.", words::some(silent)),
                _ => "Stalled: check the receiving nodes' free space with `swarmpost network status`."
                    .to_owned(),
            });
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

pub async fn cancel_retire(selection: &Selection, output: Output) -> anyhow::Result<()> {
    let (mut session, nodes) = selection.open(output).await?;
    session.ask(Request::CancelRetire(nodes.clone())).await?;
    session.try_to_merge().await;
    session.try_to_remember().await?;
    output.result("kept", &json!({ "nodes": nodes }), format!("Keeping {}.", words::some(&nodes)))
}

pub async fn declare_lost(selection: &Selection, output: Output) -> anyhow::Result<()> {
    let (mut session, nodes) = selection.open(output).await?;
    let answer = session.ask(Request::DeclareLost(nodes.clone())).await;
    if answer.as_ref().is_err_and(|error| Exit::of(error) == Exit::Unknown)
        && nodes.len() >= DIRECTORY_NODES_MIN
        && let Some(orphans::Told { nodes: (told, all), is_whole_directory }) =
            orphans::release(&mut session, &nodes).await?
    {
        let text = format!(
            "{told} of {all} storage nodes have been told, so swarms whose members are running go on. \
             Repeat this whenever one waits after a reboot"
        );
        if is_whole_directory {
            return Err(Exit::Unknown.because(format!("no directory node is left to record that. {text}")));
        }
        output.note(format!("Too few directory nodes are left to record that. {text}."));
    }
    if let Response::Awaiting(others) = answer? {
        return Err(Exit::Unknown.because(format!(
            "noted, but the directory has restarted, and changes nothing until it has also heard from {}. \
             Start them, or declare them lost too",
            words::some(others)
        )));
    }
    let text = format!(
        "Declared lost: {}. A node that comes back rejoins, unless it is retired.",
        words::some(&nodes)
    );
    output.result("lost", &json!({ "nodes": nodes }), text)
}
