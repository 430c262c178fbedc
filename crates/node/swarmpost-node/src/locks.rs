//! Keeps two processes off one identity, and off one data folder.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::Context;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

use crate::Config;

const LOCK_FILE: &str = "node.lock";

/// The locks last until the files are dropped, or the process dies.
pub(crate) fn take(config: &Config) -> anyhow::Result<[File; 2]> {
    let (path, data) = (config.folder.join(LOCK_FILE), config.data_folder());
    let node = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    fcntl_lock(&node, FlockOperation::NonBlockingLockExclusive)
        .with_context(|| format!("the node in {} is already running", config.folder.display()))?;
    let folder = File::open(&data)?;
    folder.try_lock().with_context(|| format!("another node is using {}", data.display()))?;
    Ok([node, folder])
}

/// The process that runs the node in `folder`. The kernel names the lock's holder, so it is never a stale number.
pub fn running_process(folder: &Path) -> io::Result<Option<Pid>> {
    let file = match File::open(folder.join(LOCK_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    Ok(fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.and_then(|lock| lock.pid))
}
