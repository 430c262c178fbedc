//! Sending.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use swarmpost_base::{WallTime, limits::MESSAGE_BYTES_MAX};
use swarmpost_client::Refusal;
use swarmpost_map::NodeRole;
use swarmpost_wire::peer::{Back, Forward, PeerFrame};

use super::*;

#[test]
fn w1_a_message_whose_first_attempt_is_lost_still_comes_before_the_next() {
    let mut world = world(1, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), worker_on(&mut world, Profile::MOBILE));
    let mut is_first = true;
    world.filter_onions(alice, move |_, _| !std::mem::take(&mut is_first));
    let first = text(&mut world, alice, bob);
    world.run(Duration::from_millis(100));
    let second = text(&mut world, alice, bob);
    wait(&mut world, "both", 10 * SECOND, |world| delivered(world, bob).len() == 2);
    assert_eq!(delivered(&world, bob), [first, second]);
}

#[test]
fn w3_a_wrong_device_clock_changes_nothing() {
    let (minutes, days) = (7 * 60_000, 40 * 86_400_000);
    let run = |error_ms: i64| {
        let mut world = world(3, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), worker_on(&mut world, Profile::MOBILE));
        world.set_online(bob, false);
        let mut sent = Vec::new();
        for sign in [1, -1, 1] {
            let wall = WallTime(world.wall().0.saturating_add_signed(sign * error_ms));
            [alice, bob].into_iter().for_each(|worker| world.set_device_clock(worker, wall));
            sent.push(text(&mut world, alice, bob));
            await_outbox(&mut world, alice, 10 * SECOND);
        }
        world.leap(Duration::from_hours(13 * 24));
        world.set_online(bob, true);
        wait(&mut world, "all three", MINUTE, |world| delivered(world, bob).len() == 3);
        assert_eq!(delivered(&world, bob), sent);
    };
    [minutes, days, -days, -i64::MAX].into_iter().for_each(run);
}

#[test]
fn w6_mail_queued_offline_arrives_through_five_lossy_seconds_a_minute() {
    let mut world = world(6, 6, 10);
    let alice = worker_on(&mut world, Profile::EDGE);
    let readers: Vec<_> = (0..5).map(|_| world.add_worker()).collect();
    world.set_online(alice, false);
    let sent: Vec<_> = (0..50).map(|number| text(&mut world, alice, readers[number % 5])).collect();
    world.crash_worker(alice);
    world.set_profile(alice, Profile { loss: 0.2, ..Profile::EDGE });
    world.set_dark(alice, true);
    world.set_online(alice, true);
    for minute in 0.. {
        if sent.iter().all(|&id| is_saved(&world, alice, id)) {
            break;
        }
        assert!(minute < 20, "still not sent");
        world.run(55 * SECOND);
        world.set_dark(alice, false);
        world.run(5 * SECOND);
        world.set_dark(alice, true);
    }
    world.run(5 * SECOND);
    for (number, &reader) in readers.iter().enumerate() {
        assert_eq!(
            delivered(&world, reader),
            sent.iter().copied().skip(number).step_by(5).collect::<Vec<_>>()
        );
    }
}

#[test]
fn w9_the_largest_attachment_gets_past_relays_that_hang_without_repeating_finished_parts() {
    let mut world = world(9, 20, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), world.add_worker());
    let (middle, _) = world.network().map.relays_with(Duty::Middle).next().unwrap();
    let hung = [world.engine(alice).link_for(Duty::Send).unwrap().guard, middle];
    world.filter_onions(alice, move |guard, _| !hung.contains(&guard));
    world.filter_frames(move |_, to, frame| {
        !(hung.contains(&to) && matches!(frame, PeerFrame::Forward(_, Forward::Open { .. })))
    });

    let (id, message) = file(&mut world, alice, bob, MESSAGE_BYTES_MAX);
    let took = wait(&mut world, "the upload", 10 * MINUTE, |world| is_saved(world, alice, id));
    // Headers take 4.4%, padding 6.3% and lost packets 0.5%.
    let share = world.traffic(alice).up_bytes as f64 / MESSAGE_BYTES_MAX as f64;
    assert!(share < 1.2 && took < 270 * SECOND, "{share} of its size in {took:?}");
    wait(&mut world, "the download", 2 * MINUTE, |world| delivered(world, bob) == [id]);
    let received = world.engine(bob).store().read(world.wall(), |tx| tx.content(tx.new_messages(1)?[0].row));
    assert!(received.unwrap() == message);
}

