//! The folder that holds one worker's key and store.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use swarmpost_base::{WallTime, system_random};
use swarmpost_envelope::{Identity, KeyFileError};
use swarmpost_map::Invite;
pub(crate) use swarmpost_system::private;
use swarmpost_system::{create_private_folders, folder_lock, lock_shared, sync};

use crate::wreck::{Log, Wreck};
use crate::{Error, Founder, Options, Result, Salvage, Store, StoreMode, Tx};
use crate::{database, machine};

/// Two copies, so that damage to one file cannot cost the key.
pub(crate) const KEY_FILES: [&str; 2] = ["key", "key.copy"];
/// A key with a passphrase is longer.
const PLAIN_KEY_BYTES: usize = 66;
/// Locked while the key files are rewritten, the log is checked or the store is rebuilt.
const TURN_FILE: &str = "turn.lock";
pub(crate) const STORE_FILE: &str = "mail.db";
const LOG_FILE: &str = "mail.db-wal";
/// A store that is being made. It is whole before the one that it replaces is touched.
const NEXT_STORE_FILE: &str = "mail.db.next";
/// What SQLite adds to a store's name for its files. The store goes first, since it must not be opened without its log.
const STORE_SUFFIXES: [&str; 3] = ["", "-wal", "-shm"];
/// A spare copy of the invite, sealed like a record, for [`Home::rebuild`].
pub(crate) const INVITE_FILE: &str = "invite";
/// Locked by the process that owns the home, or is making it.
pub(crate) const OWNER_FILE: &str = "owner.lock";
/// There until a new home has its key. Only then is a store without a key known to hold nothing.
const UNFINISHED_FILE: &str = "unfinished.lock";
/// There while the key has a passphrase, since key files that are damaged or lost cannot say so.
const LOCKED_FILE: &str = "passphrase.lock";
const SET_ASIDE_PREFIX: &str = "damaged-";

/// A worker's folder, unlocked. Everything in it is readable by its owner alone.
#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
    identity: Identity,
    /// Of the key file that `identity` was last read from or written to.
    key_hash: Arc<Mutex<Option<KeyHash>>>,
}

pub(crate) type KeyHash = [u8; 32];

impl Home {
    /// Makes a home for a new or restored identity. The passphrase protects the key, and through it the store.
    pub fn create(
        path: impl AsRef<Path>,
        identity: Identity,
        invite: &Invite,
        passphrase: Option<&str>,
    ) -> Result<Self> {
        Self::found(
            path,
            &Founder { identity, invite: invite.clone(), is_restored: false, grant: None },
            passphrase,
        )
    }

    /// The same, from what [`crate::Founding::check`] gave. A restored device also looks for its groups and contacts.
    pub fn found(path: impl AsRef<Path>, founder: &Founder, passphrase: Option<&str>) -> Result<Self> {
        let home = Self::unlocked(path.as_ref().to_owned(), founder.identity.clone());
        create_folders(&home.path).map_err(at(&home.path))?;
        let lock = home.lock_file()?;
        if lock.try_lock().is_err() || Self::exists(&home.path) {
            return Err(Error::HomeExists(home.path));
        }
        if has_store(&home.path) {
            return Err(Error::KeyLost(home.path));
        }
        let spare = home.path.join(INVITE_FILE);
        if spare.symlink_metadata().is_ok() && !home.path.join(UNFINISHED_FILE).exists() {
            return Err(Error::InTheWay(spare));
        }
        home.replace(UNFINISHED_FILE, &[])?;
        home.start_store(None, |tx| founder.fill(tx).map(|()| Salvage::default()))?;
        home.set_passphrase(passphrase)?;
        Ok(home)
    }

    /// The home at `path` if it was made for `identity`, without reading its key files or needing their passphrase.
    ///
    /// [`Home::set_passphrase`] then writes the key anew.
    pub fn reclaim(path: impl AsRef<Path>, identity: Identity) -> Option<Self> {
        let home = Self::unlocked(path.as_ref().to_owned(), identity);
        if home.path.join(UNFINISHED_FILE).exists() && !Self::exists(&home.path) {
            return None;
        }
        let stored = || home.store(StoreMode::Shared)?.read(WallTime(0), |tx| tx.invite());
        (home.spare_invite().is_ok() || stored().is_ok()).then_some(home)
    }

