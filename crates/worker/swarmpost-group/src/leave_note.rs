//! How a member leaves while no admin is connected: by a **leave note** on the record, with a new key for everybody else.
//!
//! Any member can write anything there. So a leave note counts only as a leave that its leaver has signed, and its key only
//! if every admin can get it too. The next admin's record makes each leave note an ordinary step.
//!
//! A leaver who cannot reach everybody, or has no room to, writes a **bare** note, with no key. Posts then wait for an admin.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Signature, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{RecordId, TAKES_LEAVE_NOTES};

use crate::{Event, EventKind, Group, Secret, Shut, Step};

const PURPOSE: &str = "swarmpost 4 group leave";

/// It is sealed with the key of posts from before it.
#[derive(Serialize, Deserialize)]
struct Leave {
    leaver: Address,
    /// The new key, sealed to each member who stays, in the order of their list. A bare note has none.
    keys: Vec<Vec<u8>>,
    signature: Signature,
}

/// What one leave note has done.
#[derive(Clone, Debug)]
pub(crate) struct Noted {
    pub parent: RecordId,
    pub step: Step,
    /// The key of posts after it.
    pub key: Secret,
    /// See [`Group::sign_outs`].
    pub sign_out: Option<(Address, PublicKey)>,
    /// See [`Group::with_book`].
    pub book: Option<MailboxId>,
}

impl Group {
    /// The record by which `me` leaves, unless they are an admin, or this one takes no more leave notes.
    pub fn left_by(&self, me: &DeviceKeys, random: &mut impl CryptoRng) -> Option<Held> {
        let (parent, key) = (self.held.id(), Secret::generate(random));
        let staying = self.staying(&me.address())?;
        let bare = self.with_leave(me, Vec::new())?;
        // Release 0.4.0 passes over a bare note, and would then give a later note's keys to the wrong people.
        if self.is_exposed() {
            return Some(bare);
        }
        let keys = staying.iter().map(|one| self.seal_key(parent, &key, one)).collect::<Option<_>>()?;
        let (_, bare_note) = bare.leave_notes().pop()?;
        // The next leaver must still be able to say so, as must whoever signs out. Their note names a key too.
        let room = vec![0; bare_note.len() + size_of::<PublicKey>()];
        let leaves_room = |next: &Held| {
            next.record().and_then(|record| record.with_leave_note(room.clone().into())).is_some()
        };
        Some(self.with_leave(me, keys).filter(leaves_room).unwrap_or(bare))
    }

    /// Whether somebody who has left still has the key of posts.
    pub fn is_exposed(&self) -> bool {
        self.leavers_with_key().next().is_some()
    }

    pub(crate) fn leavers_with_key(&self) -> impl Iterator<Item = &Address> {
        let bare = self.notes.iter().filter(|note| note.step.old_key.is_none());
        bare.flat_map(|note| &note.step.events).flat_map(|event| &event.people)
    }

    /// Whether an admin should make a record though nobody has asked for a change.
    pub(crate) fn needs_record(&self) -> bool {
        let has_notes =
            self.has_leavers() || self.sign_outs().next().is_some() || self.unheeded_note().is_some();
        self.state.needs_renewal || self.lacks_roll() || has_notes || !self.takes_notes()
    }

    pub(crate) fn takes_notes(&self) -> bool {
        takes_notes(&self.held)
    }

    /// Whether somebody has left whose leaf an admin has yet to empty.
    pub fn has_leavers(&self) -> bool {
        self.leavers().next().is_some()
    }

    pub(crate) fn leavers(&self) -> impl Iterator<Item = &Address> {
        self.notes.iter().flat_map(|note| &note.step.events).flat_map(|event| &event.people)
    }

