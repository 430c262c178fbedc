//! The marks that `swarmpost fetch` keeps beside the store, for what it has printed and not yet marked there.

use std::{fs, path::Path};

use swarmpost_base::{WallTime, codec};
use swarmpost_mail::Store;

use crate::requests::Mark;

/// The file in the home that holds them.
pub const LOCK_FILE: &str = "printing.lock";

/// Those that a [`LOCK_FILE`] holds.
pub fn marks_in(file: &[u8]) -> Vec<Mark> {
    codec::decode_prefix(file).map(|(marks, _)| marks).unwrap_or_default()
}

/// Keeps what a `fetch` printed before it was killed, or ran out of room, from being new to another program.
///
/// The file stays as it is for the next `fetch`, since storing these marks twice does no harm. A full disk keeps no client from opening.
pub(crate) fn store_kept_marks(home: &Path, store: &Store, now: WallTime) {
    let mut marks = marks_in(&fs::read(home.join(LOCK_FILE)).unwrap_or_default());
    marks.retain(|mark| mark.is_whole);
    if !marks.is_empty()
        && let Err(error) = store.write(now, |tx| marks.iter().try_for_each(|mark| mark.store(tx)))
    {
        tracing::debug!(%error, "cannot mark what `fetch` has printed");
    }
}
