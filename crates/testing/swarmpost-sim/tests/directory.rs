//! The directory and the agents, with real members, on simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{NodeId, ShardId, SigningKey, codec};
use swarmpost_directory::admin::{Outlook, Request, Response, Status};
use swarmpost_facts::Setting;
use swarmpost_map::{Network, NodeRole, NodeState, Policy, WorkerMap};
use swarmpost_service::{CallId, Event};
use swarmpost_sim::{Layout, World};
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::report::{Control, Order};

const REPLACE_AFTER: Duration = Duration::from_secs(20);
const MINUTE: Duration = Duration::from_secs(60);

fn layout(storage: usize, shards: u32) -> Layout {
    Layout {
        storage,
        shards,
        policy: Policy { replace_after: REPLACE_AFTER, ..Policy::default() },
        ..Layout::default()
    }
}

fn settle(world: &mut World) -> Status {
    world.wait_for_status("the network to settle", 2 * MINUTE, |status| status.serving && status.settled);
    world.status()
}

fn state(status: &Status, node: NodeId) -> Option<NodeState> {
    status.node(node).map(|node| node.state)
}

fn count<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, usize> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

fn assert_even(network: &Network) {
    let map = &network.map;
    let shares = count(map.shards.iter().map(|placement| placement.swarm));
    let led = count(map.shards.iter().map(|placement| placement.leader));
    for (swarm, members) in &map.swarms {
        assert!((5..=7).contains(&members.len()), "{swarm} has {members:?}");
        assert!(shares[swarm] * map.swarms.len() * 4 <= map.shards.len() * 5, "{shares:?}");
        let leads: BTreeSet<_> = members.iter().map(|member| led.get(member).copied().unwrap_or(0)).collect();
        assert!(leads.last().unwrap() - leads.first().unwrap() <= 1, "{swarm} leads {leads:?}");
    }
    for (shard, plan) in (0..).map(ShardId).zip(&network.roster.shards) {
        assert_eq!((&plan.holders[..], &plan.target[..]), (map.members(shard), map.members(shard)));
    }
}

#[test]
fn a_new_network_is_ready_within_two_seconds() {
    let world = World::new(1, layout(18, 36));
    assert!(world.time() < Duration::from_secs(2), "{:?}", world.time());
    assert_even(world.network());
}

#[test]
fn a_survey_that_began_before_the_shards_were_placed_ends_after() {
    let mut world = World::unstarted(1, layout(5, 2));
    let (follower, relay) = (world.nodes(NodeRole::Directory)[2], world.nodes(NodeRole::Relay)[0]);
    // Its roll call waits for this relay.
    world.partition(&[follower], &[relay]);
    world.all_nodes().into_iter().for_each(|node| world.start(node));
    world.run(Duration::from_millis(30));
    assert!(world.network().map.shards.is_empty());
    let (call, caller, request) = (CallId(u64::MAX), world.operator_key(), Request::Survey.to_call());
    world.inject(follower, Event::Called { call, caller, request });
    world.run(Duration::from_secs(3));
    settle(&mut world);
}

#[test]
fn founding_goes_ahead_without_a_node_that_never_starts_and_takes_it_in_later() {
    let mut world = World::unstarted(2, layout(6, 4));
    let late = NodeId(15);
    (1..late.0).for_each(|node| world.start(NodeId(node)));
    world.run(Duration::from_secs(5));
    assert_eq!(world.status().founding_waits_for.as_deref(), Some("n15 to start"));
    assert_eq!(settle(&mut world).swarms[0].members.len(), 5);
    world.start(late);
    world.wait_for_status("the late node", MINUTE, |status| status.node(late).unwrap().shards_held == 4);
    world.heal();
}

#[test]
fn no_order_to_found_follows_the_founding_even_to_an_empty_node() {
    let mut world = World::new(3, layout(5, 4));
    world.filter_frames(|_, _, frame| {
        if let PeerFrame::Control(bytes) = frame
            && let Ok(Control::Noted(orders)) = codec::decode(bytes)
        {
            assert!(!orders.iter().any(|order| matches!(order, Order::Found { .. })));
        }
        true
    });
    let mailbox = world.mailbox();
    world.save_many(&mailbox, 3);
    for node in [1, 10, 11].map(NodeId) {
        world.wipe(node);
        world.power_cut(node);
        world.start(node);
    }
    settle(&mut world);
    world.run(Duration::from_secs(10));
    world.heal();
}

