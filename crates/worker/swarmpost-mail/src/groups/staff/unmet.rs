//! The changes to the registrar's groups that their records have yet to show. Having queued one proves nothing: it may be
//! rejected or given up, and the registrar may be an admin no longer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;

use super::names::in_full;
use super::{Failure, Staff};
use crate::Result;
use crate::table::{Kind, Table};

/// By the group's key.
const UNMET: Table<Unmet> = Table::new(Kind::Unmet);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Unmet {
    team: PublicKey,
    /// Each with whether they are to be in it.
    people: BTreeMap<Address, bool>,
    /// Whether the last record lacks these changes, and none is under way.
    has_failed: bool,
}

impl Staff<'_> {
    /// Notes who is to be in a team, and who is not.
    pub(super) fn expect(
        self,
        team: PublicKey,
        people: impl IntoIterator<Item = (Address, bool)>,
    ) -> Result<()> {
        let old = UNMET.get(self.0, &team.0)?;
        let earlier = old.iter().flat_map(|old| old.people.clone());
        let new = Unmet { team, people: earlier.chain(people).collect(), has_failed: false };
        if new.people.is_empty() || old.as_ref() == Some(&new) {
            Ok(())
        } else {
            UNMET.put(self.0, &team.0, &new)
        }
    }

    pub(super) fn expected_in(self, team: &PublicKey) -> Result<BTreeMap<Address, bool>> {
        Ok(UNMET.get(self.0, &team.0)?.map(|unmet| unmet.people).unwrap_or_default())
    }

    /// Everybody of whom some team's record has yet to show a change.
    pub(super) fn unmet_people(self) -> Result<BTreeSet<Address>> {
        Ok(UNMET.all(self.0)?.into_iter().flat_map(|unmet| unmet.people.into_keys()).collect())
    }

    /// Holds what is expected against each record that has come to rest.
    pub(super) fn read_teams_back(self) -> Result<()> {
        let (tx, groups) = (self.0, self.0.groups());
        for Unmet { team, mut people, has_failed } in UNMET.all(tx)? {
            if has_failed || groups.is_changing(&team)? || groups.is_record_awaited(&team)? {
                continue;
            }
            if let Some(members) = groups.known_members(&team)? {
                people.retain(|person, is_wanted| members.contains(person) != *is_wanted);
            }
            match people.is_empty() {
                true => UNMET.remove(tx, &team.0)?,
                false => UNMET.put(tx, &team.0, &Unmet { team, people, has_failed: true })?,
            }
        }
        Ok(())
    }

    /// Has what failed in a team tried again.
    pub(crate) fn retry_team(self, team: &PublicKey) -> Result<()> {
        for address in self.expected_in(team)?.keys() {
            self.person_at(address)?.map_or(Ok(()), |person| self.unsettle(&person.entry, true))?;
        }
        Ok(())
    }

    /// The same for all, at an import. A team that is in other hands, and that the file has not `named`, is let go.
    pub(super) fn retry_teams(self, named: &BTreeSet<PublicKey>) -> Result<()> {
        for Unmet { team, .. } in UNMET.all(self.0)?.into_iter().filter(|unmet| unmet.has_failed) {
            match named.contains(&team) || self.0.groups().administers(&team)? {
                true => self.retry_team(&team)?,
                false => UNMET.remove(self.0, &team.0)?,
            }
        }
        Ok(())
    }

    /// How many teams are yet to be read back, and how many changes have failed.
    pub(super) fn unmet_counts(self) -> Result<[u64; 2]> {
        let (failed, open): (Vec<_>, Vec<_>) = UNMET.all(self.0)?.into_iter().partition(|one| one.has_failed);
        Ok([open.len() as u64, failed.iter().map(|one| one.people.len() as u64).sum()])
    }

    pub(super) fn team_failures(self) -> Result<Vec<Failure>> {
        let (tx, mut failures) = (self.0, Vec::new());
        for Unmet { team, people, .. } in UNMET.all(tx)?.into_iter().filter(|unmet| unmet.has_failed) {
            let name = tx.about(&team)?.and_then(|about| about.name).unwrap_or("a new team".to_owned());
            let why = match tx.groups().administers(&team)? {
                true => "the group did not take that change. Importing the spreadsheet tries it again",
                false => {
                    "an earlier release let another admin take it. It comes back when one of its admins connects, if you are a member; otherwise have them add you, or take the team out of the spreadsheet"
                }
            };
            for (address, is_wanted) in people {
                let Some(entry) = self.person_at(&address)?.map(|person| person.entry) else { continue };
                let (verb, way) = if is_wanted { ("adding", "to") } else { ("removing", "from") };
                let text = format!("{verb} {} {way} {name} is not done: {why}", in_full(&entry));
                failures.push(Failure { id: entry.id, text });
            }
        }
        Ok(failures)
    }
}
