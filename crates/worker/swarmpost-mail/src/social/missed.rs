//! Mail that never reached the device, or never left it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_store::Setting;

use crate::letters::sent::echoes_of;
use crate::table::{Kind, Table};
use crate::{Error, Loss, Result, Row, State, Tx};

const TOLD: Setting<Totals> = Setting::new("missed mail told");
/// How each outgoing message ended that was erased without having been saved. Few are, so the others leave nothing.
const ERASED_UNSAVED: Table<State> = Table::new(Kind::ErasedUnsaved);

/// What has been missed since the last [`Tx::take_missed`]. The counts are those of [`crate::Summary`].
#[derive(Clone, Debug, Default)]
pub struct Missed {
    /// Messages that expired.
    pub expired: u64,
    /// Messages that another device dropped.
    pub dropped: u64,
    /// How often a swarm gave mail up.
    pub losses: u64,
    /// Messages that need a later release.
    pub unopened: u64,
}

/// By mailbox, so that a count which falls in one cannot hide a rise in another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Totals {
    /// Expired, dropped, losses, and left in the swarm.
    mailboxes: BTreeMap<[u8; 32], [u64; 4]>,
    kept: u64,
}

impl Tx<'_> {
    /// What has been missed since the last call. It is for the feed, where any number of readers find it.
    pub fn take_missed(&self) -> Result<Missed> {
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
        if totals != told {
            self.set_setting(TOLD, &totals)?;
        }
        Ok(Missed { expired, dropped, losses, unopened })
    }

    /// The messages that are [`crate::State::Failed`] and not yet passed to [`Tx::mark_failure_reported`].
    pub fn unreported_failures(&self) -> Result<Vec<Row>> {
        Ok(self.db.messages().unnoted_failures(true)?)
    }

    /// Notes that whoever asked for a message to be sent has been answered that it failed.
    pub fn mark_failure_reported(&self, row: Row) -> Result<()> {
        self.db.messages().note(row, true)?;
        self.timers().start(row)
    }

    /// Those of [`Tx::unreported_failures`] that this has not returned before. It too is for the feed.
    pub fn take_failures(&self) -> Result<Vec<Row>> {
        let rows = self.db.messages().unnoted_failures(false)?;
        rows.iter().try_for_each(|row| self.db.messages().note(*row, false))?;
        Ok(rows)
    }

    /// How far an outgoing message's latest delivery has come, or had when the message was erased.
    pub fn outcome(&self, row: Row) -> Result<State> {
        match self.entry(row) {
            Err(Error::NoMessage) if (Row(1)..self.db.messages().next_row()?).contains(&row) => {
                Ok(ERASED_UNSAVED.get(self, &row.0.to_le_bytes())?.unwrap_or(State::Saved))
            }
            entry => Ok(entry?.latest_state().clone()),
        }
    }

    /// Keeps that of a message that is about to be erased, for whoever still waits to hear.
    pub(crate) fn keep_outcome(&self, row: Row) -> Result<()> {
        let state = match self.entry(row) {
            Ok(entry) if entry.outgoing => entry.latest_state().clone(),
            Ok(_) | Err(Error::NoMessage) => return Ok(()),
            Err(Error::Damaged(_)) => State::Abandoned,
            Err(error) => return Err(error),
        };
        let end = match state {
            State::Saved => return Ok(()),
            State::Queued | State::Refused(_) => State::Cancelled,
            State::Sending | State::Unknown => State::Abandoned,
            ended => ended,
        };
        ERASED_UNSAVED.put(self, &row.0.to_le_bytes(), &end)
    }

    /// Whether a message failed because its ID is taken, and not by damage. Unlike [`Tx::entry`], it opens nothing.
    pub fn is_id_taken(&self, row: Row) -> Result<bool> {
        Ok(self.db.messages().loss(row)? == Loss::IdTaken)
    }
}
