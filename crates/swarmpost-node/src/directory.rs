//! A directory node's service, joined to the calls that it answers.

use swarmpost_base::{Moment, Now};
use swarmpost_directory::Directory;
use swarmpost_net::Calls;
use swarmpost_service::{Action, Event, Service};
use swarmpost_wire::report::RoleReport;

/// Only the operator may make a large call, so the listener has to learn when that key is replaced.
pub struct Answering {
    pub directory: Directory,
    pub calls: Calls,
}

impl Service for Answering {
    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        self.directory.handle(now, event, out);
    }

    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment {
        let wake = self.directory.flush(now, out);
        if let Some(operator) = self.directory.network().operator() {
            self.calls.set_operator(operator);
        }
        wake
    }

    fn report(&self, now: Now) -> RoleReport {
        self.directory.report(now)
    }
}
