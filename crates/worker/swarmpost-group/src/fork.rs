//! What is owed when a swarm lost some records, and an admin who knew none of them made others in their place.
//!
//! If the lost records had changed the admin key, a former admin may have made those others, and nothing shows who did.
//! So members follow them only over a **bridge**: the lost key's word for a new one.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use swarmpost_base::{MailboxId, PublicKey, SigningKey, codec};
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{HISTORY, RecordId, SUCCESSIONS, Succession};

use crate::charter::admin_key;
use crate::draft::Draft;
use crate::tree::{BRIDGE, TOP};
use crate::{Admin, EventKind, Group, Intent, Seat, Step, Wish};

/// So many fit one slot.
const BRIDGE_LINKS_MAX: usize = 80;
/// The type of the extra which says that a record's admin key was chosen by an admin as they stepped down. No other may
/// have seen it, and so none could bridge a fork from it.
pub(crate) const STOPGAP: u8 = 4;
const REDO: &str = "swarmpost 2 group redo";

/// The changes that a group has lost.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Undone {
    /// The number of the last record that was not lost.
    pub after: u32,
    /// People whom an admin had removed, and who can read again.
    pub readmitted: Vec<Address>,
    /// What makes the changes again. Only someone who was an admin, and is one, knows all of it.
    pub intents: Vec<Intent>,
    /// What brings back those whom a former admin put out. It is made knowing of that, so nobody need be asked.
    pub amends: Vec<Intent>,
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
        let after = self.last_shared_with(new);
        let mut readmitted = Vec::new();
        self.follow_removals(after, &mut readmitted, true);
        new.follow_removals(after, &mut readmitted, false);
        let intent = |purpose, wish| {
            // Every admin names it alike, so that only one carries it out.
            let hash = blake3::derive_key(purpose, &codec::encode(&(after, &wish)));
            Intent {
                id: *hash.first_chunk().expect("a hash has 32 bytes"),
                made_at: new.held.id().number,
                wish,
            }
        };
        let [mut intents, endings, returns, amends] = [
            (REDO, self.wishes_lost(new, after)),
            ("swarmpost 4 group ending", self.endings_lost(new, after)),
            ("swarmpost 4 group return", self.returns_lost(new, after)),
            (REDO, self.amends(new)),
        ]
        .map(|(purpose, wishes)| {
            Vec::from_iter(wishes.into_iter().flatten().map(|one| intent(purpose, one)))
        });
        intents.extend(endings.into_iter().chain(returns).filter(|one| !one.wish.people().is_empty()));
        Some(Undone { after, readmitted, intents, amends })
    }

    /// Takes out of `readmitted` whoever is known to be gone, or was removed or added on purpose after record `after`.
    pub fn settle(&self, after: u32, readmitted: &mut Vec<Address>) {
        self.follow_removals(after, readmitted, false);
    }

    /// The record after `fork` that gives nobody more than this state, or a step that one of its admins signed, does. It is under a new admin key with a bridge to it.
    /// Whatever else was lost is made again by [`Group::undone_by`].
    pub fn overrule(
        &self,
        fork: &Self,
        me: Address,
        oldest: u32,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        let members = BTreeSet::from_iter(self.roster()?.into_iter().map(|(person, _)| person));
        let after = self.last_shared_with(fork);
        let was_out = self.named_after(after, &[EventKind::Removed, EventKind::Left, EventKind::Demoted]);
        let mut sound = fork.signed_steps();
        sound.retain(|step| step.number > after && self.has_admin(&step.by));
        let is_given = |kind, person: &Address, number: u32| {
            let mut events = sound.iter().filter(|step| step.number == number).flat_map(|step| &step.events);
            !was_out.contains(person)
                && events.any(|event| event.kind == kind && event.people.contains(person))
        };
        let (mut outsiders, mut admins) = (fork.roster()?, fork.state.admins.clone());
        outsiders
            .retain(|(one, seat)| !members.contains(one) && !is_given(EventKind::Joined, one, seat.joined));
        admins.retain(|one| {
            !self.has_admin(&one.address) && !is_given(EventKind::Promoted, &one.address, one.since)
        });
        let mut wishes = vec![
            Wish::Remove(outsiders.into_iter().map(|(person, _)| person).collect()),
            Wish::Demote(admins.into_iter().map(|admin| admin.address).collect()),
        ];
        if self.usurped_steps(fork).any(|step| step.number == fork.state.named_in) {
            wishes.push(Wish::Rename(self.state.name.clone()));
        }
        fork.change_over(self, me, &wishes, oldest, random)
    }

    /// Leads from each admin key that `fork` has lost to `key`, and keeps the bridges that either has.
    pub(crate) fn write_bridge(&self, draft: &mut Draft, fork: &Held, key: PublicKey) -> Option<()> {
        let kept = successions(fork);
        let mut links = bridge(&self.held);
        links.extend(successions(&self.held).into_iter().filter(|link| !kept.contains(link)));
        links.extend(Vec::from_iter(bridge(fork).into_iter().filter(|link| !links.contains(link))));
        links.push(Succession::new(&self.mailbox, &admin_key(self.admin_secret.as_ref()?), key));
        draft.put(TOP, BRIDGE, codec::encode(&links[links.len().saturating_sub(BRIDGE_LINKS_MAX)..]));
        Some(())
    }

    fn last_shared_with(&self, new: &Self) -> u32 {
        let shared = listed(&self.held).filter(|&old| new.held.descends_from(old)).last();
        let first = listed(&self.held).next().map_or(0, |old| old.number);
        shared.map_or(first.saturating_sub(1).min(new.held.id().number), |shared| shared.number)
    }

    /// The steps of `fork` that are by someone whom the lost records had demoted or removed.
    fn usurped_steps(&self, fork: &Self) -> impl Iterator<Item = Step> {
        let after = self.last_shared_with(fork);
        let mut former = self.named_after(after, &[EventKind::Demoted, EventKind::Removed, EventKind::Left]);
        former.retain(|one| !self.has_admin(one));
        fork.steps().into_iter().filter(move |step| step.number > after && former.contains(&step.by))
    }

    fn amends(&self, new: &Self) -> Option<Vec<Wish>> {
        let [had, has]: [BTreeMap<_, _>; 2] = [self.roster()?, new.roster()?].map(BTreeMap::from_iter);
        let usurped = self.usurped_steps(new).flat_map(|step| step.events);
        let ousted = usurped.filter(|event| matches!(event.kind, EventKind::Removed | EventKind::Demoted));
        let wronged =
            BTreeSet::from_iter(ousted.flat_map(|event| event.people).filter(|one| had.contains_key(one)));
        let added = wronged.iter().copied().filter(|person| !has.contains_key(person));
        let promoted = wronged.iter().copied().filter(|person| self.has_admin(person));
        (!wronged.is_empty()).then(|| vec![Wish::Add(added.collect()), Wish::Promote(promoted.collect())])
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
        let [had, has] = self.seats_here_and_in(new, after)?;
        let added = had.iter().filter(|(person, joined)| **joined > after && !has.contains_key(person));
        let removed = has.iter().filter(|(person, joined)| **joined <= after && !had.contains_key(person));
        let only_in = |one: &Self, other: &Self, when: &dyn Fn(&Admin) -> bool| {
            let admins =
                one.state.admins.iter().filter(|admin| when(admin) && !other.has_admin(&admin.address));
            admins.map(|admin| admin.address).collect()
        };
        let mut wishes = vec![
            Wish::Add(added.map(|(person, _)| *person).collect()),
            Wish::Promote(only_in(self, new, &|admin| admin.since > after)),
            Wish::Remove(removed.map(|(person, _)| *person).collect()),
            Wish::Demote(only_in(new, self, &|admin| admin.since <= after)),
        ];
        if self.state.named_in > after && new.state.named_in <= after {
            wishes.insert(0, Wish::Rename(self.state.name.clone()));
        }
        Some(wishes)
    }

    /// Ends the seats and terms that the lost records ended, and that `new` has given since, or never had.
    ///
    /// Those that it never had are given and ended in one record. That changes the keys which their holders know, and
    /// overtakes an admin who saw only the giving. For the others the wish is itself overtaken, and its author asked.
    fn endings_lost(&self, new: &Self, after: u32) -> Option<Vec<Wish>> {
        let [had, has] = self.seats_here_and_in(new, after)?;
        let only_lost = |kinds| &self.named_after(after, kinds) - &new.named_after(after, kinds);
        let mut out = only_lost(&[EventKind::Removed, EventKind::Left]);
        out.retain(|one| !had.contains_key(one) && has.get(one).is_none_or(|joined| *joined > after));
        let mut demoted = only_lost(&[EventKind::Demoted]);
        demoted.retain(|one| had.contains_key(one) && !self.has_admin(one) && !new.has_admin(one));
        Some(vec![
            Wish::Add(out.iter().copied().filter(|one| !has.contains_key(one)).collect()),
            Wish::Remove(Vec::from_iter(out)),
            Wish::Promote(Vec::from_iter(demoted.clone())),
            Wish::Demote(Vec::from_iter(demoted)),
        ])
    }

    /// Gives a new seat to those who were added again, so that no removal or leave from before that counts. And asks about
    /// what an overrule took back from an admin in good standing, if no signature showed that it was theirs.
    fn returns_lost(&self, new: &Self, after: u32) -> Option<Vec<Wish>> {
        let [had, has] = self.seats_here_and_in(new, after)?;
        let is_back =
            |one: &&Address| had[one] > after && has.get(one).is_some_and(|joined| *joined <= after);
        let steps = Vec::from_iter(new.steps().into_iter().filter(|step| step.number > after));
        let named = |kind, is_meant: &dyn Fn(&&Step) -> bool| {
            let events = steps.iter().filter(is_meant).flat_map(|step| &step.events);
            BTreeSet::from_iter(
                events.filter(|event| event.kind == kind).flat_map(|event| event.people.clone()),
            )
        };
        // Only an overrule puts anybody out without an intent.
        let overruled = |given, taken| {
            &named(given, &|step| self.has_admin(&step.by)) & &named(taken, &|step| step.intents.is_empty())
        };
        let was_out = self.named_after(after, &[EventKind::Removed, EventKind::Left, EventKind::Demoted]);
        let [added, promoted] =
            [(EventKind::Joined, EventKind::Removed), (EventKind::Promoted, EventKind::Demoted)]
                .map(|(given, taken)| Vec::from_iter(&overruled(given, taken) - &was_out));
        Some(vec![
            Wish::Add(had.keys().filter(is_back).copied().collect()),
            Wish::Add(added.into_iter().filter(|one| !has.contains_key(one)).collect()),
            Wish::Promote(promoted),
        ])
    }

    /// The record that seated each member, here and in `new`. An admin who has stepped down here goes by the steps.
    fn seats_here_and_in(&self, new: &Self, after: u32) -> Option<[BTreeMap<Address, u32>; 2]> {
        let joined = |roster: Vec<(Address, Seat)>| roster.into_iter().map(|(one, seat)| (one, seat.joined));
        let roster = new.roster()?;
        let me = roster.iter().find(|(_, seat)| *seat == new.seat)?.0;
        let has = BTreeMap::from_iter(joined(roster));
        if let Some(roster) = self.roster() {
            return Some([joined(roster).collect(), has]);
        }
        new.state.admins.iter().find(|admin| admin.address == me && admin.since <= after)?;
        let mut had = has.clone();
        had.retain(|_, joined| *joined <= after);
        for step in self.steps().into_iter().filter(|step| step.number > after) {
            for event in step.events {
                match event.kind {
                    EventKind::Joined => had.extend(event.people.into_iter().map(|one| (one, step.number))),
                    EventKind::Removed | EventKind::Left => {
                        event.people.iter().for_each(|one| _ = had.remove(one))
                    }
                    _ => {}
                }
            }
        }
        Some([had, has])
    }

    /// Whom the steps after record `after` name in events of these kinds.
    fn named_after(&self, after: u32, kinds: &[EventKind]) -> BTreeSet<Address> {
        let events = self.steps().into_iter().filter(|step| step.number > after).flat_map(|step| step.events);
        events.filter(|event| kinds.contains(&event.kind)).flat_map(|event| event.people).collect()
    }
}

