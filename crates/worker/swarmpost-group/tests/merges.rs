//! A swarm loses some records, admins who missed them make others, and devices that saw different amounts merge.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_envelope::{Address, Identity};
use swarmpost_group::{Group, Intent, Lost, Wish};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Shelves;

const PEOPLE: u16 = 6;
const WISHES: [fn(Vec<Address>) -> Wish; 4] = [Wish::Add, Wish::Remove, Wish::Promote, Wish::Demote];

fn person(number: u16) -> Identity {
    Identity::from_seed(blake3::hash(&number.to_le_bytes()).into())
}

fn addresses(numbers: impl IntoIterator<Item = u16>) -> Vec<Address> {
    numbers.into_iter().map(|number| person(number).address()).collect()
}

/// One line of records, as person 0 has it. Nobody puts them out, and their devices do the merging.
#[derive(Clone)]
struct Line {
    group: Group,
    seed: u64,
}

impl Line {
    /// People 0 to 2 are admins, and 3 and 4 are members.
    fn new() -> Self {
        let mut line = Self { group: Group::founding(&person(0), [1; 16], "wells", false), seed: 0 };
        line.change(0, Wish::Add(addresses(1..5)));
        line.change(0, Wish::Promote(addresses(1..3)));
        line
    }

    fn fork(&self) -> Self {
        Self { seed: self.seed + 1000, ..self.clone() }
    }

    fn random(&mut self) -> Random {
        self.seed += 1;
        Random::seed_from_u64(self.seed)
    }

    fn seen_by(&self, who: u16) -> Option<Group> {
        let open = |leaf| Group::open(self.group.mailbox, self.group.held.clone(), &person(who), leaf).ok();
        if who == 0 { Some(self.group.clone()) } else { (0..PEOPLE).find_map(open) }
    }

    fn take(&mut self, next: Held) {
        let (mailbox, mut held) = (self.group.mailbox, self.group.held.clone());
        for piece in next.upload(held.id().number, Shelves::default()) {
            assert!(piece.is_valid());
            held = held.check(&mailbox, &piece, Some(next.reader(&mailbox))).unwrap();
        }
        self.group = Group::open(mailbox, held, &person(0), 0).unwrap();
    }

    /// Nothing happens unless `who` is an admin here.
    fn change(&mut self, who: u16, wish: Wish) {
        let Some(group) = self.seen_by(who) else { return };
        let mut random = self.random();
        let intent = Intent { id: random.random(), made_at: group.held.id().number, wish };
        if let Some((next, _)) = group.change(&person(who), &[intent], 0, &mut random).unwrap().next {
            self.take(next);
        }
    }

    fn act(&mut self, (who, kind, whom): Act) {
        let address = person(whom).address();
        let membership = self.group.roster().unwrap().into_iter().find(|(one, _)| *one == address);
        let leave = Wish::Release(address, membership.map_or(0, |(_, membership)| membership.joined));
        if who != whom {
            self.change(who, WISHES.get(kind).map_or(leave, |wish| wish(vec![address])));
        }
    }

    /// Has a device of person 0 that holds `old` connect. Returns what it asks its owner.
    fn merge(&mut self, old: &Self) -> Vec<Wish> {
        let (mut lost, mut asked, me) = (Lost::default(), Vec::new(), person(0));
        lost.gather(&old.group, &self.group);
        let mut trusted = Some(&old.group).filter(|old| !old.may_follow(&self.group.held));
        while trusted.is_some() || !lost.is_in(&self.group) {
            let (merge, mut random) =
                (lost.merge(&self.group, trusted, me.address()).unwrap(), self.random());
            asked.extend(merge.doubtful.clone());
            self.take(self.group.merged(&me, merge, trusted.take(), 0, &mut random).unwrap().0);
        }
        assert!(old.group.may_follow(&self.group.held) && lost.readmitted(&self.group).is_empty());
        asked
    }

    fn members_and_admins(&self) -> [BTreeSet<u16>; 2] {
        let members = Vec::from_iter(self.group.roster().unwrap().into_iter().map(|(one, _)| one));
        let admins = Vec::from_iter(self.group.state.admins.iter().map(|admin| admin.address));
        [members, admins].map(|all| (0..PEOPLE).filter(|one| all.contains(&person(*one).address())).collect())
    }
}

/// Who does what to whom.
type Act = (u16, usize, u16);

fn acts() -> impl Strategy<Value = Vec<Act>> {
    prop::collection::vec((0..4u16, 0..=WISHES.len(), 1..PEOPLE), 1..9)
}

