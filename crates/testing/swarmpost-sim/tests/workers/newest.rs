//! What a returning worker sees first, and what stays in the swarm's order meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_client::Row;

use super::*;

pub(super) fn shown(world: &World, worker: Worker) -> BTreeSet<MessageId> {
    let id = |event: &Event| match event {
        Event::Shown { id, .. } | Event::Delivered { id, .. } => Some(*id),
        _ => None,
    };
    world.events(worker).iter().filter_map(id).collect()
}

/// A text that no codec makes smaller than a usual one.
pub(super) fn note(world: &mut World) -> Message {
    Message::text((0..200).map(|_| world.random().random_range('a'..='z')).collect::<String>())
}

fn write(world: &mut World, from: Worker, to: Worker, count: usize) -> Vec<MessageId> {
    let (to, notes): (_, Vec<_>) = (world.address(to), (0..count).map(|_| note(world)).collect());
    notes.into_iter().map(|note| world.queue(from, to, note)).collect()
}

fn post(world: &mut World, from: Worker, group: PublicKey, count: usize) -> Vec<MessageId> {
    let notes: Vec<_> = (0..count).map(|_| note(world)).collect();
    let post = |note| world.command(from, |tx| tx.entry(tx.post(&group, note, None)?)).unwrap().id;
    notes.into_iter().map(post).collect()
}

pub(super) fn groups(world: &mut World, admin: Worker, member: Worker, count: usize) -> Vec<PublicKey> {
    world.allow_groups();
    let people = [world.address(member)];
    let name = world.address(admin);
    world.command(member, |tx| tx.add_contact("admin", &name)).unwrap();
    let create = |number| {
        let group = world.command(admin, |tx| tx.create_group(&format!("team {number}"))).unwrap();
        world.command(admin, |tx| tx.add_members(&group, &people)).map(|()| group).unwrap()
    };
    let groups = (0..count).map(create).collect();
    world.sync(&[admin]);
    world.sync(&[admin, member]);
    groups
}

/// The times to the newest 50, the slowest live message and send, and all of the text over what its bytes need.
///
/// Each live message follows the last send. So with the all-clear they come sooner, and meet more of the groups' backlogs.
fn homecoming(seed: u64, profile: Profile, [texts, posts]: [usize; 2], is_all_clear: bool) -> [f64; 4] {
    let mut world = world(seed, 8, 10);
    world.force_all_clear(is_all_clear);
    let (alice, bob) = (world.add_worker(), writer(&mut world));
    let groups = groups(&mut world, bob, alice, 25);
    world.set_online(alice, false);
    world.set_profile(alice, profile);
    (0..8).for_each(|_| drop(file(&mut world, bob, alice, 100_000)));
    await_outbox(&mut world, bob, MINUTE);
    let own = write(&mut world, bob, alice, texts);
    let mut all: Vec<_> = groups.iter().flat_map(|group| post(&mut world, bob, *group, posts)).collect();
    all.extend(&own);
    await_outbox(&mut world, bob, 5 * MINUTE);

    let (start, before) = (world.time(), world.traffic(alice).down_bytes);
    let has =
        |world: &World, ids: &[MessageId]| shown(world, alice).is_superset(&ids.iter().copied().collect());
    world.set_online(alice, true);
    let newest = wait(&mut world, "the newest", MINUTE, |world| has(world, &own[texts - 50..]));
    assert!(delivered(&world, alice).iter().all(|id| !own[100..].contains(id)));
    let (mut live, mut send) = (Duration::ZERO, Duration::ZERO);
    for group in &groups[22..] {
        let ids = [write(&mut world, bob, alice, 1)[0], post(&mut world, bob, *group, 1)[0]];
        wait(&mut world, "live mail to be saved", MINUTE, |world| {
            ids.iter().all(|id| is_saved(world, bob, *id))
        });
        live = live.max(wait(&mut world, "live mail", MINUTE, |world| has(world, &ids)));
        let id = write(&mut world, alice, bob, 1)[0];
        send = send.max(wait(&mut world, "a send", MINUTE, |world| is_saved(world, alice, id)));
    }
    assert!(!has(&world, &own), "the live mail was to meet a backlog");
    wait(&mut world, "all of the text", 3 * MINUTE, |world| has(world, &all));
    let bytes = world.traffic(alice).down_bytes - before;
    println!("{:?} for {bytes} bytes", world.time() - start);
    let needed = (all.len() * 450 * 8) as f64 / (f64::from(profile.down_kbit) * 1000.0);
    [
        newest.as_secs_f64(),
        live.as_secs_f64(),
        send.as_secs_f64(),
        (world.time() - start).as_secs_f64() / needed,
    ]
}

