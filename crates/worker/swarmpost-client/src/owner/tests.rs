//! A caller that meets an owner of another release, or one that cannot run.

use swarmpost_map::testing::TestNetwork;

use super::Ownership;
use super::protocol::{self, Greeting, Proof, Purpose, Secret, Side};
use crate::{Error, Handle, Home, Identity};

/// Returns the caller's error, and whether it had the owner end. It has no program to start.
fn call_owner_of(release: [u32; 3]) -> (Error, bool) {
    let (folder, invite) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, 1, 5, 1).invite);
    let home = Home::create(folder.path(), Identity::from_seed([1; 32]), &invite, None).unwrap();
    let ((ownership, mut door), secret) =
        (Ownership::take(home.path(), false).unwrap().unwrap(), Secret::of(&home));
    let owner = std::thread::spawn(move || {
        let (mut stream, _ownership) = (door.next().unwrap(), ownership);
        let proof = secret.prove(Side::Owner, protocol::receive(&mut stream).unwrap());
        protocol::send(&mut stream, &Greeting { proof, nonce: [0; 16], release }).unwrap();
        protocol::receive::<Proof>(&mut stream).is_ok()
            && matches!(protocol::receive(&mut stream), Ok(Purpose::TakeOver))
    });
    (Handle::connect_with(&home, folder.path().join("absent")).err().unwrap(), owner.join().unwrap())
}

#[test]
fn an_earlier_owner_is_replaced_and_a_later_one_is_left_alone() {
    assert!(matches!(call_owner_of([0, 4, 9]), (Error::File { path, .. }, true) if path.ends_with("absent")));
    assert!(matches!(call_owner_of([99, 0, 0]), (Error::NewerProgram(_), false)));
}

#[test]
fn an_owner_that_dies_at_each_start_is_not_taken_for_another_program() {
    let (folder, invite) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, 1, 5, 1).invite);
    let home = Home::create(folder.path(), Identity::from_seed([1; 32]), &invite, None).unwrap();
    assert!(Handle::connect_with(&home, "false").err().unwrap().to_string().contains("keeps ending"));
}
