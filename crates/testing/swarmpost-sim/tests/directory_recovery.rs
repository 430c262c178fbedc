//! What the directory says and does after disasters: its own, and a swarm's.

use std::time::Duration;

use swarmpost_base::{MessageId, NodeId, ShardId};
use swarmpost_directory::admin::{Outlook, Request, Response, Status};
use swarmpost_map::{Duty, NodeRole};
use swarmpost_sim::{Layout, Mailbox, Sent, World};
use swarmpost_wire::report::CopyHealth;

const SHARD: ShardId = ShardId(0);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn each(world: &mut World, nodes: &[NodeId], act: impl Fn(&mut World, NodeId)) {
    nodes.iter().for_each(|node| act(world, *node));
}

fn fleet(world: &World) -> Vec<NodeId> {
    [world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage)].concat()
}

fn swarm_of_five(shards: u32) -> (World, Vec<NodeId>) {
    let world = World::new(1, Layout { storage: 5, shards, ..Layout::default() });
    let members = world.nodes(NodeRole::Storage);
    (world, members)
}

fn join_five(world: &mut World) -> Vec<NodeId> {
    (0..5).map(|_| world.join(NodeRole::Storage)).collect()
}

fn roll_call(world: &mut World) -> Status {
    let Ok(Response::Status(status)) = world.admin(Request::RollCall) else { panic!("not a status") };
    *status
}

/// One acceptance must be enough for every shard.
fn accept_all(world: &mut World, survivors: &[NodeId]) {
    let shards = world.await_stranded(SHARD);
    assert_eq!(shards.len(), world.network().roster.shards.len());
    world.give_up(&shards, survivors);
    world.admin(Request::AcceptLoss(shards)).unwrap();
    world.wait_for_status("every shard to serve", seconds(60), |status| status.serving);
}

#[test]
fn a_swarm_that_dies_in_mid_move_goes_on_from_what_was_copied() {
    let (mut world, old) = swarm_of_five(1);
    let mailbox = world.mailbox_in(SHARD);
    let saved = world.save_many(&mailbox, 300);
    world.set_copy_pace(20_000);
    let new = join_five(&mut world);
    world.insist(Request::Retire(old.clone()));
    world.wait_for("part of a copy", seconds(60), |world| {
        new.iter().any(|node| world.copy(*node, SHARD).is_some_and(|copy| copy.synced > 20))
    });
    assert!(world.copy(old[0], SHARD).is_some_and(|copy| copy.voters == old));
    each(&mut world, &old, World::destroy);
    world.set_copy_pace(1 << 30);
    world.insist(Request::DeclareLost(old));
    accept_all(&mut world, &[]);
    world.heal();
    assert_eq!(world.read(new[0], &mailbox).ids[..5], saved[..5]);
}

#[test]
fn all_the_shards_of_a_swarm_that_is_gone_begin_again_at_once() {
    let (mut world, old) = swarm_of_five(96);
    each(&mut world, &old, World::destroy);
    join_five(&mut world);
    world.insist(Request::DeclareLost(old));
    accept_all(&mut world, &[]);
}

#[test]
fn a_shard_goes_on_from_the_backup_of_a_member_that_it_has_left() {
    let (mut world, old) = swarm_of_five(2);
    let mailboxes = [0, 1].map(|shard| world.mailbox_in(ShardId(shard)));
    let saved = [0, 1].map(|shard| world.save_many(&mailboxes[shard], 5));
    world.run(seconds(2));
    let backups: Vec<_> = old.iter().map(|node| world.backup(*node)).collect();
    let new = join_five(&mut world);
    world.wait_for("a second swarm", seconds(60), |world| world.network().map.swarms.len() == 2);
    world.settle();
    world.run(seconds(3));

    let all = [&old[..], &new].concat();
    each(&mut world, &all, World::power_cut);
    each(&mut world, &new, World::wipe);
    old.iter().zip(&backups).for_each(|(node, backup)| world.roll_back(*node, backup));
    let moved = usize::from(world.members(&mailboxes[1]) == new);
    let shard = ShardId(moved as u32);
    each(&mut world, &all, World::start);
    assert_eq!(world.await_stranded(shard), [shard]);
    world.give_up(&[shard], &old);
    world.admin(Request::AcceptLoss(vec![shard])).unwrap();
    world.heal();
    assert_eq!(world.read(new[0], &mailboxes[moved]).ids[..5], saved[moved]);
}

