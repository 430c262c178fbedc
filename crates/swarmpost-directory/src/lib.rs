//! The directory's logic: admission, placement and map signing.
//!
//! It is never on a message's path, and knows no mailbox and no worker.

pub mod admin;
mod status;

use std::io;

use swarmpost_base::{Moment, Now, Random, SigningKey};
use swarmpost_map::Genesis;
use swarmpost_service::{Action, Disks, Event, Service};
use swarmpost_wire::report::RoleReport;

/// One directory node.
pub struct Directory;

impl Directory {
    /// Opens the node's state. It blocks on the disk.
    pub fn open(
        _key: SigningKey,
        _genesis: &Genesis,
        _disks: Disks,
        _random: Random,
        _now: Now,
    ) -> io::Result<Self> {
        todo!()
    }
}

impl Service for Directory {
    fn handle(&mut self, _now: Now, _event: Event, _out: &mut Vec<Action>) {
        todo!()
    }

    fn flush(&mut self, _now: Now, _out: &mut Vec<Action>) -> Moment {
        todo!()
    }

    fn report(&self, _now: Now) -> RoleReport {
        todo!()
    }
}
