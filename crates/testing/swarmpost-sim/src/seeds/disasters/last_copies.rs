//! Losses that are accepted when the last copies are half filled or damaged. New mail must then live its whole life.

use std::time::Duration;

use rand::{RngExt, seq::SliceRandom};
use swarmpost_base::{NodeId, ShardId, limits::PART_GRACE};
use swarmpost_directory::admin::{Outlook, Request, Response};
use swarmpost_map::NodeRole;

use super::{MINUTE, QUIET, Storm, Traffic};
use crate::{Mailbox, World};

const HOUR: Duration = Duration::from_hours(1);

/// The survivors have a snapshot whose maker had seen later expiries, and any part of the log that follows it.
pub fn lose_a_swarm_in_mid_refill(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    let mailbox = world.pick(&traffic.mailboxes)?;
    // The first mail is deleted, while the second has expired and waits for its parts' day of grace.
    for (count, leap) in [(1, PART_GRACE / 2), (100, world.layout.policy.retention + PART_GRACE / 2 + HOUR)] {
        let count = world.random.random_range(1..=count);
        world.save_many(&mailbox, count);
        traffic.work_for(world, 8);
        age(world, &mailbox, leap);
    }
    traffic.work_for(world, 8);
    let slow = world.pick(&[1, 2_000, 20_000]);
    world.set_copy_pace(slow?);
    let (survivors, lost) = split(world, &mailbox);
    for &node in &survivors {
        world.wipe(node);
        world.start(node);
    }
    let refilling = world.draw(Duration::ZERO..QUIET);
    world.run(refilling);
    let stranded = lose(world, traffic, &mailbox, &lost);
    world.set_copy_pace(world.layout.policy.copy_bytes_per_second);
    world.give_up(&stranded, &survivors);
    accept(world, &stranded);
    see_new_mail_age(world, traffic, &mailbox);
    Some(())
}

/// Either one survivor is damaged anywhere, which may cost nothing that the other holds, or all are in the same letters.
pub fn lose_a_swarm_over_damage(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    let mailbox = world.pick(&traffic.mailboxes)?;
    let mut letters = Vec::new();
    for _ in 0..4 {
        letters.push(world.item(200));
        world.save(&mailbox, letters.last()?);
        traffic.work_for(world, 6);
    }
    world.run(QUIET);
    world.save_many(&mailbox, 1);
    world.run(QUIET);
    let (survivors, lost) = split(world, &mailbox);
    if world.random.random_bool(0.5) {
        world.partition(&survivors[1..], &[&lost[..], &survivors[..1]].concat());
    }
    traffic.work_for(world, 10);
    let stranded = lose(world, traffic, &mailbox, &lost);
    if survivors.len() > 1 && world.random.random_bool(0.7) {
        world.give_up_before_damage(&stranded, &survivors);
        let damaged = world.pick(&survivors)?;
        for letter in &letters {
            match world.random.random_range(0..4) {
                0 => world.flip_random_bit(damaged),
                1 => _ = world.break_sector(damaged, &letter.body),
                2 => _ = world.damage(damaged, &letter.body),
                _ => {}
            }
        }
    } else {
        letters.shuffle(&mut world.random);
        for letter in &letters[..world.random.random_range(1..4)] {
            survivors.iter().for_each(|node| _ = world.damage(*node, &letter.body));
        }
        world.give_up(&stranded, &survivors);
    }
    world.expect_stand_ins(&stranded);
    if world.random.random_bool(0.3) {
        survivors.iter().for_each(|node| world.reboot_cleanly(*node));
    }
    accept(world, &stranded);
    see_new_mail_age(world, traffic, &mailbox);
    Some(())
}

