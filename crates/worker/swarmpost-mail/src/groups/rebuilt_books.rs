//! A book that its registrar has written back after a loss may lack people whom that device never saw, and their revocations.
//! So before its next post to a group, a device reads the lock of each member of whom such a book may say nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_envelope::Address;
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Age;
use swarmpost_wire::record::{RecordId, SignedRecord};

use super::{Groups, Kept, setting};
use crate::Result;

/// Each book that has been written back, with the age of its shard at the last time.
type Rebuilt = BTreeMap<MailboxId, Age>;

const REBUILT: Setting<Rebuilt> = Setting::new("books that were written back");
/// For each group.
const READ: Setting<Read> = Setting::new("locks read for rebuilt books in");

#[derive(Default, Serialize, Deserialize)]
struct Read {
    books: Rebuilt,
    record: RecordId,
    /// Those of that record whose locks have been asked for since.
    members: BTreeSet<Address>,
}

impl Groups<'_> {
    pub(crate) fn rebuilt_books(self) -> Result<Rebuilt> {
        Ok(self.0.setting(REBUILT)?.unwrap_or_default())
    }

    /// Hears of a book's record.
    pub(crate) fn note_if_rebuilt(self, book: MailboxId, held: &Held) -> Result<()> {
        let Some(age) = held.record().and_then(SignedRecord::book_whole_in) else { return Ok(()) };
        let mut all = self.rebuilt_books()?;
        if all.insert(book, age) == Some(age) { Ok(()) } else { self.0.set_setting(REBUILT, &all) }
    }

    /// Has those locks read, if posts wait. Each is read once for each loss.
    pub(super) fn read_unlisted(self, kept: &Kept) -> Result<()> {
        let (tx, key) = (self.0, kept.key());
        let Some((books, record)) = self.to_read_for(kept)? else { return Ok(()) };
        let old = tx.setting(setting(READ, &key))?.filter(|old| old.books == books).unwrap_or_default();
        if old.record == record {
            return Ok(());
        }
        let unlisted = tx.staff().unlisted()?;
        let members = match self.known_members(&key)? {
            Some(members) => members,
            None => {
                let roll = self.roll(kept)?;
                let is_in = |one: &Address| roll.as_ref().is_some_and(|it| it.names(one) && it.has_now(one));
                unlisted.iter().copied().filter(is_in).collect()
            }
        };
        let mut new = Read { books, record, members: BTreeSet::new() };
        for member in members.into_iter().filter(|member| *member != tx.identity().address()) {
            if unlisted.contains(&member) || !tx.staff().vouches_for(&member)? {
                new.members.insert(member);
            }
        }
        new.members.difference(&old.members).try_for_each(|member| tx.locks().look(*member))?;
        tx.set_setting(setting(READ, &key), &new)
    }

    /// Whether posts wait for one of them.
    pub(super) fn awaits_unlisted(self, kept: &Kept) -> Result<bool> {
        let Some((books, record)) = self.to_read_for(kept)? else { return Ok(false) };
        let read = self.0.setting(setting(READ, &kept.key()))?.unwrap_or_default();
        let mut is_open = (read.books, read.record) != (books, record);
        for member in &read.members {
            is_open = is_open || self.0.locks().is_open(member)?;
        }
        Ok(is_open)
    }

    /// The rebuilt books that a group's waiting posts depend on, if there are any, and its record.
    fn to_read_for(self, kept: &Kept) -> Result<Option<(Rebuilt, RecordId)>> {
        let (mut books, key) = (self.rebuilt_books()?, kept.key());
        if books.is_empty() || !self.0.outgoing().has_mail(&MailboxId(key))? {
            return Ok(None);
        }
        let mut needed = self.other_books(kept)?;
        needed.extend(if self.depends_on_book(&key)? { self.0.staff().open_book()? } else { None });
        books.retain(|book, _| needed.contains(book));
        Ok(kept.tracker.view.as_ref().filter(|_| !books.is_empty()).map(|view| (books, view.known.id)))
    }
}
