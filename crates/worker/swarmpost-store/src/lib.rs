//! A worker's database, in SQLite: its tables, their encryption at rest, migrations, and salvage.
//!
//! It holds no protocol: it opens no envelope and decides nothing about mail. It is handed an open connection, so it
//! knows of no path or lock. The types that it seals are its own, and change only with a migration.

mod account;
mod addresses;
mod ahead;
mod answers;
mod carrying;
mod conversations;
mod copies;
mod deliveries;
mod display;
mod erasing;
mod feed;
mod files;
mod first_groups;
mod groups;
mod layout;
mod logs;
mod mailboxes;
mod messages;
mod migrations;
mod outbox;
mod packing;
mod people;
mod record;
mod relations;
mod salvage;
mod search;
mod seen;
mod sent;
mod settings;
mod shrinking;
mod stubs;
mod vault;

use std::cell::RefCell;

use rand::SeedableRng;
use rusqlite::config::DbConfig;
use rusqlite::types::FromSql;
use rusqlite::{Connection, ErrorCode, Params, TransactionBehavior, TransactionState};
use serde::de::DeserializeOwned;
use swarmpost_base::Random;

pub use account::Account;
pub use addresses::PlainAddresses;
pub use ahead::{Ahead, KeptPage};
pub use answers::Answers;
pub use conversations::{Among, Conversations};
pub use copies::Copies;
pub use deliveries::Deliveries;
pub use display::{Display, Time};
pub use feed::{Fed, Feed, Subject};
pub use files::{Download, Files};
pub use first_groups::FirstGroups;
pub use groups::Groups;
pub use logs::Age;
pub use mailboxes::{Keys, Left, Mailbox, Mailboxes, Place, Unopened};
pub use messages::{Listed, Loss, Messages, Phase, Row};
pub use outbox::{Outbox, Queued, Stage, Upload};
pub use packing::{Original, Packing, Preparation, Problem, Unqueued};
pub use people::People;
pub use record::{Body, Parts, Purpose, Record, SharedKeys, To};
pub use relations::Relations;
pub use salvage::{Cell, Counts};
pub use search::{Grams, Indexing, SearchIndex, Segment};
pub use seen::Seen;
pub use sent::{Meaning, Sent};
pub use settings::Setting;
pub use stubs::{StubId, Stubs};
pub use vault::Vault;

/// More than one waking uses, so that none is compiled twice.
const STATEMENTS_CACHED: usize = 256;

/// The result of a call into this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The store was cut short or changed.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// It was written by a later release.
    #[error("the store is of version {0}")]
    Version(u32),
    /// The database failed, as when the disk is full.
    #[error(transparent)]
    Sql(rusqlite::Error),
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{
            FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnIndex, InvalidColumnType,
            SqlInputError, Utf8Error,
        };
        // The statements are fixed, so one that SQLite cannot make sense of has met a changed schema.
        let corrupt = matches!(
            error.sqlite_error_code(),
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
        );
        let misshapen = matches!(
            error,
            FromSqlConversionFailure(..)
                | IntegralValueOutOfRange(..)
                | InvalidColumnIndex(..)
                | InvalidColumnType(..)
                | SqlInputError { .. }
                | Utf8Error(..)
        );
        let text = error.to_string();
        let is_stopped = text.contains(layout::FAILS_CHECK);
        if corrupt || misshapen || is_stopped { Self::Damaged(text) } else { Self::Sql(error) }
    }
}

/// An open database. Several processes may have one open at once.
pub struct Database {
    connection: Connection,
    vault: Vault,
    random: RefCell<Random>,
}

impl Database {
    /// Takes a connection over. Next comes [`Database::migrate`], [`Transaction::create`] or [`Transaction::salvage`].
    pub fn new(connection: Connection, vault: Vault, random: &mut Random) -> Result<Self> {
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED);
        // Otherwise a statement whose `LIMIT` is a parameter is compiled afresh at every use.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        layout::prepare(&connection)?;
        vault.lend_to(&connection)?;
        // Otherwise deleted rows would linger in the file, where a repair or a thief would find them.
        connection.pragma_update(None, "secure_delete", true)?;
        // Otherwise `INSERT OR REPLACE` removes a row without its trigger, and the table's count drifts.
        connection.pragma_update(None, "recursive_triggers", true)?;
        // What each statement would need to undo itself is otherwise written to a file outside the home.
        connection.pragma_update(None, "temp_store", "MEMORY")?;
        Ok(Self { connection, vault, random: RefCell::new(Random::from_rng(random)) })
    }

    /// The connection, for what differs between platforms.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Starts one consistent view.
    pub fn read(&self) -> Result<Transaction<'_>> {
        self.begin(TransactionBehavior::Deferred)
    }

    /// Starts a change, and keeps other writers out until it ends.
    pub fn write(&self) -> Result<Transaction<'_>> {
        self.begin(TransactionBehavior::Immediate)
    }

    fn begin(&self, behavior: TransactionBehavior) -> Result<Transaction<'_>> {
        let inner = rusqlite::Transaction::new_unchecked(&self.connection, behavior)?;
        Ok(Transaction { inner, database: self })
    }

    /// A number that rises with each row that this connection changes.
    pub fn own_version(&self) -> u64 {
        self.connection.total_changes()
    }
}

