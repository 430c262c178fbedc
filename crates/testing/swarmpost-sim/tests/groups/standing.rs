//! Whether a device is in a group, through restores, leaves and additions that are made again.

use swarmpost_client::social::OwedKind;
use swarmpost_wire::mail::Page;

use super::*;

pub type Change = fn(&Tx, &PublicKey, &[Address]) -> Result<(), Error>;
pub const ADD: Change = |tx, group, people| tx.add_members(group, people);
pub const REMOVE: Change = |tx, group, people| tx.remove_members(group, people);
pub const PROMOTE: Change = |tx, group, people| tx.add_admins(group, people);
pub const DEMOTE: Change = |tx, group, people| tx.remove_admins(group, people);
pub const LEAVE: Change = |tx, group, _| tx.leave_group(group);

pub fn queue(world: &mut World, admin: Worker, change: Change, group: PublicKey, whom: &[Worker]) {
    let people = Vec::from_iter(whom.iter().map(|&worker| world.address(worker)));
    world.command(admin, |tx| change(tx, &group, &people)).unwrap();
}

pub fn make(world: &mut World, admin: Worker, change: Change, group: PublicKey, whom: &[Worker]) {
    queue(world, admin, change, group, whom);
    world.sync(&[admin]);
}

pub fn go_offline(world: &mut World, workers: &[Worker]) {
    workers.iter().for_each(|&worker| world.set_online(worker, false));
}

pub fn drop_mail(world: &mut World, worker: Worker) {
    world.sync(&[worker]);
    world.with_engine(worker, |engine, _| engine.drop_fetched());
    world.wait_for("the drop", Duration::from_secs(10), |world| world.engine(worker).is_dropped().unwrap());
}

fn state(world: &World, worker: Worker) -> Membership {
    summaries(world, worker)[0].state
}

fn has_event(world: &World, worker: Worker, group: PublicKey, kind: GroupEventKind) -> bool {
    world.look(worker, |tx| tx.group_events(&group, u32::MAX)).iter().any(|event| event.event == kind)
}

/// Connects, and does no more than a command that changes a group does.
fn flush(world: &mut World, worker: Worker) {
    world.set_receive(worker, Receive::Manual);
    world.set_online(worker, true);
    world.run(Duration::from_millis(10));
    world
        .wait_for("the command", Duration::from_secs(60), |world| world.engine(worker).is_flushed().unwrap());
}

#[test]
fn a_restored_admin_acts_on_leaves_that_it_read_before_its_list_of_groups() {
    for seed in 50..54 {
        let mut world = world(seed);
        let (group, [admin, bob]) = team(&mut world, 0);
        drop_mail(&mut world, admin);
        go_offline(&mut world, &[admin]);
        make(&mut world, bob, LEAVE, group, &[]);
        let restored = world.restore_from_phrase(admin);
        world.sync(&[restored]);
        assert_eq!(summaries(&world, restored)[0].member_count, 1);
    }
}

#[test]
fn an_admin_who_has_just_come_back_acts_on_a_leave() {
    let mut world = world(54);
    let (group, [ann, bob, leaver]) = team(&mut world, 0);
    make(&mut world, bob, LEAVE, group, &[]);
    world.sync(&[ann]);
    world.sync(&[bob]);
    go_offline(&mut world, &[bob]);
    [ADD, PROMOTE, LEAVE].into_iter().for_each(|change| make(&mut world, ann, change, group, &[bob]));
    make(&mut world, leaver, LEAVE, group, &[]);
    world.sync(&[bob]);
    assert_eq!(summaries(&world, bob)[0].member_count, 1);
}

#[test]
fn leaving_and_stepping_down_wait_while_a_removal_is_held() {
    for is_leave in [true, false] {
        let mut world = world(55);
        let (group, [ann, bob, cat]) = team(&mut world, 0);
        make(&mut world, ann, PROMOTE, group, &[bob]);
        world.sync(&[bob]);
        go_offline(&mut world, &[ann]);
        queue(&mut world, ann, REMOVE, group, &[cat]);
        post(&mut world, ann, group, "not for cat");
        queue(&mut world, ann, if is_leave { LEAVE } else { DEMOTE }, group, &[ann]);
        make(&mut world, bob, PROMOTE, group, &[cat]);
        world.sync(&[ann]);
        assert!(world.look(ann, |tx| tx.progress()).held > 0);

        world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
        world.sync(&[ann]);
        world.sync(&[bob, cat]);
        let summary = summaries(&world, bob).remove(0);
        assert_eq!((summary.admins.len(), summary.member_count), (1, if is_leave { 1 } else { 2 }));
        assert_eq!([bob, cat].map(|worker| texts(&world, worker, group).len()), [1, 0]);
    }
}

