//! Retention, and the counters that outlive it.

use std::sync::Arc;

use swarmpost_base::{Moment, NodeId};
use swarmpost_service::Event;
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemKind, Op, Refusal, Reply};

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, part, refused_after, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);

#[test]
fn mail_lasts_fourteen_days_and_is_then_counted_exactly() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=100));
    fleet.age(DAY * 7);
    fleet.store(LEADER, &ada, &texts(101..=103));
    fleet.age(DAY * 7 - 600 * SECOND);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=103)));
    let warning = fleet.pages(LEADER, &ada, ada.fetch()).unwrap()[0].expires_in_seconds;
    assert!((1..600).contains(&warning), "{warning}");
    fleet.age(1800 * SECOND);
    for member in nodes([1, 2, 3, 4, 5]) {
        assert_eq!(fleet.read(member, &ada, 40), Mail::after_expired(60, texts(101..=103)));
    }
}

#[test]
fn parts_live_a_day_longer_than_their_head() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[part(1, 0), head(1, 1)]);
    fleet.age(DAY * 14 + DAY / 2);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::after_expired(1, vec![]));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [true]);
    fleet.age(DAY);
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [false]);
}

#[test]
fn parts_wait_for_their_head_until_they_expire_and_then_last_as_long_as_it_does() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let probe = || Op::Probe(vec![part(1, 0).item_id(), part(2, 0).item_id()]);
    fleet.store(LEADER, &ada, &[part(1, 0), part(2, 0)]);
    fleet.age(DAY * 14);
    assert_eq!(fleet.ask(LEADER, &ada, probe()), Reply::Probed(vec![true, true]));
    fleet.store(LEADER, &ada, &[head(1, 1)]);
    fleet.age(DAY * 13 + DAY / 2);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![head(1, 1)]));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [true]);
    assert_eq!(fleet.ask(LEADER, &ada, probe()), Reply::Probed(vec![true, false]));
    assert_eq!(fleet.send(LEADER, &ada, vec![head(2, 1)]), refused_after(0, Refusal::PartsMissing));
    assert_eq!(fleet.send(LEADER, &ada, vec![part(2, 0), head(2, 1)]), saved(2));
}

#[test]
fn a_cursor_holds_after_a_year_a_power_cut_without_indexes_and_a_move() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=900));
    let full = fleet.node(LEADER).data.used_bytes();
    fleet.age(DAY * 365);
    assert!(fleet.node(LEADER).data.used_bytes() < full / 3);

    let swarm = nodes([1, 2, 3, 4, 5]);
    for member in swarm {
        fleet.power_off(member);
        fleet.node(member).index = Arc::default();
    }
    swarm.into_iter().for_each(|member| fleet.start(member));
    fleet.settle(&swarm);
    fleet.move_to(&nodes([6, 7, 8, 9, 10]));
    fleet.store(NodeId(6), &ada, &[text(901)]);
    assert_eq!(fleet.read(NodeId(7), &ada, 900), Mail::of(vec![text(901)]));
    assert_eq!(fleet.read(NodeId(8), &ada, 5), Mail::after_expired(895, vec![text(901)]));
}

#[test]
fn a_member_that_joins_between_the_two_lanes_expiries_counts_alike() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=300));
    fleet.age(DAY);
    fleet.store(LEADER, &ada, &[part(301, 0), head(301, 1)]);
    fleet.age(DAY);
    fleet.store(LEADER, &ada, &texts(302..=304));
    assert_eq!(fleet.drop(LEADER, &ada, 1), Reply::Dropped);
    fleet.age(DAY * 13 + DAY / 2);
    fleet.move_to(&nodes([6, 2, 3, 4, 5]));
    assert_eq!(fleet.read(NodeId(6), &ada, 0), Mail::after_expired(301, texts(302..=304)));
    fleet.age(DAY);
    fleet.store(NodeId(6), &ada, &[text(305)]);
    assert_eq!(fleet.read(NodeId(6), &ada, 0), Mail::after_expired(304, vec![text(305)]));
}

