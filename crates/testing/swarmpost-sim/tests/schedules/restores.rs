//! Directories and whole networks that go back to a backup, while nodes or workers hold later maps.

use swarmpost_base::codec;
use swarmpost_client::Message;
use swarmpost_directory::admin::{Outlook, Request};
use swarmpost_facts::Setting;
use swarmpost_map::NodeRole;
use swarmpost_sim::Backup;
use swarmpost_wire::{peer::PeerFrame, report::Control};

use crate::*;

#[test]
fn a_restored_directory_signs_nothing_until_it_has_the_fleets_newest_map() {
    let mut world = World::new(1, Layout::default());
    let directory = world.nodes(NodeRole::Directory);
    let fleet = [world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage)].concat();
    let revoked = world.add_pass();
    world.add_pass();
    let backups: Vec<_> = directory.iter().map(|node| world.backup(*node)).collect();
    world.insist(world.revocation(revoked));
    world.run(seconds(3));

    world.partition(&directory, &fleet);
    directory.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
    world.order(world.setting(Setting::MailboxBytes(1 << 30)));
    world.run(seconds(30));
    // Reports get through at once, and the map that they name takes a moment.
    world.filter_frames(|_, _, frame| {
        !matches!(frame, PeerFrame::Control(bytes) if matches!(codec::decode(bytes), Ok(Control::Update(_))))
    });
    world.rejoin(&directory, &fleet);
    world.run(seconds(4));
    world.heal();
    for node in fleet {
        let roster = &world.network_at(node).expect("it runs").roster;
        assert_eq!(roster.policy.mailbox_bytes_max, 1 << 30, "{node} ignores the directory");
        assert!(roster.passes.iter().all(|pass| pass.epoch != revoked));
    }
}

#[test]
fn a_directory_node_forgets_what_it_read_from_a_log_that_is_set_aside() {
    let mut world = World::new(1, Layout::default());
    let (directory, backup) = (world.nodes(NodeRole::Directory), world.backup_everything());
    (1..12).for_each(|quota| world.insist(world.setting(Setting::MailboxBytes(quota << 30))));
    world.run(seconds(1));
    let lost_future = world.backup(directory[0]);
    world.restore_everything(&backup);
    world.start_new_history();
    (12..24).for_each(|quota| world.insist(world.setting(Setting::MailboxBytes(quota << 30))));

    world.power_cut(directory[0]);
    world.roll_back(directory[0], &lost_future);
    world.heal();
    world.kill(directory[1]);
    world.insist(world.setting(Setting::MailboxBytes(1 << 29)));
}

#[test]
fn a_node_that_was_a_member_only_in_a_lost_future_sets_that_copy_aside() {
    for later_messages in [0, 40] {
        give_a_node_its_lost_future(later_messages, World::roll_back);
    }
}

#[test]
fn a_node_that_has_the_members_of_a_lost_future_and_none_of_its_entries_sets_that_copy_aside() {
    give_a_node_its_lost_future(40, |world, spare, backup| world.copy_files(spare, backup, "groups/0/base"));
}

#[test]
fn a_member_that_left_only_in_a_lost_future_is_refilled_in_spite_of_its_tombstone() {
    for (later_messages, is_announced) in [(0, true), (40, true), (0, false), (40, false)] {
        give_a_member_its_lost_tombstone(later_messages, is_announced);
    }
}

/// Until a new history is announced, a lost future's map would be taken for the newest. So that is left out.
fn put_in(world: &mut World, node: NodeId, future: &Backup, is_announced: bool) {
    if is_announced {
        return world.roll_back(node, future);
    }
    world.kill(node);
    world.delete_files(node, "groups/");
    ["groups/", "tombstones/"].into_iter().for_each(|part| world.copy_files(node, future, part));
}

fn give_a_member_its_lost_tombstone(later_messages: usize, is_announced: bool) {
    let (mut world, mailbox, [.., leaver]) = swarm::<6>();
    let backup = world.backup_everything();
    world.save_many(&mailbox, 20);
    world.retire(leaver);
    world.wait_for("its exit", seconds(60), |world| !world.is_running(leaver));
    let lost_future = world.backup(leaver);
    world.restore_everything(&backup);
    if is_announced {
        world.start_new_history();
    }
    world.save_many(&mailbox, later_messages);

    put_in(&mut world, leaver, &lost_future, is_announced);
    world.heal();
    world.kill(leaver);
    world.start(leaver);
    world.wait_for("its copy to count again", seconds(1), |world| is_current(world, leaver));
}