    /// Whether a folder holds an identity.
    pub fn exists(path: impl AsRef<Path>) -> bool {
        KEY_FILES.iter().any(|name| path.as_ref().join(name).exists())
    }

    /// The files of the stores that rebuilds have set aside in the home at `path`. They hold what was deleted since.
    pub fn set_aside(path: impl AsRef<Path>) -> Vec<PathBuf> {
        let is_store = |name: &str| {
            name.starts_with(SET_ASIDE_PREFIX) && name.contains(STORE_FILE)
                || name.starts_with(NEXT_STORE_FILE)
        };
        let files = fs::read_dir(&path).into_iter().flatten().flatten();
        let stores = files.filter(|file| file.file_name().to_str().is_some_and(is_store));
        let mut stores = Vec::from_iter(stores.map(|file| file.path()));
        // Of a linked store only the link was set aside. The one in use may have been moved to its place since.
        let live = path.as_ref().join(STORE_FILE).canonicalize().ok();
        let targets = stores.iter().filter(|store| store.is_symlink()).flat_map(|link| link.canonicalize());
        let linked =
            targets.filter(|target| Some(target) != live.as_ref()).flat_map(|target| with_suffixes(&target));
        stores.extend(Vec::from_iter(linked.filter(|file| file.exists())));
        stores.sort();
        stores
    }

    /// On Windows, takes the folder's access list off the files of the home at `path`. Elsewhere each is made private.
    pub fn shut_others_out(#[cfg_attr(unix, expect(unused_variables))] path: &Path) {
        #[cfg(windows)]
        crate::access::shut_others_out(path);
    }

    /// Whether the home at `path` has a passphrase.
    pub fn has_passphrase(path: impl AsRef<Path>) -> bool {
        let copies = Vec::from_iter(key_files(path.as_ref()));
        if copies.iter().any(|bytes| Identity::from_key_file(bytes, None).is_ok()) {
            return copies.iter().any(|bytes| is_locked(bytes));
        }
        // Releases up to 0.5.0 left no mark.
        path.as_ref().join(LOCKED_FILE).exists() || copies.iter().any(|bytes| bytes.len() > PLAIN_KEY_BYTES)
    }

