//! The one retry policy: how long to wait for an answer, and when to try again after a failure.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::limits::{ACK_COPIES_MIN, SWARM_MEMBERS_MAX};
use swarmpost_base::{Moment, NodeId, Random, SwarmId};
use swarmpost_wire::mail::Refusal;

use crate::budget::{Budget, Claim, Loan, Paid, SMALL_BYTES};
use crate::timing::{
    FLEET_TRIP, HOLD, MEMORY, PATIENCE, PAUSE, PROBE_GAP, REST, SCOUT_GAP_MAX, SMALL_TRY_GAP_MAX, TRY_GAP_MAX,
};

/// Failures in a row that are retried at once, while such retries are few beside successes.
const QUICK_RETRIES: u32 = 3;
/// Each quick retry costs this much, and each success earns one.
const RETRY_COST: u32 = 5;
const DEBT_MAX: u32 = 20 * RETRY_COST;
/// Back-off doubles up to here. Beyond, it is a quarter of the time spent failing.
const BACKOFF_DOUBLES_TO: Duration = Duration::from_secs(3);
/// A subscription that has been open for this long has worked, whatever ends it.
const SUBSCRIPTION_WORKS_AFTER: Duration = SCOUT_GAP_MAX;
/// A repeat that works lets so many small ones follow, whatever is left in the budget. So does a new link.
const FOLLOWERS_OF_SUCCESS: u32 = 4;
/// New mail for a swarm that is down goes this far apart, after a burst, and leaves the link to other mail.
const FIRST_TRY_GAP: Duration = Duration::from_millis(250);
const FIRST_TRIES_AT_ONCE: u32 = 8;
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
    /// The middle reaches no member that has a quorum. Only a read is told so.
    Swarm,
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
            Self::Swarm => return Refusal::NoQuorum.fmt(f),
            Self::Busy(_) => "a node is busy",
            Self::Declined(refusal) => return refusal.fmt(f),
            Self::Unsettled => "the answer was unusable",
        })
    }
}

impl Failure {
    /// Whether the swarm has said that it has no room.
    pub(crate) fn is_want_of_room(&self) -> bool {
        matches!(self, Self::Declined(refusal) if swarmpost_mail::is_want_of_room(refusal))
    }

    /// Whether the swarm could not be reached, or not enough of it.
    fn is_unreached(&self) -> bool {
        matches!(self, Self::Silence | Self::Member | Self::Swarm | Self::Declined(Refusal::NoQuorum))
    }

