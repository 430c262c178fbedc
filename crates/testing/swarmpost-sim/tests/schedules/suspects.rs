//! Members whose disks may have gone back in time.

use swarmpost_directory::admin::Request;

use crate::*;

#[test]
fn a_send_waits_for_three_fsyncs() {
    let (mut world, mailbox, [a, _, c, d, e]) = swarm();
    each(&mut world, &[c, d, e], |world, node| world.hold_jobs(node, true));
    let item = world.item(100);
    let send = world.begin_send(a, &mailbox, std::slice::from_ref(&item));
    world.run(seconds(1));
    assert_eq!((world.replies(send), world.holders(item.id).len()), (&[][..], 2));
    world.hold_jobs(c, false);
    assert_eq!(world.finish_send(send), Sent::Saved);
}

#[test]
fn the_leaders_own_copy_counts_only_once_it_is_fsynced() {
    let (mut world, mailbox, [a, _, _, d, e]) = swarm();
    each(&mut world, &[a, d, e], |world, node| world.hold_jobs(node, true));
    let item = world.item(100);
    assert_ne!(world.send(a, &mailbox, &[item]), Sent::Saved);
    world.heal();
}

#[test]
fn a_member_with_an_old_or_empty_disk_does_not_help_elect_a_leader_that_lacks_saved_mail() {
    for is_wiped in [false, true] {
        let (mut world, mailbox, [a, b, c, d, e]) = swarm();
        let backup = world.backup(c);
        each(&mut world, &[d, e], World::kill);
        let saved = world.save_many(&mailbox, 1);
        each(&mut world, &[a, b], World::kill);
        world.power_cut(c);
        if is_wiped {
            world.wipe(c)
        } else {
            world.roll_back(c, &backup)
        }
        each(&mut world, &[c, d, e], World::start);
        assert_waits(&mut world, &mailbox, &[c, d, e]);

        world.start(b);
        assert_eq!(world.read(c, &mailbox).ids[1..2], saved);
        world.heal();
    }
}

/// The leader is cut off with `loyal` others. The rest save a message; then `turning` of them forget it and change sides.
fn turn_back_to_an_old_leader<const N: usize>(loyal: usize, turning: usize) {
    let (mut world, mailbox, members) = swarm::<N>();
    let (old_side, new_side) = members.split_at(1 + loyal);
    let (old_leader, (turncoats, steady)) = (members[0], new_side.split_at(turning));
    let backups: Vec<_> = turncoats.iter().map(|node| world.backup(*node)).collect();
    world.partition(old_side, new_side);
    world.wait_for("a new leader", seconds(2), |world| world.leader(SHARD) != Some(old_leader));
    let item = world.item(100);
    assert_eq!(world.send(steady[0], &mailbox, std::slice::from_ref(&item)), Sent::Saved);

    for (&node, backup) in turncoats.iter().zip(&backups) {
        world.power_cut(node);
        world.roll_back(node, backup);
    }
    world.partition(turncoats, steady);
    world.rejoin(turncoats, old_side);
    each(&mut world, turncoats, World::start);
    world.run(Duration::from_millis(600));
    assert!(
        world.copy(old_leader, SHARD).unwrap().leads_in_term.is_some(),
        "the schedule needs the old leader"
    );
    let rival = world.item(100);
    for _ in 0..2 {
        assert!(
            !world.fetch(old_leader, &mailbox, Cursor::default(), None).end,
            "a suspect confirmed a read"
        );
    }
    assert_ne!(world.send(old_leader, &mailbox, &[rival]), Sent::Saved, "the old leader counted a suspect");
    assert_waits(&mut world, &mailbox, old_side);
    world.heal();
    assert_eq!(world.read(old_leader, &mailbox).ids[1], item.id);
}

#[test]
fn catching_up_with_a_deposed_leader_does_not_make_a_suspect_current() {
    turn_back_to_an_old_leader::<5>(1, 1);
}

#[test]
fn an_unheard_old_leader_of_seven_cannot_count_two_rolled_back_members() {
    turn_back_to_an_old_leader::<7>(1, 2);
}

