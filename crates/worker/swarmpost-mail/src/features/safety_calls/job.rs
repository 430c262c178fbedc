//! Sending one reply.

use swarmpost_base::MessageId;

use crate::jobs::{Answered, Job, Outcome, Task};
use crate::{Result, Tx};

pub(crate) struct ReplyJob(pub MessageId);

impl Job for ReplyJob {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.safety_calls().task(self.0)
    }

    fn take_reply(&self, tx: &Tx, _: &Task, outcome: Outcome) -> Result<Answered> {
        match outcome.answered() {
            Answered::Done => tx.safety_calls().take_outcome(self.0, None)?,
            Answered::Refused => tx.safety_calls().take_outcome(self.0, outcome.refusal())?,
            Answered::Again => {}
        }
        Ok(outcome.answered())
    }
}
