//! An organisation on a device: a worker's colleagues, or the registrar's whole staff.
//!
//! `docs/protocol/staff.md` explains the protocol, and `swarmpost-staff` holds its formats.

mod book;
mod doubts;
mod enrolment;
mod error;
mod import;
mod invites;
mod lists;
mod names;
mod orders;
mod recovery;
mod registrar;
mod strays;
mod teams;
mod trust;
mod unmet;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_staff::sheet::fold;
use swarmpost_staff::{Code, Entry};
use swarmpost_store::Setting;
use swarmpost_wire::lock::{Lock, Organisation};

pub(crate) use doubts::Dated;
pub use enrolment::{Enrolment, Rebuff};
pub use error::StaffError;
pub use import::{Difference, DifferenceKind, Import};
pub use names::{Colleague, ColleagueState};
pub use registrar::Invitation;
pub(crate) use teams::nonce as team_nonce;
pub use trust::Doubt;

use crate::social::{TaskName, Urgency};
use crate::table::{Kind, Table};
use crate::{Result, Tx};

const ROLE: Setting<Role> = Setting::new("role in the organisation");
/// By folded ID.
const PEOPLE: Table<Person> = Table::new(Kind::Person);
const ID_OF_ADDRESS: Table<String> = Table::new(Kind::IdOfAddress);

#[derive(Serialize, Deserialize)]
enum Role {
    Registrar(Organisation),
    Worker(Organisation),
}

/// One row.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Person {
    entry: Entry,
    /// Only a registrar knows them, and only from the spreadsheet. It forgets them when the book shows that they have changed.
    teams: Option<BTreeSet<String>>,
    /// Whether a second device has tried their invite.
    is_contested: bool,
}

/// A change to the staff that has not come about, and that connecting will not bring about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// Whom it is about.
    pub id: String,
    /// What and why. It holds names: escape it before showing it.
    pub text: String,
}

/// What goes between a registrar, its staff and their contacts. New variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// To the registrar. The lock lets it revoke the sender.
    Enrol(Box<(Code, Lock)>),
    /// From the registrar, for the invite of that ID and generation.
    Rebuffed(String, u32, Rebuff),
    /// The sender has signed devices out. A device that was signed out can say so too, so only the swarm's lock counts.
    Moved {
        /// One of the sender's groups of which the recipient is an admin.
        group: Option<PublicKey>,
    },
}

/// What the rest of this crate needs of the organisation.
#[derive(Clone, Copy)]
pub(crate) struct Staff<'a>(&'a Tx<'a>);

impl Tx<'_> {
    pub(crate) fn staff(&self) -> Staff<'_> {
        Staff(self)
    }

    /// Has what the network holds of the staff fetched. Nothing tells a home that it is an old copy, so this comes before
    /// each import.
    pub fn check_staff(&self) -> Result<()> {
        if self.staff().organisation()?.is_none() {
            // Another device may have enrolled this address.
            self.check_lock()?;
        }
        self.groups().read_list_again().and_then(|()| self.staff().read_book_again())
    }

    /// Whether that has been answered.
    pub fn is_staff_checked(&self) -> Result<bool> {
        Ok(!self.staff().is_in_doubt()?
            && (self.staff().organisation()?.is_some() || !self.is_lock_open()?))
    }

    /// The registrar's changes that have failed. [`Tx::owed`] has them too, as held.
    pub fn staff_failures(&self) -> Result<Vec<Failure>> {
        Ok([orders::FAILED.all(self)?, self.staff().team_failures()?].concat())
    }

    /// For a registrar, the ID by which the operator knows its book.
    pub fn staff_list_id(&self) -> Result<Option<String>> {
        Ok(match self.setting(ROLE)? {
            Some(Role::Registrar(by)) => Some(data_encoding::HEXLOWER.encode(by.book.as_bytes())),
            _ => None,
        })
    }

    /// The mailbox whose followers hear when the book changes.
    pub fn all_staff_mailbox(&self) -> Result<Option<MailboxId>> {
        self.staff().organisation()?.map_or(Ok(None), |by| self.groups().mailbox(&teams::all_staff(&by)))
    }

    /// Has the book fetched, since that mailbox has announced no change. A registrar reads it anyway.
    pub fn read_book_unannounced(&self) -> Result<()> {
        if self.staff().is_registrar()? { Ok(()) } else { self.staff().read_book_again() }
    }

    /// Whether news is on its way that may take a sender's name from their mail. A program that shows mail once should wait for it.
    pub fn is_checking_senders(&self) -> Result<bool> {
        Ok(self.staff().is_book_coming()? || self.locks().is_looking()?)
    }
}

