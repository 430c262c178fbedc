//! Changes of a shard's members.

use swarmpost_directory::admin::Request;
use swarmpost_map::NodeRole;
use swarmpost_wire::{peer::PeerFrame, report::ShardReport};

use crate::*;

/// Starts to move the shard to five new nodes, and returns them once the map says so. They have copied nothing yet.
fn begin_move(world: &mut World, old: [NodeId; 5]) -> [NodeId; 5] {
    let new = [(); 5].map(|()| world.join(NodeRole::Storage));
    world.filter_frames(move |_, to, frame| !(new.contains(&to) && matches!(frame, PeerFrame::Replica(_))));
    world.admin(Request::Retire(old.to_vec())).unwrap();
    world.wait_for("the plan", seconds(60), |world| {
        old.iter().chain(&new).all(|node| {
            let plan = world.network_at(*node).and_then(|network| network.roster.shards.first());
            plan.is_some_and(|plan| plan.target == new)
        })
    });
    world.heal_network();
    new
}

fn stop_directory(world: &mut World) {
    let directory = world.nodes(NodeRole::Directory);
    each(world, &directory, World::kill);
}

fn leaders_copy(world: &World) -> Option<ShardReport> {
    world.copy(world.leader(SHARD)?, SHARD)
}

fn has_files(world: &World, node: NodeId) -> bool {
    world.disk(node).files().iter().any(|(path, _)| path.ends_with(".segment"))
}

#[test]
fn old_copies_stay_until_a_majority_of_the_new_voters_know_that_the_move_is_over() {
    let (mut world, _, old) = swarm();
    let new = begin_move(&mut world, old);
    each(&mut world, &new, |world, node| world.slow_disk(node, Duration::from_millis(400)));
    let knows =
        |world: &World, node| world.copy(node, SHARD).is_some_and(|copy| !copy.joint && copy.voters == new);
    world.wait_for("a deletion", seconds(60), |world| old.iter().any(|node| !has_files(world, *node)));
    let knowing = new.iter().filter(|node| knows(&world, **node)).count();
    assert!(knowing >= 3, "a copy was deleted when {knowing} new voters knew");

    each(&mut world, &old, World::power_cut);
    // The lead may be on its way to the member that the map prefers.
    world.wait_for("a leader among the new", seconds(5), |world| world.leader(SHARD).is_some());
    let leader = world.leader(SHARD).unwrap();
    world.kill(leader);
    world.wait_for("the rest to elect a leader alone", seconds(20), |world| world.leader(SHARD).is_some());
    world.heal();
}

#[test]
fn tombstones_keep_rolled_back_disks_from_reviving_a_shard_that_has_moved() {
    try_to_revive(0);
    // Two tombstones that passed for empty disks would be no more bad disks than the rule allows.
    try_to_revive(1);
}

/// The shard moves while `absent` old members are off. Then two others go back to before the move.
fn try_to_revive(absent: usize) {
    let (mut world, mailbox, old) = swarm::<5>();
    let backups = old.map(|node| world.backup(node));
    let new = begin_move(&mut world, old);
    // With no newer map, only the tombstones know.
    stop_directory(&mut world);
    let (present, away) = old.split_at(old.len() - absent);
    each(&mut world, away, World::kill);
    world.wait_for("the move", seconds(60), |world| present.iter().all(|node| !has_files(world, *node)));
    let item = world.item(100);
    assert_eq!(world.send(new[0], &mailbox, &[item]), Sent::Saved);

    each(&mut world, &old, World::power_cut);
    old.iter().zip(&backups).take(2).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.partition(&old, &new);
    each(&mut world, &old, World::start);
    let leads =
        |world: &World, node| world.copy(node, SHARD).is_some_and(|copy| copy.leads_in_term.is_some());
    let revives = world.run_until(seconds(15), |world| old.iter().any(|node| leads(world, *node)));
    assert!(!revives, "the old members elected a leader");
    assert_waits(&mut world, &mailbox, &old[..2]);
    world.heal();
}

#[test]
fn a_copy_older_than_the_map_never_campaigns() {
    let (mut world, mailbox, old) = swarm::<5>();
    let backups = old.map(|node| world.backup(node));
    let new = [(); 2].map(|()| world.join(NodeRole::Storage));
    world.wait_for("seven holders", seconds(60), |world| world.network().roster.shards[0].holders.len() == 7);
    world.settle();
    each(&mut world, &old, World::power_cut);
    old.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.partition(&old, &new);
    // The map has to arrive first: with five bad disks, nothing else can tell them.
    world.filter_frames(|_, _, frame| !matches!(frame, PeerFrame::Replica(_)));
    each(&mut world, &old, World::start);
    world.run(seconds(5));
    world.filter_frames(|_, _, _| true);
    assert_waits(&mut world, &mailbox, &old[..1]);
}

#[test]
fn a_blackout_at_any_stage_of_a_move_heals_by_itself() {
    let stages: [fn(&ShardReport, [NodeId; 5]) -> bool; 3] =
        [|copy, _| !copy.learners.is_empty(), |copy, _| copy.joint, |copy, new| copy.voters == new];
    for (stage, late_ms) in stages.into_iter().flat_map(|stage| [0, 2, 5, 20].map(|late_ms| (stage, late_ms)))
    {
        let (mut world, mailbox, old) = swarm();
        let backup = world.backup(old[1]);
        world.save_many(&mailbox, 3);
        let new = begin_move(&mut world, old);
        world.wait_for("the stage", seconds(60), |world| {
            leaders_copy(world).is_some_and(|copy| stage(&copy, new))
        });
        world.run(Duration::from_millis(late_ms));
        let everyone = world.all_nodes();
        each(&mut world, &everyone, World::power_cut);
        world.roll_back(old[1], &backup);
        world.wipe(new[0]);
        world.heal();
        assert_eq!(world.members(&mailbox), new);
    }
}