#[test]
fn a_survivor_takes_its_log_back_if_the_founder_dies_before_it_is_refilled() {
    for has_begun in [true, false] {
        let (mut world, members) = swarm_of_five(1);
        let mailbox = world.mailbox_in(SHARD);
        let items: Vec<_> = (0..100).map(|_| world.item(7_000)).collect();
        items.iter().for_each(|item| world.save(&mailbox, item));
        let saved: Vec<_> = items.iter().map(|item| item.id).collect();
        world.run(seconds(2));
        world.set_copy_pace(20_000);
        let (lost, survivors) = members.split_at(3);
        each(&mut world, lost, World::destroy);
        join_five(&mut world);
        world.insist(Request::DeclareLost(lost.to_vec()));
        world.await_stranded(SHARD);
        world.give_up(&[SHARD], survivors);
        world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
        world.wait_for("a founder", seconds(5), |world| world.network().roster.shards[0].founder.is_some());
        let founder = world.network().roster.shards[0].founder.unwrap().node();
        let other = survivors[usize::from(survivors[0] == founder)];
        world.wait_for("the other log to be set aside", seconds(30), |world| {
            match world.copy(other, SHARD).filter(|copy| !copy.voters.is_empty()) {
                Some(copy) => has_begun && copy.history > 0 && (2..100).contains(&copy.synced),
                None => !has_begun,
            }
        });
        // The world's own checks do not look in logs that are set aside.
        world.give_up(&[SHARD], &[]);
        world.destroy(founder);
        world.set_copy_pace(1 << 30);
        world.insist(Request::DeclareLost(vec![founder]));
        world.await_stranded(SHARD);
        world.insist(Request::AcceptLoss(vec![SHARD]));
        world.heal();
        assert!(world.read(other, &mailbox).ids.starts_with(&saved), "has begun: {has_begun}");
    }
}

/// A shard just after `accept-loss`, with more mail than its founder can hand on for a while.
struct Refill {
    world: World,
    mailbox: Mailbox,
    saved: Vec<MessageId>,
    founder: NodeId,
    other: NodeId,
}

impl Refill {
    fn begin(other_leaves: bool) -> Self {
        let (mut world, members) = swarm_of_five(1);
        let mailbox = world.mailbox_in(SHARD);
        let items: Vec<_> = (0..100).map(|_| world.item(7_000)).collect();
        items.iter().for_each(|item| world.save(&mailbox, item));
        world.run(seconds(2));
        world.set_copy_pace(20_000);
        let (lost, survivors) = members.split_at(3);
        each(&mut world, lost, World::destroy);
        join_five(&mut world);
        world.insist(Request::DeclareLost(lost.to_vec()));
        if other_leaves {
            world.insist(Request::Retire(survivors.to_vec()));
        }
        world.await_stranded(SHARD);
        world.give_up(&[SHARD], survivors);
        world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
        world.wait_for("a founder", seconds(5), |world| world.network().roster.shards[0].founder.is_some());
        let founder = world.network().roster.shards[0].founder.unwrap().node();
        let other = survivors[usize::from(survivors[0] == founder)];
        world.run(seconds(8));
        // The world's own checks do not look in logs that are set aside.
        world.give_up(&[SHARD], &[]);
        Self { world, mailbox, saved: items.iter().map(|item| item.id).collect(), founder, other }
    }

