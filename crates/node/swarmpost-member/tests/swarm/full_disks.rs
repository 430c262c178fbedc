//! What a disk's last room is spent on.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_wire::mail::{Cursor, Op, Refusal};

use crate::fleet::{Fleet, nodes};
use crate::worker::{Mail, Owner, part, refused_after, saved, text, texts};

const SECOND: Duration = Duration::from_secs(1);
const MEMBERS: [u32; 5] = [1, 2, 3, 4, 5];

/// Another program has filled every disk. Each has the reserve that one of many shards gets.
fn filled(ada: &Owner, mail_gap: Duration) -> Fleet {
    let mut fleet = Fleet::new(5);
    for id in nodes(MEMBERS) {
        fleet.node(id).reserve_file_bytes_max = 16 << 10;
        restart(&mut fleet, id);
    }
    for number in 1..=200 {
        fleet.store(NodeId(1), ada, &[text(number)]);
        fleet.age(mail_gap);
        fleet.run_for(SECOND / 2);
    }
    fleet.nodes.values().for_each(|node| node.data.set_capacity(Some(node.data.used_bytes())));
    fleet.run_for(SECOND);
    fleet
}

fn restart(fleet: &mut Fleet, id: NodeId) {
    fleet.kill(id);
    fleet.run_for(SECOND);
    fleet.start(id);
    fleet.run_for(3 * SECOND);
}

fn pass(fleet: &mut Fleet, days: u64) {
    for _ in 0..days * 12 {
        fleet.age(Duration::from_hours(2));
        fleet.run_for(61 * SECOND);
    }
}

#[track_caller]
fn assert_reads_outlast_restarts(fleet: &mut Fleet, ada: &Owner) {
    nodes(MEMBERS).into_iter().for_each(|id| restart(fleet, id));
    for id in nodes(MEMBERS) {
        assert_eq!(fleet.read(id, ada, 0).map(|mail| mail.items.last().cloned()), Ok(Some(text(200))));
    }
}

#[test]
fn days_on_full_disks_leave_the_reserve_for_elections_and_mail_still_expires() {
    let ada = Owner::new(1);
    let mut fleet = filled(&ada, Duration::ZERO);
    pass(&mut fleet, 10);
    assert_reads_outlast_restarts(&mut fleet, &ada);
    pass(&mut fleet, 6);
    assert_eq!(fleet.read(NodeId(1), &ada, 0), Mail::after_expired(200, Vec::new()));
}

#[test]
fn so_does_mail_that_expires_bit_by_bit() {
    let ada = Owner::new(1);
    let mut fleet = filled(&ada, Duration::from_mins(90));
    pass(&mut fleet, 12);
    assert_reads_outlast_restarts(&mut fleet, &ada);
}

#[test]
fn so_do_repeated_sends_and_drops() {
    let ada = Owner::new(1);
    let mut fleet = filled(&ada, Duration::ZERO);
    for _ in 0..200 {
        let reply = fleet.send(NodeId(1), &ada, texts(1..=1));
        assert_ne!(reply, refused_after(0, Refusal::DiskFull), "saved mail is called refused");
        fleet.ask(NodeId(1), &ada, Op::Drop { through: 0, cursor: Cursor::default() });
    }
    assert_reads_outlast_restarts(&mut fleet, &ada);
}

#[test]
fn a_hand_over_that_takes_most_of_the_room_is_not_rationed_and_leaves_its_readers_their_share() {
    const FILES: u32 = 200;
    let (mut fleet, readers) = (Fleet::new(5), [1, 2].map(Owner::new));
    let ([behind @ .., _, _, _], [_, _, burnt @ .., late]) = (nodes(MEMBERS), nodes(MEMBERS));
    fleet.store(NodeId(1), &readers[0], &[text(9000)]);
    behind.into_iter().for_each(|id| fleet.kill(id));
    fleet.run_for(2 * SECOND);
    for (reader, number) in readers.iter().flat_map(|reader| (0..FILES).map(move |number| (reader, number))) {
        let parts = (0..4).map(|index| crate::worker::sized(number, part(number, index).kind, 32 << 10));
        fleet.store(late, reader, &Vec::from_iter(parts.chain([crate::worker::head(number, 4)])));
    }
    fleet.run_for(2 * SECOND);
    fleet.kill(late);
    for id in burnt {
        fleet.power_off(id);
        fleet.node(id).data.wipe();
    }
    for id in [behind, burnt].concat() {
        // 64 MiB beside the reserve, for 50 of mail.
        fleet.node(id).data.set_capacity(Some(128 << 20));
        fleet.start(id);
    }
    fleet.run_for(SECOND);
    fleet.accept_loss(&behind);
    fleet.run_for(2 * SECOND);
    fleet.start(late);
    for number in 0..600 {
        fleet.send(NodeId(1), &Owner::new(3), vec![text(number)]);
        fleet.run_for(SECOND / 20);
    }
    assert_eq!(fleet.read(NodeId(1), &readers[1], 0).map(|mail| mail.items.len()), Ok(FILES as usize));
    assert_eq!(fleet.send(NodeId(1), &readers[1], vec![text(9001)]), saved(1));
}
