//! A packed file is delivered only once it has been seen to unpack. For a large one that takes seconds, so the store's
//! host does it outside any transaction.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use crate::{Result, Row, Tx, stored};

/// The files that are whole, and wait for that.
///
/// The list is only in memory. A file whose trial ended the program is then delivered untried, and cannot end it again.
#[derive(Default)]
pub struct Trials {
    has_host: Cell<bool>,
    rows: RefCell<BTreeSet<Row>>,
}

impl Trials {
    /// Promises to unpack each [`Trials::first`], and to pass the result to [`Tx::end_trial`].
    pub fn take_over(&self) {
        self.has_host.set(true);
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
    /// Ends the download of a file that is whole: it is delivered if it `unpacks`, and is otherwise lost.
    pub fn end_trial(&self, row: Row, unpacks: bool) -> Result<()> {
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
