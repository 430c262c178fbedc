//! A worker's devices share their contacts and names.

use rand::RngExt;

use super::standing::go_offline;
use super::*;

fn person(number: u8) -> Address {
    Identity::from_seed([number; 32]).address()
}

fn named(world: &World, worker: Worker, name: &str) -> Option<Address> {
    world.look(worker, |tx| Ok(tx.resolve(name).ok().map(Address)))
}

fn known(world: &World, worker: Worker) -> Vec<(String, Option<String>)> {
    let all = world.look(worker, |tx| tx.all_conversations()).into_iter();
    let mut all = Vec::from_iter(all.filter(|one| one.name.is_some()).map(|one| (one.key, one.name)));
    all.sort();
    all
}

fn two_devices(world: &mut World) -> [Worker; 2] {
    let laptop = world.add_worker();
    world.command(laptop, |tx| tx.add_contact("Ann", &person(1))).unwrap();
    world.command(laptop, |tx| tx.add_contact("Bea", &person(2))).unwrap();
    world.sync(&[laptop]);
    let phone = world.restore_from_phrase(laptop);
    world.sync(&[phone]);
    [laptop, phone]
}

fn exchange(world: &mut World, devices: &[Worker]) {
    devices.repeat(3).into_iter().for_each(|device| world.sync(&[device]));
}

#[test]
fn contacts_reach_a_restored_device_and_its_changes_come_back() {
    let mut world = world(310);
    let [laptop, phone] = two_devices(&mut world);
    assert!(known(&world, phone).len() == 2 && known(&world, phone) == known(&world, laptop));
    let backup = world.back_up_home(laptop);
    world.command(phone, |tx| tx.remove_contact(&person(1))).unwrap();
    world.command(phone, |tx| tx.remove_contact(&person(2))).unwrap();
    world.command(phone, |tx| tx.add_contact("Ann", &person(3))).unwrap();
    let old = world.restore_home(&backup);
    exchange(&mut world, &[phone, old, laptop]);
    for device in [phone, old, laptop] {
        assert_eq!((named(&world, device, "Ann"), known(&world, device).len()), (Some(person(3)), 1));
    }
}

#[test]
fn a_name_that_two_devices_gave_to_different_people_is_refused_until_it_is_chosen_again() {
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
    world.command(phone, |tx| tx.add_contact("Mum", &person(3))).unwrap();
    exchange(&mut world, &devices);
    assert_eq!((named(&world, laptop, "Mum"), known(&world, laptop).len()), (Some(person(3)), 4));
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
#[should_panic(expected = "unwanted")]
fn open_k48_a_restored_device_shows_nothing_that_a_blocked_sender_had_sent() {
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
