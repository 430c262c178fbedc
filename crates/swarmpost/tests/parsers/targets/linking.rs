//! What a worker's other devices and backups bring.

use rand::SeedableRng;
use swarmpost_base::{Random, WallTime};
use swarmpost_client::social::testing::{backup_of, take_backup};
use swarmpost_client::{Error, Identity, Message, Result, Store, Tx};
use swarmpost_map::testing::TestNetwork;

use super::Target;

/// Runs `work` on an empty store, and undoes it.
fn on_device<T>(work: impl FnOnce(&Tx) -> Result<T>) -> Option<T> {
    thread_local! {
        static STORE: Store = {
            let invite = TestNetwork::new(4, 1, 5, 1).invite;
            Store::in_memory(Identity::from_seed([1; 32]), &invite, &mut Random::seed_from_u64(1)).unwrap()
        };
    }
    let mut value = None;
    let undone = |tx: &Tx| {
        value = Some(work(tx)?);
        tx.all_conversations().and_then(|_| backup_of(tx)).unwrap();
        Err::<(), _>(Error::WriteInRead)
    };
    let ended = STORE.with(|store| store.write(WallTime(1 << 40), undone).map(drop));
    assert!(matches!(ended, Err(Error::WriteInRead | Error::Input(_))), "{ended:?}");
    value
}

fn fill(tx: &Tx) -> Result<()> {
    let bob = Identity::from_seed([2; 32]).address();
    tx.add_contact("Bob", &bob).and_then(|()| tx.set_timer(&bob.0, 60))?;
    tx.post(&bob.0, Message::text("hello"), Some("label"))?;
    tx.post(&tx.create_group("team")?, Message::text("long ".repeat(4000)), None)?;
    tx.sign_out_others(None)
}

/// A file that is given as a backup, and a text that is given as a code.
pub struct Backups;

impl Target for Backups {
    fn samples() -> Vec<Vec<u8>> {
        on_device(|tx| fill(tx).and_then(|()| Ok(vec![backup_of(tx)?, tx.devices().code()?.into()]))).unwrap()
    }

    fn run(input: &[u8]) -> bool {
        on_device(|tx| tx.devices().link(&String::from_utf8_lossy(input))).is_some()
            || on_device(|tx| take_backup(tx, input)).is_some_and(|end| !end.is_damaged)
    }
}

/// What is inside a backup or a batch of copies, which a thief of the keys may have written.
pub struct Changes;

impl Target for Changes {
    fn samples() -> Vec<Vec<u8>> {
        vec![on_device(|tx| fill(tx).and_then(|()| tx.devices().opened_backup())).unwrap()]
    }

    fn run(input: &[u8]) -> bool {
        on_device(|tx| tx.devices().take_opened(input)).unwrap().messages == 2
    }
}
