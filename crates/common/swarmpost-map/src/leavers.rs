//! What the roster notes of retiring nodes. A node's state shows no retirement while it is lost.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;

use crate::{Column, Roster};

const UNSIGNED: Column<()> = Column::new(4);
const OWES_MAIL: Column<bool> = Column::new(5);

impl Roster {
    /// The nodes that were retiring before that took the operator's signature.
    pub fn unsigned_leavers(&self) -> BTreeSet<NodeId> {
        self.annex.rows(UNSIGNED).map(|(row, ())| NodeId(row as u32)).collect()
    }

    /// Adds to [`Roster::unsigned_leavers`].
    pub fn add_unsigned_leaver(&mut self, node: NodeId) {
        self.annex.set(UNSIGNED, node.0.into(), &());
    }

    /// Whether a retiring node may have the last copy of mail from before a loss. `None` if it was lost when it was retired.
    pub fn owes_mail(&self, node: NodeId) -> Option<bool> {
        self.annex.get(OWES_MAIL, node.0.into())
    }

    /// Sets [`Roster::owes_mail`].
    pub fn set_owes_mail(&mut self, node: NodeId, owes: bool) {
        self.annex.set(OWES_MAIL, node.0.into(), &owes);
    }

    /// Drops the notes of all other nodes.
    pub fn keep_leavers(&mut self, leaving: &BTreeSet<NodeId>) {
        let mut noted = self.unsigned_leavers();
        noted.extend(self.annex.rows(OWES_MAIL).map(|(row, _)| NodeId(row as u32)));
        for node in noted.difference(leaving) {
            self.annex.remove(UNSIGNED, node.0.into());
            self.annex.remove(OWES_MAIL, node.0.into());
        }
    }
}
