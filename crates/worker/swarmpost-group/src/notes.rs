//! What members add to a record while no admin is connected: a **leave note**, and then a **key note**.
//!
//! A leaver only says that they have left, since they would know any key that they drew. The next member to post draws
//! the key, and seals it to everybody who stays. Where that cannot be done, posts wait for an admin.
//!
//! Whoever has the read key can write anything there. So a note counts only if the right member has signed it, and its
//! key only if every admin can get it too. The next admin's record makes each note an ordinary step.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Signature, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{RecordId, SignedRecord, TAKES_LEAVE_NOTES};

use crate::{Event, EventKind, Group, Secret, Shut, Step};

/// Enough for a leave note or a sign-out note.
const ROOM_BYTES: usize = 160;
/// A key that is sealed to one member, with its length.
const SEALED_KEY_BYTES: usize = 81;

/// A leave note or a key note. It is sealed with the key of posts from before it.
#[derive(Serialize, Deserialize)]
struct Note {
    author: Address,
    /// The new key, sealed to each member who stays, in the order of their list. Leave notes had one from 0.4.0 to 0.6.0.
    keys: Vec<Vec<u8>>,
    signature: Signature,
}

/// What a kind of [`Note`] is sealed and signed for.
#[derive(Clone, Copy)]
struct Kind {
    place: &'static str,
    purpose: &'static str,
}

const LEAVE: Kind = Kind { place: "rider", purpose: "swarmpost 4 group leave" };
const KEY: Kind = Kind { place: "key note", purpose: "swarmpost 7 group key" };
/// The place of 0.6.0's book notes.
const BOOK: &str = "swarmpost 6 group book";

/// What one note has done.
#[derive(Clone, Debug)]
pub(crate) struct Noted {
    pub parent: RecordId,
    pub step: Step,
    /// The key of posts after it.
    pub key: Secret,
    /// See [`Group::sign_outs`].
    pub sign_out: Option<(Address, PublicKey)>,
}

impl Group {
    /// The record by which `me` leaves, unless they are an admin, or this one takes no more notes.
    pub fn left_by(&self, me: &DeviceKeys) -> Option<Held> {
        self.staying(&me.address()).and_then(|_| self.with_signed(LEAVE, me, Vec::new()))
    }

    /// The record by which `me` gives everybody a key that no leaver has, if one is needed and they can.
    pub fn with_new_key(&self, me: &DeviceKeys, random: &mut impl CryptoRng) -> Option<Held> {
        let (parent, key) = self.can_draw_key().then(|| (self.held.id(), Secret::generate(random)))?;
        let keys =
            self.state.listed.iter().map(|one| self.seal_key(parent, &key, one)).collect::<Option<_>>()?;
        self.with_signed(KEY, me, keys)
    }

    /// Whether [`Group::with_new_key`] would do that. The next leaver must still be able to say so.
    pub(crate) fn can_draw_key(&self) -> bool {
        let listed = &self.state.listed;
        !listed.is_empty()
            && !self.is_admin()
            && self.post_key().is_some()
            && self.is_exposed()
            && self.has_room_for(&[ROOM_BYTES + listed.len() * SEALED_KEY_BYTES, ROOM_BYTES])
    }

    /// Whether somebody who has left has the key of posts, or drew it.
    pub fn is_exposed(&self) -> bool {
        !self.leavers_with_key().is_empty()
    }

    /// Each with the record by which they left.
    pub(crate) fn leavers_with_key(&self) -> Vec<(Address, u32)> {
        let is_drawn = |step: &Step| step.old_key.is_some() && step.events.is_empty();
        let since = self.notes.iter().rev().map(|note| &note.step).take_while(|step| !is_drawn(step));
        let mut steps = Vec::from_iter(since.cloned());
        if self.state.needs_renewal && steps.len() == self.notes.len() {
            // An admin leaves by a record of their own.
            steps.extend(self.steps().into_iter().nth_back(self.notes.len()));
        }
        let is_own_leave = |step: &&Step| {
            step.events.iter().any(|event| event.kind == EventKind::Left && event.people.contains(&step.by))
        };
        steps.iter().filter(is_own_leave).map(|step| (step.by, step.number)).collect()
    }

