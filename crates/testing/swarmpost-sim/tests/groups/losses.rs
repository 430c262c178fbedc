//! After a swarm's loss, nothing is posted until the group's admins have vouched for its record.

use std::collections::BTreeMap;

use swarmpost_base::ShardId;
use swarmpost_client::social::TaskName;
use swarmpost_directory::admin::Request;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{LossMark, Op, Page, Reply};

use super::standing::{ADD, PROMOTE, REMOVE, drop_mail, go_offline, make, queue};
use super::*;

#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// Every node is restored, and the operator starts a new history.
    Restored,
    /// Only a member that was away survives, and the operator accepts the loss.
    Accepted,
}

pub const LOSSES: [Loss; 2] = [Loss::Restored, Loss::Accepted];

pub fn network(seed: u64) -> World {
    let mut world = World::new(shifted(seed), Layout { shards: 1, ..World::layout_for_groups() });
    world.allow_groups();
    world
}

/// The swarm loses whatever `work` does. Every worker is left offline.
pub fn lose(world: &mut World, loss: Loss, work: impl FnOnce(&mut World)) {
    world.disconnect_workers();
    match loss {
        Loss::Restored => {
            let backup = world.backup_everything();
            work(world);
            world.disconnect_workers();
            world.restore_everything(&backup);
            world.start_new_history();
        }
        Loss::Accepted => {
            let mut members = world.nodes(NodeRole::Storage);
            let survivor = members.pop().unwrap();
            world.kill(survivor);
            work(world);
            world.disconnect_workers();
            members.iter().for_each(|&node| world.destroy(node));
            world.start(survivor);
            members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
            world.insist(Request::DeclareLost(members));
            world.await_stranded(ShardId(0));
            world.give_up(&[ShardId(0)], &[]);
            world.admin(Request::AcceptLoss(vec![ShardId(0)])).unwrap();
        }
    }
    world.run(Duration::from_secs(60));
}

/// Connects without fetching, as `send` and the commands that change a group do.
fn connect(world: &mut World, worker: Worker) {
    world.set_receive(worker, Receive::Manual);
    world.set_online(worker, true);
    world.run(Duration::from_secs(30));
}

/// Syncs. An admin who is then asked for their word gives it.
pub fn attend(world: &mut World, workers: &[Worker]) {
    world.sync(workers);
    let answer = |tx: &Tx| {
        let asking = tx
            .conversations()?
            .into_iter()
            .filter(|one| one.group.as_ref().is_some_and(|it| it.asks_your_word));
        let names = Vec::from_iter(asking.filter_map(|one| one.name));
        names.iter().try_for_each(|name| tx.vouch_for_group(&tx.look_up(name)?)).map(|()| !names.is_empty())
    };
    let asked = Vec::from_iter(workers.iter().filter(|&&one| world.command(one, answer).unwrap()));
    if !asked.is_empty() {
        world.sync(workers);
    }
}

pub fn is_held(world: &World, worker: Worker, row: Row) -> bool {
    let line = world.look(worker, |tx| tx.line(tx.entry(row)?));
    line.state.is_unsent()
        && line.reason.is_some_and(|reason| reason.contains("group join") || reason.contains("group vouch"))
}

#[test]
fn a_post_that_was_queued_offline_waits_until_a_lost_removal_is_back() {
    for loss in LOSSES {
        let mut world = network(80);
        let (group, [admin, bob, carol]) = team(&mut world, 0);
        lose(&mut world, loss, |world| remove(world, admin, group, carol));
        let row = post(&mut world, bob, group, "not for carol");
        connect(&mut world, bob);
        world.sync(&[carol]);
        assert!(texts(&world, carol, group).is_empty() && is_held(&world, bob, row), "{loss:?}");

        // Nor does a device that knows nothing of the time before take the record on trust.
        let restored = world.restore_from_phrase(bob);
        world.sync(&[restored]);
        let other = post(&mut world, restored, group, "nor this");
        world.sync(&[restored]);
        assert!(is_held(&world, restored, other), "{loss:?}");

        attend(&mut world, &[admin]);
        world.sync(&[bob, restored]);
        world.sync(&[admin, carol]);
        assert_eq!([admin, carol].map(|worker| texts(&world, worker, group).len()), [2, 0], "{loss:?}");
    }
}