    fn assert_next_acceptance_loses_nothing(mut self) {
        self.world.await_stranded(SHARD);
        self.world.insist(Request::AcceptLoss(vec![SHARD]));
        self.assert_all_is_there();
    }

    fn assert_all_is_there(mut self) {
        self.world.set_copy_pace(1 << 30);
        self.world.heal();
        let member = self.world.members(&self.mailbox)[0];
        assert!(self.world.read(member, &self.mailbox).ids.starts_with(&self.saved), "mail is lost");
    }

    fn await_part_of_a_copy(&mut self) {
        self.world.wait_for("part of a copy", seconds(60), |world| {
            world
                .copy(self.other, SHARD)
                .is_some_and(|copy| copy.history > 0 && (2..100).contains(&copy.synced))
        });
    }

    fn wipe_founder(&mut self) {
        self.world.power_cut(self.founder);
        self.world.wipe(self.founder);
        self.world.start(self.founder);
        self.world.run(seconds(20));
    }
}

#[test]
fn a_survivor_that_the_shard_is_leaving_has_its_log_if_the_founder_loses_its_disk() {
    let mut refill = Refill::begin(true);
    refill.wipe_founder();
    refill.assert_next_acceptance_loses_nothing();
}

#[test]
fn a_survivor_that_the_shard_is_leaving_has_its_log_if_the_founder_dies() {
    let mut refill = Refill::begin(true);
    refill.world.destroy(refill.founder);
    refill.world.insist(Request::DeclareLost(vec![refill.founder]));
    refill.assert_next_acceptance_loses_nothing();
}

#[test]
fn a_survivor_that_leaves_in_the_refill_takes_its_log_back_if_the_founder_dies() {
    let mut refill = Refill::begin(false);
    refill.await_part_of_a_copy();
    refill.world.insist(Request::Retire(vec![refill.other]));
    refill.world.wait_for("it to leave", seconds(10), |world| {
        world.copy(refill.other, SHARD).is_none_or(|copy| copy.history == 0)
    });
    refill.world.run(seconds(8));
    refill.world.destroy(refill.founder);
    refill.world.insist(Request::DeclareLost(vec![refill.founder]));
    refill.assert_next_acceptance_loses_nothing();
}

#[test]
fn a_survivor_that_leaves_in_the_refill_takes_its_log_back_if_the_founder_loses_its_disk() {
    for restarts in [false, true] {
        let mut refill = Refill::begin(false);
        refill.await_part_of_a_copy();
        refill.world.insist(Request::Retire(vec![refill.other]));
        refill.world.wait_for("it to leave", seconds(10), |world| {
            world.copy(refill.other, SHARD).is_none_or(|copy| copy.history == 0)
        });
        refill.world.run(seconds(8));
        if restarts {
            refill.world.kill(refill.other);
            refill.world.start(refill.other);
        }
        refill.wipe_founder();
        refill.assert_next_acceptance_loses_nothing();
    }
}

#[test]
fn no_shard_begins_empty_in_the_seconds_before_a_survivor_takes_its_log_back() {
    let (mut world, members) = swarm_of_five(1);
    let mailbox = world.mailbox_in(SHARD);
    let saved = world.save_many(&mailbox, 5);
    world.run(seconds(2));
    let (lost, survivors) = members.split_at(3);
    each(&mut world, lost, World::destroy);
    join_five(&mut world);
    world.insist(Request::DeclareLost(lost.to_vec()));
    world.await_stranded(SHARD);
    world.give_up(&[SHARD], &[]);
    // The founder is heard, and hears nobody ask for a copy.
    let (other, founder, storage) = (survivors[0], survivors[1], world.nodes(NodeRole::Storage));
    world.filter_frames(move |from, to, _| !(to == founder && storage.contains(&from)));
    world.admin(Request::AcceptLoss(vec![SHARD])).unwrap();
    world.wait_for("the other log to be set aside", seconds(5), |world| {
        world.disk(other).files().iter().any(|(path, _)| path.starts_with("set-aside"))
    });
    world.wipe(founder);
    world.start(founder);
    world.heal_network();
    world.insist(Request::AcceptLoss(vec![SHARD]));
    world.heal();
    assert!(world.read(founder, &mailbox).ids.starts_with(&saved), "mail is lost");
}

