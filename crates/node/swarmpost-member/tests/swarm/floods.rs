//! Push-back: who is turned away, and that the others are served.

use std::ops::RangeInclusive;

use rand::RngExt;
use swarmpost_base::{MailboxId, NodeId, PublicKey, ShardId};
use swarmpost_service::Event;
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemKind, NotSaved, Op, Refusal, Reply};
use swarmpost_wire::peer::CircuitId;

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, pages, part, refused_after, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);

fn eighth_of_a_mebibyte(number: u32) -> Vec<Item> {
    (0..4).map(|index| sized(number, ItemKind::Part { index }, 32 * 1024)).collect()
}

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
    let mut circuits: Vec<_> = (0..3 * 60)
        .map(|number| fleet.begin(LEADER, &busy[number as usize % 3], Op::Send(eighth_of_a_mebibyte(number))))
        .collect();
    let bystander = fleet.begin(LEADER, &quiet, Op::Send(vec![text(2)]));
    fleet.run_for(SECOND / 100);
    circuits.retain(|&circuit| !is_pushed_back(&fleet, circuit));
    assert_eq!(circuits.len(), 16 * 8);

    fleet.isolated.clear();
    assert_eq!(fleet.replies(bystander), [saved(1)]);
    circuits.into_iter().for_each(|circuit| assert_eq!(fleet.replies(circuit), [saved(4)]));
    fleet.store(LEADER, &busy[0], &eighth_of_a_mebibyte(999));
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

#[test]
fn a_flood_to_one_mailbox_pushes_back_no_mail_for_its_neighbour() {
    let many_texts = |number: u32| texts(number * 200 + 1..=number * 200 + 200);
    let one_text = |number: u32| vec![text(number + 1)];
    type Batch = fn(u32) -> Vec<Item>;
    let floods: [(Batch, u32); 3] = [(many_texts, 30), (eighth_of_a_mebibyte, 270), (one_text, 100)];
    for (batch, count) in floods {
        let (mut fleet, flooded, ada) = (Fleet::new(5), Owner::new(1), Owner::new(2));
        fleet.isolated.insert(LEADER);
        (0..count).for_each(|number| _ = fleet.begin(LEADER, &flooded, Op::Send(batch(number))));
        fleet.run_for(SECOND * 6 / 10);
        let more = fleet.begin(LEADER, &flooded, Op::Send(batch(count)));
        let neighbour = fleet.begin(LEADER, &ada, Op::Send(vec![text(1)]));
        fleet.run_for(SECOND / 100);
        assert!(is_pushed_back(&fleet, more));
        fleet.isolated.clear();
        assert_eq!(fleet.replies(neighbour), [saved(1)]);
    }
}

#[test]
fn a_flood_to_one_mailbox_leaves_room_for_others_at_a_member_that_passes_it_on() {
    let (mut fleet, flooded, ada) = (Fleet::new(5), Owner::new(1), Owner::new(2));
    fleet.pause(LEADER, SECOND / 4);
    (0..256).for_each(|number| _ = fleet.begin(FOLLOWER, &flooded, Op::Send(eighth_of_a_mebibyte(number))));
    assert_eq!(fleet.send(FOLLOWER, &ada, vec![text(1)]), saved(1));
}

