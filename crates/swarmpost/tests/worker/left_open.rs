//! Known issues, whose tests are expected to fail.

use crate::devices::pair;
use crate::harness::World;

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
