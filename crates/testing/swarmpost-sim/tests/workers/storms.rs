//! A crowd at a group's swarm, whose members are short of CPU.

use rand::RngExt;
use swarmpost_base::{MailboxId, NodeId, PublicKey};
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::{Fetch, Op, Request};

use super::*;

/// A hundred and sixty reads a second.
const TURN: Duration = Duration::from_millis(100);
const POLL: Receive = Receive::Poll(Duration::from_secs(30));

/// One swarm, which holds two groups and the mailboxes of the two people in them. Bob is away.
struct Scene {
    world: World,
    alice: Worker,
    bob: Worker,
    hot: PublicKey,
    hot_mailbox: MailboxId,
    quiet: PublicKey,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut world = world(seed, 6, 5);
        world.allow_groups();
        let [alice, bob] = [(); 2].map(|()| worker_on(&mut world, Profile::MOBILE));
        let found = |world: &mut World, name| {
            let (people, group) =
                ([world.address(bob)], world.command(alice, |tx| tx.create_group(name)).unwrap());
            world.command(alice, |tx| tx.add_members(&group, &people)).unwrap();
            world.sync(&[alice]);
            world.sync(&[bob]);
            group
        };
        let hot = found(&mut world, "everyone");
        let followed = world.look(bob, |tx| tx.incoming().mailboxes());
        let hot_mailbox = followed.iter().find(|followed| followed.shared).unwrap().mailbox;
        let quiet = found(&mut world, "team");
        world.set_online(bob, false);
        for group in [hot, quiet] {
            world.command(alice, |tx| tx.post(&group, Message::text("news"), None)).unwrap();
        }
        world.sync(&[alice]);
        Self { world, alice, bob, hot, hot_mailbox, quiet }
    }

    /// Gives each of `members` this many seconds of such reads of the hot group.
    fn storm_of(&mut self, fetch: Fetch, members: &[NodeId], seconds: u32) {
        for &member in members {
            self.world.slow_cpu(member, TURN);
            for _ in 0..seconds * 160 {
                let request = Request { mailbox: self.hot_mailbox, op: Op::Fetch(fetch) };
                self.world.ask(member, request, None);
            }
        }
        // Only peeling tells the crowd from its neighbours, and that takes a third of the time.
        self.world.run(seconds * SECOND / 3);
    }

    fn metric(&self, name: &str) -> u64 {
        let members = self.world.nodes(NodeRole::Storage).into_iter();
        let metrics = members.flat_map(|member| self.world.report(member).metrics);
        metrics.filter(|metric| metric.0 == name).map(|metric| metric.1).reduce(|a, b| a + b).unwrap()
    }
}

fn has_news(world: &World, worker: Worker, group: PublicKey) -> bool {
    world.look(worker, |tx| tx.history(&group, None, 10)).iter().any(|entry| entry.message.text == "news")
}

#[test]
fn a_reader_waits_out_a_crowd_with_no_failure_and_nothing_else_on_the_device_waits() {
    assert_crowd_holds_up_nothing_else(Fetch { follow: true, ..Fetch::default() }, Receive::Push);
}

#[test]
fn a_crowd_that_only_fetches_causes_no_failure_and_holds_up_nothing_else() {
    assert_crowd_holds_up_nothing_else(Fetch::default(), Receive::Push);
}

#[test]
fn a_poller_waits_out_a_crowd_that_fetches_with_no_failure_and_nothing_else_on_the_device_waits() {
    assert_crowd_holds_up_nothing_else(Fetch::default(), POLL);
}

fn assert_crowd_holds_up_nothing_else(crowd: Fetch, receive: Receive) {
    let mut scene = Scene::new(1);
    let letter = text(&mut scene.world, scene.alice, scene.bob);
    scene.world.sync(&[scene.alice]);
    let campaigns = scene.metric("replica_campaigns_total");
    scene.storm_of(crowd, &scene.world.nodes(NodeRole::Storage), 14);
    let Scene { ref mut world, alice, bob, hot, quiet, .. } = scene;
    let events = [alice, bob].map(|worker| world.events(worker).len());
    world.set_receive(bob, receive);
    world.set_online(bob, true);
    wait(world, "other mail", 3 * SECOND, |world| {
        delivered(world, bob).contains(&letter) && has_news(world, bob, quiet)
    });
    // A send to one's own swarm is put off for up to 2.5 s after waking.
    let answer = text(world, bob, alice);
    wait(world, "an answer", 5 * SECOND, |world| delivered(world, alice).contains(&answer));
    // A follower passes a crowd that only fetches.
    let passes = !crowd.follow && matches!(receive, Receive::Push);
    assert!(passes || !has_news(world, bob, hot), "the storm is over too soon to show anything");

    wait(world, "the hot group", 15 * SECOND, |world| has_news(world, bob, hot));
    for (worker, before) in [alice, bob].into_iter().zip(events) {
        let failed =
            world.events(worker)[before..].iter().find(|event| matches!(event, Event::FetchFailed { .. }));
        assert!(failed.is_none(), "{failed:?}");
    }
    assert_eq!(scene.metric("replica_campaigns_total"), campaigns);
}