    /// Whether the same request may well work once the nodes have recovered.
    fn is_passing(&self) -> bool {
        match self {
            Self::Declined(refusal) => matches!(
                refusal,
                Refusal::NoQuorum | Refusal::Elsewhere(_) | Refusal::Busy { .. } | Refusal::Damaged
            ),
            _ => true,
        }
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
    was_silent: bool,
    /// Whether it was told that the whole swarm is out.
    was_swarm_out: bool,
    /// How many more members a follower's present round is to ask.
    round_tries_left: usize,
    /// How many the swarm has.
    pub members: usize,
    /// Whether the swarm had no room for it.
    is_short_of_room: bool,
    /// Whether somebody is waiting to see the fault end. Such work may try before `backoff_until`, one piece at a time.
    is_scout: bool,
    backoff_until: Moment,
    /// Whether the next attempt repeats one that came to nothing, and so must be paid for.
    is_repeat: bool,
    /// What the budget paid for the last attempt. It gets that back unless the attempt fails.
    paid: Paid,
    /// When the last attempt was first answered.
    answered_at: Option<Moment>,
    awaits_budget: bool,
    /// How often it has been put off since its last attempt.
    delays: u32,
    pub is_subscription: bool,
    pub is_write: bool,
    favour: Option<Favour>,
}

/// Why an attempt need not wait its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Favour {
    /// What it was waiting for has changed.
    Relieved,
    /// The like of it has just worked.
    Proved,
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
        (self.due_at, self.favour) = (self.due_at.min(now), Some(Favour::Proved));
    }

    /// A person asks for it, and is owed a fresh verdict unless one is on its way. That is a first try again.
    pub(crate) fn restart(&mut self, now: Moment) {
        if self.has_missed_all() {
            *self = Self { is_short_of_room: self.is_short_of_room, ..Self::default() };
        }
        self.is_repeat = false;
        self.hurry(now);
    }

    pub(crate) fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }

    /// Whether it only watches for the end of an outage that the nodes themselves report. A spare route helps against
    /// silence alone.
    pub(crate) fn is_watching(&self) -> bool {
        self.is_scout && self.is_unreached && self.has_missed_all() && !self.was_silent
    }

    /// Whether it was last put off for want of bytes.
    pub(crate) fn awaits_budget(&self) -> bool {
        self.awaits_budget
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
            (self.due_at, self.favour) = (self.due_at.min(now), self.favour.or(Some(Favour::Relieved)));
        } else if self.awaits_budget && !self.is_short_of_room && (relief.has_bytes || relief.has_way) {
            self.due_at = self.due_at.min(now);
        }
    }

    pub(crate) fn last_middle(&self) -> Option<NodeId> {
        self.last_middle
    }

    pub(crate) fn note_middle(&mut self, middle: NodeId) {
        self.last_middle = Some(middle);
    }

    /// What its last attempt failed at.
    fn obstacle(&self) -> Option<Blocker> {
        match self.swarm {
            _ if self.fell_short => Some(Blocker::Middles),
            swarm if self.is_unreached => swarm.map(Blocker::Swarm),
            swarm => swarm.map(Blocker::Refusals),
        }
    }

    /// The same, if it keeps failing.
    fn blocker(&self) -> Option<Blocker> {
        self.obstacle().filter(|_| self.is_persistent())
    }

    /// How long after one try at the middles the next goes.
    fn scouts_gap(&self, now: Moment) -> Duration {
        ((now - self.first_failure_at) / 16).min(SMALL_TRY_GAP_MAX - REST / 2)
    }

    /// The same for a follower's rounds, at whatever is down.
    fn rounds_gap(&self, now: Moment) -> Duration {
        ((now - self.first_failure_at) / if self.fell_short { 8 } else { 4 }).clamp(PAUSE, SCOUT_GAP_MAX)
    }

    /// Whether this member goes first. One try at it has answered for its whole swarm, and may again.
    pub(crate) fn asks_again(&self, member: NodeId) -> bool {
        self.was_swarm_out && self.has_missed_all() && self.tried == [member]
    }

    pub(crate) fn silences(&self) -> u32 {
        self.silences
    }

    /// Whether the last attempt has had a reply that was of use.
    pub(crate) fn is_answered(&self) -> bool {
        self.answered_at.is_some()
    }

    /// How often the wait for an answer is doubled. A follower cannot wait long, and keeps a late read open instead.
    pub(crate) fn doublings(&self) -> u32 {
        if self.is_subscription { u32::from(self.silences >= QUICK_RETRIES) } else { self.silences }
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
    /// It cannot be reached.
    Swarm(SwarmId),
    /// It answers, and turns the work down.
    Refusals(SwarmId),
}

/// A follower is owed mail within 5 s of a fault's end, whatever that costs. So one of its subscriptions makes a round
/// every few seconds. It asks members until those that are left could not make a quorum, or a middle says so of them all.
struct Watch {
    round_at: Moment,
    is_swarm_out: bool,
}

impl Watch {
    /// Whether any subscription still makes its rounds.
    fn is_kept(&self, now: Moment) -> bool {
        now < self.round_at + PATIENCE
    }
}

/// Spares the nodes, as the budget spares the link. It keeps quick retries to a fifth of successes, and however much
/// work waits on one thing that keeps failing, it lets one piece try at a time.
#[derive(Default)]
pub(crate) struct Retries {
    debt: u32,
    /// When each may be tried next.
    blockers: BTreeMap<Blocker, Moment>,
    /// When the next try at the middles goes, of those that are no subscription's.
    scout_at: Option<Moment>,
    /// What keeps subscriptions from opening.
    watches: BTreeMap<Blocker, Watch>,
    /// How many attempts in a row, of any work, have failed to reach each swarm.
    misses: BTreeMap<SwarmId, usize>,
    /// For each swarm that is down, when the first tries so far would all have gone at their pace.
    first_tries: BTreeMap<SwarmId, Moment>,
    /// How many small repeats may go whatever is left in the budget, and until when.
    passes: (u32, Moment),
    is_budget_awaited: bool,
    pub relief: Relief,
}

