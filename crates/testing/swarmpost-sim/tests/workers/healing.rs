//! Saved mail that the network loses goes again by itself, once its sender is back.

use std::collections::BTreeSet;

use swarmpost_base::ShardId;
use swarmpost_client::social::{Line, LineState};
use swarmpost_client::{Address, Identity, Row, Tx};
use swarmpost_facts::Setting;
use swarmpost_map::{EpochName, Epochs, NodeRole, Policy};
use swarmpost_sim::{NetworkBackup, Sighted};
use swarmpost_wire::custody::Stub;

use super::*;

const DAY: Duration = Duration::from_hours(24);

/// A sender, and a reader who is offline.
fn pair(seed: u64, storage: usize) -> (World, Worker, Worker) {
    pair_in(seed, Layout { storage, ..Layout::default() })
}

pub fn pair_in(seed: u64, layout: Layout) -> (World, Worker, Worker) {
    let mut world = world_of(seed, Layout { shards: 4, segment_bytes: 1 << 20, ..layout });
    world.watch_relays();
    let (sender, reader) = (writer(&mut world), world.add_worker());
    world.sync(&[sender, reader]);
    world.set_online(reader, false);
    (world, sender, reader)
}

pub fn shard_of(world: &World, address: Address) -> ShardId {
    world.network().map.shard_of(&address.mailbox())
}

/// Somebody who never connects, in a shard that will do.
fn somebody(world: &mut World, will_do: impl Fn(&World, ShardId) -> bool) -> Identity {
    loop {
        let identity = Identity::generate(world.random());
        if will_do(world, shard_of(world, identity.address())) {
            return identity;
        }
    }
}

pub fn finish(world: &mut World, sender: Worker) {
    world.sync(&[sender]);
    world.set_online(sender, false);
    world.run(SECOND);
}

pub fn burn(world: &mut World, of: Worker) {
    world.burn_swarm(shard_of(world, world.address(of)));
    world.run(30 * SECOND);
}

pub fn restore(world: &mut World, backup: &NetworkBackup) {
    world.restore_everything(backup);
    world.settle();
    world.run(5 * SECOND);
}

pub fn reboot(world: &mut World) {
    world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
    world.end_faults();
    world.settle();
    world.run(5 * SECOND);
}

/// So that a device ignores the maps of a restored network.
fn advance_the_map(world: &mut World) {
    for number in 0..40 {
        world.insist(world.setting(Setting::DnsName(Some(format!("relays{number}.example.org:443")))));
        world.run(2 * SECOND);
    }
}

pub fn times_saved(world: &World, sender: Worker, id: MessageId) -> usize {
    outcomes(world, sender, id).iter().filter(|state| **state == State::Saved).count()
}

pub fn row_of(world: &World, sender: Worker, reader: Worker, id: MessageId) -> Row {
    world.look(sender, |tx| tx.find(&world.address(reader).0, id, true)).unwrap()
}

pub fn line(world: &World, sender: Worker, row: Row) -> Line {
    world.look(sender, |tx| tx.line(tx.entry(row)?))
}

/// The size of each request and reply that a worker's send guards have seen since so many sightings.
fn seen_by_guard(world: &World, worker: Worker, since: usize) -> [Vec<usize>; 2] {
    [Sighted::RequestFrom(worker), Sighted::ReplyTo(worker)].map(|what| {
        let is_send_guard = |relay| world.network().map.relays[relay].duty == Duty::Send;
        let seen =
            world.sightings()[since..].iter().filter(|seen| seen.what == what && is_send_guard(&seen.relay));
        seen.map(|seen| seen.bytes).collect()
    })
}

fn uploaded_by_sync(world: &mut World, worker: Worker) -> usize {
    let since = world.sightings().len();
    finish(world, worker);
    seen_by_guard(world, worker, since)[0].iter().sum()
}

