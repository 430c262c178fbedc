//! All of a member's shards: applying their logs, leading them, and rebuilding their ledgers.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng};
use swarmpost_base::{MailboxId, Moment, NetworkId, NodeId, Now, Random, ShardId};
use swarmpost_map::{Epochs, LossKind};
use swarmpost_onion::UncheckedRequest;
use swarmpost_replica::{Lead, Replicas, next_tick};
use swarmpost_service::{Context, Disks};
use swarmpost_wire::deposits::{Change, Deposits, Slip, Stock};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::{Refusal, Reply};

use crate::clock::Clock;
use crate::command::{Command, Rules};
use crate::hand_over::Parcel;
use crate::index::Index;
use crate::keeper::Keeper;
use crate::leader::{
    Answer, Asker, Body, Chores, Desk, Leader, Letter, NodeBacklog, Origin, Ration, Survey, refused,
};
use crate::ledger::{Fault, Image, Ledger, stamp_gap};
use crate::loan::Loan;
use crate::locks;
use crate::peer::Outcome;
use crate::placement::fellows;
use crate::shard::{Shard, Standing};

/// Once a flush has applied this much, shards that are far behind, or must read their logs, wait for the next.
const REPLAY_BYTES_PER_FLUSH: usize = 4 << 20;
/// What it counts for to begin reading another log.
const SEEK_BYTES: usize = 64 << 10;
/// An idle shard does its chores at least this often, and a busy one once in each tick.
const CHORES_INTERVAL_MAX: Duration = Duration::from_secs(60);
/// A log that is only being reopened is back before its ledger is thrown away.
const ABSENCE_MAX: Duration = Duration::from_secs(30);

pub struct Shards {
    pub replicas: Replicas,
    pub keeper: Keeper,
    pub held: BTreeMap<ShardId, Shard>,
    /// Those that cannot go on without a peer's ledger.
    pub held_up: BTreeSet<ShardId>,
    /// Outcomes for the member to deliver.
    pub outcomes: Vec<(Asker, Outcome)>,
    /// Letters for it to send.
    pub letters: Vec<(NodeId, Letter)>,
    /// Questions for directory nodes.
    pub slips: Vec<(NodeId, Slip<Change>)>,
    /// Whether some shard has a new leader since the member last looked.
    pub leader_found: bool,
    pub rebuilds_total: u64,
    pub applied_bytes_total: u64,
    /// Shards to look at in the next flush.
    due: BTreeSet<ShardId>,
    /// Shards that may have proposed something since the last flush.
    proposing: BTreeSet<ShardId>,
    next_round: Moment,
    /// Shards whose chores were put off, and when to look at them again.
    unfinished: BTreeSet<ShardId>,
    next_retry: Option<Moment>,
    /// Whether the map has a loss that a sender has proved. Looking takes every shard's epochs, so it is done once for all.
    has_proofs: bool,
    pub ration: Ration,
    disks: Disks,
    random: Random,
}

impl Shards {
    pub fn new(
        replicas: Replicas,
        index: Arc<dyn Index>,
        disks: Disks,
        network: NetworkId,
        now: Now,
        mut random: Random,
    ) -> Self {
        let (keeper, ledgers) = Keeper::open(index, network);
        let mut held =
            BTreeMap::from_iter(ledgers.into_iter().map(|(id, ledger)| (id, Shard::loaded(ledger, now))));
        for id in Loan::kept(&disks) {
            held.entry(id).or_default().loan = Some(Loan::new(Age::default(), random.random(), &disks, id));
        }
        Self {
            replicas,
            keeper,
            held,
            held_up: BTreeSet::new(),
            outcomes: Vec::new(),
            letters: Vec::new(),
            slips: Vec::new(),
            leader_found: false,
            rebuilds_total: 0,
            applied_bytes_total: 0,
            due: BTreeSet::new(),
            proposing: BTreeSet::new(),
            next_round: now.moment,
            unfinished: BTreeSet::new(),
            next_retry: None,
            has_proofs: true,
            ration: Ration::default(),
            disks,
            random,
        }
    }

