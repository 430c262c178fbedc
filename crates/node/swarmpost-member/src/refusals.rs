//! Holds back the refusal of a write until its onion is in the replay record on the disk.
//!
//! After a power cut nothing else would stop a relay from sending that onion again, and having it stored. One fsync
//! serves all that came during the last.

use std::{collections::VecDeque, io, time::Duration};

use swarmpost_base::Moment;
use swarmpost_service::{Context, Running};
use swarmpost_wire::mail::{NotSaved, Reply};

use crate::circuit::{self, Circuit};

/// A refusal that a slow disk holds up for longer is not given. Its sender is then in doubt, and tries again.
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Refusals {
    held: VecDeque<Held>,
    syncing: Option<Running<io::Result<()>>>,
}

struct Held {
    until: Moment,
    /// Whether the fsync under way covers it.
    is_written: bool,
    circuit: Circuit,
    reply: Reply,
}

impl Refusals {
    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// Answers a write: at once, unless `reply` refuses some of it.
    pub fn answer(&mut self, cx: &mut Context<'_>, circuit: Circuit, reply: Reply) {
        if matches!(reply, Reply::Declined(_) | Reply::Sent { rest: Some(NotSaved::Refused(_)), .. }) {
            self.held.push_back(Held { until: cx.now.moment + WAIT_MAX, is_written: false, circuit, reply });
            self.start_sync(cx);
        } else {
            circuit.answer(cx, &reply);
        }
    }

    /// Ends those that need wait no longer.
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        if let Some(result) = self.syncing.as_mut().and_then(Running::take) {
            while let Some(Held { circuit, reply, .. }) = self.held.pop_front_if(|held| held.is_written) {
                if result.is_ok() { circuit.answer(cx, &reply) } else { circuit::reset(cx, circuit.key) }
            }
            self.syncing = None;
        }
        while let Some(held) = self.held.pop_front_if(|held| held.until <= cx.now.moment) {
            circuit::reset(cx, held.circuit.key);
        }
        self.start_sync(cx);
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.held.front().map(|held| held.until)
    }

    fn start_sync(&mut self, cx: &mut Context<'_>) {
        if self.syncing.is_none() && !self.held.is_empty() {
            self.held.iter_mut().for_each(|held| held.is_written = true);
            let onions = Vec::from_iter(self.held.iter().map(|held| held.circuit.writer.onion));
            let sync = cx.keyring.record_for_good(&onions);
            self.syncing = Some(cx.start_job(sync));
        }
    }
}
