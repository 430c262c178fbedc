//! The one budget for failure. Every dial, probe and repeated request is paid for from it, in bytes on the link.
//!
//! Only time, and mail that has really moved, refill it. So whatever fails, and for however long, the cost stays under
//! 300 kB in the first minute and 1 MB an hour after that, beside subscribing to groups on each new link.

use std::time::Duration;

use swarmpost_base::Moment;

/// A handshake with its first words, or a first flight and its repeats that meet silence.
pub(crate) const DIAL_BYTES: usize = 11_000;
/// What a request takes beyond its own bytes: padding, routes, headers, acknowledgments and a small answer.
pub(crate) const REQUEST_BYTES: usize = 900;

/// What any try may spend. It holds one part of an attachment, and fills at this many bytes a second.
const INCOME_MAX: f64 = 40_000.0;
const INCOME_RATE: f64 = 180.0;
/// A large try leaves this much, so that small ones can still see a fault end.
const SMALL_TRIES: f64 = 6_000.0;
/// What only a [`Claim::Fresh`] may, so that a lasting fault leaves enough to get round a new one.
const RESERVE_MAX: f64 = 200_000.0;
const RESERVE_RATE: f64 = 30.0;

/// How likely a try is to work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    /// The fault is new, or something says that it is over.
    Fresh,
    /// The same has failed again and again.
    Stale,
    /// The like of it has just worked, or a person asks for it. It may be paid for afterwards, if little else is owed.
    Sure,
}

pub(crate) struct Budget {
    income: f64,
    /// Below zero after a loss that could not be refused.
    reserve: f64,
    filled_at: Moment,
}

impl Default for Budget {
    fn default() -> Self {
        Self { income: INCOME_MAX, reserve: RESERVE_MAX, filled_at: Moment::default() }
    }
}

impl Budget {
    /// Pays for a try, or says when there will be enough.
    pub(crate) fn spend(&mut self, now: Moment, bytes: usize, claim: Claim) -> Result<(), Moment> {
        self.fill(now);
        let reserve = if claim == Claim::Stale { 0.0 } else { self.reserve.max(0.0) };
        let left = if bytes as f64 > SMALL_TRIES { SMALL_TRIES } else { 0.0 };
        let lacking = (bytes as f64 + left).min(INCOME_MAX) - self.income - reserve;
        if lacking > 0.0 && claim == Claim::Sure && self.reserve > -(DIAL_BYTES as f64) {
            self.reserve -= bytes as f64;
            return Ok(());
        }
        if lacking > 0.0 {
            return Err(now + Duration::from_secs_f64((lacking + 1.0) / INCOME_RATE));
        }
        let drawn = reserve.min(bytes as f64);
        (self.reserve, self.income) = (self.reserve - drawn, self.income - (bytes as f64 - drawn));
        Ok(())
    }

    /// Whether there is enough for what nobody is waiting for.
    pub(crate) fn is_ample(&self) -> bool {
        self.reserve >= RESERVE_MAX / 2.0
    }

    /// Pays for a probe or a knock, which are too small and too slow ever to be refused.
    pub(crate) fn spend_anyway(&mut self, now: Moment, bytes: usize) {
        self.fill(now);
        self.income -= bytes as f64;
    }

    /// Pays for what has crossed the link already, and turned out to be in vain.
    pub(crate) fn lose(&mut self, now: Moment, bytes: usize) {
        self.fill(now);
        self.reserve -= bytes as f64;
    }

    /// The same for a fault that makes no tries of its own to be refused. Returns when work may go on.
    pub(crate) fn pay_off(&mut self, now: Moment, bytes: usize) -> Moment {
        let drawn = self.reserve.clamp(0.0, bytes as f64) as usize;
        self.lose(now, drawn);
        self.spend_anyway(now, bytes - drawn);
        now + Duration::from_secs_f64((-self.income).max(0.0) / INCOME_RATE)
    }

    /// Takes in mail that has moved, or what was paid for a try that worked.
    pub(crate) fn earn(&mut self, bytes: usize) {
        let owed = (-self.reserve).clamp(0.0, bytes as f64);
        self.add(bytes as f64 - owed, owed);
    }

    fn fill(&mut self, now: Moment) {
        let seconds = (now - std::mem::replace(&mut self.filled_at, now)).as_secs_f64();
        self.add(seconds * INCOME_RATE, seconds * RESERVE_RATE);
    }

    fn add(&mut self, income: f64, reserve: f64) {
        let spilled = (self.income + income - INCOME_MAX).max(0.0);
        self.income += income - spilled;
        self.reserve = (self.reserve + reserve + spilled).min(RESERVE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_of_any_size_made_as_soon_as_they_may_stay_within_the_bounds() {
        for bytes in [700, DIAL_BYTES, 33_000] {
            let (mut budget, start, mut spent) = (Budget::default(), Moment(1), Vec::new());
            let mut now = start;
            while now - start < Duration::from_mins(61) {
                match budget.spend(now, bytes, Claim::Fresh) {
                    Ok(()) => spent.push(now - start),
                    Err(at) => now = at,
                }
            }
            let early = spent.iter().filter(|at| at.as_secs() < 60).count();
            assert!(early * bytes < 300_000 && (spent.len() - early) * bytes < 1_000_000, "{bytes}");
        }
    }

    #[test]
    fn a_lasting_fault_leaves_enough_for_a_new_one() {
        let (mut budget, now) = (Budget::default(), Moment(1));
        while budget.spend(now, 700, Claim::Stale).is_ok() {}
        assert!((0..10).all(|_| budget.spend(now, DIAL_BYTES, Claim::Fresh).is_ok()));
    }
}
