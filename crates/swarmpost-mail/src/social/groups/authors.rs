//! Who may have written a group's posts. It is worked out once for each record, and kept.

use std::sync::Arc;

use data_encoding::HEXLOWER;
use swarmpost_group::Authors;
use swarmpost_group::tracker::Tracker;
use swarmpost_wire::record::RecordId;

use super::Groups;
use crate::Result;

impl Groups<'_> {
    /// `None` if a repair has lost the record. Posts then pass unchecked, since refusing a member's would lose it.
    pub(super) fn authors(self, tracker: &Tracker) -> Result<Option<Arc<Authors>>> {
        let (tx, key) = (self.0, tracker.entry.charter.conversation());
        let (name, record) = (
            format!("authors in {}", HEXLOWER.encode(&key.0)),
            tracker.view.as_ref().map(|view| view.known.id),
        );
        if let Some((_, authors)) = tx.setting::<(RecordId, _)>(&name)?.filter(|(of, _)| Some(*of) == record)
        {
            return Ok(Some(Arc::new(authors)));
        }
        let Some(group) = tracker.group(&self.archive(&key)?, tx.identity()) else { return Ok(None) };
        let authors = group.authors();
        if tx.is_writing()? {
            tx.set_setting(&name, &(group.held.id(), &authors))?;
            if group.is_admin() && group.lacks_roll() {
                // Release 0.2.0 opened this record. Opening it again has the roll written.
                self.doubt(&key)?;
            }
        }
        Ok(Some(Arc::new(authors)))
    }
}
