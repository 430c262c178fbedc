//! The one retry policy: how long to wait for an answer, and when to try again after a failure.
//!
//! Work has no back-off of its own. What fails waits on the obstacle that it met ([`obstacle`]), and [`Obstacles`] lets
//! one piece at a time through as that obstacle's probe.

mod answer_timer;
mod failure;
mod obstacle;
mod obstacles;
#[cfg(test)]
mod tests;

use swarmpost_base::limits::SWARM_MEMBERS_MAX;
use swarmpost_base::{Moment, NodeId};

pub(crate) use self::answer_timer::{ANSWER_WAIT_MIN, AnswerTimer};
pub(crate) use self::failure::{Failure, is_final};
pub(crate) use self::obstacle::{Errand, Way};
pub(crate) use self::obstacles::{Means, Obstacles};
use crate::budget::Paid;
use crate::timing::TRY_GAP_MAX;

/// Failures in a row that chance explains. They are retried at once.
const QUICK_RETRIES: u32 = 3;

/// One piece of work's history of failure. The default has none, and is due at once.
#[derive(Default)]
pub(crate) struct Retry {
    due_at: Moment,
    /// Where it last tried to go.
    way: Option<Way>,
    wait: Wait,
    /// Whether the next attempt repeats one that came to nothing, and so must be paid for.
    is_repeat: bool,
    /// Whether the like of it has worked since its last attempt, so that a large try may overdraw the budget.
    is_proved: bool,
    attempt: Attempt,
    failures: u32,
    silences: u32,
    first_failure_at: Moment,
    last_failure: Option<Failure>,
    /// Whether its mailbox's obstacle holds it. That holds only work which has failed there itself.
    is_turned_down: bool,
    /// The failed probes of others that it has waited through, and the obstacle's own count when it last looked.
    shared_failures: u32,
    seen_failures: Option<u32>,
    /// Members that have failed it since it last tried them all.
    tried: Vec<NodeId>,
    /// Nodes that a member named as serving the shard.
    hints: Vec<NodeId>,
    /// The middle of the last failed attempt, which may be what cannot reach the swarm.
    last_middle: Option<NodeId>,
}

/// What work is waiting for, beside its time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Wait {
    #[default]
    Nothing,
    Link,
    Obstacle,
    Budget,
    /// What it was waiting for is over, so a small try goes whatever is left in the budget.
    Released,
}

/// The last attempt.
#[derive(Clone, Copy, Default)]
struct Attempt {
    started: Moment,
    /// What the budget paid. It gets that back unless the attempt fails.
    paid: Paid,
    answered_at: Option<Moment>,
    /// For each obstacle on its way, whether it went as that one's probe.
    probes: [bool; 3],
}

impl Retry {
    /// Its own, in a row.
    pub(crate) fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether the failures are past what chance explains.
    pub(crate) fn is_persistent(&self) -> bool {
        self.failures + self.shared_failures > QUICK_RETRIES
    }

    /// Whether every member has been missed, and most of them twice. One miss may be the middle's fault.
    pub(crate) fn has_missed_all(&self) -> bool {
        (self.failures + self.shared_failures) as usize > SWARM_MEMBERS_MAX
    }

    /// The like of it has just worked.
    pub(crate) fn hurry(&mut self, now: Moment) {
        (self.due_at, self.wait, self.is_proved) = (self.due_at.min(now), Wait::Released, true);
    }

    /// A person asks for it, and is owed a fresh verdict unless one is on its way. That is a first try again.
    pub(crate) fn restart(&mut self, now: Moment) {
        if self.has_missed_all() {
            *self = Self { last_failure: self.last_failure.take(), ..Self::default() };
        }
        (self.is_repeat, self.is_turned_down) = (false, false);
        self.hurry(now);
    }

    pub(crate) fn is_short_of_room(&self) -> bool {
        self.last_failure.as_ref().is_some_and(Failure::is_want_of_room)
    }

    /// Whether it was last put off for want of bytes.
    pub(crate) fn awaits_budget(&self) -> bool {
        self.wait == Wait::Budget
    }

    /// Whether its last attempt went to see if its swarm is back.
    pub(crate) fn is_swarms_probe(&self) -> bool {
        self.attempt.probes[obstacle::SWARM]
    }

    pub(crate) fn first_failure_at(&self) -> Moment {
        self.first_failure_at
    }

    pub(crate) fn put_off(&mut self, until: Moment) {
        self.due_at = until;
        if matches!(self.wait, Wait::Obstacle | Wait::Budget) {
            self.wait = Wait::Nothing;
        }
    }

    /// Puts the work off until there is a new link.
    pub(crate) fn await_link(&mut self, now: Moment) {
        (self.due_at, self.wait) = (now + TRY_GAP_MAX, Wait::Link);
    }

    pub(crate) fn last_middle(&self) -> Option<NodeId> {
        self.last_middle
    }

    pub(crate) fn note_middle(&mut self, middle: NodeId) {
        self.last_middle = Some(middle);
    }

    pub(crate) fn silences(&self) -> u32 {
        self.silences
    }

    /// Whether the last attempt has had a reply that was of use.
    pub(crate) fn is_answered(&self) -> bool {
        self.attempt.answered_at.is_some()
    }

    pub(crate) fn way(&self) -> Option<Way> {
        self.way
    }

    fn is_subscription(&self) -> bool {
        self.way.is_some_and(|way| way.errand == Errand::Subscription)
    }

    /// How often the wait for an answer is doubled. A follower cannot wait long, and keeps a late read open instead.
    pub(crate) fn doublings(&self) -> u32 {
        if self.is_subscription() { u32::from(self.silences >= QUICK_RETRIES) } else { self.silences }
    }

    pub(crate) fn due_at(&self) -> Moment {
        self.due_at
    }

    pub(crate) fn hints(&self) -> &[NodeId] {
        &self.hints
    }

    pub(crate) fn has_tried(&self, member: NodeId) -> bool {
        self.tried.contains(&member)
    }

    pub(crate) fn forget_tried(&mut self) {
        self.tried.clear();
    }

    pub(crate) fn pass_over(&mut self, member: NodeId) {
        if !self.has_tried(member) {
            self.tried.push(member);
        }
    }
}
