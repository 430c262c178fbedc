//! The folder that holds one worker's key and store.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use swarmpost_base::{WallTime, system_random};
use swarmpost_envelope::{Identity, KeyFileError};
use swarmpost_map::Invite;

use crate::{Error, Result, Store, StoreMode};

/// Two copies, so that damage to one file cannot cost the key.
const KEY_FILES: [&str; 2] = ["key", "key.copy"];
const STORE_FILE: &str = "mail.db";
/// The invite that the home began with, sealed like a record, for [`Home::rebuild`].
const INVITE_FILE: &str = "invite";
const LOCK_FILE: &str = "transfers.lock";

/// A worker's folder, unlocked. Everything in it is readable by its owner alone.
#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
    identity: Identity,
}

impl Home {
    /// Makes a home for a new or restored identity. The passphrase protects the key, and through it the store.
    pub fn create(
        path: impl AsRef<Path>,
        identity: Identity,
        invite: &Invite,
        passphrase: Option<&str>,
    ) -> Result<Self> {
        let home = Self { path: path.as_ref().to_owned(), identity };
        create_folders(&home.path).map_err(at(&home.path))?;
        let lock = home.lock_file()?;
        if lock.try_lock().is_err() || Self::exists(&home.path) {
            return Err(Error::HomeExists(home.path));
        }
        home.start_store(invite)?;
        home.set_passphrase(passphrase)?;
        Ok(home)
    }

    /// Whether a folder holds an identity.
    pub fn exists(path: impl AsRef<Path>) -> bool {
        KEY_FILES.iter().any(|name| path.as_ref().join(name).exists())
    }

    /// Reads the key. If one of its two copies is damaged, it is mended from the other.
    pub fn unlock(path: impl AsRef<Path>, passphrase: Option<&str>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let mut copies = Vec::new();
        for file in KEY_FILES.map(|name| path.join(name)) {
            match fs::read(&file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                read => copies.push(read.map_err(at(&file))?),
            }
        }
        let alike = copies.len() == KEY_FILES.len() && copies[0] == copies[1];
        copies.dedup();
        let mut failure = None;
        for bytes in &copies {
            match Identity::from_key_file(bytes, passphrase) {
                Ok(identity) => {
                    let home = Self { path, identity };
                    if !alike {
                        KEY_FILES.iter().try_for_each(|name| home.replace(name, bytes))?;
                    }
                    return Ok(home);
                }
                Err(error @ (KeyFileError::Locked | KeyFileError::WrongPassphrase)) => failure = Some(error),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.map_or(Error::NoHome(path), Error::Key))
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whose home it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Sets, changes or removes the passphrase.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<()> {
        let bytes = self.identity.to_key_file(passphrase, &mut system_random());
        KEY_FILES.iter().try_for_each(|name| self.replace(name, &bytes))
    }

    /// Opens the store.
    pub fn store(&self, mode: StoreMode) -> Result<Store> {
        let share = || File::open(&self.path).and_then(|folder| folder.lock_shared().map(|()| folder));
        let in_use = (mode == StoreMode::Shared).then(share).transpose().map_err(at(&self.path))?;
        let store =
            Store::open(&self.path.join(STORE_FILE), self.identity.clone(), mode, &mut system_random())?;
        Ok(store.holding(in_use))
    }

    /// Sets a damaged store aside and starts an empty one, into which the swarms' unexpired mail is fetched again.
    ///
    /// Without an `invite`, the one that the home began with is used. It is refused while the store is open anywhere,
    /// since whatever was queued there would go into the file that is set aside.
    pub fn rebuild(&self, invite: Option<&Invite>) -> Result<()> {
        let folder = File::open(&self.path).map_err(at(&self.path))?;
        folder.try_lock().map_err(|_| Error::HomeInUse(self.path.clone()))?;
        let invite = match invite {
            Some(invite) => invite.clone(),
            None => {
                let file = self.path.join(INVITE_FILE);
                let sealed = fs::read(&file).map_err(at(&file))?;
                Store::unseal_with(&self.identity, sealed).map_err(|_| {
                    at(&file)(io::Error::new(io::ErrorKind::InvalidData, "damaged; give the invite again"))
                })?
            }
        };
        self.start_store(&invite)
    }

    fn start_store(&self, invite: &Invite) -> Result<()> {
        for suffix in ["", "-wal", "-shm"] {
            let old = self.path.join(format!("{STORE_FILE}{suffix}"));
            if old.exists() {
                fs::rename(&old, self.path.join(format!("damaged-{STORE_FILE}{suffix}")))
                    .map_err(at(&old))?;
            }
        }
        // SQLite gives its other files the permissions of this one.
        let path = self.path.join(STORE_FILE);
        let file = private().open(&path).map_err(at(&path))?;
        let store = Store::create(&path, self.identity.clone(), invite, &mut system_random())?;
        let sealed = store.read(WallTime(0), |tx| Ok::<_, Error>(tx.seal(invite)))?;
        drop(store);
        file.sync_all().map_err(at(&path))?;
        self.replace(INVITE_FILE, &sealed)
    }

    /// The file whose lock says which process sends the outbox and downloads attachments.
    pub(crate) fn lock_file(&self) -> Result<File> {
        let path = self.path.join(LOCK_FILE);
        private().open(&path).map_err(at(&path))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path.join(name);
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(&self.path)?.sync_all()
        };
        write().map_err(at(&path))
    }
}

/// A new folder's own name is durable only once its parent is synced.
fn create_folders(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(false).mode(0o600);
    options
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::File { path: path.to_owned(), source }
}
