//! What is out of the ordinary in a status, and how bad it is. `network status` and the alerts both go by this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use serde_json::{Value, json};

use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MIN};
use swarmpost_base::{NodeId, ShardId, SwarmId};
use swarmpost_directory::admin::{NodeStatus, Outlook, ShardStatus, Status};
use swarmpost_map::{Duty, Genesis, NodeRole, NodeState};
use swarmpost_wire::report::CopyHealth;

use super::swarms::{self, Swarm};
use super::{nodes, remedies::Kind, words};

const WAITING_SWARMS_SHOWN_MAX: usize = 5;
/// Lines with a reason each are long, so they name few nodes.
const EXPLAINED_MAX: usize = 2;
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);
const FREE_BYTES_MIN: u64 = 1_000_000_000;
/// A disk needs room for a quarter more than it holds, which is as uneven as the planner lets swarms get.
const HEADROOM_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Some mail is being refused.
    Failing,
    /// Mail flows, but the operator should act.
    Degraded,
    Healthy,
}

#[derive(Debug)]
pub struct Finding {
    /// The best verdict that the network can get while this holds.
    pub verdict: Verdict,
    pub kind: Kind,
    pub message: String,
    /// Where the fault is. None for one of the network as a whole.
    nodes: BTreeSet<NodeId>,
}

impl Finding {
    /// The hosts that it is on.
    pub fn hosts<'a>(&self, status: &'a Status) -> BTreeSet<&'a str> {
        self.nodes.iter().filter_map(|&node| Some(status.node(node)?.host.as_str())).collect()
    }

    pub fn fields(&self, status: &Status) -> Value {
        let Self { verdict, kind, message, .. } = self;
        json!({ "verdict": verdict, "kind": kind.name(), "message": message, "hosts": self.hosts(status), "remedy": kind.remedy() })
    }
}

/// The finding that has just been added, if one was.
pub(super) struct Added<'a>(Option<&'a mut Finding>);

impl Added<'_> {
    pub fn on(self, nodes: impl IntoIterator<Item = NodeId>) {
        if let Some(finding) = self.0 {
            finding.nodes.extend(nodes);
        }
    }
}

#[derive(Default)]
pub struct Findings(pub Vec<Finding>);

impl Findings {
    /// Worst first.
    pub fn of(status: &Status) -> Self {
        let mut findings = Self::default();
        findings.add_service(status);
        findings.add_swarms(status);
        findings.add_hindrances(status);
        findings.add_sites(status);
        findings.add_machines(status);
        findings.add_nodes(status);
        findings.0.sort_by_key(|finding| finding.verdict);
        findings
    }

    /// Adds the nodes that keep turning requests away.
    pub fn with_overloaded(mut self, nodes: &[NodeId]) -> Self {
        let lead = "turning workers away; add nodes, or revoke the pass if a seized device floods them";
        self.add_list(Verdict::Degraded, Kind::Overloaded, lead, nodes.iter().map(NodeId::to_string))
            .on(nodes.iter().copied());
        self.0.sort_by_key(|finding| finding.verdict);
        self
    }

