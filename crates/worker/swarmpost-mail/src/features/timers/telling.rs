//! A colleague writes under the timer that their device knows. So they are told of a change at once, and until a letter
//! of theirs bears it, the change is not shown as holding for their messages.

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, Kind, Message};

use super::{ANNOUNCED, Timers};
use crate::social::is_stranger;
use crate::{Draft, Result, Tx};

impl Tx<'_> {
    /// Whether the other person may still be writing under an earlier timer than [`Tx::timer`].
    pub fn is_timer_unconfirmed(&self, conversation: &PublicKey) -> Result<bool> {
        if self.groups().timer_to_be(conversation)?.is_some() {
            return Ok(true);
        }
        let timers = self.timers();
        let Some(timer) = timers.in_force(conversation)? else { return Ok(false) };
        Ok(timers.is_with_another(conversation)?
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

    fn is_with_another(self, conversation: &PublicKey) -> Result<bool> {
        Ok(*conversation != self.0.identity().address().0 && self.0.group(conversation)?.is_none())
    }
}