#[test]
fn disk_and_index_stay_level_while_mail_expires_as_fast_as_it_comes() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.change(|_, roster| roster.policy.retention = 20 * SECOND);
    let mut levels = Vec::new();
    for round in 0..300 {
        fleet.store(LEADER, &ada, &texts(round * 64 + 1..=round * 64 + 64));
        let node = fleet.node(NodeId(3));
        levels.push((node.data.used_bytes(), node.index.row_count() as u64));
    }
    let peak = |levels: &[(u64, u64)]| {
        levels.iter().fold((0, 0), |peak, level| (level.0.max(peak.0), level.1.max(peak.1)))
    };
    let (early, late) = (peak(&levels[..100]), peak(&levels[200..]));
    assert!(late.0 <= early.0 * 21 / 20 && late.1 <= early.1 * 21 / 20, "{early:?} {late:?}");
}

#[test]
fn a_shard_without_mail_writes_nothing() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.age(DAY * 16);
    let before = fleet.node(LEADER).data.files();
    fleet.age(DAY * 16);
    assert_eq!(fleet.node(LEADER).data.files(), before);
}

#[test]
fn no_number_of_wrong_wall_clocks_shortens_or_lengthens_a_life() {
    for (wrong, error_days) in [(3, -30), (3, 30), (5, -30), (5, 30)] {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        let shift = |fleet: &mut Fleet, days: i64| {
            for node in fleet.nodes.values_mut().take(wrong) {
                node.wall_at_start.0 = node.wall_at_start.0.strict_add_signed(days * 86_400_000);
            }
            fleet.run_for(70 * SECOND);
        };
        fleet.store(LEADER, &ada, &[text(1)]);
        shift(&mut fleet, error_days);
        fleet.store(LEADER, &ada, &[text(2)]);
        fleet.run_for(70 * SECOND);
        shift(&mut fleet, -error_days);
        fleet.age(DAY * 14 - 600 * SECOND);
        assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=2)));
        fleet.age(3600 * SECOND);
        assert_eq!(fleet.read(LEADER, &ada, 0), Mail::after_expired(2, vec![]));
    }
}

#[test]
fn age_outlasts_a_change_of_leader_and_a_power_cut_but_time_spent_off_does_not_count() {
    let (mut fleet, ada, swarm) = (Fleet::new(5), Owner::new(1), nodes([1, 2, 3, 4, 5]));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.age(DAY * 5);
    fleet.power_off(LEADER);
    fleet.age(DAY * 5);
    swarm.into_iter().for_each(|member| fleet.power_off(member));
    fleet.age(DAY * 30);
    swarm.into_iter().for_each(|member| fleet.start(member));
    fleet.settle(&swarm);
    fleet.age(DAY * 3);
    let page = fleet.pages(LEADER, &ada, ada.fetch()).unwrap().remove(0);
    assert_eq!((page.age_seconds / 86_400, page.expires_in_seconds / 3600), (13, 23));
    fleet.age(DAY);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::after_expired(1, vec![]));
}

#[test]
fn a_resend_just_after_expiry_is_stored_again_with_its_parts() {
    let (mut fleet, ada, message) = (Fleet::new(5), Owner::new(1), [part(1, 0), head(1, 1)]);
    fleet.store(LEADER, &ada, &message);
    fleet.age(DAY * 14 + DAY / 2);
    assert_eq!(fleet.ask(LEADER, &ada, Op::Probe(vec![head(1, 1).item_id()])), Reply::Probed(vec![false]));
    fleet.store(LEADER, &ada, &message);
    fleet.age(DAY * 13);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::after_expired(1, vec![head(1, 1)]));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [true]);
}

#[test]
fn a_shard_that_gets_no_more_mail_frees_its_disk() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=100));
    fleet.age(DAY * 16);
    fleet.run_for(120 * SECOND);
    for member in nodes([1, 2, 3, 4, 5]) {
        assert!(fleet.node(member).data.used_bytes() < 2048);
    }
    fleet.store(LEADER, &ada, &[text(101)]);
    assert_eq!(fleet.read(NodeId(2), &ada, 0), Mail::after_expired(100, vec![text(101)]));
}