impl Retries {
    /// Whether an attempt of `bytes` on `swarm` may go now. If not, the work is put off. A first try is free.
    pub(crate) fn admits(
        &mut self,
        now: Moment,
        (swarm, bytes): (SwarmId, usize),
        retry: &mut Retry,
        budget: &mut Budget,
        random: &mut Random,
    ) -> bool {
        retry.swarm = Some(swarm);
        let is_scout = retry.is_scout && bytes <= SMALL_BYTES;
        if is_scout && self.takes_round(now, retry) {
            let paid = budget.pay_anyway(now, bytes);
            (retry.paid, retry.answered_at, retry.favour, retry.delays) = (paid, None, None, 0);
            return true;
        }
        let turn_at = self.turn_at(now, swarm, retry, is_scout).filter(|&at| at > now);
        let paid = match turn_at {
            Some(at) => Err(at),
            None if retry.is_repeat => self.pay(now, (swarm, bytes), retry, is_scout, budget),
            None => Ok(Paid::default()),
        };
        let round_at = self.watch(retry).filter(|_| is_scout && retry.is_subscription).map(|it| it.round_at);
        let paid = paid.map_err(|at| round_at.map_or(at, |round_at| at.min(round_at)));
        retry.awaits_budget = paid.is_err() && turn_at.is_none();
        self.is_budget_awaited |= retry.awaits_budget;
        let paid = match paid {
            Ok(paid) => paid,
            Err(at) => {
                // A crowd that waits for one turn looks ever more seldom. A success sets it off.
                let spread =
                    if is_scout { PROBE_GAP } else { (2 * PAUSE * (1 + retry.delays)).min(PATIENCE) };
                (retry.due_at, retry.delays) =
                    (at + random.random_range(Duration::ZERO..spread), retry.delays + 1);
                return false;
            }
        };
        if let Some(turn) = retry.blocker().and_then(|blocker| self.blockers.get_mut(&blocker)) {
            *turn = now + if retry.fell_short { retry.scouts_gap(now) } else { PAUSE };
        }
        if is_scout && !retry.is_subscription {
            self.scout_at = Some(now + retry.scouts_gap(now));
        }
        (retry.paid, retry.answered_at, retry.favour, retry.delays) = (paid, None, None, 0);
        true
    }

    /// Whether this attempt belongs to a follower's round, which waits for nothing.
    fn takes_round(&mut self, now: Moment, retry: &mut Retry) -> bool {
        if retry.round_tries_left > 0 {
            retry.round_tries_left -= 1;
            return true;
        }
        let watch = retry.obstacle().and_then(|obstacle| self.watches.get_mut(&obstacle));
        let Some(watch) = watch.filter(|watch| retry.is_subscription && watch.round_at <= now) else {
            return false;
        };
        watch.round_at = now + retry.rounds_gap(now);
        if retry.is_unreached {
            retry.round_tries_left = retry.members.saturating_sub(ACK_COPIES_MIN);
            retry.tried = retry.tried.pop().filter(|_| retry.was_swarm_out).into_iter().collect();
        }
        true
    }

    fn watch(&self, retry: &Retry) -> Option<&Watch> {
        self.watches.get(&retry.obstacle()?)
    }

    /// When its turn comes, if it must wait for one.
    fn turn_at(&mut self, now: Moment, swarm: SwarmId, retry: &mut Retry, is_scout: bool) -> Option<Moment> {
        if retry.favour.is_some() {
            return None;
        }
        if retry.is_write && retry.failures == 0 && self.blockers.contains_key(&Blocker::Swarm(swarm)) {
            let paced = self.first_tries.entry(swarm).or_default();
            if *paced >= now + FIRST_TRIES_AT_ONCE * FIRST_TRY_GAP {
                retry.is_unreached = true;
                return Some(*paced);
            }
            *paced = (*paced).max(now) + FIRST_TRY_GAP;
        }
        // A follower's round will see the fault end, and set this off.
        let is_watched = |watch: &Watch| (watch.is_swarm_out || retry.fell_short) && watch.is_kept(now);
        if retry.has_missed_all()
            && self.watch(retry).is_some_and(is_watched)
            && now < retry.backoff_until + MEMORY / 2
        {
            return Some(now + if retry.fell_short { REST } else { HOLD });
        }
        let turn_at = retry.blocker().and_then(|blocker| self.blockers.get(&blocker)).copied();
        let usual = turn_at.max(Some(retry.backoff_until));
        match () {
            () if !is_scout => usual,
            () if retry.is_subscription => self.watch(retry).and(usual),
            () => usual.min(self.scout_at),
        }
    }