#[test]
fn the_newest_and_live_mail_and_sends_pass_a_backlog_in_25_groups_on_a_satellite() {
    let runs = on_seeds(50..82, |seed| homecoming(seed, Profile::GEO, [2500, 20], false));
    let [newest, live, send, all] = [0, 1, 2, 3].map(|figure| runs.iter().map(move |run| run[figure]));
    assert_spread(newest, 2.8, &[(3.5, 4), (5.0, 0)]);
    assert_spread(live, 1.1, &[(2.0, 3), (4.2, 0)]);
    assert_spread(send, 2.95, &[(2.5, 15), (4.0, 6), (9.0, 0)]);
    assert_spread(all, 1.09, &[(1.4, 0)]);
}

#[test]
fn with_the_all_clear_sends_pass_that_backlog_sooner_and_live_mail_keeps_its_promise() {
    let runs = on_seeds(50..82, |seed| homecoming(seed, Profile::GEO, [2500, 20], true));
    let [newest, live, send, all] = [0, 1, 2, 3].map(|figure| runs.iter().map(move |run| run[figure]));
    assert_spread(newest, 2.8, &[(3.5, 4), (5.0, 0)]);
    assert_spread(live, 2.6, &[(3.5, 4), (4.2, 0)]);
    assert_spread(send, 2.1, &[(2.5, 15), (4.0, 6), (9.0, 0)]);
    assert_spread(all, 1.09, &[(1.4, 0)]);
}

#[test]
fn the_newest_and_live_mail_and_sends_pass_a_backlog_in_25_groups_on_2g() {
    let runs: Vec<_> = (55..60).map(|seed| homecoming(seed, Profile::EDGE, [800, 3], true)).collect();
    for (figure, (limit, worst)) in [(7.0, 10.0), (3.0, 6.0), (2.5, 5.0), (1.3, 1.5)].into_iter().enumerate()
    {
        assert_usually_within(runs.iter().map(|run| run[figure]), limit, worst);
    }
}

#[test]
fn through_crashes_cuts_and_more_mail_all_is_shown_once_and_stored_in_order() {
    (60..76).for_each(rough_homecoming);
}