#[test]
fn an_addition_that_another_admin_had_made_still_invites() {
    let mut world = world(56);
    let (group, [ann, bob]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[bob]);
    world.sync(&[bob]);
    go_offline(&mut world, &[ann]);
    let newcomer = world.add_worker();
    queue(&mut world, bob, ADD, group, &[newcomer]);
    while summaries(&world, bob)[0].member_count < 3 {
        world.run(Duration::from_millis(10));
    }
    go_offline(&mut world, &[bob]);
    world.sync(&[newcomer]);
    assert!(summaries(&world, newcomer).is_empty());

    make(&mut world, ann, ADD, group, &[newcomer]);
    world.sync(&[newcomer]);
    assert_eq!(summaries(&world, newcomer).len(), 1);
}

#[test]
fn a_leave_is_not_called_done_while_an_invitation_to_another_seat_lies_unread() {
    let mut world = world(57);
    let (group, [admin, bob]) = team(&mut world, 0);
    go_offline(&mut world, &[bob]);
    let newcomer = world.add_worker();
    for (change, whom) in [(REMOVE, bob), (ADD, newcomer), (ADD, bob)] {
        make(&mut world, admin, change, group, &[whom]);
    }
    queue(&mut world, bob, LEAVE, group, &[]);
    flush(&mut world, bob);
    assert!(
        has_event(&world, bob, group, GroupEventKind::Rejected) && state(&world, bob) == Membership::Active
    );
}

#[test]
fn a_promotion_outlasts_a_stepping_down_that_was_queued_before_it() {
    let mut world = world(58);
    let (group, [ann, bob, cat]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[bob, cat]);
    go_offline(&mut world, &[ann]);
    queue(&mut world, ann, DEMOTE, group, &[bob, ann]);
    make(&mut world, ann, PROMOTE, group, &[bob]);
    assert_eq!(world.look(ann, |tx| tx.admins(&group)), [bob, cat].map(|worker| world.address(worker)));
}

#[test]
fn a_restored_member_finds_their_seat_among_many_past_ones() {
    for seed in 59..62 {
        let mut world = world(seed);
        let (group, [admin, bob]) = team(&mut world, 0);
        for _ in 0..5 {
            make(&mut world, admin, REMOVE, group, &[bob]);
            make(&mut world, admin, ADD, group, &[bob]);
            world.sync(&[bob]);
        }
        go_offline(&mut world, &[bob]);
        let newcomer = world.add_worker();
        for (change, whom) in [(REMOVE, bob), (ADD, newcomer), (ADD, bob)] {
            make(&mut world, admin, change, group, &[whom]);
        }
        let restored = world.restore_from_phrase(bob);
        world.sync(&[restored]);
        assert_eq!(state(&world, restored), Membership::Active);
    }
}

#[test]
fn past_groups_crowd_no_present_one_out_of_a_restore() {
    let mut world = world(62);
    let [admin, bob] = [(); 2].map(|()| world.add_worker());
    let [inviter, person] = [admin, bob].map(|worker| world.address(worker));
    world.command(bob, |tx| tx.add_contact("Ann", &inviter)).unwrap();
    let create = |tx: &Tx, name: String| {
        tx.create_group(&name).and_then(|group| tx.add_members(&group, &[person]).map(|()| group))
    };
    let past = Vec::from_iter(
        (0..GROUPS_MAX)
            .map(|number| world.command(admin, |tx| create(tx, format!("past {number}"))).unwrap()),
    );
    world.sync(&[admin]);
    world.sync(&[bob]);
    past.iter().for_each(|&group| queue(&mut world, admin, REMOVE, group, &[bob]));
    world.sync(&[admin]);
    world.sync(&[bob]);
    let other = world.add_worker();
    let group = world.command(other, |tx| create(tx, "team".into())).unwrap();
    post(&mut world, other, group, "hello");
    world.sync(&[other]);
    drop_mail(&mut world, bob);

    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(texts(&world, restored, group), ["hello"]);
    assert!(!has_event(&world, restored, group, GroupEventKind::Invited));
}

