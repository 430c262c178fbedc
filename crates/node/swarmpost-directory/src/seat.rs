//! One directory node's role: it keeps the log, signs what is committed, answers calls, and takes office when elected.

mod leaderless;
#[cfg(test)]
mod tests;

use std::{cmp, collections::BTreeSet, io, time::Duration};

use rand::SeedableRng;
use swarmpost_base::{Moment, NodeId, Now, PublicKey, Random, ShardId, SigningKey, codec};
use swarmpost_map::{DIRECTORY_NODES_MIN, NodeRole, UpdateError};
use swarmpost_replica::{ENTRY_BYTES_MAX, GroupId, Io, KIND_DATA, Lead, Plan, Replicas, Settings};
use swarmpost_service::{Action, CallId, Context, Disks, Event, Exit, Role};
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::report::{
    Call, Control, CopyHealth, Enrolment, Order, RoleReport, decode_call, encode_call,
};

use crate::admin::{Answer, NOT_THE_OPERATOR, Request, Response, UNREADABLE};
use crate::lookout::Lookout;
use crate::losses::log_history_after;
use crate::office::{Asked, Office, answer};
use crate::signatures::{OFFER_GAP, Offer};
use crate::state::{GENESIS_VERSION, State};
use crate::updates::Updates;
use crate::vault::Vault;
use crate::vigil::Vigil;
use crate::witness::Witness;
use crate::{seating, warrant};

const GROUP: GroupId = ShardId(0);
const SEGMENT_BYTES: u32 = 4 << 20;
/// Room for the votes of some dozens of elections, on a full disk.
const BALLAST_BYTES: u64 = 32 << 10;
const READ_BYTES_MAX: usize = 4 << 20;
/// Each entry replayed at a start costs a hash of the whole network.
const ENTRIES_PER_SNAPSHOT: u64 = 128;
/// Time for an election and an eviction. If the command ends before that, the node is heard again.
const SHUN_TIME: Duration = Duration::from_secs(60);

pub(crate) struct Seat {
    key: SigningKey,
    first_operator: PublicKey,
    replicas: Replicas,
    genesis: State,
    state: State,
    /// The history of the log that `state` comes from.
    history: Option<u64>,
    applied: u64,
    /// What `state` changes without a warrant, if anything.
    unwarranted: Option<&'static str>,
    /// The log's history and index, and the signed version, for which that was worked out.
    judged: (Option<u64>, u64, u64),
    compacted: u64,
    plan: Plan,
    /// Directory nodes that the operator declared lost while there was no leader to record it.
    told_lost: BTreeSet<NodeId>,
    /// Those that a [`Vigil`] has found silent, until they speak or the map changes.
    presumed_lost: BTreeSet<NodeId>,
    vigil: Option<Vigil>,
    /// Whether the operator has, meanwhile, let it go on from whatever logs remain.
    accepts_loss: bool,
    /// See [`Request::Shun`].
    shunned: (Vec<NodeId>, Moment),
    office: Option<Office>,
    witness: Witness,
    lookout: Lookout,
    updates: Updates,
    vault: Vault,
    /// The version last signed, the leader that it went to, and when to send it again.
    endorsed: Option<(u64, NodeId, Moment)>,
    /// See [`Office::sure_from`]. It is never stored, since a backup would bring it back.
    sure_from: Option<u64>,
    /// See [`Office::began`]. Nor is this stored.
    began: Option<u64>,
    stopping: bool,
}

impl Seat {
    pub fn open(
        cx: &mut Context<'_>,
        key: SigningKey,
        first_operator: PublicKey,
        genesis: State,
        disks: Disks,
    ) -> io::Result<Self> {
        let settings = Settings {
            voters_min: DIRECTORY_NODES_MIN,
            segment_bytes: SEGMENT_BYTES,
            ballast_bytes_max: BALLAST_BYTES,
            ..Settings::new(cx.me, genesis.network.map.network_id())
        };
        let vault = Vault::new(disks.data.clone(), settings.network);
        let mut replicas = Replicas::open(settings, disks.data, disks.runtime, Random::from_rng(cx.random))?;
        // A node that has ever seen a signed map has one beside its keys, so a wiped node does not found again.
        if let Some(snapshot) = genesis.snapshot().filter(|_| cx.network.version == GENESIS_VERSION) {
            replicas.found(GROUP, &genesis.ledger.directory, snapshot);
        }
        Ok(Self {
            key,
            first_operator,
            replicas,
            state: genesis.clone(),
            genesis,
            history: None,
            applied: 0,
            unwarranted: None,
            judged: Default::default(),
            compacted: 0,
            plan: Plan::default(),
            told_lost: BTreeSet::new(),
            presumed_lost: BTreeSet::new(),
            vigil: None,
            accepts_loss: false,
            shunned: Default::default(),
            office: None,
            witness: Witness::default(),
            lookout: Lookout::default(),
            updates: Updates::default(),
            vault,
            endorsed: None,
            sure_from: None,
            began: None,
            stopping: false,
        })
    }