fn rough_homecoming(seed: u64) {
    let mut world = world(seed, 8, 5);
    let (alice, bob) = (world.add_worker(), writer(&mut world));
    let group = groups(&mut world, bob, alice, 1)[0];
    world.set_online(alice, false);
    world.set_profile(alice, Profile::EDGE);
    let (mut own, mut posts) = (write(&mut world, bob, alice, 400), post(&mut world, bob, group, 100));
    let mut files = Vec::new();
    await_outbox(&mut world, bob, MINUTE);
    world.set_online(alice, true);
    for _ in 0..14 {
        let (pause, count) =
            (world.random().random_range(SECOND..4 * SECOND), world.random().random_range(0..90));
        world.run(pause);
        match world.random().random_range(0..8) {
            0 => world.crash_worker(alice),
            1 => world.cut_links(alice),
            2 => world.set_receive(alice, Receive::Poll(3 * SECOND)),
            3 => files.push(file(&mut world, bob, alice, 20_000).0),
            4 => {
                // A removal changes the group's keys.
                let other = [swarmpost_client::Identity::generate(world.random()).address()];
                world.command(bob, |tx| tx.add_members(&group, &other)).unwrap();
                world.sync(&[bob]);
                world.command(bob, |tx| tx.remove_members(&group, &other)).unwrap();
            }
            away => {
                world.set_online(alice, away == 5);
                own.extend(write(&mut world, bob, alice, count));
                posts.extend(post(&mut world, bob, group, count / 3));
                await_outbox(&mut world, bob, MINUTE);
                world.set_online(alice, true);
            }
        }
    }
    let count = own.len() + posts.len() + files.len();
    wait(&mut world, "everything", 3 * MINUTE, |world| delivered(world, alice).len() == count);

    let (mut rows, mut cursors) = (BTreeMap::<MessageId, Row>::new(), BTreeMap::new());
    for event in world.events(alice) {
        match event {
            Event::Shown { id, row, .. } | Event::Delivered { id, row, .. } => {
                assert_eq!(rows.entry(*id).or_insert(*row), row, "seed {seed}");
            }
            Event::Page(page) => {
                assert_eq!(cursors.insert(page.mailbox, page.next).unwrap_or(0), page.cursor)
            }
            Event::Gap { .. } if files.is_empty() => panic!("seed {seed}: {event:?}"),
            _ => {}
        }
    }
    assert!(world.events(alice).iter().any(|event| matches!(event, Event::Shown { .. })));
    for (conversation, sent) in [(world.address(bob).0, own), (group, posts)] {
        assert!(delivered(&world, alice).iter().filter(|id| sent.contains(id)).eq(&sent), "seed {seed}");
        assert!(sent.iter().map(|id| rows[id]).is_sorted(), "seed {seed}");
        let history = world.look(alice, |tx| tx.history(&conversation, None, u32::MAX));
        assert!(
            history.iter().filter(|entry| entry.parts == 0).map(|entry| &entry.id).eq(&sent),
            "seed {seed}"
        );
    }
}

/// A short backlog can join up with the pages ahead before the swarm says that the last of those is lost.
#[test]
fn a_fetch_succeeds_though_the_swarm_lost_the_end_of_what_was_shown() {
    for seed in 90..98 {
        let mut world = world(seed, 8, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
        world.set_online(alice, false);
        let to = world.address(alice);
        let write = |world: &mut World, count| {
            let sent = Vec::from_iter((0..count).map(|_| world.queue(bob, to, Message::text("short"))));
            await_outbox(world, bob, MINUTE);
            sent
        };
        let mut sent = write(&mut world, 101);
        let backups = world.back_up_swarms();
        sent.extend(write(&mut world, 2));
        world.set_online(alice, true);
        wait(&mut world, "the newest", MINUTE, |world| shown(world, alice).contains(&sent[102]));
        world.set_online(alice, false);
        // Otherwise he would send them again.
        world.command(bob, |tx| tx.delete_conversation(&to.0)).unwrap();
        // The ledger knows of no restore, so it would take the numbers that are used again for a fault.
        world.allow_groups();
        world.restore_swarms(&backups);
        sent.extend(write(&mut world, 2));
        world.set_online(alice, true);
        world.with_engine(alice, |engine, now| engine.fetch(now.moment));
        wait(&mut world, "the end", MINUTE, |world| world.engine(alice).is_fetched().unwrap());
        assert_eq!((delivered(&world, alice), world.look(alice, |tx| tx.summary()).losses), (sent, 1));
    }
}

#[test]
fn what_was_shown_from_a_history_that_a_restore_undid_is_delivered_between_what_survived_and_what_is_new() {
    for (seed, is_healed) in (80..84).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = world(seed, 8, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::EDGE), writer(&mut world));
        world.set_online(alice, false);
        let mut sent = write(&mut world, bob, alice, 400);
        await_outbox(&mut world, bob, MINUTE);
        let backups = world.back_up_swarms();
        sent.extend(write(&mut world, bob, alice, 20));
        await_outbox(&mut world, bob, MINUTE);
        world.set_online(alice, true);
        wait(&mut world, "the newest", MINUTE, |world| shown(world, alice).contains(&sent[419]));
        world.set_online(alice, false);
        if is_healed {
            // The ledger knows of no restore, so it would expect his mail in its first place.
            world.allow_groups();
        } else {
            world.set_online(bob, false);
        }
        world.run(5 * SECOND);
        world.restore_swarms(&backups);
        let carol = writer(&mut world);
        let later = write(&mut world, carol, alice, 30);
        await_outbox(&mut world, carol, 2 * MINUTE);
        world.set_online(alice, true);
        wait(&mut world, "everything", 3 * MINUTE, |world| delivered(world, alice).len() == 450);
        let in_order = [sent, later].concat();
        let by_row = world.look(alice, |tx| tx.new_messages(500)).into_iter().map(|entry| entry.id).collect();
        assert_eq!([delivered(&world, alice), by_row], [in_order.clone(), in_order]);
        assert_eq!(world.look(alice, |tx| tx.summary()).losses, 1);
    }
}