/// One transaction. Dropping it undoes it.
pub struct Transaction<'a> {
    inner: rusqlite::Transaction<'a>,
    database: &'a Database,
}

impl Transaction<'_> {
    /// Makes the tables of a new store.
    pub fn create(&self) -> Result<()> {
        layout::CURRENT.create(self.sql())
    }

    /// Makes it last.
    pub fn commit(self) -> Result<()> {
        Ok(self.inner.commit()?)
    }

    /// Messages in both directions.
    pub fn messages(&self) -> Messages<'_> {
        Messages(self)
    }

    /// The order in which they are displayed.
    pub fn display(&self) -> Display<'_> {
        Display(self)
    }

    /// The IDs that have been sent under.
    pub fn sent(&self) -> Sent<'_> {
        Sent(self)
    }

    /// What waits to be sent.
    pub fn outbox(&self) -> Outbox<'_> {
        Outbox(self)
    }

    /// The mailboxes that are read.
    pub fn mailboxes(&self) -> Mailboxes<'_> {
        Mailboxes(self)
    }

    /// What has come before a cursor reached it.
    pub fn ahead(&self) -> Ahead<'_> {
        Ahead(self)
    }

    /// Groups, their events and their notices.
    pub fn groups(&self) -> Groups<'_> {
        Groups(self)
    }

    /// The parts of large messages, and their downloads.
    pub fn files(&self) -> Files<'_> {
        Files(self)
    }

    /// The plain copies of files that have been written out.
    pub fn copies(&self) -> Copies<'_> {
        Copies(self)
    }

    /// The IDs, labels and sequence numbers that have been met.
    pub fn seen(&self) -> Seen<'_> {
        Seen(self)
    }

    /// Whether it has taken the store's write lock.
    pub fn is_writing(&self) -> Result<bool> {
        Ok(self.sql().transaction_state(None::<&str>)? == TransactionState::Write)
    }

    /// Runs `work`, and undoes what it changed if it gives `None`.
    pub fn undo_if_none<T, E: From<Error>>(
        &self,
        work: impl FnOnce() -> Result<Option<T>, E>,
    ) -> Result<Option<T>, E> {
        self.run("SAVEPOINT work", [])?;
        let outcome = work()?;
        if outcome.is_none() {
            self.run("ROLLBACK TO work", [])?;
        }
        Ok(self.run("RELEASE work", []).map(|()| outcome)?)
    }

    /// Lends the store's random generator.
    pub fn random<T>(&self, draw: impl FnOnce(&mut Random) -> T) -> T {
        draw(&mut self.database.random.borrow_mut())
    }

    /// The connection, inside this transaction.
    pub fn sql(&self) -> &Connection {
        &self.inner
    }

    /// Runs a statement, and returns how many rows it changed.
    pub fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        Ok(self.sql().prepare_cached(sql)?.execute(params)?)
    }

    /// Runs a query, and passes each row through `read`.
    fn rows<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl FnMut(&rusqlite::Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.sql().prepare_cached(sql)?.query_and_then(params, read)?.collect()
    }

    /// The first column of each row.
    pub fn column<T: FromSql>(&self, sql: &str, params: impl Params) -> Result<Vec<T>> {
        self.rows(sql, params, |row| Ok(row.get(0)?))
    }

    /// The one value that a query always gives.
    pub fn value<T: FromSql>(&self, sql: &str, params: impl Params) -> Result<T> {
        Ok(self.sql().prepare_cached(sql)?.query_row(params, |row| row.get(0))?)
    }

    fn run(&self, sql: &str, params: impl Params) -> Result<()> {
        self.execute(sql, params).map(drop)
    }

    /// `rows` is a table, and perhaps a `WHERE` clause.
    fn count(&self, rows: &str) -> Result<u64> {
        Ok(self.value::<i64>(&format!("SELECT count(*) FROM {rows}"), [])? as u64)
    }

    fn tally(&self, name: &str) -> Result<u64> {
        Ok(self.value::<i64>("SELECT count FROM tally WHERE name = ?", [name])? as u64)
    }

    fn unseal_first<T: DeserializeOwned>(&self, sql: &str, params: impl Params) -> Result<Option<T>> {
        self.column(sql, params)?.pop().map(|sealed| self.unseal(sealed)).transpose()
    }
}