    /// Brings the shards that have changed up to date. Returns them, each with the mailboxes that got mail.
    pub fn advance(&mut self, cx: &mut Context<'_>) -> Vec<(ShardId, BTreeSet<MailboxId>)> {
        self.collect_save(cx.now.moment);
        if cx.now.moment >= self.next_round {
            self.start_round(cx);
        }
        if self.next_retry.take_if(|at| *at <= cx.now.moment).is_some() {
            self.due.append(&mut self.unfinished);
        }
        let mut due = mem::take(&mut self.due);
        due.append(&mut self.replicas.take_changed());
        let (mut changed, mut bytes, mut seeks) = (Vec::new(), 0, 0);
        for id in due {
            self.replicas.vet_unnamed(id, |entry| match Command::decode(entry) {
                Ok(Command::Mail(mail)) => Some(cx.network.map.shard_of(&mail.mailbox) == id),
                _ => None,
            });
            let shard = self.held.entry(id).or_default();
            let is_replaying = shard.is_replaying(id, &self.replicas);
            if is_replaying && (bytes + seeks > REPLAY_BYTES_PER_FLUSH || self.keeper.is_behind()) {
                self.due.insert(id);
                continue;
            }
            let step = shard.step(id, cx.now, &mut self.replicas, &mut self.keeper).unwrap_or_else(|fault| {
                self.recover(cx.now.moment, id, &fault);
                Default::default()
            });
            if step.more {
                self.due.insert(id);
            } else if let Some(snapshot) = self.replicas.waiting_snapshot(id) {
                let keeps_log = self.held[&id].may_have_lost_mail(id, &self.replicas, &snapshot.data);
                self.replicas.settle_snapshot(id, keeps_log);
            }
            bytes += step.bytes;
            seeks += if is_replaying { SEEK_BYTES } else { 0 };
            self.borrow_deposits(cx, id);
            self.settle_lead(cx, id);
            self.watch_for_hole(cx.now, id);
            self.tend(cx, id);
            changed.push((id, step.recipients));
        }
        self.applied_bytes_total += bytes as u64;
        self.keeper.sweep(cx, self.held.values().filter_map(|shard| shard.ledger.as_ref()));
        changed
    }

    fn watch_for_hole(&mut self, now: Now, id: ShardId) {
        self.held_up.remove(&id);
        let is_waiting = |shard: &&Shard| shard.is_lagging() || (shard.declined && shard.serving().is_some());
        if let Some(shard) = self.held.get(&id).filter(is_waiting) {
            self.held_up.extend(shard.is_held_up(id, now, &self.replicas).then_some(id));
            self.look_again(now, id);
        }
    }

    fn look_again(&mut self, now: Now, id: ShardId) {
        self.unfinished.insert(id);
        self.next_retry.get_or_insert(next_tick(now.moment));
    }

    /// Takes a peer's ledger in place of its own, if that is of this log and further on.
    pub fn adopt(&mut self, now: Now, id: ShardId, image: Image) {
        let (index, term) = image.position();
        if let Some(shard) = self.held.get_mut(&id)
            && shard.ledger.as_ref().is_some_and(|own| own.applied() < index)
            && self.replicas.term(id, index) == Some(term)
            && let Ok(ledger) = self.keeper.adopt(now.moment, image)
        {
            tracing::info!(shard = %id, "took a peer's index, since an entry is damaged in every log");
            if let Some(leader) = shard.leader.take() {
                leader.resign(&mut self.outcomes);
            }
            shard.clock = Clock::starting_at(ledger.calendar().time(), now);
            (shard.ledger, shard.loaded, shard.standing) = (Some(ledger), true, Standing::Unchecked);
            self.held_up.remove(&id);
            self.due.insert(id);
        }
    }

