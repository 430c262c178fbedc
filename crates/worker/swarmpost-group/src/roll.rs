//! Who may have written a post. A reader keeps this, so posts carry no proof.
//!
//! A record's body names the authors of a small group or of announcements, and its steps name those who have gone.
//! Where those do not say enough, admins keep a **roll**: a fingerprint of each member, in a chain of sealed slots.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, codec};
use swarmpost_envelope::Address;

use crate::draft::Draft;
use crate::tree::{ROLL_FIRST, TOP};
use crate::{EventKind, Group, LISTED_MAX, Secret, Step};

/// Finding a key that passes for any member of a full group takes 2^64 tries.
type Print = [u8; 10];
/// For each author, the record that put them out.
type Ends = BTreeMap<Print, u32>;
const STILL_IN: u32 = u32::MAX;

/// Half of the steps that a record always lists, so those reach back to the roll's last slot and its key.
const WRITTEN_EVERY: u32 = 32;
const PRINTS_IN_SLOT_MAX: usize = 500;
/// What a slot costs beyond its fingerprints, counted in those.
const SLOT_WEIGHT: usize = 6;

/// Who may have written the posts that a group's mailbox holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authors {
    mailbox: MailboxId,
    /// Nothing says who was in the group under earlier keys.
    known_from: u32,
    by_end: BTreeMap<u32, Vec<Print>>,
}

impl Authors {
    /// Whether `person` could post while the key that record `epoch` made was in force, or has been able to since.
    pub fn include(&self, person: &Address, epoch: u32) -> bool {
        let (print, mut later) = (print(&self.mailbox, person), self.by_end.range(epoch..).rev());
        !self.can_judge(epoch)
            || later.any(|(&end, prints)| end > epoch && prints.binary_search(&print).is_ok())
    }

    /// Whether `person` may be a member now.
    pub fn has_now(&self, person: &Address) -> bool {
        self.include(person, STILL_IN - 1)
    }

    /// Whether the record names `person` as a member, now or earlier.
    pub fn names(&self, person: &Address) -> bool {
        let print = print(&self.mailbox, person);
        self.by_end.values().any(|prints| prints.binary_search(&print).is_ok())
    }

    /// Whether the record says who could post under that key. Otherwise anyone passes.
    pub fn can_judge(&self, epoch: u32) -> bool {
        epoch >= self.known_from
    }

    /// These, with only those who can no longer post.
    pub fn former(&self) -> Self {
        let by_end = self.by_end.range(..STILL_IN).map(|(end, prints)| (*end, prints.clone())).collect();
        Self { by_end, ..*self }
    }

    /// Whether `person` was put out by record `number` or an earlier one, and has not come back.
    pub fn has_ended(&self, person: &Address, number: u32) -> bool {
        let print = print(&self.mailbox, person);
        self.by_end.range(..=number.min(STILL_IN - 1)).any(|(_, prints)| prints.binary_search(&print).is_ok())
    }
}

#[derive(Serialize, Deserialize)]
struct RollSlot {
    /// The key of the slot before, if that has another. So a removed member can read no later slot.
    key_before: Option<Secret>,
    known_from: u32,
    by_end: BTreeMap<u32, Vec<Print>>,
}

/// The roll as it was written.
#[derive(Default)]
struct Roll {
    /// The record that wrote its last slot.
    number: u32,
    last_key: Option<Secret>,
    slots: u32,
    weight: usize,
    known_from: u32,
    ends: Ends,
}

impl Group {
    /// Who may have written its posts. A large group that only release 0.2.0 has changed lets anyone pass.
    pub fn authors(&self) -> Authors {
        self.people(self.state.announce)
    }

    /// Its members, in the same form. A large group for announcements may not tell ordinary members.
    pub fn members(&self) -> Option<Authors> {
        (self.needs_roll() || !self.state.listed.is_empty()).then(|| self.people(false))
    }

