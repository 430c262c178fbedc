//! A checker for each of the five promises.

mod download;
mod layout;

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use serde::Serialize;

use crate::history::{History, Mailbox, Message, Name, Names, Page, TEXT_BYTES_MAX};
use crate::record::{Run, SendResult};
use download::Downloads;
use layout::Layout;

const VISIBLE_WITHIN_SECONDS: f64 = 5.0;
const EXAMPLES_MAX: usize = 10;

/// What the network promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Promise {
    /// Acknowledged mail stays, unchanged, until it expires, and reaches its readers.
    Saved,
    /// One order, nothing skipped, and visible within five seconds.
    Ordered,
    /// A resend changes nothing.
    Once,
    /// No acknowledgment without a quorum, and no refused message stored.
    Honest,
    /// No relay is a holder of mail, and no path repeats a host.
    Unlinked,
}

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many facts were compared with it.
    pub checked: u64,
    /// How many broke it.
    pub violations: u64,
    /// The first few of those.
    pub examples: Vec<String>,
}

struct Verdicts(BTreeMap<Promise, Verdict>);

impl Verdicts {
    fn require(&mut self, promise: Promise, holds: bool, otherwise: fmt::Arguments<'_>) {
        let verdict = self.0.entry(promise).or_default();
        verdict.checked += 1;
        verdict.violations += u64::from(!holds);
        if !holds && verdict.examples.len() < EXAMPLES_MAX {
            verdict.examples.push(otherwise.to_string());
        }
    }
}

pub fn all(history: &History, run: &Run) -> BTreeMap<Promise, Verdict> {
    let promises = [Promise::Saved, Promise::Ordered, Promise::Once, Promise::Honest, Promise::Unlinked];
    let mut verdicts = Verdicts(promises.map(|promise| (promise, Verdict::default())).into());
    // Most runs lose no attachment, and never need it.
    let downloads = LazyCell::new(|| Downloads::of(history, run));
    for (&name, mailbox) in &history.mailboxes {
        let mut checker = MailboxChecker {
            name: history.names.text(name),
            mailbox,
            layout: &Layout::of(&mailbox.pages),
            names: &history.names,
            run,
            verdicts: &mut verdicts,
            by_position: BTreeMap::new(),
            position: HashMap::new(),
            may_be_stored_anew: sent_past_expiry(mailbox, run),
        };
        checker.one_order();
        checker.nothing_expires_early();
        let maybe_expired = checker.nothing_lost();
        checker.visible_in_time(&maybe_expired);
        checker.order_follows_time();
        checker.delivered_once(&|page, expiry| downloads.had_time(mailbox, page, expiry));
        checker.honest_outcomes();
    }
    unlinked(history, &mut verdicts);
    verdicts.0
}

struct MailboxChecker<'a> {
    name: &'a str,
    mailbox: &'a Mailbox,
    layout: &'a Layout<'a>,
    names: &'a Names,
    run: &'a Run,
    verdicts: &'a mut Verdicts,
    by_position: BTreeMap<u64, Name>,
    /// Where each ID first stands.
    position: HashMap<Name, u64>,
    may_be_stored_anew: HashSet<Name>,
}

/// The IDs that were still being sent when their first copy may have expired.
fn sent_past_expiry(mailbox: &Mailbox, run: &Run) -> HashSet<Name> {
    let expiry = |id| mailbox.messages[&id].start + run.retention;
    let late = mailbox.sends.iter().filter(|send| expiry(send.id) <= send.end + run.clock_error);
    late.map(|send| send.id).collect()
}

impl MailboxChecker<'_> {
    fn require(&mut self, promise: Promise, holds: bool, otherwise: fmt::Arguments<'_>) {
        self.verdicts.require(promise, holds, format_args!("mailbox {:.12}: {otherwise}", self.name));
    }

    /// It cannot have been stored before its first send began.
    fn may_have_expired(&self, message: &Message, at: f64) -> bool {
        message.start + self.run.retention <= at + self.run.clock_error
    }

    /// Every reader saw the same message at each position, and each message at one position.
    fn one_order(&mut self) {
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

    fn nothing_expires_early(&mut self) {
        let names = self.names;
        for placed in self.layout.placed.iter().filter(|placed| placed.page.expired > 0) {
            let (through, at) = (placed.expired_through(), placed.page.end);
            let old =
                |id| self.mailbox.messages.get(id).is_some_and(|message| self.may_have_expired(message, at));
            let old_sends = self.mailbox.sends.iter().filter(|send| old(&send.id)).count() as u64;
            let fair = through <= old_sends && self.by_position.range(..=through).all(|(_, id)| old(id));
            let reader = names.text(placed.page.client);
            self.require(
                Promise::Saved,
                fair,
                format_args!("{reader} was told at {at:.3} that {through} had expired, too early"),
            );
        }
    }

    /// Every acknowledged message is in the last reading from the start. Returns those that expired unseen.
    fn nothing_lost(&mut self) -> HashSet<Name> {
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

    /// The five-second rule.
    fn visible_in_time(&mut self, maybe_expired: &HashSet<Name>) {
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
    fn order_follows_time(&mut self) {
        let names = self.names;
        let last_seen = self.mailbox.pages.iter().map(|page| page.end).fold(f64::MIN, f64::max);
        // An expired ID may have been stored anew, so its position proves nothing.
        if self.mailbox.messages.values().any(|message| self.may_have_expired(message, last_seen)) {
            return;
        }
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

    /// Each reader stores what it fetched: whole, once, and texts in the swarm's order.
    fn delivered_once(&mut self, had_time: &dyn Fn(&Page, f64) -> bool) {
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

    fn honest_outcomes(&mut self) {
        let (names, error) = (self.names, self.run.clock_error);
        for send in self.mailbox.sends.iter().filter(|send| send.result == SendResult::Acked) {
            let inside = self
                .mailbox
                .unreachable
                .iter()
                .any(|&(from, to)| from + error <= send.start && send.end + error <= to);
            let (text, at) = (names.text(send.id), send.end);
            self.require(
                Promise::Honest,
                !inside,
                format_args!("{text} was acknowledged at {at:.3}, with the swarm unreachable"),
            );
        }
        for (id, _) in self.mailbox.messages.iter().filter(|(_, message)| message.always_refused) {
            let absent = !self.position.contains_key(id);
            self.require(
                Promise::Honest,
                absent,
                format_args!("{} was refused, yet fetched", names.text(*id)),
            );
        }
    }
}

fn unlinked(history: &History, verdicts: &mut Verdicts) {
    let host = |node| history.hosts.get(node).unwrap_or(node);
    let storing: HashSet<&String> =
        history.paths.iter().flat_map(|path| path.holders.iter().chain(path.hops.get(2))).map(host).collect();
    for path in &history.paths {
        let apart = matches!(&path.hops[..], [guard, middle, _]
            if host(guard) != host(middle) && !storing.contains(host(guard)) && !storing.contains(host(middle)));
        let (client, hops) = (&path.client, path.hops.join(" > "));
        verdicts.require(
            Promise::Unlinked,
            apart,
            format_args!("{client}'s path {hops} at {:.3} is not two relays on separate hosts that hold no mail, then a member", path.start),
        );
    }
}
