//! Of two orders that a caller gives on two devices, each in ignorance of the other, the later stands whatever the clocks say.

use super::devices::link;
use super::*;

const HOUR: i64 = 3_600_000;

/// What each device does, a few minutes apart.
#[derive(Clone, Copy, Debug)]
enum Deed {
    Correct,
    Start,
    Close,
}

impl Org {
    fn skew(&mut self, device: Worker, by: i64) {
        self.world.set_device_clock(device, WallTime(clock(&self.world).0.saturating_add_signed(by)));
    }

    fn give_order(&mut self, device: Worker, deed: Deed, words: &str) {
        let give = |tx: &Tx| match deed {
            Deed::Correct => tx.safety_calls().correct(1, words),
            Deed::Start => tx.safety_calls().start(&tx.look_up(TEAM)?, words).map(drop),
            Deed::Close => tx.safety_calls().close(1),
        };
        self.world.command(device, give).unwrap();
    }
}

/// Returns the member's open orders once all have synced.
fn play(errors: [i64; 2], deeds: [Deed; 2], is_first_sent_late: bool, has_heard: bool) -> Vec<String> {
    let (mut org, [member]) = Org::of(6050, 1);
    let laptop = org.registrar;
    let phone = link(&mut org, laptop).unwrap();
    [laptop, phone].into_iter().zip(errors).for_each(|(device, by)| org.skew(device, by));
    org.call_roll();
    [phone, laptop].into_iter().for_each(|device| org.visit(device));
    org.give_order(laptop, deeds[0], "first");
    if !is_first_sent_late {
        org.visit(laptop);
    }
    org.world.run(Duration::from_mins(3));
    if has_heard {
        org.visit(phone);
    }
    org.give_order(phone, deeds[1], "second");
    for device in [phone, laptop, phone, laptop, phone] {
        org.visit(device);
        org.world.run(Duration::from_secs(10));
    }
    org.open_orders(member)
}

#[test]
fn the_later_correction_stands_whichever_clock_is_wrong() {
    for errors in [[HOUR, 0], [0, -HOUR], [HOUR, -HOUR], [-HOUR, HOUR], [-HOUR, -HOUR], [0, 0]] {
        for has_heard in [false, true] {
            let open = play(errors, [Deed::Correct; 2], false, has_heard);
            assert_eq!(open, ["second"], "clocks {errors:?}, heard: {has_heard}");
        }
    }
}

#[test]
fn a_correction_that_waited_gives_way_to_a_later_one_if_its_clock_is_fast_or_both_are_alike() {
    for errors in [[HOUR, 0], [0, 0], [-HOUR, -HOUR], [HOUR, HOUR]] {
        assert_eq!(play(errors, [Deed::Correct; 2], true, false), ["second"], "clocks {errors:?}");
    }
}

#[test]
fn new_calls_and_closings_are_ordered_in_the_same_way() {
    use Deed::{Close, Correct, Start};
    for deeds in [[Start, Start], [Start, Correct], [Correct, Start], [Close, Correct], [Correct, Close]] {
        for is_first_sent_late in [false, true] {
            let expected = Vec::from_iter((!matches!(deeds[1], Close)).then_some("second"));
            let open = play([HOUR, 0], deeds, is_first_sent_late, false);
            assert_eq!(open, expected, "{deeds:?}, late: {is_first_sent_late}");
        }
    }
}

#[test]
fn two_clocks_that_are_wrong_alike_keep_the_order_of_corrections_that_both_waited() {
    for (error, is_later_sent_first) in [(HOUR, false), (HOUR, true), (-HOUR, false), (-HOUR, true)] {
        let (mut org, [member]) = Org::of(6370, 1);
        let laptop = org.registrar;
        let mut devices = [laptop, link(&mut org, laptop).unwrap()];
        devices.into_iter().for_each(|device| org.skew(device, error));
        org.call_roll();
        for (device, words) in devices.into_iter().zip(["first", "second"]) {
            org.visit(device);
            org.give_order(device, Deed::Correct, words);
            org.world.run(Duration::from_secs(90));
        }
        devices.rotate_left(usize::from(is_later_sent_first));
        devices.iter().cycle().take(5).for_each(|device| org.visit(*device));
        assert_eq!(org.open_orders(member), ["second"], "error {error}, later first: {is_later_sent_first}");
    }
}