#[test]
fn an_addition_that_is_made_again_at_the_same_seat_lets_its_member_in() {
    let mut world = world(63);
    let (group, [ann, bob, other]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[bob]);
    world.sync(&[bob]);
    go_offline(&mut world, &[bob]);
    let (backups, member) = (world.back_up_swarms(), world.add_worker());
    make(&mut world, ann, PROMOTE, group, &[other]);
    make(&mut world, ann, ADD, group, &[member]);
    world.sync(&[member]);
    go_offline(&mut world, &[ann, other, member]);
    world.restore_swarms(&backups);
    make(&mut world, bob, ADD, group, &[other]);
    world.sync(&[member]);
    assert_eq!(state(&world, member), Membership::Removed);
    world.sync(&[ann]);
    world.sync(&[member]);
    assert_eq!(state(&world, member), Membership::Active);
}

#[test]
fn a_close_that_a_swarm_lost_is_put_back() {
    let mut world = world(64);
    let (group, [admin, knew, away]) = team(&mut world, 0);
    go_offline(&mut world, &[away]);
    let backups = world.back_up_swarms();
    world.command(admin, |tx| tx.close_group(&group)).unwrap();
    // Her own mailbox going back is how she learns of the loss.
    let address = world.address(knew);
    post(&mut world, admin, address.0, "closed it");
    world.sync(&[admin]);
    world.sync(&[knew]);
    go_offline(&mut world, &[admin, knew]);
    world.restore_swarms(&backups);
    world.sync(&[knew]);
    world.sync(&[away]);
    assert_eq!(state(&world, away), Membership::Closed);
}

#[test]
fn a_fetch_is_not_done_while_a_former_members_invitation_is_untried() {
    let mut world = world(65);
    let (group, [admin, bob]) = team(&mut world, 0);
    make(&mut world, admin, REMOVE, group, &[bob]);
    world.sync(&[bob]);
    go_offline(&mut world, &[bob]);
    make(&mut world, admin, ADD, group, &[bob]);
    world.set_online(bob, true);
    let is_waited_for = |world: &World| {
        world.look(bob, |tx| {
            let is_owed = tx.owed(None)?.iter().any(|owed| owed.kind == OwedKind::Keys);
            let task = (
                swarmpost_client::social::TaskName::Group(group),
                swarmpost_client::social::Urgency::Reading,
            );
            Ok(is_owed && tx.jobs().tasks(0)?.contains(&task))
        })
    };
    let mut was_waited_for = false;
    while state(&world, bob) == Membership::Removed {
        was_waited_for |= is_waited_for(&world);
        world.run(Duration::from_millis(1));
    }
    assert!(was_waited_for);
}

#[test]
fn the_log_has_the_changes_that_a_held_leave_fetched() {
    let mut world = world(66);
    let (group, [ann, bob, _, dan]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[bob]);
    go_offline(&mut world, &[ann]);
    world.sync(&[bob]);
    make(&mut world, bob, REMOVE, group, &[dan]);
    make(&mut world, bob, LEAVE, group, &[]);
    make(&mut world, ann, LEAVE, group, &[]);
    assert!(
        [GroupEventKind::Removed, GroupEventKind::Left]
            .iter()
            .all(|&kind| has_event(&world, ann, group, kind))
    );
}

#[test]
fn an_admins_own_leave_is_no_removal_on_their_other_device() {
    let mut world = world(67);
    let (group, [founder, leaver]) = team(&mut world, 0);
    make(&mut world, founder, PROMOTE, group, &[leaver]);
    let second = world.restore_from_phrase(leaver);
    world.sync(&[leaver, second]);
    make(&mut world, leaver, LEAVE, group, &[]);
    world.sync(&[second]);
    assert!(state(&world, second) == Membership::Left);
    assert!(!has_event(&world, second, group, GroupEventKind::YouWereRemoved));
}

#[test]
fn stepping_down_in_an_announcement_group_sends_a_queued_file_first() {
    let mut world = world(68);
    let [ann, bob] = [(); 2].map(|()| world.add_worker());
    let group = world.command(ann, |tx| tx.create_announcement_group("news")).unwrap();
    [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, ann, change, group, &[bob]));
    go_offline(&mut world, &[ann]);
    world.set_profile(ann, Profile::GEO);
    let file = Message::file("map", swarmpost_base::testing::noise(7, 400_000));
    let row = world.command(ann, |tx| tx.post(&group, file, None)).unwrap();
    make(&mut world, ann, DEMOTE, group, &[ann]);
    assert_eq!(world.look(ann, |tx| tx.entry(row)).state, State::Saved);
    assert!(!summaries(&world, ann)[0].you_are_admin);
}

