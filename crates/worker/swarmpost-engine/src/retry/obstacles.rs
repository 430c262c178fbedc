//! All obstacles beyond the guard: whose turn it is, and what each answer or failure says of them.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::limits::SWARM_MEMBERS_MAX;
use swarmpost_base::{Moment, NodeId, Random, SwarmId};
use swarmpost_map::Duty;
use swarmpost_wire::mail::Refusal;

use super::obstacle::{Down, Key, MAILBOX, MIDDLES, Obstacle, Pace, SWARM, State};
use super::{Attempt, Errand, Failure, QUICK_RETRIES, Retry, Wait, Way};
use crate::budget::{Budget, Claim, Paid, SMALL_BYTES};
use crate::timing::{FOLLOWER_GAP_MAX, MEMORY, PATIENCE, PROBE_GAP};

/// So many misses in a row put an obstacle down, though no one piece of work has had many.
const MISSES_OF_A_CROWD: u32 = 2 * SWARM_MEMBERS_MAX as u32;
/// A subscription that has been open for this long has worked, whatever ends it.
const SUBSCRIPTION_WORKS_AFTER: Duration = FOLLOWER_GAP_MAX;
/// Those that wait draw lots within this, so that no one of them is the probe every time.
const LOTS: Duration = Duration::from_millis(16);

/// What the policy needs from the rest of the engine.
pub(crate) struct Means<'a> {
    pub now: Moment,
    pub budget: &'a mut Budget,
    pub random: &'a mut Random,
}

#[derive(Default)]
pub(crate) struct Obstacles {
    /// One that is not here is up.
    all: BTreeMap<Key, Obstacle>,
    swept_at: Moment,
    /// Whether the worker has new mail pushed, and so is owed that within five seconds of any fault's end.
    pub is_following: bool,
    /// Whether work that waits needs another look, and what else it may have been waiting for.
    has_changed: bool,
    has_new_link: bool,
    has_repeat_worked: bool,
    is_budget_awaited: bool,
}

impl Obstacles {
    /// Whether an attempt of `bytes` may go now. If not, the work is put off. A first try is free.
    pub(crate) fn admit(&mut self, means: &mut Means, way: Way, bytes: usize, retry: &mut Retry) -> bool {
        let now = means.now;
        if retry.way.replace(way).is_none() {
            // Somebody new is waiting, who is owed a prompt verdict.
            for key in &way.keys()[..MAILBOX] {
                self.all
                    .get_mut(key)
                    .and_then(Obstacle::down_mut)
                    .into_iter()
                    .for_each(|down| down.quicken(now));
            }
        }
        if self.turn_at(way, retry).is_some_and(|at| at > now) {
            self.hold(means, retry);
            return false;
        }
        let probes = self.holding(way, retry).map(|obstacle| obstacle.is_some());
        let paid =
            match if retry.is_repeat { self.pay(means, way, bytes, retry) } else { Ok(Paid::default()) } {
                Ok(paid) => paid,
                Err(at) => {
                    retry.due_at = at + means.random.random_range(Duration::ZERO..PROBE_GAP);
                    (retry.wait, self.is_budget_awaited) = (Wait::Budget, true);
                    return false;
                }
            };
        for (place, key) in way.keys().into_iter().enumerate() {
            if probes[place] || retry.is_repeat && place != MAILBOX {
                let obstacle = self.all.entry(key).or_default();
                obstacle.tried_at = now;
                // Its failure sets the next try. This is in case the work is given up first.
                obstacle.down_mut().into_iter().for_each(|down| down.next_try = now + FOLLOWER_GAP_MAX);
            }
        }
        self.has_changed |= probes.contains(&true);
        retry.is_proved = false;
        (retry.attempt, retry.wait) =
            (Attempt { started: now, paid, answered_at: None, probes }, Wait::Nothing);
        true
    }

    /// The obstacles on its way that are down, and hold it.
    fn holding(&self, way: Way, retry: &Retry) -> [Option<&Obstacle>; 3] {
        let mut all = way.keys().map(|key| self.all.get(&key).filter(|it| it.down().is_some()));
        all[MAILBOX].take_if(|_| !retry.is_turned_down || retry.is_proved);
        all
    }

