//! Each time that a fault strikes, with all its ranges drawn.

use std::ops::Range;

use rand::seq::SliceRandom;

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
    /// Of each sync on a slow disk, or of each round trip on a degraded link.
    pub delay: f64,
    pub loss: f64,
    pub clock_offset: f64,
    /// The nodes that a join admits.
    pub joiners: Range<usize>,
    /// Those that `any-site` names, or the one that a join goes to.
    pub sites: Vec<usize>,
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
            let delay = if fault.action == FaultAction::Degrade { Span::fixed(0.0) } else { SYNC_DELAY };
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
                delay: fault.delay.unwrap_or(delay).draw(random),
                loss: fault.loss.unwrap_or(0.0),
                clock_offset: fault.by.unwrap_or_default().draw(random),
                joiners: 0..0,
                sites: Vec::new(),
            });
            at += fault.every.map_or(f64::INFINITY, |every| every.draw(random));
        }
    }
    pick_swarms_first(&mut strikes);
    // The sort is stable, so faults at one moment strike in the file's order, which `same-swarm` relies on.
    strikes.sort_by(|a, b| a.pick_at.total_cmp(&b.pick_at));
    draw_sites(&mut strikes, scenario.fleet.sites.unwrap_or(0), seed);
    for strike in strikes.iter_mut().filter(|strike| strike.action == FaultAction::Join) {
        strike.joiners = fleet.grow(strike.count.of(usize::MAX), strike.sites.first().copied());
    }
    strikes
}

/// A fault draws among the sites that no other is holding, and a join among those that live.
fn draw_sites(strikes: &mut [Strike], sites: usize, seed: Seed) {
    for number in 0..strikes.len() {
        let (earlier, [strike, ..]) = strikes.split_at_mut(number) else { continue };
        let is_join = strike.action == FaultAction::Join;
        let rules_out = |other: &&Strike| match other.target {
            Some(Target::AnySite) if is_join => other.removes_node(),
            Some(Target::AnySite) => strike.at <= other.at || strike.at < other.at + other.holds_for(),
            _ => false,
        };
        let is_free =
            |site: &usize| earlier.iter().filter(rules_out).all(|other| !other.sites.contains(site));
        if is_join || strike.target == Some(Target::AnySite) {
            let mut free: Vec<_> = (0..sites).filter(is_free).collect();
            free.shuffle(&mut seed.random("sites", number));
            free.truncate(if is_join { 1 } else { strike.count.of(free.len()) });
            strike.sites = free;
        }
    }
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

    pub fn holds_for(&self) -> f64 {
        self.length.unwrap_or(if self.damages_disk() { 0.0 } else { f64::INFINITY })
    }

    pub fn hides_from_workers(&self) -> bool {
        matches!(self.action, FaultAction::Destroy | FaultAction::Unreachable)
    }

    pub fn stops_for_good(&self) -> bool {
        use FaultAction::{Destroy, Kill, Pause, PowerLoss, Restart};
        self.length.is_none() && matches!(self.action, Restart | Kill | PowerLoss | Pause | Destroy)
    }

    pub fn destroys_data(&self) -> bool {
        self.damages_disk() || self.stops_for_good()
    }

    pub fn removes_node(&self) -> bool {
        self.stops_for_good() || self.action == FaultAction::Leave
    }
}
