//! No loss of swarms lets a device back in that was shut out, though nobody who knows its lock connects.

use rand::RngExt;
use swarmpost_base::{MailboxId, NodeId, ShardId};
use swarmpost_client::social::Doubt;
use swarmpost_directory::admin::{Request as Order, Response};
use swarmpost_map::NodeRole;
use swarmpost_staff::Registry;
use swarmpost_wire::link::Obstacle;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::record::Known;

use super::*;

impl Org {
    fn shard_of(&self, worker: Worker) -> ShardId {
        self.world.network().map.shard_of(&self.world.address(worker).mailbox())
    }

    /// The requests with which an operator's folder would give back what its status sees now.
    pub fn collect_deposits(&mut self) -> Vec<Order> {
        self.world.run(Duration::from_secs(5));
        let shards = (0..self.world.network().map.shards.len() as u32).map(ShardId);
        let none = swarmpost_wire::deposits::Deposits::default().digest();
        let asked = Order::Deposits { seen: shards.map(|shard| (shard, none)).collect(), after: None };
        let Ok(Response::Deposits { news, is_cut: false }) = self.world.admin(asked) else { panic!() };
        news.into_iter().map(|(shard, all)| Order::Deposit(shard, Vec::from_iter(all.0))).collect()
    }

    pub fn give_back(&mut self, deposits: &[Order]) {
        deposits.iter().for_each(|order| self.world.insist(order.clone()));
        self.world.run(Duration::from_secs(1));
    }

    /// Fills most disks of a person's swarm, just as its leader takes a message that they have no room for.
    fn jam(&mut self, person: Worker) {
        let shard = self.shard_of(person);
        let leader = self.world.leader(shard).unwrap();
        let mut others = self.world.network().map.members(shard).to_vec();
        others.retain(|node| *node != leader);
        others[..3].iter().for_each(|node| self.world.set_free_space(*node, Some(0)));
        let mut strangers = (0..).map(|byte| MailboxId(PublicKey([byte; 32])));
        let mailbox = strangers.find(|one| self.world.network().map.shard_of(one) == shard).unwrap();
        let op = Op::Send(vec![self.world.item(3000), self.world.item(3000)]);
        let exchange = self.world.ask(leader, Request { mailbox, op }, None);
        self.world.finish(exchange);
    }

    fn replace_directory(&mut self) {
        for old in self.world.nodes(NodeRole::Directory) {
            let (new, world) = (self.world.join(NodeRole::Directory), &mut self.world);
            world.wait_for("a seat", PATIENCE, |world| world.network().signing_nodes().any(|it| it == new));
            world.retire(old);
            world.wait_for("it to leave", PATIENCE, |world| !world.nodes(NodeRole::Directory).contains(&old));
        }
    }

    /// Whether any member serves the address's own key at this moment.
    fn is_open_now(&mut self, person: Worker) -> bool {
        let key = self.world.look(person, |tx| tx.keys()).signing_key().clone();
        self.world.network().map.members(self.shard_of(person)).to_vec().into_iter().any(|member| {
            let op = Op::Fetch(Fetch { limit: Some(0), ..Fetch::default() });
            let exchange =
                self.world.ask(member, Request { mailbox: MailboxId(key.public()), op }, Some(&key));
            matches!(self.world.finish(exchange).pop(), Some(Reply::Page(_)))
        })
    }

    /// Empties the disks of `nodes`, and accepts the loss while those that are `away` stand still.
    fn lose(&mut self, nodes: &[NodeId], away: &[NodeId]) {
        let map = &self.world.network().map;
        let shards = (0..map.shards.len() as u32).map(ShardId);
        let shards = Vec::from_iter(shards.filter(|shard| nodes.contains(&map.members(*shard)[0])));
        nodes.iter().for_each(|node| self.world.wipe(*node));
        nodes.iter().for_each(|node| self.world.start(*node));
        away.iter().for_each(|node| self.world.set_paused(*node, true));
        self.world.give_up(&shards, &[]);
        self.world.insist(Order::AcceptLoss(shards));
        self.world.run(Duration::from_secs(30));
    }
}