#[test]
fn idle_subscriptions_give_way_to_new_readers_oldest_first() {
    let (mut fleet, idler, ada) = (Fleet::new(5), Owner::new(1), Owner::new(2));
    fleet.store(LEADER, &ada, &[text(1)]);
    let follow = Op::Fetch(Fetch { follow: true, ..ada.fetch() });
    let mut idle = Vec::new();
    // The replay filter turns a few away.
    while let free @ 1.. = 32_768 - fleet.metric(LEADER, "member_subscriptions") {
        idle.extend((0..free.min(1024)).map(|_| fleet.begin(LEADER, &idler, follow.clone())));
        fleet.run_for(SECOND / 10);
    }
    idle.retain(|&circuit| !fleet.stream(circuit).ended);

    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![text(1)]));
    let follower = fleet.begin(LEADER, &ada, follow);
    fleet.store(LEADER, &ada, &[text(2)]);
    let pushed = pages(&fleet.stream(follower).replies, 0).unwrap();
    assert_eq!(Vec::from_iter(pushed.into_iter().flat_map(|page| page.items)), texts(1..=2));
    let ended = Vec::from_iter(idle.iter().filter(|&&circuit| fleet.stream(circuit).ended));
    assert_eq!(ended, [&idle[0]]);
    assert!(matches!(fleet.stream(idle[0]).replies[..], [.., Reply::Declined(Refusal::Busy { .. })]));
    assert_eq!(fleet.metric(LEADER, "member_streams"), 32_768);
}

/// Uploads to `owners` in turn, dropping as it goes, until each has been refused.
fn fill_disks(fleet: &mut Fleet, owners: impl Iterator<Item = Owner>) {
    for owner in owners {
        let is_saved = |number| {
            let reply = fleet.send(LEADER, &owner, eighth_of_a_mebibyte(number));
            if number % 64 == 63 {
                fleet.ask(LEADER, &owner, Op::Drop { through: 0, cursor: Cursor::default() });
            }
            fleet.run_for(SECOND / 50);
            reply == saved(4)
        };
        assert!((0..1000).map(is_saved).any(|is_saved| !is_saved));
    }
    fleet.run_for(SECOND);
}

/// Each disk has 64 MiB beside its reserve.
fn with_small_disks() -> Fleet {
    let fleet = Fleet::new(5);
    fleet.nodes.values().for_each(|node| node.data.set_capacity(Some(128 << 20)));
    fleet
}

#[test]
fn a_flood_of_files_leaves_every_other_mailbox_a_share_of_the_disk() {
    let (mut fleet, ada) = (with_small_disks(), Owner::new(1));
    fill_disks(&mut fleet, (2..100).map(Owner::new));
    assert_eq!(fleet.send(LEADER, &ada, texts(1..=200)), saved(200));
    assert!(fleet.metric(LEADER, "turned_away_total") >= 98);

    // The flood has ended, so a mailbox may take more than its share again.
    fleet.age(2 * DAY);
    (0..16).for_each(|number| assert_eq!(fleet.send(LEADER, &ada, eighth_of_a_mebibyte(number)), saved(4)));
}

#[test]
fn files_that_have_used_a_mailboxs_share_keep_no_text_from_it() {
    let mut fleet = with_small_disks();
    fill_disks(&mut fleet, (2..20).map(Owner::new));
    assert_eq!(fleet.send(LEADER, &Owner::new(3), texts(2001..=2100)), saved(100));
}

#[test]
fn another_programs_files_on_the_leaders_disk_ration_no_mail() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let disk = fleet.nodes[&LEADER].data.clone();
    disk.set_capacity(Some(400 << 20));
    for number in 0..260 {
        if number == 240 {
            disk.set_capacity(Some(disk.used_bytes() + (120 << 20)));
        }
        assert_eq!(fleet.send(LEADER, &ada, eighth_of_a_mebibyte(number)), saved(4));
        fleet.run_for(SECOND / 50);
    }
}

#[test]
fn a_leader_with_the_only_small_disk_rations_no_mail() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.nodes[&LEADER].data.set_capacity(Some(128 << 20));
    for number in 0..320 {
        assert_eq!(
            fleet.send(LEADER, &ada, eighth_of_a_mebibyte(number)),
            saved(4),
            "four members have room"
        );
        fleet.run_for(SECOND / 50);
    }
}

