//! The registrar's groups: one for each team, made when its first member enrols, and the all-staff list.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, GroupId};
use swarmpost_group::Charter;
use swarmpost_staff::sheet::fold;
use swarmpost_staff::{ALL_STAFF, Entry};
use swarmpost_store::Setting;
use swarmpost_wire::lock::Organisation;

use super::{Person, Staff};
use crate::Result;
use crate::table::{Kind, Table};

/// The IDs of those whose groups may not be as their rows say, each with whether they may be in one too many.
pub(super) const UNSETTLED: Table<(String, bool)> = Table::new(Kind::Unsettled);
/// The registrars for whose all-staff lists the worker's lock has been read.
const NOTED_LISTS: Setting<BTreeSet<Address>> = Setting::new("all-staff lists noted");
/// The rest of such a group's nonce follows from its name, so a restored registrar makes no second one.
const NONCE_START: [u8; 6] = Charter::STAFF;

/// The conversation of an organisation's all-staff list.
pub(super) fn all_staff(by: &Organisation) -> PublicKey {
    GroupId::new(&Address(by.registrar), &nonce(ALL_STAFF)).conversation()
}

pub(crate) fn nonce(team: &str) -> [u8; 16] {
    let mut nonce = *blake3::derive_key("swarmpost 5 team", fold(team).as_bytes())
        .first_chunk()
        .expect("it has 32 bytes");
    nonce[..NONCE_START.len()].copy_from_slice(&NONCE_START);
    nonce
}

