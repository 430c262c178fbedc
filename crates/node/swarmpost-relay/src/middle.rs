//! The middle hop: peels a layer, passes the rest to a storage node, and wraps what comes back. It buffers nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, padding::padded_len};
use swarmpost_map::{Duty, NodeRole, NodeState};
use swarmpost_onion::{MiddleCircuit, MiddleFailure, PeelError};
use swarmpost_service::Context;
use swarmpost_wire::peer::{Back, CircuitId, Forward};

use crate::circuits::{Leg, back, forward, legs_with};
use crate::{peers::Peers, reach, role_of};

/// Past this, the guard with the most loses its oldest. That is a subscription, whose reader comes back.
const CIRCUITS_MAX: usize = 200_000;
/// A member with this many onions unanswered for this long is behind. It has not even sent receipts, so the middle pushes back.
const OVERDUE_MAX: usize = 32;
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Middle {
    by_guard: BTreeMap<Leg, Leg>,
    by_member: BTreeMap<Leg, Circuit>,
    counts_by_guard: BTreeMap<NodeId, usize>,
    /// When each circuit that has had no reply was opened. A member's are in that order.
    unanswered: BTreeMap<Leg, Moment>,
    pub circuits_max: usize,
    circuit_base: u64,
    opened_total: u64,
    failed_total: u64,
    unreadable_total: u64,
    replayed_total: u64,
    /// Circuits that gave way to newer ones.
    pub crowded_total: u64,
}

struct Circuit {
    guard: Leg,
    layer: Box<MiddleCircuit>,
    /// Whether the guard may still be waiting for another route.
    is_hedge: bool,
}

impl Middle {
    pub fn new(circuit_base: u64) -> Self {
        Self { circuit_base, circuits_max: CIRCUITS_MAX, ..Self::default() }
    }

    pub fn on_forward(&mut self, cx: &mut Context<'_>, peers: &mut Peers, guard: Leg, frame: Forward) {
        match frame {
            Forward::Open { header, payload, is_hedge } => {
                self.open(cx, peers, guard, &header, payload, is_hedge)
            }
            Forward::Credit(_) => {
                if let Some(&member) = self.by_guard.get(&guard) {
                    forward(cx, member, frame);
                }
            }
            Forward::Close => self.close(cx, guard),
            Forward::OpenSend { .. } => back(cx, guard, Back::Reset),
        }
    }

    pub fn on_back(&mut self, cx: &mut Context<'_>, peers: &Peers, member: Leg, frame: Back) {
        if frame == Back::Branch {
            return self.branch(cx, member);
        }
        if self.is_refusal_of_all(cx, peers, member, &frame)
            && let Some(circuit) = self.remove(member)
        {
            return self.report_swarm(cx, circuit.guard, *circuit.layer);
        }
        let Some(circuit) = self.by_member.get_mut(&member) else { return };
        let (sealed, last) = match frame {
            Back::Reply { sealed, last } => (circuit.layer.wrap(&sealed), last),
            // A send guard knows the sender, and sees one frame whatever the swarm.
            Back::Queued if is_send_guard(cx, circuit.guard) => return,
            Back::Queued => match circuit.layer.receipt(cx.random) {
                Some(receipt) => (receipt, false),
                None => return,
            },
            Back::Busy if circuit.is_hedge => return drop(self.remove(member)),
            Back::Busy => return self.fail(cx, member, MiddleFailure::MemberBusy),
            Back::Reset | Back::Branch => return self.fail(cx, member, MiddleFailure::Reset),
        };
        back(cx, circuit.guard, Back::Reply { sealed, last });
        circuit.is_hedge = false;
        self.unanswered.remove(&member);
        if last {
            self.remove(member);
        }
    }

    pub fn on_peer_lost(&mut self, cx: &mut Context<'_>, node: NodeId, still_connected: bool) {
        for member in legs_with(&self.by_member, node).collect::<Vec<_>>() {
            self.fail(cx, member, MiddleFailure::Lost);
            if still_connected {
                forward(cx, member, Forward::Close);
            }
        }
        for guard in legs_with(&self.by_guard, node).collect::<Vec<_>>() {
            self.close(cx, guard);
            if still_connected {
                back(cx, guard, Back::Reset);
            }
        }
    }

    pub fn uses(&self, node: NodeId) -> bool {
        legs_with(&self.by_member, node).chain(legs_with(&self.by_guard, node)).next().is_some()
    }

