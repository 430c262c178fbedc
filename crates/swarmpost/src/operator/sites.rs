//! `node set-site`, `network sites`, and what the status says of sites.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use swarmpost_directory::admin::{NodeStatus, SiteStatus, Status, Stoppage};
use swarmpost_facts::{Decision, site_decided_at};
use swarmpost_map::{NodeRole, NodeState};

use super::findings::{Findings, Verdict};
use super::nodes::{self, Selection};
use super::{overview, remedies::Kind, session::Session, words};
use crate::output::Output;

/// With fewer, no placement survives the loss of any one.
const SITES_ADVISED: usize = 3;

pub fn name(text: &str) -> Result<String, &'static str> {
    swarmpost_map::check_site_name(text.trim()).map(|()| text.trim().to_owned())
}

pub async fn set(site: String, selection: &Selection, output: Output) -> anyhow::Result<()> {
    let (mut session, selected) = selection.open_with_former_hosts(output).await?;
    let (status, roster) = (session.glance().await?, session.ruled_roster().await?);
    let mut hosts = selection.hosts(&roster);
    for node in selected {
        hosts.insert(nodes::find(&status, node)?.host.clone());
    }
    let moved = roster.hosts.iter().filter(|(_, host)| hosts.contains(&host.name));
    let earlier = moved.filter_map(|(&id, _)| site_decided_at(&roster, id)).max().unwrap_or_default();
    // Even if they are there already: another folder may hold an earlier decision that the directory has lost.
    session.decide_after(earlier, [Decision::SetSite { site: site.clone(), hosts: hosts.clone() }]).await?;
    session.try_to_remember().await?;
    let text = format!(
        "In site {site}: {}. Swarms mend a few at a time; see `swarmpost network status`.",
        words::some(&hosts)
    );
    output.result("site_set", &json!({ "site": site, "hosts": hosts }), text)
}

pub async fn list(mut session: Session, output: Output) -> anyhow::Result<()> {
    let status = overview::status(&mut session).await?;
    if status.sites.is_empty() {
        output.note("No host has a site. Name them with `swarmpost node set-site`.");
    }
    status.sites.iter().try_for_each(|site| {
        let up = format!(
            "{} of {} up",
            nodes_in(&status, site).filter(|node| node.up).count(),
            words::count(site.nodes.len(), "node")
        );
        let slow = if site.slow { ", slow or cut off" } else { "" };
        output.result(
            "site",
            &fields(&status, site),
            format!("{:<16} {up}{slow}; its loss would {}", site.name, consequence(site)),
        )
    })
}

fn nodes_in<'a>(status: &'a Status, site: &'a SiteStatus) -> impl Iterator<Item = &'a NodeStatus> + Clone {
    site.nodes.iter().filter_map(|&node| status.node(node))
}

pub fn fields(status: &Status, site: &SiteStatus) -> Value {
    let nodes = nodes_in(status, site);
    json!({
        "site": site.name,
        "nodes": site.nodes.len(),
        "nodes_up": nodes.clone().filter(|node| node.up).count(),
        "stored_bytes": nodes.map(|node| node.stored_bytes).sum::<u64>(),
        "slow": site.slow,
        "round_trip_ms": site.round_trip.map(|time| time.as_millis()),
        "would_stop_swarms": site.as_things_stand.stops,
        "would_lose_swarms": site.loses,
        "would_stop_duties": site.as_things_stand.sole_duties,
        "would_stop_directory": site.as_things_stand.stops_directory,
    })
}

/// What follows "its loss would", with the nodes that are down now.
pub fn consequence(site: &SiteStatus) -> String {
    let Stoppage { stops, sole_duties, stops_directory } = &site.as_things_stand;
    let swarms = |verb, swarms: &BTreeSet<_>| {
        (!swarms.is_empty()).then(|| format!("{verb} {}", words::count(swarms.len(), "swarm")))
    };
    let mut all =
        Vec::from_iter(swarms("lose mail in", &site.loses).into_iter().chain(swarms("stop", stops)));
    all.extend(sole_duties.iter().map(|duty| format!("leave no {duty}")));
    all.extend(stops_directory.then(|| "stop the directory".to_owned()));
    if all.is_empty() { "stop nothing".to_owned() } else { all.join(", ") }
}

