//! Who is on each team's list. That is the spreadsheet's word, and the team's group may lack some of them: they have not
//! enrolled, or have left it.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::{Charter, Wish};
use swarmpost_staff::{TeamMark, Teams};
use swarmpost_store::Setting;

use super::teams::nonce;
use super::{Colleague, PEOPLE, Person, Staff};
use crate::groups::Kept;
use crate::social::Membership;
use crate::{Result, Tx};

/// The teams whose records are being read, so that those who are missing from them can be put back.
const RECALLED: Setting<BTreeSet<PublicKey>> = Setting::new("teams to be made whole");

/// The members of the teams that have been asked about, if the device can list them.
#[derive(Default)]
pub(super) struct Rosters(BTreeMap<String, Option<BTreeSet<Address>>>);

impl Tx<'_> {
    /// Everybody who is on a team's list or in its group, enrolled or not, but for the revoked. `None` unless the group is
    /// a team of the worker's organisation, or its all-staff list.
    pub fn team_list(&self, key: &PublicKey) -> Result<Option<Vec<Colleague>>> {
        let describe =
            |people: Vec<_>| people.into_iter().map(|person| self.staff().describe(person)).collect();
        self.team_rows(key)?.map(describe).transpose()
    }

    /// The addresses of those who have enrolled.
    pub(crate) fn team_addresses(&self, key: &PublicKey) -> Result<Vec<Address>> {
        Ok(self.team_rows(key)?.into_iter().flatten().filter_map(|person| person.entry.active()).collect())
    }

    /// The same people's rows. For a large team it is quicker.
    pub(crate) fn team_entries(&self, key: &PublicKey) -> Result<Option<Vec<swarmpost_staff::Entry>>> {
        Ok(self.team_rows(key)?.map(|people| people.into_iter().map(|person| person.entry).collect()))
    }

    fn team_rows(&self, key: &PublicKey) -> Result<Option<Vec<Person>>> {
        let (staff, groups) = (self.staff(), self.groups());
        let kept = match groups.get(key)? {
            Some(kept) if staff.is_team(&kept)? => kept,
            _ => return Ok(None),
        };
        let mut people = PEOPLE.all(self)?;
        people.retain(|person| !person.entry.ruling.is_revoked);
        if !staff.is_all_staff(key)? {
            let (charter, marks, members) =
                (kept.tracker.entry.charter, staff.team_marks()?, groups.roll(&kept)?);
            people.retain(|Person { entry, teams, .. }| {
                let is_marked =
                    |(_, marks): &(_, Vec<_>)| marks.contains(&TeamMark::new(&charter.mailbox, &entry.id));
                let is_listed = match teams {
                    Some(teams) => teams.iter().any(|team| nonce(team) == charter.nonce),
                    None => marks.get(&entry.id).is_some_and(is_marked),
                };
                let is_in = |one| members.as_ref().is_some_and(|all| all.names(&one) && all.has_now(&one));
                is_listed || entry.active().is_some_and(is_in)
            });
        }
        Ok(Some(people))
    }
}

impl Staff<'_> {
    /// Whether a group is one of the worker's organisation's.
    pub(crate) fn is_team(self, kept: &Kept) -> Result<bool> {
        let registrar = kept.tracker.entry.charter.registrar();
        Ok(self.organisation()?.is_some_and(|by| registrar == Some(Address(by.registrar))))
    }

    /// What the book is to say of these people's teams.
    pub(super) fn teams_for_book(self, people: &[Person]) -> Teams {
        let mut mailboxes = BTreeMap::new();
        let mut marks = |Person { entry, teams, .. }: &Person| {
            let marks = teams.as_ref()?.iter().map(|team| nonce(team)).map(|nonce| {
                let mailbox =
                    mailboxes.entry(nonce).or_insert_with(|| Charter::new(self.0.identity(), nonce).mailbox);
                TeamMark::new(mailbox, &entry.id)
            });
            Some((
                entry.id.clone(),
                (entry.details.version, BTreeSet::from_iter(marks).into_iter().collect()),
            ))
        };
        people.iter().filter_map(&mut marks).collect()
    }

    /// Those of an enrolled person's teams whose groups lack them, by the last records.
    pub(super) fn missing_from(self, person: &Person, rosters: &mut Rosters) -> Result<Vec<String>> {
        let mut missing = Vec::new();
        for (team, address) in
            person.teams.iter().flatten().filter_map(|it| Some((it, person.entry.active()?)))
        {
            if !rosters.0.contains_key(team) {
                rosters.0.insert(team.clone(), self.0.groups().known_members(&self.team(team))?);
            }
            missing.extend(
                rosters.0[team].as_ref().is_some_and(|all| !all.contains(&address)).then(|| team.clone()),
            );
        }
        Ok(missing)
    }

    /// Hears that people have left a group. The book lacks the teams of a row that 0.6.0 wrote, and their callers need those now.
    pub(crate) fn hear_of_leavers(self, kept: &Kept, people: &[Address]) -> Result<()> {
        if self.is_registrar()? && self.is_team(kept)? {
            for address in people {
                self.person_at(address)?.map_or(Ok(()), |person| self.publish(&person.entry))?;
            }
        }
        Ok(())
    }

    /// Has the teams' records read, and then everybody put back who is on a team's list and not in its group.
    pub(super) fn recall_teams(self, teams: impl Iterator<Item = PublicKey>) -> Result<()> {
        let (groups, mut recalled) = (self.0.groups(), self.0.setting(RECALLED)?.unwrap_or_default());
        for team in teams {
            if self.0.membership(&team)? == Some(Membership::Closed) {
                groups.want(&team, Wish::Reopen)?;
                recalled.insert(team);
            } else if groups.administers(&team)? && groups.doubt(&team)? {
                recalled.insert(team);
            }
        }
        self.0.set_setting(RECALLED, &recalled)
    }

    /// How many of those records have yet to come.
    pub(super) fn recalled(self) -> Result<u64> {
        Ok(self.0.setting(RECALLED)?.map_or(0, |teams| teams.len() as u64))
    }

    pub(super) fn put_back_in_teams(self) -> Result<()> {
        let (tx, mut awaited, mut read) = (self.0, BTreeSet::new(), BTreeSet::new());
        for team in tx.setting(RECALLED)?.unwrap_or_default() {
            let is_opening =
                tx.membership(&team)? == Some(Membership::Closed) && tx.groups().is_changing(&team)?;
            if is_opening || tx.groups().is_record_awaited(&team)? { &mut awaited } else { &mut read }
                .insert(team);
        }
        if read.is_empty() {
            return Ok(());
        }
        let mut rosters = Rosters::default();
        for person in PEOPLE.all(tx)? {
            if self.missing_from(&person, &mut rosters)?.iter().any(|team| read.contains(&self.team(team))) {
                self.unsettle(&person.entry, false)?;
            }
        }
        tx.set_setting(RECALLED, &awaited)
    }
}
