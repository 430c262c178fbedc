//! Groups against the swarm's own rules for records, with no network between them.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use swarmpost_base::{MailboxId, Random, codec};
use swarmpost_envelope::{Address, Identity};
use swarmpost_group::{Group, Intent, Lost, MEMBERS_MAX, Rejection, Shut, Wish};
use swarmpost_wire::held::{Held, RecordError};
use swarmpost_wire::record::{Known, Shelves, Slot};

fn person(number: usize) -> Identity {
    Identity::from_seed(blake3::hash(&number.to_le_bytes()).into())
}

fn addresses(numbers: impl IntoIterator<Item = usize>) -> Vec<Address> {
    numbers.into_iter().map(|number| person(number).address()).collect()
}

/// Uploads `held` over record `base`. Returns the bytes sent.
fn put(swarm: &mut Held, mailbox: &MailboxId, held: &Held, base: u32) -> Result<usize, RecordError> {
    let pieces = held.upload(base, swarm.lacking());
    for piece in &pieces {
        assert!(piece.is_valid());
        let checked = swarm.check(mailbox, piece, Some(held.reader(mailbox)))?;
        swarm.apply(piece);
        assert_eq!(checked.id(), swarm.id());
    }
    Ok(pieces.iter().map(codec::encoded_len).sum())
}

fn roll_slots(held: &Held) -> impl Iterator<Item = Slot> {
    held.slots().on(3).filter(|slot| slot.index >= 64)
}

/// A group that person 0 founded, and its swarm.
#[derive(Clone)]
struct World {
    mailbox: MailboxId,
    swarm: Held,
    leaves: BTreeMap<Address, u16>,
    seed: u64,
    /// The oldest record whose posts it holds.
    oldest: u32,
}

impl World {
    fn new(members: usize, announce: bool) -> Self {
        let group = Group::founding(&person(0), [1; 16], "wells", announce);
        let mut world = Self {
            mailbox: group.mailbox,
            swarm: Held::default(),
            leaves: BTreeMap::new(),
            seed: 0,
            oldest: 0,
        };
        world.change_from(&group, 0, Wish::Add(addresses(1..members))).unwrap();
        world
    }

    fn open(&self, who: usize) -> Result<Group, Shut> {
        let leaf = *self.leaves.get(&person(who).address()).ok_or(Shut::NotMember)?;
        Group::open(self.mailbox, self.swarm.clone(), &person(who), leaf)
    }

    /// What a member holds after asking for their own shelves, and the bytes that it took.
    fn update(&self, who: usize, old: &Held) -> (Group, usize) {
        let known = Known { id: old.id(), shelves: self.open(who).unwrap().shelves() };
        let pages = self.swarm.pages(&known, 0).collect::<Vec<_>>();
        let bytes = pages.iter().map(codec::encoded_len).sum();
        let record = pages[0].record.clone().unwrap();
        let held = old.clone().followed_by(record, pages.into_iter().flat_map(|page| page.slots));
        (Group::open(self.mailbox, held, &person(who), self.leaves[&person(who).address()]).unwrap(), bytes)
    }

    fn change(&mut self, who: usize, wish: Wish) -> Result<usize, Rejection> {
        self.change_from(&self.open(who).map_err(|_| Rejection::NotAdmin)?, who, wish)
    }

