//! The folder that outlives the process but not a reboot.
//!
//! A watermark in it proves that the disk is not behind. One that was kept on a disk, or planted by another user, could
//! vouch for an old disk, so both are refused.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use data_encoding::HEXLOWER;
use rustix::process::geteuid;
use swarmpost_base::PublicKey;
use swarmpost_disk::{Disk, MemoryDisk, RealDisk};
use swarmpost_map::NodeRole;

use crate::Config;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Named by the key, so that every copy of one node's folder meets the same lock.
pub fn default_for(key: PublicKey) -> PathBuf {
    // systemd sets this for a unit with `RuntimeDirectory=`.
    let parent = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or("/dev/shm".into());
    Path::new(&parent).join(format!("swarmpost-{}", HEXLOWER.encode(&key.0[..16])))
}

/// The folder is this process's alone until the file is dropped. Two that shared one would vouch for each other's disks.
pub fn open(config: &Config, key: PublicKey) -> anyhow::Result<(Arc<dyn Disk>, Option<File>)> {
    if !is_used(config) {
        return Ok((MemoryDisk::new().shared(), None));
    }
    let folder = config.runtime_folder(key);
    RealDisk::new(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    check(config, key)?;
    let lock = File::open(&folder)?;
    lock.try_lock().with_context(|| {
        format!(
            "another process is using the runtime folder {}; is a copy of this node running?",
            folder.display()
        )
    })?;
    // Named for this very folder in this boot, so that what was copied from elsewhere is never read.
    let boot = fs::read_to_string(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}"))?;
    let facts = lock.metadata()?;
    let own = folder.join(format!("{}-{}-{}", boot.trim(), facts.dev(), facts.ino()));
    let disk = RealDisk::new(&own)?;
    // Release 0.1.0 kept them one level up. Those count for no more than a backup, wherever they came from.
    fs::rename(folder.join("watermarks"), own.join("watermarks")).ok();
    Ok((Arc::new(disk), Some(lock)))
}

pub fn check(config: &Config, key: PublicKey) -> anyhow::Result<()> {
    if !is_used(config) {
        return Ok(());
    }
    let folder = std::path::absolute(config.runtime_folder(key))?;
    let nearest = folder.ancestors().find(|each| each.exists()).unwrap_or(&folder);
    ensure!(
        is_memory_backed(nearest)?,
        "the runtime folder {} must be on a memory-backed file system, such as /run or /dev/shm; set `runtime`",
        folder.display()
    );
    if let Ok(facts) = fs::symlink_metadata(&folder) {
        ensure!(
            facts.is_dir() && facts.uid() == geteuid().as_raw() && facts.mode() & 0o022 == 0,
            "the runtime folder {} must be a real folder that only this user can write to",
            folder.display()
        );
    }
    Ok(())
}

/// Relays keep no watermark. Away from Linux there is nowhere for one, and every start counts as a reboot.
fn is_used(config: &Config) -> bool {
    config.role != NodeRole::Relay && cfg!(target_os = "linux")
}

fn is_memory_backed(path: &Path) -> anyhow::Result<bool> {
    const TMPFS: u32 = 0x0102_1994;
    const RAMFS: u32 = 0x8584_58f6;
    Ok([TMPFS, RAMFS].contains(&(rustix::fs::statfs(path)?.f_type as u32)))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn check_folder(folder: PathBuf) -> anyhow::Result<()> {
        let mut config = Config::new("".into(), NodeRole::Storage, "a".into(), "10.0.0.1:1".parse().unwrap());
        config.runtime = Some(folder);
        check(&config, PublicKey([0; 32]))
    }

    #[test]
    fn a_released_nodes_watermarks_are_handed_on() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::write(memory.path().join("watermarks"), "old").unwrap();
        let mut config = Config::new("".into(), NodeRole::Storage, "a".into(), "10.0.0.1:1".parse().unwrap());
        config.runtime = Some(memory.path().into());
        let (disk, _lock) = open(&config, PublicKey([0; 32])).unwrap();
        assert_eq!(disk.read("watermarks").unwrap().unwrap(), b"old");
    }

    #[test]
    fn only_a_private_folder_in_memory_will_do() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        check_folder(memory.path().join("new")).unwrap();

        assert!(check_folder("/proc/swarmpost".into()).unwrap_err().to_string().contains("memory-backed"));

        symlink(memory.path(), memory.path().join("link")).unwrap();
        assert!(check_folder(memory.path().join("link")).is_err());

        fs::set_permissions(memory.path(), fs::Permissions::from_mode(0o777)).unwrap();
        assert!(check_folder(memory.path().to_owned()).is_err());
    }
}
