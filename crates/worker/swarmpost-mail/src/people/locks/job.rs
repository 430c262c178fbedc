//! Offering or fetching one person's lock.

use swarmpost_envelope::Address;
use swarmpost_wire::record::{Known, RecordPage};

use crate::jobs::{Answered, Job, Outcome, Task};
use crate::{Result, Tx};

pub(crate) struct LockJob(pub Address);

impl Job for LockJob {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.locks().task(self.0)
    }

    fn take_record(&self, tx: &Tx, task: &Task, _: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        tx.locks().take_record(self.0, Some(task.doubts), &pages)
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        match outcome.answered() {
            Answered::Again => Ok(Answered::Again),
            _ => tx.locks().take_reply(self.0, &task.request.op, outcome.refusal()),
        }
    }
}
