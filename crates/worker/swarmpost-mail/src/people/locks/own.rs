//! The worker's own lock: signing other devices out, being signed out, and coming back with the phrase.

use std::collections::BTreeSet;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, SigningKey, codec};
use swarmpost_envelope::{Account, Address, DeviceKeys};
use swarmpost_store::Setting;
use swarmpost_wire::lock::{Lock, Move, Organisation, Rank};
use swarmpost_wire::record::Known;

use super::{Errand, LOCKS, Locks};
use crate::groups::staff::Notice;
use crate::social::{InputError, StaffError};
use crate::{Result, Tx};

const OWN: Setting<Own> = Setting::new("own keys");
/// A move, and the admins who have been told of it.
const ADMINS_TOLD: Setting<(Rank, BTreeSet<Address>)> = Setting::new("admins told of a move");
/// A group whose admins have been away for longer than so many moves must add the worker again.
const SEEDS_MAX: usize = 8;
/// Long enough to tell every group on a bad link.
const JUST_MOVED_MS: u64 = 300_000;

#[derive(Default, Serialize, Deserialize)]
struct Own {
    /// Those of the keys that the worker has moved to, oldest first.
    seeds: Vec<[u8; 32]>,
    /// The one that the worker's list is kept under.
    list: Option<[u8; 32]>,
    /// The last move that others have been told of.
    told: Rank,
    /// Whether the phrase has just been typed, and has yet to be tried on the lock. One that merely stays on a device
    /// never is, or signing that device out would do nothing.
    is_restoring: bool,
    /// Whether it was typed when the mailbox had been revoked.
    reads_by_phrase: bool,
}

/// Whether this device may use the worker's mailbox, as far as it has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// It may.
    SignedIn,
    /// Another device has signed it out. The phrase brings it back.
    SignedOut,
    /// The worker's organisation has revoked the address.
    Revoked,
}

impl Tx<'_> {
    /// The identity's keys, with those that it has moved to.
    pub fn keys(&self) -> Result<DeviceKeys> {
        Ok(self.identity().moved_to(&self.locks().own()?.seeds))
    }

    /// The key that signs a drop. Once the mailbox has a lock, that takes the phrase.
    pub fn drop_key(&self) -> Result<SigningKey> {
        let is_locked = matches!(self.locks().own_lock(), Ok(Some(_)));
        let account = self.identity().account().filter(|_| is_locked);
        Ok(account.map_or_else(|| self.identity().keys().clone(), Account::rescue_keys).signing_key().clone())
    }

    /// Whether this device may use the worker's mailbox.
    pub fn access(&self) -> Result<Access> {
        let Some(lock) = self.locks().own_lock()? else { return Ok(Access::SignedIn) };
        Ok(match lock.key(&self.identity().mailbox()) == self.keys()?.latest().address().0 {
            _ if lock.ruling().is_revoked => Access::Revoked,
            true => Access::SignedIn,
            false => Access::SignedOut,
        })
    }

    /// Whether the worker's lock has yet to be fetched, or has a change that is not known to be in force.
    pub fn is_lock_open(&self) -> Result<bool> {
        self.locks().is_open(&self.identity().address())
    }

    /// Whether this device has signed the others out, and the swarm has yet to take that.
    pub fn is_signing_out(&self) -> Result<bool> {
        let locks = self.locks();
        Ok(locks.errand(&self.identity().address())? == Some(Errand::Offer)
            && locks.own_lock()?.map(|lock| lock.rank()) > Some(locks.own()?.told))
    }

    /// Has the worker's lock fetched.
    pub fn check_lock(&self) -> Result<()> {
        self.locks().look(self.identity().address())
    }

    /// Hears that the phrase has been typed into this device, which is then signed in if it was not.
    pub fn note_phrase_typed(&self) -> Result<()> {
        self.set_setting(OWN, &Own { is_restoring: true, ..self.locks().own()? })?;
        self.check_lock()
    }

    /// Has the swarm note the phrase's key, so that the phrase can overrule any device from then on.
    pub fn pin_phrase(&self) -> Result<()> {
        let lock = self.locks().pinned(self.identity().account())?;
        self.locks().offer(self.identity().address(), lock)
    }

    /// Whether the swarm has done so.
    pub fn is_phrase_pinned(&self) -> Result<bool> {
        let is_own = |lock: Lock| self.identity().account().is_none_or(|it| names_phrase(&lock, it));
        Ok(self.locks().own_lock()?.is_some_and(is_own) && !self.is_lock_open()?)
    }

    /// Signs out every other device. With the `phrase`, that overrules whatever any of them has done. The phrase is not kept.
    ///
    /// Without it another device may be first. [`Tx::access`] says which was, once the lock is [no longer open](Tx::is_lock_open).
    pub fn sign_out_others(&self, phrase: Option<&Account>) -> Result<()> {
        let (locks, me) = (self.locks(), self.identity().address());
        if phrase.is_some_and(|phrase| phrase.device_keys().address() != me) {
            return Err(InputError::from(StaffError::ForeignPhrase).into());
        }
        let (lock, mut own, old) =
            (locks.pinned(phrase.or(self.identity().account()))?, locks.own()?, self.keys()?);
        match phrase {
            Some(phrase) if !names_phrase(&lock, phrase) => {
                return Err(InputError::from(StaffError::Taken).into());
            }
            Some(phrase) => own.recover(&me.mailbox(), &lock, phrase),
            None => self.check_access()?,
        }
        self.devices().before_sign_out()?;
        let seed = self.random(|random| random.random());
        own.add(seed);
        let sealed = Address(lock.rescue())
            .sealing_key()
            .map(|key| key.seal(&info(&me.mailbox()), &codec::encode(&own.seeds)));
        let for_phrase = sealed.and_then(Result::ok).ok_or(InputError::from(StaffError::Taken))?.into();
        let next = Move { key: SigningKey::from_seed(seed).public(), at: self.wall(), for_phrase };
        let next = locks.claim_unanswered(next)?;
        let lock = match phrase {
            Some(phrase) => Some(lock.rescued(&me.mailbox(), phrase.rescue_keys().signing_key(), next)),
            None => lock.moved(&me.mailbox(), old.latest().signing_key(), next),
        };
        self.set_setting(OWN, &Own { is_restoring: false, ..own })?;
        locks.offer(me, lock.ok_or(InputError::from(StaffError::NeedsPhrase))?)
    }

    /// Fails if this device has heard that it is shut out.
    pub(crate) fn check_access(&self) -> Result<()> {
        match self.access()? {
            Access::SignedIn => Ok(()),
            Access::SignedOut => Err(InputError::from(StaffError::SignedOut).into()),
            Access::Revoked => Err(InputError::from(StaffError::YouAreRevoked).into()),
        }
    }
}

