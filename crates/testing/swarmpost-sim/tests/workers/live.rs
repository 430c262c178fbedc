//! Live mail keeps its five seconds during a catch-up. These links lose nothing, since repairs come on top of the promise.

use std::collections::BTreeMap;

use swarmpost_base::{NodeId, PublicKey};
use swarmpost_wire::link::Priority;
use swarmpost_wire::peer::{Forward, PeerFrame};

use super::newest::{groups, note, shown};
use super::*;

const PROMISED: Duration = Duration::from_secs(5);

/// Alice is away, and Bob writes to her and to her groups.
struct Absence {
    world: World,
    alice: Worker,
    bob: Worker,
    own: PublicKey,
    groups: Vec<PublicKey>,
}

impl Absence {
    fn new(seed: u64, profile: Profile, texts: usize, posts: &[usize]) -> Self {
        let mut world = world(seed, 8, 5);
        let (alice, bob) = (world.add_worker(), writer(&mut world));
        let groups = groups(&mut world, bob, alice, posts.len());
        world.set_online(alice, false);
        world.set_profile(alice, Profile { loss: 0.0, ..profile });
        let mut it = Self { own: world.address(alice).0, world, alice, bob, groups };
        it.write(it.own, texts);
        for (group, &count) in it.groups.clone().into_iter().zip(posts) {
            it.write(group, count);
        }
        it.world.run(MINUTE);
        it
    }

    /// Returns once they are saved.
    fn write(&mut self, to: PublicKey, count: usize) -> Vec<MessageId> {
        let post = |_| {
            let message = note(&mut self.world);
            self.world.command(self.bob, |tx| tx.entry(tx.post(&to, message, None)?)).unwrap().id
        };
        let ids = (0..count).map(post).collect();
        await_outbox(&mut self.world, self.bob, 2 * MINUTE);
        ids
    }

    fn wake(&mut self) {
        self.world.set_online(self.alice, true);
    }

    fn hang_guard(&mut self) -> NodeId {
        let guard = self.world.engine(self.alice).link_for(Duty::Read).unwrap().guard;
        self.world.set_paused(guard, true);
        guard
    }

    fn time_to_show(&mut self, ids: &[MessageId]) -> Duration {
        let ids = ids.iter().copied().collect();
        wait(&mut self.world, "the mail", 2 * MINUTE, |world| shown(world, self.alice).is_superset(&ids))
    }
}

#[test]
fn a_guard_that_hangs_between_two_slices_is_left_as_soon_as_one_that_hangs_within_one() {
    let waits = on_seeds(0..8, |step| {
        let mut it = Absence::new(1, Profile::EDGE, 900, &[]);
        it.wake();
        it.world.run(8 * SECOND + step as u32 * SECOND / 4);
        let guard = it.world.engine(it.alice).link_for(Duty::Read).unwrap().guard;
        it.world.set_paused(guard, true);
        let (start, live) = (it.world.time(), it.write(it.own, 1));
        it.time_to_show(&live);
        it.world.time() - start
    });
    assert_always_within(waits.into_iter(), PROMISED);
}

#[test]
fn posts_that_came_while_a_follower_was_connecting_pass_every_backlog() {
    let waits = on_seeds(2..6, |seed| {
        let mut it = Absence::new(seed, Profile::EDGE, 400, &[&[60][..], &[20; 15]].concat());
        let live = [it.write(it.groups[0], 2), it.write(it.groups[1], 1)].concat();
        it.wake();
        it.time_to_show(&live)
    });
    assert_always_within(waits.into_iter(), PROMISED);
}

#[test]
fn a_post_is_live_whenever_it_meets_its_groups_first_read() {
    let waits = on_seeds(0..24, |step| {
        let mut it = Absence::new(6, Profile::EDGE, 60, &[20; 16]);
        it.wake();
        it.world.run(SECOND + step as u32 * SECOND / 12);
        let live = it.write(it.groups[0], 1);
        it.time_to_show(&live)
    });
    assert_always_within(waits.into_iter(), PROMISED);
}

#[test]
fn a_groups_lost_read_is_not_excused_by_other_groups_backlogs() {
    let mut it = Absence::new(7, Profile::EDGE, 0, &[24; 24]);
    let newest = Vec::from_iter(it.groups.clone().into_iter().flat_map(|group| it.write(group, 1)));
    it.world.run(MINUTE);
    // The guard gives its receipt, and then both routes of the second onion are lost.
    let guards = Vec::from_iter(it.world.network().map.relays_with(Duty::Read).map(|(node, _)| node));
    let mut payloads = Vec::new();
    it.world.filter_frames(move |from, _, frame| match frame {
        PeerFrame::Forward(_, Forward::Open { payload, .. }) if guards.contains(&from) => {
            payloads.push(payload.clone());
            payloads.get(1) != Some(payload)
        }
        _ => true,
    });
    it.wake();
    // The first frames take 6 s, and the backlogs 23.
    assert_always_within([it.time_to_show(&newest)].into_iter(), 13 * SECOND);
}

