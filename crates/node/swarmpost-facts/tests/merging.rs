//! What a set of facts comes to, however it was put together.

use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use swarmpost_base::{NodeId, SigningKey, WallTime};
use swarmpost_facts::{Decision, Fact, Facts, Name, Setting, released};
use swarmpost_map::testing::node_record;
use swarmpost_map::{
    Departure, Genesis, Network, NodeCard, NodeRecord, NodeRole, NodeState, PassRecord, Roster,
};

const SALT: [u8; 32] = [7; 32];

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn card(number: u32) -> NodeCard {
    let role = if number <= 3 { NodeRole::Directory } else { NodeRole::Storage };
    NodeCard::new(role, format!("h{number}"), node_record(NodeId(number), role).contact)
}

fn genesis() -> Genesis {
    let mut genesis = Genesis::new(&key(1), SALT, 1, (1..=8).map(card).collect()).unwrap();
    genesis.policy.retention = Duration::from_hours(1);
    genesis
}

fn first() -> Network {
    let (map, roster) = genesis().first_version();
    Network::blank(genesis().signers()).next(map, roster, None)
}

fn changed(network: &Network, change: impl FnOnce(&mut Roster)) -> Network {
    let mut roster = network.roster.clone();
    change(&mut roster);
    network.next(network.map.clone(), roster, None)
}

/// As the directory does.
fn ruled(network: &Network, facts: &Facts) -> Network {
    let (rulings, mut map, mut roster) = (facts.rulings(), network.map.clone(), network.roster.clone());
    rulings.to_evict(&roster).iter().for_each(|node| _ = roster.nodes.remove(node));
    rulings.apply(&mut map.about, &mut roster);
    network.next(map, roster, None)
}

fn decide(facts: &mut Facts, clock: u64, decisions: impl IntoIterator<Item = Decision>) {
    facts.extend(facts.sign(&key(1), &SALT, WallTime(clock), decisions));
}

fn set(facts: &mut Facts, clock: u64, setting: Setting) {
    decide(facts, clock, [facts.rulings().set(setting)]);
}

fn witness(facts: &mut Facts, network: &Network) {
    decide(facts, 0, facts.rulings().witness(&genesis(), network));
}

fn union(one: &Facts, other: &Facts) -> Facts {
    one.iter().chain(other.iter()).cloned().collect()
}

fn pass(epoch: u32) -> PassRecord {
    PassRecord::derive(&key(1), epoch)
}

fn days(count: u64) -> Duration {
    Duration::from_hours(24 * count)
}

fn retire(roster: &mut Roster, number: u32) {
    roster.nodes.remove(&NodeId(number));
    roster.bar(card(number).contact.key, Departure::Retired);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 200, ..ProptestConfig::default() })]

    #[test]
    fn three_folders_with_any_clocks_agree_once_merged_and_nothing_that_one_shut_out_is_let_in(
        steps in prop::collection::vec((0..3usize, 0..6u8, 1..9u32, 0..50u64), 1..40),
    ) {
        let (mut folders, mut revoked, mut evicted) = (<[Facts; 3]>::default(), Vec::new(), Vec::new());
        let (first, mut backups) = (first(), Vec::new());
        for (folder, kind, number, clock) in steps {
            let other = folders[number as usize % 3].clone();
            let facts = &mut folders[folder];
            let network = ruled(&first, facts);
            let passes = &network.roster.passes;
            match kind {
                0 => decide(facts, clock, [Decision::StartPass(pass(network.next_pass_epoch()))]),
                1 if passes.len() > 1 => {
                    revoked.push(passes[0]);
                    decide(facts, clock, [Decision::RevokePass(passes[0])]);
                }
                2 => {
                    evicted.push(card(number).contact.key);
                    decide(facts, clock, [Decision::Evict(card(number).contact.key.into())]);
                }
                3 | 4 => {
                    let setting = if kind == 3 { Setting::Retention } else { Setting::ReplaceAfter }(days(number.into()));
                    set(facts, clock, setting.clone());
                    let after = ruled(&first, facts);
                    prop_assert!(Setting::all(&after.map.about, &after.roster).contains(&setting));
                }
                _ => *facts = union(facts, &other),
            }
            backups.push(network);
        }
        let [a, b, c] = &folders;
        let all = union(&union(a, b), c);
        prop_assert_eq!(all.digest(), union(c, &union(&union(b, a), b)).digest());
        let expected = ruled(&first, &all).roster;
        prop_assert!(revoked.iter().all(|pass| !expected.passes.contains(pass)) && !expected.passes.is_empty());
        prop_assert!(evicted.iter().all(|key| expected.departure(*key) == Some(Departure::Evicted)));
        for backup in backups {
            let mut expected = expected.clone();
 expected.policy.retention = expected.policy.retention.max(backup.roster.policy.retention);
            prop_assert_eq!(&ruled(&backup, &all).roster, &expected);
        }
    }
}