#[test]
fn an_admin_who_knew_nothing_cannot_vouch_alone() {
    for loss in LOSSES {
        let mut world = network(81);
        let (group, [ann, unaware, bob, carol]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[unaware]);
        world.sync(&[unaware]);
        lose(&mut world, loss, |world| remove(world, ann, group, carol));
        world.command(unaware, |tx| tx.rename_group(&group, "forked")).unwrap();
        let row = post(&mut world, bob, group, "not for carol");
        attend(&mut world, &[unaware]);
        world.sync(&[bob]);
        assert!(is_held(&world, bob, row), "{loss:?}");

        attend(&mut world, &[ann]);
        world.sync(&[unaware, bob]);
        world.sync(&[ann, carol]);
        assert_eq!([ann, carol].map(|worker| texts(&world, worker, group).len()), [1, 0], "{loss:?}");
    }
}

/// Ann removes Max, the swarm loses it, and Max asks to remove Ann.
fn former_admin(loss: Loss) -> (World, PublicKey, [Worker; 3]) {
    let mut world = network(82);
    let (group, [ann, max, bob]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[max]);
    world.sync(&[max, bob]);
    lose(&mut world, loss, |world| remove(world, ann, group, max));
    queue(&mut world, max, REMOVE, group, &[ann]);
    connect(&mut world, max);
    (world, group, [ann, max, bob])
}

#[test]
fn a_former_admins_removal_of_the_real_one_is_held_and_she_puts_it_right() {
    for loss in LOSSES {
        let (mut world, group, [ann, max, bob]) = former_admin(loss);
        assert_eq!(summaries(&world, max)[0].questions.len(), 1, "{loss:?}");
        post(&mut world, bob, group, "for the real admin");
        for worker in [ann, bob, ann, max] {
            attend(&mut world, &[worker]);
        }
        assert_eq!([ann, max].map(|worker| texts(&world, worker, group).len()), [1, 0], "{loss:?}");
    }
}

#[test]
fn a_former_admin_who_insists_gets_no_members_posts() {
    let (mut world, group, [_, max, bob]) = former_admin(Loss::Restored);
    world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
    attend(&mut world, &[max]);
    let restored = world.restore_from_phrase(max);
    attend(&mut world, &[restored]);
    assert_eq!(summaries(&world, restored)[0].admins.len(), 1);
    let row = post(&mut world, bob, group, "for the real admin");
    world.sync(&[bob]);
    assert!(is_held(&world, bob, row));
}

#[test]
fn a_member_can_go_on_if_no_admin_comes() {
    let mut world = network(83);
    let (group, [_, bob, carol]) = team(&mut world, 0);
    lose(&mut world, Loss::Restored, |_| {});
    let row = post(&mut world, bob, group, "so be it");
    world.sync(&[bob]);
    assert!(is_held(&world, bob, row));
    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    world.sync(&[bob]);
    world.sync(&[carol]);
    assert_eq!(texts(&world, carol, group), ["so be it"]);
}

#[test]
fn a_group_that_is_made_after_a_loss_waits_for_nobody() {
    for loss in LOSSES {
        let mut world = network(84);
        lose(&mut world, loss, |_| {});
        let [ann, away, bob] = [(); 3].map(|()| world.add_worker());
        go_offline(&mut world, &[away]);
        let people = [away, bob].map(|worker| world.address(worker));
        let found = |tx: &Tx| {
            let group = tx.create_group("team")?;
            tx.add_members(&group, &people)?;
            tx.add_admins(&group, &people[..1]).map(|()| group)
        };
        let group = world.command(ann, found).unwrap();
        world.sync(&[ann]);
        world.sync(&[bob]);
        let row = post(&mut world, bob, group, "hello");
        await_saved(&mut world, bob, row);
    }
}

