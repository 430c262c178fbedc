//! Whose word a group waits for after a loss, and who may give it.

use super::losses::{LOSSES, Loss, attend, is_held, lose, network};
use super::standing::{ADD, DEMOTE, LEAVE, PROMOTE, REMOVE, go_offline, make, queue};
use super::*;

/// Each connects alone, in this order, until all have heard from all. Admins give their word when they are asked.
fn take_turns(world: &mut World, workers: &[Worker]) {
    take_turns_but(world, workers, &[]);
}

/// The same, but nobody answers on the `unattended` devices.
fn take_turns_but(world: &mut World, workers: &[Worker], unattended: &[Worker]) {
    for &worker in workers.iter().cycle().take(4 * workers.len()) {
        if unattended.contains(&worker) {
            world.sync(&[worker]);
        } else {
            attend(world, &[worker]);
        }
        go_offline(world, &[worker]);
    }
}

fn rename(world: &mut World, admin: Worker, group: PublicKey) {
    world.command(admin, |tx| tx.rename_group(&group, "forked")).unwrap();
    attend(world, &[admin]);
}

#[test]
fn an_admin_whose_leave_was_lost_is_out_again_and_posts_go() {
    for (loss, is_forked) in [(Loss::Restored, false), (Loss::Restored, true), (Loss::Accepted, false)] {
        let mut world = network(110);
        let (group, [leaver, ann, bob]) = team(&mut world, 0);
        make(&mut world, leaver, PROMOTE, group, &[ann]);
        world.sync(&[ann, bob]);
        lose(&mut world, loss, |world| make(world, leaver, LEAVE, group, &[]));
        if is_forked {
            rename(&mut world, ann, group);
        }
        post(&mut world, bob, group, "help");
        take_turns(&mut world, &[leaver, ann, bob]);
        assert_eq!(texts(&world, ann, group), ["help"], "{loss:?}, {is_forked}");
        assert_eq!(world.look(bob, |tx| tx.admins(&group)), [world.address(ann)]);
        assert_eq!(summaries(&world, leaver)[0].state, Membership::Left);
    }
}

#[test]
fn an_admin_who_is_out_puts_back_the_appointment_that_only_they_knew_of() {
    for going in ["leaves", "is removed", "is demoted and leaves"] {
        let mut world = network(111);
        let (group, [founder, unaware, heir, bob, carol]) = team(&mut world, 0);
        make(&mut world, founder, PROMOTE, group, &[unaware]);
        world.sync(&[unaware]);
        lose(&mut world, Loss::Restored, |world| {
            make(world, founder, PROMOTE, group, &[heir]);
            world.sync(&[heir]);
            match going {
                "leaves" => make(world, founder, LEAVE, group, &[]),
                "is removed" => make(world, heir, REMOVE, group, &[founder]),
                _ => {
                    make(world, heir, DEMOTE, group, &[founder]);
                    world.sync(&[founder]);
                    make(world, founder, LEAVE, group, &[]);
                }
            }
            world.sync(&[heir]);
            world.sync(&[founder]);
            go_offline(world, &[founder]);
            remove(world, heir, group, carol);
        });
        let row = post(&mut world, bob, group, "not for carol");
        take_turns(&mut world, &[founder, unaware, bob, carol]);
        assert!(is_held(&world, bob, row), "the founder {going}");
        assert!(world.look(bob, |tx| tx.admins(&group)).contains(&world.address(heir)), "{going}");

        take_turns(&mut world, &[heir, unaware, bob, carol, founder]);
        assert_eq!([heir, carol, founder].map(|one| texts(&world, one, group).len()), [1, 0, 0], "{going}");
    }
}

#[test]
fn a_leave_whose_notice_was_lost_is_sent_again_at_once() {
    for (loss, is_request) in [(Loss::Restored, false), (Loss::Restored, true), (Loss::Accepted, false)] {
        let mut world = network(112);
        let (group, [admin, friend]) = team(&mut world, 0);
        let stranger = world.add_worker();
        make(&mut world, admin, ADD, group, &[stranger]);
        world.sync(&[stranger]);
        let leaver = if is_request { stranger } else { friend };
        lose(&mut world, loss, |world| make(world, leaver, LEAVE, group, &[]));
        take_turns(&mut world, &[leaver, admin]);
        assert_eq!(summaries(&world, admin)[0].member_count, 2, "{loss:?}, {is_request}");
    }
}

