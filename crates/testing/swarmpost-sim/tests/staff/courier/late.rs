//! Mail that has reached a file reaches its reader, once, in whatever order the files are opened.

use rand::seq::SliceRandom;
use swarmpost_map::Policy;

use super::*;

const RETENTION: Duration = Duration::from_hours(48);
const SOURCES: [&str; 3] = ["Bosco", TEAM, ALL_STAFF];

/// Amina is in camp, Bosco writes, and Chantal drives. Dede, who is number 3, may be revoked.
fn camp(seed: u64) -> (Org, [Worker; 4]) {
    Org::with_policy(seed, 1, Policy { retention: RETENTION, ..World::layout_for_groups().policy })
}

impl Org {
    fn write_to_camp(&mut self, bosco: Worker, text: &str) {
        for (from, to) in [(bosco, "Amina"), (bosco, TEAM), (self.registrar, ALL_STAFF)] {
            self.world.set_device_clock(from, clock(&self.world));
            self.jot(from, to, Message::text(text));
            self.try_sync(from);
        }
    }

    /// A trip whose file is not opened yet.
    fn fetch_file(&mut self, worker: Worker, driver: Worker) -> Vec<u8> {
        self.world.set_device_clock(worker, clock(&self.world));
        let packed = self.pack(worker, 2);
        self.carry(driver, &[packed]).remove(0)
    }

    fn let_all_expire(&mut self) {
        self.pass(2 * RETENTION);
    }
}

#[test]
fn three_files_give_the_same_conversations_in_any_order_while_mail_expires_and_keys_change() {
    for seed in 6082..6086 {
        let (mut org, [amina, bosco, driver, _]) = camp(seed);
        let (texts, mut files) = (["first", "second", "third"], Vec::new());
        for text in texts {
            if org.world.random().random_bool(0.7) {
                org.churn(3);
            }
            org.write_to_camp(bosco, text);
            files.push(Some(org.fetch_file(amina, driver)));
            org.let_all_expire();
        }
        // The link returns at some point, and one file comes twice.
        files.extend([None, files[0].clone()]);
        files.shuffle(org.world.random());
        org.world.set_device_clock(amina, clock(&org.world));
        let mut received = 0;
        for file in files {
            match file {
                Some(file) => received += org.open(amina, &file).received,
                None => org.try_sync(amina),
            }
        }
        SOURCES.iter().for_each(|source| assert_eq!(org.heard(amina, source), texts, "{seed}: {source}"));
        assert_eq!(received, 9);
    }
}

#[test]
fn a_late_file_brings_the_posts_of_a_team_that_the_worker_is_out_of_and_no_later_one() {
    let (mut org, [amina, bosco, driver, _]) = camp(6182);
    let spare = org.pack(amina, 2);
    org.churn(3);
    org.write_to_camp(bosco, "while in");
    let first = org.fetch_file(amina, driver);
    org.sheet = org.sheet.replace("Amina,Goma,water", "Amina,Goma,clinic");
    org.import();
    org.settle(&[]);
    org.write_to_camp(bosco, "once out");
    org.round_trip(amina, driver);
    assert_eq!(org.heard(amina, TEAM), [""; 0]);
    org.open(amina, &first);
    let carried = org.carry(driver, &[spare]);
    org.open(amina, &carried[0]);
    assert_eq!(org.heard(amina, TEAM), ["while in"]);
}

#[test]
fn a_late_file_brings_mail_that_was_sealed_before_the_worker_signed_out_and_has_expired() {
    let (mut org, [amina, bosco, driver, _]) = camp(6282);
    org.write_to_camp(bosco, "first");
    let first = org.fetch_file(amina, driver);
    org.let_all_expire();
    assert!(org.sign_out(amina, false));
    org.open(amina, &first);
    assert_eq!(org.heard(amina, "Bosco"), ["first"]);
}

#[test]
fn a_late_file_brings_an_attachment_that_was_given_up_as_gone() {
    let (mut org, [amina, bosco, driver, _]) = camp(6382);
    let scan = file_of(&mut org.world, 900_000);
    org.jot(bosco, "Amina", scan.clone());
    org.world.sync(&[bosco]);
    let packed = org.pack(amina, 8);
    let whole = org.carry(driver, &[packed]).remove(0);
    assert_eq!(org.round_trip(amina, driver).files_left, 1);
    org.let_all_expire();
    assert_eq!(org.round_trip(amina, driver).files_left, 0);
    org.open(amina, &whole);
    let content = |tx: &Tx| tx.content(tx.history(&tx.look_up("Bosco")?, None, 1)?[0].row);
    assert_eq!(org.world.look(amina, content).data, scan.data);
}

#[test]
fn two_drivers_of_one_file_each_bring_their_mail_in_either_order() {
    for is_reversed in [false, true] {
        let (mut org, [amina, bosco, driver, other]) = camp(6090);
        let (packed, mut files) = ([org.pack(amina, 2)], Vec::new());
        for (driver, text) in [(driver, "stay"), (other, "leave")] {
            org.write_to_camp(bosco, text);
            files.extend(org.carry(driver, &packed));
            org.let_all_expire();
        }
        org.world.set_device_clock(amina, clock(&org.world));
        files.rotate_left(is_reversed.into());
        for file in &files {
            let opened = org.open(amina, file);
            assert_eq!((opened.received, opened.is_repeat, opened.unanswered), (3, false, 0));
        }
        assert!(files.iter().all(|file| org.open(amina, file).is_repeat));
        SOURCES.iter().for_each(|source| assert_eq!(org.heard(amina, source), ["stay", "leave"]));
    }
}
