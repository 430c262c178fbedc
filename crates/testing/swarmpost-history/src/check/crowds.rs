//! A crowd may have to wait, and is then told so. It has collapsed if many of its readers ask again and again, and hear nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::followers::outages;
use super::{Promise, Verdicts};
use crate::history::{History, Mailbox, Name};

/// The cause of a fetch that met neither an answer nor a word to wait.
const SILENCE: &str = "no answer in time";
/// A reader has starved after so many of those in a row, over so long. Chance and single faults cause far less.
const SILENCES_MIN: usize = 3;
const STARVED_SECONDS: f64 = 30.0;
/// A class has not been served if more than this share of its workers have starved.
const STARVED_SHARE_MAX: f64 = 0.1;

pub(super) fn check(history: &History, verdicts: &mut Verdicts) {
    let (outages, mut starved) = (outages(history), BTreeMap::<Name, BTreeSet<Name>>::new());
    for mailbox in history.mailboxes.values() {
        let excuses = || outages.iter().chain(&mailbox.unreachable);
        for (client, starts) in silences_between_pages(history, mailbox) {
            let (first, last) = (starts[0], starts[starts.len() - 1]);
            let is_excused = excuses().any(|&(from, to)| from <= last && first <= to);
            let is_long = starts.len() >= SILENCES_MIN && last - first >= STARVED_SECONDS;
            if let Some(worker) =
                history.workers.get(&client).filter(|it| it.is_steady && is_long && !is_excused)
            {
                starved.entry(worker.class).or_default().insert(client);
            }
        }
    }
    for (class, clients) in starved {
        let workers = history.workers.values().filter(|worker| worker.class == class).count();
        let (class, count) = (history.names.text(class), clients.len());
        verdicts.require(
            Promise::Ordered,
            count as f64 <= STARVED_SHARE_MAX * workers as f64,
            format_args!(
                "{count} of the {workers} workers of {class} asked for {STARVED_SECONDS} s or more, and had no answer"
            ),
        );
    }
}

/// Each run of one reader's silences that no page of its own comes between, as the times at which they began, in order.
fn silences_between_pages(history: &History, mailbox: &Mailbox) -> Vec<(Name, Vec<f64>)> {
    let silences = mailbox.failures.iter().filter(|it| history.names.text(it.cause) == SILENCE);
    let silences = silences.map(|it| (it.client, it.start, true));
    let mut all = Vec::from_iter(silences.chain(mailbox.pages.iter().map(|it| (it.client, it.end, false))));
    all.sort_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
    let runs = all.chunk_by(|one, other| (one.0, one.2) == (other.0, other.2)).filter(|run| run[0].2);
    runs.map(|run| (run[0].0, run.iter().map(|it| it.1).collect())).collect()
}
