//! The one retry policy: how long to wait for an answer, and when to try again after a failure.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::limits::SWARM_MEMBERS_MAX;
use swarmpost_base::{Moment, NodeId, Random, SwarmId};
use swarmpost_wire::mail::Refusal;

use crate::budget::{Budget, Claim};
use crate::timing::{FLEET_TRIP, HOLD, PAUSE, PROBE_GAP, REST, SMALL_TRY_GAP_MAX, TRY_GAP_MAX};

/// Failures in a row that are retried at once, while such retries are few beside successes.
const QUICK_RETRIES: u32 = 3;
/// Each quick retry costs this much, and each success earns one.
const RETRY_COST: u32 = 5;
const DEBT_MAX: u32 = 20 * RETRY_COST;
/// Back-off doubles up to here. Beyond, it is a quarter of the time spent failing.
const BACKOFF_DOUBLES_TO: Duration = Duration::from_secs(3);
pub(crate) const ANSWER_WAIT_MIN: Duration = Duration::from_millis(350);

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
    /// Whether it found no member, or too few.
    is_unreached: bool,
    /// Whether the next attempt repeats one that came to nothing, and so must be paid for.
    is_repeat: bool,
    /// What the budget paid for the last attempt. It gets that back unless the attempt fails.
    price: usize,
    is_refunded: bool,
    awaits_budget: bool,
    pub is_group_subscription: bool,
    /// Why the next attempt need not wait its turn, and what it may draw on.
    favour: Option<Claim>,
}

impl Retry {
    pub(crate) fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether the failures are past what chance explains.
    pub(crate) fn is_persistent(&self) -> bool {
        self.failures > QUICK_RETRIES
    }

    /// The like of it has just worked.
    pub(crate) fn hurry(&mut self, now: Moment) {
        (self.due_at, self.favour) = (self.due_at.min(now), Some(Claim::Sure));
    }

    /// A person asks for it, and is owed a fresh verdict unless one is on its way.
    pub(crate) fn restart(&mut self, now: Moment) {
        if self.has_missed_all() {
            *self = Self { is_repeat: self.is_repeat, price: self.price, ..Self::default() };
        }
        self.hurry(now);
    }

    /// Whether every member has been missed, and most of them twice. One miss may be the middle's fault.
    pub(crate) fn has_missed_all(&self) -> bool {
        self.failures as usize > SWARM_MEMBERS_MAX
    }

    pub(crate) fn first_failure_at(&self) -> Moment {
        self.first_failure_at
    }

    pub(crate) fn put_off(&mut self, until: Moment) {
        self.due_at = until;
    }

    /// Puts the work off until [`Retry::on_relief`].
    pub(crate) fn await_link(&mut self, now: Moment) {
        (self.due_at, self.fell_short) = (now + TRY_GAP_MAX, true);
    }

    pub(crate) fn on_relief(&mut self, now: Moment, relief: &Relief) {
        let is_swarm_back =
            self.is_unreached && self.swarm.is_some_and(|swarm| relief.swarms.contains(&swarm));
        if self.fell_short && relief.has_way || is_swarm_back {
            (self.due_at, self.favour) = (self.due_at.min(now), self.favour.or(Some(Claim::Stale)));
        } else if self.awaits_budget && relief.has_bytes {
            self.due_at = self.due_at.min(now);
        }
    }

    /// What the budget got back for an attempt that was answered, and has failed after all.
    pub(crate) fn take_refund(&mut self) -> usize {
        if self.is_refunded { std::mem::take(&mut self.price) } else { 0 }
    }

    pub(crate) fn last_middle(&self) -> Option<NodeId> {
        self.last_middle
    }

    pub(crate) fn note_middle(&mut self, middle: NodeId) {
        self.last_middle = Some(middle);
    }

