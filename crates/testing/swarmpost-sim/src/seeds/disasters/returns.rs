//! Disks that come back from a past, or from a future, that the network has left behind.

use std::time::Duration;

use rand::{RngExt, seq::SliceRandom};
use swarmpost_base::NodeId;
use swarmpost_directory::admin::Request;
use swarmpost_map::NodeRole;
use swarmpost_wire::{mail::Cursor, peer::PeerFrame};

use super::{MINUTE, QUIET, Storm, Traffic, last_copies};
use crate::{Mailbox, World};

/// A shard leaves its whole swarm. One or two members miss that, and all the rest come back on backups from before it.
pub fn revive_former_members(world: &mut World, traffic: &mut Traffic, storm: &mut Storm) -> Option<()> {
    traffic.work_for(world, 8);
    let mailbox = world.pick(&traffic.mailboxes)?;
    let mut former = world.members(&mailbox);
    former.shuffle(&mut world.random);
    let (old, away) = (former.clone(), former.split_off(former.len() - world.random.random_range(1..=2)));
    let mut backups = Vec::new();
    for &node in &former {
        if world.random.random_bool(0.5) {
            world.stop_and_wait(node);
        }
        backups.push(world.backup(node));
        world.start(node);
        traffic.work_for(world, 3);
    }
    storm.keep_backups(world);
    for &node in &away {
        let pause = |world: &mut World, node| world.set_paused(node, true);
        world.pick(&[World::stop_and_wait, World::kill, World::power_cut, pause])?(world, node);
    }
    let new = Vec::from_iter(old.iter().map(|_| world.join(NodeRole::Storage)));
    world.partition(&away, &others(world, &away));
    world.insist(Request::DeclareLost(away.clone()));
    world.insist(Request::Retire(former.clone()));
    world.wait_for("the move", 5 * MINUTE, |world| former.iter().all(|node| !world.is_running(*node)));
    traffic.work_for(world, 8);
    // What a partition has held back is given up, and the map with it.
    world.run(MINUTE / 3);

    let relays = world.nodes(NodeRole::Relay);
    world.partition(&old, &[&others(world, &relays)[..], &new].concat());
    world.rejoin(&old, &[&old[..], &relays].concat());
    // As if the relays that reach them had missed the map too.
    let unaware = old.clone();
    world.filter_frames(move |_, to, frame| {
        !(unaware.contains(&to) && matches!(frame, PeerFrame::Control(_)))
    });
    former.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
    for &node in &away {
        world.set_paused(node, false);
        world.start(node);
    }
    for _ in 0..8 {
        let (member, item) = (world.pick(&away)?, world.item(100));
        world.send(member, &mailbox, &[item]);
        world.fetch(member, &mailbox, Cursor::default(), None);
        traffic.work_for(world, 3);
    }
    Some(())
}

/// Everything is restored to before some nodes joined. They are admitted again in another order, and later restarted.
pub fn renumber_later_nodes(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    traffic.work_for(world, 5);
    let backup = world.backup_everything();
    let later = Vec::from_iter((0..world.random.random_range(2..=5)).map(|_| world.join(NodeRole::Storage)));
    traffic.work_for(world, 10);
    world.heal();
    world.run(QUIET);
    traffic.hang_up(world);
    later.iter().for_each(|node| world.power_cut(*node));
    world.restore_everything(&backup);
    world.start_new_history();
    for pair in later.windows(2) {
        world.swap_numbers([pair[0], pair[1]]);
    }
    let starts_early = world.random.random_bool(0.5);
    for &node in &later {
        world.wipe(node);
        if starts_early {
            world.start(node);
        }
    }
    world.insist(Request::Admit(later.iter().map(|node| world.node(*node).card.clone()).collect()));
    world.heal();
    traffic.work_for(world, 10);
    world.run(QUIET);
    later.iter().for_each(|node| world.stop_and_wait(*node));
    for &node in &later {
        world.start(node);
        world.run(Duration::from_secs(1));
        if world.disk(node).files().iter().any(|(path, _)| path.starts_with("set-aside")) {
            world.fail(format!("{node} has set a sound log aside"));
        }
    }
    Some(())
}

/// Takes a future that will be given up further from the backup: to higher terms, a compacted log, or an accepted loss.
pub fn drift(world: &mut World, traffic: &mut Traffic) -> Option<()> {
    let mailbox = world.pick(&traffic.mailboxes)?;
    match world.random.random_range(0..4) {
        0 => outlive_mail(world, &mailbox),
        1 => {
            let (_, lost) = last_copies::split(world, &mailbox);
            lost.iter().for_each(|node| world.power_cut(*node));
            lost.iter().for_each(|node| world.wipe(*node));
            lost.iter().for_each(|node| world.start(*node));
            let stranded = world.await_stranded(world.shard_of(&mailbox));
            traffic.hang_up(world);
            world.run(QUIET);
            world.give_up(&stranded, &[]);
            world.admin(Request::AcceptLoss(stranded)).ok()?;
            let refilling = world.draw(Duration::ZERO..QUIET);
            world.run(refilling);
        }
        _ => {}
    }
    Some(())
}

fn outlive_mail(world: &mut World, mailbox: &Mailbox) {
    for _ in 0..3 {
        let members = world.members(mailbox);
        members.iter().for_each(|node| world.power_cut(*node));
        members.iter().for_each(|node| world.start(*node));
        world.save_many(mailbox, 20);
    }
    world.heal();
    for _ in 0..5 {
        world.leap(world.layout.policy.retention / 2);
        world.run(Duration::from_secs(2));
    }
}

fn others(world: &World, nodes: &[NodeId]) -> Vec<NodeId> {
    world.all_nodes().into_iter().filter(|node| !nodes.contains(node)).collect()
}