#[test]
fn a_large_body_is_not_sent_again_when_only_its_acknowledgment_was_lost() {
    let mut world = world(20, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
    let (before, is_deaf) = (world.traffic(alice).up_bytes, Rc::new(Cell::new(true)));
    let deaf = is_deaf.clone();
    world.filter_frames(move |_, _, frame| {
        !(deaf.get() && matches!(frame, PeerFrame::Back(_, Back::Reply { .. })))
    });
    let (id, _) = file(&mut world, alice, bob, 60_000);
    world.run(6 * SECOND);
    is_deaf.set(false);
    wait(&mut world, "the send", MINUTE, |world| is_saved(world, alice, id));
    let spent = world.traffic(alice).up_bytes - before;
    assert!(spent < 80_000, "{spent} bytes");
}

#[test]
fn a_slow_upload_is_never_taken_for_a_lost_one() {
    let (bytes, overtaking, dials): (Vec<_>, Vec<_>, Vec<_>) =
        on_seeds(21..85, slow_upload).into_iter().collect();
    assert_eq!(dials.iter().sum::<u32>(), 0, "{dials:?}");
    assert_spread(bytes.iter().map(|bytes| *bytes as f64), 387_000.0, &[(396_500.0, 7), (412_000.0, 0)]);
    assert_spread(overtaking.iter().map(Duration::as_secs_f64), 8.6, &[(12.0, 13), (30.0, 0)]);
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_a_slow_upload_always_takes_under_390_kb() {
    assert_always_within((21..101).map(|seed| slow_upload(seed).0), 390_000);
}

#[test]
#[should_panic(expected = "a sound guard is doubted")]
fn open_n1921_a_slow_upload_over_tcp_costs_no_dial() {
    for seed in 21..85 {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (writer(&mut world), writer(&mut world));
        world.set_profile(alice, Profile::AWFUL);
        world.link_of(alice).block_udp(swarmpost_sim::Direction::Up, true);
        let first = text(&mut world, alice, bob);
        wait(&mut world, "a text", 3 * MINUTE, |world| is_saved(world, alice, first));
        let guard = |world: &World| world.engine(alice).link_for(Duty::Send).map(|link| link.guard);
        let before = (world.traffic(alice).attempts, guard(&world));
        let (photo, _) = file(&mut world, alice, bob, 300_000);
        wait(&mut world, "the photo", 20 * MINUTE, |world| is_saved(world, alice, photo));
        assert_eq!((world.traffic(alice).attempts, guard(&world)), before, "a sound guard is doubted");
    }
}

/// The bytes sent, how long a text took to overtake the photo, and the dials meanwhile.
fn slow_upload(seed: u64) -> (u64, Duration, u32) {
    let mut world = world(seed, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::AWFUL), writer(&mut world));
    let before = world.traffic(alice);
    let (photo, _) = file(&mut world, alice, bob, 300_000);
    world.run(20 * SECOND);
    let note = text(&mut world, alice, bob);
    let overtaking = wait(&mut world, "the text to overtake", MINUTE, |world| is_saved(world, alice, note));
    assert!(!is_saved(&world, alice, photo));
    wait(&mut world, "the photo", 3 * MINUTE, |world| is_saved(world, alice, photo));
    let after = world.traffic(alice);
    (after.up_bytes - before.up_bytes, overtaking, after.attempts - before.attempts)
}

#[test]
fn without_a_quorum_a_send_is_refused_and_goes_by_itself_once_there_is_one() {
    let mut world = world_of(22, Layout::default());
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    let down = world.nodes(NodeRole::Storage)[..3].to_vec();
    down.iter().for_each(|&node| world.kill(node));
    world.run(10 * SECOND);
    let (before, id) = (world.traffic(alice).onions, text(&mut world, alice, bob));
    world.run(5 * MINUTE);
    assert_eq!(outcomes(&world, alice, id), [State::Refused(Refusal::NoQuorum)]);
    let onions = world.traffic(alice).onions - before;
    assert!(onions < 120, "{onions} onions in five minutes, for the send and the subscription");
    down.iter().for_each(|&node| world.start(node));
    wait(&mut world, "the send", 70 * SECOND, |world| is_saved(world, alice, id));
}

#[test]
fn a_send_in_flight_at_a_crash_is_unknown_however_often_it_is_refused_later() {
    let mut world = world_of(23, Layout::default());
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    // A head goes at once only to a member that has just answered.
    let first = text(&mut world, alice, bob);
    wait(&mut world, "the first", MINUTE, |world| is_saved(world, alice, first));
    world.nodes(NodeRole::Storage)[..3].iter().for_each(|&node| world.kill(node));
    let id = text(&mut world, alice, bob);
    world.run(Duration::from_millis(50));
    world.crash_worker(alice);
    world.run(MINUTE);
    assert_eq!(outcomes(&world, alice, id), [State::Unknown]);
}

#[test]
fn a_send_to_a_network_with_empty_data_is_refused_and_never_unknown() {
    let mut world = world_of(23, Layout::default());
    let (alice, bob) = (writer(&mut world), writer(&mut world));
    let first = text(&mut world, alice, bob);
    wait(&mut world, "the first", MINUTE, |world| is_saved(world, alice, first));
    world.run(MINUTE);
    let members = world.nodes(NodeRole::Storage);
    members.iter().for_each(|&node| world.wipe(node));
    members.iter().for_each(|&node| world.start(node));
    world.run(10 * SECOND);
    let id = text(&mut world, alice, bob);
    world.run(3 * SECOND);
    let seen = outcomes(&world, alice, id);
    assert!(!seen.is_empty() && seen.iter().all(|state| matches!(state, State::Refused(_))), "{seen:?}");
}

#[test]
fn a_swarm_that_is_down_holds_up_no_mail_for_the_others() {
    let mut world = world(24, 6, 10);
    let alice = worker_on(&mut world, Profile::MOBILE);
    let others: Vec<_> = (0..80).map(|_| writer(&mut world)).collect();
    let map = world.network().map.clone();
    let members =
        |world: &World, worker| map.members(map.shard_of(&world.address(worker).mailbox())).to_vec();
    let down: BTreeSet<_> = members(&world, others[0]).into_iter().collect();
    down.iter().for_each(|&node| world.kill(node));
    let (cut_off, reachable): (Vec<_>, Vec<_>) =
        others.iter().partition(|&&other| down.contains(&members(&world, other)[0]));
    for other in cut_off {
        text(&mut world, alice, other);
        file(&mut world, alice, other, 10_000);
    }
    world.run(20 * SECOND);
    let ids = [text(&mut world, alice, reachable[0]), file(&mut world, alice, reachable[1], 50_000).0];
    wait(&mut world, "both", 5 * SECOND, |world| ids.iter().all(|&id| is_saved(world, alice, id)));
}

#[test]
fn urgent_mail_leaves_a_long_outbox_first_with_the_earlier_texts_and_all_text_goes_before_files() {
    let mut world = world(90, 6, 5);
    let alice = worker_on(&mut world, Profile { loss: 0.0, ..Profile::EDGE });
    let (bob, carol) = (writer(&mut world), writer(&mut world));
    world.set_online(alice, false);
    let files = [file(&mut world, alice, bob, 100_000).0, file(&mut world, alice, carol, 100_000).0];
    let others: Vec<_> =
        (0..150).map(|_| swarmpost_client::Identity::generate(world.random()).address()).collect();
    let chat: Vec<_> =
        others.into_iter().map(|to| world.queue(alice, to, Message::text("On my way."))).collect();
    let mut first: Vec<_> = (0..20).map(|_| text(&mut world, alice, bob)).collect();
    let urgent = |world: &mut World, to, message| {
        world.queue(alice, world.address(to), Message { urgent: true, ..message })
    };
    first.push(urgent(&mut world, bob, Message::text("The bridge is down.")));
    let photo = urgent(&mut world, carol, Message::file("bridge", swarmpost_base::testing::noise(1, 10_000)));
    world.set_online(alice, true);
    wait(&mut world, "some of the chat", MINUTE, |world| is_saved(world, alice, chat[10]));
    let late = urgent(&mut world, bob, Message::text("Use the ford."));
    wait(&mut world, "a later urgent text", 5 * SECOND, |world| is_saved(world, alice, late));
    await_outbox(&mut world, alice, 2 * MINUTE);

    let id = |event: &Event| {
        if let Event::Outcome { id, state: State::Saved, .. } = event { Some(*id) } else { None }
    };
    let saved: Vec<_> = world.events(alice).iter().filter_map(id).collect();
    let place = |id| saved.iter().position(|other| *other == id).unwrap();
    assert_eq!(saved[..first.len()], first);
    assert!(place(late) < place(chat[100]));
    assert!(chat.iter().chain([&photo]).all(|id| files.iter().all(|file| place(*id) < place(*file))));
}

#[test]
fn an_upload_over_many_days_repeats_only_the_parts_that_have_expired() {
    let [at_once, days_apart, weeks_apart] = [0, 2, 8].map(|days| {
        let mut world = world(25, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let (before, (id, _)) = (world.traffic(alice).up_bytes, file(&mut world, alice, bob, 1_000_000));
        for visit in 1..=2 {
            world.wait_for("a third", MINUTE, |world| {
                world.traffic(alice).up_bytes > before + visit * 380_000
            });
            world.set_online(alice, false);
            world.run(2 * MINUTE);
            world.leap(days * 24 * 60 * MINUTE);
            world.run(2 * MINUTE);
            world.set_online(alice, true);
        }
        wait(&mut world, "the file", MINUTE, |world| is_saved(world, alice, id));
        world.traffic(alice).up_bytes - before
    });
    // After 16 days the first visit's third has expired.
    let is_thrifty = days_apart < at_once + 100_000 && weeks_apart < at_once + 450_000;
    assert!(is_thrifty, "{at_once}, {days_apart} and {weeks_apart} bytes");
}

#[test]
fn a_slow_upload_shows_progress_long_before_a_part_is_saved_and_a_dark_link_shows_none() {
    let mut world = world(26, 6, 5);
    let (alice, bob) =
        (worker_on(&mut world, Profile { up_kbit: 10, ..Profile::MOBILE }), writer(&mut world));
    let moves = |world: &mut World| {
        let before = world.engine(alice).link_for(Duty::Send).unwrap().upload_steps;
        world.run(8 * SECOND);
        world.engine(alice).link_for(Duty::Send).unwrap().upload_steps > before
    };
    file(&mut world, alice, bob, 65_000);
    assert_eq!([(); 3].map(|()| moves(&mut world)), [true; 3]);
    world.set_dark(alice, true);
    world.run(3 * SECOND);
    assert!(!moves(&mut world));
}