#[test]
fn an_admin_who_never_took_the_group_up_vouches_for_a_loss_that_they_lived_through() {
    for (loss, is_alone) in [(Loss::Restored, false), (Loss::Restored, true), (Loss::Accepted, false)] {
        let mut world = network(113);
        let (group, [founder, bob]) = team(&mut world, 0);
        let admin = world.add_worker();
        [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, founder, change, group, &[admin]));
        if is_alone {
            make(&mut world, founder, DEMOTE, group, &[founder]);
        }
        world.sync(&[admin, bob]);
        lose(&mut world, loss, |_| {});
        post(&mut world, bob, group, "anybody there?");
        take_turns(&mut world, &[founder, admin, bob]);
        assert_eq!(texts(&world, founder, group), ["anybody there?"], "{loss:?}, {is_alone}");
    }
}

#[test]
fn a_loss_from_before_a_strangers_group_was_met_gets_it_no_word() {
    for loss in LOSSES {
        let mut world = network(114);
        let (group, [founder, absent]) = team(&mut world, 0);
        let admin = world.add_worker();
        world.sync(&[admin]);
        make(&mut world, founder, PROMOTE, group, &[absent]);
        lose(&mut world, loss, |_| {});
        world.sync(&[admin]);
        [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, founder, change, group, &[admin]));
        let before = world.events(admin).len();
        take_turns_but(&mut world, &[admin, founder], &[admin]);
        let theirs = world.address(founder).mailbox();
        assert!(writes(&world, admin, before).iter().all(|(_, to)| *to != theirs), "{loss:?}");
    }
}

/// The spare must not vouch for a removal that only the laptop knows of.
fn check_spare(world: &mut World, group: PublicKey, [laptop, spare, bob, carol]: [Worker; 4]) {
    lose(world, Loss::Restored, |world| remove(world, laptop, group, carol));
    let row = post(world, bob, group, "not for carol");
    take_turns_but(world, &[spare, bob], &[spare]);
    assert!(is_held(world, bob, row));
}

#[test]
fn a_device_reads_its_list_before_it_vouches() {
    for seed in 115..119 {
        let mut world = network(seed);
        let (group, [first, bob, carol]) = team(&mut world, 0);
        go_offline(&mut world, &[first]);
        let second = world.restore_from_phrase(first);
        world.sync(&[second]);
        check_spare(&mut world, group, [second, first, bob, carol]);
    }
}

#[test]
fn a_backup_that_the_list_has_left_behind_does_not_vouch() {
    let mut world = network(119);
    let (group, [laptop, bob, carol]) = team(&mut world, 0);
    let backup = world.back_up_home(laptop);
    world.command(laptop, |tx| tx.create_group("other")).unwrap();
    world.sync(&[laptop]);
    let copy = world.restore_home(&backup);
    check_spare(&mut world, group, [laptop, copy, bob, carol]);
}

#[test]
fn a_home_from_an_earlier_release_does_not_vouch_unasked() {
    let mut world = network(120);
    let (group, [laptop, bob, carol]) = team(&mut world, 0);
    let spare = world.restore_from_phrase(laptop);
    go_offline(&mut world, &[laptop]);
    // Those releases kept no note of other devices.
    let forget = "DELETE FROM reserved_names WHERE name = zeroblob(32);
                  DELETE FROM settings WHERE name = 'records of the list that were made here'";
    let backup = world.back_up_swarms();
    world.sync(&[spare]);
    go_offline(&mut world, &[spare]);
    world.restore_swarms(&backup);
    world.engine(spare).store().database().connection().execute_batch(forget).unwrap();
    check_spare(&mut world, group, [laptop, spare, bob, carol]);
}

#[test]
fn a_device_does_not_vouch_for_another_of_which_the_loss_left_no_trace() {
    let mut world = network(121);
    let (group, [first, bob, carol]) = team(&mut world, 0);
    lose(&mut world, Loss::Restored, |world| {
        let second = world.restore_from_phrase(first);
        world.sync(&[second]);
        remove(world, second, group, carol);
    });
    let row = post(&mut world, bob, group, "not for carol");
    take_turns_but(&mut world, &[first, bob], &[first]);
    assert!(is_held(&world, bob, row));
}

