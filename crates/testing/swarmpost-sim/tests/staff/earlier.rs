//! Mail keeps its name if it was saved before a sign-out or a revocation, and only then, however late it is fetched.

use swarmpost_client::social::Doubt;

use super::*;

const DAY_MS: i64 = 86_400_000;

/// Amina writes to Zoe, and to a group that nobody puts her out of until Zoe is back.
struct Scene {
    org: Org,
    amina: Worker,
    zoe: Worker,
    friends: PublicKey,
    /// A copy of Amina's device, with backdated mail in its outbox.
    thief: Worker,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let (mut org, [amina, zoe]) = Org::of(seed, 2);
        let friends = claims::found(&mut org, zoe, "friends", amina);
        org.settle(&[amina]);
        let thief = org.seize(amina);
        let mut scene = Self { org, amina, zoe, friends, thief };
        scene.set_clock(thief, -DAY_MS);
        scene.queue(thief, "after");
        scene
    }

    fn set_clock(&mut self, worker: Worker, error_ms: i64) {
        let wrong = WallTime(clock(&self.org.world).0.saturating_add_signed(error_ms));
        self.org.world.set_device_clock(worker, wrong);
    }

    fn queue(&mut self, from: Worker, text: &str) {
        for to in [self.org.world.address(self.zoe).0, self.friends] {
            let message = Message { urgent: true, ..Message::text(text) };
            self.org.world.command(from, |tx| tx.post(&to, message, None)).unwrap();
        }
    }

    fn send(&mut self, text: &str) {
        self.queue(self.amina, text);
        self.org.try_sync(self.amina);
    }

    /// Amina's device is lost, and a new one signs it out.
    fn sign_out(&mut self, clock_error_ms: i64) {
        let restored = self.org.restore(self.amina);
        self.set_clock(restored, clock_error_ms);
        self.org.world.command(restored, |tx| tx.sign_out_others(tx.identity().account())).unwrap();
        self.org.try_sync(restored);
    }

    #[track_caller]
    fn expect(&self, reader: Worker, text: &str, doubt: Option<Doubt>) {
        for conversation in [self.org.world.address(self.amina).0, self.friends] {
            let line = self.org.line(reader, conversation, text).unwrap();
            let is_sound = doubt.is_none();
            assert_eq!(
                (line.doubt, line.from_name.as_deref()),
                (doubt, is_sound.then_some("Amina")),
                "{text}"
            );
            let urgent = self.org.world.look(reader, |tx| tx.unread_urgent(&conversation));
            assert_eq!([line.urgent, urgent.contains(&line.row)], [is_sound; 2], "{text}");
            assert!(!(is_sound && line.request), "{text}");
        }
    }

    /// The thief sends, and then Zoe returns: on her own device, and on a new one.
    #[track_caller]
    fn check(&mut self, doubt: Doubt) {
        self.org.try_sync(self.thief);
        self.org.settle(&[self.zoe]);
        for reader in [self.zoe, self.org.restore(self.zoe)] {
            self.expect(reader, "before", None);
            self.expect(reader, "after", Some(doubt));
        }
    }
}

#[test]
fn a_revocation_parts_mail_where_it_was_saved_whatever_the_devices_clocks_say() {
    for (seed, error_ms) in [(30, 0), (31, DAY_MS), (32, -DAY_MS)] {
        let mut scene = Scene::new(seed);
        scene.set_clock(scene.org.registrar, error_ms);
        scene.set_clock(scene.zoe, error_ms);
        // So that some is shown ahead of a backlog, and some comes in slices.
        (0..150).for_each(|number| scene.queue(scene.amina, &number.to_string()));
        scene.send("before");
        scene.org.order(|tx| tx.revoke_staff("0"));
        scene.check(Doubt::Revoked);
        (0..150).step_by(7).for_each(|number| scene.expect(scene.zoe, &number.to_string(), None));
    }
}

#[test]
fn a_sign_out_parts_a_lost_devices_mail_likewise() {
    for (seed, error_ms) in [(33, 0), (34, DAY_MS), (35, -DAY_MS)] {
        let mut scene = Scene::new(seed);
        scene.set_clock(scene.zoe, -error_ms);
        scene.send("before");
        scene.sign_out(error_ms);
        scene.check(Doubt::SignedOut);
    }
}

#[test]
fn mail_that_was_fetched_before_a_successor_came_keeps_its_name() {
    let mut scene = Scene::new(36);
    scene.send("before");
    scene.org.settle(&[scene.zoe]);
    scene.org.order(|tx| tx.replace_staff("0"));
    scene.check(Doubt::Revoked);
}

#[test]
fn a_second_sign_out_or_a_successor_gives_no_name_to_what_followed_the_first() {
    let mut scene = Scene::new(37);
    scene.send("before");
    scene.sign_out(0);
    scene.org.try_sync(scene.thief);
    scene.sign_out(0);
    scene.check(Doubt::SignedOut);

    let mut scene = Scene::new(38);
    scene.send("before");
    scene.org.order(|tx| tx.revoke_staff("0"));
    scene.org.try_sync(scene.thief);
    scene.org.order(|tx| tx.replace_staff("0"));
    scene.check(Doubt::Revoked);
}