fn give_a_node_its_lost_future(later_messages: usize, restore: fn(&mut World, NodeId, &Backup)) {
    let mut world = World::new(1, Layout { storage: 8, ..Layout::default() });
    let mailbox = world.mailbox();
    let (members, backup) = (world.members(&mailbox), world.backup_everything());
    let spare = world.nodes(NodeRole::Storage).into_iter().find(|node| !members.contains(node)).unwrap();
    world.save_many(&mailbox, 20);
    members[..3].iter().for_each(|node| world.retire(*node));
    world.wait_for("the move", seconds(60), |world| {
        world.copy(spare, SHARD).is_some_and(|copy| copy.voters.contains(&spare))
    });
    world.save_many(&mailbox, 3);
    let lost_future = world.backup(spare);
    world.restore_everything(&backup);
    world.start_new_history();
    world.save_many(&mailbox, later_messages);

    world.power_cut(spare);
    restore(&mut world, spare, &lost_future);
    world.heal();
    assert!(!world.members(&mailbox).contains(&spare));
}

#[test]
fn a_worker_who_saw_a_lost_map_with_other_signers_follows_the_new_history() {
    let mut world = World::new(1, Layout::default());
    let (worker, backup) = (world.add_worker(), world.backup_everything());
    let newcomer = world.join(NodeRole::Directory);
    world.wait_for("the new signer", seconds(60), |world| {
        world.network().signing_nodes().any(|n| n == newcomer)
    });
    world.retire(world.nodes(NodeRole::Directory)[0]);
    world.run(seconds(30));
    let lost_version = world.engine(worker).map().version();
    assert_eq!(lost_version, world.network().map.version);

    world.destroy(newcomer);
    world.restore_everything(&backup);
    world.start_new_history();
    world.queue(worker, world.address(worker), Message::text("Still here."));
    world.heal();
    assert!(world.engine(worker).map().version() > lost_version);
}

#[test]
fn a_directory_member_that_missed_a_replacement_elects_no_leader_with_a_clone() {
    let mut world = World::new(1, Layout::default());
    let [original, leaver, behind] = world.nodes(NodeRole::Directory)[..] else { panic!("there are three") };
    let backup = world.backup(original);
    let newcomer = world.admit(NodeRole::Directory);
    // Only a silent node may retire before three others run.
    world.set_paused(leaver, true);
    world.admin(swarmpost_directory::admin::Request::Retire(vec![leaver])).unwrap();
    world.set_paused(leaver, false);
    world.partition(&[behind], &[original, leaver, newcomer]);
    world.start(newcomer);
    world.wait_for("the replacement", seconds(120), |world| !world.is_running(leaver));

    let clone = world.start_clone(original, &backup);
    // The fleet loses the real leader, and so brings these two the map in which the third has left.
    let fleet = [world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage)].concat();
    world.introduce(clone, &[&fleet[..], &[behind]].concat());
    world.partition(&fleet, &[newcomer]);
    let has_leader = |world: &mut World| world.report(behind).ready;
    assert!(!world.run_until(seconds(20), has_leader), "the directory has two leaders");
    world.heal();
}

/// Five suspects, of which the one returned has a tombstone from a future that a restore gave up.
fn suspects_with_a_lost_tombstone(is_announced: bool) -> (World, NodeId) {
    suspects_after(is_announced, |_| {}, |_| {})
}

fn suspects_after(
    is_announced: bool,
    in_future: fn(&mut World),
    after_restore: fn(&mut World),
) -> (World, NodeId) {
    let (mut world, mailbox, members @ [.., leaver]) = swarm::<5>();
    let backup = world.backup_everything();
    in_future(&mut world);
    let newcomer = world.join(NodeRole::Storage);
    world.save_many(&mailbox, 20);
    world.retire(leaver);
    world.wait_for("its exit", seconds(60), |world| !world.is_running(leaver));
    let lost_future = world.backup(leaver);
    world.destroy(newcomer);
    world.restore_everything(&backup);
    if is_announced {
        world.start_new_history();
    }
    after_restore(&mut world);
    each(&mut world, &members, World::power_cut);
    put_in(&mut world, leaver, &lost_future, is_announced);
    each(&mut world, &members, World::start);
    (world, leaver)
}

#[test]
fn members_get_past_a_lost_futures_tombstone_by_themselves() {
    let (mut world, _) = suspects_with_a_lost_tombstone(true);
    world.wait_for("a leader", seconds(60), |world| world.leader(SHARD).is_some());
    world.heal();
}