    /// Whether somebody may have left, or signed a device out, and found no room to say so.
    pub(crate) fn is_full_of_notes(&self) -> bool {
        !self.notes.is_empty() && !self.has_room_for(&[ROOM_BYTES])
    }

    /// Whether an admin should make a record though nobody has asked for a change.
    pub(crate) fn needs_record(&self) -> bool {
        let has_notes = self.has_leavers()
            || self.sign_outs().next().is_some()
            || self.is_full_of_notes()
            || self.unheeded_note().is_some();
        self.state.needs_renewal || self.lacks_roll() || has_notes || self.predates_notes()
    }

    pub(crate) fn predates_notes(&self) -> bool {
        predates_notes(&self.held)
    }

    /// Whether somebody has left whose leaf an admin has yet to empty.
    pub fn has_leavers(&self) -> bool {
        self.leavers().next().is_some()
    }

    pub(crate) fn leavers(&self) -> impl Iterator<Item = &Address> {
        self.notes.iter().flat_map(|note| &note.step.events).flat_map(|event| &event.people)
    }

    /// Moves on from record `parent` by the note after it.
    pub(crate) fn take_note(&mut self, me: &DeviceKeys, parent: RecordId, note: &[u8]) -> Result<(), Shut> {
        // Nothing changes a closed group.
        let Some(by) = self.state.admins.first().map(|admin| admin.address) else { return Ok(()) };
        let mut step =
            Step { number: parent.number + 1, by, events: Vec::new(), intents: Vec::new(), old_key: None };
        if let Some(Note { author, keys, .. }) = self.open_signed(LEAVE, parent, note)
            && let Some(staying) = self.staying(&author).filter(|all| [0, all.len()].contains(&keys.len()))
        {
            if author == me.address() {
                return Err(Shut::NotMember);
            }
            step.events.push(Event { kind: EventKind::Left, people: vec![author], others: 0 });
            (step.by, self.state.count, self.state.listed) =
                (author, self.state.count.saturating_sub(1), staying);
            step.old_key = self.take_key(me, parent, &keys)?;
        } else if let Some(Note { author, keys, .. }) = self.open_signed(KEY, parent, note)
            && self.state.listed.contains(&author)
            && (!self.state.announce || self.terms.has_poster(&author))
            && keys.len() == self.state.listed.len()
            && self.is_exposed()
        {
            (step.by, step.old_key) = (author, self.take_key(me, parent, &keys)?);
        }
        self.terms.posters.retain(|poster| step.events.is_empty() || poster.address != step.by);
        self.terms.books.extend(self.key.1.open::<MailboxId>(&(BOOK, parent), note));
        let sign_out = self.open_sign_out(parent, note);
        self.notes.push(Noted { parent, step, key: self.key.1.clone(), sign_out });
        Ok(())
    }

    /// Takes the key that a note has for each listed member, and returns the one that it replaces.
    fn take_key(
        &mut self,
        me: &DeviceKeys,
        parent: RecordId,
        keys: &[Vec<u8>],
    ) -> Result<Option<(u32, Secret)>, Shut> {
        let listed = &self.state.listed;
        let sealed = listed.iter().position(|one| *one == me.address()).and_then(|place| keys.get(place));
        let opened = sealed.and_then(|key| me.opening_key().open(&self.key_info(parent), key).ok());
        let own = opened.and_then(|key| key.try_into().ok()).map(Secret);
        let has_reached_admins = |key: &Secret| {
            let mut admins = listed.iter().zip(keys).filter(|(one, _)| self.has_admin(one));
            admins.all(|(admin, sealed)| self.seal_key(parent, key, admin).as_ref() == Some(sealed))
        };
        match own.filter(has_reached_admins) {
            Some(key) => Ok(Some(std::mem::replace(&mut self.key, (parent.number + 1, key)))),
            // Then nobody has taken a key from it.
            None if keys.is_empty() || self.admin_secret.is_some() => Ok(None),
            None => Err(Shut::Unreadable),
        }
    }

