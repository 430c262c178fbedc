//! What the roster notes of retiring nodes. A node's state shows no retirement while it is lost.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;

use crate::{Column, NodeState, Roster};

const UNSIGNED: Column<()> = Column::new(4);
const OWES_MAIL: Column<bool> = Column::new(5);
const HANDING_OVER: Column<()> = Column::new(6);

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

    /// Whether a storage node, retiring or not, may still have had mail to hand over when it was last heard.
    pub fn is_handing_over(&self, node: NodeId) -> bool {
        self.annex.get(HANDING_OVER, node.0.into()).is_some()
    }

    /// Sets [`Roster::is_handing_over`].
    pub fn set_handing_over(&mut self, node: NodeId, is_so: bool) {
        match is_so {
            true => self.annex.set(HANDING_OVER, node.0.into(), &()),
            false => self.annex.remove(HANDING_OVER, node.0.into()),
        }
    }

    /// Drops the notes of other nodes' retirements. A lost node's stay, since a restored directory knows no other trace of it.
    pub fn keep_leavers(&mut self, leaving: &BTreeSet<NodeId>) {
        let mut noted = self.unsigned_leavers();
        noted.extend(self.annex.rows(OWES_MAIL).map(|(row, _)| NodeId(row as u32)));
        noted.retain(|node| self.nodes.get(node).is_none_or(|record| record.state != NodeState::Lost));
        noted.difference(leaving).for_each(|&node| self.forget_leaver(node));
    }

    /// Drops the notes of one retirement.
    pub fn forget_leaver(&mut self, node: NodeId) {
        self.annex.remove(UNSIGNED, node.0.into());
        self.annex.remove(OWES_MAIL, node.0.into());
    }
}
