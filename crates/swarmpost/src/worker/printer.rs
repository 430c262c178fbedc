//! Printing each new message once, whichever process received it.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use serde::Serialize;
use swarmpost_base::codec;
pub use swarmpost_client::printed::LOCK_FILE;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{FileState, Line};
use swarmpost_client::{Downloads, Entry, Error, Handle, Home, Row, State};
use swarmpost_client::{printed::marks_in, requests::Mark};
use tokio::sync::{MutexGuard, watch};
use tokio::{task::JoinSet, time::Instant};

use super::{files, session::Session, suspending, whole_lines::WholeLines, words};
use crate::output::Output;

/// Each message is marked in the lock file as soon as it is printed, and in the store with this many to a commit.
const BATCH_MESSAGES: u32 = 256;
/// Enough for a batch of [`Mark`]s.
const LOCK_FILE_BYTES: usize = 32 * BATCH_MESSAGES as usize;
const LOCK_RETRY: Duration = Duration::from_millis(20);
/// After a signal, how long a reader has to take the rest of a line that is larger than its pipe.
const LAST_LINE_WAIT: Duration = Duration::from_secs(2);

/// Prints on another thread, since a pager can hold up a write for as long as it likes.
pub struct Printer {
    writer: Arc<Writer>,
    /// How long to wait while another `fetch` is printing.
    turn_wait: Duration,
    under_way: JoinSet<anyhow::Result<bool>>,
}

impl Printer {
    pub fn new(
        session: &Session,
        client: &Handle,
        downloads: Option<PathBuf>,
        turn_wait: Duration,
    ) -> anyhow::Result<Self> {
        let mut options = File::options();
        let lock =
            options.read(true).write(true).create(true).mode(0o600).open(session.folder.join(LOCK_FILE))?;
        let (client, home) = (client.clone(), session.folder.clone());
        let (output, out, printed) = (session.output, WholeLines::stdout()?, AtomicUsize::new(0));
        let writer = Arc::new(Writer { client, output, out, home, downloads, lock, printed });
        Ok(Self { writer, turn_wait, under_way: JoinSet::new() })
    }

    /// Prints what arrives until `work` ends, and then what is left.
    pub async fn print_while<T>(&mut self, work: impl Future<Output = T>) -> anyhow::Result<T> {
        let (end, mut ended) = watch::channel(false);
        let working = async {
            let result = work.await;
            end.send_replace(true);
            Ok(result)
        };
        let printing = async {
            let mut changes = self.writer.client.changes();
            loop {
                let is_last = *ended.borrow_and_update();
                self.print_new().await?;
                if is_last {
                    return anyhow::Ok(());
                }
                tokio::select! {
                    _ = ended.changed() => {}
                    Ok(()) = changes.changed() => {}
                }
            }
        };
        Ok(tokio::try_join!(working, printing)?.0)
    }

    /// Lets a line that a signal cut into end, and begins no other. Returns how many messages were printed.
    pub async fn finish(mut self) -> usize {
        self.writer.out.stop();
        let _ = tokio::time::timeout(LAST_LINE_WAIT, self.under_way.join_next()).await;
        self.writer.printed.load(Ordering::Relaxed)
    }

    async fn print_new(&mut self) -> anyhow::Result<()> {
        let mut turn = self.take_turn().await?;
        loop {
            let writer = self.writer.clone();
            self.under_way.spawn_blocking(move || writer.print_batch());
            let has_more = self.under_way.join_next().await.expect("one was just started")?;
            if !matches!(has_more, Ok(true)) {
                self.writer.lock.unlock()?;
                return has_more.map(drop);
            }
            if suspending::is_wanted() {
                self.writer.lock.unlock()?;
                drop(turn);
                turn = self.take_turn().await?;
            }
        }
    }

    async fn take_turn(&self) -> anyhow::Result<MutexGuard<'static, ()>> {
        let started = Instant::now();
        loop {
            while suspending::is_wanted() {
                tokio::time::sleep(suspending::CHECK_GAP).await;
            }
            let turn = suspending::PRINTING.lock().await;
            match self.writer.lock.try_lock() {
                Err(TryLockError::WouldBlock) if started.elapsed() < self.turn_wait => {
                    drop(turn);
                    tokio::time::sleep(LOCK_RETRY).await;
                }
                Err(TryLockError::WouldBlock) => bail!(
                    "another `fetch` is still printing, perhaps into a pager; close it and fetch again. Nothing is lost"
                ),
                locked => return Ok(locked.map(|()| turn)?),
            }
        }
    }
}

struct Writer {
    client: Handle,
    output: Output,
    out: WholeLines,
    home: PathBuf,
    /// The folder that was asked for.
    downloads: Option<PathBuf>,
    /// Keeps two `fetch`es from printing the same batch, without holding up the store while a pipe is full.
    /// It also keeps the marks that are not yet in the store, in room that it took beforehand.
    lock: File,
    printed: AtomicUsize,
}

