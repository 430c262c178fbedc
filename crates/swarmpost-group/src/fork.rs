//! What is owed when a swarm lost some records, and an admin who knew none of them made others in their place.

use std::collections::BTreeMap;

use swarmpost_base::codec;
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{HISTORY, RecordId};

use crate::{Admin, EventKind, Group, Intent, Wish};

/// The changes that a group has lost.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Undone {
    /// The number of the last record that was not lost.
    pub after: u32,
    /// People whom an admin had removed, and who can read again.
    pub readmitted: Vec<Address>,
    /// What makes the changes again. Only someone who was an admin, and is one, knows all of it.
    pub intents: Vec<Intent>,
}

impl Group {
    /// What this state has and `new` has lost, if `new` is known not to follow from it.
    pub fn undone_by(&self, new: &Self) -> Option<Undone> {
        let id = self.held.id();
        let out_of_sight =
            new.held.id().number > id.number && listed(&new.held).all(|old| old.number > id.number);
        if out_of_sight || new.held.descends_from(id) {
            return None;
        }
        let shared = listed(&self.held).filter(|&old| new.held.descends_from(old)).last();
        let first = listed(&self.held).next().map_or(0, |old| old.number);
        let after = shared.map_or(first.saturating_sub(1).min(new.held.id().number), |shared| shared.number);

        let mut readmitted = Vec::new();
        self.follow_removals(after, &mut readmitted, true);
        new.follow_removals(after, &mut readmitted, false);
        let intents = self.wishes_lost(new, after).unwrap_or_default().into_iter().map(|wish| {
            // Every admin names it alike, so that only one carries it out.
            let hash = blake3::derive_key("swarmpost 2 group redo", &codec::encode(&(after, &wish)));
            Intent {
                id: *hash.first_chunk().expect("a hash has 32 bytes"),
                made_at: new.held.id().number,
                wish,
            }
        });
        Some(Undone { after, readmitted, intents: intents.collect() })
    }

    /// Takes out of `readmitted` whoever is known to be gone, or was removed or added on purpose after record `after`.
    pub fn settle(&self, after: u32, readmitted: &mut Vec<Address>) {
        self.follow_removals(after, readmitted, false);
    }

    fn follow_removals(&self, after: u32, people: &mut Vec<Address>, gather: bool) {
        for event in self.steps().into_iter().filter(|step| step.number > after).flat_map(|step| step.events)
        {
            match event.kind {
                EventKind::Removed if gather => people.extend(event.people),
                EventKind::Removed | EventKind::Left | EventKind::Joined => {
                    people.retain(|person| !event.people.contains(person));
                }
                _ => {}
            }
        }
        if !gather && !self.state.listed.is_empty() {
            people.retain(|person| self.state.listed.contains(person));
        }
    }

    fn wishes_lost(&self, new: &Self, after: u32) -> Option<Vec<Wish>> {
        let [had, has]: [BTreeMap<_, _>; 2] = [self.roster()?, new.roster()?].map(BTreeMap::from_iter);
        let added = had.iter().filter(|(person, seat)| seat.joined > after && !has.contains_key(person));
        let removed = has.iter().filter(|(person, seat)| seat.joined <= after && !had.contains_key(person));
        let only_in = |one: &Self, other: &Self, when: &dyn Fn(u32) -> bool| {
            let is_in_other = |admin: &Admin| other.state.admins.iter().any(|it| it.address == admin.address);
            let admins = one.state.admins.iter().filter(|admin| when(admin.since) && !is_in_other(admin));
            admins.map(|admin| admin.address).collect()
        };
        let mut wishes = vec![
            Wish::Add(added.map(|(person, _)| *person).collect()),
            Wish::Promote(only_in(self, new, &|since| since > after)),
            Wish::Remove(removed.map(|(person, _)| *person).collect()),
            Wish::Demote(only_in(new, self, &|since| since <= after)),
        ];
        if self.state.named_in > after && new.state.named_in <= after {
            wishes.insert(0, Wish::Rename(self.state.name.clone()));
        }
        Some(wishes)
    }
}

/// The ancestors that a record lists, oldest first.
fn listed(held: &Held) -> impl Iterator<Item = RecordId> {
    held.slots()
        .on(HISTORY)
        .filter_map(|slot| Some(RecordId { number: slot.index, tag: *slot.data.first_chunk()? }))
}