    fn turn_at(&self, way: Way, retry: &Retry) -> Option<Moment> {
        let is_newcomer = !retry.is_persistent() || retry.is_proved;
        let holding = self.holding(way, retry).into_iter().enumerate();
        holding.filter_map(|(place, obstacle)| obstacle?.turn_at(is_newcomer && place != MAILBOX)).max()
    }

    /// Has the work wait for its turn. Each probe that fails meanwhile has failed for it too.
    fn hold(&self, means: &mut Means, retry: &mut Retry) {
        let Some(way) = retry.way else { return };
        let failures = self.failures_ahead(way);
        let seen = std::mem::replace(&mut retry.seen_failures, failures);
        retry.shared_failures += failures.zip(seen).map_or(0, |(now, before)| now.saturating_sub(before));
        if failures.is_none() {
            retry.shared_failures = 0;
        }
        (retry.due_at, retry.wait) = match self.turn_at(way, retry) {
            Some(at) => (at.max(means.now) + means.random.random_range(Duration::ZERO..LOTS), Wait::Obstacle),
            None => (means.now, Wait::Nothing),
        };
    }

    /// The failed probes of the middles and the swarm, if either is down.
    fn failures_ahead(&self, way: Way) -> Option<u32> {
        let keys = way.keys();
        keys[..MAILBOX].iter().filter_map(|key| Some(self.down(*key)?.failures)).reduce(u32::saturating_add)
    }

    fn down(&self, key: Key) -> Option<&Down> {
        self.all.get(&key)?.down()
    }

    fn pace(&self, way: Way, place: usize, retry: &Retry) -> Pace {
        let is_followers = match place {
            MAILBOX => retry.is_subscription(),
            _ => self.is_following && way.duty == Duty::Read,
        };
        Pace { place, is_followers }
    }

    fn pay(&self, means: &mut Means, way: Way, bytes: usize, retry: &Retry) -> Result<Paid, Moment> {
        let (is_small, is_proved) = (bytes <= SMALL_BYTES, retry.is_proved);
        let claim = match () {
            () if retry.is_short_of_room() => Claim::Refused,
            // Four failures can take a moment, such as that in which relays that have woken find each other.
            () if means.now < retry.first_failure_at + PATIENCE => Claim::Fresh,
            () if !is_proved && (retry.is_persistent() || self.failures_ahead(way).is_some()) => Claim::Stale,
            () => Claim::Fresh,
        };
        let may_overdraw = is_small || is_proved || claim == Claim::Refused && bytes <= 2 * SMALL_BYTES;
        means.budget.pay_request(means.now, bytes, claim, may_overdraw).or_else(|affordable_at| {
            match self.promised_at(way, retry).filter(|_| is_small) {
                Some(at) if at <= means.now => Ok(means.budget.pay_anyway(means.now, bytes)),
                at => Err(at.into_iter().fold(affordable_at, Moment::min)),
            }
        })
    }

    /// When a small try goes whatever is left in the budget, to keep a promised time.
    fn promised_at(&self, way: Way, retry: &Retry) -> Option<Moment> {
        if retry.wait == Wait::Released && !retry.is_short_of_room() {
            return Some(Moment::default());
        }
        let keys = way.keys();
        let cause = keys[..MAILBOX].iter().find_map(|key| Some(&self.down(*key)?.cause));
        let cause = cause.or(retry.last_failure.as_ref())?;
        let place = if *cause == Failure::Middle { MIDDLES } else { SWARM };
        let pace = Pace { place, is_followers: retry.is_subscription() };
        let tried_at = self.all.get(&keys[place]).map(|it| it.tried_at).unwrap_or_default();
        (place == MIDDLES || pace.is_followers && cause.is_passing())
            .then(|| tried_at + pace.longest_gap(cause))
    }

    /// Whether some swarm's last word is that it awaits its locks.
    pub(crate) fn awaits_locks(&self) -> bool {
        let mut down = self.all.values().filter_map(|obstacle| obstacle.down());
        down.any(|down| down.cause == Failure::Declined(Refusal::AwaitsLocks))
    }

