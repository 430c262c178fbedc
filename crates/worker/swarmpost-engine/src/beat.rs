//! When a device that has others exchanges copies with them: at each fetch, and at random while it stays connected.
//!
//! No send ever causes a beat. A node that held both the recipient's mailbox and the copies could otherwise pair them.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::Moment;
use swarmpost_mail::social::TaskName;
use swarmpost_mail::{Result, Tx};

const GAPS: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(150);
const LOW_DATA_FACTOR: u32 = 10;

#[derive(Default)]
pub(crate) struct Beat {
    /// As of the keeper's last look at the store.
    pub has_peers: bool,
    pub is_fetch_asked: bool,
    pub is_staying: bool,
    next: Option<Moment>,
    /// What is left of the last beat.
    pub tasks: Vec<TaskName>,
}

impl Beat {
    /// A beat that is cut short must not go on at the next connection, which a send may be the cause of.
    pub(crate) fn forget(&mut self) {
        *self = Self { is_staying: self.is_staying, ..Self::default() };
    }

    pub(crate) fn timer(&self) -> Option<Moment> {
        self.next.filter(|_| self.has_peers)
    }

    pub(crate) fn is_due(&self, now: Moment) -> bool {
        self.has_peers && (self.is_fetch_asked || self.is_staying && self.next.is_none_or(|at| at <= now))
    }

    /// Begins a beat if one is due, and returns whether it has.
    pub(crate) fn advance(&mut self, tx: &Tx, now: Moment) -> Result<bool> {
        if !self.is_due(now) {
            return Ok(false);
        }
        self.is_fetch_asked = false;
        let factor = if tx.low_data()? { LOW_DATA_FACTOR } else { 1 };
        self.next = Some(now + factor * tx.random(|random| random.random_range(GAPS)));
        self.tasks = vec![TaskName::ReadCopies, TaskName::WriteCopies];
        Ok(true)
    }
}
