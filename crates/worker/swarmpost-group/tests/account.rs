//! The account's state ends the same on every device, whatever each heard first, or twice.

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use swarmpost_base::PublicKey;
use swarmpost_envelope::DeviceKeys;
use swarmpost_group::account::{AccountRecord, AccountState, Claim, Claims, Decision, Decisions, Fact, Use};
use swarmpost_group::{Charter, Entry, MembershipId};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Shelves;

const NAME: [u8; 32] = [7; 32];

fn me() -> DeviceKeys {
    DeviceKeys::from_seed([1; 32])
}

fn key(number: u8) -> PublicKey {
    PublicKey([number + 1; 32])
}

fn fact() -> impl Strategy<Value = Fact> {
    let memberships = || btree_set((1..30_u32).prop_map(|joined| MembershipId { joined, leaf: 0 }), 0..=8);
    let group = (0..2_u8, "[ab]", memberships(), memberships(), 0..3_u32).prop_map(
        |(nonce, name, memberships, left, named_in)| Fact::Group {
            entry: Entry { charter: Charter::new(&me(), [nonce; 16]), name, memberships, left },
            named_in,
        },
    );
    let used = prop_oneof![
        Just(Use::Ended),
        "[aA]".prop_map(Use::Given),
        "[aA]".prop_map(Use::Chosen),
        "[aA]".prop_map(Use::Contact)
    ];
    let name = (0..2_u8, 0..3_u64, used).prop_map(|(owner, version, used)| {
        Fact::Name(Claim { name: NAME, owner: key(owner), version, used })
    });
    let block = (0..2_u8, 0..3_u64, any::<bool>()).prop_map(|(person, version, is_blocked)| Fact::Block {
        person: key(person),
        version,
        is_blocked,
    });
    let decision = (0..30_u64, any::<bool>()).prop_map(|(version, is_blocked)| Decision {
        version,
        is_blocked,
        ..Decision::default()
    });
    let blocks = btree_set(decision, 0..=16).prop_map(|all| Fact::Blocks {
        person: key(0),
        mailbox: me().mailbox(),
        decisions: Decisions(all),
    });
    prop_oneof![group, name, block, blocks, (0..3_u8).prop_map(|id| Fact::Device([id; 16]))]
}

/// Writes `state` by the swarm's rules, and returns how many records that took.
fn upload(swarm: &mut Held, state: &AccountState) -> usize {
    let (record, mut count) = (AccountRecord::of(&me()), 0);
    while let Some(next) = record.with(swarm, state) {
        let [put] = &next.upload(swarm.id().number, Shelves::default())[..] else { panic!("one piece") };
        assert!(put.is_valid());
        *swarm = swarm.check(&record.mailbox(), put, Some(record.key().public())).unwrap();
        count += 1;
    }
    count
}

fn claims(state: &AccountState) -> Claims {
    Claims(state.claims().cloned().collect())
}

fn choose(state: &mut AccountState, owner: u8, clock: u64) {
    let choice = claims(state).choice(NAME, key(owner), Use::Contact("a".into()), clock);
    state.merge([Fact::Name(choice)]);
}

proptest! {
    #[test]
    fn a_merge_ignores_order_repeats_and_grouping(
        (facts, twice) in vec(fact(), 0..24)
            .prop_flat_map(|facts| (Just(facts.clone()), Just([facts.clone(), facts].concat()).prop_shuffle())),
        each in 1..10_usize,
    ) {
        let (expected, mut merged, mut swarm) = (AccountState::from_iter(facts), AccountState::default(), Held::default());
        for device in twice.chunks(each).map(|heard| AccountState::from_iter(heard.to_vec())) {
            merged.merge(device.facts().cloned());
            upload(&mut swarm, &device);
        }
        prop_assert_eq!(&merged, &expected);
        prop_assert_eq!(&AccountRecord::of(&me()).state(&swarm), &expected);
        prop_assert_eq!(upload(&mut swarm, &expected), 0);
    }

    #[test]
    fn a_choice_holds_whatever_its_clock_unless_the_name_has_been_anothers(
        facts in vec(fact(), 0..24), owner in 0..3_u8, clock in 0..5_u64,
    ) {
        let mut state = AccountState::from_iter(facts.clone());
        let may_choose = claims(&state).may_choose(&key(owner));
        choose(&mut state, owner, clock);
        state.merge(facts);
        prop_assert_eq!(claims(&state).holder(), may_choose.then_some(key(owner)));
    }

    #[test]
    fn a_name_that_two_devices_gave_to_different_people_leads_to_neither(
        facts in vec(fact(), 0..24), clocks in [0..5_u64, 0..5_u64],
    ) {
        let [mut laptop, mut phone] = [(); 2].map(|()| AccountState::from_iter(facts.clone()));
        choose(&mut laptop, 2, clocks[0]);
        choose(&mut phone, 3, clocks[1]);
        laptop.merge(phone.facts().cloned());
        prop_assert_eq!(claims(&laptop).holder(), None);
    }
}

#[test]
fn thousands_of_contacts_go_in_several_records_that_nobody_else_can_read() {
    let contact = |number: u32| {
        let name = *blake3::hash(&number.to_le_bytes()).as_bytes();
        Fact::Name(Claim {
            name,
            owner: PublicKey(name),
            version: 1 << 40,
            used: Use::Contact(format!("Colleague {number}")),
        })
    };
    let (state, mut swarm) = (AccountState::from_iter((0..2000).map(contact)), Held::default());
    assert_eq!(upload(&mut swarm, &state), 11);
    assert_eq!(AccountRecord::of(&me()).state(&swarm), state);
    assert_eq!(AccountRecord::of(&DeviceKeys::from_seed([2; 32])).state(&swarm), AccountState::default());
}