impl Findings {
    pub(super) fn add_sites(&mut self, status: &Status) {
        use Verdict::{Degraded, Healthy};
        if status.sites.is_empty() {
            let message =
                "sites are unknown, so the loss of one may lose mail: see `swarmpost node set-site`";
            self.add(Healthy, Kind::SitesUnknown, message.to_owned());
            return;
        }
        let lives = |node: &&NodeStatus| node.state != NodeState::Lost;
        let homeless = status.nodes.iter().filter(lives).filter(|node| status.site_of(node.node).is_none());
        let hosts: BTreeSet<_> = homeless.clone().map(|node| node.host.clone()).collect();
        self.add_list(
            Degraded,
            Kind::SitesUnknown,
            "site unknown; use `swarmpost node set-site`",
            hosts.into_iter(),
        )
        .on(homeless.map(|node| node.node));

        let living = status.sites.iter().filter(|site| nodes_in(status, site).any(|node| lives(&node)));
        let storing = living
            .clone()
            .filter(|site| nodes_in(status, site).filter(lives).any(|node| node.role == NodeRole::Storage));
        if storing.count() == 2 {
            self.add(
                Healthy,
                Kind::TwoSites,
                "only two sites hold mail, so swarms have up to three voters in each".to_owned(),
            );
        }
        let crowded: BTreeSet<_> = status.sites.iter().flat_map(|site| &site.crowds).collect();
        let lead = "too many voters in one site; if no shards are moving, add storage in the smaller sites";
        let crowding = status.sites.iter().flat_map(|site| {
            nodes_in(status, site).filter(|node| node.swarm.is_some_and(|swarm| site.crowds.contains(&swarm)))
        });
        self.add_list(Degraded, Kind::CrowdedSite, lead, crowded.iter().map(ToString::to_string))
            .on(crowding.map(|node| node.node));

        let avoidable = if living.count() >= SITES_ADVISED { Degraded } else { Healthy };
        let mut list = |verdict, kind, lead, detail: &dyn Fn(&SiteStatus) -> Option<String>| {
            let sites =
                status.sites.iter().filter_map(|site| Some(format!("{}{}", site.name, detail(site)?)));
            let there = status.sites.iter().filter(|site| detail(site).is_some());
            self.add_list(verdict, kind, lead, sites).on(there.flat_map(|site| site.nodes.iter().copied()));
        };
        let swarms = |swarms: &BTreeSet<_>| {
            (!swarms.is_empty()).then(|| format!(" ({})", words::count(swarms.len(), "swarm")))
        };
        list(avoidable, Kind::SiteLosesMail, "a site whose loss would lose mail", &|site| {
            swarms(&site.loses)
        });
        list(avoidable, Kind::SiteStopsMail, "a site whose loss would stop mail", &|site| {
            swarms(&site.stops)
        });
        list(
            avoidable,
            Kind::SiteStopsRelays,
            "a site whose loss would stop all mail; admit relays elsewhere with --duty",
            &|site| (!site.sole_duties.is_empty()).then(|| format!(" ({})", words::some(&site.sole_duties))),
        );
        list(avoidable, Kind::SiteStopsDirectory, "a site whose loss would stop the directory", &|site| {
            site.stops_directory.then(String::new)
        });
        // A restart must not make the status Degraded, so these two are notes.
        let is_down = |site: &SiteStatus| !nodes_in(status, site).any(|node| node.up);
        list(Healthy, Kind::SiteDown, "a site in which no node is up", &|site| {
            (is_down(site) && nodes_in(status, site).any(|node| lives(&node))).then(String::new)
        });
        list(Healthy, Kind::SiteNeeded, "sites that cannot be spared while other nodes are away", &|site| {
            let now = &site.as_things_stand;
            let is_worse = (&now.stops, &now.sole_duties, now.stops_directory)
                != (&site.stops, &site.sole_duties, site.stops_directory);
            (is_worse && !is_down(site)).then(String::new)
        });
        list(Degraded, Kind::SlowSite, "slow or cut off, so leaders and paths avoid it", &|site| {
            let round_trip = site.round_trip.map(|time| format!(" ({} ms)", time.as_millis()));
            (site.slow && nodes_in(status, site).any(|node| lives(&node)))
                .then(|| round_trip.unwrap_or_default())
        });
    }
}
