//! Printing each new message once, whichever process received it.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::{path::Path, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, codec};
use swarmpost_client::{Client, Downloads, Entry, Error, Home, Row, State, Tx, social::Line};
use tokio::{sync::watch, task::JoinSet, time::Instant};

use super::{files, session::Session, words};
use crate::output::{self, Output};

/// Messages are printed and then marked, this many to a commit. A kill between the two repeats them, and loses none.
const BATCH_MESSAGES: u32 = 256;
const BATCH_TEXT_BYTES: usize = 32 * 1024;
const LOCK_FILE: &str = "printing.lock";
/// Enough for a batch of [`Mark`]s.
const LOCK_FILE_BYTES: usize = 32 * BATCH_MESSAGES as usize;
const LOCK_RETRY: Duration = Duration::from_millis(20);
/// After a signal, how long the batch under way has to be printed and marked.
const LAST_BATCH_WAIT: Duration = Duration::from_secs(2);

/// Prints on another thread, since a pager can hold up a write for as long as it likes.
pub struct Printer {
    writer: Arc<Writer>,
    /// How long to wait while another `fetch` is printing.
    turn_wait: Duration,
    under_way: JoinSet<anyhow::Result<usize>>,
    printed: usize,
}

impl Printer {
    pub fn new(
        session: &Session,
        client: &Client,
        downloads: Option<PathBuf>,
        turn_wait: Duration,
    ) -> anyhow::Result<Self> {
        let mut options = File::options();
        let lock =
            options.read(true).write(true).create(true).mode(0o600).open(session.folder.join(LOCK_FILE))?;
        let (client, home) = (client.clone(), session.folder.clone());
        let writer = Arc::new(Writer { client, output: session.output, home, downloads, lock });
        Ok(Self { writer, turn_wait, under_way: JoinSet::new(), printed: 0 })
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

    /// Lets a batch that a signal cut into end, so that it is not repeated. Returns how many messages were printed.
    pub async fn finish(mut self) -> usize {
        let _ = tokio::time::timeout(LAST_BATCH_WAIT, self.under_way.join_next()).await;
        self.printed
    }

    async fn print_new(&mut self) -> anyhow::Result<()> {
        self.take_turn().await?;
        loop {
            let writer = self.writer.clone();
            self.under_way.spawn_blocking(move || writer.print_batch());
            match self.under_way.join_next().await.expect("one was just started")?? {
                0 => return Ok(self.writer.lock.unlock()?),
                printed => self.printed += printed,
            }
        }
    }

    async fn take_turn(&self) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            match self.writer.lock.try_lock() {
                Err(TryLockError::WouldBlock) if started.elapsed() < self.turn_wait => {
                    tokio::time::sleep(LOCK_RETRY).await;
                }
                Err(TryLockError::WouldBlock) => bail!(
                    "another `fetch` is still printing, perhaps into a pager; close it and fetch again. Nothing is lost"
                ),
                locked => return Ok(locked?),
            }
        }
    }
}

struct Writer {
    client: Client,
    output: Output,
    home: PathBuf,
    /// The folder that was asked for.
    downloads: Option<PathBuf>,
    /// Keeps two `fetch`es from printing the same batch, without holding up the store while a pipe is full.
    /// It also keeps the marks that a full disk has kept out of the store, in room that it took beforehand.
    lock: File,
}

#[derive(Serialize)]
struct Printed {
    #[serde(flatten)]
    line: Line,
    path: Option<String>,
}

/// That a message was printed, and in what state.
#[derive(Serialize, Deserialize)]
struct Mark {
    row: Row,
    id: MessageId,
    is_whole: bool,
    is_lost: bool,
}

impl Mark {
    fn of(entry: &Entry) -> Self {
        let (is_whole, is_lost) = (entry.state == State::Delivered, entry.state == State::Lost);
        Self { row: entry.row, id: entry.id, is_whole, is_lost }
    }

    fn store(&self, tx: &Tx) -> Result<(), Error> {
        match self.is_whole {
            true => tx.mark_shown(self.row).map(drop),
            false => Ok(tx.tables().messages().note(self.row, self.is_lost)?),
        }
    }
}

