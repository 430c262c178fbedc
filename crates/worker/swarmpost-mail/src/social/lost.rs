//! What workers are told of lost mail, and may do about it.

use swarmpost_base::{MailboxId, WallTime};
use swarmpost_map::{Date, WorkerMap};
use swarmpost_store::{Loss, To};

use crate::features::revisions::Stands;
use crate::groups::staff::Doubt;
use crate::social::InputError;
use crate::{Entry, Result, Row, Tx};

impl Tx<'_> {
    /// Sends a message again that was left to its sender after a loss, or has expired. Asking twice sends it once.
    pub fn resend_lost(&self, row: Row) -> Result<()> {
        let entry = self.entry(row)?;
        let record = self.listed(row)?.record;
        let stands =
            if entry.outgoing { self.what_stands(&entry.conversation, &record)? } else { Stands::Whole };
        let has_expired = matches!(record.to, Some(To::Person))
            && self.has_expired(&entry)?
            && self.timers().of(row, entry.id)?.is_none();
        let is_owed = has_expired || entry.outgoing && entry.loss == Some(Loss::GivenUp);
        let refusal = match stands {
            _ if is_owed && !self.can_be_sent(row, &record)? => InputError::LostAndDeleted(row),
            Stands::Whole if is_owed => return self.resend(row),
            Stands::FileOnly if is_owed && self.repeat_correction(&entry.conversation, &record)? => {
                return self.resend(row);
            }
            _ if !stands.is_void() && entry.resend.is_some() && self.outbox_state(row)?.is_some() => {
                return Ok(());
            }
            Stands::Whole => InputError::NotLost(row),
            Stands::FileOnly if !is_owed => InputError::NotLost(row),
            _ => InputError::Superseded,
        };
        Err(refusal.into())
    }

    /// Why a received message is shown without its sender's name.
    ///
    /// Mail that its sender stores again has lost its first date. A thief can claim any, so a claim that fits a loss leaves the
    /// question open, and never gives the name.
    pub(crate) fn doubt_to_show(&self, entry: &Entry) -> Result<Option<Doubt>> {
        let (saved_at, written_at) = (entry.saved_at.unwrap_or(entry.stored_at), entry.stamp.written_at);
        let doubt = self.staff().doubt(&entry.from, entry.id, saved_at)?;
        let may_be_resent = doubt.is_some()
            && self.staff().doubt(&entry.from, entry.id, written_at)?.is_none()
            && self.had_loss_between(&entry.mailbox, written_at, saved_at)?;
        Ok(if may_be_resent { Some(Doubt::Unchecked) } else { doubt })
    }

    pub(crate) fn had_loss_between(&self, mailbox: &MailboxId, from: WallTime, to: WallTime) -> Result<bool> {
        let held = self.stored_map()?.and_then(|bytes| WorkerMap::from_bytes(&bytes).ok());
        let Some(map) = held.as_ref().and_then(WorkerMap::map) else { return Ok(false) };
        let (epochs, dates) = (map.epochs(map.shard_of(mailbox)), Date::of(from)..=Date::of(to));
        let mut before_a_loss = epochs.listed().iter().rev().skip_while(|epoch| epoch.loss.is_none());
        Ok(before_a_loss.any(|epoch| dates.contains(&epoch.date())))
    }
}
