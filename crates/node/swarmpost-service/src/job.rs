//! Work that leaves the node's thread, and how its result comes back.

use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;

use crate::{Action, JobId};

/// A job that has been started. Its owner asks for the result in a flush, which follows the end of every job.
#[must_use]
pub struct Running<T>(Receiver<T>);

impl<T: Send + 'static> Running<T> {
    /// Starts `work`, under the number after `last_job`.
    pub fn start(
        last_job: &mut JobId,
        out: &mut Vec<Action>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        let (sender, result) = mpsc::sync_channel(1);
        last_job.0 += 1;
        let job = move || {
            // The owner may have lost interest.
            sender.send(work()).ok();
            Ok(Bytes::new())
        };
        out.push(Action::Job(*last_job, Box::new(job)));
        Self(result)
    }

    /// The result, once, when the job has ended.
    pub fn take(&mut self) -> Option<T> {
        self.0.try_recv().ok()
    }
}
