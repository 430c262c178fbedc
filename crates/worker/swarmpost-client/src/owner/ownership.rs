//! The lock that makes a process a home's owner, and the socket that it listens on.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use interprocess::ConnectWaitMode;
use interprocess::local_socket::{
    ConnectOptions, GenericFilePath, GenericNamespaced, Listener, Name, Stream, prelude::*,
};
use serde::{Deserialize, Serialize};
use swarmpost_base::codec;

use super::process;
use crate::database::{FileId, id_of};
use crate::home::{OWNER_FILE, private};

const SOCKET_FILE: &str = "owner.socket";
const NOTICE_VERSION: u8 = 1;
const CONNECT_WAIT: Duration = Duration::from_secs(1);

/// What the lock file says. It may be that of an owner which has gone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Notice {
    /// Whether the owner is a program of somebody's own, which no caller may end.
    pub is_program: bool,
    /// The socket's name, if the folder cannot hold it: on FAT, under a very long path, or on Windows.
    elsewhere: Option<u128>,
}

impl Notice {
    /// The usual notice needs no room on the disk, since an empty file stands for it.
    pub(super) fn of(home: &Path) -> Self {
        let bytes = fs::read(home.join(OWNER_FILE)).unwrap_or_default();
        codec::decode_prefix(&bytes).map(|((_version, notice), _): ((u8, _), _)| notice).unwrap_or_default()
    }

    fn name(self, home: &Path) -> io::Result<Name<'static>> {
        match self.elsewhere {
            None => home.join(SOCKET_FILE).to_fs_name::<GenericFilePath>(),
            Some(number) => format!("swarmpost-{number:032x}").to_ns_name::<GenericNamespaced>(),
        }
    }

    pub(super) fn connect(self, home: &Path) -> io::Result<Stream> {
        ConnectOptions::new()
            .name(self.name(home)?)
            .wait_mode(ConnectWaitMode::Timeout(CONNECT_WAIT))
            .connect_sync()
    }

    fn listen(self, home: &Path) -> io::Result<(Self, Listener)> {
        Ok((self, process::listener_options().name(self.name(home)?).create_sync()?))
    }
}

/// Dropping it lets another process own the home.
pub(crate) struct Ownership {
    home: PathBuf,
    lock: File,
    lock_id: Option<FileId>,
    notice: Notice,
    lasts: Option<Arc<()>>,
}

/// An owner's callers, as they connect.
pub(super) struct Door {
    listener: Listener,
    user: u32,
    ownership: Weak<()>,
}

impl Ownership {
    /// `None` if another process has it. `home` is absolute.
    pub(super) fn take(home: &Path, is_program: bool) -> io::Result<Option<(Self, Door)>> {
        let (path, socket) = (home.join(OWNER_FILE), home.join(SOCKET_FILE));
        let mut lock = private().open(&path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        fs::remove_file(&socket).ok();
        let listen = |elsewhere| Notice { is_program, elsewhere }.listen(home);
        let (notice, listener) = listen(None).or_else(|_| listen(Some(rand::random())))?;
        let user = process::keep_private(&path, home).and_then(|_| process::keep_private(&socket, home))?;
        match lock.write_all(&codec::encode_versioned(NOTICE_VERSION, &notice)) {
            Err(_) if !is_program && notice.elsewhere.is_none() => lock.set_len(0)?,
            written => written?,
        }
        let lasts = Arc::new(());
        let door = Door { listener, user, ownership: Arc::downgrade(&lasts) };
        Ok(Some((Self { home: home.into(), lock, lock_id: id_of(&path), notice, lasts: Some(lasts) }, door)))
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        self.lasts = None;
        // Otherwise the folder has been replaced, and may have an owner of its own.
        if id_of(&self.home.join(OWNER_FILE)) == self.lock_id {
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
            let accepted = self.listener.accept();
            self.ownership.upgrade()?;
            match accepted {
                Ok(stream) if process::is_own_user(&stream, self.user) => return Some(stream),
                Ok(_) => {}
                // The process has run out of files.
                Err(_) => std::thread::sleep(CONNECT_WAIT),
            }
        }
    }
}
