//! After any loss, each waiting message arrives or its sender is told, and what had expired stays gone.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use swarmpost_base::NodeId;
use swarmpost_client::social::LineState;
use swarmpost_directory::admin::Request::{AcceptLoss, DeclareLost};
use swarmpost_facts::Setting;
use swarmpost_map::{NodeRole, Policy};

use super::healing::{burn, finish, line, pair_in, restore, row_of, shard_of, times_saved};
use super::*;

const RETENTION: Duration = Duration::from_secs(200);
/// What the manual calls a day, by which mail that had expired before a restore may be younger.
const SLACK: Duration = Duration::from_secs(75);

fn pair(seed: u64) -> (World, Worker, Worker) {
    pair_in(
        seed,
        Layout { policy: Policy { retention: RETENTION, ..Policy::default() }, ..Layout::default() },
    )
}

/// What the swarm holds for `reader`, as a new device finds it.
fn waiting(world: &mut World, reader: Worker) -> BTreeSet<MessageId> {
    let device = world.restore_from_phrase(reader);
    world.sync(&[device]);
    world.set_online(device, false);
    delivered(world, device).into_iter().collect()
}

/// The same by one request, so that it still holds when this returns.
fn held_by(world: &mut World, member: NodeId, reader: Worker) -> BTreeSet<MessageId> {
    let id = world.address(reader).mailbox();
    let key = world.look(reader, |tx| tx.incoming().mailbox(&id)).unwrap().key;
    world.read(member, &swarmpost_sim::Mailbox { id, key }).ids.into_iter().collect()
}

fn is_called_lost(world: &World, sender: Worker, reader: Worker, id: MessageId) -> bool {
    line(world, sender, row_of(world, sender, reader, id)).resend == Some(LineState::Failed)
}

fn stop_for(world: &mut World, nodes: &[NodeId], time: Duration) {
    nodes.iter().for_each(|node| world.kill(*node));
    world.run(time);
    nodes.iter().for_each(|node| world.start(*node));
    world.settle();
}

/// Burns all of `reader`'s swarm but the member that is `away`, and accepts the loss.
fn burn_without(world: &mut World, reader: Worker, away: NodeId, delay: Duration) {
    let shard = shard_of(world, world.address(reader));
    let members = world.network().map.members(shard).to_vec();
    world.kill(away);
    members.iter().filter(|node| **node != away).for_each(|node| world.destroy(*node));
    world.run(delay);
    members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(DeclareLost(members));
    let stranded = world.await_stranded(shard);
    world.give_up(&stranded, &[]);
    world.insist(AcceptLoss(stranded));
    world.run(30 * SECOND);
}

/// Returns how many messages stayed gone, arrived, and were left to their sender.
fn lose_at_random(seed: u64) -> [usize; 3] {
    let (mut world, sender, reader) = pair(seed);
    let (mut counts, mut sent, mut gone) = ([0; 3], BTreeSet::new(), BTreeSet::new());
    let mut written_at = BTreeMap::new();
    let some_time = |world: &mut World| RETENTION.mul_f64(world.random().random_range(0.0..1.3));
    for _ in 0..2 {
        // A restore would forget a retention too, and no node could then know of it.
        let backup = world.random().random_ratio(1, 3).then(|| world.backup_everything());
        for _ in 0..4 {
            let id = text(&mut world, sender, reader);
            sent.insert(id);
            written_at.insert(id, world.wall());
            finish(&mut world, sender);
            let (time, members) = (some_time(&mut world), world.nodes(NodeRole::Storage));
            match world.random().random_range(0..6) {
                0 => {
                    let directory = world.nodes(NodeRole::Directory);
                    stop_for(&mut world, &directory, time)
                }
                1 => stop_for(&mut world, &members, time),
                2 if backup.is_none() => {
                    for retention in [5 * SECOND, RETENTION] {
                        world.insist(world.setting(Setting::Retention(retention)));
                        world.run(8 * SECOND);
                    }
                }
                _ => world.run(time / 2),
            }
        }
        gone.extend(&sent - &waiting(&mut world, reader));
        world.run(2 * SECOND);
        let away = world.network().map.members(shard_of(&world, world.address(reader)))[0];
        // A new device's sync takes seconds, in which what it has found may expire.
        let lost = &waiting(&mut world, reader) & &held_by(&mut world, away, reader);
        let (delay, absence) = (some_time(&mut world), some_time(&mut world));
        gone.retain(|id| backup.is_none() || world.wall() - written_at[id] > RETENTION + SLACK);
        match &backup {
            Some(backup) => {
                world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
                world.run(delay);
                restore(&mut world, backup)
            }
            None => burn_without(&mut world, reader, away, delay),
        }
        // A backup brings back what it has, which is no resend.
        let restored = waiting(&mut world, reader);
        gone.retain(|id| !restored.contains(id));
        world.run(absence);
        (0..2).for_each(|_| finish(&mut world, sender));
        let back = waiting(&mut world, reader);
        for &id in lost.difference(&restored) {
            let is_told = is_called_lost(&world, sender, reader, id);
            assert!(back.contains(&id) || is_told, "seed {seed}: mail is lost in silence");
            assert!(!is_told || backup.is_some(), "seed {seed}: a late sender must resend by hand");
            counts[1 + usize::from(is_told)] += 1;
        }
        assert!(gone.is_disjoint(&back), "seed {seed}: a sender has revived expired mail");
        if backup.is_none() {
            let time = some_time(&mut world);
            world.run(time);
            gone.extend(&sent - &waiting(&mut world, reader));
            world.start(away);
            world.run(20 * SECOND);
            assert!(gone.is_disjoint(&waiting(&mut world, reader)), "seed {seed}: a member has revived it");
            world.destroy(away);
            world.insist(DeclareLost(vec![away]));
        }
        world.settle();
    }
    [gone.len(), counts[1], counts[2]]
}