    /// Whether work that waits needs [`Obstacles::review`].
    pub(crate) fn has_news(&self) -> bool {
        self.has_changed
    }

    /// Sets when all work that waits is next due.
    pub(crate) fn review<'a>(&mut self, means: &mut Means, work: impl Iterator<Item = &'a mut Retry>) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let (has_new_link, has_repeat_worked) =
            (std::mem::take(&mut self.has_new_link), std::mem::take(&mut self.has_repeat_worked));
        for retry in work {
            match retry.wait {
                Wait::Link if has_new_link => (retry.due_at, retry.wait) = (means.now, Wait::Nothing),
                Wait::Obstacle => self.release_or_hold(means, retry),
                Wait::Budget if !retry.is_short_of_room() && (has_new_link || has_repeat_worked) => {
                    // A follower's groups must all be back within a few round trips.
                    let wait = if retry.is_subscription() { Wait::Released } else { Wait::Nothing };
                    (retry.due_at, retry.wait) = (means.now, wait);
                }
                _ => {}
            }
        }
    }

    fn release_or_hold(&self, means: &mut Means, retry: &mut Retry) {
        let is_way_back =
            retry.seen_failures.is_some() && retry.way.is_some_and(|way| self.failures_ahead(way).is_none());
        // What seemed to be its mailbox's fault was the outage's.
        retry.is_turned_down &=
            !(is_way_back && retry.last_failure.as_ref().is_some_and(Failure::is_unreached));
        self.hold(means, retry);
        if retry.wait == Wait::Nothing {
            retry.wait = Wait::Released;
        }
    }

    /// A link has come or gone. The last guard may have been why no middle, or no member, was heard.
    pub(crate) fn note_new_link(&mut self, now: Moment, duty: Duty) {
        self.has_new_link = true;
        self.renew(now, duty);
        for (key, obstacle) in &mut self.all {
            let is_silent = obstacle.down().is_some_and(|down| down.cause == Failure::Silence);
            if *key == Key::Middles(duty) || matches!(*key, Key::Swarm(its, _) if its == duty && is_silent) {
                obstacle.state = State::default();
            }
        }
    }

    /// Something has changed beyond the guard, so all that is out of reach is probed again.
    pub(crate) fn renew(&mut self, now: Moment, duty: Duty) {
        self.has_changed = true;
        for (key, obstacle) in &mut self.all {
            if matches!(*key, Key::Middles(its) | Key::Swarm(its, _) if its == duty) {
                obstacle.down_mut().into_iter().for_each(|down| down.renew(now));
            }
        }
    }

    /// Whether a follower's middles, or any of its swarms, are down.
    pub(crate) fn is_follower_waiting(&self, now: Moment) -> bool {
        let is_awaited = |obstacle: &Obstacle| {
            obstacle
                .down()
                .is_some_and(|down| now < down.next_try + MEMORY / 2 && down.cause.asked_wait().is_none())
        };
        let ahead = self.all.iter().take_while(|(key, _)| !matches!(key, Key::Mailbox(..)));
        let mut reads =
            ahead.filter(|(key, _)| matches!(key, Key::Middles(Duty::Read) | Key::Swarm(Duty::Read, _)));
        self.is_following && reads.any(|(_, obstacle)| is_awaited(obstacle))
    }

    /// The middles that have said lately that its swarm is out.
    pub(crate) fn doubters(&self, way: Way) -> &[NodeId] {
        self.down(way.keys()[SWARM]).map_or(&[], |down| &down.promises)
    }

    /// Whether sends have found `swarm` out of reach, and none has been answered since.
    pub(crate) fn are_sends_unreached(&self, swarm: SwarmId) -> bool {
        self.down(Key::Swarm(Duty::Send, swarm)).is_some_and(|down| down.cause.is_unreached())
    }

    /// Whether it has waited while every member of its swarm was missed.
    pub(crate) fn is_swarm_missed(&self, retry: &Retry) -> bool {
        let down = retry.way.and_then(|way| self.down(way.keys()[SWARM]));
        retry.wait == Wait::Obstacle
            && retry.has_missed_all()
            && down.is_some_and(|it| it.cause.is_of_a_member())
    }

    /// An answer has come from beyond so many of the obstacles on its way.
    fn pass(&mut self, now: Moment, way: Way, count: usize) {
        for key in &way.keys()[..count] {
            let Some(obstacle) = self.all.get_mut(key) else { continue };
            if obstacle.down().is_some_and(|down| now < down.asked_until) {
                continue;
            }
            let State::Down(down) = std::mem::take(&mut obstacle.state) else { continue };
            self.has_changed = true;
            // A follower sees an outage end long before a writer would.
            let writers = match *key {
                Key::Middles(Duty::Read) => Key::Middles(Duty::Send),
                Key::Swarm(Duty::Read, swarm) if down.failures > 0 => Key::Swarm(Duty::Send, swarm),
                _ => continue,
            };
            self.all
                .get_mut(&writers)
                .and_then(Obstacle::down_mut)
                .into_iter()
                .for_each(|down| down.renew(now));
        }
    }

    /// A member has answered a question about the work, which goes on.
    pub(crate) fn prove(&mut self, now: Moment, retry: &mut Retry) {
        retry.way.into_iter().for_each(|way| self.pass(now, way, MAILBOX));
        (retry.shared_failures, retry.seen_failures) = (0, None);
        retry.hurry(now);
    }

    /// A reply was of use.
    pub(crate) fn succeed(&mut self, means: &mut Means, retry: &mut Retry) {
        let Retry { way, attempt, .. } = *retry;
        if attempt.answered_at.is_none() {
            way.into_iter().for_each(|way| self.pass(means.now, way, MAILBOX + 1));
            if retry.is_repeat {
                means.budget.refund(attempt.paid);
                self.note_income();
            }
        }
        let attempt =
            Attempt { answered_at: attempt.answered_at.or(Some(means.now)), probes: [false; 3], ..attempt };
        *retry = Retry { way, attempt, ..Retry::default() };
    }

    /// The budget has been paid something.
    pub(crate) fn note_income(&mut self) {
        let is_awaited = std::mem::take(&mut self.is_budget_awaited);
        (self.has_changed, self.has_repeat_worked) =
            (self.has_changed | is_awaited, self.has_repeat_worked | is_awaited);
    }

    /// Notes a failure, and sets when the work is next due. It came with a `promise` if the guard will say when it ends.
    pub(crate) fn fail(
        &mut self,
        means: &mut Means,
        retry: &mut Retry,
        failure: &Failure,
        promise: Option<NodeId>,
    ) {
        let (now, attempt) = (means.now, std::mem::take(&mut retry.attempt));
        settle(means, retry, attempt, failure);
        let Some(way) = retry.way else { return };
        let keys = way.keys();
        let place = match failure {
            Failure::LinkLost => None,
            Failure::Middle | Failure::GuardBusy(_) => Some(MIDDLES),
            // A member keeps each mailbox's readers in a line of their own.
            _ if failure.is_unreached() || failure.asked_wait().is_some() && way.duty == Duty::Send => {
                Some(SWARM)
            }
            _ => Some(MAILBOX),
        };
        // A probe that has learned nothing of an obstacle gives its turn back.
        for (key, _) in keys.iter().zip(attempt.probes).filter(|(_, is_probe)| *is_probe) {
            self.all
                .get_mut(key)
                .and_then(Obstacle::down_mut)
                .into_iter()
                .for_each(|down| down.next_try = now);
            self.has_changed = true;
        }
        let Some(place) = place else {
            // Redialling has its own pace, and the path beyond the guard is not to blame.
            retry.wait = if retry.is_subscription() { Wait::Released } else { retry.wait };
            return;
        };
        retry.count(now, failure);
        retry.is_proved = false;
        self.pass(now, way, if *failure == Failure::Silence { 0 } else { place });
        let was_down = self.down(keys[place]).is_some();
        if place != MAILBOX {
            self.miss(means, (way, place), retry, attempt, promise);
        }
        // Work that keeps failing where other work does not has an obstacle of its own.
        let is_own = retry.failures > QUICK_RETRIES && !was_down && self.down(keys[place]).is_none();
        if is_own || place == MAILBOX && (retry.is_persistent() || !failure.least_wait().is_zero()) {
            self.miss(means, (way, MAILBOX), retry, attempt, None);
            retry.is_turned_down = true;
        }
        retry.seen_failures = None;
        self.hold(means, retry);
        self.sweep(now);
    }

    /// Charges the work's last failure to one obstacle.
    fn miss(
        &mut self,
        means: &mut Means,
        (way, place): (Way, usize),
        retry: &Retry,
        attempt: Attempt,
        promise: Option<NodeId>,
    ) {
        let Some(failure) = &retry.last_failure else { return };
        let (now, pace) = (means.now, self.pace(way, place, retry));
        let obstacle = self.all.entry(way.keys()[place]).or_default();
        match &mut obstacle.state {
            State::Down(down) if attempt.probes[place] || place == MAILBOX && retry.is_turned_down => {
                down.note_failure(now, attempt.started, failure, promise);
                down.schedule(now, attempt.started, pace, means.random);
            }
            // It was on its way already, and says nothing new unless it is push-back.
            State::Down(down) if place != MAILBOX => {
                let Some(wait) = failure.asked_wait().filter(|wait| now + *wait > down.asked_until) else {
                    return;
                };
                down.cause = failure.clone();
                down.rest(now, wait, means.random);
            }
            State::Up { misses }
                if place != MAILBOX && failure.asked_wait().is_none() && is_chance(*misses, retry) =>
            {
                return *misses += 1;
            }
            state => {
                let mut down = Down::new(now, failure.clone());
                down.schedule(now, attempt.started, pace, means.random);
                if failure.asked_wait().is_some() {
                    down.next_try = down.asked_until;
                }
                (*state, obstacle.tried_at) = (State::Down(down), attempt.started);
            }
        }
        self.has_changed |= place != MAILBOX || way.duty == Duty::Read;
    }

    /// Forgets obstacles that no work has come back to.
    fn sweep(&mut self, now: Moment) {
        if now >= self.swept_at + MEMORY {
            self.swept_at = now;
            self.all.retain(|_, it| now < it.down().map_or(it.tried_at, |down| down.next_try) + MEMORY);
        }
    }
}

