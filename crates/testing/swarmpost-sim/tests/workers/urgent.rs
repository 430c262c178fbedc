//! Urgent mail passes a backlog, wherever it lies.

use swarmpost_base::PublicKey;

use super::newest::{groups, note, shown};
use super::*;

const BACKLOG: usize = 900;
/// The backlog's bytes need 14 s, and these lie in its second half.
const URGENT: [usize; 2] = [500, 700];

fn write(world: &mut World, from: Worker, to: PublicKey, count: usize, urgent: &[usize]) -> Vec<MessageId> {
    let post = |place| {
        let message = Message { urgent: urgent.contains(&place), ..note(world) };
        // A label fixes most of an ID.
        let label = (Some(&place) == urgent.first()).then(|| format!("curfew {count}"));
        world.command(from, |tx| tx.entry(tx.post(&to, message, label.as_deref())?)).unwrap().id
    };
    let ids = (0..count).map(post).collect();
    await_outbox(world, from, 2 * MINUTE);
    ids
}

/// Alice, who is away, and a contact of hers.
fn pair(seed: u64) -> (World, Worker, Worker, Vec<PublicKey>) {
    let mut world = world(seed, 8, 5);
    let (alice, bob) = (world.add_worker(), writer(&mut world));
    let groups = groups(&mut world, bob, alice, 3);
    world.set_online(alice, false);
    world.set_profile(alice, Profile::EDGE);
    (world, alice, bob, groups)
}

/// Wakes her, and says how many messages she has been shown once she has these.
fn shown_with(world: &mut World, alice: Worker, ids: &[MessageId]) -> usize {
    world.set_online(alice, true);
    wait(world, "urgent mail", MINUTE, |world| {
        shown(world, alice).is_superset(&ids.iter().copied().collect())
    });
    shown(world, alice).len()
}

fn assert_all_in_order(world: &mut World, alice: Worker, mailboxes: &[Vec<MessageId>]) {
    let count = mailboxes.iter().map(Vec::len).sum();
    wait(world, "everything", 3 * MINUTE, |world| delivered(world, alice).len() == count);
    let rows = world.look(alice, |tx| tx.new_messages(u32::MAX));
    for sent in mailboxes {
        assert!(delivered(world, alice).iter().filter(|id| sent.contains(id)).eq(sent));
        assert!(rows.iter().map(|entry| &entry.id).filter(|id| sent.contains(id)).eq(sent));
    }
}

#[test]
fn urgent_texts_and_posts_pass_every_backlog_and_all_is_delivered_in_order() {
    for seed in 1..4 {
        let (mut world, alice, bob, groups) = pair(seed);
        let own = world.address(alice).0;
        let texts = write(&mut world, bob, own, BACKLOG, &URGENT);
        let mut all = vec![texts];
        for (group, urgent) in groups.into_iter().zip([&[][..], &[], &[150]]) {
            all.push(write(&mut world, bob, group, 300, urgent));
        }
        let count = shown_with(&mut world, alice, &[all[0][URGENT[0]], all[0][URGENT[1]], all[3][150]]);
        assert!(count < 500, "seed {seed}: {count} of 1,800 came first");
        assert_all_in_order(&mut world, alice, &all);
    }
}

#[test]
fn an_urgent_text_waits_for_no_more_than_a_few_others_though_the_guard_loses_the_first_claims() {
    for mut lost in [0, 2] {
        let (mut world, alice, bob, _) = pair(20);
        world.set_profile(alice, Profile { loss: 0.0, ..Profile::EDGE });
        let own = world.address(alice).0;
        let texts = write(&mut world, bob, own, BACKLOG, &URGENT);
        world.filter_onions(alice, move |_, onion| {
            let is_lost = onion.claim().is_some() && lost > 0;
            lost -= u32::from(is_lost);
            !is_lost
        });
        let count = shown_with(&mut world, alice, &URGENT.map(|place| texts[place]));
        // The newest 53 are among them, and so is what lies just behind those.
        assert!(count < 110, "{count} came first");
        assert_all_in_order(&mut world, alice, &[texts]);
        assert!(!world.events(alice).iter().any(|event| matches!(event, Event::FetchFailed { .. })));
    }
}

#[test]
fn a_backlogs_claim_that_the_guard_loses_costs_under_a_second() {
    let [sound, lost] = [false, true].map(|mut loses| {
        let (mut world, alice, bob, _) = pair(23);
        world.set_profile(alice, Profile { loss: 0.0, ..Profile::GEO });
        let own = world.address(alice).0;
        write(&mut world, bob, own, BACKLOG, &[]);
        world.filter_onions(alice, move |_, onion| {
            let is_backlogs = onion.priority == swarmpost_wire::link::Priority::Backlog;
            !(is_backlogs && onion.claim().is_some() && std::mem::take(&mut loses))
        });
        world.set_online(alice, true);
        wait(&mut world, "everything", MINUTE, |world| delivered(world, alice).len() == BACKLOG)
    });
    assert!(lost < sound + SECOND, "{lost:?}, against {sound:?}");
}

