//! The page that `network monitor` serves: sites, swarms, room and repairs on one screen.

use jiff::Timestamp;
use maud::{DOCTYPE, Html, html};
use swarmpost_directory::admin::{NodeStatus, Status};
use swarmpost_map::{NodeRole, NodeState};

use super::findings::{Finding, Findings, Verdict};
use super::swarms::{self, Swarm};
use super::{nodes, sites, words};

const STOPPED_SHOWN_MAX: usize = 20;

pub fn page(status: &Status, Findings(findings): &Findings, seen_at: Timestamp) -> String {
    let verdict = format!("{:?}", findings.first().map_or(Verdict::Healthy, |worst| worst.verdict));
    let body = html! {
        h1 class=(verdict.to_lowercase()) { (verdict) }
        p { "As of " (seen_at.strftime("%F %T UTC")) ". A fault can take several seconds to show." }
        (faults(status, findings))
        (stopped_nodes(status))
        (site_table(status))
        (swarm_tiles(status))
        (repairs(status))
    };
    framed(&verdict, body)
}

/// For when none of the `directory`'s nodes answers.
pub fn blind_page(directory: impl Iterator<Item = String>) -> String {
    let title = "No answer from the directory";
    let body = html! {
        h1.failing { (title) }
        p { "Whether mail moves is unknown, since other nodes may be down too. To find out, send a message from a worker's device." }
        p { "Start the directory's nodes, and open their ports to this machine:" }
        ul { @for node in directory { li { (node) } } }
    };
    framed(title, body)
}

fn framed(title: &str, body: Html) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width";
            meta http-equiv="refresh" content="5";
            title { "Swarmpost: " (title) }
            style { (Html::from_already_escaped_const(include_str!("dashboard.css"))) }
            (body)
        }
    };
    page.into_string()
}

fn faults(status: &Status, findings: &[Finding]) -> Html {
    html! {
        @if !findings.is_empty() {
            section { table #findings {
                tr { @for name in ["", "what is wrong", "on which hosts", "what to do"] { th { (name) } } }
                @for finding in findings {
                    @let hosts = finding.hosts(status);
                    @let weight = format!("{:?}", finding.verdict).to_lowercase();
                    tr {
                        td { @if finding.verdict == Verdict::Healthy { "note" } @else { span class=(weight) { (weight) } } }
                        td { (with_commands(&finding.message)) }
                        td { @if hosts.is_empty() { "the whole network" } @else { @for word in words::some(hosts).split(' ') { span.host { (word) } " " } } }
                        td { (with_commands(finding.kind.remedy())) }
                    }
                }
            } }
        }
    }
}

/// Commands stand between backticks.
fn with_commands(text: &str) -> Html {
    html! { @for (place, part) in text.split('`').enumerate() { @if place % 2 == 1 { code { (part) } } @else { (part) } } }
}

fn stopped_nodes(status: &Status) -> Html {
    let stopped = Vec::from_iter(status.nodes.iter().filter(|node| !node.up));
    html! {
        @if !stopped.is_empty() {
            h2 { "Nodes that are not reporting" }
            section { table #stopped {
                tr { @for name in ["node", "host", "role", "silent for", "next step"] { th { (name) } } }
                @for node in stopped.iter().take(STOPPED_SHOWN_MAX) {
                    tr {
                        td { (node.node) }
                        td { (node.host) }
                        td { (node.duty.map_or(node.role.to_string(), |duty| duty.to_string())) }
                        td { (nodes::silence(status, node).unwrap_or_else(|| "unknown".to_owned())) }
                        td { @if node.state == NodeState::Lost { "start it, or retire it" } @else { "start it, or declare it lost" } }
                    }
                }
            } }
            @if stopped.len() > STOPPED_SHOWN_MAX { p { (stopped.len() - STOPPED_SHOWN_MAX) " more are in " code { "swarmpost node list" } "." } }
        }
    }
}

fn site_table(status: &Status) -> Html {
    html! {
        h2 { "Sites" }
        section { table #sites {
            tr { @for name in ["site", "nodes up", "stored", "fullest disk", "round trip", "its loss would"] { th { (name) } } }
            @for site in &status.sites {
                tr {
                    td { (site.name) }
                    (room(site.nodes.iter().filter_map(|&node| status.node(node))))
                    td {
                        @if let Some(time) = site.round_trip { (time.as_millis()) " ms " }
                        @if site.slow { strong { "avoided" } }
                    }
                    td { (sites::consequence(site)) }
                }
            }
            tr { th { "all" } (room(status.nodes.iter())) }
        } }
    }
}

/// Nodes may share a disk, so free space is not summed.
fn room<'a>(nodes: impl Iterator<Item = &'a NodeStatus> + Clone) -> Html {
    let up = nodes.clone().filter(|node| node.up);
    let storing = up.clone().filter(|node| node.role == NodeRole::Storage);
    let fullest = storing.filter_map(|node| Some((node.free_bytes?, node.node))).min();
    html! {
        td { (up.clone().count()) " of " (nodes.count()) }
        td { (words::bytes(up.map(|node| node.stored_bytes).sum())) }
        td { @if let Some((free, node)) = fullest { (words::bytes(free)) " free on " (node) } }
    }
}

fn swarm_tiles(status: &Status) -> Html {
    let class = |swarm: &Swarm<'_>| {
        if swarm.waiting().next().is_some() || swarm.is_undiallable(status) {
            "failing"
        } else if swarm.spare_members().is_some_and(|spare| spare <= 0) {
            "degraded"
        } else if swarm.shards.iter().any(|shard| shard.moving.is_some()) {
            "moving"
        } else {
            "healthy"
        }
    };
    html! {
        h2 { "Swarms" }
        ul.tiles #swarms {
            @for (id, swarm) in swarms::all(status) {
                li class=(class(&swarm)) title={ (id) ": " (words::some(swarm.members)) } { (id.0) }
            }
        }
        ul.tiles {
            li.healthy { "serving" } li.moving { "moving" } li.degraded { "no member to spare" } li.failing { "refusing mail" }
        }
    }
}

fn repairs(status: &Status) -> Html {
    let moves: Vec<_> = status.shards.iter().filter_map(|shard| shard.moving.as_ref()).collect();
    let (all, left) = (status.shards.len(), moves.iter().map(|change| change.bytes_left).sum());
    html! {
        h2 { "Repairs and moves" }
        p {
            progress max=(all) value=(all - moves.len()) {}
            " " (all - moves.len()) " of " (words::count(all, "shard")) " in place, " (words::bytes(left)) " to copy"
        }
    }
}
