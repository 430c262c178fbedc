//! The key and the store, in the site's private files. Only one worker at a time can have them open.

use std::cell::OnceCell;

use js_sys::Function;
use rsqlite_vfs::VfsFilesManager;
use rusqlite::{Connection, OptionalExtension};
use serde::Serialize;
use sqlite_wasm_vfs::sahpool::OpfsSAHPoolUtil;
use swarmpost_base::system_random;
use swarmpost_core::{Founder, Founding};
use swarmpost_envelope::{Identity, KeyFileError};
use swarmpost_mail::{Disk, Error, Store};
use wasm_bindgen::prelude::*;

use crate::values::{give, take};
use crate::wall;

/// The key, the store, and their journals.
const FILES_IN_USE: usize = 4;
/// A rollback journal leaves no commit in a log, where damage could undo it unnoticed, and nothing deleted in a file.
const PRAGMAS: &str = "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA cache_size = -8192";

thread_local! {
    /// `room.js`'s `freeBytes`.
    static FREE_BYTES: OnceCell<Function> = const { OnceCell::new() };
}

struct Quota;

impl Disk for Quota {
    fn free_bytes(&self) -> u64 {
        self.proven_free_bytes(0)
    }

    fn proven_free_bytes(&self, bytes: u64) -> u64 {
        let free =
            FREE_BYTES.with(|ask| ask.get()?.call1(&JsValue::NULL, &(bytes as f64).into()).ok()?.as_f64());
        free.map_or(u64::MAX, |bytes| bytes as u64)
    }
}

/// What is known without the passphrase.
#[derive(Serialize)]
struct Account {
    has_passphrase: bool,
    is_phrase_written: bool,
}

/// This browser's home.
#[wasm_bindgen]
pub struct Files {
    pool: OpfsSAHPoolUtil,
}

#[wasm_bindgen]
impl Files {
    /// Fails while another worker has them.
    pub async fn find(free_bytes: Function) -> Result<Files, JsError> {
        FREE_BYTES.with(|ask| ask.set(free_bytes).ok());
        Ok(Self { pool: install_pool().await? })
    }

    /// Null before joining.
    pub fn account(&self) -> Result<JsValue, JsError> {
        give(&self.key()?.map(|(file, is_phrase_written)| Account {
            has_passphrase: matches!(Identity::from_key_file(&file, None), Err(KeyFileError::Locked)),
            is_phrase_written,
        }))
    }

    /// Gives a ticket: the key in the form that the other methods take, which needs no passphrase.
    pub fn unlock(&self, passphrase: Option<String>) -> Result<Vec<u8>, JsError> {
        let (file, _) = self.key()?.ok_or_else(|| failure("this browser has joined no network"))?;
        Ok(ticket_of(&Identity::from_key_file(&file, passphrase.as_deref())?))
    }

    /// Joins or restores, and gives a ticket. The same phrase keeps the mail that is here, and replaces the passphrase.
    pub async fn found(&self, founding: JsValue, passphrase: Option<String>) -> Result<Vec<u8>, JsError> {
        let mut founding = take(&founding)?;
        if let Founding::Restore { invite, phrase } = &mut founding
            && invite.trim().is_empty()
        {
            *invite = self.stored_invite(Identity::from_phrase(phrase)?)?;
        }
        let founder = check(&founding)?;
        let name = store_name(&founder.identity);
        let is_here = self.pool.contains(&name).map_err(failure)?;
        let (is_taken, is_key_damaged) = match self.key() {
            Err(Error::Damaged(_)) => (self.has_store(), true),
            key => (key?.is_some(), false),
        };
        if is_taken && !is_here {
            return Err(failure("this browser already holds another identity"));
        }
        // What a founding that was cut short has left takes up places.
        self.pool.ensure_capacity(self.pool.len().map_err(failure)? + FILES_IN_USE).await.map_err(failure)?;
        self.make_store(&founder, &name)?;
        for name in ["key.db-journal", "key.db"].into_iter().filter(|_| is_key_damaged) {
            self.pool.remove(name).map_err(failure)?;
        }
        self.keep_key(&founder.identity, passphrase, founder.is_restored)?;
        Ok(ticket_of(&founder.identity))
    }

    /// Sets, changes or removes it.
    pub fn set_passphrase(&self, ticket: &[u8], passphrase: Option<String>) -> Result<(), JsError> {
        self.keep_key(
            &identity_of(ticket)?,
            passphrase,
            self.key()?.is_some_and(|(_, is_written)| is_written),
        )
    }

    /// The 24 words.
    pub fn phrase(ticket: &[u8]) -> Result<String, JsError> {
        Ok(identity_of(ticket)?
            .phrase()
            .ok_or_else(|| failure("this device does not hold the phrase; only your paper has it"))?
            .to_string())
    }

    /// The worker has shown that they have them on paper.
    pub fn note_phrase_written(&self) -> Result<(), JsError> {
        Ok(keys()?.execute_batch("UPDATE key SET is_phrase_written = 1")?)
    }
}

impl Files {
    pub(crate) fn store(&self, ticket: &[u8]) -> Result<Store, JsError> {
        let identity = identity_of(ticket)?;
        Ok(open(&store_name(&identity), identity)?)
    }