#[test]
fn current_members_earn_no_discount_beside_suspects() {
    turn_back_to_an_old_leader::<7>(2, 2);
}

#[test]
fn a_suspect_that_has_forgotten_leading_never_leads_that_term_again() {
    let delay = Duration::from_millis(10);
    let (mut world, _, [first, others @ ..]) =
        swarm_in::<5>(Layout { node_delay: delay..delay, ..Layout::default() });
    let backups = others.map(|node| world.backup(node));
    world.kill(first);
    world.wait_for("a leader", seconds(5), |world| world.leader(SHARD).is_some());
    let leader = world.leader(SHARD).unwrap();
    let term = world.copy(leader, SHARD).unwrap().leads_in_term;
    // Its first entry is still on the wire, so its voters' logs are no better than the one that it goes back to.
    each(&mut world, &others, World::kill);
    world.power_cut(leader);
    world.roll_back(leader, &backups[others.iter().position(|node| *node == leader).unwrap()]);
    world.run(seconds(1));
    each(&mut world, &others, World::start);
    world.wait_for("a leader", seconds(10), |world| world.leader(SHARD).is_some());
    let next_term = world.copy(world.leader(SHARD).unwrap(), SHARD).unwrap().leads_in_term;
    assert!(next_term > term, "one term was led twice");
    world.heal();
}

#[test]
fn votes_do_not_add_up_across_a_long_wait() {
    // Any member may turn out to be the candidate, so each takes each part.
    for (slow, cut) in (0..5).flat_map(|slow| (1..5).map(move |step| (slow, (slow + step) % 5))) {
        let (mut world, _, members) = swarm::<5>();
        let (slow, cut) = (members[slow], members[cut]);
        each(&mut world, &members, World::power_cut);
        world.partition(&members, &members);
        each(&mut world, &members, World::start);
        world.run(seconds(1));
        world.hold_jobs(slow, true);
        world.heal_network();
        world.run(seconds(2));
        world.partition(&[cut], &members);
        world.run(seconds(10));
        world.hold_jobs(slow, false);
        let elects = world.run_until(seconds(10), |world| world.leader(SHARD).is_some());
        assert!(!elects, "a vote from before the wait was counted");
        world.heal();
    }
}

/// All lose power, two of the three that hold a message lose it too, and `silent` others stay off.
fn recover_from_a_blackout<const N: usize>(silent: usize) {
    let (mut world, mailbox, members) = swarm::<N>();
    let (holders, rest) = members.split_at(N / 2 + 1);
    let backup = world.backup(holders[0]);
    each(&mut world, rest, World::kill);
    let saved = world.save_many(&mailbox, 1);
    each(&mut world, &members, World::power_cut);
    world.roll_back(holders[0], &backup);
    world.wipe(holders[1]);
    let (needed, _) = members.split_at(N - silent);
    each(&mut world, &needed[1..], World::start);
    assert_waits(&mut world, &mailbox, &needed[2..3]);

    world.start(needed[0]);
    let started = world.time();
    world.save_many(&mailbox, 1);
    assert!(world.time() - started < seconds(10));
    assert_eq!(world.read(holders[1], &mailbox).ids[1..2], saved);
    world.heal();
}

#[test]
fn a_blackout_with_two_bad_disks_heals_with_five_of_five_five_of_six_or_six_of_seven() {
    recover_from_a_blackout::<5>(0);
    recover_from_a_blackout::<6>(1);
    recover_from_a_blackout::<7>(1);
}

#[test]
fn after_a_blackout_a_member_that_never_returns_is_waited_for_until_it_is_declared_lost() {
    let (mut world, mailbox, members @ [a, .., e]) = swarm::<5>();
    each(&mut world, &members, World::power_cut);
    world.destroy(e);
    each(&mut world, &members, World::start);
    assert_waits(&mut world, &mailbox, &[a]);
    let health = world.copy(a, SHARD).unwrap().health;
    assert!(
        matches!(&health, CopyHealth::Waiting(why) if why.to_string().contains(&e.to_string())),
        "{health:?}"
    );

    world.admin(Request::DeclareLost(vec![e])).unwrap();
    world.save_many(&mailbox, 1);
    assert_eq!(world.read(a, &mailbox).ids.len(), 2);
}

