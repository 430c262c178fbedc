//! A worker's files: who may read them, and what happens when they are cut short or changed.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rand::{RngExt, SeedableRng};
use swarmpost_base::{Random, WallTime};
use swarmpost_client::{Client, Draft, Error, Home, Identity, Message, Options, Result, Row, State, Store};
use swarmpost_envelope::KeyFileError;
use swarmpost_map::testing::TestNetwork;
use tempfile::TempDir;

const QUEUED: usize = 20;

fn identity() -> Identity {
    Identity::from_seed([1; 32])
}

fn new_home(passphrase: Option<&str>) -> (TempDir, Home) {
    let folder = TempDir::new().unwrap();
    let invite = TestNetwork::new(4, 1, 5, 1).invite;
    let home = Home::create(folder.path().join("home"), identity(), &invite, passphrase).unwrap();
    (folder, home)
}

fn open(home: &Home) -> Result<Client> {
    Client::open(home, Options { online: false, ..Options::default() })
}

fn message(number: usize) -> Message {
    let text = Message::text(format!("meet at the north gate {number}"));
    if number % 5 == 4 {
        Message { text: text.text, ..Message::file("map.png", swarmpost_base::testing::noise(9, 20_000)) }
    } else {
        text
    }
}

fn queue(client: &Client, number: usize) -> Row {
    client.send(&Draft::to(Identity::from_seed([2; 32]).address(), message(number))).unwrap()
}

/// Queues a message, and stops where a client would go on to empty the log.
fn commit(store: &Store, number: usize) {
    let draft = Draft::to(Identity::from_seed([2; 32]).address(), message(number));
    store.write(WallTime(0), |tx| tx.queue(&draft)).unwrap();
}

fn outbox(home: &Home) -> Result<Vec<Message>> {
    open(home)?.read(|tx| {
        tx.check_integrity()?;
        tx.outbox(100)?.iter().map(|entry| tx.content(entry.row)).collect()
    })
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| !file.ends_with("owner.socket"));
    files.sort();
    files
}

/// The files as they are now, without the shared memory that a reboot would lose.
fn copy_of(home: &Home) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in files(home.path()).iter().filter(|file| !file.ends_with("mail.db-shm")) {
        fs::copy(file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

#[tokio::test]
async fn only_the_owner_can_read_a_home_and_no_text_rests_in_the_clear() {
    let (_folder, home) = new_home(Some("open sesame"));
    let client = open(&home).unwrap();
    queue(&client, 4);
    assert_eq!(fs::metadata(home.path()).unwrap().permissions().mode() & 0o077, 0);
    for file in files(home.path()) {
        assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o077, 0, "{file:?}");
        let bytes = fs::read(&file).unwrap();
        for secret in [&b"north gate"[..], b"map.png", &[9; 32], &[1; 32]] {
            assert!(!bytes.windows(secret.len()).any(|window| window == secret), "{file:?}");
        }
    }
}

#[tokio::test]
async fn a_passphrase_can_be_changed_and_removed_without_losing_the_store() {
    let (_folder, home) = new_home(Some("one"));
    queue(&open(&home).unwrap(), 0);
    assert!(matches!(Home::unlock(home.path(), None), Err(Error::Key(KeyFileError::Locked))));
    Home::unlock(home.path(), Some("one")).unwrap().set_passphrase(Some("two")).unwrap();
    assert!(matches!(Home::unlock(home.path(), Some("one")), Err(Error::Key(KeyFileError::WrongPassphrase))));
    Home::unlock(home.path(), Some("two")).unwrap().set_passphrase(None).unwrap();
    assert_eq!(outbox(&Home::unlock(home.path(), None).unwrap()).unwrap(), [message(0)]);
}

/// Starts `command` while the home's turn is taken, and runs `meanwhile` once it waits for that turn or has ended.
#[cfg(target_os = "linux")]
fn during_anothers_turn<T: Send>(
    home: &Home,
    command: impl FnOnce() -> T + Send,
    meanwhile: impl FnOnce(),
) -> T {
    use std::os::unix::fs::MetadataExt;

    std::thread::scope(|scope| {
        let turn = fs::File::create(home.path().join("turn.lock")).unwrap();
        turn.lock().unwrap();
        let (process, file) =
            (format!(" {} ", std::process::id()), format!(":{} ", turn.metadata().unwrap().ino()));
        let is_waiter = |line: &str| line.contains("->") && line.contains(&process) && line.contains(&file);
        let command = scope.spawn(command);
        while !command.is_finished() && !fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiter) {
            std::thread::yield_now();
        }
        meanwhile();
        drop(turn);
        command.join().unwrap()
    })
}