/// Every state of the lost line, and the last of the swarm's.
fn lines(lost: &[Act], swarm: &[Act]) -> (Vec<Line>, Line) {
    let mut line = Line::new();
    let mut fork = line.fork();
    fork.change(0, Wish::Rename("forked".into()));
    swarm.iter().for_each(|act| fork.act(*act));
    let step = |act: &Act| {
        line.act(*act);
        line.clone()
    };
    (lost.iter().map(step).collect(), fork)
}

/// The same cases in every run. `PROPTEST_RNG_SEED` draws others.
fn config() -> ProptestConfig {
    let usual = ProptestConfig::default();
    let rng_seed = if usual.rng_seed == RngSeed::Random { RngSeed::Fixed(1) } else { usual.rng_seed };
    ProptestConfig { cases: 4 * usual.cases, rng_seed, ..usual }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn merges_commute_and_repeats_change_nothing(lost in acts(), swarm in acts(), order: [prop::sample::Index; 4]) {
        let (states, mut fork) = lines(&lost, &swarm);
        let (whole, mut at_once) = (states.last().unwrap(), fork.clone());
        at_once.merge(whole);
        let [first, second, third, fourth] = order.map(|index| index.get(&states));
        for old in [first, second, third, whole] {
            prop_assert_eq!(fork.merge(old), []);
        }
        prop_assert_eq!(fork.members_and_admins(), at_once.members_and_admins());

        let record = fork.group.held.id();
        for old in [fourth, first, whole] {
            fork.merge(old);
        }
        prop_assert_eq!(fork.group.held.id(), record);
    }

    #[test]
    fn no_removal_by_an_admin_in_good_standing_is_undone(lost in acts(), swarm in acts(), whom in 1..PEOPLE, is_lost: bool) {
        let (mut lost, mut swarm) = (lost, swarm);
        let (own, other) = if is_lost { (&mut lost, &mut swarm) } else { (&mut swarm, &mut lost) };
        // An admin who removes them too may then add them knowingly.
        other.retain(|act| !is_lost || (act.1, act.2) != (1, whom));
        own.extend([(0, 0, whom), (0, 1, whom)]);
        let (states, mut fork) = lines(&lost, &swarm);
        fork.merge(states.last().unwrap());
        prop_assert!(!fork.members_and_admins()[0].contains(&whom));
    }

    #[test]
    fn a_line_that_meets_no_rival_comes_back_whole(lost in acts()) {
        let (states, mut fork) = lines(&lost, &[]);
        fork.merge(states.last().unwrap());
        prop_assert_eq!(fork.members_and_admins(), states.last().unwrap().members_and_admins());
    }
}

#[test]
fn of_two_admins_who_remove_each_other_the_earlier_wins_and_the_others_friends_are_out() {
    let (states, mut fork) = lines(&[(1, 1, 2)], &[(2, 0, 5), (2, 2, 5), (2, 1, 1), (5, 1, 3)]);
    fork.merge(&states[0]);
    assert_eq!(fork.members_and_admins(), [[0, 1, 3, 4].into(), [0, 1].into()]);
}

#[test]
fn changes_too_large_to_name_everybody_are_merged_whole() {
    let mut lost = Line::new();
    lost.change(0, Wish::Add(addresses(100..400)));
    let mut fork = lost.fork();
    lost.change(0, Wish::Remove(addresses(100..400)));
    lost.change(0, Wish::Add(addresses(400..700)));
    fork.change(1, Wish::Add(addresses([399, 700])));
    assert_eq!(fork.merge(&lost), []);
    let members = BTreeSet::from_iter(fork.group.roster().unwrap().into_iter().map(|(one, _)| one));
    assert_eq!(members, BTreeSet::from_iter(addresses((0..5).chain(400..=700))));
}

#[test]
fn an_addition_that_an_unnamed_removal_may_have_overtaken_is_asked_about() {
    let mut lost = Line::new();
    let mut fork = lost.fork();
    lost.change(0, Wish::Add(addresses([399])));
    [Wish::Add, Wish::Remove].into_iter().for_each(|wish| fork.change(1, wish(addresses(100..400))));
    assert_eq!(fork.merge(&lost), [Wish::Add(addresses([399]))]);
    assert_eq!(fork.group.state.count, 5);
}

#[test]
fn more_lost_steps_than_one_record_can_list_are_all_merged() {
    let acts = Vec::from_iter((0..151).map(|number| (0, number % 2, 5)));
    let (states, mut fork) = lines(&acts, &[]);
    [150, 139, 3].into_iter().for_each(|seen| _ = fork.merge(&states[seen]));
    assert!(fork.members_and_admins()[0].contains(&5));
}