#[test]
fn a_sender_who_returns_after_20_days_heals_a_burnt_swarm_for_two_devices_and_revives_nothing_expired() {
    // The directory counts no leap as time served, so days are short.
    let day = 30 * SECOND;
    let policy = Policy { retention: 14 * day, ..Policy::default() };
    let (mut world, sender, reader) = pair_in(1, Layout { policy, ..Layout::default() });
    let expired = text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.run(19 * day);
    let mut sent = Vec::from_iter((0..100).map(|_| text(&mut world, sender, reader)));
    sent.push(file(&mut world, sender, reader, 200_000).0);
    finish(&mut world, sender);
    let other_device = world.restore_from_phrase(reader);
    finish(&mut world, other_device);
    burn(&mut world, reader);
    world.run(20 * day);

    world.sync(&[sender]);
    world.sync(&[reader, other_device]);
    assert_eq!([reader, other_device].map(|device| delivered(&world, device)), [sent.clone(), sent.clone()]);
    reboot(&mut world);
    world.crash_worker(sender);
    world.sync(&[sender]);
    assert_eq!([expired, sent[0], sent[100]].map(|id| times_saved(&world, sender, id)), [1, 2, 2]);
}

#[test]
fn a_device_that_is_restored_from_a_backup_sends_lost_mail_again() {
    use swarmpost_client::social::testing::{backup_of, take_backup};

    for (seed, is_lost_first) in [(71, false), (72, true)] {
        let (mut world, sender, reader) = pair(seed, 5);
        let sent = [text(&mut world, sender, reader), file(&mut world, sender, reader, 100_000).0];
        finish(&mut world, sender);
        let backup = world.look(sender, backup_of);
        is_lost_first.then(|| burn(&mut world, reader));
        let new = world.restore_from_phrase(sender);
        finish(&mut world, new);
        world.command(new, |tx| take_backup(tx, &backup)).unwrap();
        finish(&mut world, new);
        (!is_lost_first).then(|| burn(&mut world, reader));
        [new, reader].into_iter().for_each(|worker| finish(&mut world, worker));
        assert_eq!(delivered(&world, reader), sent);
    }
}

#[test]
fn seventy_reboots_cause_no_resend_and_hide_no_loss_whether_a_sender_is_away_or_not() {
    let (mut world, away, reader) = pair(30, 5);
    let daily = writer(&mut world);
    let mut kept = Vec::new();
    for _ in 0..2 {
        for sender in [away, daily] {
            kept.push((sender, text(&mut world, sender, reader)));
            finish(&mut world, sender);
        }
        reboot(&mut world);
    }
    let backup = world.backup_everything();
    let lost = text(&mut world, away, reader);
    finish(&mut world, away);
    restore(&mut world, &backup);
    for _ in 0..70 {
        reboot(&mut world);
        finish(&mut world, daily);
    }
    finish(&mut world, away);
    assert_eq!(Vec::from_iter(kept.iter().map(|&(sender, id)| times_saved(&world, sender, id))), [1; 4]);
    assert_eq!(times_saved(&world, away, lost), 2);
}

#[test]
fn healed_mail_is_healed_again_by_a_sender_who_stays_online() {
    let (mut world, sender, reader) = pair(2, 5);
    world.set_receive(sender, Receive::Push);
    let id = text(&mut world, sender, reader);
    world.sync(&[sender]);
    (0..2).for_each(|_| burn(&mut world, reader));
    world.sync(&[reader]);
    assert_eq!((delivered(&world, reader), times_saved(&world, sender, id)), (vec![id], 3));
}

#[test]
fn a_sync_waits_for_a_large_map_that_comes_after_its_mail() {
    let (mut world, sender, _) = pair(14, 10);
    let members = world.network().map.members(shard_of(&world, world.address(sender))).to_vec();
    let to = somebody(&mut world, |world, shard| world.network().map.members(shard) != members).address();
    let id = world.queue(sender, to, Message::text("lost"));
    finish(&mut world, sender);
    world.burn_swarm(shard_of(&world, to));
    (0..30).for_each(|_| _ = world.join(NodeRole::Relay));
    world.set_profile(sender, Profile::EDGE);
    finish(&mut world, sender);
    assert_eq!(times_saved(&world, sender, id), 2);
}

