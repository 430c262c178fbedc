//! All that an owner needs of Unix beyond files. `windows.rs` has the same for Windows.

use std::io;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use interprocess::ConnectWaitMode;
use interprocess::local_socket::{
    ConnectOptions, GenericFilePath, GenericNamespaced, ListenerOptions, Name, prelude::*,
};
pub(super) use interprocess::local_socket::{Listener, Stream};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// The lock file itself.
pub(super) const NOTICE_FILE: &str = crate::home::OWNER_FILE;

/// Keeps this process's memory, which holds the key, off the disk if it crashes.
pub fn forbid_core_dumps() -> io::Result<()> {
    // A program that collects dumps is given them whatever the limit is.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable)?;
    Ok(process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

/// The child sees to that itself, by [`detach`].
pub(super) fn start_detached(_: &mut Command) {}

/// Leaves the terminal, so that Ctrl-C and Ctrl-Z reach only the command that they were meant for.
pub(super) fn detach() {
    process::setsid().ok();
}

/// Continues the process at the other end, if a signal has stopped it.
pub(super) fn wake(stream: &Stream) {
    signal(stream, Signal::CONT);
}

pub(super) fn end(stream: &Stream) {
    signal(stream, Signal::KILL);
}

/// One in another container has no number here.
fn signal(stream: &Stream, signal: Signal) -> Option<()> {
    process::kill_process(Pid::from_raw(stream.peer_creds().ok()?.pid()?)?, signal).ok()
}

/// Whether the other end runs as this user, or as one who could read the home anyway.
fn is_own_user(stream: &Stream, home_user: u32) -> bool {
    let user = stream.peer_creds().ok().and_then(|peer| peer.euid());
    user.is_some_and(|user| [0, process::geteuid().as_raw(), home_user].contains(&user))
}

fn name(socket: &Path, elsewhere: Option<u128>) -> io::Result<Name<'static>> {
    match elsewhere {
        None => socket.to_owned().to_fs_name::<GenericFilePath>(),
        Some(number) => format!("swarmpost-{number:032x}").to_ns_name::<GenericNamespaced>(),
    }
}

pub(super) fn connect(socket: &Path, elsewhere: Option<u128>, limit: Duration) -> io::Result<Stream> {
    ConnectOptions::new()
        .name(name(socket, elsewhere)?)
        .wait_mode(ConnectWaitMode::Timeout(limit))
        .connect_sync()
}

/// `None` for another user.
pub(super) fn accept(listener: &mut Listener, home_user: u32) -> io::Result<Option<Stream>> {
    Ok(Some(listener.accept()?).filter(|stream| is_own_user(stream, home_user)))
}

pub(super) fn listen(socket: &Path, elsewhere: Option<u128>) -> io::Result<Listener> {
    // By the time that a listener is dropped, its name may be the next owner's.
    ListenerOptions::new().reclaim_name(false).name(name(socket, elsewhere)?).create_sync()
}

/// Gives a file to the home's user alone, also if root has made it. Returns that user.
pub(super) fn keep_private(file: &Path, home: &Path) -> io::Result<u32> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
    let user = home.metadata()?.uid();
    // Some file systems have neither modes nor owners.
    if !file.is_symlink() {
        std::fs::set_permissions(file, PermissionsExt::from_mode(0o600)).ok();
        lchown(file, Some(user), None).ok();
    }
    Ok(user)
}

/// What decides where this process's packets go, besides a proxy: its network namespace, and a library such as `torsocks`.
pub(super) fn surroundings() -> String {
    format!("{:?}", (std::fs::read_link("/proc/thread-self/ns/net").ok(), std::env::var_os("LD_PRELOAD")))
}
