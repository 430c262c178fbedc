//! Losing whole sites, with no operator.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_directory::admin::Status;
use swarmpost_map::{NodeRole, NodeState, Policy};
use swarmpost_sim::{Layout, Mailbox, World, shifted};

const REPLACE_AFTER: Duration = Duration::from_secs(45);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Three relays and six storage nodes in each site, and mail in every shard.
fn fleet(seed: u64, sites: usize) -> (World, Vec<Mailbox>) {
    fleet_with(seed, sites, 2 * sites as u32)
}

fn fleet_with(seed: u64, sites: usize, shards: u32) -> (World, Vec<Mailbox>) {
    let policy = Policy { replace_after: REPLACE_AFTER, ..Policy::default() };
    let layout = Layout {
        directory: 5,
        relays: 3 * sites,
        storage: 6 * sites,
        sites,
        shards,
        policy,
        ..Layout::default()
    };
    let mut world = World::new(shifted(seed), layout);
    let mailboxes: Vec<_> = (0..shards).map(|shard| world.mailbox_in(ShardId(shard))).collect();
    save_everywhere(&mut world, &mailboxes);
    (world, mailboxes)
}

/// Returns how long that took.
fn save_everywhere(world: &mut World, mailboxes: &[Mailbox]) -> Duration {
    let start = world.time();
    mailboxes.iter().for_each(|mailbox| _ = world.save_many(mailbox, 1));
    world.time() - start
}

fn burn(world: &mut World, site: usize) -> Vec<NodeId> {
    let nodes = world.site(site);
    nodes.iter().for_each(|&node| world.destroy(node));
    nodes
}

fn elsewhere(world: &World, site: usize) -> Vec<NodeId> {
    world.all_nodes().into_iter().filter(|node| !world.site(site).contains(node)).collect()
}

fn await_repair(world: &mut World, gone: &[NodeId]) -> Status {
    world.wait_for_status("the repair", REPLACE_AFTER + seconds(90), |status| {
        status.serving
            && status.settled
            && gone.iter().all(|&node| {
                status.node(node).is_some_and(|node| node.state == NodeState::Lost && node.shards_held == 0)
            })
    });
    world.status()
}

/// Runs for a while, and returns the most voters that any shard had in one site meanwhile.
fn most_voters_during(world: &mut World, time: Duration) -> usize {
    let mut most = 0;
    world.run_until(time, |world| {
        world.run(Duration::from_millis(50));
        most = most.max(world.most_voters_in_one_site());
        false
    });
    most
}

#[test]
fn a_site_burns_and_mail_flows_on() {
    for (seed, sites) in [(0, 3), (1, 3), (2, 3), (3, 5), (4, 8)] {
        let (mut world, mailboxes) = fleet(seed, sites);
        let status = world.status();
        assert_eq!(status.sites.len(), sites);
        for site in status.sites {
            assert!(
                site.stops.is_empty() && site.sole_duties.is_empty() && !site.stops_directory,
                "{site:?}"
            );
        }
        let gone = burn(&mut world, seed as usize);
        assert!(save_everywhere(&mut world, &mailboxes) < seconds(10));
        let most = most_voters_during(&mut world, REPLACE_AFTER + seconds(40));
        assert!(most <= if sites == 3 { 3 } else { 2 });
        await_repair(&mut world, &gone);
        world.audit();
    }
}

#[test]
fn a_third_of_the_fleet_and_one_more_relay_are_replaced_and_a_second_site_may_then_lose_power() {
    for seed in 0..3 {
        let (mut world, mailboxes) = fleet(seed, 3);
        let mut gone = burn(&mut world, 0);
        gone.push(world.nodes(NodeRole::Relay)[seed as usize]);
        world.destroy(*gone.last().unwrap());
        let status = await_repair(&mut world, &gone);
        assert!(status.sites.iter().all(|site| site.loses.is_empty()), "{:?}", status.sites);
        world.site(1).into_iter().for_each(|node| world.power_cut(node));
        world.run(seconds(3));
        world.end_faults();
        world.wait_for_status("every shard to serve", seconds(10), |status| status.serving);
        // A simulated peer's dead connection lasts for 15 s, and no reset ends it.
        world.run(seconds(12));
        assert!(save_everywhere(&mut world, &mailboxes) < seconds(1));
        world.audit();
    }
}

