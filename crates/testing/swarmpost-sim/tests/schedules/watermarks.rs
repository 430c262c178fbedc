//! Telling a process that died from a disk that went back in time.

use crate::*;

#[test]
fn a_killed_process_counts_again_at_once() {
    let (mut world, mailbox, members @ [a, b, c, _, _]) = swarm();
    each(&mut world, &members, World::kill);
    each(&mut world, &[a, b, c], World::start);
    let started = world.time();
    world.save_many(&mailbox, 1);
    assert!(world.time() - started < seconds(2));
}

#[test]
fn an_old_disk_is_noticed_without_a_reboot_and_on_every_later_start() {
    for reboots in [false, true] {
        let (mut world, mailbox, [a, b, c, d, e]) = swarm();
        let backup = world.backup(c);
        each(&mut world, &[d, e], World::kill);
        world.save_many(&mailbox, 1);
        each(&mut world, &[a, b], World::kill);
        if reboots {
            world.power_cut(c);
        }
        world.roll_back(c, &backup);
        each(&mut world, &[c, d, e], World::start);
        assert_waits(&mut world, &mailbox, &[c]);
        world.kill(c);
        world.start(c);
        assert_waits(&mut world, &mailbox, &[c]);
        world.heal();
    }
}

#[test]
fn a_failed_fsync_makes_the_member_a_suspect_even_across_a_restart() {
    let (mut world, mailbox, [a, _, c, d, e]) = swarm();
    each(&mut world, &[d, e], World::kill);
    world.fail_syncs(c, 1);
    assert_waits(&mut world, &mailbox, &[a]);
    world.kill(c);
    world.start(c);
    assert_waits(&mut world, &mailbox, &[a]);
    world.start(d);
    world.wait_for("the member to be cleared", seconds(10), |world| is_current(world, c));
    world.heal();
}

#[test]
fn damage_to_the_last_batch_makes_the_member_a_suspect() {
    lose_the_last_batch(World::damage);
}

#[test]
fn an_unreadable_last_batch_makes_the_member_a_suspect_and_is_refilled() {
    lose_the_last_batch(World::break_sector);
}

fn lose_the_last_batch(harm: fn(&mut World, NodeId, &[u8]) -> bool) {
    let (mut world, mailbox, [a, b, c, d, e]) = swarm();
    each(&mut world, &[d, e], World::kill);
    let item = world.item(100);
    world.save(&mailbox, &item);
    each(&mut world, &[a, b, c], World::kill);
    assert!(harm(&mut world, c, &item.body));
    each(&mut world, &[c, d, e], World::start);
    assert_waits(&mut world, &mailbox, &[c, d]);
    world.heal();
}

#[test]
fn a_start_fsyncs_what_the_last_process_only_wrote() {
    let (mut world, mailbox, [a, _, c, d, e]) = swarm();
    each(&mut world, &[d, e], World::kill);
    world.hold_jobs(c, true);
    let item = world.item(100);
    let send = world.begin_send(a, &mailbox, std::slice::from_ref(&item));
    world.run(Duration::from_millis(200));
    // The leader must meet the new process before it misses the old one, or it rightly answers "unknown" at once.
    world.delay(c, a, Duration::from_millis(50));
    world.kill(c);
    world.hold_jobs(c, false);
    assert!(!world.holders(item.id).contains(&c));
    world.start(c);
    assert_eq!(world.finish_send(send), Sent::Saved);
    assert!(world.holders(item.id).contains(&c));
}

#[test]
fn a_start_vouches_for_nothing_while_its_fsync_is_held_up() {
    let (mut world, mailbox, [a, _, c, d, e]) = swarm();
    each(&mut world, &[d, e], World::kill);
    world.hold_jobs(c, true);
    let item = world.item(100);
    world.begin_send(a, &mailbox, std::slice::from_ref(&item));
    world.run(Duration::from_millis(200));
    world.kill(c);
    assert!(!world.holders(item.id).contains(&c));
    let is_committed =
        |world: &mut World| world.fetch(a, &mailbox, Cursor::default(), None).ids.contains(&item.id);
    world.start(c);
    world.run(Duration::from_millis(500));
    let is_honest = !is_committed(&mut world) || world.holders(item.id).contains(&c);
    assert!(is_honest, "the new process vouched for what it had not fsynced");
    world.hold_jobs(c, false);
    world.wait_for("the commit", seconds(1), is_committed);
    assert!(world.holders(item.id).contains(&c));
}

#[test]
fn the_scrub_repairs_damage_that_nobody_reads() {
    let (mut world, mailbox, [_, b, ..]) = swarm::<5>();
    let item = world.item(100);
    world.save(&mailbox, &item);
    world.run(seconds(5));
    assert!(world.damage(b, &item.body));
    assert!(!world.holders(item.id).contains(&b));
    world.leap(Duration::from_hours(7 * 24));
    world.wait_for("the repair", seconds(60), |world| {
        world.run(seconds(1));
        world.holders(item.id).contains(&b)
    });
}