#[test]
fn a_flood_that_goes_on_for_days_fills_no_disk() {
    let (mut fleet, ada) = (with_small_disks(), Owner::new(1));
    for _ in 0..4 {
        fill_disks(&mut fleet, (2..4).map(Owner::new));
        fleet.age(2 * DAY);
    }
    assert_eq!(fleet.send(LEADER, &ada, vec![text(1)]), saved(1), "the disks are full");
}

#[test]
#[should_panic(expected = "a flood keeps a new worker out")]
fn open_k32_a_new_worker_gets_mail_during_a_flood_of_made_up_mailboxes() {
    let (mut fleet, newcomer) = (Fleet::new(5), Owner::new(2));
    for _ in 0..42 {
        for _ in 0..500 {
            let made_up = MailboxId(PublicKey(fleet.random.random()));
            fleet.open(LEADER, made_up, &newcomer, Op::Send(vec![text(1)]));
        }
        fleet.run_for(SECOND / 100);
    }
    assert_eq!(fleet.send(LEADER, &newcomer, vec![text(1)]), saved(1), "a flood keeps a new worker out");
}

#[test]
fn a_loop_of_drops_does_not_have_a_deep_mailbox_read_again_and_again() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[part(1, 0), head(1, 1)]);
    for batch in texts(2..=20_000).chunks(250) {
        assert_eq!(fleet.send(LEADER, &ada, batch.to_vec()), saved(batch.len() as u16));
    }
    fleet.store(LEADER, &ada, &[part(20_001, 0), head(20_001, 1)]);
    // A clean stop puts all of it in the index.
    fleet.post(LEADER, Event::Stop);
    fleet.run_until("it exits", |fleet| fleet.nodes[&LEADER].exit.is_some());
    fleet.start(LEADER);
    fleet.settle(&nodes([1, 2, 3, 4, 5]));
    let cursor = fleet.cursor(&ada, 200);
    let rows_for = |fleet: &mut Fleet, drops: RangeInclusive<u64>| {
        let before = fleet.nodes[&LEADER].index.rows_scanned();
        for through in drops {
            assert_eq!(fleet.ask(LEADER, &ada, Op::Drop { through, cursor }), Reply::Dropped);
        }
        fleet.nodes[&LEADER].index.rows_scanned() - before
    };
    let whole_mailbox = rows_for(&mut fleet, 1..=1);
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [false]);
    let rows = rows_for(&mut fleet, 2..=200);
    assert!(whole_mailbox > 100 && rows < 20 * whole_mailbox, "{rows} rows, of {whole_mailbox}");

    // What the loop has used up is not missed by a drop that leaves little behind.
    assert_eq!(fleet.has_parts(LEADER, &ada, 20_001, 1), [true]);
    assert_eq!(fleet.drop(LEADER, &ada, 20_001), Reply::Dropped);
    assert_eq!(fleet.has_parts(LEADER, &ada, 20_001, 1), [false]);
}

#[test]
fn a_flood_fills_no_disk_though_its_leader_keeps_restarting() {
    let (mut fleet, ada) = (with_small_disks(), Owner::new(1));
    for _ in 0..6 {
        fill_disks(&mut fleet, (2..4).map(Owner::new));
        fleet.post(LEADER, Event::Stop);
        fleet.run_until("it exits", |fleet| fleet.nodes[&LEADER].exit.is_some());
        fleet.start(LEADER);
        fleet.settle(&nodes([1, 2, 3, 4, 5]));
    }
    assert_eq!(fleet.send(LEADER, &ada, vec![text(1)]), saved(1), "the disks are full");
}

#[test]
#[should_panic(expected = "a made-up mailbox is kept for good")]
fn open_k32_a_made_up_mailbox_costs_no_memory_once_its_mail_has_expired() {
    let mut fleet = Fleet::new(5);
    assert_eq!(fleet.send(LEADER, &Owner::new(2), vec![text(1)]), saved(1));
    fleet.age(30 * DAY);
    assert_eq!(fleet.metric(LEADER, "member_mailboxes"), 0, "a made-up mailbox is kept for good");
}
