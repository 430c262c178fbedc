//! Who set each timer that came by mail. News that they were a thief can come later, and then undoes it.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Timer};
use swarmpost_store::Record;

use super::{TIMED, Timed, Timers};
use crate::Result;
use crate::social::Doubt;
use crate::social::table::{Kind, Table};

/// A conversation's latest changes, oldest first.
pub(super) const SETTERS: Table<(PublicKey, Vec<Change>)> = Table::new(Kind::TimerSetters);
const CHANGES_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    by: Address,
    letter: MessageId,
    saved_at: WallTime,
    before: Option<Timer>,
    after: Timer,
}

impl Timers<'_> {
    pub(super) fn note_setter(
        self,
        conversation: &PublicKey,
        record: &Record,
        mut before: Option<Timer>,
        after: Timer,
    ) -> Result<()> {
        let mut changes = SETTERS.get(self.0, &conversation.0)?.map(|(_, all)| all).unwrap_or_default();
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

    /// Undoes the changes of devices that prove to have been revoked or signed out by then.
    pub(in crate::social) fn undo_forged(self) -> Result<()> {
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
                self.forget(row)?;
                self.give(row, id, honest)?;
                ends_at.map_or(Ok(()), |_| self.start(row))?;
            }
        }
        Ok(())
    }
}
