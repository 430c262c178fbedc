//! Swarms keep each other's records. So after the loss of one, no admin need vouch.

use swarmpost_base::{NodeId, SwarmId};
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Keeping;
use swarmpost_wire::mail::{Op, Refusal, Reply, Request};
use swarmpost_wire::record::{Known, Shelves};

use super::*;

pub(super) fn network(seed: u64, swarms: usize) -> World {
    let layout = Layout { storage: 5 * swarms, shards: 2 * swarms as u32, ..World::layout_for_groups() };
    let mut world = World::new(shifted(seed), layout);
    world.allow_groups();
    world
}

fn mailbox_of_group(world: &World, member: Worker) -> MailboxId {
    let all = world.look(member, |tx| tx.incoming().mailboxes());
    all.into_iter().find(|one| one.record.is_some()).unwrap().mailbox
}

pub(super) fn swarm_of(world: &World, mailbox: MailboxId) -> SwarmId {
    let map = &world.network().map;
    map.placement(map.shard_of(&mailbox)).swarm
}

fn other_swarms(world: &World, mailbox: MailboxId) -> Vec<SwarmId> {
    world.network().map.swarms.keys().copied().filter(|&swarm| swarm != swarm_of(world, mailbox)).collect()
}

pub(super) fn nodes_of(world: &World, swarms: &[SwarmId]) -> Vec<NodeId> {
    swarms.iter().flat_map(|swarm| world.network().map.swarms[swarm].clone()).collect()
}

fn record(world: &mut World, mailbox: MailboxId) -> (Held, Keeping) {
    let leader = world.leader(world.network().map.shard_of(&mailbox)).unwrap();
    let op = Op::GetRecord(Known { shelves: Shelves::ALL, ..Known::default() });
    let exchange = world.ask(leader, Request { mailbox, op }, None);
    let page = |reply| if let Reply::Record(page) = reply { page } else { panic!("{reply:?}") };
    let pages = Vec::from_iter(world.finish(exchange).into_iter().map(page));
    let record = pages[0].record.clone().expect("the swarm has the record");
    let keeping = pages.last().unwrap().keeping().unwrap();
    (Held::default().followed_by(record, pages.into_iter().flat_map(|page| page.slots)), keeping)
}

fn burn_home(world: &mut World, mailbox: MailboxId) {
    world.burn(mailbox, nodes_of(world, &[swarm_of(world, mailbox)]));
}

#[test]
fn a_record_comes_back_whole_by_itself_each_time_that_its_swarm_burns() {
    for swarms in [2, 4] {
        let mut world = network(300, swarms);
        let (group, [admin, carol]) = team(&mut world, 600);
        let mailbox = mailbox_of_group(&world, admin);
        remove(&mut world, admin, group, carol);
        let (before, mut last) = record(&mut world, mailbox);
        assert!(before.bytes() > 100_000, "it goes in several pieces");
        for _ in 0..2 {
            burn_home(&mut world, mailbox);
            let (after, keeping) = record(&mut world, mailbox);
            assert!(after == before && keeping.receipt == last.receipt);
            assert!(keeping.whole_in.is_some() && keeping.whole_in != last.whole_in, "{swarms}: {keeping:?}");
            last = keeping;
        }
    }
}

#[test]
fn a_survivor_that_missed_a_removal_gets_it_from_the_mirrors() {
    let mut world = network(301, 3);
    let (group, [admin, carol]) = team(&mut world, 0);
    let mailbox = mailbox_of_group(&world, admin);
    let mut nodes = nodes_of(&world, &[swarm_of(&world, mailbox)]);
    let survivor = nodes.pop().unwrap();
    world.kill(survivor);
    remove(&mut world, admin, group, carol);
    let (before, _) = record(&mut world, mailbox);
    nodes.iter().for_each(|&node| world.kill(node));
    world.start(survivor);
    world.burn(mailbox, nodes);
    let (after, keeping) = record(&mut world, mailbox);
    assert!(after == before && keeping.whole_in.is_some_and(|era| era.loss.is_some()), "{keeping:?}");
}

