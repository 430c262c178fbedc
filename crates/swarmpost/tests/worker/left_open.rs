//! Known issues, whose tests are expected to fail.

use crate::devices::{linked, pair};
use crate::harness::World;

#[test]
#[should_panic(expected = "N1820")]
fn open_n1820_a_device_with_no_link_sets_no_timer_by_a_former_name() {
    let mut world = World::running();
    let ([laptop, former], bob) = (pair(&world), world.worker("new bob"));
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    laptop.ok(&["contact", "remove", "Bob"]);
    laptop.ok(&["contact", "add", "Bob", &bob.address]);
    laptop.ok(&["sync"]);
    world.network.down().unwrap();
    phone.run(&["timer", "Bob", "1h"]);
    assert!(phone.json(&["timer", &former.address])[0]["disappears_after"].is_null(), "N1820");
}

#[test]
#[should_panic(expected = "K47")]
fn open_k47_mail_that_was_read_does_not_count_as_dropped_on_a_restored_device() {
    let world = World::running();
    let ([laptop, _bob], new) = (pair(&world), world.newcomer("new"));
    laptop.ok(&["drop"]);
    new.run_with_input(&["restore", "--invite", &world.invite_file()], laptop.ok(&["phrase"]));
    new.ok(&["sync"]);
    assert_eq!(new.status()["dropped"], 0, "K47");
}
