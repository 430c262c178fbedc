//! What a directory node does while it leads: one change at a time is drafted, committed, signed and sent out.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, PublicKey, ShardId};
use swarmpost_map::{Endorsement, Handover, Network};
use swarmpost_service::{Action, CallId, Context};
use swarmpost_wire::report::{Control, NodeReport, Order, encode_call};

use crate::admin::{Answer, NOT_THE_OPERATOR, Outlook, Request, Response, Status};
use crate::fleet::Fleet;
use crate::roll_call::RollCall;
use crate::state::{GENESIS_VERSION, State};
use crate::steward::{self, Steward};
use crate::survey;
use crate::updates::Updates;

/// Every node hashes the whole map for each version, so the gap between versions grows with the fleet.
const GAP_PER_NODE: Duration = Duration::from_micros(500);
const GAP_MIN: Duration = Duration::from_millis(25);
const GAP_MAX: Duration = Duration::from_secs(2);
/// The gap when nothing has been heard. Silence is news too.
const GAP_IDLE: Duration = Duration::from_millis(500);
const REQUESTS_MAX: usize = 256;
/// After this the operator is told to ask again.
const REQUEST_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct Office {
    pub term: u64,
    fleet: Fleet,
    steward: Steward,
    last_round: Moment,
    has_news: bool,
    requests: Vec<Waiting>,
    roll_calls: Vec<RollCall>,
    /// By directory node: a version and its signature.
    map_endorsements: BTreeMap<NodeId, (u64, Endorsement)>,
    handover_endorsements: BTreeMap<NodeId, Endorsement>,
}

struct Waiting {
    call: CallId,
    caller: PublicKey,
    request: Request,
    deadline: Moment,
    /// Once it is drafted: the answer, and the version that must be signed first.
    granted: Option<(u64, Response)>,
}

pub(crate) fn answer(cx: &mut Context<'_>, call: CallId, answer: &Answer) {
    cx.out.push(Action::Answer(call, encode_call(answer)));
}

impl Office {
    pub fn take(cx: &mut Context<'_>, term: u64, state: &State) -> Self {
        tracing::info!(term, "leading the directory");
        for &node in state.network.roster.nodes.keys() {
            cx.send(node, Control::Leading.frame());
        }
        Self {
            term,
            fleet: Fleet::new(cx.now.moment, &state.network.roster, state.ledger.shard_count),
            steward: Steward::default(),
            last_round: Moment::default(),
            has_news: true,
            requests: Vec::new(),
            roll_calls: Vec::new(),
            map_endorsements: BTreeMap::new(),
            handover_endorsements: BTreeMap::new(),
        }
    }

    pub fn resign(self, cx: &mut Context<'_>) {
        let changes = self.requests.iter().map(|waiting| waiting.call);
        for call in changes.chain(self.roll_calls.iter().map(|roll_call| roll_call.call)) {
            answer(cx, call, &Answer::Elsewhere(None));
        }
    }

    pub fn hear(
        &mut self,
        cx: &mut Context<'_>,
        node: NodeId,
        report: NodeReport,
        state: &State,
        updates: &mut Updates,
    ) {
        self.roll_calls.iter_mut().for_each(|roll_call| roll_call.tick_off(node));
        let sighting = self.fleet.hear(cx.now, node, report);
        updates.push(cx, node, &mut sighting.version_sent);
        // The committed roster, not the signed one: no order to found may follow the entry that ends the founding.
        cx.send(
            node,
            Control::Noted(steward::founding_orders(&state.network.roster, &self.fleet, node)).frame(),
        );
        self.has_news = true;
    }

    pub fn holds_version(&mut self, node: NodeId, version: u64) {
        self.fleet.holds_version(node, version);
    }

    pub fn disconnect(&mut self, node: NodeId) {
        self.roll_calls.iter_mut().for_each(|roll_call| roll_call.tick_off(node));
        self.fleet.disconnect(node);
    }

