//! The outbox's first stage. Scaling a photo takes seconds, so its message is stored first as it was written.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;

use crate::{Purpose, Result, Transaction};

/// How a file is to be prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Preparation {
    /// Scaled, and without metadata.
    Photo,
    /// As it is, unless it may hold a location.
    Original,
    /// As it is, whatever it holds.
    WithLocation,
    /// Not yet: it is attached to a draft, which the worker has not sent off.
    Draft,
    /// A recording that the page has made, as a voice note.
    Voice,
}

/// Why a message was not queued. It stays until the worker answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// In words.
    pub text: String,
    /// Whether [`Preparation::WithLocation`] would let it go.
    pub is_location: bool,
}

/// A message that waits to be packed, or could not be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unqueued {
    /// Its place. It is never used again.
    pub id: u64,
    /// The person or group that it is for.
    pub conversation: PublicKey,
    /// The start of its text.
    pub text: String,
    /// Its file's name.
    pub file_name: Option<String>,
    /// Whether it is marked urgent.
    pub urgent: bool,
    /// The size of its text and its file.
    pub bytes: u64,
    /// What is to be done with the file.
    pub preparation: Preparation,
    /// How often a process has begun to prepare it.
    pub tries: u8,
    /// Set once queueing has failed.
    pub problem: Option<Problem>,
}

/// A message as it was first listed, its whole text, its file, and what it is for.
pub type Original = (Unqueued, String, Bytes, Purpose);

/// See [`Transaction::packing`].
pub struct Packing<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The messages that have yet to be packed.
    pub fn packing(&self) -> Packing<'_> {
        Packing(self)
    }
}

impl Packing<'_> {
    /// In the order written.
    pub fn list(&self) -> Result<Vec<Unqueued>> {
        self.0.rows("SELECT sealed FROM packing ORDER BY place", [], |found| self.0.unseal(found.get(0)?))
    }

    /// One of them, as it was written.
    pub fn original(&self, id: u64) -> Result<Option<Original>> {
        self.0.unseal_first("SELECT sealed FROM originals WHERE place = ?", [id as i64])
    }

    /// Puts a message at the back, whatever its `id`.
    pub fn add(&self, mut original: Original) -> Result<()> {
        let place: i64 = self
            .0
            .value("SELECT coalesce(max(seq), 0) + 1 FROM sqlite_sequence WHERE name = 'packing'", [])?;
        original.0.id = place as u64;
        self.0.run("INSERT INTO originals VALUES (?, ?)", (place, self.0.seal(&original)))?;
        self.put(&original.0)
    }

    /// Changes what the list says of one.
    pub fn put(&self, listed: &Unqueued) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO packing VALUES (?, ?)", (listed.id as i64, self.0.seal(listed)))
    }

    /// Removes one, and returns whether it was there. Unless the disk `has_room` for its bytes, shrinking overwrites it.
    pub fn remove(&self, id: u64, has_room: impl FnOnce(u64) -> bool) -> Result<bool> {
        let bytes: f64 =
            self.0.value("SELECT total(length(sealed)) FROM originals WHERE place = ?", [id as i64])?;
        let delete = || self.0.run("DELETE FROM originals WHERE place = ?", [id as i64]);
        if has_room(bytes as u64) || !self.0.can_shrink()? {
            delete()
        } else {
            self.0.without_zeroing(delete)
        }?;
        Ok(self.0.execute("DELETE FROM packing WHERE place = ?", [id as i64])? > 0)
    }

    /// After a repair, lists just those whose originals are intact. Returns how many others were listed.
    pub fn mend(&self) -> Result<u64> {
        for place in
            self.0.column::<i64>("SELECT place FROM originals EXCEPT SELECT place FROM packing", [])?
        {
            self.original(place as u64)?.map_or(Ok(()), |(listed, ..)| self.put(&listed))?;
        }
        Ok(self.0.execute("DELETE FROM packing WHERE place NOT IN (SELECT place FROM originals)", [])? as u64)
    }
}