#[test]
fn reports_and_restarts_leave_the_workers_map_alone() {
    let mut world = World::new(4, layout(12, 8));
    let version = world.network().map.version;
    for node in [1, 4, 10, 2, 17].map(NodeId) {
        world.kill(node);
        world.run(REPLACE_AFTER / 2);
        world.start(node);
        world.run(Duration::from_secs(5));
    }
    world.run(MINUTE);
    assert_eq!(world.network().map.version, version);
}

#[test]
fn a_member_is_replaced_only_after_replace_after_and_rejoins_if_it_returns() {
    let mut world = World::new(5, layout(11, 8));
    let mailbox = world.mailbox();
    world.save_many(&mailbox, 3);
    let victim = world.network().map.swarms.values().find(|members| members.len() == 5).unwrap()[0];
    world.power_cut(victim);
    world.run(REPLACE_AFTER - Duration::from_secs(3));
    assert_eq!(state(&world.status(), victim), Some(NodeState::Active));
    world.wait_for_status("the loss", MINUTE, |status| state(status, victim) == Some(NodeState::Lost));
    assert_eq!(settle(&mut world).node(victim).unwrap().shards_held, 0);
    assert!(world.network().map.onion_key(victim).is_none());
    world.start(victim);
    world.wait_for_status("the return", MINUTE, |status| status.node(victim).unwrap().shards_held > 0);
    world.heal();
    assert_even(world.network());
}

#[test]
fn a_directory_that_loses_sight_of_the_fleet_replaces_nobody() {
    let mut world = World::new(6, layout(18, 6));
    let unseen: Vec<_> = world.nodes(NodeRole::Storage).into_iter().step_by(2).collect();
    let before = world.network().map.clone();
    world.partition(&world.nodes(NodeRole::Directory), &unseen);
    world.run(4 * REPLACE_AFTER);
    let status = world.status();
    assert!(status.suspects_itself && status.nodes.iter().all(|node| node.state == NodeState::Active));
    world.heal();
    assert_eq!(world.network().map, before);
}

#[test]
fn joins_form_swarms_and_retirements_dissolve_them_with_few_copies() {
    let mut world = World::new(7, layout(12, 24));
    let mailboxes: Vec<_> = (0..24).map(|shard| world.mailbox_in(ShardId(shard))).collect();
    mailboxes.iter().for_each(|mailbox| drop(world.save_many(mailbox, 2)));
    let copies = |network: &Network| -> BTreeSet<(usize, NodeId)> {
        let plans = network.roster.shards.iter().enumerate();
        plans.flat_map(|(shard, plan)| plan.target.iter().map(move |&node| (shard, node))).collect()
    };
    let change = |world: &mut World, swarms: usize| {
        let (before, mut ordered) = (copies(world.network()), BTreeSet::new());
        world.wait_for("the new swarms", 2 * MINUTE, |world| {
            let Network { map, roster, .. } = &**world.network();
            ordered.extend(copies(world.network()));
            map.swarms.len() == swarms && roster.shards.iter().all(|plan| plan.holders == plan.target)
        });
        settle(world);
        world.run(Duration::from_secs(1));
        assert_even(world.network());
        let after = copies(world.network());
        assert!(
            ordered.iter().all(|copy| before.contains(copy) || after.contains(copy)),
            "a copy was wasted"
        );
    };
    for _ in 0..12 {
        world.join(NodeRole::Storage);
    }
    change(&mut world, 4);
    let leaving: Vec<_> = world.nodes(NodeRole::Storage).into_iter().step_by(2).collect();
    world.admin(Request::Retire(leaving.clone())).unwrap();
    change(&mut world, 2);
    world
        .wait_for("the retired to exit", MINUTE, |world| !leaving.iter().any(|&node| world.is_running(node)));
    world.heal();
}

#[test]
fn the_smallest_network_spares_nobody_and_a_live_node_is_not_lost() {
    let mut world = World::new(8, layout(5, 2));
    for node in [1, 4, 10].map(NodeId) {
        assert!(world.admin(Request::Retire(vec![node])).unwrap_err().contains("admit a replacement"));
        assert!(world.admin(Request::DeclareLost(vec![node])).unwrap_err().contains("retire it instead"));
    }
    assert!(world.status().nodes.iter().all(|node| node.state == NodeState::Active));
}

