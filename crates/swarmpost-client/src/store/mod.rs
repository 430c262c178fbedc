//! The device's database: outbox, messages, cursors and settings, in SQLite. Several processes may open one at once.

mod attachments;
mod attempts;
mod inbox;
mod messages;
mod outbox;
mod settings;
mod vault;

use std::cell::RefCell;
use std::{fs::File, path::Path, time::Duration};

use rand::{RngExt, SeedableRng};
use rusqlite::{Connection, OpenFlags, Params, Transaction, TransactionBehavior};
use swarmpost_base::{MailboxId, Random, WallTime};
use swarmpost_envelope::{Identity, MailboxKeys};
use swarmpost_map::Invite;

pub(crate) use attempts::{Parcel, Verdict};
pub(crate) use inbox::digest;
pub use messages::{Entry, Row, State};
pub use outbox::{Draft, OUTBOX_MESSAGES_MAX};
pub use settings::{Summary, Usage};
use vault::Vault;

use crate::{Error, Event, Result, social};

const VERSION: u32 = 1;
/// How long to wait for another process's transaction.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const STATEMENTS_CACHED: usize = 48;
/// Small, because one process may hold thousands of stores and the system caches the file anyway.
const PAGE_CACHE_KIB: i32 = 256;

/// How a store on disk is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StoreMode {
    /// Every commit is fsynced, and other processes may use the store too.
    #[default]
    Shared,
    /// For load tests: one process only, and no fsync. It survives a crash of the process, but not a power cut.
    Scratch,
}

/// An open database, with the identity that it belongs to.
pub struct Store {
    connection: Connection,
    identity: Identity,
    vault: Vault,
    random: RefCell<Random>,
    /// A shared lock on the home, which is let go after the connection has closed.
    _in_use: Option<File>,
}

impl Store {
    /// A new store that lives only in memory.
    pub fn in_memory(identity: Identity, invite: &Invite, random: &mut Random) -> Result<Self> {
        Self::around(Connection::open_in_memory()?, identity, random).founded(invite)
    }

    pub(crate) fn create(
        path: &Path,
        identity: Identity,
        invite: &Invite,
        random: &mut Random,
    ) -> Result<Self> {
        // Until the key file is written the home does not exist, and the caller syncs before that.
        let connection = Connection::open(path)?;
        connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")?;
        Self::around(connection, identity, random).founded(invite)
    }

    pub(crate) fn open(
        path: &Path,
        identity: Identity,
        mode: StoreMode,
        random: &mut Random,
    ) -> Result<Self> {
        if !path.exists() {
            return Err(Error::Damaged("its file is missing".into()));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        let pragmas = match mode {
            // On macOS a plain fsync stops at the drive's cache.
            StoreMode::Shared => "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON",
            StoreMode::Scratch => "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF",
        };
        let version = connection
            .execute_batch(&format!("{pragmas}; PRAGMA cache_size = -{PAGE_CACHE_KIB}"))
            .and_then(|()| connection.pragma_query_value(None, "user_version", |row| row.get(0)))?;
        match version {
            VERSION => Ok(Self::around(connection, identity, random)),
            0 => Err(Error::Damaged("it is empty".into())),
            other => Err(Error::StoreVersion(other)),
        }
    }

    fn around(connection: Connection, identity: Identity, random: &mut Random) -> Self {
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED);
        let random = RefCell::new(Random::from_rng(random));
        Self { connection, vault: Vault::new(&identity), identity, random, _in_use: None }
    }

    pub(crate) fn holding(self, in_use: Option<File>) -> Self {
        Self { _in_use: in_use, ..self }
    }