/// The founder of a new history is lost before it has handed its log on. What the other survivor held must outlive that.
pub fn lose_the_founder(world: &mut World, traffic: &mut Traffic, _: &mut Storm) -> Option<()> {
    let mailbox = world.pick(&traffic.mailboxes)?;
    traffic.work_for(world, 10);
    for _ in 0..world.random.random_range(0..80) {
        let letter = world.item(7_000);
        world.save(&mailbox, &letter);
    }
    world.run(QUIET);
    let slow = world.pick(&[2_000, 20_000, 200_000]);
    world.set_copy_pace(slow?);
    let mut lost = world.members(&mailbox);
    lost.shuffle(&mut world.random);
    let survivors = lost.split_off(lost.len() - 2);
    let (stranded, shard) = (lose(world, traffic, &mailbox, &lost), world.shard_of(&mailbox));
    world.give_up(&stranded, &survivors);
    world.expect_word_of_loss(&stranded);
    world.admin(Request::AcceptLoss(stranded.clone())).ok()?;
    let history = |world: &World, node| world.copy(node, shard).map_or(0, |copy| copy.history);
    world.wait_for("a founder", MINUTE, |world| survivors.iter().any(|node| history(world, *node) > 0));
    let place = usize::from(history(world, survivors[0]) == 0);
    let (founder, other) = (survivors[place], survivors[1 - place]);
    for _ in 0..2 {
        world.join(NodeRole::Storage);
    }
    for step in 0..3 {
        let pause = world.draw(Duration::ZERO..QUIET / 2);
        world.run(pause);
        match step {
            _ if world.random.random_bool(0.5) => {}
            0 => world.retire(other),
            _ => world.pick(&[World::kill, World::power_cut, World::stop_and_wait])?(world, other),
        }
        world.start(other);
    }
    world.power_cut(founder);
    world.wipe(founder);
    if world.random.random_bool(0.5) {
        world.start(founder);
    } else {
        world.destroy(founder);
        world.insist(Request::DeclareLost(vec![founder]));
    }
    world.set_copy_pace(world.layout.policy.copy_bytes_per_second);
    accept_until_served(world, &stranded);
    Some(())
}

/// One or two members, and the rest.
pub fn split(world: &mut World, mailbox: &Mailbox) -> (Vec<NodeId>, Vec<NodeId>) {
    let mut lost = world.members(mailbox);
    lost.shuffle(&mut world.random);
    (lost.split_off(lost.len() - world.random.random_range(1..=2)), lost)
}

/// Returns the shards that give up. No reply is on its way any longer.
fn lose(world: &mut World, traffic: &mut Traffic, mailbox: &Mailbox, lost: &[NodeId]) -> Vec<ShardId> {
    for &node in lost {
        world.destroy(node);
        world.join(NodeRole::Storage);
    }
    world.heal_network();
    world.insist(Request::DeclareLost(lost.to_vec()));
    let stranded = world.await_stranded(world.shard_of(mailbox));
    traffic.hang_up(world);
    world.run(QUIET);
    stranded
}

/// Accepts the loss, and again whenever the status calls for that, until all shards take mail.
fn accept(world: &mut World, stranded: &[ShardId]) {
    world.expect_word_of_loss(stranded);
    accept_until_served(world, stranded);
}

fn accept_until_served(world: &mut World, stranded: &[ShardId]) {
    world.wait_for("every shard to take mail", 3 * MINUTE, |world| {
        world.run(Duration::from_secs(1));
        let Ok(Response::Status(status)) = world.admin(Request::RollCall) else { return false };
        let shards = Vec::from_iter(stranded.iter().copied().filter(|shard| status.is_stranded(*shard)));
        if !shards.is_empty() {
            world.admin(Request::AcceptLoss(shards)).ok();
        }
        status.shards.iter().all(|shard| shard.outlook == Outlook::Serving)
    });
}

/// The ledger objects if the second letter goes with the first, or if a resend is stored.
fn see_new_mail_age(world: &mut World, traffic: &mut Traffic, mailbox: &Mailbox) {
    for leap in [2 * PART_GRACE, world.layout.policy.retention - PART_GRACE + HOUR] {
        let letter = world.item(200);
        (0..2).for_each(|_| world.save(mailbox, &letter));
        world.heal();
        traffic.work_for(world, 4);
        traffic.hang_up(world);
        age(world, mailbox, leap);
    }
}

fn age(world: &mut World, mailbox: &Mailbox, leap: Duration) {
    // New mail is stamped at the next round, and ages from then.
    for leap in [MINUTE + MINUTE / 2, leap] {
        world.leap(leap);
        world.run(Duration::from_secs(1));
        world.settle();
    }
    world.read_everywhere(mailbox);
}
