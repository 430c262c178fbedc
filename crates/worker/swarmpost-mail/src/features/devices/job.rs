//! Reading and writing copies.

use crate::jobs::{Answered, Job, Outcome, Task};
use crate::{Result, Tx};

pub(crate) enum Copies {
    Read,
    Write,
}

impl Job for Copies {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        match self {
            Self::Read => tx.devices().read_task(),
            Self::Write => tx.devices().write_task(),
        }
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        Ok(tx.devices().take_reply(task, outcome.0)?.unwrap_or(outcome.answered()))
    }
}