    /// Moves on from record `parent` by the leave note after it.
    pub(crate) fn take_note(&mut self, me: &DeviceKeys, parent: RecordId, note: &[u8]) -> Result<(), Shut> {
        let by = self.state.admins.first().ok_or(Shut::Unreadable)?.address;
        let mut step =
            Step { number: parent.number + 1, by, events: Vec::new(), intents: Vec::new(), old_key: None };
        if let Some((Leave { leaver, keys, .. }, staying)) = self.open_leave(parent, note) {
            if leaver == me.address() {
                return Err(Shut::NotMember);
            }
            let sealed =
                staying.iter().position(|one| *one == me.address()).and_then(|place| keys.get(place));
            let opened = sealed.and_then(|key| me.opening_key().open(&self.key_info(parent), key).ok());
            let own = opened.and_then(|key| key.try_into().ok()).map(Secret);
            let is_given = |key: &Secret, place: usize| {
                self.seal_key(parent, key, &staying[place]).as_ref() == Some(&keys[place])
            };
            let admins = || (0..staying.len()).filter(|&place| self.has_admin(&staying[place]));
            match own.filter(|key| admins().all(|place| is_given(key, place))) {
                Some(key) => step.old_key = Some(std::mem::replace(&mut self.key, (step.number, key))),
                // Then nobody has taken a key from it.
                None if keys.is_empty() || self.admin_secret.is_some() => {}
                None => return Err(Shut::Unreadable),
            }
            step.events.push(Event { kind: EventKind::Left, people: vec![leaver], others: 0 });
            (step.by, self.state.count, self.state.listed) =
                (leaver, self.state.count.saturating_sub(1), staying);
        }
        let (sign_out, book) = (self.open_sign_out(parent, note), self.open_book(parent, note));
        self.notes.push(Noted { parent, step, key: self.key.1.clone(), sign_out, book });
        Ok(())
    }

    fn with_leave(&self, me: &DeviceKeys, keys: Vec<Vec<u8>>) -> Option<Held> {
        let parent = self.held.id();
        let signature = me.signing_key().sign(PURPOSE, &codec::encode(&(self.mailbox, parent, &keys)));
        self.with_note(self.key.1.seal(&("rider", parent), &Leave { leaver: me.address(), keys, signature }))
    }

    pub(crate) fn with_note(&self, note: Vec<u8>) -> Option<Held> {
        Some(self.held.clone().followed_by(self.held.record()?.with_leave_note(note.into())?, []))
    }

    fn open_leave(&self, parent: RecordId, note: &[u8]) -> Option<(Leave, Vec<Address>)> {
        let leave: Leave = self.key.1.open(&("rider", parent), note)?;
        let signed = codec::encode(&(self.mailbox, parent, &leave.keys));
        leave.leaver.0.verify(PURPOSE, &signed, &leave.signature).ok()?;
        let staying = self.staying(&leave.leaver)?;
        [0, staying.len()].contains(&leave.keys.len()).then_some((leave, staying))
    }

    /// Those of the listed members who stay, if `leaver` may leave by a note. A large group lists none.
    fn staying(&self, leaver: &Address) -> Option<Vec<Address>> {
        (self.may_have_member(leaver) && !self.has_admin(leaver))
            .then(|| self.state.listed.iter().copied().filter(|one| one != leaver).collect())
    }

    pub(crate) fn may_have_member(&self, person: &Address) -> bool {
        match self.state.listed.is_empty() {
            // A group for announcements has no roll. A false note there holds no member up, since only admins post.
            true => {
                self.leavers().all(|one| one != person)
                    && (self.state.announce || self.authors().has_now(person))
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
        codec::encode(&(PURPOSE, self.mailbox, parent))
    }
}

pub(crate) fn takes_notes(held: &Held) -> bool {
    held.record().is_none_or(|record| record.has_extra(TAKES_LEAVE_NOTES))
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
        let mut random = Random::seed_from_u64(u64::from(leaf) + 100);
        Some(after(group, seen_by(group, leaf).unwrap().left_by(&person(leaf), &mut random)?))
    }

    fn renewed(group: &Group) -> Option<Group> {
        let changed = group.change(&person(0), &[], 0, &mut Random::seed_from_u64(2)).unwrap();
        Some(after(group, changed.next?.0))
    }

    #[test]
    fn each_leave_changes_the_key_and_the_next_record_keeps_every_key_and_step() {
        let start = team(4);
        let left = leave(&leave(&start, 1).unwrap(), 2).unwrap();
        assert_eq!([1, 2].map(|leaf| seen_by(&left, leaf).err()), [Some(Shut::NotMember); 2]);
        assert_eq!((left.seal_keys().len(), left.state.count, left.roster().unwrap().len()), (3, 2, 2));
        assert_eq!(seen_by(&left, 3).unwrap().seal_keys(), left.seal_keys());
        let poster = left.post_key().map(|key| key.public());
        assert_eq!(left.held.check_post_since(start.held.id(), poster), Err(RecordError::Stale));
        assert_eq!(left.held.check_post_since(left.held.id(), poster), Ok(()));

        let last = seen_by(&renewed(&left).unwrap(), 3).unwrap();
        assert_eq!((&last.seal_keys()[..3], &last.steps()[..3]), (&left.seal_keys()[..], &left.steps()[..]));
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
            let next = group.held.clone().followed_by(record, []);
            let put = next.upload(group.held.id().number, Shelves::default()).remove(0);
            assert_eq!(group.held.check(&group.mailbox, &put, None), Err(RecordError::Forged));
            group = after(&group, next);
        }
        let member = seen_by(&group, 1).unwrap();
        assert_eq!((member.notes.len(), member.seal_keys(), member.state), (LEAVE_NOTES_MAX, keys, state));
        assert!(renewed(&group).is_none());
    }

