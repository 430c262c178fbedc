//! Bringing the registrar's staff into line with a spreadsheet.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_staff::sheet::{self, Problems, Row, fold};
use swarmpost_staff::{ALL_STAFF, Details, Entry, Registry, room};

use super::lists::Rosters;
use super::orders::Order;
use super::teams::UNSETTLED;
use super::{PEOPLE, Person, StaffError};
use crate::people::names;
use crate::social::InputError;
use crate::{Result, Tx};

/// Over this many missing people, or several and over a fifth of the staff, must be agreed to by their exact number.
const FEW_MAX: usize = 10;

/// What an import has done, or would do. The field names are its JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Import {
    /// In the file's order, and then those whom it lacks.
    pub differences: Vec<Difference>,
    /// How many rows say nothing new.
    pub unchanged: usize,
    /// The IDs whose invites are yet to be used.
    pub invited: Vec<String>,
}

/// How the file differs about one person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// How.
    pub change: DifferenceKind,
    /// Their ID.
    pub id: String,
    /// Their name now.
    pub name: String,
    /// For a change, each thing that has changed, in words.
    pub details: Vec<String>,
}

/// See [`Difference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    /// They are new.
    Added,
    /// Their name, office or teams have changed.
    Changed,
    /// The file lacks them.
    Revoked,
    /// The file has them, and they stay revoked. An old file must not let a leaver back in.
    StillRevoked,
}

