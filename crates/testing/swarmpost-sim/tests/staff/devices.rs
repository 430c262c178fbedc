//! A worker's several devices, and their backups.

use std::collections::BTreeSet;

use rand::RngExt;
use swarmpost_base::MailboxId;
use swarmpost_client::Event;
use swarmpost_client::social::testing::{backup_of, copies_mailbox, take_backup};
use swarmpost_map::NodeRole;
use swarmpost_wire::peer::{Forward, PeerFrame};

use super::*;

fn founded(org: &mut Org, identity: Identity, start: impl FnOnce(&Tx) -> Result<(), Error>) -> Worker {
    let new = org.world.add_worker_as(identity);
    org.world.set_receive(new, Receive::Manual);
    org.world.set_online(new, false);
    org.world.set_device_clock(new, clock(&org.world));
    org.world.command(new, start).map(|()| new).unwrap()
}

fn restored(org: &mut Org, old: Worker) -> Worker {
    founded(org, org.world.engine(old).store().identity().clone(), |tx| tx.groups().note_restored())
}

pub fn link(org: &mut Org, old: Worker) -> Option<Worker> {
    joined(org, old).inspect(|&new| org.settle(&[new]))
}

/// A linked device that has yet to connect.
fn joined(org: &mut Org, old: Worker) -> Option<Worker> {
    let waiting = device(&mut org.world);
    let code = org.world.look(waiting, |tx| tx.devices().code());
    org.world.command(old, |tx| tx.devices().link(&code)).ok()?;
    org.try_sync(old);
    org.try_sync(waiting);
    let grant = org.world.look(waiting, |tx| tx.devices().grant())?;
    assert!(grant.identity.account().is_none());
    Some(founded(org, grant.identity.clone(), |tx| tx.devices().note_linked(&grant)))
}

fn texts(org: &Org, device: Worker, conversation: PublicKey) -> Vec<String> {
    let all = org.world.look(device, |tx| tx.history(&conversation, None, 1000));
    all.into_iter().map(|entry| entry.message.text).collect()
}

/// The mailbox of each request that `work` has a device make.
fn asked(org: &mut Org, device: Worker, work: impl FnOnce(&mut Org)) -> Vec<MailboxId> {
    let before = org.world.events(device).len();
    work(org);
    let named = |event: &Event| if let Event::Path { mailbox, .. } = event { Some(*mailbox) } else { None };
    org.world.events(device)[before..].iter().filter_map(named).collect()
}

#[test]
fn a_linked_device_is_enrolled_and_a_signed_out_one_links_nothing() {
    let (mut org, [laptop, zoe]) = Org::of(60, 2);
    let (thief, team) = (org.seize(laptop), org.key(laptop, TEAM));
    org.world.set_online(thief, false);
    assert!(org.sign_out(laptop, false));
    assert!(link(&mut org, thief).is_none());
    let phone = link(&mut org, laptop).unwrap();
    org.write(zoe, team, "after");
    let tablet = link(&mut org, phone).unwrap();
    assert_eq!(org.line(tablet, team, "after").unwrap().from_name.as_deref(), Some("Bosco"));
    assert!(org.sign_out(tablet, false) && !org.can_fetch(laptop));
    assert!(org.sign_out(laptop, true) && !org.can_fetch(tablet));
}

#[test]
fn a_restored_device_is_told_what_is_sent_from_then_on_and_one_that_is_alone_asks_for_no_copies() {
    let (mut org, [laptop, zoe]) = Org::of(61, 1);
    let (her, copies) = (org.world.address(zoe).0, org.world.look(laptop, copies_mailbox));
    assert!(!asked(&mut org, laptop, |org| _ = org.write(laptop, her, "before")).contains(&copies));
    let phone = restored(&mut org, laptop);
    assert!(!asked(&mut org, phone, |org| _ = org.write(phone, her, "alone")).contains(&copies));
    org.write(laptop, her, "since");
    [laptop, phone, phone, laptop].into_iter().for_each(|one| org.try_sync(one));
    assert_eq!(texts(&org, phone, her), ["alone", "since"]);
    assert_eq!(texts(&org, laptop, her), ["before", "alone", "since"]);

    org.world.set_device_clock(laptop, clock(&org.world) + Duration::from_hours(36 * 24));
    org.try_sync(laptop);
    assert!(!asked(&mut org, laptop, |org| org.try_sync(laptop)).contains(&copies));
}

#[test]
fn a_send_causes_no_request_for_its_copy_and_followers_are_in_step_within_minutes() {
    let (mut org, [laptop, zoe]) = Org::of(62, 2);
    let (phone, her) = (link(&mut org, laptop).unwrap(), org.world.address(zoe));
    org.settle(&[laptop]);
    let send = |org: &mut Org| {
        org.world.command(laptop, |tx| tx.post(&her.0, Message::text("hello"), None)).unwrap();
        org.world.set_online(laptop, true);
        org.world.run(Duration::from_mins(5));
    };
    assert_eq!(BTreeSet::from_iter(asked(&mut org, laptop, send)), [her.mailbox()].into());
    for device in [laptop, phone] {
        org.world.set_receive(device, Receive::Push);
        org.world.set_online(device, true);
    }
    org.world.run(Duration::from_secs(20));
    send(&mut org);
    org.world.run(Duration::from_secs(10));
    assert_eq!(texts(&org, phone, her.0), ["hello"; 2]);
}