#[test]
fn a_log_that_was_taken_back_outlasts_a_restart() {
    let mut refill = Refill::begin(false);
    refill.wipe_founder();
    refill.world.kill(refill.other);
    refill.world.start(refill.other);
    refill.world.run(seconds(2));
    assert!(refill.world.copy(refill.other, SHARD).is_some_and(|copy| copy.history == 0), "it is given up");
    refill.assert_next_acceptance_loses_nothing();
}

#[test]
fn a_survivor_with_a_full_disk_takes_its_log_back() {
    let mut refill = Refill::begin(false);
    refill.await_part_of_a_copy();
    refill.world.set_free_space(refill.other, Some(0));
    refill.world.run(seconds(3));
    refill.world.destroy(refill.founder);
    refill.world.insist(Request::DeclareLost(vec![refill.founder]));
    refill.world.await_stranded(SHARD);
    refill.world.insist(Request::AcceptLoss(vec![SHARD]));
    refill.world.run(seconds(10));
    refill.world.set_free_space(refill.other, None);
    refill.assert_all_is_there();
}

#[test]
fn a_directory_that_is_set_up_from_its_keys_waits_for_the_whole_fleet() {
    let mut world = World::unstarted(1, Layout::default());
    let (directory, mut fleet) = (world.nodes(NodeRole::Directory), fleet(&world));
    let bare: Vec<_> = directory.iter().map(|node| world.backup(*node)).collect();
    world.all_nodes().into_iter().for_each(|node| world.start(node));
    world.wait_for_status("the founding", seconds(10), |status| status.ready);
    let revoked = world.add_pass();
    world.add_pass();
    world.run(seconds(3));
    let stale = fleet.remove(0);
    world.kill(stale);
    world.insist(world.revocation(revoked));
    world.run(seconds(3));

    each(&mut world, &fleet, World::kill);
    each(&mut world, &directory, World::power_cut);
    world.expect_first_versions_again();
    directory.iter().zip(&bare).for_each(|(node, folder)| world.restore_folder(*node, folder));
    world.run(seconds(20));
    world.start(stale);
    world.run(seconds(20));
    assert_eq!(world.status().awaited, fleet);
    each(&mut world, &fleet, World::start);
    world.heal();
    assert!(!world.status().pass_epochs.contains(&revoked));
}

/// Leaves `stale` with an old log and `away` with an old map, cut off from the two newcomers, and has them told that `third` is lost.
fn assert_stale_pair_elects_nobody(retires_third: bool) {
    let mut world = World::new(1, Layout::default());
    let [third, stale, away] = world.nodes(NodeRole::Directory)[..] else { panic!("there are three") };
    let (backup, fleet) = (world.backup(stale), fleet(&world));
    world.power_cut(away);
    let new = [(); 2].map(|()| world.join(NodeRole::Directory));
    world.wait_for_status("the new signers", seconds(60), |status| status.signers.len() == 5);
    if retires_third {
        world.retire(third);
        world.wait_for("its exit", seconds(60), |world| !world.is_running(third));
        // Nobody can bring them the newer map.
        world.partition(&[stale, away], &fleet);
    }
    world.destroy(third);
    world.partition(&[stale, away], &new);
    world.restore_folder(stale, &backup);
    world.start(away);
    world.run(seconds(10));
    world.order(Request::DeclareLost(vec![third]));
    let leads = |world: &mut World| {
        [stale, away].iter().any(|node| world.report(*node).metrics.contains(&("directory_leader".into(), 1)))
    };
    assert!(!world.run_until(seconds(30), leads), "the directory's log has forked");
}

