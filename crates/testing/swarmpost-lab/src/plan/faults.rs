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
    /// When the target is picked. Before `at` only for a rollback, which copies the disk then, and for the strike whose
    /// swarm a rollback needs to know.
    pub pick_at: f64,
    pub at: f64,
    /// How long before `at` a rollback copies the disk.
    pub age: f64,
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
                age,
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
    pick_swarms_first(&mut strikes);
    // The sort is stable, so faults at one moment strike in the file's order, which `same-swarm` relies on.
    strikes.sort_by(|a, b| a.pick_at.total_cmp(&b.pick_at));
    for strike in strikes.iter_mut().filter(|strike| strike.action == FaultAction::Join) {
        strike.joiners = fleet.grow(strike.count.of(usize::MAX));
    }
    strikes
}

/// Moves a strike's pick forward to that of a `same-swarm` rollback which follows it. `strikes` are in the file's order.
fn pick_swarms_first(strikes: &mut [Strike]) {
    for number in (0..strikes.len()).rev() {
        let Strike { table, at, pick_at, target, .. } = strikes[number];
        if target == Some(Target::SameSwarm)
            && let Some(previous) =
                strikes[..number].iter_mut().rfind(|other| other.table + 1 == table && other.at <= at)
        {
            previous.pick_at = previous.pick_at.min(pick_at);
        }
    }
}

impl Strike {
    /// These boot the node again even without a `for`: it is the damage that stays.
    pub fn damages_disk(&self) -> bool {
        matches!(self.action, FaultAction::Wipe | FaultAction::Rollback | FaultAction::Corrupt)
    }

    pub fn stops_for_good(&self) -> bool {
        use FaultAction::{Kill, Pause, PowerLoss, Restart};
        self.length.is_none() && matches!(self.action, Restart | Kill | PowerLoss | Pause)
    }

    pub fn destroys_data(&self) -> bool {
        self.damages_disk() || self.stops_for_good()
    }

    pub fn removes_node(&self) -> bool {
        self.stops_for_good() || self.action == FaultAction::Leave
    }
}
