//! A device that has not heard what the worker's others have decided.

use super::*;

struct Devices {
    laptop: Worker,
    phone: Worker,
    former: Address,
    list: MailboxId,
}

impl Devices {
    fn new(world: &mut World) -> Self {
        let (laptop, former) = (world.add_worker(), strangers(1).next().unwrap());
        world.command(laptop, |tx| tx.add_contact("Driver", &former)).unwrap();
        let phone = world.restore_from_phrase(laptop);
        for device in [laptop, phone, laptop, phone] {
            world.set_receive(device, Receive::Manual);
            visit(world, device);
        }
        let written = world.events(laptop).iter().find_map(|event| match *event {
            Event::Path { mailbox, duty: Duty::Send, .. } => Some(mailbox),
            _ => None,
        });
        Self { laptop, phone, former, list: written.unwrap() }
    }
}

fn visit(world: &mut World, device: Worker) {
    world.sync(&[device]);
    world.set_online(device, false);
}

/// The timer in force once a laptop with a fast clock has set one, and the phone has then turned it off.
fn timer_after_a_fast_one(is_online: bool) -> Option<u32> {
    let world = &mut world(904);
    let Devices { laptop, phone, former: Address(key), .. } = Devices::new(world);
    let now = world.command(laptop, |tx| Ok(tx.wall())).unwrap();
    world.set_device_clock(laptop, now + 3 * DAY);
    world.command(laptop, |tx| tx.set_timer(&key, 60)).unwrap();
    visit(world, laptop);
    world.command(phone, |tx| tx.groups().read_list_again()).unwrap();
    world.set_online(phone, is_online);
    world.run(Duration::from_secs(4));
    world.command(phone, |tx| tx.set_timer(&key, 0)).unwrap();
    visit(world, phone);
    world.command(phone, |tx| tx.timer(&key)).unwrap()
}

#[test]
fn a_command_that_has_read_the_list_outranks_a_fast_clock() {
    assert_eq!(timer_after_a_fast_one(true), None);
}

#[test]
fn so_does_one_with_no_link() {
    assert_eq!(timer_after_a_fast_one(false), None);
}

/// Sets a device's clock so many days from the network's.
fn set_clock(world: &mut World, device: Worker, days: i64) {
    let now = swarmpost_base::WallTime(1_800_000_000_000) + world.time();
    world.set_device_clock(device, swarmpost_base::WallTime(now.0.saturating_add_signed(days * 86_400_000)));
}

#[test]
fn the_later_of_two_offline_decisions_stands_whichever_clock_is_wrong_and_whoever_connects_first() {
    let clocks = [[3, 0], [0, -3], [0, 3], [-3, 0], [0, 0]];
    for (days, is_later_first) in clocks.into_iter().flat_map(|days| [(days, false), (days, true)]) {
        let world = &mut world(907);
        let Devices { laptop, phone, former, .. } = Devices::new(world);
        let pest = strangers(2).last().unwrap();
        for (device, days, is_earlier) in [(laptop, days[0], true), (phone, days[1], false)] {
            set_clock(world, device, days);
            let decide = |tx: &Tx| {
                tx.set_timer(&former.0, if is_earlier { 60 } else { 3600 })?;
                tx.set_blocked(&pest, is_earlier)?;
                if is_earlier { tx.remove_contact(&former) } else { tx.add_contact("Driver", &former) }
            };
            world.command(device, decide).unwrap();
            world.run(Duration::from_secs(300));
        }
        let [first, second] = if is_later_first { [phone, laptop] } else { [laptop, phone] };
        [first, second, first].into_iter().for_each(|device| visit(world, device));
        for device in [laptop, phone] {
            let stands = |tx: &Tx| Ok((tx.timer(&former.0)?, tx.has_blocks()?, tx.resolve("Driver").ok()));
            let stands = world.command(device, stands).unwrap();
            assert_eq!(stands, (Some(3600), false, Some(former.0)), "{days:?}, {is_later_first}");
        }
    }
}

#[test]
fn a_colleagues_fast_clock_beats_no_later_timer_and_their_own_later_one_stands() {
    for days in [[0, 3], [3, 5], [-3, 0]] {
        let world = &mut world(908);
        let pair @ [ann, bob] = [(); 2].map(|()| world.add_worker());
        let keys = [bob, ann].map(|other| world.address(other));
        for ((device, other), days) in pair.into_iter().zip(keys).zip(days) {
            world.set_receive(device, Receive::Manual);
            set_clock(world, device, days);
            world.command(device, |tx| tx.add_contact("Colleague", &other)).unwrap();
            visit(world, device);
        }
        let set = |world: &mut World, place: usize, seconds| {
            world.command(pair[place], |tx| tx.set_timer(&keys[place].0, seconds)).unwrap();
            visit(world, pair[place]);
            world.run(Duration::from_secs(300));
        };
        let timers = |world: &mut World| {
            [ann, bob, ann].into_iter().for_each(|device| visit(world, device));
            [0, 1].map(|place| world.command(pair[place], |tx| tx.timer(&keys[place].0)).unwrap())
        };
        set(world, 1, 60);
        set(world, 0, 3600);
        assert_eq!(timers(world), [Some(3600); 2], "{days:?}");
        set(world, 1, 600);
        assert_eq!(timers(world), [Some(600); 2], "{days:?}");
    }
}

