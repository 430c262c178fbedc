//! No post is sealed to a device that is shut out.

use super::cases::friends;
use super::*;

impl Org {
    /// Connects as `send` and `group` do, and asks for no mail.
    pub fn flush(&mut self, worker: Worker) {
        self.world.set_online(worker, true);
        self.world.wait_for("a flush", PATIENCE, |world| world.engine(worker).is_flushed().unwrap());
        self.world.set_online(worker, false);
    }

    pub fn post(&mut self, worker: Worker, group: PublicKey, text: &str) -> State {
        let row = self.world.command(worker, |tx| tx.post(&group, Message::text(text), None)).unwrap();
        self.flush(worker);
        self.state(worker, row)
    }

    /// Returns the device that is shut out.
    pub fn shut_out(&mut self, amina: Worker, is_revoked: bool) -> Worker {
        let thief = self.seize(amina);
        match is_revoked {
            true => self.order(|tx| tx.revoke_staff("0")),
            false => assert!(self.sign_out(amina, false)),
        }
        thief
    }

    pub fn reads(&mut self, worker: Worker, group: PublicKey, text: &str) -> bool {
        self.try_sync(worker);
        self.line(worker, group, text).is_some()
    }
}

#[test]
fn an_admin_who_only_posts_or_changes_the_group_shuts_the_device_out() {
    for (is_revoked, posts) in [(false, true), (true, true), (false, false)] {
        let (mut org, [amina, zoe, third], key) = friends(310);
        let thief = org.shut_out(amina, is_revoked);
        if !posts {
            org.world.command(zoe, |tx| tx.rename_group(&key, "pals")).unwrap();
            org.flush(zoe);
        }
        let author = if posts { zoe } else { third };
        org.world.command(author, |tx| tx.post(&key, Message::text("secret"), None)).unwrap();
        org.flush(author);
        assert!(!org.reads(thief, key, "secret"), "{is_revoked} {posts}");
        assert!(org.reads(third, key, "secret") && org.reads(zoe, key, "secret"));
    }
}

#[test]
fn an_admin_whose_own_swarm_is_down_still_posts() {
    let mut tried = 0;
    for seed in 311..317 {
        let (mut org, [amina, zoe]) = Org::of(seed, 3);
        let key = claims::found(&mut org, zoe, "friends", amina);
        org.settle(&[zoe, amina]);
        let map = org.world.network().map.clone();
        let swarm = |mailbox| map.placement(map.shard_of(&mailbox)).swarm;
        let own = swarm(org.world.address(zoe).mailbox());
        if own == swarm(org.world.look(zoe, |tx| swarmpost_client::social::testing::group_mailbox(tx, &key)))
        {
            continue;
        }
        tried += 1;
        map.swarms[&own].iter().for_each(|&node| org.world.power_cut(node));
        let news = org.world.look(zoe, |tx| {
            Ok([swarmpost_client::social::testing::book_mailbox(tx)?, tx.all_staff_mailbox()?])
        });
        let has_no_news = news.into_iter().all(|mailbox| swarm(mailbox.unwrap()) == own);
        for (urgent, seconds) in [(true, 5), (false, 12)] {
            let (mut start, message) = (org.world.time(), Message { urgent, ..Message::text("go") });
            let row = org.world.command(zoe, |tx| tx.post(&key, message, None)).unwrap();
            org.world.set_online(zoe, true);
            if has_no_news && urgent {
                org.world.run(Duration::from_secs(5));
                assert!(matches!(org.state(zoe, row), State::Refused(_)), "{seed}");
                org.world.command(zoe, |tx| tx.join_group(&key)).unwrap();
                start = org.world.time();
            } else if has_no_news {
                org.world.run(PATIENCE);
                assert!(matches!(org.state(zoe, row), State::Refused(_)), "{seed}");
                map.swarms[&own].iter().for_each(|&node| org.world.start(node));
                start = org.world.time();
            }
            org.world.wait_for("the post", PATIENCE, |world| {
                world.look(zoe, |tx| tx.entry(row)).state == State::Saved
            });
            assert!(org.world.time() - start < Duration::from_secs(seconds), "{seed} {urgent}");
        }
    }
    assert!(tried > 0);
}

#[test]
fn the_posts_of_a_member_who_knows_wait_for_the_new_key_and_no_longer() {
    for (is_revoked, is_admin_first) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut org, [amina, zoe, third], key) = friends(320);
        let thief = org.shut_out(amina, is_revoked);
        org.settle(&Vec::from_iter(is_admin_first.then_some(zoe)));
        org.try_sync(third);
        let row = org.write(third, key, "secret");
        assert_eq!(org.state(third, row) == State::Saved, is_admin_first, "{is_revoked}");
        assert!(!org.reads(thief, key, "secret"));
        [zoe, third].into_iter().for_each(|one| org.try_sync(one));
        assert!(org.reads(zoe, key, "secret") && !org.reads(thief, key, "secret"));
    }
}

#[test]
fn they_also_go_after_a_reinstatement_or_if_their_author_chooses() {
    for is_reinstated in [true, false] {
        let (mut org, [amina, _, third], key) = friends(321);
        org.shut_out(amina, true);
        org.try_sync(third);
        let row = org.write(third, key, "hello");
        match is_reinstated {
            true => org.order(|tx| tx.reinstate_staff("0")),
            false => org.world.command(third, |tx| tx.join_group(&key)).unwrap(),
        }
        org.try_sync(third);
        assert_eq!(org.state(third, row), State::Saved, "{is_reinstated}");
    }
}