    /// Reads the key. If one of its two copies is damaged, it is mended from the other.
    pub fn unlock(path: impl AsRef<Path>, passphrase: Option<&str>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let read = || {
            let copies = KEY_FILES.iter().map(|name| path.join(name)).filter(|file| file.exists());
            copies.map(|file| fs::read(&file).map_err(at(&file))).collect::<Result<Vec<_>>>()
        };
        let are_alike = |copies: &[Vec<u8>]| matches!(copies, [one, other] if one == other);
        let (mut copies, mut _lock) = (read()?, None);
        if !copies.is_empty() && !are_alike(&copies) {
            // They also differ while a passphrase is being set, and mending them then would undo it.
            _lock = Some(take_turn(&path)?);
            copies = read()?;
        }
        let alike = are_alike(&copies);
        copies.dedup();
        let mut failure = None;
        for bytes in &copies {
            match Identity::from_key_file(bytes, passphrase) {
                Ok(identity) => {
                    let home = Self::unlocked(path, identity);
                    if !alike {
                        home.write_key(bytes)?;
                    }
                    // A home that cannot be written must still open.
                    home.note_key(bytes).ok();
                    return Ok(home);
                }
                Err(error @ (KeyFileError::Locked | KeyFileError::WrongPassphrase)) => failure = Some(error),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        let missing = if has_store(&path) { Error::KeyLost(path) } else { Error::NoHome(path) };
        Err(failure.map_or(missing, Error::Key))
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whose home it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The same home without its phrase, unless its key would give that away. [`Home::set_passphrase`] then writes the key anew.
    pub fn without_phrase(&self) -> Option<Self> {
        Some(Self::unlocked(self.path.clone(), self.identity.without_phrase()?))
    }

    /// Sets, changes or removes the passphrase.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<()> {
        let bytes = self.identity.to_key_file(passphrase, &mut system_random());
        let _lock = take_turn(&self.path)?;
        self.write_key(&bytes)?;
        // The key is written, and the next unlocking tries again.
        self.note_key(&bytes).ok();
        let unfinished = self.path.join(UNFINISHED_FILE);
        if unfinished.exists() {
            fs::remove_file(&unfinished).and_then(|()| sync(&self.path)).map_err(at(&unfinished))?;
        }
        Ok(())
    }

    fn note_key(&self, bytes: &[u8]) -> io::Result<()> {
        *self.key_hash.lock().unwrap_or_else(PoisonError::into_inner) = Some(blake3::hash(bytes).into());
        let mark = self.path.join(LOCKED_FILE);
        match (is_locked(bytes), mark.exists()) {
            (true, false) => private().open(&mark).and_then(|_| sync(&self.path)),
            (false, true) => fs::remove_file(&mark),
            _ => Ok(()),
        }
    }

    pub(crate) fn key_hash(&self) -> Option<KeyHash> {
        *self.key_hash.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The same home for a new owner. If the key has been written anew since it was read, its phrase may have been forgotten.
    pub(crate) fn for_owner(&self) -> Self {
        let is_old = self.key_hash().is_some_and(|hash| !has_key(&self.path, hash));
        self.without_phrase().filter(|_| is_old).unwrap_or_else(|| self.clone())
    }

    /// Writes over the old key where it lies, since a renamed-away file would leave a plain seed in free blocks. A copy
    /// that a crash tears is mended from the other.
    fn write_key(&self, bytes: &[u8]) -> Result<()> {
        for name in KEY_FILES {
            let path = self.path.join(name);
            let old = fs::read(&path).ok();
            if old.is_none() {
                self.replace(name, bytes)?;
            } else if old.as_deref() != Some(bytes) {
                let write = || {
                    let mut file = private().open(&path)?;
                    file.write_all(bytes)?;
                    file.set_len(bytes.len() as u64)?;
                    file.sync_all()
                };
                write().map_err(at(&path))?;
            }
        }
        Ok(())
    }

    /// Opens the store itself, for a test or a tool. An owner that is running does not hear of what that changes.
    pub fn store(&self, mode: StoreMode) -> Result<Store> {
        match self.open_store(mode) {
            Err(Error::Replaced) => self.set_foreign_log_aside().and_then(|()| self.open_store(mode)),
            opened => opened,
        }
    }

    /// For a main file that a backup has replaced. Its log would make a mixture of the two.
    fn set_foreign_log_aside(&self) -> Result<()> {
        let _turn = take_turn(&self.path)?;
        let folder = folder_lock(&self.path).map_err(at(&self.path))?;
        folder.try_lock().map_err(|_| Error::HomeInUse(self.path.clone()))?;
        // Another process may have had its turn first.
        let [store, log, memory] = self.live_files()?;
        if !database::is_log_foreign(&store)? {
            return Ok(());
        }
        let mut pairs = [log, memory].into_iter().zip(self.names_aside().into_iter().skip(1));
        if store == self.path.join(STORE_FILE) {
            return self.rename_all(pairs);
        }
        // They may be on another disk.
        pairs.try_for_each(|(from, to)| {
            let copy = || fs::copy(&from, &to).and_then(|_| sync(&to));
            if from.exists() {
                copy().and_then(|()| fs::remove_file(&from)).map_err(at(&from))
            } else {
                Ok(())
            }
        })
    }

    /// The files that SQLite uses. It follows a link to the main one, and keeps the others beside that.
    ///
    /// A link that leads nowhere is no damage: its disk may only be out.
    fn live_files(&self) -> Result<[PathBuf; 3]> {
        let mut store = self.path.join(STORE_FILE);
        if let Ok(target) = store.read_link() {
            store = store.canonicalize().map_err(at(&self.path.join(target)))?;
        }
        Ok(with_suffixes(&store))
    }

    fn open_store(&self, mode: StoreMode) -> Result<Store> {
        let folder = match mode {
            StoreMode::Shared => self.share()?,
            StoreMode::Scratch => folder_lock(&self.path).map_err(at(&self.path))?,
        };
        database::open(&self.path.join(STORE_FILE), self.identity.clone(), mode, folder)
            .inspect(|_| Self::shut_others_out(&self.path))
    }

    /// Takes a shared lock on the folder. Whoever is first sees that SQLite is not about to drop commits from the log.
    fn share(&self) -> Result<File> {
        let [_, log, _] = self.live_files()?;
        // With the turn, a lock that is held can only be that of someone who has found the log sound.
        let turn = log.exists().then(|| take_turn(&self.path)).transpose()?;
        let folder = folder_lock(&self.path).map_err(at(&self.path))?;
        if turn.is_some() && folder.try_lock().is_ok() && Log::read(&log).is_some_and(|log| log.damaged) {
            return Err(Error::Damaged("its log fails its check".into()));
        }
        lock_shared(&folder).map_err(at(&self.path))?;
        Ok(folder)
    }

    /// Reads all of the store, and fails with [`Error::Damaged`] if it needs [`Home::rebuild`].
    pub fn check(&self) -> Result<()> {
        self.store(StoreMode::Shared)?.check()
    }

    /// Makes a new store of all that is intact in a damaged one, which is only read, and is then set aside.
    ///
    /// An `invite` is used only if the store's own is lost; without one, the spare is. It is refused while the store is open
    /// anywhere, since whatever was queued there would go into the file that is set aside.
    pub fn rebuild(&self, invite: Option<&Invite>) -> Result<Salvage> {
        let _turn = take_turn(&self.path)?;
        let folder = folder_lock(&self.path).map_err(at(&self.path))?;
        folder.try_lock().map_err(|_| Error::HomeInUse(self.path.clone()))?;
        let (path, _machine) = (self.path.join(STORE_FILE), machine::claim(&self.path)?);
        let [_, log, _] = self.live_files()?;
        if !path.exists() && self.path.join(NEXT_STORE_FILE).exists() {
            // A rebuild was cut short between its renames.
            self.swap_stores()?;
            let store = database::open(
                &path,
                self.identity.clone(),
                StoreMode::Scratch,
                folder.try_clone().map_err(at(&path))?,
            );
            if let Ok(Some(salvage)) =
                store.and_then(|store| store.read(WallTime(0), |tx| tx.untold_salvage()))
            {
                return Ok(salvage);
            }
        }
        let wreck = Wreck::new(&path, &log).map_err(at(&path))?;
        self.start_store(invite, |tx| {
            let mut old = self.store_files(STORE_FILE).into_iter().zip(self.names_aside());
            let set_aside = old.find_map(|(from, to)| from.exists().then_some(to));
            let salvage = Salvage { set_aside, ..tx.salvage(|| wreck.cells(), wreck.is_mixed())? };
            tx.set_untold_salvage(Some(&salvage)).map(|()| salvage)
        })
    }

    fn start_store(
        &self,
        invite: Option<&Invite>,
        fill: impl FnOnce(&Tx) -> Result<Salvage>,
    ) -> Result<Salvage> {
        let next = self.path.join(NEXT_STORE_FILE);
        for stale in self.store_files(NEXT_STORE_FILE).iter().filter(|file| file.exists()) {
            fs::remove_file(stale).map_err(at(stale))?;
        }
        // SQLite gives its other files the permissions of this one.
        let file = private().open(&next).map_err(at(&next))?;
        let store = database::create(&next, self.identity.clone())?;
        let ((salvage, sealed_invite), _) = store.write((Options::default().wall_clock)(), |tx| {
            let salvage = fill(tx)?;
            let invite = tx.invite().or_else(|_| invite.cloned().map_or_else(|| self.spare_invite(), Ok))?;
            tx.set_invite(&invite)?;
            Ok::<_, Error>((salvage, tx.tables().seal(&invite)))
        })?;
        // Merely closing it would hide a full disk.
        store.database().empty_log()?;
        drop(store);
        file.sync_all().map_err(at(&next))?;
        self.replace(INVITE_FILE, &sealed_invite)?;
        Ok(Salvage { set_aside: self.swap_stores()?, ..salvage })
    }

    /// Puts the next store in place. Returns the name, never used before, that the old one has now.
    fn swap_stores(&self) -> Result<Option<PathBuf>> {
        let (aside, next) =
            (self.names_aside(), (self.path.join(NEXT_STORE_FILE), self.path.join(STORE_FILE)));
        self.rename_all(self.store_files(STORE_FILE).into_iter().zip(aside.clone()).chain([next]))?;
        Ok(aside.into_iter().find(|file| file.exists()))
    }

    fn names_aside(&self) -> [PathBuf; 3] {
        let mut names =
            (1u32..).map(|number| self.store_files(&format!("{SET_ASIDE_PREFIX}{number}-{STORE_FILE}")));
        names.find(|files| !files.iter().any(|file| file.exists())).expect("numbers do not run out")
    }

    fn rename_all(&self, pairs: impl Iterator<Item = (PathBuf, PathBuf)>) -> Result<()> {
        pairs.filter(|(from, _)| from.exists()).try_for_each(|(from, to)| {
            fs::rename(&from, to).and_then(|()| sync(&self.path)).map_err(at(&from))
        })
    }

    fn store_files(&self, name: &str) -> [PathBuf; 3] {
        with_suffixes(&self.path.join(name))
    }

    fn spare_invite(&self) -> Result<Invite> {
        let sealed = fs::read(self.path.join(INVITE_FILE)).unwrap_or_default();
        Store::vault(&self.identity).open(sealed).map_err(|_| Error::NoInvite)
    }

    pub(crate) fn unlocked(path: PathBuf, identity: Identity) -> Self {
        Self { path, identity, key_hash: Arc::default() }
    }

    /// The same home, whatever the working folder is later.
    pub(crate) fn with_whole_path(&self) -> Result<Self> {
        Ok(Self { path: std::path::absolute(&self.path).map_err(at(&self.path))?, ..self.clone() })
    }

    fn lock_file(&self) -> Result<File> {
        let path = self.path.join(OWNER_FILE);
        private().open(&path).map_err(at(&path))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path.join(name);
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            #[cfg(windows)]
            if crate::access::is_own_home(&self.path) {
                swarmpost_system::make_private(file.path())?;
            }
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            sync(&self.path)
        };
        write().map_err(at(&path))
    }
}

fn key_files(folder: &Path) -> impl Iterator<Item = Vec<u8>> {
    KEY_FILES.iter().filter_map(|name| fs::read(folder.join(name)).ok())
}

fn is_locked(key_file: &[u8]) -> bool {
    matches!(Identity::from_key_file(key_file, None), Err(KeyFileError::Locked))
}

/// Whether that is still a folder's key file.
pub(crate) fn has_key(folder: &Path, hash: KeyHash) -> bool {
    key_files(folder).any(|bytes| blake3::hash(&bytes) == hash)
}

/// Whether a folder holds a store that has ever had a key beside it.
pub(crate) fn has_store(folder: &Path) -> bool {
    [STORE_FILE, LOG_FILE].iter().any(|name| folder.join(name).symlink_metadata().is_ok())
        && !folder.join(UNFINISHED_FILE).exists()
}

/// A store's files, from the path of its main one.
pub(crate) fn with_suffixes(store: &Path) -> [PathBuf; 3] {
    STORE_SUFFIXES.map(|suffix| {
        let mut file = store.to_owned();
        file.as_mut_os_string().push(suffix);
        file
    })
}

fn take_turn(folder: &Path) -> Result<File> {
    let path = folder.join(TURN_FILE);
    private().open(&path).and_then(|file| file.lock().map(|()| file)).map_err(at(&path))
}

/// A new folder's own name is durable only once its parent is synced.
fn create_folders(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    create_private_folders(&path)?;
    #[cfg(windows)]
    if fs::read_dir(&path)?.next().is_none() {
        swarmpost_system::make_private(&path)?;
    }
    path.ancestors().skip(1).take(missing).try_for_each(sync)
}

pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::File { path: path.to_owned(), source }
}