/// Whether chance explains one more miss after so many.
fn is_chance(misses: u32, retry: &Retry) -> bool {
    misses < if retry.is_persistent() { QUICK_RETRIES } else { MISSES_OF_A_CROWD }
}

/// Settles a failed attempt with the budget.
fn settle(means: &mut Means, retry: &mut Retry, attempt: Attempt, failure: &Failure) {
    let (is_subscription, is_link_lost) = (retry.is_subscription(), *failure == Failure::LinkLost);
    let has_worked =
        is_subscription && attempt.answered_at.is_some_and(|at| means.now >= at + SUBSCRIPTION_WORKS_AFTER);
    // A batch that only comes faster than the nodes take it has not failed, and is still on its first tries.
    let is_queueing = failure.asked_wait().is_some()
        && retry.failures < QUICK_RETRIES
        && retry.way.is_some_and(|way| way.errand == Errand::Heads);
    retry.is_repeat = !has_worked && (retry.is_repeat || !is_queueing);
    // A lost link is paid for by its dial. Charging for each subscription too would leave nothing to dial with.
    if attempt.answered_at.is_some() && !has_worked && !(is_subscription && is_link_lost) {
        means.budget.take_back(attempt.paid);
    } else if !is_link_lost {
        means.budget.write_off(attempt.paid);
    }
}

impl Retry {
    fn count(&mut self, now: Moment, failure: &Failure) {
        if self.failures == 0 {
            self.first_failure_at = now;
        }
        self.failures += 1;
        if *failure == Failure::Silence {
            self.silences += 1;
        } else if self.is_subscription() {
            // An answer, though a bad one, shows that a follower need not wait longer for the next.
            self.silences = 0;
        }
        if let Failure::Declined(Refusal::Elsewhere(nodes)) = failure {
            self.hints = nodes.iter().copied().take(2 * SWARM_MEMBERS_MAX).collect();
        }
        self.last_failure = Some(failure.clone());
    }
}
