//! With every admin away, no post is sealed under a key that a leaver drew, or that somebody who is out holds.

use swarmpost_client::social::testing::{key_drawer, post_keys};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Out {
    /// They had enrolled before they were added.
    Revoked,
    /// They enrolled after joining.
    RevokedLateEnroller,
    /// The same, in a group that they never accepted.
    RevokedUnaccepted,
    Left,
    LeftAsAdmin,
}

/// A group whose admin is an outsider. A colleague and another outsider may post to it, and Xavier is to go out.
struct Case {
    org: Org,
    key: PublicKey,
    admin: Worker,
    authors: [Worker; 2],
    xavier: Worker,
}

impl Case {
    fn new(seed: u64, out: Out, is_large: bool, announces: bool) -> Self {
        let (mut org, [amina]) = Org::of(seed, 1);
        let [admin, outsider, xavier] = [(); 3].map(|()| device(&mut org.world));
        let enrols_late = matches!(out, Out::RevokedLateEnroller | Out::RevokedUnaccepted);
        if !enrols_late {
            enrol(&mut org, xavier);
        }
        let [x, posters @ ..] = [xavier, amina, outsider].map(|one| org.world.address(one));
        let crowd = (0..if is_large { 200 } else { 0 }).map(|seed| Identity::from_seed([seed; 32]).address());
        let people = Vec::from_iter(crowd.chain(posters).chain([x]));
        let found = |tx: &Tx| {
            let key =
                if announces { tx.create_announcement_group("convoy") } else { tx.create_group("convoy") }?;
            tx.add_members(&key, &people)?;
            tx.add_posters(&key, &posters[..if announces { 2 } else { 0 }])?;
            tx.add_admins(&key, Vec::from_iter((out == Out::LeftAsAdmin).then_some(x)).as_slice())?;
            Ok(key)
        };
        let key = org.world.command(admin, found).unwrap();
        org.try_sync(admin);
        for member in [amina, outsider, xavier] {
            org.try_sync(member);
            if member != xavier || out != Out::RevokedUnaccepted {
                org.world.command(member, |tx| tx.join_group(&key)).unwrap();
                org.try_sync(member);
            }
        }
        if enrols_late {
            enrol(&mut org, xavier);
        }
        Self { org, key, admin, authors: [amina, outsider], xavier }
    }

    /// Returns a copy of Xavier's device from just before.
    fn put_out(&mut self, out: Out) -> Worker {
        let Self { org, key, xavier, .. } = self;
        let copy = org.seize(*xavier);
        org.world.set_online(copy, false);
        if matches!(out, Out::Left | Out::LeftAsAdmin) {
            org.world.command(*xavier, |tx| tx.leave_group(key)).unwrap();
            org.try_sync(*xavier);
        } else {
            org.order(|tx| tx.revoke_staff("1"));
        }
        copy
    }
}

fn enrol(org: &mut Org, xavier: Worker) {
    org.sheet += "1,Xavier,Goma,\n";
    org.import();
    let invite = org.invite(1);
    org.world.command(xavier, |tx| tx.enrol(&invite)).unwrap();
    org.try_sync(xavier);
    org.settle(&[]);
}

