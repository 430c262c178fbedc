//! Tells a reader which epochs its pages are of, and after a loss, where the mail begins that those never had.

use swarmpost_base::Extras;
use swarmpost_map::{EpochName, Epochs};
use swarmpost_wire::custody::{EPOCH_NAMES, FIRST_NEW, READS_IN, SHOWN_IN};
use swarmpost_wire::dates::{HANDED_OVER, SAVED_AT};
use swarmpost_wire::mail::{Lane, Page, ROOM, Reply};

use super::source::Source;

/// What one stream's reader knows.
#[derive(Clone)]
pub struct Fork {
    /// `None` for a reader that cannot read extras.
    latest: Option<EpochName>,
    shown_in: Vec<EpochName>,
    told: Extras,
    /// Whether `told` has changed since the last reply.
    is_news: bool,
}

impl Fork {
    pub fn new(asked: &Extras) -> Self {
        let (latest, shown_in) = (asked.get(READS_IN), asked.get(SHOWN_IN).unwrap_or_default());
        Self { latest, shown_in, told: Extras::default(), is_news: false }
    }

    /// Hears of the next page, whose slots are in memory.
    pub fn note(&mut self, source: &Source<'_>, page: &Page) {
        let Some((latest, custody)) = self.latest.as_mut().zip(source.ledger.custody()) else { return };
        let epochs = &custody.epochs;
        if std::mem::replace(latest, epochs.current()) != *latest {
            self.told.set(EPOCH_NAMES, &epochs.abridged().names());
            self.is_news = true;
        }
        let is_new = |number: &u64| {
            let slot = source.known_slot(Lane::Main, *number);
            slot.is_some_and(|slot| is_new(source, epochs, custody.term, &self.shown_in, slot.index))
        };
        if !self.shown_in.is_empty()
            && self.told.get(FIRST_NEW).is_none()
            && let Some(first) = (page.after + page.gone() + 1..=page.next()).find(is_new)
        {
            self.told.set(FIRST_NEW, &first);
            self.is_news = true;
        }
    }

    /// What goes with `reply`. A reader keeps only the last extras, so any repeat what it has been told.
    pub fn extras_for(&mut self, reply: &Reply) -> Option<Extras> {
        if let Reply::Page(page) = reply
            && page.room != self.told.get(ROOM).unwrap_or_default()
        {
            self.told.set(ROOM, &page.room);
            self.is_news = true;
        }
        let is_news = std::mem::take(&mut self.is_news);
        match reply {
            Reply::Page(page) if self.latest.is_some() && !page.items.is_empty() => {
                let extras = self.told.clone().with(SAVED_AT, &page.steps());
                Some(if page.handed_over.is_empty() {
                    extras
                } else {
                    extras.with(HANDED_OVER, &page.handed_over)
                })
            }
            _ => is_news.then(|| self.told.clone()),
        }
    }
}

/// Whether the entry at `index` was certainly logged in an epoch later than all of `known`.
fn is_new(source: &Source<'_>, epochs: &Epochs, last_term: u64, known: &[EpochName], index: u64) -> bool {
    let Some(later) = known.iter().rev().find_map(|name| epochs.after(*name)) else { return false };
    // An epoch that has blanks, or began with the shard's first key, has more of the earlier mail than it vouches for.
    let is_exact = |kept: u64| source.ledger.first_blank() != Some(kept + 1);
    let began_after = |epoch: &swarmpost_map::Epoch| epoch.kept.through().filter(|kept| is_exact(*kept));
    let is_of_last_term = || source.replicas.term(source.shard, index).is_some_and(|term| term >= last_term);
    later.iter().filter_map(began_after).any(|kept| index > kept)
        || later.last().is_some_and(|last| began_after(last).is_none() && is_of_last_term())
}