    pub fn metrics(&self) -> [(&'static str, u64); 5] {
        [
            ("middle_circuits", self.by_member.len() as u64),
            ("middle_circuits_opened_total", self.opened_total),
            ("middle_circuits_failed_total", self.failed_total),
            ("middle_onions_unreadable_total", self.unreadable_total),
            ("middle_onions_replayed_total", self.replayed_total),
        ]
    }

    fn open(
        &mut self,
        cx: &mut Context<'_>,
        peers: &mut Peers,
        guard: Leg,
        header: &[u8],
        payload: Bytes,
        is_hedge: bool,
    ) {
        self.close(cx, guard);
        let peeled = match cx.keyring.peel_middle(header, payload, cx.random) {
            Ok(peeled) => peeled,
            Err(error) => {
                match error {
                    PeelError::Unreadable => self.unreadable_total += 1,
                    PeelError::Replayed => self.replayed_total += 1,
                }
                return back(cx, guard, Back::Reset);
            }
        };
        if !may_serve(cx, peeled.member) || !peers.usable(peeled.member) {
            if is_send_guard(cx, guard) || !is_swarm_out(cx, peers, peeled.member) {
                return self.report(cx, guard, peeled.circuit, MiddleFailure::Unreachable);
            }
            return self.report_swarm(cx, guard, peeled.circuit);
        }
        if self.is_behind(peeled.member, cx.now.moment) {
            // The guard would take this for the answer, and close the route that is being served.
            if !is_hedge {
                self.report(cx, guard, peeled.circuit, MiddleFailure::Busy);
            }
            return;
        }
        if self.by_member.len() >= self.circuits_max {
            self.make_room(cx);
        }
        *self.counts_by_guard.entry(guard.0).or_default() += 1;
        self.opened_total += 1;
        let member = (peeled.member, CircuitId(self.circuit_base + self.opened_total));
        self.by_guard.insert(guard, member);
        self.by_member.insert(member, Circuit { guard, layer: Box::new(peeled.circuit), is_hedge });
        self.unanswered.insert(member, cx.now.moment);
        peers.watch(guard.0, cx.now.moment);
        peers.expect(member.0, cx.now.moment);
        let (header, payload) = (peeled.header, peeled.payload);
        let open = match is_send_guard(cx, guard) {
            true => Forward::OpenSend { header, payload },
            false => Forward::Open { header, payload, is_hedge: false },
        };
        forward(cx, member, open);
    }

    fn branch(&mut self, cx: &mut Context<'_>, member: Leg) {
        if cx.network.roster.duty(cx.me) != Some(Duty::Middle) {
            return;
        }
        let trunk = (member.0, member.1.trunk());
        let branch = self.by_member.get_mut(&trunk).filter(|_| trunk != member).and_then(|circuit| {
            circuit.is_hedge = false;
            Some(((circuit.guard.0, circuit.guard.1.branch()), circuit.layer.branch()?))
        });
        let Some((guard, layer)) = branch.filter(|(guard, _)| !self.by_guard.contains_key(guard)) else {
            return forward(cx, member, Forward::Close);
        };
        *self.counts_by_guard.entry(guard.0).or_default() += 1;
        self.by_guard.insert(guard, member);
        self.by_member.insert(member, Circuit { guard, layer: Box::new(layer), is_hedge: false });
        back(cx, guard, Back::Branch);
        if self.by_member.len() > self.circuits_max {
            self.make_room(cx);
        }
    }

    fn make_room(&mut self, cx: &mut Context<'_>) {
        let Some((&guard, _)) = self.counts_by_guard.iter().max_by_key(|(_, count)| **count) else { return };
        let Some(oldest) = legs_with(&self.by_guard, guard).next() else { return };
        let member = self.by_guard[&oldest];
        self.crowded_total += 1;
        self.fail(cx, member, MiddleFailure::Reset);
        forward(cx, member, Forward::Close);
    }

    fn is_behind(&self, member: NodeId, now: Moment) -> bool {
        let overdue =
            legs_with(&self.unanswered, member).take_while(|leg| now - self.unanswered[leg] >= OVERDUE_AFTER);
        overdue.take(OVERDUE_MAX).count() == OVERDUE_MAX
    }

    fn close(&mut self, cx: &mut Context<'_>, guard: Leg) {
        if let Some(&member) = self.by_guard.get(&guard) {
            self.remove(member);
            forward(cx, member, Forward::Close);
        }
    }

    fn fail(&mut self, cx: &mut Context<'_>, member: Leg, failure: MiddleFailure) {
        if let Some(circuit) = self.remove(member) {
            self.report(cx, circuit.guard, *circuit.layer, failure);
        }
    }

    fn report(&mut self, cx: &mut Context<'_>, guard: Leg, layer: MiddleCircuit, failure: MiddleFailure) {
        self.failed_total += 1;
        back(cx, guard, Back::Reply { sealed: layer.fail(failure, cx.network.map.version), last: true });
    }

    fn report_swarm(&mut self, cx: &mut Context<'_>, guard: Leg, layer: MiddleCircuit) {
        self.failed_total += 1;
        let sealed = layer.fail_for_swarm(cx.network.map.version);
        back(cx, guard, Back::Reply { sealed, last: true });
    }

    /// Whether `frame` turns a read down as every other member would. A member with no quorum still serves the mail that it
    /// has, but a whole answer in one frame of the least size holds none.
    fn is_refusal_of_all(&self, cx: &Context<'_>, peers: &Peers, member: Leg, frame: &Back) -> bool {
        matches!(frame, Back::Reply { sealed, last: true } if sealed.len() < padded_len(0))
            && peers.is_isolated(member.0)
            && self.unanswered.contains_key(&member)
            && !is_send_guard(cx, self.by_member[&member].guard)
            && is_swarm_out(cx, peers, member.0)
    }

    fn remove(&mut self, member: Leg) -> Option<Circuit> {
        let circuit = self.by_member.remove(&member)?;
        self.by_guard.remove(&circuit.guard);
        self.counts_by_guard.entry(circuit.guard.0).and_modify(|count| *count -= 1);
        self.unanswered.remove(&member);
        Some(circuit)
    }
}

/// A follower that is told so need not try the other members one by one.
fn is_swarm_out(cx: &Context<'_>, peers: &Peers, member: NodeId) -> bool {
    let swarm = cx.network.map.swarms.values().find(|members| members.contains(&member));
    swarm.is_some_and(|members| reach::is_out(peers, members))
}

fn is_send_guard(cx: &Context<'_>, (guard, _): Leg) -> bool {
    cx.network.roster.duty(guard) == Some(Duty::Send)
}

/// Members that were declared lost may be serving a history that has been given up since. They count again once the directory has heard from them.
fn may_serve(cx: &Context<'_>, node: NodeId) -> bool {
    let roster = &cx.network.roster;
    role_of(cx, node) == Some(NodeRole::Storage)
        && !(roster.nodes[&node].state == NodeState::Lost && roster.names_a_loss())
}
