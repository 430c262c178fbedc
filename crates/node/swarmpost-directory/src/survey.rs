//! Works out a [`Status`] from the state and the fleet's reports.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::CRASHES_TOLERATED;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::{Network, NodeState};
use swarmpost_wire::report::{CopyHealth, Wait};

use crate::disks::Disks;
use crate::fleet::Fleet;
use crate::outlook::Prospects;
use crate::state::Ledger;
use crate::status::{CopyStatus, Move, NodeStatus, Outlook, ShardStatus, Status, SwarmStatus};
use crate::{founding, moves, planner, reach, site_status};

pub(crate) fn status(
    me: NodeId,
    network: &Network,
    ledger: &Ledger,
    fleet: &Fleet,
    planning: bool,
) -> Status {
    let Network { map, roster, .. } = network;
    let numbers = (0..roster.shards.len() as u32).map(ShardId);
    let hot_load =
        planner::hot_load(numbers.clone().map(|shard| fleet.load(shard)).sum(), ledger.layout.swarms.len());
    let shards: Vec<_> = numbers.map(|shard| shard_status(shard, network, ledger, fleet, hot_load)).collect();
    let nodes = node_statuses(network, ledger, fleet);

    let informed = |node| fleet.report(node).is_some_and(|report| report.version >= map.version);
    let swarms: BTreeSet<_> = ledger.layout.swarms.keys().chain(map.swarms.keys()).collect();
    let members = |swarm| ledger.layout.swarms.get(swarm).cloned().unwrap_or_default();
    let mut status = Status {
        version: network.version,
        leader: me,
        leaderless: false,
        founded: roster.founded,
        founding_waits_for: founding::waits_for(roster, fleet),
        serving: false,
        ready: false,
        settled: roster.founded
            && !planning
            && !reach::expects_a_link(network, fleet, reach::LINKED_BY)
            && ledger.leaving.iter().all(|&node| roster.owes_mail(node) == Some(true) && !fleet.is_up(node))
            && ledger.next_signers.is_none()
            && shards.iter().all(|shard| shard.moving.is_none()),
        suspects_itself: fleet.suspects_itself(),
        listening: !fleet.has_listened(roster),
        awaited: Vec::new(),
        policy: roster.policy.clone(),
        pass_epochs: roster.passes.iter().map(|pass| pass.epoch).collect(),
        signers: network.signing_nodes().collect(),
        swarms: swarms
            .into_iter()
            .map(|swarm| SwarmStatus { swarm: *swarm, members: members(swarm) })
            .collect(),
        nodes,
        shards,
        sites: Vec::new(),
        unreached_leader: None,
        unmended: fleet.unmended(),
        awaiting_locks: fleet.long_awaiting_locks(),
        not_signing: Vec::new(),
    };
    status.sites = site_status::all(&status, network, fleet);
    status.serving = roster.founded
        && status.relay_shortage(&[]).is_none_or(|shortage| !shortage.stops_mail)
        && status.shards.iter().all(|shard| shard.outlook == Outlook::Serving && shard.spare_voters >= 0);
    let mut active = status.nodes.iter().filter(|node| node.state == NodeState::Active);
    status.ready = status.serving && active.all(|node| node.ready && informed(node.node));
    status
}

