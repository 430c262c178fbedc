//! A reader makes the book's changed slots from its log.

use proptest::prelude::*;
use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_group::Secret;
use swarmpost_staff::{BULK_ROWS, BookKey, Details, Entry, Holder, Moves, Registry, TeamMark, Teams, log};
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::Ruling;
use swarmpost_wire::record::{Known, Shelves};

fn registry() -> Registry {
    Registry::of(&DeviceKeys::from_seed([3; 32]))
}

fn person(number: usize) -> Entry {
    let address = Address(PublicKey(*blake3::hash(&number.to_le_bytes()).as_bytes()));
    let (name, office) = (format!("Firstname Surname-{number}"), "Regional office".into());
    Entry {
        id: format!("E{number:05}"),
        details: Details { version: 1_800_000_000 << 32, name, office, has_namesake: false },
        holder: Some(Holder { enrolled_at: 1_800_000_000, address, moves: Moves::default() }),
        ..Entry::default()
    }
}

fn leaver(number: usize) -> Entry {
    Entry { ruling: Ruling { serial: 1_800_000_001, is_revoked: true }, ..person(number) }
}

/// The book once a swarm has taken all of `entries`, in as many records as they need.
fn write(mut held: Held, list_key: u8, mut entries: Vec<Entry>, teams: &Teams) -> Held {
    let (registry, list_key) = (registry(), Secret([list_key; 32]));
    entries.sort_by_key(|entry| registry.place(&entry.id));
    while !entries.is_empty() {
        let (before, some) = (held.id().number, &entries[..entries.len().min(BULK_ROWS)]);
        let pieces = registry.with(&held, &list_key, 0, some, teams).upload(before, Shelves::default());
        assert!(pieces.len() == 1 && pieces[0].is_valid());
        held =
            held.check(&registry.organisation().book, &pieces[0], Some(registry.admin().public())).unwrap();
        let written = BookKey::of(&held, &list_key).unwrap().rows(&held, before).entries;
        let waiting = entries.split_off(some.len());
        entries.retain(|entry| !written.iter().any(|row| row.id == entry.id && row.merged(entry) == *row));
        entries.extend(waiting);
    }
    held
}

fn book_of(count: usize) -> Held {
    write(Held::default(), 1, (0..count).map(person).collect(), &Teams::new())
}

fn bytes_fetched(old: &Held, new: &Held, shelves: Shelves) -> usize {
    new.pages(&Known { id: old.id(), shelves }, 0).map(|page| codec::encoded_len(&page)).sum()
}

/// What a reader of `old` has, who has fetched only the log of `new`.
fn follow(old: &Held, new: &Held, key: &BookKey) -> Held {
    let fetched = Vec::from_iter(new.slots().since(old.id().number, log::SHELVES));
    let made = log::replay(old, key, &fetched);
    old.clone().followed_by(new.record().unwrap().clone(), made.into_iter().chain(fetched))
}

#[test]
fn a_days_changes_take_a_third_of_their_slots_bytes() {
    let old = write(book_of(20_000), 1, (0..5000).map(leaver).collect(), &Teams::new());
    let mut new = old.clone();
    for round in 0..3 {
        let (leavers, joiners) =
            ((5000..5041).skip(round).step_by(3), (20_000..20_041).skip(round).step_by(3));
        new = write(
            new,
            2 + round as u8,
            leavers.map(leaver).chain(joiners.map(person)).collect(),
            &Teams::new(),
        );
    }
    assert!(follow(&old, &new, &registry().key(&new)) == new);
    let [log, all] = [log::SHELVES, Shelves::ALL].map(|shelves| bytes_fetched(&old, &new, shelves));
    println!("the log takes {log} bytes, and the slots {} more", all - log);
    assert!(log < 8000 && all > 3 * log);
}

