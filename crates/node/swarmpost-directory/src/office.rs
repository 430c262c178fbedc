//! What a directory node does while it leads: one change at a time is drafted, committed, signed and sent out.

mod doubts;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Extras, MailboxId, Moment, NodeId, PublicKey, ShardId};
use swarmpost_facts::Fact;
use swarmpost_map::{Epochs, Expiry, Founder, NodeRole, NodeState};
use swarmpost_service::{Action, CallId, Context};
use swarmpost_wire::report::{Control, Hindrances, NodeReport, Order, RoundTrips, Witnessed, encode_call};

use crate::admin::{self, Answer, FactsPage, NOT_THE_OPERATOR, Request, Response, Status};
use crate::comparison::Comparisons;
use crate::epochs::EpochNews;
use crate::expiry::ExpiryNews;
use crate::fleet::Fleet;
use crate::recall::{self, Recall};
use crate::requests::STILL_HEARD;
use crate::roll_call::RollCall;
use crate::signatures::{Offer, Signatures};
use crate::state::{GENESIS_VERSION, State};
use crate::status::some;
use crate::steward::Steward;
use crate::updates::Updates;
use crate::{decisions, founding, losses, reach, survey, warrant};

/// Every node hashes the whole map for each version, so the gap between versions grows with the fleet.
const GAP_PER_NODE: Duration = Duration::from_micros(500);
const GAP_MIN: Duration = Duration::from_millis(25);
const GAP_MAX: Duration = Duration::from_secs(2);
/// The gap when nothing has been heard. Silence is news too.
const GAP_IDLE: Duration = Duration::from_millis(500);
const REQUESTS_MAX: usize = 256;
/// After this the operator is told to ask again.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
/// A node that is overloaded says so with each report. This outlasts the gap between two.
const OVERLOAD_SHOWN_FOR: Duration = Duration::from_secs(7);

pub(crate) struct Office {
    pub term: u64,
    fleet: Fleet,
    steward: Steward,
    epochs: EpochNews,
    expiry: ExpiryNews,
    /// Those that storage nodes have found since the last round. They say so until the map has them.
    books: BTreeSet<MailboxId>,
    last_round: Moment,
    has_news: bool,
    /// The version that the last draft makes, which may not be committed yet.
    drafted_version: u64,
    took_office: Moment,
    requests: Vec<Waiting>,
    roll_calls: Vec<RollCall>,
    pub comparisons: Comparisons,
    signatures: Signatures,
    recall: Recall,
    /// From this version on, the directory is known not to be behind the fleet. Its nodes pass that to each other.
    pub sure_from: Option<u64>,
    /// The start of a history of maps that the directory has run ever since. Its nodes pass that to each other too.
    pub began: Option<u64>,
    /// Nodes that the operator has declared lost while the directory still waits for others.
    given_up: BTreeSet<NodeId>,
    /// The nodes that the signers were last asked about, and when.
    doubted: (BTreeSet<NodeId>, Moment),
    /// When nodes last said that they were overloaded.
    overloaded: BTreeMap<NodeId, Moment>,
}

/// One of the operator's calls.
pub(crate) struct Asked {
    pub call: CallId,
    pub caller: PublicKey,
    pub request: Request,
    pub warrant: Option<Fact>,
}

struct Waiting {
    asked: Asked,
    deadline: Moment,
    /// Once it is drafted: the answer, and the version that must be signed first.
    granted: Option<(u64, Response)>,
}

pub(crate) fn answer(cx: &mut Context<'_>, call: CallId, answer: &Answer) {
    cx.out.push(Action::Answer(call, encode_call(answer)));
}

fn needs_roll_call(request: &Request) -> bool {
    use Request::{AcceptLoss, DeclareLost, Retire, RollCall, Survey};
    matches!(request, RollCall | Survey | AcceptLoss(_) | DeclareLost(_) | Retire(_)) || shuts_out(request)
}

fn shuts_out(request: &Request) -> bool {
    let any_does = |facts: &[Fact]| facts.iter().filter_map(Fact::decision).any(|it| it.shuts_out());
    match request {
        Request::Decide(facts) => facts.is_empty() || any_does(facts),
        Request::Merge(facts) => any_does(facts),
        _ => false,
    }
}

/// Whether the request says what became of the whole network. A directory node that is off may know better.
fn speaks_for_all(request: &Request) -> bool {
    matches!(request, Request::NewHistory(..) | Request::Resume)
}

