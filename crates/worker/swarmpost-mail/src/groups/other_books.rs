//! How a device that cannot open an organisation's book learns that one of its staff has been revoked. The map names the
//! network's books, each book's open shelf says whose lock to read, and the lock decides.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::Books;
use swarmpost_map::Map;
use swarmpost_staff::revoked;
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, RecordId, RecordPage, Shelves};

use super::{Groups, Kept, Task, TaskName, Urgency, setting};
use crate::Result;
use crate::social::is_request;

/// Those in the last map.
const NAMED: Setting<Books> = Setting::new("books in the map");
/// Those that are being fetched, each with the groups that wait for it. The number tells an answer to this from one that
/// was asked for before.
const ASKED: Setting<BTreeMap<MailboxId, (u32, BTreeSet<PublicKey>)>> =
    Setting::new("books that groups wait for");
/// For each book.
const SHELF: Setting<Held> = Setting::new("revoked addresses in");
/// Those that may lack a revocation, by their swarms' last answers.
const MAY_LACK: Setting<Books> = Setting::new("books that may lack a revocation");
/// For each group.
const FOUND: Setting<BTreeMap<MailboxId, Found>> = Setting::new("members whom books name in");

/// What came of holding one book against one group. That is slow if either is large, so it is kept until one changes.
#[derive(Default, Serialize, Deserialize)]
struct Found {
    /// The book's record, and the group's.
    of: [RecordId; 2],
    /// Those whom the book names, or whose locks said that they were revoked.
    members: BTreeSet<Address>,
}

