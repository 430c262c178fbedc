//! A cursor or a drop means something only in its own history.

use swarmpost_base::NodeId;
use swarmpost_wire::mail::{Cursor, Fetch, Op, Refusal, Reply};

use crate::fleet::{Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, part, texts};

const LEADER: NodeId = NodeId(1);

#[track_caller]
fn assert_diverged(fleet: &mut Fleet, owner: &Owner, cursor: Cursor) {
    for member in nodes([1, 2]) {
        for op in [Op::Fetch(Fetch { cursor, ..owner.fetch() }), Op::Drop { through: 1, cursor }] {
            assert_eq!(fleet.ask(member, owner, op), Reply::Declined(Refusal::Diverged));
        }
    }
}

#[test]
fn a_cursor_of_another_mailbox_or_of_none_neither_reads_nor_drops() {
    let (mut fleet, ada, other, mail) =
        (Fleet::new(5), Owner::new(1), Owner::new(2), [part(1, 0), head(1, 1)]);
    [&ada, &other].into_iter().for_each(|owner| fleet.store(LEADER, owner, &mail));
    for cursor in [fleet.cursor(&other, 1), Cursor::untagged(1)] {
        assert_diverged(&mut fleet, &ada, cursor);
    }
    let cursor = fleet.cursor(&ada, 1);
    assert_eq!(fleet.ask(LEADER, &ada, Op::Drop { through: 2, cursor }), Reply::Declined(Refusal::Malformed));
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![head(1, 1)]));
}

#[test]
fn a_cursor_from_before_every_disk_was_restored_skips_and_drops_nothing() {
    let (mut fleet, ada, swarm) = (Fleet::new(5), Owner::new(1), nodes([1, 2, 3, 4, 5]));
    fleet.store(LEADER, &ada, &texts(1..=2));
    let backups = swarm.map(|member| fleet.node(member).data.copy());
    fleet.store(LEADER, &ada, &texts(3..=5));
    let [early, late] = [2, 4].map(|number| fleet.cursor(&ada, number));
    for (member, backup) in swarm.into_iter().zip(backups) {
        fleet.power_off(member);
        fleet.node(member).data.restore(&backup);
    }
    swarm.into_iter().for_each(|member| fleet.start(member));
    fleet.settle(&swarm);
    // Item 4 is the same message again, but item 3 is new.
    let new = [texts(6..=6), texts(4..=4)].concat();
    fleet.store(LEADER, &ada, &new);
    assert_diverged(&mut fleet, &ada, late);
    assert_eq!(fleet.pages(LEADER, &ada, Fetch { cursor: early, ..ada.fetch() }).unwrap()[0].items, new);
}

#[test]
fn a_reader_whose_cursor_survives_an_accepted_loss_sees_a_new_mark_at_every_member() {
    let (mut fleet, ada, swarm) = (Fleet::new(5), Owner::new(1), nodes([1, 2, 3, 4, 5]));
    fleet.store(LEADER, &ada, &texts(1..=2));
    let fetch = Fetch { cursor: fleet.cursor(&ada, 2), ..ada.fetch() };
    let mut marks = vec![fleet.pages(LEADER, &ada, fetch).unwrap()[0].loss];
    for _ in 0..2 {
        for &member in &swarm[1..] {
            fleet.power_off(member);
            fleet.node(member).data.wipe();
        }
        swarm[1..].iter().for_each(|&member| fleet.start(member));
        fleet.run_for(10 * SECOND);
        fleet.accept_loss(&swarm);
        fleet.run_until("all vote", |fleet| swarm.iter().all(|&member| fleet.is_voter_among(member, &swarm)));
        let seen = swarm.map(|member| fleet.pages(member, &ada, fetch).unwrap()[0].loss);
        assert!(seen == [seen[0]; 5] && !marks.contains(&seen[0]));
        marks.push(seen[0]);
    }
    assert_eq!(marks[0], None);
}