#[test]
fn a_leader_leaves_with_sends_in_flight_and_voters_change_only_by_joint_consensus() {
    let (mut world, mailbox, [a, b, ..]) = swarm::<5>();
    let newcomer = world.join(NodeRole::Storage);
    world.retire(a);
    let (mut last, mut sends, mut changes) = (world.copy(b, SHARD).unwrap(), Vec::new(), 0);
    for step in 0.. {
        assert!(step < 300_000, "the leader never left");
        world.run(Duration::from_micros(100));
        let copy = world.copy(b, SHARD).unwrap();
        assert!(copy.voters == last.voters || copy.joint || last.joint, "{last:?} became {copy:?}");
        changes += usize::from(copy.joint && !last.joint);
        if step % 20 == 0 && (copy.joint || !copy.learners.is_empty()) {
            let item = world.item(100);
            sends.push(world.begin_send(b, &mailbox, &[item]));
        }
        last = copy;
        if !last.voters.contains(&a) {
            break;
        }
    }
    assert!(changes > 0 && !sends.is_empty() && last.voters.contains(&newcomer));
    sends.into_iter().for_each(|send| assert_eq!(world.finish_send(send), Sent::Saved));
    world.heal();
}

#[test]
fn a_member_refilled_from_a_log_full_of_old_changes_keeps_todays_voters() {
    let (mut world, mailbox, [a, b, c, ..]) = swarm::<5>();
    for leaver in [a, b] {
        world.join(NodeRole::Storage);
        world.retire(leaver);
        world.wait_for("the retirement", seconds(60), |world| !world.is_running(leaver));
        world.save_many(&mailbox, 2);
    }
    world.settle();
    let voters = world.copy(c, SHARD).unwrap().voters;
    world.wipe(c);
    world.start(c);
    world.wait_for("the refill", seconds(20), |world| {
        assert!(world.copy(c, SHARD).is_none_or(|copy| copy.voters == voters));
        is_current(world, c)
    });
    world.heal();
}

#[test]
fn a_swarm_of_seven_that_loses_members_one_by_one_works_down_to_three() {
    let (mut world, mailbox, members) = swarm::<7>();
    for &member in &members[..4] {
        world.power_cut(member);
        world.run(seconds(70));
        world.save_many(&mailbox, 1);
    }
    world.power_cut(members[4]);
    assert_waits(&mut world, &mailbox, &members[5..]);
    world.heal();
}

#[test]
fn members_that_missed_a_move_and_former_members_on_backups_acknowledge_nothing() {
    for miss_it in [World::stop_and_wait, World::kill, |world: &mut World, node| world.set_paused(node, true)]
    {
        let (mut world, mailbox, old @ [a, b, c, d, e]) = swarm::<5>();
        let (away, former, relays) = ([a, b], [c, d, e], world.nodes(NodeRole::Relay));
        let backups = former.map(|node| {
            world.stop_and_wait(node);
            let backup = world.backup(node);
            world.start(node);
            world.run(seconds(2));
            backup
        });
        let new = [(); 5].map(|()| world.admit(NodeRole::Storage));
        let rest = [&world.nodes(NodeRole::Directory)[..], &new].concat();
        each(&mut world, &away, miss_it);
        world.partition(&away, &[&rest[..], &relays, &former].concat());
        each(&mut world, &new, World::start);
        world.insist(Request::DeclareLost(away.to_vec()));
        world.insist(Request::Retire(former.to_vec()));
        world.wait_for("the move", seconds(90), |world| former.iter().all(|node| !world.is_running(*node)));
        world.run(seconds(20));

        world.partition(&former, &rest);
        world.rejoin(&away, &[&relays[..], &former].concat());
        // As if the relays that reach them had missed the map too.
        world.filter_frames(move |_, to, frame| {
            !(old.contains(&to) && matches!(frame, PeerFrame::Control(_)))
        });
        former.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
        each(&mut world, &away, |world, node| world.set_paused(node, false));
        each(&mut world, &away, World::start);
        assert!(old.iter().all(|node| world.is_running(*node)));
        let leads =
            |world: &World, node| world.copy(node, SHARD).is_some_and(|copy| copy.leads_in_term.is_some());
        world.run(seconds(3));
        assert!(
            !world.run_until(seconds(15), |world| old.iter().any(|node| leads(world, *node))),
            "the old swarm has a leader"
        );
        assert_waits(&mut world, &mailbox, &away);
    }
}

#[test]
fn a_new_node_without_room_does_not_keep_a_sound_one_from_replacing_a_lost_member() {
    let (mut world, _, [.., lost]) = swarm::<5>();
    world.destroy(lost);
    world.insist(Request::DeclareLost(vec![lost]));
    let full = world.admit(NodeRole::Storage);
    world.set_free_space(full, Some(1 << 20));
    world.start(full);
    world.run(seconds(5));
    let sound = world.join(NodeRole::Storage);
    world.wait_for("its copy", seconds(30), |world| {
        is_current(world, sound) && world.copy(sound, SHARD).is_some_and(|copy| copy.voters.contains(&sound))
    });
    assert!(world.copy(full, SHARD).is_none());
    world.heal();
}