impl Groups<'_> {
    /// Whether somebody is known to be revoked, by the worker's organisation or another.
    pub(super) fn is_revoked(self, person: &Address) -> Result<bool> {
        let staff = self.0.staff();
        Ok(staff.has_revoked(person)?
            || !staff.vouches_for(person)?
                && self.0.locks().of(person)?.is_some_and(|lock| lock.ruling().is_revoked))
    }

    /// The network's books, as the last map names them.
    pub fn named_books(self) -> Result<Books> {
        Ok(self.0.setting(NAMED)?.unwrap_or_default())
    }

    /// Hears of a new map.
    pub fn follow_map(self, map: &Map) -> Result<()> {
        let books = map.books();
        if books == self.named_books()? {
            return Ok(());
        }
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(NAMED, &books)
    }

    /// The books that this device cannot open, and that may have revoked one of a group's members.
    pub(super) fn other_books(self, kept: &Kept) -> Result<Books> {
        let (staff, mut books) = (self.0.staff(), &self.named_books()? | &kept.tracker.terms.books);
        let Some(view) = kept.tracker.view.as_ref().filter(|view| view.state.count > 1 && !books.is_empty())
        else {
            return Ok(Books::new());
        };
        let Some(own) = staff.open_book()? else { return Ok(books) };
        books.remove(&own);
        // An address has one organisation for good.
        let mut has_guest = view.state.listed.is_empty()
            && (!staff.is_all_staff(&kept.key())? || kept.tracker.terms.has_roll || staff.has_guests()?);
        for member in view.state.listed.iter().filter(|one| **one != self.0.identity().address()) {
            has_guest = has_guest || !books.is_empty() && !staff.vouches_for(member)?;
        }
        Ok(if has_guest { books } else { Books::new() })
    }

    /// Has a group's other books fetched.
    pub(super) fn ask_other_books(self, kept: &Kept) -> Result<()> {
        self.other_books(kept)?.into_iter().try_for_each(|book| self.ask_other_book(kept, book))
    }

    fn ask_other_book(self, kept: &Kept, book: MailboxId) -> Result<()> {
        let mut asked = self.0.setting(ASKED)?.unwrap_or_default();
        let (number, groups) = asked.entry(book).or_default();
        *number = self.0.random(rand::RngExt::random);
        groups.insert(kept.key());
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(ASKED, &asked)
    }

    /// Holds a new record against the books, while posts wait. The record before called for those that were `read`.
    /// Asking for these again would starve the posts of a group that keeps growing.
    pub(super) fn check_joiners(self, kept: &Kept, read: &Books) -> Result<()> {
        self.other_books(kept)?.into_iter().try_for_each(|book| match read.contains(&book) {
            true => self.check_members(kept, book, &self.shelf(&book)?),
            false => self.ask_other_book(kept, book),
        })
    }

    /// The same at a sync: for an admin, who must put the revoked out, and for posts that a reinstatement would free.
    pub(super) fn ask_other_books_again(self, kept: &Kept) -> Result<()> {
        let is_due =
            (kept.is_administered() || kept.tracker.awaits_new_key()) && !is_request(self.0, &kept.key())?;
        if is_due { self.ask_other_books(kept) } else { Ok(()) }
    }

    /// Whether one of them has yet to answer, or the lock of a member whom it names.
    pub(super) fn are_other_books_coming(self, kept: &Kept) -> Result<bool> {
        let may_lack = self.0.setting(MAY_LACK)?.unwrap_or_default();
        let (asked, found) = (self.0.setting(ASKED)?.unwrap_or_default(), self.found(&kept.key())?);
        for book in self.other_books(kept)? {
            if may_lack.contains(&book)
                || asked.get(&book).is_some_and(|(_, groups)| groups.contains(&kept.key()))
            {
                return Ok(true);
            }
            // An admin may have removed them since.
            for member in found.get(&book).iter().flat_map(|found| &found.members) {
                if self.0.locks().is_open(member)?
                    && self.known_members(&kept.key())?.is_none_or(|members| members.contains(member))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether a book that a group's posts wait for has answered, but may lack a revocation since its swarm has had a loss.
    pub fn may_books_lack(self, key: &PublicKey) -> Result<bool> {
        let (Some(kept), staff) = (self.get(key)?, self.0.staff()) else { return Ok(false) };
        Ok(self.depends_on_book(key)? && !staff.is_registrar()? && staff.may_book_lack()?
            || !self.other_books(&kept)?.is_disjoint(&self.0.setting(MAY_LACK)?.unwrap_or_default()))
    }

    /// Those of a group's members whom other organisations have revoked.
    pub(super) fn revoked_by_others(self, key: &PublicKey) -> Result<Vec<Address>> {
        let mut people = Vec::new();
        for member in self.found(key)?.into_values().flat_map(|found| found.members) {
            people.extend(self.is_revoked(&member)?.then_some(member));
        }
        Ok(people)
    }

    /// Whether another organisation's book has named any of `people` among a group's members.
    pub(super) fn has_found_any(self, key: &PublicKey, people: &BTreeSet<Address>) -> Result<bool> {
        Ok(self.found(key)?.values().any(|found| !found.members.is_disjoint(people)))
    }

    pub(super) fn other_book_tasks(self) -> Result<impl Iterator<Item = (TaskName, Urgency)>> {
        let asked = self.0.setting(ASKED)?.unwrap_or_default();
        Ok(asked.into_keys().map(|book| (TaskName::OtherBook(book), Urgency::Optional)))
    }

    pub(super) fn other_book_task(self, book: MailboxId) -> Result<Option<Task>> {
        let known = Known { id: self.shelf(&book)?.id(), shelves: Shelves::OWN.with(revoked::SHELF) };
        let asked = self.0.setting(ASKED)?.and_then(|mut asked| asked.remove(&book));
        Ok(asked.map(|(number, _)| {
            Task::other(TaskName::OtherBook(book), book, Op::GetRecord(known), None, number)
        }))
    }

    pub(super) fn take_other_book(
        self,
        book: MailboxId,
        number: u32,
        known: Known,
        pages: Vec<RecordPage>,
    ) -> Result<()> {
        let (tx, old) = (self.0, self.shelf(&book)?);
        // Only the swarm's word counts for this. A false registrar could otherwise hold up every post.
        let is_whole = pages.last().and_then(RecordPage::keeping).is_some_and(|it| it.whole_in.is_some());
        let mut may_lack = tx.setting(MAY_LACK)?.unwrap_or_default();
        if if is_whole { may_lack.remove(&book) } else { may_lack.insert(book) } {
            tx.set_setting(MAY_LACK, &may_lack)?;
        }
        let (old_id, record) = (old.id(), pages.first().and_then(|page| page.record.clone()));
        let next =
            record.map(|record| old.followed_by(record, pages.into_iter().flat_map(|page| page.slots)));
        let next = next.filter(|next| next.is_signed(&book) && !next.lacking().meets(known.shelves));
        let next = next.unwrap_or_default();
        tx.changes.borrow_mut().groups = true;
        if next.id() != old_id {
            tx.set_setting(setting(SHELF, &book.0), &next)?;
            self.note_if_rebuilt(book, &next)?;
        }
        let mut asked = tx.setting(ASKED)?.unwrap_or_default();
        // If its swarm has gone back, it is fetched from the start.
        let is_answered = next.record().is_some() || known.id.number == 0;
        let Some((_, groups)) = asked.remove(&book).filter(|(wanted, _)| *wanted == number && is_answered)
        else {
            return Ok(());
        };
        tx.set_setting(ASKED, &asked)?;
        for key in groups {
            self.get(&key)?.map_or(Ok(()), |kept| self.check_members(&kept, book, &next))?;
        }
        Ok(())
    }

    /// Has the lock read of each member of whom a book's `shelf` says otherwise than this device has heard.
    fn check_members(self, kept: &Kept, book: MailboxId, shelf: &Held) -> Result<()> {
        let (tx, key, mut all) = (self.0, kept.key(), self.found(&kept.key())?);
        let of = [shelf.id(), kept.tracker.view.as_ref().map(|view| view.known.id).unwrap_or_default()];
        let found = all.entry(book).or_default();
        let (is_new, mut shut_out) = (found.of != of, Vec::new());
        if is_new {
            let mut members = BTreeSet::new();
            for member in self.possibly_revoked(kept, shelf, &found.members)? {
                let is_in_question = revoked::names(shelf, &member) || self.is_revoked(&member)?;
                members.extend((is_in_question && member != tx.identity().address()).then_some(member));
            }
            *found = Found { of, members };
        }
        for member in &found.members {
            let lock = tx.locks().of(member)?;
            let is_anothers = lock.as_ref().and_then(Lock::employer).is_some_and(|by| by.book != book);
            let is_revoked = lock.is_some_and(|lock| lock.ruling().is_revoked);
            if !is_anothers && revoked::names(shelf, member) != is_revoked {
                tx.locks().look(*member)?;
            } else if is_revoked && is_new && !kept.tracker.awaits_new_key() {
                // Their lock was read for another reason, before they were known to be in this group.
                shut_out.push(*member);
            }
        }
        if is_new {
            tx.set_setting(setting(FOUND, &key), &all)?;
        }
        shut_out.into_iter().try_for_each(|member| self.shut_out_revoked(member))
    }

    /// A group's members. If it lists none, those whom its roll has, of the addresses on a `shelf` and the `earlier` ones.
    fn possibly_revoked(
        self,
        kept: &Kept,
        shelf: &Held,
        earlier: &BTreeSet<Address>,
    ) -> Result<BTreeSet<Address>> {
        let mut people = BTreeSet::from_iter(revoked::all(shelf).chain(earlier.iter().copied()));
        let is_listed = kept.tracker.view.as_ref().is_some_and(|view| !view.state.listed.is_empty());
        if !is_listed && people.is_empty() && shelf.slots().on(revoked::SHELF).next().is_none() {
            return Ok(people);
        }
        if let Some(members) = self.known_members(&kept.key())? {
            return Ok(members);
        }
        let roll = self.roll(kept)?;
        people.retain(|person| roll.as_ref().is_some_and(|roll| roll.names(person) && roll.has_now(person)));
        Ok(people)
    }

    fn shelf(self, book: &MailboxId) -> Result<Held> {
        Ok(self.0.setting(setting(SHELF, &book.0))?.unwrap_or_default())
    }

    fn found(self, key: &PublicKey) -> Result<BTreeMap<MailboxId, Found>> {
        Ok(self.0.setting(setting(FOUND, key))?.unwrap_or_default())
    }

    /// Hears which lock is in force on somebody's mailbox.
    pub(crate) fn hear_of_ruling(self, person: Address, lock: &Lock) -> Result<()> {
        let (staff, own) = (self.0.staff(), self.0.staff().open_book()?);
        let is_anothers = lock.employer().is_some_and(|by| Some(by.book) != own);
        let is_unlisted = staff.may_lack_rulings()? && self.0.colleague(&person)?.is_none();
        if !(is_anothers || is_unlisted) || lock.ruling().serial == 0 || person == self.0.identity().address()
        {
            Ok(())
        } else if self.is_revoked(&person)? {
            self.shut_out_revoked(person)
        } else {
            let people = BTreeSet::from([person]);
            self.hear_of_return(&people).and_then(|()| self.review_exposure(&people))
        }
    }

    fn shut_out_revoked(self, person: Address) -> Result<()> {
        let people = BTreeSet::from([person]);
        self.put_out(&people).and_then(|()| self.review_exposure(&people))
    }
}