/// Carol writes offline, so no clock tells her later mail from that which was in the backup.
#[test]
fn mail_that_was_written_before_a_restore_and_saved_after_it_follows_what_was_shown() {
    for (seed, restarts) in [(84, 0), (85, 1), (86, 2)] {
        let mut world = world(seed, 8, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::EDGE), writer(&mut world));
        let carol = writer(&mut world);
        world.set_online(alice, false);
        let mut sent = Vec::new();
        // Each such start begins an epoch, which loses nothing, and of which Alice's map is ignorant.
        let mut save = |world: &mut World, from, count| {
            sent.extend(write(world, from, alice, count));
            await_outbox(world, from, 2 * MINUTE);
        };
        save(&mut world, bob, 200);
        for _ in 0..restarts {
            let backups = world.back_up_swarms();
            world.restore_swarms(&backups);
            save(&mut world, carol, 100);
        }
        save(&mut world, carol, 100);
        let backups = world.back_up_swarms();
        // The ledger knows of no restore, and would wait for all of these.
        world.allow_groups();
        let to = world.address(alice).0;
        let mut lost = post(&mut world, bob, to, 150);
        await_outbox(&mut world, bob, MINUTE);
        [bob, carol].into_iter().for_each(|writer| world.set_online(writer, false));
        let later = write(&mut world, carol, alice, 30);
        world.run(MINUTE);
        world.set_online(alice, true);
        wait(&mut world, "the newest", MINUTE, |world| shown(world, alice).contains(&lost[149]));
        world.set_online(alice, false);
        assert!(delivered(&world, alice).len() < 200);
        world.run(5 * SECOND);
        world.restore_swarms(&backups);
        world.set_online(carol, true);
        await_outbox(&mut world, carol, 2 * MINUTE);
        let seen = shown(&world, alice);
        lost.retain(|id| seen.contains(id));
        let in_order = [sent, lost, later].concat();
        world.set_online(alice, true);
        wait(&mut world, "everything", 3 * MINUTE, |world| delivered(world, alice).len() == in_order.len());
        let rows = world.look(alice, |tx| tx.new_messages(900));
        assert!(delivered(&world, alice) == in_order, "seed {seed}");
        assert!(rows.into_iter().map(|entry| entry.id).eq(in_order), "seed {seed}");
    }
}

