//! The checker's view of every copy of the stock.

use std::collections::BTreeMap;

use swarmpost_base::{ShardId, limits::ACK_COPIES_MIN};
use swarmpost_history::Record;

use super::{Audited, Start};

#[derive(Default)]
pub struct Copies {
    starts: BTreeMap<ShardId, Start>,
    audited: Vec<Audited>,
}

impl Copies {
    /// Returns a problem if a shard's members differed when they were stopped, so that their logs now contradict each other.
    pub fn note_start(&mut self, start: Start) -> Option<String> {
        let first = *self.starts.entry(start.shard).or_insert(start);
        (first != start)
            .then(|| format!("the stock was written after logs that differed: {first:?} and {start:?}"))
    }

    pub fn note_audited(&mut self, copy: Audited) {
        self.audited.push(copy);
    }

    pub fn verdict(&self) -> Option<Record> {
        let mut whole = BTreeMap::from_iter(self.starts.keys().map(|shard| (*shard, 0)));
        for copy in self.audited.iter().filter(|copy| copy.is_whole) {
            *whole.entry(copy.shard).or_default() += 1;
        }
        let (shard, fewest) = whole.into_iter().min_by_key(|(_, copies)| *copies)?;
        let sum = |figure: fn(&Audited) -> u64| self.audited.iter().map(figure).sum::<u64>();
        let text = format!(
            "the stock's {} copies hold {:.3} GB in {} messages, and shard {} has the fewest whole copies: {fewest}",
            self.audited.len(),
            sum(|copy| copy.bytes) as f64 / 1e9,
            sum(|copy| copy.messages),
            shard.0
        );
        Some(if fewest < ACK_COPIES_MIN { Record::Problem { text } } else { Record::Note { text } })
    }
}
