//! When a crowd stands still, so that the subscriptions beside it get their proof of freshness in time.
//!
//! A crowd can fill the uplink, the core or the disk, and a late proof shows any of those. See N4820 in journal/bugs.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_replica::Freshness;

/// Beside a crowd, a proof is renewed at this age.
const RENEWAL_AGE: Duration = Duration::from_millis(500);
/// Subscriptions end when theirs is about 3 s old, so this leaves time for a queue to empty.
const LATE_AGE: Duration = Duration::from_millis(1250);
/// Proofs that stay late are not the crowd's doing, so it moves for the rest of each period.
const PAUSE_MAX: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Pause {
    pub is_on: bool,
    period_began: Option<Moment>,
}

impl Pause {
    pub fn review(&mut self, now: Moment, is_proof_late: bool) {
        self.period_began.take_if(|began| !is_proof_late || now - *began >= PERIOD);
        self.is_on = is_proof_late && now - *self.period_began.get_or_insert(now) < PAUSE_MAX;
    }
}

/// `freshness_since` also asks for a proof, if it has none that is so new.
pub fn is_proof_late(now: Moment, mut freshness_since: impl FnMut(Moment) -> Option<Freshness>) -> bool {
    let ago = |age: Duration| Moment(now.0.saturating_sub(age.as_micros() as u64));
    freshness_since(ago(RENEWAL_AGE));
    freshness_since(ago(LATE_AGE)) == Some(Freshness::Checking)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_moves_half_of_the_time_while_proofs_stay_late() {
        let mut pause = Pause::default();
        let mut is_on = |second: u64, is_late| {
            pause.review(Moment(second * 1_000_000), is_late);
            pause.is_on
        };
        assert_eq!(
            [0, 1, 2, 3, 4, 5, 6].map(|at| is_on(at, true)),
            [true, true, false, false, true, true, false]
        );
        assert_eq!([is_on(7, false), is_on(8, true), is_on(9, false)], [false, true, false]);
    }
}
