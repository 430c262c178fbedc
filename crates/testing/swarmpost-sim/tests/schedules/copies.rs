//! A copy is no witness: a network on copied files serves nothing until the operator has spoken, and one on its own needs nobody.

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_directory::admin::Request;
use swarmpost_map::NodeRole;
use swarmpost_sim::Backup;
use swarmpost_wire::report::Wait;

use crate::*;

fn everyone(world: &World) -> Vec<NodeId> {
    [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage]
        .into_iter()
        .flat_map(|role| world.nodes(role))
        .collect()
}

fn files_of(world: &World, nodes: &[NodeId]) -> Vec<(NodeId, Backup)> {
    nodes.iter().map(|&node| (node, world.backup(node).as_files())).collect()
}

fn put_back(world: &mut World, files: &[(NodeId, Backup)]) {
    files.iter().for_each(|(node, backup)| world.restore_folder(*node, backup));
}

fn cut_all_power(world: &mut World) {
    let all = everyone(world);
    each(world, &all, World::power_cut);
}

#[track_caller]
fn assert_serves(world: &mut World, mailbox: &Mailbox, members: &[NodeId]) {
    world.wait_for("a current swarm", seconds(60), |world| {
        members.iter().all(|&node| is_current(world, node))
    });
    world.save_many(mailbox, 1);
}

/// Whichever directory node keeps its own disk, if any, whenever it starts, and however often the copies reboot.
#[test]
fn no_restore_from_files_is_served_before_the_operator_speaks() {
    for seed in 0..12 {
        let mut random = Random::seed_from_u64(seed);
        let (mut world, mailbox, members) = swarm::<5>();
        let directory = world.nodes(NodeRole::Directory);
        let original = directory.get(seed as usize % 4).copied();
        let mut files = files_of(&world, &everyone(&world));
        files.retain(|(node, _)| Some(*node) != original);
        // An original that was off all the while knows of nothing later either.
        original.filter(|_| random.random_bool(0.5)).into_iter().for_each(|node| world.power_cut(node));
        world.save_many(&mailbox, random.random_range(1..5));
        world.run(Duration::from_millis(random.random_range(0..3000)));

        cut_all_power(&mut world);
        put_back(&mut world, &files);
        assert_waits(&mut world, &mailbox, &members);
        if random.random_bool(0.5) {
            cut_all_power(&mut world);
            files.iter().for_each(|(node, _)| world.start(*node));
            assert_waits(&mut world, &mailbox, &members);
        }
        original.into_iter().for_each(|node| world.start(node));
        assert_waits(&mut world, &mailbox, &members);

        world.start_new_history();
        assert_serves(&mut world, &mailbox, &members);
    }
}

/// Even with one directory node on a copy or an empty disk, and again once that has caught up and another is gone.
#[test]
fn a_power_cut_of_every_node_needs_no_command() {
    for seed in 0..9 {
        let mut random = Random::seed_from_u64(seed);
        let (mut world, mailbox, members) = swarm::<5>();
        let (all, mut directory) = (everyone(&world), world.nodes(NodeRole::Directory));
        directory.rotate_left(random.random_range(0..3));
        let files = files_of(&world, &directory[..1]);
        world.save_many(&mailbox, 2);
        world.run(Duration::from_millis(random.random_range(0..1500)));
        cut_all_power(&mut world);
        match seed % 3 {
            0 => put_back(&mut world, &files),
            1 => world.wipe(directory[0]),
            _ => {}
        }
        each(&mut world, &all, World::start);
        assert_serves(&mut world, &mailbox, &members);

        world.run(seconds(5));
        cut_all_power(&mut world);
        all.iter().filter(|&&node| node != directory[1]).for_each(|&node| world.start(node));
        assert_serves(&mut world, &mailbox, &members);
    }
}

/// One of the three has lost its disk, so both the others are needed.
#[test]
fn a_directory_node_that_starts_on_a_failing_disk_is_a_witness_once_that_works() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (all, directory) = (everyone(&world), world.nodes(NodeRole::Directory));
    cut_all_power(&mut world);
    world.wipe(directory[0]);
    world.fail_disk(directory[1], true);
    each(&mut world, &all, World::start);
    world.run(seconds(3));
    world.fail_disk(directory[1], false);
    assert_serves(&mut world, &mailbox, &members);
}

#[test]
fn a_record_of_progress_in_a_bad_sector_is_written_anew() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (all, directory) = (everyone(&world), world.nodes(NodeRole::Directory));
    cut_all_power(&mut world);
    world.disk(directory[0]).break_sector("progress", 0);
    each(&mut world, &all, World::start);
    assert_serves(&mut world, &mailbox, &members);

    world.run(seconds(5));
    cut_all_power(&mut world);
    world.wipe(directory[1]);
    each(&mut world, &all, World::start);
    assert_serves(&mut world, &mailbox, &members);
}

#[test]
fn a_directory_that_is_moved_while_the_swarm_runs_is_a_witness_again() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (all, directory) = (everyone(&world), world.nodes(NodeRole::Directory));
    each(&mut world, &directory, World::power_cut);
    let files = files_of(&world, &directory);
    put_back(&mut world, &files);
    world.run(seconds(30));
    cut_all_power(&mut world);
    each(&mut world, &all, World::start);
    assert_serves(&mut world, &mailbox, &members);
}

#[test]
fn a_moved_network_resumes_once_every_directory_node_is_heard() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (all, late) = (everyone(&world), world.nodes(NodeRole::Directory)[2]);
    cut_all_power(&mut world);
    let files = files_of(&world, &all);
    put_back(&mut world, &files);
    world.power_cut(late);
    world.order(Request::Resume);
    assert_waits(&mut world, &mailbox, &members);
    assert_eq!(world.copy(members[0], SHARD).unwrap().health, CopyHealth::Waiting(Wait::Operator));

    world.start(late);
    world.insist(Request::Resume);
    assert_serves(&mut world, &mailbox, &members);
    world.run(seconds(2));
    cut_all_power(&mut world);
    each(&mut world, &all, World::start);
    assert_serves(&mut world, &mailbox, &members);
}
