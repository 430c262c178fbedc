//! One obstacle: it is up, or down until its next try. What a fault costs is its probe's size over the gap.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::limits::ACK_COPIES_MIN;
use swarmpost_base::{MailboxId, Moment, NodeId, Random, SwarmId};
use swarmpost_map::Duty;

use super::Failure;
use crate::timing::{FOLLOWER_GAP_MAX, PROBE_GAP, REST, SMALL_TRY_GAP_MAX, TRY_GAP_MAX};

/// The gap doubles up to here. Beyond, it is a quarter of the time spent down.
const GAP_DOUBLES_TO: Duration = Duration::from_secs(3);
/// Three members that are up make a quorum, and so many tries in a row find one of them among five.
const TRIES_TO_FIND_A_MEMBER: u32 = ACK_COPIES_MIN as u32;
/// So many tries at a swarm fit in the 90 s in which sending resumes.
const SWARM_GAP_MAX: Duration = Duration::from_secs(25);
/// Work that has hardly failed yet tries this far apart, and leaves the link to other work.
const NEWCOMER_GAP: Duration = Duration::from_millis(250);
/// So many probes, each by another middle if there is one, must be promised word of the end before a follower waits for it.
const PROMISES_TO_BELIEVE: usize = 4;

/// The places in [`Way::keys`].
pub(super) const MIDDLES: usize = 0;
pub(super) const SWARM: usize = 1;
pub(super) const MAILBOX: usize = 2;

/// Where a request goes, and what for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Way {
    pub duty: Duty,
    pub swarm: SwarmId,
    pub mailbox: MailboxId,
    pub errand: Errand,
}

/// A mailbox may turn one down and serve another. It may have room for a text, and none for a part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Subscription,
    Heads,
    Parts,
    Other,
}

/// Each duty has its own, so a send guard learns nothing from the pace of sends of what the worker reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    /// The guard reaches none, or is too busy to pass onions on.
    Middles(Duty),
    Swarm(Duty, SwarmId),
    /// It is full, or turns the work down in some other way while its swarm serves others.
    Mailbox(Duty, MailboxId, Errand),
}

impl Way {
    /// The obstacles that it may meet, nearest first.
    pub(super) fn keys(self) -> [Key; 3] {
        let Self { duty, swarm, mailbox, errand } = self;
        [Key::Middles(duty), Key::Swarm(duty, swarm), Key::Mailbox(duty, mailbox, errand)]
    }
}

#[derive(Default)]
pub(super) struct Obstacle {
    pub state: State,
    /// When a repeat or a probe last went its way.
    pub tried_at: Moment,
}

pub(super) enum State {
    Up {
        /// Attempts in a row, of any work, that have failed at it.
        misses: u32,
    },
    Down(Down),
}

impl Default for State {
    fn default() -> Self {
        Self::Up { misses: 0 }
    }
}

pub(super) struct Down {
    pub next_try: Moment,
    /// A busy node has asked that nothing at all be tried before this.
    pub asked_until: Moment,
    pub cause: Failure,
    /// Probes that have failed one after another, and when the last did.
    pub failures: u32,
    failed_at: Moment,
    /// What the gap grows with. Both start afresh at any sign that the fault may be over.
    since: Moment,
    doublings: u32,
    /// The middles of the probes that were promised word of the end.
    pub promises: Vec<NodeId>,
}

impl Obstacle {
    pub(super) fn down(&self) -> Option<&Down> {
        if let State::Down(down) = &self.state { Some(down) } else { None }
    }

    pub(super) fn down_mut(&mut self) -> Option<&mut Down> {
        if let State::Down(down) = &mut self.state { Some(down) } else { None }
    }

    /// When work may next try, if it is down.
    pub(super) fn turn_at(&self, is_newcomer: bool) -> Option<Moment> {
        let down = self.down()?;
        let at = if is_newcomer { down.next_try.min(self.tried_at + NEWCOMER_GAP) } else { down.next_try };
        Some(at.max(down.asked_until))
    }
}

impl Down {
    pub(super) fn new(now: Moment, cause: Failure) -> Self {
        Self {
            next_try: now,
            asked_until: Moment::default(),
            cause,
            failures: 0,
            failed_at: now,
            since: now,
            doublings: 2,
            promises: Vec::new(),
        }
    }

    /// Its gaps grow afresh.
    pub(super) fn quicken(&mut self, now: Moment) {
        (self.since, self.doublings) = (now, 0);
        self.promises.clear();
    }

    /// Something has changed, so it is probed at once.
    pub(super) fn renew(&mut self, now: Moment) {
        self.quicken(now);
        self.next_try = self.next_try.min(now);
    }

    /// Hears of a failed probe. One that left before the last had failed may have gone the same way, and counts for less.
    pub(super) fn note_failure(
        &mut self,
        now: Moment,
        started: Moment,
        cause: &Failure,
        promise: Option<NodeId>,
    ) {
        self.cause = cause.clone();
        if started >= self.failed_at {
            (self.failures, self.doublings, self.failed_at) = (self.failures + 1, self.doublings + 1, now);
        }
        match promise {
            Some(middle) if started >= self.since => self.promises.push(middle),
            _ => self.promises.clear(),
        }
        self.promises.drain(..self.promises.len().saturating_sub(PROMISES_TO_BELIEVE));
    }

    /// Sets the next try, after one that began at `started`.
    pub(super) fn schedule(&mut self, now: Moment, started: Moment, pace: Pace, random: &mut Random) {
        let (least, longest) = (self.cause.least_wait(), self.longest_gap(pace));
        let doubled = (PROBE_GAP * (1 << self.doublings.min(8))).min(GAP_DOUBLES_TO);
        let ceiling = doubled.max((now - self.since) / 4);
        let gap = random.random_range(ceiling / 2..=ceiling).min(longest);
        // A follower has no time to wait again after a silence.
        let from = if pace.is_followers { started } else { now };
        self.next_try = (from + gap).max(self.rest(now, least, random));
    }

    /// Obeys push-back, with a random part as long again, so that a crowd which was turned away together is spread out.
    pub(super) fn rest(&mut self, now: Moment, least: Duration, random: &mut Random) -> Moment {
        let until = now + least + random.random_range(Duration::ZERO..=least.min(REST));
        if self.cause.asked_wait().is_some() {
            self.asked_until = self.asked_until.max(until);
        }
        until
    }

    fn longest_gap(&self, pace: Pace) -> Duration {
        if self.promises.len() >= PROMISES_TO_BELIEVE { TRY_GAP_MAX } else { pace.longest_gap(&self.cause) }
    }
}

/// Which promise of recovery an obstacle's probes must keep.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// The obstacle's place in [`Way::keys`].
    pub place: usize,
    pub is_followers: bool,
}

impl Pace {
    pub(super) fn longest_gap(self, cause: &Failure) -> Duration {
        match self.place {
            _ if self.is_followers && cause.is_of_a_member() => FOLLOWER_GAP_MAX / TRIES_TO_FIND_A_MEMBER,
            _ if self.is_followers && cause.is_passing() => FOLLOWER_GAP_MAX,
            MIDDLES => SMALL_TRY_GAP_MAX - REST / 2,
            _ if cause.is_unreached() => SWARM_GAP_MAX,
            _ => TRY_GAP_MAX,
        }
    }
}
