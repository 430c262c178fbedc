//! Opening the home that a command works on.

use std::path::PathBuf;
use std::sync::Mutex;

use swarmpost_client::{Error, Handle, Home, Receive};
use swarmpost_envelope::KeyFileError;

use super::secrets;
use crate::output::Output;

pub struct Session {
    pub folder: PathBuf,
    pub output: Output,
    handle: Mutex<Option<Handle>>,
}

impl Session {
    pub fn new(folder: PathBuf, output: Output) -> Self {
        Self { folder, output, handle: Mutex::default() }
    }

    /// Reads the key, and asks for its passphrase if it has one.
    pub fn unlock(&self) -> anyhow::Result<Home> {
        let passphrase = self.is_locked().then(secrets::passphrase).transpose()?;
        Ok(Home::unlock(&self.folder, passphrase.as_deref())?)
    }

    pub fn is_locked(&self) -> bool {
        matches!(Home::unlock(&self.folder, None), Err(Error::Key(KeyFileError::Locked)))
    }

    /// A caller that has not asked for links.
    pub fn offline(&self) -> anyhow::Result<Handle> {
        let client = self.connect(&self.unlock()?)?;
        // What the chat page was given was written first, so it is queued first. If that fails, it waits and is listed.
        client.queue_unqueued().ok();
        Ok(client)
    }

    pub fn online(&self, receive: Receive) -> anyhow::Result<Handle> {
        let client = self.offline()?;
        client.set_receive(receive);
        client.set_online(true);
        Ok(client)
    }

    /// A command is one caller, however often it asks.
    pub fn connect(&self, home: &Home) -> Result<Handle, Error> {
        let handle = &mut *self.handle.lock().expect("a panic ends the program");
        if handle.is_none() {
            swarmpost_system::keep_files_from_children();
            let program = std::env::current_exe().unwrap_or_else(|_| "swarmpost".into());
            *handle = Some(Handle::connect_with(home, program)?);
        }
        Ok(handle.clone().expect("it has just been set"))
    }

    /// Unless the home has other callers, its store is then closed, and can be copied.
    pub fn leave(&self) {
        self.handle.lock().expect("a panic ends the program").take().inspect(|handle| handle.leave());
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.leave();
    }
}
