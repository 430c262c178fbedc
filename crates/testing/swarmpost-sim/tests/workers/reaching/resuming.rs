//! However much has failed before, mail resumes in the time that is promised.

use swarmpost_base::PublicKey;
use swarmpost_client::{Identity, Refusal};
use swarmpost_map::Policy;
use swarmpost_radio::Direction;

use super::*;

const OFFICE: Profile = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };

/// A follower of some groups, and their admin.
pub(super) struct Scene {
    pub alice: Worker,
    pub bob: Worker,
    pub groups: Vec<PublicKey>,
}

pub(super) fn follower_of(world: &mut World, count: usize) -> Scene {
    world.allow_groups();
    let (alice, bob) = (worker_on(world, OFFICE), writer(world));
    let (people, admin) = ([world.address(alice)], world.address(bob));
    world.command(alice, |tx| tx.add_contact("admin", &admin)).unwrap();
    let create = |number| {
        let group = world.command(bob, |tx| tx.create_group(&format!("team {number}"))).unwrap();
        world.command(bob, |tx| tx.add_members(&group, &people)).map(|()| group).unwrap()
    };
    let groups = (0..count).map(create).collect();
    world.sync(&[bob]);
    world.sync(&[bob, alice]);
    world.run(10 * SECOND);
    Scene { alice, bob, groups }
}

/// A text, and a post to every tenth group, must each be there within `limit` of the last one's being saved.
#[track_caller]
fn assert_hears(world: &mut World, Scene { alice, bob, groups }: &Scene, limit: Duration) {
    let mut post = |group| world.command(*bob, |tx| tx.entry(tx.post(group, Message::text("news"), None)?));
    let mut ids: Vec<_> = groups.iter().step_by(10).map(|group| post(group).unwrap().id).collect();
    ids.push(text(world, *bob, *alice));
    await_outbox(world, *bob, MINUTE);
    wait(world, "each", limit, |world| ids.iter().all(|id| delivered(world, *alice).contains(id)));
}

fn outage(world: &mut World, nodes: &[NodeId], length: Duration) {
    nodes.iter().for_each(|&node| world.kill(node));
    world.run(length);
    nodes.iter().for_each(|&node| world.start(node));
}

fn with_quota(seed: u64, mailbox_bytes_max: u64) -> World {
    let policy = Policy { mailbox_bytes_max, ..Policy::default() };
    world_of(seed, Layout { policy, segment_bytes: 1 << 20, ..Layout::default() })
}

fn await_refusal(world: &mut World, worker: Worker, id: MessageId) {
    let refused = State::Refused(Refusal::MailboxFull);
    wait(world, "a refusal", MINUTE, |world| outcomes(world, worker, id).contains(&refused));
}

fn empty_mailbox(world: &mut World, owner: Worker) {
    world.with_engine(owner, |engine, now| engine.fetch(now.moment));
    world.run(3 * SECOND);
    world.with_engine(owner, |engine, _| engine.drop_fetched());
    wait(world, "the drop", MINUTE, |world| world.engine(owner).is_dropped().unwrap());
}

#[test]
fn a_follower_of_many_groups_hears_at_once_after_a_rolling_restart() {
    let mut world = world(870, 9, 5);
    let scene = follower_of(&mut world, 200);
    for node in [relays(&world, Duty::Middle), world.nodes(NodeRole::Storage)].concat() {
        outage(&mut world, &[node], SECOND);
        world.run(3 * SECOND);
    }
    assert_hears(&mut world, &scene, 5 * SECOND);
}

#[test]
fn a_follower_of_many_groups_hears_within_five_seconds_after_each_outage_of_its_swarm() {
    let mut world = world(871, 9, 5);
    let (scene, members) = (follower_of(&mut world, 60), world.nodes(NodeRole::Storage));
    for seconds in [20, 20, 3, 3, 3, 600, 20] {
        outage(&mut world, &members, seconds * SECOND);
        assert_hears(&mut world, &scene, 5 * SECOND);
    }
}