/// Tells every directory node which shards the operator has let go on, by a request that is now in force.
fn pass_on_word(cx: &mut Context<'_>, request: &Request) {
    let live = match request {
        Request::AcceptLoss(shards) => shards.iter().copied().collect(),
        _ if speaks_for_all(request) => (0..cx.network.map.shards.len() as u32).map(ShardId).collect(),
        _ => return,
    };
    let word =
        Control::Witnessed(Witnessed { version: cx.network.version, live, stored: BTreeSet::new() }).frame();
    cx.network.roster.with_role(NodeRole::Directory).for_each(|(node, _)| cx.send(node, word.clone()));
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
            epochs: EpochNews::default(),
            expiry: ExpiryNews::default(),
            books: BTreeSet::new(),
            last_round: Moment::default(),
            has_news: true,
            drafted_version: 0,
            took_office: cx.now.moment,
            requests: Vec::new(),
            roll_calls: Vec::new(),
            comparisons: Comparisons::default(),
            signatures: Signatures::default(),
            recall: Recall::default(),
            sure_from: None,
            began: None,
            given_up: BTreeSet::new(),
            doubted: Default::default(),
            overloaded: BTreeMap::new(),
        }
    }

    pub fn resign(self, cx: &mut Context<'_>) {
        let changes = self.requests.iter().map(|waiting| waiting.asked.call);
        let roll_calls = self.roll_calls.iter().map(|roll_call| roll_call.asked.call);
        for call in changes.chain(roll_calls).chain(self.comparisons.calls()) {
            answer(cx, call, &Answer::Elsewhere(None));
        }
    }

    pub fn hear(
        &mut self,
        cx: &mut Context<'_>,
        node: NodeId,
        (report, extras): (NodeReport, Extras),
        state: &State,
        updates: &mut Updates,
    ) {
        self.roll_calls.iter_mut().for_each(|roll_call| roll_call.tick_off(node));
        self.fleet.hindrances.note_report(cx.now.moment, node);
        let reported = report.wall;
        let sighting = self.fleet.hear(cx.now, node, report);
        sighting.extras = extras;
        updates.push(cx, node, &mut sighting.version_sent);
        // The committed roster, not the signed one: no order to found may follow the entry that ends the founding.
        let mut orders = founding::orders(&state.network.roster, &self.fleet, node);
        orders.extend(losses::orders(&cx.network.roster, &self.fleet, node));
        if state.ledger.directory.contains(&node) {
            orders.push(Order::Vouch(cx.network.version));
            self.began.into_iter().for_each(|start| cx.send(node, Control::Began(start).frame()));
        }
        orders.retain(|_| self.is_sure(cx, state));
        if let Some(fleet) = self.fleet.time_unless_near(cx.now, reported) {
            cx.send(node, Control::Time { reported, fleet }.frame());
        }
        cx.send(node, Control::Noted(orders).frame());
        self.has_news = true;
    }

    fn is_sure(&self, cx: &Context<'_>, state: &State) -> bool {
        self.sure_from.is_some_and(|version| version <= cx.network.version)
            && cx.network.version <= state.network.version
            && !state.is_taken_over()
    }

    /// Whether the fleet has shown no later map. Judged by an old one, a version that was signed may seem to lack a warrant.
    pub fn has_newest_map(&mut self, cx: &mut Context<'_>) -> bool {
        self.fleet.advance(cx.now.moment, cx.network);
        !self.recall.fleet_is_ahead(cx, &self.fleet) && self.fleet.has_listened(&cx.network.roster)
    }

    /// Who should lead in this node's place. The operator is sent to the leader's address, so that must answer.
    pub fn successor(&self, cx: &Context<'_>) -> Option<NodeId> {
        let undiallable = reach::undiallable(&cx.network.roster, &self.fleet);
        let mut others =
            cx.network.signing_nodes().filter(|node| self.fleet.is_up(*node) && !undiallable.contains(node));
        others.next().filter(|_| undiallable.contains(&cx.me))
    }

    pub fn shun(&mut self, nodes: Vec<NodeId>) {
        self.fleet.shunned = nodes;
    }

    pub fn hear_epochs(&mut self, from: NodeId, epochs: BTreeMap<ShardId, Epochs>, state: &State) {
        self.epochs.hear(from, epochs, state.ledger.shard_count);
        self.has_news = true;
    }

    pub fn hear_expired(&mut self, from: NodeId, expired: BTreeMap<ShardId, Expiry>, state: &State) {
        self.expiry.hear(from, expired, &state.network.roster, &self.fleet);
    }

    pub fn hear_claims(&mut self, from: NodeId, shards: Vec<ShardId>, state: &State) {
        self.epochs.hear_claims(from, shards, state.ledger.shard_count);
    }

    pub fn hear_hindrances(&mut self, node: NodeId, hindrances: Hindrances) {
        self.fleet.hindrances.announce(node, hindrances);
    }

    pub fn note_overload(&mut self, now: Moment, node: NodeId) {
        self.overloaded.insert(node, now);
    }

    pub fn holds_version(&mut self, node: NodeId, version: u64) {
        self.fleet.holds_version(node, version);
    }

    pub fn hear_unlinked(&mut self, relay: NodeId, hops: Vec<NodeId>) {
        self.fleet.hear_unlinked(relay, hops);
    }

    pub fn hear_books(&mut self, books: BTreeSet<MailboxId>) {
        self.books.extend(books);
    }

    pub fn hear_web_key(&mut self, guard: NodeId, key: swarmpost_map::WebKey) {
        self.fleet.web_keys.insert(guard, key);
    }

    pub fn hear_round_trips(&mut self, relay: NodeId, round_trips: RoundTrips) {
        self.fleet.hear_round_trips(relay, round_trips);
    }

    pub fn hear_of_shunned(&mut self, nodes: &[NodeId]) {
        self.roll_calls.iter_mut().for_each(|roll_call| roll_call.shunned.extend(nodes));
    }

    pub fn hear_of_write(&mut self, node: NodeId, is_done: bool) {
        for roll_call in
            self.roll_calls.iter_mut().filter(|roll_call| roll_call.asked.request == Request::RollCall)
        {
            if is_done {
                roll_call.writing.remove(&node)
            } else {
                roll_call.writing.insert(node)
            };
        }
    }

    pub fn disconnect(&mut self, node: NodeId) {
        self.hear_of_write(node, true);
        self.roll_calls.iter_mut().for_each(|roll_call| roll_call.tick_off(node));
        self.fleet.disconnect(node);
    }

    pub fn send_out(&mut self, cx: &mut Context<'_>, updates: &mut Updates) {
        self.fleet
            .connected()
            .for_each(|(node, sighting)| updates.push(cx, node, &mut sighting.version_sent));
        // Orders go with the answer to a report.
        let founders: BTreeSet<_> =
            cx.network.roster.shards.iter().filter_map(|plan| plan.founder).map(Founder::node).collect();
        founders.into_iter().for_each(|founder| cx.send(founder, Control::Leading.frame()));
        self.has_news = true;
    }

    /// Takes one directory node's signatures, and publishes the committed version if that makes a majority.
    pub fn collect(&mut self, cx: &mut Context<'_>, from: NodeId, offer: Offer, state: &State) {
        self.signatures.collect(from, offer);
        self.has_news = true;
        if state.network.version > cx.network.version
            && let Some(signed) = self.signatures.signed(state)
        {
            let update = Control::Update(signed.update_for_node(cx.network.version)).frame();
            // A node that takes up its own eviction leaves at once, and would pass nothing on.
            if !signed.roster.nodes.contains_key(&cx.me) {
                self.fleet.connected().for_each(|(node, _)| cx.send(node, update.clone()));
            }
            cx.send(cx.me, update);
        }
    }

    pub fn request(&mut self, cx: &mut Context<'_>, asked: Asked, state: &State) {
        self.fleet.advance(cx.now.moment, &state.network);
        match asked.request {
            Request::Status => answer(cx, asked.call, &self.status(cx, state).into()),
            Request::Overloaded => {
                self.overloaded.retain(|_, at| cx.now.moment - *at < OVERLOAD_SHOWN_FOR);
                let nodes = self.overloaded.keys().copied().collect();
                answer(cx, asked.call, &Answer::Good(Response::Overloaded(nodes)));
            }
            // The fleet may yet bring it a later map.
            Request::Committed if !self.is_sure(cx, state) => {
                answer(cx, asked.call, &Answer::Good(Response::Done))
            }
            Request::Committed => {
                let plans = (0..).map(ShardId).zip(&state.network.roster.shards);
                let marks =
                    plans.filter_map(|(shard, plan)| Some((shard, self.fleet.committed(shard, plan)?)));
                answer(cx, asked.call, &Answer::Good(Response::Committed(marks.collect())));
            }
            Request::Facts { unless, skip } => {
                let all = &state.decided.facts;
                let rest = all.iter().skip(skip.try_into().unwrap_or(usize::MAX));
                let page = FactsPage {
                    facts: (all.digest() != unless).then(|| admin::first_batch(rest).cloned().collect()),
                    is_sure: self.is_sure(cx, state),
                };
                answer(cx, asked.call, &Answer::Good(Response::Facts(page)));
            }
            Request::HasRunSinceNewHistory => {
                let has_run = self.began == Some(cx.network.map.about.history_start());
                answer(cx, asked.call, &Answer::Good(Response::HasRunSinceNewHistory(has_run)));
            }
            Request::Log => answer(cx, asked.call, &Answer::Good(Response::Log(state.log.clone()))),
            Request::Compare(entries) => self.comparisons.start(cx, asked.call, &entries, &self.fleet),
            _ if self.requests.len() + self.roll_calls.len() >= REQUESTS_MAX => {
                answer(cx, asked.call, &Answer::Elsewhere(None));
            }
            _ if needs_roll_call(&asked.request) => {
                if asked.request == Request::RollCall {
                    let has_log = |node: &NodeId| cx.network.roster.duty(*node).is_none();
                    let keepers: Vec<_> = self.fleet.up().filter(has_log).collect();
                    keepers.into_iter().for_each(|node| cx.send(node, Control::ProveDisk.frame()));
                }
                self.roll_calls.push(RollCall::start(cx, asked, self.fleet.up()));
                self.voice_doubts(cx);
            }
            _ => self.queue(cx.now.moment, asked),
        }
    }

    fn queue(&mut self, now: Moment, asked: Asked) {
        self.requests.push(Waiting { asked, deadline: now + REQUEST_WAIT, granted: None });
        self.has_news = true;
    }

    fn status(&self, cx: &Context<'_>, state: &State) -> Status {
        // A leader plans nothing until it has listened, so it cannot know that nothing is left to plan.
        let planning = self.steward.is_waiting_to_plan()
            || self.steward.has_yet_to_see(&state.network, &self.fleet)
            || !self.requests.is_empty()
            || !self.fleet.has_listened(&state.network.roster);
        let mut status = survey::status(cx.me, &state.network, &state.ledger, &self.fleet, planning);
        status.version = cx.network.version;
        if !self.is_sure(cx, state) {
            status.awaited = recall::awaited(&state.network, &self.fleet, &self.given_up);
            status.settled = false;
        }
        status.settled &= !self.fleet.awaits_locks();
        let latest = state.network.version.max(self.drafted_version);
        status.settled &= cx.network.version == latest;
        // No round follows one whose version is unsigned.
        if cx.network.version < latest
            && cx.now.moment - self.last_round.max(self.took_office) >= REQUEST_WAIT
        {
            let signers = status.signers.iter().copied();
            status.not_signing = signers.filter(|&node| !self.signatures.has_signed(node, latest)).collect();
        }
        status
    }

    /// Acts on the roll calls and comparisons that are over, and returns when the next one must end.
    pub fn end_roll_calls(&mut self, cx: &mut Context<'_>, state: &State) -> Option<Moment> {
        let over: Vec<_> =
            self.roll_calls.extract_if(.., |roll_call| roll_call.is_over(cx.now.moment)).collect();
        for roll_call in over {
            roll_call.absentees().for_each(|node| self.fleet.disconnect(node));
            self.fleet.advance(cx.now.moment, &state.network);
            let (mut status, asked) = (self.status(cx, state), roll_call.asked);
            for node in &mut status.nodes {
                node.ready &=
                    !roll_call.writing.contains(&node.node) && !roll_call.shunned.contains(&node.node);
            }
            match &asked.request {
                Request::RollCall | Request::Survey => answer(cx, asked.call, &status.into()),
                // A leader that has not heard from everyone cannot tell a lost node from a live one.
                _ if status.listening => answer(cx, asked.call, &Answer::Elsewhere(None)),
                Request::AcceptLoss(_) if !self.is_sure(cx, state) => {
                    self.put_off(cx, &asked, &status.awaited)
                }
                Request::AcceptLoss(shards) => match shards
                    .iter()
                    .find(|&&shard| !status.is_stranded(shard) && !status.is_blocked_by_damage(shard))
                {
                    Some(shard) => {
                        let reason = format!("{shard} is not stranded, so there is no loss to accept");
                        answer(cx, asked.call, &Answer::Refused(reason));
                    }
                    None => {
                        self.fleet.forget_silent_copies(shards);
                        self.queue(cx.now.moment, asked);
                    }
                },
                _ => self.queue(cx.now.moment, asked),
            }
        }
        let comparison_ends = self.comparisons.flush(cx, &self.fleet);
        self.roll_calls.first().map(|roll_call| roll_call.deadline).into_iter().chain(comparison_ends).min()
    }

    /// Answers the requests whose change is in force, and those that have waited too long.
    pub fn answer_requests(&mut self, cx: &mut Context<'_>) {
        self.requests.retain(|waiting| {
            let is_late = cx.now.moment >= waiting.deadline;
            let signed = waiting.granted.as_ref().filter(|(version, _)| *version <= cx.network.version);
            // Each node shuts out for itself, so a signature alone shuts out nobody.
            let behind = signed
                .filter(|_| shuts_out(&waiting.asked.request))
                .map(|(version, _)| self.fleet.behind(&cx.network.roster, *version));
            let reply = match (signed, behind.filter(|behind| !behind.is_empty())) {
                (Some((_, response)), None) => {
                    pass_on_word(cx, &waiting.asked.request);
                    Answer::Good(response.clone())
                }
                _ if !is_late => return true,
                (_, Some(behind)) => {
                    Answer::NotYet(format!("the change is signed, but not yet taken up by {}", some(behind)))
                }
                (None, None) => Answer::Elsewhere(None),
            };
            answer(cx, waiting.asked.call, &reply);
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
        self.voice_doubts(cx);
        let is_early = cx.network.version > GENESIS_VERSION && !self.fleet.has_heard_most(&cx.network.roster);
        let is_sure = self.is_sure(cx, state);
        if self.recall.fleet_is_ahead(cx, &self.fleet)
            || !is_sure && !self.has_recalled(cx, state)
            || is_early
        {
            return None;
        }
        let mut draft = state.draft(cx.now.wall);
        if !is_sure {
            draft.version += recall::versions_to_skip(&state.network, &self.fleet);
        }
        // One that has come back meanwhile is refused.
        self.given_up.retain(|&node| {
            let granted = draft.grant(&Request::DeclareLost(vec![node]), &self.fleet, &state.network);
            granted.is_err_and(|reason| reason == STILL_HEARD)
        });
        draft.enforce(state.network.signers(), &self.fleet);
        let expected =
            draft.roster.with_role(NodeRole::Directory).filter(|(_, it)| it.state != NodeState::Lost);
        let away = Vec::from_iter(expected.map(|(node, _)| node).filter(|&node| !self.fleet.is_up(node)));
        let mut responses = Vec::new();
        self.requests.retain(|waiting| {
            if waiting.granted.is_some() {
                return true;
            }
            if speaks_for_all(&waiting.asked.request) && !away.is_empty() {
                let is_late = waiting.deadline - cx.now.moment < REQUEST_WAIT / 2;
                if is_late {
                    let reason = format!(
                        "it has not heard from {}, which may have later sign-outs than a backup. Start them, or run `swarmpost node declare-lost`",
                        some(&away)
                    );
                    answer(cx, waiting.asked.call, &Answer::NotYet(reason));
                }
                return !is_late;
            }
            let granted = match draft.map.about.operator {
                // The key was replaced while this request waited.
                Some(operator) if operator != waiting.asked.caller => Err(NOT_THE_OPERATOR.to_owned()),
                _ => draft.grant_with(
                    &waiting.asked.request,
                    waiting.asked.warrant.as_ref(),
                    &self.fleet,
                    &state.network,
                ),
            };
            match granted {
                Ok(response) => responses.push((waiting.asked.call, response)),
                Err(reason) if reason == STILL_HEARD => {
                    if waiting.deadline - cx.now.moment < REQUEST_WAIT / 2 {
                        answer(cx, waiting.asked.call, &Answer::NotYet(reason));
                        return false;
                    }
                }
                // Its replacement may have been admitted a moment ago.
                Err(_)
                    if matches!(waiting.asked.request, Request::Retire(_))
                        && (self.fleet.expects_a_newcomer()
                            || reach::expects_a_link(&state.network, &self.fleet, reach::DIALLED_BY)) => {}
                Err(reason) => {
                    answer(cx, waiting.asked.call, &Answer::Refused(reason));
                    return false;
                }
            }
            true
        });
        draft.handover = self.signatures.handover(cx.now.moment, state);
        self.steward.tend(&mut draft, &self.fleet, state.network.signers(), voters);
        if !is_sure || draft.map.about.last_restore() != state.network.map.about.last_restore() {
            draft.doubt_absentees(&state.network, &self.fleet);
        }
        draft.outrun_lost_maps(&state.network);
        self.epochs.publish(&mut draft, &self.fleet);
        draft.map.name_books(std::mem::take(&mut self.books), &draft.roster);
        self.expiry.publish(cx.now, &mut draft.roster, &self.fleet);
        debug_assert_eq!(warrant::lacking_in_draft(&draft, &state.network), None);
        let version = draft.version;
        if draft.map.about.history != state.network.map.about.history {
            let start = *self.began.insert(draft.map.about.history_start());
            voters.iter().for_each(|&node| cx.send(node, Control::Began(start).frame()));
        }
        let entry = state.entry_for(draft);
        self.drafted_version = if entry.is_some() { version } else { state.network.version };
        if !is_sure {
            self.sure_from = Some(self.drafted_version);
        }
        for (call, response) in responses {
            if let Some(waiting) = self.requests.iter_mut().find(|waiting| waiting.asked.call == call) {
                waiting.granted = Some((self.drafted_version, response));
            }
        }
        entry
    }

    /// The nodes that the operator has given up, or is asking to.
    fn named_as_gone(&self, state: &State) -> BTreeSet<NodeId> {
        let mut given_up = self.given_up.clone();
        for waiting in &self.requests {
            match &waiting.asked.request {
                Request::DeclareLost(nodes) => given_up.extend(nodes),
                Request::Decide(facts) | Request::Merge(facts) => {
                    given_up.extend(decisions::evicted_by(facts, &state.network.roster))
                }
                _ => {}
            }
        }
        given_up
    }

    /// Whether a directory that may have been restored has heard enough. Until then, requests are told what it waits for.
    fn has_recalled(&mut self, cx: &mut Context<'_>, state: &State) -> bool {
        let awaited = recall::awaited(&state.network, &self.fleet, &self.named_as_gone(state));
        self.recall.summon(cx, &awaited);
        if !awaited.is_empty() && self.fleet.has_listened(&state.network.roster) {
            for Waiting { asked, .. } in std::mem::take(&mut self.requests) {
                self.put_off(cx, &asked, &awaited);
            }
        }
        awaited.is_empty()
    }

    fn put_off(&mut self, cx: &mut Context<'_>, asked: &Asked, awaited: &[NodeId]) {
        let is_silent =
            |node: &NodeId| cx.network.roster.nodes.contains_key(node) && !self.fleet.is_up(*node);
        let reply = match &asked.request {
            _ if awaited.is_empty() => Answer::Elsewhere(None),
            Request::DeclareLost(nodes) if nodes.iter().all(is_silent) => {
                self.given_up.extend(nodes);
                Answer::Good(Response::Awaiting(awaited.to_vec()))
            }
            _ => Answer::NotYet(format!(
                "all its nodes have restarted, so it changes nothing until it has heard from {}, which may hold a newer map. \
                 Start them, or run `swarmpost node declare-lost`",
                some(awaited)
            )),
        };
        answer(cx, asked.call, &reply);
    }

    /// The entry from [`Office::draft`] can never be appended.
    pub fn refuse(&mut self, cx: &mut Context<'_>, state: &State, reason: &str) {
        let is_drafted = |waiting: &mut Waiting| {
            waiting.granted.as_ref().is_some_and(|(version, _)| *version > state.network.version)
        };
        for waiting in self.requests.extract_if(.., is_drafted) {
            answer(cx, waiting.asked.call, &Answer::Refused(reason.to_owned()));
        }
    }

    /// The entry from [`Office::draft`] was not appended, or is undone. Whatever came after version `kept` must be drafted again.
    pub fn withdraw(&mut self, kept: u64) {
        self.sure_from.take_if(|version| *version > kept);
        for waiting in &mut self.requests {
            waiting.granted.take_if(|(version, _)| *version > kept);
        }
    }
}
