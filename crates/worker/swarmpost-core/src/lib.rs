//! The one owner of a worker's store and links, with no socket, file, thread or clock of its own.
//!
//! The command line, the chat page and the library only make [`requests`] of a [`Core`]. Each request and each answer
//! can be serialized, so a caller may be in another process or language. Whoever hosts a core also drives its
//! [`Core::engine`], after each request that is not a query.

pub mod feed;
mod founding;
pub mod preparing;
mod request;
pub mod requests;
mod rounds;
mod usage;

pub use ciborium::Value;
pub use founding::{Founder, Founding};
use rand::RngExt;
pub use request::{Call, Caller, Context, Key, Kind, Request, decode, encode};
pub use rounds::Ticket;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{Random, WallTime};
use swarmpost_engine::Engine;
use swarmpost_mail::{Error, Event, Result, Tx};
pub use usage::UsageMeter;

use crate::feed::Mark;
use crate::rounds::Rounds;

/// One device.
pub struct Core {
    /// Give it the links' inputs, and carry out its outputs. Pass its events to [`Core::hear`].
    pub engine: Engine,
    /// What readers have handed on, and the store has yet to be told. Every transaction sees it as marked.
    pub printed: Vec<Mark>,
    rounds: Rounds,
    own_pages: u64,
    /// How many changes to rows have been rolled back.
    undone: u64,
}

impl Core {
    /// Takes an engine over.
    pub fn new(engine: Engine, random: &mut Random) -> Self {
        Self { engine, rounds: Rounds::new(random.random()), own_pages: 0, printed: Vec::new(), undone: 0 }
    }

    /// Carries out a request that has come from elsewhere. [`Request::carry_out`] does so without the encoding.
    pub fn call(&mut self, now: swarmpost_base::Now, may_queue: bool, call: Call) -> Result<Value> {
        let (_, _, carry_out) = call.named()?;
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

    /// A number that changes whenever the store or the link has.
    pub fn revision(&self) -> u64 {
        self.engine.revision() - self.undone
    }

    /// Runs `work` on one consistent view of the store.
    pub fn read<T, E: From<Error>>(
        &mut self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        // A store that cannot be written must still be read.
        self.engine.erase_expired(wall).ok();
        if self.store_printed(wall).is_ok() {
            return self.engine.store().read(wall, work);
        }
        // A transaction that is rolled back needs no room on the disk.
        let (printed, mut seen) = (self.printed.clone(), None);
        let undone = self.commit::<(), _>(wall, |tx| {
            printed.iter().for_each(|mark| drop(mark.store(tx)));
            seen = Some(work(tx));
            Err(Error::WriteInRead)
        });
        seen.unwrap_or_else(|| Err(undone.expect_err("it never commits").into()))
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(
        &mut self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        let printed = self.printed.clone();
        let value = self.commit(wall, |tx| {
            printed.iter().try_for_each(|mark| mark.store(tx))?;
            work(tx)
        })?;
        self.printed.clear();
        Ok(value)
    }

    /// Empties [`Core::printed`] into the store.
    pub fn store_printed(&mut self, wall: WallTime) -> Result<()> {
        if self.printed.is_empty() { Ok(()) } else { self.write(wall, |_| Ok(())) }
    }

    /// What `work` changes leaves the store's log at once, since damage there could undo it unnoticed.
    fn commit<T, E: From<Error>>(
        &mut self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        let before = self.engine.store().own_version();
        let result = self.engine.write(wall, work);
        match (self.engine.store().own_version() - before, &result) {
            (0, _) => {}
            (_, Ok(_)) => self.engine.store().move_log(),
            (changes, Err(_)) => self.undone += changes,
        }
        result
    }

    fn command<T: Serialize + DeserializeOwned>(
        &mut self,
        context: &Context,
        work: impl FnOnce(&Tx) -> Result<T>,
    ) -> Result<T> {
        // A full disk must not keep a command from making room.
        self.store_printed(context.now.wall).ok();
        let work = |tx: &Tx| if context.may_queue { work(tx) } else { queueing_nothing(tx, work) };
        self.commit(context.now.wall, |tx| match context.key {
            Some(key) => once(tx, key, work),
            None => work(tx),
        })
    }
}

/// Runs `work` unless it has been run under this key. If it changes nothing, nothing is kept.
fn once<T: Serialize + DeserializeOwned>(
    tx: &Tx,
    key: Key,
    work: impl FnOnce(&Tx) -> Result<T>,
) -> Result<T> {
    let (answers, before) = (tx.tables().answers(), tx.tables().own_version());
    if let Some(answer) = answers.get(key.0)? {
        return ciborium::from_reader(&answer[..])
            .map_err(|_| Error::BadCall("its key is that of another command".into()));
    }
    let (answer, mut bytes) = (work(tx)?, Vec::new());
    if tx.tables().own_version() != before {
        ciborium::into_writer(&answer, &mut bytes).map_err(|error| Error::BadCall(error.to_string()))?;
        answers.add(key.0, &bytes)?;
    }
    Ok(answer)
}

/// Fails if `work` gives the links anything more to send or fetch.
pub fn queueing_nothing<T, E: From<Error>>(tx: &Tx, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
    let queued = || {
        let (downloads, _) = tx.tables().files().wanted_totals()?;
        let unqueued = tx.unqueued()?.iter().filter(|one| one.problem.is_none()).count() as u64;
        Ok::<_, Error>((tx.tables().outbox().addressed()?, tx.owed_counts()?[0] + downloads + unqueued))
    };
    let ((old_mail, old_rest), value, (mail, rest)) = (queued()?, work(tx)?, queued()?);
    // Mail that leaves the outbox makes up for none that enters it.
    let is_more = mail.difference(&old_mail).count() as u64 + rest > old_rest;
    if is_more { Err(Error::RoundProxy.into()) } else { Ok(value) }
}