#[test]
fn a_device_that_is_restored_after_its_list_was_lost_is_invited_again() {
    for loss in LOSSES {
        let mut world = network(85);
        let [admin, bob] = [(); 2].map(|()| world.add_worker());
        let person = world.address(bob);
        lose(&mut world, loss, |world| {
            world.command(admin, |tx| tx.add_members(&tx.create_group("team")?, &[person])).unwrap();
            world.sync(&[admin]);
            drop_mail(world, bob);
        });
        let group = world.look(admin, |tx| tx.resolve("team"));
        post(&mut world, admin, group, "after the loss");
        world.sync(&[admin]);
        let restored = world.restore_from_phrase(bob);
        world.sync(&[restored]);
        assert_eq!(summaries(&world, restored).len(), 1, "the admin need only connect: {loss:?}");
        attend(&mut world, &[admin]);
        world.sync(&[restored]);
        assert_eq!(texts(&world, restored, group), ["after the loss"], "{loss:?}");
    }
}

#[test]
fn a_close_is_put_back_by_a_member_who_had_read_the_group_out() {
    for loss in LOSSES {
        let mut world = network(86);
        let (group, [admin, knew, away]) = team(&mut world, 0);
        drop_mail(&mut world, knew);
        lose(&mut world, loss, |world| {
            world.command(admin, |tx| tx.close_group(&group)).unwrap();
            world.sync(&[admin]);
            world.sync(&[knew]);
        });
        world.sync(&[knew]);
        world.sync(&[away]);
        assert_eq!(summaries(&world, away)[0].state, Membership::Closed, "{loss:?}");
    }
}

#[test]
fn a_member_can_go_on_at_a_fork_that_lost_a_removal() {
    let mut world = network(87);
    let (group, [ann, unaware, bob, carol]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[unaware]);
    world.sync(&[unaware]);
    lose(&mut world, Loss::Restored, |world| {
        remove(world, ann, group, carol);
        world.sync(&[bob]);
    });
    world.command(unaware, |tx| tx.rename_group(&group, "forked")).unwrap();
    attend(&mut world, &[unaware]);
    let row = post(&mut world, bob, group, "so be it");
    world.sync(&[bob]);
    assert!(world.look(bob, |tx| tx.entry(row)).state != State::Saved);
    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    await_saved(&mut world, bob, row);
}

#[test]
fn a_loss_long_ago_does_not_slow_the_making_of_a_group() {
    let mut world = network(92);
    lose(&mut world, Loss::Accepted, |_| {});
    let ann = world.add_worker();
    world.sync(&[ann]);
    // A send that closely follows a fetch is put off at random, by up to 2.5 s.
    world.run(Duration::from_secs(3));
    let group = world.command(ann, |tx| tx.create_group("team")).unwrap();
    let row = post(&mut world, ann, group, "hello");
    assert!(await_saved(&mut world, ann, row) < Duration::from_secs(1));
}

#[test]
fn the_real_admin_overrules_a_former_one_who_insists() {
    let (mut world, group, [ann, max, bob]) = former_admin(Loss::Restored);
    world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
    [max, ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert!(
        world.look(ann, |tx| tx.admins(&group)) == world.look(bob, |tx| tx.admins(&group)),
        "the real admin is shut out"
    );
    post(&mut world, bob, group, "for the real admin");
    [bob, ann, max].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!([ann, max].map(|worker| texts(&world, worker, group).len()), [1, 0]);
    assert_eq!(summaries(&world, max)[0].state, Membership::Removed);
}

#[test]
fn a_member_who_has_followed_a_former_admin_goes_back_to_the_real_one() {
    for loss in LOSSES {
        let (mut world, group, [ann, max, bob]) = former_admin(loss);
        world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
        let eve = world.add_worker();
        [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, max, change, group, &[eve]));
        [bob, eve, ann].into_iter().for_each(|worker| attend(&mut world, &[worker]));
        post(&mut world, bob, group, "for the real admin");
        [bob, ann, max, eve].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!([ann, max, eve].map(|worker| texts(&world, worker, group).len()), [1, 0, 0], "{loss:?}");
    }
}

#[test]
fn an_admin_whom_a_sound_one_has_put_out_stays_out_whatever_they_know() {
    let mut world = network(157);
    let (group, [stolen, cat, max]) = team(&mut world, 0);
    make(&mut world, stolen, PROMOTE, group, &[cat, max]);
    world.sync(&[cat, max]);
    lose(&mut world, Loss::Restored, |world| remove(world, stolen, group, max));
    make(&mut world, cat, REMOVE, group, &[stolen]);
    world.command(cat, |tx| tx.confirm_changes(&group)).unwrap();
    [cat, stolen, cat].into_iter().for_each(|worker| world.sync(&[worker]));
    let now = summaries(&world, cat).remove(0);
    assert_eq!((now.member_count, now.waiting), (2, None));
}