fn shard_status(
    shard: ShardId,
    network: &Network,
    ledger: &Ledger,
    fleet: &Fleet,
    hot_load: f64,
) -> ShardStatus {
    let plan = &network.roster.shards[shard.0 as usize];
    let view = fleet.view(shard, plan);
    let voters = view.config.map_or(&plan.holders, |config| &config.voters).clone();
    let learners = view.config.iter().flat_map(|config| &config.learners);
    let health = |node| match fleet.health(node, shard)? {
        CopyHealth::Current if fleet.lacks_published_key(node, network) => {
            Some(CopyHealth::Waiting(Wait::KeyUnpublished))
        }
        health => Some(health),
    };
    let current = voters.iter().filter(|&&voter| health(voter) == Some(CopyHealth::Current)).count();
    // A joint configuration needs a majority of each half, and reports do not say which voter is in which.
    let needed = match view.config {
        Some(config) if config.joint => voters.len().saturating_sub(CRASHES_TOLERATED),
        _ => voters.len() / 2 + 1,
    };

    let (swarm, to) = (network.map.placement(shard).swarm, ledger.layout.shards[shard.0 as usize]);
    let wanted = &ledger.layout.swarms[&to];
    let started = plan.target == *wanted;
    let filling = wanted.iter().filter(|member| !voters.contains(member));
    let copied = |member| fleet.last_copy(member, shard).map_or(0, |copy| copy.bytes);
    let bytes_left = filling.map(|&member| view.bytes.saturating_sub(copied(member))).sum();
    let settled = started && swarm == to && moves::has_arrived(plan, &view, fleet);
    ShardStatus {
        shard,
        swarm,
        outlook: Prospects { shard, voters: &voters, needed, leader: view.leader, wanted, network, fleet }
            .outlook(),
        leader: view.leader,
        copies: voters
            .iter()
            .chain(learners)
            .map(|&node| CopyStatus { node, health: health(node) })
            .collect(),
        spare_voters: current as i32 - needed as i32,
        voters,
        moving: (!settled).then_some(Move { to, started, bytes_left }),
        bytes: view.bytes,
        requests_per_second: fleet.load(shard),
        hot: fleet.load(shard) > hot_load,
    }
}

fn node_statuses(network: &Network, ledger: &Ledger, fleet: &Fleet) -> Vec<NodeStatus> {
    let swarms: BTreeMap<_, _> = (ledger.layout.swarms.iter())
        .flat_map(|(&swarm, members)| members.iter().map(move |&member| (member, swarm)))
        .collect();
    let (disks, mut held) = (Disks::of(&network.roster, fleet), BTreeMap::<NodeId, u32>::new());
    for &holder in network.roster.shards.iter().flat_map(|plan| &plan.holders) {
        *held.entry(holder).or_default() += 1;
    }
    let machines = network.roster.nodes.keys().filter_map(|&node| Some(&fleet.fresh_report(node)?.machine));
    let twins: BTreeMap<_, _> =
        machines.flat_map(|machine| &machine.twins).map(|twin| (twin.node, *twin)).collect();
    let cut_off = reach::cut_off(&network.map, &network.roster, fleet);
    let median_offset_ms = fleet.median_clock_offset_ms();
    let statuses = network.roster.nodes.iter().map(|(&node, record)| {
        let last = fleet.last_sighting(node);
        let metrics_address = last.and_then(|last| last.report.machine.metrics_address).map(|address| {
            let ip = if address.ip().is_unspecified() { record.contact.address.ip() } else { address.ip() };
            (ip, address.port()).into()
        });
        NodeStatus {
            node,
            role: record.role,
            state: record.state,
            duty: network.roster.duty(node),
            key: record.contact.key,
            host: network.roster.hosts[&record.host].name.clone(),
            address: record.contact.address,
            swarm: swarms.get(&node).copied(),
            up: fleet.is_up(node),
            ready: fleet.report(node).is_some_and(|report| report.ready),
            disk_failure: fleet
                .fresh_report(node)
                .and_then(|report| report.disk_failure())
                .map(str::to_owned),
            twin: twins.get(&node).copied(),
            undiallable: cut_off.contains(&node),
            capped_udp_bytes: fleet.report(node).and_then(|report| report.machine.capped_udp_bytes),
            metrics_address,
            silent_for: fleet.silence(node),
            release: last.map(|last| last.report.release.clone()),
            clock_error_ms: last.map_or(0, |last| last.clock_offset_ms.saturating_sub(median_offset_ms)),
            free_bytes: last.map(|last| last.report.free_bytes),
            stored_bytes: last.iter().flat_map(|last| &last.report.shards).map(|copy| copy.bytes).sum(),
            disk_stored_bytes: disks.use_of(node).stored_bytes,
            shards_held: held.get(&node).copied().unwrap_or(0),
        }
    });
    statuses.collect()
}
