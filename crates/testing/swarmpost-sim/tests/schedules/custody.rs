//! What the nodes do so that lost mail can be healed: epochs, proofs, and handing set-aside mail over.

use swarmpost_base::{Extras, MessageId};
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::{Epochs, NodeRole, Policy};
use swarmpost_wire::custody::{AGAIN, CHECKED, Checked, EPOCHS, LOST, STUB, Stub, requiring};
use swarmpost_wire::mail::{Item, ItemKind, LossMark, Op, Refusal, Reply, Request};

use super::*;

fn epochs(world: &World) -> Epochs {
    world.network().map.epochs(SHARD)
}

fn sorted(mut ids: Vec<MessageId>) -> Vec<MessageId> {
    ids.sort();
    ids
}

fn reboot_everything(world: &mut World) {
    let (nodes, before) = (world.all_nodes(), epochs(world));
    each(world, &nodes, World::power_cut);
    world.heal();
    world.wait_for("a new epoch", seconds(10), |world| epochs(world).is_later_than(&before));
}

fn set_retention(world: &mut World, retention: Duration) {
    world.insist(world.setting(swarmpost_facts::Setting::Retention(retention)));
    world.run(seconds(2));
}

fn send_with(world: &mut World, mailbox: &Mailbox, extras: &Extras) -> (Sent, Extras) {
    let request = Request { mailbox: mailbox.id, op: Op::Send(vec![world.item(100)]) };
    let follower = world.members(mailbox).into_iter().find(|node| Some(*node) != world.leader(SHARD));
    let exchange = world.ask_with(follower.unwrap(), request, extras, None);
    (world.finish_send(exchange), world.extras(exchange).clone())
}

/// Shows the leader a stub, and returns the mark of loss that a reader then sees.
fn show(world: &mut World, mailbox: &Mailbox, stub: Stub) -> Option<LossMark> {
    assert_eq!(send_with(world, mailbox, &Extras::default().with(LOST, &stub)).0, Sent::Saved);
    let fetch = world.begin_fetch(world.members(mailbox)[1], mailbox, Cursor::default(), None, false);
    let Some(Reply::Page(page)) = world.finish(fetch).pop() else { panic!("no page") };
    page.loss
}

/// Declares `lost` so, brings in as many new nodes, and accepts the loss.
fn accept_loss(world: &mut World, lost: &[NodeId], survivors: &[NodeId]) {
    lost.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(Order::DeclareLost(lost.to_vec()));
    let stranded = world.await_stranded(SHARD);
    world.give_up(&stranded, survivors);
    world.insist(Order::AcceptLoss(stranded));
}

#[test]
fn a_reboot_begins_an_epoch_that_has_lost_nothing_and_a_change_of_leader_begins_none() {
    let (mut world, mailbox, [leader, ..]) = swarm::<5>();
    world.kill(leader);
    let saved = world.save_many(&mailbox, 3);
    world.heal();
    assert_eq!(epochs(&world), Epochs::default());
    reboot_everything(&mut world);
    assert_eq!(world.called_lost(&mailbox), []);
    let stub = world.stub(&mailbox, saved[2]).unwrap();
    assert_eq!(show(&mut world, &mailbox, stub), None);
}

#[test]
fn mail_that_is_marked_as_a_resend_is_not_remembered_by_a_shard_that_has_lost_nothing() {
    let (mut world, mailbox, _) = swarm::<5>();
    world.save_many(&mailbox, 1);
    reboot_everything(&mut world);
    let checked = Checked { epoch: epochs(&world).current(), is_required: false };
    let [plain, marked] = [Extras::default(), Extras::default().with(AGAIN, &())].map(|extras| {
        let last_index = |world: &World| world.copy(world.leader(SHARD).unwrap(), SHARD).unwrap().synced;
        let (before, extras) = (last_index(&world), extras.with(CHECKED, &checked));
        (0..20).for_each(|_| assert_eq!(send_with(&mut world, &mailbox, &extras).0, Sent::Saved));
        last_index(&world) - before
    });
    assert!(marked < plain + 10, "{marked} entries, against {plain}");
}

