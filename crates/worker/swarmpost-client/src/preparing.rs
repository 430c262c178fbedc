//! Takes what [`crate::Tx::keep_unqueued`] stored to the outbox. Any process on the home may do it.

use std::fs::{File, TryLockError};

use swarmpost_core::preparing::{begin, first};

use crate::home::private;
use crate::{Handle, Result};

const LOCK_FILE: &str = "preparing.lock";

impl Handle {
    /// Packs and queues each message that waits for that, in the order written. It blocks for seconds on a photo.
    ///
    /// One that cannot be queued stays, with its problem. If the store fails, it stays as it was.
    pub fn queue_unqueued(&self) -> Result<()> {
        while first(self)?.is_some() {
            // Only the holder counts tries. The others do not wait for it, since it may be suspended.
            let lock = self.home().and_then(|home| private().open(home.join(LOCK_FILE)).ok());
            let counts = !matches!(lock.as_ref().map(File::try_lock), Some(Err(TryLockError::WouldBlock)));
            let Some(next) = first(self)? else { break };
            if let Some((this, job)) = begin(self, &next, counts)? {
                this.end(self, job.run())?;
            }
        }
        Ok(())
    }
}
