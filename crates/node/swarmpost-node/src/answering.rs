//! A node's service, joined to the calls that it answers.

use std::sync::Arc;

use swarmpost_base::{Moment, Now};
use swarmpost_map::Network;
use swarmpost_net::Calls;
use swarmpost_service::{Action, Event, Service};
use swarmpost_wire::report::RoleReport;

/// Only the operator may make a large call, so the listener has to learn when that key is replaced.
struct Answering<S> {
    service: S,
    network: fn(&S) -> &Arc<Network>,
    calls: Calls,
}

pub fn join<S: Service + 'static>(
    service: S,
    network: fn(&S) -> &Arc<Network>,
    calls: Calls,
) -> Box<dyn Service> {
    Box::new(Answering { service, network, calls })
}

impl<S: Service> Service for Answering<S> {
    fn foresee(&self, events: &[Event]) {
        self.service.foresee(events);
    }

    fn handle(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        self.service.handle(now, event, out);
    }

    fn flush(&mut self, now: Now, out: &mut Vec<Action>) -> Moment {
        let wake = self.service.flush(now, out);
        if let Some(operator) = (self.network)(&self.service).operator() {
            self.calls.set_operator(operator);
        }
        wake
    }

    fn report(&self, now: Now) -> RoleReport {
        self.service.report(now)
    }
}