#[test]
fn a_reboot_causes_no_resend_and_costs_a_send_no_request() {
    let (mut world, sender, reader) = pair(3, 5);
    let requests_of_a_send = |world: &mut World| {
        let (since, id) = (world.sightings().len(), text(world, sender, reader));
        world.crash_worker(sender);
        finish(world, sender);
        (id, seen_by_guard(world, sender, since)[0].len())
    };
    let (first, before) = requests_of_a_send(&mut world);
    reboot(&mut world);
    let (_, after) = requests_of_a_send(&mut world);
    assert_eq!((before, after, times_saved(&world, sender, first)), (1, 1, 1));
}

#[test]
fn lost_mail_goes_before_new_mail_though_the_map_tells_nothing_and_the_operator_hears_of_it() {
    let (mut world, sender, reader) = pair(4, 5);
    let backup = world.backup_everything();
    advance_the_map(&mut world);
    let mut sent = vec![text(&mut world, sender, reader), text(&mut world, sender, reader)];
    world.sync(&[sender]);
    // Its member has just answered, so this goes with no probe, and is then tried until the network is back.
    world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.power_cut(node));
    sent.push(text(&mut world, sender, reader));
    world.run(SECOND);
    restore(&mut world, &backup);
    await_outbox(&mut world, sender, MINUTE);
    world.sync(&[reader]);
    assert_eq!(delivered(&world, reader), sent);
    wait(&mut world, "the proof", MINUTE, |world| {
        world.network().map.proven_losses(world.network().roster.time()) == [0, 1, 2, 3].map(ShardId)
    });
}

#[test]
fn a_sync_notices_a_restore_however_long_the_shards_list_of_epochs_is() {
    let (mut world, sender, reader) = pair(36, 5);
    for _ in 0..10 {
        let backup = world.backup_everything();
        (0..2).for_each(|_| reboot(&mut world));
        let id = text(&mut world, sender, reader);
        finish(&mut world, sender);
        restore(&mut world, &backup);
        finish(&mut world, sender);
        assert_eq!(times_saved(&world, sender, id), 2);
    }
}

#[test]
fn a_sender_whose_map_is_of_a_lost_future_heals_at_a_sync_and_only_once() {
    let (mut world, sender, reader) = pair(5, 5);
    let backup = world.backup_everything();
    reboot(&mut world);
    advance_the_map(&mut world);
    let id = text(&mut world, sender, reader);
    finish(&mut world, sender);
    restore(&mut world, &backup);
    for _ in 0..3 {
        world.crash_worker(sender);
        finish(&mut world, sender);
    }
    assert!(world.engine(sender).map().version() > world.network().version);
    world.sync(&[reader]);
    assert_eq!((delivered(&world, reader), times_saved(&world, sender, id)), (vec![id], 2));
}

#[test]
fn a_sender_whose_map_is_of_a_lost_future_heals_a_swarm_that_burns_after_the_restore() {
    let [declared, undeclared] = [true, false].map(|is_declared| {
        let (mut world, sender, reader) = pair(5, 5);
        let backup = world.backup_everything();
        advance_the_map(&mut world);
        let id = text(&mut world, sender, reader);
        finish(&mut world, sender);
        restore(&mut world, &backup);
        if is_declared {
            world.start_new_history();
            world.settle();
        }
        burn(&mut world, reader);
        world.queue(sender, world.address(reader), Message::text("later"));
        world.set_online(sender, true);
        world.run(10 * MINUTE);
        times_saved(&world, sender, id)
    });
    assert_eq!(declared, 2);
    assert_eq!(undeclared, 2, "lost mail does not go again");
}

#[test]
fn a_sender_who_never_reads_learns_of_a_restore_from_any_reply() {
    let (mut world, sender, reader) = pair(6, 5);
    let other =
        somebody(&mut world, |world, shard| shard != shard_of(world, world.address(reader))).address();
    let backup = world.backup_everything();
    advance_the_map(&mut world);
    let id = text(&mut world, sender, reader);
    finish(&mut world, sender);
    restore(&mut world, &backup);
    world.crash_worker(sender);
    world.queue(sender, other, Message::text("to somebody else"));
    world.set_online(sender, true);
    wait(&mut world, "the resend", MINUTE, |world| times_saved(world, sender, id) == 2);
}

