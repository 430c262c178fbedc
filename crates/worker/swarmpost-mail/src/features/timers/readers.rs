//! Programs that keep their own place in the feed. No timer erases mail that one of them has yet to take.
//!
//! A line that has been printed may die in a pipe, so only the place that a reader comes back with shows what it has.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_store::Setting;

use super::Timers;
use crate::{Result, Row, Tx};

const READERS: Setting<Vec<Reader>> = Setting::new("readers of mail");
/// The last place in the feed whose message a timer has erased.
const ERASED: Setting<i64> = Setting::new("last place that has disappeared");
/// How long a reader that stays away is waited for, and the longest that any message waits. A swarm waits as long by default.
const WAIT_MAX: Duration = Duration::from_hours(14 * 24);
const RENEWAL_GAP: Duration = Duration::from_hours(1);
const READERS_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
struct Reader {
    /// Version 8 of the store had none for a reader by token. Nothing shows which that was, so it is waited for until it lapses.
    name: Option<String>,
    place: i64,
    heard_at: WallTime,
}

/// What the readers have yet to take, at one moment.
pub(super) struct Untaken {
    /// The place of the reader that is furthest behind, and when it is given up.
    slowest: Option<(i64, WallTime)>,
    places: BTreeMap<Row, i64>,
}

impl Tx<'_> {
    /// Hears that a reader has taken the feed's mail as far as `place`.
    pub fn note_reader(&self, name: &str, place: i64) -> Result<()> {
        let (mut readers, now) = (self.timers().readers()?, self.wall());
        match readers.iter_mut().find(|it| it.name.as_deref() == Some(name)) {
            Some(known) if known.place >= place && now - known.heard_at < RENEWAL_GAP => return Ok(()),
            Some(known) => (known.place, known.heard_at) = (known.place.max(place), now),
            None => readers.push(Reader { name: Some(name.to_owned()), place, heard_at: now }),
        }
        readers.sort_by_key(|it| (it.place, std::cmp::Reverse(it.heard_at)));
        if readers.len() > READERS_MAX {
            // A program that polls and has had no mail yet is a new reader each time. The slowest always stays.
            let twin = (1..readers.len()).rfind(|at| readers[*at].place == readers[at - 1].place);
            readers.remove(twin.unwrap_or(READERS_MAX));
        }
        self.set_setting(READERS, &readers).and_then(|()| self.timers().review_overdue())
    }

    /// That place, if a reader of this name has read mail lately.
    pub fn place_of_reader(&self, name: &str) -> Result<Option<i64>> {
        Ok(self.timers().readers()?.iter().find(|it| it.name.as_deref() == Some(name)).map(|it| it.place))
    }

    /// Whether a timer has erased any message that follows this place in the feed.
    pub fn has_disappeared_after(&self, place: i64) -> Result<bool> {
        Ok(self.setting(ERASED)? > Some(place))
    }
}

impl Timers<'_> {
    pub(super) fn untaken(self, first: Row) -> Result<Untaken> {
        let slowest = self.readers()?.iter().map(|it| (it.place, it.heard_at + WAIT_MAX)).min();
        Ok(Untaken { slowest, places: self.0.db.feed().places_from(first)? })
    }

    /// Until when a message whose time was up at `ended_at` waits for a reader, if it does.
    pub(super) fn awaits_reader(
        self,
        untaken: &Untaken,
        row: Row,
        ended_at: WallTime,
    ) -> Result<Option<WallTime>> {
        let Some((place, given_up_at)) = untaken.slowest else { return Ok(None) };
        let is_untaken = |row| untaken.places.get(&row).is_none_or(|its| *its > place);
        let until = given_up_at.min(ended_at + WAIT_MAX);
        Ok((self.received_half(row)?.is_some_and(is_untaken) && until > self.0.wall()).then_some(until))
    }

    pub(super) fn note_erasing(self, untaken: &Untaken, row: Row) -> Result<()> {
        match self.received_half(row)?.and_then(|row| untaken.places.get(&row)) {
            Some(place) if self.0.setting(ERASED)? < Some(*place) => self.0.set_setting(ERASED, place),
            _ => Ok(()),
        }
    }

    fn received_half(self, row: Row) -> Result<Option<Row>> {
        match self.0.intact(row)? {
            Some(record) if record.to.is_some() => self.0.other_half(row),
            _ => Ok(Some(row)),
        }
    }

    fn readers(self) -> Result<Vec<Reader>> {
        let mut readers = self.0.setting(READERS)?.unwrap_or_default();
        readers.retain(|it| it.heard_at + WAIT_MAX > self.0.wall());
        Ok(readers)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_envelope::Identity;
    use swarmpost_map::testing::TestNetwork;

    use super::*;
    use crate::Store;

    /// The slowest place, after readers without names were left at `places`, and a program has polled twice at 5.
    fn slowest_after_upgrade(places: &[i64]) -> i64 {
        let invite = TestNetwork::new(4, 1, 5, 1).invite;
        let store =
            Store::in_memory(Identity::from_seed([1; 32]), &invite, &mut Random::seed_from_u64(1)).unwrap();
        let slowest = |tx: &Tx| {
            let nameless = places.iter().map(|&place| Reader { name: None, place, heard_at: tx.wall() });
            tx.set_setting(READERS, &nameless.collect())?;
            ["first poll", "second poll"].iter().try_for_each(|name| tx.note_reader(name, 5))?;
            tx.timers().untaken(Row(1))
        };
        store.write(WallTime(1), slowest).unwrap().0.slowest.unwrap().0
    }

    #[test]
    fn no_reader_takes_the_place_of_one_that_had_no_name() {
        assert_eq!([slowest_after_upgrade(&[3]), slowest_after_upgrade(&[3, 5])], [3, 3]);
    }
}
