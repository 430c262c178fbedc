//! The one retry policy: how long to wait for an answer, and when to try again after a failure.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::limits::SWARM_MEMBERS_MAX;
use swarmpost_base::{Moment, NodeId, Random, SwarmId};
use swarmpost_wire::mail::Refusal;

/// Failures in a row that are retried at once, while the budget lasts.
const QUICK_RETRIES: u32 = 3;
/// Each quick retry costs this much, and each success earns one.
const RETRY_COST: u32 = 5;
const DEBT_MAX: u32 = 20 * RETRY_COST;
const BACKOFF_FIRST: Duration = Duration::from_millis(100);
const BACKOFF_WITHOUT_BUDGET: Duration = Duration::from_secs(1);
/// Back-off doubles up to here. Beyond, it is a quarter of the time spent failing.
const BACKOFF_DOUBLES_TO: Duration = Duration::from_secs(3);
const BACKOFF_MAX: Duration = Duration::from_secs(60);
/// However much work waits for a swarm that keeps failing, it is tried only this often.
const TROUBLED_SWARM_GAP: Duration = Duration::from_millis(500);
/// A full mailbox or disk will not have emptied sooner.
const FULL_WAIT: Duration = Duration::from_secs(2);

/// Three round trips between hosts on one continent. A worker sends so little that the guess matters.
const ANSWER_GUESS: Duration = Duration::from_millis(250);
const DEVIATION_GUESS: Duration = Duration::from_millis(45);
pub(crate) const ANSWER_WAIT_MIN: Duration = Duration::from_millis(350);
pub(crate) const ANSWER_WAIT_MAX: Duration = Duration::from_secs(20);

/// Why a request came to nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// No answer in time.
    Silence,
    /// The link to the guard ended or was replaced.
    LinkLost,
    /// The middle failed, or none could be reached.
    Middle,
    /// The middle could not reach the member, or lost it.
    Member,
    /// A relay pushed back, or a member that had not opened the onion.
    Busy(Duration),
    /// The member said no.
    Declined(Refusal),
    /// The member's answer was unusable, or settled nothing.
    Unsettled,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Silence => "no answer in time",
            Self::LinkLost => "the link to the guard ended",
            Self::Middle => "the middle relay failed",
            Self::Member => "the swarm member is unreachable",
            Self::Busy(_) => "a node is busy",
            Self::Declined(refusal) => return refusal.fmt(f),
            Self::Unsettled => "the answer was unusable",
        })
    }
}

/// Whether no member, at any later time, would answer an owner's request differently.
pub(crate) fn is_final(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Diverged | Refusal::NotOwner | Refusal::Malformed)
}

/// One piece of work's history of failure. The default has none, and is due at once.
#[derive(Default)]
pub(crate) struct Retry {
    failures: u32,
    silences: u32,
    damaged_copies: usize,
    first_failure_at: Moment,
    due_at: Moment,
    /// Where the last attempt went.
    swarm: Option<SwarmId>,
    /// Members that have failed in this round.
    tried: Vec<NodeId>,
    /// Nodes that a member named as serving the shard.
    hints: Vec<NodeId>,
    /// The middle of the last failed attempt, which may be what cannot reach the swarm.
    last_middle: Option<NodeId>,
    /// Whether the last attempt failed short of the middle, which says nothing of the swarm or of another guard.
    fell_short: bool,
}

impl Retry {
    pub(crate) fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether the failures are past what chance explains.
    pub(crate) fn is_persistent(&self) -> bool {
        self.failures > QUICK_RETRIES
    }

    pub(crate) fn hurry(&mut self, now: Moment) {
        self.due_at = self.due_at.min(now);
    }

    pub(crate) fn put_off(&mut self, until: Moment) {
        self.due_at = until;
    }

    /// Puts the work off until [`Retry::on_new_link`].
    pub(crate) fn await_link(&mut self, now: Moment) {
        (self.due_at, self.fell_short) = (now + BACKOFF_MAX, true);
    }

    /// There is a new guard, which may reach the middles that the last one did not.
    pub(crate) fn on_new_link(&mut self, now: Moment) {
        if self.fell_short {
            self.hurry(now);
        }
    }

    pub(crate) fn last_middle(&self) -> Option<NodeId> {
        self.last_middle
    }

    pub(crate) fn note_middle(&mut self, middle: NodeId) {
        self.last_middle = Some(middle);
    }