#[test]
fn a_slow_reply_from_before_a_reboot_causes_no_resend() {
    let (mut world, sender, reader) = pair(15, 5);
    let to = world.address(reader);
    reboot(&mut world);
    let earlier = world.network().map.epochs(shard_of(&world, to));
    reboot(&mut world);
    let id = text(&mut world, sender, reader);
    finish(&mut world, sender);
    let map = world.network().map.clone();
    world
        .command(sender, |tx| tx.custody(&map).hear(&to.mailbox(), EpochName::default(), earlier, false))
        .unwrap();
    finish(&mut world, sender);
    assert_eq!(times_saved(&world, sender, id), 1);
}

/// The test plays a part of the old swarm that still answers.
#[test]
fn what_a_given_up_swarm_acknowledges_after_the_map_has_told_of_that_goes_again() {
    for has_sent_its_epochs in [false, true] {
        let (mut world, sender, reader) = pair(16, 5);
        burn(&mut world, reader);
        // With the epochs of the old swarm, this one would seem lost, and so bring the true ones back.
        let first = (!has_sent_its_epochs).then(|| text(&mut world, sender, reader));
        finish(&mut world, sender);
        let (id, map) = (text(&mut world, sender, reader), world.network().map.clone());
        let mailbox = world.address(reader).mailbox();
        let acknowledge = |tx: &Tx| {
            let (outgoing, custody, mut stub) = (tx.outgoing(), tx.custody(&map), Stub::default());
            if has_sent_its_epochs {
                custody.hear(&mailbox, custody.checked(&mailbox)?, Epochs::default(), true)?;
            }
            let head = outgoing.head_parcel(&mailbox, outgoing.ready_heads(&mailbox, 1)?[0])?.unwrap();
            stub.saved.index = 9;
            outgoing.mark_saved(&head).and_then(|()| custody.keep(mailbox, mailbox, &head, stub))
        };
        world.engine(sender).store().write(world.wall(), acknowledge).unwrap();
        world.crash_worker(sender);
        finish(&mut world, sender);
        world.sync(&[reader]);
        assert_eq!(delivered(&world, reader), Vec::from_iter(first.into_iter().chain([id])));
    }
}

#[test]
fn an_invitation_is_healed_as_often_as_it_is_lost() {
    let (mut world, admin, _) = pair(13, 10);
    world.allow_groups();
    let group = world.command(admin, |tx| tx.create_group("team")).unwrap();
    world.sync(&[admin]);
    let mailbox =
        world.look(admin, |tx| tx.incoming().mailboxes()).iter().find(|one| one.shared).unwrap().mailbox;
    let members = world.network().map.members(world.network().map.shard_of(&mailbox)).to_vec();
    let identity = somebody(&mut world, |world, shard| world.network().map.members(shard) != members);
    world.command(admin, |tx| tx.add_members(&group, &[identity.address()])).unwrap();
    finish(&mut world, admin);
    let invitee = world.add_worker_as(identity);
    world.set_online(invitee, false);
    for _ in 0..2 {
        burn(&mut world, invitee);
        finish(&mut world, admin);
    }
    world.sync(&[invitee]);
    assert!(world.look(invitee, |tx| tx.conversations()).iter().any(|one| one.group.is_some()));
}

#[test]
fn posts_are_healed_for_a_newcomer_and_shown_once_to_their_author() {
    let (mut world, admin, member) = pair(7, 5);
    world.allow_groups();
    let (founder, person) = (world.address(admin), world.address(member));
    world.command(member, |tx| tx.add_contact("founder", &founder)).unwrap();
    let group = world.command(admin, |tx| tx.create_group("team")).unwrap();
    world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
    world.sync(&[admin]);
    for text in ["one", "two"] {
        world.command(admin, |tx| tx.post(&group, Message::text(text), None)).unwrap();
    }
    finish(&mut world, admin);
    burn(&mut world, member);
    world.sync(&[admin]);
    // With one swarm there is no mirror to speak for the record.
    world.command(admin, |tx| tx.vouch_for_group(&group)).unwrap();
    world.sync(&[admin]);
    world.sync(&[member]);
    for worker in [admin, member] {
        let history = world.look(worker, |tx| tx.history(&group, None, 9));
        assert_eq!(Vec::from_iter(history.into_iter().map(|entry| entry.message.text)), ["one", "two"]);
    }
    assert_eq!(world.look(admin, |tx| tx.summary()).outbox, 0);
}

