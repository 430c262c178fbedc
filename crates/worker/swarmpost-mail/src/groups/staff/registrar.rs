//! What the registrar does about one person: inviting, admitting, revoking, reinstating and replacing them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;
use swarmpost_staff::sheet::fold;
use swarmpost_staff::{Code, Entry, Holder, Registry};
use swarmpost_store::Setting;
use swarmpost_wire::lock::{Lock, Ruling};

use super::orders::{FAILED, Order};
use super::{Colleague, Notice, Person, Rebuff, Role, Staff, StaffError};
use crate::social::InputError;
use crate::table::{Kind, Table};
use crate::{Result, Tx};

/// Those whose requests are sound, until their swarms have shown that this registrar can revoke them.
const APPLICANTS: Table<(u64, Address, Code)> = Table::new(Kind::Applicant);
/// By ID: the first who asked while their invite was revoked. A reinstatement has them heard again.
const TURNED_DOWN: Table<(Address, Code, Lock)> = Table::new(Kind::TurnedDown);
/// Numbers them in the order in which they asked.
const REQUESTS: Setting<u64> = Setting::new("requests to enrol");

/// A personal invite, and whom it is for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    /// Safe to join to a folder.
    pub id: String,
    /// As in the spreadsheet.
    pub name: String,
    /// Likewise.
    pub office: String,
    /// As text. Whoever uses it first gets the name.
    pub invite: String,
}

impl Tx<'_> {
    /// The invites of those with these IDs. Each is the same every time, until it is replaced.
    pub fn staff_invites(&self, ids: &[String]) -> Result<Vec<Invitation>> {
        let (registry, shared) = (Registry::of(self.identity()), self.invite()?);
        let invitation = |id: &String| {
            let Entry { id, details, generation, .. } = self.staff().row(id)?.entry;
            let invite = Code::new(self.identity(), &registry, &id, generation).invite(&shared).to_string();
            Ok(Invitation { id, name: details.name, office: details.office, invite })
        };
        ids.iter().map(invitation).collect()
    }

    /// Ends a person's mailbox, groups and name, or their invite if they have not used it.
    pub fn revoke_staff(&self, id: &str) -> Result<Colleague> {
        self.staff().change(id, Order::Revoke, |entry| entry.ruling = self.staff().next_ruling(entry, true))
    }

    /// Undoes that, at the same address.
    pub fn reinstate_staff(&self, id: &str) -> Result<Colleague> {
        // With no clock in it, it undoes only the revocation that this device knows of.
        self.staff().change(id, Order::Reinstate, |entry| {
            entry.ruling = Ruling { serial: entry.ruling.serial.saturating_add(1), is_revoked: false }
        })
    }

    /// Revokes a person's address or invite for good, and gives them a new invite. Whoever uses it takes over the name and teams.
    pub fn replace_staff(&self, id: &str) -> Result<Colleague> {
        self.staff().change(id, Order::Replace, |entry| {
            // By the clock too, so that a registrar restored from a backup does not give out one that is spent.
            entry.generation = entry.generation.saturating_add(1).max((self.wall().0 / 60_000) as u32);
            entry.former.extend(entry.holder.take().map(|holder| holder.address));
            entry.ruling = self.staff().next_ruling(entry, false);
        })
    }
}