fn is_asked(world: &World, admin: Worker) -> bool {
    let is_told =
        world.look(admin, |tx| tx.groups_in_trouble()).iter().any(|one| one.1.contains("wait for you"));
    assert_eq!(is_told, summaries(world, admin)[0].asks_your_word);
    is_told
}

#[test]
fn an_admin_is_asked_after_each_loss_until_they_answer_and_no_earlier_word_counts() {
    for loss in LOSSES {
        let mut world = network(122);
        let (group, [admin, bob]) = team(&mut world, 0);
        for _ in 0..2 {
            assert!(world.command(admin, |tx| tx.vouch_for_group(&group)).is_err());
            lose(&mut world, loss, |_| {});
            assert!(world.command(admin, |tx| tx.vouch_for_group(&group)).is_err());
            let row = post(&mut world, bob, group, "waits");
            take_turns_but(&mut world, &[admin, bob], &[admin]);
            assert!(
                is_held(&world, bob, row) && is_asked(&world, admin) && !is_asked(&world, bob),
                "{loss:?}"
            );

            // Going on with their own posts is no answer.
            world.command(admin, |tx| tx.join_group(&group)).unwrap();
            take_turns_but(&mut world, &[admin, bob], &[admin]);
            assert!(is_held(&world, bob, row) && is_asked(&world, admin), "{loss:?}");

            // Nor is a word that a second loss overtakes.
            world.command(admin, |tx| tx.vouch_for_group(&group)).unwrap();
            lose(&mut world, loss, |_| {});
            take_turns_but(&mut world, &[admin, bob], &[admin]);
            assert!(is_held(&world, bob, row) && is_asked(&world, admin), "{loss:?}");

            take_turns(&mut world, &[admin, bob]);
            assert!(world.look(bob, |tx| tx.entry(row)).state == State::Saved && !is_asked(&world, admin));
        }
    }
}

#[test]
fn leaving_a_strangers_group_does_not_stand_for_an_admins_word() {
    let mut world = network(123);
    let (group, [founder, carol]) = team(&mut world, 0);
    let first = world.add_worker();
    [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, founder, change, group, &[first]));
    world.sync(&[first]);
    lose(&mut world, Loss::Restored, |world| {
        let second = world.restore_from_phrase(first);
        world.sync(&[second]);
        remove(world, second, group, carol);
    });
    queue(&mut world, first, LEAVE, group, &[]);
    let row = post(&mut world, founder, group, "not for carol");
    take_turns_but(&mut world, &[first, founder], &[first]);
    assert!(is_held(&world, founder, row) && is_asked(&world, first));
    take_turns(&mut world, &[first, founder]);
    assert!(!is_member(&world, founder, group, first) && !is_held(&world, founder, row));
}

fn is_member(world: &World, admin: Worker, group: PublicKey, person: Worker) -> bool {
    world.look(admin, |tx| tx.members(&group, 200)).contains(&world.address(person))
}

#[test]
fn a_lost_removal_beats_an_addition_that_was_waiting() {
    let mut world = network(130);
    let (group, [remover, absent, bob, carol]) = team(&mut world, 0);
    make(&mut world, remover, PROMOTE, group, &[absent]);
    world.sync(&[absent]);
    lose(&mut world, Loss::Restored, |world| {
        queue(world, absent, ADD, group, &[carol]);
        remove(world, remover, group, carol);
    });
    take_turns(&mut world, &[absent, remover]);
    post(&mut world, bob, group, "private");
    take_turns(&mut world, &[bob, carol]);
    assert!(texts(&world, carol, group).is_empty(), "the removed person reads on");

    assert_eq!(texts(&world, bob, group), ["private"]);
    assert!(!is_member(&world, absent, group, carol) && world.stored_posts(bob).len() == 1);
}

