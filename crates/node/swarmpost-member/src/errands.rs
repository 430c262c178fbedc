//! Every request but a read, at the member that the worker reached: getting each to the leader, and its outcome back.
//!
//! Sending again is harmless, so a request that is caught by a change of leader goes on to the next one. All that must be
//! remembered is that it may have been stored, after which it is never called refused.

use std::{collections::BTreeMap, mem, time::Duration};

use swarmpost_base::{MailboxId, Moment, NodeId, ShardId, codec};
use swarmpost_onion::UncheckedRequest;
use swarmpost_replica::{Lead, next_tick};
use swarmpost_service::Context;
use swarmpost_wire::mail::{NotSaved, Op, Refusal, Reply};

use crate::circuit::Circuit;
use crate::leader::refused;
use crate::metrics::Totals;
use crate::peer::{Message, Outcome, Ticket};
use crate::placement;
use crate::refusals::Refusals;
use crate::shards::Shards;

// A mailbox may have only as much of these as is left free, so a flood to one leaves room for the rest.
const ERRANDS_MAX: usize = 8192;
const ERRAND_BYTES_MAX: usize = 32 << 20;
const RETRY_AFTER_MS: u32 = 250;
/// How long a request waits for there to be a leader.
const LEADER_WAIT_MAX: Duration = Duration::from_secs(2);
/// How long it waits for a leader's answer.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(4);
/// How long a leader that has lost its quorum keeps a request that is in its log, since a member may only be restarting.
/// It is less than the silence after which a leader that is cut off knows it, so it delays no failover.
const QUORUM_WAIT_MAX: Duration = Duration::from_secs(1);
/// How long after a stall of its own a member says that it is busy, where it would say that there is no quorum.
const WAKING_TIME_MAX: Duration = Duration::from_secs(5);
/// How long a member that has no copy waits on one node before it tries another.
const STRANGER_WAIT_MAX: Duration = Duration::from_secs(1);
/// How soon a request that no node has is looked at again, if no news of a leader comes first. The rest wait for a tick.
const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
/// Hints that one request follows at once. More than these are going round in a circle.
const PROMPT_HINTS_MAX: u32 = 2;

pub struct Errands {
    open: BTreeMap<Ticket, Errand>,
    loads: Loads,
    pub refusals: Refusals,
    last_ticket: u64,
    next_review: Moment,
    /// Who last carried a request out in each shard: the best first guess once this member has no copy.
    last_leaders: BTreeMap<ShardId, NodeId>,
    /// See [`Errands::note_stall`].
    unsure_until: Moment,
}

/// What the open errands hold.
#[derive(Default)]
struct Loads {
    total: Load,
    by_mailbox: BTreeMap<MailboxId, Load>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    count: usize,
    bytes: usize,
}

impl Loads {
    fn has_room_for(&self, errand: &Errand) -> bool {
        let own = self.by_mailbox.get(&errand.unchecked.request.mailbox).copied().unwrap_or_default();
        self.total.count + own.count < ERRANDS_MAX
            && self.total.bytes + own.bytes + errand.bytes() <= ERRAND_BYTES_MAX
    }

    fn add(&mut self, errand: &Errand) {
        let (own, bytes) =
            (self.by_mailbox.entry(errand.unchecked.request.mailbox).or_default(), errand.bytes());
        for load in [own, &mut self.total] {
            (load.count, load.bytes) = (load.count + 1, load.bytes + bytes);
        }
    }

    fn remove(&mut self, errand: &Errand) {
        let (mailbox, bytes) = (errand.unchecked.request.mailbox, errand.bytes());
        let own = self.by_mailbox.get_mut(&mailbox).expect("it was added");
        for load in [&mut *own, &mut self.total] {
            (load.count, load.bytes) = (load.count - 1, load.bytes - bytes);
        }
        if own.count == 0 {
            self.by_mailbox.remove(&mailbox);
        }
    }
}

struct Errand {
    circuit: Circuit,
    shard: ShardId,
    unchecked: UncheckedRequest,
    arrived: Moment,
    /// The node that has it, and since when.
    with: Option<(NodeId, Moment)>,
    /// Whether some leader had it and gave no outcome.
    maybe_stored: bool,
    /// For a member without a copy: whom it was told to ask, and how many it has picked from the map.
    hint: Option<NodeId>,
    guesses: usize,
    hints_heard: u32,
    unsure_until: Moment,
}

impl Errands {
    /// `first_ticket` is random, so that an outcome meant for an earlier process matches nothing.
    pub fn new(first_ticket: u64) -> Self {
        Self {
            open: BTreeMap::new(),
            loads: Loads::default(),
            refusals: Refusals::default(),
            last_ticket: first_ticket,
            next_review: Moment(0),
            last_leaders: BTreeMap::new(),
            unsure_until: Moment(0),
        }
    }