#[test]
fn copies_that_the_network_loses_are_written_again() {
    for was_read_back in [false, true] {
        let (mut org, [laptop, zoe]) = Org::of(63, 1);
        let (phone, her) = (link(&mut org, laptop).unwrap(), org.world.address(zoe).0);
        let swarms = org.world.back_up_swarms();
        let long = String::from_iter((0..6000).map(|number| format!("{} ", number * 7919 % 10007)));
        org.write(laptop, her, &long);
        (0..1 + usize::from(was_read_back)).for_each(|_| org.try_sync(laptop));
        org.world.restore_swarms(&swarms);
        // No sync waits for copies while their swarm does not answer.
        let shard = org.world.network().map.shard_of(&org.world.look(laptop, copies_mailbox));
        org.world.wait_for("a leader", PATIENCE, |world| world.leader(shard).is_some());
        // Middles may take 2 s more to dial its members again.
        org.world.run(Duration::from_secs(3));
        [laptop, laptop, phone].into_iter().for_each(|one| org.try_sync(one));
        let whole = |tx: &Tx| tx.line(tx.history(&her, None, 9)?.remove(0));
        assert!(org.world.look(phone, whole).text == long);
    }
}

#[test]
fn a_backup_keeps_a_thief_out_after_the_network_has_lost_the_sign_out() {
    let (mut org, [laptop, zoe]) = Org::of(64, 1);
    let (thief, swarms, owner) = (org.seize(laptop), org.world.back_up_swarms(), org.world.address(laptop).0);
    org.world.set_online(thief, false);
    org.world.command(thief, |tx| tx.post(&tx.look_up("Bosco")?, Message::text("forged"), None)).unwrap();
    assert!(org.sign_out(laptop, false));
    org.world.run(Duration::from_mins(2));
    org.try_sync(thief);
    org.write(laptop, org.world.address(zoe).0, "real");
    org.settle(&[zoe]);
    let files = [laptop, zoe].map(|device| (device, org.world.look(device, backup_of)));
    org.world.restore_swarms(&swarms);
    assert!(org.can_fetch(thief));

    let [restored, reader] = files.map(|(device, file)| {
        let new = restored(&mut org, device);
        org.world.command(new, |tx| take_backup(tx, &file)).unwrap();
        new
    });
    let is_doubted = |text| org.line(reader, owner, text).unwrap().doubt.is_some();
    assert_eq!(["real", "forged"].map(is_doubted), [false, true]);
    org.try_sync(restored);
    assert!(org.can_fetch(restored) && !org.can_fetch(thief));
}

#[test]
fn a_second_device_costs_a_sync_and_a_follower_little() {
    let (mut org, [alone, laptop]) = Org::of(65, 3);
    let phone = link(&mut org, laptop).unwrap();
    org.settle(&[alone, laptop]);
    org.world.set_receive(phone, Receive::Push);
    let [one, two] = [alone, laptop].map(|device| {
        let bytes = |org: &mut Org| org.world.traffic(device).up_bytes + org.world.traffic(device).down_bytes;
        org.world.set_profile(device, swarmpost_sim::Profile::GEO);
        org.try_sync(device);
        let mut wall = clock(&org.world);
        // A lost packet costs any one of them a round trip.
        let wakes = [(); 15].map(|()| {
            org.world.set_online(device, false);
            org.world.run(Duration::from_secs(5));
            // So long that cover is due.
            wall = wall + Duration::from_mins(31);
            org.world.set_device_clock(device, wall);
            let (start, began) = (bytes(&mut org), org.world.time());
            let milliseconds = |org: &Org| (org.world.time() - began).as_millis() as u64;
            org.world.set_online(device, true);
            org.world.with_engine(device, |engine, now| engine.fetch(now.moment));
            org.world.wait_for("a fetch", PATIENCE, |world| world.engine(device).is_fetched().unwrap());
            let fetch = milliseconds(&org);
            org.world.wait_for("a sync", PATIENCE, |world| world.engine(device).is_flushed().unwrap());
            [fetch, milliseconds(&org), bytes(&mut org) - start]
        });
        let [fetch, sync, sync_bytes] =
            [0, 1, 2].map(|figure| *wakes.map(|wake| wake[figure]).select_nth_unstable(7).1);
        let before = bytes(&mut org);
        org.world.set_receive(device, Receive::Push);
        org.world.set_online(phone, device == laptop);
        org.world.run(Duration::from_hours(1));
        let hour = bytes(&mut org) - before;
        org.world.set_online(device, false);
        println!("a fetch takes {fetch} ms, a sync {sync} ms and {sync_bytes} bytes, and an hour {hour}");
        (fetch, sync_bytes, hour)
    });
    assert!(two.0 < one.0 + 300 && two.1 < one.1 + 20_000 && two.2 < one.2 + 150_000);
}

