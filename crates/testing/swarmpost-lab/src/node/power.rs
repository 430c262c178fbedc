//! Power loss on a real file system.
//!
//! Writes go to the real files at once, so a killed process loses nothing, as in life. Beside them the lab keeps what is
//! durable: a shadow tree of hard links for the names that a folder sync has covered, and a journal of the writes that no
//! file sync has. Cutting the power rebuilds the folder from those two.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io,
    os::unix::fs::{DirEntryExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use swarmpost_disk::{Disk, File};

use super::journal::Journal;
use crate::{
    files::{copy_tree, files_under, remove_tree},
    lock,
};

/// A real folder, and where the lab keeps what is durable of it.
#[derive(Clone)]
pub struct Volatile {
    root: PathBuf,
    state: PathBuf,
}

impl Volatile {
    pub fn new(root: PathBuf) -> Self {
        Self { state: root.with_extension("durable"), root }
    }

    /// Wraps `inner`, which must be the disk at this folder. The first time, all that is there counts as durable.
    pub fn track(&self, inner: Arc<dyn Disk>) -> io::Result<Arc<dyn Disk>> {
        if !self.names().exists() {
            let draft = self.state.join("draft");
            remove_tree(&draft)?;
            copy_tree(&self.root, &draft, |from, to| fs::hard_link(from, to))?;
            fs::rename(draft, self.names())?;
        }
        let journal = Arc::new(Mutex::new(Journal::open(&self.state.join("journal"))?));
        Ok(Arc::new(TrackedDisk { inner, folder: self.clone(), journal }))
    }

    /// Drops all that was not synced. The node must be dead.
    pub fn cut_power(&self) -> io::Result<()> {
        if self.names().exists() {
            let journal = Journal::open(&self.state.join("journal"))?;
            for path in files_under(&self.names())? {
                journal.undo(fs::metadata(&path)?.ino(), &path)?;
            }
            remove_tree(&self.root)?;
            fs::rename(self.names(), &self.root)?;
        }
        self.forget()
    }

    /// Takes the folder as it now is to be durable. The node must be dead.
    pub fn forget(&self) -> io::Result<()> {
        remove_tree(&self.state)
    }

    fn names(&self) -> PathBuf {
        self.state.join("names")
    }
}

struct TrackedDisk {
    inner: Arc<dyn Disk>,
    folder: Volatile,
    journal: Arc<Mutex<Journal>>,
}

struct TrackedFile {
    inner: Arc<dyn File>,
    inode: u64,
    journal: Arc<Mutex<Journal>>,
}

impl TrackedDisk {
    fn wrap(&self, path: &str, inner: Arc<dyn File>) -> io::Result<Arc<TrackedFile>> {
        let inode = fs::metadata(self.folder.root.join(path))?.ino();
        Ok(Arc::new(TrackedFile { inner, inode, journal: self.journal.clone() }))
    }
}

/// It gives no change stamps, since its own links to a file would pass for another program's writes.
impl Disk for TrackedDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let _names = lock(&self.journal);
        Ok(self.wrap(path, self.inner.open(path)?)?)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut journal = lock(&self.journal);
        // A file that is replaced keeps its inode, in case the old name is the one that survives.
        if self.folder.root.join(path).exists() {
            self.inner.remove(path)?;
        }
        let file = self.wrap(path, self.inner.create(path)?)?;
        // The inode may have been another file's.
        journal.note_sync(file.inode, u64::MAX)?;
        Ok(file)
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        self.inner.size(path)
    }

    fn birth(&self, path: &str) -> io::Result<u64> {
        self.inner.birth(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.list(folder)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let _names = lock(&self.journal);
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let _names = lock(&self.journal);
        self.inner.remove(path)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.inner.sync_folder(folder)?;
        let _names = lock(&self.journal);
        let (real, shadow) = (self.folder.root.join(folder), self.folder.names().join(folder));
        fs::create_dir_all(&shadow)?;
        let (now, mut durable) = (inodes_in(&real)?, inodes_in(&shadow)?);
        for (name, inode) in now {
            if durable.remove(&name) != Some(inode) {
                // Linked aside and then renamed, so that a kill here cannot lose a name that was durable.
                let draft = self.folder.state.join("link");
                remove_tree(&draft)?;
                fs::hard_link(real.join(&name), &draft)?;
                fs::rename(draft, shadow.join(name))?;
            }
        }
        durable.into_keys().try_for_each(|name| fs::remove_file(shadow.join(name)))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl TrackedFile {
    /// Notes how the file is before the bytes from `start` to `end` change. The lock is held until they have, so
    /// that a sync's mark never covers a change that is still to come.
    fn before_change(&self, start: u64, end: u64) -> io::Result<MutexGuard<'_, Journal>> {
        let mut journal = lock(&self.journal);
        let size = self.inner.size()?;
        let mut overwritten = vec![0; end.min(size).saturating_sub(start) as usize];
        self.inner.read_at(&mut overwritten, start.min(size))?;
        journal.note_change(self.inode, size, start, overwritten)?;
        Ok(journal)
    }
}

impl File for TrackedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let _changing = self.before_change(offset, offset + bytes.len() as u64)?;
        self.inner.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _changing = self.before_change(size, u64::MAX)?;
        self.inner.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        let mark = lock(&self.journal).mark();
        self.inner.sync()?;
        lock(&self.journal).note_sync(self.inode, mark)
    }
}

