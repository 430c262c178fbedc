//! A colleague writes under the timer that their device knows. So they are told of a change at once, and until a letter
//! of theirs bears it, the change is not shown as holding for their messages.

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, Kind, Message, Timer};

use super::{ANNOUNCED, Timers};
use crate::social::is_stranger;
use crate::table::{self, Table};
use crate::{Draft, Result, Tx};

/// A group's timer, if it keeps posts longer than the one before did.
const LONGER: Table<Timer> = Table::new(table::Kind::LongerTimer);
/// Not every member posts, so none is waited for longer than a swarm waits by default.
const MEMBERS_WAIT_SECONDS: u64 = 14 * 24 * 60 * 60;

impl Tx<'_> {
    /// Whether the others may still be writing under an earlier timer than [`Tx::timer`].
    pub fn is_timer_unconfirmed(&self, conversation: &PublicKey) -> Result<bool> {
        if self.groups().timer_to_be(conversation)?.is_some() {
            return Ok(true);
        }
        let timers = self.timers();
        let Some(timer) = timers.in_force(conversation)? else { return Ok(false) };
        if LONGER.get(self, &conversation.0)? == Some(timer) {
            return Ok(self.wall().0 / 1000 < timer.set_at.saturating_add(MEMBERS_WAIT_SECONDS));
        }
        Ok((timers.is_with_another(conversation)? || self.groups().record_lacks(conversation, timer)?)
            && ANNOUNCED.get(self, &conversation.0)?.is_none_or(|(theirs, _)| theirs != timer)
            && !timers.changes(conversation)?.iter().any(|change| change.after == timer))
    }
}

impl Timers<'_> {
    /// A letter would show a stranger that the worker is there, so they hear of it only with a message.
    pub(super) fn tell(self, conversation: &PublicKey) -> Result<()> {
        let (tx, person) = (self.0, Address(*conversation));
        if self.is_with_another(conversation)?
            && !is_stranger(tx, &person)?
            && !tx.is_blocked(conversation)?
        {
            tx.queue(&Draft::to(person, Message { kind: Kind::Timer, ..Message::default() }))?;
        }
        Ok(())
    }

    /// Hears of a group's change. A shorter timer reaches members' posts before they leave, and a longer one does not.
    pub(crate) fn note_if_longer(self, group: &PublicKey, old: Option<Timer>, new: Timer) -> Result<()> {
        match old.is_some_and(|old| old.seconds > 0 && !(1..=old.seconds).contains(&new.seconds)) {
            true => LONGER.put(self.0, &group.0, &new),
            false => LONGER.remove(self.0, &group.0),
        }
    }

    fn is_with_another(self, conversation: &PublicKey) -> Result<bool> {
        Ok(*conversation != self.0.identity().address().0 && self.0.group(conversation)?.is_none())
    }
}