#[test]
fn members_that_have_run_since_a_restore_get_past_a_lost_futures_tombstone_with_no_command() {
    let with_power_cuts = |world: &mut World| {
        for _ in 0..5 {
            world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.power_cut(node));
            world.heal();
        }
    };
    for in_future in [|_: &mut World| {}, with_power_cuts] {
        let (mut world, _) = suspects_after(false, in_future, World::heal);
        world.wait_for("a leader", seconds(60), |world| world.leader(SHARD).is_some());
        world.heal();
    }
}

#[test]
fn members_that_wait_only_for_a_lost_futures_tombstone_name_its_node_and_lose_nothing() {
    let (mut world, leaver) = suspects_with_a_lost_tombstone(false);
    world.run(seconds(20));
    let shard = world.status().shards.remove(0);
    let names_it = |health: &CopyHealth| matches!(health, CopyHealth::Waiting(why) if why.to_string().contains(&format!("stop {leaver}")));
    assert!(shard.copies.iter().flat_map(|copy| &copy.health).all(names_it), "{shard:?}");
    assert_eq!(shard.outlook, Outlook::Refusing);
    world.kill(leaver);
    world.insist(Request::DeclareLost(vec![leaver]));
    world.wait_for_status("mail to be taken", seconds(10), |status| {
        status.shards[0].outlook == Outlook::Serving
    });
    world.heal();
}

/// Puts `node`'s disk from a lost future in, after mail has been saved. If `all_reboot`, nobody is current then.
fn assert_lost_future_costs_nothing(
    mut world: World,
    mailbox: &Mailbox,
    node: NodeId,
    future: &Backup,
    (all_reboot, future_leads_alone): (bool, bool),
) {
    let (saved, members) = (world.save_many(mailbox, 3), world.members(mailbox));
    world.run(seconds(2));
    each(&mut world, if all_reboot { &members } else { std::slice::from_ref(&node) }, World::power_cut);
    let is_announced = world.network().map.about.history_start() > 0;
    put_in(&mut world, node, future, is_announced);
    if future_leads_alone {
        // The directory hears of it before the others do.
        world.partition(&[node], &members);
    }
    each(&mut world, &members, World::start);
    world.run(seconds(10));
    world.heal();
    assert_only_the_future_is_given_up(&mut world, mailbox, &saved, &members, node);
}

fn assert_only_the_future_is_given_up(
    world: &mut World,
    mailbox: &Mailbox,
    saved: &[swarmpost_base::MessageId],
    members: &[NodeId],
    node: NodeId,
) {
    assert!(world.read_everywhere(mailbox).iter().all(|fetched| fetched.ids[1..4] == *saved));
    let sets_aside =
        |node: &&NodeId| world.disk(**node).files().iter().any(|(path, _)| path.starts_with("set-aside"));
    assert_eq!(Vec::from_iter(members.iter().filter(sets_aside)), [&node]);
}

#[test]
fn a_disk_from_a_loss_that_was_accepted_only_in_a_lost_future_costs_no_mail() {
    for (is_alone, all_reboot) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, mailbox, founder, future) = restored_from_before_an_accepted_loss(is_alone);
        world.start_new_history();
        assert_lost_future_costs_nothing(world, &mailbox, founder, &future, (all_reboot, is_alone));
    }
}

#[test]
fn a_later_disk_with_an_accepted_loss_and_its_map_costs_no_mail_before_the_new_history() {
    for (is_alone, directory_reboots) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, mailbox, founder, future) = restored_from_before_an_accepted_loss(is_alone);
        world.run(seconds(3));
        let (saved, mut rebooted) = (world.save_many(&mailbox, 3), world.members(&mailbox));
        world.run(seconds(3));
        rebooted.extend(world.nodes(NodeRole::Directory).into_iter().filter(|_| directory_reboots));
        each(&mut world, &rebooted, World::power_cut);
        world.roll_back(founder, &future);
        each(&mut world, &rebooted, World::start);
        world.run(seconds(30));
        assert_waits_for_advice(&mut world, "new-history");
        world.start_new_history();
        world.heal();
        assert!(world.read_everywhere(&mailbox).iter().all(|fetched| fetched.ids[1..4] == saved));
    }
}