#[test]
fn the_whole_directory_is_replaced_and_an_old_worker_follows_the_keys() {
    let mut world = World::new(9, layout(5, 2));
    let first = world.network().clone();
    let mut worker = WorkerMap::new(first.signers().clone());
    worker.apply(&first.update_for_worker(0)).unwrap();
    let sleeper = NodeId(10);
    world.kill(sleeper);
    world.kill(NodeId(1));
    for old in (1..=3).map(NodeId) {
        let new = world.join(NodeRole::Directory);
        world.wait_for_status("the new signer", MINUTE, |status| status.signers.contains(&new));
        world.retire(old);
        world.wait_for_status("the old one to leave", MINUTE, |status| status.node(old).is_none());
    }
    world.start(sleeper);
    world.wait_for_status("the sleeper", MINUTE, |status| status.node(sleeper).unwrap().ready);
    let last = world.network().clone();
    assert!(last.signers().keys.iter().all(|key| !first.signers().keys.contains(key)));
    assert_eq!(worker.apply(&last.update_for_worker(worker.version())), Ok(true));
}

#[test]
fn with_the_directory_down_a_wiped_node_gets_the_map_from_its_peers() {
    let mut world = World::new(10, layout(6, 4));
    let mailbox = world.mailbox();
    let saved = world.save_many(&mailbox, 3);
    let victim = NodeId(10);
    world.run(Duration::from_secs(3));
    world.wipe(victim);
    world.power_cut(victim);
    let relay = world.join(NodeRole::Relay);
    world.wait_for("the new relay", REPLACE_AFTER / 2, |world| {
        world.network().map.relays.contains_key(&relay)
    });
    world.nodes(NodeRole::Directory).into_iter().for_each(|node| world.kill(node));
    world.start(victim);
    assert_eq!(world.read(victim, &mailbox).ids, saved);
    let metrics = world.report(victim).metrics;
    assert!(metrics.contains(&("map_version".to_owned(), world.network().version)), "{metrics:?}");
}

#[test]
fn the_directory_survives_a_power_cut_after_many_versions() {
    let mut world = World::new(11, layout(5, 2));
    world.kill(NodeId(3));
    for quota in 1..=300 {
        world.admin(world.setting(Setting::MailboxBytes(quota * 1_000_000))).unwrap();
    }
    world.nodes(NodeRole::Directory).into_iter().for_each(|node| world.power_cut(node));
    world.heal();
    world.kill(NodeId(1));
    assert_eq!(world.status().policy.mailbox_bytes_max, 300_000_000);
    let relay = world.join(NodeRole::Relay);
    world.wait_for("the new relay", MINUTE, |world| world.network().map.relays.contains_key(&relay));
}

#[test]
fn a_directory_node_that_never_boots_again_can_be_declared_lost_without_a_leader() {
    let mut world = World::new(12, Layout { directory: 5, ..layout(5, 2) });
    let directory = world.nodes(NodeRole::Directory);
    directory.iter().for_each(|&node| world.power_cut(node));
    directory[1..].iter().for_each(|&node| world.start(node));
    world.admin(Request::DeclareLost(vec![directory[0]])).unwrap();
    assert_eq!(state(&world.status(), directory[0]), Some(NodeState::Lost));
}

#[test]
fn a_relay_that_was_retired_while_off_learns_of_it_and_exits() {
    let mut world = World::new(13, Layout { relays: 7, ..layout(5, 2) });
    let relay = NodeId(4);
    world.kill(relay);
    world.retire(relay);
    world.wait_for_status("the relay to leave", MINUTE, |status| status.node(relay).is_none());
    assert!(!world.network().map.relays.contains_key(&relay));
    world.start(relay);
    world.wait_for("the relay to exit", MINUTE, |world| !world.is_running(relay));
}

#[test]
fn wrong_clocks_are_measured_against_the_fleet_even_if_one_is_the_leaders() {
    let mut world = World::new(14, layout(5, 2));
    let leader = world.status().leader;
    world.set_clock_error(leader, 86_400_000);
    world.set_clock_error(NodeId(11), -600_000);
    world.run(Duration::from_secs(5));
    let errors = world
        .status()
        .nodes
        .into_iter()
        .map(|node| (node.node, (node.clock_error_ms as f64 / 1e3).round() as i64));
    assert_eq!(
        errors.filter(|(_, seconds)| *seconds != 0).collect::<Vec<_>>(),
        [(leader, 86_400), (NodeId(11), -600)]
    );
}

