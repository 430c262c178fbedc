//! A group's timer is in its record, so every member has the same one, whatever becomes of the admin who set it.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Timer;
use swarmpost_group::Wish;

use super::{Groups, Kept};
use crate::Result;
use crate::social::is_request;

impl Groups<'_> {
    /// Queues a change of the timer. The worker's posts get it at once, and on a link wait until it is in force.
    pub(crate) fn set_timer(self, key: &PublicKey, timer: Timer) -> Result<()> {
        self.0.queue_change(self.0.administered(key)?, Wish::SetTimer(timer))
    }

    /// The timer that the worker has queued for a group, if that is not yet in force.
    pub(crate) fn timer_to_be(self, key: &PublicKey) -> Result<Option<Timer>> {
        self.get(key)?.map_or(Ok(None), |kept| self.queued_timer(&kept))
    }

    /// Whether a group's record is behind `timer`, as after an earlier release set that for its setter's next post.
    pub(crate) fn record_lacks(self, key: &PublicKey, timer: Timer) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.tracker.terms.timer < Some(timer)))
    }

    fn queued_timer(self, kept: &Kept) -> Result<Option<Timer>> {
        // The archive of a large group is too much to open for each post.
        let archive = if kept.tracker.is_changing() { self.archive(&kept.key())? } else { return Ok(None) };
        let timers = archive.wishes().filter_map(|wish| match wish {
            Wish::SetTimer(timer) => Some(*timer),
            _ => None,
        });
        Ok(timers.max())
    }

    /// Takes the timer of a record that has just been opened.
    pub(super) fn follow_timer(self, old: Option<&Kept>, kept: &Kept) -> Result<()> {
        let (timers, key, old) = (self.0.timers(), kept.key(), old.map(|old| &old.tracker));
        let Some(timer) =
            kept.tracker.terms.timer.filter(|it| old.is_none_or(|old| old.terms.timer != Some(*it)))
        else {
            return Ok(());
        };
        timers.merge(&key, timer)?;
        // A new device reads the list before it has any record.
        timers.list_unless_request(&key, timer)?;
        timers.note_if_longer(&key, old.and_then(|old| old.terms.timer), timer)?;
        // No post is saved without this record, so the timer reaches all that were written under it. One that its author
        // meant to go sooner still does. An admin's own earlier post may share its second with the change.
        let since = match old.is_some_and(|old| old.view.is_some()) {
            true => timer.set_at.saturating_add(kept.is_administered().into()),
            false => 0,
        };
        for row in self.0.db.outbox().never_saved_for(&MailboxId(key))? {
            if timer.seconds > 0 && self.0.intact(row)?.is_some_and(|it| it.written_at.0 / 1000 >= since) {
                timers.limit(row, timer.seconds)?;
            }
        }
        Ok(())
    }

    /// Has an admin put a timer in the record that lacks it: one that an earlier release set by a post, that its swarm has
    /// lost, or that undoes a thief's.
    pub(super) fn record_timer(self, kept: Kept) -> Result<()> {
        let is_free = kept.is_administered() && !kept.tracker.is_changing();
        let timer = if is_free { self.0.timers().in_force(&kept.key())? } else { None };
        match timer.filter(|_| timer > kept.tracker.terms.timer) {
            Some(timer) if !is_request(self.0, &kept.key())? => {
                self.0.queue_change(kept, Wish::SetTimer(timer))
            }
            _ => Ok(()),
        }
    }
}
