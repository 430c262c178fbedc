//! The ledger on a real index.

use std::{fs, path::Path};

use swarmpost_base::PublicKey;
use swarmpost_wire::mail::ItemKind;

use super::*;
use crate::FjallIndex;
use crate::clock::ShardTime;
use crate::command::Parts;

const MAILBOX: MailboxId = MailboxId(PublicKey([1; 32]));
const GENERATION: Generation = Generation(1);

fn name(number: u64) -> ItemId {
    ItemId { id: MessageId(u128::from(number).to_le_bytes()), part: None }
}

fn append(ledger: &mut Ledger, command: &Command<'_>) -> Result<(), Fault> {
    ledger.apply(ledger.applied() + 1, 1, &command.encode()).map(drop)
}

fn mail(number: u64) -> Command<'static> {
    let kind = ItemKind::Head { parts: 0 };
    Command::Mail(Mail {
        mailbox: MAILBOX,
        number,
        tag: Tag([7; 8]),
        record: 0,
        id: name(number).id,
        kind,
        parts: None,
        body: &[0; 128],
    })
}

fn save(ledger: &mut Ledger) {
    let (batch, saved) = ledger.batch();
    ledger.index.write(&mut batch.rows()).unwrap();
    ledger.batch_written(saved);
}

/// Message `n` is at log index `n + 1`.
fn filled(folder: &Path) -> Ledger {
    let index = Arc::new(FjallIndex::open(folder).unwrap());
    let mut ledger = Ledger::from_snapshot(index, GENERATION, (1, 1), &[]).unwrap();
    for number in 1..=3000 {
        append(&mut ledger, &mail(number)).unwrap();
        if number % 300 == 0 {
            save(&mut ledger);
        }
    }
    ledger
}

fn reopen(folder: &Path) -> Result<Ledger, Fault> {
    Ledger::load(Arc::new(FjallIndex::open(folder)?), GENERATION)
}

fn indexes(ledger: &Ledger, after: u64) -> Result<Vec<u64>, Fault> {
    let mut indexes = Vec::new();
    ledger.walk(&MAILBOX, Lane::Main, after, |_, slot| {
        indexes.push(slot.index);
        true
    })?;
    Ok(indexes)
}

fn files(folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn a_saved_ledger_comes_back_whole() {
    let folder = tempfile::tempdir().unwrap();
    drop(filled(folder.path()));
    let mut ledger = reopen(folder.path()).unwrap();
    append(&mut ledger, &mail(3001)).unwrap();
    assert_eq!(indexes(&ledger, 130).unwrap(), Vec::from_iter(132..=3002));
    assert_eq!(ledger.find(&MAILBOX, name(7)).unwrap(), Some(Place { index: 8, number: 7, bytes: 128 }));
    assert_eq!(ledger.find(&MAILBOX, name(3002)).unwrap(), None);
}

#[test]
fn mail_that_came_back_is_known_after_a_restart_a_snapshot_and_an_image() {
    let (folder, print) = (tempfile::tempdir().unwrap(), Print::of(&MAILBOX, name(7).id));
    let mut ledger = filled(folder.path());
    append(&mut ledger, &Command::Returned(vec![(print, 8)])).unwrap();
    assert!(ledger.checkpoint().is_none(), "a checkpoint would pass over it");
    save(&mut ledger);
    append(&mut ledger, &mail(3001)).unwrap();
    assert!(ledger.checkpoint().is_some());
    save(&mut ledger);
    let (index, next) = (ledger.index.clone(), Generation(2));
    for again in [
        Ledger::load(index.clone(), GENERATION),
        Ledger::from_snapshot(index.clone(), next, (1, 1), &ledger.snapshot()),
        Ledger::from_image(index, next, ledger.image(Vec::new())().unwrap()),
    ] {
        assert_eq!(again.unwrap().returned().index_of(print), Some(8));
    }
    append(&mut ledger, &Command::Custody(Box::default())).unwrap();
    assert!(ledger.returned().is_empty(), "no listed epoch has lost it");
}

#[test]
fn a_batch_that_failed_is_covered_by_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let mut ledger = filled(folder.path());
    append(&mut ledger, &mail(3001)).unwrap();
    drop(ledger.batch());
    ledger.batch_failed();
    save(&mut ledger);
    drop(ledger);
    let ledger = reopen(folder.path()).unwrap();
    assert_eq!(indexes(&ledger, 2999).unwrap(), [3001, 3002]);
    assert!(ledger.find(&MAILBOX, name(3001)).unwrap().is_some());
}