    /// Whether it keeps failing, and the swarm may be why.
    fn blames_swarm(&self) -> bool {
        self.is_persistent() && !self.fell_short
    }

    pub(crate) fn silences(&self) -> u32 {
        self.silences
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

    pub(crate) fn start_round(&mut self) {
        self.tried.clear();
    }

    pub(crate) fn pass_over(&mut self, member: NodeId) {
        if !self.has_tried(member) {
            self.tried.push(member);
        }
    }
}

/// Keeps quick retries to a fifth of successes, so that trouble everywhere does not multiply the load.
#[derive(Default)]
pub(crate) struct Budget {
    debt: u32,
    /// When each swarm that keeps failing may be tried next.
    troubled: BTreeMap<SwarmId, Moment>,
}

impl Budget {
    /// Whether an attempt on `swarm` may go now. If not, the work is put off. New work is never held back.
    pub(crate) fn admits(
        &mut self,
        now: Moment,
        swarm: SwarmId,
        retry: &mut Retry,
        random: &mut Random,
    ) -> bool {
        retry.swarm = Some(swarm);
        let Some(next) = self.troubled.get_mut(&swarm).filter(|_| retry.blames_swarm()) else { return true };
        if *next > now {
            retry.due_at = *next + random.random_range(Duration::ZERO..2 * TROUBLED_SWARM_GAP);
            return false;
        }
        *next = now + TROUBLED_SWARM_GAP;
        true
    }

    pub(crate) fn succeed(&mut self, retry: &mut Retry) {
        if let Some(swarm) = retry.swarm {
            self.troubled.remove(&swarm);
        }
        self.debt = self.debt.saturating_sub(1);
        *retry = Retry::default();
    }

    /// Notes a failure, and sets when the work is next due.
    pub(crate) fn fail(&mut self, now: Moment, retry: &mut Retry, failure: &Failure, random: &mut Random) {
        let least = match failure {
            // Redialling has its own back-off, and the path beyond the guard is not to blame.
            Failure::LinkLost => return,
            Failure::Busy(wait) => *wait,
            Failure::Declined(Refusal::Busy { retry_after_ms }) => {
                Duration::from_millis((*retry_after_ms).into())
            }
            Failure::Declined(Refusal::Elsewhere(nodes)) => {
                retry.hints = nodes.iter().copied().take(2 * SWARM_MEMBERS_MAX).collect();
                Duration::ZERO
            }
            Failure::Declined(Refusal::NoQuorum | Refusal::Damaged | Refusal::PartsMissing) => Duration::ZERO,
            Failure::Declined(_) => FULL_WAIT,
            Failure::Silence | Failure::Middle | Failure::Member | Failure::Unsettled => Duration::ZERO,
        };
        if retry.failures == 0 {
            retry.first_failure_at = now;
        }
        retry.failures += 1;
        retry.fell_short = *failure == Failure::Middle;
        retry.silences += u32::from(*failure == Failure::Silence);
        if let Some(swarm) = retry.swarm.filter(|_| retry.blames_swarm()) {
            self.troubled.entry(swarm).or_insert(now);
        }
        let in_budget = self.debt + RETRY_COST <= DEBT_MAX;
        if least.is_zero() && !retry.is_persistent() && in_budget {
            self.debt += RETRY_COST;
            retry.due_at = now;
            return;
        }
        let doubled = (BACKOFF_FIRST * (1 << (retry.failures - 1).min(8))).min(BACKOFF_DOUBLES_TO);
        let floor = if in_budget { least } else { least.max(BACKOFF_WITHOUT_BUDGET) };
        // The swarm is up, and its next member may be sound, however long it was down before.
        let is_damaged = *failure == Failure::Declined(Refusal::Damaged);
        retry.damaged_copies += usize::from(is_damaged);
        let has_members_left = is_damaged && retry.damaged_copies <= SWARM_MEMBERS_MAX;
        let failing_for = if has_members_left { Duration::ZERO } else { now - retry.first_failure_at };
        let ceiling = doubled.max(floor).max(failing_for / 4).min(BACKOFF_MAX);
        retry.due_at = now + least.min(BACKOFF_MAX) + random.random_range(Duration::ZERO..=ceiling);
    }
}

/// Learns how long answers take beyond the guard. The worker's own link has no part in it.
pub(crate) struct AnswerTimer {
    mean: Duration,
    deviation: Duration,
}

impl Default for AnswerTimer {
    fn default() -> Self {
        Self { mean: ANSWER_GUESS, deviation: DEVIATION_GUESS }
    }
}

impl AnswerTimer {
    pub(crate) fn observe(&mut self, took: Duration) {
        // An answer that the link had to send twice would otherwise spoil the timer for long.
        let took = took.min(2 * self.wait(0));
        self.deviation = (7 * self.deviation + took.abs_diff(self.mean)) / 8;
        self.mean = (7 * self.mean + took) / 8;
    }

