//! Mail that stops though the guard still answers.

use swarmpost_client::social::GROUPS_MAX;
use swarmpost_wire::peer::{Back, PeerFrame};

use super::*;

#[test]
fn a_guard_whose_large_frames_stop_is_left() {
    for seed in 820..825 {
        let mut world = world(seed, 9, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let stalled = guard(&world, alice, Duty::Read);
        let mut stopped = Vec::new();
        world.filter_frames(move |from, to, frame| {
            let PeerFrame::Back(circuit, Back::Reply { sealed, .. }) = frame else { return true };
            stopped.extend((to == stalled && sealed.len() > 1100).then_some((from, *circuit)));
            to != stalled || !stopped.contains(&(from, *circuit))
        });
        let (id, _) = file(&mut world, bob, alice, 30_000);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the file", 15 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn a_follower_in_as_many_groups_as_it_may_be_has_each_post_within_five_seconds_even_of_its_guard_dying() {
    let mut world = world(830, 9, 5);
    world.allow_groups();
    // Asking a new guard for them all takes 134 kB.
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (alice, bob) = (worker_on(&mut world, office), writer(&mut world));
    let (people, admin) = ([world.address(alice)], world.address(bob));
    world.command(alice, |tx| tx.add_contact("admin", &admin)).unwrap();
    let create = |number| {
        let group = world.command(bob, |tx| tx.create_group(&format!("team {number}"))).unwrap();
        world.command(bob, |tx| tx.add_members(&group, &people)).map(|()| group).unwrap()
    };
    let groups: Vec<_> = (0..GROUPS_MAX).map(create).collect();
    world.sync(&[bob]);
    world.sync(&[bob, alice]);
    for (round, groups) in groups.chunks(50).enumerate() {
        world.run(7 * SECOND);
        if round == 4 {
            world.set_paused(guard(&world, alice, Duty::Read), true);
        }
        let mut post =
            |group| world.command(bob, |tx| tx.entry(tx.post(group, Message::text("news"), None)?));
        let ids: Vec<_> = groups.iter().map(|group| post(group).unwrap().id).collect();
        wait(&mut world, "the posts", 10 * SECOND, |world| ids.iter().all(|id| is_saved(world, bob, *id)));
        wait(&mut world, "each", 5 * SECOND, |world| {
            ids.iter().all(|id| delivered(world, alice).contains(id))
        });
    }
}

#[test]
fn a_follower_of_a_thousand_mailboxes_reads_them_all_and_its_own_at_once() {
    let mut world = world_of(831, Layout::default());
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (gateway, bob) = (worker_on(&mut world, office), writer(&mut world));
    let owners: Vec<_> = (0..1000).map(|_| swarmpost_client::Identity::generate(world.random())).collect();
    world.command(gateway, |tx| owners.iter().try_for_each(|owner| tx.start_reading(owner))).unwrap();
    world.run(10 * SECOND);
    let own = text(&mut world, bob, gateway);
    wait(&mut world, "its own", 2 * SECOND, |world| delivered(world, gateway) == [own]);
    owners.iter().for_each(|owner| _ = world.queue(bob, owner.address(), Message::text("news")));
    await_outbox(&mut world, bob, MINUTE);
    wait(&mut world, "all", 65 * SECOND, |world| delivered(world, gateway).len() == 1001);
}