#[test]
fn a_directory_that_alone_cannot_hear_two_sites_replaces_nobody() {
    let (mut world, _) = fleet(1, 4);
    let directory = world.nodes(NodeRole::Directory);
    let mut unheard = [world.site(2), world.site(3)].concat();
    unheard.retain(|node| !directory.contains(node));
    world.partition(&directory, &unheard);
    world.run(3 * REPLACE_AFTER);
    let status = world.status();
    assert!(status.suspects_itself && status.nodes.iter().all(|node| node.state == NodeState::Active));
}

#[test]
fn a_site_that_was_cut_off_for_long_is_mixed_in_again() {
    let (mut world, mailboxes) = fleet(1, 3);
    let (inside, outside) = (world.site(0), elsewhere(&world, 0));
    world.partition(&inside, &outside);
    await_repair(&mut world, &inside);
    save_everywhere(&mut world, &mailboxes);
    world.end_faults();
    world.run(seconds(60));
    world.heal();
    assert_eq!((world.most_voters_in_one_site(), world.network().map.swarms.len()), (2, 3));
}

#[test]
fn growth_in_one_site_never_puts_three_voters_there() {
    let (mut world, _) = fleet(1, 4);
    let newcomers = [(); 6].map(|()| world.admit_to(Some(1), NodeRole::Storage));
    world.end_faults();
    assert_eq!(most_voters_during(&mut world, seconds(40)), 2);
    world.heal();
    let status = world.status();
    assert!(newcomers.iter().all(|&node| status.node(node).unwrap().shards_held > 0));
}

#[test]
fn leaders_and_paths_leave_a_slow_site_until_it_is_quick_again() {
    let (mut world, _) = fleet_with(1, 3, 18);
    let slow = world.site(2);
    let led_there = |world: &World| {
        (0..18).filter_map(|shard| world.leader(ShardId(shard))).filter(|node| slow.contains(node)).count()
    };
    let marked = |world: &World| {
        Vec::from_iter(
            world.network().map.relays.iter().filter(|(_, relay)| relay.is_slow()).map(|(node, _)| *node),
        )
    };
    let delay = |world: &mut World, nodes: &[NodeId]| {
        for (&one, other) in nodes
            .iter()
            .flat_map(|one| elsewhere(world, 2).into_iter().map(move |other| (one, other)))
            .collect::<Vec<_>>()
        {
            world.delay(one, other, Duration::from_millis(300));
            world.delay(other, one, Duration::from_millis(300));
        }
    };
    world.run(seconds(20));
    assert!(led_there(&world) > 0 && marked(&world).is_empty());
    delay(&mut world, &slow);
    world.wait_for("the site to be avoided", seconds(10), |world| {
        led_there(world) == 0 && marked(world).len() == 3
    });
    assert!(marked(&world).iter().all(|relay| slow.contains(relay)));
    let version = world.network().map.version;
    world.run(seconds(60));
    assert_eq!(world.network().map.version, version);
    world.heal_network();
    world.wait_for("the site to be used again", seconds(30), |world| {
        led_there(world) > 0 && marked(world).is_empty()
    });
}

fn cut_all_power(world: &mut World) {
    world.all_nodes().into_iter().for_each(|node| world.power_cut(node));
    world.run(seconds(3));
    world.end_faults();
}

#[test]
fn after_a_fire_all_power_fails_and_a_host_and_a_directory_node_never_return() {
    for seed in 0..3 {
        let (mut world, mailboxes) = fleet(seed, 5);
        let mut gone = burn(&mut world, seed as usize);
        await_repair(&mut world, &gone);
        let member = world.members(&mailboxes[0])[0];
        let (hit, spared): (Vec<_>, Vec<_>) =
            mailboxes.into_iter().partition(|mailbox| world.members(mailbox).contains(&member));
        for node in [member, world.nodes(NodeRole::Directory)[seed as usize]] {
            world.destroy(node);
            gone.push(node);
        }
        cut_all_power(&mut world);
        let waited = save_everywhere(&mut world, &spared);
        assert!(waited < seconds(17), "{waited:?}");
        let waited = waited + save_everywhere(&mut world, &hit);
        assert!(waited < REPLACE_AFTER + seconds(12), "{waited:?}");
        await_repair(&mut world, &gone);
        world.audit();
    }
}

