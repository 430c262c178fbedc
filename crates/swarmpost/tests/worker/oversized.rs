//! Endless and huge input, under a cap on memory and time.

use std::fs::File;
use std::process::Command;

use crate::harness::{PROGRAM, World};

/// In KiB, and in seconds of CPU.
const CAPS: &str = "ulimit -d 500000 && ulimit -t 5 && exec \"$0\" \"$@\"";
const BAD_INPUT: i32 = 2;

#[test]
fn every_command_that_reads_a_file_or_its_input_refuses_too_much_of_it() {
    let world = World::stopped();
    let (ann, huge, new) = (world.worker("ann"), world.path("huge"), world.path("new"));
    File::create(&huge).unwrap().set_len(8 << 30).unwrap();
    let (home, invite) = (ann.home.to_str().unwrap(), world.invite_file());
    for file in [huge.as_str(), "/dev/zero"] {
        let node =
            ["node", "init", "--dir", &new, "--role", "relay", "--address", "127.0.0.1:1", "--network", file];
        let commands: [&[&str]; 7] = [
            &["--home", home, "send", &ann.address, "--file", file],
            &["--home", home, "send", &ann.address, "-"],
            &["--home", &new, "init", "--invite", file],
            &["--home", &new, "restore", "--invite", &invite],
            &["network", "init", "--dir", &new, file],
            &["network", "init", "--dir", &new, "-"],
            &node,
        ];
        for arguments in commands {
            let mut command = Command::new("sh");
            command.args(["-c", CAPS, PROGRAM]).args(arguments).stdin(File::open(file).unwrap());
            let output = command.output().unwrap();
            let complaint = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(BAD_INPUT), "{arguments:?}: {complaint:.300}");
            assert!(
                complaint.len() < 500 && !complaint.contains("memory"),
                "{arguments:?}: {complaint:.300}"
            );
        }
    }
    assert!(!std::path::Path::new(&new).exists());
    assert_eq!(ann.ok(&["--json", "outbox"]), "");
}

#[test]
fn too_large_a_spreadsheet_line_or_set_of_files_is_refused_with_its_limit() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let [large, huge] = [("large", 21 << 20), ("huge", 176 << 20)].map(|(name, bytes)| {
        File::create(world.path(name)).unwrap().set_len(bytes).unwrap();
        world.path(name)
    });
    ann.fails(&["staff", "import", "/dev/zero", "--invites", &world.path("invites")], BAD_INPUT, "32 MiB");
    ann.fails(&[&["send", &ann.address, "--file"][..], &[large.as_str(); 5]].concat(), BAD_INPUT, "100 MiB");
    let mut lines = Command::new(PROGRAM);
    lines.arg("--home").arg(&ann.home).args(["send", "--json-lines", "--timeout", "0"]);
    let output = lines.stdin(File::open(huge).unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("too long"), "{output:?}");
    assert_eq!((output.status.code(), ann.ok(&["--json", "outbox"])), (Some(BAD_INPUT), String::new()));
}
