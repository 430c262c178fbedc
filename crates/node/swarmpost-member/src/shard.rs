//! One shard at one member: keeping its ledger in step with its log.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, Moment, Now, ShardId};
use swarmpost_map::{Network, SavedAt};
use swarmpost_replica::{Entry, KIND_DATA, KIND_EMPTY, Lead, ReadError, Replicas};

use crate::clock::Clock;
use crate::command::Command;
use crate::keeper::Keeper;
use crate::leader::Leader;
use crate::ledger::{Fault, Ledger, custody_and_expiry};
use crate::loan::Loan;
use crate::locks;

/// The most log that one shard applies in one flush.
const STEP_BYTES: usize = 2 << 20;
/// A ledger this many entries behind neither leads nor answers readers.
const LAG_ENTRIES_MAX: u64 = 8192;

#[derive(Default)]
pub struct Shard {
    /// `None` until it is started from the log's snapshot.
    pub ledger: Option<Ledger>,
    pub leader: Option<Leader>,
    pub loan: Option<Loan>,
    /// Runs from the last time that the ledger applied, so a change of leader loses none.
    pub clock: Clock,
    /// Who could take a proposal at the last step.
    pub lead: Option<Lead>,
    pub standing: Standing,
    /// Whether the ledger came from the index or a peer, and not from a replay since the node started.
    pub loaded: bool,
    /// Whether the lead has been declined.
    pub declined: bool,
    pub next_chores: Moment,
    pub requests_total: u64,
    /// The last index that the log was asked to compact.
    compacted: u64,
    /// What had been applied when each of the last two rounds began.
    applied_at_rounds: [u64; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// The ledger has not been compared with the log since either was opened.
    #[default]
    Unchecked,
    /// The ledger is far behind, or held up by a damaged entry.
    Lagging,
    InStep,
    /// The log is not here, and has not been since then.
    Absent(Moment),
    /// The log cannot be applied, for this reason.
    Broken(String),
}

/// What one step applied.
#[derive(Default)]
pub struct Step {
    pub bytes: usize,
    pub recipients: BTreeSet<MailboxId>,
    /// Whether another step could be taken at once.
    pub more: bool,
}

impl Shard {
    pub fn loaded(ledger: Ledger, now: Now) -> Self {
        let (clock, standing) =
            (Clock::starting_at(ledger.calendar().time(), now), Standing::Absent(now.moment));
        Self { ledger: Some(ledger), clock, loaded: true, standing, ..Self::default() }
    }

    /// The ledger, if it may be used for requests.
    pub fn serving(&self) -> Option<&Ledger> {
        self.ledger.as_ref().filter(|_| self.standing == Standing::InStep)
    }

    pub fn is_lagging(&self) -> bool {
        self.standing == Standing::Lagging
    }

    /// Whether it is far behind, or its next step would read the disk. Many small logs weigh as much as one large one.
    pub fn is_replaying(&self, id: ShardId, replicas: &Replicas) -> bool {
        let applied = self.ledger.as_ref().map(Ledger::applied).or(replicas.snapshot(id).map(|it| it.index));
        let must_read = applied.is_some_and(|applied| {
            Some(applied) < replicas.committed(id) && !replicas.is_in_memory(id, applied + 1)
        });
        self.is_lagging() || (must_read && !matches!(self.standing, Standing::Broken(_)))
    }

    /// Whether the next entry is damaged, and every peer has been asked for it in vain.
    pub fn is_held_up(&self, id: ShardId, now: Now, replicas: &Replicas) -> bool {
        self.is_lagging()
            && self
                .ledger
                .as_ref()
                .is_some_and(|ledger| replicas.is_past_mending(now, id, ledger.applied() + 1))
    }

    /// Whether it could serve without its peers: no hole lies ahead, and a ledger from one of them has been saved.
    pub fn stands_alone(&self, id: ShardId, replicas: &Replicas) -> bool {
        self.ledger.as_ref().is_some_and(|ledger| {
            Some(ledger.applied()) >= replicas.committed(id) && (!self.loaded || ledger.was_ever_saved())
        })
    }

    /// Whether this log may have saved mail that the maker of `snapshot` has lost.
    pub fn may_have_lost_mail(&self, id: ShardId, replicas: &Replicas, snapshot: &[u8]) -> bool {
        let Some(ledger) = self.serving() else { return true };
        let Some(own) = ledger.custody() else { return false };
        let (theirs, epoch) =
            (custody_and_expiry(snapshot).0.unwrap_or_default().epochs, own.epochs.current());
        let is_lost = |(index, _)| {
            let term = replicas.term(id, index).and_then(|term| own.term_in_epoch(term)).unwrap_or(u8::MAX);
            index > ledger.expired().main
                && theirs.cut_of(SavedAt { epoch, term, index, ..SavedAt::default() }).is_some()
        };
        theirs.after(epoch).is_none_or(|later| later.is_empty() || later.iter().any(|it| it.loss.is_some()))
            || ledger.witness().is_some_and(is_lost)
    }