#[test]
fn a_thiefs_mail_gets_no_name_when_its_owner_is_reinstated() {
    let mut scene = Scene::new(39);
    scene.send("before");
    scene.org.order(|tx| tx.revoke_staff("0"));
    scene.org.try_sync(scene.thief);
    scene.sign_out(0);
    scene.org.order(|tx| tx.reinstate_staff("0"));
    scene.check(Doubt::SignedOut);
}

#[test]
fn a_ruling_that_is_put_back_after_a_restore_keeps_its_date() {
    for (seed, is_replaced) in [(40, false), (41, true)] {
        let mut scene = Scene::new(seed);
        scene.send("before");
        scene.org.world.run(Duration::from_secs(5));
        let backups = scene.org.world.back_up_swarms();
        scene.org.order(|tx| if is_replaced { tx.replace_staff("0") } else { tx.revoke_staff("0") });
        scene.org.world.restore_swarms(&backups);
        scene.org.world.run(Duration::from_secs(60));
        scene.check(Doubt::Revoked);
    }
}

#[test]
fn a_swarm_whose_clocks_are_wrong_dates_by_the_fleets() {
    for (seed, error_ms) in [(42, DAY_MS), (43, -DAY_MS), (44, 30 * DAY_MS), (45, -30 * DAY_MS)] {
        let mut scene = Scene::new(seed);
        let nodes = scene.org.world.network().map.swarms.values().next().unwrap().clone();
        nodes.into_iter().for_each(|node| scene.org.world.set_clock_error(node, error_ms));
        scene.org.world.run(Duration::from_secs(10));
        scene.send("before");
        scene.org.order(|tx| tx.revoke_staff("0"));
        scene.check(Doubt::Revoked);
    }
}

#[test]
fn earlier_mail_is_not_called_later_while_its_senders_lock_is_being_read() {
    for (seed, doubt) in [(45, Doubt::Revoked), (46, Doubt::SignedOut)] {
        let mut scene = Scene::new(seed);
        scene.send("before");
        scene.org.settle(&[scene.zoe]);
        match doubt {
            Doubt::Revoked => scene.org.order(|tx| tx.revoke_staff("0")),
            _ => scene.sign_out(0),
        }
        scene.org.try_sync(scene.thief);
        scene.org.settle(&[]);
        let (zoe, her) = (scene.zoe, scene.org.world.address(scene.amina).0);
        scene.org.world.set_online(zoe, true);
        scene.org.world.with_engine(zoe, |engine, now| engine.fetch(now.moment));
        for _ in 0..2000 {
            scene.org.world.run(Duration::from_millis(5));
            assert_ne!(scene.org.line(zoe, her, "before").unwrap().doubt, Some(doubt));
        }
        scene.expect(zoe, "before", None);
        scene.expect(zoe, "after", Some(doubt));
    }
}

#[test]
fn a_thiefs_timer_that_comes_before_the_news_of_it_is_undone() {
    for (seed, is_revoked) in [(47, true), (48, false)] {
        let mut scene = Scene::new(seed);
        let (amina, zoe) = (scene.amina, scene.zoe);
        let [her, own] = [amina, zoe].map(|one| scene.org.world.address(one).0);
        scene.org.world.command(amina, |tx| tx.set_timer(&own, 90_000)).unwrap();
        scene.send("before");
        let thief = scene.org.seize(amina);
        scene.set_clock(thief, 0);
        scene.org.world.set_online(thief, false);
        if is_revoked {
            scene.org.order(|tx| tx.revoke_staff("0"));
        } else {
            // Her word of it has yet to leave.
            scene.org.world.command(amina, |tx| tx.sign_out_others(None)).unwrap();
            scene.org.world.set_online(amina, true);
            scene
                .org
                .world
                .wait_for("the lock", PATIENCE, |world| !world.look(amina, |tx| tx.is_lock_open()));
            scene.org.world.set_online(amina, false);
        }
        for seconds in [600, 300] {
            scene.org.world.command(thief, |tx| tx.set_timer(&own, seconds)).unwrap();
            scene.queue(thief, "after");
        }
        scene.org.try_sync(thief);
        // She answers as soon as she has those.
        scene.org.world.set_online(zoe, true);
        scene.org.world.with_engine(zoe, |engine, now| engine.fetch(now.moment));
        scene.org.world.wait_for("the thief's mail", PATIENCE, |world| {
            world.look(zoe, |tx| tx.history(&her, None, 9)).len() == 3
        });
        scene.org.write(zoe, her, "honest");
        scene.org.try_sync(amina);
        scene.org.settle(&[]);
        scene.org.try_sync(zoe);
        let timer = scene.org.world.look(zoe, |tx| tx.timer(&her));
        let honest = scene.org.line(zoe, her, "honest").unwrap().disappears_after;
        assert_eq!([timer, honest], [Some(90_000); 2], "revoked: {is_revoked}");
    }
}

