//! `fetch`: printing each new message once, whichever process received it.

use std::{fs::File, os::unix::fs::OpenOptionsExt, path::PathBuf, pin::pin};

use anyhow::Context;
use clap::Args;
use serde::Serialize;
use swarmpost_client::{Client, Entry, Error, Receive, State, social::Line};

use super::link::{self, Patience};
use super::{files, session::Session, status, words};
use crate::output::{self, Output};

/// Messages are printed and then marked, this many to a commit. A kill between the two repeats them, and loses none.
const BATCH_MESSAGES: u32 = 256;
const BATCH_TEXT_BYTES: usize = 32 * 1024;
const LOCK_FILE: &str = "printing.lock";

#[derive(Args)]
pub struct Fetch {
    /// Stay connected, and print messages as they arrive. It never times out
    #[arg(long)]
    follow: bool,
    /// Where to write files [default: downloads in your --home; with a passphrase, nowhere]
    #[arg(long, value_name = "FOLDER")]
    downloads: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

pub async fn fetch(session: &Session, fetch: Fetch) -> anyhow::Result<()> {
    let client = session.offline()?;
    // Files written out would undo what the passphrase is for.
    let downloads =
        fetch.downloads.or_else(|| (!session.is_locked()).then(|| files::default_folder(session)));
    let lock = File::options().append(true).create(true).mode(0o600).open(session.folder.join(LOCK_FILE))?;
    let mut printer = Printer { client: &client, output: session.output, downloads, lock, printed: 0 };
    let mut expired = client.read(|tx| tx.progress())?.expired;
    client.set_online(true);

    if fetch.follow {
        client.set_receive(Receive::Push);
        let following = async {
            loop {
                printer.print_while(client.fetch()).await?;
                expired = status::warn(&client, session.output, expired)?;
                printer.print_while(disconnection(&client)).await?;
            }
        };
        return link::until_interrupted::<()>(&client, following).await.map(drop);
    }
    // What was queued offline goes on the same link, but only the fetch decides the exit code.
    let mut is_fetched = false;
    let fetching = async {
        printer.print_while(client.fetch()).await?;
        is_fetched = true;
        let _ = tokio::time::timeout(super::send::BRIEF_WAIT, client.flush()).await;
        Ok(())
    };
    let ended = fetch.patience.run(&client, None, fetching).await;
    let fetched = if is_fetched { Ok(()) } else { ended };
    printer.print_new()?;
    status::warn(&client, session.output, expired)?;
    if fetched.is_ok() && printer.printed == 0 && !session.output.is_json() {
        session.output.note("No new messages.");
    }
    fetched
}

async fn disconnection(client: &Client) -> Result<(), Error> {
    let mut changes = client.changes();
    while client.link().is_some() && changes.changed().await.is_ok() {}
    Ok(())
}

struct Printer<'a> {
    client: &'a Client,
    output: Output,
    downloads: Option<PathBuf>,
    /// Keeps two `fetch`es from printing the same batch, without holding up the store while a pipe is full.
    lock: File,
    printed: usize,
}

#[derive(Serialize)]
struct Printed {
    #[serde(flatten)]
    line: Line,
    path: Option<String>,
}

impl Printer<'_> {
    async fn print_while(&mut self, work: impl Future<Output = Result<(), Error>>) -> anyhow::Result<()> {
        let (mut work, mut changes) = (pin!(work), self.client.changes());
        loop {
            self.print_new()?;
            tokio::select! {
                done = &mut work => return self.print_new().and(done.map_err(Into::into)),
                _ = changes.changed() => {}
            }
        }
    }

    fn print_new(&mut self) -> anyhow::Result<()> {
        self.lock.lock()?;
        let mut more = Ok(true);
        while matches!(more, Ok(true)) {
            more = self.print_batch();
        }
        self.lock.unlock()?;
        more.map(drop)
    }

    /// Returns whether there was anything to print.
    fn print_batch(&mut self) -> anyhow::Result<bool> {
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
            return Ok(false);
        }
        self.printed += lines.len();
        output::print_line(&lines.join("\n"))?;
        self.client.write(|tx| {
            entries[..lines.len()].iter().try_for_each(|entry| match entry.state {
                State::Delivered => tx.mark_shown(entry.row).map(drop),
                _ => tx.note_file(entry),
            })
        })?;
        Ok(true)
    }

    fn render(&self, entry: &Entry) -> anyhow::Result<String> {
        let line = self.client.read(|tx| tx.line(entry.clone()))?;
        let whole = entry.state == State::Delivered;
        let path = match (&self.downloads, &line.file) {
            (Some(folder), Some(file)) if whole => {
                let data = self.client.read(|tx| tx.content(entry.row))?.data;
                let path = files::write_new(folder, &file.name, &data)
                    .context("choose another folder with --downloads")?;
                Some(path.to_string_lossy().into_owned())
            }
            _ => None,
        };
        let text = words::message(&line, path.as_deref());
        Ok(self.output.render(if whole { "message" } else { "preview" }, &Printed { line, path }, text))
    }
}
