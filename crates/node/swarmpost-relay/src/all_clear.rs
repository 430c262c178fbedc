//! A guard's word to its workers that no swarm is known to be out, so that their sends need no probe.
//!
//! It is one bit for the whole network. If it named swarms, a guard could name any half, and see from the probe which half
//! a send is for. `journal/decisions/link/one-trip-sends.md` has the designs that lost.

use std::time::Duration;

use swarmpost_base::Moment;

use crate::NEVER;

/// Each change costs a packet on every link. So once it is withdrawn, it stays so for this long.
const WITHDRAWN_FOR_MIN: Duration = Duration::from_secs(10);
/// When a whole network starts, its middles are heard one by one. A withdrawal that early shows no unsteadiness.
const STARTING_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct AllClear {
    /// See [`crate::reach::is_all_clear`].
    pub is_warranted: bool,
    is_given: bool,
    withdrawn_until: Moment,
    started_at: Option<Moment>,
}

impl AllClear {
    pub fn is_given(&self) -> bool {
        self.is_given
    }

    /// Whether it is unwarranted, though the middles have had time to speak.
    pub fn is_lacking(&self, now: Moment) -> bool {
        !self.is_warranted && self.started_at.is_some_and(|at| now - at >= STARTING_TIME)
    }

    /// What to tell the workers, if it has changed.
    pub fn review(&mut self, now: Moment) -> Option<bool> {
        let is_starting = now - *self.started_at.get_or_insert(now) < STARTING_TIME;
        let is_due = self.is_warranted && now >= self.withdrawn_until;
        if std::mem::replace(&mut self.is_given, is_due) == is_due {
            return None;
        }
        if !is_due && !is_starting {
            self.withdrawn_until = now + WITHDRAWN_FOR_MIN;
        }
        Some(is_due)
    }

    pub fn next_review(&self) -> Moment {
        if self.is_warranted && !self.is_given { self.withdrawn_until } else { NEVER }
    }
}