impl Tx<'_> {
    /// What [`Tx::import_staff`] would do.
    pub fn compare_staff(&self, sheet: &str) -> Result<Import> {
        self.plan_import(sheet).map(|plan| plan.import)
    }

    /// Makes this home the registrar of the people in a spreadsheet. Those whom it lacks are revoked, but it fails
    /// if they are more than `revoking`. If they are many, that must be their number.
    /// It compares with what the device knows, so [`Tx::check_staff`] comes first.
    pub fn import_staff(&self, sheet: &str, revoking: Option<usize>) -> Result<Import> {
        let (staff, Plan { import, rows, active, teams }) = (self.staff(), self.plan_import(sheet)?);
        let missing = import.differences.iter().filter(|one| one.change == DifferenceKind::Revoked).count();
        let is_many = missing > FEW_MAX || missing > 1 && 5 * missing > active;
        if is_many && revoking != Some(missing) || revoking.unwrap_or(0) < missing {
            return Err(InputError::from(StaffError::ManyMissing { missing, of: active }).into());
        }
        if staff.organisation()?.is_none() {
            self.set_setting(super::recovery::IS_NEW, &())?;
        }
        staff.become_registrar()?;
        super::orders::FAILED.clear(self)?;
        let named = teams.iter().map(String::as_str).chain([ALL_STAFF]);
        staff.retry_teams(&named.map(|team| staff.team(team)).collect())?;
        staff.recall_teams(teams.iter().map(|team| staff.team(team)))?;
        let mut changed = Vec::new();
        for (old, new) in rows {
            if let Some(old) = old.as_ref().filter(|old| old.entry.ruling != new.entry.ruling) {
                staff.rule_on_invite(&old.entry, &new.entry)?;
                staff.note_order(&new.entry.id, Order::Revoke)?;
            }
            staff.decide(old.as_ref(), &new)?;
            if let Some(old) = old.filter(|old| old.entry.holder.is_some()) {
                if old.teams != new.teams {
                    staff.unsettle(&new.entry, true)?;
                    let (before, now) = (old.teams.unwrap_or_default(), new.teams.unwrap_or_default());
                    for team in lacking(&now, &before) {
                        staff.expect(staff.team(team), new.entry.active().map(|address| (address, false)))?;
                    }
                }
                changed.push((Some(old.entry), new.entry));
            }
        }
        if !UNSETTLED.is_empty(self)? {
            staff.doubt_teams(false)?;
        }
        staff.follow(&changed)?;
        staff.settle_teams().map(|()| import)
    }

    fn plan_import(&self, sheet: &str) -> Result<Plan> {
        let refuse = |problems: Problems| InputError::from(StaffError::from(problems));
        let rows = sheet::parse(sheet).map_err(refuse)?;
        if self.staff().organisation()?.is_some() && !self.staff().is_registrar()? {
            return Err(InputError::from(StaffError::Enrolled).into());
        }
        if self.groups().is_list_unread()?
            || self.staff().is_role_unread()?
            || self.staff().is_book_in_doubt()? && PEOPLE.is_empty(self)?
        {
            return Err(InputError::from(StaffError::Unchecked).into());
        }
        let mut known =
            BTreeMap::from_iter(PEOPLE.all(self)?.into_iter().map(|one| (fold(&one.entry.id), one)));
        let mut plan = Plan {
            active: known.values().filter(|one| !one.entry.ruling.is_revoked).count(),
            ..Plan::default()
        };
        let mut bearers = BTreeMap::<_, u32>::new();
        rows.iter().for_each(|row| *bearers.entry(names::fold(&row.name)).or_default() += 1);
        let (mut numbers, mut rosters) = (BTreeMap::new(), Rosters::default());
        for row in rows {
            let old = known.remove(&fold(&row.id));
            numbers.extend(
                number(&row.id).filter(|_| old.is_none()).map(|number| (number, (row.line, row.id.clone()))),
            );
            plan.teams.extend(row.teams.iter().cloned());
            // The book has no former names, so a new device knows only this mark. A restored registrar keeps it.
            let is_marked = |old: &Entry| {
                old.details.has_namesake
                    && old.holder.is_some()
                    && names::fold(&old.details.name) == names::fold(&row.name)
            };
            let has_namesake = bearers[&names::fold(&row.name)] > 1
                || old.as_ref().is_some_and(|old| is_marked(&old.entry))
                || self.was_anothers_name(&row)?;
            let missing =
                old.as_ref().map_or(Ok(Vec::new()), |old| self.staff().missing_from(old, &mut rosters))?;
            plan.take_row(self, old, row, has_namesake, &missing);
        }
        let mut problems = Vec::new();
        for old in known.into_values() {
            if let Some((line, id)) = number(&old.entry.id).and_then(|number| numbers.get(&number)) {
                let was = &old.entry.id;
                problems.push((
                    Some(*line),
                    format!("the id \"{id}\" was \"{was}\". Format that column as text"),
                ));
            }
            if old.entry.ruling.is_revoked {
                continue;
            }
            let entry = Entry { ruling: self.staff().next_ruling(&old.entry, true), ..old.entry.clone() };
            plan.note(DifferenceKind::Revoked, &entry, Vec::new());
            plan.rows.push((Some(old.clone()), Person { entry, ..old }));
        }
        problems.sort();
        if !problems.is_empty() {
            return Err(refuse(Problems(problems)).into());
        }
        self.check_room_in_book(&plan).map(|()| plan)
    }

    /// An import that only revokes is never refused.
    fn check_room_in_book(&self, plan: &Plan) -> Result<()> {
        if plan
            .rows
            .iter()
            .all(|(old, new)| old.as_ref().is_some_and(|old| old.entry.details == new.entry.details))
        {
            return Ok(());
        }
        let (registry, before) = (Registry::of(self.identity()), PEOPLE.all(self)?);
        let mut after = BTreeMap::from_iter(before.iter().map(|person| (&person.entry.id, person)));
        after.extend(plan.rows.iter().map(|(_, person)| (&person.entry.id, person)));
        let bytes = |people: Vec<&Person>| {
            let rows = people.into_iter().map(|it| (&it.entry, it.teams.as_ref().map_or(0, BTreeSet::len)));
            room::bytes_at_most(&registry, rows)
        };
        // The book keeps the names that people had while they were enrolled.
        let renamed = plan.rows.iter().filter_map(|(old, new)| {
            let old = &old.as_ref()?.entry;
            let is_kept = old.details.name != new.entry.details.name && old.addresses().next().is_some();
            is_kept.then(|| old.id.len() + old.details.name.len())
        });
        let new = bytes(after.into_values().collect()) + renamed.sum::<usize>();
        let (old, former_names) = (bytes(before.iter().collect()), self.staff().former_names_bytes()?);
        if new + former_names <= room::ROWS_BYTES_MAX || new <= old {
            return Ok(());
        }
        let percent = (100 * (new + former_names)).div_ceil(room::ROWS_BYTES_MAX);
        Err(InputError::from(StaffError::TooLarge(percent)).into())
    }

    /// Whether mail by a row's name may have gone to somebody else.
    fn was_anothers_name(&self, row: &Row) -> Result<bool> {
        for id in self.staff().ids_ever_called(&row.name)?.iter().filter(|id| fold(id) != fold(&row.id)) {
            if self.staff().person(id)?.is_some_and(|other| other.entry.addresses().next().is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[derive(Default)]
struct Plan {
    import: Import,
    /// Those to store, each with what it was.
    rows: Vec<(Option<Person>, Person)>,
    /// How many were not revoked before.
    active: usize,
    /// All that the file names.
    teams: BTreeSet<String>,
}

impl Plan {
    /// The groups of the teams that are `missing` lack this person.
    fn take_row(&mut self, tx: &Tx, old: Option<Person>, row: Row, has_namesake: bool, missing: &[String]) {
        let mut new = old.clone().unwrap_or_else(|| Person {
            entry: Entry { id: row.id, ..Entry::default() },
            ..Person::default()
        });
        let was = new.entry.details.clone();
        let details = Details { version: was.version, name: row.name, office: row.office, has_namesake };
        let mut changes = Vec::new();
        for (what, old, new) in [("name", &was.name, &details.name), ("office", &was.office, &details.office)]
        {
            changes.extend((old != new).then(|| format!("{what} \"{old}\" is now \"{new}\"")));
        }
        if let Some(before) = &new.teams {
            changes.extend(lacking(before, &row.teams).map(|team| format!("joins {team}")));
            changes.extend(lacking(&row.teams, before).map(|team| format!("leaves {team}")));
        }
        let back = missing.iter().filter(|team| row.teams.iter().any(|it| fold(it) == fold(team)));
        changes.extend(back.map(|team| format!("is put back in {team}")));
        let has_other_teams = old.is_some()
            && new.teams.as_ref() != Some(&row.teams)
            && !tx.staff().has_teams(&new.entry, &row.teams);
        if has_other_teams && new.teams.is_none() {
            let teams = Vec::from_iter(row.teams.iter().map(String::as_str)).join("; ");
            changes.push(format!("teams are now \"{teams}\""));
        }
        if details != was || has_other_teams {
            let seconds = (tx.wall().0 / 1000).max((was.version >> 32) + 1);
            let version = tx.staff().version_for(&new.entry.id, seconds, &row.teams);
            new.entry.details = Details { version, ..details };
        }
        new.teams = Some(row.teams);
        match &old {
            None => self.note(DifferenceKind::Added, &new.entry, Vec::new()),
            Some(_) if new.entry.ruling.is_revoked => {
                self.note(DifferenceKind::StillRevoked, &new.entry, changes)
            }
            Some(_) if changes.is_empty() => self.import.unchanged += 1,
            Some(_) => self.note(DifferenceKind::Changed, &new.entry, changes),
        }
        if new.entry.holder.is_none() && !new.entry.ruling.is_revoked {
            self.import.invited.push(new.entry.id.clone());
        }
        if old.as_ref() != Some(&new) {
            self.rows.push((old, new));
        }
    }

    fn note(&mut self, change: DifferenceKind, entry: &Entry, details: Vec<String>) {
        let (id, name) = (entry.id.clone(), entry.details.name.clone());
        self.import.differences.push(Difference { change, id, name, details });
    }
}

/// Those of `others` that `teams` lacks, however they are spelt.
fn lacking<'a>(teams: &BTreeSet<String>, others: &'a BTreeSet<String>) -> impl Iterator<Item = &'a String> {
    let teams = BTreeSet::from_iter(teams.iter().map(|team| fold(team)));
    others.iter().filter(move |team| !teams.contains(&fold(team)))
}

/// What an ID comes to once a spreadsheet has taken it for a number, and dropped its first zeros or added decimals.
fn number(id: &str) -> Option<u128> {
    let whole = id
        .split_once('.')
        .filter(|(_, rest)| rest.bytes().all(|digit| digit == b'0'))
        .map_or(id, |(whole, _)| whole);
    whole.replace([',', ' ', '\''], "").parse().ok()
}
