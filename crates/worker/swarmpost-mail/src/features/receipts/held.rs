//! The reader's side: which of a person's letters have arrived, and whether they have been told.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_envelope::{RUNS_MAX, Run};
use swarmpost_store::Record;

use crate::table::{Kind, Table};
use crate::{Result, Row, Tx};

pub(super) const HELD: Table<Held> = Table::new(Kind::HeldRuns);
/// The letter that told may expire unread. Telling in every letter would cost a backlog of short texts 3% more.
const RETELLING_GAP: Duration = Duration::from_hours(24);
/// Of the runs that have been told, so many may yet grow, or be told again.
const TOLD_RUNS_MAX: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Held {
    /// The last to change is last. With each, whether its numbers have been used again, so that it cannot be continued.
    runs: Vec<(Run, bool)>,
    /// A letter from before this row may have been sealed without the last change.
    next_row: i64,
    /// The first letter that was saved with them all, and when.
    told: Option<(Row, WallTime)>,
}

impl Held {
    fn add(&mut self, mut new: Run) {
        if let Some(place) = self.runs.iter().position(|(run, _)| run.covers(new)) {
            return self.runs[place..].rotate_left(1);
        }
        let mut is_spent = false;
        self.runs.retain_mut(|(run, spent)| {
            *spent |= run.has_numbers_of(new);
            let before = run.followed_by(new).filter(|_| !*spent);
            let after = new.followed_by(*run).filter(|_| !is_spent);
            is_spent |= after.is_some() && *spent;
            before.or(after).map(|both| new = both).is_none()
        });
        self.runs.push((new, is_spent));
        self.keep_last(RUNS_MAX);
    }

    fn keep_last(&mut self, count: usize) {
        self.runs.drain(..self.runs.len().saturating_sub(count));
    }

    fn is_news(&self, now: WallTime) -> bool {
        self.told.is_none_or(|(_, at)| at > now || now - at >= RETELLING_GAP)
    }
}

impl Tx<'_> {
    pub(super) fn note_held(&self, person: &PublicKey, letter: Run) -> Result<()> {
        let mut held = HELD.get(self, &person.0)?.unwrap_or_default();
        if held.told.take().is_some() {
            held.keep_last(TOLD_RUNS_MAX);
        }
        held.add(letter);
        HELD.put(self, &person.0, &Held { next_row: self.db.messages().next_row()?.0, ..held })
    }

    /// What rides in a letter that is leaving anyway. One that goes again after a loss tells again.
    pub(crate) fn runs_to_tell(&self, row: Row, record: &Record) -> Result<Vec<Run>> {
        let held = if self.is_to_another(record) { HELD.get(self, record.mailbox.as_bytes())? } else { None };
        let held = held.filter(|it| it.is_news(self.wall()) || it.told.is_some_and(|(by, _)| by == row));
        Ok(held.into_iter().flat_map(|it| it.runs).map(|(run, _)| run).collect())
    }

    /// Hears that a letter to a person has been saved.
    pub(super) fn note_told(&self, row: Row, person: &PublicKey) -> Result<()> {
        match HELD.get(self, &person.0)? {
            Some(held) if row.0 >= held.next_row && held.is_news(self.wall()) => {
                HELD.put(self, &person.0, &Held { told: Some((row, self.wall())), ..held })
            }
            _ => Ok(()),
        }
    }
}
