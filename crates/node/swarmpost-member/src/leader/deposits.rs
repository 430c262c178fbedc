//! Keeping a shard's locks with every directory node, and taking them back after a loss.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment, NodeId};
use swarmpost_map::{NodeRole, NodeState};
use swarmpost_wire::deposits::{Change, Deposit, Deposits, NEWS, Slip, Stock};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::Refusal;
use swarmpost_wire::record::Put;

use super::{Chores, Desk};
use crate::command::Command;
use crate::locks::{self, with_deposits};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);
/// After a restore of every node. The operator has just given a majority all that is known to be missing.
const MINORITY_WAIT: Duration = Duration::from_secs(1);
/// A directory node's file may have been damaged since.
const SURVEY_INTERVAL: Duration = Duration::from_hours(1);
/// So many fit one entry, or one small frame.
const DEPOSITS_AT_ONCE: usize = 16;

/// What a leader knows of its deposits. The next one finds it all out again.
#[derive(Default)]
pub struct Depositor {
    vaults: BTreeMap<NodeId, Vault>,
    /// The version of the network that named them.
    version: Option<u64>,
    /// Only answers from this age count.
    age: Age,
    /// The last entry that changes a lock, and the last that brings deposits back or settles them.
    last_lock: u64,
    last_recovery: u64,
    /// Since when a majority has answered.
    majority_since: Option<Moment>,
    next_review: Moment,
    next_survey: Moment,
    pub questions: Vec<(NodeId, Slip<Change>)>,
}

/// One directory node.
#[derive(Default)]
struct Vault {
    /// A reserve is kept up to date too, since it may have to take a seat. Nothing waits for it.
    is_signer: bool,
    stock: Option<Stock>,
    /// The open question's ticket, and when to give it up.
    open: Option<(u64, Moment)>,
}

impl Depositor {
    pub fn hear(&mut self, from: NodeId, answer: Slip<Stock>) {
        if answer.ticket == NEWS {
            self.forget(from);
        } else if let Some(vault) = self.vaults.get_mut(&from)
            && vault.open.take_if(|(ticket, _)| *ticket == answer.ticket).is_some()
        {
            (vault.stock, self.next_review) = (Some(answer.body), Moment::default());
        }
    }

    /// That node may have other deposits by now.
    pub fn forget(&mut self, node: NodeId) {
        if self.vaults.get_mut(&node).and_then(|vault| vault.stock.take()).is_some() {
            self.next_review = Moment::default();
        }
    }

    pub(super) fn note_lock(&mut self, index: u64) {
        (self.last_lock, self.next_review) = (index, Moment::default());
    }

    /// The signers'.
    fn stocks(&self) -> impl Iterator<Item = &Stock> {
        self.vaults.values().filter(|vault| vault.is_signer).filter_map(|vault| vault.stock.as_ref())
    }
}

/// Whether a directory node lacks a deposit, and has room for it.
fn wants(stock: &Stock, deposit: &Deposit) -> bool {
    !stock.deposits.0.contains(deposit) && (!stock.is_full || stock.deposits.has_mailbox_of(deposit))
}

