//! What one slot of the book holds, and how a write changes it. The registrar and its readers get the same bytes from this.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;

use crate::{BookKey, Entry, TeamMark, Teams};

/// What is sealed is padded to a multiple of this, so that its size says little of a name's length.
pub(crate) const PADDING_BYTES: usize = 64;
/// In each slot. The oldest go first.
const FORMER_NAMES_BYTES_MAX: usize = 1024;

/// A shelf and an index.
pub(crate) type Place = (u8, u32);

/// An open slot.
#[derive(Default)]
pub(crate) struct Contents {
    /// By ID.
    pub rows: BTreeMap<String, Row>,
    /// An ID, and a name that it had while somebody held it.
    pub former_names: Vec<(String, String)>,
}

pub(crate) struct Row {
    pub entry: Entry,
    /// The first version has none.
    pub marks: Option<Vec<TeamMark>>,
}

/// What a write does to one row.
#[derive(Serialize, Deserialize)]
pub(crate) struct Change {
    pub place: Place,
    /// It is merged in, so it need hold only what is new.
    entry: Entry,
    /// Present if they are not those that the row would keep.
    marks: Option<Vec<TeamMark>>,
}

impl Contents {
    pub fn open(key: &BookKey, place: Place, sealed: &[u8]) -> Option<Self> {
        let (entries, rest): (Vec<Entry>, Vec<u8>) = key.key.open(&place, sealed)?;
        let (former_names, rest) = codec::decode_prefix(&rest).unwrap_or_default();
        let (marks, _padding): (Vec<Vec<_>>, _) = codec::decode_prefix(rest).unwrap_or_default();
        let mut marks = marks.into_iter();
        let mut rows = BTreeMap::new();
        for entry in entries {
            rows.insert(entry.id.clone(), Row { entry, marks: marks.next() });
        }
        Some(Self { rows, former_names })
    }

    pub fn seal(&self, key: &BookKey, place: Place) -> Vec<u8> {
        let marks = Vec::from_iter(self.rows.values().map(|row| row.marks.as_deref().unwrap_or_default()));
        let entries = Vec::from_iter(self.entries());
        let rest = padded(codec::encoded_len(&entries), codec::encode(&(&self.former_names, marks)));
        [codec::encode(&key.epoch), key.key.seal(&place, &(entries, rest))].concat()
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.rows.values().map(|row| &row.entry)
    }

    /// The least change that merges `entry` in, with its `teams` if those are of the version that results.
    pub fn change_for(&self, place: Place, entry: &Entry, teams: &Teams) -> Change {
        let old = self.rows.get(&entry.id);
        let new = old.map_or_else(|| entry.clone(), |old| entry.merged(&old.entry));
        let given = teams.get(&entry.id).filter(|(version, _)| *version == new.details.version);
        let marks = given.map(|(_, marks)| marks.clone()).filter(|marks| marks != kept_marks(old, &new));
        Change {
            place,
            entry: old.and_then(|old| new.beyond(&old.entry)).unwrap_or_else(|| entry.clone()),
            marks,
        }
    }

    pub fn apply(&mut self, change: &Change) {
        let old = self.rows.remove(&change.entry.id);
        let entry = old.as_ref().map_or_else(|| change.entry.clone(), |old| change.entry.merged(&old.entry));
        let marks = change.marks.as_deref().unwrap_or(kept_marks(old.as_ref(), &entry)).to_vec();
        if let Some(Row { entry: old, .. }) = old
            && entry.details.name != old.details.name
            && old.addresses().next().is_some()
        {
            self.former_names.push((old.id, old.details.name));
        }
        while codec::encoded_len(&self.former_names) > FORMER_NAMES_BYTES_MAX {
            self.former_names.remove(0);
        }
        self.rows.insert(entry.id.clone(), Row { entry, marks: Some(marks) });
    }
}

/// Marks belong to one version of a row.
fn kept_marks<'a>(old: Option<&'a Row>, new: &Entry) -> &'a [TeamMark] {
    let same = old.filter(|old| old.entry.details.version == new.details.version);
    same.and_then(|old| old.marks.as_deref()).unwrap_or_default()
}

/// `rest`, with the zeros that fill it up when it follows so many bytes.
pub(crate) fn padded(bytes_before: usize, mut rest: Vec<u8>) -> Vec<u8> {
    while !(bytes_before + codec::encoded_len(&rest)).is_multiple_of(PADDING_BYTES) {
        rest.push(0);
    }
    rest
}