#[cfg(target_os = "linux")]
#[test]
fn a_concurrent_command_cannot_undo_a_change_of_passphrase() {
    let (_folder, home) = new_home(None);
    let [key, copy] = ["key", "key.copy"].map(|name| home.path().join(name));
    let (old, is_locked) =
        (fs::read(&key).unwrap(), |result| matches!(result, Err(Error::Key(KeyFileError::Locked))));

    let is_untouched = || assert_eq!(fs::read(&key).unwrap(), old);
    during_anothers_turn(&home, || home.set_passphrase(Some("new")), is_untouched).unwrap();

    // Halfway through that change, the old copy still opens without a passphrase.
    let new = fs::read(&key).unwrap();
    fs::write(&copy, &old).unwrap();
    let finish_change = || fs::write(&copy, &new).unwrap();
    let concurrent = during_anothers_turn(&home, || Home::unlock(home.path(), None), finish_change);
    assert!(is_locked(Home::unlock(home.path(), None)), "the passphrase is gone");
    assert!(is_locked(concurrent));
}

#[test]
fn an_identity_is_never_overwritten() {
    let (_folder, home) = new_home(None);
    let again =
        Home::create(home.path(), Identity::from_seed([3; 32]), &TestNetwork::new(4, 1, 5, 1).invite, None);
    assert!(matches!(again, Err(Error::HomeExists(_))));
    assert_eq!(Home::unlock(home.path(), None).unwrap().identity().address(), identity().address());
}

