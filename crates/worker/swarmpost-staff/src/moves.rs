//! The keys that somebody has moved to by signing devices out, as another person's device knows them.

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_wire::dates::Dates;
use swarmpost_wire::lock::{Lock, Rank};

const KEYS_MAX: usize = 8;

/// The default is that of somebody who has never moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    rank: Rank,
    /// Each with the time from which it was in force, in order. Overruled ones stay, for the letters of their time.
    keys: Vec<(PublicKey, WallTime)>,
}

impl Moves {
    /// Those that `lock` shows, when it is `now`.
    pub fn of(lock: &Lock, now: WallTime) -> Self {
        let keys = lock.moves().map(|one| (one.key, one.at.min(now))).collect();
        Self::default().merged(&Self { rank: lock.rank(), keys })
    }

    /// These, with whatever `other` knows that is later.
    pub fn merged(&self, other: &Self) -> Self {
        if other.rank <= self.rank {
            return self.clone();
        }
        let is_new = |(key, _): &&(PublicKey, _)| self.keys.iter().all(|(known, _)| known != key);
        let last = other.keys.last().filter(|last| !is_new(last));
        let mut keys = Vec::from_iter(self.keys.iter().chain(other.keys.iter().filter(is_new)).copied());
        // Whatever else is kept, the key in force comes last.
        keys.extend(last.filter(|(key, _)| keys.last().is_some_and(|(known, _)| known != key)));
        keys.drain(..keys.len().saturating_sub(KEYS_MAX));
        Self { rank: other.rank, keys }
    }

    /// Every key that is known, oldest first.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = PublicKey> {
        self.keys.iter().map(|(key, _)| *key)
    }

    /// The key in force, with its place.
    pub fn latest(&self) -> Option<(Rank, PublicKey)> {
        self.keys.last().map(|(key, _)| (self.rank, *key))
    }

    /// The keys of which one must have endorsed a letter that was `saved` then. If there are none, any letter is sound.
    ///
    /// The swarm's `dates` come before the movers' own.
    pub fn endorsers(&self, dates: &Dates, saved: WallTime) -> Vec<PublicKey> {
        let Some((_, latest)) = self.latest() else { return Vec::new() };
        let undated = self.keys.iter().filter(|(key, _)| dates.keys.iter().all(|(dated, _)| dated != key));
        let mut keys = Vec::from_iter(dates.keys.iter().chain(undated));
        keys.sort_by_key(|(key, since)| (*key == latest, *since));
        let in_force = keys.iter().rposition(|(_, since)| *since <= saved);
        keys[in_force.unwrap_or(keys.len())..].iter().map(|(key, _)| *key).collect()
    }
}
