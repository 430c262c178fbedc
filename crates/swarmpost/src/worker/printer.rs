//! Printing the feed's mail: what is new, once, or all that follows a token.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::{path::PathBuf, time::Duration};

use anyhow::bail;
use serde::Serialize;
use swarmpost_client::feed::{Cursor, Mark, News, Token, Topic};
use swarmpost_client::requests as ask;
use swarmpost_client::social::{FileState, Line};
use swarmpost_client::{Downloads, Error, Handle, Home, Row};
use tokio::sync::watch;
use tokio::{task::JoinSet, time::Instant};

use super::{files, session::Session, whole_lines::WholeLines, words};
use crate::output::Output;

const PAGE_MESSAGES: u32 = 256;
/// After this, each line of a page is looked up again: it may have been deleted, or printed by another `fetch`.
const PAGE_LASTS: Duration = Duration::from_millis(100);
/// The book's swarm may be down, and mail must still be read.
const SENDERS_WAIT: Duration = Duration::from_secs(4);
const TURN_RETRY: Duration = Duration::from_millis(20);
const TURN_RENEWAL: Duration = Duration::from_secs(1);
/// After a signal, how long a reader has to take the rest of a line that is larger than its pipe.
const LAST_LINE_WAIT: Duration = Duration::from_secs(2);

/// Prints on another thread, since a pager can hold up a write for as long as it likes.
pub struct Printer {
    writer: Arc<Writer>,
    /// How long to wait while another `fetch` is printing.
    turn_wait: Duration,
    under_way: JoinSet<anyhow::Result<Rest>>,
    checking_since: Option<Instant>,
}

/// What is left to print after a page.
#[derive(PartialEq)]
enum Rest {
    More,
    Nothing,
    /// The page itself, which came with news that may take a sender's name from it.
    Held,
}

impl Printer {
    pub fn new(
        session: &Session,
        client: &Handle,
        after: Option<Token>,
        downloads: Option<PathBuf>,
        turn_wait: Duration,
    ) -> anyhow::Result<Self> {
        let writer = Writer {
            client: client.clone(),
            output: session.output,
            out: WholeLines::stdout()?,
            home: session.folder.clone(),
            downloads,
            after: after.map(|token| Mutex::new(Cursor::After(token))),
            printed: AtomicUsize::new(0),
            unwritten: AtomicU64::new(0),
        };
        Ok(Self { writer: Arc::new(writer), turn_wait, under_way: JoinSet::new(), checking_since: None })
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
                if !is_last && let Some(until) = self.held_until()? {
                    tokio::select! {
                        _ = ended.changed() => {}
                        Ok(()) = changes.changed() => {}
                        () = tokio::time::sleep_until(until) => {}
                    }
                    continue;
                }
                let printed = self.print_pages(!is_last && self.checking_since.is_none()).await;
                self.writer.client.end_turn().ok();
                if printed? == Rest::Held {
                    continue;
                } else if is_last {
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

    /// Lets a line that a signal cut into end, and begins no other. Returns how many messages were printed,
    /// unless a file could not be written.
    pub async fn finish(mut self) -> anyhow::Result<usize> {
        self.writer.out.stop();
        let _ = tokio::time::timeout(LAST_LINE_WAIT, self.under_way.join_next()).await;
        match self.writer.unwritten.load(Ordering::Relaxed) {
            0 => Ok(self.writer.printed.load(Ordering::Relaxed)),
            files => bail!(
                "{} not written; give `swarmpost save` another folder with --downloads",
                words::count(files, "file")
            ),
        }
    }

    /// A line is printed once, so it waits a little for news that would take its sender's name from it.
    fn held_until(&mut self) -> Result<Option<Instant>, Error> {
        // The wait counts from the link's first answers, however long dialling takes.
        let is_checking =
            self.writer.client.call(ask::IsCheckingSenders {})? && self.writer.client.link().is_some();
        self.checking_since = is_checking.then(|| self.checking_since.unwrap_or_else(Instant::now));
        Ok(self.checking_since.map(|since| since + SENDERS_WAIT).filter(|until| *until > Instant::now()))
    }

    async fn print_pages(&mut self, may_wait: bool) -> anyhow::Result<Rest> {
        loop {
            self.await_turn().await?;
            let writer = self.writer.clone();
            self.under_way.spawn_blocking(move || writer.print_page(may_wait));
            let rest = loop {
                match tokio::time::timeout(TURN_RENEWAL, self.under_way.join_next()).await {
                    Ok(printed) => break printed.expect("one was just started")??,
                    // If the turn is lost, the next line finds that.
                    Err(_) => drop(self.writer.may_print()),
                }
            };
            if rest != Rest::More {
                return Ok(rest);
            }
        }
    }

    async fn await_turn(&self) -> anyhow::Result<()> {
        let started = Instant::now();
        while !self.writer.may_print()? {
            if started.elapsed() >= self.turn_wait {
                bail!(
                    "another `fetch` is still printing, perhaps into a pager; close it and fetch again. Nothing is lost"
                );
            }
            tokio::time::sleep(TURN_RETRY).await;
        }
        Ok(())
    }
}

struct Writer {
    client: Handle,
    output: Output,
    out: WholeLines,
    home: PathBuf,
    /// The folder that was asked for.
    downloads: Option<PathBuf>,
    /// For a reader that keeps its own place, and so takes no turns.
    after: Option<Mutex<Cursor>>,
    printed: AtomicUsize,
    /// How many files the folder has refused, other than for want of room.
    unwritten: AtomicU64,
}

#[derive(Serialize)]
struct Printed<'a> {
    #[serde(flatten)]
    line: &'a Line,
    path: Option<String>,
    token: Token,
}

impl Writer {
    fn may_print(&self) -> Result<bool, Error> {
        Ok(self.after.is_some() || self.client.take_turn()?)
    }