#[test]
fn over_random_losses_outages_and_retentions_mail_arrives_or_is_called_lost_and_none_is_revived() {
    let add = |all: [usize; 3], one: [usize; 3]| std::array::from_fn(|place| all[place] + one[place]);
    // Which fates a seed meets moves with every change to the draws, so more seeds follow until each has been met.
    let mut counts = [0; 3];
    for first in (0..50).step_by(10) {
        if counts.contains(&0) {
            counts = on_seeds(first..first + 10, lose_at_random).into_iter().fold(counts, add);
        }
    }
    let [gone, arrived, told] = counts;
    println!("{gone} stayed gone, {arrived} arrived, and {told} were left to their sender");
    assert!(gone > 0 && arrived > 0 && told > 0);
}

#[test]
fn mail_that_expired_while_the_directory_was_down_stays_gone_though_its_swarm_burns_before_that_is_back() {
    let (mut world, sender, reader) = pair(40);
    let other = writer(&mut world);
    world.sync(&[other]);
    let directory = world.nodes(NodeRole::Directory);
    directory.iter().for_each(|node| world.kill(*node));
    let ids = [(sender, 2 * RETENTION), (other, SECOND)].map(|(sender, wait)| {
        let id = text(&mut world, sender, reader);
        finish(&mut world, sender);
        world.run(wait);
        id
    });
    world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.kill(node));
    directory.iter().for_each(|node| world.start(*node));
    world.run(10 * SECOND);
    burn(&mut world, reader);
    [sender, other].into_iter().for_each(|sender| finish(&mut world, sender));
    assert_eq!(waiting(&mut world, reader), [ids[1]].into());
    assert!(is_called_lost(&world, sender, reader, ids[0]));

    let row = row_of(&world, sender, reader, ids[0]);
    world.command(sender, |tx| tx.resend_lost(row).and_then(|()| tx.resend_lost(row))).unwrap();
    finish(&mut world, sender);
    assert_eq!(waiting(&mut world, reader), ids.into());
    assert!(!is_called_lost(&world, sender, reader, ids[0]));
    assert!(world.command(sender, |tx| tx.resend_lost(row)).is_err());
}

#[test]
fn clocks_that_are_a_month_fast_after_a_restore_lose_nothing_in_silence() {
    let (mut world, sender, reader) = pair(41);
    let backup = world.backup_everything();
    let id = text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
    world.leap(Duration::from_hours(30 * 24));
    restore(&mut world, &backup);
    finish(&mut world, sender);
    assert!(is_called_lost(&world, sender, reader, id) && times_saved(&world, sender, id) == 1);
}

#[test]
fn a_member_that_missed_forty_cold_starts_and_a_fire_revives_nothing() {
    let (mut world, sender, reader) = pair(42);
    super::healing::reboot(&mut world);
    text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.run(3 * SECOND);
    let away = world.network().map.members(shard_of(&world, world.address(reader)))[0];
    world.kill(away);
    world.join(NodeRole::Storage);
    world.insist(DeclareLost(vec![away]));
    world.run(30 * SECOND);
    let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != away));
    for _ in 0..40 {
        others.iter().for_each(|node| world.power_cut(*node));
        others.iter().for_each(|node| world.start(*node));
        world.run(20 * SECOND);
    }
    assert_eq!(waiting(&mut world, reader), [].into());
    let last = world.network().map.members(shard_of(&world, world.address(reader)))[0];
    burn_without(&mut world, reader, last, SECOND);
    world.start_new_history();
    world.start(away);
    world.run(30 * SECOND);
    assert_eq!(waiting(&mut world, reader), [].into());
}

#[test]
fn a_member_that_returns_many_retentions_late_hands_over_just_the_mail_that_has_not_come_back() {
    let (mut world, sender, reader) = pair(44);
    let absent = writer(&mut world);
    let [resent, only_there] = [sender, absent].map(|sender| {
        let id = text(&mut world, sender, reader);
        finish(&mut world, sender);
        world.set_online(sender, false);
        id
    });
    world.run(3 * SECOND);
    let away = world.network().map.members(shard_of(&world, world.address(reader)))[0];
    burn_without(&mut world, reader, away, SECOND);
    world.set_online(sender, true);
    finish(&mut world, sender);
    assert_eq!(waiting(&mut world, reader), [resent].into());
    world.run(3 * RETENTION);
    let others = world.network().map.members(shard_of(&world, world.address(reader))).to_vec();
    stop_for(&mut world, &others, SECOND);
    assert_eq!(waiting(&mut world, reader), [].into());
    world.start(away);
    world.run(30 * SECOND);
    assert_eq!(waiting(&mut world, reader), [only_there].into());
}

#[test]
fn dropped_mail_that_goes_again_keeps_no_new_mail_out() {
    let policy = Policy { mailbox_bytes_max: 300_000, ..Policy::default() };
    let (mut world, sender, reader) = pair_in(43, Layout { policy, ..Layout::default() });
    let old = Vec::from_iter((0..3).map(|_| file(&mut world, sender, reader, 90_000).0));
    [sender, reader].into_iter().for_each(|worker| finish(&mut world, worker));
    burn(&mut world, reader);
    finish(&mut world, sender);
    assert!(old.iter().all(|id| times_saved(&world, sender, *id) == 2));
    let other = writer(&mut world);
    let new = [(); 2].map(|()| file(&mut world, other, reader, 250_000).0);
    world.run(MINUTE);
    assert_eq!(
        new.map(|id| is_saved(&world, other, id)),
        [true, false],
        "new mail has one quota, and no more"
    );
}
