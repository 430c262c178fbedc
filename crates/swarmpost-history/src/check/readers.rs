//! What each reader does with the pages that it gets.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{MailboxChecker, Promise};
use crate::history::{Name, Page, TEXT_BYTES_MAX};

impl MailboxChecker<'_> {
    /// Each reader stores what it fetched: whole, once, and texts in the swarm's order.
    pub(super) fn delivered_once(&mut self, had_time: &dyn Fn(&Page, f64) -> bool) {
        let names = self.names;
        let mut delivered = BTreeMap::new();
        for delivery in &self.mailbox.deliveries {
            let (reader, text) = (names.text(delivery.client), names.text(delivery.id));
            let whole = self
                .mailbox
                .messages
                .get(&delivery.id)
                .is_some_and(|message| message.digest == delivery.digest);
            self.require(
                Promise::Saved,
                whole,
                format_args!("{reader} stored {text} in a form that nobody sent"),
            );
            let position = self.position.get(&delivery.id).copied();
            let once = delivered.insert((delivery.client, position, delivery.id), delivery.end).is_none();
            self.require(Promise::Once, once, format_args!("{reader} stored {text} twice"));
        }

        let mailbox = self.mailbox;
        let is_text =
            |id: &Name| mailbox.messages.get(id).is_some_and(|message| message.bytes <= TEXT_BYTES_MAX);
        let texts: Vec<_> =
            delivered.iter().filter(|((_, position, id), _)| position.is_some() && is_text(id)).collect();
        for [first, second] in texts.array_windows().filter(|[first, second]| first.0.0 == second.0.0) {
            let (reader, text) = (names.text(first.0.0), names.text(second.0.2));
            let in_order = first.1 <= second.1 || self.mailbox.pages.iter().any(|page| page.expired > 0);
            self.require(
                Promise::Ordered,
                in_order,
                format_args!("{reader} stored {text} ahead of an earlier text"),
            );
        }

        let expiry = self.earliest_expiries();
        let last_seen = self.mailbox.pages.iter().map(|page| page.end).fold(f64::MIN, f64::max);
        let drained: HashSet<Name> =
            self.mailbox.pages.iter().filter(|page| page.last_drain).map(|page| page.client).collect();
        for placed in self.layout.placed.iter().filter(|placed| drained.contains(&placed.page.client)) {
            for (position, id, _) in placed.positions() {
                let stored =
                    delivered.contains_key(&(placed.page.client, self.position.get(&id).copied(), id));
                // A page lost in a crash is fetched again, unless it has expired by then.
                let excused =
                    self.layout.placed.iter().take(if stored { 0 } else { usize::MAX }).any(|later| {
                        later.page.client == placed.page.client
                            && (later.after + 1..=later.expired_through()).contains(&self.position[&id])
                    });
                // An attachment may expire before its reader can have it all.
                let ran_out = !stored
                    && !is_text(&id)
                    && expiry[&position] <= last_seen
                    && !had_time(placed.page, expiry[&position]);
                let (reader, text) = (names.text(placed.page.client), names.text(id));
                self.require(
                    Promise::Saved,
                    stored || excused || ran_out,
                    format_args!("{reader} fetched {text} but never stored it"),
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
