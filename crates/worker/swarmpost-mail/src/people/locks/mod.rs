//! The locks that this device keeps in force: its owner's, those of people who have signed a device out, and a registrar's staff's.
//!
//! For each, the device offers the swarm what it knows and looks at what came of that, until the swarm lacks nothing.
//! `docs/protocol/staff.md` explains them.

mod job;
mod late;
mod own;
mod rivals;

pub(crate) use job::LockJob;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, ShardId, SigningKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_map::{EpochName, Map};
use swarmpost_staff::Moves;
use swarmpost_store::Setting;
use swarmpost_wire::dates::Dates;
use swarmpost_wire::lock::{Lock, Rank};
use swarmpost_wire::mail::{Op, Refusal};
use swarmpost_wire::record::{Known, RecordId, RecordPage};

pub use own::Access;

use crate::social::{Answered, Task, TaskName, Urgency};
use crate::table::{Kind, Table};
use crate::{Result, Tx};

const LOCKS: Table<Watched> = Table::new(Kind::Lock);
const ERRANDS: Table<(Address, Errand)> = Table::new(Kind::Errand);
/// Looks at a whole crowd's locks. They are kept apart, so that no other errand waits among them.
const SWEEPS: Table<(Address, Errand)> = Table::new(Kind::Sweep);
const MOVES: Table<(Address, Moves)> = Table::new(Kind::Moves);
/// Each shard's epoch when this device last had its locks there looked at.
const EPOCHS: Setting<Vec<EpochName>> = Setting::new("epochs of locks");
/// So many are under way at once. It is far more than one swarm's share, which may be down.
const ERRANDS_AT_ONCE: u32 = 1024;
/// Long enough to dial on a bad link.
const NEW_FOR_MS: u64 = 30_000;

#[derive(Serialize, Deserialize)]
struct Watched {
    person: Address,
    /// All that this device knows.
    lock: Lock,
    /// The swarm's record at the last look, and the key that read under it.
    seen: (RecordId, PublicKey),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Errand {
    /// Somebody may have changed it. The number tells an answer to this from one that was asked for before.
    Look(u32),
    Offer,
    /// The look after an offer.
    Confirm,
}

/// What the rest of this crate needs of locks.
#[derive(Clone, Copy)]
pub(crate) struct Locks<'a>(&'a Tx<'a>);

impl Tx<'_> {
    pub(crate) fn locks(&self) -> Locks<'_> {
        Locks(self)
    }

    /// Whether the swarm has shown that no key of this device's reads the worker's mailbox.
    pub fn is_shut_out(&self) -> Result<bool> {
        let Some(watched) = LOCKS.get(self, self.identity().address().as_bytes())? else { return Ok(false) };
        Ok(self.locks().reader()?.is_some_and(|(key, _)| key.public() != watched.seen.1))
    }
}