#[test]
fn a_post_on_a_slow_link_is_saved_while_an_admin_adds_people_one_after_another() {
    let mut world = world(69);
    let (group, [admin, bob]) = team(&mut world, 0);
    go_offline(&mut world, &[bob]);
    world.set_receive(bob, Receive::Manual);
    world.set_profile(bob, Profile::GEO);
    world.set_online(bob, true);
    let mut row = None;
    for person in strangers(30) {
        world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
        world.run(Duration::from_millis(300));
        row = row.or_else(|| Some(post(&mut world, bob, group, "help")));
    }
    assert_eq!(world.look(bob, |tx| tx.entry(row.unwrap())).state, State::Saved);
}

#[test]
fn a_post_follows_a_new_record_at_once() {
    let mut world = world(70);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    world.set_receive(bob, Receive::Manual);
    remove(&mut world, admin, group, carol);
    let row = post(&mut world, bob, group, "help");
    assert!(await_saved(&mut world, bob, row) < Duration::from_millis(1500));
}

#[test]
fn a_large_record_arrives_in_short_spells_online_while_it_changes() {
    let mut world = world(78);
    let (group, [admin]) = team(&mut world, 1500);
    drop_mail(&mut world, admin);
    let restored = world.restore_from_phrase(admin);
    world.set_profile(restored, Profile { down_kbit: 256, ..Profile::GEO });
    let mut leavers = strangers(40);
    while summaries(&world, restored)
        .first()
        .is_none_or(|summary| !summary.you_are_admin || summary.member_count == 1)
    {
        let leaver = leavers.next().expect("the record has arrived after 40 spells");
        world.command(admin, |tx| tx.remove_members(&group, &[leaver])).unwrap();
        world.set_online(restored, true);
        world.run(Duration::from_secs(8));
        world.set_online(restored, false);
        world.crash_worker(restored);
        world.set_online(restored, false);
        world.run(Duration::from_secs(1));
    }
    world.sync(&[restored]);
    let members = |worker| world.look(worker, |tx| tx.members(&group, 2000));
    assert_eq!(members(restored), members(admin));
}

#[test]
fn a_removed_member_is_told_that_they_may_have_missed_posts() {
    let mut world = world(79);
    let (group, [admin, bob]) = team(&mut world, 0);
    go_offline(&mut world, &[bob]);
    post(&mut world, admin, group, "before the removal");
    world.sync(&[admin]);
    remove(&mut world, admin, group, bob);
    world.sync(&[bob]);
    let news = world.command(bob, |tx| tx.take_group_events()).unwrap();
    assert!(texts(&world, bob, group).is_empty() && news.iter().any(|event| event.text.contains("missed")));
}

#[test]
fn an_end_page_from_before_a_close_does_not_end_the_reading() {
    let mut world = world(88);
    let (group, [admin, bob]) = team(&mut world, 0);
    world.set_receive(bob, Receive::Manual);
    let followed =
        world.look(bob, |tx| tx.incoming().mailboxes()).into_iter().find(|one| one.shared).unwrap();
    post(&mut world, admin, group, "last words");
    world.command(admin, |tx| tx.close_group(&group)).unwrap();
    world.sync(&[admin]);

    // One process gets the record, and then another, on a slow link, the end of the mailbox as it once was.
    world.command(bob, |tx| tx.incoming().key_refused(&followed.mailbox)).unwrap();
    world.wait_for("the record", Duration::from_secs(10), |world| state(world, bob) == Membership::Closed);
    let late = Page { after: followed.cursor.number, tag: followed.cursor.tag, end: true, ..Page::default() };
    world.command(bob, |tx| tx.incoming().take_page(&followed.mailbox, &late)).unwrap();
    world.sync(&[bob]);
    assert_eq!(texts(&world, bob, group), ["last words"]);
    assert!(world.look(bob, |tx| tx.incoming().mailboxes()).iter().all(|one| !one.shared));
}

#[test]
fn a_change_that_waits_can_be_asked_for_again_and_is_made_once() {
    let mut world = world(89);
    let (group, [ann, bob, cat, dan]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[bob, cat]);
    go_offline(&mut world, &[ann]);
    for (change, whom) in [(REMOVE, dan), (DEMOTE, cat), (LEAVE, ann)] {
        (0..2).for_each(|_| queue(&mut world, ann, change, group, &[whom]));
    }
    assert_eq!(summaries(&world, ann)[0].changes_waiting, 3);
    world.sync(&[ann]);
    world.sync(&[bob]);
    let summary = summaries(&world, bob).remove(0);
    assert_eq!((summary.member_count, summary.admins.len()), (2, 1));
}

