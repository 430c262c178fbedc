//! Each message's revisions, as they are stored. They outlast their letters, or deleting one would revive the old words.
//!
//! A feed may correct one message without end, so all but the latest are put by. They are read only if none of those counts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{WallTime, codec};

use crate::features::witness::Witness;
use crate::table::{Kind, Place, Table};
use crate::{Result, Tx};

/// In rising order.
pub(super) const LATEST: Table<Vec<Revision>> = Table::new(Kind::Revisions);
/// How many blocks have been put by, and the highest revision in them.
const PUT_BY: Table<(u32, Revision)> = Table::new(Kind::RevisionsPutBy);
/// By a place and a number.
const BLOCKS: Table<Vec<Revision>> = Table::new(Kind::RevisionBlock);
/// So many stay when a block is put by.
const LATEST_KEPT: usize = 24;
/// A clock that seems to be out by less is believed.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);
/// Releases up to 0.7.0 counted seconds, which stay below this for 3,000 years.
const MILLISECONDS_FROM: u64 = 100_000_000_000;

/// Of two, the greater stands, unless its clock was fast. So a withdrawal is final.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(super) is_withdrawal: bool,
    pub(super) version: u64,
    /// The letter that has its words. After a repeat, that may be the first message.
    pub(super) letter: Witness,
}

impl Revision {
    /// A withdrawal that is known without its letter, or has none.
    pub(super) fn bare(letter: Witness) -> Self {
        Self { is_withdrawal: true, version: 0, letter }
    }

    pub(super) fn is_bare(self) -> bool {
        self == Self::bare(self.letter)
    }

    /// Whether its version is clearly later than a time. If that is when it was saved, its clock was fast.
    pub(super) fn claims_to_follow(self, time: WallTime) -> bool {
        let claimed = if self.version < MILLISECONDS_FROM { self.version * 1000 } else { self.version };
        WallTime(claimed) - time > CLOCK_ERROR_MAX
    }

    /// Adds it to the list at a place, unless it is there.
    pub(crate) fn add_at(self, tx: &Tx, place: Place) -> Result<()> {
        edit(tx, place, |all| self.insert_into(all))
    }

    pub(super) fn insert_into(self, all: &mut Vec<Self>) {
        if !all.iter().any(|known| (known.version, known.letter.id) == (self.version, self.letter.id)) {
            all.insert(all.partition_point(|known| *known < self), self);
        }
    }
}

/// Changes the latest of the list at a place.
pub(super) fn edit(tx: &Tx, place: Place, change: impl FnOnce(&mut Vec<Revision>)) -> Result<()> {
    let mut latest = LATEST.get_at(tx, place)?.unwrap_or_default();
    change(&mut latest);
    if latest.len() >= 2 * LATEST_KEPT {
        let block = Vec::from_iter(latest.drain(..latest.len() - LATEST_KEPT));
        let top = block[block.len() - 1];
        let (count, highest) = PUT_BY.get_at(tx, place)?.unwrap_or((0, top));
        BLOCKS.put(tx, &codec::encode(&(place, count)), &block)?;
        PUT_BY.put_at(tx, place, &(count + 1, highest.max(top)))?;
    }
    LATEST.put_at(tx, place, &latest)
}

/// The list at a place, in rising order. It leaves out what is put by, if a higher revision `is_enough`.
pub(super) fn read(
    tx: &Tx,
    place: Place,
    is_enough: impl Fn(Revision) -> Result<bool>,
) -> Result<Vec<Revision>> {
    let Some(mut all) = LATEST.get_at(tx, place)? else { return Ok(Vec::new()) };
    let Some((count, highest)) = PUT_BY.get_at(tx, place)? else { return Ok(all) };
    for &revision in all.iter().rev().take_while(|it| **it >= highest) {
        if is_enough(revision)? {
            return Ok(all);
        }
    }
    for number in 0..count {
        all.extend(BLOCKS.get(tx, &codec::encode(&(place, number)))?.unwrap_or_default());
    }
    all.sort();
    Ok(all)
}
