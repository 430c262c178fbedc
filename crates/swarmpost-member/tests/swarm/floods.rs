//! Push-back: who is turned away, and that the others are served.

use rand::RngExt;
use swarmpost_base::{MailboxId, NodeId, PublicKey, ShardId};
use swarmpost_wire::mail::{ItemKind, NotSaved, Op, Refusal, Reply};
use swarmpost_wire::peer::CircuitId;

use crate::fleet::{Fleet, SECOND};
use crate::worker::{Mail, Owner, refused_after, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);

fn is_pushed_back(fleet: &Fleet, circuit: CircuitId) -> bool {
    matches!(
        fleet.stream(circuit).replies[..],
        [Reply::Sent { saved: 0, rest: Some(NotSaved::Refused(Refusal::Busy { .. })) }]
    )
}

#[test]
fn a_flood_is_pushed_back_at_once_and_what_was_taken_is_saved() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let batch = |number: u32| Op::Send(texts(number * 200 + 1..=number * 200 + 200));
    let flood: Vec<_> = (0..60).map(|number| fleet.begin(LEADER, &ada, batch(number))).collect();
    let mut taken = 0;
    for circuit in flood {
        match fleet.replies(circuit).remove(0) {
            Reply::Sent { saved: 200, rest: None } => taken += 200,
            Reply::Sent { saved: 0, rest: Some(NotSaved::Refused(Refusal::Busy { .. })) } => {}
            other => panic!("{other:?}"),
        }
    }
    assert!((4000..5000).contains(&taken), "{taken}");
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=taken)));
}

#[test]
fn a_flood_of_made_up_mailboxes_holds_up_only_new_ones_and_only_while_it_lasts() {
    let (mut fleet, ada, newcomer) = (Fleet::new(5), Owner::new(1), Owner::new(2));
    fleet.store(LEADER, &ada, &[text(1)]);
    for _ in 0..42 {
        for _ in 0..500 {
            let made_up = MailboxId(PublicKey(fleet.random.random()));
            fleet.open(LEADER, made_up, &ada, Op::Send(vec![text(1)]));
        }
        fleet.run_for(SECOND / 100);
    }
    assert!((20_000..21_000).contains(&fleet.metric(LEADER, "member_mailboxes")));
    assert_eq!(fleet.send(LEADER, &newcomer, vec![text(1)]), refused_after(0, Refusal::TooManyMailboxes));
    assert_eq!(fleet.send(LEADER, &ada, vec![text(2)]), saved(1));
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.send(LEADER, &newcomer, vec![text(1)]), saved(1));
}

#[test]
fn what_waits_is_bounded_over_all_shards_and_a_quiet_one_is_still_served() {
    let mut fleet = Fleet::with_shards(5, 4);
    let owner_in = |shard| {
        let map = &fleet.signed.network.map;
        (1..).map(Owner::new).find(|owner| map.shard_of(&owner.mailbox()) == ShardId(shard)).unwrap()
    };
    let (busy, quiet) = ([0, 1, 2].map(owner_in), owner_in(3));
    fleet.store(LEADER, &quiet, &[text(1)]);
    fleet.isolated.insert(LEADER);
    let eighth_of_a_mebibyte =
        |number| (0..4).map(move |index| sized(number, ItemKind::Part { index }, 32 * 1024));
    let mut circuits: Vec<_> = (0..3 * 60)
        .map(|number| {
            fleet.begin(LEADER, &busy[number as usize % 3], Op::Send(eighth_of_a_mebibyte(number).collect()))
        })
        .collect();
    let bystander = fleet.begin(LEADER, &quiet, Op::Send(vec![text(2)]));
    fleet.run_for(SECOND / 100);
    circuits.retain(|&circuit| !is_pushed_back(&fleet, circuit));
    assert_eq!(circuits.len(), 16 * 8);

    fleet.isolated.clear();
    assert_eq!(fleet.replies(bystander), [saved(1)]);
    circuits.into_iter().for_each(|circuit| assert_eq!(fleet.replies(circuit), [saved(4)]));
    fleet.store(LEADER, &busy[0], &Vec::from_iter(eighth_of_a_mebibyte(999)));
}

#[test]
fn slow_commits_push_back_only_if_many_wait_for_them() {
    for (waiting, is_behind) in [(10, false), (100, true)] {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        fleet.isolated.insert(LEADER);
        let early: Vec<_> =
            (1..=waiting).map(|number| fleet.begin(LEADER, &ada, Op::Send(vec![text(number)]))).collect();
        fleet.run_for(SECOND * 6 / 10);
        let late = fleet.begin(LEADER, &ada, Op::Send(vec![text(0)]));
        fleet.run_for(SECOND / 100);
        assert_eq!(is_pushed_back(&fleet, late), is_behind);

        fleet.isolated.clear();
        early.into_iter().for_each(|circuit| assert_eq!(fleet.replies(circuit), [saved(1)]));
        assert_eq!(fleet.send(LEADER, &ada, vec![text(0)]), saved(1));
    }
}

#[test]
fn sends_that_only_wait_for_slow_disks_push_nobody_back() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[text(1000)]);
    fleet.run_for(SECOND);
    fleet.nodes.values_mut().for_each(|node| node.holds_job_after = Some(0));
    let mut sends: Vec<_> =
        (1..=100).map(|number| fleet.begin(LEADER, &ada, Op::Send(vec![text(number)]))).collect();
    fleet.run_for(SECOND);
    sends.push(fleet.begin(LEADER, &ada, Op::Send(vec![text(0)])));
    fleet.run_for(SECOND / 5);
    (1..=5).for_each(|id| fleet.release_job(NodeId(id)));
    sends.into_iter().for_each(|circuit| assert_eq!(fleet.replies(circuit), [saved(1)]));
}
