//! An author, or a registrar's device, that has not heard who has joined a group.

use rand::RngExt;

use super::*;

const CRISIS: &str = "crisis";

impl Org {
    /// A private group that `members` have all taken up.
    fn crisis_group(&mut self, admin: Worker, members: &[Worker]) -> PublicKey {
        let key = self.world.command(admin, |tx| tx.create_group(CRISIS)).unwrap();
        self.try_sync(admin);
        members.iter().for_each(|member| self.bring_in(admin, key, *member));
        key
    }

    /// Only the admin and the newcomer hear of it.
    fn bring_in(&mut self, admin: Worker, key: PublicKey, newcomer: Worker) {
        let address = self.world.address(newcomer);
        self.world.command(admin, |tx| tx.add_members(&key, &[address])).unwrap();
        [admin, newcomer].into_iter().for_each(|one| self.try_sync(one));
        self.world.command(newcomer, |tx| tx.join_group(&key)).unwrap();
        self.try_sync(newcomer);
    }

    /// Posts with no fetch, and then lets the `admin` free the post.
    fn check_post_passes_by(&mut self, revoked: Worker, [author, admin]: [Worker; 2], key: PublicKey) {
        let text = format!("secret at {:?}", self.world.time());
        self.post(author, key, &text);
        assert!(!self.reads(revoked, key, &text), "the revoked member reads");
        [admin, author].into_iter().for_each(|one| self.try_sync(one));
        assert!(self.reads(admin, key, &text), "the post is lost");
        assert!(!self.reads(revoked, key, &text), "the revoked member reads in the end");
    }
}

#[test]
fn no_post_reaches_a_revoked_newcomer_of_whom_its_author_has_not_heard() {
    for (seed, author_is) in (6037..).zip(["a colleague", "an outsider", "an admin", "the founder's phone"]) {
        let (mut org, [admin, colleague, seized]) = Org::of(seed, 1);
        let author = if author_is == "an outsider" { device(&mut org.world) } else { colleague };
        let (key, author) = match author_is {
            // It knows the group only with one member.
            "the founder's phone" => (org.crisis_group(admin, &[]), org.restore(admin)),
            _ => (org.crisis_group(admin, &[author]), author),
        };
        if author_is == "an admin" {
            let address = org.world.address(author);
            org.world.command(admin, |tx| tx.add_admins(&key, &[address])).unwrap();
        }
        [admin, author].into_iter().for_each(|one| org.try_sync(one));
        org.bring_in(admin, key, seized);
        org.order(|tx| tx.revoke_staff("2"));
        println!("the author is {author_is}");
        org.check_post_passes_by(seized, [author, admin], key);
    }
}

#[test]
fn a_revocation_on_the_registrars_phone_reaches_the_private_group_that_its_laptop_has_changed() {
    let (mut org, [amina, seized]) = Org::of(6038, 1);
    let laptop = org.registrar;
    let key = org.crisis_group(laptop, &[amina]);
    org.registrar = org.restore(laptop);
    org.try_sync(org.registrar);
    org.bring_in(laptop, key, seized);
    org.try_sync(amina);
    org.world.command(org.registrar, |tx| tx.revoke_staff("1")).unwrap();
    org.flush(org.registrar);
    assert_eq!(org.post(amina, key, "secret"), State::Saved);
    assert!(!org.reads(seized, key, "secret"), "the revoked member reads");
}

#[test]
fn no_post_to_a_team_reaches_a_revoked_guest_of_whom_its_author_has_not_heard() {
    for (seed, group) in [(6041, TEAM), (6042, "all-staff")] {
        let (mut org, [amina]) = Org::of(seed, 1);
        let (own, key, her) = (org.registrar, org.key(amina, group), org.world.address(amina));
        org.order(|tx| tx.add_posters(&key, &[her]));
        (org.registrar, org.sheet) =
            (device(&mut org.world), "id,name,office,teams\n0,Xavier,Goma,\n".to_owned());
        org.import();
        let guest = org.join(0);
        org.try_sync(guest);
        org.settle(&[guest, amina]);
        org.bring_in(own, key, guest);
        org.order(|tx| tx.revoke_staff("0"));
        org.check_post_passes_by(guest, [amina, own], key);
    }
}

/// `STAFF_SEEDS=0..500` runs more.
#[test]
fn whoever_posts_however_far_behind_nobody_reads_it_who_was_revoked_before() {
    for seed in swarmpost_sim::seeds_from("STAFF_SEEDS", 0..4) {
        let (mut org, staff) = Org::of::<6>(6100 + seed, 2);
        let registrars = [org.registrar, org.restore(org.registrar)];
        let (outsider, admin) = (device(&mut org.world), [registrars[0], staff[0]][seed as usize % 2]);
        let key = org.crisis_group(admin, &[staff[1], outsider]);
        let authors = [admin, org.restore(admin), staff[1], outsider];
        authors.into_iter().chain(registrars).for_each(|one| org.try_sync(one));
        let (mut joined, mut revoked, mut posts) = (2, 2, Vec::new());
        for step in 0..12 {
            let author = authors[org.world.random().random_range(0..authors.len())];
            match org.world.random().random_range(0..4) {
                0 | 1 if revoked < joined => {
                    let registrar = registrars[org.world.random().random_range(0..2)];
                    org.world.command(registrar, |tx| tx.revoke_staff(&revoked.to_string())).unwrap();
                    org.flush(registrar);
                    revoked += 1;
                }
                0 | 1 if joined < staff.len() => {
                    org.bring_in(admin, key, staff[joined]);
                    joined += 1;
                }
                _ => {
                    posts.push((format!("post {step}"), revoked));
                    org.post(author, key, &format!("post {step}"));
                }
            }
            for (text, revoked) in &posts[posts.len().saturating_sub(1)..] {
                for out in &staff[2..*revoked] {
                    assert!(!org.reads(*out, key, text), "seed {seed}: somebody revoked reads {text}");
                }
            }
        }
        authors.into_iter().chain([admin]).for_each(|one| org.try_sync(one));
        for (text, revoked) in &posts {
            assert!(org.line(admin, key, text).is_some(), "seed {seed}: {text} is lost");
            assert!(staff[2..*revoked].iter().all(|out| !org.reads(*out, key, text)), "seed {seed}: {text}");
        }
    }
}
