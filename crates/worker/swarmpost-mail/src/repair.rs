//! Mends the holes that damage has left among a store's intact rows, and gives an account of them.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_store::{Body, Cell, Listed, Loss, Phase, Setting};

use crate::letters::stored;
use crate::social::Whole;
use crate::{Result, Row, State, Tx};

/// The swarm's word on when parts expire was lost with them.
const RETENTION_USUAL: Duration = Duration::from_hours(14 * 24);

const UNTOLD: Setting<Option<Salvage>> = Setting::new("salvage untold");

/// What a repair kept and lost. A count of losses is `None` if the store's own count was lost too.
///
/// The field names are the JSON of `swarmpost repair`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// Where the damaged file is now, unless it was missing.
    #[serde(serialize_with = "lossily")]
    pub set_aside: Option<PathBuf>,
    /// Messages that were kept, counting those in the outbox.
    pub messages: u64,
    /// Those of them that are in the outbox.
    pub unsent: u64,
    /// Messages of which nothing is left. Received ones are fetched again, if the swarm still has them.
    pub lost_messages: Option<u64>,
    /// How many of those were in the outbox.
    pub lost_unsent: Option<u64>,
    /// People and groups whose name, and any block, is lost.
    pub lost_names: Option<u64>,
    /// Settings, such as low-data mode and the disk budget, that are back at their defaults.
    pub lost_settings: Option<u64>,
    /// Records of what an ID stands for. Other content may be queued under such an ID.
    pub lost_ids: Option<u64>,
    /// Invitations, leaves and answers to groups that had yet to be sent or answered.
    pub lost_notices: Option<u64>,
    /// Entries in groups' logs.
    pub lost_events: Option<u64>,
    /// Names that were kept from strangers' groups, since the worker had once used them.
    pub lost_reserved_names: Option<u64>,
    /// Notes of which files in `downloads` are the program's. Deleting their messages leaves such files.
    pub lost_copies: Option<u64>,
    /// Messages that were in the outbox and lost a part or their last copy, so that they are now [`crate::State::Failed`].
    pub failed: Vec<Row>,
    /// Messages in the outbox of which an earlier release's damage left only the ciphertext. They are still sent.
    pub unreadable: Vec<Row>,
    /// Messages sent earlier whose attachment is no longer on the device.
    pub lost_files: Vec<Row>,
    /// Received messages whose attachment is fetched again, if the swarm still has it.
    pub refetched_files: Vec<Row>,
    /// The names of groups whose keys are lost, until the next sync fetches them.
    pub lost_keys: Vec<String>,
    /// The names of groups whose waiting changes or leave, or whose list of members from 0.1.0, may be lost.
    pub lost_members: Vec<String>,
}

impl Salvage {
    /// Whether it is certain that nothing was lost.
    pub fn is_whole(&self) -> bool {
        let (set_aside, messages, unsent, none) =
            (self.set_aside.clone(), self.messages, self.unsent, Some(0));
        *self
            == Self {
                set_aside,
                messages,
                unsent,
                lost_messages: none,
                lost_unsent: none,
                lost_names: none,
                lost_settings: none,
                lost_ids: none,
                lost_notices: none,
                lost_events: none,
                lost_reserved_names: none,
                lost_copies: none,
                ..Self::default()
            }
    }
}

/// A path need not be UTF-8.
fn lossily<S: serde::Serializer>(path: &Option<PathBuf>, to: S) -> Result<S::Ok, S::Error> {
    path.as_ref().map(|path| path.to_string_lossy()).serialize(to)
}

