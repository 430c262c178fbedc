//! A disk that does one thing at a time, for all of a node's logs.

use std::{collections::VecDeque, time::Duration};

use swarmpost_base::NodeId;
use swarmpost_service::{Event, JobId};

use crate::World;

/// One process's jobs. The first is running.
pub(crate) type DiskQueue = VecDeque<JobId>;

impl World {
    /// From now on the node's jobs run one after another, and each of their fsyncs takes `1 / per_second`. No fault ends that.
    pub fn limit_fsyncs(&mut self, node: NodeId, per_second: u32) {
        self.note(format_args!("limit the disk of {node} to {per_second} fsyncs a second"));
        self.node_mut(node).fsync_time = Some(Duration::from_secs(1) / per_second);
    }

    /// How many jobs are at such a disk.
    pub fn queued_jobs(&self, node: NodeId) -> usize {
        self.node(node).process.as_ref().map_or(0, |process| process.disk_queue.len())
    }

    pub(crate) fn queue_job(&mut self, id: NodeId, job: JobId) {
        let Some(process) = self.process(id) else { return };
        process.disk_queue.push_back(job);
        if process.disk_queue.len() == 1 {
            self.begin_next_job(id);
        }
    }

    /// A job takes effect after its first fsync's time, and ends after its last one's.
    fn begin_next_job(&mut self, id: NodeId) {
        let Some(job) = self.process(id).and_then(|process| process.disk_queue.front().copied()) else {
            return;
        };
        let fsync_time = self.node(id).fsync_time.unwrap_or_default();
        self.after_in(id, fsync_time, move |world| {
            let before = world.disk(id).fsync_count();
            let result = world.run_job(id, job);
            let further = (world.disk(id).fsync_count() - before).saturating_sub(1);
            let queued = world.queued_jobs(id);
            tracing::debug!(node = %id, s = world.elapsed.as_secs(), fsyncs = world.disk(id).fsync_count() - before, queued, "a job has run");
            world.after_in(id, fsync_time * further as u32, move |world| {
                if let Some(result) = result {
                    world.deliver(id, Event::JobDone(job, result), None);
                }
                world.process(id).map(|process| process.disk_queue.pop_front());
                world.begin_next_job(id);
            });
        });
    }
}
