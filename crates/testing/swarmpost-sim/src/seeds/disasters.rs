//! More harm than the promises cover, and the operator's way back from each.

mod forks;
mod last_copies;
mod returns;

use std::{sync::Arc, time::Duration};

use rand::{RngExt, seq::SliceRandom};
use swarmpost_base::{NodeId, limits::SWARM_MEMBERS_MIN};
use swarmpost_directory::admin::{Request, Response};
use swarmpost_facts::Setting;
use swarmpost_map::{Network, NodeRole};

use super::{storm::Storm, traffic::Traffic};
use crate::World;

const MINUTE: Duration = Duration::from_secs(60);
/// Long enough for every reply to reach its worker, and for every node to get a new map.
const QUIET: Duration = Duration::from_secs(3);

type Disaster = fn(&mut World, &mut Traffic, &mut Storm) -> Option<()>;

/// Each with the share of seeds that it strikes.
const DISASTERS: &[(&str, Disaster, f64)] = &[
    ("most of a swarm is lost", lose_a_swarm, 0.1),
    ("a swarm is lost in mid-refill", last_copies::lose_a_swarm_in_mid_refill, 0.04),
    ("a swarm is lost, and what is left is damaged", last_copies::lose_a_swarm_over_damage, 0.05),
    ("nodes are evicted while the directory is short of one", evict_while_short, 0.04),
    ("the directory is restored", restore_the_directory, 0.05),
    ("the whole network is restored", restore_everything, 0.07),
    ("a new history's founder is lost", last_copies::lose_the_founder, 0.03),
    ("former members come back on backups", returns::revive_former_members, 0.03),
    ("later nodes get other numbers", returns::renumber_later_nodes, 0.03),
    ("a swarm forks", forks::fork_a_swarm, 0.06),
    ("the whole network is restored, unnoticed", forks::restore_unnoticed, 0.08),
];

/// Now and then strikes a new network with one disaster, and sees it healed.
pub fn perhaps_strike(world: &mut World, traffic: &mut Traffic, storm: &mut Storm) -> bool {
    let Some((name, disaster, _)) = DISASTERS.iter().find(|(.., odds)| world.random.random_bool(*odds))
    else {
        return false;
    };
    world.note(format_args!("disaster: {name}"));
    // A drop would excuse a loss.
    traffic.drops = false;
    if disaster(world, traffic, storm).is_none() {
        world.fail("the directory refused the remedy that its status called for".into());
    }
    traffic.hang_up(world);
    traffic.away = None;
    world.heal();
    world.wait_for("retired nodes to exit", 2 * MINUTE, |world| {
        world.all_nodes().iter().all(|node| world.network.roster.nodes.contains_key(node))
    });
    traffic.mailboxes.iter().for_each(|mailbox| world.check_old_cursors(mailbox));
    true
}

/// At most two of a swarm are left, and those may be behind. Some of the lost come back afterwards.
fn lose_a_swarm(world: &mut World, traffic: &mut Traffic, storm: &mut Storm) -> Option<()> {
    traffic.work_for(world, 12);
    let mailbox = world.pick(&traffic.mailboxes)?;
    let mut lost = world.members(&mailbox);
    lost.shuffle(&mut world.random);
    let survivors = lost.split_off(lost.len() - world.random.random_range(0..=2));
    let backups: Vec<_> = survivors.iter().map(|node| world.backup(*node)).collect();
    if world.random.random_bool(0.5) {
        world.partition(&survivors, &lost);
    }
    traffic.work_for(world, 20);
    traffic.send_a_worker_away(world);
    storm.keep_backups(world);

    let sleepers = world.random.random_range(0..=2);
    for (place, &node) in lost.iter().enumerate() {
        match place < sleepers {
            true if world.random.random_bool(0.5) => world.kill(node),
            true => world.power_cut(node),
            false => world.destroy(node),
        }
        world.join(NodeRole::Storage);
    }
    for (&node, backup) in survivors.iter().zip(&backups) {
        if world.random.random_bool(0.4) {
            world.roll_back(node, backup);
            world.start(node);
        }
    }
    world.heal_network();
    world.insist(Request::DeclareLost(lost.clone()));
    let stranded = world.await_stranded(world.shard_of(&mailbox));
    traffic.hang_up(world);
    world.run(QUIET);
    world.give_up(&stranded, &survivors);
    world.expect_word_of_loss(&stranded);
    world.admin(Request::AcceptLoss(stranded.clone())).ok()?;

    let repeats = world.pick(&[0, 0, 1, 12])?;
    for gap in (0..repeats).map(|count| count * Duration::from_millis(300)) {
        let again = Request::AcceptLoss(stranded.clone());
        world.after(gap, |world| world.order(again));
    }
    let directory_fails = world.random.random_bool(0.3);
    for step in 0..4 {
        let pause = world.draw(Duration::ZERO..Duration::from_millis(20) * 4_u32.pow(step));
        world.run(pause);
        if directory_fails && world.random.random_bool(0.5) {
            world.nodes(NodeRole::Directory).into_iter().for_each(|node| world.power_cut(node));
        }
        storm.keep_backups(world);
        world.pick(&lost).into_iter().for_each(|node| world.start(node));
        traffic.work_for(world, 8);
    }
    Some(())
}