#[test]
fn an_unnoticed_restore_shows_in_the_stubs_of_just_the_mail_that_it_lost() {
    let (mut world, mailbox, _) = swarm::<5>();
    let backup = world.backup_everything();
    let mut lost = world.save_many(&mailbox, 2);
    reboot_everything(&mut world);
    lost = world
        .read(world.members(&mailbox)[0], &mailbox)
        .ids
        .into_iter()
        .skip_while(|id| *id != lost[0])
        .collect();
    world.restore_everything(&backup);
    world.save_many(&mailbox, 30);
    world.heal();
    assert_eq!(world.called_lost(&mailbox), sorted(lost));
}

#[test]
fn a_send_that_requires_an_earlier_epoch_is_refused_and_told_of_the_later() {
    let (mut world, mailbox, _) = swarm::<5>();
    let requiring = |world: &World| {
        Extras::default().with(CHECKED, &Checked { epoch: epochs(world).current(), is_required: true })
    };
    let earlier = requiring(&world);
    reboot_everything(&mut world);
    let (sent, extras) = send_with(&mut world, &mailbox, &earlier);
    assert_eq!((sent, extras.get(EPOCHS)), (Sent::Refused(Refusal::OtherEpoch), Some(epochs(&world))));
    let later = requiring(&world);
    let (sent, extras) = send_with(&mut world, &mailbox, &later);
    assert_eq!((sent, extras.get(EPOCHS)), (Sent::Saved, None));
}

#[test]
fn only_a_real_stub_proves_a_loss_to_readers_and_the_map_and_only_once() {
    let (mut world, mailbox, _) = swarm::<5>();
    let kept = world.save_many(&mailbox, 1)[0];
    let backup = world.backup_everything();
    reboot_everything(&mut world);
    let lost = world.save_many(&mailbox, 1)[0];
    world.restore_everything(&backup);
    world.heal();
    let [mut forged, real] = [kept, lost].map(|id| world.stub(&mailbox, id).unwrap());
    forged.saved.index += 100;
    assert_eq!(show(&mut world, &mailbox, forged), None);

    let mark = show(&mut world, &mailbox, real);
    assert!(mark.is_some());
    world.wait_for("the map to show it", seconds(5), |world| {
        world.network().map.proven_losses(world.network().roster.time()) == [SHARD]
    });
    reboot_everything(&mut world);
    assert_eq!(show(&mut world, &mailbox, real), mark);
}

#[test]
fn mail_of_the_last_second_before_three_disks_went_back_is_called_lost() {
    let (mut world, mailbox, [leader, a, b, c, d]) = swarm::<5>();
    let (three, directory) = ([b, c, d], world.nodes(NodeRole::Directory));
    let backups = three.map(|node| world.backup(node));
    world.partition(&three, &[&[leader, a], &directory[..]].concat());
    let lost = world.save_many(&mailbox, 1);
    for (node, backup) in three.into_iter().zip(&backups) {
        world.roll_back(node, backup);
    }
    world.give_up(&[SHARD], &[leader, a]);
    world.heal();
    assert_eq!(world.called_lost(&mailbox), lost);
}

#[test]
fn mail_is_called_lost_and_handed_over_though_the_survivor_has_a_deposed_leaders_entries_in_its_place() {
    let (mut world, mailbox, [leader, rest @ ..]) = swarm::<5>();
    world.partition(&[leader], &rest);
    let unsaved = [(); 8].map(|()| world.item(100));
    assert_eq!(world.send(leader, &mailbox, &unsaved), Sent::Unknown);
    let lost = world.save_many(&mailbox, 1);
    each(&mut world, &rest, World::power_cut);
    accept_loss(&mut world, &rest, &[leader]);
    world.wait_for("its sender to be told", seconds(60), |world| world.called_lost(&mailbox) == lost);
    world.heal();
    world.run(seconds(5));
    assert!(world.read(world.members(&mailbox)[0], &mailbox).ids.contains(&lost[0]));
}

