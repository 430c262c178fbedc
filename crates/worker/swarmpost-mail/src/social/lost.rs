//! What workers are told of lost mail, and may do about it.

use swarmpost_base::WallTime;
use swarmpost_map::{Date, WorkerMap};
use swarmpost_store::Loss;

use crate::groups::staff::Doubt;
use crate::social::InputError;
use crate::{Entry, Error, Result, Row, Tx};

impl Tx<'_> {
    /// Sends a message again that was left to its sender after a loss, or has expired. Asking twice sends it once.
    pub fn resend_lost(&self, row: Row) -> Result<()> {
        let entry = self.entry(row)?;
        let record = self.listed(row)?.record;
        let is_void = self.is_void(&entry.conversation, &record)?;
        match entry.loss.filter(|_| entry.outgoing) {
            Some(Loss::GivenUp) if entry.file_deleted => Err(InputError::LostAndDeleted(row).into()),
            Some(Loss::GivenUp) if !is_void && self.repeat_correction(&entry.conversation, &record)? => {
                self.resend(row)
            }
            _ if entry.outgoing && self.is_revised(&entry.conversation, &record)? => {
                let is_going = self.outbox_state(row)?.is_some() && !is_void;
                if is_going { Ok(()) } else { Err(InputError::Superseded.into()) }
            }
            Some(Loss::GivenUp) => self.resend(row),
            _ if self.has_expired(&entry)? && self.timers().of(row, entry.id)?.is_none() => {
                match self.resend(row) {
                    Err(Error::Incomplete) => Err(InputError::LostAndDeleted(row).into()),
                    done => done,
                }
            }
            _ if entry.resend.is_some() && self.outbox_state(row)?.is_some() => Ok(()),
            _ => Err(InputError::NotLost(row).into()),
        }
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
            && self.had_loss_between(entry, written_at, saved_at)?;
        Ok(if may_be_resent { Some(Doubt::Unchecked) } else { doubt })
    }

    fn had_loss_between(&self, entry: &Entry, from: WallTime, to: WallTime) -> Result<bool> {
        let held = self.stored_map()?.and_then(|bytes| WorkerMap::from_bytes(&bytes).ok());
        let Some(map) = held.as_ref().and_then(WorkerMap::map) else { return Ok(false) };
        let (epochs, dates) = (map.epochs(map.shard_of(&entry.mailbox)), Date::of(from)..=Date::of(to));
        let mut before_a_loss = epochs.listed().iter().rev().skip_while(|epoch| epoch.loss.is_none());
        Ok(before_a_loss.any(|epoch| dates.contains(&epoch.date())))
    }
}
