//! The process that owns a home, when it is killed, frozen, replaced or called by a stranger.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::{fs::PermissionsExt, net::UnixStream};

use rustix::process::{Pid, Signal, kill_process};
use swarmpost_client::requests::{Outbox, Post, Who};
use swarmpost_client::{Client, Error, Handle, Home, Key, Message, Options, Packed};

use crate::harness::*;

pub fn owner_of(worker: &Worker) -> Option<Pid> {
    let socket = UnixStream::connect(worker.home.join("owner.socket")).ok()?;
    Some(rustix::net::sockopt::socket_peercred(socket).ok()?.pid)
}

fn handle(worker: &Worker) -> Handle {
    Handle::connect_with(&Home::unlock(&worker.home, None).unwrap(), PROGRAM).unwrap()
}

pub fn is_owned(worker: &Worker) -> bool {
    File::open(worker.home.join("owner.lock")).unwrap().try_lock_shared().is_err()
}

#[test]
fn an_owner_ends_with_its_last_caller_and_has_closed_the_store_by_then() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let (first, second) = (handle(&ann), handle(&ann));
    let owner = owner_of(&ann).unwrap();
    drop(first);
    ann.ok(&["low-data", "on"]);
    assert_eq!(owner_of(&ann), Some(owner));
    drop(second);
    assert!(
        !is_owned(&ann) && !ann.home.join("mail.db-wal").exists() && !ann.home.join("owner.socket").exists()
    );

    let killed = ann.start(&["ui"]);
    killed.next_line();
    drop(killed);
    eventually(|| !is_owned(&ann));
}

#[test]
fn each_command_takes_effect_once_however_often_its_owner_is_killed() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let (client, mut rows) = (handle(&ann), Vec::new());
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            for _ in 0..20 {
                eventually(|| owner_of(&ann).is_some());
                std::thread::sleep(std::time::Duration::from_millis(rand::random_range(100..200)));
                let owner = owner_of(&ann).unwrap();
                kill_process(owner, Signal::KILL).unwrap();
                eventually(|| owner_of(&ann) != Some(owner));
            }
        });
        while !killer.is_finished() {
            rows.push(client.post(&ann.address, Message::text("once")).unwrap());
        }
    });
    assert_eq!(client.call(Outbox { conversation: None }).unwrap(), rows);
}

#[test]
fn a_command_that_is_repeated_under_its_key_gives_its_first_answer() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let packed = Packed::new(&Message::text("once")).unwrap();
    let post = Post { to: Who::Named(ann.address.clone()), packed, label: None };
    let rows = [1, 1, 2].map(|key| handle(&ann).call_under(Some(Key([key; 16])), post.clone()).unwrap().0);
    assert!(rows[0] == rows[1] && rows[1] != rows[2]);
    assert_eq!(ann.json(&["outbox"]).len(), 2);
}

#[test]
fn a_follower_outlasts_an_owner_that_is_killed_or_stopped() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let follower = ann.start(&["fetch", "--follow"]);
    for (text, signal) in [("first", Signal::KILL), ("second", Signal::STOP), ("third", Signal::STOP)] {
        bob.send(&ann.address, text);
        assert_eq!(follower.next_line()["text"], text);
        eventually(|| ann.status()["new"] == 0);
        kill_process(owner_of(&ann).unwrap(), signal).unwrap();
    }
    ann.send(&bob.address, "past it");
}

#[test]
fn k23_mail_is_queued_past_an_owner_that_stays_frozen_inside_a_write() {
    queue_past_a_frozen_write(&[]);
}

#[test]
#[should_panic(expected = "is frozen")]
fn open_k23_mail_is_queued_past_a_program_that_stays_frozen_inside_a_write() {
    queue_past_a_frozen_write(&[2, 1, 0]);
}