impl Locks<'_> {
    /// Gives an organisation the right to revoke the mailbox. Returns the lock that says so.
    pub(crate) fn employ(self, by: Organisation) -> Result<Lock> {
        let (me, phrase) = (self.0.identity().address(), self.0.identity().account());
        let lock = self.pinned(phrase)?;
        let lock = match (lock.employer(), phrase) {
            (Some(known), _) if known == by => lock,
            (Some(_), _) => return Err(InputError::from(StaffError::OtherOrganisation).into()),
            (None, Some(phrase)) if !names_phrase(&lock, phrase) => {
                return Err(InputError::from(StaffError::Taken).into());
            }
            (None, Some(phrase)) => lock.employed(&me.mailbox(), phrase.rescue_keys().signing_key(), by),
            (None, None) => return Err(InputError::from(StaffError::PhraseForgotten).into()),
        };
        self.offer(me, lock.clone()).map(|()| lock)
    }

    pub(crate) fn seeds(self) -> Result<Vec<[u8; 32]>> {
        Ok(self.own()?.seeds)
    }

    /// Starts a new device with the keys of another, whose lock had come to `rank`.
    pub(crate) fn take_granted(self, seeds: Vec<[u8; 32]>, rank: Rank) -> Result<()> {
        let mut own = Own { list: seeds.last().copied(), told: rank, ..self.own()? };
        seeds.into_iter().for_each(|seed| own.add(seed));
        self.0.set_setting(OWN, &own).and_then(|()| self.0.check_lock())
    }

    /// The same from a backup, which puts the lock back if the network has lost it. Only the phrase signs a device in, so
    /// one that is not being restored takes nothing.
    pub(crate) fn take_backed_up(self, seeds: Vec<[u8; 32]>, lock: Lock) -> Result<()> {
        let (me, own) = (self.0.identity().address(), self.own()?);
        let is_new = own.is_restoring && own.seeds.is_empty() && self.0.groups().is_list_unread()?;
        if !is_new || !lock.is_authentic(&me.mailbox()) {
            return Ok(());
        }
        self.take_granted(seeds, lock.rank()).and_then(|()| self.offer(me, lock))
    }

    /// The key that fetches the worker's mail, and the record that it is of. `None` while that is being settled.
    pub(crate) fn reader(self) -> Result<Option<(SigningKey, Option<Known>)>> {
        let tx = self.0;
        if self.holds_up_reading()? {
            return Ok(None);
        }
        let seen = LOCKS.get(tx, tx.identity().address().as_bytes())?.map(|watched| watched.seen);
        // With a key that is refused, a fetch fails, and still hears when the record changes.
        let key = self.key_in_force()?.unwrap_or_else(|| tx.identity().signing_key().clone());
        Ok(Some((key, seen.map(|(id, _)| Known { id, ..Known::default() }))))
    }

    pub(super) fn holds_up_reading(self) -> Result<bool> {
        Ok(self.0.is_lock_open()?
            && (self.own()?.is_restoring || self.lacks_own_lock()? || self.key_in_force()?.is_none()))
    }

    /// Whether it was linked after a move, and has yet to see the lock. The address's key would only be refused.
    fn lacks_own_lock(self) -> Result<bool> {
        Ok(!self.own()?.seeds.is_empty() && self.own_lock()?.is_none())
    }

    /// The key that the swarm lets read, if this device has it.
    pub(crate) fn key_in_force(self) -> Result<Option<SigningKey>> {
        let (tx, own) = (self.0, self.own()?);
        let watched = LOCKS.get(tx, tx.identity().address().as_bytes())?;
        let reader = watched.map_or(tx.identity().address().0, |watched| watched.seen.1);
        let rescue = tx.identity().account().filter(|_| own.reads_by_phrase).map(Account::rescue_keys);
        let moved = own.seeds.iter().rev().map(|seed| SigningKey::from_seed(*seed));
        let first = [tx.identity().keys()].into_iter().chain(&rescue).map(|keys| keys.signing_key().clone());
        Ok(first.chain(moved).find(|key| key.public() == reader))
    }

    /// The keys that the worker's list is kept under. Devices that were signed out can neither find nor open it.
    pub(crate) fn list_keys(self) -> Result<DeviceKeys> {
        Ok(self.own()?.list.map_or_else(|| self.0.identity().keys().clone(), DeviceKeys::from_seed))
    }

    /// Whether a restored device must read its lock before its list, which a thief may have been writing to, and before it
    /// sends, since its mail would lack the key in force.
    ///
    /// Where the phrase is the key itself, a thief has that too, and nothing is gained by waiting.
    pub(crate) fn holds_up_list(self) -> Result<bool> {
        Ok(self.0.identity().account().is_some_and(Account::is_above_devices)
            && self.own()?.is_restoring
            && self.0.is_lock_open()?)
    }

    /// Whether the list in hand is under a key that signed-out devices have. It is then only read.
    pub(crate) fn is_list_moving(self) -> Result<bool> {
        self.own().map(|own| own.list != own.seeds.last().copied())
    }

    /// Goes on to the list under the next key, once this one has been read with the move in force. Any of them may
    /// hold what only a lost device knew.
    pub(super) fn move_list(self) -> Result<()> {
        let (groups, own) = (self.0.groups(), self.own()?);
        if !self.is_list_moving()?
            || self.0.is_lock_open()?
            || groups.is_list_unread()?
            || groups.is_list_in_doubt()?
        {
            return Ok(());
        }
        self.keep_list_under(own.seeds.get(own.list_place()).copied(), own)
    }

    /// For a restored device that has found no list: tries the key before, if there is one. The device that moved may
    /// have been lost before it wrote.
    pub(crate) fn try_earlier_list(self) -> Result<bool> {
        let own = self.own()?;
        if own.list.is_none() {
            return Ok(false);
        }
        let earlier = own.list_place().checked_sub(2).map(|place| own.seeds[place]);
        self.keep_list_under(earlier, own).map(|()| true)
    }

    fn keep_list_under(self, list: Option<[u8; 32]>, own: Own) -> Result<()> {
        self.0.set_setting(OWN, &Own { list, ..own })?;
        self.0.groups().start_list_again()
    }

    pub(super) fn settle_own(self, lock: Option<&Lock>) -> Result<()> {
        let (tx, mut own) = (self.0, self.own()?);
        let waiting = tx.outgoing().mailboxes()?;
        tx.changes.borrow_mut().outbox.extend(waiting);
        if self.is_list_moving()? {
            tx.groups().list_is_behind().and_then(|()| tx.groups().read_list_again())?;
        }
        if std::mem::take(&mut own.is_restoring) {
            let before = own.seeds.clone();
            if let Some((lock, phrase)) = lock.zip(tx.identity().account()) {
                own.recover(&tx.identity().mailbox(), lock, phrase);
                (own.reads_by_phrase, own.told) = (lock.ruling().is_revoked, lock.rank());
            }
            if own.seeds == before {
                return tx.set_setting(OWN, &own);
            }
            // A new device skips the earlier lists, which a thief may have gone on writing to.
            let list = if tx.groups().is_list_unread()? { own.seeds.last().copied() } else { own.list };
            self.keep_list_under(list, own)?;
            return tx.groups().try_new_keys();
        }
        let is_own = |lock: &&Lock| {
            own.seeds.last().is_some_and(|seed| {
                SigningKey::from_seed(*seed).public() == lock.key(&tx.identity().mailbox())
            })
        };
        let Some(lock) = lock.filter(is_own).filter(|lock| lock.rank() > own.told) else { return Ok(()) };
        tx.set_setting(OWN, &Own { told: lock.rank(), ..own })?;
        tx.groups().try_new_keys()?;
        self.tell_of_move(lock.rank())?;
        tx.groups().claim_saved()
    }

    /// Tells of the worker's move those admins who have not been told: of a group that was taken up or found since, or
    /// who have been promoted.
    pub(super) fn tell_new_admins(self) -> Result<()> {
        let (tx, rank) = (self.0, self.own()?.told);
        if rank == Rank::default() || tx.access()? != Access::SignedIn {
            return Ok(());
        }
        let mut told = tx.setting(ADMINS_TOLD)?.filter(|(of, _)| *of == rank).unwrap_or_default().1;
        let before = told.len();
        for (admin, group) in tx.groups().trusted_admins()? {
            if admin != tx.identity().address() && told.insert(admin) {
                tx.groups().tell(admin, Notice::Moved { group })?;
            }
        }
        if told.len() == before { Ok(()) } else { tx.set_setting(ADMINS_TOLD, &(rank, told)) }
    }

    /// Tells the registrar, the admins of the worker's groups, and everybody whom the worker knows.
    fn tell_of_move(self, rank: Rank) -> Result<()> {
        let (tx, mut told) = (self.0, self.0.groups().trusted_admins()?);
        tx.set_setting(ADMINS_TOLD, &(rank, told.keys().copied().collect()))?;
        let is_known = |about: &crate::people::contacts::About| {
            about.group.is_none() && !about.blocked && (about.name.is_some() || about.written_to)
        };
        let known = tx.every_about()?.into_iter().filter(|(_, about)| is_known(about)).map(|(key, _)| key);
        for person in known.chain(tx.staff().organisation()?.map(|by| by.registrar)) {
            told.entry(Address(person)).or_default();
        }
        told.remove(&tx.identity().address());
        told.into_iter().try_for_each(|(person, group)| tx.groups().tell(person, Notice::Moved { group }))
    }

    /// The worker's lock, or else a first one.
    fn pinned(self, phrase: Option<&Account>) -> Result<Lock> {
        let first = |phrase: &Account| {
            Lock::pinned(self.0.identity().signing_key(), phrase.rescue_keys().address().0)
        };
        Ok(self.own_lock()?.or(phrase.map(first)).ok_or(InputError::from(StaffError::NeedsPhrase))?)
    }

    pub(crate) fn has_just_moved(self) -> Result<bool> {
        let at = self.own_lock()?.and_then(|lock| Some(lock.moves().next_back()?.at));
        Ok(at.is_some_and(|at| at.0.abs_diff(self.0.wall().0) < JUST_MOVED_MS))
    }

    pub(crate) fn own_lock(self) -> Result<Option<Lock>> {
        self.of(&self.0.identity().address())
    }

    fn own(self) -> Result<Own> {
        Ok(self.0.setting(OWN)?.unwrap_or_default())
    }
}