#[test]
fn an_admin_who_saw_only_an_addition_does_not_undo_the_removal_that_was_lost_with_it() {
    for is_remover_first in [true, false] {
        let mut world = network(131);
        let (group, [remover, witness, absent]) = team(&mut world, 0);
        make(&mut world, remover, PROMOTE, group, &[witness, absent]);
        world.sync(&[witness, absent]);
        let carol = world.add_worker();
        lose(&mut world, Loss::Restored, |world| {
            make(world, remover, ADD, group, &[carol]);
            take_turns(world, &[witness, carol]);
            remove(world, remover, group, carol);
        });
        rename(&mut world, absent, group);
        go_offline(&mut world, &[absent]);
        let order = if is_remover_first { [remover, witness, absent] } else { [witness, remover, absent] };
        take_turns(&mut world, &order);
        post(&mut world, absent, group, "private");
        take_turns(&mut world, &[absent, carol]);
        assert!(texts(&world, carol, group).is_empty(), "the removed person reads on");
        take_turns(&mut world, &order);
        assert!(!is_member(&world, remover, group, carol) && texts(&world, remover, group) == ["private"]);
        let stored = world.stored_posts(remover).remove(0);
        assert!(!world.look(carol, |tx| swarmpost_client::social::testing::opens(tx, &group, &stored)));
    }
}

#[test]
fn an_admin_who_saw_only_a_promotion_does_not_undo_the_demotion_that_was_lost_with_it() {
    let mut world = network(132);
    let (group, [ann, witness, absent, bob]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[witness, absent]);
    world.sync(&[witness, absent]);
    lose(&mut world, Loss::Restored, |world| {
        make(world, ann, PROMOTE, group, &[bob]);
        take_turns(world, &[witness]);
        make(world, ann, DEMOTE, group, &[bob]);
    });
    rename(&mut world, absent, group);
    take_turns(&mut world, &[ann, witness, absent]);
    assert!(!world.look(ann, |tx| tx.admins(&group)).contains(&world.address(bob)), "an admin again");
}

#[test]
fn somebody_whose_addition_a_former_admin_puts_back_is_invited_again() {
    let mut world = network(133);
    let (group, [founder, heir]) = team(&mut world, 0);
    make(&mut world, founder, PROMOTE, group, &[heir]);
    world.sync(&[heir]);
    let newcomer = world.add_worker();
    lose(&mut world, Loss::Restored, |world| {
        make(world, founder, ADD, group, &[newcomer]);
        make(world, founder, LEAVE, group, &[]);
    });
    take_turns(&mut world, &[heir, founder, newcomer]);
    assert_eq!(summaries(&world, newcomer).len(), 1);
}

#[test]
fn a_member_does_not_wait_for_a_lost_removal_that_had_been_taken_back() {
    let mut world = network(134);
    let (group, [ann, absent, bob, carol]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[absent]);
    world.sync(&[absent]);
    lose(&mut world, Loss::Restored, |world| {
        remove(world, ann, group, carol);
        take_turns(world, &[bob]);
        make(world, ann, ADD, group, &[carol]);
    });
    rename(&mut world, absent, group);
    post(&mut world, bob, group, "report");
    take_turns(&mut world, &[ann, absent, bob, carol]);
    assert_eq!(texts(&world, carol, group), ["report"]);
}

#[test]
fn somebody_who_left_and_was_added_again_stays_when_both_are_lost() {
    for is_leaver_first in [true, false] {
        let mut world = network(136);
        let (group, [ann, absent, bob]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[absent]);
        world.sync(&[absent]);
        lose(&mut world, Loss::Restored, |world| {
            make(world, bob, LEAVE, group, &[]);
            take_turns(world, &[ann]);
            make(world, ann, ADD, group, &[bob]);
            world.sync(&[bob]);
        });
        rename(&mut world, absent, group);
        go_offline(&mut world, &[absent]);
        take_turns(&mut world, &if is_leaver_first { [bob, absent, ann] } else { [ann, bob, absent] });
        assert!(is_member(&world, ann, group, bob), "{is_leaver_first}");
        assert_eq!(summaries(&world, bob)[0].state, Membership::Active);
    }
}