fn check(outs: &[Out], is_large: bool) {
    let cases = outs.iter().flat_map(|&out| [false, true].map(|announces| (out, announces)));
    for (seed, (out, announces)) in (400..).zip(cases) {
        let mut case = Case::new(seed, out, is_large, announces);
        let copy = case.put_out(out);
        let Case { mut org, key, admin, authors, xavier } = case;
        let mut texts = Vec::new();
        for (author, urgent) in authors.into_iter().flat_map(|one| [(one, true), (one, false)]) {
            let text = format!("{out:?}, announces {announces}, post {}", texts.len());
            let message = Message { urgent, ..Message::text(&text) };
            let row = org.world.command(author, |tx| tx.post(&key, message, None)).unwrap();
            org.flush(author);
            let is_saved = org.state(author, row) == State::Saved;
            if is_saved {
                let used = org.world.look(author, |tx| post_keys(tx, &key)).pop().unwrap();
                let known = [xavier, copy].map(|one| org.world.look(one, |tx| post_keys(tx, &key))).concat();
                assert!(!known.contains(&used), "Xavier holds the key: {text}");
                let drawer = org.world.look(author, |tx| key_drawer(tx, &key));
                assert_ne!(drawer, Some(org.world.address(xavier)), "Xavier drew the key: {text}");
            }
            // A leaver holds up nobody in a group that lists its members.
            assert_eq!(is_saved, !is_large && matches!(out, Out::Left | Out::LeftAsAdmin), "{text}");
            texts.push(text);
        }
        [admin, authors[0], authors[1]].into_iter().for_each(|one| org.try_sync(one));
        for text in &texts {
            assert!(org.reads(admin, key, text) && org.reads(authors[0], key, text), "lost: {text}");
            assert!(!org.reads(copy, key, text) && !org.reads(xavier, key, text), "Xavier reads: {text}");
        }
    }
}

const REVOKED: [Out; 3] = [Out::Revoked, Out::RevokedLateEnroller, Out::RevokedUnaccepted];
const LEFT: [Out; 2] = [Out::Left, Out::LeftAsAdmin];

#[test]
fn the_revoked_open_nothing_in_a_small_group() {
    check(&REVOKED, false);
}

#[test]
fn the_revoked_open_nothing_in_a_large_group() {
    check(&REVOKED, true);
}

#[test]
fn a_leaver_opens_nothing_in_a_small_group() {
    check(&LEFT, false);
}

#[test]
fn a_leaver_opens_nothing_in_a_large_group() {
    check(&LEFT, true);
}

#[test]
fn no_post_to_a_large_all_staff_reaches_a_guest_whom_another_organisation_has_revoked() {
    let (mut org, [amina]) = Org::of(422, 1);
    let (own, key) = (org.registrar, org.key(amina, "all-staff"));
    let guest = device(&mut org.world);
    (org.registrar, org.sheet) = (device(&mut org.world), "id,name,office,teams\n".to_owned());
    enrol(&mut org, guest);
    let crowd = (0..200).map(|seed| Identity::from_seed([seed; 32]).address());
    let people = Vec::from_iter(crowd.chain([org.world.address(guest)]));
    org.world.command(own, |tx| tx.add_members(&key, &people)).unwrap();
    let her = org.world.address(amina);
    org.world.command(own, |tx| tx.add_posters(&key, &[her])).unwrap();
    assert_eq!(org.post(own, key, "hello"), State::Saved);
    org.try_sync(amina);
    assert!(org.reads(guest, key, "hello"));
    org.order(|tx| tx.revoke_staff("1"));
    org.post(amina, key, "from the deputy");
    assert!(!org.reads(guest, key, "from the deputy"), "the revoked guest reads");
    assert_eq!(org.post(own, key, "secret"), State::Saved);
    assert!(org.reads(amina, key, "secret") && !org.reads(guest, key, "secret"));
    assert!(org.reads(own, key, "from the deputy") && !org.reads(guest, key, "from the deputy"));
}