#[test]
fn an_admin_whose_timer_loses_to_one_that_they_had_not_seen_is_told() {
    let world = &mut world(909);
    let (group, [fast, other]) = team(world, 0);
    let address = world.address(other);
    world.command(fast, |tx| tx.add_admins(&group, &[address])).unwrap();
    [fast, other].into_iter().for_each(|device| visit(world, device));
    set_clock(world, fast, 3);
    for (admin, seconds) in [(fast, 60), (other, 3600)] {
        world.command(admin, |tx| tx.set_timer(&group, seconds)).unwrap();
        visit(world, admin);
    }
    let events = world.look(other, |tx| tx.group_events(&group, 9));
    assert!(events.iter().any(|it| it.text.contains("another timer")));
    world.command(other, |tx| tx.set_timer(&group, 3600)).unwrap();
    [other, fast].into_iter().for_each(|device| visit(world, device));
    assert_eq!(world.look(fast, |tx| tx.timer(&group)), Some(3600));
}

#[test]
fn mail_by_a_name_reads_nothing_first_and_leaves_while_the_lists_swarm_is_down() {
    let world = &mut mirrors::network(905, 2);
    let Devices { phone, list, .. } = loop {
        let devices = Devices::new(world);
        if mirrors::swarm_of(world, devices.list) != mirrors::swarm_of(world, devices.former.mailbox()) {
            break devices;
        }
    };
    mirrors::nodes_of(world, &[mirrors::swarm_of(world, list)]).into_iter().for_each(|node| world.kill(node));
    let (key, seen) = (world.look(phone, |tx| tx.resolve("Driver")), world.events(phone).len());
    let row = post(world, phone, key, "route");
    world.set_online(phone, true);
    await_saved(world, phone, row);
    let is_read = |event: &Event| matches!(event, Event::Path { duty: Duty::Read, .. });
    assert!(!world.events(phone)[seen..].iter().any(is_read));
}

#[test]
fn a_restored_device_shows_all_mail_while_the_lists_swarm_is_down_and_heeds_its_blocks_from_then_on() {
    let world = &mut mirrors::network(906, 2);
    let Devices { laptop, list, .. } = loop {
        let devices = Devices::new(world);
        if mirrors::swarm_of(world, devices.list)
            != mirrors::swarm_of(world, world.address(devices.laptop).mailbox())
        {
            break devices;
        }
    };
    let pest = world.add_worker();
    let [own, theirs] = [laptop, pest].map(|worker| world.address(worker));
    world.command(laptop, |tx| tx.set_blocked(&theirs, true)).unwrap();
    visit(world, laptop);
    let row = post(world, pest, own.0, "unwanted");
    await_saved(world, pest, row);
    let down = mirrors::nodes_of(world, &[mirrors::swarm_of(world, list)]);
    down.iter().for_each(|node| world.kill(*node));
    let restored = world.restore_from_phrase(laptop);
    world.set_online(restored, true);
    world.run(Duration::from_secs(60));
    assert_eq!(texts(world, restored, theirs.0), ["unwanted"]);
    down.iter().for_each(|node| world.start(*node));
    world.run(Duration::from_secs(60));
    let row = post(world, pest, own.0, "again");
    await_saved(world, pest, row);
    world.sync(&[restored]);
    assert_eq!(texts(world, restored, theirs.0), ["unwanted"]);
}

#[test]
fn a_post_that_is_written_before_its_author_has_fetched_a_timer_gets_it_unless_it_is_longer() {
    let world = &mut world(907);
    let (group, [admin, member]) = team(world, 0);
    for (seconds, is_unconfirmed) in [(3600, false), (0, true)] {
        world.set_online(member, false);
        post(world, member, group, "before");
        world.run(Duration::from_secs(5));
        world.command(admin, |tx| tx.set_timer(&group, seconds)).unwrap();
        assert!(world.look(admin, |tx| tx.is_timer_unconfirmed(&group)));
        world.sync(&[admin]);
        assert_eq!(world.look(admin, |tx| tx.is_timer_unconfirmed(&group)), is_unconfirmed);
        post(world, member, group, "after");
        world.sync(&[member]);
        world.sync(&[admin]);
    }
    let timers = world.look(admin, |tx| {
        let posts = tx.history(&group, None, 9)?.into_iter();
        posts.map(|post| Ok(tx.line(post)?.disappears_after)).collect::<Result<Vec<_>, Error>>()
    });
    assert_eq!(timers, [None, Some(3600), Some(3600), Some(3600)]);
}
