//! What the core adds to the engine, by the requests that the library's `fetch` and `flush` make.

use swarmpost_client::requests::{CreateGroup, Fetch, IsFlushed, ListOwed, OwnAddress, Retry, Step};

use super::standing::drop_mail;
use super::*;

fn flush(world: &mut World, worker: Worker) {
    world.request(worker, Retry {}).unwrap();
    let deadline = world.time() + Duration::from_secs(30);
    while !world.request(worker, IsFlushed {}).unwrap() {
        assert!(world.time() < deadline, "the flush never ended");
        world.run(Duration::from_millis(10));
    }
}

#[test]
fn a_fetch_ends_though_another_caller_begins_two_in_each_round_trip() {
    let mut world = world(400);
    let [worker, friend] = [(); 2].map(|()| world.add_worker());
    world.set_receive(worker, Receive::Manual);
    world.set_profile(worker, Profile { rtt: Duration::from_secs(1), loss: 0.0, ..Profile::GEO });
    world.sync(&[worker]);
    let [to, from] = [worker, friend].map(|one| world.address(one).0);
    post(&mut world, friend, to, "hello");
    world.sync(&[friend]);

    let (mut ticket, deadline) = (None, world.time() + Duration::from_secs(30));
    while let Step::UnderWay(next) = world.request(worker, Fetch { ticket }).unwrap() {
        assert!(world.time() < deadline, "the fetch never ended");
        ticket = Some(next);
        world.request(worker, Fetch { ticket: None }).unwrap();
        world.run(Duration::from_millis(500));
    }
    assert_eq!(texts(&world, worker, from), ["hello"]);
}

#[test]
fn a_flush_tries_an_invitation_again_that_a_full_mailbox_has_refused() {
    let policy = Policy { mailbox_bytes_max: 20_000, ..Policy::default() };
    let mut world = World::new(shifted(401), Layout { policy, ..World::layout_for_groups() });
    world.allow_groups();
    let [admin, member, filler] = [(); 3].map(|()| world.add_worker());
    world.set_online(member, false);
    let to = world.address(member).0;
    (0..200).for_each(|number| _ = post(&mut world, filler, to, &number.to_string()));
    flush(&mut world, filler);
    world.set_online(filler, false);

    let people = vec![world.request(member, OwnAddress {}).unwrap()];
    world.request(admin, CreateGroup { name: "team".into(), people, announce: false }).unwrap();
    flush(&mut world, admin);
    world.run(Duration::from_secs(20));
    drop_mail(&mut world, member);
    let owes = |world: &mut World| !world.request(admin, ListOwed { group: None }).unwrap().is_empty();
    assert!(owes(&mut world), "the invitation was not refused, or has gone again by itself");

    flush(&mut world, admin);
    assert!(!owes(&mut world));
    world.sync(&[member]);
    assert_eq!(summaries(&world, member).len(), 1);
}