#[test]
fn an_admin_who_had_stepped_down_makes_their_lost_changes_again() {
    for has_left in [true, false] {
        let mut world = network(137);
        let (group, [ann, absent, heir, carol]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[absent]);
        world.sync(&[absent]);
        let newcomer = world.add_worker();
        lose(&mut world, Loss::Restored, |world| {
            for (change, whom) in [(REMOVE, carol), (ADD, newcomer), (PROMOTE, heir), (DEMOTE, ann)] {
                make(world, ann, change, group, &[whom]);
            }
            if has_left {
                make(world, ann, LEAVE, group, &[]);
            }
        });
        rename(&mut world, absent, group);
        post(&mut world, absent, group, "private");
        take_turns(&mut world, &[ann, absent, heir, carol, newcomer]);
        assert!(texts(&world, carol, group).is_empty(), "the removed person reads on");
        assert_eq!(texts(&world, newcomer, group), ["private"]);
        assert_eq!(world.look(heir, |tx| tx.admins(&group)), [absent, heir].map(|one| world.address(one)));
        assert_eq!(is_member(&world, heir, group, ann), !has_left);
    }
}

#[test]
fn an_admins_spare_device_neither_steps_down_nor_leaves_before_they_have_vouched() {
    for is_leave in [true, false] {
        let mut world = network(138);
        let (group, [laptop, other, carol]) = team(&mut world, 0);
        make(&mut world, laptop, PROMOTE, group, &[other]);
        let phone = world.restore_from_phrase(laptop);
        take_turns(&mut world, &[phone, laptop, other]);
        lose(&mut world, Loss::Restored, |world| remove(world, laptop, group, carol));
        queue(&mut world, phone, if is_leave { LEAVE } else { DEMOTE }, group, &[laptop]);
        post(&mut world, other, group, "private");
        take_turns_but(&mut world, &[phone, other, carol], &[phone]);
        assert!(texts(&world, carol, group).is_empty(), "the removed person reads on");

        take_turns_but(&mut world, &[laptop, phone], &[laptop, phone]);
        let answer = |tx: &Tx| if is_leave { tx.vouch_for_group(&group) } else { tx.confirm_changes(&group) };
        world.command(phone, answer).unwrap();
        take_turns_but(&mut world, &[phone, other, carol], &[phone]);
        assert_eq!(world.look(other, |tx| tx.admins(&group)), [world.address(other)]);
        assert!(texts(&world, carol, group).is_empty());
        assert_eq!(world.stored_posts(other).len(), 1);
    }
}

#[test]
fn an_admin_who_overrules_a_fork_keeps_what_a_sound_admin_has_added() {
    let mut world = network(139);
    let (group, [ann, absent, former]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[absent, former]);
    world.sync(&[absent, former]);
    let newcomer = world.add_worker();
    lose(&mut world, Loss::Restored, |world| make(world, ann, DEMOTE, group, &[former]));
    make(&mut world, absent, ADD, group, &[newcomer]);
    let intruder = world.add_worker();
    make(&mut world, former, ADD, group, &[intruder]);
    take_turns(&mut world, &[newcomer, ann, absent]);
    assert_eq!([newcomer, intruder].map(|person| is_member(&world, ann, group, person)), [true, false]);
    assert!(summaries(&world, ann)[0].questions.is_empty());
    assert_eq!(summaries(&world, newcomer)[0].state, Membership::Active);
}

#[test]
fn an_admins_word_never_sends_their_posts_early_and_joining_gives_no_word() {
    for is_word in [true, false] {
        let mut world = network(141);
        let (group, [first, other]) = team(&mut world, 0);
        make(&mut world, first, PROMOTE, group, &[other]);
        let second = world.restore_from_phrase(first);
        take_turns(&mut world, &[second, other]);
        lose(&mut world, Loss::Restored, |_| {});
        let row = post(&mut world, second, group, "soon");
        for _ in 0..2 {
            take_turns_but(&mut world, &[second], &[second]);
            world
                .command(
                    second,
                    |tx| if is_word { tx.vouch_for_group(&group) } else { tx.join_group(&group) },
                )
                .unwrap();
            take_turns_but(&mut world, &[second], &[second]);
            assert_eq!(is_held(&world, second, row), is_word);
        }
        let row = post(&mut world, other, group, "later");
        take_turns(&mut world, &[other]);
        assert_eq!(is_held(&world, other, row), !is_word);
    }
}

