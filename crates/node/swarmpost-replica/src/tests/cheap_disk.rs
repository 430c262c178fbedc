//! What a machine's disk work would cost on a disk of 300 operations and 12 MB a second, with nothing cached.
//!
//! The prices are those of the lab's `host_disk`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, time::Duration};

use swarmpost_disk::{Disk, File};

pub const BYTES_PER_SECOND: f64 = 12e6;
const OPERATION: Duration = Duration::from_micros(3333);
const OPERATION_BYTES_MAX: usize = 128 << 10;

#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Bill>>);

#[derive(Default)]
struct Bill {
    is_on: bool,
    sync_delay: Duration,
    costs: Vec<Duration>,
    unsynced: BTreeMap<String, usize>,
}

/// A disk, or the file at `path`.
struct Metered<T: ?Sized> {
    inner: Arc<T>,
    meter: Meter,
    path: String,
}

impl Meter {
    pub fn wrap(&self, inner: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Metered { inner, meter: self.clone(), path: String::new() })
    }

    pub fn turn_on(&self) {
        self.bill().is_on = true;
    }

    /// Makes every sync take this much longer.
    pub fn delay_syncs(&self, delay: Duration) {
        self.bill().sync_delay = delay;
    }

    pub fn is_on(&self) -> bool {
        self.bill().is_on
    }

    /// Of each call since the last time.
    pub fn take_costs(&self) -> Vec<Duration> {
        std::mem::take(&mut self.bill().costs)
    }

    fn bill(&self) -> MutexGuard<'_, Bill> {
        self.0.lock().unwrap()
    }

    fn charge_sync(&self, bytes: usize) {
        let delay = self.bill().sync_delay;
        self.charge(OPERATION + delay, bytes);
    }

    fn charge(&self, fixed: Duration, bytes: usize) {
        let pieces = (0..bytes).step_by(OPERATION_BYTES_MAX).map(|at| OPERATION_BYTES_MAX.min(bytes - at));
        let moving =
            pieces.map(|bytes| OPERATION.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)));
        if self.is_on() {
            self.bill().costs.push(fixed + moving.sum());
        }
    }
}

impl Metered<dyn Disk> {
    fn file(&self, inner: Arc<dyn File>, path: &str) -> Arc<dyn File> {
        Arc::new(Metered { inner, meter: self.meter.clone(), path: path.into() })
    }
}

impl Disk for Metered<dyn Disk> {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.inner.open(path)?, path))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.inner.create(path)?, path))
    }

    fn birth(&self, path: &str) -> io::Result<u64> {
        self.inner.birth(path)
    }

    fn change_stamp(&self, path: &str) -> io::Result<u64> {
        self.inner.change_stamp(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.list(folder)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.inner.remove(path).map(|()| self.meter.charge(OPERATION, 0))
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.meter.charge_sync(0);
        self.inner.sync_folder(folder)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl File for Metered<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.meter.charge(Duration::ZERO, buffer.len());
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.meter.is_on() {
            *self.meter.bill().unsynced.entry(self.path.clone()).or_default() += bytes.len();
        }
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
        let unsynced = self.meter.bill().unsynced.remove(&self.path);
        self.meter.charge_sync(unsynced.unwrap_or(0));
        self.inner.sync()
    }
}
