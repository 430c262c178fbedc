//! Losses that are accepted while the last copies are half filled, or damaged.

use std::collections::BTreeSet;

use swarmpost_base::{MessageId, codec};
use swarmpost_directory::admin::{Outlook, Request, Response, Status};
use swarmpost_map::{NodeRole, Policy};
use swarmpost_wire::{mail::Item, peer::PeerFrame, report::Control};

use crate::*;

/// The kind of member frame that carries a ledger.
const LEDGER_FRAME: u8 = 7;

/// Destroys `lost`, replaces them, and waits until the shard has given up.
fn lose(world: &mut World, lost: &[NodeId]) {
    for &node in lost {
        world.destroy(node);
        world.join(NodeRole::Storage);
    }
    world.insist(Request::DeclareLost(lost.to_vec()));
    world.await_stranded(SHARD);
}

fn accept_loss(world: &mut World, survivors: &[NodeId]) {
    world.give_up(&[SHARD], survivors);
    world.expect_word_of_loss(&[SHARD]);
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
}

#[test]
fn mail_saved_after_a_loss_in_mid_refill_lives_its_whole_life_and_is_stored_once() {
    let policy = Policy { retention: seconds(140), ..Policy::default() };
    let (mut world, mailbox, [lost @ .., survivor]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    let began = world.time();
    world.save_many(&mailbox, 100);
    world.set_copy_pace(1);
    // The log is compacted through the first message, by a ledger in which the other hundred have expired too.
    world.run(began + seconds(149) - world.time());
    world.wipe(survivor);
    world.start(survivor);
    world.wait_for("the snapshot", seconds(5), |world| world.copy(survivor, SHARD).is_some());
    world.run(Duration::from_millis(100));
    lose(&mut world, &lost);
    world.set_copy_pace(1 << 20);
    accept_loss(&mut world, &[survivor]);

    world.save_many(&mailbox, 1);
    world.run(seconds(15));
    let letter = world.item(200);
    world.save(&mailbox, &letter);
    world.save(&mailbox, &letter);
    world.run(seconds(137));
    assert!(world.read_everywhere(&mailbox).iter().all(|fetched| fetched.ids == [letter.id]));
    world.run(seconds(10));
    assert_eq!(world.read(survivor, &mailbox).ids, []);
    world.heal();
}

/// Five letters are followed by enough to close their segment. Of the two survivors, the first has the longer log.
fn two_survivors() -> (World, Mailbox, Vec<Item>, [NodeId; 2]) {
    let (mut world, mailbox, [lost @ .., best, other]) = swarm::<5>();
    let letters: Vec<_> = (0..5).map(|_| world.item(200)).collect();
    letters.iter().for_each(|letter| world.save(&mailbox, letter));
    let busy = world.mailbox_in(SHARD);
    world.save_many(&busy, 80);
    world.run(seconds(10));
    world.kill(other);
    world.save_many(&busy, 2);
    world.run(seconds(1));
    each(&mut world, &lost, World::power_cut);
    world.start(other);
    lose(&mut world, &lost);
    (world, mailbox, letters, [best, other])
}

#[test]
fn an_entry_that_is_damaged_in_the_founder_is_fetched_from_a_log_that_was_set_aside() {
    let (mut world, mailbox, letters, survivors @ [best, _]) = two_survivors();
    world.give_up(&[SHARD], &survivors);
    assert!(world.damage(best, &letters[2].body));
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.heal();
    let ids: Vec<_> = letters.iter().map(|letter| letter.id).collect();
    assert!(world.read_everywhere(&mailbox).iter().all(|fetched| fetched.ids[1..6] == ids));
}

#[test]
fn entries_that_no_survivor_can_read_are_named_and_a_second_acceptance_gives_up_only_them() {
    let (mut world, mailbox, letters, survivors @ [best, other]) = two_survivors();
    // One is in the middle of its mailbox, and one is its last.
    for (node, letter) in survivors.into_iter().flat_map(|node| [(node, &letters[1]), (node, &letters[4])]) {
        assert!(world.damage(node, &letter.body));
    }
    accept_loss(&mut world, &survivors);
    world.wait_for("the first", seconds(5), |world| {
        world.copy(other, SHARD).is_some_and(|copy| copy.history > 0)
    });

    // A member that is away may have them.
    world.kill(other);
    world.run(seconds(30));
    let says = |world: &World, words: &str| matches!(world.copy(best, SHARD).unwrap().health, CopyHealth::Waiting(why) if why.to_string().contains("damaged") && why.to_string().contains(words));
    assert!(says(&world, &other.to_string()), "{}", world.describe());
    assert!(world.admin(Request::AcceptLoss(vec![SHARD])).is_err());
    world.start(other);
    world.await_stranded(SHARD);
    assert!(says(&world, "accept the loss"));

    world.expect_stand_ins(&[SHARD]);
    accept_loss(&mut world, &[best]);
    world.heal();
    for fetched in world.read_everywhere(&mailbox) {
        let is_there = Vec::from_iter(letters.iter().map(|letter| fetched.ids.contains(&letter.id)));
        assert_eq!(is_there, [true, false, true, true, false]);
    }
}

/// Five letters in a closed segment, of which the second is damaged at every member.
fn damaged_everywhere() -> (World, Mailbox, Vec<Item>, [NodeId; 5]) {
    let (mut world, mailbox, members) = swarm::<5>();
    let letters: Vec<_> = (0..5).map(|_| world.item(200)).collect();
    letters.iter().for_each(|letter| world.save(&mailbox, letter));
    let busy = world.mailbox_in(SHARD);
    world.save_many(&busy, 80);
    world.run(seconds(10));
    assert!(members.iter().all(|node| world.damage(*node, &letters[1].body)));
    (world, mailbox, letters, members)
}

/// As the operator's commands judge it.
fn is_damage_named(world: &mut World) -> bool {
    let Ok(Response::Status(status)) = world.admin(Request::Status) else { return false };
    let unmended = status.unmended;
    Status { unmended, ..world.status() }.is_blocked_by_damage(SHARD)
}

/// Accepts the loss as often as the status asks, and finds that it cost the second letter alone.
fn assert_only_damage_is_given_up(mut world: World, mailbox: &Mailbox, letters: &[Item], members: &[NodeId]) {
    world.expect_stand_ins(&[SHARD]);
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.await_stranded(SHARD);
    accept_loss(&mut world, members);
    world.run(seconds(5));
    world.await_stranded(SHARD);
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.heal();
    for fetched in world.read_everywhere(mailbox) {
        let missing = letters.iter().filter(|letter| !fetched.ids.contains(&letter.id));
        assert_eq!(Vec::from_iter(missing), [&letters[1]]);
    }
}

#[test]
fn damage_in_every_copy_is_named_and_can_be_given_up_though_it_holds_up_no_member() {
    let (mut world, mailbox, letters, members) = damaged_everywhere();
    world.wait_for("the scrub to find it", seconds(7200), |world| {
        world.run(seconds(30));
        let answer = world.admin(Request::Status);
        matches!(answer, Ok(Response::Status(status)) if status.unmended == [SHARD].into())
    });
    assert!(world.status().ready, "it would stop every restart");
    assert_only_damage_is_given_up(world, &mailbox, &letters, &members);
}

#[test]
fn a_shard_that_no_member_can_replay_is_out_until_its_damage_is_given_up() {
    let (mut world, mailbox, letters, members) = damaged_everywhere();
    each(&mut world, &members, World::kill);
    each(&mut world, &members, World::damage_index);
    each(&mut world, &members, World::start);
    world.wait_for_status("the damage to be named", seconds(30), |status| {
        status.shards[0].outlook == Outlook::Refusing && status.is_blocked_by_damage(SHARD)
    });
    assert_only_damage_is_given_up(world, &mailbox, &letters, &members);
}

#[test]
fn damage_that_blocks_a_refill_can_be_given_up_once_no_voter_may_return() {
    let (mut world, mailbox, mut letters, [gone, away, rest @ ..]) = damaged_everywhere();
    assert!(world.admin(Request::AcceptLoss(vec![SHARD])).is_err());
    world.destroy(gone);
    world.join(NodeRole::Storage);
    world.insist(Request::DeclareLost(vec![gone]));
    world.wait_for("the damage to be named", seconds(60), is_damage_named);
    world.kill(away);
    world.run(seconds(5));
    assert!(world.admin(Request::AcceptLoss(vec![SHARD])).is_err());
    letters.push(world.item(200));
    world.save(&mailbox, &letters[5]);
    world.start(away);
    world.wait_for("its return", seconds(60), is_damage_named);
    assert_only_damage_is_given_up(world, &mailbox, &letters, &rest);
}

/// The only sound copy of the letter is on the node that is returned, which is off and has been declared lost.
fn sound_only_on_a_lost_member() -> (World, Mailbox, Item, Vec<MessageId>, [NodeId; 6]) {
    let (mut world, mailbox, [away, rest @ ..]) = swarm::<5>();
    let letter = world.item(200);
    world.save(&mailbox, &letter);
    let later = world.save_many(&mailbox, 80);
    world.run(seconds(10));
    world.power_cut(away);
    assert!(rest.iter().all(|node| world.damage(*node, &letter.body)));
    let newcomer = world.join(NodeRole::Storage);
    world.insist(Request::DeclareLost(vec![away]));
    world.run(Policy::default().replace_after);
    assert!(is_damage_named(&mut world));
    let [a, b, c, d] = rest;
    (world, mailbox, letter, later, [away, newcomer, a, b, c, d])
}

#[test]
fn no_restart_lets_a_shard_move_onto_members_that_a_hole_holds_up() {
    let (mut world, mailbox, old) = swarm::<5>();
    let letter = world.item(200);
    world.save(&mailbox, &letter);
    world.save_many(&mailbox, 80);
    world.run(seconds(10));
    assert!(old.iter().all(|node| world.damage(*node, &letter.body)));
    old.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.filter_frames(|_, _, frame| !matches!(frame, PeerFrame::Member(bytes) if bytes[1] == LEDGER_FRAME));
    world.insist(Request::Retire(old.to_vec()));
    world.run(seconds(90));
    assert!(world.status().is_blocked_by_damage(SHARD));
    for _ in 0..3 {
        each(&mut world, &old, World::stop_and_wait);
        each(&mut world, &old, World::start);
        world.run(seconds(20));
        let voters = world.status().shards[0].voters.clone();
        assert!(old.iter().all(|node| voters.contains(node)), "{voters:?}");
    }
}

#[test]
fn a_lost_member_is_replaced_though_an_entry_is_damaged_everywhere() {
    let (mut world, mailbox, _, _, [_, _, a, b, ..]) = sound_only_on_a_lost_member();
    each(&mut world, &[a, b], World::kill);
    world.run(seconds(10));
    world.save_many(&mailbox, 1);
    assert_eq!(world.network().roster.shards[0].history, 0);
}

#[test]
fn a_new_member_serves_though_an_entry_is_damaged_everywhere_and_so_does_one_that_loses_its_index() {
    let (mut world, mailbox, letter, _, [_, newcomer, old, other, ..]) = sound_only_on_a_lost_member();
    assert_eq!(world.copy(newcomer, SHARD).unwrap().health, CopyHealth::Current);
    let all = world.read(old, &mailbox).ids;
    assert!(all.contains(&letter.id));
    assert_eq!(world.read(newcomer, &mailbox).ids, all);
    world.kill(other);
    world.damage_index(other);
    world.start(other);
    world.run(seconds(20));
    assert_eq!(world.read(other, &mailbox).ids, all);
}

#[test]
fn a_shard_moves_twice_with_an_entry_that_is_damaged_everywhere_and_loses_not_even_that_text() {
    let (mut world, mailbox, letters, mut old) = damaged_everywhere();
    let mut all = world.read(old[0], &mailbox).ids;
    for _ in 0..2 {
        let new = old.map(|_| world.join(NodeRole::Storage));
        world.insist(Request::Retire(old.to_vec()));
        world.wait_for("the move", seconds(120), |world| {
            all.extend(world.save_many(&mailbox, 1));
            world.run(seconds(1));
            old.iter().all(|node| world.copy(*node, SHARD).is_none())
        });
        each(&mut world, &new, World::power_cut);
        each(&mut world, &new, World::start);
        letters.iter().for_each(|letter| world.save(&mailbox, letter));
        new.iter().for_each(|node| assert_eq!(world.read(*node, &mailbox).ids, all));
        old = new;
    }
    assert_eq!(world.network().roster.shards[0].history, 0);
}

#[test]
fn a_move_waits_for_the_member_that_may_have_the_last_sound_copy() {
    let (mut world, mailbox, old @ [away, rest @ ..]) = swarm::<5>();
    let letter = world.item(200);
    world.save(&mailbox, &letter);
    world.save_many(&mailbox, 80);
    world.run(seconds(10));
    world.kill(away);
    assert!(rest.iter().all(|node| world.damage(*node, &letter.body)));
    old.iter().for_each(|_| _ = world.join(NodeRole::Storage));
    world.insist(Request::Retire(old.to_vec()));
    world.run(seconds(90));
    assert!(world.status().shards[0].voters.contains(&away));
    world.start(away);
    world
        .wait_for("the move", seconds(60), |world| old.iter().all(|node| world.copy(*node, SHARD).is_none()));
    world.run(seconds(15));
    assert!(!is_damage_named(&mut world));
}

#[test]
fn damage_is_never_given_up_unasked_and_a_member_that_returns_mends_it_in_place() {
    let (mut world, mailbox, letter, mut later, [_, _, member, ..]) = sound_only_on_a_lost_member();
    world.run(Policy::default().replace_after);
    assert!(is_damage_named(&mut world));
    later.extend(world.save_many(&mailbox, 1));
    world.heal();
    later.insert(0, letter.id);
    assert!(world.read(member, &mailbox).ids.windows(later.len()).any(|run| run == later));
    assert_eq!(world.network().roster.shards[0].history, 0);
}

#[test]
fn damage_that_the_operator_gives_up_is_told_to_its_sender_and_a_member_that_returns_makes_it_good() {
    let (mut world, mailbox, letter, later, [_, newcomer, rest @ ..]) = sound_only_on_a_lost_member();
    world.give_up(&[SHARD], &rest);
    world.expect_stand_ins(&[SHARD]);
    world.expect_word_of_loss(&[SHARD]);
    world.wait_for("the loss to be accepted", seconds(120), |world| {
        world.admin(Request::AcceptLoss(vec![SHARD])).ok();
        world.run(seconds(1));
        world.copy(newcomer, SHARD).is_some_and(|copy| copy.history > 0 && copy.voters.len() == 5)
    });
    world.wait_for("its sender to be told", seconds(120), |world| {
        world.called_lost(&mailbox).contains(&letter.id)
    });
    let read = world.read(newcomer, &mailbox).ids;
    assert!(
        read.ends_with(&later)
            && !read.contains(&letter.id)
            && !world.called_lost(&mailbox).contains(&read[0])
    );
    world.heal();
    assert!(world.read(newcomer, &mailbox).ids.contains(&letter.id));
}

#[test]
fn a_survivor_for_whom_the_plan_has_no_place_is_still_asked_for_a_damaged_entry() {
    let (mut world, mailbox, letters, survivors @ [best, other]) = two_survivors();
    world.join(NodeRole::Storage);
    world.kill(other);
    world.insist(Request::DeclareLost(vec![other]));
    world.insist(Request::Retire(vec![other]));
    world.start(other);
    world.run(seconds(15));
    world.give_up(&[SHARD], &survivors);
    assert!(world.damage(best, &letters[2].body));
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.heal();
    assert!(world.read(best, &mailbox).ids.contains(&letters[2].id));
}

#[test]
fn a_founder_that_damage_holds_up_asks_the_survivor_at_every_tick() {
    let (mut world, mailbox, letters, survivors @ [best, other]) = two_survivors();
    world.give_up(&[SHARD], &survivors);
    assert!(world.damage(best, &letters[2].body));
    let is_damaged = |world: &World| matches!(world.copy(best, SHARD).map(|copy| copy.health), Some(CopyHealth::Waiting(why)) if why.to_string().contains("damaged"));
    let hide_requests =
        |world: &mut World| world.filter_frames(move |from, to, _| (from, to) != (best, other));
    // Until then no answer may come, wherever the first tick falls.
    let body = letters[2].body.clone();
    world.filter_frames(move |_, to, frame| {
        !(to == best && matches!(frame, PeerFrame::Replica(bytes) if bytes.windows(body.len()).any(|window| *window == body[..])))
    });
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.wait_for("the survivor to join", seconds(5), |world| {
        world.copy(other, SHARD).is_some_and(|copy| copy.history > 0)
    });
    // The answer to a request that has got through may still be on its way.
    world.filter_frames(move |from, to, _| ![(best, other), (other, best)].contains(&(from, to)));
    world.run(Duration::from_millis(50));
    hide_requests(&mut world);
    world.run(seconds(3));
    assert!(is_damaged(&world));

    // One tick's requests get through. If chance chose whom to ask, it could miss until the entry was given up.
    world.heal_network();
    world.run(Duration::from_millis(250));
    hide_requests(&mut world);
    world.run(seconds(3));
    assert!(!is_damaged(&world), "{}", world.describe());
    world.heal();
    assert!(world.read(best, &mailbox).ids.contains(&letters[2].id));
}

#[test]
fn a_founder_whose_log_is_cut_after_it_was_chosen_gives_way_to_a_better_one() {
    let (mut world, mailbox, letters, survivors @ [best, _]) = two_survivors();
    world.give_up(&[SHARD], &survivors);
    let is_order = |frame: &PeerFrame| matches!(frame, PeerFrame::Control(bytes) if matches!(codec::decode(bytes), Ok(Control::Noted(orders)) if !orders.is_empty()));
    world.filter_frames(move |_, to, frame| to != best || !is_order(frame));
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.kill(best);
    let segments =
        world.disk(best).files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(".segment"));
    BTreeSet::from_iter(segments).iter().rev().take(2).for_each(|path| world.delete_files(best, path));
    world.heal_network();
    world.start(best);
    world.run(seconds(10));
    assert_eq!(world.copy(best, SHARD).unwrap().history, 0);
    world.insist(Request::AcceptLoss(vec![SHARD]));
    world.heal();
    assert!(world.read(best, &mailbox).ids.contains(&letters[4].id));
}

