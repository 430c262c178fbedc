//! Takes what [`crate::requests::Accept`] stored to the outbox. The work is seconds for a photo, so a caller does it.

use serde::{Deserialize, Serialize};
use swarmpost_envelope::{Message, Packed, location_warning};
use swarmpost_mail::social::{Preparation, Problem, Unqueued};
use swarmpost_mail::{Error, Result};

use crate::Caller;
use crate::requests::{CountTries, GetUnqueued, ListUnqueued, NoteProblem, QueuePrepared};

/// Running out of memory ends the process, and must not end every later one too.
const TRIES_MAX: u8 = 3;

/// A message as it was written, and what is to be done with it.
#[derive(Serialize, Deserialize)]
pub struct Job {
    message: Message,
    how: Preparation,
}

/// One try at one message.
pub struct Try {
    id: u64,
    /// How many went before, if this one was counted.
    earlier: Option<u8>,
}

/// The message whose turn it is.
pub fn first(caller: &impl Caller) -> Result<Option<Unqueued>> {
    Ok(caller.call(ListUnqueued {})?.into_iter().find(|one| one.problem.is_none()))
}

/// Gives nothing if the message cannot be prepared, and has been given its [`Problem`].
///
/// Only one caller at a time `counts` tries, so every try that it finds counted was cut short.
pub fn begin(caller: &impl Caller, next: &Unqueued, counts: bool) -> Result<Option<(Try, Job)>> {
    let id = next.id;
    let give_up = |why| caller.call(NoteProblem { id, problem: problem(why) }).map(|()| None);
    if counts && next.tries >= TRIES_MAX {
        return give_up("the program ended each time that it prepared this, perhaps for lack of memory.");
    }
    if counts {
        caller.call(CountTries { id, tries: next.tries + 1 })?;
    }
    let this = Try { id, earlier: counts.then_some(next.tries) };
    match caller.call(GetUnqueued { id }) {
        Ok(message) => Ok(Some((this, Job { message, how: next.preparation }))),
        Err(Error::NoMessage) => give_up("damage to this device has lost its contents"),
        Err(error) => this.withdraw(caller).and(Err(error)),
    }
}

impl Try {
    /// Queues the message, or notes why not. If the store fails, it stays as it was.
    pub fn end(self, caller: &impl Caller, outcome: Result<Packed, Problem>) -> Result<()> {
        let id = self.id;
        let problem = match outcome.map(|packed| caller.call(QueuePrepared { id, packed })) {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(
                error @ (Error::Input(_) | Error::Seal(_) | Error::OutboxFull | Error::NoRoom { .. }),
            )) => problem(error),
            Ok(Err(error)) => return self.withdraw(caller).and(Err(error)),
            Err(problem) => problem,
        };
        caller.call(NoteProblem { id, problem })
    }

    /// The try does not count, since the message is not why it ended.
    pub fn withdraw(self, caller: &impl Caller) -> Result<()> {
        self.earlier.map_or(Ok(()), |tries| caller.call(CountTries { id: self.id, tries }))
    }
}

impl Job {
    /// Whether [`Job::pack`] is not enough for it.
    pub fn needs_codecs(&self) -> bool {
        self.message.file_name.is_some() && self.how != Preparation::Voice
    }

    /// Does it.
    pub fn run(self) -> Result<Packed, Problem> {
        let message = &self.message;
        match (&message.file_name, self.how) {
            (Some(name), Preparation::Photo) => {
                let photo = Message::photo(name, &message.data)
                    .map_err(|error| problem(format!("{error}. “Original” sends it as it is.")))?;
                Packed::new(&Message { file_name: photo.file_name, data: photo.data, ..message.clone() })
                    .map_err(problem)
            }
            (Some(_), Preparation::Original) if let Some(warning) = location_warning(&message.data) => {
                Err(Problem { text: format!("this file {warning}."), is_location: true })
            }
            _ => self.pack(),
        }
    }

    /// Packs it without looking for a location.
    pub fn pack(mut self) -> Result<Packed, Problem> {
        if self.how == Preparation::Voice {
            let Message { file_name, data, .. } = Message::voice(&self.message.data).map_err(problem)?;
            self.message = Message { file_name, data, ..self.message };
        }
        Packed::new(&self.message).map_err(problem)
    }
}

/// One that is not about a location.
pub fn problem(why: impl ToString) -> Problem {
    Problem { text: why.to_string(), is_location: false }
}
