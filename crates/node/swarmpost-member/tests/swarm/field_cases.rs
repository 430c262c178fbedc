//! Kinds of fault that users and operators of other messengers have reported.

use swarmpost_base::{NodeId, WallTime};
use swarmpost_wire::mail::{Cursor, Fetch, Op, Refusal};
use swarmpost_wire::peer::Forward;

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, refused_after, saved, text, texts};

const LEADER: NodeId = NodeId(1);

#[test]
fn s1_members_that_missed_mail_never_give_a_short_list() {
    for stop in [Fleet::kill, Fleet::power_off] {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        nodes([1, 4]).into_iter().for_each(|member| stop(&mut fleet, member));
        for number in 1..=10 {
            assert_eq!(fleet.send(NodeId(2), &ada, vec![text(number)]), saved(1));
        }
        fleet.run_for(SECOND);
        nodes([1, 4]).into_iter().for_each(|member| fleet.start(member));
        for member in nodes([4, 1, 2, 3, 5]).repeat(20) {
            match fleet.read(member, &ada, 0) {
                Err(Refusal::NoQuorum | Refusal::Elsewhere(_)) => {}
                answer => assert_eq!(answer, Mail::of(texts(1..=10))),
            }
        }
        fleet.settle(&nodes([1, 2, 3, 4, 5]));
        for member in nodes([1, 2, 3, 4, 5]) {
            assert_eq!(fleet.read(member, &ada, 0), Mail::of(texts(1..=10)));
        }
    }
}

#[test]
fn s2_a_late_member_killed_in_mid_copy_ends_up_with_everything() {
    let (mut fleet, ada, late) = (Fleet::new(10), Owner::new(1), NodeId(6));
    fleet.change(|_, roster| roster.policy.copy_bytes_per_second = 500_000);
    fleet.store(LEADER, &ada, &texts(1..=8000));
    let mut swarm = nodes([1, 2, 3, 4, 5, 6]).to_vec();
    fleet.uninformed.insert(late);
    fleet.isolated.insert(late);
    fleet.begin_move(&swarm);
    fleet.run_for(60 * SECOND);
    fleet.store(LEADER, &ada, &[text(8001)]);
    fleet.uninformed.clear();
    fleet.isolated.clear();
    fleet.inform();

    fleet.run_until("the copy is under way", |fleet| fleet.nodes[&late].data.used_bytes() > 100_000);
    assert!(fleet.node(late).data.used_bytes() < fleet.node(LEADER).data.used_bytes() * 3 / 4);
    fleet.power_off(late);
    fleet.store(LEADER, &ada, &[text(8002)]);
    fleet.start(late);
    fleet.finish_move(&swarm);
    swarm.remove(0);
    fleet.move_to(&swarm);
    for (newcomer, number) in nodes([7, 8, 9, 10]).into_iter().zip(8003..) {
        swarm.remove(0);
        swarm.push(newcomer);
        fleet.begin_move(&swarm);
        fleet.store(late, &ada, &[text(number)]);
        fleet.finish_move(&swarm);
    }
    nodes([1, 2, 3, 4, 5]).into_iter().for_each(|member| fleet.kill(member));
    for member in swarm {
        assert_eq!(fleet.read(member, &ada, 0), Mail::of(texts(1..=8006)));
    }
}

#[test]
fn s3_a_resend_through_another_member_and_after_a_move_changes_nothing() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    let unheard = fleet.begin(LEADER, &ada, Op::Send(vec![text(1)]));
    fleet.forward(unheard, Forward::Close);
    fleet.store(LEADER, &ada, &[text(2)]);
    fleet.store(NodeId(3), &ada, &[text(1)]);
    fleet.move_to(&nodes([6, 7, 8, 9, 10]));
    for member in nodes([6, 9, 1]) {
        fleet.store(member, &ada, &[text(1)]);
    }
    assert_eq!(fleet.read(NodeId(8), &ada, 0), Mail::of(texts(1..=2)));
}

#[test]
fn s4_paging_through_changing_members_and_a_move_gives_one_order() {
    for limit in [1, 10, 100] {
        let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
        fleet.store(LEADER, &ada, &texts(1..=510));
        let (mut items, mut cursor, mut moving) = (Vec::new(), Cursor::default(), false);
        for member in (1..=10).cycle().map(NodeId).take(100_000) {
            if items.len() >= 200 && !std::mem::replace(&mut moving, true) {
                fleet.begin_move(&nodes([6, 7, 8, 9, 10]));
            }
            match fleet.pages(member, &ada, Fetch { cursor, limit: Some(limit), ..ada.fetch() }) {
                Ok(pages) => {
                    let before = items.len();
                    cursor = pages.last().unwrap().cursor();
                    items.extend(pages.into_iter().flat_map(|page| page.items));
                    assert_eq!(items.len(), (before + limit as usize).min(510));
                }
                Err(refusal) => assert!(matches!(refusal, Refusal::NoQuorum | Refusal::Elsewhere(_))),
            }
            if items.len() == 510 {
                break;
            }
            fleet.run_for(SECOND / 100 * limit);
        }
        assert_eq!(items, texts(1..=510));
        assert!(
            fleet.metric(NodeId(6), "member_items_served_total")
                + fleet.metric(NodeId(7), "member_items_served_total")
                > 0
        );
    }
}

