//! Shares a home with other processes, without polling it.
//!
//! Any process may read mailboxes. Only the holder of the home's lock sends the outbox and downloads attachments, so
//! that no large body crosses the link twice. The others see its work in the store, and take over when it leaves.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use notify::{RecommendedWatcher, RecursiveMode, Watcher};
use swarmpost_base::Moment;
use tokio::sync::Notify;

/// A commit's writes are announced before it is synced and can be seen. So looks follow them, at gaps that double from this.
const LOOK_GAP_MIN: Duration = Duration::from_millis(10);

pub(crate) struct Sharing {
    lock: File,
    is_held: bool,
    is_stirred: Arc<AtomicBool>,
    stirred_at: Moment,
    _watcher: RecommendedWatcher,
}

impl Sharing {
    /// `wake` is notified whenever a file in `home` changes.
    pub(crate) fn new(home: &Path, lock: File, wake: Arc<Notify>) -> notify::Result<Self> {
        let is_stirred = Arc::new(AtomicBool::new(true));
        let stir = is_stirred.clone();
        let mut watcher = notify::recommended_watcher(move |_| {
            stir.store(true, Ordering::Relaxed);
            wake.notify_one();
        })?;
        watcher.watch(home, RecursiveMode::NonRecursive)?;
        Ok(Self { lock, is_held: false, is_stirred, stirred_at: Moment::default(), _watcher: watcher })
    }

    /// When to look at the store and the lock again, if nothing stirs before.
    pub(crate) fn next_look(&mut self, now: Moment) -> Moment {
        if self.is_stirred.swap(false, Ordering::Relaxed) {
            self.stirred_at = now;
        }
        now + (now - self.stirred_at).max(LOOK_GAP_MIN)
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