    /// Has every shard looked at, so that idle ones stamp and expire their mail, and forgets those that have left.
    fn start_round(&mut self, cx: &Context<'_>) {
        let now = cx.now.moment;
        self.next_round = now + stamp_gap(&Rules::of(cx.network)).min(CHORES_INTERVAL_MAX);
        let opening = self.replicas.is_opening();
        self.held.retain(|_, shard| {
            let left =
                !opening && matches!(shard.standing, Standing::Absent(since) if now - since >= ABSENCE_MAX);
            if left && shard.ledger.is_some() {
                self.keeper.note_abandoned(now);
            }
            !left
        });
        self.due.extend(self.held.keys());
        self.held.values_mut().for_each(Shard::start_round);
    }

    /// The rules may have changed, and with them how often chores are due. A move that begins needs the time logged.
    pub fn network_changed(&mut self, cx: &Context<'_>) {
        let is_proven =
            |epochs: Epochs| epochs.last_loss().is_some_and(|it| it.loss == Some(LossKind::Proven));
        let map = &cx.network.map;
        self.has_proofs = (0..map.shards.len() as u32).any(|shard| is_proven(map.epochs(ShardId(shard))));
        self.next_round = self.next_round.min(cx.now.moment + stamp_gap(&Rules::of(cx.network)));
        self.held.values_mut().flat_map(|shard| &mut shard.loan).for_each(Loan::review);
        let is_concerned = |id, shard: &Shard| {
            shard.leader.is_some()
                || shard.loan.is_some()
                || shard.awaits_locks(id, cx.network, &self.replicas)
        };
        self.due.extend(self.held.iter().filter(|(id, shard)| is_concerned(**id, shard)).map(|(&id, _)| id));
    }

    /// Keeps the time, releases committed replies, notices a lost lead, and does a leader's chores.
    fn settle_lead(&mut self, cx: &Context<'_>, id: ShardId) {
        let Some(shard) = self.held.get_mut(&id) else { return };
        shard.keep_time(id, cx.now, cx.network, &self.replicas);
        let lead = self.replicas.lead(cx.now, id);
        let changed = shard.lead.replace(lead) != Some(lead);
        self.leader_found |= changed && matches!(lead, Lead::Here { .. } | Lead::At(_));
        if let (Some(leader), Some(ledger)) = (&mut shard.leader, &shard.ledger) {
            leader.note_applied(ledger.applied(), |index| self.replicas.term(id, index), &mut self.outcomes);
        }
        // During a handover or a lapse of the quorum the term may go on, and the draft with it.
        let last_term = self.replicas.last_index(id).and_then(|last| self.replicas.term(id, last));
        let deposed = |leader: &mut Leader| matches!(lead, Lead::At(_)) || last_term != Some(leader.term);
        if let Some(leader) = shard.leader.take_if(deposed) {
            leader.resign(&mut self.outcomes);
        }
        // A learner that declines keeps the members whom it replaces from leaving.
        let decline = matches!(shard.standing, Standing::Lagging | Standing::Broken(_))
            || (shard.standing == Standing::InStep
                && !shard.stands_alone(id, &self.replicas)
                && !self.replicas.voters(id).contains(&cx.me));
        if mem::replace(&mut shard.declined, decline) != decline {
            self.replicas.decline_lead(id, decline);
        }
        // If the term's first entry cannot be committed, an expiry behind it would keep every reader waiting.
        let has_chores = |ledger: &Ledger| {
            matches!(lead, Lead::Here { start, .. } if ledger.applied() >= start)
                && (ledger.has_mail() || ledger.reserved() > 0)
        };
        if shard.ledger.as_ref().is_some_and(has_chores) {
            let is_due = cx.now.moment >= shard.next_chores;
            // A refused proposal needs no handling but another try.
            let chores = is_due.then(|| self.desk(cx, id)?.do_chores().ok()).flatten();
            if chores == Some(Chores::Waiting) {
                return;
            }
            if let Some(shard) = self.held.get_mut(&id).filter(|_| is_due) {
                shard.next_chores = next_tick(cx.now.moment);
            }
            if chores != Some(Chores::Done) {
                self.look_again(cx.now, id);
            }
        }
    }