#[test]
fn directory_nodes_that_missed_a_retirement_do_not_take_the_retired_node_for_lost() {
    assert_stale_pair_elects_nobody(true);
}

#[test]
fn directory_nodes_whose_logs_lack_new_signers_do_not_go_on_without_a_lost_node() {
    assert_stale_pair_elects_nobody(false);
}

#[test]
fn a_member_that_was_killed_or_cut_off_counts_only_once_it_has_caught_up() {
    for is_killed in [true, false] {
        let (mut world, mut members) = swarm_of_five(1);
        let mailbox = world.mailbox_in(SHARD);
        world.run(seconds(2));
        let leader = world.leader(SHARD).unwrap();
        members.sort_by_key(|member| *member == leader);
        let (behind, others) = (members[0], &members[1..]);
        if is_killed {
            world.kill(behind)
        } else {
            world.partition(&[behind], others)
        }
        for _ in 0..150 {
            let items = [(); 4].map(|()| world.item(7_000));
            assert_eq!(world.send(leader, &mailbox, &items), Sent::Saved);
        }
        world.run(seconds(5));
        world.delay(leader, behind, Duration::from_millis(300));
        world.slow_disk(behind, Duration::from_millis(300));
        others.iter().for_each(|other| world.reset_connection(behind, *other));
        world.rejoin(&[behind], others);
        world.start(behind);
        let end = world.copy(leader, SHARD).unwrap().synced;
        world.wait_for("a word from the leader", seconds(30), |world| {
            world.copy(behind, SHARD).is_some_and(|copy| copy.synced > 30)
        });
        let status = roll_call(&mut world);
        let copy = world.copy(behind, SHARD).unwrap();
        assert!(copy.synced < end, "it has caught up too soon: {copy:?}");
        assert_eq!(
            (copy.health, world.report(behind).ready),
            (CopyHealth::CatchingUp, false),
            "killed {is_killed}"
        );
        assert!(status.why_not_ready(&[behind]).is_some() && status.why_not_stop(&others[..2]).is_some());
        world.heal();
        assert_eq!(roll_call(&mut world).why_not_stop(&others[..2]), None);
    }
}

#[test]
fn a_member_that_was_paused_on_connections_that_survive_counts_only_once_it_has_caught_up() {
    for is_paused in [true, false] {
        let (mut world, mut members) = swarm_of_five(1);
        let mailbox = world.mailbox_in(SHARD);
        world.run(seconds(2));
        let leader = world.leader(SHARD).unwrap();
        members.sort_by_key(|member| *member == leader);
        let (behind, others) = (members[0], &members[1..]);
        if is_paused {
            world.set_paused(behind, true)
        } else {
            world.partition(&[behind], others)
        }
        for _ in 0..150 {
            let items = [(); 4].map(|()| world.item(7_000));
            assert_eq!(world.send(leader, &mailbox, &items), Sent::Saved);
        }
        world.run(seconds(3));
        world.delay(leader, behind, Duration::from_millis(300));
        world.slow_disk(behind, Duration::from_millis(300));
        world.rejoin(&[behind], others);
        world.set_paused(behind, false);
        let end = world.copy(leader, SHARD).unwrap().synced;
        world.run(Duration::from_millis(5));
        world.wait_for("it to catch up", seconds(60), |world| {
            let copy = world.copy(behind, SHARD).unwrap();
            assert!(
                copy.health != CopyHealth::Current || copy.last_usable.is_some_and(|(_, last)| last >= end),
                "paused {is_paused}: {copy:?}"
            );
            copy.health == CopyHealth::Current
        });
        world.heal();
    }
}

