//! What the swarm keeps: every acknowledged message, until it expires.

use std::collections::{BTreeMap, HashSet};

use super::{MailboxChecker, Promise};
use crate::history::Name;

impl MailboxChecker<'_> {
    pub(super) fn nothing_expires_early(&mut self) {
        let names = self.names;
        for placed in self.layout.placed.iter().filter(|placed| placed.page.expired > 0) {
            let (through, at) = (placed.expired_through(), placed.page.end);
            let old =
                |id| self.mailbox.messages.get(id).is_some_and(|message| self.may_have_expired(message, at));
            let first_copies =
                self.mailbox.messages.iter().filter(|(id, sent)| !sent.always_refused && old(id));
            // An ID can be stored anew once in each retention, for as long as it is being sent.
            let later_copies = self.may_be_stored_anew.iter().map(|id| {
                ((at + self.run.clock_error - self.mailbox.messages[id].start) / self.run.retention - 1.0)
                    as u64
            });
            let fair = through <= first_copies.count() as u64 + later_copies.sum::<u64>()
                && self.by_position.range(..=through).all(|(_, id)| old(id));
            let reader = names.text(placed.page.client);
            self.require(
                Promise::Saved,
                fair,
                format_args!("{reader} was told at {at:.3} that {through} had expired, too early"),
            );
        }
    }

    /// Every acknowledged message is in the last reading from the start. Returns those that expired unseen.
    pub(super) fn nothing_lost(&mut self) -> HashSet<Name> {
        let names = self.names;
        let drained = || self.layout.placed.iter().filter(|placed| placed.page.last_drain);
        let fresh: HashSet<Name> = drained()
            .filter(|placed| placed.page.cursor.is_none())
            .map(|placed| placed.page.client)
            .collect();
        let afresh = || drained().filter(|placed| fresh.contains(&placed.page.client));
        let read: HashSet<Name> =
            afresh().flat_map(|placed| placed.positions()).map(|(_, id, _)| id).collect();
        let (expired_through, expired_at) =
            afresh().filter(|placed| placed.page.expired > 0).fold((0, f64::MIN), |(through, at), placed| {
                (placed.expired_through().max(through), at.max(placed.page.end))
            });
        let mut unseen_expired = expired_through - self.by_position.range(..=expired_through).count() as u64;

        let mut finished: BTreeMap<Name, bool> = BTreeMap::new();
        drained().for_each(|placed| *finished.entry(placed.page.client).or_default() |= !placed.page.more);
        for (reader, finished) in finished {
            self.require(
                Promise::Saved,
                finished,
                format_args!("{}'s final drain never reached the end", names.text(reader)),
            );
        }

        let mut maybe_expired = HashSet::new();
        for (&id, message) in &self.mailbox.messages {
            let Some(acked) = message.acked else { continue };
            let kept = match self.position.get(&id) {
                Some(&position) => read.contains(&id) || position <= expired_through,
                None if unseen_expired > 0 && self.may_have_expired(message, expired_at) => {
                    unseen_expired -= 1;
                    maybe_expired.insert(id)
                }
                None => false,
            };
            let text = names.text(id);
            self.require(
                Promise::Saved,
                kept,
                format_args!("{text}, acknowledged at {acked:.3}, is missing from the final reading"),
            );
        }
        maybe_expired
    }
}