#[test]
fn a_follower_over_tcp_hears_within_fifteen_seconds_after_each_outage_of_the_middles() {
    let mut world = world(872, 9, 5);
    let (scene, middles) = (follower_of(&mut world, 10), relays(&world, Duty::Middle));
    world.link_of(scene.alice).block_udp(Direction::Up, true);
    world.run(30 * SECOND);
    for seconds in [15, 15, 15, 120, 15] {
        outage(&mut world, &middles, seconds * SECOND);
        assert_hears(&mut world, &scene, 15 * SECOND);
    }
}

#[test]
fn mail_resumes_both_ways_within_ninety_seconds_of_a_spell_of_cut_links() {
    for seconds in [45, 70, 300] {
        let mut world = world(873, 9, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::EDGE), writer(&mut world));
        file(&mut world, alice, bob, 1_000_000);
        for _ in 0..seconds / 2 {
            world.run(2 * SECOND);
            world.cut_links(alice);
        }
        let left = |world: &World| {
            world.engine(alice).store().read(world.wall(), |tx| tx.progress()).unwrap().send_bytes_left
        };
        let (before, id) = (left(&world), text(&mut world, bob, alice));
        wait(&mut world, "both", 90 * SECOND, |world| {
            delivered(world, alice) == [id] && left(world) < before
        });
    }
}

#[test]
fn an_upload_goes_on_within_ninety_seconds_of_short_outages_of_its_swarm() {
    for seed in 874..880 {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (worker_on(&mut world, OFFICE), writer(&mut world));
        let (members, (id, _)) = (world.nodes(NodeRole::Storage), file(&mut world, alice, bob, 3_000_000));
        world.run(SECOND / 4);
        members.iter().for_each(|&node| world.kill(node));
        world.run(SECOND);
        members.iter().for_each(|&node| world.start(node));
        members.iter().for_each(|&node| world.hold_jobs(node, true));
        world.run(8 * SECOND);
        members.iter().for_each(|&node| world.hold_jobs(node, false));
        wait(&mut world, "the file", 90 * SECOND, |world| is_saved(world, alice, id));
    }
}

#[test]
fn asking_again_for_refused_mail_leaves_enough_to_dial_with() {
    let mut world = with_quota(880, 50_000);
    let (alice, bob, carol) = (worker_on(&mut world, OFFICE), writer(&mut world), writer(&mut world));
    let (id, _) = file(&mut world, alice, bob, 200_000);
    await_refusal(&mut world, alice, id);
    for _ in 0..12 {
        world.command(alice, |tx| tx.retry_refused()).unwrap();
        wait(&mut world, "a verdict", 5 * SECOND, |world| world.engine(alice).is_flushed().unwrap());
    }
    let relays = world.nodes(NodeRole::Relay);
    outage(&mut world, &relays, 2 * SECOND);
    let (there, back) = (text(&mut world, alice, carol), text(&mut world, carol, alice));
    wait(&mut world, "both", 15 * SECOND, |world| {
        is_saved(world, alice, there) && delivered(world, alice) == [back]
    });
}

#[test]
fn texts_and_files_go_within_ninety_seconds_of_a_full_mailbox_being_emptied() {
    for (is_file, minutes) in [(false, 5), (false, 7), (true, 11), (true, 13), (true, 14)] {
        let mut world = with_quota(881, 200_000);
        let (alice, bob) = (worker_on(&mut world, OFFICE), writer(&mut world));
        file(&mut world, alice, bob, 150_000);
        await_outbox(&mut world, alice, MINUTE);
        let ids: Vec<_> = match is_file {
            true => vec![file(&mut world, alice, bob, 150_000).0],
            false => (0..300).map(|_| text(&mut world, alice, bob)).collect(),
        };
        world.run(minutes * MINUTE);
        assert!(!is_saved(&world, alice, ids[ids.len() - 1]));
        empty_mailbox(&mut world, bob);
        await_outbox(&mut world, alice, 90 * SECOND);
    }
}

#[test]
fn push_back_is_no_verdict() {
    let mut world = world_of(882, Layout::default());
    let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
    let members = world.nodes(NodeRole::Storage);
    world.run(5 * SECOND);
    // Members that have stalled take no writes for a moment.
    members.iter().for_each(|&node| world.set_paused(node, true));
    world.run(12 * SECOND);
    members.iter().for_each(|&node| world.set_paused(node, false));
    world.run(SECOND / 2);
    let id = text(&mut world, alice, bob);
    world.wait_for("a verdict", MINUTE, |world| world.engine(alice).is_flushed().unwrap());
    assert!(is_saved(&world, alice, id), "{:?}", outcomes(&world, alice, id));
}