    /// A leader's work that even an empty shard has: its epochs, its mirrors and its deposits.
    fn tend(&mut self, cx: &Context<'_>, id: ShardId) {
        let applied = self.held.get(&id).and_then(|shard| shard.ledger.as_ref()).map(Ledger::applied);
        if !matches!(self.replicas.lead(cx.now, id), Lead::Here { start, .. } if applied >= Some(start)) {
            return;
        }
        let has_proofs = self.has_proofs;
        if self.desk(cx, id).is_none_or(|mut desk| {
            if desk.is_epoch_due() && !desk.may_do_chores() {
                return false;
            }
            desk.begin_epoch().and_then(|()| if has_proofs { desk.follow_proofs() } else { Ok(()) }).is_err()
                | (desk.tend_deposits() != Ok(Chores::Done))
                | (desk.tend_mirrors() == Chores::Unfinished)
                | desk.is_epoch_due()
        }) {
            self.look_again(cx.now, id);
        }
        if let Some(leader) = self.held.get_mut(&id).and_then(|shard| shard.leader.as_mut()) {
            leader.mirrors.collect(&mut self.letters, &mut self.outcomes);
            self.slips.append(&mut leader.depositor.questions);
        }
    }

    fn borrow_deposits(&mut self, cx: &mut Context<'_>, id: ShardId) {
        let Some(shard) = self.held.get_mut(&id).filter(|shard| shard.serving().is_some()) else { return };
        let mut is_unfinished = shard.awaits_locks(id, cx.network, &self.replicas);
        if self.replicas.has_full_voter(id) {
            let age = locks::age(cx.network, &self.replicas, id);
            shard.loan.take_if(|loan| loan.age != age);
            let loan =
                shard.loan.get_or_insert_with(|| Loan::new(age, self.random.random(), &self.disks, id));
            is_unfinished |= loan.ask(cx.now.moment, cx.network, id, &mut self.slips);
        }
        if let Some((loan, ledger)) = shard.loan.as_mut().zip(shard.ledger.as_ref()) {
            loan.keep(cx, id, ledger, &self.disks);
            is_unfinished |= loan.is_stale;
        }
        if is_unfinished {
            self.look_again(cx.now, id);
        }
    }

    /// Takes a directory node's answer.
    pub fn hear_stock(&mut self, from: NodeId, answer: Slip<Stock>) {
        let Some(shard) = self.held.get_mut(&answer.shard) else { return };
        self.due.insert(answer.shard);
        shard.loan.iter_mut().for_each(|loan| loan.hear(from, &answer, &*self.disks.runtime));
        if let Some(leader) = &mut shard.leader {
            leader.depositor.hear(from, answer);
        }
    }

    pub fn hear_unlogged(&mut self, cx: &Context<'_>, from: NodeId, id: ShardId, deposits: &Deposits) {
        if fellows(cx, id).contains(&from) {
            let new = || Loan::new(Age::default(), self.random.random(), &self.disks, id);
            self.held.entry(id).or_default().loan.get_or_insert_with(new).add(
                id,
                deposits,
                &*self.disks.runtime,
            );
            self.due.insert(id);
        }
    }

    /// Takes a letter from another shard's leader.
    pub fn hear_letter(&mut self, cx: &Context<'_>, from: NodeId, letter: Letter) {
        let id = letter.to;
        if let Some(mut desk) = self.desk(cx, id) {
            desk.hear_letter(from, letter);
            self.due.insert(id);
        } else if matches!(letter.body, Body::Question(_)) {
            let leader =
                if let Lead::At(leader) = self.replicas.lead(cx.now, id) { Some(leader) } else { None };
            self.letters.push((from, letter.answer(Answer::Elsewhere(leader))));
        }
    }