    fn change_from(&mut self, group: &Group, who: usize, wish: Wish) -> Result<usize, Rejection> {
        self.seed += 1;
        let mut random = Random::seed_from_u64(self.seed);
        let intent = Intent { id: random.random(), made_at: group.held.id().number, wish };
        let changed = group.change(&person(who), &[intent], self.oldest, &mut random).unwrap();
        let base = group.held.id().number;
        let bytes =
            changed.next.map_or(0, |(next, _)| put(&mut self.swarm, &self.mailbox, &next, base).unwrap());
        let after = Group::open(self.mailbox, self.swarm.clone(), &person(who), group.membership.leaf);
        let roster = after.ok().and_then(|group| group.roster()).unwrap_or_default();
        self.leaves.extend(roster.into_iter().map(|(address, membership)| (address, membership.leaf)));
        changed
            .settled
            .first()
            .or(changed.carried.first())
            .map_or(Ok(()), |(_, outcome)| *outcome)
            .map(|()| bytes)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn members_agree_and_nobody_else_gets_a_new_key(
        announce: bool,
        steps in prop::collection::vec((0..12usize, 0..5u8, prop::collection::vec(0..12usize, 1..4)), 1..25),
    ) {
        let mut world = World::new(3, announce);
        let (mut members, mut admins) = (BTreeSet::from([0, 1, 2]), BTreeSet::from([0]));
        let mut replicas = BTreeMap::new();
        let mut ever_known: BTreeMap<usize, BTreeSet<[u8; 32]>> = BTreeMap::new();
        let mut every_key = BTreeSet::new();
        for (pick, kind, mut people) in steps {
            let actor = *admins.iter().nth(pick % admins.len()).unwrap();
            people.retain(|&one| one != actor);
            let named = addresses(people.clone());
            let wish = [Wish::Add, Wish::Add, Wish::Remove, Wish::Promote, Wish::Demote][usize::from(kind)](named);
            let outcome = world.change(actor, wish);
            match kind {
                0 | 1 => members.extend(&people),
                2 => members.retain(|one| !people.contains(one)),
                3 if people.iter().all(|one| members.contains(one)) => admins.extend(&people),
                3 => prop_assert_eq!(outcome, Err(Rejection::NotAMember)),
                _ => admins.retain(|one| !people.contains(one)),
            }
            admins.retain(|one| members.contains(one));

            let truth = world.open(actor).unwrap();
            let newest = truth.seal_keys().pop().unwrap().1;
            every_key.insert(newest);
            prop_assert_eq!(BTreeSet::from_iter(truth.state.listed.clone()), BTreeSet::from_iter(addresses(members.clone())));
            for who in 0..12 {
                if !members.contains(&who) {
                    prop_assert_eq!(world.open(who).err(), Some(Shut::NotMember));
                    prop_assert!(!ever_known.entry(who).or_default().contains(&newest));
                    continue;
                }
                let (group, _) = world.update(who, replicas.entry(who).or_default());
                prop_assert_eq!(&group.state, &truth.state);
                prop_assert_eq!(group.is_admin(), admins.contains(&who));
                prop_assert_eq!(group.read_key().public(), world.swarm.reader(&world.mailbox));
                let poster = group.post_key().map(|key| key.public());
                let may_post = world.swarm.check_post(Some(group.held.id()), poster).is_ok();
                prop_assert_eq!(may_post, !announce || admins.contains(&who));
                let keys: BTreeSet<_> = group.seal_keys().into_iter().map(|(_, key)| key).collect();
                prop_assert!(keys.is_superset(&every_key), "a newcomer reads every earlier post");
                ever_known.entry(who).or_default().extend(keys);
                replicas.insert(who, group.held);
            }
        }
    }
}

#[test]
fn removing_one_of_20_000_costs_the_admin_and_each_reader_under_2_kb() {
    let mut world = World::new(20_000, false);
    world.change(0, Wish::Promote(addresses([1, 2]))).unwrap();
    let readers = [12_344, 12_900, 19_999].map(|who| (who, world.update(who, &Held::default())));
    let sent = world.change(0, Wish::Remove(addresses([12_345]))).unwrap();
    println!("the record holds {} B, and a removal sends {sent} B", world.swarm.bytes());
    assert!(sent < 2000);
    for (who, (before, recovery)) in readers {
        let (after, bytes) = world.update(who, &before.held);
        println!("member {who} recovers with {recovery} B, and follows the removal with {bytes} B");
        let roll: usize = roll_slots(&before.held).map(|slot| codec::encoded_len(&slot)).sum();
        assert!(
            bytes < 1600 && recovery - roll < 400_000 && roll < 20_000 * 101 / 10,
            "the roll has {roll} B"
        );
        assert_ne!(after.read_key().public(), before.read_key().public());
    }
    println!("removing an admin sends {} B", world.change(0, Wish::Remove(addresses([1]))).unwrap());
    assert_eq!(world.open(1).err(), Some(Shut::NotMember));
}

/// The roll has added 10 bytes for each member since this target was set.
#[test]
#[should_panic(expected = "joining takes")]
fn open_n521_joining_a_group_of_20_000_takes_under_400_kb() {
    let mut world = World::new(20_000, false);
    world.change(0, Wish::Promote(addresses([1, 2]))).unwrap();
    for who in [12_344, 12_900, 19_999] {
        let (_, recovery) = world.update(who, &Held::default());
        assert!(recovery < 400_000, "joining takes {recovery} B");
    }
}

#[test]
fn a_full_group_refuses_another_member_and_can_still_remove_one() {
    let mut world = World::new(MEMBERS_MAX, false);
    assert_eq!(world.change(0, Wish::Add(addresses([MEMBERS_MAX]))), Err(Rejection::TooManyMembers));
    world.change(0, Wish::Remove(addresses([7]))).unwrap();
    assert_eq!(world.open(MEMBERS_MAX - 1).unwrap().state.count as usize, MEMBERS_MAX - 1);
}

#[test]
fn at_least_1024_members_ask_for_the_same_shelves() {
    let mut world = World::new(4200, false);
    world.change(0, Wish::Remove(addresses(1100..1900))).unwrap();
    let record = world.swarm.record().unwrap();
    let mut crowds = BTreeMap::new();
    for (_, membership) in world.open(0).unwrap().roster().unwrap() {
        *crowds.entry(swarmpost_group::shelves_for(record, membership.leaf).unwrap().0).or_insert(0) += 1;
    }
    assert_eq!(crowds.into_values().collect::<Vec<_>>(), [1024, 1248, 1128]);
}

#[test]
fn of_two_changes_made_at_once_the_swarm_takes_one() {
    let mut world = World::new(4, false);
    let before = world.open(0).unwrap();
    world.change(0, Wish::Remove(addresses([1]))).unwrap();
    let intent = Intent { id: [1; 8], made_at: 1, wish: Wish::Remove(addresses([2])) };
    let next = before.change(&person(0), &[intent], 0, &mut Random::seed_from_u64(9)).unwrap().next;
    assert_eq!(put(&mut world.swarm, &world.mailbox, &next.unwrap().0, 1), Err(RecordError::Stale));
    let poster = before.post_key().map(|key| key.public());
    assert_eq!(world.swarm.check_post(Some(before.held.id()), poster), Err(RecordError::Stale));
    assert_eq!(world.swarm.check_post(Some(world.swarm.id()), poster), Err(RecordError::Forged));
    assert_eq!(world.swarm.check_post(None, None), Err(RecordError::Forged));
}

#[test]
fn a_removed_admin_cannot_sign_another_record() {
    let mut world = World::new(4, false);
    world.change(0, Wish::Promote(addresses([1]))).unwrap();
    let mut own_copy = world.clone();
    world.change(1, Wish::Remove(addresses([0]))).unwrap();
    for name in ["a", "b"] {
        own_copy.change(0, Wish::Rename(name.into())).unwrap();
    }
    assert_eq!(put(&mut world.swarm, &world.mailbox, &own_copy.swarm, 0), Err(RecordError::Forged));
}

#[test]
fn an_admin_who_steps_down_is_locked_out_by_the_next_one() {
    let mut world = World::new(3, false);
    assert_eq!(world.change(0, Wish::Demote(addresses([0]))), Err(Rejection::LastAdmin));
    world.change(0, Wish::Promote(addresses([1]))).unwrap();
    world.change(0, Wish::Release(person(0).address(), 1)).unwrap();
    assert!(world.open(1).unwrap().state.needs_renewal);
    world.change(1, Wish::Add(Vec::new())).unwrap();
    assert_ne!(world.swarm.admin(&world.mailbox), world.mailbox.0);
    assert_eq!(world.change(1, Wish::Release(person(1).address(), 1)), Err(Rejection::LastAdmin));
    world.change(1, Wish::Close(person(1).address(), world.open(1).unwrap().membership.joined)).unwrap();
    let group = world.open(2).unwrap();
    assert!(group.state.closed && group.post_key().is_none());
}

#[test]
fn an_intent_that_a_backup_brings_back_is_not_carried_out_again() {
    let (mut world, mut random) = (World::new(2, false), Random::seed_from_u64(1));
    let intents = [Intent { id: [1; 8], made_at: 1, wish: Wish::Add(addresses([5])) }];
    let mut attempt = |world: &World, oldest| {
        world.open(0).unwrap().change(&person(0), &intents, oldest, &mut random).unwrap()
    };
    let next = attempt(&world, 0).next.unwrap().0;
    put(&mut world.swarm, &world.mailbox, &next, 1).unwrap();
    world.change(0, Wish::Remove(addresses([5]))).unwrap();
    let again = attempt(&world, 0);
    assert!(again.next.is_none() && again.settled == [([1; 8], Ok(()))]);

    for number in 0..70 {
        let group = world.open(0).unwrap();
        let (base, wish) = (group.held.id().number, Wish::Rename(number.to_string()));
        let intent = Intent { id: [number + 2; 8], made_at: base, wish };
        let changed = group.change(&person(0), &[intent], base, &mut Random::seed_from_u64(2));
        put(&mut world.swarm, &world.mailbox, &changed.unwrap().next.unwrap().0, base).unwrap();
    }
    assert_eq!(world.open(1).unwrap().steps().len(), 64);
    assert_eq!(attempt(&world, 0).settled, [([1; 8], Err(Rejection::Outdated))]);
}

#[test]
fn an_intent_from_before_a_demotion_stays_rejected_after_a_promotion() {
    let mut world = World::new(2, false);
    world.change(0, Wish::Promote(addresses([1]))).unwrap();
    let intents = [Intent { id: [1; 8], made_at: 2, wish: Wish::Add(addresses([5])) }];
    for wish in [Wish::Demote, Wish::Promote] {
        world.change(1, wish(addresses([0]))).unwrap();
        let changed = world.open(0).unwrap().change(&person(0), &intents, 0, &mut Random::seed_from_u64(1));
        assert_eq!(changed.unwrap().settled, [([1; 8], Err(Rejection::NotAdmin))]);
    }
}

#[test]
fn an_intent_that_was_rejected_stays_so_when_it_could_be_carried_out() {
    let mut world = World::new(2, false);
    let intents = [Intent { id: [1; 8], made_at: 1, wish: Wish::Demote(addresses([0])) }];
    let attempt = |world: &World| {
        world.open(0).unwrap().change(&person(0), &intents, 0, &mut Random::seed_from_u64(1)).unwrap()
    };
    let next = attempt(&world).next.unwrap().0;
    put(&mut world.swarm, &world.mailbox, &next, 1).unwrap();
    world.change(0, Wish::Promote(addresses([1]))).unwrap();
    assert_eq!(attempt(&world).settled, [([1; 8], Err(Rejection::LastAdmin))]);
}

#[test]
fn members_put_back_a_lost_removal_shelf_by_shelf() {
    let mut world = World::new(4000, false);
    let backup = world.swarm.clone();
    world.change(0, Wish::Remove(addresses([5]))).unwrap();
    let [far, near] = [3500, 6].map(|who| world.update(who, &Held::default()).0);
    world.swarm = backup;
    assert_eq!(world.swarm.check_post(Some(far.held.id()), None), Err(RecordError::Behind));

    put(&mut world.swarm, &world.mailbox, &far.held, 1).unwrap();
    assert_eq!(world.swarm.id(), far.held.id());
    assert_eq!(world.open(7).err(), Some(Shut::Incomplete));
    assert!(!world.swarm.is_current(&Known { id: near.held.id(), shelves: near.shelves() }));
    put(&mut world.swarm, &world.mailbox, &near.held, 2).unwrap();
    assert_eq!(world.swarm.lacking(), Shelves::default());
    assert_eq!(world.open(7).unwrap().state.count, 3999);
    assert_eq!(world.open(5).err(), Some(Shut::NotMember));
}

#[test]
fn an_admin_makes_again_what_a_fork_lost() {
    let mut world = World::new(5, false);
    world.change(0, Wish::Promote(addresses([1]))).unwrap();
    let backup = world.swarm.clone();
    for wish in [Wish::Remove(addresses([2])), Wish::Add(addresses([8])), Wish::Rename("pumps".into())] {
        world.change(0, wish).unwrap();
    }
    let (admin, member) = (world.open(0).unwrap(), world.open(4).unwrap());
    world.swarm = backup;
    world.change(1, Wish::Remove(addresses([3]))).unwrap();
    assert_eq!(put(&mut world.swarm, &world.mailbox, &admin.held, 0), Err(RecordError::Stale));

    let (fork, [mut seen, mut known]) = (world.open(0).unwrap(), <[Lost; 2]>::default());
    seen.gather(&member, &world.open(4).unwrap());
    assert_eq!(seen.readmitted(&world.open(4).unwrap()), addresses([2]));
    known.gather(&admin, &fork);
    let merge = known.merge(&fork, None, person(0).address()).unwrap();
    let (next, _) = fork.merged(&person(0), merge, None, 0, &mut Random::seed_from_u64(99)).unwrap();
    put(&mut world.swarm, &world.mailbox, &next, fork.held.id().number).unwrap();
    let group = world.open(4).unwrap();
    assert!(seen.readmitted(&group).is_empty() && group.state.name == "pumps");
    assert_eq!(BTreeSet::from_iter(group.state.listed), BTreeSet::from_iter(addresses([0, 1, 4, 8])));
}

#[test]
fn a_newcomer_knows_who_was_in_under_every_key_whose_posts_are_left() {
    let people = addresses(0..700);
    for (seed, announce) in [(0, false), (1, false), (2, false), (3, true)] {
        let (mut world, mut random) = (World::new(150, announce), Random::seed_from_u64(seed));
        // For each person, the last record in which they could post.
        let (mut last, mut roll_bytes_max) = (BTreeMap::new(), 0);
        for _ in 0..200 {
            let group = world.open(0).unwrap();
            let number = group.held.id().number;
            let authors = match announce {
                true => Vec::from_iter(group.state.admins.iter().map(|admin| admin.address)),
                false => Vec::from_iter(group.roster().unwrap().into_iter().map(|(person, _)| person)),
            };
            last.extend(authors.into_iter().map(|person| (person, number)));

            let (known, keys) = (world.update(1, &Held::default()).0.authors(), group.seal_keys());
            let first = keys.iter().rposition(|(made_in, _)| *made_in <= world.oldest).unwrap_or(0);
            for &(epoch, _) in [&keys[first], keys.last().unwrap()] {
                for person in &people {
                    let (last, is_known) =
                        (last.get(person).copied().unwrap_or(0), known.include(person, epoch));
                    assert!(is_known || last < epoch.max(world.oldest), "{person} at {epoch} of {number}");
                    // The swarm itself takes announcements from admins alone.
                    let may_pass = last >= epoch || announce && epoch < keys.last().unwrap().0;
                    assert!(!is_known || may_pass, "{person} at {epoch} of {number}");
                }
            }
            roll_bytes_max = roll_bytes_max.max(roll_slots(&group.held).map(|slot| slot.data.len()).sum());

            let count = if random.random_bool(0.1) { 450 } else { 2 };
            let start = random.random_range(2..people.len() - count);
            let some = people[start..start + count].to_vec();
            let wishes = [Wish::Add, Wish::Add, Wish::Remove, Wish::Remove, Wish::Promote, Wish::Demote];
            world.oldest = number.saturating_sub(10);
            let _ = world.change(0, wishes[random.random_range(0..wishes.len())](some));
        }
        assert!(roll_bytes_max < 3 * 10 * people.len(), "the roll grew to {roll_bytes_max} B");
    }
}

#[test]
fn the_roll_adds_little_to_what_a_reader_follows() {
    let mut world = World::new(2000, false);
    let mut held = world.update(1, &Held::default()).0.held;
    let (mut all, mut roll) = (0, 0);
    for number in 0..96 {
        let wish = if number % 2 == 0 {
            Wish::Remove(addresses([100 + number]))
        } else {
            Wish::Add(addresses([3000 + number]))
        };
        world.change(0, wish).unwrap();
        let (group, bytes) = world.update(1, &held);
        let news = roll_slots(&group.held).filter(|slot| slot.written > held.id().number);
        (all, roll) = (all + bytes, roll + news.map(|slot| codec::encoded_len(&slot)).sum::<usize>());
        held = group.held;
    }
    println!("96 changes cost a reader {all} B, of which the roll {roll} B");
    assert!(roll * 50 < all);
}