/// Each member has heard nothing from the others, but only because it has stood still itself.
#[test]
fn a_swarm_that_wakes_from_a_stall_is_not_said_to_lack_a_quorum() {
    let refused = (0..60).filter(|&phase| {
        let mut world = world_of(1100 + u64::from(phase), Layout::default());
        let (alice, bob) = (writer(&mut world), writer(&mut world));
        let members = world.nodes(NodeRole::Storage);
        world.run(5 * SECOND);
        members.iter().for_each(|&node| world.set_paused(node, true));
        world.run(if phase % 2 == 0 { 12 * SECOND } else { 6 * SECOND });
        members.iter().for_each(|&node| world.slow_disk(node, SECOND / 10 * (phase % 5)));
        members.iter().for_each(|&node| world.set_paused(node, false));
        world.run(SECOND / 50 * phase);
        let id = text(&mut world, alice, bob);
        world.wait_for("a verdict", MINUTE, |world| world.engine(alice).is_flushed().unwrap());
        !is_saved(&world, alice, id)
    });
    assert_eq!(Vec::from_iter(refused), [0; 0]);
}

#[test]
fn thousands_of_full_mailboxes_hold_up_no_other_mail() {
    let mut world = with_quota(883, 300);
    let (alice, bob) = (writer(&mut world), writer(&mut world));
    world.set_online(alice, false);
    for _ in 0..4200 {
        let to = Identity::generate(world.random()).address();
        ["fits", "does not"].into_iter().for_each(|text| _ = world.queue(alice, to, Message::text(text)));
    }
    let id = world.queue(alice, world.address(bob), Message::text("fits"));
    world.set_online(alice, true);
    wait(&mut world, "the text", 20 * SECOND, |world| is_saved(world, alice, id));
}

/// A batch on a quick link comes faster than a guard takes onions from one worker.
#[test]
fn each_of_thousands_of_full_mailboxes_is_soon_called_refused() {
    let mut world = with_quota(916, 1000);
    let alice = writer(&mut world);
    world.set_profile(alice, Profile { up_kbit: 200_000, down_kbit: 200_000, rtt: SECOND / 500, ..LAN });
    // Each refusal takes a probe and both routes of its onion, which is more than the check allows a first try.
    world.allow_spending(alice, u64::MAX);
    world.set_online(alice, false);
    for _ in 0..4200 {
        let (to, body) = (
            Identity::generate(world.random()).address(),
            [(); 1500].map(|()| world.random().random_range('!'..='~')),
        );
        world.queue(alice, to, Message::text(String::from_iter(body)));
    }
    world.set_online(alice, true);
    let progress =
        |world: &World| world.engine(alice).store().read(world.wall(), |tx| tx.progress()).unwrap();
    for _ in 0..60 {
        world.run(SECOND);
        if progress(&world).refused == 4200 {
            return;
        }
    }
    panic!("{:?}", progress(&world));
}

#[test]
fn a_broadcast_to_a_hung_swarm_holds_up_no_other_mail() {
    let mut world = world(884, 6, 10);
    let alice = writer(&mut world);
    world.run(5 * SECOND);
    let map = world.network().map.clone();
    let members = |to: &swarmpost_client::Address| map.members(map.shard_of(&to.mailbox())).to_vec();
    let people: Vec<_> = (0..2000).map(|_| Identity::generate(world.random()).address()).collect();
    let hung = members(&people[0]);
    hung.iter().for_each(|&node| world.set_paused(node, true));
    let (unreached, others): (Vec<_>, Vec<_>) =
        people.into_iter().partition(|to| hung.contains(&members(to)[0]));
    unreached.into_iter().for_each(|to| _ = world.queue(alice, to, Message::text("news")));
    let id = world.queue(alice, others[0], Message::text("news"));
    wait(&mut world, "the text", 5 * SECOND, |world| is_saved(world, alice, id));
}

