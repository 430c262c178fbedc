use std::time::Duration;

use rand::SeedableRng;
use swarmpost_base::{MailboxId, PublicKey, Random, SwarmId};
use swarmpost_map::Duty;
use swarmpost_wire::mail::Refusal;

use super::*;
use crate::budget::Budget;
use crate::timing::FOLLOWER_GAP_MAX;

const SECOND: Duration = Duration::from_secs(1);
const OUT: Failure = Failure::Swarm;

/// Some pieces of work for one swarm, each with a mailbox of its own.
struct Bench {
    now: Moment,
    obstacles: Obstacles,
    budget: Budget,
    random: Random,
    work: Vec<Retry>,
    errand: Errand,
}

impl Bench {
    fn new(seed: u64, count: usize, errand: Errand) -> Self {
        let mut obstacles = Obstacles::default();
        obstacles.is_following = errand == Errand::Subscription;
        let (random, work) = (Random::seed_from_u64(seed), (0..count).map(|_| Retry::default()).collect());
        Self { now: Moment(1) + TRY_GAP_MAX, obstacles, budget: Budget::default(), random, work, errand }
    }

    /// Runs to the next attempt, which fails at once, or else succeeds. Returns the wait for it.
    fn next(&mut self, failure: Option<&Failure>) -> Duration {
        let before = self.now;
        loop {
            let (number, retry) = self.work.iter_mut().enumerate().min_by_key(|(_, it)| it.due_at).unwrap();
            self.now = self.now.max(retry.due_at);
            let means = &mut Means { now: self.now, budget: &mut self.budget, random: &mut self.random };
            let duty = if self.errand == Errand::Heads { Duty::Send } else { Duty::Read };
            let mailbox = MailboxId(PublicKey([number as u8; 32]));
            let way = Way { duty, swarm: SwarmId(1), mailbox, errand: self.errand };
            let goes = self.obstacles.admit(means, way, 1000, retry);
            match failure.filter(|_| goes) {
                Some(it) => self.obstacles.fail(means, retry, it, (*it == OUT).then_some(NodeId(1))),
                None if goes => {
                    self.obstacles.succeed(means, retry);
                    self.work.remove(number);
                }
                None => {}
            }
            self.obstacles.review(means, self.work.iter_mut());
            if goes {
                return self.now - before;
            }
        }
    }

    fn waits(&mut self, failure: &Failure, count: usize) -> Vec<Duration> {
        (0..count).map(|_| self.next(Some(failure))).collect()
    }

    fn tries_in(&mut self, time: Duration, failure: &Failure) -> usize {
        let end = self.now + time;
        std::iter::from_fn(|| (self.now < end).then(|| self.next(Some(failure)))).count()
    }
}

#[test]
fn a_few_retries_are_immediate_and_then_an_hour_of_failure_takes_few_more() {
    let waits = Bench::new(1, 1, Errand::Heads).waits(&Failure::Member, 200);
    assert_eq!(waits[..4], [Duration::ZERO; 4]);
    assert!(waits[4..].iter().all(|wait| !wait.is_zero() && *wait <= TRY_GAP_MAX / 2));
    assert!(waits.iter().sum::<Duration>() > Duration::from_hours(1));
}

#[test]
fn a_crowd_costs_hardly_more_than_one_and_all_of_it_goes_when_a_probe_works() {
    for failure in [Failure::Middle, Failure::Member, Failure::Silence, Failure::GuardBusy(SECOND / 4)] {
        let [mut one, mut crowd] = [1, 200].map(|count| Bench::new(1, count, Errand::Heads));
        let [few, more] = [&mut one, &mut crowd].map(|it| it.tries_in(Duration::from_hours(1), &failure));
        assert!(more < few + 40, "{few} against {more}");
        assert!(crowd.work.iter().all(Retry::has_missed_all));
        crowd.next(None);
        assert_eq!((1..200).map(|_| crowd.next(None)).sum::<Duration>(), Duration::ZERO);
    }
}

