//! A worker's database with the identity that it belongs to, and one transaction on it.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::sync::Arc;

use rusqlite::{Connection, config::DbConfig};
use swarmpost_base::{MailboxId, PublicKey, Random, WallTime};
use swarmpost_envelope::Identity;
use swarmpost_group::{Authors, tracker::Pieces};
use swarmpost_map::Invite;
use swarmpost_store::{Database, Setting, Transaction, Vault};
use swarmpost_wire::record::RecordId;

use crate::{Error, Event, Result, Trials};

/// Set unless [`Tx::derive`] has yet to run.
const DERIVED: Setting<()> = Setting::new("derived");

/// Where a store lies. It is kept for as long as the store is open.
pub trait Disk: Send {
    /// How much more the store could grow.
    fn free_bytes(&self) -> u64;

    /// The same, where it is costly to be sure of. It need be right only about whether that is at least `bytes`.
    fn proven_free_bytes(&self, _bytes: u64) -> u64 {
        self.free_bytes()
    }

    /// Whether each file is also written out beside the store, when it is handed to a program.
    fn keeps_copies(&self) -> bool {
        false
    }

    /// Whether the files that were opened are still those that the next program would open.
    fn is_in_place(&self) -> bool {
        true
    }

    /// Fails if another process has taken the store over, which it can do only between writes.
    fn check_owner(&self) -> Result<()> {
        Ok(())
    }

    /// Whether commits are synced, so that they are meant to outlast anything.
    fn is_durable(&self) -> bool {
        false
    }

    /// Whether the store has a log that is synced, and holds nothing.
    fn has_empty_log(&self) -> bool {
        false
    }

    /// Whether the main file has all that such a log holds, so that a commit may start the log anew. Only a writer can know.
    fn has_spent_log(&self) -> bool {
        false
    }

    /// What tells the store's file from a copy of it, and outlasts a rename.
    fn birth(&self) -> Option<u128> {
        None
    }

    /// What such copies take now.
    fn copied_bytes(&self) -> u64 {
        0
    }
}

/// For each group, with the record that they are of.
type KeptAuthors = BTreeMap<PublicKey, (RecordId, Arc<Authors>)>;

/// An open database, with the identity that it belongs to.
pub struct Store {
    database: Database,
    identity: Identity,
    /// For each group.
    pieces: RefCell<BTreeMap<PublicKey, Pieces>>,
    /// As last read, since opening a large group's costs more than a page of its posts does.
    authors: RefCell<KeptAuthors>,
    /// The large files that its host is to unpack.
    pub trials: Trials,
    /// Dropped after the connection has closed.
    pub(crate) disk: Option<Box<dyn Disk>>,
}

impl Store {
    /// Opening a store of an earlier version upgrades it to this.
    pub const VERSION: u32 = Database::VERSION;

    /// A new store that lives only in memory.
    pub fn in_memory(identity: Identity, invite: &Invite, random: &mut Random) -> Result<Self> {
        let store = Self::around(Connection::open_in_memory()?, identity, random)?;
        store.write(WallTime(0), |tx| tx.create().and_then(|()| tx.set_invite(invite)))?;
        Ok(store)
    }

    /// The store in `connection`, which is brought up to date if an earlier release wrote it.
    pub fn open(
        connection: Connection,
        identity: Identity,
        disk: Box<dyn Disk>,
        random: &mut Random,
    ) -> Result<Self> {
        let store = Self { disk: Some(disk), ..Self::around(connection, identity, random)? };
        let before = store.own_version();
        store.database.migrate()?;
        let is_upgraded = |tx: &Tx| {
            let groups = tx.groups();
            Ok::<_, Error>(tx.setting(DERIVED)?.is_some() && groups.has_decisions()? && groups.has_account()?)
        };
        // Unless an upgrade was cut short, damage has hidden the sign of one, and must not be written over.
        if store.own_version() == before && !store.read(WallTime(0), is_upgraded)? {
            store.read(WallTime(0), |tx| tx.check_integrity())?;
        }
        // No browser has an earlier release's store, and the web app's first load is spared the code.
        if !cfg!(target_family = "wasm") {
            store.adopt_earlier_releases()?;
        }
        if store.read(WallTime(0), |tx| tx.safety_calls().has_released_boards())? {
            store.write(WallTime(0), |tx| tx.safety_calls().adopt_boards())?;
        }
        store.upgrade()?;
        Ok(store)
    }