#[test]
fn a_follower_over_tcp_hears_within_five_seconds_of_a_spell_of_restarting_guards() {
    for seed in 885..897 {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        world.link_of(alice).block_udp(Direction::Up, true);
        world.allow_spending(alice, FOLLOWERS_DIALS);
        world.run(30 * SECOND);
        let guards = relays(&world, Duty::Read);
        for _ in 0..80 {
            outage(&mut world, &guards, SECOND / 2);
            let up_for = Duration::from_millis(world.random().random_range(200..2000));
            world.run(up_for);
        }
        let id = text(&mut world, bob, alice);
        await_outbox(&mut world, bob, MINUTE);
        // A handshake and a request over TCP take their round trips on top.
        let limit = 5 * SECOND + 4 * Profile::MOBILE.rtt;
        wait(&mut world, "the text", limit, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn a_follower_of_many_groups_keeps_to_the_budget_while_its_guards_restart() {
    let spent = bytes_of_a_minute_of_restarting_guards();
    println!("{spent} bytes");
    assert!(spent < 300_000, "{spent} bytes in the first minute");
}

#[test]
fn a_follower_of_many_groups_hears_within_five_seconds_of_the_last_restart_of_its_guards() {
    for (seed, restarts) in (904..916).zip(2..) {
        let mut world = world(seed, 6, 5);
        let (scene, guards) = (follower_of(&mut world, 20), relays(&world, Duty::Read));
        for _ in 0..restarts {
            let up_for = Duration::from_millis(world.random().random_range(1000..6000));
            world.run(up_for);
            outage(&mut world, &guards, SECOND / 2);
        }
        assert_hears(&mut world, &scene, 5 * SECOND);
    }
}

/// As in the story `budget_with_restarting_guards`.
#[test]
fn a_follower_of_many_groups_keeps_to_the_budget_however_its_guards_are_stopped() {
    let spent = (920..928).map(|seed| {
        let mut world = world(seed, 6, 5);
        let (Scene { alice, .. }, guards) = (follower_of(&mut world, 60), relays(&world, Duty::Read));
        let (before, end) = (world.traffic(alice), world.time() + MINUTE);
        while world.time() < end {
            let (up_for, is_clean) = (world.random().random_range(1000..3000), world.random().random());
            world.run(Duration::from_millis(up_for));
            if is_clean {
                guards.iter().for_each(|&guard| world.stop(guard));
                world.run(SECOND / 2);
            }
            outage(&mut world, &guards, SECOND / 20);
        }
        let after = world.traffic(alice);
        after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes
    });
    let spent = Vec::from_iter(spent);
    println!("{spent:?} bytes");
    assert!(spent.iter().all(|&bytes| bytes < 300_000), "{spent:?}");
}

fn bytes_of_a_minute_of_restarting_guards() -> u64 {
    let mut world = world(900, 6, 5);
    let (Scene { alice, .. }, guards) = (follower_of(&mut world, 60), relays(&world, Duty::Read));
    let before = world.traffic(alice);
    for _ in 0..15 {
        outage(&mut world, &guards, SECOND / 2);
        world.run(7 * SECOND / 2);
    }
    let after = world.traffic(alice);
    after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes
}

#[test]
fn a_file_of_which_only_the_last_part_did_not_fit_goes_within_ninety_seconds() {
    for minutes in [20, 21, 22] {
        let mut world = with_quota(902, 150_000);
        let (alice, bob) = (worker_on(&mut world, OFFICE), writer(&mut world));
        file(&mut world, alice, bob, 100_000);
        await_outbox(&mut world, alice, MINUTE);
        let (id, _) = file(&mut world, alice, bob, 60_000);
        await_refusal(&mut world, alice, id);
        world.run(minutes * MINUTE);
        empty_mailbox(&mut world, bob);
        await_outbox(&mut world, alice, 90 * SECOND);
    }
}

#[test]
fn groups_cost_little_while_links_are_cut_faster_than_their_posts_are_owed() {
    let mut world = world(903, 6, 5);
    let scene = follower_of(&mut world, 60);
    let before = world.traffic(scene.alice);
    for _ in 0..20 {
        world.cut_links(scene.alice);
        world.run(3 * SECOND);
    }
    let after = world.traffic(scene.alice);
    let spent = after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes;
    assert!(spent < 300_000, "{spent} bytes in the first minute");
    world.cut_links(scene.alice);
    assert_hears(&mut world, &scene, 5 * SECOND);
}