impl Locks<'_> {
    pub(crate) fn of(self, person: &Address) -> Result<Option<Lock>> {
        Ok(LOCKS.get(self.0, person.as_bytes())?.map(|watched| watched.lock))
    }

    /// Has an authentic `lock` brought into force, as far as the swarm's allows.
    pub(crate) fn offer(self, person: Address, lock: Lock) -> Result<()> {
        let old = LOCKS.get(self.0, person.as_bytes())?;
        let seen = old.as_ref().map_or((RecordId::default(), person.0), |old| old.seen);
        let lock = old.map_or(lock.clone(), |old| old.lock.merged(&lock));
        LOCKS.put(self.0, person.as_bytes(), &Watched { person, lock, seen })?;
        self.set_errand(person, Some(Errand::Offer))
    }

    /// Has a lock fetched.
    pub(crate) fn look(self, person: Address) -> Result<()> {
        match self.errand(&person)? {
            Some(Errand::Offer) => Ok(()),
            Some(Errand::Confirm) => self.set_errand(person, Some(Errand::Offer)),
            _ => self.set_errand(person, Some(Errand::Look(self.0.random(rand::RngExt::random)))),
        }
    }

    /// The same, unless that is under way already.
    pub(crate) fn look_soon(self, person: Address) -> Result<()> {
        if ERRANDS.get(self.0, person.as_bytes())?.is_some() { Ok(()) } else { self.look(person) }
    }

    /// The same for one of thousands, after all other work.
    pub(crate) fn sweep(self, person: Address) -> Result<()> {
        if person == self.0.identity().address() || ERRANDS.get(self.0, person.as_bytes())?.is_some() {
            return self.look(person);
        }
        self.0.changes.borrow_mut().groups = true;
        SWEEPS.put(self.0, person.as_bytes(), &(person, Errand::Look(self.0.random(rand::RngExt::random))))
    }

    /// Has a lock fetched, since there is something to offer for it.
    pub(crate) fn look_before_offering(self, person: Address) -> Result<()> {
        self.set_errand(person, Some(Errand::Confirm))
    }

    /// Whether the swarm has yet to be heard on it.
    pub(crate) fn is_open(self, person: &Address) -> Result<bool> {
        Ok(self.errand(person)?.is_some())
    }

    /// Everybody of whom that holds.
    pub(crate) fn open(self) -> Result<Vec<Address>> {
        Ok(ERRANDS.all(self.0)?.into_iter().chain(SWEEPS.all(self.0)?).map(|(person, _)| person).collect())
    }

    /// How many offers are not yet in force.
    pub(crate) fn owed(self) -> Result<u64> {
        Ok(ERRANDS.all(self.0)?.iter().filter(|(_, errand)| !matches!(errand, Errand::Look(_))).count()
            as u64)
    }

    /// Whether somebody has said that they have signed a device out, and their lock has yet to be read.
    pub(crate) fn is_looking(self) -> Result<bool> {
        Ok(!SWEEPS.is_empty(self.0)?
            || ERRANDS
                .some(self.0, ERRANDS_AT_ONCE)?
                .iter()
                .any(|(_, errand)| matches!(errand, Errand::Look(_))))
    }

    /// The same for one person.
    pub(crate) fn is_looking_at(self, person: &Address) -> Result<bool> {
        Ok(matches!(self.errand(person)?, Some(Errand::Look(_))))
    }

    pub(crate) fn moves(self, person: &Address) -> Result<Moves> {
        Ok(MOVES.get(self.0, person.as_bytes())?.map(|(_, moves)| moves).unwrap_or_default())
    }

    /// The key in force of everybody who is known to have moved.
    pub(crate) fn latest_keys(self) -> Result<BTreeMap<Address, (Rank, PublicKey)>> {
        Ok(MOVES
            .all(self.0)?
            .into_iter()
            .filter_map(|(person, moves)| Some((person, moves.latest()?)))
            .collect())
    }

    /// Notes a person's moves. Returns whether any is news.
    pub(crate) fn hear_moves(self, person: Address, moves: &Moves) -> Result<bool> {
        if moves.latest().is_none() {
            return Ok(false);
        }
        let old = self.moves(&person)?;
        let new = old.merged(moves);
        if new != old {
            MOVES.put(self.0, person.as_bytes(), &(person, new))?;
            self.0.groups().hear_doubted(person).map(|()| true)
        } else {
            Ok(false)
        }
    }

    /// A shard that begins an epoch may have lost a lock. This reads no lock unless one has.
    pub(crate) fn follow_map(self, map: &Map) -> Result<()> {
        if LOCKS.is_empty(self.0)? {
            return Ok(());
        }
        let epochs =
            Vec::from_iter((0..map.shards.len() as u32).map(|shard| map.epochs(ShardId(shard)).current()));
        let old = self.0.setting(EPOCHS)?.unwrap_or_default();
        if old == epochs {
            return Ok(());
        }
        self.0.set_setting(EPOCHS, &epochs)?;
        self.0.staff().forget_asked_locks()?;
        let shard = |person: &Address| map.shard_of(&person.mailbox()).0 as usize;
        self.look_at(|person| old.get(shard(person)) != epochs.get(shard(person)))
    }

    /// Has some people's locks looked at, if they shut anybody out. The worker's own comes with each fetch.
    pub(crate) fn look_at(self, is_in_doubt: impl Fn(&Address) -> bool) -> Result<()> {
        let me = self.0.identity().address();
        let mut all = LOCKS.all(self.0)?.into_iter().filter(|one| one.lock.shuts_out() && one.person != me);
        all.try_for_each(|one| if is_in_doubt(&one.person) { self.look(one.person) } else { Ok(()) })
    }

    pub(crate) fn tasks(self) -> Result<Vec<(TaskName, Urgency)>> {
        self.move_list()?;
        self.tell_new_admins()?;
        let me = self.0.identity().address();
        let mut errands = ERRANDS.some(self.0, ERRANDS_AT_ONCE)?;
        errands.extend(self.errand(&me)?.map(|errand| (me, errand)));
        let mut awaited = self.0.staff().awaited()?;
        awaited.retain(|person| errands.iter().all(|(other, _)| other != person));
        let own = if self.holds_up_reading()? { Urgency::Reading } else { Urgency::Plain };
        let urgency = |person, errand| match errand {
            _ if person == me => own,
            Errand::Look(_) => Urgency::Optional,
            _ => Urgency::Plain,
        };
        let sweeps = SWEEPS.some(self.0, ERRANDS_AT_ONCE)?.into_iter();
        Ok(sweeps
            .map(|(person, _)| (TaskName::Lock(person), Urgency::Bulk))
            .chain(
                errands.into_iter().map(|(person, errand)| (TaskName::Lock(person), urgency(person, errand))),
            )
            .chain(awaited.into_iter().map(|person| (TaskName::Lock(person), Urgency::Optional)))
            .collect())
    }

    pub(crate) fn task(self, person: Address) -> Result<Option<Task>> {
        let task = |op, doubts| Some(Task::other(TaskName::Lock(person), person.mailbox(), op, None, doubts));
        Ok(match (self.errand(&person)?, self.of(&person)?) {
            (None, _) if !self.0.staff().awaited()?.contains(&person) => None,
            (Some(Errand::Offer), Some(lock)) => {
                let key = self.maker_of_news(&person, &lock)?;
                Some(Task::other(TaskName::Lock(person), person.mailbox(), Op::Lock(lock.into()), key, 0))
            }
            (Some(Errand::Look(doubts)), _) => task(Op::GetRecord(Known::default()), doubts),
            _ => task(Op::GetRecord(Known::default()), 0),
        })
    }

    /// The key of a ruling or a move that this device has only just made. Signing with it has the swarm's clock date that.
    fn maker_of_news(self, person: &Address, lock: &Lock) -> Result<Option<SigningKey>> {
        let (tx, me) = (self.0, self.0.identity().address());
        let is_new = |made_at: WallTime| made_at.0.abs_diff(tx.wall().0) < NEW_FOR_MS;
        Ok(if *person == me {
            let key = tx.keys()?.latest().signing_key().clone();
            lock.moves()
                .next_back()
                .is_some_and(|last| last.key == key.public() && is_new(last.at))
                .then_some(key)
        } else {
            let is_registrar = lock.employer().is_some_and(|by| by.registrar == me.0);
            let made_at = lock.ruling().made_at();
            // If this clock is behind the last ruling, the serial only follows that one's, and is no time.
            let is_news = is_new(made_at) || made_at > tx.wall() && tx.staff().has_order_for(person)?;
            (is_registrar && is_news).then(|| tx.identity().signing_key().clone())
        })
    }

    /// Hears that a request has been carried out, or else why it was turned down.
    pub(crate) fn take_reply(self, person: Address, op: &Op, refusal: Option<&Refusal>) -> Result<Answered> {
        match (op, refusal) {
            // If there is more to offer by now, the look finds that.
            (Op::Lock(_), None) => {
                self.note_postmark_shown(&person)?;
                self.set_errand(person, Some(Errand::Confirm))?
            }
            // The mailbox has a record of another kind, and will never take a lock.
            (Op::Lock(_), Some(Refusal::NotOwner)) => {
                LOCKS.remove(self.0, person.as_bytes())?;
                self.settle(person, None)?;
            }
            _ => return Ok(Answered::Refused),
        }
        Ok(Answered::Done)
    }

    /// Takes the swarm's record. `doubts` is that of the task that asked for it, and absent if a fetch has brought it.
    pub(crate) fn take_record(
        self,
        person: Address,
        doubts: Option<u32>,
        pages: &[RecordPage],
    ) -> Result<Answered> {
        let (tx, mailbox, errand) = (self.0, person.mailbox(), self.errand(&person)?);
        let record = pages.first().and_then(|page| page.record.as_ref());
        let theirs = record.and_then(Lock::of).filter(|lock| lock.is_authentic(&mailbox));
        if let Some(theirs) = &theirs {
            tx.staff().hear_dates(&person, theirs, record.and_then(Dates::of))?;
        }
        let lock = match (theirs.as_ref().zip(record), self.of(&person)?) {
            (Some(theirs), ours) => {
                Some(self.reconciled(&person, theirs, ours.as_ref().unwrap_or(theirs.0))?)
            }
            (None, ours) => ours,
        };
        let looked = || Ok(if tx.staff().note_look(person)? { Answered::Again } else { Answered::Done });
        let Some(lock) = lock else { return self.settle(person, None).and_then(|()| looked()) };
        let lock = tx.staff().with_ruling(&person, lock)?;
        let seen =
            record.map_or((RecordId::default(), person.0), |signed| (signed.id(), signed.record.reader));
        LOCKS.put(tx, person.as_bytes(), &Watched { person, lock: lock.clone(), seen })?;
        self.hear_claims(&person, &lock)?;
        tx.changes.borrow_mut().mailboxes |= person == tx.identity().address();
        if theirs.as_ref() != Some(&lock) {
            return self.set_errand(person, Some(Errand::Offer)).map(|()| Answered::Done);
        }
        // Until a mirror has it, the loss of one swarm would undo it.
        let awaits_mirror = pages.last().and_then(RecordPage::keeping).is_some_and(|it| it.awaits_mirror);
        match errand {
            Some(Errand::Offer | Errand::Confirm) if awaits_mirror => Ok(Answered::Again),
            Some(Errand::Look(wanted)) if doubts.is_some_and(|asked| asked != wanted) => Ok(Answered::Done),
            _ => self.settle(person, Some(&lock)).and_then(|()| looked()),
        }
    }

    /// Acts on the lock that is in force.
    fn settle(self, person: Address, lock: Option<&Lock>) -> Result<()> {
        let tx = self.0;
        self.set_errand(person, None)?;
        tx.courier().hear_lock(&person)?;
        if person == tx.identity().address() {
            self.settle_own(lock)?;
        }
        let moves = lock.map(|lock| Moves::of(lock, tx.wall())).unwrap_or_default();
        if self.hear_moves(person, &moves)? {
            tx.devices().note_moves(person)?;
            tx.groups().follow_moves(&BTreeSet::from([person]))?;
        }
        tx.staff().review_new_keys(person)?;
        tx.groups().hear_doubted(person)?;
        tx.staff().hear_lock(&person, lock)?;
        tx.review_withheld()?;
        tx.timers().undo_forged()
    }

    fn errand(self, person: &Address) -> Result<Option<Errand>> {
        let errand = ERRANDS.get(self.0, person.as_bytes())?;
        Ok(errand.or(SWEEPS.get(self.0, person.as_bytes())?).map(|(_, errand)| errand))
    }

    fn set_errand(self, person: Address, errand: Option<Errand>) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        self.0.changes.borrow_mut().mailboxes |= person == self.0.identity().address();
        if self.is_looking_at(&person)? {
            self.0.changes.borrow_mut().outbox.push(person.mailbox());
        }
        if SWEEPS.get(self.0, person.as_bytes())?.is_some() {
            SWEEPS.remove(self.0, person.as_bytes())?;
        }
        match errand {
            Some(errand) => ERRANDS.put(self.0, person.as_bytes(), &(person, errand)),
            None => ERRANDS.remove(self.0, person.as_bytes()),
        }
    }
}
