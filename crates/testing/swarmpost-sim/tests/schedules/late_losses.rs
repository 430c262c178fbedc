//! A directory that goes back to backups from before an accepted loss.

use swarmpost_directory::admin::Request;
use swarmpost_map::NodeRole;

use crate::*;

/// Three members are switched off for good, and their shard goes on without them. Returns them.
fn lose_three(world: &mut World, mailbox: &Mailbox) -> Vec<NodeId> {
    let gone = world.members(mailbox)[..3].to_vec();
    each(world, &gone, World::destroy);
    world.run(seconds(5));
    world.insist(Request::DeclareLost(gone.clone()));
    (0..3).for_each(|_| _ = world.join(NodeRole::Storage));
    world.await_stranded(SHARD);
    world.give_up(
        &[SHARD],
        &world.members(mailbox).into_iter().filter(|node| !gone.contains(node)).collect::<Vec<_>>(),
    );
    world.insist(Request::AcceptLoss(vec![SHARD]));
    world.run(seconds(30));
    gone
}

fn assert_has_the_fleets_map(world: &mut World) {
    let status = world.status();
    assert!(status.awaited.is_empty() && status.serving, "the fleet's map is ignored");
    assert!(world.network().roster.shards[0].history > 0, "the accepted loss is forgotten");
}

#[test]
fn directory_backups_of_different_ages_take_the_map_of_a_later_loss() {
    let (mut world, mailbox, _) = swarm::<5>();
    let (directory, mut backups) = (world.nodes(NodeRole::Directory), Vec::new());
    for node in &directory {
        world.save_many(&mailbox, 3);
        world.run(seconds(3));
        backups.push(world.backup(*node));
    }
    lose_three(&mut world, &mailbox);
    let fleet = [world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage)].concat();
    world.partition(&directory, &fleet);
    directory.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
    world.run(seconds(3));
    world.power_cut(directory[2]);
    world.rejoin(&directory, &fleet);
    world.run(seconds(15));
    assert_has_the_fleets_map(&mut world);
}

#[test]
fn a_directory_backup_with_times_from_a_fast_clock_takes_the_map_once_the_dead_are_declared_lost() {
    let (mut world, mailbox, _) = swarm::<5>();
    let directory = world.nodes(NodeRole::Directory);
    directory.iter().for_each(|node| world.set_clock_error(*node, 200_000));
    world.save_many(&mailbox, 3);
    world.run(seconds(3));
    let backups: Vec<_> = directory.iter().map(|node| world.backup(*node)).collect();
    directory.iter().for_each(|node| world.set_clock_error(*node, 0));
    let gone = lose_three(&mut world, &mailbox);
    world.run(seconds(200));
    directory.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
    world.run(seconds(3));
    world.order(Request::DeclareLost(gone));
    world.run(seconds(25));
    assert_has_the_fleets_map(&mut world);
}

#[test]
fn members_on_backups_from_before_an_accepted_loss_do_not_hide_that_the_shard_is_stranded() {
    for restored in [3, 4] {
        let (mut world, mailbox, members) = swarm::<5>();
        let backups = members.map(|node| world.backup(node));
        for &node in &members[..3] {
            world.power_cut(node);
            world.wipe(node);
        }
        each(&mut world, &members[..3], World::start);
        world.await_stranded(SHARD);
        world.give_up(&[SHARD], &members[3..]);
        world.insist(Request::AcceptLoss(vec![SHARD]));
        world.run(seconds(30));
        world.save_many(&mailbox, 3);
        world.run(seconds(3));

        each(&mut world, &members, World::power_cut);
        members[..restored].iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
        each(&mut world, &members, World::start);
        world.await_stranded(SHARD);
        world.give_up(&[SHARD], &members[restored..]);
        world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
        world.heal();
    }
}