#[test]
fn a_restarted_founder_names_a_lost_survivor_that_is_off_and_asks_it_once_it_runs() {
    [true, false].into_iter().for_each(assert_restarted_founder_asks);
}

fn assert_restarted_founder_asks(is_set_aside: bool) {
    let (mut world, mailbox, letters, survivors @ [best, other]) = two_survivors();
    world.kill(other);
    world.insist(Request::DeclareLost(vec![other]));
    for _ in 0..3 {
        world.join(NodeRole::Storage);
    }
    world.await_stranded(SHARD);
    world.give_up(&[SHARD], &survivors);
    assert!(world.damage(best, &letters[2].body));
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.run(seconds(5));
    for _ in 0..2 {
        world.start(best);
        world.await_stranded(SHARD);
        let health = world.copy(best, SHARD).unwrap().health;
        assert!(
            matches!(&health, CopyHealth::Waiting(why) if why.to_string().contains(&other.to_string())),
            "{health:?}"
        );
        world.kill(best);
    }
    if is_set_aside {
        swarmpost_disk::Disk::rename(world.disk(other), "groups/0", "set-aside/0-1").unwrap();
    }
    world.start(other);
    world.run(seconds(10));
    assert!(world.copy(other, SHARD).is_some_and(|copy| copy.history == 0));
    world.start(best);
    world.heal();
    assert!(world.read(best, &mailbox).ids.contains(&letters[2].id));
}