#[test]
fn onion_keys_rotate_and_are_published() {
    let mut world = World::new(15, layout(5, 2));
    let before = world.network().map.onion_keys.clone();
    for _ in 0..15 {
        world.leap(Duration::from_hours(24));
        world.run(Duration::from_secs(5));
    }
    assert!(world.network().map.onion_keys.iter().all(|(node, keys)| *keys != before[node]));
    assert!(world.status().nodes.iter().all(|node| node.state == NodeState::Active));
}

#[test]
fn the_directory_forgets_nothing_when_two_of_its_disks_come_back_old_or_empty() {
    for (seed, directory, wipe) in [(16, 3, true), (17, 3, false), (18, 5, true), (19, 5, false)] {
        let mut world = World::new(seed, Layout { directory, ..layout(5, 2) });
        let leader = world.status().leader;
        let victims = [leader, NodeId(leader.0 % 3 + 1)];
        let backups = victims.map(|node| world.backup(node));
        let first = world.join(NodeRole::Relay);
        world.wait_for("the first relay", MINUTE, |world| world.network().map.relays.contains_key(&first));
        let version = world.network().version;
        for (node, backup) in victims.into_iter().zip(&backups) {
            world.power_cut(node);
            if wipe {
                world.wipe(node)
            } else {
                world.roll_back(node, backup)
            }
            world.start(node);
        }
        if directory == 3 && wipe {
            // Three voters vouch for one bad disk. Two that are plainly bad make them wait for the operator.
            world.run(MINUTE);
            assert!((1..=3).all(|node| !world.report(NodeId(node)).ready));
            assert_eq!(world.network().version, version, "nothing is signed meanwhile");
            world.admin(Request::AcceptDirectoryLoss).unwrap();
        }
        let second = world.join(NodeRole::Relay);
        world.wait_for("both relays", MINUTE, |world| {
            [first, second].iter().all(|relay| world.network().map.relays.contains_key(relay))
        });
        world.heal();
    }
}

#[test]
fn a_directory_restored_from_old_backups_goes_on_from_the_signed_map() {
    for (seed, moves_end) in [(20, true), (21, false)] {
        let mut world = World::new(seed, layout(6, 24));
        let mailbox = world.mailbox();
        world.save_many(&mailbox, 3);
        let directory = world.nodes(NodeRole::Directory);
        let backups: Vec<_> = directory.iter().map(|&node| world.backup(node)).collect();
        let joined: Vec<_> = (0..7).map(|_| world.join(NodeRole::Storage)).collect();
        world.retire(NodeId(10));
        world.wait_for("a second swarm", MINUTE, |world| world.network().map.swarms.len() == 2);
        if moves_end {
            settle(&mut world);
        }
        for (&node, backup) in directory.iter().zip(&backups) {
            world.power_cut(node);
            world.roll_back(node, backup);
            world.start(node);
        }
        let relay = world.join(NodeRole::Relay);
        world.heal();
        assert_even(world.network());
        let status = world.status();
        assert!(joined.iter().all(|&node| status.node(node).unwrap().shards_held > 0));
        assert!(status.node(NodeId(10)).is_none() && status.node(relay).unwrap().role == NodeRole::Relay);
    }
}

/// One swarm of five with the default settings, under which reports are rarest, after a quiet spell.
fn calm_swarm(seed: u64) -> (World, Vec<NodeId>) {
    let mut world = World::new(seed, Layout { storage: 5, shards: 10, ..Layout::default() });
    world.run(Duration::from_secs(7));
    let members = world.nodes(NodeRole::Storage);
    (world, members)
}

fn roll_call(world: &mut World) -> Vec<Outlook> {
    let Ok(Response::Status(status)) = world.admin(Request::RollCall) else { panic!("not a status") };
    status.shards.iter().map(|shard| shard.outlook).collect()
}

/// Asks again and again for `time`. Every outlook must be `allowed`, and no loss may be accepted.
fn assert_no_loss_to_accept(world: &mut World, time: Duration, allowed: &[Outlook]) {
    let end = world.time() + time;
    while world.time() < end {
        for shard in world.status().shards {
            assert!(allowed.contains(&shard.outlook), "{shard:?}");
            assert!(
                world.admin(Request::AcceptLoss(vec![shard.shard])).unwrap_err().contains("not stranded")
            );
        }
        world.run(Duration::from_millis(50));
    }
}

