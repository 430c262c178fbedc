//! The lock that makes a process a home's owner, and the socket that it listens on.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_system::{FileId, id_of};

use super::process::{self, Listener, NOTICE_FILE, Stream};
use crate::database::between_writes;
use crate::home::{OWNER_FILE, STORE_FILE, private};

const SOCKET_FILE: &str = "owner.socket";
/// An owner of version 1 would not notice being deposed.
const NOTICE_VERSION: u8 = 2;
const CONNECT_WAIT: Duration = Duration::from_secs(1);

/// What the owner says of itself, in its lock file or beside it. It may be that of an owner which has gone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Notice {
    /// Whether the owner is a program of somebody's own, which no caller may end.
    pub is_program: bool,
    /// The socket's name, if the folder cannot hold it: on FAT, under a very long path, or on Windows.
    elsewhere: Option<u128>,
    #[serde(skip)]
    pub may_be_deposed: bool,
}

impl Notice {
    /// The usual notice needs no room on the disk, since an empty file stands for it.
    pub(super) fn of(home: &Path) -> Self {
        let bytes = fs::read(home.join(NOTICE_FILE)).unwrap_or_default();
        let Ok(((version, notice), _)) = codec::decode_prefix::<(u8, Self)>(&bytes) else {
            return Self::default();
        };
        Self { may_be_deposed: cfg!(unix) && version >= NOTICE_VERSION, ..notice }
    }

    pub(super) fn connect(self, home: &Path) -> io::Result<Stream> {
        process::connect(&home.join(SOCKET_FILE), self.elsewhere, CONNECT_WAIT)
    }

    /// Whether the last owner is known to have ended by choice, and no other has begun. One that is killed leaves its socket.
    pub(super) fn has_stepped_down(self, home: &Path) -> bool {
        self.elsewhere.is_none() && !home.join(SOCKET_FILE).exists()
    }

    fn listen(self, home: &Path) -> io::Result<(Self, Listener)> {
        Ok((self, process::listen(&home.join(SOCKET_FILE), self.elsewhere)?))
    }
}

/// The time for which a home keeps one lock file. Only an owner that holds the lock on that may write.
#[derive(Clone)]
pub(crate) struct Reign {
    lock: PathBuf,
    id: Option<FileId>,
}

impl Reign {
    pub(crate) fn in_force(home: &Path) -> Self {
        let lock = home.join(OWNER_FILE);
        Self { id: id_of(&lock), lock }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.id.is_some() && id_of(&self.lock) != self.id
    }

    /// Frees the home of a frozen owner, unless that is inside a write. Nothing but its end takes SQLite's lock from it.
    pub(super) fn end(&self) {
        let remove = || {
            if !self.is_over() {
                // This goes first, since whoever found it without the notice would kill its program.
                fs::remove_file(self.lock.with_file_name(SOCKET_FILE)).ok();
                fs::remove_file(&self.lock).ok();
            }
        };
        between_writes(&self.lock.with_file_name(STORE_FILE), remove).ok();
    }
}

/// Dropping it lets another process own the home.
pub(crate) struct Ownership {
    home: PathBuf,
    lock: File,
    pub reign: Reign,
    notice: Notice,
    lasts: Option<Arc<()>>,
}

/// An owner's callers, as they connect.
pub(super) struct Door {
    listener: Listener,
    user: u32,
    ownership: Weak<()>,
    reign: Reign,
}

impl Ownership {
    /// `None` if another process has it. `home` is absolute.
    pub(super) fn take(home: &Path, is_program: bool) -> io::Result<Option<(Self, Door)>> {
        let (path, socket) = (home.join(OWNER_FILE), home.join(SOCKET_FILE));
        let lock = private().open(&path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        fs::remove_file(&socket).ok();
        let listen = |elsewhere| Notice { is_program, elsewhere, may_be_deposed: true }.listen(home);
        let (notice, listener) = listen(None).or_else(|_| listen(Some(rand::random())))?;
        let user = process::keep_private(&path, home).and_then(|_| process::keep_private(&socket, home))?;
        let apart =
            (NOTICE_FILE != OWNER_FILE).then(|| private().open(home.join(NOTICE_FILE))).transpose()?;
        let mut board = apart.as_ref().unwrap_or(&lock);
        match board.write_all(&codec::encode_versioned(NOTICE_VERSION, &notice)) {
            Err(_) if !is_program && notice.elsewhere.is_none() => board.set_len(0)?,
            written => written?,
        }
        let (lasts, reign) = (Arc::new(()), Reign::in_force(home));
        let door = Door { listener, user, ownership: Arc::downgrade(&lasts), reign: reign.clone() };
        Ok(Some((Self { home: home.into(), lock, reign, notice, lasts: Some(lasts) }, door)))
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        self.lasts = None;
        // Otherwise the folder may have another owner.
        if !self.reign.is_over() {
            // That wakes whoever waits at the door.
            self.notice.connect(&self.home).ok();
            fs::remove_file(self.home.join(SOCKET_FILE)).ok();
        }
        // A child that is being started has the file open too.
        self.lock.unlock().ok();
    }
}

impl Iterator for Door {
    type Item = Stream;

    fn next(&mut self) -> Option<Stream> {
        loop {
            let accepted = process::accept(&mut self.listener, self.user);
            self.ownership.upgrade().filter(|_| !self.reign.is_over())?;
            match accepted {
                Ok(Some(stream)) => return Some(stream),
                Ok(None) => {}
                // The process has run out of files.
                Err(_) => std::thread::sleep(CONNECT_WAIT),
            }
        }
    }
}
