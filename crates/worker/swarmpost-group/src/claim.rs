//! A disputed record's **claim**: who has put out or promoted whom. An admin whom it shut out cannot read its steps, and
//! learns from this whether that was a former admin's doing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_envelope::Address;
use swarmpost_wire::held::{Held, Slots};
use swarmpost_wire::overruled::{CARRIED, Overruled};
use swarmpost_wire::record::{SLOT_BYTES_MAX, SUMS, Slot};

use crate::EventKind::{self, Demoted, Left, PosterRemoved, Promoted, Removed};
use crate::draft::Draft;
use crate::merge::lineage;
use crate::signed::CLAIM_SLOT;
use crate::{Admin, Group, Mark, Merge, Secret, Step};

/// It shows nothing of somebody whose address the reader does not know.
type Print = [u8; 10];

#[derive(Serialize, Deserialize)]
struct Claim {
    /// It has every deed since this record.
    after: u32,
    deeds: Vec<Deed>,
}

#[derive(Serialize, Deserialize)]
struct Deed {
    number: u32,
    by: Print,
    kind: EventKind,
    people: Vec<Print>,
    names_all: bool,
}

/// What stands of a disputed line.
pub(crate) struct Ruling {
    key: Secret,
    /// The last record that both lines share.
    parted: u32,
    endings: BTreeSet<(EventKind, Print)>,
}

impl Claim {
    fn of(steps: &[Step], key: &Secret) -> Self {
        let mut deeds = Vec::new();
        for Step { number, by, events, .. } in steps {
            let told = events
                .iter()
                .filter(|event| matches!(event.kind, Left | Removed | Promoted | Demoted | PosterRemoved));
            deeds.extend(told.map(|event| Deed {
                number: *number,
                by: print(key, by),
                kind: event.kind,
                people: event.people.iter().map(|person| print(key, person)).collect(),
                names_all: event.others == 0,
            }));
        }
        Self { after: steps.first().map_or(u32::MAX, |first| first.number - 1), deeds }
    }

    fn open(held: &Held, key: &Secret) -> Option<Self> {
        let made = held.leave_notes().first().map_or(held.id(), |(id, _)| *id);
        key.open(&made.number, &Vec::from_iter(claim_slots(held.slots()).flat_map(|slot| slot.data)))
    }
}

impl Group {
    /// Writes the claim of the record that takes `step`. Without the charter's `nonce`, a swarm cannot read it.
    pub(crate) fn claim(&self, draft: &mut Draft, nonce: [u8; 16], step: &Step) {
        let (key, mut steps) = (key(nonce), self.steps());
        steps.push(step.clone());
        let sealed = key.seal(&step.number, &Claim::of(&steps, &key));
        let (mut chunks, old) = (sealed.chunks(SLOT_BYTES_MAX), claim_slots(self.held.slots()).count());
        for index in (CLAIM_SLOT..).take(chunks.len().max(old)) {
            draft.put(SUMS, index, chunks.next().unwrap_or_default().to_vec());
        }
    }

    /// Whether `admin` may overrule `disputed`, by this line's steps up to record `real`. They may if somebody whom those
    /// put out of office has since insisted on putting others out, or if it is `opened` and has no admin in good standing.
    /// They may not if such an admin has put them out.
    pub(crate) fn rule_on(
        &self,
        (disputed, opened): (&Held, Option<&Self>),
        real: u32,
        admin: &Address,
        nonce: [u8; 16],
    ) -> Option<Ruling> {
        let key = key(nonce);
        let claim =
            opened.map(|group| Claim::of(&group.steps(), &key)).or_else(|| Claim::open(disputed, &key))?;
        let parted = lineage(&self.held).filter(|id| disputed.descends_from(*id)).last()?.number;

        let (mut former, mut appointed) = (BTreeSet::new(), BTreeSet::new());
        let lost = self.steps().into_iter().filter(|step| step.number > parted && step.number <= real);
        for event in lost.flat_map(|step| step.events) {
            for person in event.people.iter().map(|person| print(&key, person)) {
                match event.kind {
                    Promoted => _ = (former.remove(&person), appointed.insert(person)),
                    Left | Removed | Demoted => _ = (former.insert(person), appointed.remove(&person)),
                    _ => {}
                }
            }
        }
        appointed.extend(self.state.admins.iter().map(|admin| print(&key, &admin.address)));

        let (mut is_usurped, mut endings) = (false, BTreeSet::new());
        for Deed { by, kind, people, names_all, .. } in
            claim.deeds.into_iter().filter(|one| one.number > parted)
        {
            match (kind, former.contains(&by)) {
                (Promoted, true) => former.extend(people.into_iter().filter(|one| !appointed.contains(one))),
                (Promoted, false) => former.retain(|one| !people.contains(one)),
                (PosterRemoved, true) => {}
                (Removed | Demoted, true) => is_usurped = matches!(disputed.mark(), Some(Mark::Disputed(_))),
                _ if !names_all => return None,
                // A leave is its leaver's wish, whoever wrote it down.
                _ => endings.extend(people.into_iter().map(|person| (kind, person))),
            }
        }
        let is_former = |admin: &Admin| former.contains(&print(&key, &admin.address));
        is_usurped |=
            opened.is_some_and(|group| !group.state.closed && group.state.admins.iter().all(is_former));
        let is_out = endings.iter().any(|(_, person)| *person == print(&key, admin));
        (is_usurped && !is_out && claim.after <= parted).then_some(Ruling { key, parted, endings })
    }

    /// Whether record `number` of this line was right to end that dispute.
    pub(crate) fn upholds(
        &self,
        number: u32,
        Overruled { real, disputed }: &Overruled,
        nonce: [u8; 16],
    ) -> bool {
        let step = self.steps().into_iter().find(|step| step.number == number);
        let opened = self.overruled.iter().find(|(by, _)| *by == number).map(|(_, group)| group);
        step.is_some_and(|step| self.rule_on((disputed, opened), real.id().number, &step.by, nonce).is_some())
    }
}

impl Ruling {
    /// What `group` must change, so that overruling lets nobody back in who was rightly put out.
    pub(crate) fn merge_into(&self, group: &Group) -> Option<Merge> {
        let mut changes = BTreeMap::<_, BTreeSet<_>>::new();
        for (person, membership) in group.roster()? {
            let (print, is_old) = (print(&self.key, &person), membership.joined <= self.parted);
            let kinds = [
                (Removed, true),
                (Left, is_old),
                (Demoted, group.has_admin(&person)),
                (PosterRemoved, group.terms.has_poster(&person)),
            ];
            if let Some((kind, _)) =
                kinds.iter().find(|(kind, can)| *can && self.endings.contains(&(*kind, print)))
            {
                changes.entry(*kind).or_default().insert(person);
            }
        }
        Some(Merge { changes, ..Merge::default() })
    }
}

fn claim_slots(slots: &Slots) -> impl Iterator<Item = Slot> {
    slots.on(SUMS).filter(|slot| (CLAIM_SLOT..CARRIED).contains(&slot.index))
}

fn key(nonce: [u8; 16]) -> Secret {
    Secret(blake3::derive_key("swarmpost 5 group claim", &nonce))
}

fn print(key: &Secret, person: &Address) -> Print {
    let hash = blake3::keyed_hash(&key.derive("swarmpost 5 claim print", &()).0, &codec::encode(person));
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