    pub fn send_out(&mut self, cx: &mut Context<'_>, updates: &mut Updates) {
        self.fleet
            .connected()
            .for_each(|(node, sighting)| updates.push(cx, node, &mut sighting.version_sent));
        self.has_news = true;
    }

    /// Takes one directory node's signatures. Returns the committed version, signed, if that makes a majority.
    pub fn collect(
        &mut self,
        from: NodeId,
        map: Option<(u64, Endorsement)>,
        handover: Option<Endorsement>,
        state: &State,
    ) -> Option<Network> {
        self.handover_endorsements.extend(handover.map(|endorsement| (from, endorsement)));
        self.map_endorsements.extend(map.map(|signed| (from, signed)));
        self.has_news = true;
        let current = self.map_endorsements.values().filter(|(version, _)| *version == state.network.version);
        let endorsements: Vec<_> = current.map(|(_, endorsement)| *endorsement).collect();
        let majority = state.network.signers().majority();
        (endorsements.len() >= majority).then(|| state.network.signed(endorsements))?
    }

    pub fn request(
        &mut self,
        cx: &mut Context<'_>,
        call: CallId,
        caller: PublicKey,
        request: Request,
        state: &State,
    ) {
        self.fleet.advance(cx.now.moment, &state.network);
        match request {
            Request::Status => {
                let status = Box::new(self.status(cx, state));
                answer(cx, call, &Answer::Good(Response::Status(status)));
            }
            _ if self.requests.len() + self.roll_calls.len() >= REQUESTS_MAX => {
                answer(cx, call, &Answer::Elsewhere(None));
            }
            Request::RollCall | Request::AcceptLoss(_) => {
                self.roll_calls.push(RollCall::start(cx, call, request, &self.fleet));
            }
            request => {
                let deadline = cx.now.moment + REQUEST_WAIT;
                self.requests.push(Waiting { call, caller, request, deadline, granted: None });
                self.has_news = true;
            }
        }
    }

    fn status(&self, cx: &Context<'_>, state: &State) -> Status {
        let planning = self.steward.is_waiting_to_plan() || !self.requests.is_empty();
        let mut status = survey::status(cx.me, &state.network, &state.ledger, &self.fleet, planning);
        status.version = cx.network.version;
        status.settled &= cx.network.version == state.network.version;
        status
    }

    /// Answers the roll calls that are over, and returns when the next one must end.
    pub fn end_roll_calls(&mut self, cx: &mut Context<'_>, state: &State) -> Option<Moment> {
        let over: Vec<_> =
            self.roll_calls.extract_if(.., |roll_call| roll_call.is_over(cx.now.moment)).collect();
        for roll_call in over {
            roll_call.absentees().for_each(|node| self.fleet.disconnect(node));
            self.fleet.advance(cx.now.moment, &state.network);
            let status = self.status(cx, state);
            let reply = match &roll_call.request {
                Request::AcceptLoss(shards) => self.accept_loss(cx, shards, &status, state),
                _ => Answer::Good(Response::Status(Box::new(status))),
            };
            answer(cx, roll_call.call, &reply);
        }
        self.roll_calls.first().map(|roll_call| roll_call.deadline)
    }

    /// The order goes out once and is not stored, so it can never apply to some later outage.
    fn accept_loss(
        &self,
        cx: &mut Context<'_>,
        shards: &[ShardId],
        status: &Status,
        state: &State,
    ) -> Answer {
        if status.listening {
            return Answer::Elsewhere(None);
        }
        let mut orders = BTreeMap::<NodeId, Vec<Order>>::new();
        for &shard in shards {
            if status.shards.get(shard.0 as usize).is_none_or(|shard| shard.outlook != Outlook::Stranded) {
                return Answer::Refused(format!("{shard} is not stranded, so there is no loss to accept"));
            }
            for member in state.network.roster.shards[shard.0 as usize].members() {
                orders.entry(member).or_default().push(Order::AcceptLoss { shard });
            }
        }
        for (node, orders) in orders.into_iter().filter(|(node, _)| self.fleet.is_up(*node)) {
            tracing::warn!(%node, shards = orders.len(), "the operator has accepted that mail may be lost");
            cx.send(node, Control::Noted(orders).frame());
        }
        Answer::Good(Response::Done)
    }

