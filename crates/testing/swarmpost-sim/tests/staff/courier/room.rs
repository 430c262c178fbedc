//! Which files get a trip's room, in either direction.

use swarmpost_map::Policy;

use super::*;

impl Org {
    fn jot_file(&mut self, from: Worker, to: &str, bytes: usize, urgent: bool) -> Row {
        let file = Message { urgent, ..file_of(&mut self.world, bytes) };
        self.jot(from, to, file)
    }
}

#[test]
fn a_small_file_passes_a_large_one_that_is_on_its_way_and_that_still_gets_on() {
    let (mut org, [amina, bosco, driver]) = Org::of(6091, 1);
    org.jot_file(bosco, "Amina", 3 << 20, false);
    org.world.sync(&[bosco]);
    org.round_trip(amina, driver);
    let left = |org: &Org| org.world.look(amina, |tx| tx.downloading().wanted());
    org.jot_file(bosco, "Amina", 100_000, true);
    org.world.sync(&[bosco]);
    assert_eq!(org.round_trip(amina, driver).files_left, 1);

    let before = left(&org)[0].bytes_left;
    (0..20).for_each(|_| _ = org.jot_file(bosco, "Amina", 100_000, false));
    org.world.sync(&[bosco]);
    org.round_trip(amina, driver);
    assert!(left(&org)[0].bytes_left < before - 100_000);
}

#[test]
fn an_urgent_file_that_did_not_fit_comes_first_on_the_next_trip() {
    let (mut org, [amina, bosco, driver]) = Org::of(6191, 1);
    (0..10).for_each(|_| _ = org.jot_file(bosco, "Amina", 150_000, false));
    org.world.sync(&[bosco]);
    org.jot_file(bosco, "Amina", 200_000, true);
    org.world.sync(&[bosco]);
    (0..2).for_each(|_| _ = org.round_trip(amina, driver));
    let left = org.world.look(amina, |tx| tx.downloading().wanted());
    assert!(!left.is_empty() && left.iter().all(|file| file.bytes_left < 160_000));
}

#[test]
fn a_file_that_a_full_mailbox_refuses_keeps_no_other_out_of_a_trip() {
    let policy = Policy { mailbox_bytes_max: 4 << 20, ..World::layout_for_groups().policy };
    let (mut org, [amina, _, _, dede, driver]) = Org::with_policy(6291, 1, policy);
    org.jot_file(dede, "Bosco", 3 << 20, false);
    org.world.sync(&[dede]);
    let refused = org.jot_file(amina, "Bosco", 2_500_000, false);
    let photo = org.jot_file(amina, "Chantal", 60_000, false);
    org.round_trip(amina, driver);
    assert_eq!([refused, photo].map(|row| org.state(amina, row)), [State::Unknown, State::Saved]);
    for to in ["Chantal", NAMES[4]] {
        let film = org.jot_file(amina, to, 2_200_000, false);
        org.round_trip(amina, driver);
        assert_eq!(org.state(amina, film), State::Saved);
    }
}

#[test]
fn a_file_with_a_label_takes_one_trip_and_comes_once_from_two_devices() {
    let (mut org, [amina, bosco, driver]) = Org::of(6195, 1);
    let (laptop, report) = (org.restore(amina), file_of(&mut org.world, 100_000));
    for device in [amina, laptop] {
        let post = |tx: &Tx| tx.post(&tx.look_up("Bosco")?, report.clone(), Some("report"));
        org.world.command(device, post).unwrap();
        assert_eq!(org.round_trip(device, driver).delay.unconfirmed_since, None);
    }
    org.world.sync(&[bosco]);
    assert_eq!(org.heard(bosco, "Amina"), ["a scan"]);
}
