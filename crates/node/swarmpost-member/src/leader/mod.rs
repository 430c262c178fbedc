//! A shard's leader: it judges requests, proposes entries, and answers once they are committed.

mod allowance;
mod backlog;
mod chores;
mod custody;
mod deposits;
mod draft;
mod judge;
mod locks;
mod mirrors;
mod overflow;
mod parcels;
mod parts;
mod ration;
mod records;
mod rivals;

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use swarmpost_base::{Extras, MailboxId, Moment, NodeId, Now, Random, ShardId};
use swarmpost_map::{Epoch, EpochName, Network};
use swarmpost_onion::UncheckedRequest;
use swarmpost_replica::{ProposeError, Replicas};
use swarmpost_wire::held::RecordError;
use swarmpost_wire::keeping::Age;
use swarmpost_wire::keeping::{RECEIPT, WANTS_RECEIPT};
use swarmpost_wire::mail::{ANSWER, Era, Lane, NotSaved, Op, Refusal, Reply};
use swarmpost_wire::postmarks::POSTMARK;

use self::allowance::Allowance;
pub use self::backlog::NodeBacklog;
use self::backlog::{Backlog, is_bystander};
pub use self::chores::Chores;
use self::deposits::Depositor;
use self::draft::Draft;
use self::mirrors::Mirrors;
pub use self::mirrors::{Answer, Body, Letter};
use self::overflow::Overflow;
use self::parts::Renewals;
use self::ration::Account;
pub use self::ration::{Ration, Survey};
use crate::checked::CheckedRequest;
use crate::clock::{Clock, ShardTime};
use crate::command::{Command, Rules};
use crate::ledger::{Fault, Ledger};
use crate::peer::{Outcome, Ticket};

/// The member that awaits an outcome, and its name for the request.
pub type Asker = (NodeId, Ticket);

/// What a member keeps for as long as it leads one shard in one term.
pub struct Leader {
    pub term: u64,
    draft: Draft,
    /// Replies that are held until their entry is committed, in log order.
    held: VecDeque<Held>,
    /// How many of those each mailbox has, if any.
    held_by_mailbox: BTreeMap<MailboxId, usize>,
    /// The last entry that may already have left for the followers.
    flushed: u64,
    allowance: Allowance,
    overflow: Overflow,
    renewals: Renewals,
    pub mirrors: Mirrors,
    pub depositor: Depositor,
    /// As it stood when the lead began. Counting on from there, the leader loses none of the time that its stamps take.
    pub clock: Clock,
    /// Whether a member has come back since the last chores. It knows only the time in the log.
    pub owes_time: bool,
    /// The map's version and the shard's epoch when it last looked for proofs in other shards.
    proofs_followed: Option<(u64, EpochName)>,
    next_lease_review: ShardTime,
    /// Since when a record has waited for a share of the spare room, or the last one got it.
    spare_room_since: Option<ShardTime>,
    /// When the time that drops have spent on deep mailboxes is paid off.
    surveys_paid_at: Moment,
    /// For tags.
    random: Random,
}

struct Held {
    index: u64,
    since: Moment,
    asker: Asker,
    mailbox: Option<MailboxId>,
    reply: Reply,
    extras: Extras,
}

/// A leader, with all that it needs to decide. The ledger has applied every entry of earlier terms.
pub struct Desk<'a> {
    pub now: Now,
    pub shard: ShardId,
    pub leader: &'a mut Leader,
    pub ledger: &'a Ledger,
    pub replicas: &'a mut Replicas,
    pub ration: &'a mut Ration,
    /// The rules in this node's map.
    pub published: Rules,
    pub network: &'a Network,
    pub origin: Origin,
}

/// Where the mail in hand comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    New,
    /// Its sender says that it was saved, and lost. Anybody can say so.
    Resent,
    /// A member has it in an old log.
    HandedOver,
}

/// How a request was judged.
enum Verdict {
    /// The reply promises nothing.
    Now(Reply),
    /// The reply is true only if this node still leads a quorum that can write.
    OnCommit(Reply),
}

