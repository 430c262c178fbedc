//! Removes a deleted file's parts after the deletion, a few in each transaction.
//!
//! The store shrinks by moving its last pages into the gap, and those pass through its log. All at once, that would take
//! as much free room as the file has.

use swarmpost_store::{Body, Setting};

use crate::{Result, Row, Tx};

const UNSWEPT: Setting<Vec<Row>> = Setting::new("deleted files that still have parts");
/// 1 MiB.
const PARTS_AT_ONCE: u16 = 32;

impl Tx<'_> {
    /// As [`Tx::drop_parts`], for a message or file that is being deleted.
    pub(crate) fn drop_parts_after_commit(&self, row: Row) -> Result<()> {
        let files = self.db.files();
        self.changes.borrow_mut().downloads |= files.remove_download(row)?;
        if files.parts_held(row)? > 0 {
            self.set_setting(UNSWEPT, &[self.setting(UNSWEPT)?.unwrap_or_default(), vec![row]].concat())?;
        }
        Ok(files.disown_parts(row)?)
    }

    pub(crate) fn is_swept(&self) -> Result<bool> {
        Ok(self.setting(UNSWEPT)?.is_none())
    }

    pub(crate) fn sweep_some(&self) -> Result<()> {
        let (mut rows, mut left) = (self.setting(UNSWEPT)?.unwrap_or_default(), PARTS_AT_ONCE);
        while let Some(&row) = rows.last().filter(|_| left > 0) {
            if self.intact(row)?.is_none_or(|record| matches!(record.body, Body::FileDeleted { .. })) {
                left -= self.db.files().remove_last_parts(row, left)?;
            }
            rows.pop_if(|_| left > 0);
        }
        if rows.is_empty() { Ok(self.db.remove_setting(UNSWEPT)?) } else { self.set_setting(UNSWEPT, &rows) }
    }
}