    fn pay(
        &mut self,
        now: Moment,
        (swarm, bytes): (SwarmId, usize),
        retry: &Retry,
        is_scout: bool,
        budget: &mut Budget,
    ) -> Result<Paid, Moment> {
        let (is_small, is_proved) = (bytes <= SMALL_BYTES, retry.favour == Some(Favour::Proved));
        let is_blocked =
            [Blocker::Middles, Blocker::Swarm(swarm)].iter().any(|it| self.blockers.contains_key(it));
        let claim = match () {
            () if retry.is_short_of_room => Claim::Refused,
            () if !is_proved && (retry.is_persistent() || is_blocked) => Claim::Stale,
            () => Claim::Fresh,
        };
        let loan = match () {
            () if is_proved && !is_small => Some(Loan::Large),
            () if retry.is_short_of_room => (bytes <= 2 * SMALL_BYTES).then_some(Loan::Refused),
            () if is_scout && !self.watch(retry).is_some_and(|it| it.is_kept(now)) => Some(Loan::Scout),
            () if is_scout && retry.is_subscription => None,
            () => is_small.then_some(Loan::Small),
        };
        let (passes, until) = &mut self.passes;
        if is_small && claim != Claim::Refused && *passes > 0 && now < *until {
            *passes -= 1;
            return Ok(budget
                .pay_request(now, bytes, claim, None)
                .unwrap_or_else(|_| budget.pay_anyway(now, bytes)));
        }
        budget.pay_request(now, bytes, claim, loan)
    }

    /// A link has come or gone.
    pub(crate) fn note_new_link(&mut self, now: Moment) {
        (self.relief.has_way, self.passes) = (true, (2, now + REST));
    }

    /// A reply was of use.
    pub(crate) fn succeed(&mut self, now: Moment, retry: &mut Retry, budget: &mut Budget) {
        let mut clear =
            |blocker| self.blockers.remove(&blocker).is_some() | self.watches.remove(&blocker).is_some();
        if let Some(swarm) = retry.swarm {
            self.misses.remove(&swarm);
            clear(Blocker::Refusals(swarm));
            self.relief.swarms.extend(clear(Blocker::Swarm(swarm)).then_some(swarm));
        }
        self.relief.has_way |= clear(Blocker::Middles) | self.scout_at.take().is_some();
        self.debt = self.debt.saturating_sub(1);
        if retry.answered_at.is_none() && retry.is_repeat {
            budget.refund(retry.paid);
            let (passes, until) = self.passes;
            self.passes = (FOLLOWERS_OF_SUCCESS + if now < until { passes } else { 0 }, now + REST);
            self.relief.has_bytes |= std::mem::take(&mut self.is_budget_awaited);
        }
        let Retry { paid, is_subscription, answered_at, .. } = *retry;
        *retry = Retry { paid, is_subscription, answered_at: answered_at.or(Some(now)), ..Retry::default() };
    }

    pub(crate) fn earn(&mut self, bytes: usize, budget: &mut Budget) {
        budget.earn(bytes);
        self.relief.has_bytes |= bytes > 0 && std::mem::take(&mut self.is_budget_awaited);
    }