    /// The wait, doubled for each of `silences`.
    pub(crate) fn wait(&self, silences: u32) -> Duration {
        let first = (self.mean + 3 * self.deviation).max(ANSWER_WAIT_MIN);
        (first * (1 << silences.min(6))).min(ANSWER_WAIT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// The wait after each of `count` failures in a row.
    fn waits(budget: &mut Budget, failure: &Failure, count: usize, seed: u64) -> Vec<Duration> {
        let (mut now, mut retry, mut random) = (Moment(1), Retry::default(), Random::seed_from_u64(seed));
        let fail = |_| {
            budget.fail(now, &mut retry, failure, &mut random);
            retry.due_at - std::mem::replace(&mut now, retry.due_at)
        };
        (0..count).map(fail).collect()
    }

    #[test]
    fn a_few_retries_are_immediate_and_then_an_hour_of_failure_takes_few_more() {
        let waits = waits(&mut Budget::default(), &Failure::Member, 200, 1);
        assert_eq!(waits[..3], [Duration::ZERO; 3]);
        assert!(waits[3..].iter().all(|wait| !wait.is_zero() && *wait <= BACKOFF_MAX));
        assert!(waits.iter().sum::<Duration>() > Duration::from_hours(1));
    }

    #[test]
    fn immediate_retries_stop_when_the_budget_is_spent_and_return_with_successes() {
        let mut budget = Budget::default();
        let quick = (0..100).filter(|&seed| waits(&mut budget, &Failure::Silence, 1, seed)[0].is_zero());
        assert_eq!(quick.count(), 20);
        (0..RETRY_COST).for_each(|_| budget.succeed(&mut Retry::default()));
        assert!(waits(&mut budget, &Failure::Silence, 1, 1)[0].is_zero());
    }

    #[test]
    fn damaged_copies_found_after_an_outage_are_passed_over_within_seconds() {
        let (mut budget, mut retry, mut random) =
            (Budget::default(), Retry::default(), Random::seed_from_u64(1));
        (0..10).for_each(|_| budget.fail(Moment(1), &mut retry, &Failure::Member, &mut random));
        let now = Moment(1) + Duration::from_hours(1);
        let waits = [(); 3 * SWARM_MEMBERS_MAX].map(|()| {
            budget.fail(now, &mut retry, &Failure::Declined(Refusal::Damaged), &mut random);
            retry.due_at - now
        });
        let (first, rest) = waits.split_at(SWARM_MEMBERS_MAX);
        assert!(first.iter().all(|wait| *wait <= BACKOFF_DOUBLES_TO), "{waits:?}");
        assert!(rest.iter().any(|wait| *wait > BACKOFF_DOUBLES_TO), "{waits:?}");
    }

    #[test]
    fn push_back_is_obeyed_and_spread_out() {
        let busy = Failure::Declined(Refusal::Busy { retry_after_ms: 1000 });
        let waits: Vec<_> = (0..100).map(|seed| waits(&mut Budget::default(), &busy, 1, seed)[0]).collect();
        let (least, most) = (*waits.iter().min().unwrap(), *waits.iter().max().unwrap());
        assert!(least >= Duration::from_secs(1) && most - least > Duration::from_millis(800));
    }

    #[test]
    fn the_timer_follows_a_slow_swarm_up_and_a_quick_one_down() {
        let mut timer = AnswerTimer::default();
        (0..40).for_each(|_| timer.observe(Duration::from_secs(2)));
        assert!((Duration::from_secs(2)..Duration::from_secs(3)).contains(&timer.wait(0)));
        (0..80).for_each(|_| timer.observe(Duration::from_millis(5)));
        assert_eq!(timer.wait(0), ANSWER_WAIT_MIN);
    }
}