fn swarm_of(org: &Org, worker: Worker) -> Vec<NodeId> {
    org.world.network().map.members(org.shard_of(worker)).to_vec()
}

/// The second knows that the first has signed devices out once.
fn pair_in_two_swarms() -> (Org, [Worker; 2]) {
    let (mut org, [amina, others @ ..]) = Org::of::<6>(79, 2);
    let zoe =
        others.into_iter().find(|one| !swarm_of(&org, *one).contains(&swarm_of(&org, amina)[0])).unwrap();
    assert!(org.sign_out(amina, true));
    org.settle(&[zoe]);
    (org, [amina, zoe])
}

#[test]
fn mail_that_leaves_around_its_own_devices_sign_out_is_at_no_moment_called_a_thiefs() {
    let (mut org, [amina, zoe]) = pair_in_two_swarms();
    let [from, to] = [amina, zoe].map(|worker| org.world.address(worker).0);
    org.world.set_receive(zoe, Receive::Push);
    [amina, zoe].into_iter().for_each(|worker| org.world.set_online(worker, true));
    org.world.run(Duration::from_secs(10));
    for step in 0..1000 {
        org.world.set_device_clock(amina, clock(&org.world));
        match step {
            // A hiccup, so that the sign-out could overtake a head.
            400 | 425 => swarm_of(&org, zoe).iter().for_each(|node| org.world.set_paused(*node, step == 400)),
            403 => org.world.command(amina, |tx| tx.sign_out_others(tx.identity().account())).unwrap(),
            0 | 350 | 401 | 404 => {
                _ = org.world.command(amina, |tx| tx.post(&to, Message::text("report"), None)).unwrap()
            }
            _ => {}
        }
        org.world.run(Duration::from_millis(10));
        let doubts =
            |tx: &Tx| tx.history(&from, None, 20)?.into_iter().map(|it| Ok(tx.line(it)?.doubt)).collect();
        let doubts: Vec<_> = org.world.look(zoe, doubts);
        assert!(!doubts.contains(&Some(Doubt::SignedOut)), "at step {step}");
    }
    assert_eq!(org.world.look(zoe, |tx| tx.rows_of(&from)).len(), 4);
}

#[test]
fn mail_that_leaves_while_its_devices_sign_out_cannot_is_not_called_a_thiefs() {
    let (mut org, [amina, zoe]) = pair_in_two_swarms();
    let [from, to] = [amina, zoe].map(|worker| org.world.address(worker).0);
    let home = swarm_of(&org, amina);
    home.iter().for_each(|node| org.world.kill(*node));
    org.world.command(amina, |tx| tx.sign_out_others(tx.identity().account())).unwrap();
    let row = org.world.command(amina, |tx| tx.post(&to, Message::text("help"), None)).unwrap();
    org.world.set_online(amina, true);
    let is_saved = |world: &mut World| world.look(amina, |tx| tx.outcome(row)) == State::Saved;
    org.world.wait_for("mail to leave regardless", Duration::from_secs(20), is_saved);
    org.world.set_online(amina, false);
    org.world.run(Duration::from_secs(30));
    home.iter().for_each(|node| org.world.start(*node));
    org.world.settle();
    org.try_sync(zoe);
    assert_eq!(org.line(zoe, from, "help").unwrap().doubt, None, "N1832");
    [amina, zoe].into_iter().for_each(|worker| org.try_sync(worker));
    assert_eq!(org.line(zoe, from, "help").unwrap().doubt, None);
}

#[test]
fn a_head_that_a_relay_delivers_after_the_sign_out_is_not_called_a_thiefs() {
    [false, true].into_iter().for_each(deliver_after_sign_out);
}