    fn leader(&self, now: Now, me: NodeId) -> Option<NodeId> {
        match self.replicas.lead(now, GROUP) {
            Lead::Here { .. } => Some(me),
            Lead::At(leader) => Some(leader),
            Lead::Soon | Lead::NoQuorum | Lead::Absent => None,
        }
    }

    /// The log is ahead of the signed map until a change is signed, and behind it after a restore.
    fn may_ask(&self, cx: &Context<'_>, caller: PublicKey, request: &Request) -> bool {
        let newest = match self.unwarranted {
            Some(_) => cx.network,
            None => cmp::max_by_key(&self.state.network, cx.network, |network| network.version),
        };
        caller == newest.operator().unwrap_or(self.first_operator)
            || request.only_reads() && Some(caller) == newest.roster.monitor
    }

    fn control(&mut self, cx: &mut Context<'_>, from: NodeId, control: Control) {
        let role = cx.network.roster.nodes.get(&from).map(|record| record.role);
        if let Control::Doubts(nodes) = &control
            && self.leader(cx.now, cx.me) == Some(from)
        {
            return self.witness.look_for(cx, from, nodes.clone());
        }
        if let Control::Report(report, _) = &control {
            self.witness.hear(from, report);
        }
        if role == Some(NodeRole::Directory) && from != cx.me {
            match control {
                Control::Vouch(version) => self.take_vouch(cx, version),
                Control::Began(start) => {
                    self.began = self.began.max(Some(start));
                    self.office.iter_mut().for_each(|office| office.began = office.began.max(self.began));
                }
                Control::Leading if self.is_sure(cx) => {
                    self.began.into_iter().for_each(|start| cx.send(from, Control::Began(start).frame()));
                    cx.send(from, Control::Vouch(cx.network.version).frame())
                }
                _ => {}
            }
        }
        let Some(office) = &mut self.office else {
            if let Control::Report(report, _) = control {
                self.lookout.hear(cx.now, from, &report);
                self.vigil.iter_mut().for_each(|vigil| vigil.hear(cx.now, from, &report));
                cx.send(from, Control::NotLeader(self.leader(cx.now, cx.me)).frame());
            }
            return;
        };
        match control {
            Control::Report(mut report, extras) => {
                // Made-up loads from a seized relay would move shards.
                report.shards.retain(|_| role == Some(NodeRole::Storage));
                office.hear(cx, from, (*report, extras), &self.state, &mut self.updates);
            }
            Control::Epochs(epochs) => office.hear_epochs(from, epochs, &self.state),
            Control::Expired(expired) => office.hear_expired(from, expired, &self.state),
            Control::Books(books) if role == Some(NodeRole::Storage) => office.hear_books(books),
            Control::ClaimedLosses(shards) => office.hear_claims(from, shards, &self.state),
            Control::Hindrances(hindrances) if role == Some(NodeRole::Storage) => {
                office.hear_hindrances(from, hindrances)
            }
            Control::Silent(silence) => office.hear_silence(cx, from, silence),
            Control::Overloaded => office.note_overload(cx.now.moment, from),
            Control::RoundTrips(round_trips) => office.hear_round_trips(from, round_trips),
            Control::Unlinked(hops) => office.hear_unlinked(from, hops),
            Control::WebKey(key) => office.hear_web_key(from, key),
            Control::DiskProof { is_done } => office.hear_of_write(from, is_done),
            Control::Compared { question, lacking, led } => {
                office.comparisons.hear(from, question, lacking, led)
            }
            Control::Shuns(nodes) if role == Some(NodeRole::Directory) => office.hear_of_shunned(&nodes),
            Control::Have(version) => office.holds_version(from, version),
            // Anyone else could repeat a signer's number, and so spoil every set of signatures.
            Control::Endorse { version, map, handover } if role == Some(NodeRole::Directory) => {
                office.collect(cx, from, Offer { made: cx.now.moment, version, map, handover }, &self.state);
            }
            _ => {}
        }
    }

