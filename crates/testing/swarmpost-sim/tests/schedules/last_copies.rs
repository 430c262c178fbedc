//! The only copy of a saved message is always handed over, and words that were called not sent never are.

use swarmpost_base::MessageId;
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::{NodeRole, Policy};
use swarmpost_wire::custody::AGAIN;
use swarmpost_wire::mail::{Item, ItemKind, Op, Refusal, Request};
use swarmpost_wire::peer::PeerFrame;

use crate::*;

const RETENTION: Duration = Duration::from_secs(60);

fn with_short_retention() -> (World, Mailbox, [NodeId; 5]) {
    swarm_in(Layout { policy: Policy { retention: RETENTION, ..Policy::default() }, ..Layout::default() })
}

/// Destroys every member but `spared`, which is off, and lets the shard begin again on new nodes.
fn burn_swarm(world: &mut World, mailbox: &Mailbox, spared: NodeId) {
    let (before, members) = (world.network().map.epochs(SHARD), world.members(mailbox));
    members.iter().filter(|node| **node != spared).for_each(|node| world.destroy(*node));
    members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(Order::DeclareLost(members));
    let stranded = world.await_stranded(SHARD);
    world.give_up(&stranded, &[]);
    world.insist(Order::AcceptLoss(stranded));
    world
        .wait_for("its epoch", seconds(60), |world| world.network().map.epochs(SHARD).is_later_than(&before));
    world.wait_for_status("a new swarm", seconds(60), |status| status.serving && status.settled);
}

fn waiting(world: &mut World, mailbox: &Mailbox) -> Vec<MessageId> {
    world.read(world.leader(SHARD).unwrap(), mailbox).ids
}

#[test]
fn a_second_loss_keeps_out_no_mail_of_the_first_though_other_mail_has_come_back_and_expired() {
    let (mut world, mailbox, [.., late]) = with_short_retention();
    let (resent, only_copy) = (world.item(100), world.item(100));
    assert_eq!(world.send(late, &mailbox, &[resent.clone(), only_copy.clone()]), Sent::Saved);
    world.run(seconds(2));
    world.kill(late);
    burn_swarm(&mut world, &mailbox, late);
    let extras =
        swarmpost_wire::custody::requiring(world.network().map.epochs(SHARD).current()).with(AGAIN, &());
    let request = Request { mailbox: mailbox.id, op: Op::Send(vec![resent]) };
    let exchange = world.ask_with(world.leader(SHARD).unwrap(), request, &extras, None);
    assert_eq!(world.finish_send(exchange), Sent::Saved);
    world.run(2 * RETENTION);
    assert_eq!(waiting(&mut world, &mailbox), []);

    burn_swarm(&mut world, &mailbox, late);
    world.start(late);
    world.run(seconds(10));
    assert!(waiting(&mut world, &mailbox).contains(&only_copy.id));
}

/// A text is saved just before a power cut, after which every node but one is restored. Returns that one, which runs again but
/// hears no other member until the network is healed.
fn restore_all_but_one(world: &mut World, mailbox: &Mailbox, members: [NodeId; 5]) -> (NodeId, MessageId) {
    let [leader, .., late] = members;
    let others = Vec::from_iter(world.all_nodes().into_iter().filter(|node| *node != late));
    let backups = Vec::from_iter(others.iter().map(|node| world.backup(*node)));
    let last = world.save_many(mailbox, 1)[0];
    world.run(Duration::from_millis(50));
    each(world, &[&others[..], &[late]].concat(), World::power_cut);
    others.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
    world.give_up(&[SHARD], &[leader]);
    each(world, &others, World::start);
    world.insist(Order::DeclareLost(vec![late]));
    world.start_new_history();
    world.run(seconds(10));
    world.save_many(mailbox, 3);
    world.filter_frames(move |_, to, frame| to != late || !matches!(frame, PeerFrame::Replica(_)));
    world.start(late);
    world.run(seconds(3));
    (late, last)
}

#[test]
fn a_crash_while_the_end_of_a_log_is_copied_out_loses_none_of_it() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (late, last) = restore_all_but_one(&mut world, &mailbox, members);
    world.slow_disk(late, Duration::from_millis(300));
    world.heal_network();
    let segments = |world: &World| {
        let files = world.disk(late).files();
        files.iter().filter(|(path, _)| path.starts_with("groups/") && path.ends_with("segment")).count()
    };
    let before = segments(&world);
    world.wait_for("the log to be cut", seconds(10), |world| segments(world) > before);
    world.hold_jobs(late, true);
    world.kill(late);
    world.hold_jobs(late, false);
    world.start(late);
    world.run(seconds(10));
    assert!(waiting(&mut world, &mailbox).contains(&last));
}

#[test]
fn nor_does_a_disk_that_has_no_room_for_that_copy() {
    let (mut world, mailbox, members) = swarm::<5>();
    let (late, last) = restore_all_but_one(&mut world, &mailbox, members);
    world.set_free_space(late, Some(0));
    world.heal_network();
    world.run(seconds(10));
    world.set_free_space(late, None);
    world.run(seconds(10));
    assert!(waiting(&mut world, &mailbox).contains(&last));
}

#[test]
fn after_a_plain_power_cut_words_that_have_lost_their_label_stay_unsent() {
    let (mut world, mailbox, members @ [leader, ..]) = swarm::<6>();
    let [failed, mut saved] =
        [(); 2].map(|()| Item { kind: ItemKind::LabelledHead { parts: 0 }, ..world.item(100) });
    saved.id.0[..MessageId::LABEL_BYTES].copy_from_slice(&failed.id.0[..MessageId::LABEL_BYTES]);
    world.partition(&[leader], &members[1..]);
    world.begin_send(leader, &mailbox, std::slice::from_ref(&failed));
    world.wait_for("the leader's fsync", seconds(1), |world| world.holders(failed.id) == [leader]);
    each(&mut world, &members, World::power_cut);
    world.heal_network();
    each(&mut world, &members[1..], World::start);
    world.save(&mailbox, &saved);
    let told = world.send(members[1], &mailbox, std::slice::from_ref(&failed));
    assert_eq!(told, Sent::Refused(Refusal::IdTaken(saved.id)));
    world.start(leader);
    world.run(seconds(10));
    assert_eq!(waiting(&mut world, &mailbox)[1..], [saved.id]);
}