    fn with_signed(&self, kind: Kind, me: &DeviceKeys, keys: Vec<Vec<u8>>) -> Option<Held> {
        let parent = self.held.id();
        let signature = me.signing_key().sign(kind.purpose, &codec::encode(&(self.mailbox, parent, &keys)));
        self.with_note(
            self.key.1.seal(&(kind.place, parent), &Note { author: me.address(), keys, signature }),
        )
    }

    fn open_signed(&self, kind: Kind, parent: RecordId, sealed: &[u8]) -> Option<Note> {
        let note: Note = self.key.1.open(&(kind.place, parent), sealed)?;
        let signed = codec::encode(&(self.mailbox, parent, &note.keys));
        note.author.0.verify(kind.purpose, &signed, &note.signature).is_ok().then_some(note)
    }

    pub(crate) fn with_note(&self, note: Vec<u8>) -> Option<Held> {
        Some(self.held.clone().followed_by(self.held.record()?.with_leave_note(note.into())?, []))
    }

    /// Whether the record would take more notes of these sizes.
    fn has_room_for(&self, sizes: &[usize]) -> bool {
        let add = |record| {
            sizes.iter().try_fold(record, |it: SignedRecord, &size| it.with_leave_note(vec![0; size].into()))
        };
        self.held.record().cloned().and_then(add).is_some()
    }

    /// Those of the listed members who stay, if `leaver` may leave by a note. A large group lists none.
    fn staying(&self, leaver: &Address) -> Option<Vec<Address>> {
        (self.may_have_member(leaver) && !self.has_admin(leaver))
            .then(|| self.state.listed.iter().copied().filter(|one| one != leaver).collect())
    }

    pub(crate) fn may_have_member(&self, person: &Address) -> bool {
        match self.state.listed.is_empty() {
            // With no roll anybody passes. Only a member can add a false note, and their own would hold posts as long.
            true => {
                self.leavers().all(|one| one != person)
                    && self.members().is_none_or(|all| all.has_now(person))
            }
            false => self.state.listed.contains(person),
        }
    }

    /// Whoever has `key` can do the same, and so check what another member was given.
    fn seal_key(&self, parent: RecordId, key: &Secret, member: &Address) -> Option<Vec<u8>> {
        let seed = key.derive("swarmpost 4 group rider seed", &());
        member.sealing_key()?.seal_repeatably(&seed.0, &self.key_info(parent), &key.0).ok()
    }

    fn key_info(&self, parent: RecordId) -> Vec<u8> {
        codec::encode(&(LEAVE.purpose, self.mailbox, parent))
    }
}