#[test]
fn dropped_mail_is_counted_apart_from_expired_mail_after_a_move_too() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=5));
    assert_eq!(fleet.drop(LEADER, &ada, 3), Reply::Dropped);
    fleet.age(DAY * 16);
    fleet.move_to(&nodes([6, 7, 8, 9, 10]));
    for (after, counts) in [(1, (2, 2)), (4, (0, 1))] {
        let fetch = Fetch { cursor: Cursor::untagged(after), ..ada.fetch() };
        let page = fleet.pages(NodeId(7), &ada, fetch).unwrap().remove(0);
        assert_eq!((page.dropped, page.expired), counts);
    }
}

#[test]
fn mail_that_expired_before_a_later_drop_is_counted_as_expired() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=5));
    fleet.age(DAY * 16);
    fleet.store(LEADER, &ada, &texts(6..=8));
    assert_eq!(fleet.drop(LEADER, &ada, 8), Reply::Dropped);
    let pages = fleet.pages(LEADER, &ada, ada.fetch()).unwrap();
    assert_eq!(pages.iter().map(|page| page.gone()).sum::<u64>(), 8);
    assert_eq!(pages.iter().map(|page| page.expired).sum::<u64>(), 5, "they are called dropped");

    fleet.store(LEADER, &ada, &texts(9..=10));
    fleet.age(DAY * 16);
    fleet.store(LEADER, &ada, &texts(11..=12));
    assert_eq!(fleet.drop(LEADER, &ada, 11), Reply::Dropped);
    let pages = fleet.pages(LEADER, &ada, ada.fetch()).unwrap();
    let counts = Vec::from_iter(pages.iter().map(|page| (page.dropped, page.expired, page.items.len())));
    assert_eq!(counts, [(0, 5, 0), (3, 2, 0), (1, 0, 1)]);
}

#[test]
fn a_send_that_waited_in_a_socket_for_longer_than_a_short_retention_is_not_stored() {
    let (mut fleet, ada, member) = (Fleet::new(5), Owner::new(1), NodeId(2));
    fleet.change(|_, roster| roster.policy.retention = 2 * SECOND);
    fleet.pause(member, 4 * SECOND);
    let stale = fleet.begin(member, &ada, Op::Send(vec![text(1)]));
    assert!(matches!(fleet.replies(stale)[..], [Reply::Declined(Refusal::Busy { .. })]));
}

#[test]
fn a_copys_size_counts_its_texts_twice_and_its_files_once() {
    let size = |items: Vec<Item>| {
        let mut fleet = Fleet::new(5);
        fleet.store(LEADER, &Owner::new(1), &items);
        fleet.run_for(SECOND);
        fleet.copy(NodeId(2)).unwrap().bytes
    };
    let heads = size((1..=100).map(|number| sized(number, ItemKind::Head { parts: 0 }, 4096)).collect());
    assert!((800_000..900_000).contains(&heads), "{heads}");
    let parts = (0..100).map(|index| sized(1, ItemKind::Part { index }, 4096));
    let file = size(parts.chain([head(1, 100)]).collect());
    assert!((400_000..450_000).contains(&file), "{file}");
}

/// Seconds until the oldest of `owner`'s mail expires.
fn life_left(fleet: &mut Fleet, member: NodeId, owner: &Owner) -> u64 {
    fleet.pages(member, owner, owner.fetch()).unwrap()[0].expires_in_seconds.into()
}

/// They can still vote, out of their reserve files.
fn with_full_disks(full: [NodeId; 2]) -> Fleet {
    let mut fleet = Fleet::new(5);
    for member in full {
        fleet.kill(member);
        fleet.node(member).reserve_file_bytes_max = u64::MAX;
        fleet.start(member);
        fleet.run_for(5 * SECOND);
        let disk = &fleet.node(member).data;
        disk.set_capacity(Some(disk.used_bytes()));
    }
    fleet
}