#[test]
fn a_book_that_has_been_lost_or_has_gone_back_lets_no_post_go_until_the_registrar_has_put_it_back() {
    for is_burnt in [true, false] {
        let mut case = Case::new(423, Out::Revoked, false, false);
        let backups = case.org.world.back_up_swarms();
        let copy = case.put_out(Out::Revoked);
        let Case { mut org, key, admin, authors, .. } = case;
        match is_burnt {
            true => org.world.burn_swarm(swarmpost_base::ShardId(0)),
            false => {
                org.world.restore_swarms(&backups);
                org.world.start_new_history();
            }
        }
        org.world.run(Duration::from_secs(60));
        let mut rows = Vec::new();
        for author in [admin, authors[0], authors[1]] {
            [author; 2].into_iter().for_each(|one| org.try_sync(one));
            // The author sets the group's own loss aside before writing.
            org.world.command(author, |tx| tx.join_group(&key)).unwrap();
            rows.push((
                author,
                org.world.command(author, |tx| tx.post(&key, Message::text("secret"), None)).unwrap(),
            ));
            org.flush(author);
            assert!(!org.reads(copy, key, "secret"), "the revoked member reads: {is_burnt}");
        }
        org.vouch();
        org.try_sync(admin);
        for (author, row) in rows {
            org.try_sync(author);
            assert_eq!(org.state(author, row), State::Saved, "{is_burnt}");
        }
        assert!(!org.reads(copy, key, "secret"));
    }
}

#[test]
fn a_registrars_device_that_has_missed_a_revocation_calls_no_book_whole_that_lacks_it() {
    for is_burnt in [true, false] {
        let mut case = Case::new(424, Out::Revoked, false, false);
        let behind = case.org.restore(case.org.registrar);
        case.org.try_sync(behind);
        let backups = case.org.world.back_up_swarms();
        let copy = case.put_out(Out::Revoked);
        let Case { mut org, key, admin, authors, .. } = case;
        let deposits = org.collect_deposits();
        match is_burnt {
            true => org.world.burn_swarm(swarmpost_base::ShardId(0)),
            false => {
                org.world.restore_swarms(&backups);
                org.world.start_new_history();
            }
        }
        org.give_back(&deposits);
        org.world.run(Duration::from_secs(60));
        org.registrar = behind;
        org.vouch();
        org.try_sync(admin);
        for author in authors {
            [author; 2].into_iter().for_each(|one| org.try_sync(one));
            org.world.command(author, |tx| tx.join_group(&key)).unwrap();
            let row = org.world.command(author, |tx| tx.post(&key, Message::text("secret"), None)).unwrap();
            [author, admin, author].into_iter().for_each(|one| org.try_sync(one));
            assert_eq!(org.state(author, row), State::Saved, "{is_burnt}");
            assert!(!org.reads(copy, key, "secret"), "the revoked member reads: {is_burnt}");
        }
    }
}

#[test]
fn two_who_post_at_once_after_a_leave_end_with_one_key_and_both_posts() {
    let mut case = Case::new(420, Out::Left, false, false);
    case.put_out(Out::Left);
    let Case { mut org, key, authors, .. } = case;
    for (author, text) in authors.into_iter().zip(["one", "two"]) {
        org.world.command(author, |tx| tx.post(&key, Message::text(text), None)).unwrap();
    }
    org.world.sync(&authors);
    assert!(authors.into_iter().all(|one| org.reads(one, key, "one") && org.reads(one, key, "two")));
    let keys = authors.map(|one| org.world.look(one, |tx| post_keys(tx, &key)));
    assert!(keys[0] == keys[1] && keys[0].len() == 2);
}

#[test]
fn a_poster_whose_map_is_older_than_the_organisation_reaches_nobody_whom_it_has_revoked() {
    let mut world = World::new(shifted(421), World::layout_for_groups());
    world.allow_groups();
    let [registrar, admin, xavier] = [(); 3].map(|()| device(&mut world));
    let mut org = Org { world, registrar, sheet: "id,name,office,teams\n".to_owned() };
    let key = claims::found(&mut org, admin, "convoy", xavier);
    assert_eq!(org.post(admin, key, "hello"), State::Saved);
    assert!(org.reads(xavier, key, "hello"));
    enrol(&mut org, xavier);
    org.order(|tx| tx.revoke_staff("1"));
    // The post leaves with the link's first packets, before any news of the map has come.
    org.world.set_profile(admin, swarmpost_sim::Profile::GEO);
    assert_eq!(org.post(admin, key, "secret"), State::Saved);
    assert!(!org.reads(xavier, key, "secret"), "the revoked member reads");
}