#[test]
fn the_log_keeps_to_its_share_and_a_reader_whom_it_fails_lacks_shelves() {
    let first = book_of(600);
    let (mut before, mut held) = (first.clone(), first.clone());
    for number in 0..200 {
        before = held.clone();
        held = write(held, 1, vec![leaver(number)], &Teams::new());
    }
    let key = registry().key(&held);
    assert!(follow(&before, &held, &key) == held);
    assert_ne!(follow(&first, &held, &key).lacking(), Shelves::default());
    let notes: usize = held.slots().on(3).filter(|slot| slot.index > 1024).map(|slot| slot.bytes()).sum();
    assert!(notes <= held.bytes() / 15, "{notes} of {}", held.bytes());
    // An import has no notes, and those after it lead nowhere.
    let imported = write(held.clone(), 1, (600..900).map(person).collect(), &Teams::new());
    assert_ne!(follow(&held, &imported, &key).lacking(), Shelves::default());
}

#[test]
fn neither_a_leaver_nor_a_newcomer_opens_a_note() {
    let old = book_of(50);
    let new = write(old.clone(), 2, vec![person(50)], &Teams::new());
    let fetched = Vec::from_iter(new.slots().since(old.id().number, log::SHELVES));
    let (leavers, key) = (registry().key(&old), registry().key(&new));
    assert_eq!(log::replay(&old, &key, &fetched).len(), 1);
    assert!(log::replay(&old, &leavers, &fetched).is_empty());
    // The newcomer has the newest link, and passes their book off as the one before.
    let newcomers = new.clone().followed_by(old.record().unwrap().clone(), []);
    let own = Vec::from_iter(newcomers.slots().since(old.id().number, Shelves::ALL));
    assert_eq!(log::replay(&newcomers, &key, &fetched), own);
}

fn edits() -> impl Strategy<Value = (Entry, Option<u8>)> {
    let fields = (0..3_u64, 0..3_u64, any::<bool>(), 0..2_u32, proptest::option::of(0..2_usize));
    (0..6_usize, fields, proptest::option::of(0..3_u8)).prop_map(
        |(row, (version, serial, is_revoked, generation, user), team)| {
            // Pairs of these share a slot.
            let id = SHARING.get_or_init(sharing)[row].clone();
            let holder = user.and_then(|user| person(1000 + 4 * row + 2 * generation as usize + user).holder);
            let details = Details { version, name: format!("{version}{serial}"), ..Details::default() };
            (
                Entry {
                    id,
                    details,
                    ruling: Ruling { serial, is_revoked },
                    generation,
                    holder,
                    ..Entry::default()
                },
                team,
            )
        },
    )
}

static SHARING: std::sync::OnceLock<Vec<String>> = std::sync::OnceLock::new();

fn sharing() -> Vec<String> {
    let (registry, mut seen) = (registry(), std::collections::BTreeMap::new());
    let pair = |id: String| Some([seen.insert(registry.place(&id), id.clone())?, id]);
    (0..).map(|number| format!("S{number}")).filter_map(pair).flatten().take(6).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_writes_are_made_again_to_the_byte(writes in prop::collection::vec((1..3_u8, prop::collection::vec(edits(), 0..4)), 1..6)) {
        static BOOK: std::sync::OnceLock<Held> = std::sync::OnceLock::new();
        let (registry, mut books) = (registry(), vec![BOOK.get_or_init(|| book_of(400)).clone()]);
        for (list_key, edits) in writes {
            let marks = |(entry, team): &(Entry, Option<u8>)| {
                let mark = TeamMark::new(&MailboxId(PublicKey([(*team)?; 32])), &entry.id);
                Some((entry.id.clone(), (entry.details.version, vec![mark])))
            };
            let (teams, entries) = (edits.iter().filter_map(marks).collect(), Vec::from_iter(edits.iter().map(|it| it.0.clone())));
            books.push(registry.with(books.last().unwrap(), &Secret([list_key; 32]), 0, &entries, &teams));
        }
        let last = books.last().unwrap();
        for old in &books {
            prop_assert!(follow(old, last, &registry.key(last)) == *last);
        }
    }
}
