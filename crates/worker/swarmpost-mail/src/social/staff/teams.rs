//! The registrar's groups: one for each team, made when its first member enrols, and the all-staff list.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, GroupId};
use swarmpost_staff::sheet::fold;
use swarmpost_staff::{ALL_STAFF, Entry};
use swarmpost_wire::lock::Organisation;

use super::Staff;
use crate::Result;
use crate::social::table::{Kind, Table};

/// The IDs of those whose groups may not be as their rows say, each with whether they may be in one too many.
pub(super) const UNSETTLED: Table<(String, bool)> = Table::new(Kind::Unsettled);
/// Starts the nonce of each such group. The rest follows from its name, so a restored registrar makes no second one.
const NONCE_START: [u8; 6] = *b"staff:";

/// The conversation of an organisation's all-staff list.
pub(super) fn all_staff(by: &Organisation) -> PublicKey {
    GroupId::new(&Address(by.registrar), &nonce(ALL_STAFF)).conversation()
}

fn nonce(team: &str) -> [u8; 16] {
    let mut nonce = *blake3::derive_key("swarmpost 5 team", fold(team).as_bytes())
        .first_chunk()
        .expect("it has 32 bytes");
    nonce[..NONCE_START.len()].copy_from_slice(&NONCE_START);
    nonce
}

impl Staff<'_> {
    pub(super) fn unsettle(self, entry: &Entry, has_left: bool) -> Result<()> {
        let subject = fold(&entry.id);
        let had_left = UNSETTLED.get(self.0, subject.as_bytes())?.is_some_and(|(_, had_left)| had_left);
        self.0.changes.borrow_mut().groups = true;
        UNSETTLED.put(self.0, subject.as_bytes(), &(entry.id.clone(), has_left || had_left))
    }

    pub(in crate::social) fn is_all_staff(self, group: &PublicKey) -> Result<bool> {
        Ok(self.organisation()?.is_some_and(|by| all_staff(&by) == *group))
    }

    /// A device that was restored from a registrar's phrase finds the all-staff list among its groups.
    pub(super) fn recognise_own_list(self, group: &PublicKey) -> Result<()> {
        let own = GroupId::new(&self.0.identity().address(), &nonce(ALL_STAFF)).conversation();
        if *group == own { self.become_registrar() } else { Ok(()) }
    }

    /// Queues the changes that bring groups into line with rows. Whoever enrols during one change goes into the next.
    pub(super) fn settle_teams(self) -> Result<()> {
        let (tx, groups, me) = (self.0, self.0.groups(), self.0.identity().address());
        if groups.is_list_unread()? {
            return Ok(());
        }
        let list = groups.found_once(ALL_STAFF, nonce(ALL_STAFF), true)?;
        if UNSETTLED.is_empty(tx)? || groups.is_changing(&list)? || self.is_book_in_doubt()? {
            return Ok(());
        }
        let unsettled = UNSETTLED.all(tx)?;
        // For each group, its name if it may have to be made, and who is to be in it.
        let mut wanted = BTreeMap::<[u8; 16], (Option<String>, BTreeSet<Address>)>::new();
        // For each address, whether its teams are known. An old one's are: none.
        let mut concerned = BTreeMap::new();
        for (id, _) in &unsettled {
            let Some(person) = self.person(id)? else { continue };
            let active = person.entry.active();
            concerned.extend(
                person.entry.addresses().map(|one| (one, person.teams.is_some() || Some(one) != active)),
            );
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
            is_done &= groups.set_members(&key, &people, |member| concerned.get(member) == Some(&true))?;
        }
        if is_done {
            unsettled.iter().try_for_each(|(id, _)| UNSETTLED.remove(tx, fold(id).as_bytes()))?;
        }
        Ok(())
    }
}
