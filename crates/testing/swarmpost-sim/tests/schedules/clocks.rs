//! Clocks that disagree, and must not shorten a message's life.

use crate::*;

const DAY: Duration = Duration::from_hours(24);

#[test]
fn no_hardware_clock_ages_mail_by_a_suspension_that_never_was() {
    let (mut world, mailbox, members @ [a, ..]) = swarm::<5>();
    world.leap(DAY);
    world.run(seconds(10));
    each(&mut world, &members, |world, node| world.oversleep(node, 30 * DAY));
    world.run(seconds(30));
    assert_eq!(world.read(a, &mailbox).ids.len(), 1);
}

#[test]
fn a_new_leader_does_not_count_the_time_for_which_it_ran_before_the_mail_came() {
    let (mut world, mailbox, [a, ..]) = swarm::<5>();
    world.wait_for("expiry", seconds(60), |world| {
        world.leap(5 * DAY);
        world.run(seconds(5));
        world.read(a, &mailbox).expired == 1
    });
    // An empty shard logs no time, so a member that restarts knows of none.
    world.leap(20 * DAY);
    world.run(seconds(10));
    let first = world.leader(SHARD).expect("it is settled");
    world.kill(first);
    world.start(first);
    world.run(seconds(3));
    world.wait_for("its return to the lead", seconds(60), |world| world.leader(SHARD) == Some(first));
    let ids = world.save_many(&mailbox, 1);
    world.run(seconds(150));
    world.kill(first);
    world.run(seconds(150));
    let second = world.leader(SHARD).expect("four are left");
    assert_eq!(world.read(second, &mailbox).ids, ids);
}

#[test]
fn time_without_a_quorum_does_not_count_against_mail_at_a_member_that_stayed_on() {
    let policy = swarmpost_map::Policy { retention: seconds(60), ..Default::default() };
    let (mut world, mailbox, [on, off @ ..]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    world.run(seconds(2));
    each(&mut world, &off, World::kill);
    world.run(seconds(90));
    each(&mut world, &off, World::start);
    world.run(seconds(15));
    assert_eq!(world.read(on, &mailbox).ids.len(), 1);
    world.run(seconds(60));
    assert_eq!(world.read(on, &mailbox).ids, []);
}

#[test]
fn time_for_which_full_disks_keep_mail_from_its_reader_does_not_count_against_it() {
    let policy = swarmpost_map::Policy { retention: seconds(60), ..Default::default() };
    let (mut world, mailbox, [leader, sound, dead, full @ ..]) =
        swarm_in::<5>(Layout { policy, ..Layout::default() });
    each(&mut world, &full, |world, node| world.set_free_space(node, Some(0)));
    let items = [(); 9].map(|()| world.item(3000));
    items[..8].iter().for_each(|item| world.save(&mailbox, item));
    world.run(seconds(2));
    world.set_paused(dead, true);
    world.begin_send(leader, &mailbox, &items[8..]);
    world.run(seconds(1));
    world.kill(dead);
    for node in [sound, leader] {
        world.kill(node);
        world.start(node);
        world.run(seconds(3));
    }
    world.run(seconds(90));
    each(&mut world, &full, |world, node| world.set_free_space(node, None));
    world.run(seconds(15));
    assert!(world.read(sound, &mailbox).ids.contains(&items[0].id));
}

#[test]
fn mail_expires_under_a_leader_whose_first_send_came_with_its_last_vote() {
    (0..6).for_each(elect_amid_sends);
}

/// Who wins, and in which turn, depends on when the third member returns.
fn elect_amid_sends(phase: u32) {
    let policy = swarmpost_map::Policy { retention: seconds(20), ..Default::default() };
    let (mut world, mailbox, [off @ .., a, b]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    // The one that returns is behind, so one that stayed on wins.
    world.kill(off[1]);
    world.save_many(&mailbox, 1);
    world.run(seconds(1));
    each(&mut world, &off, World::kill);
    world.run(seconds(8) + Duration::from_millis(90) * phase);
    // It connects first, which paused nodes cannot do.
    world.filter_frames(|_, _, frame| !matches!(frame, swarmpost_wire::peer::PeerFrame::Replica(_)));
    world.start(off[1]);
    world.run(seconds(2));
    world.heal_network();
    // The three take turns, so that each finds its votes and a send in one batch.
    let running = [a, b, off[1]];
    each(&mut world, &running, |world, node| world.set_paused(node, true));
    for node in running.into_iter().cycle().take(120) {
        let item = world.item(100);
        world.begin_send(node, &mailbox, &[item]);
        world.run(Duration::from_millis(15));
        world.set_paused(node, false);
        world.run(Duration::from_millis(5));
        world.set_paused(node, true);
    }
    each(&mut world, &running, |world, node| world.set_paused(node, false));
    world.save_many(&mailbox, 1);
    world.run(seconds(40));
    assert_eq!(world.read(a, &mailbox).ids, []);
}

#[test]
fn time_for_which_most_members_are_paused_does_not_count_against_mail() {
    for paused in [0..3, 2..5, 0..5] {
        let policy = swarmpost_map::Policy { retention: seconds(60), ..Default::default() };
        let (mut world, mailbox, members) = swarm_in::<5>(Layout { policy, ..Layout::default() });
        world.run(seconds(2));
        each(&mut world, &members[paused.clone()], |world, node| world.set_paused(node, true));
        world.run(seconds(90));
        each(&mut world, &members[paused], |world, node| world.set_paused(node, false));
        world.run(seconds(30));
        assert_eq!(world.read(members[0], &mailbox).ids.len(), 1, "the pause has counted");
        world.run(seconds(35));
        assert_eq!(world.read(members[0], &mailbox).ids, []);
    }
}
