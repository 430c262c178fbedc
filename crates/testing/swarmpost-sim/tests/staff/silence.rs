//! Neither the book's silence nor a device's sleep lets a post reach somebody who is revoked.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, NodeId};
use swarmpost_client::social::testing::{book_mailbox, group_mailbox};

use super::*;

/// Amina is in Zoe's group, whose swarm holds neither the book nor the all-staff list.
struct Case {
    org: Org,
    amina: Worker,
    zoe: Worker,
    key: PublicKey,
    book: BTreeSet<NodeId>,
    list: BTreeSet<NodeId>,
}

impl Case {
    fn new(seed: u64) -> Self {
        let (mut org, [amina, zoe]) = Org::of(seed, 3);
        let map = org.world.network().map.clone();
        let nodes = |mailbox: MailboxId| {
            BTreeSet::from_iter(map.swarms[&map.placement(map.shard_of(&mailbox)).swarm].iter().copied())
        };
        let book = nodes(org.world.look(zoe, book_mailbox).unwrap());
        let list = nodes(org.world.look(zoe, |tx| tx.all_staff_mailbox()).unwrap());
        let key = (0..)
            .find_map(|number| {
                let key = claims::found(&mut org, zoe, &format!("friends {number}"), amina);
                let group = nodes(org.world.look(zoe, |tx| group_mailbox(tx, &key)));
                (group != book && group != list).then_some(key)
            })
            .unwrap();
        org.settle(&[zoe, amina]);
        Self { org, amina, zoe, key, book, list }
    }

    fn silence(&mut self) {
        self.book.union(&self.list).for_each(|&node| self.org.world.power_cut(node));
    }

    fn mend(&mut self) {
        self.org.world.set_online(self.zoe, false);
        self.book.union(&self.list).for_each(|&node| self.org.world.start(node));
        self.org.world.run(Duration::from_secs(30));
    }

    fn queue(&mut self, text: &str, urgent: bool) -> Row {
        let message = Message { urgent, ..Message::text(text) };
        self.org.world.set_online(self.zoe, true);
        self.org.world.command(self.zoe, |tx| tx.post(&self.key, message, None)).unwrap()
    }

    fn sleep_through_revocation(&mut self, seconds: u64) {
        let Org { world, registrar, .. } = &mut self.org;
        world.command(*registrar, |tx| tx.revoke_staff("0")).unwrap();
        world.set_online(*registrar, true);
        world.stall_worker(self.zoe, Duration::from_secs(seconds));
        assert!(world.engine(*registrar).is_flushed().unwrap());
    }

    fn is_saved_after(&mut self, row: Row, seconds: u64) -> bool {
        self.org.world.run(Duration::from_secs(seconds));
        self.org.state(self.zoe, row) == State::Saved
    }
}

#[test]
fn no_post_reaches_the_revoked_while_the_book_is_silent() {
    let mut case @ Case { zoe, key, .. } = Case::new(328);
    let revoked = case.org.shut_out(case.amina, true);
    case.silence();
    let row = case.queue("secret", false);
    assert!(!case.is_saved_after(row, 60));
    assert!(matches!(case.org.state(zoe, row), State::Refused(_)));
    assert!(case.org.world.look(zoe, |tx| tx.groups_in_trouble())[0].1.contains("has been revoked"));
    case.mend();
    case.org.try_sync(zoe);
    assert_eq!(case.org.state(zoe, row), State::Saved);
    assert!(!case.org.reads(revoked, key, "secret"), "the revoked member reads");
}

#[test]
fn a_call_for_help_is_offered_to_its_author_in_that_silence_and_takes_no_later_post_with_it() {
    let mut case @ Case { zoe, key, .. } = Case::new(330);
    case.silence();
    for text in ["help", "help again"] {
        let help = case.queue(text, true);
        assert!(!case.is_saved_after(help, 5));
        let all = case.org.world.look(zoe, |tx| tx.conversations());
        assert_eq!(Vec::from_iter(all.into_iter().filter_map(|one| one.group?.urgent_waits)), [help]);
        case.org.world.command(zoe, |tx| tx.join_group(&key)).unwrap();
        let later = case.queue("later", false);
        assert!(case.is_saved_after(help, 5));
        assert!(!case.is_saved_after(later, 60));
    }
}

