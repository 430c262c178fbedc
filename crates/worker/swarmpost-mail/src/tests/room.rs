//! Giving room back must take far less room than it gives.

use rusqlite::Connection;
use swarmpost_base::testing::noise;
use swarmpost_envelope::Timer;
use swarmpost_store::Preparation;
use tempfile::TempDir;

use super::*;

const FILE_BYTES: u64 = 3_000_000;
const LEFT_BYTES: u64 = 500_000;

/// A store whose journal keeps the greatest length that it has had.
fn on_file() -> (Device, TempDir) {
    let (folder, device) = (TempDir::new().unwrap(), Device::new());
    let connection = Connection::open(folder.path().join("db")).unwrap();
    let pragmas = "PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = PERSIST; PRAGMA synchronous = OFF";
    connection.execute_batch(pragmas).unwrap();
    let (identity, invite) = (device.store.identity().clone(), device.with(|tx| tx.invite()));
    let store = Store::around(connection, identity, &mut Random::seed_from_u64(1)).unwrap();
    let device = Device { store, ..device };
    device.with(|tx| tx.create().and_then(|()| tx.set_invite(&invite)));
    (device, folder)
}

/// Runs `work` on a nearly full disk. Returns the most that it had taken of that at any commit, and what it gave back.
fn on_tight_disk(device: &mut Device, folder: &TempDir, work: impl FnOnce(&Device)) -> (u64, u64) {
    let [main, journal] = ["db", "db-journal"].map(|name| folder.path().join(name));
    let size = |path: &std::path::Path| path.metadata().map_or(0, |facts| facts.len());
    std::fs::remove_file(&journal).unwrap();
    let (before, (note, sizes), watched) = (size(&main), std::sync::mpsc::channel(), main.clone());
    let measure = move || {
        note.send((size(&watched), size(&journal))).unwrap();
        std::fs::write(&journal, []).unwrap();
    };
    device.store.disk = Some(Box::new(Measured(measure)));
    work(device);
    device.with(|_| Ok(()));
    let (mut last, mut most) = (before, 0);
    for (main, journal) in sizes.try_iter() {
        most = most.max((last.max(main) + journal).saturating_sub(before));
        last = main;
    }
    device.store.disk = None;
    device.store.check().unwrap();
    (most, before.saturating_sub(last))
}

struct Measured<F>(F);

impl<F: Fn() + Send> Disk for Measured<F> {
    fn free_bytes(&self) -> u64 {
        LEFT_BYTES
    }

    /// Every write begins with this question.
    fn has_spent_log(&self) -> bool {
        self.0();
        false
    }
}

fn file(seed: u8) -> Message {
    Message::file("survey.bin", noise(seed, FILE_BYTES as usize))
}

fn receive_file(device: &Device, number: u8, lacks: usize) {
    let mut parts = device.letter(number, &file(number));
    device.receive(device.cursor(), &[parts.pop().unwrap()]);
    device.download(Row(number.into()), &parts[..parts.len() - lacks]);
}

#[test]
fn a_file_with_another_behind_it_leaves_a_tight_disk_in_every_way() {
    type Way = fn(&Tx) -> Result<()>;
    let ways: [(&str, usize, Way); 4] = [
        ("deleted", 0, |tx| tx.delete(Row(1))),
        ("held", 1, |tx| tx.downloading().missing(Row(1)).map(drop)),
        ("lost", 1, |tx| tx.downloading().bar(Row(1))),
        ("discarded", 0, |tx| tx.remove_unqueued(1).map(drop)),
    ];
    let outcomes = ways.map(|(name, lacks, way)| {
        let (mut device, folder) = on_file();
        device.with(|tx| tx.keep_unqueued(&peer().address().0, &file(0), Preparation::Original));
        receive_file(&device, 1, lacks);
        receive_file(&device, 2, 0);
        (name, on_tight_disk(&mut device, &folder, |device| device.with(way)))
    });
    let is_right =
        |(_, (taken, given)): &(_, (u64, u64))| *taken < LEFT_BYTES && *given > FILE_BYTES * 9 / 10;
    assert!(outcomes.iter().all(is_right), "{outcomes:?}");
}

#[test]
fn many_texts_disappear_at_once_on_a_tight_disk() {
    let (mut device, folder) = on_file();
    for number in 1..=250 {
        let (row, timer) = (Row(number.into()), Some(Timer { set_at: 0, seconds: 60 }));
        let text = Message::text(data_encoding::BASE64.encode(&noise(number, 5000)));
        device.receive(device.cursor(), &device.letter(number, &text));
        device.with(|tx| {
            tx.timers().note_received(row, &peer().address().0, (&tx.listed(row)?.record, 1), timer, None)?;
            tx.mark_one_read(row)
        });
    }
    device.wall.set(WallTime(86_400_000));
    let (taken, _) =
        on_tight_disk(&mut device, &folder, |device| while device.with(|tx| tx.erase_expired()).is_some() {});
    assert!(taken < LEFT_BYTES && device.thread().is_empty(), "{taken}");
}