    /// Applies some of what has been committed.
    pub fn step(
        &mut self,
        id: ShardId,
        now: Now,
        replicas: &mut Replicas,
        keeper: &mut Keeper,
    ) -> Result<Step, Fault> {
        let (Some(committed), Some(snapshot)) = (replicas.committed(id), replicas.snapshot(id)) else {
            if !matches!(self.standing, Standing::Absent(_)) {
                self.standing = Standing::Absent(now.moment);
            }
            return Ok(Step::default());
        };
        let first_term = replicas.history(id).unwrap_or_default().first_term();
        let ledger = match (&mut self.ledger, &self.standing) {
            (_, Standing::Broken(_)) => return Ok(Step::default()),
            (Some(ledger), _) => ledger,
            (unstarted, _) => {
                let mut ledger = keeper.start((snapshot.index, snapshot.term), &snapshot.data)?;
                ledger.begin_in_history(first_term);
                self.clock = Clock::starting_at(ledger.calendar().time(), now);
                unstarted.insert(ledger)
            }
        };
        let checked = matches!(self.standing, Standing::Lagging | Standing::InStep);
        if replicas.term(id, ledger.applied()) != Some(ledger.applied_term())
            || ledger.predates_history(first_term)
            || !(checked || has_witness(id, ledger, replicas))
        {
            return Err(Fault::Mismatch);
        }

        let mut step = Step::default();
        let mut held_up = false;
        let time = ledger.calendar().time();
        if ledger.applied() < committed {
            match replicas.entries(id, ledger.applied() + 1, committed, STEP_BYTES) {
                Ok(entries) => step = apply(ledger, &entries, keeper)?,
                Err(ReadError::Compacted) => return Err(Fault::Mismatch),
                Err(ReadError::Damaged | ReadError::Absent) => held_up = true,
            }
        }
        if ledger.calendar().time() != time {
            self.clock = Clock::starting_at(ledger.calendar().time(), now);
        }
        let lag = committed.saturating_sub(ledger.applied());
        step.more = lag > 0 && !held_up;
        self.standing = if held_up || lag > LAG_ENTRIES_MAX { Standing::Lagging } else { Standing::InStep };

        // Expired mail shares its segment with later entries. Once none is mail and the followers have had time, all go.
        let is_spent = !ledger.has_mail()
            && ledger.mailbox_count() > 0
            && self.applied_at_rounds == [ledger.applied(); 2];
        let forgotten =
            if is_spent { ledger.applied() } else { ledger.forgotten() }.min(committed).min(ledger.applied());
        // The snapshot's counters are fsynced before any segment goes.
        if forgotten > self.compacted
            && replicas.snapshot(id).is_some_and(|snapshot| snapshot.index < forgotten)
        {
            replicas.compact(id, forgotten, ledger.snapshot().into());
            self.compacted = forgotten;
        }
        Ok(step)
    }

    /// Whether this member's readers must wait, since some lock may still be missing.
    pub fn awaits_locks(&self, id: ShardId, network: &Network, replicas: &Replicas) -> bool {
        let age = locks::age(network, replicas, id);
        let has_borrowed = self.loan.as_ref().is_some_and(|loan| loan.age == age && loan.is_complete);
        self.ledger.as_ref().is_some_and(|ledger| {
            let is_behind = ledger.custody().is_some_and(|custody| custody.age.maps > age.maps);
            locks::is_unsettled(age, ledger)
                && (!has_borrowed || is_behind || locks::has_own_loss(age, ledger))
        })
    }

    /// Lets time count only while this member could serve the shard's readers.
    pub fn keep_time(&mut self, id: ShardId, now: Now, network: &Network, replicas: &Replicas) {
        let awaits_locks = self.awaits_locks(id, network, replicas);
        let is_served = self.standing == Standing::InStep && !awaits_locks && replicas.is_in_service(now, id);
        self.clock.run_if(is_served, now);
        if let Some(leader) = &mut self.leader {
            leader.clock.run_if(is_served, now);
        }
    }

    /// Notes whether the log stands still, and lets the next step ask again for a compaction that did not happen.
    pub fn start_round(&mut self) {
        self.applied_at_rounds = [self.applied_at_rounds[1], self.ledger.as_ref().map_or(0, Ledger::applied)];
        self.compacted = 0;
        self.loan.iter_mut().for_each(Loan::review);
    }
}

fn apply(ledger: &mut Ledger, entries: &[Entry], keeper: &mut Keeper) -> Result<Step, Fault> {
    let (mut step, mut items) = (Step::default(), 0);
    let (head_bytes, expired) = (ledger.head_bytes_total(), ledger.expired().main);
    for entry in entries {
        // Any other empty entry begins a term.
        if entry.kind == KIND_EMPTY && entry.term == ledger.applied_term() {
            ledger.note_blank(entry.index);
        }
        let command = if entry.kind == KIND_DATA { &entry.data[..] } else { &[] };
        if let Some(recipient) = ledger.apply(entry.index, entry.term, command)? {
            step.recipients.insert(recipient);
            items += 1;
        }
        step.bytes += entry.data.len();
    }
    keeper.note_applied(items, step.bytes as u64, ledger.head_bytes_total() - head_bytes);
    if ledger.expired().main != expired {
        keeper.note_expired();
    }
    Ok(step)
}

/// Whether the log holds the ledger's newest item where the ledger says, as far as can be told.
fn has_witness(id: ShardId, ledger: &Ledger, replicas: &mut Replicas) -> bool {
    let Some((index, message)) = ledger.witness() else { return true };
    let Ok(entries) = replicas.entries(id, index, index, 0) else { return true };
    entries
        .iter()
        .all(|entry| matches!(Command::decode(&entry.data), Ok(Command::Mail(mail)) if mail.id == message))
}
