//! Checks that no worker floods its link: failure may cost 300 kB at once, and then 1 MB an hour.
//!
//! It prices what leaves an engine, and knows nothing of the engine's own budget. The count starts afresh when mail
//! moves or the user does something.

use std::time::Duration;

use swarmpost_base::codec::encoded_len;
use swarmpost_client::engine::Output;
use swarmpost_client::{Event, State};
use swarmpost_map::Duty;

use crate::ledger::ensure;
use crate::{Worker, World};

const BURST_BYTES: f64 = 300_000.0;
const BYTES_PER_SECOND: f64 = 1_000_000.0 / 3600.0;
/// As measured on the real transport, both ways.
const DIAL_BYTES: f64 = 10_000.0;
const PROBE_BYTES: f64 = 71.0;
const ONION_EXTRA_BYTES: f64 = 250.0;
/// A first try is no repeat. It is allowed this much for each mailbox and message, and its body.
const REQUEST_BYTES: u64 = 1000;

#[derive(Default)]
pub(crate) struct Spending {
    /// What time has not yet paid for, as of `at`.
    bytes: f64,
    at: Duration,
    /// What was left to send and to fetch when half of the bound was reached.
    work_left: Option<[u64; 2]>,
    /// Whether a member has answered a write since.
    has_written: bool,
    first_tries: f64,
    /// What it may spend beyond the budget, in bytes a second.
    extra_rate: f64,
    /// The first tries of other workers' onions, while it is a courier.
    pub carried_bytes: f64,
}

impl Spending {
    pub(crate) fn forgive(&mut self) {
        *self = Self { extra_rate: self.extra_rate, carried_bytes: self.carried_bytes, ..Self::default() };
    }
}

impl World {
    /// Raises the hourly bound, for a fault in which a follower's five seconds are known to cost more than the budget.
    pub fn allow_spending(&mut self, worker: Worker, bytes_an_hour: u64) {
        self.devices[worker.0].spending.extra_rate = bytes_an_hour as f64 / 3600.0 - BYTES_PER_SECOND;
    }

    pub(crate) fn check_spending(&mut self, worker: Worker, output: &Output) {
        let (now, spending) = (self.time(), &mut self.devices[worker.0].spending);
        let price = match output {
            Output::Dial { .. } => DIAL_BYTES,
            Output::Probe { .. } | Output::Knock { .. } | Output::Ring { .. } => PROBE_BYTES,
            Output::Open { onion, .. } => encoded_len(onion) as f64 + ONION_EXTRA_BYTES,
            Output::Event(
                Event::Delivered { .. } | Event::Shown { .. } | Event::Outcome { state: State::Saved, .. },
            ) => {
                return spending.forgive();
            }
            Output::Event(Event::Path { duty: Duty::Send, .. }) => return spending.has_written = true,
            // A poll that found nothing has not failed.
            Output::Event(Event::Page(_)) => -(REQUEST_BYTES as f64),
            _ => return,
        };
        let rate = BYTES_PER_SECOND + spending.extra_rate;
        let paid = (now - std::mem::replace(&mut spending.at, now)).as_secs_f64() * rate;
        spending.bytes = ((spending.bytes - paid).max(0.0) + price).max(0.0);
        let bound =
            if spending.work_left.is_some() { BURST_BYTES + spending.first_tries } else { BURST_BYTES / 2.0 };
        if spending.bytes <= bound {
            return;
        }
        // Parts, and a group's housekeeping, move without an event of their own.
        let (left, mailboxes) =
            self.look(worker, |tx| Ok((tx.progress()?, tx.incoming().mailboxes()?.len())));
        let spending = &mut self.devices[worker.0].spending;
        let work_left = Some([left.send_bytes_left, left.fetch_bytes_left]);
        let has_written = std::mem::take(&mut spending.has_written) && left.refused + left.unknown == 0;
        if spending.work_left.is_some() && (spending.work_left != work_left || has_written) {
            spending.bytes = 0.0;
        }
        let requests = mailboxes as u64 + left.queued + left.refused + left.unknown;
        (spending.work_left, spending.first_tries) =
            (work_left, (left.send_bytes_left + requests * REQUEST_BYTES) as f64 + spending.carried_bytes);
        let (bytes, first_tries) = (spending.bytes, spending.first_tries);
        self.check(ensure(bytes <= BURST_BYTES + first_tries, || {
            format!(
                "budget: {worker:?} has spent {bytes:.0} bytes beyond 1 MB an hour, and no mail has moved"
            )
        }));
    }
}
