//! Shares a home with other processes, without polling it unless the system has no watcher to spare.
//!
//! Any process may read mailboxes. Only the holder of the home's lock sends the outbox and downloads attachments, so
//! that no large body crosses the link twice. The others see its work in the store, and take over when it leaves or fails to
//! answer; see [`TransferLock`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use notify::{RecommendedWatcher, RecursiveMode, Watcher};
use swarmpost_base::Moment;
use tokio::sync::Notify;

use crate::routing::Routing;
use crate::transfer_lock::TransferLock;

/// A commit's writes are announced before it is synced and can be seen. So looks follow them, at gaps that double from this.
const LOOK_GAP_MIN: Duration = Duration::from_millis(10);
/// Other programs can use up the system's watchers. Looks this often still notice a commit within 50 ms.
const UNWATCHED_LOOK_GAP: Duration = Duration::from_millis(40);
const WATCH_RETRY: Duration = Duration::from_secs(60);

pub(crate) struct Sharing {
    pub lock: TransferLock,
    pub routing: Routing,
    is_stirred: Arc<AtomicBool>,
    stirred_at: Moment,
    home: PathBuf,
    wake: Arc<Notify>,
    /// Or when to try for one again.
    watcher: Result<RecommendedWatcher, Moment>,
}

impl Sharing {
    /// `wake` is notified whenever a file in `home` changes, from the first [`Sharing::next_look`] on.
    pub(crate) fn new(home: &Path, lock: TransferLock, routing: Routing, wake: Arc<Notify>) -> Self {
        let (is_stirred, start) = (Arc::default(), Moment::default());
        Self { lock, routing, is_stirred, stirred_at: start, home: home.into(), wake, watcher: Err(start) }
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
        let look = match self.watcher {
            Ok(_) => now + (now - self.stirred_at).max(LOOK_GAP_MIN),
            Err(_) => now + UNWATCHED_LOOK_GAP,
        };
        self.lock.due_at(now).map_or(look, |due| due.min(look))
    }

    fn watch(&self) -> notify::Result<RecommendedWatcher> {
        let (stir, wake) = (self.is_stirred.clone(), self.wake.clone());
        let mut watcher = notify::recommended_watcher(move |_| {
            stir.store(true, Ordering::Relaxed);
            wake.notify_one();
        })?;
        watcher.watch(&self.home, RecursiveMode::NonRecursive).map(|()| watcher)
    }
}