#[test]
fn a_later_disk_with_an_accepted_loss_costs_no_mail_while_the_other_members_are_late_and_declared_lost() {
    let (mut world, mailbox, founder, future) = restored_from_before_an_accepted_loss(false);
    world.run(seconds(3));
    let (saved, mut late) = (world.save_many(&mailbox, 3), world.members(&mailbox));
    world.run(seconds(3));
    let directory = world.nodes(NodeRole::Directory);
    each(&mut world, &[&late[..], &directory].concat(), World::power_cut);
    late.retain(|node| *node != founder);
    world.roll_back(founder, &future);
    each(&mut world, &[&directory[..], &[founder]].concat(), World::start);
    world.run(seconds(5));
    world.order(Request::DeclareLost(late.clone()));
    world.run(seconds(30));
    each(&mut world, &late, World::start);
    world.run(seconds(30));
    let sets_aside =
        |node: &NodeId| world.disk(*node).files().iter().any(|(path, _)| path.starts_with("set-aside"));
    assert!(!late.iter().any(sets_aside), "a sound member has given its log up");
    world.start_new_history();
    world.heal();
    assert!(world.read_everywhere(&mailbox).iter().all(|fetched| fetched.ids[1..4] == saved));
}

/// The status does not advise accepting a loss, which would go on from the later disk.
fn assert_waits_for_advice(world: &mut World, advice: &str) {
    let shard = world.status().shards.remove(0);
    let advises =
        |health: &CopyHealth| matches!(health, CopyHealth::Waiting(why) if why.to_string().contains(advice));
    assert!(shard.copies.iter().flat_map(|copy| &copy.health).any(advises), "{shard:?}");
    assert_eq!(shard.outlook, Outlook::Refusing);
}

/// Also returns the founder of the history that the restore gave up, and its disk from then.
fn restored_from_before_an_accepted_loss(is_alone: bool) -> (World, Mailbox, NodeId, Backup) {
    let (mut world, mailbox, [wiped @ .., founder]) = swarm::<5>();
    let backup = world.backup_everything();
    // Its map must stay later than those in which the restored network publishes its epochs.
    (0..5).for_each(|_| _ = world.add_pass());
    world.save_many(&mailbox, 30);
    world.set_copy_pace(20_000);
    each(&mut world, &wiped, World::power_cut);
    each(&mut world, &wiped, World::wipe);
    each(&mut world, &wiped, World::start);
    world.await_stranded(SHARD);
    world.give_up(&[SHARD], &[founder]);
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.wait_for("the new history", seconds(60), |world| {
        let voters = if is_alone { 1 } else { 5 };
        world.copy(founder, SHARD).is_some_and(|copy| copy.history > 0 && copy.voters.len() == voters)
    });
    let future = world.backup(founder);
    world.restore_everything(&backup);
    (world, mailbox, founder, future)
}

/// A count of power cuts, and how many jumps a log remembers.
type Cuts = (u32, Option<usize>);
const FEW: Cuts = (8, None);
/// The log has then forgotten the gap that the restored members' term falls in.
const FORGETFUL: Cuts = (40, Some(32));

#[test]
fn a_disk_from_a_lost_future_that_has_compacted_its_log_wins_no_election() {
    for power_cuts in [FEW, FORGETFUL] {
        assert_compacted_future_wins_no_election(
            &[(true, false), (true, true), (false, false)],
            power_cuts,
            false,
        );
    }
}

#[test]
fn a_later_disk_costs_no_mail_at_a_power_cut_though_no_new_history_was_begun() {
    assert_compacted_future_wins_no_election(&[(false, true)], FEW, false);
}

#[test]
fn a_later_disk_that_was_filled_from_a_snapshot_costs_no_mail_without_a_new_history() {
    assert_compacted_future_wins_no_election(&[(false, true)], FEW, true);
}

#[test]
fn a_later_disk_that_has_been_through_many_power_cuts_costs_no_mail_without_a_new_history() {
    let (mut world, mailbox, late, future) = restored_from_before_a_compaction(FORGETFUL, false);
    let (saved, members) = (world.save_many(&mailbox, 3), world.members(&mailbox));
    world.run(seconds(2));
    each(&mut world, &members, World::power_cut);
    put_in(&mut world, late, &future, false);
    each(&mut world, &members, World::start);
    world.run(seconds(20));
    assert_waits_for_advice(&mut world, "stop this node");
    world.kill(late);
    world.insist(Request::DeclareLost(vec![late]));
    world.wait_for("a leader", seconds(10), |world| world.leader(SHARD).is_some());
    world.heal();
    assert_only_the_future_is_given_up(&mut world, &mailbox, &saved, &members, late);
}

#[test]
fn members_get_past_a_later_disk_that_has_been_through_forty_power_cuts_with_no_command() {
    assert_compacted_future_wins_no_election(&[(false, true)], (40, None), false);
}