impl Staff<'_> {
    pub(super) fn become_registrar(self) -> Result<()> {
        let own = Registry::of(self.0.identity()).organisation();
        match self.organisation()? {
            Some(by) if by == own => Ok(()),
            Some(_) => Err(InputError::from(StaffError::Enrolled).into()),
            None => self.take_role(Role::Registrar(own)).and_then(|()| self.employ_self()),
        }
    }

    /// A lock keeps its first organisation. So once the registrar's names itself, none of its other devices can enrol it
    /// in another, however far behind they are. That takes the phrase.
    pub(super) fn employ_self(self) -> Result<()> {
        let (tx, locks) = (self.0, self.0.locks());
        let is_due = tx.identity().account().is_some()
            && !tx.is_lock_open()?
            && locks.own_lock()?.is_none_or(|lock| lock.employer().is_none());
        match self.organisation()?.filter(|_| is_due) {
            Some(own) => tx.unless_rejected(|| locks.employ(own)).map(drop),
            None => Ok(()),
        }
    }

    /// The clock orders rulings that were made in ignorance of each other.
    pub(super) fn next_ruling(self, entry: &Entry, is_revoked: bool) -> Ruling {
        Ruling { serial: (self.0.wall().0 / 1000).max(entry.ruling.serial.saturating_add(1)), is_revoked }
    }

    fn row(self, id: &str) -> Result<Person> {
        if !self.is_registrar()? {
            return Err(InputError::from(StaffError::NotRegistrar).into());
        }
        Ok(self.person(id)?.ok_or_else(|| InputError::from(StaffError::UnknownId(id.to_owned())))?)
    }

    fn change(self, id: &str, order: Order, change: impl FnOnce(&mut Entry)) -> Result<Colleague> {
        let old = self.row(id)?;
        let mut new = old.clone();
        change(&mut new.entry);
        new.is_contested &= new.entry.generation == old.entry.generation;
        self.note_order(id, order)?;
        self.rule_on_invite(&old.entry, &new.entry)?;
        self.doubt_teams(false)?;
        // An order that changes no row still has the teams read back.
        if new.entry.holder.is_some() {
            self.unsettle(&new.entry, false)?;
        }
        self.decide(Some(&old), &new)?;
        self.follow(&[(Some(old.entry), new.entry.clone())])?;
        Ok(self.describe_for_registrar(vec![new])?.remove(0))
    }

    /// Stores a row, and has the book, its locks and its teams follow.
    pub(super) fn decide(self, old: Option<&Person>, new: &Person) -> Result<()> {
        self.put(old, new)?;
        if old.is_none_or(|old| old.entry != new.entry) {
            self.publish(&new.entry)?;
        }
        self.enforce(old.map(|old| &old.entry), &new.entry)
    }

    /// Has a row's locks and teams brought into line with it.
    pub(super) fn enforce(self, old: Option<&Entry>, new: &Entry) -> Result<()> {
        let locks = self.0.locks();
        for address in new.addresses() {
            let before = old.map(|old| old.ruling_for(&address)).unwrap_or_default();
            // This device may have revoked an invite that another had seen used.
            let is_missed =
                before.is_revoked && old.is_some_and(|old| old.addresses().all(|known| known != address));
            match locks.of(&address)? {
                _ if before == new.ruling_for(&address) && !is_missed => {}
                Some(lock) => locks.offer(address, self.with_ruling(&address, lock)?)?,
                None => locks.look_before_offering(address)?,
            }
        }
        let has_left = new.addresses().any(|address| new.active() != Some(address));
        if old.and_then(Entry::active) != new.active() || has_left {
            self.unsettle(new, has_left)
        } else {
            Ok(())
        }
    }

    /// A lock with this registrar's ruling, if it is one of its staff's.
    pub(crate) fn with_ruling(self, address: &Address, lock: Lock) -> Result<Lock> {
        let me = self.0.identity();
        if lock.employer().is_none_or(|by| by.registrar != me.address().0) {
            return Ok(lock);
        }
        let Some(Person { entry, .. }) = self.person_at(address)? else { return Ok(lock) };
        let mut ruling = entry.ruling_for(address);
        if ruling <= lock.ruling() {
            return Ok(lock);
        } else if ruling.serial == Ruling::FOR_GOOD {
            // So that it says when it was made.
            ruling.serial |= entry.ruling.serial;
        }
        Ok(lock.ruled(&address.mailbox(), me.signing_key(), ruling))
    }

    /// Tells colleagues of somebody's new key. A thief may have left their teams meanwhile.
    pub(super) fn publish_moves(self, address: &Address) -> Result<()> {
        let Some(old) = self.person_at(address)? else { return Ok(()) };
        let mut new = old.clone();
        if let Some(holder) = new.entry.holder.as_mut().filter(|holder| holder.address == *address) {
            holder.moves = holder.moves.merged(&self.0.locks().moves(address)?);
        }
        if new == old {
            Ok(())
        } else {
            self.decide(Some(&old), &new).and_then(|()| self.unsettle(&new.entry, false))
        }
    }

    pub(super) fn hear_request(self, from: Address, code: Code, lock: Lock) -> Result<()> {
        let (tx, registry) = (self.0, Registry::of(self.0.identity()));
        if !code.is_from(tx.identity(), &registry) || !lock.is_authentic(&from.mailbox()) {
            return Ok(());
        }
        // A device that was restored from the phrase learns here that it is one.
        self.become_registrar()?;
        match self.person(&code.id)? {
            Some(person)
                if let Some(why) = self.objection(&person.entry, &from, &code)?
                    && !self.may_have_held(&from, why)? =>
            {
                self.rebuff(from, &code, Some(lock), why)
            }
            _ => {
                let place = tx.setting(REQUESTS)?.unwrap_or(0) + 1;
                tx.set_setting(REQUESTS, &place)?;
                let first = APPLICANTS.get(tx, from.as_bytes())?.map_or(place, |(first, ..)| first);
                APPLICANTS.put(tx, from.as_bytes(), &(first, from, code))?;
                tx.locks().offer(from, lock)
            }
        }
    }

    /// It waits for the book, which may know of a use or a revocation that this device has lost.
    pub(super) fn admit_applicants(self) -> Result<()> {
        let (tx, mut changed) = (self.0, Vec::new());
        if self.is_book_in_doubt()? {
            return Ok(());
        }
        self.hear_reinstated()?;
        let (mut applicants, mut awaited) = (APPLICANTS.all(tx)?, BTreeSet::new());
        if applicants.is_empty() {
            return self.forget_read_invites();
        }
        applicants.sort_by_key(|(place, ..)| *place);
        for (_, address, code) in applicants {
            // Of two with one invite the first wins, however slow their swarm is.
            if self.awaits_invite(address, &code)?
                || awaited.contains(&code.id)
                || tx.locks().is_open(&address)?
            {
                awaited.insert(code.id);
                continue;
            }
            // A restored registrar has no row until the spreadsheet is imported again.
            let Some(old) = self.person(&code.id)? else { continue };
            APPLICANTS.remove(tx, address.as_bytes())?;
            let new = self.with_entry(old.clone(), self.judge_applicant(&old.entry, address, &code)?);
            if new.entry != old.entry {
                // A rebuff may have marked the row.
                let is_contested = self.person(&code.id)?.is_some_and(|now| now.is_contested);
                self.decide(Some(&old), &Person { is_contested, ..new.clone() })?;
                changed.push((Some(old.entry), new.entry));
            }
        }
        self.follow(&changed)
    }

    /// What becomes of a row whose invite somebody has used. Locks may have rulings that the book has lost.
    fn judge_applicant(self, entry: &Entry, address: Address, code: &Code) -> Result<Entry> {
        let (tx, lock) = (self.0, self.0.locks().of(&address)?);
        let of_invite = tx.locks().of(&self.invite_address(code))?.map(|lock| lock.ruling());
        let entry = entry.under(code.generation, of_invite.unwrap_or_default());
        let is_revocable = lock.as_ref().and_then(Lock::employer) == Some(code.organisation);
        let ruling = lock.as_ref().map(Lock::ruling).unwrap_or_default();
        match self.objection(&entry, &address, code)? {
            Some(why) if is_revocable && self.may_have_held(&address, why)? => {
                FAILED.remove(tx, fold(&entry.id).as_bytes())?
            }
            None if is_revocable => {}
            why => return self.rebuff(address, code, lock, why.unwrap_or(Rebuff::Address)).map(|()| entry),
        }
        if entry.active() == Some(address) {
            return Ok(entry);
        }
        let holder = Holder { enrolled_at: tx.wall().0 / 1000, address, moves: tx.locks().moves(&address)? };
        let claim = Entry { generation: code.generation, holder: Some(holder), ..entry.clone() };
        Ok(entry.merged(&claim).under(code.generation, ruling))
    }

    /// Whether somebody whose invite is withdrawn may have enrolled with it before a loss, and so must be revoked themselves.
    fn may_have_held(self, address: &Address, why: Rebuff) -> Result<bool> {
        Ok(why == Rebuff::Withdrawn && self.may_lack_holders()? && self.person_at(address)?.is_none())
    }

    fn hear_reinstated(self) -> Result<()> {
        for (address, code, lock) in TURNED_DOWN.all(self.0)? {
            let row = self.unused_row(&code)?;
            if row.as_ref().is_none_or(|entry| !entry.ruling.is_revoked) {
                TURNED_DOWN.remove(self.0, code.id.as_bytes())?;
                row.map_or(Ok(()), |_| self.hear_request(address, code, lock))?;
            }
        }
        Ok(())
    }

    /// An invite's row, unless it has been used or replaced.
    fn unused_row(self, code: &Code) -> Result<Option<Entry>> {
        let entry = self.person(&code.id)?.map(|person| person.entry);
        Ok(entry.filter(|entry| entry.generation == code.generation && entry.holder.is_none()))
    }

    fn objection(self, entry: &Entry, address: &Address, code: &Code) -> Result<Option<Rebuff>> {
        let is_current = code.generation == entry.generation;
        Ok(match &entry.holder {
            _ if *address == self.0.identity().address() => Some(Rebuff::Address),
            _ if code.generation < entry.generation || is_current && entry.ruling.is_revoked => {
                Some(Rebuff::Withdrawn)
            }
            Some(holder) if is_current => (holder.address != *address).then_some(Rebuff::Used),
            _ => self.person_at(address)?.map(|_| Rebuff::Address),
        })
    }

    fn rebuff(self, to: Address, code: &Code, lock: Option<Lock>, why: Rebuff) -> Result<()> {
        if let Some(lock) = lock.filter(|_| why == Rebuff::Withdrawn)
            && self.unused_row(code)?.is_some()
            && TURNED_DOWN.get(self.0, code.id.as_bytes())?.is_none_or(|it| it.1.generation < code.generation)
        {
            TURNED_DOWN.put(self.0, code.id.as_bytes(), &(to, code.clone(), lock))?;
        }
        if let Some(old) = self.person(&code.id)?.filter(|_| why == Rebuff::Used) {
            self.put(Some(&old), &Person { is_contested: true, ..old.clone() })?;
        }
        self.0.groups().tell(to, Notice::Rebuffed(code.id.clone(), code.generation, why))
    }
}
