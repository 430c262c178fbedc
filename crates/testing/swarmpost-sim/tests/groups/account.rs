//! A worker's devices share their contacts, names and blocks.

use std::collections::BTreeMap;

use rand::RngExt;

use super::standing::go_offline;
use super::*;

fn person(number: u8) -> Address {
    Identity::from_seed([number; 32]).address()
}

fn named(world: &World, worker: Worker, name: &str) -> Option<Address> {
    world.look(worker, |tx| Ok(tx.resolve(name).ok().map(Address)))
}

fn known(world: &World, worker: Worker) -> Vec<(String, Option<String>, bool)> {
    let all = world.look(worker, |tx| tx.all_conversations()).into_iter();
    let mut all = Vec::from_iter(
        all.filter(|one| one.name.is_some() || one.blocked).map(|one| (one.key, one.name, one.blocked)),
    );
    all.sort();
    all
}

fn two_devices(world: &mut World) -> [Worker; 2] {
    let laptop = world.add_worker();
    world.command(laptop, |tx| tx.add_contact("Ann", &person(1))).unwrap();
    world.command(laptop, |tx| tx.set_blocked(&person(2), true)).unwrap();
    world.sync(&[laptop]);
    let phone = world.restore_from_phrase(laptop);
    world.sync(&[phone]);
    [laptop, phone]
}

fn exchange(world: &mut World, devices: &[Worker]) {
    devices.repeat(3).into_iter().for_each(|device| world.sync(&[device]));
}

#[test]
fn contacts_and_blocks_reach_a_restored_device_and_its_changes_come_back() {
    let mut world = world(310);
    let [laptop, phone] = two_devices(&mut world);
    assert!(known(&world, phone).len() == 2 && known(&world, phone) == known(&world, laptop));
    let backup = world.back_up_home(laptop);
    world.command(phone, |tx| tx.remove_contact(&person(1))).unwrap();
    world.command(phone, |tx| tx.set_blocked(&person(2), false)).unwrap();
    world.command(phone, |tx| tx.add_contact("Ann 2", &person(3))).unwrap();
    let old = world.restore_home(&backup);
    exchange(&mut world, &[phone, old, laptop]);
    for device in [phone, old, laptop] {
        assert_eq!((named(&world, device, "Ann 2"), known(&world, device).len()), (Some(person(3)), 1));
        assert_eq!(named(&world, device, "Ann"), None);
    }
}

#[test]
fn a_name_that_two_devices_gave_to_different_people_is_nobodys_for_good() {
    let mut world = world(311);
    let devices @ [laptop, phone] = two_devices(&mut world);
    go_offline(&mut world, &devices);
    world.command(laptop, |tx| tx.add_contact("Mum", &person(3))).unwrap();
    world.command(phone, |tx| tx.add_contact("Mum", &person(4))).unwrap();
    exchange(&mut world, &devices);
    for device in devices {
        let refusal = world.look(device, |tx| Ok(tx.resolve("Mum")));
        assert!(matches!(refusal, Err(Error::Input(InputError::NameDisputed(_)))));
        assert!(known(&world, device).len() == 4 && known(&world, device) == known(&world, laptop));
    }
    let refusal = world.command(phone, |tx| tx.add_contact("Mum", &person(3)));
    assert!(matches!(refusal, Err(Error::Input(InputError::NameUsed { free, .. })) if free == "Mum 2"));
    world.command(phone, |tx| tx.remove_contact(&person(4))).unwrap();
    exchange(&mut world, &devices);
    assert_eq!((named(&world, laptop, "Mum"), known(&world, laptop).len()), (None, 3));
}