#[test]
fn no_urgent_post_reaches_the_revoked_while_the_book_is_silent() {
    let mut case = Case::new(328);
    let revoked = case.org.shut_out(case.amina, true);
    case.silence();
    case.queue("help", true);
    case.org.world.run(Duration::from_secs(60));
    case.mend();
    assert!(!case.org.reads(revoked, case.key, "help"), "the revoked member reads");
}

#[test]
fn a_post_waits_for_its_authors_turn_in_a_line_and_only_an_urgent_one_is_called_refused() {
    for is_urgent in [false, true] {
        let mut case @ Case { zoe, .. } = Case::new(332);
        let world = &mut case.org.world;
        world.set_profile(zoe, swarmpost_sim::Profile::MOBILE);
        let guards = world.network().map.relays_with(swarmpost_map::Duty::Read).map(|(guard, _)| guard);
        Vec::from_iter(guards).into_iter().for_each(|guard| world.crowd(guard, 260));
        let row = case.queue("later", is_urgent);
        assert!(!case.is_saved_after(row, 18));
        assert_eq!(matches!(case.org.state(zoe, row), State::Refused(_)), is_urgent);
        assert!(case.is_saved_after(row, 20));
    }
}

#[test]
fn going_on_frees_only_the_posts_that_wait_then() {
    let mut case @ Case { zoe, key, .. } = Case::new(331);
    case.silence();
    let first = case.queue("first", false);
    assert!(!case.is_saved_after(first, 20));
    case.org.world.command(zoe, |tx| tx.join_group(&key)).unwrap();
    case.org.world.crash_worker(zoe);
    let second = case.queue("second", false);
    assert!(case.is_saved_after(first, 10) && !case.is_saved_after(second, 30));
}

#[test]
fn either_the_book_or_the_list_is_enough_unless_somebody_was_revoked() {
    for (is_book_down, is_revoked) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut case = (332..).map(Case::new).find(|case| case.book != case.list).unwrap();
        if is_revoked {
            case.org.shut_out(case.amina, true);
        }
        if is_book_down { &mut case.list } else { &mut case.book }.clear();
        case.silence();
        let row = case.queue("hello", false);
        assert_eq!(case.is_saved_after(row, if is_revoked { 60 } else { 5 }), !is_revoked, "{is_book_down}");
    }
}

#[test]
fn a_sleep_is_no_silence_even_for_an_urgent_post() {
    for sleeps_before in 0..3 {
        let mut case @ Case { zoe, key, .. } = Case::new(340);
        let revoked = case.org.seize(case.amina);
        case.org.world.set_online(revoked, false);
        case.silence();
        let row = case.queue("secret", true);
        for _ in 0..sleeps_before {
            case.org.world.run(Duration::from_secs(1));
            case.org.world.stall_worker(zoe, Duration::from_secs(12));
        }
        assert!(!case.is_saved_after(row, 1));
        case.book.union(&case.list).for_each(|&node| case.org.world.start(node));
        case.sleep_through_revocation(60);
        assert!(case.is_saved_after(row, 30));
        assert!(!case.org.reads(revoked, key, "secret"), "{sleeps_before}");
    }
}

#[test]
fn an_answer_from_before_a_sleep_is_asked_for_again() {
    let mut case @ Case { zoe, key, .. } = Case::new(342);
    let revoked = case.org.seize(case.amina);
    case.org.world.set_online(revoked, false);
    case.org.world.sync(&[zoe]);
    let row = case.queue("secret", false);
    case.sleep_through_revocation(8);
    assert!(case.is_saved_after(row, 30));
    assert!(!case.org.reads(revoked, key, "secret"), "the revoked member reads");
}

#[test]
fn a_registrars_second_device_reads_the_book_before_it_posts() {
    let (mut org, [amina, zoe, _], key) = cases::friends(341);
    let registrar = org.world.address(org.registrar);
    org.world.command(zoe, |tx| tx.add_members(&key, &[registrar])).unwrap();
    org.try_sync(zoe);
    org.settle(&[amina]);
    let second = org.seize(org.registrar);
    org.world.set_receive(second, Receive::Manual);
    org.try_sync(second);
    let revoked = org.shut_out(amina, true);
    org.post(second, key, "secret");
    assert!(!org.reads(revoked, key, "secret"), "the revoked member reads");
    [zoe, second].into_iter().for_each(|one| org.try_sync(one));
    assert!(org.reads(zoe, key, "secret"));
}