    /// A leader tells each follower that reports, and a follower each new leader, so that one running process is enough.
    fn take_vouch(&mut self, cx: &Context<'_>, version: u64) {
        if !self.is_sure(cx) && self.presumed_lost.is_empty() {
            self.sure_from = Some(version);
            self.office.iter_mut().for_each(|office| office.sure_from = Some(version));
        }
    }

    fn is_sure(&self, cx: &Context<'_>) -> bool {
        self.sure_from.is_some_and(|version| version <= cx.network.version)
    }

    fn called(&mut self, cx: &mut Context<'_>, call: CallId, caller: PublicKey, request: &[u8]) {
        let refusal = match decode_call(request) {
            Ok(Call::Enrol(version)) => {
                let enrolment = self.enrol(cx, caller, version);
                return cx.out.push(Action::Answer(call, encode_call(&enrolment)));
            }
            Ok(Call::Admin(request)) => match Request::decode(&request) {
                Ok((request, warrant)) if self.may_ask(cx, caller, &request) => {
                    return self.administer(cx, Asked { call, caller, request, warrant });
                }
                // Only the leader can be sure that this is not a new key.
                Ok(_) if self.office.is_none() => return answer(cx, call, &Answer::Elsewhere(None)),
                Ok(_) => NOT_THE_OPERATOR.to_owned(),
                Err(error) => format!("{UNREADABLE}: {error}"),
            },
            Ok(_) => "that is not a request for the directory".to_owned(),
            Err(error) => format!("{UNREADABLE}: {error}"),
        };
        answer(cx, call, &Answer::Refused(refusal));
    }

    fn enrol(&mut self, cx: &Context<'_>, caller: PublicKey, version: u64) -> Enrolment {
        if cx.network.node_with(caller).is_some() {
            self.updates.since(cx.network, version).map_or(Enrolment::NothingNew, Enrolment::Update)
        } else if cx.network.roster.departure(caller).is_some() {
            Enrolment::Retired
        } else {
            Enrolment::NotAdmitted
        }
    }

    fn administer(&mut self, cx: &mut Context<'_>, Asked { call, caller, request, warrant }: Asked) {
        let leader = self.leader(cx.now, cx.me);
        let names_a_fellow = matches!(&request, Request::DeclareLost(nodes)
            if nodes.iter().any(|node| self.is_fellow(cx, *node) && !self.told_lost.contains(node)));
        let reply = match (request, &mut self.office) {
            (Request::Network { from_version }, _) if cx.network.version > GENESIS_VERSION => {
                Answer::Good(Response::Network(self.updates.since(cx.network, from_version)))
            }
            (Request::Network { .. }, _) => Answer::Elsewhere(None),
            (Request::HasLog, _) => Answer::Good(Response::HasLog(self.replicas.history(GROUP).is_some())),
            (Request::Deposits { seen, after }, _) => return self.vault.show(call, seen, after),
            (Request::Deposit(shard, add), _) => return self.vault.add(cx, call, shard, add),
            (Request::Shun(nodes), _) => {
                self.shunned = (nodes, cx.now.moment + SHUN_TIME);
                Answer::Good(Response::Done)
            }
            (Request::Reseat { base, history, endorsements }, _) => {
                self.reseat(cx, base, &history, endorsements)
            }
            (request, Some(office)) => {
                return office.request(cx, Asked { call, caller, request, warrant }, &self.state);
            }
            // After a power cut, the directory's own election may be waiting for the very node that is named. But it may have
            // left in a map that this node has missed, so the fleet is asked first.
            (request, None) if leader.is_none() && names_a_fellow => {
                let asked = Asked { call, caller, request, warrant };
                return self.lookout.start(cx, asked, self.genesis.ledger.shard_count);
            }
            (Request::AcceptDirectoryLoss, None) if leader.is_none() => {
                self.accept_loss(cx);
                Answer::Elsewhere(None)
            }
            (Request::FoundDirectory, None) if leader.is_none() && self.replicas.history(GROUP).is_none() => {
                let first = self.genesis.snapshot().expect("the first state is in today's format");
                self.replicas.found_anew(GROUP, log_history_after(0, cx.now.wall), first);
                Answer::Good(Response::Done)
            }
            (request @ Request::Survey, None) => {
                return self.lookout.start(
                    cx,
                    Asked { call, caller, request, warrant },
                    self.genesis.ledger.shard_count,
                );
            }
            (_, None) => Answer::Elsewhere(
                leader
                    .filter(|&leader| !self.shuns(cx, leader))
                    .and_then(|leader| Some(cx.network.roster.nodes.get(&leader)?.contact)),
            ),
        };
        answer(cx, call, &reply);
    }

