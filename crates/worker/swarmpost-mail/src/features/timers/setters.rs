//! Who set each timer that came by mail. News that they were a thief can come later, and then undoes it.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Timer};
use swarmpost_store::Record;

use super::{TIMED, Timed, Timers};
use crate::Result;
use crate::social::Doubt;
use crate::table::{Kind, Table};

/// A conversation's latest changes, oldest first.
pub(super) const SETTERS: Table<(PublicKey, Vec<Change>)> = Table::new(Kind::TimerSetters);
/// The last timer of each person's for whose sake their lock has been asked for.
pub(super) const CHECKED: Table<Timer> = Table::new(Kind::TimerChecked);
const CHANGES_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    pub by: Address,
    pub letter: MessageId,
    pub saved_at: WallTime,
    pub before: Option<Timer>,
    pub after: Timer,
}

impl Timers<'_> {
    pub(super) fn note_setter(
        self,
        conversation: &PublicKey,
        record: &Record,
        mut before: Option<Timer>,
        after: Timer,
    ) -> Result<()> {
        let mut changes = self.changes(conversation)?;
        if changes.iter().any(|it| it.after == after) {
            return self.note_bearer(conversation, record, after);
        }
        let (by, saved_at) = (Address(record.from), record.saved_at.unwrap_or(record.stored_at));
        if changes.len() >= CHANGES_MAX {
            // Nobody can push out what stood before their own changes.
            match changes.pop_if(|last| last.by == by) {
                Some(last) => before = last.before,
                None => _ = changes.remove(0),
            }
        }
        changes.push(Change { by, letter: record.id, saved_at, before, after });
        SETTERS.put(self.0, &conversation.0, &(*conversation, changes))
    }

    /// Hears of another letter with a timer that is known. A thief's may only have repeated what the owner had set.
    pub(super) fn note_bearer(self, conversation: &PublicKey, record: &Record, timer: Timer) -> Result<()> {
        let (mut changes, saved_at) =
            (self.changes(conversation)?, record.saved_at.unwrap_or(record.stored_at));
        if let Some(known) = changes.iter_mut().find(|it| it.after == timer && it.by.0 == record.from)
            && saved_at < known.saved_at
        {
            (known.letter, known.saved_at) = (record.id, saved_at);
            SETTERS.put(self.0, &conversation.0, &(*conversation, changes))?;
        }
        Ok(())
    }

    /// Has a person's lock read when the worker first writes to them under their timer, since word of a sign-out may never come.
    ///
    /// Reading it when their letter comes would tie them to this mailbox. The answer goes to their swarm in any case.
    pub(super) fn check_setter(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        let (tx, person) = (self.0, Address(*conversation));
        let is_theirs = self.changes(conversation)?.iter().any(|it| it.after == timer && it.by == person);
        let is_checked =
            person == tx.identity().address() || CHECKED.get(tx, &conversation.0)? == Some(timer);
        if timer.seconds == 0 || !is_theirs || is_checked {
            return Ok(());
        }
        CHECKED.put(tx, &conversation.0, &timer).and_then(|()| tx.locks().look(person))
    }

    /// Whether mail waits for that, so as not to take a thief's timer to the owner.
    pub(crate) fn hold_up(self, mailbox: &MailboxId) -> Result<bool> {
        let tx = self.0;
        Ok(CHECKED.get(tx, &mailbox.0.0)?.is_some() && tx.locks().is_looking_at(&Address(mailbox.0))?)
    }

    /// Whether somebody other than its author set a message's timer, and news of them is on its way.
    pub(super) fn awaits_word_of_setter(self, timed: &Timed) -> Result<bool> {
        let tx = self.0;
        let Some(conversation) = tx.db.messages().conversation(timed.row)? else { return Ok(false) };
        let author = tx.intact(timed.row)?.map(|record| Address(record.from));
        Ok(match self.changes(&conversation)?.iter().find(|it| it.after == timed.timer) {
            Some(Change { by, .. }) if Some(*by) != author => {
                tx.locks().is_looking_at(by)? || tx.staff().is_book_in_doubt()?
            }
            _ => false,
        })
    }

    pub(super) fn changes(self, conversation: &PublicKey) -> Result<Vec<Change>> {
        Ok(SETTERS.get(self.0, &conversation.0)?.map(|(_, all)| all).unwrap_or_default())
    }

    /// Undoes the changes of devices that prove to have been revoked or signed out by then.
    pub(crate) fn undo_forged(self) -> Result<()> {
        for (conversation, changes) in SETTERS.all(self.0)? {
            // The last forged timer, and the honest one that it stands for.
            let mut undone = (None, None);
            for Change { by, letter, saved_at, before, after } in changes {
                if let Some(Doubt::Revoked | Doubt::SignedOut) =
                    self.0.staff().doubt(&by, letter, saved_at)?
                {
                    undone = (Some(after), if before == undone.0 { undone.1 } else { before });
                    self.undo(&conversation, after, undone.1)?;
                }
            }
        }
        Ok(())
    }

    fn undo(self, conversation: &PublicKey, forged: Timer, honest: Option<Timer>) -> Result<()> {
        let tx = self.0;
        if self.in_force(conversation)? == Some(forged) {
            // Only a later one outweighs it on the list.
            let timer = Timer { set_at: forged.set_at + 1, seconds: honest.map_or(0, |it| it.seconds) };
            self.put(conversation, timer)?;
            self.list(conversation, timer)?;
            tx.devices().note_timer(conversation)?;
        }
        for Timed { row, id, timer, ends_at } in TIMED.all(tx)? {
            if timer == forged && tx.db.messages().conversation(row)? == Some(*conversation) {
                tx.intact(row)?.map_or(Ok(()), |record| self.forget_end(conversation, &record))?;
                self.forget(row)?;
                self.give(row, id, honest)?;
                ends_at.map_or(Ok(()), |_| self.start(row))?;
            }
        }
        Ok(())
    }
}
