//! The one budget for failure. Every dial, probe and repeated request is paid for from it, in bytes on the link.
//!
//! Only time, and mail that has really moved, refill it. It slows tries down, and never stops them: when it is empty, an
//! obstacle is still probed at its longest gap, and one other repeat a minute may overdraw it.

use std::time::Duration;

use swarmpost_base::Moment;

use crate::timing::TRY_GAP_MAX;

/// A handshake with its first words, or a first flight and its repeats that meet silence.
pub(crate) const DIAL_BYTES: usize = 11_000;
/// What a request takes beyond its own bytes: padding, routes, headers, acknowledgments and a small answer.
pub(crate) const REQUEST_BYTES: usize = 900;
/// A larger try leaves this much of the income, so that small ones can still see a fault end.
pub(crate) const SMALL_BYTES: usize = 6_000;

/// What any try may spend. It holds one part of an attachment, and fills at this many bytes a second.
const INCOME_MAX: f64 = 40_000.0;
const INCOME_RATE: f64 = 180.0;
/// The deepest debt, which takes a minute to pay. What would go below it is forgiven.
const INCOME_MIN: f64 = -(DIAL_BYTES as f64);
/// What only a [`Claim::Fresh`] may, so that a lasting fault leaves enough to get round a new one.
const RESERVE_MAX: f64 = 200_000.0;
const RESERVE_RATE: f64 = 30.0;
/// The last of the reserve is for dials alone.
const RESERVE_FOR_DIALS: f64 = 3.0 * DIAL_BYTES as f64;
/// After so many large overdrafts in a row are lost, they come no faster than the income pays for them.
const LARGE_LOSSES_MAX: u32 = 3;

/// How likely a try is to work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    /// The fault is new, or something says that it is over.
    Fresh,
    /// The same has failed again and again.
    Stale,
    /// The swarm had no room for it. It gives way to all else.
    Refused,
}

/// What a try has cost, so that a refund goes back to where it came from.
#[derive(Clone, Copy, Default)]
pub(crate) struct Paid {
    income: f64,
    reserve: f64,
    is_large_overdraft: bool,
}

pub(crate) struct Budget {
    income: f64,
    reserve: f64,
    filled_at: Moment,
    /// When a small try, and a large one, last overdrew it, unless such a try has worked since.
    overdrawn_at: [Option<Moment>; 2],
    large_losses: u32,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            income: INCOME_MAX,
            reserve: RESERVE_MAX,
            filled_at: Moment::default(),
            overdrawn_at: [None; 2],
            large_losses: 0,
        }
    }
}

impl Budget {
    /// Pays for a repeated request, or says when it can.
    pub(crate) fn pay_request(
        &mut self,
        now: Moment,
        bytes: usize,
        claim: Claim,
        may_overdraw: bool,
    ) -> Result<Paid, Moment> {
        let paid_at = match self.pay(now, bytes, claim, RESERVE_FOR_DIALS) {
            Err(at) if may_overdraw => at,
            settled => return settled,
        };
        let is_large = bytes > SMALL_BYTES && claim != Claim::Refused;
        let gap = match is_large && self.large_losses >= LARGE_LOSSES_MAX {
            true => Duration::from_secs_f64(bytes as f64 / INCOME_RATE),
            false => TRY_GAP_MAX,
        };
        let last = &mut self.overdrawn_at[usize::from(is_large)];
        if let Some(at) = last.map(|at| at + gap).filter(|&at| at > now) {
            return Err(paid_at.min(at));
        }
        *last = Some(now);
        Ok(Paid { is_large_overdraft: is_large, ..self.draw(bytes as f64, 0.0) })
    }

    /// The same for a dial, which goes at `promised_at` whatever is left.
    pub(crate) fn pay_dial(&mut self, now: Moment, claim: Claim, promised_at: Moment) -> Result<(), Moment> {
        match self.pay(now, DIAL_BYTES, claim, 0.0) {
            Err(at) if now < promised_at => return Err(at.min(promised_at)),
            Err(_) => {
                _ = self.draw(DIAL_BYTES as f64, if claim == Claim::Fresh { self.reserve } else { 0.0 })
            }
            Ok(_) => {}
        }
        Ok(())
    }