impl Writer {
    /// Stores the marks that an earlier batch could not, and makes sure of room for the next.
    fn store_kept_marks(&self) -> anyhow::Result<()> {
        let mut kept = vec![0; LOCK_FILE_BYTES];
        if self.lock.read_exact_at(&mut kept, 0).is_ok() {
            let marks: Vec<Mark> = codec::decode_prefix(&kept).map(|(marks, _)| marks).unwrap_or_default();
            if marks.is_empty() {
                return Ok(());
            }
            self.client.write(|tx| {
                // The store may have been replaced since.
                let is_there = |mark: &&Mark| tx.entry(mark.row).is_ok_and(|entry| entry.id == mark.id);
                marks.iter().filter(is_there).try_for_each(|mark| mark.store(tx))
            })?;
        }
        self.lock.write_all_at(&[0; LOCK_FILE_BYTES], 0).context("cannot write in the home")
    }

    /// Returns how many were printed.
    fn print_batch(&self) -> anyhow::Result<usize> {
        self.store_kept_marks()?;
        let mut entries = self.client.read(|tx| {
            Ok::<_, Error>([tx.new_messages(BATCH_MESSAGES)?, tx.unnoted_files(BATCH_MESSAGES)?].concat())
        })?;
        entries.sort_by_key(|entry| entry.row);
        let (mut lines, mut bytes) = (Vec::new(), 0);
        for entry in entries.iter().take(BATCH_MESSAGES as usize) {
            lines.push(self.render(entry)?);
            bytes += lines[lines.len() - 1].len();
            if bytes > BATCH_TEXT_BYTES {
                break;
            }
        }
        if lines.is_empty() {
            return Ok(0);
        }
        output::print_line(&lines.join("\n"))?;
        let marks = Vec::from_iter(entries[..lines.len()].iter().map(Mark::of));
        if let Err(error) = self.client.write(|tx| marks.iter().try_for_each(|mark| mark.store(tx))) {
            self.lock.write_all_at(&codec::encode(&marks), 0).and_then(|()| self.lock.sync_data()).ok();
            return Err(error.into());
        }
        Ok(lines.len())
    }

    /// Files in the home would undo what a passphrase is for, and one may be set while this follows.
    fn folder(&self) -> Option<PathBuf> {
        let in_home = || Downloads::of(&self.home).path().to_owned();
        self.downloads.clone().or_else(|| (!Home::has_passphrase(&self.home)).then(in_home))
    }

    /// Returns the file's path. A file that cannot be had now must not hold up the mail behind it.
    fn write_file(&self, entry: &Entry, folder: &Path, name: &str) -> anyhow::Result<Option<String>> {
        let data = match self.client.content(entry.row) {
            Err(error @ Error::Unpack) => {
                self.output.note(format!("#{}: {error}.", entry.row));
                return Ok(None);
            }
            message => message?.data,
        };
        let is_full = |error: &io::Error| error.kind() == ErrorKind::StorageFull;
        match files::write_copy(&self.client, &self.home, entry.row, folder, name, &data) {
            // The store keeps it for `save`.
            Err(error) if error.downcast_ref().is_some_and(is_full) => {
                self.output.note(format!(
                    "There is no room in {} for the file of #{}.",
                    folder.display(),
                    entry.row
                ));
                Ok(None)
            }
            path => Ok(Some(
                path.context("choose another folder with --downloads")?.to_string_lossy().into_owned(),
            )),
        }
    }

    fn render(&self, entry: &Entry) -> anyhow::Result<String> {
        let line = self.client.read(|tx| tx.line(entry.clone()))?;
        let whole = entry.state == State::Delivered;
        let file = line.file.as_ref().filter(|_| whole && !entry.file_deleted);
        let path = match file.and_then(|file| Some((self.folder()?, file))) {
            Some((folder, file)) => self.write_file(entry, &folder, &file.name)?,
            _ => None,
        };
        let text = words::message(&line, path.as_deref());
        Ok(self.output.render(if whole { "message" } else { "preview" }, &Printed { line, path }, text))
    }
}