fn deliver_after_sign_out(is_lock_read_first: bool) {
    let (mut org, [amina, zoe]) = pair_in_two_swarms();
    let thief = org.seize(amina);
    org.world.set_online(thief, false);
    let [from, to] = [amina, zoe].map(|worker| org.world.address(worker));
    let seal = |tx: &Tx| {
        tx.post(&to.0, Message::text("help"), None)?;
        let (outgoing, mailbox) = (tx.outgoing(), to.mailbox());
        let parcel = outgoing.head_parcel(&mailbox, outgoing.ready_heads(&mailbox, 1)?[0])?;
        outgoing.open_attempt(parcel.as_slice())?;
        outgoing.request(&mailbox, parcel.as_slice(), false)
    };
    let (late, _) = org.world.command(amina, seal).unwrap();
    let slow = swarm_of(&org, zoe);
    slow.iter().for_each(|node| org.world.kill(*node));
    org.world.command(amina, |tx| tx.sign_out_others(tx.identity().account())).unwrap();
    org.world.set_online(amina, true);
    org.world.run(Duration::from_secs(20));
    org.world.set_online(amina, false);
    slow.iter().for_each(|node| org.world.start(*node));
    org.world.run(Duration::from_secs(30));
    // Word of the move overtakes the claim.
    let hear_of_move = |org: &mut Org| {
        let hear = |tx: &Tx| swarmpost_client::social::testing::hear_notice(tx, from, &[2, 6, 2, 0]);
        org.world.command(zoe, hear).unwrap();
        org.settle(&[zoe]);
    };
    is_lock_read_first.then(|| hear_of_move(&mut org));
    let leader = org.world.leader(org.shard_of(zoe)).unwrap();
    let exchange = org.world.ask(leader, late, None);
    org.world.finish(exchange);
    org.write(thief, to.0, "forged");
    org.try_sync(zoe);
    (!is_lock_read_first).then(|| hear_of_move(&mut org));
    assert_eq!(org.line(zoe, from.0, "help").unwrap().doubt, None, "N1832");
    assert_eq!(org.line(zoe, from.0, "forged").unwrap().doubt, Some(Doubt::SignedOut));
}

#[test]
fn the_loss_of_every_swarm_undoes_no_sign_out_or_revocation_however_often() {
    for swarms in [1, 2] {
        let (mut org, [leaver, owner]) = Org::of(70, swarms);
        let thief = org.seize(owner);
        assert!(org.sign_out(owner, true));
        org.order(|tx| tx.revoke_staff("0"));
        for _ in 0..2 {
            let map = &org.world.network().map;
            let all = (0..map.shards.len() as u32).flat_map(|shard| map.members(ShardId(shard)).to_vec());
            org.lose(&Vec::from_iter(std::collections::BTreeSet::from_iter(all)), &[]);
            assert!(!org.can_fetch(thief) && !org.can_fetch(leaver) && org.can_fetch(owner));
        }
        assert!(!org.swarm_lets(thief, Op::Drop { through: 0, cursor: Default::default() }));
        let by_phrase = org.restore(owner);
        assert!(org.can_fetch(by_phrase) && !org.can_fetch(thief));
    }
}

#[test]
fn while_its_mirror_is_out_of_reach_a_lost_mailbox_takes_mail_and_opens_to_nobody() {
    let (mut org, [owner, colleague]) = Org::of(71, 2);
    let (thief, mailbox) = (org.seize(owner), org.world.address(owner).mailbox());
    assert!(org.sign_out(owner, false));
    let burnt = org.world.network().map.members(org.shard_of(owner)).to_vec();
    let away =
        Vec::from_iter(org.world.nodes(NodeRole::Storage).into_iter().filter(|node| !burnt.contains(node)));
    org.lose(&burnt, &away);

    let key = org.world.look(thief, |tx| tx.keys()).signing_key().clone();
    let send = Op::Send(vec![org.world.item(100)]);
    let mut ask = |op| {
        let leader = org.world.leader(org.shard_of(owner)).unwrap();
        let exchange = org.world.ask(leader, Request { mailbox, op }, Some(&key));
        org.world.finish(exchange).pop().unwrap()
    };
    assert_eq!(ask(send), Reply::Sent { saved: 1, rest: None });
    for op in [
        Op::Fetch(Fetch::default()),
        Op::Drop { through: 0, cursor: Default::default() },
        Op::Lock(Lock::pinned(&key, key.public()).into()),
        Op::GetRecord(Known::default()),
    ] {
        assert_eq!(ask(op), Reply::Declined(Refusal::AwaitsLocks));
    }
    away.iter().for_each(|node| org.world.set_paused(*node, false));
    assert!(!org.can_fetch(thief) && org.can_fetch(owner) && org.can_fetch(colleague));
}