#[test]
fn a_saved_post_arrives_though_its_swarm_burns_and_every_device_is_restored_from_a_backup() {
    use swarmpost_client::social::testing::{backup_of, take_backup};

    for syncs_first in [false, true] {
        let (mut world, admin, member) = pair(73, 5);
        world.allow_groups();
        let (founder, person) = (world.address(admin), world.address(member));
        world.command(member, |tx| tx.add_contact("founder", &founder)).unwrap();
        let group = world.command(admin, |tx| tx.create_group("team")).unwrap();
        world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
        [admin, member].into_iter().for_each(|worker| finish(&mut world, worker));
        world.command(admin, |tx| tx.post(&group, Message::text("saved"), None)).unwrap();
        finish(&mut world, admin);
        burn(&mut world, member);
        let [admin, member] = [admin, member].map(|old| {
            let (backup, new) = (world.look(old, backup_of), world.restore_from_phrase(old));
            syncs_first.then(|| finish(&mut world, new));
            world.command(new, |tx| take_backup(tx, &backup)).unwrap();
            new
        });
        world.sync(&[admin]);
        world.command(admin, |tx| tx.vouch_for_group(&group)).unwrap();
        world.sync(&[admin]);
        world.sync(&[member]);
        let history = world.look(member, |tx| tx.history(&group, None, 9));
        assert_eq!(Vec::from_iter(history.into_iter().map(|entry| entry.message.text)), ["saved"]);
    }
}

#[test]
fn a_deleted_message_is_not_sent_again_and_a_deleted_file_is_reported() {
    let (mut world, sender, reader) = pair(8, 5);
    let ids = [
        text(&mut world, sender, reader),
        file(&mut world, sender, reader, 50_000).0,
        text(&mut world, sender, reader),
    ];
    finish(&mut world, sender);
    let [deleted, without_file, _] = ids.map(|id| row_of(&world, sender, reader, id));
    world.command(sender, |tx| tx.delete(deleted).and_then(|()| tx.delete_file(without_file))).unwrap();
    burn(&mut world, reader);
    world.sync(&[sender]);
    world.sync(&[reader]);
    assert_eq!(delivered(&world, reader), [ids[2]]);
    assert_eq!(world.command(sender, |tx| tx.take_failures()).unwrap(), [without_file]);
    let Line { state, resend, reason, .. } = line(&world, sender, without_file);
    assert_eq!((state, resend), (LineState::Saved, Some(LineState::Failed)));
    assert!(reason.unwrap().contains("the network lost it"));
}

#[test]
fn no_text_goes_again_without_its_deleted_file_and_its_sender_is_told() {
    let (mut world, sender, reader) = pair(31, 5);
    // The judge of pages knows no item but a message's first.
    world.allow_groups();
    let (early, with_file) = (world.restore_from_phrase(reader), file(&mut world, sender, sender, 50_000).1);
    let texts = ["the bridge is down".to_owned(), String::from_iter((0..9000).map(|n| format!("{n} ")))];
    let ids = texts
        .clone()
        .map(|text| world.queue(sender, world.address(reader), Message { text, ..with_file.clone() }));
    finish(&mut world, sender);
    finish(&mut world, early);
    let rows = ids.map(|id| row_of(&world, sender, reader, id));
    world.command(sender, |tx| rows.iter().try_for_each(|row| tx.delete_file(*row))).unwrap();
    for _ in 0..2 {
        burn(&mut world, reader);
        finish(&mut world, sender);
    }
    world.sync(&[reader, early]);
    for (device, texts) in [(reader, &[][..]), (early, &texts)] {
        let history = world.look(device, |tx| tx.history(&world.address(sender).0, None, 9));
        let read =
            Vec::from_iter(history.iter().map(|entry| world.look(device, |tx| tx.content(entry.row)).text));
        assert!(
            read == texts,
            "{device:?} has texts of {:?} bytes",
            Vec::from_iter(read.iter().map(String::len))
        );
    }
    assert_eq!(world.command(sender, |tx| tx.take_failures()).unwrap(), rows);
    assert!(rows.iter().all(|row| world.look(sender, |tx| tx.entry(*row)).file_deleted));
}

