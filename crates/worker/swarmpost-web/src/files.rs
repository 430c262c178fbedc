//! The key and the store, in the site's private files. Only one worker at a time can have them open.

use std::sync::atomic::{AtomicU64, Ordering};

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
const PRAGMAS: &str =
    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA cache_size = -8192";

/// A browser tells this only by a promise, so the worker's script keeps it up to date.
static FREE_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

struct Quota;

impl Disk for Quota {
    fn free_bytes(&self) -> u64 {
        FREE_BYTES.load(Ordering::Relaxed)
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
    /// A database, so that no kill can tear the key.
    keys: Connection,
}

#[wasm_bindgen]
impl Files {
    /// Fails while another worker has them.
    pub async fn find() -> Result<Files, JsError> {
        let pool = install_pool().await?;
        let keys = connect("key.db")?;
        keys.execute_batch(
            "CREATE TABLE IF NOT EXISTS key (one INTEGER PRIMARY KEY, file, is_phrase_written)",
        )?;
        Ok(Self { pool, keys })
    }

    /// How much more the browser will store.
    pub fn set_free_bytes(bytes: f64) {
        FREE_BYTES.store(bytes as u64, Ordering::Relaxed);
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
        let founder = check(&take(&founding)?)?;
        let name = store_name(&founder.identity);
        let is_here = self.pool.contains(&name).map_err(failure)?;
        if self.key()?.is_some() && !is_here {
            return Err(failure("this browser already holds another identity"));
        }
        // What a founding that was cut short has left takes up places.
        self.pool.ensure_capacity(self.pool.len().map_err(failure)? + FILES_IN_USE).await.map_err(failure)?;
        self.make_store(&founder, &name)?;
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
        Ok(self.keys.execute_batch("UPDATE key SET is_phrase_written = 1")?)
    }
}

impl Files {
    pub(crate) fn store(&self, ticket: &[u8]) -> Result<Store, JsError> {
        let identity = identity_of(ticket)?;
        Ok(open(&store_name(&identity), identity)?)
    }

    fn key(&self) -> Result<Option<(Vec<u8>, bool)>, JsError> {
        let sql = "SELECT file, is_phrase_written FROM key";
        Ok(self.keys.query_row(sql, [], |row| row.try_into()).optional()?)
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
        Ok(self.keys.execute("REPLACE INTO key VALUES (1, ?, ?)", (&file[..], is_written)).map(drop)?)
    }

    /// A store that is there stays. If it is damaged, it is set aside.
    fn make_store(&self, founder: &Founder, name: &str) -> Result<(), JsError> {
        let is_empty = || {
            let sql = "SELECT count(*) = 0 FROM sqlite_master";
            Ok::<bool, Error>(connect(name)?.query_row(sql, [], |row| row.get(0))?)
        };
        let found = match is_empty() {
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

pub(crate) fn check(founding: &Founding) -> Result<Founder, JsError> {
    let founder = founding.check(&mut system_random())?;
    if !founder.invite.admits_browsers() {
        return Err(failure("that invite does not work in a browser; ask for a newer one"));
    }
    Ok(founder)
}

#[cfg(target_family = "wasm")]
async fn install_pool() -> Result<OpfsSAHPoolUtil, JsError> {
    use sqlite_wasm_vfs::sahpool::{OpfsSAHPoolCfgBuilder, install};
    let settings = OpfsSAHPoolCfgBuilder::new().directory("home").initial_capacity(FILES_IN_USE).build();
    install::<sqlite_wasm_rs::WasmOsCallback>(&settings, true).await.map_err(failure)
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
    Ok(connection)
}

fn open(name: &str, identity: Identity) -> Result<Store, Error> {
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
