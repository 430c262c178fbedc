//! Exit codes, by cause.

use std::{fmt::Display, io};

use serde::Serialize;
use serde_json::json;

use crate::output::Output;

/// The end of `--help`.
pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed: a file, a disk or the passphrase, for example
  2  bad input: nothing was changed
  3  refused: certainly not stored or carried out
  4  unknown: it may or may not be stored; trying again is safe
  5  unreachable: the network did not answer in time
  6  unhealthy: a check found a problem
  7  partial: a batch's bad lines were left out, and the others are queued; or only some files were carried";

/// Why a command failed. Scripts rely on these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Failed = 1,
    BadInput = 2,
    Refused = 3,
    Unknown = 4,
    Unreachable = 5,
    Unhealthy = 6,
    Partial = 7,
}

impl Exit {
    /// An error that ends the program with this code. Any other error ends it with [`Exit::Failed`].
    pub fn because(self, message: impl Display) -> anyhow::Error {
        Coded { exit: self, message: format!("{message:#}") }.into()
    }

    /// Whether `error` has come from [`Exit::because`].
    pub fn is_chosen(error: &anyhow::Error) -> bool {
        error.is::<Coded>()
    }

    /// The code with which `error` ends the program.
    pub fn of(error: &anyhow::Error) -> Self {
        error.downcast_ref::<Coded>().map_or(Self::Failed, |coded| coded.exit)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Coded {
    exit: Exit,
    message: String,
}

/// Prints the error, if there is one, and picks the exit code.
pub fn report(result: anyhow::Result<()>, output: Output) -> i32 {
    let Err(error) = result else { return 0 };
    let exit = Exit::of(&error);
    // A reader such as `head` has gone away on purpose, and wants no complaint.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        let message = format!("{error:#}");
        output.notice("error", &json!({ "cause": exit, "message": message }), format!("error: {message}"));
    }
    exit as i32
}
