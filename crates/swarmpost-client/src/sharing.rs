//! Shares a home with other processes, without polling it unless the system has no watcher to spare.
//!
//! Any process may read mailboxes. Only the holder of the home's lock sends the outbox and downloads attachments, so
//! that no large body crosses the link twice. The others see its work in the store, and take over when it leaves.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use notify::{RecommendedWatcher, RecursiveMode, Watcher};
use swarmpost_base::Moment;
use tokio::sync::Notify;

/// A commit's writes are announced before it is synced and can be seen. So looks follow them, at gaps that double from this.
const LOOK_GAP_MIN: Duration = Duration::from_millis(10);
/// Other programs can use up the system's watchers. Looks this often still notice a commit within 50 ms.
const UNWATCHED_LOOK_GAP: Duration = Duration::from_millis(40);
const WATCH_RETRY: Duration = Duration::from_secs(60);

pub(crate) struct Sharing {
    lock: File,
    is_held: bool,
    is_stirred: Arc<AtomicBool>,
    stirred_at: Moment,
    home: PathBuf,
    wake: Arc<Notify>,
    /// Or when to try for one again.
    watcher: Result<RecommendedWatcher, Moment>,
}

impl Sharing {
    /// `wake` is notified whenever a file in `home` changes, from the first [`Sharing::next_look`] on.
    pub(crate) fn new(home: &Path, lock: File, wake: Arc<Notify>) -> Self {
        let (is_stirred, start) = (Arc::default(), Moment::default());
        Self {
            lock,
            is_held: false,
            is_stirred,
            stirred_at: start,
            home: home.into(),
            wake,
            watcher: Err(start),
        }
    }

    /// When to look at the store and the lock again, if nothing stirs before.
    pub(crate) fn next_look(&mut self, now: Moment) -> Moment {
        if self.watcher.as_ref().is_err_and(|retry_at| *retry_at <= now) {
            self.stirred_at = now;
            self.watcher = self.watch().map_err(|error| {
                tracing::debug!(%error, "the home cannot be watched, and is polled");
                now + WATCH_RETRY
            });
        }
        if self.is_stirred.swap(false, Ordering::Relaxed) {
            self.stirred_at = now;
        }
        match self.watcher {
            Ok(_) => now + (now - self.stirred_at).max(LOOK_GAP_MIN),
            Err(_) => now + UNWATCHED_LOOK_GAP,
        }
    }

    fn watch(&self) -> notify::Result<RecommendedWatcher> {
        let (stir, wake) = (self.is_stirred.clone(), self.wake.clone());
        let mut watcher = notify::recommended_watcher(move |_| {
            stir.store(true, Ordering::Relaxed);
            wake.notify_one();
        })?;
        watcher.watch(&self.home, RecursiveMode::NonRecursive).map(|()| watcher)
    }

    /// Takes the lock or gives it up, and returns whether that changed anything.
    pub(crate) fn hold_lock(&mut self, is_wanted: bool) -> bool {
        let has_changed = match (self.is_held, is_wanted) {
            (false, true) => self.lock.try_lock().is_ok(),
            (true, false) => self.lock.unlock().is_ok(),
            _ => false,
        };
        if has_changed && !is_wanted {
            // Unlocking is not announced, and this is.
            self.lock.set_modified(SystemTime::now()).ok();
        }
        self.is_held ^= has_changed;
        has_changed
    }
}