#[test]
fn mail_that_had_expired_before_its_swarm_burnt_is_not_called_lost_however_long_the_operator_takes() {
    let day = seconds(30);
    let policy = Policy { retention: 14 * day, ..Policy::default() };
    let (mut world, mailbox, members) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let pass_days = |world: &mut World, days: u32| world.run(days * day);
    pass_days(&mut world, 19);
    let lost = world.save_many(&mailbox, 2);
    pass_days(&mut world, 10);
    each(&mut world, &members, World::destroy);
    world.run(seconds(30));
    pass_days(&mut world, 10);
    accept_loss(&mut world, &members, &[]);
    world.heal();
    world.wait_for("its epoch", seconds(5), |world| epochs(world).last_loss().is_some());
    assert_eq!(world.called_lost(&mailbox), sorted(lost));
}

#[test]
fn a_second_fire_neither_hides_the_first_nor_revives_what_had_expired() {
    let day = seconds(30);
    let policy = Policy { retention: 14 * day, ..Policy::default() };
    let (mut world, mailbox, _) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let mut lost = Vec::new();
    for fire in 1..=2 {
        world.save_many(&mailbox, 1);
        world.run(19 * day);
        lost.extend(world.save_many(&mailbox, 2));
        let before = epochs(&world).last_loss().copied();
        world.burn_swarm(SHARD);
        world.wait_for("its epoch", seconds(5), |world| epochs(world).last_loss().copied() != before);
        assert_eq!(world.called_lost(&mailbox), sorted(lost.clone()), "after fire {fire}");
    }
}

#[test]
fn a_loss_is_judged_by_the_retentions_before_it_and_by_no_later_one() {
    let (short, long) = (seconds(30), seconds(3600));
    let policy = Policy { retention: short, ..Policy::default() };
    let (mut world, mailbox, _) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    world.run(seconds(150));
    set_retention(&mut world, long);
    let lost = world.save_many(&mailbox, 1);
    world.run(seconds(150));
    world.burn_swarm(SHARD);
    world.wait_for("its epoch", seconds(5), |world| epochs(world).last_loss().is_some());
    assert_eq!(world.called_lost(&mailbox), lost, "mail that had expired is called lost");
    set_retention(&mut world, short);
    reboot_everything(&mut world);
    assert_eq!(world.called_lost(&mailbox), lost, "the resend is cancelled");
}

