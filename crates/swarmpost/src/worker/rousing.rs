//! Gets past a command that SIGSTOP has caught with a lock on the home, which nothing can take from it.
//!
//! That command is woken, and asked to stop again as it does at Ctrl-Z: once it holds nothing. Only Linux says who holds a lock.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Once;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use super::printer;
use super::suspending::{STOP_AGAIN, has_signal};

/// Looks come at gaps that double, so that an idle follower rests. The longest is below the store's wait for a lock.
const LOOK_GAP_MIN: Duration = Duration::from_secs(1);
const LOOK_GAP_MAX: Duration = Duration::from_secs(16);

/// Keeps looking for such a command, for as long as this one runs.
pub fn watch(home: &Path) {
    static STARTED: Once = Once::new();
    let home = home.to_owned();
    let look = move || {
        let mut gap = LOOK_GAP_MIN;
        loop {
            thread::sleep(gap);
            stopped_commands()
                .iter()
                .filter(|process| holds_up(&home, process))
                .for_each(|process| rouse(process));
            gap = (2 * gap).min(LOOK_GAP_MAX);
        }
    };
    STARTED.call_once(|| _ = thread::Builder::new().spawn(look));
}

/// Whether a process is writing to the store or closing it, or has the turn to print. Reading all of `/proc/locks` would be slow.
fn holds_up(home: &Path, process: &str) -> bool {
    let main = home.join("mail.db").canonicalize().unwrap_or_default();
    let mut memory = main.clone();
    memory.as_mut_os_string().push("-shm");
    let inodes = [main, memory, home.join(printer::LOCK_FILE)].map(|file| Some(file.metadata().ok()?.ino()));
    let is_ours = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["lock:", _, _, _, "WRITE", _, file, ..] => file
            .rsplit(':')
            .next()
            .and_then(|inode| inode.parse().ok())
            .is_some_and(|inode| inodes.contains(&Some(inode))),
        _ => false,
    };
    let mut files = fs::read_dir(format!("/proc/{process}/fdinfo")).into_iter().flatten().flatten();
    files.any(|file| fs::read_to_string(file.path()).unwrap_or_default().lines().any(is_ours))
}

/// The processes that run this program, are stopped, and listen for the request to stop again.
fn stopped_commands() -> BTreeSet<String> {
    let read =
        |process: &str, name| fs::read_to_string(format!("/proc/{process}/{name}")).unwrap_or_default();
    // In a container, /proc may number processes otherwise than signals do.
    if !fs::read_link("/proc/self")
        .is_ok_and(|own| own.as_os_str() == std::process::id().to_string().as_str())
    {
        return BTreeSet::new();
    }
    let program = read("self", "comm");
    let is_one = |process: &String| {
        process.parse::<u32>().is_ok()
            && read(process, "comm") == program
            && read(process, "status").contains("State:\tT")
            && has_signal(process, "SigCgt:", STOP_AGAIN)
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).filter(is_one).collect()
}

fn rouse(process: &str) {
    if let Some((pid, request)) =
        process.parse().ok().and_then(Pid::from_raw).zip(Signal::from_named_raw(STOP_AGAIN))
    {
        kill_process(pid, request).and_then(|()| kill_process(pid, Signal::CONT)).ok();
    }
}
