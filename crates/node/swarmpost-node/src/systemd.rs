//! Telling systemd that the node has started, and that its loop still turns. Without systemd it does nothing.

use std::time::{Duration, Instant};

use sd_notify::NotifyState;
use swarmpost_wire::report::{CopyHealth, RoleReport};

/// A member that is still being filled by now may take hours. The unit allows more than this.
const START_WAIT: Duration = Duration::from_secs(60);

pub struct Systemd {
    /// `None` once the start has been reported.
    starting_since: Option<Instant>,
}

impl Systemd {
    pub fn new() -> Self {
        Self { starting_since: Some(Instant::now()) }
    }

    /// Takes a report that the node's loop has just made.
    pub fn tell(&mut self, report: &RoleReport) {
        // A node that waits for others must not hold up the script that is to start them.
        let is_catching_up = report.shards.iter().any(|copy| copy.health == CopyHealth::CatchingUp);
        let has_started =
            self.starting_since.take_if(|since| !is_catching_up || since.elapsed() > START_WAIT);
        let status = NotifyState::Status(if report.ready { "in service" } else { "not serving" });
        let states =
            [NotifyState::Watchdog, status].into_iter().chain(has_started.map(|_| NotifyState::Ready));
        if let Err(error) = sd_notify::notify(&Vec::from_iter(states)) {
            tracing::debug!(%error, "cannot reach systemd");
            self.starting_since = self.starting_since.or(has_started);
        }
    }
}