    pub fn kinds(&self, verdict: Verdict) -> BTreeSet<&'static str> {
        self.0
            .iter()
            .filter(|finding| finding.verdict == verdict)
            .map(|finding| finding.kind.name())
            .collect()
    }

    /// Only the operator's folder can tell this.
    pub fn add_earlier_key(&mut self) {
        let message =
            "the network answers only a key that has been replaced: run `swarmpost network new-history`";
        self.add(Verdict::Degraded, Kind::EarlierKey, message.to_owned());
        self.0.sort_by_key(|finding| finding.verdict);
    }

    /// For nodes that a restore has brought back.
    pub fn add_evicted(&mut self, nodes: Vec<NodeId>) {
        if !nodes.is_empty() {
            let message = format!(
                "evicted, but on the roster until replaced: {}. Admit nodes in their place, or run `swarmpost node evict`",
                words::some(&nodes)
            );
            self.add(Verdict::Degraded, Kind::Evicted, message).on(nodes);
            self.0.sort_by_key(|finding| finding.verdict);
        }
    }

    /// Takes back the advice to retire lost nodes, since a retired one can hand nothing over.
    pub fn doubt_retirement(&mut self, status: &Status) {
        let is_lost = |node: &&NodeStatus| node.state == NodeState::Lost && node.shards_held == 0;
        let lost = status.nodes.iter().filter(is_lost);
        if lost.clone().any(|node| node.role == NodeRole::Storage) {
            self.0.retain(|finding| finding.kind != Kind::Lost);
            let lead = "lost (after a loss a storage node may have the last copy of some mail, so start any whose disk survives, and retire only the rest)";
            self.add_list(Verdict::Healthy, Kind::Lost, lead, lost.clone().map(|node| node.node.to_string()))
                .on(lost.map(|node| node.node));
        }
    }

    pub fn add_restore(&mut self) {
        let message = "the network has gone back to a backup, and later mail is lost: this folder has seen a later map, or more mail. \
                       To tell workers, run `swarmpost network new-history`";
        self.add(Verdict::Degraded, Kind::Restored, message.to_owned());
        self.0.sort_by_key(|finding| finding.verdict);
    }

    pub(super) fn add(&mut self, verdict: Verdict, kind: Kind, message: String) -> Added<'_> {
        self.0.push(Finding { verdict, kind, message, nodes: BTreeSet::new() });
        Added(self.0.last_mut())
    }

    /// One line for all of `items`, if there are any.
    pub(super) fn add_list(
        &mut self,
        verdict: Verdict,
        kind: Kind,
        lead: &str,
        items: impl Iterator<Item = String>,
    ) -> Added<'_> {
        let items: Vec<_> = items.collect();
        if items.is_empty() {
            Added(None)
        } else {
            self.add(verdict, kind, format!("{lead}: {}", words::some(items)))
        }
    }

    /// One line for all of `swarms`, which is on their ailing members.
    pub(super) fn add_swarm_list<'a>(
        &mut self,
        status: &Status,
        (verdict, kind): (Verdict, Kind),
        lead: &str,
        swarms: impl Iterator<Item = (&'a SwarmId, &'a Swarm<'a>)>,
    ) {
        let (names, members): (Vec<_>, Vec<_>) =
            swarms.map(|(id, swarm)| (id.to_string(), swarm.ailing(status))).unzip();
        self.add_list(verdict, kind, lead, names.into_iter()).on(members.concat());
    }

    fn add_service(&mut self, status: &Status) {
        if let Some(leader) = status.unreached_leader.and_then(|leader| status.node(leader)) {
            let message = format!(
                "the directory's leader, {} on {}, cannot be reached from here at {}: open that port, or admit the node's new card",
                leader.node, leader.host, leader.address
            );
            self.add(Verdict::Degraded, Kind::Leaderless, message).on([leader.node]);
        } else if status.leaderless {
            let silent = status.nodes.iter().filter(|node| node.role == NodeRole::Directory && !node.up);
            let remedy = match words::some(silent.map(|node| node.node)) {
                silent if silent.is_empty() => {
                    "if that lasts, see `swarmpost network accept-loss directory`".to_owned()
                }
                silent => format!("start {silent}, or use `swarmpost node declare-lost`"),
            };
            self.add(Verdict::Degraded, Kind::Leaderless, format!("the directory has no leader: {remedy}"))
                .on(out_of(status, NodeRole::Directory));
        }
        if let Some(awaited) = &status.founding_waits_for {
            let message = format!("not founded yet: waiting for {awaited}");
            return self.add(Verdict::Failing, Kind::Founding, message).on(silent(status));
        }
        if !status.awaited.is_empty() {
            let message = format!(
                "the directory has restarted, and changes nothing until it hears from {}: start them, or declare them lost",
                words::some(&status.awaited)
            );
            self.add(Verdict::Degraded, Kind::Awaited, message).on(status.awaited.iter().copied());
        }
        let lead =
            "the map cannot change until more directory nodes sign it; start these, or read their logs";
        self.add_list(
            Verdict::Degraded,
            Kind::Unsigned,
            lead,
            status.not_signing.iter().map(NodeId::to_string),
        )
        .on(status.not_signing.iter().copied());
        if status.suspects_itself {
            let message =
                "over a third of the fleet is silent, so the directory replaces nobody; check its own links";
            self.add(Verdict::Degraded, Kind::SelfDoubt, message.to_owned()).on(silent(status));
        }
        if let Some(shortage) = status.relay_shortage(&[]) {
            let verdict = if shortage.stops_mail { Verdict::Failing } else { Verdict::Degraded };
            let short = status
                .nodes
                .iter()
                .filter(|node| node.duty.is_some_and(|duty| shortage.duties.contains(&duty)));
            self.add(verdict, Kind::Relays, shortage.words).on(nodes::worst(short, |node| !node.ready));
        }
        let relays = |duty| {
            status.nodes.iter().filter(move |node| node.duty == Some(duty) && node.state == NodeState::Active)
        };
        let hosts_with = |duty| relays(duty).map(|relay| &relay.host).collect::<BTreeSet<_>>().len();
        let single = Duty::ALL.into_iter().filter(|&duty| hosts_with(duty) == 1);
        let lead = "one relay host is left; admit another";
        self.add_list(Verdict::Degraded, Kind::OneRelay, lead, single.clone().map(|duty| duty.to_string()))
            .on(single.flat_map(relays).map(|relay| relay.node));
        let thin = Duty::ALL.into_iter().filter(|&duty| hosts_with(duty) == CRASHES_TOLERATED);
        let lead = "fewer than the three relay hosts that survive any two failures";
        self.add_list(Verdict::Healthy, Kind::FewRelays, lead, thin.map(|duty| duty.to_string()));
        let signers_up =
            status.signers.iter().filter(|node| status.node(**node).is_some_and(|node| node.up)).count();
        if !status.leaderless && signers_up <= status.signers.len() / 2 + 1 {
            let message = format!(
                "the directory has no node to spare: {signers_up} of {} are up",
                status.signers.len()
            );
            self.add(Verdict::Degraded, Kind::Directory, message).on(out_of(status, NodeRole::Directory));
        }
    }

    fn add_swarms(&mut self, status: &Status) {
        let swarms = swarms::all(status);
        let mut waiting =
            swarms.iter().filter(|(_, swarm)| status.founded && swarm.waiting().next().is_some());
        for (id, swarm) in waiting.by_ref().take(WAITING_SWARMS_SHOWN_MAX) {
            let (count, all, why) = (swarm.waiting().count(), swarm.shards.len(), swarm.why_waiting());
            if swarm.is_silent() {
                let message =
                    format!("no member of {id} is reporting; `swarmpost check` shows whether it takes mail");
                self.add(Verdict::Failing, Kind::Silent, message).on(swarm.ailing(status));
            } else {
                self.add(
                    Verdict::Failing,
                    Kind::Waiting,
                    format!("{id} refuses mail for {count} of {all} shards: {why}"),
                )
                .on(swarm.ailing(status));
            }
        }
        self.add_swarm_list(
            status,
            (Verdict::Failing, Kind::Waiting),
            "also refusing mail, or not reporting",
            waiting,
        );
        let cut_off = swarms.iter().filter(|(_, swarm)| swarm.is_undiallable(status));
        self.add_swarm_list(status, (Verdict::Failing, Kind::CutOff), "no member can be dialled", cut_off);
        let (shards, swarm_count) = (status.shards.len(), swarms.len());
        if status.founded && swarm_count > Genesis::swarms_max(shards) {
            let verdict = if shards < swarm_count { Verdict::Degraded } else { Verdict::Healthy };
            let message = format!(
                "too few shards: {shards} for {}, so load is uneven and more storage nodes add little",
                words::count(swarm_count, "swarm")
            );
            self.add(verdict, Kind::FewShards, message);
        }
        let working = swarms.iter().filter(|(_, swarm)| status.founded && swarm.waiting().next().is_none());
        let unconfirmed =
            working.clone().filter(|(_, swarm)| swarm.with(&[Outlook::Unconfirmed]).next().is_some());
        self.add_swarm_list(
            status,
            (Verdict::Degraded, Kind::Unconfirmed),
            "no leader is reporting for some shards",
            unconfirmed,
        );
        // An evicted member is in no list of nodes, so nothing else would miss it.
        let is_short = |shard: &&ShardStatus| {
            shard.voters.iter().filter(|voter| status.node(**voter).is_some()).count() < SWARM_MEMBERS_MIN
        };
        let short = working.clone().filter(|(_, swarm)| swarm.shards.iter().any(is_short));
        self.add_swarm_list(
            status,
            (Verdict::Degraded, Kind::FewCopies),
            "fewer than five copies, until a storage node on another host takes an evicted one's place",
            short,
        );
        let at_risk = working.filter(|(_, swarm)| swarm.spare_members().is_some_and(|spare| spare <= 0));
        self.add_swarm_list(status, (Verdict::Degraded, Kind::AtRisk), "no member to spare", at_risk);
        // It lasts when a host's name has been put right, and there are too few hosts to part them.
        let crowded = swarms.iter().filter(|(_, swarm)| {
            let members = swarm.members.iter().filter_map(|&member| status.node(member));
            members.clone().map(|member| &member.host).collect::<BTreeSet<_>>().len() < members.count()
        });
        self.add_swarm_list(status, (Verdict::Degraded, Kind::SharedHost), "members share a host", crowded);

        let moves: Vec<_> = status.shards.iter().filter_map(|shard| shard.moving.as_ref()).collect();
        if !moves.is_empty() {
            let started = moves.iter().filter(|change| change.started).count();
            let left = words::bytes(moves.iter().map(|change| change.bytes_left).sum());
            let message = format!(
                "{} moving, {} queued, {left} to copy",
                words::count(started, "shard"),
                moves.len() - started
            );
            self.add(Verdict::Healthy, Kind::Moving, message);
        }
        let hot = status.shards.iter().filter(|shard| shard.hot);
        let leaders = hot.clone().filter_map(|shard| shard.leader);
        let hot = hot
            .map(|shard| format!("{} in {} ({:.0}/s)", shard.shard, shard.swarm, shard.requests_per_second));
        self.add_list(Verdict::Healthy, Kind::Hot, "hot", hot).on(leaders);
    }

    /// What keeps readers from shards that take mail.
    fn add_hindrances(&mut self, status: &Status) {
        let lead = "mailboxes cannot be read until their sign-outs are back after a loss. Start each directory node that is down, \
                    or declare it lost. Start each swarm that is down, or accept its loss. Waiting";
        self.add_list(
            Verdict::Degraded,
            Kind::AwaitsLocks,
            lead,
            status.awaiting_locks.iter().map(ToString::to_string),
        )
        .on(silent(status));
        let voters = |shard: &ShardId| {
            status.shards.get(shard.0 as usize).map(|shard| shard.voters.clone()).unwrap_or_default()
        };
        let lead = "an entry is damaged in every running copy; start any member that is off, or else use `swarmpost network accept-loss`";
        self.add_list(
            Verdict::Degraded,
            Kind::Damaged,
            lead,
            status.unmended.iter().map(ToString::to_string),
        )
        .on(status.unmended.iter().flat_map(voters));
    }

    /// One Degraded line, which gives the reasons of the first nodes that have one and names the rest.
    fn add_explained(
        &mut self,
        status: &Status,
        kind: Kind,
        lead: &str,
        explain: impl Fn(&NodeStatus) -> Option<String>,
    ) {
        let found = status.nodes.iter().filter_map(|node| Some((node.node, explain(node)?)));
        let items = found.clone().enumerate().map(|(place, (node, why))| match place {
            ..EXPLAINED_MAX => format!("{node} ({why})"),
            _ => node.to_string(),
        });
        self.add_list(Verdict::Degraded, kind, lead, items).on(found.map(|(node, _)| node));
    }

    fn add_machines(&mut self, status: &Status) {
        self.add_explained(status, Kind::DiskFailing, "disk failing, so counted as away", |node| {
            node.disk_failure.clone()
        });
        self.add_explained(status, Kind::Clone, "two processes with one key; stop the second", |node| {
            node.twin.map(|twin| format!("it is set up for {} and connects from {}", twin.address, twin.from))
        });
        // Those of a shard that refuses mail are explained with their swarm.
        let serving = status.shards.iter().filter(|shard| shard.outlook == Outlook::Serving);
        let stuck = serving.flat_map(|shard| &shard.copies).filter_map(|copy| match &copy.health {
            Some(CopyHealth::Waiting(reason)) => Some((copy.node, reason)),
            _ => None,
        });
        let stuck: BTreeMap<_, _> = stuck.collect();
        self.add_explained(status, Kind::Stuck, "copies that cannot go on", |node| {
            stuck.get(&node.node).map(ToString::to_string)
        });
        let lead = "cannot be dialled, or lacks its links; open the ports, or admit the node's new card";
        self.add_explained(status, Kind::Undiallable, lead, |node| {
            node.undiallable.then(|| node.address.to_string())
        });
        let capped = status.nodes.iter().filter_map(|node| Some((node.node, node.capped_udp_bytes?)));
        if let Some((_, (_, wanted))) = capped.clone().next() {
            let lead = format!(
                "UDP buffers are capped; set net.core.rmem_max and wmem_max to {wanted}, and restart"
            );
            self.add_list(
                Verdict::Healthy,
                Kind::UdpBuffers,
                &lead,
                capped.clone().map(|(node, _)| node.to_string()),
            )
            .on(capped.map(|(node, _)| node));
        }
    }

    fn add_nodes(&mut self, status: &Status) {
        use Verdict::{Degraded, Healthy};
        let mut list = |verdict, kind, lead, pick: &dyn Fn(&NodeStatus) -> Option<String>| {
            let (nodes, items): (Vec<_>, Vec<_>) =
                status.nodes.iter().filter_map(|node| Some((node.node, pick(node)?))).unzip();
            self.add_list(verdict, kind, lead, items.into_iter()).on(nodes);
        };
        let name = |node: &NodeStatus, wanted: bool| wanted.then(|| node.node.to_string());
        let lost = |node: &NodeStatus| node.state == NodeState::Lost;
        list(Degraded, Kind::Disk, "short of disk", &|node| {
            let least = (node.disk_stored_bytes / HEADROOM_DIVISOR).max(FREE_BYTES_MIN);
            let free = node.free_bytes.filter(|&free| node.up && free < least)?;
            Some(format!("{} ({} free)", node.node, words::bytes(free)))
        });
        list(Degraded, Kind::Clock, "wrong clock", &|node| {
            let error = Duration::from_millis(node.clock_error_ms.unsigned_abs());
            let way = if node.clock_error_ms > 0 { "fast" } else { "slow" };
            (node.up && error > CLOCK_ERROR_MAX)
                .then(|| format!("{} ({} {way})", node.node, words::time(error)))
        });
        list(Degraded, Kind::Unreplaced, "lost and not yet replaced", &|node| {
            name(node, lost(node) && node.shards_held > 0)
        });
        list(Healthy, Kind::Lost, "lost (retire them to forget them)", &|node| {
            name(node, lost(node) && node.shards_held == 0)
        });
        list(Healthy, Kind::Away, "away", &|node| {
            (!node.up && !lost(node) && node.disk_failure.is_none()).then(|| {
                match nodes::silence(status, node) {
                    Some(time) => format!("{} ({time})", node.node),
                    None => node.node.to_string(),
                }
            })
        });
        list(Healthy, Kind::NotReady, "not ready", &|node| {
            name(node, status.founded && node.up && !node.ready)
        });
        list(Healthy, Kind::Retiring, "retiring", &|node| name(node, node.state == NodeState::Retiring));
        list(Healthy, Kind::Spare, "in no swarm", &|node| {
            let working = node.role == NodeRole::Storage && node.state == NodeState::Active && node.up;
            name(node, status.founded && working && node.swarm.is_none())
        });

        let mut releases = BTreeMap::<&str, usize>::new();
        for release in status.nodes.iter().filter(|node| node.up).filter_map(|node| node.release.as_deref()) {
            *releases.entry(release).or_default() += 1;
        }
        if releases.len() > 1 {
            let commonest = releases.iter().max_by_key(|(_, count)| **count).map(|(release, _)| *release);
            let others = status.nodes.iter().filter(|node| node.up && node.release.as_deref() != commonest);
            let releases = releases.iter().map(|(release, count)| format!("{release} on {count}"));
            self.add_list(Healthy, Kind::Releases, "mixed releases", releases)
                .on(others.map(|node| node.node));
        }
    }
}

fn silent(status: &Status) -> impl Iterator<Item = NodeId> {
    status.nodes.iter().filter(|node| !node.up && node.state != NodeState::Lost).map(|node| node.node)
}

fn out_of(status: &Status, role: NodeRole) -> Vec<NodeId> {
    nodes::worst(status.nodes.iter().filter(|node| node.role == role), |node| !node.ready)
}

#[cfg(test)]
mod tests;
