//! No post is sealed to a device that its author could know to be shut out.

use super::cases::friends;
use super::*;

impl Org {
    /// Connects as `send` and `group` do, and asks for no mail.
    fn flush(&mut self, worker: Worker) {
        self.world.set_online(worker, true);
        self.world.wait_for("a flush", PATIENCE, |world| world.engine(worker).is_flushed().unwrap());
        self.world.set_online(worker, false);
    }

    /// Returns the device that is shut out.
    fn shut_out(&mut self, amina: Worker, is_revoked: bool) -> Worker {
        let thief = self.seize(amina);
        match is_revoked {
            true => self.order(|tx| tx.revoke_staff("0")),
            false => assert!(self.sign_out(amina, false)),
        }
        thief
    }

    fn reads(&mut self, worker: Worker, group: PublicKey, text: &str) -> bool {
        self.try_sync(worker);
        self.line(worker, group, text).is_some()
    }
}

#[test]
fn an_admin_who_only_changes_the_group_shuts_the_device_out() {
    an_admin_shuts_the_device_out(&[(false, false)]);
}

#[test]
#[should_panic(expected = "false true")]
fn open_n1854_an_admin_who_only_posts_shuts_the_device_out() {
    an_admin_shuts_the_device_out(&[(false, true), (true, true)]);
}

fn an_admin_shuts_the_device_out(cases: &[(bool, bool)]) {
    for &(is_revoked, posts) in cases {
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
        for (urgent, seconds) in [(true, 5), (false, 12)] {
            let (start, message) = (org.world.time(), Message { urgent, ..Message::text("go") });
            let row = org.world.command(zoe, |tx| tx.post(&key, message, None)).unwrap();
            org.world.set_online(zoe, true);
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
#[should_panic(expected = "the thief reads it")]
fn open_n1847_a_member_who_has_not_heard_posts_to_no_signed_out_device() {
    let (mut org, [amina, _, third], key) = friends(322);
    let thief = org.shut_out(amina, false);
    org.write(third, key, "secret");
    assert!(!org.reads(thief, key, "secret"), "the thief reads it");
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
