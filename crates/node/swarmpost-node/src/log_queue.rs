//! Log lines on their way to standard error. A reader that has stopped costs lines, and never stops the node.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, mpsc};
use std::{thread, time::Duration};

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

const LINES_QUEUED_MAX: usize = 1024;
const FLUSH_WAIT: Duration = Duration::from_secs(1);

static FAILED_WRITES: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<(NonBlocking, Mutex<Option<WorkerGuard>>)> = LazyLock::new(|| {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(LINES_QUEUED_MAX).thread_name("log");
    let (queue, guard) = builder.finish(Stderr { told: 0 });
    (queue, Mutex::new(Some(guard)))
});

/// Takes one line with each write.
pub fn writer() -> NonBlocking {
    QUEUE.0.clone()
}

pub fn dropped_lines() -> u64 {
    QUEUE.0.error_counter().dropped_lines() as u64 + FAILED_WRITES.load(Relaxed)
}

/// Gives the last lines a moment to leave, before the process ends.
pub fn drain() {
    let (done, ended) = mpsc::channel();
    // With a full queue the guard complains on standard output, which may be the very pipe that is stuck.
    let flush = move || done.send(QUEUE.1.lock().map(|mut guard| drop(guard.take())).is_ok());
    if thread::Builder::new().spawn(flush).is_ok() {
        ended.recv_timeout(FLUSH_WAIT).ok();
    }
}

/// Marks the place of each gap.
struct Stderr {
    told: u64,
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let untold = dropped_lines() - self.told;
        if untold > 0 && writeln!(io::stderr(), "{untold} log lines were dropped").is_ok() {
            self.told += untold;
        }
        if io::stderr().write_all(line).is_err() {
            FAILED_WRITES.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