/// The ancestors that a record lists, oldest first.
fn listed(held: &Held) -> impl Iterator<Item = RecordId> {
    held.slots()
        .on(HISTORY)
        .filter_map(|slot| Some(RecordId { number: slot.index, tag: *slot.data.first_chunk()? }))
        .chain(held.leave_notes().into_iter().map(|(parent, _)| parent))
}

/// Whether the admin key of `old` has handed on to that of `new`, so that nobody whom it shut out can have signed `new`.
pub(crate) fn may_follow(mailbox: &MailboxId, old: &Held, new: &Held) -> bool {
    let chain = BTreeSet::from_iter(successions(new).into_iter().map(|link| link.key).chain([mailbox.0]));
    let stopgaps = usize::from(old.record().is_some_and(|record| record.has_extra(STOPGAP)));
    let mut trusted = vec![successions(old).iter().rev().nth(stopgaps).map_or(mailbox.0, |link| link.key)];
    for link in bridge(new) {
        if !chain.contains(&trusted[0]) && trusted.iter().any(|key| link.is_signed_by(mailbox, key)) {
            trusted.push(link.key);
        }
    }
    trusted.iter().any(|key| chain.contains(key))
}

fn successions(held: &Held) -> Vec<Succession> {
    held.slots().on(SUCCESSIONS).filter_map(|slot| codec::decode(&slot.data).ok()).collect()
}

fn bridge(held: &Held) -> Vec<Succession> {
    held.slots().get(TOP, BRIDGE).and_then(|data| codec::decode(data).ok()).unwrap_or_default()
}