#[test]
fn a_member_that_was_long_away_hands_over_only_what_had_not_expired_by_the_loss() {
    let policy = Policy { retention: seconds(300), ..Policy::default() };
    let (mut world, mailbox, [rest @ .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let expired = world.save_many(&mailbox, 1);
    world.run(seconds(250));
    let waiting = world.save_many(&mailbox, 1);
    world.run(seconds(2));
    world.kill(late);
    world.run(seconds(200));
    each(&mut world, &rest, World::destroy);
    accept_loss(&mut world, &[&rest[..], &[late]].concat(), &[]);
    world.wait_for("its epoch", seconds(60), |world| epochs(world).last_loss().is_some());
    world.heal();
    world.run(seconds(10));
    let read = world.read(world.members(&mailbox)[0], &mailbox).ids;
    assert!(read.contains(&waiting[0]) && !read.contains(&expired[0]));
}

#[test]
fn a_shard_that_goes_on_from_a_member_that_was_long_away_serves_only_what_had_not_expired() {
    let policy = Policy { retention: seconds(300), ..Policy::default() };
    let (mut world, mailbox, [rest @ .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    world.save_many(&mailbox, 1);
    world.run(seconds(250));
    let waiting = world.save_many(&mailbox, 1);
    world.run(seconds(2));
    world.kill(late);
    world.run(seconds(200));
    each(&mut world, &rest, World::destroy);
    world.start(late);
    accept_loss(&mut world, &rest, &[late]);
    world.wait_for("its epoch", seconds(60), |world| epochs(world).last_loss().is_some());
    world.run(seconds(5));
    assert_eq!(world.read(late, &mailbox).ids, waiting);
}

#[test]
fn a_member_hands_over_no_expired_mail_whose_time_a_compaction_has_taken() {
    let policy = Policy { retention: seconds(1400), ..Policy::default() };
    let (mut world, mailbox, [rest @ .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    world.save_many(&mailbox, 1);
    world.run(seconds(40));
    let expired = world.save_many(&mailbox, 1)[0];
    world.insist(world.setting(swarmpost_facts::Setting::Retention(seconds(140))));
    // The first message has left the log by then, and the second is waiting.
    world.run(seconds(125));
    assert_eq!(world.read(late, &mailbox).ids, [expired]);
    world.kill(late);
    world.run(seconds(250));
    each(&mut world, &rest, World::destroy);
    accept_loss(&mut world, &[&rest[..], &[late]].concat(), &[]);
    world.wait_for("its epoch", seconds(60), |world| epochs(world).last_loss().is_some());
    world.heal();
    world.run(seconds(10));
    assert!(!world.read(world.members(&mailbox)[0], &mailbox).ids.contains(&expired));
}

#[test]
fn members_that_return_after_an_accepted_loss_hand_over_what_was_not_dropped_once_and_in_order() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (away, survivors) = members.split_at(3);
    world.partition(away, survivors);
    let dropped = world.save_many(&mailbox, 1)[0];
    let through = world.read(away[0], &mailbox).next;
    let op = Op::Drop { through, cursor: world.cursor(&mailbox, through) };
    let drop = world.ask(away[0], Request { mailbox: mailbox.id, op }, Some(&mailbox.key));
    assert_eq!(world.finish(drop), [Reply::Dropped]);
    let mut waiting = world.save_many(&mailbox, 300);
    let part = Item { kind: ItemKind::Part { index: 0 }, ..world.item(1000) };
    let head = Item { kind: ItemKind::Head { parts: 1 }, ..part.clone() };
    waiting.push(head.id);
    assert_eq!(world.send(away[0], &mailbox, &[part, head]), Sent::Saved);

    each(&mut world, away, World::power_cut);
    world.heal_network();
    accept_loss(&mut world, away, survivors);
    world.save_many(&mailbox, 1);
    world.heal();
    world.run(seconds(5));
    let mut read = world.read(world.members(&mailbox)[0], &mailbox).ids;
    assert!(!read.contains(&dropped));
    read.retain(|id| waiting.contains(id));
    assert_eq!(read, waiting);

    reboot_everything(&mut world);
    world.run(seconds(5));
    for node in members {
        assert!(world.report(node).metrics.contains(&("member_items_handed_over_total".into(), 0)));
    }
}

#[test]
fn a_member_that_missed_a_cold_start_and_a_compaction_keeps_its_log_only_if_that_has_lost_mail() {
    for is_restore in [true, false] {
        let policy = Policy { retention: seconds(14), ..Policy::default() };
        let (mut world, mailbox, [leader, .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
        let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != late));
        let backups = Vec::from_iter(others.iter().map(|node| world.backup(*node)));
        let last = world.save_many(&mailbox, 1)[0];
        world.run(seconds(2));
        each(&mut world, &[&others[..], &[late]].concat(), World::power_cut);
        if is_restore {
            others.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
            world.give_up(&[SHARD], &[leader]);
        }
        each(&mut world, &others, World::start);
        world.insist(Order::DeclareLost(vec![late]));
        world.save_many(&mailbox, 30);
        world.run(seconds(25));
        world.start(late);
        world.run(seconds(10));
        assert_eq!(world.read(leader, &mailbox).ids.contains(&last), is_restore);
        assert_eq!(
            world.disk(late).files().iter().any(|(path, _)| path.starts_with("set-aside")),
            is_restore
        );
    }
}

#[test]
fn a_file_is_handed_over_whole_though_the_parts_that_a_backup_had_have_expired() {
    let policy = Policy { retention: seconds(60), ..Policy::default() };
    let (mut world, mailbox, [leader, .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != late));
    let head = Item { kind: ItemKind::Head { parts: 2 }, ..world.item(1000) };
    let [first, second] = [0, 1].map(|index| Item { kind: ItemKind::Part { index }, ..head.clone() });
    assert_eq!(world.send(leader, &mailbox, &[first]), Sent::Saved);
    world.run(seconds(2));
    let backups = Vec::from_iter(others.iter().map(|node| world.backup(*node)));
    assert_eq!(world.send(leader, &mailbox, &[second, head.clone()]), Sent::Saved);
    world.run(seconds(2));
    each(&mut world, &[&others[..], &[late]].concat(), World::power_cut);
    others.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.give_up(&[SHARD], &[leader]);
    each(&mut world, &others, World::start);
    world.insist(Order::DeclareLost(vec![late]));
    world.save_many(&mailbox, 30);
    world.run(seconds(100));
    world.start(late);
    world.run(seconds(10));
    assert_eq!(world.read(leader, &mailbox).ids, [head.id]);
}

/// Whether a member gives a text again that it has handed over, if the swarm burns a second time so long after.
/// If it was `resent_before`, its sender had stored it again that long before the member returned.
fn is_handed_over_again(resent_before: Option<Duration>, after: Duration) -> bool {
    handed_over_again(resent_before, after)[1]
}

/// The same for an earlier text, which no sender ever stores again, and then for that one.
fn handed_over_again(resent_before: Option<Duration>, after: Duration) -> [bool; 2] {
    let policy = Policy { retention: seconds(300), ..Policy::default() };
    let (mut world, mailbox, [rest @ .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let earlier = world.read(late, &mailbox).ids[0];
    let items = [world.item(100)];
    let text = items[0].id;
    assert_eq!(world.send(late, &mailbox, &items), Sent::Saved);
    world.run(seconds(2));
    world.kill(late);
    each(&mut world, &rest, World::destroy);
    accept_loss(&mut world, &[&rest[..], &[late]].concat(), &[]);
    world.wait_for("its epoch", seconds(60), |world| epochs(world).last_loss().is_some());
    if let Some(wait) = resent_before {
        assert_eq!(world.send(world.leader(SHARD).unwrap(), &mailbox, &items), Sent::Saved);
        world.run(wait);
    }
    world.start(late);
    world.run(seconds(10));
    assert!(world.read(world.members(&mailbox)[0], &mailbox).ids.contains(&text));
    world.kill(late);
    // As if it had joined another swarm, it has no later copy.
    world.delete_files(late, "groups/");
    world.run(after);

    let (before, members) = (epochs(&world), world.members(&mailbox));
    let others = Vec::from_iter(members.into_iter().filter(|node| *node != late));
    each(&mut world, &others, World::destroy);
    accept_loss(&mut world, &[&others[..], &[late]].concat(), &[]);
    world.wait_for("its epoch", seconds(60), |world| epochs(world).is_later_than(&before));
    world.start(late);
    world.run(seconds(10));
    let waiting = world.read(world.members(&mailbox)[0], &mailbox).ids;
    [earlier, text].map(|id| waiting.contains(&id))
}

#[test]
fn a_log_is_handed_over_again_after_a_second_loss_unless_its_mail_had_expired() {
    assert!(is_handed_over_again(None, seconds(1)), "the last copy stays in its folder");
    assert!(!is_handed_over_again(None, seconds(500)), "expired mail is back");
}

#[test]
fn a_second_loss_revives_no_mail_that_the_leader_had_before_it_was_offered() {
    assert!(!is_handed_over_again(Some(seconds(1)), seconds(500)));
}

#[test]
fn a_second_loss_keeps_a_logs_unexpired_mail_though_some_of_the_rest_has_expired() {
    assert!(handed_over_again(Some(seconds(270)), seconds(230))[0], "the last copy stays in its folder");
}

#[test]
fn mail_that_old_disks_saved_is_handed_over_though_its_member_returns_before_the_later_ones_are_declared() {
    let policy = Policy { retention: seconds(60), ..Policy::default() };
    let (mut world, mailbox, [leader, .., late]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != late));
    let old = world.backup_everything();
    world.save_many(&mailbox, 20);
    world.run(seconds(300));
    let later = Vec::from_iter(others.iter().map(|node| world.backup(*node)));
    world.restore_everything(&old);
    world.run(seconds(10));
    let text = world.save_many(&mailbox, 1)[0];
    world.run(seconds(3));
    each(&mut world, &[&others[..], &[late]].concat(), World::power_cut);
    others.iter().zip(&later).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.give_up(&[SHARD], &[leader]);
    each(&mut world, &others, World::start);
    world.insist(Order::DeclareLost(vec![late]));
    world.run(seconds(10));
    world.start(late);
    world.run(seconds(10));
    world.start_new_history();
    world.run(seconds(20));
    assert!(world.read(leader, &mailbox).ids.contains(&text), "the last copy stays in its folder");
}

#[test]
fn an_unchecked_log_that_cannot_be_read_is_kept() {
    let (mut world, _, [.., late]) = swarm::<5>();
    world.kill(late);
    let base = "set-aside/0-1-unchecked/base";
    world.disk(late).shared().replace(base, &[7; 200]).unwrap();
    world.start(late);
    world.run(seconds(10));
    let paths = Vec::from_iter(world.disk(late).files().into_iter().map(|(path, _)| path));
    assert!(paths.iter().any(|path| path == base), "it was deleted unread");
    assert!(paths.iter().any(|path| path.ends_with("handed-over")), "it holds up the node's retirement");
}

#[test]
fn a_repeat_gets_a_stub_as_old_as_its_mail() {
    let policy = Policy { retention: seconds(420), ..Policy::default() };
    let (mut world, mailbox, [leader, ..]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let request = Request { mailbox: mailbox.id, op: Op::Send(vec![world.item(100)]) };
    let [first, repeat] = [(); 2].map(|()| {
        world.run(seconds(200));
        let exchange = world.ask_with(leader, request.clone(), &requiring(epochs(&world).current()), None);
        assert_eq!(world.finish_send(exchange), Sent::Saved);
        world.extras(exchange).get(STUB).unwrap().saved.time
    });
    assert!(first.0.abs_diff(repeat.0) <= 35, "{first:?} and {repeat:?} are more than a step apart");
}

/// Whether a text comes back that was saved just before a power cut, after which every node but one member was restored.
fn last_text_is_handed_over(is_declared: bool) -> bool {
    let (mut world, mailbox, [leader, .., late]) = swarm::<5>();
    let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != late));
    let backups = Vec::from_iter(others.iter().map(|node| world.backup(*node)));
    let last = world.save_many(&mailbox, 1)[0];
    world.run(Duration::from_millis(50));
    each(&mut world, &[&others[..], &[late]].concat(), World::power_cut);
    others.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.give_up(&[SHARD], &[leader]);
    each(&mut world, &others, World::start);
    world.insist(Order::DeclareLost(vec![late]));
    if is_declared {
        world.start_new_history();
    }
    world.run(seconds(10));
    world.save_many(&mailbox, 3);
    world.start(late);
    world.run(seconds(10));
    world.read(leader, &mailbox).ids.contains(&last)
}

#[test]
fn after_a_restore_a_member_hands_over_mail_whose_commit_it_had_not_recorded() {
    assert!(last_text_is_handed_over(true), "its last copy is overwritten");
}

#[test]
fn a_member_hands_over_the_end_of_its_log_even_before_the_restore_is_declared() {
    assert!(last_text_is_handed_over(false), "its last copy is overwritten");
}
