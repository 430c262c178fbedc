//! Ctrl-Z, put off until this process holds nothing that another on its home would wait for.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use signal_hook::consts::{SIGCONT, SIGSTOP, SIGTSTP, SIGURG};
use signal_hook::{flag, iterator::Signals, low_level::raise};
use swarmpost_client::{Client, Error, WeakClient};

/// How long a line that is larger than its pipe, or a file that is being written, may hold a suspension up.
const PRINTING_WAIT: Duration = Duration::from_secs(5);
pub const CHECK_GAP: Duration = Duration::from_millis(5);

/// From another command that has woken this one; see [`super::rousing`]. Other programs ignore it.
pub const STOP_AGAIN: i32 = SIGURG;

/// 1 from a request to suspend until the next one to go on.
static WANTED: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);
/// A command has one client at a time.
static CLIENT: Mutex<Option<WeakClient>> = Mutex::new(None);
/// Held with the turn to print.
pub static PRINTING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Whether the process is about to be suspended, so that no line should be begun.
pub fn is_wanted() -> bool {
    WANTED.load(Ordering::SeqCst) == 1
}

/// Opening a client writes to its store, so a suspension waits for that too.
pub fn watch(open: impl FnOnce() -> Result<Client, Error>) -> anyhow::Result<Client> {
    let mut current = listening()?;
    Ok(open().inspect(|client| *current = Some(client.downgrade()))?)
}

/// Puts a suspension off until `work` has ended, which opens and closes the store without a client.
pub fn put_off<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    // Without a listener, Ctrl-Z acts at once.
    let _current = listening();
    work()
}

fn listening() -> io::Result<MutexGuard<'static, Option<WeakClient>>> {
    let mut current = CLIENT.lock().unwrap_or_else(PoisonError::into_inner);
    if current.is_none() {
        *current = Some(WeakClient::default());
        listen()?;
    }
    Ok(current)
}

fn listen() -> io::Result<()> {
    let mut requests = Signals::new([STOP_AGAIN])?;
    flag::register_usize(SIGCONT, WANTED.clone(), 0)?;
    if !leads_terminal() && !has_signal("self", "SigIgn:", SIGTSTP) {
        flag::register_usize(SIGTSTP, WANTED.clone(), 1)?;
        requests.add_signal(SIGTSTP)?;
    }
    let obey = |signal| {
        if signal == STOP_AGAIN {
            // The signal that woke the process came with this one, and its handler must have run.
            thread::sleep(CHECK_GAP);
            WANTED.store(1, Ordering::SeqCst);
        }
        suspend();
    };
    // Not a task: the runtime's threads may all be waiting for the client.
    thread::Builder::new().spawn(move || requests.forever().for_each(obey)).map(drop)
}

/// Whether a signal is in one of the sets that Linux lists for a process.
pub fn has_signal(process: &str, set: &str, signal: i32) -> bool {
    let facts = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let mask = facts.lines().find_map(|line| u128::from_str_radix(line.strip_prefix(set)?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}

/// Whether the process is in the group that leads its terminal. No shell could resume that, so the kernel ignores Ctrl-Z.
///
/// In a container both numbers can be 0, at which rustix's calls panic.
fn leads_terminal() -> bool {
    let facts = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let mut group_and_session = facts.rsplit(") ").next().unwrap_or_default().split(' ').skip(2);
    group_and_session.next() == group_and_session.next()
}

fn suspend() {
    let (began, mut printing) = (Instant::now(), PRINTING.try_lock());
    while printing.is_err() && is_wanted() && began.elapsed() < PRINTING_WAIT {
        thread::sleep(CHECK_GAP);
        printing = PRINTING.try_lock();
    }
    let current = CLIENT.lock().unwrap_or_else(PoisonError::into_inner);
    let client = current.clone().unwrap_or_default();
    client.between_transactions(|| is_wanted() && raise(SIGSTOP).is_ok());
}
