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
    let site =
        |first| SiteStatus { nodes: (first..2005).step_by(3).map(NodeId).collect(), ..SiteStatus::default() };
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
    assert!(found(&status)[0].1.starts_with("the directory's leader, n2001 on host-200, cannot be reached"));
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
    assert_eq!((findings[0].verdict, findings[0].kind.name()), (Verdict::Degraded, "overloaded"));
    assert!(findings[0].message.ends_with(": n7, n1800"), "{findings:?}");
}

#[test]
fn the_page_has_a_tile_for_each_swarm_and_keeps_what_nodes_say_as_text() {
    let mut status = full_fleet();
    status.nodes[1].disk_failure = Some("<img src=x>".to_owned());
    status.nodes[5].up = false;
    status.shards[7].outlook = Outlook::Refusing;
    let page = crate::operator::dashboard::page(&status, &Findings::of(&status), jiff::Timestamp::UNIX_EPOCH);
    let tiles = |class| page.matches(&format!("class=\"{class}\" title")).count();
    assert_eq!([tiles("healthy"), tiles("failing")], [299, 1]);
    assert!(page.contains("<td>n5</td><td>host-5</td><td>storage</td>"), "{page}");
    assert!(page.contains("&lt;img src=x&gt;") && page.len() < 50_000);
}

#[test]
fn the_page_gives_each_faults_hosts_and_what_to_do() {
    let mut status = full_fleet();
    status.nodes[183].free_bytes = Some(0);
    status.nodes[1800].undiallable = true;
    status.shards[7].outlook = Outlook::Refusing;
    // The members that run wait for the silent ones, and are not at fault.
    status.shards[7].copies.iter_mut().for_each(|copy| copy.health = None);
    status.nodes[43..46].iter_mut().for_each(|node| node.up = false);
    (status.nodes[2001].up, status.nodes[2001].ready) = (false, false);
    status.signers.truncate(3);
    let page = crate::operator::dashboard::page(&status, &Findings::of(&status), jiff::Timestamp::UNIX_EPOCH);
    let page = page.replace("<span class=\"host\">", "").replace("</span>", "").replace(" </td>", "</td>");
    for row in [
        "(0 B free)</td><td>host-3</td><td>Give the host more space",
        "</td><td>host-180</td><td>Open the node",
        "</td><td>host-43, host-44, host-45</td><td>Start the missing members",
        "are up</td><td>host-200</td><td>Start the silent directory nodes",
    ] {
        assert!(page.contains(row), "{row}: {page}");
    }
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
    assert!(findings.len() <= 22 && findings.iter().all(|(_, message)| message.len() < 240), "{findings:#?}");
}

#[test]
fn a_silence_that_no_leader_has_timed_is_given_no_length() {
    let mut status = Status { leaderless: true, ..full_fleet() };
    status.nodes[1].up = false;
    assert!(found(&status).contains(&(Verdict::Healthy, "away: n1".to_owned())));
}