#[test]
fn somebody_whose_seat_was_lost_without_trace_opens_no_later_post() {
    let mut world = network(142);
    let (group, [first, bob]) = team(&mut world, 0);
    let guest = world.add_worker();
    lose(&mut world, Loss::Restored, |world| {
        let second = world.restore_from_phrase(first);
        world.sync(&[second]);
        make(world, second, ADD, group, &[guest]);
        world.sync(&[guest]);
        remove(world, second, group, guest);
    });
    post(&mut world, bob, group, "not for the guest");
    take_turns(&mut world, &[first, bob]);
    let stored = world.stored_posts(bob);
    assert!(!world.look(guest, |tx| swarmpost_client::social::testing::opens(tx, &group, &stored[0])));
}

#[test]
fn a_word_that_comes_before_a_restored_admin_knows_the_group_counts() {
    for seed in 143..147 {
        let mut world = network(seed);
        let (group, [ann, max, bob]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[max]);
        super::standing::drop_mail(&mut world, max);
        lose(&mut world, Loss::Restored, |_| {});
        take_turns(&mut world, &[ann]);
        let restored = world.restore_from_phrase(max);
        take_turns_but(&mut world, &[restored], &[restored]);
        world.command(restored, |tx| tx.vouch_for_group(&group)).unwrap();
        let row = post(&mut world, bob, group, "all have vouched");
        take_turns(&mut world, &[restored, bob]);
        assert!(!is_held(&world, bob, row), "{seed}");
    }
}

#[test]
fn a_demotion_that_waits_for_an_admins_word_is_taken_back_by_a_later_promotion() {
    let mut world = network(147);
    let (group, [ann, away]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[away]);
    lose(&mut world, Loss::Restored, |_| {});
    [DEMOTE, PROMOTE].into_iter().for_each(|change| queue(&mut world, ann, change, group, &[away]));
    take_turns(&mut world, &[ann]);
    assert_eq!(summaries(&world, ann)[0].questions, [""; 0]);
    assert_eq!(summaries(&world, ann)[0].admins.len(), 2);
}

#[test]
fn an_admin_who_takes_the_group_up_by_vouching_invites_everybody_again() {
    let mut world = network(148);
    let [founder, admin, bob] = [(); 3].map(|()| world.add_worker());
    lose(&mut world, Loss::Restored, |world| {
        let group = world.command(founder, |tx| tx.create_group("team")).unwrap();
        make(world, founder, ADD, group, &[admin, bob]);
        make(world, founder, PROMOTE, group, &[admin]);
        make(world, founder, DEMOTE, group, &[founder]);
        world.sync(&[admin]);
        super::standing::drop_mail(world, bob);
    });
    take_turns(&mut world, &[admin]);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored).len(), 1);
}

#[test]
fn an_admins_word_frees_no_stepping_down_that_a_backup_has_brought_back() {
    let mut world = network(149);
    let (group, [ann, heir]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[heir]);
    lose(&mut world, Loss::Restored, |_| {});
    queue(&mut world, ann, DEMOTE, group, &[ann]);
    take_turns_but(&mut world, &[ann], &[ann]);
    let backup = world.back_up_home(ann);
    world.command(ann, |tx| tx.cancel_changes(&group)).unwrap();
    let copy = world.restore_home(&backup);
    world.command(copy, |tx| tx.groups().note_copied()).unwrap();
    take_turns(&mut world, &[copy, heir]);
    assert!(summaries(&world, copy)[0].you_are_admin, "she has stepped down unasked");
    assert_eq!(summaries(&world, copy)[0].questions.len(), 1);
}

#[test]
fn an_admin_whose_finished_leave_a_fork_has_lost_need_not_vouch() {
    let mut world = network(153);
    let (group, [leaver, ann, bob]) = team(&mut world, 0);
    make(&mut world, leaver, PROMOTE, group, &[ann]);
    world.sync(&[ann, bob]);
    lose(&mut world, Loss::Restored, |world| make(world, leaver, LEAVE, group, &[]));
    rename(&mut world, ann, group);
    post(&mut world, bob, group, "help");
    take_turns_but(&mut world, &[leaver, ann, bob], &[leaver]);
    assert_eq!(texts(&world, ann, group), ["help"]);
}