/// `NAME_SEEDS=0..500` runs more.
#[test]
fn under_random_edits_merges_and_restores_a_name_leads_to_its_first_owner_or_to_nobody() {
    const NAMES: [&str; 3] = ["team", "Ann", "Bea"];
    let seeds = std::env::var("NAME_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let mut world = world(1300 + seed);
        let (group, [admin, worker]) = team(&mut world, 0);
        let mut devices = [worker, world.restore_from_phrase(worker), world.restore_from_phrase(worker)];
        exchange(&mut world, &devices);
        let mut copy = (world.back_up_home(worker), BTreeMap::new());
        // Whom each name first led to, on the list and on each device.
        let (mut listed, mut local) = (BTreeMap::new(), [(); 3].map(|()| BTreeMap::new()));
        let mut told = format!("seed {seed}");
        for _ in 0..50 {
            go_offline(&mut world, &devices);
            let [kind, place, name, who] = [14, 3, 3, 3].map(|end| world.random().random_range(0..end));
            let (device, name, who) = (devices[place], NAMES[name], person(1 + who as u8));
            told += &format!("; {kind} on {place}, {name}");
            match kind {
                0..4 => _ = world.command(device, |tx| tx.add_contact(name, &who)),
                4..6 => _ = world.command(device, |tx| tx.remove_contact(&who)),
                6 => _ = world.command(device, |tx| tx.create_group(name)),
                7 => {
                    _ = world
                        .command(admin, |tx| tx.rename_group(&group, name))
                        .map(|()| world.sync(&[admin]))
                }
                8 => (devices[place], local[place]) = (world.restore_from_phrase(worker), BTreeMap::new()),
                9 if place == 0 => copy = (world.back_up_home(device), local[0].clone()),
                9 => (devices[place], local[place]) = (world.restore_home(&copy.0), copy.1.clone()),
                _ => world.sync(&[device, device]),
            }
            for name in NAMES {
                let Some(owner) = named(&world, devices[place], name) else { continue };
                assert_eq!(*local[place].entry(name).or_insert(owner), owner, "{name} on a device: {told}");
                if kind >= 10 {
                    assert_eq!(*listed.entry(name).or_insert(owner), owner, "{name} on the list: {told}");
                }
            }
        }
    }
}

#[test]
fn three_devices_end_alike_and_a_name_leads_only_to_somebody_it_was_chosen_for() {
    const NAMES: [&str; 4] = ["team", "team-2", "Ann", "Bea"];
    for seed in 320..340 {
        let mut world = world(seed);
        let (group, [admin, first]) = team(&mut world, 0);
        let devices = [first, world.restore_from_phrase(first), world.restore_from_phrase(first)];
        let mut chosen = Vec::new();
        for _ in 0..40 {
            go_offline(&mut world, &devices);
            let random = world.random();
            let (device, name) = (devices[random.random_range(0..3)], NAMES[random.random_range(0..4)]);
            let (who, is_blocked) = (person(random.random_range(1..4)), random.random());
            match random.random_range(0..8) {
                0..3 => chosen
                    .extend(world.command(device, |tx| tx.add_contact(name, &who)).map(|()| (name, who))),
                3 => _ = world.command(device, |tx| tx.remove_contact(&who)),
                4 => world.command(device, |tx| tx.set_blocked(&who, is_blocked)).unwrap(),
                5 => world
                    .command(admin, |tx| tx.rename_group(&group, name))
                    .map(|()| world.sync(&[admin]))
                    .unwrap(),
                _ => world.sync(&[device]),
            }
        }
        exchange(&mut world, &devices);
        for device in devices {
            assert_eq!(known(&world, device), known(&world, first), "{seed}");
        }
        for name in
            ["team", "Ann", "Bea"].into_iter().filter(|name| chosen.iter().any(|(one, _)| one == name))
        {
            assert!(
                named(&world, first, name).is_none_or(|who| chosen.contains(&(name, who))),
                "{seed}: {name}"
            );
        }
    }
}

