//! How a group's rows are encoded. Releases up to 0.4.0 gave them no version, which counts as the first.

use swarmpost_base::PublicKey;
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_group::Terms;
use swarmpost_group::tracker::{
    Archive, ReleasedArchive, ReleasedParting, ReleasedTail, ReleasedTracker, View,
};
use swarmpost_store::Setting;

use super::{Groups, Kept, setting};
use crate::Result;

const VERSION: u8 = 3;
/// An archive of the first version starts with 0 or 1.
const ARCHIVE_VERSION: u8 = 3;
/// A group of the first version starts with its founder's key, which is never this.
const NO_KEY: [u8; 32] = [0; 32];
/// The setting in which 0.4.0 kept the record by which the worker left.
const PARTING: Setting<ReleasedParting> = Setting::new("parting from");

impl Groups<'_> {
    pub(crate) fn get(self, key: &PublicKey) -> Result<Option<Kept>> {
        Ok(self.0.db.groups().get(key, decode)?)
    }

    pub(super) fn all(self) -> Result<Vec<Kept>> {
        Ok(self.0.db.groups().all(decode)?)
    }

    pub(super) fn store(self, kept: &Kept) -> Result<()> {
        Ok(self.0.db.groups().put(&kept.key(), &(NO_KEY, VERSION, kept))?)
    }

    pub(super) fn archive(self, key: &PublicKey) -> Result<Archive> {
        self.find_archive(key).map(Option::unwrap_or_default)
    }

    pub(super) fn find_archive(self, key: &PublicKey) -> Result<Option<Archive>> {
        let parting = self.0.setting(setting(PARTING, key))?.unwrap_or_default();
        Ok(self.0.db.groups().archive(key, |bytes| decode_archive(bytes, parting))?)
    }

    pub(super) fn store_archive(self, key: &PublicKey, archive: &Archive) -> Result<()> {
        Ok(self.0.db.groups().put_archive(key, &(ARCHIVE_VERSION, archive))?)
    }
}

fn decode_archive(bytes: &[u8], parting: ReleasedParting) -> Result<Archive, DecodeError> {
    match bytes {
        [0 | 1, ..] => codec::decode(bytes).map(|old: ReleasedArchive| old.upgrade(parting)),
        // It lacks the last field, which is one zero when empty.
        [2, rest @ ..] => codec::decode(&[rest, &[0]].concat()),
        _ => codec::decode_versioned(ARCHIVE_VERSION, bytes),
    }
}

fn decode(bytes: &[u8]) -> Result<Kept, DecodeError> {
    let mut kept: Kept = match bytes.strip_prefix(&NO_KEY) {
        // It lacks the tracker's first field.
        Some([2, rest @ ..]) => codec::decode(&[&codec::encode(&Terms::default()), rest].concat())?,
        Some(versioned) => return codec::decode_versioned(VERSION, versioned),
        None => decode_first(bytes)?,
    };
    let matters = |view: &View| view.is_admin || view.may_post() && kept.tracker.can_get_keys();
    if kept.tracker.view.as_ref().is_some_and(matters) {
        // An earlier release may have taken a key that a leaver drew, or left an admin's work undone. Opening the record again shows that.
        kept.tracker.doubt();
    }
    Ok(kept)
}

fn decode_first(bytes: &[u8]) -> Result<Kept, DecodeError> {
    let (tracker, rest) = codec::decode_prefix::<ReleasedTracker>(bytes)?;
    let ((inviter, answers, named_after, must_move, is_read_out), tail) = codec::decode_prefix(rest)?;
    let tail = if tail.is_empty() { ReleasedTail::default() } else { codec::decode(tail)? };
    let tracker = tracker.upgrade(tail);
    Ok(Kept { answers, named_after, must_move, is_read_out, ..Kept::new(tracker, inviter) })
}

#[cfg(test)]
mod tests {
    use swarmpost_envelope::Identity;
    use swarmpost_group::Charter;

    use super::*;

    #[test]
    fn an_archive_of_the_second_version_is_read() {
        let fields = codec::encode(&Archive::default());
        let older = [&[2], &fields[..fields.len() - 1]].concat();
        assert_eq!(decode_archive(&older, ReleasedParting::default()).unwrap(), Archive::default());
    }

    #[test]
    fn a_vouching_state_that_cannot_be_read_is_an_error_and_not_a_sound_group() {
        let founder = Identity::from_seed([1; 32]);
        // Each empty field of a new tracker, and of the rest, is one zero.
        let older = codec::encode(&(Charter::new(&founder, [0; 16]), [0u8; 22], founder.address(), [0u8; 4]));
        assert!(!decode(&older).unwrap().tracker.awaits_admins());
        let in_era_7 = [&older[..], &[7], &[0; 10]].concat();
        assert!(decode(&in_era_7).unwrap().tracker.awaits_admins());
        assert!((older.len() + 1..in_era_7.len()).all(|cut| decode(&in_era_7[..cut]).is_err()));
    }
}