#[test]
fn a_shard_that_is_only_electing_neither_refuses_mail_nor_has_a_loss_to_accept() {
    for (seed, fault) in (22..).zip([World::kill, World::power_cut, World::stop]) {
        let (mut world, members) = calm_swarm(seed);
        members[..2].iter().for_each(|&member| fault(&mut world, member));
        assert_no_loss_to_accept(
            &mut world,
            Duration::from_secs(3),
            &[Outlook::Serving, Outlook::Unconfirmed],
        );
        assert_eq!(roll_call(&mut world), [Outlook::Serving; 10]);
    }
}

#[test]
fn a_roll_call_sees_a_stalled_majority_at_once() {
    for (seed, stalled, outlook) in [(25, 3, Outlook::Refusing), (26, 5, Outlook::Silent)] {
        let (mut world, members) = calm_swarm(seed);
        members[..stalled].iter().for_each(|&member| world.set_paused(member, true));
        assert_eq!(roll_call(&mut world), [outlook; 10]);
    }
}

#[test]
fn members_that_only_the_directory_cannot_hear_are_not_said_to_refuse_mail() {
    let (mut world, members) = calm_swarm(27);
    world.partition(&world.nodes(NodeRole::Directory), &members[..3]);
    assert_no_loss_to_accept(&mut world, Duration::from_secs(20), &[Outlook::Serving, Outlook::Unconfirmed]);
}

#[test]
fn no_loss_is_accepted_while_a_missing_member_may_return_or_declaring_it_lost_is_enough() {
    let (mut world, members) = calm_swarm(28);
    let mailbox = world.mailbox();
    world.save_many(&mailbox, 3);
    members.iter().for_each(|&member| world.power_cut(member));
    members[1..].iter().for_each(|&member| world.start(member));
    world.run(MINUTE);
    assert_no_loss_to_accept(&mut world, Duration::from_secs(5), &[Outlook::Refusing]);
    world.admin(Request::DeclareLost(vec![members[0]])).unwrap();
    let healing = [Outlook::Refusing, Outlook::Unconfirmed, Outlook::Serving];
    assert_no_loss_to_accept(&mut world, Duration::from_secs(5), &healing);
    assert_eq!(roll_call(&mut world), [Outlook::Serving; 10]);
}

#[test]
fn a_directory_that_waits_for_a_node_with_the_best_log_accepts_no_loss() {
    let mut world = World::new(29, layout(5, 2));
    world.nodes(NodeRole::Directory).into_iter().for_each(|node| world.power_cut(node));
    world.wipe(NodeId(2));
    [1, 2].map(NodeId).into_iter().for_each(|node| world.start(node));
    world.order(Request::AcceptDirectoryLoss);
    assert!(!world.run_until(MINUTE, |world| world.report(NodeId(1)).ready));
    world.start(NodeId(3));
    world.heal();
}

#[test]
fn a_request_that_waits_behind_the_replacement_of_its_key_is_refused() {
    let mut world = World::new(30, layout(5, 2));
    let [second, third] = [2, 3].map(|seed| SigningKey::from_seed([seed; 32]));
    let leader = world.status().leader;
    world.admin(world.handover(world.operator_secret(), &second, 2)).unwrap();
    assert!(world.admin(Request::Status).unwrap_err().contains("operator's key"));
    // The first request starts a round, so the other two wait for the next one together.
    for (call, request) in (1..).zip([
        world.revocation(1),
        world.handover(&second, &third, 3),
        world.handover(&third, &second, 4),
    ]) {
        let (call, caller) = (CallId(u64::MAX - call), second.public());
        world.inject(leader, Event::Called { call, caller, request: request.to_call() });
    }
    world.run(Duration::from_secs(2));
    let network = world.network();
    assert_eq!((network.operator(), network.roster.newest_pass_epoch()), (Some(third.public()), 3));
}

#[test]
fn a_shard_restored_from_before_its_last_change_of_members_can_elect_and_move_again() {
    for depart in [retire_for_good, destroy_and_declare_lost] {
        restore_one_old_copy(31, 0, depart);
        restore_one_old_copy(36, 3, depart);
    }
}

/// It leaves the roster, so it cannot be declared lost later.
fn retire_for_good(world: &mut World, member: NodeId) {
    world.retire(member);
    world.wait_for_status("the retirement", MINUTE, |status| status.node(member).is_none());
}

fn destroy_and_declare_lost(world: &mut World, member: NodeId) {
    world.destroy(member);
    world.admin(Request::DeclareLost(vec![member])).unwrap();
    world.wait_for_status("the replacement", MINUTE, |status| status.node(member).unwrap().shards_held == 0);
}