#[test]
fn a_copy_asks_before_it_makes_a_change_that_was_waiting() {
    let mut world = world(148);
    let (group, [admin]) = team(&mut world, 0);
    let late = world.add_worker();
    go_offline(&mut world, &[admin]);
    queue(&mut world, admin, ADD, group, &[late]);
    let backup = world.back_up_home(admin);
    let copy = world.restore_home(&backup);
    world.command(copy, |tx| tx.groups().note_copied()).unwrap();
    world.sync(&[copy]);
    assert_eq!(summaries(&world, copy)[0].member_count, 1);
    world.command(copy, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[copy]);
    assert_eq!(summaries(&world, copy)[0].member_count, 2);
}

#[test]
fn an_invitation_that_expired_comes_again_from_another_admin() {
    let mut world = world(149);
    let (group, [admin, other]) = team(&mut world, 0);
    let late = world.add_worker();
    go_offline(&mut world, &[late]);
    make(&mut world, admin, PROMOTE, group, &[other]);
    make(&mut world, admin, ADD, group, &[late]);
    go_offline(&mut world, &[admin]);
    for _ in 0..3 {
        world.sync(&[other]);
        world.run(Duration::from_secs(5));
        world.leap(8 * DAY);
    }
    world.run(Duration::from_secs(5));
    world.sync(&[other]);
    world.sync(&[late]);
    assert!(!summaries(&world, late).is_empty(), "the newcomer has no group");
}

#[test]
fn a_disk_image_does_not_make_a_change_that_it_queued_long_ago() {
    let mut world = world(140);
    let (group, [admin]) = team(&mut world, 0);
    let late = world.add_worker();
    go_offline(&mut world, &[admin]);
    queue(&mut world, admin, ADD, group, &[late]);
    let backup = world.back_up_home(admin);
    world.leap(200 * DAY);
    let restored = world.restore_home(&backup);
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored)[0].member_count, 1, "the backup has made the change");
    world.command(restored, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored)[0].member_count, 2);
}

#[test]
fn an_invitation_that_expired_comes_again_though_the_inviting_device_is_lost() {
    let mut world = world(91);
    let (group, [admin]) = team(&mut world, 0);
    let late = world.add_worker();
    go_offline(&mut world, &[late]);
    make(&mut world, admin, ADD, group, &[late]);
    go_offline(&mut world, &[admin]);
    let restored = world.restore_from_phrase(admin);
    for _ in 0..3 {
        world.sync(&[restored]);
        world.run(Duration::from_secs(5));
        world.leap(8 * DAY);
    }
    world.run(Duration::from_secs(5));
    world.sync(&[restored]);
    world.sync(&[late]);
    assert!(!summaries(&world, late).is_empty(), "the newcomer has no group");
}

#[test]
fn a_copy_of_a_leavers_home_reads_nothing_after_the_leave() {
    [false, true].into_iter().for_each(leave_while_the_admin_is_away);
}

#[test]
fn posts_to_a_large_group_wait_for_an_admin_to_change_a_leavers_key() {
    let mut world = world(95);
    let (group, [admin, bob, hasty, leaver]) = team(&mut world, 198);
    go_offline(&mut world, &[admin]);
    let backup = world.back_up_home(leaver);
    make(&mut world, leaver, LEAVE, group, &[]);
    let row = post(&mut world, bob, group, "after the leave");
    world.sync(&[bob]);
    assert!(losses::is_held(&world, bob, row) && world.stored_posts(bob).is_empty());

    let chosen = post(&mut world, hasty, group, "regardless");
    world.sync(&[hasty]);
    world.command(hasty, |tx| tx.join_group(&group)).unwrap();
    await_saved(&mut world, hasty, chosen);

    [admin, bob, admin].into_iter().for_each(|worker| world.sync(&[worker]));
    assert_eq!(texts(&world, admin, group), ["regardless", "after the leave"]);
    let (copy, stored) = (world.restore_home(&backup), world.stored_posts(bob));
    assert!(!world.look(copy, |tx| swarmpost_client::social::testing::opens(tx, &group, &stored[1])));
}