#[test]
fn what_a_new_device_writes_before_it_connects_has_its_timer_though_no_other_device_returns() {
    let (mut org, [laptop, zoe, john, dede]) = Org::of(69, 2);
    let [me, her, him, them] = [laptop, zoe, john, dede].map(|one| org.world.address(one).0);
    let friends = claims::found(&mut org, laptop, "friends", zoe);
    org.world.command(john, |tx| tx.set_timer(&me, 3000)).unwrap();
    org.write(john, me, "from now on");
    // Nobody else hears of these.
    for (key, seconds) in [(her, 1000), (friends, 2000), (them, 4000), (them, 0)] {
        org.world.command(laptop, |tx| tx.set_timer(&key, seconds)).unwrap();
    }
    org.settle(&[laptop, zoe]);
    let cases = [
        (her, zoe, me, Some(1000)),
        (friends, zoe, friends, Some(2000)),
        (him, john, me, Some(3000)),
        (them, dede, me, None),
    ];
    for text in ["restored", "linked"] {
        let new = match text {
            "linked" => joined(&mut org, laptop).unwrap(),
            _ => restored(&mut org, laptop),
        };
        let post = |org: &mut Org, to| org.world.command(new, |tx| tx.post(&to, Message::text(text), None));
        [her, him, them].into_iter().for_each(|to| _ = post(&mut org, to).unwrap());
        org.world.set_online(new, true);
        org.world.wait_for("the group", PATIENCE, |world| {
            world.look(new, |tx| tx.membership(&friends)) == Some(Membership::Active)
        });
        post(&mut org, friends).unwrap();
        org.try_sync(new);
        for (to, reader, from, seconds) in cases {
            org.try_sync(reader);
            let timer = |(device, key)| org.line(device, key, text).unwrap().disappears_after;
            assert_eq!([(new, to), (reader, from)].map(timer), [seconds; 2], "{text}");
        }
    }
}

#[test]
fn a_timer_that_is_set_after_a_new_device_wrote_leaves_that_message_alone() {
    let (mut org, [laptop, zoe]) = Org::of(70, 1);
    let (her, phone) = (org.world.address(zoe).0, restored(&mut org, laptop));
    org.world.command(phone, |tx| tx.post(&her, Message::text("stays"), None)).unwrap();
    org.world.run(Duration::from_secs(10));
    org.world.command(laptop, |tx| tx.set_timer(&her, 1000)).unwrap();
    org.settle(&[laptop]);
    org.try_sync(phone);
    org.write(phone, her, "goes");
    let timers = ["stays", "goes"].map(|text| org.line(phone, her, text).unwrap().disappears_after);
    assert_eq!(timers, [None, Some(1000)]);
}

#[test]
fn a_device_that_is_linked_after_a_sign_out_is_never_refused_however_late_its_lock_comes() {
    let (mut org, [owner]) = Org::of(78, 1);
    assert!(org.sign_out(owner, false));
    for _ in 0..12 {
        let new = joined(&mut org, owner).unwrap();
        let (members, mut losses) = (org.world.nodes(NodeRole::Storage), org.world.random().random::<u16>());
        org.world.filter_frames(move |_, to, frame| {
            let is_read =
                members.contains(&to) && matches!(frame, PeerFrame::Forward(_, Forward::Open { .. }));
            losses >>= u16::from(is_read);
            !is_read || losses % 2 == 0
        });
        org.try_sync(new);
        let refusal = Refusal::NotOwner.to_string();
        let is_refusal =
            |event: &Event| matches!(event, Event::FetchFailed { cause, .. } if *cause == refusal);
        assert!(org.world.engine(new).is_fetched().unwrap() && !org.world.events(new).iter().any(is_refusal));
        org.world.heal_network();
    }
}

#[test]
fn devices_that_write_the_list_at_once_wait_no_longer_than_one_would() {
    let (mut org, [laptop]) = Org::of(69, 1);
    let devices = [(); 3].map(|()| restored(&mut org, laptop));
    for device in devices {
        org.world.set_online(device, true);
        org.world.with_engine(device, |engine, now| engine.fetch(now.moment));
    }
    org.world.wait_for("every fetch to end", Duration::from_millis(4500), |world| {
        devices.iter().all(|device| world.engine(*device).is_fetched().unwrap())
    });
}

#[test]
fn staff_drop_their_mail_up_to_a_file_that_they_have_not_fetched() {
    let (mut org, [amina, bosco]) = Org::of(340, 1);
    let (to, mut data) = (org.world.address(amina).0, vec![0; 200_000]);
    rand::Rng::fill_bytes(org.world.random(), &mut data);
    org.world.command(amina, |tx| tx.set_low_data(true)).unwrap();
    org.write(bosco, to, "the survey follows");
    org.world.command(bosco, |tx| tx.post(&to, Message::file("survey", data), None)).unwrap();
    org.settle(&[bosco]);
    org.world.sync(&[amina]);
    org.world.with_engine(amina, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(amina).is_dropped().unwrap());
    assert_eq!(org.world.look(amina, |tx| tx.last_drop()).kept, 1);
}