    /// This node has stood still, so the others' silence shows nothing until they have had time to elect a leader.
    pub fn note_stall(&mut self, now: Moment) {
        self.unsure_until = now + WAKING_TIME_MAX;
        self.open.values_mut().for_each(|errand| errand.unsure_until = self.unsure_until);
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.refusals.len()
    }

    pub fn start(
        &mut self,
        cx: &mut Context<'_>,
        shards: &mut Shards,
        totals: &mut Totals,
        circuit: Circuit,
        (shard, unchecked): (ShardId, UncheckedRequest),
    ) {
        let arrived = cx.now.moment;
        let mut errand = Errand {
            circuit,
            shard,
            unchecked,
            arrived,
            with: None,
            maybe_stored: false,
            hint: self.last_leaders.get(&shard).copied(),
            guesses: 0,
            hints_heard: 0,
            unsure_until: self.unsure_until,
        };
        if !self.loads.has_room_for(&errand) {
            return errand.give_up(
                cx,
                totals,
                &mut self.refusals,
                Refusal::Busy { retry_after_ms: RETRY_AFTER_MS },
            );
        }
        self.last_ticket += 1;
        let ticket = Ticket(self.last_ticket);
        if let Err(refusal) = errand.dispatch(cx, shards, totals, ticket) {
            return errand.give_up(cx, totals, &mut self.refusals, refusal);
        }
        if self.open.is_empty() {
            self.next_review = next_tick(arrived);
        }
        self.next_review = self.next_review.min(errand.review_at(arrived));
        self.loads.add(&errand);
        self.open.insert(ticket, errand);
    }

    pub fn hear(
        &mut self,
        cx: &mut Context<'_>,
        totals: &mut Totals,
        from: NodeId,
        ticket: Ticket,
        outcome: Outcome,
    ) {
        let Some(errand) = self.open.get_mut(&ticket).filter(|errand| errand.is_with(from)) else { return };
        errand.with = None;
        if !matches!(outcome, Outcome::Done(..)) {
            self.next_review = self.next_review.min(errand.review_at(cx.now.moment));
        }
        match outcome {
            Outcome::NotLeader(hint) => {
                errand.hint = hint;
                // A node that names itself is about to know, and asking again at once would not hurry it.
                if hint != Some(from) {
                    errand.hints_heard += 1;
                    if errand.hints_heard <= PROMPT_HINTS_MAX {
                        self.next_review = cx.now.moment;
                    }
                }
            }
            Outcome::Deposed => errand.maybe_stored = true,
            Outcome::Done(reply, extras) => {
                errand.circuit.extras = extras;
                if reply == refused(&errand.unchecked.request.op, Refusal::NoQuorum) {
                    self.last_leaders.remove(&errand.shard);
                } else {
                    self.last_leaders.insert(errand.shard, from);
                }
                if let Some(errand) = self.remove(ticket) {
                    errand.finish(cx, totals, &mut self.refusals, reply);
                }
            }
        }
    }

    /// Takes back what that node had, and drops what came through it.
    pub fn peer_down(&mut self, peer: NodeId) {
        self.open.retain(|_, errand| {
            if errand.is_with(peer) {
                errand.take_back();
                self.next_review = Moment(0);
            }
            let orphaned = errand.circuit.key.0 == peer;
            if orphaned {
                self.loads.remove(errand);
            }
            !orphaned
        });
    }

    /// Passes on the requests whose leader has changed, oldest first, and ends those that have waited too long.
    pub fn review(&mut self, cx: &mut Context<'_>, shards: &mut Shards, totals: &mut Totals) {
        self.refusals.flush(cx);
        let is_due = mem::take(&mut shards.leader_found) || cx.now.moment >= self.next_review;
        if self.open.is_empty() || !is_due {
            return;
        }
        self.next_review = next_tick(cx.now.moment);
        let mut failed = Vec::new();
        for (&ticket, errand) in &mut self.open {
            match errand.review(cx, shards, totals, ticket) {
                Ok(()) => self.next_review = self.next_review.min(errand.review_at(cx.now.moment)),
                Err(refusal) => failed.push((ticket, refusal)),
            }
        }
        for (ticket, refusal) in failed {
            if let Some(errand) = self.remove(ticket) {
                errand.give_up(cx, totals, &mut self.refusals, refusal);
            }
        }
    }

    /// Ends every request now.
    pub fn abandon(&mut self, cx: &mut Context<'_>, totals: &mut Totals) {
        self.loads = Loads::default();
        while let Some((_, errand)) = self.open.pop_first() {
            let refusal = placement::elsewhere(cx, errand.shard);
            errand.give_up(cx, totals, &mut self.refusals, refusal);
        }
    }

    pub fn wake_at(&self) -> Option<Moment> {
        (!self.open.is_empty()).then_some(self.next_review).into_iter().chain(self.refusals.wake_at()).min()
    }