/// Bob's wait for the hot group, and all his onions, when so many of its five members have 14 s of reads ahead of his.
fn wake_behind_a_crowd(seed: u64, busy: usize) -> (Duration, u32) {
    let mut scene = Scene::new(seed);
    scene.storm_of(Fetch::default(), &scene.world.nodes(NodeRole::Storage)[..busy], 14);
    let Scene { mut world, bob, hot, .. } = scene;
    world.set_profile(bob, Profile { loss: 0.0, ..Profile::MOBILE });
    let before = world.traffic(bob).onions;
    world.set_receive(bob, POLL);
    world.set_online(bob, true);
    let took = wait(&mut world, "the hot group", 20 * SECOND, |world| has_news(world, bob, hot));
    (took, world.traffic(bob).onions - before)
}

#[test]
fn a_queued_reader_of_a_group_asks_a_second_member_and_no_third() {
    let (_, calm) = wake_behind_a_crowd(1, 0);
    let uneven = Vec::from_iter((1..=8).map(|seed| wake_behind_a_crowd(seed, 1)));
    assert!(uneven.iter().all(|&(took, _)| took < 3 * SECOND), "{uneven:?}");
    assert!(uneven.iter().any(|&(_, onions)| onions > calm), "nobody met the busy member: {uneven:?}");
    assert_eq!(wake_behind_a_crowd(1, 5).1, calm + 1);
}

/// The silence after a worker's own mail once passed for a download that had stopped.
#[test]
fn a_worker_does_not_probe_a_guard_that_has_said_it_holds_the_rest() {
    let Scene { mut world, alice, bob, hot, .. } = Scene::new(1);
    let letters = [(); 20].map(|()| text(&mut world, alice, bob));
    world.sync(&[alice]);
    world.set_profile(bob, Profile { loss: 0.0, ..Profile::MOBILE });
    world.hold_groups_onions(12 * SECOND);
    world.set_receive(bob, POLL);
    world.set_online(bob, true);
    world.run(4 * SECOND);
    assert!(letters.iter().all(|letter| delivered(&world, bob).contains(letter)));
    let before = world.traffic(bob).up_bytes;
    world.run(7 * SECOND);
    assert!(!has_news(&world, bob, hot));
    assert_eq!(world.traffic(bob).up_bytes - before, 0);
    wait(&mut world, "the group", 3 * SECOND, |world| has_news(world, bob, hot));
}

#[test]
fn a_follower_that_loses_its_member_passes_the_groups_onions_that_its_guard_holds() {
    for member in 0..5 {
        let Scene { mut world, alice, bob, hot, .. } = Scene::new(1);
        world.set_profile(bob, Profile { loss: 0.0, ..Profile::MOBILE });
        world.set_online(bob, true);
        world.run(10 * SECOND);
        world.hold_groups_onions(MINUTE);
        world.kill(world.nodes(NodeRole::Storage)[member]);
        world.command(alice, |tx| tx.post(&hot, Message::text("more"), None)).unwrap();
        await_outbox(&mut world, alice, 10 * SECOND);
        wait(&mut world, "the post", 5 * SECOND, |world| {
            world.look(bob, |tx| tx.history(&hot, None, 10)).iter().any(|entry| entry.message.text == "more")
        });
    }
}

#[test]
fn a_poller_gets_forty_long_posts_for_no_more_onions_than_one() {
    let onions = [1, 40].map(|posts| {
        let Scene { mut world, alice, bob, hot, .. } = Scene::new(1);
        for _ in 0..posts {
            let text = String::from_iter((0..900).map(|_| world.random().random_range('a'..='z')));
            world.command(alice, |tx| tx.post(&hot, Message::text(text), None)).unwrap();
        }
        world.sync(&[alice]);
        world.set_profile(bob, Profile { loss: 0.0, ..Profile::MOBILE });
        let before = world.traffic(bob).onions;
        world.set_receive(bob, POLL);
        world.set_online(bob, true);
        world.run(5 * SECOND);
        assert!(world.look(bob, |tx| tx.history(&hot, None, 100)).len() > posts);
        world.traffic(bob).onions - before
    });
    assert_eq!(onions[1], onions[0]);
}

#[test]
fn a_post_reaches_a_follower_within_five_seconds_in_a_storm_of_fetches() {
    assert_post_is_prompt(Fetch::default());
}

/// A follower who wakes with a crowd of others waits behind it for its subscription, and so for every post.
#[test]
#[should_panic(expected = "a saved post is not shown within five seconds")]
fn open_k30_a_post_reaches_a_follower_within_five_seconds_in_a_storm_of_followers() {
    assert_post_is_prompt(Fetch { follow: true, ..Fetch::default() });
}