    fn shuns(&self, cx: &Context<'_>, node: NodeId) -> bool {
        let (nodes, until) = &self.shunned;
        node != cx.me && cx.now.moment < *until && nodes.contains(&node)
    }

    fn shunned(&self, cx: &Context<'_>) -> Vec<NodeId> {
        self.shunned.0.iter().copied().filter(|&node| self.shuns(cx, node)).collect()
    }

    fn is_fellow(&self, cx: &Context<'_>, node: NodeId) -> bool {
        node != cx.me && self.plan.holders.contains(&node)
    }

    /// Indexes mean nothing across an accepted loss, or once the log that they were read from is gone.
    fn forget_any_former_log(&mut self) {
        let history = self.replicas.history(GROUP).map(|history| history.number);
        if history != self.history {
            (self.state, self.history, self.applied, self.compacted) = (self.genesis.clone(), history, 0, 0);
        }
    }

    fn apply_committed(&mut self) -> Result<(), UpdateError> {
        self.forget_any_former_log();
        if let Some(snapshot) = self.replicas.snapshot(GROUP).filter(|snapshot| snapshot.index > self.applied)
        {
            self.state.apply_snapshot(&snapshot.data, &self.genesis)?;
            (self.applied, self.compacted) = (snapshot.index, snapshot.index);
        }
        while let Some(committed) =
            self.replicas.committed(GROUP).filter(|&committed| committed > self.applied)
            && let Ok(entries) = self.replicas.entries(GROUP, self.applied + 1, committed, READ_BYTES_MAX)
        {
            for entry in entries {
                if entry.kind == KIND_DATA && !entry.data.is_empty() {
                    self.state.apply(&entry.data)?;
                }
                self.applied = entry.index;
            }
        }
        if self.applied >= self.compacted + ENTRIES_PER_SNAPSHOT
            && let Some(snapshot) = self.state.snapshot()
        {
            self.replicas.compact(GROUP, self.applied, snapshot);
            self.compacted = self.applied;
        }
        Ok(())
    }

    fn judge(&mut self, cx: &Context<'_>) {
        let moment = (self.history, self.applied, cx.network.version);
        self.state.decided.trust(warrant::issuer(cx.network));
        if std::mem::replace(&mut self.judged, moment) != moment {
            let lacking = warrant::lacking_in(&self.state, cx.network);
            if let Some(what) = lacking.filter(|_| self.state.network.version > cx.network.version) {
                tracing::info!(what, "not signing a change without its warrant");
            }
            self.unwarranted = lacking;
        }
    }

    fn take_or_leave_office(&mut self, cx: &mut Context<'_>) {
        let term = match self.replicas.lead(cx.now, GROUP) {
            Lead::Here { term, start } if self.applied >= start => Some(term),
            _ => None,
        };
        if let Some(office) = self.office.take_if(|office| Some(office.term) != term) {
            office.resign(cx);
        }
        if let (None, Some(term)) = (&self.office, term) {
            let office = self.office.insert(Office::take(cx, term, &self.state));
            (office.sure_from, office.began) = (self.sure_from, self.began);
        }
    }

