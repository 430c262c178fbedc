//! Keeps the index's long writes to a pace, on the threads that make them.
//!
//! Fjall syncs a table only once it is whole, and mail's fsyncs would wait behind all of it. So whatever has grown in the
//! folder is synced after each step, which also shows how busy the disk is.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread, time::Instant};

use swarmpost_disk::Pace;

/// One long write's place in its pace.
pub struct Throttle {
    path: PathBuf,
    /// Finds the files at that path.
    measure: fn(&Path) -> Sizes,
    is_hurried: Arc<AtomicBool>,
    pace: Pace,
    /// When the present step began, and what has been written in it.
    step: (Instant, u64),
    /// Each file's size when it began.
    sizes: Sizes,
}

type Sizes = BTreeMap<PathBuf, u64>;

impl Throttle {
    /// For writes to files in `folder`. It does nothing while `is_hurried` is set.
    pub fn of_folder(folder: PathBuf, is_hurried: Arc<AtomicBool>) -> Self {
        Self::new(folder, sizes_in, is_hurried)
    }

    /// For writes to one file, which may have thousands of neighbours.
    pub fn of_file(file: PathBuf, is_hurried: Arc<AtomicBool>) -> Self {
        Self::new(file, |file| size_of(file.into()).into_iter().collect(), is_hurried)
    }

    fn new(path: PathBuf, measure: fn(&Path) -> Sizes, is_hurried: Arc<AtomicBool>) -> Self {
        Self { sizes: measure(&path), path, measure, is_hurried, pace: Pace::BULK, step: (Instant::now(), 0) }
    }

    /// Counts `bytes` that are about to be written. At the end of a step it blocks.
    pub fn count(&mut self, bytes: usize) {
        let (began, written) = self.step;
        if written >= self.pace.step_bytes() && !self.is_hurried.load(Relaxed) {
            let before = std::mem::replace(&mut self.sizes, (self.measure)(&self.path));
            for (path, _) in self.sizes.iter().filter(|(path, size)| before.get(*path) != Some(size)) {
                // Linux tells each open file of a failed write, so the writer's own sync still learns of it.
                fs::File::open(path).and_then(|file| file.sync_data()).ok();
            }
            thread::sleep(self.pace.note_step(written, began.elapsed()));
            self.step = (Instant::now(), 0);
        }
        self.step.1 += bytes as u64;
    }
}

fn sizes_in(folder: &Path) -> Sizes {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|file| size_of(file.path())).collect()
}

fn size_of(file: PathBuf) -> Option<(PathBuf, u64)> {
    fs::metadata(&file).ok().map(|found| (file, found.len()))
}

#[test]
fn slow_steps_are_followed_by_rests_until_the_process_must_end() {
    use std::time::Duration;
    let (folder, is_hurried) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let mut throttle = Throttle::of_folder(folder.path().into(), is_hurried.clone());
    let mut slow_step = |name: &str| {
        throttle.count(256 << 10);
        fs::write(folder.path().join(name), "rows").unwrap();
        throttle.step.0 -= Duration::from_millis(100);
        let began = Instant::now();
        throttle.count(0);
        (began.elapsed(), throttle.sizes.len())
    };
    let (rest, synced) = slow_step("first");
    assert!(rest >= Duration::from_millis(200) && synced == 1, "{rest:?}");
    is_hurried.store(true, Relaxed);
    assert_eq!(slow_step("second").1, 1);
}

#[test]
fn one_files_throttle_looks_at_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| folder.path().join(name));
    let mut throttle = Throttle::of_file(own.clone(), Arc::default());
    throttle.count(256 << 10);
    [&own, &other].into_iter().for_each(|file| fs::write(file, "rows").unwrap());
    throttle.count(0);
    assert_eq!(throttle.sizes, Sizes::from([(own, 4)]));
}
