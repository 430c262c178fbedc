//! Colleagues' names. They work as contacts' do, but the worker's own choices come first, and a namesake is never guessed at.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_staff::Entry;

use super::lists::Rosters;
use super::orders::Order;
use super::{PEOPLE, Person, Staff, StaffError};
use crate::people::names::fold;
use crate::social::search::folding;
use crate::social::{InputError, is_request};
use crate::table::{Kind, Table};
use crate::{Result, Tx};

const IDS_OF_NAME: Table<BTreeSet<String>> = Table::new(Kind::IdsOfName);
/// What its staff call it.
const REGISTRAR: &str = "registrar";

/// One of the organisation's people. The field names are their JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Colleague {
    /// From the spreadsheet, as are the next two. Escape them before showing them.
    pub id: String,
    /// Others may have the same.
    pub name: String,
    /// It may be empty.
    pub office: String,
    /// What to type for them on this device: their name, with their ID if it could mean anybody else.
    pub called: String,
    /// Absent until they have enrolled.
    pub address: Option<String>,
    /// Where they stand.
    pub state: ColleagueState,
    /// Only the registrar knows them.
    pub teams: Option<Vec<String>>,
    /// For the registrar: those of the teams whose groups lack them, since they have left or have yet to be added.
    pub missing_from: Vec<String>,
    /// For the registrar: whether a change to their row is not yet in force.
    pub queued: bool,
    /// For the registrar: whether a second device has tried their invite, so that the first may not be theirs.
    pub contested: bool,
}

/// See [`Colleague`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ColleagueState {
    /// Their invite is yet to be used.
    Invited,
    /// They have an address.
    Enrolled,
    /// Their address or invite no longer works.
    Revoked,
    /// For the registrar: their revocation is not yet in force, so they may still be reading.
    Revoking,
    /// Likewise their reinstatement.
    Reinstating,
    /// Likewise the revocation of the address or the invite that has been replaced.
    Replacing,
}

impl Tx<'_> {
    /// The organisation's people in whose name, ID or office each word of `search` occurs, by name.
    pub fn colleagues(&self, search: &str, limit: usize) -> Result<Vec<Colleague>> {
        let (search, mut found) = (folding::fold(search), PEOPLE.all(self)?);
        let is_registrar = self.staff().is_registrar()?;
        found.retain(|person| is_registrar || !person.entry.is_only_invited());
        found.retain(|Person { entry: Entry { id, details, .. }, teams, .. }| {
            search.is_empty() || {
                let teams = Vec::from_iter(teams.iter().flatten().map(String::as_str)).join(" ");
                let text = folding::fold(&format!("{} ({id}) {} {teams}", details.name, details.office));
                search.split_whitespace().all(|word| text.contains(word))
            }
        });
        found.sort_by_cached_key(|one| (one.entry.details.name.to_lowercase(), one.entry.id.clone()));
        found.truncate(limit);
        match is_registrar {
            true => self.staff().describe_for_registrar(found),
            false => found.into_iter().map(|person| self.staff().describe(person)).collect(),
        }
    }

    /// The colleague who has this address, or had it until it was revoked.
    pub fn colleague(&self, address: &Address) -> Result<Option<Colleague>> {
        let Some(mut person) = self.staff().person_at(address)? else { return Ok(None) };
        let is_former = person.entry.former.contains(address);
        person.entry.ruling.is_revoked |= is_former;
        let colleague = self.staff().describe(person)?;
        Ok(Some(Colleague { address: Some(self.address_text(address)?), ..colleague }))
    }
}

