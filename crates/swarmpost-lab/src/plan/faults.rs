//! Each time that a fault strikes, with all its ranges drawn.

use std::ops::Range;

use super::{Fleet, Seed};
use crate::scenario::{Count, FaultAction, Scenario, Span, Target};

const ROLLBACK_AGE: Span = Span::fixed(15.0);
const SYNC_DELAY: Span = Span::fixed(0.5);

#[derive(Clone, Debug)]
pub struct Strike {
    /// The place of its `[[faults]]` table in the file.
    pub table: usize,
    /// When the target is picked. Before `at` only for a rollback, which copies the disk then.
    pub pick_at: f64,
    pub at: f64,
    /// How long until it is undone.
    pub length: Option<f64>,
    pub action: FaultAction,
    pub target: Option<Target>,
    pub count: Count,
    pub one_way: bool,
    pub sync_delay: f64,
    pub clock_offset: f64,
    /// The nodes that a join admits.
    pub joiners: Range<usize>,
}

pub(super) fn strikes(
    scenario: &Scenario,
    seed: Seed,
    warmup: f64,
    duration: f64,
    fleet: &mut Fleet,
) -> Vec<Strike> {
    let mut strikes = Vec::new();
    for (place, fault) in scenario.faults.iter().enumerate() {
        let random = &mut seed.random("fault times", place);
        let mut at = fault.at.draw(random);
        let until = fault.until.map_or(duration, |until| until.draw(random).max(at));
        while at <= until && at < duration {
            let age = if fault.action == FaultAction::Rollback {
                fault.age.unwrap_or(ROLLBACK_AGE).draw(random)
            } else {
                0.0
            };
            strikes.push(Strike {
                table: place,
                pick_at: (at - age).max(-warmup),
                at,
                length: fault.length.map(|length| length.draw(random)),
                action: fault.action,
                target: fault.target,
                count: fault.count,
                one_way: fault.one_way,
                sync_delay: fault.delay.unwrap_or(SYNC_DELAY).draw(random),
                clock_offset: fault.by.unwrap_or_default().draw(random),
                joiners: 0..0,
            });
            at += fault.every.map_or(f64::INFINITY, |every| every.draw(random));
        }
    }
    // The sort is stable, so faults at one moment strike in the file's order, which `same-swarm` relies on.
    strikes.sort_by(|a, b| a.pick_at.total_cmp(&b.pick_at));
    for strike in strikes.iter_mut().filter(|strike| strike.action == FaultAction::Join) {
        strike.joiners = fleet.grow(strike.count.of(usize::MAX));
    }
    strikes
}
