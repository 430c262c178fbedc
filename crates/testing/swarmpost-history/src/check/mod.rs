//! A checker for each of the five promises.

mod crowds;
mod download;
pub(crate) mod followers;
mod kept;
mod layout;
mod order;
mod readers;
mod relays;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;

use serde::Serialize;

use crate::history::{History, Mailbox, Message, Name, Names};
use crate::record::Duty;
use crate::record::{Run, SendResult};
use download::Downloads;
use layout::Layout;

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
    /// No relay is a holder of mail, and no host serves in two duties.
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
        checker.readers(&|page, expiry| downloads.had_time(mailbox, page, expiry));
        checker.honest_outcomes();
    }
    followers::check(history, run, &mut verdicts);
    crowds::check(history, &mut verdicts);
    every_worker_drains(history, &mut verdicts);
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

/// A worker that stopped reading would otherwise have missed nothing.
fn every_worker_drains(history: &History, verdicts: &mut Verdicts) {
    let mut reads: BTreeMap<_, _> =
        history.workers.iter().map(|(&client, worker)| ((client, worker.mailbox), false)).collect();
    for (&name, mailbox) in &history.mailboxes {
        for page in mailbox.pages.iter().filter(|page| history.workers.contains_key(&page.client)) {
            *reads.entry((page.client, name)).or_default() |= page.last_drain;
        }
    }
    for ((client, mailbox), drained) in reads {
        let (client, mailbox) = (history.names.text(client), history.names.text(mailbox));
        verdicts.require(
            Promise::Saved,
            drained,
            format_args!("mailbox {mailbox:.12}: {client} made no final drain"),
        );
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
    let mut duties = BTreeMap::<_, BTreeSet<_>>::new();
    for path in &history.paths {
        for (relay, duty) in path.hops.iter().zip([path.kind, Some(Duty::Middle)]) {
            duties.entry(host(relay)).or_default().insert(duty);
        }
    }
    for (host, duties) in duties {
        let names: Vec<_> =
            duties.iter().map(|duty| duty.map_or("Guard".into(), |duty| format!("{duty:?}"))).collect();
        let names = names.join(" and ").to_lowercase();
        verdicts.require(Promise::Unlinked, duties.len() == 1, format_args!("host {host} serves as {names}"));
    }
}
