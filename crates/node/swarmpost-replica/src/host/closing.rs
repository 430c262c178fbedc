//! The last step of a clean stop: the note that lets a copy count for more than a suspect after a reboot.

use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::Moment;
use swarmpost_service::{Action, JobId};

use super::Replicas;
use crate::{Io, watermark};

/// A stop waits no longer than this for the note's fsync.
const NOTE_WAIT: Duration = Duration::from_secs(3);

/// A node that has sent its last frame.
pub struct Closing {
    /// The job that writes the note, while it runs.
    pub job: Option<JobId>,
    pub deadline: Moment,
}

impl Replicas {
    /// Ends all work for good, and starts writing the note of a clean stop. Calling it again does nothing.
    pub fn close(&mut self, io: &mut Io<'_>) {
        if self.closing.is_some() {
            return;
        }
        let fresh: Vec<_> =
            self.groups.values_mut().filter_map(|group| group.stop_cleanly(&mut self.node)).collect();
        let job = (!fresh.is_empty()).then(|| {
            // An older note holds until its copy is recorded again.
            let (data, mut notes) = (self.data.clone(), self.node.watermarks.notes().clone());
            notes.extend(fresh.into_iter().map(|note| (note.identity.group, note)));
            io.last_job.0 += 1;
            let write = move || watermark::write_notes(&data, &notes).map(|()| Bytes::new());
            io.out.push(Action::Job(*io.last_job, Box::new(write)));
            *io.last_job
        });
        self.closing = Some(Closing { job, deadline: io.now.moment + NOTE_WAIT });
    }

    /// After [`Replicas::close`]: whether the note is fsynced, or has been given up.
    pub fn is_closed(&self) -> bool {
        self.closing
            .as_ref()
            .is_some_and(|closing| closing.job.is_none() || self.node.now >= closing.deadline)
    }
}
