//! The marks that `swarmpost fetch` keeps beside the store, for what it has printed and not yet marked there.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, WallTime, codec};
use swarmpost_mail::Store;

use crate::{Entry, Error, Row, State, Tx};

/// The file in the home that holds them.
pub const LOCK_FILE: &str = "printing.lock";

/// That a message was printed, and in what state.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    row: Row,
    id: MessageId,
    is_whole: bool,
    is_lost: bool,
}

impl Mark {
    /// The mark for a message that has just been printed.
    pub fn of(entry: &Entry) -> Self {
        let (is_whole, is_lost) = (entry.state == State::Delivered, entry.state == State::Lost);
        Self { row: entry.row, id: entry.id, is_whole, is_lost }
    }

    /// Those that a [`LOCK_FILE`] holds.
    pub fn all_in(file: &[u8]) -> Vec<Self> {
        codec::decode_prefix(file).map(|(marks, _)| marks).unwrap_or_default()
    }

    /// Puts it in the store, unless that has been replaced since.
    pub fn store(&self, tx: &Tx) -> Result<(), Error> {
        if !tx.entry(self.row).is_ok_and(|entry| entry.id == self.id) {
            return Ok(());
        }
        match self.is_whole {
            true => tx.mark_shown(self.row).map(drop),
            false => Ok(tx.tables().messages().note(self.row, self.is_lost)?),
        }
    }
}

/// Keeps what a `fetch` printed before it was killed, or ran out of room, from being new to another program.
///
/// The file stays as it is for the next `fetch`, since storing these marks twice does no harm. A full disk keeps no client from opening.
pub(crate) fn store_kept_marks(home: &Path, store: &Store, now: WallTime) {
    let mut marks = Mark::all_in(&fs::read(home.join(LOCK_FILE)).unwrap_or_default());
    marks.retain(|mark| mark.is_whole);
    if !marks.is_empty()
        && let Err(error) = store.write(now, |tx| marks.iter().try_for_each(|mark| mark.store(tx)))
    {
        tracing::debug!(%error, "cannot mark what `fetch` has printed");
    }
}