#[tokio::test]
async fn a_client_hears_of_what_another_writes_to_the_same_home() {
    let (_folder, home) = new_home(None);
    let (watcher, writer) = (open(&home).unwrap(), swarmpost_client::Handle::connect(&home).unwrap());
    tokio::task::yield_now().await;
    let mut changes = watcher.changes();
    let row = writer.post(&identity().address().to_string(), message(0)).unwrap();
    tokio::time::timeout(std::time::Duration::from_secs(30), changes.changed()).await.unwrap().unwrap();
    assert_eq!(watcher.read(|tx| tx.content(row)).unwrap(), message(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_is_closed_by_the_time_that_the_last_client_has_been_dropped() {
    let (_folder, home) = new_home(None);
    for _ in 0..200 {
        queue(&open(&home).unwrap(), 0);
        assert!(!home.path().join("mail.db-wal").exists());
    }
}

#[test]
fn a_store_is_not_set_aside_while_messages_could_still_be_queued_in_it() {
    let (_folder, home) = new_home(None);
    let store = home.store(Default::default()).unwrap();
    assert!(matches!(home.rebuild(None), Err(Error::HomeInUse(_))));
    drop(store);
    home.rebuild(None).unwrap();
}

/// A power cut leaves the log as it was at the last commit, and after that any part of what was being written.
#[tokio::test]
async fn w11_a_power_cut_in_mid_write_keeps_every_message_that_was_queued() {
    let (_folder, home) = new_home(None);
    let (store, mut random) = (home.store(Default::default()).unwrap(), Random::seed_from_u64(11));
    for number in 0..QUEUED {
        let committed = fs::metadata(home.path().join("mail.db-wal")).unwrap().len() as usize;
        commit(&store, number);
        let copy = copy_of(&home);
        let log = copy.path().join("mail.db-wal");
        let mut bytes = fs::read(&log).unwrap();
        let torn = random.random_range(committed..bytes.len());
        if number % 2 == 0 {
            bytes.truncate(torn)
        } else {
            random.fill(&mut bytes[torn..])
        }
        fs::write(&log, bytes).unwrap();
        let kept = outbox(&Home::unlock(copy.path(), None).unwrap()).unwrap();
        assert_eq!(kept, (0..number).map(message).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn w11_damage_to_any_file_is_survived_or_reported_and_never_costs_the_key() {
    let (_folder, home) = new_home(None);
    let client = open(&home).unwrap();
    (0..QUEUED).for_each(|number| _ = queue(&client, number));
    drop(client);
    let (mut random, mut reported) = (Random::seed_from_u64(11), 0);
    for name in ["key", "key.copy", "invite"].repeat(4).into_iter().chain(["mail.db"; 120]) {
        let copy = copy_of(&home);
        let mut bytes = fs::read(copy.path().join(name)).unwrap();
        let len = bytes.len();
        match random.random_range(0..8) {
            0 => bytes.clear(),
            1 | 2 => bytes.truncate(random.random_range(0..len)),
            _ => (0..20).for_each(|_| bytes[random.random_range(0..len)] ^= 1 << random.random_range(0..8)),
        }
        fs::write(copy.path().join(name), bytes).unwrap();

        let home = Home::unlock(copy.path(), None).unwrap();
        assert_eq!(home.identity().address(), identity().address());
        match outbox(&home) {
            Ok(kept) => assert_eq!(kept, (0..QUEUED).map(message).collect::<Vec<_>>()),
            Err(error) => {
                assert!(name == "mail.db" && error.to_string().contains("the local store"), "{error}");
                reported += 1;
                let salvage = home.rebuild(None).unwrap();
                let rows = open(&home).unwrap().read(|tx| tx.outbox(100)).unwrap();
                let rows: Vec<_> = rows.into_iter().map(|entry| entry.row).collect();
                assert_eq!(rows.len() as u64, salvage.unsent);
                let lost = (QUEUED - rows.len() - salvage.failed.len()) as u64;
                assert!(rows.is_sorted() && salvage.lost_unsent.is_none_or(|reported| reported == lost));
                queue(&open(&home).unwrap(), QUEUED);
                let mut kept = outbox(&home).unwrap();
                assert_eq!((kept.pop(), kept.len()), (Some(message(QUEUED)), rows.len()));
                for (row, kept) in rows.iter().zip(kept) {
                    assert_eq!(kept == message(row.0 as usize - 1), !salvage.unreadable.contains(row));
                }
            }
        }
        assert_eq!(
            fs::read(copy.path().join("key")).unwrap(),
            fs::read(copy.path().join("key.copy")).unwrap()
        );
    }
    assert!(reported > 60, "only {reported} of the damaged stores were noticed");
}

/// SQLite would take the damage for a torn end, and drop every later commit without a word.
#[tokio::test]
async fn w11_damage_to_the_log_after_a_power_cut_is_reported_and_later_mail_is_saved() {
    let (_folder, home) = new_home(None);
    let (store, mut random) = (home.store(Default::default()).unwrap(), Random::seed_from_u64(11));
    (0..QUEUED).for_each(|number| commit(&store, number));
    let before_last = fs::metadata(home.path().join("mail.db-wal")).unwrap().len() as usize;
    commit(&store, QUEUED);
    for at in (0..60).chain((0..60).map(|_| random.random_range(0..before_last - 4120))) {
        let copy = copy_of(&home);
        let mut bytes = fs::read(copy.path().join("mail.db-wal")).unwrap();
        bytes[at] ^= 4;
        fs::write(copy.path().join("mail.db-wal"), bytes).unwrap();
        let home = Home::unlock(copy.path(), None).unwrap();
        // Neither of two commands that start together may get as far as SQLite.
        let gate = std::sync::Barrier::new(2);
        let start = || {
            gate.wait();
            assert!(matches!(home.store(Default::default()), Err(Error::Damaged(_))), "byte {at}");
        };
        std::thread::scope(|scope| _ = [scope.spawn(start), scope.spawn(start)]);
        let salvage = home.rebuild(None).unwrap();
        assert_eq!(salvage.unsent as usize + salvage.failed.len(), QUEUED + 1, "byte {at}");
    }
}

#[tokio::test]
async fn no_rebuild_replaces_a_file_that_an_earlier_one_set_aside_and_one_cut_short_is_finished() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    let [first, second] = [(); 2].map(|()| home.rebuild(None).unwrap().set_aside.unwrap());
    assert!(first != second && first.exists() && second.exists());
    fs::rename(home.path().join("mail.db"), home.path().join("mail.db.next")).unwrap();
    assert!(home.rebuild(None).unwrap().is_whole());
    assert_eq!(outbox(&home).unwrap(), [message(0)]);
}

#[tokio::test]
async fn only_its_own_identity_reclaims_a_home_whose_key_is_lost() {
    let (_folder, home) = new_home(Some("forgotten"));
    queue(&open(&home).unwrap(), 0);
    assert!(Home::reclaim(home.path(), Identity::from_seed([3; 32])).is_none());
    fs::remove_file(home.path().join("invite")).unwrap();
    Home::reclaim(home.path(), identity()).unwrap().set_passphrase(None).unwrap();
    assert_eq!(outbox(&Home::unlock(home.path(), None).unwrap()).unwrap(), [message(0)]);
}

#[tokio::test]
async fn queued_mail_outlives_the_loss_of_the_log_after_a_crash() {
    let (_folder, home) = new_home(None);
    let (client, reader) = (open(&home).unwrap(), home.store(Default::default()).unwrap());
    let without_log = || {
        let copy = copy_of(&home);
        fs::remove_file(copy.path().join("mail.db-wal")).unwrap();
        outbox(&Home::unlock(copy.path(), None).unwrap()).unwrap()
    };
    queue(&client, 0);
    assert_eq!(without_log(), [message(0)]);
    // A reader holds the log up, and empties it when it has done.
    reader.read(WallTime(0), |tx| tx.outbox_rows().map(|_| queue(&client, 1))).unwrap();
    assert_eq!(without_log(), [message(0), message(1)]);
}

#[tokio::test]
async fn nothing_is_queued_into_a_store_that_has_been_replaced() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    let (backup, client) = (copy_of(&home), open(&home).unwrap());
    for name in ["mail.db", "mail.db-wal", "mail.db-shm"] {
        fs::remove_file(home.path().join(name)).unwrap();
    }
    fs::copy(backup.path().join("mail.db"), home.path().join("mail.db")).unwrap();
    let next = open(&home).unwrap();
    assert!(matches!(client.send(&Draft::to(identity().address(), message(9))), Err(Error::Replaced)));
    assert!(matches!(client.read(|tx| tx.summary()), Err(Error::Replaced)));
    drop(client);
    queue(&next, 1);
    drop(next);
    assert_eq!(outbox(&home).unwrap(), [message(0), message(1)]);
}

#[tokio::test]
async fn a_store_whose_key_is_lost_is_not_replaced_unless_it_never_had_one() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    ["key", "key.copy"].iter().for_each(|name| fs::remove_file(home.path().join(name)).unwrap());
    let invite = TestNetwork::new(4, 1, 5, 1).invite;
    let create = |path: &Path| Home::create(path, Identity::from_seed([3; 32]), &invite, None);
    assert!(matches!(Home::unlock(home.path(), None), Err(Error::KeyLost(_))));
    assert!(matches!(create(home.path()), Err(Error::KeyLost(_))));

    let unfinished = copy_of(&home);
    fs::write(unfinished.path().join("unfinished.lock"), "").unwrap();
    assert!(matches!(Home::unlock(unfinished.path(), None), Err(Error::NoHome(_))));
    create(unfinished.path()).unwrap();

    Home::reclaim(home.path(), identity()).unwrap().set_passphrase(None).unwrap();
    assert_eq!(outbox(&Home::unlock(home.path(), None).unwrap()).unwrap(), [message(0)]);
}

/// Changes the page that a table starts with, in a home that is not open.
fn damage(home: &Home, table: &str, change: impl FnOnce(&mut [u8])) {
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let page = open(home).unwrap().read(|tx| Ok::<u32, Error>(tx.tables().value(sql, [table])?)).unwrap();
    let mut bytes = fs::read(home.path().join("mail.db")).unwrap();
    change(&mut bytes[(page as usize - 1) * 4096..][..4096]);
    fs::write(home.path().join("mail.db"), bytes).unwrap();
}

/// Flips a column of the page's first row between 0 and 1, which are each one byte of the row's header.
fn flip(page: &mut [u8], column: usize) {
    let mut at = usize::from(u16::from_be_bytes([page[8], page[9]]));
    for _ in 0..3 + column {
        at += page[at..].iter().position(|byte| byte & 0x80 == 0).unwrap() + 1;
    }
    assert!([8, 9].contains(&page[at]));
    page[at] ^= 1;
}

#[tokio::test]
async fn a_damaged_row_is_not_believed_and_gets_no_fresh_checksum() {
    for (table, column) in [("outbox", 5), ("messages", 4)] {
        let (_folder, home) = new_home(None);
        let row = queue(&open(&home).unwrap(), 0);
        open(&home).unwrap().write(|tx| tx.outgoing().doubt(row)).unwrap();
        damage(&home, table, |page| flip(page, column));
        let client = open(&home).unwrap();
        let state = |client: &Client| client.read(|tx| tx.entry(row)).map(|entry| entry.state);
        assert!(matches!(state(&client), Ok(State::Unknown) | Err(Error::Damaged(_))), "{table}");
        let updated =
            client.write(|tx| Ok(tx.tables().execute(&format!("UPDATE {table} SET urgent = 0"), [])?));
        assert!(matches!(updated, Ok(0) | Err(Error::Damaged(_))), "{table}");
        drop(client);
        assert!(matches!(home.check(), Err(Error::Damaged(_))), "{table}");
        home.rebuild(None).unwrap();
        assert_eq!(state(&open(&home).unwrap()).unwrap(), State::Unknown);
    }
}

#[tokio::test]
async fn a_rebuild_uses_no_row_again_and_owns_up_to_lost_settings_and_ids() {
    for table in ["messages_by_id", "tally", "settings", "sent"] {
        let (_folder, home) = new_home(None);
        let client = open(&home).unwrap();
        let deleted = queue(&client, 0);
        client.write(|tx| tx.delete(deleted)).unwrap();
        drop(client);
        damage(&home, table, |page| page.fill(0));
        assert_eq!(home.rebuild(None).unwrap().is_whole(), table == "messages_by_id", "{table}");
        assert!(queue(&open(&home).unwrap(), 1) > deleted, "{table}");
    }
}

#[tokio::test]
async fn a_damaged_index_fails_no_message_and_sends_none_for_another() {
    let (_folder, home) = new_home(None);
    let (client, mailbox) = (open(&home).unwrap(), Identity::from_seed([2; 32]).mailbox());
    let ids =
        [0, 1, 2].map(|number| queue(&client, number)).map(|row| client.read(|tx| tx.entry(row)).unwrap().id);
    drop(client);
    // The last entry is its size, three bytes of header, its row and its place.
    for (byte, bit) in [(4, 32), (5, 1), (5, 32)] {
        let copy = copy_of(&home);
        let home = Home::unlock(copy.path(), None).unwrap();
        damage(&home, "sqlite_autoindex_outbox_1", |page| {
            page[usize::from(u16::from_be_bytes([page[12], page[13]])) + byte] ^= bit
        });
        let client = open(&home).unwrap();
        for (place, id) in (1..).zip(ids) {
            match client.write(|tx| tx.outgoing().head_parcel(&mailbox, place)) {
                Ok(parcel) => assert_eq!(parcel.map(|parcel| parcel.item.id), Some(id)),
                Err(error) => assert!(matches!(error, Error::Damaged(_))),
            }
        }
        drop(client);
        assert!(home.rebuild(None).unwrap().is_whole());
        assert_eq!(outbox(&home).unwrap(), [0, 1, 2].map(message));
    }
}

#[tokio::test]
async fn nothing_is_queued_into_a_store_that_a_backup_has_been_copied_over() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    let backup = copy_of(&home);
    queue(&open(&home).unwrap(), 1);
    let client = open(&home).unwrap();
    fs::copy(backup.path().join("mail.db"), home.path().join("mail.db")).unwrap();
    for _ in 0..2 {
        assert!(matches!(client.send(&Draft::to(identity().address(), message(9))), Err(Error::Replaced)));
    }
}

#[tokio::test]
async fn an_attempt_outlives_the_loss_of_the_log() {
    let (_folder, home) = new_home(None);
    let row = queue(&open(&home).unwrap(), 0);
    let store = home.store(Default::default()).unwrap();
    store.write(WallTime(0), |tx| tx.outgoing().doubt(row)).unwrap();
    let copy = copy_of(&home);
    fs::remove_file(copy.path().join("mail.db-wal")).unwrap();
    let entry = open(&Home::unlock(copy.path(), None).unwrap()).unwrap().read(|tx| tx.entry(row));
    assert_eq!(entry.unwrap().state, State::Unknown, "the attempt is forgotten");
}

#[tokio::test]
async fn a_backup_with_the_same_messages_is_noticed_too() {
    let (_folder, home) = new_home(None);
    let backup = copy_of(&home);
    open(&home).unwrap().write(|tx| tx.set_low_data(true)).unwrap();
    let client = open(&home).unwrap();
    fs::copy(backup.path().join("mail.db"), home.path().join("mail.db")).unwrap();
    assert!(client.send(&Draft::to(identity().address(), message(0))).is_err(), "the copy went unnoticed");
}

/// The home as a crash would leave it, if its log were then lost.
fn without_log(home: &Home) -> (TempDir, Client) {
    let copy = copy_of(home);
    fs::remove_file(copy.path().join("mail.db-wal")).unwrap();
    let client = open(&Home::unlock(copy.path(), None).unwrap()).unwrap();
    (copy, client)
}

#[tokio::test]
async fn an_attempt_that_is_under_way_and_a_programs_every_change_outlive_the_loss_of_the_log() {
    let (_folder, home) = new_home(None);
    let (client, mailbox) = (open(&home).unwrap(), Identity::from_seed([2; 32]).mailbox());
    let row = queue(&client, 0);
    client.write(|tx| tx.set_low_data(true)).unwrap();
    assert!(without_log(&home).1.read(|tx| tx.low_data()).unwrap());

    let attempt = |tx: &swarmpost_client::Tx| {
        tx.outgoing().open_attempt(&Vec::from_iter(tx.outgoing().head_parcel(&mailbox, 1)?))
    };
    home.store(Default::default()).unwrap().write(WallTime(0), attempt).unwrap();
    let (_copy, crashed) = without_log(&home);
    assert_eq!(
        crashed.write(|tx| tx.cancel(row).and_then(|_| tx.entry(row))).unwrap().state,
        State::Abandoned
    );
}

#[tokio::test]
async fn a_log_is_never_laid_over_a_backup() {
    for is_open in [false, true] {
        let (_folder, home) = new_home(None);
        queue(&open(&home).unwrap(), 0);
        let backup = copy_of(&home);
        (1..10).for_each(|number| _ = queue(&open(&home).unwrap(), number));
        let store = home.store(Default::default()).unwrap();
        commit(&store, 10);
        let crashed = copy_of(&home);
        let home = if is_open { home } else { Home::unlock(crashed.path(), None).unwrap() };
        // Closing a file would end this process's locks on it.
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.args([backup.path(), home.path()].map(|at| at.join("mail.db"))).status().unwrap().success()
        );
        if is_open {
            assert!(matches!(store.read(WallTime(0), |tx| tx.low_data()), Err(Error::Replaced)));
            assert!(matches!(outbox(&home), Err(Error::HomeInUse(_))));
        }
        drop(store);
        assert_eq!(outbox(&home).unwrap(), [message(0)]);
        assert!(Home::set_aside(home.path()).iter().any(|file| file.ends_with("damaged-1-mail.db-wal")));
    }
}

#[tokio::test]
async fn a_log_is_not_laid_over_a_backup_from_just_after_a_deletion() {
    let (_folder, home) = new_home(None);
    let [_, deleted] = [0, 1].map(|number| queue(&open(&home).unwrap(), number));
    let store = home.store(Default::default()).unwrap();
    store.write(WallTime(0), |tx| tx.delete(deleted)).unwrap();
    let backup = copy_of(&home);
    (2..10).for_each(|number| commit(&store, number));
    store.move_log();
    commit(&store, 10);
    let crashed = copy_of(&home);
    fs::copy(backup.path().join("mail.db"), crashed.path().join("mail.db")).unwrap();
    let home = Home::unlock(crashed.path(), None).unwrap();
    assert_eq!(outbox(&home).unwrap(), [message(0)]);
    assert!(Home::set_aside(home.path()).iter().any(|file| file.ends_with("damaged-1-mail.db-wal")));
}

#[tokio::test]
async fn a_log_that_sqlite_has_restarted_is_not_laid_over_a_backup_and_still_fits_its_own_file() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    let (backup, store) = (copy_of(&home), home.store(Default::default()).unwrap());
    let restarts = || fs::read(home.path().join("mail.db-wal")).unwrap()[12..16].to_vec();
    commit(&store, 1);
    let mut queued = 2;
    for _ in 0..3 {
        let before = restarts();
        while restarts() == before {
            commit(&store, queued);
            queued += 1;
        }
        let crashed = copy_of(&home);
        let kept = open(&Home::unlock(crashed.path(), None).unwrap()).unwrap().read(|tx| tx.outbox_rows());
        assert_eq!(kept.unwrap().len(), queued);

        let crashed = copy_of(&home);
        fs::copy(backup.path().join("mail.db"), crashed.path().join("mail.db")).unwrap();
        let restored = Home::unlock(crashed.path(), None).unwrap();
        assert_eq!(outbox(&restored).unwrap(), [message(0)]);
        assert!(Home::set_aside(restored.path()).iter().any(|file| file.ends_with("damaged-1-mail.db-wal")));
    }
}