    fn key(&self) -> Result<Option<(Vec<u8>, bool)>, Error> {
        // The key's table is made before any store, so even a founding that was cut short has left it.
        if self.has_store() && is_empty("key.db")? {
            return Err(Error::Damaged("its key is gone".into()));
        }
        Ok(keys()?
            .query_row("SELECT file, is_phrase_written FROM key", [], |row| row.try_into())
            .optional()?)
    }

    /// Nobody is told to keep their invite, and the phrase opens the store that has it.
    fn stored_invite(&self, identity: Identity) -> Result<String, JsError> {
        let name = store_name(&identity);
        if !self.pool.contains(&name).map_err(failure)? {
            return Err(failure("that is not the recovery phrase of this address"));
        }
        let invite = open(&name, identity).and_then(|store| store.read(wall(), |tx| tx.invite()));
        Ok(invite
            .map_err(|_| failure("this browser has lost its invite; ask your coordinator for one"))?
            .to_string())
    }

    fn has_store(&self) -> bool {
        self.pool.names().is_ok_and(|names| names.iter().any(|name| name.starts_with("mail-")))
    }

    fn keep_key(
        &self,
        identity: &Identity,
        passphrase: Option<String>,
        is_written: bool,
    ) -> Result<(), JsError> {
        if passphrase.as_ref().is_some_and(|passphrase| passphrase.trim().is_empty()) {
            return Err(failure("the passphrase is empty"));
        }
        let file = identity.to_key_file(passphrase.as_deref(), &mut system_random());
        Ok(keys()?.execute("REPLACE INTO key VALUES (1, ?, ?)", (&file[..], is_written)).map(drop)?)
    }

    /// A store that is there stays. If it is damaged, it is set aside.
    fn make_store(&self, founder: &Founder, name: &str) -> Result<(), JsError> {
        let found = match is_empty(name) {
            Ok(true) => Ok(false),
            Ok(false) => open(name, founder.identity.clone()).and_then(|store| store.check()).map(|()| true),
            Err(error) => Err(error),
        };
        match found {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(Error::Damaged(_)) => {
                self.pool.remove(&format!("{name}-journal")).map_err(failure)?;
                self.pool.rename(name, &format!("damaged-{}-{name}", wall().0)).map_err(failure)?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(founder.make_store(connect(name)?, wall(), &mut system_random()).map(drop)?)
    }
}

/// A database, so that no kill can tear the key.
fn keys() -> Result<Connection, Error> {
    let keys = connect("key.db")?;
    keys.execute_batch("CREATE TABLE IF NOT EXISTS key (one INTEGER PRIMARY KEY, file, is_phrase_written)")?;
    Ok(keys)
}

pub(crate) fn check(founding: &Founding) -> Result<Founder, JsError> {
    let founder = founding.check(&mut system_random())?;
    if !founder.invite.admits_browsers() {
        return Err(failure("that invite does not work in a browser; ask for a newer one"));
    }
    Ok(founder)
}

#[cfg(target_family = "wasm")]
async fn install_pool() -> Result<OpfsSAHPoolUtil, JsError> {
    use sqlite_wasm_vfs::sahpool::{OpfsSAHError, OpfsSAHPoolCfgBuilder, install};
    let settings = OpfsSAHPoolCfgBuilder::new().directory("home").initial_capacity(FILES_IN_USE).build();
    install::<sqlite_wasm_rs::WasmOsCallback>(&settings, true).await.map_err(|error| match error {
        // `worker.js` sets it aside.
        OpfsSAHError::InvalidHeader { opaque, .. } => failure(format!("nameless file: {opaque}")),
        error => failure(error),
    })
}

#[cfg(not(target_family = "wasm"))]
async fn install_pool() -> Result<OpfsSAHPoolUtil, JsError> {
    Err(failure("only a browser has these files"))
}

/// The key is written last, so a founding that is cut short leaves a store. It must never pass for the next one's.
fn store_name(identity: &Identity) -> String {
    format!("mail-{}.db", data_encoding::HEXLOWER.encode(&identity.address().0.0[..8]))
}

fn connect(name: &str) -> Result<Connection, Error> {
    let connection = Connection::open(name)?;
    connection.execute_batch(PRAGMAS)?;
    // Setting it is a write, and a full disk must not keep the mail from being read.
    if connection.pragma_query_value(None, "page_count", |found| found.get(0)) == Ok(0) {
        connection.execute_batch("PRAGMA auto_vacuum = FULL")?;
    }
    Ok(connection)
}

fn is_empty(name: &str) -> Result<bool, Error> {
    Ok(connect(name)?.query_row("SELECT count(*) = 0 FROM sqlite_master", [], |row| row.get(0))?)
}

fn open(name: &str, identity: Identity) -> Result<Store, Error> {
    if is_empty(name)? {
        return Err(Error::Damaged("it is empty".into()));
    }
    Store::open(connect(name)?, identity, Box::new(Quota), &mut system_random())
}

fn ticket_of(identity: &Identity) -> Vec<u8> {
    identity.to_key_file(None, &mut system_random()).to_vec()
}

fn identity_of(ticket: &[u8]) -> Result<Identity, KeyFileError> {
    Identity::from_key_file(ticket, None)
}

fn failure(why: impl ToString) -> JsError {
    JsError::new(&why.to_string())
}
