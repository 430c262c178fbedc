//! A name's flag can be lost, or lapse. Its absence must then send no mail to the name's former owner.

use swarmpost_client::social::Addressed;

use super::*;

struct Devices {
    laptop: Worker,
    phone: Worker,
    former: Address,
    list: MailboxId,
    flag: MailboxId,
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
        let list = writes(world, laptop, 0)[0].1;
        let devices = Self { laptop, phone, former, list, flag: list };
        let (is_saved, reads) = devices.send(world);
        assert!(is_saved && reads.len() == 1 && reads[0] != list);
        Self { flag: reads[0], ..devices }
    }

    /// Those of a worker whose list and flag are in different swarms.
    fn apart(world: &mut World) -> Self {
        loop {
            let devices = Self::new(world);
            if mirrors::swarm_of(world, devices.list) != mirrors::swarm_of(world, devices.flag) {
                return devices;
            }
        }
    }

    fn remove_name(&self, world: &mut World) {
        world.command(self.laptop, |tx| tx.remove_contact(&self.former)).unwrap();
    }

    /// Whether the phone's message by that name is saved, and the mailboxes that it reads first.
    fn send(&self, world: &mut World) -> (bool, Vec<MailboxId>) {
        let (seen, row) = (world.events(self.phone).len(), post(world, self.phone, self.former.0, "route"));
        let names = vec![("Driver".into(), self.former.0)];
        world.command(self.phone, |tx| tx.check_names(Addressed::Message(row), names)).unwrap();
        world.set_online(self.phone, true);
        world.wait_for("an outcome", Duration::from_secs(120), |world| {
            world.look(self.phone, |tx| tx.outbox_rows()).is_empty()
        });
        world.set_online(self.phone, false);
        let read = |event: &Event| match *event {
            Event::Path { mailbox, duty: Duty::Read, .. } => Some(mailbox),
            _ => None,
        };
        let mut reads = Vec::from_iter(world.events(self.phone)[seen..].iter().filter_map(read));
        reads.retain(|it| self.list == self.flag || [self.list, self.flag].contains(it));
        reads.dedup();
        let is_saved = *world.look(self.phone, |tx| tx.entry(row)).latest_state() == State::Saved;
        (is_saved, reads)
    }

    /// Takes the flag's swarm back to before `work`, with no word of that to its mirrors.
    fn lose_flag(&self, world: &mut World, work: impl FnOnce(&mut World)) {
        let mut nodes = mirrors::nodes_of(world, &[mirrors::swarm_of(world, self.flag)]);
        nodes.extend(world.nodes(NodeRole::Directory));
        let backups = Vec::from_iter(nodes.iter().map(|&node| world.backup(node)));
        work(world);
        for (&node, backup) in nodes.iter().zip(&backups) {
            world.power_cut(node);
            world.roll_back(node, backup);
        }
        nodes.into_iter().for_each(|node| world.start(node));
        world.run(Duration::from_secs(60));
    }
}

fn visit(world: &mut World, device: Worker) {
    world.sync(&[device]);
    world.set_online(device, false);
}

#[test]
fn a_flag_that_is_lost_without_the_list_leads_no_mail_astray() {
    let world = &mut mirrors::network(900, 2);
    let devices = Devices::apart(world);
    devices.lose_flag(world, |world| {
        devices.remove_name(world);
        visit(world, devices.laptop);
    });
    assert_eq!(devices.send(world), (false, vec![devices.flag, devices.list]));
}

#[test]
fn a_flag_that_is_lost_before_the_list_is_written_is_raised_again() {
    let world = &mut mirrors::network(901, 2);
    let devices = Devices::apart(world);
    let keepers = mirrors::nodes_of(world, &[mirrors::swarm_of(world, devices.list)]);
    devices.lose_flag(world, |world| {
        keepers.iter().for_each(|&node| world.kill(node));
        devices.remove_name(world);
        world.set_online(devices.laptop, true);
        world.run(Duration::from_secs(20));
        assert!(writes(world, devices.laptop, 0).iter().any(|(_, to)| *to == devices.flag));
        world.set_online(devices.laptop, false);
        world.run(Duration::from_secs(20));
        keepers.iter().for_each(|&node| world.start(node));
    });
    // A loss costs one read of the list.
    assert_eq!(devices.send(world), (true, vec![devices.flag, devices.list]));
    assert_eq!(devices.send(world), (true, vec![devices.flag]));
    visit(world, devices.laptop);
    assert_eq!(devices.send(world), (false, vec![devices.flag, devices.list]));
}