    /// Only a leader that has applied the whole log knows what the group's members should be. But a group that has struck
    /// out lost voters may be too small to take office, and grows back to the signers first.
    fn steer_group(&mut self, cx: &Context<'_>) {
        let holders: Vec<_> =
            cx.network.roster.with_role(NodeRole::Directory).map(|(node, _)| node).collect();
        let target = match self.office {
            Some(_) if self.unwarranted.is_some() => Vec::new(),
            Some(_) => self.state.ledger.directory.clone(),
            None if (1..DIRECTORY_NODES_MIN).contains(&self.replicas.voters(GROUP).len()) => {
                cx.network.signing_nodes().collect()
            }
            None => Vec::new(),
        };
        let plan = Plan {
            target,
            reserves: self.office.as_ref().map(|_| seating::reserves(&self.state)).unwrap_or_default(),
            // It speeds up the first election. Later, taking the lead back would only discard what the leader has heard.
            preferred: self
                .office
                .as_ref()
                .and_then(|office| office.successor(cx))
                .or(holders.first().copied().filter(|_| cx.network.version == GENESIS_VERSION)),
            holders,
            config_index: 0,
            history: 0,
        };
        if plan != self.plan {
            self.replicas.set_plan(GROUP, plan.clone());
            self.plan = plan;
        }
    }

    /// Sends the leader this node's signatures, until a signed version shows that it needs them no more.
    fn endorse(&mut self, cx: &mut Context<'_>) -> Option<Moment> {
        let State { network, ledger, .. } = &self.state;
        let wanted =
            (network.version > cx.network.version || ledger.next_signers.is_some()) && !network.is_released();
        let leader = self.leader(cx.now, cx.me).filter(|_| wanted && self.unwarranted.is_none())?;
        match self.endorsed {
            Some((version, to, again))
                if (version, to) == (network.version, leader) && cx.now.moment < again =>
            {
                Some(again)
            }
            _ => {
                let handover = ledger
                    .next_signers
                    .as_ref()
                    .and_then(|next| network.signers().endorse_handover(&self.key, next));
                cx.send(
                    leader,
                    Control::Endorse { version: network.version, map: network.endorse(&self.key), handover }
                        .frame(),
                );
                self.endorsed = Some((network.version, leader, cx.now.moment + OFFER_GAP));
                Some(cx.now.moment + OFFER_GAP)
            }
        }
    }

    fn govern(&mut self, cx: &mut Context<'_>) -> Option<Moment> {
        let shunned = self.shunned(cx);
        let office = self.office.as_mut()?;
        office.shun(shunned);
        let applied_all = self.replicas.last_index(GROUP) == Some(self.applied);
        if applied_all && let Some(entry) = self.state.entry_to_catch_up(cx.network, cx.now.wall) {
            tracing::warn!(
                from = self.state.network.version,
                to = cx.network.version,
                "the log is behind the signed map"
            );
            if let Err(error) = self.replicas.propose(cx.now, GROUP, entry) {
                tracing::error!(%error, "could not record the signed map");
            }
        } else if applied_all
            && let Some(what) = self.unwarranted
            && office.has_newest_map(cx)
        {
            tracing::warn!(what, "undoing a change that the operator has not signed");
            office.withdraw(cx.network.version);
            let entry = self.state.entry_to_undo(cx.network, cx.now.wall, what);
            if let Err(error) = self.replicas.propose(cx.now, GROUP, entry) {
                tracing::error!(%error, "could not undo it");
            }
        }
        // A version of format 1 is never signed now. The next one takes its place.
        let State { network, .. } = &self.state;
        let idle = applied_all
            && self.unwarranted.is_none()
            && (network.version == cx.network.version
                || network.is_released() && network.version > cx.network.version);
        if idle
            && cx.now.moment >= office.next_round(&self.state)
            && let Some(entry) = office.draft(cx, &self.state, &self.replicas.voters(GROUP))
        {
            let is_too_large = entry.len() > ENTRY_BYTES_MAX;
            if let Err(error) = self.replicas.propose(cx.now, GROUP, entry) {
                tracing::warn!(%error, "could not record a change");
                if is_too_large {
                    office.refuse(
                        cx,
                        &self.state,
                        "the change is too large for the directory's log; make it in parts",
                    );
                }
                office.withdraw(self.state.network.version);
            }
        }
        (self.sure_from, self.began) = (office.sure_from, office.began);
        office.answer_requests(cx);
        let roll_call_ends = office.end_roll_calls(cx, &self.state);
        let wake = if idle { office.next_round(&self.state) } else { cx.now.moment + OFFER_GAP };
        Some(roll_call_ends.map_or(wake, |deadline| deadline.min(wake)))
    }
}

