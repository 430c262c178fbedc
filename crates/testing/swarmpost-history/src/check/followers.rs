//! The five seconds for followers: a saved text reaches everybody who has new mail pushed, and had caught up.

use std::collections::HashMap;

use super::download::{Stretch, seconds_on_link};
use super::order::VISIBLE_WITHIN_SECONDS;
use super::{Promise, Verdicts};
use crate::history::{History, Mailbox, Name, TEXT_BYTES_MAX, Worker};
use crate::record::{Fault, Run};

/// Time on the worker's own link comes on top. These are enough to find another guard, with a packet lost on the way.
const ROUND_TRIPS: f64 = 8.0;
/// What a download may have put on the link ahead of a text.
const QUEUED_BYTES: u64 = 64 * 1024;
/// So many nodes may die at once.
const DEATHS_MAX: usize = 2;
/// After more have died for good, the others have so long to elect leaders and give up their connections to them.
const TAKEOVER_SECONDS: f64 = 5.0;

/// A text that was acknowledged while a follower had its mailbox's end.
pub struct Push<'a> {
    pub client: Name,
    pub worker: &'a Worker,
    pub mailbox: (Name, &'a Mailbox),
    pub id: Name,
    pub bytes: u64,
    pub acked: f64,
    /// Infinite if it never was.
    pub shown: f64,
    /// When the follower went offline.
    pub left: f64,
}

/// Every such text of the measured time.
pub fn pushes<'a>(history: &'a History, run: &Run) -> Vec<Push<'a>> {
    let mut pushes = Vec::new();
    for (&name, mailbox) in &history.mailboxes {
        let follows = |client| history.workers.get(&client).filter(|worker| !worker.polls);
        let mut ends = HashMap::<Name, Vec<f64>>::new();
        for page in mailbox.pages.iter().filter(|page| !page.more && follows(page.client).is_some()) {
            ends.entry(page.client).or_default().push(page.end);
        }
        let delivered = mailbox.deliveries.iter().map(|it| ((it.client, it.id), it.end));
        let showings = mailbox.showings.iter().map(|it| ((it.client, it.id), it.end));
        let shown: HashMap<_, _> =
            delivered.chain(showings).filter(|(key, _)| ends.contains_key(&key.0)).collect();
        for (client, ends) in ends {
            let Some((worker, spells)) = follows(client).zip(history.spells.get(&client)) else { continue };
            for spell in spells {
                let since = ends.iter().copied().filter(|&end| end >= spell.start).fold(f64::MAX, f64::min);
                let during = since.max(run.measure_from)..spell.end.min(run.measure_to);
                // A worker's own post is not shown to it as new mail.
                let texts = mailbox
                    .messages
                    .iter()
                    .filter(|(_, it)| it.bytes <= TEXT_BYTES_MAX && it.client != client);
                pushes.extend(texts.filter_map(|(&id, message)| {
                    let acked = message.acked.filter(|acked| during.contains(acked))?;
                    let shown = shown.get(&(client, id)).copied().unwrap_or(f64::INFINITY);
                    let (bytes, left) = (message.bytes, spell.end);
                    Some(Push { client, worker, mailbox: (name, mailbox), id, bytes, acked, shown, left })
                }));
            }
        }
    }
    pushes
}

pub(super) fn check(history: &History, run: &Run, verdicts: &mut Verdicts) {
    let (names, outages) = (&history.names, outages(history));
    for Push { client, worker, mailbox: (name, mailbox), id, bytes, acked, shown, left } in
        pushes(history, run)
    {
        if !worker.is_steady {
            continue;
        }
        let allowed = VISIBLE_WITHIN_SECONDS
            + ROUND_TRIPS * worker.rtt
            + seconds_on_link(bytes + QUEUED_BYTES, worker.down_kbit)
            + history.lateness.max
            + run.clock_error;
        let mut excuses = Vec::from_iter(outages.iter().chain(&mailbox.unreachable));
        excuses.sort_by(|a, b| a.0.total_cmp(&b.0));
        let extend = |due: f64, &(from, to): &Stretch| if from <= due { due.max(to + allowed) } else { due };
        let due = excuses.into_iter().fold(acked + allowed, extend);
        let (mailbox, reader, text, wait) =
            (names.text(name), names.text(client), names.text(id), shown - acked);
        verdicts.require(
            Promise::Ordered,
            shown.min(left) <= due || may_have_expired(run, acked, due),
            format_args!(
                "mailbox {mailbox:.12}: {text} reached the follower {reader} {wait:.1} s after it was saved"
            ),
        );
    }
}

/// Whether a message may have expired before it was due.
fn may_have_expired(run: &Run, acked: f64, due: f64) -> bool {
    acked + run.retention <= due
}

/// When faults went beyond the promise: more nodes were down than may be, or something else stood in the way.
pub(super) fn outages(history: &History) -> Vec<Stretch> {
    let is_harmless = |fault: &&Fault| ["clock", "join", "leave"].contains(&fault.action.as_str());
    let is_death = |fault: &Fault| {
        ["restart", "kill", "power-loss", "pause", "destroy"].contains(&fault.action.as_str())
    };
    let faults = Vec::from_iter(history.faults.iter().filter(|fault| !is_harmless(fault)));
    // The dead that never return are in the way only until the living have found them out.
    let lasting =
        |fault: &Fault| if is_death(fault) { fault.start + TAKEOVER_SECONDS } else { f64::INFINITY };
    let stretch = |fault: &Fault| (fault.start, fault.end.unwrap_or_else(|| lasting(fault)));
    let is_beyond = |fault: &&&Fault| {
        // A node that is back needs a moment before it serves again.
        let holds =
            |it: &&&Fault| it.start <= fault.start && fault.start <= stretch(it).1 + VISIBLE_WITHIN_SECONDS;
        !is_death(fault) || faults.iter().filter(holds).map(|it| it.nodes.len()).sum::<usize>() > DEATHS_MAX
    };
    faults.iter().filter(is_beyond).map(|fault| stretch(fault)).collect()
}