#[test]
fn s5_bad_cursors_get_clear_errors_and_an_expired_one_resumes() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=5));
    fleet.age(DAY * 15);
    fleet.store(LEADER, &ada, &[text(6)]);
    let cases = [(Cursor::untagged(7), Refusal::Diverged), (Cursor::untagged(u64::MAX), Refusal::Diverged)];
    for member in nodes([1, 2]) {
        for (cursor, refusal) in cases.clone() {
            assert_eq!(fleet.pages(member, &ada, Fetch { cursor, ..ada.fetch() }), Err(refusal));
        }
        assert_eq!(fleet.read(member, &ada, 2), Mail::after_expired(3, vec![text(6)]));
    }
}

#[test]
fn s6_a_slow_clock_and_a_fast_one_expire_nothing_early() {
    for [slow, fast] in [nodes([1, 2]), nodes([2, 1])] {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        let right = fleet.node(slow).wall_at_start;
        fleet.node(slow).wall_at_start = WallTime(right.0 - 600_000);
        fleet.node(fast).wall_at_start = right + DAY * 15;
        fleet.run_for(5 * SECOND);
        fleet.store(slow, &ada, &[text(1)]);
        fleet.store(fast, &ada, &[text(2)]);
        fleet.age(DAY * 14 - 300 * SECOND);
        for member in [slow, fast] {
            assert_eq!(fleet.read(member, &ada, 0), Mail::of(texts(1..=2)));
        }
        fleet.age(3600 * SECOND);
        assert_eq!(fleet.read(slow, &ada, 0), Mail::after_expired(2, vec![]));
    }
}

#[test]
fn s7_a_node_that_passes_in_and_out_five_times_keeps_nothing_and_deletes_nothing_early() {
    let (mut fleet, ada, rover) = (Fleet::new(10), Owner::new(1), NodeId(6));
    for visit in 0..5 {
        fleet.store(LEADER, &ada, &texts(visit * 400 + 1..=visit * 400 + 400));
        fleet.move_to(&nodes([1, 2, 3, 4, 6]));
        assert_eq!(fleet.read(rover, &ada, 0), Mail::of(texts(1..=visit * 400 + 400)));
        let held = fleet.node(rover).data.used_bytes();
        assert!(held < fleet.node(LEADER).data.used_bytes() * 6 / 5);

        let successor = NodeId(7 + visit % 4);
        fleet.isolated.insert(successor);
        fleet.begin_move(&[NodeId(1), NodeId(2), NodeId(3), NodeId(4), successor]);
        fleet.run_for(30 * SECOND);
        assert!(fleet.node(rover).data.used_bytes() >= held, "its successor has no copy yet");
        fleet.isolated.clear();
        fleet.finish_move(&[NodeId(1), NodeId(2), NodeId(3), NodeId(4), successor]);
        fleet.run_for(150 * SECOND);
        assert!(fleet.node(rover).data.used_bytes() < 4096);
        assert_eq!(fleet.node(rover).index.row_count(), 1, "only the catalog is left");
    }
}

#[test]
fn s8_a_full_mailbox_and_then_full_disks_refuse_new_mail_and_evict_nothing() {
    for full in [nodes([3, 4, 5]), nodes([1, 2, 3])] {
        let (mut fleet, ada, other) = (Fleet::new(5), Owner::new(1), Owner::new(2));
        fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 10 * 256);
        assert_eq!(fleet.send(LEADER, &ada, texts(1..=11)), refused_after(10, Refusal::MailboxFull));
        fleet.store(LEADER, &other, &[text(1)]);

        for member in full {
            let disk = &fleet.node(member).data;
            disk.set_capacity(Some(disk.used_bytes()));
        }
        fleet.run_for(10 * SECOND);
        for member in nodes([1, 2, 3, 4, 5]) {
            assert_eq!(fleet.send(member, &other, vec![text(2)]), refused_after(0, Refusal::DiskFull));
            assert_eq!(fleet.read(member, &ada, 0), Mail::of(texts(1..=10)));
        }
        full.into_iter().for_each(|member| fleet.node(member).data.set_capacity(None));
        fleet.run_for(10 * SECOND);
        fleet.store(NodeId(4), &other, &[text(3)]);
        assert_eq!(fleet.read(NodeId(3), &other, 0), Mail::of(vec![text(1), text(3)]));
    }
}