    /// Has the time logged before `node` can be handed the lead, and brings it and the loans up to date.
    pub fn node_up(&mut self, cx: &mut Context<'_>, node: NodeId) {
        let now = cx.now.moment;
        for (&id, shard) in &mut self.held {
            match &mut shard.loan {
                Some(loan) if fellows(cx, id).contains(&node) => loan.tell(cx, id, node),
                Some(loan) if cx.network.signing_nodes().any(|signer| signer == node) => {
                    loan.ask_at_once(node);
                    self.due.insert(id);
                }
                _ => {}
            }
            if let Some(leader) = shard.leader.as_mut().filter(|_| self.replicas.voters(id).contains(&node)) {
                (leader.owes_time, shard.next_chores) = (true, now);
                self.due.insert(id);
            }
        }
    }

    pub fn node_down(&mut self, cx: &Context<'_>, node: NodeId) {
        self.ration.forget(node);
        for shard in self.held.values_mut() {
            shard.loan.iter_mut().for_each(|loan| loan.forget(node));
            if let Some(leader) = &mut shard.leader {
                leader.mirrors.node_down(node);
                leader.depositor.forget(node);
            }
        }
        // Word of new deposits may have been lost with the connection.
        if cx.network.signing_nodes().any(|signer| signer == node) {
            self.due.extend(self.held.keys());
        }
    }