#[test]
fn all_power_fails_and_a_whole_site_never_returns() {
    let (mut world, mailboxes) = fleet(1, 5);
    let gone = burn(&mut world, 1);
    cut_all_power(&mut world);
    assert!(save_everywhere(&mut world, &mailboxes) < REPLACE_AFTER + seconds(12));
    await_repair(&mut world, &gone);
    world.audit();
}

#[test]
fn a_second_site_loses_power_before_the_first_is_declared_lost() {
    for seed in 0..3 {
        let (mut world, mailboxes) = fleet(seed, 3);
        burn(&mut world, seed as usize);
        world.run(seconds(10));
        save_everywhere(&mut world, &mailboxes);
        world.site((seed as usize + 1) % 3).into_iter().for_each(|node| world.power_cut(node));
        world.end_faults();
        assert!(save_everywhere(&mut world, &mailboxes) < REPLACE_AFTER + seconds(15));
        world.audit();
    }
}

#[test]
fn mail_flows_again_after_a_power_cut_from_which_most_of_the_directory_never_returns() {
    let (mut world, mailboxes) = fleet(1, 5);
    world.nodes(NodeRole::Directory).into_iter().take(3).for_each(|node| world.destroy(node));
    cut_all_power(&mut world);
    let waited = save_everywhere(&mut world, &mailboxes);
    assert!((REPLACE_AFTER..REPLACE_AFTER + seconds(15)).contains(&waited), "{waited:?}");
    for mailbox in &mailboxes {
        assert!(world.read_everywhere(mailbox).iter().all(|read| read.ids.len() == 2));
    }
}

#[test]
fn a_restored_directory_that_elects_without_one_node_undoes_nothing() {
    let (mut world, _) = fleet(1, 5);
    let directory = world.nodes(NodeRole::Directory);
    // Long enough for the leader to have vouched for the others.
    world.run(seconds(10));
    let backups: Vec<_> = directory.iter().map(|&node| world.backup(node)).collect();
    // Two of the directory, and most of the fleet, miss a version that the other three sign.
    let informed = [world.site(0), directory[1..3].to_vec()].concat();
    let others: Vec<_> = world.all_nodes().into_iter().filter(|node| !informed.contains(node)).collect();
    world.partition(&informed, &others);
    let epoch = world.add_pass();
    informed.iter().for_each(|&node| world.power_cut(node));
    world.heal_network();
    for place in [1, 2] {
        world.restore_folder(directory[place], &backups[place]);
        world.start(directory[place]);
    }
    world.run(seconds(20));
    let status = world.status();
    assert_eq!(status.awaited, world.site(0)[1..]);
    assert!(status.version < world.network().version);
    world.heal();
    assert!(world.status().pass_epochs.contains(&epoch));
}

#[test]
fn a_minute_after_a_fire_each_swarm_can_lose_a_third_member() {
    let layout = Layout { directory: 5, relays: 9, storage: 6, sites: 3, ..Layout::default() };
    let mut world = World::new(shifted(1), layout);
    let mailboxes = [world.mailbox()];
    save_everywhere(&mut world, &mailboxes);
    burn(&mut world, 0);
    world.run(seconds(70));
    world.destroy(world.nodes(NodeRole::Storage)[0]);
    assert!(save_everywhere(&mut world, &mailboxes) < seconds(10));
    let ids = world.save_many(&mailboxes[0], 1);
    assert_eq!(world.holders(ids[0]).len(), 3);
}