#[test]
fn no_clock_shortens_the_retention_but_the_later_of_two_other_settings_counts() {
    let (mut fast, mut right) = (Facts::default(), Facts::default());
    set(&mut fast, 900, Setting::Retention(days(1)));
    set(&mut right, 100, Setting::Retention(days(30)));
    (1..9).for_each(|bytes| set(&mut right, 100, Setting::MailboxBytes(bytes)));
    set(&mut fast, 900, Setting::MailboxBytes(77));
    let policy = ruled(&first(), &union(&fast, &right)).roster.policy;
    assert_eq!((policy.retention, policy.mailbox_bytes_max), (days(30), 77));
}

#[test]
fn a_setting_replaces_earlier_ones_though_those_between_are_lost() {
    let mut facts = Facts::default();
    [30, 20, 1].into_iter().for_each(|count| set(&mut facts, 0, Setting::Retention(days(count))));
    let ends = facts.iter().step_by(2).cloned().collect();
    assert_eq!(ruled(&first(), &ends).roster.policy.retention, days(1));
}

#[test]
fn a_pass_that_a_map_has_revoked_stays_out_though_only_its_start_is_known() {
    let mut facts = Facts::default();
    decide(&mut facts, 0, [2, 3].map(pass).map(Decision::StartPass));
    let fleets = changed(&first(), |roster| roster.passes = vec![pass(1), pass(3)]);
    assert_eq!(ruled(&fleets, &facts).roster.passes, fleets.roster.passes);
    witness(&mut facts, &fleets);
    assert_eq!(ruled(&first(), &facts).roster.passes, fleets.roster.passes);
}

#[test]
fn a_folder_takes_only_what_its_keys_or_their_predecessors_signed_for_its_network() {
    let sign = |seed, salt, decision| Fact::sign(&key(seed), salt, WallTime(1), &decision);
    let evict = |number| Decision::Evict(card(number).contact.key.into());
    let good = [sign(1, &SALT, evict(4)), sign(2, &SALT, Decision::Succeed(key(1).public()))];
    let mut altered = sign(2, &SALT, evict(5));
    altered.at = WallTime(2);
    let bad = [
        altered,
        sign(2, &[8; 32], evict(6)),
        sign(9, &SALT, evict(7)),
        sign(9, &SALT, Decision::Succeed(key(2).public())),
    ];
    let mut facts = Facts::default();
    facts.merge_trusted(bad.into_iter().chain(good.clone()), &SALT, [key(2).public()]);
    assert_eq!(facts, Facts::from_iter(good));
    assert_eq!(ruled(&first(), &facts).operator(), Some(key(2).public()));
}

#[test]
fn a_replaced_key_cannot_succeed_its_successor() {
    let succeed = |(at, heir, earlier)| {
        Fact::sign(&key(heir), &SALT, WallTime(at), &Decision::Succeed(key(earlier).public()))
    };
    let rulings = Facts::from_iter([(1, 2, 1), (2, 3, 2), (3, 1, 3), (4, 3, 3)].map(succeed)).rulings();
    assert!((1..=3).all(|seed| rulings.heir_of(key(seed).public()) == key(3).public()));
}