    /// Its members, or only its `announcers`.
    fn people(&self, announcers: bool) -> Authors {
        let steps = self.steps();
        let roll = if announcers { Roll::default() } else { self.roll(&steps) };
        let (mut ends, mut known_from) = self.bring_up_to_date(&roll, &steps, announcers);
        let named = match announcers {
            true => self.state.admins.iter().chain(&self.terms.posters).map(|one| one.address).collect(),
            false => self.state.listed.clone(),
        };
        if announcers || !self.needs_roll() {
            ends.retain(|_, end| *end != STILL_IN);
            ends.extend(named.iter().map(|person| (print(&self.mailbox, person), STILL_IN)));
        } else if !names_everyone_since(&roll, &steps) {
            known_from = u32::MAX;
        }
        for (number, disputed) in &self.overruled {
            // Its members could post until it was overruled.
            for (end, prints) in disputed.people(announcers).by_end {
                for print in prints {
                    let own = ends.entry(print).or_default();
                    *own = end.min(*number).max(*own);
                }
            }
        }
        Authors { mailbox: self.mailbox, known_from, by_end: by_end(ends) }
    }

    /// Whether readers cannot tell its members until an admin makes another record.
    pub fn lacks_roll(&self) -> bool {
        self.needs_roll() && {
            let steps = self.steps();
            !names_everyone_since(&self.roll(&steps), &steps)
        }
    }

    /// Adds to the roll, if that is due, in the record that takes `step` and has `key` and `members`.
    pub(crate) fn write_roll<'a>(
        &self,
        draft: &mut Draft,
        step: &Step,
        key: &Secret,
        members: impl ExactSizeIterator<Item = &'a Address>,
    ) -> Option<()> {
        if members.len() <= LISTED_MAX && names_everyone(step) {
            return Some(());
        }
        let steps = self.steps();
        let mut roll = self.roll(&steps);
        if names_everyone(step)
            && names_everyone_since(&roll, &steps)
            && step.number - roll.number < WRITTEN_EVERY
        {
            return Some(());
        }
        let (mut ends, known_from) = self.bring_up_to_date(&roll, &steps, false);
        ends.values_mut().for_each(|end| *end = step.number.min(*end));
        let before = self.holders()?.into_iter().flatten();
        ends.extend(before.map(|holder| (print(&self.mailbox, &holder.address), step.number)));
        ends.extend(members.map(|person| (print(&self.mailbox, person), STILL_IN)));

        let mut news = ends.clone();
        news.retain(|print, end| roll.ends.get(print) != Some(end));
        // The posts of those who went before the first step have expired.
        ends.retain(|_, end| steps.first().is_none_or(|first| *end >= first.number));
        // Every reader fetches a roll that starts afresh, so it does only once half of it is dead weight.
        if roll.last_key.is_none() || roll.weight + news.len() > 2 * ends.len() + PRINTS_IN_SLOT_MAX {
            (roll, news) = (Roll::default(), ends);
            let old =
                self.held.slots().on(TOP).filter(|slot| slot.index >= ROLL_FIRST && !slot.data.is_empty());
            old.for_each(|slot| draft.put(TOP, slot.index, Vec::new()));
        }
        let (key, news) = (roll_key(key), Vec::from_iter(news));
        let mut key_before = roll.last_key.filter(|last| *last != key);
        let batches = news.chunks(PRINTS_IN_SLOT_MAX).chain(news.is_empty().then_some(&[][..]));
        for (index, batch) in (ROLL_FIRST + roll.slots..).zip(batches) {
            let slot =
                RollSlot { key_before: key_before.take(), known_from, by_end: by_end(batch.iter().copied()) };
            draft.put(TOP, index, key.seal(&(index, step.number), &slot));
        }
        Some(())
    }

    fn needs_roll(&self) -> bool {
        (!self.state.announce || self.terms.has_roll) && self.state.listed.is_empty() && self.state.count > 0
    }

    /// An empty one, if there is none or `steps` no longer hold its key.
    fn roll(&self, steps: &[Step]) -> Roll {
        let slots =
            self.held.slots().on(TOP).filter(|slot| slot.index >= ROLL_FIRST && !slot.data.is_empty());
        let slots: Vec<_> = slots.collect();
        let read = || {
            let number = slots.last()?.written;
            let mut keys = steps.iter().filter_map(|step| step.old_key.as_ref()).chain([&self.key]);
            let mut key = roll_key(&keys.rfind(|(made_in, _)| *made_in <= number)?.1);
            let mut roll =
                Roll { number, last_key: Some(key.clone()), slots: slots.len() as u32, ..Roll::default() };
            let mut ends = Vec::new();
            for slot in slots.iter().rev() {
                let RollSlot { key_before, known_from, by_end } =
                    key.open(&(slot.index, slot.written), &slot.data)?;
                (key, roll.known_from) = (key_before.unwrap_or(key), roll.known_from.max(known_from));
                roll.weight += SLOT_WEIGHT + by_end.values().map(Vec::len).sum::<usize>();
                for (end, prints) in by_end {
                    ends.extend(prints.into_iter().rev().map(|print| (print, end)));
                }
            }
            // The newest word of each stands. They are mostly in reverse order, which sorts in one pass.
            ends.sort_by_key(|(print, _)| *print);
            ends.dedup_by_key(|(print, _)| *print);
            roll.ends = Ends::from_iter(ends);
            Some(roll)
        };
        read().unwrap_or_default()
    }

    /// The roll with what later steps say, and the first key under which nobody went unnamed.
    fn bring_up_to_date(&self, roll: &Roll, steps: &[Step], announcers: bool) -> (Ends, u32) {
        let (mut ends, mut known_from) = (roll.ends.clone(), roll.known_from);
        for step in steps.iter().filter(|step| step.number > roll.number) {
            // No event names a founder, or the admin who closes a group.
            ends.insert(print(&self.mailbox, &step.by), if announcers { step.number } else { STILL_IN });
            for event in &step.events {
                let end = match event.kind {
                    EventKind::Joined if !announcers => STILL_IN,
                    EventKind::Left | EventKind::Removed => step.number,
                    EventKind::Demoted | EventKind::PosterRemoved if announcers => step.number,
                    _ => continue,
                };
                ends.extend(event.people.iter().map(|person| (print(&self.mailbox, person), end)));
                if event.others > 0 && end != STILL_IN {
                    known_from = end;
                }
            }
        }
        (ends, known_from)
    }
}