impl Staff<'_> {
    /// Whether somebody is the registrar, or one of its staff who has not been revoked.
    pub(crate) fn vouches_for(self, address: &Address) -> Result<bool> {
        Ok(self.is_own_registrar(address)?
            || self.person_at(address)?.is_some_and(|it| it.entry.active() == Some(*address)))
    }

    pub(crate) fn has_revoked(self, address: &Address) -> Result<bool> {
        Ok(self.person_at(address)?.is_some_and(|person| person.entry.active() != Some(*address)))
    }

    /// Every address of which that holds.
    pub(crate) fn revoked(self) -> Result<Vec<Address>> {
        let mut all = Vec::new();
        for Person { entry, .. } in PEOPLE.all(self.0)? {
            all.extend(entry.addresses().filter(|address| entry.active() != Some(*address)));
        }
        Ok(all)
    }

    /// Whether that was no later than `time`. An address that has been replaced has no date, and counts.
    pub(crate) fn was_revoked_by(self, address: &Address, time: swarmpost_base::WallTime) -> Result<bool> {
        let entry =
            self.person_at(address)?.map(|it| it.entry).filter(|entry| entry.active() != Some(*address));
        // A serial is ahead of the time if an earlier ruling's clock was.
        let is_dated_before = self.dated(address)?.dates.revoked.is_some_and(|since| since <= time);
        Ok(entry.is_some_and(|entry| {
            entry.former.contains(address) || entry.ruling.serial <= time.0 / 1000 || is_dated_before
        }) || is_dated_before && self.is_revoked_unlisted(address)?)
    }

    /// The name of somebody whom the organisation vouches for.
    pub(crate) fn name_of(self, address: &Address) -> Result<Option<String>> {
        if self.is_own_registrar(address)? {
            return Ok(self.is_free(REGISTRAR, &address.0)?.then(|| REGISTRAR.to_owned()));
        }
        let person = self.person_at(address)?.filter(|person| person.entry.active() == Some(*address));
        person.map(|person| self.called(&person.entry)).transpose()
    }

    /// Everybody's entry, under each address that they have had. For many people, it is quicker than asking of each.
    pub(crate) fn by_address(self) -> Result<BTreeMap<Address, Entry>> {
        let people = PEOPLE.all(self.0)?;
        Ok(people
            .iter()
            .flat_map(|it| it.entry.addresses().map(|address| (address, it.entry.clone())))
            .collect())
    }

    /// The name that a revoked address had.
    pub(crate) fn former_name(self, address: &Address) -> Result<Option<String>> {
        let person = self.person_at(address)?.filter(|person| person.entry.active() != Some(*address));
        person.map(|person| self.called(&person.entry)).transpose()
    }

    /// Whom a name, an ID or both stand for. A revoked person's lead to their address, so that their mail can be found.
    pub(crate) fn look_up(self, text: &str) -> Result<Option<PublicKey>> {
        let Some(by) = self.organisation()? else { return Ok(None) };
        if fold(text) == REGISTRAR {
            return Ok(self.is_free(text, &by.registrar)?.then_some(by.registrar));
        }
        let found = self.bearers(text)?;
        let Some(entry) = found.first() else { return Ok(None) };
        let was_anothers = self.ids_ever_called(text)?.iter().any(|id| *id != entry.id);
        if found.len() > 1
            || was_anothers
            || entry.details.has_namesake && fold(text) == fold(&entry.details.name)
        {
            return Err(InputError::from(StaffError::Namesakes {
                name: text.to_owned(),
                example: in_full(entry),
            })
            .into());
        }
        match &entry.holder {
            Some(holder) => Ok(self.is_free(text, &holder.address.0)?.then_some(holder.address.0)),
            None => Err(InputError::from(StaffError::NotEnrolled(in_full(entry))).into()),
        }
    }

    /// Whether a group that took this name would get a colleague's mail.
    pub(crate) fn uses_name(self, text: &str) -> Result<bool> {
        Ok(self.organisation()?.is_some()
            && (fold(text) == REGISTRAR
                || !self.bearers(text)?.is_empty()
                || !self.ids_ever_called(text)?.is_empty()))
    }

    /// With what is not yet in force.
    pub(super) fn describe_for_registrar(self, people: Vec<Person>) -> Result<Vec<Colleague>> {
        let (unmet, mut rosters) = (self.unmet_people()?, Rosters::default());
        let describe = |person: Person| {
            let state = match (self.open_order(&person.entry, &unmet)?, person.entry.ruling.is_revoked) {
                (Some(Order::Revoke), true) => Some(ColleagueState::Revoking),
                (Some(Order::Reinstate), false) => Some(ColleagueState::Reinstating),
                (Some(Order::Replace), false) => Some(ColleagueState::Replacing),
                _ => None,
            };
            let queued = state.is_some() || self.is_queued(&person.entry, &unmet)?;
            let (missing_from, row) = (self.missing_from(&person, &mut rosters)?, self.describe(person)?);
            Ok(Colleague { state: state.unwrap_or(row.state), queued, missing_from, ..row })
        };
        people.into_iter().map(describe).collect()
    }

    pub(super) fn describe(self, person: Person) -> Result<Colleague> {
        let (called, Person { entry, teams, is_contested }) = (self.called(&person.entry)?, person);
        let state = match &entry.holder {
            _ if entry.ruling.is_revoked => ColleagueState::Revoked,
            Some(_) => ColleagueState::Enrolled,
            None => ColleagueState::Invited,
        };
        Ok(Colleague {
            address: entry.holder.map(|holder| self.0.address_text(&holder.address)).transpose()?,
            id: entry.id,
            name: entry.details.name,
            office: entry.details.office,
            called,
            state,
            teams: teams.map(Vec::from_iter),
            missing_from: Vec::new(),
            queued: false,
            contested: is_contested,
        })
    }

    /// Whoever could be written to under a name keeps it after a change, so that their mail never goes to a newcomer.
    pub(super) fn index_name(self, old: Option<&Entry>, new: &Entry) -> Result<()> {
        match old {
            Some(old) if old.details.name == new.details.name => return Ok(()),
            Some(old) if old.addresses().next().is_none() => self.index(&old.id, &old.details.name, false)?,
            _ => {}
        }
        self.index(&new.id, &new.details.name, true)
    }

    pub(super) fn index(self, id: &str, name: &str, is_in: bool) -> Result<()> {
        let (mut ids, name) = (self.ids_ever_called(name)?, fold(name));
        ids.remove(id);
        ids.extend(is_in.then(|| id.to_owned()));
        if ids.is_empty() {
            IDS_OF_NAME.remove(self.0, name.as_bytes())
        } else {
            IDS_OF_NAME.put(self.0, name.as_bytes(), &ids)
        }
    }

    pub(super) fn ids_ever_called(self, name: &str) -> Result<BTreeSet<String>> {
        Ok(IDS_OF_NAME.get(self.0, fold(name).as_bytes())?.unwrap_or_default())
    }

    fn has_namesake(self, entry: &Entry) -> Result<bool> {
        Ok(entry.details.has_namesake || self.ids_ever_called(&entry.details.name)?.len() > 1)
    }

    /// Whom `text` leads to on a device where the worker has never used it.
    pub(crate) fn colleague_called(self, text: &str) -> Result<Option<PublicKey>> {
        let Some(by) = self.organisation()? else { return Ok(None) };
        if fold(text) == REGISTRAR {
            return Ok(Some(by.registrar).filter(|key| *key != self.0.identity().address().0));
        }
        Ok(match &self.bearers(text)?[..] {
            [only] => only.holder.as_ref().map(|holder| holder.address.0),
            _ => None,
        })
    }

    /// Two of those whom `text` could mean, or all if there are fewer. The revoked count, or their mail would go to a namesake.
    fn bearers(self, text: &str) -> Result<Vec<Entry>> {
        let mut ids = Vec::from_iter(self.ids_ever_called(text)?);
        let in_brackets =
            text.match_indices('(').filter_map(|(at, _)| text[at + 1..].trim_end().strip_suffix(')'));
        ids.extend(in_brackets.chain([text]).map(str::to_owned));
        let mut found = Vec::<Entry>::new();
        for id in ids {
            let is_meant = |entry: &Entry| {
                [&entry.details.name, &entry.id, &in_full(entry)].into_iter().any(|it| fold(it) == fold(text))
            };
            let entry = self.person(&id)?.map(|person| person.entry).filter(is_meant);
            found.extend(entry.filter(|entry| found.iter().all(|other| other.id != entry.id)));
            if found.len() == 2 {
                break;
            }
        }
        Ok(found)
    }

    fn called(self, entry: &Entry) -> Result<String> {
        let (name, owner) = (&entry.details.name, entry.holder.as_ref().map(|holder| holder.address.0));
        let is_clear = !self.has_namesake(entry)?
            && fold(name) != REGISTRAR
            && self.bearers(name)?.len() == 1
            && owner.map_or(Ok(true), |owner| self.is_free(name, &owner))?;
        Ok(if is_clear { name.clone() } else { in_full(entry) })
    }

    /// Whether the worker has never used a name for anybody but `owner`. A stranger's group does not count.
    fn is_free(self, name: &str, owner: &PublicKey) -> Result<bool> {
        let tx = self.0;
        let is_taken = match tx.named(name)? {
            Some(holder) => holder != *owner && !(tx.group(&holder)?.is_some() && is_request(tx, &holder)?),
            None => false,
        };
        // Only `staff replace` moves a name. The earlier address is revoked, so its swarm refuses a device that is behind.
        let former = self.person_at(&Address(*owner))?.map(|it| it.entry.former).unwrap_or_default();
        let is_theirs = |key: PublicKey| key == *owner || former.contains(&Address(key));
        Ok(!is_taken && tx.claims(name)?.0.iter().all(|claim| is_theirs(claim.owner)))
    }

    fn is_own_registrar(self, address: &Address) -> Result<bool> {
        Ok(*address != self.0.identity().address()
            && self.organisation()?.is_some_and(|by| by.registrar == address.0))
    }
}

pub(super) fn in_full(entry: &Entry) -> String {
    format!("{} ({})", entry.details.name, entry.id)
}
