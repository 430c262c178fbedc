//! The sender's side: what each person has confirmed. That outlasts the letters which said so.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, Run};

use crate::features::witness::Witness;
use crate::social::Doubt;
use crate::table::{Kind, Table};
use crate::{Result, Tx};

/// For each person, oldest first.
pub(super) const CONFIRMED: Table<Vec<(Run, Witness)>> = Table::new(Kind::Confirmed);
const RUNS_KEPT_MAX: usize = 1024;
/// The last so many are kept even if a later one covers them, since that may prove to be a thief's.
const RECENT_RUNS: usize = 64;

/// A person's receipts, on their way to another store.
#[derive(Serialize, Deserialize)]
pub(super) struct Carried(Address, Vec<(Run, Witness, Option<PublicKey>)>);

impl Tx<'_> {
    pub(super) fn note_confirmed(
        &self,
        person: &Address,
        new: impl Iterator<Item = (Run, Witness)>,
    ) -> Result<()> {
        let mut all = CONFIRMED.get(self, person.as_bytes())?.unwrap_or_default();
        for (run, letter) in new {
            if letter.doubt(self, person)?.is_some_and(|it| it != Doubt::Unchecked)
                || all.contains(&(run, letter))
            {
                continue;
            }
            all.push((run, letter));
            if let Some(place) = all.len().checked_sub(RECENT_RUNS)
                && all[place + 1..].iter().any(|(later, _)| later.covers(all[place].0))
            {
                all.remove(place);
            }
            all.drain(..all.len().saturating_sub(RUNS_KEPT_MAX));
        }
        CONFIRMED.put(self, person.as_bytes(), &all)
    }

    /// Whether a letter that is certainly the person's own has confirmed a run of which `holds`.
    pub(super) fn has_confirmed(&self, person: &Address, holds: impl Fn(Run) -> bool) -> Result<bool> {
        for (run, letter) in CONFIRMED.get(self, person.as_bytes())?.unwrap_or_default().into_iter().rev() {
            if holds(run) && letter.doubt(self, person)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn receipts_to_carry(&self, person: Address) -> Result<Option<Carried>> {
        let Some(all) = CONFIRMED.get(self, person.as_bytes())? else { return Ok(None) };
        let each = all.into_iter().map(|(run, letter)| Ok((run, letter, letter.endorser(self, person)?)));
        Ok(Some(Carried(person, each.collect::<Result<_>>()?)))
    }

    pub(super) fn take_receipts(&self, Carried(person, all): Carried) -> Result<()> {
        all.iter().try_for_each(|(_, letter, endorser)| letter.adopt(self, person, *endorser))?;
        self.note_confirmed(&person, all.into_iter().map(|(run, letter, _)| (run, letter)))
    }
}
