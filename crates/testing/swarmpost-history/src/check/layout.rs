//! Works out where in its mailbox each page lies, from opaque cursors alone.

use std::collections::HashMap;

use crate::history::{Name, Page};

/// A page, and how many messages come before its cursor.
pub struct Placed<'a> {
    pub page: &'a Page,
    pub after: u64,
}

impl Placed<'_> {
    /// The position, counted from 1, of each message on the page.
    pub fn positions(&self) -> impl Iterator<Item = (u64, Name, u64)> {
        let first = self.expired_through().saturating_add(1);
        self.page
            .messages
            .iter()
            .zip(0..)
            .map(move |(&(id, digest), offset)| (first.saturating_add(offset), id, digest))
    }

    pub fn expired_through(&self) -> u64 {
        self.after.saturating_add(self.page.expired)
    }

    pub fn reaches(&self) -> u64 {
        self.expired_through().saturating_add(self.page.messages.len() as u64)
    }
}

/// One mailbox's pages, laid out by following cursors from the start.
pub struct Layout<'a> {
    pub placed: Vec<Placed<'a>>,
    /// Pages whose `next` cursor stands for another position on some other page.
    pub contradicting: Vec<&'a Page>,
    /// Pages that continue a cursor that nobody was given.
    pub adrift: Vec<&'a Page>,
}

impl<'a> Layout<'a> {
    pub fn of(pages: &'a [Page]) -> Self {
        let mut waiting: HashMap<Option<Name>, Vec<&Page>> = HashMap::new();
        pages.iter().for_each(|page| waiting.entry(page.cursor).or_default().push(page));
        let mut positions = HashMap::from([(None, 0)]);
        let mut known = vec![None];
        let (mut placed, mut contradicting) = (Vec::new(), Vec::new());
        while let Some(cursor) = known.pop() {
            for page in waiting.remove(&cursor).unwrap_or_default() {
                let here = Placed { page, after: positions[&cursor] };
                let position = *positions.entry(page.next).or_insert_with(|| {
                    known.push(page.next);
                    here.reaches()
                });
                if position != here.reaches() {
                    contradicting.push(page);
                }
                placed.push(here);
            }
        }
        Self { placed, contradicting, adrift: waiting.into_values().flatten().collect() }
    }
}