/// `SWARMPOST_SEED_SHIFT` draws other mixtures.
#[test]
fn sites_fail_in_turn_in_drawn_ways() {
    for seed in 0..4 {
        let sites = [3, 4, 5, 3][seed as usize];
        let (mut world, mailboxes) = fleet(seed, sites);
        for _ in 0..4 {
            let site = world.random().random_range(0..sites);
            let (inside, outside) = (world.site(site), elsewhere(&world, site));
            let backups: Vec<_> = inside.iter().map(|&node| world.backup(node)).collect();
            save_everywhere(&mut world, &mailboxes);
            let kind = world.random().random_range(0..5);
            for (&node, backup) in inside.iter().zip(&backups) {
                match kind {
                    0 => world.partition(&[node], &outside),
                    1 => world.set_paused(node, true),
                    2 => world.power_cut(node),
                    3 => world.roll_back(node, backup),
                    _ => world.wipe(node),
                }
            }
            let length = seconds(world.random().random_range(1..80));
            world.run(length);
            save_everywhere(&mut world, &mailboxes);
            if world.random().random_bool(0.3) {
                cut_all_power(&mut world);
            }
            world.end_faults();
            world.run(seconds(30));
            world.heal();
            assert!(world.most_voters_in_one_site() <= 2);
        }
    }
}

/// Directory nodes in three sites, with so many more in the first.
fn crowded_directory(seed: u64, more: usize) -> World {
    let policy = Policy { replace_after: REPLACE_AFTER, ..Policy::default() };
    let layout = Layout { directory: 3, relays: 9, storage: 18, sites: 3, policy, ..Layout::default() };
    let mut world = World::new(shifted(seed), layout);
    (0..more).for_each(|_| _ = world.admit_to(Some(0), NodeRole::Directory));
    world.heal();
    world.run(seconds(20));
    world
}

fn await_spread_signers(world: &mut World, count: usize, without: &[NodeId]) {
    world.wait_for_status("the signers to be spread", REPLACE_AFTER + seconds(30), |status| {
        status.signers.len() == count
            && status.sites.iter().all(|site| !site.stops_directory)
            && !status.signers.iter().any(|signer| without.contains(signer))
    });
}

#[test]
fn the_directory_outlives_a_site_that_has_most_of_its_nodes() {
    for (seed, more) in [(0, 1), (1, 2), (2, 4)] {
        let mut world = crowded_directory(seed, more);
        assert!(world.status().ready);
        let gone = burn(&mut world, 0);
        await_repair(&mut world, &gone);
        world.audit();
    }
}

/// No rule can do both this and the last, since the two sets of survivors may have no node in common.
#[test]
#[should_panic(expected = "the directory to answer")]
fn open_n1874_a_directory_with_reserves_outlives_two_of_five_with_no_command() {
    let mut world = crowded_directory(1, 2);
    let [_, second, third, ..] = world.nodes(NodeRole::Directory)[..] else { panic!("there are five") };
    [second, third].into_iter().for_each(|node| world.destroy(node));
    world.run(REPLACE_AFTER);
    world.add_pass();
}

#[test]
fn a_reserve_takes_the_seat_of_a_lost_or_retired_signer() {
    let mut world = crowded_directory(3, 2);
    let [first, .., second, third] = world.nodes(NodeRole::Directory)[..] else { panic!("there are five") };
    world.destroy(first);
    await_spread_signers(&mut world, 3, &[first, third]);
    world.retire(second);
    await_spread_signers(&mut world, 3, &[first, second]);
    let gone = burn(&mut world, 1);
    await_repair(&mut world, &gone);
    world.audit();
}

#[test]
fn a_directory_that_began_in_one_site_is_mended_as_others_get_nodes() {
    let layout = Layout { directory: 3, relays: 9, storage: 6, sites: 1, ..Layout::default() };
    let mut world = World::new(shifted(4), layout);
    for (sites, signers) in [([1, 2], 3), ([1, 2], 7)] {
        sites.into_iter().for_each(|site| _ = world.admit_to(Some(site), NodeRole::Directory));
        world.heal();
        await_spread_signers(&mut world, signers, &[]);
        world.run(seconds(10));
        cut_all_power(&mut world);
        world.heal();
        world.add_pass();
    }
}

#[test]
fn a_directory_that_has_lost_a_node_for_good_is_mended_to_outlive_any_site() {
    let (mut world, _) = fleet(5, 3);
    let lost = world.nodes(NodeRole::Directory)[0];
    world.destroy(lost);
    await_spread_signers(&mut world, 3, &[lost]);
    world.run(seconds(10));
    let gone = burn(&mut world, 1);
    await_repair(&mut world, &gone);
    world.audit();
}