    /// `None` unless this node leads the shard, and knows everything in its log.
    fn desk<'a>(&'a mut self, cx: &'a Context<'_>, id: ShardId) -> Option<Desk<'a>> {
        let Lead::Here { term, start } = self.replicas.lead(cx.now, id) else { return None };
        let shard = self.held.get_mut(&id).filter(|shard| shard.standing == Standing::InStep)?;
        let ledger = shard.ledger.as_ref().filter(|ledger| ledger.applied() + 1 >= start)?;
        if let Some(leader) = shard.leader.take_if(|leader| leader.term != term) {
            leader.resign(&mut self.outcomes);
        }
        // A new draft is empty, so the ledger must hold whatever one abandoned in this term had proposed.
        if shard.leader.is_none() && ledger.applied().max(start) < self.replicas.last_index(id)? {
            return None;
        }
        self.proposing.insert(id);
        let leader = shard
            .leader
            .get_or_insert_with(|| Leader::new(term, shard.clock, Random::from_rng(&mut self.random)));
        Some(Desk {
            origin: Origin::New,
            now: cx.now,
            shard: id,
            leader,
            ledger,
            replicas: &mut self.replicas,
            ration: &mut self.ration,
            published: Rules::of(cx.network),
            network: cx.network,
        })
    }

    /// Takes any request but a read, as the shard's leader. Its outcome appears in `outcomes`, at once or on its commit.
    pub fn take(&mut self, cx: &Context<'_>, id: ShardId, asker: Asker, request: &UncheckedRequest) {
        self.ration.review(cx.now.running, || {
            let ledgers = self.held.values().filter_map(|shard| shard.ledger.as_ref());
            let logs = self.held.keys().filter_map(|&id| self.replicas.log(id));
            Some(Survey {
                room: self.replicas.room_bytes()?,
                logged: logs.map(|log| log.size_bytes()).sum(),
                mailboxes: ledgers.map(Ledger::mailbox_count).sum(),
                voters: self.replicas.voters(id),
            })
        });
        let backlog = NodeBacklog::of(self.held.values().filter_map(|shard| shard.leader.as_ref()));
        let no_quorum = refused(&request.request.op, Refusal::NoQuorum);
        self.decide(cx, (id, asker), no_quorum, |desk| desk.take(asker, request, backlog));
    }

    /// Likewise.
    pub fn take_parcel(&mut self, cx: &Context<'_>, asker: Asker, parcel: &Parcel) {
        let no_quorum = Reply::Declined(Refusal::NoQuorum);
        self.decide(cx, (parcel.shard, asker), no_quorum, |desk| desk.take_parcel(asker, parcel));
    }

    fn decide(
        &mut self,
        cx: &Context<'_>,
        (id, asker): (ShardId, Asker),
        no_quorum: Reply,
        take: impl FnOnce(&mut Desk<'_>) -> Result<Option<Outcome>, Fault>,
    ) {
        self.replicas.await_leader(cx.now, id);
        let outcome = match self.desk(cx, id).map(|mut desk| take(&mut desk)) {
            Some(Ok(None)) => return,
            Some(Ok(Some(outcome))) => outcome,
            Some(Err(fault)) => {
                self.recover(cx.now.moment, id, &fault);
                Outcome::Deposed
            }
            None => match self.replicas.lead(cx.now, id) {
                Lead::At(leader) => Outcome::NotLeader(Some(leader)),
                Lead::Here { .. } | Lead::Soon => Outcome::NotLeader(Some(cx.me)),
                Lead::NoQuorum => no_quorum.into(),
                Lead::Absent => Outcome::NotLeader(None),
            },
        };
        self.outcomes.push((asker, outcome));
    }

    pub fn count_request(&mut self, id: ShardId) {
        if let Some(shard) = self.held.get_mut(&id) {
            shard.requests_total += 1;
        }
    }

    /// Throws away what `fault` casts doubt on, to be built again from the log.
    pub fn recover(&mut self, now: Moment, id: ShardId, fault: &Fault) {
        let replayed = self.held.get(&id).is_some_and(|shard| !shard.loaded);
        let standing = match fault {
            Fault::Unsupported => Standing::Broken(fault.to_string()),
            Fault::OutOfSequence if replayed => Standing::Broken(fault.to_string()),
            Fault::OutOfSequence | Fault::Mismatch | Fault::Index(_) => Standing::Unchecked,
        };
        match standing {
            Standing::Unchecked => tracing::info!(shard = %id, %fault, "rebuilding from the log"),
            _ => tracing::error!(shard = %id, %fault, "this copy cannot be served"),
        }
        let everything = matches!(fault, Fault::Index(_));
        if everything {
            self.keeper.note_damaged();
        }
        for (&id, shard) in self.held.iter_mut().filter(|&(&other, _)| everything || other == id) {
            if let Some(leader) = shard.leader.take() {
                leader.resign(&mut self.outcomes);
            }
            if shard.ledger.take().is_some_and(|ledger| ledger.was_ever_saved()) {
                self.keeper.note_abandoned(now);
            }
            (shard.standing, shard.loaded) = (standing.clone(), false);
            self.due.insert(id);
        }
        self.rebuilds_total += 1;
    }

    /// Call before the replicas are flushed.
    pub fn end_batch(&mut self) {
        for id in mem::take(&mut self.proposing) {
            if let Some(leader) = self.held.get_mut(&id).and_then(|shard| shard.leader.as_mut()) {
                leader.note_flush();
            }
        }
    }

    pub fn save(&mut self, cx: &mut Context<'_>) {
        self.keeper.save(cx, ledgers(&mut self.held));
    }

    /// Writes a batch or a checkpoint, if one is due.
    pub fn save_if_due(&mut self, cx: &mut Context<'_>) {
        if self.keeper.wants_to_save(cx.now.moment) {
            self.save(cx);
        } else if self.keeper.wants_checkpoint(cx.now.moment) {
            self.keeper.checkpoint(cx, ledgers(&mut self.held));
        }
    }

    fn collect_save(&mut self, now: Moment) {
        let error = self.keeper.collect(now, ledgers(&mut self.held));
        if let Some(damage) = error.filter(|error| error.kind() == io::ErrorKind::InvalidData)
            && let Some(&any) = self.held.keys().next()
        {
            self.recover(now, any, &Fault::Index(damage));
        }
    }

    pub fn wake_at(&self, now: Moment) -> Moment {
        let paused = |id: &ShardId| {
            self.keeper.is_behind()
                && self.held.get(id).is_some_and(|it| it.is_replaying(*id, &self.replicas))
        };
        if !self.due.iter().all(paused) || !self.outcomes.is_empty() || !self.letters.is_empty() {
            return now;
        }
        self.next_retry.map_or(self.next_round, |at| at.min(self.next_round))
    }
}

fn ledgers(held: &mut BTreeMap<ShardId, Shard>) -> impl Iterator<Item = (ShardId, &mut Ledger)> {
    held.iter_mut().filter_map(|(&id, shard)| Some((id, shard.ledger.as_mut()?)))
}