#[test]
fn immediate_retries_stop_when_they_have_been_many_and_return_with_a_success() {
    let mut bench = Bench::new(1, 100, Errand::Heads);
    let immediate = |bench: &mut Bench| {
        bench.waits(&Failure::Silence, 100)[1..].iter().filter(|wait| wait.is_zero()).count()
    };
    assert_eq!(immediate(&mut bench), 14);
    bench.next(None);
    bench.work.fill_with(Retry::default);
    assert_eq!(immediate(&mut bench), 14);
}

#[test]
fn a_follower_probes_within_its_five_seconds_unless_it_has_been_promised_word() {
    let mut bench = Bench::new(1, 60, Errand::Subscription);
    assert!(bench.waits(&Failure::Silence, 2000).iter().all(|wait| *wait < FOLLOWER_GAP_MAX + SECOND / 10));
    assert!(bench.tries_in(Duration::from_hours(1), &OUT) < 70);
    bench.obstacles.renew(bench.now, Duty::Read);
    let means = &mut Means { now: bench.now, budget: &mut bench.budget, random: &mut bench.random };
    bench.obstacles.review(means, bench.work.iter_mut());
    assert!(bench.waits(&Failure::Member, 3)[1..].iter().sum::<Duration>() < 3 * SECOND);
}

#[test]
fn damaged_copies_found_after_an_outage_are_passed_over_within_seconds() {
    let mut bench = Bench::new(1, 1, Errand::Other);
    bench.tries_in(Duration::from_hours(1), &Failure::Member);
    let waits = bench.waits(&Failure::Declined(Refusal::Damaged), 3 * SWARM_MEMBERS_MAX);
    let (first, rest) = waits[1..].split_at(SWARM_MEMBERS_MAX);
    assert!(first.iter().all(|wait| *wait <= 3 * SECOND), "{waits:?}");
    assert!(rest.iter().any(|wait| *wait > 4 * SECOND), "{waits:?}");
}

#[test]
fn push_back_is_obeyed_by_all_that_would_go_that_way_and_spread_out() {
    for busy in [Failure::Declined(Refusal::Busy { retry_after_ms: 1000 }), Failure::GuardBusy(SECOND)] {
        let waits: Vec<_> =
            (0..100).map(|seed| Bench::new(seed, 20, Errand::Heads).waits(&busy, 2)[1]).collect();
        let (least, most) = (*waits.iter().min().unwrap(), *waits.iter().max().unwrap());
        assert!(least >= SECOND && most - least > Duration::from_millis(800));
    }
}

#[test]
fn a_full_mailbox_holds_up_no_other() {
    let mut bench = Bench::new(1, 2, Errand::Heads);
    let waits = bench.waits(&Failure::Declined(Refusal::MailboxFull), 3);
    assert!(waits[1].is_zero() && waits[2] >= 2 * SECOND, "{waits:?}");
}

#[test]
fn a_part_whose_probe_was_answered_waits_at_most_a_minute_for_an_empty_budget() {
    let Bench { now, mut obstacles, mut budget, mut random, .. } = Bench::new(1, 0, Errand::Parts);
    let mailbox = MailboxId(PublicKey([0; 32]));
    let way = Way { duty: Duty::Send, swarm: SwarmId(1), mailbox, errand: Errand::Parts };
    budget.lose(now, 10_000_000);
    let means = &mut Means { now, budget: &mut budget, random: &mut random };
    let mut retry = Retry { is_repeat: true, ..Retry::default() };
    for _ in 0..3 {
        let from = means.now;
        obstacles.prove(from, &mut retry);
        while !obstacles.admit(means, way, 33_000, &mut retry) {
            means.now = retry.due_at();
        }
        assert!(means.now - from < TRY_GAP_MAX + SECOND);
        obstacles.fail(means, &mut retry, &Failure::LinkLost, None);
    }
}