#[test]
fn a_survivors_old_record_is_neither_read_nor_changed_until_its_mirror_has_answered() {
    let mut world = network(301, 2);
    let (group, [admin, carol]) = team(&mut world, 0);
    let mailbox = mailbox_of_group(&world, admin);
    let shard = world.network().map.shard_of(&mailbox);
    let mut nodes = nodes_of(&world, &[swarm_of(&world, mailbox)]);
    let (survivor, away) = (nodes.pop().unwrap(), nodes_of(&world, &other_swarms(&world, mailbox)));
    world.kill(survivor);
    remove(&mut world, admin, group, carol);
    let (before, _) = record(&mut world, mailbox);
    world.disconnect_workers();
    nodes.iter().for_each(|&node| world.wipe(node));
    nodes.iter().chain([&survivor]).for_each(|&node| world.start(node));
    away.iter().for_each(|&node| world.set_paused(node, true));
    let map = &world.network().map;
    let shards = (0..map.shards.len() as u32).map(swarmpost_base::ShardId);
    let shards = Vec::from_iter(shards.filter(|one| map.members(*one).contains(&survivor)));
    world.give_up(&shards, &[survivor]);
    world.insist(swarmpost_directory::admin::Request::AcceptLoss(shards));
    world.run(Duration::from_secs(30));

    let put = before.upload(0, Shelves::ALL).pop().unwrap();
    for op in [Op::GetRecord(Known::default()), Op::PutRecord(put.into())] {
        let exchange = world.ask(world.leader(shard).unwrap(), Request { mailbox, op }, None);
        assert_eq!(world.finish(exchange), [Reply::Declined(Refusal::AwaitsLocks)]);
    }
    away.iter().for_each(|&node| world.set_paused(node, false));
    world.run(Duration::from_secs(30));
    assert!(record(&mut world, mailbox).0 == before);
}

#[test]
fn a_record_that_loses_a_mirror_too_comes_back_but_is_not_called_whole() {
    let mut world = network(302, 3);
    let (_, [admin]) = team(&mut world, 0);
    let mailbox = mailbox_of_group(&world, admin);
    world.run(Duration::from_secs(5));
    let (before, _) = record(&mut world, mailbox);
    let nodes = nodes_of(&world, &[swarm_of(&world, mailbox), other_swarms(&world, mailbox)[0]]);
    world.burn(mailbox, nodes);
    let (after, keeping) = record(&mut world, mailbox);
    assert!(after == before && keeping.whole_in.is_none(), "{keeping:?}");
}

#[test]
fn mirrors_do_not_answer_for_a_restore_of_everything_even_after_a_later_loss() {
    let mut world = network(303, 3);
    let (group, [admin, carol]) = team(&mut world, 0);
    let mailbox = mailbox_of_group(&world, admin);
    losses::lose(&mut world, losses::Loss::Restored, |world| remove(world, admin, group, carol));
    assert_eq!(record(&mut world, mailbox).1.whole_in, None);
    burn_home(&mut world, mailbox);
    assert_eq!(record(&mut world, mailbox).1.whole_in, None);
}

#[test]
fn a_removal_is_in_force_while_the_mirrors_are_down_and_says_that_it_awaits_them() {
    let mut world = network(304, 2);
    let (group, [admin, carol]) = team(&mut world, 0);
    let (mailbox, person) = (mailbox_of_group(&world, admin), world.address(carol));
    let (before, _) = record(&mut world, mailbox);
    let others = nodes_of(&world, &other_swarms(&world, mailbox));
    others.iter().for_each(|&node| world.kill(node));
    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
    world.run(Duration::from_secs(20));
    let (after, keeping) = record(&mut world, mailbox);
    assert!(after.id() > before.id() && keeping.awaits_mirror);

    others.iter().for_each(|&node| world.start(node));
    world.run(Duration::from_secs(20));
    assert!(!record(&mut world, mailbox).1.awaits_mirror);
    burn_home(&mut world, mailbox);
    assert!(record(&mut world, mailbox).0 == after);
}

#[test]
fn a_removal_is_mirrored_soon_after_the_mirrors_disks_have_room_again() {
    let mut world = network(330, 2);
    let (group, [admin, carol]) = team(&mut world, 0);
    let (mailbox, person) = (mailbox_of_group(&world, admin), world.address(carol));
    let others = nodes_of(&world, &other_swarms(&world, mailbox));
    world.run(Duration::from_secs(5));
    others.iter().for_each(|&node| world.set_free_space(node, Some(40 << 10)));
    world.run(Duration::from_secs(20));
    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
    world.run(Duration::from_secs(20));
    assert!(record(&mut world, mailbox).1.awaits_mirror);
    others.iter().for_each(|&node| world.set_free_space(node, None));
    world.run(Duration::from_secs(60));
    assert!(!record(&mut world, mailbox).1.awaits_mirror);
}