fn names_everyone(step: &Step) -> bool {
    step.events.iter().all(|event| event.others == 0)
}

fn names_everyone_since(roll: &Roll, steps: &[Step]) -> bool {
    steps.first().is_some_and(|first| first.number <= roll.number.saturating_add(1))
        && steps.iter().filter(|step| step.number > roll.number).all(names_everyone)
}

/// `ends` is in order, so each list is.
fn by_end(ends: impl IntoIterator<Item = (Print, u32)>) -> BTreeMap<u32, Vec<Print>> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    ends.into_iter().for_each(|(print, end)| lists.entry(end).or_default().push(print));
    lists
}

fn print(mailbox: &MailboxId, person: &Address) -> Print {
    let hash = blake3::derive_key("swarmpost 3 group author", &codec::encode(&(mailbox, person)));
    *hash.first_chunk().expect("a hash has 32 bytes")
}

fn roll_key(group_key: &Secret) -> Secret {
    group_key.derive("swarmpost 3 group roll", &())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_envelope::DeviceKeys;
    use swarmpost_wire::record::Slot;

    use super::*;
    use crate::{Intent, Wish};

    #[test]
    fn a_large_group_without_a_roll_says_that_it_cannot_judge_authors() {
        let [me, outsider] = [0, 255].map(|seed| DeviceKeys::from_seed([seed; 32]));
        let people = (1..=250).map(|seed| DeviceKeys::from_seed([seed; 32]).address());
        let add = Intent { id: [0; 8], made_at: 0, wish: Wish::Add(people.collect()) };
        let founding = Group::founding(&me, [0; 16], "team", false);
        let changed = founding.change(&me, &[add], 0, &mut Random::seed_from_u64(1)).unwrap();
        let mut group = Group::open(founding.mailbox, changed.next.unwrap().0, &me, 0).unwrap();
        assert!(!group.authors().include(&outsider.address(), 1), "the roll is not used");
        assert!(group.authors().can_judge(1));

        // Release 0.2.0 wrote none.
        let roll = group.held.slots().on(TOP).filter(|slot| slot.index >= ROLL_FIRST);
        let emptied = roll.map(|slot| Slot { data: Default::default(), ..slot });
        group.held = group.held.clone().followed_by(group.held.record().unwrap().clone(), emptied);
        assert!(!group.authors().can_judge(1) && group.lacks_roll());
    }
}