#[test]
fn shrinking_removes_the_rows_of_expired_mail_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let mut ledger = filled(folder.path());
    append(&mut ledger, &Command::Stamp { through: 2000, at: ShardTime(1) }).unwrap();
    append(&mut ledger, &Command::Expire(Lanes { main: 2000, bulk: 2000 })).unwrap();
    save(&mut ledger);
    ledger.index.forget(keys::obsolete([(GENERATION, ledger.forgotten())].into(), Generation(2)));
    ledger.index.shrink().unwrap();
    let has_row = |number| ledger.index.get(&GENERATION.id_key(0, name(number))).unwrap().is_some();
    assert_eq!([1, 1999, 2000, 3000].map(has_row), [false, false, true, true]);
    assert_eq!(indexes(&ledger, 0).unwrap(), Vec::from_iter(2001..=3001));
    assert_eq!(ledger.mailbox(&MAILBOX).unwrap().bytes(), 1001 * 128);
}

#[test]
fn a_flipped_bit_anywhere_in_the_index_gives_an_error_or_the_right_answer() {
    use rand::{RngExt, SeedableRng};
    let mut random = swarmpost_base::Random::seed_from_u64(1);
    let (original, mut errors) = (tempfile::tempdir().unwrap(), 0);
    drop(filled(original.path()));
    let paths: Vec<_> = files(original.path());
    for round in 0..10 * paths.len() {
        let folder = tempfile::tempdir().unwrap();
        for (place, path) in paths.iter().enumerate() {
            let mut bytes = fs::read(path).unwrap();
            if place == round % paths.len() && !bytes.is_empty() {
                let offset = random.random_range(0..bytes.len());
                bytes[offset] ^= 1 << random.random_range(0..8);
            }
            let copy = folder.path().join(path.strip_prefix(original.path()).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::write(copy, bytes).unwrap();
        }
        let check = || {
            let ledger = reopen(folder.path())?;
            assert!(indexes(&ledger, 0)?.into_iter().eq(2..=ledger.applied()), "round {round}");
            for number in 1..ledger.applied() {
                assert_eq!(
                    ledger.find(&MAILBOX, name(number))?,
                    Some(Place { index: number + 1, number, bytes: 128 })
                );
            }
            Ok::<_, Fault>(())
        };
        errors += usize::from(check().is_err());
    }
    assert!(errors > 0);
}

#[test]
fn a_flipped_bit_in_the_list_of_tables_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    drop(filled(folder.path()));
    let is_manifest = |path: &&std::path::PathBuf| {
        path.parent().unwrap().ends_with("keyspaces/1")
            && path.file_name().unwrap().as_encoded_bytes()[0] == b'v'
    };
    for path in files(folder.path()).iter().filter(is_manifest) {
        let mut bytes = fs::read(path).unwrap();
        bytes[16] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert!(matches!(reopen(folder.path()), Err(Fault::Mismatch)));
}

#[test]
fn an_entry_that_skips_or_repeats_a_number_is_not_applied() {
    let folder = tempfile::tempdir().unwrap();
    let mut ledger = filled(folder.path());
    for number in [3000, 3002] {
        assert!(matches!(append(&mut ledger, &mail(number)), Err(Fault::OutOfSequence)));
    }
}

#[test]
fn a_file_of_heads_gives_back_those_that_were_not_dropped_and_none_that_is_spoiled() {
    let folder = tempfile::tempdir().unwrap();
    let index = Arc::new(FjallIndex::open(folder.path()).unwrap());
    let mut ledger = Ledger::from_snapshot(index.clone(), GENERATION, (1, 1), &[]).unwrap();
    (1..=2000).for_each(|number| append(&mut ledger, &mail(number)).unwrap());
    append(&mut ledger, &Command::Drop { mailbox: MAILBOX, through: Lanes { main: 10, bulk: 0 } }).unwrap();
    let (mut batch, saved) = ledger.batch();
    batch.write_heads(&*index);
    index.write(&mut batch.rows()).unwrap();
    ledger.batch_written(saved);
    assert_eq!(ledger.recent_head(&MAILBOX, 2000), None);

    let path = folder.path().join("heads").join(heads::file_name(GENERATION, 2001));
    let mut bytes = fs::read(&path).unwrap();
    assert_eq!(bytes.len(), 1990 * (128 + 26));
    bytes[1000 * (128 + 26) + 50] ^= 1;
    fs::write(&path, bytes).unwrap();
    let mut slots = Vec::new();
    ledger.walk(&MAILBOX, Lane::Main, 0, |number, slot| (slots.push((number, slot)), true).1).unwrap();
    let heads = ledger.filed(&MAILBOX).unwrap().heads(&MAILBOX, &slots);
    let ids = heads.into_iter().map(|head| head.map(|head| head.item_id()));
    assert!(ids.eq((11..=2000).map(|number| (number != 1011).then(|| name(number)))));

    index.retain_files(&|_| false).unwrap();
    assert!(!path.exists());
}

#[test]
fn a_head_whose_part_was_given_up_does_not_stand_in_for_a_resend() {
    for blanked in [None, Some(0), Some(1), Some(2)] {
        let folder = tempfile::tempdir().unwrap();
        let index = Arc::new(FjallIndex::open(folder.path()).unwrap());
        let mut ledger = Ledger::from_snapshot(index, GENERATION, (1, 1), &[]).unwrap();
        ledger.begin_in_history(2);
        let Command::Mail(head) = mail(1) else { unreachable!() };
        for index in 0..3 {
            let part = Mail { number: u64::from(index) + 1, kind: ItemKind::Part { index }, ..head };
            let entry = if blanked == Some(index) { Command::Confirm } else { Command::Mail(part) };
            append(&mut ledger, &entry).unwrap();
            save(&mut ledger);
        }
        let parts = Some(Parts { first_index: 2, first_number: 1, last_number: 3, bytes: 3 * 128 });
        append(&mut ledger, &Command::Mail(Mail { kind: ItemKind::Head { parts: 3 }, parts, ..head }))
            .unwrap();
        assert_eq!(indexes(&ledger, 0).unwrap(), [5]);
        assert_eq!(ledger.find(&MAILBOX, name(1)).unwrap().is_some(), blanked.is_none());
    }
}

#[test]
fn empty_mailboxes_rest_and_keep_their_counts_ids_and_places() {
    let folder = tempfile::tempdir().unwrap();
    let mut ledger = filled(folder.path());
    let made_up = |key| MailboxId(PublicKey([key; 32]));
    for key in (2..=200).rev() {
        let Command::Mail(first) = mail(1) else { unreachable!() };
        append(&mut ledger, &Command::Mail(Mail { mailbox: made_up(key), ..first })).unwrap();
    }
    append(&mut ledger, &Command::Drop { mailbox: MAILBOX, through: Lanes { main: 3000, bulk: 0 } }).unwrap();
    save(&mut ledger);
    assert_eq!(ledger.mailboxes.awake().count(), 199);
    assert_eq!(ledger.find(&MAILBOX, name(7)).unwrap().map(|place| place.number), Some(7));

    let through = ledger.applied();
    append(&mut ledger, &Command::Stamp { through, at: ShardTime(1) }).unwrap();
    append(&mut ledger, &Command::Expire(Lanes { main: through, bulk: through })).unwrap();
    save(&mut ledger);
    assert_eq!((ledger.mailboxes.awake().count(), ledger.mailbox_count()), (0, 200));
    append(&mut ledger, &mail(3001)).unwrap();
    save(&mut ledger);
    let (index, snapshot) = (Arc::new(crate::MemoryIndex::default()), ledger.snapshot());
    let rebuilt = Ledger::from_snapshot(index, GENERATION, (through, 1), &snapshot).unwrap();
    drop(ledger);
    let reopened = reopen(folder.path()).unwrap();
    assert_eq!((reopened.mailboxes.awake().count(), indexes(&reopened, 0).unwrap()), (1, vec![through + 3]));
    for ledger in [reopened, rebuilt] {
        let counts = |id| ledger.mailbox(&id).map(|it| (it.lanes.main.gone, it.lanes.main.dropped));
        assert_eq!(counts(MAILBOX), Some((3000, 3000)));
        assert!((2..=200).all(|key| counts(made_up(key)) == Some((1, 0))));
        assert_eq!(counts(made_up(201)), None);
    }
}

#[test]
fn what_expired_before_a_drop_is_known_from_a_snapshot_the_index_and_a_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let index: Arc<dyn Index> = Arc::new(FjallIndex::open(folder.path()).unwrap());
    let mut ledger = Ledger::from_snapshot(index.clone(), GENERATION, (0, 0), &[]).unwrap();
    (1..=3).for_each(|number| append(&mut ledger, &mail(number)).unwrap());
    append(&mut ledger, &Command::Expire(Lanes { main: 2, bulk: 2 })).unwrap();
    assert_eq!(ledger.snapshot()[0], 3, "0.4.0 can read it");
    save(&mut ledger);
    append(&mut ledger, &Command::Drop { mailbox: MAILBOX, through: Lanes { main: 3, bulk: 0 } }).unwrap();

    let mut resumed = Ledger::load(index.clone(), GENERATION).unwrap();
    assert!(resumed.resume(
        swarmpost_base::codec::decode(&swarmpost_base::codec::encode(&ledger.checkpoint().unwrap())).unwrap()
    ));
    save(&mut ledger);
    let loaded = Ledger::load(index.clone(), GENERATION).unwrap();
    let filled = Ledger::from_snapshot(index, Generation(2), (5, 1), &ledger.snapshot()).unwrap();
    for ledger in [ledger, resumed, loaded, filled] {
        assert_eq!(ledger.mailbox(&MAILBOX).unwrap().lapses.first(), Some(&(0..2)));
    }
}

