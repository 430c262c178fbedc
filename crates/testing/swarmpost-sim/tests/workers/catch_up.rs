//! Coming back to a backlog.

use swarmpost_client::Tx;
use swarmpost_map::NodeRole;
use swarmpost_wire::link::Priority;

use super::*;

/// The stored size of [`text`], with its ID.
const TEXT_BYTES: u64 = 384 + 20;

fn backlog(world: &mut World, to: Worker, texts: usize, photos: usize) -> Vec<MessageId> {
    let from = writer(world);
    let mut ids: Vec<_> = (0..photos).map(|_| file(world, from, to, 200_000).0).collect();
    ids.extend((0..texts).map(|_| text(world, from, to)));
    await_outbox(world, from, 5 * MINUTE);
    ids
}

fn sorted(mut ids: Vec<MessageId>) -> Vec<MessageId> {
    ids.sort();
    ids
}

#[test]
fn w2_a_restored_key_killed_again_and_again_gets_each_message_once() {
    (2..7).for_each(|seed| _ = mailboxes_fetched_between_kills(seed));
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_a_restored_key_killed_again_and_again_spends_one_mailbox_of_bytes() {
    assert_always_within((2..22).map(mailboxes_fetched_between_kills), 1.25);
}

#[test]
fn a_restored_key_killed_again_and_again_spends_no_more_than_it_did() {
    assert_spread(on_seeds(2..34, mailboxes_fetched_between_kills), 1.345, &[(1.40, 6), (1.65, 0)]);
}

fn mailboxes_fetched_between_kills(seed: u64) -> f64 {
    let mut world = world(seed, 6, 5);
    let lost = writer(&mut world);
    let sent = backlog(&mut world, lost, 2000, 10);
    let restored = world.add_worker_as(world.engine(lost).store().identity().clone());
    world.set_profile(restored, Profile::GEO);
    let mut kills = 0;
    while delivered(&world, restored).len() < sent.len() {
        let life = world.random().random_range(4 * SECOND..9 * SECOND);
        world.run(life);
        world.crash_worker(restored);
        kills += 1;
        assert!(kills < 30, "no progress");
    }
    assert_eq!(sorted(delivered(&world, restored)), sorted(sent));
    // Headers and lost packets take 5.5%, and each kill repeats what was in flight and half a part.
    assert!(kills >= 6);
    world.traffic(restored).down_bytes as f64 / (2000 * TEXT_BYTES + 10 * 200_000) as f64
}

#[test]
fn w8_a_long_backlog_survives_a_cut_every_minute_and_a_new_send_does_not_wait_for_it() {
    let mut world = world(8, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::EDGE), writer(&mut world));
    world.set_online(alice, false);
    let sent = backlog(&mut world, alice, 10_000, 0);
    world.set_online(alice, true);
    // The link needs 290 s for it.
    for _ in 0..6 {
        world.run(30 * SECOND);
        let id = text(&mut world, alice, bob);
        let took = wait(&mut world, "a send", 4 * SECOND, |world| is_saved(world, alice, id));
        world.run(30 * SECOND - took);
        world.cut_links(alice);
    }
    assert_eq!(delivered(&world, alice), sent);
    // The client holds one page at a time, so its memory does not grow with the backlog.
    let pages = world
        .events(alice)
        .iter()
        .filter_map(|event| if let Event::Page(page) = event { Some(page) } else { None });
    let sizes: Vec<_> = pages.map(|page| page.messages.len()).collect();
    assert!(sizes.iter().all(|&size| size < 100) && sizes.iter().sum::<usize>() == sent.len());
}