#[test]
fn new_mail_goes_before_lost_files_and_their_cover() {
    let (mut world, sender, reader) = pair(9, 10);
    let members = world.network().map.members(shard_of(&world, world.address(reader))).to_vec();
    let other = somebody(&mut world, |world, shard| world.network().map.members(shard) != members).address();
    let (lost, message) = file(&mut world, sender, reader, 2_000_000);
    world.queue(sender, other, message);
    finish(&mut world, sender);
    burn(&mut world, reader);
    world.set_profile(sender, Profile::GEO);
    world.set_online(sender, true);
    world.run(20 * SECOND);
    let shown = line(&world, sender, row_of(&world, sender, reader, lost));
    assert!(shown.sending_again && shown.state == LineState::Saved);

    for to in [world.address(reader), other] {
        let since = world.sightings().len();
        let new = world.queue(sender, to, Message::file("new.jpg", vec![7; 500_000]));
        wait(&mut world, "the new file", 5 * MINUTE, |world| is_saved(world, sender, new));
        let bytes: usize = seen_by_guard(&world, sender, since)[0].iter().sum();
        assert!(bytes < 700_000 && times_saved(&world, sender, lost) == 1, "{bytes}");
    }
    wait(&mut world, "the lost file", 10 * MINUTE, |world| times_saved(world, sender, lost) == 2);
}

#[test]
fn low_data_mode_gives_lost_files_and_their_cover_a_megabyte_a_day_and_holds_no_text() {
    let (mut world, sender, reader) = pair(10, 10);
    let members = world.network().map.members(shard_of(&world, world.address(reader))).to_vec();
    let other = somebody(&mut world, |world, shard| world.network().map.members(shard) != members).address();
    let (lost, message) = file(&mut world, sender, reader, 1_400_000);
    let after = text(&mut world, sender, reader);
    world.queue(sender, other, message);
    finish(&mut world, sender);
    world.command(sender, |tx| tx.set_low_data(true)).unwrap();
    burn(&mut world, reader);
    let files_by_day = [(); 4].map(|()| {
        let bytes = uploaded_by_sync(&mut world, sender);
        assert_eq!(times_saved(&world, sender, after), 2);
        world.leap(DAY);
        world.run(20 * SECOND);
        bytes / 100_000
    });
    assert_eq!((files_by_day, times_saved(&world, sender, lost)), ([0, 14, 14, 0], 2));
}

#[test]
fn a_send_guard_sees_the_same_of_a_worker_who_has_lost_nothing_and_no_dummy_is_stored() {
    assert_cover_looks_real(&[&[
        Message::text("x".repeat(700)),
        Message::text("y"),
        Message::file("z", vec![0; 45_000]),
    ]]);
}

#[test]
fn the_dummy_of_a_long_text_keeps_its_place_too() {
    assert_cover_looks_real(&[
        &[Message::text("x".repeat(20_000))],
        &[Message::text("y"), Message::file("z", vec![0; 45_000])],
    ]);
}

/// No order of requests belongs to cover alone, or to real mail alone.
fn assert_cover_looks_real(syncs: &[&[Message]]) {
    // The rarer order comes about once in ten, so a few seeds would miss it on one side.
    let (cover, real): (BTreeSet<_>, BTreeSet<_>) =
        (11..107).map(|seed| cover_and_real_requests(seed, syncs)).unzip();
    assert_eq!(cover, real);
}