#[test]
fn with_one_swarm_a_first_sign_out_is_not_done_until_the_directory_has_it() {
    let (mut org, [_]) = Org::of(72, 1);
    let (owner, directory) = (device(&mut org.world), org.world.nodes(NodeRole::Directory));
    org.try_sync(owner);
    let thief = org.seize(owner);
    directory.iter().for_each(|node| org.world.kill(*node));
    org.world.command(owner, |tx| tx.sign_out_others(None)).unwrap();
    org.world.set_online(owner, true);
    org.world.run(Duration::from_secs(20));
    assert!(!org.can_fetch(thief) && org.world.look(owner, |tx| tx.is_lock_open()));
    directory.iter().for_each(|node| org.world.start(*node));
    org.world.wait_for("the sign-out", PATIENCE, |world| !world.look(owner, |tx| tx.is_lock_open()));
}

#[test]
fn a_sign_out_outlives_its_swarm_though_the_mirror_had_no_room_for_it() {
    let (mut org, [_]) = Org::of(73, 2);
    let owner = device(&mut org.world);
    org.try_sync(owner);
    let (thief, burnt) = (org.seize(owner), org.world.network().map.members(org.shard_of(owner)).to_vec());
    let full =
        Vec::from_iter(org.world.nodes(NodeRole::Storage).into_iter().filter(|node| !burnt.contains(node)));
    full.iter().for_each(|node| org.world.set_free_space(*node, Some(40 << 10)));
    org.world.run(Duration::from_secs(20));
    assert!(org.sign_out(owner, false));
    org.lose(&burnt, &[]);
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn a_sign_out_outlives_its_swarm_and_a_directory_disk_however_late_its_last_keeper_is() {
    let (mut org, [owner]) = Org::of(75, 1);
    let (thief, directory) = (org.seize(owner), org.world.nodes(NodeRole::Directory));
    let [absent, emptied, late] = directory[..] else { panic!() };
    let lose_slips_of =
        |node| move |_, to, frame: &PeerFrame| to != node || !matches!(frame, PeerFrame::Deposits(_));
    org.world.filter_frames(lose_slips_of(absent));
    assert!(org.sign_out(owner, false));
    let storage = org.world.nodes(NodeRole::Storage);
    storage.iter().for_each(|node| org.world.kill(*node));
    org.world.filter_frames(lose_slips_of(late));
    org.world.wipe(emptied);
    org.world.start(emptied);
    org.lose(&storage, &[]);

    org.world.set_online(owner, true);
    org.world.with_engine(owner, |engine, now| engine.fetch(now.moment));
    org.world.run(Duration::from_secs(60));
    assert_eq!(org.world.engine(owner).obstacle(), Some(&Obstacle::AwaitsLocks));
    let waiting = org.world.admin(Order::Status);
    assert!(
        matches!(waiting, Ok(Response::Status(status)) if status.awaiting_locks.contains(&org.shard_of(owner)))
    );
    assert!(!org.world.status().settled);

    org.world.set_online(owner, false);
    org.world.heal_network();
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
    org.world.settle();
}

#[test]
fn a_sign_out_outlives_its_swarm_though_its_keepers_disks_fail_when_they_are_asked() {
    let (mut org, [owner]) = Org::of(75, 1);
    let (thief, directory) = (org.seize(owner), org.world.nodes(NodeRole::Directory));
    assert!(org.sign_out(owner, false));
    org.world.filter_frames(|_, _, frame| !matches!(frame, PeerFrame::Deposits(_)));
    org.lose(&org.world.nodes(NodeRole::Storage), &[]);
    directory.iter().for_each(|node| org.world.fail_disk(*node, true));
    org.world.heal_network();
    org.world.run(Duration::from_secs(10));
    assert!(!org.is_open_now(owner), "a disk that could not be read was taken for an empty one");

    directory.iter().for_each(|node| org.world.fail_disk(*node, false));
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn deposits_in_a_bad_sector_hold_up_no_lost_shard() {
    let (mut org, [owner]) = Org::of(75, 1);
    let (thief, damaged) = (org.seize(owner), org.world.nodes(NodeRole::Directory)[0]);
    assert!(org.sign_out(owner, false));
    org.world.run(Duration::from_secs(2));
    org.world.disk(damaged).break_sector(&format!("deposits/{}", org.shard_of(owner).0), 0);
    org.lose(&org.world.nodes(NodeRole::Storage), &[]);
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn a_sign_out_outlives_its_swarm_though_every_directory_node_is_replaced_meanwhile() {
    let (mut org, [owner]) = Org::of(79, 1);
    let (thief, storage) = (org.seize(owner), org.world.nodes(NodeRole::Storage));
    assert!(org.sign_out(owner, false));
    storage.iter().for_each(|node| org.world.wipe(*node));
    org.replace_directory();
    org.lose(&storage, &[]);
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn a_shard_gives_back_deposits_that_no_request_has_had_it_open() {
    let (mut org, [owner]) = Org::of(80, 1);
    let (thief, storage) = (org.seize(owner), org.world.nodes(NodeRole::Storage));
    assert!(org.sign_out(owner, false));
    org.lose(&storage, &[]);
    let directory = org.world.nodes(NodeRole::Directory);
    directory.iter().for_each(|node| org.world.kill(*node));
    directory.iter().for_each(|node| org.world.delete_files(*node, "deposits"));
    directory.iter().for_each(|node| org.world.start(*node));
    org.world.run(Duration::from_secs(20));
    org.lose(&storage, &[]);
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn a_lost_shard_does_not_wait_for_a_directory_node_that_is_declared_lost() {
    let (mut org, [owner]) = Org::of(76, 1);
    let (thief, burnt) = (org.seize(owner), org.world.nodes(NodeRole::Directory)[0]);
    assert!(org.sign_out(owner, false));
    org.world.destroy(burnt);
    org.lose(&org.world.nodes(NodeRole::Storage), &[]);
    org.world.insist(Order::DeclareLost(vec![burnt]));
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

#[test]
fn a_shard_takes_deposits_that_come_late_though_it_has_no_lock_or_no_room() {
    let cases = [(77, false, false), (77, true, false), (77, false, true), (77, true, true)];
    // On these seeds the next leader no longer has the refused mail in memory (N4100).
    let further = [2077, 5077, 11077, 13077].map(|seed| (seed, true, true));
    for (seed, has_new_history, is_full) in cases.into_iter().chain(further) {
        let (mut org, [_]) = Org::of(seed, 1);
        let (owner, backups) = (device(&mut org.world), org.world.back_up_swarms());
        let thief = org.seize(owner);
        assert!(org.sign_out(owner, false));
        let deposits = org.collect_deposits();
        org.world.restore_swarms(&backups);
        org.world.settle();
        if is_full {
            org.jam(owner);
        }
        if has_new_history {
            org.world.start_new_history();
        }
        org.world.run(Duration::from_secs(30));
        assert!(org.can_fetch(thief));
        org.give_back(&deposits);
        assert!(!org.can_fetch(thief) && org.can_fetch(owner));

        org.world.nodes(NodeRole::Directory).into_iter().for_each(|node| org.world.kill(node));
        for node in org.world.nodes(NodeRole::Storage) {
            org.world.kill(node);
            org.world.start(node);
            org.world.run(Duration::from_secs(3));
        }
        assert!(!org.is_open_now(thief), "after restarts");
    }
}

#[test]
fn a_thief_who_is_first_to_lock_after_a_restore_is_overruled_by_whoever_saw_the_owners_lock() {
    for witness in ["owner", "contact", "folder"] {
        let (mut org, [contact]) = Org::of(81, 1);
        let owner = device(&mut org.world);
        org.write(owner, org.world.address(contact).0, "hello");
        org.write(contact, org.world.address(owner).0, "hello");
        let (backups, thief) = (org.world.back_up_swarms(), org.seize(owner));
        assert!(org.sign_out(owner, false));
        org.try_sync(contact);
        let deposits = org.collect_deposits();
        org.world.restore_swarms(&backups);
        org.world.settle();

        let key = org.world.look(thief, |tx| tx.keys()).signing_key().clone();
        let (mailbox, op) = (MailboxId(key.public()), Op::Lock(Lock::pinned(&key, key.public()).into()));
        let shard = org.shard_of(owner);
        org.world.wait_for("the thief's pin", PATIENCE, |world| {
            let request = Request { mailbox, op: op.clone() };
            let exchange = world.ask(world.leader(shard).unwrap(), request, Some(&key));
            world.finish(exchange) == [Reply::RecordPut]
        });
        org.world.run(Duration::from_secs(20));
        assert!(org.can_fetch(thief));
        match witness {
            "owner" => org.try_sync(owner),
            "contact" => org.try_sync(contact),
            _ => org.give_back(&deposits),
        }
        assert!(!org.can_fetch(thief), "by the {witness}");
        [thief, owner].into_iter().for_each(|device| org.try_sync(device));
        assert!(!org.can_fetch(thief) && org.can_fetch(owner) && org.access(owner) == Access::SignedIn);
    }
}

#[test]
fn a_reboot_forgets_no_sign_out_that_was_put_back_on_full_disks() {
    let (mut org, [_]) = Org::of(77, 1);
    let (owner, backups) = (device(&mut org.world), org.world.back_up_swarms());
    let thief = org.seize(owner);
    assert!(org.sign_out(owner, false));
    let deposits = org.collect_deposits();
    org.world.restore_swarms(&backups);
    org.world.settle();
    let storage = org.world.nodes(NodeRole::Storage);
    storage[..3].iter().for_each(|node| org.world.set_free_space(*node, Some(0)));
    org.world.run(Duration::from_secs(20));
    org.give_back(&deposits);
    assert!(!org.is_open_now(thief));
    org.world.nodes(NodeRole::Directory).into_iter().for_each(|node| org.world.kill(node));
    for has_room in [false, true] {
        for &node in storage.iter().rev() {
            has_room.then(|| org.world.set_free_space(node, None));
            org.world.reboot_cleanly(node);
            org.world.run(Duration::from_secs(20));
            assert!(!org.is_open_now(thief), "the thief reads");
        }
    }
    // By now most have rebooted, and await the directory.
    org.world.nodes(NodeRole::Directory).into_iter().for_each(|node| org.world.start(node));
    assert!(!org.can_fetch(thief) && org.can_fetch(owner));
}

/// `LOSS_SEEDS=0..500` runs more.
#[test]
fn random_runs_of_losses_let_nobody_back_in_whoever_is_out_of_reach() {
    for seed in swarmpost_sim::seeds_from("LOSS_SEEDS", 0..3) {
        let (mut org, [_]) = Org::of(1000 + seed, 1 + seed as usize % 3);
        let (mut pairs, mut told) = (Vec::new(), vec![format!("seed {seed}")]);
        for step in 0..10 {
            let (storage, directory) =
                (org.world.nodes(NodeRole::Storage), org.world.nodes(NodeRole::Directory));
            let [deaf, emptied] =
                [(); 2].map(|()| directory.get(org.world.random().random_range(0..4)).copied());
            let kind = if step == 0 { 0 } else { org.world.random().random_range(0..8) };
            told.push(format!("{kind}, with {deaf:?} deaf and {emptied:?} emptied"));
            let deafen = |world: &mut World| {
                world.filter_frames(move |from, to, frame| {
                    ![Some(from), Some(to)].contains(&deaf) || !matches!(frame, PeerFrame::Deposits(_))
                })
            };
            if kind < 3 {
                deafen(&mut org.world);
                let owner = device(&mut org.world);
                pairs.push((owner, org.seize(owner)));
                assert!(org.sign_out(owner, false));
                continue;
            }
            let (_, thief) = pairs[pairs.len() - 1];
            let own = org.world.network().map.members(org.shard_of(thief)).to_vec();
            let (burnt, away): (Vec<_>, Vec<_>) =
                storage.iter().partition(|node| kind > 4 || own.contains(node));
            burnt.iter().for_each(|node| org.world.wipe(*node));
            if kind == 7 {
                org.world.heal_network();
                org.replace_directory();
            } else {
                deafen(&mut org.world);
                emptied.into_iter().for_each(|node| org.world.wipe(node));
                emptied.into_iter().for_each(|node| org.world.start(node));
            }
            org.lose(&burnt, &away);
            // A request has the shard open that deposit, so not every loss is followed by one.
            let is_asked = org.world.random().random_bool(0.7);
            assert!(!is_asked || !org.is_open_now(thief), "{told:?}");
            org.world.end_faults();
            org.world.settle();
        }
        for (owner, thief) in pairs {
            assert!(!org.can_fetch(thief) && org.can_fetch(owner), "{told:?}");
        }
    }
}

#[test]
#[should_panic(expected = "the thief reads")]
fn open_n1804_a_restore_of_every_node_undoes_no_sign_out_though_nobody_acts() {
    let (mut org, [owner]) = Org::of(74, 2);
    let (backups, thief) = (org.world.back_up_swarms(), org.seize(owner));
    assert!(org.sign_out(owner, false));
    org.world.restore_swarms(&backups);
    assert!(!org.can_fetch(thief), "the thief reads");
}

#[test]
fn a_reader_who_has_a_revocation_before_the_lock_does_goes_on_checking_earlier_mail() {
    let is_apart = |(org, [amina, zoe]): &(Org, [Worker; 2])| {
        let book = Registry::of(org.world.engine(org.registrar).store().identity()).organisation().book;
        let people = [*zoe, org.registrar].map(|worker| org.world.address(worker).mailbox());
        let (map, list) =
            (&org.world.network().map, org.world.look(*zoe, |tx| tx.all_staff_mailbox()).unwrap());
        let home = swarm_of(org, *amina)[0];
        people.iter().chain(&[book, list]).all(|other| !map.members(map.shard_of(other)).contains(&home))
    };
    let (mut org, [amina, zoe]) = (700..).map(|seed| Org::of(seed, 4)).find(is_apart).unwrap();
    let ([from, to], home) = ([amina, zoe].map(|worker| org.world.address(worker)), swarm_of(&org, amina));
    org.write(amina, to.0, "before");
    org.try_sync(zoe);
    org.world.run(Duration::from_secs(5));

    // The registrar reaches the book, and hangs up before the lock's swarm is back.
    home.iter().for_each(|node| org.world.kill(*node));
    org.world.command(org.registrar, |tx| tx.revoke_staff("0")).unwrap();
    org.world.set_online(org.registrar, true);
    org.world.run(Duration::from_secs(20));
    org.world.set_online(org.registrar, false);
    org.world.run(Duration::from_secs(20));
    home.iter().for_each(|node| org.world.start(*node));
    org.world.settle();
    org.world.set_receive(zoe, Receive::Push);
    org.world.sync(&[zoe]);
    assert_eq!(org.line(zoe, from.0, "before").unwrap().doubt, Some(Doubt::Unchecked));

    org.try_sync(org.registrar);
    org.world.run(Duration::from_secs(30));
    assert_eq!(org.line(zoe, from.0, "before").unwrap().doubt, None);
}