/// Whether it is a record on which releases up to 0.6.0 could add no note, so that they posted one instead.
pub(crate) fn predates_notes(held: &Held) -> bool {
    held.record().is_some_and(|record| !record.has_extra(TAKES_LEAVE_NOTES))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_wire::held::RecordError;
    use swarmpost_wire::record::{LEAVE_NOTES_MAX, Shelves};

    use super::*;
    use crate::{Intent, Wish};

    fn person(leaf: u16) -> DeviceKeys {
        DeviceKeys::from_seed([leaf as u8; 32])
    }

    fn random() -> Random {
        Random::seed_from_u64(1)
    }

    /// As its only admin has it. Each person's number is their leaf.
    fn team(members: u16) -> Group {
        let wish = Wish::Add((1..members).map(|leaf| person(leaf).address()).collect());
        let founding = Group::founding(&person(0), [0; 16], "team", false);
        let add = Intent { id: [0; 8], made_at: 0, wish };
        let changed = founding.change(&person(0), &[add], 0, &mut random()).unwrap();
        Group::open(founding.mailbox, changed.next.unwrap().0, &person(0), 0).unwrap()
    }

    fn seen_by(group: &Group, leaf: u16) -> Result<Group, Shut> {
        Group::open(group.mailbox, group.held.clone(), &person(leaf), leaf)
    }

    /// What the admin finds once the swarm has taken `next`.
    fn after(group: &Group, next: Held) -> Group {
        let (mut held, signer) = (group.held.clone(), Some(next.reader(&group.mailbox)));
        for put in next.upload(held.id().number, Shelves::default()) {
            assert!(put.is_valid());
            held = held.check(&group.mailbox, &put, signer).unwrap();
        }
        seen_by(&Group { held, ..group.clone() }, 0).unwrap()
    }

    fn leave(group: &Group, leaf: u16) -> Option<Group> {
        Some(after(group, seen_by(group, leaf).unwrap().left_by(&person(leaf))?))
    }

    fn draw(group: &Group, leaf: u16) -> Option<Group> {
        let mut random = Random::seed_from_u64(u64::from(group.held.id().number) + 100);
        Some(after(group, seen_by(group, leaf).unwrap().with_new_key(&person(leaf), &mut random)?))
    }

    /// A note by the holder of `leaf`, with a `key` of their choosing for each of the others.
    fn forge(group: &Group, kind: Kind, leaf: u16, key: &Secret) -> Group {
        let others = group.state.listed.iter().filter(|one| **one != person(leaf).address());
        let keys = others.map(|one| group.seal_key(group.held.id(), key, one).unwrap()).collect();
        after(group, group.with_signed(kind, &person(leaf), keys).unwrap())
    }

    fn renewed(group: &Group) -> Option<Group> {
        let changed = group.change(&person(0), &[], 0, &mut Random::seed_from_u64(2)).unwrap();
        Some(after(group, changed.next?.0))
    }

    #[test]
    fn each_leave_calls_for_a_key_and_the_next_record_keeps_every_key_and_step() {
        let start = team(4);
        let go = |group: &Group, leaf| draw(&leave(group, leaf).unwrap(), 3).unwrap();
        let left = go(&go(&start, 1), 2);
        assert_eq!([1, 2].map(|leaf| seen_by(&left, leaf).err()), [Some(Shut::NotMember); 2]);
        assert_eq!((left.seal_keys().len(), left.state.count, left.roster().unwrap().len()), (3, 2, 2));
        assert_eq!(seen_by(&left, 3).unwrap().seal_keys(), left.seal_keys());
        assert!(!left.is_exposed() && draw(&left, 3).is_none());
        let poster = left.post_key().map(|key| key.public());
        assert_eq!(left.held.check_post_since(start.held.id(), poster), Err(RecordError::Stale));
        assert_eq!(left.held.check_post_since(left.held.id(), poster), Ok(()));

        let last = seen_by(&renewed(&left).unwrap(), 3).unwrap();
        assert_eq!((&last.seal_keys()[..3], &last.steps()[..5]), (&left.seal_keys()[..], &left.steps()[..]));
        assert!(
            last.read_key().public() != left.read_key().public() && last.held.descends_from(start.held.id())
        );
        assert_eq!([1, 2].map(|leaf| seen_by(&last, leaf).err()), [Some(Shut::NotMember); 2]);
    }

    #[test]
    fn a_note_that_is_no_leave_changes_nothing_and_only_a_member_can_add_one() {
        let mut group = team(3);
        let (keys, state) = (group.seal_keys(), group.state.clone());
        while let Some(record) = group.held.record().unwrap().with_leave_note("junk".into()) {
            assert!(renewed(&group).is_none());
            let next = group.held.clone().followed_by(record, []);
            let put = next.upload(group.held.id().number, Shelves::default()).remove(0);
            assert_eq!(group.held.check(&group.mailbox, &put, None), Err(RecordError::Forged));
            group = after(&group, next);
        }
        let member = seen_by(&group, 1).unwrap();
        // Nobody could now say that they have left, so posts wait for the admin's record.
        assert!(member.is_full_of_notes() && !renewed(&group).unwrap().is_full_of_notes());
        assert_eq!((member.notes.len(), member.seal_keys(), member.state), (LEAVE_NOTES_MAX, keys, state));
    }

    #[test]
    fn nobody_posts_under_a_key_that_the_admin_was_not_given() {
        let group = leave(&team(5), 4).unwrap();
        let (parent, [key, other]) = (group.held.id(), [7, 8].map(|byte| Secret([byte; 32])));
        let give = |key, leaf| group.seal_key(parent, key, &person(leaf).address()).unwrap();
        let leaf_of = |one: &Address| (0..4).find(|&leaf| person(leaf).address() == *one).unwrap();
        for for_admin in [Vec::new(), give(&other, 0)] {
            let keys = group.state.listed.iter().map(|one| match leaf_of(one) {
                0 => for_admin.clone(),
                leaf => give(&key, leaf),
            });
            let drawn = after(&group, group.with_signed(KEY, &person(1), keys.collect()).unwrap());
            let known = renewed(&drawn).unwrap().seal_keys();
            assert!(
                seen_by(&drawn, 2)
                    .ok()
                    .is_none_or(|member| known.contains(member.seal_keys().last().unwrap()))
            );
        }
    }

    #[test]
    fn when_no_member_can_draw_a_key_the_next_record_changes_it() {
        for (members, with_keys) in [(201, 0), (200, 3), (20, 15)] {
            let go = |group, leaf| draw(&leave(&group, leaf)?, 19);
            let before = (1..=with_keys).try_fold(team(members), go).unwrap();
            let (leaver, stayer) = (with_keys + 1, with_keys + 2);
            let left = leave(&before, leaver).unwrap();
            let member = seen_by(&left, stayer).unwrap();
            assert!(!before.is_exposed() && member.is_exposed() && draw(&left, stayer).is_none());
            assert_eq!(member.state.count, u32::from(members - leaver));
            assert!(member.authors().has_now(&person(stayer).address()));
            let last = renewed(&left).unwrap();
            assert!(!last.is_exposed() && last.seal_keys().last() != left.seal_keys().last());
            assert_eq!(seen_by(&last, leaver).err(), Some(Shut::NotMember));
        }
    }

    #[test]
    fn a_key_note_leaves_room_for_a_sign_out() {
        let (start, moved) = (leave(&team(4), 1).unwrap(), person(2).moved_to(&[[9; 32]]));
        let keys = [(moved.address(), (Default::default(), moved.latest().address().0))].into();
        let mut outcomes = std::collections::BTreeSet::new();
        for taken in (48 * 1024 - 900..48 * 1024 - 400).step_by(10) {
            let drawn = draw(&after(&start, start.with_note(vec![0; taken]).unwrap()), 3);
            if let Some(drawn) = &drawn {
                let member = Group::open(drawn.mailbox, drawn.held.clone(), &moved, 2).unwrap();
                assert!(
                    !member.is_full_of_notes() && member.with_sign_out(&moved, &keys).is_some(),
                    "{taken}"
                );
            }
            outcomes.insert(drawn.is_some());
        }
        assert_eq!(outcomes.len(), 2);
    }

    #[test]
    fn no_key_that_a_leaver_has_chosen_is_used() {
        let (start, chosen) = (team(4), Secret([7; 32]));
        // The leave note of 0.6.0, whose key opens the posts of that time; and a key note after leaving.
        let notes = [forge(&start, LEAVE, 1, &chosen), forge(&leave(&start, 1).unwrap(), KEY, 1, &chosen)];
        assert_eq!(notes.each_ref().map(|group| group.key.1 == chosen), [true, false]);
        for group in notes {
            assert!(seen_by(&group, 2).unwrap().is_exposed());
            let member = seen_by(&draw(&group, 3).unwrap(), 2).unwrap();
            assert!(!member.is_exposed() && member.key.1 != chosen && member.key.1 != start.key.1);
        }
    }

    #[test]
    fn an_outsiders_leave_holds_up_no_large_group() {
        let group = team(201);
        let left = after(&group, group.with_signed(LEAVE, &person(250), Vec::new()).unwrap());
        assert!(!seen_by(&left, 1).unwrap().is_exposed());
    }
}