#[derive(Serialize)]
struct Printed {
    #[serde(flatten)]
    line: Line,
    path: Option<String>,
}

impl Writer {
    /// Stores the marks that an earlier batch could not, and makes sure of room for the next.
    fn store_kept_marks(&self) -> anyhow::Result<()> {
        let mut kept = vec![0; LOCK_FILE_BYTES];
        if self.lock.read_exact_at(&mut kept, 0).is_ok() {
            let marks = marks_in(&kept);
            if marks.is_empty() {
                return Ok(());
            }
            self.client.call(ask::MarkPrinted { marks })?;
        }
        self.lock.write_all_at(&[0; LOCK_FILE_BYTES], 0).context("cannot write in the home")
    }

    /// Returns whether there may be more to print.
    fn print_batch(&self) -> anyhow::Result<bool> {
        self.store_kept_marks()?;
        let entries = self.client.call(ask::ToPrint { limit: BATCH_MESSAGES })?;
        if !entries.is_empty() {
            self.client.call(ask::MoveLog {})?;
        }
        let printed = self.print_each(&entries);
        if let Err(error) = self.store_kept_marks() {
            self.lock.sync_data().ok();
            return Err(error);
        }
        Ok(printed? && !entries.is_empty())
    }

    /// Returns `false` if it was stopped.
    fn print_each(&self, entries: &[Entry]) -> anyhow::Result<bool> {
        let mut marks = Vec::new();
        for entry in entries {
            // The next batch has what has changed, in its place.
            let Some(line) = self.render(entry)? else { break };
            if !self.out.print(&line)? {
                return Ok(!self.out.is_stopped());
            }
            marks.push(Mark::of(entry));
            self.lock.write_all_at(&codec::encode(&marks), 0).context("cannot write in the home")?;
            self.printed.fetch_add(1, Ordering::Relaxed);
        }
        Ok(true)
    }

    /// Files in the home would undo what a passphrase is for, and one may be set while this follows.
    fn folder(&self) -> Option<PathBuf> {
        let in_home = || Downloads::of(&self.home).path().to_owned();
        self.downloads.clone().or_else(|| (!Home::has_passphrase(&self.home)).then(in_home))
    }

    /// Returns the file's path. A file that cannot be had now must not hold up the mail behind it.
    fn write_file(&self, row: Row, name: &str) -> anyhow::Result<Option<PathBuf>> {
        let data = match self.client.content(row) {
            Err(Error::NoMessage) => return Ok(None),
            Err(error @ Error::Unpack) => {
                self.output.note(format!("#{row}: {error}."));

                return Ok(None);
            }
            message => message?.data,
        };
        // Unpacking is slow, and the file may have been deleted meanwhile, or a passphrase set.
        let is_kept = find(&self.client, row)?.is_some_and(|entry| !entry.file_deleted);
        let Some(folder) = self.folder().filter(|_| is_kept) else { return Ok(None) };
        match files::write_copy(&self.client, &self.home, row, &folder, name, &data) {
            // The store keeps it for `save`.
            Err(error) if error.downcast_ref().is_some_and(is_full) => {
                self.output.note(format!("There is no room in {} for the file of #{row}.", folder.display()));
                Ok(None)
            }
            path => Ok(Some(path.context("choose another folder with --downloads")?)),
        }
    }

    /// `None` if another command has deleted or changed the message since it was listed.
    fn render(&self, entry: &Entry) -> anyhow::Result<Option<String>> {
        let is_unchanged = || {
            let is_same = |now: Entry| now.state == entry.state && now.file_deleted == entry.file_deleted;
            Ok::<_, Error>(find(&self.client, entry.row)?.is_some_and(is_same))
        };
        let whole = entry.state == State::Delivered;
        let Some(line) = self.client.call(ask::GetLines { rows: vec![entry.row] })?.remove(0) else {
            return Ok(None);
        };
        if !is_unchanged()? {
            return Ok(None);
        }
        let mut path = None;
        if let Some(file) = line
            .file
            .as_ref()
            .filter(|file| whole && file.state == FileState::Here && self.folder().is_some())
        {
            path = self.write_file(entry.row, &file.name)?.map(|path| path.to_string_lossy().into_owned());
            if !is_unchanged()? {
                return Ok(None);
            }
        }
        let text = words::message(&line, path.as_deref());
        Ok(Some(self.output.render(if whole { "message" } else { "preview" }, &Printed { line, path }, text)))
    }
}

fn find(client: &Handle, row: Row) -> Result<Option<Entry>, Error> {
    match client.call(ask::GetEntry { row }) {
        Err(Error::NoMessage) => Ok(None),
        entry => entry.map(Some),
    }
}

/// Whether a write may go through once room has been made.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}
