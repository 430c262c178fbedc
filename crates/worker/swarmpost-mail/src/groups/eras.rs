//! How groups hear of a loss in their swarms. What they then do is up to their trackers.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::account::Fact;
use swarmpost_group::tracker::Word;
use swarmpost_store::{Keys, Setting};
use swarmpost_wire::mail::{Era, LossMark};

use super::{Groups, Kept};
use crate::Result;
use crate::social::is_request;

/// The setting that holds admins' words for groups that this device has yet to hear of, oldest first.
const EARLY: Setting<Vec<(PublicKey, Address, Era)>> = Setting::new("early words");
/// Anyone can send them. One that is pushed out comes again in a week.
const EARLY_MAX: usize = 1024;

impl Groups<'_> {
    /// Hears that a mailbox's swarm has given something up.
    pub(crate) fn hear_of_loss(self, mailbox: &MailboxId) -> Result<()> {
        if *mailbox == self.0.identity().mailbox() {
            // No fetch shows whether a close, a leave or a removal has gone with it.
            for mut kept in self.all()? {
                if kept.is_read_out || !kept.tracker.is_in() {
                    kept.tracker.doubt_going(!kept.is_read_out && is_request(self.0, &kept.key())?);
                    self.put(&mut kept)?;
                }
            }
        }
        // The record that announced a change may have gone with it.
        if Some(*mailbox) == self.0.all_staff_mailbox()? {
            self.0.staff().read_book_again()?;
        }
        self.check_list()
    }

    /// Hears the mark on a page that ends a mailbox.
    pub(crate) fn hear_mark(self, keys: &Keys, loss: Option<LossMark>) -> Result<()> {
        let Keys::Group(key) = keys else { return Ok(()) };
        match self.get(key)? {
            Some(mut kept) => {
                let era = Era { loss, maps: kept.tracker.era().maps.max(self.history()?) };
                self.hear_era(&mut kept, era)
            }
            None => Ok(()),
        }
    }

    /// Brings groups into the history of maps that the device is in.
    pub(super) fn follow_history(self, all: &mut [Kept]) -> Result<()> {
        let maps = self.history()?;
        all.iter_mut().filter(|kept| kept.tracker.era().maps < maps).try_for_each(|kept| {
            let era = Era { maps, ..kept.tracker.era() };
            self.hear_era(kept, era)
        })
    }

    /// Hears the era of a swarm that has refused a request. That member's map may be older than this device's.
    pub(super) fn hear_refusal(self, key: &PublicKey, era: Era) -> Result<bool> {
        let Some(mut kept) = self.get(key)? else { return Ok(false) };
        let era = Era { maps: era.maps.max(kept.tracker.era().maps), ..era };
        self.hear_era(&mut kept, era).map(|()| true)
    }

    /// How this admin's word stands, for the group's era or for members who have asked.
    pub(super) fn own_word(self, kept: &Kept) -> Result<Word> {
        Ok(match (kept.tracker.own_word(&self.0.identity().address()), self.word_for_members(kept)?) {
            (Word::NotNeeded, word) | (_, word @ Word::Asked) | (word, _) => word,
        })
    }

    /// Whether anybody waits for the word of this admin.
    pub(super) fn awaits_own_word(self, kept: &Kept) -> Result<bool> {
        Ok(self.own_word(kept)? == Word::Asked)
    }

    pub(super) fn hear_word(self, from: Address, key: &PublicKey, era: Era) -> Result<()> {
        if self.get(key)?.is_some() {
            return self.update(key, |kept| kept.tracker.hear_word(from, era));
        }
        let mut early = self.early_words()?;
        early.retain(|(of, admin, _)| (of, *admin) != (key, from));
        early.push((*key, from, era));
        self.0.set_setting(EARLY, &early[early.len().saturating_sub(EARLY_MAX)..].to_vec())
    }

    /// Gives the worker's other devices the words that this one has fetched, and takes theirs.
    pub(super) fn share_words(self, key: &PublicKey) -> Result<()> {
        let Some(Kept { tracker, .. }) = self.get(key)? else { return Ok(()) };
        for (admin, is_heard) in tracker.words_needed(self.0.identity().address()) {
            let word = Fact::Word { group: *key, admin: admin.0, era: tracker.era() };
            if is_heard {
                self.0.share([word])?;
            } else if self.0.fact(&word.subject())?.is_some() {
                self.hear_word(admin, key, tracker.era())?;
            }
        }
        Ok(())
    }

    /// Hears what was said of a group before this device knew of it.
    pub(super) fn hear_early_words(self, key: &PublicKey) -> Result<()> {
        let (due, rest): (Vec<_>, Vec<_>) = self.early_words()?.into_iter().partition(|(of, ..)| of == key);
        if !due.is_empty() {
            self.0.set_setting(EARLY, &rest)?;
        }
        due.into_iter().try_for_each(|(_, admin, era)| self.hear_word(admin, key, era))
    }

    fn early_words(self) -> Result<Vec<(PublicKey, Address, Era)>> {
        Ok(self.0.setting(EARLY)?.unwrap_or_default())
    }

    fn hear_era(self, kept: &mut Kept, era: Era) -> Result<()> {
        if kept.tracker.era() == era {
            return Ok(());
        }
        let was_suspected = self.is_suspected(kept)?;
        self.watch_era(kept, era)?;
        kept.tracker.hear_era(era);
        if was_suspected {
            self.0.retry_refused()?;
        }
        self.put(kept)
    }

    pub(super) fn history(self) -> Result<u64> {
        Ok(self.0.db.setting(crate::letters::incoming::HISTORY)?.unwrap_or(0))
    }
}
