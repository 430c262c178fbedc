//! Telling systemd that the node has started, and that its loop still turns. Without systemd it does nothing.

use std::time::{Duration, Instant};

use sd_notify::NotifyState;
use swarmpost_wire::report::{CopyHealth, RoleReport};

/// A member that is still being filled by now may take hours. The unit allows more than this.
const START_WAIT: Duration = Duration::from_secs(60);
/// Every member waits for others until its links are up. If it waits for longer than this, they are probably off.
const OTHERS_WAIT: Duration = Duration::from_secs(10);

pub struct Systemd {
    /// `None` once the start has been reported.
    start: Option<Start>,
}

struct Start {
    began: Instant,
    catching_up_at: Instant,
}

impl Start {
    fn new(now: Instant) -> Self {
        Self { began: now, catching_up_at: now }
    }

    /// A node that waits for others, or has no copies yet, must not hold up the script that is to start or admit them.
    fn is_over(&mut self, now: Instant, report: &RoleReport) -> bool {
        if report.shards.iter().any(|copy| copy.health == CopyHealth::CatchingUp) {
            self.catching_up_at = now;
        }
        report.shards.iter().all(|copy| copy.health == CopyHealth::Current)
            || now - self.catching_up_at > OTHERS_WAIT
            || now - self.began > START_WAIT
    }
}

impl Systemd {
    pub fn new() -> Self {
        Self { start: Some(Start::new(Instant::now())) }
    }

    /// Takes a report that the node's loop has just made.
    pub fn tell(&mut self, report: &RoleReport) {
        let has_started = self.start.take_if(|start| start.is_over(Instant::now(), report));
        let status = NotifyState::Status(if report.ready { "in service" } else { "not serving" });
        let states = [NotifyState::Watchdog, status]
            .into_iter()
            .chain(has_started.as_ref().map(|_| NotifyState::Ready));
        if let Err(error) = sd_notify::notify(&Vec::from_iter(states)) {
            tracing::debug!(%error, "cannot reach systemd");
            self.start = self.start.take().or(has_started);
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{NodeId, ShardId};
    use swarmpost_wire::report::{ShardReport, Wait};

    use super::*;

    fn alone() -> CopyHealth {
        CopyHealth::Waiting(Wait::Voters(vec![NodeId(2)]))
    }

    /// The second at which the start is reported.
    fn started_at(health_at: impl Fn(u64) -> Option<CopyHealth>) -> Option<u64> {
        let copy = |health| ShardReport {
            shard: ShardId(0),
            leads_in_term: None,
            history: 0,
            synced: 0,
            last_usable: None,
            config_index: 0,
            voters: Vec::new(),
            learners: Vec::new(),
            joint: false,
            health,
            bytes: 0,
            requests_total: 0,
        };
        let began = Instant::now();
        let mut start = Start::new(began);
        (0..100).find(|&second| {
            let shards = Vec::from_iter(health_at(second).map(copy));
            start.is_over(began + Duration::from_secs(second), &RoleReport { shards, ..Default::default() })
        })
    }

    #[test]
    fn a_member_whose_links_come_late_still_waits_until_it_has_caught_up() {
        let health_at = |second| match second {
            0..3 | 20..23 => Some(alone()),
            3..30 => Some(CopyHealth::CatchingUp),
            _ => Some(CopyHealth::Current),
        };
        assert_eq!(started_at(health_at), Some(30));
    }

    #[test]
    fn no_node_holds_up_a_script_for_long() {
        assert_eq!(started_at(|_| None), Some(0));
        assert_eq!(started_at(|_| Some(alone())), Some(11));
        assert_eq!(started_at(|_| Some(CopyHealth::CatchingUp)), Some(61));
    }
}
