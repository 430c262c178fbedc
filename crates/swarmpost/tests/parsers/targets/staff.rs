//! What an organisation brings: its spreadsheet, people's locks, its book, and requests to enrol.

use std::sync::LazyLock;

use rand::SeedableRng;
use swarmpost_base::{Random, WallTime, codec};
use swarmpost_client::{Error, Store, Tx, social};
use swarmpost_envelope::{DeviceKeys, Identity};
use swarmpost_map::testing::TestNetwork;
use swarmpost_staff::{BookKey, Code, Details, Entry, Holder, Moves, Registry, Secret, sheet};
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::{Lock, Move, Ruling};
use swarmpost_wire::record::Slot;

use super::{Target, script, steps};

const SHEET: &str = "Staff\r\nid,name,office,teams\r\nE1,Amina,Goma,Water;Health\r\n007,\"Dupré, Zoé\",,\r\n";

static WORKER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([1; 32]));
static RESCUE: LazyLock<DeviceKeys> = LazyLock::new(|| WORKER.account().unwrap().rescue_keys());
static REGISTRAR: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([3; 32]));
static REGISTRY: LazyLock<Registry> = LazyLock::new(|| Registry::of(&REGISTRAR));

fn enrolled() -> Lock {
    let pinned = Lock::pinned(WORKER.signing_key(), RESCUE.address().0);
    pinned.employed(&WORKER.mailbox(), RESCUE.signing_key(), REGISTRY.organisation())
}

/// Runs `work` on a registrar of [`SHEET`], and undoes it.
fn on_registrar(work: impl FnOnce(&Tx) -> bool) -> bool {
    thread_local! {
        static STORE: Store = {
            let invite = TestNetwork::new(4, 1, 5, 1).invite;
            let store = Store::in_memory(REGISTRAR.clone(), &invite, &mut Random::seed_from_u64(1)).unwrap();
            store.write(WallTime(0), |tx| tx.import_staff(SHEET, None)).unwrap();
            store
        };
    }
    let mut is_taken = false;
    let undone = |tx: &Tx| {
        is_taken = work(tx);
        Err::<(), _>(Error::NoMessage)
    };
    assert!(matches!(STORE.with(|store| store.write(WallTime(0), undone)), Err(Error::NoMessage)));
    is_taken
}

pub struct Sheets;

impl Target for Sheets {
    fn samples() -> Vec<Vec<u8>> {
        vec![SHEET.into(), "teams;office;name;id\n\"a;b\";;Li;E1\n;;Li;007\n;;Bo;3".into()]
    }

    fn run(input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        for row in sheet::parse(&text).unwrap_or_default() {
            assert_eq!(std::path::Path::new(&row.id).file_name(), Some(row.id.as_ref()));
        }
        on_registrar(|tx| match tx.import_staff(&text, None) {
            Err(Error::Input(_)) => false,
            first => first.and_then(|_| tx.import_staff(&text, None)).unwrap().differences.is_empty(),
        })
    }
}

/// Offers for one mailbox, which its owner has pinned.
pub struct Locks;

impl Locks {
    fn signed() -> [Lock; 3] {
        let (mailbox, next) = (
            WORKER.mailbox(),
            Move { key: REGISTRAR.address().0, at: WallTime(9000), for_phrase: "x".into() },
        );
        [
            enrolled().moved(&mailbox, WORKER.signing_key(), next.clone()).unwrap(),
            enrolled().rescued(&mailbox, RESCUE.signing_key(), next),
            enrolled().ruled(&mailbox, REGISTRAR.signing_key(), Ruling { serial: 1, is_revoked: true }),
        ]
    }
}

impl Target for Locks {
    fn samples() -> Vec<Vec<u8>> {
        vec![script(&Self::signed())]
    }

    fn run(input: &[u8]) -> bool {
        let ((offers, mut is_whole), mailbox, mut held) =
            (steps::<Lock>(input), WORKER.mailbox(), Held::default());
        let keys = [mailbox.0, RESCUE.address().0, REGISTRAR.address().0];
        for offer in [enrolled()].into_iter().chain(offers) {
            match held.put_for(&mailbox, &offer, Default::default()) {
                Ok(put) => put.iter().for_each(|put| held.apply(put)),
                Err(_) => is_whole = false,
            }
            let lock = held.lock().unwrap();
            assert!(
                lock.is_authentic(&mailbox)
                    && lock.merged(&enrolled()) == lock
                    && keys.contains(&held.reader(&mailbox))
            );
        }
        is_whole
    }
}

/// The input is one slot as it lies, and also the entries that a registrar seals.
pub struct Books;

impl Target for Books {
    fn samples() -> Vec<Vec<u8>> {
        let holder = Holder {
            enrolled_at: 1,
            address: WORKER.address(),
            moves: Moves::of(&Locks::signed()[0], WallTime(1)),
        };
        let details = Details { name: "Amina".into(), ..Details::default() };
        let entry = Entry { id: "E1".into(), details, holder: Some(holder), ..Entry::default() };
        vec![script(&[entry.clone(), Entry { generation: 1, holder: None, ..entry }])]
    }

    fn run(input: &[u8]) -> bool {
        const LIST_KEY: Secret = Secret([5; 32]);
        static FIRST: LazyLock<Held> =
            LazyLock::new(|| REGISTRY.with(&Held::default(), &LIST_KEY, 0, &[], &Default::default()));
        let ((entries, is_whole), key) = (steps::<Entry>(input), BookKey::of(&FIRST, &LIST_KEY).unwrap());
        let slot = Slot { shelf: 3, index: 0, written: 1, data: input.to_vec().into() };
        assert!(
            key.rows(&FIRST.clone().followed_by(FIRST.record().unwrap().clone(), [slot]), 0)
                .entries
                .is_empty()
        );
        let mut held = FIRST.clone();
        for entry in entries.iter().take(8) {
            held = REGISTRY.with(&held, &LIST_KEY, 1, std::slice::from_ref(entry), &Default::default());
            let read = key.rows(&held, 0).entries.into_iter().find(|read| read.id == entry.id).unwrap();
            assert!(
                read.ruling >= entry.ruling
                    && entry.addresses().all(|one| read.addresses().any(|kept| kept == one))
            );
        }
        is_whole
    }
}

/// Notices from one worker to a registrar.
pub struct StaffNotices;

impl Target for StaffNotices {
    fn samples() -> Vec<Vec<u8>> {
        // The version, and the variant that holds them.
        let (start, code) = ((2u8, 6u8), Code::new(&REGISTRAR, &REGISTRY, "E1", 0));
        let request = codec::encode(&(start, 0u8, code, enrolled()));
        vec![script(&[
            request,
            codec::encode(&(start, 1u8, "E1", 0u8, 1u8)),
            codec::encode(&(start, 2u8, None::<()>)),
        ])]
    }

    fn run(input: &[u8]) -> bool {
        on_registrar(|tx| {
            for notice in steps::<Vec<u8>>(input).0 {
                social::testing::hear_notice(tx, WORKER.address(), &notice).unwrap();
            }
            let tasks = tx.jobs().tasks(8).unwrap();
            assert!(
                tx.colleagues("", 9).unwrap().iter().all(|one| one.address.is_none()),
                "no swarm has shown the lock"
            );
            tasks.iter().any(|(name, _)| *name == social::TaskName::Lock(WORKER.address()))
        })
    }
}