/// The files directly in `folder`, which may be missing.
fn inodes_in(folder: &Path) -> io::Result<BTreeMap<OsString, u64>> {
    let mut inodes = BTreeMap::new();
    if folder.exists() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                inodes.insert(entry.file_name(), entry.ino());
            }
        }
    }
    Ok(inodes)
}

#[cfg(test)]
mod tests {
    use swarmpost_disk::RealDisk;

    use super::*;

    fn boot(root: &Path) -> (Volatile, Arc<dyn Disk>) {
        let folder = Volatile::new(root.join("data"));
        let disk = folder.track(Arc::new(RealDisk::new(root.join("data")).unwrap())).unwrap();
        (folder, disk)
    }

    #[test]
    fn unsynced_writes_outlive_a_kill_but_not_a_later_power_loss() {
        let root = tempfile::tempdir().unwrap();
        let (_, disk) = boot(root.path());
        disk.replace("log/a", b"synced bytes").unwrap();
        let file = disk.open("log/a").unwrap();
        file.write_at(b"LOST", 2).unwrap();
        file.truncate(8).unwrap();
        file.write_at(b" and a longer tail", 8).unwrap();

        let (folder, disk) = boot(root.path());
        assert_eq!(disk.read("log/a").unwrap().unwrap(), b"syLOST b and a longer tail");
        folder.cut_power().unwrap();
        assert_eq!(boot(root.path()).1.read("log/a").unwrap().unwrap(), b"synced bytes");
    }

    #[test]
    fn names_survive_only_as_their_folder_was_last_synced() {
        let root = tempfile::tempdir().unwrap();
        let (folder, disk) = boot(root.path());
        for name in ["removed", "renamed", "replaced", "really-removed"] {
            disk.replace(name, name.as_bytes()).unwrap();
        }
        disk.remove("really-removed").unwrap();
        disk.sync_folder("").unwrap();
        disk.remove("removed").unwrap();
        disk.rename("renamed", "new-name").unwrap();
        disk.create("replaced").unwrap().sync().unwrap();
        disk.create("nameless").unwrap().sync().unwrap();

        folder.cut_power().unwrap();
        let (_, disk) = boot(root.path());
        assert_eq!(disk.list("").unwrap(), ["removed", "renamed", "replaced"]);
        assert_eq!(disk.read("replaced").unwrap().unwrap(), b"replaced");
    }
}
