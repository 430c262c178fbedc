//! What a person has yet to be told.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::MessageId;
use swarmpost_mail::social::{GroupEvent, Missed};
use swarmpost_mail::{Entry, Result, Row, State, Tx};

use crate::request::{commands, queries};

/// That a message was printed, and in what state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    row: Row,
    id: MessageId,
    /// Whether all of it had come.
    pub is_whole: bool,
    is_lost: bool,
}

impl Mark {
    /// The mark for a message that has just been printed.
    pub fn of(entry: &Entry) -> Self {
        let (is_whole, is_lost) = (entry.state == State::Delivered, entry.state == State::Lost);
        Self { row: entry.row, id: entry.id, is_whole, is_lost }
    }

    /// Puts it in the store, unless that has been replaced since.
    pub fn store(&self, tx: &Tx) -> Result<()> {
        if !tx.entry(self.row).is_ok_and(|entry| entry.id == self.id) {
            return Ok(());
        }
        match self.is_whole {
            true => tx.mark_shown(self.row).map(drop),
            false => Ok(tx.tables().messages().note(self.row, self.is_lost)?),
        }
    }
}

queries!(
    /// What `fetch` has yet to print, if only to say that its file is held.
    fn Unprinted(tx: &Tx) -> Result<BTreeSet<Row>> {
        let messages = tx.tables().messages();
        Ok(messages.unshown_rows()?.into_iter().chain(messages.unnoted(u32::MAX)?).collect())
    }

    /// The first `limit` of those.
    fn ToPrint(tx: &Tx, limit: u32) -> Result<Vec<Entry>> {
        let mut entries = [tx.new_messages(limit)?, tx.unnoted_files(limit)?].concat();
        entries.sort_by_key(|entry| entry.row);
        entries.truncate(limit as usize);
        Ok(entries)
    }

    /// The mail that has been missed since [`MarkTold`].
    fn Untold(tx: &Tx) -> Result<Option<Missed>> {
        tx.untold()
    }

    /// The messages that have failed, and whose sender has not been answered so.
    fn UnreportedFailures(tx: &Tx) -> Result<Vec<Row>> {
        tx.unreported_failures()
    }

    /// Those of them that no warning has named either.
    fn UnmentionedFailures(tx: &Tx) -> Result<Vec<Row>> {
        tx.unmentioned_failures()
    }

    /// How many of these messages are saved, and which have failed.
    fn Outcomes(tx: &Tx, rows: Vec<Row>) -> Result<(u64, Vec<Row>)> {
        let (mut saved, mut failed) = (0, Vec::new());
        for row in rows {
            match tx.entry(row).map(|entry| entry.latest_state().clone()) {
                Ok(State::Saved) => saved += 1,
                Ok(State::Failed) => failed.push(row),
                _ => {}
            }
        }
        Ok((saved, failed))
    }

    /// Whether a message failed because its ID is taken, and not by damage.
    fn IsIdTaken(tx: &Tx, row: Row) -> Result<bool> {
        tx.is_id_taken(row)
    }

    /// Whether [`TakeGroupEvents`] has anything, and whether that is of a group that the worker was removed from.
    fn HasGroupEvents(tx: &Tx) -> Result<(bool, bool)> {
        Ok((tx.has_group_events()?, tx.has_untold_removal()?))
    }
);

commands!(
    /// Notes what has been printed.
    fn MarkPrinted(tx: &Tx, marks: Vec<Mark>) -> Result<()> {
        marks.iter().try_for_each(|mark| mark.store(tx))
    }

    /// Notes that a person has had a message's file, or its long text. It stays new if they have yet to see its caption.
    fn MarkSaved(tx: &Tx, row: Row, with_text: bool) -> Result<()> {
        if with_text || tx.is_text_noted(row)? {
            tx.mark_shown(row)?;
        }
        Ok(())
    }

    /// Notes that a person has been told what [`Untold`] gave.
    fn MarkTold(tx: &Tx, missed: Missed) -> Result<()> {
        tx.mark_told(&missed)
    }

    /// Notes that whoever asked for these messages to be sent has been answered that they failed.
    fn MarkReported(tx: &Tx, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| tx.mark_failure_reported(row))
    }

    /// Notes a warning of those failures, which may have gone to a log that nobody reads.
    fn MarkMentioned(tx: &Tx, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| tx.mark_failure_mentioned(row))
    }

    /// The events of all groups that this has not given before.
    fn TakeGroupEvents(tx: &Tx) -> Result<Vec<GroupEvent>> {
        tx.take_group_events()
    }
);