impl Staff<'_> {
    /// A version for a row's details: the time, and then a keyed hash of its teams. Colleagues learn no team from it, and
    /// each of the registrar's homes can tell from the book whether the teams that it knows are still the row's.
    pub(super) fn version_for(self, id: &str, seconds: u64, teams: &BTreeSet<String>) -> u64 {
        let teams = Vec::from_iter(BTreeSet::from_iter(teams.iter().map(|team| fold(team)))).join(";");
        let subject = format!("{seconds};{};{teams}", fold(id));
        let hash = self.0.identity().derive_secret("swarmpost 5 teams of a row", subject.as_bytes());
        seconds << 32 | u64::from(u32::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes")))
    }

    pub(super) fn has_teams(self, entry: &Entry, teams: &BTreeSet<String>) -> bool {
        entry.details.version == self.version_for(&entry.id, entry.details.version >> 32, teams)
    }

    /// A row with an entry from the book. It keeps its teams only if they are that entry's.
    pub(super) fn with_entry(self, old: Person, entry: Entry) -> Person {
        let teams =
            old.teams.filter(|teams| entry.details == old.entry.details || self.has_teams(&entry, teams));
        Person { entry, teams, ..old }
    }

    /// Has the records fetched of the registrar's groups that another admin or another of its devices may have changed.
    pub(super) fn doubt_teams(self, has_seen_other_device: bool) -> Result<()> {
        let (groups, me) = (self.0.groups(), self.0.identity().address());
        let is_shared = has_seen_other_device || self.0.has_other_devices()?;
        let teams = groups.founded()?.into_iter().filter(|nonce| nonce.starts_with(&NONCE_START));
        let teams = teams.map(|nonce| GroupId::new(&me, &nonce).conversation());
        for key in teams.chain(groups.administered_privately()?) {
            if is_shared || self.0.admins(&key)? != [me] {
                groups.doubt(&key)?;
            }
        }
        if is_shared { groups.read_list_again() } else { Ok(()) }
    }

    /// Has a row's groups brought into line with it, once the book has shown that the row is not an old one.
    pub(super) fn unsettle(self, entry: &Entry, has_left: bool) -> Result<()> {
        let subject = fold(&entry.id);
        let had_left = UNSETTLED.get(self.0, subject.as_bytes())?.is_some_and(|(_, had_left)| had_left);
        self.read_book_again()?;
        UNSETTLED.put(self.0, subject.as_bytes(), &(entry.id.clone(), has_left || had_left))
    }

    /// Whether that is under way for somebody.
    pub(super) fn is_settling(self, address: &Address) -> Result<bool> {
        let Some(person) = self.person_at(address)? else { return Ok(false) };
        Ok(UNSETTLED.get(self.0, fold(&person.entry.id).as_bytes())?.is_some())
    }

    pub(crate) fn is_all_staff(self, group: &PublicKey) -> Result<bool> {
        Ok(self.organisation()?.is_some_and(|by| all_staff(&by) == *group))
    }

    /// The conversation that a team of the worker's organisation has, or would have.
    pub(crate) fn team_named(self, name: &str) -> Result<Option<PublicKey>> {
        Ok(self.organisation()?.map(|by| GroupId::new(&Address(by.registrar), &nonce(name)).conversation()))
    }

    /// The all-staff list that this address has if it is a registrar's.
    pub(super) fn own_list(self) -> PublicKey {
        self.team(ALL_STAFF)
    }

    /// The conversation of one of its teams.
    pub(super) fn team(self, name: &str) -> PublicKey {
        GroupId::new(&self.0.identity().address(), &nonce(name)).conversation()
    }

    /// Whether the device was restored from a registrar's phrase, and has only just found that list among its groups.
    pub(super) fn is_role_unread(self) -> Result<bool> {
        Ok(self.organisation()?.is_none() && self.0.groups().knows(&self.own_list())?)
    }

    /// Hears of a group that the worker is in. An all-staff list may mean that they have enrolled on another device, which
    /// only their lock can say.
    pub(crate) fn note_group(self, Charter { founder, nonce: its, .. }: &Charter) -> Result<()> {
        let is_list = its.starts_with(&NONCE_START) && *its == nonce(ALL_STAFF);
        if !is_list || *founder == self.0.identity().address() || self.organisation()?.is_some() {
            return Ok(());
        }
        let mut noted = self.0.setting(NOTED_LISTS)?.unwrap_or_default();
        if !noted.insert(*founder) {
            return Ok(());
        }
        self.0.set_setting(NOTED_LISTS, &noted).and_then(|()| self.0.check_lock())
    }

    /// It is the registrar even if the list's swarm has lost the record.
    pub(super) fn recognise_own_list(self) -> Result<()> {
        let is_due = self.is_role_unread()? && !self.0.groups().is_record_awaited(&self.own_list())?;
        if is_due { self.become_registrar() } else { Ok(()) }
    }

    /// Queues the changes that bring groups into line with rows. Whoever enrols during one change goes into the next.
    pub(super) fn settle_teams(self) -> Result<()> {
        let (tx, groups, me) = (self.0, self.0.groups(), self.0.identity().address());
        if groups.is_list_unread()? {
            return Ok(());
        }
        let list = groups.found_once(ALL_STAFF, nonce(ALL_STAFF), true)?;
        if UNSETTLED.is_empty(tx)? || groups.is_changing(&list)? || self.is_in_doubt()? {
            return Ok(());
        }
        let unsettled = UNSETTLED.all(tx)?;
        // For each group, its name if it may have to be made, and who is to be in it.
        let mut wanted = BTreeMap::<[u8; 16], (Option<String>, BTreeSet<Address>)>::new();
        // For each address, whether its teams are known. An old one's are: none.
        let mut concerned = BTreeMap::new();
        // For each address that is out, the teams that it was in, if they are known.
        let mut gone = BTreeMap::new();
        let (listed, mut awaited) = (tx.members_to_be(&list)?, BTreeSet::new());
        for (id, _) in &unsettled {
            let Some(person) = self.person(id)? else { continue };
            let mut active = person.entry.active();
            // Until a reinstatement is in force, their swarm would refuse the invitations.
            if let Some(address) = active.filter(|address| !listed.contains(address))
                && tx.locks().is_open(&address)?
            {
                awaited.insert(id);
                active = None;
            }
            concerned.extend(person.entry.addresses().map(|one| {
                (one, person.teams.is_some() && active.is_some() || Some(one) != person.entry.active())
            }));
            let had = person.teams.as_ref().map(|teams| {
                BTreeSet::from_iter(teams.iter().map(String::as_str).chain([ALL_STAFF]).map(nonce))
            });
            let out = person.entry.addresses().filter(|one| Some(*one) != person.entry.active());
            gone.extend(out.map(|one| (one, had.clone())));
            let teams = person.teams.into_iter().flatten().chain([ALL_STAFF.to_owned()]);
            for (team, address) in teams.filter_map(|team| Some((team, active?))) {
                wanted.entry(nonce(&team)).or_insert((Some(team), BTreeSet::new())).1.insert(address);
            }
        }
        if unsettled.iter().any(|(_, has_left)| *has_left) {
            let own = groups.founded()?.into_iter().filter(|nonce| nonce.starts_with(&NONCE_START));
            own.for_each(|nonce| _ = wanted.entry(nonce).or_default());
        }
        let mut is_done = true;
        for (nonce, (name, people)) in wanted {
            let key = match name {
                Some(name) => groups.found_once(&name, nonce, false)?,
                None => GroupId::new(&me, &nonce).conversation(),
            };
            let is_unwanted = |member: &Address| concerned.get(member) == Some(&true);
            if groups.is_record_awaited(&key)? || !groups.set_members(&key, &people, is_unwanted)? {
                is_done = false;
                continue;
            }
            let present = groups.known_members(&key)?.unwrap_or_else(|| {
                let were_in =
                    gone.iter().filter(|(_, had)| had.as_ref().is_none_or(|had| had.contains(&nonce)));
                were_in.map(|(address, _)| *address).collect()
            });
            let going = present.into_iter().chain(self.expected_in(&key)?.into_keys()).filter(is_unwanted);
            self.expect(key, going.chain(people.iter().copied()).map(|one| (one, people.contains(&one))))?;
        }
        if is_done {
            let mut settled = unsettled.iter().filter(|(id, _)| !awaited.contains(id));
            settled.try_for_each(|(id, _)| UNSETTLED.remove(tx, fold(id).as_bytes()))?;
        }
        Ok(())
    }
}
