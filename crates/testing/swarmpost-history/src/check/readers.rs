//! What each reader does with the pages that it gets.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{MailboxChecker, Promise, layout::Placed};
use crate::history::{Name, Page, TEXT_BYTES_MAX};

/// One client's part in one mailbox.
#[derive(Default)]
struct Reader<'a> {
    /// Those nearest the mailbox's start first.
    pages: Vec<&'a Placed<'a>>,
    /// When it stored each message.
    stored: HashMap<Name, f64>,
}

impl MailboxChecker<'_> {
    /// `had_time` says whether the reader of a page could have fetched its attachments by a given time.
    pub(super) fn readers(&mut self, had_time: &dyn Fn(&Page, f64) -> bool) {
        let (names, mut readers) = (self.names, BTreeMap::<Name, Reader<'_>>::new());
        for placed in &self.layout.placed {
            readers.entry(placed.page.client).or_default().pages.push(placed);
        }
        for delivery in &self.mailbox.deliveries {
            let (reader, text) = (names.text(delivery.client), names.text(delivery.id));
            let whole =
                self.mailbox.messages.get(&delivery.id).is_some_and(|sent| sent.digest == delivery.digest);
            self.require(
                Promise::Saved,
                whole,
                format_args!("{reader} stored {text} in a form that nobody sent"),
            );
            let once = readers
                .entry(delivery.client)
                .or_default()
                .stored
                .insert(delivery.id, delivery.end)
                .is_none();
            self.require(Promise::Once, once, format_args!("{reader} stored {text} twice"));
        }
        self.shows_once_what_was_sent();

        let expiry = self.earliest_expiries();
        let last_read = self.mailbox.pages.iter().map(|page| page.end).fold(f64::MIN, f64::max);
        let ran_out =
            |page: &Page, position: u64| expiry[&position] <= last_read && !had_time(page, expiry[&position]);
        for (client, mut reader) in readers {
            reader.pages.sort_by_key(|placed| placed.after);
            self.skips_nothing(names.text(client), &reader);
            self.stores_in_order(names.text(client), &reader);
            if reader.pages.iter().any(|placed| placed.page.last_drain) {
                self.stores_all(names.text(client), &reader, &ran_out);
            }
        }
    }

    fn shows_once_what_was_sent(&mut self) {
        let (names, mut shown) = (self.names, HashSet::new());
        for showing in &self.mailbox.showings {
            let (reader, text) = (names.text(showing.client), names.text(showing.id));
            let was_sent = self.mailbox.messages.get(&showing.id).is_some_and(|sent| !sent.always_refused);
            self.require(
                Promise::Saved,
                was_sent,
                format_args!("{reader} showed {text}, which nobody stored"),
            );
            let once = shown.insert((showing.client, showing.id));
            self.require(Promise::Once, once, format_args!("{reader} showed {text} twice"));
        }
    }

    fn is_text(&self, id: Name) -> bool {
        self.mailbox.messages.get(&id).is_some_and(|message| message.bytes <= TEXT_BYTES_MAX)
    }

    /// Its own pages cover the mailbox from the start, so it never went on from a cursor that only another was given.
    fn skips_nothing(&mut self, name: &str, reader: &Reader<'_>) {
        let mut reached = 0;
        for placed in &reader.pages {
            let after = placed.after;
            self.require(
                Promise::Ordered,
                after <= reached,
                format_args!("{name} skipped from {reached} to {after}"),
            );
            reached = reached.max(placed.reaches());
        }
    }

    /// It stores only what it fetched, and texts in the order of its pages.
    fn stores_in_order(&mut self, name: &str, reader: &Reader<'_>) {
        let (names, mut fetched, mut latest) = (self.names, HashSet::new(), f64::MIN);
        for placed in &reader.pages {
            for (_, id, _) in placed.positions().filter(|&(_, id, _)| fetched.insert(id)) {
                // Its first copy may have gone with a crash, and the second is the one that was stored.
                let is_placed = self.is_text(id) && !self.may_be_stored_anew.contains(&id);
                let Some(&stored) = reader.stored.get(&id).filter(|_| is_placed) else { continue };
                let text = names.text(id);
                self.require(
                    Promise::Ordered,
                    latest <= stored,
                    format_args!("{name} stored {text} ahead of an earlier text"),
                );
                latest = stored;
            }
        }
        for &id in reader.stored.keys() {
            let text = names.text(id);
            self.require(
                Promise::Saved,
                fetched.contains(&id),
                format_args!("{name} stored {text} without fetching it"),
            );
        }
    }

    /// It stores all that it fetched, unless it was an attachment that `ran_out` of time.
    fn stores_all(&mut self, name: &str, reader: &Reader<'_>, ran_out: &dyn Fn(&Page, u64) -> bool) {
        let names = self.names;
        for placed in &reader.pages {
            for (position, id, _) in placed.positions() {
                // A page lost in a crash is fetched again, unless it has expired by then.
                let expired =
                    |later: &&Placed<'_>| (later.after + 1..=later.expired_through()).contains(&position);
                let accounted = reader.stored.contains_key(&id)
                    || reader.pages.iter().any(expired)
                    || (!self.is_text(id) && ran_out(placed.page, position));
                let text = names.text(id);
                self.require(
                    Promise::Saved,
                    accounted,
                    format_args!("{name} fetched {text} but never stored it"),
                );
            }
        }
    }

    /// When each position may expire at the earliest. It was stored after all before it, and a second copy of an ID
    /// after the first had expired.
    fn earliest_expiries(&self) -> HashMap<u64, f64> {
        let mut stored = f64::MIN;
        let expiry = |(&position, id): (&u64, &Name)| {
            let delay = if self.position[id] == position { 0.0 } else { self.run.retention };
            stored = stored.max(self.mailbox.messages.get(id).map_or(f64::MIN, |sent| sent.start + delay));
            (position, stored + self.run.retention - self.run.clock_error)
        };
        self.by_position.iter().map(expiry).collect()
    }
}