#[tokio::test]
async fn a_home_is_not_opened_while_another_machine_has_it() {
    let (_folder, home) = new_home(None);
    let path = home.path().join("machine.lock");
    fs::write(&path, "00000000-0000-0000-0000-000000000000\n").unwrap();
    let theirs = fs::File::open(path).unwrap();
    theirs.lock_shared().unwrap();
    assert!(matches!(open(&home), Err(Error::OtherMachine(_))));
    assert!(matches!(home.rebuild(None), Err(Error::OtherMachine(_))));
    drop(theirs);
    let (_first, _second) = (open(&home).unwrap(), home.store(Default::default()).unwrap());
}

#[tokio::test]
async fn a_rebuild_that_was_cut_short_still_gives_its_account() {
    let (_folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    damage(&home, "settings", |page| page.fill(0));
    let salvage = home.rebuild(None).unwrap();
    assert!(!salvage.is_whole());
    assert_eq!(open(&home).unwrap().read(|tx| tx.untold_salvage()).unwrap().as_ref(), Some(&salvage));
    fs::rename(home.path().join("mail.db"), home.path().join("mail.db.next")).unwrap();
    assert_eq!(home.rebuild(None).unwrap(), salvage);
}

#[test]
fn a_home_that_was_never_finished_is_made_again_and_not_reclaimed() {
    let (_folder, home) = new_home(None);
    ["key", "key.copy"].iter().for_each(|name| fs::remove_file(home.path().join(name)).unwrap());
    fs::rename(home.path().join("mail.db"), home.path().join("mail.db.next")).unwrap();
    fs::write(home.path().join("unfinished.lock"), "").unwrap();
    assert!(Home::reclaim(home.path(), identity()).is_none());
    Home::create(home.path(), identity(), &TestNetwork::new(4, 1, 5, 1).invite, None)
        .unwrap()
        .check()
        .unwrap();
}

/// Moves a home's store to a folder of its own, and leaves a link.
fn link_store(home: &Path) -> TempDir {
    let (card, store) = (TempDir::new().unwrap(), home.join("mail.db"));
    fs::copy(&store, card.path().join("mail.db")).and_then(|_| fs::remove_file(&store)).unwrap();
    std::os::unix::fs::symlink(card.path().join("mail.db"), store).unwrap();
    card
}

/// A copy of a home whose store is on a `card`, as a crash would leave both. Its link leads to the card's copy.
fn crash_with_link(home: &Home, card: &Path) -> (Home, [TempDir; 2]) {
    let crashed = copy_of(home);
    let new_card = link_store(crashed.path());
    fs::copy(card.join("mail.db-wal"), new_card.path().join("mail.db-wal")).unwrap();
    (Home::unlock(crashed.path(), None).unwrap(), [crashed, new_card])
}

#[tokio::test]
async fn a_linked_store_opens_after_a_crash_though_an_empty_log_is_left_in_the_home() {
    let (_folder, home) = new_home(None);
    let card = link_store(home.path());
    fs::write(home.path().join("mail.db-wal"), []).unwrap();
    let store = home.store(Default::default()).unwrap();
    (0..3).for_each(|number| commit(&store, number));
    let (crashed, _kept) = crash_with_link(&home, card.path());
    assert_eq!(outbox(&crashed).unwrap(), [0, 1, 2].map(message));
}

#[tokio::test]
async fn a_linked_stores_log_is_never_laid_over_a_backup() {
    let (_folder, home) = new_home(None);
    let card = link_store(home.path());
    queue(&open(&home).unwrap(), 0);
    let backup = copy_of(&home);
    (1..10).for_each(|number| _ = queue(&open(&home).unwrap(), number));
    let store = home.store(Default::default()).unwrap();
    commit(&store, 10);
    let (crashed, _kept) = crash_with_link(&home, card.path());
    fs::copy(backup.path().join("mail.db"), crashed.path().join("mail.db")).unwrap();
    assert_eq!(outbox(&crashed).unwrap(), [message(0)]);
    assert!(Home::set_aside(crashed.path()).iter().any(|file| file.ends_with("damaged-1-mail.db-wal")));
}

#[tokio::test]
async fn a_link_whose_disk_is_out_is_not_repaired_away() {
    let (folder, home) = new_home(None);
    queue(&open(&home).unwrap(), 0);
    let (card, out) = (link_store(home.path()), folder.path().join("out"));
    fs::rename(card.path(), &out).unwrap();
    assert!(matches!(home.check(), Err(Error::File { .. })));
    assert!(matches!(home.rebuild(None), Err(Error::File { .. })));
    fs::rename(out, card.path()).unwrap();
    assert_eq!(outbox(&home).unwrap(), [message(0)]);
}
