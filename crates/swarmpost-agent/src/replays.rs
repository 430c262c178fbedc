//! Holds back a middle's refusal of an onion until its replay record is on the disk. No member has opened that onion, so
//! after a power cut nothing else would stop a guard from delivering it. One fsync serves all that came during the last.

use std::collections::VecDeque;
use std::{io, time::Duration};

use swarmpost_base::Moment;
use swarmpost_onion::Keyring;
use swarmpost_service::{Action, JobId, Running};
use swarmpost_wire::peer::PeerFrame;

use crate::NEVER;

/// Mail does not depend on a relay's disk, so a refusal waits no longer than this for a slow one.
const WAIT_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Replays {
    held: VecDeque<Held>,
    /// The [`Keyring::peeled_total`] that the last fsync covered, and that which the one under way will.
    synced: u64,
    syncing: Option<(u64, Running<io::Result<()>>)>,
    wanted: u64,
}

struct Held {
    until: Moment,
    peeled: u64,
    frame: Action,
}

impl Replays {
    /// Takes the frames for guards from `out`, past `start`.
    pub fn hold(&mut self, now: Moment, keyring: &Keyring, out: &mut Vec<Action>, start: usize) {
        for frame in
            out.extract_if(start.., |action| matches!(action, Action::Send(_, _, PeerFrame::Back(..))))
        {
            self.wanted = keyring.peeled_total();
            self.held.push_back(Held { until: now + WAIT_MAX, peeled: self.wanted, frame });
        }
    }

    /// Sends what need wait no longer, and returns when to call again.
    pub fn flush(
        &mut self,
        now: Moment,
        keyring: &mut Keyring,
        last_job: &mut JobId,
        out: &mut Vec<Action>,
    ) -> Moment {
        if let Some((peeled, job)) = &mut self.syncing
            && let Some(result) = job.take()
        {
            result.unwrap_or_else(|error| tracing::debug!(%error, "could not sync the replay record"));
            (self.synced, self.syncing) = (*peeled, None);
        }
        if self.syncing.is_none() && self.synced < self.wanted {
            self.syncing =
                Some((keyring.peeled_total(), Running::start(last_job, out, keyring.sync_replays())));
        }
        while let Some(held) = self.held.pop_front_if(|held| held.peeled <= self.synced || held.until <= now)
        {
            out.push(held.frame);
        }
        self.held.front().map_or(NEVER, |held| held.until)
    }
}