impl Own {
    /// How many of the seeds lead up to the list's.
    fn list_place(&self) -> usize {
        self.seeds.iter().position(|seed| Some(*seed) == self.list).map_or(0, |place| place + 1)
    }

    fn add(&mut self, seed: [u8; 32]) {
        self.seeds.retain(|known| *known != seed);
        self.seeds.push(seed);
        self.seeds.drain(..self.seeds.len().saturating_sub(SEEDS_MAX));
    }

    /// Takes the seeds that the lock's moves have sealed for the phrase. A thief's may hold anything.
    fn recover(&mut self, mailbox: &MailboxId, lock: &Lock, phrase: &Account) {
        let rescue = phrase.rescue_keys();
        for one in lock.moves() {
            let opened = rescue.opening_key().open(&info(mailbox), one.parts().0).unwrap_or_default();
            let seeds: Vec<[u8; 32]> = codec::decode(&opened).unwrap_or_default();
            if seeds.last().is_some_and(|last| SigningKey::from_seed(*last).public() == one.key) {
                seeds.into_iter().for_each(|seed| self.add(seed));
            }
        }
    }
}

fn names_phrase(lock: &Lock, phrase: &Account) -> bool {
    lock.rescue() == phrase.rescue_keys().address().0
}

fn info(mailbox: &MailboxId) -> Vec<u8> {
    codec::encode(&("swarmpost 5 seeds for the phrase", mailbox))
}