    fn founded(self, invite: &Invite) -> Result<Self> {
        self.write(WallTime(0), |tx| {
            tx.sql().execute_batch(include_str!("schema.sql"))?;
            tx.sql().execute_batch(social::SCHEMA)?;
            tx.sql().pragma_update(None, "user_version", VERSION)?;
            tx.set_invite(invite)?;
            tx.set_setting(settings::DEVICE, &tx.random(|random| random.random::<u32>()))?;
            tx.start_reading(&MailboxKeys::Person(tx.identity().clone()))
        })?;
        Ok(self)
    }

    /// Whose store it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Runs `work` on one consistent view. Whatever it writes is thrown away.
    pub fn read<T, E: From<Error>>(
        &self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        work(&self.begin(wall, TransactionBehavior::Deferred)?)
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub(crate) fn write<T, E: From<Error>>(
        &self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<(T, Changes), E> {
        let tx = self.begin(wall, TransactionBehavior::Immediate)?;
        let value = work(&tx)?;
        tx.transaction.commit().map_err(Error::from)?;
        Ok((value, tx.changes.into_inner()))
    }

    fn begin(&self, wall: WallTime, behavior: TransactionBehavior) -> Result<Tx<'_>> {
        let transaction = Transaction::new_unchecked(&self.connection, behavior)?;
        Ok(Tx { transaction, store: self, wall, changes: RefCell::default() })
    }

    /// A number that rises with each row that this process changes.
    pub(crate) fn own_version(&self) -> u64 {
        self.connection.total_changes()
    }

    /// A number that changes when another process commits.
    pub(crate) fn foreign_version(&self) -> Result<i64> {
        Ok(self.connection.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?)
    }
}

/// What a transaction did that the engine must act on.
#[derive(Default)]
pub(crate) struct Changes {
    pub events: Vec<Event>,
    /// Mailboxes whose part of the outbox changed.
    pub outbox: Vec<MailboxId>,
    pub retry: bool,
    pub mailboxes: bool,
    pub downloads: bool,
    pub invite: bool,
}

/// One transaction on a [`Store`].
pub struct Tx<'a> {
    transaction: Transaction<'a>,
    store: &'a Store,
    wall: WallTime,
    changes: RefCell<Changes>,
}

impl Tx<'_> {
    /// Whose store it is.
    pub fn identity(&self) -> &Identity {
        &self.store.identity
    }

    /// The device's clock. It may be far off, so it serves only for display.
    pub fn wall(&self) -> WallTime {
        self.wall
    }

    /// Lends the store's random generator.
    pub fn random<T>(&self, draw: impl FnOnce(&mut Random) -> T) -> T {
        draw(&mut self.store.random.borrow_mut())
    }

    /// Checks the database's structure, which reads all of it.
    pub fn check_integrity(&self) -> Result<()> {
        match self.value::<String>("PRAGMA integrity_check(1)", [])? {
            report if report == "ok" => Ok(()),
            report => Err(Error::Damaged(report)),
        }
    }

    pub(crate) fn sql(&self) -> &Connection {
        &self.transaction
    }

    /// Runs a statement, and returns how many rows it changed.
    pub(crate) fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        Ok(self.sql().prepare_cached(sql)?.execute(params)?)
    }

    /// Runs a query, and passes each row through `read`.
    pub(crate) fn rows<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl FnMut(&rusqlite::Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.sql().prepare_cached(sql)?.query_and_then(params, read)?.collect()
    }

    /// The first column of each row.
    pub(crate) fn column<T: rusqlite::types::FromSql>(
        &self,
        sql: &str,
        params: impl Params,
    ) -> Result<Vec<T>> {
        self.rows(sql, params, |row| Ok(row.get(0)?))
    }

    /// The one value that a query always gives.
    pub(crate) fn value<T: rusqlite::types::FromSql>(&self, sql: &str, params: impl Params) -> Result<T> {
        Ok(self.sql().prepare_cached(sql)?.query_row(params, |row| row.get(0))?)
    }

    fn emit(&self, event: Event) {
        self.changes.borrow_mut().events.push(event);
    }
}

#[cfg(test)]
mod tests;
