//! What somebody who can use the worker's account can still learn.

use crate::harness::*;

#[test]
#[should_panic(expected = "a guess at a deleted text can be tested")]
fn open_k43_a_deleted_text_under_an_id_cannot_be_guessed_at() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let sent = ann.json(&["send", &bob.address, "at dawn", "--id", "plan", "--wait"]).remove(0);
    ann.ok(&["delete", &sent["row"].to_string()]);
    let [wrong, right] =
        ["at dusk", "at dawn"].map(|guess| ann.run(&["send", &bob.address, guess, "--id", "plan"]).code);
    assert_eq!(wrong, right, "a guess at a deleted text can be tested");
}
