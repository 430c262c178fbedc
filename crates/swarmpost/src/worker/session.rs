//! Opening the home that a command works on.

use std::path::PathBuf;

use swarmpost_client::{Error, Handle, Home, Options, Receive};
use swarmpost_envelope::KeyFileError;

use super::{rousing, secrets, suspending};
use crate::output::Output;

pub struct Session {
    pub folder: PathBuf,
    pub output: Output,
}

impl Session {
    /// Reads the key, and asks for its passphrase if it has one.
    pub fn unlock(&self) -> anyhow::Result<Home> {
        rousing::watch(&self.folder);
        let passphrase = self.is_locked().then(secrets::passphrase).transpose()?;
        Ok(Home::unlock(&self.folder, passphrase.as_deref())?)
    }

    pub fn is_locked(&self) -> bool {
        matches!(Home::unlock(&self.folder, None), Err(Error::Key(KeyFileError::Locked)))
    }

    /// A client that only works on the store.
    pub fn offline(&self) -> anyhow::Result<Handle> {
        self.open(Options { online: false, ..Options::default() })
    }

    pub fn online(&self, receive: Receive) -> anyhow::Result<Handle> {
        self.open(Options { receive, ..Options::default() })
    }

    fn open(&self, options: Options) -> anyhow::Result<Handle> {
        let client = Self::connect(&self.unlock()?, options)?;
        // What the chat page was given was written first, so it is queued first. If that fails, it waits and is listed.
        client.queue_unqueued().ok();
        Ok(client)
    }

    pub fn connect(home: &Home, options: Options) -> anyhow::Result<Handle> {
        let client = suspending::watch(|| swarmpost_client::Client::open(home, options))?;
        Ok(Handle::clone(&client))
    }
}
