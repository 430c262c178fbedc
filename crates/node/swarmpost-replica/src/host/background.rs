//! Disk work that can wait, and so must not hold mail up. Each kind keeps to a [`swarmpost_disk::Pace`].

mod copier;
mod intake;
mod scrub;
mod sweeper;

use std::collections::BTreeMap;

use swarmpost_base::Moment;
use swarmpost_log::Ticket;

use crate::GroupId;
use crate::group::ShardCopy;

pub use {
    copier::Copier,
    intake::{Frame, Intake},
    scrub::Scrub,
    sweeper::Sweeper,
};

/// A step that is over once some logs have been fsynced.
struct Step {
    began: Moment,
    bytes: u64,
    awaited: Vec<(GroupId, Ticket)>,
}

impl Step {
    fn is_over(&self, groups: &BTreeMap<GroupId, ShardCopy>) -> bool {
        // A log that has been opened again since counts its tickets anew.
        self.awaited.iter().all(|(id, ticket)| {
            groups
                .get(id)
                .is_none_or(|group| !(group.log().synced() < *ticket && *ticket <= group.log().issued()))
        })
    }
}
