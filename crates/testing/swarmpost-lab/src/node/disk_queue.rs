//! A disk's queue, which several processes may share. It serves them in the order in which they ask.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fs, io, os::fd::AsRawFd, path::Path, ptr, thread, time::Duration};

/// The time at which the queue will be empty, in nanoseconds.
pub struct Queue(&'static AtomicU64);

impl Queue {
    /// Opens the queue that is kept in the file `shared`, or one for this process alone.
    pub fn open(shared: Option<&Path>) -> io::Result<Self> {
        let Some(path) = shared else { return Ok(Self(Box::leak(Box::default()))) };
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<u64>() as u64)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the mapping is aligned and never undone, and every process uses it only as this atomic.
        unsafe {
            match libc::mmap(ptr::null_mut(), size_of::<u64>(), access, libc::MAP_SHARED, file.as_raw_fd(), 0)
            {
                libc::MAP_FAILED => Err(io::Error::last_os_error()),
                address => Ok(Self(AtomicU64::from_ptr(address.cast()))),
            }
        }
    }

    /// Blocks until all that is queued has been served, and for `time` more.
    pub fn wait(&self, time: Duration) {
        let now = Self::now();
        let end = |free_at| Duration::from_nanos(free_at).max(now) + time;
        let update = self.0.fetch_update(SeqCst, SeqCst, |free_at| Some(end(free_at).as_nanos() as u64));
        thread::sleep(end(update.unwrap_or_default()).saturating_sub(Self::now()));
    }

    /// The wall clock, since the file outlives a reboot.
    pub fn now() -> Duration {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    #[cfg(test)]
    pub fn free_at(&self) -> Duration {
        Duration::from_nanos(self.0.load(SeqCst))
    }
}

#[test]
fn those_who_open_one_file_wait_behind_each_other() {
    let (folder, began) = (tempfile::tempdir().unwrap(), Queue::now());
    let queues = [(); 4].map(|()| Queue::open(Some(&folder.path().join("queue"))).unwrap());
    thread::scope(|scope| {
        queues.iter().for_each(|queue| drop(scope.spawn(|| queue.wait(Duration::from_millis(50)))));
    });
    assert!(queues.iter().all(|queue| queue.free_at() >= began + Duration::from_millis(200)));
    assert!(Queue::now() >= queues[0].free_at());
}
