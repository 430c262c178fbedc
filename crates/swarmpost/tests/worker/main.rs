//! A worker's flows, through the shipped binary and a real local network.

mod batches;
mod catching_up;
mod courier;
mod deleting;
mod devices;
mod disk;
mod field;
mod groups;
mod guesses;
mod harness;
mod home;
mod honesty;
mod input;
mod labels;
mod lagging;
mod left_open;
mod letters;
mod mail;
mod mending;
mod names;
mod overlapping;
mod oversized;
mod owner;
mod people;
mod pictures;
mod printing;
mod remembering;
mod resuming;
mod roll_calls;
mod routes;
mod seizure;
mod sharing;
mod staff;
mod telling;
mod upgrade;

/// Copies a node's data folder as an image of its disk would, so that a directory node takes it for its own.
fn copy_image(from: &str, to: &str) {
    assert!(std::process::Command::new("cp").args(["-R", from, to]).status().unwrap().success());
    let [from, to] = [from, to].map(|folder| format!("{folder}/progress"));
    if std::fs::remove_file(&to).is_ok() {
        std::fs::hard_link(from, to).unwrap();
    }
}