#[test]
fn a_backlog_that_the_guard_never_gives_out_comes_from_a_member() {
    let (mut world, alice, bob, groups) = pair(21);
    let own = world.address(alice).0;
    let all = [(own, 400), (groups[0], 300)].map(|(to, count)| write(&mut world, bob, to, count, &[100]));
    world.filter_onions(alice, |_, onion| onion.claim().is_none());
    world.set_online(alice, true);
    assert_all_in_order(&mut world, alice, &all);
}

#[test]
fn an_urgent_text_that_is_deleted_before_its_turn_stays_deleted() {
    for interrupt in [|_: &mut World, _| (), World::crash_worker] {
        let (mut world, alice, bob, _) = pair(22);
        let own = world.address(alice).0;
        let mut texts = write(&mut world, bob, own, BACKLOG, &URGENT[1..]);
        let urgent = texts.remove(URGENT[1]);
        shown_with(&mut world, alice, &[urgent]);
        let row = world.events(alice).iter().find_map(|event| match event {
            Event::Shown { id, row, .. } if *id == urgent => Some(*row),
            _ => None,
        });
        world.command(alice, |tx| tx.delete(row.unwrap())).unwrap();
        interrupt(&mut world, alice);
        wait(&mut world, "the rest", 3 * MINUTE, |world| {
            delivered(world, alice).ends_with(&texts[BACKLOG - 2..])
        });
        let rows = world.look(alice, |tx| tx.new_messages(u32::MAX));
        assert!(rows.iter().map(|entry| &entry.id).eq(&texts));
    }
}

#[test]
fn a_strangers_urgent_mail_waits_its_turn() {
    let counts = on_seeds(4..16, |seed| {
        let (mut world, alice, ..) = pair(seed);
        let (stranger, own) = (writer(&mut world), world.address(alice).0);
        let texts = write(&mut world, stranger, own, BACKLOG, &URGENT);
        shown_with(&mut world, alice, &[texts[URGENT[0]]])
    });
    assert!(counts[0] > URGENT[0], "{counts:?}");
    // On one seed in twenty it comes early by chance.
    assert!(counts.iter().filter(|count| **count <= URGENT[0]).count() <= 3, "{counts:?}");
}

#[test]
fn urgent_mail_still_passes_once_the_program_has_ended_or_the_link_was_cut() {
    for (seed, interrupt) in (5..).zip([World::crash_worker, World::cut_links]) {
        let (mut world, alice, bob, _) = pair(seed);
        let own = world.address(alice).0;
        let texts = write(&mut world, bob, own, BACKLOG, &URGENT[1..]);
        shown_with(&mut world, alice, &texts[BACKLOG - 1..]);
        interrupt(&mut world, alice);
        let count = shown_with(&mut world, alice, &[texts[URGENT[1]]]);
        assert!(count < 400, "seed {seed}: {count} came first");
        assert_all_in_order(&mut world, alice, &[texts]);
    }
}

#[test]
fn slices_that_crashes_and_cuts_leave_half_read_are_joined_up_in_order() {
    for seed in 10..18 {
        let (mut world, alice, bob, groups) = pair(seed);
        let own = world.address(alice).0;
        let mut all = [(own, BACKLOG, &URGENT[..]), (groups[0], 300, &[100, 250])]
            .map(|(to, count, urgent)| write(&mut world, bob, to, count, urgent));
        for round in 0..6 {
            world.set_online(alice, true);
            let pause = world.random().random_range(2 * SECOND..6 * SECOND);
            world.run(pause);
            match world.random().random_range(0..3) {
                0 => world.crash_worker(alice),
                1 => world.cut_links(alice),
                _ => {
                    world.set_online(alice, false);
                    all[0].extend(write(&mut world, bob, own, 200 + round, &[100]));
                }
            }
        }
        world.set_online(alice, true);
        assert_all_in_order(&mut world, alice, &all);
    }
}

/// The frames that a guard is asked for first, when a group's only urgent post lies at `place`.
fn picked_of_group(place: usize) -> Vec<std::ops::Range<u16>> {
    let (mut world, alice, bob, groups) = pair(23);
    world.set_profile(alice, Profile { loss: 0.0, ..Profile::EDGE });
    let posts = write(&mut world, bob, groups[0], 250, &[place]);
    let picked = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let noted = picked.clone();
    world.filter_onions(alice, move |_, onion| {
        let is_pick = onion.priority < swarmpost_wire::link::Priority::Backlog;
        noted.borrow_mut().extend(onion.claim().filter(|_| is_pick).into_iter().flat_map(|it| it.frames));
        true
    });
    assert!(shown_with(&mut world, alice, &[posts[place]]) < 150);
    picked.take()
}

/// It may belong to the group, and so know where the post lies.
#[test]
fn a_guard_learns_only_which_block_of_a_group_has_an_urgent_post() {
    let mut picks = on_seeds(0..24, |step| picked_of_group(10 * step as usize + 5));
    picks.dedup();
    // The backlog has three blocks, and the last place is too new to need a pick.
    assert!(picks.len() <= 4 && picks.iter().all(|runs| runs.len() <= 1), "{picks:?}");
}
