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
#[should_panic(expected = "N2903")]
fn open_n2903_so_does_one_with_no_link() {
    assert_eq!(timer_after_a_fast_one(false), None, "N2903");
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
#[should_panic(expected = "N1835")]
fn open_n1835_a_restored_device_keeps_its_blocks_while_the_lists_swarm_is_down() {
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
    mirrors::nodes_of(world, &[mirrors::swarm_of(world, list)]).into_iter().for_each(|node| world.kill(node));
    let restored = world.restore_from_phrase(laptop);
    world.set_online(restored, true);
    world.run(Duration::from_secs(60));
    assert!(texts(world, restored, theirs.0).is_empty(), "N1835");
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
