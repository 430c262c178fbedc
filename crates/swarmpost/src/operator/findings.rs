//! What is out of the ordinary in a status, and how bad it is. `network status` and the alerts both go by this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use swarmpost_base::NodeId;
use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::{NodeStatus, Outlook, ShardStatus, Status};
use swarmpost_map::{Duty, Genesis, NodeRole, NodeState};
use swarmpost_wire::report::CopyHealth;

use super::{swarms, words};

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

#[derive(Debug, Serialize)]
pub struct Finding {
    /// The best verdict that the network can get while this holds.
    pub verdict: Verdict,
    kind: &'static str,
    pub message: String,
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
        self.add_list(Verdict::Degraded, "overloaded", lead, nodes.iter().map(NodeId::to_string));
        self.0.sort_by_key(|finding| finding.verdict);
        self
    }

    pub fn kinds(&self, verdict: Verdict) -> BTreeSet<&'static str> {
        self.0.iter().filter(|finding| finding.verdict == verdict).map(|finding| finding.kind).collect()
    }

    /// Only the operator's folder can tell this.
    pub fn add_earlier_key(&mut self) {
        let message =
            "the network answers only a key that has been replaced: run `swarmpost network new-history`";
        self.add(Verdict::Degraded, "earlier_key", message.to_owned());
        self.0.sort_by_key(|finding| finding.verdict);
    }

    /// For nodes that a restore has brought back.
    pub fn add_evicted(&mut self, nodes: Vec<NodeId>) {
        if !nodes.is_empty() {
            let message = format!(
                "evicted, but on the roster until replaced: {}. Admit nodes in their place, or run `swarmpost node evict`",
                words::some(nodes)
            );
            self.add(Verdict::Degraded, "evicted", message);
            self.0.sort_by_key(|finding| finding.verdict);
        }
    }

    /// Takes back the advice to retire lost nodes, since a retired one can hand nothing over.
    pub fn doubt_retirement(&mut self, status: &Status) {
        let is_lost = |node: &&NodeStatus| node.state == NodeState::Lost && node.shards_held == 0;
        let lost = status.nodes.iter().filter(is_lost);
        if lost.clone().any(|node| node.role == NodeRole::Storage) {
            self.0.retain(|finding| finding.kind != "lost");
            let lead = "lost (after a loss a storage node may have the last copy of some mail, so start any whose disk survives, and retire only the rest)";
            self.add_list(Verdict::Healthy, "lost", lead, lost.map(|node| node.node.to_string()));
        }
    }

    pub fn add_restore(&mut self) {
        let message = "the network has gone back to a backup, and later mail is lost: this folder has seen a later map, or more mail. \
                       To tell workers, run `swarmpost network new-history`";
        self.add(Verdict::Degraded, "restored", message.to_owned());
        self.0.sort_by_key(|finding| finding.verdict);
    }

    pub(super) fn add(&mut self, verdict: Verdict, kind: &'static str, message: String) {
        self.0.push(Finding { verdict, kind, message });
    }

    /// One line for all of `items`, if there are any.
    pub(super) fn add_list(
        &mut self,
        verdict: Verdict,
        kind: &'static str,
        lead: &str,
        items: impl Iterator<Item = String>,
    ) {
        let items: Vec<_> = items.collect();
        if !items.is_empty() {
            self.add(verdict, kind, format!("{lead}: {}", words::some(items)));
        }
    }

    fn add_service(&mut self, status: &Status) {
        if let Some(leader) = status.unreached_leader.and_then(|leader| status.node(leader)) {
            let message = format!(
                "the directory's leader, {} on {}, cannot be reached from here at {}: open that port, or admit the node's new card",
                leader.node, leader.host, leader.address
            );
            self.add(Verdict::Degraded, "leaderless", message);
        } else if status.leaderless {
            let silent = status.nodes.iter().filter(|node| node.role == NodeRole::Directory && !node.up);
            let remedy = match words::some(silent.map(|node| node.node)) {
                silent if silent.is_empty() => {
                    "if that lasts, see `swarmpost network accept-loss directory`".to_owned()
                }
                silent => format!("start {silent}, or use `swarmpost node declare-lost`"),
            };
            self.add(Verdict::Degraded, "leaderless", format!("the directory has no leader: {remedy}"));
        }
        if let Some(awaited) = &status.founding_waits_for {
            return self.add(Verdict::Failing, "founding", format!("not founded yet: waiting for {awaited}"));
        }
        if !status.awaited.is_empty() {
            let message = format!(
                "the directory has restarted, and changes nothing until it hears from {}: start them, or declare them lost",
                words::some(&status.awaited)
            );
            self.add(Verdict::Degraded, "awaited", message);
        }
        let lead =
            "the map cannot change until more directory nodes sign it; start these, or read their logs";
        self.add_list(Verdict::Degraded, "unsigned", lead, status.not_signing.iter().map(NodeId::to_string));
        if status.suspects_itself {
            let message =
                "over a third of the fleet is silent, so the directory replaces nobody; check its own links";
            self.add(Verdict::Degraded, "self_doubt", message.to_owned());
        }
        if let Some(shortage) = status.relay_shortage(&[]) {
            let verdict = if shortage.stops_mail { Verdict::Failing } else { Verdict::Degraded };
            self.add(verdict, "relays", shortage.words);
        }
        let hosts_with = |duty| {
            let relays =
                status.nodes.iter().filter(|node| node.duty == Some(duty) && node.state == NodeState::Active);
            relays.map(|relay| &relay.host).collect::<BTreeSet<_>>().len()
        };
        let single = Duty::ALL.into_iter().filter(|&duty| hosts_with(duty) == 1);
        let lead = "one relay host is left; admit another";
        self.add_list(Verdict::Degraded, "one_relay", lead, single.map(|duty| duty.to_string()));
        let thin = Duty::ALL.into_iter().filter(|&duty| hosts_with(duty) == CRASHES_TOLERATED);
        let lead = "fewer than the three relay hosts that survive any two failures";
        self.add_list(Verdict::Healthy, "few_relays", lead, thin.map(|duty| duty.to_string()));
        let signers_up =
            status.signers.iter().filter(|node| status.node(**node).is_some_and(|node| node.up)).count();
        if !status.leaderless && signers_up <= status.signers.len() / 2 + 1 {
            let message = format!(
                "the directory has no node to spare: {signers_up} of {} are up",
                status.signers.len()
            );
            self.add(Verdict::Degraded, "directory", message);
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
                self.add(Verdict::Failing, "silent", message);
            } else {
                self.add(
                    Verdict::Failing,
                    "waiting",
                    format!("{id} refuses mail for {count} of {all} shards: {why}"),
                );
            }
        }
        self.add_list(
            Verdict::Failing,
            "waiting",
            "also refusing mail, or not reporting",
            waiting.map(|(id, _)| id.to_string()),
        );
        let cut_off = swarms.iter().filter(|(_, swarm)| swarm.is_undiallable(status));
        let cut_off = cut_off.map(|(id, _)| id.to_string());
        self.add_list(Verdict::Failing, "cut_off", "no member can be dialled", cut_off);
        let (shards, swarm_count) = (status.shards.len(), swarms.len());
        if status.founded && swarm_count > Genesis::swarms_max(shards) {
            let verdict = if shards < swarm_count { Verdict::Degraded } else { Verdict::Healthy };
            let message = format!(
                "too few shards: {shards} for {}, so load is uneven and more storage nodes add little",
                words::count(swarm_count, "swarm")
            );
            self.add(verdict, "few_shards", message);
        }
        let working = swarms.iter().filter(|(_, swarm)| status.founded && swarm.waiting().next().is_none());
        let unconfirmed =
            working.clone().filter(|(_, swarm)| swarm.with(&[Outlook::Unconfirmed]).next().is_some());
        self.add_list(
            Verdict::Degraded,
            "unconfirmed",
            "no leader is reporting for some shards",
            unconfirmed.map(|(id, _)| id.to_string()),
        );
        // An evicted member is in no list of nodes, so nothing else would miss it.
        let is_short = |shard: &&ShardStatus| {
            shard.voters.iter().filter(|voter| status.node(**voter).is_some()).count() < SWARM_MEMBERS_MIN
        };
        let short = working.clone().filter(|(_, swarm)| swarm.shards.iter().any(is_short));
        self.add_list(
            Verdict::Degraded,
            "few_copies",
            "fewer than five copies, until a storage node on another host takes an evicted one's place",
            short.map(|(id, _)| id.to_string()),
        );
        let at_risk = working.filter(|(_, swarm)| swarm.spare_members().is_some_and(|spare| spare <= 0));
        self.add_list(
            Verdict::Degraded,
            "at_risk",
            "no member to spare",
            at_risk.map(|(id, _)| id.to_string()),
        );
        // It lasts when a host's name has been put right, and there are too few hosts to part them.
        let crowded = swarms.iter().filter(|(_, swarm)| {
            let members = swarm.members.iter().filter_map(|&member| status.node(member));
            members.clone().map(|member| &member.host).collect::<BTreeSet<_>>().len() < members.count()
        });
        self.add_list(
            Verdict::Degraded,
            "shared_host",
            "members share a host",
            crowded.map(|(id, _)| id.to_string()),
        );

        let moves: Vec<_> = status.shards.iter().filter_map(|shard| shard.moving.as_ref()).collect();
        if !moves.is_empty() {
            let started = moves.iter().filter(|change| change.started).count();
            let left = words::bytes(moves.iter().map(|change| change.bytes_left).sum());
            let message = format!(
                "{} moving, {} queued, {left} to copy",
                words::count(started, "shard"),
                moves.len() - started
            );
            self.add(Verdict::Healthy, "moving", message);
        }
        let hot = status.shards.iter().filter(|shard| shard.hot);
        let hot = hot
            .map(|shard| format!("{} in {} ({:.0}/s)", shard.shard, shard.swarm, shard.requests_per_second));
        self.add_list(Verdict::Healthy, "hot", "hot", hot);
    }

    /// What keeps readers from shards that take mail.
    fn add_hindrances(&mut self, status: &Status) {
        let lead = "mailboxes cannot be read until their sign-outs are back after a loss. Start each directory node that is down, \
                    or declare it lost. Start each swarm that is down, or accept its loss. Waiting";
        self.add_list(
            Verdict::Degraded,
            "awaits_locks",
            lead,
            status.awaiting_locks.iter().map(ToString::to_string),
        );
        let lead = "an entry is damaged in every running copy; start any member that is off, or else use `swarmpost network accept-loss`";
        self.add_list(Verdict::Degraded, "damaged", lead, status.unmended.iter().map(ToString::to_string));
    }

    /// One Degraded line, which gives the reasons of the first nodes that have one and names the rest.
    fn add_explained(
        &mut self,
        status: &Status,
        kind: &'static str,
        lead: &str,
        explain: impl Fn(&NodeStatus) -> Option<String>,
    ) {
        let found = status.nodes.iter().filter_map(|node| Some((node.node, explain(node)?)));
        let items = found.enumerate().map(|(place, (node, why))| match place {
            ..EXPLAINED_MAX => format!("{node} ({why})"),
            _ => node.to_string(),
        });
        self.add_list(Verdict::Degraded, kind, lead, items);
    }

    fn add_machines(&mut self, status: &Status) {
        self.add_explained(status, "disk_failing", "disk failing, so counted as away", |node| {
            node.disk_failure.clone()
        });
        self.add_explained(status, "clone", "two processes with one key; stop the second", |node| {
            node.twin.map(|twin| format!("it is set up for {} and connects from {}", twin.address, twin.from))
        });
        // Those of a shard that refuses mail are explained with their swarm.
        let serving = status.shards.iter().filter(|shard| shard.outlook == Outlook::Serving);
        let stuck = serving.flat_map(|shard| &shard.copies).filter_map(|copy| match &copy.health {
            Some(CopyHealth::Waiting(reason)) => Some((copy.node, reason)),
            _ => None,
        });
        let stuck: BTreeMap<_, _> = stuck.collect();
        self.add_explained(status, "stuck", "copies that cannot go on", |node| {
            stuck.get(&node.node).map(ToString::to_string)
        });
        let lead = "cannot be dialled, or lacks its links; open the ports, or admit the node's new card";
        self.add_explained(status, "undiallable", lead, |node| {
            node.undiallable.then(|| node.address.to_string())
        });
        let capped = status.nodes.iter().filter_map(|node| Some((node.node, node.capped_udp_bytes?)));
        if let Some((_, (_, wanted))) = capped.clone().next() {
            let lead = format!(
                "UDP buffers are capped; set net.core.rmem_max and wmem_max to {wanted}, and restart"
            );
            self.add_list(Verdict::Healthy, "udp_buffers", &lead, capped.map(|(node, _)| node.to_string()));
        }
    }

    fn add_nodes(&mut self, status: &Status) {
        use Verdict::{Degraded, Healthy};
        let mut list = |verdict, kind, lead, pick: &dyn Fn(&NodeStatus) -> Option<String>| {
            self.add_list(verdict, kind, lead, status.nodes.iter().filter_map(pick));
        };
        let name = |node: &NodeStatus, wanted: bool| wanted.then(|| node.node.to_string());
        let lost = |node: &NodeStatus| node.state == NodeState::Lost;
        list(Degraded, "disk", "short of disk", &|node| {
            let least = (node.disk_stored_bytes / HEADROOM_DIVISOR).max(FREE_BYTES_MIN);
            let free = node.free_bytes.filter(|&free| node.up && free < least)?;
            Some(format!("{} ({} free)", node.node, words::bytes(free)))
        });
        list(Degraded, "clock", "wrong clock", &|node| {
            let error = Duration::from_millis(node.clock_error_ms.unsigned_abs());
            let way = if node.clock_error_ms > 0 { "fast" } else { "slow" };
            (node.up && error > CLOCK_ERROR_MAX)
                .then(|| format!("{} ({} {way})", node.node, words::time(error)))
        });
        list(Degraded, "unreplaced", "lost and not yet replaced", &|node| {
            name(node, lost(node) && node.shards_held > 0)
        });
        list(Healthy, "lost", "lost (retire them to forget them)", &|node| {
            name(node, lost(node) && node.shards_held == 0)
        });
        list(Healthy, "away", "away", &|node| {
            (!node.up && !lost(node) && node.disk_failure.is_none())
                .then(|| format!("{} ({})", node.node, words::time(node.silent_for)))
        });
        list(Healthy, "not_ready", "not ready", &|node| name(node, status.founded && node.up && !node.ready));
        list(Healthy, "retiring", "retiring", &|node| name(node, node.state == NodeState::Retiring));
        list(Healthy, "spare", "in no swarm", &|node| {
            let working = node.role == NodeRole::Storage && node.state == NodeState::Active && node.up;
            name(node, status.founded && working && node.swarm.is_none())
        });

        let mut releases = BTreeMap::<&str, usize>::new();
        for release in status.nodes.iter().filter(|node| node.up).filter_map(|node| node.release.as_deref()) {
            *releases.entry(release).or_default() += 1;
        }
        if releases.len() > 1 {
            let releases = releases.iter().map(|(release, count)| format!("{release} on {count}"));
            self.add_list(Healthy, "releases", "mixed releases", releases);
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{ShardId, SwarmId};
    use swarmpost_directory::admin::{CopyStatus, Move, SiteStatus, SwarmStatus};
    use swarmpost_map::Policy;

    use super::*;

    /// 1,800 storage nodes, then 200 relays, then 5 directory nodes.
    fn full_fleet() -> Status {
        let node = |number: u32| NodeStatus {
            duty: (1800..2000).contains(&number).then(|| Duty::ALL[number as usize / 10 % 3]),
            key: swarmpost_base::PublicKey([0; 32]),
            node: NodeId(number),
            role: match number {
                ..1800 => NodeRole::Storage,
                1800..2000 => NodeRole::Relay,
                _ => NodeRole::Directory,
            },
            state: NodeState::Active,
            host: format!("host-{}", if number < 1800 { number % 180 } else { number / 10 }),
            address: ([10, 0, 0, 1], 7400).into(),
            swarm: (number < 1800).then_some(SwarmId(number / 6)),
            up: true,
            ready: true,
            disk_failure: None,
            twin: None,
            undiallable: false,
            capped_udp_bytes: None,
            metrics_address: None,
            silent_for: Duration::ZERO,
            release: Some("1.0.0".to_owned()),
            clock_error_ms: 40,
            free_bytes: Some(50_000_000_000),
            stored_bytes: 27_000_000_000,
            disk_stored_bytes: 27_000_000_000,
            shards_held: 14,
        };
        let members = |swarm: u32| (swarm * 6..swarm * 6 + 6).map(NodeId);
        let shard = |number: u32| ShardStatus {
            shard: ShardId(number),
            swarm: SwarmId(number % 300),
            outlook: Outlook::Serving,
            leader: members(number % 300).next(),
            voters: members(number % 300).collect(),
            copies: members(number % 300)
                .map(|node| CopyStatus { node, health: Some(CopyHealth::Current) })
                .collect(),
            spare_voters: 2,
            moving: None,
            bytes: 2_000_000_000,
            requests_per_second: 1.0,
            hot: false,
        };
        Status {
            version: 9,
            unmended: BTreeSet::new(),
            unreached_leader: None,
            awaiting_locks: BTreeSet::new(),
            not_signing: Vec::new(),
            sites: vec![SiteStatus {
                name: "all".into(),
                nodes: (0..2005).map(NodeId).collect(),
                ..SiteStatus::default()
            }],
            leader: NodeId(2000),
            leaderless: false,
            founded: true,
            founding_waits_for: None,
            serving: true,
            ready: true,
            settled: true,
            suspects_itself: false,
            listening: false,
            awaited: Vec::new(),
            policy: Policy::default(),
            pass_epochs: vec![1],
            signers: (2000..2005).map(NodeId).collect(),
            nodes: (0..2005).map(node).collect(),
            swarms: (0..300)
                .map(|swarm| SwarmStatus { swarm: SwarmId(swarm), members: members(swarm).collect() })
                .collect(),
            shards: (0..4096).map(shard).collect(),
        }
    }

    fn found(status: &Status) -> Vec<(Verdict, String)> {
        Findings::of(status).0.into_iter().map(|finding| (finding.verdict, finding.message)).collect()
    }

    #[test]
    fn a_restart_is_healthy_and_a_wrong_clock_or_a_full_disk_is_not() {
        let mut status = full_fleet();
        assert_eq!(found(&status), []);
        (status.nodes[1].up, status.nodes[1].silent_for) = (false, Duration::from_secs(12));
        status.nodes[2].clock_error_ms = -600_000;
        status.nodes[3].free_bytes = Some(6_000_000_000);
        let expected = [
            (Verdict::Degraded, "short of disk: n3 (6.00 GB free)"),
            (Verdict::Degraded, "wrong clock: n2 (10m slow)"),
            (Verdict::Healthy, "away: n1 (12s)"),
        ];
        assert_eq!(found(&status), expected.map(|(verdict, message)| (verdict, message.to_owned())));
    }

    #[test]
    fn a_shared_disk_is_short_by_what_all_its_nodes_store() {
        let mut status = full_fleet();
        status.nodes[3].disk_stored_bytes = 270_000_000_000;
        assert_eq!(found(&status), [(Verdict::Degraded, "short of disk: n3 (50.00 GB free)".to_owned())]);
    }

    #[test]
    fn one_of_three_sites_whose_loss_would_stop_mail_is_not_healthy() {
        let mut status = full_fleet();
        let site = |first| SiteStatus {
            nodes: (first..2005).step_by(3).map(NodeId).collect(),
            ..SiteStatus::default()
        };
        status.sites = [0, 1, 2].map(site).into();
        assert_eq!(found(&status), []);
        status.sites[0].stops.insert(SwarmId(0));
        assert_eq!(Findings::of(&status).kinds(Verdict::Degraded), ["site_stops_mail"].into());
    }

    #[test]
    fn a_change_that_cannot_get_its_signatures_is_not_healthy() {
        let status = Status { not_signing: vec![NodeId(2001)], ..full_fleet() };
        assert_eq!(Findings::of(&status).kinds(Verdict::Degraded), ["unsigned"].into());
    }

    #[test]
    fn a_leader_that_cannot_be_reached_is_named() {
        let status = Status { leaderless: true, unreached_leader: Some(NodeId(2001)), ..full_fleet() };
        assert!(
            found(&status)[0].1.starts_with("the directory's leader, n2001 on host-200, cannot be reached")
        );
    }

    #[test]
    fn too_few_shards_and_capped_buffers_are_said() {
        let mut status = full_fleet();
        status.nodes[1800].capped_udp_bytes = Some((212_992, 8 << 20));
        status.shards.truncate(899);
        assert_eq!(Findings::of(&status).kinds(Verdict::Healthy), ["few_shards", "udp_buffers"].into());
        status.shards.truncate(299);
        assert_eq!(Findings::of(&status).kinds(Verdict::Degraded), ["few_shards"].into());
    }

    #[test]
    fn nodes_that_turn_workers_away_are_named_first_and_are_not_healthy() {
        let mut status = full_fleet();
        status.nodes[1].up = false;
        let Findings(findings) = Findings::of(&status).with_overloaded(&[NodeId(7), NodeId(1800)]);
        assert_eq!((findings[0].verdict, findings[0].kind), (Verdict::Degraded, "overloaded"));
        assert!(findings[0].message.ends_with(": n7, n1800"), "{findings:?}");
    }

    #[test]
    fn the_page_has_a_tile_for_each_swarm_and_keeps_what_nodes_say_as_text() {
        let mut status = full_fleet();
        status.nodes[1].disk_failure = Some("<img src=x>".to_owned());
        status.nodes[5].up = false;
        status.shards[7].outlook = Outlook::Refusing;
        let page = crate::operator::dashboard::page(Some((&status, &Findings::of(&status))));
        let tiles = |class| page.matches(&format!("class=\"{class}\" title")).count();
        assert_eq!([tiles("healthy"), tiles("failing")], [299, 1]);
        assert!(page.contains("<td>n5</td><td>host-5</td><td>storage</td>"), "{page}");
        assert!(page.contains("&lt;img src=x&gt;") && page.len() < 50_000);
    }

    #[test]
    fn a_duty_on_two_hosts_is_said() {
        let mut status = full_fleet();
        let middles = status.nodes.iter_mut().filter(|node| node.duty == Some(Duty::Middle));
        middles.for_each(|node| node.host = format!("middle-{}", node.node.0 % 2));
        let [(Verdict::Healthy, message)] = &found(&status)[..] else { panic!("{:?}", found(&status)) };
        assert!(message.ends_with(": middle"), "{message}");
    }

    #[test]
    fn what_an_eviction_leaves_short_is_degraded() {
        let mut status = full_fleet();
        status.nodes.remove(0);
        assert_eq!(found(&status), [], "five of six are left");
        status.nodes.remove(0);
        status.nodes.retain(|node| node.duty != Some(Duty::Middle) || node.host == "host-182");
        assert_eq!(Findings::of(&status).kinds(Verdict::Degraded), ["few_copies", "one_relay"].into());
    }

    #[test]
    fn a_swarm_that_no_relay_could_dial_is_failing() {
        let mut status = full_fleet();
        status.nodes[..5].iter_mut().for_each(|node| node.undiallable = true);
        assert_eq!(found(&status)[0].0, Verdict::Degraded);
        status.nodes[5].up = false;
        assert_eq!(found(&status)[0], (Verdict::Failing, "no member can be dialled: swarm0".to_owned()));
    }

    #[test]
    fn a_full_fleet_with_everything_wrong_fits_one_screen() {
        let mut status = full_fleet();
        for (index, node) in status.nodes.iter_mut().enumerate() {
            node.state = [NodeState::Active, NodeState::Retiring, NodeState::Lost][index % 3];
            (node.up, node.ready, node.swarm, node.free_bytes) = (index % 2 == 0, false, None, Some(0));
            (node.clock_error_ms, node.release) = (90_000, Some(format!("1.0.{}", index % 50)));
        }
        for (index, shard) in status.shards.iter_mut().enumerate() {
            (shard.spare_voters, shard.hot) = (-(index as i32 % 2), true);
            shard.outlook = [Outlook::Unconfirmed, Outlook::Refusing][index % 2];
            shard.moving = Some(Move { to: SwarmId(0), started: index % 2 == 0, bytes_left: 1 });
            shard.copies.iter_mut().for_each(|copy| copy.health = None);
        }
        let findings = found(&status);
        assert_eq!(findings[0].0, Verdict::Failing);
        assert!(
            findings.len() <= 22 && findings.iter().all(|(_, message)| message.len() < 240),
            "{findings:#?}"
        );
    }
}
