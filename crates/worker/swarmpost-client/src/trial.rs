//! Unpacks large files on a thread, one at a time, to see whether they may be delivered.

use std::thread::{Builder, JoinHandle};
use std::time::Duration;

use swarmpost_base::{Moment, Now};
use swarmpost_core::Core;

use crate::Row;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The file that is being tried.
#[derive(Default)]
pub(crate) struct Trial(Option<(Row, JoinHandle<bool>)>);

impl Trial {
    /// Stores a result that is ready, and begins the next trial. Returns when the engine and this must run again.
    pub(crate) fn advance(&mut self, core: &mut Core, now: Now) -> Option<Moment> {
        if let Some((row, thread)) = self.0.take_if(|(_, thread)| thread.is_finished()) {
            core.engine.store().trials.remove(row);
            let unpacks = thread.join().unwrap_or(false);
            core.engine.write(now.wall, |tx| tx.end_trial(row, unpacks)).ok();
        } else if self.0.is_none() {
            let row = core.engine.store().trials.first()?;
            let begun = core.engine.write(now.wall, |tx| tx.begin_trial(row));
            let packed =
                begun.and_then(|()| core.engine.store().read(now.wall, |tx| tx.packed_content(row))).ok();
            match packed.and_then(|packed| Builder::new().spawn(|| packed.unpack().is_ok()).ok()) {
                Some(thread) => self.0 = Some((row, thread)),
                None => core.engine.store().trials.remove(row),
            }
        }
        Some(if self.0.is_some() { now.moment + POLL_INTERVAL } else { now.moment })
    }

    /// For a program that ends in good order, as a short command does before any large file is unpacked.
    pub(crate) fn call_off(&mut self, core: &mut Core, now: Now) {
        if let Some((row, _)) = self.0.take() {
            core.engine.write(now.wall, |tx| tx.call_off_trial(row)).ok();
        }
    }
}