#[test]
fn a_member_who_has_not_heard_and_only_posts_reaches_nobody_who_is_shut_out() {
    for (is_revoked, is_large) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut org, [amina, zoe, third], key) = friends(322);
        if is_large {
            let crowd = Vec::from_iter((0..200).map(|seed| Identity::from_seed([seed; 32]).address()));
            org.world.command(zoe, |tx| tx.add_members(&key, &crowd)).unwrap();
            [zoe, amina, third].into_iter().for_each(|one| org.try_sync(one));
        }
        let thief = org.shut_out(amina, is_revoked);
        assert!(matches!(org.post(third, key, "secret"), State::Refused(_)), "{is_revoked} {is_large}");
        assert!(!org.reads(thief, key, "secret"));
        [zoe, third].into_iter().for_each(|one| org.try_sync(one));
        assert!(org.reads(zoe, key, "secret") && !org.reads(thief, key, "secret"));
        assert_eq!(org.reads(amina, key, "secret"), !is_revoked);
    }
}

#[test]
fn a_registrar_who_only_announces_shuts_the_device_out() {
    let (mut org, [amina, _]) = Org::of(324, 1);
    let (thief, key) = (org.shut_out(amina, false), org.key(amina, "all-staff"));
    assert_eq!(org.post(org.registrar, key, "secret"), State::Saved);
    assert!(org.reads(amina, key, "secret") && !org.reads(thief, key, "secret"));
}

#[test]
fn going_on_waives_only_what_held_the_posts_then() {
    for is_revoked in [false, true] {
        let (mut org, [amina, _, third], key) = friends(325);
        org.shut_out(amina, false);
        org.try_sync(third);
        org.world.command(third, |tx| tx.join_group(&key)).unwrap();
        org.try_sync(third);
        assert_eq!(org.post(third, key, "hello"), State::Saved);
        org.shut_out(amina, is_revoked);
        org.try_sync(third);
        assert!(matches!(org.post(third, key, "secret"), State::Refused(_)), "{is_revoked}");
    }
}

#[test]
fn adding_somebody_who_was_shut_out_earlier_holds_no_post() {
    for is_revoked in [false, true] {
        let (mut org, [amina, zoe, third]) = Org::of(326, 1);
        let newcomer = if is_revoked { amina } else { device(&mut org.world) };
        let [address, thirds] = [newcomer, third].map(|one| org.world.address(one));
        org.world.command(newcomer, |tx| tx.add_contact("Friend", &thirds)).unwrap();
        org.world.command(third, |tx| tx.add_contact("Friend", &address)).unwrap();
        let key = claims::found(&mut org, zoe, "friends", third);
        org.shut_out(newcomer, is_revoked);
        org.settle(&[zoe, third]);
        assert_eq!(org.world.command(zoe, |tx| tx.add_members(&key, &[address])).is_err(), is_revoked);
        org.flush(zoe);
        org.try_sync(third);
        assert_eq!(org.post(third, key, "help"), State::Saved, "{is_revoked}");
    }
}

#[test]
fn an_admin_who_cannot_read_the_lock_takes_no_note_away_and_posts_nothing() {
    let (mut org, [amina, zoe]) = Org::of(327, 3);
    let map = org.world.network().map.clone();
    let swarm = |mailbox| map.placement(map.shard_of(&mailbox)).swarm;
    let hers = swarm(org.world.address(amina).mailbox());
    // The admin is an outsider, whom no book tells.
    let (admin, key) = (0..)
        .find_map(|number| {
            let admin = device(&mut org.world);
            let key = claims::found(&mut org, admin, &format!("friends {number}"), zoe);
            org.try_sync(admin);
            let group =
                org.world.look(admin, |tx| swarmpost_client::social::testing::group_mailbox(tx, &key));
            (swarm(group) != hers && swarm(org.world.address(admin).mailbox()) != hers)
                .then_some((admin, key))
        })
        .unwrap();
    let address = org.world.address(amina);
    org.world.command(admin, |tx| tx.add_members(&key, &[address])).unwrap();
    [admin, amina].into_iter().for_each(|one| org.try_sync(one));
    org.world.command(amina, |tx| tx.join_group(&key)).unwrap();
    let thief = org.shut_out(amina, false);
    map.swarms[&hers].iter().for_each(|&node| org.world.power_cut(node));
    assert!(matches!(org.post(admin, key, "secret"), State::Refused(_)));
    map.swarms[&hers].iter().for_each(|&node| org.world.start(node));
    org.world.run(Duration::from_secs(30));
    org.try_sync(admin);
    assert!(org.reads(amina, key, "secret") && !org.reads(thief, key, "secret"));
}

#[test]
fn a_contact_whose_word_of_a_sign_out_has_expired_gives_the_thiefs_mail_no_name() {
    let (mut org, [_]) = Org::of(323, 1);
    let [ann, bob] = [(); 2].map(|()| device(&mut org.world));
    let [her, him] = [ann, bob].map(|one| org.world.address(one));
    org.world.command(ann, |tx| tx.add_contact("Bob", &him)).unwrap();
    org.world.command(bob, |tx| tx.add_contact("Ann", &her)).unwrap();
    org.settle(&[ann, bob]);
    let thief = org.shut_out(ann, false);
    org.world.set_online(thief, false);
    // Mail is stamped at the next round, and ages from then.
    for hours in [1, 20 * 24] {
        org.world.leap(Duration::from_hours(hours));
        org.world.run(Duration::from_secs(5));
    }
    org.write(thief, him.0, "send the money");
    org.write(ann, him.0, "real");
    org.try_sync(bob);
    assert!(org.world.look(bob, |tx| tx.summary()).expired > 0);
    let names = ["send the money", "real"].map(|text| org.line(bob, her.0, text).unwrap().from_name);
    assert_eq!(names, [None, Some("Ann".to_owned())]);
}