#[test]
fn nodes_whose_new_onion_keys_are_not_published_are_not_said_to_serve() {
    for role in [NodeRole::Relay, NodeRole::Storage] {
        let mut world = World::unstarted(1, Layout { relays: 7, ..Layout::default() });
        let (directory, mut nodes) = (world.nodes(NodeRole::Directory), world.nodes(role));
        let off = world.nodes(NodeRole::Relay)[6];
        nodes.retain(|node| *node != off);
        world.all_nodes().into_iter().for_each(|node| world.start(node));
        world.wait_for_status("the founding", seconds(10), |status| status.ready);
        world.run(seconds(3));
        each(&mut world, &[&directory[..], &nodes, &[off]].concat(), World::kill);
        each(&mut world, &nodes, World::lose_keys_folder);
        each(&mut world, &[&directory[..], &nodes].concat(), World::start);
        world.run(seconds(20));
        let status = roll_call(&mut world);
        assert!(!status.serving && nodes.iter().all(|node| !world.report(*node).ready));
        match role {
            NodeRole::Relay => assert!(status.relay_shortage(&[]).unwrap().stops_mail),
            _ => assert!(status.shards.iter().all(|shard| shard.outlook == Outlook::Refusing)),
        }
        world.heal();
    }
}

#[test]
fn a_directory_that_has_moved_comes_back_from_its_keys() {
    let mut world = World::new(1, Layout::default());
    let old = world.nodes(NodeRole::Directory);
    let new = [(); 3].map(|()| world.join(NodeRole::Directory));
    world.wait_for_status("the new signers", seconds(60), |status| status.signers.len() == 6);
    world.insist(Request::Retire(old.clone()));
    world.wait_for("their exit", seconds(60), |world| old.iter().all(|node| !world.is_running(*node)));
    world.run(seconds(3));
    for fault in [World::power_cut, World::wipe, World::lose_keys_folder, World::start] {
        each(&mut world, &new, fault);
    }
    let has_map = |world: &World, node| !world.report(node).metrics.contains(&("map_version".to_owned(), 0));
    world.wait_for("the map", seconds(60), |world| new.iter().all(|node| has_map(world, *node)));
}

#[test]
fn a_member_whose_idle_disk_has_just_hung_is_not_counted_on() {
    let (mut world, members) = swarm_of_five(1);
    world.run(seconds(10));
    assert_eq!(roll_call(&mut world).why_not_stop(&members[..2]), None);
    world.hold_jobs(members[4], true);
    let status = roll_call(&mut world);
    assert!(status.why_not_stop(&members[..2]).is_some() && status.why_not_ready(&members[4..]).is_some());
    assert_eq!(status.why_not_stop(&members[3..]), None);
}

#[test]
fn relays_that_reach_no_next_hop_carry_no_mail_and_one_such_guard_stops_none() {
    let mut world = World::new(1, Layout { relays: 9, ..Layout::default() });
    let (relays, members) = (world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage));
    let (middles, guards): (Vec<_>, Vec<_>) =
        relays.iter().partition(|relay| world.network().roster.duty(**relay) == Some(Duty::Middle));
    let cases = [
        (&middles[..], &members[..], &middles[..], true),
        (&guards, &middles, &guards, true),
        (&guards[..1], &middles, &guards[..1], false),
        (&members[..1], &middles, &members[..1], false),
    ];
    for (these, those, blamed, stops_mail) in cases {
        world.partition(these, those);
        // As TCP's keep-alive would.
        these.iter().for_each(|this| those.iter().for_each(|that| world.reset_connection(*this, *that)));
        world.run(seconds(40));
        let status = roll_call(&mut world);
        let named: Vec<_> =
            status.nodes.iter().filter(|node| node.undiallable).map(|node| node.node).collect();
        assert_eq!((&named[..], status.serving), (blamed, !stops_mail));
        world.rejoin(these, those);
        world.run(seconds(30));
        assert!(roll_call(&mut world).nodes.iter().all(|node| !node.undiallable));
    }
}
