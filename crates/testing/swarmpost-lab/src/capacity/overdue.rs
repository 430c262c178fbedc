//! The one excuse for a middle that says it is busy: the member has left many of its onions unanswered for long.
//!
//! The load sends an onion before the middle has it, and hears the answer after, so it sees every wait that a middle does.

use std::{
    collections::HashMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use swarmpost_base::NodeId;

use crate::lock;

/// The middle's own limits. They are not imported, so that a middle that gives up sooner fails the benchmark.
const OVERDUE_MIN: usize = 32;
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// One onion's way beyond the guard, and when it set out.
#[derive(Clone, Copy)]
pub struct Trip {
    pub middle: NodeId,
    pub member: NodeId,
    pub sent: Instant,
}

/// What all loads on one network have seen, by middle and member.
#[derive(Default)]
pub struct Overdue(Mutex<HashMap<(NodeId, NodeId), Route>>);

#[derive(Default)]
struct Route {
    /// When slow requests became overdue, and when those that were answered ceased to be.
    began: Vec<Instant>,
    ended: Vec<Instant>,
    /// For each time that the middle was busy: when it was asked, and when its answer came.
    busy: Vec<(Instant, Instant)>,
}

impl Overdue {
    /// A request that the member may have had was answered, or never was.
    pub fn note_wait(&self, trip: Trip, answered: Option<Instant>) {
        let overdue = trip.sent + OVERDUE_AFTER;
        if answered.is_none_or(|answered| overdue <= answered) {
            self.edit(trip, |route| {
                route.began.push(overdue);
                route.ended.extend(answered);
            });
        }
    }

    pub fn note_busy(&self, trip: Trip, answered: Instant) {
        self.edit(trip, |route| route.busy.push((trip.sent, answered)));
    }

    /// Fails if a middle was busy without cause. The loads must have ended, because a wait is noted when it does.
    pub fn judge(&self) -> Result<()> {
        for ((middle, member), Route { began, ended, busy }) in lock(&self.0).iter_mut() {
            began.sort();
            ended.sort();
            for &(asked, answered) in &*busy {
                let overdue =
                    began.partition_point(|&at| at <= answered) - ended.partition_point(|&at| at < asked);
                ensure!(
                    overdue >= OVERDUE_MIN,
                    "the middle {middle} was busy, though {member} had only {overdue} of its onions overdue"
                );
            }
        }
        Ok(())
    }

    fn edit(&self, trip: Trip, edit: impl FnOnce(&mut Route)) {
        edit(lock(&self.0).entry((trip.middle, trip.member)).or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether middle 1 may be busy for member 2 from 5,000 to 5,010 ms, after `count` requests like this one.
    fn is_excused(count: usize, [middle, member]: [u32; 2], sent_ms: u64, answered_ms: Option<u64>) -> bool {
        let (overdue, zero) = (Overdue::default(), Instant::now());
        let at = |ms| zero + Duration::from_millis(ms);
        let trip = |middle, member, ms| Trip { middle: NodeId(middle), member: NodeId(member), sent: at(ms) };
        (0..count).for_each(|_| overdue.note_wait(trip(middle, member, sent_ms), answered_ms.map(at)));
        overdue.note_busy(trip(1, 2, 5000), at(5010));
        overdue.judge().is_ok()
    }

    #[test]
    fn a_middle_may_be_busy_only_while_that_member_has_enough_of_its_onions_overdue() {
        assert!(is_excused(32, [1, 2], 4000, Some(5005)) && is_excused(32, [1, 2], 0, None));
        assert!(!is_excused(0, [1, 2], 0, None), "no load");
        assert!(!is_excused(31, [1, 2], 4000, Some(5005)), "too few");
        assert!(!is_excused(32, [1, 2], 4011, Some(9000)), "not yet overdue");
        assert!(!is_excused(32, [1, 2], 4005, Some(5004)), "answered in time");
        assert!(!is_excused(32, [1, 2], 0, Some(4999)), "no longer overdue");
        assert!(!is_excused(32, [1, 3], 0, None), "another member");
        assert!(!is_excused(32, [3, 2], 0, None), "another middle");
    }
}
