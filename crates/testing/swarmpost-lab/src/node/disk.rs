//! A disk that can be full or slow.

use std::{io, sync::Arc, thread};

use swarmpost_disk::{Disk, File};
use tokio::sync::watch;

use super::control::Conditions;

/// Wraps a disk, or one of its files.
pub struct Faulty<T: ?Sized> {
    pub inner: Arc<T>,
    pub conditions: watch::Receiver<Conditions>,
}

impl<T: ?Sized> Faulty<T> {
    fn check_space(&self) -> io::Result<()> {
        if self.conditions.borrow().disk_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    /// Comes before the real sync, so that a power loss during the wait still drops the writes.
    fn dawdle(&self) {
        let delay = self.conditions.borrow().sync_delay;
        thread::sleep(delay);
    }

    fn wrap(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Faulty { inner, conditions: self.conditions.clone() })
    }
}

impl Disk for Faulty<dyn Disk> {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.inner.open(path)?))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.check_space()?;
        Ok(self.wrap(self.inner.create(path)?))
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        self.inner.size(path)
    }

    fn change_stamp(&self, path: &str) -> io::Result<u64> {
        self.inner.change_stamp(path)
    }

    fn birth(&self, path: &str) -> io::Result<u64> {
        self.inner.birth(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.list(folder)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.dawdle();
        self.inner.sync_folder(folder)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.check_space().map_or(Ok(0), |()| self.inner.free_bytes())
    }
}

impl File for Faulty<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_space()?;
        self.inner.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn change_stamp(&self) -> io::Result<u64> {
        self.inner.change_stamp()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.dawdle();
        self.inner.sync()
    }
}