#[test]
fn after_one_swarms_loss_posts_go_with_no_admin_and_a_removal_holds() {
    let mut world = network(305, 3);
    let (group, [admin, bob, dan, carol]) = team(&mut world, 0);
    let mailbox = mailbox_of_group(&world, admin);
    world.disconnect_workers();
    remove(&mut world, admin, group, carol);
    burn_home(&mut world, mailbox);
    post(&mut world, bob, group, "not for carol");
    [carol, bob, dan, carol].into_iter().for_each(|worker| world.sync(&[worker]));
    assert_eq!([dan, carol].map(|worker| texts(&world, worker, group).len()), [1, 0]);
    let was_refused = |event: &Event| matches!(event, Event::Outcome { state: State::Refused(_), .. });
    assert!(!world.events(bob).iter().any(was_refused));

    let restored = world.restore_from_phrase(dan);
    world.sync(&[admin, restored]);
    assert_eq!([admin, restored].map(|one| world.look(one, |tx| tx.groups_in_trouble())), [[], []]);
}

#[test]
fn a_removal_is_not_done_until_a_mirror_has_it() {
    let mut world = network(304, 2);
    let (group, [admin, carol]) = team(&mut world, 0);
    let (mailbox, person) = (mailbox_of_group(&world, admin), world.address(carol));
    let others = nodes_of(&world, &other_swarms(&world, mailbox));
    others.iter().for_each(|&node| world.kill(node));
    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
    let row = post(&mut world, admin, group, "posts do not wait for that");
    await_saved(&mut world, admin, row);
    world.run(Duration::from_secs(20));
    assert_eq!(summaries(&world, admin)[0].changes_waiting, 1);
    others.iter().for_each(|&node| world.start(node));
    world.wait_for("a mirror", Duration::from_secs(120), |world| {
        summaries(world, admin)[0].changes_waiting == 0
    });
}

#[test]
fn a_restored_device_has_its_groups_and_names_though_the_swarm_of_its_list_has_burnt() {
    let mut world = network(305, 2);
    let (theirs, [admin, bob]) = team(&mut world, 0);
    let own = world.command(bob, |tx| tx.create_group("clinic")).unwrap();
    world.command(admin, |tx| tx.rename_group(&theirs, "clinic")).unwrap();
    [bob, admin, bob].into_iter().for_each(|one| world.sync(&[one]));
    super::standing::drop_mail(&mut world, bob);
    let read = |tx: &Tx| {
        tx.groups().read_list_again().and_then(|()| tx.jobs().task(swarmpost_client::social::TaskName::List))
    };
    let list = world.command(bob, read).unwrap().unwrap().request.mailbox;
    burn_home(&mut world, list);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    let named = ["clinic", "clinic-2", "founder"].map(|name| world.look(restored, |tx| tx.resolve(name)));
    assert_eq!(named, [own, theirs, world.address(admin).0]);
}

/// The swarm's loss is accepted while one member is off, which then comes back.
fn lose_and_return(world: &mut World) {
    let away = lose_but_for_one(world);
    world.start(away);
    world.run(Duration::from_secs(60));
}

fn lose_but_for_one(world: &mut World) -> NodeId {
    let (members, shard) = (world.nodes(NodeRole::Storage), swarmpost_base::ShardId(0));
    world.kill(members[0]);
    members[1..].iter().for_each(|&node| world.destroy(node));
    members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(swarmpost_directory::admin::Request::DeclareLost(members.clone()));
    let stranded = world.await_stranded(shard);
    world.give_up(&stranded, &[]);
    world.insist(swarmpost_directory::admin::Request::AcceptLoss(stranded));
    world.run(Duration::from_secs(30));
    members[0]
}

#[test]
fn a_member_that_returns_before_a_groups_record_hands_its_posts_over_once_that_is_back() {
    let mut world = super::losses::network(230);
    let (group, [admin, author]) = team(&mut world, 0);
    post(&mut world, author, group, "post");
    world.disconnect_workers();
    world.sync(&[author]);
    world.disconnect_workers();
    lose_and_return(&mut world);
    super::losses::attend(&mut world, &[admin]);
    world.run(Duration::from_secs(30));
    world.sync(&[admin]);
    assert_eq!(texts(&world, admin, group), ["post"]);
}

