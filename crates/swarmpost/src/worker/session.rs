//! Opening the home that a command works on.

use std::io::{self, BufRead, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use swarmpost_client::{Client, Error, Home, Options, Receive};
use swarmpost_envelope::KeyFileError;

use crate::{exit::Exit, output::Output};

/// Names a file that holds the passphrase. The passphrase itself would show in a list of processes.
const PASSPHRASE_FILE: &str = "SWARMPOST_PASSPHRASE_FILE";
pub const SECRET_BYTES_MAX: u64 = 4096;

pub struct Session {
    pub folder: PathBuf,
    pub output: Output,
}

impl Session {
    /// Reads the key, and asks for its passphrase if it has one.
    pub fn unlock(&self) -> anyhow::Result<Home> {
        if !self.is_locked() {
            return Ok(Home::unlock(&self.folder, None)?);
        }
        let passphrase = match std::env::var_os(PASSPHRASE_FILE) {
            Some(file) => first_line(&swarmpost_node::files::read_text(Path::new(&file))?),
            None if io::stdin().is_terminal() => rpassword::prompt_password("Passphrase: ")?,
            None => bail!("the key has a passphrase; run this in a terminal, or set {PASSPHRASE_FILE}"),
        };
        Ok(Home::unlock(&self.folder, Some(&passphrase))?)
    }

    pub fn is_locked(&self) -> bool {
        matches!(Home::unlock(&self.folder, None), Err(Error::Key(KeyFileError::Locked)))
    }

    /// A client that only works on the store.
    pub fn offline(&self) -> anyhow::Result<Client> {
        Ok(Client::open(&self.unlock()?, Options { online: false, ..Options::default() })?)
    }

    pub fn online(&self, receive: Receive) -> anyhow::Result<Client> {
        Ok(Client::open(&self.unlock()?, Options { receive, ..Options::default() })?)
    }
}

/// Asks twice at a terminal, or takes the first line of standard input.
pub fn new_passphrase() -> anyhow::Result<String> {
    let mut passphrase = String::new();
    if io::stdin().is_terminal() {
        passphrase = rpassword::prompt_password("New passphrase: ")?;
        if passphrase != rpassword::prompt_password("Once more: ")? {
            return Err(Exit::BadInput.because("the two passphrases differ"));
        }
    } else {
        io::stdin()
            .lock()
            .take(SECRET_BYTES_MAX)
            .read_line(&mut passphrase)
            .context("cannot read the passphrase")?;
    }
    match first_line(&passphrase) {
        passphrase if passphrase.is_empty() => Err(Exit::BadInput.because("the passphrase is empty")),
        passphrase => Ok(passphrase),
    }
}

fn first_line(text: &str) -> String {
    text.trim_start_matches('\u{feff}').lines().next().unwrap_or_default().to_owned()
}