/// Two workers send the same messages in the same `syncs`, and one loses them.
fn cover_and_real_requests(seed: u64, syncs: &[&[Message]]) -> (Vec<usize>, Vec<usize>) {
    let (mut world, sender, reader) = pair(seed, 10);
    let members = world.network().map.members(shard_of(&world, world.address(reader))).to_vec();
    let unlucky =
        somebody(&mut world, |world, shard| world.network().map.members(shard) != members).address();
    let writers = [(sender, world.address(reader)), (writer(&mut world), unlucky)];
    for (writer, to) in writers {
        for messages in syncs {
            messages.iter().for_each(|message| _ = world.queue(writer, to, message.clone()));
            finish(&mut world, writer);
        }
    }
    world.burn_swarm(shard_of(&world, unlucky));
    world.run(MINUTE);
    let seen = writers.map(|(writer, _)| {
        let since = world.sightings().len();
        finish(&mut world, writer);
        seen_by_guard(&world, writer, since)
    });
    let [cover, real] = seen.clone().map(|[mut requests, replies]| {
        // A file's parts race the texts before it, real or not. Its head comes last.
        let (_, before_head) = requests.split_last_mut().unwrap();
        before_head.sort_by_key(|bytes| *bytes > 45_000);
        [requests, replies]
    });
    assert!(cover == real && real[0].iter().sum::<usize>() > 45_000, "{cover:?} {real:?}");
    world.crash_worker(sender);
    assert_eq!(uploaded_by_sync(&mut world, sender), 0);
    world.sync(&[reader]);
    let mailbox = world.look(reader, |tx| tx.incoming().mailbox(&tx.identity().mailbox()));
    assert_eq!(mailbox.unwrap().cursor.number, 3);
    seen.map(|[requests, _]| requests).into()
}

#[test]
fn a_whole_restore_needs_no_cover() {
    for is_declared in [false, true] {
        let (mut world, sender, reader) = pair(12, 10);
        let bystander = writer(&mut world);
        file(&mut world, bystander, reader, 50_000);
        finish(&mut world, bystander);
        let backup = world.backup_everything();
        text(&mut world, sender, reader);
        finish(&mut world, sender);
        restore(&mut world, &backup);
        if is_declared {
            world.start_new_history()
        } else {
            finish(&mut world, sender)
        }
        let shard = shard_of(&world, world.address(reader));
        wait(&mut world, "word of it", MINUTE, |world| {
            world.network().map.epochs(shard).last_loss().is_some()
        });
        world.run(5 * SECOND);
        assert!(uploaded_by_sync(&mut world, bystander) < 1000);
    }
}

#[test]
fn a_saved_post_that_was_lost_is_neither_moved_nor_cancelled_with_the_unsent_ones() {
    for is_moved in [true, false] {
        let (mut world, admin, member) = pair(15, 5);
        world.allow_groups();
        let (founder, person) = (world.address(admin), world.address(member));
        world.command(member, |tx| tx.add_contact("founder", &founder)).unwrap();
        let group = world.command(admin, |tx| tx.create_group("clinic")).unwrap();
        world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
        world.sync(&[admin]);
        world.sync(&[member]);
        let saved = world.command(member, |tx| tx.post(&group, Message::text("saved"), None)).unwrap();
        finish(&mut world, member);
        world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
        finish(&mut world, admin);
        world.command(member, |tx| tx.post(&group, Message::text("unsent"), None)).unwrap();
        finish(&mut world, member);
        burn(&mut world, member);
        finish(&mut world, member);
        assert!(line(&world, member, saved).sending_again);

        if is_moved {
            let moved = world.command(member, |tx| tx.move_posts(&group, &tx.create_group("drivers")?));
            let texts = moved.unwrap().into_iter().map(|row| line(&world, member, row).text);
            assert_eq!(Vec::from_iter(texts), ["unsent"]);
        } else {
            world.sync(&[admin]);
            world.command(admin, |tx| tx.vouch_for_group(&group)).unwrap();
            world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
            world.sync(&[admin]);
            finish(&mut world, member);
            world.command(member, |tx| tx.cancel_changes(&group)).unwrap();
            assert_eq!(world.look(member, |tx| tx.outbox_rows()), [saved]);
        }
        assert!(line(&world, member, saved).sending_again);
    }
}