#[test]
fn devices_end_with_the_same_names_for_groups_that_compete_for_them() {
    const NAMES: [&str; 3] = ["Ali", "Ali-2", "Bea"];
    let mut wrong = Vec::new();
    for seed in (445..460).chain([489]) {
        let mut world = world(seed);
        let (group, [admin, first]) = team(&mut world, 0);
        let (me, mut groups) = (world.address(first), vec![(admin, group)]);
        let devices = [first, world.restore_from_phrase(first), world.restore_from_phrase(first)];
        for _ in 0..22 {
            go_offline(&mut world, &devices);
            let random = world.random();
            let (device, name) = (devices[random.random_range(0..3)], NAMES[random.random_range(0..3)]);
            let (who, (owner, group)) =
                (person(random.random_range(1..3)), groups[random.random_range(0..groups.len())]);
            match random.random_range(0..9) {
                0 => _ = world.command(device, |tx| tx.add_contact(name, &who)),
                1 => _ = world.command(device, |tx| tx.remove_contact(&who)),
                2 => {
                    groups.extend(world.command(device, |tx| tx.create_group(name)).map(|key| (device, key)))
                }
                3 => {
                    let create = |tx: &Tx| {
                        tx.create_group(name).and_then(|key| tx.add_members(&key, &[me]).map(|()| key))
                    };
                    groups.extend(world.command(admin, create).map(|key| (admin, key)));
                }
                4 | 5 => _ = world.command(owner, |tx| tx.rename_group(&group, name)),
                _ => world.sync(&[device]),
            }
            world.sync(&[admin]);
        }
        exchange(&mut world, &devices);
        let names = devices.map(|device| known(&world, device));
        if names.iter().any(|one| *one != names[0]) {
            wrong.push((seed, names.map(|all| Vec::from_iter(all.into_iter().flat_map(|one| one.1)))));
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn a_restored_device_shows_nothing_that_a_blocked_sender_had_sent() {
    for seed in 340..348 {
        let mut world = world(seed);
        let [laptop, pest] = [(); 2].map(|()| world.add_worker());
        let [reader, sender] = [laptop, pest].map(|worker| world.address(worker));
        world.command(laptop, |tx| tx.set_blocked(&sender, true)).unwrap();
        world.sync(&[laptop]);
        post(&mut world, pest, reader.0, "unwanted");
        world.sync(&[pest]);
        let phone = world.restore_from_phrase(laptop);
        world.sync(&[phone]);
        assert_eq!(texts(&world, phone, sender.0), [""; 0], "{seed}");
    }
}

/// A laptop and a phone that both know of a block, and the blocked person.
fn blocked_on_both(world: &mut World) -> [Worker; 3] {
    let ([laptop, phone], pest) = (two_devices(world), world.add_worker());
    set_blocked(world, laptop, pest, true);
    exchange(world, &[phone, laptop]);
    [laptop, phone, pest]
}

fn set_blocked(world: &mut World, device: Worker, person: Worker, is_blocked: bool) {
    let person = world.address(person);
    world.command(device, |tx| tx.set_blocked(&person, is_blocked)).unwrap();
    world.sync(&[device]);
}

fn write(world: &mut World, from: Worker, to: Worker, text: &str) {
    let to = world.address(to).0;
    post(world, from, to, text);
    world.sync(&[from]);
    world.run(Duration::from_secs(10));
}

#[test]
fn a_follower_with_a_stale_block_gets_only_the_mail_from_after_its_end() {
    let mut world = world(350);
    let [laptop, phone, pest] = blocked_on_both(&mut world);
    let (group, sender) = (world.command(laptop, |tx| tx.create_group("team")).unwrap(), world.address(pest));
    world.command(laptop, |tx| tx.add_members(&group, &[sender])).unwrap();
    exchange(&mut world, &[laptop, phone, pest]);
    write(&mut world, pest, laptop, "abuse");
    exchange(&mut world, &[phone, laptop]);
    world.run(Duration::from_secs(10));
    set_blocked(&mut world, laptop, pest, false);
    let requests =
        |world: &World| world.events(phone).iter().filter(|one| matches!(one, Event::Path { .. })).count();
    let before = requests(&world);
    post(&mut world, pest, group, "to all");
    write(&mut world, pest, laptop, "the road is mined");
    assert_eq!(requests(&world), before, "their mail made the phone show itself");
    assert_eq!(texts(&world, phone, sender.0), [""; 0]);
    world.run(Duration::from_mins(25));
    for device in [laptop, phone] {
        assert_eq!(texts(&world, device, sender.0), ["the road is mined"]);
        assert_eq!(texts(&world, device, group), ["to all"]);
        assert_eq!(world.look(device, |tx| tx.missing_from(&sender)), 0);
    }
    assert_eq!(world.command(phone, |tx| tx.take_missed()).unwrap().expired, 0);
}

#[test]
fn a_stale_block_loses_nothing_to_a_drop_or_to_being_lifted_here_too() {
    for drops in [true, false] {
        let mut world = world(351);
        let [laptop, phone, pest] = blocked_on_both(&mut world);
        set_blocked(&mut world, laptop, pest, false);
        write(&mut world, pest, laptop, "the road is mined");
        if drops {
            world.with_engine(phone, |engine, _| engine.drop_fetched());
            world.run(Duration::from_secs(20));
            assert!(world.engine(phone).is_dropped().unwrap());
        } else {
            set_blocked(&mut world, phone, pest, false);
        }
        assert_eq!(texts(&world, phone, world.address(pest).0), ["the road is mined"]);
    }
}

#[test]
fn mail_that_another_device_drops_behind_a_stale_block_is_told_as_dropped() {
    let mut world = world(352);
    let [laptop, phone, pest] = blocked_on_both(&mut world);
    set_blocked(&mut world, laptop, pest, false);
    write(&mut world, pest, laptop, "the road is mined");
    world.with_engine(laptop, |engine, _| engine.drop_fetched());
    world.run(Duration::from_secs(20));
    world.sync(&[phone]);
    assert_eq!(world.command(phone, |tx| tx.take_missed()).unwrap().dropped, 1);
}

#[test]
fn a_fetch_heeds_a_block_that_another_device_has_just_made_and_a_drop_takes_that_mail() {
    let mut waits = 0;
    for seed in 353..365 {
        let mut world =
            World::new(shifted(seed), Layout { storage: 10, shards: 2, ..World::layout_for_groups() });
        world.allow_groups();
        let ([laptop, phone], pest) = (two_devices(&mut world), world.add_worker());
        world.set_receive(phone, Receive::Manual);
        set_blocked(&mut world, laptop, pest, true);
        write(&mut world, pest, laptop, "abuse");
        world.with_engine(phone, |engine, now| engine.fetch(now.moment));
        waits += u32::from(
            world.run_until(Duration::from_secs(5), |world| world.engine(phone).held_pages().count() > 0),
        );
        world.sync(&[phone]);
        assert_eq!(texts(&world, phone, world.address(pest).0), [""; 0], "{seed}");
        write(&mut world, pest, laptop, "more");
        world.with_engine(laptop, |engine, _| engine.drop_fetched());
        world.run(Duration::from_secs(20));
        assert!(
            world.engine(laptop).is_dropped().unwrap() && world.look(laptop, |tx| tx.last_drop()).kept == 0
        );
    }
    assert!(waits > 0, "the list always came first");
}

#[test]
fn a_restored_device_gets_its_mail_while_the_swarm_of_its_list_is_down() {
    let mut world = World::new(shifted(348), Layout { storage: 10, shards: 2, ..World::layout_for_groups() });
    world.allow_groups();
    let map = world.network().map.clone();
    let swarm = |mailbox| map.members(map.shard_of(&mailbox));
    let list = |me: &Identity| swarmpost_client::social::testing::list_mailbox(me);
    let me = (0..)
        .map(|seed| Identity::from_seed([seed; 32]))
        .find(|me| swarm(list(me)) != swarm(me.mailbox()))
        .unwrap();
    let (laptop, friend) = (world.add_worker_as(me.clone()), world.add_worker());
    post(&mut world, friend, me.address().0, "hello");
    world.sync(&[friend]);
    swarm(list(&me)).iter().for_each(|&node| world.kill(node));
    let (phone, sender) = (world.restore_from_phrase(laptop), world.address(friend));
    world.wait_for("the mail", Duration::from_secs(5), |world| texts(world, phone, sender.0) == ["hello"]);
}

#[test]
fn every_device_judges_mail_alike_whichever_of_two_blocks_and_their_ends_it_hears_of_in_time() {
    for syncs in 0..16 {
        let mut world = world(366);
        let ([laptop, phone], pest) = (two_devices(&mut world), world.add_worker());
        let (group, sender) =
            (world.command(laptop, |tx| tx.create_group("team")).unwrap(), world.address(pest));
        world.command(laptop, |tx| tx.add_members(&group, &[sender])).unwrap();
        exchange(&mut world, &[laptop, phone, pest]);
        for (step, text) in ["before", "in the first", "between", "in the second", "after"].iter().enumerate()
        {
            go_offline(&mut world, &[phone]);
            if step > 0 {
                set_blocked(&mut world, laptop, pest, step % 2 == 1);
            }
            post(&mut world, pest, group, text);
            write(&mut world, pest, laptop, text);
            world.sync(&[laptop]);
            if (syncs << 1) & (1 << step) != 0 {
                exchange(&mut world, &[phone]);
            }
        }
        let restored = world.restore_from_phrase(laptop);
        exchange(&mut world, &[phone, restored]);
        for (device, key) in
            [laptop, phone, restored].into_iter().flat_map(|it| [(it, sender.0), (it, group)])
        {
            let mut shown = texts(&world, device, key);
            shown.sort();
            assert_eq!(shown, ["after", "before", "between"], "{syncs:04b} {device:?}");
            assert_eq!(world.look(device, |tx| tx.missing_from(&sender)), 0);
            assert_eq!(world.command(device, |tx| tx.take_missed()).unwrap().expired, 0);
        }
    }
}