/// The `notice` is what the owner says of itself.
fn queue_past_a_frozen_write(notice: &[u8]) {
    let world = World::stopped();
    let ann = world.worker("ann");
    std::fs::write(ann.home.join("owner.lock"), notice).unwrap();
    // No signal thaws this one, as under a debugger or in a frozen cgroup.
    let script = "import fcntl, os, socket, sqlite3, sys, time
os.chdir(sys.argv[1]); lock = open('owner.lock'); fcntl.flock(lock, fcntl.LOCK_EX)
door = socket.socket(socket.AF_UNIX); door.bind('owner.socket'); door.listen()
store = sqlite3.connect('mail.db'); store.execute('BEGIN IMMEDIATE'); print(flush=True); time.sleep(100)";
    let mut frozen = std::process::Command::new("python3");
    let mut frozen =
        frozen.args(["-c", script]).arg(&ann.home).stdout(std::process::Stdio::piped()).spawn().unwrap();
    frozen.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let sent = ann.run(&["send", &ann.address, "urgent", "--timeout", "0"]);
    frozen.kill().and_then(|()| frozen.wait()).unwrap();
    assert_eq!((sent.code, texts(&ann.json(&["outbox"]))), (0, vec!["urgent".to_owned()]), "{sent:?}");
}

#[test]
fn a_program_takes_a_home_over_and_its_commands_go_on() {
    let (world, runtime) = (World::running(), tokio::runtime::Runtime::new().unwrap());
    let (ann, bob, _entered) = (world.worker("ann"), world.worker("bob"), runtime.enter());
    let (follower, home) = (ann.start(&["fetch", "--follow"]), Home::unlock(&ann.home, None).unwrap());
    let gets_through = |text| {
        bob.send(&ann.address, text);
        assert_eq!(follower.next_line()["text"], text);
    };
    gets_through("before");
    let program = Client::open(&home, Options { online: false, ..Options::default() }).unwrap();
    assert_eq!(owner_of(&ann), Some(rustix::process::getpid()));
    assert!(matches!(Client::open(&home, Options::default()), Err(Error::HomeInUse(_))));
    gets_through("during");
    drop(program);
    gets_through("after");
}

#[test]
fn a_locked_home_that_is_open_serves_nobody_without_its_passphrase() {
    let world = World::stopped();
    let mut ann = world.worker("ann");
    assert_eq!(ann.run_with_input(&["passphrase"], "secret\n").code, 0);
    fs::write(world.path("passphrase"), "secret").unwrap();
    ann.passphrase_file = Some(world.path("passphrase"));
    let page = ann.start(&["ui"]);
    page.next_line();
    ann.passphrase_file = None;
    ann.fails(&["status"], 1, "passphrase");

    let path = ann.home.join("owner.socket");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
    // In CBOR: a nonce, a proof that is wrong, and a wish to watch, which an empty frame would grant.
    let frames =
        [[&[0x90][..], &[0; 16]].concat(), [&[0x98, 32][..], &[0; 32]].concat(), b"\x65Watch".to_vec()];
    let mut socket = UnixStream::connect(path).unwrap();
    socket
        .write_all(&frames.map(|frame| [&(frame.len() as u32).to_be_bytes()[..], &frame].concat()).concat())
        .unwrap();
    let mut length = [0; 4];
    socket.read_exact(&mut length).unwrap();
    socket.read_exact(&mut vec![0; u32::from_be_bytes(length) as usize]).unwrap();
    assert!(socket.read_exact(&mut length).is_err(), "something followed the greeting");
}

#[test]
fn a_home_whose_path_is_too_long_for_a_socket_has_one_owner_which_its_copy_does_not_share() {
    let world = World::stopped();
    let (ann, copy) = (world.worker(&"ann".repeat(50)), world.newcomer(&"copy".repeat(50)));
    let client = handle(&ann);
    assert!(
        std::process::Command::new("cp").arg("-r").args([&ann.home, &copy.home]).status().unwrap().success()
    );
    ann.ok(&["send", &ann.address, "original", "--timeout", "0"]);
    copy.ok(&["send", &ann.address, "copy", "--timeout", "0"]);
    assert_eq!(client.call(Outbox { conversation: None }).unwrap().len(), 1);
    assert_eq!(texts(&copy.json(&["outbox"])), ["copy"]);
}

#[test]
fn an_owner_keeps_no_lock_of_the_command_that_started_it() {
    let world = World::stopped();
    let (ann, lock) = (world.worker("ann"), world.path("job.lock"));
    let mut job = std::process::Command::new("flock");
    job.args([&lock, PROGRAM, "send", "--json-lines", "--home"]).arg(&ann.home);
    let mut job = job.stdin(std::process::Stdio::piped()).spawn().unwrap();
    eventually(|| owner_of(&ann).is_some());
    let _other = handle(&ann);
    assert!(job.wait().unwrap().success());
    File::open(lock).unwrap().try_lock().unwrap();
}
