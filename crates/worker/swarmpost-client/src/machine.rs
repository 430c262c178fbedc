//! Keeps a home on a network file system to one machine at a time.
//!
//! SQLite's processes share memory, so those of two machines would overwrite each other's commits. A file names the
//! machine, and each process that has the store open holds a shared lock on it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use swarmpost_system::FileExt;

use crate::home::private;
use crate::{Error, Result};

const FILE: &str = "machine.lock";
/// It differs between machines that were cloned, and is the same in one machine's containers.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Together, long enough for the first processes after a boot to get out of each other's way.
const TRIES: u32 = 40;
const GAP_MAX_MS: u64 = 100;

/// Returns the lock to hold. A full disk, or a system without the means, must not keep anybody from their mail.
pub(crate) fn claim(home: &Path) -> Result<Option<File>> {
    let found = fs::read(BOOT_ID).and_then(|own| {
        let file = private().read(true).open(home.join(FILE))?;
        Ok(is_claimed(&file, &own)?.then_some(file))
    });
    found.map_or(Ok(None), |file| file.map(Some).ok_or_else(|| Error::OtherMachine(home.into())))
}

fn is_claimed(file: &File, own: &[u8]) -> io::Result<bool> {
    let is_taken = |tried| match tried {
        Err(TryLockError::Error(error)) => Err(error),
        tried => Ok(tried.is_ok()),
    };
    let mut named = vec![0; own.len()];
    for _ in 0..TRIES {
        if is_taken(file.try_lock_shared())? && file.read_exact_at(&mut named, 0).is_ok() && named == own {
            return Ok(true);
        }
        file.unlock()?;
        if is_taken(file.try_lock())? {
            file.write_all_at(own, 0).and_then(|()| file.unlock())?;
        } else {
            std::thread::sleep(Duration::from_millis(rand::random_range(0..GAP_MAX_MS)));
        }
    }
    Ok(false)
}