#[test]
fn a_swarm_that_comes_back_short_of_what_the_directory_saw_is_stranded_and_its_readers_are_told() {
    for directory_loses_power in [false, true] {
        let (mut world, mailbox, members @ [a, b, c, d, e]) = swarm::<5>();
        let backups = [a, b, c].map(|node| world.backup(node));
        each(&mut world, &[d, e], World::stop_and_wait);
        world.save_many(&mailbox, 1);
        world.run(seconds(3));
        let directory = if directory_loses_power { world.nodes(NodeRole::Directory) } else { Vec::new() };
        each(&mut world, &[&directory[..], &[a, b, c]].concat(), World::power_cut);
        [a, b, c].iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
        each(&mut world, &[&directory[..], &members].concat(), World::start);
        world.await_stranded(SHARD);
        accept_loss(&mut world, &members);
        world.heal();
    }
}

#[test]
fn a_swarm_goes_on_with_two_backups_from_a_new_historys_first_moments_and_a_third_member_rebooted() {
    for (with_founder, reboot) in [true, false].into_iter().flat_map(|with_founder| {
        [World::reboot_cleanly, World::power_cut].map(|reboot| (with_founder, reboot))
    }) {
        let (mut world, mailbox, [lost @ .., founder]) = swarm::<5>();
        world.save_many(&mailbox, 50);
        world.set_copy_pace(20_000);
        lose(&mut world, &lost);
        accept_loss(&mut world, &[founder]);
        let mut members = world.nodes(NodeRole::Storage);
        world.wait_for("two learners", seconds(30), |world| {
            members[..3].iter().all(|node| world.copy(*node, SHARD).is_some_and(|copy| copy.history > 0))
        });
        assert_eq!(world.copy(founder, SHARD).unwrap().voters, [founder]);
        members.rotate_left(usize::from(!with_founder));
        let backups = [0, 1].map(|place| world.backup(members[place]));
        world.heal();
        world.save_many(&mailbox, 3);

        each(&mut world, &members[..2], World::power_cut);
        reboot(&mut world, members[2]);
        members.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
        world.heal();
    }
}

#[test]
fn disks_that_are_too_slow_for_an_election_are_no_loss_to_accept() {
    for (seed, delay) in [(0, 4), (1, 6), (2, 4), (3, 9)] {
        let mut world = World::new(seed, Layout { storage: 5, shards: 12, ..Layout::default() });
        for node in world.nodes(NodeRole::Storage) {
            world.power_cut(node);
            world.slow_disk(node, seconds(delay));
            world.start(node);
        }
        for _ in 0..90 {
            world.run(seconds(1));
            assert!(world.status().shards.iter().all(|shard| shard.outlook != Outlook::Stranded));
        }
    }
}