    /// What a store from before 0.5.0 needs beyond its tables' migrations.
    fn adopt_earlier_releases(&self) -> Result<()> {
        if self.read(WallTime(0), |tx| tx.setting(DERIVED))?.is_none() {
            self.write(WallTime(0), |tx| tx.derive())?;
        }
        if !self.read(WallTime(0), |tx| tx.groups().has_decisions())? {
            self.write(WallTime(0), |tx| tx.groups().adopt_leaves())?;
        }
        if !self.read(WallTime(0), |tx| tx.groups().has_account())? {
            self.write(WallTime(0), |tx| tx.groups().adopt_account())?;
        }
        Ok(())
    }

    /// A store in an empty database, for [`Tx::create`] or [`Tx::salvage`] to fill.
    pub fn around(connection: Connection, identity: Identity, random: &mut Random) -> Result<Self> {
        Ok(Self {
            database: Database::new(connection, Self::vault(&identity), random)?,
            identity,
            pieces: RefCell::default(),
            authors: RefCell::default(),
            trials: Trials::default(),
            disk: None,
        })
    }

    /// The key to what an identity's store has sealed. A passphrase on the identity therefore covers the store too.
    pub fn vault(identity: &Identity) -> Vault {
        Vault::new(identity.store_key().bytes())
    }

    /// Whose store it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Takes the same identity with or without its phrase. Any other is ignored.
    pub fn renew_identity(&mut self, identity: Identity) {
        if identity.address() == self.identity.address() {
            self.identity = identity;
        }
    }

    /// The database beneath it.
    pub fn database(&self) -> &Database {
        &self.database
    }

    /// Runs `work` on one consistent view. It fails if `work` writes.
    pub fn read<T, E: From<Error>>(
        &self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        self.check_in_place()?;
        let before = self.own_version();
        let result = work(&self.lend(wall, self.database.read().map_err(Error::from)?));
        let has_written = self.own_version() != before;
        self.finish_erasing();
        result.and_then(|value| if has_written { Err(Error::WriteInRead.into()) } else { Ok(value) })
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(
        &self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<(T, Changes), E> {
        let tx = self.begin(wall)?;
        let (before, begins_log) = (self.own_version(), self.has_spent_log());
        let value = work(&tx)?;
        Ok((value, self.commit(tx, self.own_version() != before, begins_log)?))
    }

    fn begin(&self, wall: WallTime) -> Result<Tx<'_>> {
        let tx = self.lend(wall, self.database.write()?);
        if let Some(Err(deposed)) = self.disk.as_ref().map(|disk| disk.check_owner()) {
            return Err(self.check_in_place().err().unwrap_or(deposed));
        }
        Ok(tx)
    }

    fn commit(&self, tx: Tx, has_written: bool, begins_log: bool) -> Result<Changes> {
        if begins_log && has_written {
            tx.db.count_log()?;
        }
        if tx.changes.borrow().deleted {
            tx.db.erase_after_commit()?;
        }
        let has_gaps = has_written && tx.db.leave_large_gaps()?;
        self.check_in_place()?;
        tx.db.commit()?;
        self.check_in_place()?;
        let changes = tx.changes.into_inner();
        if has_gaps
            && let Err(error) =
                self.database.shrink(|bytes| self.proven_free_bytes(bytes), || self.has_spent_log())
        {
            tracing::debug!(%error, "the store keeps some unused room until a later commit");
        }
        if changes.attempts {
            self.move_log();
        }
        self.finish_erasing();
        Ok(changes)
    }

    /// Checks every row, and that the file's header still allows writing.
    pub fn check(&self) -> Result<()> {
        self.read(WallTime(0), |tx| tx.check_integrity())?;
        match self.database.write().map_err(Error::from) {
            Err(Error::Store(error)) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::ReadOnly) => {
                Err(Error::Damaged("it cannot be written".into()))
            }
            began => began.map(drop),
        }
    }

    fn check_in_place(&self) -> Result<()> {
        if self.disk.as_ref().is_none_or(|disk| disk.is_in_place()) {
            return Ok(());
        }
        // Closing would otherwise write the log into whatever has taken the main file's place.
        self.database.connection().set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        Err(Error::Replaced)
    }

    /// Moves all commits out of the store's log, where damage would look like a power cut and undo them unnoticed.
    ///
    /// If another process keeps reading, that happens when its transaction ends.
    pub fn move_log(&self) {
        if self
            .disk
            .as_ref()
            .is_some_and(|disk| disk.is_durable() && !disk.has_empty_log() && disk.is_in_place())
            && let Err(error) = self.database.empty_log_soon(|| self.has_spent_log())
        {
            tracing::debug!(%error, "the latest commits stay in the store's log for now");
        }
    }