#[test]
fn the_real_admin_overrules_a_former_one_under_whom_somebody_has_posted() {
    let (mut world, group, [ann, max, bob]) = former_admin(Loss::Restored);
    world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
    post(&mut world, max, group, "saved");
    [max, ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(texts(&world, bob, group), ["saved"], "a saved post is lost");
    assert!(
        world.look(ann, |tx| tx.admins(&group)) == world.look(bob, |tx| tx.admins(&group)),
        "the real admin is shut out"
    );
}

#[test]
fn posts_under_an_overruled_record_reach_members_who_never_saw_it() {
    for (loss, crowd) in [(Loss::Restored, 0), (Loss::Accepted, 0), (Loss::Restored, 1100)] {
        let mut world = network(158);
        let (group, [ann, max, bob, away, knew]) = team(&mut world, crowd);
        make(&mut world, ann, PROMOTE, group, &[max]);
        world.sync(&[max, bob, away, knew]);
        lose(&mut world, loss, |world| {
            remove(world, ann, group, max);
            world.sync(&[knew]);
        });
        queue(&mut world, max, REMOVE, group, &[ann]);
        connect(&mut world, max);
        world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
        post(&mut world, max, group, "first");
        world.sync(&[max]);
        // The disputed line grows longer than the real one, and has a second key and an author of its own.
        let [eve, passing] = [(); 2].map(|()| world.add_worker());
        make(&mut world, max, ADD, group, &[eve, passing]);
        make(&mut world, max, REMOVE, group, &[passing]);
        for (author, text) in [(eve, "second"), (bob, "third")] {
            world.sync(&[author]);
            world.command(author, |tx| tx.join_group(&group)).unwrap();
            world.sync(&[author]);
            let row = post(&mut world, author, group, text);
            world.sync(&[author]);
            world.command(author, |tx| tx.join_group(&group)).unwrap();
            await_saved(&mut world, author, row);
        }
        world.disconnect_workers();

        attend(&mut world, &[ann]);
        post(&mut world, ann, group, "back");
        post(&mut world, max, group, "too late");
        let restored = world.restore_from_phrase(away);
        [ann, max, eve, bob, away, knew, restored].into_iter().for_each(|worker| world.sync(&[worker]));
        for reader in [away, knew, restored] {
            assert_eq!(
                texts(&world, reader, group),
                ["first", "second", "third", "back"],
                "{loss:?} {crowd}"
            );
        }
        for (worker, reads) in [(bob, true), (max, false), (eve, false)] {
            assert_eq!(texts(&world, worker, group).contains(&"back".into()), reads, "{loss:?} {crowd}");
        }
        assert_eq!(summaries(&world, max)[0].state, Membership::Removed);
    }
}

#[test]
fn the_real_admin_overrules_after_a_second_loss_and_is_told_of_posts_that_she_cannot_read() {
    let (mut world, group, [ann, max, bob]) = former_admin(Loss::Restored);
    world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
    post(&mut world, max, group, "saved");
    world.sync(&[max]);
    lose(&mut world, Loss::Restored, |_| {});
    [ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(world.look(bob, |tx| tx.admins(&group)), [world.address(ann)]);
    assert_eq!(texts(&world, bob, group), ["saved"]);
    assert_eq!(world.look(ann, |tx| tx.summary()).unreadable, 1);
}

#[test]
fn an_heir_takes_the_group_back_from_the_only_admin_whom_a_loss_has_put_back() {
    for loss in LOSSES {
        let mut world = network(162);
        let (group, [founder, heir, bob, away]) = team(&mut world, 0);
        lose(&mut world, loss, |world| {
            let laptop = world.restore_from_phrase(founder);
            world.sync(&[laptop]);
            make(world, laptop, PROMOTE, group, &[heir]);
            world.disconnect_workers();
            world.sync(&[heir]);
            remove(world, heir, group, founder);
        });
        attend(&mut world, &[founder]);
        let row = post(&mut world, bob, group, "saved");
        world.sync(&[bob]);
        assert_eq!(world.look(bob, |tx| tx.entry(row)).state, State::Saved, "{:?}", summaries(&world, bob));
        world.disconnect_workers();

        attend(&mut world, &[heir]);
        post(&mut world, bob, group, "not for the founder");
        [bob, heir, away, founder].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!(
            [heir, away, founder].map(|worker| texts(&world, worker, group).len()),
            [2, 2, 1],
            "{loss:?}"
        );
    }
}

/// Has `admin` put `ousted` out, who has not vouched.
fn insist(world: &mut World, admin: Worker, group: PublicKey, ousted: &[Worker]) {
    make(world, admin, REMOVE, group, ousted);
    world.command(admin, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[admin]);
}

#[test]
fn the_real_admin_overrules_a_former_ones_appointee() {
    let (mut world, group, [ann, max, bob]) = former_admin(Loss::Restored);
    world.command(max, |tx| tx.confirm_changes(&group)).unwrap();
    let eve = world.add_worker();
    [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, max, change, group, &[eve]));
    world.sync(&[eve]);
    make(&mut world, eve, REMOVE, group, &[bob]);
    assert_eq!(summaries(&world, eve)[0].member_count, 2);
    [bob, ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    post(&mut world, ann, group, "back");
    [ann, bob, max, eve].into_iter().for_each(|worker| world.sync(&[worker]));
    assert_eq!([bob, max, eve].map(|worker| texts(&world, worker, group).len()), [1, 0, 0]);
}

#[test]
fn overruling_keeps_a_sound_admins_removal_and_no_former_ones_addition() {
    for is_cat_ousted in [false, true] {
        let mut world = network(159);
        let (group, [ann, max, cat, bob, carol]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[max, cat]);
        world.sync(&[max, cat]);
        lose(&mut world, Loss::Restored, |world| remove(world, ann, group, max));
        let eve = world.add_worker();
        make(&mut world, max, ADD, group, &[eve]);
        remove(&mut world, cat, group, carol);
        attend(&mut world, &[cat]);
        world.disconnect_workers();
        insist(&mut world, max, group, &[ann, cat][..1 + usize::from(is_cat_ousted)]);
        post(&mut world, max, group, "saved");
        world.sync(&[max]);

        [ann, cat, ann, cat].into_iter().for_each(|worker| attend(&mut world, &[worker]));
        post(&mut world, ann, group, "back");
        [ann, cat, bob, carol, max, eve].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!(texts(&world, bob, group), ["saved", "back"], "{is_cat_ousted}");
        let reads = |worker| texts(&world, worker, group).contains(&"back".into());
        assert_eq!([cat, carol, max, eve].map(reads), [true, false, false, false], "{is_cat_ousted}");
        assert_eq!(summaries(&world, cat)[0].member_count, 3, "{is_cat_ousted}");
    }
}

#[test]
fn a_stolen_phones_removal_holds_whatever_a_former_admin_has_done() {
    for is_by_appointee in [false, true] {
        let mut world = network(160);
        let (group, [stolen, cat, max, dan, bob, carol]) = team(&mut world, 0);
        make(&mut world, stolen, PROMOTE, group, &[cat, max]);
        world.sync(&[cat, max]);
        lose(&mut world, Loss::Restored, |world| remove(world, stolen, group, max));
        remove(&mut world, max, group, carol);
        make(&mut world, cat, PROMOTE, group, &[dan]);
        let admin = if is_by_appointee { dan } else { cat };
        world.sync(&[admin]);
        insist(&mut world, admin, group, &[stolen]);
        post(&mut world, admin, group, "before");
        [admin, stolen, stolen].into_iter().for_each(|worker| attend(&mut world, &[worker]));
        post(&mut world, admin, group, "after");
        [admin, bob, stolen].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!([bob, stolen].map(|worker| texts(&world, worker, group).len()), [2, 0]);
    }
}

#[test]
fn a_member_whom_both_lines_added_reads_the_overruled_ones_posts() {
    [161].into_iter().chain(181..192).for_each(add_in_both_lines);
}

fn add_in_both_lines(seed: u64) {
    let mut world = network(seed);
    let (group, [ann, max]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[max]);
    world.sync(&[max]);
    let new = world.add_worker();
    go_offline(&mut world, &[new]);
    lose(&mut world, Loss::Restored, |world| {
        remove(world, ann, group, max);
        make(world, ann, ADD, group, &[new]);
    });
    make(&mut world, max, ADD, group, &[new]);
    insist(&mut world, max, group, &[ann]);
    post(&mut world, max, group, "saved");
    [max, ann, new].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(world.look(new, |tx| tx.admins(&group)), [world.address(ann)], "seed {seed}");
    assert_eq!(texts(&world, new, group), ["saved"], "seed {seed}");
}

#[test]
fn the_real_admin_overrules_though_cut_off_as_soon_as_her_last_change_was_taken() {
    for is_promotion in [false, true] {
        let mut world = network(163);
        let (group, [ann, max, bob]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[max]);
        world.sync(&[max]);
        lose(&mut world, Loss::Restored, |world| {
            remove(world, ann, group, max);
            world.disconnect_workers();
            connect(world, ann);
            match is_promotion {
                true => queue(world, ann, PROMOTE, group, &[bob]),
                false => world.command(ann, |tx| tx.rename_group(&group, "renamed")).unwrap(),
            }
            let is_taken = (0..30_000).any(|_| {
                world.run(Duration::from_millis(1));
                summaries(world, ann)[0].changes_waiting == 0
            });
            assert!(is_taken);
        });
        insist(&mut world, max, group, &[ann]);
        [ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
        let admins = world.look(bob, |tx| tx.admins(&group));
        assert_eq!(
            [ann, bob, max].map(|one| admins.contains(&world.address(one))),
            [true, is_promotion, false]
        );
    }
}

/// Ann's removal of Max gets as far as `begin` takes it before the loss. Returns whether she has the group back afterwards,
/// though Max has insisted on removing her.
fn overrules_after(begin: fn(&mut World, Worker, PublicKey)) -> bool {
    let mut world = network(163);
    let (group, [ann, max, bob]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[max]);
    world.sync(&[max]);
    lose(&mut world, Loss::Restored, |world| {
        queue(world, ann, REMOVE, group, &[max]);
        begin(world, ann, group);
    });
    insist(&mut world, max, group, &[ann]);
    [ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    world.look(bob, |tx| tx.admins(&group)) == [world.address(ann)]
}

#[test]
fn the_real_admin_overrules_though_cut_off_as_soon_as_she_heard_that_the_removal_was_taken() {
    assert!(overrules_after(|world, ann, group| {
        world.set_receive(ann, Receive::Manual);
        world.set_online(ann, true);
        assert!((0..30_000).any(|_| {
            world.run(Duration::from_millis(1));
            world.look(ann, |tx| tx.admins(&group)).len() == 1
        }));
    }));
}

#[test]
#[should_panic(expected = "she has no receipt")]
fn open_k35_the_real_admin_overrules_though_the_answer_to_her_removal_never_came() {
    let begin = |world: &mut World, ann, group| loop {
        let task = world.command(ann, |tx| tx.jobs().task(TaskName::Group(group))).unwrap().unwrap();
        let exchange = world.ask(world.leader(ShardId(0)).unwrap(), task.request.clone(), task.key.as_ref());
        match world.finish(exchange).remove(0) {
            Reply::Record(page) => {
                _ = world.command(ann, |tx| tx.jobs().take_record(&task, vec![*page])).unwrap()
            }
            answer => return assert_eq!(answer, Reply::RecordPut),
        }
    };
    assert!(overrules_after(begin), "she has no receipt");
}

#[test]
fn a_device_whose_list_and_seat_were_both_lost_says_that_groups_may_be_missing() {
    let mut world = network(94);
    let (group, [admin]) = team(&mut world, 0);
    let bob = world.add_worker();
    lose(&mut world, Loss::Restored, |world| {
        make(world, admin, ADD, group, &[bob]);
        world.sync(&[bob]);
    });
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert!(world.command(restored, |tx| tx.groups().take_lost_list()).unwrap(), "it calls the sync done");
}

/// Answers a device's requests for its list from `swarm`, which has lost what it lacks. Returns the mailbox that it asked first.
fn serve_list(world: &mut World, worker: Worker, swarm: &mut BTreeMap<MailboxId, Held>) -> MailboxId {
    let serve = |tx: &Tx| {
        let mut first = None;
        while let Some(task) = tx.jobs().task(TaskName::List)? {
            let held = swarm.entry(task.request.mailbox).or_default();
            first.get_or_insert(task.request.mailbox);
            match &task.request.op {
                Op::GetRecord(known) => {
                    tx.jobs().take_record(&task, held.pages(known, 0).collect()).map(drop)?
                }
                Op::PutRecord(put) => {
                    held.apply(put);
                    tx.jobs().take_reply(&task, &Reply::RecordPut)?;
                }
                Op::Fetch(_) => {
                    let loss = held.record().is_none().then_some(LossMark([1; 8]));
                    tx.jobs().take_reply(&task, &Reply::Page(Page { loss, end: true, ..Page::default() }))?;
                }
                other => panic!("{other:?}"),
            }
        }
        Ok(first.unwrap())
    };
    world.command(worker, serve).unwrap()
}

#[test]
fn a_device_whose_lists_are_lost_says_so_though_its_own_mailbox_had_no_loss() {
    let mut world = network(94);
    let (_, [_, bob]) = team(&mut world, 0);
    let restored = world.restore_from_phrase(bob);
    go_offline(&mut world, &[restored]);
    serve_list(&mut world, restored, &mut BTreeMap::new());
    assert!(world.command(restored, |tx| tx.groups().take_lost_list()).unwrap(), "it calls the sync done");
}

#[test]
fn a_restored_device_takes_the_lists_names_as_soon_as_it_has_read_it() {
    let mut world = network(94);
    let (group, [_, bob]) = team(&mut world, 0);
    go_offline(&mut world, &[bob]);
    let mut swarm = BTreeMap::new();
    world.command(bob, |tx| tx.groups().note_restored()).unwrap();
    let list = serve_list(&mut world, bob, &mut swarm);
    let restored = world.restore_from_phrase(bob);
    go_offline(&mut world, &[restored]);
    let read_list = |tx: &Tx| {
        let task = tx.jobs().task(TaskName::List)?.unwrap();
        let Op::GetRecord(known) = &task.request.op else { panic!("it reads first") };
        tx.jobs().take_record(&task, swarm[&list].pages(known, 0).collect()).map(drop)?;
        tx.resolve("team")
    };
    assert_eq!(world.command(restored, read_list).unwrap(), group);
}

#[test]
fn an_admin_with_several_devices_vouches_only_when_they_say_so() {
    for is_spare_first in [true, false] {
        let mut world = network(96);
        let (group, [first, bob, carol]) = team(&mut world, 0);
        let second = world.restore_from_phrase(first);
        world.sync(&[second]);
        world.sync(&[first]);
        let (spare, laptop) = if is_spare_first { (first, second) } else { (second, first) };
        lose(&mut world, Loss::Restored, |world| remove(world, laptop, group, carol));
        let row = post(&mut world, bob, group, "not for carol");
        [spare, bob].into_iter().for_each(|worker| world.sync(&[worker]));
        assert!(is_held(&world, bob, row));
        assert!(summaries(&world, spare).remove(0).waiting.unwrap().contains("your other devices"));

        world.sync(&[laptop]);
        world.command(laptop, |tx| tx.vouch_for_group(&group)).unwrap();
        [laptop, bob, spare, carol].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!([spare, carol].map(|worker| texts(&world, worker, group).len()), [1, 0]);
    }
}

#[test]
fn an_admin_whose_leave_waits_behind_a_post_vouches_too() {
    let mut world = network(97);
    let (group, [leaver, ann]) = team(&mut world, 0);
    make(&mut world, leaver, PROMOTE, group, &[ann]);
    world.sync(&[ann]);
    lose(&mut world, Loss::Restored, |_| {});
    post(&mut world, leaver, group, "goodbye");
    world.command(leaver, |tx| tx.leave_group(&group)).unwrap();
    [leaver, ann, leaver, ann].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(
        (texts(&world, ann, group), summaries(&world, ann)[0].member_count),
        (vec!["goodbye".into()], 1)
    );
}

#[test]
fn stepping_down_does_not_overtake_an_announcement_that_waits_for_the_admins() {
    let mut world = network(98);
    let [ann, bob] = [(); 2].map(|()| world.add_worker());
    let own = world.address(ann);
    world.command(bob, |tx| tx.add_contact("Ann", &own)).unwrap();
    let group = world.command(ann, |tx| tx.create_announcement_group("news")).unwrap();
    [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, ann, change, group, &[bob]));
    world.sync(&[bob]);
    lose(&mut world, Loss::Restored, |_| {});
    post(&mut world, ann, group, "my last notice");
    world.command(ann, |tx| tx.remove_admins(&group, &[own])).unwrap();
    [ann, bob, ann, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(texts(&world, bob, group), ["my last notice"]);
    world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[ann]);
    assert!(!summaries(&world, ann)[0].you_are_admin);
}

#[test]
fn an_admin_who_knows_that_they_are_out_does_not_take_the_group_back() {
    for (loss, has_left) in [(Loss::Restored, true), (Loss::Restored, false), (Loss::Accepted, true)] {
        let mut world = network(100);
        let (group, [founder, heir, bob, carol]) = team(&mut world, 0);
        lose(&mut world, loss, |world| {
            make(world, founder, PROMOTE, group, &[heir]);
            world.sync(&[heir]);
            match has_left {
                true => world.command(founder, |tx| tx.leave_group(&group)).unwrap(),
                false => remove(world, heir, group, founder),
            }
            world.sync(&[founder]);
            world.sync(&[heir]);
            remove(world, heir, group, carol);
        });
        post(&mut world, bob, group, "not for carol");
        [founder, bob, carol, heir, bob, heir].into_iter().for_each(|worker| attend(&mut world, &[worker]));
        assert_eq!([heir, carol].map(|worker| texts(&world, worker, group).len()), [1, 0], "{loss:?}");
    }
}

#[test]
fn a_list_of_groups_is_mended_of_which_a_loss_blanked_an_early_record() {
    for is_restored_first in [false, true] {
        let mut world = network(135);
        let (_, [ann]) = team(&mut world, 0);
        let first = world.look(ann, swarmpost_client::social::testing::list_sums).unwrap();
        world.command(ann, |tx| tx.create_group("second")).unwrap();
        world.sync(&[ann]);
        world.disconnect_workers();
        world.run(Duration::from_secs(10));

        let mut members = world.nodes(NodeRole::Storage);
        let survivor = members.pop().unwrap();
        world.stop_and_wait(survivor);
        members.iter().for_each(|&node| world.destroy(node));
        assert!(world.damage(survivor, &first));
        world.start(survivor);
        members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
        world.insist(Request::DeclareLost(members));
        world.give_up(&[ShardId(0)], &[]);
        // The second gives the entry up.
        for _ in 0..2 {
            world.await_stranded(ShardId(0));
            world.admin(Request::AcceptLoss(vec![ShardId(0)])).unwrap();
            world.run(Duration::from_secs(30));
        }

        let early = is_restored_first.then(|| world.restore_from_phrase(ann));
        world.sync(early.as_slice());
        world.sync(&[ann]);
        let restored = early.unwrap_or_else(|| world.restore_from_phrase(ann));
        world.sync(&[restored]);
        assert_eq!(summaries(&world, restored).len(), 2);
    }
}

#[test]
#[should_panic(expected = "it has no group")]
fn open_k14_a_restored_member_finds_their_group_though_both_copies_of_their_list_are_lost() {
    let mut world = network(94);
    let (_, [_, bob]) = team(&mut world, 0);
    let restored = world.restore_from_phrase(bob);
    go_offline(&mut world, &[restored]);
    serve_list(&mut world, restored, &mut BTreeMap::new());
    assert!(!summaries(&world, restored).is_empty(), "it has no group");
}

#[test]
fn an_admin_who_never_vouches_can_still_be_put_out() {
    let mut world = network(82);
    let (group, [ann, stolen]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[stolen]);
    world.sync(&[stolen]);
    lose(&mut world, Loss::Restored, |_| {});
    queue(&mut world, ann, REMOVE, group, &[stolen]);
    attend(&mut world, &[ann]);
    world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[ann]);
    assert_eq!(summaries(&world, ann)[0].member_count, 1, "the stolen phone is still in");
    let row = post(&mut world, ann, group, "private");
    await_saved(&mut world, ann, row);
    world.sync(&[stolen]);
    assert!(texts(&world, stolen, group).is_empty());
}