#[test]
fn a_removal_and_a_close_that_followed_a_held_leave_come_back() {
    for is_forked in [false, true] {
        let mut world = network(154);
        let (group, [admin, deputy, bob, carol]) = team(&mut world, 0);
        make(&mut world, admin, PROMOTE, group, &[deputy]);
        let spare = world.restore_from_phrase(admin);
        take_turns(&mut world, &[admin, spare, deputy]);
        make(&mut world, deputy, LEAVE, group, &[]);
        lose(&mut world, Loss::Restored, |world| {
            make(world, admin, LEAVE, group, &[]);
            remove(world, admin, group, carol);
            world.command(admin, |tx| tx.confirm_changes(&group)).unwrap();
            world.sync(&[admin]);
        });
        if is_forked {
            take_turns_but(&mut world, &[spare], &[spare]);
        }
        take_turns_but(&mut world, &[admin, bob, carol], &[admin]);
        let states = [admin, bob, carol].map(|worker| summaries(&world, worker)[0].state);
        assert_eq!(states, [Membership::Closed, Membership::Closed, Membership::Removed], "{is_forked}");
    }
}

#[test]
fn nothing_waits_for_the_admins_of_a_closed_group() {
    let mut world = network(155);
    let (group, [admin, _]) = team(&mut world, 0);
    let second = world.restore_from_phrase(admin);
    take_turns(&mut world, &[second]);
    post(&mut world, second, group, "too late");
    world.command(admin, |tx| tx.close_group(&group)).unwrap();
    world.sync(&[admin]);
    lose(&mut world, Loss::Restored, |_| {});
    take_turns(&mut world, &[second]);
    assert!(world.look(second, |tx| tx.owed(None)).is_empty() && !summaries(&world, second)[0].awaits_admins);
}

#[test]
fn a_word_counts_though_the_device_that_fetched_it_has_dropped_it() {
    let mut world = network(156);
    let (group, [first, second, bob]) = team(&mut world, 0);
    make(&mut world, first, PROMOTE, group, &[second]);
    let laptop = world.restore_from_phrase(second);
    world.sync(&[second, laptop]);
    lose(&mut world, Loss::Restored, |_| {});
    take_turns(&mut world, &[first]);
    super::standing::drop_mail(&mut world, laptop);
    go_offline(&mut world, &[laptop]);
    post(&mut world, bob, group, "both have vouched");
    take_turns(&mut world, &[second, bob]);
    assert_eq!(texts(&world, second, group), ["both have vouched"]);
}

#[test]
fn a_leave_after_the_loss_beats_a_lost_leave_and_return() {
    let mut world = network(158);
    let (group, [ann, absent, bob]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[absent]);
    world.sync(&[absent]);
    lose(&mut world, Loss::Restored, |world| {
        make(world, bob, LEAVE, group, &[]);
        take_turns(world, &[ann]);
        make(world, ann, ADD, group, &[bob]);
        world.sync(&[bob]);
    });
    rename(&mut world, absent, group);
    make(&mut world, bob, LEAVE, group, &[]);
    take_turns(&mut world, &[absent, ann, bob]);
    assert!(!is_member(&world, ann, group, bob));
}

#[test]
fn a_proved_restore_holds_posts_for_the_admin_and_not_for_the_operator() {
    let mut world = network(190);
    world.run(Duration::from_secs(120));
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    let backup = world.backup_everything();
    post(&mut world, bob, group, "lost");
    world.sync(&[bob]);
    go_offline(&mut world, &[bob, carol]);
    remove(&mut world, admin, group, carol);
    world.disconnect_workers();
    world.restore_everything(&backup);
    world.run(Duration::from_secs(60));

    let row = post(&mut world, bob, group, "not for carol");
    take_turns(&mut world, &[bob, carol]);
    assert!(is_held(&world, bob, row));
    take_turns(&mut world, &[admin, bob, carol]);
    let has_it = |worker| texts(&world, worker, group).iter().any(|text| text == "not for carol");
    assert_eq!([admin, carol].map(has_it), [true, false]);
}
