//! Until 0.6.0, the oldest records took no notes, so a member said in a post that they had left or signed a device out.
//! Such posts may still wait. So members read a group that has such a record before they post to it.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::Archive;
use swarmpost_group::{PostedNote, PostedNotes};
use swarmpost_store::{Keys, Mailbox, Setting};

use super::{Groups, setting};
use crate::Result;

/// For each group whose record has been looked at for this.
const STATE: Setting<State> = Setting::new("posted notes in");

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// See [`Archive::predates_notes`]. An archive can be too large to open for each post.
    predates_notes: bool,
    heard: PostedNotes,
    /// The last that this device posted.
    _own: Option<(PostedNote, WallTime)>,
}

impl Groups<'_> {
    /// The mailbox that must be read before the worker posts to a group, if any. An admin replaces the record instead.
    pub fn mailbox_with_notes(self, key: &PublicKey) -> Result<Option<MailboxId>> {
        let tracker = self.get(key)?.map(|kept| kept.tracker);
        match tracker.filter(|tracker| tracker.view.as_ref().is_some_and(|view| !view.is_admin)) {
            Some(tracker) if self.posted(key)?.predates_notes => Ok(Some(tracker.entry.charter.mailbox)),
            _ => Ok(None),
        }
    }

    pub(super) fn posted_notes(self, key: &PublicKey) -> Result<PostedNotes> {
        Ok(self.0.setting(setting(STATE, key))?.unwrap_or_default().heard)
    }

    /// Hears that a group's archive has changed.
    pub(super) fn review_posted_notes(self, key: &PublicKey, archive: &Archive) -> Result<()> {
        let predates_notes = archive.predates_notes();
        match self.0.setting(setting(STATE, key))? {
            Some(state) if state.predates_notes == predates_notes => Ok(()),
            _ => self.0.set_setting(setting(STATE, key), &State { predates_notes, ..State::default() }),
        }
    }

    pub(super) fn hear_posted_note(self, mailbox: &MailboxId, from: Address, note: PostedNote) -> Result<()> {
        let Some(Mailbox { keys: Keys::Group(key), .. }) = self.0.db.mailboxes().find(mailbox)? else {
            return Ok(());
        };
        let mut state = self.posted(&key)?;
        // The newest posts are read first.
        if !state.predates_notes
            || state.heard.get(&from).is_some_and(|known| *known == note || known.epoch > note.epoch)
        {
            return Ok(());
        }
        state.heard.insert(from, note);
        self.0.set_setting(setting(STATE, &key), &state)?;
        self.doubt(&key).map(drop)
    }

    fn posted(self, key: &PublicKey) -> Result<State> {
        if self.0.setting(setting(STATE, key))?.is_none() {
            self.review_posted_notes(key, &self.archive(key)?)?;
        }
        Ok(self.0.setting(setting(STATE, key))?.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::{MessageId, Random, codec};
    use swarmpost_envelope::{Content, Identity, Opened, Stamp};
    use swarmpost_map::testing::TestNetwork;

    use super::super::notices::Notice;
    use super::*;
    use crate::Store;

    #[test]
    fn a_note_that_is_read_again_counts_while_its_authors_lock_is_being_read() {
        let [me, author] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let (invite, key) = (TestNetwork::new(4, 1, 5, 1).invite, PublicKey([3; 32]));
        let store = Store::in_memory(me, &invite, &mut Random::seed_from_u64(1)).unwrap();
        let (from, note) = (author.address(), PostedNote { epoch: 1, moved_to: None });
        let notice = codec::encode_versioned(2, &Notice::Note(note));
        let letter = Opened {
            from,
            stamp: Stamp::default(),
            record: 0,
            lag_seconds: 0,
            message: None,
            endorser: None,
            former_endorser: None,
            receipts: Vec::new(),
            timer: None,
            content: Content::Group(notice.clone().into()),
        };
        let heard = store.write(WallTime(1), |tx| {
            tx.db.mailboxes().start(&Mailbox::new(MailboxId(key), Keys::Group(key)))?;
            tx.set_setting(setting(STATE, &key), &State { predates_notes: true, ..State::default() })?;
            tx.locks().look(from)?;
            tx.groups().hear_letter(&MailboxId(key), MessageId([4; 16]), None, &letter, &notice)?;
            tx.groups().posted_notes(&key)
        });
        assert_eq!(heard.unwrap().0, PostedNotes::from([(from, note)]));
    }
}