#[test]
fn three_empty_disks_wait_for_the_operator_to_accept_the_loss() {
    let (mut world, mailbox, members @ [a, b, c, d, _]) = swarm();
    each(&mut world, &members, World::power_cut);
    each(&mut world, &[a, b, c], World::wipe);
    each(&mut world, &members, World::start);
    assert_waits(&mut world, &mailbox, &[a, d]);
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.heal();
}

#[test]
fn empty_nodes_never_start_a_shard_because_the_map_names_them() {
    let (mut world, mailbox, members) = swarm::<5>();
    each(&mut world, &members, World::wipe);
    each(&mut world, &members, World::start);
    assert_waits(&mut world, &mailbox, &members);
}

#[test]
fn without_the_directory_a_swarm_restarts_and_reboots_one_by_one_but_waits_after_a_power_cut() {
    let (mut world, mailbox, members) = swarm::<5>();
    let directory = world.nodes(swarmpost_map::NodeRole::Directory);
    each(&mut world, &directory, World::power_cut);
    for stop in [World::kill, World::stop_and_wait] {
        each(&mut world, &members, stop);
        each(&mut world, &members, World::start);
        world.save_many(&mailbox, 1);
        world.run(seconds(2));
    }
    for member in members {
        world.reboot_cleanly(member);
        world.wait_for("its seat", seconds(5), |world| is_current(world, member));
    }
    each(&mut world, &members, World::power_cut);
    each(&mut world, &members, World::start);
    world.start(directory[0]);
    assert_waits(&mut world, &mailbox, &members[..1]);
    let health = world.copy(members[0], SHARD).unwrap().health;
    assert!(
        matches!(&health, CopyHealth::Waiting(why) if why.to_string().contains("directory")),
        "{health:?}"
    );
    // Two of three elect no leader after a power cut, and need none for this.
    world.start(directory[1]);
    world.save_many(&mailbox, 1);
    world.heal();
}

#[test]
fn a_swarm_outlives_most_of_the_directory_once_the_operator_has_declared_that_lost() {
    let (mut world, mailbox, members) = swarm::<5>();
    let gone = world.nodes(swarmpost_map::NodeRole::Directory).split_off(1);
    each(&mut world, &gone, World::destroy);
    each(&mut world, &members, World::power_cut);
    each(&mut world, &members, World::start);
    assert_waits(&mut world, &mailbox, &members[..1]);
    world.order(swarmpost_directory::admin::Request::DeclareLost(gone));
    world.wait_for("a leader", seconds(20), |world| world.leader(SHARD).is_some());
    world.save_many(&mailbox, 1);
    assert_eq!(world.read(members[0], &mailbox).ids.len(), 2);
}

#[test]
fn signers_that_were_declared_lost_and_have_come_back_are_waited_for_again() {
    for is_first_cut_off in [false, true] {
        let (mut world, mailbox, members) = swarm::<5>();
        let directory = world.nodes(swarmpost_map::NodeRole::Directory);
        each(&mut world, &directory[1..], World::kill);
        each(&mut world, &members, World::power_cut);
        each(&mut world, &members, World::start);
        world.order(swarmpost_directory::admin::Request::DeclareLost(directory[1..].to_vec()));
        world.wait_for("a leader", seconds(20), |world| world.leader(SHARD).is_some());
        world.give_up_orders();
        world.run(seconds(5));
        each(&mut world, &directory[1..], World::start);
        world.run(seconds(5));

        // One member keeps what the signers told it before.
        let silent = if is_first_cut_off { &directory[..2] } else { &directory[1..] };
        each(&mut world, silent, World::kill);
        let leader = world.leader(SHARD).unwrap();
        let others = Vec::from_iter(members.into_iter().filter(|member| *member != leader));
        each(&mut world, &others, World::power_cut);
        each(&mut world, &others, World::start);
        assert_waits(&mut world, &mailbox, &[leader]);
    }
}