/// A member who is put out of a group while its newest posts are ahead of the rest. Returns them, after its admin.
fn removed_in_mid_catch_up(world: &mut World) -> ([Worker; 2], PublicKey, Vec<MessageId>) {
    let (admin, member) = (writer(world), worker_on(world, Profile::EDGE));
    let group = groups(world, admin, member, 1)[0];
    world.set_online(member, false);
    let posts = post(world, admin, group, 300);
    world.sync(&[admin]);
    world.set_online(member, true);
    wait(world, "the newest", MINUTE, |world| shown(world, member).contains(&posts[299]));
    world.set_online(member, false);
    assert!(shown(world, member).len() < 200);
    let people = [world.address(member)];
    world.command(admin, |tx| tx.remove_members(&group, &people)).unwrap();
    world.sync(&[admin]);
    world.sync(&[member]);
    ([admin, member], group, posts)
}

#[test]
fn a_member_who_is_added_again_gets_a_catch_up_that_was_cut_in_order() {
    let mut world = world(85, 8, 5);
    let ([admin, member], group, mut posts) = removed_in_mid_catch_up(&mut world);
    let people = [world.address(member)];
    posts.extend(post(&mut world, admin, group, 3));
    world.sync(&[admin]);
    world.command(admin, |tx| tx.add_members(&group, &people)).unwrap();
    world.sync(&[admin]);
    world.sync(&[member]);
    let entries = world.look(member, |tx| tx.new_messages(500));
    assert!(delivered(&world, member) == posts, "they were not delivered in order");
    assert!(entries.is_sorted_by_key(|entry| entry.row) && entries.iter().map(|entry| entry.id).eq(posts));
}

#[test]
fn what_a_removed_member_was_shown_is_delivered_once_the_posts_before_it_have_expired() {
    let mut world = world(86, 8, 5);
    let ([_, member], group, posts) = removed_in_mid_catch_up(&mut world);
    let newest = world.look(member, |tx| tx.history(&group, None, 1)).remove(0);
    assert!(newest.id == posts[299] && !world.look(member, |tx| tx.is_ahead_of_backlog(newest.row)));
    world.set_online(member, false);
    world.run(2 * MINUTE);
    world.leap(Duration::from_hours(15 * 24));
    world.run(2 * MINUTE);
    world.crash_worker(member);
    world.sync(&[member]);
    let (shown, delivered) = (shown(&world, member), delivered(&world, member));
    assert!(posts.into_iter().filter(|id| shown.contains(id)).eq(delivered));
}

/// The onions of a duty that were answered after the first `skip` events: where among them, and for which mailbox.
fn answered(world: &World, worker: Worker, skip: usize, wanted: Duty) -> Vec<(usize, MailboxId)> {
    let path = |(place, event): (usize, &Event)| match event {
        Event::Path { mailbox, duty, .. } if *duty == wanted => Some((place, *mailbox)),
        _ => None,
    };
    world.events(worker).iter().enumerate().skip(skip).filter_map(path).collect()
}

fn lossless(profile: Profile) -> Profile {
    Profile { loss: 0.0, ..profile }
}

#[test]
fn each_mailbox_costs_one_onion_whatever_its_backlog_and_leases_wait_for_all() {
    let mut world = world(100, 8, 5);
    let (alice, bob) = (world.add_worker(), writer(&mut world));
    let groups = groups(&mut world, bob, alice, 6);
    world.run(MINUTE);
    world.set_online(alice, false);
    world.set_profile(alice, lossless(Profile::GEO));
    let mut all = write(&mut world, bob, alice, 1000);
    all.extend(groups.iter().flat_map(|group| post(&mut world, bob, *group, 20)));
    await_outbox(&mut world, bob, 5 * MINUTE);
    let (later, skip) = (world.wall() + Duration::from_hours(8 * 24), world.events(alice).len());
    world.set_device_clock(alice, later);
    world.crash_worker(alice);
    world.set_online(alice, true);
    world.run(MINUTE);

    assert_eq!(BTreeSet::from_iter(delivered(&world, alice)), BTreeSet::from_iter(all));
    let (reads, own) = (answered(&world, alice, skip, Duty::Read), world.address(alice).mailbox());
    let of_own = reads.iter().filter(|(_, mailbox)| *mailbox == own).count();
    assert_eq!((reads.len(), of_own), (6 + 1, 1));
    let last =
        world.events(alice).iter().rposition(|event| matches!(event, Event::Delivered { .. })).unwrap();
    let leases = answered(&world, alice, skip, Duty::Send);
    assert_eq!(leases.iter().filter(|(place, _)| *place > last).count(), 6, "{leases:?}");
    assert!(world.look(alice, |tx| tx.summary()).last_sync >= Some(later));
}