impl Staff<'_> {
    /// Whether the device has yet to hear its list of groups, which shows a registrar that it is one, or the book.
    fn is_in_doubt(self) -> Result<bool> {
        let groups = self.0.groups();
        Ok(groups.is_list_in_doubt()?
            || groups.is_list_unread()?
            || self.is_role_unread()?
            || self.is_book_in_doubt()?)
    }

    pub(crate) fn organisation(self) -> Result<Option<Organisation>> {
        Ok(self.0.setting(ROLE)?.map(|(Role::Registrar(by) | Role::Worker(by))| by))
    }

    pub(crate) fn is_registrar(self) -> Result<bool> {
        Ok(matches!(self.0.setting(ROLE)?, Some(Role::Registrar(_))))
    }

    /// Does what needs no request, and lists the requests that wait.
    pub(crate) fn tasks(self) -> Result<Vec<(TaskName, Urgency)>> {
        match self.0.setting(ROLE)? {
            Some(Role::Registrar(_)) => {
                self.employ_self()?;
                self.publish_old_rows()?;
                self.ask_locks_after_loss()?;
                self.put_back_in_teams()?;
                self.settle_teams()?;
                self.read_teams_back()?;
                self.finish_orders()?;
                self.admit_applicants()?;
                self.recall_strays()?
            }
            Some(Role::Worker(_)) => self.ask_again_to_enrol()?,
            None => self.recognise_own_list()?,
        }
        let mut tasks = self.0.locks().tasks()?;
        tasks.extend(self.book_urgency()?.map(|urgency| (TaskName::Book, urgency)));
        Ok(tasks)
    }

    /// How many changes to locks, the book and teams are not yet in force.
    pub(crate) fn owed(self) -> Result<u64> {
        let teams = teams::UNSETTLED.count(self.0)? + self.unmet_counts()?[0] + self.recalled()?;
        let book = book::UNPUBLISHED.count(self.0)?
            + u64::from(self.awaits_book_mirror()? || self.awaits_vouching()?);
        Ok(self.0.locks().owed()? + book + teams)
    }

    /// How many have failed.
    pub(crate) fn failed(self) -> Result<u64> {
        Ok(orders::FAILED.count(self.0)? + self.unmet_counts()?[1])
    }

    /// After a repair that has lost rows. The lock and the book bring back all but a registrar's teams and unused invites.
    pub(crate) fn mend(self) -> Result<()> {
        let (tx, people) = (self.0, PEOPLE.all(self.0)?);
        people.iter().try_for_each(|person| self.put(None, person))?;
        let has_lock =
            !people.is_empty() || tx.keys()?.moved().is_some() || tx.identity().account().is_none();
        if has_lock || self.organisation()?.is_some() {
            tx.check_lock()?;
        }
        self.start_book_again()
    }

    /// Acts on a notice. Hearing one twice does no harm.
    pub(crate) fn hear(self, from: Address, notice: Notice) -> Result<()> {
        let tx = self.0;
        match notice {
            Notice::Enrol(request) => self.hear_request(from, request.0, request.1),
            Notice::Rebuffed(id, generation, why) => self.hear_rebuff(from, &id, generation, why),
            Notice::Moved { group } => tx.groups().hear_sign_out(from, group),
        }
    }

    /// Hears which lock is in force on somebody's mailbox.
    pub(crate) fn hear_lock(self, person: &Address, lock: Option<&Lock>) -> Result<()> {
        lock.map_or(Ok(()), |lock| self.take_ruling(person, lock))?;
        lock.map_or(Ok(()), |lock| self.0.groups().hear_of_ruling(*person, lock))?;
        if self.has_revoked(person)? && !self.is_settling(person)? {
            self.0.groups().put_out(&BTreeSet::from([*person]))?;
        }
        if self.is_registrar()? {
            self.person_at(person)?.map_or(Ok(()), |row| self.end_order(&row.entry.id))?;
            return self.publish_moves(person);
        }
        // This is how a restored device finds its organisation.
        match lock.and_then(Lock::employer).filter(|_| *person == self.0.identity().address()) {
            Some(by) if self.organisation()? == Some(by) => Ok(()),
            Some(by) if by.registrar == person.0 => self.take_role(Role::Registrar(by)),
            Some(by) => self.take_role(Role::Worker(by)),
            _ => Ok(()),
        }
    }

    fn take_role(self, role: Role) -> Result<()> {
        self.0.set_setting(ROLE, &role)?;
        if let Role::Worker(by) = role {
            self.0.groups().trust(&Address(by.registrar))?;
        }
        self.read_book_again()
    }

    fn person(self, id: &str) -> Result<Option<Person>> {
        PEOPLE.get(self.0, fold(id).as_bytes())
    }

    /// The row that an address has, or once had.
    fn person_at(self, address: &Address) -> Result<Option<Person>> {
        ID_OF_ADDRESS.get(self.0, address.as_bytes())?.map_or(Ok(None), |id| self.person(&id))
    }

    /// Stores a row that was `old`.
    fn put(self, old: Option<&Person>, new: &Person) -> Result<()> {
        let (tx, entry) = (self.0, &new.entry);
        PEOPLE.put(tx, fold(&entry.id).as_bytes(), new)?;
        for address in entry.addresses() {
            if old.is_none_or(|old| old.entry.addresses().all(|known| known != address)) {
                ID_OF_ADDRESS.put(tx, address.as_bytes(), &entry.id)?;
            }
        }
        self.index_name(old.map(|old| &old.entry), entry)
    }

    /// Acts on rows that have changed, each with what it was.
    fn follow(self, changed: &[(Option<Entry>, Entry)]) -> Result<()> {
        let (tx, mut gone, mut come, mut moved) = (self.0, BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut back = BTreeSet::new();
        for (old, new) in changed {
            let was_out = |address: &Address| {
                old.as_ref().is_some_and(|old| {
                    old.active() != Some(*address) && old.addresses().any(|it| it == *address)
                })
            };
            gone.extend(
                new.addresses().filter(|address| new.active() != Some(*address) && !was_out(address)),
            );
            back.extend(new.active().filter(was_out));
            let is_ruled_anew = old.as_ref().is_some_and(|old| old.ruling != new.ruling);
            if let Some(holder) = new.holder.as_ref().filter(|_| is_ruled_anew && new.active().is_none()) {
                // They may have been reinstated in between, so the revocation has a new date.
                self.want_dates(holder.address)?;
            }
            come.extend(new.active().filter(|_| old.as_ref().and_then(Entry::active) != new.active()));
            if let Some(holder) = &new.holder
                && tx.locks().hear_moves(holder.address, &holder.moves)?
            {
                moved.insert(holder.address);
            }
        }
        gone.union(&moved).try_for_each(|person| self.want_dates(*person))?;
        tx.groups().put_out(&gone)?;
        tx.groups().follow_moves(&moved)?;
        tx.groups().review_exposure(&(&gone | &back))?;
        tx.groups().hear_of_return(&come)?;
        tx.groups().trust_any(&come)
    }
}