    fn proven_free_bytes(&self, bytes: u64) -> u64 {
        self.disk.as_ref().map_or(u64::MAX, |disk| disk.proven_free_bytes(bytes))
    }

    fn has_spent_log(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.has_spent_log())
    }

    /// The transaction that has just ended may be what kept a deleted message in the files.
    fn finish_erasing(&self) {
        if self.disk.is_some()
            && let Err(error) = self.database.finish_erasing(|| self.has_spent_log())
        {
            tracing::debug!(%error, "what was deleted stays in the store's files until a later transaction");
        }
    }

    /// A number that rises with each row that this process changes.
    pub fn own_version(&self) -> u64 {
        self.database.own_version()
    }

    fn lend<'a>(&'a self, wall: WallTime, db: Transaction<'a>) -> Tx<'a> {
        Tx { db, store: self, wall, changes: RefCell::default() }
    }
}

/// What a transaction did that the engine must act on.
#[derive(Default)]
pub struct Changes {
    /// What to tell listeners.
    pub events: Vec<Event>,
    /// Mailboxes whose part of the outbox changed.
    pub outbox: Vec<MailboxId>,
    /// Whether refused mail is to be tried again now.
    pub retry: bool,
    /// Whether the mailboxes to read have changed, or a cursor has gone back.
    pub mailboxes: bool,
    /// Whether a cursor has gone back for mail from somebody who proved to be blocked no longer.
    pub unblocked: bool,
    /// Whether the wanted downloads have changed.
    pub downloads: bool,
    /// Whether groups may have other requests to make.
    pub groups: bool,
    /// Whether the invite has.
    pub invite: bool,
    /// Whether a message may now reach its swarm, and so must never again be called certainly not stored.
    pub attempts: bool,
    /// Whether a person has deleted something.
    pub deleted: bool,
}

/// One transaction on a [`Store`].
pub struct Tx<'a> {
    pub(crate) db: Transaction<'a>,
    pub(crate) changes: RefCell<Changes>,
    store: &'a Store,
    wall: WallTime,
}

impl Tx<'_> {
    pub(crate) fn kept_authors(&self) -> RefMut<'_, KeptAuthors> {
        self.store.authors.borrow_mut()
    }

    pub(crate) fn pieces(&self, group: &PublicKey) -> RefMut<'_, Pieces> {
        RefMut::map(self.store.pieces.borrow_mut(), |all| all.entry(*group).or_default())
    }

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
        self.db.random(draw)
    }

    /// The tables beneath it. Changing them behind its back can lose mail.
    pub fn tables(&self) -> &Transaction<'_> {
        &self.db
    }

    /// Makes the tables of a new store, which reads its own mailbox.
    pub fn create(&self) -> Result<()> {
        self.db.create()?;
        self.set_setting(DERIVED, &())?;
        self.note_upgraded()?;
        self.groups().adopt_leaves()?;
        self.groups().start_account()?;
        self.start_afresh()
    }

    /// The part of an upgrade that needs the identity or the map's format, which the tables' migrations do not know.
    fn derive(&self) -> Result<()> {
        self.index_names_again()?;
        self.note_network_of_stored_map()?;
        if self.invite()?.network.is_none() {
            self.keep_known_addresses_plain()?;
        }
        self.groups().adopt_released()?;
        self.set_setting(DERIVED, &())
    }

    /// Checks the database's structure, and every row against its checksum and its seal. It reads all of the store.
    pub fn check_integrity(&self) -> Result<()> {
        Ok(self.db.check_integrity()?)
    }

    /// Whether all that was deleted has been overwritten. That waits for any other process's open transaction.
    pub fn is_erased(&self) -> Result<bool> {
        Ok(self.disk().is_none() || self.db.is_erased()?)
    }

    pub(crate) fn trials(&self) -> &Trials {
        &self.store.trials
    }

    pub(crate) fn disk(&self) -> Option<&dyn Disk> {
        self.store.disk.as_deref()
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.disk().map_or(u64::MAX, Disk::free_bytes)
    }

    /// See [`Disk::proven_free_bytes`].
    pub(crate) fn proven_free_bytes(&self, bytes: u64) -> u64 {
        self.store.proven_free_bytes(bytes)
    }

    pub(crate) fn emit(&self, event: Event) {
        self.changes.borrow_mut().events.push(event);
    }
}
