//! The device's database: outbox, messages, cursors and settings, in SQLite. Several processes may open one at once.

mod attachments;
mod attempts;
mod inbox;
mod layout;
mod messages;
mod outbox;
mod salvage;
mod settings;
mod vault;

use std::cell::RefCell;
use std::{fs::File, path::Path, time::Duration};

use rand::SeedableRng;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params, Transaction, TransactionBehavior};
use swarmpost_base::{MailboxId, Random, WallTime};
use swarmpost_envelope::Identity;
use swarmpost_map::Invite;

pub use attempts::{Parcel, Verdict};
pub use inbox::digest;
pub use messages::{Entry, Row, State};
pub use outbox::{Draft, OUTBOX_MESSAGES_MAX};
pub use salvage::Salvage;
pub use salvage::{Log, Wreck};
pub use settings::{Summary, Usage};
use vault::Vault;

use crate::{Error, Event, Result};

/// Which rows of `outbox` are [`State::Refused`].
pub const REFUSED: &str = "refusal NOT NULL AND NOT doubted AND attempts_open = 0";
/// How long to wait for another process's transaction.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const STATEMENTS_CACHED: usize = 48;
/// It fills only with use. With less, a catch-up writes the same pages of the indexes over and over.
const PAGE_CACHE_KIB: i32 = 8192;
/// One process may hold thousands of these stores.
const SCRATCH_PAGE_CACHE_KIB: i32 = 256;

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
        let store = Self::around(Connection::open_in_memory()?, identity, random)?;
        store.write(WallTime(0), |tx| {
            layout::create(tx.sql())?;
            tx.start_afresh().and_then(|()| tx.set_invite(invite))
        })?;
        Ok(store)
    }

    /// A new store on disk with only its empty tables. The caller syncs the file once it is filled and closed.
    pub fn create(path: &Path, identity: Identity, random: &mut Random) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.pragma_update(None, "page_size", salvage::PAGE_BYTES as u32)?;
        connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")?;
        let store = Self::around(connection, identity, random)?;
        store.write(WallTime(0), |tx| layout::create(tx.sql()))?;
        Ok(store)
    }

    pub fn open(path: &Path, identity: Identity, mode: StoreMode, random: &mut Random) -> Result<Self> {
        // SQLite would take an empty file for a new store, and delete its log.
        if !path.exists() || path.metadata().is_ok_and(|facts| facts.len() == 0) {
            return Err(Error::Damaged("its file is missing or empty".into()));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let store = Self::around(Connection::open_with_flags(path, flags)?, identity, random)?;
        store.connection.busy_timeout(BUSY_TIMEOUT)?;
        let (pragmas, cache_kib) = match mode {
            // On macOS a plain fsync stops at the drive's cache.
            StoreMode::Shared => ("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON", PAGE_CACHE_KIB),
            StoreMode::Scratch => {
                ("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF", SCRATCH_PAGE_CACHE_KIB)
            }
        };
        store.connection.execute_batch(&format!("{pragmas}; PRAGMA cache_size = -{cache_kib}"))?;
        if !store.read(WallTime(0), |tx| tx.is_current())? {
            store.write(WallTime(0), |tx| tx.upgrade())?;
        }
        Ok(store)
    }

    fn around(connection: Connection, identity: Identity, random: &mut Random) -> Result<Self> {
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED);
        layout::prepare(&connection)?;
        // Otherwise deleted rows would linger in the file, where a repair or a thief would find them.
        connection.pragma_update(None, "secure_delete", true)?;
        // What each statement would need to undo itself is otherwise written to a file outside the home.
        connection.pragma_update(None, "temp_store", "MEMORY")?;
        let random = RefCell::new(Random::from_rng(random));
        Ok(Self { connection, vault: Vault::new(&identity), identity, random, _in_use: None })
    }

    /// Closes a new store with all of it in its one file. Merely closing it would hide a full disk.
    pub fn finish(self) -> Result<()> {
        Ok(self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?)
    }

    /// [`Tx::check_integrity`], and that the file's header still allows writing.
    pub fn check(&self) -> Result<()> {
        self.read(WallTime(0), |tx| tx.check_integrity())?;
        match self.begin(WallTime(0), TransactionBehavior::Immediate) {
            Err(Error::Store(error)) if error.sqlite_error_code() == Some(ErrorCode::ReadOnly) => {
                Err(Error::Damaged("it cannot be written".into()))
            }
            began => began.map(drop),
        }
    }

    pub fn holding(self, in_use: Option<File>) -> Self {
        Self { _in_use: in_use, ..self }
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
    pub fn write<T, E: From<Error>>(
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
    pub fn own_version(&self) -> u64 {
        self.connection.total_changes()
    }

    /// A number that changes when another process commits.
    pub fn foreign_version(&self) -> Result<i64> {
        Ok(self.connection.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?)
    }
}

/// What a transaction did that the engine must act on.
#[derive(Default)]
pub struct Changes {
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

    pub fn sql(&self) -> &Connection {
        &self.transaction
    }

    /// Runs a statement, and returns how many rows it changed.
    pub fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        Ok(self.sql().prepare_cached(sql)?.execute(params)?)
    }

    /// Runs a query, and passes each row through `read`.
    pub fn rows<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl FnMut(&rusqlite::Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.sql().prepare_cached(sql)?.query_and_then(params, read)?.collect()
    }

    /// The first column of each row.
    pub fn column<T: rusqlite::types::FromSql>(&self, sql: &str, params: impl Params) -> Result<Vec<T>> {
        self.rows(sql, params, |row| Ok(row.get(0)?))
    }

    /// The one value that a query always gives.
    pub fn value<T: rusqlite::types::FromSql>(&self, sql: &str, params: impl Params) -> Result<T> {
        Ok(self.sql().prepare_cached(sql)?.query_row(params, |row| row.get(0))?)
    }

    fn emit(&self, event: Event) {
        self.changes.borrow_mut().events.push(event);
    }
}

#[cfg(test)]
mod tests;
