//! `send`, and the outbox.

use std::io::{self, Read};
use std::{fs::File, path::Path, path::PathBuf, time::Duration};

use clap::Args;
use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_client::social::{Line, LineState};
use swarmpost_client::{Client, Error, Message, OUTBOX_MESSAGES_MAX, Row, Tx};

use super::{link, session::Session, words};
use crate::exit::Exit;

/// Enough for a handshake, a first map and a send on a satellite link.
pub const BRIEF_WAIT: Duration = Duration::from_secs(4);
const FULL_WAIT: Duration = Duration::from_secs(60);

pub const EXAMPLES: &str = "Examples:
  swarmpost send Amina \"Back on Tuesday\"
  swarmpost send \"Well team\" \"The pump\" --file pump.jpg
  swarmpost send Amina - --id report-17 --wait < report.txt";

#[derive(Args)]
pub struct Send {
    /// An address, or the name of a contact or group
    #[arg(value_name = "ADDRESS")]
    to: String,
    /// The message, or - to read it from standard input
    #[arg(required_unless_present = "file", allow_negative_numbers = true)]
    text: Option<String>,
    /// Attach a file of up to 25 MiB
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    /// Any name for this message. Sending under the same one again changes nothing
    #[arg(long, allow_hyphen_values = true)]
    id: Option<String>,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(Args, Clone, Copy)]
pub struct Delivery {
    /// Exit with 0 only once it is saved; otherwise with 3 if refused or 4 if unknown, leaving it queued
    #[arg(long)]
    pub wait: bool,
    /// How long to try: seconds, or a time such as 5m. 0 only queues [default: 4s, or 60s with --wait]
    #[arg(long, value_parser = link::parse_wait, value_name = "TIME")]
    timeout: Option<Duration>,
}

impl Delivery {
    /// Connects, and gives up on `work` in time. What it was waiting for stays in the outbox.
    pub async fn attempt<T, F>(self, client: &Client, work: impl FnOnce(Duration) -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let limit = self.timeout.unwrap_or(if self.wait { FULL_WAIT } else { BRIEF_WAIT });
        if limit.is_zero() {
            return Ok(());
        }
        client.set_online(true);
        link::until_interrupted(client, work(limit)).await.map(drop)
    }
}

pub async fn send(session: &Session, send: Send) -> anyhow::Result<()> {
    let message = compose(send.text, send.file.as_deref()).map_err(|error| Exit::BadInput.because(error))?;
    let client = session.offline()?;
    let row = client.write(|tx| tx.post(&tx.resolve(&send.to)?, message, send.id.as_deref()))?;
    let look = || client.read(|tx| tx.line(tx.entry(row)?));
    let mut is_turned_away = false;
    if look()?.state.is_unsent() {
        let wait = async |limit| {
            client.wait_saved(row, limit).await?;
            let link = tokio::time::timeout(Duration::ZERO, client.connected()).await;
            is_turned_away = matches!(link, Ok(Err(Error::BadPass)));
            Ok(())
        };
        send.delivery.attempt(&client, wait).await?;
    }
    let line = look()?;
    let outcome = words::state(&line);
    let later = if line.state.is_unsent() {
        ". It stays in the outbox, and is tried whenever you connect"
    } else {
        ""
    };
    session.output.result("sent", &line, format!("#{row} {outcome}{later}"))?;
    match line.state {
        LineState::Saved => Ok(()),
        LineState::Failed => {
            anyhow::bail!("the message was damaged on this device; send it again")
        }
        // Not a refusal: an attempt from before the pass was revoked may have arrived.
        LineState::Queued | LineState::Unknown if is_turned_away && send.delivery.wait => {
            Err(Exit::Unknown.because(words::bad_pass()))
        }
        state if state.is_unsent() && is_turned_away && !send.delivery.wait => {
            session.output.note(format!("Warning: {}.", words::bad_pass()));
            Ok(())
        }
        _ if !send.delivery.wait => Ok(()),
        LineState::Cancelled if line.reason.is_some() => {
            Err(Exit::Unknown.because(format!("it was {outcome}")))
        }
        LineState::Cancelled => {
            anyhow::bail!("it was cancelled")
        }
        LineState::Refused => Err(Exit::Refused.because(outcome)),
        _ => Err(Exit::Unknown.because("not confirmed in time; sending it again with the same --id is safe")),
    }
}

fn compose(text: Option<String>, file: Option<&Path>) -> anyhow::Result<Message> {
    let text = match text.as_deref() {
        Some("-") => String::from_utf8(read_bounded(Ok(io::stdin()), "standard input")?)
            .map_err(|_| anyhow::anyhow!("standard input is not UTF-8 text; send it with --file"))?,
        _ => text.unwrap_or_default(),
    };
    let Some(path) = file else { return Ok(Message::text(text)) };
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    Ok(Message { text, ..Message::file(name, read_bounded(File::open(path), &path.to_string_lossy())?) })
}

fn read_bounded(source: io::Result<impl Read>, name: &str) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = source.and_then(|source| source.take(MESSAGE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes));
    match read {
        Err(error) => anyhow::bail!("cannot read {name}: {error}"),
        Ok(len) if len > MESSAGE_BYTES_MAX => {
            anyhow::bail!("{name} is too large: a message holds at most 25 MiB")
        }
        Ok(_) => Ok(bytes),
    }
}

pub fn outbox(session: &Session) -> anyhow::Result<()> {
    let client = session.offline()?;
    let entries = client.read(|tx| tx.outbox(OUTBOX_MESSAGES_MAX))?;
    if entries.is_empty() && !session.output.is_json() {
        session.output.note("The outbox is empty.");
    }
    for entry in entries {
        let notice = entry.notice;
        let line = client.read(|tx| tx.line(entry))?;
        let line = if notice { Line { text: "(a change to a group)".to_owned(), ..line } } else { line };
        session.output.result("message", &line, words::message(&line, None))?;
    }
    Ok(())
}

pub fn cancel(session: &Session, row: Row) -> anyhow::Result<()> {
    let withdraw = |tx: &Tx| Ok::<_, Error>((tx.withdraw(row)?, tx.line(tx.entry(row)?)?));
    let (tried, line) = session.offline()?.write(withdraw)?;
    let doubt = if tried { ", but an earlier attempt may have arrived" } else { "" };
    session.output.result("cancelled", &line, format!("#{row} cancelled{doubt}"))
}
