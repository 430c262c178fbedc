//! What a person has yet to be told of mail that never reached the device, or never left it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;

use super::Membership;
use crate::sent::echoes_of;
use crate::{Loss, Result, Row, Tx};

const TOLD: &str = "missed mail told";

/// What has been missed since [`Tx::mark_told`]. The counts are those of [`crate::Summary`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Missed {
    /// Messages that expired.
    pub expired: u64,
    /// Messages that another device dropped.
    pub dropped: u64,
    /// How often a swarm gave mail up.
    pub losses: u64,
    /// Messages that need a later release.
    pub unopened: u64,
    totals: Totals,
}

/// By mailbox, so that a count which falls in one cannot hide a rise in another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Totals {
    /// Expired, dropped, losses, and left in the swarm.
    mailboxes: BTreeMap<[u8; 32], [u64; 4]>,
    kept: u64,
}

impl Tx<'_> {
    /// `None` if no count has changed since [`Tx::mark_told`], whichever process fetched.
    pub fn untold(&self) -> Result<Option<Missed>> {
        let told: Totals = self.setting(TOLD)?.unwrap_or_default();
        let mut totals = Totals { kept: self.db.mailboxes().kept_count()?, ..Totals::default() };
        let mut rises = [0, 0, 0, totals.kept.saturating_sub(told.kept)];
        for mailbox in self.db.mailboxes().all()? {
            let own =
                if mailbox.expired > 0 { self.db.sent().expired_count(&echoes_of(&mailbox))? } else { 0 };
            let left = mailbox.left.map_or(0, |left| left.count);
            let counts = [mailbox.expired.saturating_sub(own), mailbox.dropped, mailbox.losses, left];
            let before = told.mailboxes.get(mailbox.name.as_bytes()).copied().unwrap_or_default();
            for (rise, (count, before)) in rises.iter_mut().zip(counts.into_iter().zip(before)) {
                *rise = rise.saturating_add(count.saturating_sub(before));
            }
            totals.mailboxes.extend((counts != [0; 4]).then_some((*mailbox.name.as_bytes(), counts)));
        }
        let [expired, dropped, losses, unopened] = rises;
        Ok((totals != told).then_some(Missed { expired, dropped, losses, unopened, totals }))
    }

    /// Notes that a person has been told what [`Tx::untold`] gave.
    pub fn mark_told(&self, missed: &Missed) -> Result<()> {
        self.set_setting(TOLD, &missed.totals)
    }

    /// The messages that are [`crate::State::Failed`] and not yet passed to [`Tx::mark_failure_reported`], whichever
    /// process tried them.
    pub fn unreported_failures(&self) -> Result<Vec<Row>> {
        Ok(self.db.messages().unnoted_failures(true)?)
    }

    /// Notes that whoever asked for a message to be sent has been answered that it failed.
    pub fn mark_failure_reported(&self, row: Row) -> Result<()> {
        Ok(self.db.messages().note(row, true)?)
    }

    /// Those of [`Tx::unreported_failures`] that have not been passed to [`Tx::mark_failure_mentioned`] either.
    pub fn unmentioned_failures(&self) -> Result<Vec<Row>> {
        Ok(self.db.messages().unnoted_failures(false)?)
    }

    /// Notes a warning of a failure, which may have gone to a log that nobody reads.
    pub fn mark_failure_mentioned(&self, row: Row) -> Result<()> {
        Ok(self.db.messages().note(row, false)?)
    }

    /// Whether a message failed because its ID is taken, and not by damage. Unlike [`Tx::entry`], it opens nothing.
    pub fn is_id_taken(&self, row: Row) -> Result<bool> {
        Ok(self.db.messages().loss(row)? == Loss::IdTaken)
    }

    /// Whether [`Tx::take_group_events`] has anything of a group that the worker has been removed from.
    pub fn has_untold_removal(&self) -> Result<bool> {
        for key in self.column("SELECT DISTINCT conversation FROM group_events WHERE new", [])? {
            if self.group(&PublicKey(key))?.is_some_and(|group| group.membership == Membership::Removed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether [`Tx::take_group_events`] has anything.
    pub fn has_group_events(&self) -> Result<bool> {
        Ok(self.db.value("SELECT EXISTS (SELECT 1 FROM group_events WHERE new)", [])?)
    }
}