    /// What it keeps failing at, if it does.
    fn blocker(&self) -> Option<Blocker> {
        let blocker = if self.fell_short { Some(Blocker::Middles) } else { self.swarm.map(Blocker::Swarm) };
        blocker.filter(|_| self.is_persistent())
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

/// What has happened that work may be waiting for.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Relief {
    /// There is a new guard, which may reach the middles that the last did not, or a middle has answered again.
    pub has_way: bool,
    /// Swarms that kept failing, and have answered.
    pub swarms: Vec<SwarmId>,
    /// The budget has been paid back.
    pub has_bytes: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Blocker {
    Middles,
    Swarm(SwarmId),
}

/// Spares the nodes, as the budget spares the link. It keeps quick retries to a fifth of successes, and however much
/// work waits on one thing that keeps failing, it lets one piece try at a time.
#[derive(Default)]
pub(crate) struct Retries {
    debt: u32,
    /// When each may be tried next.
    blockers: BTreeMap<Blocker, Moment>,
    is_budget_awaited: bool,
    pub relief: Relief,
}

impl Retries {
    /// Whether an attempt of `bytes` on `swarm` may go now. If not, the work is put off. New work is never held back.
    pub(crate) fn admits(
        &mut self,
        now: Moment,
        (swarm, bytes): (SwarmId, usize),
        retry: &mut Retry,
        budget: &mut Budget,
        random: &mut Random,
    ) -> bool {
        retry.swarm = Some(swarm);
        let turn = retry.blocker().and_then(|blocker| self.blockers.get_mut(&blocker));
        let turn_at = turn.as_deref().copied().filter(|&at| at > now && retry.favour.is_none());
        let claim = match retry.favour {
            Some(Claim::Sure) => Claim::Sure,
            _ if retry.is_persistent() => Claim::Stale,
            _ => Claim::Fresh,
        };
        let price = if retry.is_repeat { bytes } else { 0 };
        let paid = match turn_at {
            Some(at) => Err(at),
            None if price == 0 => Ok(()),
            None => budget.spend(now, price, claim),
        };
        retry.awaits_budget = paid.is_err() && turn_at.is_none();
        self.is_budget_awaited |= retry.awaits_budget;
        if let Err(at) = paid {
            retry.due_at = at + random.random_range(Duration::ZERO..2 * PAUSE);
            return false;
        }
        if let Some(turn) = turn {
            let scouts_gap = ((now - retry.first_failure_at) / 16).min(SMALL_TRY_GAP_MAX - REST / 2);
            *turn = now + if retry.fell_short { scouts_gap } else { PAUSE };
        }
        (retry.price, retry.is_refunded, retry.favour) = (price, false, None);
        true
    }

    pub(crate) fn succeed(&mut self, retry: &mut Retry, budget: &mut Budget) {
        self.relief
            .swarms
            .extend(retry.swarm.filter(|&swarm| self.blockers.remove(&Blocker::Swarm(swarm)).is_some()));
        self.relief.has_way |= self.blockers.remove(&Blocker::Middles).is_some();
        self.debt = self.debt.saturating_sub(1);
        if !retry.is_refunded {
            self.earn(retry.price, budget);
        }
        let Retry { price, is_group_subscription, .. } = *retry;
        *retry = Retry { price, is_group_subscription, is_refunded: true, ..Retry::default() };
    }

    pub(crate) fn earn(&mut self, bytes: usize, budget: &mut Budget) {
        budget.earn(bytes);
        self.relief.has_bytes |= bytes > 0 && std::mem::take(&mut self.is_budget_awaited);
    }

    /// Notes a failure, and sets when the work is next due.
    pub(crate) fn fail(&mut self, now: Moment, retry: &mut Retry, failure: &Failure, random: &mut Random) {
        retry.is_repeat = true;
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
            Failure::Declined(_) => REST,
            Failure::Silence | Failure::Middle | Failure::Member | Failure::Unsettled => Duration::ZERO,
        };
        if retry.failures == 0 {
            retry.first_failure_at = now;
        }
        retry.failures += 1;
        retry.fell_short = *failure == Failure::Middle;
        retry.is_unreached = matches!(failure, Failure::Member | Failure::Declined(Refusal::NoQuorum));
        retry.silences += u32::from(*failure == Failure::Silence);
        if let Some(blocker) = retry.blocker() {
            self.blockers.entry(blocker).or_insert(now);
        }
        let is_rare = self.debt + RETRY_COST <= DEBT_MAX;
        if least.is_zero() && !retry.is_persistent() && is_rare {
            self.debt += RETRY_COST;
            retry.due_at = now;
            return;
        }
        let doubled = (PROBE_GAP * (1 << (retry.failures - 1).min(8))).min(BACKOFF_DOUBLES_TO);
        let floor = if is_rare { least } else { least.max(2 * PAUSE) };
        // The swarm is up, and its next member may be sound, however long it was down before.
        let is_damaged = *failure == Failure::Declined(Refusal::Damaged);
        retry.damaged_copies += usize::from(is_damaged);
        let has_members_left = is_damaged && retry.damaged_copies <= SWARM_MEMBERS_MAX;
        let failing_for = if has_members_left { Duration::ZERO } else { now - retry.first_failure_at };
        let longest = if retry.fell_short { SMALL_TRY_GAP_MAX } else { TRY_GAP_MAX };
        let ceiling = doubled.max(floor).max(failing_for / 4).min(longest);
        retry.due_at = now + least.min(TRY_GAP_MAX) + random.random_range(Duration::ZERO..=ceiling);
    }
}

/// Learns how long answers take beyond the guard. The worker's own link has no part in it.
pub(crate) struct AnswerTimer {
    mean: Duration,
    deviation: Duration,
}

impl Default for AnswerTimer {
    fn default() -> Self {
        Self { mean: FLEET_TRIP, deviation: FLEET_TRIP / 6 }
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
        (first * (1 << silences.min(6))).min(HOLD)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// The wait after each of `count` failures in a row.
    fn waits(retries: &mut Retries, failure: &Failure, count: usize, seed: u64) -> Vec<Duration> {
        let (mut now, mut retry, mut random) = (Moment(1), Retry::default(), Random::seed_from_u64(seed));
        let fail = |_| {
            retries.fail(now, &mut retry, failure, &mut random);
            retry.due_at - std::mem::replace(&mut now, retry.due_at)
        };
        (0..count).map(fail).collect()
    }

    #[test]
    fn a_few_retries_are_immediate_and_then_an_hour_of_failure_takes_few_more() {
        let waits = waits(&mut Retries::default(), &Failure::Member, 200, 1);
        assert_eq!(waits[..3], [Duration::ZERO; 3]);
        assert!(waits[3..].iter().all(|wait| !wait.is_zero() && *wait <= TRY_GAP_MAX));
        assert!(waits.iter().sum::<Duration>() > Duration::from_hours(1));
    }

    #[test]
    fn immediate_retries_stop_when_they_have_been_many_and_return_with_successes() {
        let mut retries = Retries::default();
        let quick = (0..100).filter(|&seed| waits(&mut retries, &Failure::Silence, 1, seed)[0].is_zero());
        assert_eq!(quick.count(), 20);
        (0..RETRY_COST).for_each(|_| retries.succeed(&mut Retry::default(), &mut Budget::default()));
        assert!(waits(&mut retries, &Failure::Silence, 1, 1)[0].is_zero());
    }

    #[test]
    fn damaged_copies_found_after_an_outage_are_passed_over_within_seconds() {
        let (mut retries, mut retry, mut random) =
            (Retries::default(), Retry::default(), Random::seed_from_u64(1));
        (0..10).for_each(|_| retries.fail(Moment(1), &mut retry, &Failure::Member, &mut random));
        let now = Moment(1) + Duration::from_hours(1);
        let waits = [(); 3 * SWARM_MEMBERS_MAX].map(|()| {
            retries.fail(now, &mut retry, &Failure::Declined(Refusal::Damaged), &mut random);
            retry.due_at - now
        });
        let (first, rest) = waits.split_at(SWARM_MEMBERS_MAX);
        assert!(first.iter().all(|wait| *wait <= BACKOFF_DOUBLES_TO), "{waits:?}");
        assert!(rest.iter().any(|wait| *wait > BACKOFF_DOUBLES_TO), "{waits:?}");
    }

    #[test]
    fn push_back_is_obeyed_and_spread_out() {
        let busy = Failure::Declined(Refusal::Busy { retry_after_ms: 1000 });
        let waits: Vec<_> = (0..100).map(|seed| waits(&mut Retries::default(), &busy, 1, seed)[0]).collect();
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
