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
    /// The keyring's count of onions that the fsync under way covers.
    syncing: Option<(u64, Running<io::Result<()>>)>,
}

struct Held {
    until: Moment,
    peeled: u64,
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
            let (until, peeled) = (cx.now.moment + WAIT_MAX, cx.keyring.peeled_total());
            self.held.push_back(Held { until, peeled, circuit, reply });
            self.start_sync(cx);
        } else {
            circuit.answer(cx, &reply);
        }
    }

    /// Ends those that need wait no longer.
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        if let Some((peeled, job)) = &mut self.syncing
            && let Some(result) = job.take()
        {
            // A full disk must still be able to say so.
            let is_sure = result.err().is_none_or(|error| error.kind() == io::ErrorKind::StorageFull);
            while let Some(Held { circuit, reply, .. }) =
                self.held.pop_front_if(|held| held.peeled <= *peeled)
            {
                if is_sure { circuit.answer(cx, &reply) } else { circuit::reset(cx, circuit.key) }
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
            let sync = cx.keyring.sync_replays();
            self.syncing = Some((cx.keyring.peeled_total(), cx.start_job(sync)));
        }
    }
}
