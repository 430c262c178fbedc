//! The book's keys, and the merging of its entries.

use proptest::prelude::*;
use swarmpost_base::codec;
use swarmpost_envelope::DeviceKeys;
use swarmpost_group::Secret;
use swarmpost_staff::{BookKey, Details, Entry, Holder, Moves, Registry, log};
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::Ruling;
use swarmpost_wire::record::Shelves;

fn registry() -> Registry {
    Registry::of(&DeviceKeys::from_seed([3; 32]))
}

fn person(number: usize, name: &str) -> Entry {
    let address = DeviceKeys::from_seed([number as u8; 32]).address();
    Entry {
        id: format!("E{number:05}"),
        details: Details {
            version: 1_800_000_000,
            name: name.into(),
            office: "Goma".into(),
            has_namesake: false,
        },
        holder: Some(Holder { enrolled_at: 1_800_000_000, address, moves: Moves::default() }),
        ..Entry::default()
    }
}

/// The next record, as a swarm would take it.
fn write(held: &Held, list_key: u8, used: u32, entries: &[Entry]) -> Held {
    let (registry, book) = (registry(), registry().organisation().book);
    let pieces = registry
        .with(held, &Secret([list_key; 32]), used, entries, &Default::default())
        .upload(held.id().number, Shelves::default());
    assert!(pieces.len() == 1 && pieces[0].is_valid());
    held.check(&book, &pieces[0], Some(registry.admin().public())).unwrap()
}

fn names(key: &BookKey, held: &Held) -> Vec<String> {
    let mut names = Vec::from_iter(key.rows(held, 0).entries.into_iter().map(|entry| entry.details.name));
    names.sort();
    names
}

#[test]
fn a_newcomer_opens_every_epoch_and_a_leaver_none_after_their_own() {
    let first = write(&Held::default(), 1, 0, &[person(1, "Ann")]);
    let leavers = BookKey::of(&first, &Secret([1; 32])).unwrap();
    let second = write(&first, 2, 1, &[person(2, "Bob")]);
    assert!(BookKey::of(&second, &Secret([1; 32])).is_none());
    assert_eq!(names(&leavers, &second), ["Ann"]);
    let newcomers = BookKey::of(&second, &Secret([2; 32])).unwrap();
    assert_eq!(names(&newcomers, &second), ["Ann", "Bob"]);
    assert_eq!(names(&registry().key(&second), &second), ["Ann", "Bob"]);
    // A swarm that has gone back does not take the epoch with it.
    let again = write(&first, 3, 2, &[person(3, "Cleo")]);
    assert_eq!(names(&newcomers, &again), ["Ann"]);
}

#[test]
fn a_swarm_sees_no_name_and_a_reader_fetches_little_for_one_change() {
    let (mut held, mut waiting) =
        (Held::default(), Vec::from_iter((0..2000).map(|n| person(n, "Amina Yusuf"))));
    while !waiting.is_empty() {
        let before = held.id().number;
        held = write(&held, 1, 0, &waiting[..waiting.len().min(256)]);
        let written = BookKey::of(&held, &Secret([1; 32])).unwrap().rows(&held, before).entries;
        waiting.retain(|entry| !written.contains(entry));
    }
    let bytes = codec::encode(&held);
    assert!(!bytes.windows(5).any(|window| window == b"Amina" || window == b"E0000"));
    let next = write(&held, 1, 0, &[person(2000, "Zoe")]);
    let change: usize = next.slots().since(held.id().number, log::SHELVES).map(|slot| slot.bytes()).sum();
    println!("2,000 people take {} bytes, and one more {change}", held.bytes());
    assert!(held.bytes() < 2000 * 170 && change < 400 && names(&registry().key(&next), &next).len() == 2001);
    // A reader whom the log fails takes the changed slot instead.
    let beside_log = Shelves(Shelves::ALL.0 & !log::SHELVES.0 | Shelves::OWN.0);
    let slots: usize = next.slots().since(held.id().number, beside_log).map(|slot| slot.bytes()).sum();
    assert!(slots < 400, "{slots}");
}

fn entries() -> impl Strategy<Value = Entry> {
    (0..3_u64, 0..3_u64, any::<bool>(), 0..2_u32, proptest::option::of(0..2_u8)).prop_map(
        |(version, serial, is_revoked, generation, user)| {
            // An address has one row and one invite, and enrols once.
            let holder = user.map(|user| Holder {
                enrolled_at: user.into(),
                address: DeviceKeys::from_seed([2 * generation as u8 + user; 32]).address(),
                moves: Moves::default(),
            });
            let details = Details { version, name: format!("{version}{serial}"), ..Details::default() };
            Entry { details, ruling: Ruling { serial, is_revoked }, generation, holder, ..Entry::default() }
        },
    )
}

proptest! {
    #[test]
    fn entries_merge_in_any_order_and_no_address_is_forgotten(a in entries(), b in entries(), c in entries()) {
        let all = a.merged(&b).merged(&c);
        prop_assert_eq!(&all, &c.merged(&a.merged(&a)).merged(&b));
        prop_assert_eq!(&all, &b.merged(&c).merged(&a).merged(&all));
        for address in [&a, &b, &c].into_iter().flat_map(Entry::addresses) {
            prop_assert!(all.addresses().any(|known| known == address));
            prop_assert_eq!(all.ruling_for(&address).is_revoked, all.active() != Some(address));
        }
    }
}
