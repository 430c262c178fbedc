//! Whether a reader that never stored an attachment had the time to fetch it before it expired.

use std::collections::HashMap;

use super::relays::RelayFaults;
use crate::history::{History, Mailbox, Name, Page};
use crate::record::Run;

/// What it may take to connect, to lose a request or meet an election, and to ask again.
const START_SECONDS: f64 = 5.0;
const START_ROUND_TRIPS: f64 = 4.0;
/// The share of a link's rate that a download must reach. Headers, padding and loss take some of the rest.
const USEFUL_SHARE: f64 = 0.5;
/// What a link without a limit is held to.
const LAN_KBIT: f64 = 8000.0;

/// From when to when.
pub type Stretch = (f64, f64);

pub struct Downloads<'a> {
    history: &'a History,
    /// For each reader, each message that it fetched: its size, and when it was wanted from the link.
    wanted: HashMap<Name, Vec<(u64, Stretch)>>,
    relay_faults: RelayFaults,
}

impl<'a> Downloads<'a> {
    pub fn of(history: &'a History, run: &Run) -> Self {
        let mut wanted = HashMap::<_, Vec<_>>::new();
        for mailbox in history.mailboxes.values() {
            let stored: HashMap<_, _> =
                mailbox.deliveries.iter().map(|stored| ((stored.client, stored.id), stored.end)).collect();
            for page in &mailbox.pages {
                let messages = page.messages.iter().filter_map(|(id, _)| mailbox.messages.get_key_value(id));
                wanted.entry(page.client).or_default().extend(messages.map(|(&id, message)| {
                    let expired = message.acked.map_or(f64::INFINITY, |acked| acked + run.retention);
                    let until = stored.get(&(page.client, id)).copied().unwrap_or(expired);
                    (message.bytes, (page.end, until.max(page.end)))
                }));
            }
        }
        Self { history, wanted, relay_faults: RelayFaults::of(history) }
    }

    /// Whether the reader of `page` could have fetched all that it wanted between then and `expiry`.
    pub fn had_time(&self, mailbox: &Mailbox, page: &Page, expiry: f64) -> bool {
        // The final drain runs on `lan`, and fresh readers have no other link.
        let worker = self.history.workers.get(&page.client).filter(|_| !page.last_drain);
        let start_seconds = START_SECONDS + START_ROUND_TRIPS * worker.map_or(0.0, |worker| worker.rtt);

        let (away, no_path) = (self.away(page.client), self.relay_faults.without_path.clone());
        let open = without((page.end, expiry), mailbox.unreachable.iter().chain(&no_path).chain(&away));
        let useful = |stretch| {
            let clear = without(stretch, &self.relay_faults.detours);
            (clear.iter().map(|(start, end)| end - start).sum::<f64>() - start_seconds).max(0.0)
        };
        let seconds: f64 = open.into_iter().map(useful).sum();
        let wanted = self.wanted[&page.client].iter();
        let meanwhile = wanted.filter(|&&(_, (from, to))| from <= expiry && page.end <= to);
        let bytes: u64 = meanwhile.map(|(bytes, _)| bytes).sum();
        seconds > seconds_on_link(bytes, worker.map_or(0.0, |worker| worker.down_kbit))
    }

    /// The gaps between its spells online. After the last it stays online, for the final drain.
    fn away(&self, client: Name) -> Vec<Stretch> {
        let spells = self.history.spells.get(&client).into_iter().flatten();
        let mut spells: Vec<Stretch> = spells.map(|spell| (spell.start, spell.end)).collect();
        spells.sort_by(|a, b| a.0.total_cmp(&b.0));
        spells.array_windows().map(|[first, second]| (first.1, second.0)).collect()
    }
}

/// What `bytes` may take on a link of `kbit`, where 0 is no limit.
pub fn seconds_on_link(bytes: u64, kbit: f64) -> f64 {
    bytes as f64 / (if kbit > 0.0 { kbit } else { LAN_KBIT } * 125.0 * USEFUL_SHARE)
}

/// What is left of `whole`.
fn without<'a>(whole: Stretch, gaps: impl IntoIterator<Item = &'a Stretch>) -> Vec<Stretch> {
    gaps.into_iter().fold(vec![whole], |left, &(from, to)| {
        let split = left.iter().flat_map(|&(start, end)| [(start, end.min(from)), (start.max(to), end)]);
        split.filter(|(start, end)| start < end).collect()
    })
}