    fn remove(&mut self, ticket: Ticket) -> Option<Errand> {
        self.open.remove(&ticket).inspect(|errand| self.loads.remove(errand))
    }
}

impl Errand {
    fn bytes(&self) -> usize {
        match &self.unchecked.request.op {
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put) => codec::encoded_len(put),
            Op::Send(items) | Op::PostIn { items, .. } => items.iter().map(|item| item.body.len()).sum(),
            Op::Lock(offer) => codec::encoded_len(offer),
            Op::Find(heads) => size_of_val(&heads[..]),
            Op::Probe(items) => size_of_val(&items[..]),
            _ => 0,
        }
    }

    /// One that has been with a node for long is about to time out, which a tick would put off.
    fn review_at(&self, now: Moment) -> Moment {
        let is_routine = self.with.is_some() && next_tick(now) - self.arrived < QUORUM_WAIT_MAX;
        if is_routine { next_tick(now) } else { now + REVIEW_INTERVAL }
    }

    fn is_with(&self, node: NodeId) -> bool {
        self.with.is_some_and(|(with, _)| with == node)
    }

    fn take_back(&mut self) {
        self.maybe_stored |= self.with.take().is_some();
    }

    fn review(
        &mut self,
        cx: &mut Context<'_>,
        shards: &mut Shards,
        totals: &mut Totals,
        ticket: Ticket,
    ) -> Result<(), Refusal> {
        let waited = cx.now.moment - self.arrived;
        let lead = shards.replicas.lead(cx.now, self.shard);
        if let Some((node, since)) = self.with {
            let superseded = match lead {
                Lead::Here { .. } => node != cx.me,
                Lead::At(leader) => node != leader,
                Lead::Soon => false,
                Lead::NoQuorum => node != cx.me || waited >= QUORUM_WAIT_MAX,
                Lead::Absent => cx.now.moment - since > STRANGER_WAIT_MAX,
            };
            if !superseded && waited < ANSWER_WAIT_MAX {
                return Ok(());
            }
            self.take_back();
        }
        if waited < if self.maybe_stored { ANSWER_WAIT_MAX } else { LEADER_WAIT_MAX } {
            self.dispatch(cx, shards, totals, ticket)
        } else if lead == Lead::Absent {
            Err(placement::elsewhere(cx, self.shard))
        } else {
            Err(Refusal::NoQuorum)
        }
    }

    /// Hands the request to the leader, unless there is about to be a new one.
    fn dispatch(
        &mut self,
        cx: &mut Context<'_>,
        shards: &mut Shards,
        totals: &mut Totals,
        ticket: Ticket,
    ) -> Result<(), Refusal> {
        shards.replicas.await_leader(cx.now, self.shard);
        let node = match shards.replicas.lead(cx.now, self.shard) {
            Lead::Here { .. } => cx.me,
            Lead::At(leader) => leader,
            Lead::Soon => return Ok(()),
            Lead::NoQuorum => return Err(Refusal::NoQuorum),
            Lead::Absent => self.guess_leader(cx)?,
        };
        self.with = Some((node, cx.now.moment));
        if node == cx.me {
            shards.take(cx, self.shard, (node, ticket), &self.unchecked);
        } else {
            totals.forwarded += 1;
            Message::Forward(ticket, self.unchecked.clone()).send(cx, node);
        }
        Ok(())
    }

    /// Tries each node that the map names once, and whoever they point to.
    fn guess_leader(&mut self, cx: &Context<'_>) -> Result<NodeId, Refusal> {
        if let Some(hint) = self.hint.take().filter(|&hint| hint != cx.me) {
            return Ok(hint);
        }
        let others = placement::others(cx, self.shard);
        self.guesses += 1;
        others.get(self.guesses - 1).copied().ok_or(Refusal::Elsewhere(others))
    }

    fn give_up(
        mut self,
        cx: &mut Context<'_>,
        totals: &mut Totals,
        refusals: &mut Refusals,
        refusal: Refusal,
    ) {
        self.take_back();
        let reply = refused(&self.unchecked.request.op, refusal);
        self.finish(cx, totals, refusals, reply);
    }

    fn finish(self, cx: &mut Context<'_>, totals: &mut Totals, refusals: &mut Refusals, mut reply: Reply) {
        let op = &self.unchecked.request.op;
        if cx.now.moment < self.unsure_until && reply == refused(op, Refusal::NoQuorum) {
            reply = refused(op, Refusal::Busy { retry_after_ms: RETRY_AFTER_MS });
        }
        // "Refused" means certainly not stored.
        if let Reply::Sent { rest: Some(rest), .. } = &mut reply
            && self.maybe_stored
        {
            *rest = NotSaved::Unknown;
        }
        totals.count_reply(&reply);
        match op {
            Op::Probe(_) | Op::Find(_) => self.circuit.answer(cx, &reply),
            _ => refusals.answer(cx, self.circuit, reply),
        }
    }
}
