//! Log lines on their way to standard error. A reader that has stopped costs lines, and never stops the node.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

const LINES_QUEUED_MAX: usize = 1024;
const FLUSH_WAIT: Duration = Duration::from_secs(1);
const FLUSH_STEP: Duration = Duration::from_millis(2);

static UNWRITTEN: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, lines) = mpsc::sync_channel(LINES_QUEUED_MAX);
    thread::spawn(|| write_out(lines));
    sender
});

/// Takes one line with each write.
pub struct LogQueue;

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, Relaxed);
        if QUEUE.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn dropped_lines() -> u64 {
    DROPPED.load(Relaxed)
}

/// Gives the last lines a moment to leave, before the process ends.
pub fn drain() {
    let start = Instant::now();
    while UNWRITTEN.load(Relaxed) > 0 && start.elapsed() < FLUSH_WAIT {
        thread::sleep(FLUSH_STEP);
    }
}

fn write_out(lines: Receiver<Vec<u8>>) {
    let mut told = 0;
    for line in lines {
        let dropped = dropped_lines();
        if dropped > told && writeln!(io::stderr(), "{} log lines were dropped", dropped - told).is_ok() {
            told = dropped;
        }
        if io::stderr().write_all(&line).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        }
        UNWRITTEN.fetch_sub(1, Relaxed);
    }
}
