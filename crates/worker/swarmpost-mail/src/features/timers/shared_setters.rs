//! Who set a timer goes wherever the timer does. Another device may never get the letter, if that is dropped or expires.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, codec};
use swarmpost_envelope::Address;
use swarmpost_group::account::{Fact, NOBODY, Subject};

use super::Timers;
use super::setters::{Change, SETTERS};
use crate::Result;
use crate::table::{Kind, Table};

/// The keys that have endorsed the letters of a conversation's changes. Nobody may yet be known to have moved to them.
pub(super) const ENDORSERS: Table<BTreeMap<(Address, MessageId), PublicKey>> =
    Table::new(Kind::TimerEndorsers);

/// A conversation's changes, each with the key that endorsed its letter.
#[derive(Serialize, Deserialize)]
pub(crate) struct Setters(Vec<(Change, Option<PublicKey>)>);

impl Timers<'_> {
    /// Hears of a letter that has brought a timer, and may have become one of its conversation's changes.
    pub(super) fn note_endorser(
        self,
        conversation: &PublicKey,
        letter: (Address, MessageId),
        key: Option<PublicKey>,
    ) -> Result<()> {
        let letters = Vec::from_iter(self.changes(conversation)?.iter().map(|it| (it.by, it.letter)));
        if !letters.contains(&letter) {
            return Ok(());
        }
        if let Some(key) = key {
            let mut all = ENDORSERS.get(self.0, &conversation.0)?.unwrap_or_default();
            all.retain(|one, _| letters.contains(one));
            all.insert(letter, key);
            ENDORSERS.put(self.0, &conversation.0, &all)?;
        }
        self.list_setters(conversation)
    }

    /// Puts the changes on the list, if its timer is from one of them.
    pub(super) fn list_setters(self, conversation: &PublicKey) -> Result<()> {
        let (tx, changes, listed) = (self.0, self.changes(conversation)?, self.listed(conversation)?);
        let Some(&Change { after: timer, saved_at: since, .. }) =
            changes.iter().find(|it| Some(it.after) == listed)
        else {
            return Ok(());
        };
        let letters = codec::encode(&self.to_share(conversation, changes)?);
        tx.share([Fact::TimerSetters { of: self.hash(conversation), timer, since, letters }])
    }

    /// The changes for a backup, if the list lacks them, as it does a stranger's.
    pub(crate) fn unlisted_setters(self, conversation: &PublicKey) -> Result<Option<Setters>> {
        let changes = self.changes(conversation)?;
        let fact = self.0.fact(&Subject::TimerSetters(self.hash(conversation)))?;
        let is_listed =
            |last: &Change| matches!(fact, Some(Fact::TimerSetters { timer, .. }) if timer == last.after);
        (!changes.last().is_none_or(is_listed)).then(|| self.to_share(conversation, changes)).transpose()
    }

    fn to_share(self, conversation: &PublicKey, changes: Vec<Change>) -> Result<Setters> {
        let tx = self.0;
        let (endorsers, mut all) = (ENDORSERS.get(tx, &conversation.0)?.unwrap_or_default(), Vec::new());
        for change in changes {
            let key = endorsers.get(&(change.by, change.letter)).copied();
            let key = key.or(tx.staff().endorser_of_letter(change.by, change.letter)?);
            // A fact outlasts its conversation's deletion, so it must not name that.
            let by = if change.by.0 == *conversation { Address(NOBODY) } else { change.by };
            all.push((Change { by, ..change }, key));
        }
        Ok(Setters(all))
    }

    /// Takes those on the list, if the timer in force is from a letter that this device has not had.
    pub(super) fn adopt_setters(self, conversation: &PublicKey) -> Result<()> {
        if let Some(Fact::TimerSetters { timer, letters, .. }) =
            self.0.fact(&Subject::TimerSetters(self.hash(conversation)))?
            && self.changes(conversation)?.iter().all(|it| it.after != timer)
            && self.in_force(conversation)? == Some(timer)
            && let Ok(setters) = codec::decode(&letters)
        {
            self.put_setters(conversation, setters).and_then(|()| self.undo_forged())?;
        }
        Ok(())
    }

    /// Takes those of a backup, unless this device has its own.
    pub(crate) fn take_setters(self, person: &PublicKey, setters: Setters) -> Result<()> {
        if self.changes(person)?.is_empty() { self.put_setters(person, setters) } else { Ok(()) }
    }

    fn put_setters(self, conversation: &PublicKey, Setters(all): Setters) -> Result<()> {
        let (tx, mut changes, mut endorsers) = (self.0, Vec::new(), BTreeMap::new());
        for (change, key) in all {
            let by = if change.by.0 == NOBODY { Address(*conversation) } else { change.by };
            tx.staff().note_endorsed_letter(by, change.letter, None, key)?;
            tx.staff().want_dates_of_writer(by)?;
            endorsers.extend(key.map(|key| ((by, change.letter), key)));
            changes.push(Change { by, ..change });
        }
        ENDORSERS.put(tx, &conversation.0, &endorsers)?;
        SETTERS.put(tx, &conversation.0, &(*conversation, changes))
    }
}