#[test]
fn a_flag_that_has_lapsed_leads_no_mail_astray() {
    let world = &mut world(902);
    let devices = Devices::new(world);
    devices.remove_name(world);
    for _ in 0..3 {
        visit(world, devices.laptop);
        world.run(Duration::from_secs(5));
        world.leap(150 * DAY);
        world.run(Duration::from_secs(60));
    }
    // A process that had run all that time would read the list anyway.
    let home = world.back_up_home(devices.phone);
    let devices = Devices { phone: world.restore_home(&home), ..devices };
    assert_eq!(devices.send(world), (false, vec![devices.flag, devices.list]));
}

#[test]
#[should_panic(expected = "N2901")]
fn open_n2901_a_move_that_every_node_has_lost_leads_no_mail_astray() {
    let world = &mut mirrors::network(903, 1);
    let devices = Devices::new(world);
    devices.lose_flag(world, |world| {
        devices.remove_name(world);
        visit(world, devices.laptop);
    });
    assert!(!devices.send(world).0, "N2901");
}

/// The timer in force once a laptop with a fast clock has set one, and the phone has then turned it off.
fn timer_after_a_fast_one(is_online: bool) -> Option<u32> {
    let world = &mut world(904);
    let Devices { laptop, phone, former: Address(key), .. } = Devices::new(world);
    let now = world.command(laptop, |tx| Ok(tx.wall())).unwrap();
    world.set_device_clock(laptop, now + 3 * DAY);
    world.command(laptop, |tx| tx.set_timer(&key, 60)).unwrap();
    visit(world, laptop);
    let check = Addressed::Command(key);
    world.command(phone, |tx| tx.check_names(check, vec![("Driver".into(), key)])).unwrap();
    world.set_online(phone, is_online);
    world.run(Duration::from_secs(4));
    world.command(phone, |tx| tx.set_timer(&key, 0)).unwrap();
    visit(world, phone);
    world.command(phone, |tx| tx.timer(&key)).unwrap()
}

#[test]
fn a_command_that_has_checked_its_name_outranks_a_fast_clock() {
    assert_eq!(timer_after_a_fast_one(true), None);
}

#[test]
#[should_panic(expected = "N2903")]
fn open_n2903_so_does_one_with_no_link() {
    assert_eq!(timer_after_a_fast_one(false), None, "N2903");
}

#[test]
#[should_panic(expected = "N1820")]
fn open_n1820_mail_by_a_name_leaves_while_the_swarm_that_checks_it_is_down() {
    let world = &mut mirrors::network(905, 2);
    let devices = loop {
        let devices = Devices::new(world);
        if mirrors::swarm_of(world, devices.flag) != mirrors::swarm_of(world, devices.former.mailbox()) {
            break devices;
        }
    };
    let Devices { phone, former: Address(key), flag, .. } = devices;
    mirrors::nodes_of(world, &[mirrors::swarm_of(world, flag)]).into_iter().for_each(|node| world.kill(node));
    let [by_address, by_name] = ["one", "two"].map(|text| post(world, phone, key, text));
    world
        .command(phone, |tx| tx.check_names(Addressed::Message(by_name), vec![("Driver".into(), key)]))
        .unwrap();
    world.set_online(phone, true);
    world.run(Duration::from_secs(60));
    assert_eq!(world.look(phone, |tx| tx.outcome(by_address)), State::Saved);
    assert_eq!(world.look(phone, |tx| tx.outcome(by_name)), State::Saved, "N1820");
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