/// Every directory node goes back to before a revocation and a retirement, and may be up long before it hears the fleet.
fn restore_the_directory(world: &mut World, traffic: &mut Traffic, storm: &mut Storm) -> Option<()> {
    let directory = world.nodes(NodeRole::Directory);
    let fleet: Vec<_> = world.all_nodes().into_iter().filter(|node| !directory.contains(node)).collect();
    let (revoked, newcomer) = (world.add_pass(), world.join(NodeRole::Storage));
    world.add_pass();
    let backups: Vec<_> = directory.iter().map(|node| world.backup(*node)).collect();
    traffic.work_for(world, 10);
    storm.keep_backups(world);
    world.insist(world.revocation(revoked));
    let leaver = world.pick(&world.nodes(NodeRole::Storage))?;
    if world.random.random_bool(0.7) {
        world.retire(leaver);
    }
    traffic.work_for(world, 10);
    world.admin(Request::Status).ok()?;
    world.run(QUIET);

    let hidden: Vec<NodeId> = fleet.into_iter().chain([newcomer]).collect();
    if world.random.random_bool(0.7) {
        world.partition(&directory, &hidden);
    }
    for (&node, backup) in directory.iter().zip(&backups) {
        world.restore_folder(node, backup);
    }
    let replace_after = world.draw(20 * MINUTE..40 * MINUTE);
    world.order(world.setting(Setting::ReplaceAfter(replace_after)));
    traffic.work_for(world, 10);
    let alone = world.draw(Duration::ZERO..MINUTE / 2);
    world.run(alone);
    Some(())
}

/// Every node goes back to a backup, while workers keep the later map and the later mail that they have seen.
fn restore_everything(world: &mut World, traffic: &mut Traffic, storm: &mut Storm) -> Option<()> {
    traffic.work_for(world, 10);
    let backup = world.backup_everything();
    let newcomer = world.join(NodeRole::Relay);
    let leaver =
        world.pick(&world.nodes(NodeRole::Storage)).filter(|_| world.layout.storage > SWARM_MEMBERS_MIN);
    leaver.into_iter().for_each(|node| world.retire(node));
    traffic.work_for(world, 20);
    world.run(QUIET);
    returns::drift(world, traffic)?;
    traffic.send_a_worker_away(world);
    storm.keep_backups(world);

    traffic.hang_up(world);
    world.power_cut(newcomer);
    if world.random.random_bool(0.5) {
        world.wipe(newcomer);
    }
    world.restore_everything(&backup);
    traffic.work_for(world, 8);
    world.start_new_history();
    world.insist(Request::Admit(vec![world.node(newcomer).card.clone()]));
    world.start(newcomer);
    traffic.work_for(world, 15);
    Some(())
}

/// An eviction is refused, or is in force at every running node by the time that it is called done.
fn evict_while_short(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    traffic.work_for(world, 8);
    let Ok(Response::Status(status)) = world.admin(Request::Status) else { return None };
    let mut others = world.nodes(NodeRole::Directory);
    others.retain(|node| *node != status.leader);
    others.shuffle(&mut world.random);
    let absent = others.pop()?;
    if world.random.random_bool(0.5) {
        world.kill(absent)
    } else {
        world.power_cut(absent)
    }
    if world.random.random_bool(0.4) {
        world.insist(Request::DeclareLost(vec![absent]));
    }
    let signer = world.pick(&[status.leader, status.leader, others[0], absent])?;
    let member = world.pick(&world.nodes(NodeRole::Storage)).filter(|_| world.random.random_bool(0.5));
    let evicted = Vec::from_iter([signer].into_iter().chain(member));
    let leaves_a_majority = signer == absent || others.len() > world.layout.directory / 2;
    if world.admin(world.eviction(&evicted)).is_ok() != leaves_a_majority {
        world.fail(format!("evicting {evicted:?} without {absent} was judged wrongly"));
    }
    for node in world.all_nodes().into_iter().filter(|node| !evicted.contains(node)) {
        let has_left =
            |network: &Arc<Network>| evicted.iter().all(|each| !network.roster.nodes.contains_key(each));
        if world.network_at(node).is_some_and(|network| has_left(network) != leaves_a_majority) {
            world.fail(format!("{node} is at odds with the answer to evicting {evicted:?}"));
        }
    }
    for &node in evicted.iter().filter(|_| leaves_a_majority) {
        world.join(world.node(node).card.role);
    }
    traffic.work_for(world, 12);
    Some(())
}