impl Role for Seat {
    fn handle(&mut self, cx: &mut Context<'_>, event: Event) {
        // The agent reports even to a leader that is shunned, which must not take that for a majority.
        if let Event::Peer(from, frame) = &event
            && let shunned = self.shunned(cx)
            && !shunned.is_empty()
            && *frame == Control::Leading.frame()
        {
            cx.send(*from, Control::Shuns(shunned).frame());
        }
        if matches!(event, Event::Peer(from, _) if self.shuns(cx, from)) {
            return;
        }
        if matches!(&event, Event::Peer(from, _) if self.presumed_lost.remove(from)) {
            self.name_the_lost(cx);
        }
        if let Event::PeerUp(node) = event {
            self.vault.meet(node);
        }
        match self.replicas.handle(cx.now, event) {
            Some(Event::Peer(from, PeerFrame::Control(bytes))) => {
                if let Ok(control) = codec::decode(&bytes) {
                    self.control(cx, from, control);
                }
            }
            Some(Event::Peer(from, PeerFrame::Deposits(bytes))) => self.vault.hear(cx, from, &bytes),
            // It was only away, and may sign maps that this node does not hear of.
            Some(Event::PeerUp(node)) if self.told_lost.remove(&node) => self.name_the_lost(cx),
            Some(Event::PeerDown(node)) => {
                self.witness.give_up(node);
                self.lookout.disconnect(node);
                self.office.iter_mut().for_each(|office| office.disconnect(node));
            }
            Some(Event::Called { call, caller, request }) => self.called(cx, call, caller, &request),
            Some(Event::Stop) => self.stopping = true,
            _ => {}
        }
    }

    fn flush(&mut self, cx: &mut Context<'_>) -> Moment {
        self.replicas.take_changed();
        let vault_due = self.vault.flush(cx);
        if let Err(error) = self.apply_committed() {
            cx.out
                .push(Action::Exit(Exit::Failed(format!("the directory's log cannot be applied: {error}"))));
        }
        self.judge(cx);
        for node in self.lookout.flush(cx, self.leader(cx.now, cx.me)) {
            if self.is_fellow(cx, node) {
                self.told_lost.insert(node);
            }
        }
        let vigil_due = self.keep_vigil(cx);
        // The log's voters may have changed, or only now be known.
        if matches!(self.replicas.lead(cx.now, GROUP), Lead::NoQuorum | Lead::Soon) {
            self.name_the_lost(cx);
        }
        self.take_or_leave_office(cx);
        self.steer_group(cx);
        let witness_due = self.witness.flush(cx, &self.key);
        let wakes = [self.endorse(cx), self.govern(cx), self.lookout.deadline(), vault_due, vigil_due];
        let wake = self.replicas.flush(&mut Io { now: cx.now, last_job: cx.last_job, out: cx.out });
        // A new log may have taken its place by the next flush.
        self.forget_any_former_log();
        if self.stopping && self.replicas.is_stopped() {
            self.replicas.close(&mut Io { now: cx.now, last_job: cx.last_job, out: cx.out });
        }
        if self.stopping && self.replicas.is_closed() {
            self.stopping = false;
            cx.out.push(Action::Exit(Exit::Stopped));
        }
        wakes.into_iter().chain([witness_due]).flatten().fold(wake, Moment::min)
    }

    fn network_changed(&mut self, cx: &mut Context<'_>) {
        self.told_lost.clear();
        self.presumed_lost.clear();
        self.accepts_loss = false;
        self.name_the_lost(cx);
        self.replicas.set_copy_pace(cx.network.roster.policy.copy_bytes_per_second);
        self.office.iter_mut().for_each(|office| office.send_out(cx, &mut self.updates));
    }

    fn obey(&mut self, cx: &mut Context<'_>, order: Order) {
        if let Order::Vouch(version) = order {
            self.take_vouch(cx, version);
        }
    }

    fn told_lost(&self) -> Vec<NodeId> {
        self.told_lost.union(&self.presumed_lost).copied().collect()
    }

    fn check_files(&mut self) {
        self.replicas.check_files();
    }

    fn report(&self, now: Now) -> RoleReport {
        let mut metrics = self.replicas.metrics();
        metrics.push(("directory_leader".to_owned(), self.office.is_some().into()));
        let led = matches!(self.replicas.lead(now, GROUP), Lead::Here { .. } | Lead::At(_));
        let is_current = self.replicas.reports(now).iter().any(|copy| copy.health == CopyHealth::Current);
        RoleReport { ready: led && is_current && self.vault.is_filled(), shards: Vec::new(), metrics }
    }
}