#[test]
fn a_lost_first_read_is_known_by_the_receipts_of_later_ones() {
    let [whole, lost] = [false, true].map(|mut is_lost| {
        let mut it = Absence::new(8, Profile::GEO, 0, &[20; 6]);
        let newest = it.write(it.own, 50);
        it.world.filter_onions(it.alice, move |_, onion| {
            onion.priority != Priority::Newest || !std::mem::take(&mut is_lost)
        });
        it.wake();
        it.time_to_show(&newest)
    });
    assert_always_within([lost - whole].into_iter(), 2 * Profile::GEO.rtt);
}

#[test]
fn a_second_backlog_behind_a_half_read_one_is_read_once() {
    on_seeds(0..12, |step| {
        let mut it = Absence::new(9, Profile::EDGE, 200, &[]);
        it.wake();
        it.world.run(4 * SECOND + step as u32 * SECOND / 3);
        it.world.set_online(it.alice, false);
        it.write(it.own, 150);
        it.wake();
        wait(&mut it.world, "everything", MINUTE, |world| delivered(world, it.alice).len() == 350);
        it.world.run(10 * SECOND);
        let mut cursors = BTreeMap::new();
        for event in it.world.events(it.alice) {
            if let Event::Page(page) = event {
                assert_eq!(cursors.insert(page.mailbox, page.next).unwrap_or(0), page.cursor, "step {step}");
            }
        }
    });
}

#[test]
fn a_pollers_backlog_does_not_wait_for_its_quiet_groups() {
    let thin = Profile { up_kbit: 28, down_kbit: 70, ..Profile::GEO };
    let [alone, beside] = [0, 60].map(|groups| {
        let mut it = Absence::new(10, thin, 0, &vec![0; groups]);
        let texts = it.write(it.own, 400);
        it.world.set_receive(it.alice, Receive::Poll(5 * MINUTE));
        it.wake();
        it.time_to_show(&texts)
    });
    // Their requests take 9 s on the way up.
    assert_always_within([beside].into_iter(), alone + 3 * SECOND);
}

#[test]
fn the_count_of_what_is_left_takes_in_every_slice() {
    let mut it = Absence::new(11, Profile::EDGE, 600, &[]);
    let newest = it.write(it.own, 53);
    it.wake();
    it.time_to_show(&newest);
    wait(&mut it.world, "everything", MINUTE, |world| {
        let left = world.look(it.alice, |tx| tx.summary()).waiting as usize;
        let unseen = 653 - shown(world, it.alice).len();
        assert!(left == unseen || unseen == 0, "{left} are said to be left, and {unseen} are");
        left + unseen == 0
    });
}

const CELL: Profile = Profile { up_kbit: 24, down_kbit: 60, ..Profile::GEO };

#[test]
fn a_poller_on_a_thin_link_asks_for_nothing_twice_and_dials_nobody_in_vain() {
    let waste = on_seeds(12..16, |seed| {
        let mut it = Absence::new(seed, CELL, 400, &[16; 16]);
        it.world.set_receive(it.alice, Receive::Poll(5 * MINUTE));
        let dials = it.world.traffic(it.alice).attempts;
        it.wake();
        it.world.run(90 * SECOND);
        assert!(delivered(&it.world, it.alice).len() >= 400 + 16 * 16);
        let events = it.world.events(it.alice).iter();
        let failures = events.filter(|event| matches!(event, Event::FetchFailed { .. })).count();
        (failures, it.world.traffic(it.alice).attempts - dials)
    });
    assert_eq!(waste, [(0, 2); 4]);
}

#[test]
fn a_pollers_requests_to_a_hung_guard_leave_room_for_the_dial() {
    let kilobytes_up = on_seeds(0..8, |step| {
        let mut it = Absence::new(16, CELL, 250, &[0; 40]);
        it.world.set_receive(it.alice, Receive::Poll(5 * MINUTE));
        it.wake();
        it.world.run(10 * SECOND + step as u32 * SECOND / 2);
        let (hung, before) = (it.hang_guard(), it.world.traffic(it.alice).up_bytes);
        wait(&mut it.world, "another guard", MINUTE, |world| {
            world.engine(it.alice).link_for(Duty::Read).is_some_and(|link| link.guard != hung)
        });
        (it.world.traffic(it.alice).up_bytes - before) as f64 / 1000.0
    });
    // Each takes a third of a second.
    assert_spread(kilobytes_up, 11.0, &[]);
}
