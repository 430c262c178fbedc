//! The swarm's one order: every reader sees it, it follows time, and its end is never more than five seconds old.

use std::collections::HashSet;

use super::{MailboxChecker, Promise};
use crate::history::{Name, TEXT_BYTES_MAX};

pub(super) const VISIBLE_WITHIN_SECONDS: f64 = 5.0;

impl MailboxChecker<'_> {
    /// Every reader saw the same message at each position, and each message at one position.
    pub(super) fn one_order(&mut self) {
        let names = self.names;
        for (pages, what) in [
            (&self.layout.contradicting, "ends at a cursor that stands elsewhere"),
            (&self.layout.adrift, "continues an unknown cursor"),
        ] {
            for page in pages {
                self.require(
                    Promise::Ordered,
                    false,
                    format_args!("{}'s page at {:.3} {what}", names.text(page.client), page.end),
                );
            }
        }
        for (position, id, _) in self.layout.placed.iter().flat_map(|placed| placed.positions()) {
            self.position.entry(id).and_modify(|first| *first = position.min(*first)).or_insert(position);
        }
        for placed in &self.layout.placed {
            let (reader, at) = (names.text(placed.page.client), placed.page.end);
            for (position, id, digest) in placed.positions() {
                let (text, message) = (names.text(id), self.mailbox.messages.get(&id));
                let as_sent = message.is_some_and(|message| message.digest == digest);
                self.require(
                    Promise::Saved,
                    as_sent,
                    format_args!("{reader} fetched {text}, which nobody sent in that form"),
                );

                let other = *self.by_position.entry(position).or_insert(id);
                let seen = names.text(other);
                self.require(
                    Promise::Ordered,
                    other == id,
                    format_args!("position {position} is {text} for {reader}, but also {seen}"),
                );

                // A resend may outlive the swarm's memory of its ID. The reader must then still deliver it once.
                let first = self.position[&id];
                let once = first == position
                    || (self.may_be_stored_anew.contains(&id)
                        && message.is_some_and(|message| self.may_have_expired(message, at)));
                self.require(
                    Promise::Once,
                    once,
                    format_args!("{text} stands at both {first} and {position}"),
                );
            }
        }
    }

    /// The five-second rule.
    pub(super) fn visible_in_time(&mut self, maybe_expired: &HashSet<Name>) {
        let names = self.names;
        let furthest = self.furthest_acknowledged(|id| (!maybe_expired.contains(&id)).then_some(u64::MAX));
        for placed in &self.layout.placed {
            let page = placed.page;
            let unreachable =
                self.mailbox.unreachable.iter().any(|&(from, to)| (from..=to).contains(&page.start));
            if page.more || page.push || unreachable {
                continue;
            }
            let due = furthest.partition_point(|&(acked, ..)| {
                acked + VISIBLE_WITHIN_SECONDS + self.run.clock_error <= page.start
            });
            if let Some(&(_, position, id)) = furthest[..due].last() {
                let (reader, start, text) = (names.text(page.client), page.start, names.text(id));
                let seen = position <= placed.reaches();
                self.require(
                    Promise::Ordered,
                    seen,
                    format_args!("{reader}'s fetch at {start:.3} claimed the end without {text}"),
                );
            }
        }
    }

    /// For each acknowledgment in time order: its time, and the furthest position acknowledged by then, with its ID.
    fn furthest_acknowledged(&self, if_unseen: impl Fn(Name) -> Option<u64>) -> Vec<(f64, u64, Name)> {
        // Such an ID's position may be a later copy's, which its first acknowledgment says nothing about.
        let place = |id| match self.position.get(&id) {
            Some(_) if self.may_be_stored_anew.contains(&id) => None,
            seen => seen.copied().or_else(|| if_unseen(id)),
        };
        let mut acks: Vec<_> = self
            .mailbox
            .messages
            .iter()
            .filter_map(|(&id, message)| Some((message.acked?, place(id)?, id)))
            .collect();
        acks.sort_by(|a, b| a.0.total_cmp(&b.0));
        for at in 1..acks.len() {
            if acks[at - 1].1 > acks[at].1 {
                (acks[at].1, acks[at].2) = (acks[at - 1].1, acks[at - 1].2);
            }
        }
        acks
    }

    /// A message comes after all that were saved before it was sent, and one sender's texts keep their order.
    pub(super) fn order_follows_time(&mut self) {
        let names = self.names;
        let furthest = self.furthest_acknowledged(|_| None);
        for (id, message) in &self.mailbox.messages {
            let before =
                furthest.partition_point(|&(acked, ..)| acked + self.run.clock_error < message.start);
            if let (Some(&position), Some(&(_, earlier, other))) =
                (self.position.get(id), furthest[..before].last())
            {
                let (text, other) = (names.text(*id), names.text(other));
                self.require(
                    Promise::Ordered,
                    earlier < position,
                    format_args!("{text} stands before {other}, which was saved before it was sent"),
                );
            }
        }
        let texts = self.mailbox.sends.iter().filter(|send| send.bytes <= TEXT_BYTES_MAX && !send.resend);
        let texts = texts.filter(|send| !self.may_be_stored_anew.contains(&send.id));
        let mut texts: Vec<_> = texts
            .filter_map(|send| Some((send.client, send.written?, *self.position.get(&send.id)?, send.id)))
            .collect();
        texts.sort_unstable();
        for [first, second] in texts.array_windows().filter(|[first, second]| first.0 == second.0) {
            let (sender, text) = (names.text(first.0), names.text(second.3));
            self.require(
                Promise::Ordered,
                first.2 <= second.2,
                format_args!("{text} overtook an earlier text from {sender}"),
            );
        }
    }
}