    /// Pays for what is too small or too promising to be refused.
    pub(crate) fn pay_anyway(&mut self, now: Moment, bytes: usize) -> Paid {
        self.fill(now);
        self.draw(bytes as f64, 0.0)
    }

    /// Pays for what has crossed the link already, and turned out to be in vain. Returns how long time takes to make up
    /// for what was lacking.
    pub(crate) fn lose(&mut self, now: Moment, bytes: usize) -> Duration {
        self.fill(now);
        let lacking = bytes as f64 - self.reserve - self.income.max(0.0);
        self.draw(bytes as f64, self.reserve);
        Duration::from_secs_f64(lacking.max(0.0) / INCOME_RATE)
    }

    /// A try has worked.
    pub(crate) fn refund(&mut self, paid: Paid) {
        self.add(paid.income, paid.reserve);
        self.overdrawn_at[0] = None;
        if paid.is_large_overdraft {
            (self.overdrawn_at[1], self.large_losses) = (None, 0);
        }
    }

    /// A try that seemed to work has failed after all.
    pub(crate) fn take_back(&mut self, paid: Paid) {
        self.draw(paid.income + paid.reserve, paid.reserve.min(self.reserve));
    }

    /// A try has failed beyond the worker's own link.
    pub(crate) fn write_off(&mut self, paid: Paid) {
        self.large_losses += u32::from(paid.is_large_overdraft);
    }

    /// Takes in mail that has moved.
    pub(crate) fn earn(&mut self, bytes: usize) {
        self.add(bytes as f64, 0.0);
    }

    /// Whether there is enough for what nobody is waiting for.
    pub(crate) fn is_ample(&self) -> bool {
        self.reserve >= RESERVE_MAX / 2.0
    }

    /// It leaves `kept` in the reserve.
    fn pay(&mut self, now: Moment, bytes: usize, claim: Claim, kept: f64) -> Result<Paid, Moment> {
        self.fill(now);
        let price = bytes as f64;
        let reserve = if claim == Claim::Fresh { (self.reserve - kept).max(0.0) } else { 0.0 };
        let left = if bytes > SMALL_BYTES || claim == Claim::Refused { SMALL_BYTES as f64 } else { 0.0 };
        let lacking = (price - reserve + left).min(INCOME_MAX) - self.income;
        if price <= reserve || lacking <= 0.0 {
            return Ok(self.draw(price, reserve));
        }
        Err(now + Duration::from_secs_f64((lacking + 1.0) / INCOME_RATE))
    }

    /// Takes `bytes`, of which up to `reserve` from the reserve.
    fn draw(&mut self, bytes: f64, reserve: f64) -> Paid {
        let reserve = reserve.min(bytes);
        let income = (bytes - reserve).min(self.income - INCOME_MIN);
        (self.reserve, self.income) = (self.reserve - reserve, self.income - income);
        Paid { income, reserve, is_large_overdraft: false }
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
                let paid = match bytes {
                    DIAL_BYTES => {
                        budget.pay_dial(now, Claim::Fresh, start + TRY_GAP_MAX * spent.len() as u32)
                    }
                    700 => budget.pay_request(now, bytes, Claim::Fresh, true).map(drop),
                    _ => budget.pay_request(now, bytes, Claim::Fresh, true).map(|it| budget.write_off(it)),
                };
                match paid {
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
        while budget.pay_request(now, 700, Claim::Stale, false).is_ok() {}
        assert!((0..10).all(|_| budget.pay_dial(now, Claim::Fresh, Moment(u64::MAX)).is_ok()));
    }

    #[test]
    fn no_loss_puts_a_dial_or_a_request_off_for_much_over_a_minute() {
        let (mut budget, now) = (Budget::default(), Moment(1));
        budget.lose(now, 10_000_000);
        (0..10_000).for_each(|_| _ = budget.pay_anyway(now, 180));
        assert_eq!(budget.pay_dial(now, Claim::Stale, now + TRY_GAP_MAX), Err(now + TRY_GAP_MAX));
        assert_eq!(budget.pay_dial(now, Claim::Stale, now), Ok(()));
        for bytes in [700, 33_000] {
            let mut ask = || budget.pay_request(now, bytes, Claim::Stale, true).map(drop);
            assert_eq!([ask(), ask()], [Ok(()), Err(now + TRY_GAP_MAX)]);
        }
    }
}
