//! One-off requests to directory nodes, from nodes and from the operator.

use std::collections::BTreeMap;
use std::{io, time::Duration};

use bytes::Bytes;
use swarmpost_base::{NodeId, PublicKey};
use swarmpost_map::Contact;
use swarmpost_service::{CallId, Event};

use crate::World;

const ANSWER_WAIT: Duration = Duration::from_secs(5);

type OnAnswer = Box<dyn FnOnce(&mut World, io::Result<Bytes>)>;

#[derive(Default)]
pub(crate) struct Calls {
    open: BTreeMap<CallId, (NodeId, OnAnswer)>,
    last: u64,
}

impl World {
    pub(crate) fn node_calls(&mut self, id: NodeId, call: CallId, to: Contact, request: Bytes) {
        let (to, starts) = (self.machine_for(id, self.node_at(to)), self.node(id).starts);
        let request = self.can_reach(id, to).then_some(request);
        self.call(self.node(id).key.public(), to, request, move |world, answer| {
            if world.node(id).starts == starts {
                world.deliver(id, Event::Answered(call, answer), None);
            }
        });
    }

    /// Calls `to`. Without a `request` nothing gets through, and the call times out.
    pub(crate) fn call(
        &mut self,
        caller: PublicKey,
        to: NodeId,
        request: Option<Bytes>,
        on_answer: impl FnOnce(&mut Self, io::Result<Bytes>) + 'static,
    ) {
        self.calls.last += 1;
        let call = CallId(self.calls.last);
        self.calls.open.insert(call, (to, Box::new(on_answer)));
        self.after(ANSWER_WAIT, move |world| world.end_call(call, Err(io::ErrorKind::TimedOut.into())));
        let Some(request) = request.filter(|_| self.node(to).powered) else { return };
        let delay = 3 * self.draw(self.layout.node_delay.clone());
        self.after(delay, move |world| match world.is_running(to) {
            true => world.deliver(to, Event::Called { call, caller, request }, None),
            false => world.end_call(call, Err(io::ErrorKind::ConnectionRefused.into())),
        });
    }

    pub(crate) fn answer_call(&mut self, call: CallId, answer: Bytes) {
        let delay = self.draw(self.layout.node_delay.clone());
        self.after(delay, move |world| world.end_call(call, Ok(answer)));
    }

    /// Resets the calls that a process was answering when it ended.
    pub(crate) fn reset_calls(&mut self, id: NodeId) {
        let calls: Vec<_> =
            self.calls.open.iter().filter(|(_, (to, _))| *to == id).map(|(call, _)| *call).collect();
        for call in calls {
            let delay = self.layout.node_delay.end;
            self.after(delay, move |world| world.end_call(call, Err(io::ErrorKind::ConnectionReset.into())));
        }
    }

    fn end_call(&mut self, call: CallId, answer: io::Result<Bytes>) {
        if let Some((_, on_answer)) = self.calls.open.remove(&call) {
            on_answer(self, answer);
        }
    }
}
