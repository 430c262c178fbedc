//! The one owner of a worker's store and links, with no socket, file, thread or clock of its own.
//!
//! The command line, the chat page and the library only make [`requests`] of a [`Core`]. Each request and each answer
//! can be serialized, so a caller may be in another process or language. Whoever hosts a core also drives its
//! [`Core::engine`], after each request that is not a query.

mod request;
pub mod requests;
mod rounds;

pub use ciborium::Value;
use rand::RngExt;
pub use request::{Call, Context, Key, Kind, Request, decode, encode};
pub use rounds::Ticket;
use swarmpost_base::{Random, WallTime};
use swarmpost_engine::Engine;
use swarmpost_mail::{Error, Event, Result, Tx};

use crate::rounds::Rounds;

/// One device.
pub struct Core {
    /// Give it the links' inputs, and carry out its outputs. Pass its events to [`Core::hear`].
    pub engine: Engine,
    rounds: Rounds,
    own_pages: u64,
}

impl Core {
    /// Takes an engine over.
    pub fn new(engine: Engine, random: &mut Random) -> Self {
        Self { engine, rounds: Rounds::new(random.random()), own_pages: 0 }
    }

    /// Carries out a request that has come from elsewhere. [`Request::carry_out`] does so without the encoding.
    pub fn call(&mut self, now: swarmpost_base::Now, may_queue: bool, call: Call) -> Result<Value> {
        let found = requests::ALL.iter().copied().flatten().find(|(name, _)| *name == call.name);
        let (_, carry_out) =
            found.ok_or_else(|| Error::BadCall(format!("nothing is called {:?}", call.name)))?;
        carry_out(self, &Context { now, key: call.key, may_queue }, &call.with)
    }

    /// Notes one of the engine's events.
    pub fn hear(&mut self, event: &Event) {
        if matches!(event, Event::Page(page) if page.mailbox == self.engine.store().identity().mailbox()) {
            self.own_pages += 1;
        }
    }

    /// Connects, or hangs up.
    pub fn set_online(&mut self, now: swarmpost_base::Moment, online: bool) {
        self.engine.set_online(now, online);
        if !online {
            self.rounds.give_up();
        }
    }

    /// Runs `work` in one transaction. What it changes then leaves the store's log, where damage could undo it unnoticed.
    pub fn write<T, E: From<Error>>(
        &mut self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        let before = self.engine.store().own_version();
        let value = self.engine.write(wall, work)?;
        if self.engine.store().own_version() != before {
            self.engine.store().move_log();
        }
        Ok(value)
    }

    fn command<T>(&mut self, context: &Context, work: impl FnOnce(&Tx) -> Result<T>) -> Result<T> {
        self.write(
            context.now.wall,
            |tx| if context.may_queue { work(tx) } else { queueing_nothing(tx, work) },
        )
    }
}

/// Fails if `work` gives the links anything more to send or fetch.
fn queueing_nothing<T>(tx: &Tx, work: impl FnOnce(&Tx) -> Result<T>) -> Result<T> {
    let queued = || {
        let (downloads, _) = tx.tables().files().wanted_totals()?;
        let unqueued = tx.unqueued()?.iter().filter(|one| one.problem.is_none()).count() as u64;
        Ok::<_, Error>((tx.tables().outbox().addressed()?, tx.owed_counts()?[0] + downloads + unqueued))
    };
    let ((old_mail, old_rest), value, (mail, rest)) = (queued()?, work(tx)?, queued()?);
    // Mail that leaves the outbox makes up for none that enters it.
    let is_more = mail.difference(&old_mail).count() as u64 + rest > old_rest;
    if is_more { Err(Error::RoundProxy) } else { Ok(value) }
}
