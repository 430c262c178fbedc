//! Passphrases and recovery phrases, from a terminal or from a file as any editor may have saved it.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Context, bail};
use swarmpost_client::Identity;
use swarmpost_envelope::PhraseError;
use swarmpost_system::text::{read_text, read_text_from};

use crate::exit::Exit;

/// Names a file that holds the passphrase. The passphrase itself would show in a list of processes.
const PASSPHRASE_FILE: &str = "SWARMPOST_PASSPHRASE_FILE";

/// The passphrase that the key has now.
pub fn passphrase() -> anyhow::Result<String> {
    match std::env::var_os(PASSPHRASE_FILE) {
        Some(file) => first_line(Path::new(&file)),
        None if io::stdin().is_terminal() => Ok(rpassword::prompt_password("Passphrase: ")?),
        None => bail!("the key has a passphrase; run this in a terminal, or set {PASSPHRASE_FILE}"),
    }
}

/// The passphrase for a home that is being made: the one that later commands will try, if a file is named. Otherwise it
/// is asked for, if one `is_wanted`.
pub fn first_passphrase(
    is_wanted: bool,
    ask: impl FnOnce() -> anyhow::Result<String>,
) -> anyhow::Result<Option<String>> {
    match std::env::var_os(PASSPHRASE_FILE).filter(|file| !file.is_empty()) {
        Some(file) => first_line(Path::new(&file)).map(Some).map_err(|error| Exit::BadInput.because(error)),
        None => is_wanted.then(ask).transpose(),
    }
}

fn first_line(file: &Path) -> anyhow::Result<String> {
    lines(&read_text(file)?).next().with_context(|| format!("{} is empty", file.display()))
}

/// Standard input.
pub enum Secrets {
    Terminal,
    Piped(std::vec::IntoIter<String>),
}

impl Secrets {
    pub fn open() -> anyhow::Result<Self> {
        if io::stdin().is_terminal() {
            return Ok(Self::Terminal);
        }
        let text = read_text_from(io::stdin())
            .map_err(|error| Exit::BadInput.because(format!("cannot read standard input: {error}")))?;
        Ok(Self::Piped(lines(&text)))
    }

    /// Reads lines until there are enough words, so that a pasted list works and a passphrase can follow it.
    pub fn identity(&mut self) -> anyhow::Result<Identity> {
        if matches!(self, Self::Terminal) {
            eprintln!("Type or paste the 24 words of your recovery phrase:");
        }
        let mut typed = String::new();
        loop {
            let line = match self {
                Self::Terminal => io::stdin().lines().next().transpose()?,
                Self::Piped(lines) => lines.next(),
            };
            typed.extend(line.iter().flat_map(|line| [line, " "]));
            match Identity::from_phrase(&typed) {
                Err(PhraseError::Count { found: ..24 }) if line.is_some() => {}
                identity => return identity.map_err(|error| Exit::BadInput.because(error)),
            }
        }
    }

    /// Asks twice at a terminal, or takes the next line.
    pub fn new_passphrase(&mut self) -> anyhow::Result<String> {
        let passphrase = match self {
            Self::Piped(lines) => lines.next().unwrap_or_default(),
            Self::Terminal => {
                let passphrase = rpassword::prompt_password("New passphrase: ")?;
                if passphrase != rpassword::prompt_password("Once more: ")? {
                    return Err(Exit::BadInput.because("the two passphrases differ"));
                }
                passphrase
            }
        };
        if passphrase.trim().is_empty() {
            Err(Exit::BadInput.because("the passphrase is empty"))
        } else {
            Ok(passphrase)
        }
    }
}

/// The lines that are not blank, however they end.
fn lines(text: &str) -> std::vec::IntoIter<String> {
    text.split(['\r', '\n'])
        .filter(|line| !line.trim().is_empty())
        .map(str::to_owned)
        .collect::<Vec<_>>()
        .into_iter()
}
