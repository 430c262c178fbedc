//! Takes what [`crate::Tx::keep_unqueued`] stored to the outbox. Any process on the home may do it.

use swarmpost_envelope::location;

use crate::social::{Preparation, Problem, Unqueued};
use crate::{Client, Error, Message, Packed, Result};

/// Running out of memory ends the process, and must not end every later one too.
const TRIES_MAX: u8 = 3;

impl Client {
    /// Packs and queues each message that waits for that, in the order written. It blocks for seconds on a photo.
    ///
    /// One that cannot be queued stays, with its [`Problem`]. If the store fails, it stays as it was.
    pub fn queue_unqueued(&self) -> Result<()> {
        while let Some(next) = self.read(|tx| tx.unqueued())?.into_iter().find(|one| one.problem.is_none()) {
            if let Err(problem) = self.prepare(&next)? {
                self.write(|tx| tx.update_unqueued(next.id, |one| one.problem = Some(problem)))?;
            }
        }
        Ok(())
    }

    fn prepare(&self, next: &Unqueued) -> Result<Result<(), Problem>> {
        if next.tries >= TRIES_MAX {
            return Ok(Err(problem(
                "the program ended each time that it prepared this, perhaps for lack of memory.",
            )));
        }
        self.write(|tx| tx.update_unqueued(next.id, |one| one.tries = one.tries.saturating_add(1)))?;
        let packed = match self.read(|tx| tx.unqueued_message(next.id)) {
            Ok(message) => pack(message, next.preparation),
            Err(Error::NoMessage) => Err(problem("damage to this device has lost its contents")),
            Err(error) => return Err(error),
        };
        let packed = match packed {
            Ok(packed) => packed,
            Err(problem) => return Ok(Err(problem)),
        };
        // Another process may have queued it meanwhile.
        let queued = self.write(|tx| match tx.remove_unqueued(next.id)? {
            true => tx.post_packed(&next.conversation, packed, None).map(drop),
            false => Ok(()),
        });
        match queued {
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
        (Some(_), Preparation::Original) if let Some(warning) = location(&message.data).warning() => {
            return Err(Problem { text: format!("this file {warning}."), is_location: true });
        }
        _ => message,
    };
    Packed::new(&message).map_err(problem)
}

fn problem(why: impl ToString) -> Problem {
    Problem { text: why.to_string(), is_location: false }
}
