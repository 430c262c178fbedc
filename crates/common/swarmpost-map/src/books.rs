//! The organisations' books that the map names. Every poster reads whom each of them has revoked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;

use crate::{Column, Map, Roster};

/// In the map, unless there is none.
const NAMED: Column<BTreeSet<MailboxId>> = Column::new(40);
/// In the roster, likewise.
const CHOICES: Column<BookChoices> = Column::new(40);

/// So many books are named with no command. Anybody who has an invite can make one, and each can cost a post a request.
const BOOKS_UNASKED_MAX: usize = 8;

/// What the operator has said of books.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookChoices {
    /// These are named once a node has found them, however many there are.
    pub added: BTreeSet<MailboxId>,
    /// These never are. While there are any, no book names itself, since a flood would take each place that a bar frees.
    pub barred: BTreeSet<MailboxId>,
}

impl Map {
    /// The books that it names.
    pub fn books(&self) -> BTreeSet<MailboxId> {
        self.annex.get(NAMED, 0).unwrap_or_default()
    }

    /// Whether it would name `book`, and does not yet.
    pub fn has_room_for(&self, book: &MailboxId, roster: &Roster) -> bool {
        let (books, BookChoices { added, barred }) = (self.books(), roster.book_choices());
        (books.len() < BOOKS_UNASKED_MAX && barred.is_empty() || added.contains(book))
            && !books.contains(book)
            && !barred.contains(book)
    }

    /// Names those that nodes have `found`, if there is room. One that does not exist would hold up every post.
    pub fn name_books(&mut self, found: BTreeSet<MailboxId>, roster: &Roster) {
        self.set_books(&self.books() - &roster.book_choices().barred);
        for book in found {
            if self.has_room_for(&book, roster) {
                self.set_books(self.books().into_iter().chain([book]).collect());
            }
        }
    }

    fn set_books(&mut self, books: BTreeSet<MailboxId>) {
        if books.is_empty() { self.annex.remove(NAMED, 0) } else { self.annex.set(NAMED, 0, &books) }
    }
}

impl Roster {
    /// What the operator has said of books.
    pub fn book_choices(&self) -> BookChoices {
        self.annex.get(CHOICES, 0).unwrap_or_default()
    }

    /// See [`Roster::book_choices`].
    pub fn set_book_choices(&mut self, choices: &BookChoices) {
        match *choices == BookChoices::default() {
            true => self.annex.remove(CHOICES, 0),
            false => self.annex.set(CHOICES, 0, choices),
        }
    }
}

/// What a post says of each book that its author's map names.
pub fn book_print(book: &MailboxId) -> [u8; 4] {
    *book.as_bytes().first_chunk().expect("a mailbox has 32 bytes")
}

#[cfg(test)]
mod tests {
    use swarmpost_base::PublicKey;

    use super::*;

    fn books(numbers: impl IntoIterator<Item = u8>) -> BTreeSet<MailboxId> {
        numbers.into_iter().map(|number| MailboxId(PublicKey([number; 32]))).collect()
    }

    #[test]
    fn no_later_book_takes_an_earlier_ones_place_and_the_operator_has_the_last_word() {
        let (mut map, mut roster) = (Map::default(), Roster::default());
        map.name_books(books([99]), &roster);
        map.name_books(books(1..20), &roster);
        assert_eq!(map.books(), books((1..8).chain([99])));

        roster.set_book_choices(&BookChoices { added: books([50, 51]), barred: books([1]) });
        map.name_books(books((1..20).chain([50])), &roster);
        assert_eq!(map.books(), books((2..8).chain([50, 99])));
    }
}
