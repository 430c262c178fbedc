//! Losses that no operator's command covers: mail that a cut-off site has saved, and a restore that nobody announces.

use rand::{RngExt, seq::SliceRandom};
use swarmpost_client::Receive;
use swarmpost_directory::admin::Request;
use swarmpost_map::{Duty, NodeRole};

use super::{QUIET, Storm, Traffic};
use crate::World;

/// Most of a swarm is cut off with a relay of each duty, and both sides save mail after the loss is accepted. None of it may be lost.
pub fn fork_a_swarm(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    traffic.work_for(world, 10);
    // Readers of two orders at once would be beyond the ledger.
    traffic.only_sends = true;
    traffic.hang_up(world);
    world.workers().for_each(|worker| world.set_receive(worker, Receive::Manual));
    world.run(QUIET);

    let mailbox = world.pick(&traffic.mailboxes)?;
    let mut members = world.members(&mailbox);
    members.shuffle(&mut world.random);
    members.truncate(members.len() - world.random.random_range(0..=2));
    let relay = |duty| world.network.map.relays_with(duty).map(|(relay, _)| relay).next();
    let site = Vec::from_iter(Duty::ALL.into_iter().filter_map(relay).chain(members.iter().copied()));
    members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    let rest = Vec::from_iter(world.all_nodes().into_iter().filter(|node| !site.contains(node)));
    world.partition(&site, &rest);
    traffic.work_for(world, 20);
    world.insist(Request::DeclareLost(members.clone()));
    let stranded = world.await_stranded(world.shard_of(&mailbox));
    world.admin(Request::AcceptLoss(stranded.clone())).ok()?;
    for _ in 0..20 {
        let (member, item) = (world.pick(&members)?, world.item(200));
        world.send(member, &mailbox, &[item]);
        traffic.work_for(world, 2);
    }
    traffic.hang_up(world);
    world.heal_network();
    for _ in 0..world.random.random_range(0..4) {
        let (pause, node) = (world.draw(QUIET / 30..QUIET), world.pick(&world.nodes(NodeRole::Storage))?);
        world.run(pause);
        world.power_cut(node);
        world.start(node);
    }
    world.settle();
    world.run(4 * QUIET);
    world.give_up(&stranded, &[]);
    traffic.mailboxes.iter().for_each(|mailbox| world.await_all_that_has_a_stub(mailbox));
    traffic.only_sends = false;
    world.workers().for_each(|worker| world.set_receive(worker, Receive::Push));
    Some(())
}

/// Every node goes back to a backup, perhaps twice, and nobody runs a command.
pub fn restore_unnoticed(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    traffic.work_for(world, 10);
    let backup = world.backup_everything();
    for _ in 0..world.random.random_range(1..=2) {
        if world.random.random_bool(0.5) {
            world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
            world.end_faults();
        }
        traffic.work_for(world, 20);
        traffic.send_a_worker_away(world);
        traffic.hang_up(world);
        world.run(QUIET);
        world.restore_everything(&backup);
        traffic.work_for(world, 15);
    }
    Some(())
}