impl Leader {
    pub fn new(term: u64, clock: Clock, random: Random) -> Self {
        Self {
            term,
            draft: Draft::default(),
            held: VecDeque::new(),
            held_by_mailbox: BTreeMap::new(),
            flushed: 0,
            allowance: Allowance::default(),
            overflow: Overflow::default(),
            renewals: Renewals::default(),
            mirrors: Mirrors::default(),
            depositor: Depositor::default(),
            clock,
            owes_time: false,
            proofs_followed: None,
            next_lease_review: ShardTime::default(),
            spare_room_since: None,
            surveys_paid_at: Moment::default(),
            random,
        }
    }

    fn hold(&mut self, held: Held) {
        if let Some(mailbox) = held.mailbox {
            *self.held_by_mailbox.entry(mailbox).or_default() += 1;
        }
        self.held.push_back(held);
    }

    /// Releases the replies whose entries have been applied. `term_at` gives an entry's term.
    pub fn note_applied(
        &mut self,
        applied: u64,
        term_at: impl Fn(u64) -> Option<u64>,
        outcomes: &mut Vec<(Asker, Outcome)>,
    ) {
        self.draft.note_applied(applied);
        while let Some(held) = self.held.pop_front_if(|held| held.index <= applied) {
            if let Some(Entry::Occupied(mut count)) =
                held.mailbox.map(|mailbox| self.held_by_mailbox.entry(mailbox))
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            // Another leader's entry may have taken its place.
            let ours = term_at(held.index) == Some(self.term);
            outcomes.push((
                held.asker,
                if ours { Outcome::Done(held.reply, held.extras) } else { Outcome::Deposed },
            ));
        }
    }

    /// What has been proposed so far is about to leave.
    pub fn note_flush(&mut self) {
        self.flushed = self.draft.last_index;
    }

    pub fn resign(self, outcomes: &mut Vec<(Asker, Outcome)>) {
        let askers = self.held.into_iter().map(|held| held.asker).chain(self.mirrors.askers());
        outcomes.extend(askers.map(|asker| (asker, Outcome::Deposed)));
    }
}

