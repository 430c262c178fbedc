//! Timers on the worker's list, which a new device reads before it sends anything.

use swarmpost_base::{MessageId, PublicKey};
use swarmpost_envelope::Timer;
use swarmpost_group::account::{Fact, Subject};
use swarmpost_store::Setting;

use super::{AHEAD_SECONDS_MAX, Timers};
use crate::social::is_request;
use crate::{Error, Result, Row};

/// What was queued before the list came, each with the timer that was known then.
const EARLY: Setting<Vec<(Row, MessageId, Option<Timer>)>> = Setting::new("queued before the list");

impl Timers<'_> {
    pub(super) fn listed(self, conversation: &PublicKey) -> Result<Option<Timer>> {
        let latest = self.0.wall().0 / 1000 + AHEAD_SECONDS_MAX;
        Ok(match self.0.fact(&Subject::Timer(self.hash(conversation)))? {
            Some(Fact::Timer(_, timer)) if timer.set_at <= latest => Some(timer),
            _ => None,
        })
    }

    pub(super) fn list(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        self.0.share([Fact::Timer(self.hash(conversation), timer)])?;
        self.list_setters(conversation)
    }

    /// Strangers must not be able to fill the list.
    pub(crate) fn list_unless_request(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        if is_request(self.0, conversation)? { Ok(()) } else { self.list(conversation, timer) }
    }

    /// Also those of requests that have since been taken up, and those from before the list had any.
    pub(crate) fn list_all(self) -> Result<()> {
        self.subjects()?.iter().try_for_each(|key| {
            self.in_force(key)?.map_or(Ok(()), |timer| self.list_unless_request(key, timer))
        })
    }

    pub(super) fn note_if_early(self, row: Row, id: MessageId, known: Option<Timer>) -> Result<()> {
        if !self.0.groups().awaits_list()? {
            return Ok(());
        }
        let mut early = self.0.setting(EARLY)?.unwrap_or_default();
        early.push((row, id, known));
        self.0.set_setting(EARLY, &early)
    }

    /// Gives the mail that has waited for the list the timers under which it was written.
    pub(crate) fn time_early_mail(self) -> Result<()> {
        let tx = self.0;
        for (row, id, known) in tx.setting(EARLY)?.unwrap_or_default() {
            let queued = match tx.listed(row) {
                Err(Error::NoMessage | Error::Damaged(_)) => continue,
                queued => queued?,
            };
            self.adopt_setters(&queued.conversation)?;
            // One from the future shows only that this clock is behind.
            let since = queued.record.written_at.0 / 1000 + 1..=tx.wall().0 / 1000;
            let timer = self.listed(&queued.conversation)?.filter(|timer| !since.contains(&timer.set_at));
            if timer > known && queued.record.id == id {
                self.forget(row)?;
                self.give(row, id, timer)?;
                timer.map_or(Ok(()), |timer| self.check_setter(&queued.conversation, timer))?;
                if tx.db.outbox().get(row)?.is_none() {
                    self.start(row)?;
                }
            }
        }
        Ok(tx.db.remove_setting(EARLY)?)
    }

    pub(super) fn hash(self, conversation: &PublicKey) -> [u8; 32] {
        self.0.identity().derive_secret("swarmpost 5 timed conversation", &conversation.0)
    }
}