#[test]
fn the_newest_come_first_though_more_mail_pushes_them_back_while_the_worker_dials() {
    let mut world = world(101, 8, 5);
    let (alice, bob) = (worker_on(&mut world, lossless(Profile::EDGE)), writer(&mut world));
    world.set_online(alice, false);
    let sent = write(&mut world, bob, alice, 600 + 8);
    await_outbox(&mut world, bob, MINUTE);
    world.set_online(alice, true);
    let newest = BTreeSet::from_iter(sent[550..].iter().copied());
    wait(&mut world, "the newest", MINUTE, |world| shown(world, alice).is_superset(&newest));
    assert!(shown(&world, alice).len() < 70);
}

#[test]
fn a_file_that_is_asked_for_passes_the_backlog_and_small_files_pass_large_ones() {
    let mut world = world(102, 8, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
    world.set_online(alice, false);
    let mut files = |count, bytes| {
        let ids = Vec::from_iter((0..count).map(|_| file(&mut world, bob, alice, bytes).0));
        await_outbox(&mut world, bob, MINUTE);
        ids
    };
    let (large, small) = (files(8, 100_000), files(20, 10_000));
    write(&mut world, bob, alice, 1500);
    await_outbox(&mut world, bob, MINUTE);
    let opened = file(&mut world, bob, alice, 60_000).0;
    await_outbox(&mut world, bob, MINUTE);
    world.set_online(alice, true);
    world.run(5 * SECOND);
    let conversation = world.address(bob).0;
    let row = world.look(alice, |tx| tx.history(&conversation, None, 1))[0].row;
    world.command(alice, |tx| tx.request_attachment(row)).unwrap();
    let is_here =
        |world: &World| world.engine(alice).store().read(world.wall(), |tx| tx.content(row)).is_ok();
    // Two round trips, the queue, and a second for its bytes.
    wait(&mut world, "the file", 4 * SECOND, is_here);
    assert!(!delivered(&world, alice).contains(&opened), "it was to meet a backlog");
    wait(&mut world, "everything", MINUTE, |world| delivered(world, alice).len() == 1529);
    let order = delivered(&world, alice);
    let last = |ids: &[MessageId]| order.iter().rposition(|id| ids.contains(id));
    assert!(last(&small) < last(&large[..2]));
}

#[test]
fn files_fill_a_fast_link_however_small_they_are() {
    let town = Profile { rtt: SECOND / 20, up_kbit: 10_000, down_kbit: 50_000, loss: 0.0 };
    for (profile, count, bytes) in [(town, 300, 200_000), (Profile::GEO, 200, 9000)] {
        let mut world = world(103, 8, 5);
        let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
        world.set_online(alice, false);
        (0..count).for_each(|_| drop(file(&mut world, bob, alice, bytes)));
        await_outbox(&mut world, bob, 10 * MINUTE);
        world.set_online(alice, true);
        let took = wait(&mut world, "the files", MINUTE, |world| delivered(world, alice).len() == count);
        let floor = (count * bytes * 8) as f64 / (1000.0 * f64::from(profile.down_kbit))
            + 2.0 * profile.rtt.as_secs_f64()
            + 0.5;
        assert!(took.as_secs_f64() < 1.25 * floor, "{took:?} for {floor}");
    }
}
