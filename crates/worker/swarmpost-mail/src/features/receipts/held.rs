//! The reader's side: which of a person's letters have arrived, and whether they have been told.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_envelope::{RUNS_MAX, Run, Tally};
use swarmpost_store::Record;

use crate::letters::delivery::Reach;
use crate::letters::stored;
use crate::table::{Kind, Table};
use crate::{Error, Result, Row, Tx};

const HELD: Table<Held> = Table::new(Kind::HeldTallies);
/// Read until a person has a row in [`HELD`].
const HELD_WITHOUT_SUMS: Table<Held<Run>> = Table::new(Kind::HeldRuns);
/// The letter that told may expire unread. Telling in every letter would cost a backlog of short texts 4% more.
const RETELLING_GAP: Duration = Duration::from_hours(24);
/// Of the runs that have been told, so many may yet grow, or be told again.
const TOLD_RUNS_MAX: usize = 4;

#[derive(Serialize, Deserialize)]
struct Held<R = Tally> {
    /// The last to change is last. With each, whether its numbers have been used again, so that it cannot be continued.
    runs: Vec<(R, bool)>,
    /// A letter from before this row may have left without the last change.
    next_row: i64,
    /// The last letter that was chosen to carry them, and when.
    told: Option<(Row, WallTime)>,
}

impl Held {
    fn add(&mut self, mut new: Tally) {
        if let Some(place) = self.runs.iter().position(|(it, _)| it.run.covers(new.run)) {
            return self.runs[place..].rotate_left(1);
        }
        let mut is_spent = false;
        self.runs.retain_mut(|(old, spent)| {
            *spent |= old.run.has_numbers_of(new.run);
            let before = old.followed_by(new).filter(|_| !*spent);
            let after = new.followed_by(*old).filter(|_| !is_spent);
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
        self.told.is_none_or(|(by, at)| by.0 < self.next_row || at > now || now - at >= RETELLING_GAP)
    }
}

impl Tx<'_> {
    fn held_from(&self, person: &[u8]) -> Result<Option<Held>> {
        if let Some(held) = HELD.get(self, person)? {
            return Ok(Some(held));
        }
        Ok(HELD_WITHOUT_SUMS.get(self, person)?.map(|Held { runs, next_row, told }| Held {
            runs: runs.into_iter().map(|(run, is_spent)| (run.into(), is_spent)).collect(),
            next_row,
            told,
        }))
    }

    pub(super) fn forget_held(&self, person: &PublicKey) -> Result<()> {
        HELD_WITHOUT_SUMS.remove(self, &person.0)?;
        HELD.remove(self, &person.0)
    }

    pub(super) fn note_held(&self, person: &PublicKey, letter: Tally) -> Result<()> {
        let mut held =
            self.held_from(&person.0)?.unwrap_or(Held { runs: Vec::new(), next_row: 0, told: None });
        if let Some((by, _)) = held.told
            && by.0 >= held.next_row
            && self.carriers_reach(by)? == Reach::Saved
        {
            held.keep_last(TOLD_RUNS_MAX);
        }
        held.add(letter);
        HELD.put(self, &person.0, &Held { next_row: self.db.messages().next_row()?.0, ..held })
    }

    /// What rides in a letter that is leaving anyway. Beside a file they cost nothing.
    pub(crate) fn runs_to_tell(&self, row: Row, record: &Record) -> Result<Vec<Tally>> {
        let held = if self.is_to_another(record) { self.held_from(record.mailbox.as_bytes())? } else { None };
        let Some(held) = held else { return Ok(Vec::new()) };
        let carries = match held.told {
            _ if stored::parts(record) > 0 => true,
            Some((by, _)) => by == row || self.carriers_reach(by)? < Reach::OnItsWay,
            None => false,
        };
        Ok(held.runs.into_iter().filter(|_| carries).map(|(run, _)| run).collect())
    }

    /// The letter that was chosen may have been cancelled, or deleted.
    fn carriers_reach(&self, row: Row) -> Result<Reach> {
        match self.outcome(row) {
            Err(Error::Damaged(_) | Error::NoMessage) => Ok(Reach::Perhaps),
            state => Ok(Reach::of(&state?)),
        }
    }

    /// Has a new text to a person carry the runs, if they are news. A file may take hours to leave.
    pub(super) fn offer_carrier(&self, row: Row, person: &PublicKey) -> Result<()> {
        let Some(held) = self.held_from(&person.0)? else { return Ok(()) };
        let reach = held.told.map_or(Ok(Reach::Never), |(by, _)| self.carriers_reach(by))?;
        if held.is_news(self.wall()) || reach < Reach::OnItsWay {
            HELD.put(self, &person.0, &Held { told: Some((row, self.wall())), ..held })?;
        }
        Ok(())
    }
}
