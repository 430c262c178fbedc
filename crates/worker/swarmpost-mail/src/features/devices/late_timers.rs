//! A new device may write before it has heard of a timer. An older one sees that in the copy, and tells it.
//!
//! The new one cannot judge, since it may hear of a timer long before it hears that it had been turned off.

use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Timer;

use super::Devices;
use crate::Result;

impl Devices<'_> {
    /// The timer in force, if it was set before a message was written, and before a newer device was added.
    pub(super) fn missed_timer(
        self,
        conversation: &PublicKey,
        written_at: WallTime,
    ) -> Result<Option<Timer>> {
        let was_on = |timer: &Timer| timer.seconds > 0 && timer.set_at < written_at.0 / 1000;
        let Some(timer) = self.0.timers().in_force(conversation)?.filter(was_on) else { return Ok(None) };
        let newest = self.others()?.iter().filter_map(|it| it.added_at).max().unwrap_or_default();
        Ok((newest > self.added_at()? && timer.set_at <= newest.0 / 1000).then_some(timer))
    }

    /// No device is older than the first, so that one takes nobody's word.
    pub(super) fn take_late_timer(self, conversation: &PublicKey, id: MessageId, timer: Timer) -> Result<()> {
        if self.added_at()?.0 > 0 { self.0.timers().add_late(conversation, id, timer) } else { Ok(()) }
    }
}