#[test]
fn a_thiefs_timer_erases_no_answer_though_no_word_of_the_sign_out_comes() {
    let (mut org, [amina]) = Org::of(49, 2);
    let (thief, stranger) = (org.seize(amina), device(&mut org.world));
    let [her, own] = [amina, stranger].map(|one| org.world.address(one).0);
    org.world.set_online(thief, false);
    assert!(org.sign_out(amina, false));
    org.world.command(thief, |tx| tx.set_timer(&own, 1)).unwrap();
    org.write(thief, own, "forged");
    org.try_sync(stranger);
    assert_eq!(org.world.look(stranger, |tx| tx.timer(&her)), Some(1));

    org.world.command(stranger, |tx| tx.post(&her, Message::text("honest"), None)).unwrap();
    org.try_sync(stranger);
    org.world.run(Duration::from_mins(1));
    org.try_sync(amina);
    for (device, key) in [(stranger, her), (amina, own)] {
        assert_eq!(org.line(device, key, "honest").map(|it| it.disappears_after), Some(None));
    }
}

#[test]
fn lost_mail_that_is_handed_over_after_a_revocation_keeps_its_name() {
    use swarmpost_directory::admin::Request::{AcceptLoss, DeclareLost};
    let (mut org, [amina, zoe]) = Org::of(38, 2);
    let [from, to] = [amina, zoe].map(|worker| org.world.address(worker));
    org.write(amina, to.0, "before");
    org.order(|tx| tx.revoke_staff("0"));
    org.write(amina, to.0, "after");
    let world = &mut org.world;
    let shard = world.network().map.shard_of(&to.mailbox());
    let members = world.network().map.members(shard).to_vec();
    world.kill(members[0]);
    members[1..].iter().for_each(|&node| world.destroy(node));
    members.iter().for_each(|_| _ = world.join(swarmpost_map::NodeRole::Storage));
    world.insist(DeclareLost(members.clone()));
    let stranded = world.await_stranded(shard);
    world.give_up(&stranded, &[]);
    world.insist(AcceptLoss(stranded));
    world.run(Duration::from_secs(30));
    world.start(members[0]);
    world.run(Duration::from_secs(60));
    org.try_sync(zoe);
    let doubts = ["before", "after"].map(|text| org.line(zoe, from.0, text).unwrap().doubt);
    assert_eq!(doubts, [None, Some(Doubt::Revoked)]);
}

#[test]
fn lost_mail_that_is_stored_again_after_a_revocation_is_not_called_a_thiefs_and_gets_no_name() {
    let (mut org, [amina, zoe]) = Org::of(39, 2);
    let [from, to] = [amina, zoe].map(|worker| org.world.address(worker));
    org.write(amina, to.0, "before");
    org.order(|tx| tx.revoke_staff("0"));
    // A letter tells its time to the second.
    org.world.run(Duration::from_secs(2));
    org.write(amina, to.0, "after");
    org.world.burn_swarm(org.world.network().map.shard_of(&to.mailbox()));
    org.world.run(Duration::from_secs(30));
    [amina, amina, zoe].into_iter().for_each(|worker| org.try_sync(worker));
    let lines = ["before", "after"].map(|text| org.line(zoe, from.0, text).unwrap());
    assert_eq!(
        lines.map(|it| (it.doubt, it.from_name)),
        [(Some(Doubt::Unchecked), None), (Some(Doubt::Revoked), None)]
    );
}

#[test]
fn a_second_revocation_by_a_slow_clock_does_not_date_from_the_first() {
    let mut scene = Scene::new(29);
    scene.org.order(|tx| tx.revoke_staff("0"));
    scene.org.order(|tx| tx.reinstate_staff("0"));
    scene.org.world.run(Duration::from_mins(1));
    scene.send("before");
    scene.set_clock(scene.org.registrar, -DAY_MS);
    scene.org.order(|tx| tx.revoke_staff("0"));
    scene.check(Doubt::Revoked);
}

#[test]
fn a_reader_who_misses_a_reinstatement_goes_by_the_second_revocation() {
    let mut scene = Scene::new(28);
    scene.org.order(|tx| tx.revoke_staff("0"));
    let [from, to] = [scene.amina, scene.zoe].map(|worker| scene.org.world.address(worker).0);
    scene.org.write(scene.amina, to, "a mistake");
    for doubt in [Some(Doubt::Revoked), None] {
        scene.org.try_sync(scene.zoe);
        assert_eq!(scene.org.line(scene.zoe, from, "a mistake").unwrap().doubt, doubt);
        scene.org.order(|tx| tx.reinstate_staff("0"));
        scene.org.order(|tx| tx.revoke_staff("0"));
    }
}