#[test]
#[should_panic(expected = "one leave holds every post")]
fn open_k40_posts_to_a_large_group_go_on_after_a_leave_while_the_admin_is_away() {
    let mut world = world(95);
    let (group, [admin, bob, leaver]) = team(&mut world, 199);
    go_offline(&mut world, &[admin]);
    make(&mut world, leaver, LEAVE, group, &[]);
    let row = post(&mut world, bob, group, "after the leave");
    world.sync(&[bob]);
    assert!(!losses::is_held(&world, bob, row), "one leave holds every post");
}

fn leave_while_the_admin_is_away(is_admin_too: bool) {
    let mut world = world(93);
    let (group, [admin, bob, leaver]) = team(&mut world, 0);
    if is_admin_too {
        make(&mut world, admin, PROMOTE, group, &[leaver]);
        world.sync(&[leaver]);
    }
    go_offline(&mut world, &[admin]);
    let backup = world.back_up_home(leaver);
    make(&mut world, leaver, LEAVE, group, &[]);
    post(&mut world, bob, group, "after the leave");
    world.sync(&[bob]);
    let (copy, stored) = (world.restore_home(&backup), world.stored_posts(bob));
    let opens = world.look(copy, |tx| swarmpost_client::social::testing::opens(tx, &group, &stored[0]));
    assert!(!opens, "the copy has read the post");
    world.sync(&[copy]);
    assert!(texts(&world, copy, group).is_empty() && summaries(&world, bob)[0].member_count == 2);

    let newcomer = world.add_worker();
    make(&mut world, admin, ADD, group, &[newcomer]);
    world.sync(&[newcomer]);
    assert_eq!([admin, newcomer].map(|worker| texts(&world, worker, group)), [["after the leave"]; 2]);
}

#[test]
#[should_panic(expected = "it has no group")]
fn open_k14_a_device_whose_list_was_lost_finds_its_group_with_no_admin() {
    let mut world = losses::network(94);
    let (group, [admin]) = team(&mut world, 0);
    let bob = world.add_worker();
    losses::lose(&mut world, losses::Loss::Restored, |world| {
        make(world, admin, ADD, group, &[bob]);
        world.sync(&[bob]);
    });
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert!(!summaries(&world, restored).is_empty(), "it has no group");
}

#[test]
fn a_leave_is_said_to_wait_only_until_it_is_in_force() {
    let mut world = world(150);
    let (group, [admin, bob]) = team(&mut world, 0);
    queue(&mut world, bob, LEAVE, group, &[]);
    assert!(summaries(&world, bob)[0].leave_waits);
    let work = |world: &World| world.look(bob, |tx| tx.unfinished_changes(&group));
    world.wait_for("the leave", Duration::from_secs(10), |world| work(world)[0] == 0);
    assert!(work(&world)[1] > 0 && !summaries(&world, bob)[0].leave_waits, "only its notices wait");
    world.sync(&[admin]);
    assert_eq!(summaries(&world, admin)[0].member_count, 1);
}

#[test]
fn posts_that_were_refused_after_a_removal_wait_for_their_author_to_say_so() {
    for is_confirmed in [true, false] {
        let mut world = world(151);
        let (group, [admin, bob]) = team(&mut world, 0);
        go_offline(&mut world, &[bob]);
        post(&mut world, bob, group, "old");
        for change in [REMOVE, ADD] {
            make(&mut world, admin, change, group, &[bob]);
            world.sync(&[bob]);
        }
        post(&mut world, bob, group, "new");
        assert!(world.stored_posts(bob).is_empty() && world.look(bob, |tx| tx.progress()).held == 1);
        let answer =
            |tx: &Tx| if is_confirmed { tx.confirm_changes(&group) } else { tx.cancel_changes(&group) };
        world.command(bob, answer).unwrap();
        [bob, admin].into_iter().for_each(|worker| world.sync(&[worker]));
        assert_eq!(texts(&world, admin, group), ["old", "new"][usize::from(!is_confirmed)..]);
    }
}

#[test]
fn a_device_that_saw_only_a_removal_follows_its_owners_return_as_the_only_admin() {
    let mut world = world(152);
    let (group, [founder, phone]) = team(&mut world, 0);
    let laptop = world.restore_from_phrase(phone);
    world.sync(&[laptop]);
    make(&mut world, founder, REMOVE, group, &[phone]);
    world.sync(&[laptop]);
    go_offline(&mut world, &[laptop]);
    [ADD, PROMOTE, LEAVE].into_iter().for_each(|change| make(&mut world, founder, change, group, &[phone]));
    drop_mail(&mut world, phone);
    world.sync(&[laptop]);
    assert!(summaries(&world, laptop)[0].you_are_admin);
}