    /// Notes a failure, and sets when the work is next due.
    pub(crate) fn fail(
        &mut self,
        now: Moment,
        retry: &mut Retry,
        failure: &Failure,
        budget: &mut Budget,
        random: &mut Random,
    ) {
        let (paid, answered_at) = (std::mem::take(&mut retry.paid), retry.answered_at.take());
        let has_worked =
            retry.is_subscription && answered_at.is_some_and(|at| now >= at + SUBSCRIPTION_WORKS_AFTER);
        retry.is_repeat = !has_worked;
        retry.is_scout = retry.is_subscription && failure.is_passing() || *failure == Failure::Middle;
        // A lost link is paid for by its dial. Charging for each subscription too would leave nothing to dial with.
        let is_link_lost = *failure == Failure::LinkLost;
        if answered_at.is_some() && !has_worked && !(retry.is_subscription && is_link_lost) {
            budget.take_back(paid);
        } else if !is_link_lost {
            budget.write_off(paid);
        }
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
            Failure::Silence | Failure::Middle | Failure::Member | Failure::Swarm | Failure::Unsettled => {
                Duration::ZERO
            }
        };
        if retry.failures == 0 {
            retry.first_failure_at = now;
        }
        retry.failures += 1;
        retry.fell_short = *failure == Failure::Middle;
        retry.is_unreached = failure.is_unreached();
        retry.is_short_of_room = failure.is_want_of_room();
        retry.was_silent = *failure == Failure::Silence;
        retry.was_swarm_out = *failure == Failure::Swarm;
        // An answer, though a bad one, shows that a follower need not wait longer for the next.
        retry.silences = if retry.is_subscription && !retry.was_silent { 0 } else { retry.silences };
        retry.silences += u32::from(retry.was_silent);
        if let Some(watch) = retry.obstacle().and_then(|obstacle| self.watches.get_mut(&obstacle)) {
            watch.is_swarm_out = retry.was_swarm_out || watch.is_swarm_out && !retry.is_subscription;
        }
        if retry.was_swarm_out || !least.is_zero() {
            retry.round_tries_left = 0;
        }
        if let Some(blocker) = retry.blocker() {
            self.blockers.entry(blocker).or_insert(now);
        }
        if let Some(swarm) = retry.swarm.filter(|_| retry.is_unreached) {
            let misses = self.misses.entry(swarm).or_default();
            *misses += 1;
            if *misses > 2 * SWARM_MEMBERS_MAX {
                self.blockers.entry(Blocker::Swarm(swarm)).or_insert(now);
            }
        }
        let is_rare = self.debt + RETRY_COST <= DEBT_MAX;
        // A follower has no time to wait again after a silence.
        let has_waited = retry.is_subscription && retry.was_silent && retry.silences <= QUICK_RETRIES;
        if least.is_zero() && (!retry.is_persistent() || has_waited) && is_rare {
            self.debt += RETRY_COST;
            (retry.due_at, retry.backoff_until) = (now, now);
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
        let earliest = now + least.min(TRY_GAP_MAX);
        retry.backoff_until = earliest + random.random_range(Duration::ZERO..=ceiling);
        retry.due_at = retry.backoff_until;
        // A crowd that has lost a member together is still spread out, since no scout has gone yet.
        if let Some(obstacle) = retry.obstacle().filter(|_| retry.is_scout) {
            let first = Watch { round_at: now + REST, is_swarm_out: false };
            let scout_at = match retry.is_subscription {
                true if retry.round_tries_left > 0 => now,
                true => self.watches.entry(obstacle).or_insert(first).round_at,
                false => *self.scout_at.get_or_insert(first.round_at),
            };
            let spread = random.random_range(Duration::ZERO..=least.min(REST));
            retry.due_at = retry.due_at.min(scout_at.max(earliest + spread));
        }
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
            retries.fail(now, &mut retry, failure, &mut Budget::default(), &mut random);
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
        (0..RETRY_COST)
            .for_each(|_| retries.succeed(Moment(1), &mut Retry::default(), &mut Budget::default()));
        assert!(waits(&mut retries, &Failure::Silence, 1, 1)[0].is_zero());
    }

    #[test]
    fn damaged_copies_found_after_an_outage_are_passed_over_within_seconds() {
        let (mut retries, mut retry, mut random) =
            (Retries::default(), Retry::default(), Random::seed_from_u64(1));
        (0..10).for_each(|_| {
            retries.fail(Moment(1), &mut retry, &Failure::Member, &mut Budget::default(), &mut random)
        });
        let now = Moment(1) + Duration::from_hours(1);
        let waits = [(); 3 * SWARM_MEMBERS_MAX].map(|()| {
            retries.fail(
                now,
                &mut retry,
                &Failure::Declined(Refusal::Damaged),
                &mut Budget::default(),
                &mut random,
            );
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