fn pair_with_short_retention(seed: u64) -> (World, Worker, Worker) {
    pair_in(
        seed,
        Layout { policy: Policy { retention: 60 * SECOND, ..Policy::default() }, ..Layout::default() },
    )
}

#[test]
fn mail_that_was_saved_on_an_old_backup_goes_again_once_the_later_disks_are_back() {
    let (mut world, sender, reader) = pair_with_short_retention(36);
    let old = world.backup_everything();
    world.run(400 * SECOND);
    let later = world.backup_everything();
    let mut id = None;
    for backup in [old, later] {
        restore(&mut world, &backup);
        world.start_new_history();
        world.run(10 * SECOND);
        id.get_or_insert_with(|| text(&mut world, sender, reader));
        finish(&mut world, sender);
    }
    finish(&mut world, sender);
    assert_eq!(times_saved(&world, sender, id.unwrap()), 2);
}

#[test]
fn a_send_just_before_the_later_disks_are_declared_forgets_no_mail_of_the_old_ones() {
    let (mut world, sender, reader) = pair_with_short_retention(36);
    let old = world.backup_everything();
    let other = writer(&mut world);
    (0..40).for_each(|_| _ = text(&mut world, other, reader));
    finish(&mut world, other);
    world.run(400 * SECOND);
    let later = world.backup_everything();
    restore(&mut world, &old);
    world.start_new_history();
    world.run(10 * SECOND);
    let first = text(&mut world, sender, reader);
    finish(&mut world, sender);
    restore(&mut world, &later);
    text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.start_new_history();
    world.run(10 * SECOND);
    (0..2).for_each(|_| finish(&mut world, sender));
    assert_eq!(times_saved(&world, sender, first), 2);
}

#[test]
#[should_panic(expected = "it is not counted")]
fn open_n2101_mail_that_expires_unread_after_a_loss_is_counted() {
    let (mut world, gone, reader) = pair_with_short_retention(32);
    text(&mut world, gone, reader);
    [gone, reader].into_iter().for_each(|worker| finish(&mut world, worker));
    burn(&mut world, reader);
    let sender = writer(&mut world);
    text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.run(200 * SECOND);
    finish(&mut world, reader);
    assert_eq!(world.look(reader, |tx| tx.summary()).expired, 1, "it is not counted");
}

#[test]
#[should_panic(expected = "the reader sees both")]
fn open_n2102_a_loss_frees_no_id_for_other_words() {
    let (mut world, sender, reader) = pair(33, 5);
    world.allow_groups();
    let (other, to) = (world.restore_from_phrase(sender), world.address(reader).0);
    world.set_online(other, false);
    for (device, words) in [(sender, "go"), (other, "stay")] {
        world.command(device, |tx| tx.post(&to, Message::text(words), Some("order"))).unwrap();
        [device, reader].into_iter().for_each(|worker| finish(&mut world, worker));
        burn(&mut world, reader);
    }
    assert_eq!(delivered(&world, reader).len(), 1, "the reader sees both");
}

#[test]
fn a_restore_revives_no_mail_that_had_expired_when_its_sender_last_wrote_to_that_shard() {
    let (mut world, sender, reader) = pair_with_short_retention(35);
    let backup = world.backup_everything();
    let ids = [200, 20, 1].map(|wait| {
        let id = text(&mut world, sender, reader);
        finish(&mut world, sender);
        world.run(wait * SECOND);
        id
    });
    restore(&mut world, &backup);
    finish(&mut world, sender);
    assert_eq!(ids.map(|id| times_saved(&world, sender, id)), [1, 2, 2]);
}

#[test]
fn a_restore_revives_no_mail_that_had_expired() {
    let (mut world, sender, reader) = pair_with_short_retention(34);
    let backup = world.backup_everything();
    let id = text(&mut world, sender, reader);
    finish(&mut world, sender);
    world.run(400 * SECOND);
    restore(&mut world, &backup);
    finish(&mut world, sender);
    assert_eq!(times_saved(&world, sender, id), 1, "expired mail is back");
}