/// One member is made to `depart` after the backup. Then every disk of the swarm is lost, and `destroyed` of its members with them.
fn restore_one_old_copy(seed: u64, destroyed: usize, depart: fn(&mut World, NodeId)) {
    let (mut world, members) = calm_swarm(seed);
    let (mailbox, backup) = (world.mailbox_in(ShardId(0)), world.backup(members[0]));
    world.save_many(&mailbox, 100);
    let joined = world.join(NodeRole::Storage);
    depart(&mut world, members[4]);
    let members = [&members[..4], &[joined]].concat();
    for &member in &members {
        world.power_cut(member);
        world.wipe(member);
    }
    world.roll_back(members[0], &backup);
    let (kept, gone) = members.split_at(members.len() - destroyed);
    kept.iter().for_each(|&member| world.start(member));
    world.admin(Request::DeclareLost(gone.to_vec())).unwrap();
    gone.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    let all = |outlook| move |status: &Status| status.shards.iter().all(|shard| shard.outlook == outlook);
    world.wait_for_status("the shards to give up", MINUTE, all(Outlook::Stranded));
    world.admin(Request::AcceptLoss((0..10).map(ShardId).collect())).unwrap();
    world.wait_for_status("the shards to serve", MINUTE, |status| status.ready && status.settled);

    let leader = world.status().shards[0].leader.unwrap();
    world.kill(leader);
    world.run(Duration::from_secs(10));
    assert_eq!(roll_call(&mut world), [Outlook::Serving; 10]);
    world.join(NodeRole::Storage);
    world.retire(leader);
    world.wait_for_status("the next retirement", MINUTE, |status| status.node(leader).is_none());
}

#[test]
fn a_directory_comes_back_from_a_backup_that_names_voters_who_have_left() {
    for (seed, replaced) in [(32, 1), (33, 2)] {
        let mut world = World::new(seed, layout(5, 2));
        let backup = world.backup(NodeId(1));
        for old in (2..2 + replaced).map(NodeId) {
            let new = world.join(NodeRole::Directory);
            world.wait_for_status("the new signer", MINUTE, |status| status.signers.contains(&new));
            world.retire(old);
            world.wait_for("the old one to exit", MINUTE, |world| !world.is_running(old));
        }
        world.run(Duration::from_secs(3));
        let directory: Vec<_> = world.network().signing_nodes().collect();
        for &node in &directory {
            world.power_cut(node);
            world.wipe(node);
        }
        world.roll_back(NodeId(1), &backup);
        directory.iter().for_each(|&node| world.start(node));
        world.admin(Request::AcceptDirectoryLoss).unwrap();
        let relay = world.join(NodeRole::Relay);
        world.wait_for("the new relay", MINUTE, |world| world.network().map.relays.contains_key(&relay));
        world.heal();
    }
}

#[test]
fn signing_is_never_handed_to_nodes_of_which_half_are_silent() {
    let mut world = World::new(34, Layout { directory: 5, storage: 5, shards: 2, ..Layout::default() });
    // They still report when the retirement is granted, but never sign again.
    [4, 5].map(NodeId).into_iter().for_each(|node| world.slow_disk(node, MINUTE));
    world.admin(Request::Retire(vec![NodeId(1), NodeId(2)])).unwrap();
    [4, 5].map(NodeId).into_iter().for_each(|node| world.destroy(node));
    world.run(MINUTE);
    world.admin(Request::CancelRetire(vec![NodeId(1), NodeId(2)])).unwrap();
    assert_eq!(world.status().signers.len(), 5);
}

#[test]
fn a_node_that_has_only_just_stalled_can_be_declared_lost() {
    let (mut world, members) = calm_swarm(35);
    world.set_paused(members[0], true);
    world.admin(Request::DeclareLost(vec![members[0]])).unwrap();
    assert_eq!(state(&world.status(), members[0]), Some(NodeState::Lost));
}

#[test]
fn the_network_is_not_settled_while_a_plan_is_being_written() {
    let (mut world, _) = calm_swarm(1);
    for node in world.nodes(NodeRole::Directory) {
        world.slow_disk(node, Duration::from_millis(300));
    }
    let joined = world.join(NodeRole::Storage);
    world.wait_for_status("the node to report", MINUTE, |status| {
        status.node(joined).is_some_and(|node| node.up) && !status.settled
    });
    let status = settle(&mut world);
    assert!(status.swarms[0].members.contains(&joined), "{:?}", status.swarms);
}