/// Fifty texts are saved. The leader dies with one more on its way, and no third disk can settle that.
fn with_a_text_in_doubt() -> (Fleet, Owner) {
    let (mut fleet, ada) = (with_full_disks(nodes([4, 5])), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=50));
    fleet.run_for(5 * SECOND);
    fleet.cut.extend(nodes([2, 3]).map(|member| (member, LEADER)));
    fleet.begin(LEADER, &ada, Op::Send(vec![text(51)]));
    fleet.run_for(SECOND / 10);
    fleet.kill(LEADER);
    fleet.run_for(30 * SECOND);
    (fleet, ada)
}

#[test]
fn a_text_that_full_disks_leave_in_doubt_holds_up_no_earlier_mail() {
    let (mut fleet, ada) = with_a_text_in_doubt();
    let circuit = fleet.begin(NodeId(2), &ada, Op::Fetch(ada.fetch()));
    let mut replies = fleet.replies(circuit);
    assert_eq!(replies.pop(), Some(Reply::Declined(Refusal::NoQuorum)));
    let pages = crate::worker::pages(&replies, 0).unwrap();
    assert!(pages.iter().all(|page| !page.end));
    assert_eq!(Vec::from_iter(pages.into_iter().flat_map(|page| page.items)), texts(1..=50));
}

#[test]
#[should_panic(expected = "saved mail cannot be read")]
fn open_n1808_mail_is_read_though_two_disks_are_full_and_the_leader_is_gone() {
    let (mut fleet, ada) = with_a_text_in_doubt();
    assert!(nodes([2, 3]).iter().any(|&id| fleet.read(id, &ada, 0).is_ok()), "saved mail cannot be read");
}

#[test]
fn time_does_not_count_while_full_disks_elect_a_leader_that_can_commit_nothing() {
    let full = nodes([4, 5]);
    let (mut fleet, ada) = (with_full_disks(full), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=50));
    fleet.run_for(130 * SECOND);
    fleet.kill(NodeId(3));
    fleet.post(LEADER, Event::Stop);
    fleet.run_until("it has handed over", |fleet| fleet.nodes[&LEADER].exit.is_some());
    fleet.start(LEADER);
    fleet.run_for(10 * SECOND);
    assert!(nodes([1, 2]).iter().any(|&id| fleet.copy(id).unwrap().leads_in_term.is_some()));
    fleet.age(DAY * 15);
    full.into_iter().for_each(|member| fleet.node(member).data.set_capacity(None));
    fleet.run_for(130 * SECOND);
    assert_eq!(fleet.read(NodeId(2), &ada, 0), Mail::of(texts(1..=50)));
    fleet.age(DAY * 14);
    assert_eq!(fleet.read(NodeId(2), &ada, 0), Mail::after_expired(50, vec![]));
}

#[test]
fn time_does_not_count_while_hung_disks_keep_a_leader_from_committing() {
    let (mut fleet, ada, hung) = (Fleet::new(5), Owner::new(1), nodes([3, 4, 5]));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.run_for(600 * SECOND);
    hung.into_iter().for_each(|member| fleet.node(member).holds_job_after = Some(0));
    fleet.begin(LEADER, &ada, Op::Send(vec![text(2)]));
    fleet.age(DAY * 15);
    hung.into_iter().for_each(|member| fleet.release_job(member));
    fleet.run_for(130 * SECOND);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=2)));
}

#[test]
fn rolling_restarts_and_moves_do_not_put_expiry_off() {
    let (mut fleet, ada, swarm) = (Fleet::new(10), Owner::new(1), nodes([1, 2, 3, 4, 5]));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.run_for(130 * SECOND);
    let deadline =
        |fleet: &mut Fleet, member| life_left(fleet, member, &ada) + (fleet.now - Moment(0)).as_secs();
    let first = deadline(&mut fleet, LEADER);
    for _ in 0..3 {
        fleet.age(300 * SECOND);
        for member in swarm {
            fleet.kill(member);
            fleet.run_for(3 * SECOND);
            fleet.start(member);
            fleet.settle(&swarm);
        }
    }
    assert!(deadline(&mut fleet, LEADER) < first + 90, "after restarts");
    fleet.age(300 * SECOND);
    fleet.move_to(&nodes([6, 7, 8, 9, 10]));
    assert!(deadline(&mut fleet, NodeId(6)) < first + 120, "after a move");
}