#[test]
fn what_only_a_map_said_is_witnessed_once_and_outlasts_a_restore() {
    let mut facts = Facts::default();
    assert_eq!(facts.rulings().witness(&genesis(), &first()), []);
    let later = changed(&first(), |roster| {
        for number in [9, 10] {
            let (id, mut host) = (roster.next_host_id(), swarmpost_map::Host::named(format!("h{number}")));
            host.role = Some(NodeRole::Storage);
            roster.hosts.insert(id, host);
            roster.nodes.insert(NodeId(number), NodeRecord::new(&card(number), id));
        }
        roster.nodes.get_mut(&NodeId(9)).unwrap().state = NodeState::Retiring;
        retire(roster, 4);
        roster.policy.retention = days(30);
    });
    witness(&mut facts, &later);
    assert_eq!(facts.rulings().witness(&genesis(), &later), []);

    let restored = ruled(&first(), &facts).roster;
    assert!(later.roster.hosts.values().all(|host| restored.hosts.values().any(|it| it == host)));
    assert_eq!(restored.policy, later.roster.policy);
    assert_eq!(
        [9, 10].map(|number| restored.departure(card(number).contact.key)),
        [Some(Departure::Retired), None]
    );
    assert!(restored.nodes.contains_key(&NodeId(4)), "a node that had only retired keeps its copies");
    assert_eq!(
        facts.rulings().evict_forgotten("H10", &restored),
        [Decision::Evict(card(10).contact.key.into())]
    );

    witness(
        &mut facts,
        &changed(&later, |roster| roster.nodes.get_mut(&NodeId(9)).unwrap().state = NodeState::Active),
    );
    assert_eq!(ruled(&first(), &facts).roster.departure(card(9).contact.key), None);
}

#[test]
fn evicting_a_retired_node_by_name_spares_the_others_that_retired() {
    let (mut facts, later) =
        (Facts::default(), changed(&first(), |roster| (4..=6).for_each(|it| retire(roster, it))));
    for name in [Name::Node(NodeId(4)), Name::Host("H6".to_owned()), Name::Node(NodeId(7))] {
        let decision = facts.rulings().evict_retired(&name, &later);
        decide(&mut facts, 0, decision);
    }
    assert_eq!(facts.rulings().to_evict(&first().roster), [4, 6].map(NodeId));
}

#[test]
fn a_folder_of_an_earlier_release_loses_nothing() {
    let [old, new] = [8, 9].map(|seed| key(seed).public());
    let restored = changed(&first(), |roster| roster.monitor = Some(old));
    let lost = changed(&restored, |roster| {
        (4..=7).for_each(|number| retire(roster, number));
        roster.bar(card(7).contact.key, Departure::Evicted);
        (roster.passes, roster.policy.retention, roster.monitor) = (vec![pass(3)], days(30), Some(new));
    });
    let start = |number| u64::from_be_bytes(swarmpost_facts::KeyStart::from(card(number).contact.key).0);
    // The last line names a key that is not n6's.
    let evicted = format!("node n4\t{0:016x} {1:016x}\nhost h5\r\nnode n6\t{0:016x}\n", start(4), start(6));
    let folder = released::Folder { maps: vec![lost.clone()], evicted, monitor_keys: vec![old, new] };
    let mut facts = Facts::default();
    folder.add_to(&mut facts, &key(1), &genesis(), Some(&restored), WallTime(5));
    let once = facts.clone();
    folder.add_to(&mut facts, &key(1), &genesis(), Some(&restored), WallTime(900));
    assert_eq!(facts, once);

    assert_eq!(facts.rulings().to_evict(&restored.roster), [4, 5, 7].map(NodeId));
    let Roster { passes, policy, monitor, .. } = ruled(&restored, &facts).roster;
    assert_eq!((passes, policy, monitor), (lost.roster.passes, lost.roster.policy, Some(new)));
}

#[test]
fn only_an_appointed_key_succeeds_and_a_replaced_one_takes_nothing_back() {
    let by = |signer, decision| Fact::timeless(&key(signer), &SALT, &decision);
    let [old, new, thief] = [1, 2, 9].map(|seed| key(seed).public());
    let mut facts = Facts::from_iter([by(2, Decision::Succeed(old)), by(9, Decision::Succeed(new))]);
    assert_eq!(facts.under(old).rulings().heir_of(old), old);
    facts.extend([by(1, Decision::Appoint(new))]);
    assert_eq!(facts.under(old).rulings().heir_of(old), new);
    facts.extend([by(1, Decision::Appoint(thief)), by(1, Decision::Succeed(new))]);
    assert_eq!(facts.under(new).rulings().heir_of(new), new);
}

#[test]
fn the_stored_form_of_a_fact_does_not_change() {
    let decision = Decision::Set { setting: Setting::MailboxBytes(300), replaces: Vec::new() };
    let fact = Fact::sign(&key(1), &SALT, WallTime(5), &decision);
    let bytes = fact.to_bytes();
    assert_eq!(bytes[..bytes.len() - 64], [&[1], &key(1).public().0[..], &[5, 5, 4, 2, 0xac, 2, 0]].concat());
    assert_eq!(Fact::from_bytes(&bytes), Some(fact));
}