    #[test]
    fn nobody_posts_under_a_key_that_the_admin_was_not_given() {
        let group = team(4);
        let (parent, [key, other]) = (group.held.id(), [7, 8].map(|byte| Secret([byte; 32])));
        let give = |key, leaf| group.seal_key(parent, key, &person(leaf).address()).unwrap();
        let staying = group.staying(&person(1).address()).unwrap();
        let leaf_of = |one: &Address| (0..4).find(|&leaf| person(leaf).address() == *one).unwrap();
        for for_admin in [Vec::new(), give(&other, 0)] {
            let keys = staying.iter().map(|one| match leaf_of(one) {
                0 => for_admin.clone(),
                leaf => give(&key, leaf),
            });
            let left = after(&group, group.with_leave(&person(1), keys.collect()).unwrap());
            let known = renewed(&left).unwrap().seal_keys();
            assert!(
                seen_by(&left, 2)
                    .ok()
                    .is_none_or(|member| known.contains(member.seal_keys().last().unwrap()))
            );
        }
    }

    #[test]
    fn a_leaver_who_cannot_change_the_key_says_so_and_the_next_record_changes_it() {
        for (members, with_keys) in [(201, 0), (200, 3), (20, 15)] {
            let before = (1..=with_keys).try_fold(team(members), |group, leaf| leave(&group, leaf)).unwrap();
            let (leaver, stayer) = (with_keys + 1, with_keys + 2);
            let left = leave(&before, leaver).unwrap();
            let member = seen_by(&left, stayer).unwrap();
            assert!(!before.is_exposed() && member.is_exposed());
            assert_eq!(member.state.count, u32::from(members - leaver));
            assert!(member.authors().has_now(&person(stayer).address()));

            let last = renewed(&left).unwrap();
            assert!(!last.is_exposed() && last.seal_keys().last() != left.seal_keys().last());
            assert_eq!(seen_by(&last, leaver).err(), Some(Shut::NotMember));
        }
    }

    #[test]
    fn a_leave_with_keys_leaves_room_for_a_sign_out() {
        let (start, moved) = (team(4), person(2).moved_to(&[[9; 32]]));
        let keys = [(moved.address(), (Default::default(), moved.latest().address().0))].into();
        let mut exposures = std::collections::BTreeSet::new();
        for taken in (48 * 1024 - 700..48 * 1024 - 400).step_by(10) {
            let before = after(&start, start.with_note(vec![0; taken]).unwrap());
            let left = leave(&before, 1).unwrap();
            let member = Group::open(left.mailbox, left.held.clone(), &moved, 2).unwrap();
            assert!(left.is_exposed() || member.with_sign_out(&moved, &keys).is_some(), "{taken}");
            exposures.insert(left.is_exposed());
        }
        assert_eq!(exposures.len(), 2);
    }

    #[test]
    #[should_panic(expected = "the leaver knows the key")]
    fn open_k40_a_leaver_who_remembers_their_randomness_lacks_the_key() {
        let start = team(4);
        let note = seen_by(&start, 1).unwrap().left_by(&person(1), &mut Random::seed_from_u64(7)).unwrap();
        let member = seen_by(&after(&start, note), 2).unwrap();
        let remembered = Secret::generate(&mut Random::seed_from_u64(7));
        assert!(member.is_exposed() || member.key.1 != remembered, "the leaver knows the key");
    }

    #[test]
    fn an_outsiders_leave_holds_up_no_large_group() {
        let group = team(201);
        let left = after(&group, group.with_leave(&person(250), Vec::new()).unwrap());
        assert!(!seen_by(&left, 1).unwrap().is_exposed());
    }
}