impl Tx<'_> {
    /// Fills an empty database from the `cells` of a damaged store, of which some may be older than others if `mixed`.
    pub fn salvage<C: Cell, I: Iterator<Item = C>>(
        &self,
        cells: impl Fn() -> I,
        mixed: bool,
    ) -> Result<Salvage> {
        let (db, counts) = (&self.db, self.db.salvage(cells)?);
        let is_whole = |table| counts.missing(db, table).map(|missing| missing == Some(0));
        let whole = Whole {
            keys: is_whole("epochs")? && is_whole("groups")?,
            changes: is_whole("members")? && is_whole("group_archives")?,
            names: is_whole("conversations")?,
            settings: is_whole("settings")?,
        };
        let mut salvage = Salvage {
            messages: db.messages().rows()?.len() as u64,
            lost_messages: counts.missing(db, "messages")?,
            lost_unsent: counts.missing_unsent(db)?,
            lost_names: counts.missing(db, "conversations")?,
            lost_settings: counts.missing(db, "settings")?,
            lost_ids: counts
                .missing(db, "sent")?
                .zip(counts.missing(db, "labels")?)
                .map(|(one, other)| one.max(other)),
            lost_notices: counts.missing(db, "notices")?,
            lost_events: counts.missing(db, "group_events")?,
            lost_reserved_names: counts
                .missing(db, "reserved_names")?
                .zip(counts.missing(db, "account")?)
                .map(|(one, other)| one + other),
            lost_copies: counts.missing(db, "copies")?,
            ..Salvage::default()
        };
        self.start_afresh()?;
        let unqueued = db.packing().mend()?.max(counts.missing(db, "originals")?.unwrap_or(0));
        for count in [&mut salvage.lost_messages, &mut salvage.lost_unsent] {
            *count = count.map(|count| count + unqueued);
        }

        self.mend_outbox(mixed, &mut salvage)?;
        db.tidy()?;

        salvage.unsent = db.outbox().count()?;
        self.list_nameless_people()?;
        if !whole.settings || !is_whole("people")? {
            self.staff().mend()?;
            self.timers().mend()?;
        }
        (salvage.lost_keys, salvage.lost_members) = self.groups().mend(whole)?;
        db.messages()
            .rows()?
            .into_iter()
            .try_for_each(|row| self.mend_message(self.listed(row)?, &mut salvage))?;
        let lost_kept = counts.missing(db, "unopened")? != Some(0);
        if !whole.keys
            || !whole.names
            || !whole.settings && self.has_blocks()?
            || lost_kept
            || salvage.lost_messages != Some(0)
        {
            self.read_everything_again()?;
        }
        Ok(salvage)
    }

    /// The account of the rebuild that made this store, if it is still to be told. The rebuild may have been killed.
    pub fn untold_salvage(&self) -> Result<Option<Salvage>> {
        Ok(self.setting(UNTOLD)?.flatten())
    }

    /// Keeps one, or notes that it has been told.
    pub fn set_untold_salvage(&self, salvage: Option<&Salvage>) -> Result<()> {
        self.set_setting(UNTOLD, &salvage.cloned())
    }

    fn mend_outbox(&self, doubt_all: bool, salvage: &mut Salvage) -> Result<()> {
        for row in self.db.unsent()? {
            let record = self.listed(row)?.record;
            if !self.can_be_sent(row, &record)? {
                self.outgoing().end(row, Phase::Failed, State::Failed)?;
                self.mark_failure_reported(row)?;
                salvage.failed.push(row);
                continue;
            }
            if matches!(record.body, Body::Sealed { .. }) {
                salvage.unreadable.push(row);
            }
            // If the outbox has lost it, and so all word of its attempts, this leaves it unknown.
            self.resend(row)?;
            if doubt_all {
                self.outgoing().doubt(row)?;
            }
        }
        Ok(())
    }

    fn mend_message(&self, listed: Listed, salvage: &mut Salvage) -> Result<()> {
        let Listed { row, conversation, phase, new, record, .. } = listed;
        let (files, outgoing) = (self.db.files(), record.to.is_some());
        self.relate(row, &conversation, &record)?;
        self.tell(|feature| feature.mended(self, &conversation, &record))?;
        if !outgoing {
            self.remember(&conversation, &record, Some(row))?;
            // It was shown early, and the note that it waits for the cursor is lost.
            if phase == Phase::UnderWay
                && !self.lacks_parts(row, &record)?
                && !self.db.ahead().is_early(row)?
            {
                self.complete(row, &record)?;
            }
        }
        if phase == Phase::Failed || !self.lacks_parts(row, &record)? {
            return Ok(());
        }
        if outgoing {
            salvage.lost_files.push(row);
        } else if self.db.mailboxes().get(&record.mailbox).is_err() {
            // One that has been shown stays done, so that it is not shown again if its file comes back.
            if phase == Phase::Done && !new { self.drop_parts(row) } else { self.lose(row, Loss::Damaged) }?;
            salvage.lost_files.push(row);
        } else if let Some((download, manifest)) = files.download(row)?.zip(stored::manifest(&record)) {
            files.add_download(
                row,
                &record.mailbox,
                download.number,
                manifest.sealed_bytes() as u64,
                download.expires_at,
            )?;
        } else {
            if new {
                self.db.messages().set_phase(row, Phase::UnderWay)?;
            }
            self.await_parts(row, &record, 0, record.stored_at + RETENTION_USUAL)?;
            salvage.refetched_files.push(row);
        }
        Ok(())
    }

    /// Sets every cursor back, so that what was lost and has not expired is fetched again.
    fn read_everything_again(&self) -> Result<()> {
        // Those that are not being read too, since they may be opened again.
        for mut mailbox in self.db.mailboxes().all()? {
            mailbox.repeated_through = mailbox.repeated_through.max(mailbox.cursor.number);
            mailbox.rewind();
            self.db.mailboxes().put(&mailbox)?;
        }
        Ok(())
    }
}