fn assert_post_is_prompt(crowd: Fetch) {
    let mut scene = Scene::new(1);
    scene.storm_of(crowd, &scene.world.nodes(NodeRole::Storage), 14);
    let Scene { mut world, alice, bob, hot, .. } = scene;
    world.set_online(bob, true);
    world.command(alice, |tx| tx.post(&hot, Message::text("more"), None)).unwrap();
    await_outbox(&mut world, alice, 5 * SECOND);
    let is_shown = |world: &World| {
        world.look(bob, |tx| tx.history(&hot, None, 10)).iter().any(|entry| entry.message.text == "more")
    };
    let took = wait(&mut world, "the post", MINUTE, is_shown);
    assert!(took <= 5 * SECOND, "a saved post is not shown within five seconds, but after {took:?}");
}

#[test]
fn a_queued_reader_does_not_wait_for_a_member_that_has_fallen_silent() {
    assert_silent_member_is_given_up(Fetch { follow: true, ..Fetch::default() }, Receive::Push);
    assert_silent_member_is_given_up(Fetch::default(), POLL);
}

fn assert_silent_member_is_given_up(crowd: Fetch, receive: Receive) {
    let mut scene = Scene::new(2);
    let members = scene.world.nodes(NodeRole::Storage);
    scene.storm_of(crowd, &members, 14);
    let Scene { mut world, bob, hot, hot_mailbox, .. } = scene;
    world.set_receive(bob, receive);
    world.set_online(bob, true);
    world.run(3 * SECOND);
    assert!(!has_news(&world, bob, hot));
    let before = world.events(bob).len();
    members.into_iter().for_each(|member| world.set_paused(member, true));
    let gives_up =
        |event: &Event| matches!(event, Event::FetchFailed { mailbox, .. } if *mailbox == hot_mailbox);
    wait(&mut world, "the read to be given up", 5 * SECOND, |world| {
        world.events(bob)[before..].iter().any(gives_up)
    });
}

/// The onions that a hundred workers make in each second, from 10 s after they woke together until 100 s.
fn onions_after_a_wake(receive: Receive) -> Vec<u32> {
    let mut world = world(3, 6, 5);
    let workers = [(); 100].map(|()| world.add_worker());
    for worker in workers {
        world.set_profile(worker, Profile { loss: 0.0, ..Profile::MOBILE });
        world.set_receive(worker, receive);
    }
    world.run(10 * SECOND);
    let total = |world: &mut World| workers.iter().map(|&worker| world.traffic(worker).onions).sum::<u32>();
    let second = |_| {
        let before = total(&mut world);
        world.run(SECOND);
        total(&mut world) - before
    };
    (10..100).map(second).collect()
}

#[test]
fn those_who_woke_together_do_not_poll_together_and_followers_do_not_ask_again() {
    let [polls, pushes] = [Receive::Poll(30 * SECOND), Receive::Push].map(onions_after_a_wake);
    println!("{polls:?} {pushes:?}");
    assert!(polls.iter().all(|&onions| onions <= 20) && polls.iter().sum::<u32>() == 300);
    assert_eq!(pushes.iter().sum::<u32>(), 0);
}

/// Every answer takes longer than a reader first waits, and no node knows that it is slow.
#[test]
fn a_poller_takes_the_answer_to_its_first_read_however_late_that_is() {
    let mut world = world(4, 6, 5);
    let [alice, bob] = [(); 2].map(|()| worker_on(&mut world, Profile { loss: 0.0, ..Profile::MOBILE }));
    world.sync(&[bob]);
    world.set_online(bob, false);
    let letter = text(&mut world, alice, bob);
    world.sync(&[alice]);
    for relay in world.nodes(NodeRole::Relay) {
        for member in world.nodes(NodeRole::Storage) {
            world.delay(relay, member, Duration::from_millis(1600));
        }
    }
    world.set_receive(bob, POLL);
    world.set_online(bob, true);
    wait(&mut world, "the letter", Duration::from_millis(2600), |world| {
        delivered(world, bob).contains(&letter)
    });
}

#[test]
fn a_poll_that_is_lost_beyond_its_guard_fails_only_in_low_data_mode() {
    use swarmpost_wire::peer::{Forward, PeerFrame};

    let failures = |is_low_data: bool| {
        let mut world = world(9, 6, 5);
        let alice = worker_on(&mut world, Profile { loss: 0.0, ..Profile::MOBILE });
        world.command(alice, |tx| tx.set_low_data(is_low_data)).unwrap();
        world.set_receive(alice, POLL);
        world.run(MINUTE);
        let (members, seen, mut is_lost) = (world.nodes(NodeRole::Storage), world.events(alice).len(), false);
        world.filter_frames(move |_, to, frame| {
            let is_onion =
                members.contains(&to) && matches!(frame, PeerFrame::Forward(_, Forward::Open { .. }));
            !is_onion || std::mem::replace(&mut is_lost, true)
        });
        world.run(MINUTE);
        world.events(alice)[seen..].iter().filter(|event| matches!(event, Event::FetchFailed { .. })).count()
    };
    assert_eq!([false, true].map(failures), [0, 1]);
}