impl Desk<'_> {
    /// Takes any request but a read. Returns its outcome, unless that awaits a commit.
    pub fn take(
        &mut self,
        asker: Asker,
        unchecked: &UncheckedRequest,
        node: NodeBacklog,
    ) -> Result<Option<Outcome>, Fault> {
        let (mailbox, op) = (unchecked.request.mailbox, &unchecked.request.op);
        if unchecked.extras.get(swarmpost_wire::custody::AGAIN).is_some() {
            self.origin = Origin::Resent;
        }
        let admitted = Backlog::of(self.leader, self.now.moment)
            .admit(node, self.replicas.sync_time(self.now, self.shard))
            .or_else(|refusal| match refusal {
                Refusal::Busy { .. } if is_bystander(self.leader, &unchecked.request) => Ok(()),
                _ => Err(refusal),
            });
        if let Err(refusal) = admitted
            .and_then(|()| self.adopt_rules())
            .and_then(|()| self.keep_custody(&unchecked.extras))
            .and_then(|()| self.settle_lock(&mailbox, op))
        {
            return Ok(Some(refused(op, refusal).into()));
        }
        let verdict = match CheckedRequest::new(unchecked, self.held(&mailbox)) {
            _ if self.requires_other_epoch(&unchecked.extras) => {
                Verdict::Now(refused(op, Refusal::OtherEpoch))
            }
            Ok(request) => self.judge(request, &unchecked.extras)?,
            // A leader that has been deposed may not know the mailbox's admin.
            Err(refusal) => Verdict::OnCommit(Reply::Declined(refusal)),
        };
        let (Verdict::Now(reply) | Verdict::OnCommit(reply)) = &verdict;
        let mut extras = self.reply_extras(unchecked, reply)?;
        if *reply == Reply::RecordPut
            && unchecked.extras.get(WANTS_RECEIPT).is_some()
            && let Some(keeping) = crate::note::keeping(&mailbox, self.held(&mailbox))
        {
            extras.set(RECEIPT, &keeping.receipt);
        }
        let reply = match verdict {
            Verdict::Now(reply) if extras.is_empty() => reply,
            Verdict::Now(reply) | Verdict::OnCommit(reply) => match self.confirm_quorum() {
                Ok(index)
                    if reply == Reply::RecordPut && self.hold_for_mirror(asker, mailbox, index, &extras) =>
                {
                    return Ok(None);
                }
                Ok(index) => {
                    self.leader.hold(Held {
                        index,
                        since: self.now.moment,
                        asker,
                        mailbox: Some(mailbox),
                        reply,
                        extras,
                    });
                    return Ok(None);
                }
                // It is stored already, as far as this node can tell without a commit.
                Err(Refusal::DiskFull) if matches!(reply, Reply::Sent { saved: 1.., .. }) => {
                    Reply::Sent { saved: 0, rest: Some(NotSaved::Unknown) }
                }
                // Nothing was proposed for this request, or no other entry would have been needed.
                Err(refusal) => refused(op, refusal),
            },
        };
        Ok(Some(reply.into()))
    }

    fn judge(&mut self, request: CheckedRequest<'_>, extras: &Extras) -> Result<Verdict, Fault> {
        let mailbox = &request.mailbox;
        match &request.op {
            op @ (Op::PostIn { .. } | Op::PutRecord(_) | Op::PutIn(..) | Op::PutRival(..) | Op::Lock(_))
                if self.is_recovering(mailbox) =>
            {
                Ok(Verdict::Now(refused(op, Refusal::Busy { retry_after_ms: mirrors::RECOVERY_RETRY_MS })))
            }
            Op::Send(items) => {
                let right = self.held(mailbox).check_post(None, None);
                self.judge_send(mailbox, items, right, extras.get(ANSWER).is_some())
            }
            Op::PostIn { era, record, is_exact, books, items } => {
                let (held, signer) = (self.held(mailbox), request.signer());
                let right = self.check_era(*era).and_then(|()| match is_exact {
                    true => held.check_post(Some(*record), signer),
                    false => held.check_post_since(*record, signer),
                });
                self.judge_send(
                    mailbox,
                    items,
                    right.and_then(|()| self.check_books(books.as_deref())),
                    false,
                )
            }
            Op::PutIn(era, _) if let Err(lost) = self.check_era(*era) => {
                Ok(Verdict::OnCommit(Reply::Declined(lost.into())))
            }
            Op::PutRecord(put) | Op::PutIn(_, put) => Ok(self.judge_put(mailbox, put, request.signer())),
            Op::PutRival(receipt, put) => self.judge_rival(mailbox, receipt, put, request.signer()),
            Op::Lock(offer) => Ok(self.judge_lock(mailbox, (offer, extras.get(POSTMARK)), request.signer())),
            Op::Probe(items) => self.judge_probe(mailbox, items),
            Op::Find(heads) => self.judge_find(mailbox, heads),
            Op::Drop { through, cursor } => self.judge_drop(mailbox, *through, *cursor),
            Op::Retired | Op::Fetch(_) | Op::Parts(_) | Op::GetRecord(_) | Op::GetRecordFrom(..) => {
                Ok(Verdict::Now(Reply::Declined(Refusal::Malformed)))
            }
        }
    }

    /// A post's author has read whom the books that it names have revoked. Any other may have revoked a member.
    fn check_books(&self, known: Option<&[[u8; 4]]>) -> Result<(), RecordError> {
        let is_known = |book| known.is_none_or(|known| known.contains(&swarmpost_map::book_print(book)));
        if self.network.map.books().iter().all(is_known) { Ok(()) } else { Err(RecordError::Stale) }
    }

    fn check_era(&self, known: Era) -> Result<(), RecordError> {
        if self.era().is_known_in(known) { Ok(()) } else { Err(RecordError::Lost(self.era())) }
    }

    fn era(&self) -> Era {
        let history = self.replicas.history(self.shard).unwrap_or_default();
        Era { maps: self.age().maps, loss: crate::custody::loss_mark(history, self.custody()) }
    }

    fn age(&self) -> Age {
        crate::locks::age(self.network, self.replicas, self.shard)
    }

    fn time(&self) -> ShardTime {
        self.leader.clock.read(self.now)
    }

    /// An entry whose commit shows a live quorum after this request came, which even a duplicate must wait for.
    fn confirm_quorum(&mut self) -> Result<u64, Refusal> {
        let last_index = self.leader.draft.last_index;
        if last_index > self.leader.flushed { Ok(last_index) } else { self.propose(&Command::Confirm) }
    }

    fn propose(&mut self, command: &Command<'_>) -> Result<u64, Refusal> {
        let account = match command {
            Command::Mail(mail) if mail.kind.lane() == Lane::Bulk => Some(Account::Parts(mail.mailbox)),
            Command::Mail(mail) => Some(Account::Mail(mail.mailbox)),
            Command::Put { mailbox, .. } => Some(Account::Record(*mailbox)),
            // The last of the reserve is for elections, without which nothing can be read.
            Command::Confirm | Command::Drop { .. } if self.must_spare_reserve() => {
                return Err(Refusal::DiskFull);
            }
            _ => None,
        };
        let account = account.filter(|_| self.is_rationed());
        let entry = command.encode();
        let bytes = entry.len() as u64;
        if account.is_some_and(|account| !self.ration.allows(account, bytes)) {
            return Err(Refusal::DiskFull);
        }
        let index =
            self.replicas.propose_about(self.now, self.shard, entry, command.topic()).map_err(|error| {
                match error {
                    ProposeError::NotLeading => Refusal::NoQuorum,
                    ProposeError::Busy => Backlog::of(self.leader, self.now.moment).busy(),
                    ProposeError::DiskFull => Refusal::DiskFull,
                    ProposeError::BadSize => Refusal::Malformed,
                }
            })?;
        account.into_iter().for_each(|account| self.ration.charge(account, bytes));
        self.leader.draft.note_proposed(index, command);
        Ok(index)
    }

    /// Mail that was once saved is no flood, however fast it comes back. A sender's word for that counts for a retention after a
    /// known loss, and not for the last of a disk.
    fn is_rationed(&self) -> bool {
        let is_recent =
            |loss: &Epoch| self.network.roster.time().since(loss.date()) <= self.rules().retention;
        match self.origin {
            Origin::New => true,
            Origin::Resent => {
                self.ration.is_nearly_full()
                    || !self.custody().and_then(|custody| custody.epochs.last_loss()).is_some_and(is_recent)
            }
            Origin::HandedOver => false,
        }
    }

    /// Whether the shard can commit only out of its members' reserves, and those are running low.
    fn must_spare_reserve(&self) -> bool {
        self.replicas.is_reserve_low(self.shard) && !self.replicas.has_room(self.now, self.shard)
    }

    fn logged_rules(&self) -> Option<Rules> {
        self.leader.draft.rules.or(self.ledger.rules())
    }

    /// The rules that the next entry falls under.
    fn rules(&self) -> Rules {
        self.logged_rules().unwrap_or(self.published)
    }

    fn has_new_rules(&self) -> bool {
        self.logged_rules().is_none_or(|logged| self.published.supersede(&logged))
    }

    /// Puts the map's rules in the log, if they are news.
    fn adopt_rules(&mut self) -> Result<(), Refusal> {
        if self.has_new_rules() {
            self.propose(&Command::Rules(self.published))?;
        }
        Ok(())
    }
}

/// The reply which says that nothing of a request was carried out.
pub fn refused(op: &Op, refusal: Refusal) -> Reply {
    match op {
        Op::Send(_) | Op::PostIn { .. } => Reply::Sent { saved: 0, rest: Some(NotSaved::Refused(refusal)) },
        _ => Reply::Declined(refusal),
    }
}
