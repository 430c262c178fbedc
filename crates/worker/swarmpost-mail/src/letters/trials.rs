//! A packed file is delivered only once it has been seen to unpack. For a large one that takes seconds, so the store's
//! host does it outside any transaction.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use swarmpost_store::{Loss, Setting};

use crate::letters::stored;
use crate::{Result, Row, Tx};

/// For each file: how many trials of it have begun and not ended.
const TRIES: Setting<u8> = Setting::new("trials of");
/// A stranger's file that exhausts memory must not end every later run.
const TRIES_MAX: u8 = 3;

/// The files that are whole, and wait for that.
///
/// The list is only in memory. The next program tries each again, up to [`TRIES_MAX`] times.
#[derive(Default)]
pub struct Trials {
    has_host: Cell<bool>,
    takes_small: Cell<bool>,
    rows: RefCell<BTreeSet<Row>>,
}

impl Trials {
    /// Promises to unpack each [`Trials::first`] between [`Tx::begin_trial`] and [`Tx::end_trial`].
    pub fn take_over(&self) {
        self.has_host.set(true);
    }

    /// The same for small files too, by a browser, where the store's own program lacks some codecs.
    pub fn take_over_all(&self) {
        self.take_over();
        self.takes_small.set(true);
    }

    pub(crate) fn takes_small(&self) -> bool {
        self.takes_small.get()
    }

    /// The next file to try.
    pub fn first(&self) -> Option<Row> {
        self.rows.borrow().first().copied()
    }

    /// Takes a file off the list.
    pub fn remove(&self, row: Row) {
        self.rows.borrow_mut().remove(&row);
    }

    /// Returns whether a host will try it.
    pub(crate) fn add(&self, row: Row) -> bool {
        self.rows.borrow_mut().extend(self.has_host.get().then_some(row));
        self.has_host.get()
    }

    pub(crate) fn contains(&self, row: Row) -> bool {
        self.rows.borrow().contains(&row)
    }
}

impl Tx<'_> {
    /// Notes that a file is about to be unpacked. This must be on the disk first, since the trial may end the program.
    pub fn begin_trial(&self, row: Row) -> Result<()> {
        self.set_setting(TRIES.of(row), &(self.tries(row)? + 1))
    }

    /// Takes that back, since the program is ending for a reason of its own.
    pub fn call_off_trial(&self, row: Row) -> Result<()> {
        self.set_setting(TRIES.of(row), &self.tries(row)?.saturating_sub(1))
    }

    /// Ends the trials of a file if they keep being cut short, and returns whether it has. Its parts stay.
    pub(crate) fn give_up_trials(&self, row: Row) -> Result<bool> {
        if self.tries(row)? < TRIES_MAX {
            return Ok(false);
        }
        if self.trials().takes_small() {
            // A browser ends its tabs all day, so that says nothing of the file. Opening it is its trial.
            return self.end_trial(row, true).map(|()| true);
        }
        self.db.remove_setting(TRIES.of(row))?;
        self.db.files().remove_download(row)?;
        Ok(self.db.messages().lose(row, Loss::Untried).map(|_| true)?)
    }

    fn tries(&self, row: Row) -> Result<u8> {
        Ok(self.setting(TRIES.of(row))?.unwrap_or_default())
    }

    /// Ends the download of a file that is whole: it is delivered if it `unpacks`, and is otherwise lost.
    pub fn end_trial(&self, row: Row, unpacks: bool) -> Result<()> {
        self.db.remove_setting(TRIES.of(row))?;
        let Some(record) = self.intact(row)? else { return Ok(()) };
        let Some(manifest) = stored::manifest(&record) else { return Ok(()) };
        if self.lacks_parts(row, &record)? || !self.db.files().remove_download(row)? {
            Ok(())
        } else if unpacks {
            self.deliver(row, &record, manifest.unpacked_digest())
        } else {
            self.note_unpacking(row, false)
        }
    }
}