    /// Answers the requests whose change is signed, and those that have waited too long.
    pub fn answer_requests(&mut self, cx: &mut Context<'_>) {
        self.requests.retain_mut(|waiting| {
            let reply = match waiting.granted.take_if(|(version, _)| *version <= cx.network.version) {
                Some((_, response)) => Answer::Good(response),
                None if cx.now.moment >= waiting.deadline => Answer::Elsewhere(None),
                None => return true,
            };
            answer(cx, waiting.call, &reply);
            false
        });
    }

    pub fn next_round(&self, state: &State) -> Moment {
        let gap = (GAP_PER_NODE * state.network.roster.nodes.len() as u32).clamp(GAP_MIN, GAP_MAX);
        self.last_round + if self.has_news { gap } else { gap.max(GAP_IDLE) }
    }

    /// Drafts the next version, and returns its entry if anything changed. Everything before must be applied and signed.
    pub fn draft(&mut self, cx: &mut Context<'_>, state: &State, voters: &[NodeId]) -> Option<Bytes> {
        (self.last_round, self.has_news) = (cx.now.moment, false);
        self.fleet.advance(cx.now.moment, &state.network);
        if cx.network.version > GENESIS_VERSION
            && !self.fleet.has_nothing_newer(cx.network.version, &cx.network.roster)
        {
            return None;
        }
        let mut draft = state.draft();
        let mut responses = Vec::new();
        let listened = self.fleet.has_listened(&draft.roster);
        self.requests.retain(|waiting| {
            // A leader that has heard from nobody yet cannot tell a lost node from a live one.
            if waiting.granted.is_some() || !listened && matches!(waiting.request, Request::DeclareLost(_)) {
                return true;
            }
            let granted = match draft.operator {
                // The key was replaced while this request waited.
                Some(operator) if operator != waiting.caller => Err(NOT_THE_OPERATOR.to_owned()),
                _ => draft.grant(&waiting.request, &self.fleet),
            };
            match granted {
                Ok(response) => responses.push((waiting.call, response)),
                Err(reason) => {
                    answer(cx, waiting.call, &Answer::Refused(reason));
                    return false;
                }
            }
            true
        });
        draft.handover = self.handover(state);
        self.steward.tend(&mut draft, &self.fleet, state.network.signers(), voters);
        let entry = state.entry_for(draft);
        let version = state.network.version + u64::from(entry.is_some());
        for (call, response) in responses {
            if let Some(waiting) = self.requests.iter_mut().find(|waiting| waiting.call == call) {
                waiting.granted = Some((version, response));
            }
        }
        entry
    }

    /// The entry from [`Office::draft`] was not appended, so its requests must be drafted again.
    pub fn withdraw(&mut self, state: &State) {
        for waiting in &mut self.requests {
            waiting.granted.take_if(|(version, _)| *version > state.network.version);
        }
    }

    fn handover(&mut self, state: &State) -> Option<Handover> {
        let mut endorsements: Vec<_> = self.handover_endorsements.values().copied().collect();
        endorsements.sort_by_key(|endorsement| endorsement.signer);
        endorsements.dedup_by_key(|endorsement| endorsement.signer);
        let next = state.ledger.next_signers.clone();
        let handover = next.map(|next| Handover { next, endorsements });
        let handover = handover.filter(|handover| state.network.signers().hands_over_by(handover));
        if handover.is_some() || state.ledger.next_signers.is_none() {
            self.handover_endorsements.clear();
        }
        handover
    }
}