fn assert_compacted_future_wins_no_election(cases: &[(bool, bool)], power_cuts: Cuts, is_refilled: bool) {
    for &(is_announced, all_reboot) in cases {
        let (mut world, mailbox, late, future) = restored_from_before_a_compaction(power_cuts, is_refilled);
        if is_announced {
            world.start_new_history();
        }
        assert_lost_future_costs_nothing(world, &mailbox, late, &future, (all_reboot, false));
    }
}

/// Also returns a member, and its disk from the future that the restore gave up.
fn restored_from_before_a_compaction(
    (power_cuts, jumps_kept): Cuts,
    is_refilled: bool,
) -> (World, Mailbox, NodeId, Backup) {
    let (mut world, mailbox, members @ [late, ..]) =
        swarm_in::<5>(Layout { jumps_kept, ..Layout::default() });
    let backup = world.backup_everything();
    // Each power cut takes the term further than the one after the restore will.
    for _ in 0..power_cuts {
        each(&mut world, &members, World::power_cut);
        each(&mut world, &members, World::start);
        world.save_many(&mailbox, 10);
    }
    let last = world.save_many(&mailbox, 1)[0];
    world.wait_for("its log to be compacted", seconds(600), |world| {
        world.leap(Duration::from_hours(4 * 24));
        world.run(seconds(20));
        world.holders(last).is_empty()
    });
    if is_refilled {
        world.power_cut(late);
        world.wipe(late);
        world.start(late);
        world.heal();
    }
    let future = world.backup(late);
    world.restore_everything(&backup);
    (world, mailbox, late, future)
}

#[test]
fn a_restore_of_storage_alone_is_stranded_until_the_loss_is_accepted_and_its_readers_are_told() {
    for stops_first in [false, true] {
        let (mut world, mailbox, members) = swarm::<5>();
        let (writer, reader) = (world.add_worker(), world.add_worker());
        let write = |world: &mut World| {
            world.queue(writer, world.address(reader), Message::text("Back on Tuesday."));
            world.heal();
            world.run(seconds(3));
        };
        write(&mut world);
        let kept = world.read(members[0], &mailbox).ids;
        each(&mut world, if stops_first { &members } else { &[] }, World::stop_and_wait);
        let backups = members.map(|node| world.backup(node));
        write(&mut world);

        each(&mut world, &members, World::power_cut);
        members.iter().zip(&backups).for_each(|(node, backup)| world.restore_folder(*node, backup));
        assert_waits(&mut world, &mailbox, &members[..2]);
        assert_eq!(world.await_stranded(SHARD), [SHARD]);
        world.give_up(&[SHARD], &members);
        world.expect_word_of_loss(&[SHARD]);
        world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
        write(&mut world);
        assert!(world.read(members[0], &mailbox).ids.starts_with(&kept));
        world.check_old_cursors(&mailbox);
    }
}

#[test]
fn a_follower_who_calls_before_the_new_history_with_a_lost_map_gets_the_whole_of_the_new_one() {
    let mut world = World::new(1, Layout::default());
    let (worker, backup) = (world.add_worker(), world.backup_everything());
    let newcomer = world.join(NodeRole::Relay);
    world.run(seconds(15));
    world.destroy(newcomer);
    world.restore_everything(&backup);
    world.set_online(worker, false);
    world.run(seconds(2));
    world.set_online(worker, true);
    world.run(seconds(5));
    world.start_new_history();
    world.wait_for("the new map", seconds(60), |world| {
        world.engine(worker).map().map().is_some_and(|map| map.about.history_start() > 0)
    });
}

#[test]
fn no_restore_of_everything_undoes_a_decision_that_the_operator_still_has() {
    for seed in 0..6 {
        let mut world = World::new(seed, Layout { relays: 9, ..Layout::default() });
        let (seized, mut backups) = (world.nodes(NodeRole::Relay)[0], vec![world.backup_everything()]);
        let newest = world.add_pass();
        for change in [world.revocation(1), world.setting(Setting::MailboxBytes(1 << 29))] {
            backups.push(world.backup_everything());
            world.insist(change);
        }
        world.insist(world.eviction(&[seized]));
        world.run(seconds(3));

        world.restore_everything(&backups[seed as usize % backups.len()]);
        world.start_new_history();
        let status = world.status();
        assert_eq!((&status.pass_epochs[..], status.policy.mailbox_bytes_max), (&[newest][..], 1 << 29));
        assert!(status.node(seized).is_none());
    }
}
