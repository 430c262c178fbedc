//! Bringing the map to a node that knows nobody who is still here: one that has lost its own, or a restored directory.

use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::Contact;
use swarmpost_service::{Action, CallId};
use swarmpost_wire::report::{Call, encode_call};

const ROUND: Duration = Duration::from_secs(2);
const CALLS_PER_ROUND: usize = 8;
/// Anyone may claim to have a newer map, and so have this node call them.
const CALL_BACK_GAP: Duration = Duration::from_millis(500);
/// The liaison numbers its calls from 0.
const FIRST_CALL: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct Introductions {
    next_round: Option<Moment>,
    last_called: u32,
    next_call_back: Moment,
    calls: u64,
}

impl Introductions {
    /// Whoever answers such a call is a stranger, so only a signed map in the answer counts.
    pub fn owns(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    pub fn call(&mut self, contact: Contact, call: &Call, out: &mut Vec<Action>) {
        self.calls += 1;
        out.push(Action::Call(CallId(FIRST_CALL + self.calls), contact, encode_call(call)));
    }

    pub fn call_back(&mut self, now: Moment, caller: Contact, version: u64, out: &mut Vec<Action>) {
        if now >= self.next_call_back {
            self.next_call_back = now + CALL_BACK_GAP;
            self.call(caller, &Call::Enrol(version), out);
        }
    }

    /// When the next round is due. The first waits, since peers take a moment to connect.
    pub fn due(&mut self, now: Moment) -> Moment {
        *self.next_round.get_or_insert(now + ROUND)
    }

    /// Sends `have` to the next few of `missing`, which is in order of number.
    pub fn round(&mut self, now: Moment, missing: &[(NodeId, Contact)], have: &Call, out: &mut Vec<Action>) {
        self.next_round = Some(now + ROUND);
        let (called, waiting) =
            missing.split_at(missing.partition_point(|(node, _)| node.0 <= self.last_called));
        for &(node, contact) in waiting.iter().chain(called).take(CALLS_PER_ROUND) {
            self.last_called = node.0;
            self.call(contact, have, out);
        }
    }
}