/// What this thread has read from files.
fn read_bytes() -> usize {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn no_look_up_reads_a_large_record_of_the_next_shard() {
    let folder = tempfile::tempdir().unwrap();
    let index = Arc::new(FjallIndex::open(&folder.path().join("index")).unwrap());
    let mut ledgers = [1, 2].map(|generation| {
        let mut ledger = Ledger::from_snapshot(index.clone(), Generation(generation), (1, 1), &[]).unwrap();
        append(&mut ledger, &mail(1)).unwrap();
        ledger
    });
    let mut held = swarmpost_wire::held::Held::default();
    held.set_note(vec![7; 14 << 20].into());
    ledgers[1].mailboxes[0].lease = Some(Lease { held, reserved: 0, renewed: ShardTime::default() }.into());
    let batches = ledgers.each_mut().map(Ledger::batch);
    index.write(&mut batches.iter().flat_map(|(batch, _)| batch.rows())).unwrap();

    let before = read_bytes();
    for (ledger, (_, saved)) in ledgers.iter_mut().zip(batches) {
        ledger.batch_written(saved);
        assert_eq!(indexes(ledger, 0).unwrap(), [2]);
        for number in 1..=3 {
            let heads = ledger.heads_among(&MAILBOX, &(name(number).id..=name(number).id)).unwrap();
            assert_eq!(heads.len(), usize::from(number == 1));
        }
    }
    let read = read_bytes() - before;
    assert!(read < 100_000, "{read}");
}