#[test]
fn text_comes_first_and_the_link_stays_full_while_a_member_and_a_middle_die() {
    let runs: Vec<_> = (30..37).map(text_and_photos_through_three_deaths).collect();
    assert_usually_within(runs.iter().map(|run| run.0), 6 * SECOND, SECOND * 15 / 2);
    assert_usually_within(runs.iter().map(|run| run.1), 1.15, 1.15);
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_five_hundred_texts_always_come_in_six_seconds_on_a_satellite() {
    assert_always_within((30..70).map(|seed| text_and_photos_through_three_deaths(seed).0), 6 * SECOND);
}

#[test]
fn five_hundred_texts_take_no_longer_than_they_did_on_a_satellite() {
    assert_spread(
        on_seeds(30..70, |seed| text_and_photos_through_three_deaths(seed).0.as_secs_f64()),
        5.8,
        &[(6.5, 1), (7.5, 0)],
    );
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_five_hundred_texts_always_come_in_six_and_a_half_seconds_on_a_satellite() {
    let batch = |first: u64| on_seeds(first..first + 20, |seed| text_and_photos_through_three_deaths(seed).0);
    assert_always_within((30..330).step_by(20).flat_map(batch), SECOND * 13 / 2);
}

/// How long the text took, and how many times the floor all of it did.
fn text_and_photos_through_three_deaths(seed: u64) -> (Duration, f64) {
    let mut world = world(seed, 9, 5);
    let alice = worker_on(&mut world, Profile::GEO);
    world.set_online(alice, false);
    let sent = backlog(&mut world, alice, 500, 40);
    let start = world.time();
    world.set_online(alice, true);
    let text_took = wait(&mut world, "the text", MINUTE, |world| delivered(world, alice).len() >= 500);
    assert_eq!(delivered(&world, alice)[..500], sent[40..]);
    for hop in [2, 1, 2] {
        world.run(25 * SECOND);
        let hops = world
            .events(alice)
            .iter()
            .filter_map(|event| if let Event::Path { hops, .. } = event { Some(hops) } else { None });
        let victim = hops.rev().nth(2).unwrap()[hop];
        world.power_cut(victim);
    }
    wait(&mut world, "the photos", 2 * MINUTE, |world| delivered(world, alice).len() == sent.len());
    let floor = (40 * 200_000 + 500 * 200) as f64 / 64_000.0 + 1.8;
    (text_took, (world.time() - start).as_secs_f64() / floor)
}

#[test]
fn a_guard_that_loses_power_in_mid_download_costs_a_few_round_trips() {
    let waits = on_seeds(34..66, |seed| wait_for_mail_after_a_guard_dies(seed).as_secs_f64());
    assert_spread(waits, 2.3, &[(3.0, 5), (4.5, 0)]);
}

fn wait_for_mail_after_a_guard_dies(seed: u64) -> Duration {
    let mut world = world(seed, 8, 5);
    let alice = worker_on(&mut world, Profile::GEO);
    world.set_online(alice, false);
    let sent = backlog(&mut world, alice, 2000, 0);
    world.set_online(alice, true);
    world.run(5 * SECOND);
    let guard = world.engine(alice).link().unwrap().guard;
    world.power_cut(guard);
    world.run(SECOND);
    let before = delivered(&world, alice).len();
    let took = wait(&mut world, "more mail", MINUTE, |world| delivered(world, alice).len() > before);
    wait(&mut world, "the rest", 15 * SECOND, |world| delivered(world, alice) == sent);
    took
}

#[test]
fn a_slow_download_is_never_taken_for_a_lost_one() {
    assert_spread(on_seeds(31..63, share_of_a_slow_download), 1.208, &[(1.22, 10), (1.27, 0)]);
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_a_slow_download_always_takes_under_122_percent_of_its_bytes() {
    assert_always_within((31..231).map(share_of_a_slow_download), 1.22);
}

fn share_of_a_slow_download(seed: u64) -> f64 {
    let mut world = world(seed, 6, 5);
    let alice = worker_on(&mut world, Profile::AWFUL);
    world.set_online(alice, false);
    let sent = backlog(&mut world, alice, 300, 5);
    let before = world.traffic(alice).down_bytes;
    world.set_online(alice, true);
    wait(&mut world, "all of it", 6 * MINUTE, |world| delivered(world, alice).len() == sent.len());
    // Headers and lost packets take 16%.
    (world.traffic(alice).down_bytes - before) as f64 / (300 * TEXT_BYTES + 5 * 200_000) as f64
}

fn photo_whose_first_read_is_lost(world: &mut World, from: Worker, to: Worker) -> MessageId {
    let mut is_first = true;
    world.filter_onions(to, move |_, onion| {
        !(onion.priority == Priority::Part && std::mem::take(&mut is_first))
    });
    file(world, from, to, 20_000).0
}

#[test]
fn a_lost_read_is_tried_again_though_other_mail_never_lets_the_link_fall_quiet() {
    for profile in [Profile::MOBILE, Profile::GEO] {
        let mut world = world(34, 6, 5);
        let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
        let photo = photo_whose_first_read_is_lost(&mut world, bob, alice);
        let address = world.address(alice);
        for _ in 0..40 {
            world.queue(bob, address, Message::text("x".repeat(1500)));
            world.run(SECOND / 4);
        }
        assert!(delivered(&world, alice).contains(&photo));
    }
}

#[test]
fn pushes_that_are_seconds_apart_do_not_put_off_the_repeat_of_a_lost_read() {
    for seed in 35..40 {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile { loss: 0.0, ..Profile::GEO }), writer(&mut world));
        let photo = photo_whose_first_read_is_lost(&mut world, bob, alice);
        let address = world.address(alice);
        for gap in [2, 2, 2, 1] {
            world.queue(bob, address, Message::text("x".repeat(1500)));
            world.run(gap * SECOND);
        }
        assert!(delivered(&world, alice).contains(&photo));
    }
}

#[test]
fn push_carries_on_when_the_member_that_serves_it_hangs() {
    let mut world = world(32, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    let serving = |event: &Event| if let Event::Path { hops, .. } = event { Some(hops[2]) } else { None };
    let member = world.events(alice).iter().rev().find_map(serving).unwrap();
    assert!(world.nodes(NodeRole::Storage).contains(&member));
    world.set_paused(member, true);
    let id = text(&mut world, bob, alice);
    wait(&mut world, "the message", 30 * SECOND, |world| delivered(world, alice) == [id]);
}

#[test]
fn an_idle_hour_takes_few_onions_with_push_and_one_for_each_poll() {
    let mut world = world(33, 6, 5);
    let [pushed, polling] = [(); 2].map(|()| worker_on(&mut world, Profile { loss: 0.0, ..Profile::GEO }));
    world.set_receive(polling, Receive::Poll(30 * SECOND));
    let before = [pushed, polling].map(|worker| world.traffic(worker));
    world.run(60 * MINUTE);
    let after = [pushed, polling].map(|worker| world.traffic(worker));
    assert!(after[0].onions - before[0].onions <= 6, "{before:?} {after:?}");
    assert!((119..=123).contains(&(after[1].onions - before[1].onions)), "{before:?} {after:?}");
    assert_eq!(after.map(|traffic| traffic.attempts), before.map(|traffic| traffic.attempts));
}

#[test]
fn a_dead_swarms_files_hold_up_none_from_a_swarm_that_is_up() {
    let mut world = world(40, 6, 10);
    let (alice, bob) = (writer(&mut world), worker_on(&mut world, Profile::MOBILE));
    let map = world.network().map.clone();
    let members =
        |world: &World, worker| map.members(map.shard_of(&world.address(worker).mailbox())).to_vec();
    let others: Vec<_> = (0..20).map(|_| writer(&mut world)).collect();
    let is_apart = |other: &Worker| !members(&world, bob).contains(&members(&world, *other)[0]);
    let office = others.into_iter().find(is_apart).unwrap();
    let owner = world.engine(office).store().identity().clone();
    let write = |world: &mut World, work: &dyn Fn(&Tx) -> swarmpost_client::Result<()>| {
        world.with_engine(bob, |engine, now| engine.write(now.wall, work)).unwrap()
    };

    write(&mut world, &|tx| tx.set_low_data(true).and_then(|()| tx.start_reading(&owner)));
    file(&mut world, alice, office, 6_000_000);
    let held = |world: &World| world.engine(bob).store().read(world.wall(), |tx| tx.summary()).unwrap().held;
    wait(&mut world, "the large file's head", 2 * MINUTE, |world| held(world) == 1);
    members(&world, office).into_iter().for_each(|node| world.kill(node));
    write(&mut world, &|tx| tx.set_low_data(false));
    world.run(2 * MINUTE);

    let (photo, _) = file(&mut world, alice, bob, 50_000);
    wait(&mut world, "the photo", 10 * SECOND, |world| delivered(world, bob) == [photo]);
}