impl Desk<'_> {
    /// Does what is due.
    pub fn tend_deposits(&mut self) -> Result<Chores, Refusal> {
        let (now, age, applied) = (self.now.moment, self.age(), self.ledger.applied());
        let own = &mut self.leader.depositor;
        if own.version.replace(self.network.version) != own.version
            || age != own.age
            || now >= own.next_survey
        {
            if age != own.age || now >= own.next_survey {
                (own.vaults, own.age, own.next_survey) = (BTreeMap::new(), age, now + SURVEY_INTERVAL);
            }
            let mut old = std::mem::take(&mut own.vaults);
            for (node, _) in self.network.roster.with_role(NodeRole::Directory) {
                let is_signer = self.network.signing_nodes().any(|signer| signer == node);
                own.vaults.insert(node, Vault { is_signer, ..old.remove(&node).unwrap_or_default() });
            }
            own.next_review = now;
        }
        let has_majority = own.stocks().count() >= self.network.signers().majority();
        own.majority_since = has_majority.then(|| own.majority_since.unwrap_or(now));
        let is_unsettled = locks::is_unsettled(age, self.ledger);
        if applied < own.last_recovery {
            return Ok(Chores::Unfinished);
        } else if now >= own.next_review {
            self.review_deposits()?;
        }
        if is_unsettled && self.has_heard_directory() && self.has_heard_mirrors() && self.may_do_chores() {
            let maps = self.custody().map_or(0, |custody| custody.age.maps).max(age.maps);
            self.propose_recovery(&Command::LocksSettled(Age { maps, ..age }))?;
        }
        let is_idle = self.leader.depositor.next_review >= self.leader.depositor.next_survey;
        Ok(if is_idle && !is_unsettled { Chores::Done } else { Chores::Unfinished })
    }

    /// Logs the lock that has come back for a mailbox, now that a request has named it.
    pub(super) fn open_deposits(&mut self, mailbox: &MailboxId) -> Result<(), Refusal> {
        self.take_in(mailbox, &Vec::from_iter(self.ledger.recovery().deposits.of(mailbox).cloned()))
    }

    /// Whether a mailbox's record is a lock that most directory nodes lack.
    pub(super) fn awaits_deposit(&self, mailbox: &MailboxId) -> bool {
        let held = self.held(mailbox);
        held.record().filter(|_| held.is_lock()).is_some_and(|record| {
            let deposit = Deposit::new(mailbox, record);
            let content = self.leader.depositor.stocks().filter(|stock| !wants(stock, &deposit));
            content.count() < self.network.signers().majority()
        })
    }

    /// A lock may be on a bare majority, of which one may have an old or a new disk. So after the shard's own loss, no
    /// wait for the others is too long.
    fn has_heard_directory(&self) -> bool {
        let own = &self.leader.depositor;
        let is_lost = |node| self.network.roster.nodes.get(node).is_none_or(|it| it.state == NodeState::Lost);
        own.majority_since.is_some_and(|since| {
            self.now.moment >= since + MINORITY_WAIT && !locks::has_own_loss(own.age, self.ledger)
                || own
                    .vaults
                    .iter()
                    .all(|(node, vault)| vault.stock.is_some() || !vault.is_signer || is_lost(node))
        })
    }

    fn review_deposits(&mut self) -> Result<(), Refusal> {
        let (now, ledger) = (self.now.moment, self.ledger);
        let locks = ledger.leases().filter(|(mailbox, lease)| {
            lease.held.is_lock() && self.network.map.shard_of(mailbox) == self.shard
        });
        let locks =
            Vec::from_iter(locks.filter_map(|(mailbox, lease)| {
                Some((mailbox, Deposit::new(&mailbox, lease.held.record()?)))
            }));

        let stocks = self.leader.depositor.vaults.values().flat_map(|vault| &vault.stock);
        let all = stocks.flat_map(|stock| &stock.deposits.0);
        let mut unknown = Deposits(BTreeSet::from_iter(all.cloned()));
        for (mailbox, latest) in &locks {
            self.take_in(
                mailbox,
                &Vec::from_iter(unknown.of(mailbox).filter(|one| *one != latest).cloned()),
            )?;
            unknown.forget(mailbox);
            self.note_deposit(mailbox);
        }
        for some in Vec::from_iter(&unknown.0 - &ledger.recovery().deposits.0).chunks(DEPOSITS_AT_ONCE) {
            self.propose_recovery(&Command::Deposits(some.to_vec()))?;
        }

        let (own, random) = (&mut self.leader.depositor, &mut self.leader.random);
        for (&node, vault) in
            own.vaults.iter_mut().filter(|(_, vault)| vault.open.is_none_or(|(_, until)| now >= until))
        {
            let mut body = Change::default();
            if let Some(stock) = &vault.stock {
                for (mailbox, latest) in &locks {
                    let is_spent = |one: &&Deposit| {
                        *one != latest
                            && matches!(
                                with_deposits(mailbox, ledger.held(mailbox), [*one], ledger.custody()),
                                Cow::Borrowed(_)
                            )
                    };
                    body.remove.extend(stock.deposits.of(mailbox).filter(is_spent).cloned());
                    body.add.extend(wants(stock, latest).then(|| latest.clone()));
                    if body.add.len().max(body.remove.len()) >= DEPOSITS_AT_ONCE {
                        break;
                    }
                }
                let is_lacking = |one: &&Deposit| !stock.is_full && !stock.deposits.has_mailbox_of(one);
                let unopened = ledger.recovery().deposits.0.iter().filter(is_lacking);
                // All of a mailbox's go together, since nobody knows which is the latest.
                let some = Deposits(unopened.clone().take(DEPOSITS_AT_ONCE).cloned().collect());
                body.add.extend(unopened.take_while(|one| some.has_mailbox_of(one)).cloned());
            }
            let is_due = body != Change::default() || vault.stock.is_none();
            // A question that is repeated keeps its ticket, so that a slow disk's answer still counts.
            vault.open = is_due.then(|| {
                (vault.open.map_or_else(|| random.random(), |(ticket, _)| ticket), now + ANSWER_WAIT_MAX)
            });
            own.questions
                .extend(vault.open.map(|(ticket, _)| (node, Slip { shard: self.shard, ticket, body })));
        }
        let ends = own.vaults.values().filter_map(|vault| Some(vault.open?.1));
        own.next_review = if ledger.applied() < own.last_lock.max(own.last_recovery) {
            now
        } else {
            ends.fold(own.next_survey, Moment::min)
        };
        Ok(())
    }

    fn take_in(&mut self, mailbox: &MailboxId, deposits: &[Deposit]) -> Result<(), Refusal> {
        let Cow::Owned(held) = with_deposits(mailbox, self.held(mailbox), deposits, self.ledger.custody())
        else {
            return Ok(());
        };
        let put = held.record().and_then(|record| Put::pieces(record, Vec::new(), Vec::new()).pop());
        let put = Box::new(put.expect("a lock fits one piece"));
        let copy = |at, reserved| Command::Copy {
            mailbox: *mailbox,
            at,
            reserved,
            put,
            is_whole: false,
            note: None,
        };
        self.propose_record(mailbox, held, copy).map(|()| self.note_change(mailbox))
    }

    /// An entry that full disks refused would hold up expiries. Readers have a [`crate::loan::Loan`] meanwhile, except
    /// after the shard's own loss.
    fn propose_recovery(&mut self, command: &Command<'_>) -> Result<(), Refusal> {
        if !self.replicas.has_room(self.now, self.shard) && !locks::has_own_loss(self.age(), self.ledger) {
            return Err(Refusal::DiskFull);
        }
        self.adopt_rules()?;
        self.leader.depositor.last_recovery = self.propose(command)?;
        Ok(())
    }
}