#[test]
fn a_post_that_is_handed_over_is_shown_though_its_author_has_since_been_removed() {
    let mut world = super::losses::network(235);
    let (group, [admin, author]) = team(&mut world, 0);
    world.disconnect_workers();
    post(&mut world, author, group, "post");
    world.sync(&[author]);
    world.disconnect_workers();
    let away = lose_but_for_one(&mut world);
    super::losses::attend(&mut world, &[admin]);
    remove(&mut world, admin, group, author);
    assert!(texts(&world, admin, group).is_empty());
    world.start(away);
    world.run(Duration::from_secs(60));
    world.sync(&[admin]);
    assert_eq!(texts(&world, admin, group), ["post"]);
}

#[test]
fn a_post_is_handed_over_though_its_group_has_a_new_key_and_has_changed_seventy_times_since() {
    let mut world = super::losses::network(236);
    let (group, [admin, author]) = team(&mut world, 0);
    world.disconnect_workers();
    post(&mut world, author, group, "post");
    world.sync(&[author]);
    world.disconnect_workers();
    let away = lose_but_for_one(&mut world);
    super::losses::attend(&mut world, &[admin]);
    remove(&mut world, admin, group, author);
    for newcomer in strangers(70) {
        world.command(admin, |tx| tx.add_members(&group, &[newcomer])).unwrap();
        world.sync(&[admin]);
    }
    world.start(away);
    world.run(Duration::from_secs(60));
    world.sync(&[admin]);
    assert_eq!(texts(&world, admin, group), ["post"]);
}

#[test]
fn a_hand_over_that_keeps_losing_power_brings_every_post_once_and_in_order() {
    let mut world = super::losses::network(237);
    let (group, [admin, author]) = team(&mut world, 0);
    world.disconnect_workers();
    // They do not compress, and so take several parcels.
    let noise = String::from_iter(strangers(100).map(|address| address.to_string()));
    let posts = Vec::from_iter((0..90).map(|number| format!("{number} {noise}")));
    posts.iter().for_each(|text| _ = post(&mut world, author, group, text));
    world.sync(&[author]);
    world.disconnect_workers();
    let away = lose_but_for_one(&mut world);
    let stutter = |world: &mut World| {
        for step in 0..36 {
            world.start(away);
            world.run(Duration::from_millis(1).mul_f64(1.3_f64.powi(step)));
            world.power_cut(away);
        }
    };
    stutter(&mut world);
    assert!(world.disk(away).files().iter().any(|(path, _)| path.ends_with("handed-over-in-part")));
    super::losses::attend(&mut world, &[admin]);
    stutter(&mut world);
    world.start(away);
    world.run(Duration::from_secs(30));
    world.sync(&[admin]);
    assert!(texts(&world, admin, group) == posts);
}

#[test]
fn a_post_whose_record_stays_away_is_left_for_its_author_to_send_again() {
    let mut world = super::losses::network(234);
    world.insist(world.setting(swarmpost_facts::Setting::Retention(Duration::from_secs(400))));
    let (group, [admin, reader, removed]) = team(&mut world, 0);
    world.disconnect_workers();
    remove(&mut world, admin, group, removed);
    post(&mut world, admin, group, "post");
    world.sync(&[admin]);
    world.disconnect_workers();
    lose_and_return(&mut world);
    for wait in [260, 1] {
        world.sync(&[reader]);
        world.run(Duration::from_secs(wait));
    }
    [admin, admin, reader].into_iter().for_each(|worker| super::losses::attend(&mut world, &[worker]));
    assert_eq!(texts(&world, reader, group), ["post"]);
}

#[test]
fn a_member_that_is_off_while_its_posts_wait_hands_nothing_over_twice() {
    let mut world = super::losses::network(235);
    world.insist(world.setting(swarmpost_facts::Setting::Retention(Duration::from_secs(300))));
    let (group, [author, reader]) = team(&mut world, 0);
    let (late, to) = (world.nodes(NodeRole::Storage)[0], world.address(reader).0);
    world.disconnect_workers();
    [group, to].into_iter().for_each(|to| _ = post(&mut world, author, to, "expired"));
    world.sync(&[author]);
    world.disconnect_workers();
    lose_and_return(&mut world);
    world.kill(late);
    world.run(Duration::from_secs(400));
    world.start(late);
    world.run(Duration::from_secs(30));
    world.sync(&[reader]);
    assert!(texts(&world, reader, world.address(author).0).is_empty());
}