    fn print_page(&self, may_wait: bool) -> anyhow::Result<Rest> {
        let mut after = self.after.as_ref().map(|after| after.lock().expect("a panic ends the program"));
        let (cursor, asked_at) = (after.as_deref().cloned().unwrap_or(Cursor::New), Instant::now());
        let page = self.client.call(ask::ReadFeed { topic: Topic::Mail, cursor, limit: PAGE_MESSAGES })?;
        if let Some(cursor) = after.as_deref_mut()
            && let Cursor::After(taken) = *cursor
        {
            *cursor = Cursor::Ahead { taken, read: taken.for_reader_of(&page) };
        }
        if may_wait && page.is_checking_senders && self.client.link().is_some() {
            return Ok(Rest::Held);
        }
        let lasts_until = (Instant::now() + PAGE_LASTS).min(asked_at + TURN_RENEWAL);
        for (token, news) in &page.news {
            let News::Message(line, mark) = news else { continue };
            let text = self.render(line, *mark, *token)?;
            if !self.out.await_room(&text)? {
                return Ok(Rest::Nothing);
            }
            // The next page has what has changed, in its place.
            if (line.file.is_some() || Instant::now() > lasts_until) && !self.is_unchanged(*token, line)? {
                break;
            }
            self.out.write(&text)?;
            self.printed.fetch_add(1, Ordering::Relaxed);
            if let Some(Cursor::Ahead { read, .. }) = after.as_deref_mut() {
                *read = *token;
            }
            self.client.note_printed(*mark)?;
        }
        Ok(if page.news.is_empty() { Rest::Nothing } else { Rest::More })
    }

    fn is_unchanged(&self, token: Token, line: &Line) -> Result<bool, Error> {
        let state =
            |line: &Line| (line.file.as_ref().map(|file| file.state), line.superseded, line.withdrawn);
        let now = || self.client.call(ask::GetNews { token, only_new: self.after.is_none() });
        Ok(self.may_print()? && matches!(now()?, Some(News::Message(now, _)) if state(&now) == state(line)))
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
        let is_kept = match self.client.call(ask::GetEntry { row }) {
            Err(Error::NoMessage) => false,
            entry => !entry?.file_deleted,
        };
        let Some(folder) = self.folder().filter(|_| is_kept) else { return Ok(None) };
        match files::write_copy(&self.client, &self.home, row, &folder, name, &data) {
            // The store keeps it for `save`.
            Err(error) if error.downcast_ref().is_some_and(is_full) => {
                self.output.note(format!("There is no room in {} for the file of #{row}.", folder.display()));
                Ok(None)
            }
            Err(error) => {
                self.output.note(format!("Warning: the file of #{row} stays in the store: {error:#}."));
                self.unwritten.fetch_add(1, Ordering::Relaxed);
                Ok(None)
            }
            Ok(path) => Ok(Some(path)),
        }
    }

    /// Writes the message's file out too.
    fn render(&self, line: &Line, mark: Mark, token: Token) -> anyhow::Result<String> {
        let path = match &line.file {
            // A copy in the home would outlast it.
            _ if line.disappears_after.is_some() && self.downloads.is_none() => None,
            Some(file) if mark.is_whole() && file.state == FileState::Here && self.folder().is_some() => {
                self.write_file(line.row, &file.name)?.map(|path| path.to_string_lossy().into_owned())
            }
            _ => None,
        };
        let (kind, text) =
            (if mark.is_whole() { "message" } else { "preview" }, words::message(line, path.as_deref()));
        Ok(self.output.render(kind, &Printed { line, path, token }, text))
    }
}

/// Whether a write may go through once room has been made.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}
