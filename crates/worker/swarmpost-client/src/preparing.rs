//! Takes what [`crate::Tx::keep_unqueued`] stored to the outbox. Any process on the home may do it.

use std::fs::{File, TryLockError};

use swarmpost_envelope::location_warning;

use crate::home::private;
use crate::requests::{CountTries, GetUnqueued, ListUnqueued, NoteProblem, QueuePrepared};
use crate::social::{Preparation, Problem, Unqueued};
use crate::{Error, Handle, Message, Packed, Result};

/// Running out of memory ends the process, and must not end every later one too.
const TRIES_MAX: u8 = 3;
const LOCK_FILE: &str = "preparing.lock";

impl Handle {
    /// Packs and queues each message that waits for that, in the order written. It blocks for seconds on a photo.
    ///
    /// One that cannot be queued stays, with its [`Problem`]. If the store fails, it stays as it was.
    pub fn queue_unqueued(&self) -> Result<()> {
        let first =
            || Ok::<_, Error>(self.call(ListUnqueued {})?.into_iter().find(|one| one.problem.is_none()));
        while first()?.is_some() {
            // Only the holder counts tries, so every try that it finds counted was cut short. The others do not wait
            // for it, since it may be suspended.
            let lock = self.home().and_then(|home| private().open(home.join(LOCK_FILE)).ok());
            let counts = !matches!(lock.as_ref().map(File::try_lock), Some(Err(TryLockError::WouldBlock)));
            let Some(next) = first()? else { break };
            let prepared = if counts { self.prepare_counting(&next) } else { self.prepare(&next) };
            if let Err(problem) = prepared? {
                self.call(NoteProblem { id: next.id, problem })?;
            }
        }
        Ok(())
    }

    fn prepare_counting(&self, next: &Unqueued) -> Result<Result<(), Problem>> {
        if next.tries >= TRIES_MAX {
            return Ok(Err(problem(
                "the program ended each time that it prepared this, perhaps for lack of memory.",
            )));
        }
        let count = |tries| self.call(CountTries { id: next.id, tries });
        count(next.tries + 1)?;
        self.prepare(next).inspect_err(|_| _ = count(next.tries))
    }

    fn prepare(&self, next: &Unqueued) -> Result<Result<(), Problem>> {
        let packed = match self.call(GetUnqueued { id: next.id }) {
            Ok(message) => pack(message, next.preparation),
            Err(Error::NoMessage) => Err(problem("damage to this device has lost its contents")),
            Err(error) => return Err(error),
        };
        let packed = match packed {
            Ok(packed) => packed,
            Err(problem) => return Ok(Err(problem)),
        };
        match self.call(QueuePrepared { id: next.id, packed }) {
            Err(error @ (Error::Input(_) | Error::Seal(_) | Error::OutboxFull | Error::NoRoom { .. })) => {
                Ok(Err(problem(error)))
            }
            queued => queued.map(Ok),
        }
    }
}

fn pack(message: Message, how: Preparation) -> Result<Packed, Problem> {
    let message = match (&message.file_name, how) {
        (Some(name), Preparation::Photo) => {
            let photo = Message::photo(name, &message.data)
                .map_err(|error| problem(format!("{error}. “Original” sends it as it is.")))?;
            Message { text: message.text, urgent: message.urgent, ..photo }
        }
        (Some(_), Preparation::Original) if let Some(warning) = location_warning(&message.data) => {
            return Err(Problem { text: format!("this file {warning}."), is_location: true });
        }
        _ => message,
    };
    Packed::new(&message).map_err(problem)
}

fn problem(why: impl ToString) -> Problem {
    Problem { text: why.to_string(), is_location: false }
}
