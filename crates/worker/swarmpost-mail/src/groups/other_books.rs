//! How a device that cannot open an organisation's book learns that one of its staff has been revoked. A group's record
//! names its members' books, each book's open shelf says whose lock to read, and the lock decides.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::{BOOKS_MAX, Books};
use swarmpost_staff::hints;
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, RecordPage, Shelves};

use super::{Groups, Kept, Task, TaskName, Urgency, setting};
use crate::Result;
use crate::social::is_request;

/// For each group: see [`swarmpost_group::tracker::Context::books`].
pub(super) const BOOKS: Setting<Books> = Setting::new("books of members in");
/// Those that are being fetched. The number tells an answer to this from one that was asked for before.
const ASKED: Setting<BTreeMap<MailboxId, u32>> = Setting::new("other books asked for");
/// For each book.
const SEEN: Setting<Seen> = Setting::new("open shelf of");

#[derive(Default, Serialize, Deserialize)]
struct Seen {
    record: Held,
    /// The members whom it named while their locks did not, each with their group.
    named: Vec<(PublicKey, Address)>,
}

impl Groups<'_> {
    /// Whether somebody is known to be revoked, by the worker's organisation or another.
    pub(super) fn is_revoked(self, person: &Address) -> Result<bool> {
        let staff = self.0.staff();
        Ok(staff.has_revoked(person)?
            || !staff.vouches_for(person)?
                && self.0.locks().of(person)?.is_some_and(|lock| lock.ruling().is_revoked))
    }

    pub(super) fn books(self, key: &PublicKey) -> Result<Books> {
        Ok(self.0.setting(setting(BOOKS, key))?.unwrap_or_default())
    }

    /// Those of a group's books that this device cannot open.
    pub(super) fn other_books(self, key: &PublicKey) -> Result<Books> {
        let mut books = self.books(key)?;
        if !books.is_empty()
            && let Some(own) = self.0.staff().open_book()?
        {
            books.remove(&own);
        }
        Ok(books)
    }

    /// Hears that the worker has asked to enrol. Each of their groups' records must come to name the book.
    pub(crate) fn name_own_book(self) -> Result<()> {
        self.all()?.iter().try_for_each(|kept| self.doubt(&kept.key()).map(drop))
    }

    /// Has a group's other books fetched.
    pub(super) fn ask_other_books(self, key: &PublicKey) -> Result<()> {
        for book in self.other_books(key)? {
            let mut asked = self.0.setting(ASKED)?.unwrap_or_default();
            asked.insert(book, self.0.random(rand::RngExt::random));
            self.0.set_setting(ASKED, &asked)?;
            self.0.changes.borrow_mut().groups = true;
        }
        Ok(())
    }

    /// The same at a sync: for an admin, who must put the revoked out, and for posts that a reinstatement would free.
    pub(super) fn ask_other_books_again(self, kept: &Kept) -> Result<()> {
        let is_due = !self.books(&kept.key())?.is_empty()
            && (kept.is_administered() || kept.tracker.awaits_new_key())
            && !is_request(self.0, &kept.key())?;
        if is_due { self.ask_other_books(&kept.key()) } else { Ok(()) }
    }

    /// Whether one of them has yet to answer, or the lock of a member whom it names.
    pub(super) fn are_other_books_coming(self, key: &PublicKey) -> Result<bool> {
        for book in self.other_books(key)? {
            if self.0.setting(ASKED)?.is_some_and(|asked| asked.contains_key(&book)) {
                return Ok(true);
            }
            for (_, member) in self.seen(&book)?.named.iter().filter(|(group, _)| group == key) {
                if self.0.locks().is_open(member)?
                    && self.known_members(key)?.is_some_and(|members| members.contains(member))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub(super) fn other_book_tasks(self) -> Result<impl Iterator<Item = (TaskName, Urgency)>> {
        let asked = self.0.setting(ASKED)?.unwrap_or_default();
        Ok(asked.into_keys().map(|book| (TaskName::OtherBook(book), Urgency::Optional)))
    }

    pub(super) fn other_book_task(self, book: MailboxId) -> Result<Option<Task>> {
        let known = Known { id: self.seen(&book)?.record.id(), shelves: Shelves::OWN.with(hints::SHELF) };
        let number = self.0.setting(ASKED)?.and_then(|mut asked| asked.remove(&book));
        Ok(number
            .map(|number| Task::other(TaskName::OtherBook(book), book, Op::GetRecord(known), None, number)))
    }

    pub(super) fn take_other_book(
        self,
        book: MailboxId,
        number: u32,
        known: Known,
        pages: Vec<RecordPage>,
    ) -> Result<()> {
        let (tx, old) = (self.0, self.seen(&book)?.record);
        let record = pages.first().and_then(|page| page.record.clone());
        let next =
            record.map(|record| old.followed_by(record, pages.into_iter().flat_map(|page| page.slots)));
        let next = next.filter(|next| next.is_signed(&book) && !next.lacking().meets(known.shelves));
        tx.changes.borrow_mut().groups = true;
        if next.is_none() && known.id.number > 0 {
            // Its swarm has gone back, so it is fetched from the start.
            return tx.set_setting(setting(SEEN, &book.0), &Seen::default());
        }
        let mut seen = Seen { record: next.unwrap_or_default(), named: Vec::new() };
        for key in self.all()?.iter().map(Kept::key) {
            let members = if self.books(&key)?.contains(&book) { self.known_members(&key)? } else { None };
            for member in members.into_iter().flatten().filter(|one| *one != tx.identity().address()) {
                let lock = tx.locks().of(&member)?;
                let is_anothers = lock.as_ref().and_then(Lock::employer).is_some_and(|by| by.book != book);
                let is_named = hints::names(&seen.record, &member);
                if !is_anothers && is_named != lock.is_some_and(|lock| lock.ruling().is_revoked) {
                    tx.locks().look(member)?;
                    seen.named.extend(is_named.then_some((key, member)));
                }
            }
        }
        let mut asked = tx.setting(ASKED)?.unwrap_or_default();
        asked.retain(|one, wanted| (*one, *wanted) != (book, number));
        tx.set_setting(ASKED, &asked)?;
        tx.set_setting(setting(SEEN, &book.0), &seen)
    }

    fn seen(self, book: &MailboxId) -> Result<Seen> {
        Ok(self.0.setting(setting(SEEN, &book.0))?.unwrap_or_default())
    }

    /// Hears which lock is in force on somebody's mailbox.
    pub(crate) fn hear_of_employer(self, person: Address, lock: &Lock) -> Result<()> {
        let own = self.0.staff().open_book()?;
        let Some(by) = lock.employer().filter(|by| Some(by.book) != own) else { return Ok(()) };
        let people = BTreeSet::from([person]);
        for key in self.with_any(&people)? {
            let mut books = self.books(&key)?;
            if books.len() < BOOKS_MAX && books.insert(by.book) {
                self.0.set_setting(setting(BOOKS, &key), &books)?;
                self.doubt(&key)?;
            }
        }
        if lock.ruling().serial == 0 || person == self.0.identity().address() {
            return Ok(());
        }
        if self.is_revoked(&person)? { self.put_out(&people) } else { self.hear_of_return(&people) }?;
        self.review_exposure(&people)
    }
}
